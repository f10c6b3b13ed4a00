//! One feed of all of a party's partitions. They have no common order, so its cursor has a position in each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use chimera_admission::{FOLLOWER_WORK, Permit};
use chimera_ops::limits::PAGE_DEFAULT;
use chimera_ops::{
    Assurance, Change, Consistency, CursorScope, ErrorCode, Feed, FeedCursor, FeedCursors, Movement, Operation,
    Outcome, Token,
};
use chimera_types::PartitionId;
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::TryRecvError;
use tokio::time::Instant;

use super::records::{How, Part, Parts, Records};
use super::span::{Answered, Failure, PART_WAIT_MAX, Span};
use crate::errors;
use crate::queries::PROBE_INTERVAL_MS;
use crate::router::Sought;
use crate::shared::Phase;
use crate::troubles::is_out_of_touch;

/// How often a follower asks the partitions again that gave no answer.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The blocks of this time, which are mostly others' business, cost a follower one look.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// A page visits so many partitions with changes, even if it is shorter, and takes the oldest.
const VISITS_MIN: usize = 32;
const AT_ONCE: How = (Consistency::Local, Duration::ZERO);

#[derive(Default)]
struct Page {
    cursors: FeedCursors,
    changes: BTreeMap<PartitionId, Vec<Change>>,
    change_count: usize,
    moves: Vec<Movement>,
    /// Of the partitions that those are from.
    tokens: BTreeMap<PartitionId, Token>,
    pruned_ms: Option<u64>,
    /// These have more than it has taken.
    unfinished: BTreeSet<PartitionId>,
}

pub async fn page(span: &Span, feed: &Feed, permit: &mut Permit) -> Answered {
    let scope = feed.scope_of_all(&span.network, span.shared().authority.account.as_deref());
    let starts = scope.position(feed.cursor.as_deref()).and(feed.starts())?;
    let (mut records, mut advances) = (Records::new(span)?, span.shared().advances.subscribe());
    let (limit, is_from_now) = (feed.limit.unwrap_or(PAGE_DEFAULT) as usize, starts.is_none());
    let mut page = Page { cursors: starts.unwrap_or_default(), ..Page::default() };

    let how = if feed.follow && !is_from_now { AT_ONCE } else { (span.consistency(), PART_WAIT_MAX) };
    let partitions = records.count();
    // Each gives a change at least, or else passes some refusals.
    records.visits_max = limit.max(VISITS_MIN);
    let witnesses = if feed.follow { witnesses(span, &records) } else { BTreeSet::new() };
    let first = |partition| match is_from_now {
        true => Operation::Feed(Feed { follow: false, limit: Some(1), ..feed.clone() }),
        false => page.part(feed, partition, limit / partitions.max(1), false),
    };
    let first = (first, |partition| {
        Some(Sought::ChangesFrom(if is_from_now { FeedCursor::NOW } else { page.position(partition) }))
    });
    let mut parts = records.read_all(&first, how).await?;
    let mut passed_over = BTreeSet::new();
    if is_from_now {
        passed_over.extend(records.missed().map(|(partition, _)| partition));
        parts.extend(last_known_ends(span, &mut records, &first).await?);
    }
    let mut probed: Option<Instant> = None;
    loop {
        page.take(parts, limit, span)?;
        let (room, is_late) = (limit.saturating_sub(page.len()), is_over(span));
        if room > 0 && !page.unfinished.is_empty() && !is_late {
            // With `overlap`, only a `latest` part vouches that no committed change comes after it.
            let how = if span.request.assurance == Some(Assurance::Overlap) { how } else { AT_ONCE };
            let part = (|partition| page.part(feed, partition, room / page.unfinished.len(), false), |_| None);
            parts = match records.read(&page.unfinished, &part, how).await {
                Err(failure) if failure.is(ErrorCode::Overloaded) => break,
                parts => parts?,
            };
            // One that has only run out of time still has more, and the next page tells whether it is silent.
            page.unfinished.retain(|&partition| !records.has_answered(partition));
            if !page.unfinished.is_empty() {
                page.take(parts, limit, span)?;
                break;
            }
        } else if feed.follow && !page.has_news() && (!is_late || probed.is_none()) {
            permit.shrink_to(FOLLOWER_WORK.max(partitions as u64));
            passed_over.clear();
            let mut advanced = await_advances(&mut advances, span).await;
            if is_over(span) || probed.is_none_or(|at| at.elapsed() > Duration::from_millis(PROBE_INTERVAL_MS)) {
                probed = Some(Instant::now());
                advanced.iter_mut().for_each(|advanced| advanced.extend(&witnesses));
            }
            let share = room / advanced.as_ref().map_or(partitions, BTreeSet::len).max(1);
            let has_advanced = |partition| advanced.as_ref().is_none_or(|some| some.contains(&partition));
            let mut due = records.unsettled();
            due.extend(advanced.clone().unwrap_or_else(|| records.partitions().collect()));
            // Many may come back at once, and those that have more are then asked again.
            let share = |partition| if has_advanced(partition) { share } else { 1 };
            let part = |partition| page.part(feed, partition, share(partition), witnesses.contains(&partition));
            let sought = |id| match witnesses.contains(&id) {
                true if is_out_of_touch(span.shared(), id) => None,
                true => Some(Sought::NewsFrom(page.position(id), Instant::now().into_std())),
                false => Some(Sought::ChangesFrom(page.position(id))),
            };
            parts = records.read(&due, &(part, sought), AT_ONCE).await?;
        } else {
            break;
        }
    }
    passed_over.extend(records.missed().map(|(id, _)| id).filter(|id| !page.unfinished.contains(id)));
    if feed.follow {
        if !page.has_news() && !witnesses.iter().any(|&witness| records.has_answered(witness)) {
            return Err(errors::behind().into());
        }
        let silent = BTreeSet::from_iter(witnesses.intersection(&passed_over).copied());
        let is_cut_off = |&id: &_| records.has_answered(id) && bases(span, id).all(|base| silent.contains(&base));
        if !silent.is_empty() {
            passed_over.extend(records.partitions().filter(is_cut_off));
        }
    }
    let is_awaited = |&partition: &PartitionId| !records.is_settled(partition);
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let more = !page.unfinished.is_empty() || records.has_deferred();
    page.cursors.date(now_ms, !more && !passed_over.iter().any(is_awaited));
    Ok(Outcome {
        changes: Some(merge(page.changes.into_values(), |change| change.time_ms)),
        moves: feed.ledger.as_ref().map(|_| page.moves),
        next: Some(scope.cursor(page.cursors)),
        more: Some(more),
        pruned_ms: page.pruned_ms,
        ..span.outcome(page.tokens.values(), passed_over)
    })
}

