//! What a recovery restores from certificates and from gateways' disks.

use chimera_inventory::{Audience, Flaw, GatewayLog, View};
use chimera_ops::BookingState::*;
use chimera_ops::{Author, Change, Effect, ErrorCode, FeedCursor, Outcome, Reason, Status};
use chimera_types::{Application, Block, Entry, Hash};
use serde_json::{Value, json};

use crate::capping::{admit_rival, book_capped};
use crate::disaster::*;
use crate::harness::*;
use crate::pulling::set_rules;
use crate::revoking_legs::{by_leg, cancel_train};

const HOUR_MS: u64 = 3_600_000;

pub fn home(key: &str, units: &[u16]) -> Value {
    json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": ["home"], "units": units}]})
}

pub fn held(op: Value) -> Value {
    with(op, "hold_ms", HOUR_MS)
}

pub fn at_home(op: &str, key: &str, booking: &str) -> Value {
    with(amend(op, key, booking), "partition", "hotel")
}

fn on_spare(mut op: Value) -> Value {
    (0..2).for_each(|leg| op["legs"][leg]["pools"] = json!(["spare"]));
    op
}

pub fn on_sale(world: &mut World, partition: &str, pool: &str) -> String {
    world.chain(partition).app.read_pool(View::Decided, HOTEL, pool).free.into()
}

pub fn feed(world: &mut World) -> Vec<Change> {
    world.main().app.feed(Audience::Account(ACCOUNT), FeedCursor::default(), 1_000).changes
}

/// Bookings from before the backup and after it meet every fate. Returns the lost operations with their outcomes.
fn eventful() -> (Disaster, Vec<(Value, Outcome)>) {
    let made = |when: &str| {
        let [paid, gone, cut, old, bad] =
            ["paid", "gone", "cut", "old", "bad"].map(|key| trip(&format!("{key}-{when}"), 1));
        let [split, moved] = ["split", "moved"].map(|key| with(trip(&format!("{key}-{when}"), 1), "on_revoke", "leg"));
        [held(paid), gone, cut, old, bad, on_spare(split), on_spare(moved)]
    };
    let mut disaster = Disaster::after(|world| {
        ["hotel", "rail"].into_iter().for_each(|ledger| _ = world.stock(ledger, "spare", "0-9", "hotel+rail"));
        made("before").into_iter().for_each(|op| _ = world.send(op))
    });
    disaster.lost.stock("hotel", "suite", "0-3", "hotel+rail");
    let mut ops = Vec::from(made("after"));
    for when in ["before", "after"] {
        let key = |name: &str| format!("{name}-{when}");
        let mut suite = with(trip(&key("new"), 1), "replaces", key("old"));
        suite["legs"][0]["pools"] = json!(["suite"]);
        let revoke = |name: &str| {
            json!({"op": "revoke", "key": key(name), "ledger": "rail", "partition": "hotel+rail", "account": ACCOUNT,
                "booking": key(name), "reason": "strike"})
        };
        let mut rebooked = on_spare(with(trip(&key("rebooked"), 1), "replaces", key("moved")));
        rebooked["legs"][0] = json!({"ledger": "hotel", "keep": 0});
        ops.extend([
            amend("confirm", &key("pay"), &key("paid")),
            amend("cancel", &key("undo"), &key("gone")),
            with(amend("cancel", &key("shorten"), &key("cut")), "legs", vec![1]),
            suite,
            revoke("bad"),
            revoke("split"),
            with(amend("cancel", &key("refund"), &key("split")), "legs", vec![1]),
            revoke("moved"),
            rebooked,
        ]);
    }
    ops.extend([trip("too-many", 11), amend("cancel", "early", "never"), trip("again", 2), held(trip("open", 1))]);
    let history = Vec::from_iter(ops.into_iter().map(|op| (op.clone(), disaster.lose(op))));
    (disaster, history)
}

