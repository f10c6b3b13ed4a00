//! Pruning the bookings and keys of retired pools, in daily passes over the old records, a few of them in a block.

use chimera_ops::codec::Var;
use chimera_ops::wire::Key;
use chimera_ops::{BookingState, Reason};
use chimera_types::PartitionId;

use crate::joint::Market;
use crate::policy::retention::{Old, OwedSnapshots, PREEMPTION_MS, Pace, STEP_GAP_MS, Turn, is_long_retired, is_old};
use crate::pools::Pools;
use crate::records::format::{Answer, Head, Name, Ordinal, Role, first_state};
use crate::records::live::Live;
use crate::state::book::Book;
use crate::state::side::Side;

impl Market<'_> {
    /// Takes the steps of pruning that are due. Returns whether any record went.
    pub fn prune(&mut self, pace: Pace) -> bool {
        let (rules, now) = (self.book.summary.rules, self.book.summary.time_ms);
        let has_retired = self.sides.iter().any(|side| side.state.has_retired());
        let turn = Turn { rules, height: self.height, now, pace, has_retired };
        let swept = self.sides.iter_mut().fold(false, |any, side| side.state.sweep(turn) | any) | self.sweep(turn);
        if rules.prunes_pools() && (self.prune_pools(pace) | swept) {
            self.book.summary.v2.owed = OwedSnapshots::after_pruning(now);
        }
        swept
    }

    /// Takes one step of each side's look over its pages, where one is due. Returns whether any were pruned.
    fn prune_pools(&mut self, pace: Pace) -> bool {
        let (now_ms, bookings) = (self.book.summary.time_ms, self.book.summary.v2.pass.findings());
        let (can_be_voided, mut pruned) = (self.sides.len() > 1, false);
        for side in self.sides.iter_mut().map(|side| &mut side.state) {
            if side.clearing_due_ms(bookings).is_some_and(|due_ms| due_ms <= now_ms) {
                side.summary.v2.clearing.after_ms = now_ms + STEP_GAP_MS;
                // A merge would bring back the bookings that an unsettled block has pruned, but not the pools.
                let is_settled = !can_be_voided || bookings.height <= side.summary.settled;
                pruned |= is_settled && side.clear(bookings, pace);
            }
        }
        pruned
    }
}

/// Whether all the pools that an answer names have long been retired. One that didn't exist may be on sale by now.
fn is_past<'a>(answer: &Answer, pools: impl Fn(u8) -> &'a Pools, now: u64) -> bool {
    let mut named = answer.holds.iter().map(|held| (held.ledger, held.pool)).chain(answer.others.iter().copied());
    named.all(|(ledger, pool)| is_long_retired(pools(ledger), pool, now))
}

/// A revocation alone acts on retired and pruned pools. It is the one operation that lists its own partition as a destination.
fn is_revocation(answer: &Answer, own: PartitionId) -> bool {
    answer.verdict.sent().iter().any(|sent| sent.to == own)
}

impl Side {
    /// Takes one step of a pass over the operator's keys, and returns whether any went.
    pub fn sweep(&mut self, turn: Turn) -> bool {
        let turn = Turn { has_retired: self.has_retired(), ..turn };
        let (summary, pools, now) = (&mut self.summary, &self.pools, turn.now);
        let Some(old) = summary.sweep.step(&mut summary.v2.pass, &mut self.keys, turn) else { return false };
        let goes = |&ordinal: &Ordinal| {
            let Some(answer) = self.keys.answer(ordinal) else { return false };
            // Anybody can send an old batch again, so a change of accounts, keys or validators must never be forgotten.
            let goes = !answer.others.is_empty()
                && is_past(&answer, |_| pools, now)
                && !(turn.rules.keeps_keys_of_revocations() && is_revocation(&answer, self.partition));
            (!goes).then(|| summary.v2.pass.keep(&answer.holds, |_| pools, now));
            goes
        };
        let gone: Vec<_> = old.ordinals.clone().filter(goes).collect();
        summary.sweep.prune(&mut self.keys, &gone, &mut summary.v2.pruned)
    }
}

