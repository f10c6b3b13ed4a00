//! When each held unit stops reading as booked. A mirror lacks others' holds, so it is told this unit by unit.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::{Var, push_pair};
use chimera_ops::{BookingState, Held, Run, Units};
use chimera_types::LedgerId;

use super::radix;
use super::shares::{self, Sparse};
use crate::book::Book;
use crate::live::{Live, only_in};
use crate::overdue::STEP_MS;
use crate::records::{Answer, Head, KEYS_PREFETCHED, Link, Ordinal, Records, Role, head_of};

/// A ledger, a pool and a unit, in one number that sorts like them.
type Unit = u64;
/// A deadline in steps of [`STEP_MS`], or 0 for none.
type Step = u64;

/// In order of unit, so that nothing shows which were booked together.
///
/// It is encoded as the latest step, and then as bytes: for each unit its distance from the last, and 0 or else one more
/// than its step's distance from the latest.
#[derive(Default)]
pub struct Changes(Vec<(Unit, Step)>);

/// Every block keeps a copy, so each adds a layer of changes to those that it shares with its parent. A persistent tree
/// took ten times as long. The pools are divided among several stacks, so that no block has very large layers to merge.
#[derive(Clone, Default)]
pub struct Deadlines(Option<Arc<[Stack; STACKS]>>);

const STACKS: usize = 32;
type Stack = Option<Arc<Layer>>;

/// It has under half as many changes as the one below, which it overrides.
struct Layer {
    changes: Vec<(Unit, Step)>,
    below: Stack,
}

fn unit_of(ledger: LedgerId, pool: u32, unit: u16) -> Unit {
    u64::from(ledger) << 48 | u64::from(pool) << 16 | u64::from(unit)
}

fn stack_of(unit: Unit) -> usize {
    (unit >> 16) as usize % STACKS
}

/// Sorts changes, and leaves only the last of each unit. Parts that are in order already are only merged.
fn keep_last(changes: &mut Vec<(Unit, Step)>) {
    changes.sort_by_key(|&(unit, _)| unit);
    changes.dedup_by(|later, kept| (later.0 == kept.0).then(|| *kept = *later).is_some());
}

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

    /// Adds a hold's deadline, if it is open. A unit that two bookings share has the later one's.
    fn add(&mut self, records: &Records, hold: Ordinal) {
        let Some(hold) = &Live::at(records, hold, Ordinal::MAX).filter(|live| live.hold_until.0 > 0) else { return };
        let outlasts = |partner: &Live| partner.hold_until.0 == 0 || partner.hold_until > hold.hold_until;
        match hold.partner(records, Ordinal::MAX).filter(outlasts) {
            Some(partner) => self.set(&only_in([hold.holds()], [partner.holds()]), hold.hold_until.0),
            None => self.set(hold.holds(), hold.hold_until.0),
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

impl Changes {
    /// Returns what works out the deadlines of all open holds. The partition waits only until their records are copied,
    /// and for those few holds whose keys have further records.
    pub fn of_all(book: &Book) -> impl FnOnce() -> Changes + Send + use<> {
        let (records, open) = (&book.records, Vec::from_iter(book.open_holds(..).map(|(_, hold)| hold)));
        let (mut copies, mut probes, mut others) = (Sparse::new(), Vec::new(), BTreeMap::new());
        for group in open.chunks(KEYS_PREFETCHED) {
            probes.clear();
            for &hold in group {
                let record = records.raw(hold);
                shares::push(&mut copies, hold, &record);
                if let Some(Head { name, .. }) = head_of(&record) {
                    let probe = records.probe(name.account, &name.key);
                    records.prefetch(&[probe]);
                    probes.push((hold, probe));
                }
            }
            for &(hold, _) in probes.iter().filter(|(_, probe)| records.may_have_several(*probe)) {
                Unsorted::add(others.entry(hold).or_default(), records, hold);
            }
        }
        move || {
            let (mut all, mut answer) = (Unsorted::default(), Answer::default());
            for (hold, record) in shares::records(&copies) {
                match others.remove(&hold) {
                    Some(Unsorted(own)) => all.0.extend(own),
                    None => all.add_untouched(record, &mut answer),
                }
            }
            all.sort()
        }
    }

    /// What the newest records have changed.
    pub fn since(records: &Records, appended: Range<Ordinal>) -> Changes {
        let (mut changes, mut begun, mut touched) = (Unsorted::default(), Vec::new(), Vec::new());
        records.for_each_raw(appended.clone(), |ordinal, record| {
            let Some(head) = head_of(record) else { return };
            let hold = match head.role {
                Role::Link(Link { original, replacement }) => return touched.extend([original.0, replacement.0]),
                Role::Legs(hold, _) => {
                    touched.push(hold.0);
                    hold.0
                }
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
            earlier.iter().for_each(|&hold| changes.add(records, hold));
            if earlier.last() != Some(&hold) {
                changes.add_untouched(&records.raw(hold), &mut answer);
            }
        }
        touched.iter().for_each(|&hold| changes.add(records, hold));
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

impl Deadlines {
    pub fn apply(&mut self, changes: &Changes) {
        if changes.0.is_empty() {
            return;
        }
        let mut shares = [const { Vec::new() }; STACKS];
        changes.0.iter().for_each(|&change| shares[stack_of(change.0)].push(change));
        let stacks = Arc::make_mut(self.0.get_or_insert_default());
        for (stack, mut changes) in stacks.iter_mut().zip(shares).filter(|(_, changes)| !changes.is_empty()) {
            let mut below = stack.take();
            while let Some(layer) = below.take_if(|layer| layer.changes.len() <= 2 * changes.len()) {
                (changes, below) = ([&layer.changes[..], &changes].concat(), layer.below.clone());
                keep_last(&mut changes);
            }
            if below.is_none() {
                changes.retain(|&(_, step)| step > 0);
            }
            *stack = Some(Arc::new(Layer { changes, below }));
        }
    }

    /// The deadlines of the units from `first` to `last` in some stacks.
    fn among(stacks: &[Stack], first: Unit, last: Unit) -> Vec<(Unit, Step)> {
        let mut found = Vec::new();
        for layer in stacks.iter().flat_map(|top| std::iter::successors(top.as_deref(), |layer| layer.below.as_deref()))
        {
            let rest = &layer.changes[layer.changes.partition_point(|&(unit, _)| unit < first)..];
            found.extend(rest.iter().take_while(|&&(unit, _)| unit <= last));
        }
        found.sort_by_key(|&(unit, _)| unit);
        found.dedup_by_key(|&mut (unit, _)| unit);
        found.retain(|&(_, step)| step > 0);
        found
    }

    pub fn all(&self) -> Changes {
        Changes(self.0.as_ref().map_or_else(Vec::new, |stacks| Deadlines::among(&stacks[..], 0, Unit::MAX)))
    }

    /// The units of a pool whose holds have run out by a time, which is a whole number of steps.
    pub fn overdue(&self, ledger: LedgerId, pool: u32, until_ms: u64) -> Units {
        let [first, last] = [0, u16::MAX].map(|unit| unit_of(ledger, pool, unit));
        let held = self.0.iter().flat_map(|stacks| Deadlines::among(&stacks[stack_of(first)..][..1], first, last));
        held.filter(|&(_, step)| step <= until_ms / STEP_MS).map(|(unit, _)| unit as u16).collect()
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::encode;
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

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
