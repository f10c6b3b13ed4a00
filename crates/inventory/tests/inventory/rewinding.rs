//! What a recovery from a backup tells the readers of feeds, and the other partitions.

use chimera_inventory::{Audience, Fate, Repair, Tail};
use chimera_ops::{Cuts, Feed, FeedCursor, Place, Reason, Token};
use chimera_types::*;
use serde_json::json;

use crate::amending::repair_all;
use crate::harness::*;
use crate::mending::rolled_back;
use crate::privacy::{Gateway, acme};

fn book(world: &mut World, keys: &[&str]) -> FeedCursor {
    keys.iter().for_each(|key| _ = world.send(trip(key, 1)));
    let next = world.main().app.feed(Audience::Account(ACCOUNT), FeedCursor::START, 100).next;
    Feed { cursor: Some(next.to_string()), ..Feed::default() }.start().unwrap()
}

/// Any block of the hotel may be lost.
fn recover(chain: &mut Chain) {
    repair_by(Hash::of("plan", &chain.time_ms), chain, Repair { withdraw_all: true, ..Repair::default() });
}

/// Recovers `hotel+rail`. A plan begins the same epoch in the hotel's other partitions, which need no repair.
fn recover_main(world: &mut World, withdraw_all: bool) {
    let plan = Hash::of("plan", &world.main().time_ms);
    for name in ["hotel", "air+hotel", "hotel+rail", "air+hotel+rail"] {
        let withdraw_all = withdraw_all && name == "hotel+rail";
        repair_by(plan, world.chain(name), Repair { withdraw_all, ..Repair::default() });
    }
}

pub fn repair(chain: &mut Chain, repair: Repair) {
    repair_by(Hash::of("plan", &chain.sets.latest(HOTEL).id), chain, repair);
}

fn repair_by(plan: Hash, chain: &mut Chain, repair: Repair) {
    chain.recover(HOTEL, plan, repair);
    (0..2).for_each(|_| _ = chain.commit(Vec::new()));
}

#[test]
fn a_cursor_that_has_passed_lost_changes_is_refused_and_any_other_goes_on() {
    let (mut lost, mut world) = (World::stocked(), World::new(1));
    world.stock("hotel", "room", "0-9", "hotel+rail");
    world.stock("rail", "seat", "0-9", "hotel+rail");
    let (beyond, kept) = (book(&mut lost, &["kept", "lost"]), book(&mut world, &["kept"]));

    recover_main(&mut world, true);
    world.stock("hotel", "room", "10-19", "hotel+rail");
    let later = book(&mut world, &["new"]);
    book(&mut world, &["newer"]);

    let chain = world.main();
    let (tip, mut restored) = (chain.tips[&HOTEL], inventory(chain.id, 2, 1));
    restored.restore(&chain.blocks[&tip].header, &mut chain.snapshots[&tip].iter().cloned()).unwrap();
    for app in [&chain.app, &restored] {
        let read = |cursor| {
            let page = app.feed(Audience::Account(ACCOUNT), cursor, 100);
            (!page.is_cursor_dropped).then_some(page.changes.len())
        };
        assert_eq!([beyond, kept, later, FeedCursor::NOW].map(read), [None, Some(2), Some(1), Some(0)]);
    }
}

#[test]
fn a_cursor_from_after_a_recovery_that_was_itself_lost_skips_nothing() {
    let [(mut world, _), (_, rival), (_, ahead)] = [0, 1, 2].map(|number: u64| {
        let mut world = World::stocked();
        world.main().time_ms += 1_000 * number;
        (0..number.max(1)).for_each(|_| recover(world.main()));
        let cursor = book(&mut world, &["new"]);
        (world, cursor)
    });
    let [rival, ahead] = [rival, ahead].map(|cursor| world.main().app.feed(Audience::Account(ACCOUNT), cursor, 100));
    assert!(rival.is_cursor_dropped && ahead.is_cursor_ahead);
}

