//! Faulty leaders have validators log blocks that never join the chain.

use chimera_consensus::{Note, Timing};
use chimera_types::*;

use crate::cluster::{A, Cluster, GATEWAY, secret};
use crate::disjoint;
use crate::fakes::{Command, Tape};

const QUOTA_BYTES: usize = 1 << 20;
const WASTE_BYTES: usize = QUOTA_BYTES / 2;

/// A valid block on `parent`, whose time keeps validators from voting for it.
fn untimely(cluster: &Cluster, ballot: &Ballot, parent: &Header, command: Command) -> Block {
    let entries = vec![command.entry()];
    let draft = Draft {
        height: parent.draft.height + 1,
        links: ballot.sets.iter().map(|&set| Link { set, parent: parent.hash() }).collect(),
        time_ms: cluster.clock().wall_ms + 3_600_000,
        body: body_digest(&[entries[0].hash()]),
        ..parent.draft.clone()
    };
    Block { header: Header { results: Tape::default().execute(&draft, &entries).unwrap().results, draft }, entries }
}

fn propose(cluster: &mut Cluster, ballot: &Ballot, block: Block, victims: &[usize]) {
    let (leader, now) = (secret(cluster.leader()).identity(), cluster.clock());
    let message = cluster.proposal(ballot.clone(), block);
    victims.iter().for_each(|&victim| cluster.replica(victim).receive(leader, message.clone(), now));
}

/// The leader proposes a large block to `victims`.
fn waste(cluster: &mut Cluster, victims: &[usize]) {
    let (ballot, tip) = (cluster.joint_ballot(), cluster.tip(A));
    let large = Command::Large(cluster.now.as_millis() as u64, vec![0; WASTE_BYTES]);
    let block = untimely(cluster, &ballot, &tip, large);
    propose(cluster, &ballot, block, victims);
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

#[test]
fn faulty_solo_leaders_cannot_use_up_the_quota_with_copies_of_one_move() {
    let mut cluster = disjoint();
    cluster.restart_with(Timing { quota_bytes: 768 << 10, ..Timing::default() });
    cluster.cut.extend(4..8);
    cluster.submit(Command::Own(A, 0));
    cluster.run(4_000);
    let ballot = |cluster: &mut Cluster| {
        let side = cluster.replica(GATEWAY).status().ledgers.remove(0);
        Ballot { term: side.term, round: side.round, sets: vec![side.set] }
    };
    // One leader leaves a long chain behind, and the next puts the same entry on each of its blocks.
    let (first, mut line) = (ballot(&mut cluster), vec![cluster.tip(A)]);
    for number in 1..=120 {
        let block = untimely(&cluster, &first, &line[line.len() - 1], Command::Own(A, number));
        line.push(block.header.clone());
        propose(&mut cluster, &first, block, &[0, 1, 2, 3]);
    }
    cluster.run(3_000);
    let second = ballot(&mut cluster);
    assert!(second.round > first.round && cluster.notes.contains(&(0, Note::Restricted(A))));
    for parent in &line[2..] {
        let block = untimely(&cluster, &second, parent, Command::Own(A, 1_000));
        propose(&mut cluster, &second, block, &[0, 1, 2, 3]);
    }
    let own = cluster.submit(Command::Own(A, 1_000));
    cluster.run(10_000);
    assert!(cluster.proven(&own).is_some(), "{:?}", cluster.notes);
}
