//! Asks each partition for its report, and works out the status from them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chimera_types::{Identity, LedgerId, Network, PartitionId, Validator, ValidatorSet};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::retirement::{self, has_begun};
use crate::reply::Outbox;
use crate::router::{Job, Report, Roll, Router};
use crate::status::*;
use crate::troubles;

const REPORT_WAIT_MAX: Duration = Duration::from_secs(3);
const PENDING_WARNING_MS: u64 = 5_000;
/// A status calls the roll in so many opened partitions, and in as many more as it takes to hear of every ledger.
const OPENED_ROLLS: usize = 32;

type Reports = BTreeMap<PartitionId, Report>;

pub(super) async fn reports(
    router: &Router,
    partitions: &[PartitionId],
    calls_roll: impl Fn(PartitionId) -> bool,
) -> Reports {
    let ask = |&partition| {
        let (sender, report) = oneshot::channel();
        router.send(
            partition,
            &mut vec![Job::Report { sender, roll_call: calls_roll(partition) }],
            &mut Outbox::default(),
        );
        (partition, report)
    };
    let (asked, deadline) = (partitions.iter().map(ask).collect::<Vec<_>>(), Instant::now() + REPORT_WAIT_MAX);
    let mut reports = Reports::new();
    for (partition, report) in asked {
        if let Ok(Ok(report)) = timeout_at(deadline, report).await {
            reports.insert(partition, report);
        }
    }
    reports
}

/// Unless it is `thorough`, it costs the validators the same however many partitions they have opened.
pub async fn gather(router: &Router, thorough: bool) -> Status {
    let mut opened = Vec::from_iter(router.running().into_iter().filter(|id| id.is_opened() && !thorough));
    // Absences don't count where a side has yet to begin, and are likeliest where a ledger is solo.
    opened.sort_by_cached_key(|&id| (router.route(id).half_open.load(Relaxed), !router.route(id).solo.load(Relaxed)));
    let spared = spared(opened);
    gather_calling(router, |id| !spared.contains(&id)).await
}

/// All of these but the first few, and the first with each ledger.
fn spared(opened: Vec<PartitionId>) -> BTreeSet<PartitionId> {
    let mut called = BTreeSet::new();
    let is_spared = |(place, id): &(usize, PartitionId)| {
        let known = called.len();
        called.extend(id.members().iter().flat_map(|members| members.iter().copied()));
        *place >= OPENED_ROLLS && called.len() == known
    };
    opened.into_iter().enumerate().filter(is_spared).map(|(_, id)| id).collect()
}

/// It knows who is reachable only from the partitions in which it `calls_roll`.
pub async fn gather_calling(router: &Router, calls_roll: impl Fn(PartitionId) -> bool) -> Status {
    let running = router.running();
    let reports = reports(router, &running, &calls_roll).await;
    // Only now, since a report may name a ledger that has joined meanwhile.
    let network = router.shared().network();
    let mut troubles = troubles::troubles(router.shared());
    if reports.keys().any(|&id| calls_roll(id)) {
        troubles.retain(|trouble| trouble.kind != TroubleKind::CutOff);
        troubles.extend(hears_nobody(router, &reports).then(troubles::cut_off));
    }
    let is_cut_off = troubles.iter().any(|trouble| trouble.kind == TroubleKind::CutOff);
    let picture = Picture::new(router.shared(), &network, &reports, is_cut_off);
    let silent = running.iter().filter(|id| !reports.contains_key(id));
    let unreported: Vec<String> = silent.map(|&id| network.partition_name(id).into()).collect();
    let caught_up = !running.is_empty() && router.awaited_among(&running).is_empty() && unreported.is_empty();
    let connected = router.connected();
    let is_whole = unreported.is_empty() && running.iter().all(|&id| calls_roll(id));
    let mut status = Status {
        role: router.shared().role(),
        validator: own_seat(router, &network),
        version: chimera_node::VERSION.into(),
        checks_changes: true,
        peer_versions: connected.versions(),
        peers_without_udp: connected.without_udp(),
        ready: caught_up && !troubles.iter().any(|trouble| trouble.kind.disables()),
        partitions: reports.iter().map(|(&id, report)| picture.partition(id, report, router)).collect(),
        ledgers: picture.latest.values().map(|set| picture.ledger(set, is_whole)).collect(),
        unreported,
        moves: picture.moves(),
        handovers: picture.handovers(),
        unrecorded_handovers: picture.unrecorded_handovers(),
        unshared_sets: picture.unshared_sets(),
        troubles,
        warnings: Vec::new(),
    };
    keep_members_of_the_unseen(&mut status, &network);
    let busy = status.unreported.iter().map(|name| format!("{name} is too busy on this node to report"));
    status.warnings = few(busy, "partitions").into_iter().chain(warnings(&status)).collect();
    status
}

