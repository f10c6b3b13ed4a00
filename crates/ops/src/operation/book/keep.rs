//! A leg that a replacement carries over from the booking that it replaces, and that is therefore no new sale.

use chimera_types::LedgerId;

use crate::operation::prelude::*;
use crate::{Book, Leg};

forms! {
    pub struct Keep {
        /// Its number in the new booking.
        pub leg: u8,
        pub ledger: LedgerId,
        /// Its number in the old one.
        pub from: u8,
        /// With none, it keeps every pool.
        pub pools: Vec<PoolDigest>,
        pub units: Option<Units>,
    }
}

impl Keep {
    /// Checks the leg at `index`, which keeps the one numbered `from`.
    pub(super) fn check(book: &Book, index: usize, from: u8) -> Checked {
        let Leg { pools, add, count, units, any_of, same_units, .. } = &book.legs[index];
        let problems = [
            (book.replaces.is_none(), "goes only with replaces"),
            (count.is_some() || !any_of.is_empty(), "can't go with count or any_of"),
            (*same_units && add.is_empty(), "can't go with same_units, unless it has add"),
            (usize::from(from) >= LEGS.most, "is no leg's number"),
            (book.legs[..index].iter().any(|earlier| earlier.keep == Some(from)), "names a leg that is kept already"),
        ];
        if let Some((_, problem)) = problems.into_iter().find(|(is_so, _)| *is_so) {
            return Err(OpError::invalid("keep", problem));
        }
        distinct_pools(pools, Limit { least: 0, ..OPTION_POOLS })?;
        add.iter().enumerate().try_for_each(|(at, pool)| pool_name(format_args!("add[{at}]"), pool))?;
        if distinct_pools(&[&pools[..], add].concat(), Limit { least: 0, ..OPTION_POOLS }).is_err() {
            let most = OPTION_POOLS.most;
            return Err(OpError::invalid("add", format_args!("must give the leg up to {most} different pools")));
        }
        units.as_deref().map_or(Ok(()), super::check_units)
    }

    /// Whether a bundle with this many `legs` in all may keep these.
    pub(super) fn are_valid(all: &[Keep], legs: usize) -> bool {
        let is_valid = |(at, keep): (usize, &Keep)| {
            (usize::from(keep.leg) < legs && usize::from(keep.from) < LEGS.most)
                && all[..at].iter().all(|earlier| earlier.leg < keep.leg && earlier.from != keep.from)
                && keep.pools.len() <= OPTION_POOLS.most
                && keep.units.as_ref().is_none_or(|units| OPTION_UNITS.allows(units.len()))
        };
        LEGS.allows(legs) && all.iter().enumerate().all(is_valid)
    }
}
