//! A ledger beyond its fault bound can sign any list of bookings to restore. Its partner's validators execute that too.

use chimera_inventory::{Page, Repair};
use chimera_ops::BookingState::{self, *};
use chimera_ops::{Status, Units};
use chimera_types::*;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::select;
use serde_json::json;

use crate::harness::*;
use crate::keeping::rebook;
use crate::privacy::{Gateway, acme};
use crate::pulling::{any_rooms, pull, send, set_rules};
use crate::revoking_legs::by_leg;

const KEYS: [&str; 5] = ["plain", "hold", "by leg", "changing", "change"];

/// Whether it was confirmed, the legs that it has released, whether those were revoked, and its end with its replacer.
type Fate = (bool, u8, bool, Option<(BookingState, Option<&'static str>)>);
/// The units that are taken, elsewhere, closed and overruled.
type PoolWork = (&'static str, [Vec<u16>; 4]);

fn fate() -> impl Strategy<Value = Fate> {
    let end = (select(&[Cancelled, Expired, Replaced, Revoked, Booked][..]), option::of(select(&KEYS[..])));
    (any::<bool>(), select(&[0, 0, 1, 2, 3, 255][..]), any::<bool>(), option::of(end))
}

fn pool_work() -> impl Strategy<Value = PoolWork> {
    (select(&["seat", "room", "new", ""][..]), prop::array::uniform4(vec(0..12u16, 0..6)))
}

fn story(key: &str, time_ms: u64, (is_confirmed, released, is_revoked, end): Fate) -> Vec<u8> {
    let why = is_revoked.then_some((RAIL, "strike"));
    let revoked = Vec::from_iter(why.map(|why| (released, why)));
    let end = end.map(|(state, replacer)| (state, why, replacer));
    encode(&((false, time_ms, 0u8, ACCOUNT, key), None::<u8>, (is_confirmed, released, revoked, end)))
}

/// Rail recovers, always under the same plan.
fn announce(chain: &mut Chain, first_page: Hash) {
    let mut repair = Repair::default();
    repair.amends.first_page = Some(first_page);
    chain.recover(RAIL, Hash::ZERO, repair);
}

fn restore(chain: &mut Chain, pools: Vec<PoolWork>, stories: Vec<u8>) {
    let pools = Vec::from_iter(pools.into_iter().map(|(name, lists)| (name, lists.map(Units::from_iter))));
    let page: Page = borsh::from_slice(&encode(&(RAIL, pools, stories, None::<Hash>))).unwrap();
    announce(chain, page.hash());
    chain.solo(RAIL, vec![page.entry()]);
    for _ in 0..6 {
        let block = chain.commit(Vec::new());
        if let Some(pieces) = chain.snapshots.get(&block) {
            inventory(chain.id, 2, 1).restore(&chain.blocks[&block].header, &mut pieces.iter().cloned()).unwrap();
        }
    }
}

#[test]
fn a_unit_that_a_base_chain_withdraws_in_the_end_can_be_restocked() {
    let mut world = World::new(u64::MAX);
    world.stock("rail", "seat", "0-3", "rail");
    restore(world.chain("rail"), vec![("seat", [vec![], vec![], vec![], vec![1]])], Vec::new());
    assert_eq!(world.stock("rail", "seat", "1-1", "rail").reason, None);
}

#[test]
fn a_ledger_that_withholds_its_pages_keeps_no_idle_units_of_its_partner_from_going_home() {
    let mut world = World::new(u64::MAX);
    world.stock("hotel", "room", "0-3", "hotel");
    set_rules(&mut world, &["room"], json!({"shared": true}));
    let now_ms = world.chain("hotel").time_ms;
    assert_eq!(send(&mut world, "hotel", pull("all", "hotel+rail", now_ms, any_rooms(4))), None);
    let chain = world.main();
    announce(chain, Hash::ZERO);
    chain.commit(Vec::new());
    while let Some(due_ms) = chain.app.due_ms() {
        chain.time_ms = chain.time_ms.max(due_ms);
        let block = chain.commit(Vec::new());
        assert!(chain.height(&block) < 20);
    }
    world.carry();
    assert_eq!(world.chain("hotel").pool(HOTEL, "room")[0], "0-3");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..ProptestConfig::default() })]

    #[test]
    fn no_list_stops_the_partner_or_leaves_its_units_with_other_bookings(
        lists in vec((vec(pool_work(), 0..3), vec((0..KEYS.len(), fate()), 0..5)), 1..4),
    ) {
        let mut world = World::new(1);
        world.stock("hotel", "room", "0-9", "hotel+rail");
        world.stock("rail", "seat", "0-99", "hotel+rail");
        let held = |op| with(op, "hold_ms", 60_000);
        let change = held(rebook("change", "changing", json!({}), 9));
        let ops = [trip("plain", 1), held(trip("hold", 1)), by_leg("by leg"), by_leg("changing"), change];
        let made = ops.map(|op| world.send(op));
        prop_assert!(made.iter().all(|outcome| outcome.status == Status::Committed));

        for (pools, fates) in lists {
            let stories = fates.into_iter().flat_map(|(at, fate)| story(KEYS[at], made[at].time_ms.unwrap(), fate));
            restore(world.main(), pools, stories.collect());
        }

        let chain = world.main();
        let mut gateway = Gateway::of("hotel+rail", &[acme()]);
        gateway.restore(chain, 0);
        let bookings = KEYS.map(|key| chain.app.read_booking(ACCOUNT, key));
        prop_assert_eq!(&KEYS.map(|key| gateway.app.read_booking(ACCOUNT, key)), &bookings);
        let holds = bookings.into_iter().flat_map(|booking| booking.holds).filter(|hold| hold.ledger == "hotel");
        let rooms = String::from(Units::from_iter(holds.flat_map(|hold| hold.units)));
        prop_assert_eq!(&chain.pool(HOTEL, "room")[1], &rooms);
        prop_assert_eq!(world.send(trip("later", 1)).status, Status::Committed);
    }
}
