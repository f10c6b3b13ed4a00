//! The small files that set a process up. Each is written whole or not at all, and synced.

use std::fs::{File, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use chimera_types::{Network, Secret};
use serde::de::DeserializeOwned;

pub const PRIVATE: u32 = 0o600;
pub const PUBLIC: u32 = 0o644;

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_genesis(path: &Path) -> Result<Arc<Network>> {
    let read = || Network::new(serde_json::from_slice(&std::fs::read(path)?)?).map_err(|problem| anyhow!(problem));
    read().with_context(|| format!("cannot read the genesis {}", path.display()))
}

/// Reads a key file, which is a 32-byte seed in hexadecimal. One that other users can read is refused.
pub fn read_key(path: &Path) -> Result<Secret> {
    let read = || {
        let (mut file, mut text, mut seed) = (File::open(path)?, String::new(), [0; 32]);
        let mode = file.metadata()?.permissions().mode() & 0o777;
        ensure!(mode & 0o077 == 0, "it has mode {mode:03o}, which lets other users at it; run chmod 600 on it");
        file.read_to_string(&mut text)?;
        // The decoder's own message would quote a part of the file.
        hex::decode_to_slice(text.trim(), &mut seed).map_err(|_| anyhow!("it is not 64 hexadecimal digits"))?;
        Ok(Secret::from_seed(seed))
    };
    read().with_context(|| format!("cannot read the key {}", path.display()))
}

/// Never replaces a file.
pub fn write_key(path: &Path, secret: &Secret) -> Result<()> {
    write_file(path, format!("{}\n", hex::encode(secret.seed())).as_bytes(), PRIVATE, Existing::Refuse)
}

pub fn random() -> Result<[u8; 32]> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).map_err(|error| anyhow!("the system gives no random bytes: {error}"))?;
    Ok(bytes)
}

/// What to do about a file that is there already.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Existing {
    /// The new file keeps the old one's owner, so that a service can read what root has changed.
    Replace,
    Refuse,
}

pub fn write_file(path: &Path, bytes: &[u8], mode: u32, existing: Existing) -> Result<()> {
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(parent(path))?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        if let (Existing::Replace, Ok(old)) = (existing, path.symlink_metadata()) {
            // A rename would replace the link, and whoever reads its target would never see the change.
            ensure!(!old.is_symlink(), "it is a symbolic link; give the file that it points to");
            fchown(file.as_file(), Some(old.uid()), None)?;
        }
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        match existing {
            Existing::Replace => file.persist(path)?,
            Existing::Refuse => file.persist_noclobber(path)?,
        };
        Ok(sync_name(path)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Makes a new name durable, which syncing the file itself does not.
pub fn sync_name(path: &Path) -> std::io::Result<()> {
    File::open(parent(path))?.sync_all()
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