#[test]
fn the_units_that_a_recovery_withdraws_are_in_the_ledgers_feed() {
    let mut world = World::stocked();
    world.send(trip("kept", 1));
    recover(world.main());
    let moves = world.main().app.feed(Audience::Ledger(HOTEL), FeedCursor::START, 100).moves;
    let lots = moves.iter().filter(|one| one.to.is_none()).flat_map(|one| &one.moved);
    assert_eq!(Vec::from_iter(lots.map(|lot| format!("{} {}", lot.pool, lot.units))), ["room 1-9"]);
}

#[test]
fn no_moves_take_a_unit_ahead_of_the_news_that_a_recovery_has_closed_it() {
    let mut world = World::stocked();
    world.send(trip("kept", 1));
    recover_main(&mut world, true);
    world.order(amend("cancel", "undo", "kept"));
    world.main().commit(Vec::new());
    for (from, to) in [("hotel+rail", "air+hotel"), ("air+hotel", "air+hotel+rail"), ("air+hotel+rail", "hotel")] {
        let mut op = with(move_rooms(to, 1, from, to), "units", vec![0]);
        op.as_object_mut().unwrap().remove("count");
        assert_eq!(world.order(op).reason, None);
        world.deliver(from, to);
        world.chain(to).commit(Vec::new());
    }
    let mut alone = trip("again", 1);
    alone["legs"].as_array_mut().unwrap().truncate(1);
    assert_eq!(world.order(alone.clone()).reason, Some(Reason::SoldOut));
    world.order(
        serde_json::json!({"op": "reopen", "key": "reopen", "ledger": "hotel", "pools": ["room"], "units": [0]}),
    );
    assert_eq!(units(&world.order(with(alone, "key", "reopened"))), [[0]]);
}

#[test]
fn a_batch_from_before_a_recovery_takes_nothing_of_the_pool_that_has_its_number_since() {
    let [mut lost, mut world] = [(); 2].map(|()| World::stocked());
    lost.stock("hotel", "single", "0-9", "hotel");
    let book = |pool| serde_json::json!({"op": "book", "key": pool, "legs": [{"ledger": "hotel", "pools": [pool], "count": 1}]});
    let pending = lost.chain("hotel").batch(&[book("single")]);
    recover(world.chain("hotel"));
    world.stock("hotel", "penthouse", "0-9", "hotel");
    let admission = world.chain("hotel").app.admit(&pending);
    world.chain("hotel").commit(vec![pending]);
    assert_eq!(units(&world.order(book("penthouse"))), [[0]]);
    assert_eq!(admission, Err(Rejection::Stale));
}

#[test]
fn a_batch_from_after_one_recovery_takes_nothing_after_another_from_the_same_backup() {
    let [mut lost, mut world] = [("single", 1_000), ("penthouse", 2_000)].map(|(pool, later_ms)| {
        let mut world = World::stocked();
        world.chain("hotel").time_ms += later_ms;
        recover(world.chain("hotel"));
        world.stock("hotel", pool, "0-9", "hotel");
        world
    });
    let book = |pool| serde_json::json!({"op": "book", "key": pool, "legs": [{"ledger": "hotel", "pools": [pool], "count": 1}]});
    world.chain("hotel").commit(vec![lost.chain("hotel").batch(&[book("single")])]);
    assert_eq!(units(&world.order(book("penthouse"))), [[0]]);
}

#[test]
fn a_batch_from_after_a_lost_merge_takes_nothing_after_another_at_the_same_height() {
    let [mut lost, mut world] = [("single", false), ("penthouse", true)].map(|(pool, is_recovered)| {
        let mut world = World::stocked();
        world.main().time_ms += 1_000 * u64::from(is_recovered);
        recover_main(&mut world, is_recovered);
        world.stock("hotel", pool, "0-9", "hotel+rail");
        world
    });
    assert_eq!(lost.main().app.era(), world.main().app.era());
    let book = |pool| {
        let mut bundle = trip(pool, 1);
        bundle["legs"][0]["pools"] = serde_json::json!([pool]);
        bundle
    };
    let pending = lost.main().batch(&[book("single")]);
    let admission = world.main().app.admit(&pending);
    world.main().commit(vec![pending]);
    assert_eq!(units(&world.order(book("penthouse"))), [[0], [0]]);
    assert_eq!(admission, Err(Rejection::Stale));
}

