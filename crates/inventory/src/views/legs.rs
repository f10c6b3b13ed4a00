//! What a ledger's feed needs of an account's records: the bookings with only that ledger's legs, and their states.
//!
//! Every validator cuts these for every block and every snapshot, so they are spliced from a record's bytes, undecoded.

use borsh::BorshDeserialize;
use chimera_ops::codec::{Var, append, push_pair};
use chimera_ops::wire::Key;
use chimera_ops::{Remarks, Verdict};
use chimera_types::LedgerId;

use super::shares::{self, Sparse};
use crate::records::{Ordinal, Role, Trailer};

/// In place of an answer's operation and index.
const ANONYMOUS: [u8; 17] = [0; 17];
/// The encoding of a [`Verdict`] that has nothing in it.
const PLAIN_VERDICT: [u8; 5] = [0; 5];

/// A booking that was taken, in the parts of its record that a ledger is told.
#[derive(Default)]
struct Booking<'a> {
    head: &'a [u8],
    verdict: &'a [u8],
    spans: Vec<Span<'a>>,
    time: &'a [u8],
    trailer: Vec<u8>,
}

/// Holds of one ledger that follow each other in a record.
struct Span<'a> {
    ledger: LedgerId,
    count: u64,
    bytes: &'a [u8],
}

/// What a ledger is told of a record.
enum Told {
    Nothing,
    All,
    Legs,
}

/// Appends each ledger's legs of an account's `own` records to its list.
pub fn cut(own: &[u8], ledgers: &[LedgerId], lists: &mut [Sparse]) {
    let mut booking = Booking::default();
    for (ordinal, record) in shares::records(own) {
        match booking.read_over(record).expect("a record that was stored can be read") {
            Told::Nothing => {}
            Told::All => lists.iter_mut().for_each(|list| shares::push(list, ordinal, record)),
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
            let is_state = matches!(Role::deserialize(&mut role).ok()?, Role::Status(..) | Role::Legs(..));
            return Some(if is_state { Told::All } else { Told::Nothing });
        };
        let verdict = Var::skip::<1>(answer.get(ANONYMOUS.len() - 1..)?)?;
        let mut rest = verdict.strip_prefix(&PLAIN_VERDICT).unwrap_or(verdict);
        if rest.len() == verdict.len() && Verdict::deserialize(&mut rest).ok()?.reason.is_some() {
            return Some(Told::Nothing);
        }
        (self.head, self.verdict) = (until(record, answer), until(verdict, rest));
        self.spans.clear();
        let mut left = Var::take(&mut rest)?;
        while left > 0 {
            let (start, before, ledger) = (rest, left, *rest.get(1)?);
            while let ([_leg, own, after @ ..], 1..) = (rest, left)
                && *own == ledger
            {
                (rest, left) = (after_pool_and_units(after)?, left - 1);
            }
            self.spans.push(Span { ledger, count: before - left, bytes: until(start, rest) });
        }
        for _other in 0..Var::take(&mut rest)? {
            rest = Var::skip::<1>(rest.get(1..)?)?;
        }
        let trailer = rest.iter().position(|&byte| byte < 0x80).map_or(&[][..], |last| &rest[last + 1..]);
        self.time = until(rest, trailer);
        self.trailer.clear();
        if !trailer.is_empty() {
            self.trailer = terms_of(trailer)?;
        }
        Some(Told::Legs)
    }

    /// Appends the record that it would have with only this ledger's legs.
    #[inline(always)]
    fn push(&self, list: &mut Sparse, ordinal: Ordinal, ledger: LedgerId) {
        let Booking { head, verdict, spans, time, trailer } = self;
        let own = || spans.iter().filter(|span| span.ledger == ledger);
        let (count, bytes) = own().fold((0, 0), |(count, bytes), span| (count + span.count, bytes + span.bytes.len()));
        let lists = (count | 1).ilog2() as usize / 7 + 1 + bytes + 1;
        let length = head.len() + ANONYMOUS.len() + verdict.len() + lists + time.len() + trailer.len();
        push_pair(list, ordinal, length as u64);
        list.extend_from_slice(head);
        list.extend_from_slice(&ANONYMOUS);
        match <&[u8; PLAIN_VERDICT.len()]>::try_from(*verdict) {
            Ok(plain) => list.extend_from_slice(plain),
            Err(_) => list.extend_from_slice(verdict),
        }
        append(list, &Var(count));
        own().for_each(|span| list.extend_from_slice(span.bytes));
        // It names no other pools.
        list.push(0);
        list.extend_from_slice(time);
        if !trailer.is_empty() {
            list.extend_from_slice(trailer);
        }
    }
}

/// Of a trailer, a ledger is told only the terms.
#[cold]
fn terms_of(trailer: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    if let terms @ Some(_) = borsh::from_slice::<Trailer>(trailer).ok()?.remarks.terms {
        append(&mut bytes, &Trailer { remarks: Remarks { terms, ..Remarks::default() }, ..Trailer::default() });
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use chimera_ops::{Held, Reason};
    use chimera_types::Hash;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::records::{Answer, Head, Name};

    fn number() -> impl Strategy<Value = Var> {
        (any::<u64>(), 0..u64::BITS).prop_map(|(value, shift)| Var(value >> shift))
    }

    fn held() -> impl Strategy<Value = Held<Var>> {
        (0..8u8, 0..3u8, number(), vec(any::<u16>(), 1..4)).prop_map(|(leg, ledger, pool, units)| Held {
            leg,
            ledger,
            pool,
            units: units.into_iter().collect(),
        })
    }

    proptest! {
        #[test]
        fn a_ledger_gets_a_booking_with_its_own_legs_and_nothing_else(
            numbers in [number(), number(), number(), number(), number()],
            key in "[a-z]{1,64}|[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}",
            holds in prop_oneof![vec(held(), 0..9), vec(held(), 400)],
            others in vec((0..3u8, number()), 0..4),
            (is_dated, has_terms, has_rule) in any::<(bool, bool, bool)>(),
        ) {
            let [account, height, hold_until, index, ordinal] = numbers;
            let name = Name { account, key: Key::new(&key).unwrap() };
            let record = |answer: &Answer| {
                let mut bytes = Vec::new();
                Head { name: name.clone(), height, hold_until, role: Role::Booking }.write(&mut bytes);
                answer.write(&mut bytes);
                let mut sparse = Sparse::new();
                shares::push(&mut sparse, ordinal.0, &bytes);
                sparse
            };
            let shown = |ledger: Option<LedgerId>| {
                let own = holds.iter().filter(|held| ledger.is_none_or(|ledger| held.ledger == ledger));
                let mut answer = Answer { holds: own.cloned().collect(), ..Answer::default() };
                answer.verdict.expires_ms = Some(hold_until.0).filter(|ms| ms % 2 == 0);
                answer.time_ms = Var(u64::from(is_dated) << 41);
                answer.trailer.remarks.terms = has_terms.then_some(Hash([5; 32]));
                answer
            };
            let mut whole = Answer { operation: [7; 16], index, others: others.into_iter().collect(), ..shown(None) };
            whole.trailer.cancel_until.extend(has_rule.then_some((1, height)));
            whole.verdict.reason = holds.is_empty().then_some(Reason::SoldOut);
            let mut lists = [Sparse::new(), Sparse::new()];
            cut(&record(&whole), &[0, 2], &mut lists);
            let expected = [0, 2].map(|ledger| if holds.is_empty() { Vec::new() } else { record(&shown(Some(ledger))) });
            prop_assert_eq!(lists, expected);
        }
    }
}
