//! The highest votes that this key has sent. A driver keeps them apart from the log, so that they show it to be an old copy.
//!
//! ```text
//! now             2 u8 | Vec<Vote>
//! up to 0.4.0     Option<Vote> | Option<Vote>
//! ```
//!
//! Any bytes may follow. Votes are signed, so those of a torn file or of another network prove nothing.

use borsh::BorshDeserialize;
use chimera_types::{LedgerId, SetId, Statement, Vote, encode};

use super::rollback::{counted_for, is_member, is_signed};
use crate::acceptor::Mark;
use crate::context::Context;

const FORMAT: u8 = 2;

#[derive(Default)]
pub(crate) struct LastVotes {
    /// Each with the ledgers for which it may be the highest.
    votes: Vec<(Vote, Vec<LedgerId>)>,
    /// Some have been forgotten, and the driver has yet to be told.
    has_shrunk: bool,
}

/// The votes in what a driver has stored. Their signatures haven't been checked.
pub fn decode_last_votes(mut bytes: &[u8]) -> Vec<Vote> {
    let votes = match bytes.split_first() {
        Some((&FORMAT, mut rest)) => Vec::deserialize(&mut rest),
        _ => <[Option<Vote>; 2]>::deserialize(&mut bytes).map(|pair| pair.into_iter().flatten().collect()),
    };
    votes.unwrap_or_default()
}

impl LastVotes {
    pub fn decode(cx: &Context, bytes: &[u8]) -> LastVotes {
        let with_ledgers = |vote: Vote| {
            let own = vote.statement.ballot.ledgers().filter(|&ledger| own_set(cx, &vote.statement, ledger).is_some());
            let ledgers = own.collect();
            (vote, ledgers)
        };
        LastVotes { votes: decode_last_votes(bytes).into_iter().map(with_ledgers).collect(), has_shrunk: false }
    }

    fn encode(&self) -> Vec<u8> {
        encode(&(FORMAT, Vec::from_iter(self.votes.iter().map(|(vote, _)| vote))))
    }

    /// Keeps the highest 1b and 2a for each ledger, which need not be the latest. Returns what to store, if that has changed.
    ///
    /// A vote replaces another only for the ledgers that it counts for. So the last one for a ledger that the validator has
    /// left stays, and shows up a copy on which it still serves that.
    pub fn note(&mut self, cx: &Context, vote: &Vote) -> Option<Vec<u8>> {
        let (new, served) = (&vote.statement, counted_for(cx, &vote.statement));
        if served.is_empty() || self.votes.iter().any(|(old, _)| old == vote) {
            return None;
        }
        self.votes.retain_mut(|(Vote { statement: old, .. }, ledgers)| {
            let is_passed = |ledger| old.kind == new.kind && Mark::of(old, ledger) <= Mark::of(new, ledger);
            ledgers.retain(|&ledger| !(served.contains(&ledger) && is_passed(ledger)));
            !ledgers.is_empty()
        });
        self.votes.push((vote.clone(), served));
        Some(self.encode())
    }

    /// Whether this key has really signed such a vote.
    pub fn has(&self, cx: &Context, is_such: impl Fn(&Statement) -> bool) -> bool {
        self.votes.iter().any(|(vote, _)| is_such(&vote.statement) && is_signed(cx, vote))
    }

    pub fn forget(&mut self, is_void: impl Fn(&Statement) -> bool) {
        self.has_shrunk |= self.votes.extract_if(.., |(vote, _)| is_void(&vote.statement)).count() > 0;
    }

    /// What to store, if votes have been forgotten since the last call.
    pub fn take_shrunk(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.has_shrunk).then(|| self.encode())
    }
}

/// The set under which a vote of this key counts for a ledger, or may.
pub(super) fn own_set(cx: &Context, vote: &Statement, ledger: LedgerId) -> Option<SetId> {
    vote.ballot.sets.iter().copied().find(|&id| id.ledger == ledger && is_member(cx, id) != Some(false))
}
