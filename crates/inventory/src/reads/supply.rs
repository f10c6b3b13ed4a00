//! What a gateway sees of a booking's pools in one partition. It plans by the latest block, decided or not, since
//! validators check a pull. It lets a booking be refused only if no block that may yet be dropped has the units, or
//! has taken them off sale.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, Key, PoolDigest, PoolRef, Want};
use chimera_ops::{Advice, Grounds, Held, Holding, Neighbours, Units};
use chimera_types::{Height, LedgerId, PartitionId, Rules, Transit};
use smallvec::SmallVec;

use crate::inventory::Inventory;
use crate::joint::headroom::{
    Headrooms, Limits, is_held_replacement, ledger_beyond, leg_beyond, limits, rooms_without, units_by_pool,
};
use crate::joint::stays::are_apart;
use crate::joint::trial;
use crate::policy::policies::{Policy, rules_digest};
use crate::pools::change::UNKNOWN_POOL;
use crate::pools::numbers::number_of;
use crate::records::format::{Name, Ordinal};
use crate::records::kept::Kept;
use crate::records::live::{Live, only_in};
use crate::state::side::Side;

/// The units of each of a bundle's pools that are for sale, in the order of [`Bundle::pools`].
pub type Supply = Vec<Units>;

/// What one ledger's shared pools have in a partition, for another partition's booking. Other pools have nothing.
pub struct Sight {
    /// What a pull can take now.
    pub pullable: Supply,
    /// That, and what one might take once the recent blocks are settled or dropped.
    pub possible: Supply,
}

/// What a base chain says of a shared pool, for a booking elsewhere.
#[derive(Clone, Copy, Default)]
pub struct Listing {
    /// Its policy has been sent to the booking's partition.
    pub is_told: bool,
    /// A rule or a cap may keep the booking from its units.
    pub may_bar: bool,
}

pub type Holdings = BTreeMap<(LedgerId, PoolDigest), Holding>;
/// By ledger, each with the number of units that a booking takes of it.
pub type CappedPools = BTreeMap<LedgerId, Vec<(PoolDigest, u8)>>;

