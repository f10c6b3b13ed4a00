//! A booking has the base chain recall what it lacks from the holders where its account can't pull.
//!
//! Validators say what those have, and a later round finds the units on the base chain. A partition that is closed to the
//! account gives back only pulled units, which a rival could otherwise keep there by using them now and then.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use chimera_inventory::{Headrooms, Supply, plan};
use chimera_ops::wire::{PoolDigest, PoolRef};
use chimera_ops::{Ask, Need, Units, Wanted};
use chimera_types::{LedgerId, PartitionId, Transit};

use super::sender::DARK_AFTER_MS;
use super::task::{PullTask, Step};
use crate::shared::Pool;
use crate::view::Context;

/// A recall has brought its units home by then, or else the claims that kept them have run out.
const RECALL_GAP: Duration = Duration::from_secs(1);

/// What would serve a booking, by holder and ledger.
pub(super) struct Recalls(BTreeMap<(PartitionId, LedgerId), Vec<Wanted>>);

impl Recalls {
    pub fn holders(&self) -> impl Iterator<Item = PartitionId> {
        self.0.keys().map(|&(holder, _)| holder)
    }
}

impl PullTask {
    /// At home: has the inquiry about closed partitions name the booking's shared pools.
    pub(super) fn ask_about_pulled_units(&mut self, context: &Context) {
        for pool in self.all_shared_pools(context) {
            context.shared.surveys.want(self.home, pool, self.pulling().begun);
        }
    }

    /// At home: when inquiries had named all of those, or else now. An earlier proof of a closure says nothing of the others.
    pub(super) fn all_named_at(&mut self, context: &Context) -> Instant {
        let (begun, home, pools) = (self.pulling().begun, self.home, self.all_shared_pools(context));
        let named_at = |pool| {
            let named = &mut self.pulling().named;
            // It keeps the first that it hears of, or later inquiries would outrun every proof.
            let time = named.get(&pool).copied();
            let time = time.or_else(|| context.shared.surveys.named_at(home, pool).filter(|&time| time >= begun));
            named.extend(time.map(|time| (pool, time)));
            time.unwrap_or_else(Instant::now)
        };
        pools.into_iter().map(named_at).max().unwrap_or(begun)
    }

    /// At home: the closed partitions, if a pool has come since the round began. Nobody has asked them about that.
    pub(super) fn unasked(&mut self, context: &Context) -> Vec<(PartitionId, LedgerId)> {
        let is_unasked = !self.round.closed.is_empty()
            && self.all_shared_pools(context).iter().any(|pool| !self.pulling().named.contains_key(pool));
        if is_unasked { self.round.closed.clone() } else { Vec::new() }
    }

    /// At home: notes the units that have left the closed partitions. They are in no validator's word on what can be recalled,
    /// and may not be on the base chain yet.
    pub(super) fn note_units_coming_home(&mut self, context: &Context) {
        let since = self.pulling().begun;
        for (from, ledger) in self.round.closed.clone() {
            let (to, set) = (context.network.base_chain(ledger), context.replica.sets().latest(ledger));
            for (at, pool) in self.shared_pools(ledger, context) {
                let count = context.shared.surveys.sent_home((from, (ledger, pool)), since, set);
                if self.round.received.get(&(ledger, from, to)).is_some_and(|&received| received < count) {
                    self.round.transits.push((at, Transit { ledger, from, to, count }));
                    // The block that sends them may yet be dropped.
                    context.shared.exclusions.want_inquiry(self.home);
                }
            }
        }
    }

    fn all_shared_pools(&mut self, context: &Context) -> Vec<Pool> {
        let of = |&ledger| self.shared_pools(ledger, context).into_iter().map(move |(_, pool)| (ledger, pool));
        context.ledgers().iter().flat_map(of).collect()
    }

    /// At home: each with its position.
    pub(super) fn shared_pools(&mut self, ledger: LedgerId, context: &Context) -> Vec<(usize, PoolDigest)> {
        let bundle = &*self.bundle();
        let digest = |at: usize| if let PoolRef::Digest(pool) = bundle.pools[at] { Some((at, pool)) } else { None };
        context.replica.app().shared_pools(bundle, ledger).into_iter().filter_map(digest).collect()
    }

    /// At home: what validators have found in the sources where the account can't pull.
    ///
    /// A closed partition owes the account nothing, and one faulty validator can say that it has units. So a refusal waits
    /// for those no longer than a round waits for any source.
    pub(super) fn recallable(&mut self, context: &Context) -> Vec<(PartitionId, Supply)> {
        if let Some(known) = &self.round.recallable {
            return known.clone();
        }
        let (since, recalled, pools) = (self.pulling().begun, self.pulling().recalled, self.bundle().pools.len());
        let is_patient = recalled.is_none_or(|[first, _]| first.elapsed() < Duration::from_millis(DARK_AFTER_MS));
        let (silent, round) = (self.silent(), &self.round);
        let unfollowed =
            silent.iter().filter(|source| !round.followed.contains(source) || round.suspects.contains(source));
        let holders = Vec::from_iter(unfollowed.chain(round.closed.iter().filter(|_| is_patient)).copied());
        let mut supplies = BTreeMap::<_, Supply>::new();
        for (holder, ledger) in holders {
            let set = context.replica.sets().latest(ledger);
            for (at, pool) in self.shared_pools(ledger, context) {
                let units = context.shared.surveys.recallable((holder, (ledger, pool)), since, set);
                if !units.is_empty() {
                    supplies.entry(holder).or_insert_with(|| vec![Units::default(); pools])[at] = units;
                }
            }
        }
        self.round.recallable.insert(Vec::from_iter(supplies)).clone()
    }

    /// At home: what the booking needs of the `silent` and closed sources besides the `pullable` units, if that may serve it.
    pub(super) fn plan_recalls(
        &mut self,
        silent: &[(PartitionId, LedgerId)],
        own: (&[Option<Units>], &Headrooms<PoolDigest>),
        pullable: &[(PartitionId, Supply)],
        context: &Context,
    ) -> Option<Recalls> {
        let mut supplies = BTreeMap::from_iter(self.recallable(context));
        supplies.retain(|holder, _| silent.iter().chain(&self.round.closed).any(|(source, _)| source == holder));
        supplies.first_key_value()?;
        let all = Vec::from_iter(pullable.iter().cloned().chain(supplies.clone()));
        let attempt = if self.pulling().recalled.is_some() { self.pulling().rounds } else { 0 };
        let needs = plan(self.bundle(), own, &all, attempt).ok()?.into_iter();
        let needs = needs.filter(|((source, _), _)| supplies.contains_key(source));
        Some(Recalls(
            needs.map(|(source, needs)| (source, needs.iter().filter_map(Need::first_choice).collect())).collect(),
        ))
    }

    /// Lays out the steps of these recalls, unless the last ones may be under way.
    pub(super) fn recall(&mut self, Recalls(all): Recalls, context: &Context) {
        let (recalled, now) = (&mut self.pulling().recalled, Instant::now());
        if recalled.is_some_and(|[_, last]| now < last + RECALL_GAP) {
            return;
        }
        *recalled = Some([recalled.map_or(now, |[first, _]| first), now]);
        for ((holder, ledger), wanted) in all {
            let base = context.network.base_chain(ledger);
            if self.round.listings.contains_key(&ledger) {
                self.steps.push((base, Step::Ask(ledger, Ask::RecallSome(holder, wanted))));
            }
        }
    }
}
