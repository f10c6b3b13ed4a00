//! What a channel of older rules knows of its peer's validator sets, and the entries that keep it up to date.
//!
//! Execution checks its imports with those. Rules 4 keep them in two cases where voters couldn't: an old channel between siblings
//! until it is drained, and the channel to an addition until that is known to have the approved ledgers.
//!
//! It keeps only each ledger's last few. That is enough, since a retired set proves nothing but its own handover, and a
//! partner's set that the channel lacks travels with the quorum that needs it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Epoch, Handover, LedgerId, Proof, Quorum, SetId, Sets};

pub const STEPS_KEPT: usize = 32;
/// How many of each ledger's handovers are on their way to a channel at once.
const PAGE: Epoch = 8;
/// A shared partition still has to take up each of its base chain's sets, so it records them no further ahead than this.
pub const LEAD_MAX: Epoch = 16;

/// A handover of another partition, which this one needs to check that partition's proofs, and to stop trusting the old set.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PeerHandover {
    pub ledger: LedgerId,
    pub handover: Arc<Handover>,
}

/// Whether the sets that made a quorum are among these, or come with it.
pub fn can_read(sets: &Sets, quorum: &Quorum) -> bool {
    quorum.statement.ballot.sets.iter().all(|&id| quorum.enclosed_set(id).is_some() || sets.get(id).is_some())
}

/// The sets with this handover among them, if it is valid.
pub fn after(sets: &Arc<Sets>, handover: &Arc<Handover>) -> Option<Arc<Sets>> {
    if sets.has_reached(handover.set.id) {
        return sets.has(&handover.set).then(|| sets.clone());
    }
    let mut sets = Sets::clone(sets);
    sets.adopt(handover).ok().map(|_| Arc::new(sets))
}

/// Whether a proof rests on a set of `ledger` that has handed over, for anything but the block in which it did so.
///
/// That block's header commits to all that was sent before, so no other word of the old set is ever needed.
pub fn is_outdated(proof: &Proof, ledger: LedgerId, sets: &Sets) -> bool {
    proof.quorums.iter().any(|Quorum { statement, .. }| {
        let retired = statement.ballot.sets.iter().find(|&&set| set.ledger == ledger && sets.has_retired(set));
        retired.is_some_and(|set| sets.handover(set.next()).is_none_or(|last| last.header.hash() != statement.block))
    })
}

/// The next handovers that a channel of `ledger` lacks, of the `source`'s own sets.
pub struct Page<'a> {
    ledger: LedgerId,
    source: &'a Sets,
    /// What the channel has before them.
    known: Arc<Sets>,
    /// What the channel will have after them, of the ledgers whose lines it shares with the source.
    reached: Vec<SetId>,
    pub handovers: Vec<PeerHandover>,
}

impl<'a> Page<'a> {
    pub fn new(ledger: LedgerId, source: &'a Sets, known: &Arc<Sets>) -> Page<'a> {
        // A partner that signed two sets under one number may have shown the channel the other.
        let mut start = known.latest_ids();
        start.retain(|id| id.ledger == ledger || !source.disputes(known, id.ledger));
        let known = known.clone();
        let mut page = Page { ledger, source, known, reached: start.clone(), handovers: Vec::new() };
        loop {
            let next = |at: usize| {
                let id = Some(page.reached[at].next()).filter(|id| id.epoch - start[at].epoch <= PAGE)?;
                let handover = source.handover(id)?;
                let is_ahead = |set: &SetId| page.reached.iter().any(|own| own.ledger == set.ledger && own < set);
                let waits = handover.decision.statement.ballot.sets.iter().any(is_ahead);
                // A partner can hand over faster than any channel follows, so the ledger's own handovers never wait.
                (!waits || id.ledger == ledger).then_some(((waits, handover.header.draft.height), at, handover))
            };
            let Some((_, at, mut handover)) = (0..start.len()).filter_map(next).min_by_key(|(rank, ..)| *rank) else {
                return page;
            };
            page.enclose(&mut Arc::make_mut(&mut handover).decision, start[at].ledger);
            page.reached[at] = handover.set.id;
            page.handovers.push(PeerHandover { ledger, handover });
        }
    }

    /// Whether it brings the channel to the ledger's own latest set.
    pub fn reaches_own_set(&self) -> bool {
        self.reached.iter().any(|id| id.ledger == self.ledger && !self.source.has_retired(*id))
    }

    /// Whether another page can follow.
    pub fn is_partial(&self) -> bool {
        !self.handovers.is_empty() && self.reached.iter().any(|&id| self.source.has_retired(id))
    }

    /// Adds to a quorum of `signer` the other ledgers' sets that the channel may lack after this page.
    pub fn enclose(&self, quorum: &mut Quorum, signer: LedgerId) {
        let is_kept = |id: SetId, last: &SetId| {
            last.ledger == id.ledger
                && last.epoch.checked_sub(id.epoch).is_some_and(|age| age < STEPS_KEPT as Epoch / 2)
        };
        // A channel that began with an introduction never had the sets before that, however recent they are.
        let was_skipped = |id: SetId| self.known.has_reached(id) && self.known.get(id).is_none();
        let may_lack = |id: SetId| was_skipped(id) || !self.reached.iter().any(|last| is_kept(id, last));
        self.source.enclose(quorum, |id| id.ledger != signer && may_lack(id));
    }
}
