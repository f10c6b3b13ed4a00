//! Freezing the whole state into a snapshot, and restoring it.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::Run;
use chimera_ops::codec::Var;
use chimera_types::{Frozen, Hash, Header, Height, REQUESTS_PER_SNAPSHOT, Rules, ValidatorSet};

use crate::channels::Transfer;
use crate::channels::heads::ChannelHead;
use crate::extracts::export::PublicState;
use crate::extracts::frozen::{Audience, FrozenState, Part, later, part, sections_later};
use crate::extracts::shares::digests_of;
use crate::inventory::Inventory;
use crate::policy::authority::Authority;
use crate::policy::retention::Sweep;
use crate::pools::change::Change;
use crate::state::book::{Book, BookSummary};
use crate::state::sections::{BOOK, SIDE};
use crate::state::side::{Side, Unsettled};
use crate::storage::{BlobReader, CHUNK_ITEMS, Digester, Tombstones};
use crate::views::restore::MIRROR_FORMAT;

/// Records leave memory only by a snapshot, and opened partitions are many. So once one has done this share of the work for
/// its next, time counts too, and brings it within so long.
const TIMED_FROM_SHARE: u64 = 16;
const TIMED_WITHIN_MS: u64 = 30_000;

/// Its encoding, and that of everything in it, is that of format 1.
#[derive(BorshSerialize, BorshDeserialize)]
struct SavedSide {
    settled: Height,
    /// Each unsettled block's height, and the units that it freed. A snapshot's block is committed, so these will
    /// never be voided, but they can't be moved until a later block says so.
    unsettled: Vec<(Height, Vec<(Var, Run)>)>,
    authority: Arc<Authority>,
    set: Arc<ValidatorSet>,
    /// From format 4 on it is empty.
    channels: Vec<(ChannelHead, Arc<VecDeque<Transfer>>)>,
    sweep: Sweep,
}

impl Inventory {
    /// Snapshots are further apart the more they cost, so that they take a bounded share of the work.
    fn work_between_snapshots(&self) -> u64 {
        self.config.snapshot_work.max(self.cost_of_snapshot())
    }

    fn cost_of_snapshot(&self) -> u64 {
        let pools: u64 = self.sides.iter().map(|side| u64::from(side.state.pools.len())).sum();
        let book = &self.book.state;
        let of_pools = if book.summary.rules.saves_rows_as_differences() { pools / 2 } else { 2 * pools };
        of_pools + (book.records.len() - book.summary.sweep.pruned) / 64
    }

    /// The work that each millisecond counts for, if any.
    fn work_of_time(&self) -> Option<u64> {
        let BookSummary { rules, work_since_snapshot, .. } = self.book.state.summary;
        let from = || (self.config.snapshot_work / TIMED_FROM_SHARE).max(self.cost_of_snapshot());
        let counts = self.partition.is_opened() && rules.snapshots_in_time() && work_since_snapshot > from();
        counts.then(|| self.work_between_snapshots().div_ceil(TIMED_WITHIN_MS))
    }

    /// When time alone will have brought the next snapshot.
    pub(crate) fn snapshot_due_ms(&self) -> Option<u64> {
        let (rate, summary) = (self.work_of_time()?, &self.book.state.summary);
        let left = self.work_between_snapshots().saturating_sub(summary.work_since_snapshot);
        Some(summary.time_ms.saturating_add(left.div_ceil(rate)))
    }

    /// Whether other replicas may differ on whether a snapshot is due.
    pub(crate) fn is_snapshot_in_doubt(&self) -> bool {
        let summary = &self.book.state.summary;
        let certain = summary.work_since_snapshot.saturating_sub(summary.doubtful_work);
        summary.doubtful_work > 0 && certain < self.work_between_snapshots()
    }

