use chimera_ops::*;
use chimera_types::{Application, Rules};

use crate::harness::*;

#[test]
fn a_chain_never_goes_back_to_older_rules() {
    let mut world = World::stocked_under(Rules::V1);
    let chain = world.main();
    chain.rules = Rules::V2;
    chain.solo(HOTEL, vec![]);
    chain.rules = Rules::V1;
    chain.solo(RAIL, vec![]);
    assert!(chain.try_extend(&[HOTEL], vec![]).is_err());
    assert!(chain.try_extend(&[HOTEL, RAIL], vec![]).is_err());
    chain.rules = Rules::V2;
    chain.commit(vec![]);
}

#[test]
fn the_old_rules_take_no_snapshot_and_the_first_joint_block_under_the_new_ones_does() {
    let mut world = World::new(1);
    world.set_rules(Rules::V1);
    world.stock("hotel", "room", "0-9", "hotel+rail");
    assert!(world.chains.iter().all(|chain| chain.snapshots.is_empty()));

    let mut world = World::stocked_under(Rules::V1);
    world.send(trip("a", 2));
    let chain = world.main();
    chain.rules = Rules::V2;
    let (first, _) = (chain.commit(vec![]), chain.commit(vec![]));
    assert_eq!(chain.snapshots.keys().collect::<Vec<_>>(), [&first]);
    let mut restored = inventory(chain.id, 2, u64::MAX);
    restored.restore(&chain.blocks[&first].header, &mut chain.snapshots[&first].iter().cloned()).unwrap();
    assert_eq!(restored.read_booking(ACCOUNT, "a").state, BookingState::Booked);
}

#[test]
fn a_move_that_left_under_the_old_rules_arrives_under_the_new_ones() {
    let mut world = World::stocked_under(Rules::V1);
    world.order(move_rooms("m", 2, "hotel+rail", "hotel"));
    world.set_rules(Rules::V2);
    world.carry();
    assert_eq!(world.chain("hotel").pool(HOTEL, "room")[0], "0-1");
}
