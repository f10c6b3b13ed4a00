//! Fourteen equal validators in three regions, some of whom rest.

use chimera_consensus::Timing;

use crate::cluster::{A, Cluster, GATEWAY};
use crate::fakes::Command;

#[test]
fn no_bundle_waits_for_a_timeout_once_nearly_a_third_has_long_been_silent() {
    for first in 0..GATEWAY {
        let mut cluster = Cluster::new(0..GATEWAY, 0..GATEWAY);
        cluster.load(500, |_, _| {});
        let silent = [0, 1, 5, 9].map(|step| (first + step) % GATEWAY);
        cluster.cut.extend(silent);
        assert!(cluster.load(2_000, |_, _| {}) < 3_000, "{silent:?}");
        let wait = cluster.load(1_500, |_, _| {});
        assert!(wait < Timing::default().timeout.as_millis(), "{wait} ms without {silent:?}");
    }
}

/// Sends ten commands, between other bundles if the partition `is_busy`. Returns by how many milliseconds each validator
/// had each decision later than the gateway, in rising order.
fn lags(mut cluster: Cluster, is_busy: bool, command: fn(u64) -> Command) -> Vec<u128> {
    let step = |cluster: &mut Cluster| {
        if is_busy && cluster.now.as_millis().is_multiple_of(20) {
            cluster.submit(Command::Bundle(cluster.now.as_millis() as u64));
        }
        cluster.run(1);
        assert!(cluster.now.as_secs() < 130, "{:?}", cluster.notes);
    };
    let mut lags = Vec::new();
    for number in 0..10 {
        (0..300 + 37 * number).for_each(|_| step(&mut cluster));
        let entry = cluster.submit(command(number));
        while cluster.proven(&entry).is_none() {
            step(&mut cluster);
        }
        let (height, since) = (cluster.replica(GATEWAY).decided(A).0, cluster.now);
        let mut waiting = Vec::from_iter(0..GATEWAY);
        while !waiting.is_empty() {
            let lag = (cluster.now - since).as_millis();
            lags.extend(waiting.extract_if(.., |index| cluster.replica(*index).decided(A).0 >= height).map(|_| lag));
            step(&mut cluster);
        }
    }
    lags.sort_unstable();
    lags
}

/// Any of them may lead the destination.
#[test]
fn every_validator_has_an_urgent_blocks_decision_as_soon_as_the_gateway() {
    let source = lags(Cluster::new(0..GATEWAY, 0..GATEWAY), true, Command::Urgent);
    let idle_base_chain = lags(Cluster::base_chain(0..GATEWAY), false, Command::Urgent);
    for lags in [source, idle_base_chain] {
        assert_eq!(lags.last(), Some(&0), "{lags:?}");
    }
}

#[test]
fn other_blocks_decisions_wait_for_a_later_proposal() {
    let lags = lags(Cluster::new(0..GATEWAY, 0..GATEWAY), true, Command::Bundle);
    assert!(lags[lags.len() / 4] > 0, "{lags:?}");
}
