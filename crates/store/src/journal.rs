//! One sync for many logs.
//!
//! A journal is a log of copies. A store's newest frames are copied into it, and count as durable once it is synced. The
//! store writes its own files seconds later, in one job, and the copies are then dropped. After a crash, [`Redo`] puts them
//! where that job would have, so nothing else needs to know of journals, and the logs stay apart.
//!
//! Each job ends with a table of where those logs end that rely on the journal. So damage to the journal becomes damage to
//! just the logs whose frames it has taken, as if they had written those themselves.
//!
//! ```text
//! record   the length of the store's name u16 | that name | one or more runs
//! run      the segment's header | offset u32 | length u32 | frames, as they lie there
//! table    0 u16 | for each store: the hash of its name, cut to a u64 | where its log ends u64
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Buf, Bytes};
use chimera_types::{Disk, Hash, Position};

use crate::format::{self, Frame, HEADER_BYTES, Header, HeaderCopy, SPARE_SUFFIX};
use crate::writer::{self, Append};
use crate::{Access, Directory, Durability, Job, Store, StoreError, Ticket};

/// No store has an empty name.
const TABLE: &[u8] = &[0; 2];

/// How far a store's writes have come, for any thread.
#[derive(Default)]
pub(crate) struct Progress {
    /// In its own files.
    pub written: AtomicU64,
    pub journaled: AtomicU64,
    /// Where the log ended at that ticket.
    pub journaled_end: AtomicU64,
}

/// The writes of a store that a record of the journal stands for.
#[derive(Clone)]
pub(crate) struct Cover {
    pub progress: Arc<Progress>,
    pub ticket: Ticket,
    pub end: Position,
}

impl Cover {
    fn is_written(&self) -> bool {
        self.progress.written.load(Ordering::Acquire) >= self.ticket
    }

    pub fn complete(&self) {
        self.progress.journaled_end.store(self.end, Ordering::Release);
        self.progress.journaled.store(self.ticket, Ordering::Release);
    }
}

pub struct Journal {
    log: Store,
    /// The records that a store may still need, oldest first.
    needed: VecDeque<(Position, Cover)>,
    /// Those that no job has taken yet.
    buffered: Vec<Cover>,
    /// The newest of each store's, by [`key_of`] its name.
    newest: BTreeMap<u64, Cover>,
}

