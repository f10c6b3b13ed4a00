use chimera_ops::*;
use chimera_types::{Application, Entry, Rejection};
use serde_json::{Value, json};

use crate::harness::*;

fn account(name: &str) -> Author {
    Author::Account(name.into())
}

fn admit(world: &mut World, ledger: &str, name: &str, seeds: &[u8]) {
    let identities: Vec<_> = seeds.iter().map(|&seed| secret(seed).identity()).collect();
    let key = format!("{name}{seeds:?}");
    world.send(json!({"op": "admit_account", "key": key, "ledger": ledger, "account": name, "identities": identities}));
}

fn send_as(world: &mut World, author: Author, seed: u8, op: Value) -> Outcome {
    let batch = world.main().batch_by(author, seed, std::slice::from_ref(&op));
    world.main().send_batch(batch, &op)
}

fn assert_powerless(world: &mut World, author: Author, seed: u8, op: Value) {
    let chain = world.main();
    let batch = chain.batch_by(author, seed, &[op]);
    assert_eq!(chain.app.admit(&batch), Err(Rejection::Invalid));
    if let Ok(block) = chain.try_extend(&[HOTEL, RAIL], vec![batch]) {
        assert!(!chain.app.receipts(&block).unwrap().had_effect(0));
        chain.decide(&[HOTEL, RAIL], block);
    }
}

#[test]
fn nobody_acts_beyond_their_authority() {
    let mut world = World::stocked();
    let home = move_rooms("m", 1, "hotel+rail", "hotel");
    let stock = json!({"op": "stock", "key": "s", "ledger": "hotel", "pool": "p", "units": "0", "partition": "hotel"});
    let one_ledger = json!({"op": "book", "key": "k", "legs": [{"ledger": "hotel", "pools": ["room"], "count": 1}]});
    assert_powerless(&mut world, account(ACCOUNT), 99, trip("a", 1));
    assert_powerless(&mut world, account("other"), ACCOUNT_SEED, trip("a", 1));
    assert_powerless(&mut world, account(ACCOUNT), ACCOUNT_SEED, home.clone());
    assert_powerless(&mut world, account(ACCOUNT), ACCOUNT_SEED, one_ledger);
    assert_powerless(&mut world, Author::Operator(HOTEL), 110 + RAIL, home.clone());
    assert_powerless(&mut world, Author::Operator(AIR), 110 + AIR, home);
    assert_powerless(&mut world, Author::Operator(HOTEL), 110 + HOTEL, trip("a", 1));
    assert_powerless(&mut world, Author::Operator(HOTEL), 110 + HOTEL, stock);
    assert_eq!(world.main().pool(HOTEL, "room")[0], "0-9");
}

#[test]
fn a_signature_covers_earlier_batches_of_its_own_chain_only() {
    let mut world = World::stocked();
    let chain = world.main();
    let mut signer = BatchSigner::new(NETWORK.clone(), chain.id, account(ACCOUNT), secret(ACCOUNT_SEED).clone());
    let command = |key| operation(trip(key, 1)).compile(&NETWORK, Some(Salt([0; 16]))).unwrap();
    let [first, second, third] = ["a", "b", "c"].map(|key| signer.seal(0, [&command(key)]).0);
    let flip = |entry: &Entry, at: usize| {
        let Entry::Application(bytes) = entry else { panic!() };
        Entry::Application(bytes.iter().enumerate().map(|(i, byte)| byte ^ u8::from(i == at)).collect())
    };
    let (signature, last_byte) = (5, first.size() - 6);
    assert_eq!(chain.app.admit(&flip(&first, signature)), Err(Rejection::Invalid));
    for entries in [
        vec![flip(&first, last_byte), second.clone()],
        vec![flip(&first, signature), third],
        // The gateway would miss this copy of its batch, and answer that nothing has changed.
        vec![flip(&first, signature), second.clone()],
        vec![first.clone(), flip(&second, signature)],
    ] {
        assert!(chain.try_extend(&[HOTEL, RAIL], entries).is_err());
    }
    chain.commit(vec![first, second]);
    assert_eq!(chain.pool(HOTEL, "room")[1], "0-1");
}

