//! Reads one party's records in every partition that may have some.
//!
//! Each partition that is listed, or that a base chain or the request names, is accounted for. It has answered, or can have
//! no records of the party, or is *missed* for a reason. No read may take a missed one for an empty one.
//!
//! Most have nothing for a read, and their synopses answer for them. For a `latest` one, a single round confirms all those.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use chimera_ops::{Assurance, Consistency, ErrorCode, OpError, Operation, Outcome, ledger_named};
use chimera_types::{LedgerId, PartitionId};
use futures_util::future::{join, join_all};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::span::{Answered, Failure, PART_WAIT_MAX, Span};
use crate::errors;
use crate::queries::Subject;
use crate::router::{Blank, Sought};
use crate::shared::Known;

/// How fresh a part must be, and how long it may take.
pub type How = (Consistency, Duration);

#[derive(Default)]
pub struct Parts {
    pub answers: Vec<(PartitionId, Outcome)>,
    /// Of the partitions that needed no visit.
    pub blanks: Vec<(PartitionId, Blank)>,
}

impl Parts {
    pub fn extend(&mut self, more: Parts) {
        self.answers.extend(more.answers);
        self.blanks.extend(more.blanks);
    }
}

/// What a read asks of each partition.
pub trait Part {
    fn op(&self, partition: PartitionId) -> Operation;

    /// `None` if only the partition itself can answer.
    fn sought(&self, partition: PartitionId) -> Option<Sought>;
}

impl<O: Fn(PartitionId) -> Operation, S: Fn(PartitionId) -> Option<Sought>> Part for (O, S) {
    fn op(&self, partition: PartitionId) -> Operation {
        self.0(partition)
    }

    fn sought(&self, partition: PartitionId) -> Option<Sought> {
        self.1(partition)
    }
}

/// What became of the last read of each partition.
pub struct Records<'a> {
    span: &'a Span,
    /// `None` stands for the account.
    operator: Option<LedgerId>,
    fates: BTreeMap<PartitionId, Fate>,
    /// How many of the partitions that have something for it one read visits.
    pub visits_max: usize,
}

enum Fate {
    Answered,
    /// A member's base chain has answered, and hasn't told it of the account.
    Unused,
    /// It has something for the read, and so have enough others.
    Deferred,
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
            _ => Ok(Records { span, operator, fates: BTreeMap::new(), visits_max: usize::MAX }),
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

    pub fn has_deferred(&self) -> bool {
        self.fates.values().any(|fate| matches!(fate, Fate::Deferred))
    }

    /// Those that may have records which weren't read.
    pub fn missed(&self) -> impl Iterator<Item = (PartitionId, &Failure)> {
        self.fates.iter().filter_map(|(&id, fate)| Some((id, fate.failure()?)))
    }

    /// Fails unless the answers include all that the request cites.
    pub async fn read_all(&mut self, part: &impl Part, how: How) -> Answered<Parts> {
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
        let mut parts = self.read_each(self.partitions(), part, how).await?;
        let mut rest = self.partitions();
        rest.retain(|partition, _| matches!(self.fates.get(partition), None | Some(Fate::Unused)));
        parts.extend(self.read_each(rest, part, how).await?);
        for partition in cited {
            let unlisted = (!self.fates.contains_key(&partition)).then(|| self.fate_of_stranger(partition));
            if let Some(failure) = self.fates.get(&partition).or(unlisted.as_ref()).and_then(Fate::failure) {
                return Err(failure.clone());
            }
        }
        let failure = self.missed().next().filter(|_| parts.answers.is_empty() && parts.blanks.is_empty());
        failure.map_or(Ok(parts), |(_, failure)| Err(failure.clone()))
    }

    /// Reads some of them again. They have reached what the request cites, so none is indispensable any more.
    pub async fn read(
        &mut self,
        is_due: impl Fn(&Self, PartitionId) -> bool,
        part: &impl Part,
        how: How,
    ) -> Answered<Parts> {
        let mut due = self.partitions();
        due.retain(|&partition, _| is_due(self, partition));
        self.read_each(due, part, |_| how).await
    }

