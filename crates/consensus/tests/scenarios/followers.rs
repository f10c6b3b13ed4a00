//! A gateway's first visit to a partition, and how seldom it must speak after that.

use chimera_consensus::Message;

use crate::cluster::{A, Cluster, GATEWAY, secret};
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

#[test]
fn a_gateway_verifies_few_of_the_decisions_on_a_base_chain_that_nobody_waits_for() {
    let mut cluster = Cluster::base_chain(0..4);
    (cluster.tape.extract_bytes, cluster.tape.are_foreign) = (Some(0), true);
    cluster.disks[GATEWAY] = crate::fakes::new_disk();
    cluster.restart_with(Default::default());
    cluster.run(5_000);
    let mut nonces = 0..;
    let mut steps_in_2_s = |cluster: &mut Cluster| {
        let heights = (0..200).map(|_| {
            cluster.replica(0).submit(Command::Own(A, nonces.next().unwrap()).entry()).unwrap();
            cluster.run(10);
            cluster.replica(GATEWAY).decided(A).0
        });
        std::collections::BTreeSet::from_iter(heights).len()
    };
    let steps = steps_in_2_s(&mut cluster);
    assert!((2..=4).contains(&steps), "{steps}");
    cluster.replica(GATEWAY).set_waiting_clients(true);
    assert!(steps_in_2_s(&mut cluster) > 20);
    cluster.replica(GATEWAY).set_waiting_clients(false);
    steps_in_2_s(&mut cluster);
    cluster.run(1_000);
    assert_eq!(cluster.replica(GATEWAY).decided(A), cluster.replica(0).decided(A));
}

#[test]
fn a_follower_whose_read_has_waited_for_a_block_of_a_base_chain_takes_no_lease_once_it_has_that() {
    let mut cluster = Cluster::base_chain(0..4);
    cluster.run(5_000);
    cluster.losing = Some(|from, message| {
        assert!(from != GATEWAY || !matches!(message, Message::Follow { dormant: false, .. }), "{message:?}");
        false
    });
    for nonce in 0..8 {
        cluster.replica(0).submit(Command::Own(A, nonce).entry()).unwrap();
        cluster.run(10 * nonce + 20);
        let read = cluster.replica(GATEWAY).begin_read();
        cluster.run(1_500);
        assert!(cluster.replica(GATEWAY).read_is_fresh(read, A));
    }
}
