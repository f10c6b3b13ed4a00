//! An account's quota under a cap, and when a booking is refused for it. The test plays the gateway.

use chimera_inventory::Inventory;
use chimera_ops::wire::{Body, Command, PoolDigest};
use chimera_ops::*;
use chimera_types::{Application, Entry, Rules};
use serde_json::{Value, json};

use crate::harness::*;
use crate::merging::split;
use crate::pulling::{batch, compile, pull, refusal, rooms_by_air, set_rules};

pub const PARTITIONS: [&str; 4] = ["hotel", "air+hotel", "hotel+rail", "air+hotel+rail"];
const RIVAL_SEED: u8 = 101;

/// Books in `hotel+rail` or in `air+hotel`. In between it pulls quota, and tells the booking what the pulls have counted.
pub fn book_capped(world: &mut World, op: Value) -> Option<Reason> {
    let outcome = try_capped(world, op, &PARTITIONS);
    assert!(outcome.is_final(), "{outcome:?}");
    outcome.reason
}

fn try_capped(world: &mut World, op: Value, sources: &[&str]) -> Outcome {
    let (home, mut held) =
        (NETWORK.partition_name(operation(op.clone()).partition(&NETWORK).unwrap()), Holding::default());
    for round in 0.. {
        let ((key, mut bundle), chain) = (compile(&op), world.chain(&home));
        let wanted = chain.app.capped_pools(ACCOUNT, &bundle, &Default::default()).unwrap().remove(&HOTEL).unwrap();
        let advice = Advice { held: Some(vec![((HOTEL, PoolDigest::of("room")), held)]), ..Advice::default() };
        bundle.advice = Some(advice.into());
        let outcome = chain.send_batch(batch(chain, &[Command { key: key.clone(), body: Body::Book(bundle) }]), &op);
        if outcome.is_final() || round == 4 {
            return outcome;
        }
        let ask = pull(&format!("{key}/{round}"), &home, 1_000_000, Ask::Quota(wanted));
        held = Holding::default();
        for &from in sources {
            let chain = world.chain(from);
            let block = chain.commit(vec![batch(chain, std::slice::from_ref(&ask))]);
            let leaf = chain.app.receipts(&block).unwrap().receipt(0, 0).unwrap().leaf;
            let count = if from == home { &mut held.here } else { &mut held.elsewhere };
            *count += leaf.holds.iter().map(|held| held.units.len() as u32).sum::<u32>();
            world.carry();
        }
    }
    unreachable!()
}

pub fn capped_world() -> World {
    let mut world = World::new(1);
    for (ledger, pool, units, partition) in [
        ("hotel", "room", "0-19", "hotel+rail"),
        ("hotel", "room", "20-39", "air+hotel"),
        ("rail", "seat", "0-99", "hotel+rail"),
        ("air", "flight", "0-99", "air+hotel"),
    ] {
        world.stock(ledger, pool, units, partition);
    }
    world
}

pub fn restore_all(world: &mut World) {
    for chain in &mut world.chains {
        let block = chain.commit(vec![]);
        let app: &mut Inventory = &mut chain.app;
        app.restore(&chain.blocks[&block].header, &mut chain.snapshots[&block].iter().cloned()).unwrap();
    }
}

#[test]
fn an_account_can_use_all_of_its_cap_anywhere_and_no_more() {
    let mut world = capped_world();
    set_rules(&mut world, &["room"], json!({"max_per_account": 10}));
    assert_eq!(world.send(trip("first", 2)).reason, None);
    assert_eq!(book_capped(&mut world, trip("a", 7)), None);
    restore_all(&mut world);
    assert_eq!(book_capped(&mut world, rooms_by_air("b", 2)), Some(Reason::MaxPerAccount));
    assert_eq!(book_capped(&mut world, rooms_by_air("c", 1)), None);
    assert_eq!(book_capped(&mut world, trip("d", 1)), Some(Reason::MaxPerAccount));
    assert_eq!(world.send(with(trip("e", 7), "replaces", "a")).reason, None);
    world.send(amend("cancel", "n", "e"));
    assert_eq!(book_capped(&mut world, rooms_by_air("f", 8)), Some(Reason::MaxPerAccount));
    assert_eq!(book_capped(&mut world, rooms_by_air("g", 7)), None);
    set_rules(&mut world, &["room"], json!({}));
    assert_eq!(world.send(trip("h", 9)).reason, None);
}

