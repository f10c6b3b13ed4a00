//! `chimera token`: the bearer tokens that one process accepts.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use chimera_gateway::{Limited, Tokens};
use chimera_ops::OpKind;
use clap::builder::NonEmptyStringValueParser;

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
        #[arg(long, conflicts_with = "writes")]
        read_only: bool,
        /// Allows only these writes, such as stock,close,reopen
        #[arg(long, value_name = "OPS", value_delimiter = ',')]
        #[arg(value_parser = |word: &str| serde_json::from_value::<OpKind>(word.into()))]
        writes: Option<Vec<OpKind>>,
        /// Allows only operations on pools whose names start with this
        #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
        prefix: Option<String>,
    },
    /// Removes the token that is given on standard input
    Revoke {
        #[arg(long)]
        file: PathBuf,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Add { file, operator, read_only: false, writes: None, prefix: None } => {
            println!("{}", add(&file, operator.as_deref())?)
        }
        Command::Add { file, operator, read_only, writes, prefix } => {
            let (token, operator) = (hex::encode(chimera_node::random()?), operator.map(|name| name.to_lowercase()));
            let limited =
                Limited { token: token.clone(), operator, writes: writes.or(read_only.then(Vec::new)), prefix };
            extend(&file, |tokens| tokens.limited.push(limited))?;
            println!("{token}");
        }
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
    extend(path, |tokens| match operator {
        Some(ledger) => tokens.operators.entry(ledger.to_lowercase()).or_default().push(token.into()),
        None => tokens.account.push(token.into()),
    })
}

fn extend(path: &Path, add: impl FnOnce(&mut Tokens)) -> Result<()> {
    if !path.exists() {
        // Another command may make it first.
        files::create(path, "", PRIVATE).or_else(|error| if path.exists() { Ok(()) } else { Err(error) })?;
    }
    edit(path, |tokens| {
        add(tokens);
        Ok(())
    })
}

fn revoke(path: &Path, token: &str) -> Result<()> {
    edit(path, |tokens| {
        let lists = tokens.operators.values_mut().chain([&mut tokens.account]);
        let removed: usize = lists.map(|list| list.extract_if(.., |known| known == token).count()).sum();
        let removed = removed + tokens.limited.extract_if(.., |limited| limited.token == token).count();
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
