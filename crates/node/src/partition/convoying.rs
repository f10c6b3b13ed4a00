//! What the convoy engine's driver needs of a partition.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use chimera_consensus::convoy::Cargo;
use chimera_inventory::ColdStorage;
use chimera_store::Ticket;
use chimera_types::{Statement, Vote};

use super::Partition;
use crate::stages::Step;
use crate::worker::Kit;
use crate::{Hook, Replica};

impl<H: Hook> Partition<H> {
    /// A base chain has another worker than the engine, which is told its term, and tells it of its leader's convoys.
    pub(super) fn tell_engine(&mut self, replica: &mut Replica, tools: &Kit) {
        if let Some(convoys) = &tools.convoys {
            convoys.lock().attend(replica, self.now());
        } else if let Some((ledger, term)) = replica.base_term() {
            replica.serve_captain(self.launcher.harbor.is_captain.load(Relaxed));
            self.launcher.harbor.post_term(ledger, term, &self.launcher.porch);
            self.launcher.harbor.take_conduct(self.id).into_iter().for_each(|it| replica.on_conduct(it, self.now()));
        } else {
            replica.review_loan(self.now());
        }
    }

    /// Whether it must be on the engine's worker.
    pub fn is_lent(&self) -> bool {
        self.replica.lock().is_lent()
    }

    pub fn is_bulky(&self) -> bool {
        self.replica.lock().is_bulky()
    }

    /// A leaf has come, or this validator has sent off one of its `own`.
    pub fn note_cargo(&mut self, Cargo { ballot, block, .. }: &Cargo, is_own: bool) {
        match block {
            Some(block) if is_own => {
                self.kinds.proposed(ballot, block);
                [Step::Executed(block), Step::Sent(block)].into_iter().for_each(|step| self.stopwatch.note(Some(step)));
            }
            block => self.stopwatch.note(block.as_deref().map(Step::Arrived)),
        }
    }

    /// Lets the engine at the replica between visits. If the disk withholds a record, the next visit stops the partition.
    pub fn lend<T>(&mut self, step: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        let replica = &mut *self.replica.lock();
        let result = self.unread.is_none().then(|| ColdStorage::guard(|| step(replica)))?;
        result.inspect_err(|_| self.mailbox.bell.ring()).map_err(|problem| self.unread = Some(problem)).ok()
    }

    /// Hands a listed vote's log to the journal at once, since a whole list waits for it. Returns the ticket for that, and
    /// when the next visit is due. `None` if the disk withholds a record.
    pub fn sync_vote(&mut self, statement: &Statement, tools: &Kit) -> Result<Option<(Ticket, Option<Instant>)>> {
        let (span, replica) = (self.span.clone(), &mut *self.replica.lock_arc());
        self.stopwatch.note(replica.block(&statement.block).map(|block| Step::Executed(block)));
        self.stopwatch.note(Some(Step::Signed(statement)));
        let (_entered, ticket) = (span.enter(), self.storage.await_all(replica.disk_mut()));
        let outcome =
            self.unread.take().map_or_else(|| ColdStorage::guard(|| self.handle_outputs(replica, tools)), Err);
        let Ok(has_news) = outcome.map_err(|problem| self.unread = Some(problem)) else {
            self.mailbox.bell.ring();
            return Ok(None);
        };
        if has_news? || replica.wants_tick() {
            self.turn_at = Duration::ZERO;
        }
        Ok(Some((ticket, self.next_visit(replica))))
    }

    pub fn is_synced(&self, ticket: Ticket) -> bool {
        ticket <= self.replica.lock().disk_mut().completed()
    }

    /// A listed vote is synced, and about to leave.
    pub fn note_vote(&mut self, vote: &Vote) -> Result<()> {
        self.last_votes.iter_mut().try_for_each(|votes| votes.note(&mut self.replica.lock(), vote))?;
        self.stopwatch.note(Some(Step::Synced(&vote.statement)));
        self.record_log();
        Ok(())
    }
}
