//! Regions of four and five validators, so that some blocks pass through two relays.

use crate::cluster::{A, Cluster, GATEWAY};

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
    let relays = (0..GATEWAY).filter(|&index| !cluster.is_hub(index));
    cluster.withholding = relays.collect();
    assert!(cluster.load(3_000, |cluster, ms| cluster.fetches *= usize::from(ms != 2_500)) < 600);
    assert_eq!(cluster.fetches, 0, "the hubs should be serving everyone by now");
    assert_eq!(cluster.leader(), leader);
    let decided = cluster.replica(GATEWAY).decided(A);
    assert!((0..GATEWAY).all(|index| cluster.replica(index).decided(A) == decided));
}
