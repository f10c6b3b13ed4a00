//! Reading and writing small files, with the path in every error.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use chimera_node::{Existing, create_durably, sync_name, write_file};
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

/// Waits for the lock on a file that others lock and then [`replace`].
pub fn lock(path: &Path) -> Result<File> {
    let lock = || loop {
        let file = File::open(path)?;
        file.lock()?;
        if file.metadata()?.ino() == path.metadata()?.ino() {
            return std::io::Result::Ok(file);
        }
    };
    lock().with_context(|| format!("cannot lock {}", path.display()))
}

/// Removes a file, so that a power loss doesn't bring it back.
pub fn remove(path: &Path) -> std::io::Result<()> {
    std::fs::remove_file(path)?;
    sync_name(path)
}

/// Makes a config and the files that it names durable. They were probably copied here, and a copy isn't synced.
pub fn sync_all<'a>(config: &Path, mut named: impl Iterator<Item = &'a PathBuf>) -> Result<()> {
    chimera_node::sync_path(config)?;
    named.try_for_each(|path| {
        ensure!(!path.as_os_str().is_empty(), "{} has an empty path in place of a file's", config.display());
        chimera_node::sync_path(path)
    })
}

/// Makes the directory and its parents, so that a power loss doesn't take them with a key inside.
pub fn create_private_dir(path: &Path) -> Result<()> {
    create_durably(path).with_context(|| format!("cannot make {}", path.display()))
}

pub fn read_text(path: &Path) -> Result<String> {
    chimera_node::read_text(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_json(&read_text(path)?, path)
}

pub fn parse_json<T: DeserializeOwned>(text: &str, from: &Path) -> Result<T> {
    serde_json::from_str(text).with_context(|| format!("cannot understand {}", from.display()))
}

pub fn json_text(value: &impl Serialize) -> Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}
