//! Puts parts in order, whichever way they came, and joins them into frames.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::packet::Shard;
use super::shards::{Assembly, PART_BYTES_MAX};
use super::{SPAN_BYTES_MAX, SPAN_PARTS_MAX, Violation};
use crate::FRAME_BYTES_MAX;

/// Each costs at least 150 µs, which a peer could otherwise ask for with every other packet.
const REBUILDS_PER_TURN_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Receiver {
    next: u64,
    ahead: BTreeMap<u64, Assembly>,
    ahead_bytes: usize,
    /// The parts so far of a frame that has more.
    frame: Vec<u8>,
    pub rebuilt: u64,
}

impl Receiver {
    pub fn next(&self) -> u64 {
        self.next
    }

    pub fn is_idle(&self) -> bool {
        self.ahead.is_empty() && self.frame.is_empty()
    }

    pub fn on_shard(&mut self, shard: Shard, data: &[u8]) -> Result<(), Violation> {
        let Some(distance) = shard.part.checked_sub(self.next) else { return Ok(()) };
        let assembly = self.ahead.entry(shard.part).or_insert_with(|| {
            self.ahead_bytes += usize::from(shard.part_bytes);
            Assembly::new(shard)
        });
        if distance >= SPAN_PARTS_MAX as u64 || self.ahead_bytes > SPAN_BYTES_MAX + PART_BYTES_MAX {
            return Err(Violation("it sent too far ahead"));
        }
        assembly.add(shard, data).ok_or(Violation("its shards contradict each other"))
    }

    /// A sender puts every undelivered part on the stream before any later one.
    pub fn on_part(&mut self, number: u64, part: Bytes, more: bool, frames: &mut Vec<Bytes>) -> Result<(), Violation> {
        match number.cmp(&self.next) {
            std::cmp::Ordering::Less => Ok(()),
            std::cmp::Ordering::Equal => self.append(part, more, frames),
            std::cmp::Ordering::Greater => Err(Violation("it skipped a part")),
        }
    }

    pub fn has_ready(&self) -> bool {
        self.ahead.get(&self.next).is_some_and(Assembly::suffices)
    }

    /// Adds the frames that are whole, or as many as a turn has time for.
    pub fn take_frames(&mut self, frames: &mut Vec<Bytes>) -> Result<(), Violation> {
        let mut rebuilds = REBUILDS_PER_TURN_MAX;
        while rebuilds > 0
            && self.has_ready()
            && let Some(assembly) = self.remove_next()
        {
            rebuilds -= usize::from(assembly.needs_parity());
            self.rebuilt += u64::from(assembly.needs_parity());
            let (part, more) = assembly.finish().ok_or(Violation("its parity is malformed"))?;
            self.append(part, more, frames)?;
        }
        Ok(())
    }

    fn remove_next(&mut self) -> Option<Assembly> {
        self.ahead.remove(&self.next).inspect(|assembly| self.ahead_bytes -= assembly.part_bytes())
    }

    fn append(&mut self, part: Bytes, more: bool, frames: &mut Vec<Bytes>) -> Result<(), Violation> {
        self.remove_next();
        self.next += 1;
        if self.frame.len() + part.len() > FRAME_BYTES_MAX {
            return Err(Violation("a frame is too large"));
        }
        if !more && self.frame.is_empty() {
            frames.push(part);
        } else {
            self.frame.extend_from_slice(&part);
            frames.extend((!more).then(|| std::mem::take(&mut self.frame).into()));
        }
        Ok(())
    }
}
