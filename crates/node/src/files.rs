//! The small files that set a process up. Each is written whole or not at all, and synced.

use std::collections::BTreeSet;
use std::fs::{File, Permissions};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use chimera_types::{Checkpoint, Network, Secret};
use serde::de::DeserializeOwned;

pub const PRIVATE: u32 = 0o600;
pub const PUBLIC: u32 = 0o644;
const GROUP_READS: u32 = 0o040;

/// Reads a file that a person may have saved. A byte-order mark selects UTF-16, which is what PowerShell's `>` writes.
pub fn read_text(path: &Path) -> Result<String> {
    let bytes = std::fs::read(path)?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    let line = || text.lines().position(|line| line.contains(char::REPLACEMENT_CHARACTER)).unwrap_or(0) + 1;
    ensure!(!is_malformed, "line {} is not UTF-8; save the file as UTF-8", line());
    Ok(text.into_owned())
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || anyhow::Ok(toml::from_str(&read_text(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// What a read of one of a process's own files shows. A read that couldn't be made is an error.
#[derive(Debug, PartialEq)]
pub(crate) enum Stored<T> {
    Absent,
    Damaged,
    Whole(T),
}

impl<T> Stored<T> {
    /// `parse` gives `None` for bytes that are damaged.
    pub fn read(path: &Path, parse: impl FnOnce(&[u8]) -> Option<T>) -> Result<Stored<T>> {
        match std::fs::read(path) {
            Ok(bytes) => Ok(parse(&bytes).map_or(Stored::Damaged, Stored::Whole)),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Stored::Absent),
            Err(cause) if chimera_store::is_damage(&cause) => Ok(Stored::Damaged),
            Err(cause) => Err(cause).with_context(|| format!("cannot read {}", path.display())),
        }
    }

    pub fn whole(self) -> Option<T> {
        if let Stored::Whole(value) = self { Some(value) } else { None }
    }
}

pub(crate) fn parse_toml<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    toml::from_str(std::str::from_utf8(bytes).ok()?).ok()
}

/// Unlike [`Path::exists`], it doesn't take a failure to look for absence.
pub(crate) fn exists(path: &Path) -> Result<bool> {
    path.try_exists().with_context(|| format!("cannot look for {}", path.display()))
}

/// Removes a file for good, if it is there.
pub(crate) fn remove(path: &Path) -> Result<()> {
    if exists(path)? {
        let removed = std::fs::remove_file(path).and_then(|()| sync_name(path));
        removed.with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}

/// Removes a folder by way of another name, so that a crash never leaves half of it under its own.
pub(crate) fn remove_whole(folder: &Path, spent: &Path) -> Result<()> {
    let remove = || {
        clear_away(spent)?;
        std::fs::rename(folder, spent)?;
        sync_name(spent)?;
        clear_away(spent)
    };
    remove().with_context(|| format!("cannot remove {}", folder.display()))
}

pub(crate) fn clear_away(folder: &Path) -> std::io::Result<()> {
    if folder.try_exists()? { std::fs::remove_dir_all(folder) } else { Ok(()) }
}

pub fn read_genesis(path: &Path) -> Result<Arc<Network>> {
    let read = || Network::new(serde_json::from_str(&read_text(path)?)?).map_err(|problem| anyhow!(problem));
    read().with_context(|| format!("cannot read the genesis {}", path.display()))
}

pub fn read_checkpoint(path: &Path, network: &Network) -> Result<Checkpoint> {
    let read = || {
        let checkpoint: Checkpoint = serde_json::from_str(&read_text(path)?)?;
        checkpoint.check(network).map(|()| checkpoint).map_err(anyhow::Error::msg)
    };
    read().with_context(|| format!("cannot use the checkpoint {}", path.display()))
}

/// Reads a key file, which is a 32-byte seed in hexadecimal. One that isn't private is refused.
pub fn read_key(path: &Path) -> Result<Secret> {
    let read = || {
        let (mut file, mut text, mut seed) = (File::open(path)?, String::new(), [0; 32]);
        check_private(&file)?;
        file.read_to_string(&mut text)?;
        // The decoder's own message would quote a part of the file.
        hex::decode_to_slice(text.trim(), &mut seed).map_err(|_| anyhow!("it is not 64 hexadecimal digits"))?;
        anyhow::Ok(Secret::from_seed(seed))
    };
    read().with_context(|| format!("cannot read the key {}", path.display()))
}

/// Its group may read a secret, since that is how containers and certificate tools share one with a service.
pub fn check_private(file: &File) -> Result<()> {
    let mode = file.metadata()?.permissions().mode() & 0o777;
    ensure!(mode & 0o037 == 0, "it has mode {mode:03o}, which lets other users at it; run chmod 600 on it");
    Ok(())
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
    /// The new file keeps the old one's owner, and a group that was let in to a private one, so that a service can read what root has changed.
    Replace,
    Refuse,
}

pub fn write_file(path: &Path, bytes: &[u8], mode: u32, existing: Existing) -> Result<()> {
    let write = || {
        // `NamedTempFile::new_in` hides the error's number, which tells a want of descriptors from a failed disk.
        let create = |name: &Path| File::options().write(true).create_new(true).mode(PRIVATE).open(name);
        let mut file = tempfile::Builder::new().make_in(parent(path), create)?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        if let (Existing::Replace, Ok(old)) = (existing, path.symlink_metadata()) {
            // A rename would replace the link, and whoever reads its target would never see the change.
            ensure!(!old.is_symlink(), "it is a symbolic link; give the file that it points to");
            let let_in = old.mode() & GROUP_READS & !mode;
            fchown(file.as_file(), Some(old.uid()), (let_in != 0).then(|| old.gid()))?;
            file.as_file().set_permissions(Permissions::from_mode(mode | let_in))?;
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

/// Makes a file that somebody else has put here durable, with every directory and link on the way to it.
///
/// What can't be synced is passed over: a read-only mount, a pipe, or a directory that this user may only pass through.
pub fn sync_path(path: &Path) -> Result<()> {
    let sync = || {
        let (given, real) = (std::path::absolute(path)?, path.canonicalize()?);
        let steps: BTreeSet<_> = given.ancestors().chain(real.ancestors()).collect();
        for step in steps.into_iter().rev().filter(|step| step.is_file() || step.is_dir()) {
            let passed_over = [ErrorKind::PermissionDenied, ErrorKind::ReadOnlyFilesystem, ErrorKind::InvalidInput];
            match File::open(step).and_then(|file| file.sync_all()) {
                Err(error) if !passed_over.contains(&error.kind()) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    };
    match sync() {
        // Whoever reads the file says that better.
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        synced => synced.with_context(|| format!("cannot sync {}", path.display())),
    }
}

/// Whether the file system of an existing file can go around the page cache.
pub(crate) fn has_direct_io(path: &Path) -> bool {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{Mode, OFlags};
        let opened = rustix::fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC | OFlags::DIRECT, Mode::empty());
        !matches!(opened, Err(rustix::io::Errno::INVAL))
    }
    #[cfg(not(target_os = "linux"))]
    false
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes a private file that a power cut may take.
pub(crate) fn create_unsynced(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    File::options().write(true).create_new(true).mode(PRIVATE).open(path)?.write_all(bytes)
}
