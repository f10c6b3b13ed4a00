//! `chimera recover plan`: finds the witnesses and the last block to keep in each partition, and compares the sides.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use chimera_consensus::witnesses::{Loss, Stride, Testimony, is_in_every_quorum, is_quorum};
use chimera_gateway::ValidatorConfig;
use chimera_inventory::{Audit, Census, Refutation, Repair, Restoration};
use chimera_node::{Existing, Replica, Shown, read_network_of};
use chimera_types::{
    BLOCK_BYTES_MAX, Handover, Hash, Identity, LedgerId, Network, PartitionId, SetId, Sets, ValidatorSet, encode,
};

use super::evidence::{Edges, Source};
use super::plan::{
    AllFacts, DISPLACED, Part, Plan, PlanFile, compare, doubtful_count, due_after, list_paths, lists, name_bookings,
    names, renewed, unit_count,
};
use super::runner::{Canvasser, Runner, side_by_side};
use super::sides;

/// Room in a block for the operator's signature.
const APPROVAL_BYTES: usize = 256;

struct Finding {
    /// With no repair yet, and with the same validators next unless its anchor is a handover.
    part: Part,
    unheard: BTreeSet<Identity>,
    /// The names of the partition's validators, of every ledger.
    known: BTreeSet<String>,
    /// The members whose opening nobody has shown.
    unbegun: Vec<LedgerId>,
    census: Census,
    /// It passes a handover, and a partner has shown it later blocks. A running replica takes no retired set's word on
    /// those, but a replay believes its log. So this validator may keep more once it starts again, as it does to sign.
    trails_partner: bool,
}

type Findings = BTreeMap<PartitionId, Finding>;
/// What the evidence has shown of each partition, once it has refuted a finding.
type Refutations = BTreeMap<PartitionId, Refutation>;

/// What a finding must heed of that.
#[derive(Clone, Copy)]
struct Correction {
    refutation: Refutation,
    /// Witnesses that have hidden a block in one partition may hide one in any.
    trusts_witnesses: bool,
}