#[test]
fn a_new_cap_counts_the_accounts_older_bookings_and_not_those_of_others() {
    let mut world = capped_world();
    for ledger in ["hotel", "rail"] {
        let identities = [secret(101).identity()];
        world.send(
            json!({"op": "admit_account", "key": "k", "ledger": ledger, "account": "rival", "identities": identities}),
        );
    }
    let chain = world.main();
    chain.commit(vec![chain.batch_by(Author::Account("rival".into()), 101, &[trip("theirs", 9)])]);
    [trip("a", 5), rooms_by_air("b", 4), rooms_by_air("c", 1)].into_iter().for_each(|op| _ = world.send(op));
    set_rules(&mut world, &["room"], json!({"max_per_account": 6}));
    let cancel_by_air = |key, booking| with(amend("cancel", key, booking), "partition", "air+hotel");
    world.send(cancel_by_air("n", "c"));
    assert_eq!(book_capped(&mut world, rooms_by_air("over", 1)), Some(Reason::MaxPerAccount));
    world.send(cancel_by_air("m", "b"));
    assert_eq!(book_capped(&mut world, trip("too many", 2)), Some(Reason::MaxPerAccount));
    assert_eq!(book_capped(&mut world, trip("last", 1)), None);
}

#[test]
fn a_cancellation_that_may_be_voided_returns_no_quota() {
    let mut world = capped_world();
    set_rules(&mut world, &["room"], json!({"max_per_account": 2}));
    assert_eq!(book_capped(&mut world, trip("a", 2)), None);
    let chain = world.main();
    split(chain, HOTEL, &[amend("cancel", "n", "a")]);
    chain.time_ms += 2_000;
    let ask = pull("q", "air+hotel", 1_000_000, Ask::Quota(vec![(PoolDigest::of("room"), 1)]));
    let solo = chain.solo(HOTEL, vec![batch(chain, &[ask])]);
    assert_eq!(refusal(chain, solo), Some(Reason::MaxPerAccount));
    chain.commit(vec![]);
    chain.commit(vec![]);
    assert_eq!(book_capped(&mut world, rooms_by_air("b", 1)), Some(Reason::MaxPerAccount));
}

#[test]
fn the_partition_with_most_of_a_cap_books_again_what_was_cancelled_without_a_pull() {
    for has_older_bookings in [false, true] {
        let mut world = capped_world();
        admit_rival(&mut world, &["hotel", "rail"]);
        if has_older_bookings {
            assert_eq!(book_as_rival(&mut world, trip("theirs", 9)), Status::Committed);
        }
        set_rules(&mut world, &["room"], json!({"max_per_account": 5}));
        assert_eq!(book_capped(&mut world, trip("a", 3)), None);
        assert_eq!(book_capped(&mut world, rooms_by_air("b", 2)), None);
        world.send(amend("cancel", "n", "a"));
        world.send(with(amend("cancel", "m", "b"), "partition", "air+hotel"));
        restore_all(&mut world);
        let again = [trip("c", 4), trip("d", 2), trip("e", 2), trip("f", 1), trip("g", 1), rooms_by_air("h", 1)];
        let (yes, later) = (Status::Committed, Status::Pending);
        assert_eq!(again.map(|op| world.send(op).status), [later, yes, later, yes, later, later]);
    }
}

