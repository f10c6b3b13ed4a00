//! The highest votes that this key has sent. A driver keeps them apart from the log, so that they show it to be an old copy.
//!
//! ```text
//! now             2 u8 | Vec<Vote>
//! up to 0.4.0     Option<Vote> | Option<Vote>
//! ```
//!
//! Any bytes may follow. Votes are signed, so those of a torn file or of another network prove nothing.

use borsh::BorshDeserialize;
use chimera_types::{LedgerId, Statement, Vote, encode};

use super::rollback::{counted_for, is_signed};
use crate::acceptor::Mark;
use crate::context::Context;

const FORMAT: u8 = 2;

#[derive(Default)]
pub(crate) struct LastVotes {
    votes: Vec<Vote>,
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
    pub fn decode(bytes: &[u8]) -> LastVotes {
        LastVotes { votes: decode_last_votes(bytes), has_shrunk: false }
    }

    fn encode(&self) -> Vec<u8> {
        encode(&(FORMAT, &self.votes))
    }

    /// Keeps the highest 1b and 2a for each ledger, which need not be the latest. Returns what to store, if that has changed.
    pub fn note(&mut self, cx: &Context, vote: &Vote) -> Option<Vec<u8>> {
        let new = &vote.statement;
        if self.votes.contains(vote) || counted_for(cx, new).is_empty() {
            return None;
        }
        let is_above = |old: &Statement, ledger: LedgerId| Mark::of(old, ledger) > Mark::of(new, ledger);
        self.votes.retain(|Vote { statement: old, .. }| {
            old.kind != new.kind || counted_for(cx, old).into_iter().any(|ledger| is_above(old, ledger))
        });
        self.votes.push(vote.clone());
        Some(self.encode())
    }

    /// Whether this key has really signed such a vote.
    pub fn has(&self, cx: &Context, is_such: impl Fn(&Statement) -> bool) -> bool {
        self.votes.iter().any(|vote| is_such(&vote.statement) && is_signed(cx, vote))
    }

    pub fn forget(&mut self, is_void: impl Fn(&Statement) -> bool) {
        self.has_shrunk |= self.votes.extract_if(.., |vote| is_void(&vote.statement)).count() > 0;
    }

    /// What to store, if votes have been forgotten since the last call.
    pub fn take_shrunk(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.has_shrunk).then(|| self.encode())
    }
}