fn bases(span: &Span, partition: PartitionId) -> impl Iterator<Item = PartitionId> {
    span.network.ledgers_of(partition).to_vec().into_iter().map(|ledger| span.network.base_chain(ledger))
}

/// The partitions whose parts are followed, and so fail once no quorum answers. A base chain speaks for its ledger's other
/// partitions, which can then rest.
fn witnesses(span: &Span, records: &Records) -> BTreeSet<PartitionId> {
    let runs = |partition| span.shared().runs(partition);
    let is_witness = |&own: &PartitionId| runs(own) && bases(span, own).all(|base| base == own || !runs(base));
    records.partitions().take_while(|partition| !partition.is_opened()).filter(is_witness).collect()
}

/// Where a partition's quorums are silent, `now` is the end of this node's copy, which skips no later change. One that the
/// node doesn't run gets no position.
async fn last_known_ends(span: &Span, records: &mut Records<'_>, part: &impl Part) -> Answered<Parts> {
    let due = records.unsettled();
    let parts = records.read(&due, part, AT_ONCE).await?;
    let lacking = records.missed().find(|&(id, _)| span.shared().runs(id) && !records.is_settled(id));
    lacking.map_or(Ok(parts), |(_, failure)| Err(failure.clone()))
}

/// In order of time, as far as that keeps each partition's own order. After a recovery a partition's times may fall.
fn merge<T>(partitions: impl Iterator<Item = Vec<T>>, time_ms: impl Fn(&T) -> Option<u64>) -> Vec<T> {
    let mut all = Vec::new();
    for changes in partitions {
        let mut latest_ms = None;
        for change in changes {
            latest_ms = latest_ms.max(time_ms(&change));
            all.push((latest_ms, change));
        }
    }
    all.sort_by_key(|&(latest_ms, _)| latest_ms);
    all.into_iter().map(|(_, change)| change).collect()
}

