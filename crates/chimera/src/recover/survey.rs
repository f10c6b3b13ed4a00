//! `chimera recover plan`: finds the witnesses and the last block to keep in each partition, and compares the sides.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use chimera_inventory::{Audit, Census, Repair, reconcile};
use chimera_node::{Existing, PUBLIC, Replica, write_file};
use chimera_types::{BLOCK_BYTES_MAX, Hash, Identity, LedgerId, Network, PartitionId, SetId, Sets, encode};

use super::plan::{Part, Plan, PlanFile, due_after, is_in_every_quorum, is_quorum, renewed, unit_count};
use super::runner::{Canvasser, Runner};

/// Room in a block for the operator's signature.
const APPROVAL_BYTES: usize = 256;

struct Finding {
    /// With no repair yet, and with the same validators next unless its anchor is a handover.
    part: Part,
    unheard: BTreeSet<Identity>,
    /// No ledger has a witness in every quorum, so committed blocks may be lost.
    is_doubtful: bool,
    census: Census,
    operators: Vec<Identity>,
}

type Findings = BTreeMap<PartitionId, Finding>;

impl Finding {
    fn is_stuck(&self) -> bool {
        !is_quorum(&self.part.set, |validator| self.part.witnesses.contains(validator))
    }
}

/// There is no finding where this validator isn't in the present set, since it isn't sent the blocks.
fn examine(
    replica: &mut Replica,
    canvasser: &Canvasser,
    (ledger, me): (LedgerId, Identity),
    without: &[String],
) -> Result<Option<Finding>, String> {
    let set = replica.sets().latest(ledger).clone();
    if set.weight_of(&me) == 0 {
        return Ok(None);
    }
    let anchor = replica.anchor(ledger)?;
    let is_lost = |validator: &Identity| match *validator == me {
        true => Some(replica.is_lost(ledger)),
        false => Some(canvasser.heard(validator)?.seat(ledger)?.lost),
    };
    let is_excused = |validator: &Identity| {
        set.validators.iter().any(|v| v.card.identity == *validator && without.contains(&v.card.name))
    };
    let is_witness = |validator: &Identity| is_lost(validator) == Some(false) && !is_excused(validator);
    let sets = replica.sets().ledgers().iter().map(|&ledger| replica.sets().latest(ledger));
    let is_doubtful = !sets.clone().any(|set| is_in_every_quorum(set, is_witness));
    let mut partners = sets.filter(|set| is_doubtful && set.id.ledger != ledger);
    if let Some(dark) = partners.find(|set| !is_quorum(set, |validator| is_lost(validator).is_some())) {
        let partner = &replica.sets().network().ledger(dark.id.ledger).name;
        return Err(format!("no quorum of {partner} answers, and it may have decided bundles that nobody here has"));
    }
    let members = set.validators.iter().map(|validator| validator.card.identity);
    let witnesses = members.clone().filter(is_witness).collect();
    let unheard = members.filter(|validator| is_lost(validator).is_none()).collect();
    let sets = replica.sets().clone();
    let census = replica.app_mut().census(ledger, anchor.block, &sets);
    let (census, operators) =
        census.zip(replica.app().operators(ledger, anchor.block)).ok_or("the last block's state is gone")?;
    let next_set = anchor.next_set.clone().unwrap_or_else(|| renewed(&set));
    let part = Part { set, next_set, anchor, witnesses, repair: Repair::default() };
    Ok(Some(Finding { part, unheard, is_doubtful, census, operators }))
}

/// The partitions in which a change of validators must be finished by a plan of its own, before any can be repaired.
///
/// Nothing can be built on an undecided handover. A partition that has only missed the base chain's can take it together
/// with its repairs, and must if it may have lost blocks, or the new validators could sell their units again.
fn unfinished_changes(findings: &Findings, base: PartitionId, base_set: SetId, sees_all: bool) -> Vec<PartitionId> {
    let stuck = || findings.iter().filter(|(_, finding)| finding.is_stuck()).map(|(&at, finding)| (at, &finding.part));
    let undecided: Vec<_> = stuck().filter(|(_, part)| part.anchor.next_set.is_some()).map(|(at, _)| at).collect();
    let behind = || stuck().filter(|(_, part)| part.set.id < base_set);
    if !undecided.is_empty() {
        undecided
    } else if behind().all(|(_, part)| part.is_witnessed()) && !(sees_all && findings[&base].is_stuck()) {
        behind().map(|(partition, _)| partition).collect()
    } else {
        Vec::new()
    }
}

/// A partition that has forgotten its own handover can't make another, which those who know the first take for a rival.
fn ensure_no_handover_is_forgotten(network: &Network, findings: &Findings, base: PartitionId) -> Result<()> {
    let known = findings.values().flat_map(|finding| finding.census.peer_sets().chain([(base, finding.part.set.id)]));
    for (partition, set) in known {
        let name = network.partition_name(partition);
        ensure!(
            findings.get(&partition).is_none_or(|finding| finding.part.set.id >= set),
            "what is left of {name} is older than its change to validator set {}, which a recovery can't mend",
            set.epoch
        );
    }
    Ok(())
}

