//! Questions that take several modules to answer. Whoever holds [`Facts`] can read those modules, and change none.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Application, Ballot, Hash, Height, LedgerId, Quorum};

use crate::acceptor::Chains;
use crate::context::Context;
use crate::duties::Asker;
use crate::executor::Executor;
use crate::followers::Followers;
use crate::mempool::{Mempool, Route};
use crate::offers::Offers;
use crate::overlay::Overlay;
use crate::pacemaker::{Pacemaker, Situation};
use crate::peers::FailureDetector;
use crate::quota::Quota;
use crate::rejoin::Rejoin;
use crate::safety::chain::Chain;
use crate::safety::voter::{Voter, would_begin_with_retired_set};
use crate::sync::Snapshots;

#[derive(Clone, Copy)]
pub(crate) struct Facts<'a> {
    pub cx: &'a Context,
    pub chain: &'a Chain,
    pub voter: &'a Voter,
    pub pacemaker: &'a Pacemaker,
    pub detector: &'a FailureDetector,
    pub overlay: &'a Overlay,
    pub offers: &'a Offers,
    pub executor: &'a Executor,
    pub rejoin: &'a Rejoin,
    pub quota: &'a Quota,
    pub followers: &'a Followers,
    pub snapshots: &'a Snapshots,
}

/// The [`Facts`] of anything that has those modules as fields. It borrows only them, which a method couldn't.
macro_rules! facts {
    ($owner:expr) => {
        $crate::facts::Facts {
            cx: &$owner.cx,
            chain: &$owner.chain,
            voter: &$owner.voter,
            pacemaker: &$owner.pacemaker,
            detector: &$owner.detector,
            overlay: &$owner.overlay,
            offers: &$owner.offers,
            executor: &$owner.executor,
            rejoin: &$owner.rejoin,
            quota: &$owner.quota,
            followers: &$owner.followers,
            snapshots: $owner.storage.snapshots(),
        }
    };
}
pub(crate) use facts;

