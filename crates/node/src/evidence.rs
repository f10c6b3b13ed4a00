//! Adds to a stopped validator's disk what another data directory has of its chains, for a recovery.
//!
//! Any directory can prove handovers. An archive's, and a validator's or its backup, also has whole blocks. The validator
//! then serves all that to its peers as it would its own.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use chimera_consensus::{Reach, Record, graft};
use chimera_store::{Durability, Store};
use chimera_types::{Hash, PartitionId, SetId, Sets, Step};

use crate::data_dir::{self, DataDir};
use crate::handover_store::{DiskHandovers, FOREIGN_BYTES_MAX, read_in};
use crate::label::Age;
use crate::node::lock_validators_disk;
use crate::shutdown::Shutdown;
use crate::{Config, Shown, journals, owner, read_checkpoint_for};

/// How much is written and synced at a time.
const BUFFER_BYTES_MAX: usize = 16 << 20;

/// Returns a line for each partition whose blocks `other` has. It changes nothing there.
pub fn take_evidence(config: &Config, other: &Path, shown: &Shown) -> Result<Vec<String>> {
    data_dir::check_user(&config.data_dir)?;
    let (data, allowed) = lock_validators_disk(config).context("this validator must be stopped")?;
    let network = data.network();
    ensure!(data.claim()? == Age::Current, "start this validator once with this release, and stop it again");
    data.take_over_backup(Age::Current)?;
    let served = config.served_ledgers(&network, &data.identity())?;
    let is_served = |partition: &PartitionId| network.ledgers_of(*partition).iter().any(|own| served.contains(own));
    let mut lines = Vec::new();
    for partition in data_dir::partitions_in(other, &network)?.into_iter().filter(is_served) {
        let name = network.partition_name(partition);
        let is_allowed = allowed.contains(&partition) || shown.sides().any(|(side, _)| side == partition);
        let taken = is_allowed.then(|| take_partition((config, shown), &data, other, partition)).transpose();
        let taken = taken.with_context(|| format!("cannot take {name} from {}", other.display()))?;
        lines.extend(taken.flatten().map(|found| format!("{} has {name} {found}.", other.display())));
    }
    Ok(lines)
}

fn take_partition(
    given: (&Config, &Shown),
    data: &DataDir,
    other: &Path,
    partition: PartitionId,
) -> Result<Option<String>> {
    let network = data.network();
    let store = data_dir::store_in(other, &network, partition);
    owner::check(&store, network.id(), &network.partition_name(partition), None)?;
    let handovers = data_dir::handovers_in(other, &network, partition);
    let sets = take_handovers(given, data, &handovers, partition)?;
    if is_on_another_line(&sets, &handovers)? {
        return Ok(Some("on a chain that a recovery has dropped, so none of its blocks are kept".into()));
    } else if data_dir::is_mirror(&store)? {
        return Ok(None);
    }
    let mut own = Store::open(&data.store(partition)?, Durability::Synced)?;
    let openings = sets.tail(0).into_iter().filter(|step| !step.handover.is_unsigned_opening());
    openings.for_each(|step| _ = Record::Step(step).append_to(&mut own));
    let write = |own: &mut Store| {
        let job = (own.buffered_bytes() >= BUFFER_BYTES_MAX).then(|| own.take_job()).flatten();
        job.map_or(anyhow::Ok(()), |job| Ok(job.run().map(drop)?))
    };
    let scratch = tempfile::tempdir_in(data.path())?;
    let mut theirs = journals::read_store(&store, scratch.path())?;
    let (Reach { whole, last }, dropped) = graft(&mut own, &mut theirs, &sets, write)?;
    own.close()?;
    Ok(Some(match last > whole {
        true => format!("up to height {whole}. Blocks are missing after that, so those up to {last} are of no use"),
        false if dropped > 0 => {
            format!("up to height {whole}, and {dropped} blocks that a handover or a recovery has dropped")
        }
        false => format!("up to height {whole}"),
    }))
}

/// Verifies and keeps those that follow the validator's own, and returns its sets with them.
fn take_handovers(
    (config, shown): (&Config, &Shown),
    data: &DataDir,
    folder: &Path,
    partition: PartitionId,
) -> Result<Sets> {
    let (network, shutdown) = (data.network(), Arc::<Shutdown>::default());
    data.claim_handovers(partition)?;
    let ledgers = network.ledgers_of(partition).iter().copied().collect();
    let kept = DiskHandovers::open(data.handovers_path(partition), ledgers, FOREIGN_BYTES_MAX, shutdown.clone())?;
    let mut known = kept.newest()?;
    if let Some(path) = &config.checkpoint {
        known.extend(read_checkpoint_for(path, &network, &config.genesis)?.steps(&network, partition).iter().cloned());
    }
    let mut sets = Sets::new(network.as_of(partition), partition).with_store(Arc::new(kept), 1);
    // They were verified as they were collected.
    let first = |handover| Step { handover, before: Hash::ZERO, milestone: Hash::ZERO };
    shown.openings_in(partition).into_iter().for_each(|opening| sets.trust(first(opening)));
    sets.skip_to(&known);
    // One ledger's handover may have been decided together with another's next set.
    let mut before = Vec::new();
    while std::mem::replace(&mut before, sets.latest_ids()) != before {
        for id in before.iter().filter(|id| !id.is_unknown()).map(|id| id.next()) {
            if let Some(step) = read_in(folder, id)?
                && sets.adopt(&step.handover).is_ok()
                && step.handover.set.weight_of(&data.identity()) > 0
                && !data.has_joined(id.ledger)
            {
                data.mark_joined(id.ledger)?;
            }
        }
    }
    shutdown.end(Ok(()));
    shutdown.wait()?;
    data.claim_handovers(partition)?;
    Ok(sets)
}

/// A line covers all before it, so the last handover that both have tells.
fn is_on_another_line(sets: &Sets, folder: &Path) -> Result<bool> {
    for (first, latest) in sets.first_ids().into_iter().zip(sets.latest_ids()).filter(|(first, _)| !first.is_unknown())
    {
        let mut ids = (first.epoch + 1..=latest.epoch).rev().map(|epoch| SetId { epoch, ..latest });
        let last = ids.find_map(|id| read_in(folder, id).transpose()).transpose()?;
        if last.is_some_and(|last| sets.line(last.id()).is_some_and(|own| own != last.line())) {
            return Ok(true);
        }
    }
    Ok(false)
}
