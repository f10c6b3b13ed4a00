//! This validator's votes, and the only way to cast one.

use chimera_types::{
    Application, Ballot, Hash, Header, Height, Kind, LedgerId, Quorum, Rules, SetId, Statement, Unproven,
};

use super::acceptor::{Acceptor, Chains, Ending, Mark, Votes, require};
use super::certs::Signed;
use super::chain::Chain;
use super::durability::Durability;
use super::settling::settles_truly;
use super::timeliness::Timeliness;
use super::tree::Node;
use crate::VoteRefusal;
use crate::context::Context;

/// A proposal whose block has been executed, with all that a 1b on it depends on.
pub(crate) struct Candidate<'a> {
    pub cx: &'a Context,
    pub chain: &'a Chain,
    pub app: &'a dyn Application,
    pub vote: &'a Statement,
    /// The ballot's ledgers that this validator belongs to.
    pub mine: &'a [LedgerId],
    /// A vote would make this validator hold more than its quota.
    pub is_overdrawn: bool,
    pub partial_polka: Option<Signed>,
}

/// A vote that the rules have allowed and the voter has on record.
#[must_use]
pub(crate) struct Cast(Statement);

impl Cast {
    #[cfg(test)]
    pub fn unchecked(statement: Statement) -> Cast {
        Cast(statement)
    }

    /// A snapshot follows from committed blocks alone, so any disk may sign one.
    pub fn of_snapshot(statement: Statement) -> Cast {
        assert!(statement.kind == Kind::Snapshot, "only the rules allow a 1b or a 2a");
        Cast(statement)
    }

    pub fn is_on_block(&self) -> bool {
        matches!(self.0.kind, Kind::OneB | Kind::TwoA)
    }

    pub fn ballot(&self) -> &Ballot {
        &self.0.ballot
    }

    /// [`Voter::record`] must be logged and synced before the vote leaves. (Rule 4.)
    pub fn into_statement(self) -> Statement {
        self.0
    }
}

pub(crate) struct Voter {
    acceptor: Acceptor,
    durability: Durability,
    timeliness: Timeliness,
    /// The votes of a lent ballot, which may be signed in several lists.
    kept: Vec<Statement>,
}

/// Casting votes.
impl Voter {
    pub fn one_b(&mut self, candidate: &Candidate) -> Result<Cast, VoteRefusal> {
        let &Candidate { cx, chain, app, vote, mine, .. } = candidate;
        let node = chain.tree().get(&vote.block).expect("rule 1: a block is executed before a vote");
        assert!(vote.kind == Kind::OneB && vote.height == node.height(), "a 1b names its block's height");
        assert!(!node.unchecked, "rule 1: a block is checked before a vote");
        // Rule 4.
        let is_barred = |&ledger: &LedgerId| {
            self.durability.bars(ledger, vote, self.votes(ledger).voted) || self.is_spent(cx, ledger, &vote.ballot)
        };
        require(!mine.iter().any(is_barred), VoteRefusal::RankSpent)?;
        vote.ballot.sets.iter().try_for_each(|&set| self.check_chain(candidate, set, node))?;
        self.check_block(candidate, node)?;
        // Rules 1 and 2.
        self.acceptor.check_one_b(vote, mine, chain)?;
        let timely = vote.ballot.ledgers().try_for_each(|ledger| self.check_timely(cx, chain, app, ledger, node));
        let credible =
            timely.and_then(|()| mine.iter().try_for_each(|&ledger| self.check_imports(chain, app, ledger, node)));
        credible.or_else(|doubt| require(candidate.is_followed(), doubt))?;
        require(self.advance(|acceptor| acceptor.one_b(vote, mine, chain)), VoteRefusal::WrongSets)?;
        Ok(self.cast(chain, vote.clone(), mine))
    }

    /// Rule 3. The signers of `polka`, a quorum of each of its ledgers, must be known to have voted.
    pub fn two_a(&mut self, chain: &Chain, polka: &Statement, mine: &[LedgerId]) -> Option<Cast> {
        let statement = Statement { kind: Kind::TwoA, ..polka.clone() };
        // This keeps a validator that lost its disk from locking on anything older than its return.
        let is_alive = |&ledger: &LedgerId| chain.extends(ledger, &polka.block, &chain.decided(ledger).1);
        // Rule 1. Such a block is decided already.
        let is_checked = chain.tree().get(&polka.block).is_some_and(|node| !node.unchecked);
        (is_checked && mine.iter().all(is_alive) && self.advance(|acceptor| acceptor.two_a(&statement, mine)))
            .then(|| self.cast(chain, statement, mine))
    }

