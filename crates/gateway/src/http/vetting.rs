//! Holds a change of validators back until the set that it would make is seen to have a running quorum.
//!
//! The change then leaves with the number of the set that it was checked against, and has no effect on any other.
//! A consent to new rules is held back too, until a quorum is seen to know them. No block that has it could commit before.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use chimera_ops::wire::Body;
use chimera_ops::{ErrorCode, OpError};
use chimera_types::{Epoch, Identity, LedgerId, PartitionId, Rules};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};

use super::status::{gather, reports};
use crate::batcher::{Vetted, Write};
use crate::errors;
use crate::reply::{Answer, Outbox};
use crate::router::{Job, Router};
use crate::status::{Absence, Status, TroubleKind};
use crate::succession::{self, SILENCE_WAIT_MAX};

const NEWCOMER_WAIT_MAX: Duration = Duration::from_secs(2);
/// A roll call and a call to the newcomers. The first is made however soon the client stops waiting.
const ATTEMPT_TIME_MAX: Duration = Duration::from_millis(3_500);
const ATTEMPT_GAP: Duration = Duration::from_millis(100);

/// Hands the write to its base chain's service, or else answers it.
pub async fn vet(router: Arc<Router>, ledger: LedgerId, mut write: Box<Write>) {
    let (network, mut outbox) = (router.shared().network(), Outbox::default());
    let (base, start) = (network.base_chain(ledger), Instant::now());
    let deadline = start + Duration::from_millis(write.wait_ms);
    let refusal = match timeout_at(deadline, router.route(base).succession.clone().lock_owned()).await {
        // The change before it may be an earlier attempt with the same key.
        Err(_) => write.reply.map(|reply| (reply, Answer::pending(&network, base, &write.command.key))),
        Ok(_turn) => match check(&router, (ledger, base), &write, deadline).await {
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
    write: &Write,
    deadline: Instant,
) -> Result<Epoch, OpError> {
    let (start, (sender, recalled)) = (Instant::now(), oneshot::channel());
    let key = write.command.key.clone();
    router.send(base, &mut vec![Job::Recall { ledger, key, sender }], &mut Outbox::default());
    let Ok(Ok((epoch, present, is_repeat))) = timeout_at(deadline.max(start + ATTEMPT_TIME_MAX), recalled).await else {
        return Err(errors::unconfirmed());
    };
    if is_repeat {
        return Ok(epoch);
    }
    let mut able = BTreeSet::new();
    loop {
        let verdict = match &write.command.body {
            &Body::Upgrade { rules } => attempt_consent(router, ledger, rules, &mut able).await.map(|()| epoch),
            change => attempt(router, (ledger, present), change, &mut able).await,
        };
        if verdict.is_ok() || start.elapsed() >= SILENCE_WAIT_MAX || Instant::now() + ATTEMPT_TIME_MAX > deadline {
            return verdict;
        }
        sleep(ATTEMPT_GAP).await;
    }
}

async fn attempt_consent(
    router: &Router,
    ledger: LedgerId,
    rules: u32,
    able: &mut BTreeSet<Identity>,
) -> Result<(), OpError> {
    let base = router.shared().network().base_chain(ledger);
    let report = reports(router, &[base], true).await.remove(&base).ok_or_else(errors::behind)?;
    let knowing = report.particulars.iter().filter(|(_, said)| said.newest_rules >= rules);
    able.extend(knowing.map(|((_, validator), _)| *validator));
    let set = report.serving().next().ok_or_else(errors::behind)?;
    let why = |member: &Identity| (!able.contains(member)).then(|| "runs an older release, or doesn't answer".into());
    let prospects = set.validators.iter().map(|member| (member.card.identity, why(&member.card.identity))).collect();
    let refusal = |shortfall| Err(OpError::invalid("rules", format!("too few validators know these: {shortfall}")));
    succession::shortfall(set, &prospects).map_or(Ok(()), refusal)
}

/// One roll call may miss members who are busy, so `able` keeps those that the earlier ones have found.
async fn attempt(
    router: &Router,
    (ledger, rules): (LedgerId, Rules),
    body: &Body,
    able: &mut BTreeSet<Identity>,
) -> Result<Epoch, OpError> {
    let (mut status, network) = (gather(router, true).await, router.shared().network());
    let refusal = |objection: &str| OpError::invalid("validators", succession::refusal(&network, ledger, objection));
    if let Some(unseen) = status.unseen_partitions(&network, ledger).next() {
        let is_running = network.partition_named(unseen).is_some_and(|unseen| router.running().contains(&unseen));
        return Err(if is_running { errors::behind() } else { refusal(&succession::unseen(unseen)) });
    }
    let Status { ledgers, troubles, .. } = &mut status;
    let seen = ledgers.extract_if(.., |seen| seen.set.id.ledger == ledger).next();
    let is_cut_off = troubles.iter().any(|trouble| trouble.kind == TroubleKind::CutOff);
    let (Some(mut seen), false, Body::SetValidators { changes, .. }) = (seen, is_cut_off, body.clone()) else {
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
        match succession::objection(&known, &seen.set, &next, &mut prospects, NEWCOMER_WAIT_MAX)? {
            None => succession::objection_to_releases(&known, (&seen.set, &next), rules, prospects, NEWCOMER_WAIT_MAX),
            objection => Ok(objection),
        }
    });
    match objection.await.map_err(anyhow::Error::from).flatten() {
        Ok(None) => Ok(epoch),
        Ok(Some(objection)) => Err(refusal(&objection)),
        Err(error) => Err(OpError::new(ErrorCode::Overloaded, format!("cannot call the new validators: {error:#}"))),
    }
}
