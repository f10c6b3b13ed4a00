//! Approving the partition `air+rail`, and opening channels to it.

use std::sync::Arc;

use chimera_inventory::{Admissions, Approved, Export, Recovery, Repair};
use chimera_ops::wire::{Body, Command, Key, PoolDigest};
use chimera_ops::*;
use chimera_types::*;
use serde_json::json;

use crate::harness::*;

pub const ADDED: PartitionId = PartitionId::listed(6);

pub fn proposal(world: &World, ledgers: &[LedgerId]) -> Addition {
    let present = |ledger| world.chains[NETWORK.base_chain(ledger).index()].sets.latest(ledger).clone();
    NETWORK.propose(ledgers.into(), None, [AIR, HOTEL, RAIL].map(present).into())
}

pub fn approve(world: &mut World, addition: &Addition, key: &str, replace: bool) -> Option<Reason> {
    world.order(json!(Operation::Approve(Approve::of(&NETWORK, addition, AIR, key.into(), replace)))).reason
}

/// Air has approved the partition, which has executed air's greeting.
fn greeted() -> World {
    greeted_under(Rules::LATEST)
}

/// Before rules 4 it is then told of every shared pool.
fn greeted_under(rules: Rules) -> World {
    let mut world = World::new(1);
    world.set_rules(rules);
    let addition = proposal(&world, &[AIR, RAIL]);
    assert_eq!(approve(&mut world, &addition, "a", false), None);
    world.chains.push(Chain::at_origin(&NETWORK.with(addition.into()).unwrap(), ADDED, 1));
    carry(&mut world, PartitionId::listed(0), ADDED);
    world
}

/// What air's side of one partition has for another.
fn exports(world: &World, from: PartitionId, to: PartitionId) -> impl Iterator<Item = Export> + use<> {
    let source = &world.chains[from.index()];
    let exports = source.app.exports(AIR, &source.proof(source.tips[&AIR], &source.ledgers()), &source.sets);
    exports.into_iter().filter(move |export| export.to == to)
}

pub fn news(world: &World, from: PartitionId, to: PartitionId) -> Vec<Entry> {
    exports(world, from, to).flat_map(|export| world.chains[to.index()].app.imports(&export)).collect()
}

/// Orders it even where no correct leader would.
pub fn carry(world: &mut World, from: PartitionId, to: PartitionId) {
    for entry in news(world, from, to) {
        world.chains[to.index()].commit(vec![entry]);
    }
}

fn is_open(world: &World, from: PartitionId, to: PartitionId) -> bool {
    world.chains[from.index()].app.peers(AIR).any(|peer| peer == to)
}

fn reweigh(world: &mut World) {
    world.order(
        json!({"op": "set_validators", "key": "v", "ledger": "air", "validators": [{"name": "v2", "weight": 2}]}),
    );
}

#[test]
fn a_proposal_that_was_given_up_says_nothing_of_the_next() {
    let mut world = World::new(u64::MAX);
    let [first, rival] = [[AIR, RAIL], [HOTEL, RAIL]].map(|ledgers| proposal(&world, &ledgers));
    approve(&mut world, &first, "first", false);
    let sets = [AIR, RAIL].map(|ledger| SetId { ledger, epoch: 0 }).into();
    assert_eq!(world.chain("air").app.last_approval(AIR), Some((ADDED, first.hash(), sets)));
    approve(&mut world, &rival, "rival", true);
    assert_eq!(world.chain("air").app.last_approval(AIR), Some((ADDED, rival.hash(), Vec::new())));
}

#[test]
fn a_base_chain_that_has_approved_under_rules_2_never_claims_to_list_that_epochs_approvals() {
    for (rules, listed) in [(Rules::V2, None), (Rules::V3, Some(2))] {
        let mut world = World::new(u64::MAX);
        world.set_rules(rules);
        let [first, rival] = [[AIR, RAIL], [HOTEL, RAIL]].map(|ledgers| proposal(&world, &ledgers));
        assert_eq!(approve(&mut world, &first, "first", false), None);
        world.set_rules(Rules::FLOOR);
        assert_eq!(approve(&mut world, &rival, "rival", true), None);
        let approvals = world.chain("air").app.approvals_in(SetId { ledger: AIR, epoch: 0 });
        assert_eq!(approvals.map(|all| all.len()), listed);
    }
}

