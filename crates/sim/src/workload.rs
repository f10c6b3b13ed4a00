//! What clients and operators ask for. Stock is scarce, so that operations keep meeting on the same units.

use std::ops::RangeInclusive;

use chimera_ops::{
    AdmitAccount, Amend, Author, Book, Close, Leg, LimitAccount, Move, Operation, PoolRules, Retire, Revoke,
    RotateOperator, SetRules, SetValidators, Stock, SuspendAccount, UnitList, ValidatorChange, Withdraw,
};
use chimera_types::{Card, Hash, Identity, LedgerId, MIN_MARGIN_DEFAULT, PartitionId};

use crate::Verdict;
use crate::cast::{ACCOUNTS, KEYS, Weights, weigh};
use crate::opening::slot;
use crate::world::World;

pub const POOLS: [&str; 3] = ["first", RULED, PAST];
/// The pool that gets closures and rules.
pub const RULED: &str = "second";
/// The pool that operators retire.
pub const PAST: &str = "past";
const UNITS_PER_PARTITION: u16 = 8;

/// The position in [`POOLS`].
pub fn pool_named(name: &str) -> usize {
    POOLS.iter().position(|pool| *pool == name).expect("the workload names real pools")
}

/// The units of each pool that start in a partition.
pub fn stock_of(partition: PartitionId) -> RangeInclusive<u16> {
    let number = slot(partition) as u16;
    number * UNITS_PER_PARTITION..=(number + 1) * UNITS_PER_PARTITION - 1
}

impl World {
    /// Those in which its side has opened.
    pub fn partitions_of(&self, ledger: LedgerId) -> Vec<PartitionId> {
        self.destinations_of(ledger).into_iter().filter(|&partition| self.openings.has(ledger, partition)).collect()
    }

    /// Those too that it may be asked to open.
    fn destinations_of(&self, ledger: LedgerId) -> Vec<PartitionId> {
        let allowed = self.partitions().filter(|&partition| self.openings.allows(ledger, partition));
        allowed.filter(|&partition| self.network.ledgers_of(partition).contains(&ledger)).collect()
    }

    fn names(&self, ledger: LedgerId, partition: PartitionId) -> (String, String, String) {
        (
            self.clients.next_key(),
            self.network.ledger(ledger).name.clone(),
            self.network.partition_name(partition).into(),
        )
    }

    pub fn order_stock(&mut self) {
        self.has_counts.then(|| self.share_every_pool());
        self.order_first_rules();
        for ledger in self.cast.ledgers() {
            self.partitions_of(ledger).into_iter().for_each(|partition| self.order_stock_in(ledger, partition));
            let opened = self.destinations_of(ledger).into_iter().filter(|partition| partition.is_opened());
            self.openings.unstocked.extend(opened.map(|partition| (ledger, partition)));
        }
        self.draw_a_shy_ledger();
    }

    pub fn order_stock_in(&mut self, ledger: LedgerId, partition: PartitionId) {
        let units = format!("{}-{}", stock_of(partition).start(), stock_of(partition).end());
        let ((key, ledger, partition), pools) = (self.names(ledger, partition), POOLS.map(String::from).into());
        self.order(Operation::Stock(Stock { key, ledger, pool: None, pools, units, partition }));
    }

    /// Shared partitions get most of the traffic.
    pub fn any_partition(&mut self) -> PartitionId {
        let draws = [(); 2].map(|()| self.dice.any(self.partitions()).unwrap_or(PartitionId::listed(0)));
        draws.into_iter().max_by_key(|&draw| self.network.ledgers_of(draw).len()).unwrap_or(PartitionId::listed(0))
    }

