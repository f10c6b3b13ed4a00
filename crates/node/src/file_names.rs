//! The names of a partition's files and folders.
//!
//! They begin with the partition's name, as in `air+hotel.store`. Where that would be too long for a file system, they have
//! its ledgers' numbers in its place, as in `@0+1.store`.

use std::path::Path;

use chimera_types::{LedgerId, Network, PartitionId};

const NAME_BYTES_MAX: usize = 255;
/// No ledger's name has it.
const NUMBERED: char = '@';

pub(crate) fn file_name(network: &Network, partition: PartitionId, suffix: &str) -> String {
    let named = format!("{}{suffix}", network.partition_name(partition));
    if named.len() <= NAME_BYTES_MAX {
        return named;
    }
    let numbers = Vec::from_iter(network.ledgers_of(partition).iter().map(LedgerId::to_string));
    format!("{NUMBERED}{}{suffix}", numbers.join("+"))
}

/// The partition that a file or folder is named after, if the network knows it.
pub fn partition_of_file(network: &Network, path: &Path) -> Option<PartitionId> {
    let stem = path.file_prefix()?.to_str()?;
    let Some(numbers) = stem.strip_prefix(NUMBERED) else { return network.combination_named(stem) };
    network.combination(&numbers.split('+').map(|number| number.parse().ok()).collect::<Option<Vec<_>>>()?)
}

/// The partition's name, if the file's has it. That needs no charter.
pub(crate) fn name_in(path: &Path) -> Option<&str> {
    path.file_prefix()?.to_str().filter(|stem| !stem.starts_with(NUMBERED))
}
