//! When a shared partition's ballot is *lent*: its anchor's captain then stands in for the term's own leader, and blocks come
//! in convoys.
//!
//! A term's leader lends by ending its heartbeats once its blocks are committed, and takes the ballot back by beginning
//! them. Safety never rested on who leads, so a new captain needs no new ballot. To the replica a captain looks like a
//! dormant leader, except that its silence is no reason for another term. `models/convoy_leaders.py` checks these rules.

use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Application, Disk, Identity, LedgerId, PartitionId, Quorum, SetId, Statement};

use super::Replica;
use crate::facts::facts;
use crate::membership::Loan;
use crate::outbox::NOBODY;
use crate::pacemaker::Conduct;
use crate::placement::Placement;
use crate::steps::deciding::deciding;
use crate::steps::views::views;
use crate::{Heartbeat, Now, Output, Route};

/// What a replica keeps for the convoy engine.
#[derive(Default)]
pub(super) struct Lending {
    /// The sets of which the engine was last told, and the term of the anchor's base chain that it last named.
    sets: Vec<SetId>,
    reign: u32,
    /// The highest decision that came in a convoy and wasn't verified, and who sent it.
    pub unchecked: Option<(Identity, Quorum)>,
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// The ledger and its term, if this is a base chain.
    pub fn base_term(&self) -> Option<(LedgerId, u32)> {
        let &[ledger] = self.cx.ledgers() else { return None };
        Some((ledger, self.pacemaker.view(ledger).0))
    }

    /// Tells a base chain what the engine has seen of its leader. It then needs a turn.
    pub fn on_conduct(&mut self, conduct: Conduct, now: Now) {
        let &[ledger] = self.cx.mine() else { return };
        self.set_clock(now);
        self.cx.convoys_until = self.cx.convoys_until.max(self.pacemaker.on_conduct(&self.cx, ledger, conduct));
        if conduct == Conduct::IsAwaited {
            // An idle leader owes no heartbeat for a while, and a dormant one none at all.
            self.detector.probe(&self.cx, &mut self.outbox, [self.pacemaker.leader(&self.cx, ledger)]);
        }
        if self.cx.has_convoys() {
            self.look_again();
        }
    }

    /// A follower misses a captain a deadline before it would complain, which goes to all validators of each such partition.
    pub(crate) fn take_conduct(&mut self, anchor: LedgerId) -> Option<Conduct> {
        let (cx, detector) = (&self.cx, &self.detector);
        if cx.mine().is_empty() {
            let since = self.mempool.watched_since(anchor, true).filter(|_| self.is_lent())?;
            let is_missed = cx.now.monotonic >= since + detector.patience(cx)
                || detector.is_down(cx, &self.pacemaker.leader(cx, anchor));
            return is_missed.then_some(Conduct::IsAwaited);
        }
        self.pacemaker.take_conduct(anchor).filter(|_| self.cx.mine().contains(&anchor))
    }

    /// The anchor's latest set, once every side has begun, and whether any set has changed since the last call.
    pub(crate) fn anchor_set(&mut self) -> Option<(SetId, bool)> {
        (self.cx.config.timing.beat.is_some() && !self.cx.members.lacks_a_side()).then_some(())?;
        let latest = self.cx.ledgers().iter().map(|&ledger| self.cx.sets().latest(ledger).id);
        let are_new = !latest.eq(self.lending.sets.iter().copied());
        if are_new {
            self.lending.sets = self.cx.sets().latest_ids();
        }
        Some((self.cx.sets().latest(self.cx.anchor()).id, are_new))
    }

    /// The anchor's base chain, and that set in the order in which it would lead there.
    pub(crate) fn captains(&self) -> (PartitionId, Arc<Placement>) {
        let (network, ledger) = (&self.cx.config.network, self.cx.anchor());
        let (base, own) =
            (network.base_chain(ledger), self.cx.members.placement_of(&[self.cx.sets().latest(ledger).id]));
        let committee = own.expect("each latest set has a placement").committee.clone();
        (base, Arc::new(Placement::new(&network.as_of(base), base, committee)))
    }

    pub(crate) fn roster(&self, set: SetId) -> Option<Arc<Placement>> {
        self.cx.members.placement_of(&[set]).filter(|_| !set.is_unknown()).cloned()
    }

    /// Whether it is a validator here, or a follower that the validators have accepted.
    pub(crate) fn has_a_part(&self) -> bool {
        let (config, credentials) = (&self.cx.config, &self.credentials);
        let follows = !config.accounts.is_empty() || config.permit.is_some();
        !self.cx.mine().is_empty() || (follows && credentials.news_at.is_some() && !credentials.are_in_doubt())
    }

    pub(crate) fn validators(&self) -> impl Iterator<Item = Identity> {
        self.cx.members.everyone().members()
    }

    /// Tells a shared partition the beat of its process's convoys. A leader's small blocks follow each other no sooner.
    pub(crate) fn keep_beat(&mut self, beat: Duration) {
        self.cx.beat = beat;
    }

    /// Tells a base chain whether its process is a captain, which needs proofs of the urgent blocks at once.
    pub fn serve_captain(&mut self, is_captain: bool) {
        self.cx.serves_captain = is_captain;
    }

