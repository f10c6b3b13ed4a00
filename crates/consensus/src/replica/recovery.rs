//! What the recovery of a ledger by its operator asks of a replica.

use std::sync::Arc;

use chimera_types::{Application, Disk, Entry, Handover, Header, Height, Identity, LedgerId, SetId, Vote};

use super::Replica;
use crate::executor::surroundings;
use crate::facts::facts;
use crate::steps::deciding::deciding;
use crate::steps::gossiping::gossiping;
use crate::steps::rejoining::rejoining;
use crate::witnesses::Stride;
use crate::{Anchor, Fit, Message, Output, salvage};

impl<A: Application, D: Disk> Replica<A, D> {
    pub fn send_roll_call(&mut self, to: impl IntoIterator<Item = Identity>, bytes: bytes::Bytes) {
        self.outbox.send(to, Message::RollCall(bytes));
    }

    /// Asks every validator for its highest quorums. Their blocks are then fetched as usual.
    pub fn canvass(&mut self) {
        deciding!(self).prove_locks();
        let everyone = self.cx.members.everyone().clone();
        gossiping!(self).send_status(everyone.members(), true);
    }

    /// It changes while a replica catches up, but not just because a partner's chain goes on.
    pub fn progress(&self) -> (u64, Option<Height>) {
        (self.download_steps(), self.chain.decided_heights().map(|(_, height)| height).min())
    }

    /// Verifies and adopts those of these handovers that come next, in any order. Returns whether there were any.
    pub fn take_handovers(&mut self, handovers: &[Arc<Handover>]) -> bool {
        let (me, first, mut before) = (self.cx.me, self.sets().latest_ids(), Vec::new());
        while std::mem::replace(&mut before, self.sets().latest_ids()) != before {
            let is_next = |handover: &&Arc<Handover>| {
                handover.is_opening() || before.iter().any(|set| !set.is_unknown() && set.next() == handover.set.id)
            };
            handovers.iter().filter(is_next).for_each(|handover| deciding!(self).take_handover(me, handover));
        }
        before != first
    }

    /// Whether the log may lack votes for a ledger, or damage has taken the block that it is locked on. Either way this
    /// replica is no witness, and depends on others to go on.
    pub fn is_lost(&self, ledger: LedgerId) -> bool {
        salvage::may_lack_votes(facts!(self), ledger) || self.has_lost_locked_block(ledger)
    }

    /// Whether it would be lost on joining the ledger. A side that this validator hasn't begun only passes for lost.
    pub fn would_be_lost(&self, ledger: LedgerId) -> bool {
        self.rejoin.standings.lost_ledgers().contains(&ledger)
    }

    fn has_lost_locked_block(&self, ledger: LedgerId) -> bool {
        self.storage.last_gap().is_some() && salvage::lacks_locked_block(facts!(self), ledger)
    }

    /// The block of the ledger's highest polka, or why nothing can be built on it.
    pub fn anchor(&self, ledger: LedgerId) -> Result<Anchor, String> {
        self.anchor_of_plan(ledger, false)
    }

    /// The same for a plan that has a witness in every quorum, or doesn't.
    pub fn anchor_of_plan(&self, ledger: LedgerId, is_witnessed: bool) -> Result<Anchor, String> {
        self.check_damage_hides_nothing(ledger, is_witnessed)?;
        Ok(Anchor { is_witnessed, ..salvage::anchor(facts!(self), ledger)? })
    }

    /// The same anchor without its blocks from this height on. Only evidence that others were decided can justify that.
    pub fn anchor_before(&self, ledger: LedgerId, whole: Anchor, from: Height) -> Result<Anchor, String> {
        salvage::cut(facts!(self), ledger, whole, from)
    }

    /// Keeps this run of the replica from rejoining, so that it adds no block to a chain that still has a quorum.
    pub fn stay_out(&mut self) {
        self.rejoin.stays_out = true;
    }

    /// Votes no more in the ledger's present epoch, across restarts too, once the log is synced.
    pub fn halt(&mut self, ledger: LedgerId) {
        rejoining!(self).halt(ledger);
    }

    /// Counts its log as lost from now on, so that it is no witness of a ledger whose blocks it may never have been sent.
    pub fn give_up_standing(&mut self, ledger: LedgerId) {
        rejoining!(self).give_up_standing(ledger);
    }

