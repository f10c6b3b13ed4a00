//! Whether a validator set would have a running quorum. One that has none ends its ledger, since only that set could
//! decide the next.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use chimera_gateway::status::{Absence, CLOCK_ERROR_MAX_MS, LedgerStatus};
use chimera_node::roll::{Presence, call_from_outside};
use chimera_types::{Card, Identity, LedgerId, Network, ValidatorSet};

use crate::commands::output::printable;

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);

/// Why each key would not vote, or `None` for one that would.
pub type Prospects = BTreeMap<Identity, Option<String>>;

pub fn of_members(ledger: &LedgerStatus) -> Prospects {
    let members = ledger.set.validators.iter().zip(&ledger.validators);
    let why = |absence: Option<Absence>| absence.map_or("may not be running", Absence::words).into();
    members.map(|(member, seen)| (member.card.identity, (!seen.reachable).then(|| why(seen.absence)))).collect()
}

/// Calls keys that aren't in the ledger yet, at their cards' addresses, in each of its partitions.
pub fn of_newcomers(network: &Network, ledger: LedgerId, cards: &[&Card]) -> Result<Prospects> {
    let partitions = network.partitions().filter(|&partition| network.ledgers_of(partition).contains(&ledger));
    let answers = std::thread::scope(|scope| {
        let call =
            |partition| anyhow::Ok((partition, call_from_outside(network, partition, cards, None, ANSWER_WAIT_MAX)?));
        let calls: Vec<_> = partitions.map(|partition| scope.spawn(move || call(partition))).collect();
        calls.into_iter().map(|call| call.join().expect("a call doesn't panic")).collect::<Result<Vec<_>>>()
    })?;
    let prospect = |card: &&Card| {
        let why = answers.iter().find_map(|(partition, answers)| match answers.get(&card.identity) {
            Some((presence, lead_ms)) => flaw(presence, ledger, *lead_ms).map(Into::into),
            None => Some(format!("doesn't answer for {} at {}", network.partition_name(*partition), card.address)),
        });
        (card.identity, why)
    };
    Ok(cards.iter().map(prospect).collect())
}

fn flaw(presence: &Presence, ledger: LedgerId, lead_ms: i64) -> Option<&'static str> {
    if presence.seat(ledger).is_none_or(|seat| seat.lost) {
        Some("started without `init`, so it votes only after the others have decided a block without it")
    } else if lead_ms.unsigned_abs() > CLOCK_ERROR_MAX_MS {
        Some("has a clock that differs from this machine's")
    } else {
        presence.disk_is_stuck.then(|| Absence::StuckDisk.words())
    }
}

/// What stands in the way of a quorum, if anything. A key that `prospects` lacks doesn't count.
pub fn shortfall(set: &ValidatorSet, prospects: &Prospects) -> Option<String> {
    let (mut running, mut total, mut reasons) = (0, 0, String::new());
    for validator in &set.validators {
        total += u64::from(validator.weight);
        match prospects.get(&validator.card.identity) {
            Some(None) => running += u64::from(validator.weight),
            why => {
                let why = why.cloned().flatten().unwrap_or_else(|| "has yet to catch up".into());
                reasons += &format!("; {} {why}", validator.card.name);
            }
        }
    }
    let quorum = chimera_types::trust::quorum(total);
    (running < quorum)
        .then(|| printable(&format!("weight {running} of {total} can vote, and it needs {quorum}{reasons}")))
}
