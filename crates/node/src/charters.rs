//! The charters that a process knows: its user's, in `charters.json` beside the genesis, and those of its ledgers' partners.
//!
//! It keeps all of them in its data directory too, since its folders are named after their ledgers. So a name or a number
//! keeps its meaning across restarts, and a later charter that claims one is refused.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use chimera_types::{CHARTERS_FILE, Charter, Hash, Network, PartitionId, Source};
use serde::{Deserialize, Serialize};

use crate::data_dir::DataDir;
use crate::files::{self, Existing, PRIVATE, Stored};
use crate::{Config, read_network, read_text};

const KEPT: &str = "known-charters";

pub fn charters_path(genesis: &Path) -> PathBuf {
    genesis.with_file_name(CHARTERS_FILE)
}

/// Nothing is checked. A missing file has none.
pub fn read_charters(path: &Path) -> Result<Vec<Arc<Charter>>> {
    let read = || match path.try_exists()? {
        true => anyhow::Ok(serde_json::from_str(&read_text(path)?)?),
        false => Ok(Vec::new()),
    };
    read().with_context(|| format!("cannot read the charters {}", path.display()))
}

/// The network with the charters beside `genesis`.
pub(crate) fn with_given(network: &Arc<Network>, genesis: &Path) -> Result<Arc<Network>> {
    let path = charters_path(genesis);
    network.accept(&read_charters(&path)?).map_err(|problem| anyhow!("cannot use {}: {problem}", path.display()))
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Kept {
    /// Each with whether the user had given it.
    charters: Vec<(Arc<Charter>, bool)>,
    check: Hash,
}

impl Kept {
    fn new(charters: Vec<(Arc<Charter>, bool)>) -> Kept {
        Kept { check: Hash::of("chimera/4/known-charters", &charters), charters }
    }

    /// A damaged file counts as none.
    fn read(data_dir: &Path) -> Result<Vec<(Arc<Charter>, bool)>> {
        let is_whole = |kept: &Kept| *kept == Kept::new(kept.charters.clone());
        let parse = |bytes: &[u8]| serde_json::from_slice(bytes).ok().filter(is_whole);
        Ok(Stored::read(&data_dir.join(KEPT), parse)?.whole().unwrap_or_default().charters)
    }
}

/// The network as the process of this config knows it.
pub fn read_network_of(config: &Config) -> Result<Arc<Network>> {
    let add = |network: Arc<Network>, (charter, _): &(Arc<Charter>, bool)| {
        network.with_charter(charter, Source::Consent).map_err(|problem| {
            anyhow!(
                "{} has taken on a charter that the files beside the genesis contradict: {problem}",
                config.data_dir.display()
            )
        })
    };
    Kept::read(&config.data_dir)?.iter().try_fold(read_network(&config.genesis)?, add)
}

/// Records the charters of the directory's network. On a key's first disk, it can't have voted for a ledger that is new.
pub(crate) fn keep(data: &DataDir, is_first_disk: bool) -> Result<()> {
    let (network, before) = (data.network(), Kept::read(data.path())?);
    let charters =
        Vec::from_iter(network.charters().map(|(charter, source)| (charter.clone(), source == Source::User)));
    if charters == before {
        return Ok(());
    }
    for (charter, _) in charters.iter().filter(|&entry| is_first_disk && entry.1 && !before.contains(entry)) {
        data.mark_born(PartitionId::chartered(charter.number()))?;
    }
    files::write_file(&data.path().join(KEPT), &serde_json::to_vec(&Kept::new(charters))?, PRIVATE, Existing::Replace)
}
