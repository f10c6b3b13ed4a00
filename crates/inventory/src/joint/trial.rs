//! What a block would choose for a bundle, if its pools had given units. A gateway plans its pulls by that.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, PoolDigest, PoolRef, Want};
use chimera_ops::{Held, Units};
use chimera_types::LedgerId;

use crate::joint::headroom::Headrooms;
use crate::joint::options::{Journals, Refused, Shelves, offers};
use crate::joint::search::search;
use crate::joint::taking::take;
use crate::pools::Pools;
use crate::pools::change::{Change, UNKNOWN_POOL};
use crate::records::format::Answer;

/// The option that a leg gets, by its position among the bundle's choices, and its units of that option's first pool.
pub type Chosen = (usize, Units);

/// One set of pools stands for those of every ledger.
impl Shelves for Pools {
    fn pools_mut(&mut self, _: LedgerId) -> &mut Pools {
        self
    }

    fn journals(&self) -> Journals {
        [self.mark().journal; _]
    }

    fn undo_to(&mut self, journals: Journals) {
        Pools::undo_to(self, journals[0]);
    }
}

/// Numbers the bundle's pools from 0, by their digests. Those that have no `supply` are unknown.
pub fn numbers(bundle: &Bundle, supply: &[Option<Units>]) -> Vec<u32> {
    let mut known = BTreeMap::<(LedgerId, PoolDigest), u32>::new();
    let number = |((ledger, pool), units): ((_, &PoolRef), &Option<Units>)| match (pool, units, known.len() as u32) {
        (PoolRef::Digest(digest), Some(_), next) => *known.entry((ledger, *digest)).or_insert(next),
        _ => UNKNOWN_POOL,
    };
    pools_of(bundle).zip(supply).map(number).collect()
}

fn pools_of(bundle: &Bundle) -> impl Iterator<Item = (LedgerId, &PoolRef)> {
    bundle.options().flat_map(|(choice, references)| references.iter().map(|pool| (choice.ledger, pool)))
}

/// What each leg gets. `supply` has the units of each of the bundle's pools, or nothing where an option is barred.
pub fn choose(
    bundle: &Bundle,
    supply: &[Option<Units>],
    headrooms: &Headrooms<PoolDigest>,
) -> Result<Vec<Chosen>, Refused> {
    let (numbers, mut pools, mut answer) = (numbers(bundle, supply), Pools::new(&[0; _], false), Answer::default());
    for (&number, units) in numbers.iter().zip(supply) {
        if let Some(units) = units.as_ref().filter(|_| number == pools.mark().count) {
            pools.create(&number.to_string());
            pools.change(number, Change::Arrive, units);
        }
    }
    let mut numbered = Headrooms { limits: headrooms.limits.clone(), ..Headrooms::default() };
    for ((ledger, pool), &number) in pools_of(bundle).zip(&numbers) {
        let PoolRef::Digest(digest) = *pool else { continue };
        numbered.caps.extend(headrooms.caps.get(&(ledger, digest)).map(|&room| ((ledger, number), room)));
        numbered.kept.extend(headrooms.kept.get(&(ledger, digest)).map(|units| ((ledger, number), units.clone())));
    }
    let taken = match headrooms.is_empty() {
        true => take(&mut pools, bundle, &numbers, &mut answer),
        false => search(&mut pools, bundle, &numbers, &numbered, &mut answer),
    };
    taken?;
    let chosen = answer.holds.chunk_by(|one, other| one.leg == other.leg).map(|holds| {
        (
            option_of(holds, bundle, &numbers).expect("a leg's holds are those of one of its options"),
            holds[0].units.clone(),
        )
    });
    Ok(chosen.collect())
}

/// The position among the bundle's choices of the first option that gives one leg's `holds`.
pub fn option_of(holds: &[Held<Var>], bundle: &Bundle, numbers: &[u32]) -> Option<usize> {
    offers(bundle, numbers).position(|offer| {
        offer.choice.leg == holds[0].leg
            && offer.numbers.iter().copied().eq(holds.iter().map(|held| held.pool.0 as u32))
            && holds.iter().all(|held| meets(&offer.choice.want, &held.units, &holds[0].units))
    })
}

/// Whether a pool's `units` are what an option wants, whose first pool gave `first`.
fn meets(want: &Want, units: &Units, first: &Units) -> bool {
    match want {
        Want::Lowest(_) => units.len() == want.count(),
        Want::Same(_) => units.len() == want.count() && units == first,
        Want::Units(listed) => units == listed,
    }
}
