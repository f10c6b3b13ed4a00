//! `chimera validator init`: the step that lets a new key vote from an empty disk.
//!
//! Repeated after a lost disk, it would let the key contradict its earlier votes. So `keygen` leaves a pass beside the
//! key, and this step uses it up.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use chimera_gateway::ValidatorConfig;

use crate::files::{self, PRIVATE};

const PASS_TEXT: &str = "The key beside this file has never run. `chimera validator init` removes this file.\n\
                         Move it with the key; never copy it, back it up or make it again.\n";

fn pass_of(key: &Path) -> PathBuf {
    key.with_added_extension("unused")
}

pub fn issue_pass(key: &Path) -> Result<()> {
    files::replace(&pass_of(key), PASS_TEXT, PRIVATE)
}

/// A key that voted with its pass still there could be given `init` after a lost disk.
pub fn ensure_done(key: &Path) -> Result<()> {
    let pass = pass_of(key);
    ensure!(
        !pass.exists(),
        "{} says that this key has never run. If so, run `chimera validator init` first. If it may have run, here or \
         anywhere, remove that file and start without `init`",
        pass.display()
    );
    Ok(())
}

/// `pass` is where the pass has been moved to, if not beside the key.
pub fn run(config: &Path, pass: Option<PathBuf>) -> Result<()> {
    let (file, config) = (config, ValidatorConfig::read(config)?);
    files::sync_all(file, config.files())?;
    let pass = pass.unwrap_or_else(|| pass_of(&config.node.key));
    if !pass.exists() && chimera_node::is_initialized(&config.node) {
        return Ok(());
    }
    // The file is removed below, so a wrong path must not name the key.
    ensure!(
        std::fs::read(&pass).is_ok_and(|text| text == PASS_TEXT.as_bytes()),
        "{} is missing or no pass, so this key may have run before. Start it without `init`: it recovers from its peers, even on \
         an empty disk. For a new key, move that file here from where `chimera keygen` made it",
        pass.display()
    );
    chimera_node::initialize(&config.node)?;
    files::remove(&pass).with_context(|| format!("the disk is ready, but remove {} by hand", pass.display()))
}
