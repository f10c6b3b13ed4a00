//! Taking a bundle's units: every leg, or none.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, Choice, Want};
use chimera_ops::{Held, Reason, Units};

use crate::market::Market;
use crate::pools::Pools;
use crate::prepare::UNKNOWN_POOL;
use crate::records::Answer;

impl Market<'_> {
    /// Takes the first available option of each leg. `numbers` are those of the bundle's pools.
    ///
    /// After a refusal, which names its leg, the caller undoes the earlier legs.
    pub fn take_legs(&mut self, bundle: &Bundle, mut numbers: &[u32], answer: &mut Answer) -> Result<(), (Reason, u8)> {
        for options in bundle.legs() {
            let pools = self.pools_mut(options[0].ledger);
            let mut refusal = Some(Reason::UnknownPool);
            for choice in options {
                let own = numbers.split_off(..usize::from(choice.pools)).unwrap_or_default();
                if let Some(earlier) = refusal {
                    // An option whose pools exist has the more telling reason.
                    let telling = |reason| if earlier == Reason::UnknownPool { reason } else { earlier };
                    refusal = take_option(pools, choice, own, answer).err().map(telling);
                    if refusal.is_none() {
                        continue;
                    }
                }
                answer.others.extend(named(choice.ledger, own));
            }
            if let Some(reason) = refusal {
                return Err((reason, options[0].leg));
            }
        }
        Ok(())
    }
}

/// A pool that doesn't exist yet is among them, as [`UNKNOWN_POOL`].
pub fn named(ledger: u8, numbers: &[u32]) -> impl Iterator<Item = (u8, Var)> {
    numbers.iter().map(move |&number| (ledger, Var(number.into())))
}

fn take_option(pools: &mut Pools, choice: &Choice, numbers: &[u32], answer: &mut Answer) -> Result<(), Reason> {
    if numbers.iter().any(|&number| number == UNKNOWN_POOL || pools.get(number).is_retired()) {
        return Err(Reason::UnknownPool);
    }
    let count = choice.want.count();
    let common;
    let (fixed, reason): (Option<&Units>, _) = match &choice.want {
        Want::Lowest(_) => (None, Reason::SoldOut),
        Want::Units(units) => (Some(units), Reason::UnitUnavailable),
        Want::Same(_) => {
            common = pools.lowest_in_all(numbers, count);
            (Some(&common), Reason::SoldOut)
        }
    };
    let (journal, holds) = (pools.mark().journal, answer.holds.len());
    for &number in numbers {
        let taken = match fixed {
            None => pools.take_lowest(number, count),
            Some(units) => pools.take(number, pools.free(number).intersection(units), count),
        };
        let Some(units) = taken else {
            pools.undo_to(journal);
            answer.holds.truncate(holds);
            return Err(reason);
        };
        answer.holds.push(Held { leg: choice.leg, ledger: choice.ledger, pool: Var(number.into()), units });
    }
    Ok(())
}