/// There is no finding where this validator isn't in the present set, since it isn't sent the blocks.
fn examine(
    replica: &mut Replica,
    canvasser: &Canvasser,
    (ledger, me): (LedgerId, Identity),
    (without, strangers): (&[String], &BTreeSet<Identity>),
    (has_waited, may_give_up): (bool, bool),
    Correction { refutation, trusts_witnesses }: Correction,
) -> Result<Option<Finding>, String> {
    let set = replica.sets().latest(ledger).clone();
    if set.weight_of(&me) == 0 {
        return Ok(None);
    }
    // A validator's standing in a ledger that it doesn't serve says nothing of its disk.
    let is_lost = |validator: &Identity, of| match canvasser.heard(validator) {
        _ if *validator == me => Some(replica.is_lost(of)),
        Some(presence) => Some(presence.seat(of)?.lost),
        None => (of != ledger && strangers.contains(validator)).then_some(true),
    };
    let members = |set: &ValidatorSet, standing: Option<bool>, excused: &[String]| -> BTreeSet<_> {
        let cards = set.validators.iter().map(|validator| &validator.card).filter(|card| !excused.contains(&card.name));
        cards.map(|card| card.identity).filter(|member| is_lost(member, set.id.ledger) == standing).collect()
    };
    let (witnesses, unheard) = (members(&set, Some(false), without), members(&set, None, &[]));
    let is_witnessed = trusts_witnesses && is_in_every_quorum(&set, |validator| witnesses.contains(validator));
    let (gives_up, leap) = (has_waited && may_give_up, replica.anchor_past_handovers(ledger).filter(|_| has_waited));
    let whole = replica.anchor_of_plan(ledger, is_witnessed).or_else(|problem| leap.clone().ok_or(problem));
    let anchor = whole.or_else(|problem| match replica.anchor_despite_missing(ledger) {
        Ok(rest) if gives_up => Ok(rest),
        Ok(rest) => {
            Err(format!("{problem}. If an archive has them, give it as --evidence. As a last resort, --give-up-missing keeps the blocks up to height {}", rest.height))
        }
        Err(other) if gives_up && other != problem => Err(format!("{problem}. They can't be given up: {other}")),
        Err(_) => Err(problem),
    })?;
    let anchor = match refutation.replaced_from {
        Some(from) => replica.anchor_before(ledger, anchor, from)?,
        None => anchor,
    };
    let has_left =
        |member| if member == me { replica.has_left_epoch(ledger) } else { canvasser.has_left(member, ledger) };
    // Newcomers can't vote without the blocks before their handover, however intact their disks are.
    let voters = witnesses.iter().copied().filter(|&member| !has_left(member) && anchor.passed == 0).collect();
    // Nobody vouches for blocks that are given up.
    let witnesses = if anchor.overrides_locks() || !trusts_witnesses { BTreeSet::new() } else { witnesses };
    // One that hasn't begun here has been asked on its base chain.
    let partners = replica.sets().ledgers().iter().filter(|&&other| other != ledger && replica.sets().has_begun(other));
    let partners = Vec::from_iter(partners.map(|&partner| replica.sets().latest(partner)));
    let name_of = |set: &ValidatorSet| replica.sets().network().ledger(set.id.ledger).name.clone();
    // A partner's word may be false, so it can't bar a recovery for good.
    let barred = partners.iter().filter(|set| replica.bars_merge(ledger, &anchor, set.id.ledger));
    if let Some(partner) = barred.map(|set| name_of(set)).find(|partner| !without.contains(partner)) {
        return Err(format!(
            "these disks have bundles that a recovery of {partner} has dropped, so the two chains could never merge. Keep a \
             copy as a record, and put every validator back on a disk without them. Or keep the bundles, and give up all \
             new ones with that partner here, by --without {partner}"
        ));
    }
    let testimonies = Vec::from_iter(partners.iter().map(|&set| Testimony {
        set,
        intact: members(set, Some(false), without),
        beyond: replica.beyond_anchor(ledger, &anchor, set.id.ledger),
    }));
    // A partner that has lost the way to a handover too restores its bundles from evidence, as this ledger does.
    let is_leap = leap.is_some_and(|leap| leap.block == anchor.block);
    let heeded = || testimonies.iter().filter(|own| anchor.given_up.is_some() && !(is_leap && own.has_lost_blocks()));
    // A missing block's decision hides the polkas below it, and those of bundles may be known only to a partner.
    let has_bundles = |testimony: &&Testimony| testimony.beyond.iter().flatten().any(|&stride| stride == Stride::Joint);
    if let Some(Testimony { set, .. }) = heeded().find(has_bundles) {
        return Err(format!(
            "the missing blocks can't be given up, since {} has bundles that may lie below them. Stop all validators of \
             this partition, restore the backup again, and start them",
            name_of(set)
        ));
    }
    let unknown = heeded().filter(|testimony| testimony.beyond.is_none());
    if let Some(partner) = unknown.map(|testimony| name_of(testimony.set)).find(|partner| !without.contains(partner)) {
        return Err(format!(
            "the missing blocks can't be given up, since {partner} may have decided bundles in them or beyond them. To \
             lose this ledger's half of those, and perhaps all new ones with that partner here, add --without {partner}"
        ));
    }
    let loss = Loss::of(&set, &witnesses, if refutation.lacks_committed_block { &[] } else { &testimonies });
    for &set in partners.iter().filter(|set| loss == Loss::AnyBlock && !without.contains(&name_of(set))) {
        let (partner, silent) = (name_of(set), members(set, None, without));
        if !is_quorum(set, |validator| is_lost(validator, set.id.ledger).is_some()) {
            return Err(format!(
                "no quorum of {partner} answers, and it may have decided bundles that nobody here has. If it is gone for \
                 good, give those up by --without {partner}"
            ));
        } else if !silent.is_empty() {
            return Err(format!(
                "these validators of {partner} don't answer, and may have bundles that nobody here has: {}. Start them, or \
                 give up their disks for good with --without",
                names([set], |validator| silent.contains(validator))
            ));
        }
    }
    let reach = |of| replica.anchor_despite_missing(of).map_or(replica.decided(of).0, |theirs| theirs.height);
    let trails_partner = anchor.passed > 0 && partners.iter().any(|set| reach(set.id.ledger) > anchor.height);
    let validators = partners.iter().copied().chain([&set]).flat_map(|set| &set.validators);
    let (known, sets) = (validators.map(|member| member.card.name.clone()).collect(), replica.sets().clone());
    let unbegun = sets.ledgers().iter().copied().filter(|&member| !sets.has_begun(member)).collect();
    let census = replica.app_mut().census(ledger, anchor.block, &sets);
    let (census, operators) =
        census.zip(replica.app().operators(ledger, anchor.block)).ok_or("the last block's state is gone")?;
    let next_set = anchor.next_set.clone().unwrap_or_else(|| renewed(&set));
    let first = sets.first(ledger).id;
    let part = Part { first, set, next_set, anchor, witnesses, voters, loss, operators, repair: Repair::default() };
    Ok(Some(Finding { part, unheard, known, unbegun, census, trails_partner }))
}

