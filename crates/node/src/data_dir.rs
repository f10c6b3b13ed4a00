//! A process's data directory.
//!
//! ```text
//! node.toml           the format, the network and the identity that the directory belongs to
//! unused              `init` has begun here, and no process has started since
//! backup              empty: this is a backup, and no process has started on it
//! additions           the last addition to the network that the process has taken on, and since when the key has this disk
//! births              which sides had opened before the key had this disk, and which partitions have had a log on it
//! known-charters      the charters that it has taken on
//! partners/           the base handovers of ledgers whose base chains the process doesn't run
//! LEDGER.joined       empty: the validator has been in that ledger, so it runs the ledger's partitions
//! PARTITION.LEDGER.reclaimed  empty: the validator runs that side for a recovery, though the base chain has lost it
//! PARTITION.store/    a partition's log and snapshot, and in `owner.toml` whose they are
//!   parties           in a gateway's, a digest of the accounts and operators whose records it has
//! PARTITION.handovers/  its handovers, and their `owner.toml`
//! PARTITION.owed/, PARTITION.lost  what its log must get before it is opened, if a start couldn't use its folder
//! N.journal/          a worker's copies of what it has lately appended to its partitions' logs
//! former/             partitions' folders that may have bookings which a recovery has lost
//! ```

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use chimera_consensus::Record;
use chimera_net::Trunk;
use chimera_ops::Author;
use chimera_store::{Durability, FolderLock, Store};
use chimera_types::{Disk, HandoverStore, Hash, Identity, LedgerId, Network, PartitionId, Sets};
use parking_lot::RwLock;

use crate::arrears::{self, append_lost};
use crate::file_names::{file_name, name_in, partition_of_file};
use crate::files::{self, Existing, PRIVATE, Stored};
use crate::former::Former;
use crate::label::{self, Age};
use crate::last_votes::VotesFolder;
use crate::shutdown::may_pass;
use crate::{journals, owner};

pub const ADDITIONS: &str = "additions";
const BACKUP: &str = "backup";
const JOINED_SUFFIX: &str = ".joined";
const RECLAIMED_SUFFIX: &str = ".reclaimed";
const STORE_SUFFIX: &str = ".store";
const PARTIES: &str = "parties";
const UNUSED: &str = "unused";
/// What [`UNUSED`] holds once `init` has done all its work.
const PREPARED: &[u8] = b"prepared\n";

/// Holds the directory's lock until it is dropped or the process ends.
pub(crate) struct DataDir {
    path: PathBuf,
    network: RwLock<Arc<Network>>,
    identity: Identity,
    /// The names of the `.joined` files.
    joined: RwLock<BTreeSet<OsString>>,
    /// It lies beside this directory, and is under the same lock.
    pub votes: VotesFolder,
    _lock: FolderLock,
}

pub(crate) fn names_in(folder: &Path) -> Result<BTreeSet<OsString>> {
    let list = || std::fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<Result<_>>();
    list().with_context(|| format!("cannot list {}", folder.display()))
}

pub(crate) fn store_in(folder: &Path, network: &Network, partition: PartitionId) -> PathBuf {
    folder.join(file_name(network, partition, STORE_SUFFIX))
}

pub(crate) fn handovers_in(folder: &Path, network: &Network, partition: PartitionId) -> PathBuf {
    folder.join(file_name(network, partition, ".handovers"))
}

/// For a command that writes to a process's data directory. The process couldn't open the files that root makes there.
pub fn check_user(data_dir: &Path) -> Result<()> {
    let owner = data_dir.join(label::NAME).metadata().map_or(0, |label| label.uid());
    if owner != 0 && rustix::process::geteuid().is_root() {
        bail!("{} is not root's, so run this as its owner: `sudo -u '#{owner}' chimera ...`", data_dir.display());
    }
    Ok(())
}

/// Whether a partition's folder is a gateway's, which has extracts in place of blocks.
pub fn is_mirror(store: &Path) -> Result<bool> {
    files::exists(&store.join(PARTIES))
}

/// The partitions' folders in a data directory, whether or not the network knows them.
fn stores_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let names = names_in(folder)?.into_iter().filter(|name| name.as_encoded_bytes().ends_with(STORE_SUFFIX.as_bytes()));
    Ok(names.map(|name| folder.join(name)).collect())
}

#[derive(Default)]
struct Folders {
    known: Vec<PartitionId>,
    /// Those of partitions with a ledger whose charter the process has lost. A base chain will bring it again.
    awaiting: Vec<PathBuf>,
}

