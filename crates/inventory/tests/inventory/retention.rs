use std::collections::BTreeSet;

use chimera_inventory::{Audience, Config, Inventory, PREEMPTION_MS, RETENTION_MS, View};
use chimera_ops::*;
use chimera_types::{Application, Hash, Header, PIECE_BYTES_MAX, Rules, Views};
use serde_json::json;

use crate::harness::*;

pub fn retire(world: &mut World, ledger: &str, pool: &str) -> Outcome {
    world.send(json!({"op": "retire", "key": pool, "ledger": ledger, "pools": [pool]}))
}

/// Lets time pass, and commits blocks for as long as the inventory asks for them without a long pause.
pub fn wait(chain: &mut Chain, ms: u64) {
    chain.time_ms += ms;
    let is_next = |chain: &Chain, due| due <= chain.time_ms + 100 && (due > 0 || chain.rules > Rules::V1);
    while let Some(due) = chain.app.due_ms().filter(|&due| is_next(chain, due)) {
        chain.time_ms = chain.time_ms.max(due);
        chain.commit(vec![]);
    }
}

pub fn next_snapshot(chain: &mut Chain) -> Hash {
    loop {
        let block = chain.commit(vec![]);
        if chain.snapshots.contains_key(&block) {
            return block;
        }
    }
}

/// Two full chunks of records and more, of which only the booking `lasting` has the pool `future`.
pub fn busy_world() -> World {
    let mut world = World::new(1);
    world.stock("hotel", "room", "0-19999", "hotel+rail");
    world.stock("hotel", "future", "0", "hotel+rail");
    world.stock("rail", "seat", "0-19999", "hotel+rail");
    let mut lasting = trip("lasting", 1);
    lasting["legs"][0]["pools"] = json!(["room", "future"]);
    world.send(lasting);
    world.send(amend("cancel", "give-up", "late"));
    let chain = world.main();
    for batch in 0..17 {
        chain.commit(vec![chain.batch(&(0..1_000).map(|n| trip(&format!("{batch}-{n}"), 1)).collect::<Vec<_>>())]);
        chain.commit(vec![chain.batch(&[amend("cancel", &format!("undo-{batch}"), "0-1")])]);
    }
    world
}

