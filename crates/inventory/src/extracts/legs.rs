//! What a ledger's feed needs of an account's records: the bookings with only that ledger's legs, and their states.
//!
//! Every validator cuts these for every block and every snapshot, so they are spliced from a record's bytes, undecoded.
//! A booking is told as its head, its time, a byte of flags, its terms and then the ledger's holds. A refused one has [`REFUSED`] in place
//! of the last three, since its reason may be another ledger's business. So is the reason for which it has revoked its own
//! legs. A leg's label and its amendments are told only to its own ledger. Other records are told as they are.

use std::borrow::Cow;

use borsh::BorshDeserialize;
use chimera_ops::codec::{Var, push_pair};
use chimera_ops::wire::Key;
use chimera_ops::{Held, Reason, Verdict};
use chimera_types::{Hash, LedgerId};

use crate::extracts::sparse::{self, Sparse};
use crate::records::format::{Answer, Head, Label, Ordinal, Role, after_time};

/// Those of [`Answer::operation`].
const OPERATION_BYTES: usize = 16;
/// The encoding of a [`Verdict`] that has nothing in it.
const PLAIN_VERDICT: [u8; 5] = [0; 5];
/// A booking's flags.
const HAS_TERMS: u8 = 1;
const REFUSED: u8 = 2;
const REVOKED_BY_LEG: u8 = 4;
const HAS_LABELS: u8 = 8;

/// A booking, in the parts of its record that a ledger is told.
#[derive(Default)]
struct Booking<'a> {
    head: &'a [u8],
    time: &'a [u8],
    terms: Option<Hash>,
    is_refused: bool,
    flags: u8,
    labels: Vec<Label>,
    /// Holds of one ledger that follow each other in the record.
    spans: Vec<(LedgerId, &'a [u8])>,
}

/// What a ledger is told of a record.
enum Told {
    Nothing,
    All,
    /// Other ledgers than this one are told only so many bytes, if any.
    AllTo(LedgerId, usize),
    Legs,
}

/// Appends each ledger's legs of an account's `own` records to its list.
pub fn cut(own: &[u8], ledgers: &[LedgerId], lists: &mut [Sparse]) {
    let mut booking = Booking::default();
    for (ordinal, record) in sparse::records(own) {
        match booking.read_over(record).expect("a record that was stored can be read") {
            Told::Nothing => {}
            Told::All => lists.iter_mut().for_each(|list| sparse::push(list, ordinal, record)),
            Told::AllTo(one, length) => {
                for (&ledger, list) in ledgers.iter().zip(&mut *lists) {
                    if ledger == one || length > 0 {
                        sparse::push(list, ordinal, if ledger == one { record } else { &record[..length] });
                    }
                }
            }
            Told::Legs => {
                ledgers.iter().zip(&mut *lists).for_each(|(&ledger, list)| booking.push(list, ordinal, ledger))
            }
        }
    }
}

/// The bytes from the start of `earlier` to that of `later`, which is what is left of it.
#[inline(always)]
fn until<'a>(earlier: &'a [u8], later: &[u8]) -> &'a [u8] {
    &earlier[..earlier.len() - later.len()]
}

/// What follows a hold's leg and ledger.
#[inline(always)]
fn after_pool_and_units(bytes: &[u8]) -> Option<&[u8]> {
    let mut units = Var::skip::<1>(bytes)?;
    match Var::take(&mut units)? {
        1 => Var::skip::<2>(units),
        runs => Var::skip_many(units, usize::try_from(runs).ok()?.checked_mul(2)?),
    }
}

