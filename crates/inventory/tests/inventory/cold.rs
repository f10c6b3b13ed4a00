//! A replica that reads its old records from disk must behave exactly like one that keeps them in memory.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use chimera_inventory::{Audience, ColdStorage, Config, Inventory, MemoryBudget, RETENTION_MS, View};
use chimera_ops::{BookingState, Bookmark, FeedCursor, Search};
use chimera_store::{Directory, Durability, MemoryDirectory, Store};
use chimera_types::{Application, Block, Disk, Hash, Height, PIECE_BYTES_MAX, Piece};
use serde_json::json;

use crate::harness::*;
use crate::retention::{busy_world, next_snapshot, retire, wait};

/// Keeps no full chunk in memory once a snapshot has it, and no pieces but those of its last snapshot.
pub struct Frugal {
    pub app: Inventory,
    directory: MemoryDirectory,
    store: Store,
    height: Height,
    /// The pieces that the last snapshot left to the disk.
    pub cold: Vec<Hash>,
}

impl Frugal {
    pub fn new(chain: &Chain) -> Frugal {
        Frugal::keeping(chain, 0, MemoryBudget::default())
    }

    fn keeping(chain: &Chain, hot_chunks: usize, budget: MemoryBudget) -> Frugal {
        let directory = MemoryDirectory::default();
        let store = Store::open_in(Arc::new(directory.clone()), Durability::Synced).unwrap();
        let cold = Some(ColdStorage { piece_store: Arc::new(store.pieces()), hot_chunks, budget });
        let config = Config {
            seed: [5; 16],
            keep_receipts: false,
            snapshot_work: 1,
            side_bytes_max: chimera_inventory::SIDE_BYTES_DEFAULT,
            quota_bytes: chimera_types::QUOTA_BYTES,
            cold,
        };
        Frugal { app: Inventory::new(NETWORK.clone(), chain.id, config), directory, store, height: 0, cold: Vec::new() }
    }

    fn write(&mut self) {
        self.store.take_job().map(|job| job.run()).transpose().unwrap();
    }

    pub fn restore(&mut self, chain: &Chain, root: Hash, written: bool) {
        chain.snapshots[&root].iter().for_each(|piece| self.store.put_piece(Hash::of_bulk(piece), piece.clone()));
        if written {
            self.write();
        }
        self.app.restore(&chain.blocks[&root].header, &mut chain.snapshots[&root].iter().cloned()).unwrap();
        self.height = chain.height(&root);
    }

    /// Executes the chain's new blocks, and compares their results and snapshots.
    pub fn follow(&mut self, chain: &Chain) {
        let mut blocks: Vec<_> = chain.blocks.iter().filter(|(hash, _)| chain.height(hash) > self.height).collect();
        blocks.sort_by_key(|(hash, _)| chain.height(hash));
        for (hash, Block { header, entries }) in blocks {
            // Undoing a block must leave no trace, whatever it pruned.
            self.app.execute(&header.draft, entries).unwrap();
            self.app.discard(hash);
            let execution = self.app.execute(&header.draft, entries).unwrap();
            assert_eq!(execution.results, header.results);
            self.app.prune(hash);
            self.height = header.draft.height;
            let Some(frozen) = execution.frozen else { continue };
            let (mut hashes, mut cold) = (Vec::new(), Vec::new());
            for Piece { hash, bytes } in frozen.pieces() {
                bytes.map_or_else(|| cold.push(hash), |bytes| self.store.put_piece(hash, bytes));
                hashes.push(hash);
            }
            self.write();
            self.app.snapshot_stored(&hashes);
            self.store.keep_pieces(hashes.iter().copied().collect());
            self.write();
            let stored: Vec<_> = hashes.iter().map(|hash| self.store.piece(hash).unwrap()).collect();
            assert!(stored == chain.snapshots[hash]);
            self.cold = cold;
        }
    }

    fn assert_same_feed(&self, chain: &Chain) {
        let feed = |app: &Inventory, changes| {
            app.feed(
                Audience::Account(ACCOUNT),
                FeedCursor { changes: Bookmark { next: changes, gaps_end: Bookmark::END }, ..FeedCursor::START },
                usize::MAX,
            )
        };
        assert!([0, 16_000].into_iter().all(|start| feed(&self.app, start) == feed(&chain.app, start)));
    }
}

/// Repeats, reuses, cancels and replaces keys from both full chunks.
fn revisit(chain: &mut Chain) {
    for n in (0..1_000).step_by(97) {
        let old = |batch| format!("{batch}-{n}");
        let replacement = with(trip(&format!("new-{n}"), 1), "replaces", old(12));
        let ops = [trip(&old(1), 1), trip(&old(2), 2), amend("cancel", &format!("c{n}"), &old(9)), replacement];
        chain.commit(vec![chain.batch(&ops)]);
    }
}

