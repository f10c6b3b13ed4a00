//! When to leave a ballot, and for which. None of this bears on safety.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Application, Ballot, Block, Disk, Hash, Identity, Kind, LedgerId, Quorum, Statement};

use super::Replica;
use super::leading::SETTLE_INTERVAL;
use super::pings::SLOW_PONGS;
use crate::{Message, Note, Output, Record};

/// After this many fruitless terms a ledger stops trying its partners' leaders.
const TERMS_BEFORE_SOLO: u32 = 4;
/// The same, once timeouts have grown this much.
const LONG_TERMS_BEFORE_SOLO: u32 = 2;
const LONG_WAIT_UNREST: u32 = 4;
/// How many terms and rounds beyond the latest handover an older set's ticket may lead.
const RETIRED_VIEWS_MAX: u32 = 16;
const TIMEOUT_DOUBLINGS_MAX: u32 = 5;
/// A proposal takes one trip where a decision takes three, and faulty leaders may come several in a row.
const SILENT_TIMEOUTS_MAX: u32 = 16;
/// A view is short if it lasts fewer timeouts than this, and a spell is calm if it lasts as many.
const CALM_TIMEOUTS: u32 = 6;
/// How long a new view may take over its first block before the entries that it leaves out count against it.
const OPENING_TIMEOUTS: u32 = 3;
const WISH_INTERVAL_MIN: Duration = Duration::from_millis(150);
const WISH_INTERVAL_MAX: Duration = Duration::from_millis(1_000);
/// How many more validators each repeat of a wish goes to, in case those before were faulty.
const COLLECTORS_PER_ATTEMPT: usize = 2;
/// How long own business may put off a solo ledger's wish to be joint again.
const SOLO_WORK_MAX: Duration = Duration::from_secs(2);
/// How many solo rounds' leaders are hailed, so that those who are cut off can be passed over together.
const SOLO_CANDIDATES: u32 = 5;
const HEARD_LATELY: Duration = Duration::from_millis(100);
/// How long a working leader stays before a better placed one is called.
const TENURE_MIN: Duration = Duration::from_secs(10);

/// One ledger's timers.
#[derive(Default)]
pub(super) struct Pace {
    entered_at: Duration,
    pub progressed_at: Duration,
    /// Since when the leader owes a proposal.
    pub owed_since: Option<Duration>,
    /// Since when there has been something to decide.
    busy_since: Option<Duration>,
    /// Views entered since one did its job.
    failures: u32,
    /// Views that have followed each other quickly. Each lengthens the timeout. A view that does its job halves them,
    /// and a calm spell takes one off.
    unrest: u32,
    calm_since: Duration,
    /// This view has decided a block of its own kind.
    pub fruitful: bool,
    /// It is new and has yet to, so that entries must wait longer; and when that ended.
    opening: bool,
    opened_at: Duration,
    /// Times gone solo since the last commit.
    solo_spells: u32,
    /// It has rested in this view, and so may have seen no polka for a while.
    pub rested: bool,
    /// When it may next join its hub's wish for each ballot.
    echoes: BTreeMap<(u32, u32), Duration>,
    pub slow_pongs: u32,
    wishing: Option<Wishing>,
}

struct Wishing {
    since: Duration,
    next_at: Duration,
    attempts: usize,
    /// When it first asked for a solo round.
    solo_since: Option<Duration>,
}

