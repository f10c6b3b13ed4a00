//! Writing `charters.json` and `directory.json`, which only ever grow.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use chimera_node::{charters_path, directory_path, read_checkpoint, read_directory, read_genesis};
use chimera_ops::{Directory, Proposal};
use chimera_types::{Charter, Network};
use serde_json::{Map, Value};

use crate::files::{self, PUBLIC};

/// Reads charters, proposals and directories. Copies of one proposal pool their approvals.
pub fn gather(paths: &[PathBuf]) -> Result<(Directory, Vec<Arc<Charter>>)> {
    let (mut gathered, mut charters) = (BTreeMap::<_, Arc<Proposal>>::new(), Vec::new());
    for path in paths {
        let text = files::read_text(path)?;
        let fields = files::parse_json::<Map<String, Value>>(&text, path)?;
        if fields.contains_key("ledger") {
            charters.push(files::parse_json(&text, path)?);
            continue;
        }
        let proposals = match fields.contains_key("additions") {
            true => files::parse_json::<Directory>(&text, path)?.additions,
            false => vec![files::parse_json(&text, path)?],
        };
        for proposal in proposals {
            let known = gathered.entry(proposal.addition.partition).or_insert_with(|| proposal.clone());
            ensure!(known.addition == proposal.addition, "{} is a rival of another of the files", path.display());
            Arc::make_mut(known).approvals.extend(proposal.approvals.clone());
        }
    }
    Ok((Directory { additions: gathered.into_values().collect() }, charters))
}

/// Checks the additions and charters that the files beside `genesis` lack, and appends them.
pub fn install(
    genesis: &Path,
    offered: Directory,
    charters: &[Arc<Charter>],
    checkpoint: Option<&Path>,
) -> Result<Arc<Network>> {
    let (path, _turn) = (directory_path(genesis), files::lock(genesis.with_file_name(".").as_path())?);
    let mut directory = read_directory(&path)?;
    let known = chimera_node::extend_network(&read_genesis(genesis)?, genesis)?;
    let refusal = |problem| anyhow!("nothing was installed: {problem}");
    let grown = offered.extend(&known).and_then(|grown| grown.accept(charters)).map_err(refusal)?;
    if let Some(path) = checkpoint {
        offered
            .check_within(&read_checkpoint(path, &known)?.directory, &grown, known.additions().len())
            .map_err(refusal)?;
    }
    let is_new = |proposal: &Arc<Proposal>| !known.partitions().contains(&proposal.addition.partition);
    directory.additions.extend(offered.additions.into_iter().filter(is_new));
    if grown.head() != known.head() {
        files::replace(&path, &files::json_text(&directory)?, PUBLIC)?;
    }
    if grown.charters().count() > known.charters().count() {
        let all = Vec::from_iter(grown.charters().map(|(charter, _)| charter));
        files::replace(&charters_path(genesis), &files::json_text(&all)?, PUBLIC)?;
    }
    Ok(grown)
}