#[test]
fn cold_records_are_repeated_cancelled_read_and_pruned_like_others() {
    let mut world = busy_world();
    let mut frugal = Frugal::new(world.main());
    revisit(world.main());
    next_snapshot(world.main());
    frugal.follow(world.main());
    assert_eq!(frugal.cold.len(), 2);
    frugal.assert_same_feed(world.main());

    retire(&mut world, "hotel", "room");
    retire(&mut world, "rail", "seat");
    wait(world.main(), 2 * RETENTION_MS);
    next_snapshot(world.main());
    frugal.follow(world.main());
    frugal.assert_same_feed(world.main());
    assert_eq!(frugal.app.read_booking(ACCOUNT, "1-0").state, BookingState::Unknown);
    assert_eq!(frugal.app.read_booking(ACCOUNT, "lasting").holds.len(), 3);
}

#[test]
fn the_replicas_of_a_process_keep_stored_records_in_memory_only_within_one_budget() {
    let mut world = busy_world();
    let roomy = MemoryBudget::default();
    let mut alone = Frugal::keeping(world.main(), 160, roomy.clone());
    next_snapshot(world.main());
    alone.follow(world.main());
    let (limit, budget) = (3 * roomy.used(), MemoryBudget::new(3 * roomy.used()));
    let mut all = Vec::from_iter((0..5).map(|_| Frugal::keeping(world.main(), 160, budget.clone())));
    for replica in &mut all {
        replica.follow(world.main());
        replica.app.rest();
    }
    assert!((1..=limit / 2).contains(&budget.used()), "{} of {limit}", budget.used());

    revisit(world.main());
    next_snapshot(world.main());
    for replica in all.iter_mut().chain([&mut alone]) {
        replica.follow(world.main());
        replica.assert_same_feed(world.main());
    }
    assert_eq!([alone.cold.len(), all[0].cold.len(), all[4].cold.len()], [0, 0, 2]);
    drop(all);
    assert_eq!(budget.used(), 0);
}

#[test]
fn a_restored_replica_leaves_to_the_disk_only_what_is_written() {
    let mut world = busy_world();
    let chain = world.main();
    let root = next_snapshot(chain);
    revisit(chain);
    next_snapshot(chain);
    for written in [false, true] {
        let mut frugal = Frugal::new(chain);
        frugal.restore(chain, root, written);
        assert_eq!(frugal.app.read_booking(ACCOUNT, "9-97").state, BookingState::Booked);
        frugal.follow(chain);
        frugal.assert_same_feed(chain);
    }
}

#[test]
fn a_chunk_can_span_pieces() {
    let mut world = World::new(1);
    let pools: Vec<String> = (0..31).map(|night| format!("night {night}")).collect();
    pools.iter().for_each(|pool| drop(world.stock("hotel", pool, "0-19999", "hotel+rail")));
    world.stock("rail", "seat", "0-19999", "hotel+rail");
    let (stay, seat) = (json!({"ledger": "hotel", "pools": pools, "count": 1}), trip("", 1)["legs"][1].clone());
    let tour = |key: String| with(trip(&key, 1), "legs", json!([stay, stay, seat]));
    let chain = world.main();
    for batch in 0..30 {
        chain.commit(vec![chain.batch(&(0..300).map(|n| tour(format!("{batch}-{n}"))).collect::<Vec<_>>())]);
    }
    let (root, mut frugal) = (next_snapshot(chain), Frugal::new(chain));
    assert!(chain.snapshots[&root].iter().any(|piece| piece.len() == PIECE_BYTES_MAX));
    frugal.restore(chain, root, true);
    next_snapshot(chain);
    frugal.follow(chain);
    assert_eq!(frugal.cold.len(), 2);
    frugal.assert_same_feed(chain);
}

/// Enough pools for several threads to restore, with names that share starts and ends in every way.
#[test]
fn many_pools_keep_their_names_order_and_units_through_a_restore() {
    let name =
        |n: usize| format!("a long common start/{}{}{}", "ab".repeat(n % 3), n * 7_919 % 70_000, "0é".repeat(n % 5));
    let mut names: Vec<String> = (0..70_000).map(name).collect();
    let units = |batch: usize| ["0-9", "0,2,4,6,8-13"][batch % 2];
    let mut world = World::new(1);
    for (batch, pools) in names.chunks(1_000).enumerate() {
        let stock = json!({"op": "stock", "key": batch.to_string(), "ledger": "hotel", "partition": "hotel"});
        world.order(with(with(stock, "pools", pools), "units", units(batch)));
    }
    retire(&mut world, "hotel", &names[1_001]);
    let chain = world.chain("hotel");
    let (root, mut frugal) = (next_snapshot(chain), Frugal::new(chain));
    frugal.restore(chain, root, true);
    assert!(frugal.app.read_pool(View::Decided, HOTEL, &names.remove(1_001)).retired);
    for (position, name) in names.iter().enumerate().step_by(997) {
        let batch = (position + usize::from(position > 1_000)) / 1_000;
        assert_eq!(frugal.app.read_pool(View::Decided, HOTEL, name).free.to_string(), units(batch));
    }
    names.sort();
    assert!(all_names(&frugal.app) == names && all_names(&chain.app) == names);
}

