//! Which additions to the network a process has taken on, and in which later ones its key can't have voted.
//!
//! That a disk knows nothing of a partition proves nothing, since the key may have run it on an earlier disk. It takes one
//! of two facts: this is the key's first disk, or the key had it before the partition was approved.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::BorshSerialize;
use chimera_ops::Proposal;
use chimera_types::{Addition, Epoch, Hash, LedgerId, Network, SetId, ValidatorSet};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::data_dir::{ADDITIONS, DataDir};
use crate::files::{self, Existing, PRIVATE, Stored};
use crate::{Replica, charters, directory_path, read_directory};

/// Where a base chain stood once this disk had caught up with it.
#[derive(Clone, PartialEq, Serialize, Deserialize, BorshSerialize)]
pub(crate) struct Sighting {
    ledger: LedgerId,
    epoch: Epoch,
    /// The block that began the epoch. A recovery from an older one uses its number again.
    handover: Option<Hash>,
    /// The additions that the ledger had approved in that epoch, if they are all known.
    approved: Option<Vec<Hash>>,
}

impl Sighting {
    pub fn of(replica: &Replica, ledger: LedgerId) -> Sighting {
        Sighting {
            ledger,
            epoch: replica.sets().latest(ledger).id.epoch,
            handover: replica.sets().last_handover(ledger).map(|handover| handover.header.hash()),
            approved: replica.app().approvals_in(replica.sets().latest(ledger).id),
        }
    }

    /// Whether the ledger had yet to approve the addition. No certificate can tell, since an approval may be given again.
    fn precedes(&self, addition: &Addition, directory: &[Arc<Proposal>]) -> bool {
        let (ledger, approvals) = (self.ledger, directory.iter().flat_map(|proposal| proposal.approvals.values()));
        let is_of_this_chain = (approvals.flat_map(|approval| &approval.handovers))
            .filter(|handover| handover.set.id == SetId { ledger, epoch: self.epoch })
            .all(|handover| Some(handover.header.hash()) == self.handover);
        let was_unapproved = self.approved.as_ref().is_some_and(|approved| !approved.contains(&addition.hash()));
        // A ledger approves an addition first in the epoch that this names.
        let is_earlier =
            |set: &Arc<ValidatorSet>| self.epoch < set.id.epoch || (self.epoch == set.id.epoch && was_unapproved);
        is_of_this_chain && addition.sets.get(usize::from(ledger)).is_some_and(is_earlier)
    }
}

/// Since when the key has had this disk. 0.2.0 recorded nothing of that.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize, BorshSerialize)]
struct Tenure {
    is_first_disk: bool,
    sightings: Vec<Sighting>,
}

#[derive(Serialize, Deserialize)]
struct Recorded {
    /// The hash of the last addition that was taken on, or of the genesis.
    head: Hash,
    /// A damaged file counts as none.
    check: Hash,
    #[serde(default)]
    tenure: Tenure,
}

impl Recorded {
    fn new(head: Hash, tenure: Tenure) -> Recorded {
        let check = match tenure == Tenure::default() {
            true => Hash::of("chimera/2/additions", &head),
            false => Hash::of("chimera/3/additions", &(head, &tenure)),
        };
        Recorded { head, check, tenure }
    }

    fn parse(bytes: &[u8]) -> Option<Recorded> {
        let found: Recorded = files::parse_toml(bytes)?;
        (found.check == Recorded::new(found.head, found.tenure.clone()).check).then_some(found)
    }
}

/// All that a disk of 0.2.0 can show of being its key's first. Only `init` begins the logs of the genesis's partitions as unvoted.
fn goes_back_to_init(data: &DataDir) -> Result<bool> {
    let network = data.network();
    let mut first = network.partitions().take(network.genesis().partitions.len());
    first.try_fold(false, |found, partition| Ok(found || data.is_unbroken(partition)?))
}

pub(crate) struct Additions {
    path: PathBuf,
    genesis: PathBuf,
    validates: bool,
    recorded: Mutex<Recorded>,
}

impl Additions {
    /// Takes on the directory's network. That must come before the directory is marked as used.
    pub fn open(data: &DataDir, genesis: &Path, validates: bool) -> Result<Additions> {
        let (path, network) = (data.path().join(ADDITIONS), data.network());
        let found = Stored::read(&path, Recorded::parse)?.whole();
        let is_there = found.is_some();
        let mut recorded = found.unwrap_or_else(|| Recorded::new(network.head(), Tenure::default()));
        let proves_first =
            data.is_unused()? || (validates && recorded.tenure == Tenure::default() && goes_back_to_init(data)?);
        recorded.tenure.is_first_disk |= proves_first;
        let additions = Additions { path, genesis: genesis.into(), validates, recorded: recorded.into() };
        additions.take_on(data, network)?;
        if !is_there || proves_first {
            additions.write(&additions.recorded.lock())?;
        }
        Ok(additions)
    }

    /// Begins the logs of the new partitions in which the key can't have voted. In the others it counts as having lost its disk.
    pub fn take_on(&self, data: &DataDir, network: Arc<Network>) -> Result<()> {
        let mut recorded = self.recorded.lock();
        data.set_network(network.clone());
        let Recorded { head, tenure, .. } = &*recorded;
        charters::keep(data, tenure.is_first_disk && self.validates)?;
        if *head == network.head() {
            return Ok(());
        }
        let first = network.additions().iter().position(|addition| addition.previous == *head);
        let first = first.with_context(|| {
            format!("{} has the addition {head}, which directory.json beside the genesis lacks", data.path().display())
        })?;
        let proposals = read_directory(&directory_path(&self.genesis))?.additions;
        for addition in &network.additions()[first..] {
            let is_listed = proposals.iter().any(|proposal| proposal.addition == *addition);
            let all_precede = tenure.sightings.iter().all(|sighting| sighting.precedes(addition, &proposals));
            if tenure.is_first_disk || (is_listed && !tenure.sightings.is_empty() && all_precede) {
                data.mark_born(addition.partition)?;
            }
        }
        recorded.head = network.head();
        self.write(&recorded)
    }

    pub fn is_first_disk(&self) -> bool {
        self.recorded.lock().tenure.is_first_disk
    }

    /// A validator has caught up with a base chain since it started. Only the first time counts.
    pub fn note(&self, sighting: Sighting) -> Result<()> {
        let mut recorded = self.recorded.lock();
        let Tenure { is_first_disk, sightings } = &mut recorded.tenure;
        if *is_first_disk || sightings.iter().any(|earlier| earlier.ledger == sighting.ledger) {
            return Ok(());
        }
        sightings.push(sighting);
        self.write(&recorded)
    }

    fn write(&self, Recorded { head, tenure, .. }: &Recorded) -> Result<()> {
        let text = toml::to_string(&Recorded::new(*head, tenure.clone()))?;
        files::write_file(&self.path, text.as_bytes(), PRIVATE, Existing::Replace)
    }
}
