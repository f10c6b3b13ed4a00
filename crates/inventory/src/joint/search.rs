//! Finding units for legs that compete for a pool, once taking them in order has failed or has passed a cap.
//!
//! It finds the first combination of options that can be had. A plain count needs only enough units in each pool, and the
//! other options are [matched](matching). After a dead end it goes straight back to the last leg that is to blame, and it
//! tries no set of options twice, whichever legs have them.
//!
//! An account's limit ties all of a ledger's legs together. A *lone* one shares no pool, so only the number of units that it
//! adds matters to the others. Its options are bisected by that, and multiply no combinations.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::codec::Var;
use chimera_ops::limits::COMBINATIONS_MAX;
use chimera_ops::wire::{Bundle, Choice, Want};
use chimera_ops::{Held, Reason, Units};
use chimera_types::LedgerId;

use crate::joint::headroom::{Headrooms, Limits};
use crate::joint::matching::{self, LOOKUP_STEPS, Need, Ration, Rations};
use crate::joint::options::{Offer, Refused, Shelves, named, offers, take_option, telling, want_of};
use crate::joint::rivalry::{BUDGET_MAX, Legs, OutOfBudget, members, rivals, spend};
use crate::pools::change::UNKNOWN_POOL;
use crate::pools::work::{RUNS_PER_WORK, lookup_work};
use crate::records::format::Answer;

const STEPS_PER_WORK: u64 = 64;
/// For a request within [`COMBINATIONS_MAX`]. No search is without a budget, since every validator waits for it.
const AMPLE_BUDGET: u64 = 10 * BUDGET_MAX;

/// One pool. Of the units that aren't `kept`, the bundle may have only so many `others`.
struct Stock {
    ledger: LedgerId,
    kept: Units,
    others: usize,
    /// How many units the bundle could have.
    most: usize,
    /// How many the chosen options have, and the legs of those that name it.
    used: usize,
    users: Legs,
}

/// All that the search needs to know of an option.
#[derive(PartialEq, Eq, PartialOrd, Ord, Clone)]
struct Demand {
    /// By their positions among the stocks.
    pools: Vec<usize>,
    count: usize,
    /// The units that it may have in all its pools, unless it is a plain count.
    candidates: Option<Vec<u16>>,
}

struct Candidate<'a> {
    offer: Offer<'a>,
    demand: Demand,
    /// The same for options with the same demand.
    kind: usize,
    /// How many units it adds even if it has all the kept ones that it can.
    least_added: usize,
}

struct Search<'a> {
    stocks: Vec<Stock>,
    limits: &'a Limits,
    /// For each leg, the least that the later ones on its ledger add.
    reserved: Vec<usize>,
    /// For the first legs.
    chosen: Vec<&'a Candidate<'a>>,
    /// The kinds of options that can't be extended to all legs, sorted, each with those of them that are to blame.
    dead_ends: BTreeMap<Vec<usize>, Vec<usize>>,
    deepest: usize,
    steps: u64,
}

/// Takes a bundle's units, trying every choice. After a refusal the caller undoes what it has taken.
pub fn search(
    shelves: &mut impl Shelves,
    bundle: &Bundle,
    numbers: &[u32],
    headrooms: &Headrooms<u32>,
    answer: &mut Answer,
) -> Result<(), Refused> {
    let (stocks, mut legs) = survey(shelves, bundle, numbers, headrooms)?;
    let most = most_of_a_pool(bundle);
    let is_rationed = |option: &Candidate| {
        let is_limited = headrooms.limits.get(&option.offer.choice.ledger).is_some_and(|&room| room > 0);
        matches!(option.offer.choice.want, Want::Same(_))
            && !headrooms.kept.is_empty()
            && (is_limited || option.demand.pools.iter().any(|&at| stocks[at].rations(most, &headrooms.limits)))
    };
    let is_simple = combinations(bundle, numbers) <= COMBINATIONS_MAX && !legs.iter().flatten().any(is_rationed);
    let budget = STEPS_PER_WORK * if is_simple { AMPLE_BUDGET } else { BUDGET_MAX };
    // What such an option adds depends on the units that it is matched with.
    let varies = |option: &Candidate| {
        matches!(option.offer.choice.want, Want::Same(_))
            && option.demand.pools.iter().any(|&at| stocks[at].rations(most, &headrooms.limits))
    };
    let mut lone: Legs = 0;
    for (options, rivals) in legs.iter_mut().zip(rivals(offers(bundle, numbers))) {
        let is_limited = headrooms.limits.contains_key(&options[0].offer.choice.ledger);
        if is_limited && rivals.count_ones() == 1 && !options.iter().any(varies) {
            // An option can only be the first to fit if it adds less than all before it.
            options.dedup_by(|later, earlier| later.least_added >= earlier.least_added);
            lone |= rivals;
        }
    }
    let mut search = Search {
        stocks,
        limits: &headrooms.limits,
        reserved: (0..legs.len()).map(|leg| reserved_after(&legs, leg)).collect(),
        chosen: Vec::new(),
        dead_ends: BTreeMap::new(),
        deepest: 0,
        steps: budget,
    };
    let blamed = search.choose(&legs, lone);
    // Taking the units only repeats matchings that have succeeded.
    search.steps += budget;
    let result = match (blamed, legs[search.deepest][0].offer.choice) {
        (Ok(None), _) => search.take(shelves, answer),
        (Ok(Some(_)), last) => Err((want_of(&last.want), last.leg)),
        (Err(OutOfBudget), last) => Err((Reason::TooComplex, last.leg)),
    };
    shelves.pools_mut(bundle.choices[0].ledger).work += (2 * budget - search.steps) / STEPS_PER_WORK;
    let is_taken = |offer: &Offer| search.chosen.iter().any(|own| std::ptr::eq(own.offer.choice, offer.choice));
    let passed = offers(bundle, numbers).filter(|offer| !is_taken(offer));
    answer.others.extend(passed.flat_map(|offer| named(offer.choice.ledger, offer.numbers)));
    result
}

