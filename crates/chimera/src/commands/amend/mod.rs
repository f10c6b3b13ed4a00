//! `chimera amend`: an operator changes its leg of one booking, or of all that stand on some pools.
//!
//! It lists the bookings, and sends an `amend` for each leg that it would change. A leg that has moved is in no later
//! list, and the list shows waivers and marks, so running the command again does just what is left. Its key covers the rest:
//! a leg that was served, and has been changed back since, or one that came later.

mod attempts;
mod ways;

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use chimera_ops::{
    AmendLeg, BookingState, Close, Destination, Hold, LegUnits, ListBookings, Listed, OpKind, Operation, Outcome,
    Reason, Status, UnitList, Units,
};
use serde_json::json;

use self::ways::Ways;
use super::control::{Selected, Selection};
use super::elsewhere::{self, Lack};
use super::ending::{TurnedAway, Undone, is_pending, of_repeat};
use super::output::{EXIT_PENDING, EXIT_REFUSED, counted, hold_line, print_json, printable, show, words};
use super::release::found_none;
use super::target::Connection;
use super::{catalog, manifest};

const LACKS_CHARTER: &str = "this command lacks a partner's charter; add it with `chimera directory install`";

#[derive(clap::Args)]
#[command(mut_group("which", |which| which.arg("booking")))]
pub struct Args {
    #[command(flatten)]
    change: Change,
    /// Only the legs that have any of these units, such as 101-102,110 [default: all]
    #[arg(long)]
    units: Option<String>,
    /// Leaves the old units on sale [default: with --to, closes them first]
    #[arg(long, requires = "to")]
    keep_open: bool,
    /// One booking, in place of pools. Every --to is then a pool of its new leg
    #[arg(long, requires_all = ["account", "partition", "leg"])]
    #[arg(conflicts_with_all = ["pools", "prefix", "containing", "units", "keep_open", "dry_run"])]
    booking: Option<String>,
    #[arg(long, requires = "booking", conflicts_with_all = ["pools", "prefix", "containing"])]
    account: Option<String>,
    #[arg(long, requires = "booking", conflicts_with_all = ["pools", "prefix", "containing"])]
    partition: Option<String>,
    /// Its number in that booking, from 0
    #[arg(long, requires = "booking", conflicts_with_all = ["pools", "prefix", "containing"])]
    leg: Option<u8>,
    /// How many units of each pool that leg gets
    #[arg(long, requires_all = ["booking", "to"], conflicts_with_all = ["pools", "prefix", "containing"])]
    count: Option<u32>,
    /// Or which
    #[arg(long, requires_all = ["booking", "to"], conflicts_with_all = ["pools", "prefix", "containing", "count"])]
    to_units: Option<String>,
    /// A pool of that leg whose units stay in it, even if it is retired or closed. Repeat the flag for several
    #[arg(long, requires_all = ["booking", "to"], conflicts_with_all = ["pools", "prefix", "containing"], value_name = "POOL")]
    keep: Vec<String>,
    #[command(flatten)]
    selection: Selection,
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("changes").required(true).multiple(true)))]
struct Change {
    /// The new pool, or the text that takes the place of the pattern in a pool's name. Of several, each leg gets the first
    /// that has room for it
    #[arg(long, group = "changes", value_name = "POOL")]
    to: Vec<String>,
    /// Gives a leg the same unit numbers in each of its pools
    #[arg(long, requires = "to")]
    same_units: bool,
    /// Lifts the deadline for cancelling
    #[arg(long, group = "changes")]
    waive: bool,
    /// A word such as `used`, which bars cancelling or replacing the leg. An empty one lifts that
    #[arg(long, group = "changes")]
    mark: Option<String>,
    /// Why, for the feeds
    #[arg(long)]
    reason: String,
}

/// One of the ledger's legs in a list of bookings.
struct Found {
    amend: AmendLeg,
    holds: Vec<Hold>,
    since_ms: Option<u64>,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let Args { change, units, keep_open, booking, account, partition, leg, count, to_units, keep, selection } = args;
    let Change { to, same_units, waive, mark, reason } = change;
    let blank = AmendLeg { waive, mark, reason, ..AmendLeg::default() };
    let (Some(booking), Some(account), Some(partition), Some(leg)) = (booking, account, partition, leg) else {
        let ways = Ways { pattern: selection.pattern(), to, same_units };
        let selected = selection.resolve(true).await?;
        let writes = !selected.dry_run;
        let result = amend_all(selected, (blank, ways), units.map(UnitList::Ranges), keep_open).await;
        // A key that it has printed is as much needed to finish as one that it was given.
        return result.map_err(|error| if writes { of_repeat(error) } else { error });
    };
    ensure!(to.is_empty() || count.is_some() || to_units.is_some(), "with --booking, --to needs --count or --to-units");
    let units = to_units.map(|text| UnitList::Ranges(text).parse()).transpose()?.map(|units| units.iter().collect());
    let to = (!to.is_empty()).then_some(Destination { pools: to, count, units, any_of: Vec::new(), same_units });
    let (connection, ledger, key) = selection.by.connect().await?;
    selection.by.key.announce(&key);
    let amend = AmendLeg {
        key,
        ledger,
        partition: connection.partition(&partition)?,
        account,
        booking,
        leg,
        to,
        keep,
        ..blank
    };
    let outcome = connection.send(Operation::Amend(amend.clone())).await?;
    let code = show(&outcome, selection.by.target.json)?;
    if found_none(&outcome) {
        tell_of_others(&connection, &[&amend]).await;
    }
    Ok(code)
}

