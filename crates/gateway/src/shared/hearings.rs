//! The inquiries that a validator's threads pass between the partition that was asked and the one that it is about.

use std::collections::BTreeMap;

use chimera_inventory::Admissions;
use chimera_node::Handle;
use chimera_node::survey::Survey;
use chimera_types::{Identity, PartitionId};
use parking_lot::Mutex;

use super::surveys::Pool;

/// The gateway that asks, and the partition whose thread has passed that on.
pub type Origin = (Identity, PartitionId);

/// Each has the number of the inquiry.
#[derive(Default)]
pub struct Hearings {
    /// With the gateway's account, and whom the partition that was asked admits.
    pub questions: Trays<(u64, String, Admissions)>,
    pub denials: Trays<u64>,
    /// The shared pools that the gateway asks about, each with its position in the inquiry.
    pub pools: Trays<(u64, Vec<(u8, Pool)>)>,
    pub surveys: Trays<Vec<Survey>>,
}

/// Only the latest of each origin is kept, so no gateway can crowd out another.
#[derive(Default)]
pub struct Trays<T>(Mutex<BTreeMap<PartitionId, BTreeMap<Origin, T>>>);

impl<T> Trays<T> {
    pub fn post(&self, to: PartitionId, origin: Origin, letter: T, node: Option<&Handle<()>>) {
        let is_first = {
            let mut trays = self.0.lock();
            let tray = trays.entry(to).or_default();
            tray.insert(origin, letter).is_none() && tray.len() == 1
        };
        node.filter(|_| is_first).into_iter().for_each(|node| _ = node.send(to, ()));
    }

    pub fn take(&self, partition: PartitionId) -> BTreeMap<Origin, T> {
        self.0.lock().remove(&partition).unwrap_or_default()
    }
}