#[test]
fn one_bad_signature_among_several_gateways_fails_the_block_even_if_its_batch_was_admitted() {
    let mut world = World::stocked();
    let chain = world.main();
    let good = ["a", "b", "c"].map(|key| chain.batch(&[trip(key, 1)]));
    chain.app.admit(&good[1]).unwrap();
    for bad in 0..good.len() {
        let Entry::Application(bytes) = &good[bad] else { panic!() };
        let mut entries = good.to_vec();
        entries[bad] = Entry::Application(bytes.iter().enumerate().map(|(i, byte)| byte ^ u8::from(i == 5)).collect());
        assert_eq!(chain.app.admit(&entries[bad]), Err(Rejection::Invalid));
        assert!(chain.try_extend(&[HOTEL, RAIL], entries).is_err());
    }
    chain.commit(good.into());
}

#[test]
fn an_account_needs_every_ledgers_admission_and_has_keys_of_its_own() {
    let mut world = World::stocked();
    world.send(trip("a", 1));
    admit(&mut world, "hotel", "rival", &[101]);
    assert_powerless(&mut world, account("rival"), 101, trip("a", 2));
    assert!(world.main().app.party_of(&secret(101).identity()).is_none());
    admit(&mut world, "rail", "rival", &[101]);
    assert!(world.main().app.party_of(&secret(101).identity()).is_some());
    assert_eq!(send_as(&mut world, account("rival"), 101, amend("cancel", "c", "a")).reason, Some(Reason::Preempted));
    assert_eq!(world.main().state("a"), BookingState::Booked);
}

#[test]
fn rotated_keys_keep_their_bookings_and_the_old_ones_lose_their_power() {
    let mut world = World::stocked();
    world.send(trip("a", 1));
    ["hotel", "rail"].into_iter().for_each(|ledger| admit(&mut world, ledger, ACCOUNT, &[102]));
    assert_powerless(&mut world, account(ACCOUNT), ACCOUNT_SEED, amend("cancel", "c", "a"));
    assert_eq!(send_as(&mut world, account(ACCOUNT), 102, amend("cancel", "c", "a")).effect, Some(Effect::Released));

    let home = move_rooms("m", 1, "hotel+rail", "hotel");
    world.send(json!({"op": "rotate_operator", "key": "r", "ledger": "hotel", "identities": [secret(120).identity()]}));
    assert_powerless(&mut world, Author::Operator(HOTEL), 110 + HOTEL, home.clone());
    assert_eq!(send_as(&mut world, Author::Operator(HOTEL), 120, home).status, Status::Committed);
}

#[test]
fn a_limit_caps_the_units_held_and_a_suspension_leaves_only_cancelling() {
    let mut world = World::stocked();
    let rule = |op: &str, key: &str| json!({"op": op, "key": key, "ledger": "rail", "account": ACCOUNT});
    world.send(trip("a", 2));
    world.send(with(rule("limit_account", "l"), "max_units", 3));
    let refusal = world.send(trip("b", 2));
    assert_eq!((refusal.reason, refusal.leg), (Some(Reason::AccountLimit), Some(1)));
    assert_eq!(world.send(with(trip("c", 3), "replaces", "a")).status, Status::Committed);
    world.send(amend("cancel", "undo-c", "c"));
    assert_eq!(world.send(with(trip("d", 3), "hold_ms", 9_000)).status, Status::Committed);

    world.send(with(rule("suspend_account", "s"), "suspended", true));
    assert_eq!(world.send(trip("e", 1)).reason, Some(Reason::AccountSuspended));
    assert_eq!(world.send(amend("confirm", "y", "d")).reason, Some(Reason::AccountSuspended));
    assert_eq!(world.send(amend("cancel", "undo-d", "d")).effect, Some(Effect::Released));
    world.send(with(rule("suspend_account", "back"), "suspended", false));
    world.send(rule("limit_account", "lift"));
    assert_eq!(world.send(trip("f", 10)).status, Status::Committed);
    assert_eq!(world.send(with(rule("limit_account", "x"), "account", "nobody")).reason, Some(Reason::UnknownAccount));
}

#[test]
fn removing_an_unknown_account_is_refused() {
    let op = json!({"op": "admit_account", "key": "out", "ledger": "hotel", "account": "misspelt", "identities": []});
    assert_eq!(World::stocked().send(op).reason, Some(Reason::UnknownAccount));
}
