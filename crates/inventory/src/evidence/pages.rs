//! Writes down what was weighed: each side's pages, and what is left of the operator's lists of units.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::codec::append;
use chimera_ops::limits::CLOSED_RANGES;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Held, Lot, Units};
use chimera_types::{LedgerId, PartitionId, encode};

use crate::evidence::facts::Facts;
use crate::policy::policies::covering;
use crate::policy::restoring::{Page, PoolWork, Story};
use crate::reads::audit::Audit;

/// A page takes nothing more once it has this size. Validators take only a megabyte at once from a peer that they don't know.
const PAGE_BYTES_FULL: usize = 512 << 10;

type ByPool = BTreeMap<PoolDigest, Units>;

fn add<'a>(to: &mut ByPool, holds: impl Iterator<Item = &'a Held<PoolDigest>>) {
    for held in holds {
        let units = to.entry(held.pool).or_default();
        held.units.runs().iter().for_each(|&run| units.insert(run));
    }
}

fn of(pools: &ByPool, pool: &PoolDigest) -> Units {
    pools.get(pool).cloned().unwrap_or_default()
}

fn anywhere(sides: &BTreeMap<PartitionId, ByPool>, pool: &PoolDigest) -> Units {
    sides.values().filter_map(|pools| pools.get(pool)).fold(Units::default(), |all, units| all.union(units))
}

fn by_pool<'a>(lots: impl IntoIterator<Item = &'a (PartitionId, Lot)>) -> ByPool {
    let mut all = ByPool::new();
    for (_, lot) in lots {
        let units = all.entry(PoolDigest::of(&lot.pool)).or_default();
        *units = units.union(&lot.units);
    }
    all
}

/// The units that stay off sale, since a booking that nobody has proven is likely to have them.
#[derive(Default)]
pub struct Doubtful {
    /// Once they are known to be unsold, these are restocked and reopened.
    pub units: Vec<(PartitionId, Lot)>,
    /// These were closed before the recovery, and are only restocked.
    pub closed: Vec<(PartitionId, Lot)>,
    /// These only lie between scattered ones, and need not exist. They are only reopened.
    pub between: Vec<(PartitionId, Lot)>,
}

/// What the bookings mean for the ledger's units.
#[derive(Default)]
pub struct Claims {
    names: BTreeMap<PoolDigest, String>,
    /// The pools that restored records name, even if their bookings have ended.
    mentioned: BTreeSet<PoolDigest>,
    /// Those that lost bookings get back.
    taken: BTreeMap<PartitionId, ByPool>,
    /// Those of the kept bookings that were weighed, and those that these still have.
    had: BTreeMap<PartitionId, ByPool>,
    retained: BTreeMap<PartitionId, ByPool>,
    doubtful: BTreeMap<PartitionId, ByPool>,
    /// Those of bookings that are proven to stand and need no confirmation, which leaves no doubt.
    vouched_for: ByPool,
    /// As in [`Facts`].
    bound: BTreeMap<PartitionId, ByPool>,
    closed: BTreeMap<PartitionId, ByPool>,
}

impl Claims {
    pub fn add_side(&mut self, partition: PartitionId, facts: Facts) {
        self.names.extend(facts.pools);
        self.bound.insert(partition, facts.bound);
        self.closed.insert(partition, facts.closed);
    }

    pub fn name(&self, pool: &PoolDigest) -> String {
        self.names.get(pool).cloned().unwrap_or_default()
    }

