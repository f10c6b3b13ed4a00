//! What verified leaves and records say of each key in one partition. The order in which they are read makes no difference
//! to whether a booking stands.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Key, PoolDigest};
use chimera_ops::{Author, BookingState, Effect, Held, Leaf, OpKind, Reason, Units};
use chimera_types::{Height, LedgerId};

use crate::evidence::attested::{Attested, Moment, UNSEEN_AMENDMENT, Unassigned};
use crate::evidence::later::Later;
use crate::evidence::refuting::Refutation;
use crate::evidence::terms::{KeptLeg, Terms};
use crate::extracts::legs;
use crate::policy::restoring::{ATTESTED_OPERATION, End, Fate, Kind, Made};
use crate::policy::revoked::Orders;
use crate::records::amended::Amended;
use crate::records::format::{Answer, Head, Link, Revocation, Role};
use crate::records::intent::Intent;
use crate::records::live::legs_of;
use crate::records::receipts::abridged;

/// An account's name and one of its keys.
pub type Named = (String, String);

/// What a plan shows in place of an account's name.
const OPERATOR: &str = "the operator";

pub enum Change {
    Confirmed,
    /// This ledger changed one of its legs, which it can only in a permanent booking.
    Amended(LedgerId),
    /// It was held until this time at least.
    Extended(u64),
    /// A cancel or a revocation took those of these legs that no earlier change had.
    Released(u8, Option<Revocation>),
    /// A cancel found these legs cancelled, or the whole booking.
    FoundCancelled(u8),
    /// A ledger ordered it revoked, which took that ledger's legs or all.
    Ordered(Revocation),
    /// A cancel found these legs gone, and some of them or the whole booking revoked.
    FoundRevoked(u8),
    Ended(End),
}

impl Change {
    pub fn to(state: BookingState) -> Change {
        Change::Ended(End { state, revocation: None, replaced_by: None })
    }
}

/// A key's answer in a lost block.
pub struct Answered {
    pub moment: Moment,
    pub kind: Kind,
    pub made: Made<PoolDigest>,
    /// Those on any ledger, as far as they are shown.
    pub legs: u8,
    /// It was given on the chain that this recovery cuts, and not on one that an earlier one has.
    pub is_in_sequel: bool,
}

impl Answered {
    /// Whether it took units, if only another ledger's.
    pub fn is_booking(&self) -> bool {
        self.legs != 0 && self.kind != Kind::Amendment
    }
}

/// A booking that stands in the kept blocks, with only the recovering ledger's holds.
pub struct Kept {
    pub moment: Moment,
    /// 0 once it needs no confirmation.
    pub hold_until: u64,
    pub is_revoked_by_leg: bool,
    pub holds: Vec<Held<PoolDigest>>,
    /// All that it began with, on any ledger.
    pub legs: u8,
    pub released: u8,
    pub terms: Terms,
}

/// What a booking has undergone by the last kept block. A merge may void that, so it is no proof.
#[derive(Clone, Copy, Default)]
pub struct AtTip {
    pub has_ended: bool,
    /// These two are told only of one that stands.
    pub is_confirmed: bool,
    pub released: u8,
}

/// An amendment by the recovering ledger.
#[derive(Clone)]
pub struct Move {
    pub change: Amended<PoolDigest>,
    /// If not, it is in the kept blocks for sure.
    pub is_lost: bool,
}

impl Move {
    pub fn moment(&self) -> Moment {
        let (time_ms, height, index) = self.change.moment;
        (time_ms.0, height.0, index.0)
    }
}

