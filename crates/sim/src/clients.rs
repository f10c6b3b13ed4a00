//! Sends operations through the gateways until each has a verified answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_inventory::Receipts;
use chimera_ops::wire::{Body, Command};
use chimera_ops::{
    Advice, Assurance, Author, BatchSigner, Move, Operation, Outcome, Place, PoolNames, ProvenBlock, Reason, Receipt,
    VerifyError, Withdraw,
};
use chimera_types::{Entry, Handover, Hash, LedgerId, Network, PartitionId, Sets};

use crate::ageing::BALLAST;
use crate::amending::owner_of;
use crate::cast::{HOUSE, KEYS, RING, Weights};
use crate::changing::{Step, has_half_a_digest, is_same_outcome};
use crate::process::Process;
use crate::pulling::is_pull;
use crate::workload::{POOLS, pool_named};
use crate::world::{MS, Micros, SECOND, Seat, World};
use crate::{Verdict, ensure};

pub struct Order {
    pub operation: Operation,
    pub partition: PartitionId,
    pub author: Author,
    pub answered: bool,
    /// A solo block put it off for units that await a verdict. That is all the answer there is until the partner returns.
    pub is_unsettled: bool,
    /// The validator set that it would make.
    pub weights: Option<Weights>,
    /// A booking whose later attempts give it up.
    pub is_impatient: bool,
    pub step: Option<Step>,
    send_at: Micros,
}

impl Order {
    /// The ledger whose own business it is.
    pub fn owner(&self) -> Option<LedgerId> {
        self.author.operator().filter(|_| !self.operation.is_joint())
    }
}

#[derive(Default)]
pub struct Clients {
    pub orders: BTreeMap<String, Order>,
    /// Each booking's key, with every value of `give_up` that it has been sent with.
    pub intents: BTreeSet<(String, bool)>,
    /// The steps of changes that have been answered.
    followed: BTreeSet<String>,
    /// By the place of the key in its author's ring.
    signers: BTreeMap<(Seat, String, usize), BatchSigner>,
    /// For each partition, the key that was answered last and the place in its token.
    pub tokens: BTreeMap<PartitionId, (String, Place)>,
    /// By key, each approval's outcome and the handovers that its gateway knew.
    pub approvals: BTreeMap<String, (Outcome, Vec<Arc<Handover>>)>,
    /// The last batch that each partition's gateway refused to send, for a Byzantine leader to order.
    pub refused: BTreeMap<PartitionId, Entry>,
    /// The same for an import with a false signature. It costs its block all votes, so it never goes with the other.
    pub unsigned: BTreeMap<PartitionId, Entry>,
}

/// The receipts of one entry, unless it is ballast or pulls. An operation that was put off has none, and is sent again.
pub fn receipts_of(receipts: &Receipts, entry: usize) -> impl Iterator<Item = Receipt> {
    let all = (0..).map_while(move |command| receipts.receipt(entry, command));
    all.take_while(|receipt| !receipt.leaf.key.to_string().starts_with(BALLAST))
        .filter(|receipt| !receipt.leaf.is_put_off() && !is_pull(&receipt.leaf))
}

/// `sets` may be from before the network grew.
fn verify(network: &Network, outcome: &Outcome, operation: Option<&Operation>, sets: &Sets) -> Result<(), VerifyError> {
    let proof = outcome.certificate.as_ref().and_then(|certificate| certificate.proof.as_ref());
    ProvenBlock::verify(proof.ok_or(VerifyError::Missing)?, sets)?.check_in(network, outcome, operation.into())
}

/// Like a real gateway, it sends a move between siblings only once the base chain can reach or open its destination.
fn can_be_passed_on(moved: &Move, network: &Network, gateway: &Process) -> bool {
    let ledger = network.ledger_named(&moved.ledger).expect("the workload names real ledgers");
    let reached = gateway.hosts.get(&network.base_chain(ledger)).map(|host| host.replica.app().destinations(ledger));
    [&moved.from, &moved.to].contains(&&moved.ledger)
        || network.combination_named(&moved.to).is_some_and(PartitionId::is_opened)
        || reached.zip(network.combination_named(&moved.to)).is_some_and(|(reached, to)| reached.contains(&to))
}

