//! The time after a recovery, in which a ledger's partitions tell each other what they have kept and closed.

use chimera_inventory::View;
use chimera_ops::{BookingState, Reason};
use chimera_types::{Application, Rules};
use serde_json::{Value, json};

use crate::amending::{audit, closed, forgetting, on_rooms, recover, repair_all};
use crate::capping::{PARTITIONS, book_capped, capped_world};
use crate::harness::*;
use crate::pulling::set_rules;

fn on_pools(op: &str, key: &str, pools: impl Into<Value>) -> Value {
    json!({"op": op, "key": key, "ledger": "hotel", "pools": pools.into()})
}

fn stock_at_home(pool: &str) -> Value {
    with(with(on_pools("stock", "again", vec![pool]), "units", "0-0"), "partition", "hotel")
}

fn page(page: u32) -> Vec<String> {
    Vec::from_iter((0..1_000).map(|pool| format!("{page:064}{pool:064}")))
}

/// No block can list the names of so many pages.
const PAGES: u32 = 13;

fn stock_a_season(world: &mut World) {
    for number in 0..PAGES {
        let op = with(on_pools("stock", &number.to_string(), page(number)), "units", "0-0");
        assert_eq!(world.send(with(op, "partition", "hotel+rail")).reason, None);
    }
}

/// These partitions go back to a backup that was made between the two stories.
pub fn rolled_back(lost: &[&str], before: impl Fn(&mut World), after: impl Fn(&mut World)) -> World {
    let [mut backup, mut world] = [(); 2].map(|()| capped_world());
    for world in [&mut backup, &mut world] {
        before(world);
        PARTITIONS.iter().for_each(|name| _ = world.chain(name).commit(Vec::new()));
    }
    after(&mut world);
    lost.iter().for_each(|name| std::mem::swap(world.chain(name), backup.chain(name)));
    world
}

#[test]
fn a_base_chain_that_counts_anew_stocks_no_unit_that_is_booked_elsewhere() {
    for second in [None, Some(&[][..]), Some(&["hotel"])] {
        let after = |world: &mut World| {
            assert_eq!(units(&world.send(trip("kept", 1)))[0], [0]);
            stock_a_season(world);
        };
        let mut world = rolled_back(&["hotel"], |_| (), after);
        repair_all(&mut world, &["hotel"]);
        second.into_iter().for_each(|doubtful| _ = repair_all(&mut world, doubtful));
        world.deliver("air+hotel", "hotel");
        let base = world.chain("hotel");
        let block = base.commit(Vec::new());
        base.app.restore(&base.blocks[&block].header, &mut base.snapshots[&block].iter().cloned()).unwrap();
        assert_eq!(world.order(stock_at_home("room")).reason, Some(Reason::Busy));
        world.carry();
        assert_eq!(world.order(stock_at_home("room")).reason, Some(Reason::AlreadyStocked));
    }
}

#[test]
fn every_partition_gets_the_retirements_rules_and_closures_that_no_block_can_list() {
    let before = |world: &mut World| {
        world.stock("hotel", "suite", "0-9", "air+hotel");
        world.stock("hotel", "suite", "10-19", "hotel+rail");
        world.send(on_rooms("close", &[1]));
    };
    let after = |world: &mut World| {
        world.send(trip("kept", 1));
        stock_a_season(world);
        (0..PAGES).for_each(|number| _ = world.send(on_pools("retire", &format!("r{number}"), page(number))));
        world.send(on_pools("retire", "suite", vec!["suite"]));
        [on_rooms("reopen", &[1]), on_rooms("close", &[2])].into_iter().for_each(|op| _ = world.send(op));
        set_rules(world, &["room"], json!({"max_per_account": 2}));
    };
    for is_repeated in [false, true] {
        let mut world = rolled_back(&["hotel", "air+hotel"], before, after);
        is_repeated.then(|| repair_all(&mut world, &["hotel", "air+hotel"]));
        recover(&mut world, &["hotel", "air+hotel"]);
        assert_eq!(world.order(stock_at_home(&page(PAGES - 1)[999])).reason, Some(Reason::Retired));
        assert!(world.chain("air+hotel").app.read_pool(View::Decided, HOTEL, "suite").retired);
        world.stock("hotel", "room", "1-2", "air+hotel");
        world.stock("hotel", "room", "3-9", "hotel+rail");
        assert_eq!(["a", "b"].map(|key| book_capped(&mut world, trip(key, 1))), [None, Some(Reason::MaxPerAccount)]);
        world.send(amend("cancel", "undo", "kept"));
        assert_eq!(["air+hotel", "hotel+rail"].map(|name| closed(&mut world, name)), ["2", "0"]);
    }
}