fn all_names(app: &Inventory) -> Vec<String> {
    let (mut search, mut names) = (Search { prefix: Some(String::new()), ..Search::default() }, Vec::new());
    loop {
        let page = app.search(View::Decided, HOTEL, &search);
        names.extend(page.pools.into_iter().map(|pool| pool.pool));
        let Some(next) = page.next else { return names };
        search.cursor = Some(next);
    }
}

#[test]
fn a_damaged_or_missing_piece_stops_the_replica() {
    let mut world = busy_world();
    let chain = world.main();
    next_snapshot(chain);
    for remove in [false, true] {
        let mut frugal = Frugal::new(chain);
        frugal.follow(chain);
        for name in frugal.cold.iter().map(|hash| format!("{hash}.piece")) {
            let flip = |bytes: &mut [u8]| bytes[bytes.len() / 2] ^= 1;
            if remove { frugal.directory.remove(&name) } else { frugal.directory.tamper(&name, flip) }.unwrap();
        }
        let read = catch_unwind(AssertUnwindSafe(|| {
            frugal.app.feed(Audience::Account(ACCOUNT), FeedCursor::START, usize::MAX)
        }));
        assert!(read.unwrap_err().downcast::<String>().unwrap().starts_with("cannot read old records"));
    }
}

#[test]
fn a_clients_read_of_a_damaged_piece_fails_and_has_it_repaired() {
    let mut world = busy_world();
    let chain = world.main();
    let root = next_snapshot(chain);
    let mut frugal = Frugal::new(chain);
    frugal.follow(chain);
    let read = |app: &Inventory| {
        let feed = ColdStorage::attempt(|| app.feed(Audience::Account(ACCOUNT), FeedCursor::START, usize::MAX));
        (feed, ColdStorage::attempt(|| app.read_booking(ACCOUNT, "1-0").state))
    };
    let damaged = frugal.cold[0];
    frugal.directory.tamper(&format!("{damaged}.piece"), |bytes| bytes.fill(0)).unwrap();
    assert!(read(&frugal.app) == (None, None));
    assert_eq!(frugal.store.take_damage().pieces, [damaged]);

    let sound = chain.snapshots[&root].iter().find(|piece| Hash::of_bulk(piece) == damaged).unwrap();
    frugal.store.put_piece(damaged, sound.clone());
    frugal.write();
    assert!(read(&frugal.app) == read(&chain.app));
}

#[test]
fn a_block_that_needs_a_damaged_piece_does_not_end_the_process() {
    let mut world = busy_world();
    let chain = world.main();
    let root = next_snapshot(chain);
    let mut frugal = Frugal::new(chain);
    frugal.follow(chain);
    let damaged = frugal.cold[0];
    frugal.directory.tamper(&format!("{damaged}.piece"), |bytes| bytes.fill(0)).unwrap();
    chain.commit(vec![chain.batch(&[amend("cancel", "late", "1-0")])]);
    assert!(ColdStorage::guard(|| frugal.follow(chain)).unwrap_err().starts_with("cannot read old records"));
    assert_eq!(frugal.store.take_damage().pieces, [damaged]);

    frugal.restore(chain, root, true);
    ColdStorage::guard(|| frugal.follow(chain)).unwrap();
    assert!(catch_unwind(|| ColdStorage::guard(|| panic!("a bug"))).is_err());
}

#[test]
fn neither_a_snapshot_nor_a_read_of_a_pool_goes_through_the_open_holds() {
    let mut world = World::new(1);
    world.stock("hotel", "room", "0-9999", "hotel+rail");
    world.stock("rail", "seat", "0-9999", "hotel+rail");
    let chain = world.main();
    for batch in 0..9 {
        let holds = Vec::from_iter((0..1_000).map(|n| with(trip(&format!("{batch}-{n}"), 1), "hold_ms", 60_000)));
        chain.commit(vec![chain.batch(&holds)]);
    }
    let mut frugal = Frugal::new(chain);
    frugal.restore(chain, chain.tips[&HOTEL], true);
    next_snapshot(chain);
    frugal.follow(chain);
    assert_eq!(frugal.app.read_pool(View::Committed.at(chain.time_ms + 70_000), HOTEL, "room").pending.len(), 9_000);
    assert_eq!((frugal.cold.is_empty(), frugal.app.book.state.records.take_reads()), (false, 0));
}