/// Reads, the feed, limits and repeats all show the bookings that were lost.
pub fn assert_is_whole(disaster: &mut Disaster, history: &[(Value, Outcome)], has_all_keys: bool) {
    let Disaster { lost, kept } = disaster;
    let told = |world: &mut World| {
        let mut changes =
            Vec::from_iter(feed(world).into_iter().map(|change| Change { height: 0, time_ms: None, ..change }));
        changes.sort_by(|one, other| one.booking.cmp(&other.booking));
        changes
    };
    assert_eq!(told(kept), told(lost));
    for Change { booking, .. } in told(lost) {
        assert_eq!(kept.main().app.read_booking(ACCOUNT, &booking), lost.main().app.read_booking(ACCOUNT, &booking));
    }
    for ledger in [HOTEL, RAIL] {
        assert_eq!(kept.main().app.read_account(ledger, ACCOUNT), lost.main().app.read_account(ledger, ACCOUNT));
    }
    let is_restored =
        |(op, first): &&(Value, Outcome)| op["op"] != "revoke" && (has_all_keys || !first.holds.is_empty());
    for (op, first) in history.iter().filter(is_restored) {
        let essence =
            |outcome: Outcome| Outcome { height: None, index: None, token: None, certificate: None, ..outcome };
        assert_eq!(essence(kept.send(op.clone())), essence(first.clone()), "{op}");
    }
    assert_eq!(kept.send(trip("again", 1)).error.unwrap().code, ErrorCode::KeyReused);
    assert_eq!(kept.send(amend("cancel", "at-last", "again")).effect, Some(Effect::Released));
    if has_all_keys {
        assert_eq!(kept.send(trip("never", 1)).reason, Some(Reason::Cancelled));
    }
}

#[test]
fn certificates_with_their_operations_restore_all_that_happened() {
    let (mut disaster, history) = eventful();
    let plan = disaster.recover(&certificates_with_operations(&history));
    disaster.load_lists(&plan);
    assert_eq!(on_sale(&mut disaster.kept, "hotel+rail", "room"), on_sale(&mut disaster.lost, "hotel+rail", "room"));
    assert_is_whole(&mut disaster, &history, true);
    assert_eq!(disaster.kept.stock("hotel", "suite", "1-1", "hotel").reason, Some(Reason::AlreadyStocked));
    disaster
        .kept
        .send(json!({"op": "revoke", "key": "flood", "ledger": "hotel", "pools": ["suite"], "reason": "flood"}));
    assert_eq!(disaster.kept.main().state("new-after"), Revoked);
}

#[test]
fn a_marketplaces_log_restores_all_that_happened_and_so_does_its_snapshot() {
    let spoilers: [fn(&mut GatewayLog); 2] = [|log| log.snapshots.clear(), |log| log.blocks.clear()];
    for spoil in spoilers {
        let (mut disaster, history) = eventful();
        let papers = disaster.gateway(account(), spoil);
        assert!(disaster.recover(&papers).appraisals.iter().all(|appraisal| appraisal.flaws.is_empty()));
        assert_is_whole(&mut disaster, &history, true);
    }
}

#[test]
fn the_operators_gateways_restore_bundles_together_though_each_has_only_its_own_legs() {
    let spoilers: [fn(&mut GatewayLog); 2] = [|log| log.snapshots.clear(), |log| log.blocks.clear()];
    for spoil in spoilers {
        let (mut disaster, history) = eventful();
        let [hotels, railways] = [HOTEL, RAIL].map(|ledger| disaster.gateway(operator(ledger), spoil));
        disaster.recover_each(&hotels, &railways);
        assert_is_whole(&mut disaster, &history, false);
    }
}

#[test]
fn what_only_one_ledger_lists_binds_no_other_and_its_units_stay_off_sale() {
    let mut disaster = Disaster::after(|world| _ = [world.send(held(trip("paid", 1))), world.send(trip("gone", 1))]);
    let ops = [amend("confirm", "pay", "paid"), trip("half", 1), amend("cancel", "undo", "gone")];
    let papers = certificates(&ops.map(|op| disaster.lose(op)));
    let plan = disaster.recover_each(&papers, &Vec::new());
    assert_eq!(["paid", "half", "gone"].map(|key| disaster.kept.main().state(key)), [Revoked, Unknown, Cancelled]);
    assert_eq!(disaster.kept.main().pool(RAIL, "seat")[1], "");
    disaster.load_lists(&plan);
    assert_eq!(on_sale(&mut disaster.kept, "hotel+rail", "room"), "1,3-9");
}

#[test]
fn a_release_of_legs_that_only_one_ledger_lists_ends_the_whole_bundle() {
    let mut disaster = Disaster::after(|world| _ = world.send(trip("cut", 1)));
    let shortened = disaster.lose(with(amend("cancel", "shorten", "cut"), "legs", vec![0]));
    disaster.recover_each(&certificates([&shortened]), &Vec::new());
    assert_eq!(disaster.kept.main().state("cut"), Revoked);
}

