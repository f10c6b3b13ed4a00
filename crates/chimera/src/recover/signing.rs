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
    Committee, Handover, Hash, Header, Identity, Network, PartitionId, Quorum, SetId, Signers, ValidatorSet, Vote,
};
use serde::{Deserialize, Serialize};

use super::plan::{Plan, PlanFile, is_quorum};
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
    parts: Vec<(Header, Vote)>,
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
    let (plan, ledger) = (&file.plan, file.plan.set.id.ledger);
    plan.print(&network);
    let partitions = runner.partitions_of(ledger)?;
    let entries = partitions.iter().map(|&partition| file.entry(partition)).collect::<Result<Vec<_>>>()?;
    runner.canvass(&partitions)?;
    let mut headers = Vec::new();
    for ((&partition, part), entry) in plan.parts.iter().zip(entries) {
        let (anchor, set, is_witness) = (part.anchor.clone(), plan.set.clone(), part.witnesses.contains(&me));
        headers.push(runner.patiently(partition, move |replica: &mut Replica, _: &Canvasser| {
            if *replica.sets().latest(ledger) != set || set.weight_of(&me) == 0 {
                return Err("the plan's validator set is not the present one, or doesn't have this key".into());
            }
            if is_witness && replica.is_lost(ledger) {
                return Err("the plan counts on this validator as a witness, but its log is not intact".into());
            }
            replica.build_recovery(ledger, &anchor, entry)
        })?);
    }
    let mut parts = Vec::new();
    for ((&partition, part), header) in plan.parts.iter().zip(headers) {
        let (anchor, name) = (part.anchor.clone(), network.partition_name(partition));
        let signed = runner.on(partition, move |replica, _| {
            replica.sign_recovery(&anchor, &header, abandon).map(|vote| (header, vote))
        });
        parts.push(signed?.map_err(|problem| anyhow!("{name}: {problem}"))?);
    }
    runner.stop()?;
    files::create(out, &files::json_text(&SignatureFile { plan: plan.digest(), validator: me, parts })?, PUBLIC)?;
    println!("\nSigned. Start the validator again, and send {} to whoever finishes the recovery.", out.display());
    Ok(())
}

/// The handover that these validators have signed in the plan's `index`th partition.
fn add_up(
    network: &Network,
    plan: &Plan,
    index: usize,
    partition: PartitionId,
    signed: &BTreeMap<Identity, SignatureFile>,
) -> Result<Handover> {
    let committee = Committee::new(network.scheme(), vec![plan.set.clone()]);
    let (mut signers, mut parts) = (Signers::none(committee.members().len()), Vec::<&(Header, Vote)>::new());
    for (validator, file) in signed {
        let seat = committee.index_of(validator).context("a signature is not by one of the ledger's validators")?;
        let card = &committee.members()[seat].card;
        let is_sound = |(header, vote): &&(Header, Vote)| {
            parts.first().is_none_or(|(first, other)| first == header && other.statement == vote.statement)
                && vote.signed_by(&card.vote_key, network, partition)
        };
        let part = file.parts.get(index).filter(is_sound);
        parts
            .push(part.with_context(|| format!("the signature of {} is wrong, or differs from the first", card.name))?);
        signers.insert(seat);
    }
    let signature =
        network.scheme().aggregate(parts.iter().map(|(_, vote)| &vote.share)).context("a signature is wrong")?;
    let set =
        Arc::new(ValidatorSet { id: SetId { epoch: plan.set.id.epoch + 1, ..plan.set.id }, ..(*plan.set).clone() });
    Ok(Handover {
        set,
        header: parts[0].0.clone(),
        decision: Quorum::new(parts[0].1.statement.clone(), signers, signature),
    })
}

pub fn finish(path: &Path, signatures: &[PathBuf], genesis: &Path) -> Result<()> {
    let network = genesis::read_checked(genesis)?;
    let (plan, mut signed) = (PlanFile::read(path, &network)?.plan, BTreeMap::new());
    for path in signatures {
        let file: SignatureFile = files::read_json(path)?;
        ensure!(file.plan == plan.digest(), "{} signs another plan", path.display());
        signed.insert(file.validator, file);
    }
    let has_signed = |validator: &Identity| signed.contains_key(validator);
    ensure!(is_quorum(&plan.set, has_signed), "these are no quorum: {}", plan.names(has_signed));
    let is_owing = |validator: &Identity| {
        !has_signed(validator) && plan.parts.values().any(|part| part.witnesses.contains(validator))
    };
    let owing = plan.set.validators.iter().any(|validator| is_owing(&validator.card.identity));
    ensure!(!owing, "the plan rests on witnesses that have not signed: {}", plan.names(is_owing));
    let add = |(index, &partition)| Ok((partition, add_up(&network, &plan, index, partition, &signed)?));
    let handovers = plan.parts.keys().enumerate().map(add).collect::<Result<Vec<_>>>()?;

    let cards: Vec<_> = plan.set.validators.iter().map(|validator| &validator.card).collect();
    let (start, set) = (Instant::now(), plan.set.id);
    for (partition, handover) in handovers {
        let (news, name) = (Message::Handovers(vec![Arc::new(handover)]), network.partition_name(partition));
        loop {
            let answers = call_from_outside(&network, partition, &cards, Some(&news), CALL_WAIT_MAX)?;
            let seat =
                |validator: &Identity| answers.get(validator).and_then(|(presence, _)| presence.seat(set.ledger));
            let has_it = |validator: &Identity| seat(validator).is_some_and(|seat| seat.set > set);
            if is_quorum(&plan.set, has_it) {
                break;
            } else if start.elapsed() > FINISH_WAIT_MAX {
                bail!(
                    "in {name} only these have the new epoch: {}. Start the others, and repeat this",
                    plan.names(has_it)
                );
            }
            std::thread::sleep(FINISH_POLL);
        }
    }
    println!("A quorum has epoch {} in every partition. `chimera status` shows when they vote.", set.epoch + 1);
    Ok(())
}
