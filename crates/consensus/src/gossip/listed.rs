//! The votes that an aggregator has counted in lists, as votes in one partition.
//!
//! All leaves of a list share its [`Sheet`], which the engine fills. So a leaf costs its replica one entry, and a single vote
//! is made from that only for a restarted voter, or as evidence.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use chimera_types::{Committee, Height, Identity, Kind, Place, Share, Statement, Vote};

use crate::WINDOW;

/// Every block that can be undecided, and half as many lists of tips or of blocks that were listed again.
const ENTRIES_MAX: usize = WINDOW as usize * 3 / 2;

/// Each seat's unchecked share of one kind of vote on a list, and when it came.
pub(crate) struct Sheet {
    committee: Arc<Committee>,
    kind: Kind,
    shares: Box<[OnceLock<(Duration, Share)>]>,
}

impl Sheet {
    pub fn new(committee: Arc<Committee>, kind: Kind) -> Sheet {
        Sheet { shares: committee.members().iter().map(|_| OnceLock::new()).collect(), committee, kind }
    }

    /// Ignores the other kind of vote.
    pub fn sign(&self, kind: Kind, seat: usize, share: Share, now: Duration) {
        if kind == self.kind {
            self.shares[seat].get_or_init(|| (now, share));
        }
    }

    fn share_of(&self, voter: &Identity) -> Option<(Duration, Share)> {
        self.shares[self.committee.index_of(voter)?].get().copied()
    }
}

/// One leaf of one convoy.
pub(crate) struct Leaf {
    /// Its 1b.
    pub statement: Statement,
    /// Its place in each of its lists, with their sheets.
    pub lists: Vec<(Place, Arc<[Sheet]>)>,
}

impl Leaf {
    fn sheets(&self) -> impl Iterator<Item = (&Place, &Sheet)> {
        self.lists.iter().flat_map(|(place, sheets)| sheets.iter().map(move |sheet| (place, sheet)))
    }

    fn vote(&self, place: &Place, kind: Kind, share: Share) -> Vote {
        Vote::listed(Statement { kind, ..self.statement.clone() }, share, place.clone())
    }

    fn vote_of(&self, voter: &Identity, kind: Kind) -> Option<(Duration, Vote)> {
        let mut sheets = self.sheets().filter(|(_, sheet)| sheet.kind == kind);
        sheets.find_map(|(place, sheet)| sheet.share_of(voter).map(|(at, it)| (at, self.vote(place, kind, it))))
    }

    /// Whether the voter at this seat of a set has voted here, and so has passed an earlier leaf.
    fn shows(&self, committee: &Committee, seat: usize) -> bool {
        let is_same = |sheet: &Sheet| sheet.committee.sets()[0].id == committee.sets()[0].id;
        self.sheets().any(|(_, sheet)| is_same(sheet) && sheet.shares.get(seat).is_some_and(|it| it.get().is_some()))
    }
}

fn rank(Statement { ballot, height, .. }: &Statement) -> (u64, u32, Height) {
    (ballot.sets.iter().map(|set| u64::from(set.epoch)).fold(0, u64::saturating_add), ballot.term, *height)
}

fn are_rivals(one: &Statement, other: &Statement) -> bool {
    one.height == other.height && one.block != other.block && one.ballot == other.ballot
}

#[derive(Default)]
pub(crate) struct ListedVotes {
    /// In the order in which they came.
    leaves: VecDeque<Leaf>,
    /// The highest votes of those who have fallen silent since a leaf that is gone.
    left: BTreeMap<(Identity, Kind), (Duration, Vote)>,
    /// A single vote for a leaf's rival has come, and the engine has yet to be told.
    pub is_contested: bool,
}

impl ListedVotes {
    /// Earlier leaves are dropped once they lie below `root`.
    pub fn add(&mut self, leaf: Leaf, root: Height) {
        while self.leaves.len() > 1
            && (self.leaves.len() >= ENTRIES_MAX || self.leaves[0].statement.height < root)
            && let Some(old) = self.leaves.pop_front()
        {
            self.keep_last_votes_of(&old);
        }
        self.leaves.push_back(leaf);
    }

    fn keep_last_votes_of(&mut self, old: &Leaf) {
        let floor = rank(&old.statement);
        let later = Vec::from_iter(self.leaves.iter().filter(|leaf| rank(&leaf.statement) > floor).take(2));
        for (place, Sheet { committee, kind, shares }) in old.sheets() {
            for (seat, &(at, share)) in shares.iter().enumerate().filter_map(|(seat, it)| Some((seat, it.get()?))) {
                let key = (committee.members()[seat].card.identity, *kind);
                if !later.iter().any(|leaf| leaf.shows(committee, seat))
                    && self.left.get(&key).is_none_or(|(_, vote)| rank(&vote.statement) < floor)
                {
                    self.left.insert(key, (at, old.vote(place, *kind, share)));
                }
            }
        }
    }

    /// The later of a voter's highest 1b and its highest 2a, with the time when it first came. A list may name any old vote.
    pub fn last_of(&self, voter: &Identity) -> Option<(Duration, Vote)> {
        let highest = |kind| {
            let votes = self.leaves.iter().filter_map(|leaf| leaf.vote_of(voter, kind));
            let votes = votes.chain(self.left.get(&(*voter, kind)).cloned());
            votes.max_by_key(|(at, vote)| (rank(&vote.statement), std::cmp::Reverse(*at)))
        };
        [Kind::OneB, Kind::TwoA].into_iter().filter_map(highest).max_by_key(|(at, _)| *at)
    }

    pub fn has_rival_of(&self, statement: &Statement) -> bool {
        self.leaves.iter().any(|leaf| are_rivals(&leaf.statement, statement))
    }

    /// A voter's 1b votes in the ballot and at the height of this one.
    pub fn one_bs_beside(&self, voter: &Identity, statement: &Statement) -> impl Iterator<Item = Vote> {
        let is_beside =
            |leaf: &&Leaf| leaf.statement.height == statement.height && leaf.statement.ballot == statement.ballot;
        self.leaves.iter().filter(is_beside).filter_map(|leaf| Some(leaf.vote_of(voter, Kind::OneB)?.1))
    }

    pub fn forget(&mut self, voter: &Identity) {
        self.left.retain(|(of, _), _| of != voter);
    }
}
