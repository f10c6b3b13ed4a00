//! Reads one party's records in every partition that may have some.
//!
//! Each partition that is listed, or that a base chain or the request names, is accounted for. It has answered, or can have
//! no records of the party, or is *missed* for a reason. No read may take a missed one for an empty one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_ops::{Consistency, ErrorCode, OpError, Operation, Outcome, ledger_named};
use chimera_types::{LedgerId, PartitionId};
use futures_util::future::join_all;

use super::span::{Answered, Failure, PART_WAIT_MAX, Span};
use crate::errors;
use crate::queries::Subject;
use crate::shared::Known;

/// How fresh a part must be, and how long it may take.
pub type How = (Consistency, Duration);
pub type Parts = Vec<(PartitionId, Outcome)>;

/// What became of the last read of each partition.
pub struct Records<'a> {
    span: &'a Span,
    /// `None` stands for the account.
    operator: Option<LedgerId>,
    fates: BTreeMap<PartitionId, Fate>,
}

enum Fate {
    Answered,
    /// A member's base chain has answered, and hasn't told it of the account.
    Unused,
    /// One that turns the account away is missed too. A gateway on an empty disk can't tell whether it always has.
    Missed(Failure),
}

impl Fate {
    fn failure(&self) -> Option<&Failure> {
        if let Fate::Missed(failure) = self { Some(failure) } else { None }
    }
}

