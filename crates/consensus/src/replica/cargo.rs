//! A block's way through a replica whose ballot is lent. The engine has checked the captain's signature, and sends and
//! counts the votes, so an ordinary block needs no tick. Whatever is unusual is left to the next one.

use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Application, Ballot, Block, Disk, Identity, Kind, LedgerId, Quorum, Statement, VoteSalt};

use super::Replica;
use crate::convoy::{Cargo, Parcel};
use crate::executor::surroundings;
use crate::facts::facts;
use crate::orphans::Whole;
use crate::proposer::{self, Taking};
use crate::safety::certs::{Attested, Authenticated, Verified};
use crate::safety::listed::Listed;
use crate::steps::contacts::contacts;
use crate::steps::counting::counting;
use crate::steps::deciding::deciding;
use crate::steps::egress::egress;
use crate::steps::receiving::receiving;
use crate::steps::storing::storing;
use crate::steps::traffic::QUORUMS_PER_PROPOSAL_MAX;
use crate::steps::voting::voting;
use crate::{Message, Note, Now, Output, authenticators};

/// What a replica needs before it takes a quorum from a convoy.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Need {
    /// The block itself.
    Block,
    /// Its signers' MACs, or else a pairing.
    Codes,
    Pairing,
    /// It is no news, or a decision that can wait for the next list of tips.
    Nothing,
}

/// What a captain's replica has for a beat.
pub(crate) enum Offered {
    Cargo {
        cargo: Cargo,
        is_first: bool,
        /// Its partition may be about to leave the convoys, and would spoil the lists that are on their way.
        is_bulky: bool,
    },
    /// It can't tell where to build until enough of these voters have reported.
    AwaitsReports(Vec<Identity>),
    Nothing,
}

/// At the captain.
impl<A: Application, D: Disk> Replica<A, D> {
    pub fn is_captain(&self) -> bool {
        facts!(self).is_captain()
    }

    /// When the next block is due, if this validator is the captain and anything calls for one.
    pub(crate) fn cargo_due(&self) -> Option<Duration> {
        // After a start, its log may be far behind or empty.
        let is_abreast = |&ledger: &LedgerId| self.rejoin.is_ready(ledger) || self.reader.has_been_fresh(ledger);
        (self.is_captain() && self.cx.mine().iter().all(is_abreast) && !self.is_becalmed())
            .then(|| self.proposer.command().due(facts!(self), &*self.app, &self.mempool))?
    }

    /// Whether the next beat will see to its entries. They then call for no tick, only for [`crate::convoy::Convoys::attend`].
    pub fn awaits_beat(&self) -> bool {
        self.is_dormant() && !self.mempool.is_empty() && self.cargo_due() == Some(self.cx.now.monotonic)
    }

