//! Splits the leaves of a convoy that has missed its quorums into lists that can have them.
//!
//! A voter signs only whole lists. So one leaf that too few have cast holds up all the others, and so do several that
//! different voters lack. Each new convoy has leaves which one quorum of each of their sets has all cast.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_types::{Committee, Identity, SetId};

/// Any further leaves share the last convoy, and are split again if it misses.
const GROUPS_MAX: usize = 4;

/// What the captain has heard from one set.
pub(super) struct Turnout {
    pub committee: Arc<Committee>,
    /// The seats that have signed or reported, each with the leaves that it hasn't cast.
    pub lacks: BTreeMap<usize, BTreeSet<usize>>,
}

impl Turnout {
    fn is_quorum(&self, seats: impl Iterator<Item = usize>) -> bool {
        !self.committee.quorate(seats).is_empty()
    }

    pub fn is_present(&self) -> bool {
        self.is_quorum(self.lacks.keys().copied())
    }

    fn has_cast(&self, leaf: usize) -> bool {
        self.is_quorum(self.lacks.iter().filter(|(_, lacks)| !lacks.contains(&leaf)).map(|(&seat, _)| seat))
    }

    /// The quorum whose members lack the fewest of these leaves.
    fn best_quorum(&self, leaves: &BTreeSet<usize>) -> Vec<usize> {
        let mut seats = Vec::from_iter(self.lacks.keys().copied());
        seats.sort_by_cached_key(|seat| self.lacks[seat].intersection(leaves).count());
        let enough = (1..seats.len()).find(|&count| self.is_quorum(seats[..count].iter().copied()));
        seats.truncate(enough.unwrap_or(seats.len()));
        seats
    }
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Group {
    pub leaves: Vec<usize>,
    /// The voters who have said that they can sign it.
    pub expected: BTreeSet<Identity>,
    /// The sets of which no quorum has cast its leaves.
    pub short: Vec<SetId>,
}

/// `leaves` has the sets of each leaf that is still wanted. A set with no turnout is absent.
pub(super) fn regroup(leaves: &BTreeMap<usize, &[SetId]>, turnouts: &BTreeMap<SetId, Turnout>) -> Vec<Group> {
    let mut by_shortage = BTreeMap::<_, Vec<_>>::new();
    for (&leaf, sets) in leaves {
        let short = sets.iter().copied().filter(|set| turnouts.get(set).is_none_or(|turnout| !turnout.has_cast(leaf)));
        by_shortage.entry(Vec::from_iter(short)).or_default().push(leaf);
    }
    let (mut open, mut groups) = (BTreeSet::from_iter(by_shortage.remove(&Vec::new()).unwrap_or_default()), Vec::new());
    while let Some(&first) = open.first() {
        let (mut sound, mut expected) = (open.clone(), BTreeSet::new());
        let sets = BTreeSet::from_iter(open.iter().flat_map(|leaf| leaves[leaf]));
        for turnout in sets.into_iter().map(|set| &turnouts[set]).filter(|_| groups.len() + 1 < GROUPS_MAX) {
            for seat in turnout.best_quorum(&sound) {
                sound.retain(|leaf| !turnout.lacks[&seat].contains(leaf));
                expected.insert(turnout.committee.members()[seat].card.identity);
            }
        }
        if sound.is_empty() {
            (sound, expected) = ([first].into(), BTreeSet::new());
        }
        open.retain(|leaf| !sound.contains(leaf));
        groups.push(Group { leaves: sound.into_iter().collect(), expected, short: Vec::new() });
    }
    groups.extend(by_shortage.into_iter().map(|(short, leaves)| Group { leaves, short, ..Group::default() }));
    groups
}

#[cfg(test)]
mod tests {
    use chimera_types::Scheme;

    use super::*;
    use crate::testing::set;

    /// Ledger 0 is in all leaves, ledger 1 in the first two and ledger 2 in the others. Each has four validators.
    fn split(lacks: [&[&[usize]]; 3]) -> Vec<(Vec<usize>, Vec<u16>)> {
        let sets = [0, 1, 2].map(|ledger| set(ledger, 0, 0..4));
        let ballots = [1, 1, 2, 2].map(|partner| [sets[0].id, sets[partner].id]);
        let turnout = |(set, lacks): (&Arc<_>, &[&[usize]])| {
            let lacks = lacks.iter().map(|lacks| lacks.iter().copied().collect()).enumerate().collect();
            Turnout { committee: Committee::new(Scheme::Simulated, vec![Arc::clone(set)]).into(), lacks }
        };
        let turnouts = sets.iter().map(|set| set.id).zip(sets.iter().zip(lacks).map(turnout)).collect();
        let groups = regroup(&ballots.iter().map(|sets| &sets[..]).enumerate().collect(), &turnouts);
        groups.into_iter().map(|it| (it.leaves, it.short.iter().map(|set| u16::from(set.ledger)).collect())).collect()
    }

    const ALL: &[&[usize]] = &[&[], &[], &[], &[]];

    #[test]
    fn an_absent_ledgers_leaves_go_apart() {
        assert_eq!(split([ALL, ALL, &[&[], &[]]]), [(vec![0, 1], vec![]), (vec![2, 3], vec![2])]);
    }

    #[test]
    fn a_leaf_that_too_few_have_cast_goes_alone() {
        assert_eq!(split([&[&[1], &[1], &[], &[]], ALL, ALL]), [(vec![0, 2, 3], vec![]), (vec![1], vec![0])]);
    }

    #[test]
    fn leaves_that_different_voters_lack_get_lists_that_one_quorum_has_all_cast() {
        assert_eq!(split([&[&[0], &[3], &[], &[]], ALL, ALL]), [(vec![1, 2, 3], vec![]), (vec![0], vec![])]);
    }
}
