//! `chimera status`: the network at a glance, for whoever is on call.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use chimera_gateway::status::{LedgerStatus, Mode, PartitionStatus, Status};
use chimera_types::{Card, SetId};
use serde_json::json;

use super::output::{EXIT_REFUSED, print_json, print_table, printable, words};
use super::target::{Connection, Target};
use crate::setup::keygen::PublicCard;

#[derive(clap::Args)]
pub struct Args {
    /// Only says whether this validator is safe to stop now, and exits with 3 if it isn't
    #[arg(long, value_name = "VALIDATOR")]
    stop: Option<String>,
    /// Only says whether every ledger is done with this card's key, and exits with 3 if one isn't
    #[arg(long, value_name = "CARD", conflicts_with = "stop")]
    retired: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { stop, retired, target }: Args) -> Result<ExitCode> {
    let retired = retired.as_deref().map(PublicCard::read_validator).transpose()?;
    let connection = target.connect()?;
    let status = connection.status().await?;
    let (name, field, mut objections, [yes, no]) = if let Some(name) = stop {
        let answers = [
            format!("Safe to stop {name}: every ledger keeps a quorum without it."),
            format!("Not safe to stop {name}:"),
        ];
        let objections = against_stopping(&connection, &status, &name).await?;
        (name, "safe_to_stop", objections, answers)
    } else if let Some(card) = retired {
        let key = format!("This key of {}", printable(&card.name));
        let answers =
            [format!("{key} is retired: stop its process and destroy it."), format!("{key} is still needed:")];
        let objections = against_retiring(&connection, &status, &card).await?;
        (card.name, "retired", objections, answers)
    } else {
        match target.json {
            true => print_json(&status)?,
            false => print(&status),
        }
        return Ok(ExitCode::SUCCESS);
    };
    objections.extend((!status.ready).then(|| "the node that answered is still catching up".into()));
    match (target.json, objections.is_empty()) {
        (true, verdict) => print_json(&json!({ "validator": name, field: verdict, "reasons": objections }))?,
        (false, true) => println!("{yes}"),
        (false, false) => println!("{no}\n  {}", objections.join("\n  ")),
    }
    Ok(if objections.is_empty() { ExitCode::SUCCESS } else { EXIT_REFUSED.into() })
}

async fn against_stopping(connection: &Connection, status: &Status, name: &str) -> Result<Vec<String>> {
    let lacks_quorum = |ledger: &LedgerStatus| {
        let validator = ledger.validators.iter().find(|validator| validator.name == name)?;
        let own = if validator.reachable { validator.weight.into() } else { 0 };
        let left = ledger.reachable_weight.unwrap_or(0).saturating_sub(own);
        let LedgerStatus { name, weight, quorum, .. } = ledger;
        (left < *quorum).then(|| format!("{name} would be left with weight {left} of {weight}, and needs {quorum}"))
    };
    let objections = objections(connection, status, |card| card.name == name, lacks_quorum).await?;
    objections.with_context(|| format!("no ledger has ever had a validator named {name:?}"))
}

async fn against_retiring(connection: &Connection, status: &Status, old: &Card) -> Result<Vec<String>> {
    let in_use = |ledger: &LedgerStatus| match ledger.set.weight_of(&old.identity) {
        0 => ledger.missing.contains(&old.name).then(|| format!("its new key doesn't vote in {} yet", ledger.name)),
        weight => Some(format!("it has weight {weight} in {}", ledger.name)),
    };
    let objections = objections(connection, status, |card| card.identity == old.identity, in_use).await?;
    objections.context("no ledger has ever had that key")
}

