//! `chimera partners`: whom a ledger may be booked with. On a localnet, `partition add` has several ledgers allow each other.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use chimera_ops::{AllowPartners, LeavePartner, Operation, Reason, Status};
use chimera_types::{Charter, LedgerId, Network};
use futures_util::future::try_join_all;
use serde_json::json;

use super::output::{print_json, show};
use super::target::{Connection, Operator, Target, random_key};
use crate::files;
use crate::tables::{ledger_named, partition_named};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Lets a ledger be booked together with another, once that allows it too
    Allow {
        /// A ledger's name, or the file of its charter
        #[arg(value_name = "NAME|CHARTER.json")]
        partner: String,
        #[command(flatten)]
        by: Operator,
    },
    /// Ends a ledger's sales with another, and brings its free units home from their partitions. Bookings stand
    Leave {
        /// A ledger's name
        partner: String,
        #[command(flatten)]
        by: Operator,
    },
}

#[derive(clap::Subcommand)]
pub enum PartitionCommand {
    /// On a localnet, has some ledgers allow each other. Their partition opens at its first use
    Add {
        /// Its ledgers, as in ferry+hotel
        name: String,
        #[command(flatten)]
        target: Target,
    },
}

pub async fn run(command: Command) -> Result<ExitCode> {
    let (Command::Allow { partner, by } | Command::Leave { partner, by }) = &command;
    let (connection, ledger, key) = by.connect().await?;
    let op = match command {
        Command::Leave { .. } => {
            let partner = connection.network.ledger(ledger_named(&connection.network, partner)?).name.clone();
            Operation::LeavePartner(LeavePartner { key, ledger, partner })
        }
        _ if partner.ends_with(".json") => {
            let charter: Arc<Charter> = files::read_json(Path::new(partner))?;
            // Shows what is wrong with it before anything is sent.
            connection.network.accept(std::slice::from_ref(&charter)).map_err(anyhow::Error::msg)?;
            Operation::AllowPartners(AllowPartners { key, ledger, partners: Vec::new(), charter: Some(charter) })
        }
        _ => allowing(&connection.network, key, ledger, ledger_named(&connection.network, partner)?),
    };
    let outcome = connection.send(op).await?;
    let code = show(&outcome, by.target.json)?;
    if outcome.reason == Some(Reason::RivalCharter) && !by.target.json {
        println!("The ledger has had another partner of that name or number. Ask for a charter with others.");
    }
    Ok(code)
}

fn allowing(network: &Network, key: String, ledger: String, partner: LedgerId) -> Operation {
    let charter = network.charters().map(|known| known.0).find(|charter| charter.number() == partner).cloned();
    let partners = Vec::from_iter(charter.is_none().then(|| network.ledger(partner).name.clone()));
    Operation::AllowPartners(AllowPartners { key, ledger, partners, charter })
}

pub async fn partition(PartitionCommand::Add { name, target }: PartitionCommand) -> Result<ExitCode> {
    ensure!(
        target.dir.is_some(),
        "a partition opens at its first use. Each of its ledgers' operators only runs `chimera partners allow` for the others"
    );
    let connection = target.connect().await?;
    let partition = partition_named(&connection.network, &name)?;
    let name = connection.network.partition_name(partition);
    let Some(members) = partition.members() else { bail!("the network has a partition {name} already") };
    let pairs = members.iter().flat_map(|&one| members.iter().map(move |&other| (one, other)));
    let dark = allow_on_localnet(&connection, pairs.filter(|(one, other)| one != other)).await?;
    match (target.json, dark.first()) {
        (true, _) => print_json(&json!({ "partition": name, "ready": dark.is_empty() }))?,
        (false, None) => println!("Added {name}. It is ready for stock and bookings."),
        (false, Some(ledger)) => println!("{ledger} has no quorum. Repeat this once it has."),
    }
    Ok(ExitCode::SUCCESS)
}

/// Has the first ledger of each pair allow the second. Returns those that have no quorum, and weren't waited for.
pub async fn allow_on_localnet(
    connection: &Connection,
    pairs: impl Iterator<Item = (LedgerId, LedgerId)>,
) -> Result<BTreeSet<String>> {
    let (network, status) = (&connection.network, connection.status().await?);
    let mut wanted = BTreeMap::<_, Vec<_>>::new();
    pairs.for_each(|(ledger, partner)| wanted.entry(network.ledger(ledger).name.clone()).or_default().push(partner));
    let is_dark =
        |name: &String| status.ledgers.iter().any(|one| one.name == *name && one.reachable_weight < Some(one.quorum));
    let dark = wanted.extract_if(.., |name, _| is_dark(name)).map(|(name, _)| name).collect();
    let allow = async |(ledger, &partner): (&String, &LedgerId)| {
        let op = allowing(network, random_key()?, ledger.clone(), partner);
        let outcome = connection.send(op).await?;
        ensure!(outcome.status == Status::Committed, "{ledger} has not allowed its partner: {}", json!(outcome));
        Ok(())
    };
    try_join_all(wanted.iter().flat_map(|(ledger, partners)| partners.iter().map(move |one| (ledger, one))).map(allow))
        .await?;
    Ok(dark)
}
