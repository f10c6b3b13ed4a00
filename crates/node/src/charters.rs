//! The charters that a process knows: its user's, in `charters.json` beside the genesis, and those of its ledgers' partners.
//!
//! It keeps all of them in its data directory too, since its folders are named after their ledgers. So a name or a number
//! keeps its meaning across restarts, and a later charter that claims one is passed over. If that file is lost, the base
//! chains bring the partners' charters again.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use chimera_types::{CHARTERS_FILE, Charter, Hash, Ledger, Network, PartitionId, Source};
use serde::{Deserialize, Serialize};

use crate::data_dir::DataDir;
use crate::files::{self, Existing, PRIVATE, Stored};
use crate::{Config, extend_network, read_genesis, read_text};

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

/// Each with whether the user had given it.
type Charters = Vec<(Arc<Charter>, bool)>;

#[derive(PartialEq, Serialize, Deserialize)]
struct Kept {
    charters: Charters,
    check: Hash,
}

impl Kept {
    fn new(charters: Charters) -> Kept {
        Kept { check: Hash::of("chimera/4/known-charters", &charters), charters }
    }

    fn read(data_dir: &Path) -> Result<Stored<Charters>> {
        let is_whole = |kept: &Kept| *kept == Kept::new(kept.charters.clone());
        let parse = |bytes: &[u8]| Some(serde_json::from_slice(bytes).ok().filter(is_whole)?.charters);
        Stored::read(&data_dir.join(KEPT), parse)
    }
}

/// The network as the process of this config knows it.
pub fn read_network_of(config: &Config) -> Result<Arc<Network>> {
    let genesis = read_genesis(&config.genesis)?;
    let kept = Kept::read(&config.data_dir)?.whole().unwrap_or_default();
    let known = kept.iter().try_fold(genesis, |network, (charter, _)| network.with_charter(charter, Source::Consent));
    let known = known.map_err(|problem| anyhow!("cannot use {}: {problem}", config.data_dir.display()))?;
    with_installed(&known, &config.genesis)
}

/// A process's network with what the files beside `genesis` add, at a start and while it runs.
///
/// The files must be right in themselves. But whoever installs a ledger can't see which charters a process has from its base
/// chains. So a ledger whose name or number is taken is passed over, and the process goes on with the others.
pub fn with_installed(known: &Arc<Network>, genesis: &Path) -> Result<Arc<Network>> {
    let given = extend_network(&known.without_charters(), genesis)?;
    let mut network = known.clone();
    for addition in &given.additions()[known.additions().len()..] {
        let grown = network.with(addition.clone());
        network = grown.unwrap_or_else(|problem| pass_over(&network, addition.newcomer.as_ref(), &problem));
    }
    for (charter, source) in given.charters() {
        let grown = network.with_charter(charter, source);
        network = grown.unwrap_or_else(|problem| pass_over(&network, Some(&charter.ledger), &problem));
    }
    Ok(network)
}

fn pass_over(network: &Arc<Network>, ledger: Option<&Ledger>, problem: &str) -> Arc<Network> {
    tracing::warn!("this process takes no part in what was installed: {problem}");
    ledger.map_or(network.clone(), |ledger| network.passing_over(&ledger.name))
}

/// Records the charters of the directory's network. On a key's first disk, it can't have voted for a ledger that is new.
pub(crate) fn keep(data: &DataDir, is_first_disk: bool) -> Result<()> {
    let (network, before) = (data.network(), Kept::read(data.path())?);
    let (is_damaged, before) = (before == Stored::Damaged, before.whole().unwrap_or_default());
    let charters =
        Vec::from_iter(network.charters().map(|(charter, source)| (charter.clone(), source == Source::User)));
    if is_damaged {
        tracing::warn!("found damage on the disk, and repaired it: {KEPT} is written again");
    } else if charters == before {
        return Ok(());
    } else if is_first_disk {
        let mut new = charters.iter().filter(|&entry| entry.1 && !before.contains(entry));
        new.try_for_each(|(charter, _)| data.mark_born(PartitionId::chartered(charter.number())))?;
    }
    files::write_file(&data.path().join(KEPT), &serde_json::to_vec(&Kept::new(charters))?, PRIVATE, Existing::Replace)
}
