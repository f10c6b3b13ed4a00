//! Whether units that were free throughout serve all of a booking's legs together.

use foldhash::HashMap;
use roaring::RoaringBitmap;

use crate::json::{Units, Wanted};
use crate::legs::demand;
use crate::stock::Pool;

/// It tries no more combinations of options than this.
const TRIES_MAX: usize = 4_096;

pub struct Spare {
    pub pool: Pool,
    pub free: RoaringBitmap,
    /// Any so many of them may have been taken all the same.
    pub unseen: u64,
    /// How many the booking can take within its account's cap.
    pub room: u64,
}

pub struct Offer<'a> {
    pub wanted: &'a Wanted,
    pub pools: Vec<Spare>,
}

/// Each leg has some offers. A yes is certain, and a no isn't.
pub fn can_serve(legs: &[&[Offer]]) -> bool {
    let count = legs.iter().fold(1, |count: usize, offers| count.saturating_mul(offers.len()));
    (0..count.min(TRIES_MAX)).any(|mut number| {
        let mut chosen = Vec::new();
        for offers in legs {
            chosen.push(&offers[number % offers.len()]);
            number /= offers.len();
        }
        // Those with the least choice go first.
        chosen.sort_by_key(|offer| (offer.wanted.units.is_none(), !offer.wanted.same_units));
        let mut given = HashMap::default();
        are_within_caps(&chosen) && chosen.into_iter().all(|offer| offer.set_aside(&mut given))
    })
}

fn are_within_caps(chosen: &[&Offer]) -> bool {
    let mut totals = HashMap::<Pool, u64>::default();
    chosen.iter().all(|offer| {
        offer.pools.iter().all(|spare| {
            let total = totals.entry(spare.pool).or_default();
            *total = total.saturating_add(demand(offer.wanted, spare.pool.1));
            *total <= spare.room
        })
    })
}

impl Offer<'_> {
    /// Adds enough units to `given` that the option is served, whichever of them the unseen bookings have.
    fn set_aside(&self, given: &mut HashMap<Pool, RoaringBitmap>) -> bool {
        let Wanted { units, same_units, .. } = self.wanted;
        let together = if *same_units || units.is_some() { self.pools.len().max(1) } else { 1 };
        self.pools.chunks(together).all(|pools| {
            let left =
                pools.iter().map(|spare| given.get(&spare.pool).map_or(spare.free.clone(), |gone| &spare.free - gone));
            let common = left.chain(units.iter().map(|Units(listed)| listed.clone())).reduce(|all, own| all & own);
            let unseen = pools.iter().map(|spare| spare.unseen);
            let needed = unseen.fold(demand(self.wanted, pools[0].pool.1), u64::saturating_add);
            let Some(common) = common.filter(|common| common.len() >= needed) else { return false };
            pools
                .iter()
                .for_each(|spare| given.entry(spare.pool).or_default().extend(common.iter().take(needed as usize)));
            true
        })
    }
}
