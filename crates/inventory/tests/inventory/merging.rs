use chimera_inventory::View;
use chimera_ops::*;
use chimera_types::{Application, Hash, LedgerId, Rejection};
use serde_json::{Value, json};

use crate::harness::*;

/// A joint block that only `ledger` decides and keeps.
pub fn split(chain: &mut Chain, ledger: LedgerId, ops: &[Value]) -> Hash {
    let mut tips = chain.tips.clone();
    let block = chain.joint(ops.iter().map(|op| chain.batch(std::slice::from_ref(op))).collect());
    chain.decide(&[ledger], block);
    tips.insert(ledger, block);
    chain.tips = tips;
    block
}

#[test]
fn a_block_that_one_ledger_lacks_is_pending_and_then_void_but_own_business_stands() {
    let mut world = World::stocked();
    world.send(trip("old", 2));
    let chain = world.main();
    let (stale, home) = (chain.batch(&[trip("a", 3)]), move_rooms("m", 2, "hotel+rail", "hotel"));
    let block = split(chain, HOTEL, &[trip("a", 3), amend("cancel", "c", "old"), home.clone()]);
    let moved = chain.outcome(block, (2, 0), &home, &[HOTEL]);
    assert_eq!((units(&moved), verify(&moved, None, &chain.sets)), (vec![vec![5, 6]], Ok(())));
    let booked = chain.outcome(block, (0, 0), &trip("a", 3), &[HOTEL]);
    assert_eq!(verify(&booked, None, &chain.sets), Err(VerifyError::Assurance));

    chain.solo(RAIL, vec![]);
    assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["7-9", "", "0-4"], ["2-9", "0-1", ""]]);
    assert_eq!(chain.app.read_pool(View::Committed, HOTEL, "room").free.to_string(), "2-9");
    assert_eq!([chain.state("a"), chain.state("old")], [BookingState::Pending; 2]);

    let merge = chain.commit(vec![]);
    assert_eq!((chain.state("a"), chain.app.due_ms()), (BookingState::Pending, Some(0)));
    let child = chain.commit(vec![stale.clone()]);
    assert!(!chain.app.receipts(&child).unwrap().had_effect(0));
    assert_eq!((chain.app.era(), chain.app.admit(&stale)), (chain.height(&merge), Err(Rejection::Stale)));
    assert_eq!([chain.state("a"), chain.state("old")], [BookingState::Unknown, BookingState::Booked]);
    assert_eq!(chain.pool(HOTEL, "room"), ["2-4,7-9", "0-1", ""]);
    assert_eq!(world.send(trip("a", 1)).status, Status::Committed);
    assert_eq!(world.send(home).height, moved.height);
    assert_eq!(world.chain("hotel").pool(HOTEL, "room")[0], "5-6");
}

#[test]
fn a_reader_who_counts_a_merges_child_sees_nothing_of_what_it_voids() {
    let mut world = World::stocked();
    let chain = world.main();
    split(chain, HOTEL, &[trip("void", 3)]);
    chain.solo(RAIL, vec![]);
    chain.commit(vec![]);
    let child = chain.joint(vec![]);
    chain.decide(&[RAIL], child);
    let rooms = chain.app.read_pool(View::Assured(child), HOTEL, "room");
    assert_eq!([rooms.free, rooms.booked, rooms.pending].map(|units| units.to_string()), ["0-9", "", ""]);
    assert_eq!(chain.app.read_booking_at(ACCOUNT, "void", View::Assured(child)).state, BookingState::Unknown);
}

#[test]
fn a_rival_block_doesnt_hide_one_that_a_ledger_has_decided() {
    let mut world = World::stocked();
    let chain = world.main();
    let before = chain.tips.clone();
    let block = split(chain, HOTEL, &[trip("a", 3)]);
    chain.tips = before;
    chain.joint(vec![chain.batch(&[trip("rival", 1)])]);
    assert_eq!(chain.app.read_booking_at(ACCOUNT, "a", View::Assured(block)).state, BookingState::Booked);
}

