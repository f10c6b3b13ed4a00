use chimera_inventory::{Config, Inventory, SIDE_BYTES_DEFAULT};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Ask, Author, BatchSigner, Reason, Status};
use chimera_types::{Application, Entry, Rejection};
use serde_json::{Value, json};

use crate::harness::*;
use crate::merging::split;
use crate::pulling::{any_rooms, batch, pull, refusal, set_rules};

const SIDE_BYTES_MAX: u64 = 40_000;
/// An outage is long after 25 blocks, and bars pulls after 38.
const QUOTA_BYTES: u64 = 512 << 10;

fn small(world: &mut World) -> Inventory {
    with_room(world, SIDE_BYTES_MAX)
}

pub fn with_room(world: &mut World, side_bytes_max: u64) -> Inventory {
    let config = Config {
        seed: [1; 16],
        keep_receipts: true,
        snapshot_work: 1,
        side_bytes_max,
        quota_bytes: QUOTA_BYTES,
        cold: None,
    };
    Inventory::new(NETWORK.clone(), world.main().id, config)
}

/// Stocks 40 pools of scattered units for `hotel+rail`, and returns the import that brings them.
fn send_stock(world: &mut World, round: usize) -> Entry {
    let pools: Vec<_> = (0..40).map(|pool| format!("{round}/{pool}")).collect();
    world.order(json!({"op": "stock", "key": format!("s{round}"), "ledger": "hotel", "pools": pools,
        "units": "0,2,4,6,8", "partition": "hotel+rail"}));
    world.imports(HOTEL, "hotel", "hotel+rail").remove(0)
}

fn all_home(key: &str) -> Value {
    json!({"op": "move", "key": key, "ledger": "hotel", "all": true, "from": "hotel+rail", "to": "hotel"})
}

/// Returns how many rounds of stock were admitted.
fn crowd(world: &mut World) -> usize {
    world.main().app = small(world);
    let takes = |round: &usize| {
        let import = send_stock(world, *round);
        let admitted = world.main().app.admit(&import);
        assert!(admitted.is_ok() || admitted == Err(Rejection::Early));
        admitted.map(|_| world.main().commit(vec![import])).is_ok()
    };
    (0..100).take_while(takes).count()
}

#[test]
fn stock_waits_outside_a_crowded_side_whose_units_can_still_go_home() {
    let mut world = World::new(u64::MAX);
    assert_eq!(crowd(&mut world), 3);
    world.order(all_home("home"));
    assert_eq!(world.main().pool(HOTEL, "2/39")[0], "");
    let import = world.imports(HOTEL, "hotel", "hotel+rail").remove(0);
    assert!(world.main().app.admit(&import).is_ok());
}

#[test]
fn a_ledger_that_orders_its_stock_anyway_stops_at_the_limit_on_every_replica() {
    let mut world = World::new(u64::MAX);
    let admitted = crowd(&mut world);
    let import = world.imports(HOTEL, "hotel", "hotel+rail").remove(0);
    let full = world.main().commit(vec![import]);
    assert_eq!(world.main().pool(HOTEL, &format!("{admitted}/0"))[0], "0,2,4,6,8");

    let mut restored = small(&mut world);
    let (header, pieces) = (world.main().blocks[&full].header.clone(), world.main().snapshots[&full].clone());
    restored.restore(&header, &mut pieces.into_iter()).unwrap();
    let import = send_stock(&mut world, admitted + 1);
    let block = world.main().solo(HOTEL, vec![import.clone()]);
    assert_eq!(world.main().pool(HOTEL, &format!("{}/0", admitted + 1))[0], "");
    let header = &world.main().blocks[&block].header;
    assert_eq!(restored.execute(&header.draft, &[import]).unwrap().results, header.results);
}

