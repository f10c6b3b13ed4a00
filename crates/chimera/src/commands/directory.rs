//! `chimera directory`: installing charters, and finishing the additions that releases up to 0.3.0 proposed.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use chimera_ops::{Approve, Approved, Directory, Operation, Outcome, Proposal, Reason};
use chimera_types::{Addition, Network, PartitionId};
use serde_json::json;

use super::charters;
use super::output::{print_json, show};
use super::target::{Connection, Operator, Target};
use crate::files::{self, PUBLIC};
use crate::margins;
use crate::setup::directory;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Shows a proposal of 0.3.0 or earlier, approves it for one ledger, and adds the certificate to the file
    Approve {
        #[arg(value_name = "PROPOSAL.json")]
        file: PathBuf,
        /// Only shows it
        #[arg(long)]
        dry_run: bool,
        /// Gives up this ledger's approval of another proposal, which not every ledger has approved
        #[arg(long)]
        replace: bool,
        #[command(flatten)]
        by: Operator,
    },
    /// Takes back one ledger's approval of a proposal that can never be installed, so that its ledgers' partition can open
    Abandon {
        #[arg(value_name = "PROPOSAL.json")]
        file: PathBuf,
        /// Needs no proof of that. If the proposal is installed after all, the partition that has opened can't be reached
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        by: Operator,
    },
    /// Checks charters and additions, and writes them beside the genesis, where running processes find them
    Install {
        /// Charters, copies of a proposal that have every approval between them, or a directory [default: the gateway's directory]
        #[arg(value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        target: Target,
    },
}

pub async fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Approve { file, dry_run, replace, by } => {
            let (connection, ledger, key) = by.connect().await?;
            let has_charter = connection.network.charter_id(connection.ledger(&ledger)?.0).is_some();
            ensure!(!has_charter, "{ledger} has joined with a charter, so no addition needs its approval");
            let (mut proposal, json): (Proposal, _) = (files::read_json(&file)?, by.target.json);
            let network = network_before(&connection.network, &proposal.addition);
            let (grown, _) = proposal.check(&network).map_err(|problem| anyhow!("{}: {problem}", file.display()))?;
            if let Some(newcomer) = &proposal.addition.newcomer {
                charters::ensure_keys_are_live(&connection, newcomer, &proposal.addition.sets).await?;
            }
            if !json {
                describe(&grown);
            }
            if !dry_run {
                let refused = match replace && has_moved_on(&connection, &proposal.addition, &ledger).await? {
                    true => resume(&connection, &proposal.addition, &ledger, key).await?,
                    false => approve(&connection, &mut proposal, &ledger, key, replace).await?,
                };
                if let Some(outcome) = refused {
                    return refusal(&outcome, json);
                }
                files::replace(&file, &files::json_text(&proposal)?, PUBLIC)?;
            }
            report(&network, &proposal, &file, json)
        }
        Command::Abandon { file, force, by } => super::abandon::run(&files::read_json(&file)?, force, &by).await,
        Command::Install { files, target } => {
            let (offered, charters) = match files.is_empty() {
                true => (target.connect().await?.client.get::<Directory>("/v1/directory").await?, Vec::new()),
                false => directory::gather(&files)?,
            };
            let genesis = target.genesis()?;
            let network = directory::install(&genesis, offered, &charters, target.checkpoint.as_deref())?;
            let added = network.partitions().filter(|&partition| !network.began_with(partition));
            let names = Vec::from_iter(added.map(|partition| network.partition_name(partition)));
            if target.json {
                print_json(&json!({ "directory": chimera_node::directory_path(&genesis), "additions": names }))?;
            } else if names.is_empty() {
                println!("Nothing has been added to the network.");
            } else {
                charters.iter().for_each(|charter| charters::describe(charter));
                println!("The files beside {} add {} to it.", genesis.display(), names.join(", "));
            }
            Ok(ExitCode::SUCCESS)
        }
    }
}

/// An approval that was given up still verifies. If the others install that addition, the ledger has to approve it again.
fn network_before(network: &Arc<Network>, addition: &Arc<Addition>) -> Arc<Network> {
    match network.additions().contains(addition) {
        true => network.as_of(PartitionId::listed(addition.partition.index() as u16 - 1)),
        false => network.clone(),
    }
}

