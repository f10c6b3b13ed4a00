//! Finds the quote marks that the CSV reader would misread in silence, since it accepts any text.

use anyhow::{Result, bail, ensure};

pub const CURLY_OPENERS: [char; 2] = ['\u{201c}', '\u{201e}'];

/// Checks the text of one row, of a table whose rows have at least `columns` cells.
pub fn check(text: &str, delimiter: char, columns: usize) -> Result<()> {
    let mut rest = text.trim_matches(['\r', '\n']);
    while rest.contains(|c| c == '"' || CURLY_OPENERS.contains(&c)) {
        let quoted = rest.strip_prefix('"').map(split_quoted).transpose()?;
        if let Some((inside, after)) = quoted {
            // Two stray marks on different lines make one valid cell of the rows between them.
            let spans_rows = inside.contains(['\r', '\n']) && inside.matches(delimiter).count() + 1 >= columns;
            ensure!(
                !spans_rows,
                "a quote mark is closed only in a later row; close it here, or write the cell on one line"
            );
            rest = after;
        }
        let (cell, next) = rest.split_once(delimiter).unwrap_or((rest, ""));
        match (quoted, cell.trim()) {
            (_, "") => {}
            (Some(_), cell) => {
                bail!("{cell:?} follows a closing quote mark; quote the whole cell, and double any inside")
            }
            (None, cell) if cell.starts_with('"') => {
                bail!("there is a space before the quote mark of {cell}; remove it")
            }
            (None, cell) if cell.starts_with(CURLY_OPENERS) => bail!("{cell} has curly quote marks; use straight ones"),
            (None, _) => {}
        }
        rest = next;
    }
    Ok(())
}

/// Splits at the mark that closes a cell. A doubled one doesn't.
fn split_quoted(text: &str) -> Result<(&str, &str)> {
    let mut marks = text.match_indices('"').map(|(at, _)| at).peekable();
    while let Some(at) = marks.next() {
        if marks.next_if_eq(&(at + 1)).is_none() {
            return Ok((&text[..at], &text[at + 1..]));
        }
    }
    bail!("a quote mark is never closed")
}
