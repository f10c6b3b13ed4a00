//! The state that all of a process's threads share.

mod appeals;
mod atlas;
mod authority;
mod breadth;
mod charters;
mod clocks;
mod destinations;
mod drain;
mod exclusions;
mod health;
mod hearings;
mod introductions;
mod orphans;
mod own_ledgers;
mod sides;
mod signing;
mod surveys;
mod unheard;

use std::sync::{Arc, OnceLock};

use chimera_inventory::Inventory;
use chimera_node::Handle;
use chimera_types::{Identity, LedgerId, Network, PartitionId};
use parking_lot::RwLock;
use tokio::sync::broadcast;

use self::appeals::Appeals;
pub use self::appeals::{Claim, Ruling};
use self::atlas::Atlases;
pub use self::atlas::{Asker, Atlas, BaseChain, Demand, FEW, Gap, RoundPlan, Shortlist, Standing};
pub use self::authority::Authority;
use self::breadth::Seats;
use self::charters::Charters;
use self::clocks::Clocks;
use self::destinations::Destinations;
pub use self::drain::{Drain, Phase};
pub use self::exclusions::Closure;
use self::exclusions::Exclusions;
pub use self::health::{Findings, Health, SILENCE_MAX, Vitals, probe_disk};
use self::hearings::Hearings;
pub use self::hearings::Origin;
pub use self::introductions::INTRODUCTION_MAX;
use self::introductions::Introductions;
use self::orphans::Orphans;
use self::own_ledgers::OwnLedgers;
use self::sides::Sides;
pub use self::sides::{Base, Known};
pub(crate) use self::signing::batch_signer;
use self::surveys::Surveys;
pub use self::surveys::{Looks, Pool};
use self::unheard::Unheard;
use crate::status::Role;

/// A reader that has missed more looks at all of its partitions.
const ADVANCES_KEPT: usize = 4_096;

pub struct Shared {
    pub authority: Authority,
    pub atlases: Atlases,
    pub charters: Charters,
    pub clocks: Clocks,
    pub destinations: Destinations,
    pub own_ledgers: OwnLedgers,
    pub orphans: Orphans,
    pub drain: Arc<Drain>,
    pub exclusions: Exclusions,
    pub sides: Sides,
    pub seats: Seats,
    pub introductions: Introductions,
    /// Names each partition whose reads may have a new answer.
    pub advances: broadcast::Sender<PartitionId>,
    pub surveys: Surveys,
    pub appeals: Appeals,
    pub hearings: Hearings,
    pub unheard: Unheard,
    pub health: Arc<Health>,
    network: RwLock<Arc<Network>>,
    node: OnceLock<Handle<()>>,
}

impl Shared {
    pub fn new(network: Arc<Network>, authority: Authority) -> anyhow::Result<Shared> {
        let (drain, exclusions, surveys, appeals, hearings, node) = Default::default();
        Ok(Shared {
            authority,
            atlases: Atlases::default(),
            charters: Charters::default(),
            clocks: Clocks::default(),
            destinations: Destinations::default(),
            own_ledgers: OwnLedgers::default(),
            orphans: Orphans::default(),
            drain,
            sides: Sides::default(),
            seats: Seats::default(),
            introductions: Introductions::default(),
            advances: broadcast::Sender::new(ADVANCES_KEPT),
            exclusions,
            surveys,
            appeals,
            hearings,
            unheard: Unheard::default(),
            health: Health::new()?.into(),
            network: network.into(),
            node,
        })
    }

    /// The ledgers and partitions as they are now. This takes a lock, so ask once for many operations.
    pub fn network(&self) -> Arc<Network> {
        self.network.read().clone()
    }

    /// Only the router calls this, once each of the network's partitions has a route.
    pub fn publish(&self, network: Arc<Network>) {
        *self.network.write() = network;
    }

    pub fn connect(&self, node: Handle<()>) {
        self.node.get_or_init(|| node);
    }

    /// `None` until it has started.
    pub fn node(&self) -> Option<&Handle<()>> {
        self.node.get()
    }

    pub fn runs(&self, partition: PartitionId) -> bool {
        self.node().is_some_and(|node| node.runs(partition))
    }

    /// Whether validators show this process a ledger's side of an opened partition.
    pub fn is_shown(&self, ledger: LedgerId, partition: PartitionId) -> bool {
        let is_its_own = !self.authority.is_gateway() || self.authority.signers.get(&Some(ledger)).is_some();
        (is_its_own && self.sides.has(ledger, Known::Side, partition)) || self.sides.strangers(partition).is_empty()
    }

    /// Has the base chains tell an opened partition of the account. Returns false, and asks none, if one can't.
    pub fn seek_introduction(&self, partition: PartitionId, network: &Network) -> bool {
        let bases = self.sides.strangers(partition).into_iter().map(|ledger| (ledger, network.base_chain(ledger)));
        let admits = |(_, base)| self.runs(base) && !self.health.is_turned_away_from(base);
        let is_possible =
            !partition.is_alias() && self.authority.signers.get(&None).is_some() && bases.clone().all(admits);
        for (_, base) in bases.filter(|&(ledger, _)| is_possible && self.introductions.ask(ledger, partition)) {
            self.node().inspect(|node| _ = node.send(base, ()));
        }
        is_possible
    }

    /// The ledgers that the account has yet to declare on this `base` chain of `ledger`. Until then a read may miss a partition.
    pub fn due_declaration(&self, ledger: LedgerId, base: &Inventory) -> Option<Vec<LedgerId>> {
        let account = self.authority.account.as_deref().filter(|_| base.has_hidden_sides())?;
        Some(self.own_ledgers.all()).filter(|all| all.contains(&ledger) && base.may_hide(account, all))
    }

    /// The ledgers that have or had a validator, by its disk.
    pub fn served_ledgers(&self, network: &Network) -> impl Iterator<Item = LedgerId> {
        network.ledger_ids().filter(|&ledger| {
            self.role() == Role::Validator
                && (self.runs(network.base_chain(ledger)) || self.node().is_some_and(|node| node.omits(ledger)))
        })
    }

    pub fn identity(&self) -> Option<Identity> {
        self.node().map(Handle::identity)
    }

    pub fn role(&self) -> Role {
        if self.authority.is_gateway() { Role::Gateway } else { Role::Validator }
    }
}
