//! At a base chain: which of its holders a booking visits.
//!
//! Of many holders it visits only those that the [atlas](crate::shared::Atlas) can't vouch for. Where that leaves a *gap*,
//! any unit of the pool counts as in doubt, and the booking waits on the base chain for the gap to close.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use chimera_types::{LedgerId, PartitionId};

use super::task::{Peers, PullTask, Step};
use crate::holders::Holders;
use crate::shared::{Asker, Demand, Gap, Shortlist};
use crate::view::Context;

/// In so many rounds it tries only a few of the holders that have units.
const SAMPLING_ROUNDS: usize = 2;
/// Holders settle sooner, unless they are silent or the pool is busy. Other units than its own may then be in doubt for ever.
const PATIENCE: Duration = Duration::from_secs(1);

impl PullTask {
    fn demand(&mut self, context: &Context) -> Demand {
        let (home, pulling) = (self.home, self.pulling());
        let (since, now) = (pulling.begun, Instant::now());
        let asker = match pulling.is_thorough {
            true => Asker::LateBooking,
            false => Asker::Booking { samples: pulling.rounds <= SAMPLING_ROUNDS },
        };
        Demand { since, now, wall_ms: context.wall_ms, home, asker }
    }

    /// Finds the booking's shared pools, and makes their holders the round's only other sources. Returns the new ones that
    /// the gateway follows.
    ///
    /// They must be those of the very look that a refusal rests on, or a unit could have left for a new one in between.
    pub(super) fn look_up_pools(
        &mut self,
        ledger: LedgerId,
        peers: Peers,
        context: &Context,
    ) -> Vec<(PartitionId, LedgerId)> {
        let (app, home, demand) = (context.replica.app(), self.home, self.demand(context));
        let (listings, mut all) = (app.listings(self.bundle(), home), BTreeSet::new());
        for &pool in listings.keys() {
            let Shortlist { holders, gap } = Holders { view: context.view(), ledger, pool }.shortlist(demand);
            all.extend(&holders);
            self.round.holders.insert((ledger, pool), holders);
            self.round.gaps.remove(&(ledger, pool));
            self.round.gaps.extend(gap.map(|gap| ((ledger, pool), gap)));
        }
        self.round.listings.insert(ledger, (listings, app.sent_so_far(ledger, home)));
        self.keep_to_holders(ledger, &all, context);
        let known = self.round.sources.iter().chain(&self.round.closed).filter(|(_, own)| *own == ledger);
        known.map(|(source, _)| source).chain([&home]).for_each(|source| _ = all.remove(source));
        let followed = self.add_openings((ledger, all.iter().copied()), peers, context);
        followed.iter().for_each(|(source, _)| _ = all.remove(source));
        self.round.sources.extend(all.into_iter().map(|holder| (holder, ledger)));
        followed
    }

    /// At home: lays out a wait for the round's gaps. A pool may be in flux for long, and may not matter. So it waits for that
    /// only if nothing else is in doubt.
    pub(super) fn lay_out_wait_for_holders(&mut self, is_only_doubt: bool, context: &Context) {
        let worst = if is_only_doubt { Gap::InFlux } else { Gap::Unsurveyed };
        let first = self.round.gaps.iter().map(|(&(ledger, _), &gap)| (gap, ledger)).min().filter(|own| own.0 <= worst);
        let wait = |(gap, ledger): (Gap, _)| {
            (context.network.base_chain(ledger), Step::AwaitHolders(ledger, gap.max(Gap::Unsurveyed)))
        };
        self.steps.extend(first.map(wait));
    }

    /// Whether all pools that had this gap or an earlier one still have such a one.
    pub(super) fn awaits_holders(&mut self, ledger: LedgerId, last: Gap, context: &Context) -> bool {
        let pulling = self.pulling();
        if !pulling.is_thorough && pulling.begun.elapsed() >= PATIENCE {
            pulling.is_thorough = context.shared.atlases.of(ledger).lock().take_turn(Instant::now());
        }
        let demand = self.demand(context);
        let mut pools = self.round.gaps.iter().filter(|&(&(own, _), &had)| own == ledger && had <= last);
        pools.all(|(&(_, pool), _)| {
            Holders { view: context.view(), ledger, pool }.pursue(demand).is_some_and(|gap| gap <= last)
        })
    }

    /// In any partition: notes what has left for the round's other partitions, and what has come from them.
    pub(super) fn note_channels(&mut self, ledger: LedgerId, context: &Context) {
        let (app, here, pools) = (context.replica.app(), context.partition, self.shared_pools(ledger, context));
        let round = &mut self.round;
        let holders = round.sources.iter().filter(|(_, own)| *own == ledger).map(|&(source, _)| source);
        let opened = holders.chain([self.home]).filter(|peer| peer.is_opened());
        let opened = opened.take_while(|_| here == context.network.base_chain(ledger));
        for peer in app.listed_channels(ledger).chain(opened) {
            round.received.insert((ledger, peer, here), app.channel(ledger, peer).received);
            let sent = pools.iter().map(|(at, pool)| (*at, app.last_departure(ledger, pool, peer)));
            round.transits.extend(sent.filter(|(_, transit)| transit.count > 0));
        }
    }
}
