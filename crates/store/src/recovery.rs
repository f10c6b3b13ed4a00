//! Reads a log back, and tells a torn tail from damage.

use std::collections::BTreeMap;

use chimera_types::Position;

use crate::directory::read_whole;
use crate::format::{self, BadHeader, FRAME_ALIGNMENT, FRAME_BYTES, Frame, HEADER_BYTES, Header, Kind, SegmentNumber};
use crate::{Access, Directory, StoreError};

#[derive(Default)]
pub struct Recovered {
    pub records: Vec<Position>,
    /// Of each segment whose header is whole.
    pub salts: BTreeMap<SegmentNumber, u32>,
    pub floor: Position,
    /// How far the log is known to have reached. Damage there stays visible to later starts, until it is dropped.
    pub end: Position,
    /// The end of the last stretch that was synced and can't be read.
    last_gap_end: Position,
}

impl Recovered {
    pub fn read(directory: &dyn Directory, segments: &[SegmentNumber]) -> Result<Recovered, StoreError> {
        let mut log = Recovered::default();
        let mut readable_end = 0;
        for &number in segments {
            let read = || {
                let mut file = directory.open(&format::segment_name(number), Access::Read)?;
                if Some(&number) == segments.last() {
                    // A killed process leaves its unsynced writes readable, and from now on they are relied on.
                    file.sync()?;
                }
                read_whole(&*file)
            };
            let bytes = read().map_err(|cause| StoreError::io(directory.name(), "read the log", cause))?;
            match Header::decode(number, &bytes) {
                Ok(header) => {
                    log.note_gap(readable_end, header.previous_end);
                    let end = log.read_frames(&header, &bytes);
                    let last = Some(&number) == segments.last();
                    readable_end = format::position(number, end);
                    log.end = format::position(number, if last { synced_end(&header, &bytes, end) } else { end });
                }
                // A segment gets its name only once its header is synced.
                Err(BadHeader::Damaged) => log.end = format::position(number, u32::MAX as usize),
                Err(BadHeader::Version(found)) => {
                    return Err(StoreError::Format { directory: directory.name(), found });
                }
            }
        }
        log.note_gap(readable_end, log.end);
        log.records.retain(|&position| position >= log.floor);
        Ok(log)
    }

    pub fn damaged(&self) -> bool {
        self.last_gap_end > self.floor
    }

    fn note_gap(&mut self, readable_end: Position, synced_end: Position) {
        if readable_end < synced_end {
            self.last_gap_end = synced_end;
        }
    }

    /// Reads up to the first frame that isn't whole, and returns its offset.
    fn read_frames(&mut self, header: &Header, bytes: &[u8]) -> usize {
        self.salts.insert(header.number, header.salt);
        let mut offset = HEADER_BYTES;
        while let Some(frame) = frame_at(header, bytes, offset)
            && let Some(body) = bytes[offset + FRAME_BYTES..].get(..frame.length).filter(|body| frame.holds(body))
        {
            match frame.kind {
                Kind::Record => self.records.push(format::position(header.number, offset)),
                Kind::Floor => self.floor = self.floor.max(body.try_into().map_or(0, Position::from_le_bytes)),
            }
            offset += format::framed_bytes(frame.length);
        }
        offset
    }
}

fn frame_at(header: &Header, bytes: &[u8], offset: usize) -> Option<Frame> {
    Frame::decode(header.salt, format::position(header.number, offset), bytes.get(offset..)?)
}

/// How far the frames beyond `readable_end` show the segment to have been synced.
fn synced_end(header: &Header, bytes: &[u8], readable_end: usize) -> usize {
    let offsets = (readable_end..bytes.len()).step_by(FRAME_ALIGNMENT);
    offsets.filter_map(|offset| frame_at(header, bytes, offset)).fold(readable_end, |end, frame| end.max(frame.synced))
}