#[test]
fn only_what_brings_units_home_and_nobody_can_repeat_is_essential() {
    let mut world = World::stocked();
    let stock = send_stock(&mut world, 0);
    let chain = world.main();
    let batch = chain.batch(&[all_home("home")]);
    let essential = |chain: &mut Chain, entry| chain.app.admit(entry).unwrap().essential;
    assert!(essential(chain, &batch) && !essential(chain, &stock));
    chain.solo(HOTEL, vec![batch.clone()]);
    assert!(!essential(chain, &batch));
}

#[test]
fn an_operation_whose_key_may_have_been_pruned_is_not_essential() {
    let mut world = World::stocked();
    let home = |key| {
        json!({"op": "move", "key": key, "ledger": "hotel", "pools": ["room"], "count": 1,
        "from": "hotel+rail", "to": "hotel"})
    };
    let is_essential = |world: &mut World, operation| {
        let batch = world.main().batch(&[operation]);
        world.main().app.admit(&batch).unwrap().essential
    };
    assert!(is_essential(&mut world, home("before")));
    crate::retention::retire(&mut world, "hotel", "room");
    assert!(!is_essential(&mut world, home("after")));
    assert!(is_essential(&mut world, all_home("all")));
}

/// With `side_bytes_max` in `hotel+rail`, which has these many rooms and seats.
pub fn stocked_with_room(side_bytes_max: u64, count: u32) -> World {
    let mut world = World::new(u64::MAX);
    world.main().app = with_room(&mut world, side_bytes_max);
    world.stock("hotel", "room", &format!("0-{}", count - 1), "hotel+rail");
    world.stock("rail", "seat", &format!("0-{}", count - 1), "hotel+rail");
    world
}

fn assert_operator_is_in_charge(world: &mut World) {
    assert_eq!(world.send(move_rooms("home", 1, "hotel+rail", "hotel")).status, Status::Committed);
    world.send(json!({"op": "suspend_account", "key": "s", "ledger": "hotel", "account": ACCOUNT, "suspended": true}));
    assert_eq!(world.send(trip("after", 1)).reason, Some(Reason::AccountSuspended));
}

#[test]
fn scattered_bookings_take_nothing_of_the_operators_room() {
    let mut world = stocked_with_room(SIDE_BYTES_MAX, 20_000);
    // Their runs take twice the room.
    for booking in 0..320 {
        let mut op = trip(&format!("b{booking}"), 1);
        let rooms = Vec::from_iter((0..16).map(|at| 32 * booking + 2 * at + 1));
        op["legs"][0] = json!({"ledger": "hotel", "pools": ["room"], "units": rooms});
        assert_eq!(world.order(op).status, Status::Committed);
    }
    let (mut restored, tip) = (small(&mut world), world.main().tips[&HOTEL]);
    let chain = world.main();
    restored.restore(&chain.blocks[&tip].header, &mut chain.snapshots[&tip].clone().into_iter()).unwrap();
    chain.app = restored;

    assert_operator_is_in_charge(&mut world);
    world.stock("hotel", "suite", "0-9", "hotel+rail");
    assert_eq!(world.main().pool(HOTEL, "suite")[0], "0-9");
    world.send(all_home("all"));
    assert_eq!(world.main().pool(HOTEL, "room")[0], "");
}

fn pull_room(chain: &Chain, key: usize) -> Entry {
    batch(chain, &[pull(&format!("p{key}"), "hotel", chain.time_ms, any_rooms(1))])
}

#[test]
fn pulls_end_before_the_side_is_full() {
    let mut world = stocked_with_room(SIDE_BYTES_MAX, 1_000);
    set_rules(&mut world, &["room"], json!({"shared": true}));
    // A faulty leader orders them without asking.
    for key in 0..400 {
        let entry = pull_room(world.main(), key);
        world.main().commit(vec![entry]);
        world.carry();
    }
    assert_operator_is_in_charge(&mut world);
}

