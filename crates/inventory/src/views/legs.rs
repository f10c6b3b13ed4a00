//! What a ledger's feed needs of an account's records: the bookings with only that ledger's legs, and their states.
//!
//! Every validator cuts these for every block and every snapshot, so they are spliced from a record's bytes, undecoded.

use borsh::BorshDeserialize;
use chimera_ops::codec::{Var, append};
use chimera_ops::wire::Key;
use chimera_ops::{Remarks, Verdict};
use chimera_types::LedgerId;
use smallvec::SmallVec;

use super::shares::{self, Sparse};
use crate::records::{Ordinal, Role, Trailer};

/// In place of an answer's operation and index.
const ANONYMOUS: [u8; 17] = [0; 17];

/// Holds of one ledger that follow each other in a record.
struct Span<'a> {
    ledger: LedgerId,
    count: u64,
    bytes: &'a [u8],
}

/// Appends each ledger's legs of an account's `own` records to its list.
pub fn cut(own: &[u8], ledgers: &[LedgerId], lists: &mut [Sparse]) {
    for (ordinal, record) in shares::records(own) {
        cut_record(ordinal, record, ledgers, lists).expect("a record that was stored can be read");
    }
}

/// The bytes from the start of `earlier` to that of `later`, which is what is left of it.
#[inline]
fn until<'a>(earlier: &'a [u8], later: &[u8]) -> &'a [u8] {
    &earlier[..earlier.len() - later.len()]
}

#[inline]
fn cut_record(ordinal: Ordinal, record: &[u8], ledgers: &[LedgerId], lists: &mut [Sparse]) -> Option<()> {
    let whole = |lists: &mut [Sparse]| {
        lists.iter_mut().for_each(|list| shares::push(list, ordinal, record));
        Some(())
    };
    if record.is_empty() {
        return whole(lists);
    }
    let (&key, rest) = Var::skip(record, 1)?.split_first()?;
    let mut answer = Var::skip(rest.get(Key::payload_length(key)..)?, 2)?;
    match Role::deserialize(&mut answer).ok()? {
        Role::Booking => {}
        Role::Status(..) | Role::Legs(..) => return whole(lists),
        _ => return Some(()),
    }
    let from_verdict = Var::skip(answer.get(ANONYMOUS.len() - 1..)?, 1)?;
    let mut rest = from_verdict;
    if Verdict::deserialize(&mut rest).ok()?.reason.is_some() {
        return Some(());
    }
    let (head, verdict) = (until(record, answer), until(from_verdict, rest));
    let mut spans = SmallVec::<[Span; 8]>::new();
    let (mut start, mut count, holds) = (None, 0, Var::read::<u64>(&mut rest).ok()?);
    for index in 1..=holds {
        let (from, &[_leg, ledger]) = (*start.get_or_insert(rest), rest.first_chunk()?);
        rest = Var::skip(&rest[2..], 1)?;
        let runs: usize = Var::read(&mut rest).ok()?;
        (rest, count) = (Var::skip(rest, runs.checked_mul(2)?)?, count + 1);
        if index == holds || rest.get(1) != Some(&ledger) {
            spans.push(Span { ledger, count, bytes: until(from, rest) });
            (start, count) = (None, 0);
        }
    }
    for _other in 0..Var::read::<u64>(&mut rest).ok()? {
        rest = Var::skip(rest.get(1..)?, 1)?;
    }
    let trailer = Var::skip(rest, 1).unwrap_or_default();
    let (time, trailer) = (until(rest, trailer), terms_of(trailer)?);
    for (&ledger, list) in ledgers.iter().zip(lists) {
        let own = || spans.iter().filter(|span| span.ledger == ledger);
        let (count, bytes) = own().fold((0, 0), |(count, bytes), span| (count + span.count, bytes + span.bytes.len()));
        let fixed = head.len() + ANONYMOUS.len() + verdict.len() + 1 + time.len() + trailer.len();
        Var(ordinal).push(list);
        Var((fixed + (count | 1).ilog2() as usize / 7 + 1 + bytes) as u64).push(list);
        list.extend_from_slice(head);
        list.extend_from_slice(&ANONYMOUS);
        list.extend_from_slice(verdict);
        Var(count).push(list);
        own().for_each(|span| list.extend_from_slice(span.bytes));
        // It names no other pools.
        list.push(0);
        list.extend_from_slice(time);
        if !trailer.is_empty() {
            list.extend_from_slice(&trailer);
        }
    }
    Some(())
}

/// Of a trailer, a ledger is told only the terms.
#[inline]
fn terms_of(trailer: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    if !trailer.is_empty()
        && let terms @ Some(_) = borsh::from_slice::<Trailer>(trailer).ok()?.remarks.terms
    {
        append(&mut bytes, &Trailer { remarks: Remarks { terms, ..Remarks::default() }, ..Trailer::default() });
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use chimera_ops::{Held, Reason};
    use chimera_types::{Hash, encode};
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
                let mut bytes = encode(&Head { name: name.clone(), height, hold_until, role: Role::Booking });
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
