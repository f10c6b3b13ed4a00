//! The proposals of the current ballots, and those among them that await this validator's vote.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chimera_types::{Ballot, Hash, Height, LedgerId, Statement};

use crate::acceptor::Mark;
use crate::context::Context;
use crate::durations::SETTLE_INTERVAL;
use crate::outbox::Outbox;
use crate::safety::tree::Tree;
use crate::{Note, VoteRefusal, WINDOW};

#[derive(Default)]
struct Side {
    /// The newest proposal of the current ballot.
    proposed: Option<Mark>,
    /// The highest that the leader's heartbeats have announced.
    announced: Height,
    /// The last proposal of the term before, if that worked until its leader stopped.
    inherited: Option<Hash>,
    /// The 1b votes that proposals ask for, lowest first. A joint ballot's are kept with its first ledger.
    waiting: VecDeque<Statement>,
    /// In a lent ballot: what was committed when the wait for the next verified decision began, and when that is overdue.
    excuse: Option<(Height, Duration)>,
}

pub(crate) struct Offers {
    sides: BTreeMap<LedgerId, Side>,
    /// The offers whose refusal has been noted, each with its latest reason, and when it was first refused.
    refused: BTreeMap<Hash, (VoteRefusal, Duration)>,
}

impl Offers {
    pub fn new(cx: &Context) -> Offers {
        let sides = cx.ledgers().iter().map(|&ledger| (ledger, Side::default())).collect();
        Offers { sides, refused: BTreeMap::new() }
    }

    fn side(&mut self, ledger: LedgerId) -> &mut Side {
        self.sides.get_mut(&ledger).expect("only the partition's ledgers get this far")
    }

    pub fn proposed(&self, ledger: LedgerId) -> Option<Mark> {
        self.sides[&ledger].proposed
    }

    /// How high the leader has proposed, whether or not that has come here.
    pub fn tip(&self, ledger: LedgerId) -> Height {
        self.proposed(ledger).map_or(0, |mark| mark.height).max(self.sides[&ledger].announced)
    }

    pub fn on_heartbeat(&mut self, ledger: LedgerId, tip: Option<Height>) {
        let side = self.side(ledger);
        side.announced = side.announced.max(tip.unwrap_or(0));
    }

    /// Only a commit renews it, so no captain can.
    pub fn renew_excuse(&mut self, ledger: LedgerId, committed: Height, now: Duration, patience: Duration) {
        let (is_open, side) = (self.tip(ledger) > committed, self.side(ledger));
        let running = side.excuse.filter(|&(since, _)| since >= committed);
        side.excuse = is_open.then(|| running.unwrap_or((committed, now + SETTLE_INTERVAL + 2 * patience)));
    }

    pub fn excused_until(&self, ledger: LedgerId) -> Option<Duration> {
        self.sides[&ledger].excuse.map(|(_, until)| until)
    }

    pub fn inherited(&self, ledger: LedgerId) -> Option<Hash> {
        self.sides[&ledger].inherited
    }

    /// Whether a current ballot has had a proposal as high before.
    pub fn is_stale(&self, offer: &Statement) -> bool {
        let first = offer.ballot.sets[0].ledger;
        let marks = self.proposed(first).zip(Mark::of(offer, first));
        marks.is_some_and(|(old, new)| old.rank == new.rank && old.height >= new.height)
    }

    /// Queues a proposal, which may have been overtaken on the way. A validator that `stands_by` keeps only the newest.
    /// Returns the ledgers for which it is that.
    pub fn accept(&mut self, offer: Statement, stands_by: bool) -> Vec<LedgerId> {
        let is_newest = |&ledger: &LedgerId| self.proposed(ledger) < Mark::of(&offer, ledger);
        let raised: Vec<_> = offer.ballot.ledgers().filter(is_newest).collect();
        raised.iter().for_each(|&ledger| self.side(ledger).proposed = Mark::of(&offer, ledger));
        let waiting = &mut self.side(offer.ballot.sets[0].ledger).waiting;
        waiting.insert(waiting.partition_point(|other| other.height <= offer.height), offer);
        waiting.drain(..waiting.len().saturating_sub(if stands_by { 1 } else { WINDOW as usize }));
        raised
    }

    /// A proposal that was overtaken gets a vote only as an ancestor of the newest.
    pub fn drop_forks(&mut self, tree: &Tree, ledger: LedgerId) {
        let waiting = &mut self.side(ledger).waiting;
        if let Some(newest) = waiting.back().map(|offer| offer.block).filter(|newest| tree.contains(newest)) {
            waiting.retain(|offer| tree.extends(ledger, &newest, &offer.block));
        }
    }