#[test]
fn a_room_stays_off_sale_if_its_bundle_ends_only_because_the_seat_was_sold_again() {
    let mut disaster = Disaster::after(|world| _ = world.send(trip("cut", 1)));
    disaster.lose(with(amend("cancel", "unseen", "cut"), "legs", vec![1]));
    let papers = certificates([&disaster.lose(trip("next", 1))]);
    let plan = disaster.recover(&papers);
    disaster.load_lists(&plan);
    assert_eq!(["cut", "next"].map(|key| disaster.kept.main().state(key)), [Revoked, Booked]);
    assert_eq!(on_sale(&mut disaster.kept, "hotel+rail", "room"), "2-9");
    assert_eq!(disaster.kept.stock("hotel", "room", "0-0", "hotel").reason, None);
}

#[test]
fn a_partner_that_never_finishes_its_recovery_holds_up_no_expiry_and_no_unclaimed_unit() {
    let mut disaster =
        Disaster::after(|world| _ = [world.send(held(trip("old", 1))), world.send(held(trip("open", 1)))]);
    disaster.lose(amend("cancel", "undo", "old"));
    let papers = certificates([&disaster.lose(trip("new", 1))]);
    let plan = disaster.begin(HOTEL, &papers);
    disaster.begin(RAIL, &Vec::new());
    disaster.kept.main().time_ms += 2 * HOUR_MS;
    disaster.resume();
    assert_eq!(["old", "open"].map(|key| disaster.kept.main().state(key)), [Expired; 2]);

    // Now the railway is dark, and room 0 is free until the bundle is back.
    disaster.deliver(&plan);
    (0..3).for_each(|_| _ = disaster.kept.chain("hotel").commit(Vec::new()));
    let op = json!({"op": "stock", "key": "k", "ledger": "hotel", "pool": "room", "units": "2-9", "partition": "hotel+rail"});
    assert_eq!(disaster.kept.order(op).reason, None);
    let imports = disaster.kept.imports(HOTEL, "hotel", "hotel+rail");
    let (chain, op) = (disaster.kept.main(), move_rooms("home", 10, "hotel+rail", "hotel"));
    chain.solo(HOTEL, imports);
    let block = chain.solo(HOTEL, vec![chain.batch(std::slice::from_ref(&op))]);
    assert_eq!(units(&chain.outcome(block, (0, 0), &op, &[HOTEL])), [Vec::from_iter(1..10)]);
}

#[test]
fn a_unit_that_was_sold_again_goes_to_the_later_booking_in_whichever_partition() {
    let mut disaster = Disaster::after(|world| _ = world.send(home("first", &[0, 1])));
    disaster.lose(at_home("cancel", "unseen", "first"));
    let second = disaster.lose(home("second", &[2, 3]));
    disaster.lose(at_home("cancel", "unseen-too", "second"));
    let third = disaster.lose(home("third", &[3]));
    disaster
        .lose(json!({"op": "move", "key": "out", "ledger": "hotel", "pools": ["home"], "units": [0], "from": "hotel",
        "to": "hotel+rail"}));
    let mut bundle = trip("bundle", 1);
    bundle["legs"][0]["pools"] = json!(["home"]);
    let bundle = disaster.lose(bundle);

    let plan = disaster.recover(&certificates([&third, &bundle, &second]));
    assert_eq!(
        ["first", "second", "third"].map(|key| disaster.kept.chain("hotel").state(key)),
        [Revoked, Revoked, Booked]
    );
    assert_eq!(plan.lists("home"), ["4-9", "0", "1-2"]);
    disaster.load_lists(&plan);
    let world = &mut disaster.kept;
    assert_eq!((on_sale(world, "hotel", "home"), world.main().state("bundle")), ("4-9".into(), Booked));
    assert_eq!(world.stock("hotel", "home", "0-0", "hotel").reason, Some(Reason::AlreadyStocked));
    world.send(
        json!({"op": "revoke", "key": "k", "ledger": "hotel", "pools": ["home"], "units": [0], "reason": "leak"}),
    );
    assert_eq!(on_sale(world, "hotel+rail", "home"), "0");
}

