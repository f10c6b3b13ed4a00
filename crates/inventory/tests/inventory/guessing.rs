//! A plan finds the operations of certificates that came without them.

use chimera_ops::BookingState::*;
use serde_json::{Value, json};

use crate::amending_legs::{of_room, reseat};
use crate::disaster::*;
use crate::evidence::held;
use crate::harness::*;
use crate::keeping::rebook;
use crate::lost_changes::{assert_as_before, lose_all, papers};
use crate::pulling::set_rules;
use crate::revoking_legs::cancel_train;

fn bundle(key: &str, room: Value, seat: Value) -> Value {
    json!({"op": "book", "key": key, "legs": [with(room, "ledger", "hotel"), with(seat, "ledger", "rail")]})
}

fn one(pool: &str) -> Value {
    json!({"pools": [pool], "count": 1})
}

fn with_more_pools(before: impl Fn(&mut World)) -> Disaster {
    Disaster::after(|world| {
        world.stock("hotel", "suite", "0-9", "hotel+rail");
        world.stock("rail", "berth", "0-9", "hotel+rail");
        before(world)
    })
}

/// Loses these operations, and recovers from their certificates alone.
fn recover_after(disaster: &mut Disaster, ops: impl IntoIterator<Item = Value>) {
    let history = lose_all(disaster, ops);
    assert_eq!(Vec::from_iter(history.iter().filter_map(|(_, outcome)| outcome.reason)), []);
    let [hotels, railways] = [HOTEL, RAIL].map(|ledger| {
        let mut own = papers(&history, false);
        for (partition, dossier) in &mut own {
            let chain = &mut disaster.kept.chains[partition.index()];
            chain.app.guess_operations(edge_of(chain, ledger), &chain.sets, std::slice::from_mut(dossier)).unwrap();
        }
        own
    });
    disaster.recover_each(&hotels, &railways);
}

#[test]
fn a_bundle_is_still_revoked_by_leg_however_it_asked_for_its_units() {
    let ops = [
        bundle("lowest", json!({"pools": ["suite", "room"], "count": 2}), one("seat")),
        bundle("same", json!({"pools": ["room", "suite"], "count": 1, "same_units": true}), one("seat")),
        with(bundle("named", json!({"pools": ["room"], "units": [9, 7]}), one("seat")), "terms", "ab".repeat(32)),
        with(bundle("held", one("room"), one("seat")), "hold_ms", 654_321),
    ];
    let rest = [amend("confirm", "pay", "held"), bundle("whole", one("room"), one("seat"))];
    let mut disaster = with_more_pools(|_| ());
    recover_after(&mut disaster, ops.map(|op| with(op, "on_revoke", "leg")).into_iter().chain(rest));
    disaster.kept.send(cancel_train("0-9"));
    let states = ["lowest", "same", "named", "held", "whole"].map(|key| disaster.kept.main().state(key));
    assert_eq!(states, [Booked, Booked, Booked, Booked, Revoked]);
}

#[test]
fn a_replacement_ends_its_original_whether_that_was_kept_or_lost() {
    let new = with(bundle("new", one("suite"), one("berth")), "replaces", "old");
    let (old, others) = (trip("old", 1), [trip("other", 1), trip("another", 1)]);
    for is_kept in [true, false] {
        for last in [vec![new.clone()], vec![held(new.clone()), amend("confirm", "pay", "new")]] {
            let mut disaster = with_more_pools(|world| _ = is_kept.then(|| world.send(old.clone())));
            let lost = (!is_kept).then(|| old.clone());
            recover_after(&mut disaster, lost.into_iter().chain(others.clone()).chain(last));
            assert_eq!(disaster.kept.main().state("old"), Replaced);
            assert_as_before(&mut disaster, &["old", "new", "other", "another"]);
        }
    }
}

#[test]
fn a_replacement_that_keeps_a_leg_ends_its_original_as_replaced() {
    for parts in [json!({}), json!({"pools": ["room"]}), json!({"units": [5]})] {
        let mut disaster = Disaster::after(|world| {
            [trip("old", 1), of_room(reseat("leak", "old", "room", 5))].into_iter().for_each(|op| _ = world.send(op))
        });
        recover_after(&mut disaster, [rebook("new", "old", parts, 9)]);
        assert_eq!(disaster.kept.main().state("old"), Replaced);
        assert_as_before(&mut disaster, &["old", "new"]);
    }
}

