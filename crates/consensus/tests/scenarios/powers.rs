//! Faulty leaders whose blocks are all valid. The tests lead in their place, and their own replicas only beat and count votes.

use std::collections::BTreeSet;

use chimera_consensus::{Message, Note, TimeoutReason, WINDOW};
use chimera_types::*;

use crate::cluster::{A, B, Cluster, GATEWAY, secret};
use crate::disjoint;
use crate::fakes::{Command, Tape};

fn ballot(cluster: &mut Cluster) -> Ballot {
    let side = cluster.replica(GATEWAY).status().ledgers.remove(0);
    if side.round == 0 {
        cluster.joint_ballot()
    } else {
        Ballot { term: side.term, round: side.round, sets: vec![side.set] }
    }
}

/// The leader shows everybody a block on `parent`.
fn propose(cluster: &mut Cluster, parent: &Header, entries: &[Entry], alter: impl FnOnce(&mut Draft)) -> Header {
    let (ballot, leader, now) = (ballot(cluster), secret(cluster.leader()).identity(), cluster.clock());
    let mut draft = Draft {
        height: parent.draft.height + 1,
        links: ballot.sets.iter().map(|&set| Link { set, parent: parent.hash() }).collect(),
        time_ms: now.wall_ms,
        body: body_digest(&Vec::from_iter(entries.iter().map(Entry::hash))),
        ..parent.draft.clone()
    };
    alter(&mut draft);
    let header = Header { results: Tape::default().execute(&draft, entries).unwrap().results, draft };
    let message = cluster.proposal(ballot, Block { header: header.clone(), entries: entries.into() });
    for index in Vec::from_iter((0..8).filter(|index| !cluster.cut.contains(index))) {
        cluster.replica(index).receive(leader, message.clone(), now);
    }
    header
}

/// The leader makes up to `most` blocks with these entries. Returns how many it made before it was replaced.
fn lead(cluster: &mut Cluster, most: u64, entries: &[Entry], settles: bool) -> u64 {
    let (first, mut tip) = (ballot(cluster), cluster.tip(A));
    let mut next = |_: &u64| {
        let is_leader = ballot(cluster) == first;
        if is_leader {
            let settled = tip.draft.settled.max(if settles { tip.draft.height.saturating_sub(20) } else { 0 });
            tip = propose(cluster, &tip, entries, |draft| draft.settled = settled);
            cluster.run(100);
        }
        is_leader
    };
    (0..most).take_while(&mut next).count() as u64
}

/// A is solo, and its leader has had a block decided that leaves the last joint blocks unsettled. Returns their top.
fn solo_with_a_verdict_owed() -> (Cluster, Height) {
    let mut cluster = disjoint();
    lead(&mut cluster, 40, &[], false);
    cluster.run(1_000);
    let tip = cluster.tip(A);
    cluster.cut.extend(4..8);
    // The first round's leader would record the verdict in its first block.
    cluster.losing = Some(|_, message| match message {
        Message::Proposal(proposal) => {
            proposal.ballot.round == 1 || (proposal.ballot.round == 2 && proposal.block.header.draft.settled > 30)
        }
        _ => matches!(message, Message::Blocks { .. }),
    });
    cluster.submit(Command::Own(A, 0));
    while cluster.tip(A).draft.links.len() > 1 {
        cluster.run(1);
    }
    assert!(ballot(&mut cluster).round == 2 && cluster.tip(A).draft.settled < 10);
    (cluster, tip.draft.height)
}

#[test]
fn a_leader_that_fails_its_verdicts_does_not_keep_the_next_from_recording_one() {
    let (mut cluster, committed) = solo_with_a_verdict_owed();
    let tip = cluster.tip(A);
    let false_ms = cluster.clock().wall_ms + 3_600_000;
    let doomed = |draft: &mut Draft| (draft.settled, draft.time_ms) = (committed, false_ms);
    propose(&mut cluster, &tip, &[], doomed);
    let fork = propose(&mut cluster, &tip, &[], |draft| draft.time_ms = false_ms);
    propose(&mut cluster, &fork, &[], doomed);
    cluster.run(10_000);
    assert_eq!(cluster.tip(A).draft.settled, committed, "{:?}", cluster.notes);
}

#[test]
fn nor_do_leaders_that_hang_one_after_another() {
    let (mut cluster, committed) = solo_with_a_verdict_owed();
    // Each hangs after its first block, before the one with the verdict is out.
    cluster.losing = Some(|_, message| match message {
        Message::Proposal(proposal) => proposal.block.header.draft.settled > 30,
        _ => false,
    });
    let mut hung = BTreeSet::new();
    while hung.len() < 3 {
        cluster.run(100);
        let (leader, round) = (cluster.leader(), ballot(&mut cluster).round);
        hung.insert(leader);
        cluster.severed.extend((0..=GATEWAY).map(|peer| (leader, peer)));
        while ballot(&mut cluster).round == round {
            cluster.run(1);
        }
        cluster.severed.clear();
        cluster.losing = cluster.losing.filter(|_| hung.len() < 3);
        cluster.run(300);
    }
    cluster.run(10_000);
    assert_eq!(cluster.tip(A).draft.settled, committed, "{:?}", cluster.notes);
}

