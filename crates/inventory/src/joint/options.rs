//! Taking the units of one option of a leg.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, Choice, Want};
use chimera_ops::{Held, Reason, Units};
use chimera_types::{LEDGERS_PER_PARTITION_MAX, LedgerId};

use crate::pools::Pools;
use crate::pools::change::UNKNOWN_POOL;
use crate::pools::work::lookup_work;
use crate::records::format::Answer;

/// Why a bundle can't be had, and the leg at fault.
pub type Refused = (Reason, u8);

/// The length of each side's journal.
pub type Journals = [u64; LEDGERS_PER_PARTITION_MAX];

/// The pools that a bundle's units are taken from: a partition's, or those of a gateway's [trial](crate::joint::trial).
pub trait Shelves {
    fn pools_mut(&mut self, ledger: LedgerId) -> &mut Pools;
    fn journals(&self) -> Journals;
    fn undo_to(&mut self, journals: Journals);
}

/// An option, and the numbers of its pools.
#[derive(Clone, Copy)]
pub struct Offer<'a> {
    pub choice: &'a Choice,
    pub numbers: &'a [u32],
}

#[inline]
pub fn offers<'a>(bundle: &'a Bundle, mut numbers: &'a [u32]) -> impl Iterator<Item = Offer<'a>> {
    let offer = move |choice: &'a Choice| Offer {
        choice,
        numbers: numbers.split_off(..choice.pools.into()).unwrap_or_default(),
    };
    bundle.choices.iter().map(offer)
}

/// The reason of a leg, from those of two of its options. One whose pools exist says more.
pub fn telling(earlier: Reason, later: Reason) -> Reason {
    if earlier == Reason::UnknownPool { later } else { earlier }
}

/// The reason for which an option fails when its pools are on sale.
pub fn want_of(want: &Want) -> Reason {
    if matches!(want, Want::Units(_)) { Reason::UnitUnavailable } else { Reason::SoldOut }
}

/// A pool that doesn't exist yet is among them, as [`UNKNOWN_POOL`].
pub fn named(ledger: u8, numbers: &[u32]) -> impl Iterator<Item = (u8, Var)> {
    numbers.iter().map(move |&number| (ledger, Var(number.into())))
}

/// Takes `want` from each of the option's pools, or from none.
#[inline]
pub fn take_option(pools: &mut Pools, offer: Offer, want: &Want, answer: &mut Answer) -> Result<(), Reason> {
    let Offer { choice, numbers } = offer;
    for &number in numbers {
        if number == UNKNOWN_POOL || pools.get(number).is_retired() {
            return Err(Reason::UnknownPool);
        }
        pools.work += lookup_work(pools.fragments(number));
    }
    let count = want.count();
    let common;
    let fixed: Option<&Units> = match want {
        Want::Lowest(_) => None,
        Want::Units(units) => Some(units),
        Want::Same(_) => {
            common = pools.lowest_in_all(numbers, count);
            Some(&common)
        }
    };
    let (journal, holds) = (pools.mark().journal, answer.holds.len());
    let held = |number: u32, units| Held { leg: choice.leg, ledger: choice.ledger, pool: Var(number.into()), units };
    for &number in numbers {
        let taken = match fixed {
            None if let Some(run) = pools.take_lowest_run(number, count) => {
                answer.holds.push(held(number, run.into()));
                continue;
            }
            None => pools.take(number, pools.free(number).lowest(count), count),
            Some(units) => pools.take(number, pools.free(number).intersection(units), count),
        };
        let Some(units) = taken else {
            pools.undo_to(journal);
            answer.holds.truncate(holds);
            return Err(want_of(&choice.want));
        };
        answer.holds.push(held(number, units));
    }
    Ok(())
}
