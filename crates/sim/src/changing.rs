//! In seeds with [`CHANGING_BIT`], trips change their suppliers amid everything else.
//!
//! Each of the three writes is an order, which the one before it causes. To the rest of the simulator the intent and the finish
//! are cancels of the old booking, and the decision is a booking. So the intent has a key of its own here.

use std::num::NonZeroU64;

use chimera_ops::wire::{Body, Command, Key};
use chimera_ops::{
    AdmitAccount, Amend, Author, Book, DECISION_MARGIN_MS, Effect, FinishBody, GiveUpBody, INTENT_MS, IntentBody, Leaf,
    Operation, Reason,
};
use chimera_types::{Draft, Hash, LedgerId, Network, PartitionId};

use crate::books::{Booking, Books, Entered, Unit};
use crate::cast::ACCOUNTS;
use crate::clients::Order;
use crate::world::{SECOND, World};
use crate::{Path, Verdict, ensure};

pub const CHANGING_BIT: u64 = 1 << 51;

#[derive(Debug, Clone)]
pub struct Change {
    /// The intent's.
    key: String,
    booking: String,
    old: PartitionId,
    new: PartitionId,
    /// The legs that stay, each with its ledger.
    kept: Vec<(LedgerId, u8)>,
}

/// Which write of a change an order is.
#[derive(Debug, Clone)]
pub enum Step {
    Intent(Change),
    /// Its partition can't tell whether there is a `change`.
    Decision {
        change: Option<Change>,
        until_ms: u64,
    },
    Finish {
        change: Change,
        is_booked: bool,
    },
}

/// One that is open, as the books have it. It may outlast its booking.
#[derive(Debug)]
pub struct Intent {
    change: Change,
    author: Author,
    until_ms: u64,
    /// A leg that was to go has been revoked meanwhile.
    pub has_lost_a_leg: bool,
}

fn wire_key(key: &str) -> Key {
    Key::new(key).expect("the workload is valid")
}

/// The leaf of a give-up by digest has only the half of the digest that was sent.
pub fn has_half_a_digest(leaf: &Leaf) -> bool {
    leaf.operation.0[16..] == [0; 16]
}

pub fn is_same_outcome(one: &Leaf, other: &Leaf) -> bool {
    let is_alike = one.operation.0[..16] == other.operation.0[..16] && [one, other].into_iter().any(has_half_a_digest);
    one == other || (is_alike && *one == Leaf { operation: one.operation, ..other.clone() })
}

/// The repeat of one whose key was pruned before its finish's opens nothing, and expires at once.
pub fn opens_an_intent(leaf: &Leaf) -> bool {
    leaf.verdict.effect == Some(Effect::Intended) && leaf.verdict.expires_ms > leaf.notes.map(|notes| notes.time_ms.0)
}

impl Change {
    fn keeps(&self, ledger: LedgerId) -> bool {
        self.kept.iter().any(|(own, _)| *own == ledger)
    }

    fn finish_key(&self, is_booked: bool) -> String {
        FinishBody::key(&wire_key(&self.key), is_booked).to_string()
    }

    fn stand_in(&self, key: String, world: &World) -> Operation {
        let partition = world.network.partition_name(self.old).into();
        Operation::Cancel(Amend { key, partition, booking: self.booking.clone(), legs: None })
    }
}

impl Step {
    /// Makes the command of its order's operation its own.
    pub fn shape(&self, command: &mut Command) {
        match self {
            Step::Intent(Change { booking, kept, .. }) => {
                let intent = IntentBody { booking: wire_key(booking), kept: kept.clone(), sealed: Hash::ZERO };
                command.body = Body::Intent(Box::new(intent));
            }
            Step::Decision { until_ms, .. } => {
                let bundle = command.body.bundle_mut().expect("a decision is a booking");
                bundle.until_ms = NonZeroU64::new(*until_ms);
                // Like a gateway that finishes another's change.
                if std::mem::take(&mut bundle.gives_up) {
                    let digest = command.body.digest(&mut Vec::new());
                    command.body = Body::GiveUp(GiveUpBody { operation: std::array::from_fn(|at| digest.0[at]) });
                }
            }
            Step::Finish { change, is_booked } => {
                command.body = Body::Finish(FinishBody { booking: wire_key(&change.booking), is_booked: *is_booked });
            }
        }
    }
}

