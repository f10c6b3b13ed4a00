//! Legs that name the same pool.

use std::collections::BTreeSet;

use chimera_ops::wire::{Body, PoolRef};
use chimera_ops::*;
use chimera_types::Rules;
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::harness::*;

const POOLS: [&str; 3] = ["a", "b", "c"];
const UNITS: u16 = 4;

fn booking(key: &str, legs: &[Value]) -> Value {
    let legs: Vec<_> = legs.iter().map(|options| json!({"ledger": "hotel", "any_of": options})).collect();
    json!({"op": "book", "key": key, "legs": legs})
}

fn world_with(stock: &[(&str, &str)], rules: Rules) -> World {
    let mut world = World::new(u64::MAX);
    world.set_rules(rules);
    stock.iter().for_each(|(pool, units)| drop(world.stock("hotel", pool, units, "hotel")));
    world
}

fn one(pool: &str) -> Value {
    json!({"pools": [pool], "count": 1})
}

#[test]
fn an_earlier_leg_gives_way_to_a_later_one_except_in_a_block_of_0_1_0() {
    let legs = [json!([one("a"), one("b")]), json!([one("a")])];
    let [old, new] =
        [Rules::V1, Rules::V2].map(|rules| world_with(&[("a", "0"), ("b", "0")], rules).send(booking("k", &legs)));
    assert_eq!((old.reason, old.leg), (Some(Reason::SoldOut), Some(1)));
    assert_eq!(new.holds.iter().map(|hold| (hold.leg, &*hold.pool)).collect::<Vec<_>>(), [(0, "b"), (1, "a")]);
}

#[test]
fn a_search_that_runs_out_of_work_says_so_and_takes_nothing() {
    let pools: Vec<_> = (0..7).map(|n| format!("p{n}")).collect();
    let mut world = world_with(&pools.iter().map(|pool| (&pool[..], "0")).collect::<Vec<_>>(), Rules::V2);
    let any = Value::from_iter(pools.iter().map(|pool| one(pool)));
    assert_eq!(world.send(booking("eight of seven", &vec![any.clone(); 8])).reason, Some(Reason::TooComplex));
    assert_eq!(world.send(booking("seven", &vec![any; 7])).holds.len(), 7);
}

/// Each of these pools has one unit.
fn single_rooms(count: usize) -> (World, Vec<Value>) {
    let pools = Vec::from_iter((0..count).map(|n| format!("p{n}")));
    let world = world_with(&Vec::from_iter(pools.iter().map(|pool| (&pool[..], "0"))), Rules::V3);
    (world, pools.iter().map(|pool| one(pool)).collect())
}

#[test]
fn eight_legs_with_all_their_options_get_a_true_answer() {
    let (mut world, rooms) = single_rooms(32);
    assert_eq!(world.send(booking("eight of seven", &vec![json!(rooms[..7]); 8])).reason, Some(Reason::SoldOut));
    let outcome = world.send(booking("k", &[vec![json!(rooms); 4], vec![json!(rooms[..4]); 4]].concat()));
    assert_eq!(Vec::from_iter(outcome.holds.iter().map(|hold| &*hold.pool)).join(" "), "p4 p5 p6 p7 p0 p1 p2 p3");
}

#[test]
fn large_parties_leave_the_rooms_that_later_ones_need() {
    let mut world = world_with(&[("a", "0-127"), ("b", "0-63")], Rules::V3);
    let party = |pools: &[&str]| vec![json!([{"pools": pools, "count": 16, "same_units": true}]); 4];
    let outcome = world.send(booking("k", &[party(&["a"]), party(&["a", "b"])].concat()));
    assert_eq!(
        Vec::from_iter(units(&outcome).iter().map(|own| own[0])),
        [64, 80, 96, 112, 0, 0, 16, 16, 32, 32, 48, 48]
    );
}

#[test]
fn only_a_request_beyond_the_limit_is_too_complex_and_its_work_is_bounded() {
    // No two options are alike, so nothing spares the search any combination.
    let (mut world, _) = single_rooms(7 + 8 * 32);
    let option = |leg: usize, at: usize| json!({"pools": [format!("p{}", at % 7), format!("p{}", 7 + 32 * leg + at)], "count": 1});
    let legs = Vec::from_iter((0..8).map(|leg| (0..32).map(|at| option(leg, at)).collect()));
    assert_eq!(world.send(booking("beyond", &legs)).reason, Some(Reason::TooComplex));
    assert!((40_000..50_000).contains(&world.chain("hotel").app.counted_work()));
    let legs = Vec::from_iter((0..4).map(|leg| (0..8).map(|at| option(leg, at / 3 * 7 + at % 3)).collect()));
    assert_eq!(world.send(booking("within", &legs)).reason, Some(Reason::SoldOut));
}