impl Clients {
    pub fn next_key(&self) -> String {
        format!("k{}", self.orders.len())
    }

    pub fn operation(&self, key: &str) -> Option<&Operation> {
        self.orders.get(key).map(|order| &order.operation)
    }

    pub fn planned_weights(&self, ledger: LedgerId) -> impl Iterator<Item = &Weights> {
        let planned =
            self.orders.values().filter(move |order| order.author == Author::Operator(ledger) && !order.answered);
        planned.filter_map(|order| order.weights.as_ref())
    }
}

impl World {
    /// For the operator that it concerns, or else for the account that nobody restricts.
    pub fn order(&mut self, operation: Operation) -> &mut Order {
        self.order_as(self.clients.next_key(), operation)
    }

    pub fn order_as(&mut self, key: String, operation: Operation) -> &mut Order {
        self.trace(|| format!("order {operation:?}"));
        let operator = operation.operator().and_then(|name| self.network.ledger_named(name));
        let order = Order {
            partition: operation.partition(&self.network).expect("the workload is valid"),
            author: operator.map_or(Author::Account(HOUSE.into()), Author::Operator),
            answered: false,
            is_unsettled: false,
            weights: None,
            is_impatient: false,
            step: None,
            send_at: self.now,
            operation,
        };
        self.clients.orders.entry(key).or_insert(order)
    }

    pub fn repeat_an_order(&mut self) {
        if let Some(order) = self.dice.any(self.clients.orders.values_mut().filter(|order| order.weights.is_none())) {
            (order.answered, order.send_at) = (false, self.now);
        }
    }

    /// About half of what was sent there.
    pub fn repeat_orders_in(&mut self, partition: PartitionId) {
        let here = |order: &&mut Order| order.partition == partition && order.weights.is_none();
        for order in self.clients.orders.values_mut().filter(here).filter(|_| self.dice.percent(50)) {
            (order.answered, order.send_at) = (false, self.now);
        }
    }

    /// Whether the latest rules leave the order's author any key to sign with, and its partition has been told of it.
    pub fn can_be_signed(&self, order: &Order) -> bool {
        let ledgers = self.network.ledgers_of(order.partition).iter().copied();
        let concerned = ledgers.clone().filter(|&ledger| order.author.operator().is_none_or(|own| own == ledger));
        let admitted = |identity| concerned.clone().all(|ledger| self.rules.admits(ledger, &order.author, &identity));
        let is_known = concerned.clone().all(|ledger| self.is_introduced(&order.author, ledger, order.partition));
        // A gateway turns an operator's joint business away as `invalid` until every side has opened, so none is owed.
        let has_sides = order.author.operator().is_none()
            || order.owner().is_some()
            || ledgers.clone().all(|ledger| self.openings.has(ledger, order.partition));
        is_known && has_sides && KEYS.ring(&order.author).iter().any(|secret| admitted(secret.identity()))
    }

