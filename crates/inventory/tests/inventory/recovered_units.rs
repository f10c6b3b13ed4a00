//! After a recovery and its lists, just those units are on sale that were before, each in one partition and under its rules.

use chimera_inventory::{Doubtful, View};
use chimera_ops::BookingState::Unknown;
use chimera_ops::{Lot, Units};
use chimera_types::PartitionId;
use serde_json::{Value, json};

use crate::disaster::*;
use crate::evidence::{at_home, held, home, on_sale};
use crate::harness::*;
use crate::pulling::set_rules;

fn trip_in(pool: &str, key: &str, count: u32) -> Value {
    let mut bundle = trip(key, count);
    bundle["legs"][0]["pools"] = json!([pool]);
    bundle
}

fn on_units(op: &str, pool: &str, units: &str) -> Value {
    json!({"op": op, "key": format!("{op}-{units}"), "ledger": "hotel", "pools": [pool], "units": units})
}

fn shift(pool: &str, units: &str, from: &str, to: &str) -> Value {
    with(with(on_units("move", pool, units), "from", from), "to", to)
}

fn listed(lots: &[(PartitionId, Lot)]) -> String {
    lots.iter().fold(Units::default(), |all, (_, lot)| all.union(&lot.units)).into()
}

#[test]
fn the_rooms_of_a_bundle_that_only_their_ledger_proves_are_neither_reopened_nor_restocked() {
    let mut disaster = Disaster::after(|world| _ = world.send(home("earlier", &[0])));
    [at_home("cancel", "undo", "earlier"), shift("home", "0-1", "hotel", "hotel+rail"), trip_in("home", "half", 2)]
        .into_iter()
        .for_each(|op| assert_eq!(disaster.lose(op).reason, None));
    let papers = disaster.gateway(operator(HOTEL), |_| ());
    let plan = disaster.recover_each(&papers, &Vec::new());
    disaster.load_lists(&plan);
    let world = &mut disaster.kept;
    assert_eq!((world.main().state("half"), world.stock("hotel", "home", "1-1", "hotel").reason), (Unknown, None));
    assert_eq!(["hotel", "hotel+rail"].map(|partition| on_sale(world, partition, "home")), ["2-9", ""]);
}

#[test]
fn such_a_room_stays_closed_through_the_lists_and_a_restock_until_it_is_named() {
    let mut disaster = Disaster::after(|world| _ = world.send(home("earlier", &[0])));
    [at_home("cancel", "undo", "earlier"), shift("home", "0-0", "hotel", "hotel+rail"), trip_in("home", "half", 1)]
        .into_iter()
        .for_each(|op| assert_eq!(disaster.lose(op).reason, None));
    let papers = disaster.gateway(operator(HOTEL), |_| ());
    let plan = disaster.recover_each(&papers, &Vec::new());
    disaster.load_lists(&plan);
    let world = &mut disaster.kept;
    assert_eq!(world.stock("hotel", "home", "0-0", "hotel").reason, None);
    world.send(json!({"op": "reopen", "key": "all", "ledger": "hotel", "pools": ["home"]}));
    world.send(with(on_units("reopen", "home", "0-1"), "spare_later", true));
    assert_eq!(on_sale(world, "hotel", "home"), "1-9");
    world.send(on_units("reopen", "home", "0-0"));
    assert_eq!(on_sale(world, "hotel", "home"), "0-9");
}

#[test]
fn the_lists_lift_no_closure_that_was_repeated_before_them() {
    for (is_lifted, expected) in [(false, "2-9"), (true, "0-9")] {
        let mut disaster = Disaster::after(|world| _ = world.send(home("early", &[0, 2])));
        let papers = certificates([&disaster.lose(at_home("cancel", "undo", "early"))]);
        let plan = disaster.recover(&papers);
        let reopen_all = json!({"op": "reopen", "key": "all", "ledger": "hotel", "pools": ["home"]});
        disaster.kept.send(on_units("close", "home", "0-1"));
        is_lifted.then(|| disaster.kept.send(reopen_all.clone()));
        disaster.load_lists(&plan);
        let world = &mut disaster.kept;
        world.send(with(on_units("reopen", "home", "0,2"), "spare_later", true));
        assert_eq!(on_sale(world, "hotel", "home"), expected);
        world.send(reopen_all);
        assert_eq!(on_sale(world, "hotel", "home"), "0-9");
    }
}

#[test]
fn nor_do_those_of_the_next_recovery() {
    let mut disaster = Disaster::after(|world| _ = world.send(held(home("open", &[1]))));
    disaster.recover(&Vec::new());
    disaster.kept.send(on_units("close", "home", "1-1"));
    disaster.recover(&Vec::new());
    disaster.kept.send(at_home("cancel", "undo", "open"));
    disaster.kept.send(with(on_units("reopen", "home", "1-1"), "spare_later", true));
    assert_eq!(on_sale(&mut disaster.kept, "hotel", "home"), "");
}

