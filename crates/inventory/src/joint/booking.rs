//! Running a joint batch, and making its bookings.

use std::borrow::Cow;

use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Bundle, Command, Key, PoolRef};
use chimera_ops::{Author, BookingState, CancelLegsBody, Held, Reason, Verdict};

use crate::joint::attempts::Replaced;
use crate::joint::headroom::Headrooms;
use crate::joint::options::{Shelves, named, offers};
use crate::joint::{Market, Permissions, Refusal};
use crate::policy::usage::Room;
use crate::pools::change::{Change, UNKNOWN_POOL};
use crate::pools::numbers::{for_each_option, number_of};
use crate::records::format::{Answer, Name, Ordinal, Role};
use crate::records::live::{Live, only_in, why_not_live};
use crate::records::receipts::{Leaves, Subject, abridged, repeated};
use crate::records::scratch::Scratch;
use crate::state::book::Book;
use crate::state::events::Event;
use crate::storage::Probe;

impl Market<'_> {
    /// Executes a batch whose pool numbers exist.
    pub fn run(
        &mut self,
        permissions: &Permissions,
        commands: &mut chimera_ops::Commands,
        scratch: &mut Scratch,
        leaves: &mut Leaves,
    ) {
        self.prepare(permissions.account, commands, scratch);
        let Scratch { numbers, probes, operations, meter, .. } = scratch;
        let (mut numbers, mut answer, rules) = (&numbers[..], Answer::default(), self.book.summary.rules);
        let (mut work, is_restoring) = (self.work(), self.is_restoring());
        let is_stale = self.sides.iter().any(|side| side.state.summary.is_stale());
        for ((command, &probe), &operation) in commands.iter().zip(&*probes).zip(&*operations) {
            let Command { key, body } = command;
            let pools = body.bundle().map_or(0, |bundle| bundle.pools.len());
            let own = numbers.split_off(..pools).unwrap_or_default();
            let subject = Subject { author: permissions.author, key, operation, kind: body.kind() };
            let answered = match rules.meters_work() && meter.puts_off() {
                true => Err(Reason::Busy),
                false if is_restoring => Err(Reason::Busy),
                false if is_stale && depends_on_policies(body) => Err(Reason::Busy),
                false if self.has_lapsed_holds() && self.touches_lapsed_hold(permissions.account, body, own) => {
                    Err(Reason::Busy)
                }
                false if self.book.summary.is_out_of_date(commands.date_ms) => Err(Reason::Busy),
                false if self.predates_booking(permissions.account, body, commands.date_ms) => Err(Reason::Busy),
                false => self.answer(permissions, (&subject, body, own, probe), leaves.next_index(), &mut answer),
            };
            match answered {
                Ok(height) => leaves.push(&subject, height, &answer, |ledger, pool| self.pools(ledger).digest(pool)),
                Err(reason) => leaves.put_off(&subject, self.height, reason),
            }
            let before = std::mem::replace(&mut work, self.work());
            meter.count(work - before);
        }
        if rules.meters_work() {
            let Book { summary, records, .. } = &mut *self.book;
            let held = summary.units_held.chunks(self.ledgers.len()).nth(permissions.account.0 as usize);
            let held = match permissions.author {
                Author::Account(_) => held.into_iter().flatten().sum(),
                Author::Operator(_) => summary.units_held.iter().sum(),
            };
            summary.usage_mut(permissions.account).note_units(held);
            records.close_large_chunk(summary.time_ms);
        }
    }

    /// See [`crate::executor::work`].
    #[inline]
    fn work(&self) -> u64 {
        self.book.records.work() + self.sides.iter().map(|side| side.state.pools.work).sum::<u64>()
    }

    /// Whether an amendment is dated before the booking that it names was made. It may then be a repeat whose key has been
    /// pruned since, and meant for an earlier booking. Its gateway signs it anew if a client still waits.
    #[inline]
    fn predates_booking(&self, account: Var, body: &Body, date_ms: Option<u64>) -> bool {
        let Book { summary, records, .. } = &*self.book;
        if matches!(body, Body::Book(_)) || summary.v2.pruned.end == 0 {
            return false;
        }
        let Some(((key, date_ms), account)) = body.booking().zip(date_ms).zip(self.holder(account, body)) else {
            return false;
        };
        let found = records.find(&Name { account, key: key.clone() }, Ordinal::MAX);
        found.booking(records).is_some_and(|(_, _, booking, _)| booking.time_ms.0 > date_ms)
    }

    /// Fills `answer`, and returns the height at which the key was first ordered, or why the command is put off.
    #[inline]
    fn answer(
        &mut self,
        permissions: &Permissions,
        (subject, body, numbers, probe): (&Subject, &Body, &[u32], Probe),
        index: Var,
        answer: &mut Answer,
    ) -> Result<Var, Reason> {
        let name = Name { account: permissions.account, key: subject.key.clone() };
        let mut preempted = false;
        if !self.book.records.is_surely_new(probe) {
            let found = self.book.records.find_at(probe, &name, Ordinal::MAX);
            if let Some((height, first)) = repeated(&self.book.records, &found, &subject.operation) {
                let may_be_restored =
                    first.verdict.reason == Some(Reason::KeyReused) && self.book.summary.rules.restores_bookings();
                *answer =
                    may_be_restored.then(|| self.restored_answer(&found, body, numbers)).flatten().unwrap_or(first);
                return Ok(height);
            }
            preempted = found.preempted;
        }
        let (rules, suspended) = (self.book.summary.rules, permissions.barred == Some(Reason::AccountSuspended));
        // A booking or an intent is refused below.
        if permissions.is_parting
            && !matches!(body, Body::Book(_) | Body::Intent(_) | Body::GiveUp(_) | Body::Finish(_))
        {
            return Err(Reason::AccountSuspended);
        }
        if rules.meters_work() && !self.has_room(permissions, suspended, (subject.key, body)) {
            return Err(Reason::AccountFull);
        }
        (answer.operation, answer.index) = (abridged(&subject.operation), index);
        (answer.verdict, answer.time_ms, answer.trailer) = Default::default();
        answer.holds.clear();
        answer.others.clear();
        let (role, original) = match body {
            Body::Book(bundle) => (Role::Booking, self.book(permissions, bundle, numbers, preempted, answer)),
            Body::Amend(amend) if let Some(ledger) = permissions.author.operator() => {
                (self.amend_leg(ledger, (amend, numbers), answer)?, None)
            }
            Body::GiveUp(_) => {
                answer.verdict = Verdict::refused(Reason::GivenUp);
                // Nothing says which pools the booking names, so its key stays for ever.
                answer.others.push((self.ledgers[0], Var(UNKNOWN_POOL.into())));
                (Role::Booking, None)
            }
            Body::Intent(intent) => (self.intend(permissions, (subject.key, intent), answer), None),
            Body::Finish(finish) => (self.finish(permissions.account, (subject.key, finish), answer), None),
            Body::Extend(extend) => (self.extend(permissions, extend, &mut answer.verdict), None),
            Body::Statement(statement) => (self.draw_statement(permissions, statement, answer), None),
            Body::Attest(_) => (self.attest(permissions, body, answer), None),
            other => (self.amend(permissions, other, &mut answer.verdict), None),
        };
        if let Some(reason) =
            answer.verdict.reason.filter(|_| self.is_put_off(permissions, body, numbers, &answer.verdict))
        {
            return Err(reason);
        }
        if rules.dates_outcomes() {
            answer.date(self.book.summary.time_ms, self.book.summary.v2.pruned);
            if let Body::Book(Bundle { terms: Some(terms), .. }) = body {
                answer.trailer.remarks.terms = Some(**terms);
            }
            answer.trailer.awaited = body.booking().filter(|_| role == Role::Amendment(None)).cloned().map(Box::new);
        }
        if matches!(body, Body::Book(Bundle { until_ms: Some(_), .. })) && !permissions.is_parting {
            self.book.summary.trip_changes.note_decision(permissions.account, self.book.summary.time_ms);
        }
        answer.is_told_refusal =
            role == Role::Booking && answer.verdict.reason.is_some() && rules.tells_ledgers_of_refusals();
        let size = self.record(&name, Event::Answered(probe, role, answer));
        if rules.meters_work() {
            self.book.summary.usage_mut(permissions.account).add(size, suspended);
        }
        if let Some(original) = original {
            self.link(*original, Name { account: permissions.account, key: subject.key.clone() });
        }
        Ok(Var(self.height))
    }

    /// Whether a command that can't be carried out is to be sent again, in place of being refused.
    fn is_put_off(&self, permissions: &Permissions, body: &Body, numbers: &[u32], verdict: &Verdict) -> bool {
        match body {
            Body::Book(bundle) if verdict.reason.is_some_and(Reason::can_be_pulled_for) => {
                self.awaits_pull(permissions, bundle, numbers, verdict)
            }
            _ => verdict.reason == Some(Reason::Busy),
        }
    }

    /// For a refusal that a pull could avert: whether its gateway has yet to show that none can.
    pub fn awaits_pull(&self, permissions: &Permissions, bundle: &Bundle, numbers: &[u32], verdict: &Verdict) -> bool {
        let may_pull = self.may_pull(permissions, bundle, numbers);
        if !self.book.summary.rules.proves_refusals() {
            return may_pull == Some(true);
        }
        match verdict.reason {
            Some(Reason::MaxPerAccount) => verdict.leg.is_none(),
            Some(Reason::SoldOut) if verdict.leg.is_none() => true,
            // No pull helps with a pool that is withheld, and that refusal names no leg. A gateway that gives no advice may
            // not have heard yet that the pool is shared.
            _ => verdict.leg.is_some() && may_pull.unwrap_or_else(|| self.may_name_shared_pool(bundle, numbers)),
        }
    }

    #[inline]
    fn has_room(&mut self, permissions: &Permissions, suspended: bool, (key, body): (&Key, &Body)) -> bool {
        match (self.book.summary.usage_mut(permissions.account).room(permissions.basic_room, suspended), body) {
            (Room::Anything, _) | (Room::Amendments, Body::Cancel(_) | Body::CancelLegs(..) | Body::Confirm(_)) => true,
            (Room::Amendments, Body::Book(bundle)) => bundle.gives_up,
            (Room::Amendments, Body::GiveUp(_) | Body::Finish(_)) => true,
            (_, Body::Finish(finish)) => self.intent_to_finish(permissions.account, (key, finish)).is_some(),
            (_, Body::Cancel(key)) => self.live(permissions.account, key).is_ok(),
            (_, Body::CancelLegs(CancelLegsBody { booking: key, legs }))
                if self.book.summary.rules.full_accounts_release_legs() =>
            {
                self.live(permissions.account, key).is_ok_and(|booking| self.would_release(&booking, *legs))
            }
            _ => false,
        }
    }

    /// At the start of a joint block: forgets what accounts have stored during suspensions that are over.
    pub fn end_suspensions(&mut self) {
        let summary = &mut self.book.summary;
        if !summary.rules.suspensions_start_afresh() || summary.v2.usage.iter().all(|own| own.bytes_suspended == 0) {
            return;
        }
        for (name, &number) in summary.accounts.iter() {
            let mut standings = self.sides.iter().filter_map(|side| side.state.summary.authority.accounts.get(name));
            if let Some(usage) = summary.v2.usage.get_mut(number as usize).filter(|own| own.bytes_suspended > 0)
                && !standings.any(|account| account.suspended)
            {
                usage.bytes_suspended = 0;
            }
        }
    }

    #[inline]
    pub fn names_withheld_pool(&self, bundle: &Bundle, numbers: &[u32]) -> bool {
        self.sides.iter().map(|side| &side.state).filter(|side| !side.summary.v2.withheld.is_empty()).any(|side| {
            let own = offers(bundle, numbers).filter(|offer| offer.choice.ledger == side.ledger);
            own.flat_map(|offer| offer.numbers).any(|pool| side.summary.v2.withheld.contains(pool))
        })
    }

    /// Returns the booking that stands until this one is confirmed, if there is one.
    fn book(
        &mut self,
        permissions: &Permissions,
        bundle: &Bundle,
        numbers: &[u32],
        preempted: bool,
        answer: &mut Answer,
    ) -> Option<Box<Live>> {
        let barred = if preempted { Some(Reason::Cancelled) } else { permissions.barred };
        let result = match barred {
            _ if bundle.gives_up => Err((Reason::GivenUp, None)),
            _ if bundle.until_ms.is_some_and(|until_ms| until_ms.get() <= self.book.summary.time_ms) => {
                Err((Reason::ChangeExpired, None))
            }
            None if self.names_withheld_pool(bundle, numbers) => Err((Reason::UnitUnavailable, None)),
            Some(reason) => Err((reason, None)),
            None => self.replace_and_take(permissions, bundle, numbers, answer),
        };
        if let Err((reason, leg)) = result {
            let reason = if self.may_be_for_overdue_holds(reason) { Reason::Busy } else { reason };
            answer.verdict = Verdict { leg, ..Verdict::refused(reason) };
            answer.trailer.cancel_until.clear();
            answer.trailer.labels.clear();
            answer.holds.clear();
            answer.others.clear();
            answer.others.extend(offers(bundle, numbers).flat_map(|offer| named(offer.choice.ledger, offer.numbers)));
            self.name_kept_pools(permissions.account, bundle, answer);
        } else if bundle.hold_ms.0 > 0 {
            let Book { summary, .. } = &*self.book;
            let original = result.iter().flatten().filter(|_| summary.rules.shortens_held_replacements());
            let asked_ms = summary.time_ms.saturating_add(bundle.hold_ms.0);
            answer.verdict.expires_ms =
                original.filter_map(|old| old.releasable_until_ms(u8::MAX)).chain([asked_ms]).min();
            debug_assert!(answer.verdict.expires_ms > Some(summary.time_ms), "a hold is made before its deadline");
        }
        answer.trailer.legs.are_revoked_singly = bundle.revokes_by_leg && result.is_ok();
        result.ok().flatten()
    }

    /// Holds that fall due together take several blocks to expire. Until then, units may only seem to be lacking.
    pub fn may_be_for_overdue_holds(&self, reason: Reason) -> bool {
        matches!(reason, Reason::SoldOut | Reason::UnitUnavailable | Reason::AccountLimit | Reason::MaxPerAccount)
            && self.book.summary.rules.refusals_await_expiries()
            && (self.book.has_overdue_holds() || self.has_lapsed_holds())
    }

    fn replace_and_take(
        &mut self,
        permissions: &Permissions,
        bundle: &Bundle,
        numbers: &[u32],
        answer: &mut Answer,
    ) -> Result<Option<Box<Live>>, Refusal> {
        let Some(key) = &bundle.replaces else {
            return self.take_instead([&[]; 3], permissions, bundle, numbers, answer).map(|()| None);
        };
        let mut old = self.live(permissions.account, key).map_err(|(state, _)| (why_not_live(state), None))?;
        let kept = self.split_off_kept(&mut old, (bundle, numbers))?;
        let (guessed, mut bundle) = (bundle, Cow::Borrowed(bundle));
        (bundle.added != 0).then(|| kept.fit(bundle.to_mut()));
        let bundle = &*bundle;
        self.check_release(&old, u8::MAX)?;
        let stands = bundle.hold_ms.0 > 0 && self.book.summary.rules.holds_replacements();
        let partner = self.partner(&old).map(|partner| kept.hide_from(partner));
        for booking in partner.iter().chain([&old]) {
            self.await_orders(permissions.author, booking).map_err(|reason| (reason, None))?;
        }
        if let Some(reason) = old.why_not_replaceable(partner.as_ref(), stands) {
            return Err((reason, None));
        }
        let taken = match &partner {
            Some(replacement) => {
                let both = only_in([old.holds(), replacement.holds()], []);
                let added = only_in([replacement.holds()], [old.holds()]);
                let counted =
                    [self.counted(old.ordinal, old.holds()), self.counted(replacement.ordinal, &added)].concat();
                self.take_instead([&both, &counted, &[]], permissions, bundle, numbers, answer)
            }
            None if stands => self.take_beside(&old, permissions, bundle, numbers, answer),
            None => {
                let counted = self.counted(old.ordinal, old.holds());
                self.take_instead([old.holds(), &counted, &[]], permissions, bundle, numbers, answer)
            }
        };
        taken.map_err(|(reason, leg)| match leg {
            // Its gateway has looked for other units than those that it lacks, so it is put off.
            _ if reason.can_be_pulled_for() && bundle.advice.is_some() && bundle.choices != guessed.choices => {
                (Reason::SoldOut, None)
            }
            leg => (reason, leg.map(|leg| bundle.leg_number(leg))),
        })?;
        self.carry_over(&old, kept, bundle, answer);
        if stands {
            return Ok(Some(Box::new(old)));
        }
        partner.iter().chain([&old]).for_each(|booking| self.set_state(booking, BookingState::Replaced, None));
        Ok(None)
    }

    /// Gives back the `released` units and takes the bundle's, or does neither. Some of them `counted` against a cap,
    /// and some were those of the `amended` leg.
    pub fn take_instead(
        &mut self,
        [released, counted, amended]: [&[Held<Var>]; 3],
        permissions: &Permissions,
        bundle: &Bundle,
        numbers: &[u32],
        answer: &mut Answer,
    ) -> Result<(), Refusal> {
        self.take_within_caps(
            permissions,
            (bundle, numbers),
            Replaced { holds: released, counted, stands: false },
            answer,
            |market, headrooms, answer| {
                let before = market.journals();
                market.free(released);
                let taken = market
                    .take_allowed(bundle, numbers, (headrooms, amended), answer)
                    .map_err(|(reason, leg)| (reason, Some(leg)));
                let first = taken.and_then(|()| market.keep_order((bundle, numbers), headrooms, &answer.holds));
                let allowed = first.and_then(|()| market.check_limits(permissions, counted, &answer.holds));
                let drawn = allowed.and_then(|()| market.draw_on_quotas(permissions, bundle, released, &answer.holds));
                drawn.inspect_err(|_| market.undo_to(before))
            },
        )?;
        self.end_claims(bundle, &answer.holds);
        self.count(permissions.account, &answer.holds, u64::saturating_add);
        self.count(permissions.account, counted, u64::saturating_sub);
        Ok(())
    }

    /// Chooses the units that the bundle would get in place of `old`, and takes only those that `old` lacks.
    fn take_beside(
        &mut self,
        old: &Live,
        permissions: &Permissions,
        bundle: &Bundle,
        numbers: &[u32],
        answer: &mut Answer,
    ) -> Result<(), Refusal> {
        let choose = |market: &mut Self, headrooms: &Headrooms<u32>, answer: &mut Answer| {
            let before = market.journals();
            market.free(old.holds());
            let chosen = market.take_allowed(bundle, numbers, (headrooms, &[]), answer);
            market.undo_to(before);
            chosen.map_err(|(reason, leg)| (reason, Some(leg)))?;
            market.keep_order((bundle, numbers), headrooms, &answer.holds)?;
            let added = only_in([&answer.holds[..]], [old.holds()]);
            market.check_limits(permissions, &[], &added)?;
            market.draw_on_quotas(permissions, bundle, &[], &added).map(|()| added)
        };
        let counted = self.counted(old.ordinal, old.holds());
        let replaced = Replaced { holds: old.holds(), counted: &counted, stands: true };
        let added = self.take_within_caps(permissions, (bundle, numbers), replaced, answer, choose)?;
        self.end_claims(bundle, &added);
        added.iter().for_each(|held| self.pools_mut(held.ledger).change(held.pool.0 as u32, Change::Take, &held.units));
        self.count(permissions.account, &added, u64::saturating_add);
        Ok(())
    }

    pub fn free(&mut self, holds: &[Held<Var>]) {
        holds.iter().for_each(|held| self.pools(held.ledger).prefetch(held.pool.0 as u32));
        holds.iter().for_each(|held| self.pools_mut(held.ledger).change(held.pool.0 as u32, Change::Free, &held.units));
    }
}

