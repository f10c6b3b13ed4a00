//! The state that all of a process's threads share.

mod appeals;
mod authority;
mod destinations;
mod drain;
mod exclusions;
mod health;
mod hearings;
mod sides;
mod signing;
mod surveys;

use std::sync::{Arc, OnceLock};

use chimera_node::Handle;
use chimera_types::{Identity, Network, PartitionId};
use parking_lot::RwLock;

use self::appeals::Appeals;
pub use self::appeals::{Claim, Ruling};
pub use self::authority::Authority;
use self::destinations::Destinations;
pub use self::drain::{Drain, Phase};
pub use self::exclusions::Closure;
use self::exclusions::Exclusions;
pub use self::health::{Fellow, Findings, Health, SILENCE_MAX, Vitals, probe_disk};
use self::hearings::Hearings;
pub use self::hearings::Origin;
pub use self::sides::Known;
use self::sides::Sides;
pub(crate) use self::signing::batch_signer;
use self::surveys::Surveys;
pub use self::surveys::{Looks, Pool};
use crate::status::Role;

pub struct Shared {
    pub authority: Authority,
    pub destinations: Destinations,
    pub drain: Drain,
    pub exclusions: Exclusions,
    pub sides: Sides,
    pub surveys: Surveys,
    pub appeals: Appeals,
    pub hearings: Hearings,
    pub health: Arc<Health>,
    network: RwLock<Arc<Network>>,
    node: OnceLock<Handle<()>>,
}

impl Shared {
    pub fn new(network: Arc<Network>, authority: Authority) -> anyhow::Result<Shared> {
        let (drain, exclusions, surveys, appeals, hearings, node) = Default::default();
        Ok(Shared {
            authority,
            destinations: Destinations::default(),
            drain,
            sides: Sides::default(),
            exclusions,
            surveys,
            appeals,
            hearings,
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

    pub fn identity(&self) -> Option<Identity> {
        self.node().map(Handle::identity)
    }

    pub fn role(&self) -> Role {
        if self.authority.is_gateway() { Role::Gateway } else { Role::Validator }
    }
}