impl<'a> Booking<'a> {
    #[inline(always)]
    fn read_over(&mut self, record: &'a [u8]) -> Option<Told> {
        const BOOKING_TAG: u8 = 0;
        if record.is_empty() {
            return Some(Told::All);
        }
        let (&key, rest) = Var::skip::<1>(record)?.split_first()?;
        let mut role = Var::skip::<2>(rest.get(Key::payload_length(key)..)?)?;
        let [BOOKING_TAG, answer @ ..] = role else {
            return Some(match Role::deserialize(&mut role).ok()? {
                Role::Legs(..) if let Some(why @ [ledger, ..]) = Var::skip_many(role, 1) => {
                    Told::AllTo(*ledger, until(record, why).len())
                }
                Role::Status(..) | Role::Legs(..) | Role::Extended(..) => Told::All,
                Role::Amended(_) => Told::AllTo(*role.first()?, 0),
                Role::Link(_) if !role.is_empty() => Told::All,
                _ => Told::Nothing,
            });
        };
        let verdict = Var::skip::<1>(answer.get(OPERATION_BYTES..)?)?;
        let mut rest = verdict.strip_prefix(&PLAIN_VERDICT).unwrap_or(verdict);
        self.is_refused = rest.len() == verdict.len() && Verdict::deserialize(&mut rest).ok()?.reason.is_some();
        self.head = until(record, answer);
        self.spans.clear();
        let mut left = Var::take(&mut rest)?;
        while left > 0 {
            let (start, ledger) = (rest, *rest.get(1)?);
            while let ([_leg, own, after @ ..], 1..) = (rest, left)
                && *own == ledger
            {
                (rest, left) = (after_pool_and_units(after)?, left - 1);
            }
            self.spans.push((ledger, until(start, rest)));
        }
        for _other in 0..Var::take(&mut rest)? {
            rest = Var::skip::<1>(rest.get(1..)?)?;
        }
        self.labels.clear();
        let (time, terms, flags, is_told_refusal) = match rest {
            // A record of 0.1.0 has no time, and any other nearly always ends with it.
            [] => (&[0][..], None, 0, false),
            [one, two, three, four, five, _] if one & two & three & four & five >= 0x80 => (rest, None, 0, false),
            _ => ending(rest, &mut self.labels)?,
        };
        (self.time, self.terms, self.flags) =
            if self.is_refused { (time, None, REFUSED) } else { (time, terms, flags) };
        Some(if self.is_refused && !is_told_refusal { Told::Nothing } else { Told::Legs })
    }

    #[inline(always)]
    fn push(&self, list: &mut Sparse, ordinal: Ordinal, ledger: LedgerId) {
        let Booking { head, time, terms, flags, spans, labels, .. } = self;
        let labels = if labels.is_empty() { Vec::new() } else { labels_of(labels, ledger) };
        let own = || spans.iter().filter(|(of, _)| *of == ledger).map(|(_, holds)| holds);
        let fixed = head.len() + time.len() + labels.len() + terms.map_or(1, |_| 1 + size_of::<Hash>());
        push_pair(list, ordinal, own().fold(fixed, |length, holds| length + holds.len()) as u64);
        list.extend_from_slice(head);
        match <&[u8; 6]>::try_from(*time) {
            Ok(usual) => list.extend_from_slice(usual),
            Err(_) => list.extend_from_slice(time),
        }
        list.push(if labels.is_empty() { *flags } else { flags | HAS_LABELS });
        terms.iter().for_each(|terms| list.extend_from_slice(&terms.0));
        if !labels.is_empty() {
            list.extend_from_slice(&labels);
        }
        own().for_each(|holds| list.extend_from_slice(holds));
    }
}

/// The encoding of a ledger's own, or nothing if it has none.
#[cold]
fn labels_of(all: &[Label], ledger: LedgerId) -> Vec<u8> {
    let own = Vec::from_iter(all.iter().filter(|label| label.ledger == ledger));
    if own.is_empty() { Vec::new() } else { chimera_types::encode(&own) }
}

/// A record's time, its terms, its flags, and [`Answer::is_told_refusal`].
#[inline(never)]
fn ending<'a>(rest: &'a [u8], labels: &mut Vec<Label>) -> Option<(&'a [u8], Option<Hash>, u8, bool)> {
    let later = Var::skip_many(rest, 1)?;
    let (trailer, is_told_refusal) = after_time(later).ok()?;
    let (terms, by_leg) = (trailer.remarks.terms, trailer.legs.are_revoked_singly);
    let flags = terms.map_or(0, |_| HAS_TERMS) | if by_leg { REVOKED_BY_LEG } else { 0 };
    *labels = trailer.labels;
    Some((until(rest, later), terms, flags, is_told_refusal))
}

