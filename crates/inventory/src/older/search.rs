//! The search among competing legs in blocks of rules 2, whose outcomes depend on where its work runs out.
//!
//! Combinations of options are tried in order. Within one, listed units are taken first, since they have no choice, and
//! plain counts last, since any units will do for them. Between those, the options with `same_units` are matched.

use chimera_ops::wire::{Bundle, Choice, Want};
use chimera_ops::{Reason, Units};
use smallvec::SmallVec;

use crate::joint::Market;
use crate::joint::options::{Offer, Refused, Shelves, named, offers, take_option, telling, want_of};
use crate::joint::rivalry::{Legs, OutOfBudget, budget, members, rivals, spend};
use crate::joint::taking::take_or;
use crate::records::format::Answer;

struct Search<'a, S> {
    shelves: &'a mut S,
    answer: &'a mut Answer,
    budget: u64,
}

impl Market<'_> {
    pub fn take_under_rules_2(&mut self, bundle: &Bundle, numbers: &[u32], answer: &mut Answer) -> Result<(), Refused> {
        take_or(self, bundle, numbers, answer, |shelves, failed, answer| {
            search(shelves, bundle, numbers, failed, answer)
        })
    }
}

/// Takes a bundle's units, trying every choice. `failed` is the leg at which taking them in order stopped.
fn search(
    shelves: &mut impl Shelves,
    bundle: &Bundle,
    numbers: &[u32],
    failed: u8,
    answer: &mut Answer,
) -> Result<(), Refused> {
    let mut search = Search { shelves, answer, budget: budget(bundle) };
    let result = search.run(bundle, numbers).unwrap_or(Err((Reason::TooComplex, failed)));
    let spent = budget(bundle) - search.budget;
    shelves.pools_mut(bundle.choices[0].ledger).work += spent;
    result
}

impl<S: Shelves> Search<'_, S> {
    fn run(&mut self, bundle: &Bundle, numbers: &[u32]) -> Result<Result<(), Refused>, OutOfBudget> {
        let all: Vec<Offer> = offers(bundle, numbers).collect();
        let mut legs = Vec::new();
        for options in all.chunk_by(|a, b| a.choice.leg == b.choice.leg) {
            let (mut available, mut reason) = (Vec::new(), Reason::UnknownPool);
            for &offer in options {
                match self.try_out(&[offer], false)? {
                    Ok(()) => available.push(offer),
                    Err(own) => reason = telling(reason, own),
                }
            }
            if available.is_empty() {
                return Ok(Err((reason, options[0].choice.leg)));
            }
            legs.push(available);
        }
        let (rivals, mut done, mut taken) = (rivals(legs.iter().flatten().copied()), 0, Vec::new());
        for first in 0..legs.len() {
            let widen = |group: Legs, _| members(group).fold(group, |group, leg| group | rivals[leg]);
            let group = (0..legs.len()).fold(1 << first, widen) & !done;
            let options: Vec<&[Offer]> = members(group).map(|leg| &legs[leg][..]).collect();
            let (mut chosen, mut deepest) = (Vec::new(), 0);
            if !self.choose(&options, &mut chosen, &mut deepest)? {
                let choice = options[deepest][0].choice;
                return Ok(Err((want_of(&choice.want), choice.leg)));
            }
            taken.extend(chosen);
            done |= group;
        }
        self.answer.holds.sort_by_key(|held| held.leg);
        let is_taken = |offer: &Offer| taken.iter().any(|own| std::ptr::eq(own.choice, offer.choice));
        let passed = all.iter().filter(|offer| !is_taken(offer));
        self.answer.others.extend(passed.flat_map(|offer| named(offer.choice.ledger, offer.numbers)));
        Ok(Ok(()))
    }

    /// Extends `chosen` to an option for each of `legs`, and takes them. `deepest` is the last leg that it came to.
    fn choose<'o>(
        &mut self,
        legs: &[&[Offer<'o>]],
        chosen: &mut Vec<Offer<'o>>,
        deepest: &mut usize,
    ) -> Result<bool, OutOfBudget> {
        let Some(options) = legs.get(chosen.len()) else { return Ok(true) };
        *deepest = chosen.len().max(*deepest);
        for &offer in *options {
            chosen.push(offer);
            if self.try_out(chosen, chosen.len() == legs.len())?.is_ok() && self.choose(legs, chosen, deepest)? {
                return Ok(true);
            }
            chosen.pop();
        }
        Ok(false)
    }

    /// Whether these options, all of one ledger, can be had together. If so and if asked, keeps them taken.
    fn try_out(&mut self, chosen: &[Offer], keep: bool) -> Result<Result<(), Reason>, OutOfBudget> {
        let ledger = chosen[0].choice.ledger;
        let pools = self.shelves.pools_mut(ledger);
        let (journal, work) = (pools.mark().journal, pools.work);
        let holds = self.answer.holds.len();
        let result = self.take(chosen)?;
        let pools = self.shelves.pools_mut(ledger);
        if !keep || result.is_err() {
            pools.undo_to(journal);
            self.answer.holds.truncate(holds);
        }
        let lookups = std::mem::replace(&mut pools.work, work) - work;
        spend(&mut self.budget, lookups + chosen.iter().map(|offer| offer.choice.work()).sum::<u64>())?;
        Ok(result)
    }

    fn take(&mut self, chosen: &[Offer]) -> Result<Result<(), Reason>, OutOfBudget> {
        let (pools, answer) = (self.shelves.pools_mut(chosen[0].choice.ledger), &mut *self.answer);
        let of_kind = |kind: fn(&Want) -> bool| chosen.iter().copied().filter(move |offer| kind(&offer.choice.want));
        let same: SmallVec<[Offer; 4]> = of_kind(|want| matches!(want, Want::Same(_))).collect();
        let mut listed = of_kind(|want| matches!(want, Want::Units(_)));
        if let Err(reason) = listed.try_for_each(|offer| take_option(pools, offer, &offer.choice.want, answer)) {
            return Ok(Err(reason));
        }
        let mut wants: SmallVec<[Want; 4]> = same.iter().map(|offer| offer.choice.want.clone()).collect();
        if same.len() > 1 {
            // An option with as many candidates as all of them need together can always be served from those.
            let needed = wants.iter().map(Want::count).sum();
            let candidates = same.iter().map(|offer| (offer.choice, pools.lowest_in_all(offer.numbers, needed)));
            let mut matching = Matching::new(candidates, rivals(same.iter().copied()));
            if !matching.fill(0, 0, &mut self.budget)? {
                return Ok(Err(Reason::SoldOut));
            }
            wants = same.iter().map(|offer| Want::Units(matching.units_of(offer.choice.leg))).collect();
        }
        let counts = of_kind(|want| matches!(want, Want::Lowest(_))).map(|offer| (offer, &offer.choice.want));
        let mut rest = same.iter().copied().zip(&wants).chain(counts);
        Ok(rest.try_for_each(|(offer, want)| take_option(pools, offer, want, answer)))
    }
}

