//! What is known of each pool before the history's first operation.

use foldhash::{HashMap, HashSet};
use roaring::RoaringBitmap;

use crate::json::{Capacity, Kind, Unit, Units};
use crate::keys::Write;
use crate::name::Name;
use crate::pool_state::PoolState;
use crate::report::{Promise, Report};
use crate::rules::Rules;

/// A ledger and one of its pools.
pub type Pool = (Name, Name);

/// The pools that only the history's clients have used. Refusals, for one, can be judged only in those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Scope {
    /// Those that the history or the inventory stocks. They have no other stock
    #[default]
    Stocked,
    /// All: there was no other client and no other stock
    All,
    /// None: other clients may have used any pool
    None,
}

/// Unsold stock: each pool's units, by partition.
#[derive(Default)]
pub struct Inventory {
    stock: HashMap<Pool, HashMap<Name, RoaringBitmap>>,
    /// The pools that began with rules.
    ruled: HashMap<Pool, Rules>,
    counted: HashMap<Pool, Capacity>,
}

impl Inventory {
    /// The `rules` are spelled as in `set_rules`.
    pub fn add_rules(&mut self, ledger: &str, pool: &str, rules: serde_json::Value) -> serde_json::Result<()> {
        self.ruled.insert((Name::new(ledger), Name::new(pool)), serde_json::from_value(rules)?);
        Ok(())
    }

    /// Its units are on the base chain, which has its ledger's name.
    pub fn add_capacity(&mut self, ledger: &str, pool: &str, units: u32, version: u64) {
        self.add(ledger, pool, ledger, (0..=u16::MAX).take(units as usize));
        self.counted.insert((Name::new(ledger), Name::new(pool)), Capacity { units: units.into(), version });
    }

    pub fn add(&mut self, ledger: &str, pool: &str, partition: &str, units: impl IntoIterator<Item = u16>) {
        let listed = self.stock.entry((Name::new(ledger), Name::new(pool))).or_default();
        listed.entry(Name::new(partition)).or_default().extend(units.into_iter().map(u32::from));
    }
}

pub struct Origins<'a> {
    inventory: &'a Inventory,
    scope: Scope,
    /// Units that the history created, and which were therefore nowhere at its start.
    created: HashMap<Pool, RoaringBitmap>,
    /// Units that the history may have created.
    offered: HashMap<Pool, RoaringBitmap>,
    /// By ledger, each partner that it may have left, with the times of that request and its answer.
    departures: HashMap<Name, Vec<(Name, [f64; 2])>>,
}

impl<'a> Origins<'a> {
    pub fn new(writes: &[Write], inventory: &'a Inventory, scope: Scope, report: &mut Report) -> Self {
        let pools_of = |is_meant: fn(&Write) -> bool| {
            let meant = writes.iter().filter(|write| is_meant(write));
            HashSet::<Pool>::from_iter(
                meant.flat_map(|write| write.op.pools.iter().map(|pool| (write.op.ledger, *pool))),
            )
        };
        let withdrawn = pools_of(|write| matches!(write.op.op, Kind::Withdraw | Kind::SetCapacity));
        // A count stocks the pool that a rule has made.
        let made = pools_of(|write| write.op.create && write.committed().is_some());
        let counted = pools_of(|write| write.op.op == Kind::SetCapacity && write.committed().is_some());
        let mut created = HashMap::from_iter(made.intersection(&counted).map(|&pool| (pool, RoaringBitmap::new())));
        let stocks = writes.iter().filter(|write| write.op.op == Kind::Stock && write.committed().is_some());
        for (write, pool) in
            stocks.flat_map(|write| write.op.pools.iter().map(move |pool| (write, (write.op.ledger, *pool))))
        {
            let Some(Units(units)) = &write.op.units else { continue };

            let earlier = created.entry(pool).or_default();
            // A unit that was withdrawn may have existed before, and may be stocked again.
            if withdrawn.contains(&pool) {
                continue;
            }
            let mut listed = inventory.stock.get(&pool).into_iter().flat_map(HashMap::values);
            let is_new = earlier.is_disjoint(units) && listed.all(|listed| listed.is_disjoint(units));
            report.require(Promise::UnitsConserved, is_new, write.line, || {
                format!("{:?} stocks units of {} that the ledger also got otherwise", write.op.key, pool.1)
            });
            *earlier |= units;
        }
        let mut offered = HashMap::<Pool, RoaringBitmap>::default();
        for write in writes.iter().filter(|write| write.is_unresolved || write.committed().is_some()) {
            let units = match (write.op.op, &write.op.units, write.op.capacity) {
                (Kind::Stock, Some(Units(units)), _) => units,
                // It adds the lowest numbers that the pool lacks.
                (Kind::SetCapacity, _, Some(most)) => &RoaringBitmap::from_iter(0..most.min(1 << Unit::BITS) as u32),
                _ => continue,
            };
            write.op.pools.iter().for_each(|pool| *offered.entry((write.op.ledger, *pool)).or_default() |= units);
        }
        let mut departures = HashMap::<_, Vec<_>>::default();
        for write in writes.iter().filter(|write| write.op.op == Kind::LeavePartner && write.may_count()) {
            let left = write.op.named_partners().map(|partner| (partner, [write.sent_ms, write.done_ms]));
            departures.entry(write.op.ledger).or_default().extend(left);
        }
        Self { inventory, scope, created, offered, departures }
    }

