//! Validators that have left: what they are still told, and what their keys can still prove.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::{Manifest, Message, Note, Output};
use chimera_types::testing::signed_by;
use chimera_types::*;

use crate::cluster::{A, B, Cluster, GATEWAY, secret, set};
use crate::fakes::{Command, MemoryDisk, Tape};

const OLD: Range<usize> = 0..4;
const NEW: Range<usize> = 4..8;
const LATEST: Range<usize> = 8..12;

/// A base chain that has replaced all of its validators after `before_ms` of load, and gone on.
fn handed_over(before_ms: u64) -> (Cluster, Arc<Handover>) {
    let mut cluster = Cluster::base_chain(OLD);
    cluster.load(before_ms, |_, _| {});
    cluster.submit(Command::NextSet(set(A, 1, NEW)));
    cluster.load(300, |_, _| {});
    cluster.load(300, |_, _| {});
    let handover = cluster.replica(GATEWAY).sets().last_handover(A).unwrap().clone();
    (cluster, handover)
}

/// What `to` sends once it has the message.
fn answers(cluster: &mut Cluster, from: usize, to: usize, message: Message) -> Vec<Message> {
    cluster.now += Duration::from_millis(20);
    let (now, sender) = (cluster.clock(), secret(from).identity());
    cluster.replica(to).receive(sender, message, now);
    cluster.replica(to).tick(now);
    let sent = |output| if let Output::Send { message, .. } = output { Some(message) } else { None };
    cluster.replica(to).outputs().into_iter().filter_map(sent).collect()
}

#[test]
fn a_removed_validator_gets_nothing_beyond_its_handover() {
    let (mut cluster, handover) = handed_over(100);
    let (last, (height, tip)) = (handover.header.draft.height, cluster.replica(NEW.start).decided(A));
    let mut highest = |asker: usize| {
        let fetches = [last - 1, last, height - 1].map(|above| Message::Fetch { above, block: Some(tip) });
        let served = fetches.into_iter().flat_map(|fetch| answers(&mut cluster, asker, NEW.start, fetch));
        let blocks =
            served.flat_map(|sent| if let Message::Blocks { blocks, .. } = sent { blocks } else { Vec::new() });
        blocks.map(|block| block.header.draft.height).max()
    };
    assert_eq!([highest(OLD.start), highest(NEW.start + 1)], [Some(last), Some(height)]);

    // It also subscribes by itself, for the sake of its readers.
    cluster.load(1_000, |cluster, _| _ = cluster.replica(OLD.start).begin_read());
    assert_eq!(cluster.replica(OLD.start).decided(A).0, last);
}

/// A newcomer on an empty disk, which has heard of the handover and from now on only from a retired validator.
fn newcomer(cluster: &mut Cluster, handover: &Arc<Handover>) -> usize {
    let victim = NEW.end - 1;
    cluster.disks[victim] = MemoryDisk::default();
    cluster.start(victim);
    answers(cluster, OLD.start, victim, Message::Handovers(vec![handover.clone()]));
    victim
}

fn signed_by_the_old_set(sets: &Sets, statement: Statement) -> Quorum {
    signed_by(sets, statement, OLD.map(secret))
}

fn made_up_block(sets: &Sets) -> Block {
    let (partition, entries) = (sets.partition(), vec![Command::Bundle(666).entry()]);
    let links = vec![Link { set: SetId { ledger: A, epoch: 0 }, parent: sets.network().origin(partition) }];
    let body = Rules::LATEST.body_digest(&[entries[0].hash()]);
    let draft = Draft { partition, height: 1, links, time_ms: 1, settled: 0, body };
    Block { header: Header { results: Tape::default().execute(&draft, &entries).unwrap().results, draft }, entries }
}

/// Sends a lie as each validator in turn, so that it comes from whichever was asked.
fn tell(cluster: &mut Cluster, victim: usize, lie: &Message) -> Vec<Message> {
    let senders = (0..10).flat_map(|_| OLD.start..victim);
    senders.flat_map(|sender| answers(cluster, sender, victim, lie.clone())).collect()
}

#[test]
fn retired_keys_cannot_give_a_newcomer_another_past() {
    let (mut cluster, handover) = handed_over(100);
    let (victim, sets) = (newcomer(&mut cluster, &handover), cluster.replica(GATEWAY).sets().clone());
    let block = made_up_block(&sets);
    let ballot = Ballot { term: 0, round: 0, sets: block.header.draft.sets() };
    let decision = Statement { kind: Kind::TwoA, ballot, height: 1, block: block.header.hash() };
    let quorums = vec![signed_by_the_old_set(&sets, decision)];
    tell(&mut cluster, victim, &Message::Blocks { blocks: vec![block.into()], quorums, settled_to: 1 });
    assert_eq!(cluster.replica(victim).decided(A).0, 0);

    cluster.run(5_000);
    assert_eq!(cluster.replica(victim).decided(A), cluster.replica(GATEWAY).decided(A));
}

