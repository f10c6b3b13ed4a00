//! `chimera status`: the network at a glance, for whoever is on call.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use chimera_gateway::status::{LedgerStatus, Mode, PartitionStatus, Status};
use chimera_types::{SetId, Sets};
use serde_json::json;

use super::output::{EXIT_REFUSED, print_json, print_table, printable, words};
use super::target::{Connection, Target};

#[derive(clap::Args)]
pub struct Args {
    /// Only says whether this validator is safe to stop now, and exits with 3 if it isn't
    #[arg(long, value_name = "VALIDATOR")]
    stop: Option<String>,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { stop, target }: Args) -> Result<ExitCode> {
    let connection = target.connect()?;
    let status = connection.status().await?;
    let Some(name) = stop else {
        match target.json {
            true => print_json(&status)?,
            false => print(&status),
        }
        return Ok(ExitCode::SUCCESS);
    };
    let objections = objections(&connection, &status, &name).await?;
    match (target.json, objections.is_empty()) {
        (true, safe) => print_json(&json!({ "validator": name, "safe_to_stop": safe, "reasons": objections }))?,
        (false, true) => println!("Safe to stop {name}: every ledger keeps a quorum without it."),
        (false, false) => println!("Not safe to stop {name}:\n  {}", objections.join("\n  ")),
    }
    Ok(if objections.is_empty() { ExitCode::SUCCESS } else { EXIT_REFUSED.into() })
}

/// Why the validator should keep running. Whatever can't be seen from here counts against stopping it.
async fn objections(connection: &Connection, status: &Status, name: &str) -> Result<Vec<String>> {
    let mut objections = Vec::new();
    let mut known = false;
    for (ledger, id) in connection.network.genesis().ledgers.iter().zip(0..) {
        let seen = status.ledgers.iter().find(|seen| seen.name == ledger.name);
        let Some((seen, sets)) = seen.zip(connection.sets_with(id, status).await?) else {
            objections.push(format!("this node doesn't follow {}; ask one that does", ledger.name));
            continue;
        };
        if let Some(validator) = seen.validators.iter().find(|validator| validator.name == name) {
            known = true;
            let own = if validator.reachable { validator.weight.into() } else { 0 };
            let left = seen.reachable_weight.unwrap_or(0).saturating_sub(own);
            if left < seen.quorum {
                let LedgerStatus { name, weight, quorum, .. } = seen;
                objections.push(format!("{name} would be left with weight {left} of {weight}, and needs {quorum}"));
            }
        }
        known |= served_from(&sets, SetId { ledger: id, epoch: 0 }, name);
        let lagging = status.handovers.iter().filter(|handover| handover.ledger == ledger.name);
        for handover in lagging.filter(|handover| served_from(&sets, SetId { ledger: id, epoch: handover.epoch }, name))
        {
            objections.push(format!("{} has yet to hand over to {}'s newest set", handover.partition, ledger.name));
        }
    }
    ensure!(known || !objections.is_empty(), "no ledger has ever had a validator named {name:?}");
    objections.extend((!status.ready).then(|| "the node that answered is still catching up".into()));
    Ok(objections)
}

/// Whether the validator is in that set or a later one.
fn served_from(sets: &Sets, first: SetId, name: &str) -> bool {
    let later = (first.epoch..).map_while(|epoch| sets.get(SetId { epoch, ..first }));
    later.flat_map(|set| &set.validators).any(|validator| validator.card.name == name)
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
