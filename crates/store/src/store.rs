//! The half of the store that a replica sees. It reads the disk, and leaves all writing to jobs.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use chimera_types::{Damage, Disk, Hash, PieceStore, Position};

use crate::directory::is_damage;
use crate::format::{self, FRAME_BYTES, Frame, HEADER_BYTES, Header, HeaderCopy, Kind, SPARE_SUFFIX, SegmentNumber};
use crate::journal::{Cover, Progress};
use crate::os::OsDirectory;
use crate::pieces::TEMPORARY_SUFFIX;
use crate::read_only::ReadOnly;
use crate::recovery::{Recovered, Segment};
use crate::scrub::{Check, Gaps, Target};
use crate::writer::{Append, Batch, Writer};
use crate::{Access, Directory, File, Job, Pieces, RECORD_BYTES_MAX, Scrub, StoreError, lock};

/// Segments start small, so that an idle log is, and grow fourfold.
const SEGMENT_BYTES_MIN: usize = 32 << 10;
const SEGMENT_BYTES_MAX: usize = 8 << 20;
/// A large snapshot is read and checked this many pieces at a time, on several threads.
const PIECES_AT_ONCE: usize = 64;
/// More than this isn't worth writing twice, so it goes to no journal.
const JOURNALED_BYTES_MAX: usize = 256 << 10;

/// Counts the writes since the store was opened.
pub type Ticket = u64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// Every job ends with a sync. A validator needs this.
    Synced,
    /// A job syncs only before something is dropped. A power loss takes the log's tail, which a follower fetches again.
    Lazy,
}

pub struct Store {
    directory: Arc<dyn Directory>,
    pieces: Pieces,
    writer: Arc<Mutex<Writer>>,
    recovered: Vec<Position>,
    damaged: bool,
    /// Found and not yet reported.
    gaps: Gaps,
    segments: BTreeMap<SegmentNumber, Segment>,
    scrubbed: Option<Target>,
    /// The last segment of this pass. A busy log grows faster than it is checked.
    scrub_up_to: SegmentNumber,
    floor: Position,
    end: Position,
    /// Zero at first: each start begins a segment, so that nothing is ever written over a torn tail.
    segment_bytes: usize,
    /// The open segment is damaged, so nothing more is entrusted to it.
    leaves_segment: bool,
    floor_is_unsure: bool,
    buffered: Batch,
    /// The last job's writes, which may not have reached the files yet.
    taken: Arc<Batch>,
    ticket: Ticket,
    taken_ticket: Ticket,
    /// Where the log ends without the last job, and with it.
    taken_ends: (Position, Position),
    progress: Arc<Progress>,
    /// Where the frames end that a journal has been given.
    copied_end: Position,
    last_read: Option<(SegmentNumber, Box<dyn File>)>,
    /// The first read that couldn't be made. Whatever is appended after it may rest on a part of the log.
    unread: OnceLock<StoreError>,
}

impl Store {
    /// Opens the store in a directory of its own, which is created if need be and locked against other processes.
    pub fn open(path: &Path, durability: Durability) -> Result<Store, StoreError> {
        Store::open_in(Arc::new(OsDirectory::open(path)?), durability)
    }

    /// Reads another process's store, or a copy, and changes nothing in it. Every job fails.
    pub fn open_read_only(path: &Path) -> Result<Store, StoreError> {
        Store::open_in(Arc::new(ReadOnly(path.into())), Durability::Lazy)
    }

