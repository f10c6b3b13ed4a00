//! The half of the store that does IO.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use chimera_types::{Hash, Position};

use crate::directory::{PAGE_BYTES, pages_in};
use crate::format::{self, FRAME_BYTES, Frame, HEADER_BYTES, Header, HeaderCopy, Kind, SPARE_SUFFIX, SegmentNumber};
use crate::journal::{Cover, Progress};
use crate::{Access, Directory, Durability, File, Pieces, StoreError, Ticket, lock};

/// Dropped segments are used again, because overwriting changes no metadata and so syncs fastest.
const SPARES_MAX: usize = 16;

pub(crate) struct Append {
    pub position: Position,
    pub kind: Kind,
    pub body: Bytes,
}

/// The writes of one job.
#[derive(Default)]
pub(crate) struct Batch {
    pub pieces: BTreeMap<Hash, Bytes>,
    /// The segments that `appends` begin, with their sizes.
    pub segments: BTreeMap<SegmentNumber, (Header, usize)>,
    pub appends: Vec<Append>,
    /// Set if segments or pieces may be dropped afterwards: the first position to keep.
    pub floor: Option<Position>,
    /// The file is closed afterwards, so even a lazy log is synced.
    pub closes: bool,
}

/// Buffered writes on their way to the disk. The store gives out no other job until this one has run.
#[must_use = "nothing is written until the job has run"]
pub struct Job {
    pub(crate) batch: Arc<Batch>,
    pub(crate) ticket: Ticket,
    pub(crate) writer: Arc<Mutex<Writer>>,
    pub(crate) progress: Arc<Progress>,
    /// In a journal's job: the writes of other stores that it completes.
    pub(crate) covers: Vec<Cover>,
}

impl Job {
    /// Whether it takes just one write and sync, and makes no file.
    pub fn is_plain(&self) -> bool {
        self.batch.pieces.is_empty() && self.batch.segments.is_empty()
    }

    /// [`Job::write`], and then [`Litter::clear`]. Returns the new [`crate::Store::completed`].
    pub fn run(self) -> Result<Ticket, StoreError> {
        let ticket = self.ticket;
        self.write()?.map_or(Ok(()), Litter::clear).map(|()| ticket)
    }

    /// Writes and syncs, which advances [`crate::Store::completed`]. After an error, that never advances again.
    pub fn write(self) -> Result<Option<Litter>, StoreError> {
        let litter = lock(&self.writer).write(&self.batch, self.ticket)?;
        self.covers.iter().for_each(Cover::complete);
        self.progress.written.store(self.ticket, Ordering::Release);
        Ok(litter)
    }
}

/// Files that a job has made useless. Removing one can take milliseconds, so later jobs needn't wait for that.
#[must_use = "the files stay until this is cleared"]
pub struct Litter {
    directory: Arc<dyn Directory>,
    segments: Vec<String>,
    pieces: Pieces,
    unwanted: Vec<Hash>,
    synced: Ticket,
}

impl Litter {
    pub fn clear(self) -> Result<(), StoreError> {
        let removed = self.segments.iter().try_for_each(|name| unless_missing(self.directory.remove(name)));
        removed
            .and_then(|()| self.unwanted.iter().try_for_each(|hash| self.pieces.remove_unwanted(hash, self.synced)))
            .map_err(|cause| StoreError::io(self.directory.name(), "remove old files", cause))
    }
}

/// A file that was lost needn't be dropped.
pub(crate) fn unless_missing(done: io::Result<()>) -> io::Result<()> {
    done.or_else(|cause| if cause.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(cause) })
}

pub(crate) struct Writer {
    pub directory: Arc<dyn Directory>,
    pub durability: Durability,
    pub pieces: Pieces,
    pub segments: VecDeque<SegmentNumber>,
    pub copies: VecDeque<HeaderCopy>,
    pub spares: Vec<String>,
    pub open: Option<OpenSegment>,
}

impl Writer {
    fn write(&mut self, batch: &Batch, synced: Ticket) -> Result<Option<Litter>, StoreError> {
        if !batch.pieces.is_empty() {
            batch.pieces.iter().try_for_each(|(hash, piece)| self.pieces.put(*hash, piece))?;
            self.pieces.sync()?;
        }
        let first_kept = batch.floor.map_or(0, format::segment_of);
        let segments = self.write_log(batch).and_then(|()| self.drop_segments(first_kept));
        let segments = segments.map_err(|cause| StoreError::io(self.directory.name(), "write the log", cause))?;
        let unwanted = if batch.floor.is_some() { self.pieces.unwanted(synced) } else { Vec::new() };
        if segments.is_empty() && unwanted.is_empty() {
            return Ok(None);
        }
        Ok(Some(Litter { directory: self.directory.clone(), segments, pieces: self.pieces.clone(), unwanted, synced }))
    }

