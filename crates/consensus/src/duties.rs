//! The blocks that a leader owes although no entry calls for them. The leader makes them, and voters wait for them, by
//! the same rules. Voters only ask a little less, since their clocks and their counts of the quota differ from the leader's.

use std::ops::Range;

use chimera_types::{Application, Ballot, CLOCK_TOLERANCE_MS, Height, LedgerId};

use crate::acceptor::Chains;
use crate::facts::Facts;
use crate::safety::settling::settleable;
use crate::safety::tree::Node;

/// Who asks what is owed.
#[derive(Clone, Copy)]
pub(crate) enum Asker {
    Leader,
    Voter,
}

impl Facts<'_> {
    /// The time at which a block would change the state by itself, as by ending a hold.
    pub fn block_due_ms(&self, app: &dyn Application, ballot: &Ballot, asker: Asker) -> Option<u64> {
        match ballot.sets[0].ledger {
            _ if self.cx.defers_blocks => None,
            _ if ballot.is_joint() && matches!(asker, Asker::Leader) && !self.cx.known_dark.is_empty() => None,
            _ if ballot.is_joint() && self.cx.bars_bundles => app.pressing_due_ms(),
            _ if ballot.is_joint() => app.due_ms(),
            ledger => app.solo_due_ms(ledger).filter(|_| self.affords_empty_blocks(ledger, asker)),
        }
    }

    /// Whether any correct clock has passed that time. A slow or faulty leader would keep holds alive on a quiet partition.
    pub fn is_block_overdue(&self, app: &dyn Application, ballot: &Ballot) -> bool {
        let due_ms = self.block_due_ms(app, ballot, Asker::Voter);
        due_ms.is_some_and(|due_ms| due_ms.saturating_add(CLOCK_TOLERANCE_MS) < self.cx.now.wall_ms)
    }

    /// Whether a solo ballot must record a verdict on top of `tip`. Until it does, the holds of the last joint blocks
    /// can't lapse, and the units that those blocks freed can't leave.
    pub fn owes_verdict(&self, ballot: &Ballot, tip: &Node, asker: Asker) -> bool {
        self.affords_empty_blocks(ballot.sets[0].ledger, asker) && self.open_verdict(ballot, tip).is_some()
    }

    /// From the height that a ledger's decided block has settled to the one that its solo round could.
    pub fn unrecorded_verdict(&self, ledger: LedgerId) -> Option<Range<Height>> {
        self.open_verdict(&self.ballot(ledger), self.chain.tree().get(&self.chain.decided(ledger).1)?)
    }

    fn open_verdict(&self, ballot: &Ballot, tip: &Node) -> Option<Range<Height>> {
        let (ledger, draft) = (ballot.sets[0].ledger, tip.draft());
        let is_solo = !ballot.is_joint() && draft.links.len() == 1 && self.pacemaker.is_fruitful(ledger);
        let open = is_solo.then(|| draft.settled..settleable(self.chain, draft, tip));
        open.filter(|open| !open.is_empty() && !self.pacemaker.is_verdict_hopeless(self.cx, ledger, draft.settled))
    }

    /// A Byzantine partner can keep some validators from believing a verdict. So after a failed solo round the leader
    /// gets a block decided first, and once the verdict has failed under a correct leader it is left to the merge.
    pub fn is_wary_of_verdicts(&self, ballot: &Ballot, parent: &Node) -> bool {
        let (ledger, pacemaker) = (ballot.sets[0].ledger, self.pacemaker);
        ballot.round > 1
            && (!pacemaker.is_fruitful(ledger)
                || pacemaker.is_verdict_hopeless(self.cx, ledger, parent.draft().settled))
    }

    /// A restricted ledger keeps its quota for bringing items home, and those blocks do what has fallen due.
    pub fn affords_empty_blocks(&self, ledger: LedgerId, asker: Asker) -> bool {
        match asker {
            Asker::Leader => !self.quota.is_restricted(ledger),
            Asker::Voter => !self.quota.may_be_restricted(ledger),
        }
    }
}