impl Inventory {
    /// For each of a bundle's pools: its side here, if the partition has that ledger, and its number.
    pub(super) fn find_pools<'a>(&'a self, bundle: &'a Bundle) -> impl Iterator<Item = Option<(&'a Side, u32)>> {
        bundle.options().flat_map(|(choice, references)| {
            let side = self.side(choice.ledger).map(|side| &side.state);
            references.iter().map(move |reference| side.map(|side| (side, number_of(&side.pools, reference))))
        })
    }

    /// Whether some of a booking's pools have a cap, or may be shared.
    pub fn needs_advice(&self, bundle: &Bundle) -> bool {
        let needs_advice = |(side, pool): (&Side, u32)| match side.summary.v2.policies.get(pool) {
            Some(policy) => policy.rules.shared || policy.rules.max_per_account.is_some(),
            None => side.may_be_untold(pool),
        };
        !bundle.gives_up && !self.is_left() && self.find_pools(bundle).flatten().any(needs_advice)
    }

    /// What a booking should be sent with, if it [needs any](Inventory::needs_advice).
    pub fn advice_for(&self, bundle: &Bundle) -> Option<Advice> {
        if !self.needs_advice(bundle) {
            return None;
        }
        let same = bundle.options().zip(0..=u8::MAX).filter(|((choice, _), _)| matches!(choice.want, Want::Same(_)));
        let neighbours = same.filter_map(|((option, references), choice)| {
            Some(Neighbours { choice, pools: self.neighbours(self.slot(option.ledger)?, references)? })
        });
        Some(Advice { neighbours: neighbours.collect(), ..Advice::first(bundle) })
    }

    /// What this replica's word that no pull can help a booking rests on.
    pub fn grounds(&self, account: &str, bundle: &Bundle, limiting: Option<&Headrooms<PoolDigest>>) -> Grounds {
        let policies = self.find_pools(bundle).flatten().map(|(side, pool)| side.summary.v2.policies.get(pool));
        let caps = limiting.map(|own| own.caps.iter().map(|(&pool, &room)| (pool, room as u32)).collect());
        Grounds {
            rules: rules_digest(policies, &limits(bundle, self.rooms(account).filter(|_| caps.is_some()))),
            caps,
            short_leg: None,
        }
    }

    /// The pools before and after these in order of name, if these are shared.
    fn neighbours(&self, slot: usize, references: &[PoolRef]) -> Option<[Option<u32>; 2]> {
        let side = &self.sides[slot].state;
        let name = |reference| Some(number_of(&side.pools, reference)).filter(|&pool| side.is_shared(pool));
        let names: Vec<_> = references.iter().map(|one| Some(side.pools.name(name(one)?))).collect::<Option<_>>()?;
        let (first, last, catalog) = (names.iter().min()?, names.iter().max()?, &self.catalogs[slot]);
        // The partition may have been told of only some nights.
        let before = catalog.before(&side.pools, first).filter(|&pool| !are_apart(&side.pools.name(pool), first));
        Some([before, catalog.from(&side.pools, last).nth(1).filter(|&pool| !are_apart(last, &side.pools.name(pool)))])
    }

    /// What a booking of this partition could take, with the units of the booking that it replaces. An option that
    /// breaks a rule has nothing, here or anywhere, and its pools are `None`. That goes by the decided time,
    /// since the block that judges the booking may be earlier than an undecided one.
    pub fn own_supply(&self, account: &str, bundle: &Bundle) -> Vec<Option<Units>> {
        let replaced = self.replaced_units(account, bundle);
        let amended = bundle.amended_leg.and_then(|_| self.replaced(account, bundle));
        let amended = units_by_pool(amended.iter().flat_map(|(leg, _)| leg.holds()));
        let (mut pools, mut supply) = (self.find_pools(bundle), Vec::with_capacity(bundle.pools.len()));
        for (position, choice) in bundle.choices.iter().enumerate() {
            let (start, mut numbers) = (supply.len(), SmallVec::<[u32; 16]>::new());
            for (side, pool) in pools.by_ref().take(choice.pools.into()).flatten() {
                let (mut units, policy) = (side.units_for_sale(pool), side.summary.v2.policies.get(pool));
                if let Some(old) = replaced.get(&(side.ledger, pool)).filter(|_| !side.pools.get(pool).is_retired()) {
                    let own = amended.get(&(side.ledger, pool));
                    let open = policy.map_or(old.clone(), |policy| old.without(&policy.barred_beside(own)));
                    open.runs().iter().for_each(|&run| units.insert(run));
                }
                numbers.push(pool);
                supply.push(Some(units));
            }
            let side = self.side(choice.ledger).map(|side| &side.state);
            let now_ms = self.decided_time_ms(choice.ledger);
            if side.is_some_and(|side| side.broken_rule(bundle, (position, &numbers), now_ms).is_some()) {
                supply[start..].fill(None);
            }
        }
        supply
    }

    pub(super) fn digest_of(&self, held: &Held<Var>) -> PoolDigest {
        self.side(held.ledger).map_or(PoolDigest([0; _]), |side| side.state.pools.digest(held.pool.0 as u32))
    }

    /// What a booking gives up of the one that it replaces, and that one's partner. Nothing if it can't keep its legs.
    fn replaced(&self, account: &str, bundle: &Bundle) -> Option<(Live, Option<Live>)> {
        let records = &self.book.state.records;
        let mut old = Live::find(records, self.name_now(account, bundle.replaces.as_ref()?)?, Ordinal::MAX).ok()?;
        let others = match bundle.amended_leg {
            Some(leg) => Some(old.split_off_others(leg)).filter(|_| old.hold_until.0 == 0 && old.legs() != 0)?,
            None => Kept::default(),
        };
        let kept = old.split_off(&bundle.kept, |held| self.digest_of(held)).ok()?;
        let partner = old.partner(records, Ordinal::MAX).map(|partner| kept.hide_from(others.hide_from(partner)));
        Some((old, partner))
    }

    /// Those that a booking gives up, with those of the held replacement that ends too.
    fn replaced_units(&self, account: &str, bundle: &Bundle) -> BTreeMap<(LedgerId, u32), Units> {
        let (old, partner) = self.replaced(account, bundle).unzip();
        units_by_pool(old.iter().chain(partner.iter().flatten()).flat_map(Live::holds))
    }

    /// The caps that limit a booking's choice, as far as `holdings` tell.
    pub fn headrooms(&self, account: &str, bundle: &Bundle, holdings: &Holdings) -> Headrooms<PoolDigest> {
        let has_choice = bundle.has_alternatives() || is_held_replacement(bundle);
        if has_choice { self.limiting_caps(account, bundle, holdings) } else { Headrooms::default() }
    }

    /// How far the account is below each ledger's `max_units`.
    fn rooms(&self, account: &str) -> impl Iterator<Item = (LedgerId, usize)> {
        self.sides.iter().filter_map(move |side| {
            let own = self.read_account(side.state.ledger, account)?;
            Some((side.state.ledger, u64::from(own.max_units?).saturating_sub(own.units) as usize))
        })
    }

    /// Those of the [replaced units](Inventory::replaced_units) that still count against `max_units`. A mirror that was just
    /// restored counts them all, which can only make it pull in vain.
    fn counted_units(&self, account: &str, bundle: &Bundle) -> BTreeMap<(LedgerId, u32), Units> {
        let Some((old, partner)) = self.replaced(account, bundle) else {
            return BTreeMap::new();
        };
        let retired_ms = |held: &Held<Var>| self.side(held.ledger)?.state.pools.retired_ms(held.pool.0 as u32);
        let recount = self.book.state.summary.v2.recount;
        let mut counted = recount.counted(old.ordinal, old.holds(), retired_ms).into_owned();
        if let Some(new) = partner {
            counted.extend_from_slice(&recount.counted(
                new.ordinal,
                &only_in([new.holds()], [old.holds()]),
                retired_ms,
            ));
        }
        units_by_pool(&counted)
    }

    fn planned_limits(&self, account: &str, bundle: &Bundle) -> Limits {
        let released = if is_held_replacement(bundle) { BTreeMap::new() } else { self.counted_units(account, bundle) };
        limits(bundle, rooms_without(self.rooms(account), released))
    }

    /// Whether a block would refuse the booking whatever it pulled, as far as this replica and `holdings` tell.
    pub fn is_hopeless(&self, account: &str, bundle: &Bundle, holdings: &Holdings) -> bool {
        let is_sale = bundle.amended_leg.is_none();
        let is_fixed = |(old, partner): (Live, Option<Live>)| {
            is_sale
                && (old.fixed_leg(u8::MAX, self.book.state.summary.time_ms).is_some()
                    || old.why_not_replaceable(partner.as_ref(), is_held_replacement(bundle)).is_some())
        };
        let suspends = |ledger| self.read_account(ledger, account).is_some_and(|own| own.suspended);
        let is_barred = (bundle.replaces.is_some() && self.replaced(account, bundle).is_none_or(is_fixed))
            || (is_sale && self.sides.iter().any(|side| suspends(side.state.ledger)))
            || ledger_beyond(bundle, rooms_without(self.rooms(account), self.counted_units(account, bundle))).is_some();
        let digest = |pool: &PoolRef| if let PoolRef::Digest(digest) = pool { Some(*digest) } else { None };
        let pools = Vec::from_iter(bundle.pools.iter().map_while(digest));
        is_barred || leg_beyond(bundle, &pools, &self.limiting_caps(account, bundle, holdings)).is_some()
    }

    /// The account's limits, and the caps of the pools in `holdings`, that some choice of the booking would pass.
    pub fn limiting_caps(&self, account: &str, bundle: &Bundle, holdings: &Holdings) -> Headrooms<PoolDigest> {
        let mut wanted = BTreeMap::<_, BTreeMap<u8, usize>>::new();
        for (choice, references) in bundle.options() {
            for reference in references {
                let PoolRef::Digest(digest) = reference else { continue };
                let most = wanted.entry((choice.ledger, *digest)).or_default().entry(choice.leg).or_default();
                *most = choice.want.count().max(*most);
            }
        }
        let by_digest = |((ledger, pool), units)| Some(((ledger, self.side(ledger)?.state.pools.digest(pool)), units));
        let old = BTreeMap::from_iter(self.replaced_units(account, bundle).into_iter().filter_map(by_digest));
        let room = |(&(ledger, digest), holding): (&(LedgerId, PoolDigest), &Holding)| {
            let side = &self.side(ledger)?.state;
            let may_hold = side.cap_of(side.pools.find(&digest)?)?.saturating_sub(holding.elsewhere);
            let holds = old.get(&(ledger, digest)).map_or(0, Units::len).max(holding.here as usize);
            Some(((ledger, digest), (may_hold as usize).saturating_sub(holds)))
        };
        let (caps, limits) = (holdings.iter().filter_map(room).collect(), self.planned_limits(account, bundle));
        let mut headrooms = Headrooms::new(caps, limits, old, bundle.hold_ms.0 > 0);
        headrooms.caps.retain(|pool, room| wanted.get(pool).is_some_and(|legs| *room < legs.values().sum()));
        headrooms
    }

    /// Adds to [`Inventory::own_supply`] what the recent blocks may yet give back.
    pub fn widen(&self, own: &mut [Option<Units>], bundle: &Bundle, now_ms: u64) {
        for (units, (side, pool)) in own.iter_mut().zip(self.find_pools(bundle).flatten()) {
            units.iter_mut().for_each(|units| *units = units.union(&self.not_surely_booked(side, pool, now_ms)));
        }
    }

    /// The units that a read shows as free or pending, but for those that are off sale both as decided and as last proposed.
    fn not_surely_booked(&self, side: &Side, pool: u32, now_ms: u64) -> Units {
        if pool == UNKNOWN_POOL {
            return Units::default();
        }
        let view = self.read_pool_by_digest(now_ms, side.ledger, &side.pools.digest(pool));
        if view.retired {
            return Units::default();
        }
        let latest = side.summary.v2.policies.get_or_default(pool).closed;
        let closed = self.decided_policy(side, pool).map(|decided| decided.closed.intersection(&latest));
        // An undecided block may have brought some. Those that aren't owed will be for sale again.
        let returning = if side.owes_units(pool) { side.pools.free(pool).to_units() } else { Units::default() };
        view.free.union(&view.pending).union(&returning).without(&closed.unwrap_or_default())
    }

    fn decided_policy(&self, side: &Side, pool: u32) -> Option<&Policy> {
        self.side(side.ledger)?.decided().summary.v2.policies.get(pool)
    }

    /// Whether the pool is shared, or will be again if the undecided blocks are dropped.
    fn may_be_shared(&self, side: &Side, pool: u32) -> bool {
        side.is_shared(pool) || self.decided_policy(side, pool).is_some_and(|policy| policy.rules.shared)
    }

    fn decided_time_ms(&self, ledger: LedgerId) -> u64 {
        self.side(ledger).map_or(0, |side| side.decided().time_ms)
    }

    /// The units of a pool that are free to leave now, and the others that might be once the recent blocks are settled or dropped.
    pub fn free_and_doubtful(&self, ledger: LedgerId, pool: &PoolDigest, now_ms: u64) -> [Units; 2] {
        let Some((side, pool)) = self.find_pool(ledger, pool) else { return Default::default() };
        let for_sale = side.units_for_sale(pool);
        let free = for_sale.without(&side.released_above(pool, self.height(None)));
        let doubtful = for_sale.union(&self.not_surely_booked(side, pool, now_ms)).without(&free);
        [free, doubtful]
    }

    pub fn has_unused_pulled_units(&self, ledger: LedgerId, pool: &PoolDigest) -> bool {
        self.find_pool(ledger, pool).is_some_and(|(side, pool)| !side.unclaimed(pool, false).is_empty())
    }

    pub fn is_shared(&self, ledger: LedgerId, pool: &PoolDigest) -> bool {
        self.find_pool(ledger, pool).is_some_and(|(side, pool)| side.is_shared(pool))
    }

    pub(super) fn find_pool(&self, ledger: LedgerId, pool: &PoolDigest) -> Option<(&Side, u32)> {
        self.side(ledger).and_then(|side| Some((&side.state, side.state.pools.find(pool)?)))
    }

    pub(super) fn name_now(&self, account: &str, key: &Key) -> Option<Name> {
        let number = *self.book.state.summary.accounts.get(account)?;
        Some(Name { account: Var(number.into()), key: key.clone() })
    }

    /// Whether a booking under this key would get its answer whatever units there are.
    pub fn is_foregone(&self, account: &str, key: &Key) -> bool {
        let found = self.name_now(account, key).map(|name| self.book.state.records.find(&name, Ordinal::MAX));
        found.is_some_and(|found| found.first.is_some() || found.preempted)
    }

    /// `now_ms` says which holds are overdue.
    pub fn sight(&self, bundle: &Bundle, ledger: LedgerId, now_ms: u64) -> Sight {
        let nothing = vec![Units::default(); bundle.pools.len()];
        let mut sight = Sight { pullable: nothing.clone(), possible: nothing };
        for (at, found) in self.find_pools(bundle).enumerate() {
            let Some((side, pool)) = found.filter(|(side, _)| side.ledger == ledger) else { continue };
            if !self.may_be_shared(side, pool) {
                continue;
            }
            let free = side.shared_units(pool).unwrap_or_default();
            sight.pullable[at] = free.without(&side.released_above(pool, self.height(None)));
            sight.possible[at] = free.union(&self.not_surely_booked(side, pool, now_ms));
        }
        sight
    }

    /// What a partition must have received, so that no unit of a pool is on its way there. Departures are forgotten once
    /// they are acknowledged, but the gateway may not have seen them arrive yet.
    pub fn last_departure(&self, ledger: LedgerId, pool: &PoolDigest, to: PartitionId) -> Transit {
        let count = self.side(ledger).and_then(|side| {
            let (side, key) = (&side.state, side.state.channel_key(to));
            let left = side.pools.find(pool).and_then(|pool| side.summary.departures.last(pool, key));
            left.max(side.summary.channels.get(&key).map(|channel| channel.acknowledged_as_seen()))
        });
        Transit { ledger, from: self.partition, to, count: count.unwrap_or(0) }
    }

    /// The partitions to which the latest block has channels, but for a base chain's opened ones, which may be thousands.
    pub fn listed_channels(&self, ledger: LedgerId) -> impl Iterator<Item = PartitionId> {
        let all = self.side(ledger).into_iter().flat_map(|side| side.state.summary.channels.keys().copied());
        all.take_while(|peer| !peer.is_opened())
    }

    /// At a base chain: the other partitions that may have units of a pool.
    pub fn holders(&self, ledger: LedgerId, pool: &PoolDigest) -> Vec<PartitionId> {
        self.find_pool(ledger, pool).map(|(side, pool)| side.holders(pool)).unwrap_or_default()
    }

    /// Those of a booking's pools on `ledger` that this partition lacks, and that the base chain may share.
    pub fn lacking_pools(&self, bundle: &Bundle, ledger: LedgerId) -> BTreeSet<PoolDigest> {
        let lacking = |(found, reference): (Option<(&Side, u32)>, &PoolRef)| match (found?, *reference) {
            ((side, pool), PoolRef::Digest(digest)) if side.ledger == ledger && side.may_be_untold(pool) => {
                Some(digest)
            }
            _ => None,
        };
        self.find_pools(bundle).zip(bundle.pools.iter()).filter_map(lacking).collect()
    }

    /// At a base chain: how a booking in partition `home` stands to each of its shared pools.
    pub fn listings(&self, bundle: &Bundle, home: PartitionId) -> BTreeMap<PoolDigest, Listing> {
        let (side, mut listings) = (&self.sides[0].state, BTreeMap::<_, Listing>::new());
        for (position, (_, references)) in
            bundle.options().enumerate().filter(|(_, (choice, _))| choice.ledger == side.ledger)
        {
            let numbers = SmallVec::<[u32; 16]>::from_iter(references.iter().map(|one| number_of(&side.pools, one)));
            let breaks_rule = side.broken_rule(bundle, (position, &numbers), side.pools.time_ms).is_some();
            for pool in numbers.into_iter().filter(|&pool| self.may_be_shared(side, pool)) {
                let listing = listings.entry(side.pools.digest(pool)).or_default();
                listing.is_told = side.is_holder(home, pool);
                listing.may_bar |= breaks_rule || side.cap_of(pool).is_some();
            }
        }
        listings
    }

    /// The positions of a booking's shared pools on `ledger`.
    pub fn shared_pools(&self, bundle: &Bundle, ledger: LedgerId) -> Vec<usize> {
        let is_shared = |(side, pool): (&Side, u32)| side.ledger == ledger && self.may_be_shared(side, pool);
        self.find_pools(bundle)
            .enumerate()
            .filter(|(_, found)| found.is_some_and(is_shared))
            .map(|(at, _)| at)
            .collect()
    }

    /// How many units a booking would now get of each pool that has a cap for accounts. Nothing if it lacks units.
    pub fn capped_pools(
        &self,
        account: &str,
        bundle: &Bundle,
        headrooms: &Headrooms<PoolDigest>,
    ) -> Option<CappedPools> {
        self.capped_pools_among(&self.own_supply(account, bundle), bundle, headrooms)
    }

    /// The first rule of its pools that a booking of one option breaks at this time.
    pub fn broken_rule(&self, bundle: &Bundle, now_ms: u64) -> Option<chimera_ops::Reason> {
        let (sides, numbers): (Vec<_>, Vec<_>) = self.find_pools(bundle).flatten().unzip();
        sides
            .first()
            .and_then(|side| side.broken_rule(bundle, (0, &numbers), now_ms.max(self.decided_time_ms(side.ledger))))
    }

    pub fn names_capped_pool(&self, bundle: &Bundle) -> bool {
        self.find_pools(bundle).flatten().any(|(side, pool)| side.cap_of(pool).is_some())
    }

    /// Like [`Inventory::capped_pools`], if the booking had this `supply`.
    pub fn capped_pools_among(
        &self,
        supply: &[Option<Units>],
        bundle: &Bundle,
        headrooms: &Headrooms<PoolDigest>,
    ) -> Option<CappedPools> {
        let (options, mut counts) = (Vec::from_iter(bundle.options()), BTreeMap::<_, u8>::new());
        for (at, _) in trial::choose(bundle, supply, headrooms).ok()? {
            let (choice, references) = options[at];
            let Some(side) = self.side(choice.ledger).map(|side| &side.state) else { continue };
            let pools = references.iter().map(|reference| number_of(&side.pools, reference));
            for pool in pools.filter(|&pool| side.cap_of(pool).is_some()) {
                *counts.entry((side.ledger, side.pools.digest(pool))).or_default() += choice.want.count() as u8;
            }
        }
        let mut capped = BTreeMap::<_, Vec<_>>::new();
        counts.into_iter().for_each(|((ledger, pool), count)| capped.entry(ledger).or_default().push((pool, count)));
        Some(capped)
    }

    /// How many of the units that a ledger's decided block at `height` has counted are sure to have been held. A merge may
    /// void some of their bookings, and once one has, nothing says which.
    pub fn surely_held(&self, (ledger, pool): (LedgerId, PoolDigest), height: Height, count: u32, now_ms: u64) -> u32 {
        let last_joint = self.side(ledger).and_then(|side| self.book.mark(&side.decided().summary.book));
        if self.sides.len() > 1 && last_joint.is_none_or(|book| height <= book.summary.era) {
            0
        } else if height <= self.height(None) {
            count
        } else {
            count.saturating_sub(self.read_pool_by_digest(now_ms, ledger, &pool).pending.len() as u32)
        }
    }

    /// Whether the next block may find that units of this pool were released by one that isn't settled.
    pub fn has_unsettled_releases(&self, ledger: LedgerId, pool: &PoolDigest) -> bool {
        self.find_pool(ledger, pool).is_some_and(|(side, pool)| !side.released_above(pool, 0).is_empty())
    }

    /// The height of the latest block that has or may have bookings, decided or not.
    pub fn latest_height(&self, ledger: LedgerId) -> Height {
        self.side(ledger).and_then(|side| self.book.height(&side.state.summary.book)).unwrap_or_default()
    }

    /// The time of a ledger's latest block. The next is no earlier.
    pub fn latest_time_ms(&self, ledger: LedgerId) -> u64 {
        self.side(ledger).map_or(0, |side| side.state.pools.time_ms)
    }

    /// Those of the last committed block.
    pub fn committed_rules(&self) -> Rules {
        self.book.decided().summary.rules
    }

    /// All that `ledger` has sent from here to partition `to`.
    pub fn sent_so_far(&self, ledger: LedgerId, to: PartitionId) -> Transit {
        let channel = self.side(ledger).and_then(|side| side.state.summary.channels.get(&self.channel_key(to)));
        Transit { ledger, from: self.partition, to, count: channel.map_or(0, |channel| channel.head.sent) }
    }

    /// How many transfers of `ledger` this partition has received from another.
    pub fn received_so_far(&self, ledger: LedgerId, from: PartitionId) -> u64 {
        let channel = self.side(ledger).and_then(|side| side.state.summary.channels.get(&self.channel_key(from)));
        channel.map_or(0, |channel| channel.head.received)
    }

    /// Grows whenever the ledger has decided to send something that a booking waits for.
    pub fn urgent_sends(&self, ledger: LedgerId) -> u64 {
        self.side(ledger).map_or(0, |side| side.decided().summary.v2.pulls.urgent_sends)
    }
}