#[test]
fn a_retired_pool_is_closed_everywhere_even_to_units_on_their_way() {
    let mut world = World::stocked();
    world.send(trip("a", 1));
    world.order(move_rooms("m", 3, "hotel+rail", "air+hotel"));
    world.order(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": ["room"]}));
    let retirement = world.imports(HOTEL, "hotel", "air+hotel");
    world.chain("air+hotel").commit(retirement);
    world.carry();
    assert_eq!(world.chain("air+hotel").pool(HOTEL, "room"), ["", "", ""]);
    assert_eq!(world.main().pool(HOTEL, "room"), ["", "0", ""]);
    assert_eq!(world.send(amend("cancel", "c", "a")).effect, Some(Effect::Released));
    assert_eq!(world.send(trip("b", 1)).reason, Some(Reason::UnknownPool));
    assert_eq!(world.stock("hotel", "room", "50", "hotel").reason, Some(Reason::Retired));
    assert_eq!(retire(&mut world, "hotel", "misspelt").reason, Some(Reason::UnknownPool));
}

#[test]
fn keys_are_pruned_seven_days_after_the_last_of_their_pools_is_retired() {
    let mut world = busy_world();
    retire(&mut world, "hotel", "room");
    wait(world.main(), 2 * RETENTION_MS);
    retire(&mut world, "rail", "seat");
    let chain = world.main();
    wait(chain, RETENTION_MS - 60_000);
    assert_eq!([chain.state("0-0"), chain.state("0-1")], [BookingState::Booked, BookingState::Cancelled]);
    let size = |chain: &mut Chain| {
        let block = next_snapshot(chain);
        chain.snapshots[&block].iter().map(|piece| piece.len()).sum::<usize>()
    };
    let before = size(chain);

    // A pruning block that is dropped must leave no trace.
    let (tips, time_ms) = (chain.tips.clone(), chain.time_ms);
    chain.time_ms += RETENTION_MS;
    let dropped = chain.joint(vec![]);
    chain.app.discard(&dropped);
    (chain.tips, chain.time_ms) = (tips, time_ms);
    assert_eq!(chain.state("0-0"), BookingState::Booked);

    wait(chain, RETENTION_MS / 7);
    assert_eq!(["0-0", "0-1", "15-0"].map(|key| chain.state(key)), [BookingState::Unknown; 3]);
    assert!(size(chain) * 10 < before);
    assert_eq!(chain.app.read_booking(ACCOUNT, "lasting").holds.len(), 3);
    assert_eq!(world.send(trip("0-0", 1)).reason, Some(Reason::UnknownPool));
    assert_eq!(world.send(trip("late", 1)).reason, Some(Reason::Cancelled));
}

#[test]
fn no_read_takes_a_booking_for_pruned_before_that_is_decided() {
    let mut world = busy_world();
    [("hotel", "room"), ("rail", "seat")].into_iter().for_each(|(ledger, pool)| _ = retire(&mut world, ledger, pool));
    let (chain, audience) = (world.main(), Audience::Account(ACCOUNT));
    let cursor = chain.app.feed(audience, FeedCursor::START, 1).next;
    let reads = |chain: &Chain| {
        let page = chain.app.feed(audience, cursor, 1);
        (chain.state("0-0"), page.changes.len(), page.is_cursor_pruned)
    };
    let is_listed = |chain: &Chain| {
        let page = |start| chain.app.list_bookings((HOTEL, &["room".into()], None), start, 1_000, View::Decided);
        let mut pages = std::iter::successors(Some(page(0)), |last| last.next.map(page));
        pages.any(|page| page.bookings.iter().any(|listed| listed.booking == "0-0"))
    };
    assert_eq!(reads(chain), (BookingState::Booked, 1, false));
    chain.time_ms += 2 * RETENTION_MS;
    let mut tip = Hash::ZERO;
    while chain.app.pruned_ms().is_none() {
        chain.time_ms += 1_000;
        tip = chain.joint(vec![]);
    }
    assert_eq!((reads(chain), is_listed(chain)), ((BookingState::Pending, 0, false), true));
    chain.decide(&[HOTEL, RAIL], tip);
    assert_eq!((reads(chain), is_listed(chain)), ((BookingState::Unknown, 0, true), false));
}

#[test]
fn a_block_keeps_its_extract_when_a_later_one_prunes_its_records() {
    let mut world = World::new(u64::MAX);
    let chain = world.main();
    let blocks: Vec<_> = (0..5)
        .map(|batch| {
            let cancel = |n| amend("cancel", &format!("undo-{batch}-{n}"), &format!("{batch}-{n}"));
            chain.joint(vec![chain.batch(&(0..1_000).map(cancel).collect::<Vec<_>>())])
        })
        .collect();
    let extract = |chain: &Chain| chain.app.extract(&blocks[0], &[secret(ACCOUNT_SEED).identity()]).unwrap();
    let before = extract(chain);
    chain.time_ms += PREEMPTION_MS + RETENTION_MS;
    for _ in 0..8 {
        chain.time_ms += 100;
        chain.joint(vec![]);
        assert!(extract(chain) == before);
    }
    chain.commit(vec![]);
    assert!(extract(chain) == before);
    assert_eq!(world.send(trip("0-1", 1)).reason, Some(Reason::UnknownPool), "the preemption was not pruned");
}

#[test]
fn a_preemption_waits_a_year_for_its_booking_and_then_lives_as_long_as_that() {
    let mut world = World::stocked();
    let chain = world.main();
    for batch in 0..5 {
        let cancel = |n| amend("cancel", &format!("undo-{batch}-{n}"), &format!("{batch}-{n}"));
        chain.commit(vec![chain.batch(&(0..1_000).map(cancel).collect::<Vec<_>>())]);
    }
    wait(chain, PREEMPTION_MS - 60_000);
    assert_eq!(world.send(trip("0-0", 1)).reason, Some(Reason::Cancelled));
    wait(world.main(), RETENTION_MS);
    assert_eq!(world.send(trip("0-0", 1)).reason, Some(Reason::Cancelled));
    assert_eq!(world.send(trip("0-1", 1)).status, Status::Committed);
}

#[test]
fn an_operators_keys_are_pruned_seven_days_after_their_pools_are_retired() {
    let mut world = World::new(1);
    let stock = |key: &str, pool: &str| json!({"op": "stock", "key": key, "ledger": "hotel", "pool": pool, "units": "0-9", "partition": "hotel"});
    let [room, future] = ["room", "future"].map(|pool| world.send(stock(pool, pool)).height);
    let suspend =
        json!({"op": "suspend_account", "key": "s", "ledger": "hotel", "account": ACCOUNT, "suspended": true});
    let early = json!({"op": "retire", "key": "early", "ledger": "hotel", "pools": ["room", "not yet"]});
    let lasting = [suspend, early].map(|op| (world.send(op.clone()).height, op));
    let chain = world.chain("hotel");
    for batch in 0..17 {
        chain.commit(vec![chain.batch(&(0..500).map(|n| stock(&format!("{batch}-{n}"), "room")).collect::<Vec<_>>())]);
    }
    wait(chain, 2 * RETENTION_MS);
    world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": ["room"]}));
    wait(world.chain("hotel"), RETENTION_MS - 60_000);
    assert_eq!(world.send(stock("room", "room")).height, room);

    // A pruning block that is dropped must leave no trace.
    let chain = world.chain("hotel");
    let (tips, time_ms) = (chain.tips.clone(), chain.time_ms);
    chain.time_ms += RETENTION_MS;
    let dropped = chain.joint(vec![]);
    chain.app.discard(&dropped);
    (chain.tips, chain.time_ms) = (tips, time_ms);
    assert_eq!(world.send(stock("room", "room")).height, room);

    wait(world.chain("hotel"), RETENTION_MS / 7);
    assert_eq!(world.send(stock("room", "room")).reason, Some(Reason::Retired));
    assert_eq!(world.send(stock("future", "future")).height, future);
    lasting.into_iter().for_each(|(height, op)| assert_eq!(world.send(op).height, height));
}

#[test]
fn full_chunks_repeat_between_snapshots_and_survive_undo_and_restore() {
    let mut world = busy_world();
    let chain = world.main();
    let (root, tips) = (next_snapshot(chain), chain.tips.clone());
    for batch in 0..9 {
        chain.joint(vec![chain.batch(&(0..1_000).map(|n| trip(&format!("x{batch}-{n}"), 1)).collect::<Vec<_>>())]);
    }
    let long = std::mem::replace(&mut chain.tips, tips);
    let fork = chain.joint(vec![chain.batch(&vec![trip("x0-0", 2); 1_000]); 2]);
    let mut restored = inventory(chain.id, 9, 1);
    assert!(
        restored.restore(&chain.blocks[&root].header, &mut chain.snapshots[&root].iter().take(3).cloned()).is_err()
    );
    restored.restore(&chain.blocks[&root].header, &mut chain.snapshots[&root].iter().cloned()).unwrap();
    let block = &chain.blocks[&fork];
    let again = restored.execute(&block.header.draft, &block.entries).unwrap();
    assert_eq!(pieces(again.frozen.unwrap()), chain.snapshots[&fork]);
    assert_eq!(restored.read_booking(ACCOUNT, "9-9"), chain.app.read_booking(ACCOUNT, "9-9"));

    chain.tips = long;
    let last = chain.joint(vec![chain.batch(&[trip("x0-0", 2)])]);
    assert_eq!(chain.outcome(last, (0, 0), &trip("x0-0", 2), &[HOTEL]).error.unwrap().code, ErrorCode::KeyReused);
    let old: BTreeSet<_> = chain.snapshots[&root].iter().collect();
    let new: usize = chain.snapshots[&fork].iter().filter(|piece| !old.contains(piece)).map(|piece| piece.len()).sum();
    assert!(new * 10 < old.iter().map(|piece| piece.len()).sum());
    assert!(old.iter().all(|piece| (1..=PIECE_BYTES_MAX).contains(&piece.len())));
}

#[test]
fn eighty_requests_bring_a_snapshot_however_many_a_block_has() {
    let mut world = World::new(chimera_inventory::SNAPSHOT_WORK_DEFAULT);
    let chain = world.main();
    let blocks: Vec<_> = (0..200).map(|_| chain.commit(vec![chimera_types::Entry::SnapshotRequest; 3])).collect();
    let frozen = (1..).zip(&blocks).filter(|(_, block)| chain.snapshots.contains_key(block));
    assert_eq!(frozen.map(|(count, _)| count).collect::<Vec<_>>(), [80, 160]);
}

/// Consensus keeps such a block back until a quorum vouches for it.
#[test]
fn a_block_that_makes_reads_miss_a_booking_before_it_is_decided_says_so_at_a_gateway_too() {
    let mut world = World::stocked();
    world.send(trip("a", 1));
    retire(&mut world, "hotel", "room");
    retire(&mut world, "rail", "seat");
    let (chain, key) = (world.main(), secret(ACCOUNT_SEED).identity());
    let roles = vec![(Author::Account(ACCOUNT.into()), key)];
    let config = Config {
        seed: [9; 16],
        keep_receipts: true,
        snapshot_work: u64::MAX,
        side_bytes_max: 0,
        quota_bytes: chimera_types::QUOTA_BYTES,
        cold: None,
    };
    let mut gateway = Inventory::mirror(NETWORK.clone(), chain.id, config, roles);
    let mut apply = |chain: &Chain, header: &Header, is_decided: bool| {
        let applied = gateway.apply(header, &chain.app.extract(&header.hash(), &[key]).unwrap()).unwrap();
        [HOTEL, RAIL].iter().filter(|_| is_decided).for_each(|&ledger| gateway.decide(ledger, &header.hash()));
        (gateway.read_booking(ACCOUNT, "a").state, applied.execution.concerns.prunes)
    };
    let mut headers = Vec::from_iter(chain.blocks.values().map(|block| block.header.clone()));
    headers.sort_by_key(|header| header.draft.height);
    assert!(headers.iter().all(|header| !apply(chain, header, true).1));

    chain.time_ms += 2 * RETENTION_MS;
    let seen = [(); 2].map(|()| {
        let block = chain.joint(vec![]);
        let seen = apply(chain, &chain.blocks[&block].header, false);
        assert_eq!((chain.state("a"), chain.concerns.prunes), seen);
        seen
    });
    assert_eq!(seen, [(BookingState::Booked, false), (BookingState::Pending, true)]);
}