    /// The highest votes that this run has cast for a ledger, if they are of this ballot.
    pub fn repeat(&self, ledger: LedgerId, ballot: &Ballot) -> Vec<Cast> {
        let highest = [Kind::OneB, Kind::TwoA].into_iter().filter_map(|kind| self.durability.highest(ledger, kind));
        highest.filter(|vote| vote.ballot == *ballot).cloned().map(Cast).collect()
    }

    /// Keeps a vote for the lists that may name it, until a later block is `committed`.
    pub fn keep(&mut self, Cast(vote): Cast, committed: Height) {
        self.kept.retain(|old| old.ballot == vote.ballot && old.height >= committed && *old != vote);
        self.kept.push(vote);
    }

    pub fn kept(&self, vote: &Statement) -> Option<Cast> {
        self.kept.iter().rev().find(|kept| *kept == vote).cloned().map(Cast)
    }

    /// Its highest 1b for a ledger, if that is of this ballot. It may be from before the start.
    pub fn last_one_b(&self, ledger: LedgerId, ballot: Ballot) -> Option<Statement> {
        let Mark { height, block, .. } = self.votes(ledger).voted.filter(|it| Some(it.rank) == ballot.rank(ledger))?;
        Some(Statement { kind: Kind::OneB, ballot, height, block })
    }

    /// See [`Acceptor::end_epoch`].
    pub fn end_epoch(&mut self, ledger: LedgerId, ending: &Ending, decision: Statement) -> Option<Cast> {
        self.acceptor.end_epoch(ledger, ending).then_some(Cast(decision))
    }

    /// See [`Acceptor::pledge`].
    pub fn pledge(&mut self, ledger: LedgerId) {
        self.acceptor.pledge(ledger);
    }

    /// See [`Acceptor::halt`].
    pub fn halt(&mut self, set: SetId) {
        self.advance(|acceptor| acceptor.halt(set.ledger, set.epoch));
    }

    /// Every change to the record goes through here, except the end of an epoch, which an operator may abandon.
    fn advance<T>(&mut self, change: impl FnOnce(&mut Acceptor) -> T) -> T {
        let before = self.acceptor.clone();
        let result = change(&mut self.acceptor);
        for (ledger, _) in before.marks() {
            let (old, new) = (before.votes(ledger), self.votes(ledger));
            assert!(new.voted >= old.voted, "rule 1: the highest 1b never goes back");
            assert!(new.lock >= old.lock, "rule 2: a lock never goes back");
        }
        result
    }

    fn cast(&mut self, chain: &Chain, vote: Statement, mine: &[LedgerId]) -> Cast {
        self.acceptor.marks().for_each(|(ledger, mark)| self.timeliness.endorse(chain.tree(), ledger, mark));
        mine.iter().for_each(|&ledger| self.durability.on_cast(ledger, &vote));
        Cast(vote)
    }

    /// What must hold of the block's ancestors on one ledger's chain.
    fn check_chain(&self, candidate: &Candidate, set: SetId, node: &Node) -> Result<(), VoteRefusal> {
        let (&Candidate { cx, chain, vote, .. }, draft, ledger) = (candidate, node.draft(), set.ledger);
        let (decided_height, decided) = chain.decided(ledger);
        // Rule 9.
        require(draft.link(ledger).is_some_and(|link| link.set == set), VoteRefusal::WrongSets)?;
        let handover = cx.sets().last_handover(ledger);
        require(handover.is_none_or(|h| h.header.draft.height <= decided_height), VoteRefusal::HandoverUndecided)?;
        // Rule 2.
        require(chain.extends(ledger, &node.hash, &decided), VoteRefusal::ForksFromDecided)?;
        let is_near = draft.is_merge() || draft.height <= decided_height + cx.config.timing.window;
        require(is_near || chain.has_polka(ledger, &node.hash), VoteRefusal::BeyondWindow)?;
        // Rule 7. A merge that a later polka has passed over may have a parent that others have pruned.
        let is_new = |merge: &Node| vote.ballot.is_joint() && merge.hash == node.hash;
        let is_sound = |step: &Node| !step.draft().is_merge() || is_new(step) || chain.has_polka(ledger, &step.hash);
        require(undecided(chain, ledger, node).all(is_sound), VoteRefusal::MergeWithoutPolka)?;
        require(self.believes_verdicts(chain, ledger, node), VoteRefusal::FalseVerdict)
    }

