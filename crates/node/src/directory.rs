//! The file `directory.json` beside a genesis, which holds the ledgers and partitions that were added since.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use chimera_ops::Directory;
use chimera_types::{Checkpoint, Network};

use crate::{charters, read_checkpoint, read_genesis, read_text};

pub fn directory_path(genesis: &Path) -> PathBuf {
    genesis.with_file_name("directory.json")
}

/// Nothing is verified. A missing file is an empty directory.
pub fn read_directory(path: &Path) -> Result<Directory> {
    let read = || match path.try_exists()? {
        true => anyhow::Ok(serde_json::from_str(&read_text(path)?)?),
        false => Ok(Directory::default()),
    };
    read().with_context(|| format!("cannot read the directory {}", path.display()))
}

/// The network with all that the directory and the charters beside `genesis` add to it.
pub fn extend_network(network: &Arc<Network>, genesis: &Path) -> Result<Arc<Network>> {
    let path = directory_path(genesis);
    let extended = read_directory(&path)?.extend(network);
    let wrong = |problem| anyhow!("the directory {} is not this network's: {problem}", path.display());
    charters::with_given(&extended.map_err(wrong)?, genesis)
}

/// Reads a checkpoint, and holds against it the `network` that the directory beside `genesis` has made.
pub fn read_checkpoint_for(path: &Path, network: &Network, genesis: &Path) -> Result<Checkpoint> {
    let (checkpoint, path) = (read_checkpoint(path, network)?, directory_path(genesis));
    let checked = read_directory(&path)?.check_within(&checkpoint.directory, network, 0);
    checked.map(|()| checkpoint).map_err(|problem| anyhow!("cannot use the directory {}: {problem}", path.display()))
}

/// Reads a genesis, and the directory and the charters beside it.
pub fn read_network(genesis: &Path) -> Result<Arc<Network>> {
    extend_network(&read_genesis(genesis)?, genesis)
}
