//! A recovery restores a change of suppliers, as far as it had come, and a stay that has gained a night.

use chimera_inventory::Audience;
use chimera_ops::BookingState::*;
use chimera_ops::{Effect, IntentState};
use serde_json::json;

use crate::changing::{finish, intend, intents, swap};
use crate::disaster::*;
use crate::harness::*;
use crate::lost_changes::{assert_as_before, lose_all, papers};
use crate::replacing::booked;

/// The trip `a` is either in the backup or lost too.
fn disaster(keeps_trip: bool) -> Disaster {
    let mut disaster = Disaster::after(|world| _ = keeps_trip.then(|| world.send(trip("a", 1))));
    (!keeps_trip).then(|| disaster.lose(trip("a", 1)));
    disaster
}

#[test]
fn an_open_intent_comes_back_from_a_gateways_disk_and_can_be_finished() {
    for keeps_trip in [true, false] {
        let (mut disaster, request) = (disaster(keeps_trip), swap("b", "a"));
        let first = intend(&mut disaster.lost, &request);
        let disk = disaster.gateway(account(), |_| ());
        disaster.recover(&disk);
        let Disaster { lost, kept } = &mut disaster;
        let [was, is] = [&mut *lost, &mut *kept].map(|world| world.main().app.open_intents(ACCOUNT).next().unwrap());
        assert_eq!((is.key, is.booking, is.sealed), (was.key, was.booking, was.sealed));
        assert_eq!((kept.main().state("a"), intend(kept, &request).expires_ms), (Pending, first.expires_ms));
        assert_eq!(finish(kept, &request, true).effect, Some(Effect::Changed));
        assert_eq!(booked(kept), ["0", ""]);
    }
}

#[test]
fn a_finished_change_stays_so_whichever_evidence_shows_it() {
    for (keeps_trip, keeps_intent) in [(true, true), (true, false), (false, false)] {
        for (is_booked, source) in [true, false].into_iter().flat_map(|one| [0, 1, 2].map(|source| (one, source))) {
            let request = swap("b", "a");
            let mut disaster = Disaster::after(|world| {
                keeps_trip.then(|| world.send(trip("a", 1)));
                keeps_intent.then(|| intend(world, &request));
            });
            let made = disaster.lose(trip("a", 1));
            intend(&mut disaster.lost, &request);
            let finished = finish(&mut disaster.lost, &request, is_booked);
            let shown = certificates([&made, &finished]);
            match source {
                0 => _ = disaster.recover(&shown),
                1 => {
                    let disk = disaster.gateway(account(), |_| ());
                    disaster.recover(&disk);
                }
                _ => {
                    let railways = [shown.clone(), disaster.gateway(operator(RAIL), |_| ())].concat();
                    disaster.recover_each(&shown, &railways);
                }
            }
            let case = format!("{keeps_trip} {keeps_intent} {is_booked} {source}");
            assert_as_before(&mut disaster, &["a"]);
            let kept = &mut disaster.kept;
            assert_eq!(booked(kept), ["0", if is_booked { "" } else { "0" }], "{case}");
            assert_eq!(intend(kept, &request).effect, Some(Effect::Intended), "{case}");
            let repeat = finish(kept, &request, is_booked);
            assert_eq!((repeat.effect, repeat.holds), (finished.effect, finished.holds), "{case}");
            assert_eq!(kept.main().state("a"), Booked, "{case}");
            assert!(!intents(kept, Audience::Account(ACCOUNT)).contains(&IntentState::Expired), "{case}");
        }
    }
}

#[test]
fn the_feed_shows_a_change_again_although_its_booking_has_ended_since() {
    for (keeps_trip, is_finished) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut disaster, request) = (disaster(keeps_trip), swap("b", "a"));
        intend(&mut disaster.lost, &request);
        is_finished.then(|| finish(&mut disaster.lost, &request, true));
        disaster.lose(amend("cancel", "undo", "a"));
        let disk = disaster.gateway(account(), |_| ());
        disaster.recover(&disk);
        assert_eq!(finish(&mut disaster.kept, &request, true).effect, Some(Effect::Changed));
        let shown = intents(&mut disaster.kept, Audience::Account(ACCOUNT));
        assert_eq!(shown, [IntentState::Open, IntentState::Confirmed], "{keeps_trip} {is_finished}");
        assert_eq!(
            (disaster.kept.main().state("a"), booked(&mut disaster.kept)),
            (Cancelled, ["", ""].map(String::from))
        );
    }
}

#[test]
fn late_evidence_releases_no_legs_of_a_change_that_has_failed_since() {
    let (mut disaster, request) = (disaster(true), swap("b", "a"));
    intend(&mut disaster.lost, &request);
    let late = certificates([&finish(&mut disaster.lost, &request, true)]);
    disaster.recover(&Vec::new());
    intend(&mut disaster.kept, &request);
    assert_eq!(finish(&mut disaster.kept, &request, false).effect, Some(Effect::Abandoned));
    assert_eq!(disaster.recover(&late).named(), ["a"].into());
    assert_eq!(booked(&mut disaster.kept), ["0", "0"]);
}

#[test]
fn a_late_cancel_spares_the_legs_that_a_change_has_kept_since() {
    for is_finished in [true, false] {
        let (mut disaster, request) = (disaster(true), swap("b", "a"));
        let late = papers(&lose_all(&mut disaster, [amend("cancel", "undo", "a")]), false);
        disaster.recover(&Vec::new());
        intend(&mut disaster.kept, &request);
        is_finished.then(|| finish(&mut disaster.kept, &request, true));
        assert_eq!(disaster.recover(&late).named(), ["a"].into());
        assert_eq!(finish(&mut disaster.kept, &request, true).effect, Some(Effect::Changed));
        assert_eq!(booked(&mut disaster.kept), ["0", ""]);
    }
}

#[test]
fn a_leg_that_was_revoked_alone_during_a_change_comes_back_so() {
    for is_booked in [true, false] {
        let (mut disaster, request) = (disaster(true), swap("b", "a"));
        intend(&mut disaster.lost, &request);
        disaster.lose(json!({"op": "revoke", "key": "gone", "ledger": "rail", "pools": ["seat"], "reason": "strike"}));
        finish(&mut disaster.lost, &request, is_booked);
        let disk = disaster.gateway(account(), |_| ());
        disaster.recover(&disk);
        assert_eq!(disaster.kept.main().state("a"), if is_booked { Booked } else { Revoked });
        assert_as_before(&mut disaster, &["a"]);
    }
}

#[test]
fn a_longer_stay_on_one_ledger_comes_back_and_answers_its_repeat() {
    let longer = json!({"op": "book", "key": "b", "replaces": {"partition": "hotel+rail", "booking": "a"},
        "legs": [{"ledger": "hotel", "keep": 0, "add": ["suite"]}]});
    for source in 0..4 {
        let mut disaster = Disaster::after(|world| {
            world.stock("hotel", "suite", "0-3", "hotel+rail");
            world.send(trip("a", 2));
        });
        let history = lose_all(&mut disaster, [longer.clone()]);
        let evidence = match source {
            0 | 1 => papers(&history, source == 1),
            2 => disaster.gateway(account(), |_| ()),
            _ => [HOTEL, RAIL].map(|ledger| disaster.gateway(operator(ledger), |_| ())).concat(),
        };
        disaster.recover(&evidence);
        assert_as_before(&mut disaster, &["b"]);
        assert_ne!(disaster.kept.main().state("a"), Booked, "{source}");
        assert_eq!(disaster.kept.send(longer.clone()).holds, history[0].1.holds, "{source}");
    }
}