#[test]
fn a_pool_that_is_reopened_right_after_a_recovery_sells_nothing_that_this_has_closed() {
    let mut world = rolled_back(&[], |world| _ = world.send(trip("held", 1)), |_| ());
    repair_all(&mut world, &["hotel+rail"]);
    world.order(amend("cancel", "undo", "held"));
    world.order(on_pools("reopen", "all", vec!["room"]));
    world.deliver("hotel", "hotel+rail");
    assert_eq!(world.order(trip("again", 1)).reason, Some(Reason::SoldOut));
}

#[test]
fn a_reopening_that_was_on_its_way_opens_nothing_that_a_recovery_has_closed() {
    let before = |world: &mut World| {
        world.send(trip("held", 1));
        world.stock("hotel", "room", "50-50", "air+hotel");
        world.send(on_rooms("close", &[50]));
    };
    let mut world = rolled_back(&[], before, |world| _ = world.order(on_pools("reopen", "all", vec!["room"])));
    repair_all(&mut world, &["hotel+rail"]);
    world.order(amend("cancel", "undo", "held"));
    world.main().commit(Vec::new());
    assert_eq!(world.order(move_rooms("m", 1, "hotel+rail", "air+hotel")).reason, None);
    ["hotel+rail", "hotel"].into_iter().for_each(|from| world.deliver(from, "air+hotel"));
    assert_eq!(closed(&mut world, "air+hotel"), "0");
}

#[test]
fn late_news_of_a_recoverys_closure_undoes_no_reopening() {
    let mut world = rolled_back(&[], |world| _ = world.send(trip("held", 1)), |_| ());
    repair_all(&mut world, &["hotel+rail"]);
    world.order(amend("cancel", "undo", "held"));
    ["hotel+rail", "air+hotel", "air+hotel+rail"].into_iter().for_each(|from| world.deliver(from, "hotel"));
    assert_eq!(world.order(on_rooms("reopen", &[0])).reason, None);
    world.carry();
    assert_eq!(units(&world.send(trip("again", 1))), [[0], [0]]);
}

#[test]
fn a_kept_reopening_stands_although_the_base_chain_forgot_hearing_from_a_partition_that_lacks_it() {
    let after = |world: &mut World| {
        world.send(move_rooms("home", 1, "air+hotel", "hotel"));
        world.send(on_rooms("close", &[0]));
        world.order(on_rooms("reopen", &[0]));
        world.deliver("hotel", "hotel+rail");
    };
    for was_recovered in [false, true] {
        let before = |world: &mut World| {
            PARTITIONS.iter().for_each(|name| _ = world.chain(name).commit(Vec::new()));
            was_recovered.then(|| recover(world, &["air+hotel"]));
            world.stock("hotel", "room", "50-50", "air+hotel");
        };
        assert_eq!(closed(&mut forgetting(before, after), "hotel+rail"), "");
    }
}

#[test]
fn retirements_take_nothing_off_sale_in_a_recovery_that_loses_nothing() {
    let mut world = rolled_back(&[], |_| (), stock_a_season);
    (0..PAGES).for_each(|number| _ = world.order(on_pools("retire", &format!("r{number}"), page(number))));
    assert_eq!(audit(&mut world, &[]).off_sale, []);
}

#[test]
fn a_recovery_carries_out_more_revocations_than_a_block_can_list() {
    let revoke = |unit| with(on_rooms("revoke", &[unit]), "reason", "flood");
    let before = |world: &mut World| {
        world.send(with(with(on_pools("stock", "page", page(0)), "units", "0-0"), "partition", "hotel+rail"));
        world.send(revoke(0));
        ["later", "first", "last"].iter().for_each(|key| _ = world.send(trip(key, 1)));
    };
    // The partition acknowledges only the first.
    let after = |world: &mut World| {
        world.send(revoke(1));
        for number in 0..100 {
            let op = with(on_pools("revoke", &number.to_string(), page(0)), "reason", "flood");
            assert_eq!(world.order(op).reason, None);
        }
        world.order(revoke(2));
    };
    for is_repeated in [false, true] {
        let mut world = rolled_back(&["hotel+rail"], before, after);
        is_repeated.then(|| repair_all(&mut world, &["hotel+rail"]));
        repair_all(&mut world, &["hotel+rail"]);
        world.carry();
        (0..200).for_each(|_| _ = world.main().commit(Vec::new()));
        let states = ["later", "first", "last"].map(|key| world.main().state(key));
        assert_eq!(states, [BookingState::Booked, BookingState::Revoked, BookingState::Revoked]);
    }
}