/// The record that a mirror keeps, given what one or more ledgers were told of it.
pub fn join<'a>(first: &'a [u8], others: impl Iterator<Item = &'a [u8]>) -> Option<Cow<'a, [u8]>> {
    let Some(head) = Head::deserialize(&mut { first }).ok().filter(|head| head.role == Role::Booking) else {
        return Some(others.fold(first, |most, told| if told.len() > most.len() { told } else { most }).into());
    };
    let mut answer = Answer::default();
    answer.verdict.expires_ms = Some(head.hold_until.0).filter(|&until_ms| until_ms > 0);
    for mut told in [first].into_iter().chain(others) {
        (_, answer.time_ms) = <(Head, _)>::deserialize(&mut told).ok()?;
        if told == [REFUSED] {
            // Any reason will do, since no read shows it.
            (answer.verdict.reason, answer.is_told_refusal) = (Some(Reason::Invalid), true);
            break;
        }
        let flags = told.split_off_first()?;
        answer.trailer.legs.are_revoked_singly = flags & REVOKED_BY_LEG != 0;
        answer.trailer.remarks.terms =
            (flags & HAS_TERMS != 0).then(|| Hash::deserialize(&mut told)).transpose().ok()?;
        if flags & HAS_LABELS != 0 {
            answer.trailer.labels.extend(Vec::<Label>::deserialize(&mut told).ok()?);
        }
        while !told.is_empty() {
            answer.holds.push(Held::deserialize(&mut told).ok()?);
        }
    }
    answer.holds.sort_by_key(|held| held.leg);
    answer.trailer.labels.sort_by_key(|label| label.leg);
    let mut record = Vec::with_capacity(2 * first.len());
    head.write(&mut record);
    answer.write(&mut record);
    Some(record.into())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::extracts::shares;
    use crate::records::format::Name;

    fn number() -> impl Strategy<Value = Var> {
        (any::<u64>(), 0..u64::BITS).prop_map(|(value, shift)| Var(value >> shift))
    }

    fn held() -> impl Strategy<Value = Held<Var>> {
        (0..8u8, number(), vec(any::<u16>(), 1..4)).prop_map(|(leg, pool, units)| Held {
            leg,
            ledger: leg % 3,
            pool,
            units: units.into_iter().collect(),
        })
    }

    proptest! {
        #[test]
        fn a_ledger_gets_a_booking_with_its_own_legs_and_nothing_else(
            numbers in [number(), number(), number(), number(), number()],
            key in "[a-z]{1,64}|[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}",
            mut holds in prop_oneof![vec(held(), 0..9), vec(held(), 400)],
            others in vec((0..3u8, number()), 0..4),
            time_ms in prop_oneof![Just(Var(0)), Just(Var(1 << 41)), number()],
            (has_terms, has_rule) in any::<(bool, bool)>(),
        ) {
            let [account, height, hold_until, index, ordinal] = numbers;
            let name = Name { account, key: Key::new(&key).unwrap() };
            holds.sort_by_key(|held| held.leg);
            let record = |answer: &Answer| {
                let mut bytes = Vec::new();
                Head { name: name.clone(), height, hold_until, role: Role::Booking }.write(&mut bytes);
                answer.write(&mut bytes);
                bytes
            };
            let shown = |ledgers: &[LedgerId]| {
                let own = holds.iter().filter(|held| ledgers.contains(&held.ledger));
                let mut answer = Answer { holds: own.cloned().collect(), time_ms, ..Answer::default() };
                answer.verdict.expires_ms = Some(hold_until.0).filter(|&ms| ms > 0);
                answer.trailer.remarks.terms = has_terms.then_some(Hash([5; 32]));
                answer
            };
            let others = others.into_iter().collect();
            let mut whole = Answer { operation: [7; 16], index, others, ..shown(&[0, 1, 2]) };
            whole.trailer.cancel_until.extend(has_rule.then_some((1, height)));
            whole.verdict.reason = holds.is_empty().then_some(Reason::SoldOut);
            let (mut own, mut lists) = (Sparse::new(), [Sparse::new(), Sparse::new()]);
            sparse::push(&mut own, ordinal.0, &record(&whole));
            cut(&own, &[0, 2], &mut lists);
            let [one, other] = [&lists[0][..], &lists[1][..]];
            for (ledgers, told) in [(&[0][..], &[one][..]), (&[2], &[other]), (&[0, 2], &[other, one])] {
                let expected = (!holds.is_empty()).then(|| (ordinal.0, record(&shown(ledgers)).into()));
                prop_assert_eq!(shares::combine(&[], told), Some(Vec::from_iter(expected)));
            }
        }
    }
}