    /// Rule 8, for the block and its ancestors on one ledger's chain.
    pub fn believes_verdicts(&self, chain: &Chain, ledger: LedgerId, node: &Node) -> bool {
        self.unvouched(chain, ledger, node).all(|step| settles_truly(chain, step))
    }

    fn check_block(&self, candidate: &Candidate, node: &Node) -> Result<(), VoteRefusal> {
        let (chain, ballot, is_merge) = (candidate.chain, &candidate.vote.ballot, node.draft().is_merge());
        // Rule 7. Each merge makes the waiting batches stale, so a leader that could merge at will need never order one.
        let has_begun = |&ledger: &LedgerId| {
            let voted = self.votes(ledger).voted;
            voted.is_some_and(|voted| Some(voted.rank) == ballot.rank(ledger) && voted.block != node.hash)
        };
        require(!(is_merge && candidate.mine.iter().any(has_begun)), VoteRefusal::MergeNotFirst)?;
        require(!candidate.is_overdrawn, VoteRefusal::Overdrawn)?;
        // Rule 9.
        require(!ballot.sets.iter().any(|set| set.is_unknown()), VoteRefusal::WrongSets)?;
        require(!would_begin_with_retired_set(candidate.cx, chain, ballot), VoteRefusal::HandoverUndecided)?;
        // Rule 8. A partner's false handover can hide a verdict from a validator that is locked on the block which
        // records it. The polka vouches for that verdict, as it would in a vote for a child.
        let is_best = chain.polka(ballot.sets[0].ledger).is_some_and(|best| best.block == node.hash);
        let is_vouched = !ballot.is_joint() && !is_merge && is_best;
        require(is_vouched || settles_truly(chain, node), VoteRefusal::FalseVerdict)
    }

    /// For a leader: whether rule 5 lets a ledger's validators vote for the block, as far as this one can tell.
    pub fn check_credible(
        &self,
        cx: &Context,
        chain: &Chain,
        app: &dyn Application,
        ledger: LedgerId,
        node: &Node,
    ) -> Result<(), VoteRefusal> {
        self.check_timely(cx, chain, app, ledger, node).and_then(|()| self.check_imports(chain, app, ledger, node))
    }

    /// Rule 5: whether a correct leader could have made the block and its ancestors just now, unless they are vouched for.
    fn check_timely(
        &self,
        cx: &Context,
        chain: &Chain,
        app: &dyn Application,
        ledger: LedgerId,
        node: &Node,
    ) -> Result<(), VoteRefusal> {
        self.unvouched(chain, ledger, node).try_for_each(|step| {
            require(!step.concerns.is_recovery, VoteRefusal::Recovery)?;
            require(step.openings().all(|set| cx.sets().has(set)), VoteRefusal::WrongSets)?;
            // A solo leader could otherwise slip in the joint block that rule 9 bars.
            let is_joint = step.draft().links.len() > 1;
            let sets = step.draft().links.iter().map(|link| link.set);
            require(!(is_joint && has_retired_set(cx, chain, sets)), VoteRefusal::HandoverUndecided)?;
            self.timeliness.check(chain.tree(), step, cx.now.wall_ms)?;
            let agreed = Rules::numbered(app.agreed_rules(step.draft()));
            require(Rules::of(step.draft(), &step.entry_hashes) == agreed, VoteRefusal::WrongRules)
        })
    }

