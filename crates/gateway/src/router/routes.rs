//! Each partition's route. Routes are made when they are first needed, and stay.

use std::collections::{BTreeSet, HashMap};

use chimera_types::{ListedTable, Network, PartitionId};
use parking_lot::{Mutex, RwLock};

use super::route::Route;

/// Of the partitions that a gateway follows for a write alone. Each leaves a route and a folder, so invented ones count for
/// good. Following ahead only saves a first booking a round trip.
const UNCONFIRMED_MAX: usize = 1_024;

/// The lists only grow, so looking up a listed partition takes no lock.
#[derive(Default)]
pub struct Routes {
    listed: ListedTable<Route>,
    opened: boxcar::Vec<Route>,
    places: RwLock<HashMap<PartitionId, usize>>,
    /// No base chain has shown these to be open.
    unconfirmed: Mutex<BTreeSet<PartitionId>>,
}

impl Routes {
    /// Returns whether the network lists further partitions. Callers take turns.
    pub fn grow(&self, network: &Network) -> bool {
        self.listed.grow(network, |partition| Route::new(&network.ledgers_of(partition)))
    }

    pub fn get(&self, partition: PartitionId) -> Option<&Route> {
        match partition.is_opened() {
            false => self.listed.get(partition),
            true => self.opened.get(*self.places.read().get(&partition)?),
        }
    }

    pub fn get_or_make(&self, partition: PartitionId) -> &Route {
        self.get(partition).unwrap_or_else(|| {
            let make = || self.opened.push(Route::new(&partition.members().expect("listed partitions have routes")));
            &self.opened[*self.places.write().entry(partition).or_insert_with(make)]
        })
    }

    /// Returns whether there was room.
    pub fn expect(&self, partition: PartitionId) -> bool {
        let mut unconfirmed = self.unconfirmed.lock();
        unconfirmed.contains(&partition) || (unconfirmed.len() < UNCONFIRMED_MAX && unconfirmed.insert(partition))
    }

    pub fn confirm(&self, partition: PartitionId) {
        self.unconfirmed.lock().remove(&partition);
    }
}