/// See [`COMBINATIONS_MAX`]. It is the number of states that the matchings of all combinations have together.
fn combinations(bundle: &Bundle, numbers: &[u32]) -> usize {
    let states = |choice: &Choice| if let Want::Same(count) = choice.want { 1 + usize::from(count) } else { 1 };
    let competing = bundle.legs().zip(rivals(offers(bundle, numbers))).filter(|(_, rivals)| rivals.count_ones() > 1);
    competing.map(|(options, _)| options.iter().map(states).sum()).fold(1, usize::saturating_mul)
}

fn reserved_after(legs: &[Vec<Candidate>], leg: usize) -> usize {
    let ledger = legs[leg][0].offer.choice.ledger;
    let later = legs[leg + 1..].iter().filter(|options| options[0].offer.choice.ledger == ledger);
    later.filter_map(|options| options.iter().map(|option| option.least_added).min()).sum()
}

fn most_of_a_pool(bundle: &Bundle) -> usize {
    bundle.legs().filter_map(|options| options.iter().map(|choice| choice.want.count()).max()).sum()
}

/// Reads each pool once, and keeps for each leg the options that may be had alone.
fn survey<'a>(
    shelves: &mut impl Shelves,
    bundle: &'a Bundle,
    numbers: &'a [u32],
    headrooms: &Headrooms<u32>,
) -> Result<(Vec<Stock>, Vec<Vec<Candidate<'a>>>), Refused> {
    let (mut stocks, mut places, mut kinds) = (Vec::<Stock>::new(), BTreeMap::new(), BTreeMap::new());
    let (most, mut offers, mut legs) = (most_of_a_pool(bundle), offers(bundle, numbers), Vec::new());
    for options in bundle.legs() {
        let (ledger, mut available, mut reason) = (options[0].ledger, Vec::new(), Reason::UnknownPool);
        let pools = shelves.pools_mut(ledger);
        for offer @ Offer { choice, numbers } in offers.by_ref().take(options.len()) {
            if numbers.iter().any(|&pool| pool == UNKNOWN_POOL || pools.get(pool).is_retired()) {
                continue;
            }
            let mut own = Vec::new();
            for &pool in numbers {
                pools.work += 2 + lookup_work(pools.fragments(pool));
                own.push(*places.entry((ledger, pool)).or_insert_with(|| {
                    let free = pools.free(pool);
                    let kept =
                        headrooms.kept.get(&(ledger, pool)).map(|old| free.intersection(old)).unwrap_or_default();
                    let others = headrooms.caps.get(&(ledger, pool)).map_or(most, |&room| room.min(most));
                    let most = free.lowest(kept.len() + others).len();
                    stocks.push(Stock { ledger, kept, others, most, used: 0, users: 0 });
                    stocks.len() - 1
                }));
            }
            let free = |units: Units| numbers.iter().fold(units, |all, &pool| pools.free(pool).intersection(&all));
            let candidates = match &choice.want {
                Want::Lowest(_) => None,
                Want::Units(listed) => Some(free(listed.clone())),
                Want::Same(_) => {
                    let kept = free(own.iter().fold(Units::default(), |all, &at| all.union(&stocks[at].kept)));
                    Some(pools.lowest_in_all(numbers, most + kept.len()).union(&kept))
                }
            };
            let runs = own.iter().map(|&at| stocks[at].kept.runs().len()).sum::<usize>() * own.len();
            pools.work += ((runs + candidates.as_ref().map_or(0, Units::len)) / RUNS_PER_WORK) as u64;
            let full = own
                .iter()
                .map(|&at| &stocks[at])
                .filter(|stock| stock.others == 0 || headrooms.limits.get(&ledger) == Some(&0));
            let candidates = candidates.map(|all| full.fold(all, |all, stock| all.intersection(&stock.kept)));
            let count = choice.want.count();
            let added = |at: usize| match &choice.want {
                Want::Units(listed) => listed.without(&stocks[at].kept).len(),
                _ => count.saturating_sub(stocks[at].kept.len()),
            };
            if own.iter().any(|&at| stocks[at].most < count || stocks[at].others < added(at))
                || candidates.as_ref().is_some_and(|all| all.len() < count)
            {
                let is_capped = own.iter().any(|&at| stocks[at].kept.len() + stocks[at].others < count);
                reason = telling(reason, if is_capped { Reason::MaxPerAccount } else { want_of(&choice.want) });
                continue;
            }
            let least_added = own.iter().map(|&at| added(at)).sum();
            let demand = Demand { pools: own, count, candidates: candidates.map(|all| all.iter().collect()) };
            let next = kinds.len();
            available.push(Candidate {
                offer,
                kind: *kinds.entry(demand.clone()).or_insert(next),
                demand,
                least_added,
            });
        }
        legs.push(Some(available).filter(|all| !all.is_empty()).ok_or((reason, options[0].leg))?);
    }
    Ok((stocks, legs))
}