    /// The part of rule 5 that execution leaves to a ledger's own validators: that it has sent what it imports.
    ///
    /// Partners don't check that. So only the ledger's own polka vouches for a block, or a vote that was cast for this ledger.
    pub fn check_imports(
        &self,
        chain: &Chain,
        app: &dyn Application,
        ledger: LedgerId,
        node: &Node,
    ) -> Result<(), VoteRefusal> {
        let is_vouched =
            |step: &Node| self.timeliness.is_endorsed_as_member(ledger, step) || chain.has_polka(ledger, &step.hash);
        let mut unvouched = undecided(chain, ledger, node).take_while(|step| !is_vouched(step));
        let checked = unvouched.try_for_each(|step| app.check_imports(&step.hash, ledger));
        checked.map_err(|unproven| match unproven {
            Unproven::LacksKeys => VoteRefusal::LacksKeys,
            Unproven::False => VoteRefusal::FalseImport,
        })
    }

    /// A vote decides the block's ancestors too. These are the ones that no earlier vote or polka vouches for.
    fn unvouched<'a>(&'a self, chain: &'a Chain, ledger: LedgerId, node: &Node) -> impl Iterator<Item = &'a Node> {
        let is_vouched =
            move |step: &Node| self.timeliness.is_endorsed(ledger, step) || chain.has_polka(ledger, &step.hash);
        undecided(chain, ledger, node).take_while(move |step| !is_vouched(step))
    }
}

/// Rule 9. Retired keys could sign an opening for any partition, long after their ledger has left them behind. A real side
/// that has fallen behind its base chain hands over in a solo round first.
pub(crate) fn would_begin_with_retired_set(cx: &Context, chain: &Chain, ballot: &Ballot) -> bool {
    ballot.is_joint() && has_retired_set(cx, chain, ballot.sets.iter().copied())
}

fn has_retired_set(cx: &Context, chain: &Chain, mut sets: impl Iterator<Item = SetId>) -> bool {
    let has_retired = |set: SetId| set < cx.config.history.lineages.latest(&cx.config.network, set.ledger).id;
    cx.config.partition.is_opened() && chain.committed() == 0 && sets.any(has_retired)
}

/// A block and its ancestors, down to what the ledger has decided.
fn undecided<'a>(chain: &'a Chain, ledger: LedgerId, node: &Node) -> impl Iterator<Item = &'a Node> + use<'a> {
    let decided = chain.decided(ledger).0;
    chain.tree().chain(ledger, &node.hash).take_while(move |step| step.height() > decided)
}

impl Candidate<'_> {
    /// Rule 6: whether over a third of each of this validator's ledgers has cast this very vote.
    fn is_followed(&self) -> bool {
        let votes = self.partial_polka.as_ref().map(Signed::votes);
        votes.is_some_and(|votes| votes.statement == *self.vote && is_over_a_third(self.cx, votes, self.mine))
    }
}

/// Whether rule 6 can overcome a refusal. An import seems false too where a partner has shown this validator a rival set.
pub(crate) fn may_follow(refusal: VoteRefusal) -> bool {
    use VoteRefusal::{FalseImport, LacksKeys, TimeAhead, TimeBehind, WrongRules};
    matches!(refusal, TimeAhead | TimeBehind | WrongRules | LacksKeys | FalseImport)
}

pub(crate) fn is_over_a_third(cx: &Context, votes: &Quorum, ledgers: &[LedgerId]) -> bool {
    let vouched = cx.members.placement(&votes.statement.ballot).committee.vouched_in(votes);
    ledgers.iter().all(|ledger| vouched.contains(ledger))
}

/// The record of votes, and how it outlasts a restart.
impl Voter {
    pub fn from_log(record: Acceptor, ledgers: &[LedgerId]) -> Voter {
        Voter {
            durability: Durability::after(&record, ledgers),
            acceptor: record,
            timeliness: Timeliness::default(),
            kept: Vec::new(),
        }
    }

    pub fn record(&self) -> &Acceptor {
        &self.acceptor
    }

    pub fn votes(&self, ledger: LedgerId) -> Votes {
        self.acceptor.votes(ledger)
    }

    pub fn has_record(&self, ledger: LedgerId) -> bool {
        self.votes(ledger) != Votes::default()
    }

    /// Whether this validator has restarted since it voted in a ballot, and so casts no more 1b votes there.
    pub fn is_spent(&self, cx: &Context, ledger: LedgerId, ballot: &Ballot) -> bool {
        self.durability.is_spent(ledger, ballot) && !cx.members.is_lent(ballot)
    }