#[derive(Default)]
pub struct History {
    pub answered: Option<Answered>,
    /// Each with a time by which it had been made.
    pub changes: Vec<(u64, Change)>,
    /// In no order, and some perhaps twice.
    pub moves: Vec<Move>,
    /// The legs that it was shown to have on each ledger, as bits.
    pub legs_by_ledger: BTreeMap<LedgerId, u8>,
    /// Only those that found it standing.
    pub attested: Vec<Attested>,
    /// That of the attestation from which its answer has its holds. It may have had other units before.
    pub holds_shown_at: Option<Moment>,
    pub is_preempted: bool,
    /// As in [`Answered`].
    pub is_preempted_in_sequel: bool,
    /// The booking that it replaces or amends.
    pub refers_to: Option<String>,
    /// Its operation is known, so it replaces no other.
    pub is_told_in_full: bool,
    /// The recovering ledger's legs that its operation keeps.
    pub keeps: Vec<KeptLeg>,
    pub kept: Option<Kept>,
    /// Its answer is in a kept block that a merge may void.
    pub may_be_kept: bool,
    /// The kept blocks have let it [expire](super::expired), although it was confirmed.
    pub has_expired: bool,
    pub at_tip: AtTip,
    pub later: Later,
}

impl History {
    pub fn note_legs<P>(&mut self, holds: &[Held<P>]) {
        holds.iter().for_each(|held| *self.legs_by_ledger.entry(held.ledger).or_default() |= 1 << held.leg);
    }

    pub fn add_attestation(&mut self, attested: Attested) {
        let time_ms = attested.moment.0;
        self.changes.extend(attested.end().map(|state| (time_ms, Change::to(state))));
        if attested.verdict.reason.is_none() {
            self.changes.push((time_ms, attested.verdict.expires_ms.map_or(Change::Confirmed, Change::Extended)));
            self.attested.push(attested);
        }
    }

    /// If nothing else proves this ledger's legs, it has those of the first attestation that shows them. Every ledger must
    /// list it alike, so all else comes from the earliest proof of any leg, which may be a `partners` record.
    pub fn answer_by_attestation(&mut self, partners: Option<Answered>) {
        self.attested.sort_by_key(|own| own.moment);
        let since = |time_ms| self.attested.iter().filter(move |own| own.moment.0 >= time_ms);
        let first_own = |time_ms| since(time_ms).find(|own| own.shows_all_legs() || !own.holds.is_empty());
        match &mut self.answered {
            Some(own) => own.legs |= partners.filter(|twin| twin.moment.0 == own.moment.0).map_or(0, |twin| twin.legs),
            None => {
                let earliest = partners.filter(|record| first_own(record.moment.0).is_some()).or_else(|| {
                    let first = self.attested.first()?;
                    let (made, &Attested { moment, legs, .. }) = (first.booking(), first);
                    Some(Answered { moment, kind: kind_of_booking(&made), made, legs, is_in_sequel: false })
                });
                let Some(mut earliest) = earliest else { return };
                let Some(own) = first_own(earliest.moment.0) else { return };
                (earliest.made.holds, earliest.made.operation) = (own.holds.clone(), ATTESTED_OPERATION);
                (self.answered, self.holds_shown_at) = (Some(earliest), Some(own.moment));
            }
        }
        if let Some(own) = self.answered.as_mut().filter(|own| own.is_booking()) {
            own.legs = since(own.moment.0).fold(own.legs, |legs, attested| legs | attested.legs);
        }
    }

    /// Adds the release of those of its `legs` that an attestation no longer shows.
    pub fn release_unattested(&mut self, legs: u8) {
        for Attested { moment, only_of, legs: shown, .. } in &self.attested {
            // An earlier use of the key may have had a leg on another ledger.
            let of = |is_own| {
                let ledgers = self.legs_by_ledger.iter().filter(|(ledger, _)| (Some(**ledger) == *only_of) == is_own);
                ledgers.fold(0, |all, (_, legs)| all | legs)
            };
            let in_sight = if only_of.is_some() { of(true) & !of(false) } else { u8::MAX };
            let gone = legs & in_sight & !shown;
            self.changes.extend((gone != 0).then_some((moment.0, Change::Released(gone, None))));
        }
    }

