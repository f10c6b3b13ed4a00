//! `chimera offer`: a supplier signs its consent to one leg of a booking.

use std::path::PathBuf;

use anyhow::{Context, Result};
use chimera_ops::{Leg, Quote};
use chimera_types::Hash;

use super::bookings::{merge, parse_leg};
use super::output::print_json;
use super::target::Target;
use crate::tables::parse_time_ms;
use crate::tables::partition_named;

#[derive(clap::Args)]
pub struct Args {
    /// The leg, written as for `chimera book`
    #[arg(required = true, value_name = "LEG", value_parser = parse_leg)]
    parts: Vec<Leg>,
    #[arg(long)]
    same_units: bool,
    /// The private key of one of the pools' --offer-keys
    #[arg(long, value_name = "FILE")]
    signer: PathBuf,
    #[arg(long)]
    partition: String,
    #[arg(long)]
    account: String,
    /// The booking's key
    #[arg(long)]
    booking: String,
    /// The leg's number in it, from 0
    #[arg(long)]
    leg: u8,
    #[arg(long, value_name = "MS")]
    hold_ms: Option<u64>,
    /// For a leg that is kept in part: the booking that has it now
    #[arg(long, value_name = "BOOKING")]
    replaces: Option<String>,
    /// 32 bytes in hexadecimal, such as the hash of a fare
    #[arg(long, value_name = "HEX")]
    terms: Hash,
    /// When the offer ends, such as 2027-07-14T08:00:00+02:00
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    expires: u64,
    /// The leg's deadline for cancelling [default: that of its pools]
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    cancel_until: Option<u64>,
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> Result<()> {
    let Args {
        account,
        booking: key,
        leg,
        hold_ms,
        replaces,
        terms,
        expires: expires_ms,
        cancel_until: cancel_until_ms,
        ..
    } = args;
    let network = args.target.grown_network().await?;
    let partition = network.partition_name(partition_named(&network, &args.partition)?).into();
    let [option] = merge(args.parts, args.same_units).try_into().ok().context("an offer is for one leg")?;
    let quote = Quote { partition, account, key, leg, option, hold_ms, replaces, terms, expires_ms, cancel_until_ms };
    print_json(&quote.sign(&network, &chimera_node::read_key(&args.signer)?)?)
}