    pub fn order_something(&mut self) -> Verdict {
        self.stock_a_side_sometimes();
        let partition = self.any_partition();
        let ledger = self.dice.pick(&self.network.ledgers_of(partition));
        if self.dice.percent(8) {
            self.order_an_amendment(ledger, partition);
        }
        if self.dice.percent(8) {
            self.order_an_extension(partition);
        }
        if self.dice.percent(4) {
            self.order_a_statement(ledger, partition);
        }
        if self.has_changes && self.dice.percent(40) {
            self.order_a_change(partition);
            self.replace_a_standing_trip(partition);
            self.dice.percent(25).then(|| self.order_a_revocation(ledger, partition));
        }
        if self.has_counts && self.dice.percent(15) {
            self.order_a_count(ledger);
        }
        match self.dice.below(100) {
            56..62 => return self.order_a_pull(ledger, partition),
            0..56 => self.order_for_an_account(partition),
            62..64 => self.order_a_revocation(ledger, partition),
            64 => self.order_a_sweep(ledger),
            65..72 => self.order_units_out(ledger, partition),
            72..80 => self.order_new_rules(ledger),
            80..85 => self.repeat_an_order(),
            draw => {
                let seats: Vec<_> = self.seats().filter(|seat| seat.partition == partition).collect();
                let read = if draw < 95 { World::begin_read } else { World::begin_token_read };
                return self.dice.any(seats).map_or(Ok(()), |seat| read(self, seat));
            }
        }
        Ok(())
    }

    /// So that convoys have many leaves.
    pub fn order_in_every_shared_partition(&mut self) {
        let shared = Vec::from_iter(self.partitions().filter(|&at| self.network.ledgers_of(at).len() > 1));
        shared.into_iter().for_each(|partition| self.order_for_an_account(partition));
    }

    pub fn order_for_an_account(&mut self, partition: PartitionId) {
        let draw = self.dice.below(100);
        let wanted = |book: &Book| !(30..42).contains(&draw) || book.hold_ms.is_some();
        let bookings = self.clients.orders.iter().filter(|(_, order)| {
            order.partition == partition && matches!(&order.operation, Operation::Book(book) if wanted(book))
        });
        let earlier = self.dice.any(bookings).map(|(key, order)| (key.clone(), order.author.clone()));
        let anyone = Author::Account(self.dice.pick(&[0, 0, 1, 1, 1, 2].map(|index| ACCOUNTS[index])).into());
        let (key, name) = (self.clients.next_key(), self.network.partition_name(partition).into());
        let (mut operation, owner) = match (draw, earlier) {
            (0..30, Some((booking, owner))) => {
                let legs = (draw < 10).then(|| self.dice.shuffled(0..3).into_iter().take(1 + draw % 2).collect());
                (Operation::Cancel(Amend { key, partition: name, booking, legs }), owner)
            }
            (30..42, Some((booking, owner))) => {
                (Operation::Confirm(Amend { key, partition: name, booking, legs: None }), owner)
            }
            (42..52, Some((old, owner))) => {
                let hold_ms = self.dice.percent(50).then(|| self.dice.within(1..4_000));
                (Operation::Book(Book { replaces: Some(old.into()), hold_ms, ..self.bundle(partition) }), owner)
            }
            _ => {
                let hold_ms = self.dice.percent(35).then(|| self.dice.within(1..4_000));
                (Operation::Book(Book { hold_ms, ..self.bundle(partition) }), anyone.clone())
            }
        };
        if let Operation::Book(book) = &mut operation {
            self.vary_legs(book, partition);
        }
        let author = if self.dice.percent(95) { owner } else { anyone };
        if let Operation::Book(book) = &mut operation {
            self.attach_offers(book, partition, &author);
        }
        let order = self.order(operation);
        (order.author, order.is_impatient) = (author, draw.is_multiple_of(8));
    }

    fn order_a_revocation(&mut self, ledger: LedgerId, partition: PartitionId) {
        let here = self.books.bookings.iter().filter(|(_, booking)| booking.partition == partition);
        let Some((booking, Author::Account(account))) =
            self.dice.any(here.map(|(key, b)| (key.clone(), b.author.clone())))
        else {
            return;
        };
        let (key, ledger, partition) = self.names(ledger, partition);
        let (partition, account, booking) = (Some(partition), Some(account), Some(booking));
        self.order(Operation::Revoke(Revoke {
            key,
            ledger,
            reason: "why".into(),
            partition,
            account,
            booking,
            ..Revoke::default()
        }));
    }