/// Gives each leg its number of units, so that no two legs that share a pool have the same one.
struct Matching {
    /// One for each unit that is needed: the leg that needs it. Legs ascend.
    needs: Vec<u8>,
    /// The candidates in ascending order, each with the legs that can still have it.
    open: Vec<(u16, Legs)>,
    rivals: [Legs; Legs::BITS as usize],
    /// The units of the first needs.
    given: Vec<u16>,
}

impl Matching {
    /// Candidates are scanned this many in one unit of work.
    const SCAN_PER_WORK: usize = 64;

    fn new<'a>(candidates: impl Iterator<Item = (&'a Choice, Units)>, rivals: [Legs; Legs::BITS as usize]) -> Matching {
        let (mut needs, mut open) = (Vec::new(), std::collections::BTreeMap::<u16, Legs>::new());
        for (choice, units) in candidates {
            needs.extend(std::iter::repeat_n(choice.leg, choice.want.count()));
            units.iter().for_each(|unit| *open.entry(unit).or_default() |= 1 << choice.leg);
        }
        Matching { needs, open: open.into_iter().collect(), rivals, given: Vec::new() }
    }

    /// Serves the needs from this one on. A leg's units ascend, so its next is a candidate at `start` or later.
    fn fill(&mut self, need: usize, start: usize, budget: &mut u64) -> Result<bool, OutOfBudget> {
        let Some(&leg) = self.needs.get(need) else { return Ok(true) };
        spend(budget, 1 + (self.open.len() / Matching::SCAN_PER_WORK) as u64)?;
        // Two units that are open to the same legs are alike, so when one has failed the other needs no try.
        let mut failed: SmallVec<[Legs; 8]> = SmallVec::new();
        for at in start..self.open.len() {
            let (unit, legs) = self.open[at];
            if legs >> leg & 1 == 0 || failed.contains(&(legs >> leg)) {
                continue;
            }
            self.open[at].1 &= !self.rivals[usize::from(leg)];
            self.given.push(unit);
            if self.fill(need + 1, if self.needs.get(need + 1) == Some(&leg) { at + 1 } else { 0 }, budget)? {
                return Ok(true);
            }
            self.given.pop();
            self.open[at].1 = legs;
            failed.push(legs >> leg);
        }
        Ok(false)
    }

    fn units_of(&self, leg: u8) -> Units {
        self.needs.iter().zip(&self.given).filter(|(own, _)| **own == leg).map(|(_, &unit)| unit).collect()
    }
}
