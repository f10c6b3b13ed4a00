//! In seeds with [`COUNTING_BIT`], suppliers send counts of their pools amid everything else.
//!
//! No outcome says which units a count has stocked or withdrawn. So a validator is asked, and the books then see that those were
//! new or free, that no sale passes a count, and that each pool ends with as many units as its count or its bookings call for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use chimera_inventory::{PoolView, View};
use chimera_ops::{Effect, Leaf, Operation, PoolRules, Reason, SetCapacity, SetRules};
use chimera_types::{Draft, LedgerId};

use crate::books::{Entered, Unit};
use crate::debts::Debts;
use crate::workload::{POOLS, pool_named};
use crate::world::World;
use crate::{Path, Verdict, ensure};

pub const COUNTING_BIT: u64 = 1 << 52;

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Count {
    /// Nothing before the first, and once it is lifted.
    pub units: Option<u32>,
    pub version: u64,
}

/// One ledger's, by position in [`POOLS`].
pub type Counts = [Count; POOLS.len()];

/// What a block has stocked for the sake of counts, or with `false` withdrawn, in order.
pub type Matches = VecDeque<(Vec<Unit>, bool)>;

#[derive(Default)]
pub struct Tallies {
    /// Of the block that is being entered, those that are still to be.
    pub matches: Matches,
    /// The pools that an operator has withdrawn from, and may so have left short of their counts. Each has the number that
    /// went in shared partitions, of which the base chain may not have heard.
    pub short: BTreeMap<(LedgerId, usize), usize>,
    pub debts: Debts,
}

/// Its free units then read as pending.
pub fn owes_units(pool: &PoolView) -> bool {
    pool.capacity.is_some_and(|count| count.owed > 0)
}

/// Gives the count to those of its pools that have had no higher version.
pub fn take_count(counts: &mut Counts, set: &SetCapacity) {
    for pool in set.pools.iter().map(|name| pool_named(name)) {
        if counts[pool].version <= set.version {
            counts[pool] = Count { units: set.units, version: set.version };
        }
    }
}

impl World {
    /// All are shared from the start, also the one that is retired later.
    pub fn share_every_pool(&mut self) {
        for ledger in self.cast.ledgers() {
            for pool in POOLS {
                let (key, ledger) = (self.clients.next_key(), self.network.ledger(ledger).name.clone());
                let (pools, rules) = (vec![pool.into()], PoolRules { shared: true, ..PoolRules::default() }.into());
                self.order(Operation::SetRules(SetRules { key, ledger, pools, rules, merge: false, create: true }));
            }
        }
    }

    /// Most are near what is booked, and some come late.
    pub fn order_a_count(&mut self, id: LedgerId) {
        let pools = Vec::from_iter(self.dice.shuffled(POOLS).into_iter().take(self.dice.pick(&[1, 1, 1, 2, 3])));
        let near = (self.booked(id, pool_named(pools[0])).len() + self.dice.below(8)).saturating_sub(3);
        let units = self.dice.percent(92).then(|| self.dice.pick(&[near, near, near, 30]) as u32);
        let version = (self.clients.orders.len() / 8).saturating_sub(self.dice.pick(&[0, 0, 0, 4])) as u64;
        let (key, ledger) = (self.clients.next_key(), self.network.ledger(id).name.clone());
        let (pools, lift) = (pools.into_iter().map(String::from).collect(), units.is_none());
        self.order(Operation::SetCapacity(SetCapacity { key, ledger, pools, units, lift, version }));
    }

    /// In all partitions together. A hold that its ledger may have let lapse doesn't count.
    fn booked(&self, ledger: LedgerId, pool: usize) -> BTreeSet<Unit> {
        let live = self.books.bookings.values().filter(|booking| !booking.lapsed.contains(&ledger));
        live.flat_map(|booking| &booking.units).filter(|unit| (unit.0, unit.1) == (ledger, pool)).copied().collect()
    }

