//! Evidence that a second recovery gets is older than what the ledger has done since the first.

use chimera_ops::BookingState::*;
use chimera_ops::{Effect, Reason};
use serde_json::{Value, json};

use crate::disaster::*;
use crate::harness::*;
use crate::keeping::counted;
use crate::lost_changes::{lose_all, papers};

#[test]
fn a_late_confirmation_of_a_hold_that_has_expired_since_is_not_answered_as_confirmed() {
    for has_operations in [true, false] {
        let mut disaster = Disaster::after(|world| {
            world.send(with(trip("anna", 1), "hold_ms", 60_000));
            world.send(with(trip("ben", 1), "hold_ms", 600_000));
        });
        let payments = ["anna", "ben"].map(|key| amend("confirm", &format!("pay-{key}"), key));
        let late = lose_all(&mut disaster, payments.clone());
        disaster.recover(&Vec::new());
        disaster.kept.main().time_ms += 120_000;
        disaster.resume();
        disaster.recover(&papers(&late, has_operations));
        assert_eq!(["anna", "ben"].map(|key| disaster.kept.main().state(key)), [Expired, Booked]);
        let answers = payments.map(|op| disaster.kept.send(op)).map(|outcome| (outcome.effect, outcome.reason));
        assert_eq!(answers, [(None, Some(Reason::Expired)), (Some(Effect::Confirmed), None)]);
    }
}

#[test]
fn a_booking_from_between_two_recoveries_from_one_backup_comes_back() {
    // The lost block may be below the kept chain's end or above it, and below the second backup's too.
    for (blocks_since, blocks_before) in [(0, 0), (30, 0), (0, 40)] {
        let mut first = Disaster::after(|_| ());
        let plan = first.recover(&Vec::new());
        first.load_lists(&plan);
        let home = json!({"op": "book", "key": "anna", "legs": [{"ledger": "hotel", "pools": ["home"], "count": 1}]});
        let late = certificates([&first.kept.send(home)]);

        let go_on = |world: &mut World, blocks| (0..blocks).for_each(|_| _ = world.chain("hotel").commit(Vec::new()));
        let mut second = Disaster { lost: first.kept, ..Disaster::after(|world| go_on(world, blocks_before)) };
        second.recover(&Vec::new());
        go_on(&mut second.kept, blocks_since);
        let chain = second.kept.chain("hotel");
        let edge = edge_of(chain, HOTEL);
        let (mut facts, _) = chain.app.examine(edge, &chain.sets, &mut [late[0].1.clone()]).unwrap();
        chain.app.add_kept(edge, &mut facts, &Default::default()).unwrap();
        assert!(facts.has_late_booking() && !facts.refutation.lacks_block, "{blocks_since} {blocks_before}");
        second.recover(&late);
        assert_eq!(second.kept.chain("hotel").state("anna"), Booked);
    }
}

fn with_berths(world: &mut World) {
    world.stock("rail", "berth", "0-3", "hotel+rail");
    world.send(trip("old", 1));
}

/// It keeps the room, and takes a berth for the seat.
fn held_change() -> Value {
    let legs = json!([{"ledger": "hotel", "keep": 0}, {"ledger": "rail", "pools": ["berth"], "units": [0]}]);
    json!({"op": "book", "key": "new", "replaces": "old", "hold_ms": 600_000, "legs": legs})
}

fn cancel_seat(key: &str) -> Value {
    with(amend("cancel", key, "old"), "legs", vec![1])
}

/// The cancel of the seat comes back after `change` was made.
fn late_cancel(change: Value) -> World {
    let mut disaster = Disaster::after(with_berths);
    let late = lose_all(&mut disaster, [cancel_seat("shorten")]);
    disaster.recover(&Vec::new());
    disaster.kept.stock("rail", "couch", "0-3", "hotel+rail");
    disaster.kept.send(change);
    assert_eq!(disaster.kept.main().state("new"), Held);
    disaster.recover(&papers(&late, true));
    disaster.kept
}

#[test]
fn a_late_cancel_of_a_leg_spares_a_replacement_that_was_held_since() {
    let mut change = held_change();
    change["legs"][1]["pools"] = json!(["couch"]);
    for (op, states, units) in [("confirm", [Replaced, Booked], [1, 1]), ("cancel", [Booked, Cancelled], [1, 0])] {
        let mut world = late_cancel(change.clone());
        assert_eq!(["old", "new"].map(|key| world.main().state(key)), [Booked, Held]);
        assert_eq!(counted(&mut world), [1, 1]);
        assert_eq!(world.send(cancel_seat("again")).effect, Some(Effect::AlreadyCancelled));
        assert_eq!(world.send(amend(op, "last", "new")).reason, None);
        assert_eq!((["old", "new"].map(|key| world.main().state(key)), counted(&mut world)), (states, units));
    }
}

#[test]
fn a_late_cancel_frees_no_unit_that_a_standing_replacement_has() {
    let mut change = held_change();
    change["legs"][1] = json!({"ledger": "rail", "keep": 1});
    let mut world = late_cancel(change);
    assert_eq!((["old", "new"].map(|key| world.main().state(key)), counted(&mut world)), ([Booked, Expired], [1, 0]));
}

#[test]
fn a_lost_cancel_of_a_leg_shows_that_an_older_replacement_had_ended() {
    for shown in 0..2 {
        let mut disaster = Disaster::after(|world| {
            with_berths(world);
            world.send(held_change());
        });
        disaster.lose(amend("cancel", "unseen", "new"));
        let cancels = lose_all(&mut disaster, ["shorten", "again"].map(cancel_seat));
        disaster.recover(&papers(&cancels[shown..=shown], true));
        assert_eq!(["old", "new"].map(|key| disaster.kept.main().state(key)), [Booked, Expired]);
        assert_eq!(counted(&mut disaster.kept), [1, 0]);
    }
}
