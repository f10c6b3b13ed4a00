//! Pruning retired pools, and what is left of them.

use chimera_inventory::{RETENTION_MS, View};
use chimera_ops::*;
use chimera_types::{Application, Entry, Hash, Header, Rules};
use serde_json::{Value, json};

use crate::cold::Frugal;
use crate::harness::*;
use crate::restoring::follow;
use crate::retention::{next_snapshot, retire, wait};

const DAY_MS: u64 = RETENTION_MS / 7;
const PARTITIONS: [&str; 3] = ["hotel", "hotel+rail", "air+hotel"];

/// Nine thousands fill a chunk of names, and only such pools are pruned.
fn thousand(number: usize) -> Vec<String> {
    (0..1_000).map(|pool| format!("h{pool}/day-{number}")).collect()
}

fn stock(number: usize) -> Value {
    let (key, pools) = (format!("stock-{number}"), thousand(number));
    json!({"op": "stock", "key": key, "ledger": "hotel", "pools": pools, "units": "0-9", "partition": "hotel+rail"})
}

fn stay(key: &str, pools: &[&str]) -> Value {
    let mut op = trip(key, 1);
    op["legs"][0]["pools"] = json!(pools);
    op
}

/// Also returns the batch that stocked the first thousand.
fn stocked() -> (World, Entry) {
    stocked_under(Rules::LATEST)
}

fn stocked_under(rules: Rules) -> (World, Entry) {
    let mut world = World::new(1);
    world.set_rules(rules);
    let first = world.chain("hotel").batch(&[stock(0)]);
    world.chain("hotel").commit(vec![first.clone()]);
    (1..9).for_each(|number| _ = world.send(stock(number)));
    world.stock("hotel", "lasting", "0-9", "hotel+rail");
    world.stock("rail", "seat", "0-9", "hotel+rail");
    (world, first)
}

fn order_retirement(world: &mut World) {
    for number in 0..9 {
        world.order(
            json!({"op": "retire", "key": format!("retire-{number}"), "ledger": "hotel", "pools": thousand(number)}),
        );
    }
}

fn pass_days(world: &mut World, days: u64) {
    PARTITIONS.iter().for_each(|name| wait(world.chain(name), days * DAY_MS));
}

fn has(world: &mut World, partition: &str, pool: &str) -> bool {
    world.chain(partition).app.pool_number(HOTEL, &wire::PoolDigest::of(pool)).is_some()
}

fn snapshot_bytes(chain: &mut Chain) -> usize {
    let block = next_snapshot(chain);
    chain.snapshots[&block].iter().map(|piece| piece.len()).sum()
}

#[test]
fn a_pruned_pool_leaves_a_small_tombstone_and_no_old_batch_brings_it_back() {
    let (mut world, old_stocking) = stocked();
    let old_booking = world.main().batch(&[stay("a", &["h1/day-0"])]);
    world.main().commit(vec![old_booking.clone()]);
    let (on_sale, elsewhere) = (snapshot_bytes(world.main()), snapshot_bytes(world.chain("air+hotel")));
    order_retirement(&mut world);
    retire(&mut world, "rail", "seat");
    assert!(snapshot_bytes(world.chain("air+hotel")) < elsewhere + 500, "it never had them");
    pass_days(&mut world, 6);
    assert!(has(&mut world, "hotel", "h1/day-0") && world.main().state("a") == BookingState::Booked);

    pass_days(&mut world, 2);
    assert!(PARTITIONS.iter().all(|partition| !has(&mut world, partition, "h1/day-0")));
    assert!(snapshot_bytes(world.main()) * 5 < on_sale);
    // The 809 pools beyond the chunk stay, in under 50 bytes each.
    assert!(snapshot_bytes(world.chain("hotel")) < 8_192 * 32 + 809 * 50);
    let search = Search { prefix: Some(String::new()), ..Search::default() };
    assert_eq!(world.main().app.search(View::Decided, HOTEL, &search).pools.len(), 1);
    let search = Search { retired: true, limit: Some(1_000), ..search };
    assert_eq!(world.chain("hotel").app.search(View::Decided, HOTEL, &search).pools.len(), 809);

    assert_eq!(world.chain("hotel").send_batch(old_stocking, &stock(0)).reason, Some(Reason::Retired));
    assert_eq!(world.stock("hotel", "h999/day-7", "50", "hotel").reason, Some(Reason::Retired));
    assert!(world.main().app.admit(&old_booking).is_err());
    world.main().commit(vec![old_booking]);
    assert_eq!(world.main().state("a"), BookingState::Unknown);
    assert_eq!(world.send(stay("b", &["h1/day-0"])).reason, Some(Reason::UnknownPool));
    let rules = json!({"op": "set_rules", "key": "rules", "ledger": "hotel", "pools": ["h1/day-0", "fresh"], "rules": {"min_pools": 2}});
    assert_eq!(world.send(with(rules, "create", true)).status, Status::Committed);
    assert!(has(&mut world, "hotel", "fresh") && !has(&mut world, "hotel", "h1/day-0"));
    let again = json!({"op": "retire", "key": "again", "ledger": "hotel", "pools": ["h1/day-0"]});
    assert_eq!(world.send(again).status, Status::Committed);
    assert_eq!(world.stock("hotel", "h1/day-9", "0", "hotel+rail").status, Status::Committed);
}

