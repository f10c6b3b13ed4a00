//! Reads one party's records in every partition that may have some.
//!
//! Each partition that is listed, or that a base chain or the request names, is accounted for. It has answered, or can have
//! no records of the party, or is *missed* for a reason. No read may take a missed one for an empty one.
//!
//! Most have nothing for a read, and the index answers for them. For a `latest` one, a single round confirms all those.

use std::collections::BTreeSet;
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
use crate::router::{Blank, Finding, Sought};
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
    /// The party's partitions in order, by what the base chains had told this node at that version of its sides.
    list: Vec<Entry>,
    version: Option<u64>,
    /// How many of the partitions that have something for it one read visits.
    pub visits_max: usize,
}

struct Entry {
    partition: PartitionId,
    has_charters: bool,
    fate: Fate,
}

enum Fate {
    Unread,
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

    fn is_settled(&self) -> bool {
        matches!(self, Fate::Answered) || self.failure().is_some_and(|failure| failure.is(ErrorCode::Unauthorized))
    }
}

impl<'a> Records<'a> {
    pub fn new(span: &'a Span) -> Result<Records<'a>, OpError> {
        let mut records = Records::unlisted(span)?;
        records.relist();
        Ok(records)
    }

    /// About how many partitions a read is of.
    pub fn count_for(span: &'a Span) -> Result<usize, OpError> {
        let records = Records::unlisted(span)?;
        Ok(records.listed().count() + span.shared().sides.count_of_party(records.operator) + span.lacking.len())
    }

    fn unlisted(span: &'a Span) -> Result<Records<'a>, OpError> {
        let operator =
            span.request.op.operator_role().map(|name| ledger_named(&span.network, "ledger", name)).transpose()?;
        match operator.map(|ledger| span.network.base_chain(ledger)) {
            Some(base) if !span.shared().runs(base) => Err(span.router.not_ready(base)),
            None if !span.shared().authority.is_gateway() => Err(OpError::invalid(
                "partition",
                "is needed at a validator, which has only its own ledgers' partitions",
            )),
            _ => Ok(Records { span, operator, list: Vec::new(), version: None, visits_max: usize::MAX }),
        }
    }

    /// Takes in the partitions that the base chains have named since.
    fn relist(&mut self) {
        let (span, version) = (self.span, Some(self.span.shared().sides.version()));
        if std::mem::replace(&mut self.version, version) == version {
            return;
        }
        let mut all = Vec::from_iter(self.listed().map(|listed| (listed, true)));
        all.extend(span.shared().sides.of_party(self.operator));
        all.extend(span.lacking.iter().filter(|&&one| self.concerns(one)).map(|&one| (one, false)));
        let unread = |(partition, has_charters)| Entry { partition, has_charters, fate: Fate::Unread };
        self.list.extend(all.into_iter().map(unread));
        self.list.sort_by_key(|entry| entry.partition);
        self.list.dedup_by(|later, first| {
            let is_same = later.partition == first.partition;
            first.has_charters = if is_same { later.has_charters } else { first.has_charters };
            is_same
        });
    }

    fn listed(&self) -> impl Iterator<Item = PartitionId> {
        self.span.network.partitions().filter(|&listed| self.concerns(listed))
    }

    pub fn count(&self) -> usize {
        self.list.len()
    }

    /// In order, so the listed ones come first.
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.list.iter().map(|entry| entry.partition)
    }

    fn place(&self, partition: PartitionId) -> Option<usize> {
        self.list.binary_search_by_key(&partition, |entry| entry.partition).ok()
    }

    fn places(&self, is_due: impl Fn(&Fate) -> bool) -> Vec<usize> {
        (0..self.list.len()).filter(|&at| is_due(&self.list[at].fate)).collect()
    }

    fn fate(&self, partition: PartitionId) -> &Fate {
        self.place(partition).map_or(&Fate::Unread, |at| &self.list[at].fate)
    }

    fn concerns(&self, partition: PartitionId) -> bool {
        self.operator.is_none_or(|ledger| crate::queries::may_be_of(ledger, partition, &self.span.network))
    }

    pub fn has_answered(&self, partition: PartitionId) -> bool {
        matches!(self.fate(partition), Fate::Answered)
    }

    /// Whether another read would tell no more until it has advanced.
    pub fn is_settled(&self, partition: PartitionId) -> bool {
        self.fate(partition).is_settled()
    }

    pub fn has_deferred(&self) -> bool {
        self.list.iter().any(|entry| matches!(entry.fate, Fate::Deferred))
    }

    /// Those that may have records which weren't read.
    pub fn missed(&self) -> impl Iterator<Item = (PartitionId, &Failure)> {
        self.list.iter().filter_map(|entry| Some((entry.partition, entry.fate.failure()?)))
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
        let mut parts = self.read_each(self.places(|_| true), part, how).await?;
        self.relist();
        let rest = self.places(|fate| matches!(fate, Fate::Unread | Fate::Unused));
        parts.extend(self.read_each(rest, part, how).await?);
        for partition in cited {
            let unlisted = matches!(self.fate(partition), Fate::Unread).then(|| self.fate_of_stranger(partition));
            if let Some(failure) = unlisted.as_ref().unwrap_or(self.fate(partition)).failure() {
                return Err(failure.clone());
            }
        }
        let failure = self.missed().next().filter(|_| parts.answers.is_empty() && parts.blanks.is_empty());
        failure.map_or(Ok(parts), |(_, failure)| Err(failure.clone()))
    }

    /// Reads these again. They have reached what the request cites, so none is indispensable any more.
    pub async fn read(&mut self, due: &BTreeSet<PartitionId>, part: &impl Part, how: How) -> Answered<Parts> {
        let due = due.iter().filter_map(|&partition| self.place(partition)).collect();
        self.read_each(due, part, |_| how).await
    }

    /// Those that another read may tell more of although they haven't advanced, with any that are new.
    pub fn unsettled(&mut self) -> BTreeSet<PartitionId> {
        self.relist();
        self.list.iter().filter(|entry| !entry.fate.is_settled()).map(|entry| entry.partition).collect()
    }

    /// Reads the partitions at these places of the list.
    async fn read_each(
        &mut self,
        due: Vec<usize>,
        part: &impl Part,
        how: impl Fn(PartitionId) -> How,
    ) -> Answered<Parts> {
        let (span, mut parts) = (self.span, Parts::default());
        let [mut asked, mut strange, mut behindhand, mut unconfirmed] = [const { Vec::new() }; _];
        for (finding, at) in self.consult(&due, part).into_iter().zip(due) {
            let Entry { partition, has_charters, .. } = self.list[at];
            match finding {
                _ if !(has_charters && span.network.knows(partition)) => {
                    self.list[at].fate = Fate::Missed(span.failure_in(partition, errors::lacks_addition().into()));
                }
                Finding::Blank(blank) if how(partition).0 == Consistency::Local => {
                    self.take_blank(at, blank, &mut parts)
                }
                // One ledger's word would do for it, which a round for all doesn't tell.
                Finding::Blank(_) if span.request.assurance == Some(Assurance::Overlap) => asked.push(at),
                Finding::Blank(_) => unconfirmed.push(at),
                _ if !self.strangers(partition).is_empty() => strange.push(at),
                Finding::Backlog if partition.is_opened() => behindhand.push(at),
                _ => asked.push(at),
            }
        }
        asked.extend(self.defer_surplus(behindhand));
        let (this, began) = (&*self, Instant::now());
        let visit = |at: usize, waited| {
            let id = this.list[at].partition;
            let ((consistency, wait_max), op) = (how(id), part.op(id));
            async move { (this.read_one(id, op, (consistency, wait_max.saturating_sub(waited))).await, at) }
        };
        let others = async {
            let (blanks, rest) = this.confirm(unconfirmed, part).await;
            (blanks, join_all(Vec::from_iter(rest.into_iter().map(|at| visit(at, began.elapsed())))).await)
        };
        let visits = Vec::from_iter(asked.into_iter().map(|at| visit(at, Duration::ZERO)));
        let (answers, (blanks, late_answers)) = join(join_all(visits), others).await;
        blanks.into_iter().for_each(|(at, blank)| self.take_blank(at, blank, &mut parts));
        for (answer, at) in answers.into_iter().chain(late_answers) {
            self.list[at].fate = match answer {
                Ok(answer) => {
                    parts.answers.push((self.list[at].partition, answer));
                    Fate::Answered
                }
                Err(failure) if ends_all(&failure) => return Err(failure),
                Err(failure) => Fate::Missed(failure),
            };
        }
        for at in strange {
            let partition = self.list[at].partition;
            // One that has been told of the account meanwhile is read next.
            let is_known = self.strangers(partition).is_empty();
            self.list[at].fate = if is_known { Fate::Unread } else { self.fate_of_stranger(partition) };
        }
        Ok(parts)
    }

    fn consult(&self, places: &[usize], part: &impl Part) -> Vec<Finding> {
        let question = |id| (id, part.sought(id).filter(|_| !self.is_doubted(id)));
        let questions = Vec::from_iter(places.iter().map(|&at| question(self.list[at].partition)));
        self.span.router.index.consult(self.operator, &questions)
    }

    fn take_blank(&mut self, at: usize, blank: Blank, parts: &mut Parts) {
        self.list[at].fate = Fate::Answered;
        parts.blanks.push((self.list[at].partition, blank));
    }

    /// Whether it must be visited, whatever its synopsis says.
    fn is_doubted(&self, partition: PartitionId) -> bool {
        self.span.cites(partition)
            || self.span.names_place_in(partition)
            || (!partition.is_opened() && self.span.shared().health.is_turned_away_from(partition))
    }

    /// Returns those to visit now. It draws lots, so that none is starved.
    fn defer_surplus(&mut self, mut behindhand: Vec<usize>) -> Vec<usize> {
        if behindhand.len() > self.visits_max {
            let lots = RandomState::new();
            behindhand.sort_by_cached_key(|at| lots.hash_one(at));
            behindhand.drain(self.visits_max..).for_each(|at| self.list[at].fate = Fate::Deferred);
        }
        behindhand
    }

    /// Has one round confirm that the synopses of these are the latest. Returns their blanks, and those to visit after all.
    async fn confirm(&self, places: Vec<usize>, part: &impl Part) -> (Vec<(usize, Blank)>, Vec<usize>) {
        let (mut blanks, mut rest, (done, is_done)) = (Vec::new(), Vec::new(), oneshot::channel());
        let Some(node) = self.span.shared().node().filter(|_| !places.is_empty()) else {
            return (blanks, places);
        };
        let partitions = places.iter().map(|&at| self.list[at].partition).collect();
        let round = node.confirm(partitions, move || _ = done.send(()));
        // A visit says why a partition is silent, and needs the other half of the time to find that out.
        let patience = PART_WAIT_MAX.min(self.span.deadline - Instant::now()) / 2;
        _ = tokio::time::timeout(patience, is_done).await;
        for (((_, height), finding), at) in round.heights().into_iter().zip(self.consult(&places, part)).zip(places) {
            match finding {
                Finding::Blank(blank) if height.is_some_and(|height| height <= blank.height) => {
                    blanks.push((at, blank))
                }
                _ => rest.push(at),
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
        let failure = bases.iter().find_map(|&base| self.fate(base).failure()).cloned();
        Fate::Missed(self.span.failure_in(partition, failure.unwrap_or_else(|| errors::behind().into())))
    }
}

/// Whether a part's trouble is the whole request's.
fn ends_all(failure: &Failure) -> bool {
    failure.is(ErrorCode::CursorPruned) || failure.0.error == Some(errors::unread_answers())
}
