//! What a replica needs from storage.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;

use crate::Hash;

/// Where a record lies in a log. Later records have greater positions, across restarts too.
pub type Position = u64;

/// What a disk had stored and can no longer read. A torn tail is no damage.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Damage {
    /// Stretches of the log. They may be reported again until they are dropped.
    pub gaps: Vec<Range<Position>>,
    pub pieces: Vec<Hash>,
}

/// One partition's log and snapshot pieces.
///
/// Writes may be buffered. Whoever drives the replica syncs them before it sends a message that the replica marked
/// as durable, and stops for good if a write or a sync fails.
pub trait Disk {
    /// The records that were there when the log was opened, in order. Called once.
    fn recovered(&mut self) -> Vec<Position>;

    /// Fails for good once a read couldn't be made, for a cause that says nothing about what is stored. Its `None` meant
    /// neither absent nor damaged, so no later write is made, and the driver must stop before it sends or answers anything.
    fn check(&self) -> Result<(), String> {
        Ok(())
    }

    /// What has been found since the last call. The first call gives what opening the log found.
    fn take_damage(&mut self) -> Damage {
        Damage::default()
    }

    /// No record that a gap has taken was longer than this.
    fn bytes_lost_max(&self, _gap: &Range<Position>) -> u64 {
        u64::MAX
    }

    fn append(&mut self, record: Bytes) -> Position;

    /// Whether a record that was appended in this life is synced. A replica only times its disk by this.
    fn is_durable(&self, _position: Position) -> bool {
        true
    }

    /// A record, synced or not. `None` if it was dropped, if [`Disk::take_damage`] will report it, or if [`Disk::check`] fails.
    fn read(&mut self, position: Position) -> Option<Bytes>;

    /// At least the first `length` bytes of a record, or all of it, for one that [`Disk::recovered`] has just checked.
    fn read_start(&mut self, position: Position, _length: usize) -> Option<Bytes> {
        self.read(position)
    }

    /// Allows records before `position` to be dropped, once everything appended so far is synced.
    fn drop_before(&mut self, position: Position);

    /// Stores a piece under its [`Hash::of_bulk`]. It is durable before any record appended later is.
    fn put_piece(&mut self, hash: Hash, piece: Bytes);

    fn has_piece(&mut self, hash: &Hash) -> bool;

    /// A piece, if it is there and still has that hash.
    fn piece(&mut self, hash: &Hash) -> Option<Bytes>;

    /// These pieces, up to the first that [`Disk::piece`] wouldn't give.
    fn pieces_in_order(&mut self, hashes: &[Hash]) -> impl Iterator<Item = Bytes> {
        hashes.iter().map_while(|hash| self.piece(hash))
    }

    /// Allows a piece that was reported as damaged to be dropped, unless it has been put again.
    fn drop_damaged_piece(&mut self, _hash: &Hash) {}

    /// Allows all other pieces that are stored now to be dropped, once everything appended so far is synced.
    fn keep_pieces(&mut self, keep: BTreeSet<Hash>);
}
