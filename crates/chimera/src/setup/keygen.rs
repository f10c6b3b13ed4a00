//! `chimera keygen`: a private key, which stays with its owner, and a public card for everyone else.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use chimera_node::random;
use chimera_types::{Card, Identity, Scheme, Secret};
use serde::{Deserialize, Serialize};

use crate::files::{self, PUBLIC};
use crate::tables::plain_name;

pub const CARD_SUFFIX: &str = ".card.json";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    holder: Holder,
    /// Where to write NAME.key and NAME.card.json
    #[arg(long, global = true, default_value = ".", value_name = "DIR")]
    out: PathBuf,
}

/// Whom a key is for.
#[derive(clap::Subcommand)]
pub enum Holder {
    /// A validator's key
    Validator {
        name: String,
        /// Where it runs, such as eu-west
        #[arg(long)]
        region: String,
        /// Where its peers reach it
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
    },
    /// The key that stocks a ledger, moves its items and changes its validators
    Operator { ledger: String },
    /// A marketplace's key
    Account { name: String },
    /// The key by which one gateway process is known to validators
    Gateway { name: String },
    /// The key of a ledger's archive, whose card the operator then permits
    Archive { name: String },
    /// A key that signs offers, whose identity goes into pools' offer_keys
    Offer { name: String },
}

/// The contents of a card file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum PublicCard {
    Validator(Box<Card>),
    Operator { ledger: String, identity: Identity },
    Account { name: String, identity: Identity },
    Gateway { name: String, identity: Identity },
    Archive { name: String, identity: Identity },
    Offer { name: String, identity: Identity },
}

pub struct KeyFiles {
    pub key: PathBuf,
    pub card: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let KeyFiles { key, card } = paths(&args.out, &generate(&args.holder, &args.out)?.file_stem());
    println!("Private key: {}\nPublic card: {}", key.display(), card.display());
    Ok(())
}

/// Never overwrites a key.
pub fn generate(holder: &Holder, dir: &Path) -> Result<PublicCard> {
    let secret = Secret::from_seed(random()?);
    let identity = secret.identity();
    let card = match holder {
        Holder::Validator { name, region, address } => {
            check_address(address)?;
            let (name, region) = (plain_name(name)?, plain_name(&region.to_lowercase())?);
            PublicCard::Validator(Box::new(Card::new(name, region, address.clone(), &secret)))
        }
        Holder::Operator { ledger } => PublicCard::Operator { ledger: plain_name(&ledger.to_lowercase())?, identity },
        Holder::Account { name } => PublicCard::Account { name: plain_name(name)?, identity },
        Holder::Gateway { name } => PublicCard::Gateway { name: plain_name(name)?, identity },
        Holder::Archive { name } => PublicCard::Archive { name: plain_name(name)?, identity },
        Holder::Offer { name } => PublicCard::Offer { name: plain_name(name)?, identity },
    };
    card.check()?;
    let paths = paths(dir, &card.file_stem());
    for path in [&paths.key, &paths.card] {
        ensure!(!path.exists(), "{} exists already; choose another --out for a new key", path.display());
    }
    files::create_private_dir(dir)?;
    chimera_node::write_key(&paths.key, &secret)?;
    if matches!(holder, Holder::Validator { .. }) {
        super::first_start::issue_pass(&paths.key)?;
    }
    files::create(&paths.card, &files::json_text(&card)?, PUBLIC)?;
    Ok(card)
}

pub fn paths(dir: &Path, file_stem: &str) -> KeyFiles {
    KeyFiles { key: dir.join(format!("{file_stem}.key")), card: dir.join(format!("{file_stem}{CARD_SUFFIX}")) }
}

fn check_address(address: &str) -> Result<()> {
    let plain = |host: &str| !host.is_empty() && !host.contains(['/', ' ']);
    let port = address.rsplit_once(':').filter(|(host, _)| plain(host)).and_then(|(_, port)| port.parse().ok());
    ensure!(port.is_some_and(|port: u16| port > 0), "the address {address:?} must be HOST:PORT");
    let is_wildcard = address.parse().is_ok_and(|address: SocketAddr| address.ip().is_unspecified());
    ensure!(!is_wildcard, "peers cannot dial {address}; give this machine's own name or address");
    Ok(())
}

impl PublicCard {
    pub fn read(path: &Path) -> Result<PublicCard> {
        ensure!(path.extension().is_none_or(|e| e != "key"), "{} is a private key; give its card", path.display());
        let card: PublicCard = files::read_json(path)?;
        card.check().with_context(|| path.display().to_string())?;
        Ok(card)
    }

    pub fn read_validator(path: &Path) -> Result<Card> {
        match PublicCard::read(path)? {
            PublicCard::Validator(card) => Ok(*card),
            _ => Err(anyhow!("{} is not a validator's card", path.display())),
        }
    }

    /// Names the holder uniquely among all kinds.
    pub fn file_stem(&self) -> String {
        match self {
            PublicCard::Validator(card) => card.name.clone(),
            PublicCard::Operator { ledger, .. } => format!("{ledger}.operator"),
            PublicCard::Account { name, .. } => format!("{name}.account"),
            PublicCard::Gateway { name, .. } => format!("{name}.gateway"),
            PublicCard::Archive { name, .. } => format!("{name}.archive"),
            PublicCard::Offer { name, .. } => format!("{name}.offer"),
        }
    }

    pub fn identity(&self) -> Identity {
        match self {
            PublicCard::Validator(card) => card.identity,
            PublicCard::Operator { identity, .. }
            | PublicCard::Account { identity, .. }
            | PublicCard::Gateway { identity, .. }
            | PublicCard::Archive { identity, .. }
            | PublicCard::Offer { identity, .. } => *identity,
        }
    }

    fn check(&self) -> Result<()> {
        ensure!(!self.identity().is_weak(), "anybody can sign for the key {}", self.identity());
        match self {
            PublicCard::Validator(card) => card.check(Scheme::Bls).map_err(anyhow::Error::msg),
            _ => Ok(()),
        }
    }
}
