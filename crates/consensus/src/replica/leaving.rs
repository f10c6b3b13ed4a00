//! When an opened partition may leave a lent ballot, or a solo round for a merge.
//!
//! A term or round of its own costs a partition as much as hundreds of blocks in convoys. One outage or overload stalls
//! hundreds at once, and if all elected leaders, that work would keep them stalled after its cause had gone. So the
//! pacemaker *holds back* such votes until the replica has a shift of [upkeep](crate::upkeep). It still joins others' votes.
//!
//! Only the anchor's validators ask for that shift on behalf of bundles, since their one queue has all of a captain's
//! partitions. Nobody does while a member is dark, when no leader could order one. A ledger asks for its own sake at any time.

use std::time::Duration;

use chimera_types::{Application, Disk, LedgerId, Party};

use super::Replica;
use crate::durations::{DARK_AFTER, STUCK_AFTER};
use crate::duties::Asker;
use crate::upkeep::Lane;

impl<A: Application, D: Disk> Replica<A, D> {
    /// Whether no quorum of some member is heard. A validator that has returned may serve this replica before its next pulse.
    pub fn has_dark_ledger(&self) -> bool {
        let unheard = self.dormancy.silent.iter().filter(|it| !self.detector.heard_within(&self.cx, it, DARK_AFTER));
        !self.cx.dark.is_empty() && !self.dark_without(&Vec::from_iter(unheard.copied())).is_empty()
    }

    pub(super) fn is_held_back(&self) -> bool {
        self.pacemaker.held_back_at().is_some()
    }

    /// Its timers can mend nothing meanwhile. It still looks for news now and then, since it may only be behind.
    pub(super) fn held_until(&self) -> Option<Duration> {
        let is_in_loan = self.cx.mine().iter().all(|&ledger| self.pacemaker.view(ledger).1 == 0);
        Some(self.pacemaker.held_back_at()? + STUCK_AFTER).filter(|&until| is_in_loan && self.cx.now.monotonic < until)
    }

    /// Its lane and rank in the queue, if it should ask for a shift in order to leave its view.
    pub(super) fn place_to_leave(&self) -> Option<(Lane, u64)> {
        self.pacemaker.held_back_at()?;
        let (cx, anchor) = (&self.cx, self.cx.anchor());
        let mut live = cx.mine().iter().copied().filter(|ledger| !cx.dark.contains(ledger));
        let is_solo = |ledger| self.pacemaker.view(ledger).1 > 0;
        if let Some(ledger) = live.clone().find(|&ledger| !is_solo(ledger) && self.mempool.has_essential(ledger)) {
            return Some((Lane::Party(Party::Operator(ledger)), 0));
        }
        let asks = |ledger| match cx.dark.is_empty() {
            true => ledger == anchor || is_solo(ledger) || self.has_own_stake(ledger),
            // A partition rests through an outage only if its live ledgers are all solo, or none is.
            false => !is_solo(ledger) && (self.has_own_stake(ledger) || !self.is_joint()),
        };
        // The busiest go first, by a measure on which validators agree.
        let rank = self.chain.committed().leading_zeros().into();
        live.any(asks).then(|| (Lane::Outage(cx.dark.first().copied().unwrap_or(anchor)), rank))
    }

    /// Whether the stall keeps more than bundles waiting.
    fn has_own_stake(&self, ledger: LedgerId) -> bool {
        self.mempool.has_business_of(ledger)
            || self.voter.votes(ledger).lock.is_some_and(|lock| lock.height > self.decided(ledger).0)
            || self.is_block_due(Asker::Voter)
    }

    /// At a captain: a block would get no polka, because a member is dark, or would refuse one from its outage as too old.
    pub(super) fn is_becalmed(&self) -> bool {
        let first = self.cx.ledgers()[0];
        let is_spoiled = || self.pacemaker.has_seen_outage() && self.offers.tip(first) > self.chain.committed();
        self.cx.bars_bundles || (self.is_held_back() && is_spoiled())
    }
}