#[test]
fn two_large_parties_for_too_few_rooms_are_sold_out_without_trying_every_split() {
    let mut world = world_with(&[("a", "0-30"), ("b", "0-30")], Rules::V2);
    let party = json!([{"pools": ["a", "b"], "count": 16, "same_units": true}]);
    let outcome = world.send(booking("k", &[party.clone(), party]));
    assert_eq!((outcome.reason, outcome.leg), (Some(Reason::SoldOut), Some(1)));
}

/// A gateway refuses this, but an account can sign any batch, and name a pool once by number and once by digest.
#[test]
fn validators_refuse_an_option_that_lists_a_pool_twice() {
    for (rules, reason, taken) in [(Rules::V1, None, "0-31"), (Rules::V2, Some(Reason::Invalid), "")] {
        let mut world = world_with(&[("a", "0-99")], rules);
        let chain = world.chain("hotel");
        let op = operation(booking("k", &[json!([{"pools": ["a", "b"], "count": 16}])]));
        let mut command = op.compile(&NETWORK, None).unwrap();
        let Body::Book(bundle) = &mut command.body else { panic!() };
        bundle.pools[1] = PoolRef::Number(0);
        let author = Author::Account(ACCOUNT.into());
        let batch =
            BatchSigner::new(NETWORK.clone(), chain.id, author, secret(ACCOUNT_SEED).clone()).seal(0, [&command]);
        let block = chain.commit(vec![batch.0]);
        assert_eq!(chain.app.receipts(&block).unwrap().receipt(0, 0).unwrap().leaf.verdict.reason, reason);
        assert_eq!(chain.pool(HOTEL, "a")[1], taken);
    }
}

#[derive(Debug, Clone)]
enum Wish {
    Count(usize),
    Same(usize),
    Units(u8),
}

/// Each pool's units, as bits.
type Stock = [u8; POOLS.len()];
/// The positions of its pools, and what it wants of each.
type Choice = (Vec<usize>, Wish);

/// Every way to serve an option, as the units that it takes from each pool.
fn ways((pools, wish): &Choice) -> Vec<Stock> {
    let sets = |count: usize| (0..1u8 << UNITS).filter(move |set| set.count_ones() as usize == count);
    let in_all = |set: u8| std::array::from_fn(|pool| if pools.contains(&pool) { set } else { 0 });
    match *wish {
        Wish::Units(set) => vec![in_all(set)],
        Wish::Same(count) => sets(count).map(in_all).collect(),
        Wish::Count(count) => pools.iter().fold(vec![Stock::default()], |ways, &pool| {
            let with = |way: Stock| {
                sets(count).map(move |set| std::array::from_fn(|at| if at == pool { set } else { way[at] }))
            };
            ways.into_iter().flat_map(with).collect()
        }),
    }
}

fn less(free: Stock, way: Stock) -> Option<Stock> {
    free.iter()
        .zip(way)
        .all(|(free, taken)| free & taken == taken)
        .then(|| std::array::from_fn(|at| free[at] ^ way[at]))
}

fn listed(set: u8) -> Vec<u16> {
    (0..UNITS).filter(|unit| set >> unit & 1 == 1).collect()
}

fn option((pools, wish): &Choice) -> Value {
    let pools: Vec<_> = pools.iter().map(|&pool| POOLS[pool]).collect();
    match *wish {
        Wish::Count(count) => json!({"pools": pools, "count": count}),
        Wish::Same(count) => json!({"pools": pools, "count": count, "same_units": true}),
        Wish::Units(set) => json!({"pools": pools, "units": listed(set)}),
    }
}

/// What may be left of any of these stocks once a leg is served.
fn after(states: BTreeSet<Stock>, leg: impl AsRef<[Choice]>) -> BTreeSet<Stock> {
    let ways: Vec<_> = leg.as_ref().iter().flat_map(ways).collect();
    states.iter().flat_map(|&free| ways.iter().filter_map(move |&way| less(free, way))).collect()
}

