//! A shared partition is told only of the pools that it may come to sell, and the accounts that may book there.

use chimera_inventory::View;
use chimera_ops::wire::PoolDigest;
use chimera_ops::*;
use chimera_types::*;
use serde_json::{Value, json};

use crate::harness::*;

const SHARED: [&str; 3] = ["air+hotel", "hotel+rail", "air+hotel+rail"];

fn by(world: &mut World, ledger: &str, op: Value) -> Outcome {
    let key = world.chain(ledger).time_ms.to_string();
    let outcome = world.send(with(with(op, "ledger", ledger), "key", key));
    assert_eq!(outcome.status, Status::Committed);
    outcome
}

fn admit(world: &mut World, ledger: &str, seeds: &[u8]) {
    let identities: Vec<_> = seeds.iter().map(|&seed| secret(seed).identity()).collect();
    by(world, ledger, json!({"op": "admit_account", "account": "corporate", "identities": identities}));
}

/// Whether these bytes are in any of the partition's blocks or snapshots.
fn was_told(world: &mut World, partition: &str, secret: &[u8]) -> bool {
    let chain = world.chain(partition);
    let pieces = chain.snapshots.values().flatten().map(|piece| piece.to_vec());
    let mut all = chain.blocks.values().map(encode).chain(pieces);
    all.any(|bytes| bytes.windows(secret.len()).any(|at| at == secret))
}

fn knows_account(world: &mut World, partition: &str) -> bool {
    world.chain(partition).app.read_account(HOTEL, "corporate").is_some()
}

#[test]
fn a_pool_that_never_leaves_its_base_chain_is_known_nowhere_else() {
    let mut world = World::new(1);
    world.stock("hotel", "penthouse", "0-9", "hotel");
    world.stock("hotel", "room", "0-9", "hotel+rail");
    let pools = ["penthouse", "room"];
    by(&mut world, "hotel", json!({"op": "set_rules", "pools": pools, "rules": {"max_per_account": 2}}));
    by(&mut world, "hotel", json!({"op": "close", "pools": pools, "units": "0-0"}));

    let book = |key, count| json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": ["penthouse"], "count": count}]});
    assert_eq!(units(&world.send(book("a", 2))), [[1, 2]], "the base chain has the whole cap");
    assert_eq!(world.send(book("b", 1)).reason, Some(Reason::MaxPerAccount));
    by(&mut world, "hotel", json!({"op": "revoke", "pools": pools, "reason": "flood"}));
    world.chain("hotel").commit(Vec::new());
    assert_eq!(world.chain("hotel").state("a"), BookingState::Revoked);
    by(&mut world, "hotel", json!({"op": "retire", "pools": pools}));

    assert!(was_told(&mut world, "hotel+rail", &PoolDigest::of("room").0));
    for partition in SHARED {
        assert!(!was_told(&mut world, partition, b"penthouse"));
        assert!(!was_told(&mut world, partition, &PoolDigest::of("penthouse").0));
    }
}

#[test]
fn a_closure_goes_ahead_of_the_units_and_nowhere_else() {
    let mut world = World::new(u64::MAX);
    world.stock("hotel", "room", "0-9", "hotel");
    by(&mut world, "hotel", json!({"op": "close", "pools": ["room"], "units": "0-1"}));
    by(&mut world, "hotel", json!({"op": "set_rules", "pools": ["room"], "rules": {"min_pools": 2}}));
    let mut hop = |key, from, to| {
        world.order(json!({"op": "move", "key": key, "ledger": "hotel", "pools": ["room"], "units": "0-3", "from": from, "to": to}));
        world.deliver(from, to);
        let pool = world.chain(to).app.read_pool(View::Decided, HOTEL, "room");
        assert_eq!(
            ([pool.free, pool.closed].map(String::from), pool.rules.min_pools),
            (["2-3", "0-1"].map(String::from), Some(2))
        );
    };
    hop("out", "hotel", "air+hotel");
    hop("on", "air+hotel", "hotel+rail");

    by(&mut world, "hotel", json!({"op": "reopen", "pools": ["room"], "units": "0-0"}));
    assert_eq!(world.main().pool(HOTEL, "room")[0], "0-0,2-3".parse::<Units>().map(String::from).unwrap());
    assert!(!was_told(&mut world, "air+hotel+rail", b"room"));
}

