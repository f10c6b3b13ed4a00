//! Takes in votes, and acts on what they add up to.

use chimera_types::{Disk, Evidence, Identity, Kind, Mac, Quorum, Statement, Vote};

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
            if *kind == Kind::OneB && self.gossip.listed.has_rival_of(statement) {
                self.gossip.listed.is_contested = true;
                self.review_listed(from, statement);
            }
            self.gossip.on_vote(from, vote, self.cx.now.monotonic);
        }
    }

    /// Returns whether that catches the voter with two 1b votes in this place, of which one or both were in lists.
    pub fn review_listed(&mut self, voter: Identity, statement: &Statement) -> bool {
        let (listed, sets) = (Vec::from_iter(self.gossip.listed.one_bs_beside(&voter, statement)), self.cx.sets());
        let Some(first) = listed.first() else { return false };
        let in_lists = || {
            let (other, voters) =
                (listed.iter().find(|it| it.statement != first.statement)?, sets.voters_on(statement).ok()?);
            let offender = voters.members()[voters.index_of(&voter)?].card.vote_key;
            Some(Evidence { partition: sets.partition(), offender, votes: [first.clone(), other.clone()] })
        };
        let evidence = in_lists().or_else(|| self.aggregator.double_vote(&voter, first, sets));
        evidence.is_some_and(|evidence| gathering!(self).accuse(voter, evidence))
    }

    fn pass_on(&mut self, sum: &Authenticated) {
        let statement = &sum.quorum().statement;
        deciding!(self).announce(sum.quorum(), &statement.ballot.ledgers().collect::<Vec<_>>());
        let has_macs = authenticators::go_with(self.cx, self.chain, statement);
        if has_macs {
            self.believe(sum);
        }
        let needs_decisions = self.proposer.leads(&statement.ballot)
            || self.reader.is_recent(self.cx)
            || (has_macs && self.cx.serves_captain);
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

    pub fn believe(&mut self, quorum: &Authenticated) {
        let statement = &quorum.quorum().statement;
        if statement.kind == Kind::OneB {
            learner!(self).believe(quorum);
            voting!(self).lock_on(statement, Record::Authenticated(quorum.quorum().clone()));
        } else if let (Kind::TwoA, &[id]) = (statement.kind, &statement.ballot.sets[..])
            && let Some(set) = self.cx.sets().get(id)
        {
            self.app.note_unproven_decision(&statement.block, &set);
        }
    }
}
