//! Sets of a pool's units.

use std::fmt;
use std::str::FromStr;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::codec::{List, Var, Word, append, malformed};

/// The units from `first` to `last`, both included.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Run {
    pub first: u16,
    pub last: u16,
}

impl Run {
    pub fn size(self) -> usize {
        usize::from(self.last - self.first) + 1
    }

    /// Its encoding, of six bytes at most.
    #[inline(always)]
    pub fn word(self) -> Word {
        let more = self.last - self.first;
        Word::short(self.first).then(if more < 0x80 { Word::byte(more as u8) } else { Word::short(more) })
    }
}

/// A set of units as ascending runs with gaps between them. It takes 32 bytes until it has more than six runs.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Units(SmallVec<[Run; 6]>);

impl Units {
    /// Every unit that a pool can have.
    pub fn every() -> Units {
        Run { first: 0, last: u16::MAX }.into()
    }

    /// The runs must be ascending and apart, as those of [`Units::runs`] are.
    #[inline]
    pub fn of_runs(runs: &[Run]) -> Units {
        Units(SmallVec::from_slice(runs))
    }

    #[inline]
    pub fn runs(&self) -> &[Run] {
        &self.0
    }

    #[inline]
    pub fn len(&self) -> usize {
        if let [run] = self.runs() { run.size() } else { self.0.iter().map(|run| run.size()).sum() }
    }

    /// Appends its encoding.
    #[inline(always)]
    pub fn push(&self, bytes: &mut Vec<u8>) {
        #[inline(never)]
        fn push_any(units: &Units, bytes: &mut Vec<u8>) {
            append(bytes, units);
        }
        if let [run] = self.runs() { Word::byte(1).then(run.word()).push(bytes) } else { push_any(self, bytes) }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = u16> + '_ {
        self.0.iter().flat_map(|run| run.first..=run.last)
    }

    /// The lowest `count` units, or all if there are fewer.
    #[inline]
    pub fn lowest(&self, count: usize) -> Units {
        Units::lowest_of(self.0.iter().copied(), count)
    }

    pub fn highest(&self, count: usize) -> Units {
        self.without(&self.lowest(self.len().saturating_sub(count)))
    }

    /// The lowest `count` units of runs that are ascending and apart.
    #[inline]
    pub fn lowest_of(mut runs: impl Iterator<Item = Run>, mut count: usize) -> Units {
        let mut lowest = Units::default();
        while count > 0
            && let Some(run) = runs.next()
        {
            let taken = count.min(run.size());
            lowest.0.push(Run { first: run.first, last: run.first + (taken - 1) as u16 });
            count -= taken;
        }
        lowest
    }

    /// Puts a run in, or else takes it out.
    #[inline]
    pub fn set(&mut self, run: Run, member: bool) {
        if member { self.insert(run) } else { self.remove(run) }
    }

    pub fn insert(&mut self, run: Run) {
        let start = self.0.partition_point(|own| u32::from(own.last) + 1 < u32::from(run.first));
        let end = self.0.partition_point(|own| u32::from(own.first) <= u32::from(run.last) + 1);
        if start == end {
            return self.0.insert(start, run);
        }
        self.0[start] = Run { first: run.first.min(self.0[start].first), last: run.last.max(self.0[end - 1].last) };
        if end > start + 1 {
            self.0.drain(start + 1..end);
        }
    }

    #[inline]
    pub fn remove(&mut self, run: Run) {
        match self.0.first_mut() {
            // Nearly every booking takes from the bottom.
            Some(lowest) if lowest.first == run.first && lowest.last > run.last => lowest.first = run.last + 1,
            _ => self.cut(run),
        }
    }

    fn cut(&mut self, run: Run) {
        let span = self.overlapping(run);
        if span.is_empty() {
            return;
        }
        let (first, last) = (self.0[span.start].first, self.0[span.end - 1].last);
        let below = (first < run.first).then(|| Run { first, last: run.first - 1 });
        let above = (last > run.last).then(|| Run { first: run.last + 1, last });
        self.0.drain(span.clone());
        above.into_iter().chain(below).for_each(|rest| self.0.insert(span.start, rest));
    }

    fn overlapping(&self, run: Run) -> std::ops::Range<usize> {
        self.0.partition_point(|own| own.last < run.first)..self.0.partition_point(|own| own.first <= run.last)
    }

