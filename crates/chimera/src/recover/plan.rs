//! A recovery's plan, as a file and in words. The file is a line that names it, and then borsh.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_consensus::Anchor;
use chimera_consensus::witnesses::{Loss, is_quorum};
use chimera_inventory::{
    Approved, Audit, Census, Dossier, Doubtful, Facts, Page, Recovery, Refutation, Repair, Restoration, Restored, Tail,
    reconcile, weigh,
};
use chimera_node::{Existing, PRIVATE, PUBLIC, write_file};
use chimera_ops::Lot;
use chimera_types::{
    Handover, Hash, Identity, LedgerId, Network, PartitionId, SetId, Sets, Signature, ValidatorSet, encode,
};

use crate::commands::output::{pool_and_units, printable};
use crate::tables::{Step, write_closed_inventory, write_inventory};

pub const HEADING: &[u8] = b"chimera recovery plan 3\n";
pub const DISPLACED: &str = "or their changes can't be restored, since later blocks have overtaken them, or they are \
     amendments whose operations are missing";
pub const LACKS_CHARTER: &str = "a partner whose charter is not in charters.json beside the genesis";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Part {
    /// The set with which the ledger began here.
    pub first: SetId,
    /// The set whose epoch ends, and which signs.
    pub set: Arc<ValidatorSet>,
    pub next_set: Arc<ValidatorSet>,
    pub anchor: Anchor,
    /// Its members whose logs are intact. Each must sign.
    pub witnesses: BTreeSet<Identity>,
    /// Those of them that have not left the epoch for an earlier plan.
    pub voters: BTreeSet<Identity>,
    /// Whether a partner vouches for the bundles is the planner's word. It bears on no repair.
    pub loss: Loss,
    /// The operator's keys as this partition knows them. One must approve.
    pub operators: Vec<Identity>,
    pub repair: Repair,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Plan {
    pub network: Hash,
    pub nonce: Hash,
    pub ledger: LedgerId,
    /// It only finishes a change of validators, and repairs nothing.
    pub is_preliminary: bool,
    pub parts: BTreeMap<PartitionId, Part>,
    pub unheard: BTreeSet<Identity>,
    pub units_off_sale: u64,
    pub units_closed: u64,
    /// Those units as inventory files, from which the operator puts them back on sale. The third has the taken units
    /// that were closed already, and the fourth those that stay off sale since they may well be sold.
    pub lists: [Vec<u8>; 4],
    pub units_doubtful: u64,
    pub restored: BTreeMap<PartitionId, Restored>,
    pub booked_twice: Vec<Lot>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct PlanFile {
    pub plan: Plan,
    /// For each partition, a key of the operator and its signature.
    pub approvals: BTreeMap<PartitionId, (Identity, Signature)>,
    /// Signers work out from this what is restored, and the repairs have the pages' hashes. So neither is signed itself.
    pub evidence: Dossiers,
    pub pages: BTreeMap<PartitionId, Vec<Page>>,
    /// Those of the opened partitions, after the base handovers that prove them.
    pub openings: Vec<Arc<Handover>>,
}

pub type Dossiers = BTreeMap<PartitionId, Vec<Dossier>>;
pub type AllFacts = BTreeMap<PartitionId, Facts>;

impl PlanFile {
    pub fn read(path: &Path, network: &Network) -> Result<PlanFile> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let file = bytes.strip_prefix(HEADING).and_then(PlanFile::decode);
        let file = file.with_context(|| format!("{} is not a recovery plan of this release", path.display()))?;
        let plan = &file.plan;
        ensure!(plan.network == network.id(), "{} is for another network", path.display());
        let is_known = |&at: &PartitionId| !at.is_opened() || network.knows(at);
        ensure!(plan.parts.keys().all(is_known), "{} has {LACKS_CHARTER}", path.display());
        // Only signers can tell which sides have opened.
        let is_side = |&at: &PartitionId| at.is_opened() && network.may_have(at, plan.ledger);
        let own = network.partitions_of(plan.ledger).chain(plan.parts.keys().copied().filter(is_side));
        let (own, named): (BTreeSet<_>, BTreeSet<_>) = (own.collect(), plan.parts.keys().copied().collect());
        let is_sound = |part: &Part| {
            part.set.id.ledger == plan.ledger
                && (part.loss == Loss::Nothing) == (Loss::of(&part.set, &part.witnesses, &[]) == Loss::Nothing)
                && (!part.anchor.overrides_locks() || part.witnesses.is_empty())
                && part.anchor.ballot.sets == [part.set.id]
                && part.anchor.next_set.as_ref().is_none_or(|next| *next == part.next_set && plan.is_preliminary)
                && (!plan.is_preliminary || part.repair == Repair::default())
        };
        let covers = if plan.is_preliminary { !named.is_empty() && named.is_subset(&own) } else { named == own };
        ensure!(
            covers && !own.is_empty() && plan.parts.values().all(is_sound),
            "{} doesn't cover its ledger's partitions",
            path.display()
        );
        let has_pages = |(partition, part): (_, &Part)| {
            Page::are_all(part.repair.amends.first_page, file.pages.get(partition).map_or(&[], |pages| pages))
        };
        ensure!(plan.parts.iter().all(has_pages), "{} is damaged: it lacks some of what it restores", path.display());
        Ok(file)
    }

    /// Each part's refuted blocks come last, and only if it has any, so that the plans of 0.4.0 are still evidence.
    fn decode(mut bytes: &[u8]) -> Option<PlanFile> {
        let mut file = PlanFile::deserialize(&mut bytes).ok()?;
        while !bytes.is_empty() {
            let (partition, refuted): (PartitionId, _) = BorshDeserialize::deserialize(&mut bytes).ok()?;
            file.plan.parts.get_mut(&partition)?.anchor.refuted = refuted;
        }
        Some(file)
    }

    pub fn write(&self, path: &Path, existing: Existing) -> Result<()> {
        let mut bytes = [HEADING, &encode(self)].concat();
        for (partition, part) in self.plan.parts.iter().filter(|(_, part)| !part.anchor.refuted.is_empty()) {
            bytes.extend(encode(&(partition, &part.anchor.refuted)));
        }
        write_file(path, &bytes, PRIVATE, existing)
    }

    pub fn approved(&self, network: &Network, partition: PartitionId) -> Result<Approved> {
        let (name, approval) = (network.partition_name(partition), self.approvals.get(&partition));
        let &(operator, signature) = approval
            .with_context(|| format!("the operator has not approved this plan with a key that {name} knows"))?;
        Ok(Approved { recovery: self.plan.recovery(partition), operator, signature })
    }
}

/// The same validators in the next epoch.
pub fn renewed(set: &ValidatorSet) -> Arc<ValidatorSet> {
    Arc::new(ValidatorSet { id: set.id.next(), ..set.clone() })
}

/// The set that a recovery hands over to: the base chain's for that epoch, or if it has none yet, the same validators.
pub fn due_after(set: &ValidatorSet, base_sets: &Sets) -> Result<Arc<ValidatorSet>, String> {
    match base_sets.has_reached(set.id.next()) {
        true => base_sets.get(set.id.next()).ok_or_else(|| format!("this validator lacks set {}", set.id.next().epoch)),
        false => Ok(renewed(set)),
    }
}

/// Compares the sides, and then weighs the evidence. It takes all of them, since a missing one's units would seem to have vanished.
pub fn compare(
    network: &Network,
    base: PartitionId,
    parts: &BTreeMap<PartitionId, Part>,
    sides: &BTreeMap<PartitionId, Census>,
    facts: AllFacts,
) -> Result<(Audit, Restoration)> {
    for (&partition, side) in sides {
        ensure!(
            side.peers().all(|peer| sides.contains_key(&peer)),
            "{} has a channel to a partition that directory.json beside the genesis lacks. Install the latest directory",
            network.partition_name(partition)
        );
    }
    let doubtful = parts.iter().filter(|(_, part)| part.loss.puts_units_in_doubt()).map(|(&partition, _)| partition);
    let mut audit = reconcile(network, sides, base, &doubtful.collect());
    let mut restoration = weigh(facts, base, &mut audit);
    // The ledger may have left a partition, or have lost its consent to a partner. No stock is taken there.
    let (home, Doubtful { units, closed, .. }) = (&sides[&base], &mut restoration.doubtful);
    for (partition, _) in [&mut audit.off_sale, units, closed].into_iter().flatten() {
        if !home.allows(network, *partition) {
            *partition = base;
        }
    }
    Ok((audit, restoration))
}

pub fn unit_count(lots: &[(PartitionId, Lot)]) -> u64 {
    lots.iter().map(|(_, lot)| lot.units.len() as u64).sum()
}

pub fn doubtful_count(Doubtful { units, closed, .. }: &Doubtful) -> u64 {
    unit_count(units) + unit_count(closed)
}

pub fn lists(network: &Network, ledger: LedgerId, audit: &Audit, restoration: &Restoration) -> Result<[Vec<u8>; 4]> {
    let (name, Doubtful { units, closed, between }) = (&network.ledger(ledger).name, &restoration.doubtful);
    let write = |lots| write_inventory(network, name, lots);
    let doubtful = write_closed_inventory(
        network,
        name,
        &[(None, units), (Some(Step::Import), closed), (Some(Step::Reopen), between)],
    );
    Ok([
        write(&audit.off_sale)?,
        write_closed_inventory(network, name, &[(None, &audit.closed)])?,
        write(&audit.closed_twice)?,
        doubtful?,
    ])
}

pub fn list_paths(plan: &Path) -> [PathBuf; 4] {
    ["csv", "closed.csv", "closed-twice.csv", "doubtful.csv"].map(|extension| plan.with_added_extension(extension))
}

pub fn names<'a>(sets: impl IntoIterator<Item = &'a Arc<ValidatorSet>>, is_one: impl Fn(&Identity) -> bool) -> String {
    let cards = sets.into_iter().flat_map(|set| &set.validators).map(|validator| &validator.card);
    let names: BTreeSet<_> = cards.filter(|card| is_one(&card.identity)).map(|card| printable(&card.name)).collect();
    if names.is_empty() { "none".into() } else { Vec::from_iter(names).join(", ") }
}