fn any_choice() -> impl Strategy<Value = Choice> {
    let wish = prop_oneof![
        (1..3usize).prop_map(Wish::Count),
        (1..3usize).prop_map(Wish::Same),
        (1..5u8).prop_map(Wish::Units)
    ];
    (prop::sample::subsequence(vec![0, 1, 2], 1..3), wish)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3_000))]

    #[test]
    fn a_bundle_is_refused_only_if_no_choice_of_options_and_units_serves_it(
        stock in prop::array::uniform3(prop_oneof![1..16u8, Just(15)]),
        legs in prop::collection::vec(prop::collection::vec(any_choice(), 1..3), 2..5),
        rules in prop_oneof![Just(Rules::V2), Just(Rules::V3)],
    ) {
        let units = stock.map(|set| Units::from_iter(listed(set)).to_string());
        let mut world = world_with(&std::array::from_fn::<_, 3, _>(|at| (POOLS[at], &units[at][..])), rules);
        let outcome = world.send(booking("k", &legs.iter().map(|leg| leg.iter().map(option).collect()).collect::<Vec<_>>()));

        let is_possible = !legs.iter().fold(BTreeSet::from([stock]), after).is_empty();
        prop_assert_ne!(outcome.reason, Some(Reason::TooComplex));
        prop_assert_eq!(outcome.status == Status::Committed, is_possible);
        // If taking them in order fails, each leg has its first option that leaves the later legs a choice.
        let in_order = legs.iter().try_fold(stock, |free, leg| leg.iter().flat_map(ways).find_map(|way| less(free, way)));
        let mut states = BTreeSet::from([stock]);
        let mut first_option = |number: usize| {
            let with = |option: &Choice| after(states.clone(), [option.clone()]);
            let option = legs[number].iter().find(|own| !legs[number + 1..].iter().fold(with(own), after).is_empty()).unwrap();
            states = with(option);
            option
        };
        let mut free = stock;
        for (number, leg) in legs.iter().enumerate().filter(|_| is_possible) {
            let held = |pool| outcome.holds.iter().filter(move |hold| usize::from(hold.leg) == number && hold.pool == pool);
            let taken = POOLS.map(|pool| held(pool).flat_map(|hold| &hold.units).map(|unit| 1 << unit).sum());
            prop_assert!(leg.iter().flat_map(ways).any(|way| way == taken));
            prop_assert!(in_order.is_some() || ways(first_option(number)).contains(&taken));
            free = less(free, taken).expect("a unit is held twice, or was never there");
        }
        let left = POOLS.map(|pool| world.chain("hotel").pool(HOTEL, pool)[0].clone());
        prop_assert_eq!(left, free.map(|set| Units::from_iter(listed(set)).to_string()));
    }

    #[test]
    fn a_held_replacement_is_refused_only_if_no_choice_is_within_its_caps(
        stock in prop::array::uniform3(prop_oneof![1..16u8, Just(15)]),
        old in prop::array::uniform3(1..16u8),
        legs in prop::collection::vec(prop::collection::vec(any_choice(), 1..3), 1..4),
        room in 0..5u32,
        room_in_a in prop::option::of(0..3u32),
    ) {
        let stock: Stock = std::array::from_fn(|at| stock[at] | old[at]);
        let units = stock.map(|set| Units::from_iter(listed(set)).to_string());
        let mut world = world_with(&std::array::from_fn::<_, 3, _>(|at| (POOLS[at], &units[at][..])), Rules::V3);
        if let Some(room) = room_in_a {
            crate::pulling::set_rules(&mut world, &["a"], json!({"max_per_account": old[0].count_ones() + room}));
        }
        let own = Vec::from_iter((0..3).map(|at| json!([option(&(vec![at], Wish::Units(old[at])))])));
        prop_assert_eq!(world.send(booking("old", &own)).reason, None);
        limit(&mut world, old.iter().map(|set| set.count_ones()).sum::<u32>() + room);
        let new = booking("new", &Vec::from_iter(legs.iter().map(|leg| leg.iter().map(option).collect())));
        let outcome = world.send(held_in_place_of_old(new));

        let is_within = |left: Stock| {
            let added: [u32; 3] = std::array::from_fn(|at| (stock[at] & !left[at] & !old[at]).count_ones());
            added.iter().sum::<u32>() <= room && room_in_a.is_none_or(|room| added[0] <= room)
        };
        let possible = legs.iter().fold(BTreeSet::from([stock]), after);
        let taken = |pool| outcome.holds.iter().filter(move |hold| hold.pool == pool).flat_map(|hold| &hold.units);
        let left = less(stock, POOLS.map(|pool| taken(pool).map(|unit| 1 << unit).sum())).unwrap();
        match outcome.reason {
            None => prop_assert!(possible.contains(&left) && is_within(left)),
            Some(Reason::AccountLimit | Reason::MaxPerAccount) => prop_assert!(!possible.into_iter().any(is_within)),
            Some(_) => prop_assert!(possible.is_empty()),
        }
    }
}