#[test]
fn only_places_from_before_a_recovery_and_beyond_its_last_kept_block_are_lost() {
    let mut world = World::new(1);
    world.stock("hotel", "room", "0-9", "hotel+rail");
    let chain = world.main();
    let kept = chain.app.height(Some(HOTEL));
    recover(chain);
    let (tip, mut restored) = (chain.tips[&HOTEL], inventory(chain.id, 2, 1));
    restored.restore(&chain.blocks[&tip].header, &mut chain.snapshots[&tip].iter().cloned()).unwrap();
    for app in [&chain.app, &restored] {
        for ledger in [None, Some(HOTEL), Some(RAIL)] {
            let [before, after] = [Cuts::default(), app.known_cuts(ledger)];
            let places = [(kept + 1, before), (kept, before), (kept + 1, after)];
            let lost = places.map(|(height, cuts)| {
                app.fate_of(&Place { partition: chain.id, ledger, height, cuts }, &chain.sets) != Fate::Kept
            });
            assert_eq!(lost, [ledger != Some(RAIL), false, false]);
        }
    }
}

#[test]
fn a_certificate_proves_the_recoveries_of_its_own_chains() {
    let mut world = recovered_by(&[7], 0);
    let outcomes = [("hotel", "room"), ("rail", "seat")].map(|(ledger, pool)| {
        world.send(json!({"op": "withdraw", "key": "w", "ledger": ledger, "pools": [pool], "count": 1, "partition": "hotel+rail"}))
    });
    let once = Some(Cuts::of(&Hash([7; 32])));
    assert_eq!(outcomes.map(|outcome| outcome.certificate.unwrap().recoveries), [once, None]);
    assert_eq!(world.send(trip("after", 1)).certificate.unwrap().recoveries, once);
}

/// One backup, recovered so much later by plans whose digests consist of these bytes.
fn recovered_by(plans: &[u8], later_ms: u64) -> World {
    let mut world = World::stocked();
    for name in ["hotel", "hotel+rail"] {
        world.chain(name).time_ms += later_ms;
        for &plan in plans {
            repair_by(Hash([plan; 32]), world.chain(name), Repair { withdraw_all: true, ..Repair::default() });
        }
    }
    world
}

fn refuses_last_place(world: &mut World, other: &mut World) -> bool {
    fate_of_last_place(world, other) != Fate::Kept
}

fn fate_of_last_place(world: &mut World, other: &mut World) -> Fate {
    let (Chain { app, sets, .. }, other) = (world.main(), &other.main().app);
    let place = other.place_at(None, other.height(None));
    app.fate_of(&place, sets)
}

fn refuses_last_block(chain: &Chain, other: &Chain) -> bool {
    let header = &other.blocks[&other.tips[&HOTEL]].header;
    chain.app.refuses_block(header.draft.link(HOTEL).unwrap().set, header, &chain.sets)
}

#[test]
fn a_place_from_after_a_recovery_that_was_itself_lost_is_refused() {
    let [mut lost, mut world] = [1_000, 2_000].map(|later_ms| {
        let mut world = World::stocked();
        world.main().time_ms += later_ms;
        recover(world.main());
        world
    });
    assert!(refuses_last_place(&mut world, &mut lost), "the token passes");
}