impl Folders {
    /// It fails if the network lacks a partition that no chain can bring.
    fn of(folder: &Path, network: &Network) -> Result<Folders> {
        let mut folders = Folders::default();
        for store in stores_in(folder)? {
            let is_shared = store.file_name().is_some_and(|name| name.as_encoded_bytes().contains(&b'+'));
            match partition_of_file(network, &store) {
                Some(partition) if !partition.is_opened() => folders.known.push(partition),
                // A gateway follows a partner's base chain too.
                None if !is_shared && is_mirror(&store)? => folders.awaiting.push(store),
                // A folder that can't be read fails later, and alone.
                _ if !is_shared || owner::is_listed(&store).unwrap_or(false) => return Err(unknown(folder, &store)),
                Some(partition) => folders.known.push(partition),
                None => folders.awaiting.push(store),
            }
        }
        Ok(folders)
    }
}

fn unknown(folder: &Path, store: &Path) -> anyhow::Error {
    let (folder, name) = (folder.display(), store.file_stem().unwrap_or_default().display());
    anyhow!("{folder} has the partition {name}, which directory.json beside the genesis lacks, as does charters.json")
}

/// The partitions that have a folder in a data directory. It fails unless the network knows them all.
pub(crate) fn partitions_in(folder: &Path, network: &Network) -> Result<Vec<PartitionId>> {
    let Folders { known, awaiting } = Folders::of(folder, network)?;
    awaiting.first().map_or(Ok(known), |store| Err(unknown(folder, store)))
}

/// Has `sets` adopt the handovers in a log. 0.1.0 kept them nowhere else.
fn keep_handovers(folder: &Path, mut sets: Sets) -> Result<()> {
    let mut store = Store::open(folder, Durability::Lazy)?;
    for position in store.recovered() {
        if let Some(Record::Handover(handover)) = Record::read(&mut store, position) {
            // One that damage has cut off from the first set is of no use.
            let _ = sets.adopt(&handover);
        }
    }
    store.check().map_err(anyhow::Error::msg)
}

impl DataDir {
    /// Locks the directory, which is created if need be.
    pub fn lock(path: &Path, network: Arc<Network>, identity: Identity) -> Result<DataDir> {
        let lock = || {
            chimera_store::create_durably(path)?;
            // An operator may have made it just now.
            files::sync_path(path)?;
            match FolderLock::take(File::open(path)?) {
                Ok(lock) => Ok(lock),
                Err(TryLockError::WouldBlock) => bail!("another process is using it"),
                Err(TryLockError::Error(error)) => Err(error.into()),
            }
        };
        let _lock = lock().with_context(|| format!("cannot lock the data directory {}", path.display()))?;
        let mut joined = names_in(path)?;
        joined.retain(|name| name.as_encoded_bytes().ends_with(JOINED_SUFFIX.as_bytes()));
        let votes = VotesFolder::beside(path)?;
        Ok(DataDir { path: path.into(), network: network.into(), identity, joined: joined.into(), votes, _lock })
    }

    pub fn network(&self) -> Arc<Network> {
        self.network.read().clone()
    }

    pub fn set_network(&self, network: Arc<Network>) {
        *self.network.write() = network;
    }

