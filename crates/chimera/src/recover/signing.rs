//! `chimera recover approve` and `sign`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use chimera_gateway::ValidatorConfig;
use chimera_inventory::Approved;
use chimera_node::{Existing, Replica, read_key, read_network_of};
use chimera_types::{Hash, Header, Identity, PartitionId, Vote};
use serde::{Deserialize, Serialize};

use super::plan::{Part, Plan, PlanFile};
use super::review::{ensure_dropped_blocks_are_refuted, ensure_next_set_is_due, ensure_repairs_are_due};
use super::runner::{Canvasser, Runner};
use super::sides;
use crate::files::{self, PUBLIC};
use crate::setup::genesis;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignatureFile {
    pub plan: Hash,
    pub validator: Identity,
    /// For the partitions in whose present set it is.
    pub parts: BTreeMap<PartitionId, (Header, Vote)>,
}

pub fn approve(path: &Path, genesis: &Path, key: Option<&Path>) -> Result<()> {
    let network = genesis::read_checked(genesis)?;
    let mut file = PlanFile::read(path, &network)?;
    file.plan.print(&network);
    let Some(key) = key else { return Ok(()) };
    let (secret, plan) = (read_key(key)?, &file.plan);
    let known = Vec::from_iter(plan.parts.iter().filter(|(_, part)| part.operators.contains(&secret.identity())));
    ensure!(!known.is_empty(), "{} is not a key of the ledger's operator", key.display());
    plan.write_lists(path)?;
    for (&partition, _) in known {
        let signature = network.scheme().sign(&secret, &plan.recovery(partition).digest(&network));
        file.approvals.insert(partition, (secret.identity(), signature));
    }
    file.write(path, Existing::Replace)?;
    let lacking = plan.parts.keys().filter(|partition| !file.approvals.contains_key(partition));
    match Vec::from_iter(lacking.map(|&partition| network.partition_name(partition))).join(", ") {
        none if none.is_empty() => println!("\nApproved. Give {} to the validators to sign.", path.display()),
        names => println!(
            "\nApproved in part. The operator's key was rotated, so repeat this with the key that is in force in: {names}."
        ),
    }
    Ok(())
}

/// Halts this validator in the partitions that had a quorum, and have moved on. Returns whether there are any.
fn halt_moving_chains(runner: &Runner, plan: &Plan) -> Result<bool> {
    let mut has_halted = false;
    for (&partition, part) in plan.parts.iter().filter(|(_, part)| !part.is_stuck()) {
        let (set, kept) = (part.set.id, part.anchor.height);
        has_halted |= runner.on(partition, move |replica, _| {
            let has_moved = replica.sets().latest(set.ledger).id == set && replica.decided(set.ledger).0 > kept;
            has_moved.then(|| replica.halt(set.ledger)).is_some()
        })?;
    }
    Ok(has_halted)
}

/// A plan for late evidence finds every chain running. Each signer that stops would make the others add a block, so its
/// approval only brings them to rest.
fn halt_for_late_evidence(runner: &Runner, file: &PlanFile, operators: &[Identity]) -> Result<()> {
    let (network, plan) = (&runner.network, &file.plan);
    let Approved { recovery, operator, signature } = file.approved(network, network.base_chain(plan.ledger))?;
    ensure!(
        operators.contains(&operator) && network.scheme().signed(&operator, &recovery.digest(network), &signature),
        "the ledger's operator has not signed this plan"
    );
    for (&partition, part) in plan.parts.iter().filter(|(_, part)| part.set.weight_of(&runner.identity) > 0) {
        let set = part.set.id;
        let has_halted = runner.on(partition, move |replica, _| {
            (replica.sets().latest(set.ledger).id == set).then(|| replica.halt(set.ledger))
        })?;
        has_halted.context("the plan's validator set is not the present one")?;
    }
    Ok(())
}

/// Waits until the base chain has the plan's anchor, so that its sides run as they stand, and checks the operator's
/// signature there, before any other side leaves a trace on this disk.
fn await_base_chain(runner: &Runner, file: &PlanFile) -> Result<()> {
    let (ledger, base) = (file.plan.ledger, runner.network.base_chain(file.plan.ledger));
    let own = file.plan.parts.get(&base).filter(|part| part.set.weight_of(&runner.identity) > 0 && part.is_stuck());
    let Some(anchor) = own.map(|part| part.anchor.clone()) else { return Ok(()) };
    let approved = file.approved(&runner.network, base)?;
    runner.patiently(base, move |replica: &mut Replica, _: &Canvasser| {
        replica.build_recovery(ledger, &anchor, approved.entry()).map(drop)
    })
}

