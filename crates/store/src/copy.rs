//! Copies a store while its owner writes to it.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use crate::format::SPARE_SUFFIX;
use crate::os::{create_durably, names_in};
use crate::pieces::{PIECE_SUFFIX, TEMPORARY_SUFFIX};
use crate::writer::unless_missing;

/// Makes `to` a copy of `from`, and keeps the pieces that an earlier pass has put there.
///
/// Files that the owner drops meanwhile are left out, so the caller must check that the copy has all that its log names.
/// Most pieces go first, since they take longest. Those of a snapshot that was written since then follow the log.
pub fn copy_in_use(from: &Path, to: &Path) -> io::Result<()> {
    create_durably(to)?;
    let is_piece = |name: &String| name.ends_with(PIECE_SUFFIX);
    let list = |folder| io::Result::Ok(BTreeSet::from_iter(names_in(folder)?));
    let (held, current) = (list(to)?, list(from)?);
    let mut outdated = held.iter().filter(|name| !(is_piece(name) && current.contains(*name)));
    outdated.try_for_each(|name| std::fs::remove_file(to.join(name)))?;
    for pieces in [true, false, true] {
        let is_due = |name: &&String| {
            is_piece(name) == pieces && !name.ends_with(SPARE_SUFFIX) && !name.ends_with(TEMPORARY_SUFFIX)
        };
        for name in list(from)?.difference(&list(to)?).filter(is_due) {
            let copied = std::fs::copy(from.join(name), to.join(name));
            unless_missing(copied.and_then(|_| std::fs::File::open(to.join(name))?.sync_all()))?;
        }
    }
    std::fs::File::open(to)?.sync_all()
}
