//! The inputs that begin the sides of an opened partition.

use std::sync::Arc;

use chimera_types::{Application, Disk, Handover, Identity, SetId, Step, Vote};

use super::Replica;
use crate::steps::deciding::deciding;
use crate::steps::rejoining::rejoining;
use crate::steps::views::views;
use crate::{Now, Output, Standing};

impl<A: Application, D: Disk> Replica<A, D> {
    /// Begins a side that this validator's own base chain has opened under `set`, which must be in the lineages by now.
    /// Returns whether it was. Only the first such call for a ledger has any effect.
    ///
    /// `standing` counts if the log is intact, and neither it nor the last votes have a vote for that ledger. It is `Ready` if
    /// this run of the process had caught up with the base chain before the opening, and has had no other replica of the
    /// partition. It is `Starting` if only this disk had, and otherwise `Lost`.
    pub fn begin_side(&mut self, set: SetId, standing: Standing, now: Now) -> bool {
        self.set_clock(now);
        let config = &self.cx.config;
        let is_member = config.partition.is_opened() && self.cx.ledgers().contains(&set.ledger);
        let Some(first) = is_member.then(|| config.history.lineages.get(&config.network, set)).flatten() else {
            return false;
        };
        self.schedule.want_tick();
        if let Some(finding) = self.rejoin.on_birth(&self.cx, set, standing) {
            if self.dormancy.is_queued && standing == Standing::Ready {
                self.begin_shift();
            }
            rejoining!(self).act_on(finding);
            self.outbox.emit(Output::Changed);
        }
        if let Some(changed) = views!(self).begin_side(first) {
            deciding!(self).on_new_ballots(&changed);
            if standing == Standing::Ready {
                self.gossip.on_woken(now.monotonic);
            }
            self.openings.hasten();
            self.openings.on_tick(&self.cx, &mut self.outbox, self.detector.patience(&self.cx));
            self.take_early_messages();
        }
        true
    }

    pub(super) fn on_handovers(&mut self, from: Identity, handovers: &[Arc<Handover>]) {
        let lacked_a_side = self.cx.members.lacks_a_side();
        deciding!(self).on_handovers(from, handovers);
        if lacked_a_side && !self.cx.members.lacks_a_side() {
            self.take_early_messages();
        }
    }

    /// The opening can now be checked, or else it brings the next question.
    pub(super) fn on_ancestors(&mut self, from: Identity, steps: &[Step], opening: Arc<Handover>) {
        let (config, goal) = (&self.cx.config, opening.set.id);
        let is_awaited = self.cx.ledgers().contains(&goal.ledger) && self.cx.sets().opening(goal.ledger).is_none();
        if config.partition.is_opened() && is_awaited && config.history.lineages.recall(&config.network, goal, steps) {
            self.on_handovers(from, &[opening]);
        }
    }

    pub(super) fn on_opening_vote(&mut self, from: Identity, vote: &Vote) {
        if let Some(signed) = self.openings.on_vote(&self.cx, &mut self.outbox, &self.dormancy.silent, from, vote) {
            let me = self.cx.me;
            deciding!(self).take_handover(me, &signed);
        }
    }

    /// Those that are still early are kept again.
    pub(super) fn take_early_messages(&mut self) {
        self.openings.take_early().for_each(|(from, message)| self.receive(from, message, self.cx.now));
    }
}
