//! What an account can make validators compute and store.

use chimera_inventory::{Config, Inventory, RETENTION_MS, View};
use chimera_ops::*;
use chimera_types::{Application, BLOCK_WORK_MAX, Entry, Hash, Rules};
use serde_json::{Value, json};

use crate::harness::*;
use crate::retention::{retire, wait};

fn nights() -> Vec<String> {
    (0..31).map(|night| format!("n{night}")).collect()
}

fn at_hotel(key: &str, legs: Vec<Value>) -> Value {
    json!({"op": "book", "key": key, "legs": legs.into_iter().map(|leg| with(leg, "ledger", "hotel")).collect::<Vec<_>>()})
}

fn stock(world: &mut World, pools: &[String], units: impl Iterator<Item = u16>) {
    for runs in Units::from_iter(units).runs().chunks(limits::RANGES_MAX) {
        let (key, units) = (world.chain("hotel").time_ms.to_string(), Units::of_runs(runs).to_string());
        let op =
            json!({"op": "stock", "key": key, "ledger": "hotel", "pools": pools, "units": units, "partition": "hotel"});
        assert_eq!(world.order(op).status, Status::Committed);
    }
}

fn put_off(chain: &Chain, block: Hash, entry: usize, commands: usize) -> usize {
    let receipts = chain.app.receipts(&block).unwrap();
    (0..commands).filter(|&command| receipts.put_off(entry, command).is_some()).count()
}

/// With lists of runs this took 39 s.
#[test]
fn the_worst_search_for_common_units_is_charged_for_its_pools_and_finds_the_last_unit() {
    let (mut world, nights) = (World::new(u64::MAX), nights());
    stock(&mut world, &nights[..30], (0..=u16::MAX).step_by(2).chain([u16::MAX]));
    stock(&mut world, &nights[30..], (1..=u16::MAX).step_by(2));
    let option = |count| json!({"pools": nights, "count": count, "same_units": true});
    let options = [vec![option(2); 31], vec![option(1)]].concat();
    let op = at_hotel("k", vec![json!({"any_of": options})]);
    let chain = world.chain("hotel");
    assert!(chain.app.admit(&chain.batch(std::slice::from_ref(&op))).unwrap().work > 5 * 31 * 32);
    assert_eq!(units(&world.send(op)), vec![[u16::MAX]; 31]);

    let search = Search { prefix: Some("n".into()), ..Search::default() };
    let page = world.chain("hotel").app.search(View::Decided, HOTEL, &search);
    assert!((1..31).contains(&page.pools.len()) && page.next.is_some());
}

/// A key that is used again for a tiny cancellation still makes every validator read its large record.
#[test]
fn a_block_beyond_its_budget_puts_off_only_the_author_that_overran() {
    let (mut world, nights) = (World::new(u64::MAX), nights());
    stock(&mut world, &nights, 0..1);
    world.send(json!({"op": "admit_account", "key": "a", "ledger": "hotel", "account": "rival", "identities": [secret(9).identity()]}));
    world.send(at_hotel("large", vec![json!({"any_of": vec![json!({"pools": nights, "count": 2}); 32]}); 8]));
    let chain = world.chain("hotel");
    let [reuse, more] =
        ["x", "y"].map(|of| chain.batch(&vec![with(amend("cancel", "large", of), "partition", "hotel"); 1_000]));
    assert_eq!(chain.app.admit(&reuse).unwrap().work, BLOCK_WORK_MAX);

    let modest = at_hotel("modest", vec![json!({"pools": ["n0"], "count": 1})]);
    let rival = chain.batch_by(Author::Account("rival".into()), 9, std::slice::from_ref(&modest));
    let block = chain.commit(vec![reuse, more, rival]);
    assert!((850..1_000).contains(&put_off(chain, block, 0, 1_000)) && put_off(chain, block, 1, 1_000) == 1_000);
    assert_eq!(chain.outcome(block, (2, 0), &modest, &[HOTEL]).status, Status::Committed);
}

/// Commits a batch that costs more than a block's budget whenever it runs. Any small operation on a large or an old record will do.
fn costly_batch(chain: &mut Chain) -> Entry {
    let mut large = trip("old", 1);
    large["legs"][0] = json!({"ledger": "hotel", "any_of": vec![json!({"pools": nights(), "count": 1}); 32]});
    chain.commit(vec![chain.batch(&[large])]);
    let costly = chain.batch(&Vec::from_iter((0..1_000).map(|n| amend("cancel", "old", &n.to_string()))));
    chain.commit(vec![costly.clone()]);
    costly
}

