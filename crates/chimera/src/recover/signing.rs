//! `chimera recover approve`, `sign` and `finish`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use chimera_consensus::Message;
use chimera_node::roll::call_from_outside;
use chimera_node::{Existing, Replica, read_key};
use chimera_types::{
    Committee, Handover, Hash, Header, Identity, Network, PartitionId, Quorum, Signers, ValidatorSet, Vote,
};
use serde::{Deserialize, Serialize};

use super::plan::{Part, PlanFile, is_quorum, names, renewed};
use super::review::{ensure_next_set_is_due, ensure_repairs_are_due};
use super::runner::{Canvasser, Runner};
use crate::files::{self, PUBLIC};
use crate::setup::genesis;

const CALL_WAIT_MAX: Duration = Duration::from_secs(3);
const FINISH_WAIT_MAX: Duration = Duration::from_secs(20);
const FINISH_POLL: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignatureFile {
    plan: Hash,
    validator: Identity,
    /// For the partitions in whose present set it is.
    parts: BTreeMap<PartitionId, (Header, Vote)>,
}

pub fn approve(path: &Path, genesis: &Path, key: Option<&Path>) -> Result<()> {
    let network = genesis::read_checked(genesis)?;
    let mut file = PlanFile::read(path, &network)?;
    file.plan.print(&network);
    let Some(key) = key else { return Ok(()) };
    let (secret, plan) = (read_key(key)?, &file.plan);
    ensure!(plan.operators.contains(&secret.identity()), "{} is not a key of the ledger's operator", key.display());
    let sign = |&partition| (partition, network.scheme().sign(&secret, &plan.recovery(partition).digest(&network)));
    file.approval = Some((secret.identity(), plan.parts.keys().map(sign).collect()));
    file.write(path, Existing::Replace)?;
    println!("\nApproved. Give {} to the validators to sign.", path.display());
    Ok(())
}

pub fn sign(path: &Path, config: &Path, out: &Path, abandon: bool) -> Result<()> {
    ensure!(!out.exists(), "{} exists already", out.display());
    let runner = Runner::start(config)?;
    let (network, me) = (runner.network.clone(), runner.identity);
    let file = PlanFile::read(path, &network)?;
    let (plan, ledger) = (&file.plan, file.plan.ledger);
    plan.print(&network);
    runner.partitions_of(ledger)?;
    let own: BTreeMap<_, _> = plan.parts.iter().filter(|(_, part)| part.set.weight_of(&me) > 0).collect();
    ensure!(!own.is_empty(), "this key is in none of the validator sets that must sign");
    let approvals = own.keys().map(|&&partition| file.approved(partition)).collect::<Result<Vec<_>>>()?;
    runner.canvass(&Vec::from_iter(own.keys().copied().copied()))?;
    let (mut headers, base_operators) = (Vec::new(), runner.operators_on_base_chain(ledger)?);
    for ((&&partition, &part), approved) in own.iter().zip(approvals) {
        if part.anchor.next_set.is_none() {
            ensure_next_set_is_due(&runner, plan, part)?;
        }
        let Part { set, anchor, witnesses, .. } = part.clone();
        let is_known_to_base = base_operators.contains(&approved.operator);
        headers.push(runner.patiently(partition, move |replica: &mut Replica, _: &Canvasser| {
            if *replica.sets().latest(ledger) != set {
                return Err("the plan's validator set is not the present one".into());
            }
            if witnesses.contains(&me) && replica.is_lost(ledger) {
                return Err("the plan counts on this validator as a witness, but its log is not intact".into());
            }
            let header = replica.build_recovery(ledger, &anchor, approved.entry())?;
            // A handover that was proposed before the loss has no entry whose execution would check this.
            let knows_operator = replica.app().operators(ledger, anchor.block).is_some_and(|keys| !keys.is_empty());
            let is_approved = replica.app_mut().is_approved(&approved) && (knows_operator || is_known_to_base);
            is_approved.then_some(header).ok_or("the ledger's operator has not signed this plan".into())
        })?);
    }
    // A validator isn't sent the blocks of a partition whose present set lacks it.
    if !plan.is_preliminary && own.len() == plan.parts.len() {
        ensure_repairs_are_due(&runner, plan)?;
    }
    let mut parts = BTreeMap::new();
    for ((&partition, part), header) in own.into_iter().zip(headers) {
        let (anchor, name) = (part.anchor.clone(), network.partition_name(partition));
        let signed = runner.on(partition, move |replica, _| {
            replica.sign_recovery(&anchor, &header, abandon).map(|vote| (header, vote))
        });
        parts.insert(partition, signed?.map_err(|problem| anyhow!("{name}: {problem}"))?);
    }
    runner.stop()?;
    files::create(out, &files::json_text(&SignatureFile { plan: plan.digest(), validator: me, parts })?, PUBLIC)?;
    println!("\nSigned. Start the validator again, and send {} to whoever finishes the recovery.", out.display());
    Ok(())
}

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

/// Gives a handover to the set that signed it, until a quorum of that has it. They tell their successors.
fn deliver(network: &Network, set: &Arc<ValidatorSet>, handover: Handover, start: Instant) -> Result<()> {
    let (partition, cards) = (handover.header.draft.partition, Vec::from_iter(set.validators.iter().map(|v| &v.card)));
    let (news, name) = (Message::Handovers(vec![Arc::new(handover)]), network.partition_name(partition));
    loop {
        let answers = call_from_outside(network, partition, &cards, Some(&news), CALL_WAIT_MAX)?;
        let seat = |validator: &Identity| answers.get(validator).and_then(|(presence, _)| presence.seat(set.id.ledger));
        let has_it = |validator: &Identity| seat(validator).is_some_and(|seat| seat.set > set.id);
        if is_quorum(set, has_it) {
            return Ok(());
        } else if start.elapsed() > FINISH_WAIT_MAX {
            bail!(
                "in {name} only these have the new epoch: {}. Start the others, and repeat this",
                names([set], has_it)
            );
        }
        std::thread::sleep(FINISH_POLL);
    }
}

pub fn finish(path: &Path, signatures: &[PathBuf], genesis: &Path) -> Result<()> {
    let network = genesis::read_checked(genesis)?;
    let (plan, mut signed) = (PlanFile::read(path, &network)?.plan, BTreeMap::new());
    for path in signatures {
        let file: SignatureFile = files::read_json(path)?;
        ensure!(file.plan == plan.digest(), "{} signs another plan", path.display());
        signed.insert(file.validator, file);
    }
    let add = |(&partition, part)| {
        add_up(&network, partition, part, &signed).with_context(|| format!("in {}", network.partition_name(partition)))
    };
    let (handovers, start) = (plan.parts.iter().map(add).collect::<Result<Vec<_>>>()?, Instant::now());
    for (part, handover) in plan.parts.values().zip(handovers) {
        deliver(&network, &part.set, handover, start)?;
    }
    println!("A quorum has the new epoch in each of the plan's partitions. `chimera status` shows when they vote.");
    if plan.parts.values().any(|part| part.next_set != renewed(&part.set)) {
        println!("If the ledger still has no quorum then, make another plan.");
    }
    Ok(())
}
