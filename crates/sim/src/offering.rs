//! Suppliers' offers, which only the pool with rules ever demands.

use chimera_ops::{Author, Book, Quote};
use chimera_types::{PartitionId, Secret};

use crate::cast::KEYS;
use crate::workload::RULED;
use crate::world::World;

pub fn signer() -> &'static Secret {
    &KEYS.gateways[0]
}

impl World {
    /// Most legs that need an offer get one, and a few that don't.
    pub fn attach_offers(&mut self, book: &mut Book, partition: PartitionId, author: &Author) {
        let Author::Account(account) = author else { return };
        for (leg, number) in book.legs.iter_mut().zip(0..) {
            let share = if self.rules.demands_offers(self.ledger_of(leg)) { 85 } else { 3 };
            if leg.pools == [RULED] && self.dice.percent(share) {
                let quote = Quote {
                    partition: self.network.partition_name(partition).into(),
                    account: account.clone(),
                    key: book.key.clone(),
                    leg: number,
                    option: leg.clone(),
                    hold_ms: book.hold_ms,
                    expires_ms: u64::MAX,
                    ..Quote::default()
                };
                leg.offer = Some(quote.sign(&self.network, signer()).expect("the workload is valid").into());
            }
        }
    }
}