#[test]
#[should_panic = "a rush waits for a pull after each cancellation"]
fn what_was_cancelled_is_booked_again_at_once_while_half_of_the_cap_stays_booked_elsewhere() {
    let mut world = capped_world();
    set_rules(&mut world, &["room"], json!({"max_per_account": 4}));
    [trip("a", 2), rooms_by_air("kept", 2)].into_iter().for_each(|op| assert_eq!(book_capped(&mut world, op), None));
    world.send(amend("cancel", "n", "a"));
    // Its turn to gather the cap is over.
    world.main().time_ms += 2_000;
    assert!(world.send(trip("b", 1)).is_final(), "a rush waits for a pull after each cancellation");
}

#[test]
fn a_charge_for_older_bookings_is_not_booked_again_while_it_may_pass_the_cap() {
    for partition in ["hotel+rail", "hotel"] {
        let mut world = capped_world();
        world.stock("hotel", "room", "40-49", "hotel");
        let rooms = |key| match partition {
            "hotel" => json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": ["room"], "count": 3}]}),
            _ => trip(key, 3),
        };
        [rooms("a"), rooms_by_air("b", 3)].into_iter().for_each(|op| _ = world.send(op));
        set_rules(&mut world, &["room"], json!({"max_per_account": 4}));
        world.send(with(amend("cancel", "n", "a"), "partition", partition));
        assert_eq!(book_capped(&mut world, rooms("c")), Some(Reason::MaxPerAccount));
    }
}

#[test]
fn a_merge_that_voids_a_cancellation_voids_the_booking_that_took_its_place_under_the_cap() {
    let mut world = capped_world();
    set_rules(&mut world, &["room"], json!({"max_per_account": 2}));
    assert_eq!(book_capped(&mut world, trip("a", 2)), None);
    let chain = world.main();
    let block = split(chain, HOTEL, &[amend("cancel", "n", "a"), trip("b", 2)]);
    assert_eq!(chain.outcome(block, (1, 0), &trip("b", 2), &[HOTEL]).holds.len(), 2);
    chain.solo(HOTEL, vec![]);
    chain.commit(vec![]);
    chain.commit(vec![]);
    assert_eq!([chain.state("a"), chain.state("b")], [BookingState::Booked, BookingState::Unknown]);
    for op in [trip("c", 1), rooms_by_air("d", 1)] {
        assert_eq!(book_capped(&mut world, op), Some(Reason::MaxPerAccount));
    }
}

#[test]
fn partitions_with_equal_parts_of_a_cap_take_turns_to_book_again_what_was_cancelled() {
    let served = [0, 1, 2, 3].map(|turn| {
        let mut world = capped_world();
        set_rules(&mut world, &["room"], json!({"max_per_account": 4}));
        [trip("a", 2), rooms_by_air("b", 2)].into_iter().for_each(|op| assert_eq!(book_capped(&mut world, op), None));
        world.chains.iter_mut().for_each(|chain| chain.time_ms = 2_000_000 + 2_000 * turn);
        world.send(amend("cancel", "n", "a"));
        world.send(with(amend("cancel", "m", "b"), "partition", "air+hotel"));
        [trip("c", 2), rooms_by_air("d", 2)].map(|op| world.send(op).status == Status::Committed)
    });
    let turns_with = |both| served.iter().filter(|&&own| own == both).count();
    assert_eq!([[true, false], [false, true], [true, true]].map(turns_with), [1, 1, 0]);
}

pub fn admit_rival(world: &mut World, ledgers: &[&str]) {
    for ledger in ledgers {
        let identities = [secret(RIVAL_SEED).identity()];
        world.send(
            json!({"op": "admit_account", "key": "k", "ledger": ledger, "account": "rival", "identities": identities}),
        );
    }
}

fn by_rival(chain: &Chain, op: Value) -> Entry {
    chain.batch_by(Author::Account("rival".into()), RIVAL_SEED, &[op])
}

