//! A block's changes to the deadlines of held units, as every follower is told them.

use std::ops::Range;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::{Var, push_pair};
use chimera_ops::{BookingState, Held, Run};
use chimera_types::{LedgerId, Rules};

use crate::extracts::radix;
use crate::policy::expiry::STEP_MS;
use crate::records::format::{Answer, Head, Link, Ordinal, Role, head_of};
use crate::records::live::{Live, only_in};
use crate::state::book::Book;
use crate::state::deadlines::{Changes, Step, keep_last, unit_of};

/// Changes in the order in which they were made: a ledger, a pool, some of its units and their deadline.
#[derive(Default)]
struct Unsorted(Vec<(LedgerId, u32, Run, Step)>);

impl Unsorted {
    #[inline]
    fn set(&mut self, holds: &[Held<Var>], deadline_ms: u64) {
        let step = deadline_ms.div_ceil(STEP_MS);
        for held in holds {
            held.units.runs().iter().for_each(|&run| self.0.push((held.ledger, held.pool.0 as u32, run, step)));
        }
    }

    /// Adds the deadline of a hold whose key has no later record. `answer` is only a buffer.
    fn add_untouched(&mut self, mut record: &[u8], answer: &mut Answer) {
        if let (Ok(head), Ok(())) = (Head::deserialize(&mut record), answer.read_over(record)) {
            self.set(&answer.holds, head.hold_until.0);
        }
    }

    /// Adds a hold's deadline, if it is open. A unit that two bookings share has that of the one which ends later.
    fn add(&mut self, book: &Book, hold: Ordinal, rules: Rules) {
        let records = &book.records;
        let Some(hold) = &Live::at(records, hold, Ordinal::MAX).filter(|live| live.hold_until.0 > 0) else { return };
        let Some(partner) = &hold.partner(records, Ordinal::MAX) else {
            return self.set(hold.holds(), hold.hold_until.0);
        };
        let ends_ms = |one: &Live, other: &Live| {
            let follows = rules.lapses_replacements() && one.replaces(other) && other.is_overdue(one.hold_until.0);
            if follows { other.hold_until.0 } else { one.hold_until.0 }
        };
        let (own_ms, partners_ms) = (ends_ms(hold, partner), ends_ms(partner, hold));
        if partners_ms == 0 || partners_ms > own_ms {
            self.set(&only_in([hold.holds()], [partner.holds()]), own_ms)
        } else {
            self.set(hold.holds(), own_ms)
        }
    }

    fn sort(mut self) -> Changes {
        let (ledgers, pools) = self.0.iter().fold((0, 0), |all, change| (all.0 | change.0, all.1 | change.1));
        let pool_bits = u32::BITS - pools.leading_zeros();
        let bits = pool_bits + LedgerId::BITS - ledgers.leading_zeros();
        let key = |&(ledger, pool, ..): &(LedgerId, u32, Run, Step)| u64::from(ledger) << pool_bits | u64::from(pool);
        radix::sort(&mut self.0, &mut Vec::new(), bits, key);
        let mut changes = Vec::with_capacity(self.0.iter().map(|(_, _, run, _)| run.size()).sum());
        for of_pool in self.0.chunk_by(|one, other| key(one) == key(other)) {
            let start = changes.len();
            for &(ledger, pool, run, step) in of_pool {
                let first = unit_of(ledger, pool, run.first);
                changes.extend((first..first + run.size() as u64).map(|unit| (unit, step)));
            }
            if of_pool.len() > 1 {
                changes[start..].sort_by_key(|&(unit, _)| unit);
            }
        }
        keep_last(&mut changes);
        Changes(changes)
    }
}

impl Book {
    /// Brings the deadlines up to the records from `first` on, and returns what followers are told of that. `before` are
    /// the rules of the block before.
    pub fn note_deadlines(&mut self, first: Ordinal, before: Rules) -> Changes {
        let (appended, rules) = (first..self.records.len(), self.summary.rules);
        let mut changes = Changes::since(self, appended.clone(), Rules::LATEST);
        if rules.lapses_replacements() && !before.lapses_replacements() {
            changes.0.extend(Changes::of(self, self.linked_holds(), rules).0);
            keep_last(&mut changes.0);
        }
        self.summary.deadlines.apply(&changes);
        if rules.lapses_replacements() {
            return changes;
        }
        let told = Changes::since(self, appended, rules);
        self.summary.told_deadlines.apply(&told);
        told
    }

    /// The open holds that are a held replacement, or have one.
    fn linked_holds(&self) -> impl Iterator<Item = Ordinal> {
        let records = &self.records;
        let may_be_linked = |Head { name, .. }| records.may_have_several(records.probe(name.account, &name.key));
        self.holds.all().filter(move |&hold| {
            records.head(hold).is_some_and(may_be_linked)
                && Live::at(records, hold, Ordinal::MAX).is_some_and(|hold| hold.link.is_some())
        })
    }

    /// From those that a snapshot has `told` followers, and its held `replacements`. One of format 1 told none.
    pub fn restore_deadlines(&mut self, told: Option<Changes>, replacements: Vec<Ordinal>) {
        let told = told.unwrap_or_else(|| Changes::of(self, self.holds.all(), self.summary.rules));
        self.summary.deadlines.apply(&told);
        if !self.summary.rules.lapses_replacements() {
            let earlier = Changes::of(self, replacements, Rules::LATEST);
            self.summary.told_deadlines = self.summary.deadlines.clone();
            self.summary.deadlines.apply(&earlier);
        }
    }
}

