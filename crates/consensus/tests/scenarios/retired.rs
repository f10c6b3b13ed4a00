//! Validators that have left: what they are still told, and what their keys can still prove.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::{Manifest, Message, Output};
use chimera_types::testing::signed_by;
use chimera_types::*;

use crate::cluster::{A, B, Cluster, GATEWAY, secret, set};
use crate::fakes::{Command, MemoryDisk, Tape};

const OLD: Range<usize> = 0..4;
const NEW: Range<usize> = 4..8;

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
    const LATEST: Range<usize> = 8..12;
    let (mut cluster, liar, victim) = (Cluster::new(OLD, OLD), LATEST.start, LATEST.end - 1);
    cluster.load(9_000, |_, _| {});
    (0..=GATEWAY).for_each(|index| cluster.replica(index).app_mut().snapshot_every = Height::MAX);
    for (epoch, members) in [(1, NEW), (2, LATEST)] {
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
