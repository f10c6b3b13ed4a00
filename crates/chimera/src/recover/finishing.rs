//! `chimera recover finish`: adds the signatures up, makes sure that the handovers still fit, and delivers them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use chimera_consensus::witnesses::is_quorum;
use chimera_consensus::{Fit, Message};
use chimera_node::roll::{RollCall, Seat, ask_from_outside, call_from_outside};
use chimera_types::{
    Card, Committee, Handover, Header, Identity, Network, PartitionId, Quorum, Signers, ValidatorSet, Vote,
};

use super::plan::{Part, Plan, PlanFile, names, renewed};
use super::restoring::deliver;
use super::runner::{CALL_WAIT_MAX, side_by_side};
use super::signing::SignatureFile;
use crate::files;
use crate::setup::genesis;

/// For each step in each partition.
const WAIT_MAX: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(250);

/// The handover that these validators have signed in one partition.
fn add_up(
    network: &Network,
    partition: PartitionId,
    Part { set, next_set, witnesses, .. }: &Part,
    signed: &BTreeMap<Identity, SignatureFile>,
) -> Result<Handover> {
    let vote_of = |validator: &Identity| signed.get(validator)?.parts.get(&partition);
    let has_signed = |validator: &Identity| vote_of(validator).is_some();
    ensure!(is_quorum(set, has_signed), "these are no quorum: {}", names([set], has_signed));
    let owing = names([set], |validator| witnesses.contains(validator) && !has_signed(validator));
    ensure!(witnesses.iter().all(has_signed), "the plan rests on witnesses that have not signed: {owing}");

    let committee = Committee::new(network.scheme(), vec![set.clone()]);
    let (mut signers, mut votes) = (Signers::none(committee.members().len()), Vec::<&(Header, Vote)>::new());
    for (seat, card) in committee.members().iter().map(|member| &member.card).enumerate() {
        let Some(own @ (header, vote)) = vote_of(&card.identity) else { continue };
        let is_sound = votes.first().is_none_or(|(first, other)| first == header && other.statement == vote.statement)
            && vote.place.is_none()
            && vote.signed_by(&card.vote_key, network, partition);
        ensure!(is_sound, "the signature of {} is wrong, or differs from the first", card.name);
        votes.push(own);
        signers.insert(seat);
    }
    let signature =
        network.scheme().aggregate(votes.iter().map(|(_, vote)| &vote.share)).context("a signature is wrong")?;
    let (header, vote) = votes[0].clone();
    Ok(Handover { set: next_set.clone(), header, decision: Quorum::new(vote.statement, signers, signature) })
}

fn cards(set: &ValidatorSet) -> Vec<&Card> {
    set.validators.iter().map(|validator| &validator.card).collect()
}

/// Repeats a round of questions until it has no complaint, or the time is up.
fn persist(mut round: impl FnMut() -> Result<Option<String>>) -> Result<()> {
    let start = Instant::now();
    while let Some(complaint) = round()? {
        ensure!(start.elapsed() < WAIT_MAX, complaint);
        std::thread::sleep(POLL);
    }
    Ok(())
}

/// An opened partition answers only those who show that they know of it. This does, and hands nothing over.
fn acquaintance(handover: &Handover) -> Message {
    Message::Acquaintance(vec![handover.decision.clone()])
}

