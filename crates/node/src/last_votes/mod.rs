//! A validator's last votes, in `DATA_DIR.votes`: beside its data directory, so that an old copy of that lacks them.
//!
//! The validator is so its own witness. A vote is put here once its log is synced, and before it is sent. These files aren't
//! synced, so a power cut may leave an earlier vote in them, but never one that the latest log lacks. The replica says what to
//! store, and what it shows.
//!
//! A base chain has a file of its own, named after it, so that it waits for no other partition. All others have [`slots`] in one
//! file. These files stay open, so a vote costs one write. Up to 0.5.0 every partition had its own, which counts until the
//! partition has a slot.

mod file;
mod slots;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use chimera_consensus::decode_last_votes;
use chimera_types::{Network, PartitionId, Secret, Vote};
use parking_lot::Mutex;

pub(crate) use self::file::Unwritable;
use self::file::VoteFile;
use self::slots::{Index, SharedFile, Tenant};
use crate::Replica;
use crate::file_names::file_name;
use crate::files::Stored;

/// The folder of one data directory.
pub(crate) struct VotesFolder {
    path: PathBuf,
    shared: Mutex<Option<Arc<SharedFile>>>,
}

/// Where one partition's are.
pub(crate) enum LastVotes {
    Own(VoteFile),
    Shared(Tenant),
}

fn read_own(path: &Path) -> Result<Vec<u8>> {
    Ok(Stored::read(path, |bytes| Some(bytes.to_vec()))?.whole().unwrap_or_default())
}

/// What a validator has stored for a partition. The signatures haven't been checked.
pub fn read_last_votes(data_dir: &Path, network: &Network, partition: PartitionId) -> Result<Vec<Vote>> {
    let found = VotesFolder::beside(data_dir)?.read_all(network, [partition])?;
    Ok(found.into_iter().flat_map(|(_, _, votes)| votes).collect())
}

impl VotesFolder {
    /// It touches nothing.
    pub fn beside(data_dir: &Path) -> Result<VotesFolder> {
        Ok(VotesFolder { path: std::path::absolute(data_dir)?.with_added_extension("votes"), shared: Mutex::default() })
    }

    fn read_all(
        &self,
        network: &Network,
        partitions: impl IntoIterator<Item = PartitionId>,
    ) -> Result<Vec<(PartitionId, PathBuf, Vec<Vote>)>> {
        let shared = self.path.join(slots::NAME);
        let file = VoteFile::read_only(&shared)?;
        let index = file.as_ref().map(Index::of).transpose()?.unwrap_or_default();
        let read = |partition| {
            let own = self.path.join(file_name(network, partition, ""));
            let (bytes, path) = match file.as_ref().zip(index.get(partition)) {
                Some((file, slot)) => (slot.read(file)?, shared.clone()),
                None => (read_own(&own)?, own),
            };
            Ok((partition, path, decode_last_votes(&bytes)))
        };
        partitions.into_iter().map(read).collect()
    }

    /// Where there is a vote of this key in one of the partitions, if anywhere.
    pub fn find(
        &self,
        network: &Network,
        secret: &Secret,
        partitions: impl IntoIterator<Item = PartitionId>,
    ) -> Result<Option<PathBuf>> {
        let is_own = |vote: &Vote, partition| vote.signed_by(&secret.vote_key(), network, partition);
        let mut all = self.read_all(network, partitions)?.into_iter();
        Ok(all.find(|(partition, _, votes)| votes.iter().any(|vote| is_own(vote, *partition))).map(|(_, path, _)| path))
    }

    /// Also returns what is stored. It fails if that can't be written, or a later start would trust an old copy.
    pub fn open(&self, network: &Network, partition: PartitionId) -> Result<(LastVotes, Vec<u8>)> {
        let own = self.path.join(file_name(network, partition, ""));
        if network.ledgers_of(partition).len() == 1 {
            let stored = read_own(&own)?;
            return Ok((LastVotes::Own(VoteFile::create(&own, Duration::ZERO)?), stored));
        }
        // A start that ends before it votes leaves the older release its files, and no slot that would hide them later.
        let tenant = Tenant::of(self.shared()?, partition);
        let stored = tenant.read()?.map_or_else(|| read_own(&own), Ok)?;
        if tenant.has_durable_slot() {
            // Nothing reads it any more, so it may as well stay.
            _ = std::fs::remove_file(own);
        }
        Ok((LastVotes::Shared(tenant), stored))
    }

    fn shared(&self) -> Result<Arc<SharedFile>> {
        let mut shared = self.shared.lock();
        let file = shared.take().map_or_else(|| SharedFile::open(&self.path).map(Arc::new), Ok)?;
        Ok(shared.insert(file).clone())
    }
}

impl LastVotes {
    /// Call this before the log is written.
    pub fn shrink(&mut self, replica: &mut Replica) -> Result<()> {
        replica.take_shrunk_last_votes().map_or(Ok(()), |bytes| self.write(&bytes)?.sync())
    }

    /// The vote must not be sent if this fails.
    pub fn note(&mut self, replica: &mut Replica, vote: &Vote) -> Result<()> {
        replica.note_last_vote(vote).map_or(Ok(()), |bytes| self.write(&bytes).map(drop))
    }

    fn write(&mut self, bytes: &[u8]) -> Result<&VoteFile> {
        match self {
            LastVotes::Own(file) => file.write_at(bytes, 0).map(|()| &*file),
            LastVotes::Shared(tenant) => tenant.write(bytes),
        }
    }
}

#[cfg(test)]
mod tests;