#[test]
fn a_recount_keeps_both_what_was_reopened_after_an_earlier_recovery_and_what_was_not() {
    let before = |world: &mut World| {
        PARTITIONS.iter().for_each(|name| _ = world.chain(name).commit(Vec::new()));
        world.send(trip("held", 2));
        recover(world, &["hotel+rail"]);
        world.send(amend("cancel", "undo", "held"));
    };
    let mut world = rolled_back(&["hotel"], before, |world| {
        world.send(on_rooms("reopen", &[0]));
        stock_a_season(world);
    });
    recover(&mut world, &["hotel"]);
    world.stock("hotel", "room", "0-1", "hotel+rail");
    world.send(on_pools("reopen", "all", vec!["room"]));
    assert_eq!(closed(&mut world, "hotel+rail"), "1");
}

#[test]
fn what_an_earlier_recovery_has_closed_is_in_no_list_of_a_later_one() {
    let mut world = rolled_back(&[], |world| _ = world.send(trip("held", 2)), |_| ());
    recover(&mut world, &["hotel+rail"]);
    [on_rooms("reopen", &[1]), on_pools("close", "all", vec!["room"])].into_iter().for_each(|op| _ = world.send(op));
    let audit = audit(&mut world, &["hotel+rail"]);
    let listed = audit.closed.iter().chain(&audit.closed_twice).map(|(_, lot)| lot.units.to_string());
    assert_eq!(Vec::from_iter(listed), ["1"]);
}

/// The booking `trip` is revoked under these rules, behind more than a block can list. None of that is delivered.
pub fn flooded(rules: Rules) -> World {
    let mut world = World::stocked_under(rules);
    world.send(with(with(on_pools("stock", "page", page(0)), "units", "0-0"), "partition", "hotel+rail"));
    world.send(trip("trip", 1));
    for (number, pools) in std::iter::repeat_n(page(0), 100).chain([vec!["room".into()]]).enumerate() {
        assert_eq!(world.order(with(on_pools("revoke", &number.to_string(), pools), "reason", "flood")).reason, None);
    }
    world.set_rules(Rules::LATEST);
    PARTITIONS.iter().for_each(|name| _ = world.chain(name).commit(Vec::new()));
    world
}

#[test]
fn undelivered_revocations_from_under_rules_2_are_sent_again_too() {
    let mut world = flooded(Rules::V2);
    let audit = recover(&mut world, &["hotel+rail"]);
    assert!(audit.repairs.values().all(|repair| repair.amends.revocations.is_empty()));
    (0..200).for_each(|_| _ = world.main().commit(Vec::new()));
    assert_eq!(world.main().state("trip"), BookingState::Revoked);
}

#[test]
#[should_panic(expected = "the revocation is lost")]
fn a_revocation_from_under_rules_2_that_was_acknowledged_and_lost_is_carried_out_again() {
    let [mut backup, mut world] = [(); 2].map(|()| World::stocked_under(Rules::V2));
    [&mut backup, &mut world].into_iter().for_each(|world| _ = world.send(trip("trip", 1)));
    assert_eq!(world.send(with(on_rooms("revoke", &[0]), "reason", "flood")).reason, None);
    std::mem::swap(world.main(), backup.main());
    world.set_rules(Rules::LATEST);
    PARTITIONS.iter().for_each(|name| _ = world.chain(name).commit(Vec::new()));
    recover(&mut world, &["hotel+rail"]);
    (0..9).for_each(|_| _ = world.main().commit(Vec::new()));
    assert_eq!(world.main().state("trip"), BookingState::Revoked, "the revocation is lost");
}

#[test]
fn only_under_rules_3_does_a_snapshot_have_an_order_that_a_partition_has_acknowledged_and_lost() {
    const REASON: &str = "the cellar is flooded";
    for rules in [Rules::V2, Rules::V3] {
        let mut world = World::new(1);
        world.set_rules(rules);
        world.stock("hotel", "room", "0-9", "hotel+rail");
        assert_eq!(world.send(with(on_rooms("revoke", &[0]), "reason", REASON)).reason, None);
        for _ in 0..9 {
            PARTITIONS.iter().for_each(|name| _ = world.chain(name).commit(Vec::new()));
            world.carry();
        }
        let has_order = |name: &&str| {
            let chain = world.chain(name);
            let block = chain.commit(Vec::new());
            chain.snapshots[&block].iter().any(|piece| piece.windows(REASON.len()).any(|at| at == REASON.as_bytes()))
        };
        assert_eq!(PARTITIONS.iter().filter(|name| **name != "hotel+rail").any(has_order), rules == Rules::V3);
    }
}
