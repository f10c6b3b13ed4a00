//! Settles which bookings stand, across all of a ledger's partitions, when only some of what happened is proven.
//!
//! No unit was ever sold twice. So if two proven bookings have one unit, the earlier had given it up, though nothing may
//! show how. It then ends whole, and its other units stay off sale. So do those of a hold whose end isn't proven, since
//! it may have been paid for.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{BookingState, Held, Units};
use chimera_types::{LedgerId, PartitionId};

use crate::evidence::attested::Moment;
use crate::evidence::facts::{Answered, AtTip, Change, Facts, History, Kept, Named};
use crate::evidence::later::Later;
use crate::evidence::moves::{Moves, Taking};
use crate::evidence::pages::{Claims, Doubtful, Lists};
use crate::evidence::terms::{KeptLeg, Terms};
use crate::policy::restoring::{End, Fate, Kind, Made, Page, Story, Title};
use crate::policy::revoked::Orders;
use crate::reads::audit::Audit;
use crate::records::format::Revocation;
use crate::records::live::legs_of;

/// What a recovery restores in one partition, for people to read.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restored {
    /// Lost bookings that are booked or held again, and those that had ended.
    pub standing: u64,
    pub ended: u64,
    /// Kept bookings that lost blocks had confirmed, ended or cut short.
    pub changed: u64,
    /// The keys of refusals, cancellations and confirmations.
    pub other_keys: u64,
    /// By account and key: the bookings that end since their units were given up or later blocks have overtaken them, and
    /// the bookings and changes that are left out.
    pub overtaken: Vec<Named>,
    pub displaced: Vec<Named>,
}

#[derive(Default)]
pub struct Restoration {
    pub restored: BTreeMap<PartitionId, Restored>,
    pub pages: BTreeMap<PartitionId, Vec<Page>>,
    pub doubtful: Doubtful,
}

struct Booking {
    partition: PartitionId,
    title: Title,
    moment: Moment,
    hold_until: u64,
    /// As it was made, or as the kept blocks have it, and after its `moves`.
    first_holds: Vec<Held<PoolDigest>>,
    holds: Vec<Held<PoolDigest>>,
    moves: Moves,
    /// If it was lost. Its holds are the first above.
    made: Option<Made<PoolDigest>>,
    fate: Fate,
    confirmed_ms: u64,
    /// When attestations found it standing.
    attested: Vec<Moment>,
    ended_ms: Option<u64>,
    replaces: Option<String>,
    /// As in [`History`].
    is_told_in_full: bool,
    keeps: Vec<KeptLeg>,
    /// Those that the kept blocks give it, unless it was lost.
    terms: Terms,
    /// As in [`History`].
    interventions: Vec<(u64, Revocation)>,
    /// As in [`History`].
    releases: Vec<(u64, u8)>,
    /// The legs that it has in the kept blocks or was made with, on any ledger.
    legs: u8,
    /// It has given up a unit, or may have, and nothing shows how.
    is_overtaken: bool,
    /// It has released only some of its legs, which no open replacement can.
    was_cut: bool,
    /// As in [`History`].
    may_be_kept: bool,
    at_tip: AtTip,
    /// It is permanent, and has asked to lose no more legs than it must.
    is_revoked_by_leg: bool,
    later: Later,
    /// What it got before this time, an earlier recovery has lost.
    late_until_ms: u64,
}

impl Booking {
    fn is_unconfirmed(&self) -> bool {
        self.hold_until > 0 && !self.fate.is_confirmed
    }

    fn unreleased(&self) -> impl Iterator<Item = &Held<PoolDigest>> {
        self.holds.iter().filter(|held| self.fate.released >> held.leg & 1 == 0)
    }

    fn standing(&self) -> impl Iterator<Item = &Held<PoolDigest>> {
        self.unreleased().filter(|_| self.fate.end.is_none())
    }

    fn takings(&self) -> impl Iterator<Item = Taking> + use<> {
        self.moves.takings(self.moment, &self.first_holds, self.title.is_lost).into_iter()
    }

