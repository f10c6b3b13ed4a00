//! `chimera token`: the bearer tokens that one process accepts.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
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
    let token = hex::encode(chimera_node::random()?);
    insert(path, operator, &token).map(|()| token)
}

pub fn insert(path: &Path, operator: Option<&str>, token: &str) -> Result<()> {
    if !path.exists() {
        // Another command may make it first.
        files::create(path, "", PRIVATE).or_else(|error| if path.exists() { Ok(()) } else { Err(error) })?;
    }
    edit(path, |tokens| {
        match operator {
            Some(ledger) => tokens.operators.entry(ledger.to_lowercase()).or_default().push(token.into()),
            None => tokens.account.push(token.into()),
        }
        Ok(())
    })
}

fn revoke(path: &Path, token: &str) -> Result<()> {
    edit(path, |tokens| {
        let lists = tokens.operators.values_mut().chain([&mut tokens.account]);
        let removed: usize = lists.map(|list| list.extract_if(.., |known| known == token).count()).sum();
        ensure!(removed > 0, "{} has no such token", path.display());
        Ok(())
    })
}

pub fn read(path: &Path) -> Result<Tokens> {
    Tokens::parse(&files::read_text(path)?).with_context(|| format!("{} is not a tokens file", path.display()))
}

/// Commands take turns, or one could write back a token that another has just revoked.
fn edit(path: &Path, change: impl FnOnce(&mut Tokens) -> Result<()>) -> Result<()> {
    let _lock = files::lock(path)?;
    let mut tokens = read(path)?;
    change(&mut tokens)?;
    tokens.check().with_context(|| format!("{} is unchanged, since no process would load it", path.display()))?;
    files::replace(path, &toml::to_string(&tokens)?, PRIVATE)
}