    /// Whether an intact log would have this vote, and this one hasn't.
    pub fn has_forgotten(&self, ledger: LedgerId, vote: &Statement) -> bool {
        let Votes { voted, lock } = self.votes(ledger);
        Mark::of(vote, ledger) > if vote.kind == Kind::OneB { voted } else { lock }
    }

    /// Takes back a forgotten vote that a peer has shown.
    pub fn recall(&mut self, ledger: LedgerId, vote: &Statement) {
        self.advance(|acceptor| acceptor.recall(ledger, vote));
    }

    /// Takes a vote from the log, once the log's blocks have been executed.
    pub fn on_replayed(&mut self, chain: &Chain, ledger: LedgerId, vote: Mark) {
        self.timeliness.endorse(chain.tree(), ledger, vote);
    }

    /// The ledger has decided a new block without this validator.
    pub fn on_rejoined(&mut self, chain: &Chain, ledger: LedgerId) {
        let decision = chain.decision(ledger).and_then(|quorum| Mark::of(&quorum.statement, ledger));
        // Otherwise a peer could show a vote from before as proof of another rollback.
        if let Some(decision) = decision {
            self.advance(|acceptor| acceptor.advance_to(ledger, decision));
        }
        self.durability.on_rejoined(ledger);
    }
}

/// What bears on whether a block is timely. (Rules 5 and 6.)
impl Voter {
    pub fn on_header(&mut self, cx: &Context, hash: Hash, header: &Header) {
        self.timeliness.on_header(hash, header, cx.now.wall_ms);
    }

    pub fn on_partial_polka(&mut self, unchecked: Quorum) {
        self.timeliness.on_partial_polka(unchecked);
    }

    pub fn take_partial_polka(&mut self, vote: &Statement) -> Option<Quorum> {
        self.timeliness.take_partial_polka(vote)
    }

