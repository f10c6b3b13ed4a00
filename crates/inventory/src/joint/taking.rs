//! Taking a bundle's units: every leg, or none.

use chimera_ops::Reason;
use chimera_ops::wire::Bundle;

use crate::joint::options::{Refused, named, offers, take_option, telling};
use crate::joint::{Market, search};
use crate::pools::change::UNKNOWN_POOL;
use crate::records::format::Answer;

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