    /// When these legs got their units, and whether that was in a lost block.
    fn origin(&self, legs: u8) -> (Moment, bool) {
        self.moves.last(legs).map_or((self.moment, self.title.is_lost), |last| (last.moment(), last.is_lost))
    }

    /// Whether a cancel has taken only some of its legs, and nothing shows that this was before that time.
    fn was_cut_since(&self, time_ms: u64) -> bool {
        let earlier = self.releases.iter().filter(|(by_ms, _)| *by_ms < time_ms).fold(0, |all, (_, legs)| all | legs);
        let mut cancelled = self.fate.releases().filter(|(_, why)| why.is_none());
        cancelled.any(|(legs, _)| legs & self.legs & !earlier != 0 && self.legs & !legs != 0)
    }

    /// Gives its kept legs what they had in the booking that it replaces, once.
    fn inherit_from(&mut self, old: &Booking) {
        let Some(made) = self.made.as_mut().filter(|_| !self.keeps.is_empty()) else { return };
        let (terms, amended) = (old.made.as_ref().map_or(old.terms.clone(), Terms::of_lost), old.moves.merged());
        self.keeps.drain(..).for_each(|legs| terms.pass_on(&amended, legs, made));
    }

    /// Neither an operator's gateway nor a bare certificate shows which legs a held replacement has kept. It gives nothing up
    /// of those whose units it has, so their deadlines don't bind it.
    fn spare_legs_of(&mut self, old: &Booking) {
        let is_unknown = self.hold_until > 0 && !self.is_told_in_full;
        let Some(made) = self.made.as_mut().filter(|made| is_unknown && !made.is_whole) else { return };
        let own = BTreeSet::from_iter(units_of(self.first_holds.iter()));
        let is_given_up = |held: &&Held<PoolDigest>| held.units.iter().any(|unit| !own.contains(&(held.pool, unit)));
        made.legs.spared |= legs_of(old.holds.iter()) & !legs_of(old.holds.iter().filter(is_given_up));
    }

    /// It had given up a unit by this time.
    fn overtake(&mut self, ledger: LedgerId, time_ms: u64) {
        let has_run_out = self.is_unconfirmed() && self.hold_until <= time_ms;
        let expiry = End { state: BookingState::Expired, revocation: None, replaced_by: None };
        self.is_overtaken |= self.fate.end.is_none();
        self.fate.end.get_or_insert(if has_run_out { expiry } else { End::unseen(ledger) });
    }

    /// It is no open replacement any more. If a merge voids its confirmation, the partner's list disputes that and ends it,
    /// so its units stay in doubt.
    fn close_replacement(&mut self, ledger: LedgerId, time_ms: u64) {
        match self.at_tip.is_confirmed {
            true => (self.fate.is_confirmed, self.is_overtaken) = (true, true),
            false => self.overtake(ledger, time_ms),
        }
    }

    /// It had given up the units of these legs. If a merge voids their release, that is disputed too.
    fn overtake_legs(&mut self, legs: u8, ledger: LedgerId, time_ms: u64) {
        if legs != 0 && (self.is_revoked_by_leg || legs & !self.at_tip.released == 0) {
            self.is_overtaken = true;
            self.fate.release(legs, End::unseen(ledger).revocation.as_ref());
        } else if legs != 0 {
            self.overtake(ledger, time_ms);
        }
    }

    /// Ends what came too late: a replacement of a booking that was used since, and legs whose units were `revoked` since.
    fn give_way(&mut self, ledger: LedgerId, revoked: &BTreeMap<PoolDigest, Orders>) {
        if self.later.gives_way {
            self.replaces = None;
            self.overtake(ledger, 0);
        }
        let is_revoked = |held: &&Held<PoolDigest>| {
            let ((time_ms, ..), is_lost) = self.origin(1 << held.leg);
            (is_lost && time_ms < self.late_until_ms)
                && revoked.get(&held.pool).is_some_and(|orders| orders.follow(time_ms, &held.units))
        };
        self.overtake_legs(legs_of(self.standing().filter(is_revoked)), ledger, 0);
    }

