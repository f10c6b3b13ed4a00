//! Stops this validator from voting when its log is in doubt, and lets it vote again once it has caught up.

use chimera_types::{Disk, Header, Kind, LedgerId, Quorum, Statement, Vote};

use super::gossiping::gossiping;
use super::submitting::submitting;
use super::voting::{sign, voting};
use crate::acceptor::{Chains, Ending};
use crate::facts::facts;
use crate::rejoin::{self, Finding, Log, Step};
use crate::{Anchor, Fit, Message, Note, Output, Standing, salvage};

steps! {
    Rejoining<D>, built by rejoining!;
    reads: cx, chain, executor, extracts, followers, overlay, pacemaker, proposer, quota;
    changes: outbox, app, detector, gossip, mempool, offers, penalties, reader, rejoin, schedule, storage,
        subscriptions, voter;
}

impl<D: Disk> Rejoining<'_, D> {
    pub fn advance_start(&mut self) {
        if self.storage.snapshots().has_diverged() {
            return self.hasten_snapshot();
        }
        self.clear_losses();
        let is_waiting = |&ledger: &LedgerId| !rejoin::has_started(facts!(self), self.reader, ledger);
        let waiting: Vec<_> = self.cx.ledgers().iter().copied().filter(is_waiting).collect();
        if waiting.is_empty() {
            return;
        }
        // A captain must know where to build before it can order its own marker.
        let is_unsure = |&ledger: &LedgerId| self.cx.mine().contains(&ledger) && !self.reader.has_been_fresh(ledger);
        if facts!(self).is_captain() && !self.reader.is_active(self.cx) && waiting.iter().any(is_unsure) {
            gossiping!(self).begin_read();
        }
        let query = self.rejoin.is_query_due(self.cx.now.monotonic) | std::mem::take(&mut self.rejoin.is_marker_due);
        let mut unheard = Vec::new();
        for ledger in waiting {
            match rejoin::next_step(facts!(self), self.reader, ledger, query) {
                Some(Step::Read) => _ = gossiping!(self).begin_read(),
                Some(Step::Resume) => {
                    self.voter.on_rejoined(self.chain, ledger);
                    self.rejoin.standings.on_rejoined(ledger, self.chain.decided(ledger).0);
                    self.outbox.note(Note::Rejoined(ledger));
                    self.resume(ledger, false);
                }
                Some(Step::TrustLog) => {
                    self.resume(ledger, true);
                    // The leader may have been the last witness, and missed all that it was offered.
                    submitting!(self).on_new_leaders(&[ledger]);
                    gossiping!(self).begin_read();
                }
                Some(Step::Ask) => {
                    unheard.extend(self.rejoin.ask(self.cx.sets().latest(ledger), self.cx.now.monotonic));
                    if let Some(marker) = rejoin::marker_to_offer(facts!(self), self.mempool, ledger)
                        && let Ok(hash) = submitting!(self).submit(marker)
                    {
                        self.rejoin.note_offered(ledger, hash);
                    }
                }
                None => {}
            }
        }
        gossiping!(self).send_status(unheard, true);
    }

    /// A quiet chain would never make the snapshot that a wrong state waits for. Each marker brings a window of blocks,
    /// which count toward one. It goes as a complaint, since this replica can neither follow the leader nor see it ordered.
    fn hasten_snapshot(&mut self) {
        if let Some(&ledger) = self.cx.mine().first()
            && self.storage.snapshots().awaits_new_one()
            && !self.rejoin.stays_out
            && self.rejoin.is_query_due(self.cx.now.monotonic)
        {
            let members = Vec::from_iter(self.cx.sets().latest(ledger).validators.iter().map(|own| own.card.identity));
            gossiping!(self).send_status(members.clone(), true);
            // Solo blocks bring no snapshot, and use up a quota.
            if self.pacemaker.is_joint() && self.rejoin.can_do_without(self.cx.sets().latest(ledger), self.cx.me) {
                self.outbox.send(members, Message::Complain(self.rejoin.filler(self.cx, ledger)));
            }
        }
    }

    fn resume(&mut self, ledger: LedgerId, trusted: bool) {
        self.rejoin.finish(self.cx, self.voter, ledger, trusted).iter().for_each(|marker| self.mempool.remove(marker));
        voting!(self).log_votes();
        self.outbox.emit(Output::Changed);
    }

    /// A loss must not outlast its repair, or it would count when the validator comes to serve another of the ledgers.
    pub fn clear_losses(&mut self) {
        for (ledger, log) in self.rejoin.standings.to_clear(facts!(self)) {
            match log {
                Log::Unborn => self.rejoin.standings.await_birth(ledger),
                Log::Born(standing) => {
                    self.voter.on_rejoined(self.chain, ledger);
                    self.rejoin.standings.restore(self.cx, self.voter, ledger, standing);
                }
            }
            voting!(self).log_votes();
            self.outbox.note(Note::Cleared(ledger));
            self.outbox.emit(Output::Changed);
        }
    }

    pub fn on_unlogged_vote(&mut self, statement: &Statement) {
        let finding = self.rejoin.standings.on_unlogged_vote(self.cx, self.voter, statement);
        self.act_on(finding);
    }

    /// Logs the standings, which may have changed.
    pub fn act_on(&mut self, finding: Finding) {
        if finding == Finding::Rollback {
            self.outbox.note(Note::RolledBack);
            self.start_over();
        }
        voting!(self).log_votes();
    }

    /// Stops voting and answering, as at a start.
    pub fn start_over(&mut self) {
        let markers = self.rejoin.start_over(self.cx, self.outbox, self.chain);
        markers.iter().for_each(|marker| self.mempool.remove(marker));
    }

    pub fn halt(&mut self, ledger: LedgerId) {
        self.voter.halt(self.cx.sets().latest(ledger).id);
        voting!(self).log_votes();
    }

    pub fn give_up_standing(&mut self, ledger: LedgerId) {
        self.rejoin.standings.lose(ledger);
        self.start_over();
        voting!(self).log_votes();
    }

    /// Returns whether this validator is pledged to that handover.
    pub fn pledge(&mut self, header: &Header, decision: &Quorum, fit: Fit) -> bool {
        let Statement { kind, ballot, block, .. } = &decision.statement;
        let &[set] = &ballot.sets[..] else { return false };
        let is_due = (*kind, *block) == (Kind::TwoA, header.hash())
            && fit == Fit::Signed
            && decision.enclosed.is_empty()
            && self.cx.sets().verify(decision).is_ok_and(|ledgers| ledgers.contains(&set.ledger));
        if is_due && !self.voter.record().is_pledged(set.ledger) {
            self.voter.pledge(set.ledger);
            voting!(self).log_votes();
        }
        is_due
    }

    pub fn sign_recovery(&mut self, anchor: &Anchor, statement: Statement, ending: &Ending) -> Result<Vote, String> {
        let ledger = anchor.ballot.sets[0].ledger;
        let Some(vote) = self.voter.end_epoch(ledger, ending, statement) else {
            return Err(if self.voter.record().is_pledged(ledger) { salvage::PLEDGED } else { salvage::LOCKED }.into());
        };
        // The log refuses every vote in the epoch from now on, so it can only lack some of a later one.
        if ending.is_lost && anchor.next_set.is_some() {
            self.rejoin.standings.lose(ledger);
        } else if self.rejoin.standing(ledger) == Standing::Lost {
            self.rejoin.standings.restore(self.cx, self.voter, ledger, Standing::Starting);
        }
        voting!(self).log_votes();
        Ok(sign(self.cx, vote))
    }
}