impl Stock {
    /// Whether it matters which of so many units are kept ones, though some needn't be.
    fn rations(&self, count: usize, limits: &Limits) -> bool {
        let is_tight = limits.get(&self.ledger).map_or(self.others < count, |&room| room > 0);
        !self.kept.is_empty() && self.others > 0 && is_tight
    }

    /// How many units the chosen options add even if they have all the kept ones.
    fn least_added(&self) -> usize {
        self.used.saturating_sub(self.kept.len())
    }
}

impl<'a> Search<'a> {
    /// Like [`Search::extend`], for all legs. Each option of a `lone` leg adds less than the one before, so if one can be had,
    /// then so can all that follow.
    fn choose(&mut self, legs: &'a [Vec<Candidate<'a>>], lone: Legs) -> Result<Option<Legs>, OutOfBudget> {
        let mut open = Vec::from_iter(legs.iter().map(Vec::as_slice));
        members(lone).for_each(|leg| open[leg] = &legs[leg][legs[leg].len() - 1..]);
        if let blamed @ Some(_) = self.extend(&open)? {
            return Ok(blamed);
        }
        for leg in members(lone) {
            let (mut first, mut fitting) = (0usize, legs[leg].len() - 1);
            while first < fitting {
                let (middle, best) = (first.midpoint(fitting), self.chosen.clone());
                open[leg] = &legs[leg][middle..=middle];
                self.reset_to(&best[..leg]);
                if self.extend(&open)?.is_none() {
                    fitting = middle;
                } else {
                    first = middle + 1;
                    self.reset_to(&best);
                }
            }
        }
        Ok(None)
    }

    fn reset_to(&mut self, chosen: &[&'a Candidate<'a>]) {
        for option in std::mem::replace(&mut self.chosen, chosen.to_vec()) {
            self.toggle(option, usize::wrapping_sub);
        }
        chosen.iter().for_each(|option| self.toggle(option, usize::wrapping_add));
        self.dead_ends.clear();
    }

    /// Chooses an option for each further leg, or else returns the legs whose choices leave none.
    fn extend(&mut self, legs: &[&'a [Candidate<'a>]]) -> Result<Option<Legs>, OutOfBudget> {
        let leg = self.chosen.len();
        let Some(&options) = legs.get(leg) else { return Ok(None) };
        self.deepest = self.deepest.max(leg);
        spend(&mut self.steps, 4 * LOOKUP_STEPS as u64)?;
        let mut kinds = Vec::from_iter(self.chosen.iter().map(|option| option.kind));
        kinds.sort_unstable();
        if let Some(blamed) = self.dead_ends.get(&kinds) {
            return Ok(Some((0..leg).map(|at| Legs::from(blamed.contains(&self.chosen[at].kind)) << at).sum()));
        }
        let mut blamed = 0;
        for option @ Candidate { demand: Demand { pools, count, .. }, .. } in options {
            spend(&mut self.steps, 4 * pools.len() as u64)?;
            if let Some(users) = pools
                .iter()
                .map(|&at| &self.stocks[at])
                .filter(|stock| stock.most < stock.used + count)
                .map(|stock| stock.users)
                .min()
            {
                blamed |= users;
                continue;
            }
            self.toggle(option, usize::wrapping_add);
            self.chosen.push(option);
            let culprits = match self.clash(leg)? {
                None => self.extend(legs)?,
                culprits => culprits,
            };
            let Some(culprits) = culprits else { return Ok(None) };
            self.chosen.pop();
            self.toggle(option, usize::wrapping_sub);
            if culprits >> leg & 1 == 0 {
                blamed = culprits;
                break;
            }
            blamed |= culprits & !(1 << leg);
        }
        self.dead_ends.insert(kinds, members(blamed).map(|at| self.chosen[at].kind).collect());
        Ok(Some(blamed))
    }

    /// The legs that can't all have their chosen options, now that this one has its own.
    fn clash(&mut self, leg: usize) -> Result<Option<Legs>, OutOfBudget> {
        if let Some(rival) = self.overlapping_with(leg)? {
            return Ok(Some(1 << leg | 1 << rival));
        }
        let (limited, group) = (self.limited_with(leg), self.matched_with(leg));
        let fits = self.spare(leg)?.is_some_and(|spare| spare >= self.reserved[leg])
            && (self.is_settled(group) || self.serve(group)?.is_some());
        Ok((!fits).then_some(limited | group))
    }

    /// The first earlier leg whose option lists a unit that this one's lists too. No other leg is to blame for that.
    fn overlapping_with(&mut self, leg: usize) -> Result<Option<usize>, OutOfBudget> {
        let Want::Units(own) = &self.chosen[leg].offer.choice.want else { return Ok(None) };
        let rivals = self.rivals_of(leg) & !(1 << leg);
        spend(&mut self.steps, u64::from(rivals.count_ones()) * LOOKUP_STEPS as u64)?;
        let overlaps = |want: &Want| matches!(want, Want::Units(other) if !own.intersection(other).is_empty());
        Ok(members(rivals).find(|&at| overlaps(&self.chosen[at].offer.choice.want)))
    }

    /// The chosen legs on this one's ledger, if that has a limit.
    fn limited_with(&self, leg: usize) -> Legs {
        let ledger = self.chosen[leg].offer.choice.ledger;
        let choices =
            self.chosen.iter().map(|option| option.offer.choice).filter(|_| self.limits.contains_key(&ledger));
        choices.map(|choice| Legs::from(choice.ledger == ledger) << choice.leg).sum()
    }

    /// How many units the limit of a leg's ledger leaves beyond those that must be added. Nothing if these pass it.
    fn spare(&mut self, leg: usize) -> Result<Option<usize>, OutOfBudget> {
        let ledger = self.chosen[leg].offer.choice.ledger;
        let Some(room) = self.limits.get(&ledger) else { return Ok(Some(usize::MAX)) };
        spend(&mut self.steps, self.stocks.len() as u64)?;
        let own = self.stocks.iter().filter(|stock| stock.used > 0 && stock.ledger == ledger);
        Ok(room.checked_sub(own.map(Stock::least_added).sum()))
    }

    /// Counts an option's units as taken, or as free again.
    fn toggle(&mut self, option: &Candidate, combine: fn(usize, usize) -> usize) {
        for &at in &option.demand.pools {
            let Stock { used, users, .. } = &mut self.stocks[at];
            (*used, *users) = (combine(*used, option.demand.count), *users ^ 1 << option.offer.choice.leg);
        }
    }

    /// The legs whose chosen options share a pool with this one's, and are no plain counts.
    fn rivals_of(&self, leg: usize) -> Legs {
        let users = self.chosen[leg].demand.pools.iter().fold(0, |all, &at| all | self.stocks[at].users);
        members(users).map(|at| Legs::from(self.chosen[at].demand.candidates.is_some()) << at).sum()
    }

    /// Itself and those under the same limit, their rivals, theirs, and so on. None is a plain count.
    fn matched_with(&self, leg: usize) -> Legs {
        let first =
            members(self.limited_with(leg) | 1 << leg).filter(|&at| self.chosen[at].demand.candidates.is_some());
        let (mut group, mut seen): (Legs, Legs) = (first.map(|at| 1 << at).sum(), 0);
        while let Some(next) = members(group & !seen).next() {
            (group, seen) = (group | self.rivals_of(next), seen | 1 << next);
        }
        group
    }

    /// Whether these legs need no matching: they list their units, and no cap or limit asks which of those are kept.
    fn is_settled(&self, group: Legs) -> bool {
        members(group).map(|leg| self.chosen[leg]).all(|option| {
            matches!(option.offer.choice.want, Want::Units(_))
                && option.demand.pools.iter().all(|&at| self.stocks[at].kept.is_empty())
        })
    }

    fn serve(&mut self, group: Legs) -> Result<Option<Vec<Units>>, OutOfBudget> {
        let Some(spare) = self.spare(group.trailing_zeros() as usize)? else { return Ok(None) };
        let positions = |legs: Legs| members(group).enumerate().map(|(at, leg)| (legs >> leg & 1) << at).sum();
        let need = |leg: usize| {
            let Demand { count, candidates, .. } = &self.chosen[leg].demand;
            let candidates = candidates.as_deref().unwrap_or_default();
            Need { count: *count, candidates, rivals: positions(self.rivals_of(leg)) }
        };
        let ration = |at: usize| {
            let stock @ Stock { kept, others, users, .. } = &self.stocks[at];
            let count = members(users & group).map(|leg| self.chosen[leg].demand.count).sum();
            let optional = if spare == usize::MAX { 0 } else { others.saturating_sub(stock.least_added()) as u8 };
            stock.rations(count, self.limits).then(|| Ration {
                needs: positions(*users),
                kept,
                others: *others as u8,
                optional,
            })
        };
        let pools = || members(group).flat_map(|leg| &self.chosen[leg].demand.pools).copied();
        let with_kept = BTreeSet::from_iter(pools().filter(|&at| !self.stocks[at].kept.is_empty()));
        let (needs, rations) =
            (Vec::from_iter(members(group).map(need)), Vec::from_iter(with_kept.into_iter().filter_map(ration)));
        let each = rations.chunk_by(Ration::eq).map(|same| (same[0], same.len())).collect();
        spend(&mut self.steps, 4 * pools().count() as u64)?;
        matching::serve(&needs, &Rations { each, spare }, &mut self.steps)
    }

    /// Takes the chosen options. Plain counts come last, since any units will do for them.
    fn take(&mut self, shelves: &mut impl Shelves, answer: &mut Answer) -> Result<(), Refused> {
        let (counts, matched): (Vec<&Candidate>, Vec<_>) =
            self.chosen.iter().partition(|option| option.demand.candidates.is_none());
        for group in BTreeSet::from_iter(matched.iter().map(|option| self.matched_with(option.offer.choice.leg.into())))
        {
            let served = self.serve(group).ok().flatten().expect("the search has matched these legs");
            for (offer, units) in members(group).map(|leg| self.chosen[leg].offer).zip(served) {
                let taken = take_option(shelves.pools_mut(offer.choice.ledger), offer, &Want::Units(units), answer);
                taken.map_err(|reason| (reason, offer.choice.leg))?;
            }
        }
        // By stock, how many units the bundle has taken that aren't kept.
        let mut added = vec![0; self.stocks.len()];
        for holds in answer.holds.chunk_by(|one, other| one.leg == other.leg) {
            for (held, &at) in holds.iter().zip(&self.chosen[usize::from(holds[0].leg)].demand.pools) {
                added[at] += held.units.without(&self.stocks[at].kept).len();
            }
        }
        for Candidate { offer: Offer { choice, numbers }, demand, .. } in counts {
            let (&&Choice { leg, ledger, .. }, count) = (choice, demand.count);
            let own = self.stocks.iter().zip(&added).filter(|(stock, _)| stock.ledger == ledger);
            let due = own.map(|(stock, &added)| stock.least_added().max(added));
            let mut spare = self.limits.get(&ledger).map_or(usize::MAX, |room| room - due.sum::<usize>());
            let pools = shelves.pools_mut(ledger);
            for (&pool, &at) in numbers.iter().zip(&demand.pools) {
                let (stock @ Stock { kept, others, .. }, free) = (&self.stocks[at], pools.free(pool));
                let due = stock.least_added().max(added[at]);
                let others = due.saturating_add(spare).min(*others).saturating_sub(added[at]);
                let allowed =
                    free.lowest(count + kept.len()).without(kept).lowest(others).union(&free.intersection(kept));
                let units = pools.take(pool, allowed.lowest(count), count).ok_or((Reason::SoldOut, leg))?;
                added[at] += units.without(kept).len();
                spare -= added[at].saturating_sub(due);
                answer.holds.push(Held { leg, ledger, pool: Var(pool.into()), units });
            }
        }
        answer.holds.sort_by_key(|held| held.leg);
        Ok(())
    }
}