impl Changes {
    /// The deadlines that these rules give to those of some holds that are open.
    pub fn of(book: &Book, holds: impl IntoIterator<Item = Ordinal>, rules: Rules) -> Changes {
        let mut all = Unsorted::default();
        holds.into_iter().for_each(|hold| all.add(book, hold, rules));
        all.sort()
    }

    /// What the newest records have changed.
    pub fn since(book: &Book, appended: Range<Ordinal>, rules: Rules) -> Changes {
        let (records, count) = (&book.records, (appended.end - appended.start) as usize);
        let (mut changes, mut begun) = (Unsorted(Vec::with_capacity(3 * count)), Vec::with_capacity(count));
        let mut touched = Vec::new();
        records.for_each_raw(appended.clone(), |ordinal, record| {
            let Some(head) = head_of(record) else { return };
            let hold = match head.role {
                Role::Link(Link { original, replacement }) => return touched.extend([original.0, replacement.0]),
                // Its units stay, and so do those of a partner whose deadline may depend on it.
                Role::Extended(hold, _) => {
                    let links = records.find(&head.name, ordinal).links;
                    return touched.extend(links.iter().filter_map(|(_, link)| link.other(hold.0)).chain([hold.0]));
                }
                Role::Legs(hold, _) => {
                    touched.push(hold.0);
                    hold.0
                }
                Role::Intent(_) | Role::Finish(..) => return,
                _ if head.hold_until.0 == 0 => return,
                Role::Status(_, hold) => {
                    touched.extend(appended.contains(&hold.0).then_some(hold.0));
                    hold.0
                }
                _ => return begun.push(ordinal),
            };
            // The legs that it had until this record. Those that it released earlier may be another's by now.
            let before = records.find(&head.name, ordinal);
            if let Some((_, _, answer, BookingState::Held)) = &before.booking(records) {
                changes.set(&answer.holds, 0);
            }
            touched.extend(before.links.iter().filter_map(|(_, link)| link.other(hold)));
        });
        touched.sort_unstable();
        touched.dedup();
        // In the order of the ordinals. Most holds have just begun, and need not be looked up.
        let (mut touched, mut answer) = (&touched[..], Answer::default());
        for hold in begun {
            let earlier = touched.split_off(..touched.partition_point(|&other| other <= hold)).unwrap_or_default();
            earlier.iter().for_each(|&hold| changes.add(book, hold, rules));
            if earlier.last() != Some(&hold) {
                changes.add_untouched(&records.raw(hold), &mut answer);
            }
        }
        touched.iter().for_each(|&hold| changes.add(book, hold, rules));
        changes.sort()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    fn pack(&self) -> (Var, Vec<u8>) {
        let latest = self.0.iter().map(|&(_, step)| step).max().unwrap_or(0);
        let (mut bytes, mut last) = (Vec::with_capacity(4 * self.0.len()), 0);
        for &(unit, step) in &self.0 {
            let earlier = if step == 0 { 0 } else { latest - step + 1 };
            push_pair(&mut bytes, unit - std::mem::replace(&mut last, unit), earlier);
        }
        (Var(latest), bytes)
    }

    fn unpack(Var(latest): Var, mut bytes: &[u8]) -> Option<Changes> {
        let (mut changes, mut unit) = (Vec::with_capacity(bytes.len() / 2), 0u64);
        while !bytes.is_empty() {
            unit = unit.checked_add(Var::take(&mut bytes).filter(|&distance| distance > 0 || changes.is_empty())?)?;
            let earlier = Var::take(&mut bytes)?.checked_sub(1);
            changes.push((unit, earlier.map_or(Some(0), |earlier| latest.checked_sub(earlier))?));
        }
        Some(Changes(changes))
    }
}

impl BorshSerialize for Changes {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.pack().serialize(writer)
    }
}

impl BorshDeserialize for Changes {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Changes> {
        let (latest, bytes): (_, Vec<u8>) = BorshDeserialize::deserialize_reader(reader)?;
        Changes::unpack(latest, &bytes).ok_or_else(|| io::Error::other("deadlines are malformed"))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use chimera_types::encode;
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::state::deadlines::Deadlines;

    proptest! {
        #[test]
        fn every_copy_has_the_deadlines_that_were_sent_up_to_its_block(
            blocks in vec(btree_map((0..2u8, prop::sample::select(vec![0, 1, 32, u32::MAX]), 0..9u16), 0..4u64, 0..30), 1..40),
        ) {
            let (mut deadlines, mut expected, mut copies) = (Deadlines::default(), BTreeMap::new(), Vec::new());
            for block in blocks {
                let sent = block.into_iter().map(|((ledger, pool, unit), step)| (unit_of(ledger, pool, unit), step));
                let changes = Changes(sent.collect());
                deadlines.apply(&borsh::from_slice(&encode(&changes)).unwrap());
                expected.extend(changes.0);
                expected.retain(|_, step| *step > 0);
                copies.push((deadlines.clone(), expected.clone()));
            }
            for (copy, expected) in copies {
                let is_overdue = |unit: &u16| expected.get(&unit_of(1, 32, *unit)).is_some_and(|&step| step <= 2);
                prop_assert_eq!(copy.overdue(1, 32, 2 * STEP_MS), (0..9).filter(is_overdue).collect());
                prop_assert_eq!(copy.all().0, Vec::from_iter(expected));
            }
        }
    }
}
