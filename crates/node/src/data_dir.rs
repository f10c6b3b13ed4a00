//! A process's data directory, format 1.
//!
//! ```text
//! node.toml           the format, the network and the identity that the directory belongs to
//! unused              `init` has begun here, and no process has started since
//! additions           the hash of the last addition to the network that the process has taken on, or of the genesis
//! LEDGER.joined       empty: the validator has been in that ledger, so it runs the ledger's partitions
//! PARTITION.store/    a partition's log and snapshot, and in `owner.toml` whose they are
//!   parties           in a gateway's, a digest of the accounts and operators whose records it has
//! PARTITION.handovers/  its handovers
//! ```

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use chimera_consensus::Record;
use chimera_ops::Author;
use chimera_store::{Durability, Store};
use chimera_types::{Hash, Identity, LedgerId, Network, PartitionId};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::files::{self, Existing, PRIVATE, Stored};
use crate::owner;

const FORMAT: u32 = 1;
const LABEL: &str = "node.toml";
pub const ADDITIONS: &str = "additions";
const JOINED_SUFFIX: &str = ".joined";
const PARTIES: &str = "parties";
const UNUSED: &str = "unused";
/// What [`UNUSED`] holds once `init` has done all its work.
const PREPARED: &[u8] = b"prepared\n";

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

#[derive(Serialize, Deserialize)]
struct Recorded {
    head: Hash,
    /// A damaged file counts as none.
    check: Hash,
}

impl Recorded {
    fn new(head: Hash) -> Recorded {
        Recorded { head, check: Hash::of("chimera/2/additions", &head) }
    }

    fn is_whole(&self) -> bool {
        self.check == Recorded::new(self.head).check
    }
}

/// Holds the directory's lock until it is dropped or the process ends.
pub(crate) struct DataDir {
    path: PathBuf,
    network: RwLock<Arc<Network>>,
    identity: Identity,
    /// The names of the `.joined` files.
    joined: RwLock<BTreeSet<OsString>>,
    _lock: File,
}

fn names_in(folder: &Path) -> Result<BTreeSet<OsString>> {
    let list = || std::fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<Result<_>>();
    list().with_context(|| format!("cannot list {}", folder.display()))
}

impl DataDir {
    /// Locks the directory, which is created if need be.
    pub fn lock(path: &Path, network: Arc<Network>, identity: Identity) -> Result<DataDir> {
        let lock = || {
            chimera_store::create_durably(path)?;
            // An operator may have made it just now.
            files::sync_path(path)?;
            let directory = File::open(path)?;
            match directory.try_lock() {
                Ok(()) => Ok(directory),
                Err(TryLockError::WouldBlock) => bail!("another process is using it"),
                Err(TryLockError::Error(error)) => Err(error.into()),
            }
        };
        let _lock = lock().with_context(|| format!("cannot lock the data directory {}", path.display()))?;
        let mut joined = names_in(path)?;
        joined.retain(|name| name.as_encoded_bytes().ends_with(JOINED_SUFFIX.as_bytes()));
        Ok(DataDir { path: path.into(), network: network.into(), identity, joined: joined.into(), _lock })
    }

    pub fn network(&self) -> Arc<Network> {
        self.network.read().clone()
    }

    /// Records the network's additions. A validator has never voted in those that its disk hadn't recorded, unless the disk
    /// has no such record at all, as after its loss.
    pub fn take_on(&self, network: Arc<Network>, validates: bool) -> Result<()> {
        let path = self.path.join(ADDITIONS);
        let recorded = Stored::read(&path, |bytes| files::parse_toml(bytes).filter(Recorded::is_whole))?.whole();
        *self.network.write() = network.clone();
        match recorded.map(|recorded| recorded.head) {
            Some(head) if head == network.head() => return Ok(()),
            Some(head) => {
                let first = network.additions().iter().position(|addition| addition.previous == head);
                let first = first.with_context(|| {
                    format!(
                        "{} has the addition {head}, which directory.json beside the genesis lacks",
                        self.path.display()
                    )
                })?;
                network.additions()[first..]
                    .iter()
                    .filter(|_| validates)
                    .try_for_each(|new| self.mark_born(new.partition))?;
            }
            None => {}
        }
        files::write_file(
            &path,
            toml::to_string(&Recorded::new(network.head()))?.as_bytes(),
            PRIVATE,
            Existing::Replace,
        )
    }

    /// Begins a partition's log by saying that the key has never voted there.
    pub fn mark_born(&self, partition: PartitionId) -> Result<()> {
        let mut store = Store::open(&self.store(partition)?, Durability::Synced)?;
        Record::Born.append_to(&mut store);
        Ok(store.close()?)
    }

