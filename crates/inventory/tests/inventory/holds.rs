use chimera_ops::*;
use chimera_types::{Application, Rules};

use crate::harness::*;
use crate::replacing::stay;

#[test]
fn a_hold_expires_in_the_first_joint_block_at_or_after_its_deadline() {
    let mut world = World::stocked();
    let deadline = world.send(with(trip("a", 2), "hold_ms", 500)).expires_ms.unwrap();
    let chain = world.main();
    assert_eq!((deadline, chain.app.due_ms()), (chain.time_ms + 500, Some(deadline)));
    chain.time_ms = deadline - 2;
    chain.commit(vec![]);
    assert_eq!(chain.app.read_booking(ACCOUNT, "a").expires_ms, Some(deadline));
    chain.commit(vec![]);
    assert_eq!((chain.state("a"), chain.app.due_ms()), (BookingState::Expired, None));
    assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["0-9", "", ""]; 2]);

    world.send(trip("b", 2));
    assert_eq!(world.send(amend("confirm", "y", "a")).reason, Some(Reason::Expired));
    assert_eq!(world.send(amend("cancel", "n", "a")).effect, Some(Effect::AlreadyExpired));
    assert_eq!(world.main().pool(HOTEL, "room"), ["2-9", "0-1", ""]);
}

#[test]
fn a_hold_that_was_confirmed_or_cancelled_never_expires() {
    let mut world = World::stocked();
    world.send(with(trip("kept", 2), "hold_ms", 500));
    world.send(with(trip("dropped", 2), "hold_ms", 500));
    assert_eq!(world.send(amend("confirm", "y1", "kept")).effect, Some(Effect::Confirmed));
    assert_eq!(world.send(amend("confirm", "y2", "kept")).effect, Some(Effect::AlreadyConfirmed));
    assert_eq!(world.send(amend("cancel", "n", "dropped")).effect, Some(Effect::Released));
    assert_eq!(world.send(amend("confirm", "y3", "dropped")).reason, Some(Reason::Cancelled));
    assert_eq!(world.send(amend("confirm", "y4", "none")).reason, Some(Reason::UnknownBooking));
    world.send(trip("next", 2));
    let chain = world.main();
    chain.time_ms += 1_000;
    chain.commit(vec![]);
    assert_eq!((chain.state("kept"), chain.app.due_ms()), (BookingState::Booked, None));
    assert_eq!(chain.pool(HOTEL, "room"), ["4-9", "0-3", ""]);
    assert_eq!(world.send(amend("cancel", "later", "kept")).effect, Some(Effect::Released));
}

#[test]
fn a_backlog_of_expiries_is_spread_over_blocks_and_lets_no_late_confirmation_through() {
    let mut world = World::stocked();
    world.stock("hotel", "room", "10-19999", "hotel+rail");
    world.stock("rail", "seat", "10-19999", "hotel+rail");
    let chain = world.main();
    for batch in 0..12 {
        let holds: Vec<_> = (0..1_000).map(|n| with(trip(&format!("{batch}-{n}"), 1), "hold_ms", 500)).collect();
        chain.commit(vec![chain.batch(&holds)]);
    }
    chain.time_ms += 1_000;
    assert_eq!(world.order(amend("confirm", "y", "11-999")).reason, Some(Reason::Expired));
    let chain = world.main();
    assert_eq!(chain.pool(HOTEL, "room")[1], "10000-11998");
    assert!(chain.app.due_ms().unwrap() < chain.time_ms);
    chain.commit(vec![]);
    assert_eq!(chain.pool(HOTEL, "room"), ["0-19999", "", ""]);
}

#[test]
fn no_booking_is_refused_for_a_unit_that_only_a_backlog_of_expiries_keeps() {
    for (rules, first) in [(Rules::V1, Reason::UnitUnavailable), (Rules::V2, Reason::Busy)] {
        let mut world = World::stocked_under(rules);
        world.stock("hotel", "room", "10-10000", "hotel+rail");
        world.stock("rail", "seat", "10-10000", "hotel+rail");
        let chain = world.main();
        for keys in Vec::from_iter(0..=10_000).chunks(1_000) {
            let holds: Vec<_> = keys.iter().map(|n| with(trip(&n.to_string(), 1), "hold_ms", 500)).collect();
            chain.commit(vec![chain.batch(&holds)]);
        }
        chain.time_ms += 1_000;
        let block = chain.commit(vec![chain.batch(&[stay("last", &[10_000]), trip("any", 1)])]);
        let reason = |index| chain.app.receipts(&block).unwrap().receipt(0, index).unwrap().leaf.verdict.reason;
        assert_eq!([reason(0), reason(1)], [Some(first), None]);
        assert_eq!(world.send(stay("last", &[10_000])).status == Status::Committed, rules == Rules::V2);
    }
}