#[test]
fn a_pool_stays_for_as_long_as_a_booking_that_holds_it() {
    let (mut world, _) = stocked();
    let booked = world.send(stay("long", &["h1/day-3", "lasting"]));
    order_retirement(&mut world);
    world.carry();
    pass_days(&mut world, 30);
    assert!(has(&mut world, "hotel+rail", "h1/day-3") && !has(&mut world, "hotel+rail", "h1/day-2"));
    assert_eq!(world.send(stay("long", &["h1/day-3", "lasting"])).holds, booked.holds);

    [("hotel", "lasting"), ("rail", "seat")]
        .into_iter()
        .for_each(|(ledger, pool)| _ = retire(&mut world, ledger, pool));
    pass_days(&mut world, 8);
    assert!(!has(&mut world, "hotel+rail", "h1/day-3"));
}

#[test]
fn units_that_are_held_up_for_a_month_find_their_pool_still_retired() {
    hold_units_up_for_a_month(Rules::V3, Rules::V3);
}

#[test]
fn so_they_do_on_an_old_channel_after_the_upgrade() {
    hold_units_up_for_a_month(Rules::V3, Rules::V4);
}

#[test]
fn the_base_chain_passes_on_no_unit_of_a_pruned_pool() {
    hold_units_up_for_a_month(Rules::V4, Rules::V4);
}

fn hold_units_up_for_a_month(sent_under: Rules, retired_under: Rules) {
    let (mut world, _) = stocked_under(sent_under);
    let away = |key: &str, pool: &str, from: &str, to: &str| json!({"op": "move", "key": key, "ledger": "hotel", "pools": [pool], "count": 2, "from": from, "to": to});
    world.send(away("there", "h1/day-0", "hotel+rail", "air+hotel"));
    world.order(away("back", "h1/day-0", "air+hotel", "hotel+rail"));
    world.order(away("new", "h2/day-0", "hotel+rail", "air+hotel"));
    world.set_rules(retired_under);
    order_retirement(&mut world);
    for partition in ["hotel+rail", "air+hotel"] {
        for entry in world.imports(HOTEL, "hotel", partition) {
            world.chain(partition).commit(vec![entry]);
        }
    }
    pass_days(&mut world, 30);
    assert!(!has(&mut world, "hotel", "h1/day-0"));
    assert_eq!(has(&mut world, "hotel+rail", "h1/day-0"), sent_under == Rules::V3);
    world.carry();
    assert_eq!(world.main().pool(HOTEL, "h1/day-0"), ["", "", ""]);
    assert_eq!(world.chain("air+hotel").pool(HOTEL, "h2/day-0"), ["", "", ""]);
    pass_days(&mut world, 2);
    assert!(!has(&mut world, "hotel+rail", "h1/day-0"));
}

#[test]
fn a_replica_that_undoes_every_block_and_reads_its_disk_prunes_alike() {
    let (mut world, _) = stocked();
    let mut frugal = ["hotel", "hotel+rail"].map(|name| (name, Frugal::new(world.chain(name))));
    world.send(stay("long", &["h1/day-3", "lasting"]));
    order_retirement(&mut world);
    world.carry();
    pass_days(&mut world, 8);
    for (name, replica) in &mut frugal {
        let root = next_snapshot(world.chain(name));
        replica.follow(world.chain(name));
        *replica = Frugal::new(world.chain(name));
        replica.restore(world.chain(name), root, true);
    }
    assert_eq!(world.stock("hotel", "h5/day-5", "50", "hotel").reason, Some(Reason::Retired));
    world.send(stock(9));
    world.send(amend("cancel", "undo", "long"));
    for (name, replica) in &mut frugal {
        next_snapshot(world.chain(name));
        replica.follow(world.chain(name));
    }
    assert_eq!(frugal[0].1.cold.len(), 2, "the tombstones are on the disk alone, like the old keys");
}

