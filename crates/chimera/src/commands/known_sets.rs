//! Remembers the validator sets that commands have verified, so that the next command needn't verify them again.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use chimera_client::Verifier;
use chimera_types::{Checkpoint, Network, SetId};

use crate::files;

/// Saves the verifier's latest sets when it is dropped, if they have changed.
pub struct KnownSets {
    path: PathBuf,
    verifier: Arc<Verifier>,
    loaded: Vec<Vec<SetId>>,
}

/// In a localnet's directory, and otherwise among the user's caches.
fn path_for(network: &Network, localnet: Option<&Path>) -> Option<PathBuf> {
    let folder = |name: &str| std::env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
    let caches = || folder("XDG_CACHE_HOME").or_else(|| Some(folder("HOME")?.join(".cache")));
    let own = || Some(caches()?.join("chimera").join(format!("{}.json", network.id())));
    localnet.map(|dir| dir.join("known-sets.json")).or_else(own)
}

fn latest(verifier: &Verifier) -> Vec<Vec<SetId>> {
    verifier.network().partitions().map(|partition| verifier.sets(partition).latest_ids()).collect()
}

impl KnownSets {
    /// A file that is missing, damaged or open to other users only costs time.
    pub fn load(verifier: &Arc<Verifier>, localnet: Option<&Path>) -> Option<KnownSets> {
        let path = path_for(verifier.network(), localnet)?;
        let load = || -> Result<()> {
            chimera_node::check_private(&File::open(&path)?)?;
            verifier.trust(&files::read_json::<Checkpoint>(&path)?).map_err(anyhow::Error::msg)
        };
        load().unwrap_or_else(|error| tracing::debug!("starting without known sets: {error:#}"));
        Some(KnownSets { path, verifier: verifier.clone(), loaded: latest(verifier) })
    }

    fn save(&self) -> Result<()> {
        self.path.parent().map(files::create_private_dir).transpose()?;
        files::replace(&self.path, &serde_json::to_string(&self.verifier.checkpoint())?, files::PRIVATE)
    }
}

impl Drop for KnownSets {
    fn drop(&mut self) {
        if latest(&self.verifier) != self.loaded {
            self.save().unwrap_or_else(|error| tracing::debug!("cannot save the known sets: {error:#}"));
        }
    }
}