async fn amend_all(
    mut selected: Selected,
    (blank, ways): (AmendLeg, Ways),
    units: Option<UnitList>,
    keep_open: bool,
) -> Result<ExitCode> {
    if !selected.dry_run {
        selected.keys.make_known();
    }
    let Selected { connection, ledger, keys, pools, dry_run, json, .. } = &selected;
    let blank = AmendLeg { ledger: ledger.clone(), ..blank };
    let wanted = units.as_ref().map_or(Ok(Units::every()), UnitList::parse)?;
    check(&selected, &blank, &ways, keep_open).await?;
    if !(ways.to.is_empty() || keep_open || *dry_run) {
        let limits = connection.limits(ledger).await?;
        // An amendment names a booking, which a token with a prefix may not.
        let may_amend = limits.allow(OpKind::Amend) && limits.prefix.is_none();
        ensure!(may_amend, "this token is limited, and may not amend; this run changed nothing");
        let close = |key, ledger, pools| {
            Operation::Close(Close { key, ledger, pools, units: units.clone(), spare_later: false })
        };
        selected.in_chunks("Closed to amend", close).await?;
    }

    let list = ListBookings { ledger: ledger.clone(), pools: pools.clone(), units, ..ListBookings::default() };
    let partners = if *dry_run { manifest::Partners::MayBeDark } else { manifest::Partners::MustAnswer };
    let mut bookings = Vec::new();
    let note = |listed| {
        bookings.push(listed);
        Ok(())
    };
    // The partitions that answer are served, even if another is dark.
    let listing = manifest::visit(connection, (list, manifest::Names::Known), partners, note).await;
    let retired = retired_among(&selected, &ways, &bookings).await;
    let retired = retired.with_context(|| format!("no leg was amended in this run; {}", keys.advice()))?;

    let names = BTreeSet::from_iter(pools);
    let is_selected = |hold: &Hold| names.contains(&hold.pool) && !ways.is_past(&hold.pool, &retired);
    let is_covered =
        |hold: &Hold| is_selected(hold) && !wanted.intersection(&hold.units.iter().copied().collect()).is_empty();
    let (mut legs, mut report) = (Vec::new(), Report { json: *json, advice: keys.advice(), ..Report::default() });
    for Listed { account, booking, partition, details, waived_legs, since_ms } in bookings {
        let of_booking = AmendLeg { partition, account, booking, ..blank.clone() };
        if details.state == BookingState::Pending {
            report.leave(&of_booking, None, "pending", "a change of the booking awaits its verdict")?;
        }
        for holds in details.holds.chunk_by(|a, b| a.leg == b.leg).filter(|holds| holds.iter().any(is_covered)) {
            let leg = holds[0].leg;
            let mark = details.legs.iter().find(|note| note.leg == leg).and_then(|note| note.mark.as_deref());
            let changes_terms = (blank.waive && !waived_legs.contains(&leg.into()))
                || blank.mark.as_ref().is_some_and(|new| new != mark.unwrap_or_default());
            match ways.of(holds, is_selected, &retired) {
                // Even an amendment that changes nothing would end the booking's held replacement.
                Ok((None, _)) if !changes_terms => report.pass_over(&AmendLeg { leg, ..of_booking.clone() })?,
                // The leg would change, and no answer could be verified.
                Ok(_) if connection.partition(&of_booking.partition).is_err() => {
                    report.leave(&of_booking, Some(leg), "error", LACKS_CHARTER)?
                }
                Ok((to, keep)) => {
                    let from = holds.iter().map(|hold| LegUnits { pool: hold.pool.clone(), units: hold.units.clone() });
                    let mut amend = AmendLeg { leg, from: from.collect(), to, keep, ..of_booking.clone() };
                    amend.key = keys.of("Amended", &[serde_json::to_string(&amend)?]);
                    legs.push(Found { amend, holds: holds.into(), since_ms });
                }
                Err(why) => report.leave(&of_booking, Some(leg), "refused", why)?,
            }
        }
    }
    match dry_run {
        true => legs.iter().try_for_each(|found| print_plan(found, *json))?,
        false => send(&selected, &legs, &mut report).await?,
    }
    match (dry_run, json) {
        (true, _) => eprintln!("Found {}. Nothing was changed.", counted(legs.len(), "leg")),
        (false, true) => {}
        (false, false) => println!("{report}"),
    }
    listing.with_context(|| format!("some bookings may be left; {}", keys.advice())).map(|_| report.exit_code())
}