    /// If a cancel took the last of `all` its legs, it ended as cancelled, and this returns by when. A [`Fate`] has no order of
    /// releases.
    pub fn end_by_last_cancel(&self, fate: &mut Fate, all: u8) -> Option<u64> {
        let cancels = Vec::from_iter(self.changes.iter().filter_map(|(time_ms, change)| match change {
            Change::Released(legs, None) => Some((*time_ms, *legs)),
            Change::FoundCancelled(legs) if fate.revoked.is_empty() => Some((*time_ms, *legs)),
            _ => None,
        }));
        let gone = fate.revoked.iter().fold(0, |gone, (legs, _)| gone | legs);
        let before = |time_ms| cancels.iter().filter(|own| own.0 < time_ms).fold(gone, |gone, (_, legs)| gone | legs);
        let (time_ms, legs) =
            cancels.iter().map(|&(at, legs)| (at, legs & !before(at))).filter(|own| own.1 != 0).max()?;
        let is_last = self.interventions().iter().all(|(earlier_ms, _)| *earlier_ms < time_ms);
        (fate.end.is_none() && all & !fate.released == 0 && is_last).then(|| {
            fate.forget_releases(legs);
            fate.end = Some(End { state: BookingState::Cancelled, revocation: None, replaced_by: None });
            time_ms
        })
    }

    /// The first time at which it is shown to be confirmed, or 0.
    pub fn confirmed_ms(&self) -> u64 {
        let all = self.changes.iter().filter(|(_, change)| matches!(change, Change::Confirmed));
        all.map(|(time_ms, _)| *time_ms).min().unwrap_or(0)
    }

    /// When any ledger amended it or revoked a leg, in order. That has revoked any open replacement, for this reason.
    pub fn interventions(&self) -> Vec<(u64, Revocation)> {
        let revocations = self.changes.iter().filter_map(|(time_ms, change)| match change {
            Change::Ordered(why) | Change::Released(_, Some(why)) => Some((*time_ms, why.clone())),
            Change::Amended(ledger) => Some((*time_ms, Revocation::for_amendment(*ledger))),
            _ => None,
        });
        let mut all = Vec::from_iter(revocations);
        all.sort_by_key(|(time_ms, _)| *time_ms);
        all
    }

    /// The legs that were shown to be gone since this time, each with a time by which they were.
    pub fn releases(&self, made_ms: u64) -> Vec<(u64, u8)> {
        let all = self.changes.iter().filter_map(|(time_ms, change)| match change {
            Change::Released(legs, _) | Change::FoundCancelled(legs) | Change::FoundRevoked(legs) => {
                Some((*time_ms, *legs))
            }
            _ => None,
        });
        all.filter(|(time_ms, _)| *time_ms >= made_ms).collect()
    }

    /// Whether the booking that was made at this time with these legs has released some and gone on.
    pub fn was_cut(&self, made_ms: u64, legs: u8) -> bool {
        let leaves_some = |change: &Change| matches!(change, Change::Released(gone, _) if legs & !gone != 0);
        self.changes.iter().any(|(time_ms, change)| *time_ms >= made_ms && leaves_some(change))
    }

    /// What became of the booking that was made at this time, and by when it had ended. Earlier changes are of an earlier
    /// use of the key. `singly` has the holds of a permanent booking whose legs are revoked singly.
    pub fn fate(&self, made_ms: u64, singly: Option<&[Held<PoolDigest>]>) -> (Fate, Option<u64>) {
        let (mut fate, mut ends) = (Fate::default(), Vec::new());
        let mut changes = Vec::from_iter(self.changes.iter().filter(|(time_ms, _)| *time_ms >= made_ms));
        changes.sort_by_key(|(time_ms, _)| *time_ms);
        let revoked = |revocation| End { state: BookingState::Revoked, revocation, replaced_by: None };
        for (time_ms, change) in changes {
            match change {
                Change::Confirmed | Change::Amended(_) => fate.is_confirmed = true,
                Change::Extended(until_ms) => fate.extended_to_ms = fate.extended_to_ms.max(*until_ms),
                Change::Released(legs, why) => fate.release(*legs, why.as_ref()),
                Change::FoundCancelled(legs) => fate.release(*legs, None),
                Change::Ordered(why) if let Some(holds) = singly => {
                    fate.release(legs_of(holds.iter().filter(|held| held.ledger == why.ledger)), Some(why))
                }
                Change::FoundRevoked(legs) if singly.is_some() => fate.release(*legs, None),
                Change::Ordered(why) => ends.push((*time_ms, revoked(Some(why.clone())))),
                Change::FoundRevoked(_) => ends.push((*time_ms, revoked(None))),
                Change::Ended(end) => ends.push((*time_ms, end.clone())),
            }
        }
        let fullest = ends.iter().max_by_key(|(_, end)| end.revocation.is_some() || end.replaced_by.is_some());
        fate.end = fullest.map(|(_, end)| end.clone());
        (fate, ends.iter().map(|&(time_ms, _)| time_ms).min())
    }
}