impl Facts<'_> {
    pub fn ballot(&self, ledger: LedgerId) -> Ballot {
        self.pacemaker.ballot(self.cx, ledger)
    }

    pub fn is_current(&self, ballot: &Ballot) -> bool {
        self.pacemaker.is_current(self.cx, ballot)
    }

    pub fn is_lent(&self) -> bool {
        let is_in = |term| self.cx.ledgers().iter().all(|&ledger| self.pacemaker.view(ledger) == (term, 0));
        self.cx.members.lent_term().is_some_and(is_in)
    }

    pub fn is_captain(&self) -> bool {
        self.is_lent() && self.pacemaker.leader(self.cx, self.cx.ledgers()[0]) == self.cx.me
    }

    /// Until when a lent ballot's blocks may wait for a list of tips, and count as decided for this replica's deadlines.
    pub fn excused_until(&self) -> Option<Duration> {
        self.offers.excused_until(self.cx.ledgers()[0]).filter(|&until| self.cx.now.monotonic < until && self.is_lent())
    }

    pub fn patience(&self) -> Duration {
        self.detector.patience(self.cx)
    }

    /// How late this replica may be sent a ledger's blocks. It is zero unless it is a standby.
    fn lag(&self, ledger: LedgerId) -> Duration {
        self.overlay.lag(self.cx, &self.ballot(ledger))
    }

    /// Whether a ledger is solo, and orders only essential entries.
    pub fn is_restricted(&self, ledger: LedgerId) -> bool {
        self.pacemaker.view(ledger).1 > 0 && self.quota.is_restricted(ledger)
    }

    /// Whether the highest decision known for a ledger has been executed.
    pub fn has_caught_up(&self, ledger: LedgerId) -> bool {
        self.lacks(ledger).is_none()
    }

    /// Its height, if it hasn't.
    pub fn lacks(&self, ledger: LedgerId) -> Option<Height> {
        let handed_over = self.cx.sets().last_handover(ledger).map(|handover| handover.header.draft.height);
        let highest = self.chain.decision(ledger).map(|decision| decision.statement.height).max(handed_over);
        highest.filter(|&height| height > self.chain.decided(ledger).0)
    }

    /// Whether this replica has decided blocks of an old epoch that don't lead to the handover which ended it, or has a
    /// handover that the validators have forgotten. A disk that returns after a recovery can have those.
    pub fn has_dropped_blocks(&self, ledger: LedgerId) -> bool {
        self.is_dropped(ledger, self.chain.decided(ledger).1)
            || self.cx.members.lines().is_deserted(self.cx.sets(), ledger)
    }

    /// The same, but a partner's word could be false, so it counts only if every ledger says the same.
    pub fn is_on_dropped_fork(&self, ledger: LedgerId) -> bool {
        match self.cx.mine().contains(&ledger) {
            true => self.has_dropped_blocks(ledger),
            false => self.cx.ledgers().iter().all(|&ledger| self.has_dropped_blocks(ledger)),
        }
    }

    /// Whether every ledger that this replica depends on has dropped its blocks. They may be the only record of lost
    /// bookings, so it then takes nothing that would replace them.
    pub fn keeps_dropped_blocks(&self) -> bool {
        self.cx.served().iter().all(|&ledger| self.has_dropped_blocks(ledger))
    }

    /// Whether this validator has just left a ledger that is on its line, and the next set has yet to decide a block. Only
    /// the set that left can give that one its handover and its past, whatever a partner says.
    pub fn is_handing_over(&self) -> bool {
        let (cx, sets) = (self.cx, self.cx.sets());
        let last = cx.ledgers().iter().filter_map(|&ledger| Some((ledger, sets.last_handover(ledger)?)));
        last.filter(|(ledger, _)| !self.has_dropped_blocks(*ledger)).any(|(ledger, handover)| {
            self.chain.decided(ledger).0 <= handover.header.draft.height
                && sets.get(handover.set.id.previous()).is_some_and(|left| left.weight_of(&cx.me) > 0)
        })
    }

    /// Whether an executed block is beside or beyond the handover that has ended its epoch on a ledger, or was leapt over.
    pub fn is_dropped(&self, ledger: LedgerId, block: Hash) -> bool {
        let (sets, draft) = (self.cx.sets(), self.chain.tree().get(&block).map(|node| node.draft()));
        let Some((height, link)) = draft.and_then(|draft| Some((draft.height, draft.link(ledger)?))) else {
            return false;
        };
        let last = || sets.last_handover(ledger).filter(|last| last.set.id > link.set).cloned();
        let next = sets.handover(link.set.next()).or_else(last);
        next.is_some_and(|handover| height >= handover.header.draft.height && block != handover.header.hash())
            || self.cx.members.leaps().have_dropped(self.chain.tree(), ledger, &block)
    }

    /// What shows that this ballot has begun, and why it builds where it does.
    pub fn justification(&self, ballot: &Ballot) -> Vec<Quorum> {
        let quorums = ballot.ledgers().flat_map(|ledger| self.chain.highest_quorums(ledger));
        let certificates = ballot.ledgers().flat_map(|ledger| self.pacemaker.certificate(ledger));
        distinct(certificates.chain(quorums).chain(self.chain.unanimous()))
    }

    /// Whether this replica is keeping up with a ballot whose leader has just promised another block.
    pub fn is_flowing(&self, ballot: &Ballot) -> bool {
        let promised = |ledger| {
            let lately = |at: Duration| self.cx.now.monotonic < at + self.patience() / 2 + self.lag(ledger);
            self.pacemaker.promised_at(ledger).is_some_and(lately)
                && self.offers.proposed(ledger).is_some_and(|mark| {
                    Some(mark.rank) == ballot.rank(ledger) && self.chain.tree().contains(&mark.block)
                })
        };
        self.is_current(ballot) && ballot.ledgers().all(promised) && !self.offers.are_piling_up()
    }

    /// Whether the current ballot has something left to decide.
    fn has_undecided(&self, app: &dyn Application, mempool: &Mempool, ledger: LedgerId) -> bool {
        let ballot = self.ballot(ledger);
        let voted = self.voter.votes(ledger).voted.filter(|voted| Some(voted.rank) == ballot.rank(ledger));
        let marks = voted.into_iter().chain(self.chain.polka(ledger));
        let goal = marks.map(|mark| mark.height).fold(self.offers.tip(ledger), Height::max);
        // Entries are screened against the block executed last. An abandoned one can hide them until the next.
        let hidden = self.executor.latest(ledger) != self.chain.decided(ledger).1 && mempool.carries_early();
        let is_open = hidden || self.chain.decided_in(&ballot) < goal;
        (is_open && self.excused_until().is_none()) || self.is_block_overdue(app, &ballot)
    }

    pub fn awaits_progress(&self, app: &dyn Application, mempool: &Mempool, ledger: LedgerId) -> bool {
        self.pacemaker.is_waiting(ledger) || self.has_undecided(app, mempool, ledger)
    }

    /// Whether the ledger's highest polka is on an undecided solo handover. No term can build on that.
    fn has_solo_handover_open(&self, ledger: LedgerId) -> bool {
        let best = self.chain.polka(ledger).filter(|best| best.height > self.chain.decided(ledger).0);
        best.and_then(|best| self.chain.tree().get(&best.block))
            .is_some_and(|node| node.hands_over(ledger) && node.draft().links.len() < self.cx.ledgers().len())
    }

    /// What the pacemaker judges a ledger's view by.
    pub fn situation(&self, app: &dyn Application, mempool: &Mempool, ledger: LedgerId) -> Situation {
        let (cx, ballot, is_ready) = (self.cx, self.ballot(ledger), self.rejoin.is_ready(ledger));
        // A ledger that moves without this validator takes longer to rejoin, and until then it has no vote in a new term.
        let is_due =
            |&ledger: &LedgerId| self.rejoin.is_ready(ledger) || self.rejoin.is_needed(cx.sets().latest(ledger), cx.me);
        let joint = cx.members.ballot_at(ledger, (ballot.term, 0));
        Situation {
            rejoining: !is_ready,
            lacks_shift: false,
            is_lent: cx.members.is_lent(&ballot),
            is_bulky: mempool.bulk.is_great(cx.now.wall_ms),
            partly_rejoining: !cx.mine().iter().all(|&ledger| self.rejoin.is_ready(ledger)),
            stands_by: self.overlay.stands_by(cx, &ballot),
            undecided: self.has_undecided(app, mempool, ledger),
            omitted_since: mempool.watched_since(ledger, ballot.is_joint()),
            unrecorded_verdict: self.unrecorded_verdict(ledger),
            affords_empty_blocks: self.affords_empty_blocks(ledger, Asker::Voter),
            refusing_since: self.offers.refusing_since(&ballot),
            restarted: (is_ready || cx.mine().iter().all(is_due)) && self.voter.is_spent(cx, ledger, &ballot),
            lag: self.overlay.lag(cx, &ballot),
            shunned: self.quota.shuns(cx, &joint)
                || self.pacemaker.misses_a_side(cx, self.detector, ledger)
                || would_begin_with_retired_set(cx, self.chain, &joint),
            lacks_partner: self.overlay.lacks_partner(cx, &ballot, ledger),
            has_block_due: !cx.known_dark.is_empty()
                && self.block_due_ms(app, &ballot, Asker::Voter).is_some_and(|due_ms| due_ms <= cx.now.wall_ms),
            needs_solo: self.has_solo_handover_open(ledger),
            reluctance: self.quota.reluctance(ledger),
        }
    }

    /// Where the mempool sends each ledger's entries.
    pub fn routes(&self) -> BTreeMap<LedgerId, Route> {
        let (cx, detector) = (self.cx, self.detector);
        let route = |&ledger: &LedgerId| {
            let ballot = self.ballot(ledger);
            let route = Route {
                is_current: self.is_current(&ballot),
                leader_is_down: detector.is_down(cx, &cx.members.leader(&ballot)) && !cx.members.is_lent(&ballot),
                heir: self.pacemaker.heir(cx, detector, ledger),
                timeout: self.pacemaker.deadline(cx, detector, ledger),
                lag: self.overlay.lag(cx, &ballot),
                lacks: self.lacks(ledger),
                is_restricted: self.is_restricted(ledger),
                proposed: self.offers.proposed(ledger).map(|mark| mark.block),
                decided: self.chain.decided(ledger).1,
                ballot,
            };
            (ledger, route)
        };
        cx.ledgers().iter().map(route).collect()
    }
}