#[test]
fn an_account_is_known_only_where_every_ledger_admits_one_of_its_keys() {
    let mut world = World::new(1);
    admit(&mut world, "hotel", &[9]);
    by(&mut world, "hotel", json!({"op": "limit_account", "account": "corporate", "max_units": 7}));
    admit(&mut world, "air", &[8]);
    for partition in SHARED {
        assert!(
            !was_told(&mut world, partition, b"corporate") && !was_told(&mut world, partition, &secret(9).identity().0)
        );
    }

    admit(&mut world, "rail", &[8, 9]);
    assert_eq!(SHARED.map(|partition| knows_account(&mut world, partition)), [false, true, false]);
    assert_eq!(world.main().app.read_account(HOTEL, "corporate").unwrap().max_units, Some(7));
    assert!(!was_told(&mut world, "air+hotel", b"corporate"));

    // From then on a change takes effect with its import, even one that replaces every key.
    let author = Author::Account("corporate".into());
    assert!(world.main().app.may_sign(&author, &secret(9).identity()));
    let identities = [secret(8).identity()];
    world.order(json!({"op": "admit_account", "key": "new", "ledger": "hotel", "account": "corporate", "identities": identities}));
    let entries = world.imports(HOTEL, "hotel", "hotel+rail");
    assert_eq!(entries.len(), 1);
    world.main().commit(entries);
    assert_eq!([9, 8].map(|seed| world.main().app.may_sign(&author, &secret(seed).identity())), [false, true]);
    world.carry();
    assert_eq!(SHARED.map(|partition| knows_account(&mut world, partition)), [true; 3]);
}

#[test]
fn a_partition_is_not_closed_to_an_account_that_every_ledger_has_admitted_and_none_has_revealed() {
    for (rails_seed, is_closed) in [(9, false), (8, true)] {
        let (mut world, keys) = (World::new(u64::MAX), [8, 9].map(|seed| secret(seed).identity()));
        admit(&mut world, "rail", &[rails_seed]);
        assert!(world.main().app.admissions().exclude("corporate", &keys));
        world.order(json!({"op": "admit_account", "key": "in", "ledger": "hotel", "account": "corporate", "identities": [keys[1]]}));
        let entries = world.imports(HOTEL, "hotel", "hotel+rail");
        world.main().commit(entries);
        assert!(!knows_account(&mut world, "hotel+rail"));
        assert_eq!(world.main().app.admissions().exclude("corporate", &keys), is_closed);
    }
}

#[test]
fn a_ledger_whose_admission_is_on_its_way_does_not_close_a_partition() {
    for (rails_seed, is_closed) in [(9, false), (8, true)] {
        let (mut world, keys) = (World::new(u64::MAX), [rails_seed, 9].map(|seed| secret(seed).identity()));
        admit(&mut world, "rail", &[rails_seed]);
        world.order(json!({"op": "admit_account", "key": "in", "ledger": "hotel", "account": "corporate", "identities": [keys[1]]}));
        let (home, shared) = (world.chain("hotel").app.admissions(), world.main().app.admissions());
        assert!(shared.exclude("corporate", &keys), "the admission has yet to arrive");
        // The other threads may have yet to publish the keys.
        for keys in [&keys[..], &[]] {
            assert!(!shared.exclude_by(&[HOTEL], &home, "corporate", keys), "the hotel denies whom it has admitted");
            assert_eq!(shared.exclude_by(&[HOTEL, RAIL], &home, "corporate", keys), is_closed);
        }
    }
}

#[test]
fn a_reveal_with_a_made_up_key_waits_and_does_nothing() {
    const REVEAL_TAG: u8 = 6;
    let mut world = World::new(u64::MAX);
    admit(&mut world, "hotel", &[9]);
    let entry = Entry::Application(encode(&(REVEAL_TAG, HOTEL, Hash([1; 32]))).into());
    assert_eq!(world.main().app.admit(&entry), Err(Rejection::Early));
    world.main().commit(vec![entry]);
    assert!(!knows_account(&mut world, "hotel+rail"));
}

#[test]
fn a_pool_that_is_created_with_rules_is_private_until_its_units_leave() {
    for (rules, is_told) in [(Rules::V2, true), (Rules::V3, false)] {
        let mut world = World::new(1);
        world.set_rules(rules);
        let pools = ["penthouse", "suite"];
        by(&mut world, "hotel", json!({"op": "set_rules", "pools": pools, "rules": {"min_pools": 3}, "create": true}));
        world.stock("hotel", "penthouse", "0-9", "hotel");
        world.stock("hotel", "suite", "0-9", "hotel+rail");
        assert_eq!(SHARED.map(|partition| was_told(&mut world, partition, b"penthouse")), [is_told; 3]);
        assert_eq!(world.main().app.read_pool(View::Decided, HOTEL, "suite").rules.min_pools, Some(3));
    }
}
