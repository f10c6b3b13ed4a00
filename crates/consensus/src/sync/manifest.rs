use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_types::{Ballot, Frozen, Hash, Header, Kind, Piece, Statement};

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

/// A frozen state that is waiting to be written.
pub struct SnapshotJob {
    pub(crate) header: Header,
    pub(crate) frozen: Box<dyn Frozen>,
}

impl SnapshotJob {
    /// Hands each piece that may be new to `store`, which must make it durable among the partition's pieces.
    pub fn run<E>(self, mut store: impl FnMut(Hash, Bytes) -> Result<(), E>) -> Result<Arc<Manifest>, E> {
        let stored = self
            .frozen
            .pieces()
            .map(|Piece { hash, bytes }| bytes.map_or(Ok(()), |bytes| store(hash, bytes)).map(|()| hash));
        Ok(Arc::new(Manifest { pieces: stored.collect::<Result<_, E>>()?, header: self.header }))
    }
}
