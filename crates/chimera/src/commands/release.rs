//! Moves and withdrawals of any size: split into operations within the limits, and followed until none has more.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use chimera_ops::limits::UNITS_PER_MOVE_MAX;
use chimera_ops::{Move, Operation, Outcome, Reason, Status, UnitList, Units, Withdraw, nfc};
use serde_json::json;

use super::bulk::{self, POOLS_PER_CHUNK_MAX};
use super::catalog;
use super::elsewhere::{self, Lack};
use super::ending::Undone;
use super::output::{UNSETTLED, counted, failure, print_json, show};
use super::target::{Connection, part_key};

/// What several operations took together.
#[derive(Default)]
pub struct Total {
    /// How many units each gave.
    pub pools: BTreeMap<String, usize>,
    pub units: usize,
    pub unsettled: bool,
    /// What the user gave as `--count`.
    pub count: Option<u32>,
}

impl Total {
    pub fn add(&mut self, outcome: &Outcome) {
        outcome.holds.iter().for_each(|hold| self.add_lot(&hold.pool, hold.units.len()));
        self.unsettled |= outcome.unsettled;
    }

    pub fn add_lot(&mut self, pool: &str, units: usize) {
        *self.pools.entry(pool.into()).or_default() += units;
        self.units += units;
    }

    pub fn report(&self, op: &Operation, as_json: bool) -> Result<ExitCode> {
        let amount = format!("{} of {}", counted(self.units, "unit"), counted(self.pools.len(), "pool"));
        let (text, mut json) = match op {
            Operation::Move(Move { from, to, .. }) => {
                (format!("Moved {amount} from {from} to {to}."), json!({ "from": from, "to": to }))
            }
            Operation::Withdraw(Withdraw { partition, .. }) => {
                (format!("Withdrew {amount} from {partition}."), json!({ "partition": partition }))
            }
            _ => unreachable!("only moves and withdrawals release units"),
        };
        (json["ledger"], json["pools"], json["units"]) =
            (json!(op.operator()), json!(self.pools.len()), json!(self.units));
        if self.unsettled {
            json["unsettled"] = true.into();
        }
        if as_json {
            print_json(&json)?
        } else {
            println!("{text}")
        }
        ensure_none_left(self.unsettled, self.count)?;
        Ok(ExitCode::SUCCESS)
    }
}

fn ensure_none_left(unsettled: bool, count: Option<u32>) -> Result<()> {
    let advice = match count {
        Some(count) => format!(
            "ask later, with a new key, for just what each pool fell short of {count}. The same --count would take that many \
             more. `chimera feed --ledger` lists what each pool gave"
        ),
        None => "run the command again later, with a new key, to take those".into(),
    };
    ensure!(!unsettled, Undone::Refused(format!("{UNSETTLED}; {advice}")));
    Ok(())
}

/// The key and the pools of a move or a withdrawal, and the most units that it takes from each.
fn parts_of(op: &mut Operation) -> (&mut String, &mut Vec<String>, usize) {
    let (Operation::Move(Move { key, pools, count, units, .. })
    | Operation::Withdraw(Withdraw { key, pools, count, units, .. })) = op
    else {
        unreachable!("only moves and withdrawals release units")
    };
    let most = match units {
        Some(UnitList::Ranges(text)) => text.parse().map_or(0, |units: Units| units.len()),
        Some(UnitList::Numbers(numbers)) => numbers.len(),
        None => count.unwrap_or(0) as usize,
    };
    (key, pools, most)
}

/// Operations within the limits that together do what `whole` asks.
fn split(whole: &Operation) -> Result<Vec<Operation>> {
    if bulk::fits(whole) {
        return Ok(vec![whole.clone()]);
    }
    if let Operation::Move(Move { same_units, all_or_none, .. })
    | Operation::Withdraw(Withdraw { same_units, all_or_none, .. }) = whole
        && (*same_units || *all_or_none)
    {
        whole.validate().context("with --same-units or --all-or-none, it must all fit in one operation")?;
        return Ok(vec![whole.clone()]);
    }
    let mut template = whole.clone();
    let (key, pools, most) = parts_of(&mut template);
    let (key, pools, mut seen) = (key.clone(), std::mem::take(pools), BTreeSet::new());
    if let Some(pool) = pools.iter().find(|pool| !seen.insert(nfc(pool))) {
        bail!("the pool {pool:?} is listed twice");
    }
    let part = |(number, chunk): (usize, &[String])| {
        let mut part = template.clone();
        let (own_key, own_pools, _) = parts_of(&mut part);
        (*own_key, *own_pools) = (part_key(&key, '/', number), chunk.to_vec());
        part.validate().with_context(|| format!("in the pools from {:?} on", chunk[0]))?;
        Ok(part)
    };
    pools.chunks((UNITS_PER_MOVE_MAX / most.max(1)).clamp(1, POOLS_PER_CHUNK_MAX)).enumerate().map(part).collect()
}