fn own_seat(router: &Router, network: &Network) -> Option<OwnSeat> {
    let node = router.shared().node().filter(|_| router.shared().role() == Role::Validator)?;
    let name = |ledger| network.ledger(ledger).name.clone();
    let ledgers = router.shared().served_ledgers(network).map(name).collect();
    Some(OwnSeat {
        identity: node.identity(),
        ledgers,
        configured: node.configured_ledgers().into_iter().map(name).collect(),
    })
}

/// A partition that the status doesn't show may need any member of its ledger.
fn keep_members_of_the_unseen(status: &mut Status, network: &Network) {
    let sets = status.ledgers.iter().map(|ledger| &ledger.set);
    let partly_seen = sets.filter(|set| !status.sees_all_of(network, set.id.ledger));
    let needed = BTreeSet::from_iter(partly_seen.flat_map(|set| &set.validators).map(|member| member.card.identity));
    for LedgerStatus { set, validators, .. } in &mut status.ledgers {
        for (member, seen) in set.validators.iter().zip(validators) {
            seen.safe_to_stop &= !needed.contains(&member.card.identity);
        }
    }
}

/// Whether this node needs other validators, and none has answered its roll calls.
fn hears_nobody(router: &Router, reports: &Reports) -> bool {
    let me = router.shared().identity();
    let is_quorum_alone = |set: &Arc<ValidatorSet>| me.is_some_and(|me| u64::from(set.weight_of(&me)) >= quorum(set));
    let mut seats = reports.values().flat_map(|report| &report.reachable);
    !seats.any(|((_, validator), absence)| Some(*validator) != me && *absence != Some(Absence::Silent))
        && !reports.values().flat_map(Report::serving).any(is_quorum_alone)
}

/// What the reports show together.
struct Picture<'a> {
    shared: &'a crate::shared::Shared,
    network: &'a Network,
    reports: &'a Reports,
    latest: BTreeMap<LedgerId, &'a Arc<ValidatorSet>>,
    /// The validators that any partition has word of, and whether they can vote in all of a ledger's partitions.
    reachable: Roll,
    /// The validators without which some set in service has no reachable quorum.
    needed: BTreeSet<Identity>,
}