/// Of the pools that these bookings have or may go to, those that aren't on sale.
async fn retired_among(selected: &Selected, ways: &Ways, bookings: &[Listed]) -> Result<BTreeSet<String>> {
    let Selected { connection, ledger, pools, .. } = selected;
    let new = ways.new_pools(pools)?;
    if new.is_empty() {
        return Ok(new);
    }
    let held = bookings.iter().flat_map(|listed| &listed.details.holds).map(|hold| &hold.pool);
    let names = held.chain(&new).map(String::as_str).collect();
    Ok(catalog::unlisted(connection, ledger, names, false).await?.into_iter().map(String::from).collect())
}

/// Nothing is closed for amendments that would be turned away, or for a mistyped `--to`.
async fn check(selected: &Selected, blank: &AmendLeg, ways: &Ways, keep_open: bool) -> Result<()> {
    let Selected { connection, ledger, pools, .. } = selected;
    selected.ensure_any()?;
    let (any, hold) =
        (|| "any".into(), Hold { leg: 0, ledger: ledger.clone(), pool: pools[0].clone(), units: vec![0] });
    let (to, _) = ways.of(&[hold], |_| true, &BTreeSet::new()).map_err(anyhow::Error::msg)?;
    Operation::Amend(AmendLeg { key: any(), account: any(), booking: any(), to, ..blank.clone() }).validate()?;
    let new = ways.new_pools(pools)?;
    ensure!(
        !(keep_open && pools.iter().any(|pool| new.contains(pool))),
        "with --keep-open a leg could get selected units again, and be moved at each repeat; leave it out, and reopen them afterwards"
    );
    let are_known = async {
        if !new.is_empty() {
            let needed = Vec::from_iter(ways.new_pools(&newest(selected).await?)?);
            catalog::ensure_known(connection, ledger, &needed).await.context("this run changed nothing")?;
        }
        Ok(())
    };
    tokio::try_join!(selected.ensure_known(), are_known)?;
    // A pattern may also match past nights, whose new pools are retired too.
    let retired = catalog::unlisted(connection, ledger, new.iter().map(String::as_str).collect(), false).await?;
    let has_room = new.is_empty() || retired.len() < new.len();
    ensure!(has_room, Undone::Refused("every new pool is retired; this run changed nothing".into()));
    Ok(())
}

/// The selected pools that are on sale, or else those that aren't pruned, or else all. A pattern may match past nights too,
/// whose new pools the ledger has forgotten.
async fn newest(Selected { connection, ledger, pools, .. }: &Selected) -> Result<Vec<String>> {
    let mut older = BTreeSet::from_iter(pools.iter().map(String::as_str));
    for retired in [false, true] {
        older = catalog::unlisted(connection, ledger, older, retired).await?;
        let newer = Vec::from_iter(pools.iter().filter(|pool| !older.contains(pool.as_str())).cloned());
        if !newer.is_empty() {
            return Ok(newer);
        }
    }
    Ok(pools.clone())
}

fn print_plan(Found { amend, holds, .. }: &Found, json: bool) -> Result<()> {
    if json {
        return print_json(&Operation::Amend(amend.clone()));
    }
    println!("{}", title(amend, Some(amend.leg)));
    holds.iter().for_each(|hold| println!("{}", hold_line(hold)));
    for option in amend.to.iter().flat_map(|to| &to.any_of) {
        println!("  may go to {}", printable(&option.pools.join(", ")));
    }
    Ok(())
}

fn title(AmendLeg { booking, account, partition, .. }: &AmendLeg, leg: Option<u8>) -> String {
    let leg = leg.map(|leg| format!(", leg {leg}")).unwrap_or_default();
    format!("{} of {} in {partition}{leg}", printable(booking), printable(account))
}

async fn send(selected: &Selected, legs: &[Found], report: &mut Report) -> Result<()> {
    let Selected { connection, ledger, keys, .. } = selected;
    let first_ms = attempts::first_run_ms(connection, ledger, keys.of("Begun", &[])).await;
    let first_ms = first_ms.with_context(|| format!("no leg was amended in this run; {}", keys.advice()))?;
    let (later, legs): (Vec<_>, Vec<_>) =
        legs.iter().partition(|found| first_ms.is_some() && found.since_ms > first_ms);
    for Found { amend, .. } in later {
        report.leave(amend, Some(amend.leg), "refused", "it came after this key's first run, and needs another key")?;
    }
    let amends = Vec::from_iter(legs.iter().map(|found| found.amend.clone()));
    let answers = attempts::send(connection, ledger, &amends).await;
    let mut unfit = Vec::new();
    for (amend, answer) in amends.iter().zip(answers) {
        unfit.extend(answer.as_ref().is_ok_and(found_none).then_some(amend));
        report.add(amend, answer)?;
    }
    unfit.sort_by_key(|amend| &amend.partition);
    for amends in unfit.chunk_by(|a, b| a.partition == b.partition) {
        tell_of_others(connection, amends).await;
    }
    Ok(())
}