impl Order {
    /// Whether a leaf is that of the very command which this step of a change sends, or of its give-up.
    pub fn is_step_of(&self, leaf: &Leaf, network: &Network) -> bool {
        let mut command = self.operation.compile(network, None).expect("the workload is valid");
        self.step.iter().for_each(|step| step.shape(&mut command));
        let (sent, is_given_up) = (command.body.digest(&mut Vec::new()), self.is_impatient && has_half_a_digest(leaf));
        leaf.key == command.key && (leaf.operation == sent || (is_given_up && leaf.operation.0[..16] == sent.0[..16]))
    }

    /// Whether its operation only stands in for what is sent.
    pub fn is_stand_in(&self) -> bool {
        matches!(self.step, Some(Step::Intent(_) | Step::Finish { .. }))
    }
}

impl Books {
    pub fn begin_partings(&mut self, draft: &Draft) {
        let open = self.intents.values().filter(|intent| intent.change.old == draft.partition);
        self.partings.begin(draft, open.map(|intent| intent.author.clone()));
    }

    pub fn has_open_intent(&self, partition: PartitionId, author: &Author) -> bool {
        self.intents.values().any(|intent| (intent.change.old, &intent.author) == (partition, author))
    }

    /// Whether this ledger's revocation leaves the booking's other legs alone, since its own is to go or has gone.
    pub fn is_giving_up(&self, key: &str, booking: &Booking, ledger: LedgerId) -> bool {
        let has_leg = booking.units.iter().any(|unit| unit.0 == ledger);
        let is_to_go = self.intents.get(key).is_some_and(|intent| !intent.change.keeps(ledger));
        is_to_go || (!has_leg && booking.had_intent)
    }

    /// The revocation of a leg that was to go now has its full effect. Returns whether that has ended the booking.
    fn drop_intent(&mut self, key: &str) -> bool {
        let has_lost_a_leg = self.intents.remove(key).is_some_and(|intent| intent.has_lost_a_leg);
        let ends = has_lost_a_leg && self.bookings.get(key).is_some_and(|booking| !booking.is_revoked_by_leg);
        ends.then(|| self.end(key)).is_some()
    }
}

impl World {
    pub fn order_a_change(&mut self, old: PartitionId) {
        let ledgers = self.network.ledgers_of(old).to_vec();
        let is_beyond = |&new: &PartitionId| self.network.ledgers_of(new).iter().any(|own| !ledgers.contains(own));
        let beyond = Vec::from_iter(self.partitions().filter(is_beyond));
        let here = self.books.bookings.iter().filter(|(_, booking)| booking.partition == old);
        let chosen = self.dice.any(here.map(|(key, booking)| (key.clone(), booking.author.clone())));
        let Some(((booking, author), new)) = chosen.zip(self.dice.any(beyond)) else { return };
        let legs = Vec::from_iter(ledgers.iter().map(|&ledger| (ledger, self.leg_number(&booking, old, ledger))));
        let kept = legs.into_iter().filter(|_| self.dice.percent(50)).collect();
        let change = Change { key: self.clients.next_key(), booking, old, new, kept };
        let order = self.order(change.stand_in(change.key.clone(), self));
        (order.author, order.step) = (author, Some(Step::Intent(change)));
    }

    pub fn is_decision(&self, leaf: &Leaf) -> bool {
        let step = self.clients.orders.get(&leaf.key.to_string()).and_then(|order| order.step.as_ref());
        matches!(step, Some(Step::Decision { .. })) && !has_half_a_digest(leaf)
    }

