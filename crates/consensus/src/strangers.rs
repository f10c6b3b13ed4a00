//! That an opened partition exists shows who deals with whom. So a *stranger* gets the same from a process whether that runs
//! the partition, has only one of its sides, or has never heard of it: nothing, or the question of [`ask_stranger`].
//!
//! Validators of the member ledgers and followers are no strangers. Nor is whoever shows that it knows of the partition: by a
//! key that any side has heard of, or by a quorum's signature there, which nobody can guess. That serves a gateway while a side
//! is lacking, a validator of a set that the replica has missed, a removed account and a recovery's command. A peer can't tell
//! when it has become a stranger, so it shows these when its questions meet silence.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Committee, Handover, Identity, Lineages, Network, PartitionId, Quorum, SetId};

use crate::Message;
use crate::context::Context;
use crate::durations::RENEWAL_INTERVAL;
use crate::membership::HANDOVERS_PER_MESSAGE_MAX;

/// One that is forgotten meets silence, and shows again what it knows.
const ACQUAINTANCES_MAX: usize = 256;
const SILENCE: Duration = RENEWAL_INTERVAL.saturating_mul(2);

#[derive(Default)]
pub(crate) struct Strangers {
    /// Oldest first.
    acquaintances: VecDeque<Identity>,
}

/// When each peer was first asked something that it may not have listened to.
#[derive(Default)]
pub(crate) struct Silences(BTreeMap<Identity, Duration>);

/// Whether a peer is in the present set of one of an opened partition's ledgers, as far as this process knows.
pub fn validates_a_member(
    network: &Arc<Network>,
    lineages: &Lineages,
    partition: PartitionId,
    peer: &Identity,
) -> bool {
    network.knows(partition)
        && network.ledgers_of(partition).iter().any(|&ledger| lineages.latest(network, ledger).weight_of(peer) > 0)
}

/// The only answer to a stranger. If it names a member's set that the process has yet to hear of, it is asked for that
/// ledger's handovers, since it may be the only way to them. A driver sends this too for a partition that isn't running.
pub fn ask_stranger(
    network: &Arc<Network>,
    lineages: &Lineages,
    partition: PartitionId,
    message: &Message,
) -> Option<Message> {
    // That is the answer to this question, and asking again could go on for ever. Silence brings any further page.
    let is_page =
        matches!(message, Message::Handovers(all) if all.iter().any(|it| it.header.draft.partition != partition));
    (partition.is_opened() && network.knows(partition) && !is_page).then_some(())?;
    let ledgers = network.ledgers_of(partition);
    let named =
        shown_in(partition, message).take(ledgers.len()).flat_map(|quorum| quorum.statement.ballot.sets.first());
    let known = |named: &SetId| Some(lineages.latest(network, named.ledger).id).filter(|known| known < named);
    named.filter(|set| ledgers.contains(&set.ledger)).find_map(known).map(Message::FetchOpening)
}

/// The signatures in a message by which its sender may know of the partition.
fn shown_in(partition: PartitionId, message: &Message) -> impl Iterator<Item = &Quorum> {
    let (quorums, handovers) = match message {
        Message::Acquaintance(quorums) => (&quorums[..], &[][..]),
        Message::Handovers(handovers) => (&[][..], &handovers[..handovers.len().min(HANDOVERS_PER_MESSAGE_MAX)]),
        _ => (&[][..], &[][..]),
    };
    let own = handovers.iter().filter(move |handover| handover.header.draft.partition == partition);
    quorums.iter().chain(own.map(|handover| &handover.decision))
}

fn openings(cx: &Context) -> impl Iterator<Item = &Arc<Handover>> {
    cx.ledgers().iter().filter_map(|&ledger| cx.sets().opening(ledger))
}

fn has_opened_a_side(cx: &Context, peer: &Identity) -> bool {
    openings(cx).any(|opening| opening.set.weight_of(peer) > 0)
}

