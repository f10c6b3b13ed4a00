//! Fourteen equal validators in three regions, some of whom rest.

use chimera_consensus::Timing;

use crate::cluster::{Cluster, GATEWAY};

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
