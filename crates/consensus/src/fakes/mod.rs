//! What the scenarios, the model checker and the fuzzer put around a real replica. Their disk in memory is
//! [`chimera_types::testing::MemoryDisk`].

mod tape;

use std::convert::Infallible;
use std::sync::Arc;

use chimera_types::testing::MemoryDisk;
use chimera_types::{Application, Disk, Hash, Network, PartitionId, Secret};

pub use self::tape::{ACCOUNT, Command, Flaw, RIVAL, Tape};
use crate::{Config, History, Now, Output, Record, Replica, Timing};

/// The settings of a validator with the default timing.
pub fn config(network: &Arc<Network>, partition: PartitionId, secret: &Secret, region: &str) -> Config {
    Config {
        network: network.clone(),
        partition,
        secret: secret.clone(),
        permit: None,
        accounts: Vec::new(),
        region: region.into(),
        nonce: Hash(secret.identity().0),
        seeds: Vec::new(),
        history: History::default(),
        timing: Timing::default(),
    }
}

/// The disk of a process at its very first start.
pub fn new_disk() -> MemoryDisk {
    let mut disk = MemoryDisk::default();
    Record::Born.append_to(&mut disk);
    disk
}

/// A driver's turn, in which a snapshot is written at once. Returns the other outputs.
pub fn turn<A: Application, D: Disk>(replica: &mut Replica<A, D>, now: Now) -> Vec<Output> {
    replica.tick(now);
    let mut outputs = Vec::new();
    for output in replica.outputs() {
        let Output::Snapshot(job) = output else {
            outputs.push(output);
            continue;
        };
        let Ok(manifest) = job.run(|hash, piece| {
            replica.disk_mut().put_piece(hash, piece);
            Ok::<_, Infallible>(())
        });
        replica.snapshot_written(manifest, now);
    }
    outputs
}
