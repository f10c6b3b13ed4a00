//! The way into one partition.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use chimera_node::SharedReplica;
use chimera_types::LedgerId;
use parking_lot::RwLock;

use super::inbox::Inbox;
use chimera_admission::Gates;

/// The partition's service keeps the flags up to date.
#[derive(Default)]
pub struct Route {
    /// Each ledger is apart from the account (`None`), so that bundles can't starve its own business, and a dark
    /// ledger's readers can't starve another's.
    pub parties: BTreeMap<Option<LedgerId>, Party>,
    pub solo: AtomicBool,
    /// It is a base chain, of whose validators the process hears no quorum.
    pub dark: AtomicBool,
    /// Some member isn't known to have opened its side.
    pub half_open: AtomicBool,
    /// Its worker has stood still for seconds. That alone is set from outside.
    pub hangs: AtomicBool,
    /// The replica is catching up, and gives no local reads.
    pub lagging: AtomicBool,
    /// See [`crate::view::ReadView::is_shut_out`].
    pub shut_out: AtomicBool,
    /// This validator has left the partition, and may never catch up with it.
    pub closed: AtomicBool,
    /// It should hand off before it stops.
    pub leads: AtomicBool,
    /// Changes of validators take turns on a base chain.
    pub succession: Arc<tokio::sync::Mutex<()>>,
    pub inbox: Inbox,
    pub replica: RwLock<Option<SharedReplica>>,
}

#[derive(Default)]
pub struct Party {
    pub gates: Gates,
    /// Whether the replica has caught up with this ledger, or for the account with all, and hasn't fallen behind since.
    pub ready: AtomicBool,
}

impl Route {
    pub(super) fn new(ledgers: &[LedgerId]) -> Route {
        let parties = ledgers.iter().copied().map(Some).chain([None]);
        Route { parties: parties.map(|party| (party, Party::default())).collect(), ..Route::default() }
    }

    pub fn is_ready(&self, party: Option<LedgerId>) -> bool {
        self.parties.get(&party).is_some_and(|party| party.ready.load(Relaxed))
    }

    /// The account's gates at a gateway that is shut out. It may never get ready, nor hear of a merge, so the account's
    /// requests pass all the same, to learn from the validators whether they are unauthorized.
    pub fn gates_to_appeal(&self) -> Option<&Gates> {
        self.shut_out.load(Relaxed).then(|| &self.parties[&None].gates)
    }

    pub fn writes_in_flight(&self) -> u64 {
        self.parties.values().map(|Party { gates, .. }| gates.writes_in_flight()).sum()
    }
}