    pub fn forget_below(&mut self, root: Height) {
        self.timeliness.forget_below(root);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::VoteRefusal::*;
    use crate::fakes::Tape;
    use crate::testing::{A, B, Forest, Stub, context, joint_ballot, quorum, verified};

    const NOW_MS: u64 = 100_000;

    /// Validator 0, of ledger A.
    struct Bench {
        voter: Voter,
        chain: Chain,
    }

    impl Bench {
        fn new(forest: Forest) -> Bench {
            Bench { voter: Voter::from_log(Acceptor::default(), &[A, B]), chain: Chain::new(forest.tree) }
        }

        fn statement(&self, ballot: Ballot, block: Hash) -> Statement {
            Statement { kind: Kind::OneB, ballot, height: self.chain.tree().get(&block).unwrap().height(), block }
        }

        fn follow(&mut self, term: u32, block: Hash, others: &[u8]) -> Result<(), VoteRefusal> {
            let (cx, vote) = (context(0), self.statement(joint_ballot(term), block));
            let voters = cx.sets().voters(&vote.ballot).unwrap();
            let votes = (!others.is_empty()).then(|| quorum(vote.clone(), others.iter().copied()));
            let partial_polka = votes.map(|votes| Signed::check(cx.sets(), &voters, votes).unwrap());
            let (chain, app) = (&self.chain, &Stub::default());
            let candidate =
                Candidate { cx: &cx, chain, app, vote: &vote, mine: &[A], is_overdrawn: false, partial_polka };
            self.voter.one_b(&candidate).map(drop)
        }

        fn vote(&mut self, term: u32, block: Hash) -> Result<(), VoteRefusal> {
            self.follow(term, block, &[])
        }

        fn lock(&mut self, term: u32, block: Hash) -> bool {
            let polka = self.statement(joint_ballot(term), block);
            self.voter.two_a(&self.chain, &polka, &[A]).is_some()
        }

        fn see_polka(&mut self, term: u32, block: Hash) {
            self.chain.raise(&verified(self.statement(joint_ballot(term), block), 0..8));
        }
    }

    fn rivals() -> (Bench, [Hash; 2]) {
        let mut forest = Forest::new();
        let blocks = [0, 1].map(|ms| forest.joint(forest.root(), NOW_MS + ms));
        (Bench::new(forest), blocks)
    }

    #[test]
    fn a_rank_gets_one_chain_and_no_vote_once_it_is_passed() {
        let (mut bench, [left, right]) = rivals();
        assert_eq!(
            [(0, left), (0, right), (1, right), (0, left)].map(|(term, block)| bench.vote(term, block)),
            [Ok(()), Err(SecondChain), Ok(()), Err(LowerRank)]
        );
        assert!(!bench.lock(0, left));
    }

    #[test]
    fn a_lock_holds_until_a_polka_of_a_higher_rank() {
        let (mut bench, [left, right]) = rivals();
        assert!(bench.lock(0, left));
        assert_eq!(bench.vote(2, right), Err(Locked));
        bench.see_polka(1, right);
        assert_eq!(bench.vote(2, right), Ok(()));
    }

    #[test]
    fn a_block_that_was_taken_on_its_deciders_word_gets_no_2a() {
        let (mut bench, [left, right]) = rivals();
        bench.chain.set_unchecked(&left);
        assert_eq!([left, right].map(|block| bench.lock(0, block)), [false, true]);
    }

    #[test]
    fn a_restarted_voter_sits_out_its_last_rank() {
        let (mut bench, [left, _]) = rivals();
        assert_eq!(bench.vote(0, left), Ok(()));
        bench.voter = Voter::from_log(bench.voter.record().clone(), &[A, B]);
        assert_eq!([0, 1].map(|term| bench.vote(term, left)), [Err(RankSpent), Ok(())]);
    }

    #[test]
    fn an_old_ancestor_needs_a_polka_or_over_a_third_of_the_voters_own_ledger() {
        let bench = || {
            let mut forest = Forest::new();
            let old = forest.joint(forest.root(), NOW_MS / 2);
            let child = forest.joint(old, NOW_MS);
            (Bench::new(forest), old, child)
        };
        let (mut follower, _, child) = bench();
        assert_eq!(
            [&[][..], &[1, 4, 5, 6], &[1, 2]].map(|others| follower.follow(0, child, others)),
            [Err(TimeBehind), Err(TimeBehind), Ok(())]
        );
        let (mut witness, old, child) = bench();
        witness.see_polka(0, old);
        assert_eq!(witness.vote(1, child), Ok(()));
    }

    #[test]
    fn only_its_own_ledger_checks_an_import_and_no_word_of_a_partner_vouches_for_it() {
        let mut forest = Forest::new();
        let forged = forest.joint(forest.root(), NOW_MS);
        let child = forest.joint(forged, NOW_MS);
        let (mut bench, app) = (Bench::new(forest), Tape { false_imports: [forged; _], ..Tape::default() });
        let (cx, vote) = (context(0), bench.statement(joint_ballot(0), child));
        let one_b = |bench: &mut Bench, mine, others: std::ops::Range<u8>| {
            let (voters, chain) = (cx.sets().voters(&vote.ballot).unwrap(), &bench.chain);
            let partial_polka = Signed::check(cx.sets(), &voters, quorum(vote.clone(), others));
            let candidate =
                Candidate { cx: &cx, chain, app: &app, vote: &vote, mine, is_overdrawn: false, partial_polka };
            bench.voter.one_b(&candidate).map(drop)
        };
        assert_eq!(one_b(&mut bench, &[B], 4..5), Ok(()));
        bench.chain.raise(&verified(vote.clone(), 4..8));
        assert_eq!(one_b(&mut bench, &[A, B], 3..8), Err(FalseImport));
        assert_eq!(one_b(&mut bench, &[A], 1..3), Ok(()), "over a third of its own ledger is followed");
        assert_eq!(one_b(&mut bench, &[A], 4..5), Ok(()), "that vote vouches for the import");
    }

    #[test]
    fn a_merge_gets_only_a_ballots_first_vote() {
        let mut forest = Forest::new();
        let first = forest.joint(forest.root(), NOW_MS);
        let solo = forest.solo(B, first, NOW_MS);
        let merge = forest.merge([first, solo], NOW_MS);
        let mut bench = Bench::new(forest);
        assert_eq!(
            [(0, first), (0, merge), (1, merge)].map(|(term, block)| bench.vote(term, block)),
            [Ok(()), Err(MergeNotFirst), Ok(())]
        );
    }
}
