//! What a gateway sees of a booking's pools in one partition. It looks at the latest block, decided or not: whatever it
//! concludes is only a guess, which validators check.

use chimera_ops::wire::{Bundle, Key, PoolDigest, PoolRef, Want};
use chimera_ops::{Advice, Neighbours, Units};
use chimera_types::{LedgerId, PartitionId};

use crate::inventory::Inventory;
use crate::policy::departures::Transit;
use crate::pools::numbers::number_of;
use crate::records::format::{Name, Ordinal};
use crate::records::live::Live;
use crate::state::side::Side;

/// The units of each of a bundle's pools that are for sale, in the order of [`Bundle::pools`].
pub type Supply = Vec<Units>;

impl Inventory {
    /// For each of a bundle's pools: its side here, if the partition has that ledger, and its number.
    fn find_pools<'a>(&'a self, bundle: &'a Bundle) -> impl Iterator<Item = Option<(&'a Side, u32)>> {
        bundle.options().flat_map(|(choice, references)| {
            let side = self.side(choice.ledger).map(|side| &side.state);
            references.iter().map(move |reference| side.map(|side| (side, number_of(&side.pools, reference))))
        })
    }

    /// What a booking should be sent with. There is nothing unless some of its pools are shared or have a cap.
    pub fn advice_for(&self, bundle: &Bundle) -> Option<Advice> {
        if self.sides.iter().all(|side| side.state.summary.v2.policies.bytes() == 0) {
            return None;
        }
        let mut policies =
            self.find_pools(bundle).flatten().filter_map(|(side, pool)| side.summary.v2.policies.get(pool));
        policies.find(|policy| policy.rules.shared || policy.rules.max_per_account.is_some())?;
        let same = bundle.options().zip(0..=u8::MAX).filter(|((choice, _), _)| matches!(choice.want, Want::Same(_)));
        let neighbours = same.filter_map(|((option, references), choice)| {
            Some(Neighbours { choice, pools: self.neighbours(self.slot(option.ledger)?, references)? })
        });
        Some(Advice { may_pull: true, seniority: None, neighbours: neighbours.collect() })
    }

    /// The pools before and after these in order of name, if these are shared.
    fn neighbours(&self, slot: usize, references: &[PoolRef]) -> Option<[Option<u32>; 2]> {
        let side = &self.sides[slot].state;
        let name = |reference| Some(number_of(&side.pools, reference)).filter(|&pool| side.is_shared(pool));
        let names: Vec<_> = references.iter().map(|one| Some(side.pools.name(name(one)?))).collect::<Option<_>>()?;
        let (first, last, catalog) = (names.iter().min()?, names.iter().max()?, &self.catalogs[slot]);
        Some([catalog.before(&side.pools, first), catalog.from(&side.pools, last).nth(1)])
    }

    /// Gives each pool by its digest again, so that other partitions know it.
    pub fn lengthen(&self, bundle: &mut Bundle) {
        for (ledger, references) in bundle.options_mut() {
            for (side, reference) in references.iter_mut().filter_map(|one| Some((self.side(ledger)?, one))) {
                if let PoolRef::Number(pool) = *reference
                    && pool < side.state.pools.mark().count
                {
                    *reference = PoolRef::Digest(side.state.pools.digest(pool));
                }
            }
        }
    }

    /// What a booking of this partition could take, with the units of the booking that it replaces. An option that
    /// breaks a rule has nothing, here or anywhere, and its pools are `None`.
    pub fn own_supply(&self, account: &str, bundle: &Bundle, now_ms: u64) -> Vec<Option<Units>> {
        let replaced = bundle.replaces.as_deref().and_then(|key| self.live_now(account, key));
        let (mut pools, mut supply) = (self.find_pools(bundle), Vec::with_capacity(bundle.pools.len()));
        for choice in bundle.choices.iter() {
            let start = supply.len();
            let mut is_allowed = true;
            for (side, pool) in pools.by_ref().take(choice.pools.into()).flatten() {
                let (mut units, policy) = (side.units_for_sale(pool), side.summary.v2.policies.get(pool));
                let holds = replaced.iter().flat_map(Live::holds);
                for held in holds.filter(|held| (held.ledger, held.pool.0) == (side.ledger, pool.into())) {
                    let open = policy.map_or(held.units.clone(), |policy| held.units.without(&policy.closed));
                    open.runs().iter().for_each(|&run| units.insert(run));
                }
                is_allowed &= policy.is_none_or(|policy| policy.broken_rule(bundle, choice, now_ms).is_none());
                supply.push(Some(units));
            }
            supply[start..].iter_mut().filter(|_| !is_allowed).for_each(|units| *units = None);
        }
        supply
    }

    fn live_now(&self, account: &str, key: &Key) -> Option<Live> {
        Live::find(&self.book.state.records, self.name_now(account, key)?, Ordinal::MAX).ok()
    }

    fn name_now(&self, account: &str, key: &Key) -> Option<Name> {
        let number = *self.book.state.summary.accounts.get(account)?;
        Some(Name { account: chimera_ops::codec::Var(number.into()), key: key.clone() })
    }

    /// Whether a booking under this key would get its answer whatever units there are.
    pub fn is_foregone(&self, account: &str, key: &Key) -> bool {
        let found = self.name_now(account, key).map(|name| self.book.state.records.find(&name, Ordinal::MAX));
        found.is_some_and(|found| found.first.is_some() || found.preempted)
    }

    /// What another partition's booking could pull from this one, and what has left its pools here lately.
    pub fn shared_supply(&self, bundle: &Bundle, now_ms: u64) -> (Supply, Vec<Transit>) {
        let (mut supply, mut transits) = (Supply::with_capacity(bundle.pools.len()), Vec::new());
        for found in self.find_pools(bundle) {
            supply.push(found.and_then(|(side, pool)| side.shared_units(pool)).unwrap_or_default());
            let Some((side, pool)) = found else { continue };
            for (to, count) in side.summary.departures.of(pool, now_ms) {
                let transit = Transit { ledger: side.ledger, from: self.partition, to, count };
                if !transits.contains(&transit) {
                    transits.push(transit);
                }
            }
        }
        (supply, transits)
    }

    /// Whether a booking names a shared pool of `ledger`.
    pub fn names_shared_pool(&self, bundle: &Bundle, ledger: LedgerId) -> bool {
        self.find_pools(bundle).flatten().any(|(side, pool)| side.ledger == ledger && side.is_shared(pool))
    }

    /// How many units a booking may need of each of its pools on `ledger` that has a cap for accounts.
    pub fn capped_pools(&self, bundle: &Bundle, ledger: LedgerId) -> Vec<(PoolDigest, u8)> {
        let counts = bundle.choices.iter().flat_map(|choice| vec![choice.want.count() as u8; choice.pools.into()]);
        let mut capped = std::collections::BTreeMap::<PoolDigest, u8>::new();
        for ((side, pool), count) in self.find_pools(bundle).zip(counts).filter_map(|(found, n)| Some((found?, n))) {
            let has_cap = side.summary.v2.policies.get(pool).is_some_and(|own| own.rules.max_per_account.is_some());
            if has_cap && side.ledger == ledger {
                let total = capped.entry(side.pools.digest(pool)).or_default();
                *total = total.saturating_add(count);
            }
        }
        capped.into_iter().take(chimera_ops::limits::NEEDS.most).collect()
    }

    /// All that `ledger` has sent from here to partition `to`.
    pub fn sent_so_far(&self, ledger: LedgerId, to: PartitionId) -> Transit {
        let channel = self.side(ledger).and_then(|side| side.state.summary.channels.get(&to));
        Transit { ledger, from: self.partition, to, count: channel.map_or(0, |channel| channel.head.sent) }
    }

    /// How many transfers of `ledger` this partition has received from another.
    pub fn received_so_far(&self, ledger: LedgerId, from: PartitionId) -> u64 {
        let channel = self.side(ledger).and_then(|side| side.state.summary.channels.get(&from));
        channel.map_or(0, |channel| channel.head.received)
    }

    /// Grows whenever the ledger has decided to send something that a booking waits for.
    pub fn urgent_sends(&self, ledger: LedgerId) -> u64 {
        self.side(ledger).map_or(0, |side| side.decided().summary.v2.pulls.urgent_sends)
    }
}
