//! Which blocks a read counts: no view, token or clock shows half of a bundle.

use chimera_inventory::{Audience, LAPSE_WAIT_MS, Moment, View};
use chimera_ops::*;
use chimera_types::{LedgerId, Rules};
use serde_json::json;

use crate::harness::*;
use crate::lapsing::{merge, solo_at};
use crate::merging::split;
use crate::replacing::{change, stay};

/// The booked and the pending rooms, and then the seats.
fn legs(chain: &Chain, at: impl Into<Moment> + Copy) -> [[String; 2]; 2] {
    let pools = [(HOTEL, "room"), (RAIL, "seat")].map(|(ledger, pool)| chain.app.read_pool(at, ledger, pool));
    pools.map(|pool| [pool.booked, pool.pending].map(String::from))
}

fn place(chain: &Chain, ledger: Option<LedgerId>, height: u64) -> Place {
    Place::new(chain.id, ledger, height)
}

#[test]
fn a_block_with_overlap_assurance_counts_on_the_side_that_has_not_decided_it() {
    let mut world = World::stocked();
    let chain = world.main();
    let block = split(chain, HOTEL, &[trip("a", 2)]);
    let view = chain.app.view_for(Some(RAIL), Some(Some(block)), &[]);
    assert_eq!(legs(chain, view), [["0-1", ""]; 2]);
    assert_eq!(chain.app.read_account_in(view, RAIL, ACCOUNT).unwrap().units, 2);

    let own_token = place(chain, None, chain.height(&block));
    for side in [None, Some(HOTEL), Some(RAIL)] {
        assert!(chain.app.includes(view, side, &own_token) && !chain.app.includes(View::Decided, side, &own_token));
    }

    // A rival hides the block's effects on rail, which are then only known to be there.
    let before = chain.blocks[&block].header.draft.links[0].parent;
    chain.tips.insert(HOTEL, before);
    chain.joint(vec![chain.batch(&[trip("rival", 5)])]);
    assert_eq!(legs(chain, view), [["0-1", ""], ["", "0-1"]]);
    assert!(!chain.app.includes(view, Some(RAIL), &own_token));
}

#[test]
fn the_token_of_an_overlap_read_keeps_a_replica_without_the_proof_from_showing_a_leg_free() {
    let mut world = World::stocked();
    let chain = world.main();
    let block = split(chain, HOTEL, &[trip("a", 2)]);
    let after = chain.app.partners_places(View::Assured(block), None, &[]);
    assert_eq!(after[..], [place(chain, Some(HOTEL), chain.height(&block))]);
    for assured in [None, Some(None)] {
        let view = chain.app.view_for(Some(RAIL), assured, &after);
        assert_eq!(legs(chain, view), [["", "0-1"]; 2]);
        assert_eq!(chain.app.partners_places(view, Some(RAIL), &after), after);
    }
    chain.solo(RAIL, vec![]);
    assert_eq!(legs(chain, View::Shared)[1], ["", ""], "rail can no longer decide it");
}

#[test]
fn a_hold_that_has_lapsed_on_one_side_is_booked_on_none_whatever_the_clock_says() {
    let mut world = World::stocked();
    let lapses_at = world.send(with(stay("a", &[0]), "hold_ms", 600_000)).expires_ms.unwrap() + LAPSE_WAIT_MS;
    let chain = world.main();
    let view = View::Decided.at(chain.time_ms);
    assert_eq!(legs(chain, View::Decided.doubting_holds()), [["", "0"]; 2]);
    assert_eq!(legs(chain, view), [["0", ""]; 2]);
    solo_at(chain, RAIL, lapses_at);
    assert_eq!(legs(chain, view), [["", "0"], ["", ""]]);
    let lapse = place(chain, Some(RAIL), chain.app.height(Some(RAIL)));
    assert_eq!(chain.app.partners_places(View::Decided, None, &[])[..], [lapse]);

    // The merge has an earlier time, and changes nothing. Once its child has ended the hold, rail's clocks don't matter.
    chain.commit(vec![]);
    assert_eq!(legs(chain, view), [["", "0"], ["", ""]]);
    chain.commit(vec![]);
    chain.commit(vec![chain.batch(&[with(stay("b", &[1]), "hold_ms", 60_000)])]);
    assert_eq!(legs(chain, view), [["1", ""], ["0", ""]]);
}

#[test]
fn holds_are_overdue_as_of_the_block_that_a_read_counts() {
    let mut world = World::stocked();
    let late = world.send(with(stay("a", &[0]), "hold_ms", 5_000)).expires_ms.unwrap() + 60_000;
    let chain = world.main();
    let block = split(chain, HOTEL, &[amend("confirm", "y", "a"), with(stay("b", &[1]), "hold_ms", 5_000)]);
    assert_eq!(legs(chain, View::Assured(block).at(late)), [["0", "1"]; 2]);
    assert_eq!(legs(chain, View::Committed.at(late)), [["", "0"]; 2]);
}