impl<'a> Picture<'a> {
    fn new(
        shared: &'a crate::shared::Shared,
        network: &'a Network,
        reports: &'a Reports,
        is_cut_off: bool,
    ) -> Picture<'a> {
        let (latest, needed) = Default::default();
        let reachable = if is_cut_off { Roll::new() } else { merge_rolls(network, reports) };
        let mut picture = Picture { shared, network, reports, latest, reachable, needed };
        let serving: BTreeMap<_, _> = reports.values().flat_map(Report::serving).map(|set| (set.id, set)).collect();
        for set in serving.into_values() {
            picture.latest.insert(set.id.ledger, set);
            let (reachable, quorum) = (picture.reachable_weight(set).unwrap_or(0), quorum(set));
            let needed = |v: &&Validator| reachable.saturating_sub(picture.weight_if_reachable(set, v)) < quorum;
            let needed: Vec<_> = set.validators.iter().filter(needed).map(|v| v.card.identity).collect();
            picture.needed.extend(needed);
        }
        picture
    }

    fn reaches(&self, set: &ValidatorSet, validator: &Validator) -> Option<bool> {
        self.reachable.get(&(set.id.ledger, validator.card.identity)).map(Option::is_none)
    }

    fn weight_if_reachable(&self, set: &ValidatorSet, validator: &Validator) -> u64 {
        if self.reaches(set, validator) == Some(true) { validator.weight.into() } else { 0 }
    }

    fn reachable_weight(&self, set: &ValidatorSet) -> Option<u64> {
        let known = set.validators.iter().any(|validator| self.reaches(set, validator).is_some());
        known.then(|| set.validators.iter().map(|validator| self.weight_if_reachable(set, validator)).sum())
    }

    fn name(&self, ledger: LedgerId) -> String {
        self.network.ledger(ledger).name.clone()
    }

    fn partition(&self, id: PartitionId, report: &Report, router: &Router) -> PartitionStatus {
        let pairs = report.serving().flat_map(|own| report.serving().map(move |other| (own, other)));
        let margin = |(own, other): (&Arc<ValidatorSet>, &Arc<ValidatorSet>)| Margin {
            ledger: self.name(own.id.ledger),
            toward: self.name(other.id.ledger),
            percent: percent(own.margin_toward(other)),
            connected: own.connected_to(other),
        };
        let sides: Vec<_> = (report.status.ledgers.iter())
            .map(|side| SideStatus {
                ledger: self.name(side.set.ledger),
                height: side.decided,
                leader: Some(side.leader.name.clone()),
                epoch: side.set.epoch,
            })
            .collect();
        PartitionStatus {
            name: self.network.partition_name(id).into(),
            mode: if report.status.joint { Mode::Joint } else { Mode::Solo },
            height: report.status.committed,
            leader: sides.first().filter(|_| report.status.joint).and_then(|side| side.leader.clone()),
            ready: report.ready,
            has_dark_member: report.has_dark_member,
            margins: pairs.filter(|(own, other)| own.id != other.id).map(margin).collect(),
            sides,
            in_flight: router.route(id).writes_in_flight(),
            oldest_pending_ms: report.oldest_pending_ms,
        }
    }

    fn ledger(&self, set: &Arc<ValidatorSet>, has_all_rolls: bool) -> LedgerStatus {
        let validator = |validator: &Validator| ValidatorStatus {
            name: validator.card.name.clone(),
            region: validator.card.region.clone(),
            weight: validator.weight,
            reachable: self.reaches(set, validator) == Some(true),
            absence: self.reachable.get(&(set.id.ledger, validator.card.identity)).copied().flatten(),
            safe_to_stop: has_all_rolls && !self.needed.contains(&validator.card.identity),
        };
        let missing = set.validators.iter().filter(|v| self.reaches(set, v) == Some(false));
        let last_partitions = self.reports.values().filter_map(|report| report.last_partitions.get(&set.id.ledger));
        let base = self.reports.get(&self.network.base_chain(set.id.ledger));
        let channels = self.reports.values().flat_map(|report| &report.channels);
        LedgerStatus {
            name: self.name(set.id.ledger),
            epoch: set.id.epoch,
            min_margin_percent: percent(set.min_margin),
            require_overlap: set.require_overlap,
            weight: weight(set),
            quorum: quorum(set),
            reachable_weight: self.reachable_weight(set),
            validators: set.validators.iter().map(validator).collect(),
            missing: missing.map(|validator| validator.card.name.clone()).collect(),
            set: set.clone(),
            opened: self.opened(set.id.ledger).map(|id| self.network.partition_name(id).into()).collect(),
            hidden: base.and_then(|base| retirement::hidden_sides(base, set)),
            transfers: channels.filter(|((ledger, _), _)| *ledger == set.id.ledger).map(|(_, end)| end.sent).sum(),
            disallowed: base.iter().flat_map(|base| &base.disallowed).map(|&other| self.name(other)).collect(),
            testimony: self.testimony(set),
            last_partition: last_partitions.max().copied().unwrap_or_default(),
            rules: base.map_or(0, |base| base.rules.number()),
        }
    }

    fn opened(&self, ledger: LedgerId) -> impl Iterator<Item = PartitionId> {
        let named = self.reports.get(&self.network.base_chain(ledger)).into_iter().flat_map(|base| &base.sides);
        BTreeSet::from_iter(named.copied().chain(self.shared.sides.of(ledger))).into_iter()
    }

    fn testimony(&self, set: &ValidatorSet) -> Option<Testimony> {
        let (network, ledger) = (self.network, set.id.ledger);
        let partitions = network
            .partitions_of(ledger)
            .chain(self.opened(ledger))
            .filter_map(|id| Some((id, self.reports.get(&id)?)));
        let begun: Vec<_> =
            partitions.filter(|&one| has_begun(network, one, ledger)).map(|(_, report)| report).collect();
        let base = self.reports.get(&network.base_chain(ledger))?;
        retirement::testimony(network, set, (base, &begun), |validator| self.reaches(set, validator) == Some(true))
    }

    fn unshared_sets(&self) -> Vec<UnsharedSet> {
        let sides = self.reports.iter().flat_map(|one| one.1.sets.ledgers().iter().map(move |ledger| (one, ledger)));
        let unshared = |((&id, report), ledger): ((&PartitionId, &Report), &LedgerId)| {
            let (set, partition) = (*self.latest.get(ledger)?, self.network.partition_name(id).into());
            let epoch = retirement::last_shared_epoch(report, set, |v| self.reaches(set, v) == Some(true))?;
            Some(UnsharedSet { ledger: self.name(*ledger), partition, epoch })
        };
        sides.filter_map(unshared).collect()
    }

    fn moves(&self) -> Vec<UnfinishedMoves> {
        let mut moves = Vec::new();
        for (&from, report) in self.reports {
            for (&(ledger, to), counts) in &report.channels {
                let far_end = self.reports.get(&to).and_then(|report| report.channels.get(&(ledger, from)));
                let unfinished = far_end.map_or(counts.unacknowledged, |end| counts.sent.saturating_sub(end.received));
                if unfinished > 0 {
                    let [from, to] = [from, to].map(|partition| self.network.partition_name(partition).into());
                    moves.push(UnfinishedMoves { ledger: self.name(ledger), from, to, unfinished });
                }
            }
        }
        moves
    }

    fn handovers(&self) -> Vec<UnfinishedHandover> {
        let sides = self.reports.iter().flat_map(|(&id, report)| report.serving().map(move |set| (id, set.id)));
        let sides = sides.map(|(partition, set)| UnfinishedHandover {
            ledger: self.name(set.ledger),
            partition: self.network.partition_name(partition).into(),
            epoch: set.epoch,
            latest_epoch: self.latest[&set.ledger].id.epoch,
        });
        sides.filter(|side| side.epoch < side.latest_epoch).collect()
    }

    fn unrecorded_handovers(&self) -> Vec<UnrecordedHandover> {
        let name = |partition| self.network.partition_name(partition).into();
        let ends = self.reports.iter().flat_map(|(&to, report)| {
            // This node may be shown none of a partition's blocks, as a marketplace is until all have admitted it.
            let is_vouched = |ledger: LedgerId| {
                report.status.ledgers.iter().any(|side| side.set.ledger == ledger && (!side.ready || side.decided == 0))
                    && self.latest.get(&ledger).is_some_and(|set| retirement::has_recorded(report, set))
            };
            let open = report.channels.iter().filter(move |((ledger, _), _)| !is_vouched(*ledger));
            open.chain(&report.planned_channels).map(move |end| (to, end))
        });
        let late = ends.filter(|(_, ((ledger, _), counts))| {
            self.latest.get(ledger).is_some_and(|set| counts.peer_epoch < set.id.epoch)
        });
        late.map(|(to, (&(ledger, from), counts))| UnrecordedHandover {
            ledger: self.name(ledger),
            from: name(from),
            to: name(to),
            epoch: counts.peer_epoch,
        })
        .collect()
    }
}

