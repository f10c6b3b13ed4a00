//! A convoy's lists, as far as one validator knows them.
//!
//! Each set that a ballot names has a list of all the leaves that name it. A validator is sent every leaf of its own sets'
//! lists, and of any other list only the paths of those same leaves.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{
    Hash, Kind, LEDGERS_PER_PARTITION_MAX, LIST_LEAVES_MAX, List, Part, Place, Quorum, Scheme, Secret, SetId, Signature,
};

use super::wire::{Cargo, Head, Slice, Sum};
use crate::placement::{AGGREGATORS_MAX, Placement};
use crate::proposer::{FILLERS_MAX, PRELUDES_MAX};

pub(super) struct Listing {
    /// Their places in the cargo, ascending, and in the list.
    pub leaves: Vec<usize>,
    pub places: Vec<Place>,
    /// The root and the captain's signature, if the whole list is here.
    seal: Option<(Hash, Signature)>,
    /// What is signed for a 1b and for a 2a.
    digests: [Hash; 2],
    /// The set's validators, once a replica has told of them.
    pub roster: Option<Arc<Placement>>,
}

impl Listing {
    /// `None` unless all paths lead to one root.
    fn new(cargo: &[Arc<Cargo>], leaves: Vec<usize>, places: Vec<Place>) -> Option<Listing> {
        let digest = |at: usize, kind| {
            let cargo = &cargo[leaves[at]];
            places[at].digest(&cargo.statement(kind), cargo.domain, cargo.partition)
        };
        let digests = [Kind::OneB, Kind::TwoA].map(|kind| digest(0, kind));
        (1..leaves.len()).all(|at| digest(at, Kind::OneB) == digests[0]).then_some(())?;
        Some(Listing { leaves, places, seal: None, digests, roster: None })
    }

    fn whole(cargo: &[Arc<Cargo>], leaves: Vec<usize>, seal: impl FnOnce(Hash) -> Signature) -> Option<Listing> {
        let hash = |cargo: &Cargo| cargo.statement(Kind::OneB).leaf(cargo.domain, cargo.partition, cargo.salt);
        let list = List::new(leaves.iter().map(|&leaf| hash(&cargo[leaf])).collect())?;
        let places = Vec::from_iter(leaves.iter().enumerate().map(|(at, &leaf)| list.place(at, cargo[leaf].salt)));
        let Listing { digests, .. } = Listing::new(cargo, leaves[..1].into(), places[..1].into())?;
        Some(Listing { leaves, places, seal: Some((list.root(), seal(list.root()))), digests, roster: None })
    }

    pub fn is_whole(&self) -> bool {
        self.seal.is_some()
    }

    pub fn digest(&self, kind: Kind) -> Hash {
        self.digests[usize::from(kind == Kind::TwoA)]
    }

    pub fn place_of(&self, leaf: usize) -> &Place {
        &self.places[self.leaves.binary_search(&leaf).expect("a leaf is in the list of each of its sets")]
    }
}

pub(super) struct Manifest {
    pub head: Head,
    pub cargo: Vec<Arc<Cargo>>,
    pub lists: BTreeMap<SetId, Listing>,
}

fn sealed(head: &Head, set: SetId, root: Hash) -> Hash {
    Hash::of("chimera/6/list", &(head, set, root))
}

fn leaves_by_set(cargo: &[Arc<Cargo>]) -> BTreeMap<SetId, Vec<usize>> {
    let mut lists = BTreeMap::<_, Vec<_>>::new();
    for (leaf, cargo) in cargo.iter().enumerate() {
        cargo.ballot.sets.iter().for_each(|&set| lists.entry(set).or_default().push(leaf));
    }
    lists
}

impl Manifest {
    /// A captain's convoy, which has 1 to [`LIST_LEAVES_MAX`] leaves.
    pub fn seal(head: Head, cargo: Vec<Arc<Cargo>>, scheme: Scheme, captain: &Secret) -> Manifest {
        let list = |(set, leaves)| {
            let listing = Listing::whole(&cargo, leaves, |root| scheme.sign(captain, &sealed(&head, set, root)));
            (set, listing.expect("a convoy has no more leaves than a list"))
        };
        Manifest { lists: leaves_by_set(&cargo).into_iter().map(list).collect(), head, cargo }
    }