    fn write_log(&mut self, batch: &Batch) -> io::Result<()> {
        let segment_of = |append: &Append| format::segment_of(append.position);
        for appends in batch.appends.chunk_by(|one, next| segment_of(one) == segment_of(next)) {
            if let Some((header, size)) = batch.segments.get(&segment_of(&appends[0])) {
                self.begin_segment(header, *size)?;
            }
            let access = self.access();
            let open = self.open.as_mut().expect("the first append begins a segment");
            if open.file.is_none() {
                open.file = Some(self.directory.open(&format::segment_name(segment_of(&appends[0])), access)?);
            }
            open.append(appends)?;
        }
        let closes = batch.closes || !self.directory.may_keep_open();
        if self.durability == Durability::Synced || closes || batch.floor.is_some() {
            self.sync()?;
        }
        if closes {
            self.close_file();
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.open.as_mut().map_or(Ok(()), OpenSegment::sync)
    }

    fn access(&self) -> Access {
        if self.durability == Durability::Synced { Access::Direct } else { Access::Write }
    }

    /// The next write opens the file again. A failure to write it back is told only to a descriptor that stayed open.
    pub fn close_file(&mut self) {
        self.open.iter_mut().filter(|open| open.synced == open.end).for_each(|open| open.file = None);
    }

    fn begin_segment(&mut self, header: &Header, size: usize) -> io::Result<()> {
        self.sync()?;
        let spare = self.spares.pop().unwrap_or_else(|| format!("{}{SPARE_SUFFIX}", header.number));
        let (segment, copy) = begin_segment(&*self.directory, (&spare, self.access()), header, size)?;
        self.segments.push_back(header.number);
        self.copies.push_back(copy);
        self.open = Some(segment);
        Ok(())
    }

    /// Makes spares of old segments, and returns the names of those that are too many and of their headers' copies.
    ///
    /// Needs no sync: a segment that comes back after a power loss lies below the floor, and is ignored.
    fn drop_segments(&mut self, first_kept: SegmentNumber) -> io::Result<Vec<String>> {
        let copies = std::iter::from_fn(|| self.copies.pop_front_if(|copy| copy.header.number < first_kept));
        let mut surplus: Vec<_> = copies.map(|copy| copy.name()).collect();
        while let Some(number) = self.segments.pop_front_if(|number| *number < first_kept) {
            let (name, spare) = (format::segment_name(number), format!("{number}{SPARE_SUFFIX}"));
            if self.spares.len() < SPARES_MAX && !self.spares.contains(&spare) {
                unless_missing(self.directory.rename(&name, &spare))?;
                self.spares.push(spare);
            } else {
                surplus.push(name);
            }
        }
        Ok(surplus)
    }
}

/// Turns a spare file, which is made if need be, into a durable segment with no frames.
pub(crate) fn begin_segment(
    directory: &dyn Directory,
    (spare, access): (&str, Access),
    header: &Header,
    size: usize,
) -> io::Result<(OpenSegment, HeaderCopy)> {
    let mut file = directory.open(spare, access)?;
    file.reserve(size as u64)?;
    let mut segment = OpenSegment { file: Some(file), salt: header.salt, end: 0, synced: 0, last_page: Vec::new() };
    segment.extend(HEADER_BYTES, |space| space.copy_from_slice(&header.encode()))?;
    segment.sync()?;
    directory.rename(spare, &format::segment_name(header.number))?;
    directory.sync()?;
    // Only now, or a power loss could keep the copy and not the segment.
    let copy = HeaderCopy { header: *header, size: segment.file().size()?.try_into().ok() };
    directory.open(&copy.name(), Access::Write)?;
    directory.sync()?;
    Ok((segment, copy))
}

pub(crate) struct OpenSegment {
    /// `None` while the store rests. All is synced then.
    pub file: Option<Box<dyn File>>,
    salt: u32,
    end: usize,
    synced: usize,
    /// The part of the last page that is in use. Each write repeats it, as the kernel would.
    last_page: Vec<u8>,
}

impl OpenSegment {
    fn file(&mut self) -> &mut dyn File {
        self.file.as_deref_mut().expect("it is opened before a write, and closed after a sync")
    }

    fn append(&mut self, appends: &[Append]) -> io::Result<()> {
        let (salt, synced, start) = (self.salt, self.synced, self.end);
        let length = appends.iter().map(|append| format::framed_bytes(append.body.len())).sum();
        self.extend(length, |space| {
            for Append { position, kind, body } in appends {
                let (frame, rest) = space[format::offset_of(*position) - start..].split_at_mut(FRAME_BYTES);
                frame.copy_from_slice(&Frame::of(*kind, body, synced).encode(salt, *position));
                rest[..body.len()].copy_from_slice(body);
            }
        })
    }

    /// Writes `length` more bytes, as whole pages from aligned memory.
    fn extend(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> io::Result<()> {
        let (kept, used) = (self.last_page.len(), self.last_page.len() + length);
        let mut memory = Vec::new();
        let pages = pages_in(&mut memory, used);
        pages[..kept].copy_from_slice(&self.last_page);
        fill(&mut pages[kept..used]);
        let offset = (self.end - kept) as u64;
        self.file().write_at(offset, pages)?;
        self.end += length;
        self.last_page.clear();
        self.last_page.extend_from_slice(&pages[used - used % PAGE_BYTES..used]);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.synced < self.end {
            self.file().sync()?;
            self.synced = self.end;
        }
        Ok(())
    }
}