#[test]
fn pulls_go_on_once_those_that_took_their_room_are_old() {
    let mut world = stocked_with_room(SIDE_BYTES_MAX, 1_000);
    set_rules(&mut world, &["room"], json!({"shared": true}));
    let is_served = |world: &mut World, key| {
        let chain = world.main();
        let (entry, before) = (pull_room(chain, key), chain.pool(HOTEL, "room"));
        chain.app.admit(&entry).into_iter().for_each(|_| _ = chain.commit(vec![entry.clone()]));
        world.carry();
        world.main().pool(HOTEL, "room") != before
    };
    assert!(!(0..400).all(|key| is_served(&mut world, key)));
    world.main().time_ms += 120_000;
    assert!(is_served(&mut world, 400));
}

/// While rail is dark: carries what hotel's base chain and its solo chain have for each other, and makes the blocks that are due.
pub fn carry_alone(world: &mut World) {
    loop {
        let arrivals = world.imports(HOTEL, "hotel+rail", "hotel");
        arrivals.into_iter().for_each(|import| _ = world.chain("hotel").commit(vec![import]));
        let imports = world.imports(HOTEL, "hotel", "hotel+rail");
        let chain = world.main();
        if imports.is_empty() && chain.app.solo_due_ms(HOTEL).is_none_or(|due_ms| due_ms > chain.time_ms) {
            return;
        }
        chain.solo(HOTEL, imports);
    }
}

/// The account asks the base chain for quota, once the next recall is due.
pub fn recall_from_solo_partition(world: &mut World) {
    let base = world.chain("hotel");
    base.time_ms += 10_000;
    let ask = pull(&base.time_ms.to_string(), "hotel", base.time_ms, Ask::Quota(vec![(PoolDigest::of("room"), 1)]));
    base.commit(vec![batch(base, &[ask])]);
    carry_alone(world);
}

pub fn free_at_home(world: &mut World, pool: &str) -> String {
    world.chain("hotel").pool(HOTEL, pool)[0].clone()
}

#[test]
fn a_long_outage_brings_every_shared_pool_home_in_a_few_blocks_and_a_short_one_none() {
    let mut world = stocked_with_room(SIDE_BYTES_DEFAULT, 1_000);
    let nights = Vec::from_iter((0..9_000).map(|night| format!("n{night}")));
    for pools in nights.chunks(1_000) {
        world.send(json!({"op": "stock", "key": pools[0], "ledger": "hotel", "pools": pools, "units": "0-9",
            "partition": "hotel+rail"}));
        set_rules(&mut world, &Vec::from_iter(pools.iter().map(String::as_str)), json!({"shared": true}));
    }
    world.stock("hotel", "unshared", "0-9", "hotel+rail");
    set_rules(&mut world, &["room"], json!({"shared": true}));
    let (start, mut sold) = (world.main().blocks.len(), 0);
    while !world.main().pool(HOTEL, "room")[0].is_empty() {
        assert_eq!(free_at_home(&mut world, "n0"), "");
        let chain = world.main();
        let block = chain.solo(HOTEL, vec![pull_room(chain, sold)]);
        assert_eq!(refusal(chain, block), None);
        carry_alone(&mut world);
        sold += 1;
    }
    assert!(sold > 3 && world.main().blocks.len() - start < 30, "{sold} were pulled");
    assert!(nights.iter().all(|night| free_at_home(&mut world, night) == "0-9"));
    assert_eq!(["room", "unshared"].map(|pool| free_at_home(&mut world, pool)), ["0-999", ""]);
}

