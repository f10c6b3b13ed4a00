//! Holds that run out while the ledgers are apart.

use chimera_inventory::{Audience, LAPSE_WAIT_MS, View};
use chimera_ops::*;
use chimera_types::{Application, LedgerId, Rules};

use crate::harness::*;
use crate::merging::split;
use crate::replacing::{change, stay};

fn hold(world: &mut World, key: &str, rooms: &[u16], hold_ms: u64) -> u64 {
    world.send(with(stay(key, rooms), "hold_ms", hold_ms)).expires_ms.unwrap()
}

/// A solo block with this time. The next block's is as it would have been, since a merge doesn't inherit it.
pub fn solo_at(chain: &mut Chain, ledger: LedgerId, time_ms: u64) {
    let before = std::mem::replace(&mut chain.time_ms, time_ms - 1);
    chain.solo(ledger, vec![]);
    chain.time_ms = before;
}

pub fn merge(chain: &mut Chain) {
    chain.commit(vec![]);
    chain.commit(vec![]);
}

fn bring_rooms_home(chain: &mut Chain, key: &str) -> Vec<Vec<u16>> {
    let home = move_rooms(key, 10, "hotel+rail", "hotel");
    let block = chain.solo(HOTEL, vec![chain.batch(std::slice::from_ref(&home))]);
    units(&chain.outcome(block, (0, 0), &home, &[HOTEL]))
}

#[test]
fn a_solo_ledger_frees_its_units_of_a_hold_and_the_merge_ends_it_everywhere() {
    let mut world = World::stocked();
    let lapses_at = hold(&mut world, "a", &[0, 1], 500) + LAPSE_WAIT_MS;
    let chain = world.main();
    solo_at(chain, HOTEL, lapses_at - 1);
    assert_eq!((&*chain.pool(HOTEL, "room")[1], chain.app.solo_due_ms(HOTEL)), ("0-1", Some(lapses_at)));
    solo_at(chain, HOTEL, lapses_at);
    assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["0-9", "", ""], ["1-9", "0", ""]]);
    assert_eq!((chain.state("a"), chain.app.solo_due_ms(HOTEL)), (BookingState::Expired, None));
    assert_eq!(bring_rooms_home(chain, "m"), [Vec::from_iter(0..10)]);

    merge(chain);
    assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["", "", ""], ["0-9", "", ""]]);
    assert_eq!(world.send(amend("confirm", "y", "a")).reason, Some(Reason::Expired));
}

#[test]
fn a_feed_is_known_to_lack_a_lapse_until_a_block_has_ended_that_hold() {
    let mut world = World::stocked();
    let lapses_at = hold(&mut world, "a", &[0], 9_000) + LAPSE_WAIT_MS;
    let chain = world.main();
    let audiences =
        [None, Some(Audience::Account(ACCOUNT)), Some(Audience::Ledger(RAIL)), Some(Audience::Account("other"))];
    let lack = |chain: &Chain| audiences.map(|audience| chain.app.has_unrecorded_lapses(View::Decided, audience));
    let last =
        |chain: &Chain| chain.app.feed(Audience::Account(ACCOUNT), FeedCursor::START, 9).changes.pop().unwrap().state;
    solo_at(chain, HOTEL, lapses_at - 1);
    assert_eq!(lack(chain), [false; 4]);
    solo_at(chain, HOTEL, lapses_at);
    chain.commit(vec![]);
    assert_eq!((chain.state("a"), last(chain)), (BookingState::Expired, BookingState::Held));
    assert_eq!(lack(chain), [true, true, true, false]);
    chain.commit(vec![]);
    assert_eq!((last(chain), lack(chain)), (BookingState::Expired, [false; 4]));
}

#[test]
fn a_hold_that_lapsed_by_fast_clocks_ends_on_every_ledger() {
    let mut world = World::stocked();
    let deadline = hold(&mut world, "a", &[0], 9_000);
    let chain = world.main();
    solo_at(chain, HOTEL, deadline + LAPSE_WAIT_MS);
    merge(chain);
    assert!(chain.blocks[&chain.tips[&RAIL]].header.draft.time_ms < deadline);
    assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["0-9", "", ""]; 2]);
    assert_eq!(world.send(amend("confirm", "y", "a")).reason, Some(Reason::Expired));
}

