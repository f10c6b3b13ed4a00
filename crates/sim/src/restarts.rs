//! Judges when a restarted validator begins to vote again.
//!
//! It must wait until its ledger has decided a new block without it. It may trust an intact log only if the ledger
//! stands still, or lacks a quorum of others who are ready. If that log was old, it then counts against the bound. One that
//! keeps its last votes has no such excuse.

use std::collections::BTreeMap;

use chimera_consensus::acceptor::{Acceptor, Mark};
use chimera_types::{Kind, LedgerId, SetId, Statement};

use crate::cast::within_bound;
use crate::world::{Micros, SECOND, Seat, World};
use crate::{Path, Verdict, ensure};

/// How long without a decision counts as standing still.
const STALL: Micros = 3 * SECOND;
/// How long a peer's word that it isn't ready may be on its way.
const DELAY_MAX: Micros = 10 * SECOND;

struct Wait {
    since: Micros,
    decided_at: Micros,
    stalled: bool,
    /// The log may lack the latest votes.
    lost: bool,
}

#[derive(Default)]
pub struct Restarts {
    /// Those that have neither rejoined nor voted since they started.
    waits: BTreeMap<(Seat, LedgerId), Wait>,
    unready_at: BTreeMap<(Seat, LedgerId), Micros>,
    /// Those that have rejoined in this turn. They weren't ready earlier in it, and may have said so.
    rejoined: Vec<(Seat, LedgerId)>,
    /// The highest votes that each has released from its log.
    sent: BTreeMap<Seat, Acceptor>,
    /// The same with their ballots, for each ledger and kind.
    highest: BTreeMap<Seat, BTreeMap<(LedgerId, Kind), Statement>>,
}

impl Restarts {
    pub fn begin(&mut self, seat: Seat, ledger: LedgerId, lost: bool, now: Micros) {
        self.waits.insert((seat, ledger), Wait { since: now, decided_at: now, stalled: false, lost });
    }

    pub fn end(&mut self, seat: Seat, ledger: LedgerId) {
        self.waits.remove(&(seat, ledger));
        self.rejoined.push((seat, ledger));
    }

    pub fn note_vote(&mut self, seat: Seat, ledger: LedgerId, vote: &Statement) {
        self.sent.entry(seat).or_default().recall(ledger, vote);
        let highest = self.highest.entry(seat).or_default().entry((ledger, vote.kind)).or_insert_with(|| vote.clone());
        if Mark::of(highest, ledger) < Mark::of(vote, ledger) {
            highest.clone_from(vote);
        }
    }

    /// The highest 2a that a validator has released.
    pub fn lock(&self, seat: Seat, ledger: LedgerId) -> Option<Mark> {
        self.sent.get(&seat)?.votes(ledger).lock
    }

    /// The sets in the ballots of those votes that a log's record has for none of their ledgers.
    pub fn sets_of_unlogged(&self, seat: Seat, record: &Acceptor) -> Vec<SetId> {
        let lacks = |vote: &Statement, ledger| {
            let logged = record.votes(ledger);
            Mark::of(vote, ledger) > if vote.kind == Kind::OneB { logged.voted } else { logged.lock }
        };
        let votes = self.highest.get(&seat).into_iter().flat_map(BTreeMap::values);
        let unlogged = votes.filter(|vote| vote.ballot.ledgers().all(|ledger| lacks(vote, ledger)));
        unlogged.flat_map(|vote| vote.ballot.sets.iter().copied()).collect()
    }

    /// The ledgers for which a log's record lacks one of those votes.
    pub fn unlogged(&self, seat: Seat, record: &Acceptor) -> Vec<LedgerId> {
        let Some(sent) = self.sent.get(&seat) else { return Vec::new() };
        let lacks = |&ledger: &LedgerId| {
            let (sent, logged) = (sent.votes(ledger), record.votes(ledger));
            sent.voted > logged.voted || sent.lock > logged.lock
        };
        sent.marks().map(|(ledger, _)| ledger).filter(lacks).collect()
    }

    /// A replica says that its key has cast no vote under this set, or none at all if that is unknown. Returns whether it is right.
    pub fn clear(&mut self, seat: Seat, set: SetId) -> bool {
        let mut sent = self.sent.get(&seat).into_iter().flat_map(Acceptor::marks);
        let is_right =
            !sent.any(|(ledger, vote)| ledger == set.ledger && (set.is_unknown() || vote.rank.0 >= set.epoch));
        self.waits.entry((seat, set.ledger)).and_modify(|wait| wait.lost &= !is_right);
        is_right
    }

    /// Whether it has voted for a ledger, and has yet to rejoin on a log that may lack those votes.
    pub fn has_lost_votes(&self, seat: Seat, ledger: LedgerId) -> bool {
        self.waits.get(&(seat, ledger)).is_some_and(|wait| wait.lost)
            && self.unlogged(seat, &Acceptor::default()).contains(&ledger)
    }

    pub fn note_decision(&mut self, seat: Seat, ledger: LedgerId, now: Micros) {
        if let Some(wait) = self.waits.get_mut(&(seat, ledger)) {
            wait.stalled |= now >= wait.decided_at + STALL;
            wait.decided_at = now;
        }
    }
}

impl World {
    pub fn note_readiness(&mut self, seat: Seat) {
        let replica = &self.processes[seat.process].hosts[&seat.partition].replica;
        let unready = replica.sets().ledgers().iter().filter(|&&ledger| !replica.has_started(ledger));
        let unready = unready.map(|&ledger| (seat, ledger)).chain(self.restarts.rejoined.drain(..));
        self.restarts.unready_at.extend(unready.map(|side| (side, self.now)));
    }

    /// A correct validator sends a vote.
    pub fn check_right_to_vote(&mut self, seat: Seat, statement: &Statement) -> Verdict {
        let counted = statement.ballot.sets.iter().filter(|_| matches!(statement.kind, Kind::OneB | Kind::TwoA));
        for &set in counted {
            let (ledger, sets) = (set.ledger, self.processes[seat.process].hosts[&seat.partition].replica.sets());
            let process = &self.processes[seat.process];
            if sets.get(set).is_none_or(|set| set.weight_of(&process.secret.identity()) == 0) {
                continue;
            }
            if let Some(wait) = self.restarts.waits.remove(&(seat, ledger)).filter(|_| self.cast.is_sound(ledger)) {
                let unready_at = |process| self.restarts.unready_at.get(&(Seat { process, ..seat }, ledger));
                let absent =
                    |id| !self.cast.is_correct(id) || unready_at(id).is_some_and(|at| at + DELAY_MAX >= wait.since);
                let mut all = (0..=sets.latest(ledger).id.epoch).filter_map(|epoch| sets.get(SetId { ledger, epoch }));
                let needed = all.any(|set| !within_bound(&self.cast.weights_of(&set), absent));
                let stalled = wait.stalled || self.now >= wait.decided_at + STALL;
                ensure!(
                    !wait.lost && (needed || stalled),
                    "{seat:?} votes for ledger {ledger} before it has rejoined; lost: {}",
                    wait.lost
                );
                self.coverage.reach(Path::TrustedLog);
            }
            let blind = process.last_votes.is_none() && process.rolled_back.contains(&(seat.partition, ledger));
            self.processes[seat.process].excused |= blind;
        }
        Ok(())
    }
}
