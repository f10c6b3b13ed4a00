//! Splits a byte stream into lines of bounded length.

/// A line without its ending, or the news that it was too long to keep.
#[derive(Debug, PartialEq, Eq)]
pub enum Line<'a> {
    Whole(&'a [u8]),
    TooLong,
}

pub struct Lines {
    bytes_max: usize,
    /// The start of a line whose end hasn't come.
    partial: Vec<u8>,
    /// The current line was reported as too long, and the rest of it is ignored.
    skipping: bool,
}

impl Lines {
    pub fn new(bytes_max: usize) -> Lines {
        Lines { bytes_max, partial: Vec::new(), skipping: false }
    }

    pub fn held_bytes(&self) -> usize {
        self.partial.capacity()
    }

    /// Hands over each line that `chunk` completes, leaving out blank ones.
    pub fn feed(&mut self, mut chunk: &[u8], mut take: impl FnMut(Line<'_>)) {
        while !chunk.is_empty() {
            let end = memchr::memchr(b'\n', chunk);
            let (piece, rest) = end.map_or((chunk, &[][..]), |end| (&chunk[..end], &chunk[end + 1..]));
            chunk = rest;
            if !self.skipping && self.partial.len() + piece.len() > self.bytes_max {
                self.skipping = true;
                take(Line::TooLong);
            }
            if !self.skipping && (end.is_none() || !self.partial.is_empty()) {
                self.partial.extend_from_slice(piece);
            }
            if end.is_some() {
                let line = if self.partial.is_empty() { piece } else { &self.partial };
                if !self.skipping && !line.trim_ascii().is_empty() {
                    take(Line::Whole(line));
                }
                self.partial.clear();
                self.skipping = false;
            }
        }
    }
}