#[test]
fn a_block_is_not_counted_while_a_rival_hides_the_names_of_its_new_pools() {
    let mut world = World::stocked();
    let stock = json!({"op": "stock", "key": "s", "ledger": "rail", "pool": "berth", "units": "0-9", "partition": "hotel+rail"});
    world.order(stock);
    let imports = world.imports(RAIL, "rail", "hotel+rail");
    let chain = world.main();
    let before = chain.tips.clone();
    let block = chain.joint(imports);
    chain.decide(&[HOTEL], block);
    assert!(chain.app.assured_height(&block).is_some());
    chain.tips = before;
    chain.joint(vec![chain.batch(&[trip("rival", 1)])]);
    assert_eq!(chain.app.assured_height(&block), None);
}

#[test]
fn blocks_that_every_side_has_survive_a_merge_though_none_settled_them() {
    let mut world = World::stocked();
    let chain = world.main();
    let block = chain.joint(vec![chain.batch(&[trip("a", 3)])]);
    chain.decide(&[HOTEL, RAIL], block);
    chain.solo(HOTEL, vec![]);
    chain.solo(RAIL, vec![]);
    chain.commit(vec![]);
    chain.commit(vec![]);
    assert_eq!((chain.state("a"), &*chain.pool(RAIL, "seat")[1]), (BookingState::Booked, "0-2"));
}

#[test]
fn a_side_that_lacks_a_merges_child_voids_at_the_next_merge() {
    for hotel_has_child in [true, false] {
        let mut world = World::stocked();
        let chain = world.main();
        split(chain, RAIL, &[trip("a", 3)]);
        chain.solo(HOTEL, vec![]);
        chain.commit(vec![]);
        if hotel_has_child {
            split(chain, HOTEL, &[]);
        }
        chain.solo(RAIL, vec![]);
        assert_eq!(chain.pool(RAIL, "seat"), ["3-9", "", "0-2"]);
        chain.commit(vec![]);
        chain.commit(vec![]);
        assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["0-9", "", ""]; 2]);
        assert_eq!(chain.state("a"), BookingState::Unknown);
    }
}

#[test]
fn a_settled_height_inherited_through_a_merge_does_not_settle_a_void_block() {
    let mut world = World::stocked();
    let chain = world.main();
    split(chain, RAIL, &[trip("a", 3)]);
    chain.commit(vec![]);
    split(chain, HOTEL, &[]);
    chain.commit(vec![]);
    chain.solo(RAIL, vec![]);
    assert_eq!(chain.pool(RAIL, "seat"), ["3-9", "", "0-2"]);
    chain.commit(vec![]);
    chain.commit(vec![]);
    assert_eq!(chain.pool(RAIL, "seat"), ["0-9", "", ""]);
}

#[test]
fn a_merge_is_invalid_if_a_side_lacks_what_another_has_settled() {
    let mut world = World::stocked();
    let chain = world.main();
    let block = split(chain, HOTEL, &[trip("a", 3)]);
    chain.settled = chain.height(&block);
    chain.solo(HOTEL, vec![]);
    assert!(chain.try_extend(&[HOTEL, RAIL], vec![]).is_err());
}

#[test]
fn a_solo_block_holds_only_its_own_ledgers_business_and_a_bad_block_changes_nothing() {
    let mut world = World::stocked();
    let chain = world.main();
    let (own, bundle) = (chain.batch(&[move_rooms("m", 2, "hotel+rail", "hotel")]), chain.batch(&[trip("a", 1)]));
    assert!(chain.try_extend(&[HOTEL], vec![own.clone(), bundle]).is_err());
    assert!(chain.try_extend(&[RAIL], vec![own]).is_err());
    assert_eq!(units(&world.send(move_rooms("m", 3, "hotel+rail", "hotel"))), [[0, 1, 2]]);
}
