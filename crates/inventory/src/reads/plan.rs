//! What a booking should pull, given what its own partition and the others have.

use std::collections::BTreeMap;

use chimera_ops::limits::{CANDIDATE_RANGES, CANDIDATES};
use chimera_ops::wire::{Bundle, PoolDigest, PoolRef, Want};
use chimera_ops::{Candidates, Need, Reason, Units};
use chimera_types::{LedgerId, PartitionId};

use crate::joint::headroom::Headrooms;
use crate::joint::rivalry;
use crate::joint::trial::{self, Chosen};
use crate::reads::preference::keep_first;
use crate::reads::supply::Supply;

/// Only this many of the units that are free somewhere for a whole stay are sorted by where their nights are.
const CONSIDERED_MAX: usize = 1_024;

/// The needs for each source and ledger. It is empty if the booking fits as it is.
pub type Plan = BTreeMap<(PartitionId, LedgerId), Vec<Need>>;

/// One option's pools, with the units that each has in each place. The first place is the booking's own partition.
struct Offer {
    pools: Vec<PoolDigest>,
    places: Vec<Supply>,
}

/// The units of each pool that earlier legs have been given.
type Taken = BTreeMap<(LedgerId, PoolDigest), Units>;

/// Units, and for each of the option's pools the place that has them.
type Group = (Units, Vec<usize>);

/// What one leg takes from each pool, and the needs that it has of each place.
struct Taking {
    units: Vec<Units>,
    needs: Vec<(usize, Need)>,
}

/// `own` is what the booking's partition has, or nothing for the pools of an option that is barred. It fails with `SoldOut`
/// if no choice among all these units serves the booking within its `headrooms`, and with `TooComplex` if the search for
/// one is cut short.
///
/// Each leg gets its [first available](first_available) option. Later attempts start with other units, since a source doesn't
/// show which ones another booking has claimed.
pub fn plan(
    bundle: &Bundle,
    (own, headrooms): (&[Option<Units>], &Headrooms<PoolDigest>),
    others: &[(PartitionId, Supply)],
    attempt: usize,
) -> Result<Plan, Reason> {
    let nearest = plan_nearest(bundle, (own, headrooms), others, attempt)?;
    let first =
        (bundle.has_alternatives() && !others.is_empty()).then(|| first_available(bundle, (own, headrooms), others));
    let in_order =
        first.filter(|first| first != own).map(|first| plan_nearest(bundle, (&first, headrooms), others, attempt));
    Ok(in_order.and_then(Result::ok).unwrap_or(nearest))
}

/// What is `own`, with each leg's options barred after the one that it would get among all these units. None is barred if
/// the booking's advice says that any will do.
pub fn first_available(
    bundle: &Bundle,
    (own, headrooms): (&[Option<Units>], &Headrooms<PoolDigest>),
    others: &[(PartitionId, Supply)],
) -> Vec<Option<Units>> {
    let insists = bundle.advice.is_none() || !bundle.ruled_out().is_empty();
    match insists.then(|| ranks(bundle, (own, headrooms), others)).flatten() {
        Some(ranks) => keep_first(bundle, own.to_vec(), |leg| ranks[leg] + 1),
        None => own.to_vec(),
    }
}

/// For each leg, how many options go before the one that a block would give it, if the booking had pulled all these units.
pub fn ranks(
    bundle: &Bundle,
    (own, headrooms): (&[Option<Units>], &Headrooms<PoolDigest>),
    others: &[(PartitionId, Supply)],
) -> Option<Vec<u8>> {
    let rank = |at: usize| bundle.choices[..at].iter().filter(|one| one.leg == bundle.choices[at].leg).count() as u8;
    if needs_search(bundle, (own, headrooms)) {
        let chosen = trial::choose(bundle, &pooled(own, others), headrooms).ok()?;
        return Some(chosen.into_iter().map(|(at, _)| rank(at)).collect());
    }
    let planner = Planner { bundle, own, others, attempt: 0 };
    let is_available = |&at: &usize| {
        let taking = |offer: Offer| offer.take(&bundle.choices[at].want, 1 + others.len(), 0);
        planner.offer(at, &Taken::new()).and_then(taking).is_some()
    };
    let first = |leg| (0..bundle.choices.len()).filter(|&at| bundle.choices[at].leg == leg).find(is_available);
    bundle.legs().map(|options| first(options[0].leg).map(rank)).collect()
}

/// Whether one leg's choice can depend on another's.
fn needs_search(bundle: &Bundle, (own, headrooms): (&[Option<Units>], &Headrooms<PoolDigest>)) -> bool {
    !headrooms.is_empty() || (rivalry::may_compete(bundle) && rivalry::compete(bundle, &trial::numbers(bundle, own)))
}