fn ask_for_rooms(key: &str, to: &str) -> Command {
    pull(key, to, 1_000_000, Ask::Quota(vec![(PoolDigest::of("room"), 8)]))
}

/// Has the rival pull quota to `hotel+rail` from these partitions.
pub fn pull_as_rival(world: &mut World, key: &str, sources: &[&str]) {
    for from in sources {
        let chain = world.chain(from);
        let (author, secret) = (Author::Account("rival".into()), secret(RIVAL_SEED).clone());
        let mut signer = BatchSigner::new(NETWORK.clone(), chain.id, author, secret);
        chain.commit(vec![signer.seal(0, &[ask_for_rooms(key, "hotel+rail")]).0]);
        world.carry();
    }
}

pub fn book_as_rival(world: &mut World, op: Value) -> Status {
    let chain = world.main();
    chain.send_batch(by_rival(chain, op.clone()), &op).status
}

#[test]
fn quota_that_is_out_of_reach_refuses_nothing_and_units_that_are_held_do() {
    let mut world = capped_world();
    set_rules(&mut world, &["room"], json!({"max_per_account": 4}));
    assert_eq!(book_capped(&mut world, rooms_by_air("a", 3)), None);
    let without_air = ["hotel", "hotel+rail", "air+hotel+rail"];
    assert_eq!(try_capped(&mut world, trip("b", 2), &without_air).status, Status::Pending);
    assert_eq!(try_capped(&mut world, trip("c", 5), &[]).status, Status::Refused, "it is above the cap by itself");
    assert_eq!(try_capped(&mut world, trip("d", 2), &["air+hotel"]).status, Status::Refused);
    world.send(with(amend("cancel", "n", "a"), "partition", "air+hotel"));
    assert_eq!(try_capped(&mut world, trip("b", 2), &without_air).status, Status::Pending);
    assert_eq!(book_capped(&mut world, trip("b", 2)), None);
}

#[test]
fn only_an_accounts_own_unsettled_releases_count_even_if_another_has_booked_the_units_since() {
    // The account cancels, and the rival takes its rooms. That may be settled by the time that the rival gives them up.
    for is_settled in [true, false] {
        let mut world = capped_world();
        admit_rival(&mut world, &["hotel", "rail"]);
        set_rules(&mut world, &["room"], json!({"max_per_account": 8}));
        assert_eq!(book_capped(&mut world, trip("a", 2)), None);
        let chain = world.main();
        let entries = vec![chain.batch(&[amend("cancel", "n", "a")]), by_rival(chain, trip("theirs", 2))];
        _ = if is_settled { chain.commit(entries) } else { chain.joint(entries) };
        chain.joint(vec![by_rival(chain, amend("cancel", "n", "theirs"))]);
        let asked = chain.joint(vec![batch(chain, &[ask_for_rooms("q", "hotel+rail")])]);
        assert_eq!(refusal(chain, asked).is_none(), is_settled);
    }
}

#[test]
fn an_account_gets_the_parts_of_its_cap_that_lie_where_it_is_unknown_and_never_twice() {
    let mut world = capped_world();
    admit_rival(&mut world, &["hotel", "rail"]);
    // Every account is charged for these at first.
    world.send(rooms_by_air("older", 4));
    set_rules(&mut world, &["room"], json!({"max_per_account": 8}));
    for round in ["a", "b", "c"] {
        pull_as_rival(&mut world, round, &["hotel", "hotel+rail"]);
    }
    assert_eq!(book_as_rival(&mut world, trip("all", 8)), Status::Committed);
    assert_eq!(book_as_rival(&mut world, trip("more", 1)), Status::Refused);
    let blocks = world.chain("air+hotel").blocks.values().map(chimera_types::encode).collect::<Vec<_>>().concat();
    assert!(!blocks.windows(5).any(|bytes| bytes == b"rival"));

    restore_all(&mut world);
    admit_rival(&mut world, &["air"]);
    pull_as_rival(&mut world, "d", &["air+hotel", "air+hotel+rail", "hotel"]);
    let (chain, op) = (world.chain("air+hotel"), rooms_by_air("by air", 1));
    assert_eq!(chain.send_batch(by_rival(chain, op.clone()), &op).status, Status::Pending);
    assert_eq!(book_as_rival(&mut world, trip("yet more", 1)), Status::Refused);
}