#[test]
fn a_place_passes_after_further_recoveries_only_if_those_that_it_had_come_past_are_kept() {
    let mut first = recovered_by(&[1], 0);
    for (plans, fate) in [(&[1, 2][..], Fate::Kept), (&[2, 1], Fate::Unknown), (&[], Fate::Unknown)] {
        assert_eq!(fate_of_last_place(&mut recovered_by(plans, 0), &mut first), fate, "{plans:?}");
    }
    let mut from_later_backup = World::stocked();
    (0..20).for_each(|_| _ = from_later_backup.main().commit(Vec::new()));
    repair_by(Hash([2; 32]), from_later_backup.main(), Repair { withdraw_all: true, ..Repair::default() });
    assert!(refuses_last_place(&mut from_later_backup, &mut first));
}

#[test]
fn a_certificate_from_after_a_recovery_that_was_itself_lost_is_refused() {
    let [mut lost, mut world] = [1, 2].map(|plan| recovered_by(&[plan], 60_000 * u64::from(plan)));
    for name in ["hotel", "hotel+rail"] {
        let chain = &*world.chain(name);
        assert_eq!([&*lost.chain(name), chain].map(|other| refuses_last_block(chain, other)), [true, false]);
    }
}

#[test]
fn a_place_of_a_lost_recovery_is_refused_although_the_plans_begin_with_the_same_byte() {
    let [mut lost, mut world] = [1, 2].map(|last| {
        let (mut world, mut plan) = (World::stocked(), Hash([7; 32]));
        plan.0[31] = last;
        repair_by(plan, world.main(), Repair { withdraw_all: true, ..Repair::default() });
        world
    });
    assert!(refuses_last_place(&mut world, &mut lost), "the token passes");
}

#[test]
fn a_place_from_after_more_lost_recoveries_than_are_kept_is_refused() {
    let mut world = recovered_by(&[4], 60_000);
    (0..20).for_each(|_| _ = world.main().commit(Vec::new()));
    assert!(refuses_last_place(&mut world, &mut recovered_by(&[1, 2], 0)), "the token passes");
}

#[test]
fn a_certificate_of_a_lost_recovery_is_refused_in_later_eras_too() {
    let (mut lost, mut world) = (recovered_by(&[1], 0), recovered_by(&[2, 4], 60_000));
    assert!(refuses_last_block(world.main(), lost.main()), "the certificate passes");
}

#[test]
fn so_is_one_below_the_cut_of_a_recovery_from_a_longer_backup() {
    let (mut lost, mut world) = (recovered_by(&[1], 60_000), recovered_by(&[2], 0));
    (0..20).for_each(|_| _ = world.main().commit(Vec::new()));
    recover(world.main());
    assert!(refuses_last_block(world.main(), lost.main()), "the certificate passes");
    assert!(!refuses_last_block(world.main(), recovered_by(&[2], 0).main()));
}

#[test]
fn so_is_one_in_the_partition_that_its_write_was_sent_to() {
    let [(_, lost), (mut world, kept)] = [1, 2].map(|plan| {
        let mut world = recovered_by(&[plan], 60_000 * u64::from(plan));
        world.chain("hotel").time_ms += 10_000;
        world.stock("hotel", "suite", "0-9", "hotel+rail");
        let time_ms = world.chain("hotel").time_ms;
        (world, time_ms)
    });
    let (base, set) = (world.chain("hotel").id, world.chain("hotel").sets.latest(HOTEL).id);
    let app = &world.main().app;
    let transfers = (base, app.channel(HOTEL, base).received);
    assert_eq!([lost, kept].map(|time_ms| app.has_lost_transfer(set, transfers, time_ms)), [true, false]);
}

#[test]
fn a_place_with_one_byte_of_its_plans_has_the_same_fate_as_with_all() {
    let (mut first, mut world) = (recovered_by(&[1], 0), recovered_by(&[1, 2], 0));
    let Chain { app, sets, id, .. } = world.main();
    let kept = first.main().app.height(None);
    for (zeros, height, fate) in [("0", kept, Fate::Kept), ("0", kept + 1, Fate::Lost), ("000", kept, Fate::Unknown)] {
        let token = Token(format!("1.{:?}.{zeros}{id}-all-00{height}", NETWORK.id()));
        assert_eq!(app.fate_of(&token.places(&NETWORK).unwrap()[0], sets), fate);
    }
}