impl Market<'_> {
    /// Takes one step of a pass over the accounts' records, and returns whether any went.
    pub fn sweep(&mut self, turn: Turn) -> bool {
        let Book { summary, records, .. } = &mut *self.book;
        let Some(old) = summary.sweep.step(&mut summary.v2.pass, records, turn) else { return false };
        let (mut pass, mut gone) = (std::mem::take(&mut summary.v2.pass), Vec::new());
        for ordinal in old.ordinals.clone() {
            let Some(head) = self.book.records.head(ordinal) else { continue };
            let answer = self.book.records.answer(ordinal);
            if self.stays(&old, (ordinal, &head), answer.as_deref(), &gone) {
                let amended =
                    matches!(head.role, Role::Amended(_)).then(|| self.book.records.amended(ordinal)).flatten();
                let holds = answer.iter().map(|own| &own.holds[..]).chain(amended.iter().map(|own| &own.holds[..]));
                holds.for_each(|holds| pass.keep(holds, |ledger| self.pools(ledger), turn.now));
                continue;
            }
            if answer.is_some_and(|answer| answer.time_ms.0 > 0) {
                let bytes = self.book.records.raw(ordinal).len();
                self.book.summary.usage_mut(head.name.account).remove(bytes);
            }
            gone.push(ordinal);
        }
        let Book { summary, records, .. } = &mut *self.book;
        summary.v2.pass = pass;
        if turn.rules.dates_batches() && !gone.is_empty() {
            summary.v3.pruned_at_ms = turn.now;
        }
        summary.sweep.prune(records, &gone, &mut summary.v2.pruned)
    }

    /// `gone` has the earlier records of this step that go.
    fn stays(
        &mut self,
        old: &Old,
        (ordinal, head): (Ordinal, &Head),
        answer: Option<&Answer>,
        gone: &[Ordinal],
    ) -> bool {
        let (records, now) = (&self.book.records, self.book.summary.time_ms);
        let remains = |booking: Var| gone.binary_search(&booking.0).is_err() && records.head(booking.0).is_some();
        let may_arrive = now < old.filled_ms.saturating_add(PREEMPTION_MS);
        match head.role {
            Role::Booking => !answer.is_some_and(|answer| self.write_off(ordinal, head, answer)),
            Role::Amendment(Some(booking)) | Role::Status(_, booking) | Role::Legs(booking, _) => remains(booking),
            Role::Amended(booking) | Role::Extended(booking, _) => remains(booking),
            Role::Intent(booking) | Role::Finish(_, booking, _) => remains(booking),
            Role::Link(link) => remains(link.original) && remains(link.replacement),
            // It stays for as long as the booking that it came before. One of 0.1.0 doesn't say which that was.
            Role::Amendment(None) if self.book.summary.rules.records_pruning() => {
                let name = |key: Box<Key>| Name { account: head.name.account, key: *key };
                let awaited = answer.and_then(|answer| answer.trailer.awaited.clone()).map(name);
                may_arrive || awaited.is_none_or(|name| records.find(&name, Ordinal::MAX).booking(records).is_some())
            }
            // That booking may yet be made, and a repeat would then act on it.
            Role::Business if self.book.summary.rules.keeps_keys_of_unknown_bookings() => {
                may_arrive && answer.is_some_and(|answer| answer.verdict.reason == Some(Reason::UnknownBooking))
            }
            Role::Amendment(None) | Role::Business | Role::Release(_) => false,
            // Once the booking has arrived, its own record has the refusal.
            Role::Preempted => may_arrive && records.find(&head.name, Ordinal::MAX).booking(records).is_none(),
        }
    }

    /// Says whether a booking can go, and if so stops counting its units against its account.
    fn write_off(&mut self, ordinal: Ordinal, head: &Head, answer: &Answer) -> bool {
        let (records, now) = (&self.book.records, self.book.summary.time_ms);
        if !is_past(answer, |ledger| self.pools(ledger), now) {
            return false;
        }
        // Most bookings have no later record, and looking for one would be most of a step's work.
        if !records.may_have_several(records.probe(head.name.account, &head.name.key))
            && first_state(answer) == BookingState::Booked
        {
            self.count(head.name.account, &self.counted(ordinal, &answer.holds), u64::saturating_sub);
            return true;
        }
        // A feed can show a booking's later states only for as long as it has the booking.
        let found = records.find(&head.name, Ordinal::MAX);
        let newest = found.newest.filter(|_| self.book.summary.rules.records_pruning());
        let mut amended = found.amendments(records, ordinal).flat_map(|(_, amended)| amended.holds);
        if newest.is_some_and(|newest| !records.filled_ms(newest).is_some_and(|time_ms| is_old(time_ms, now)))
            || !amended.all(|held| is_long_retired(self.pools(held.ledger), held.pool, now))
        {
            return false;
        }
        drop(amended);
        match Live::find(records, head.name.clone(), Ordinal::MAX) {
            Ok(live) if live.hold_until.0 > 0 || self.partner(&live).is_some() => return false,
            Ok(live) => self.uncount(&live, None),
            Err(_) => {}
        }
        let Book { summary, records, .. } = &mut *self.book;
        newest.into_iter().for_each(|newest| summary.v2.pruned.reach(records, newest));
        true
    }
}
