//! A partition's handovers on disk, one file for each: `LEDGER/THOUSANDS/EPOCH`, with a checksum and a [`Step`].
//!
//! A validator keeps those of the ledgers that it serves for ever. Of any other ledger a process keeps the newest up to a
//! limit in bytes, and those that the blocks since its snapshot may need, so no partner can fill its disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use chimera_store::StoreError;
use chimera_types::{Epoch, HandoverStore, Hash, LedgerId, SetId, Sets, Step, encode};
use parking_lot::Mutex;

use crate::files::{self, Existing, PRIVATE, Stored};
use crate::shutdown::Shutdown;

/// About a year of hourly changes among a hundred validators.
pub(crate) const FOREIGN_BYTES_MAX: u64 = 256 << 20;
/// A snapshot is due every eighty handovers, and a partner that is solo can't fit many more into its quota.
const ANCHORED_MAX: Epoch = 1_024;
const FILES_PER_FOLDER: Epoch = 1_000;
const BLOCK_BYTES: u64 = 4 << 10;
/// Holds steps that are verified forward, until they are known to lead to the adopted line.
const STAGING: &str = "staging";

pub(crate) struct DiskHandovers {
    path: PathBuf,
    served: BTreeSet<LedgerId>,
    foreign_bytes_max: u64,
    has_snapshots: bool,
    shutdown: Arc<Shutdown>,
    ledgers: Mutex<BTreeMap<LedgerId, LedgerArchive>>,
}

/// What is there of one ledger.
#[derive(Default)]
struct LedgerArchive {
    /// Ascending and apart.
    held: Vec<Range<Epoch>>,
    /// Counted only for a ledger that isn't served.
    bytes: u64,
    /// The epoch of the replica's snapshot, once that is known.
    anchor: Option<Epoch>,
}

impl LedgerArchive {
    fn holds(&self, epoch: Epoch) -> bool {
        self.first_from(epoch) == Some(epoch)
    }

    fn first_from(&self, epoch: Epoch) -> Option<Epoch> {
        self.held.get(self.held.partition_point(|run| run.end <= epoch)).map(|run| run.start.max(epoch))
    }

    fn set(&mut self, epoch: Epoch, held: bool) {
        let parts = self.held.iter().flat_map(|run| [run.start..run.end.min(epoch), run.start.max(epoch + 1)..run.end]);
        self.held = parts.chain(held.then(|| epoch..epoch + 1)).filter(|run| !run.is_empty()).collect();
        self.held.sort_by_key(|run| run.start);
        self.held.dedup_by(|next, run| (run.end == next.start).then(|| run.end = next.end).is_some());
    }

    /// The oldest step that can go, which is never the newest.
    fn spare(&self) -> Option<Epoch> {
        let (anchor, first) = (self.anchor?, self.first_from(0)?);
        let spare = if first < anchor { first } else { self.first_from(anchor.saturating_add(ANCHORED_MAX))? };
        (spare + 1 < self.held.last()?.end).then_some(spare)
    }
}

impl std::fmt::Debug for DiskHandovers {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.path.fmt(formatter)
    }
}

/// The entries of a folder whose names are numbers, in order.
fn numbered<T: std::str::FromStr + Ord>(folder: &Path) -> Result<Vec<(T, PathBuf)>> {
    let entries =
        if files::exists(folder)? { std::fs::read_dir(folder)?.collect::<Result<_, _>>()? } else { Vec::new() };
    let number = |entry: std::fs::DirEntry| Some((entry.file_name().to_str()?.parse().ok()?, entry.path()));
    let mut found: Vec<_> = entries.into_iter().filter_map(number).collect();
    found.sort();
    Ok(found)
}

pub(crate) fn file_of(root: &Path, id: SetId) -> PathBuf {
    root.join(format!("{}/{}/{}", id.ledger, id.epoch / FILES_PER_FOLDER, id.epoch))
}

