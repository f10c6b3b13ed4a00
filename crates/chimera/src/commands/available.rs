//! `chimera available`: the API's `check`.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use chimera_ops::{Availability, Check, CheckOption, Leg, Operation, Reason};

use super::bookings::{merge, parse_leg};
use super::output::{EXIT_PENDING, EXIT_REFUSED, print_json, print_table, succeeded, words};
use super::target::{Accept, Target};
use super::whereabouts::cannot_read;

#[derive(clap::Args)]
pub struct Args {
    /// Written as the legs of `book` are. The word `or` parts two options of one ledger
    #[arg(required = true, value_name = "OPTION")]
    options: Vec<String>,
    /// The ledgers of the bundle that they are for, such as hotel+rail [default: each is booked alone]
    #[arg(long)]
    partition: Option<String>,
    /// Judges them for a hold of this length
    #[arg(long, value_name = "MS")]
    hold_ms: Option<u64>,
    /// Asks for the same unit numbers in each pool of an option
    #[arg(long)]
    same_units: bool,
    #[command(flatten)]
    accept: Accept,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { options: texts, partition, hold_ms, same_units, accept, target }: Args) -> Result<ExitCode> {
    let mut options = Vec::new();
    for texts in texts.split(|text| text == "or") {
        let legs: Result<Vec<_>> =
            texts.iter().map(|text| parse_leg(text).with_context(|| format!("{text:?}"))).collect();
        for Leg { ledger, keep, pools, count, units, same_units, .. } in merge(legs?, same_units) {
            ensure!(keep.is_none(), "an option can't keep a leg");
            options.push(CheckOption { ledger, pools, count, units, same_units });
        }
    }
    let connection = target.connect().await?.accepting(accept);
    let partition = partition.map(|name| connection.partition(&name)).transpose()?.unwrap_or_default();
    let answer = connection.send(Operation::Check(Check { options: options.clone(), partition, hold_ms })).await?;
    if target.json {
        print_json(&answer)?;
    }
    let answer = succeeded(answer)?;
    let verdicts = answer.options.context("the answer shows no options")?;
    if !target.json {
        let row = |(option, Availability { reason, free, .. }): (CheckOption, &Availability)| {
            let verdict = match *reason {
                None => "yes".into(),
                Some(Reason::Busy) => "not known yet".into(),
                Some(reason) => format!("no: {}", words(reason)),
            };
            [option.ledger, option.pools.join(", "), free.to_string(), verdict]
        };
        print_table(["Ledger", "Pools", "Free", "Available"], options.into_iter().zip(&verdicts).map(row));
        if !answer.passed_over.is_empty() {
            eprintln!("More may be free, since {}.", cannot_read(&answer.passed_over));
        }
    }
    Ok(if verdicts.iter().any(|one| one.available) {
        ExitCode::SUCCESS
    } else if verdicts.iter().any(|one| one.reason == Some(Reason::Busy)) {
        EXIT_PENDING.into()
    } else {
        EXIT_REFUSED.into()
    })
}
