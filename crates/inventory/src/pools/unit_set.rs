//! A set of units that is kept as a bitmap once it has many runs, so that nothing done to it costs more than a pass
//! over 8 KiB. Its form has no effect on the state. See journal/fragmented-pools.md.

use std::borrow::Borrow;
use std::ops::Range;
use std::sync::Arc;

use chimera_ops::limits::UNITS_PER_POOL_MAX;
use chimera_ops::{Run, Units};

const WORD_BITS: usize = u64::BITS as usize;
const WORDS: usize = UNITS_PER_POOL_MAX / WORD_BITS;
/// Sets are intersected this many words at a time, so that a search ends soon after it has found enough.
const WINDOW_WORDS: usize = 64;
/// A set with more runs becomes a bitmap, and stays one until it has half as many.
pub const LISTED_RUNS_MAX: usize = 512;
/// Sets with no more runs than this are intersected faster as lists.
const FEW_RUNS: usize = 4;

#[derive(Clone)]
pub enum UnitSet {
    Listed(Units),
    Bitmap { words: Arc<[u64; WORDS]>, runs: usize },
}

impl Default for UnitSet {
    fn default() -> UnitSet {
        UnitSet::Listed(Units::default())
    }
}

impl From<Units> for UnitSet {
    fn from(units: Units) -> UnitSet {
        if units.runs().len() <= LISTED_RUNS_MAX {
            return UnitSet::Listed(units);
        }
        let mut words = [0; WORDS];
        units.runs().iter().for_each(|&run| fill(&mut words, span(run), true));
        UnitSet::Bitmap { words: Arc::new(words), runs: units.runs().len() }
    }
}

impl UnitSet {
    pub fn run_count(&self) -> usize {
        match self {
            UnitSet::Listed(units) => units.runs().len(),
            UnitSet::Bitmap { runs, .. } => *runs,
        }
    }

    pub fn count(&self) -> usize {
        match self {
            UnitSet::Listed(units) => units.len(),
            UnitSet::Bitmap { words, .. } => words.iter().map(|word| word.count_ones() as usize).sum(),
        }
    }

    pub fn is_bitmap(&self) -> bool {
        matches!(self, UnitSet::Bitmap { .. })
    }

    pub fn to_units(&self) -> Units {
        self.lowest(UNITS_PER_POOL_MAX)
    }

    /// The lowest `count` units, or all if there are fewer.
    pub fn lowest(&self, count: usize) -> Units {
        match self {
            UnitSet::Listed(units) => units.lowest(count),
            UnitSet::Bitmap { words, .. } => {
                Units::lowest_of(runs_in(&words[..], 0..UNITS_PER_POOL_MAX).map(|bits| run(bits, 0)), count)
            }
        }
    }

    pub fn intersection(&self, other: &Units) -> Units {
        match self {
            UnitSet::Listed(units) if units.runs().len() < other.runs().len() => other.intersection(units),
            UnitSet::Listed(units) => units.intersection(other),
            UnitSet::Bitmap { words, .. } => {
                let common = other.runs().iter().flat_map(|&wanted| runs_in(&words[..], span(wanted)));
                Units::lowest_of(common.map(|bits| run(bits, 0)), UNITS_PER_POOL_MAX)
            }
        }
    }

    pub fn intersects(&self, other: &Units) -> bool {
        match self {
            UnitSet::Listed(_) => !self.intersection(other).is_empty(),
            UnitSet::Bitmap { words, .. } => {
                other.runs().iter().any(|&wanted| !next(&words[..], span(wanted), true).is_empty())
            }
        }
    }