/// What is left of an operation whose outcome has `more`, under a key of its own for each `round`.
fn remainder(mut op: Operation, outcome: &Outcome, round: u32) -> Operation {
    let (key, pools, _) = parts_of(&mut op);
    let first_key = if round > 1 { key.rsplit_once('+').map_or(&key[..], |(first, _)| first) } else { &key[..] };
    *key = part_key(first_key, '+', round);
    let last = outcome.holds.last().and_then(|hold| pools.iter().position(|pool| nfc(pool) == hold.pool));
    pools.drain(..last.map_or(0, |last| last + 1));
    op
}

/// Sends moves or withdrawals, and then whatever they leave at their limit. Each outcome goes to `done`.
pub async fn send_all(connection: &Connection, mut ops: Vec<Operation>, mut done: impl FnMut(Outcome)) -> Result<()> {
    for round in 1.. {
        let Some(first) = ops.first() else { break };
        let title = if matches!(first, Operation::Move(_)) { "Moving" } else { "Withdrawing" };
        let mut by_key: BTreeMap<_, _> = ops.iter().map(|op| (op.key().map(str::to_owned), op.clone())).collect();
        let sending = std::mem::take(&mut ops);
        let follow = |outcome: Outcome| {
            let unfinished = by_key.remove(&outcome.key).filter(|_| outcome.more == Some(true));
            ops.extend(unfinished.map(|op| remainder(op, &outcome, round)));
            done(outcome);
        };
        bulk::write(connection, title, sending, follow).await?;
    }
    Ok(())
}

/// Carries out a move or a withdrawal that lists its pools. Prints the outcome if there is only one, and else the total.
/// With `until_empty`, one that takes all that it asks for is sent again. `count` is what the user gave as `--count`.
pub async fn release(
    connection: &Connection,
    mut whole: Operation,
    (count, until_empty): (Option<u32>, bool),
    json: bool,
) -> Result<ExitCode> {
    let (mut parts, ledger) = (split(&whole)?, whole.operator().unwrap_or_default().to_owned());
    let (key, pools, most) = parts_of(&mut whole);
    let (key, is_filled) = (key.clone(), |outcome: &Outcome| {
        until_empty && outcome.holds.first().is_some_and(|hold| hold.units.len() == most)
    });
    let pools = Vec::from_iter(pools.iter().map(|pool| nfc(pool).into_owned()));
    let conclude = async |total: &Total, refusals: &[Outcome]| {
        // A move needn't find all that it asks for, since its units stay on sale either way.
        let matters = matches!(whole, Operation::Withdraw(_)) || total.units == 0;
        let is_short = |pool: &&String| until_empty || total.pools.get(*pool).is_none_or(|&units| units < most);
        if matters && refusals.iter().all(found_none) {
            tell_of_others(connection, &whole, pools.iter().filter(is_short).cloned().collect()).await;
        }
        // The ledger passes over an unknown pool if it knows another. It is asked afterwards, so that no read holds up the write.
        let untouched =
            Vec::from_iter(pools.iter().filter(|pool| total.units > 0 && !total.pools.contains_key(*pool)).cloned());
        catalog::ensure_known(connection, &ledger, &untouched).await.context("the other pools are done")
    };
    let (mut total, mut refusals) = (Total { count, ..Total::default() }, Vec::new());
    if let [only] = &parts[..] {
        let outcome = connection.send(only.clone()).await?;
        if outcome.more != Some(true) && !is_filled(&outcome) {
            let code = show(&outcome, json)?;
            if outcome.status == Status::Committed {
                total.add(&outcome);
                conclude(&total, &[]).await?;
                ensure_none_left(outcome.unsettled, count)?;
            } else if outcome.status == Status::Refused {
                conclude(&total, &[outcome]).await?;
            }
            return Ok(code);
        }
    }
    // A part that was sent above is answered again with the same outcome.
    for round in 1.. {
        let mut may_have_more = false;
        let sent = send_parts(connection, parts.clone(), |outcome| {
            total.add(outcome);
            may_have_more |= is_filled(outcome);
        });
        refusals.extend(sent.await.with_context(|| format!("it is unfinished; repeat the command with --key {key}"))?);
        if !may_have_more {
            break;
        }
        *parts_of(&mut parts[0]).0 = part_key(&key, '+', round);
    }
    let code = match refusals.first().filter(|_| total.units == 0) {
        Some(refusal) => show(refusal, json)?,
        None => total.report(&whole, json)?,
    };
    conclude(&total, &refusals).await?;
    if total.units > 0 {
        ensure_none_barred(&refusals)?;
    }
    Ok(code)
}