    pub fn open_in(directory: Arc<dyn Directory>, durability: Durability) -> Result<Store, StoreError> {
        let names = tidy(&*directory).map_err(|cause| StoreError::io(directory.name(), "open the log", cause))?;
        let segments: Vec<_> = names.iter().filter_map(|name| format::segment_named(name)).collect();
        let copies: Vec<_> = names.iter().filter_map(|name| HeaderCopy::named(name)).collect();
        let log = Recovered::read(&*directory, &segments, &copies)?;
        let pieces = Pieces::open(directory.clone(), &names);
        let writer = Writer {
            directory: directory.clone(),
            durability,
            pieces: pieces.clone(),
            segments: segments.into(),
            copies: copies.into(),
            spares: names.into_iter().filter(|name| name.ends_with(SPARE_SUFFIX)).collect(),
            open: None,
        };
        Ok(Store {
            directory,
            pieces,
            writer: Arc::new(Mutex::new(writer)),
            damaged: !log.gaps.is_empty(),
            recovered: log.records,
            gaps: Arc::new(Mutex::new(log.gaps)),
            segments: log.segments,
            scrubbed: None,
            scrub_up_to: 0,
            floor: log.floor,
            end: log.end,
            segment_bytes: 0,
            leaves_segment: false,
            floor_is_unsure: false,
            buffered: Batch::default(),
            taken: Arc::default(),
            ticket: 0,
            taken_ticket: 0,
            taken_ends: (log.end, log.end),
            progress: Arc::default(),
            copied_end: 0,
            last_read: None,
            unread: OnceLock::new(),
        })
    }

    /// Whether opening found that records were lost which may have been synced.
    pub fn damaged(&self) -> bool {
        self.damaged
    }

    /// The check of the next file. After the last one comes `None`, and then the first again.
    pub fn next_scrub(&mut self) -> Option<Scrub> {
        let written = self.written_end();
        if self.scrubbed.is_none() {
            self.scrub_up_to = format::segment_of(written);
        }
        let mut segments = self.segments.range(..=self.scrub_up_to);
        if let Some((&number, &segment)) = segments.find(|(number, _)| Some(Target::Segment(**number)) > self.scrubbed)
        {
            self.scrubbed = Some(Target::Segment(number));
            let end = format::offset_of(written.min(format::position(number, segment.end)));
            let before = self.segments.range(..number).next_back();
            let start = before.map_or(0, |(&number, segment)| format::position(number, segment.end));
            let (directory, gaps, segment) = (self.directory.clone(), self.gaps.clone(), Segment { end, ..segment });
            return Some(Scrub(Check::Segment { directory, segment, start, gaps }));
        }
        let last = if let Some(Target::Piece(hash)) = self.scrubbed { Some(hash) } else { None };
        let next = self.pieces.next_after(last);
        self.scrubbed = next.map(Target::Piece);
        next.map(|hash| Scrub(Check::Piece(self.pieces.clone(), hash)))
    }

    /// Stands for every write so far. They are done once [`Store::completed`] has reached it.
    pub fn ticket(&self) -> Ticket {
        self.ticket
    }

    /// The writes that a job has finished with, be it this store's or a journal's.
    pub fn completed(&self) -> Ticket {
        self.written().max(self.progress.journaled.load(Ordering::Acquire))
    }

    /// Those of them that are in this store's own files.
    pub fn written(&self) -> Ticket {
        self.progress.written.load(Ordering::Acquire)
    }

    pub fn is_writing(&self) -> bool {
        self.written() < self.taken_ticket
    }

    /// Whether opening found no trace of a log.
    pub fn is_new(&self) -> bool {
        self.recovered.is_empty() && !self.damaged && self.floor == 0
    }

    /// Has an empty log seem to have begun with this record. It is durable no later than the next.
    pub fn begin_with(&mut self, append: impl FnOnce(&mut Store) -> Position) {
        if self.is_new() {
            let position = append(self);
            self.recovered.push(position);
        }
    }

    /// Lets go of descriptors and buffers. If something must be written or synced for that, it returns the job, and must be
    /// called again after it.
    pub fn rest(&mut self) -> Option<Job> {
        self.close_readers();
        if self.is_writing() {
            return None;
        }
        self.taken = Arc::default();
        lock(&self.writer).close_file();
        if self.is_at_rest() {
            return None;
        }
        (self.ticket, self.buffered.closes) = (self.ticket.max(self.taken_ticket + 1), true);
        self.take_job()
    }

    pub fn close_readers(&mut self) {
        self.last_read = None;
        self.pieces.close_file();
    }

