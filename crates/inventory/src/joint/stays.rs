//! What counts toward a pool's `min_nights`.
//!
//! A pool whose name ends with a date, such as `Graz/Double/2027-07-14`, is a *night*. Its *stay* is the unbroken run of
//! nights around it in the option, whose names differ only in that date. For any other pool, all of the option's count.

use chimera_ops::codec::Var;
use chimera_ops::limits::POOLS_PER_OPTION_MAX;
use chimera_ops::wire::{Bundle, Want};
use chimera_ops::{Held, Offer, PoolRules, Reason};
use jiff::civil::Date;
use smallvec::{SmallVec, smallvec};

use crate::policy::policies::unmet_minimum;
use crate::pools::Pools;
use crate::pools::change::UNKNOWN_POOL;
use crate::state::side::Side;

type Short<T> = SmallVec<[T; 8]>;

impl Side {
    /// The first rule that the option at this position breaks, which has these pools. None binds an amendment.
    pub fn broken_rule(&self, bundle: &Bundle, (position, numbers): (usize, &[u32]), now_ms: u64) -> Option<Reason> {
        if bundle.amended_leg.is_some() {
            return None;
        }
        // Such a pool may have no name here, and is itself what the option fails for.
        let is_off_sale = |&pool: &u32| self.is_off_sale(pool);
        // What is added to a leg meets its minimums together with that.
        let is_added = bundle.added != 0 && bundle.adds_to(bundle.leg_number(bundle.choices[position].leg));
        let (mut lengths, pools) = (None, if is_added { usize::MAX } else { numbers.len() });
        let by_name = || (!is_added && !numbers.iter().any(is_off_sale)).then(|| stays(&self.pools, numbers));
        let broken = numbers.iter().enumerate().find_map(|(at, &pool)| {
            let stay = || lengths.get_or_insert_with(by_name).as_ref().map_or(pools, |lengths| lengths[at]);
            self.summary.v2.policies.get(pool)?.broken_rule(bundle, pools, stay, now_ms)
        });
        // The numbers of a pool with a count come and go, so they stand for no room or seat.
        let names_units = !matches!(bundle.choices[position].want, Want::Lowest(_));
        let is_counted = || numbers.iter().any(|&pool| self.count_of(pool).is_some());
        let broken = broken.or_else(|| (names_units && is_counted()).then_some(Reason::HasCapacity));
        let offer = bundle.offer_at(position);
        broken.or_else(|| self.unmet_consent(numbers.iter().copied().filter(|pool| !is_off_sale(pool)), offer, now_ms))
    }

    /// An offer counts only if each of the pools lists its signer, or an account could sign its own deadline.
    pub fn unmet_consent(
        &self,
        mut pools: impl Iterator<Item = u32>,
        offer: Option<&Offer>,
        now_ms: u64,
    ) -> Option<Reason> {
        let agrees = |pool| match self.terms_of(pool).and_then(|rules| rules.offer_keys.as_ref()) {
            Some(keys) => offer.is_some_and(|offer| keys.contains(&offer.signer)),
            None => offer.is_none(),
        };
        if !pools.all(agrees) {
            return Some(Reason::OfferKeys);
        }
        offer.filter(|offer| offer.expires_ms <= now_ms).map(|_| Reason::OfferExpired)
    }

    /// Why what is `kept` of a leg makes no leg together with the `added` pools, such as the first minimum that the whole falls short
    /// of. Those of the kept pools count only if the leg is narrowed. Some of these may be retired.
    pub fn why_no_leg(&self, (kept, is_narrowed): (&[Held<Var>], bool), added: &[u32]) -> Option<Reason> {
        let mut numbers = Short::from_iter(kept.iter().map(|held| held.pool.0 as u32));
        if added.iter().any(|pool| numbers.contains(pool)) {
            return Some(Reason::Invalid);
        } else if !added.is_empty() && numbers.len() + added.len() > POOLS_PER_OPTION_MAX {
            return Some(Reason::TooComplex);
        } else if (added.is_empty() && !is_narrowed) || added.iter().any(|&pool| self.is_off_sale(pool)) {
            return None;
        }
        numbers.extend_from_slice(added);
        let mut stays = numbers.iter().zip(stays(&self.pools, &numbers)).skip(if is_narrowed { 0 } else { kept.len() });
        stays.find_map(|(&pool, stay)| unmet_minimum(self.terms_of(pool)?, numbers.len(), || stay))
    }

    fn is_off_sale(&self, pool: u32) -> bool {
        pool == UNKNOWN_POOL || self.pools.get(pool).is_retired()
    }

    /// A pool's rules, or what is left of them if it is retired.
    fn terms_of(&self, pool: u32) -> Option<&PoolRules> {
        self.summary.v2.policies.get(pool).map(|policy| &policy.rules).or_else(|| self.summary.last_terms.get(pool))
    }
}

/// For each of an option's pools, how many count.
fn stays(pools: &Pools, numbers: &[u32]) -> Short<usize> {
    let mut lengths = smallvec![numbers.len(); numbers.len()];
    let names = Short::from_iter(numbers.iter().map(|&pool| pools.name(pool)));
    let mut nights = Short::from_iter(names.iter().enumerate().filter_map(|(at, name)| Some((night(name)?, at))));
    nights.sort_unstable();
    for stay in nights.chunk_by(|((room, date), _), (next, _)| date.tomorrow().is_ok_and(|day| *next == (room, day))) {
        stay.iter().for_each(|&(_, at)| lengths[at] = stay.len());
    }
    lengths
}

/// Whether these are nights of one room, with others between them.
pub fn are_apart(earlier: &[u8], later: &[u8]) -> bool {
    let both = night(earlier).zip(night(later));
    both.is_some_and(|((room, date), (other, next))| room == other && date.tomorrow().is_ok_and(|day| day < next))
}

/// Splits off the date. Every release must read the same names as dates, which a library's parser doesn't promise.
fn night(name: &[u8]) -> Option<(&[u8], Date)> {
    let (room, date @ [_, _, _, _, b'-', _, _, b'-', _, _]) = name.split_last_chunk::<10>()? else { return None };
    let number = |digits: &[u8]| {
        digits.iter().try_fold(0, |sum, digit| digit.is_ascii_digit().then(|| 10 * sum + i16::from(digit - b'0')))
    };
    Some((room, Date::new(number(&date[..4])?, number(&date[5..7])? as i8, number(&date[8..])? as i8).ok()?))
}
