//! Copies a validator's data directory so that the copy is safe to restore, and an archive's while it runs.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use chimera_consensus::{Audit, Reach};
use chimera_store::{FolderLock, Store};
use chimera_types::{Height, LedgerId, Network, PartitionId, SetId, Sets};

use crate::data_dir::{self, ADDITIONS, DataDir};
use crate::files::Stored;
use crate::handover_store::{epochs_in, file_of, first_damaged_in, read_in};
use crate::label::{self, Age};
use crate::node::lock_validators_disk;
use crate::sides::{BIRTHS, Sides};
use crate::{Config, PermitFile, arrears, files, journals, partners, read_key, read_network_of};

/// A pass fails only if a snapshot falls into it, and those are seconds apart at the highest load.
const PASSES_MAX: usize = 8;
/// An unfinished copy has this file, which is locked while its command runs.
const COPYING: &str = ".copying";

/// What to do about damage that a copy turns out to have.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OnDamage {
    /// Nothing is left behind, so that the copy can't push out an older one that is whole.
    Fail,
    Warn,
}

impl OnDamage {
    fn judge(self, damage: Option<String>) -> Result<()> {
        match (damage, self) {
            (None, _) => {}
            (Some(damage), OnDamage::Warn) => tracing::warn!("the copy is not whole: {damage}"),
            (Some(damage), OnDamage::Fail) => bail!(
                "{damage}, so no copy was made. Keep the older ones, and repeat this once the process has restarted and \
                 repaired that from its peers. --with-damage copies the disk as it is"
            ),
        }
        Ok(())
    }
}

/// Each log of the copy ends by saying that it may lack votes. A validator that is restored from it has the data, but
/// never trusts it for its standing. The source is only read.
pub fn back_up(config: &Config, to: &Path, on_damage: OnDamage) -> Result<()> {
    let from = &config.data_dir;
    ensure!(from.exists(), "there is no data directory {}", from.display());
    let (source, allowed) = lock_validators_disk(config)?;
    ensure!(!source.is_empty()? && !source.is_unused()?, "{} holds nothing yet", from.display());
    let (age, network) = (source.read_label()?, source.network());
    let served = config.served_ledgers(&network, &source.identity())?;
    let partitions = data_dir::partitions_in(from, &network)?;
    let is_own = |own: &_| served.contains(own) && source.has_joined(*own);
    let has_run = |&id: &_| network.began_with(id) && network.ledgers_of(id).iter().any(is_own);
    let mut logged = logged_in(from, on_damage)?;
    logged.retain(|id| id.is_opened() || allowed.contains(id));
    let due = allowed.iter().copied().filter(has_run).chain(logged.iter().copied());
    on_damage.judge(find_absent(from, due, &partitions, &network)?)?;
    let mut folders = [journals::journals_in(from)?, vec![from.join(partners::FOLDER)]].concat();
    for partition in partitions {
        let store = source.store_path(partition);
        folders.extend([arrears::journal_of(&store), store, source.handovers_path(partition)]);
    }

    make_copy(config, to, |partial| {
        let copy = DataDir::lock(partial, network.clone(), source.identity())?;
        folders.iter().try_for_each(|folder| copy_folder(folder, partial))?;
        // The validator may yet vote in partitions that the copy knows nothing of, so the first two stay behind.
        copy_files(from, partial, &[ADDITIONS, BIRTHS, label::NAME])?;
        on_damage.judge((!copy.complete_logs(false)?).then(|| "a journal is damaged or missing".into()))?;
        on_damage.judge(find_partners_damage(partial)?)?;
        for partition in copy.partitions()? {
            copy.pay_arrears(partition)?;
            // Until its journal was carried out, a young log may have had no file.
            on_damage.judge(find_lost_log(partial, &network, partition, &logged)?)?;
            on_damage.judge(find_damage(partial, &network, partition, &served)?)?;
            // Damage to a log's last write can pass for a crash, which would undo it. So that is not the only mark.
            (0..2).try_for_each(|_| copy.mark_lost(partition))?;
        }
        // A program before 0.3.0 would leave that file, and its disk would count as lost at the upgrade.
        if age != Some(Age::Older(1)) {
            copy.mark_backup()?;
        }
        // The label comes last, so that no process starts on a copy that was interrupted.
        if age.is_some() { copy_file(&from.join(label::NAME), partial) } else { copy.write_label() }
    })
}