#[test]
fn a_partition_that_is_kept_an_epoch_behind_may_have_lost_blocks_and_transfers_of_the_next() {
    let mut world = rolled_back(&[], |_| (), |_| ());
    repair(world.chain("hotel"), Repair::default());
    let (base, set) = (world.chain("hotel").id, world.chain("hotel").sets.latest(HOTEL).id);
    let (kept, received) = (world.main().app.height(Some(HOTEL)), world.main().app.channel(HOTEL, base).received);
    repair_all(&mut world, &["hotel", "hotel+rail"]);
    let app = &world.main().app;
    for (set, beyond, is_lost) in [(set, 5, true), (set, 0, false), (set.next(), 5, false), (set.next(), 0, true)] {
        let time_ms = if beyond == 0 { 0 } else { u64::MAX };
        let answers =
            [app.has_lost_block(set, kept + beyond), app.has_lost_transfer(set, (base, received + beyond), time_ms)];
        assert_eq!(answers, [is_lost; 2]);
    }
    assert!(!app.has_lost_transfer(set.next(), (base, received), u64::MAX), "the repeat of a kept write is refused");
}

/// The first has a booking at the height of the second's handover.
fn booked_or_handed_over() -> [World; 2] {
    let [mut lost, mut world] = [(); 2].map(|()| World::stocked());
    lost.order(trip("lost", 1));
    world.order(serde_json::json!({"op": "set_validators", "key": "v", "ledger": "hotel", "validators": [{"name": "v0", "weight": 2}]}));
    let handover = world.chain("hotel").sets.last_handover(HOTEL).unwrap().clone();
    world.main().commit(vec![Entry::Handover(handover)]);
    assert_eq!(lost.main().app.height(None), world.main().app.height(None));
    [lost, world]
}

#[test]
fn a_place_whose_height_a_plan_has_given_to_a_handover_is_refused() {
    let [mut lost, mut world] = booked_or_handed_over();
    recover(world.main());
    assert!(refuses_last_place(&mut world, &mut lost), "the token passes");
    assert!(!refuses_last_place(&mut world, &mut World::stocked()));
}

#[test]
fn the_place_of_a_handover_passes_if_a_block_after_it_is_kept() {
    let [[_, mut kept], [_, mut world]] = [(); 2].map(|()| booked_or_handed_over());
    world.main().commit(Vec::new());
    recover(world.main());
    assert!(!refuses_last_place(&mut world, &mut kept));
}

#[test]
fn a_handovers_certificate_passes_and_that_of_a_block_in_its_place_does_not() {
    let [[mut lost, mut world], [_, mut kept]] = [(); 2].map(|()| booked_or_handed_over());
    for _ in 0..2 {
        assert_eq!([&mut lost, &mut kept].map(|other| refuses_last_block(world.main(), other.main())), [true, false]);
        recover(world.main());
    }
}

#[test]
fn a_place_that_a_handover_may_have_taken_is_in_doubt_until_the_new_set_has_decided_a_block() {
    let [mut lost, mut world] = booked_or_handed_over();
    let doubts =
        |chain: &Chain, ledger, height| chain.app.may_await_a_cut(&Place::new(chain.id, ledger, height), &chain.sets);
    let (chain, height) = (world.main(), lost.main().app.height(None));
    // The rail has decided that block too, so it can't have committed another.
    assert_eq!([Some(HOTEL), Some(RAIL), None].map(|ledger| doubts(chain, ledger, height)), [true, false, false]);
    assert!(!doubts(chain, Some(HOTEL), height - 1));
    let chain = world.chain("hotel");
    let height = chain.app.height(None);
    assert!(doubts(chain, None, height));
    chain.commit(Vec::new());
    assert!(!doubts(chain, None, height));
}

