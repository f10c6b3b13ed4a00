//! Regions of four and five validators, so that some blocks pass through two relays.

use chimera_consensus::{Message, Output};
use chimera_types::{Ballot, Hash, Kind, SetId, Statement};

use crate::cluster::{A, B, Cluster, GATEWAY, secret};

fn busy_cluster() -> Cluster {
    let mut cluster = Cluster::new(0..GATEWAY, 0..GATEWAY);
    // Long enough for the fetches of the first blocks to be forgotten.
    cluster.load(300, |_, _| {});
    cluster.proposals_sent.clear();
    cluster
}

#[test]
fn each_validator_gets_one_copy_of_a_block_and_passes_on_three_at_most() {
    let mut cluster = busy_cluster();
    let before = cluster.replica(GATEWAY).decided(A).0;
    cluster.load(500, |_, _| {});
    let blocks = (cluster.replica(GATEWAY).decided(A).0 - before) as usize;
    assert_eq!(cluster.proposals_sent.values().sum::<usize>(), blocks * (GATEWAY - 1));
    assert_eq!(cluster.proposals_sent.values().max(), Some(&(3 * blocks)));
}

#[test]
fn relays_that_vote_and_pass_nothing_on_are_bypassed() {
    let mut cluster = busy_cluster();
    let leader = cluster.leader();
    let relays = (0..GATEWAY).filter(|&index| !cluster.is_aggregator(index));
    cluster.withholding = relays.collect();
    assert!(cluster.load(3_000, |cluster, ms| cluster.fetches *= usize::from(ms != 2_500)) < 600);
    assert_eq!(cluster.fetches, 0, "the aggregators should be serving everyone by now");
    assert_eq!(cluster.leader(), leader);
    let decided = cluster.replica(GATEWAY).decided(A);
    assert!((0..GATEWAY).all(|index| cluster.replica(index).decided(A) == decided));
}

#[test]
fn a_gateway_leaves_a_source_that_sends_it_no_proposals() {
    let mut cluster = busy_cluster();
    let usual = cluster.load(500, |_, _| {});
    cluster.starving_gateway = cluster.gateways_source;
    cluster.load(2_000, |_, _| {});
    let wait = cluster.load(500, |_, _| {});
    assert!(wait < usual + 50, "{wait} ms, for {usual}");
}

#[test]
fn an_aggregator_feeds_the_one_beyond_it_until_it_fails_to() {
    // Clients make r0 the best place for a leader, and r1 lies on its way to r2.
    let places = [("clients", 0u32), ("r0", 60), ("r1", 100), ("r2", 140)];
    let from = |here: u32| places.iter().map(|&(name, there)| (name.into(), here.abs_diff(there))).collect();
    let trips = places.iter().map(|&(name, at)| (name.into(), from(at))).collect();
    let mut cluster = Cluster::placed(0..GATEWAY, 0..GATEWAY, trips);
    cluster.load(1_000, |_, _| {});
    let (leader, before) = (cluster.leader(), cluster.replica(GATEWAY).decided(A).0);
    cluster.proposals_sent.clear();
    cluster.load(500, |_, _| {});
    let blocks = (cluster.replica(GATEWAY).decided(A).0 - before) as usize;
    assert_eq!(cluster.proposals_sent[&leader], 2 * blocks, "one copy for r1's aggregator, and one for its own region");

    cluster.withholding = (1..GATEWAY).step_by(3).filter(|&index| cluster.is_aggregator(index)).collect();
    assert_eq!(cluster.withholding.len(), 1);
    assert!(cluster.load(2_000, |_, _| {}) < 600);
    assert_eq!(cluster.leader(), leader);
    assert!(cluster.withholding.iter().all(|&index| !cluster.is_aggregator(index)));
}

/// Two aggregators that each took the other for their audience passed such a polka back and forth without end.
#[test]
fn a_polka_below_the_root_is_not_passed_on_each_time_it_comes() {
    let mut cluster = busy_cluster();
    cluster.load(3_000, |_, _| {});
    let ballot = Ballot { term: 9, round: 0, sets: [A, B].map(|ledger| SetId { ledger, epoch: 0 }).into() };
    let polka = cluster.quorum(Statement { kind: Kind::OneB, ballot, height: 1, block: Hash([7; 32]) }, 0..GATEWAY);
    let (now, from) = (cluster.clock(), secret(0).identity());
    for index in 1..GATEWAY {
        let replica = cluster.replica(index);
        let mut deliver = || {
            replica.receive(from, Message::Quorum(polka.clone()), now);
            let is_relayed = |output: &Output| matches!(output, Output::Send { message: Message::Quorum(sent), .. } if *sent == polka);
            replica.outputs().iter().any(is_relayed)
        };
        deliver();
        assert!(!deliver(), "validator {index}");
    }
}

#[test]
fn a_gateway_finds_a_way_to_a_leader_that_has_lost_it_and_any_one_validator() {
    // In the second layout, two validators take all of the first turns to lead.
    for validators in [[0, 1, 2, 3], [0, 1, 2, 5]] {
        for lost in validators {
            let mut cluster = Cluster::base_chain(validators);
            let leader = cluster.leader();
            cluster.severed =
                [GATEWAY, lost].into_iter().filter(|&peer| peer != leader).map(|peer| (leader, peer)).collect();
            cluster.load(2_000, |_, _| {});
            let wait = cluster.load(2_000, |_, _| {});
            assert!(wait < 1_000 && cluster.leader() == leader, "{lost} of {validators:?}: {wait}");
        }
    }
}