    /// An account is removed right after some changes, and goes on sending decisions for longer than its keys may last.
    pub fn outlast_a_removal(&mut self) -> Verdict {
        let (ledger, account) = (self.any_sound_ledger(), self.dice.pick(&ACCOUNTS[1..]));
        let decide = |world: &mut World, partition| {
            let (book, until_ms) = (Book { terms: None, ..world.bundle(partition) }, u64::MAX);
            let order = world.order(Operation::Book(book));
            (order.author, order.step) =
                (Author::Account(account.into()), Some(Step::Decision { change: None, until_ms }));
        };
        for partition in self.partitions_of(ledger) {
            if self.dice.percent(50) { decide(self, partition) } else { self.order_a_change(partition) }
        }
        self.demand("changes are answered", |world| world.all_answered(|_| true))?;
        let (key, name) = (self.clients.next_key(), self.network.ledger(ledger).name.clone());
        self.order(Operation::AdmitAccount(AdmitAccount {
            key,
            ledger: name,
            account: account.into(),
            identities: Vec::new(),
        }));
        for _ in 0..8 {
            self.run_until(6 * SECOND, |_| false)?;
            self.partitions_of(ledger).into_iter().for_each(|partition| decide(self, partition));
        }
        Ok(())
    }

    /// Before an intent is entered: the sales in the pool with rules whose legs it would give up, each as a ledger and a booking.
    pub fn sales_given_up_by(&self, leaf: &Leaf) -> Vec<(LedgerId, String)> {
        let step = self.clients.orders.get(&leaf.key.to_string()).and_then(|order| order.step.as_ref());
        let Some(Step::Intent(change)) = step else { return Vec::new() };
        let Some(live) = self.books.live(&change.booking, &leaf.author) else { return Vec::new() };
        let goes = |ledger| !change.keeps(ledger) && live.units.iter().any(|unit| unit.0 == ledger);
        live.bound.iter().filter(|(ledger, _)| goes(*ledger)).cloned().collect()
    }

    /// A gateway has the first answer to this order. Some changes lose all their gateways, and stay open until they expire.
    pub fn follow_up(&mut self, key: &str, leaf: &Leaf) {
        let Some(step) = self.clients.orders[key].step.clone() else { return };
        match (step, leaf.verdict.expires_ms) {
            _ if self.dice.percent(10) => {}
            (Step::Intent(change), Some(expires_ms)) => {
                // An hour is longer than a run, so some get less.
                let most_ms = if self.dice.percent(20) { 1_000 } else { INTENT_MS - DECISION_MARGIN_MS };
                let (until_ms, is_impatient) = (expires_ms - INTENT_MS + most_ms, self.dice.percent(30));
                let book = Book { terms: None, ..self.bundle(change.new) };
                let order = self.order(Operation::Book(book));
                (order.author, order.is_impatient) = (leaf.author.clone(), is_impatient);
                order.step = Some(Step::Decision { change: Some(change), until_ms });
            }
            (Step::Decision { change: Some(change), .. }, _) => {
                self.order_a_finish(change, leaf.verdict.reason.is_none(), leaf.author.clone());
            }
            _ => {}
        }
    }

    fn order_a_finish(&mut self, change: Change, is_booked: bool, author: Author) {
        let key = change.finish_key(is_booked);
        let order = self.order_as(key.clone(), change.stand_in(key, self));
        (order.author, order.step) = (author, Some(Step::Finish { change, is_booked }));
    }

    /// Returns whether any has.
    pub fn expire_intents(&mut self, draft: &Draft) -> bool {
        let is_due = |intent: &&Intent| intent.change.old == draft.partition && intent.until_ms <= draft.time_ms;
        let due = Vec::from_iter(self.books.intents.values().filter(is_due).map(|own| own.change.booking.clone()));
        for booking in &due {
            self.books.drop_intent(booking);
            self.coverage.reach(Path::IntentExpired);
        }
        !due.is_empty()
    }

    pub fn enter_step(&mut self, step: &Step, leaf: &Leaf, units: &[Unit], draft: &Draft) -> Verdict {
        let path = match step {
            Step::Intent(change) => self.enter_intent(change, leaf, draft)?,
            Step::Decision { until_ms, .. } => {
                let (is_late, reason) = (*until_ms <= draft.time_ms, leaf.verdict.reason);
                let is_right = if is_late { reason.is_some() } else { reason != Some(Reason::ChangeExpired) };
                ensure!(is_right, "{leaf:?} was to be decided before {until_ms}");
                (reason == Some(Reason::ChangeExpired)).then_some(Path::DecidedTooLate)
            }
            Step::Finish { change, is_booked } => self.enter_finish(change, *is_booked, (leaf, units))?,
        };
        path.into_iter().for_each(|path| self.coverage.reach(path));
        Ok(())
    }