/// The partitions in which a change of validators must be finished by a plan of its own, before any can be repaired.
///
/// Nothing can be built on an undecided handover. A partition that has only missed the base chain's can take it together
/// with its repairs, and must if it may have lost blocks, or the new validators could sell their units again.
fn unfinished_changes(findings: &Findings, base: PartitionId, base_set: SetId, sees_all: bool) -> Vec<PartitionId> {
    let stuck =
        || findings.iter().filter(|(_, finding)| finding.part.is_stuck()).map(|(&at, finding)| (at, &finding.part));
    let undecided: Vec<_> = stuck().filter(|(_, part)| part.anchor.next_set.is_some()).map(|(at, _)| at).collect();
    let behind = || stuck().filter(|(_, part)| part.set.id < base_set);
    if !undecided.is_empty() {
        undecided
    } else if behind().all(|(_, part)| part.is_witnessed()) && !(sees_all && findings[&base].part.is_stuck()) {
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
            "what is left of {name} is older than its change to validator set {}, and the other partitions have only the \
             last handovers. Give the data directory of an archive or of any gateway as --evidence, since those have all",
            set.epoch
        );
    }
    Ok(())
}

/// Compares the sides, and gives each part its repair.
fn audit(
    network: &Network,
    findings: Findings,
    base: PartitionId,
    facts: AllFacts,
) -> Result<(BTreeMap<PartitionId, Part>, Audit, Restoration)> {
    let (mut parts, mut sides) = (BTreeMap::new(), BTreeMap::new());
    for (partition, Finding { part, census, .. }) in findings {
        let name = network.partition_name(partition);
        ensure!(part.anchor.next_set.is_none(), "{name} is deciding a change of validators; repeat this in a moment");
        parts.insert(partition, part);
        sides.insert(partition, census);
    }
    let (mut audit, restoration) = compare(network, base, &parts, &sides, facts)?;
    for (&partition, part) in &mut parts {
        part.repair = audit.repairs.remove(&partition).unwrap_or_default();
        ensure!(
            encode(&(&part.repair, &part.next_set)).len() + APPROVAL_BYTES <= BLOCK_BYTES_MAX,
            "{} differs from the other partitions in more pools than one block can list",
            network.partition_name(partition)
        );
    }
    Ok((parts, audit, restoration))
}

/// Returns the validator's findings, the partitions that it has none for, and the base chain's sets.
fn survey(
    runner: &Runner,
    shown: &mut Shown,
    without: &[String],
    may_give_up: bool,
    handovers: &[Arc<Handover>],
    corrections @ (refutations, trusts_witnesses): (&Refutations, bool),
) -> Result<(Findings, Vec<PartitionId>, Sets)> {
    let (ledger, me, base) = (shown.ledger, runner.identity, runner.network.base_chain(shown.ledger));
    let find = |shown: &Shown, &partition: &PartitionId| {
        // Blocks that are on their way are waited for, as in any plan.
        let has_all = move |replica: &mut Replica, _: &Canvasser| {
            let may_do_without = may_give_up || replica.anchor_past_handovers(ledger).is_some();
            if may_do_without { replica.anchor(ledger).map(drop) } else { Ok(()) }
        };
        let (without, gives_up) = (without.to_vec(), (runner.patiently(partition, has_all).is_err(), may_give_up));
        let strangers = shown.strangers_to(partition);
        let refutation = refutations.get(&partition).copied().unwrap_or_default();
        let correction = Correction { refutation, trusts_witnesses };
        let task = move |replica: &mut Replica, heard: &Canvasser| {
            examine(replica, heard, (ledger, me), (&without, &strangers), gives_up, correction)
        };
        let mut finding = runner.patiently(partition, task)?;
        if let Some(Finding { part, .. }) = finding.as_mut().filter(|finding| finding.part.operators.is_empty()) {
            part.operators = runner.operators_on_base_chain(ledger)?;
        }
        Ok(finding)
    };
    let find_all = |shown: &Shown, partitions: &[PartitionId]| {
        runner.take_handovers(partitions, handovers)?;
        runner.canvass(partitions)?;
        let found = partitions.iter().zip(side_by_side(partitions, |partition| find(shown, partition))?);
        anyhow::Ok(Findings::from_iter(found.filter_map(|(&partition, finding)| Some((partition, finding?)))))
    };
    let mut partitions = runner.partitions_of(ledger)?;
    let mut findings = find_all(shown, &partitions)?;
    let opened = match findings.get(&base) {
        Some(Finding { part, census, .. }) => {
            let mut missed = BTreeMap::new();
            if runner.on(base, |replica, _| replica.app().has_been_cut())? {
                sides::open_lost_ones(shown, part, census);
                missed = sides::missed(shown, part, census);
            }
            missed.into_iter().chain(sides::due(shown, &part.anchor, census)).collect()
        }
        None => runner.decided_sides(ledger)?,
    };
    runner.run_sides(&opened, shown)?;
    for (side, mut finding) in find_all(shown, &Vec::from_iter(opened.keys().copied()))? {
        // One that has lost the base chain may be unable to fetch the blocks that would start its sides.
        if let Some(Finding { part, unheard, .. }) = findings.get(&base) {
            let is_lost =
                |one| part.set.weight_of(&one) > 0 && !(unheard.contains(&one) || part.witnesses.contains(&one));
            finding.unheard.retain(|&one| !is_lost(one));
        }
        findings.insert(side, finding);
    }
    partitions.extend(opened.keys());
    // A partition has the last handovers of the others, also those whose blocks are lost.
    let proven = Vec::from_iter(findings.values().flat_map(|finding| finding.census.peer_handovers()));
    if runner.take_handovers(&partitions, &proven)? {
        return survey(runner, shown, without, may_give_up, handovers, corrections);
    }
    partitions.retain(|partition| !findings.contains_key(partition));
    Ok((findings, partitions, runner.on(base, |replica, _| replica.sets().clone())?))
}

