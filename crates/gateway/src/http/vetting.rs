//! Holds a change of validators back until the set that it would make is seen to have a running quorum.
//!
//! The change then leaves with the number of the set that it was checked against, and has no effect on any other.
//! A consent to new rules is held back too, until a quorum is seen to know them. No block that has it could commit before.
//! So is a consent to a partner, until a quorum is seen to have no other ledger of its name or number.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use chimera_node::hindrances::{CharterClaim, Demands};
use chimera_ops::wire::Body;
use chimera_ops::{AllowPartnersBody, ErrorCode, OpError, SetValidatorsBody, UpgradeBody};
use chimera_types::{Card, Charter, Epoch, Identity, LedgerId, PartitionId, ValidatorSet};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};

use super::status::{gather, reports};
use crate::batcher::{Vetted, Write};
use crate::errors;
use crate::hindrances::{Examiner, has_quorum_for};
use crate::reply::Outbox;
use crate::router::{Job, Recalled, Roll, Router, Statements};
use crate::status::{Absence, Status, TroubleKind};
use crate::succession::{self, SILENCE_WAIT_MAX};

const NEWCOMER_WAIT_MAX: Duration = Duration::from_secs(2);
/// A roll call and a call to the newcomers. The first is made however soon the client stops waiting.
const ATTEMPT_TIME_MAX: Duration = Duration::from_millis(3_500);
const CHARTER: &str = "charter";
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
        Err(_) => write.reply.take().map(|reply| (reply, write.pending(&network, base))),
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

/// Has a partition's service answer a job. That is given some time, however soon the client stops waiting.
pub async fn ask<T>(
    router: &Router,
    partition: PartitionId,
    deadline: Instant,
    job: impl FnOnce(oneshot::Sender<T>) -> Job,
) -> Result<T, OpError> {
    let (sender, answer) = oneshot::channel();
    router.send(partition, &mut vec![job(sender)], &mut Outbox::default());
    let answer = timeout_at(deadline.max(Instant::now() + ATTEMPT_TIME_MAX), answer).await;
    answer.ok().and_then(Result::ok).ok_or_else(errors::unconfirmed)
}

/// Returns the epoch of the set in which the change is safe.
async fn check(
    router: &Router,
    (ledger, base): (LedgerId, PartitionId),
    (write, checks): (&Write, Checks),
    deadline: Instant,
) -> Result<Epoch, OpError> {
    let (start, key) = (Instant::now(), write.command.key.clone());
    let recalled = ask(router, base, deadline, |sender| Job::Recall { ledger, key, sender }).await?;
    let (set, epoch) = (&recalled.set, recalled.set.id.epoch);
    if recalled.is_repeat {
        return Ok(epoch);
    }
    if checks.same_weights && changes_weights(&write.command.body, set) {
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
            Body::AllowPartners(allow) => attempt_partners(router, &recalled, allow).await.map(|()| epoch),
            change => attempt(router, &recalled, change, &mut able).await,
        };
        // The weights were compared with the recalled set alone.
        if checks.same_weights && verdict.as_ref().is_ok_and(|&seen| seen != epoch) {
            return Err(errors::validators_changed());
        }
        let is_final = verdict.as_ref().err().is_none_or(|error| error.field.as_deref() == Some(CHARTER));
        if is_final || start.elapsed() >= SILENCE_WAIT_MAX || Instant::now() + ATTEMPT_TIME_MAX > deadline {
            return verdict;
        }
        sleep(ATTEMPT_GAP).await;
    }
}

fn changes_weights(body: &Body, set: &ValidatorSet) -> bool {
    let weight_of = |name: &str| set.validators.iter().find(|own| own.card.name == name).map(|own| own.weight);
    matches!(body, Body::SetValidators(SetValidatorsBody { changes, .. }) if changes.iter().any(|new| weight_of(&new.name) != Some(new.weight)))
}

pub fn names_a_charter(body: &Body) -> bool {
    matches!(body, Body::AllowPartners(allow) if allow.partners.iter().any(|(_, charter)| charter.is_some()))
}