/// A validator counts only if it can vote in every partition. Of several reasons, the most telling is kept.
fn merge_rolls(network: &Network, reports: &Reports) -> Roll {
    let mut merged = Roll::new();
    let seats = reports.iter().flat_map(|(&id, report)| {
        let counts =
            |set: &&Arc<ValidatorSet>| has_begun(network, (id, report), set.id.ledger) || needs_recovery(report, set);
        let counted: Vec<_> = report.serving().filter(counts).map(|set| set.id.ledger).collect();
        report.reachable.iter().filter(move |((ledger, _), _)| counted.contains(ledger))
    });
    for (&seat, &absence) in seats {
        let worst = merged.entry(seat).or_default();
        *worst = absence.max(*worst);
    }
    merged
}

/// Whether so many have lost their votes in a partition that no wait for the others could make it begin.
fn needs_recovery(report: &Report, set: &ValidatorSet) -> bool {
    let absence = |validator: &Validator| *report.reachable.get(&(set.id.ledger, validator.card.identity))?;
    set.weight_if(|validator| absence(validator) != Some(Absence::LostDisk)) < quorum(set)
}

fn weight(set: &ValidatorSet) -> u64 {
    set.weight_if(|_| true)
}

fn quorum(set: &ValidatorSet) -> u64 {
    chimera_types::trust::quorum(weight(set))
}

