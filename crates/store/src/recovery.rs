//! Reads a log back, and tells a torn tail from damage.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use chimera_types::Position;

use crate::directory::{PAGE_BYTES, is_damage, read_whole};
use crate::format::{
    self, BadHeader, FRAME_ALIGNMENT, FRAME_BYTES, Frame, HEADER_BYTES, Header, HeaderCopy, Kind, SegmentNumber,
};
use crate::{Access, Directory, File, StoreError};

/// What it takes to read a segment.
#[derive(Debug, Clone, Copy)]
pub struct Segment {
    pub header: Header,
    /// The offset at which its frames end.
    pub end: usize,
}

#[derive(Default)]
pub struct Recovered {
    pub records: Vec<Position>,
    /// Those whose header can be read.
    pub segments: BTreeMap<SegmentNumber, Segment>,
    pub floor: Position,
    /// How far the log is known to have reached. Damage there stays visible to later starts, until it is dropped.
    pub end: Position,
    /// The stretches above the floor that were synced and can't be read.
    pub gaps: Vec<Range<Position>>,
}

impl Recovered {
    /// Goes from the last segment to the first, since each header says where the segment before it ended.
    pub fn read(
        directory: &dyn Directory,
        files: &[SegmentNumber],
        copies: &[HeaderCopy],
    ) -> Result<Recovered, StoreError> {
        let mut log = Recovered::default();
        let numbers: BTreeSet<_> = files.iter().copied().chain(copies.iter().map(|copy| copy.header.number)).collect();
        // How far the log had been synced when the earliest segment read so far was begun.
        let mut synced: Option<Position> = None;
        for &number in numbers.iter().rev() {
            let last = Some(&number) == numbers.last();
            let (bytes, bad_end) = match files.contains(&number) {
                true => read_segment(directory, number, last)
                    .map_err(|cause| StoreError::of_read(directory.name(), "read the log", cause))?,
                false => Default::default(),
            };
            let at = |offset| format::position(number, offset);
            let own = match Header::decode(number, &bytes) {
                Err(BadHeader::Version(found)) => {
                    return Err(StoreError::Format { directory: directory.name(), found });
                }
                own => own.ok(),
            };
            // The copy comes first, since the page may be a stale one. A folder that was restored over another has several.
            let copy = copies.iter().filter(|copy| copy.header.number == number);
            let copy = copy.max_by_key(|copy| Some(copy.header) == own);
            let header = copy.map(|copy| copy.header).or(own).or_else(|| Header::correct(number, &bytes));
            let Some(header) = header.filter(|_| !bytes.is_empty()) else {
                // A segment gets its name only once its header is synced.
                log.end = log.end.max(at(u32::MAX as usize));
                let end = *synced.get_or_insert(log.end);
                if let Some(header) = header {
                    log.gaps.push(header.previous_end..end);
                    synced = Some(header.previous_end);
                }
                continue;
            };
            log.gaps.extend((own != Some(header)).then(|| at(0)..at(1)));
            let known_end = synced.filter(|&end| format::segment_of(end) == number).map(format::offset_of);
            // If the next header is lost too, the frames beyond a gap may be all that is left of what they hold.
            let guess = || (!last).then(|| last_frame_end(number, header.salt, &bytes));
            let scan = Scan::of(number, header.salt, &bytes, known_end.or_else(guess));
            // A page that the disk can't read, or that was cut off, may have held later frames.
            let cut_end = copy.and_then(|copy| Some(copy.size? as usize)).filter(|&size| size > bytes.len());
            let end = if known_end.is_none() { scan.end.max(cut_end.unwrap_or(bad_end)) } else { scan.end };
            log.gaps.extend(scan.gaps);
            log.gaps.push(at(scan.end)..synced.unwrap_or(at(end)));
            log.records.extend(scan.records);
            log.segments.insert(number, Segment { header, end: scan.end });
            (log.floor, log.end, synced) = (log.floor.max(scan.floor), log.end.max(at(end)), Some(header.previous_end));
        }
        log.gaps.push(0..synced.unwrap_or(0));
        log.gaps.retain(|gap| gap.end > gap.start.max(log.floor));
        log.gaps.sort_by_key(|gap| gap.start);
        log.records.retain(|&position| position >= log.floor);
        log.records.sort_unstable();
        Ok(log)
    }
}

