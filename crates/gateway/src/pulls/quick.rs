//! The way of most bookings that pull: the base chains have the units, and the booking follows them at once.
//!
//! Only a refusal needs fresh reads and a look at every holder. So a booking first glances at the base chains alone, which
//! sends no message. Once its pulls are granted it goes to its leader, who orders it right after their import.

use std::time::{Duration, Instant};

use chimera_inventory::{Headrooms, Holdings, Plan, Supply, plan};
use chimera_ops::wire::PoolRef;
use chimera_ops::{Ask, Reason, Units};
use chimera_types::{LedgerId, PartitionId};

use super::promises::Promises;
use super::sender::DARK_AFTER_MS;
use super::strangers::is_opening;
use super::task::{Peers, PullTask, Round, Step};
use crate::holders::Holders;
use crate::shared::Gap;
use crate::view::Context;

impl PullTask {
    /// At home, in its first round.
    pub(super) fn glance_at_bases(&mut self, peers: Peers, context: &Context) {
        let bases = self.lacking_ledgers(context).into_iter().map(|own| (context.network.base_chain(own), own));
        let followed = Vec::from_iter(bases.filter(|&(base, _)| base != self.home && context.shared.runs(base)));
        if followed.is_empty() {
            return self.seek_units(peers, context);
        }
        self.steps.push((self.home, Step::PullFromBases));
        self.steps.extend(followed.iter().map(|&(base, ledger)| (base, Step::Glance(ledger))));
        self.round = Round { followed, ..Round::default() };
        self.until = Instant::now() + Duration::from_millis(DARK_AFTER_MS);
    }

    /// It passes over a base chain with a rule or a cap that could bar the booking, since those are judged first.
    pub(super) fn glance(&mut self, ledger: LedgerId, context: &Context) {
        let (app, home) = (context.replica.app(), self.home);
        let listings = app.listings(self.bundle(), home);
        let may_pull = self.write.operator.is_some() || !context.view().refuses_account();
        if may_pull && listings.values().all(|pool| !pool.may_bar) {
            let pullable = app.sight(self.bundle(), ledger, context.wall_ms).pullable;
            let is_gone = |&pool| Holders { view: context.view(), ledger, pool }.stocked().is_empty();
            self.round.seems_sold_out = self.round.followed.len() == 1
                && (!listings.is_empty() && pullable.iter().all(Units::is_empty))
                && listings.iter().all(|(pool, listing)| listing.is_told && is_gone(pool));
            self.round.pullable.insert(context.partition, pullable);
            self.round.stocked += usize::from(app.has_stocked(home) && listings.values().all(|pool| pool.is_told));
            self.round.needs_overlap |= context.replica.sets().latest(ledger).require_overlap;
        }
    }

    /// At home: pulls if the base chains have all that the booking lacks, and otherwise looks everywhere.
    pub(super) fn pull_from_bases(&mut self, promises: &mut Promises, peers: Peers, context: &mut Context) {
        let (app, account) = (context.replica.app(), &self.write.account(context));
        let (own, pullable) = (app.own_supply(account, self.bundle()), std::mem::take(&mut self.round.pullable));
        let own = app.up_to_first_shared(self.bundle(), own);
        let goes_ahead = pullable.len() == context.ledgers().len() && self.may_go_ahead(context);
        let (own, pullable) = (promises.spare(self.home, &self.bundle().pools, own), Vec::from_iter(pullable));
        let planned = plan(self.bundle(), (&own, &Headrooms::default()), &pullable, 0);
        let is_plain = !app.names_capped_pool(self.bundle())
            && !self.write.is_foregone(context)
            && !app.is_hopeless(account, self.bundle(), &Holdings::new())
            && app.limiting_caps(account, self.bundle(), &Holdings::new()).is_empty();
        let seems_sold_out = (self.round.seems_sold_out && planned.is_err())
            && context.ledgers().iter().all(|&ledger| app.lacking_pools(self.bundle(), ledger).is_empty());
        let is_first = self.write.operator.is_none() && is_opening(context);
        // Its units are probably there already, and otherwise it is only put off.
        let is_stocked = self.round.stocked == context.ledgers().len();
        match planned.ok().filter(|plan| is_plain && !plan.is_empty()) {
            Some(plan) if is_first => self.open_with(plan, goes_ahead, peers, context),
            None if is_first && is_plain && is_stocked && goes_ahead => {
                self.open_with(Plan::new(), true, peers, context)
            }
            Some(plan) if context.replica.is_joint() => {
                self.doubt(Reason::Busy, plan.keys().map(|&(source, _)| source));
                self.pull(plan, &pullable, promises)
            }
            None if is_plain && !is_first && seems_sold_out => self.seek_refusal(peers, context),
            _ => self.seek_units(peers, context),
        }
    }