fn room_of(file: &Path) -> u64 {
    file.metadata().map_or(0, |metadata| metadata.len().next_multiple_of(BLOCK_BYTES))
}

fn write(file: &Path, step: &Step) -> Result<()> {
    let bytes = encode(step);
    chimera_store::create_durably(file.parent().context("it has a folder")?)?;
    files::write_file(file, &[&Hash::of_bulk(&bytes).0[..], &bytes].concat(), PRIVATE, Existing::Replace)
}

impl DiskHandovers {
    pub fn open(
        path: PathBuf,
        served: BTreeSet<LedgerId>,
        foreign_bytes_max: u64,
        shutdown: Arc<Shutdown>,
    ) -> Result<Self> {
        let mut ledgers = BTreeMap::<LedgerId, LedgerArchive>::new();
        for (ledger, folder) in numbered(&path)? {
            let kept = ledgers.entry(ledger).or_default();
            for (_, folder) in numbered::<Epoch>(&folder)? {
                for (epoch, file) in numbered(&folder)?.into_iter().filter(|(epoch, _)| *epoch < Epoch::MAX) {
                    kept.set(epoch, true);
                    kept.bytes += if served.contains(&ledger) { 0 } else { room_of(&file) };
                }
            }
        }
        Ok(DiskHandovers { path, served, foreign_bytes_max, has_snapshots: true, shutdown, ledgers: ledgers.into() })
    }

    /// For handovers that no replica's blocks need, so that the oldest always go first.
    pub fn without_snapshots(self) -> Self {
        DiskHandovers { has_snapshots: false, ..self }
    }

    /// Each ledger's newest step that isn't damaged.
    pub fn newest(&self) -> Result<Vec<Step>> {
        let last = |ledger| Some(SetId { ledger, epoch: self.ledgers.lock().get(&ledger)?.held.last()?.end - 1 });
        // One that fails to load isn't held any more.
        let newest = |ledger| std::iter::from_fn(|| last(ledger)).find_map(|id| self.load(id).transpose());
        let ledgers = Vec::from_iter(self.ledgers.lock().keys().copied());
        ledgers.into_iter().filter_map(newest).collect()
    }

    /// Notes the sets of the replica's snapshot. Nothing is dropped before the first call.
    pub fn anchor_at(&self, ids: &[SetId]) {
        ids.iter().for_each(|id| self.ledgers.lock().entry(id.ledger).or_default().anchor = Some(id.epoch));
    }

    pub fn anchor(&self, ledger: LedgerId) -> Option<SetId> {
        Some(SetId { ledger, epoch: self.ledgers.lock().get(&ledger)?.anchor? })
    }

    /// The epochs of a ledger that must be here, given what the replica has adopted.
    pub fn wanted(&self, sets: &Sets, ledger: LedgerId) -> Range<Epoch> {
        let (first, end) = (sets.first(ledger).id.next().epoch, sets.latest(ledger).id.next().epoch);
        match self.anchor(ledger) {
            _ if self.served.contains(&ledger) => first..end,
            Some(SetId { epoch, .. }) if epoch >= first => epoch..end.min(epoch.saturating_add(ANCHORED_MAX)),
            _ => end..end,
        }
    }

    /// How many of those are missing.
    pub fn missing(&self, sets: &Sets) -> u64 {
        sets.ledgers().iter().map(|&ledger| self.missing_of(sets, ledger)).sum()
    }

    pub fn missing_of(&self, sets: &Sets, ledger: LedgerId) -> u64 {
        let (wanted, ledgers) = (self.wanted(sets, ledger), self.ledgers.lock());
        let runs = ledgers.get(&ledger).into_iter().flat_map(|kept| &kept.held);
        let held = runs.map(|run| (run.start.max(wanted.start)..run.end.min(wanted.end)).len());
        (wanted.len() - held.sum::<usize>()) as u64
    }

