//! What one message can cost a validator, with real signatures. Each of these once stopped a partition for seconds.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use crate::common::*;
use chimera_consensus::{Message, Proposal, Route};
use chimera_node::*;
use chimera_types::*;
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;

/// Checking the cards below takes over a second.
const COST_MAX: Duration = Duration::from_millis(100);
const UNKNOWN_PEER: u8 = 9;
const ACCOUNT: u8 = 100;

static CARDS: LazyLock<Vec<Validator>> =
    LazyLock::new(|| (0..980).map(|number| made_up(&number.to_string())).collect());

fn made_up(name: &str) -> Validator {
    let secret = Secret::from_seed(Hash::of("made up", name).0);
    Validator { card: Card::new(name.into(), "r".into(), "a".into(), &secret), weight: 1 }
}

/// A handover of the shared partition's first ledger, which none of its validators signed. The sum verifies all the same,
/// since the last cards of the set that it encloses for the partner cancel their keys.
fn false_handover(network: &Network, channels: Hash) -> Arc<Handover> {
    let (real, partner) = (network.ledger(0).set.clone(), SetId { ledger: 1, epoch: 0 });
    let mut signing =
        vec![Validator { card: Card::new("own".into(), "r".into(), "a".into(), &secret(UNKNOWN_PEER)), weight: 1 }];
    for validator in &real.validators {
        let mut negated = made_up(&format!("minus {}", validator.card.name));
        negated.card.vote_key = validator.card.vote_key;
        negated.card.vote_key.0[0] ^= 0x20;
        signing.push(negated);
    }
    let validators = CARDS.iter().chain(&signing).cloned().collect();
    let enclosed = Arc::new(ValidatorSet { id: partner, validators, min_margin: 1, require_overlap: false });
    let set = Arc::new(ValidatorSet { id: SetId { ledger: 0, epoch: 1 }, ..ValidatorSet::clone(&real) });
    let links = [real.id, partner].map(|set| Link { set, parent: Hash::ZERO }).into();
    let draft = Draft { partition: BOTH, height: 1, links, time_ms: 0, settled: 0, body: Hash::ZERO };
    let results = Results { outcomes: Hash::ZERO, outcome_count: 0, channels, handovers: vec![set.hash()] };
    let header = Header { draft, results };
    let ballot = Ballot { term: 0, round: 0, sets: vec![real.id, partner] };
    let statement = Statement { kind: Kind::TwoA, ballot, height: 1, block: header.hash() };

    let (committee, digest) =
        (Committee::new(Scheme::Bls, vec![real.clone(), enclosed.clone()]), statement.digest(network, BOTH));
    let mut signers = Signers::none(committee.members().len());
    for validator in real.validators.iter().chain(&signing) {
        signers.insert(committee.index_of(&validator.card.identity).unwrap());
    }
    let signature = Scheme::Bls.aggregate([&secret(UNKNOWN_PEER).share(Scheme::Bls, &digest)].into_iter()).unwrap();
    assert!(committee.signed(&signers, &digest, &signature));
    Arc::new(Handover {
        set,
        header,
        decision: Quorum { enclosed: vec![enclosed], ..Quorum::new(statement, signers, signature) },
    })
}

/// That handover, as the news which the first ledger's base chain needs of the shared partition.
fn false_entry(network: &Network) -> Entry {
    const PEER_HANDOVER_TAG: u8 = 3;
    Entry::Application(encode(&(PEER_HANDOVER_TAG, 0u8, false_handover(network, Hash::ZERO))).into())
}

/// Transfers to that base chain, with such a decision for their proof.
fn false_import(network: &Network) -> Entry {
    const IMPORT_TAG: u8 = 2;
    let transfers = vec![encode(&(2u8, "x")); 64];
    let link = |chain, bytes: &Vec<u8>| Hash::of("chimera/1/transfer", &(chain, Hash::of_bulk(bytes)));
    let heads = vec![(0u8, HOTEL, 64u64, transfers.iter().fold(Hash::ZERO, link), 0u64, 0u64)];
    let Handover { header, decision, .. } =
        Handover::clone(&false_handover(network, Rules::LATEST.digest("channels", &heads)));
    let proof = Proof { header, descendants: Vec::new(), quorums: vec![decision] };
    Entry::Application(encode(&(IMPORT_TAG, 0u8, proof, heads, Hash::ZERO, transfers, Vec::<Hash>::new())).into())
}