#[test]
fn units_go_home_as_they_come_free_but_none_that_a_merge_could_give_back() {
    let mut world = stocked_with_room(SIDE_BYTES_DEFAULT, 10);
    world.send(trip("stands", 1));
    world.send(with(trip("held", 1), "hold_ms", 60_000));
    world.send(trip("cancelled", 1));
    set_rules(&mut world, &["room"], json!({"shared": true}));
    let closure = |op| json!({"op": op, "key": op, "ledger": "hotel", "pools": ["room"], "units": [9]});
    world.send(closure("close"));
    // Both ledgers decide the first cancellation, and only hotel the second.
    let chain = world.main();
    let first = chain.joint(vec![chain.batch(&[amend("cancel", "c1", "cancelled")])]);
    chain.decide(&[HOTEL, RAIL], first);
    split(chain, HOTEL, &[amend("cancel", "c2", "stands")]);
    (0..40).for_each(|_| _ = chain.solo(HOTEL, vec![]));
    let mut home_after = |event: &dyn Fn(&mut World)| {
        event(&mut world);
        world.main().solo(HOTEL, vec![]);
        carry_alone(&mut world);
        free_at_home(&mut world, "room")
    };
    assert_eq!(home_after(&|_| {}), "3-8");
    assert_eq!(home_after(&|world| world.main().settled = world.main().height(&first)), "2-8");
    assert_eq!(home_after(&|world| world.main().time_ms += 100_000), "1-8");
    assert_eq!(home_after(&|world| _ = world.order(closure("reopen"))), "1-9");
    let more = json!({"op": "stock", "key": "more", "ledger": "hotel", "pool": "room", "units": "10-11",
        "partition": "hotel+rail"});
    assert_eq!(home_after(&|world| _ = world.order(more.clone())), "1-11");

    let chain = world.main();
    (0..2).for_each(|_| _ = chain.commit(vec![]));
    assert_eq!(chain.pool(HOTEL, "room"), ["", "0", ""]);
    world.send(move_rooms("back", 2, "hotel", "hotel+rail"));
    world.main().solo(HOTEL, vec![]);
    assert_eq!(world.main().pool(HOTEL, "room")[0], "1-2");
}

#[test]
fn no_account_can_use_up_the_quota_with_pulls_in_vain() {
    let mut world = stocked_with_room(SIDE_BYTES_DEFAULT, 10);
    let chain = world.main();
    let mut is_ordered = |key: &usize| {
        let entry = pull_room(chain, *key);
        chain.app.admit(&entry).map(|_| chain.solo(HOTEL, vec![entry])).is_ok()
    };
    assert!((25..40).contains(&(0..100).take_while(&mut is_ordered).count()));
    (0..2).for_each(|_| _ = chain.commit(vec![]));
    assert!(chain.app.admit(&pull_room(chain, 100)).is_ok());
}

#[test]
fn in_a_long_outage_every_account_can_use_all_of_its_cap_and_no_more_without_a_pull_there() {
    let mut world = stocked_with_room(SIDE_BYTES_DEFAULT, 10);
    world.stock("hotel", "room", "100-199", "hotel");
    world.send(trip("older", 2));
    // One is known in `hotel+rail`. The others are sealed there, and one of those has its part recalled before the outage.
    let accounts = [(ACCOUNT, ACCOUNT_SEED, 5), ("known", 101, 8), ("sealed", 102, 8), ("recalled", 103, 8)];
    for (ledger, (name, seed, _)) in
        [("rail", 1), ("hotel", 1), ("hotel", 2), ("hotel", 3)].map(|(ledger, at)| (ledger, accounts[at]))
    {
        let identities = [secret(seed).identity()];
        world.send(
            json!({"op": "admit_account", "key": name, "ledger": ledger, "account": name, "identities": identities}),
        );
    }
    set_rules(&mut world, &["room"], json!({"max_per_account": 8}));
    let fetch = |world: &mut World, (name, seed, _): (&str, u8, u32), from: &str| {
        let chain = world.chain(from);
        let ask =
            pull(&chain.time_ms.to_string(), "hotel", chain.time_ms, Ask::Quota(vec![(PoolDigest::of("room"), 8)]));
        let mut signer =
            BatchSigner::new(NETWORK.clone(), chain.id, Author::Account(name.into()), secret(seed).clone());
        chain.commit(vec![signer.seal(0, &[ask]).0]);
    };
    fetch(&mut world, accounts[3], "hotel");
    assert_eq!(world.send(trip("newer", 1)).status, Status::Committed);
    split(world.main(), HOTEL, &[amend("cancel", "may be voided", "newer")]);
    (0..40).for_each(|_| _ = world.main().solo(HOTEL, vec![]));

    let pass = |world: &mut World, from, to| {
        world.imports(HOTEL, from, to).into_iter().for_each(|entry| _ = world.chain(to).commit(vec![entry]))
    };
    pass(&mut world, "hotel+rail", "hotel");
    for account @ (name, seed, left) in accounts {
        for source in ["air+hotel", "air+hotel+rail"].repeat(2) {
            [source, "hotel"].into_iter().for_each(|from| fetch(&mut world, account, from));
            [("hotel", source), (source, "hotel")].into_iter().for_each(|(from, to)| pass(&mut world, from, to));
        }
        let statuses = [left, 1].map(|count| {
            let legs = json!([{"ledger": "hotel", "pools": ["room"], "count": count}]);
            let (chain, op) = (world.chain("hotel"), json!({"op": "book", "key": count.to_string(), "legs": legs}));
            chain.send_batch(chain.batch_by(Author::Account(name.into()), seed, std::slice::from_ref(&op)), &op).status
        });
        assert_eq!(statuses, [Status::Committed, if left < 8 { Status::Pending } else { Status::Refused }], "{name}");
    }
}