    /// Reads the first step after `id`, so that damage to it shows, and returns where to go on.
    pub fn scrub_after(&self, id: SetId) -> SetId {
        let ledgers = self.ledgers.lock();
        let next = ledgers.range(id.ledger..).find_map(|(&ledger, kept)| {
            Some(SetId { ledger, epoch: kept.first_from(if ledger == id.ledger { id.next().epoch } else { 0 })? })
        });
        drop(ledgers);
        next.inspect(|&next| drop(self.get(next))).unwrap_or(SetId { ledger: 0, epoch: 0 })
    }

    pub fn stage(&self, step: &Step) -> Result<()> {
        write(&file_of(&self.path.join(STAGING), step.id()), step)
    }

    /// Puts the staged steps of these epochs.
    pub fn promote(&self, ledger: LedgerId, epochs: Range<Epoch>) -> Result<()> {
        for id in epochs.rev().map(|epoch| SetId { ledger, epoch }) {
            read_in(&self.path.join(STAGING), id)?.inspect(|step| self.put(step));
        }
        Ok(())
    }

    pub fn clear_staging(&self) -> Result<()> {
        let staging = self.path.join(STAGING);
        Ok(staging.exists().then(|| std::fs::remove_dir_all(staging)).transpose().map(drop)?)
    }

    /// A step that is damaged counts as missing from then on.
    fn load(&self, id: SetId) -> Result<Option<Step>> {
        if !self.ledgers.lock().get(&id.ledger).is_some_and(|kept| kept.holds(id.epoch)) {
            return Ok(None);
        }
        let step = read_in(&self.path, id)?;
        if step.is_none()
            && let Some(kept) = self.ledgers.lock().get_mut(&id.ledger).filter(|kept| kept.holds(id.epoch))
        {
            // The file stays until it is replaced, since the fault may lie elsewhere and pass.
            tracing::warn!(file = %file_of(&self.path, id).display(), "cannot read a handover; peers will be asked for it");
            kept.set(id.epoch, false);
        }
        Ok(step)
    }

    fn remove(&self, kept: &mut LedgerArchive, id: SetId) {
        let file = file_of(&self.path, id);
        kept.set(id.epoch, false);
        kept.bytes = kept.bytes.saturating_sub(room_of(&file));
        // A folder goes with its last file.
        let _ = std::fs::remove_file(&file).map(|()| file.parent().map(std::fs::remove_dir));
    }
}

pub(crate) fn read_in(root: &Path, id: SetId) -> Result<Option<Step>> {
    let parse = |bytes: &[u8]| {
        let (_, step) = bytes.split_first_chunk().filter(|(sum, step)| Hash::of_bulk(step).0 == **sum)?;
        borsh::from_slice(step).ok().filter(|step: &Step| step.id() == id)
    };
    Ok(Stored::read(&file_of(root, id), parse)?.whole())
}

/// The epochs of a ledger that have a file, in order.
pub(crate) fn epochs_in(root: &Path, ledger: LedgerId) -> Result<Vec<Epoch>> {
    let mut epochs = Vec::new();
    for (_, folder) in numbered::<Epoch>(&root.join(ledger.to_string()))? {
        epochs.extend(numbered::<Epoch>(&folder)?.into_iter().map(|(epoch, _)| epoch));
    }
    Ok(epochs)
}

/// Reads every step that has a file, up to the first that is damaged.
pub(crate) fn first_damaged_in(root: &Path) -> Result<Option<SetId>> {
    for (ledger, _) in numbered(root)? {
        for id in epochs_in(root, ledger)?.into_iter().map(|epoch| SetId { ledger, epoch }) {
            if read_in(root, id)?.is_none() {
                return Ok(Some(id));
            }
        }
    }
    Ok(None)
}

impl HandoverStore for DiskHandovers {
    fn get(&self, id: SetId) -> Option<Step> {
        // Whoever asks turns to a peer. The step stays held, so the next question reads it again.
        self.load(id).inspect_err(|error| tracing::warn!("{error:#}")).unwrap_or_default()
    }

