//! A signer's check of what the plan changes. One validator made the plan, and the operator is shown only its outline.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use chimera_inventory::{Census, Repair};
use chimera_node::{Replica, Shown};
use chimera_types::{LedgerId, PartitionId};

use super::evidence::Edges;
use super::plan::{Part, Plan, PlanFile, compare, doubtful_count, due_after, lists, unit_count};
use super::runner::{Canvasser, Runner};

const ADVICE: &str = "install the latest directory, or else make a new plan on another validator";

pub fn ensure_next_set_is_due(runner: &Runner, plan: &Plan, part: &Part) -> Result<()> {
    let (set, planned, is_preliminary) = (part.set.clone(), part.next_set.clone(), plan.is_preliminary);
    let is_witnessed = part.is_witnessed();
    runner.patiently(runner.network.base_chain(set.id.ledger), move |replica: &mut Replica, _: &Canvasser| {
        // Such a plan has no repairs, so it must not pass for a whole recovery.
        if is_preliminary && !(is_witnessed && replica.sets().has_reached(planned.id)) {
            return Err(format!("the plan omits repairs that may be due; {ADVICE}"));
        }
        let is_due = planned == due_after(&set, replica.sets())?;
        is_due.then_some(()).ok_or("the plan hands over to other validators than the base chain".into())
    })
}

/// A signer gives up its lock on a block only if it has itself seen the proof that another was decided.
pub fn ensure_dropped_blocks_are_refuted(runner: &Runner, file: &PlanFile, partition: PartitionId) -> Result<()> {
    let part = &file.plan.parts[&partition];
    let Some(&(first, _)) = part.anchor.refuted.last() else { return Ok(()) };
    let mut evidence = [(partition, file.evidence.get(&partition).cloned().unwrap_or_default())].into();
    let (facts, _) = Edges::before_refutation(file.plan.ledger, partition, part).examine(runner, &mut evidence)?;
    ensure!(
        facts[&partition].refutation.replaced_from.is_some_and(|from| from <= first),
        "the plan drops blocks of {} that its evidence doesn't refute; {ADVICE}",
        runner.network.partition_name(partition)
    );
    Ok(())
}

fn ensure_no_side_is_omitted(shown: &Shown, plan: &Plan, base: &Census) -> Result<()> {
    let anchor = &plan.parts[&shown.network.base_chain(plan.ledger)].anchor;
    for (side, first) in super::sides::due(shown, anchor, base) {
        ensure!(
            plan.parts.get(&side).is_some_and(|part| part.first == first),
            "the plan omits the opening of {}, which this disk or a partner shows. Make a new one, with this validator's \
             data directory among the --evidence",
            shown.network.partition_name(side)
        );
    }
    Ok(())
}

/// Verifies the evidence and compares the sides, as the planner did. This validator must have executed the last block that each part keeps.
pub fn ensure_repairs_are_due(
    runner: &Runner,
    PlanFile { plan, evidence, .. }: &PlanFile,
    shown: &Shown,
) -> Result<()> {
    let (network, ledger, mut sides) = (&runner.network, plan.ledger, BTreeMap::new());
    for (&partition, part) in &plan.parts {
        let block = part.anchor.block;
        let census = move |replica: &mut Replica, _: &Canvasser| {
            let sets = replica.sets().clone();
            replica.app_mut().census(ledger, block, &sets).ok_or("the last block's state is gone".into())
        };
        sides.insert(partition, runner.patiently(partition, census)?);
    }
    ensure_no_side_is_omitted(shown, plan, &sides[&network.base_chain(ledger)])?;
    let (facts, _) = Edges::of(ledger, &plan.parts).examine(runner, &mut evidence.clone())?;
    ensure!(
        plan.parts.iter().all(|(partition, part)| !part.is_refuted_by(facts[partition].refutation)),
        "the plan's own evidence refutes its last blocks or its witnesses; {ADVICE}"
    );
    let (mut audit, restoration) = compare(network, network.base_chain(ledger), &plan.parts, &sides, facts)?;
    let has_same_pages = |(at, part): (_, &Part)| {
        audit.repairs.get(at).and_then(|due| due.amends.first_page) == part.repair.amends.first_page
    };
    ensure!(
        restoration.restored == plan.restored && plan.parts.iter().all(has_same_pages),
        "the plan restores other bookings than its evidence proves to this validator; {ADVICE}"
    );
    for (&partition, part) in &plan.parts {
        let (due, name) = (audit.repairs.remove(&partition).unwrap_or_default(), network.partition_name(partition));
        let is_due = essence(due, ledger) == essence(part.repair.clone(), ledger);
        ensure!(is_due, "the plan's repairs of {name} are not those that this validator's disk calls for; {ADVICE}");
    }
    let is_true = (unit_count(&audit.off_sale), unit_count(&audit.closed), &audit.booked_twice)
        == (plan.units_off_sale, plan.units_closed, &plan.booked_twice);
    ensure!(
        is_true
            && doubtful_count(&restoration.doubtful) == plan.units_doubtful
            && lists(network, ledger, &audit, &restoration)? == plan.lists,
        "the plan misstates the units that go off sale or are booked twice; {ADVICE}"
    );
    Ok(())
}

/// Correct validators may hold different proofs of one handover, and a partner may hand over at any time.
fn essence(mut repair: Repair, ledger: LedgerId) -> impl PartialEq {
    let channels = std::mem::take(&mut repair.open).into_iter().map(|to| {
        let lines = to.last.iter().filter(|step| step.id().ledger == ledger).map(|step| step.line());
        (Vec::from_iter(lines), to.peer, to.first)
    });
    (Vec::from_iter(channels), repair)
}