/// A sentence on what becomes of these bookings, by account and key, if there are any.
pub fn name_bookings<'a>(
    partition: &str,
    fate: &str,
    keys: impl IntoIterator<Item = &'a (String, String)>,
) -> Option<String> {
    let line = |(account, key): &(String, String)| format!("\n      {} of {}", printable(key), printable(account));
    let keys = String::from_iter(keys.into_iter().map(line));
    (!keys.is_empty()).then(|| format!("These bookings in {partition} {fate}:{keys}"))
}

impl Part {
    /// Whether no decided block can be missing.
    pub fn is_witnessed(&self) -> bool {
        self.loss == Loss::Nothing
    }

    /// Whether it decides a handover that lost blocks may have replaced. The next set must then be no witness.
    pub fn may_have_dropped_handover(&self) -> bool {
        self.anchor.next_set.is_some() && !self.is_witnessed()
    }

    /// Whether the evidence shows that its last blocks were never decided, or that witnesses are wrong. A chain that still
    /// has a quorum may only have gone on meanwhile.
    pub fn is_refuted_by(&self, Refutation { replaced_from, lacks_block, lacks_committed_block }: Refutation) -> bool {
        let hides_block = match self.loss {
            Loss::Nothing => lacks_block,
            Loss::SoloBlocks => lacks_committed_block,
            Loss::AnyBlock => false,
        };
        self.is_stuck() && (hides_block || replaced_from.is_some())
    }

