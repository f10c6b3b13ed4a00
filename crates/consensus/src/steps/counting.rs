//! Takes in votes, and acts on what they add up to.

use chimera_types::{Disk, Identity, Kind, Mac, Quorum, Statement, Vote};

use super::deciding::deciding;
use super::gathering::{Sum, gathering};
use super::gossiping::gossiping;
use super::learner::learner;
use super::voting::voting;
use crate::safety::certs::{Authenticated, Verified};
use crate::{Record, authenticators};

steps! {
    Counting<D>, built by counting!;
    changes everything;
}

impl<D: Disk> Counting<'_, D> {
    pub fn on_vote(&mut self, from: Identity, vote: Vote, macs: Vec<Mac>) {
        let (statement, Statement { kind, ballot, .. }) = (&vote.statement, &vote.statement);
        if ballot.sets.len() > self.cx.ledgers().len() {
            return;
        } else if ballot.sets.iter().any(|&set| self.cx.sets().get(set).is_none()) {
            return gossiping!(self).prompt(from);
        } else if *kind == Kind::Timeout && !self.pacemaker.is_ahead(ballot) {
            return gossiping!(self).inform(from);
        }
        if *kind == Kind::Timeout {
            // The voter may only have missed this leader's last heartbeats.
            self.proposer.on_inquiry(from);
        }
        let is_repeated = *kind == Kind::Timeout && self.aggregator.has_vote(&from, statement);
        let (audit_at, sum) = (self.aggregator.deadline(), gathering!(self).count(from, &vote, macs));
        match sum {
            Sum::Unaudited(sum) => self.pass_on(&sum),
            Sum::Audited(cert) if *kind == Kind::Timeout => self.on_timeout_quorum(cert),
            Sum::Audited(cert) => {
                self.fetcher.hint(self.cx, from);
                deciding!(self).learn(cert);
            }
            Sum::Short if *kind == Kind::OneB && self.proposer.leads(ballot) => {
                gathering!(self).show_partial_polka(statement);
            }
            Sum::Short | Sum::Useless => {}
        }
        self.schedule.want_tick_if(self.aggregator.deadline() != audit_at);
        if is_repeated {
            gathering!(self).show_timeouts(statement);
        }
        if matches!(kind, Kind::OneB | Kind::TwoA) {
            self.proposer.on_vote(self.cx, &from, statement);
            self.gossip.on_vote(from, vote);
        }
    }

    fn pass_on(&mut self, sum: &Authenticated) {
        let statement = &sum.quorum().statement;
        deciding!(self).announce(sum.quorum(), &statement.ballot.ledgers().collect::<Vec<_>>());
        if statement.kind == Kind::OneB {
            self.believe(sum);
        }
        let needs_decisions = self.proposer.leads(&statement.ballot) || self.reader.is_recent(self.cx);
        gathering!(self).plan_audit(statement, needs_decisions);
    }

    pub fn audit_due(&mut self) {
        for statement in self.aggregator.take_due(self.cx.now.monotonic) {
            gathering!(self).audit(statement).into_iter().for_each(|cert| deciding!(self).learn(cert));
        }
    }

    pub fn on_timeouts(&mut self, from: Identity, votes: Quorum) {
        if let Some(quorum) = learner!(self).on_timeouts(from, votes) {
            deciding!(self).on_quorum(from, quorum);
        }
    }

    fn on_timeout_quorum(&mut self, cert: Verified) {
        let (ledger, view) = (cert.ledgers()[0], self.pacemaker.view(cert.ledgers()[0]));
        deciding!(self).learn(cert);
        if self.pacemaker.view(ledger) != view {
            gathering!(self).announce_view(ledger);
        }
    }

    pub fn on_authenticated_polka(&mut self, from: Identity, polka: Quorum, mac: Mac) {
        match authenticators::check(self.cx, self.chain, self.pacemaker, &polka, mac) {
            Some(polka) => self.believe(&polka),
            None => deciding!(self).on_quorum(from, polka),
        }
    }

    pub fn believe(&mut self, polka: &Authenticated) {
        learner!(self).believe(polka);
        voting!(self).lock_on(&polka.quorum().statement, Record::Authenticated(polka.quorum().clone()));
    }
}
