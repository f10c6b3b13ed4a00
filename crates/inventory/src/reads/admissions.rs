//! Whom a partition's ledgers admit, as a value that another partition's thread can keep.

use std::sync::Arc;

use chimera_types::{Hash, Identity, LedgerId};

use crate::inventory::Inventory;
use crate::policy::authority::Authority;
use crate::policy::sealed::Sealed;
use crate::state::seals::tag;
use crate::state::side::SideSummary;
use crate::storage::Tree;

/// It has each side as decided and as last executed, since others may know that block to be decided.
#[derive(Clone)]
pub struct Admissions(Vec<(LedgerId, [Accounts; 2])>);

#[derive(Clone)]
struct Accounts {
    known: Arc<Authority>,
    sealed: Tree<Hash, Sealed>,
}

impl Inventory {
    pub fn admissions(&self) -> Admissions {
        let accounts =
            |side: &SideSummary| Accounts { known: side.authority.clone(), sealed: side.v2.seals.closed.clone() };
        let sides = self.sides.iter().map(|side| (side.state.ledger, [&side.decided().summary, &side.state.summary]));
        Admissions(sides.map(|(ledger, states)| (ledger, states.map(accounts))).collect())
    }
}

impl Admissions {
    /// Whether every ledger has admitted this key for the account, though that may have yet to be revealed here.
    pub fn include(&self, account: &str, key: &Identity) -> bool {
        self.0.iter().all(|(ledger, states)| {
            let tag = tag(*ledger, account, key);
            states.iter().any(|Accounts { known, sealed }| {
                known.admits(account, key) || sealed.values().any(|sealed| sealed.tags.contains(&tag))
            })
        })
    }

    /// Whether the partition is closed to an account. One that is still sealed is recognized by any of its `keys`.
    pub fn exclude(&self, account: &str, keys: &[Identity]) -> bool {
        self.0.iter().any(|(_, states)| states.iter().all(|side| side.known.excludes(account)))
            && !keys.iter().any(|key| self.include(account, key))
    }

    /// Those that any ledger is known to accept for the account. Some come several times.
    pub fn keys_of(&self, account: &str) -> impl Iterator<Item = Identity> {
        let accounts = self.0.iter().flat_map(|(_, states)| states).filter_map(|side| side.known.accounts.get(account));
        accounts.flat_map(|account| account.identities.iter().copied())
    }
}
