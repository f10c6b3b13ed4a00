//! Choosing the free units that a move, a pull or a withdrawal takes, and hiding some from a booking.

use std::ops::Range;

use chimera_ops::Units;
use chimera_ops::wire::Amount;

use crate::pools::Pools;

/// One operation stops at the pool that would take it past this many separate ranges of units. Any one pool fits.
pub const RANGES_MAX: usize = 1 << 16;
/// One with `same_units` or `all_or_none` is refused beyond that, and once it has had to compare this many.
const RUNS_SEEN_MAX: usize = 16 * RANGES_MAX;

/// What an operation can take from one pool.
#[derive(Clone, Default)]
pub struct Pick {
    pub units: Units,
    /// It would take more if every block were settled.
    pub is_short: bool,
    /// It would take more if the awaited blocks were.
    pub awaits: bool,
    pub runs_seen: usize,
}

impl Pools {
    /// Makes those of these units that are free seem taken, and returns how many runs they form. The pool gets a copy of
    /// its free units for that, so it costs one pass however many runs there are.
    pub fn hide(&mut self, pool: u32, units: &Units) -> usize {
        self.table.hide(pool, units)
    }

    /// All changes since the first [`Pools::hide`] must have been undone.
    pub fn show_hidden(&mut self) {
        self.table.show_hidden();
    }

    /// The unsettled blocks start at `awaited.start` in the journal, and those that are worth waiting for end with it.
    pub fn pick(&self, pool: u32, amount: &Amount, awaited: &Range<u64>) -> Pick {
        let (free, (releases, seen)) = (self.free(pool), self.releases(pool, awaited.start));
        let unsettled: Units = releases.iter().map(|&(_, run)| run).collect();
        let (wanted, mut runs_seen) = match amount {
            Amount::UpTo(count) => (free.lowest(*count as usize + unsettled.len()), seen),
            Amount::Units(units) | Amount::Strict { among: units, .. } => {
                (free.intersection(units), seen + units.runs().len())
            }
        };
        runs_seen += wanted.runs().len();
        let units = wanted.without(&unsettled).lowest(amount.most());
        let is_short = units.len() < amount.most().min(wanted.len());
        let early = || releases.iter().filter(|(at, _)| awaited.contains(at)).map(|&(_, run)| run).collect::<Units>();
        Pick { units, is_short, awaits: is_short && !wanted.intersection(&early()).is_empty(), runs_seen }
    }

    /// What an [`Amount::Strict`] can take from each pool, unless that has too many ranges, and how many runs it looked at.
    pub fn pick_strictly(&self, numbers: &[u32], amount: &Amount, awaited: &Range<u64>) -> (Option<Vec<Pick>>, usize) {
        let Amount::Strict { count, among, same_units, all_or_none } = amount else { return (None, 0) };
        let (count, mut among, mut runs_seen) = (*count as usize, among.clone(), 0);
        let mut shared = (*same_units).then(Pick::default);
        if let Some(Pick { units, is_short, awaits, .. }) = &mut shared {
            let (mut unsettled, mut early) = (Units::default(), Units::default());
            for &pool in numbers {
                let (releases, seen) = self.releases(pool, awaited.start);
                runs_seen += seen + among.runs().len() + self.fragments(pool);
                if runs_seen > RUNS_SEEN_MAX {
                    return (None, runs_seen);
                }
                among = self.free(pool).intersection(&among);
                releases.iter().for_each(|&(_, run)| unsettled.insert(run));
                releases.iter().filter(|(at, _)| awaited.contains(at)).for_each(|&(_, run)| early.insert(run));
            }
            *units = among.without(&unsettled).lowest(count);
            *is_short = units.len() < count.min(among.len());
            *awaits = *is_short && !among.intersection(&early).is_empty();
        }
        let (mut picks, mut ranges, mut can_be_met) = (Vec::new(), 0, true);
        for &pool in numbers {
            let pick = shared.clone().unwrap_or_else(|| self.pick(pool, amount, awaited));
            (ranges, runs_seen) = (ranges + pick.units.runs().len(), runs_seen + pick.runs_seen);
            if ranges > RANGES_MAX || runs_seen > RUNS_SEEN_MAX {
                return (None, runs_seen);
            }
            can_be_met &=
                pick.units.len() == count || (pick.is_short && self.free(pool).intersection(&among).len() >= count);
            picks.push(pick);
        }
        if *all_or_none && picks.iter().any(|pick| pick.units.len() < count) {
            // It waits for unsettled units only if those would make it whole.
            picks = vec![Pick { is_short: can_be_met, ..Pick::default() }];
        }
        (Some(picks), runs_seen)
    }
}