#[test]
fn a_base_chain_approves_one_addition_in_each_place_and_only_with_its_present_validators() {
    let mut world = World::new(u64::MAX);
    let stale = proposal(&world, &[AIR, RAIL]);
    reweigh(&mut world);
    assert_eq!(approve(&mut world, &stale, "stale", false), Some(Reason::ValidatorsChanged));
    let [first, rival] = [[AIR, RAIL], [HOTEL, RAIL]].map(|ledgers| proposal(&world, &ledgers));
    assert_eq!(approve(&mut world, &first, "first", false), None);
    assert_eq!(approve(&mut world, &first, "again", false), None);
    assert_eq!(approve(&mut world, &rival, "rival", false), Some(Reason::RivalAddition));
    assert_eq!(approve(&mut world, &rival, "replacing", true), None);

    let mut rogue = first.clone();
    Arc::make_mut(&mut rogue.sets[2]).validators[2].card.vote_key = card(9).vote_key;
    assert_eq!(approve(&mut world, &rogue, "rogue", true), Some(Reason::InvalidValidators));
    let founding = Addition { partition: PartitionId::listed(3), ..first };
    assert_eq!(approve(&mut world, &founding, "founding", true), Some(Reason::RivalAddition));
}

#[test]
fn nothing_is_sent_to_a_partition_until_it_has_answered() {
    let mut world = greeted();
    let body = Body::Stock(StockBody { pools: vec!["seat".into()], units: "0-9".parse().unwrap(), to: ADDED });
    let stock = [Command { key: Key::new("s").unwrap(), body }];
    let batch = BatchSigner::new(NETWORK.clone(), PartitionId::listed(0), Author::Operator(AIR), secret(110).clone())
        .seal(0, &stock)
        .0;
    assert_eq!(world.chain("air").app.admit(&batch), Err(Rejection::Early));
    world.chain("air").commit(vec![batch.clone()]);
    world.order(json!({"op": "limit_account", "key": "l", "ledger": "air", "account": ACCOUNT, "max_units": 1}));
    assert_eq!(world.chain("air").app.channel(AIR, ADDED).sent, 1);
    let signs = |world: &World| world.chains[6].app.may_sign(&Author::Operator(AIR), &secret(110).identity());
    assert!(!signs(&world));

    carry(&mut world, ADDED, PartitionId::listed(0));
    world.chain("air").commit(vec![batch]);
    carry(&mut world, PartitionId::listed(0), ADDED);
    carry(&mut world, PartitionId::listed(0), PartitionId::listed(3));
    assert!(
        signs(&world)
            && is_open(&world, PartitionId::listed(0), ADDED)
            && !is_open(&world, ADDED, PartitionId::listed(3))
            && !is_open(&world, PartitionId::listed(3), ADDED)
    );
    assert_eq!(world.chains[6].pool(AIR, "seat")[0], "0-9");
    let rival = proposal(&world, &[HOTEL, RAIL]);
    assert_eq!(approve(&mut world, &rival, "too late", true), Some(Reason::RivalAddition));

    // A process that has never heard of the partition restores the channel to it all the same.
    let (chain, mut restored) = (&world.chains[0], inventory(PartitionId::listed(0), 2, 1));
    let tip = chain.tips[&AIR];
    restored.restore(&chain.blocks[&tip].header, &mut chain.snapshots[&tip].iter().cloned()).unwrap();
    assert!(restored.peers(AIR).any(|peer| peer == ADDED));
}

/// Whether validators would confirm that the new partition is closed to an account that both its ledgers have admitted.
fn denies_the_account(world: &World) -> bool {
    let keys = Vec::from_iter(world.chains[0].app.admissions().keys_of(ACCOUNT));
    let admissions = world.chains[6].app.admissions();
    assert!(admissions.exclude(ACCOUNT, &keys), "nobody can book there without rail");
    let home = Admissions::default();
    admissions.exclude_by(&[AIR], &home, ACCOUNT, &keys) || admissions.exclude_by(&[AIR, RAIL], &home, ACCOUNT, &keys)
}

#[test]
fn a_ledger_that_has_yet_to_join_a_partition_denies_no_account() {
    let mut world = greeted();
    let before = denies_the_account(&world);
    carry(&mut world, ADDED, PartitionId::listed(0));
    carry(&mut world, PartitionId::listed(0), ADDED);
    assert_eq!([before, denies_the_account(&world)], [false; 2]);
    let [home, added] = [0, 6].map(|chain| world.chains[chain].app.admissions());
    assert!(added.exclude_by(&[AIR], &home, "stranger", &[secret(9).identity()]));
}

