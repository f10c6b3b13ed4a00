//! A follower's side of convoys, and of the decisions that it [puts off](crate::deferral) verifying.

use std::sync::Arc;

use chimera_types::{Application, Block, Committee, Disk, Hash, Identity, Kind, Part, Quorum, Statement};

use super::Replica;
use crate::convoy::Parcel;
use crate::deferral::{Urgency, urgency};
use crate::facts::facts;
use crate::orphans::Whole;
use crate::safety::certs::{Attested, Verified};
use crate::steps::deciding::deciding;
use crate::steps::receiving::receiving;
use crate::{Message, Now};

impl<A: Application, D: Disk> Replica<A, D> {
    /// Says whether clients wait for the next decision, whichever that is. It knows itself of entries and linearizable reads.
    pub fn set_waiting_clients(&mut self, are_waiting: bool) {
        let were_waiting = std::mem::replace(&mut self.deferral.has_waiting_clients, are_waiting);
        self.schedule.want_tick_if(are_waiting && !were_waiting && self.has_unverified());
    }

    /// Whether any entry of its own is undecided.
    pub fn has_entries(&self) -> bool {
        !self.mempool.is_empty()
    }

    /// Whether it has put off verifying some decisions. They take a moment, once clients wait.
    pub fn has_unverified(&self) -> bool {
        !self.deferral.is_empty()
    }

    /// A gateway has each decision from several sources, and many heartbeats for each block. Whatever is new in either calls
    /// for a tick by itself.
    pub(super) fn is_light_for_follower(&self, message: &Message) -> bool {
        self.cx.mirrors
            && !(self.is_dormant() || self.is_lent())
            && match message {
                Message::Quorum(_) => true,
                Message::Heartbeat(beat) => !(beat.dormant || beat.stalled) && beat.handoff.is_none(),
                _ => false,
            }
    }

    /// Whether a follower has yet to learn of this decision.
    pub(crate) fn lacks_decision(&self, decision: &Statement) -> bool {
        self.chain.is_news(decision, self.cx.ledgers())
    }

    pub(crate) fn needs_parcels(&self) -> bool {
        self.fetcher.is_fetching() || !self.is_lent() || self.deferral.is_overdue(facts!(self), &self.reader)
    }

    pub(crate) fn set_has_parcels(&mut self, has_parcels: bool) {
        self.deferral.has_parcels = has_parcels;
    }

    /// Only its own feeder's may wait, so that no other validator can have it keep anything.
    pub(crate) fn urgency_of(&mut self, from: Identity, parcel: &Parcel, now: Now) -> Urgency {
        self.set_clock(now);
        match &parcel.block {
            _ if !self.cx.mirrors || !self.subscriptions.is_feeder(&from) || self.needs_parcels() => Urgency::Awaited,
            Some(block) => urgency(block, &mut *self.app, &self.mempool),
            None => Urgency::Wanted,
        }
    }

    /// The signers' set and the digest of each part of a validator's decision, if that is worth a pairing.
    pub(crate) fn signatures_in(&mut self, from: Identity, decision: &Quorum) -> Option<Vec<(Arc<Committee>, Hash)>> {
        let (statement, partition) = (&decision.statement, self.cx.config.partition);
        let domain = self.cx.config.network.domain(partition);
        self.welcomes(from, decision).then_some(())?;
        let signature = |(&set, part): (_, &Part)| {
            Some((self.cx.sets().committee(&[set]).ok()?, part.place.digest(statement, domain, partition)))
        };
        statement.ballot.sets.iter().zip(&decision.parts).map(signature).collect()
    }

    /// Whether a decision is in good form, and its sender in good standing.
    pub(crate) fn welcomes(&mut self, from: Identity, decision: &Quorum) -> bool {
        decision.statement.kind == Kind::TwoA
            && decision.is_well_formed()
            && decision.parts.len() == decision.statement.ballot.sets.len()
            && self.is_validator(&from)
            && !self.extracts.distrusts(&from, self.cx.now.monotonic)
            && self.penalties.check(&self.cx, from, || Some(())).is_some()
    }

    /// Takes a parcel's decision, which the engine has had checked. Returns whether that was right.
    pub(crate) fn take_decision(&mut self, from: Identity, decision: Quorum, attested: &[&Attested], now: Now) -> bool {
        self.set_clock(now);
        self.cx.members.begin_message();
        let verified = || Verified::of_parts(self.cx.sets(), decision, attested);
        let Some(cert) = self.penalties.check(&self.cx, from, verified) else { return false };
        self.detector.on_message(&self.cx, from);
        self.fetcher.hint(&self.cx, from);
        deciding!(self).learn(cert);
        true
    }

    /// Executes those of some parcels' blocks that a decision leads to. Returns whether it lacked any of them.
    pub(crate) fn take_blocks(&mut self, blocks: impl IntoIterator<Item = (Identity, Arc<Block>)>, now: Now) -> bool {
        self.set_clock(now);
        let mut has_lacked = false;
        for (from, block) in blocks {
            self.subscriptions.on_proposal(&from);
            let is_open = block.header.draft.height > self.chain.tree().root().height();
            let whole = is_open.then(|| Whole::check(&self.cx, block, Some(from))).flatten();
            if let Some(whole) = whole.filter(|whole| !self.chain.tree().contains(&whole.hash)) {
                self.executor.receive(self.chain.tree(), Whole { is_proposed: true, ..whole });
                has_lacked = true;
            }
        }
        if has_lacked {
            receiving!(self).execute_wanted();
        }
        has_lacked
    }
}