#[test]
fn a_partition_whose_partner_is_dark_finds_out_whose_units_count_against_a_new_cap() {
    let mut world = capped_world();
    admit_rival(&mut world, &["hotel", "rail"]);
    world.stock("hotel", "room", "40-49", "hotel");
    assert_eq!(book_as_rival(&mut world, trip("theirs", 8)), Status::Committed);
    world.send(trip("own", 2));
    let rules = json!({"max_per_account": 6});
    world.order(json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["room"], "rules": rules}));
    // The partitions with rail take only solo blocks.
    let step = |world: &mut World, partition: &str, entries: Vec<Entry>| match partition.contains("rail") {
        true => world.chain(partition).solo(HOTEL, entries),
        false => world.chain(partition).commit(entries),
    };
    for round in 0..5 {
        for partition in PARTITIONS {
            for (from, to) in [("hotel", partition), (partition, "hotel")] {
                let entries = world.imports(HOTEL, from, to);
                step(&mut world, to, entries);
            }
            let ask = batch(world.chain(partition), &[ask_for_rooms(&format!("q{round}"), "hotel")]);
            step(&mut world, partition, vec![ask]);
        }
    }
    let rooms = |key, count| json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": ["room"], "count": count}]});
    assert_eq!(world.order(rooms("a", 4)).status, Status::Committed);
    assert_eq!(world.order(rooms("b", 1)).status, Status::Pending);
}