/// Air has so many pages of pools with rules, and has sent the partition the first eight.
fn joining(pages: u32) -> World {
    let mut world = greeted();
    for page in 0..pages {
        let pools = Vec::from_iter((0..1_024).map(|pool| format!("{page}/{pool}")));
        let (key, rules) = (page.to_string(), json!({"shared": true}));
        world.order(
            json!({"op": "set_rules", "key": key, "ledger": "air", "pools": pools, "create": true, "rules": rules}),
        );
    }
    carry(&mut world, ADDED, PartitionId::listed(0));
    carry(&mut world, PartitionId::listed(0), ADDED);
    world
}

#[test]
fn a_ledger_that_has_yet_to_send_its_accounts_denies_none() {
    assert!(!denies_the_account(&joining(9)), "it is denied halfway");
}

/// Whether air's first key, and the one that replaces it, sign in the new partition.
fn operators(world: &World) -> [bool; 2] {
    [110, 120].map(|key| world.chains[6].app.may_sign(&Author::Operator(AIR), &secret(key).identity()))
}

fn rotate_and_finish_joining(mut world: World) {
    world.order(json!({"op": "rotate_operator", "key": "r", "ledger": "air", "identities": [secret(120).identity()]}));
    carry(&mut world, PartitionId::listed(0), ADDED);
    assert!(!is_open(&world, ADDED, PartitionId::listed(3)), "air has joined already");
    assert!(!denies_the_account(&world), "it is denied halfway");
    assert!(!operators(&world)[0], "the old key still signs");
    for _ in 0..4 {
        carry(&mut world, ADDED, PartitionId::listed(0));
        world.chain("air").commit(vec![]);
        carry(&mut world, PartitionId::listed(0), ADDED);
    }
    assert_eq!(operators(&world), [false, true]);
}

#[test]
fn nor_does_it_if_its_operator_changes_keys_meanwhile() {
    rotate_and_finish_joining(joining(25));
}

#[test]
fn a_key_that_a_recovery_has_sent_ahead_ends_with_its_rotation() {
    let mut world = joining(33);
    world.chain("air").recover(AIR, Hash::ZERO, Repair::default());
    world.chains[ADDED.index()].recover(AIR, Hash::ZERO, Repair::default());
    for chain in [0, 6, 6] {
        world.chains[chain].commit(Vec::new());
    }
    (0..4).for_each(|_| carry(&mut world, PartitionId::listed(0), ADDED));
    assert_eq!(operators(&world), [true, false]);
    rotate_and_finish_joining(world);
}

#[test]
fn retired_validators_cannot_open_a_channel() {
    let mut world = greeted();
    let answer = news(&world, ADDED, PartitionId::listed(0)).remove(0);
    reweigh(&mut world);
    assert_eq!(world.chain("air").app.admit(&answer), Err(Rejection::Early));
    world.chain("air").commit(vec![answer]);
    assert!(!is_open(&world, PartitionId::listed(0), ADDED));

    // Once the partition has the present validators, it is greeted again.
    let handover = world.chain("air").sets.last_handover(AIR).unwrap().clone();
    world.chains[6].commit(vec![Entry::Handover(handover)]);
    carry(&mut world, ADDED, PartitionId::listed(0));
    assert!(!is_open(&world, PartitionId::listed(0), ADDED));
    carry(&mut world, PartitionId::listed(0), ADDED);
    carry(&mut world, ADDED, PartitionId::listed(0));
    assert!(is_open(&world, PartitionId::listed(0), ADDED));
}

#[test]
fn an_approval_that_replaces_another_is_exported_anew() {
    let mut world = World::new(1);
    let given_up = proposal(&world, &[AIR, RAIL]);
    assert_eq!(approve(&mut world, &given_up, "first", false), None);
    reweigh(&mut world);
    let version = |world: &World| world.chains[0].app.export_version(AIR, &world.chains[0].sets);
    let (before, addition) = (version(&world), proposal(&world, &[AIR, RAIL]));
    let outdated = exports(&world, PartitionId::listed(0), ADDED).next().unwrap();
    assert_eq!(approve(&mut world, &addition, "second", true), None);
    world.chains.push(Chain::at_origin(&NETWORK.with(addition.into()).unwrap(), ADDED, 1));
    assert!(world.chains[6].app.imports(&outdated).is_empty());
    assert_ne!(version(&world), before);
    carry(&mut world, PartitionId::listed(0), ADDED);
    carry(&mut world, ADDED, PartitionId::listed(0));
    assert!(is_open(&world, PartitionId::listed(0), ADDED));
}

#[test]
fn an_answer_that_can_no_longer_open_a_channel_is_not_waited_for() {
    let mut world = greeted();
    let answer = exports(&world, ADDED, PartitionId::listed(0)).next().unwrap();
    assert_eq!(world.chains[0].app.imports(&answer).len(), 1);
    reweigh(&mut world);
    assert!(world.chains[0].app.imports(&answer).is_empty());
}