    /// Builds that block. `report` has each voter's undecided 1b when this captain began, if it has reported.
    pub(crate) fn offer_cargo<'a>(
        &mut self,
        report: impl Fn(&Identity) -> Option<Option<&'a Statement>>,
        now: Now,
    ) -> Offered {
        self.set_clock(now);
        if self.mempool.is_empty() {
            self.defer_due_block();
        }
        let offered = self.build_offer(report, now);
        self.schedule.want_tick_if(self.is_dormant() && self.mempool.has_work(now.monotonic));
        offered
    }

    fn build_offer<'a>(&mut self, report: impl Fn(&Identity) -> Option<Option<&'a Statement>>, now: Now) -> Offered {
        if self.cargo_due().is_none_or(|due| now.monotonic < due) {
            return Offered::Nothing;
        }
        let ballot = facts!(self).ballot(self.cx.ledgers()[0]);
        let is_new = !self.proposer.command().has_begun(&ballot);
        if is_new {
            match self.proposer.take_command(facts!(self), &ballot, report) {
                Taking::Done => {}
                Taking::Unheard(voters) => return Offered::AwaitsReports(voters),
                Taking::Lacks(voter, vote) => {
                    if self.offers.find(&vote.block).is_none() {
                        self.offers.accept(vote, false);
                        self.fetcher.ask_holder(voter);
                        self.schedule.want_tick();
                    }
                    return Offered::Nothing;
                }
                Taking::Impossible => return Offered::Nothing,
            }
        }
        // Its entries leave the queue, so it may rest again.
        self.schedule.want_tick_if(!self.is_dormant());
        let mut fillers = Vec::from_iter(std::iter::from_fn(|| self.fill(&ballot)).take(proposer::FILLERS_MAX));
        let Some(mut block) = self.build_cargo(&ballot, is_new) else { return Offered::Nothing };
        for _ in 0..proposer::PRELUDES_MAX {
            let is_due = self.take_forerunners() && self.cargo_due().is_some_and(|due| due <= now.monotonic);
            let Some(next) = is_due.then(|| self.build_cargo(&ballot, false)).flatten() else { break };
            fillers.push(std::mem::replace(&mut block, next));
        }
        let (facts, partition) = (facts!(self), self.cx.config.partition);
        let drafts = fillers.iter().chain([&block]).map(|block| &block.header.draft);
        let unlisted = drafts.filter(|draft| draft.settled > self.proposer.command().listed);
        let verdict = Vec::from_iter(unlisted.filter_map(|draft| proposer::verdict(facts, draft)).flatten());
        let cargo = Cargo {
            partition,
            domain: self.cx.config.network.domain(partition),
            height: block.header.draft.height,
            hash: block.header.hash(),
            salt: VoteSalt([0; _]),
            block: Some(block),
            fillers,
            quorums: if is_new { facts.justification(&ballot) } else { verdict },
            ballot,
        };
        let is_first = !authenticators::suffice(&self.cx, &self.chain, &self.pacemaker, &cargo.statement(Kind::OneB));
        Offered::Cargo { cargo, is_first, is_bulky: self.mempool.bulk.is_growing(now.wall_ms) }
    }

    fn build_cargo(&mut self, ballot: &Ballot, is_new: bool) -> Option<Arc<Block>> {
        let state: (&mut dyn Application, _) = (&mut *self.app, &mut self.mempool);
        let built = self.proposer.command_mut().build(facts!(self), state, ballot, is_new);
        let built = built.map_err(|problem| self.outbox.note(Note::InvalidBlock(problem))).ok()??;
        Some(self.executor.adopt_own(&mut surroundings!(self), built))
    }

    /// Voters have verified a tip by now, so later blocks may settle it with no proof.
    pub(crate) fn on_tip_listed(&mut self, tip: &Cargo) {
        let listed = &mut self.proposer.command_mut().listed;
        *listed = tip.height.max(*listed);
    }

    fn fill(&mut self, ballot: &Ballot) -> Option<Arc<Block>> {
        let built = self.proposer.command_mut().fill(facts!(self), (&mut *self.app, &mut self.mempool), ballot)?;
        Some(self.executor.adopt_own(&mut surroundings!(self), built))
    }

    /// A leaf for another list, with all that a voter may lack, if it is still wanted. One that no quorum has cast is only
    /// while it is the newest, since a vote on that covers the rest.
    pub(crate) fn offer_again(&self, cargo: &Cargo, is_cast: bool) -> Option<Cargo> {
        let is_open = cargo.height > self.chain.committed() && (is_cast || self.proposer.command().is_tip(&cargo.hash));
        let quorums = || if is_cast { Vec::new() } else { facts!(self).justification(&cargo.ballot) };
        (self.is_captain() && facts!(self).is_current(&cargo.ballot) && (is_open || cargo.block.is_none()))
            .then(|| Cargo { quorums: quorums(), ..cargo.clone() })
    }
}

/// At a validator.
impl<A: Application, D: Disk> Replica<A, D> {
    fn is_for_here(&self, cargo: &Cargo) -> bool {
        cargo.domain == self.cx.config.network.domain(self.cx.config.partition) && !self.cx.members.is_deserted()
    }

