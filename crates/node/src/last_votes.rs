//! A validator's last votes, in `DATA_DIR.votes/PARTITION`: beside its data directory, so that an old copy of that lacks them.
//!
//! The validator is so its own witness. A vote is put here once its log is synced, and before it is sent. This file isn't
//! synced, so a power cut may leave an earlier vote in it, but never one that the latest log lacks.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use chimera_consensus::Now;
use chimera_types::{Kind, Network, PartitionId, Secret, Vote, encode};

use crate::Replica;
use crate::file_names::file_name;
use crate::files::{PRIVATE, Stored};

/// A 1b and a 2a.
type Votes = [Option<Vote>; 2];

pub(crate) struct LastVotes {
    path: PathBuf,
    /// Open from a vote until the partition rests.
    file: Option<File>,
    /// The log alone is right unless it is old, so the validator carries on.
    is_unwritable: bool,
    votes: Votes,
    /// The log says that it lacks votes, so the file may have some that it will never have.
    awaits_return: bool,
}

fn path_of(data_dir: &Path, network: &Network, partition: PartitionId) -> Result<PathBuf> {
    Ok(std::path::absolute(data_dir)?.with_added_extension("votes").join(file_name(network, partition, "")))
}

/// Their signatures haven't been checked.
fn read(path: &Path) -> Result<impl Iterator<Item = Vote> + use<>> {
    let votes = Stored::read(path, |mut bytes| Votes::deserialize(&mut bytes).ok())?.whole();
    Ok(votes.into_iter().flatten().flatten())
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
        if read(&path)?.any(|vote| vote.signed_by(&secret.vote_key(), network, partition)) {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

impl LastVotes {
    /// Shows the votes to a replica that has just been opened.
    pub fn open(data_dir: &Path, replica: &mut Replica, now: Now) -> Result<LastVotes> {
        let path = path_of(data_dir, replica.sets().network(), replica.sets().partition())?;
        let awaits_return = replica.has_lost_all_votes();
        read(&path)?.filter(|_| !awaits_return).for_each(|vote| replica.show_own_vote(&vote, now));
        let is_unwritable =
            match chimera_store::create_durably(path.parent().unwrap_or(&path)).and_then(|()| open(&path)) {
                Err(cause) if matches!(cause.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem) => {
                    warn(&path, &cause);
                    true
                }
                file => file.map(|_| false).with_context(|| format!("cannot write {}", path.display()))?,
            };
        Ok(LastVotes { path, file: None, is_unwritable, votes: Votes::default(), awaits_return })
    }

    pub fn close_file(&mut self) {
        self.file = None;
    }

    /// A log that has rejoined, or has signed a recovery, makes up for every earlier vote. Call this before that is synced.
    pub fn forget_once_back(&mut self, replica: &Replica) {
        if self.awaits_return && !replica.has_lost_all_votes() {
            self.awaits_return = false;
            self.write(true);
        }
    }

    pub fn note(&mut self, vote: &Vote) {
        let slot = [Kind::OneB, Kind::TwoA].iter().position(|&kind| kind == vote.statement.kind);
        if let Some(last) = slot.map(|slot| &mut self.votes[slot]).filter(|last| last.as_ref() != Some(vote)) {
            *last = Some(vote.clone());
            self.write(false);
        }
    }

    fn write(&mut self, syncs: bool) {
        if self.is_unwritable {
            return;
        }
        let written = self.file.take().map_or_else(|| open(&self.path), Ok).and_then(|file| {
            file.write_all_at(&encode(&self.votes), 0)?;
            if syncs { file.sync_data().map(|()| file) } else { Ok(file) }
        });
        self.file = written.inspect_err(|cause| warn(&self.path, cause)).ok();
        self.is_unwritable = self.file.is_none();
    }
}

fn open(path: &Path) -> io::Result<File> {
    chimera_store::await_descriptor(|| {
        File::options().write(true).create(true).truncate(false).mode(PRIVATE).open(path)
    })
}

fn warn(path: &Path, cause: &io::Error) {
    let path = path.display();
    tracing::warn!(
        "cannot write {path}: {cause}; only a peer can now show this validator that its disk is an old copy"
    );
}
