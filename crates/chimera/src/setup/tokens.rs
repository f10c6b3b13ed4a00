//! `chimera token`: the bearer tokens that one process accepts.

use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use chimera_gateway::Tokens;

use crate::files::{self, PRIVATE};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Adds a new token to the file, and prints it. A running process takes it up within a second
    Add {
        #[arg(long)]
        file: PathBuf,
        /// Makes it this ledger's operator token, and not the account's
        #[arg(long, value_name = "LEDGER")]
        operator: Option<String>,
    },
    /// Removes the token that is given on standard input
    Revoke {
        #[arg(long)]
        file: PathBuf,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Add { file, operator } => println!("{}", add(&file, operator.as_deref())?),
        Command::Revoke { file } => {
            let mut token = String::new();
            std::io::stdin().read_line(&mut token)?;
            revoke(&file, token.trim())?;
            println!("Revoked.");
        }
    }
    Ok(())
}

pub fn add(path: &Path, operator: Option<&str>) -> Result<String> {
    let mut tokens = if path.exists() { read(path)? } else { Tokens::default() };
    let token = hex::encode(chimera_node::random()?);
    match operator {
        Some(ledger) => tokens.operators.entry(ledger.to_lowercase()).or_default().push(token.clone()),
        None => tokens.account.push(token.clone()),
    }
    write(path, &tokens)?;
    Ok(token)
}

fn revoke(path: &Path, token: &str) -> Result<()> {
    let mut tokens = read(path)?;
    let lists = tokens.operators.values_mut().chain([&mut tokens.account]);
    let removed: usize = lists.map(|list| list.extract_if(.., |known| known == token).count()).sum();
    ensure!(removed > 0, "{} has no such token", path.display());
    write(path, &tokens)
}

pub fn read(path: &Path) -> Result<Tokens> {
    // The parser's message would quote the tokens.
    toml::from_str(&files::read_text(path)?).map_err(|_| anyhow!("{} is not a tokens file", path.display()))
}

/// Keeps the file's owner. A service that couldn't read what root had written would go on accepting a revoked token.
fn write(path: &Path, tokens: &Tokens) -> Result<()> {
    let owner = std::fs::metadata(path).ok().map(|old| old.uid());
    files::replace(path, &toml::to_string(tokens)?, PRIVATE)?;
    chown(path, owner, None).with_context(|| format!("cannot give {} back to its owner", path.display()))
}
