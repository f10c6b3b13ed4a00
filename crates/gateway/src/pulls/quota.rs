//! A round that seeks quota under a cap, and counts the account's units in the other partitions.
//!
//! Each answers at its own time, so what the account has booked there since the round began is left out. The rest were all
//! held from then until they were counted. So if one answers before the others are asked, all of its count goes with theirs. A
//! round does that for the partition where the last one had to leave out the most.
//!
//! The booking is sent with those counts. Its block adds the units that the account has there, and refuses it only if the
//! cap is then reached. So no quota that is out of reach or on its way can lead to a refusal. An option that has
//! reached a cap is passed over, by the block and in the next round, which then seeks what another option lacks.

use std::time::Instant;

use chimera_inventory::{CappedPools, Headrooms, Holdings};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Ask, Holding, Reason};
use chimera_types::LedgerId;

use super::sender::Heard;
use super::task::{Peers, PullTask, Step};
use crate::shared::Closure;
use crate::view::Context;

impl PullTask {
    /// No gateway is shown quotas, so every holder is asked.
    pub(super) fn seek_quota(&mut self, peers: Peers, context: &Context) {
        let account = &self.write.account(context);
        // A block has put off a booking that the counts had left no hope, so they are out of date.
        if self.bundle().advice.as_ref().is_some_and(|advice| !advice.may_pull) {
            self.pulling().holdings.clear();
        }
        let headrooms = self.headrooms(context);
        match context.replica.app().capped_pools(account, self.bundle(), &headrooms) {
            Some(capped)
                if !(capped.is_empty() && headrooms.caps.is_empty() || self.would_pass_over(&headrooms, context)) =>
            {
                self.ask_for_quota((capped, &headrooms), Step::BookWithQuota, peers, context)
            }
            _ => self.seek_units(peers, context),
        }
    }

    /// Lays out a round for the `capped` pools, which ends at home with the `last` step.
    pub(super) fn ask_for_quota(
        &mut self,
        (mut capped, headrooms): (CappedPools, &Headrooms<PoolDigest>),
        last: Step,
        peers: Peers,
        context: &Context,
    ) {
        // The pools that it passes over are counted again too.
        for &(ledger, pool) in headrooms.caps.keys() {
            let pools = capped.entry(ledger).or_default();
            if let Err(at) = pools.binary_search_by_key(&pool, |&(pool, _)| pool) {
                pools.insert(at, (pool, 1));
            }
        }
        let mut sources = self.begin_round(capped.keys().copied(), Closure::InEffect, peers, context);
        for &ledger in capped.keys() {
            sources.extend(self.add_openings((ledger, peers.all(ledger)), peers, context));
            self.add_closed_openings(ledger, peers, context);
        }
        let asked = capped.iter().flat_map(|(&ledger, pools)| pools.iter().map(move |&(pool, _)| (ledger, pool)));
        self.round.holdings.extend(asked.map(|pool| (pool, Holding::default())));
        let own = Vec::from_iter(capped.keys().map(|&ledger| (self.home, ledger)));
        self.round.sources.extend(&own);
        sources.extend(own);
        self.steps.extend([(self.home, last), (self.home, Step::AddClosed)]);
        let bases = sources.iter().filter(|&&(source, ledger)| source == context.network.base_chain(ledger));
        let bases = Vec::from_iter(bases.copied());
        self.steps.extend(bases.iter().map(|&(base, ledger)| (base, Step::FollowOn(ledger))));
        let ask = |(source, ledger)| (source, Step::Ask(ledger, Ask::Quota(capped[&ledger].clone())));
        let first = self.pulling().busiest.take().filter(|source| sources.contains(source));
        self.round.first = first;
        self.steps.extend(sources.iter().copied().filter(|&source| Some(source) != first).map(ask));
        self.ask_about_closed(capped.keys().copied(), context);
        // Pulls that no other step parts are sent together.
        self.steps.extend(first.into_iter().flat_map(|first| [(first.0, Step::Pause(Instant::now())), ask(first)]));
        self.steps.extend(sources.into_iter().map(|(source, ledger)| (source, Step::Watch(ledger))));
        self.steps.extend(bases.into_iter().map(|(base, ledger)| (base, Step::FindHolders(ledger))));
    }

    pub(super) fn count(&mut self, ledger: LedgerId, pools: &[PoolDigest], heard: Option<&Heard>, context: &Context) {
        let Some(heard) = heard else { return self.round.has_hope = true };
        let (app, here) = (context.replica.app(), context.partition);
        self.round.heard.insert((here, ledger));
        self.round.has_hope |= pools.iter().any(|pool| app.has_unsettled_releases(ledger, pool));
        for &(pool, all) in &heard.held {
            let older = self.round.watches.get(&(here, (ledger, pool))).map_or(0, |watch| watch.held_throughout(all));
            if all - older > self.round.turnover {
                (self.round.turnover, self.pulling().busiest) = (all - older, Some((here, ledger)));
            }
            let count = if self.round.first == Some((here, ledger)) { all } else { older };
            let count = app.surely_held((ledger, pool), heard.height, count, context.wall_ms);
            let holding = self.round.holdings.entry((ledger, pool)).or_default();
            if here == self.home { holding.here = count } else { holding.elsewhere += count }
        }
        self.hear(ledger, heard, context);
    }

    pub(super) fn advise_on_quota(&mut self) {
        let (silent, holdings) = (self.silent(), std::mem::take(&mut self.round.holdings));
        self.advise(true);
        self.bundle().advice.iter_mut().for_each(|advice| advice.held = Some(held_elsewhere(&holdings)));
        let pulling = self.pulling();
        // If the block passes this option over, the next one's cap is yet to be judged.
        pulling.forecast = pulling.forecast.is_some().then(|| holdings.clone());
        pulling.holdings = holdings;
        pulling.closed.clear();
        let reason = if silent.is_empty() { Reason::Unsettled } else { Reason::Busy };
        self.doubt(reason, silent.into_iter().map(|(source, _)| source));
    }
}

pub(super) fn held_elsewhere(holdings: &Holdings) -> Vec<((LedgerId, PoolDigest), Holding)> {
    holdings.iter().map(|(&pool, &holding)| (pool, holding)).filter(|(_, held)| held.elsewhere > 0).collect()
}
