//! Earns the right to vote by the rules of [`crate::rejoin`], and gives it up when a peer shows that the log is old.

use chimera_types::{Application, Block, Disk, Identity, Kind, LedgerId, Position, Quorum, SetId, Statement};

use super::Replica;
use crate::acceptor::Chains;
use crate::rejoin::PATIENCE;
use crate::{Note, Output, Record, SideStatus, Standing, Status};

impl<A: Application, D: Disk> Replica<A, D> {
    /// Whether this replica has caught up with a ledger since it started, and so may answer clients about it.
    pub fn has_started(&self, ledger: LedgerId) -> bool {
        let (side, fresh) = (&self.sides[&ledger], self.reads.has_been_fresh(ledger));
        let started = match self.cx.mine().contains(&ledger) {
            true => side.standing == Standing::Ready && (fresh || !self.rejoin.is_trusted(ledger)),
            false => fresh,
        };
        started
            && !self.snapshots.has_diverged()
            && !self.is_on_dropped_fork(ledger)
            && self.chain.decided(ledger).0 >= self.rejoin.reached(ledger)
    }

    pub(super) fn lost_ledgers(&self) -> Vec<LedgerId> {
        self.sides.iter().filter(|(_, side)| side.standing == Standing::Lost).map(|(&ledger, _)| ledger).collect()
    }

    pub(super) fn log_votes(&mut self) -> Position {
        self.log(Record::Votes(self.voter.record().clone()))
    }

    pub(super) fn on_witness(&mut self, from: Identity, sides: &[SideStatus]) {
        for side in sides {
            let starting = self.sides.get(&side.set.ledger).is_some_and(|own| own.standing == Standing::Starting);
            if starting && side.set == self.cx.sets().latest(side.set.ledger).id {
                self.rejoin.on_witness(side.set, from, side.standing);
            }
        }
    }

    /// Looks in a peer's status for a vote of this key that the log doesn't have.
    pub(super) fn check_for_rollback(&mut self, from: Identity, status: &Status) {
        let (network, partition) = (self.cx.config.network.clone(), self.cx.config.partition);
        if let Some(vote) = status.your_vote.as_ref().filter(|vote| !self.unlogged(&vote.statement).is_empty()) {
            let key = self.cx.config.secret.vote_key();
            if self.check_signatures(from, |_| vote.signed_by(&key, &network, partition).then_some(())).is_some() {
                self.on_unlogged_vote(&vote.statement);
            }
        }
        for quorum in &status.quorums {
            if self.claims_unlogged_vote(quorum)
                && self.cx.members.can_afford(quorum)
                && self.check_signatures(from, |replica| replica.cx.sets().verify(quorum).ok()).is_some()
            {
                self.on_unlogged_vote(&quorum.statement);
            }
        }
    }

    /// The same for a quorum that has been verified.
    pub(super) fn check_signers(&mut self, quorum: &Quorum) {
        if self.replaying.is_none() && self.claims_unlogged_vote(quorum) {
            self.on_unlogged_vote(&quorum.statement);
        }
    }

    fn claims_unlogged_vote(&self, quorum: &Quorum) -> bool {
        let has_own_key = |voters: std::sync::Arc<chimera_types::Committee>| {
            let (members, me) = (voters.members(), self.cx.me);
            // A partner's set can give this identity another vote key.
            let mut seats = (voters.index_of(&me).unwrap_or(members.len())..members.len())
                .take_while(|&seat| members[seat].card.identity == me);
            seats.any(|seat| {
                quorum.signers.contains(seat) && members[seat].card.vote_key == self.cx.config.secret.vote_key()
            })
        };
        !self.unlogged(&quorum.statement).is_empty() && self.cx.sets().signatories(quorum).is_ok_and(has_own_key)
    }

    /// The ledgers for which a vote of this key on `statement` would be later than the log, and than the last rejoin.
    fn unlogged(&self, statement: &Statement) -> Vec<LedgerId> {
        let (sets, ids) = (self.cx.sets(), &statement.ballot.sets);
        let is_later =
            |id: &SetId| self.sides.contains_key(&id.ledger) && self.voter.has_forgotten(id.ledger, statement);
        let is_member = |id: &SetId| sets.get(*id).map(|set| set.weight_of(&self.cx.me) > 0);
        // A set that the log doesn't have may be why this key voted.
        let counts = if ids.iter().any(|id| is_member(id) == Some(true)) { Some(true) } else { None };
        // But damage may have taken just the handover, and then the log has the vote under one of the ledgers.
        if counts.is_none() && !ids.iter().all(is_later) {
            return Vec::new();
        }
        let is_vote = matches!(statement.kind, Kind::OneB | Kind::TwoA);
        ids.iter().filter(|id| is_vote && is_later(id) && is_member(id) == counts).map(|id| id.ledger).collect()
    }