/// Whether the evidence proves a booking or a change that an earlier recovery has lost. One in a side that the base chain's witnesses
/// don't know can be of no later loss.
fn is_late(findings: &Findings, base: PartitionId, facts: &AllFacts) -> bool {
    let home = findings.get(&base).filter(|home| home.part.is_witnessed());
    let is_unknown = |at: PartitionId| home.is_some_and(|home| home.census.sides().all(|(side, _)| side != at));
    let was_missed = |at| home.is_some_and(|home| findings[&at].part.first < home.part.set.id);
    facts.iter().any(|(&at, own)| {
        own.has_late_booking() || (at.is_opened() && is_unknown(at) && (own.has_lost_booking() || was_missed(at)))
    })
}

/// The ledgers that may have bundles with this one which no canvass would find.
fn partners_to_hear(network: &Network, findings: &Findings, base: PartitionId) -> BTreeSet<LedgerId> {
    let lossy = findings.iter().filter(|(_, finding)| finding.part.loss == Loss::AnyBlock);
    let of = |(&at, finding): (&PartitionId, &Finding)| match at == base {
        // Lost blocks may have allowed any charter.
        true => {
            finding.census.partners.iter().copied().chain(network.charters().map(|(one, _)| one.number())).collect()
        }
        false => finding.unbegun.clone(),
    };
    lossy.flat_map(of).collect()
}