    /// The leg that has this unit, as a bit, or else 0.
    fn leg_with(&self, (pool, unit): (PoolDigest, u16)) -> u8 {
        legs_of(self.standing().filter(|held| held.pool == pool && held.units.iter().any(|own| own == unit)))
    }

    /// Whether this is the replacement of a booking that an attestation shows to have had one of its units at that time.
    fn has_stood_beside(&self, original: &Booking, moment: Moment) -> bool {
        let must_be = !self.is_told_in_full && self.confirmed_ms > moment.0;
        ((self.partition, &self.title.account) == (original.partition, &original.title.account) && self.hold_until > 0)
            && original.attested.contains(&moment)
            && self.replaces.as_ref().map_or(must_be, |key| *key == original.title.key)
    }

    /// Whether this may be a held replacement of `earlier`, given the key that it `replaces`. Only such two can have one
    /// unit at one time.
    fn may_stand_beside(&self, earlier: &Booking, replaces: Option<&String>) -> bool {
        let had_ended = earlier.at_tip.has_ended && !self.at_tip.is_confirmed;
        let had_run_out = (earlier.is_unconfirmed() && !earlier.at_tip.is_confirmed)
            && (earlier.hold_until <= self.moment.0 || earlier.replaces.is_some());
        ((self.partition, &self.title.account) == (earlier.partition, &earlier.title.account))
            && (self.is_unconfirmed() && !self.was_cut && !had_run_out)
            && replaces.map_or(!(had_ended || self.is_told_in_full), |key| *key == earlier.title.key)
    }
}

fn units_of<'a>(holds: impl Iterator<Item = &'a Held<PoolDigest>>) -> Vec<(PoolDigest, u16)> {
    holds.flat_map(|held| held.units.iter().map(|unit| (held.pool, unit))).collect()
}

/// Ends what a proven replacement has replaced, and a held replacement whose original has ended or has a later one.
fn follow_replacements(bookings: &mut [Booking], ledger: LedgerId) {
    if bookings.iter().all(|booking| booking.replaces.is_none()) {
        return;
    }
    let place = |booking: &Booking, key: &String| (booking.partition, booking.title.account.clone(), key.clone());
    let places = BTreeMap::from_iter(bookings.iter().enumerate().map(|(at, own)| (place(own, &own.title.key), at)));
    let (mut open, mut order) = (BTreeMap::new(), Vec::from_iter(0..bookings.len()));
    let original = |booking: &Booking| places.get(&place(booking, booking.replaces.as_ref()?)).copied();
    for at in 0..bookings.len() {
        if let Some(Ok([old, new])) = original(&bookings[at]).map(|old| bookings.get_disjoint_mut([old, at])) {
            new.inherit_from(old);
            new.spare_legs_of(old);
        }
    }
    // A later outright replacement ends an open one too.
    order.sort_by_key(|&at| bookings[at].is_unconfirmed());
    for at in order {
        let found = original(&bookings[at]);
        let Some((old_at, Ok([old, new]))) = found.map(|old| (old, bookings.get_disjoint_mut([old, at]))) else {
            continue;
        };
        let (time_ms, replaced_by) = (new.moment.0, Some(new.title.key.clone()));
        match &old.fate.end {
            _ if !new.is_unconfirmed() => {
                old.fate.end = Some(End { state: BookingState::Replaced, revocation: None, replaced_by })
            }
            _ if new.fate.end.is_some() => {}
            _ if let Some((since_ms, why)) = old.interventions.iter().find(|(since_ms, _)| *since_ms > time_ms) => {
                let revocation = Some(why.clone()).filter(|_| *since_ms < new.hold_until);
                let state = if revocation.is_some() { BookingState::Revoked } else { BookingState::Expired };
                new.fate.end = Some(End { state, revocation, replaced_by: None })
            }
            // It may be what has replaced it.
            Some(End { state: BookingState::Replaced, replaced_by: None, .. }) => {}
            Some(_) if old.is_overtaken => new.close_replacement(ledger, time_ms),
            Some(end) => new.fate.end = Some(end.clone()),
            // A cancel found some of its legs gone, so it had been either confirmed or cancelled.
            None if new.fate.released != 0 && new.standing().next().is_some() => new.close_replacement(ledger, time_ms),
            // No leg is cancelled while a replacement is open.
            None if (!new.title.is_lost || new.may_be_kept) && old.was_cut_since(time_ms) => {
                new.fate.end = Some(End { state: BookingState::Expired, revocation: None, replaced_by: None })
            }
            // A list can't put it before its original.
            None if new.title < old.title && new.title.is_lost => new.close_replacement(ledger, time_ms),
            None => open
                .insert(old_at, at)
                .into_iter()
                .for_each(|earlier| bookings[earlier].close_replacement(ledger, time_ms)),
        }
    }
}