#[test]
fn no_hold_lapses_under_the_old_rules_but_theirs_do_under_the_new() {
    let mut world = World::stocked_under(Rules::V1);
    let lapses_at = hold(&mut world, "a", &[0], 500) + LAPSE_WAIT_MS;
    let chain = world.main();
    solo_at(chain, HOTEL, lapses_at);
    assert_eq!(chain.state("a"), BookingState::Held);
    chain.rules = Rules::V2;
    solo_at(chain, HOTEL, lapses_at);
    assert_eq!(chain.state("a"), BookingState::Expired);
}

#[test]
fn a_hold_does_not_lapse_while_a_block_that_touches_it_or_its_partner_is_unsettled() {
    for pending in [amend("confirm", "y", "a"), amend("confirm", "y", "b"), amend("cancel", "n", "b")] {
        let mut world = World::stocked();
        hold(&mut world, "a", &[0, 1], 500);
        let late = world.send(change("b", &[1, 2], "a", 500)).expires_ms.unwrap() + LAPSE_WAIT_MS;
        let chain = world.main();
        split(chain, HOTEL, &[pending]);
        let before = chain.pool(HOTEL, "room");
        solo_at(chain, HOTEL, late);
        assert_eq!(chain.pool(HOTEL, "room"), before);
    }
}

#[test]
fn a_hold_lapses_once_a_solo_block_has_settled_it() {
    let mut world = World::stocked();
    let chain = world.main();
    let block = chain.joint(vec![chain.batch(&[with(stay("a", &[0]), "hold_ms", 500)])]);
    chain.decide(&[HOTEL, RAIL], block);
    let late = chain.time_ms + 500 + LAPSE_WAIT_MS;
    solo_at(chain, HOTEL, late);
    assert_eq!((chain.state("a"), chain.app.solo_due_ms(HOTEL)), (BookingState::Held, None));
    chain.settled = chain.height(&block);
    solo_at(chain, HOTEL, late);
    assert_eq!(chain.state("a"), BookingState::Expired);
}

#[test]
fn shared_units_come_free_only_when_both_holds_have_lapsed() {
    let mut world = World::stocked_under(Rules::V2);
    let first = hold(&mut world, "a", &[0, 1], 500);
    let second = world.send(change("b", &[1, 2], "a", 9_000)).expires_ms.unwrap();
    let chain = world.main();
    solo_at(chain, HOTEL, first + LAPSE_WAIT_MS);
    assert_eq!((&*chain.pool(HOTEL, "room")[1], chain.state("b")), ("1-2", BookingState::Expired));
    solo_at(chain, RAIL, first + LAPSE_WAIT_MS);
    solo_at(chain, HOTEL, second + LAPSE_WAIT_MS);
    assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["0-9", "", ""], ["1-9", "0", ""]]);
    bring_rooms_home(chain, "m");
    merge(chain);
    assert_eq!([chain.state("a"), chain.state("b")], [BookingState::Expired; 2]);
    assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["", "", ""], ["0-9", "", ""]]);
}

#[test]
fn a_held_replacement_lapses_with_its_original_and_not_before() {
    let mut world = World::stocked();
    let lapses_at = hold(&mut world, "a", &[0, 1], 500) + LAPSE_WAIT_MS;
    world.send(change("b", &[1, 2], "a", 9_000));
    let chain = world.main();
    solo_at(chain, HOTEL, lapses_at - 1);
    assert_eq!((&*chain.pool(HOTEL, "room")[1], chain.state("b")), ("0-2", BookingState::Held));
    solo_at(chain, HOTEL, lapses_at);
    assert_eq!(bring_rooms_home(chain, "m"), [Vec::from_iter(0..10)]);
    merge(chain);
    assert_eq!([chain.state("a"), chain.state("b")], [BookingState::Expired; 2]);
    assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["", "", ""], ["0-9", "", ""]]);
}

#[test]
fn a_lapse_outlives_a_merges_child_that_is_voided() {
    for child_on in [HOTEL, RAIL] {
        let mut world = World::stocked();
        let lapses_at = hold(&mut world, "a", &[0], 500) + LAPSE_WAIT_MS;
        let chain = world.main();
        solo_at(chain, HOTEL, lapses_at);
        bring_rooms_home(chain, "m");
        chain.commit(vec![]);
        split(chain, child_on, &[]);
        chain.solo(HOTEL, vec![]);
        merge(chain);
        assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["", "", ""], ["0-9", "", ""]]);
        assert_eq!(world.send(amend("confirm", "y", "a")).reason, Some(Reason::Expired));
    }
}