    /// The set less those of `other`, and how many runs those form, if it has any of them.
    pub fn without(&self, other: &Units) -> Option<(UnitSet, usize)> {
        self.intersects(other).then(|| match self {
            UnitSet::Listed(units) => (units.without(other).into(), self.intersection(other).runs().len()),
            UnitSet::Bitmap { words, .. } => {
                let mut rest = **words;
                other.runs().iter().for_each(|&run| fill(&mut rest, span(run), false));
                let lost: [u64; WORDS] = std::array::from_fn(|at| words[at] ^ rest[at]);
                let rest = UnitSet::Bitmap { runs: count_starts(&rest, 0..WORDS), words: Arc::new(rest) };
                let is_small = rest.run_count() <= LISTED_RUNS_MAX / 2;
                (if is_small { UnitSet::Listed(rest.to_units()) } else { rest }, count_starts(&lost, 0..WORDS))
            }
        })
    }

    /// Puts a run in, or else takes it out.
    pub fn set(&mut self, run: Run, member: bool) {
        match self {
            UnitSet::Listed(units) => {
                units.set(run, member);
                if units.runs().len() > LISTED_RUNS_MAX {
                    *self = std::mem::take(units).into();
                }
            }
            UnitSet::Bitmap { words, runs } => {
                let (words, bits) = (Arc::make_mut(words), span(run));
                // The unit just above may start a run, or cease to.
                let touched = bits.start / WORD_BITS..WORDS.min(bits.end / WORD_BITS + 1);
                *runs -= count_starts(words, touched.clone());
                fill(words, bits, member);
                *runs += count_starts(words, touched);
                if *runs <= LISTED_RUNS_MAX / 2 {
                    *self = UnitSet::Listed(self.to_units());
                }
            }
        }
    }

    /// The lowest `count` units that all the sets have, or all of those if there are fewer.
    pub fn lowest_in_all(sets: &[impl Borrow<UnitSet>], count: usize) -> Units {
        let sets = || sets.iter().map(Borrow::borrow);
        if sets().all(|set| set.run_count() <= FEW_RUNS) {
            let first = sets().next().map(UnitSet::to_units).unwrap_or_default();
            return sets().skip(1).fold(first, |common, set| set.intersection(&common)).lowest(count);
        }
        let (mut found, mut missing) = (Units::default(), count);
        for first_word in (0..WORDS).step_by(WINDOW_WORDS) {
            let mut window = [u64::MAX; WINDOW_WORDS];
            if sets().all(|set| set.narrow(&mut window, first_word)) {
                let runs = runs_in(&window, 0..WINDOW_WORDS * WORD_BITS).map(|bits| run(bits, first_word));
                let more = Units::lowest_of(runs, missing);
                missing -= more.len();
                more.runs().iter().for_each(|&run| found.insert(run));
            }
            if missing == 0 {
                break;
            }
        }
        found
    }

    /// Clears the window's bits for the units that this set lacks, and says whether any are left.
    fn narrow(&self, window: &mut [u64; WINDOW_WORDS], first_word: usize) -> bool {
        match self {
            UnitSet::Bitmap { words, .. } => window.iter_mut().zip(&words[first_word..]).for_each(|(a, b)| *a &= b),
            UnitSet::Listed(units) => {
                let (start, bits, runs) = (first_word * WORD_BITS, WINDOW_WORDS * WORD_BITS, units.runs());
                let rest = runs[runs.partition_point(|run| usize::from(run.last) < start)..].iter();
                let mut gap_start = 0;
                for own in rest.map(|&run| span(run)).take_while(|own| own.start < start + bits) {
                    fill(window, gap_start..own.start.saturating_sub(start), false);
                    gap_start = own.end - start;
                }
                fill(window, gap_start..bits, false);
            }
        }
        window.iter().fold(0, |any, word| any | word) != 0
    }
}

fn span(run: Run) -> Range<usize> {
    usize::from(run.first)..usize::from(run.last) + 1
}

fn run(bits: Range<usize>, first_word: usize) -> Run {
    let offset = first_word * WORD_BITS;
    Run { first: (offset + bits.start) as u16, last: (offset + bits.end - 1) as u16 }
}