/// The key and holds of an amendment whose certificate came without its operation, and so names no booking.
type Unplaced = (String, Vec<Held<PoolDigest>>);

/// All that is proven in one partition.
#[derive(Default)]
pub struct Facts {
    pub(super) ledger: LedgerId,
    /// Whether the partition has other ledgers too.
    pub(super) is_shared: bool,
    pub(super) keys: BTreeMap<Named, History>,
    /// The bookings that other ledgers' gateways show, without this ledger's legs.
    pub(super) partners: BTreeMap<Named, Answered>,
    pub(super) pools: BTreeMap<PoolDigest, String>,
    /// By the first half of their digests.
    pub(super) operations: BTreeMap<[u8; 16], Body>,
    /// Bookings and changes that can't come back, since [later blocks](super::late) have overtaken them.
    pub(super) displaced: Vec<(Named, Vec<Held<PoolDigest>>)>,
    /// The times of such changes.
    pub(super) passed_over: BTreeSet<(Named, u64)>,
    /// When the chain went on after its last recovery, or 0.
    pub(super) resumed_ms: u64,
    /// Whether an earlier recovery has lost a change of a kept booking that can still be restored.
    pub(super) has_late_change: bool,
    /// On a base chain.
    pub(super) revoked: BTreeMap<PoolDigest, Orders>,
    /// By height and index.
    pub(super) unplaced: BTreeMap<(Height, u64), Unplaced>,
    pub(super) attestations: Unassigned,
    /// Of the pools that lost bookings name: the units that a recovery can't withdraw here, and the closed ones.
    pub(super) bound: BTreeMap<PoolDigest, Units>,
    pub(super) closed: BTreeMap<PoolDigest, Units>,
    /// Whether a hold may have been confirmed here without a trace.
    pub(super) may_lack_bookings: bool,
    /// Whether an earlier recovery may have lost blocks here.
    pub(super) follows_cut: bool,
    /// Whether what is being read follows the last decided block.
    pub(super) reads_sequel: bool,
    pub refutation: Refutation,
}

/// What the records just before have left open.
#[derive(Default)]
pub struct Context {
    replaced: Vec<(Named, u64)>,
    linked: Option<(Link, String)>,
}

/// Whose view of an account's records.
#[derive(Clone, Copy, PartialEq)]
pub enum Sight {
    Account,
    Ledger(LedgerId),
}

fn kind_of_booking(made: &Made<PoolDigest>) -> Kind {
    if made.verdict.expires_ms.is_some() { Kind::Hold } else { Kind::Booking }
}

impl Facts {
    pub(super) fn of(&mut self, named: Named) -> &mut History {
        self.keys.entry(named).or_default()
    }