#[test]
fn a_search_finds_the_names_that_have_a_text_unless_they_are_retired() {
    let (mut world, _) = stocked();
    world.send(json!({"op": "retire", "key": "one", "ledger": "hotel", "pools": ["h10/day-4"]}));
    let (prefix, containing) = (Some("h1".into()), Some("0/day-4".into()));
    let (mut search, mut found) = (Search { prefix, containing, limit: Some(4), ..Search::default() }, Vec::new());
    loop {
        let page = world.chain("hotel").app.search(View::Decided, HOTEL, &search);
        found.extend(page.pools.into_iter().map(|counts| counts.pool));
        let Some(next) = page.next else { break };
        search.cursor = Some(next);
    }
    assert_eq!(found, Vec::from_iter((10..20).map(|tens| format!("h{tens}0/day-4"))));
}

/// Also returns a snapshot from before those orders.
fn with_orders_that_outlive_their_pool(rules: Rules) -> (World, Hash) {
    let (mut world, _) = stocked_under(rules);
    world.send(stay("a", &["h1/day-0"]));
    order_retirement(&mut world);
    retire(&mut world, "rail", "seat");
    let (root, step) = (next_snapshot(world.main()), |chain: &mut Chain| {
        chain.time_ms += 60;
        chain.commit(vec![])
    });
    world.main().time_ms += 8 * DAY_MS;
    while world.main().state("a") == BookingState::Booked {
        step(world.main());
    }
    // An index spares an order all but the open chunk, so that gets many records.
    if rules.revokes_by_index() {
        let (chain, refused) = (world.main(), Vec::from_iter((0..8_000).map(|n| trip(&format!("no{n}"), 1))));
        chain.commit(refused.chunks(1_000).map(|some| chain.batch(some)).collect());
    }
    let orders = if rules.revokes_by_index() { 120 } else { 40 };
    // Its unit still counts as booked, so each order looks through the records.
    let revoke =
        |n| json!({"op": "revoke", "key": format!("r{n}"), "ledger": "hotel", "pools": ["h1/day-0"], "reason": "why"});
    let base = world.chain("hotel");
    base.commit(vec![base.batch(&Vec::from_iter((0..orders).map(revoke)))]);
    world.carry();
    while has(&mut world, "hotel+rail", "h1/day-0") {
        step(world.main());
        assert!(world.main().app.revocations(HOTEL).1 < orders || !has(&mut world, "hotel+rail", "h1/day-0"));
    }
    (world, root)
}

#[test]
fn an_order_to_revoke_goes_on_alike_whether_or_not_its_pruned_pool_is_still_in_memory() {
    let (mut world, root) = with_orders_that_outlive_their_pool(Rules::LATEST);
    let chain = world.main();
    chain.time_ms += 60;
    chain.commit(vec![]);
    // This replica never moves its root, and so releases no memory.
    follow(&mut inventory(chain.id, 2, 1), chain, root);
}

#[test]
fn under_rules_2_a_replica_goes_by_the_header_on_whether_it_is() {
    let (mut world, root) = with_orders_that_outlive_their_pool(Rules::V2);
    let chain = world.main();
    let mut keeper = inventory(chain.id, 2, 1);
    follow(&mut keeper, chain, root);
    let block = chain.joint(vec![]);
    let released = chain.blocks[&block].header.clone();
    let kept = Header { results: keeper.execute(&released.draft, &[]).unwrap().results, ..released.clone() };
    assert_ne!(kept, released);
    assert_eq!(keeper.follow(&released, &[], &[]).unwrap().results, released.results);
    assert_eq!(chain.app.follow(&kept, &[], &[]).unwrap().results, kept.results);
}

#[test]
fn a_retired_pool_stays_while_a_replacement_that_no_pass_has_seen_keeps_it() {
    let (mut world, _) = stocked();
    world.stock("rail", "earlier", "0", "hotel+rail");
    let mut first = stay("a", &["h0/day-0"]);
    first["legs"][1]["pools"] = json!(["earlier"]);
    world.send(first);
    order_retirement(&mut world);
    retire(&mut world, "rail", "earlier");
    // The record that ends `a` is to be the last of its chunk, so that the replacement's is in a younger one.
    let fill = |world: &mut World, name: &str, count: usize| {
        for keys in Vec::from_iter(0..count).chunks(1_000) {
            let refused = Vec::from_iter(keys.iter().map(|n| trip(&format!("{name}{n}"), 1)));
            let entry = world.main().batch(&refused);
            world.main().commit(vec![entry]);
        }
    };
    pass_days(&mut world, 1);
    fill(&mut world, "before", 8_190);
    let rebooking = crate::keeping::rebook("b", "a", json!({}), 5);
    let holds = world.send(rebooking.clone()).holds;
    pass_days(&mut world, 5);
    fill(&mut world, "after", 8_191);
    for _ in 0..16 {
        pass_days(&mut world, 1);
        world.carry();
    }
    assert_eq!(world.main().state("a"), BookingState::Unknown);
    assert_eq!(["h0/day-0", "h0/day-4"].map(|pool| has(&mut world, "hotel+rail", pool)), [true, false]);
    assert_eq!(
        (world.main().app.read_booking(ACCOUNT, "b").holds, world.send(rebooking).holds),
        (holds.clone(), holds)
    );
}