#[test]
fn retired_keys_cannot_give_a_newcomer_a_snapshot_of_another_past() {
    let (mut cluster, handover) = handed_over(100);
    let (victim, sets) = (newcomer(&mut cluster, &handover), cluster.replica(GATEWAY).sets().clone());
    let manifest = Arc::new(Manifest { header: made_up_block(&sets).header, pieces: vec![Hash::ZERO] });
    let quorum = signed_by_the_old_set(&sets, manifest.statement());
    let sent = tell(&mut cluster, victim, &Message::Snapshot { manifest, quorum });
    assert!(!sent.iter().any(|message| matches!(message, Message::FetchPiece(_))));
}

#[test]
fn a_long_past_counts_once_it_leads_to_the_handover() {
    let (mut cluster, handover) = handed_over(8_000);
    assert!(handover.header.draft.height > 300, "it must take more than one fetch");
    let victim = newcomer(&mut cluster, &handover);
    cluster.run(5_000);
    assert_eq!(cluster.replica(victim).decided(A), cluster.replica(GATEWAY).decided(A));
}

#[test]
fn retired_keys_cannot_give_a_newcomer_false_state_for_a_true_block() {
    false_state_is_refused_after(&[NEW, LATEST]);
}

#[test]
fn nor_can_those_of_the_set_that_retired_last() {
    false_state_is_refused_after(&[LATEST]);
}

fn false_state_is_refused_after(changes: &[Range<usize>]) {
    let (mut cluster, liar, victim) = (Cluster::new(OLD, OLD), LATEST.start, LATEST.end - 1);
    cluster.load(9_000, |_, _| {});
    (0..=GATEWAY).for_each(|index| cluster.replica(index).app_mut().snapshot_every = Height::MAX);
    for (epoch, members) in (1..).zip(changes) {
        for ledger in [A, B] {
            cluster.submit(Command::NextSet(set(ledger, epoch, members.clone())));
            cluster.run(5_000);
        }
    }
    (OLD.start..NEW.end).for_each(|retired| cluster.kill(retired));
    let mut offers = answers(&mut cluster, victim, liar, Message::FetchPiece(Hash::ZERO)).into_iter();
    let Some(Message::Snapshot { mut manifest, .. }) = offers.find(|sent| matches!(sent, Message::Snapshot { .. }))
    else {
        panic!("there is no snapshot")
    };
    Arc::make_mut(&mut manifest).pieces[0] = Hash::of_bulk(b"false");
    cluster.disks[liar].put_piece(manifest.pieces[0], "false".into());
    let quorum = signed_by_the_old_set(cluster.replica(GATEWAY).sets(), manifest.statement());
    let lie = Message::Snapshot { manifest, quorum };

    // It reaches only the liar, whose true offers are replaced.
    cluster.losing = Some(|_, message| matches!(message, Message::Snapshot { .. }));
    (cluster.cut, cluster.disks[victim], cluster.restored) = ([liar, victim].into(), MemoryDisk::default(), Vec::new());
    cluster.start(victim);
    let sets = cluster.replica(liar).sets().clone();
    let handovers = sets.following(&sets.first_ids()).map(|step| step.handover).collect();
    answers(&mut cluster, liar, victim, Message::Handovers(handovers));
    for _ in 0..1_000 {
        let now = cluster.clock();
        cluster.replica(victim).receive(secret(liar).identity(), lie.clone(), now);
        cluster.run(30);
    }
    assert!(!cluster.restored.contains(&victim));

    (cluster.losing, cluster.cut) = Default::default();
    cluster.run(10_000);
    assert!(cluster.restored.contains(&victim) && !cluster.disks[victim].has_piece(&Hash::of_bulk(b"false")));
    assert_eq!(cluster.replica(victim).decided(A), cluster.replica(liar + 1).decided(A));
}

#[test]
fn a_retired_sets_decision_at_a_false_height_is_forgotten_at_its_handover() {
    newcomer_recovers_from_a_false_decision_in(0);
}

#[test]
fn and_so_is_a_far_term_that_it_has_shown() {
    newcomer_recovers_from_a_false_decision_in(u32::MAX);
}

