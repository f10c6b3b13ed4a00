//! Tells a directory on which an older release has gone on after an upgrade from a mere copy of before that upgrade.
//!
//! Both lack the votes in `DATA_DIR.votes`. But a key's votes only rise, so no disk from before the upgrade has one beyond
//! the first that the key cast after it.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use chimera_consensus::Record;
use chimera_consensus::acceptor::Mark;
use chimera_store::{Durability, Store};
use chimera_types::{Disk, Hash, Kind, PartitionId, Statement, encode};
use parking_lot::Mutex;

use crate::data_dir::DataDir;
use crate::files::{self, Existing, PRIVATE, Stored};

const NAME: &str = "upgrade.first";

/// The first 1b in each partition.
type Firsts = BTreeMap<PartitionId, Statement>;

fn check(firsts: &Firsts) -> Hash {
    Hash::of("chimera/3/first-votes", firsts)
}

fn parse(bytes: &[u8]) -> Option<Firsts> {
    borsh::from_slice(bytes).ok().and_then(|(firsts, sum): (Firsts, Hash)| (sum == check(&firsts)).then_some(firsts))
}

/// Whether a log has a 1b beyond `first`. One that has lost votes may only have been shown it.
fn has_passed(data: &DataDir, partition: PartitionId, first: &Statement) -> Result<bool> {
    let mut store = Store::open(&data.store(partition)?, Durability::Synced)?;
    let last = store.recovered().into_iter().rev().find_map(|at| match Record::read(&mut store, at)? {
        Record::Lost(lost) | Record::Voter { lost, .. } if !lost.is_empty() => Some(None),
        Record::Votes(votes) | Record::Voter { votes, .. } => Some(Some(votes)),
        _ => None,
    });
    let decided = store.recovered().into_iter().rev().find_map(|at| match Record::read(&mut store, at)? {
        Record::Quorum(quorum) if quorum.statement.kind == Kind::TwoA => Some(quorum.statement.height),
        _ => None,
    });
    store.check().map_err(anyhow::Error::msg)?;
    let (votes, is_base) = (last.flatten().unwrap_or_default(), data.network().ledgers_of(partition).len() == 1);
    // An older release may stay in a lower term. But a base chain has no vote below what it had decided before.
    let is_beyond = |(voted, first): (Mark, Mark)| {
        (voted.rank, voted.height) > (first.rank, first.height)
            || (is_base && decided.min(Some(voted.height)) > Some(first.height))
    };
    Ok(first
        .ballot
        .ledgers()
        .filter_map(|ledger| votes.votes(ledger).voted.zip(Mark::of(first, ledger)))
        .any(is_beyond))
}

/// The votes with which the last upgrade began, in `DATA_DIR.votes`.
pub(crate) struct FirstVotes {
    path: PathBuf,
    /// `None` unless this process has made an upgrade.
    cast: Mutex<Option<Firsts>>,
}

impl FirstVotes {
    /// At an upgrade, this empties the last votes in `folder` if they are of an earlier one that was given up.
    pub fn open(data: &DataDir, folder: PathBuf, is_upgrade: bool) -> Result<FirstVotes> {
        let (path, network, mut went_back) = (folder.join(NAME), data.network(), false);
        if is_upgrade && let Some(firsts) = Stored::read(&path, parse)?.whole() {
            for (&partition, first) in data.partitions()?.iter().filter_map(|id| firsts.get_key_value(id)) {
                went_back |= has_passed(data, partition, first)?;
            }
        }
        if went_back {
            tracing::warn!(
                "an older release has voted here since the last upgrade, whose last votes are therefore dropped"
            );
            for name in network.partitions().map(|id| network.partition_name(id)).chain([NAME]) {
                files::write_file(&folder.join(name), b"", PRIVATE, Existing::Replace)?;
            }
        }
        Ok(FirstVotes { path, cast: is_upgrade.then(Firsts::new).into() })
    }

    pub fn note(&self, partition: PartitionId, vote: &Statement) -> Result<()> {
        match &mut *self.cast.lock() {
            Some(firsts) if vote.kind == Kind::OneB && !firsts.contains_key(&partition) => {
                firsts.insert(partition, vote.clone());
                self.write(firsts)
            }
            _ => Ok(()),
        }
    }

    /// For a log that returns from a loss. An older release may have run in between, and the coming votes are later than that.
    pub fn forget_earlier_upgrades(&self) -> Result<()> {
        let cast = self.cast.lock();
        if files::exists(&self.path)? { self.write(&cast.clone().unwrap_or_default()) } else { Ok(()) }
    }

    fn write(&self, firsts: &Firsts) -> Result<()> {
        files::write_file(&self.path, &encode(&(firsts, check(firsts))), PRIVATE, Existing::Replace)
    }
}