    /// Whether the blocks come from a captain that is one of this ledger's validators, and so carries its entries itself.
    pub fn has_captain_of(&self, ledger: LedgerId) -> bool {
        self.is_lent() && self.cx.sets().latest(ledger).weight_of(&self.pacemaker.leader(&self.cx, ledger)) > 0
    }

    /// Whether it orders too much for convoys.
    pub fn is_bulky(&self) -> bool {
        self.mempool.bulk.is_great(self.cx.now.wall_ms)
    }

    /// Whether blocks come in convoys.
    pub fn is_lent(&self) -> bool {
        facts!(self).is_lent()
    }

    /// The ballot in which a replica starts is lent, unless its leader's heartbeats come.
    pub(super) fn lend(&mut self) {
        if self.cx.config.timing.beat.is_some() && self.cx.ledgers().len() > 1 && self.is_joint() {
            self.set_loan(Some(Loan { term: self.pacemaker.view(self.cx.ledgers()[0]).0, captain: NOBODY }));
        }
    }

    fn set_loan(&mut self, loan: Option<Loan>) {
        self.cx.members.set_loan(loan);
        views!(self).on_new_leader();
    }

    /// Lends a ballot whose leader has had a block committed, and has ended its heartbeats. A driver calls this after each
    /// turn of a replica that no engine attends, and then gives it back to one if it [is lent](Replica::is_lent).
    pub fn review_loan(&mut self, now: Now) {
        let (cx, first) = (&self.cx, self.cx.ledgers()[0]);
        let leader = self.pacemaker.leader(cx, first);
        if self.is_lent() {
            self.offers.renew_excuse(first, self.chain.committed(), now.monotonic, self.detector.patience(cx));
        } else if self.is_joint()
            && !self.pacemaker.owes_block(first)
            && match leader == cx.me {
                true => self.proposer.is_dormant(),
                false => self.detector.has_dormant_leader(cx, &leader) || self.detector.is_silent(cx, &leader),
            }
        {
            self.lend();
        }
    }

    pub(super) fn end_loan_for(&mut self, from: Identity, Heartbeat { ballot, dormant, .. }: &Heartbeat) {
        let is_own_leader = || self.cx.members.placement(ballot).leader(ballot.term, 0) == from;
        if self.is_lent() && !dormant && facts!(self).is_current(ballot) && is_own_leader() {
            self.set_loan(None);
        }
    }

    /// Names the anchor's captain, and returns whether that is news. It restarts no deadline, since the anchor alone says so.
    pub(crate) fn follow_captain(&mut self, captain: Identity, reign: u32, now: Now) -> bool {
        let first = self.cx.ledgers()[0];
        if !self.is_lent() || (self.pacemaker.leader(&self.cx, first), self.lending.reign) == (captain, reign) {
            return false;
        }
        self.set_clock(now);
        // A vote after this validator's report could be on a rival of the new captain's first block.
        if self.pacemaker.leader(&self.cx, first) != captain {
            self.offers.take(first);
        }
        let ballot = facts!(self).ballot(first);
        self.cx.members.set_loan(Some(Loan { term: ballot.term, captain }));
        self.lending.reign = reign;
        self.proposer.end_command();
        // Thousands of idle ones must not each have a turn for it.
        if !(self.cx.config.partition.is_opened() && self.is_dormant()) {
            self.outbox.emit(Output::Changed);
        }
        self.detector.watch(&self.cx, &[captain], &[captain]);
        self.detector.on_last_heartbeat(&captain);
        // Snapshots' and timeout votes still go by the partition's own route.
        let route = Route { aggregators: vec![captain], ..Route::default() };
        self.overlay.adopt(&self.cx, &mut self.outbox, &ballot, &route, 0);
        if !self.mempool.is_empty() {
            self.send_imports_ahead(captain);
            self.mempool.offer_again(now.monotonic);
            self.schedule.want_tick();
            self.schedule.step_at(now.monotonic);
        }
        true
    }

    /// This validator's last 1b in a lent ballot, unless it has verified that block's decision.
    pub(crate) fn undecided_vote(&self) -> Option<Statement> {
        let (ledger, _) = self.cx.mine().split_first().filter(|_| self.is_lent())?;
        self.voter.last_one_b(*ledger, facts!(self).ballot(*ledger)).filter(|vote| vote.height > self.chain.committed())
    }

    /// Verifies and announces a polka and only some ledgers' decision, if one of those is connected to all the others.
    pub(crate) fn take_overlap(&mut self, quorums: [Quorum; 2], now: Now) -> Option<()> {
        let ballot = Some(&quorums[1].statement.ballot).filter(|ballot| facts!(self).is_current(ballot))?;
        let connected = self.cx.members.placement(ballot).committee.anchors();
        quorums[1].parts.iter().any(|part| connected.contains(&part.ledger)).then_some(())?;
        self.set_clock(now);
        self.cx.members.begin_message();
        let me = self.cx.me;
        deciding!(self).on_quorums(me, &quorums);
        Some(())
    }

    /// Verifies the last decision that came in a convoy, since a read, a peer or a stall needs it.
    pub(super) fn prove_decision(&mut self) {
        if let Some((from, decision)) = self.lending.unchecked.take() {
            deciding!(self).on_quorum(from, decision);
        }
    }
}
