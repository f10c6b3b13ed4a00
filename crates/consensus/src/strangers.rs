//! That an opened partition exists shows who deals with whom, so its replicas answer only those who know of it.
//!
//! Most peers are known as validators or followers. Others have a claim to an answer too: a validator of a set that the
//! replica has missed or forgotten, a gateway whose account was removed, or a recovery's command. They show the signatures on
//! an opening or a handover, which nobody can guess. A peer can't tell when it has become a stranger, so it does that when it meets silence.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Handover, Identity, Quorum};

use crate::Message;
use crate::context::Context;
use crate::durations::RENEWAL_INTERVAL;
use crate::outbox::Outbox;

/// One that is forgotten meets silence, and shows them again.
const ACQUAINTANCES_MAX: usize = 256;
const SILENCE: Duration = RENEWAL_INTERVAL.saturating_mul(2);

#[derive(Default)]
pub(crate) struct Strangers {
    /// Oldest first.
    acquaintances: VecDeque<Identity>,
}

/// When each peer was first sent something that it may not have listened to.
#[derive(Default)]
pub(crate) struct Silences(BTreeMap<Identity, Duration>);

fn openings(cx: &Context) -> impl Iterator<Item = &Arc<Handover>> {
    cx.ledgers().iter().filter_map(|&ledger| cx.sets().opening(ledger))
}

fn signed_openings(cx: &Context) -> impl Iterator<Item = &Arc<Handover>> {
    openings(cx).filter(|opening| !opening.is_unsigned_opening())
}

fn has_opened_a_side(cx: &Context, peer: &Identity) -> bool {
    openings(cx).any(|opening| opening.set.weight_of(peer) > 0)
}

/// What this replica shows to a silent peer, unless the peer has no reason to take it for a stranger.
pub(crate) fn acquaintance(cx: &Context) -> Option<Message> {
    let signatures = Vec::from_iter(signed_openings(cx).map(|opening| opening.decision.clone()));
    let is_plain = has_opened_a_side(cx, &cx.me) && signatures.len() == cx.ledgers().len();
    (!is_plain && !signatures.is_empty()).then_some(Message::Acquaintance(signatures))
}

impl Strangers {
    /// For a peer that is neither a validator nor a follower here. A replica with nothing to check by has none.
    pub fn include(&self, cx: &Context, peer: &Identity) -> bool {
        signed_openings(cx).next().is_some()
            && !(self.acquaintances.contains(peer) || has_opened_a_side(cx, peer) || cx.is_present(peer))
    }

    /// An opening that is unknown here is asked for, since the sender may be the only way to it.
    pub fn on_acquaintance(&mut self, cx: &Context, outbox: &mut Outbox, from: Identity, shown: &[Quorum]) {
        let shown = &shown[..shown.len().min(cx.ledgers().len() + 1)];
        let signers = |quorum: &Quorum| match *quorum.statement.ballot.sets {
            [id] if cx.ledgers().contains(&id.ledger) && !id.is_unknown() => cx.sets().get(id),
            _ => None,
        };
        if shown.iter().any(|quorum| signed_openings(cx).any(|own| own.decision == *quorum))
            || shown.iter().find_map(|quorum| Some(cx.sets().is_signed_by(signers(quorum)?, quorum))) == Some(true)
        {
            self.acquaintances.drain(..self.acquaintances.len().saturating_sub(ACQUAINTANCES_MAX - 1));
            self.acquaintances.push_back(from);
        }
        for set in shown.iter().filter_map(|quorum| quorum.statement.ballot.sets.first()) {
            if cx.ledgers().contains(&set.ledger) && cx.sets().opening(set.ledger).is_none() {
                let known = cx.config.history.lineages.latest(&cx.config.network, set.ledger).id;
                outbox.send([from], Message::FetchOpening(known));
            }
        }
    }
}

impl Silences {
    /// Something is being sent to `peers`. Returns those that have been silent for long, and counts anew for them.
    pub fn note_sent(&mut self, cx: &Context, peers: impl Iterator<Item = Identity>) -> Vec<Identity> {
        let now = cx.now.monotonic;
        let is_due = |peer: &Identity| {
            let since = self.0.entry(*peer).or_insert(now);
            let is_due = now >= *since + SILENCE;
            *since = if is_due { now } else { *since };
            is_due
        };
        peers.filter(is_due).collect()
    }

    pub fn note_heard(&mut self, peer: &Identity) {
        self.0.remove(peer);
    }
}
