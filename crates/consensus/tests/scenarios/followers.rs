//! A gateway's first visit to a partition, and how seldom it must speak after that.

use chimera_consensus::Message;

use crate::cluster::{Cluster, GATEWAY, secret};
use crate::disjoint;
use crate::fakes::Command;

#[test]
fn a_first_bundle_is_given_up_if_its_account_is_never_admitted() {
    let mut cluster = Cluster::unopened(0..4, 4..8);
    cluster.replica(GATEWAY).app_mut().awaits_admission = true;
    assert!(cluster.replica(GATEWAY).submit(Command::Bundle(0).entry()).is_err());
    cluster.replica(GATEWAY).submit_ahead(Command::Bundle(0).entry(), Vec::new()).unwrap();
    for is_kept in [true, false] {
        cluster.run(3_000);
        assert_eq!(cluster.replica(GATEWAY).status().oldest_pending.is_some(), is_kept);
    }
}

#[test]
fn a_follower_that_is_served_renews_nothing_but_what_a_broken_connection_took() {
    let mut cluster = disjoint();
    let usual_ms = cluster.load(1_000, |_, _| {});
    cluster.load(3_000, |cluster, ms| {
        for index in (0..8).filter(|index| ms == 200 * *index as u64) {
            let now = cluster.clock();
            cluster.replica(index).peer_down(secret(GATEWAY).identity(), now);
            cluster.replica(GATEWAY).peer_down(secret(index).identity(), now);
        }
    });
    cluster.run(10_000);
    cluster.losing = Some(|from, message| {
        assert!(from != GATEWAY || !matches!(message, Message::Follow { .. }), "{message:?}");
        false
    });
    let wait_ms = cluster.load(8_000, |_, _| {});
    assert!(wait_ms <= usual_ms + 10, "{wait_ms} ms, and {usual_ms} before");
}
