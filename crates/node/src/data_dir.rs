//! A process's data directory, format 1.
//!
//! ```text
//! node.toml           the format, the network and the identity that the directory belongs to
//! LEDGER.joined       empty: the validator has been in that ledger, so it runs the ledger's partitions
//! PARTITION.store/    a partition's log and snapshot
//! ```

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use chimera_types::{Hash, Identity, LedgerId, Network, PartitionId};
use serde::{Deserialize, Serialize};

use crate::files::{self, Existing, PRIVATE};

const FORMAT: u32 = 1;
const LABEL: &str = "node.toml";

#[derive(Deserialize)]
struct Format {
    format: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Label {
    format: u32,
    network: Hash,
    identity: Identity,
}

/// Holds the directory's lock until it is dropped or the process ends.
pub(crate) struct DataDir {
    path: PathBuf,
    network: Arc<Network>,
    identity: Identity,
    _lock: File,
}

impl DataDir {
    /// Locks the directory, which is created if need be.
    pub fn lock(path: &Path, network: Arc<Network>, identity: Identity) -> Result<DataDir> {
        let lock = || {
            chimera_store::create_durably(path)?;
            // An operator may have made it just now.
            files::sync_name(path)?;
            let directory = File::open(path)?;
            match directory.try_lock() {
                Ok(()) => Ok(directory),
                Err(TryLockError::WouldBlock) => bail!("another process is using it"),
                Err(TryLockError::Error(error)) => Err(error.into()),
            }
        };
        let _lock = lock().with_context(|| format!("cannot lock the data directory {}", path.display()))?;
        Ok(DataDir { path: path.into(), network, identity, _lock })
    }

    /// Ignores what a new file system or an interrupted write leaves.
    pub fn is_empty(&self) -> Result<bool> {
        let names = std::fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
        Ok(names.iter().all(|name| name == "lost+found" || name.as_encoded_bytes().starts_with(b".")))
    }

    pub fn write_label(&self) -> Result<()> {
        let label = Label { format: FORMAT, network: self.network.id(), identity: self.identity };
        files::write_file(&self.path.join(LABEL), toml::to_string(&label)?.as_bytes(), PRIVATE, Existing::Refuse)
    }

    pub fn check_label(&self) -> Result<()> {
        let (path, shown) = (self.path.join(LABEL), self.path.display());
        ensure!(path.exists(), "{shown} is not empty and has no {LABEL}, so it is not a data directory");
        let Format { format } = files::read_toml(&path)?;
        ensure!(format == FORMAT, "{shown} has format {format}, and this program reads {FORMAT}");
        let Label { network, identity, .. } = files::read_toml(&path)?;
        ensure!(network == self.network.id(), "{shown} belongs to another network, {network}");
        ensure!(identity == self.identity, "{shown} belongs to another key, {identity}");
        Ok(())
    }

    pub fn store(&self, partition: PartitionId) -> PathBuf {
        self.path.join(format!("{}.store", self.network.partition_name(partition)))
    }

    pub fn has_joined(&self, ledger: LedgerId) -> bool {
        self.network.ledger(ledger).set.weight_of(&self.identity) > 0 || self.joined_file(ledger).exists()
    }

    pub fn mark_joined(&self, ledger: LedgerId) -> Result<()> {
        files::write_file(&self.joined_file(ledger), b"", PRIVATE, Existing::Replace)
    }

    fn joined_file(&self, ledger: LedgerId) -> PathBuf {
        self.path.join(format!("{}.joined", self.network.ledger(ledger).name))
    }
}
