//! The rules that a block executes under, which are those of the release that made it.
//!
//! A header names its rules in the domains of its `body` and `channels` hashes, so its shape never changes. A chain
//! never goes back to older rules. There is one state machine, which asks a flag below wherever releases differ.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Draft, Hash};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Rules {
    /// Those of 0.1.0, and of every partition's origin.
    #[default]
    V1,
    /// Those of 0.2.0.
    V2,
}

impl Rules {
    pub const LATEST: Rules = Rules::V2;
    /// Newest first.
    pub const ALL: [Rules; 2] = [Rules::V2, Rules::V1];

    /// The number in hash domains, and the format of a snapshot taken under these rules.
    pub fn number(self) -> u32 {
        self as u32 + 1
    }

    pub fn numbered(number: u32) -> Option<Rules> {
        Rules::ALL.into_iter().find(|rules| rules.number() == number)
    }

    /// The rules of a block whose entries have these hashes. There are none if the entries aren't the block's.
    pub fn of(draft: &Draft, entries: &[Hash]) -> Option<Rules> {
        Rules::ALL.into_iter().find(|rules| rules.body_digest(entries) == draft.body)
    }

    /// The digest for [`Draft::body`], from the hashes of the entries.
    pub fn body_digest(self, entries: &[Hash]) -> Hash {
        self.digest("body", entries)
    }

    /// Hashes a value in a domain that names these rules.
    pub fn digest(self, what: &str, value: &(impl BorshSerialize + ?Sized)) -> Hash {
        Hash::of(&format!("chimera/{}/{what}", self.number()), value)
    }
}

/// The flags. Each says what newer rules do, and its comment what older ones did instead.
impl Rules {
    // Blocks and their order.

    // Channels, keys and validator sets.

    // Units, keys of operations, and their answers.

    // Holds and bookings.

    // Snapshots.

    /// Whether this program can write the state of a block under these rules. It writes only the newest format.
    pub fn takes_snapshots(self) -> bool {
        self == Rules::LATEST
    }
}
