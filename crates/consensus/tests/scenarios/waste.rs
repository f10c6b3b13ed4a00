//! Faulty leaders have validators log blocks that never join the chain.

use std::sync::Arc;

use chimera_consensus::{Message, Note, Proposal, Route, Timing};
use chimera_types::*;

use crate::cluster::{A, Cluster, GATEWAY, secret};
use crate::disjoint;
use crate::fakes::{Command, Tape};

const QUOTA_BYTES: usize = 1 << 20;
const WASTE_BYTES: usize = QUOTA_BYTES / 2;

/// The leader proposes a large block to `victims`. It is valid, but its time keeps them from voting for it.
fn waste(cluster: &mut Cluster, victims: &[usize]) {
    let (leader, number) = (secret(cluster.leader()), cluster.now.as_millis() as u64);
    let gateway = cluster.replica(GATEWAY);
    let ((height, parent), sets) = (gateway.decided(A), gateway.sets().clone());
    let ballot = Ballot { term: gateway.status().ledgers[0].term, round: 0, sets: sets.latest_ids() };
    let entries = vec![Command::Large(number, vec![0; WASTE_BYTES]).entry()];
    let draft = Draft {
        height: height + 1,
        links: ballot.sets.iter().map(|&set| Link { set, parent }).collect(),
        time_ms: number + 3_600_000,
        body: body_digest(&[entries[0].hash()]),
        ..gateway.block(&parent).unwrap().header.draft.clone()
    };
    let header = Header { results: Tape::default().execute(&draft, &entries).unwrap().results, draft };
    let (block, aggregators) = (Arc::new(Block { header, entries }), vec![leader.identity()]);
    let mut proposal = Proposal {
        ballot,
        block,
        route: Route { aggregators, ..Route::default() },
        more: false,
        signature: Signature([0; 64]),
        quorums: Vec::new(),
    };
    proposal.sign(sets.network(), &leader);
    let (message, now) = (Message::Proposal(Arc::new(proposal)), cluster.clock());
    victims.iter().for_each(|&victim| cluster.replica(victim).receive(leader.identity(), message.clone(), now));
}

/// Leaders waste three times what a log may hold, and bundles commit in between.
fn outlasts_waste(mut cluster: Cluster, victims: &[usize]) {
    cluster.tape.snapshot_every = Height::MAX;
    cluster.restart_with(Timing { quota_bytes: QUOTA_BYTES as u64, ..Timing::default() });
    for _ in 0..3 * 16 * QUOTA_BYTES / WASTE_BYTES {
        waste(&mut cluster, victims);
        let bundle = cluster.submit(Command::Bundle(cluster.now.as_millis() as u64));
        let deadline = cluster.now + std::time::Duration::from_secs(60);
        while cluster.proven(&bundle).is_none() {
            assert!(cluster.now < deadline, "{:?}", cluster.notes);
            cluster.run(100);
        }
        cluster.run(1_000);
        // The log reaches back to the snapshot before the last.
        assert!(victims.iter().all(|&victim| cluster.disks[victim].bytes() < 2 * 16 * QUOTA_BYTES));
    }
    assert!(cluster.notes.iter().all(|(_, note)| *note != Note::Overdrawn), "{:?}", cluster.notes);
}

#[test]
fn abandoned_blocks_do_not_end_the_bundles() {
    outlasts_waste(disjoint(), &[0, 1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn nor_do_they_if_only_just_too_many_validators_have_logged_them() {
    outlasts_waste(disjoint(), &[2, 3]);
    outlasts_waste(disjoint(), &[5, 6]);
}

#[test]
fn abandoned_blocks_do_not_fill_a_base_chains_log() {
    outlasts_waste(Cluster::base_chain(0..4), &[0, 1, 2, 3]);
}
