//! The wire decoder and `Replica::receive`. The input is a script that runs a cluster, and sends changed copies of its
//! messages. The forger holds every key, which is far beyond any fault bound: replicas may disagree, and must not crash.

use std::sync::{Arc, LazyLock};

use chimera_consensus::{Message, Route};
use chimera_types::*;

use crate::bend;
use crate::cluster::{Cluster, SEATS};
use crate::entries::bend_entry;
use crate::forge::{self, bend_encoded};
use crate::harness::*;
use crate::operations::EXAMPLES;
use crate::tape::Tape;

const STEPS_MAX: usize = 48;
/// Beside the seats: a validator that isn't running, and an unknown peer.
const SENDERS: [u8; 6] = [0, 1, 3, 50, 4, 60];

/// For each partition, the entries that run all the examples there. The first two bring its stock.
static ENTRIES: LazyLock<Vec<Vec<Entry>>> = LazyLock::new(|| {
    let mut world = World::stocked();
    EXAMPLES.iter().filter(|json| json.get("key").is_some()).for_each(|json| drop(world.send(json.clone())));
    let entries = |chain: &Chain| {
        let mut blocks: Vec<_> = chain.blocks.values().collect();
        blocks.sort_by_key(|block| block.header.draft.height);
        let markers = [false, true].map(|rejoin| Entry::Marker { ledger: HOTEL, nonce: Hash::ZERO, rejoin });
        blocks
            .into_iter()
            .flat_map(|block| block.entries.clone())
            .chain(markers)
            .chain([Entry::SnapshotRequest])
            .collect()
    };
    world.chains.iter().map(entries).collect()
});

pub fn peers(input: &[u8]) {
    let tape = &mut Tape(input);
    let partition = NETWORK.partition_named(tape.pick(&["hotel+rail", "hotel+rail", "hotel"])).unwrap();
    let (cluster, entries) = (&mut Cluster::new(partition), &ENTRIES[partition.index()]);
    for entry in &entries[..2] {
        cluster.replicas[0].submit(entry.clone()).ok();
    }
    run(cluster, 2, 20, 0);
    for _ in 0..STEPS_MAX {
        if tape.is_over() {
            break;
        }
        let seat = tape.below(SEATS.len());
        match tape.below(16) {
            0 => cluster.deliver_next(tape.below(16), 0),
            1 | 2 => run(cluster, tape.below(4), tape.pick(&[20, 20, 300, 1_100]), tape.pick(&[0, 0, 1 << seat, 12])),
            3 | 4 => {
                cluster.replicas[seat].submit(tape.pick(entries)).ok();
                run(cluster, 1, 20, tape.pick(&[0, 0, 4, 15]));
            }
            5 => cluster.replicas[seat].peer_down(secret(tape.pick(&SENDERS)).identity(), cluster.now),
            6 => cluster.restart(seat, tape.flag()),
            7 => drop(cluster.replicas[seat].begin_read()),
            8 => {
                if let Ok(message) = borsh::from_slice(tape.bytes(64)) {
                    cluster.deliver(secret(tape.pick(&SENDERS)).identity(), seat, message);
                }
            }
            9 if let Some(mut message) = cluster.last_of_reads.clone() => {
                bend_encoded(&mut message, tape);
                cluster.deliver_to_reads(secret(tape.pick(&SENDERS)).identity(), seat, message);
            }
            _ => drop(send_forgery(cluster, seat, tape)),
        }
    }
    run(cluster, 2, 600, 0);
}

fn run(cluster: &mut Cluster, rounds: usize, ms: u64, deaf: u8) {
    for _ in 0..rounds {
        cluster.wait(ms);
        cluster.deliver_next(64, deaf);
    }
}