#[test]
fn a_holds_units_stay_off_sale_unless_its_end_is_proven() {
    let holds = |keys: [&'static str; 3], first| (first..).zip(keys).map(|(unit, key)| held(home(key, &[unit])));
    let mut disaster = Disaster::after(|world| holds(["a", "b", "c"], 0).for_each(|op| _ = world.send(op)));
    let mut shown = Vec::from_iter(holds(["d", "e", "f"], 3).map(|op| disaster.lose(op)));
    for [unseen, paid, gone] in [["a", "b", "c"], ["d", "e", "f"]] {
        let mut end = |op, key| disaster.lose(at_home(op, &format!("end-{key}"), key));
        end("confirm", unseen);
        shown.extend([end("confirm", paid), end("cancel", gone)]);
    }
    disaster.lost.main().time_ms += 2 * HOUR_MS;
    let plan = disaster.recover(&certificates(&shown));
    assert_eq!(plan.lists("home"), ["5-9", "1-2", "0,3"]);
    disaster.load_lists(&plan);
    let states = ["a", "b", "c", "d", "e", "f"].map(|key| disaster.kept.chain("hotel").state(key));
    assert_eq!(states, [Expired, Booked, Cancelled, Expired, Booked, Cancelled]);
    assert_eq!(on_sale(&mut disaster.kept, "hotel", "home"), "2,5-9");
}

#[test]
fn a_held_replacement_stands_beside_its_original_until_it_is_confirmed() {
    for (is_original_kept, is_replacement_kept, is_paid) in
        [(true, true, true), (true, false, false), (false, false, false), (false, false, true)]
    {
        let ops = [
            (home("old", &[0, 1]), is_original_kept),
            (with(held(home("new", &[1, 2])), "replaces", "old"), is_replacement_kept),
        ];
        let mut disaster =
            Disaster::after(|world| ops.iter().filter(|op| op.1).for_each(|op| _ = world.send(op.0.clone())));
        let pay = at_home("confirm", "pay", "new");
        let lost = ops.into_iter().map(|op| op.0).chain(is_paid.then(|| pay.clone()));
        let outcomes = Vec::from_iter(lost.map(|op| disaster.lose(op)));
        let papers =
            if is_paid && !is_original_kept { disaster.gateway(account(), |_| ()) } else { certificates(&outcomes) };
        disaster.recover(&papers);
        let states = |world: &mut World| ["old", "new"].map(|key| world.chain("hotel").state(key));
        assert_eq!(states(&mut disaster.kept), if is_paid { [Replaced, Booked] } else { [Booked, Held] });
        assert_eq!(disaster.kept.send(pay).effect, Some(Effect::Confirmed));
        assert_eq!(states(&mut disaster.kept), [Replaced, Booked]);
        let chain = disaster.kept.chain("hotel");
        assert_eq!((chain.app.read_account(HOTEL, ACCOUNT).unwrap().units, &*chain.pool(HOTEL, "home")[1]), (2, "1-2"));
    }
}

#[test]
fn a_hold_on_a_unit_whose_cancellation_is_unproven_keeps_it_off_sale_when_that_is_repeated() {
    for has_operations in [true, false] {
        let mut disaster = Disaster::after(|_| ());
        let ops = [home("old", &[0]), at_home("cancel", "end", "old"), held(home("new", &[0]))];
        let [old, _, new] = ops.map(|op| (op.clone(), disaster.lose(op)));
        let papers =
            if has_operations { certificates_with_operations(&[old, new]) } else { certificates([&old.1, &new.1]) };
        let recovered = disaster.recover(&papers);
        disaster.load_lists(&recovered);
        disaster.kept.send(at_home("cancel", "again", "old"));
        assert_eq!(disaster.kept.chain("hotel").state("new") == Held, has_operations);
        assert_eq!(disaster.kept.send(home("next", &[0])).status, Status::Refused);
    }
}

#[test]
fn an_open_replacement_ends_as_replaced_with_its_original() {
    let mut disaster = Disaster::after(|_| ());
    let [open, outright] = [held(home("open", &[0])), home("new", &[0])].map(|op| with(op, "replaces", "old"));
    let history = [home("old", &[0]), open, outright].map(|op| (op.clone(), disaster.lose(op)));
    disaster.recover(&certificates_with_operations(&history));
    assert_eq!(["old", "open", "new"].map(|key| disaster.kept.chain("hotel").state(key)), [Replaced, Replaced, Booked]);
}

#[test]
fn false_papers_restore_nothing_and_spoil_no_true_ones() {
    let mut disaster = Disaster::after(|world| _ = world.send(home("old", &[0])));
    let [repeat, sound, mut altered, mut forged] =
        [("old", 0), ("sound", 1), ("altered", 2), ("forged", 3)].map(|(key, unit)| disaster.lose(home(key, &[unit])));
    altered.holds[0].units = vec![7];
    let certificate = forged.certificate.as_mut().unwrap();
    let proof = std::sync::Arc::make_mut(certificate.proof.as_mut().unwrap());
    proof.quorums = vec![disaster.lost.chain("hotel").quorum(proof.quorums[0].statement.clone(), |seed| seed == 0)];
    let (chain, op) = (disaster.lost.main(), trip("voided", 1));
    let block = chain.joint(vec![chain.batch(std::slice::from_ref(&op))]);
    let voided = chain.outcome(block, (0, 0), &op, &[HOTEL]);
    let mut papers = certificates([&repeat, &sound, &altered, &forged, &voided]);
    let tampered = disaster.gateway(account(), |log| {
        log.endorsements
            .values_mut()
            .for_each(|own| std::sync::Arc::make_mut(&mut own.manifest).pieces[0] = Hash::ZERO);
        for block in &mut log.blocks {
            let Entry::Extract(extract) = &block.entries[0] else { unreachable!() };
            let bytes = Vec::from_iter(extract.iter().map(|&byte| if byte == b'd' { b'x' } else { byte }));
            *block = Block { header: block.header.clone(), entries: vec![Entry::Extract(bytes.into())] }.into();
        }
    });
    papers.extend(tampered.into_iter().take(1));

    let plan = disaster.recover(&papers);
    let worth = Vec::from_iter(
        plan.appraisals.into_iter().map(|own| (own.proven, own.stale, Vec::from_iter(own.flaws.into_keys()))),
    );
    let both = vec![Flaw::Forged, Flaw::Altered];
    assert_eq!(worth, [(1, 1, both.clone()), (0, 0, both), (0, 0, vec![Flaw::Undecided])]);
    assert_eq!(disaster.kept.chain("hotel").pool(HOTEL, "home")[1], "0-1");
    assert_eq!(disaster.kept.main().state("voided"), Unknown);
}

#[test]
fn restored_bookings_count_against_caps_and_keep_their_deadlines() {
    let mut disaster =
        Disaster::after(|world| set_rules(world, &["room"], json!({"max_per_account": 4, "cancel_until_ms": 5})));
    let lost = disaster.lose(trip("lost", 1));
    book_capped(&mut disaster.lost, trip("more", 2));
    let more = disaster.lose(trip("more", 2));
    let plan = disaster.recover(&certificates([&lost, &more]));
    disaster.load_lists(&plan);
    let world = &mut disaster.kept;
    world.stock("rail", "seat", "3-9", "hotel+rail");
    assert_eq!(["a", "b"].map(|key| book_capped(world, trip(key, 1))), [None, Some(Reason::MaxPerAccount)]);
    assert_eq!(world.send(amend("cancel", "late", "lost")).reason, Some(Reason::CancelUntilMs));
}

#[test]
fn nothing_is_sold_or_revoked_before_the_bookings_are_back_and_a_voided_step_is_taken_again() {
    let mut disaster = Disaster::after(|_| ());
    let papers = certificates(&[trip("lost", 2), trip("flooded", 1)].map(|op| disaster.lose(op)));
    let plans = [HOTEL, RAIL].map(|ledger| disaster.begin(ledger, &papers));
    disaster.deliver(&plans[0]);
    disaster.resume();
    let world = &mut disaster.kept;
    world.send(
        json!({"op": "revoke", "key": "k", "ledger": "hotel", "pools": ["room"], "units": [2], "reason": "flood"}),
    );
    for op in [trip("lost", 2), amend("cancel", "undo", "lost")] {
        assert_eq!(world.send(op).status, Status::Pending);
    }
    disaster.deliver(&plans[1]);
    let chain = disaster.kept.main();
    chain.commit(Vec::new());
    let (before, step) = (chain.tips[&RAIL], chain.joint(Vec::new()));
    chain.decide(&[HOTEL], step);
    chain.tips.insert(RAIL, before);
    [HOTEL, RAIL].into_iter().for_each(|ledger| _ = chain.solo(ledger, Vec::new()));
    assert_eq!(chain.state("lost"), Pending);
    disaster.resume();
    assert_eq!(["lost", "flooded"].map(|key| disaster.kept.main().state(key)), [Booked, Revoked]);
    assert_eq!(units(&disaster.kept.send(trip("lost", 2))), [[0, 1], [0, 1]]);
}

#[test]
fn a_second_recovery_restores_what_the_first_left_or_was_never_shown_and_nothing_twice() {
    for is_finished in [false, true] {
        let mut disaster = Disaster::after(|_| ());
        let [shown, late, resold] =
            [("shown", 0), ("late", 1), ("resold", 2)].map(|(key, unit)| disaster.lose(home(key, &[unit])));
        let first = disaster.begin(HOTEL, &certificates([&shown]));
        if is_finished {
            disaster.deliver(&first);
        }
        disaster.resume();
        if is_finished {
            disaster.load_lists(&first);
            [home("newer", &[2]), at_home("cancel", "undo", "shown")]
                .into_iter()
                .for_each(|op| _ = disaster.kept.send(op));
        }
        disaster.recover(&certificates([&shown, &late, &resold]));
        let states = ["shown", "late", "resold", "newer"].map(|key| disaster.kept.chain("hotel").state(key));
        assert_eq!(
            states,
            if is_finished { [Cancelled, Booked, Revoked, Booked] } else { [Booked, Booked, Booked, Unknown] }
        );
    }
}

#[test]
fn an_account_whose_admission_was_lost_gets_its_bookings_back_and_no_key() {
    let mut disaster = Disaster::after(|_| ());
    admit_rival(&mut disaster.lost, &["hotel", "rail"]);
    let (chain, op) = (disaster.lost.main(), trip("theirs", 2));
    let outcome =
        chain.send_batch(chain.batch_by(Author::Account("rival".into()), 101, std::slice::from_ref(&op)), &op);
    disaster.recover(&certificates([&outcome]));
    let standing =
        |world: &mut World| world.main().app.read_account(HOTEL, "rival").map(|own| (own.admitted, own.units));
    assert_eq!(standing(&mut disaster.kept), Some((false, 2)));
    admit_rival(&mut disaster.kept, &["hotel", "rail"]);
    assert_eq!(standing(&mut disaster.kept), Some((true, 2)));
}

#[test]
fn a_list_of_many_pages_is_carried_out_in_steps() {
    let mut disaster = Disaster::after(|world| _ = world.stock("hotel", "home", "10-9999", "hotel"));
    let chain = disaster.lost.chain("hotel");
    for first in (0..6_000).step_by(200) {
        let ops = Vec::from_iter((first..first + 200).map(|unit| home(&format!("{unit:040}"), &[unit])));
        chain.commit(vec![chain.batch(&ops)]);
    }
    let papers = disaster.gateway(account(), |_| ());
    let plan = disaster.begin(HOTEL, &papers);
    let pages = &plan.restoration.pages[&NETWORK.base_chain(HOTEL)];
    assert!(disaster.kept.chain("hotel").app.admit(&pages[1].entry()).is_err());
    disaster.deliver(&plan);
    assert_ne!(disaster.kept.chain("hotel").pool(HOTEL, "home")[1], "0-5999");
    disaster.resume();
    assert_eq!(disaster.kept.chain("hotel").pool(HOTEL, "home")[1], "0-5999");
}

#[test]
fn a_booking_that_is_revoked_by_leg_loses_only_the_leg_whose_unit_was_sold_again() {
    let mut disaster = Disaster::after(|world| _ = world.send(by_leg("first")));
    disaster.lose(cancel_train("0"));
    let papers = certificates([&disaster.lose(trip("second", 1))]);
    disaster.recover(&papers);
    let pools = |key| {
        Vec::from_iter(disaster.kept.main().app.read_booking(ACCOUNT, key).holds.into_iter().map(|hold| hold.pool))
    };
    assert_eq!(["first", "second"].map(pools), [&["room"][..], &["room", "seat"]]);
}

#[test]
fn a_revocation_by_leg_that_only_its_ledger_lists_leaves_the_other_legs() {
    let mut disaster = Disaster::after(|world| _ = world.send(by_leg("kept")));
    let revoke = |key: &str| {
        json!({"op": "revoke", "key": key, "ledger": "rail", "partition": "hotel+rail", "account": ACCOUNT,
            "booking": key, "reason": "strike"})
    };
    let lines = [by_leg("lost"), revoke("kept"), revoke("lost")].map(|op| (op.clone(), disaster.lose(op)));
    disaster.recover_each(&certificates_with_operations(&lines[..1]), &certificates_with_operations(&lines));
    for key in ["kept", "lost"] {
        let booking = disaster.kept.main().app.read_booking(ACCOUNT, key);
        assert_eq!(
            (booking.state, Vec::from_iter(booking.holds.iter().map(|hold| &*hold.pool))),
            (Booked, vec!["room"])
        );
    }
}