    /// Executes a captain's block and casts its 1b, or fetches what that needs. Returns false if it may only do so later.
    pub(crate) fn take_cargo(&mut self, captain: Identity, cargo: &Cargo, now: Now) -> bool {
        self.set_clock(now);
        self.cx.members.begin_message();
        let Some(block) = cargo.block.clone().filter(|_| self.is_for_here(cargo) && self.is_validator(&captain)) else {
            return false;
        };
        if cargo.quorums.len() <= QUORUMS_PER_PROPOSAL_MAX {
            deciding!(self).on_quorums(captain, &cargo.quorums);
        }
        if !(self.is_lent() && facts!(self).is_current(&cargo.ballot))
            || self.cx.members.leader(&cargo.ballot) != captain
        {
            return false;
        }
        if self.is_dormant() && self.has_upkeep() {
            self.begin_shift();
        }
        let (offer, first) = (cargo.statement(Kind::OneB), cargo.ballot.sets[0].ledger);
        let is_offered = |whole: &Whole| (whole.hash, whole.block.header.draft.height) == (offer.block, offer.height);
        let Some(whole) = Whole::check(&self.cx, block, Some(captain)).filter(is_offered) else { return true };
        if self.voter.kept(&offer).is_none() && self.offers.find(&offer.block).is_none() {
            self.voter.on_header(&self.cx, offer.block, &whole.block.header);
            for ledger in self.offers.accept(offer, false) {
                self.pacemaker.on_proposal(&self.cx, ledger, false);
            }
            self.offers.renew_excuse(first, self.chain.committed(), now.monotonic, self.detector.patience(&self.cx));
        }
        if whole.block.header.draft.settled > self.chain.unanimous_height() {
            self.prove_decision();
        }
        self.take_fillers(captain, cargo);
        self.executor.receive(self.chain.tree(), Whole { is_proposed: true, ..whole });
        receiving!(self).execute_wanted();
        self.chain.set_followed(&cargo.hash, true);
        self.offers.drop_forks(self.chain.tree(), first);
        voting!(self).vote_on_offers(&*self.app);
        storing!(self).prune();
        if self.mempool.bulk.is_great(now.wall_ms) {
            self.look_again();
        }
        if !self.chain.tree().contains(&cargo.hash) {
            self.fetcher.hint(&self.cx, captain);
            self.schedule.want_tick();
        }
        true
    }

    /// When it needs a tick although it has had none since its last cargo, since that should be decided by then.
    pub fn decision_due(&self) -> Option<Duration> {
        facts!(self).excused_until()
    }

    /// Like any ancestors, they are executed only if the leaf's block leads to them.
    fn take_fillers(&mut self, captain: Identity, cargo: &Cargo) {
        for whole in cargo.fillers.iter().filter_map(|filler| Whole::check(&self.cx, filler.clone(), Some(captain))) {
            self.voter.on_header(&self.cx, whole.hash, &whole.block.header);
            self.executor.receive(self.chain.tree(), Whole { is_proposed: true, ..whole });
        }
    }

    /// This validator's vote on a leaf, if it has cast that.
    pub(crate) fn cast_on(&self, cargo: &Cargo, kind: Kind) -> Option<Listed> {
        let may_vote = self.is_for_here(cargo) && self.cx.mine().iter().all(|&ledger| self.rejoin.is_ready(ledger));
        may_vote.then(|| self.voter.kept(&cargo.statement(kind)))?.map(|vote| Listed::new(&self.cx, vote))
    }

