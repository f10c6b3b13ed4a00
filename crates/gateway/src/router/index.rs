//! A gateway's index of its parties' business: which partitions have a key, and each party's [`Synopsis`] of each.
//!
//! It is made from the replicas' committed states, and is never saved. Workers write to it after each block, so nobody holds
//! its lock for more than a slice of work. See journal/synopses.md.

use std::collections::{BTreeMap, BTreeSet};

use chimera_types::{LedgerId, PartitionId};
use parking_lot::{Mutex, MutexGuard};

use super::synopsis::{Finding, KeyTag, Sought, Synopsis};

/// So many partitions or keys are one slice.
const SLICE: usize = 128;
/// For each key that is added, so many are looked at while there is much to sweep.
const SWEPT_PER_KEY: usize = 4;

/// One pass through a partition's records. A snapshot, a fresh start or much pruning ends it, and the next has all keys anew.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Edition(u32);

#[derive(Default)]
pub struct Index(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// By party, where `None` stands for the account.
    synopses: BTreeMap<(Option<LedgerId>, PartitionId), (Edition, Synopsis)>,
    hung: BTreeSet<PartitionId>,
    keys: BTreeSet<(KeyTag, Edition)>,
    /// How many of those each running edition has, and how many are of ended ones.
    editions: BTreeMap<Edition, usize>,
    stale: usize,
    swept_to: (KeyTag, Edition),
    last_edition: u32,
}

impl Index {
    pub fn begin(&self) -> Edition {
        let table = &mut *self.0.lock();
        table.last_edition = table.last_edition.wrapping_add(1);
        table.editions.insert(Edition(table.last_edition), 0);
        Edition(table.last_edition)
    }

    /// Withdraw its synopses first. Its keys may be millions, so they go as new ones come.
    pub fn end(&self, edition: Edition) {
        let table = &mut *self.0.lock();
        table.stale += table.editions.remove(&edition).unwrap_or(0);
    }

    pub fn add_keys(&self, edition: Edition, tags: &[KeyTag]) {
        for tags in tags.chunks(SLICE) {
            let mut table = self.0.lock();
            let added = tags.iter().filter(|&&tag| table.keys.insert((tag, edition))).count();
            table.editions.entry(edition).and_modify(|count| *count += added);
            table.sweep(SWEPT_PER_KEY * added);
            MutexGuard::unlock_fair(table);
        }
    }

    /// The edition must have every key that these cover.
    pub fn show(&self, partition: PartitionId, edition: Edition, synopses: &[(Option<LedgerId>, Synopsis)]) {
        let rows = synopses.iter().map(|&(party, synopsis)| ((party, partition), (edition, synopsis)));
        self.0.lock().synopses.extend(rows);
    }

    pub fn withdraw(&self, partition: PartitionId, parties: impl Iterator<Item = Option<LedgerId>>) {
        let mut table = self.0.lock();
        parties.for_each(|party| _ = table.synopses.remove(&(party, partition)));
    }

    /// These can't withdraw their own.
    pub(super) fn note_hung(&self, partitions: &BTreeSet<PartitionId>) {
        self.0.lock().hung.clone_from(partitions);
    }

    /// What it knows of each, where anything is sought. That is quickest if they are in order.
    pub fn consult(&self, party: Option<LedgerId>, questions: &[(PartitionId, Option<Sought>)]) -> Vec<Finding> {
        let mut findings = Vec::with_capacity(questions.len());
        for questions in questions.chunks(SLICE) {
            let table = self.0.lock();
            table.answer(party, questions, &mut findings);
            MutexGuard::unlock_fair(table);
        }
        findings
    }
}

