//! The API's Prometheus metrics.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use chimera_node::{OPENED_LABEL, Stages};
use chimera_ops::{ErrorCode, Outcome, Status};
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use crate::reply::{Certified, Class, Label, SharedProof, Stamps};
use crate::shared::Shared;
use crate::status::{self, PartitionStatus, TroubleKind};

const WAIT_BUCKETS_S: [f64; 15] = [0.001, 0.005, 0.02, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.6, 1.0, 2.0, 5.0, 10.0];
const STAGE_BUCKETS_S: [f64; 12] = [0.0005, 0.001, 0.002, 0.003, 0.004, 0.005, 0.006, 0.008, 0.012, 0.02, 0.05, 0.2];

/// They follow each other, from the request to the answer. A booking has only one of the first two.
const BOOKING_STAGES: [&str; 6] = ["admit", "pull", "batch", "order", "decide", "answer"];
const CLASS_NAMES: [&str; 5] = ["book", "amend", "operator", "read", "unparsed"];
const RESULT_NAMES: [&str; 8] =
    ["committed", "refused", "pending", "ok", "overloaded", "partition_unavailable", "behind", "rejected"];

/// Every series is made at the start, so that counting an outcome needs no look-up.
pub struct Metrics {
    outcomes: [[Counter; RESULT_NAMES.len()]; CLASS_NAMES.len()],
    waits: [Histogram; CLASS_NAMES.len()],
    to_batch: Histogram,
    to_answer: Histogram,
    stages: Stages,
    started: Instant,
    uptime: Gauge,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Metrics {
        let outcomes = Family::<[(&str, &str); 2], Counter>::default();
        let waits = Family::<[(&str, &str); 1], Histogram>::new_with_constructor(|| Histogram::new(WAIT_BUCKETS_S));
        let counter = |class, result| outcomes.get_or_create_owned(&[("class", class), ("result", result)]);
        let metrics = Metrics {
            outcomes: CLASS_NAMES.map(|class| RESULT_NAMES.map(|result| counter(class, result))),
            waits: CLASS_NAMES.map(|class| waits.get_or_create_owned(&[("class", class)])),
            to_batch: Histogram::new(STAGE_BUCKETS_S),
            to_answer: Histogram::new(STAGE_BUCKETS_S),
            stages: Stages::new(&BOOKING_STAGES),
            started: Instant::now(),
            uptime: Gauge::default(),
        };
        let (to_batch, to_answer) = (metrics.to_batch.clone(), metrics.to_answer.clone());
        registry.register("chimera_api_to_batch_seconds", "Time from a write's request to its batch", to_batch);
        registry.register("chimera_api_to_answer_seconds", "Time from a write's decision to its answer", to_answer);
        metrics.stages.register(registry, "chimera_booking_stage_seconds", "Time that a booking spends in a stage");
        registry.register("chimera_api_outcomes", "Answers given", outcomes);
        registry.register("chimera_api_wait_seconds", "Time from a request to its answer, errors apart", waits);
        let dropped = crate::log::DROPPED_LINES.clone();
        registry.register("chimera_log_lines_dropped", "Lines that standard error would not take", dropped);
        registry.register("chimera_uptime_seconds", "Time since the counters began at 0", metrics.uptime.clone());
        metrics
    }

    /// No scrape sees a counter rise that did so at the start. An alert can tell by the uptime that it has.
    pub fn note_uptime(&self) {
        self.uptime.set(self.started.elapsed().as_secs() as i64);
    }

    /// Notes a booking's stages, and the time that any write spent in this process without waiting for other partitions.
    pub fn time_stages(&self, Label { class, received, .. }: Label, certified: &Certified, answered: Instant) {
        let (Stamps { queued, sealed }, SharedProof { ordered, known, .. }) = (certified.stamps, &*certified.proof);
        let Some((queued, sealed)) = queued.zip(sealed).filter(|_| certified.arrivals.is_empty()) else { return };
        self.to_batch.observe((sealed - received).as_secs_f64());
        self.to_answer.observe((answered - *known).as_secs_f64());
        if class == Class::Book {
            // A repeat that stands in for an earlier write comes after some of that one's steps.
            let steps = [received, queued, sealed, *ordered, *known, answered].map(|step| step.max(received));
            for (stage, pair) in [usize::from(certified.has_pulled), 2, 3, 4, 5].into_iter().zip(steps.windows(2)) {
                self.stages.record(stage, pair[1] - pair[0]);
            }
        }
    }

    pub fn count(&self, class: Class, outcome: &Outcome, wait: Duration) {
        let result = match (outcome.status, outcome.error.as_ref().map(|error| error.code)) {
            (Status::Committed, _) => 0,
            (Status::Refused, _) => 1,
            (Status::Pending, _) => 2,
            (Status::Ok, _) => 3,
            (Status::Error, Some(ErrorCode::Overloaded)) => 4,
            (Status::Error, Some(ErrorCode::PartitionUnavailable)) => 5,
            (Status::Error, Some(ErrorCode::Behind)) => 6,
            (Status::Error, _) => 7,
        };
        self.outcomes[class as usize][result].inc();
        if outcome.status != Status::Error {
            self.waits[class as usize].observe(wait.as_secs_f64());
        }
    }
}