#[test]
fn the_set_that_retired_last_cannot_use_up_the_terms() {
    let (mut cluster, _) = handed_over(100);
    let (sets, now) = (cluster.replica(GATEWAY).sets().clone(), cluster.clock());
    let ballot = Ballot { term: u32::MAX, round: 0, sets: sets.first_ids() };
    let lie = signed_by_the_old_set(&sets, Statement { kind: Kind::OneB, ballot, height: 1, block: Hash([7; 32]) });
    NEW.for_each(|index| {
        cluster.replica(index).receive(secret(OLD.start).identity(), Message::Quorum(lie.clone()), now)
    });
    cluster.run(3_000);
    let leader = cluster.leader();
    cluster.kill(leader);
    cluster.load(100, |_, _| {});
}

fn newcomer_recovers_from_a_false_decision_in(term: u32) {
    let (mut cluster, _) = handed_over(100);
    let (victim, sets) = (NEW.end - 1, cluster.replica(GATEWAY).sets().clone());
    let ballot = Ballot { term, round: 0, sets: sets.first_ids() };
    let lie = Statement { kind: Kind::TwoA, ballot, height: 1 << 40, block: Hash([7; 32]) };
    cluster.disks[victim] = MemoryDisk::default();
    cluster.start(victim);
    answers(&mut cluster, OLD.start, victim, Message::Quorum(signed_by_the_old_set(&sets, lie)));
    assert!(cluster.replica(victim).lags(A));
    cluster.run(10_000);
    assert!(cluster.replica(victim).has_started(A) && !cluster.replica(victim).status().behind);
    cluster.kill(NEW.start);
    cluster.load(100, |_, _| {});
}

#[test]
fn a_newcomer_that_has_not_heard_of_its_handover_takes_no_snapshot() {
    let (mut cluster, _) = handed_over(100);
    let (victim, sets) = (NEW.end - 1, cluster.replica(GATEWAY).sets().clone());
    cluster.disks[victim] = MemoryDisk::default();
    cluster.start(victim);
    let manifest = Arc::new(Manifest { header: made_up_block(&sets).header, pieces: vec![Hash([7; 32])] });
    let decision = Statement { kind: Kind::TwoA, block: manifest.header.hash(), ..manifest.statement() };
    answers(&mut cluster, OLD.start, victim, Message::Quorum(signed_by_the_old_set(&sets, decision)));
    let quorum = signed_by_the_old_set(&sets, manifest.statement());
    let sent = tell(&mut cluster, victim, &Message::Snapshot { manifest, quorum });
    assert!(sent.iter().any(|message| matches!(message, Message::Fetch { .. })));
    assert!(!sent.contains(&Message::FetchPiece(Hash([7; 32]))));
}

/// A second handover by the old set of A, to these validators.
fn rival_of(handover: &Handover, sets: &Sets, members: Range<usize>) -> Message {
    let (set, mut header) = (set(A, 1, members), handover.header.clone());
    header.results.handovers = vec![set.hash()];
    let decision =
        signed_by_the_old_set(sets, Statement { block: header.hash(), ..handover.decision.statement.clone() });
    Message::Handovers(vec![Handover { set, header, decision }.into()])
}

#[test]
fn retired_keys_end_bundles_only_with_the_help_of_a_present_validator() {
    let mut cluster = Cluster::new(OLD, LATEST);
    cluster.submit(Command::NextSet(set(A, 1, NEW)));
    cluster.run(5_000);
    cluster.load(100, |_, _| {});
    let sets = cluster.replica(GATEWAY).sets().clone();
    let rival = rival_of(sets.last_handover(A).unwrap(), &sets, OLD);
    for (sender, counts) in [(OLD.start, false), (GATEWAY, false), (20, false), (NEW.start, true)] {
        let now = cluster.clock();
        cluster.replica(LATEST.start).receive(secret(sender).identity(), rival.clone(), now);
        cluster.run(1_000);
        assert_eq!(cluster.notes.contains(&(LATEST.start, Note::RivalSets(A))), counts, "{sender}");
    }
}

/// No protocol can mend this. All that the newcomer has seen, it would also have seen had the forged handover been the true one.
#[test]
#[should_panic(expected = "the newcomer has taken the forged handover")]
fn retired_keys_cannot_mislead_a_newcomer_that_hears_from_them_first() {
    let (mut cluster, handover) = handed_over(100);
    let (victim, sets) = (NEW.end - 1, cluster.replica(GATEWAY).sets().clone());
    cluster.disks[victim] = MemoryDisk::default();
    cluster.start(victim);
    answers(&mut cluster, OLD.start, victim, rival_of(&handover, &sets, OLD.start..NEW.end));
    cluster.run(10_000);
    assert!(*cluster.replica(victim).sets().latest(A) == handover.set, "the newcomer has taken the forged handover");
}
