//! Ties a partition's folder to one network, partition and key.
//!
//! A log is replayed without checking its signatures again. So another network's folder would answer reads, and another
//! validator's would pass for this one's votes.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use chimera_consensus::Record;
use chimera_store::{Durability, Store};
use chimera_types::{Disk, Hash, Identity, LedgerId, Network, PartitionId, ProofError, Sets};
use serde::{Deserialize, Serialize};

use crate::files::{self, Existing, PRIVATE, Stored};
use crate::handover_store;

const OWNER: &str = "owner.toml";
/// A log with this many signatures that are all wrong is not searched further.
const SIGNATURES_TRIED_MAX: usize = 256;

#[derive(PartialEq, Serialize, Deserialize)]
struct Owner {
    network: Hash,
    partition: String,
    identity: Identity,
    /// Tells a damaged file, which is written anew, from another owner's.
    check: Hash,
}

impl Owner {
    /// An opened partition's name comes with its serial, since an added one may have the same ledgers.
    fn of(network: &Network, partition: PartitionId, identity: Identity) -> Owner {
        let serial = if partition.is_opened() { format!("@{}", partition.serial()) } else { String::new() };
        Owner::new(network.id(), &format!("{}{serial}", network.partition_name(partition)), identity)
    }

    fn new(network: Hash, partition: &str, identity: Identity) -> Owner {
        let check = Hash::of("chimera/1/owner", &(network, partition, identity));
        Owner { network, partition: partition.into(), identity, check }
    }

    fn parse(bytes: &[u8]) -> Option<Owner> {
        let found: Owner = files::parse_toml(bytes)?;
        (found == Owner::new(found.network, &found.partition, found.identity)).then_some(found)
    }
}

/// Whether the folder names an owner. It is refused if that is another, or has another key than the one given.
pub(crate) fn check(folder: &Path, network: Hash, partition: &str, identity: Option<Identity>) -> Result<bool> {
    check_as(folder, network, Some(partition), identity)
}

/// The same where the partition's name may be unknown.
pub(crate) fn check_as(folder: &Path, network: Hash, name: Option<&str>, identity: Option<Identity>) -> Result<bool> {
    let check = || {
        let Some(found) = Stored::read(&folder.join(OWNER), Owner::parse)?.whole() else { return Ok(false) };
        ensure!(found.network == network, "it belongs to another network, {}", found.network);
        ensure!(
            name.is_none() || found.partition.split('@').next() == name,
            "it belongs to another partition, {}",
            found.partition
        );
        ensure!(identity.is_none_or(|own| found.identity == own), "it belongs to another key, {}", found.identity);
        Ok(true)
    };
    check().with_context(|| format!("cannot use {}", folder.display()))
}

/// Whether the folder says that it is a listed partition's.
pub(crate) fn is_listed(folder: &Path) -> Result<bool> {
    Ok(Stored::read(&folder.join(OWNER), Owner::parse)?.whole().is_some_and(|found| !found.partition.contains('@')))
}

/// Makes a folder that names no owner this one's, unless what it holds is foreign.
fn adopt(folder: &Path, own: Owner, is_foreign: impl FnOnce() -> Result<bool>) -> Result<()> {
    let adopt = || {
        ensure!(!is_foreign()?, "it belongs to another network or partition");
        files::write_file(&folder.join(OWNER), toml::to_string(&own)?.as_bytes(), PRIVATE, Existing::Replace)
    };
    adopt().with_context(|| format!("cannot use {}", folder.display()))
}

pub(crate) fn claim(folder: &Path, network: &Arc<Network>, partition: PartitionId, identity: Identity) -> Result<()> {
    let name = network.partition_name(partition);
    if !files::exists(folder)? {
        // A first booking waits for this, so nothing is synced. A folder that loses the file is adopted again.
        let text = toml::to_string(&Owner::of(network, partition, identity))?;
        let made = DirBuilder::new().mode(0o700).create(folder);
        let made = made.and_then(|()| files::create_unsynced(&folder.join(OWNER), text.as_bytes()));
        made.with_context(|| format!("cannot make {}", folder.display()))?;
    } else if !check(folder, network.id(), &name, Some(identity))? {
        adopt(folder, Owner::of(network, partition, identity), || is_foreign(folder, network, partition))?;
    }
    if network.ledgers_of(partition).len() == 1 && !files::has_direct_io(&folder.join(OWNER)) {
        tracing::warn!("the file system has no direct IO, so after a failed write treat this disk as damaged");
    }
    Ok(())
}

/// Handovers are the same for every key, so another's will do.
pub(crate) fn claim_handovers(
    folder: &Path,
    network: &Arc<Network>,
    partition: PartitionId,
    identity: Identity,
) -> Result<()> {
    let name = network.partition_name(partition);
    if check(folder, network.id(), &name, None)? {
        return Ok(());
    }
    // Those of 0.2.0 name no owner. The partition's first handover needs no other to be verified.
    adopt(folder, Owner::of(network, partition, identity), || {
        let sets = Sets::new(network.clone(), partition);
        let firsts = sets.first_ids().into_iter().map(|id| handover_store::read_in(folder, id.next()));
        let firsts: Vec<_> = firsts.filter_map(Result::transpose).collect::<Result<_>>()?;
        Ok(are_foreign(firsts.iter().map(|step| sets.clone().adopt(&step.handover).map(drop))))
    })
}

/// Judges a folder that names no owner, as those of 0.1.0 don't.
fn is_foreign(folder: &Path, network: &Arc<Network>, partition: PartitionId) -> Result<bool> {
    let (mut store, mut sets) = (Store::open(folder, Durability::Synced)?, Sets::new(network.clone(), partition));
    if partition.is_opened() {
        // It has no first sets of its own, but any quorum under its base chains' will do.
        let first = |&ledger: &LedgerId| network.set_at_origin(network.base_chain(ledger), ledger).clone();
        sets = Sets::starting(network.clone(), partition, sets.ledgers().iter().map(first).collect());
    }
    let verdicts = store.recovered().into_iter().filter_map(|position| match Record::read(&mut store, position)? {
        Record::Handover(handover) if handover.set.id.epoch == 1 && !partition.is_opened() => {
            Some(sets.adopt(&handover).map(drop))
        }
        Record::Quorum(quorum) | Record::Authenticated(quorum) => Some(sets.verify(&quorum).map(drop)),
        _ => None,
    });
    let is_foreign = are_foreign(verdicts);
    store.check().map_err(anyhow::Error::msg)?;
    Ok(is_foreign)
}

/// Every signature covers its network and partition, so one that is right settles it. Those of later sets can't be judged.
fn are_foreign(verdicts: impl Iterator<Item = Result<(), ProofError>>) -> bool {
    let judged = verdicts.filter(|verdict| !matches!(verdict, Err(ProofError::UnknownSet(set)) if set.epoch > 0));
    let mut judged = judged.take(SIGNATURES_TRIED_MAX).peekable();
    judged.peek().is_some() && judged.all(|verdict| verdict.is_err())
}