fn limit(world: &mut World, max_units: u32) {
    world.send(
        json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": ACCOUNT, "max_units": max_units}),
    );
}

fn held_in_place_of_old(booking: Value) -> Value {
    with(with(booking, "replaces", "old"), "hold_ms", 60_000)
}

#[test]
fn one_ledgers_limit_has_no_say_in_a_held_replacements_units_on_another() {
    for (field, want, seat) in [("units", json!([9]), 9), ("count", json!(1), 0)] {
        let mut world = World::stocked();
        limit(&mut world, 1);
        let [room, seats] =
            [("hotel", "room"), ("rail", "seat")].map(|(ledger, pool)| json!({"ledger": ledger, "pools": [pool]}));
        let legs = [with(room.clone(), "units", vec![1]), with(seats.clone(), "units", vec![5])];
        world.send(json!({"op": "book", "key": "old", "legs": legs}));
        let new = json!({"op": "book", "key": "new", "legs": [with(room, "count", 1), with(seats, field, want)]});
        assert_eq!(units(&world.send(held_in_place_of_old(new))), [[1], [seat]]);
    }
}

#[test]
fn the_largest_party_can_hold_a_longer_stay_whatever_room_its_limit_leaves() {
    let nights = Vec::from_iter((0..31).map(|night| format!("n{night}")));
    for changed in [0, 5, 15] {
        let mut world = world_with(&Vec::from_iter(nights.iter().map(|night| (&night[..], "0-99"))), Rules::V3);
        world.send(booking("old", &[json!([{"pools": nights[..30], "units": Vec::from_iter(50..66)}])]));
        limit(&mut world, 31 * 16 + 30 * u32::from(changed));
        let new = booking("new", &[json!([{"pools": nights, "count": 16, "same_units": true}])]);
        let rooms = Vec::from_iter((0..changed).chain(50..66 - changed));
        assert_eq!(units(&world.send(held_in_place_of_old(new))), vec![rooms; 31]);
    }
}

/// The account holds the booking `old`, of one unit, and may hold so many more. Each of the pools `p0` on has 100 units.
fn with_room_for(room: u32, pools: usize) -> World {
    let pools = Vec::from_iter((0..pools).map(|n| format!("p{n}")).chain(["old".into()]));
    let mut world = world_with(&Vec::from_iter(pools.iter().map(|pool| (&pool[..], "0-99"))), Rules::V3);
    world.send(booking("old", &[json!([one("old")])]));
    limit(&mut world, 1 + room);
    world
}

fn some(pool: usize, count: usize) -> Value {
    json!({"pools": [format!("p{pool}")], "count": count})
}

#[test]
fn a_limit_multiplies_no_options_of_legs() {
    // With a stride of 0 all legs name the same pools.
    for (stride, is_held) in [(5, false), (5, true), (0, false)] {
        for (room, reason) in [(7, Some(Reason::AccountLimit)), (8, None)] {
            let mut world = with_room_for(room, 40);
            let option = |leg: usize, at: usize| some(stride * leg + at, if leg + at == 0 { 2 } else { 1 });
            let options = if stride == 0 { 32 } else { stride };
            let legs = Vec::from_iter((0..8).map(|leg| (0..options).map(|at| option(leg, at)).collect()));
            let tour = booking("tour", &legs);
            assert_eq!(world.send(if is_held { held_in_place_of_old(tour) } else { tour }).reason, reason);
            assert!(world.chain("hotel").app.counted_work() < 5_000);
        }
    }
}

#[test]
fn lone_legs_leave_the_room_that_later_rivals_turn_out_to_need() {
    let mut world = with_room_for(60, 8);
    let mut legs = Vec::from_iter((0..6).map(|leg| (1..=16).rev().map(|count| some(leg, count)).collect()));
    legs.extend(vec![json!([{"pools": ["p6"], "units": [0]}, some(7, 16)]); 2]);
    let outcome = world.send(booking("k", &legs));
    assert_eq!(Vec::from_iter(units(&outcome).iter().map(|own| own.len())), [16, 16, 8, 1, 1, 1, 1, 16]);
    assert!(world.chain("hotel").app.counted_work() < 5_000);
}