impl Market<'_> {
    /// Fills `scratch`, and puts each pool's digest in its command.
    pub fn prepare(&self, account: Var, commands: &mut [Command], scratch: &mut Scratch) {
        let Scratch { numbers, probes, bytes, operations, .. } = scratch;
        numbers.clear();
        for_each_option(commands, |ledger, references| {
            let pools = self.pools(ledger);
            for reference in references {
                let number = number_of(pools, reference);
                if number != UNKNOWN_POOL {
                    pools.prefetch(number);
                }
                numbers.push(number);
            }
        });
        let referred = commands.iter().filter_map(|command| command.body.booking());
        let keys = commands.iter().map(|command| &command.key).chain(referred);
        probes.clear();
        keys.for_each(|key| probes.push(self.book.records.probe(account, key)));
        self.book.records.prefetch(probes);

        for_each_option(commands, |ledger, references| {
            let pools = self.pools(ledger);
            for reference in references {
                if let PoolRef::Number(number) = *reference {
                    *reference = PoolRef::Digest(pools.digest(number));
                }
            }
        });
        self.book.records.prefetch_named(&probes[commands.len()..]);
        Body::digest_each(commands.iter().map(|command| &command.body), bytes, operations);
    }
}

/// The others go by the terms that their booking was given.
fn depends_on_policies(body: &Body) -> bool {
    body.bundle().is_some_and(|bundle| !bundle.gives_up) || matches!(body, Body::Extend(_) | Body::Amend(_))
}