/// Copies a ledger's archive, which may be running. Returns the height of each partition that is whole in the copy.
///
/// The archive drops old files meanwhile, so each partition is copied until its snapshot leads to its last block. Pieces
/// never change, so a repeat copies only the log and the new ones.
pub fn copy_archive(
    config: &Config,
    permit: &Path,
    to: &Path,
    on_damage: OnDamage,
) -> Result<Vec<(String, Option<Height>)>> {
    let (network, from) = (read_network_of(config)?, &config.data_dir);
    // This comes first, since a folder is made before it is recorded.
    let logged = logged_in(from, on_damage)?;
    let partitions = data_dir::partitions_in(from, &network)?;
    ensure!(!partitions.is_empty(), "{} holds nothing yet", from.display());
    let identity = read_key(&config.key)?.identity();
    let role = PermitFile::read_role(permit, &network, &identity)?;
    let ledger = role.archived().context("a permit is for an archive")?;
    on_damage.judge(find_absent(
        from,
        network.partitions_of(ledger).chain(logged.iter().copied()),
        &partitions,
        &network,
    )?)?;
    make_copy(config, to, |partial| {
        let mut heights = Vec::new();
        for partition in partitions {
            let copied = copy_running((from, partial), &network, partition, ledger)?;
            on_damage.judge(copied.clone().err())?;
            on_damage.judge(find_lost_log(partial, &network, partition, &logged)?)?;
            heights.push((network.partition_name(partition).into(), copied.ok()));
        }
        copy_folder(&from.join(partners::FOLDER), partial)?;
        on_damage.judge(find_partners_damage(partial)?)?;
        copy_files(from, partial, &[])?;
        // A recovery knows a data directory by its label.
        if !matches!(label::check(partial, network.id(), identity)?, Stored::Whole(_)) {
            label::write(partial, network.id(), identity)?;
        }
        Ok(heights)
    })
}

/// Returns the height of the partition's copy, or else the damage that each pass has found in it.
fn copy_running(
    (from, to): (&Path, &Path),
    network: &Arc<Network>,
    partition: PartitionId,
    ledger: LedgerId,
) -> Result<Result<Height, String>> {
    let [store, copy] = [from, to].map(|folder| data_dir::store_in(folder, network, partition));
    let (sets, mut damage) = (Sets::new(network.clone(), partition), None);
    for _ in 0..PASSES_MAX {
        chimera_store::copy_in_use(&store, &copy).with_context(|| format!("cannot copy {}", store.display()))?;
        // After the log, so that none of those which it needs is missing.
        copy_folder(&data_dir::handovers_in(from, network, partition), to)?;
        let Reach { whole, last } = Reach::of(&mut Store::open_read_only(&copy)?, &sets)?;
        damage = find_damage(to, network, partition, &[ledger])?;
        if whole == last && damage.is_none() {
            return Ok(Ok(whole));
        }
    }
    Ok(Err(damage.unwrap_or_else(|| format!("blocks of {} are missing", network.partition_name(partition)))))
}

/// An idle partition may have no log, but every folder is made with the name of its owner. So an empty one has lost files.
fn find_absent(
    disk: &Path,
    due: impl Iterator<Item = PartitionId>,
    found: &[PartitionId],
    network: &Network,
) -> Result<Option<String>> {
    // The folder of an opened partition that isn't due may be in the making.
    for partition in due.chain(found.iter().copied().filter(|partition| !partition.is_opened())) {
        let name = network.partition_name(partition);
        if !found.contains(&partition) {
            return Ok(Some(format!("the folder of {name} is missing")));
        } else if data_dir::names_in(&data_dir::store_in(disk, network, partition))?.is_empty() {
            return Ok(Some(lost_log(network, partition)));
        }
    }
    Ok(None)
}

/// The partitions that have had a log on this disk.
fn logged_in(disk: &Path, on_damage: OnDamage) -> Result<Vec<PartitionId>> {
    let births = Sides::open(disk, false)?.births;
    on_damage.judge(births.is_damaged.then(|| format!("the file {BIRTHS} is damaged")))?;
    Ok(births.logged().collect())
}

fn find_lost_log(
    copy: &Path,
    network: &Network,
    partition: PartitionId,
    logged: &[PartitionId],
) -> Result<Option<String>> {
    let is_lost =
        logged.contains(&partition) && Store::open_read_only(&data_dir::store_in(copy, network, partition))?.is_new();
    Ok(is_lost.then(|| lost_log(network, partition)))
}

fn lost_log(network: &Network, partition: PartitionId) -> String {
    format!("the folder of {} has lost its log", network.partition_name(partition))
}

/// Reads back the base handovers of the ledgers whose chains the process doesn't run.
fn find_partners_damage(copy: &Path) -> Result<Option<String>> {
    let file = first_damaged_in(&copy.join(partners::FOLDER))?.map(|id| file_of(partners::FOLDER.as_ref(), id));
    Ok(file.map(|file| format!("a partner's handover is damaged (remove {})", file.display())))
}