    fn is_at_rest(&self) -> bool {
        self.written() == self.ticket && lock(&self.writer).open.as_ref().is_none_or(|open| open.file.is_none())
    }

    /// Shows the frames that are neither written nor in a journal, by segment, unless a journal can't stand in for a job.
    pub(crate) fn copy_new_frames(&mut self, mut copy: impl FnMut(&Header, &[Append])) -> Option<Cover> {
        let batches = self.is_writing().then_some(&*self.taken).into_iter().chain([&self.buffered]);
        let new = batches.clone().map(|Batch { appends, .. }| {
            &appends[appends.partition_point(|append| append.position < self.copied_end)..]
        });
        let bytes: usize = new.clone().flatten().map(|append| append.body.len()).sum();
        if batches.clone().any(|batch| !batch.pieces.is_empty()) || bytes > JOURNALED_BYTES_MAX || self.check().is_err()
        {
            return None;
        }
        let segment_of = |append: &Append| format::segment_of(append.position);
        for appends in new.flat_map(|appends| appends.chunk_by(|one, next| segment_of(one) == segment_of(next))) {
            // One that is gone lies below the floor, as a later frame here says.
            self.segments.get(&segment_of(&appends[0])).inspect(|segment| copy(&segment.header, appends));
        }
        self.copied_end = self.end;
        Some(Cover { progress: self.progress.clone(), ticket: self.ticket, end: self.end })
    }

    pub(crate) fn check_reads(&self) -> Result<(), StoreError> {
        self.unread.get().cloned().map_or(Ok(()), Err)
    }

    /// All buffered writes, unless there are none, the last job hasn't succeeded yet, or [`Disk::check`] fails.
    pub fn take_job(&mut self) -> Option<Job> {
        if self.ticket == self.taken_ticket || self.is_writing() || self.unread.get().is_some() {
            return None;
        }
        self.taken = Arc::new(std::mem::take(&mut self.buffered));
        (self.taken_ticket, self.taken_ends) = (self.ticket, (self.taken_ends.1, self.end));
        let (writer, progress) = (self.writer.clone(), self.progress.clone());
        Some(Job { batch: self.taken.clone(), ticket: self.ticket, writer, progress, covers: Vec::new() })
    }

    /// The bytes that wait for a job. The driver bounds them, by taking no more input while the disk is behind.
    pub fn buffered_bytes(&self) -> usize {
        let bodies = self.buffered.appends.iter().map(|append| &append.body);
        bodies.chain(self.buffered.pieces.values()).map(Bytes::len).sum()
    }

    pub fn pieces(&self) -> Pieces {
        self.pieces.clone()
    }

    /// Writes what is buffered, unless a job is still out, and then a frame that vouches for it. Without that frame,
    /// damage to the last job's records looks like a torn tail.
    pub fn close(mut self) -> Result<(), StoreError> {
        self.flush()?;
        if self.segment_bytes > 0 {
            self.append_floor();
        }
        self.flush()
    }

    /// Records that the log once reached `end`. What it lacks of that is damage from now on.
    pub(crate) fn close_after(mut self, end: Position) -> Result<(), StoreError> {
        if self.end >= end {
            return Ok(());
        }
        self.end = end;
        self.append_floor();
        self.close()
    }

    fn flush(&mut self) -> Result<(), StoreError> {
        self.check_reads()?;
        self.ticket += 1;
        self.buffered.closes = true;
        self.take_job().map_or(Ok(()), |job| job.run().map(drop))
    }

    /// Where the log ends that jobs have finished with.
    fn written_end(&self) -> Position {
        if self.is_writing() { self.taken_ends.0 } else { self.taken_ends.1 }
    }

    fn append_floor(&mut self) {
        self.append_frame(Kind::Floor, Bytes::copy_from_slice(&self.floor.to_le_bytes()));
    }