    fn on_unlogged_vote(&mut self, statement: &Statement) {
        let ledgers = self.unlogged(statement);
        let is_news = ledgers.iter().any(|ledger| self.sides[ledger].standing != Standing::Lost);
        // Then nobody can show this vote again as proof of another rollback.
        ledgers.iter().for_each(|&ledger| self.voter.recall(ledger, statement));
        if is_news {
            self.sides.values_mut().for_each(|side| side.standing = Standing::Lost);
            self.outbox.note(Note::RolledBack);
            self.start_over();
        }
        self.log_votes();
    }

    /// Stops voting and answering, as at a start.
    pub(super) fn start_over(&mut self) {
        let decided = self.chain.decided_heights().collect();
        for marker in self.rejoin.start_over((self.cx.now.monotonic, self.cx.now.wall_ms), decided) {
            self.mempool.remove(&marker);
        }
        let ready = self.sides.values_mut().filter(|side| side.standing == Standing::Ready);
        ready.for_each(|side| side.standing = Standing::Starting);
        self.outbox.emit(Output::Changed);
    }

    pub(super) fn look_for_nonce(&mut self, ledger: LedgerId, block: &Block) {
        if self.sides[&ledger].standing != Standing::Ready {
            self.rejoin.on_decided(ledger, block, self.cx.config.timing.window);
        }
    }

    pub(super) fn advance_start(&mut self) {
        let waiting: Vec<_> = self.cx.ledgers().iter().copied().filter(|&ledger| !self.has_started(ledger)).collect();
        if waiting.is_empty() || self.snapshots.has_diverged() {
            return;
        }
        let now = self.cx.now.monotonic;
        let (query, mut unheard) = (self.rejoin.is_query_due(now), Vec::new());
        for ledger in waiting {
            let (side, set) = (&self.sides[&ledger], self.cx.sets().latest(ledger));
            let (votes, resume_at) = (self.cx.mine().contains(&ledger), self.rejoin.resume_at(ledger));
            if !votes || side.standing == Standing::Ready {
                if query && (votes || self.cx.mine().is_empty() || self.reads.is_active(now)) {
                    self.begin_read();
                }
            } else if resume_at.is_some_and(|height| self.chain.decided(ledger).0 >= height) {
                self.voter.on_rejoined(&self.chain, ledger);
                self.outbox.note(Note::Rejoined(ledger));
                self.resume(ledger, false);
            } else if side.standing == Standing::Starting
                && self.rejoin.may_trust_log(set, self.cx.me, self.pacemaker.progressed_at(ledger), now)
                && self.has_caught_up(ledger)
                && self.leads_to_latest_set(ledger)
            {
                self.resume(ledger, true);
                self.begin_read();
            } else if query {
                if side.standing == Standing::Starting {
                    unheard.extend(self.rejoin.ask(set, now));
                }
                self.ask_to_rejoin(ledger);
            }
        }
        self.send_status(unheard, true);
    }

    /// A snapshot that only a partner has vouched for may be of another past, however high it is.
    fn leads_to_latest_set(&self, ledger: LedgerId) -> bool {
        let next = self.chain.tree().get(&self.chain.decided(ledger).1).and_then(|node| node.child_link(ledger));
        next.is_some_and(|link| link.set == self.cx.sets().latest(ledger).id)
    }

    fn ask_to_rejoin(&mut self, ledger: LedgerId) {
        let (side, now) = (&self.sides[&ledger], self.cx.now.monotonic);
        // A leader that takes over after the marker may not know to pad, and is asked again.
        let padding =
            self.rejoin.resume_at(ledger).is_some() && now < self.pacemaker.progressed_at(ledger) + PATIENCE / 3;
        let offered = self.rejoin.offered_marker(ledger).is_some_and(|marker| self.mempool.contains(marker));
        // When a whole set starts together, nobody needs a marker.
        let early = side.standing == Standing::Starting
            && self.voter.votes(ledger).voted.is_none()
            && self.rejoin.is_early(now);
        if !(padding || early || offered)
            && self.has_caught_up(ledger)
            && let Ok(hash) = self.submit(self.rejoin.marker(ledger))
        {
            self.rejoin.note_offered(ledger, hash);
        }
    }

    pub(super) fn resume(&mut self, ledger: LedgerId, trusted: bool) {
        self.side_mut(ledger).standing = Standing::Ready;
        if let Some(marker) = self.rejoin.finish(ledger, trusted) {
            self.mempool.remove(&marker);
        }
        self.log_votes();
        self.outbox.emit(Output::Changed);
    }
}