    fn stocked(&self, ledger: LedgerId, pool: usize) -> usize {
        self.books.places.range((ledger, pool, 0)..=(ledger, pool, u16::MAX)).count()
    }

    /// It passes over just the pools that are retired or have had a higher version, and needs the others to be shared.
    pub fn enter_count(&mut self, set: &SetCapacity, leaf: &Leaf, (ledger, draft): (LedgerId, &Draft)) -> Entered {
        let (counts, named) = (self.rules.counts(ledger), set.pools.iter().map(|name| pool_named(name)));
        let live = named.clone().filter(|&pool| self.rules.retired_ms(ledger, pool).is_none());
        let (late, taken): (Vec<_>, Vec<_>) = live.partition(|&pool| counts[pool].version > set.version);
        let is_unshared = |&pool: &usize| !self.rules.has_rule_shared(ledger, pool);
        let expected = match () {
            () if !late.is_empty() && taken.is_empty() => (Some(Reason::StaleVersion), None),
            () if !set.lift && taken.iter().any(is_unshared) => (Some(Reason::NotShared), None),
            () => (None, (!late.is_empty()).then_some(Effect::Superseded)),
        };
        let got = (leaf.verdict.reason, leaf.verdict.effect);
        let is_new =
            |pool: usize| is_unshared(&pool) && counts[pool] == Count::default() && self.stocked(ledger, pool) == 0;
        let is_too_early = got.0 == Some(Reason::UnknownPool) && named.clone().any(is_new);
        ensure!(got == expected || is_too_early, "{set:?} got {got:?}, and the pools have {counts:?}");
        if got.0.is_some() {
            return Ok((got.0 == Some(Reason::StaleVersion)).then_some(Path::CountCameLate));
        }
        self.rules.change(ledger, &Operation::SetCapacity(set.clone()), leaf, draft.time_ms);
        while set.units.is_some_and(|most| self.is_match_due(&taken, most as usize, draft)) {
            self.enter_next_match(draft)?;
        }
        self.note_debts(ledger, draft);
        let owes = |&pool: &usize| set.units.is_some_and(|most| self.booked(ledger, pool).len() > most as usize);
        Ok(taken.iter().any(owes).then_some(Path::CountBelowBookings))
    }

    /// Whether the block's next match is the work of a count of these pools, and not of a later one or of the block's end.
    fn is_match_due(&self, pools: &[usize], most: usize, draft: &Draft) -> bool {
        let Tallies { matches, short, .. } = &self.tallies;
        let Some((units, is_stocked)) = matches.front().filter(|(units, _)| pools.contains(&units[0].1)) else {
            return false;
        };
        let (ledger, pool, _) = units[0];
        // The base chain may not have heard of a withdrawal yet, and so go by more units.
        let (stocked, may_lag) = (self.stocked(ledger, pool), short.contains_key(&(ledger, pool)));
        if *is_stocked {
            let are_new = units.iter().all(|unit| !self.books.places.contains_key(unit));
            return are_new && stocked + units.len() <= most;
        }
        let holds_up_stock = may_lag && matches.iter().any(|(_, is_stocked)| *is_stocked);
        (stocked > most || holds_up_stock) && self.books.take("", units, draft.partition, None).is_ok()
    }

    /// After each count, and at the end of a block.
    pub fn note_debts(&mut self, ledger: LedgerId, draft: &Draft) {
        if draft.partition != self.network.base_chain(ledger) {
            return;
        }
        for (pool, count) in self.rules.counts(ledger).into_iter().enumerate() {
            let known = self.stocked(ledger, pool) + self.tallies.short.get(&(ledger, pool)).unwrap_or(&0);
            let owed = count.units.map_or(0, |most| known.saturating_sub(most as usize));
            self.tallies.debts.note(ledger, pool, draft.height, owed);
        }
    }