    /// It is made just if the booking stands, is in no other change and has the legs to keep, unless `rules` bar it.
    fn enter_intent(&mut self, change: &Change, leaf: &Leaf, draft: &Draft) -> Entered {
        let Change { key, booking, .. } = change;
        let live = self.books.live(booking, &leaf.author);
        let is_hold = live.is_some_and(|live| live.expires_ms.is_some());
        let is_busy = self.books.intents.contains_key(booking) || self.books.is_changing(booking);
        let lacks = |ledger| live.is_some_and(|live| live.units.iter().all(|unit| unit.0 != ledger));
        let lacks_a_leg = change.kept.iter().any(|(ledger, _)| lacks(*ledger));
        if let Some(reason) = leaf.verdict.reason {
            use Reason::*;
            let is_fair = match reason {
                Cancelled | Expired | Replaced | Revoked | UnknownBooking => !self.is_surely_live(booking, leaf, draft),
                Unconfirmed => is_hold,
                ReplacementOpen => is_busy,
                UnknownLeg => lacks_a_leg,
                // `rules` judges these.
                AccountSuspended | NotAllowed | InsufficientOverlap | CancelUntilMs => true,
                _ => false,
            };
            ensure!(is_fair, "{change:?} was refused as {reason:?}, and the booking is {live:?}");
            return Ok(None);
        }
        let has_finish = |is_booked| !self.books.outcomes(&change.finish_key(is_booked)).is_empty();
        if has_finish(true) || has_finish(false) {
            // Its key was pruned before the finish's, to which a repeat goes on. It opens nothing, and leaves no time to decide.
            ensure!(leaf.verdict.expires_ms == Some(draft.time_ms), "{change:?} has begun again");
            return Ok(None);
        }
        ensure!(live.is_some() && !(is_hold || is_busy || lacks_a_leg), "{change:?} has begun on {live:?}");
        let until_ms = draft.time_ms + INTENT_MS;
        ensure!(leaf.verdict.expires_ms == Some(until_ms), "{key} expires at {:?}", leaf.verdict.expires_ms);
        self.books.bookings.entry(booking.clone()).and_modify(|live| live.had_intent = true);
        self.books.intents.insert(
            booking.clone(),
            Intent { change: change.clone(), author: leaf.author.clone(), until_ms, has_lost_a_leg: false },
        );
        Ok(None)
    }

    /// Only the intent's expiry can stop it. It releases just the legs that were to go, and only if the new ones are booked.
    fn enter_finish(&mut self, change: &Change, is_booked: bool, (leaf, units): (&Leaf, &[Unit])) -> Entered {
        let booking = &change.booking;
        let is_open = self.books.intents.get(booking).is_some_and(|intent| intent.change.key == change.key);
        let effect = is_open.then_some(if is_booked { Effect::Changed } else { Effect::Abandoned });
        let expected = (effect, (!is_open).then_some(Reason::ChangeExpired));
        ensure!((leaf.verdict.effect, leaf.verdict.reason) == expected, "{change:?} was finished with {leaf:?}");
        if effect != Some(Effect::Changed) {
            ensure!(units.is_empty(), "P2: {change:?} has failed, and released {units:?}");
            let has_ended = is_open && self.books.drop_intent(booking);
            return Ok(Some(if has_ended { Path::RevokedAfterChange } else { Path::ChangeDropped }));
        }
        self.books.intents.remove(booking);
        let live = self.books.bookings.get_mut(booking).into_iter();
        let mut gone = Vec::from_iter(live.flat_map(|live| live.units.extract_if(.., |unit| !change.keeps(unit.0))));
        let mut released = units.to_vec();
        [&mut gone, &mut released].into_iter().for_each(|units| units.sort_unstable());
        ensure!(gone == released, "P2: {change:?} was to release {gone:?}, and released {released:?}");
        self.books.bookings.retain(|key, live| key != booking || !live.units.is_empty());
        Ok(Some(Path::SuppliersChanged))
    }
}