impl Pace {
    pub fn on_proposal(&mut self, more: bool, now: Duration) {
        self.owed_since = more.then_some(now);
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Whether a ballot is later than the one that any of its ledgers is in.
    pub(super) fn is_ahead(&self, ballot: &Ballot) -> bool {
        ballot
            .ledgers()
            .any(|ledger| self.sides.get(&ledger).is_some_and(|side| side.view < (ballot.term, ballot.round)))
    }

    /// A quorum of `ledgers` has signed something in a ballot, so they have entered it.
    pub(super) fn enter_view(&mut self, quorum: &Quorum, ledgers: &[LedgerId]) {
        let (ballot, now) = (&quorum.statement.ballot, self.now.monotonic);
        let view = (ballot.term, ballot.round);
        let enters = |&ledger: &LedgerId| self.sides[&ledger].view < view && self.is_credible(ballot, ledger);
        let entering: Vec<_> = ledgers.iter().copied().filter(enters).collect();
        let after_outage = view.1 == 0 && self.sides.values().any(|side| side.view.1 > 0);
        for &ledger in &entering {
            let calm = CALM_TIMEOUTS * self.timeout(ledger);
            let side = self.side_mut(ledger);
            // A solo round that did its work is meant to be short.
            let served = side.view.1 > 0 && side.pace.fruitful && view.1 == 0;
            let short = side.ticket.is_some() && !served && now < side.pace.entered_at + calm;
            // A term that follows an outage has connections to make, blocks to fetch and a merge to decide.
            let least = if after_outage { 3 } else { 0 };
            let unrest = (side.pace.unrest + u32::from(short)).clamp(least, TIMEOUT_DOUBLINGS_MAX + 1);
            let solo_spells = side.pace.solo_spells + u32::from(side.view.1 == 0 && view.1 > 0);
            let failures = if (side.view.1 == 0) == (view.1 == 0) { side.pace.failures + 1 } else { 1 };
            side.pace = Pace {
                entered_at: now,
                owed_since: Some(now),
                failures,
                unrest,
                calm_since: now,
                opening: true,
                solo_spells,
                ..Pace::default()
            };
            (side.view, side.ticket, side.proposed) = (view, Some(quorum.clone()), None);
            side.offers.clear();
            side.resting = 0;
        }
        if !entering.is_empty() {
            self.log(Record::Quorum(quorum.clone()));
            self.send(self.gossip.subscribers(false).collect::<Vec<_>>(), Message::Quorum(quorum.clone()));
            self.on_new_ballots(&entering);
        }
    }

    /// A set that retired long ago may have lost its keys, so it can't send a ledger far. It can't be ignored either:
    /// those who followed its ticket in time would wait for the rest for ever.
    fn is_credible(&self, ballot: &Ballot, ledger: LedgerId) -> bool {
        let Some(((epoch, term, round), handover)) = ballot.rank(ledger).zip(self.sets.handovers(ledger).last()) else {
            return true;
        };
        let last = &handover.decision.statement.ballot;
        epoch + 1 >= handover.set.id.epoch
            || (term <= last.term.saturating_add(RETIRED_VIEWS_MAX)
                && round <= last.round.saturating_add(RETIRED_VIEWS_MAX))
    }

    /// The view or the sets of these ledgers have changed, and so perhaps their leader.
    pub(super) fn on_new_ballots(&mut self, ledgers: &[LedgerId]) {
        if self.replaying.is_some() {
            return;
        }
        self.prove_sealed();
        self.send_backlogs(&self.backlogs.keys().copied().collect::<Vec<_>>());
        self.review_leads();
        let mine = ledgers.iter().filter(|ledger| self.mine.contains(ledger));
        let leaders: Vec<_> = mine.map(|&ledger| self.leader(&self.ballot_of(ledger))).collect();
        for &leader in &leaders {
            if self
                .peers
                .get(&leader)
                .is_none_or(|peer| peer.heard_at.is_none_or(|at| at + HEARD_LATELY < self.now.monotonic))
            {
                self.hail(leader);
            }
        }
        self.send_status(leaders, false);
        self.subscribe();
        self.reoffer_pending(ledgers);
        self.emit(Output::Changed);
    }

    pub(super) fn on_progress(&mut self, ledger: LedgerId, block: &Block, committed: bool) {
        let now = self.now.monotonic;
        let starving = self.pending.oldest_watched(ledger).is_some_and(|since| now > since + 2 * self.patience());
        let solo = self.sides[&ledger].view.1 > 0;
        let fruit = if solo { block.header.draft.links.len() == 1 } else { committed };
        let ledgers = if committed && !solo { self.ledgers.clone() } else { vec![ledger] };
        for ledger in ledgers {
            let calm = CALM_TIMEOUTS * self.config.timing.timeout;
            let pace = &mut self.side_mut(ledger).pace;
            pace.progressed_at = now;
            if fruit {
                let spells = (now.saturating_sub(pace.calm_since).as_millis() / calm.as_millis().max(1)) as u32;
                (pace.unrest, pace.calm_since) = (pace.unrest.saturating_sub(spells), pace.calm_since + calm * spells);
                if std::mem::take(&mut pace.opening) {
                    (pace.opened_at, pace.unrest) = (now, pace.unrest / 2);
                }
                pace.fruitful = true;
                pace.failures *= u32::from(starving);
                pace.solo_spells *= u32::from(solo || starving);
            }
        }
    }

    pub(super) fn timeout(&self, ledger: LedgerId) -> Duration {
        let doublings = self.sides[&ledger].pace.unrest.saturating_sub(1);
        self.patience() * (1 << doublings)
    }

    /// Whether this replica is keeping up with a ballot whose leader has just promised another block.
    pub(super) fn is_flowing(&self, ballot: &Ballot) -> bool {
        let promised = |ledger| {
            let side: &super::Side = &self.sides[&ledger];
            let lately = side
                .pace
                .owed_since
                .is_some_and(|since| self.now.monotonic < since + self.patience() / 2 + self.lag(ledger));
            lately
                && side
                    .proposed
                    .is_some_and(|mark| Some(mark.rank) == ballot.rank(ledger) && self.tree.contains(&mark.block))
        };
        self.is_current(ballot)
            && ballot.ledgers().all(promised)
            && self.sides.values().all(|side| side.offers.len() <= 1)
    }

    /// Whether the current ballot has something left to decide.
    fn has_undecided(&self, ledger: LedgerId) -> bool {
        let (side, ballot) = (&self.sides[&ledger], self.ballot_of(ledger));
        let voted = self.acceptor.votes(ledger).voted.filter(|voted| Some(voted.rank) == ballot.rank(ledger));
        let goal = [voted, side.proposed, self.best(ledger)].iter().flatten().map(|mark| mark.height).max();
        goal.is_some_and(|goal| ballot.ledgers().any(|ledger| self.sides[&ledger].decided.0 < goal))
    }

    pub(super) fn awaits_progress(&self, ledger: LedgerId) -> bool {
        let pace = &self.sides[&ledger].pace;
        pace.owed_since.is_some() || pace.busy_since.is_some() || self.has_undecided(ledger)
    }

    /// Why this ledger's ballot has failed, if it has.
    fn grievance(&self, ledger: LedgerId) -> Option<&'static str> {
        let (pace, ballot) = (&self.sides[&ledger].pace, self.ballot_of(ledger));
        let lag = self.lag(ledger);
        let expired = |since: Duration| self.now.monotonic >= since + self.timeout(ledger) + lag;
        let ignored = self.pending.watched_since(ledger, ballot.is_joint());
        // One that rests sees no polkas, only the decisions that proposals bring now and then.
        let side = &self.sides[&ledger];
        let unseen = SETTLE_INTERVAL * u32::from(pace.rested);
        let opened_at =
            if pace.opening { pace.entered_at + OPENING_TIMEOUTS * self.timeout(ledger) } else { pace.opened_at };
        let silence = self.timeout(ledger).min(SILENT_TIMEOUTS_MAX * self.patience()) + lag;
        let waiting = pace.owed_since.or(pace.busy_since).or(ignored).is_some();
        [
            (waiting && self.is_down(&self.leader(&ballot)), "the leader is down"),
            (
                side.proposed.is_none() && pace.opening && self.ignores_hail(ledger, &ballot),
                "the new leader is gone too",
            ),
            (pace.owed_since.is_some_and(|since| self.now.monotonic >= since + silence), "the leader is silent"),
            (
                pace.busy_since.is_some_and(|since| expired(since.max(pace.progressed_at) + unseen)),
                "nothing is decided",
            ),
            (ignored.is_some_and(|since| expired(since.max(opened_at))), "an entry is ignored"),
            (!self.is_current(&ballot), "a partner has left the ballot"),
            (self.is_shunned(&ballot), "a ledger has signed rival sets"),
        ]
        .into_iter()
        .find_map(|(holds, reason)| holds.then_some(reason))
    }

