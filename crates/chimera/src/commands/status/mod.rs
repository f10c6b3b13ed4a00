//! `chimera status`: the network at a glance, for whoever is on call.

mod approvals;
mod leaving;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use chimera_gateway::status::{LedgerStatus, Mode, PartitionStatus, Status};
use chimera_ops::Proposal;
use chimera_types::Addition;
use serde_json::json;

use self::leaving::{Inquiry, Leaver};
use super::output::{EXIT_REFUSED, print_json, print_table, printable, words};
use super::target::Target;
use crate::files;
use crate::setup::keygen::PublicCard;

#[derive(clap::Args)]
pub struct Args {
    /// Only says whether this validator is safe to stop now, and exits with 3 if it isn't
    #[arg(long, value_name = "VALIDATOR")]
    stop: Option<String>,
    /// Only says whether every ledger is done with this card's key, and exits with 3 if one isn't
    #[arg(long, value_name = "CARD", conflicts_with = "stop")]
    retired: Option<PathBuf>,
    /// A proposal that was approved and isn't installed, to show that it has no need of the key or can never pass
    #[arg(long, value_name = "FILE", requires = "retired")]
    proposal: Vec<PathBuf>,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { stop, retired, proposal, target }: Args) -> Result<ExitCode> {
    let retired = retired.as_deref().map(PublicCard::read_validator).transpose()?;
    let read = |file: &PathBuf| Ok(Addition::clone(&files::read_json::<Proposal>(file)?.addition));
    let proposals = proposal.iter().map(read).collect::<Result<Vec<_>>>()?;
    let connection = target.connect_within(std::time::Duration::ZERO).await?;
    let status = connection.status().await?;
    let inquiry = |leaver| Inquiry { connection: &connection, status: &status, leaver };
    let (name, field, mut objections, [yes, no]) = if let Some(name) = &stop {
        let answers = [
            format!("Safe to stop {name}: every ledger keeps a quorum without it."),
            format!("Not safe to stop {name}:"),
        ];
        let objections = inquiry(Leaver::Stopping(name)).objections().await?;
        (name, "safe_to_stop", objections, answers)
    } else if let Some(card) = &retired {
        let key = format!("This key of {}", printable(&card.name));
        let answers =
            [format!("{key} is retired: stop its process and destroy it."), format!("{key} is still needed:")];
        let objections = inquiry(Leaver::Retiring(card, &proposals)).objections().await?;
        (&card.name, "retired", objections, answers)
    } else {
        match target.json {
            true => print_json(&status)?,
            false => print(&status),
        }
        return Ok(ExitCode::SUCCESS);
    };
    if !status.ready {
        let trouble = status.troubles.iter().find(|trouble| trouble.kind.disables());
        let lag = if status.unreported.is_empty() { "it is still catching up" } else { "it is too busy to report" };
        let why = trouble.map_or(lag, |trouble| &trouble.text);
        objections.push(format!("the node that answered isn't ready: {}", printable(why)));
    }
    match (target.json, objections.is_empty()) {
        (true, verdict) => print_json(&json!({ "validator": name, field: verdict, "reasons": objections }))?,
        (false, true) => println!("{yes}"),
        (false, false) => println!("{no}\n  {}", objections.join("\n  ")),
    }
    Ok(if objections.is_empty() { ExitCode::SUCCESS } else { EXIT_REFUSED.into() })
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
    if !status.unreported.is_empty() {
        println!("The moves and handovers of {} are unknown.", printable(&status.unreported.join(", ")));
    } else if status.moves.is_empty() && status.handovers.is_empty() {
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
