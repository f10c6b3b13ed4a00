//! Whether a validator set would have a running quorum. One that has none ends its ledger, since only that set could
//! decide the next.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use chimera_node::roll::{Response, call_from_outside};
use chimera_types::{Card, Identity, LedgerId, Network, ValidatorSet};

use crate::hindrances::{Answers, Examiner};
use crate::status::{Absence, CLOCK_ERROR_MAX_MS, LedgerStatus, ValidatorStatus};

/// How long members that a change needs may seem absent, which is time for three roll calls.
pub const SILENCE_WAIT_MAX: Duration = Duration::from_secs(7);

/// Why each key would not vote, or `None` for one that would.
pub type Prospects = BTreeMap<Identity, Option<String>>;

pub fn of_members(ledger: &LedgerStatus) -> Prospects {
    let members = ledger.set.validators.iter().zip(&ledger.validators);
    let why = |absence: Option<Absence>| absence.map_or("may not be running", Absence::words).into();
    let will_vote = |seen: &ValidatorStatus| seen.reachable || seen.absence == Some(Absence::LeftEpoch);
    members.map(|(member, seen)| (member.card.identity, (!will_vote(seen)).then(|| why(seen.absence)))).collect()
}

/// Why a change from `set` to `next` could end the ledger. If the members aren't enough, it calls the others, and adds
/// what they say to `prospects`. Without an `examiner` it can't see what would keep them from opened partitions.
pub fn objection(
    network: &Network,
    (set, next): (&ValidatorSet, &ValidatorSet),
    (rules, examiner): (u32, Option<&Examiner>),
    prospects: &mut Prospects,
    wait_max: Duration,
) -> Result<Option<String>> {
    // It takes a quorum of the same validators to decide such a change.
    if next.validators.len() == set.validators.len() && next.validators.iter().all(|v| set.validators.contains(v)) {
        return Ok(None);
    }
    let cards = || next.validators.iter().map(|validator| &validator.card);
    // A member's new card may have a wrong address, at which the others would look for it.
    let has_moved = |card: &&Card| set.validators.iter().any(|v| v.card.identity == card.identity && v.card != **card);
    cards().filter(has_moved).for_each(|card| drop(prospects.remove(&card.identity)));
    let examine = |cards: &[&Card], prospects: &mut Prospects| {
        let cards = Vec::from_iter(cards.iter().copied().filter(|card| prospects.get(&card.identity) == Some(&None)));
        let Some(examiner) = examiner.filter(|_| !cards.is_empty()) else { return anyhow::Ok(()) };
        let flaws = |answers: &Answers| {
            Vec::from_iter(
                cards.iter().map(|card| (card.identity, examiner.flaw(network, answers.get(&card.identity)))),
            )
        };
        let are_enough =
            |answers: &_| shortfall(next, &prospects.clone().into_iter().chain(flaws(answers)).collect()).is_none();
        let answers = examiner.ask((network, set.id.ledger), &cards, wait_max, are_enough)?;
        prospects.extend(flaws(&answers));
        Ok(())
    };
    examine(&Vec::from_iter(cards()), prospects)?;
    if shortfall(next, prospects).is_some() {
        let newcomers: Vec<_> = cards().filter(|card| !prospects.contains_key(&card.identity)).collect();
        prospects.extend(of_newcomers(network, (set.id.ledger, rules), &newcomers, wait_max)?);
        examine(&newcomers, prospects)?;
    }
    Ok(shortfall(next, prospects))
}

/// The objection when the status lacks one of the ledger's partitions.
pub fn unseen(partition: &str) -> String {
    format!("the gateway has no word of {partition}, and so of who could vote there")
}

const RISK: &str = "without a running quorum for good";

pub fn refusal(network: &Network, ledger: LedgerId, objection: &str) -> String {
    format!("this could leave {} {RISK}: {objection}", network.ledger(ledger).name)
}

/// Whether this is a [`refusal`], the only kind that `force` overrides.
pub fn yields_to_force(message: &str) -> bool {
    message.contains(RISK)
}

/// Calls keys that aren't in the ledger yet, at their cards' addresses, in each of its partitions.
fn of_newcomers(
    network: &Network,
    (ledger, rules): (LedgerId, u32),
    cards: &[&Card],
    wait_max: Duration,
) -> Result<Prospects> {
    let partitions = network.partitions().filter(|&partition| network.ledgers_of(partition).contains(&ledger));
    let answers = std::thread::scope(|scope| {
        let call = |partition| anyhow::Ok((partition, call_from_outside(network, partition, cards, None, wait_max)?));
        let calls: Vec<_> = partitions.map(|partition| scope.spawn(move || call(partition))).collect();
        calls.into_iter().map(|call| call.join().expect("a call doesn't panic")).collect::<Result<Vec<_>>>()
    })?;
    let prospect = |card: &&Card| {
        let why = answers.iter().find_map(|(partition, answers)| match answers.get(&card.identity) {
            Some(response) => flaw(response, ledger, rules).map(Into::into),
            None => Some(format!("doesn't answer for {} at {}", network.partition_name(*partition), card.address)),
        });
        (card.identity, why)
    };
    Ok(cards.iter().map(prospect).collect())
}

fn flaw(Response { presence, particulars, lead_ms }: &Response, ledger: LedgerId, rules: u32) -> Option<&'static str> {
    let said = particulars.iter().find(|said| said.ledger == ledger);
    if said.is_some_and(|said| said.newest_rules < rules) {
        Some(Absence::OldRelease.words())
    } else if said.is_some_and(|said| said.is_on_dropped_fork) {
        Some(Absence::DroppedFork.words())
    } else if presence.seat(ledger).is_none_or(|seat| seat.lost) {
        Some("started without `init`, so it votes only after the others have decided a block without it")
    } else if lead_ms.unsigned_abs() > CLOCK_ERROR_MAX_MS {
        Some("has a clock that differs from the caller's")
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
    (running < quorum).then(|| format!("weight {running} of {total} can vote, and it needs {quorum}{reasons}"))
}