/// The text of `/metrics`: the registry's series, and gauges from the status.
pub fn exposition(registry: &Registry, status: &status::Status, shared: &Shared) -> Result<String, std::fmt::Error> {
    type Labels = Vec<(&'static str, String)>;
    let mut gauges = Registry::with_prefix("chimera_status");
    let mut family = |name: &str, help: &str| {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        gauges.register(name, help, family.clone());
        move |labels: &[(&'static str, &str)], value: f64| {
            family.get_or_create(&labels.iter().map(|&(name, text)| (name, text.into())).collect()).set(value);
        }
    };
    let ready = family("ready", "1 if this node has caught up with the partition");
    let solo = family("solo", "1 while the partition takes no bundles, since its ledgers work apart or one is dark");
    let in_flight = family("in_flight", "Writes that await their outcome");
    let oldest = family("oldest_pending_seconds", "The age of the oldest write that awaits its outcome");
    let margin = family("margin_percent", "A ledger's margin toward another");
    let connected = family("connected", "1 if two ledgers overlap as much as both require");
    let network = shared.network();
    let label = |name| if network.partition_named(name).is_some() { name } else { OPENED_LABEL };
    let mut groups = BTreeMap::<_, Vec<&PartitionStatus>>::new();
    // One that has been asked for and hasn't opened waits for nobody's help.
    for partition in status.partitions.iter().filter(|one| one.height > 0 || label(&one.name) != OPENED_LABEL) {
        groups.entry(label(&partition.name)).or_default().push(partition);
    }
    let solo_partitions = status.solo_partitions();
    let is_solo = |one: &&&PartitionStatus| solo_partitions.contains(&one.name);
    // An opened partition goes solo only for a ledger's own business, and a supplier's processes watch no partner's base chain.
    let refusing = status.refusing_partitions();
    let awaits_partner = |one: &PartitionStatus| one.has_dark_member && !refusing.contains(&one.name);
    for (&name, group) in &groups {
        let (is_opened, name) = (name == OPENED_LABEL, ("partition", name));
        ready(&[name], group.iter().all(|one| one.ready).into());
        solo(&[name], group.iter().any(|one| is_solo(&one) || awaits_partner(one)).into());
        in_flight(&[name], group.iter().map(|one| one.in_flight as f64).sum());
        oldest(&[name], group.iter().filter_map(|one| one.oldest_pending_ms).max().unwrap_or(0) as f64 / 1e3);
        // Most pairs of a large network share no validators.
        for pair in group.iter().flat_map(|one| &one.margins).filter(|pair| !is_opened || pair.percent > 0.0) {
            let labels = [name, ("ledger", &pair.ledger), ("toward", &pair.toward)];
            margin(&labels, pair.percent);
            connected(&labels, pair.connected.into());
        }
    }
    status.unreported.iter().for_each(|name| ready(&[("partition", label(name))], 0.0));
    let (count, all) =
        (family("partitions", "The partitions that run here, and those in a state"), groups.values().flatten());
    count(&[("state", "running")], (all.clone().count() + status.unreported.len()) as f64);
    count(&[("state", "solo")], all.clone().filter(is_solo).count() as f64);
    count(&[("state", "behind")], (all.filter(|one| !one.ready).count() + status.unreported.len()) as f64);
    let spare = family("spare_weight", "A ledger's reachable weight, less its quorum");
    let missing = family("missing_validators", "A ledger's validators that are not reachable");
    let trouble = family("trouble", "1 while this node has the trouble");
    let has = |kind| status.troubles.iter().any(|trouble| trouble.kind == kind);
    for kind in TroubleKind::ALL {
        let name = serde_json::to_value(kind).map_err(|_| std::fmt::Error)?;
        trouble(&[("kind", name.as_str().unwrap_or_default())], has(kind).into());
    }
    // Without a roll call, as on a validator, the leaders' counts serve.
    for (ledger, counted) in shared.health.attendance().into_iter().filter(|_| !has(TroubleKind::CutOff)) {
        let labels = [("ledger", network.ledger(ledger).name.as_str())];
        spare(&labels, counted.spare_weight as f64);
        missing(&labels, counted.missing.into());
    }
    for ledger in &status.ledgers {
        if let Some(reachable) = ledger.reachable_weight {
            spare(&[("ledger", &ledger.name)], reachable as f64 - ledger.quorum as f64);
            missing(&[("ledger", &ledger.name)], ledger.missing.len() as f64);
        }
    }
    if status.unreported.is_empty() {
        let moves = status.moves.iter().map(|m| m.unfinished as f64).sum();
        family("unfinished_moves", "Transfers that have not arrived")(&[], moves);
        family("unfinished_handovers", "Sides still on an older validator set")(&[], status.handovers.len() as f64);
    }

    let mut text = String::new();
    encode_registry(&mut text, registry)?;
    encode(&mut text, &gauges)?;
    Ok(text)
}