    /// `None` unless it is in good form, and the captain has signed each of its leaves.
    pub fn check(Slice { head, seals, cargo, paths }: Slice, scheme: Scheme) -> Option<Manifest> {
        let is_sealed = |set: &SetId| seals.binary_search_by_key(set, |&(set, _)| set).ok();
        let fits = |cargo: &Arc<Cargo>| {
            let sets = &cargo.ballot.sets;
            cargo.ballot.is_joint()
                && sets.len() <= LEDGERS_PER_PARTITION_MAX
                && sets.is_sorted_by(|one, next| one.ledger < next.ledger)
                && sets.contains(&head.anchor)
                && sets.iter().any(|set| is_sealed(set).is_some())
                && cargo.block.is_some() == (head.first_vote == Kind::OneB)
                && cargo.fillers.len() <= FILLERS_MAX + PRELUDES_MAX
                && cargo.fillers.iter().filter(|filler| !filler.entries.is_empty()).count() <= PRELUDES_MAX
        };
        let is_sound = (1..=LIST_LEAVES_MAX).contains(&cargo.len())
            && cargo.is_sorted_by(|one, next| one.partition < next.partition)
            && cargo.iter().all(fits)
            && matches!(head.first_vote, Kind::OneB | Kind::TwoA)
            && head.aggregators.first() == Some(&head.id.captain)
            && head.aggregators.len() <= AGGREGATORS_MAX;
        is_sound.then_some(())?;
        let (mut lists, mut paths) = (BTreeMap::new(), paths.into_iter());
        for (set, leaves) in leaves_by_set(&cargo) {
            let listing = if let Some(at) = is_sealed(&set) {
                Listing::whole(&cargo, leaves, |_| seals[at].1)
            } else {
                let place = |&leaf: &usize| match paths.next()? {
                    path if path.is_empty() => Some(Place::ALONE),
                    path => Some(Place { salt: cargo[leaf].salt, path }).filter(Place::is_well_formed),
                };
                let places = leaves.iter().map(place).collect::<Option<_>>()?;
                Listing::new(&cargo, leaves, places)
            };
            lists.insert(set, listing?);
        }
        // The anchor's list has every leaf.
        let has_all = lists[&head.anchor].is_whole();
        let mut seals = lists.iter().filter(|(set, _)| !has_all || **set == head.anchor);
        let is_signed = seals.all(|(&set, list)| {
            list.seal.is_none_or(|(root, seal)| scheme.signed(&head.id.captain, &sealed(&head, set, root), &seal))
        });
        is_signed.then_some(Manifest { head, cargo, lists })
    }

    /// What a validator of these sets may see. All lists must be whole here.
    pub fn slice(&self, own: &[SetId]) -> Slice {
        let is_shown = |set: &SetId| own.contains(set) || own.contains(&self.head.anchor);
        let is_theirs = |leaf: usize| self.cargo[leaf].ballot.sets.iter().any(is_shown);
        let (shown, hidden): (Vec<_>, Vec<_>) = self.lists.iter().partition(|(set, _)| is_shown(set));
        let places = hidden.iter().flat_map(|(_, list)| list.leaves.iter().zip(&list.places));
        Slice {
            head: self.head.clone(),
            seals: shown.iter().filter_map(|(set, list)| Some((**set, list.seal?.1))).collect(),
            cargo: (0..self.cargo.len()).filter(|&leaf| is_theirs(leaf)).map(|leaf| self.cargo[leaf].clone()).collect(),
            paths: places.filter(|(leaf, _)| is_theirs(**leaf)).map(|(_, place)| place.path.clone()).collect(),
        }
    }

    /// The sets of all ballots in a list, ascending.
    pub fn partners(&self, set: SetId) -> Vec<SetId> {
        let leaves = self.lists[&set].leaves.iter();
        let mut sets = Vec::from_iter(leaves.flat_map(|&leaf| self.cargo[leaf].ballot.sets.iter().copied()));
        sets.sort_unstable();
        sets.dedup();
        sets
    }