    pub fn intersection(&self, other: &Units) -> Units {
        let mut common = Units::default();
        for &run in &other.0 {
            let clip = |own: &Run| Run { first: own.first.max(run.first), last: own.last.min(run.last) };
            common.0.extend(self.0[self.overlapping(run)].iter().map(clip));
        }
        common
    }

    pub fn union(&self, other: &Units) -> Units {
        let (mut all, mut runs) = (Units::default(), [self.runs(), other.runs()].concat());
        // This sort only merges the two, and each run then goes at the end.
        runs.sort_by_key(|run| run.first);
        for run in runs {
            match all.0.last_mut().filter(|last| u32::from(run.first) <= u32::from(last.last) + 1) {
                Some(last) => last.last = last.last.max(run.last),
                None => all.0.push(run),
            }
        }
        all
    }

    pub fn without(&self, other: &Units) -> Units {
        let (mut gaps, mut next) = (Units::default(), Some(0));
        for run in &other.0 {
            gaps.0.extend(next.filter(|&first| first < run.first).map(|first| Run { first, last: run.first - 1 }));
            next = run.last.checked_add(1);
        }
        gaps.0.extend(next.map(|first| Run { first, last: u16::MAX }));
        self.intersection(&gaps)
    }
}

impl From<Run> for Units {
    #[inline]
    fn from(run: Run) -> Units {
        Units(SmallVec::from_buf_and_len([run; 6], 1))
    }
}

impl FromIterator<Run> for Units {
    fn from_iter<I: IntoIterator<Item = Run>>(runs: I) -> Units {
        // In ascending order each is inserted at the end, which moves nothing.
        let (mut units, mut runs) = (Units::default(), SmallVec::<[Run; 16]>::from_iter(runs));
        runs.sort_unstable_by_key(|run| run.first);
        runs.into_iter().for_each(|run| units.insert(run));
        units
    }
}

impl FromIterator<u16> for Units {
    fn from_iter<I: IntoIterator<Item = u16>>(units: I) -> Units {
        units.into_iter().map(|unit| Run { first: unit, last: unit }).collect()
    }
}

impl fmt::Display for Units {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, Run { first, last }) in self.0.iter().enumerate() {
            let comma = if index == 0 { "" } else { "," };
            if first == last { write!(f, "{comma}{first}") } else { write!(f, "{comma}{first}-{last}") }?;
        }
        Ok(())
    }
}

impl FromStr for Units {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Units, Self::Err> {
        let run = |range: &str| {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let run = Run { first: first.trim().parse().ok()?, last: last.trim().parse().ok()? };
            (run.first <= run.last).then_some(run)
        };
        let units: Option<Units> = text.split(',').map(run).collect();
        units.ok_or("must be inclusive ranges within 0-65535, such as 0-199 or 0-9,12")
    }
}

impl From<Units> for String {
    fn from(units: Units) -> String {
        units.to_string()
    }
}

impl TryFrom<String> for Units {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Units, Self::Error> {
        text.parse()
    }
}

impl BorshSerialize for Run {
    #[inline(always)]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        Var(self.first.into()).serialize(writer)?;
        Var((self.last - self.first).into()).serialize(writer)
    }
}

impl BorshDeserialize for Run {
    #[inline(always)]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Run> {
        let first: u16 = Var::read(reader)?;
        let last = first.checked_add(Var::read(reader)?).ok_or_else(|| malformed("a unit is out of range"))?;
        Ok(Run { first, last })
    }
}

impl BorshSerialize for Units {
    #[inline(always)]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        Var(self.0.len() as u64).serialize(writer)?;
        self.0.iter().try_for_each(|run| run.serialize(writer))
    }
}

impl BorshDeserialize for Units {
    #[inline(always)]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Units> {
        #[inline(never)]
        fn read_any(count: usize, reader: &mut impl Read) -> io::Result<Units> {
            let mut runs = List::<Run, 6>::default();
            runs.read_items_over(count, reader)?;
            let apart = runs.is_sorted_by(|a, b| u32::from(a.last) + 1 < u32::from(b.first));
            if apart { Ok(Units(runs.0)) } else { Err(malformed("runs of units are out of order")) }
        }
        match Var::read(reader)? {
            1 => Run::deserialize_reader(reader).map(Units::from),
            count => read_any(count, reader),
        }
    }
}