    async fn read_each(
        &mut self,
        partitions: BTreeMap<PartitionId, bool>,
        part: &impl Part,
        how: impl Fn(PartitionId) -> How,
    ) -> Answered<Parts> {
        let (span, mut asked, mut strange, mut parts) = (self.span, Vec::new(), Vec::new(), Parts::default());
        let mut unconfirmed = Vec::new();
        for (partition, has_charters) in partitions {
            if !(has_charters && span.network.knows(partition)) {
                self.fates.insert(partition, Fate::Missed(span.failure_in(partition, errors::lacks_addition().into())));
            } else if let Some(blank) = self.blank(partition, part) {
                match how(partition).0 {
                    Consistency::Local => parts.blanks.push((partition, blank)),
                    // One ledger's word would do for it, which a round for all doesn't tell.
                    _ if span.request.assurance == Some(Assurance::Overlap) => asked.push(partition),
                    _ => unconfirmed.push(partition),
                }
            } else if self.strangers(partition).is_empty() {
                asked.push(partition);
            } else {
                strange.push(partition);
            }
        }
        self.defer_surplus(&mut asked, part);
        let (this, began) = (&*self, Instant::now());
        let visit = |id, waited| {
            let ((consistency, wait_max), op) = (how(id), part.op(id));
            async move { (this.read_one(id, op, (consistency, wait_max.saturating_sub(waited))).await, id) }
        };
        let others = async {
            let (blanks, rest) = this.confirm(unconfirmed, part).await;
            (blanks, join_all(Vec::from_iter(rest.into_iter().map(|id| visit(id, began.elapsed())))).await)
        };
        let visits = Vec::from_iter(asked.into_iter().map(|id| visit(id, Duration::ZERO)));
        let (answers, (blanks, late_answers)) = join(join_all(visits), others).await;
        parts.blanks.extend(blanks);
        self.fates.append(&mut parts.blanks.iter().map(|&(partition, _)| (partition, Fate::Answered)).collect());
        for (answer, partition) in answers.into_iter().chain(late_answers) {
            let fate = match answer {
                Ok(answer) => {
                    parts.answers.push((partition, answer));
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

    fn blank(&self, partition: PartitionId, part: &impl Part) -> Option<Blank> {
        self.span
            .router
            .blank(partition, self.operator, part.sought(partition)?)
            .filter(|_| !self.is_doubted(partition))
    }

    /// Whether it must be visited, whatever its synopsis says.
    fn is_doubted(&self, partition: PartitionId) -> bool {
        self.span.cites(partition)
            || self.span.names_place_in(partition)
            || (!partition.is_opened() && self.span.shared().health.is_turned_away_from(partition))
    }

    /// It draws lots, so that none is starved. Those that may be in trouble stay, since the answer must name them.
    fn defer_surplus(&mut self, asked: &mut Vec<PartitionId>, part: &impl Part) {
        if asked.len() <= self.visits_max {
            return;
        }
        let may_wait = |&mut id: &mut PartitionId| {
            let has_backlog = |sought| self.span.router.has_backlog(id, self.operator, sought);
            id.is_opened() && !self.is_doubted(id) && part.sought(id).is_some_and(has_backlog)
        };
        let (mut surplus, lots) = (Vec::from_iter(asked.extract_if(.., may_wait)), RandomState::new());
        surplus.sort_by_cached_key(|id| lots.hash_one(id));
        asked.extend(surplus.drain(..self.visits_max.min(surplus.len())));
        self.fates.extend(surplus.into_iter().map(|id| (id, Fate::Deferred)));
    }

    /// Has one round confirm that the synopses of these are the latest. Returns their blanks, and those to visit after all.
    async fn confirm(
        &self,
        partitions: Vec<PartitionId>,
        part: &impl Part,
    ) -> (Vec<(PartitionId, Blank)>, Vec<PartitionId>) {
        let (mut blanks, mut rest, (done, is_done)) = (Vec::new(), Vec::new(), oneshot::channel());
        let Some(node) = self.span.shared().node().filter(|_| !partitions.is_empty()) else {
            return (blanks, partitions);
        };
        let round = node.confirm(partitions, move || _ = done.send(()));
        // A visit says why a partition is silent, and needs the other half of the time to find that out.
        let patience = PART_WAIT_MAX.min(self.span.deadline - Instant::now()) / 2;
        _ = tokio::time::timeout(patience, is_done).await;
        for (partition, height) in round.heights() {
            match self.blank(partition, part).filter(|blank| height.is_some_and(|height| height <= blank.height)) {
                Some(blank) => blanks.push((partition, blank)),
                None => rest.push(partition),
            }
        }
        (blanks, rest)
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
