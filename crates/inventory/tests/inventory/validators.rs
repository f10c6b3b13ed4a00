use std::sync::Arc;

use chimera_inventory::Accusation;
use chimera_ops::*;
use chimera_types::*;
use serde_json::{Value, json};

use crate::harness::*;

fn change(key: &str, ledger: &str, validators: Value) -> Value {
    json!({"op": "set_validators", "key": key, "ledger": ledger, "validators": validators})
}

fn joins(seed: u8, weight: u32) -> Value {
    json!({"name": format!("v{seed}"), "weight": weight, "card": card(seed)})
}

fn weights(chain: &Chain, ledger: LedgerId) -> Vec<(&str, u32)> {
    chain.app.validators(ledger).unwrap().validators.iter().map(|v| (&*v.card.name, v.weight)).collect()
}

#[test]
fn changes_in_one_block_make_one_set_which_every_partition_adopts_in_order() {
    let mut world = World::stocked();
    let base = world.chain("hotel");
    let ops = [change("a", "hotel", json!([joins(9, 2)])), change("b", "hotel", json!([{"name": "v3", "weight": 0}]))];
    let block = base.commit(vec![base.batch(&ops)]);
    assert_eq!(base.outcome(block, (0, 1), &ops[1], &[HOTEL]).epoch, Some(1));
    assert_eq!(world.order(change("c", "hotel", json!([{"name": "v0", "weight": 5}]))).epoch, Some(2));

    let second = Entry::Handover(world.chain("hotel").sets.history()[1].clone());
    assert_eq!(world.main().app.admit(&second), Err(Rejection::Early));
    world.carry();
    assert_eq!(weights(world.main(), HOTEL), [("v0", 5), ("v1", 3), ("v9", 2)]);
    assert_eq!(world.send(trip("t", 1)).status, Status::Committed);
}

#[test]
fn bad_changes_and_forged_handovers_leave_the_set_alone() {
    let mut world = World::stocked();
    let forged = Card { address: "elsewhere:1".into(), ..card(9) };
    let twin = Card::new("twin".into(), "here".into(), "localhost:1".into(), secret(0));
    let everyone = ["v0", "v1", "v3"].map(|name| json!({"name": name, "weight": 0}));
    let no_card = json!([{"name": "v9", "weight": 1}]);
    let bad = [
        json!([with(joins(9, 1), "card", json!(forged))]),
        json!([{"name": "twin", "weight": 1, "card": twin}]),
        json!(everyone),
        no_card,
    ];
    for (key, validators) in bad.into_iter().enumerate() {
        assert_eq!(world.send(change(&key.to_string(), "hotel", validators)).reason, Some(Reason::InvalidValidators));
    }
    world.order(change("good", "hotel", json!([joins(9, 2)])));
    let mut handover = Handover::clone(&world.chain("hotel").sets.history()[0]);
    Arc::make_mut(&mut handover.set).validators[0].weight = 99;
    let (chain, forged) = (world.main(), Entry::Handover(Arc::new(handover)));
    assert_eq!(chain.app.admit(&forged), Err(Rejection::Invalid));
    chain.commit(vec![forged]);
    assert_eq!(chain.app.validators(HOTEL).unwrap().id.epoch, 0);
}

#[test]
fn a_move_is_proven_after_both_ledgers_of_its_source_have_changed_their_sets() {
    let mut world = World::new(1);
    world.stock("hotel", "room", "0-9", "air+hotel");
    for (key, ledger) in ["air", "hotel", "air"].into_iter().enumerate() {
        world.send(change(&key.to_string(), ledger, json!([joins(10 + key as u8, 9)])));
    }
    world.chain("air+hotel").commit(vec![]);
    world.send(move_rooms("m", 4, "air+hotel", "hotel+rail"));
    let chain = world.main();
    assert_eq!(chain.pool(HOTEL, "room")[0], "0-3");

    let chain = world.chain("hotel");
    let tip = chain.tips[&HOTEL];
    chain.app = inventory(chain.id, 2, 1);
    chain.app.restore(&chain.blocks[&tip].header, &mut chain.snapshots[&tip].iter().cloned()).unwrap();
    world.order(move_rooms("n", 4, "air+hotel", "hotel+rail"));
    assert_eq!(world.imports(HOTEL, "air+hotel", "hotel").len(), 1);
    world.carry();
    assert_eq!(world.main().pool(HOTEL, "room")[0], "0-7");
}

#[test]
fn require_overlap_refuses_bundles_while_the_margin_is_gone() {
    let mut world = World::stocked();
    world.send(change("apart", "rail", json!([{"name": "v4", "weight": 100}])));
    assert_eq!(world.send(trip("a", 1)).status, Status::Committed);
    world.send(json!({"op": "set_validators", "key": "strict", "ledger": "hotel", "require_overlap": true}));
    assert!(world.main().app.lacks_overlap() && !world.chain("hotel").app.lacks_overlap());
    assert_eq!(world.send(trip("b", 1)).reason, Some(Reason::InsufficientOverlap));
    assert_eq!(world.send(amend("cancel", "c", "a")).effect, Some(Effect::Released));
    world.send(change("together", "rail", json!([{"name": "v4", "weight": 1}])));
    assert_eq!(world.send(trip("d", 1)).status, Status::Committed);
}