proptest! {
    #[test]
    fn a_booking_gets_the_first_options_that_are_within_its_limit(
        legs in prop::collection::vec(prop::collection::vec((0..14usize, 1..6usize, 0..3u8), 1..4), 1..6),
        room in 0..14usize,
        is_held: bool,
    ) {
        let pools = Vec::from_iter((0..14).map(|n| format!("p{n}")));
        let mut world = world_with(&Vec::from_iter(pools.iter().map(|pool| (&pool[..], "0-5"))), Rules::V3);
        world.send(booking("old", &[json!([{"pools": pools[..5], "units": [2, 3]}])]));
        limit(&mut world, 10 + room as u32);
        let option = |&(pool, count, kind): &(usize, usize, u8)| match kind {
            // The highest, which an earlier leg takes only if too few are left anyway.
            0 => json!({"pools": [pools[pool]], "units": Vec::from_iter(6 - count..6)}),
            _ => with(some(pool, count), "same_units", kind == 1),
        };
        let new = booking("new", &Vec::from_iter(legs.iter().map(|leg| leg.iter().map(option).collect())));
        let outcome = world.send(if is_held { held_in_place_of_old(new) } else { with(new, "replaces", "old") });

        let added = |choice: &[(usize, usize, u8)], pool| {
            let own = choice.iter().filter(|option| option.0 == pool);
            let listed = Vec::from_iter(own.clone().filter(|option| option.2 == 0).map(|option| option.1));
            let (all, fixed) = (own.map(|option| option.1).sum::<usize>(), listed.iter().sum::<usize>());
            let kept = if is_held && pool < 5 { (fixed.saturating_sub(2) + all - fixed).min(2) } else { 0 };
            (all <= 6 && listed.len() < 2).then_some(all - kept)
        };
        let choices = legs.iter().fold(vec![vec![]], |all: Vec<Vec<_>>, leg| {
            all.iter().flat_map(|start| leg.iter().map(|&option| [&start[..], &[option]].concat())).collect()
        });
        let first = choices.into_iter().find(|choice| {
            let added: Option<usize> = (0..14).map(|pool| added(choice, pool)).sum();
            added.is_some_and(|added| added <= if is_held { room } else { room + 10 })
        });
        let expected = Vec::from_iter(first.iter().flatten().map(|&(pool, count, _)| (&pools[pool], count)));
        prop_assert_eq!(Vec::from_iter(outcome.holds.iter().map(|hold| (&hold.pool, hold.units.len()))), expected);
    }
}

#[test]
fn replaced_units_that_no_longer_count_make_no_room_for_a_larger_option() {
    let mut world = with_room_for(1, 2);
    world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": ["old"]}));
    let outcome = world.send(with(booking("new", &[json!([some(0, 3), some(1, 2)])]), "replaces", "old"));
    assert_eq!(units(&outcome), [[0, 1]]);
}

#[test]
fn many_parties_with_listed_units_get_a_true_answer_and_no_search_is_without_end() {
    // The last two both need unit 0, which no search sees before it has chosen for all the others.
    let party = |leg: usize, at: usize| {
        let own = (1..16).chain((leg < 6).then_some(16)).map(|unit| 100 * (1 + leg) + 16 * at + unit);
        json!({"pools": ["a"], "units": Vec::from_iter((leg >= 6).then_some(0).into_iter().chain(own))})
    };
    let options = [2, 4, 4, 4, 4, 4, 2, 1].into_iter().enumerate();
    let mut legs = Vec::from_iter(options.map(|(leg, count)| (0..count).map(|at| party(leg, at)).collect()));
    let mut world = world_with(&[("a", "0-999")], Rules::V3);
    assert_eq!(world.send(booking("listed", &legs)).reason, Some(Reason::UnitUnavailable));
    assert!(world.chain("hotel").app.counted_work() < 50_000);
    legs[0] = json!([{"pools": ["a"], "count": 1, "same_units": true}]);
    assert_eq!(world.send(booking("mixed", &legs)).reason, Some(Reason::UnitUnavailable));
    // Here only a matching shows it.
    world.stock("hotel", "b", "0-1", "hotel");
    legs[0] = json!([{"pools": ["a"], "units": [1]}]);
    legs[7] = json!([{"pools": ["a", "b"], "count": 1, "same_units": true}]);
    assert_eq!(world.send(booking("matched", &legs)).reason, Some(Reason::TooComplex));
    assert!(world.chain("hotel").app.counted_work() < 410_000);
}