    /// Ignores what a new file system or an interrupted write leaves.
    pub fn is_empty(&self) -> Result<bool> {
        let names = names_in(&self.path)?;
        Ok(names.iter().all(|name| name == "lost+found" || name == UNUSED || name.as_encoded_bytes().starts_with(b".")))
    }

    /// Labels an empty directory, and checks the label of any other.
    pub fn claim(&self) -> Result<()> {
        if self.is_empty()? { self.write_label() } else { self.check_label() }
    }

    /// Whether `init` has begun here, and no process has started since.
    pub fn is_unused(&self) -> Result<bool> {
        files::exists(&self.path.join(UNUSED))
    }

    /// Whether that `init` has also finished.
    pub fn is_prepared(&self) -> bool {
        std::fs::read(self.path.join(UNUSED)).is_ok_and(|text| text == PREPARED)
    }

    pub fn mark_unused(&self, prepared: bool) -> Result<()> {
        files::write_file(&self.path.join(UNUSED), if prepared { PREPARED } else { b"" }, PRIVATE, Existing::Replace)
    }

    /// Must come before the first vote, after which `init` may never touch these logs again.
    pub fn mark_used(&self) -> Result<()> {
        let path = self.path.join(UNUSED);
        if self.is_unused()? {
            let removed = std::fs::remove_file(&path).and_then(|()| files::sync_name(&path));
            removed.with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }

    fn write_label(&self) -> Result<()> {
        let label = Label { format: FORMAT, network: self.network().id(), identity: self.identity };
        files::write_file(&self.path.join(LABEL), toml::to_string(&label)?.as_bytes(), PRIVATE, Existing::Refuse)
    }

    fn check_label(&self) -> Result<()> {
        let (path, shown) = (self.path.join(LABEL), self.path.display());
        ensure!(files::exists(&path)?, "{shown} is not empty and has no {LABEL}, so it is not a data directory");
        let Format { format } = files::read_toml(&path)?;
        ensure!(format == FORMAT, "{shown} has format {format}, and this program reads {FORMAT}");
        let Label { network, identity, .. } = files::read_toml(&path)?;
        ensure!(network == self.network().id(), "{shown} belongs to another network, {network}");
        ensure!(identity == self.identity, "{shown} belongs to another key, {identity}");
        Ok(())
    }

    /// A partition's folder, which is created if need be. One that was made for another owner is refused.
    pub fn store(&self, partition: PartitionId) -> Result<PathBuf> {
        let path = self.store_path(partition);
        owner::claim(&path, &self.network(), partition, self.identity)?;
        Ok(path)
    }

    pub fn store_path(&self, partition: PartitionId) -> PathBuf {
        self.path.join(format!("{}.store", self.network().partition_name(partition)))
    }

    pub fn handovers_path(&self, partition: PartitionId) -> PathBuf {
        self.path.join(format!("{}.handovers", self.network().partition_name(partition)))
    }

    pub fn has_store(&self, partition: PartitionId) -> Result<bool> {
        files::exists(&self.store_path(partition))
    }

    /// The same for a gateway, which keeps only what concerns these parties. A folder that was filled for other keys, or by
    /// 0.1.0 with everybody's bookings, is emptied. Validators have all that it held.
    pub fn mirror_store(&self, partition: PartitionId, parties: &[(Author, Identity)]) -> Result<PathBuf> {
        let (path, parties) = (self.store(partition)?, format!("{}\n", Hash::of("chimera/2/parties", &parties)));
        if Stored::read(&path.join(PARTIES), |found| Some(found == parties.as_bytes()))? == Stored::Whole(true) {
            return Ok(path);
        }
        std::fs::remove_dir_all(&path).with_context(|| format!("cannot empty {}", path.display()))?;
        files::sync_name(&path)?;
        files::write_file(&self.store(partition)?.join(PARTIES), parties.as_bytes(), PRIVATE, Existing::Replace)?;
        Ok(path)
    }

    /// Has a gateway's folder emptied when it is next opened.
    pub fn disown_mirror(&self, partition: PartitionId) -> Result<()> {
        files::write_file(&self.store(partition)?.join(PARTIES), b"", PRIVATE, Existing::Replace)
    }

    pub fn has_joined(&self, ledger: LedgerId) -> bool {
        let network = self.network();
        let began_with_it = |partition| network.first_set(partition, ledger).weight_of(&self.identity) > 0;
        network.partitions_of(ledger).any(began_with_it) || self.joined.read().contains(&self.joined_file(ledger))
    }

    pub fn mark_joined(&self, ledger: LedgerId) -> Result<()> {
        let name = self.joined_file(ledger);
        files::write_file(&self.path.join(&name), b"", PRIVATE, Existing::Replace)?;
        self.joined.write().insert(name);
        Ok(())
    }

    fn joined_file(&self, ledger: LedgerId) -> OsString {
        format!("{}{JOINED_SUFFIX}", self.network().ledger(ledger).name).into()
    }
}
