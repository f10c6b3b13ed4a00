use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Ballot, Hash, Header, Kind, Statement};

/// The state after a block, as the hashes of its pieces.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub header: Header,
    pub pieces: Vec<Hash>,
}

impl Manifest {
    /// What validators sign to certify this snapshot.
    pub fn statement(&self) -> Statement {
        Statement {
            kind: Kind::Snapshot,
            ballot: Ballot { term: 0, round: 0, sets: self.header.draft.sets() },
            height: self.header.draft.height,
            block: Hash::of("chimera/1/snapshot", self),
        }
    }
}