/// A handover can't be taken back, so none leaves that would fork the ledger or strand its validators. Returns whether
/// it has left already.
fn ensure_fits(network: &Network, partition: PartitionId, part: &Part, to: &Handover) -> Result<bool> {
    let (set, proof, mut has_left) = (&part.set, acquaintance(to), false);
    persist(|| {
        let question = (Some(&proof), RollCall::Ending(set.id, to.header.clone().into()));
        let read = |_, answer| if let RollCall::Fit(fit) = answer { Some(fit.for_plan(&part.anchor)) } else { None };
        let fits = ask_from_outside((network, partition), &cards(set), question, CALL_WAIT_MAX, read)?;
        let (any, who) =
            (|fit| fits.values().any(|&own| own == fit), |fit| names([set], |v| fits.get(v) == Some(&fit)));
        ensure!(!any(Fit::Rivalled), "another handover has ended the epoch at {}", who(Fit::Rivalled));
        has_left = any(Fit::Adopted);
        if has_left {
            return Ok(None);
        }
        ensure!(
            !any(Fit::Overtaken),
            "a machine has come back with blocks that this plan would drop, and these know of them: {}. Nothing was changed. \
             Make a new plan, which keeps those blocks. If only a gateway has them, stop it and all validators, start the \
             validators again, and repeat this",
            who(Fit::Overtaken)
        );
        ensure!(
            is_quorum(set, |validator| fits.get(validator) != Some(&Fit::SignedAnother)),
            "these have signed another plan, and finishing both would fork the ledger: {}",
            who(Fit::SignedAnother)
        );
        let agree = is_quorum(set, |validator| fits.get(validator) == Some(&Fit::Signed));
        Ok((!agree).then(|| {
            format!("only these are ready for it: {}. Start the other signers, and repeat this", who(Fit::Signed))
        }))
    })?;
    Ok(has_left)
}

/// Newcomers would vouch for a chain of which they have seen nothing, and sell its units.
fn ensure_successors_have_signed(network: &Network, partition: PartitionId, to: &Handover) -> Result<()> {
    let (next, proof) = (&to.set, acquaintance(to));
    persist(|| {
        let answers = call_from_outside(network, partition, &cards(next), Some(&proof), CALL_WAIT_MAX)?;
        let is_lost = |validator: &Identity| Some(answers.get(validator)?.presence.seat(next.id.ledger)?.lost);
        let owing = names([next], |validator| is_lost(validator) != Some(true));
        let complaint =
            format!("a quorum of the new validators must sign too, and be running. These are missing: {owing}");
        ensure!(is_quorum(next, |validator| is_lost(validator) != Some(false)), complaint);
        Ok((!is_quorum(next, |validator| is_lost(validator) == Some(true))).then_some(complaint))
    })
}

/// Any two quorums share a validator, so only one plan gets past this, however its signers have changed their minds.
fn gather_pledges(network: &Network, partition: PartitionId, part: &Part, to: &Handover) -> Result<()> {
    let (set, proof) = (&part.set, acquaintance(to));
    persist(|| {
        let question = (Some(&proof), RollCall::Pledge((to.header.clone(), to.decision.clone()).into()));
        let read = |_, answer| matches!(answer, RollCall::Pledged).then_some(());
        let pledged = ask_from_outside((network, partition), &cards(set), question, CALL_WAIT_MAX, read)?;
        let has_pledged = |validator: &Identity| pledged.contains_key(validator);
        let is_done = is_quorum(set, has_pledged) || ensure_fits(network, partition, part, to)?;
        Ok((!is_done)
            .then(|| format!("only these have pledged themselves to it: {}. Repeat this", names([set], has_pledged))))
    })
}

/// Calls a set, with the news or a proof of it, until a quorum of it has reached a stage.
fn await_quorum(
    (network, partition): (&Network, PartitionId),
    set: &Arc<ValidatorSet>,
    news: &Message,
    (stage, has_reached): (&str, impl Fn(&Seat) -> bool),
) -> Result<()> {
    persist(|| {
        let answers = call_from_outside(network, partition, &cards(set), Some(news), CALL_WAIT_MAX)?;
        let seat = |validator: &Identity| answers.get(validator).and_then(|answer| answer.presence.seat(set.id.ledger));
        let is_there = |validator: &Identity| seat(validator).is_some_and(&has_reached);
        let complaint = || format!("only these {stage}: {}. Start the others, and repeat this", names([set], is_there));
        Ok((!is_quorum(set, is_there)).then(complaint))
    })
}