/// The first has a booking at the height of a block that the second's plan has kept undecided. Both have the same time.
fn booked_or_only_proposed(has_joint_blocks: bool) -> [World; 2] {
    let [mut lost, mut world] = [(); 2].map(|()| World::stocked());
    let (mut changes, sure) = (Repair { withdraw_all: true, ..Repair::default() }, world.main().app.height(None));
    lost.order(trip("lost", 1));
    world.order(trip("only proposed", 1));
    let blocks = vec![world.main().tips[&HOTEL]];
    changes.amends.tail = Some(Tail { sure, kept: sure + 1, blocks, has_joint_blocks, ..Tail::default() });
    repair(world.main(), changes);
    [lost, world]
}

#[test]
fn a_place_whose_height_a_plan_has_given_to_an_undecided_block_is_refused_unless_a_partner_is_witness() {
    for is_witnessed in [false, true] {
        let [mut lost, mut world] = booked_or_only_proposed(is_witnessed);
        assert_eq!(refuses_last_place(&mut world, &mut lost), !is_witnessed);
        assert!(!refuses_last_place(&mut world, &mut World::stocked()));
    }
}

#[test]
fn the_certificate_and_the_cursor_of_a_block_that_had_replaced_an_undecided_one_are_refused() {
    let [mut lost, mut world] = booked_or_only_proposed(false);
    assert!(refuses_last_block(world.main(), lost.main()), "the certificate passes");
    assert!(world.main().app.feed(Audience::Account(ACCOUNT), book(&mut lost, &[]), 100).is_cursor_dropped);
    let mut kept = World::stocked();
    kept.order(trip("only proposed", 1));
    assert!(!refuses_last_block(world.main(), kept.main()));
}

#[test]
fn gateways_and_snapshots_know_which_kept_blocks_were_undecided() {
    let mut world = World::new(1);
    world.stock("hotel", "room", "0-9", "hotel");
    let (chain, mut changes) = (world.chain("hotel"), Repair { withdraw_all: true, ..Repair::default() });
    let kept = chain.app.height(None);
    changes.amends.tail = Some(Tail { sure: kept - 1, kept, ..Tail::default() });
    repair(chain, changes);
    world.stock("hotel", "suite", "0-9", "hotel");
    let chain = world.chain("hotel");
    let [mut following, mut restored] = [(); 2].map(|()| Gateway::of("hotel", &[acme()]));
    following.follow(chain, chain.app.height(None));
    restored.restore(chain, 0);
    for app in [&chain.app, &following.app, &restored.app] {
        let fates = [kept - 1, kept].map(|height| app.fate_of(&Place::new(chain.id, None, height), &chain.sets));
        assert_eq!(fates, [Fate::Kept, Fate::Lost]);
    }
}

#[test]
fn a_transfer_is_lost_with_a_recovery_that_goes_back_to_a_longer_rival_of_its_chain() {
    let [(mut world, kept_ms), (_, lost_ms)] = [1, 2].map(|plan| {
        let mut world = recovered_by(&[plan], 60_000 * u64::from(plan));
        world.stock("hotel", &format!("suite {plan}"), "0-9", "hotel+rail");
        let time_ms = world.chain("hotel").time_ms;
        (world, time_ms)
    });
    let (base, set) = (world.chain("hotel").id, world.chain("hotel").sets.latest(HOTEL).id);
    let (chain, mut changes) = (world.main(), Repair { withdraw_all: true, ..Repair::default() });
    let (transfers, kept) = ((base, chain.app.channel(HOTEL, base).received), chain.app.height(None));
    let kept_ms = kept_ms.max(chain.time_ms);
    changes.amends.tail = Some(Tail { sure: kept, kept, kept_ms: [(base, kept_ms)].into(), ..Tail::default() });
    chain.time_ms += 180_000;
    repair(chain, changes);
    assert_eq!([lost_ms, kept_ms].map(|time_ms| chain.app.has_lost_transfer(set, transfers, time_ms)), [true, false]);
}