impl Table {
    fn answer(&self, party: Option<LedgerId>, questions: &[(PartitionId, Option<Sought>)], out: &mut Vec<Finding>) {
        let (mut rows, mut holders) = (self.synopses.range(..).peekable(), (None, Vec::new()));
        for &(partition, sought) in questions {
            let is_own = |&(place, _): &(&_, _)| *place == (party, partition);
            if !rows.peek().is_some_and(is_own) {
                rows = self.synopses.range((party, partition)..).peekable();
            }
            let row = rows.next_if(is_own).filter(|_| !self.hung.contains(&partition));
            out.push(row.zip(sought).map_or(Finding::Unknown, |((_, (edition, synopsis)), sought)| {
                synopsis.answer(sought, |tag| {
                    if holders.0 != Some(tag) {
                        holders = (Some(tag), self.holders(tag));
                    }
                    holders.1.binary_search(edition).is_ok()
                })
            }));
        }
    }

    fn holders(&self, tag: KeyTag) -> Vec<Edition> {
        self.keys.range((tag, Edition(0))..=(tag, Edition(u32::MAX))).map(|&(_, edition)| edition).collect()
    }

    /// Goes on through the keys, and drops those of ended editions, while they are over a quarter of all.
    fn sweep(&mut self, count: usize) {
        if self.stale <= self.keys.len() / 4 {
            return;
        }
        let end = self.keys.range(self.swept_to..).nth(count).copied();
        let last = end.or(self.keys.last().copied()).unwrap_or_default().max(self.swept_to);
        let is_stale = |(_, edition): &(KeyTag, Edition)| !self.editions.contains_key(edition);
        self.stale -= self.keys.extract_if(self.swept_to..=last, is_stale).count();
        self.swept_to = end.unwrap_or_default();
    }
}

#[cfg(test)]
mod tests {
    use chimera_ops::wire::Key;

    use super::*;

    fn tag(number: usize) -> KeyTag {
        KeyTag::of(&Key::new(&format!("key-{number}")).unwrap())
    }

    fn fill(index: &Index, partition: u16, keys: std::ops::Range<usize>) -> Edition {
        let edition = index.begin();
        index.add_keys(edition, &Vec::from_iter(keys.map(tag)));
        index.show(PartitionId::listed(partition), edition, &[(None, Synopsis::default())]);
        edition
    }

    /// Those of the partitions that a lookup would visit.
    fn visited(index: &Index, party: Option<LedgerId>, key: usize, among: impl Iterator<Item = u16>) -> Vec<usize> {
        let questions = Vec::from_iter(among.map(|number| (PartitionId::listed(number), Some(Sought::Key(tag(key))))));
        let findings = questions.iter().zip(index.consult(party, &questions));
        findings.filter(|(_, finding)| *finding == Finding::Unknown).map(|((id, _), _)| id.index()).collect()
    }

    #[test]
    fn a_lookup_visits_the_partitions_that_have_its_key_and_those_that_have_no_synopsis_for_its_party() {
        let index = Index::default();
        (0..300).filter(|&number| number != 9).for_each(|at| _ = fill(&index, at, at.into()..usize::from(at) + 2));
        index.withdraw(PartitionId::listed(200), [None].into_iter());
        index.note_hung(&[PartitionId::listed(250)].into());
        assert_eq!(visited(&index, None, 128, 0..301), [9, 127, 128, 200, 250, 300]);
        assert_eq!(visited(&index, None, 128, [299, 128, 3].into_iter()), [128]);
        assert_eq!(visited(&index, Some(0), 128, 0..2), [0, 1]);
    }

    #[test]
    fn the_keys_of_ended_editions_go_and_no_others() {
        let index = Index::default();
        fill(&index, 0, 0..1_000);
        for round in 1..50 {
            let edition = fill(&index, 1, 1_000 * round..1_000 * (round + 1));
            assert!(index.0.lock().keys.len() < 4_000, "{round}");
            assert!((1_000 * round..1_000 * (round + 1)).all(|key| visited(&index, None, key, 1..2) == [1]));
            index.withdraw(PartitionId::listed(1), [None].into_iter());
            index.end(edition);
        }
        assert!((0..1_000).all(|key| visited(&index, None, key, 0..1) == [0]));
    }
}
