//! Ledger A works solo for a very long time, while B is away.

use std::time::Duration;

use chimera_consensus::{Message, Note, Timing};
use chimera_types::{Entry, Hash};

use crate::cluster::{A, Cluster, GATEWAY};
use crate::disjoint;
use crate::fakes::Command;

fn merges_again(cluster: &mut Cluster) {
    cluster.cut.clear();
    cluster.run(20_000);
    assert!(cluster.replica(GATEWAY).is_joint(), "{:?}", cluster.notes);
    assert!(cluster.load(500, |_, _| {}) <= 160);
}

#[test]
fn a_chain_longer_than_its_partner_can_hold_unexecuted_is_merged() {
    let mut cluster = disjoint();
    cluster.restart_with(Timing { block_interval: Duration::from_millis(1), ..Timing::default() });
    cluster.cut.extend(4..8);
    for number in 0.. {
        cluster.submit(Command::Own(A, number));
        cluster.run(4);
        if cluster.replica(GATEWAY).decided(A).0 > 5_000 {
            break;
        }
    }
    merges_again(&mut cluster);
}

fn with_a_restricted_ledger() -> Cluster {
    let mut cluster = disjoint();
    cluster.restart_with(Timing { quota_bytes: 4 << 20, ..Timing::default() });
    cluster.cut.extend(4..8);
    // Each marker asks A to pad its chain with a window of blocks.
    for marker in 0..40 {
        let entry = Entry::Marker { ledger: A, nonce: Hash::of("marker", &marker), rejoin: true };
        cluster.replica(0).submit(entry).unwrap();
        cluster.run(1_000);
    }
    assert!(cluster.notes.iter().any(|(_, note)| *note == Note::Restricted(A)));
    cluster
}

#[test]
fn a_few_faulty_leaders_in_a_row_do_not_put_off_a_restricted_ledgers_merge() {
    let mut cluster = with_a_restricted_ledger();
    let term = |cluster: &mut Cluster| cluster.replica(GATEWAY).status().ledgers[0].term;
    let first = term(&mut cluster);
    cluster.losing = Some(|_, message| matches!(message, Message::Proposal(proposal) if proposal.ballot.is_joint()));
    cluster.cut.clear();
    while term(&mut cluster) < first + 5 || cluster.replica(GATEWAY).is_joint() {
        cluster.run(100);
    }
    cluster.losing = None;
    merges_again(&mut cluster);
}

#[test]
fn a_ledger_keeps_half_of_its_quota_for_its_own_business() {
    let mut cluster = with_a_restricted_ledger();
    assert!(cluster.replica(GATEWAY).decided(A).0 < 700);
    for number in 0..300 {
        let own = cluster.submit(Command::Own(A, number));
        cluster.run(200);
        assert_eq!(
            cluster.proven(&own).map(|proven| proven.decided_by.clone()),
            Some(vec![A]),
            "{number}: {:?}",
            cluster.notes
        );
    }
    merges_again(&mut cluster);
}

#[test]
fn bundles_wait_while_a_ledger_signs_no_snapshot_and_the_log_is_long() {
    let mut cluster = disjoint();
    cluster.restart_with(Timing { quota_bytes: 1 << 20, ..Timing::default() });
    cluster.shy_of_snapshots.extend(4..8);
    let mut step = 0;
    while (0..4).filter(|&index| cluster.notes.contains(&(index, Note::Overdrawn))).count() < 2 {
        assert!(cluster.disks[0].bytes() < 17 << 20);
        step += 1;
        cluster.submit(Command::Large(step, vec![0; 10_000]));
        cluster.run(20);
    }
    cluster.run(3_000);
    let (bundle, own) = (cluster.submit(Command::Bundle(1)), cluster.submit(Command::Own(A, 1)));
    cluster.run(5_000);
    assert_eq!(cluster.proven(&bundle), None);
    assert!(cluster.proven(&own).is_some(), "{:?}", cluster.notes);

    cluster.shy_of_snapshots.clear();
    merges_again(&mut cluster);
    assert!(cluster.proven(&bundle).unwrap().full);
}

#[test]
fn catching_up_on_more_than_every_quota_at_once_is_no_overdraft() {
    let mut cluster = disjoint();
    cluster.restart_with(Timing { quota_bytes: 1 << 18, ..Timing::default() });
    let laggard = (cluster.leader() + 1) % 8;
    cluster.cut.insert(laggard);
    for number in 0..250 {
        cluster.submit(Command::Bundle(number));
        cluster.run(20);
    }
    merges_again(&mut cluster);
    assert!(cluster.replica(laggard).decided(A).0 > 250);
    assert!(cluster.notes.iter().all(|(_, note)| *note != Note::Overdrawn), "{:?}", cluster.notes);
}
