//! Copies a validator's data directory so that the copy is safe to restore, and an archive's while it runs.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use chimera_consensus::Reach;
use chimera_store::Store;
use chimera_types::{Height, Sets};

use crate::data_dir::{self, ADDITIONS, DataDir};
use crate::label::Age;
use crate::node::lock_validators_disk;
use crate::sides::BIRTHS;
use crate::{Config, files, read_key, read_network_of};

/// A pass fails only if a snapshot falls into it, and those are seconds apart at the highest load.
const PASSES_MAX: usize = 8;

/// Each log of the copy ends by saying that it may lack votes. A validator that is restored from it has the data, but
/// never trusts it for its standing. The copy takes its name only once it is whole.
pub fn back_up(config: &Config, to: &Path) -> Result<()> {
    let (network, identity) = (read_network_of(config)?, read_key(&config.key)?.identity());
    ensure!(config.data_dir.exists(), "there is no data directory {}", config.data_dir.display());
    let (source, _) = lock_validators_disk(config)?;
    ensure!(!source.is_empty()? && !source.is_unused()?, "{} holds nothing yet", config.data_dir.display());
    let age = source.claim()?;
    let partial = partial_name(config, to)?;

    let stores = source.partitions()?;
    let copy = DataDir::lock(&partial, network.clone(), identity)?;
    for partition in stores {
        let (from, into) = (source.store_path(partition), copy.store_path(partition));
        copy_files(&from, &into).with_context(|| format!("cannot copy {}", from.display()))?;
        let (from, into) = (source.handovers_path(partition), copy.handovers_path(partition));
        copy_tree(&from, &into).with_context(|| format!("cannot copy {}", from.display()))?;
        // Damage to a log's last write can pass for a crash, which would undo it. So that is not the only mark.
        (0..2).try_for_each(|_| copy.mark_lost(partition))?;
    }
    // The label comes last, so that no process starts on a copy that was interrupted.
    copy_files(&config.data_dir, &partial)?;
    // A program before 0.3.0 would leave that file, and its disk would count as lost at the upgrade.
    if age != Age::Older(1) {
        copy.mark_backup()?;
    }
    // The validator may yet vote in partitions that the copy knows nothing of.
    copy.remove(ADDITIONS)?;
    copy.remove(BIRTHS)?;
    give_name(&partial, to)
}

/// Copies an archive, which may be running. Returns the height up to which the copy has each partition.
///
/// The archive drops old files meanwhile, so each partition is copied until its snapshot leads to its last block. Pieces
/// never change, so a repeat copies only the log and the new ones.
pub fn copy_archive(config: &Config, to: &Path) -> Result<Vec<(String, Height)>> {
    let (network, from) = (read_network_of(config)?, &config.data_dir);
    let (partitions, partial) = (data_dir::partitions_in(from, &network)?, partial_name(config, to)?);
    ensure!(!partitions.is_empty(), "{} holds nothing yet", from.display());
    let copy = |partition| {
        let [store, copy] = [from, &partial].map(|folder| data_dir::store_in(folder, &network, partition));
        let height = copy_running(&store, &copy, &Sets::new(network.clone(), partition));
        let height = height.with_context(|| format!("cannot copy {}", store.display()))?;
        // After the log, so that none of those which it needs is missing.
        let [handovers, copy] = [from, &partial].map(|folder| data_dir::handovers_in(folder, &network, partition));
        copy_tree(&handovers, &copy).with_context(|| format!("cannot copy {}", handovers.display()))?;
        Ok((network.partition_name(partition).into(), height))
    };
    let heights = partitions.into_iter().map(copy).collect::<Result<_>>();
    let heights = heights.and_then(|heights| copy_files(from, &partial).map(|()| heights));
    // A job that runs by itself must be able to try again.
    let heights = heights.inspect_err(|_| drop(std::fs::remove_dir_all(&partial)))?;
    give_name(&partial, to).map(|()| heights)
}

fn copy_running(from: &Path, to: &Path, sets: &Sets) -> Result<Height> {
    for _ in 0..PASSES_MAX {
        chimera_store::copy_in_use(from, to)?;
        let Reach { whole, last } = Reach::of(&mut Store::open_read_only(to)?, sets)?;
        if whole == last {
            return Ok(whole);
        }
    }
    bail!("blocks or pieces are missing in it. Repeat this once the archive is ready")
}

/// Where a copy is made, until it is whole.
fn partial_name(config: &Config, to: &Path) -> Result<PathBuf> {
    ensure!(!to.exists(), "{} exists already", to.display());
    let partial = to.with_added_extension("partial");
    let inside = std::path::absolute(&partial)?.starts_with(std::path::absolute(&config.data_dir)?);
    ensure!(!inside && !partial.exists(), "{} is in the way, or in the data directory", partial.display());
    Ok(partial)
}

fn give_name(partial: &Path, to: &Path) -> Result<()> {
    std::fs::rename(partial, to).with_context(|| format!("cannot make {}", to.display()))?;
    Ok(files::sync_name(to)?)
}

fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    if files::exists(from)? && from.metadata()?.is_dir() {
        copy_files(from, to)?;
        for entry in std::fs::read_dir(from)? {
            let name = entry?.file_name();
            copy_tree(&from.join(&name), &to.join(&name))?;
        }
    }
    Ok(())
}

fn copy_files(from: &Path, to: &Path) -> Result<()> {
    chimera_store::create_durably(to)?;
    for entry in std::fs::read_dir(from)? {
        let entry = entry?;
        if !entry.file_name().as_encoded_bytes().starts_with(b".") && entry.path().metadata()?.is_file() {
            let target = to.join(entry.file_name());
            std::fs::copy(entry.path(), &target)?;
            File::open(target)?.sync_all()?;
        }
    }
    Ok(File::open(to)?.sync_all()?)
}
