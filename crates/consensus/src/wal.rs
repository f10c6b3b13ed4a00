//! The write-ahead log: its records, what a start learns from them, and what is known of its damage.

mod audit;
mod graft;
mod record;
mod stranded;
mod survey;

use std::ops::Range;
use std::time::Duration;

use chimera_types::{Disk, Hash, Height, Position};

use crate::durations::VOTES_BURIED_MAX;

pub use self::audit::Audit;
pub use self::graft::{Reach, graft};
pub use self::record::Record;
pub(crate) use self::stranded::Stranded;
pub use self::survey::OpenError;
pub(crate) use self::survey::{Comeback, Survey};

/// Every block and every quorum has a height, a hash and more.
const BLOCK_NAME_BYTES: u64 = (size_of::<Height>() + size_of::<Hash>()) as u64;

#[derive(Default)]
pub(crate) struct Wal {
    /// Gaps whose records have been written again or were never needed, ascending and apart.
    repaired: Vec<Range<Position>>,
    /// Gaps that are under repair.
    open: Vec<Range<Position>>,
    /// Damage has been found, to the log or to pieces, and its repair hasn't been reported.
    repairing: bool,
    votes_are_buried: bool,
    repeat_votes_at: Option<Duration>,
}

impl Wal {
    pub fn new(repaired: Vec<Range<Position>>) -> Wal {
        Wal { repaired, ..Wal::default() }
    }

    pub fn append(&mut self, record: &Record, disk: &mut impl Disk) -> Position {
        self.votes_are_buried = !matches!(record, Record::Voter { .. });
        self.repeat_votes_at.take_if(|_| !self.votes_are_buried);
        record.append_to(disk)
    }

    pub fn are_votes_buried(&self) -> bool {
        self.votes_are_buried
    }

    /// Whether the votes should be logged again, so that they are the last record of a log that has gone quiet.
    pub fn wants_votes(&mut self, now: Duration) -> bool {
        self.votes_are_buried && *self.repeat_votes_at.get_or_insert(now + VOTES_BURIED_MAX) <= now
    }

    /// Takes the gaps that a disk reports, and returns those that are news.
    pub fn note_gaps(&mut self, mut gaps: Vec<Range<Position>>) -> Vec<Range<Position>> {
        gaps.retain(|gap| {
            let covers = |known: &Range<Position>| known.start <= gap.start && gap.end <= known.end;
            let is_news = !self.repaired.iter().chain(&self.open).any(covers);
            self.open.extend(is_news.then(|| gap.clone()));
            is_news
        });
        gaps
    }

    pub fn open_gaps(&self) -> usize {
        self.open.len()
    }

    /// Where the last gap begins that had room for a block or a quorum, whether or not it counts as repaired.
    pub fn last_gap(&self, disk: &impl Disk) -> Option<Position> {
        let has_room = |gap: &&Range<Position>| disk.bytes_lost_max(gap) > BLOCK_NAME_BYTES;
        self.repaired.iter().chain(&self.open).filter(has_room).map(|gap| gap.start).max()
    }

    pub fn begin_repair(&mut self) {
        self.repairing = true;
    }

    pub fn is_repairing(&self) -> bool {
        self.repairing
    }

    /// Counts every gap as repaired. The log must then be told, with [`Wal::repairs`].
    pub fn end_repair(&mut self) {
        self.repairing = false;
        self.repaired.append(&mut self.open);
        self.repaired.sort_by_key(|gap| gap.start);
        self.repaired.dedup_by(|next, gap| {
            let touches = next.start <= gap.end;
            gap.end = if touches { gap.end.max(next.end) } else { gap.end };
            touches
        });
    }

    pub fn repairs(&self) -> Option<Record> {
        (!self.repaired.is_empty()).then(|| Record::Repaired(self.repaired.clone()))
    }

    pub fn drop_before(&mut self, position: Position, disk: &mut impl Disk) {
        self.repaired.retain(|gap| gap.end > position);
        // Once the files before it have gone, a disk reports a gap as beginning at 0.
        if let Some(first) = self.repaired.first_mut().filter(|gap| (1..=position).contains(&gap.start)) {
            first.start = 0;
            self.repairs().into_iter().for_each(|record| _ = self.append(&record, disk));
        }
        disk.drop_before(position);
    }
}

#[cfg(test)]
#[allow(clippy::single_range_in_vec_init, reason = "they are lists of gaps")]
mod tests {
    use super::*;

    #[test]
    fn a_repaired_gap_is_no_news_after_a_restart_unless_it_has_grown() {
        let mut wal = Wal::default();
        assert_eq!(wal.note_gaps(vec![10..20, 20..30, 12..13]), [10..20, 20..30]);
        wal.end_repair();
        let Some(Record::Repaired(repaired)) = wal.repairs() else { panic!("nothing to log") };
        let mut wal = Wal::new(repaired);
        assert_eq!(wal.note_gaps(vec![10..30, 8..30]), [8..30]);
        assert_eq!(wal.open_gaps(), 1);
    }
}