    fn put(&self, step: &Step) {
        let (id, file) = (step.id(), file_of(&self.path, step.id()));
        if self.get(id).is_some_and(|held| held.line() == step.line()) {
            return;
        }
        let replaced = room_of(&file);
        if let Err(error) = write(&file, step) {
            let cause = error.downcast().unwrap_or_else(|error| std::io::Error::other(format!("{error:#}")));
            let directory = self.path.display().to_string();
            return self.shutdown.end(Err(StoreError::io(directory, "keep a handover", cause).into()));
        }
        let mut ledgers = self.ledgers.lock();
        let kept = ledgers.entry(id.ledger).or_default();
        kept.set(id.epoch, true);
        kept.anchor = if self.has_snapshots { kept.anchor } else { Some(Epoch::MAX) };
        if !self.served.contains(&id.ledger) {
            kept.bytes = (kept.bytes + room_of(&file)).saturating_sub(replaced);
            while let Some(epoch) = kept.spare().filter(|_| kept.bytes > self.foreign_bytes_max) {
                self.remove(kept, SetId { epoch, ..id });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::{Aggregate, Ballot, Draft, Handover, Header, Kind, Quorum, Results, Statement, ValidatorSet};

    use super::*;

    fn step(ledger: LedgerId, epoch: Epoch) -> Step {
        let set =
            ValidatorSet { id: SetId { ledger, epoch }, validators: Vec::new(), min_margin: 1, require_overlap: false };
        let draft = Draft {
            partition: chimera_types::PartitionId::listed(0),
            height: 1,
            links: Vec::new(),
            time_ms: 0,
            settled: 0,
            body: Hash::ZERO,
        };
        let results = Results { outcomes: Hash::ZERO, outcome_count: 0, channels: Hash::ZERO, handovers: Vec::new() };
        let ballot = Ballot { term: 0, round: 0, sets: Vec::new() };
        let statement = Statement { kind: Kind::TwoA, ballot, height: 1, block: Hash::ZERO };
        let decision = Quorum::new(statement, Default::default(), Aggregate([0; 48]));
        let handover = Handover { set: set.into(), header: Header { draft, results }, decision };
        Step { handover: handover.into(), before: Hash::ZERO, milestone: Hash::ZERO }
    }

    #[test]
    fn the_newest_whole_step_stands_in_for_damaged_ones() {
        let folder = tempfile::tempdir().unwrap();
        let store = DiskHandovers::open(folder.path().into(), [0].into(), 5 * BLOCK_BYTES, Arc::default()).unwrap();
        (1..5).for_each(|epoch| store.put(&step(0, epoch)));
        (3..5).for_each(|epoch| std::fs::write(file_of(folder.path(), SetId { ledger: 0, epoch }), "junk").unwrap());
        assert_eq!(store.newest().unwrap(), [step(0, 2)]);
    }

    #[test]
    fn a_partner_keeps_only_its_newest_handovers_and_those_after_the_snapshot() {
        let folder = tempfile::tempdir().unwrap();
        let open = || DiskHandovers::open(folder.path().into(), [0].into(), 5 * BLOCK_BYTES, Arc::default()).unwrap();
        let held = |store: &DiskHandovers, ledger| {
            Vec::from_iter((0..3_000).filter(|&epoch| store.get(SetId { ledger, epoch }).is_some()))
        };
        let store = open();
        store.anchor_at(&[0, 1].map(|ledger| SetId { ledger, epoch: 7 }));
        for epoch in (1..9).chain(2_000..2_006) {
            [0, 1].into_iter().for_each(|ledger| store.put(&step(ledger, epoch)));
        }
        for store in [store, open()] {
            assert_eq!((held(&store, 0).len(), held(&store, 1)), (14, vec![7, 8, 2_003, 2_004, 2_005]));
            assert_eq!(store.newest().unwrap(), [step(0, 2_005), step(1, 2_005)]);
        }
    }
}