#[test]
fn an_export_waits_while_the_channel_is_that_of_a_proposal_with_other_ledgers() {
    let (ahead, mut behind) = (greeted(), World::new(1));
    let given_up = Addition { ledgers: vec![AIR, HOTEL], ..proposal(&behind, &[AIR, RAIL]) };
    assert_eq!(approve(&mut behind, &given_up, "a", false), None);
    let (answer, app) = (exports(&ahead, ADDED, PartitionId::listed(0)).next().unwrap(), &behind.chains[0].app);
    assert!(app.lags_behind(&answer) && app.imports(&answer).is_empty() && !app.disputes(&answer));
}

/// Nobody acknowledges what is sent there, so an account could congest the channel for good.
#[test]
fn an_account_cannot_send_quota_to_a_partition_that_has_not_answered() {
    let mut world = greeted();
    world.stock("air", "seat", "0-9", "air+hotel");
    let rules = json!({"max_per_account": 90});
    world.send(json!({"op": "set_rules", "key": "r", "ledger": "air", "pools": ["seat"], "rules": rules}));
    let reasons = ["air+hotel", "air"].map(|from| {
        let chain = world.chain(from);
        let (seniority, ask) = (Seniority { since_ms: chain.time_ms, lot: 0 }, vec![(PoolDigest::of("seat"), 1)]);
        let body = Body::Pull(Pull { ledger: AIR, to: ADDED, seniority, ask: Ask::Quota(ask) }.into());
        let (author, key) = (Author::Account(ACCOUNT.into()), secret(ACCOUNT_SEED).clone());
        let mut signer = BatchSigner::new(NETWORK.clone(), chain.id, author, key);
        let block = chain.commit(vec![signer.seal(0, &[Command { key: Key::new("p").unwrap(), body }]).0]);
        let reason = chain.app.receipts(&block).unwrap().put_off(0, 0);
        world.carry();
        reason
    });
    assert_eq!((world.chain("air").app.channel(AIR, ADDED).sent, reasons), (1, [None, Some(Reason::Busy)]));
}

/// The partition knows no operator yet, so any key will do, and only the validators' own refusal stands in the way.
#[test]
fn a_recovery_is_only_for_signing_by_hand() {
    let mut world = greeted();
    let chain = &mut world.chains[6];
    let mut set = ValidatorSet::clone(chain.sets.latest(AIR));
    (set.id, set.validators) = (set.id.next(), set.validators[2..].into());
    let (parent, repair) = (chain.tips[&AIR], Repair::default());
    let recovery = Recovery { ledger: AIR, parent, plan: Hash::ZERO, repair, next_set: set.into() };
    let signature = NETWORK.scheme().sign(secret(2), &recovery.digest(&NETWORK));
    let entry = Approved { recovery, operator: secret(2).identity(), signature }.entry();
    assert!(chain.app.admit(&entry).is_err());
    chain.solo(AIR, vec![entry]);
    assert_eq!((chain.sets.latest(AIR).validators.len(), chain.concerns.is_recovery), (1, true));
}

#[test]
fn a_new_partition_is_sent_the_policy_in_steps() {
    let mut world = greeted_under(Rules::V3);
    for page in 0..64 {
        let pools = Vec::from_iter((0..256).map(|pool| format!("{page}/{pool}")));
        let (key, rules) = (page.to_string(), json!({"shared": true}));
        world.order(
            json!({"op": "set_rules", "key": key, "ledger": "air", "pools": pools, "create": true, "rules": rules}),
        );
    }
    assert_eq!(world.chain("air").app.channel(AIR, ADDED).sent, 1);
    world.chain("air").app.book.state.summary.work_since_snapshot = u64::MAX;
    carry(&mut world, ADDED, PartitionId::listed(0));
    // A transfer has up to 1,024 items.
    assert!(world.chain("air").app.channel(AIR, ADDED).sent < 16, "the whole policy left in one block");

    // A replica that is restored halfway goes on alike.
    let (chain, mut restored) = (world.chain("air"), inventory(PartitionId::listed(0), 2, 1));
    let tip = chain.tips[&AIR];
    restored.restore(&chain.blocks[&tip].header, &mut chain.snapshots[&tip].iter().cloned()).unwrap();
    assert_eq!(chain.app.due_ms(), Some(chain.time_ms));
    let block = chain.commit(vec![]);
    let Header { draft, results } = &chain.blocks[&block].header;
    assert_eq!((&restored.execute(draft, &[]).unwrap().results, chain.app.due_ms()), (results, None));
    carry(&mut world, PartitionId::listed(0), ADDED);
    let is_shared = |page| world.chains[6].app.read_pool(0, AIR, &format!("{page}/255")).rules.shared;
    assert!((0..64).all(is_shared) && world.chains[6].app.knows_operators_of(AIR));
}

