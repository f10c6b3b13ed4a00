//! What an application with secrets shows to followers, in place of its blocks and snapshots.

use bytes::Bytes;

use crate::{Execution, Hash, Header, Height, Identity};

/// The most bytes of extracts in one message, which leaves room in a frame. A longer one is fetched in slices.
pub const EXTRACT_BYTES_MAX: usize = 7 << 20;

/// Reads a piece of a snapshot from the replica's disk.
pub type PieceSource<'a> = &'a mut dyn FnMut(&Hash) -> Option<Bytes>;

/// A block as a follower has applied it.
pub struct Applied {
    pub execution: Execution,
    /// The hashes of its entries that are by the follower's parties.
    pub entries: Vec<Hash>,
    /// Whether their outcomes came too.
    pub has_outcomes: bool,
}

/// What an unchecked extract claims to have for a follower's parties.
pub struct Glance {
    /// The hashes of their entries.
    pub entries: Vec<Hash>,
    /// Whether it changes any of their records or rights.
    pub has_news: bool,
}

/// `keys` are those that have vouched for a follower, and `snapshot` the pieces of a manifest.
pub trait Views {
    /// At a validator: all that the follower may know of an executed block, with its proof against the header. There is
    /// none for a block that was forgotten, or made under rules without extracts.
    fn extract(&self, block: &Hash, keys: &[Identity]) -> Option<Bytes>;

    /// No extract of a block at this height or below will be asked for any more.
    fn forget_extracts(&mut self, up_to: Height);

    /// At a validator: tells the follower which pieces make up its share of a snapshot.
    fn guide(&mut self, snapshot: &[Hash], keys: &[Identity], disk: PieceSource) -> Option<Bytes>;

    /// At a validator: one of those pieces.
    fn exported_piece(
        &mut self,
        snapshot: &[Hash],
        piece: &Hash,
        keys: &[Identity],
        disk: PieceSource,
    ) -> Option<Bytes>;

    /// At a follower: like [`crate::Application::execute`]. An error shows that the extract was forged, or that a part
    /// of it was withheld. It says nothing of the block.
    fn apply(&mut self, header: &Header, extract: &[u8]) -> Result<Applied, String>;

    /// At a follower: tells whether a block can wait. It can't if this gives `None`.
    fn glance(&self, _extract: &[u8]) -> Option<Glance> {
        None
    }

    /// At a follower whose log has lost an extract that it had applied: checks another copy, and returns what to log.
    fn recheck(&self, block: &Hash, extract: &[u8]) -> Option<Bytes>;

    /// At a follower: checks a guide, and returns what [`crate::Application::restore`] is to be given. That is some
    /// pieces, and then those with these hashes.
    fn open_guide(&self, snapshot: &[Hash], guide: &[u8]) -> Option<(Vec<Bytes>, Vec<Hash>)>;
}
