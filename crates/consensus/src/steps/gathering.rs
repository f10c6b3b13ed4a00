//! Counts others' votes, and passes on the quorums that they make.
//!
//! An aggregator knows from its connections who has voted, so for an ordinary block it passes on the sum of the signatures
//! without a pairing. Validators believe a polka for its MACs and followers verify a decision themselves. The aggregator
//! *audits* a sum, which finds any voter with a bad signature, when a receiver says that it is spoiled.

use chimera_types::{Evidence, Hash, Identity, Kind, LedgerId, Mac, Quorum, Statement, Vote};

use crate::acceptor::Chains;
use crate::aggregator::Aggregator;
use crate::facts::Facts;
use crate::outbox::Outbox;
use crate::penalties::Penalties;
use crate::safety::certs::{Authenticated, Verified};
use crate::safety::timeliness::{awaits_keys, is_doubtful};
use crate::safety::tree::Node;
use crate::{Message, Output, WINDOW, authenticators};

/// Good MACs can hide a bad signature, so an aggregator audits one in this many polkas, chosen in secret.
const POLKAS_PER_AUDIT: u8 = 32;

pub(crate) struct Gathering<'a> {
    pub facts: Facts<'a>,
    pub outbox: &'a mut Outbox,
    pub aggregator: &'a mut Aggregator,
    pub penalties: &'a mut Penalties,
}

/// The [`Gathering`] of anything that has those modules as fields.
macro_rules! gathering {
    ($owner:expr) => {
        $crate::steps::gathering::Gathering {
            facts: $crate::facts::facts!($owner),
            outbox: &mut $owner.outbox,
            aggregator: &mut $owner.aggregator,
            penalties: &mut $owner.penalties,
        }
    };
}
pub(crate) use gathering;

/// What the votes on a statement come to.
pub(crate) enum Sum {
    /// The last vote completed no quorum of every ledger.
    Short,
    /// It did, but the quorum is no news or has a bad signature.
    Useless,
    Unaudited(Authenticated),
    Audited(Verified),
}

