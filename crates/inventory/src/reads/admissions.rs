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
#[derive(Clone, Default)]
pub struct Admissions(Vec<(LedgerId, [Accounts; 2])>);

#[derive(Clone)]
struct Accounts {
    known: Arc<Authority>,
    sealed: Tree<Hash, Sealed>,
    /// An opened partition hears of an account only when that first uses it.
    is_partial: bool,
}

impl Accounts {
    fn has_heard_of(&self, account: &str) -> bool {
        !self.is_partial || self.known.accounts.contains_key(account)
    }
}

impl Inventory {
    pub fn admissions(&self) -> Admissions {
        let is_partial = self.partition.is_opened();
        let accounts = |side: &SideSummary| {
            // Its seals came with recalls, and nobody keeps them up to date.
            let sealed = if is_partial { Tree::default() } else { side.v2.seals.closed.clone() };
            Accounts { known: side.authority.clone(), sealed, is_partial }
        };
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
            let admits = |Accounts { known, sealed, .. }: &Accounts| {
                known.admits(account, key) || sealed.values().any(|sealed| sealed.tags.contains(&tag))
            };
            (!states.iter().any(admits)).then_some(*ledger)
        })
    }

    /// Whether the partition is closed to an account. One that is still sealed is recognized by any of its `keys`.
    pub fn exclude(&self, account: &str, keys: &[Identity]) -> bool {
        self.exclude_counting(|_, _| true, account, keys)
    }

    /// The same, whomever the other ledgers may have admitted. One that has yet to join a new partition denies nobody.
    /// Nor does one deny a key that it admits in the partition `home`, since that admission may be on its way here.
    pub fn exclude_by(&self, ledgers: &[LedgerId], home: &Admissions, account: &str, keys: &[Identity]) -> bool {
        let denies = |ledger, key: &Identity| {
            ledgers.contains(&ledger) && self.has_joined(ledger) && !home.admits(ledger, account, key)
        };
        self.exclude_counting(denies, account, &Vec::from_iter(home.keys_of(account).chain(keys.iter().copied())))
    }

    fn admits(&self, ledger: LedgerId, account: &str, key: &Identity) -> bool {
        self.0.iter().any(|(own, _)| *own == ledger) && self.lacking(account, key).all(|own| own != ledger)
    }

    fn exclude_counting(&self, counts: impl Fn(LedgerId, &Identity) -> bool, account: &str, keys: &[Identity]) -> bool {
        let shuts_out = |side: &Accounts| side.known.excludes(account) && side.has_heard_of(account);
        let counts = |ledger, key: &Identity| counts(ledger, key) && self.has_heard_of(ledger, account);
        self.0.iter().any(|(_, states)| states.iter().all(shuts_out))
            && keys.iter().all(|key| self.lacking(account, key).any(|ledger| counts(ledger, key)))
    }

    /// Whether the ledger's side can tell if it admits the account. An opened partition can't before that has pulled.
    pub fn has_heard_of(&self, ledger: LedgerId, account: &str) -> bool {
        let mut states = self.0.iter().filter(|(own, _)| *own == ledger).flat_map(|(_, states)| states);
        states.any(|side| side.has_heard_of(account))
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
