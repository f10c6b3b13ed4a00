//! Only a member may copy a ledger's state. So before newcomers replace its validators, they join with next to no weight.

use std::time::{Duration, Instant};

use anyhow::Result;
use chimera_gateway::status::Absence;
use chimera_gateway::succession::{self, SILENCE_WAIT_MAX};
use chimera_ops::{SetValidators, ValidatorChange};
use chimera_types::ValidatorSet;

use crate::commands::target::Connection;

/// The members keep so many times the newcomers' weight, so that quorums and margins stay as good as the same.
const MEMBERS_SHARE: u64 = 10_000;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Whether a change removes members and names all the others. It then gives the same set whatever they weighed before.
pub fn replaces(set: &ValidatorSet, change: &SetValidators) -> bool {
    change.validators.iter().any(|named| named.weight == 0)
        && set.validators.iter().all(|member| change.validators.iter().any(|named| named.name == member.card.name))
}

/// The change that lets the newcomers of such a one in, if it has any.
pub fn admission(set: &ValidatorSet, change: &SetValidators) -> Option<SetValidators> {
    let is_new =
        |named: &&ValidatorChange| named.weight > 0 && set.validators.iter().all(|v| v.card.name != named.name);
    let newcomers = change.validators.iter().filter(is_new);
    let mut validators = Vec::from_iter(newcomers.map(|named| ValidatorChange { weight: 1, ..named.clone() }));
    let total: u64 = set.validators.iter().map(|member| u64::from(member.weight)).sum();
    let factor = u32::try_from((MEMBERS_SHARE * validators.len() as u64).div_ceil(total)).ok().filter(|&n| n > 0)?;
    for member in &set.validators {
        let (name, weight) = (member.card.name.clone(), member.weight.checked_mul(factor)?);
        validators.push(ValidatorChange { name, weight, card: None });
    }
    let (key, ledger) = (format!("{}/in", change.key), change.ledger.clone());
    Some(SetValidators { key, ledger, validators, ..SetValidators::default() })
}

/// Waits until `next` would have a quorum that can vote, for as long as any of its validators answers and is behind.
pub async fn await_quorum(connection: &Connection, next: &ValidatorSet) -> Result<()> {
    let mut hoped_at = Instant::now();
    while hoped_at.elapsed() < SILENCE_WAIT_MAX {
        for seen in connection.status().await?.ledgers.iter().filter(|seen| seen.set.id.ledger == next.id.ledger) {
            if succession::shortfall(next, &succession::of_members(seen)).is_none() {
                return Ok(());
            }
            let mut behind =
                seen.validators.iter().filter(|v| matches!(v.absence, Some(Absence::CatchingUp | Absence::CutOff)));
            if behind.any(|validator| next.validators.iter().any(|v| v.card.name == validator.name)) {
                hoped_at = Instant::now();
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
