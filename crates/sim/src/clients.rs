//! Sends operations through the gateways until each has a verified answer, and reads from any replica.

use std::collections::BTreeMap;

use chimera_ops::{Assurance, Author, BatchSigner, Operation};
use chimera_types::{Hash, Height, LedgerId, PartitionId};

use crate::cast::{ACCOUNT, KEYS, Weights};
use crate::world::{MS, Micros, SECOND, Seat, World};
use crate::{Path, Verdict, ensure};

pub struct Order {
    pub operation: Operation,
    pub partition: PartitionId,
    /// `None` for the marketplace.
    pub operator: Option<LedgerId>,
    pub answered: bool,
    /// The validator set that it would make.
    pub weights: Option<Weights>,
    send_at: Micros,
}

/// A linearizable read that waits for its barrier.
pub struct Read {
    id: u64,
    ledger: LedgerId,
    /// What had been decided when it began.
    floor: Height,
}

#[derive(Default)]
pub struct Clients {
    pub orders: BTreeMap<String, Order>,
    signers: BTreeMap<(Seat, Option<LedgerId>), BatchSigner>,
}

impl Clients {
    pub fn next_key(&self) -> String {
        format!("k{}", self.orders.len())
    }

    pub fn operation(&self, key: &str) -> Option<&Operation> {
        self.orders.get(key).map(|order| &order.operation)
    }

    pub fn planned_weights(&self, ledger: LedgerId) -> impl Iterator<Item = &Weights> {
        let planned = self.orders.values().filter(move |order| order.operator == Some(ledger) && !order.answered);
        planned.filter_map(|order| order.weights.as_ref())
    }
}

impl World {
    pub fn order(&mut self, operation: Operation) -> &mut Order {
        self.trace(|| format!("order {operation:?}"));
        let order = Order {
            partition: operation.partition(&self.network).expect("the workload is valid"),
            operator: operation.operator().and_then(|name| self.network.ledger_named(name)),
            answered: false,
            weights: None,
            send_at: self.now,
            operation,
        };
        self.clients.orders.entry(self.clients.next_key()).or_insert(order)
    }

    pub fn repeat_an_order(&mut self) {
        if let Some(order) = self.dice.any(self.clients.orders.values_mut().filter(|order| order.weights.is_none())) {
            (order.answered, order.send_at) = (false, self.now);
        }
    }

    /// Hands each order that is due to a gateway. An unanswered one is due again a little later.
    pub fn send_orders(&mut self) -> Verdict {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        let gateways: Vec<_> = self.seats().filter(|seat| self.processes[seat.process].validator.is_none()).collect();
        let turn = self.dice.below(gateways.len().max(1));
        for order in self.clients.orders.values_mut().filter(|order| !order.answered && order.send_at <= self.now) {
            let mut seats = gateways.iter().cycle().skip(turn).take(gateways.len());
            let Some(&seat) = seats.find(|seat| seat.partition == order.partition) else { continue };
            // Like a real gateway, it turns bundles away while the partition is solo.
            if order.operator.is_some() || self.processes[seat.process].hosts[&seat.partition].replica.is_joint() {
                order.send_at = (self.now + self.dice.within(500 * MS..2 * SECOND)).next_multiple_of(SECOND);
                let command = order.operation.compile(&self.network, None).expect("the workload is valid");
                batches.entry((seat, order.operator)).or_default().push(command);
            }
        }
        for ((seat, operator), commands) in batches {
            let era = self.host(seat).replica.app().era();
            let signer = self.clients.signers.entry((seat, operator)).or_insert_with(|| {
                let author = operator.map_or(Author::Account(ACCOUNT.into()), Author::Operator);
                let secret = operator.map_or(&KEYS.account, |ledger| &KEYS.operators[usize::from(ledger)]);
                BatchSigner::new(self.network.clone(), seat.partition, author, secret.clone())
            });
            let (entry, _) = signer.seal(era, &commands);
            self.turn(seat)?;
            let submitted = self.host(seat).replica.submit(entry);
            self.trace_seat(seat, || {
                format!("submits {} of {operator:?} for era {era}: {submitted:?}", commands.len())
            });
            self.turn(seat)?;
        }
        Ok(())
    }

    /// P1: a gateway gives a certificate for each operation in a block that `operator`, or else every ledger, decided.
    pub fn answer(&mut self, seat: Seat, hash: Hash, operator: Option<LedgerId>) -> Verdict {
        let Some(known) = self.chains.blocks.get(&hash).filter(|known| known.block.header.draft.height > 0) else {
            return Ok(());
        };
        if !known.block.header.results.handovers.is_empty() {
            self.record_sets(seat);
        }
        let (process, block) = (&self.processes[seat.process], &self.chains.blocks[&hash].block);
        let promised = operator.map_or(self.is_sound(seat.partition), |ledger| self.cast.is_sound(ledger));
        let replica = &process.hosts[&seat.partition].replica;
        let Some(receipts) = replica.app().receipts(&hash).filter(|_| process.validator.is_none() && promised) else {
            return Ok(());
        };
        let receipts = &receipts;
        let of_entry = |entry| (0..).map_while(move |command| receipts.receipt(entry, command));
        for receipt in (0..block.entries.len()).flat_map(of_entry).filter(|r| r.leaf.author.operator() == operator) {
            let key = receipt.leaf.key.to_string();
            let order = self.clients.orders.get_mut(&key).ok_or_else(|| format!("nobody sent {key}"))?;
            let first = self.books.first_outcome(&key);
            ensure!(
                first == Some(&receipt.leaf),
                "P1: {key} got {:?}, and the ledgers decided {first:?}",
                receipt.leaf
            );
            let proof = replica.proof(&hash).map(Into::into);
            let outcome = receipt.outcome(&self.network, &order.operation, None, Assurance::Full, proof);
            chimera_ops::verify(&outcome, Some(&order.operation), replica.sets())
                .map_err(|problem| format!("P1: {}'s certificate for {key} is bad: {problem}", process.name))?;
            order.answered = true;
        }
        Ok(())
    }

    pub fn begin_read(&mut self, seat: Seat) -> Verdict {
        self.turn(seat)?;
        let id = self.host(seat).replica.begin_read();
        let ledgers = self.network.ledgers_of(seat.partition).iter().filter(|&&ledger| self.cast.is_sound(ledger));
        let reads: Vec<_> =
            ledgers.map(|&ledger| Read { id, ledger, floor: self.chains.seen(seat.partition, ledger) }).collect();
        self.host(seat).reads.extend(reads);
        self.turn(seat)
    }

    /// P4: a fresh read includes all that any replica had seen decided when it began, and a restarted replica
    /// answers nothing from before its start.
    pub fn finish_reads(&mut self, seat: Seat) -> Verdict {
        let host = self.host(seat);
        let replica = &host.replica;
        for (ledger, floor) in host.backlog.extract_if(.., |(ledger, _)| replica.is_ready(*ledger)) {
            let height = replica.app().height(Some(ledger));
            ensure!(
                height >= floor,
                "P4: {seat:?} restarted after height {floor} of ledger {ledger}, and answers at {height}"
            );
        }
        let mut finished = false;
        for Read { ledger, floor, .. } in host.reads.extract_if(.., |read| replica.read_is_fresh(read.id, read.ledger))
        {
            let height = replica.app().height(Some(ledger));
            ensure!(height >= floor, "P4: {seat:?} read ledger {ledger} at height {height}, after {floor} was decided");
            finished = true;
        }
        if !finished {
            return Ok(());
        }
        self.coverage.reach(Path::FreshRead);
        self.check_reads(seat)
    }
}