    /// A leaf's polka or decision, if each of its sets has a sum.
    pub fn quorum<'a>(&self, leaf: usize, kind: Kind, sum_of: impl Fn(SetId) -> Option<&'a Sum>) -> Option<Quorum> {
        let quorum = self.partial_quorum(leaf, kind, sum_of);
        Some(quorum).filter(|quorum| quorum.parts.len() == self.cargo[leaf].ballot.sets.len())
    }

    /// With a part for each of its sets that has one.
    pub fn partial_quorum<'a>(&self, leaf: usize, kind: Kind, sum_of: impl Fn(SetId) -> Option<&'a Sum>) -> Quorum {
        let part = |&set: &SetId| {
            let (Sum { signers, signature, .. }, place) = (sum_of(set)?, self.lists[&set].place_of(leaf).clone());
            Some(Part { ledger: set.ledger, place, signers: signers.clone(), signature: *signature })
        };
        let parts = self.cargo[leaf].ballot.sets.iter().filter_map(part).collect();
        Quorum::of_parts(self.cargo[leaf].statement(kind), parts)
    }
}

impl Slice {
    /// What validators of these sets are shown of any convoy that a captain cares to sign. The simulator's faulty ones use it.
    pub fn sealed(head: Head, cargo: Vec<Arc<Cargo>>, scheme: Scheme, captain: &Secret, own: &[SetId]) -> Slice {
        Manifest::seal(head, cargo, scheme, captain).slice(own)
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::{Ballot, PartitionId, VoteSalt};

    use super::*;
    use crate::convoy::ConvoyId;
    use crate::testing::{peer, secret};

    fn set(ledger: u8) -> SetId {
        SetId { ledger, epoch: 0 }
    }

    /// Set 0 is the anchor. Set 1 is in the first two of its four partitions.
    fn convoy() -> Manifest {
        let cargo = |(number, partners): (u8, &[u8])| Cargo {
            partition: PartitionId::listed(number.into()),
            domain: Hash::ZERO,
            ballot: Ballot { term: 0, round: 0, sets: [0].iter().chain(partners).copied().map(set).collect() },
            height: 1,
            hash: Hash([number; 32]),
            salt: VoteSalt([number; _]),
            block: None,
            fillers: Vec::new(),
            quorums: Vec::new(),
        };
        let (id, aggregators) = (ConvoyId { captain: peer(0), number: 1 }, vec![peer(0)]);
        let head = Head { id, anchor: set(0), aggregators, first_vote: Kind::TwoA, patience_ms: 100 };
        let cargo = (0..).zip([&[1][..], &[1, 2], &[2], &[3]]).map(cargo).map(Arc::new).collect();
        Manifest::seal(head, cargo, Scheme::Simulated, secret(0))
    }

    #[test]
    fn a_partner_is_shown_only_its_own_leaves_and_finds_the_same_digests() {
        let (whole, slice) = (convoy(), convoy().slice(&[set(1)]));
        assert_eq!(slice.cargo, whole.cargo[..2]);
        let part = Manifest::check(slice, Scheme::Simulated).unwrap();
        assert_eq!(Vec::from_iter(part.lists.values().map(Listing::is_whole)), [false, true, false]);
        assert!(part.lists.iter().all(|(set, list)| list.digests == whole.lists[set].digests));
    }

    #[test]
    fn a_slice_with_a_leaf_more_or_less_or_a_path_to_another_root_is_refused() {
        let passes = |change: fn(&mut Slice)| {
            let mut slice = convoy().slice(&[set(1)]);
            change(&mut slice);
            Manifest::check(slice, Scheme::Simulated).is_some()
        };
        assert!(passes(|_| {}));
        let changes: [fn(&mut Slice); 8] = [
            |slice| drop(slice.cargo.pop()),
            |slice| slice.cargo.push(convoy().cargo[3].clone()),
            |slice| slice.cargo[1] = slice.cargo[0].clone(),
            |slice| Arc::make_mut(&mut slice.cargo[0]).height = 2,
            |slice| slice.paths[0][0] = Hash::ZERO,
            |slice| drop(slice.paths.pop()),
            |slice| slice.head.aggregators.push(peer(1)),
            |slice| slice.seals.clear(),
        ];
        assert_eq!(changes.map(passes), [false; 8]);
    }
}
