use std::time::Duration;

use chimera_consensus::{Now, Output};
use chimera_inventory::Inventory;
use chimera_store::Store;
use chimera_types::Identity;

pub type Replica = chimera_consensus::Replica<Inventory, Store>;
/// Its worker holds the lock during each visit, and waits for it.
pub type SharedReplica = std::sync::Arc<parking_lot::Mutex<Replica>>;

/// What serves one partition's clients, on its worker. Consensus waits while it runs, so it must not block.
pub trait Hook: Send + 'static {
    /// What other threads hand it through [`crate::Handle::send`].
    type Request: Send + 'static;

    fn request(&mut self, replica: &mut Replica, request: Self::Request, now: Now);

    /// Runs once, before the first turn. The hook must have let go of the replica when it is dropped.
    fn share(&mut self, _replica: &SharedReplica) {}

    /// Runs just before the replica does what is due, such as asking for a read barrier.
    fn collect(&mut self, _replica: &mut Replica, _now: Now) {}

    /// The connection to `peer` broke, or could not be made.
    fn peer_down(&mut self, _peer: &Identity) {}

    /// Sees every output, in order, except messages and snapshot jobs.
    fn output(&mut self, replica: &mut Replica, output: &Output, now: Now);

    /// Runs after each turn's outputs and requests. It also runs alone, at its deadline or when it is
    /// [called](crate::Handle::call_hook).
    fn turn(&mut self, replica: &mut Replica, now: Now);

    /// Whether a block that is executed, and not yet decided, calls for a turn.
    fn awaits_blocks(&self) -> bool {
        true
    }

    /// The latest time for the next turn, on the clock of [`Now::monotonic`].
    fn deadline(&self) -> Option<Duration>;
}
