//! A validator's last votes, in `DATA_DIR.votes/PARTITION`: beside its data directory, so that an old copy of that lacks them.
//!
//! The validator is so its own witness. A vote is put here once its log is synced, and before it is sent. This file isn't
//! synced, so a power cut may leave an earlier vote in it, but never one that the latest log lacks. The replica says what to
//! store, and what it shows.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use chimera_consensus::decode_last_votes;
use chimera_store::StoreError;
use chimera_types::{Network, PartitionId, Secret, Vote};

use crate::Replica;
use crate::file_names::file_name;
use crate::files::{PRIVATE, Stored};

/// No file stays open, since a process may have thousands of partitions.
pub(crate) struct LastVotes {
    path: PathBuf,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot write {}, where a validator must keep its last votes", .0.display())]
pub(crate) struct Unwritable(PathBuf);

fn path_of(data_dir: &Path, network: &Network, partition: PartitionId) -> Result<PathBuf> {
    Ok(std::path::absolute(data_dir)?.with_added_extension("votes").join(file_name(network, partition, "")))
}

fn read(path: &Path) -> Result<Vec<u8>> {
    Ok(Stored::read(path, |bytes| Some(bytes.to_vec()))?.whole().unwrap_or_default())
}

/// Where there is a vote of this key, if anywhere.
pub(crate) fn find(data_dir: &Path, network: &Network, secret: &Secret) -> Result<Option<PathBuf>> {
    find_in(data_dir, network, secret, network.partitions())
}

pub(crate) fn find_in(
    data_dir: &Path,
    network: &Network,
    secret: &Secret,
    partitions: impl IntoIterator<Item = PartitionId>,
) -> Result<Option<PathBuf>> {
    for partition in partitions {
        let path = path_of(data_dir, network, partition)?;
        if decode_last_votes(&read(&path)?).iter().any(|vote| vote.signed_by(&secret.vote_key(), network, partition)) {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

impl LastVotes {
    /// Also returns what the file has. It fails if that can't be written, or a later start would trust an old copy.
    pub fn open(data_dir: &Path, network: &Network, partition: PartitionId) -> Result<(LastVotes, Vec<u8>)> {
        let last_votes = LastVotes { path: path_of(data_dir, network, partition)? };
        let (stored, folder) = (read(&last_votes.path)?, last_votes.path.parent().expect("the path has a folder"));
        chimera_store::create_durably(folder)
            .and_then(|()| last_votes.write(&[]))
            .with_context(|| last_votes.failure())?;
        Ok((last_votes, stored))
    }

    /// Call this before the log is written.
    pub fn shrink(&self, replica: &mut Replica) -> Result<()> {
        let Some(bytes) = replica.take_shrunk_last_votes() else { return Ok(()) };
        self.judge(self.write(&bytes).and_then(|file| file.sync_data()))
    }

    /// The vote must not be sent if this fails.
    pub fn note(&self, replica: &mut Replica, vote: &Vote) -> Result<()> {
        let Some(bytes) = replica.note_last_vote(vote) else { return Ok(()) };
        self.judge(self.write(&bytes).map(drop))
    }

    /// A disk that fails here ends the process as one does that fails in a log.
    fn judge(&self, written: io::Result<()>) -> Result<()> {
        let of_disk = |cause| StoreError::io(self.path.display().to_string(), "write", cause);
        written.map_err(of_disk).with_context(|| self.failure())
    }

    fn write(&self, bytes: &[u8]) -> io::Result<File> {
        let file = chimera_store::await_descriptor(|| {
            File::options().write(true).create(true).truncate(false).mode(PRIVATE).open(&self.path)
        })?;
        file.write_all_at(bytes, 0).map(|()| file)
    }

    fn failure(&self) -> Unwritable {
        Unwritable(self.path.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shutdown::is_failed_io;

    #[test]
    fn a_write_that_the_disk_fails_is_a_failure_of_the_disk() {
        let last_votes = LastVotes { path: "votes/hotel".into() };
        let judge = |errno: rustix::io::Errno| is_failed_io(&last_votes.judge(Err(errno.into())).unwrap_err());
        assert_eq!([rustix::io::Errno::IO, rustix::io::Errno::NOSPC].map(judge), [true, false]);
    }
}
