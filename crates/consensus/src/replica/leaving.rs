//! When an opened partition may leave a lent ballot, or a solo round for a merge.
//!
//! A term or round of its own costs a partition as much as hundreds of blocks in convoys. One outage or overload stalls
//! hundreds at once, and if all elected leaders, that work would keep them stalled after its cause had gone. So the
//! pacemaker *holds back* such votes until the replica has a shift of [upkeep](crate::upkeep). It still joins others' votes.
//!
//! Only the anchor's validators ask for that shift on behalf of bundles, since their one queue has all of a captain's
//! partitions. Nobody does while a member is dark, when no leader could order one. A ledger asks for its own sake at any time.
//!
//! Bundles leave *housekeeping* in nearly every partition that they touch: pulled units to import, acknowledgments, and idle
//! units to send home. If each partner left for those, an outage or an overload would still cost an election in each. So such
//! entries wait like bundles for [`HOUSEKEEPING_WAIT`], and idle units until somebody pulls them.

use std::time::Duration;

use chimera_types::{Application, Disk, LedgerId, Party};

use super::Replica;
use crate::durations::{DARK_AFTER, HOUSEKEEPING_WAIT, STUCK_AFTER, progress_deadline};
use crate::duties::Asker;
use crate::upkeep::Lane;

impl<A: Application, D: Disk> Replica<A, D> {
    /// Whether no quorum of some member is heard. A validator that has returned may serve this replica before its next pulse.
    pub fn has_dark_ledger(&self) -> bool {
        let unheard = self.dormancy.silent.iter().filter(|it| !self.detector.heard_within(&self.cx, it, DARK_AFTER));
        !self.cx.dark.is_empty() && !self.dark_without(&Vec::from_iter(unheard.copied())).is_empty()
    }

    pub(crate) fn anchor_ledger(&self) -> LedgerId {
        self.cx.anchor()
    }

    /// Whether it has stalled or an entry is overdue, although no member is dark.
    pub(crate) fn is_late(&self) -> bool {
        let (cx, deadline) = (&self.cx, progress_deadline(self.cx.config.timing.timeout));
        let mut owed = cx.ledgers().iter().filter_map(|&ledger| self.mempool.watched_since(ledger, true));
        cx.dark.is_empty()
            && (self.is_held_back()
                || self.pacemaker.has_failed()
                || (!self.is_dormant() && owed.any(|since| cx.now.monotonic >= since + deadline)))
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
        if let Some(ledger) = live
            .clone()
            .find(|&ledger| !is_solo(ledger) && self.pressing_entries(ledger).any(|is_essential| is_essential))
        {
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

    /// Whether the stall keeps more than bundles and their housekeeping waiting.
    fn has_own_stake(&self, ledger: LedgerId) -> bool {
        let is_locked = self.voter.votes(ledger).lock.is_some_and(|lock| lock.height > self.decided(ledger).0);
        let is_pressed = || self.app.pressing_due_ms().is_some_and(|due_ms| due_ms <= self.cx.now.wall_ms);
        self.pressing_entries(ledger).next().is_some()
            || (is_locked && self.do_locks_press(ledger))
            || (self.is_block_due(Asker::Voter) && is_pressed())
    }

    fn pressing_entries(&self, ledger: LedgerId) -> impl Iterator<Item = bool> {
        let lock = self.do_locks_press(ledger).then(|| self.decided(ledger).1);
        self.mempool.pressing((&self.cx, &*self.app), ledger, lock)
    }

    /// An undecided lock holds up reads, but a captain with a backlog will probably get to it.
    fn do_locks_press(&self, ledger: LedgerId) -> bool {
        self.cx.backlog == 1 || self.cx.now.monotonic >= self.pacemaker.progressed_at(ledger) + HOUSEKEEPING_WAIT
    }

    /// At a captain: a block would get no polka, because a member is dark, or would refuse one from its outage as too old.
    pub(super) fn is_becalmed(&self) -> bool {
        let first = self.cx.ledgers()[0];
        let is_spoiled = || self.pacemaker.has_seen_outage() && self.offers.tip(first) > self.chain.committed();
        self.cx.bars_bundles || (self.is_held_back() && is_spoiled())
    }
}