#[test]
fn no_account_can_use_up_the_quota_with_recalls_of_units() {
    let mut world = stocked_with_room(SIDE_BYTES_DEFAULT, 10);
    set_rules(&mut world, &["room"], json!({"shared": true}));
    let start = world.main().blocks.len();
    for key in 0..200 {
        let ask = crate::homing::recall(&mut world, &key.to_string(), 1);
        let base = world.chain("hotel");
        base.commit(vec![batch(base, &[ask])]);
        carry_alone(&mut world);
    }
    let chain = world.main();
    let made = (chain.blocks.len() - start) as u64;
    assert!(made * (5 << 10) < chain.app.config.quota_bytes / 2, "{made} blocks");
}

#[test]
fn no_account_can_use_up_the_quota_with_recalls() {
    let mut world = stocked_with_room(SIDE_BYTES_DEFAULT, 10);
    set_rules(&mut world, &["room"], json!({"max_per_account": 8}));
    world.chains.iter_mut().for_each(|chain| chain.time_ms += 36_000_000);
    let start = world.main().blocks.len();
    (0..100).for_each(|_| recall_from_solo_partition(&mut world));
    let chain = world.main();
    let (made, id) = ((chain.blocks.len() - start) as u64, chain.id);
    assert!(made * (5 << 10) < chain.app.config.quota_bytes / 2, "{made} blocks");

    (0..2).for_each(|_| _ = chain.commit(vec![]));
    world.carry();
    let before = world.chain("hotel").app.sent_so_far(HOTEL, id).count;
    recall_from_solo_partition(&mut world);
    assert!(world.chain("hotel").app.sent_so_far(HOTEL, id).count > before, "the merge hasn't ended the quiet");
}

#[test]
fn a_merge_ends_the_quiet_even_if_no_pool_has_a_cap_by_then() {
    let mut world = stocked_with_room(SIDE_BYTES_DEFAULT, 10);
    set_rules(&mut world, &["room"], json!({"max_per_account": 8}));
    world.chains.iter_mut().for_each(|chain| chain.time_ms += 36_000_000);
    (0..100).for_each(|_| recall_from_solo_partition(&mut world));
    world.order(json!({"op": "set_rules", "key": "lift", "ledger": "hotel", "pools": ["room"], "rules": {}}));
    carry_alone(&mut world);
    (0..2).for_each(|_| _ = world.main().commit(vec![]));
    set_rules(&mut world, &["room"], json!({"max_per_account": 7}));
    let id = world.main().id;
    let before = world.chain("hotel").app.sent_so_far(HOTEL, id).count;
    recall_from_solo_partition(&mut world);
    assert!(world.chain("hotel").app.sent_so_far(HOTEL, id).count > before);
}