/// A segment's bytes, with zeros for the pages that the disk can't read, and where the last of those ends.
fn read_segment(directory: &dyn Directory, number: SegmentNumber, last: bool) -> io::Result<(Vec<u8>, usize)> {
    let mut file = directory.open(&format::segment_name(number), Access::Read)?;
    if last {
        // A killed process leaves its unsynced writes readable, and from now on they are relied on.
        file.sync()?;
    }
    salvage(&*file)
}

pub fn salvage(file: &dyn File) -> io::Result<(Vec<u8>, usize)> {
    match read_whole(file) {
        Err(cause) if is_damage(&cause) => {}
        whole => return whole.map(|bytes| (bytes, 0)),
    }
    let (size, mut bytes, mut bad_end) = (file.size()? as usize, Vec::new(), 0);
    for offset in (0..size).step_by(PAGE_BYTES) {
        let end = size.min(offset + PAGE_BYTES);
        match file.read_at(offset as u64, end - offset) {
            Ok(page) => bytes.extend(page),
            Err(cause) if is_damage(&cause) => bad_end = end,
            Err(cause) => return Err(cause),
        }
        bytes.resize(end, 0);
    }
    Ok((bytes, bad_end))
}

fn last_frame_end(number: SegmentNumber, salt: u32, bytes: &[u8]) -> usize {
    let end_of = |at: usize| {
        Frame::decode(salt, format::position(number, at), &bytes[at..])
            .map(|frame| at + format::framed_bytes(frame.length))
    };
    (0..bytes.len()).step_by(FRAME_ALIGNMENT).rev().find_map(end_of).unwrap_or(0)
}

/// What one segment holds.
#[derive(Default)]
pub struct Scan {
    records: Vec<Position>,
    floor: Position,
    pub gaps: Vec<Range<Position>>,
    end: usize,
}

impl Scan {
    /// Steps over what can't be read as long as it had been synced, and stops at a torn write. The segment was synced
    /// up to `known_end`, or if that isn't known, as far as its own frames say.
    pub fn of(number: SegmentNumber, salt: u32, bytes: &[u8], mut known_end: Option<usize>) -> Scan {
        let at = |offset| format::position(number, offset);
        let frame_at = |offset: usize| Frame::decode(salt, at(offset), bytes.get(offset..)?);
        let whole_at = |offset: usize| {
            let frame = frame_at(offset)?;
            bytes[offset + FRAME_BYTES..].get(..frame.length).filter(|body| frame.holds(body)).map(|body| (frame, body))
        };
        let offsets_from = |offset: usize| (offset..bytes.len()).step_by(FRAME_ALIGNMENT);
        let mut scan = Scan { end: HEADER_BYTES, ..Scan::default() };
        loop {
            while let Some((frame, body)) = whole_at(scan.end) {
                match frame.kind {
                    Kind::Record => scan.records.push(at(scan.end)),
                    Kind::Floor => scan.floor = scan.floor.max(body.try_into().map_or(0, Position::from_le_bytes)),
                }
                scan.end += format::framed_bytes(frame.length);
            }
            let marks = offsets_from(scan.end).filter_map(frame_at).map(|frame| frame.synced);
            let synced = *known_end.get_or_insert_with(|| marks.max().unwrap_or(0));
            if scan.end >= synced {
                return scan;
            }
            let next = offsets_from(scan.end).take_while(|&offset| offset < synced).find(|&at| whole_at(at).is_some());
            let next = next.unwrap_or(synced);
            scan.gaps.push(at(scan.end)..at(next));
            scan.end = next;
        }
    }
}