fn percent(hundredths: u32) -> f64 {
    f64::from(hundredths) / 100.0
}

fn warnings(status: &Status) -> Vec<String> {
    let mut warnings = troubles::in_words(status.troubles.iter());
    for LedgerStatus { name, reachable_weight, weight, quorum, missing, .. } in &status.ledgers {
        match reachable_weight {
            Some(reachable) if reachable < quorum => warnings.push(format!(
                "{name} has no quorum: weight {reachable} of {weight} is reachable, and it needs {quorum}. It is missing {}",
                missing.join(", ")
            )),
            _ if !missing.is_empty() => warnings.push(format!("{name} is missing {}", missing.join(", "))),
            _ => {}
        }
    }
    if let count @ 1.. = status.peers_without_udp {
        warnings.push(format!("UDP doesn't reach {count} of this node's peers, so loss will delay their messages"));
    }
    let validators = status.ledgers.iter().flat_map(|ledger| &ledger.validators);
    let reasons = validators.filter_map(|v| Some((&v.name, v.absence.filter(|&why| why != Absence::Silent)?)));
    warnings.extend(BTreeSet::from_iter(reasons).into_iter().map(|(name, why)| format!("{name} {}", why.words())));
    let (refused, solo) = (status.refusing_partitions(), status.solo_partitions());
    let mut warn = |words: &dyn Fn(&PartitionStatus) -> Option<String>| {
        warnings.extend(few(status.partitions.iter().filter_map(words), "partitions"))
    };
    warn(&|one| {
        (one.is_open() && !one.ready && !refused.contains(&one.name))
            .then(|| format!("this node is catching up with {}", one.name))
    });
    warn(&|one| {
        (one.is_open() && solo.contains(&one.name)).then(|| format!("{} is solo, and takes no bundles", one.name))
    });
    warn(&|one| {
        let age_ms = one.oldest_pending_ms.filter(|&age_ms| age_ms >= PENDING_WARNING_MS)?;
        Some(format!("a write in {} has been pending for {} s", one.name, age_ms / 1_000))
    });
    let margins = status.partitions.iter().flat_map(|partition| &partition.margins);
    let apart = margins.filter(|margin| !margin.connected && margin.ledger < margin.toward);
    let strict = Vec::from_iter(status.ledgers.iter().filter(|one| one.require_overlap).map(|one| &one.name));
    let is_lenient = |margin: &Margin| !strict.contains(&&margin.ledger) && !strict.contains(&&margin.toward);
    let apart = BTreeSet::from_iter(apart.map(|margin| (is_lenient(margin), &margin.ledger, &margin.toward)));
    let words = |(is_lenient, one, other)| {
        let effect = match is_lenient {
            true => "if one goes dark, their bundles in flight stay pending",
            false => "their bundles are refused",
        };
        format!("{one} and {other} overlap too little to be connected: {effect}")
    };
    warnings.extend(few(apart.into_iter().map(words), "pairs"));
    warnings
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_roll_is_called_in_few_opened_partitions_and_yet_in_one_of_every_ledger() {
        let pairs = (1..64).flat_map(|one| (one + 1..64).map(move |other| [0, one, other]));
        let opened = Vec::from_iter(pairs.filter_map(|members| PartitionId::opened(&members, 0)));
        let left_out = spared(opened.clone());
        let called = Vec::from_iter(opened.iter().filter(|id| !left_out.contains(id)).filter_map(|id| id.members()));
        assert!(called.len() < OPENED_ROLLS + 64 && opened.len() > 1_900);
        assert!((0..64).all(|ledger| called.iter().any(|members| members.contains(&ledger))));
        assert!(spared(opened[..OPENED_ROLLS].into()).is_empty());
    }
}