    /// Counts a joint block's work, and its share of a request, where [`CHUNK_ITEMS`] is a whole one. Returns whether a
    /// snapshot is due.
    pub(crate) fn count_toward_snapshot(&mut self, work: u64, request: u64) -> bool {
        let between = self.work_between_snapshots();
        let work = work + between.div_ceil(REQUESTS_PER_SNAPSHOT).saturating_mul(request) / CHUNK_ITEMS;
        let passed_ms = self.book.state.summary.time_ms.saturating_sub(self.book.start().summary.time_ms);
        let of_time = self.work_of_time().map_or(0, |rate| rate.saturating_mul(passed_ms));
        let done = &mut self.book.state.summary.work_since_snapshot;
        *done = done.saturating_add(work).saturating_add(of_time);
        *done >= between
    }

    fn digester(&self) -> Digester {
        let ledgers = self.network.ledgers_of(self.partition).to_vec();
        Arc::new(move |chunk, first| digests_of(chunk, first, &ledgers))
    }

    /// `extracts` is the root of the block's.
    pub(crate) fn freeze(&mut self, height: Height, extracts: Hash) -> Box<dyn Frozen> {
        (self.book.state.summary.work_since_snapshot, self.book.state.summary.doubtful_work) = (0, 0);
        self.sides.iter_mut().for_each(|side| side.state.summary.frozen_at = height);
        let (book, private) = (&self.book.state, |part| (Audience::Validators, part));
        let (records, chunks) = book.records.freeze_with(self.digester());
        let mut parts =
            vec![private(later(book.summary.rules.number())), (Audience::Public, self.public_state(extracts))];
        parts.extend([later(book.summary.clone()), later(book.summary.v2.clone())].map(private));
        match book.summary.rules.names_sections() {
            true => parts.push(private(sections_later(BOOK, &book.summary))),
            false => parts.extend(book.summary.unnamed_parts().map(private)),
        }
        parts.push(private(part(records)));
        self.sides.iter_mut().for_each(|side| side.state.freeze(&mut parts));
        Box::new(FrozenState { parts, assemble: Box::new(self.indexer(chunks)) })
    }

    pub(crate) fn thaw(&self, root: &Header, pieces: &mut dyn Iterator<Item = Bytes>) -> Result<Inventory, String> {
        let mut reader = BlobReader { pieces, workers: self.config.workers(), rules: Rules::LATEST };
        let format: u32 = reader.value()?;
        if format == MIRROR_FORMAT || self.mirror.is_some() {
            let fits = format == MIRROR_FORMAT;
            return if fits {
                self.thaw_mirror(root, &mut reader)
            } else {
                Err("the snapshot is a validator's".into())
            };
        }
        reader.rules = Rules::numbered(format).ok_or_else(|| {
            format!("the snapshot has format {format}, and this program reads up to {}", Rules::LATEST.number())
        })?;
        let (mut book, mut sides) = Inventory::empty_state(&self.network, self.partition, &self.config);
        let mut public: Option<PublicState> = reader.rules.has_extracts().then(|| reader.value()).transpose()?;
        book.summary = BookSummary::restore(&mut reader)?;
        let replacements = book.restore_records(&mut reader, Some(&self.digester()))?;
        book.restore_deadlines(public.as_mut().map(|public| std::mem::take(&mut public.deadlines)), replacements);
        sides.iter_mut().try_for_each(|side| side.restore(root, &book, &mut reader))?;
        public.iter().try_for_each(|public| public.load_sections(&mut book, &mut sides))?;
        // The indexes and the directory are read only when a follower asks.
        (0..2).take_while(|_| public.is_some()).try_for_each(|_| reader.blob().map(drop))?;
        let (network, config, place) = (self.network.clone(), self.config.clone(), (root.hash(), root.draft.height));
        let extracts = public.map(|public| public.extracts);
        let restored = Inventory::rooted(network, self.partition, config, place, (book, sides), extracts);
        let has_heads = restored.root_of_heads(0..restored.sides.len()) == restored.book.state.summary.heads;
        if reader.pieces.next().is_some() || !has_heads || !restored.is_rooted_at(root) {
            return Err("the snapshot is not that of this block".into());
        }
        Ok(restored)
    }
}

