//! `chimera validator` and `chimera gateway`: the processes that hold keys and run until they are stopped.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use chimera_gateway::{GatewayConfig, Server, ValidatorConfig};
use chimera_node::OnDamage;

use crate::files;
use crate::setup::{first_start, genesis};

#[derive(clap::Args)]
pub struct ConfigFile {
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct ValidatorArgs {
    #[command(subcommand)]
    step: Option<ValidatorStep>,
    #[arg(long, required = true, value_name = "FILE")]
    config: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum ValidatorStep {
    /// Prepares the disk of a key that has never run. Do this once, and never after a lost disk
    Init {
        #[command(flatten)]
        file: ConfigFile,
        /// Where NAME.key.unused has been moved to, if the key is on a read-only mount
        #[arg(long, value_name = "FILE")]
        pass: Option<PathBuf>,
        /// For a key that serves others on a disk which isn't its first: says that it has never voted for this new ledger
        #[arg(long, conflicts_with = "pass")]
        ledger: Option<String>,
    },
    /// Copies the data directory of a stopped validator. Whoever starts on the copy has its data, but not its standing
    Backup {
        #[command(flatten)]
        file: ConfigFile,
        /// A new directory
        #[arg(long, value_name = "DIR")]
        to: PathBuf,
        /// A file system's snapshot of the data directory, to copy while the validator runs
        #[arg(long, value_name = "DIR")]
        from: Option<PathBuf>,
        #[command(flatten)]
        damage: DamageFlag,
    },
}

#[derive(clap::Args)]
pub struct DamageFlag {
    /// Makes the copy even if it isn't whole, as evidence for a recovery
    #[arg(long)]
    with_damage: bool,
}

impl From<DamageFlag> for OnDamage {
    fn from(flag: DamageFlag) -> OnDamage {
        if flag.with_damage { OnDamage::Warn } else { OnDamage::Fail }
    }
}

pub fn validator(args: ValidatorArgs) -> Result<()> {
    forbid_core_dumps()?;
    match args.step {
        Some(ValidatorStep::Init { file, ledger: Some(ledger), .. }) => {
            return chimera_node::initialize_ledger(&ValidatorConfig::read(&file.config)?.node, &ledger);
        }
        Some(ValidatorStep::Init { file, pass, ledger: None }) => return init(file, pass),
        Some(ValidatorStep::Backup { file, to, from, damage }) => return back_up(file, &to, from, damage),
        None => {}
    }
    let file = args.config.context("give --config")?;
    let config = ValidatorConfig::read(&file)?;
    files::sync_all(&file, config.files())?;
    first_start::ensure_done(&config.node.key)?;
    Server::validator_from(file)?.run()
}

fn init(ConfigFile { config }: ConfigFile, pass: Option<PathBuf>) -> Result<()> {
    // Once is enough, since the disk is then tied to this genesis.
    genesis::read_checked(&ValidatorConfig::read(&config)?.node.genesis)?;
    first_start::run(&config, pass)?;
    println!("The disk is ready. From now on, start with `chimera validator --config {}`.", config.display());
    Ok(())
}

fn back_up(ConfigFile { config }: ConfigFile, to: &Path, from: Option<PathBuf>, damage: DamageFlag) -> Result<()> {
    let mut node = ValidatorConfig::read(&config)?.node;
    node.data_dir = from.unwrap_or(node.data_dir);
    chimera_node::back_up(&node, to, damage.into())?;
    println!("Wrote {}. To restore it, copy it to the data directory's place and start without `init`.", to.display());
    Ok(())
}

pub fn gateway(ConfigFile { config: file }: ConfigFile) -> Result<()> {
    forbid_core_dumps()?;
    let config = GatewayConfig::read(&file)?;
    files::sync_all(&file, config.files())?;
    genesis::read_checked(&config.node.genesis)?;
    Server::gateway_from(file)?.run()
}

/// A dump would hold the keys. A limit on its size is not enough: the kernel ignores that when it pipes the dump.
pub fn forbid_core_dumps() -> Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    Ok(())
}