fn send_forgery(cluster: &mut Cluster, seat: usize, tape: &mut Tape) -> Option<()> {
    let mut kinds = Vec::new();
    for kind in cluster.sent.iter().map(|(_, message)| std::mem::discriminant(message)) {
        kinds.extend((!kinds.contains(&kind)).then_some(kind));
    }
    let kind = *tape.any(&kinds)?;
    let alike = cluster.sent.iter().filter(|(_, message)| std::mem::discriminant(message) == kind);
    let (sender, mut message) = alike.take(1 + tape.pick(&[0, 0, 1, 2, 5, 20])).last()?.clone();
    let from = if tape.flag() { sender } else { secret(tape.pick(&SENDERS)).identity() };
    (0..1 + tape.below(3)).for_each(|_| bend_message(&mut message, cluster, tape));
    sign(&mut message, &from, cluster, seat);
    let others = tape.pick(&[0, 15]);
    for seat in (0..SEATS.len()).filter(|&other| other == seat || others >> other & 1 == 1) {
        // The transport lets nobody pose as the receiver.
        if secret(SEATS[seat]).identity() != from {
            cluster.deliver(from, seat, message.clone());
        }
    }
    cluster.sent.push_front((from, message));
    Some(())
}

fn bend_message(message: &mut Message, cluster: &Cluster, tape: &mut Tape) {
    let (blocks, entries) = (&cluster.blocks[..], &ENTRIES[cluster.partition.index()]);
    let bend_quorums = |quorums: &mut Vec<Quorum>, tape: &mut Tape| match quorums.get_mut(tape.below(4)) {
        Some(quorum) => forge::bend_quorum(quorum, blocks, tape),
        None => bend::list(quorums, tape),
    };
    let bend_block = |block: &mut Arc<Block>, tape: &mut Tape| {
        let Block { header, entries: held } = Arc::make_mut(block);
        match (tape.below(6), held.last_mut()) {
            (0, _) => held.push(tape.pick(entries)),
            (1, Some(entry)) => bend_entry(entry, cluster.partition, tape),
            (2, Some(_)) => bend::list(held, tape),
            _ => forge::bend_draft(&mut header.draft, blocks, tape),
        }
    };
    match (tape.below(8), &mut *message) {
        (1, Message::Proposal(proposal)) => forge::bend_ballot(&mut Arc::make_mut(proposal).ballot, tape),
        (2, Message::Proposal(proposal)) => bend_quorums(&mut Arc::make_mut(proposal).quorums, tape),
        (3, Message::Proposal(proposal)) => {
            let Route { aggregators, on_standby, absent } = &mut Arc::make_mut(proposal).route;
            aggregators.push(secret(tape.pick(&SENDERS)).identity());
            let bits = tape.number(0);
            on_standby.0 = vec![bits as u8; bits.count_ones() as usize % 4];
            absent.0 = vec![(bits >> 8) as u8; bits.count_zeros() as usize % 4];
        }
        (4.., Message::Proposal(proposal)) => bend_block(&mut Arc::make_mut(proposal).block, tape),
        (1, Message::Vote(_, macs)) => bend::list(macs, tape),
        (2.., Message::Vote(vote, _)) => forge::bend_statement(&mut vote.statement, blocks, tape),
        (1.., Message::Quorum(quorum) | Message::AuthenticatedPolka { polka: quorum, .. }) => {
            forge::bend_quorum(quorum, blocks, tape)
        }
        (1 | 2, Message::Submit(entry) | Message::Complain(entry)) => *message = Message::Complain(entry.clone()),
        (3.., Message::Submit(entry) | Message::Complain(entry)) => bend_entry(entry, cluster.partition, tape),
        (1, Message::Status(status)) => bend::list(&mut status.sides, tape),
        (2 | 3, Message::Status(status)) => bend_encoded(&mut status.sides, tape),
        (4, Message::Status(status)) => {
            status.your_vote.iter_mut().for_each(|vote| forge::bend_statement(&mut vote.statement, blocks, tape));
        }
        (5 | 6, Message::Status(status)) => bend_quorums(&mut status.quorums, tape),
        (7, Message::Status(_)) => {
            let carried =
                entries.iter().filter_map(|e| if let Entry::Handover(h) = e { Some(h.clone()) } else { None });
            *message = Message::Handovers(carried.chain(cluster.replicas[0].sets().history()).collect());
        }
        (1.., Message::Handovers(handovers)) => {
            handovers.iter_mut().take(1).for_each(|h| forge::bend_handover(h, tape))
        }
        (1 | 2, Message::Blocks { quorums, .. }) => bend_quorums(quorums, tape),
        (3.., Message::Blocks { blocks, .. }) => blocks.iter_mut().take(1).for_each(|block| bend_block(block, tape)),
        (1 | 2, Message::Snapshot { manifest, .. }) => bend::list(&mut Arc::make_mut(manifest).pieces, tape),
        (3.., Message::Snapshot { manifest, .. }) => {
            forge::bend_draft(&mut Arc::make_mut(manifest).header.draft, blocks, tape)
        }
        _ => bend_encoded(message, tape),
    }
}