/// Leaves each unit with one booking, or with one and its held replacement. The bookings are in order of time.
fn settle_units(bookings: &mut [Booking], ledger: LedgerId, on_sale: &BTreeMap<PoolDigest, &Units>) {
    let mut holders = BTreeMap::<(PoolDigest, u16), Vec<usize>>::new();
    let mut takings =
        Vec::from_iter(bookings.iter().enumerate().flat_map(|(at, own)| own.takings().map(move |one| (one, at))));
    takings.sort_by_key(|(taking, _)| taking.moment);
    for (Taking { moment, holds, is_lost, is_first, lasting }, at) in takings {
        let is_guessed = bookings[at].replaces.is_none() && !bookings[at].at_tip.is_confirmed;
        for unit in units_of(holds.iter()) {
            let Some(holders) = holders.get_mut(&unit) else { continue };
            holders.retain(|&holder| {
                let Ok([holder, booking]) = bookings.get_disjoint_mut([holder, at]) else { return true };
                let (since, was_lost) = holder.origin(holder.leg_with(unit));
                // Within one block the order isn't always known. The comparison of partitions reports two kept bookings.
                let is_no_rival =
                    booking.ended_ms.is_some_and(|ended_ms| ended_ms <= since.0) || !(is_lost || was_lost);
                let is_released = holder.leg_with(unit) & holder.at_tip.released != 0;
                let may_replace = |key| is_lost && is_first && !is_released && booking.may_stand_beside(holder, key);
                let is_surely_lost = if is_first { !booking.may_be_kept } else { is_lost };
                match holder.leg_with(unit) == 0 || is_no_rival {
                    true => {}
                    // The holder has stood since, so the two had the unit on different chains.
                    false if is_lost && moment.0 < holder.later.stood_ms() && booking.leg_with(unit) == 0 => {}
                    false if is_surely_lost && moment.0 < holder.later.kept_ms => {
                        booking.overtake_legs(booking.leg_with(unit), ledger, 0)
                    }
                    false if may_replace(booking.replaces.as_ref()) => {
                        // Unless that is proven, the earlier may as well have been cancelled, and doing so again ends both.
                        holder.is_overtaken |= booking.replaces.is_none() && booking.fate.end.is_none();
                        booking.replaces = Some(holder.title.key.clone())
                    }
                    // It can replace only one of two, and nothing shows which has ended. So the hold gives way to both.
                    false if is_guessed && may_replace(None) => {
                        holder.is_overtaken |= booking.fate.end.is_none();
                        booking.close_replacement(ledger, moment.0)
                    }
                    false if was_lost && holder.has_stood_beside(booking, moment) => {
                        holder.replaces = Some(booking.title.key.clone())
                    }
                    false => holder.overtake_legs(holder.leg_with(unit), ledger, moment.0),
                }
                holder.leg_with(unit) != 0
            });
        }
        // A partition that has lost nothing has such a unit, and so it had come back.
        let is_on_sale = |held: &Held<PoolDigest>| {
            on_sale.get(&held.pool).is_some_and(|free| !free.intersection(&held.units).is_empty())
        };
        let (booking, lasts) = (&mut bookings[at], |held: &&Held<PoolDigest>| lasting >> held.leg & 1 == 1);
        if is_lost {
            let returned = legs_of(booking.standing().filter(lasts).filter(|held| is_on_sale(held)));
            booking.overtake_legs(returned, ledger, u64::MAX);
        }
        units_of(booking.standing().filter(lasts))
            .into_iter()
            .for_each(|unit| holders.entry(unit).or_default().push(at));
    }
}

