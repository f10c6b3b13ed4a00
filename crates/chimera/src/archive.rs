//! `chimera archive`: runs a ledger's archive, permits one, and copies one.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use chimera_gateway::{Archive, ArchiveConfig};
use chimera_node::{PermitFile, read_key};
use chimera_types::{Identity, Network};

use crate::files::{self, PUBLIC};
use crate::interrupt::Interrupt;
use crate::setup::genesis;
use crate::setup::keygen::PublicCard;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    step: Option<Step>,
    #[arg(long, required = true, value_name = "FILE")]
    config: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Step {
    /// As a ledger's operator: lets an archive be sent every block, with all accounts' bookings, until --key is rotated
    Permit {
        /// From `chimera keygen archive`
        card: PathBuf,
        #[arg(long)]
        ledger: String,
        #[arg(long, env = "CHIMERA_GENESIS", value_name = "FILE")]
        genesis: PathBuf,
        /// The operator's key
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Copies an archive's data directory, also while it runs
    Copy {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// A new directory
        #[arg(long, value_name = "DIR")]
        to: PathBuf,
        #[command(flatten)]
        damage: crate::serve::DamageFlag,
    },
}

pub async fn run(args: Args) -> Result<()> {
    crate::serve::forbid_core_dumps()?;
    match args.step {
        Some(Step::Permit { card, ledger, genesis, key, out }) => {
            let PublicCard::Archive { identity, .. } = PublicCard::read(&card)? else {
                bail!("{} is not an archive's card", card.display())
            };
            permit(&*genesis::read_checked(&genesis)?, &ledger.to_lowercase(), &key, identity, &out)?;
            println!("Wrote {}. Give it to the archive, and make a new one when you rotate this key.", out.display());
        }
        Some(Step::Copy { config, to, damage }) => {
            let ArchiveConfig { node, permit, .. } = ArchiveConfig::read(&config)?;
            for (partition, height) in chimera_node::copy_archive(&node, &permit, &to, damage.into())? {
                match height {
                    Some(height) => println!("{partition}: every block up to height {height}"),
                    None => println!("{partition}: damaged"),
                }
            }
            println!("Wrote {}. `chimera recover plan` takes it as --evidence.", to.display());
        }
        None => serve(&args.config.context("give --config")?).await?,
    }
    Ok(())
}

pub fn permit(network: &Network, ledger: &str, key: &Path, archive: Identity, out: &Path) -> Result<()> {
    let id = network.ledger_named(ledger).with_context(|| format!("the network has no ledger {ledger:?}"))?;
    let operator = read_key(key)?;
    // A key that the genesis doesn't name may have been rotated in.
    let mut named = network.ledgers().iter().flat_map(|other| other.accounts.values().chain([&other.operator]));
    ensure!(
        network.ledger(id).operator == operator.identity() || !named.any(|other| *other == operator.identity()),
        "{} is not a key of the operator of {ledger}",
        key.display()
    );
    files::create(out, &files::json_text(&PermitFile::sign(network, id, &operator, archive))?, PUBLIC)
}

async fn serve(file: &Path) -> Result<()> {
    let (config, interrupt) = (ArchiveConfig::read(file)?, Interrupt::listen()?);
    files::sync_all(file, config.files())?;
    genesis::read_checked(&config.node.genesis)?;
    let archive = Archive::start(&config, file).await?;
    let (node, ended) = (archive.handle(), archive.handle());
    match interrupt.or(tokio::task::spawn_blocking(move || ended.wait())).await {
        Some(failure) => failure?,
        None => {
            drop(archive);
            node.wait()
        }
    }
}
