//! The holders of one pool, by what is known of each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use chimera_inventory::Shelf;
use chimera_types::{Height, PartitionId};

use super::terms::{Asker, BaseChain, Demand, FEW, Standing};

/// While validators' words are coming in, they are counted no more often.
const RECOUNT_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Word {
    /// The process has no replica of it.
    Unfollowed,
    /// Each request must find out for itself.
    Unknown,
    Reported(Shelf),
}

#[derive(Default)]
pub(super) struct Watch {
    words: BTreeMap<PartitionId, Word>,
    pub unfollowed: BTreeSet<PartitionId>,
    pub unknown: BTreeSet<PartitionId>,
    pub stocked: BTreeSet<PartitionId>,
    pub unsettled: BTreeSet<PartitionId>,
    /// The unfollowed ones that reads go to.
    pub sought: BTreeSet<PartitionId>,
    /// The transfers that a holder must have received, and that the base chain must have received of it.
    moving: BTreeMap<PartitionId, [u64; 2]>,
    /// That has all that the base chain has sent.
    knows_departures: bool,
    /// The height that a holder's report must reach to be as fresh as the last round, if that has heard of it.
    late: BTreeMap<PartitionId, Option<Height>>,
    /// When the last round began that has ended, and the last of all.
    pub confirmed: Option<Instant>,
    pub asked: Option<Instant>,
    survey: Option<Survey>,
    counted: Option<Instant>,
    /// That of the base chain whose holders it has, unless a block has added one since.
    pub version: Option<u64>,
    pub is_used: bool,
}

/// The unfollowed holders that validators haven't found bare `since` then. It holds until the base chain stirs the pool.
pub(super) struct Survey {
    since: Instant,
    pub stocked: Vec<PartitionId>,
    pub unsettled: Vec<PartitionId>,
}

impl Watch {
    pub fn holders(&self) -> impl Iterator<Item = PartitionId> {
        self.words.keys().copied()
    }

    pub fn reporting(&self) -> impl Iterator<Item = PartitionId> {
        self.words.iter().filter(|(_, word)| matches!(word, Word::Reported(_))).map(|(&holder, _)| holder)
    }

    pub fn has(&self, holder: PartitionId) -> bool {
        self.words.contains_key(&holder)
    }

    fn list(&mut self, word: Word) -> Option<&mut BTreeSet<PartitionId>> {
        match word {
            Word::Unfollowed => Some(&mut self.unfollowed),
            Word::Unknown => Some(&mut self.unknown),
            Word::Reported(Shelf::Stocked) => Some(&mut self.stocked),
            Word::Reported(Shelf::Unsettled) => Some(&mut self.unsettled),
            Word::Reported(Shelf::Bare) => None,
        }
    }

    pub fn put(&mut self, holder: PartitionId, word: Word) {
        let old = self.words.insert(holder, word);
        if old == Some(word) {
            return;
        }
        old.and_then(|old| self.list(old)).map(|list| list.remove(&holder));
        self.list(word).map(|list| list.insert(holder));
        self.sought.remove(&holder);
        if !matches!(word, Word::Reported(_)) {
            self.moving.remove(&holder);
            self.late.remove(&holder);
        } else if !matches!(old, Some(Word::Reported(_))) {
            // No round has covered it, and nothing is known of what it has received.
            self.late.insert(holder, None);
            self.knows_departures = false;
        }
    }

    pub fn remove(&mut self, holder: PartitionId) {
        self.put(holder, Word::Unknown);
        self.unknown.remove(&holder);
        self.words.remove(&holder);
    }

    /// Units may have left the base chain, also for new holders.
    pub fn note_stir(&mut self) {
        (self.knows_departures, self.survey, self.counted) = (false, None, None);
    }

    pub fn expect_at_base(&mut self, holder: PartitionId, count: u64) {
        self.moving.entry(holder).or_default()[1] = count;
    }

    pub fn confirm(&mut self, began: Instant, heights: &BTreeMap<PartitionId, Height>) {
        self.late = self.reporting().map(|holder| (holder, heights.get(&holder).copied())).collect();
        self.confirmed = Some(began);
        // What is still awaited may have been sent by a block that was dropped.
        self.knows_departures &= self.moving.is_empty();
    }

    /// Up to `most` of the holders that report no units, and may yet have some.
    pub fn in_doubt(
        &mut self,
        (most, needs_round): (usize, bool),
        base: &impl BaseChain,
        standing: impl Fn(PartitionId) -> Option<Standing>,
    ) -> BTreeSet<PartitionId> {
        let mut doubted = BTreeSet::from_iter(self.unsettled.iter().copied().take(most));
        if doubted.len() < most && !std::mem::replace(&mut self.knows_departures, true) {
            for holder in Vec::from_iter(self.reporting()) {
                self.moving.entry(holder).or_default()[0] = base.sent(holder);
            }
        }
        let has_arrived = |holder, &[out, home]: &[u64; 2]| {
            standing(holder).is_some_and(|own| own.received >= out) && base.received(holder) >= home
        };
        sift(&mut self.moving, has_arrived, &self.stocked, (&mut doubted, most));
        if needs_round {
            let is_fresh = |holder, height: &Option<_>| {
                standing(holder).zip(*height).is_some_and(|(own, height)| own.height >= height)
            };
            sift(&mut self.late, is_fresh, &self.stocked, (&mut doubted, most));
        }
        doubted
    }

    pub fn is_surveyed(&self, demand: Demand) -> bool {
        self.unfollowed.len() > FEW && !matches!(demand.asker, Asker::LateBooking)
    }

    /// One that is recent enough for the request, if validators have looked at nearly all unfollowed holders since it began.
    pub fn survey(&mut self, Demand { since, now, .. }: Demand, base: &impl BaseChain) -> Option<&Survey> {
        let is_final = |survey: &Survey| survey.since >= since && survey.unsettled.is_empty();
        if !self.survey.as_ref().is_some_and(is_final) && self.counted.is_none_or(|at| now >= at + RECOUNT_INTERVAL) {
            (self.survey, self.counted) = (self.count(base), Some(now));
        }
        self.survey.as_ref().filter(|survey| survey.since >= since)
    }

    fn count(&self, base: &impl BaseChain) -> Option<Survey> {
        let (mut times, mut silent) = (Vec::new(), 0);
        for &holder in &self.unfollowed {
            times.push(base.surveyed_at(holder));
            silent += usize::from(times.last() == Some(&None));
            (silent <= FEW).then_some(())?;
        }
        let since = (*times.select_nth_unstable(FEW).1)?;
        let mut survey = Survey { since, stocked: Vec::new(), unsettled: Vec::new() };
        for &holder in &self.unfollowed {
            match base.survey(holder, since) {
                Shelf::Bare => {}
                Shelf::Stocked => survey.stocked.push(holder),
                Shelf::Unsettled => survey.unsettled.push(holder),
            }
        }
        Some(survey)
    }
}

/// Drops the conditions that are met, which they then stay, until so many holders have failed theirs.
fn sift<T>(
    conditions: &mut BTreeMap<PartitionId, T>,
    is_met: impl Fn(PartitionId, &T) -> bool,
    stocked: &BTreeSet<PartitionId>,
    (failed, most): (&mut BTreeSet<PartitionId>, usize),
) {
    let mut met = Vec::new();
    for (&holder, condition) in &*conditions {
        match failed.len() < most {
            false => break,
            true if is_met(holder, condition) => met.push(holder),
            true => failed.extend((!stocked.contains(&holder)).then_some(holder)),
        }
    }
    met.iter().for_each(|holder| _ = conditions.remove(holder));
}
