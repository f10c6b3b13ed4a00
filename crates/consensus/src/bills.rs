//! How many bytes a replica holds, and on whose word. `replica::allowance` decides what follows from that.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Draft, LedgerId};

/// Whose word made a replica keep something.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Payer {
    /// A ledger's, for its own solo work.
    Solo(LedgerId),
    /// A ledger's quorum's, for anything else that not every ledger has signed.
    Voucher(LedgerId),
    /// A quorum's of every ledger, or else a leader's.
    Joint,
}

impl Payer {
    /// Who pays for a block in the ordinary course, in a partition of this many ledgers.
    pub(crate) fn of(draft: &Draft, ledgers: usize) -> Payer {
        match draft.links[..] {
            [link] if ledgers > 1 => Payer::Solo(link.set.ledger),
            _ => Payer::Joint,
        }
    }
}

/// What one block costs.
#[derive(Clone, Copy)]
pub(crate) struct Charge {
    pub payer: Payer,
    pub bytes: u64,
    /// The part that is refunded when a solo block is decided; see [`chimera_types::Footprint::released`].
    pub refundable: u64,
}

impl Charge {
    pub const NONE: Charge = Charge { payer: Payer::Joint, bytes: 0, refundable: 0 };
}

#[derive(Default)]
pub(crate) struct Bills(BTreeMap<Payer, u64>);

impl Bills {
    pub fn of(&self, payer: Payer) -> u64 {
        self.0.get(&payer).copied().unwrap_or(0)
    }

    pub fn total(&self) -> u64 {
        self.0.values().sum()
    }

    pub fn charge(&mut self, payer: Payer, bytes: u64) {
        *self.0.entry(payer).or_default() += bytes;
    }

    pub fn refund(&mut self, payer: Payer, bytes: u64) {
        self.0.insert(payer, self.of(payer).saturating_sub(bytes));
    }
}