    /// Hands each order that is due to a gateway. An unanswered one is due again a little later.
    pub fn send_orders(&mut self) -> Verdict {
        let is_stranger = |order: &&Order| {
            let mut ledgers = self.network.ledgers_of(order.partition).iter();
            order.author.operator().is_none()
                && !ledgers.all(|&ledger| self.is_introduced(&order.author, ledger, order.partition))
        };
        let waiting = self.clients.orders.values().filter(|order| !order.answered && order.partition.is_opened());
        self.introduce(waiting.filter(is_stranger).map(|order| (order.author.clone(), order.partition)).collect())?;
        let mut batches: Vec<(Seat, Author, Vec<_>)> = Vec::new();
        let gateways: Vec<_> = self.seats().filter(|seat| self.processes[seat.process].validator.is_none()).collect();
        let turn = self.dice.below(gateways.len().max(1));
        let house = Author::Account(HOUSE.into());
        let acts_for_all: Vec<_> =
            gateways.iter().filter(|seat| self.acts_for(seat.process, &Author::Operator(0))).collect();
        for order in self.clients.orders.values_mut().filter(|order| !order.answered && order.send_at <= self.now) {
            let mut seats = gateways.iter().cycle().skip(turn).take(gateways.len());
            let Some(&seat) = seats.find(|seat| {
                seat.partition == order.partition && (order.author == house || acts_for_all.contains(seat))
            }) else {
                continue;
            };
            if let Operation::Move(moved) = &order.operation
                && !can_be_passed_on(moved, &self.network, &self.processes[seat.process])
            {
                continue;
            }
            // Like a real gateway, it turns bundles away while the partition is solo.
            if order.owner().is_some() || self.processes[seat.process].hosts[&seat.partition].replica.is_joint() {
                order.send_at = (self.now + self.dice.within(500 * MS..2 * SECOND)).next_multiple_of(SECOND);
                let mut command = order.operation.compile(&self.network, None).expect("the workload is valid");
                if let Some(bundle) = command.body.bundle_mut() {
                    let app = self.processes[seat.process].hosts[&seat.partition].replica.app();
                    if let (Author::Account(account), 1..) = (&order.author, bundle.added) {
                        app.fit_additions(account, bundle);
                    }
                    let advice = app.advice_for(bundle);
                    bundle.advice = advice.map(|advice| Advice { may_pull: self.dice.percent(50), ..advice }.into());
                    self.pulls.note_advice(&command.key, bundle);
                    let key = command.key.to_string();
                    bundle.gives_up = order.is_impatient && self.clients.intents.contains(&(key.clone(), false));
                    self.clients.intents.insert((key, bundle.gives_up));
                }
                order.step.iter().for_each(|step| step.shape(&mut command));
                let is_alike = |others: &[Command]| others[0].body.kind().is_joint() == order.operation.is_joint();
                match batches.iter_mut().find(|(at, by, others)| *at == seat && *by == order.author && is_alike(others))
                {
                    Some((.., commands)) => commands.push(command),
                    None => batches.push((seat, order.author.clone(), vec![command])),
                }
            }
        }
        for (seat, author, commands) in batches {
            let (valid, any) = (self.valid_key(seat, &author), self.dice.below(RING));
            self.submit(seat, &author, valid.unwrap_or(any), &commands)?;
            if valid.is_some() && self.dice.percent(5) {
                self.submit(seat, &author, any, &commands)?;
            }
        }
        Ok(())
    }

    /// The place in the author's ring of a key that the gateway accepts.
    pub fn valid_key(&mut self, seat: Seat, author: &Author) -> Option<usize> {
        let app = self.processes[seat.process].hosts[&seat.partition].replica.app();
        self.dice.any((0..RING).filter(|&place| app.may_sign(author, &KEYS.ring(author)[place].identity())))
    }

    /// Signs a batch with the key at `place` in its author's ring.
    pub fn submit(&mut self, seat: Seat, author: &Author, place: usize, commands: &[Command]) -> Verdict {
        // About half of the operators' batches wait for every unsettled unit, as a gateway's first attempts do.
        let operator = author.operator().filter(|_| commands.iter().all(|own| !own.body.kind().is_joint()));
        let is_patient = operator.is_some() && self.clients.orders.len().is_multiple_of(2);
        let era = if is_patient { u64::MAX } else { self.host(seat).replica.app().era() };
        let owner =
            if let [Command { body: Body::Pull(pull), .. }, ..] = commands { Some(pull.ledger) } else { operator };
        let date_ms = Some(self.host(seat).replica.app().batch_date(owner));
        let signer = self.clients.signers.entry((seat, format!("{author:?}"), place)).or_insert_with(|| {
            BatchSigner::new(self.network.clone(), seat.partition, author.clone(), KEYS.ring(author)[place].clone())
        });
        signer.date_ms = date_ms;
        let (entry, _) = signer.seal(era, commands);
        self.turn(seat)?;
        let submitted = self.host(seat).replica.submit(entry.clone());
        self.trace_seat(seat, || format!("submits {} of {author:?} for era {era}: {submitted:?}", commands.len()));
        if submitted.is_err() {
            self.clients.refused.insert(seat.partition, entry);
        }
        self.turn(seat)
    }

