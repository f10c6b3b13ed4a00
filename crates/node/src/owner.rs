//! Ties a partition's folder to one network, partition and key.
//!
//! A log is replayed without checking its signatures again. So another network's folder would answer reads, and another
//! validator's would pass for this one's votes.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use chimera_consensus::Record;
use chimera_store::{Durability, Store};
use chimera_types::{Disk, Hash, Identity, Network, PartitionId, ProofError, Sets};
use serde::{Deserialize, Serialize};

use crate::files::{self, Existing, PRIVATE, Stored};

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
    fn new(network: Hash, partition: &str, identity: Identity) -> Owner {
        let check = Hash::of("chimera/1/owner", &(network, partition, identity));
        Owner { network, partition: partition.into(), identity, check }
    }

    fn parse(bytes: &[u8]) -> Option<Owner> {
        let found: Owner = files::parse_toml(bytes)?;
        (found == Owner::new(found.network, &found.partition, found.identity)).then_some(found)
    }
}

pub(crate) fn claim(folder: &Path, network: &Arc<Network>, partition: PartitionId, identity: Identity) -> Result<()> {
    let (own, path) = (Owner::new(network.id(), network.partition_name(partition), identity), folder.join(OWNER));
    let check = || {
        match Stored::read(&path, Owner::parse)?.whole() {
            Some(found) => {
                ensure!(found.network == own.network, "it belongs to another network, {}", found.network);
                ensure!(found.partition == own.partition, "it belongs to another partition, {}", found.partition);
                ensure!(found.identity == own.identity, "it belongs to another key, {}", found.identity);
            }
            None => {
                ensure!(!is_foreign(folder, network, partition)?, "it belongs to another network or partition");
                files::write_file(&path, toml::to_string(&own)?.as_bytes(), PRIVATE, Existing::Replace)?;
            }
        }
        Ok(())
    };
    check().with_context(|| format!("cannot use {}", folder.display()))?;
    if !files::has_direct_io(&path) {
        tracing::warn!("the file system has no direct IO, so after a failed write treat this disk as damaged");
    }
    Ok(())
}

/// Judges a folder that names no owner, as those of 0.1.0 don't. Every signature covers its network and partition.
fn is_foreign(folder: &Path, network: &Arc<Network>, partition: PartitionId) -> Result<bool> {
    let (mut store, mut sets) = (Store::open(folder, Durability::Synced)?, Sets::new(network.clone(), partition));
    let mut wrong = 0;
    for position in store.recovered() {
        let verdict = match Record::read(&mut store, position) {
            Some(Record::Handover(handover)) if handover.set.id.epoch == 1 => sets.adopt(&handover).map(drop),
            Some(Record::Quorum(quorum) | Record::Authenticated(quorum)) => sets.verify(&quorum).map(drop),
            _ => continue,
        };
        match verdict {
            Ok(()) => return Ok(false),
            Err(ProofError::UnknownSet(set)) if set.epoch > 0 => {}
            Err(_) => wrong += 1,
        }
        if wrong == SIGNATURES_TRIED_MAX {
            break;
        }
    }
    store.check().map_err(anyhow::Error::msg)?;
    Ok(wrong > 0)
}