#[test]
fn the_owners_of_many_units_are_found_in_steps() {
    let mut world = World::new(u64::MAX);
    let pools = Vec::from_iter((0..248).map(|pool| pool.to_string()));
    world.send(
        json!({"op": "stock", "key": "s", "ledger": "hotel", "pools": pools, "units": "0-999", "partition": "hotel"}),
    );
    let wide = |number: u32| {
        let leg = |pools: &[String]| json!({"ledger": "hotel", "pools": pools, "units": [2 * number]});
        json!({"op": "book", "key": format!("k{number}"), "legs": Vec::from_iter(pools.chunks(31).map(leg))})
    };
    let chain = world.chain("hotel");
    (0..450).for_each(|number| _ = chain.commit(vec![chain.batch(&[wide(number)])]));
    let rules = json!({"max_per_account": 1_000});
    world.order(json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": pools, "rules": rules}));
    let chain = world.chain("hotel");
    let counts = [0, 1, 2, 3].map(|step| {
        let ask = pull(&step.to_string(), "hotel", 1_000_000, Ask::Quota(vec![(PoolDigest::of("7"), 1)]));
        let block = chain.commit(vec![batch(chain, &[ask])]);
        chain.app.receipts(&block).unwrap().receipt(0, 0).unwrap().leaf.holds[0].units.len()
    });
    assert_eq!(counts, [202, 404, 450, 450]);
}

#[test]
fn older_rules_take_no_counts_since_their_programs_cant_read_them() {
    let mut world = World::stocked_under(Rules::V2);
    let ((key, mut bundle), chain) = (compile(&trip("a", 1)), world.main());
    bundle.advice = Some(Advice { held: Some(Vec::new()), ..Advice::default() }.into());
    let entry = batch(chain, &[Command { key, body: Body::Book(bundle) }]);
    assert!(chain.try_extend(&chain.ledgers(), vec![entry]).is_err());
}

#[test]
fn a_booking_gets_the_first_options_that_are_within_their_caps_together() {
    let book = |key: &str, legs: &[&[&str]]| {
        let options = |pools: &[&str]| Vec::from_iter(pools.iter().map(|pool| json!({"pools": [pool], "count": 1})));
        let legs = Vec::from_iter(legs.iter().map(|pools| json!({"ledger": "hotel", "any_of": options(pools)})));
        json!({"op": "book", "key": key, "legs": legs})
    };
    let either: &[&str] = &["room", "suite"];
    for rules in [Rules::V2, Rules::V3] {
        let mut world = World::new(u64::MAX);
        world.set_rules(rules);
        either.iter().for_each(|pool| _ = world.stock("hotel", pool, "0-9", "hotel"));
        set_rules(&mut world, &["room"], json!({"max_per_account": 1}));
        set_rules(&mut world, &["suite"], json!({"max_per_account": 2}));
        let mut send = |op| {
            let outcome = world.send(op);
            outcome.reason.map_or(Ok(Vec::from_iter(outcome.holds.iter().map(|hold| &*hold.pool)).join(" ")), Err)
        };
        let party = send(book("party", &[either, &["room"]]));
        if rules == Rules::V2 {
            assert_eq!(party, Err(Reason::MaxPerAccount));
            continue;
        }
        assert_eq!(party, Ok("suite room".into()));
        assert_eq!(send(book("second", &[either])), Ok("suite".into()));
        assert_eq!(send(book("third", &[either])), Err(Reason::MaxPerAccount));
        assert_eq!(send(with(book("instead", &[either]), "replaces", "second")), Ok("suite".into()));
        let beside = with(with(book("beside", &[either]), "replaces", "instead"), "hold_ms", 60_000);
        assert_eq!(send(beside), Ok("suite".into()));
    }
}

#[test]
fn a_unit_that_was_booked_after_the_count_is_not_added_to_those_that_were_counted_elsewhere() {
    let mut world = capped_world();
    set_rules(&mut world, &["room"], json!({"max_per_account": 4}));
    assert_eq!(world.send(trip("c", 1)).reason, None);
    for (here, status) in [(0, Status::Pending), (1, Status::Refused)] {
        let ((key, mut bundle), chain) = (compile(&trip("b", 1)), world.main());
        let held = Some(vec![((HOTEL, PoolDigest::of("room")), Holding { here, elsewhere: 3 })]);
        bundle.advice = Some(Advice { held, ..Advice::default() }.into());
        let entry = batch(chain, &[Command { key, body: Body::Book(bundle) }]);
        assert_eq!(chain.send_batch(entry, &trip("b", 1)).status, status);
    }
}

#[test]
fn an_account_that_a_third_ledger_has_removed_can_use_all_of_its_cap() {
    let mut world = capped_world();
    admit_rival(&mut world, &["air", "hotel"]);
    let chain = world.chain("air+hotel");
    chain.commit(vec![by_rival(chain, rooms_by_air("theirs", 5))]);
    world.send(json!({"op": "admit_account", "key": "out", "ledger": "air", "account": ACCOUNT, "identities": []}));
    set_rules(&mut world, &["room"], json!({"max_per_account": 13}));
    assert_eq!(try_capped(&mut world, trip("a", 13), &["hotel", "hotel+rail"]).status, Status::Committed);
    assert_eq!(try_capped(&mut world, trip("b", 1), &["hotel", "hotel+rail"]).status, Status::Refused);
}

#[test]
fn a_held_replacement_at_a_cap_keeps_as_many_of_its_own_units_as_it_must() {
    let limit = json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": ACCOUNT, "max_units": 6});
    let cap =
        json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["a", "b"], "rules": {"max_per_account": 3}});
    for (rule, reason) in [(cap, Reason::MaxPerAccount), (limit, Reason::AccountLimit)] {
        for (same_units, first) in [(false, 0), (true, 1)] {
            let mut world = World::new(u64::MAX);
            [("a", "0-9"), ("b", "1-9")]
                .into_iter()
                .for_each(|(pool, units)| _ = world.stock("hotel", pool, units, "hotel"));
            world.send(rule.clone());
            let leg = json!({"ledger": "hotel", "pools": ["a", "b"]});
            world.send(json!({"op": "book", "key": "old", "legs": [with(leg.clone(), "units", vec![7, 8])]}));
            let [over, within] = [4, 3].map(|count| {
                let legs = [with(with(leg.clone(), "count", count), "same_units", same_units)];
                world.send(
                    json!({"op": "book", "key": count.to_string(), "replaces": "old", "hold_ms": 60_000, "legs": legs}),
                )
            });
            assert_eq!(over.reason, Some(reason));
            assert_eq!(units(&within), [[first, 7, 8], [1, 7, 8]]);
        }
    }
}