    /// At the end of a block.
    pub fn enter_matches(&mut self, draft: &Draft) -> Verdict {
        while !self.tallies.matches.is_empty() {
            self.enter_next_match(draft)?;
        }
        Ok(())
    }

    /// P3: a count stocks only units that the ledger lacks, and withdraws only the base chain's free ones.
    fn enter_next_match(&mut self, draft: &Draft) -> Verdict {
        let Some((units, is_stocked)) = self.tallies.matches.pop_front() else { return Ok(()) };
        self.trace(|| {
            format!("block {} of {} matches a count: {units:?}, stocked: {is_stocked}", draft.height, draft.partition)
        });
        if is_stocked {
            for &unit in &units {
                let place = self.books.places.insert(unit, draft.partition);
                ensure!(place.is_none(), "P3: a count has stocked {unit:?}, which is in partition {place:?}");
            }
        } else {
            self.books.take_out("a count", &units, draft.partition)?;
            self.books.places.retain(|unit, _| !units.contains(unit));
        }
        self.coverage.reach(if is_stocked { Path::StockedToCount } else { Path::WithdrawnToCount });
        Ok(())
    }

    /// A pool with a count stays shared, and no other change of rules is refused for that.
    pub fn check_sharing(&self, ledger: LedgerId, set: &SetRules, leaf: &Leaf) -> Verdict {
        let has_count = self.rules.counts(ledger)[pool_named(&set.pools[0])].units.is_some();
        let is_refused = leaf.verdict.reason == Some(Reason::HasCapacity);
        ensure!(is_refused == (has_count && !set.rules.values.shared), "{set:?} got {:?}", leaf.verdict.reason);
        Ok(())
    }

    /// An operation that has just been entered, and has bought these units, leaves no pool beyond its count.
    pub fn check_counts(&mut self, key: &str, sold: &[Unit], draft: &Draft) -> Verdict {
        for (ledger, pool) in BTreeSet::from_iter(sold.iter().map(|unit| (unit.0, unit.1))) {
            let most = self.rules.counts_since(draft, ledger, pool).try_fold(0, |most, own| Some(own.units?.max(most)));
            let Some(most) = most.filter(|_| self.cast.rogue.is_none()) else { continue };
            let booked = self.booked(ledger, pool);
            ensure!(booked.len() <= most as usize, "with {key}, {booked:?} are booked, and the count is {most}");
            if booked.len() == most as usize {
                self.coverage.reach(Path::SoldUpToCount);
            }
        }
        Ok(())
    }

    /// Once all is calm: each pool has what its count allows or its bookings hold, and reads say how much of that is owed.
    pub fn counts_are_met(&self, ledger: LedgerId) -> Verdict {
        let counts = self.rules.counts(ledger).into_iter().enumerate();
        let live =
            counts.filter(|(pool, _)| self.cast.rogue.is_none() && self.rules.retired_ms(ledger, *pool).is_none());
        for (pool, count) in live {
            let Some(most) = count.units.map(|most| most as usize) else { continue };
            let (stocked, due) = (self.stocked(ledger, pool), most.max(self.booked(ledger, pool).len()));
            let is_met = stocked == due || (stocked < due && self.tallies.short.contains_key(&(ledger, pool)));
            ensure!(is_met, "ledger {ledger}'s {} has {stocked} units and not {due}, with {count:?}", POOLS[pool]);
            let base = self.replica(self.gateway_seat(self.network.base_chain(ledger))).ok_or("the gateway is down")?;
            let shown = base.app().read_pool(View::Decided, ledger, POOLS[pool]).capacity;
            let right = (most, count.version, stocked.saturating_sub(most));
            let is_shown = shown.is_some_and(|own| (own.units as usize, own.version, own.owed as usize) == right);
            ensure!(is_shown, "P4: ledger {ledger}'s {} shows {shown:?}, and not {right:?}", POOLS[pool]);
        }
        Ok(())
    }
}