    /// P1: a gateway gives a certificate for each operation in a block that `operator`, or else every ledger, decided.
    pub fn answer(&mut self, seat: Seat, hash: Hash, operator: Option<LedgerId>) -> Verdict {
        let Some(known) = self.chains.blocks.get(&hash).filter(|known| known.block.header.draft.height > 0) else {
            return Ok(());
        };
        if !known.block.header.results.handovers.is_empty() {
            self.record_sets(seat);
        }
        let process = &self.processes[seat.process];
        let promised = operator.map_or(self.is_sound(seat.partition), |ledger| self.cast.is_sound(ledger));
        let replica = &process.hosts[&seat.partition].replica;
        let Some(receipts) = replica.app().receipts(&hash).filter(|_| process.validator.is_none() && promised) else {
            return Ok(());
        };
        let (draft, ledgers) = (&self.chains.blocks[&hash].block.header.draft, self.network.ledgers_of(seat.partition));
        let every = |entry| (0..).map_while(|command| receipts.receipt(entry, command)).collect::<Vec<_>>();
        let leaves = (0..receipts.entries().len()).filter(|_| draft.links.len() < ledgers.len()).flat_map(every);
        for leaf in leaves
            .map(|receipt| receipt.leaf)
            .filter(|leaf| leaf.verdict.reason == Some(Reason::Unsettled) && !is_pull(leaf))
            // A repeated key gives the outcome of an earlier block.
            .filter(|leaf| leaf.height.0 == draft.height)
        {
            // Revoking one booking waits for a joint block, whether or not any is unsettled. It must still be answered.
            let sent = self.clients.orders.get(&leaf.key.to_string()).map(|order| &order.operation);
            if matches!(sent, Some(Operation::Revoke(revoke)) if revoke.booking.is_some()) && leaf.is_put_off() {
                continue;
            }
            let pools = match sent {
                Some(Operation::Move(Move { pools, all: false, .. }) | Operation::Withdraw(Withdraw { pools, .. })) => {
                    pools.iter().map(|name| pool_named(name)).collect()
                }
                _ => Vec::from_iter(0..POOLS.len()),
            };
            let freed = self.freed_without_verdict(draft);
            let is_right = freed.iter().any(|unit| unit.0 == draft.links[0].set.ledger && pools.contains(&unit.1));
            ensure!(is_right, "P6: {} met unsettled units, and the unsettled blocks freed only {freed:?}", leaf.key);
            self.clients.orders.entry(leaf.key.to_string()).and_modify(|order| order.is_unsettled |= leaf.is_put_off());
        }
        let all = (0..receipts.entries().len()).flat_map(|entry| receipts_of(&receipts, entry));
        let mut steps = Vec::new();
        for receipt in all.filter(|receipt| owner_of(&receipt.leaf) == operator) {
            let key = receipt.leaf.key.to_string();
            let order = self.clients.orders.get_mut(&key).ok_or_else(|| format!("nobody sent {key}"))?;
            let (leaf, decided) = (&receipt.leaf.clone(), self.books.outcomes(&key));
            let is_decided = decided.iter().any(|decided| is_same_outcome(decided, leaf));
            ensure!(is_decided, "P1: {key} got {leaf:?}, and the ledgers decided {decided:?}");
            let proof = replica.proof(&hash).map(Into::into);
            let mut names = PoolNames::of(&order.operation);
            replica.app().name_pools(leaf, &mut names);
            let outcome = receipt.outcome_with(&self.network, &names, None, Assurance::Full, proof);
            let is_its_own = order.step.is_none() || !(order.is_stand_in() || has_half_a_digest(leaf));
            ensure!(is_its_own || order.is_step_of(leaf, &self.network), "P1: {key} got another's outcome, {leaf:?}");
            verify(&self.network, &outcome, is_its_own.then_some(&order.operation), replica.sets())
                .map_err(|problem| format!("P1: {}'s certificate for {key} is bad: {problem}", process.name))?;
            (order.answered, order.is_unsettled) = (true, false);
            if order.step.is_some() && self.clients.followed.insert(key.clone()) {
                steps.push((key.clone(), leaf.clone()));
            }
            if matches!(order.operation, Operation::Approve(_)) {
                self.clients.approvals.insert(key.clone(), (outcome.clone(), replica.sets().history()));
            }
            let places = outcome.token.and_then(|token| token.places(&self.network).ok());
            let place = places.and_then(|places| places.first().copied()).ok_or("P4: an answer has no valid token")?;
            self.clients.tokens.insert(seat.partition, (key, place));
        }
        steps.iter().for_each(|(key, leaf)| self.follow_up(key, leaf));
        Ok(())
    }
}