/// Like [`plan`], but an option that fits goes before any that needs a pull.
fn plan_nearest(
    bundle: &Bundle,
    (own, headrooms): (&[Option<Units>], &Headrooms<PoolDigest>),
    others: &[(PartitionId, Supply)],
    attempt: usize,
) -> Result<Plan, Reason> {
    let planner = Planner { bundle, own, others, attempt };
    if !needs_search(bundle, (own, headrooms)) {
        let options = Vec::from_iter(bundle.choices.iter().enumerate().map(|(at, choice)| (at, choice.want.clone())));
        let legs = options.chunk_by(|(one, _), (other, _)| bundle.choices[*one].leg == bundle.choices[*other].leg);
        return planner.serve(legs).ok_or(Reason::SoldOut);
    }
    if trial::choose(bundle, own, headrooms).is_ok() {
        return Ok(Plan::new());
    }
    let mut chosen = trial::choose(bundle, &pooled(own, others), headrooms).map_err(|(reason, _)| match reason {
        Reason::TooComplex => reason,
        _ => Reason::SoldOut,
    })?;
    // As in the search, listed units go first and plain counts last.
    chosen.sort_by_key(|&(at, _)| match bundle.choices[at].want {
        Want::Units(_) => 0,
        Want::Same(_) => 1,
        Want::Lowest(_) => 2,
    });
    // Sources are left the choice of units where they can be, or bookings that pull at once would all ask for the same.
    let wants = |is_listed| {
        let want = |(at, units): &Chosen| match &bundle.choices[*at].want {
            Want::Same(_) if is_listed => (*at, Want::Units(units.clone())),
            want => (*at, want.clone()),
        };
        Vec::from_iter(chosen.iter().map(want))
    };
    // Which units it gets matters to a cap if it can keep some.
    let mut ways = [false, true].into_iter().filter(|&is_listed| is_listed || headrooms.kept.is_empty());
    ways.find_map(|is_listed| planner.serve(wants(is_listed).chunks(1))).ok_or(Reason::TooComplex)
}

/// The leg for which a block would refuse a booking that had pulled everything. A lone leg needs no naming.
pub fn short_leg(bundle: &Bundle, own: &[Option<Units>], others: &[(PartitionId, Supply)]) -> Option<u8> {
    bundle.legs().nth(1)?;
    trial::choose(bundle, &pooled(own, others), &Headrooms::default()).err().map(|(_, leg)| leg)
}

/// Whether its legs name a common pool in a way that can take a search, whatever is free.
pub fn has_rival_legs(bundle: &Bundle) -> bool {
    let open = || vec![Some(Units::default()); bundle.choices.iter().map(|choice| usize::from(choice.pools)).sum()];
    rivalry::may_compete(bundle) && rivalry::compete(bundle, &trial::numbers(bundle, &open()))
}

/// What a booking could take if it had pulled everything.
pub fn pooled(own: &[Option<Units>], others: &[(PartitionId, Supply)]) -> Vec<Option<Units>> {
    let mut all = own.to_vec();
    for (at, more) in others.iter().flat_map(|(_, supply)| supply.iter().enumerate()) {
        all[at].iter_mut().for_each(|units| *units = units.union(more));
    }
    all
}

struct Planner<'a> {
    bundle: &'a Bundle,
    own: &'a [Option<Units>],
    others: &'a [(PartitionId, Supply)],
    attempt: usize,
}

impl Planner<'_> {
    /// Finds the units of one leg after another, and never goes back. Each has options, by their positions among the
    /// bundle's choices, and wants something of each.
    fn serve<'w>(&self, legs: impl Iterator<Item = &'w [(usize, Want)]>) -> Option<Plan> {
        let (mut plan, mut taken) = (Plan::new(), Taken::new());
        for options in legs {
            let ledger = self.bundle.choices[options[0].0].ledger;
            let offers = Vec::from_iter(options.iter().filter_map(|(at, want)| Some((want, self.offer(*at, &taken)?))));
            let within =
                |places| offers.iter().find_map(|(want, offer)| Some((offer, offer.take(want, places, self.attempt)?)));
            let (offer, Taking { units, needs }) = within(1).or_else(|| within(1 + self.others.len()))?;
            for (pool, units) in offer.pools.iter().zip(units) {
                let gone = taken.entry((ledger, *pool)).or_default();
                *gone = gone.union(&units);
            }
            for (place, need) in needs {
                plan.entry((self.others[place - 1].0, ledger)).or_default().push(need);
            }
        }
        Some(plan)
    }

    /// What is left of an option's pools, unless it is barred.
    fn offer(&self, at: usize, taken: &Taken) -> Option<Offer> {
        let (choice, references) = self.bundle.options().nth(at)?;
        let start: usize = self.bundle.choices[..at].iter().map(|earlier| usize::from(earlier.pools)).sum();
        let span = start..start + references.len();
        let digest = |pool: &PoolRef| if let PoolRef::Digest(digest) = pool { Some(*digest) } else { None };
        let pools: Vec<_> = references.iter().map(digest).collect::<Option<_>>()?;
        let own = self.own.get(span.clone())?.iter().cloned().collect::<Option<Supply>>()?;
        let others = self.others.iter().map(|(_, all)| all[span.clone()].to_vec());
        let mut places: Vec<_> = [own].into_iter().chain(others).collect();
        for (units, pool) in places.iter_mut().flat_map(|place| place.iter_mut().zip(&pools)) {
            taken.get(&(choice.ledger, *pool)).into_iter().for_each(|gone| *units = units.without(gone));
        }
        Some(Offer { pools, places })
    }
}