fn fill(words: &mut [u64], bits: Range<usize>, value: bool) {
    if bits.is_empty() {
        return;
    }
    let (first, last) = (bits.start / WORD_BITS, (bits.end - 1) / WORD_BITS);
    let (low, high) = (u64::MAX << (bits.start % WORD_BITS), u64::MAX >> (WORD_BITS - 1 - (bits.end - 1) % WORD_BITS));
    let apply = |word: &mut u64, mask: u64| *word = if value { *word | mask } else { *word & !mask };
    if first == last {
        return apply(&mut words[first], low & high);
    }
    apply(&mut words[first], low);
    words[first + 1..last].fill(if value { u64::MAX } else { 0 });
    apply(&mut words[last], high);
}

/// What is left of `bits` from the first one that has this value.
fn next(words: &[u64], bits: Range<usize>, value: bool) -> Range<usize> {
    let (flip, mut at) = (if value { 0 } else { u64::MAX }, bits.start);
    while at < bits.end {
        let rest = (words[at / WORD_BITS] ^ flip) >> (at % WORD_BITS);
        if rest != 0 {
            return bits.end.min(at + rest.trailing_zeros() as usize)..bits.end;
        }
        at = (at / WORD_BITS + 1) * WORD_BITS;
    }
    bits.end..bits.end
}

fn runs_in(words: &[u64], mut bits: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let start = Some(next(words, bits.clone(), true)).filter(|rest| !rest.is_empty())?;
        bits = next(words, start.clone(), false);
        Some(start.start..bits.start)
    })
}

/// How many runs start in these words.
fn count_starts(words: &[u64], span: Range<usize>) -> usize {
    let carry = |at: usize| at.checked_sub(1).map_or(0, |below| words[below] >> (WORD_BITS - 1));
    span.map(|at| (words[at] & !(words[at] << 1 | carry(at))).count_ones() as usize).sum()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn any_run(length_max: u16) -> impl Strategy<Value = Run> {
        let first = prop_oneof![any::<u16>(), 4_000..4_200u16, 65_400..=u16::MAX, 0..130u16];
        (first, 0..length_max).prop_map(|(first, more)| Run { first, last: first.saturating_add(more) })
    }

    fn any_units() -> impl Strategy<Value = Units> {
        let runs = |length, count| prop::collection::vec(any_run(length), count).prop_map(Units::from_iter);
        prop_oneof![runs(20_000, 0..4), runs(200, 0..300), runs(20, 1_900..2_600)]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn either_form_behaves_as_a_list_of_runs(
            mut model in any_units(),
            others in prop::collection::vec(any_units(), 1..4),
            edits in prop::collection::vec((prop_oneof![9 => any_run(3), 1 => any_run(30_000)], any::<bool>()), 0..60),
            count in prop_oneof![1..20usize, 1..70_000usize],
        ) {
            let mut set = UnitSet::from(model.clone());
            for (run, member) in edits {
                set.set(run, member);
                model.set(run, member);
                prop_assert_eq!(set.run_count(), model.runs().len());
            }
            prop_assert_eq!(set.to_units(), model.clone());
            prop_assert_eq!(set.lowest(count), model.iter().take(count).collect());
            prop_assert_eq!(set.intersection(&others[0]), model.intersection(&others[0]));
            prop_assert_eq!(set.intersects(&others[0]), !model.intersection(&others[0]).is_empty());
            let lost = model.intersection(&others[0]).runs().len();
            let rest = set.without(&others[0]).map(|(rest, lost)| (rest.run_count(), rest.to_units(), lost));
            let expected = model.without(&others[0]);
            prop_assert_eq!(rest, (lost > 0).then_some((expected.runs().len(), expected, lost)));
            let common = others.iter().fold(model, |all, units| all.intersection(units));
            let sets: Vec<UnitSet> = others.into_iter().map(UnitSet::from).chain([set]).collect();
            prop_assert_eq!(UnitSet::lowest_in_all(&sets, count), common.lowest(count));
        }
    }
}
