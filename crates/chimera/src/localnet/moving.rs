//! A localnet's configs have absolute paths. In a copy of its directory they would lead to the original's disks.

use std::path::Path;

use anyhow::Result;
use toml::Value;

use crate::files::{self, PRIVATE};

/// Points a config at the localnet's present directory, and keeps its other settings.
pub fn follow(config: &Path, dir: &Path) -> Result<()> {
    let mut settings: Value = chimera_node::read_toml(config)?;
    if let Some(former) = written_in(&settings).filter(|former| former != dir) {
        rebase(&mut settings, &former, dir);
        files::replace(config, &toml::to_string(&settings)?, PRIVATE)?;
    }
    Ok(())
}

/// The directory that has both its genesis and its folder of keys. An edit may have put them apart.
fn written_in(settings: &Value) -> Option<std::path::PathBuf> {
    let parent_of = |name: &str| Path::new(settings.get("node")?.get(name)?.as_str()?).parent();
    let dir = parent_of("genesis")?;
    (dir.is_absolute() && parent_of("key")?.parent() == Some(dir)).then(|| dir.into())
}

fn rebase(value: &mut Value, from: &Path, to: &Path) {
    match value {
        Value::Table(table) => table.iter_mut().for_each(|(_, value)| rebase(value, from, to)),
        Value::String(text) => {
            if let Ok(rest) = Path::new(text).strip_prefix(from) {
                *text = to.join(rest).to_string_lossy().into();
            }
        }
        _ => {}
    }
}
