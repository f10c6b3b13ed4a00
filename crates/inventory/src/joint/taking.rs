//! Taking a bundle's units: every leg, or none.

use chimera_ops::Reason;
use chimera_ops::wire::Bundle;

use crate::joint::headroom::Headrooms;
use crate::joint::options::{Refused, Shelves, named, offers, take_option, telling};
use crate::joint::{Market, rivalry, search};
use crate::pools::change::UNKNOWN_POOL;
use crate::records::format::Answer;

impl Market<'_> {
    /// See [`take`]. `numbers` are those of the bundle's pools.
    pub fn take_legs(&mut self, bundle: &Bundle, numbers: &[u32], answer: &mut Answer) -> Result<(), Refused> {
        if !self.book.summary.rules.tries_every_choice() {
            return take_in_order(self, bundle, numbers, answer);
        }
        if may_have_repeat(numbers)
            && let Some(offer) = offers(bundle, numbers).find(|offer| has_repeat(offer.numbers))
        {
            return Err((Reason::Invalid, offer.choice.leg));
        }
        match self.book.summary.rules.completes_searches() {
            true => take(self, bundle, numbers, answer),
            false => self.take_under_rules_2(bundle, numbers, answer),
        }
    }
}

/// Takes the first available option of each leg. If a later leg then fails, and the legs compete for a pool, they try
/// their other choices.
///
/// After a refusal the caller undoes the earlier legs.
#[inline]
pub fn take(shelves: &mut impl Shelves, bundle: &Bundle, numbers: &[u32], answer: &mut Answer) -> Result<(), Refused> {
    take_or(shelves, bundle, numbers, answer, |shelves, _, answer| {
        search::search(shelves, bundle, numbers, &Headrooms::default(), answer)
    })
}

/// The same with any `search`, which is told the leg that failed.
#[inline]
pub fn take_or<S: Shelves>(
    shelves: &mut S,
    bundle: &Bundle,
    numbers: &[u32],
    answer: &mut Answer,
    search: impl FnOnce(&mut S, u8, &mut Answer) -> Result<(), Refused>,
) -> Result<(), Refused> {
    let before = shelves.journals();
    match take_in_order(shelves, bundle, numbers, answer) {
        Err((_, leg @ 1..)) if rivalry::may_compete(bundle) && rivalry::compete(bundle, numbers) => {
            shelves.undo_to(before);
            answer.holds.clear();
            answer.others.clear();
            search(shelves, leg, answer)
        }
        result => result,
    }
}

#[inline]
fn take_in_order(
    shelves: &mut impl Shelves,
    bundle: &Bundle,
    numbers: &[u32],
    answer: &mut Answer,
) -> Result<(), Refused> {
    let mut offers = offers(bundle, numbers);
    for options in bundle.legs() {
        let pools = shelves.pools_mut(options[0].ledger);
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

/// Whether two of the numbers end in the same six bits.
#[inline]
fn may_have_repeat(numbers: &[u32]) -> bool {
    let bits = numbers.iter().map(|number| 1u64 << (number % u64::BITS));
    bits.fold((0, 0), |(seen, twice), bit| (seen | bit, twice | seen & bit)).1 != 0
}

fn has_repeat(numbers: &[u32]) -> bool {
    (1..numbers.len()).any(|at| numbers[at] != UNKNOWN_POOL && numbers[..at].contains(&numbers[at]))
}
