//! A data directory's `node.toml`: its format, and whose it is.

use std::path::Path;

use anyhow::{Result, ensure};
use chimera_types::{Hash, Identity};
use serde::{Deserialize, Serialize};

use crate::files::{self, Existing, PRIVATE, Stored};

pub const NAME: &str = "node.toml";
/// Raise it in every release that writes anything which the one before would misread.
/// 0.1.0 and 0.2.0 wrote 1, 0.3.0 wrote 2, 0.4.0 wrote 3, 0.5.0 wrote 4, and 0.6.0 wrote 5.
const FORMAT: u32 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Age {
    /// It has this format. An older program would still open the directory, so nothing new may be written to it yet.
    Older(u32),
    Current,
}

/// All that is known of a later format.
#[derive(Deserialize)]
struct Format {
    format: u32,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Label {
    format: u32,
    network: Hash,
    identity: Identity,
    /// Tells damage from another format or owner. Format 1 has none.
    check: Option<Hash>,
}

impl Label {
    fn new(format: u32, network: Hash, identity: Identity) -> Label {
        let check = (format > 1).then(|| Hash::of("chimera/3/label", &(format, network, identity)));
        Label { format, network, identity, check }
    }

    /// The known format that its check goes with.
    fn checked_format(&self) -> Option<u32> {
        (1..=FORMAT).find(|&format| self.check == Label::new(format, self.network, self.identity).check)
    }
}

pub(crate) fn write(folder: &Path, network: Hash, identity: Identity) -> Result<()> {
    let text = toml::to_string(&Label::new(FORMAT, network, identity))?;
    files::write_file(&folder.join(NAME), text.as_bytes(), PRIVATE, Existing::Replace)
}

/// Refuses a label of a later format, or of another network or key.
pub(crate) fn check(folder: &Path, network: Hash, identity: Identity) -> Result<Stored<Age>> {
    let parse = |bytes: &[u8]| Some((files::parse_toml::<Format>(bytes)?.format, files::parse_toml::<Label>(bytes)));
    let (format, label) = match Stored::read(&folder.join(NAME), parse)? {
        Stored::Whole(found) => found,
        Stored::Absent => return Ok(Stored::Absent),
        Stored::Damaged => return Ok(Stored::Damaged),
    };
    let shown = folder.display();
    let (label, age) = match label {
        Some(label) if label.checked_format() == Some(format) => {
            (label, if format == FORMAT { Age::Current } else { Age::Older(format) })
        }
        label => {
            let has_wrong_digit = label.is_some_and(|label| label.checked_format() > Some(1));
            ensure!(
                format <= FORMAT || has_wrong_digit,
                "{shown} has format {format}, and this program reads up to {FORMAT}"
            );
            return Ok(Stored::Damaged);
        }
    };
    ensure!(label.network == network, "{shown} belongs to another network, {}", label.network);
    ensure!(label.identity == identity, "{shown} belongs to another key, {}", label.identity);
    Ok(Stored::Whole(age))
}