pub fn sign(path: &Path, config: &Path, out: &Path, abandon: bool) -> Result<()> {
    ensure!(!out.exists(), "{} exists already", out.display());
    let network = read_network_of(&ValidatorConfig::read(config)?.node)?;
    let file = PlanFile::read(path, &network)?;
    let (plan, ledger) = (&file.plan, file.plan.ledger);
    let (mut shown, _) = sides::collect(config, ledger, &[])?;
    shown.take(file.openings.iter().cloned());
    let runner = Runner::start(config)?;
    let me = runner.identity;
    plan.print(&network);
    let own: BTreeMap<_, _> = plan.parts.iter().filter(|(_, part)| part.set.weight_of(&me) > 0).collect();
    let succeeds = |(_, part): &(_, &Part)| part.may_have_dropped_handover() && part.next_set.weight_of(&me) > 0;
    let inherited = Vec::from_iter(plan.parts.iter().filter(succeeds));
    ensure!(!(own.is_empty() && inherited.is_empty()), "this key is in none of the validator sets that must sign");
    inherited.iter().try_for_each(|&(&partition, _)| file.approved(&network, partition).map(drop))?;
    if !inherited.is_empty() {
        // Only the approved plan can tell a newcomer of a handover that nobody has decided.
        runner.enter(ledger)?;
    }
    runner.partitions_of(ledger)?;
    let approvals = own.keys().map(|&&partition| file.approved(&network, partition)).collect::<Result<Vec<_>>>()?;
    let (opened, listed): (Vec<PartitionId>, _) = own.keys().copied().partition(|partition| partition.is_opened());
    runner.canvass(&listed)?;
    if !opened.is_empty() {
        await_base_chain(&runner, &file)?;
        runner.run_sides(&opened.iter().map(|side| (*side, plan.parts[side].first)).collect(), &shown)?;
        runner.canvass(&opened)?;
    }
    let (mut headers, base_operators) = (Vec::new(), runner.operators_on_base_chain(ledger)?);
    if plan.finds_ledger_running() {
        halt_for_late_evidence(&runner, &file, &base_operators)?;
        runner.stop()?;
        bail!(
            "the ledger still has a quorum, and must first come to rest. This validator votes no more until the recovery. \
             Start it again, and run this command on others until they have over a third of the weight. Then make a new \
             plan with the same evidence"
        );
    }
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
        }));
    }
    // The recovery is still needed if a chain that had stopped is where the approved plan saw it.
    let is_needed = own.values().zip(&headers).any(|(part, header)| part.is_stuck() && header.is_ok());
    if is_needed && !plan.is_preliminary && headers.iter().any(Result::is_err) && halt_moving_chains(&runner, plan)? {
        runner.stop()?;
        bail!(
            "a partition that still has a quorum has added blocks since the plan. This validator votes there no more until \
             the recovery, so that it comes to rest. Start it again, and make a new plan on it. If blocks are still added, \
             first run this command on other validators too, until they have a third of the weight"
        );
    }
    let headers = headers.into_iter().collect::<Result<Vec<_>>>()?;
    own.keys().try_for_each(|&&partition| ensure_dropped_blocks_are_refuted(&runner, &file, partition))?;
    // A validator isn't sent the blocks of a partition whose present set lacks it.
    if !plan.is_preliminary && own.len() == plan.parts.len() {
        ensure_repairs_are_due(&runner, &file, &shown)?;
    }
    let mut parts = BTreeMap::new();
    for ((&partition, part), header) in own.into_iter().zip(headers) {
        let (anchor, name) = (part.anchor.clone(), network.partition_name(partition));
        let signed = runner.on(partition, move |replica, _| {
            replica.sign_recovery(&anchor, &header, abandon).map(|vote| (header, vote))
        });
        parts.insert(partition, signed?.map_err(|problem| anyhow!("{name}: {problem}"))?);
    }
    for (&partition, part) in inherited {
        let next = part.next_set.id;
        runner.on(partition, move |replica, _| {
            (!replica.sets().has_reached(next)).then(|| replica.give_up_standing(ledger))
        })?;
    }
    runner.stop()?;
    files::create(out, &files::json_text(&SignatureFile { plan: plan.digest(), validator: me, parts })?, PUBLIC)?;
    println!("\nSigned. Start the validator again, and send {} to whoever finishes the recovery.", out.display());
    Ok(())
}
