//! Sets of votes and of quorums, as bitmaps.

use chimera_types::{Kind, LedgerId};

pub const PROPOSALS_MAX: usize = 31;

/// One bit for each proposal's 1b and 2a.
pub type Votes = u64;
/// [`Votes`] for each of two ledgers: the votes for which that ledger has a quorum.
pub type Facts = u128;

/// A disk has been lost, so its validator's nonce exists.
pub const WIPED: Facts = 1 << 63;

pub fn vote(kind: Kind, proposal: usize) -> Votes {
    1 << (2 * proposal + usize::from(kind == Kind::TwoA))
}

pub fn quorums(ledger: LedgerId, votes: Votes) -> Facts {
    Facts::from(votes) << (64 * u32::from(ledger))
}

pub fn polka(ledger: LedgerId, proposal: usize) -> Facts {
    quorums(ledger, vote(Kind::OneB, proposal))
}

pub fn decision(ledger: LedgerId, proposal: usize) -> Facts {
    quorums(ledger, vote(Kind::TwoA, proposal))
}

pub fn votes_of(ledger: LedgerId, facts: Facts) -> Votes {
    (facts >> (64 * u32::from(ledger))) as Votes
}

pub fn holds(needed: Facts, facts: Facts) -> bool {
    needed & !facts == 0
}

/// Drops each set that contains another.
pub fn minimal(mut sets: Vec<Facts>) -> Vec<Facts> {
    sets.sort_by_key(|set| (set.count_ones(), *set));
    let mut kept: Vec<Facts> = Vec::new();
    for set in sets {
        if !kept.iter().any(|&smaller| holds(smaller, set)) {
            kept.push(set);
        }
    }
    kept
}

/// Every way to choose one set from each list, joined.
pub fn product(lists: impl IntoIterator<Item = Vec<Facts>>) -> Vec<Facts> {
    let join = |so_far: Vec<Facts>, list: Vec<Facts>| {
        minimal(so_far.iter().flat_map(|one| list.iter().map(move |other| one | other)).collect())
    };
    lists.into_iter().fold(vec![0], join)
}