    /// The units of lost bookings and amendments, by pool.
    pub fn add_units_to(&self, all: &mut BTreeMap<PoolDigest, Units>) {
        let booked = self.keys.values().flat_map(|history| &history.answered).flat_map(|answered| &answered.made.holds);
        let moved = self.keys.values().flat_map(|history| &history.moves).flat_map(|own| &own.change.holds);
        let assigned = self.keys.values().flat_map(|history| &history.attested);
        let attested = self.attestations.0.values().flatten().chain(assigned).flat_map(|own| &own.holds);
        for held in booked.chain(moved).chain(attested).chain(self.unplaced.values().flat_map(|(_, holds)| holds)) {
            let units = all.entry(held.pool).or_default();
            held.units.runs().iter().for_each(|&run| units.insert(run));
        }
    }

    /// The proven bookings that the kept blocks lack.
    fn lost_bookings(&self) -> impl Iterator<Item = &Answered> {
        let answers =
            self.keys.values().filter(|own| own.has_expired || !own.may_be_kept).flat_map(|own| &own.answered);
        answers.filter(|answered| answered.is_booking())
    }

    pub fn has_lost_booking(&self) -> bool {
        self.lost_bookings().next().is_some()
    }

    /// Whether an earlier recovery has lost one of those, or a change of a kept one.
    pub fn has_late_booking(&self) -> bool {
        self.has_late_change || (self.follows_cut && self.lost_bookings().any(|answered| !answered.is_in_sequel))
    }

    /// Gives a booking its attestations.
    pub(super) fn assign_attestations(&mut self, account: &str, booking: &Key) {
        for attested in self.attestations.take(account, booking) {
            self.of((account.into(), booking.to_string())).add_attestation(attested);
        }
    }

    /// Has the units of those amendments and attestations stay off sale that no other evidence has placed.
    pub(super) fn give_up_unplaced(&mut self) {
        for Move { change, .. } in self.keys.values().flat_map(|history| &history.moves) {
            self.unplaced.remove(&(change.moment.1.0, change.moment.2.0));
        }
        let rest = std::mem::take(&mut self.unplaced).into_values();
        self.displaced.extend(rest.map(|(key, holds)| ((OPERATOR.into(), key), holds)));
        for Attested { author, key, holds, .. } in std::mem::take(&mut self.attestations.0).into_values().flatten() {
            let asker = if let Author::Account(account) = author { account } else { OPERATOR.into() };
            self.displaced.extend((!holds.is_empty()).then_some(((asker, key), holds)));
        }
    }

    /// Of two answers the later counts, and of two proofs of one answer the fuller.
    fn add_answer(&mut self, named: Named, new: Answered) {
        let rank = |Answered { moment, made, .. }: &Answered| (moment.0, made.fullness());
        let own = &mut self.keys.entry(named.clone()).or_default().answered;
        let (mut best, other) = match own.take() {
            Some(old) if rank(&old) >= rank(&new) => (old, Some(new)),
            old => (new, old),
        };
        let twin = other.as_ref().filter(|other| other.moment.0 == best.moment.0);
        best.made.legs.are_revoked_singly |= twin.is_some_and(|twin| twin.made.legs.are_revoked_singly);
        if let Some(twin) = twin.filter(|_| best.made.labels.is_empty()) {
            best.made.labels = twin.made.labels.clone();
        }
        best.is_in_sequel |= twin.is_some_and(|twin| twin.is_in_sequel && twin.moment == best.moment);
        best.legs |= twin.map_or(0, |twin| twin.legs);
        let earlier = other.filter(|other| other.moment.0 != best.moment.0 && !other.made.holds.is_empty());
        self.displaced.extend(earlier.map(|earlier| (named, earlier.made.holds)));
        *own = Some(best);
    }

