//! Reads a store's files back one at a time, to find damage while peers still have what it took.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use chimera_types::{Hash, Position};

use crate::directory::is_damage;
use crate::format::{self, Header, HeaderCopy, SegmentNumber};
use crate::recovery::{Scan, Segment, salvage};
use crate::{Access, Directory, Pieces, lock};

/// A file, in the order in which they are checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Target {
    Segment(SegmentNumber),
    Piece(Hash),
}

/// The check of one file, which may run on any thread. [`chimera_types::Disk::take_damage`] gives what it finds.
#[must_use = "nothing is checked until this has run"]
pub struct Scrub(pub(crate) Check);

pub(crate) enum Check {
    /// `start` is where the segment before it ends.
    Segment {
        directory: Arc<dyn Directory>,
        segment: Segment,
        start: Position,
        gaps: Gaps,
    },
    Piece(Pieces, Hash),
}

pub(crate) type Gaps = Arc<Mutex<Vec<Range<Position>>>>;

impl Scrub {
    /// Returns how many bytes it has read.
    pub fn run(self) -> usize {
        match self.0 {
            // Nothing rests on a check, so one that can't be made waits for the next pass.
            Check::Piece(pieces, hash) => pieces.get(&hash).unwrap_or_default().map_or(0, |piece| piece.len()),
            Check::Segment { directory, segment, start, gaps } => {
                let (found, bytes) = check_segment(&*directory, segment, start);
                lock(&gaps).extend(found);
                bytes
            }
        }
    }
}

fn check_segment(directory: &dyn Directory, segment: Segment, start: Position) -> (Vec<Range<Position>>, usize) {
    let Segment { header: header @ Header { number, .. }, end } = segment;
    let (name, at) = (format::segment_name(number), |offset| format::position(number, offset));
    let salvaged = || Ok(salvage(&*directory.open(&name, Access::Read)?)?.0.into());
    let bytes = match directory.read(&name).or_else(|_| salvaged()) {
        Ok(bytes) => bytes,
        Err(cause) if is_damage(&cause) => Default::default(),
        Err(_) => return (Vec::new(), 0),
    };
    // What lies beyond the end may be being written.
    let mut gaps = Scan::of(number, header.salt, &bytes[..end.min(bytes.len())], Some(end)).gaps;
    if Header::decode(number, &bytes).ok() != Some(header) {
        // The next start won't know the salt, unless it has the copy or can correct the header.
        let Ok(names) = directory.list() else { return (gaps, bytes.len()) };
        let has_copy = names.iter().filter_map(|name| HeaderCopy::named(name)).any(|copy| copy.header == header);
        if !bytes.is_empty() && (has_copy || Header::correct(number, &bytes) == Some(header)) {
            gaps.push(at(0)..at(1));
        } else {
            gaps.clear();
            gaps.push(start..at(end));
        }
    }
    (gaps, bytes.len())
}