    /// A block can't be had, or is invalid.
    pub fn give_up_on(&mut self, block: &Hash) {
        self.sides.values_mut().for_each(|side| side.waiting.retain(|offer| offer.block != *block));
    }

    pub fn on_new_view(&mut self, ledger: LedgerId, inherited: Option<Hash>) {
        *self.side(ledger) = Side { inherited, ..Side::default() };
    }

    /// Takes out a ledger's offers, for [`Offers::put_back`] to return those that must wait.
    pub fn take(&mut self, ledger: LedgerId) -> VecDeque<Statement> {
        std::mem::take(&mut self.side(ledger).waiting)
    }

    pub fn put_back(&mut self, ledger: LedgerId, waiting: VecDeque<Statement>) {
        self.side(ledger).waiting = waiting;
    }

    /// Notes why an offer gets no vote, unless that is no news.
    pub fn on_refusal(&mut self, cx: &Context, outbox: &mut Outbox, offer: &Statement, refusal: VoteRefusal) {
        let old = self.refused.get(&offer.block).copied();
        if old.is_none_or(|(reason, _)| reason != refusal) {
            self.refused.insert(offer.block, (refusal, old.map_or(cx.now.monotonic, |(_, since)| since)));
            outbox.note(Note::RefusedVote(offer.height, refusal));
        }
    }

    /// Since when a ballot's blocks have been refused for a reason that waiting won't mend: they or an undecided
    /// ancestor came too late, or they fork from what is decided.
    pub fn refusing_since(&self, ballot: &Ballot) -> Option<Duration> {
        let refusals = self.sides[&ballot.sets[0].ledger].waiting.iter().filter_map(|o| self.refused.get(&o.block));
        let lasting =
            refusals.filter(|(reason, _)| matches!(reason, VoteRefusal::TimeBehind | VoteRefusal::ForksFromDecided));
        lasting.map(|&(_, since)| since).min()
    }

    pub fn sweep_refusals(&mut self) {
        let is_offered = |block: &_| self.sides.values().flat_map(|side| &side.waiting).any(|o| o.block == *block);
        self.refused.retain(|block, _| is_offered(block));
    }

    pub fn find(&self, block: &Hash) -> Option<&Statement> {
        self.sides.values().flat_map(|side| &side.waiting).find(|offer| offer.block == *block)
    }

    pub fn contains(&self, ledger: LedgerId, block: &Hash) -> bool {
        self.sides[&ledger].waiting.iter().any(|offer| offer.block == *block)
    }

    /// Each ledger's lowest and highest.
    pub fn ends(&self) -> impl Iterator<Item = &Statement> {
        self.sides.values().flat_map(|side| [side.waiting.front(), side.waiting.back()]).flatten()
    }

    pub fn are_piling_up(&self) -> bool {
        self.sides.values().any(|side| side.waiting.len() > 1)
    }

    /// Whether every ledger's ballot has had a proposal.
    pub fn have_begun(&self) -> bool {
        self.sides.values().all(|side| side.proposed.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{A, B, Forest, context, one_b};

    #[test]
    fn an_overtaken_proposal_waits_in_its_place_unless_it_is_on_another_fork() {
        let (mut forest, mut offers) = (Forest::new(), Offers::new(&context(0)));
        let [first, fork] = [1, 2].map(|time_ms| forest.joint(forest.root(), time_ms));
        let second = forest.joint(first, 1);
        assert_eq!(offers.accept(one_b(2, second), false), [A, B]);
        for late in [first, fork] {
            assert!(offers.is_stale(&one_b(1, late)) && offers.accept(one_b(1, late), false).is_empty());
        }
        offers.drop_forks(&forest.tree, A);
        assert_eq!(offers.take(A), [one_b(1, first), one_b(2, second)]);
    }

    #[test]
    fn a_standby_keeps_only_the_newest_and_a_refusal_is_noted_once() {
        let (mut offers, mut outbox) = (Offers::new(&context(0)), Outbox::default());
        for height in 1..=3 {
            offers.accept(one_b(height, Hash([height as u8; 32])), true);
            offers.on_refusal(&context(0), &mut outbox, &one_b(1, Hash::ZERO), VoteRefusal::TimeAhead);
        }
        assert!(!offers.are_piling_up() && offers.contains(A, &Hash([3; 32])));
        assert_eq!(outbox.take().len(), 1);
    }
}