#[test]
fn a_held_replacement_ends_with_its_original_while_a_partner_is_dark() {
    for (rules, rooms) in [(Rules::V2, ["", "1"]), (Rules::V3, ["", ""])] {
        let mut world = World::stocked_under(rules);
        let deadline = world.send(with(stay("old", &[0]), "hold_ms", 5_000)).expires_ms.unwrap();
        world.send(change("new", &[1], "old", 3_600_000));
        let chain = world.main();
        assert_eq!(chain.app.read_booking_at(ACCOUNT, "new", deadline).state, BookingState::Pending);
        assert_eq!(legs(chain, deadline + 1_000), [["", "0-1"], ["", "0"]]);
        solo_at(chain, HOTEL, deadline + LAPSE_WAIT_MS);
        assert_eq!(chain.state("new"), BookingState::Expired);
        assert_eq!(legs(chain, deadline), [rooms, ["", "0"]]);
        merge(chain);
        assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["0-9", "", ""]; 2]);
    }
}

#[test]
fn one_ledgers_word_leaves_out_no_booking_that_may_be_committed() {
    let mut world = World::stocked();
    world.send(trip("old", 1));
    let chain = world.main();
    split(chain, RAIL, &[trip("a", 1), trip("refused", 11)]);
    let listed = |chain: &Chain| -> Vec<_> {
        let page = chain.app.list_bookings((RAIL, &["seat".into()], None), 0, 10, View::Shared);
        page.bookings.into_iter().map(|listed| (listed.booking, listed.details.state)).collect()
    };
    let lacks = |chain: &Chain| {
        [Audience::Account(ACCOUNT), Audience::Ledger(RAIL), Audience::Account("rival")]
            .map(|audience| chain.app.has_unjudged_changes(View::Shared, audience))
    };
    assert_eq!(listed(chain), [("old".into(), BookingState::Booked), ("a".into(), BookingState::Pending)]);
    assert_eq!(lacks(chain), [true, true, false]);
    chain.solo(HOTEL, vec![]);
    assert_eq!((listed(chain).len(), lacks(chain)), (1, [false; 3]), "the hotel has left the block behind");
}

#[test]
fn a_booking_that_may_be_voided_is_not_revoked_yet() {
    let revoke = json!({"op": "revoke", "key": "v", "ledger": "hotel", "partition": "hotel+rail", "account": ACCOUNT,
        "booking": "a", "reason": "fraud"});
    for (rules, put_off) in [(Rules::V2, None), (Rules::V3, Some(Reason::Unsettled))] {
        let mut world = World::stocked_under(rules);
        let chain = world.main();
        let block = split(chain, HOTEL, &[trip("a", 1), revoke.clone()]);
        assert_eq!(chain.app.receipts(&block).unwrap().put_off(1, 0), put_off);
        chain.solo(RAIL, vec![]);
        merge(chain);
        world.send(trip("a", 1));
        assert_eq!(world.send(revoke.clone()).status, Status::Committed);
        assert_eq!(world.main().state("a") == BookingState::Revoked, put_off.is_some());
    }
}

#[test]
fn a_validator_shows_an_operator_that_a_booking_was_refused() {
    let mut world = World::stocked();
    world.send(trip("a", 11));
    let chain = world.main();
    let states = [chain.state("a"), chain.app.read_legs(HOTEL, ACCOUNT, "a", 0).state];
    assert_eq!(states, [BookingState::Refused; 2]);
}

#[test]
fn a_search_by_prefix_finds_the_new_pools_of_a_block_with_overlap_assurance() {
    let mut world = World::stocked();
    let pools = ["sleeper", "berth", "saloon"];
    world.order(
        json!({"op": "stock", "key": "s", "ledger": "rail", "pools": pools, "units": "0-1", "partition": "hotel+rail"}),
    );
    let imports = world.imports(RAIL, "rail", "hotel+rail");
    let chain = world.main();
    let block = chain.joint(imports);
    chain.decide(&[HOTEL], block);
    let found = |view: View| {
        let search = json!({"op": "search", "partition": "hotel+rail", "ledger": "rail", "prefix": "s", "limit": 1});
        let (Operation::Search(mut search), mut names) = (operation(search), Vec::new()) else { unreachable!() };
        loop {
            let page = chain.app.search(view, RAIL, &search);
            names.extend(page.pools.into_iter().map(|pool| pool.pool));
            let Some(next) = page.next else { return names };
            search.cursor = Some(next);
        }
    };
    assert_eq!(found(View::Assured(block)), ["saloon", "seat", "sleeper"]);
    assert_eq!(found(View::Decided), ["seat"]);
}

#[test]
fn an_account_is_read_at_one_height_with_overlap() {
    let mut world = World::stocked();
    world.order(json!({"op": "limit_account", "key": "l", "ledger": "rail", "account": ACCOUNT, "max_units": 3}));
    let mut entries = world.imports(RAIL, "rail", "hotel+rail");
    let chain = world.main();
    entries.push(chain.batch(&[trip("a", 2)]));
    let block = chain.joint(entries);
    chain.decide(&[HOTEL], block);
    let read = |view| chain.app.read_account_in(view, RAIL, ACCOUNT).map(|account| (account.units, account.max_units));
    assert_eq!([read(View::Decided), read(View::Assured(block))], [Some((0, None)), Some((2, Some(3)))]);
}