impl Gathering<'_> {
    /// Counts a vote under known sets.
    pub fn count(&mut self, from: Identity, vote: &Vote, macs: Vec<Mac>) -> Sum {
        let (Facts { cx, chain, pacemaker, .. }, statement) = (self.facts, &vote.statement);
        if statement.kind == Kind::OneB
            && let Some(evidence) = self.aggregator.double_vote(&from, vote, cx.sets())
        {
            self.accuse(from, evidence);
        }
        let is_whole = |macs: &Vec<_>| !macs.is_empty() && Some(macs.len()) == authenticators::expected(cx, statement);
        if !self.aggregator.add(from, vote, Some(macs).filter(is_whole), cx.sets(), cx.now.monotonic) {
            return Sum::Short;
        }
        // A validator holds a bad sum against its sender.
        let may_skip_audit = |node: &Node| authenticators::go_with(cx, chain, statement) || node.decision_can_wait();
        if authenticators::suffice(cx, chain, pacemaker, statement)
            && chain.tree().get(&statement.block).is_some_and(may_skip_audit)
            && let Some(sum) = self.aggregator.pass_on(statement, cx.sets())
        {
            return Sum::Unaudited(sum);
        }
        if statement.kind == Kind::Timeout && !pacemaker.is_news(cx, &statement.ballot) {
            return Sum::Useless;
        }
        self.aggregator.audit(statement, cx.sets()).map_or(Sum::Useless, Sum::Audited)
    }

    /// Reports two votes that came from one voter, if they are real and its first offence. Returns whether it did.
    pub fn accuse(&mut self, voter: Identity, evidence: Evidence) -> bool {
        let cx = self.facts.cx;
        let is_caught = !self.penalties.is_caught(&voter)
            && self.penalties.check(cx, voter, || evidence.verify(&cx.config.network).then_some(())).is_some();
        if is_caught {
            self.penalties.on_double_vote(voter);
            self.outbox.emit(Output::Evidence(evidence.into()));
        }
        is_caught
    }

    /// Has a sum that was passed on audited, if it is a polka that is drawn or a decision that this replica `needs` now.
    /// Others learn of decisions from later proposals.
    pub fn plan_audit(&mut self, statement: &Statement, needs_decisions: bool) {
        let cx = self.facts.cx;
        let draw = || Hash::of("chimera/1/audit", &(cx.config.nonce, statement.height)).0[0];
        let audits =
            if statement.kind == Kind::OneB { draw().is_multiple_of(POLKAS_PER_AUDIT) } else { needs_decisions };
        if audits {
            self.aggregator.audit_at(statement, cx.now.monotonic);
        }
    }

    pub fn on_spoiled(&mut self, statement: &Statement) {
        if self.aggregator.was_passed_on(statement) {
            self.aggregator.audit_at(statement, self.facts.cx.now.monotonic);
        }
    }

    /// The quorums to learn from an audit that is due. Overlap assurance needs the joint polka too.
    pub fn audit(&mut self, statement: Statement) -> Vec<Verified> {
        let sets = self.facts.cx.sets();
        let cert = self.aggregator.audit(&statement, sets);
        let is_partial = cert.as_ref().is_some_and(|cert| !cert.is_complete());
        let polka = is_partial.then(|| self.aggregator.audit(&Statement { kind: Kind::OneB, ..statement }, sets));
        polka.flatten().into_iter().chain(cert).collect()
    }

    /// A leader shows the first votes on a block of doubtful time or imports to everyone, itself included.
    pub fn show_partial_polka(&mut self, statement: &Statement) {
        let Facts { cx, chain, .. } = self.facts;
        let doubtful = |l| is_doubtful(chain.tree(), l, &statement.block, chain.polka(l), cx.now.wall_ms);
        let late_ms = cx.now.wall_ms.saturating_sub(cx.config.timing.timeout.as_millis() as u64 / 2);
        let awaited = |l| awaits_keys(chain.tree(), l, &statement.block, chain.polka(l), late_ms);
        if (statement.ballot.ledgers().any(doubtful) || matches!(cx.ledgers(), &[only] if awaited(only)))
            && let Some(votes) = self.aggregator.partial_polka(statement, cx.sets())
        {
            self.outbox.send(cx.members.placement(&statement.ballot).members(), Message::PartialPolka(votes));
        }
    }

    /// A timeout vote has come again, so no certificate came of it. Others may follow once they see the votes so far.
    pub fn show_timeouts(&mut self, statement: &Statement) {
        let cx = self.facts.cx;
        if self.facts.pacemaker.is_ahead(&statement.ballot)
            && let Some(votes) =
                self.aggregator.timeouts_to_show(statement, cx.sets(), self.facts.detector, cx.now.monotonic)
        {
            self.outbox.send(cx.members.everyone().members(), Message::Timeouts(votes));
        }
    }

    /// This collector has completed the certificate of a ledger's view.
    pub fn announce_view(&mut self, ledger: LedgerId) {
        let cx = self.facts.cx;
        for quorum in self.facts.pacemaker.certificate(ledger) {
            let others = cx.members.everyone().members().filter(|member| *member != cx.me);
            self.outbox.send_certificate(others, quorum);
        }
    }

    pub fn announce_snapshot(&mut self, quorum: &Quorum) {
        let Facts { cx, overlay, followers, .. } = self.facts;
        let to = overlay.route(cx.ledgers()[0]).audience(cx.members.everyone(), &cx.me);
        self.outbox.send(to.into_iter().chain(followers.subscribers(false)), Message::Quorum(quorum.clone()));
    }

    /// Passes a polka or decision of `ledgers` on to subscribers and, from an aggregator, to its region.
    pub fn announce(&mut self, quorum: &Quorum, ledgers: &[LedgerId]) {
        // A convoy's whole quorums have their own way.
        if quorum.parts.len() == quorum.statement.ballot.sets.len() && self.facts.is_lent() {
            return;
        }
        let (Facts { cx, chain, overlay, followers, .. }, statement) = (self.facts, &quorum.statement);
        let (node, is_polka) = (chain.tree().get(&statement.block), statement.kind == Kind::OneB);
        let (partial, mut to) = (ledgers.len() < statement.ballot.sets.len(), Vec::new());
        if is_polka || partial || !node.is_some_and(Node::decision_can_wait) {
            let aggregates = |&ledger: &LedgerId| overlay.route(ledger).aggregators.contains(&cx.me);
            if let Some(ledger) = statement.ballot.ledgers().filter(aggregates).last() {
                let (route, ballot) = (overlay.route(ledger), self.facts.ballot(ledger));
                let placement = if is_polka { cx.members.placement(&ballot) } else { cx.members.everyone() };
                to = route.audience(placement, &cx.me);
                to.retain(|member| !is_polka || !route.puts_on_standby(placement, member));
            }
        }
        if authenticators::go_with(cx, chain, statement) {
            authenticators::send(cx, self.outbox, self.aggregator, quorum, &mut to);
        }
        if !is_polka {
            // A base chain's follower has it from its aggregator, its feeder and the leader. Each further copy would wake it.
            let only_feeds = cx.ledgers().len() == 1 && !overlay.is_aggregator(cx);
            to.extend(followers.subscribers(only_feeds));
            if let Some(polka) = node.and_then(|node| node.joint_polka.as_ref()).filter(|_| partial) {
                self.outbox.send(followers.subscribers(false), Message::Quorum(polka.clone()));
            }
        }
        self.outbox.send(to, Message::Quorum(quorum.clone()));
    }

    /// The root stands still while a ledger is solo, and its decided blocks must not use up its voters' tallies.
    pub fn sweep(&mut self) {
        let (chain, root) = (self.facts.chain, self.facts.chain.tree().root().height());
        let floor = |ballot: &_| chain.decided_in(ballot).saturating_sub(WINDOW).max(root);
        self.aggregator.sweep(floor, self.facts.detector, self.facts.cx.now.monotonic);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::facts::facts;
    use crate::safety::voter::Cast;
    use crate::steps::voting::sign;
    use crate::testing::{Modules, context, one_b, peer, verified};

    #[test]
    fn a_ballots_first_polka_is_audited_and_later_ones_are_passed_on_unchecked() {
        let ((mut modules, blocks), mut aggregator) = (Modules::with_blocks::<2>(0), Aggregator::default());
        for (height, block) in (1..).zip(blocks) {
            modules.chain.set_followed(&block, true);
            let (outbox, penalties) = (&mut modules.outbox, &mut modules.penalties);
            let mut gathering = Gathering { facts: facts!(modules), outbox, aggregator: &mut aggregator, penalties };
            let vote = |voter| sign(&context(voter), Cast::unchecked(one_b(height, block)));
            let count = |voter| gathering.count(peer(voter), &vote(voter), Vec::new());
            match [0, 1, 2, 4, 5, 6].map(count) {
                [.., Sum::Short, Sum::Audited(_)] => assert_eq!(height, 1),
                [.., Sum::Short, Sum::Unaudited(_)] => assert_eq!(height, 2),
                _ => panic!("the sixth vote makes the quorum"),
            }
            modules.chain.raise(&verified(one_b(height, block), 0..8));
        }
    }
}
