//! A recovery restores the amendments that evidence proves, and lets no older evidence undo one.

use chimera_inventory::GatewayLog;
use chimera_ops::BookingState::{Booked, Revoked};
use chimera_ops::{Outcome, Reason};
use serde_json::{Value, json};

use crate::amending_legs::{amendment, of_room, reseat};
use crate::disaster::*;
use crate::evidence::{held, on_sale};
use crate::harness::*;
use crate::keeping::{counted, rebook};
use crate::pulling::set_rules;

const KEYS: [&str; 8] = ["one", "two", "three", "open", "paid", "new", "next", "copy"];

fn move_room(key: &str, booking: &str, pool: &str, room: u16) -> Value {
    of_room(reseat(key, booking, pool, room))
}

/// Two kept bookings swap their rooms, one takes the room of a later one that is cancelled, and lost ones are amended too.
fn eventful() -> (Disaster, Vec<(Value, Outcome)>) {
    let mut disaster = Disaster::after(|world| {
        set_rules(world, &["room"], json!({"cancel_until_ms": 9_000_000_000u64}));
        let ops = [trip("one", 1), trip("two", 1), trip("three", 1), trip("gone", 1), held(trip("paid", 1))];
        ops.into_iter().chain([held(rebook("open", "one", json!({}), 9))]).for_each(|op| _ = world.send(op));
    });
    disaster.lost.stock("hotel", "suite", "0-3", "hotel+rail");
    let ops = [
        with(move_room("aside", "one", "suite", 0), "waive", true),
        move_room("swap", "two", "room", 0),
        move_room("back", "one", "room", 1),
        amend("cancel", "undo", "gone"),
        move_room("up", "three", "room", 3),
        amend("confirm", "pay", "paid"),
        of_room(with(amendment("seen", "paid"), "mark", "used")),
        trip("new", 1),
        move_room("upgrade", "new", "suite", 1),
        reseat("window", "new", "seat", 8),
        trip("next", 1),
        rebook("copy", "paid", json!({}), 7),
    ];
    let history = Vec::from_iter(ops.into_iter().map(|op| (op.clone(), disaster.lose(op))));
    assert!(history.iter().all(|(_, outcome)| outcome.reason.is_none()));
    (disaster, history)
}

fn assert_is_whole(Disaster { lost, kept }: &mut Disaster, keys: &[&str]) {
    for key in keys {
        assert_eq!(kept.main().app.read_booking(ACCOUNT, key), lost.main().app.read_booking(ACCOUNT, key), "{key}");
    }
    for (ledger, pool) in [(HOTEL, "room"), (HOTEL, "suite"), (RAIL, "seat")] {
        assert_eq!(kept.main().pool(ledger, pool)[1], lost.main().pool(ledger, pool)[1], "{pool}");
    }
    assert_eq!(counted(kept), counted(lost));
}

#[test]
fn a_marketplaces_log_or_snapshot_restores_every_amendment() {
    let spoilers: [fn(&mut GatewayLog); 2] = [|log| log.snapshots.clear(), |log| log.blocks.clear()];
    for spoil in spoilers {
        let (mut disaster, history) = eventful();
        let papers = disaster.gateway(account(), spoil);
        let plan = disaster.recover(&papers);
        disaster.load_lists(&plan);
        assert_is_whole(&mut disaster, &KEYS);
        assert_eq!(
            on_sale(&mut disaster.kept, "hotel+rail", "room"),
            on_sale(&mut disaster.lost, "hotel+rail", "room")
        );
        let (op, first) = &history[7];
        assert_eq!(disaster.kept.send(op.clone()).holds, first.holds);
        assert_eq!(disaster.kept.send(amend("cancel", "c", "copy")).reason, Some(Reason::Marked));
    }
}

#[test]
fn so_do_the_operators_gateways_and_certificates_with_their_operations() {
    let (mut disaster, _) = eventful();
    let [hotels, railways] = [HOTEL, RAIL].map(|ledger| disaster.gateway(operator(ledger), |_| {}));
    disaster.recover_each(&hotels, &railways);
    assert_is_whole(&mut disaster, &KEYS);

    // A certificate doesn't show the mark of a leg that was kept.
    let (mut disaster, history) = eventful();
    disaster.recover(&certificates_with_operations(&history));
    assert_is_whole(&mut disaster, &KEYS[..7]);
}

#[test]
fn one_ledgers_word_restores_its_own_amendment_and_the_booking_that_got_the_old_unit_ends_nothing() {
    let mut disaster = Disaster::after(|world| _ = world.send(trip("a", 1)));
    let [moved, next] = [move_room("m", "a", "room", 5), trip("next", 1)].map(|op| (op.clone(), disaster.lose(op)));
    let railways = certificates([&next.1]);
    disaster.recover_each(&certificates_with_operations(&[moved, next]), &railways);
    assert_is_whole(&mut disaster, &["a", "next"]);
}

#[test]
fn an_amendment_shows_that_its_new_unit_had_been_given_up() {
    let mut disaster = Disaster::after(|world| _ = [world.send(trip("a", 1)), world.send(trip("b", 1))]);
    disaster.lose(amend("cancel", "unseen", "b"));
    let op = move_room("m", "a", "room", 1);
    let moved = disaster.lose(op.clone());
    disaster.recover(&certificates_with_operations(&[(op, moved)]));
    assert_eq!(["a", "b"].map(|key| disaster.kept.main().state(key)), [Booked, Revoked]);
    assert_is_whole(&mut disaster, &["a"]);
}

#[test]
fn the_certificate_of_a_booking_or_of_an_earlier_amendment_undoes_no_kept_amendment() {
    let history = std::cell::RefCell::new(Vec::new());
    let mut disaster = Disaster::after(|world| {
        let ops = [trip("a", 1), move_room("m", "a", "room", 5), move_room("n", "a", "room", 6)];
        history.replace(Vec::from_iter(ops.map(|op| (op.clone(), world.send(op)))));
    });
    let mut history = history.take();
    history.truncate(2);
    history.push((trip("next", 1), disaster.lose(trip("next", 1))));
    disaster.recover(&certificates_with_operations(&history));
    assert_is_whole(&mut disaster, &["a", "next"]);
}
