//! `chimera status`: the network at a glance, for whoever is on call.

mod approvals;
mod leaving;
mod served;
mod successors;

use std::cmp::Reverse;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use chimera_gateway::status::{LedgerStatus, Mode, PartitionStatus, Status, few};
use chimera_ops::Proposal;
use chimera_types::Addition;
use serde_json::json;

use self::leaving::{Inquiry, Leaver, Scope};
use super::output::{EXIT_REFUSED, print_json, print_table, printable, words};
use super::target::Target;
use crate::files;
use crate::setup::keygen::PublicCard;

const ROWS_MAX: usize = 24;

#[derive(clap::Args)]
pub struct Args {
    /// Only says whether this validator is safe to stop now, and exits with 3 if it isn't
    #[arg(long, value_name = "VALIDATOR", group = "leaver")]
    stop: Option<String>,
    /// Only says whether every ledger is done with this card's key, and exits with 3 if one isn't
    #[arg(long, value_name = "CARD", group = "leaver")]
    retired: Option<PathBuf>,
    /// Answers for these ledgers alone, as their operator's gateway can [default: all of the validator's]
    #[arg(long, requires = "leaver")]
    ledger: Vec<String>,
    /// A proposal that was approved and isn't installed, to show that it has no need of the key or can never pass
    #[arg(long, value_name = "FILE", requires = "retired")]
    proposal: Vec<PathBuf>,
    /// Lists every partition, and not just the 24 that most deserve a look
    #[arg(long, conflicts_with_all = ["stop", "retired"])]
    all: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { stop, retired, ledger, proposal, all, target }: Args) -> Result<ExitCode> {
    let retired = retired.as_deref().map(PublicCard::read_validator).transpose()?;
    let read = |file: &PathBuf| Ok(Addition::clone(&files::read_json::<Proposal>(file)?.addition));
    let proposals = proposal.iter().map(read).collect::<Result<Vec<_>>>()?;
    let connection = target.connect_within(std::time::Duration::ZERO).await?;
    let status =
        if stop.is_some() || retired.is_some() { connection.status().await } else { connection.glance().await }?;
    let (ids, names): (Vec<_>, Vec<_>) = ledger.iter().map(|name| connection.ledger(name)).collect::<Result<_>>()?;
    let only = (!names.is_empty()).then(|| names.join(" and "));
    let scope = match only {
        Some(_) => Scope::Only(&ids),
        None if target.knows_every_ledger() => Scope::Known,
        None => Scope::All,
    };
    let inquiry = |leaver| Inquiry { connection: &connection, status: &status, leaver, scope };
    let (name, field, mut objections, [yes, no]) = if let Some(name) = &stop {
        let yes = match &only {
            None => format!("Safe to stop {name}: every ledger keeps a quorum without it."),
            Some(only) => format!("{only} would keep a quorum without {name}. No other ledger was asked."),
        };
        let answers = [yes, format!("Not safe to stop {name}:")];
        let objections = inquiry(Leaver::Stopping(name)).objections().await?;
        (name, "safe_to_stop", objections, answers)
    } else if let Some(card) = &retired {
        let key = format!("This key of {}", printable(&card.name));
        let yes = match &only {
            None => format!("{key} is retired: stop its process and destroy it."),
            Some(only) => format!("{key} is of no more use to {only}. Keep it until each of its ledgers says so."),
        };
        let answers = [yes, format!("{key} is still needed:")];
        let objections = inquiry(Leaver::Retiring(card, &proposals)).objections().await?;
        (&card.name, "retired", objections, answers)
    } else {
        match target.json {
            true => print_json(&status)?,
            false => print(&status, if all { usize::MAX } else { ROWS_MAX }),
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

/// Those in trouble come before those at work, and those before the ones that have had most work. They stay in their order.
fn most_notable(partitions: &[PartitionStatus], count: usize) -> impl Iterator<Item = &PartitionStatus> {
    let mut ranked = Vec::from_iter(partitions.iter().enumerate());
    ranked.sort_by_key(|(_, one)| {
        Reverse((
            one.is_open() && !one.ready,
            one.is_open() && one.mode == Mode::Solo,
            one.oldest_pending_ms,
            one.height,
        ))
    });
    ranked.truncate(count);
    ranked.sort_by_key(|(index, _)| *index);
    ranked.into_iter().map(|(_, one)| one)
}

fn print(status: &Status, rows_max: usize) {
    let headings = ["LEDGER", "SET", "VALIDATORS", "REACHABLE WEIGHT", "QUORUM", "MIN MARGIN", "MISSING"];
    print_table(headings, status.ledgers.iter().map(ledger_row));
    println!();
    let headings = ["PARTITION", "MODE", "HEIGHT", "LEADER", "OLDEST PENDING", "MARGINS"];
    print_table(headings, most_notable(&status.partitions, rows_max).map(partition_row));
    let count_rest = |count: usize, things: &str| {
        if count > rows_max {
            println!("... and {} more {things}, which --all lists.", count - rows_max);
        }
    };
    count_rest(status.partitions.len(), "partitions");
    println!();
    for moves in status.moves.iter().take(rows_max) {
        println!("Unfinished moves: {} of {}, from {} to {}", moves.unfinished, moves.ledger, moves.from, moves.to);
    }
    count_rest(status.moves.len(), "channels with unfinished moves");
    for handover in status.handovers.iter().take(rows_max) {
        let (partition, ledger) = (&handover.partition, &handover.ledger);
        println!(
            "Unfinished handover: {partition} has set {} of {ledger}, not {}",
            handover.epoch, handover.latest_epoch
        );
    }
    count_rest(status.handovers.len(), "unfinished handovers");
    if !status.unreported.is_empty() {
        let names = few(status.unreported.iter().cloned(), "partitions").join(", ");
        println!("The moves and handovers of {} are unknown.", printable(&names));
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
        if partition.is_open() { words(partition.mode) } else { "opening".into() },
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