    /// `block_ms` is the time of the block that has the leaf.
    pub(super) fn read_leaf(&mut self, leaf: Leaf, block_ms: u64) {
        if leaf.is_put_off() || leaf.verdict.reason == Some(Reason::KeyReused) {
            return;
        }
        let Leaf { author, key, operation, height, index, verdict, holds, notes, .. } = leaf;
        let (operation, remarks) = (abridged(&operation), notes.map(|notes| notes.remarks).unwrap_or_default());
        let time_ms = notes.map(|notes| notes.time_ms.0).filter(|&time_ms| time_ms > 0).unwrap_or(block_ms);
        let (moment, legs) = ((time_ms, height.0, index.0), legs_of(holds.iter()));
        let (all_holds, holds) =
            (&holds, Vec::from_iter(holds.iter().filter(|held| held.ledger == self.ledger).cloned()));
        if notes.is_some_and(|notes| notes.op == OpKind::Attest) {
            let only_of = author.operator().filter(|_| self.is_shared);
            let attested = Attested { author, key: key.to_string(), moment, verdict, remarks, holds, legs, only_of };
            return self.attestations.0.entry(operation).or_default().push(attested);
        }
        let account = match (author, self.operations.get(&operation)) {
            (Author::Account(account), _) => account,
            (Author::Operator(ledger), Some(Body::RevokeBooking(order))) if verdict.reason.is_none() => {
                let change = Change::Ordered(Revocation { ledger, reason: order.reason.clone() });
                return self.of((order.account.clone(), order.booking.to_string())).changes.push((time_ms, change));
            }
            (Author::Operator(ledger), Some(Body::Amend(amend))) if verdict.reason.is_none() => {
                let Some(key) = &amend.bundle.replaces else { return };
                let (named, leg, waives) = ((amend.account.clone(), key.to_string()), amend.leg(), amend.waives);
                let (mark, reason, moment) = (amend.mark.clone(), amend.reason.clone(), (Var(time_ms), height, index));
                let change = Amended { ledger, leg, moment, holds, waives, mark, reason };
                let (is_own, history) = (ledger == self.ledger, self.of(named));
                history.changes.push((time_ms, Change::Amended(ledger)));
                return history.moves.extend(is_own.then_some(Move { change, is_lost: true }));
            }
            (Author::Operator(ledger), None) if notes.is_some_and(|notes| notes.op == OpKind::Amend) => {
                let has_units = ledger == self.ledger && !holds.is_empty();
                return self.unplaced.extend(has_units.then(|| ((height.0, index.0), (key.to_string(), holds))));
            }
            _ => return,
        };
        let is_booking = match notes.map(|notes| notes.op) {
            Some(OpKind::Book) => true,
            Some(OpKind::Cancel | OpKind::Confirm | OpKind::Extend | OpKind::Intent | OpKind::Finish) => false,
            None if !holds.is_empty() || verdict.effect.is_some() => verdict.effect.is_none(),
            _ => return,
        };
        let (made, is_in_sequel) = (Made::from_leaf(operation, verdict, holds, remarks), self.reads_sequel);
        let kind = if is_booking { kind_of_booking(&made) } else { Kind::Amendment };
        self.of((account.clone(), key.to_string())).note_legs(all_holds);
        self.add_answer((account, key.to_string()), Answered { moment, kind, made, legs, is_in_sequel });
    }