    pub fn identity(&self) -> Identity {
        self.identity
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Begins a partition's log by saying that the key has never voted there. A log that has begun says for itself.
    pub fn mark_born(&self, partition: PartitionId) -> Result<()> {
        let mut store = Store::open(&self.store(partition)?, Durability::Synced)?;
        if store.recovered().is_empty() && !store.damaged() {
            Record::Born.append_to(&mut store);
        }
        Ok(store.close()?)
    }

    /// Whether a log goes back to the record that the key had never voted, with no gap and no word of lost votes since.
    /// A backup has that word in every log.
    pub fn is_unbroken(&self, partition: PartitionId) -> Result<bool> {
        let (path, network) = (self.store_path(partition), self.network());
        if arrears::owes_mark(&path)?
            || !owner::check(&path, network.id(), &network.partition_name(partition), Some(self.identity))?
        {
            return Ok(false);
        }
        self.pay_arrears(partition)?;
        let mut store = Store::open(&path, Durability::Synced)?;
        let is_intact = |record| match record {
            Some(Record::Lost(lost) | Record::Voter { lost, .. }) => Vec::is_empty(&lost),
            record => record.is_some(),
        };
        let mut records = store.recovered().into_iter().map(|position| Record::read(&mut store, position));
        let is_unbroken = records.next() == Some(Some(Record::Born)) && records.all(is_intact);
        store.check().map_err(anyhow::Error::msg)?;
        Ok(is_unbroken && !store.damaged())
    }

    /// Ignores what a new file system or an interrupted write leaves.
    pub fn is_empty(&self) -> Result<bool> {
        let names = names_in(&self.path)?;
        Ok(names.iter().all(|name| name == "lost+found" || name == UNUSED || name.as_encoded_bytes().starts_with(b".")))
    }

    /// Checks whose directory this is, and completes the logs of a process that was killed.
    pub fn claim(&self) -> Result<Age> {
        let age = self.check_label()?;
        self.complete_logs(age == Age::Current).map(|_| age)
    }

    /// Returns whether the journals were whole. No folder `may_wait` in a directory that older programs open, which know no [`arrears`].
    pub fn complete_logs(&self, may_wait: bool) -> Result<bool> {
        let check = |folder: &str| match partition_of_file(&self.network(), folder.as_ref()) {
            Some(partition) => self.store(partition).map(drop),
            None => self.is_owner_of(&self.path.join(folder)).map(drop),
        };
        let are_whole = !journals::redo(&self.path, may_wait, check)?;
        if !are_whole {
            tracing::warn!("a journal or its end is lost, so its partitions' logs may lack votes. Check the disk");
            let has_journal = |partition: &PartitionId| Trunk::of(&self.network(), *partition) == Trunk::Common;
            self.mark_lost_where(may_wait, has_journal)?;
        }
        journals::remove(&self.path).map(|()| are_whole)
    }

    /// Labels an empty directory, and checks the label of any other. One that is damaged or lost is written again.
    fn check_label(&self) -> Result<Age> {
        if !self.is_empty()? {
            if let Some(age) = self.read_label()? {
                return Ok(age);
            }
            tracing::warn!("found damage on the disk, and repaired it: {} is written again", label::NAME);
        }
        self.write_label().map(|()| Age::Current)
    }

    /// Checks whose directory this is, and changes nothing. It gives `None` if the label is damaged or lost.
    pub fn read_label(&self) -> Result<Option<Age>> {
        let shown = self.path.display();
        match label::check(&self.path, self.network().id(), self.identity)? {
            Stored::Whole(age) => return Ok(Some(age)),
            // A backup that was interrupted has neither file, and its logs may not yet say that they are copies.
            Stored::Absent if !files::exists(&self.path.join(ADDITIONS))? => {
                bail!("{shown} is not empty and has no {}, so it is not a data directory", label::NAME)
            }
            _ => self.check_owners().with_context(|| format!("the {} of {shown} is damaged", label::NAME))?,
        }
        Ok(None)
    }

    /// From now on older programs refuse the directory.
    pub fn write_label(&self) -> Result<()> {
        label::write(&self.path, self.network().id(), self.identity)
    }

    /// The partitions' folders say what the label did.
    fn check_owners(&self) -> Result<()> {
        if !self.names_owner()? {
            bail!("no folder in it says whose it is. Start on an empty directory, without `init`");
        }
        Ok(())
    }

    /// It fails if a partition's folder names another.
    fn names_owner(&self) -> Result<bool> {
        stores_in(&self.path)?.iter().try_fold(false, |is_own, store| Ok(self.is_owner_of(store)? || is_own))
    }

    /// Whether a folder names this owner, even if its partition is unknown. It fails if it names another.
    fn is_owner_of(&self, store: &Path) -> Result<bool> {
        owner::check_as(store, self.network().id(), name_in(store), Some(self.identity))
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
        self.remove(UNUSED)
    }

    /// Ends a partition's log by saying that it may lack votes.
    pub fn mark_lost(&self, partition: PartitionId) -> Result<()> {
        append_lost(&self.store(partition)?, self.network().ledgers_of(partition).to_vec())
    }

    /// The same for these partitions, and for all that await a charter, which may be among them.
    fn mark_lost_where(&self, may_wait: bool, is_in_doubt: impl Fn(&PartitionId) -> bool) -> Result<()> {
        let network = self.network();
        let Folders { known, awaiting } = Folders::of(&self.path, &network)?;
        let put_off = |store: &Path, cause| match may_wait && may_pass(&cause) {
            true => arrears::owe_mark(store).context(cause),
            false => Err(cause),
        };
        for partition in known.into_iter().filter(is_in_doubt) {
            self.mark_lost(partition).or_else(|cause| put_off(&self.store_path(partition), cause))?;
        }
        for store in awaiting {
            let all = Vec::from_iter(0..LedgerId::MAX);
            arrears::pay(&store, &all)
                .and_then(|()| append_lost(&store, all))
                .or_else(|cause| put_off(&store, cause))?;
        }
        Ok(())
    }

    pub fn mark_backup(&self) -> Result<()> {
        files::write_file(&self.path.join(BACKUP), b"", PRIVATE, Existing::Replace)
    }

    /// Marks a backup's logs again before their first use, since they may have lost their ends while it was kept.
    pub fn take_over_backup(&self, age: Age) -> Result<()> {
        let is_marked = self.is_backup()?;
        if is_marked || (age != Age::Current && self.is_unmarked_backup()?) {
            self.mark_lost_where(age == Age::Current, |_| true)?;
        }
        if is_marked { self.remove(BACKUP) } else { Ok(()) }
    }

    /// Backups of format 1 have no mark. But no backup has [`ADDITIONS`], and of the live directories only those of 0.1.0
    /// lack that. Their folders name no owner, and a backup's all do.
    fn is_unmarked_backup(&self) -> Result<bool> {
        Ok(!files::exists(&self.path.join(ADDITIONS))? && !self.is_unused()? && self.names_owner()?)
    }

    /// Only an empty file is the mark. Anything else of that name is the operator's.
    fn is_backup(&self) -> Result<bool> {
        let path = self.path.join(BACKUP);
        let entry = files::exists(&path)?.then(|| path.metadata()).transpose();
        let entry = entry.with_context(|| format!("cannot look at {}", path.display()))?;
        Ok(entry.is_some_and(|entry| entry.is_file() && entry.len() == 0))
    }

    pub fn remove(&self, name: &str) -> Result<()> {
        files::remove(&self.path.join(name))
    }

    /// A partition's folder, which is created if need be, and gets its [`arrears`]. One that was made for another owner is refused.
    pub fn store(&self, partition: PartitionId) -> Result<PathBuf> {
        let path = self.store_path(partition);
        owner::claim(&path, &self.network(), partition, self.identity)?;
        self.pay_arrears(partition).map(|()| path)
    }

    pub fn pay_arrears(&self, partition: PartitionId) -> Result<()> {
        arrears::pay(&self.store_path(partition), &self.network().ledgers_of(partition))
    }

    pub fn store_path(&self, partition: PartitionId) -> PathBuf {
        store_in(&self.path, &self.network(), partition)
    }

    /// The same for the folder of a partition's handovers, once it has one.
    pub fn claim_handovers(&self, partition: PartitionId) -> Result<()> {
        let path = self.handovers_path(partition);
        if files::exists(&path)? {
            owner::claim_handovers(&path, &self.network(), partition, self.identity)?;
        }
        Ok(())
    }

    pub fn handovers_path(&self, partition: PartitionId) -> PathBuf {
        handovers_in(&self.path, &self.network(), partition)
    }

    /// The partitions that have a folder here, without those that await a charter.
    pub fn partitions(&self) -> Result<Vec<PartitionId>> {
        Ok(Folders::of(&self.path, &self.network())?.known)
    }

    /// A partition's folder at a gateway, which keeps only what concerns these parties. A folder that was filled for other keys, or by
    /// 0.1.0 with everybody's bookings, is set aside. Only its handovers lead to the validators, so those stay.
    pub fn mirror_store(
        &self,
        partition: PartitionId,
        parties: &[(Author, Identity)],
        handovers: Arc<dyn HandoverStore>,
    ) -> Result<PathBuf> {
        let (path, parties) = (self.store(partition)?, format!("{}\n", Hash::of("chimera/2/parties", &parties)));
        if Stored::read(&path.join(PARTIES), |found| Some(found == parties.as_bytes()))? == Stored::Whole(true) {
            return Ok(path);
        }
        // A new folder has only its owner's name.
        if names_in(&path)?.len() > 1 {
            keep_handovers(&path, Sets::new(self.network(), partition).with_store(handovers, 1))?;
            Former::of(&path).set_aside()?;
        } else if partition.is_opened() {
            // A first booking waits for this. A folder that loses the file is only fetched again.
            let made = files::create_unsynced(&path.join(PARTIES), parties.as_bytes());
            return made.with_context(|| format!("cannot write to {}", path.display())).map(|()| path);
        }
        files::write_file(&self.store(partition)?.join(PARTIES), parties.as_bytes(), PRIVATE, Existing::Replace)?;
        Ok(path)
    }

    /// Has a gateway's folder set aside when it is next opened.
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

    pub fn reclaimed(&self) -> Result<Vec<(PartitionId, LedgerId)>> {
        let network = self.network();
        let parse = |name: &OsString| {
            let (side, ledger) = name.to_str()?.strip_suffix(RECLAIMED_SUFFIX)?.split_once('.')?;
            partition_of_file(&network, side.as_ref()).zip(network.ledger_named(ledger))
        };
        Ok(names_in(&self.path)?.iter().filter_map(parse).collect())
    }

    pub fn mark_reclaimed(&self, side: PartitionId, ledger: LedgerId, is_reclaimed: bool) -> Result<()> {
        let network = self.network();
        let name = file_name(&network, side, &format!(".{}{RECLAIMED_SUFFIX}", network.ledger(ledger).name));
        match is_reclaimed {
            true => files::write_file(&self.path.join(name), b"", PRIVATE, Existing::Replace),
            false => self.remove(&name),
        }
    }

    fn joined_file(&self, ledger: LedgerId) -> OsString {
        format!("{}{JOINED_SUFFIX}", self.network().ledger(ledger).name).into()
    }
}