    pub fn mention<'a>(&mut self, holds: impl Iterator<Item = &'a Held<PoolDigest>>) {
        self.mentioned.extend(holds.map(|held| held.pool));
    }

    pub fn take<'a>(&mut self, partition: PartitionId, holds: impl Iterator<Item = &'a Held<PoolDigest>>) {
        add(self.taken.entry(partition).or_default(), holds);
    }

    pub fn retain<'a>(
        &mut self,
        partition: PartitionId,
        holds: impl Iterator<Item = &'a Held<PoolDigest>>,
        of: &[Held<PoolDigest>],
    ) {
        add(self.retained.entry(partition).or_default(), holds);
        add(self.had.entry(partition).or_default(), of.iter());
    }

    /// For units that several kept chains have booked: the copies that come free and must go, and the units that still have two.
    fn spare(
        &self,
        pool: &PoolDigest,
        copies: &[(Option<PartitionId>, Units)],
    ) -> (BTreeMap<PartitionId, Units>, Units) {
        let own = |sides: &BTreeMap<_, ByPool>, at| sides.get(&at).map(|pools| of(pools, pool)).unwrap_or_default();
        let freed =
            |at: Option<_>| at.map(|at| own(&self.had, at).without(&own(&self.retained, at))).unwrap_or_default();
        let (mut placed, mut twice, mut spare) = (Units::default(), Units::default(), BTreeMap::new());
        for (at, units) in copies {
            let units = units.without(&freed(*at));
            (twice, placed) = (twice.union(&placed.intersection(&units)), placed.union(&units));
        }
        for (at, units) in copies {
            let units = units.intersection(&freed(*at));
            spare.extend(at.map(|at| (at, units.intersection(&placed))));
            placed = placed.union(&units);
        }
        (spare, twice)
    }

    pub fn doubt<'a>(&mut self, partition: PartitionId, holds: impl Iterator<Item = &'a Held<PoolDigest>>) {
        add(self.doubtful.entry(partition).or_default(), holds);
    }

    pub fn vouch_for<'a>(&mut self, holds: impl Iterator<Item = &'a Held<PoolDigest>>) {
        add(&mut self.vouched_for, holds);
    }

    /// Gives each side its work on the pools, takes the units that are booked or doubtful out of the audit's lists, and
    /// returns the doubtful ones.
    pub fn settle(&self, base: PartitionId, audit: &mut Audit, lists: &mut Lists) -> Doubtful {
        let (closing, off_sale) = (by_pool(audit.closed.iter().chain(&audit.closed_twice)), by_pool(&audit.off_sale));
        let (mut listed, mut withheld) = (Doubtful::default(), ByPool::new());
        let copied = BTreeMap::from_iter(audit.copies.keys().map(|name| (PoolDigest::of(name), name.clone())));
        audit.booked_twice.retain(|lot| !audit.copies.contains_key(&lot.pool));
        let claimed = self.taken.values().chain(self.doubtful.values()).flat_map(ByPool::keys);
        for pool in BTreeSet::from_iter(claimed.chain(copied.keys()).chain(&self.mentioned)) {
            let name = copied.get(pool).cloned().unwrap_or_else(|| self.name(pool));
            let (taken, closing) = (anywhere(&self.taken, pool), of(&closing, pool));
            let (mut spare, twice) = self.spare(pool, audit.copies.get(&name).map_or(&[], |copies| copies));
            let twice = twice.without(&taken);
            let doubtful = anywhere(&self.doubtful, pool).without(&of(&self.vouched_for, pool)).union(&twice);
            audit.booked_twice.extend((!twice.is_empty()).then(|| Lot { pool: name.clone(), units: twice }));
            let closed = covering(doubtful.without(&closing));
            let earlier = anywhere(&self.closed, pool);
            if !closed.is_empty()
                && [&closed, &closing, &earlier].map(|units| units.runs().len()).iter().sum::<usize>()
                    > CLOSED_RANGES.most
            {
                // A side then closes the whole pool.
                let rest = Units::every().without(&closing).without(&earlier);
                audit.closed.push((base, Lot { pool: name.clone(), units: rest }));
            }
            for (&partition, bound) in &self.bound {
                let own = self.taken.get(&partition).map(|pools| of(pools, pool)).unwrap_or_default();
                let (is_base, others) = (partition == base, taken.without(&own));
                let elsewhere = if is_base { others } else { others.intersection(&of(bound, pool)) };
                let elsewhere = elsewhere.union(&spare.remove(&partition).unwrap_or_default().without(&own));
                let closed = if is_base || !own.is_empty() { closed.clone() } else { Units::default() };
                // The base chain must learn of a pool that a list makes elsewhere, or it would tell that side no rules.
                let is_news = is_base && self.mentioned.contains(pool) && !bound.contains_key(pool);
                if is_news || !(own.is_empty() && elsewhere.is_empty() && closed.is_empty()) {
                    lists
                        .of(partition)
                        .pools
                        .push((name.clone(), PoolWork { taken: own, elsewhere, closed, ..PoolWork::default() }));
                }
            }
            // Its units can't be restocked.
            if audit.retired.contains(&name) {
                continue;
            }
            // What stays closed must not be too scattered either.
            let mut rest = covering(doubtful.union(&closed));
            withheld.insert(*pool, rest.clone());
            let (before, by_recoveries) = audit.closures.get(&name).cloned().unwrap_or_default();
            let stay_closed = before.without(&by_recoveries.intersection(&doubtful));
            let existing = doubtful.union(&of(&off_sale, pool));
            let sides = self.doubtful.iter().map(|(&partition, pools)| (partition, of(pools, pool)));
            for (partition, units) in sides.chain([(base, Units::every())]) {
                let units = units.intersection(&rest);
                rest = rest.without(&units);
                let (restocked, reopened) = (units.intersection(&existing), units.without(&stay_closed));
                for (list, units) in [
                    (&mut listed.units, restocked.intersection(&reopened)),
                    (&mut listed.closed, restocked.without(&reopened)),
                    (&mut listed.between, reopened.without(&restocked)),
                ] {
                    list.extend((!units.is_empty()).then(|| (partition, Lot { pool: name.clone(), units })));
                }
            }
        }
        for (list, is_restocked) in
            [(&mut audit.off_sale, true), (&mut audit.closed, false), (&mut audit.closed_twice, false)]
        {
            list.retain_mut(|(_, lot)| {
                let pool = PoolDigest::of(&lot.pool);
                lot.units = lot.units.without(&of(&withheld, &pool));
                // Reopening a booked unit only lets it be sold once its booking has ended.
                if is_restocked {
                    lot.units = lot.units.without(&anywhere(&self.taken, &pool));
                }
                !lot.units.is_empty()
            });
        }
        for list in [&mut listed.units, &mut listed.closed, &mut listed.between] {
            list.sort_by(|(_, one), (_, other)| one.pool.cmp(&other.pool));
        }
        listed
    }
}

