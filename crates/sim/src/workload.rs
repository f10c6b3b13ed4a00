//! What clients and operators ask for. Stock is scarce, so that operations keep meeting on the same units.

use std::ops::RangeInclusive;

use chimera_ops::{Amend, Book, Leg, Move, Operation, SetValidators, Stock, ValidatorChange, Withdraw};
use chimera_types::{LedgerId, PartitionId};

use crate::Verdict;
use crate::cast::weigh;
use crate::world::World;

pub const POOLS: [&str; 2] = ["first", "second"];
const UNITS_PER_PARTITION: u16 = 8;

/// The units of each pool that start in a partition.
pub fn stock_of(partition: PartitionId) -> RangeInclusive<u16> {
    partition * UNITS_PER_PARTITION..=(partition + 1) * UNITS_PER_PARTITION - 1
}

impl World {
    pub fn partitions_of(&self, ledger: LedgerId) -> Vec<PartitionId> {
        self.network.partitions().filter(|&partition| self.network.ledgers_of(partition).contains(&ledger)).collect()
    }

    fn names(&self, ledger: LedgerId, partition: PartitionId) -> (String, String, String) {
        (
            self.clients.next_key(),
            self.network.ledger(ledger).name.clone(),
            self.network.partition_name(partition).into(),
        )
    }

    pub fn order_stock(&mut self) {
        for ledger in self.cast.ledgers() {
            for partition in self.partitions_of(ledger) {
                let units = format!("{}-{}", stock_of(partition).start(), stock_of(partition).end());
                let ((key, ledger, partition), pools) = (self.names(ledger, partition), POOLS.map(String::from).into());
                self.order(Operation::Stock(Stock { key, ledger, pool: None, pools, units, partition }));
            }
        }
    }

    /// Shared partitions get most of the traffic.
    pub fn order_something(&mut self) -> Verdict {
        let draws = [(); 2].map(|()| self.dice.any(self.network.partitions()).unwrap_or(0));
        let partition = draws.into_iter().max_by_key(|&draw| self.network.ledgers_of(draw).len()).unwrap_or(0);
        let ledger = self.dice.pick(self.network.ledgers_of(partition));
        let bookings = self.clients.orders.iter().filter(|(_, order)| order.partition == partition);
        let earlier = self.dice.any(bookings.filter(|(_, order)| matches!(order.operation, Operation::Book(_))));
        let earlier = earlier.map(|(key, _)| key.clone());
        let (key, ledger_name, partition_name) = self.names(ledger, partition);
        let (pools, count) = (vec![self.dice.pick(&POOLS).to_string()], Some(1 + self.dice.below(2) as u32));
        let operation = match (self.dice.below(100), earlier) {
            (0..22, Some(booking)) => Operation::Cancel(Amend { key, partition: partition_name, booking }),
            (22..26, Some(booking)) => Operation::Confirm(Amend { key, partition: partition_name, booking }),
            (26..32, replaces) => Operation::Book(Book { replaces, ..self.bundle(partition) }),
            (32..40, _) => {
                Operation::Book(Book { hold_ms: Some(self.dice.within(1..2_000)), ..self.bundle(partition) })
            }
            (40..50, _) => {
                let others = self.partitions_of(ledger).into_iter().filter(|&other| other != partition);
                let to = self.network.partition_name(self.dice.any(others).unwrap_or(0)).into();
                Operation::Move(Move {
                    key,
                    ledger: ledger_name,
                    pools,
                    count,
                    from: partition_name,
                    to,
                    ..Move::default()
                })
            }
            (50, _) => Operation::Withdraw(Withdraw {
                key,
                ledger: ledger_name,
                pools,
                count,
                units: None,
                partition: partition_name,
            }),
            (51..56, _) => {
                self.repeat_an_order();
                return Ok(());
            }
            (56..68, _) => {
                let seats: Vec<_> = self.seats().filter(|seat| seat.partition == partition).collect();
                return self.dice.any(seats).map_or(Ok(()), |seat| self.begin_read(seat));
            }
            _ => Operation::Book(self.bundle(partition)),
        };
        self.order(operation);
        Ok(())
    }

    pub fn bundle(&mut self, partition: PartitionId) -> Book {
        let leg = |&ledger: &LedgerId| Leg {
            ledger: self.network.ledger(ledger).name.clone(),
            pools: vec![self.dice.pick(&POOLS).into()],
            count: Some(self.dice.pick(&[1, 1, 2])),
            ..Leg::default()
        };
        let legs = self.network.ledgers_of(partition).iter().map(leg).collect();
        Book { key: self.clients.next_key(), legs, ..Book::default() }
    }

    pub fn order_all_home(&mut self, ledger: LedgerId, from: PartitionId) {
        let to = self.network.ledger(ledger).name.clone();
        let (key, ledger, from) = self.names(ledger, from);
        self.order(Operation::Move(Move { key, ledger, all: true, from, to, ..Move::default() }));
    }

    /// Changes a few weights of one ledger, if the faulty stay within its bound.
    pub fn churn(&mut self) -> Verdict {
        let ledger = self.dice.below(self.cast.weights.len()) as LedgerId;
        self.note_who_has_rejoined();
        let mut weights = self.chains.latest_weights(ledger).clone();
        let mut validators = Vec::new();
        for id in self.dice.shuffled(0..weights.len()).into_iter().take(self.dice.pick(&[1, 1, 2, 4, 12])) {
            let (weight, card) = (self.dice.pick(&[0, 0, 1, 1, 2, 4]), &self.cast.cards[id]);
            // An adversary may be expelled meanwhile, and must not come back by a change that was planned before.
            if weight != weights[id] && self.cast.is_correct(id) {
                weights[id] = weight;
                validators.push(ValidatorChange {
                    name: card.name.clone(),
                    weight,
                    card: (weight > 0).then(|| card.clone()),
                });
            }
        }
        let staffed = weigh(&weights, |id| self.cast.is_correct(id)) > 0;
        let alone = self.clients.planned_weights(ledger).next().is_none() && self.cast.is_sound(ledger);
        if staffed && alone && !validators.is_empty() && self.is_tolerable(ledger, &weights, |_| false) {
            let (key, ledger) = (self.clients.next_key(), self.network.ledger(ledger).name.clone());
            let change = SetValidators { key, ledger, validators, ..SetValidators::default() };
            self.order(Operation::SetValidators(change)).weights = Some(weights);
        }
        Ok(())
    }
}