#[test]
fn a_booking_that_must_pass_a_cap_is_refused_before_it_has_its_units() {
    let mut world = World::stocked();
    set_rules(&mut world, &["room"], json!({"shared": true, "max_per_account": 12}));
    for (count, elsewhere, status) in [(11, 1, Status::Pending), (12, 1, Status::Refused), (13, 0, Status::Refused)] {
        let op = trip(&count.to_string(), count);
        let ((key, mut bundle), chain) = (compile(&op), world.main());
        let held = Some(vec![((HOTEL, PoolDigest::of("room")), Holding { here: 0, elsewhere })]);
        bundle.advice = Some(Advice { may_pull: true, held, ..Advice::default() }.into());
        let outcome = chain.send_batch(batch(chain, &[Command { key, body: Body::Book(bundle) }]), &op);
        assert_eq!(
            (outcome.status, outcome.reason == Some(Reason::MaxPerAccount)),
            (status, status == Status::Refused)
        );
    }
}

#[test]
fn a_later_account_that_a_third_ledger_has_removed_can_use_all_of_its_cap_whichever_rules_revealed_it() {
    for rules in [Rules::V2, Rules::V3] {
        let mut world = World::stocked_under(rules);
        admit_rival(&mut world, &["air", "hotel", "rail"]);
        world.send(json!({"op": "admit_account", "key": "out", "ledger": "air", "account": "rival", "identities": []}));
        world.set_rules(Rules::V3);
        set_rules(&mut world, &["room"], json!({"max_per_account": 8}));
        ["a", "b"].iter().for_each(|round| pull_as_rival(&mut world, round, &["hotel", "hotel+rail"]));
        let statuses = [8, 1].map(|count| book_as_rival(&mut world, trip(&count.to_string(), count)));
        assert_eq!(statuses, [Status::Committed, Status::Refused]);
    }
}

/// What the base chain says that the account holds in `air+hotel`, by a count that is later than so many transfers.
fn tally(world: &mut World, after: u64) -> u32 {
    let partition = world.chain("air+hotel").id;
    ask_base(world, CountQuery { pool: PoolDigest::of("room"), partition, after, through: u64::MAX })
}

fn ask_base(world: &mut World, query: CountQuery) -> u32 {
    let chain = world.chain("hotel");
    let ask = pull(&chain.time_ms.to_string(), "hotel", chain.time_ms, Ask::Tally(vec![query]));
    let block = chain.commit(vec![batch(chain, &[ask])]);
    let leaf = chain.app.receipts(&block).unwrap().receipt(0, 0).unwrap().leaf;
    leaf.holds.iter().map(|held| held.units.len() as u32).sum()
}