/// Only the next request can read the partitions by which the network has grown.
fn is_over(span: &Span) -> bool {
    Instant::now() >= span.deadline
        || span.shared().drain.has_reached(Phase::Closing)
        || !Arc::ptr_eq(&span.network, &span.shared().network())
}

/// The partitions that have advanced, which may be none. `None` stands for all.
async fn await_advances(advances: &mut Receiver<PartitionId>, span: &Span) -> Option<BTreeSet<PartitionId>> {
    tokio::time::sleep(LOOK_INTERVAL).await;
    let mut advanced = BTreeSet::new();
    let mut next =
        match tokio::time::timeout_at(span.deadline.min(Instant::now() + RETRY_INTERVAL), advances.recv()).await {
            Ok(received) => received.map_err(|_| TryRecvError::Closed),
            Err(_) => Err(TryRecvError::Empty),
        };
    while let Ok(partition) = next {
        advanced.insert(partition);
        next = advances.try_recv();
    }
    (next == Err(TryRecvError::Empty)).then_some(advanced)
}

impl Page {
    fn len(&self) -> usize {
        self.change_count.max(self.moves.iter().map(|movement| movement.moved.len()).sum())
    }

    /// After a gap from pruning, only this page can tell of it.
    fn has_news(&self) -> bool {
        !(self.change_count == 0 && self.moves.is_empty()) || self.pruned_ms.is_some()
    }

    fn position(&self, partition: PartitionId) -> FeedCursor {
        self.cursors.positions.get(&partition).copied().unwrap_or(FeedCursor::START)
    }

    fn part(&self, feed: &Feed, partition: PartitionId, share: usize, follow: bool) -> Operation {
        let (cursor, limit) =
            (self.cursors.positions.get(&partition).map(ToString::to_string), Some(share.max(1) as u32));
        Operation::Feed(Feed { ledger: feed.ledger.clone(), cursor, limit, follow, ..Feed::default() })
    }

    /// Takes the partitions' new pages while it has room, the oldest first, so that a busy partition starves no other.
    fn take(&mut self, Parts { answers: mut parts, blanks }: Parts, limit: usize, span: &Span) -> Answered<()> {
        self.cursors.positions.extend(blanks.into_iter().map(|(partition, blank)| (partition, blank.feed_end)));
        parts.sort_by_cached_key(|(_, part)| part.changes.iter().flatten().next().map(|change| change.time_ms));
        for (partition, Outcome { changes, moves, next, more, pruned_ms, token, .. }) in parts {
            let (changes, moves) = (changes.unwrap_or_default(), moves.unwrap_or_default());
            let is_empty = changes.is_empty() && moves.is_empty();
            let fits = is_empty || (self.len() < limit && self.change_count + changes.len() <= limit);
            self.unfinished.extend((!fits || more == Some(true)).then_some(partition));
            let Some((_, position)) = next.as_deref().and_then(CursorScope::split).filter(|_| fits) else { continue };
            if pruned_ms.is_some_and(|pruned_ms| self.cursors.is_overtaken(partition, pruned_ms)) {
                let failure = Outcome { pruned_ms, ..Outcome::error(None, errors::pruned_cursor()) };
                return Err(span.failure_in(partition, Failure(failure.into())));
            }
            self.cursors.positions.insert(partition, position.parse()?);
            self.pruned_ms = self.pruned_ms.max(pruned_ms);
            self.tokens.extend(token.filter(|_| !is_empty).map(|token| (partition, token)));
            let name = || Some(span.name(partition));
            self.change_count += changes.len();
            for change in changes {
                self.changes.entry(partition).or_default().push(Change { partition: name(), ..change });
            }
            self.moves.extend(moves.into_iter().map(|movement| Movement { partition: name(), ..movement }));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_page_keeps_the_order_of_a_partition_whose_times_fall() {
        let partitions = [vec![10, 90, 30], vec![20, 40, 100]];
        assert_eq!(super::merge(partitions.into_iter(), |&time_ms| Some(time_ms)), [10, 20, 40, 90, 30, 100]);
    }
}