/// Returns a key's booking, or else its story, if there is anything to restore.
fn sort_out(
    partition: PartitionId,
    (account, key): Named,
    (mut history, resumed_ms): (History, u64),
    names: &BTreeMap<PoolDigest, String>,
) -> Result<Booking, Option<Box<Story>>> {
    let released = history.kept.as_ref().map_or(0, |kept| kept.released);
    let legs = history.kept.as_ref().map(|kept| kept.legs).or(history.answered.as_ref().map(|answered| answered.legs));
    let terms = history.kept.as_mut().map(|kept| std::mem::take(&mut kept.terms)).unwrap_or_default();
    let is_late = history.answered.as_ref().is_some_and(|lost| !lost.is_in_sequel) && !history.may_be_kept;
    let title = |is_lost, time_ms, kind| Title { is_lost, time_ms, kind, account, key };
    let (title, moment, hold_until, by_leg, holds, made) = match (history.kept.take(), history.answered.take()) {
        (Some(Kept { moment, hold_until, is_revoked_by_leg, holds, .. }), _) => {
            (title(false, moment.0, Kind::Booking), moment, hold_until, is_revoked_by_leg, holds, None)
        }
        (None, Some(answered)) if answered.is_booking() => {
            let Answered { moment, kind, mut made, .. } = answered;
            let (hold_until, holds) = (made.verdict.expires_ms.unwrap_or(0), std::mem::take(&mut made.holds));
            (title(true, moment.0, kind), moment, hold_until, made.legs.are_revoked_singly, holds, Some(made))
        }
        (None, Some(Answered { moment, kind, made, .. })) => {
            // Only a finish has any.
            let name = |&Held { leg, ledger, pool, ref units }: &Held<PoolDigest>| {
                Some(Held { leg, ledger, pool: names.get(&pool)?.clone(), units: units.clone() })
            };
            let released = made.holds.iter().filter_map(name).collect();
            let made = Some(made.with(released, history.refers_to));
            return Err(Some(
                Story { title: title(true, moment.0, kind), made, fate: Fate::default(), amended: Vec::new() }.into(),
            ));
        }
        (None, None) => {
            let story = Story {
                title: title(true, 0, Kind::Preemption),
                made: None,
                fate: Fate::default(),
                amended: Vec::new(),
            };
            return Err(history.is_preempted.then(|| story.into()));
        }
    };
    history.release_unattested(legs.unwrap_or(0) & !released);
    let was_cut = legs.is_some_and(|legs| history.was_cut(moment.0, legs));
    if was_cut && history.refers_to.is_some() {
        history.changes.push((moment.0, Change::Confirmed));
    }
    let attested = history.attested.iter().map(|own| own.moment).collect();
    // Only a permanent booking can be amended.
    let moves = Moves::of(std::mem::take(&mut history.moves), std::mem::take(&mut history.attested), moment.0, &holds);
    history.changes.extend(moves.lost().map(|own| (own.moment().0, Change::Confirmed)));
    let (interventions, releases) = (history.interventions(), history.releases(moment.0));
    let is_revoked_by_leg =
        by_leg && (hold_until == 0 || history.at_tip.is_confirmed || history.fate(moment.0, None).0.is_confirmed);
    let ((mut fate, mut ended_ms), replaces) =
        (history.fate(moment.0, is_revoked_by_leg.then_some(&holds)), history.refers_to.take());
    fate.is_confirmed &= hold_until > 0;
    if hold_until == 0 || fate.extended_to_ms <= hold_until {
        fate.extended_to_ms = 0;
    }
    fate.forget_releases(released);
    // An operator's gateway doesn't show the other ledgers' legs.
    if let Some(all) = legs.filter(|_| history.is_told_in_full || !title.is_lost) {
        ended_ms = ended_ms.or(history.end_by_last_cancel(&mut fate, all & !released));
    }
    Ok(Booking {
        partition,
        title,
        moment: history.holds_shown_at.unwrap_or(moment),
        hold_until: hold_until.max(fate.extended_to_ms),
        holds: moves.holds(&holds),
        first_holds: holds,
        moves,
        made,
        fate,
        confirmed_ms: history.confirmed_ms(),
        attested,
        ended_ms,
        replaces,
        is_told_in_full: history.is_told_in_full,
        keeps: history.keeps,
        terms,
        interventions,
        releases,
        legs: legs.unwrap_or(0) & !released,
        is_overtaken: false,
        was_cut,
        may_be_kept: history.may_be_kept,
        at_tip: history.at_tip,
        is_revoked_by_leg,
        later: history.later,
        late_until_ms: if is_late { u64::MAX } else { resumed_ms },
    })
}

