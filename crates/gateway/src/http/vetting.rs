//! Holds a change of validators back until the set that it would make is seen to have a running quorum.
//!
//! The change then leaves with the number of the set that it was checked against, and has no effect on any other.
//! A consent to new rules is held back too, until a quorum is seen to know them. No block that has it could commit before.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use chimera_ops::wire::Body;
use chimera_ops::{ErrorCode, OpError, SetValidatorsBody, UpgradeBody};
use chimera_types::{Epoch, Identity, LedgerId, PartitionId, ValidatorSet};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};

use super::status::{gather, reports};
use crate::batcher::{Vetted, Write};
use crate::errors;
use crate::reply::{Answer, Outbox};
use crate::router::{Job, Roll, Router, Statements};
use crate::status::{Absence, Status, TroubleKind};
use crate::succession::{self, SILENCE_WAIT_MAX};

const NEWCOMER_WAIT_MAX: Duration = Duration::from_secs(2);
/// A roll call and a call to the newcomers. The first is made however soon the client stops waiting.
const ATTEMPT_TIME_MAX: Duration = Duration::from_millis(3_500);
const ATTEMPT_GAP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub struct Checks {
    pub quorum: bool,
    pub same_weights: bool,
}

/// Hands the write to its base chain's service, or else answers it.
pub async fn vet(router: Arc<Router>, ledger: LedgerId, checks: Checks, mut write: Box<Write>) {
    let (network, mut outbox) = (router.shared().network(), Outbox::default());
    let (base, start) = (network.base_chain(ledger), Instant::now());
    let deadline = start + Duration::from_millis(write.wait_ms);
    let refusal = match timeout_at(deadline, router.route(base).succession.clone().lock_owned()).await {
        // The change before it may be an earlier attempt with the same key.
        Err(_) => write.reply.map(|reply| (reply, Answer::pending(&network, base, &write.command.key))),
        Ok(_turn) => match check(&router, (ledger, base), (&write, checks), deadline).await {
            Err(error) => write.fail(error),
            Ok(epoch) => {
                write.wait_ms = write.wait_ms.saturating_sub(start.elapsed().as_millis() as u64);
                write.vetted = Some(Box::new(Vetted { epoch, _turn }));
                router.send(base, &mut vec![Job::Write(write)], &mut outbox);
                None
            }
        },
    };
    refusal.into_iter().for_each(|(reply, answer)| outbox.post(reply, answer));
    outbox.flush();
}

/// Returns the epoch of the set in which the change is safe.
async fn check(
    router: &Router,
    (ledger, base): (LedgerId, PartitionId),
    (write, checks): (&Write, Checks),
    deadline: Instant,
) -> Result<Epoch, OpError> {
    let (start, (sender, recalled)) = (Instant::now(), oneshot::channel());
    let key = write.command.key.clone();
    router.send(base, &mut vec![Job::Recall { ledger, key, sender }], &mut Outbox::default());
    let Ok(Ok((set, is_repeat))) = timeout_at(deadline.max(start + ATTEMPT_TIME_MAX), recalled).await else {
        return Err(errors::unconfirmed());
    };
    let epoch = set.id.epoch;
    if is_repeat {
        return Ok(epoch);
    }
    if checks.same_weights && changes_weights(&write.command.body, &set) {
        return Err(OpError::invalid("validators", "another change has removed or reweighed one of these"));
    }
    if !checks.quorum {
        return Ok(epoch);
    }
    let mut able = BTreeSet::new();
    loop {
        let verdict = match &write.command.body {
            &Body::Upgrade(UpgradeBody { rules }) => {
                attempt_consent(router, ledger, rules, &mut able).await.map(|()| epoch)
            }
            change => attempt(router, ledger, change, &mut able).await,
        };
        // The weights were compared with the recalled set alone.
        if checks.same_weights && verdict.as_ref().is_ok_and(|&seen| seen != epoch) {
            return Err(errors::validators_changed());
        }
        if verdict.is_ok() || start.elapsed() >= SILENCE_WAIT_MAX || Instant::now() + ATTEMPT_TIME_MAX > deadline {
            return verdict;
        }
        sleep(ATTEMPT_GAP).await;
    }
}

fn changes_weights(body: &Body, set: &ValidatorSet) -> bool {
    let weight_of = |name: &str| set.validators.iter().find(|own| own.card.name == name).map(|own| own.weight);
    matches!(body, Body::SetValidators(SetValidatorsBody { changes, .. }) if changes.iter().any(|new| weight_of(&new.name) != Some(new.weight)))
}

async fn attempt_consent(
    router: &Router,
    ledger: LedgerId,
    rules: u32,
    able: &mut BTreeSet<Identity>,
) -> Result<(), OpError> {
    let base = router.shared().network().base_chain(ledger);
    let report = reports(router, &[base], |_| true).await.remove(&base).ok_or_else(errors::behind)?;
    let set = report.serving().next().ok_or_else(errors::behind)?;
    let refusal = |shortfall| Err(OpError::invalid("rules", format!("too few validators know these: {shortfall}")));
    shortfall_under(rules, set, (&report.reachable, &report.particulars), able).map_or(Ok(()), refusal)
}

