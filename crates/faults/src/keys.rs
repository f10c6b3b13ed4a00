//! Keys, and the gateways' config files that name them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use chimera_localnet::GatewayEntry;

use crate::cluster::chimera;

/// A private key's file, and the identity on the card beside it.
pub struct Key {
    pub path: String,
    pub identity: String,
}

impl Key {
    /// `role` is `account`, `operator` or `gateway`.
    pub async fn generate(role: &str, name: &str, dir: &Path) -> Result<Self> {
        let output = chimera()?.args(["keygen", role, name, "--out"]).arg(dir).output().await?;
        ensure!(output.status.success(), "cannot make a key: {}", String::from_utf8_lossy(&output.stderr));
        Self::open(role, &std::path::absolute(dir.join(format!("{name}.{role}.key")))?)
    }

    pub fn open(role: &str, path: &Path) -> Result<Self> {
        let card: serde_json::Value = serde_json::from_slice(&fs::read(path.with_extension("card.json"))?)?;
        let identity = card[role]["identity"].as_str().context("the card has no identity")?;
        Ok(Self { path: path.display().to_string(), identity: identity.into() })
    }
}

/// A gateway's config file and what it says.
pub fn read_config(gateway: &GatewayEntry) -> Result<(PathBuf, toml::Table)> {
    let path =
        gateway.command.iter().find(|argument| argument.ends_with(".toml")).context("a gateway has no config")?;
    Ok((path.into(), fs::read_to_string(path)?.parse()?))
}

/// Sets a value at the top of a config, or in one of its tables.
pub fn configure(config: &mut toml::Table, table: Option<&str>, key: &str, value: &str) -> Result<()> {
    let table = match table {
        Some(name) => config.get_mut(name).and_then(toml::Value::as_table_mut).context("the config lacks a table")?,
        None => config,
    };
    table.insert(key.into(), value.into());
    Ok(())
}