/// What shows each ledger's view, its highest polka and its highest decision.
pub(crate) fn highest_quorums<'a>(
    cx: &'a Context,
    chain: &'a Chain,
    pacemaker: &'a Pacemaker,
) -> impl Iterator<Item = &'a Quorum> {
    let certificates = cx.ledgers().iter().flat_map(|&ledger| pacemaker.certificate(ledger));
    certificates.chain(cx.ledgers().iter().flat_map(|&ledger| chain.highest_quorums(ledger)))
}

pub(crate) fn distinct<'a>(quorums: impl Iterator<Item = &'a Quorum>) -> Vec<Quorum> {
    let mut found = Vec::new();
    for quorum in quorums {
        if !found.contains(quorum) {
            found.push(quorum.clone());
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use chimera_types::testing::sum_of_votes;
    use chimera_types::{Ballot, Handover, Hash, Height, Kind, LedgerId, Link, Statement};

    use crate::testing::{A, B, Modules, one_b, secret, set, solo_ballot, verified};

    /// Two blocks are decided, and then these ledgers hand over at these heights, on another chain.
    fn is_dropped(me: u8, handovers: &[(LedgerId, Height)]) -> bool {
        let (mut modules, [_, block]) = Modules::with_blocks(me);
        modules.chain.record_decision(&verified(Statement { kind: Kind::TwoA, ..one_b(2, block) }, 0..8), 0);
        for &(ledger, height) in handovers {
            let (old, voters) = (modules.cx.sets().latest(ledger).id, 4 * ledger..4 * ledger + 4);
            let (set, mut header) =
                (set(ledger, old.epoch + 1, voters.clone()), modules.chain.tree().root().block.header.clone());
            (header.draft.height, header.draft.links) = (height, vec![Link { set: old, parent: Hash::ZERO }]);
            header.results.handovers.push(set.hash());
            let ballot = Ballot { sets: vec![old], ..solo_ballot(ledger, 1) };
            let vote = Statement { kind: Kind::TwoA, ballot, height, block: header.hash() };
            let committee = modules.cx.sets().voters(&vote.ballot).unwrap();
            let digest = vote.digest(modules.cx.sets().network(), header.draft.partition);
            let decision = sum_of_votes(&committee, &digest, vote, voters.map(secret)).unwrap();
            assert!(modules.cx.members.adopt(&Arc::new(Handover { set, header, decision })));
        }
        facts!(modules).is_on_dropped_fork(A)
    }

    #[test]
    fn a_dropped_fork_shows_after_later_handovers_too_and_to_an_outsider_once_every_ledger_has_dropped_it() {
        assert_eq!([&[(A, 3)][..], &[(A, 2)], &[(A, 2), (A, 9)]].map(|ends| is_dropped(0, ends)), [false, true, true]);
        assert_eq!([&[(A, 2)][..], &[(A, 2), (B, 1)]].map(|ends| is_dropped(9, ends)), [false, true]);
    }

    #[test]
    fn a_proposal_leaves_something_to_decide_and_an_unexecuted_decision_something_to_catch_up_with() {
        let (mut modules, [block]) = Modules::with_blocks(0);
        let state = |m: &Modules| (facts!(m).situation(&*m.app, &m.mempool, A).undecided, facts!(m).has_caught_up(A));
        assert_eq!(state(&modules), (false, true));
        modules.offers.accept(one_b(1, block), false);
        assert_eq!(state(&modules), (true, true));
        let decision = |height, block| verified(Statement { kind: Kind::TwoA, ..one_b(height, block) }, 0..8);
        modules.chain.record_decision(&decision(1, block), 0);
        modules.chain.raise_decision(&decision(2, Hash::ZERO));
        assert_eq!(state(&modules), (false, false));
    }
}