    fn order_units_out(&mut self, ledger: LedgerId, partition: PartitionId) {
        let others = self.destinations_of(ledger).into_iter().filter(|&other| other != partition);
        let Some(to) = self.dice.any(others).map(|to| self.network.partition_name(to).into()) else { return };
        let (key, ledger, from) = self.names(ledger, partition);
        let (pools, count) = (vec![self.dice.pick(&POOLS).to_string()], Some(1 + self.dice.below(2) as u32));
        let operation = match self.dice.below(100) {
            0..65 => Operation::Move(Move { key, ledger, pools, count, from, to, ..Move::default() }),
            draw @ 65..85 => {
                let (pools, same_units, all_or_none) = (vec![POOLS[0].into(), RULED.into()], draw < 80, draw >= 73);
                Operation::Move(Move {
                    key,
                    ledger,
                    pools,
                    count,
                    from,
                    to,
                    same_units,
                    all_or_none,
                    ..Move::default()
                })
            }
            _ => Operation::Withdraw(Withdraw { key, ledger, pools, count, partition: from, ..Withdraw::default() }),
        };
        self.order(operation);
    }

    fn order_new_rules(&mut self, id: LedgerId) {
        let (key, ledger) = (self.clients.next_key(), self.network.ledger(id).name.clone());
        let account = self.dice.pick(&[ACCOUNTS[1], ACCOUNTS[1], ACCOUNTS[2]]).to_string();
        let (pools, first) = (vec![RULED.to_string()], self.dice.below(4) as u16);
        let units = Some(UnitList::Numbers(
            (0..8).map(PartitionId::listed).map(|partition| stock_of(partition).start() + first).collect(),
        ));
        let operation = match self.dice.below(14) {
            9 => Operation::Close(Close { key, ledger, pools, units, spare_later: false }),
            10 => Operation::Reopen(Close { key, ledger, pools, units, spare_later: false }),
            11 | 12 => {
                let [min_pools, max_hold_ms, cancel_until_ms] = [20, 50, 50].map(|share| self.dice.percent(share));
                let rules = PoolRules {
                    capacity: None,
                    min_pools: min_pools.then_some(2),
                    max_hold_ms: max_hold_ms.then_some(1_000),
                    cancel_until_ms: cancel_until_ms.then_some(1),
                    shared: self.dice.percent(70),
                    max_per_account: self.dice.pick(&[None, Some(1), Some(3), Some(6)]),
                    sell_until_ms: self.dice.percent(10).then_some(1),
                    offer_keys: self.dice.percent(30).then(|| [crate::offering::signer().identity()].into()),
                    stop_sell: self.dice.percent(5),
                    min_nights: None,
                };
                Operation::SetRules(SetRules { key, ledger, pools, rules: rules.into(), merge: false, create: false })
            }
            0..3 => {
                let account = self.dice.pick(&ACCOUNTS[1..]).to_string();
                let identities = self.some_keys(&Author::Account(account.clone()), &[0, 1, 2, 2, 2, 3]);
                Operation::AdmitAccount(AdmitAccount { key, ledger, account, identities })
            }
            3..5 => {
                let max_units = self.dice.pick(&[None, Some(0), Some(2), Some(3), Some(5)]);
                Operation::LimitAccount(LimitAccount { key, ledger, account, max_units })
            }
            5..7 => {
                Operation::SuspendAccount(SuspendAccount { key, ledger, account, suspended: self.dice.percent(60) })
            }
            7..9 => {
                let identities = self.some_keys(&Author::Operator(id), &[1, 1, 2]);
                Operation::RotateOperator(RotateOperator { key, ledger, identities })
            }
            _ => return self.order_retirement(id),
        };
        self.order(operation);
    }

    fn some_keys(&mut self, author: &Author, counts: &[usize]) -> Vec<Identity> {
        let identities = self.dice.shuffled(KEYS.ring(author).iter().map(|secret| secret.identity()));
        identities.into_iter().take(self.dice.pick(counts)).collect()
    }

    pub fn order_retirement(&mut self, ledger: LedgerId) {
        let (key, ledger) = (self.clients.next_key(), self.network.ledger(ledger).name.clone());
        self.order(Operation::Retire(Retire { key, ledger, pools: vec![PAST.into()] }));
    }

    pub fn bundle(&mut self, partition: PartitionId) -> Book {
        let only = self.dice.percent(15).then_some(PAST);
        self.bundle_of(partition, only)
    }