/// Says where the `pools` that gave less than was asked have more.
async fn tell_of_others(connection: &Connection, op: &Operation, pools: Vec<String>) {
    let (ledger, units, here, advice) = match op {
        Operation::Move(Move { ledger, units, from, to, .. }) => {
            (ledger, units, [&**from, to], "To move those, give their partition as --from.")
        }
        Operation::Withdraw(Withdraw { ledger, units, partition, .. }) => {
            (ledger, units, [&**partition; 2], "To withdraw those, give their --partition, under a new key.")
        }
        _ => unreachable!("only moves and withdrawals release units"),
    };
    let units = units.as_ref().and_then(|units| units.parse().ok());
    elsewhere::tell(connection, Lack { ledger, pools, units, here: &here }, advice).await
}

/// Shows every outcome to `done`, since a refusal too says how many pages there are and what is unsettled. Returns the refusals.
pub async fn send_parts(
    connection: &Connection,
    parts: impl IntoIterator<Item = Operation>,
    mut done: impl FnMut(&Outcome),
) -> Result<Vec<Outcome>> {
    let mut refusals = Vec::new();
    let note = |outcome: Outcome| {
        done(&outcome);
        refusals.extend((outcome.status == Status::Refused).then_some(outcome));
    };
    send_all(connection, Vec::from_iter(parts), note).await.map(|()| refusals)
}

/// Whether a refusal only says that its partition had too few units free.
pub fn found_none(refusal: &Outcome) -> bool {
    matches!(refusal.reason, Some(Reason::SoldOut | Reason::UnitUnavailable | Reason::UnknownPool))
}

/// A refusal which only says that nothing was free is no failure.
pub fn ensure_none_barred(refusals: &[Outcome]) -> Result<()> {
    match refusals.iter().find(|refusal| !found_none(refusal)) {
        Some(refusal) => Err(failure(refusal).context("some free units are left")),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_withdrawal_that_had_to_leave_units_is_not_done() {
        let (mut total, op) = (Total::default(), Operation::Withdraw(Withdraw::default()));
        assert!(total.report(&op, false).is_ok());
        total.add(&Outcome { unsettled: true, ..Outcome::default() });
        assert!(matches!(total.report(&op, false).unwrap_err().downcast_ref(), Some(Undone::Refused(_))));
    }

    #[test]
    fn the_rounds_of_a_withdrawal_have_valid_keys_of_their_own_whatever_its_key() {
        for key in ["short".into(), "k".repeat(62), "k".repeat(64)] {
            let mut op = Operation::Withdraw(Withdraw { key: key.clone(), ..Withdraw::default() });
            let keys = BTreeSet::from_iter((1..=12).map(|round| {
                op = remainder(op.clone(), &Outcome::default(), round);
                op.key().unwrap().to_owned()
            }));
            assert!(keys.len() == 12 && keys.iter().all(|key| key.len() <= 64), "{keys:?}");
            assert_eq!(keys.contains(&format!("{key}+9")), key.len() <= 62);
        }
    }

    #[test]
    fn a_command_with_a_count_is_not_to_be_run_again_as_it_is() {
        let op = Operation::Withdraw(Withdraw::default());
        let advice =
            |count| Total { unsettled: true, count, ..Total::default() }.report(&op, false).unwrap_err().to_string();
        assert_eq!([None, Some(3)].map(|count| advice(count).contains("run the command again")), [true, false]);
    }
}
