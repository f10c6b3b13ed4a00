//! Which legs of a bundle compete for a pool, and what searching among their choices may cost.

use chimera_ops::wire::{Bundle, Choice, Want};
use smallvec::SmallVec;

use crate::joint::options::{Offer, offers};
use crate::pools::change::UNKNOWN_POOL;

/// A leader charges a search this many times the work of trying each option once. Under rules 2 it ends there.
const BUDGET_FACTOR: u64 = 16;
const BUDGET_MIN: u64 = 1_024;
pub const BUDGET_MAX: u64 = 40_000;

/// Legs, as bits.
pub type Legs = u8;

pub fn budget(bundle: &Bundle) -> u64 {
    (BUDGET_FACTOR * bundle.choices.iter().map(Choice::work).sum::<u64>()).clamp(BUDGET_MIN, BUDGET_MAX)
}

/// Whether two legs are on one ledger, and one of them has a choice that matters to the other.
#[inline]
pub fn may_compete(bundle: &Bundle) -> bool {
    let is_plain = |options: &[Choice]| matches!(options, [Choice { want: Want::Lowest(_), .. }]);
    let has_rival =
        |own: &Choice| bundle.choices.iter().any(|other| other.ledger == own.ledger && other.leg != own.leg);
    bundle.legs().any(|options| !is_plain(options) && has_rival(&options[0]))
}

/// Whether two legs name the same pool.
pub fn compete(bundle: &Bundle, numbers: &[u32]) -> bool {
    shared_pools(offers(bundle, numbers)).next().is_some()
}

/// For each pool that several legs name, those legs.
fn shared_pools<'a>(offers: impl Iterator<Item = Offer<'a>>) -> impl Iterator<Item = Legs> {
    let mut uses: SmallVec<[_; 32]> = SmallVec::new();
    for Offer { choice, numbers } in offers {
        let known = numbers.iter().filter(|&&number| number != UNKNOWN_POOL);
        uses.extend(known.map(|&number| ((choice.ledger, number), 1 << choice.leg)));
    }
    uses.sort_unstable();
    uses.dedup_by(|later, first| {
        first.1 |= if later.0 == first.0 { later.1 } else { 0 };
        later.0 == first.0
    });
    uses.into_iter().map(|(_, legs): (_, Legs)| legs).filter(|legs| legs.count_ones() > 1)
}

/// For each leg, itself and those with which it shares a pool.
pub fn rivals<'a>(offers: impl Iterator<Item = Offer<'a>>) -> [Legs; Legs::BITS as usize] {
    let mut rivals = std::array::from_fn(|leg| 1 << leg);
    for legs in shared_pools(offers) {
        members(legs).for_each(|leg| rivals[leg] |= legs);
    }
    rivals
}

pub fn members(legs: Legs) -> impl Iterator<Item = usize> {
    (0..Legs::BITS as usize).filter(move |leg| legs >> leg & 1 == 1)
}

pub struct OutOfBudget;

pub fn spend(budget: &mut u64, work: u64) -> Result<(), OutOfBudget> {
    let left = budget.checked_sub(work);
    *budget = left.unwrap_or(0);
    left.map(drop).ok_or(OutOfBudget)
}