    fn solo_candidates(&self, ledger: LedgerId) -> Vec<Ballot> {
        let (term, round) = self.sides[&ledger].view;
        (1..=SOLO_CANDIDATES).map(|step| self.ballot_at(ledger, (term, round.saturating_add(step)))).collect()
    }

    /// The solo rounds to wish for: the first whose leader answers, and in case others see that differently, the next.
    fn solo_wishes(&self, ledger: LedgerId, waited: Duration) -> Vec<Ballot> {
        let candidates = self.solo_candidates(ledger);
        let alive = |ballot: &&Ballot| !self.ignores_hail(ledger, ballot) && !self.is_down(&self.leader(ballot));
        let first_alive = candidates.iter().find(alive).unwrap_or(&candidates[0]);
        let next = candidates.first().filter(|_| waited >= self.patience());
        [first_alive].into_iter().chain(next).cloned().collect()
    }

    /// Why a new term would be better than this working ballot, if it would.
    fn preference(&self, ledger: LedgerId) -> Option<&'static str> {
        let (side, ballot, now) = (&self.sides[&ledger], self.ballot_of(ledger), self.now.monotonic);
        let age = now.saturating_sub(side.pace.entered_at);
        if !ballot.is_joint() {
            let back_off = self.config.timing.timeout * (1 << side.pace.solo_spells.saturating_sub(1).min(3));
            let drained = self.pending.watched_since(ledger, false).is_none() || age >= back_off + SOLO_WORK_MAX;
            return (side.pace.fruitful && age >= back_off && drained && self.rivals.is_empty())
                .then_some("partners may be back");
        }
        let (placement, next) = (self.placement(&ballot), self.successor(&ballot));
        let alive = next == self.me
            || self.peers.get(&next).and_then(|peer| peer.heard_at).is_some_and(|at| now < at + TENURE_MIN / 2);
        let placed = !self.config.network.genesis().round_trips_ms.is_empty();
        let better = placed && placement.region_of(&next) < placement.region_of(&self.leader(&ballot));
        (side.pace.slow_pongs >= SLOW_PONGS)
            .then_some("the leader is slow")
            .or((better && alive && age >= TENURE_MIN).then_some("a better placed leader is up"))
    }

    /// Who leads the ballot that follows when this one's leader fails.
    pub(super) fn successor(&self, ballot: &Ballot) -> Identity {
        self.placement(ballot).leader(ballot.term.saturating_add(1), ballot.round)
    }

    pub(super) fn watch_ballots(&mut self) {
        let now = self.now.monotonic;
        let (mut wishes, mut needs_solo) = (Vec::new(), false);
        for ledger in self.mine.clone() {
            let undecided = self.has_undecided(ledger);
            let pace = &mut self.side_mut(ledger).pace;
            pace.busy_since = undecided.then(|| pace.busy_since.unwrap_or(now));
            let (grievance, timeout) = (self.grievance(ledger), self.timeout(ledger));
            let Some(reason) = grievance.or_else(|| self.preference(ledger)) else {
                self.side_mut(ledger).pace.wishing = None;
                needs_solo |= self.sides[&ledger].view.1 > 0;
                continue;
            };
            let ambient = self.ambient.delay;
            let may_go_solo = self.ledgers.len() > 1 && grievance.is_some();
            let side = self.side_mut(ledger);
            let wishing =
                side.pace.wishing.get_or_insert(Wishing { since: now, next_at: now, attempts: 0, solo_since: None });
            if grievance.is_none() {
                wishing.since = now;
            }
            let round = side.view.1;
            let long_waits = side.pace.unrest >= LONG_WAIT_UNREST;
            let given_up = side.pace.failures >= if long_waits { LONG_TERMS_BEFORE_SOLO } else { TERMS_BEFORE_SOLO };
            let solo = may_go_solo && (round > 0 || given_up || now >= wishing.since + timeout);
            // A solo round that gets no ticket may lack only validators who are waiting in the next term.
            let joint = !solo || (round == 0 && !given_up) || now >= wishing.since + 4 * timeout;
            needs_solo |= !joint;
            let newly_solo = solo && wishing.solo_since.is_none();
            let solo_since = solo.then(|| *wishing.solo_since.get_or_insert(now));
            if now < wishing.next_at && !newly_solo {
                continue;
            }
            let attempt = wishing.attempts;
            wishing.attempts += 1;
            wishing.next_at =
                now + ambient + (WISH_INTERVAL_MIN * wishing.attempts.min(100) as u32).min(WISH_INTERVAL_MAX);
            let joint = joint.then(|| self.ballot_at(ledger, (self.next_term(), 0)));
            let solo = solo_since.map_or_else(Vec::new, |since| self.solo_wishes(ledger, now - since));
            wishes.extend(joint.into_iter().chain(solo).map(|ballot| (ballot, attempt)));
            if attempt == 0 {
                self.note(Note::Wished(reason));
            }
            // Most wishes get their ticket before the second attempt.
            if attempt == usize::from(round == 0) && may_go_solo {
                let candidates: Vec<_> = self.solo_candidates(ledger).iter().map(|next| self.leader(next)).collect();
                candidates.into_iter().for_each(|leader| self.hail(leader));
            }
        }
        // A joint wish counts for all of this validator's ledgers, so one of them must not end another's solo work.
        wishes.retain(|(ballot, _)| !((needs_solo && ballot.is_joint()) || self.is_shunned(ballot)));
        wishes.sort();
        wishes.dedup_by(|one, other| one.0 == other.0);
        wishes.into_iter().for_each(|(ballot, attempt)| self.wish(ballot, attempt));
    }

    /// A joint wish counts for all of this validator's ledgers, so a Byzantine one must not take the others far.
    fn next_term(&self) -> u32 {
        self.mine.iter().map(|ledger| self.sides[ledger].view.0).min().unwrap_or(0).saturating_add(1)
    }

    fn wish(&mut self, ballot: Ballot, attempt: usize) {
        if attempt == 0 {
            self.hail(self.leader(&ballot));
        }
        let placement = self.placement(&ballot);
        let mut to = vec![self.leader(&ballot), self.successor(&ballot)];
        to.extend(ballot.ledgers().flat_map(|ledger| &self.sides[&ledger].hubs));
        // Those who rest hear of blocks too late to judge the leader in time.
        let side = &self.sides[&ballot.sets[0].ledger];
        to.extend(
            self.everyone()
                .audience(&side.hubs, &self.me)
                .into_iter()
                .filter(|member| self.everyone().rests(member, side.resting)),
        );
        if attempt > 0 {
            // Wishers don't count attempts in step, but the clock gives them the same collectors for a while.
            let turn = (self.now.wall_ms / 2_000) as usize;
            to.extend((0..COLLECTORS_PER_ATTEMPT).map(|i| placement.member(turn * COLLECTORS_PER_ATTEMPT + i)));
            to.extend((0..COLLECTORS_PER_ATTEMPT).map(|i| placement.member(attempt * COLLECTORS_PER_ATTEMPT + i)));
        }
        let vote = self.sign(Statement { kind: Kind::Wish, ballot, height: 0, block: Hash::ZERO });
        self.send(to, Message::Vote(vote, Vec::new()));
    }

    /// One that rests joins its hub's wish. The reserves are too light to make a ticket, even with every faulty validator.
    pub(super) fn echo_wish(&mut self, hub: Identity, ballot: &Ballot) {
        let Some(&ledger) = self.mine.iter().find(|&&ledger| ballot.rank(ledger).is_some()) else { return };
        let near = self.everyone().region_of(&hub) == self.everyone().region_of(&self.me);
        if self.lag(ledger).is_zero() || !near || !self.sides[&ledger].hubs.contains(&hub) {
            return;
        }
        let next =
            *ballot == self.ballot_at(ledger, (self.next_term(), 0)) || self.solo_candidates(ledger).contains(ballot);
        let (now, view) = (self.now.monotonic, (ballot.term, ballot.round));
        let echoes = &mut self.side_mut(ledger).pace.echoes;
        if next && echoes.get(&view).is_none_or(|&at| now >= at) {
            echoes.insert(view, now + WISH_INTERVAL_MIN / 2);
            self.wish(ballot.clone(), 0);
        }
    }

    /// A leader that was up has gone. Even an idle partition replaces it now, and not when the next entry comes.
    pub(super) fn on_leader_down(&mut self, peer: &Identity) {
        if self.peers[peer].heard_at.is_none() {
            return;
        }
        for ledger in self.mine.clone() {
            if self.leader(&self.ballot_of(ledger)) == *peer {
                let (term, round) = self.sides[&ledger].view;
                let next = if round == 0 { (self.next_term(), 0) } else { (term, round.saturating_add(1)) };
                self.wish(self.ballot_at(ledger, next), 0);
            }
        }
    }
}
