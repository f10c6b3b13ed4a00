//! Gives units to the legs that need the same ones in all their pools, so that no two with a common pool get the same.
//!
//! It goes through the units from the lowest, and gives each to the earliest legs that can have it. A state is what the legs
//! still need. One that has failed from some unit on is never tried from there again, which bounds the work.

use std::collections::BTreeMap;

use chimera_ops::Units;
use chimera_ops::limits::LEGS_MAX;

use crate::joint::rivalry::{Legs, OutOfBudget, members, spend};

/// What a lookup or an allocation costs, in steps such as one comparison.
pub const LOOKUP_STEPS: usize = 32;

pub struct Need<'a> {
    pub count: usize,
    /// Ascending.
    pub candidates: &'a [u16],
    /// Itself and those with which it shares a pool, by their positions among the needs.
    pub rivals: Legs,
}

/// Some needs may together have only so many units that aren't `kept`.
#[derive(Clone, Copy, PartialEq)]
pub struct Ration<'a> {
    pub needs: Legs,
    pub kept: &'a Units,
    pub others: u8,
    /// Each of their last so many uses up one of the [`Rations::spare`] units.
    pub optional: u8,
}

pub struct Rations<'a> {
    /// Each with the number of pools that have it.
    pub each: Vec<(Ration<'a>, usize)>,
    pub spare: usize,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    counts: [u8; LEGS_MAX],
    rations: Vec<u8>,
}

/// For each set of mutual rivals, how many more candidates it has left than it needs.
type Slack = Vec<(Legs, usize)>;

struct Matching<'a> {
    /// Each candidate with the needs that can have it.
    open: Vec<(u16, Legs)>,
    /// The sets of needs that can share a unit, the earliest first, each with all its rivals.
    takers: Vec<(Legs, Legs)>,
    rations: &'a [(Ration<'a>, usize)],
    spare: usize,
    failed_from: BTreeMap<State, usize>,
    given: Vec<Vec<u16>>,
    steps: &'a mut u64,
}

/// The units of each need, if all can be served.
pub fn serve(
    needs: &[Need],
    Rations { each: rations, spare }: &Rations,
    steps: &mut u64,
) -> Result<Option<Vec<Units>>, OutOfBudget> {
    // A need with as many candidates as all need together can always be served from those.
    let most = if rations.is_empty() { needs.iter().map(|need| need.count).sum() } else { usize::MAX };
    let mut open = BTreeMap::<u16, Legs>::new();
    for (at, need) in needs.iter().enumerate() {
        need.candidates.iter().take(most).for_each(|&unit| *open.entry(unit).or_default() |= 1 << at);
    }
    let (open, mut takers, mut slack) = (Vec::from_iter(open), Vec::new(), Slack::new());
    spend(steps, (LOOKUP_STEPS * (4 + open.len()) + (needs.len() << needs.len())) as u64)?;
    for set in 1..=Legs::MAX >> (LEGS_MAX - needs.len()) {
        if members(set).all(|at| needs[at].rivals & set == 1 << at) {
            takers.push((set, members(set).fold(0, |all, at| all | needs[at].rivals)));
        }
        if members(set).all(|at| needs[at].rivals & set == set) {
            spend(steps, open.len() as u64)?;
            let candidates = open.iter().filter(|(_, legs)| legs & set != 0).count();
            let Some(spare) = candidates.checked_sub(members(set).map(|at| needs[at].count).sum()) else {
                return Ok(None);
            };
            slack.push((set, spare));
        }
    }
    takers.sort_by_key(|(set, _)| !set.reverse_bits());
    let counts = std::array::from_fn(|at| needs.get(at).map_or(0, |need| need.count as u8));
    let state = State { counts, rations: rations.iter().map(|(ration, _)| ration.others).collect() };
    let given = vec![Vec::new(); needs.len()];
    let mut matching = Matching { open, takers, rations, spare: *spare, failed_from: BTreeMap::new(), given, steps };
    Ok(matching.fill(0, state, slack)?.then(|| matching.given.into_iter().map(Units::from_iter).collect()))
}

impl Matching<'_> {
    /// Serves what is left with the candidates from `start` on.
    fn fill(&mut self, start: usize, state: State, mut slack: Slack) -> Result<bool, OutOfBudget> {
        let needy: Legs = (0..LEGS_MAX).map(|at| Legs::from(state.counts[at] > 0) << at).sum();
        if needy == 0 {
            return Ok(true);
        }
        let end = self.failed_from.get(&state).copied().unwrap_or(self.open.len());
        for at in start..end {
            let (unit, open) = self.open[at];
            spend(self.steps, (LOOKUP_STEPS + self.takers.len() + slack.len()) as u64)?;
            // Without rations it never helps to keep a unit from a need that can have it.
            let (wanting, is_greedy) = (open & needy, self.rations.is_empty());
            for choice in 0..self.takers.len() {
                let (takers, rivals) = self.takers[choice];
                if takers & !wanting != 0 || (is_greedy && wanting & !rivals != 0) {
                    continue;
                }
                spend(self.steps, (LOOKUP_STEPS * (2 + self.rations.len()) + slack.len()) as u64)?;
                if let Some((state, slack)) = self.after(&state, unit, takers).zip(less(&slack, open, takers))
                    && self.fill(at + 1, state, slack)?
                {
                    members(takers).for_each(|need| self.given[need].insert(0, unit));
                    return Ok(true);
                }
            }
            match less(&slack, open, 0).filter(|_| wanting == 0 || !is_greedy) {
                Some(left) => slack = left,
                None => break,
            }
        }
        self.failed_from.insert(state, start.min(end));
        Ok(false)
    }

    fn after(&self, state: &State, unit: u16, takers: Legs) -> Option<State> {
        let (mut state, mut spare) = (state.clone(), self.spare);
        members(takers).for_each(|need| state.counts[need] -= 1);
        for (left, (Ration { needs, kept, optional, .. }, pools)) in state.rations.iter_mut().zip(self.rations) {
            *left = left.checked_sub((needs & takers != 0 && kept.iter().all(|own| own != unit)).into())?;
            spare = spare.checked_sub(pools * usize::from(optional.saturating_sub(*left)))?;
        }
        Some(state)
    }
}

/// What is left once a unit that was `open` to some needs has gone to `takers`. Nothing if some set then has too few.
fn less(slack: &Slack, open: Legs, takers: Legs) -> Option<Slack> {
    let mut left = slack.clone();
    for (set, spare) in &mut left {
        *spare = spare.checked_sub((*set & open != 0 && *set & takers == 0).into())?;
    }
    Some(left)
}
