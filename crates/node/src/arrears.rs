//! What a start owes to a partition's folder that it couldn't use. It waits beside the folder, which gets it before its next use.
//!
//! `PARTITION.owed/` has links to the files of a journal with the log's last writes, and the empty `PARTITION.lost` says that the
//! log may lack votes. So one such folder doesn't keep the process from starting, and can't later pass for whole.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use chimera_consensus::Record;
use chimera_store::{Durability, OsDirectory, Redo, Store};
use chimera_types::LedgerId;

use crate::files::{self, Existing, PRIVATE};

pub(crate) fn journal_of(store: &Path) -> PathBuf {
    store.with_extension("owed")
}

/// A journal comes and leaves by this name, since half of one would look damaged.
fn passage_of(store: &Path) -> PathBuf {
    store.with_extension("half")
}

fn mark_of(store: &Path) -> PathBuf {
    store.with_extension("lost")
}

/// No log is written while it is owed a journal, so one that is there already is this one.
pub(crate) fn owe_journal(store: &Path, journal: &Path) -> Result<()> {
    let (owed, passage) = (journal_of(store), passage_of(store));
    let owe = || {
        if !files::exists(&owed)? {
            files::clear_away(&passage)?;
            chimera_store::create_durably(&passage)?;
            for entry in std::fs::read_dir(journal)? {
                let entry = entry?;
                std::fs::hard_link(entry.path(), passage.join(entry.file_name()))?;
            }
            files::sync_path(&passage)?;
            std::fs::rename(&passage, &owed)?;
        }
        anyhow::Ok(files::sync_name(&owed)?)
    };
    owe().with_context(|| format!("cannot keep {} for {}", journal.display(), store.display()))
}

pub(crate) fn owe_mark(store: &Path) -> Result<()> {
    files::write_file(&mark_of(store), b"", PRIVATE, Existing::Replace)
}

pub(crate) fn owes_mark(store: &Path) -> Result<bool> {
    files::exists(&mark_of(store))
}

/// Completes and marks the log of a partition of these ledgers. This can be repeated, also after a crash in it.
pub(crate) fn pay(store: &Path, ledgers: &[LedgerId]) -> Result<()> {
    let (owed, mark) = (journal_of(store), mark_of(store));
    if files::exists(&owed)? {
        let journal = Store::open_read_only(&owed)?;
        let (is_empty, redo) = (journal.is_new(), Redo::read(journal)?);
        if is_empty || redo.may_lack_any {
            owe_mark(store)?;
        }
        let name = store.file_name().unwrap_or_default().to_string_lossy();
        redo.apply(&name, Arc::new(OsDirectory::in_locked(store)?))?;
        files::remove_whole(&owed, &passage_of(store))?;
    }
    if files::exists(&mark)? {
        append_lost(store, ledgers.to_vec())?;
        files::remove(&mark)?;
    }
    Ok(())
}

/// Ends a log by saying that it may lack votes.
pub(crate) fn append_lost(store: &Path, ledgers: Vec<LedgerId>) -> Result<()> {
    let mut store = Store::open(store, Durability::Synced)?;
    Record::Lost(ledgers).append_to(&mut store);
    Ok(store.close()?)
}