#[test]
fn a_joint_leader_that_records_no_verdict_is_replaced() {
    assert_eq!(lead(&mut disjoint(), 4 * WINDOW, &[], true), 4 * WINDOW);
    let mut cluster = disjoint();
    assert!(lead(&mut cluster, 4 * WINDOW, &[], false) < 3 * WINDOW);
    assert!(cluster.notes.iter().any(|(_, note)| *note == Note::TimedOut(TimeoutReason::VerdictOmitted)));
    assert!(cluster.commits_within(2_000) && cluster.tip(A).draft.settled > 2 * WINDOW);
}

#[test]
fn so_is_one_that_keeps_asking_for_needless_snapshots() {
    let mut cluster = disjoint();
    let made = lead(&mut cluster, 400, &[Entry::SnapshotRequest], true);
    assert!((160..200).contains(&made), "{made}");
    assert!(cluster.commits_within(2_000));
}

#[test]
fn a_complaint_gets_through_to_validators_that_have_forgotten_the_gateway() {
    let mut cluster = disjoint();
    // The leader ignores its entries, and most validators hear nothing else from a gateway.
    cluster.losing =
        Some(|from, message| from == GATEWAY && !matches!(message, Message::Complain(_) | Message::Introduce { .. }));
    for number in 0..2 {
        let (before, now) = (cluster.replica(0).decided(A), cluster.clock());
        (0..8).for_each(|index| cluster.replica(index).peer_down(secret(GATEWAY).identity(), now));
        cluster.submit(Command::Bundle(number));
        cluster.run(3_000);
        assert!(cluster.replica(0).decided(A) > before, "complaint {number} is ignored");
    }
}

#[test]
fn an_idle_gateway_follows_a_ledger_into_an_outage_although_its_validators_have_forgotten_it() {
    let mut cluster = disjoint();
    cluster.load(3_000, |_, _| {});
    let (ledger, own, dark) = if cluster.leader() < 4 { (B, 4..8, 0..4) } else { (A, 0..4, 4..8) };
    cluster.replica(GATEWAY).begin_read();
    cluster.run(1_000);
    cluster.cut.extend(dark.chain([GATEWAY]));
    cluster.replica(own.start).submit(Command::Own(ledger, 0).entry()).unwrap();
    cluster.run(10_000);
    let now = cluster.clock();
    own.clone().for_each(|index| cluster.replica(index).peer_down(secret(GATEWAY).identity(), now));
    // As if all whom it follows were the partner's.
    cluster.losing = Some(|from, message| from == GATEWAY && matches!(message, Message::Follow { .. }));
    cluster.cut.remove(&GATEWAY);
    cluster.run(10_000);
    assert_eq!(cluster.replica(GATEWAY).decided(ledger), cluster.replica(own.start).decided(ledger));
}

/// A known issue. It takes wrong clocks at a quorum of every ledger.
#[test]
#[should_panic(expected = "the hold lives on")]
fn a_hold_ends_on_time_on_a_chain_whose_time_is_ahead() {
    let mut cluster = disjoint();
    cluster.clock_errors_ms.extend((0..8).map(|index| (index, 3_600_000)));
    cluster.load(10, |_, _| {});
    cluster.clock_errors_ms.clear();
    let due_ms = cluster.tip(A).draft.time_ms + 1_000;
    (0..8).for_each(|index| cluster.replica(index).app_mut().due_ms = Some(due_ms));
    cluster.run(20_000);
    assert!(cluster.tip(A).draft.time_ms >= due_ms, "the hold lives on");
}

/// A known issue. Until the gateway complains, such a leader looks like a slow link.
#[test]
#[should_panic(expected = "the leader has delayed the batch")]
fn a_leader_cannot_delay_a_batch() {
    let mut cluster = disjoint();
    assert!(cluster.commits_within(500));
    cluster.losing = Some(|from, message| from == GATEWAY && matches!(message, Message::Submit(_)));
    let bundle = cluster.submit(Command::Bundle(0));
    let [soon, later] = [500, 2_500].map(|ms| {
        cluster.run(ms);
        cluster.proven(&bundle).is_some()
    });
    assert!(later);
    assert!(soon, "the leader has delayed the batch");
}

/// A known issue. Within the clocks' tolerance, such a leader looks like a correct one whose clock is slow.
#[test]
#[should_panic(expected = "the leader has delayed the lapse")]
fn nor_the_lapse_of_a_hold() {
    let lapses_within = |ms, error_ms| {
        let mut cluster = disjoint();
        cluster.cut.extend(4..8);
        cluster.submit(Command::Own(A, 0));
        cluster.run(5_000);
        let (leader, due_ms) = (cluster.leader(), cluster.clock().wall_ms);
        cluster.clock_errors_ms.insert(leader, error_ms);
        (0..4).for_each(|index| cluster.replica(index).app_mut().due_ms = Some(due_ms));
        cluster.run(ms);
        cluster.tip(A).draft.time_ms >= due_ms
    };
    assert!(lapses_within(2_000, 0) && lapses_within(CLOCK_TOLERANCE_MS + 2_000, -60_000));
    assert!(lapses_within(2_000, -60_000), "the leader has delayed the lapse");
}
