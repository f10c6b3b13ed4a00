//! Taking a bundle's units: every leg, or none.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, Choice, Want};
use chimera_ops::{Held, Reason, Units};

use crate::market::Market;
use crate::pools::Pools;
use crate::prepare::UNKNOWN_POOL;
use crate::records::Answer;
use crate::search;
use crate::work::lookup_work;

/// Why a bundle can't be had, and the leg at fault.
pub type Refused = (Reason, u8);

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

impl Market<'_> {
    /// Takes the first available option of each leg. If a later leg then fails, and the legs compete for a pool, they try
    /// their other choices. `numbers` are those of the bundle's pools.
    ///
    /// After a refusal the caller undoes the earlier legs.
    pub fn take_legs(&mut self, bundle: &Bundle, numbers: &[u32], answer: &mut Answer) -> Result<(), Refused> {
        if !self.book.summary.rules.tries_every_choice() {
            return self.take_in_order(bundle, numbers, answer);
        }
        if may_have_repeat(numbers)
            && let Some(offer) = offers(bundle, numbers).find(|offer| has_repeat(offer.numbers))
        {
            return Err((Reason::Invalid, offer.choice.leg));
        }
        let before = self.journals();
        match self.take_in_order(bundle, numbers, answer) {
            Err((_, leg @ 1..)) if search::may_compete(bundle) && search::compete(bundle, numbers) => {
                self.undo_to(before);
                answer.holds.clear();
                answer.others.clear();
                self.search(bundle, numbers, leg, answer)
            }
            result => result,
        }
    }

    #[inline]
    fn take_in_order(&mut self, bundle: &Bundle, numbers: &[u32], answer: &mut Answer) -> Result<(), Refused> {
        let mut offers = offers(bundle, numbers);
        for options in bundle.legs() {
            let pools = self.pools_mut(options[0].ledger);
            let mut refusal = Some(Reason::UnknownPool);
            for offer in offers.by_ref().take(options.len()) {
                if let Some(earlier) = refusal {
                    let taken = take_option(pools, offer, &offer.choice.want, answer);
                    refusal = taken.err().map(|reason| telling(earlier, reason));
                    if refusal.is_none() {
                        continue;
                    }
                }
                answer.others.extend(named(offer.choice.ledger, offer.numbers));
            }
            if let Some(reason) = refusal {
                return Err((reason, options[0].leg));
            }
        }
        Ok(())
    }
}

/// Whether two of the numbers end in the same six bits.
#[inline]
fn may_have_repeat(numbers: &[u32]) -> bool {
    let bits = numbers.iter().map(|number| 1u64 << (number % u64::BITS));
    bits.fold((0, 0), |(seen, twice), bit| (seen | bit, twice | seen & bit)).1 != 0
}

fn has_repeat(numbers: &[u32]) -> bool {
    (1..numbers.len()).any(|at| numbers[at] != UNKNOWN_POOL && numbers[..at].contains(&numbers[at]))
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