    /// Binds this validator for good to the recovery that it has signed, if a quorum has too and it still fits. It then
    /// sends `answer` in a roll call, once the log is synced.
    pub fn pledge(
        &mut self,
        (header, decision): (&Header, &chimera_types::Quorum),
        to: Identity,
        answer: bytes::Bytes,
    ) {
        // Only the caller knows which blocks its plan does without, and it has just asked about those.
        let fit = decision.statement.ballot.sets.first().map(|&set| self.fit(set, header).at_best());
        if fit.is_some_and(|fit| rejoining!(self).pledge(header, decision, fit)) {
            self.outbox.emit(Output::Send { to: vec![to], message: Message::RollCall(answer), durable: true });
        }
    }

    /// Whether this replica could go on after the block of `header` has ended the epoch of `set`.
    pub fn fit(&self, set: SetId, header: &Header) -> Fit {
        let has_lost_lock = self.has_lost_locked_block(set.ledger);
        let up_to = |kept| salvage::fit(facts!(self), set, header, kept, has_lost_lock);
        match up_to(None) {
            Fit::Fits if self.check_damage_hides_nothing(set.ledger, false).is_err() => {}
            Fit::Overtaken => {}
            fit => return fit,
        }
        let Ok(rest) = self.anchor_despite_missing(set.ledger) else { return Fit::Overtaken };
        let unless = |missing, undecided, fit| Fit::Unless { missing, undecided, has_signed: fit == Fit::Signed };
        match [rest.tip(), self.decided(set.ledger)].map(|kept| up_to(Some(kept))) {
            [Fit::Overtaken, Fit::Overtaken] => Fit::Overtaken,
            // No plan refutes the block that it builds on.
            [Fit::Overtaken, _] if header.draft.links.iter().any(|link| link.parent == rest.block) => Fit::Overtaken,
            [Fit::Overtaken, fit] => unless(self.anchor(set.ledger).is_err(), Some(rest.block), fit),
            [fit, _] => unless(true, None, fit),
        }
    }

    /// A partner's blocks that the ledger's chain up to the anchor lacks, unless this replica lacks some too.
    pub fn beyond_anchor(&self, ledger: LedgerId, anchor: &Anchor, partner: LedgerId) -> Option<Vec<Stride>> {
        salvage::beyond(facts!(self), (ledger, anchor.block), partner)
    }

    /// Whether that chain has settled a block that the partner has dropped, so that the two can never merge.
    pub fn bars_merge(&self, ledger: LedgerId, anchor: &Anchor, partner: LedgerId) -> bool {
        salvage::bars_merge(facts!(self), (ledger, anchor.block), partner)
    }

    /// Executes and logs the block of `entry` on top of the anchor, if that is this replica's too. Every signer gets the same.
    ///
    /// An anchor that is itself a handover takes no such block, and its own header is returned.
    pub fn build_recovery(&mut self, ledger: LedgerId, anchor: &Anchor, entry: Entry) -> Result<Header, String> {
        let me = self.cx.me;
        deciding!(self).on_quorums(me, &anchor.quorums);
        self.fetch_unproven(anchor);
        let parent = salvage::confirm(facts!(self), &self.anchor_under(ledger, anchor)?, anchor)?;
        if anchor.next_set.is_some() {
            return Ok(parent.block.header.clone());
        }
        let built = salvage::build(facts!(self), &mut *self.app, ledger, parent, entry)?;
        Ok(self.executor.adopt_own(&mut surroundings!(self), built).header.clone())
    }

    /// Signs the decision of a block from [`Replica::build_recovery`]. The vote may leave only once the log is synced.
    ///
    /// From then on the log counts as intact: it refuses the old epoch, and no later one has begun. But a handover that
    /// was proposed before the loss may have been decided then, so a log that was lost stays so.
    pub fn sign_recovery(&mut self, anchor: &Anchor, header: &Header, abandon: bool) -> Result<Vote, String> {
        let ledger = anchor.ballot.sets[0].ledger;
        let (own, is_lost) = (self.anchor_under(ledger, anchor)?, self.is_lost(ledger) || anchor.overrides_locks());
        let (statement, ending) = salvage::decision(facts!(self), (&own, anchor), header, is_lost, abandon)?;
        rejoining!(self).sign_recovery(anchor, statement, &ending)
    }
}