/// A known issue: each count takes a solo block.
#[test]
#[should_panic(expected = "no recall reaches it")]
fn a_solo_partition_counts_however_long_the_outage_is() {
    let mut world = stocked_with_room(SIDE_BYTES_DEFAULT, 10);
    set_rules(&mut world, &["room"], json!({"max_per_account": 8}));
    world.chains.iter_mut().for_each(|chain| chain.time_ms += 36_000_000);
    for _ in 0..100 {
        let before = world.main().blocks.len();
        recall_from_solo_partition(&mut world);
        assert!(world.main().blocks.len() > before, "no recall reaches it");
    }
}

/// No gateway pulls for a partition that is solo, but an account can sign such pulls itself.
#[test]
fn no_account_can_use_up_the_quota_by_pulling_units_into_a_solo_partition() {
    for source in ["hotel", "air+hotel"] {
        let mut world = stocked_with_room(SIDE_BYTES_DEFAULT, 10);
        world.stock("hotel", "room", "100-299", source);
        set_rules(&mut world, &["room"], json!({"shared": true}));
        let start = world.main().blocks.len();
        (0..100).for_each(|key| pull_into_solo_partition(&mut world, source, key));
        let made = (world.main().blocks.len() - start) as u64;
        assert!(made * (5 << 10) < world.main().app.config.quota_bytes / 2, "the ledger is restricted");

        (0..2).for_each(|_| _ = world.main().commit(vec![]));
        world.carry();
        assert_eq!(pull_from(&mut world, source, 100), None, "no pull is served after the merge");
    }
}

fn pull_from(world: &mut World, source: &str, key: usize) -> Option<Reason> {
    let chain = world.chain(source);
    let block = chain.commit(vec![batch(chain, &[pull(&key.to_string(), "hotel+rail", chain.time_ms, any_rooms(1))])]);
    refusal(chain, block)
}

fn pull_into_solo_partition(world: &mut World, source: &str, key: usize) {
    pull_from(world, source, key);
    world
        .imports(HOTEL, source, "hotel+rail")
        .into_iter()
        .for_each(|import| _ = world.main().solo(HOTEL, vec![import]));
    world
        .imports(HOTEL, "hotel+rail", source)
        .into_iter()
        .for_each(|import| _ = world.chain(source).commit(vec![import]));
    carry_alone(world);
}

#[test]
fn a_recovery_forgets_a_wish_for_no_pulls() {
    let [mut backup, mut world] = [(); 2].map(|()| {
        let mut world = stocked_with_room(SIDE_BYTES_DEFAULT, 10);
        world.stock("hotel", "room", "100-299", "hotel");
        set_rules(&mut world, &["room"], json!({"shared": true}));
        world
    });
    (0..100).for_each(|key| pull_into_solo_partition(&mut world, "hotel", key));
    assert_eq!(pull_from(&mut world, "hotel", 100), Some(Reason::Busy));
    std::mem::swap(world.main(), backup.main());
    crate::amending::recover(&mut world, &[]);
    world.stock("hotel", "room", "300-309", "hotel");
    assert_eq!(pull_from(&mut world, "hotel", 101), None);
}

#[test]
fn an_acknowledgment_passes_the_news_that_a_solo_side_has_no_room_for() {
    let mut world = stocked_with_room(SIDE_BYTES_DEFAULT, 1_000);
    for key in 0..300 {
        let chain = world.main();
        chain.solo(HOTEL, vec![chain.batch(&[move_rooms(&key.to_string(), 1, "hotel+rail", "hotel")])]);
    }
    world.order(json!({"op": "close", "key": "c", "ledger": "hotel", "pools": ["room"]}));
    world.deliver("hotel+rail", "hotel");
    let imports = world.imports(HOTEL, "hotel", "hotel+rail");
    let ranks = imports.iter().map(|import| world.main().app.admit(import).map(|it| (it.essential, it.can_wait)));
    assert_eq!(Vec::from_iter(ranks), [Ok((true, false)), Ok((true, true))]);
}