#[test]
fn a_booking_is_refused_for_a_cap_that_is_used_up_where_the_account_has_been_removed() {
    let mut world = capped_world();
    set_rules(&mut world, &["room"], json!({"max_per_account": 2}));
    assert_eq!(book_capped(&mut world, rooms_by_air("a", 2)), None);
    world.send(json!({"op": "admit_account", "key": "out", "ledger": "air", "account": ACCOUNT, "identities": []}));
    let closed = world.chain("air+hotel").id;
    let sent = |world: &mut World| world.chain("hotel").app.sent_so_far(HOTEL, closed).count;
    let before = sent(&mut world);
    // The next recall is due.
    world.chain("hotel").time_ms += 10_000;
    assert!(!try_capped(&mut world, trip("b", 1), &["hotel", "hotel+rail"]).is_final());
    restore_all(&mut world);
    let [elsewhere, outdated] = [before, sent(&mut world)].map(|after| tally(&mut world, after));
    assert_eq!([elsewhere, outdated], [2, 0]);

    let ((key, mut bundle), chain) = (compile(&trip("b", 1)), world.main());
    let held = Some(vec![((HOTEL, PoolDigest::of("room")), Holding { here: 0, elsewhere })]);
    bundle.advice = Some(Advice { held, ..Advice::default() }.into());
    let outcome = chain.send_batch(batch(chain, &[Command { key, body: Body::Book(bundle) }]), &trip("b", 1));
    assert_eq!((outcome.status, outcome.reason), (Status::Refused, Some(Reason::MaxPerAccount)));
}

#[test]
fn older_rules_take_no_question_about_a_closed_partition() {
    let mut world = World::stocked_under(Rules::V2);
    let query = CountQuery { pool: PoolDigest::of("room"), partition: world.main().id, after: 0, through: 0 };
    let chain = world.chain("hotel");
    let entry = batch(chain, &[pull("q", "hotel", chain.time_ms, Ask::Tally(vec![query]))]);
    assert!(chain.try_extend(&[HOTEL], vec![entry]).is_err());
}

#[test]
fn a_count_never_includes_a_bundle_that_a_merge_voids() {
    let mut world = capped_world();
    set_rules(&mut world, &["room"], json!({"max_per_account": 8}));
    let (chain, room) = (world.main(), (HOTEL, PoolDigest::of("room")));
    split(chain, HOTEL, &[trip("voided", 1)]);
    let solo = chain.solo(HOTEL, vec![]);
    let sure = |chain: &Chain, block| chain.app.surely_held(room, chain.height(&block), 1, chain.time_ms);
    assert_eq!(sure(chain, solo), 0);
    chain.commit(vec![]);
    let child = chain.joint(vec![]);
    for ledger in [HOTEL, RAIL] {
        chain.decide(&[ledger], child);
        assert_eq!(sure(chain, solo), 0);
    }
    let later = chain.commit(vec![chain.batch(&[trip("stands", 1)])]);
    assert_eq!((chain.state("voided"), sure(chain, later)), (BookingState::Unknown, 1));
}

#[test]
fn a_solo_partition_counts_only_the_units_that_no_merge_can_void() {
    // A snapshot of a block in doubt leaves nothing certain.
    for (snapshot_work, certain) in [(u64::MAX, 2), (1, 0)] {
        let mut world = capped_world();
        set_rules(&mut world, &["room"], json!({"max_per_account": 40}));
        world.send(trip("stands", 2));
        world.send(with(trip("overdue", 1), "hold_ms", 5_000));
        let chain = world.main();
        let root = chain.commit(vec![]);
        (chain.settled, chain.app.config.snapshot_work) = (chain.height(&root), snapshot_work);
        split(chain, HOTEL, &[trip("in doubt", 4)]);
        chain.time_ms += 6_000;
        let (partition, settled) = (chain.id, chain.settled);
        crate::room::recall_from_solo_partition(&mut world);
        let query = |through| CountQuery { pool: PoolDigest::of("room"), partition, after: 0, through };
        assert_eq!([settled, settled - 1].map(|through| ask_base(&mut world, query(through))), [certain, 0]);
        let chain = world.main();
        for &root in chain.snapshots.keys().filter(|root| chain.height(root) >= settled) {
            crate::restoring::follow(&mut inventory(chain.id, 2, snapshot_work), chain, root);
        }
    }
}