fn key_of(name: &str) -> u64 {
    let hash = Hash::of("chimera/4/store", &name);
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

impl Journal {
    /// The directory must be empty, or hold only what has been redone.
    pub fn open_in(directory: Arc<dyn Directory>) -> Result<Journal, StoreError> {
        let mut log = Store::open_in(directory, Durability::Synced)?;
        // The first job makes the first file, before any vote waits for that.
        log.append(Bytes::new());
        Ok(Journal { log, needed: VecDeque::new(), buffered: Vec::new(), newest: BTreeMap::new() })
    }

    /// Has the next job complete all of a store's writes so far. Returns false if they are large or include a piece of a
    /// snapshot, which takes a job of the store's own.
    pub fn cover(&mut self, name: &str, store: &mut Store) -> bool {
        let mut record = [&(name.len() as u16).to_le_bytes(), name.as_bytes()].concat();
        let Some(cover) = store.copy_new_frames(|header, appends| put_run(&mut record, header, appends)) else {
            return false;
        };
        self.needed.push_back((self.log.append(record.into()), cover.clone()));
        self.newest.insert(key_of(name), cover.clone());
        self.buffered.push(cover);
        true
    }

    /// All that is buffered, unless there is nothing or the last job hasn't succeeded yet.
    pub fn take_job(&mut self) -> Option<Job> {
        if self.log.is_writing() || self.log.ticket() == self.log.written() {
            return None;
        }
        let ends = self.newest.iter().flat_map(|(key, cover)| [key, &cover.end]).flat_map(|word| word.to_le_bytes());
        self.log.append(Bytes::from_iter(TABLE.iter().copied().chain(ends)));
        self.log.take_job().map(|job| Job { covers: std::mem::take(&mut self.buffered), ..job })
    }

    pub fn buffered_bytes(&self) -> usize {
        self.log.buffered_bytes()
    }

    /// Has the next job drop what the stores have in their own files by now.
    pub fn trim(&mut self) {
        self.newest.retain(|_, cover| !cover.is_written());
        let count = self.needed.iter().take_while(|(_, cover)| cover.is_written()).count();
        if count > 0 {
            self.needed.drain(..count);
            self.log.drop_before(self.needed.front().map_or(Position::MAX, |(position, _)| *position));
        }
    }
}

fn put_run(record: &mut Vec<u8>, header: &Header, appends: &[Append]) {
    let offset = format::offset_of(appends[0].position);
    let length: usize = appends.iter().map(|append| format::framed_bytes(append.body.len())).sum();
    record.reserve(HEADER_BYTES + 8 + length);
    record.extend(header.encode());
    record.extend([offset as u32, length as u32].map(u32::to_le_bytes).as_flattened());
    for Append { position, kind, body } in appends {
        let end = record.len() + format::framed_bytes(body.len());
        // All before the run is in the segment or in an earlier record, so a hole there is damage.
        record.extend(Frame::of(*kind, body, offset).encode(header.salt, *position));
        record.extend_from_slice(body);
        record.resize(end, 0);
    }
}

struct Run {
    header: Header,
    offset: u32,
    frames: Bytes,
}

fn read_record(mut record: Bytes) -> Option<(String, Vec<Run>)> {
    let take = |record: &mut Bytes, length: usize| (length <= record.len()).then(|| record.split_to(length));
    let length = record.try_get_u16_le().ok()?;
    let (name, mut runs) = (String::from_utf8(take(&mut record, length.into())?.into()).ok()?, Vec::new());
    while !record.is_empty() {
        let header = Header::decode_any(&take(&mut record, HEADER_BYTES)?)?;
        let (offset, length) = (record.try_get_u32_le().ok()?, record.try_get_u32_le().ok()?);
        runs.push(Run { header, offset, frames: take(&mut record, length as usize)? });
    }
    Some((name, runs))
}

/// What a journal had when its process ended.
pub struct Redo {
    runs: BTreeMap<String, Vec<Run>>,
    /// The last table, if synced records are lost.
    ends: BTreeMap<u64, Position>,
    /// Synced records are lost, and so is every table that would say whose they were.
    pub may_lack_any: bool,
}

impl Redo {
    pub fn read(mut journal: Store) -> Result<Redo, StoreError> {
        let (mut runs, mut table) = (BTreeMap::<_, Vec<_>>::new(), (0, Bytes::new()));
        for position in journal.recovered() {
            let Some(record) = journal.read(position) else { continue };
            if record.starts_with(TABLE) {
                table = (position, record.slice(TABLE.len()..));
            } else if let Some((name, more)) = read_record(record) {
                runs.entry(name).or_default().extend(more);
            }
        }
        journal.check_reads()?;
        let damage_end = journal.take_damage().gaps.iter().map(|gap| gap.end).max();
        let ends = table.1.chunks_exact(16).map(|mut row| (row.get_u64_le(), row.get_u64_le()));
        let ends = ends.filter(|_| damage_end.is_some()).collect();
        Ok(Redo { runs, ends, may_lack_any: damage_end > Some(table.0) })
    }

    /// The stores whose frames it has.
    pub fn stores(&self) -> impl Iterator<Item = &str> {
        self.runs.keys().map(String::as_str)
    }

    /// Whether it has frames of this store, or may have lost some.
    pub fn concerns(&self, name: &str) -> bool {
        self.runs.contains_key(name) || self.ends.contains_key(&key_of(name))
    }

    /// Completes a store that isn't open. This can be repeated, also after a crash in it.
    pub fn apply(&self, name: &str, store: Arc<dyn Directory>) -> Result<(), StoreError> {
        let runs = self.runs.get(name).map_or(&[][..], Vec::as_slice);
        apply(runs, &*store).map_err(|cause| StoreError::io(store.name(), "complete the log", cause))?;
        match self.ends.get(&key_of(name)) {
            Some(&end) => Store::open_in(store, Durability::Synced)?.close_after(end),
            None => Ok(()),
        }
    }
}

fn apply(runs: &[Run], directory: &dyn Directory) -> io::Result<()> {
    // A killed process leaves names that aren't durable, and a new segment rests on them.
    directory.sync()?;
    let names = directory.list()?;
    let number = |name: &String| format::segment_named(name).or_else(|| Some(HeaderCopy::named(name)?.header.number));
    // A segment is whole before the next begins.
    let last = names.iter().filter_map(number).max().unwrap_or(0);
    for runs in runs.chunk_by(|one, next| one.header == next.header) {
        let (header, name) = (&runs[0].header, format::segment_name(runs[0].header.number));
        if header.number > last {
            let size = runs.iter().map(|run| run.offset as usize + run.frames.len()).fold(0, usize::max);
            writer::begin_segment(
                directory,
                (&format!("{}{SPARE_SUFFIX}", header.number), Access::Write),
                header,
                size,
            )?;
        } else if header.number < last || !names.contains(&name) {
            continue;
        }
        let mut file = directory.open(&name, Access::Write)?;
        runs.iter().try_for_each(|run| file.write_at(run.offset.into(), &run.frames))?;
        file.sync()?;
    }
    Ok(())
}