/// What would stand in the way of a quorum under these rules. Those who would vote are added to `able`.
fn shortfall_under(
    rules: u32,
    set: &ValidatorSet,
    (roll, statements): (&Roll, &Statements),
    able: &mut BTreeSet<Identity>,
) -> Option<String> {
    let prospect = |member: Identity| {
        let seat = (set.id.ledger, member);
        let absence = roll.get(&seat).copied().flatten().filter(|absence| *absence != Absence::CatchingUp);
        let knows = statements.get(&seat).is_some_and(|said| said.newest_rules >= rules);
        let why = absence.map(Absence::words).or((!knows).then_some("runs an older release"));
        able.extend(why.is_none().then_some(member));
        (member, why.filter(|_| !able.contains(&member)).map(Into::into))
    };
    succession::shortfall(set, &set.validators.iter().map(|member| member.card.identity).map(prospect).collect())
}

/// One roll call may miss members who are busy, so `able` keeps those that the earlier ones have found.
async fn attempt(
    router: &Router,
    ledger: LedgerId,
    body: &Body,
    able: &mut BTreeSet<Identity>,
) -> Result<Epoch, OpError> {
    let (mut status, network) = (gather(router).await, router.shared().network());
    let refusal = |objection: &str| OpError::invalid("validators", succession::refusal(&network, ledger, objection));
    if let Some(unseen) = status.unseen_partitions(&network, ledger).first() {
        let is_running = network.combination_named(unseen).is_some_and(|unseen| router.running().contains(&unseen));
        let objection = succession::unseen(unseen);
        return Err(if is_running { OpError::new(ErrorCode::Behind, objection) } else { refusal(&objection) });
    }
    let Status { ledgers, troubles, .. } = &mut status;
    let seen = ledgers.extract_if(.., |seen| seen.set.id.ledger == ledger).next();
    let is_cut_off = troubles.iter().any(|trouble| trouble.kind == TroubleKind::CutOff);
    let (Some(mut seen), false, Body::SetValidators(SetValidatorsBody { changes, .. })) =
        (seen, is_cut_off, body.clone())
    else {
        return Err(errors::behind());
    };
    for (validator, member) in seen.set.validators.iter().zip(&mut seen.validators) {
        // One that catches up has shown all that a newcomer must. Right after a change, most are in that state.
        if member.reachable || member.absence == Some(Absence::CatchingUp) {
            able.insert(validator.card.identity);
        }
        member.reachable = able.contains(&validator.card.identity);
    }
    let (epoch, known) = (seen.epoch, network.clone());
    let objection = tokio::task::spawn_blocking(move || {
        // The ledger itself refuses a change that makes no valid set.
        let next = chimera_inventory::changed_set((*seen.set).clone(), &changes, None, None, known.scheme());
        let (Some(next), mut prospects) = (next, succession::of_members(&seen)) else { return Ok(None) };
        succession::objection(&known, (&seen.set, &next), seen.rules, &mut prospects, NEWCOMER_WAIT_MAX)
    });
    match objection.await.map_err(anyhow::Error::from).flatten() {
        Ok(None) => Ok(epoch),
        Ok(Some(objection)) => Err(refusal(&objection)),
        Err(error) => Err(OpError::new(ErrorCode::Overloaded, format!("cannot call the new validators: {error:#}"))),
    }
}

#[cfg(test)]
mod tests {
    use chimera_node::particulars::Particulars;
    use chimera_types::{Card, Secret, SetId, Validator};

    use super::*;

    #[test]
    fn a_validator_that_knows_the_rules_counts_toward_a_consent_only_if_it_will_vote() {
        let card = |n: u8| Card::new(n.to_string(), String::new(), String::new(), &Secret::from_seed([n; 32]));
        let validators = Vec::from_iter((0..4).map(|n| Validator { card: card(n), weight: 1 }));
        let set = ValidatorSet { id: SetId { ledger: 0, epoch: 0 }, validators, min_margin: 1, require_overlap: false };
        let seats = || set.validators.iter().map(|member| (0, member.card.identity));
        // The last one lacks them, so the new rules need all the others.
        let statements =
            seats().take(3).map(|seat| (seat, Particulars { newest_rules: 3, ..Particulars::default() })).collect();
        let passes = |absence| {
            let roll = seats().zip([absence, None, None, None]).collect();
            shortfall_under(3, &set, (&roll, &statements), &mut BTreeSet::new()).is_none()
        };
        let absences = [None, Some(Absence::CatchingUp), Some(Absence::LostDisk), Some(Absence::DroppedFork)];
        assert_eq!(absences.map(passes), [true, true, false, false]);
    }
}