/// The CPU time that a node's thread spends on a message.
fn cost(cluster: &Cluster, (node, partition): (u8, PartitionId), from: u8, message: Message) -> Duration {
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let measure = move |replica: &mut Replica| {
        let (from, now) = (secret(from).identity(), replica.now());
        let before = cpu_time();
        replica.receive(from, message, now);
        replica.tick(now);
        cpu_time() - before
    };
    cluster.ask(node, partition, measure).unwrap()
}

fn leader_of(cluster: &Cluster, partition: PartitionId) -> u8 {
    cluster.ask(GATEWAY, partition, |replica| replica.status().ledgers[0].leader.name[1..].parse().unwrap()).unwrap()
}

#[test]
fn made_up_sets_cost_no_pairings_whoever_sends_them_and_in_whatever_message() {
    let cluster = Cluster::running(&[0, 1, 2, 3], &[4]);
    let removal =
        json!({"op": "set_validators", "key": "v", "ledger": "hotel", "validators": [{"name": "v3", "weight": 0}]});
    let (handover, entries) =
        (false_handover(&cluster.network, Hash::ZERO), [false_entry, false_import].map(|make| make(&cluster.network)));
    let check = |what: &str, spent: Duration| assert!(spent < COST_MAX, "{what} took {spent:?}");

    // The sender is a validator, an account, and then the leader itself.
    let leader = leader_of(&cluster, HOTEL);
    for entry in &entries {
        for from in [(leader + 1) % 4, ACCOUNT] {
            check("an entry", cost(&cluster, (leader, HOTEL), from, Message::Submit(entry.clone())));
            check("a complaint", cost(&cluster, (leader, HOTEL), from, Message::Complain(entry.clone())));
        }
    }
    for (entry, voter) in entries.iter().zip([1, 2].map(|step| (leader + step) % 4)) {
        let tip = |replica: &mut Replica| {
            (replica.status().ledgers[0].term, replica.block(&replica.decided(0).1).unwrap().header.clone())
        };
        let (term, mut header) = cluster.ask(voter, HOTEL, tip).unwrap();
        (header.draft.links[0].parent, header.draft.height) = (header.hash(), header.draft.height + 1);
        header.draft.body = Rules::LATEST.body_digest(&[entry.hash()]);
        let ballot = Ballot { term, round: 0, sets: header.draft.sets() };
        let block = Arc::new(Block { header, entries: vec![entry.clone()] });
        let route = Route { aggregators: vec![secret(leader).identity()], ..Route::default() };
        let mut proposal =
            Proposal { ballot, block, route, more: false, signature: Signature([0; 64]), quorums: Vec::new() };
        proposal.sign(&cluster.network, &secret(leader));
        check("a block", cost(&cluster, (voter, HOTEL), leader, Message::Proposal(Arc::new(proposal))));
    }

    // With a real handover under that number, the false one passes for its rival.
    cluster.submit(GATEWAY, [removal]);
    cluster.wait(4, BOTH, |replica| replica.sets().latest(0).id.epoch == 1);
    for from in [UNKNOWN_PEER, 3, 0] {
        check("handovers", cost(&cluster, (4, BOTH), from, Message::Handovers(vec![handover.clone(); 3])));
        let line = Message::Line { handover: handover.clone(), line: Hash::ZERO };
        check("a line", cost(&cluster, (4, BOTH), from, line));
        check("a quorum", cost(&cluster, (4, BOTH), from, Message::Quorum(handover.decision.clone())));
    }
    cluster.book(GATEWAY, "after");
}
