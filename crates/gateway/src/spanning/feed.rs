//! One feed of all of a party's partitions. They have no common order, so its cursor has a position in each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_admission::{FOLLOWER_WORK, Permit};
use chimera_ops::limits::PAGE_DEFAULT;
use chimera_ops::{Change, Consistency, CursorScope, Feed, FeedCursors, Movement, Operation, Outcome, Token};
use chimera_types::PartitionId;
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::TryRecvError;
use tokio::time::Instant;

use super::records::Records;
use super::span::{Answered, PART_WAIT_MAX, Span};
use crate::errors;
use crate::shared::Phase;
use crate::troubles::is_out_of_touch;

/// How often a follower asks the partitions again that gave no answer.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The blocks of this time, which are mostly others' business, cost a follower one look.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
const AT_ONCE: (Consistency, Duration) = (Consistency::Local, Duration::ZERO);

#[derive(Default)]
struct Page {
    cursors: FeedCursors,
    changes: Vec<Change>,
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
    let share = limit / records.partitions().len().max(1);
    let first = |partition| match is_from_now {
        true => Operation::Feed(Feed { follow: false, limit: Some(1), ..feed.clone() }),
        false => page.part(feed, partition, share),
    };
    records.read_all(first, how).await?;
    if let Some(failure) = records.silent.values().next().filter(|_| is_from_now) {
        return Err(failure.clone());
    }
    loop {
        page.take(&mut records, limit, span)?;
        let (room, is_late) = (limit.saturating_sub(page.len()), is_over(span));
        let due = if room > 0 && !page.unfinished.is_empty() && !is_late {
            page.unfinished.clone()
        } else if feed.follow && !page.has_news() && !is_late {
            permit.shrink_to(FOLLOWER_WORK);
            await_advances(&mut advances, &records, span).await
        } else {
            break;
        };
        let share = room / due.len().max(1);
        page.unfinished.clear();
        records.read(due, |partition| page.part(feed, partition, share), AT_ONCE).await?;
    }
    let mut bases = records.answers.keys().filter(|&&partition| span.network.ledgers_of(partition).len() == 1);
    if feed.follow && !page.has_news() && bases.all(|&base| is_out_of_touch(span.shared(), base)) {
        return Err(errors::behind().into());
    }
    // Most listed partitions that are closed have never admitted the party, but an opened one has.
    let former = records.closed.into_keys().filter(|partition| partition.is_opened());
    page.changes.sort_by_key(|change| change.time_ms);
    Ok(Outcome {
        changes: Some(page.changes),
        moves: feed.ledger.as_ref().map(|_| page.moves),
        next: Some(scope.cursor(page.cursors)),
        more: Some(!page.unfinished.is_empty()),
        pruned_ms: page.pruned_ms,
        ..span.outcome(page.tokens.values(), records.silent.into_keys().chain(former))
    })
}

fn is_over(span: &Span) -> bool {
    Instant::now() >= span.deadline || span.shared().drain.has_reached(Phase::Closing)
}

/// The partitions that are worth another look. There may be none.
async fn await_advances(
    advances: &mut Receiver<PartitionId>,
    records: &Records<'_>,
    span: &Span,
) -> BTreeSet<PartitionId> {
    tokio::time::sleep(LOOK_INTERVAL).await;
    let mut due = BTreeSet::new();
    let mut next =
        match tokio::time::timeout_at(span.deadline.min(Instant::now() + RETRY_INTERVAL), advances.recv()).await {
            Ok(received) => received.map_err(|_| TryRecvError::Closed),
            Err(_) => Err(TryRecvError::Empty),
        };
    while let Ok(partition) = next {
        due.insert(partition);
        next = advances.try_recv();
    }
    let has_missed_some = next != Err(TryRecvError::Empty);
    let is_due = |partition: &_| has_missed_some || due.contains(partition) || !records.has_heard(*partition);
    records.partitions().into_iter().filter(is_due).collect()
}

impl Page {
    fn len(&self) -> usize {
        self.changes.len().max(self.moves.iter().map(|movement| movement.moved.len()).sum())
    }

    /// After a gap from pruning, only this page can tell of it.
    fn has_news(&self) -> bool {
        !(self.changes.is_empty() && self.moves.is_empty()) || self.pruned_ms.is_some()
    }

    fn part(&self, feed: &Feed, partition: PartitionId, share: usize) -> Operation {
        let (cursor, limit) = (self.cursors.0.get(&partition).map(ToString::to_string), Some(share.max(1) as u32));
        Operation::Feed(Feed { ledger: feed.ledger.clone(), cursor, limit, ..Feed::default() })
    }

    /// Takes the partitions' new pages while it has room, the oldest first, so that a busy partition starves no other.
    fn take(&mut self, records: &mut Records, limit: usize, span: &Span) -> Answered<()> {
        let new = records.answers.iter_mut().filter(|(_, part)| part.next.is_some());
        let mut parts = Vec::from_iter(new.map(|(&partition, part)| (partition, std::mem::take(part))));
        parts.sort_by_cached_key(|(_, part)| part.changes.iter().flatten().next().map(|change| change.time_ms));
        for (partition, Outcome { changes, moves, next, more, pruned_ms, token, .. }) in parts {
            let (changes, moves) = (changes.unwrap_or_default(), moves.unwrap_or_default());
            let is_empty = changes.is_empty() && moves.is_empty();
            let fits = is_empty || (self.len() < limit && self.changes.len() + changes.len() <= limit);
            self.unfinished.extend((!fits || more == Some(true)).then_some(partition));
            let Some((_, position)) = next.as_deref().and_then(CursorScope::split).filter(|_| fits) else { continue };
            self.cursors.0.insert(partition, position.parse()?);
            self.pruned_ms = self.pruned_ms.max(pruned_ms);
            self.tokens.extend(token.filter(|_| !is_empty).map(|token| (partition, token)));
            let name = || Some(span.name(partition));
            self.changes.extend(changes.into_iter().map(|change| Change { partition: name(), ..change }));
            self.moves.extend(moves.into_iter().map(|movement| Movement { partition: name(), ..movement }));
        }
        Ok(())
    }
}