/// Each ledger's objection and its unfinished handovers, or `None` if there was never such a validator. Whatever can't
/// be seen from here is an objection too.
async fn objections(
    connection: &Connection,
    status: &Status,
    is_meant: impl Fn(&Card) -> bool,
    objection: impl Fn(&LedgerStatus) -> Option<String>,
) -> Result<Option<Vec<String>>> {
    let (mut objections, mut known) = (Vec::new(), false);
    for (ledger, id) in connection.network.genesis().ledgers.iter().zip(0..) {
        let seen = status.ledgers.iter().find(|seen| seen.name == ledger.name);
        let Some((seen, sets)) = seen.zip(connection.sets_with(id, status).await?) else {
            objections.push(format!("this node doesn't follow {}; ask one that does", ledger.name));
            continue;
        };
        let served_since = |epoch| {
            let later = (epoch..).map_while(|epoch| sets.get(SetId { ledger: id, epoch }));
            later.flat_map(|set| &set.validators).any(|validator| is_meant(&validator.card))
        };
        known |= served_since(0);
        objections.extend(objection(seen));
        for handover in status.handovers.iter().filter(|late| late.ledger == ledger.name && served_since(late.epoch)) {
            objections.push(format!("{} has yet to hand over to {}'s newest set", handover.partition, ledger.name));
        }
    }
    Ok((known || !objections.is_empty()).then_some(objections))
}

fn print(status: &Status) {
    let headings = ["LEDGER", "SET", "VALIDATORS", "REACHABLE WEIGHT", "QUORUM", "MIN MARGIN", "MISSING"];
    print_table(headings, status.ledgers.iter().map(ledger_row));
    println!();
    let headings = ["PARTITION", "MODE", "HEIGHT", "LEADER", "OLDEST PENDING", "MARGINS"];
    print_table(headings, status.partitions.iter().map(partition_row));
    println!();
    for moves in &status.moves {
        println!("Unfinished moves: {} of {}, from {} to {}", moves.unfinished, moves.ledger, moves.from, moves.to);
    }
    for handover in &status.handovers {
        let (partition, ledger) = (&handover.partition, &handover.ledger);
        println!(
            "Unfinished handover: {partition} has set {} of {ledger}, not {}",
            handover.epoch, handover.latest_epoch
        );
    }
    if status.moves.is_empty() && status.handovers.is_empty() {
        println!("No unfinished moves or handovers.");
    }
    let peers = status.peer_versions.iter().map(|(version, count)| format!(", {count} of its peers {version}"));
    println!("{}.", printable(&format!("This node runs version {}{}", status.version, peers.collect::<String>())));
    status.warnings.iter().for_each(|warning| println!("Warning: {}", printable(warning)));
}

fn ledger_row(ledger: &LedgerStatus) -> [String; 7] {
    let reachable = |weight: u64| format!("{weight} of {} ({}%)", ledger.weight, weight * 100 / ledger.weight.max(1));
    [
        ledger.name.clone(),
        ledger.epoch.to_string(),
        ledger.validators.len().to_string(),
        ledger.reachable_weight.map_or("unknown".into(), reachable),
        ledger.quorum.to_string(),
        format!("{}%{}", ledger.min_margin_percent, if ledger.require_overlap { ", required" } else { "" }),
        or_dash(ledger.missing.join(", ")),
    ]
}

fn partition_row(partition: &PartitionStatus) -> [String; 6] {
    let leader = |leader: &Option<String>| or_dash(leader.clone().unwrap_or_default());
    let sides = partition.sides.iter();
    let (height, leader) = match partition.mode {
        Mode::Joint => (partition.height.to_string(), leader(&partition.leader)),
        Mode::Solo => (
            list(sides.clone().map(|side| format!("{} {}", side.ledger, side.height))),
            list(sides.map(|side| format!("{} {}", side.ledger, leader(&side.leader)))),
        ),
    };
    // In a partition of three ledgers, each ledger's least.
    let least = |ledger: &String| {
        let margins = partition.margins.iter().filter(|margin| margin.ledger == *ledger);
        margins.map(|margin| margin.percent).reduce(f64::min).map(|percent| format!("{ledger} {percent}%"))
    };
    [
        partition.name.clone(),
        words(partition.mode),
        height,
        leader,
        or_dash(partition.oldest_pending_ms.map(|ms| format!("{ms} ms")).unwrap_or_default()),
        or_dash(list(partition.sides.iter().filter_map(|side| least(&side.ledger)))),
    ]
}

fn list(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join(", ")
}

fn or_dash(text: String) -> String {
    if text.is_empty() { "-".into() } else { text }
}
