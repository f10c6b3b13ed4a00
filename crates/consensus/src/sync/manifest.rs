use std::sync::Arc;

use bytes::Bytes;
pub use chimera_types::Manifest;
use chimera_types::{Frozen, Hash, Header, Piece};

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