impl<'a> Records<'a> {
    pub fn new(span: &'a Span) -> Result<Records<'a>, OpError> {
        let operator =
            span.request.op.operator_role().map(|name| ledger_named(&span.network, "ledger", name)).transpose()?;
        match operator.map(|ledger| span.network.base_chain(ledger)) {
            Some(base) if !span.shared().runs(base) => Err(span.router.not_ready(base)),
            None if !span.shared().authority.is_gateway() => Err(OpError::invalid(
                "partition",
                "is needed at a validator, which has only its own ledgers' partitions",
            )),
            _ => Ok(Records { span, operator, fates: BTreeMap::new() }),
        }
    }

    /// The party's partitions, by what the base chains have told this node so far, and whether it has their charters.
    pub fn partitions(&self) -> BTreeMap<PartitionId, bool> {
        let mut all = self.span.shared().sides.of_party(self.operator);
        all.extend(self.span.network.partitions().filter(|&listed| self.concerns(listed)).map(|listed| (listed, true)));
        all.extend(self.span.lacking.iter().filter(|&&one| self.concerns(one)).map(|&one| (one, false)));
        all
    }

    fn concerns(&self, partition: PartitionId) -> bool {
        self.operator.is_none_or(|ledger| crate::queries::may_be_of(ledger, partition, &self.span.network))
    }

    pub fn has_answered(&self, partition: PartitionId) -> bool {
        matches!(self.fates.get(&partition), Some(Fate::Answered))
    }

    /// Whether another read would tell no more until it has advanced.
    pub fn is_settled(&self, partition: PartitionId) -> bool {
        let failure = self.fates.get(&partition).and_then(Fate::failure);
        self.has_answered(partition) || failure.is_some_and(|failure| failure.is(ErrorCode::Unauthorized))
    }

    /// Those that may have records which weren't read.
    pub fn missed(&self) -> impl Iterator<Item = (PartitionId, &Failure)> {
        self.fates.iter().filter_map(|(&id, fate)| Some((id, fate.failure()?)))
    }

    /// Fails unless the answers include all that the request cites.
    pub async fn read_all(&mut self, op: impl Fn(PartitionId) -> Operation, how: How) -> Answered<Parts> {
        let span = self.span;
        let cited = Vec::from_iter(span.all_cited().filter(|&partition| self.concerns(partition)));
        if let Some(&unknown) = cited.iter().find(|&&partition| !span.network.knows(partition)) {
            return Err(span.failure_in(unknown, errors::lacks_addition().into()));
        }
        // Only its latest state tells whether a base chain has opened what is cited. So invented partitions cost no reads.
        let doubted = cited.iter().flat_map(|&partition| self.strangers(partition));
        let doubted = BTreeSet::from_iter(doubted);
        let how = |partition| {
            let how = if doubted.contains(&partition) { (Consistency::Latest, PART_WAIT_MAX) } else { how };
            (how.0, if span.cites(partition) { Duration::MAX } else { how.1 })
        };
        // The base chains are among the first to be read, so the second list is as fresh as their answers.
        let mut parts = self.read_each(self.partitions(), &op, how).await?;
        let mut rest = self.partitions();
        rest.retain(|partition, _| matches!(self.fates.get(partition), None | Some(Fate::Unused)));
        parts.extend(self.read_each(rest, &op, how).await?);
        for partition in cited {
            let unlisted = (!self.fates.contains_key(&partition)).then(|| self.fate_of_stranger(partition));
            if let Some(failure) = self.fates.get(&partition).or(unlisted.as_ref()).and_then(Fate::failure) {
                return Err(failure.clone());
            }
        }
        let failure = self.missed().next().filter(|_| parts.is_empty());
        failure.map_or(Ok(parts), |(_, failure)| Err(failure.clone()))
    }

    /// Reads some of them again. They have reached what the request cites, so none is indispensable any more.
    pub async fn read(
        &mut self,
        is_due: impl Fn(&Self, PartitionId) -> bool,
        op: impl Fn(PartitionId) -> Operation,
        how: How,
    ) -> Answered<Parts> {
        let mut due = self.partitions();
        due.retain(|&partition, _| is_due(self, partition));
        self.read_each(due, op, |_| how).await
    }

    async fn read_each(
        &mut self,
        partitions: BTreeMap<PartitionId, bool>,
        op: impl Fn(PartitionId) -> Operation,
        how: impl Fn(PartitionId) -> How,
    ) -> Answered<Parts> {
        let (span, mut asked, mut strange, mut parts) = (self.span, Vec::new(), Vec::new(), Vec::new());
        for (partition, has_charters) in partitions {
            if !(has_charters && span.network.knows(partition)) {
                self.fates.insert(partition, Fate::Missed(span.failure_in(partition, errors::lacks_addition().into())));
            } else if self.strangers(partition).is_empty() {
                asked.push(partition);
            } else {
                strange.push(partition);
            }
        }
        let reads = Vec::from_iter(asked.iter().map(|&id| self.read_one(id, op(id), how(id))));
        for (answer, partition) in join_all(reads).await.into_iter().zip(asked) {
            let fate = match answer {
                Ok(answer) => {
                    parts.push((partition, answer));
                    Fate::Answered
                }
                Err(failure) if ends_all(&failure) => return Err(failure),
                Err(failure) => Fate::Missed(failure),
            };
            self.fates.insert(partition, fate);
        }
        for partition in strange {
            match self.strangers(partition).is_empty() {
                // It has been told of the account meanwhile, and is read next.
                true => self.fates.remove(&partition),
                false => self.fates.insert(partition, self.fate_of_stranger(partition)),
            };
        }
        Ok(parts)
    }

    async fn read_one(&self, partition: PartitionId, op: Operation, how: How) -> Answered {
        // Only a quorum could confirm that. A local read asks one only where the refusal may become its own.
        let is_optional = !self.span.cites(partition) && how.1.is_zero();
        let may_assume = how.0 == Consistency::Local && self.operator.is_none() && is_optional;
        if may_assume && !partition.is_opened() && self.span.shared().health.is_turned_away_from(partition) {
            return Err(self.span.failure_in(partition, errors::records_not_shown().into()));
        }
        let items = op.items();
        self.span.read((partition, None), (Subject::Other(op.into()), items), how).await
    }

    /// The base chains that have yet to open a partition for the party, as far as this node has heard.
    fn strangers(&self, partition: PartitionId) -> Vec<PartitionId> {
        let sides = &self.span.shared().sides;
        let ledgers = match self.operator {
            Some(own) => {
                Vec::from_iter((partition.is_opened() && !sides.has(own, Known::Side, partition)).then_some(own))
            }
            None => sides.strangers(partition),
        };
        ledgers.into_iter().map(|ledger| self.span.network.base_chain(ledger)).collect()
    }

    /// What their answers say of it. An operator's can only have been cited, and that token must not pass.
    fn fate_of_stranger(&self, partition: PartitionId) -> Fate {
        let bases = self.strangers(partition);
        if self.operator.is_none() && bases.iter().any(|&base| self.has_answered(base)) {
            return Fate::Unused;
        }
        let failure = bases.iter().find_map(|base| self.fates.get(base)?.failure()).cloned();
        Fate::Missed(self.span.failure_in(partition, failure.unwrap_or_else(|| errors::behind().into())))
    }
}

/// Whether a part's trouble is the whole request's.
fn ends_all(failure: &Failure) -> bool {
    failure.is(ErrorCode::CursorPruned) || failure.0.error == Some(errors::unread_answers())
}