#[test]
fn in_a_block_of_rules_2_a_replay_puts_new_bookings_off() {
    let mut world = World::stocked_under(Rules::V2);
    let chain = world.main();
    let (old, new) = (costly_batch(chain), chain.batch(&[trip("new", 1)]));
    let block = chain.commit(vec![old, new.clone()]);
    assert_eq!(put_off(chain, block, 1, 1), 1);
    let block = chain.commit(vec![new]);
    assert_eq!(put_off(chain, block, 0, 1), 0);
}

#[test]
fn a_replay_of_any_age_puts_no_new_batch_off() {
    let mut world = World::stocked();
    let chain = world.main();
    // The leader holds this one back until a later one has run.
    let mut new = chain.batch(&[trip("held", 1)]);
    let replay = costly_batch(chain);
    for wait_ms in [0, 11_000, 11_001, 11_002, 3_600_000, 1] {
        assert_eq!([&replay, &new].map(|batch| chain.app.admit(batch).unwrap().may_be_replay), [true, false]);
        let block = chain.commit(vec![replay.clone(), new.clone(), replay.clone(), new]);
        assert_eq!([1, 3].map(|entry| put_off(chain, block, entry, 1)), [0, 1]);
        chain.time_ms += wait_ms;
        new = chain.batch(&[trip(&wait_ms.to_string(), 1)]);
    }
}

#[test]
fn an_author_that_sends_too_much_has_its_own_new_batches_put_off() {
    let mut world = World::stocked();
    let chain = world.main();
    costly_batch(chain);
    let costly = chain.batch(&Vec::from_iter((1_000..2_000).map(|n| amend("cancel", "old", &n.to_string()))));
    chain.commit(Vec::new());
    let block = chain.commit(vec![costly, chain.batch(&[trip("new", 1)])]);
    let by_account = put_off(chain, block, 1, 1);

    let (chain, pools) = (world.chain("hotel"), Vec::from_iter((0..1_000).map(|pool| format!("p{pool}"))));
    let stock = |key: &str, pools: &[String]| json!({"op": "stock", "key": key, "ledger": "hotel", "pools": pools, "units": "0", "partition": "hotel"});
    chain.commit(vec![chain.batch(&[stock("large", &pools)])]);
    let costly = chain.batch(&vec![stock("large", &pools[..1]); 1_000]);
    let block = chain.commit(vec![costly.clone(), chain.batch(&[stock("new", &pools[..1])])]);
    assert_eq!([put_off(chain, block, 1, 1), by_account], [1; 2]);
    let block = chain.commit(vec![costly, chain.batch(&[stock("new", &pools[..1])])]);
    assert_eq!(put_off(chain, block, 1, 1), 0, "it is a replay now");
}

#[test]
fn legs_that_compete_are_charged_for_their_search_and_others_are_not() {
    let mut world = World::new(u64::MAX);
    stock(&mut world, &nights(), 0..9);
    let chain = world.chain("hotel");
    let [apart, competing] = ["n2", "n0"].map(|pool| {
        let first = json!({"any_of": [{"pools": ["n0"], "count": 1}, {"pools": ["n1"], "count": 1}]});
        chain.app.admit(&chain.batch(&[at_hotel("k", vec![first, json!({"pools": [pool], "count": 1})])])).unwrap().work
    });
    assert!(competing > apart + 100);
}

/// `hotel+rail` with ten rooms and seats, where an account has this much basic room.
fn cramped(basic_room: u64) -> World {
    let mut world = World::new(u64::MAX);
    let config = Config {
        seed: [1; 16],
        keep_receipts: true,
        snapshot_work: u64::MAX,
        side_bytes_max: basic_room,
        quota_bytes: chimera_types::QUOTA_BYTES,
        cold: None,
    };
    world.main().app = Inventory::new(NETWORK.clone(), world.main().id, config);
    world.stock("hotel", "room", "0-9", "hotel+rail");
    world.stock("rail", "seat", "0-9", "hotel+rail");
    world
}

/// Sends a thousand operations at a time until some are put off, and returns how many were stored.
fn flood(chain: &mut Chain, op: impl Fn(&str) -> Value) -> usize {
    for round in 0..40 {
        let batch: Entry = chain.batch(&(0..1_000).map(|n| op(&format!("{}-{n}", chain.time_ms))).collect::<Vec<_>>());
        let block = chain.commit(vec![batch]);
        if let left @ 1.. = put_off(chain, block, 0, 1_000) {
            return 1_000 * (round + 1) - left;
        }
    }
    panic!("there is no bound");
}