/// Says where the pools have units that these legs, which are in one partition, couldn't get there.
async fn tell_of_others(connection: &Connection, amends: &[&AmendLeg]) {
    let (AmendLeg { ledger, partition, .. }, destinations) = (amends[0], amends.iter().flat_map(|amend| &amend.to));
    let pools = destinations.flat_map(|to| to.pools.iter().chain(to.any_of.iter().flat_map(|option| &option.pools)));
    let lack = Lack { ledger, pools: pools.cloned().collect(), units: None, here: &[partition] };
    let advice = format!("A leg in {partition} gets those only if they are shared, or once they are moved there.");
    elsewhere::tell(connection, lack, &advice).await
}

/// It lists what is left. As JSON it has a line for every leg.
#[derive(Default)]
struct Report {
    json: bool,
    advice: String,
    amended: usize,
    unchanged: usize,
    refused: usize,
    pending: usize,
    failed: usize,
}

impl Report {
    fn add(&mut self, amend: &AmendLeg, answer: Result<Outcome>) -> Result<()> {
        let AmendLeg { partition, account, booking, leg, .. } = amend;
        match answer {
            Ok(Outcome { status: Status::Committed, holds, .. }) => {
                self.amended += 1;
                let line = json!({
                    "partition": partition, "account": account, "booking": booking, "leg": leg,
                    "status": "committed", "holds": holds,
                });
                if self.json { print_json(&line) } else { Ok(()) }
            }
            Ok(Outcome { reason: Some(Reason::UnknownLeg), .. }) if !self.json => {
                self.leave(amend, Some(*leg), "refused", "it has changed since it was listed")
            }
            Ok(refusal) if self.json => self.leave(amend, Some(*leg), "refused", refusal.reason),
            Ok(refusal) => self.leave(amend, Some(*leg), "refused", words(refusal.reason)),
            Err(error) => {
                let status = if is_pending(&error) || error.is::<TurnedAway>() { "pending" } else { "error" };
                self.leave(amend, Some(*leg), status, format!("{error:#}"))
            }
        }
    }

    fn pass_over(&mut self, AmendLeg { partition, account, booking, leg, .. }: &AmendLeg) -> Result<()> {
        self.unchanged += 1;
        let line =
            json!({"partition": partition, "account": account, "booking": booking, "leg": leg, "status": "unchanged"});
        if self.json { print_json(&line) } else { Ok(()) }
    }

    fn leave(&mut self, amend: &AmendLeg, leg: Option<u8>, status: &str, reason: impl serde::Serialize) -> Result<()> {
        *match status {
            "refused" => &mut self.refused,
            "pending" => &mut self.pending,
            _ => &mut self.failed,
        } += 1;
        let AmendLeg { partition, account, booking, .. } = amend;
        let line = json!({
            "partition": partition, "account": account, "booking": booking, "leg": leg, "status": status, "reason": reason,
        });
        if self.json {
            return print_json(&line);
        }
        println!("{} is left: {}", title(amend, leg), line["reason"].as_str().unwrap_or_default());
        Ok(())
    }

    fn exit_code(&self) -> ExitCode {
        match self {
            Report { pending: 1.., .. } => EXIT_PENDING.into(),
            Report { failed: 1.., .. } => ExitCode::FAILURE,
            Report { refused: 1.., .. } => EXIT_REFUSED.into(),
            _ => ExitCode::SUCCESS,
        }
    }
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Amended {}.", counted(self.amended, "leg"))?;
        if self.unchanged > 0 {
            write!(f, " {} needed no change.", counted(self.unchanged, "leg"))?;
        }
        match self.refused + self.pending + self.failed {
            0 => Ok(()),
            left => write!(f, " To try the other {left} again, {}.", self.advice),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_legs_final_error_is_a_failure_and_one_that_may_pass_is_pending() {
        let code = |error: anyhow::Error| {
            let mut report = Report::default();
            report.add(&AmendLeg::default(), Err(error)).unwrap();
            report.exit_code()
        };
        assert_eq!(code(anyhow::anyhow!("unauthorized")), ExitCode::FAILURE);
        assert_eq!(code(anyhow::anyhow!("busy").context(TurnedAway("overloaded".into()))), EXIT_PENDING.into());
    }
}