    /// Whether too few can vote for the ledger to decide anything here.
    pub fn is_stuck(&self) -> bool {
        !is_quorum(&self.set, |validator| self.voters.contains(validator))
    }
}

impl Plan {
    pub fn digest(&self) -> Hash {
        Hash::of("chimera/1/recovery-plan", self)
    }

    /// Whether every chain has its quorum, but for the sides that the plan takes in.
    pub fn finds_ledger_running(&self) -> bool {
        let new = BTreeSet::from_iter(self.parts.values().flat_map(|part| &part.repair.amends.sides).map(|own| own.0));
        self.parts.iter().all(|(partition, part)| !part.is_stuck() || new.contains(partition))
    }

    pub fn recovery(&self, partition: PartitionId) -> Recovery {
        let Part { anchor, mut repair, next_set, loss, .. } = self.parts[&partition].clone();
        repair.amends.tail = repair.withdraw_all.then(|| Tail {
            sure: anchor.sure,
            kept: anchor.height,
            blocks: anchor.unsure.into_iter().take(Tail::BLOCKS_MAX).collect(),
            has_joint_blocks: loss != Loss::AnyBlock,
            kept_ms: self.parts.iter().map(|(&partition, part)| (partition, part.anchor.time_ms)).collect(),
        });
        Recovery { ledger: self.ledger, parent: anchor.block, plan: self.digest(), repair, next_set }
    }