/// Reads back a partition's log, its snapshot and its handovers: all of the `own` ledgers', and others' since that snapshot.
fn find_damage(copy: &Path, network: &Network, partition: PartitionId, own: &[LedgerId]) -> Result<Option<String>> {
    let store = data_dir::store_in(copy, network, partition);
    let Audit { gaps, pieces, anchors, openings } = Audit::of(&mut Store::open_read_only(&store)?)?;
    let found = |what| format!("{what} of {} is damaged or missing", network.partition_name(partition));
    if gaps > 0 || pieces > 0 {
        return Ok(Some(found(if gaps > 0 { "a part of the log" } else { "a piece of the snapshot" })));
    }
    let handovers = data_dir::handovers_in(copy, network, partition);
    for &ledger in network.ledgers_of(partition) {
        let anchor = anchors.iter().find(|id| id.ledger == ledger).map_or(0, |id| id.epoch);
        let held = epochs_in(&handovers, ledger)?;
        // An opened partition's first set is in its log.
        let first = match partition.is_opened() {
            true => openings.iter().find(|id| id.ledger == ledger).map(|id| id.next().epoch),
            false => Some(network.first_set(partition, ledger).id.next().epoch),
        };
        let last = held.last().copied().max(first.map(|_| anchor));
        let needed: Box<dyn Iterator<Item = _>> = match first.or(held.first().copied()).zip(last) {
            Some((first, last)) if own.contains(&ledger) => Box::new(first..=last),
            _ => Box::new(held.into_iter().filter(|&epoch| epoch >= anchor)),
        };
        for epoch in needed {
            if read_in(&handovers, SetId { ledger, epoch })?.is_none() {
                // A start notices a missing file, but only the scrub a damaged one.
                let file = file_of(handovers.strip_prefix(copy)?, SetId { ledger, epoch });
                return Ok(Some(format!("{} (remove {})", found("a handover"), file.display())));
            }
        }
    }
    Ok(None)
}

/// Has `fill` make the copy, which takes its name only once that has succeeded.
fn make_copy<T>(config: &Config, to: &Path, fill: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    ensure!(!to.exists(), "{} exists already", to.display());
    let partial = to.with_added_extension("partial");
    let inside = std::path::absolute(&partial)?.starts_with(std::path::absolute(&config.data_dir)?);
    ensure!(!inside, "{} is in the data directory", partial.display());
    let _lock = claim(&partial).with_context(|| format!("cannot make the copy in {}", partial.display()))?;
    // A job that runs by itself must be able to try again.
    let made = fill(&partial).inspect_err(|_| drop(std::fs::remove_dir_all(&partial)))?;
    File::open(&partial)?.sync_all()?;
    std::fs::rename(partial, to).with_context(|| format!("cannot make {}", to.display()))?;
    files::remove(&to.join(COPYING))?;
    Ok(files::sync_name(to).map(|()| made)?)
}

/// Makes the folder for a copy, or empties the one that a killed command has left.
fn claim(partial: &Path) -> Result<FolderLock> {
    chimera_store::create_durably(partial)?;
    let names = data_dir::names_in(partial)?;
    ensure!(names.is_empty() || names.iter().any(|name| name == COPYING), "it is in the way");
    let mark = File::options().create(true).append(true).open(partial.join(COPYING))?;
    let lock = FolderLock::take(mark).context("another copy is being made there")?;
    for path in data_dir::names_in(partial)?.into_iter().filter(|name| name != COPYING).map(|name| partial.join(name)) {
        if path.symlink_metadata()?.is_dir() { std::fs::remove_dir_all(path)? } else { std::fs::remove_file(path)? }
    }
    Ok(lock)
}

/// Copies a folder, if there is one, with all that it holds.
fn copy_folder(folder: &Path, into: &Path) -> Result<()> {
    if files::exists(folder)? && folder.metadata()?.is_dir() {
        let copy = into.join(folder.file_name().context("it has a name")?);
        copy_files(folder, &copy, &[])?;
        data_dir::names_in(folder)?.iter().try_for_each(|name| copy_folder(&folder.join(name), &copy))?;
    }
    Ok(())
}

fn copy_files(from: &Path, to: &Path, left_out: &[&str]) -> Result<()> {
    chimera_store::create_durably(to)?;
    for name in data_dir::names_in(from)? {
        let is_left_out = name.as_encoded_bytes().starts_with(b".") || left_out.iter().any(|other| name == *other);
        if !is_left_out && from.join(&name).metadata()?.is_file() {
            copy_file(&from.join(name), to)?;
        }
    }
    Ok(File::open(to)?.sync_all()?)
}

fn copy_file(file: &Path, into: &Path) -> Result<()> {
    let copy = into.join(file.file_name().context("it has a name")?);
    let copied = std::fs::copy(file, &copy).and_then(|_| File::open(&copy)?.sync_all());
    copied.with_context(|| format!("cannot copy {}", file.display()))
}