#[test]
fn an_overdue_hold_reads_as_pending_by_the_readers_clock() {
    let mut world = World::stocked();
    world.send(stay("a", &[0, 1]));
    let deadline = world.send(change("b", &[1, 2], "a", 500)).expires_ms.unwrap();
    let later = hold(&mut world, "c", &[5], 5_000);
    let chain = world.main();
    let state = |chain: &Chain, now_ms| chain.app.read_booking_at(ACCOUNT, "b", now_ms).state;
    assert_eq!([state(chain, deadline - 1), state(chain, deadline)], [BookingState::Held, BookingState::Pending]);
    let rooms = |chain: &Chain, now_ms| {
        let pool = chain.app.read_pool(View::Decided.at(now_ms), HOTEL, "room");
        [pool.booked, pool.pending].map(String::from)
    };
    assert_eq!(rooms(chain, deadline - 1), ["0-2,5", ""]);

    // A block that nobody has decided yet changes nothing for a reader.
    chain.time_ms = deadline;
    let expiry = chain.joint(vec![]);
    assert_eq!(rooms(chain, deadline + 1_000), ["0-1,5", "2"]);
    assert_eq!(rooms(chain, later + 1_000), ["0-1", "2,5"]);
    chain.decide(&[HOTEL, RAIL], expiry);
    assert_eq!(rooms(chain, deadline + 1_000), ["0-1,5", ""]);
    assert_eq!(state(chain, deadline), BookingState::Expired);
}

/// 22,000 holds of two pools, more than two blocks end, have lapsed at the hotel, whose clocks are fast.
pub fn let_a_backlog_lapse(world: &mut World) {
    world.stock("hotel", "room", "10-29999", "hotel+rail");
    world.stock("rail", "seat", "10-29999", "hotel+rail");
    let chain = world.main();
    for batch in 0..22 {
        let holds: Vec<_> = (0..1_000).map(|n| with(trip(&format!("{batch}-{n}"), 1), "hold_ms", 60_000)).collect();
        chain.commit(vec![chain.batch(&holds)]);
    }
    let late = chain.time_ms + 60_000 + LAPSE_WAIT_MS;
    (0..3).for_each(|_| solo_at(chain, HOTEL, late));
    assert_eq!([&chain.pool(HOTEL, "room")[0], &chain.pool(RAIL, "seat")[0]], ["0-29999", "22000-29999"]);
}

#[test]
fn a_backlog_of_lapsed_holds_ends_in_steps_before_any_command_runs() {
    for (rules, free, reason) in
        [(Rules::V2, "0-29999", Reason::Expired), (Rules::V3, "0-19999,22000-29999", Reason::Busy)]
    {
        let mut world = World::stocked_under(rules);
        let_a_backlog_lapse(&mut world);
        let chain = world.main();
        merge(chain);
        let confirmation = chain.batch(&[amend("confirm", "y", "21-999")]);
        let block = chain.commit(vec![confirmation]);
        assert_eq!(chain.app.receipts(&block).unwrap().receipt(0, 0).unwrap().leaf.verdict.reason, Some(reason));
        assert_eq!(chain.pool(RAIL, "seat")[0], free);
        assert_eq!(chain.state("21-999"), BookingState::Expired);
        assert_eq!(chain.app.due_ms() == Some(0), rules == Rules::V3);

        assert_eq!(world.send(amend("confirm", "y", "21-999")).reason, Some(Reason::Expired));
        let chain = world.main();
        assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["0-29999", "", ""]; 2]);
        assert!(chain.app.due_ms().is_none_or(|due_ms| due_ms > chain.time_ms));
    }
}

#[test]
fn lapsed_holds_end_although_an_outage_voids_the_block_that_ended_the_last() {
    let mut world = World::stocked();
    let_a_backlog_lapse(&mut world);
    let chain = world.main();
    merge(chain);
    chain.commit(vec![]);
    split(chain, HOTEL, &[]);
    chain.solo(RAIL, vec![]);
    merge(chain);
    while chain.app.due_ms() == Some(0) {
        chain.commit(vec![]);
    }
    assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["0-29999", "", ""]; 2]);
    assert_eq!(world.send(amend("confirm", "y", "21-999")).reason, Some(Reason::Expired));
}