#[test]
fn a_side_is_told_the_rules_of_a_pool_that_only_an_ended_booking_has_brought_back() {
    let mut disaster = Disaster::after(|_| ());
    disaster.lost.stock("hotel", "suite", "0-3", "hotel+rail");
    let outcomes = [trip_in("suite", "a", 1), amend("cancel", "undo", "a")].map(|op| disaster.lose(op));
    disaster.recover(&certificates(&outcomes));
    disaster.kept.stock("hotel", "suite", "0-3", "hotel");
    disaster.kept.send(on_units("close", "suite", "0-0"));
    set_rules(&mut disaster.kept, &["suite"], json!({"shared": true}));
    let [base, side] =
        ["hotel", "hotel+rail"].map(|at| disaster.kept.chain(at).app.read_pool(View::Decided, HOTEL, "suite"));
    assert_eq!(side.rules, base.rules);
}

#[test]
fn a_side_that_an_older_plan_has_left_without_a_pools_policy_lifts_no_closure_in_the_next_recovery() {
    let [lost, kept] = [(); 2].map(|()| {
        let mut first = Disaster::after(|_| ());
        first.lost.stock("hotel", "suite", "0-3", "hotel+rail");
        let papers = certificates(&[trip_in("suite", "a", 1), amend("cancel", "undo", "a")].map(|op| first.lose(op)));
        for ledger in [HOTEL, RAIL] {
            // Such a plan had no list for the base chain.
            let plan = first.begin_altered(ledger, &papers, |plan| {
                plan.restoration.pages.remove(&NETWORK.base_chain(ledger));
                plan.audit.repairs.get_mut(&NETWORK.base_chain(ledger)).unwrap().amends.first_page = None;
            });
            first.deliver(&plan);
        }
        first.resume();
        first.kept.stock("hotel", "suite", "0-3", "hotel");
        first.kept.send(on_units("close", "suite", "0-0"));
        first.kept
    });
    let mut disaster = Disaster { lost, kept };
    disaster.lost.stock("hotel", "attic", "0-3", "hotel+rail");
    std::mem::swap(disaster.kept.main(), disaster.lost.main());
    let plan = disaster.recover(&Vec::new());
    disaster.load_lists(&plan);
    assert_eq!(on_sale(&mut disaster.kept, "hotel", "suite"), "1-3");
}

#[test]
fn a_withdrawal_that_only_its_partition_has_kept_is_not_restocked() {
    let mut disaster = Disaster::after(|_| ());
    disaster.lose(shift("home", "0-1", "hotel", "hotel+rail"));
    for (pool, units) in [("room", "5-9"), ("home", "0-0")] {
        assert_eq!(disaster.lose(with(on_units("withdraw", pool, units), "partition", "hotel+rail")).reason, None);
    }
    disaster.lost.stock("hotel", "suite", "0-3", "hotel+rail");
    std::mem::swap(disaster.kept.main(), disaster.lost.main());
    let plan = disaster.begin(HOTEL, &Vec::new());
    assert_eq!(["room", "home"].map(|pool| plan.lists(pool)[0].clone()), ["0-4", "1-9"]);
}

#[test]
fn the_doubtful_list_restocks_only_units_that_exist_and_reopens_none_that_the_operator_has_closed() {
    let mut disaster = Disaster::after(|world| {
        world.stock("hotel", "home", "100-359", "hotel");
        let (chain, units) = (world.chain("hotel"), (100..360).step_by(2).chain([0]));
        chain.commit(vec![chain.batch(&Vec::from_iter(units.map(|unit| held(home(&format!("k{unit}"), &[unit])))))]);
        world.send(on_units("close", "home", "0-1"));
    });
    let Doubtful { units, closed, between } = disaster.begin(HOTEL, &Vec::new()).restoration.doubtful;
    assert_eq!([units, closed, between].map(|lots| listed(&lots)), ["2-9,100-358", "0-1", "10-99"]);
}

#[test]
fn a_room_leaves_the_partition_whose_last_kept_bundle_had_given_it_up() {
    let mut disaster = Disaster::after(|_| ());
    for world in [&mut disaster.lost, &mut disaster.kept] {
        let chain = world.main();
        let block = chain.joint(vec![chain.batch(&[trip("anna", 1)])]);
        chain.decide(&[HOTEL, RAIL], block);
    }
    let papers = {
        disaster.lose(amend("cancel", "undo", "anna"));
        (0..2).for_each(|_| _ = disaster.lost.main().commit(Vec::new()));
        disaster.lose(shift("room", "0-0", "hotel+rail", "hotel"));
        let ben = json!({"op": "book", "key": "ben", "legs": [{"ledger": "hotel", "pools": ["room"], "units": [0]}]});
        assert_eq!(disaster.lose(ben).reason, None);
        disaster.gateway(account(), |_| ())
    };
    std::mem::swap(disaster.kept.chain("hotel"), disaster.lost.chain("hotel"));
    let plan = disaster.recover(&papers);
    assert_eq!(plan.audit.booked_twice, []);
    disaster.load_lists(&plan);
    assert_eq!(on_sale(&mut disaster.kept, "hotel+rail", "room"), "1-9");
}
