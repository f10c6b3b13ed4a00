//! `chimera verify`: checks an outcome, or evidence of double signing, with no network at hand.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, bail, ensure};
use chimera_client::Verifier;
use chimera_ops::{Operation, Outcome};
use chimera_types::Evidence;
use serde_json::{Map, Value, json};

use super::bookings::read_request;
use super::output::{describe, print_json, printable, words};
use crate::files;
use crate::setup::genesis;

#[derive(clap::Args)]
pub struct Args {
    /// Outcomes with their certificates, or evidence of double signing
    #[arg(required = true, value_name = "OUTCOME.json")]
    files: Vec<PathBuf>,
    #[arg(long, env = "CHIMERA_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
    /// The answer of /v1/sets, which is needed once validators have changed
    #[arg(long, value_name = "FILE")]
    sets: Option<PathBuf>,
    /// The operation that the outcome must answer
    #[arg(long, value_name = "FILE")]
    op: Option<PathBuf>,
    /// Prints JSON
    #[arg(long)]
    json: bool,
}

/// Reports on every file, in order. Checking the genesis is most of the work, and is done once.
pub fn run(args: Args) -> Result<ExitCode> {
    let (basis, mut code) = (args.basis(), ExitCode::SUCCESS);
    for file in &args.files {
        let basis = basis.as_ref().map_err(|error| anyhow!("{error:#}"));
        let verdict = basis.and_then(|(verifier, op)| check(file, op.as_ref(), verifier));
        let label = if args.files.len() > 1 { format!("{}: ", file.display()) } else { String::new() };
        match (&verdict, args.json) {
            (Ok(_), true) => print_json(&json!({ "valid": true }))?,
            (Err(error), true) => print_json(&json!({ "valid": false, "reason": format!("{error:#}") }))?,
            (Ok(text), false) => println!("{label}{text}"),
            (Err(_), false) => {}
        }
        if let Err(error) = verdict {
            eprintln!("error: {label}not verified: {error:#}");
            code = ExitCode::FAILURE;
        }
    }
    Ok(code)
}

impl Args {
    fn basis(&self) -> Result<(Verifier, Option<Operation>)> {
        let verifier = Verifier::new(genesis::read_checked(&self.genesis)?);
        let handovers = self.sets.as_deref().map(files::read_json).transpose()?.unwrap_or_default();
        verifier.adopt(&handovers).context("--sets")?;
        Ok((verifier, self.op.as_deref().map(read_request).transpose()?.map(|request| request.op)))
    }
}

fn check(file: &Path, op: Option<&Operation>, verifier: &Verifier) -> Result<String> {
    let text = files::read_text(file)?;
    let fields: Map<String, Value> = files::parse_json(&text, file)?;
    if fields.contains_key("offender") {
        ensure!(op.is_none(), "the file is evidence, which answers no operation");
        return check_evidence(&files::parse_json(&text, file)?, verifier);
    }
    // Parsed from the text again, since a map would hide a repeated field.
    let outcome: Outcome = files::parse_json(&text, file)?;
    let known = serde_json::to_value(&outcome)?;
    let unread = |(name, value): &(&String, &Value)| known.get(name).is_none() && **value != json!([]);
    if let Some((name, _)) = fields.iter().find(unread) {
        bail!("the certificate does not cover the field {name:?}");
    }
    check_outcome(&outcome, op, verifier)
}

fn check_outcome(outcome: &Outcome, op: Option<&Operation>, verifier: &Verifier) -> Result<String> {
    let network = verifier.network();
    let name = outcome.partition.as_deref().context("the outcome names no partition")?;
    let partition = network.partition_named(name).with_context(|| format!("this network has no partition {name:?}"))?;
    chimera_ops::verify(outcome, op, &verifier.sets(partition))?;
    Ok(format!("Verified, with {} assurance.\n{}", words(outcome.assurance.unwrap_or_default()), describe(outcome)))
}

fn check_evidence(evidence: &Evidence, verifier: &Verifier) -> Result<String> {
    let network = verifier.network();
    let partition = evidence.partition;
    ensure!(network.partitions().contains(&partition), "this network has no such partition");
    ensure!(evidence.verify(network), "these are not two conflicting votes by that key in this network");
    let sets = verifier.sets(partition);
    let statement = &evidence.votes[0].statement;
    let members = statement.ballot.sets.iter().filter_map(|&id| sets.get(id)).flat_map(|set| &set.validators);
    let card = members.map(|validator| &validator.card).find(|card| card.vote_key == evidence.offender);
    let name = printable(&card.context("the key is no known validator's in that ballot; --sets may name it")?.name);
    let (partition, height) = (network.partition_name(partition), statement.height);
    Ok(format!("Verified: {name} voted for two blocks at height {height} of {partition}, in one ballot."))
}