/// Compares the sides, and gives each part its repair.
fn audit(network: &Network, findings: Findings, base: PartitionId) -> Result<(BTreeMap<PartitionId, Part>, Audit)> {
    let (mut parts, mut sides, mut doubtful) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
    for (partition, Finding { part, census, is_doubtful, .. }) in findings {
        let name = network.partition_name(partition);
        ensure!(part.anchor.next_set.is_none(), "{name} is deciding a change of validators; repeat this in a moment");
        doubtful.extend(is_doubtful.then_some(partition));
        parts.insert(partition, part);
        sides.insert(partition, census);
    }
    let mut audit = reconcile(network, &sides, base, &doubtful);
    for (&partition, part) in &mut parts {
        part.repair = audit.repairs.remove(&partition).unwrap_or_default();
        ensure!(
            encode(&(&part.repair, &part.next_set)).len() + APPROVAL_BYTES <= BLOCK_BYTES_MAX,
            "{} differs from the other partitions in more pools than one block can list",
            network.partition_name(partition)
        );
    }
    Ok((parts, audit))
}

/// Runs the validator, and returns its findings, the partitions that it has none for, and the base chain's sets.
fn survey(runner: Runner, ledger: LedgerId, without: &[String]) -> Result<(Findings, Vec<PartitionId>, Sets)> {
    let (partitions, me) = (runner.partitions_of(ledger)?, runner.identity);
    runner.canvass(&partitions)?;
    let (mut findings, mut unseen) = (Findings::new(), Vec::new());
    for partition in partitions {
        let without = without.to_vec();
        let task = move |replica: &mut Replica, heard: &Canvasser| examine(replica, heard, (ledger, me), &without);
        match runner.patiently(partition, task)? {
            Some(mut finding) => {
                if finding.operators.is_empty() {
                    finding.operators = runner.operators_on_base_chain(ledger)?;
                }
                findings.insert(partition, finding);
            }
            None => unseen.push(partition),
        }
    }
    let base_sets = runner.on(runner.network.base_chain(ledger), |replica, _| replica.sets().clone())?;
    runner.stop()?;
    Ok((findings, unseen, base_sets))
}

pub fn plan(config: &Path, name: &str, without: &[String], out: &Path) -> Result<()> {
    let list = out.with_added_extension("csv");
    ensure!(!out.exists() && !list.exists(), "{} or its list of units exists already", out.display());
    let runner = Runner::start(config)?;
    let network = runner.network.clone();
    let ledger = network.ledger_named(name).with_context(|| format!("the network has no ledger {name:?}"))?;
    let (base, (mut findings, unseen, base_sets)) = (network.base_chain(ledger), survey(runner, ledger, without)?);
    let members: Vec<_> = findings.values().flat_map(|finding| &finding.part.set.validators).collect();
    if let Some(other) = without.iter().find(|other| members.iter().all(|member| member.card.name != **other)) {
        bail!("{name} has no validator {other:?}");
    }

    let unfinished = unfinished_changes(&findings, base, base_sets.latest(ledger).id, unseen.is_empty());
    let is_preliminary = !unfinished.is_empty();
    if findings.values().all(|finding| finding.part.anchor.next_set.is_none()) {
        ensure_no_handover_is_forgotten(&network, &findings, base)?;
    }
    if is_preliminary {
        findings.retain(|partition, _| unfinished.contains(partition));
    } else if let Some(&unseen) = unseen.first() {
        let unseen = network.partition_name(unseen);
        bail!("this validator is not in the present set of {unseen}; make the plan on one that is");
    }
    let unheard: BTreeSet<_> = findings.values().flat_map(|finding| &finding.unheard).copied().collect();
    let answers = |finding: &Finding| is_quorum(&finding.part.set, |validator| !unheard.contains(validator));
    ensure!(findings.values().all(answers), "no quorum of {name} answers; start its validators first");
    ensure!(findings.values().any(Finding::is_stuck), "a quorum of {name} has intact disks, so it needs no recovery");
    for Finding { part, .. } in findings.values_mut().filter(|finding| finding.part.anchor.next_set.is_none()) {
        part.next_set = due_after(&part.set, &base_sets).map_err(anyhow::Error::msg)?;
    }
    let operators = findings.get(&base).or(findings.values().next()).map(|finding| finding.operators.clone());
    let (parts, audit) = match is_preliminary {
        true => {
            (findings.into_iter().map(|(partition, finding)| (partition, finding.part)).collect(), Audit::default())
        }
        false => audit(&network, findings, base)?,
    };

    write_file(&list, &off_sale_table(&network, name, &audit)?, PUBLIC, Existing::Refuse)?;
    let plan = Plan {
        network: network.id(),
        nonce: Hash(chimera_node::random()?),
        ledger,
        is_preliminary,
        operators: operators.unwrap_or_default(),
        parts,
        unheard,
        units_off_sale: unit_count(&audit.off_sale),
        booked_twice: audit.booked_twice,
    };
    plan.print(&network);
    PlanFile { plan, approval: None }.write(out, Existing::Refuse)?;
    println!(
        "\nWrote {}, and the units that would go off sale to {}. Nothing is changed yet.",
        out.display(),
        list.display()
    );
    Ok(())
}

/// As `chimera stock import` reads it.
fn off_sale_table(network: &Network, ledger: &str, audit: &Audit) -> Result<Vec<u8>> {
    let mut table = csv::Writer::from_writer(Vec::new());
    table.write_record(["ledger", "pool", "units", "partition"])?;
    for (partition, lot) in &audit.off_sale {
        table.write_record([ledger, &lot.pool, &lot.units.to_string(), network.partition_name(*partition)])?;
    }
    Ok(table.into_inner()?)
}