/// Makes this the only plan that can be finished, and returns the handover of each part.
pub fn settle_on(network: &Network, plan: &Plan, signatures: &[PathBuf]) -> Result<Vec<Handover>> {
    let mut signed = BTreeMap::new();
    for path in signatures {
        let file: SignatureFile = files::read_json(path)?;
        ensure!(file.plan == plan.digest(), "{} signs another plan", path.display());
        signed.insert(file.validator, file);
    }
    let add = |(&partition, part)| add_up(network, partition, part, &signed).with_context(place(network, partition));
    let handovers = plan.parts.iter().map(add).collect::<Result<Vec<_>>>()?;
    let due = side_by_side(&Vec::from_iter(plan.parts.iter().zip(&handovers)), |&((&partition, part), handover)| {
        let has_left = ensure_fits(network, partition, part, handover).with_context(place(network, partition))?;
        Ok((!has_left).then_some((partition, part, handover)))
    })?;
    let due = Vec::from_iter(due.into_iter().flatten());
    for &(partition, _, handover) in due.iter().filter(|(_, part, _)| part.may_have_dropped_handover()) {
        ensure_successors_have_signed(network, partition, handover).with_context(place(network, partition))?;
    }
    // The first goes alone, so that two plans can't each win some of the partitions.
    for due in <[_; 2]>::from(due.split_at(due.len().min(1))) {
        side_by_side(due, |&(partition, part, handover)| {
            gather_pledges(network, partition, part, handover).with_context(place(network, partition))
        })?;
    }
    Ok(handovers)
}

fn place(network: &Network, partition: PartitionId) -> impl Fn() -> String {
    move || format!("in {}", network.partition_name(partition))
}

pub fn finish(path: &Path, signatures: &[PathBuf], genesis: &Path) -> Result<()> {
    let network = &*genesis::read_checked(genesis)?;
    let PlanFile { plan, pages, .. } = PlanFile::read(path, network)?;
    let handovers = settle_on(network, &plan, signatures)?;
    // The set that signed a handover tells its successors.
    side_by_side(&Vec::from_iter(plan.parts.iter().zip(&handovers)), |&((&partition, Part { set, .. }), handover)| {
        let (news, stage) = (Message::Handovers(vec![Arc::new(handover.clone())]), |seat: &Seat| seat.set > set.id);
        await_quorum((network, partition), set, &news, ("have the new epoch", stage))
            .with_context(place(network, partition))
    })?;
    if plan.is_preliminary {
        println!("The change of validators is finished. If the ledger still has no quorum, make another plan.");
        return Ok(());
    }
    let proofs = BTreeMap::from_iter(plan.parts.keys().copied().zip(handovers.iter().map(acquaintance)));
    side_by_side(&Vec::from_iter(&plan.parts), |&(&partition, Part { set, next_set, .. })| {
        let stage = |seat: &Seat| seat.set > set.id && seat.votes;
        let advice = if *next_set == renewed(set) { "" } else { ", whose new validators may need a plan of their own" };
        await_quorum((network, partition), next_set, &proofs[&partition], ("vote in the new epoch", stage))
            .with_context(|| place(network, partition)() + advice)
    })?;
    println!("A quorum votes in the new epoch, in each of the ledger's partitions.");
    // The base chain counts the caps anew once it is done, so the others must know their bookings before.
    let mut lists = Vec::from_iter(&pages);
    lists.sort_by_key(|&(&partition, _)| partition == network.base_chain(plan.ledger));
    for to_the_end in [false, true] {
        for &(&partition, pages) in &lists {
            let is_done =
                deliver((network, partition), (&plan.parts[&partition], &proofs[&partition]), pages, to_the_end);
            match (is_done.with_context(place(network, partition))?, network.partition_name(partition)) {
                _ if !to_the_end => {}
                (true, name) => println!("The proven bookings of {name} are restored."),
                (false, name) => println!(
                    "The validators have the proven bundles of {name}, and restore them once its other ledgers are back."
                ),
            }
        }
    }
    Ok(())
}