/// Makes every digest and signature right again, so that the message gets past those checks.
fn sign(message: &mut Message, from: &Identity, cluster: &mut Cluster, seat: usize) {
    let (sets, partition) = (cluster.replicas[seat].sets().clone(), cluster.partition);
    let sign_all = |quorums: &mut [Quorum]| quorums.iter_mut().for_each(|quorum| forge::sign_quorum(quorum, &sets));
    let sign_vote = |vote: &mut Vote, voter: &Secret| {
        let place = vote.place.clone().unwrap_or(chimera_types::Place::ALONE);
        vote.share =
            voter.share(Scheme::Simulated, &place.digest(&vote.statement, NETWORK.domain(partition), partition));
    };
    match message {
        Message::Proposal(proposal) => {
            let proposal = Arc::make_mut(proposal);
            complete(Arc::make_mut(&mut proposal.block), cluster, seat);
            sign_all(&mut proposal.quorums);
            if let Some(leader) = proposal.route.aggregators.first().and_then(forge::secret_of) {
                proposal.sign(&NETWORK, leader);
            }
        }
        Message::Vote(vote, _) => forge::secret_of(from).into_iter().for_each(|voter| sign_vote(vote, voter)),
        Message::Quorum(quorum) | Message::AuthenticatedPolka { polka: quorum, .. } => {
            forge::sign_quorum(quorum, &sets)
        }
        Message::Status(status) => {
            sign_all(&mut status.quorums);
            status.your_vote.iter_mut().for_each(|vote| sign_vote(vote, secret(SEATS[seat])));
        }
        Message::Handovers(all) => {
            all.iter_mut().for_each(|h| forge::sign_quorum(&mut Arc::make_mut(h).decision, &sets))
        }
        Message::Blocks { blocks, quorums, .. } => {
            blocks.iter_mut().take(1).for_each(|block| complete(Arc::make_mut(block), cluster, seat));
            sign_all(quorums);
        }
        Message::Snapshot { manifest, quorum } => {
            quorum.statement = manifest.statement();
            forge::sign_quorum(quorum, &sets);
        }
        _ => {}
    }
}

/// Gives a block its true digest and, if it stands properly on its parents, its true results.
fn complete(Block { header, entries }: &mut Block, cluster: &mut Cluster, seat: usize) {
    header.draft.body = body_digest(&entries.iter().map(Entry::hash).collect::<Vec<_>>());
    let (replica, draft) = (&mut cluster.replicas[seat], &header.draft);
    let parents = draft.links.iter().map(|link| {
        let parent = &replica.block(&link.parent)?.header.draft;
        (parent.sets().contains(&link.set) && parent.time_ms <= draft.time_ms).then(|| parent.height.checked_add(1))?
    });
    let stands = parents.collect::<Option<Vec<_>>>().is_some_and(|heights| heights.iter().max() == Some(&draft.height));
    let shaped = draft.links.len() == 1 || draft.sets() == replica.sets().latest_ids();
    let settles = draft.settled < draft.height && (entries.is_empty() || !draft.is_merge());
    let known = cluster.blocks.iter().any(|known| known.draft == *draft);
    if stands
        && shaped
        && settles
        && !known
        && draft.partition == cluster.partition
        && let Ok(execution) = replica.app_mut().execute(draft, entries)
    {
        header.results = execution.results;
        replica.app_mut().discard(&header.hash());
    }
    cluster.blocks.insert(0, header.clone());
}