#[test]
fn a_revocation_keeps_its_key_for_as_long_as_a_repeat_could_end_a_later_bundle() {
    let (mut world, _) = stocked();
    // The base chain prunes the first of these pools, and keeps the second among its newest.
    let revocations = ["h1/day-3", "h999/day-8"].map(|pool| {
        let revoke = json!({"op": "revoke", "key": pool, "ledger": "hotel", "pools": [pool], "reason": "wrong price"});
        let height = world.send(revoke.clone()).height;
        wait(world.main(), 0);
        world.send(stay(pool, &[pool]));
        (revoke, height)
    });
    order_retirement(&mut world);
    world.carry();
    (0..5).for_each(|_| pass_days(&mut world, 8));

    let [pruned, kept] = revocations.map(|(revoke, height)| (world.send(revoke), height));
    wait(world.main(), 0);
    assert_eq!(["h1/day-3", "h999/day-8"].map(|key| world.main().state(key)), [BookingState::Booked; 2]);
    assert_eq!((pruned.0.height, kept.0.height), (pruned.1, kept.1));
}

fn revocation(key: &str, pool: &str, reason: &str) -> Value {
    json!({"op": "revoke", "key": key, "ledger": "hotel", "pools": [pool], "reason": reason})
}

/// Under rules 4 each pool is revoked, booked again and retired, and those keys are pruned. The pool is also each key.
fn with_pruned_revocations(pools: &[&str]) -> World {
    let (mut world, _) = stocked_under(Rules::V4);
    for pool in pools {
        world.send(revocation(pool, pool, "wrong price"));
        wait(world.main(), 0);
        world.send(stay(pool, &[pool]));
    }
    order_retirement(&mut world);
    world.carry();
    (0..5).for_each(|_| pass_days(&mut world, 8));
    world
}

fn upgrade(world: &mut World) {
    world.set_rules(Rules::LATEST);
    PARTITIONS.iter().for_each(|name| _ = next_snapshot(world.chain(name)));
}

#[test]
fn a_revocation_whose_key_older_rules_have_pruned_ends_no_later_bundle() {
    // The base chain prunes the first of these pools, and keeps the second among its newest.
    let pools = ["h1/day-3", "h999/day-8"];
    let mut world = with_pruned_revocations(&pools);
    upgrade(&mut world);
    let base = world.chain("hotel");
    let block = next_snapshot(base);
    base.app = inventory(base.id, 1, 1);
    base.app.restore(&base.blocks[&block].header, &mut base.snapshots[&block].iter().cloned()).unwrap();

    for pool in pools {
        let refusal = world.send(revocation(pool, pool, "wrong price")).reason;
        wait(world.main(), 0);
        assert_eq!((refusal, world.main().state(pool)), (Some(Reason::Retired), BookingState::Booked));
        world.send(revocation(&format!("anew-{pool}"), pool, "works"));
        wait(world.main(), 0);
        assert_eq!(world.main().state(pool), BookingState::Revoked);
    }
}

#[test]
#[should_panic(expected = "it has acted again")]
fn nor_does_one_whose_pool_and_order_they_have_pruned_too() {
    let mut world = with_pruned_revocations(&["h1/day-3"]);
    world.send(revocation("later", "lasting", "works"));
    upgrade(&mut world);
    world.send(revocation("h1/day-3", "h1/day-3", "wrong price"));
    wait(world.main(), 0);
    assert_eq!(world.main().state("h1/day-3"), BookingState::Booked, "it has acted again");
}

#[test]
fn a_revocation_reaches_a_bundle_on_a_pool_that_the_base_chain_has_pruned() {
    let (mut world, _) = stocked();
    world.send(stay("long", &["h1/day-3"]));
    order_retirement(&mut world);
    world.carry();
    pass_days(&mut world, 30);
    assert!(has(&mut world, "hotel+rail", "h1/day-3") && !has(&mut world, "hotel", "h1/day-3"));
    let revoke = |pool| json!({"op": "revoke", "key": pool, "ledger": "hotel", "pools": [pool], "reason": "works"});
    assert_eq!(world.send(revoke("mistyped")).reason, Some(Reason::UnknownPool));
    assert_eq!(world.send(revoke("h1/day-3")).status, Status::Committed);
    pass_days(&mut world, 1);
    assert_eq!(world.main().state("long"), BookingState::Revoked);
}