impl Offer {
    /// Uses only the first `places`.
    fn take(&self, want: &Want, places: usize, attempt: usize) -> Option<Taking> {
        match want {
            Want::Lowest(count) => self.take_any(usize::from(*count), places, attempt),
            Want::Same(count) => self.take_same(&Units::every(), usize::from(*count), places, attempt),
            Want::Units(units) => self.take_same(units, units.len(), places, 0),
        }
    }

    /// Each source chooses the units itself, so that bookings which pull at once don't ask for the same ones.
    fn take_any(&self, count: usize, places: usize, attempt: usize) -> Option<Taking> {
        let mut taking = Taking { units: Vec::new(), needs: Vec::new() };
        for (at, &pool) in self.pools.iter().enumerate() {
            let mut taken = self.places[0][at].lowest(count);
            for place in (1..places).map(|place| 1 + (place - 1 + attempt) % (places - 1)) {
                let more = self.places[place][at].without(&taken).lowest(count - taken.len());
                more.runs().iter().for_each(|&run| taken.insert(run));
                let candidates = vec![Candidates { units: Units::every(), lacking: 1 }];
                let need = Need { pools: vec![pool], count: more.len() as u8, candidates };
                taking.needs.extend((!more.is_empty()).then_some((place, need)));
            }
            taking.units.push(Some(taken).filter(|taken| taken.len() == count)?);
        }
        Some(taking)
    }

    fn take_same(&self, among: &Units, count: usize, places: usize, attempt: usize) -> Option<Taking> {
        let own = self.places[0].iter().fold(among.clone(), |all, units| units.intersection(&all));
        let (mut taken, mut needs) = (own.lowest(count), Vec::new());
        if taken.len() < count {
            let mut groups = self.groups(among.without(&own), places);
            let turn = attempt.checked_rem(groups.len())?;
            groups.rotate_left(turn);
            let missing = count - taken.len();
            // One source can be left the choice. Several must be told the same units.
            let has_only = |place: usize, (_, places): &Group| places.iter().all(|&other| other == 0 || other == place);
            let source = groups[0].1.iter().copied().max()?;
            let of_one: Vec<_> = groups.iter().filter(|group| has_only(source, group)).take(CANDIDATES.most).collect();
            if of_one.iter().map(|(units, _)| units.len()).sum::<usize>() >= missing {
                of_one
                    .iter()
                    .flat_map(|(units, _)| units.iter())
                    .take(missing)
                    .for_each(|unit| taken = with(&taken, unit));
                needs.push((source, self.need(source, missing, &of_one)));
            } else {
                for (units, sources) in &groups {
                    let group = (units.lowest(count - taken.len()), sources.clone());
                    group.0.runs().iter().for_each(|&run| taken.insert(run));
                    let asked = (1..places).filter(|place| sources.contains(place) && !group.0.is_empty());
                    needs.extend(asked.map(|place| (place, self.need(place, group.0.len(), &[&group]))));
                }
            }
        }
        (taken.len() == count).then(|| Taking { units: vec![taken; self.pools.len()], needs })
    }

    /// Those of `among` that each pool has in some place, by their lowest unit.
    fn groups(&self, among: Units, places: usize) -> Vec<Group> {
        let places = &self.places[..places];
        let nowhere = |units: &Units, at: usize| places.iter().fold(units.clone(), |left, all| left.without(&all[at]));
        let somewhere = (0..self.pools.len()).fold(among, |units, at| units.without(&nowhere(&units, at)));
        let mut groups = vec![(somewhere.lowest(CONSIDERED_MAX), Vec::new())];
        for at in 0..self.pools.len() {
            let mut split = Vec::new();
            for (mut units, sources) in groups {
                for (place, supply) in places.iter().enumerate() {
                    let here = supply[at].intersection(&units);
                    units = units.without(&here);
                    split.extend((!here.is_empty()).then(|| (here, [&sources[..], &[place]].concat())));
                }
            }
            groups = split;
        }
        groups.sort_by_key(|(units, _)| units.iter().next());
        groups
    }

    fn need(&self, source: usize, count: usize, groups: &[&Group]) -> Need {
        let candidates = groups.iter().map(|(units, sources)| Candidates {
            units: Units::of_runs(&units.runs()[..units.runs().len().min(CANDIDATE_RANGES.most)]),
            lacking: sources.iter().enumerate().map(|(at, &place)| u32::from(place == source) << at).sum(),
        });
        Need { pools: self.pools.clone(), count: count as u8, candidates: candidates.collect() }
    }
}

fn with(units: &Units, unit: u16) -> Units {
    units.iter().chain([unit]).collect()
}