impl Made<PoolDigest> {
    fn with(self, holds: Vec<Held<String>>, refers_to: Option<String>) -> Made<String> {
        let Made { operation, verdict, trailer, legs, labels, is_whole, .. } = self;
        Made { operation, verdict, holds, trailer, legs, labels, is_whole, refers_to }
    }
}

/// Works out what each side restores. The audit's repairs get the lists' first pages, and its lists of units lose those
/// that must not go back on sale.
pub fn weigh(all: BTreeMap<PartitionId, Facts>, base: PartitionId, audit: &mut Audit) -> Restoration {
    let Some(ledger) = all.values().next().map(|facts| facts.ledger) else { return Restoration::default() };
    let (mut bookings, mut lists, mut claims) = (Vec::new(), Lists::default(), Claims::default());
    let (mut restored, mut unwitnessed) = (BTreeMap::<_, Restored>::new(), Vec::new());
    let mut revoked = BTreeMap::new();
    for (partition, mut facts) in all {
        revoked.append(&mut facts.revoked);
        facts.give_up_unplaced();
        let accounts =
            BTreeSet::from_iter(facts.keys.keys().map(|(account, _)| account).filter(|_| partition.is_opened()));
        let known = &mut audit.repairs.entry(base).or_default().amends.known;
        known.extend(accounts.into_iter().map(|account| (partition, account.clone())));
        for (named, history) in std::mem::take(&mut facts.keys) {
            let count = u64::from(!history.may_be_kept);
            let amendment = history.answered.iter().filter(|answered| answered.kind == Kind::Amendment);
            claims.mention(amendment.flat_map(|answered| &answered.made.holds));
            match sort_out(partition, named, (history, facts.resumed_ms), &facts.pools) {
                Ok(booking) => bookings.push(booking),
                Err(Some(story)) => {
                    restored.entry(partition).or_default().other_keys += count;
                    lists.add(partition, *story);
                }
                Err(None) => {}
            }
        }
        for named in facts.displaced() {
            restored.entry(partition).or_default().displaced.push(named.clone());
        }
        facts.displaced.iter().for_each(|(_, holds)| claims.doubt(partition, holds.iter()));
        unwitnessed.extend(facts.may_lack_bookings.then_some(partition));
        claims.add_side(partition, facts);
    }
    bookings.sort_by(|one, other| (one.moment, &one.title).cmp(&(other.moment, &other.title)));
    bookings.iter_mut().for_each(|booking| booking.give_way(ledger, &revoked));
    follow_replacements(&mut bookings, ledger);
    let on_sale = audit.on_sale.iter().map(|lot| (PoolDigest::of(&lot.pool), &lot.units)).collect();
    settle_units(&mut bookings, ledger, &on_sale);
    follow_replacements(&mut bookings, ledger);

    for mut booking in bookings {
        let (partition, is_lost) = (booking.partition, booking.title.is_lost);
        if booking.is_overtaken {
            claims.doubt(partition, booking.unreleased());
        } else if !booking.is_unconfirmed() {
            claims.vouch_for(booking.standing());
        } else if is_lost || unwitnessed.contains(&partition) {
            claims.doubt(partition, booking.standing());
        }
        let was_lost = |held: &&Held<PoolDigest>| is_lost || booking.origin(1 << held.leg).1;
        claims.take(partition, booking.standing().filter(was_lost));
        if !is_lost {
            claims.retain(partition, booking.standing().filter(|held| !was_lost(held)), &booking.first_holds);
        } else if booking.may_be_kept {
            claims.retain(partition, booking.standing(), &booking.first_holds);
        }
        let is_replaced = |end: &End| end.state == BookingState::Replaced;
        let was_open = booking.replaces.is_some() && booking.is_unconfirmed() && (!is_lost || booking.may_be_kept);
        if was_open && !booking.is_overtaken && !booking.fate.end.as_ref().is_none_or(is_replaced) {
            let (title, fate) = (booking.title.clone().of_open_replacement(), booking.fate.clone());
            lists.add(partition, Story { title, made: None, fate, amended: Vec::new() });
        }
        claims.mention(booking.first_holds.iter().filter(|_| is_lost).chain(booking.holds.iter().filter(was_lost)));
        // A further recovery would take a record of released legs for proof that it was confirmed.
        if (booking.replaces.is_some() || booking.later.gives_way)
            && booking.is_unconfirmed()
            && booking.fate.end.is_some()
        {
            booking.fate.forget_releases(u8::MAX);
        }
        let Booking { title, first_holds, moves, made, fate, replaces, is_overtaken, may_be_kept, .. } = booking;
        let amended = moves.merged().into_iter().filter(|change| fate.keeps(change.leg));
        let amended = Vec::from_iter(amended.filter_map(|change| change.with_pools(|pool| Some(claims.name(pool)))));
        let has_changed = !fate.is_blank() || !amended.is_empty();
        if !(is_lost || has_changed) {
            continue;
        } else if may_be_kept && has_changed {
            // Only one of its two stories takes effect.
            let title = Title { is_lost: false, kind: Kind::Booking, ..title.clone() };
            lists.add(partition, Story { title, made: None, fate: fate.clone(), amended: amended.clone() });
        }
        if !amended.is_empty() && (may_be_kept || !is_lost) {
            let title = Title { is_lost: true, kind: Kind::Moved, ..title.clone() };
            lists.add(partition, Story { title, made: None, fate: Fate::default(), amended: amended.clone() });
        }
        let counts = restored.entry(partition).or_default();
        *match (is_lost && !may_be_kept, &fate.end) {
            (true, None) => &mut counts.standing,
            (true, Some(_)) => &mut counts.ended,
            (false, _) => &mut counts.changed,
        } += u64::from(has_changed || !may_be_kept);
        counts.overtaken.extend(is_overtaken.then(|| (title.account.clone(), title.key.clone())));
        let name = |Held { leg, ledger, pool, units }| Held { leg, ledger, pool: claims.name(&pool), units };
        let made = made.map(|made| made.with(first_holds.into_iter().map(name).collect(), replaces));
        lists.add(partition, Story { title, made, fate, amended });
    }
    let doubtful = claims.settle(base, audit, &mut lists);
    let pages = lists.into_pages(ledger);
    for (&partition, pages) in &pages {
        audit.repairs.entry(partition).or_default().amends.first_page = pages.first().map(Page::hash);
    }
    Restoration { restored, pages, doubtful }
}
