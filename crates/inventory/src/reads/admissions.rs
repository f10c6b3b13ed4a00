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

    /// A new partition is told those by the ledger's base chain.
    pub fn knows_operators_of(&self, ledger: LedgerId) -> bool {
        self.side(ledger).is_some_and(|side| !side.decided().summary.authority.operators.is_empty())
    }

    /// Whether some ledger's latest block is a solo block.
    pub fn awaits_merge(&self) -> bool {
        self.sides.iter().any(|side| side.state.summary.outage.has_begun())
    }
}

impl Admissions {
    /// The ledgers that haven't admitted this key for the account, sealed or not.
    pub fn lacking(&self, account: &str, key: &Identity) -> impl Iterator<Item = LedgerId> {
        self.0.iter().filter_map(move |(ledger, states)| {
            let tag = tag(*ledger, account, key);
            let admits = |Accounts { known, sealed }: &Accounts| {
                known.admits(account, key) || sealed.values().any(|sealed| sealed.tags.contains(&tag))
            };
            (!states.iter().any(admits)).then_some(*ledger)
        })
    }

    /// Whether the partition is closed to an account. One that is still sealed is recognized by any of its `keys`.
    pub fn exclude(&self, account: &str, keys: &[Identity]) -> bool {
        self.exclude_counting(|_| true, account, keys)
    }

    /// The same, whomever the other ledgers may have admitted. One that has yet to join a new partition denies nobody.
    pub fn exclude_by(&self, ledgers: &[LedgerId], account: &str, keys: &[Identity]) -> bool {
        self.exclude_counting(|ledger| ledgers.contains(&ledger) && self.has_joined(ledger), account, keys)
    }

    fn exclude_counting(&self, counts: impl Fn(LedgerId) -> bool, account: &str, keys: &[Identity]) -> bool {
        self.0.iter().any(|(_, states)| states.iter().all(|side| side.known.excludes(account)))
            && keys.iter().all(|key| self.lacking(account, key).any(&counts))
    }

    /// Whether the ledger's base chain has told the partition whom it admits.
    pub fn has_joined(&self, ledger: LedgerId) -> bool {
        let mut states = self.0.iter().filter(|(own, _)| *own == ledger).flat_map(|(_, states)| states);
        states.any(|side| !side.known.operators.is_empty())
    }

    /// Those that any ledger is known to accept for the account. Some come several times.
    pub fn keys_of(&self, account: &str) -> impl Iterator<Item = Identity> {
        let accounts = self.0.iter().flat_map(|(_, states)| states).filter_map(|side| side.known.accounts.get(account));
        accounts.flat_map(|account| account.identities.iter().copied())
    }
}
