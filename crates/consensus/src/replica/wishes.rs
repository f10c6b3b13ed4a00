//! Which ballot to ask for when the current one fails, and whom to tell. None of this bears on safety.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Application, Ballot, Disk, Hash, Identity, Kind, LedgerId, Statement};

use super::Replica;
use crate::{Message, Note};

/// After this many fruitless terms a ledger stops trying its partners' leaders.
const TERMS_BEFORE_SOLO: u32 = 4;
/// The same, once timeouts have grown this much.
const LONG_TERMS_BEFORE_SOLO: u32 = 2;
const LONG_WAIT_UNREST: u32 = 4;
const WISH_INTERVAL_MIN: Duration = Duration::from_millis(150);
const WISH_INTERVAL_MAX: Duration = Duration::from_millis(1_000);
/// How many more validators each repeat of a wish goes to, in case those before were faulty.
const COLLECTORS_PER_ATTEMPT: usize = 2;
/// Attempts after which a wish that has no grievance behind it counts as in vain.
const ATTEMPTS_BEFORE_HEDGING: usize = 4;
/// How many of the next ballots' leaders are hailed, so that those who are cut off can be passed over together.
pub(super) const JOINT_CANDIDATES: u32 = 3;
const SOLO_CANDIDATES: u32 = 5;

/// One ledger's wishes in its current view.
#[derive(Default)]
pub(super) struct Wishes {
    own: Option<Wishing>,
    /// When it last hailed the leaders of this term and the coming ones.
    hailed_at: Option<Duration>,
    /// When it may next join its hub's wish for each view.
    echoes: BTreeMap<(u32, u32), Duration>,
}

impl Wishes {
    pub fn is_wishing(&self) -> bool {
        self.own.is_some()
    }
}

