//! At a base chain: the holders of a pool that a request must visit, by the ledger's [atlas](crate::shared::Atlas).

use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use chimera_inventory::Shelf;
use chimera_ops::Units;
use chimera_ops::wire::PoolDigest;
use chimera_types::{LedgerId, PartitionId};

use crate::shared::{Atlas, BaseChain, Demand, Gap, Looks, Shortlist};
use crate::view::ReadView;

#[derive(Clone, Copy)]
pub struct Holders<'a> {
    pub view: ReadView<'a>,
    pub ledger: LedgerId,
    pub pool: PoolDigest,
}

impl Holders<'_> {
    /// Those that may have free units, as this process last saw them.
    pub fn stocked(self) -> Vec<PartitionId> {
        self.consult(|atlas| atlas.stocked(&self.pool)).unwrap_or_else(|all| all)
    }

    pub fn shortlist(self, demand: Demand) -> Shortlist {
        let listed = self.consult(|atlas| atlas.shortlist(&self.pool, demand, &self));
        listed.unwrap_or_else(|holders| Shortlist { holders, gap: None })
    }

    /// For a request that can't go on without a whole shortlist: what that is waiting for.
    pub fn pursue(self, demand: Demand) -> Option<Gap> {
        let look = |atlas: &mut Atlas| (atlas.gap(&self.pool, demand, &self), atlas.is_surveyed(&self.pool, demand));
        let (gap, is_surveyed) = self.consult(look).ok()?;
        if gap.is_some() && is_surveyed {
            self.view.shared.surveys.want(self.view.partition, (self.ledger, self.pool), demand.since);
            self.view.shared.exclusions.want_inquiry(self.view.partition);
        }
        gap
    }

    /// Fails with all holders if the pool isn't watched.
    fn consult<T>(self, read: impl FnOnce(&mut Atlas) -> T) -> Result<T, Vec<PartitionId>> {
        let shared = self.view.shared;
        let Some(node) = shared.node().filter(|_| shared.authority.is_gateway()) else { return Err(self.holders()) };
        let atlas = shared.atlases.of(self.ledger);
        let mut atlas = atlas.lock();
        let (asked, wanted_round) = (atlas.watch(self.pool, &self, Instant::now())?, atlas.wants_round());
        let (found, wants_round) = (read(&mut atlas), atlas.wants_round());
        drop(atlas);
        if !asked.is_empty() {
            shared.atlases.asks.fetch_add(1, SeqCst);
        }
        let base = (wants_round && !wanted_round).then_some(self.view.partition);
        asked.into_iter().chain(base).for_each(|partition| _ = node.send(partition, ()));
        Ok(found)
    }
}

impl BaseChain for Holders<'_> {
    fn holders(&self) -> Vec<PartitionId> {
        self.view.replica.app().holders(self.ledger, &self.pool)
    }

    fn runs(&self, holder: PartitionId) -> bool {
        self.view.shared.runs(holder)
    }

    /// A read must also notice one that it has no charter of.
    fn is_sought(&self, holder: PartitionId) -> bool {
        !holder.is_alias() && (self.view.replica.app().has_stocked(holder) || !self.view.network.knows(holder))
    }

    fn version(&self) -> Option<u64> {
        let app = self.view.replica.app();
        (!app.is_forked(self.ledger)).then(|| app.holders_version())
    }

    fn sent(&self, holder: PartitionId) -> u64 {
        self.view.replica.app().last_departure(self.ledger, &self.pool, holder).count
    }

    fn received(&self, holder: PartitionId) -> u64 {
        self.view.replica.app().channel(self.ledger, holder).received
    }

    fn surveyed_at(&self, holder: PartitionId) -> Option<Instant> {
        let set = self.view.replica.sets().latest(self.ledger);
        self.view.shared.surveys.surveyed_at((holder, (self.ledger, self.pool)), set)
    }

    fn survey(&self, holder: PartitionId, since: Instant) -> Shelf {
        let (Holders { view, ledger, pool }, base) = (*self, self.view.partition);
        let (surveys, set) = (&view.shared.surveys, view.replica.sets().latest(ledger));
        let (transits, counted) = (&[view.replica.app().last_departure(ledger, &pool, holder)], &Units::default());
        let received = &[((ledger, holder, base), self.received(holder))].into();
        let looks = Looks { since, seen: &[base], unseen: &[holder], transits, received, counted };
        if surveys.complete(&looks, (ledger, pool), set) {
            Shelf::Bare
        } else if surveys.free((holder, (ledger, pool)), since, set).is_some_and(|free| !free.is_empty()) {
            Shelf::Stocked
        } else {
            Shelf::Unsettled
        }
    }
}