pub fn plan(
    config: &Path,
    name: &str,
    evidence: &[PathBuf],
    without: &[String],
    may_give_up: bool,
    out: &Path,
) -> Result<()> {
    let paths @ [list, closed, closed_twice, doubtful] = &list_paths(out);
    ensure!(
        !(out.exists() || paths.iter().any(|path| path.exists())),
        "{} or a list of its units exists already",
        out.display()
    );
    let sources = evidence.iter().map(|path| Source::find(path)).collect::<Result<Vec<_>>>()?;
    let network = read_network_of(&ValidatorConfig::read(config)?.node)?;
    let ledger = network.ledger_named(name).with_context(|| format!("the network has no ledger {name:?}"))?;
    let (mut shown, silent) = sides::collect(config, ledger, &sources)?;
    sources.iter().try_for_each(|source| source.give_blocks_to(config, &shown))?;
    let own = shown.lineages.of(&network, ledger).tail(usize::MAX).into_iter().map(|step| step.handover);
    let handovers = Vec::from_iter(own.chain(sources.iter().flat_map(Source::handovers)));
    let (mut runner, mut has_replayed) = (Runner::start(config)?, false);
    let (base, mut refutations, mut trusts_witnesses) = (network.base_chain(ledger), Refutations::new(), true);
    // But for one, each further round keeps fewer blocks or trusts fewer witnesses.
    let ((mut findings, unseen, base_sets), (evidence, facts, worth)) = loop {
        let found = survey(&runner, &mut shown, without, may_give_up, &handovers, (&refutations, trusts_witnesses))?;
        if !has_replayed && found.0.values().any(|finding| finding.trails_partner) {
            runner.stop()?;
            (runner, has_replayed) = (Runner::start(config)?, true);
            continue;
        }
        let parts = || found.0.iter().map(|(partition, finding)| (partition, &finding.part));
        let gathered = Edges::of(ledger, parts()).gather(&runner, &sources)?;
        let shown = parts().map(|(&partition, part)| (partition, part, gathered.1[&partition].refutation));
        let refuted = Vec::from_iter(shown.filter(|(_, part, refutation)| part.is_refuted_by(*refutation)));
        // Its units may be on sale anywhere, so all go off sale as if no disk were intact.
        if trusts_witnesses && parts().any(|(_, part)| part.is_witnessed()) && is_late(&found.0, base, &gathered.1) {
            println!(
                "The evidence proves changes or bookings that an earlier recovery has lost, so the plan counts on no witness.\n"
            );
            trusts_witnesses = false;
        } else if refuted.is_empty() {
            break (found, gathered);
        }
        for (partition, part, refutation) in refuted {
            refutations.entry(partition).or_default().add(refutation);
            if part.is_witnessed() {
                trusts_witnesses = false;
                println!(
                    "The evidence proves a block of {} that the witnesses lack. One of them lies or runs on an old copy \
                     of its disk, so the plan counts on none.\n",
                    network.partition_name(partition)
                );
            }
        }
    };
    let is_validator = |name: &String| findings.values().any(|finding| finding.known.contains(name));
    if let Some(other) = without.iter().find(|other| !is_validator(other) && network.ledger_named(other).is_none()) {
        bail!("neither {name} nor its partners have a validator {other:?}");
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
    // Nobody runs a lost side before signing.
    let decided = runner.decided_sides(ledger)?;
    let running = findings.iter().filter(|(at, _)| !at.is_opened() || decided.contains_key(at));
    let unheard: BTreeSet<_> = running.flat_map(|(_, finding)| &finding.unheard).copied().collect();
    let answers = |finding: &Finding| is_quorum(&finding.part.set, |validator| !unheard.contains(validator));
    ensure!(findings.values().all(answers), "no quorum of {name} answers; start its validators first");
    if !(findings.values().any(|finding| finding.part.is_stuck()) || is_late(&findings, base, &facts)) {
        let named =
            facts.iter().map(|(&at, own)| name_bookings(&network.partition_name(at), DISPLACED, own.displaced()));
        named.flatten().for_each(|sentence| println!("{sentence}"));
        bail!("a quorum of {name} has intact disks, so it needs no recovery");
    }
    if !is_preliminary {
        sides::ensure_partners_have_told(&shown, (partners_to_hear(&network, &findings, base), &silent), without)?;
    }
    for Finding { part, .. } in findings.values_mut().filter(|finding| finding.part.anchor.next_set.is_none()) {
        part.next_set = due_after(&part.set, &base_sets).map_err(anyhow::Error::msg)?;
    }
    let (evidence, worth) = if is_preliminary { Default::default() } else { (evidence, worth) };
    worth.iter().for_each(|paragraph| println!("{paragraph}\n"));
    runner.stop()?;
    let (parts, audit, restoration) = match is_preliminary {
        true => (
            findings.into_iter().map(|(partition, finding)| (partition, finding.part)).collect(),
            Audit::default(),
            Restoration::default(),
        ),
        false => audit(&network, findings, base, facts)?,
    };

    let plan = Plan {
        network: network.id(),
        nonce: Hash(chimera_node::random()?),
        ledger,
        is_preliminary,
        parts,
        unheard,
        units_off_sale: unit_count(&audit.off_sale),
        units_closed: unit_count(&audit.closed),
        lists: lists(&network, ledger, &audit, &restoration)?,
        units_doubtful: doubtful_count(&restoration.doubtful),
        restored: restoration.restored,
        booked_twice: audit.booked_twice,
    };
    plan.write_lists(out)?;
    plan.print(&network);
    if plan.finds_ledger_running() {
        println!(
            "\nThe ledger still has a quorum. Signing this plan only brings it to rest, and a second one recovers it."
        );
    } else if plan.parts.values().any(|part| !part.is_stuck()) {
        println!(
            "\nA partition still has a quorum, and must add no block. Keep this validator stopped until it has signed."
        );
    }
    let (openings, pages) = (shown.proofs_of(plan.parts.keys().copied()), restoration.pages);
    PlanFile { plan, approvals: BTreeMap::new(), evidence, pages, openings }.write(out, Existing::Refuse)?;
    println!(
        "\nWrote {}. {} lists the units that it would withdraw, {} those that it would close, {} any of \
         those that are closed already, and {} those that stay off sale. Nothing is changed yet.",
        out.display(),
        list.display(),
        closed.display(),
        closed_twice.display(),
        doubtful.display()
    );
    Ok(())
}