/// Two votes by `signer`, which are said to be v1's.
fn evidence_from(network: &Network, partition: PartitionId, signer: u8) -> Arc<Evidence> {
    let vote = |block| {
        let ballot = Ballot { term: 1, round: 0, sets: vec![SetId { ledger: AIR, epoch: 0 }] };
        let statement = Statement { kind: Kind::OneB, ballot, height: 4, block: Hash([block; 32]) };
        Vote::new(statement.clone(), secret(signer).share(Scheme::Simulated, &statement.digest(network, partition)))
    };
    Arc::new(Evidence { partition, offender: secret(1).vote_key(), votes: [1, 2].map(vote) })
}

fn ferry(min_margin: u32) -> Arc<Charter> {
    let set = ValidatorSet { id: SetId { ledger: 77, epoch: 0 }, min_margin, ..(*NETWORK.ledger(HOTEL).set).clone() };
    let ledger = Ledger { name: "ferry".into(), set: set.into(), ..NETWORK.ledger(HOTEL).clone() };
    Arc::new(Charter { network: NETWORK.id(), ledger })
}

#[test]
fn evidence_from_a_chartered_ledger_has_one_effect_whatever_charters_a_replica_has() {
    let [informed, misled] = [1, 2].map(|margin| NETWORK.with_charter(&ferry(margin), Source::User).unwrap());
    let (networks, base) = ([&informed, &misled, &NETWORK], NETWORK.base_chain(HOTEL));
    let sources = [PartitionId::chartered(77), PartitionId::opened(&[HOTEL, 77], 0).unwrap()];
    for evidence in sources.map(|source| evidence_from(&informed, source, 1)) {
        let [right, wrong] = [&informed, &misled].map(|network| Accusation::new(evidence.clone(), network).entry());
        for (entry, counts) in [(right, true), (wrong, false), (Entry::Evidence(evidence), false)] {
            let tips = networks.map(|network| {
                let mut chain = Chain::at_origin(network, base, u64::MAX);
                assert_eq!(chain.app.admit(&entry).is_ok(), counts);
                let tip = chain.commit(vec![entry.clone()]);
                assert_eq!(weights(&chain, HOTEL).iter().all(|(name, _)| *name != "v1"), counts);
                tip
            });
            assert_eq!(tips, [tips[0]; 3]);
        }
    }
}

#[test]
fn under_rules_4_the_header_says_whether_such_evidence_has_counted() {
    let informed = NETWORK.with_charter(&ferry(1), Source::User).unwrap();
    // It stands in for voters who had the charter: evidence that verifies there doesn't here, and results name no network.
    let twin = Genesis { name: "twin".into(), ..NETWORK.genesis().clone() };
    let twin = Network::with_scheme(twin, Scheme::Simulated).unwrap();
    let entries = [Entry::Evidence(evidence_from(&twin, PartitionId::chartered(77), 1))];
    for (rules, network) in [(Rules::V4, &*NETWORK), (Rules::V4, &informed), (Rules::V5, &informed)] {
        let base = NETWORK.base_chain(HOTEL);
        let mut voters = Chain::at_origin(&twin, base, u64::MAX);
        voters.rules = rules;
        let block = voters.joint(entries.to_vec());
        let mut header = voters.blocks[&block].header.clone();
        header.draft.links[0].parent = network.origin(base);
        let replayed = Chain::at_origin(network, base, u64::MAX).app.replay(&header, &entries, &[entries[0].hash()]);
        assert_eq!(replayed.map(|execution| execution.next_sets.len()).ok(), (rules == Rules::V4).then_some(1));
    }
}

#[test]
fn evidence_of_double_signing_drops_the_offender() {
    let evidence = |signer| Entry::Evidence(evidence_from(&NETWORK, PartitionId::listed(0), signer));
    let mut world = World::stocked();
    let base = world.chain("hotel");
    assert_eq!(base.app.admit(&evidence(0)), Err(Rejection::Invalid));
    base.commit(vec![evidence(0)]);
    assert_eq!(base.app.admit(&evidence(1)).unwrap().owner, Some(HOTEL));
    base.commit(vec![evidence(1), evidence(1)]);
    assert_eq!(base.app.admit(&evidence(1)), Err(Rejection::Stale));
    world.carry();
    assert_eq!(weights(world.main(), HOTEL), [("v0", 3), ("v3", 1)]);
}

#[test]
fn a_change_takes_effect_only_on_the_set_that_it_was_checked_against() {
    let mut world = World::stocked();
    let base = world.chain("hotel");
    // A batch that is to make the set with this number.
    let removal = |name: &str, epoch| {
        let command = operation(change(name, "hotel", json!([{"name": name, "weight": 0}]))).compile(&NETWORK, None);
        let mut signer =
            BatchSigner::new(NETWORK.clone(), NETWORK.base_chain(HOTEL), Author::Operator(HOTEL), secret(111).clone());
        signer.seal(epoch, [&command.unwrap()]).0
    };
    let put_off = |base: &mut Chain, batches: Vec<Entry>| {
        let (count, block) = (batches.len(), base.commit(batches));
        Vec::from_iter((0..count).map(|entry| base.app.receipts(&block).unwrap().put_off(entry, 0)))
    };
    let outrun = Some(Reason::ValidatorsChanged);
    assert_eq!(put_off(base, vec![removal("v0", 1), removal("v1", 1)]), [None, outrun]);
    // A repeat gets its first outcome, and a key that was put off can be used after another check.
    assert_eq!(put_off(base, vec![removal("v1", 1), removal("v0", 1)]), [outrun, None]);
    assert_eq!(weights(base, HOTEL).len(), 2);
    assert_eq!(put_off(base, vec![removal("v1", 2)]), [None]);
    assert_eq!(weights(base, HOTEL).len(), 1);
}