fn suspend(world: &mut World, suspended: bool) {
    let key = format!("{suspended} {}", world.main().time_ms);
    world.send(
        json!({"op": "suspend_account", "key": key, "ledger": "hotel", "account": ACCOUNT, "suspended": suspended}),
    );
}

#[test]
fn a_suspended_account_stores_little_and_can_still_cancel() {
    let mut world = cramped(64 << 20);
    world.send(trip("a", 1));
    suspend(&mut world, true);
    let refusal = world.send(trip("b", 1));
    assert!((400..800).contains(&flood(world.main(), |key| trip(key, 1))));
    assert!(world.main().app.is_account_full(ACCOUNT));
    let turned_away = world.send(trip("c", 1));
    assert_eq!((turned_away.status, turned_away.reason), (Status::Pending, Some(Reason::AccountFull)));
    assert!((400..800).contains(&flood(world.main(), |key| amend("cancel", key, &format!("x{key}")))));

    assert_eq!(world.send(trip("b", 1)).height, refusal.height);
    let cancels = [("unknown", 2), ("seat", 1), ("seat again", 1)];
    let statuses = cancels.map(|(key, leg)| world.send(with(amend("cancel", key, "a"), "legs", vec![leg])).status);
    assert_eq!(statuses, [Status::Pending, Status::Committed, Status::Pending]);
    assert_eq!(world.send(amend("cancel", "undo", "a")).effect, Some(Effect::Released));
    assert_eq!(world.send(amend("cancel", "again", "a")).status, Status::Pending);
    suspend(&mut world, false);
    assert_eq!(world.send(trip("c", 1)).status, Status::Committed);
}

#[test]
fn a_second_suspension_has_room_of_its_own() {
    let mut world = cramped(64 << 20);
    for _ in 0..2 {
        suspend(&mut world, true);
        assert!((400..800).contains(&flood(world.main(), |key| trip(key, 1))));
        suspend(&mut world, false);
    }
}

#[test]
fn an_accounts_room_grows_with_its_sales_and_comes_back_with_pruning() {
    let [idle, mut selling] = [0, 10].map(|count| {
        let mut world = cramped(1 << 20);
        (count > 0).then(|| world.send(trip("sale", count)));
        let stored = flood(world.main(), |key| trip(key, 11));
        (world, stored)
    });
    assert!((8_192..11_000).contains(&idle.1) && (idle.1 + 150..idle.1 + 250).contains(&selling.1));
    let world = &mut selling.0;
    retire(world, "hotel", "room");
    retire(world, "rail", "seat");
    wait(world.main(), 2 * RETENTION_MS);
    assert!(!world.main().app.is_account_full(ACCOUNT));
    assert_eq!(world.send(trip("later", 1)).reason, Some(Reason::UnknownPool));
}

/// Only full chunks are pruned, one in a block, so this shows that a chunk of large records ends early.
#[test]
fn large_records_fill_a_chunk_sooner() {
    let (mut world, nights) = (World::new(u64::MAX), nights());
    stock(&mut world, &nights, 0..1);
    let large = at_hotel("", vec![json!({"any_of": vec![json!({"pools": nights, "count": 2}); 32]}); 8]);
    let chain = world.chain("hotel");
    let (template, author) =
        (operation(with(large, "key", "k")).compile(&NETWORK, None).unwrap(), Author::Account(ACCOUNT.into()));
    let mut signer = BatchSigner::new(NETWORK.clone(), chain.id, author, secret(ACCOUNT_SEED).clone());
    for n in 0..280 {
        let command = wire::Command { key: wire::Key::new(&n.to_string()).unwrap(), ..template.clone() };
        chain.commit(vec![signer.seal(0, [&command]).0]);
    }
    world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": nights}));
    // The open chunk is as young as its last record.
    wait(world.chain("hotel"), RETENTION_MS / 2);
    world.send(at_hotel("late", vec![json!({"pools": nights, "count": 1})]));
    wait(world.chain("hotel"), RETENTION_MS - 60_000);
    assert_eq!(["0", "279"].map(|key| world.chain("hotel").state(key)), [BookingState::Unknown, BookingState::Refused]);
}
