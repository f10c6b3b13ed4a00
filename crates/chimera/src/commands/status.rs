//! `chimera status`: the network at a glance, for whoever is on call.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use chimera_gateway::status::{LedgerStatus, Mode, PartitionStatus, Status};
use chimera_types::{Card, Epoch, LedgerId, Network, SetId, ValidatorSet};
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
    let connection = target.connect().await?;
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
    if !status.ready {
        let trouble = status.troubles.iter().find(|trouble| trouble.kind.disables(status.role));
        let why = trouble.map_or("it is still catching up", |trouble| &trouble.text);
        objections.push(format!("the node that answered isn't ready: {}", printable(why)));
    }
    match (target.json, objections.is_empty()) {
        (true, verdict) => print_json(&json!({ "validator": name, field: verdict, "reasons": objections }))?,
        (false, true) => println!("{yes}"),
        (false, false) => println!("{no}\n  {}", objections.join("\n  ")),
    }
    Ok(if objections.is_empty() { ExitCode::SUCCESS } else { EXIT_REFUSED.into() })
}

/// A ledger's objection if it has no quorum without the validator. One that has left may hold the only copy of the data
/// until a quorum of its successors has caught up.
fn lacks_quorum(ledger: &LedgerStatus, leaving: Option<&str>) -> Option<String> {
    let own = ledger.validators.iter().find(|validator| Some(&*validator.name) == leaving && validator.reachable);
    let left = ledger.reachable_weight.unwrap_or(0).saturating_sub(own.map_or(0, |own| own.weight.into()));
    let absent = ledger.validators.iter().filter_map(|v| Some(format!("; {} {}", v.name, v.absence?.words())));
    let (LedgerStatus { name, weight, quorum, .. }, why) = (ledger, printable(&absent.collect::<String>()));
    (left < *quorum).then(|| format!("{name} would be left with weight {left} of {weight}, and needs {quorum}{why}"))
}

async fn against_stopping(connection: &Connection, status: &Status, name: &str) -> Result<Vec<String>> {
    let against = |ledger: &LedgerStatus, _| lacks_quorum(ledger, Some(name)).into_iter().collect();
    let objections = objections(connection, status, |card| card.name == name, against).await?;
    objections.with_context(|| format!("no ledger has ever had a validator named {name:?}"))
}

async fn against_retiring(connection: &Connection, status: &Status, old: &Card) -> Result<Vec<String>> {
    let against = |ledger: &LedgerStatus, last_epoch| {
        let name = &ledger.name;
        if let weight @ 1.. = ledger.set.weight_of(&old.identity) {
            return vec![format!("it has weight {weight} in {name}")];
        }
        let successor = ledger.missing.contains(&old.name).then(|| format!("its new key doesn't vote in {name} yet"));
        let trusting =
            status.unrecorded_handovers.iter().filter(|late| late.ledger == *name && late.epoch <= last_epoch);
        let trusting = trusting.map(|late| match connection.network.partition_named(&late.from) {
            Some(_) => format!("{} has yet to record {name}'s new set in {}", late.to, late.from),
            None => format!(
                "{name} has approved a partition that starts with set {}, and this node has not installed it",
                late.epoch
            ),
        });
        successor.into_iter().chain(lacks_quorum(ledger, None)).chain(trusting).collect()
    };
    let objections = objections(connection, status, |card| card.identity == old.identity, against).await?;
    objections.context("no ledger has ever had that key")
}

/// The objections of each ledger that has or had the validator, given the last epoch in which it served there, or `None`
/// if there was never such a validator. Unfinished handovers, and whatever can't be seen from here, are objections too.
async fn objections(
    connection: &Connection,
    status: &Status,
    is_meant: impl Fn(&Card) -> bool,
    against: impl Fn(&LedgerStatus, Epoch) -> Vec<String>,
) -> Result<Option<Vec<String>>> {
    let (network, mut objections, mut known) = (&connection.network, Vec::new(), false);
    let has_it = |set: &ValidatorSet| set.validators.iter().any(|validator| is_meant(&validator.card));
    let mut unsearched = Vec::new();
    for (ledger, id) in network.ledgers().iter().zip(0..) {
        let seen = status.ledgers.iter().find(|seen| seen.name == ledger.name);
        let Some((seen, sets)) = seen.zip(connection.sets_with(id, status).await?) else {
            objections.push(format!("this node doesn't follow {}; ask one that does", ledger.name));
            continue;
        };
        // A set that is forgotten here may have had it.
        let earlier = (sets.first(id).id.epoch..=sets.latest(id).id.epoch).rev();
        let mut earlier = earlier.map(|epoch| (epoch, sets.get(SetId { ledger: id, epoch })));
        let Some((last_epoch, set)) = earlier.find(|(_, set)| set.as_deref().is_none_or(has_it)) else { continue };
        known |= set.is_some() || has_it(sets.first(id));
        unsearched.extend(set.is_none().then_some(sets.partition()));
        objections.extend(against(seen, last_epoch));
        for handover in status.handovers.iter().filter(|late| late.ledger == ledger.name) {
            objections.push(format!("{} has yet to hand over to {}'s newest set", handover.partition, ledger.name));
        }
        if sets.latest(id).id != seen.set.id {
            objections.push(format!("{} has changed its validators just now", ledger.name));
        }
        let unseen = unseen_partitions(network, id, status);
        objections.extend(unseen.map(|name| format!("this node has no word of {name}; ask one that follows it")));
    }
    for partition in unsearched {
        if !known && objections.is_empty() {
            connection.client.read_history(partition, |handover| known |= has_it(&handover.set)).await?;
        }
    }
    Ok((known || !objections.is_empty()).then_some(objections))
}

pub fn unseen_partitions<'a>(
    network: &'a Network,
    ledger: LedgerId,
    status: &'a Status,
) -> impl Iterator<Item = &'a str> {
    let own = network.partitions().filter(move |&partition| network.ledgers_of(partition).contains(&ledger));
    let names = own.map(|partition| network.partition_name(partition));
    names.filter(|name| status.partitions.iter().all(|seen| seen.name != *name))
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
