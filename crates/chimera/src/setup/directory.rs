//! Writing `directory.json`, which only ever grows.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use chimera_node::{directory_path, read_checkpoint, read_directory, read_genesis};
use chimera_ops::{Directory, Proposal};
use chimera_types::Network;
use serde_json::{Map, Value};

use crate::files::{self, PUBLIC};

/// Reads proposals and directories. Copies of one proposal pool their approvals.
pub fn gather(paths: &[PathBuf]) -> Result<Directory> {
    let mut gathered = BTreeMap::<_, Arc<Proposal>>::new();
    for path in paths {
        let text = files::read_text(path)?;
        let proposals = match files::parse_json::<Map<String, Value>>(&text, path)?.contains_key("additions") {
            true => files::parse_json::<Directory>(&text, path)?.additions,
            false => vec![files::parse_json(&text, path)?],
        };
        for proposal in proposals {
            let known = gathered.entry(proposal.addition.partition).or_insert_with(|| proposal.clone());
            ensure!(known.addition == proposal.addition, "{} is a rival of another of the files", path.display());
            Arc::make_mut(known).approvals.extend(proposal.approvals.clone());
        }
    }
    Ok(Directory { additions: gathered.into_values().collect() })
}

/// Verifies the additions that the directory beside `genesis` lacks, and appends them.
pub fn install(genesis: &Path, offered: Directory, checkpoint: Option<&Path>) -> Result<Arc<Network>> {
    let (path, _turn) = (directory_path(genesis), files::lock(genesis.with_file_name(".").as_path())?);
    let mut directory = read_directory(&path)?;
    let known = chimera_node::extend_network(&read_genesis(genesis)?, genesis)?;
    let refusal = |problem| anyhow!("nothing was installed: {problem}");
    let grown = offered.extend(&known).map_err(refusal)?;
    if let Some(path) = checkpoint {
        offered
            .check_within(&read_checkpoint(path, &known)?.directory, &grown, known.additions().len())
            .map_err(refusal)?;
    }
    let is_new = |proposal: &Arc<Proposal>| !known.partitions().contains(&proposal.addition.partition);
    directory.additions.extend(offered.additions.into_iter().filter(is_new));
    if grown.partitions() != known.partitions() {
        files::replace(&path, &files::json_text(&directory)?, PUBLIC)?;
    }
    Ok(grown)
}