impl BookSummary {
    fn restore(reader: &mut BlobReader) -> Result<BookSummary, String> {
        let mut summary: BookSummary = reader.value()?;
        (summary.rules, summary.v2) = (reader.rules, reader.since(Rules::V2)?);
        match reader.rules.names_sections() {
            true => reader.sections(&BOOK, &mut summary)?,
            false => summary.v3 = reader.since(Rules::V3)?,
        }
        Ok(summary)
    }
}

impl Side {
    fn freeze(&mut self, parts: &mut Vec<(Audience, Part)>) {
        let summary = &self.summary;
        let freed = |block: &Unsettled| {
            let effects = self.pools.effects(block.effects.clone()).filter(|effect| effect.change == Change::Free);
            (block.height, effects.map(|effect| (Var(effect.pool.into()), effect.run)).collect())
        };
        let is_old = !summary.rules.has_tree_of_heads();
        let old_channels = summary.channels.values().take_while(|_| is_old);
        let saved = SavedSide {
            settled: summary.settled,
            unsettled: summary.unsettled.iter().map(freed).collect(),
            authority: summary.authority.clone(),
            set: summary.set.clone(),
            channels: old_channels.map(|channel| (channel.head, channel.outbox.clone())).collect(),
            sweep: summary.sweep.clone(),
        };
        parts.push((Audience::Public, Box::new(self.pools.freeze(summary.rules))));
        parts.push((Audience::Operator(self.ledger), part(self.keys.freeze())));
        let rest = [later(saved), later(summary.v2.clone())].into_iter().chain(match is_old {
            true => self.parts_of_old_channels(),
            false => vec![later(self.saved_channels())],
        });
        let rest = rest.chain([part(summary.tombstones.freeze())]);
        let rest = rest.chain(match summary.rules.names_sections() {
            true => vec![sections_later(SIDE, summary)],
            false => summary.unnamed_parts(),
        });
        parts.extend(rest.map(|part| (Audience::Validators, part)));
    }

    /// Fills a side that is still as the genesis made it.
    fn restore(&mut self, root: &Header, book: &Book, reader: &mut BlobReader) -> Result<(), String> {
        self.pools.restore(reader)?;
        self.keys.restore(reader, None, |_, _| {})?;
        let SavedSide { settled, unsettled, authority, set, channels, sweep } = reader.value()?;
        let summary = &mut self.summary;
        (summary.rules, summary.v2, summary.sweep) = (reader.rules, reader.since(Rules::V2)?, sweep);
        (summary.book, summary.settled, summary.authority, summary.set) = (root.hash(), settled, authority, set);
        (summary.frozen_at, self.restored_at) = (root.draft.height, root.draft.height);
        let first = unsettled.first().filter(|_| !reader.rules.counts_only_releases());
        let mut inferred = first.map(|(height, _)| self.infer_effects(book, *height)).unwrap_or_default();
        for (height, freed) in unsettled {
            let start = self.pools.mark();
            for (pool, run) in inferred.remove(&height).unwrap_or_default() {
                self.pools.note(pool, Change::Inferred, run);
            }
            for (pool, run) in freed {
                let pool = u32::try_from(pool.0).ok().filter(|&pool| pool < start.count);
                self.pools.note(pool.ok_or("the snapshot frees units of no pool")?, Change::Free, run);
            }
            self.summary.unsettled.push(Unsettled { height, effects: start.journal..self.pools.mark().journal });
        }
        match reader.rules.has_tree_of_heads() {
            true => self.restore_channels(reader.value()?, root.draft.height),
            false => self.restore_old_channels(channels, root.draft.height, reader)?,
        }
        if reader.rules.prunes_pools() {
            self.summary.tombstones = Tombstones::restore(reader, self.cold.as_ref())?;
        }
        match reader.rules.names_sections() {
            true => reader.sections(&SIDE, &mut self.summary),
            false => self.summary.restore_unnamed(reader),
        }
    }
}