#[test]
fn until_a_new_partition_has_the_whole_policy_nobody_books_there_and_no_unit_arrives_before_its_closure() {
    let mut world = greeted_under(Rules::V3);
    for page in 0..24 {
        let pools = Vec::from_iter((0..1_024).map(|pool| format!("{page}/{pool}")));
        let (key, rules) = (page.to_string(), json!({"shared": true}));
        world.order(
            json!({"op": "set_rules", "key": key, "ledger": "air", "pools": pools, "create": true, "rules": rules}),
        );
    }
    world.order(json!({"op": "close", "key": "c", "ledger": "air", "pools": ["23/0"], "units": "0-4"}));
    carry(&mut world, ADDED, PartitionId::listed(0));
    let body = Body::Stock(StockBody { pools: vec!["23/0".into()], units: "0-9".parse().unwrap(), to: ADDED });
    let stock = [Command { key: Key::new("s").unwrap(), body }];
    let batch = BatchSigner::new(NETWORK.clone(), PartitionId::listed(0), Author::Operator(AIR), secret(110).clone())
        .seal(0, &stock)
        .0;
    for (entries, is_done) in [(vec![batch], false), (vec![], true)] {
        world.chain("air").commit(entries);
        carry(&mut world, PartitionId::listed(0), ADDED);
        assert_eq!(world.chains[6].pool(AIR, "23/0")[0], "5-9");
        let books = world.chains[6].app.read_account(AIR, ACCOUNT).is_some();
        assert_eq!(books, is_done);
    }
}

#[test]
fn a_new_partition_keeps_its_part_of_a_cap_that_is_divided_before_it_is_told_of_the_pool() {
    let mut world = greeted_under(Rules::V3);
    for page in 0..26 {
        let (count, rules) = if page < 25 { (1_024, json!({})) } else { (1, json!({"max_per_account": 8})) };
        let pools = Vec::from_iter((0..count).map(|pool| format!("{page}/{pool}")));
        let (key, rules) = (page.to_string(), with(rules, "shared", true));
        world.order(
            json!({"op": "set_rules", "key": key, "ledger": "air", "pools": pools, "create": true, "rules": rules}),
        );
    }
    [3, 5].repeat(8).into_iter().for_each(|to| carry(&mut world, PartitionId::listed(0), PartitionId::listed(to)));
    // The channel opens, and the last reports come in.
    let entries = [ADDED, PartitionId::listed(3), PartitionId::listed(5)]
        .map(|from| news(&world, from, PartitionId::listed(0)))
        .concat();
    world.chain("air").commit(entries);
    for _ in 0..8 {
        world.chain("air").commit(vec![]);
        carry(&mut world, PartitionId::listed(0), ADDED);
        carry(&mut world, ADDED, PartitionId::listed(0));
    }
    let chain = &mut world.chains[ADDED.index()];
    let ask = crate::pulling::pull("q", "air", chain.time_ms, Ask::Quota(vec![(PoolDigest::of("25/0"), 2)]));
    let Body::Pull(pull) = ask.body else { unreachable!() };
    let ask = Command { body: Body::Pull(Pull { ledger: AIR, ..*pull }.into()), ..ask };
    let block = chain.commit(vec![crate::pulling::batch(chain, &[ask])]);
    assert_eq!(crate::pulling::refusal(chain, block), None, "it has no quota to give");
}

#[test]
fn an_addition_that_is_installed_after_a_leaving_does_not_undo_it() {
    let (mut world, base) = (greeted(), PartitionId::listed(0));
    world.order(json!({"op": "leave_partner", "key": "l", "ledger": "air", "partner": "rail"}));
    carry(&mut world, ADDED, base);
    carry(&mut world, base, ADDED);
    assert_eq!(world.chain("air").app.disallowed(ADDED), Some(RAIL));
    assert_eq!(world.chains[ADDED.index()].app.bar(false), Some(Reason::NotAllowed));

    world.order(json!({"op": "allow_partners", "key": "back", "ledger": "air", "partners": ["rail"]}));
    carry(&mut world, base, ADDED);
    assert_eq!(world.chains[ADDED.index()].app.bar(false), None);
}