#[derive(Default)]
struct List {
    pools: Vec<(String, PoolWork)>,
    stories: Vec<Story>,
}

#[derive(Default)]
pub struct Lists(BTreeMap<PartitionId, List>);

impl Lists {
    fn of(&mut self, partition: PartitionId) -> &mut List {
        self.0.entry(partition).or_default()
    }

    pub fn add(&mut self, partition: PartitionId, story: Story) {
        self.of(partition).stories.push(story);
    }

    pub fn into_pages(self, ledger: LedgerId) -> BTreeMap<PartitionId, Vec<Page>> {
        self.0.into_iter().map(|(partition, list)| (partition, list.into_pages(ledger))).collect()
    }
}

impl List {
    fn into_pages(mut self, ledger: LedgerId) -> Vec<Page> {
        self.stories.sort_by(|one, other| one.title.cmp(&other.title));
        let (mut pools, mut stories, mut pages) = (self.pools.into_iter(), self.stories.into_iter(), Vec::new());
        while pools.len() + stories.len() > 0 {
            let (mut own, mut bytes, mut size) = (Vec::new(), Vec::new(), 0);
            while size < PAGE_BYTES_FULL
                && let Some(pool) = pools.next()
            {
                size += encode(&pool).len();
                own.push(pool);
            }
            while size + bytes.len() < PAGE_BYTES_FULL
                && let Some(story) = stories.next()
            {
                append(&mut bytes, &story);
            }
            pages.push(Page { ledger, pools: own, stories: bytes.into(), next: None });
        }
        pages.iter_mut().rev().fold(None, |next, page| {
            page.next = next;
            Some(page.hash())
        });
        pages
    }
}