    pub(crate) fn need_for(&self, cargo: &Cargo, kind: Kind) -> Need {
        let (statement, first) = (cargo.statement(kind), self.cx.ledgers()[0]);
        let is_news = || self.chain.is_news(&statement, self.cx.ledgers());
        match self.chain.tree().get(&cargo.hash) {
            _ if !self.is_for_here(cargo) || !facts!(self).is_current(&cargo.ballot) => Need::Block,
            None if kind == Kind::OneB => Need::Block,
            Some(_) if kind == Kind::OneB && self.voter.kept(&cargo.statement(Kind::TwoA)).is_some() => Need::Nothing,
            Some(_) if kind == Kind::OneB => {
                let suffice = authenticators::suffice(&self.cx, &self.chain, &self.pacemaker, &statement);
                if suffice { Need::Codes } else { Need::Pairing }
            }
            _ if !is_news() => Need::Nothing,
            Some(node)
                if cargo.block.is_some()
                    && node.decision_can_wait()
                    && node.next_sets.is_empty()
                    && !node.concerns.changes_keys
                    && cargo.fillers.iter().all(|filler| filler.entries.is_empty())
                    && !self.pacemaker.owes_block(first)
                    && self.cx.mine().iter().all(|&ledger| self.rejoin.is_ready(ledger))
                    && !self.reader.is_recent(&self.cx) =>
            {
                Need::Nothing
            }
            _ => Need::Pairing,
        }
    }

    /// Takes a leaf's polka or decision, with what the engine has found of its parts. Returns whether it has had any effect.
    pub(crate) fn take_quorum(
        &mut self,
        from: Identity,
        quorum: Quorum,
        need: Need,
        attested: &[&Attested],
        now: Now,
    ) -> bool {
        self.set_clock(now);
        match need {
            Need::Nothing | Need::Block => {
                let is_higher = |(_, old): &(_, Quorum)| old.statement.height < quorum.statement.height;
                if quorum.statement.kind == Kind::TwoA && self.lending.unchecked.as_ref().is_none_or(is_higher) {
                    self.lending.unchecked = Some((from, quorum));
                    self.schedule.want_tick_if(self.is_on_shift());
                }
                false
            }
            Need::Codes => {
                let polka = Authenticated::of_parts(self.cx.sets(), quorum, attested);
                polka.map(|polka| counting!(self).believe(&polka)).is_some()
            }
            Need::Pairing => {
                let Some(cert) = Verified::of_parts(self.cx.sets(), quorum, attested) else { return false };
                let (statement, polka) =
                    (cert.statement().clone(), (cert.statement().kind == Kind::OneB).then(|| cert.clone()));
                self.fetcher.hint(&self.cx, from);
                deciding!(self).learn(cert);
                // A polka that a peer has shown before is no news, but the list still needs this validator's 2a.
                if let Some(polka) =
                    polka.filter(|_| self.voter.kept(&Statement { kind: Kind::TwoA, ..statement }).is_none())
                {
                    voting!(self).lock_in_view(&polka);
                }
                true
            }
        }
    }

    /// A decided block, as each follower that this validator feeds may see it. They have had a tip's block before.
    pub(crate) fn parcels(&mut self, decision: &Quorum, is_tip: bool) -> Vec<(Identity, Parcel)> {
        // It may have had no step since a lease ran out.
        contacts!(self).end_leases();
        // A subscription outlasts the right to follow, and even a decision tells of a block.
        let mut to = Vec::from_iter(self.followers.subscribers(true));
        to.retain(|peer| egress!(self).takes_part(peer));
        let partition = self.cx.config.partition;
        if to.is_empty() || is_tip {
            let parcel = |follower| (follower, Parcel { partition, block: None, decision: decision.clone() });
            return to.into_iter().map(parcel).collect();
        }
        let blocks = Vec::from_iter(self.block(&decision.statement.block).cloned());
        let message = Message::Blocks { blocks, quorums: Vec::new(), settled_to: 0 };
        let mut parcels = Vec::new();
        for output in egress!(self).filter(vec![Output::Send { to, message, durable: false }]) {
            match output {
                Output::Send { to, message: Message::Blocks { mut blocks, .. }, .. } => {
                    let parcel = Parcel { partition, block: blocks.pop(), decision: decision.clone() };
                    parcels.extend(to.into_iter().map(|follower| (follower, parcel.clone())));
                }
                Output::Send { to, .. } => {
                    let parcel = Parcel { partition, block: None, decision: decision.clone() };
                    parcels.extend(to.into_iter().map(|follower| (follower, parcel.clone())));
                }
                _ => {}
            }
        }
        parcels
    }
}
