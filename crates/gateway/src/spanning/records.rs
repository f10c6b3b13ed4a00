//! Reads one party's records in every partition that may have some.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_ops::{Consistency, ErrorCode, OpError, Operation, Outcome, ledger_named};
use chimera_types::{LedgerId, PartitionId};
use futures_util::future::join_all;

use super::span::{Answered, Failure, Span};
use crate::queries::Subject;

/// What each partition has last answered.
pub struct Records<'a> {
    span: &'a Span,
    /// `None` stands for the account.
    operator: Option<LedgerId>,
    pub answers: BTreeMap<PartitionId, Outcome>,
    pub silent: BTreeMap<PartitionId, Failure>,
    /// These don't accept the party's key, and may once have.
    pub closed: BTreeMap<PartitionId, Failure>,
}

impl<'a> Records<'a> {
    pub fn new(span: &'a Span) -> Answered<Records<'a>> {
        let operator =
            span.request.op.operator_role().map(|name| ledger_named(&span.network, "ledger", name)).transpose()?;
        match operator.map(|ledger| span.network.base_chain(ledger)) {
            Some(base) if !span.shared().runs(base) => Err(span.router.not_ready(base))?,
            None if !span.shared().authority.is_gateway() => Err(OpError::invalid(
                "partition",
                "is needed at a validator, which has only its own ledgers' partitions",
            ))?,
            _ => {}
        }
        let (answers, silent, closed) = Default::default();
        Ok(Records { span, operator, answers, silent, closed })
    }

    /// The party's partitions, by what the base chains have told this node so far.
    pub fn partitions(&self) -> BTreeSet<PartitionId> {
        let (network, shared) = (&*self.span.network, self.span.shared());
        let is_own = |&partition: &PartitionId| match self.operator {
            Some(ledger) => network.ledgers_of(partition).contains(&ledger),
            None => {
                network.ledgers_of(partition).iter().all(|&ledger| shared.runs(network.base_chain(ledger)))
                    || shared.runs(partition)
            }
        };
        network
            .partitions()
            .chain(shared.sides.of_party(self.operator))
            .chain(self.span.cited())
            .filter(is_own)
            .collect()
    }

    pub fn has_heard(&self, partition: PartitionId) -> bool {
        self.answers.contains_key(&partition) || self.closed.contains_key(&partition)
    }

    /// Those that haven't been asked.
    fn unread(&self) -> BTreeSet<PartitionId> {
        self.partitions().into_iter().filter(|&id| !(self.has_heard(id) || self.silent.contains_key(&id))).collect()
    }

    /// The base chains are among the first to be read, so the list is then as fresh as their answers.
    pub async fn read_all(
        &mut self,
        op: impl Fn(PartitionId) -> Operation,
        how: (Consistency, Duration),
    ) -> Answered<()> {
        self.read(self.unread(), &op, how).await?;
        self.read(self.unread(), &op, how).await?;
        let failure = self.silent.values().chain(self.closed.values()).next();
        failure.filter(|_| self.answers.is_empty()).cloned().map_or(Ok(()), Err)
    }

    pub async fn read(
        &mut self,
        partitions: BTreeSet<PartitionId>,
        op: impl Fn(PartitionId) -> Operation,
        how: (Consistency, Duration),
    ) -> Answered<()> {
        let parts = Vec::from_iter(partitions.iter().map(|&partition| self.read_one(partition, op(partition), how)));
        for (answer, partition) in join_all(parts).await.into_iter().zip(partitions) {
            self.answers.remove(&partition);
            self.silent.remove(&partition);
            self.closed.remove(&partition);
            match answer {
                Ok(answer) => _ = self.answers.insert(partition, answer),
                Err(failure) if failure.is(ErrorCode::Unauthorized) => _ = self.closed.insert(partition, failure),
                Err(failure) if failure.is(ErrorCode::CursorPruned) || self.span.cites(partition) => {
                    return Err(failure);
                }
                Err(failure) => _ = self.silent.insert(partition, failure),
            }
        }
        Ok(())
    }

    async fn read_one(
        &self,
        partition: PartitionId,
        op: Operation,
        (consistency, wait): (Consistency, Duration),
    ) -> Answered {
        let (items, is_cited) = (op.items(), self.span.cites(partition));
        // Only a quorum could confirm that, and a local read asks none.
        let may_assume = consistency == Consistency::Local && self.operator.is_none() && !is_cited;
        if may_assume && !partition.is_opened() && self.span.shared().health.is_turned_away_from(partition) {
            return Err(crate::errors::records_not_shown().into());
        }
        let wait = if is_cited { Duration::MAX } else { wait };
        self.span.read((partition, None), (Subject::Other(op.into()), items), (consistency, wait)).await
    }
}