    /// Puts the lists beside the plan's file. Those that are there already must be the same.
    pub fn write_lists(&self, plan: &Path) -> Result<()> {
        for (path, list) in list_paths(plan).iter().zip(&self.lists) {
            if !path.exists() {
                write_file(path, list, PUBLIC, Existing::Refuse)?;
            }
            let found = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            ensure!(
                found == *list,
                "{} is not the list that the plan has. Move it away, and repeat this",
                path.display()
            );
        }
        Ok(())
    }

    pub fn print(&self, network: &Network) {
        let (ledger, sets) = (&network.ledger(self.ledger).name, self.parts.values().map(|part| &part.set));
        let purpose = if self.is_preliminary { "finishes a change of the validators of" } else { "recovers" };
        println!("Plan {} {purpose} {ledger}. Compare that id with the other signers.", self.digest());
        println!("Validators that didn't answer: {}.", names(sets, |validator| self.unheard.contains(validator)));
        let mut doubts =
            vec!["A witness that lies, or whose disk is an old copy, may be hiding a decided block.".to_string()];
        for (&partition, part @ Part { set, next_set, anchor, witnesses, loss, repair, .. }) in &self.parts {
            let (name, height) = (network.partition_name(partition), anchor.height);
            let time = jiff::Timestamp::from_millisecond(anchor.time_ms as i64).unwrap_or_default();
            println!(
                "\n{name} keeps every block up to height {height}, of {time}. Those up to {} were decided.",
                anchor.decided
            );
            if let Some(last) = anchor.given_up {
                let known = if last > height { format!(", which reach height {last} at least") } else { String::new() };
                println!("  It gives up the missing blocks and all beyond them{known}.");
                doubts.extend((height > anchor.decided).then(|| format!(
                    "{name} may never have decided the blocks that it keeps after height {}. If a lost certificate names \
                     a unit that one of their bookings has, that unit is booked twice.",
                    anchor.decided
                )));
            }
            if let Some((last, _)) = anchor.refuted.first() {
                println!(
                    "  It drops the blocks up to height {last}, since the evidence shows that others were decided."
                );
            }
            if anchor.passed > 0 {
                println!("  Changes of validators that were among those, and that stand: {}.", anchor.passed);
            }
            println!("  Epoch {} ends, which takes a quorum of {}.", set.id.epoch, names([set], |_| true));
            if *next_set != renewed(set) {
                println!("  The next has the validators of the unfinished change: {}.", names([next_set], |_| true));
            }
            let witnesses = names([set], |validator| witnesses.contains(validator));
            println!("  Witnesses, whose disks are intact and who must sign: {witnesses}.");
            let name_of = |to| network.partition_name(to);
            for introduction in &repair.open {
                println!("  It opens a channel to {}, which it lacks.", name_of(introduction.peer()));
            }
            for &(side, _) in &repair.amends.sides {
                println!("  It takes in {}, which lost blocks have opened.", name_of(side));
            }
            for &(to, next) in &repair.sent {
                let to = name_of(to);
                println!("  Its channel to {to} goes on at transfer {next}, and drops what it had not delivered.");
            }
            if !repair.strike.is_empty() {
                println!(
                    "  In {} pools it takes units off sale that are elsewhere, or unknown to the base chain.",
                    repair.strike.len()
                );
            }
            let pools: usize = repair.amends.policies.iter().map(|(_, pools)| pools.len()).sum();
            let (accounts, orders) = (repair.amends.accounts.len(), repair.amends.revocations.len());
            if pools + accounts + orders > 0 {
                println!(
                    "  It is brought up to date in the rules or closures of {pools} pools, in {accounts} accounts and in {orders} revocations."
                );
            }
            for &(to, _) in &repair.amends.reorders {
                println!("  It sends {} all revocations again that it lacks.", name_of(to));
            }
            if let Some(Restored { standing, ended, changed, other_keys, overtaken, displaced }) =
                self.restored.get(&partition)
            {
                println!(
                    "  It restores what the evidence proves: {standing} bookings that stand, {ended} that had ended, changes of \
                     {changed} kept ones, and {other_keys} other keys."
                );
                if network.ledgers_of(partition).len() > 1 {
                    println!(
                        "  A bundle comes back only if each of its ledgers restores it, so give theirs the same evidence."
                    );
                }
                for (keys, fate) in [
                    (
                        overtaken,
                        "seem to have given up a unit, though no evidence shows how, or later blocks have overtaken them. So they may end whole",
                    ),
                    (displaced, DISPLACED),
                ] {
                    doubts.extend(name_bookings(&name, fate, keys));
                }
            }
            if part.is_witnessed() {
                println!("  Every quorum had a witness, so no decided block is lost.");
            } else if self.is_preliminary {
                doubts.push(format!(
                    "{name} may have dropped this handover after {time}, and decided other blocks. So the new validators \
                     must sign too, and count as lost from then on. A second plan takes every unit there off sale."
                ));
            } else if *loss == Loss::AnyBlock {
                doubts.push(format!(
                    "{name} may have decided blocks after {time}. Their operator's changes are gone, and so are the \
                     bookings and cancellations that no --evidence proves. Every unit there goes off sale."
                ));
            } else {
                doubts.push(format!(
                    "{name} may have lost own business of {ledger} from after {time}. A partner's witnesses vouch for every \
                     bundle, but a lost move may have taken any unit away to be sold. Every unit there goes off sale."
                ));
            }
        }
        if self.parts.values().any(|part| part.repair.withdraw_all && part.set.id.epoch > 0) {
            doubts.push(
                "Lost blocks may have sold units that only an earlier recovery's lists have. Load none of those until \
                 every marketplace's evidence is restored."
                    .into(),
            );
        }
        for Lot { pool, units } in &self.booked_twice {
            doubts.push(format!("{} may be booked in two partitions.", pool_and_units(pool, units)));
        }
        if self.parts.values().any(|part| part.repair.amends.retelling.is_some()) {
            doubts.push(
                "The partitions differ in more pools than a block can list, so every unit of the ledger goes off sale."
                    .into(),
            );
        }
        println!("\nFree units that go off sale: {}.", self.units_off_sale);
        println!("Units that are closed, so that they stay off sale when their bookings end: {}.", self.units_closed);
        println!(
            "Units that stay off sale, since a hold may have been paid for or an end is unproven: {}.",
            self.units_doubtful
        );
        println!("\nWhat can't be ruled out:");
        doubts.iter().for_each(|doubt| println!("  - {doubt}"));
    }
}
