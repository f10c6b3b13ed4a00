//! `chimera recover plan`: finds the witnesses and the last block to keep in each partition, and compares the sides.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use chimera_consensus::Anchor;
use chimera_inventory::{Audit, Census, reconcile};
use chimera_node::{Existing, PUBLIC, Replica, write_file};
use chimera_types::{BLOCK_BYTES_MAX, Hash, Identity, LedgerId, Network, encode};

use super::plan::{Part, Plan, PlanFile, is_in_every_quorum, is_quorum};
use super::runner::{Canvasser, Runner};

/// Room in a block for the operator's signature.
const APPROVAL_BYTES: usize = 256;

struct Finding {
    anchor: Anchor,
    witnesses: BTreeSet<Identity>,
    unheard: BTreeSet<Identity>,
    /// No ledger has a witness in every quorum, so committed blocks may be lost.
    is_doubtful: bool,
}

fn examine(
    replica: &mut Replica,
    canvasser: &Canvasser,
    (ledger, me): (LedgerId, Identity),
    without: &[String],
) -> Result<(Finding, Census), String> {
    let anchor = replica.anchor(ledger)?;
    let is_lost = |validator: &Identity| match *validator == me {
        true => Some(replica.is_lost(ledger)),
        false => Some(canvasser.heard(validator)?.seat(ledger)?.lost),
    };
    let own = replica.sets().latest(ledger);
    let is_excused = |validator: &Identity| {
        own.validators.iter().any(|v| v.card.identity == *validator && without.contains(&v.card.name))
    };
    let is_witness = |validator: &Identity| is_lost(validator) == Some(false) && !is_excused(validator);
    let sets = replica.sets().ledgers().iter().map(|&ledger| replica.sets().latest(ledger));
    let is_doubtful = !sets.clone().any(|set| is_in_every_quorum(set, is_witness));
    let mut partners = sets.filter(|set| is_doubtful && set.id.ledger != ledger);
    if let Some(dark) = partners.find(|set| !is_quorum(set, |validator| is_lost(validator).is_some())) {
        let partner = &replica.sets().network().ledger(dark.id.ledger).name;
        return Err(format!("no quorum of {partner} answers, and it may have decided bundles that nobody here has"));
    }
    let members = own.validators.iter().map(|validator| validator.card.identity);
    let witnesses = members.clone().filter(is_witness).collect();
    let unheard = members.filter(|validator| is_lost(validator).is_none()).collect();
    let census = replica.app_mut().census(ledger, anchor.block).ok_or("the last block's state is gone")?;
    Ok((Finding { anchor, witnesses, unheard, is_doubtful }, census))
}

pub fn plan(config: &Path, ledger: &str, without: &[String], out: &Path) -> Result<()> {
    let list = out.with_added_extension("csv");
    ensure!(!out.exists() && !list.exists(), "{} or its list of units exists already", out.display());
    let runner = Runner::start(config)?;
    let (network, me, name) = (runner.network.clone(), runner.identity, ledger);
    let ledger = network.ledger_named(name).with_context(|| format!("the genesis has no ledger {name:?}"))?;
    let (partitions, base) = (runner.partitions_of(ledger)?, network.base_chain(ledger));
    runner.canvass(&partitions)?;
    let (mut findings, mut sides) = (BTreeMap::new(), BTreeMap::new());
    for partition in partitions {
        let without = without.to_vec();
        let task = move |replica: &mut Replica, heard: &Canvasser| examine(replica, heard, (ledger, me), &without);
        let (finding, census) = runner.patiently(partition, task)?;
        findings.insert(partition, finding);
        sides.insert(partition, census);
    }
    runner.stop()?;

    let (set, operators) = (sides[&base].set.clone(), sides[&base].operators.clone());
    let is_member = |name: &&String| set.validators.iter().any(|validator| validator.card.name == **name);
    without.iter().try_for_each(|other| {
        Some(other).filter(is_member).map(drop).with_context(|| format!("{name} has no validator {other:?}"))
    })?;
    let is_settled = sides.values().all(|side| side.set == set && !side.knows_of_later_set());
    ensure!(is_settled, "the partitions of {name} are not all on one validator set, which a recovery can't mend");
    let unheard: BTreeSet<_> = findings.values().flat_map(|finding| &finding.unheard).copied().collect();
    ensure!(
        is_quorum(&set, |validator| !unheard.contains(validator)),
        "no quorum of {name} answers; start its validators first"
    );
    let is_alive = |finding: &Finding| is_quorum(&set, |v| finding.witnesses.contains(v));
    ensure!(!findings.values().all(is_alive), "a quorum of {name} has intact disks, so it needs no recovery");

    let doubtful = findings.iter().filter(|(_, finding)| finding.is_doubtful).map(|(&partition, _)| partition);
    let mut audit = reconcile(&sides, base, &doubtful.collect());
    let mut parts = BTreeMap::new();
    for (partition, Finding { anchor, witnesses, .. }) in findings {
        let repair = audit.repairs.remove(&partition).unwrap_or_default();
        let fits = encode(&repair).len() + APPROVAL_BYTES <= BLOCK_BYTES_MAX;
        ensure!(
            fits,
            "{} differs from the other partitions in more pools than one block can list",
            network.partition_name(partition)
        );
        parts.insert(partition, Part { anchor, witnesses, repair });
    }
    write_file(&list, &off_sale_table(&network, name, &audit)?, PUBLIC, Existing::Refuse)?;
    let units_off_sale = audit.off_sale.iter().map(|(_, lot)| lot.units.len() as u64).sum();
    let (nonce, booked_twice) = (Hash(chimera_node::random()?), audit.booked_twice);
    let plan = Plan { network: network.id(), nonce, set, operators, parts, unheard, units_off_sale, booked_twice };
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