#[derive(Clone, Copy)]
struct Wishing {
    since: Duration,
    next_at: Duration,
    attempts: usize,
    /// When it first asked for a solo round.
    solo_since: Option<Duration>,
}

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn watch_ballots(&mut self) {
        let (mut wishes, mut needs_solo) = (Vec::new(), false);
        for ledger in self.cx.mine().to_vec() {
            needs_solo |= self.watch_ballot(ledger, &mut wishes);
        }
        // A joint wish counts for all of this validator's ledgers, so one of them must not end another's solo work.
        wishes.retain(|(ballot, _)| !((needs_solo && ballot.is_joint()) || self.is_shunned(ballot)));
        wishes.sort();
        wishes.dedup_by(|one, other| one.0 == other.0);
        wishes.into_iter().for_each(|(ballot, attempt)| self.wish(ballot, attempt));
    }

    /// Adds the ballots that a ledger wishes for now, each with its attempt. Returns whether it needs to be solo.
    fn watch_ballot(&mut self, ledger: LedgerId, wishes: &mut Vec<(Ballot, usize)>) -> bool {
        let (now, undecided) = (self.cx.now.monotonic, self.has_undecided(ledger));
        let pace = &mut self.side_mut(ledger).pace;
        pace.busy_since = undecided.then(|| pace.busy_since.unwrap_or(now));
        let earlier = pace.wishes.own.take();
        let (grievance, timeout, round) = (self.grievance(ledger), self.timeout(ledger), self.sides[&ledger].view.1);
        let failing = round == 0 && grievance.is_some();
        if failing || round > 0 || self.leader_late_at(ledger).is_some_and(|at| now >= at) {
            self.hail_leaders(ledger, failing);
        }
        let Some(reason) = grievance.or_else(|| self.preference(ledger)) else { return round > 0 };
        let mut wishing = earlier.unwrap_or(Wishing { since: now, next_at: now, attempts: 0, solo_since: None });
        if grievance.is_none() {
            wishing.since = now;
        }
        let (may_go_solo, given_up) = (self.cx.ledgers().len() > 1 && grievance.is_some(), self.has_given_up(ledger));
        // Once there is something to merge anyway, going solo again costs little.
        let forbearance = if self.sides[&ledger].pace.solo_spells > 0 { self.patience() } else { timeout };
        let solo = may_go_solo && (round > 0 || given_up || now >= wishing.since + forbearance);
        // A solo round that gets no ticket may lack only validators who are waiting in the next term.
        let joint = !solo || (round == 0 && !given_up) || now >= wishing.since + 4 * timeout;
        // A term whose leader went with the last one would cost far more than waiting for that leader's answer.
        let undecided = failing && !solo && wishing.attempts == 0 && self.awaits_successor(ledger);
        if !undecided && (now >= wishing.next_at || (solo && wishing.solo_since.is_none())) {
            let attempt = wishing.attempts;
            wishing.attempts += 1;
            let interval = (WISH_INTERVAL_MIN * wishing.attempts.min(100) as u32).min(WISH_INTERVAL_MAX);
            wishing.next_at = now + interval + self.ambient.delay;
            let mut ballots = Vec::new();
            if joint {
                let mut terms = self.joint_candidates(ledger);
                terms.truncate(if failing || round > 0 { terms.len() } else { 1 });
                let in_vain = now >= wishing.since + self.patience() || attempt >= ATTEMPTS_BEFORE_HEDGING;
                ballots.extend(self.choose_among(ledger, &terms, in_vain));
            }
            if solo {
                let in_vain = now >= *wishing.solo_since.get_or_insert(now) + self.patience();
                ballots.extend(self.choose_among(ledger, &self.solo_candidates(ledger), in_vain));
            }
            wishes.extend(ballots.into_iter().map(|ballot| (ballot, attempt)));
            if attempt == 0 {
                self.outbox.note(Note::Wished(reason));
            }
            // Most wishes for a term get their ticket before the second attempt.
            if attempt == usize::from(round == 0) && may_go_solo {
                self.solo_candidates(ledger).iter().for_each(|next| self.hail(self.cx.members.leader(next)));
            }
        }
        self.side_mut(ledger).pace.wishes.own = Some(wishing);
        !joint
    }

    fn has_given_up(&self, ledger: LedgerId) -> bool {
        let pace = &self.sides[&ledger].pace;
        let terms = if pace.unrest >= LONG_WAIT_UNREST { LONG_TERMS_BEFORE_SOLO } else { TERMS_BEFORE_SOLO };
        pace.failures >= terms || self.has_solo_handover_open(ledger)
    }

    /// Whether the ledger's highest polka is on an undecided solo handover. No term can build on that.
    fn has_solo_handover_open(&self, ledger: LedgerId) -> bool {
        let best = self.best(ledger).filter(|best| best.height > self.sides[&ledger].decided.0);
        best.and_then(|best| self.tree.get(&best.block))
            .is_some_and(|node| node.hands_over(ledger) && node.draft().links.len() < self.cx.ledgers().len())
    }

    fn solo_candidates(&self, ledger: LedgerId) -> Vec<Ballot> {
        let (term, round) = self.sides[&ledger].view;
        (1..=SOLO_CANDIDATES)
            .map(|step| self.cx.members.ballot_at(ledger, (term, round.saturating_add(step))))
            .collect()
    }

    pub(super) fn joint_candidates(&self, ledger: LedgerId) -> Vec<Ballot> {
        (0..JOINT_CANDIDATES)
            .map(|step| self.cx.members.ballot_at(ledger, (self.next_term().saturating_add(step), 0)))
            .collect()
    }

    fn hail_leaders(&mut self, ledger: LedgerId, failing: bool) {
        let (now, patience) = (self.cx.now.monotonic, self.patience());
        let pace = &mut self.side_mut(ledger).pace;
        // Answers from before the leader's last block show nothing about its failure.
        let outdated = |at: Duration| now >= at + 2 * patience || (failing && Some(at) < pace.owed_since);
        if pace.wishes.hailed_at.is_none_or(outdated) {
            pace.wishes.hailed_at = Some(now);
            let ballots = [self.ballot_of(ledger)].into_iter().chain(self.joint_candidates(ledger));
            ballots.for_each(|ballot| self.hail(self.cx.members.leader(&ballot)));
        }
    }

    /// Whether the leader may be cut off, and it is too soon to tell whether the next one is.
    fn awaits_successor(&self, ledger: LedgerId) -> bool {
        let next = self.cx.members.leader(&self.first_alive(ledger, &self.joint_candidates(ledger)));
        !self.is_down(&self.cx.members.leader(&self.ballot_of(ledger)))
            && self.peers.get(&next).is_some_and(|peer| peer.hailed_at.is_some())
            && !self.ignores_hail(ledger, &next)
    }

    fn first_alive(&self, ledger: LedgerId, candidates: &[Ballot]) -> Ballot {
        let alive = |ballot: &&Ballot| self.seems_alive(ledger, &self.cx.members.leader(ballot));
        candidates.iter().find(alive).unwrap_or(&candidates[0]).clone()
    }

    /// The ballots to wish for: the first whose leader answers. If that has been in vain, others may see it differently,
    /// so the very next too.
    fn choose_among(&self, ledger: LedgerId, candidates: &[Ballot], in_vain: bool) -> Vec<Ballot> {
        let next = candidates.first().filter(|_| in_vain);
        [self.first_alive(ledger, candidates)].into_iter().chain(next.cloned()).collect()
    }

    /// A joint wish counts for all of this validator's ledgers, so a Byzantine one must not take the others far.
    fn next_term(&self) -> u32 {
        let ledgers = if self.cx.mine().is_empty() { &self.cx.ledgers() } else { &self.cx.mine() };
        ledgers.iter().map(|ledger| self.sides[ledger].view.0).min().unwrap_or(0).saturating_add(1)
    }

    fn wish(&mut self, ballot: Ballot, attempt: usize) {
        if attempt == 0 {
            self.hail(self.cx.members.leader(&ballot));
        }
        let placement = self.cx.members.placement(&ballot);
        let mut to = vec![self.cx.members.leader(&ballot), self.cx.members.successor(&ballot)];
        to.extend(ballot.ledgers().flat_map(|ledger| &self.sides[&ledger].hubs));
        // Those who rest hear of blocks too late to judge the leader in time.
        let side = &self.sides[&ballot.sets[0].ledger];
        let region = self.cx.members.everyone().audience(&side.hubs, &self.cx.me);
        to.extend(region.into_iter().filter(|member| self.cx.members.everyone().rests(member, &side.resting)));
        if attempt > 0 {
            // Wishers don't count attempts in step, but the clock gives them the same collectors for a while.
            let turn = (self.cx.now.wall_ms / 2_000) as usize;
            to.extend((0..COLLECTORS_PER_ATTEMPT).map(|i| placement.member(turn * COLLECTORS_PER_ATTEMPT + i)));
            to.extend((0..COLLECTORS_PER_ATTEMPT).map(|i| placement.member(attempt * COLLECTORS_PER_ATTEMPT + i)));
        }
        let vote = self.sign(Statement { kind: Kind::Wish, ballot, height: 0, block: Hash::ZERO });
        self.outbox.send(to, Message::Vote(vote, Vec::new()));
    }

    /// One that rests joins its hub's wish. The reserves are too light to make a ticket, even with every faulty validator.
    pub(super) fn echo_wish(&mut self, hub: Identity, ballot: &Ballot) {
        let Some(&ledger) = self.cx.mine().iter().find(|&&ledger| ballot.rank(ledger).is_some()) else { return };
        let near = self.cx.members.everyone().region_of(&hub) == self.cx.members.everyone().region_of(&self.cx.me);
        if self.lag(ledger).is_zero() || !near || !self.sides[&ledger].hubs.contains(&hub) {
            return;
        }
        let next = self.joint_candidates(ledger).contains(ballot) || self.solo_candidates(ledger).contains(ballot);
        let (now, view) = (self.cx.now.monotonic, (ballot.term, ballot.round));
        let echoes = &mut self.side_mut(ledger).pace.wishes.echoes;
        if next && echoes.get(&view).is_none_or(|&at| now >= at) {
            echoes.insert(view, now + WISH_INTERVAL_MIN / 2);
            self.wish(ballot.clone(), 0);
        }
    }
}