    /// When the ledger left partners, if that sends units from or to this partition. Its base chain has its name.
    pub fn departures(&self, ledger: Name, partition: Name) -> impl Iterator<Item = [f64; 2]> {
        let bears = move |partner| partition == ledger || partition.ledgers().any(|member| member == partner);
        self.departures.get(&ledger).into_iter().flatten().filter(move |left| bears(left.0)).map(|left| left.1)
    }

    /// Whether the history or the inventory stocks the pool, and only the history's clients use it.
    pub fn is_private(&self, pool: Pool) -> bool {
        self.scope != Scope::None && (self.inventory.stock.contains_key(&pool) || self.created.contains_key(&pool))
    }

    /// How many units the pool has ever had in all partitions together, if that is known.
    pub fn most_units(&self, pool: Pool) -> Option<u64> {
        self.all_units(pool).map(|units| units.len())
    }

    pub fn allows_other_clients(&self) -> bool {
        self.scope != Scope::All
    }

    pub fn has_rules(&self) -> bool {
        !self.inventory.ruled.is_empty()
    }

    pub fn first_rules(&self, pool: Pool) -> Option<&'a Rules> {
        self.inventory.ruled.get(&pool)
    }

    pub fn first_capacities(&self) -> &'a HashMap<Pool, Capacity> {
        &self.inventory.counted
    }

    /// The inventory's units of the pool, by partition.
    pub fn listed(&self, pool: Pool) -> impl Iterator<Item = (&Name, &RoaringBitmap)> {
        self.inventory.stock.get(&pool).into_iter().flatten()
    }

    /// The units that the pool has ever had anywhere, if that is known.
    pub fn all_units(&self, pool: Pool) -> Option<RoaringBitmap> {
        let listed = self.inventory.stock.get(&pool);
        let units = listed.into_iter().flat_map(HashMap::values).chain(self.offered.get(&pool));
        let is_known = self.scope == Scope::All || self.is_private(pool);
        is_known.then(|| units.fold(RoaringBitmap::new(), |all, units| all | units))
    }

    pub fn pool_state(&self, partition: Name, pool: Pool) -> PoolState {
        let (listed, created) = (self.inventory.stock.get(&pool), self.created.get(&pool));
        let is_ours = match self.scope {
            Scope::Stocked => listed.is_some() || created.is_some(),
            Scope::All => true,
            Scope::None => false,
        };
        let mut pool_state = PoolState { is_ours, ..PoolState::default() };
        if let Some(Rules { shared, .. }) = self.first_rules(pool) {
            (pool_state.restricted_ms, pool_state.shared_ms) =
                (Some(f64::NEG_INFINITY), shared.then_some(f64::NEG_INFINITY));
        }
        let departures = self.departures(pool.0, partition).map(|[sent_ms, _]| sent_ms);
        pool_state.shared_ms = departures.chain(pool_state.shared_ms).reduce(f64::min);
        if let Some(listed) = listed {
            pool_state.free = listed.get(&partition).cloned().unwrap_or_default();
        } else if !is_ours {
            pool_state.unknown.insert_range(0..=u32::from(u16::MAX));
            if let Some(created) = created {
                pool_state.unknown -= created;
            }
        }
        pool_state
    }
}