    /// Reads one of an account's records, in their order. It fails if `pool` doesn't know one of a booking's pools.
    /// `block_ms` is the time of the block or the snapshot that has it.
    pub(super) fn read_record(
        &mut self,
        (account, sight): (&str, Sight),
        (record, block_ms): (&[u8], u64),
        pool: impl Fn(u64) -> Option<PoolDigest>,
        context: &mut Context,
    ) -> Option<()> {
        let record = if sight == Sight::Account { record.into() } else { legs::join(record, std::iter::empty())? };
        let mut rest = &record[..];
        let head = Head::deserialize(&mut rest).ok()?;
        let named = (account.to_string(), head.name.key.to_string());
        if !matches!(head.role, Role::Status(BookingState::Replaced, _)) {
            for (old, time_ms) in context.replaced.drain(..).filter(|(old, _)| *old != named) {
                let end = End { state: BookingState::Replaced, revocation: None, replaced_by: Some(named.1.clone()) };
                self.of(old).changes.push((time_ms, Change::Ended(end)));
            }
        }
        match head.role {
            Role::Booking | Role::Amendment(_) => {
                let Answer { operation, index, verdict, holds, time_ms, trailer, .. } = *Answer::read(rest).ok()?;
                // An attestation has changed nothing, and a story has no place for its holds.
                if head.role != Role::Booking && !holds.is_empty() && verdict.effect != Some(Effect::Changed) {
                    return Some(());
                }
                // A ledger isn't told the reason for a refusal.
                if sight != Sight::Account && verdict.reason.is_some() {
                    return Some(());
                }
                let name = |&Held { leg, ledger, pool: number, ref units }: &Held<Var>| {
                    Some(Held { leg, ledger, pool: pool(number.0)?, units: units.clone() })
                };
                self.of(named.clone()).note_legs(&holds);
                let (moment, legs) = ((time_ms.0, head.height.0, index.0), legs_of(holds.iter()));
                let holds = holds.iter().filter(|held| held.ledger == self.ledger).map(name).collect::<Option<_>>()?;
                let made = Made {
                    operation,
                    verdict,
                    holds,
                    legs: trailer.legs,
                    labels: trailer.labels.iter().filter(|label| label.ledger == self.ledger).cloned().collect(),
                    trailer,
                    is_whole: sight == Sight::Account,
                    refers_to: None,
                };
                let kind = if head.role == Role::Booking { kind_of_booking(&made) } else { Kind::Amendment };
                let answered = Answered { moment, kind, made, legs, is_in_sequel: self.reads_sequel };
                if [Sight::Account, Sight::Ledger(self.ledger)].contains(&sight) {
                    self.of(named.clone()).later.note_record(block_ms);
                    self.add_answer(named, answered);
                } else if answered.is_booking() && self.partners.get(&named).is_none_or(|old| old.moment < moment) {
                    self.partners.insert(named, answered);
                }
            }
            Role::Status(state, _) => {
                let time_ms = Var::deserialize(&mut rest).ok()?.0;
                let end = End { state, revocation: borsh::from_slice(rest).ok(), replaced_by: None };
                let change = if state == BookingState::Booked { Change::Confirmed } else { Change::Ended(end) };
                context.replaced.extend((state == BookingState::Replaced).then(|| (named.clone(), time_ms)));
                let history = self.of(named);
                history.later.note_record(if state == BookingState::Booked { time_ms } else { 0 });
                history.changes.push((time_ms, change));
            }
            Role::Legs(_, legs) => {
                let time_ms = Var::deserialize(&mut rest).ok()?.0;
                self.of(named).changes.push((time_ms, Change::Released(legs, borsh::from_slice(rest).ok())))
            }
            Role::Extended(..) => {
                let time_ms = Var::deserialize(&mut rest).ok()?.0;
                self.of(named).changes.push((time_ms, Change::Extended(head.hold_until.0)))
            }
            Role::Amended(_) => {
                let Some(change) = Amended::read(&record) else { return Some(()) };
                let shown =
                    if change.reason == UNSEEN_AMENDMENT { Change::Confirmed } else { Change::Amended(change.ledger) };
                self.of(named.clone()).changes.push((change.moment.0.0, shown));
                if change.ledger == self.ledger {
                    let change = change.with_pools(|number| pool(number.0))?;
                    self.of(named).moves.extend((!change.holds.is_empty()).then_some(Move { change, is_lost: true }));
                }
            }
            Role::Link(link) => match context.linked.take() {
                Some((first, original)) if first == link => self.of(named).refers_to = Some(original),
                _ => context.linked = Some((link, named.1)),
            },
            Role::Preempted => {
                let (is_in_sequel, history) = (self.reads_sequel, self.of(named));
                history.is_preempted = true;
                history.is_preempted_in_sequel |= is_in_sequel;
            }
            // Its digest can't be guessed, and the finish's can.
            Role::Intent(_) => {
                let key = Intent::read(0, &record)?.intention.key.to_string();
                self.of((account.into(), key)).refers_to = Some(named.1)
            }
            Role::Business | Role::Release(_) | Role::Finish(..) => {}
        }
        Some(())
    }
}