pub(crate) fn is_present(cx: &Context, peer: &Identity) -> bool {
    validates_a_member(&cx.config.network, &cx.config.history.lineages, cx.config.partition, peer)
}

/// What this replica shows to a silent peer, unless the peer has no reason to take it for a stranger.
pub(crate) fn acquaintance(cx: &Context) -> Option<Message> {
    let signed = openings(cx).filter(|opening| !opening.is_unsigned_opening());
    let signatures = Vec::from_iter(signed.map(|opening| opening.decision.clone()));
    let is_plain = has_opened_a_side(cx, &cx.me) && signatures.len() == cx.ledgers().len();
    (!is_plain && !signatures.is_empty()).then_some(Message::Acquaintance(signatures))
}

/// Whether a quorum of some member has signed this in the partition, whatever it says. `None` if its sets are unknown.
fn is_signed_here(cx: &Context, quorum: &Quorum) -> Option<bool> {
    let (network, ids) = (&cx.config.network, &quorum.statement.ballot.sets);
    let is_member = |id: &SetId| cx.ledgers().contains(&id.ledger) && !id.is_unknown();
    let is_in_form = ids.iter().all(is_member) && ids.is_sorted_by(|one, next| one.ledger < next.ledger);
    (is_in_form && !ids.is_empty() && quorum.enclosed.is_empty() && quorum.is_well_formed()).then_some(())?;
    let set = |&id: &SetId| cx.sets().get(id).or_else(|| cx.config.history.lineages.get(network, id));
    let voters = Committee::new(network.scheme(), ids.iter().map(set).collect::<Option<_>>()?);
    Some(!voters.quorate_in(quorum).is_empty() && cx.sets().are_signed(&voters, quorum))
}

impl Strangers {
    /// For a peer that is neither a validator nor a follower here.
    pub fn include(&self, cx: &Context, peer: &Identity) -> bool {
        cx.config.partition.is_opened()
            && !(self.acquaintances.contains(peer) || has_opened_a_side(cx, peer) || is_present(cx, peer))
    }

    pub fn acquaint(&mut self, peer: Identity) {
        self.acquaintances.retain(|known| *known != peer);
        self.acquaintances.drain(..self.acquaintances.len().saturating_sub(ACQUAINTANCES_MAX - 1));
        self.acquaintances.push_back(peer);
    }

    /// Returns whether a stranger's message shows that it knows of the partition. That costs at most one pairing.
    pub fn recognize(&mut self, cx: &Context, from: Identity, message: &Message) -> bool {
        let shown = || shown_in(cx.config.partition, message).take(cx.ledgers().len());
        let is_own = |quorum: &Quorum| openings(cx).any(|own| !own.is_unsigned_opening() && own.decision == *quorum);
        let is_known = shown().any(is_own) || shown().find_map(|quorum| is_signed_here(cx, quorum)) == Some(true);
        if is_known {
            self.acquaint(from);
        }
        is_known
    }
}

impl Silences {
    /// A message is being sent to `peers`. If it is a question, returns those that have long been silent, and counts anew.
    pub fn note_sent(&mut self, cx: &Context, message: &Message, peers: &[Identity]) -> Vec<Identity> {
        let is_question = match message {
            Message::Status(status) => status.reply,
            other => matches!(other, Message::Follow { .. } | Message::Fetch { .. } | Message::FetchOpening(_)),
        };
        let now = cx.now.monotonic;
        let is_due = |peer: &Identity| {
            let since = self.0.entry(*peer).or_insert(now);
            let is_due = now >= *since + SILENCE;
            *since = if is_due { now } else { *since };
            is_due
        };
        let may_answer = |peer: &Identity| *peer != cx.me && (cx.members.is_validator(peer) || is_present(cx, peer));
        let asked = if is_question && cx.config.partition.is_opened() { peers } else { &[] };
        asked.iter().copied().filter(may_answer).filter(is_due).collect()
    }

    pub fn note_heard(&mut self, peer: &Identity) {
        self.0.remove(peer);
    }
}