    /// At home: like any other round, but it waits on the base chain for all that a refusal needs, and so takes no second one.
    fn seek_refusal(&mut self, peers: Peers, context: &mut Context) {
        let (base, ledger) = self.round.followed[0];
        context.ledgers().iter().for_each(|&own| _ = self.is_up_to_date(own, context));
        self.doubt(Reason::Busy, [base]);
        self.seek_units(peers, context);
        let pools = self.shared_pools(ledger, context).into_iter();
        self.round.gaps.extend(pools.map(|(_, pool)| ((ledger, pool), Gap::Unconfirmed)));
        let waits = [Step::Confirm(ledger, 0), Step::AwaitHolders(ledger, Gap::InFlux), Step::BeginRead(ledger)];
        self.steps.extend(waits.map(|step| (base, step)));
    }

    /// At home. It pulls nothing while the pulls of other bookings may leave one of its legs without units.
    pub(super) fn pull(&mut self, plan: Plan, pullable: &[(PartitionId, Supply)], promises: &mut Promises) {
        let needs = plan.iter().flat_map(|(&(source, _), needs)| needs.iter().map(move |need| (source, need)));
        let wanted =
            Vec::from_iter(needs.flat_map(|(source, need)| {
                need.pools.iter().map(move |&pool| (source, pool, usize::from(need.count)))
            }));
        let pools = &self.bundle().pools;
        let is_spoken_for = |&(source, pool, count): &(PartitionId, _, usize)| {
            let promised = promises.count(source, pool);
            let all =
                pullable.iter().filter(|(place, _)| *place == source).flat_map(|(_, all)| all.iter().zip(pools.iter()));
            let mut free = all.filter(|(_, own)| **own == PoolRef::Digest(pool));
            promised > 0 && free.all(|(units, _)| units.len() < promised + count)
        };
        if wanted.iter().any(is_spoken_for) {
            return self.next_round(Step::SeekUnits);
        }
        let home = self.home;
        let arriving = Vec::from_iter(wanted.iter().map(|&(_, pool, count)| promises.make(home, pool, count)));
        self.pulling().promised = Some(Box::new(arriving));
        self.round.asked = wanted.into_iter().map(|(source, pool, count)| promises.make(source, pool, count)).collect();
        self.round.along = Some((plan.len(), Vec::new()));
        self.steps.push((self.home, Step::SendAlong));
        let ask = |((source, ledger), needs)| (source, Step::Ask(ledger, Ask::Units(needs)));
        self.steps.extend(plan.into_iter().map(ask));
    }

    pub(super) fn send_along(&mut self) {
        self.round.asked.clear();
        let (refused, awaited) = self.round.along.take().unwrap_or_default();
        if refused == 0 && !awaited.is_empty() {
            self.pulling().awaited = awaited;
            return self.advise(true);
        }
        self.pulling().promised = None;
        self.next_round(Step::SeekUnits);
        self.steps.extend(awaited.into_iter().map(|transit| (transit.to, Step::Await(transit))));
    }
}