/// Whether the ledger shares an installed partition, and has since had other validators or a later addition.
async fn has_moved_on(connection: &Connection, addition: &Arc<Addition>, name: &str) -> Result<bool> {
    let (installed, ledger) = (connection.network.additions(), connection.ledger(name)?.0);
    if !(installed.contains(addition) && addition.ledgers.contains(&ledger) && addition.newcomer.is_none()) {
        return Ok(false);
    }
    let sets = connection.operator(name).sets(connection.network.base_chain(ledger)).await?;
    Ok(installed.last() != Some(addition) || sets.has_retired(addition.sets[usize::from(ledger)].id))
}

/// Has a ledger return to an installed partition, or returns the outcome that refuses it.
async fn resume(connection: &Connection, addition: &Addition, name: &str, key: String) -> Result<Option<Outcome>> {
    let op = Approve::resuming(&connection.network, addition, connection.ledger(name)?.0, key);
    let outcome = connection.send(Operation::Approve(op)).await?;
    Ok(Some(outcome).filter(|outcome| outcome.status != chimera_ops::Status::Committed))
}

/// Adds a ledger's approval to the proposal, or returns the outcome that isn't one.
async fn approve(
    connection: &Connection,
    proposal: &mut Proposal,
    name: &str,
    key: String,
    replace: bool,
) -> Result<Option<Outcome>> {
    let (network, ledger) = (&network_before(&connection.network, &proposal.addition), connection.ledger(name)?.0);
    let op = Approve::of(network, &proposal.addition, ledger, key, replace);
    let outcome = connection.send(Operation::Approve(op)).await?;
    if outcome.status != chimera_ops::Status::Committed {
        return Ok(Some(outcome));
    }
    let (first, mut handovers) = (network.newest_set(ledger).id, Vec::new());
    let keep = |handover: Arc<chimera_types::Handover>| handovers.extend((handover.set.id > first).then_some(handover));
    connection.operator(name).read_history(network.base_chain(ledger), keep).await?;
    proposal.approvals.insert(name.into(), Approved { handovers, outcome });
    Ok(None)
}

fn refusal(outcome: &Outcome, json: bool) -> Result<ExitCode> {
    let code = show(outcome, json)?;
    match outcome.reason.filter(|_| !json) {
        Some(Reason::ValidatorsChanged) => {
            println!(
                "The proposal names other validators than the ledger has now. If it is installed, give --replace. Otherwise drop it."
            )
        }
        Some(Reason::RivalAddition) => println!(
            "The ledger has approved another proposal. Install that if every ledger has, and otherwise agree with the \
             others to drop it, and give --replace."
        ),
        _ => {}
    }
    Ok(code)
}

/// Shows people the network's last addition.
fn describe(network: &Network) {
    let Some(addition) = network.additions().last() else { return };
    let kind = if addition.newcomer.is_some() { "ledger" } else { "partition" };
    println!("Proposal {} adds the {kind} {}.", addition.hash(), network.partition_name(addition.partition));
    addition.newcomer.iter().for_each(charters::describe_keys);
    let sets: Vec<_> =
        network.ledgers().iter().map(|ledger| network.newest_set(ledger.set.id.ledger).clone()).collect();
    let is_member = |name: &String| network.ledger_named(name).is_some_and(|id| addition.ledgers.contains(&id));
    let pairs = margins::pairs(network, &sets).into_iter().filter(|pair| pair.ledgers.iter().all(is_member));
    pairs.for_each(|pair| println!("  {pair}"));
}

/// Says what is to be done with a proposal next.
fn report(network: &Arc<Network>, proposal: &Proposal, file: &Path, json: bool) -> Result<ExitCode> {
    let (grown, missing) = proposal.check(network).map_err(anyhow::Error::msg)?;
    let (addition, shown) = (&proposal.addition, file.display());
    if json {
        let epochs = addition.sets.iter().map(|set| (&network.ledger(set.id.ledger).name, set.id.epoch));
        print_json(&json!({
            "file": file,
            "proposal": addition.hash(),
            "partition": grown.partition_name(addition.partition),
            "epochs": BTreeMap::from_iter(epochs),
            "missing": missing,
        }))?;
    } else if missing.is_empty() {
        println!("Every ledger has approved. On each validator and gateway, run `chimera directory install {shown}`.");
    } else {
        println!("It awaits `chimera directory approve {shown}` by the operators of {}.", missing.join(", "));
    }
    Ok(ExitCode::SUCCESS)
}