/// Asks about the `new` charters and those that the ledger needs already, unless there is nothing to ask.
fn examiner(router: &Router, recalled: &Recalled, new: &[&Arc<Charter>]) -> Option<Examiner> {
    let (ledger, network) = (recalled.set.id.ledger, router.shared().network());
    let own = network.charters().map(|known| known.0).filter(|charter| charter.number() == ledger);
    let needed = recalled.charters.iter().filter(|known| known.1).map(|known| &known.0);
    let charters = Vec::from_iter(new.iter().copied().chain(needed).chain(own).map(|one| CharterClaim::of(one)));
    let sides = if new.is_empty() { recalled.sides.clone() } else { Vec::new() };
    let operator = router.shared().authority.signers.get(&Some(ledger))?.1.clone();
    (!(charters.is_empty() && sides.is_empty())).then_some(Examiner { operator, demands: Demands { charters, sides } })
}

async fn attempt_partners(router: &Router, recalled: &Recalled, allow: &AllowPartnersBody) -> Result<(), OpError> {
    // The ledger itself refuses a rival of a charter that it has had.
    let is_first = |new: &&Arc<Charter>| recalled.charters.iter().all(|known| known.0.number() != new.number());
    let is_named = |known: &&Arc<Charter>| allow.partners.contains(&(known.number(), Some(known.id())));
    let unused = recalled.charters.iter().filter(|known| !known.1).map(|known| &known.0);
    let new = Vec::from_iter(allow.charter.iter().filter(is_first).chain(unused.filter(is_named)));
    let Some(examiner) = examiner(router, recalled, &new).filter(|_| !new.is_empty()) else { return Ok(()) };
    let (set, network) = (recalled.set.clone(), router.shared().network());
    let new = Vec::from_iter(new.iter().map(|charter| charter.number()));
    let verdict = tokio::task::spawn_blocking(move || {
        let cards = Vec::from_iter(set.validators.iter().map(|validator| &validator.card));
        let passes = |answers: &_| has_quorum_for(&new, &set, answers, false);
        let answers = examiner.ask((&network, set.id.ledger), &cards, NEWCOMER_WAIT_MAX, passes)?;
        if passes(&answers) {
            return anyhow::Ok(Ok(()));
        }
        let flaw =
            |card: &&Card| Some(format!("; {} {}", card.name, examiner.flaw(&network, answers.get(&card.identity))?));
        let problem = format!(
            "no quorum could run partitions with this partner{}",
            String::from_iter(cards.iter().filter_map(flaw))
        );
        Ok(Err(match has_quorum_for(&new, &set, &answers, true) {
            true => OpError::new(ErrorCode::PartitionUnavailable, problem),
            false => OpError::invalid(CHARTER, format!("{problem}. Ask for a charter with another name and number")),
        }))
    });
    verdict.await.map_err(anyhow::Error::from).flatten().map_err(cannot_call)?
}

fn cannot_call(error: anyhow::Error) -> OpError {
    OpError::new(ErrorCode::Overloaded, format!("cannot call the validators: {error:#}"))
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
    recalled: &Recalled,
    body: &Body,
    able: &mut BTreeSet<Identity>,
) -> Result<Epoch, OpError> {
    let (ledger, examiner) = (recalled.set.id.ledger, examiner(router, recalled, &[]));
    let (mut status, network) = (gather(router, true).await, router.shared().network());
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
        succession::objection(
            &known,
            (&seen.set, &next),
            (seen.rules, examiner.as_ref()),
            &mut prospects,
            NEWCOMER_WAIT_MAX,
        )
    });
    match objection.await.map_err(anyhow::Error::from).flatten() {
        Ok(None) => Ok(epoch),
        Ok(Some(objection)) => Err(refusal(&objection)),
        Err(error) => Err(cannot_call(error)),
    }
}

#[cfg(test)]
mod tests {
    use chimera_node::particulars::Particulars;
    use chimera_types::{Secret, SetId, Validator};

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