    fn append_frame(&mut self, kind: Kind, body: Bytes) -> Position {
        assert!(body.len() <= RECORD_BYTES_MAX, "a record of {} bytes is too large for the log", body.len());
        let length = format::framed_bytes(body.len());
        if std::mem::take(&mut self.leaves_segment) || format::offset_of(self.end) + length > self.segment_bytes {
            let (number, salt) = (format::segment_of(self.end) + 1, self.directory.salt());
            self.segment_bytes = (self.segment_bytes * 4).clamp(SEGMENT_BYTES_MIN, SEGMENT_BYTES_MAX);
            let header = Header { number, previous_end: self.end, salt };
            self.buffered.segments.insert(number, (header, self.segment_bytes.max(HEADER_BYTES + length)));
            self.segments.insert(number, Segment { header, end: HEADER_BYTES });
            self.end = format::position(number, HEADER_BYTES);
        }
        let position = self.end;
        self.buffered.appends.push(Append { position, kind, body });
        self.end += length as u64;
        self.segments.entry(format::segment_of(position)).and_modify(|segment| segment.end += length);
        self.ticket += 1;
        position
    }

    /// A record, or its first `length_max` bytes. Those alone can't be checked.
    fn read_file(&mut self, position: Position, length_max: usize) -> io::Result<Option<Bytes>> {
        let (number, offset) = (format::segment_of(position), format::offset_of(position) as u64);
        let Some(segment) = self.segments.get(&number) else { return Ok(None) };
        let file = match self.last_read.take().filter(|(open, _)| *open == number) {
            Some((_, file)) => file,
            None => self.directory.open(&format::segment_name(number), Access::Read)?,
        };
        let frame = Frame::decode(segment.header.salt, position, &file.read_at(offset, FRAME_BYTES)?);
        let frame = frame.ok_or(io::ErrorKind::InvalidData)?;
        let body = file.read_at(offset + FRAME_BYTES as u64, frame.length.min(length_max))?;
        self.last_read = self.directory.may_keep_open().then_some((number, file));
        match frame.length > length_max || frame.holds(&body) {
            true => Ok((frame.kind == Kind::Record).then(|| body.into())),
            false => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    fn unwritten_piece(&self, hash: &Hash) -> Option<&Bytes> {
        let running = self.is_writing();
        self.buffered.pieces.get(hash).or_else(|| self.taken.pieces.get(hash).filter(|_| running))
    }
}

/// Gives `None` for a read that couldn't be made, and keeps the reason.
fn or_unread(read: Result<Option<Bytes>, StoreError>, unread: &OnceLock<StoreError>) -> Option<Bytes> {
    read.map_err(|error| unread.set(error)).unwrap_or_default()
}

/// Removes half-written pieces, makes the names that a killed process left durable, and lists them in order.
fn tidy(directory: &dyn Directory) -> io::Result<Vec<String>> {
    let mut names = directory.list()?;
    names.sort();
    names.iter().filter(|name| name.ends_with(TEMPORARY_SUFFIX)).try_for_each(|name| directory.remove(name))?;
    if !names.is_empty() {
        directory.sync()?;
    }
    Ok(names)
}

impl Disk for Store {
    fn recovered(&mut self) -> Vec<Position> {
        std::mem::take(&mut self.recovered)
    }

    fn check(&self) -> Result<(), String> {
        self.check_reads().map_err(|error| error.to_string())
    }

    fn take_damage(&mut self) -> Damage {
        let mut gaps = std::mem::take(&mut *lock(&self.gaps));
        // A segment may have been dropped while it was checked.
        gaps.retain(|gap| gap.end > self.floor);
        // A segment that has lost its file or its header has also lost what was added since it was checked.
        for gap in &mut gaps {
            let number = format::segment_of(gap.end);
            let took_header = gap.start <= format::position(number, 0) && format::offset_of(gap.end) >= HEADER_BYTES;
            if let Some(segment) = self.segments.get(&number).filter(|_| took_header) {
                gap.end = gap.end.max(format::position(number, segment.end));
            }
        }
        // Otherwise a repaired gap would seem to grow when the segments before it are dropped.
        gaps.iter_mut().for_each(|gap| gap.start = gap.start.max(self.floor));
        if let Some(last) = gaps.iter().map(|gap| gap.end).max() {
            self.leaves_segment |= format::segment_of(last) == format::segment_of(self.end);
            self.last_read = None;
            // The frame that set the floor may be among the lost. What it dropped would then count as missing.
            self.floor_is_unsure = self.floor > 0;
        }
        Damage { gaps, pieces: self.pieces.take_lost() }
    }

    fn bytes_lost_max(&self, gap: &Range<Position>) -> u64 {
        // One that is shorter than a frame only says where the damage begins.
        gap.end.saturating_sub(gap.start).checked_sub(FRAME_BYTES as u64).unwrap_or(u64::MAX)
    }

    /// Panics if the record exceeds [`RECORD_BYTES_MAX`], which is several times the largest block.
    fn append(&mut self, record: Bytes) -> Position {
        if std::mem::take(&mut self.floor_is_unsure) {
            self.append_floor();
        }
        self.append_frame(Kind::Record, record)
    }

    fn is_durable(&self, position: Position) -> bool {
        position < self.written_end().max(self.progress.journaled_end.load(Ordering::Acquire))
    }

    fn read(&mut self, position: Position) -> Option<Bytes> {
        if position < self.floor {
            return None;
        }
        for appends in [&self.buffered.appends, &self.taken.appends] {
            if let Ok(index) = appends.binary_search_by_key(&position, |append| append.position) {
                return (appends[index].kind == Kind::Record).then(|| appends[index].body.clone());
            }
        }
        match self.read_file(position, usize::MAX) {
            Ok(record) => record,
            Err(cause) if is_damage(&cause) => {
                lock(&self.gaps).push(position..position + 1);
                None
            }
            Err(cause) => {
                or_unread(Err(StoreError::of_read(self.directory.name(), "read the log", cause)), &self.unread)
            }
        }
    }

    fn read_start(&mut self, position: Position, length: usize) -> Option<Bytes> {
        self.read_file(position, length).unwrap_or_else(|_| self.read(position))
    }

    fn drop_before(&mut self, position: Position) {
        if position.min(self.end) > self.floor {
            self.floor = position.min(self.end);
            self.append_floor();
            self.buffered.floor = Some(self.floor);
            self.segments = self.segments.split_off(&format::segment_of(self.floor));
            self.last_read = None;
        }
    }

    fn put_piece(&mut self, hash: Hash, piece: Bytes) {
        self.buffered.pieces.insert(hash, piece);
        self.ticket += 1;
    }

    fn has_piece(&mut self, hash: &Hash) -> bool {
        self.unwritten_piece(hash).is_some() || self.pieces.has(hash)
    }

    fn piece(&mut self, hash: &Hash) -> Option<Bytes> {
        self.unwritten_piece(hash).cloned().or_else(|| or_unread(self.pieces.get(hash), &self.unread))
    }

    fn pieces_in_order(&mut self, hashes: &[Hash]) -> impl Iterator<Item = Bytes> {
        let workers = self.pieces.workers().only_if(hashes.len() > PIECES_AT_ONCE);
        let read = move |hashes: &[Hash]| {
            let wanted: Vec<_> = hashes.iter().map(|hash| (hash, self.unwritten_piece(hash).cloned())).collect();
            let (pieces, unread) = (&self.pieces, &self.unread);
            workers
                .map(wanted.into_iter(), |(hash, unwritten)| unwritten.or_else(|| or_unread(pieces.get(hash), unread)))
        };
        hashes.chunks(PIECES_AT_ONCE).flat_map(read).map_while(|piece| piece)
    }

    fn drop_damaged_piece(&mut self, hash: &Hash) {
        self.ticket += 1;
        self.buffered.floor = Some(self.floor);
        self.pieces.drop_damaged(hash, self.ticket);
    }

    fn keep_pieces(&mut self, keep: BTreeSet<Hash>) {
        self.ticket += 1;
        self.buffered.floor = Some(self.floor);
        self.pieces.keep(&keep, self.ticket);
    }
}
