//! A gateway's first visit to a partition, and how seldom it must speak after that.

use chimera_consensus::{Message, Standing};
use chimera_types::{PartitionId, SetId, Transit};

use crate::cluster::{A, B, Cluster, GATEWAY, secret};
use crate::disjoint;
use crate::fakes::Command;

#[test]
fn a_first_bundle_waits_at_the_leader_and_follows_its_accounts_admission() {
    let mut cluster = Cluster::unopened(0..4, 4..8);
    for index in 0..8 {
        let (ledger, now) = (if index < 4 { A } else { B }, cluster.clock());
        cluster.replica(index).app_mut().awaits_admission = true;
        cluster.replica(index).begin_side(SetId { ledger, epoch: 0 }, Standing::Ready, now);
    }
    cluster.kill(GATEWAY);
    cluster.run(5_000);
    cluster.tape.awaits_admission = true;
    cluster.start(GATEWAY);
    cluster.losing = Some(|from, message| {
        from == GATEWAY && matches!(message, Message::Submit(_) | Message::SubmitAfter(..) | Message::Complain(_))
    });
    let gateway = cluster.replica(GATEWAY);
    let awaited = Transit { ledger: A, from: PartitionId::listed(0), to: gateway.sets().partition(), count: 1 };
    let bundle = gateway.submit_ahead(Command::Bundle(0).entry(), vec![awaited]).unwrap();
    cluster.run(1_200);
    assert!(cluster.proven(&bundle).is_none());

    let leader = (0..8).find(|&index| cluster.replica(index).is_leader()).unwrap();
    cluster.replica(leader).submit(Command::Admission.entry()).unwrap();
    let wait_ms = (1..3_000).find(|_| {
        cluster.run(1);
        cluster.proven(&bundle).is_some_and(|proven| proven.full)
    });
    // Five trips of 20 ms decide both blocks, one tells the gateway, and it fetches the settled blocks and then the rest.
    assert!(wait_ms.is_some_and(|ms| ms < 11 * 20), "{wait_ms:?}");
}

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
