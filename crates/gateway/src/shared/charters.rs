//! Whether a marketplace has the same charters as the ledgers that it books together.
//!
//! All that is signed in a partition covers its members' charters. So with another, nothing there verifies, and nobody
//! there can say why. The base chains' validators can, and a number keeps its meaning there for good.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{LedgerId, Network, PartitionId};
use parking_lot::Mutex;

use super::appeals::{Appeals, Claim, Ruling};

/// By the ledger that is asked, and the one whose charter it is.
#[derive(Default)]
pub struct Charters(Mutex<BTreeMap<[LedgerId; 2], Arc<Ruling>>>);

impl Charters {
    /// Asks a ledger that has told a partition of the account, once for each of the members' charters.
    pub fn compare(&self, ledger: LedgerId, partition: PartitionId, network: &Network, appeals: &Appeals) {
        for &member in network.ledgers_of(partition).iter().filter(|&&member| network.charter_id(member).is_some()) {
            let lodge = || appeals.lodge(network.base_chain(ledger), Claim::Charter(member));
            self.0.lock().entry([ledger, member]).or_insert_with(lodge);
        }
    }

    /// One of these ledgers, and another of which it has a different charter.
    pub fn mismatch(&self, members: &[LedgerId]) -> Option<[LedgerId; 2]> {
        let rulings = self.0.lock();
        let mut pairs = members.iter().flat_map(|&ledger| members.iter().map(move |&member| [ledger, member]));
        pairs.find(|pair| rulings.get(pair).is_some_and(|ruling| ruling.get() == Some(&false)))
    }
}
