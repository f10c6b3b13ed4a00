//! A recovery's plan, as a file and in words. The file is a line that names it, and then borsh.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_consensus::Anchor;
use chimera_inventory::{Approved, Recovery, Repair};
use chimera_node::{Existing, PUBLIC, write_file};
use chimera_ops::Lot;
use chimera_types::{Entry, Hash, Identity, Network, PartitionId, Signature, ValidatorSet, encode};

use crate::commands::output::{pool_and_units, printable};

const HEADING: &[u8] = b"chimera recovery plan 1\n";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub anchor: Anchor,
    /// The ledger's validators whose logs are intact. Each must sign.
    pub witnesses: BTreeSet<Identity>,
    pub repair: Repair,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Plan {
    pub network: Hash,
    pub nonce: Hash,
    /// The set whose epoch ends. The next has the same members.
    pub set: Arc<ValidatorSet>,
    pub operators: Vec<Identity>,
    pub parts: BTreeMap<PartitionId, Part>,
    pub unheard: BTreeSet<Identity>,
    pub units_off_sale: u64,
    pub booked_twice: Vec<Lot>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct PlanFile {
    pub plan: Plan,
    /// The operator's key, and its signature for each partition.
    pub approval: Option<(Identity, BTreeMap<PartitionId, Signature>)>,
}

impl PlanFile {
    pub fn read(path: &Path, network: &Network) -> Result<PlanFile> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let file = bytes.strip_prefix(HEADING).and_then(|rest| borsh::from_slice::<PlanFile>(rest).ok());
        let file = file.with_context(|| format!("{} is not a recovery plan", path.display()))?;
        let (plan, set) = (&file.plan, file.plan.set.id);
        ensure!(plan.network == network.id(), "{} is for another network", path.display());
        let own = network.partitions().filter(|&partition| network.ledgers_of(partition).contains(&set.ledger));
        let is_sound = !plan.parts.is_empty() && plan.parts.values().all(|part| part.anchor.ballot.sets == [set]);
        ensure!(
            is_sound && own.eq(plan.parts.keys().copied()),
            "{} doesn't cover its ledger's partitions",
            path.display()
        );
        Ok(file)
    }

    pub fn write(&self, path: &Path, existing: Existing) -> Result<()> {
        write_file(path, &[HEADING, &encode(self)].concat(), PUBLIC, existing)
    }

    pub fn entry(&self, partition: PartitionId) -> Result<Entry> {
        let approval = self.approval.as_ref().and_then(|(operator, each)| Some((*operator, *each.get(&partition)?)));
        let (operator, signature) = approval.context("the operator has not approved this plan")?;
        Ok(Approved { recovery: self.plan.recovery(partition), operator, signature }.entry())
    }
}

/// Whether every quorum of the set has one of these.
pub fn is_in_every_quorum(set: &ValidatorSet, is_one: impl Fn(&Identity) -> bool) -> bool {
    !is_quorum(set, |validator| !is_one(validator))
}

pub fn is_quorum(set: &ValidatorSet, is_one: impl Fn(&Identity) -> bool) -> bool {
    let weights =
        set.validators.iter().map(|validator| (is_one(&validator.card.identity), u64::from(validator.weight)));
    let total = weights.clone().map(|(_, weight)| weight).sum();
    weights.filter(|(counts, _)| *counts).map(|(_, weight)| weight).sum::<u64>() >= chimera_trust::quorum(total)
}

impl Plan {
    pub fn digest(&self) -> Hash {
        Hash::of("chimera/1/recovery-plan", self)
    }

    pub fn recovery(&self, partition: PartitionId) -> Recovery {
        let Part { anchor, repair, .. } = &self.parts[&partition];
        Recovery { ledger: self.set.id.ledger, parent: anchor.block, plan: self.digest(), repair: repair.clone() }
    }

    pub fn names(&self, is_one: impl Fn(&Identity) -> bool) -> String {
        let cards = self.set.validators.iter().map(|validator| &validator.card).filter(|card| is_one(&card.identity));
        let names: Vec<_> = cards.map(|card| printable(&card.name)).collect();
        if names.is_empty() { "none".into() } else { names.join(", ") }
    }

    pub fn print(&self, network: &Network) {
        let (ledger, epoch) = (&network.ledger(self.set.id.ledger).name, self.set.id.epoch);
        println!("Plan {} ends epoch {epoch} of {ledger}. Compare that id with the other signers.", self.digest());
        println!("Validators that didn't answer: {}.", self.names(|validator| self.unheard.contains(validator)));
        let mut doubts =
            vec!["A witness that lies, or whose disk is an old copy, may be hiding a decided block.".to_string()];
        for (&partition, Part { anchor, witnesses, repair }) in &self.parts {
            let (name, height) = (network.partition_name(partition), anchor.height);
            let time = jiff::Timestamp::from_millisecond(anchor.time_ms as i64).unwrap_or_default();
            println!(
                "\n{name} keeps every block up to height {height}, of {time}. Those up to {} were decided.",
                anchor.decided
            );
            println!(
                "  Witnesses, whose disks are intact and who must sign: {}.",
                self.names(|v| witnesses.contains(v))
            );
            for (to, next) in &repair.sent {
                let to =
                    network.partitions().find(|partition| partition == to).map_or("?", |to| network.partition_name(to));
                println!("  Its channel to {to} goes on at transfer {next}, and drops what it had not delivered.");
            }
            if !repair.strike.is_empty() {
                println!(
                    "  In {} pools it gives up free units that are elsewhere, or unknown to the base chain.",
                    repair.strike.len()
                );
            }
            if is_in_every_quorum(&self.set, |validator| witnesses.contains(validator)) {
                println!("  Every quorum had a witness, so no decided block is lost.");
            } else if repair.withdraw_all {
                doubts.push(format!(
                    "{name} may have decided blocks after {time}. Their bookings, cancellations and operator's changes are \
                     gone, though their certificates still verify offline. Every free unit there is withdrawn."
                ));
            } else {
                doubts.push(format!(
                    "{name} may have lost own business of {ledger} from after {time}. A partner's witnesses vouch for every bundle."
                ));
            }
        }
        for Lot { pool, units } in &self.booked_twice {
            doubts.push(format!(
                "{} may be booked in two partitions. That pool takes no more bookings.",
                pool_and_units(pool, units)
            ));
        }
        println!("\nUnits that go off sale: {}.\n\nWhat can't be ruled out:", self.units_off_sale);
        doubts.iter().for_each(|doubt| println!("  - {doubt}"));
    }
}
