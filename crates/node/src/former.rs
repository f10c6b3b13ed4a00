//! The folders that a gateway or an archive has left behind, in `former/` of its data directory.
//!
//! After a loss of disks such a folder may be the only record of some bookings, and a process that starts can't know whether
//! there has been one. So it sets the folder aside, and removes that only once the ledgers have shown that they lost nothing.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use chimera_store::{copy_in_use, create_durably};
use chimera_types::Hash;

use crate::data_dir::{is_mirror, names_in};
use crate::files;

const FORMER: &str = "former";
const REPLACED: &str = "replaced-";
const DROPPED: &str = "dropped-";
/// A faulty partner can drop its blocks as often as it likes, and must not fill the disk.
const DROPPED_MAX: usize = 8;

/// Those of a data directory whose names begin so. Each holds one partition's folder.
fn shelves(data_dir: &Path, kind: &str) -> Result<Vec<PathBuf>> {
    let former = data_dir.join(FORMER);
    let names = files::exists(&former)?.then(|| names_in(&former)).transpose()?.unwrap_or_default();
    let names = names.iter().filter(|name| name.as_encoded_bytes().starts_with(kind.as_bytes()));
    Ok(names.map(|name| former.join(name)).collect())
}

/// The partitions' folders that a gateway has set aside, which a recovery reads as it does the present ones.
pub fn former_stores(data_dir: &Path) -> Result<Vec<PathBuf>> {
    let mut stores = Vec::new();
    for shelf in [shelves(data_dir, REPLACED)?, shelves(data_dir, DROPPED)?].concat() {
        for store in names_in(&shelf)?.iter().map(|name| shelf.join(name)) {
            stores.extend(is_mirror(&store)?.then_some(store));
        }
    }
    Ok(stores)
}

/// The former folders of one partition.
pub(crate) struct Former {
    data_dir: PathBuf,
    name: PathBuf,
}

impl Former {
    pub fn of(store: &Path) -> Former {
        let (data_dir, name) = store.parent().zip(store.file_name()).expect("a store is in a data directory");
        Former { data_dir: data_dir.into(), name: name.into() }
    }

    fn shelves(&self, kind: &str) -> Result<Vec<PathBuf>> {
        Ok(shelves(&self.data_dir, kind)?.into_iter().filter(|shelf| shelf.join(&self.name).exists()).collect())
    }

    fn shelf(&self, kind: &str, id: Hash) -> PathBuf {
        self.data_dir.join(FORMER).join(format!("{kind}{:.16}", id.to_string()))
    }

    /// Moves the present folder here.
    pub fn set_aside(&self) -> Result<()> {
        let (from, shelf) = (self.data_dir.join(&self.name), self.shelf(REPLACED, Hash(files::random()?)));
        let to = shelf.join(&self.name);

        let moved = create_durably(&shelf).and_then(|()| std::fs::rename(&from, &to));
        let synced = moved.and_then(|()| files::sync_name(&to)).and_then(|()| files::sync_name(&from));
        synced.with_context(|| format!("cannot move {} to {}", from.display(), to.display()))
    }

    /// For when every ledger has confirmed the present folder. They then have all that a replaced one has, unless a recovery
    /// has lost blocks.
    pub fn clear(&self, has_lost_blocks: bool) -> Result<()> {
        for shelf in self.shelves(REPLACED)? {
            if has_lost_blocks {
                warn_of(&shelf);
            } else {
                std::fs::remove_dir_all(&shelf).with_context(|| format!("cannot remove {}", shelf.display()))?;
            }
        }
        Ok(())
    }

    /// Copies the present folder, once for each `last` block that a ledger has dropped.
    pub fn keep_dropped(&self, last: Hash) -> Result<()> {
        let (from, shelf) = (self.data_dir.join(&self.name), self.shelf(DROPPED, last));
        let kept = self.shelves(DROPPED)?;
        if kept.contains(&shelf) {
            return Ok(());
        } else if kept.len() >= DROPPED_MAX {
            tracing::error!(
                "a ledger keeps dropping blocks. No more copies are made until some in {FORMER}/ are removed"
            );
            return Ok(());
        }
        // The copy takes its name only once it is whole.
        let partial = self.shelf("partial-", last);
        let copied = copy_in_use(&from, &partial.join(&self.name)).and_then(|()| std::fs::rename(&partial, &shelf));
        let synced = copied.and_then(|()| files::sync_name(&shelf));
        synced.with_context(|| format!("cannot copy {} to {}", from.display(), shelf.display()))?;
        warn_of(&shelf);
        Ok(())
    }
}

fn warn_of(shelf: &Path) {
    tracing::warn!(
        "{} may have bookings that a recovery has lost; remove it when you need no such record",
        shelf.display()
    );
}