    /// One leg for each ledger, in order.
    pub fn bundle_of(&mut self, partition: PartitionId, only: Option<&str>) -> Book {
        let leg = |&ledger: &LedgerId| Leg {
            ledger: self.network.ledger(ledger).name.clone(),
            pools: vec![only.unwrap_or_else(|| POOLS[self.dice.pick(&[0, 0, 0, 1, 1, 1, 2])]).into()],
            count: Some(self.dice.pick(&[1, 1, 2])),
            ..Leg::default()
        };
        let legs = self.network.ledgers_of(partition).iter().map(leg).collect();
        let key = self.clients.next_key();
        let terms = key.ends_with('7').then(|| Hash::of("terms", &key));
        Book { key, legs, terms, ..Book::default() }
    }

    pub fn order_all_moved(&mut self, ledger: LedgerId, from: PartitionId, to: PartitionId) {
        let to = self.network.partition_name(to).into();
        let (key, ledger, from) = self.names(ledger, from);
        self.order(Operation::Move(Move { key, ledger, all: true, from, to, ..Move::default() }));
    }

    /// Changes a few weights of one ledger, and perhaps its policy on overlap, if the faulty stay within its bound.
    pub fn churn(&mut self) -> Verdict {
        let ledger = self.dice.below(self.cast.weights.len()) as LedgerId;
        self.note_who_has_rejoined();
        let mut weights = self.chains.latest_weights(ledger).clone();
        let rotation = self.dice.percent(30).then(|| self.rotate_a_key(ledger, &mut weights)).flatten();
        let validators = rotation.map_or_else(|| self.reweigh(ledger, &mut weights), |change| vec![change]);
        let min_margin = self.dice.percent(25).then(|| self.dice.pick(&[1, MIN_MARGIN_DEFAULT, 3_000]));
        let require_overlap = self.dice.percent(25).then(|| self.dice.percent(60));
        let changes = !validators.is_empty() || min_margin.is_some() || require_overlap.is_some();
        let staffed = weigh(&weights, |id| self.cast.is_correct(id)) > 0;
        let alone = self.clients.planned_weights(ledger).next().is_none() && self.cast.is_sound(ledger);
        if staffed && alone && changes && self.is_tolerable(ledger, &weights, |_| false) {
            let (key, ledger) = (self.clients.next_key(), self.network.ledger(ledger).name.clone());
            let change =
                SetValidators { key, ledger, validators, min_margin, require_overlap, ..SetValidators::default() };
            self.order(Operation::SetValidators(change)).weights = Some(weights);
        }
        Ok(())
    }

    fn reweigh(&mut self, ledger: LedgerId, weights: &mut Weights) -> Vec<ValidatorChange> {
        let (set, mut changes) = (self.chains.latest_set(ledger).clone(), Vec::new());
        for id in self.dice.shuffled(0..weights.len()).into_iter().take(self.dice.pick(&[1, 1, 2, 4, 12])) {
            let (weight, own) = (self.dice.pick(&[0, 0, 1, 1, 2, 4]), &self.cast.cards[id]);
            let cards = || set.validators.iter().map(|validator| &validator.card);
            let name_is_free = cards().all(|card| card.name != own.name);
            let card = cards().find(|card| card.identity == own.identity).or(name_is_free.then_some(own));
            // An adversary may be expelled meanwhile, and must not come back by a change that was planned before.
            if let Some(card) = card.filter(|_| weight != weights[id] && self.cast.is_correct(id)) {
                weights[id] = weight;
                changes.push(ValidatorChange {
                    name: card.name.clone(),
                    weight,
                    card: (weight > 0).then(|| card.clone()),
                });
            }
        }
        changes
    }

    /// Gives a member's name and weight to the key of one that isn't a member.
    fn rotate_a_key(&mut self, ledger: LedgerId, weights: &mut Weights) -> Option<ValidatorChange> {
        let correct = (0..weights.len()).filter(|&id| self.cast.is_correct(id));
        let (members, others): (Vec<_>, Vec<_>) = correct.partition(|&id| weights[id] > 0);
        let (old, new) = (self.dice.any(members)?, self.dice.any(others)?);
        let mut members = self.chains.latest_set(ledger).validators.iter();
        let name = members.find(|member| member.card.identity == self.cast.cards[old].identity)?.card.name.clone();
        let Card { region, address, .. } = self.cast.cards[new].clone();
        weights.swap(old, new);
        let card = Card::new(name.clone(), region, address, &KEYS.validators[new]);
        Some(ValidatorChange { name, weight: weights[new], card: Some(card) })
    }
}