fn extension(hold: &str, hold_ms: u64) -> Value {
    with(amend("extend", &format!("more-{hold}"), hold), "hold_ms", hold_ms)
}

#[test]
fn an_extension_of_any_length_is_restored() {
    let hold = |key| with(trip(key, 1), "hold_ms", 60_000);
    let mut disaster = Disaster::after(|world| _ = world.send(hold("kept")));
    recover_after(&mut disaster, [hold("lost"), hold("other"), extension("kept", 600_123), extension("lost", 777_777)]);
    assert_as_before(&mut disaster, &["kept", "lost", "other"]);
}

#[test]
fn an_extension_that_a_deadline_for_cancelling_has_cut_short_is_restored() {
    let (hold, deadline_ms) = (with(with(trip("new", 1), "replaces", "old"), "hold_ms", 60_000), 1_500_000);
    for is_kept in [true, false] {
        let mut disaster = Disaster::after(|world| {
            set_rules(world, &["room"], json!({"cancel_until_ms": deadline_ms}));
            world.send(trip("old", 1));
            is_kept.then(|| world.send(hold.clone()));
        });
        recover_after(&mut disaster, (!is_kept).then(|| hold.clone()).into_iter().chain([extension("new", 3_600_000)]));
        assert_eq!(disaster.kept.main().app.read_booking(ACCOUNT, "new").expires_ms, Some(deadline_ms));
    }
}

#[test]
fn a_replacement_that_the_expiry_of_its_original_has_cut_short_ends_that() {
    let old = with(trip("old", 1), "hold_ms", 600_123);
    for (is_kept, hold_ms) in [(true, 600_123), (false, 600_123), (true, 900_000), (false, 900_000)] {
        let new = with(with(bundle("new", one("suite"), one("berth")), "replaces", "old"), "hold_ms", hold_ms);
        let mut disaster = with_more_pools(|world| _ = is_kept.then(|| world.send(old.clone())));
        let lost = (!is_kept).then(|| old.clone());
        recover_after(&mut disaster, lost.into_iter().chain([new, amend("confirm", "pay", "new")]));
        assert_eq!(disaster.kept.main().state("old"), Replaced);
        assert_as_before(&mut disaster, &["old", "new"]);
    }
}

#[test]
fn the_operations_that_are_not_found_are_counted() {
    let mut disaster = with_more_pools(|_| ());
    let choosy = bundle("choosy", json!({"any_of": [one("suite"), one("room")]}), one("seat"));
    let history = lose_all(&mut disaster, [bundle("plain", one("room"), one("seat")), choosy, trip("traveler", 1)]);
    for (has_operations, lacking) in [(false, 2), (true, 0)] {
        let ((_, dossier), chain) = (papers(&history, has_operations).remove(0), disaster.kept.main());
        assert_eq!(chain.app.guess_operations(edge_of(chain, HOTEL), &chain.sets, &mut [dossier]), Some(vec![lacking]));
    }
}

fn at_hotel(key: &str, units: &[(&str, u16)]) -> Value {
    let legs = units.iter().map(|(pool, unit)| json!({"ledger": "hotel", "pools": [pool], "units": [unit]}));
    let seat = json!({"ledger": "rail", "pools": ["berth"], "units": [units[0].1]});
    json!({"op": "book", "key": key, "legs": Vec::from_iter(legs.chain([seat]))})
}

#[test]
fn a_replacement_of_several_legs_is_not_tried_as_its_own_original() {
    let old = with(at_hotel("old", &[("suite", 0), ("room", 0)]), "hold_ms", 600_000);
    let new = with(with(at_hotel("new", &[("suite", 1), ("room", 1)]), "replaces", "old"), "hold_ms", 900_000);
    let mut disaster = with_more_pools(|world| _ = world.send(old.clone()));
    recover_after(&mut disaster, [new, amend("confirm", "pay", "new")]);
    assert_eq!(disaster.kept.main().state("old"), Replaced);
}
