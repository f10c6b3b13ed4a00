//! Reading and writing small files, with the path in every error.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result};
use chimera_node::{Existing, sync_name, write_file};
pub use chimera_node::{PRIVATE, PUBLIC};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Writes a whole file, unless one is there.
pub fn create(path: &Path, contents: &str, mode: u32) -> Result<()> {
    write_file(path, contents.as_bytes(), mode, Existing::Refuse)
}

/// Writes a whole file, so that a reader or a crash finds either the old contents or the new.
pub fn replace(path: &Path, contents: &str, mode: u32) -> Result<()> {
    write_file(path, contents.as_bytes(), mode, Existing::Replace)
}

/// Removes a file, so that a power loss doesn't bring it back.
pub fn remove(path: &Path) -> std::io::Result<()> {
    std::fs::remove_file(path)?;
    sync_name(path)
}

/// Makes the directory and its parents, so that a power loss doesn't take them with a key inside.
pub fn create_private_dir(path: &Path) -> Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|dir| !dir.exists() && *dir != "").collect();
    let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
    made.and_then(|()| missing.into_iter().try_for_each(sync_name))
        .with_context(|| format!("cannot make {}", path.display()))
}

pub fn read_text(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| format!("cannot understand {}", path.display()))
}

pub fn json_text(value: &impl Serialize) -> Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}
