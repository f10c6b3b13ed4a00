//! The report: figures computed from [`Measurements`], as JSON and as a table.

mod gaps;
mod network;
mod periods;
mod slowest;
mod tally;
mod waits;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;

pub use gaps::Timeline;
pub use network::{Coverage, Traffic};
pub use periods::*;
pub use slowest::Slowest;
pub use tally::*;
pub use waits::Waits;

const REPORT_FORMAT: u32 = 1;
/// Answers that come later than this after the load ends stretch the time that rates are taken over.
const SUSTAINED_WAIT_MAX_S: f64 = 1.0;
/// A generator that waits for a core for more than this share of a run says so.
const STARVED_SHARE_MAX: f64 = 0.2;

#[derive(Debug, Serialize)]
pub struct Quantiles {
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
}

impl Quantiles {
    fn of(waits: &Waits, missed: u64) -> Quantiles {
        let [p50_ms, p99_ms, p999_ms] = [500, 990, 999].map(|per_mille| waits.quantile_ms(per_mille, missed));
        Quantiles { p50_ms, p99_ms, p999_ms }
    }
}

/// Some of the committed bookings.
#[derive(Debug, Serialize)]
pub struct Part {
    pub count: u64,
    #[serde(flatten)]
    pub waits: Quantiles,
}

impl Part {
    fn of(waits: &Waits) -> Option<Part> {
        (waits.count() > 0).then(|| Part { count: waits.count(), waits: Quantiles::of(waits, 0) })
    }
}

#[derive(Debug, Serialize)]
pub struct Figures {
    pub offered_per_s: f64,
    pub committed_per_s: f64,
    pub refused_per_s: f64,
    pub ok_per_s: f64,
    #[serde(flatten)]
    pub waits: Quantiles,
    pub mean_answered_ms: f64,
    pub missed: u64,
    pub longest_gap_ms: u32,
    pub validator_cpu_s: Option<f64>,
    pub offered: u64,
    pub attempts: u64,
    pub commit_waits: Quantiles,
    pub refusal_waits: Quantiles,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pulled: Option<Part>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub in_place: Option<Part>,
    pub refused_by_reason: BTreeMap<String, u64>,
    pub missed_by_cause: BTreeMap<String, u64>,
}

impl Figures {
    /// Validators' time is that of `region`, or of all: it cannot be told apart by tag.
    fn of(tally: &Tally, run: &Measurements, region: Option<&str>) -> Figures {
        let mut answered = tally.committed.clone();
        answered.add(&tally.refused);
        answered.add(&tally.ok);
        let missed = tally.missed.values().sum();
        let offered = answered.count() + missed;
        let answering_s = run.seconds.max(run.last_answer_s - SUSTAINED_WAIT_MAX_S);
        let cpu = run.validator_cpu_s.iter().filter(|(name, _)| region.is_none_or(|region| region == *name));
        Figures {
            offered_per_s: rounded(offered as f64 / run.seconds),
            committed_per_s: rounded(tally.committed.count() as f64 / answering_s),
            refused_per_s: rounded(tally.refused.count() as f64 / answering_s),
            ok_per_s: rounded(tally.ok.count() as f64 / answering_s),
            waits: Quantiles::of(&answered, missed),
            mean_answered_ms: rounded(answered.mean_ms()),
            missed,
            longest_gap_ms: tally.longest_gap_ms,
            validator_cpu_s: cpu.map(|(_, &seconds)| seconds).reduce(|a, b| a + b).map(rounded),
            offered,
            attempts: tally.attempts,
            commit_waits: Quantiles::of(&tally.committed, 0),
            refusal_waits: Quantiles::of(&tally.refused, 0),
            pulled: Part::of(&tally.pulled),
            in_place: Part::of(&tally.in_place),
            refused_by_reason: tally.reasons.clone(),
            missed_by_cause: tally.missed.clone(),
        }
    }
}

fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

#[derive(Debug, Serialize)]
pub struct RegionalFigures {
    #[serde(flatten)]
    pub all: Figures,
    pub by_region: BTreeMap<String, Figures>,
}

impl RegionalFigures {
    fn of(tallies: &Regional, run: &Measurements) -> RegionalFigures {
        let regions = tallies.by_region.iter().map(|(name, tally)| (name.clone(), Figures::of(tally, run, Some(name))));
        RegionalFigures { all: Figures::of(&tallies.all, run, None), by_region: regions.collect() }
    }
}

#[derive(Debug, Serialize)]
pub struct PeriodFigures {
    #[serde(flatten)]
    pub waits: Quantiles,
    pub missed: u64,
    pub offered: u64,
}

impl PeriodFigures {
    fn of(Period { answered, missed }: &Period) -> PeriodFigures {
        PeriodFigures { waits: Quantiles::of(answered, *missed), missed: *missed, offered: answered.count() + missed }
    }
}

/// The bookings that were due from a second of the load on.
#[derive(Debug, Serialize)]
pub struct Tail {
    pub second: u16,
    #[serde(flatten)]
    pub figures: PeriodFigures,
}

#[derive(Debug, Serialize)]
pub struct Generator {
    pub hardware: String,
    pub threads: usize,
    pub cpu_s: Option<f64>,
    pub cores_used: Option<f64>,
    pub starved_s: Option<f64>,
    pub lag: Quantiles,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub format: u32,
    pub workload: String,
    pub seconds: f64,
    pub marketplaces: usize,
    #[serde(flatten)]
    pub bookings: RegionalFigures,
    pub by_tag: BTreeMap<String, Figures>,
    pub by_marketplace: BTreeMap<String, Figures>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub coverage: BTreeMap<String, Coverage>,
    /// Of the bundles that were wanted.
    pub unserved_percent: f64,
    pub traffic: Option<Traffic>,
    pub slowest: Slowest,
    pub by_minute: Vec<PeriodFigures>,
    pub by_second: Vec<PeriodFigures>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<Tail>,
    pub linearizable_reads: RegionalFigures,
    pub local_reads: RegionalFigures,
    pub unverified: u64,
    pub gateway_cpu_s: Option<f64>,
    pub generators: Vec<Generator>,
    pub validator_changes: Vec<Change>,
    pub measurements: Measurements,
}

impl Report {
    pub fn new(run: Measurements) -> Report {
        let generator = |effort: &Effort| Generator {
            hardware: effort.hardware.clone(),
            threads: effort.threads,
            cpu_s: effort.cpu_s.map(rounded),
            cores_used: effort.cpu_s.map(|seconds| rounded(seconds / run.seconds.max(run.last_answer_s))),
            starved_s: effort.starved_s.map(rounded),
            lag: Quantiles::of(&effort.lag, 0),
        };
        let figures = |groups: &BTreeMap<String, Tally>| {
            groups.iter().map(|(name, tally)| (name.clone(), Figures::of(tally, &run, None))).collect()
        };
        let mut all = Coverage::default();
        run.coverage.values().for_each(|coverage| all.add(coverage));
        let bookings = RegionalFigures::of(&run.bookings, &run);
        Report {
            format: REPORT_FORMAT,
            workload: run.workload.clone(),
            seconds: run.seconds,
            marketplaces: run.accounts.len().max(1),
            slowest: Slowest::of(&run, bookings.all.waits.p99_ms),
            bookings,
            by_tag: figures(&run.by_tag),
            by_marketplace: figures(&run.by_marketplace),
            coverage: run.coverage.clone(),
            unserved_percent: 100.0 * all.unserved_bundles as f64 / all.bundles.max(1) as f64,
            traffic: run.traffic.clone(),
            by_minute: run.by_time.by_minute.iter().map(PeriodFigures::of).collect(),
            by_second: run.by_time.by_second.iter().map(PeriodFigures::of).collect(),
            from: None,
            linearizable_reads: RegionalFigures::of(&run.linearizable_reads, &run),
            local_reads: RegionalFigures::of(&run.local_reads, &run),
            unverified: run.unverified,
            gateway_cpu_s: run.gateway_cpu_s.map(rounded),
            generators: run.generators.iter().map(generator).collect(),
            validator_changes: run.changes.clone(),
            measurements: run,
        }
    }

    pub fn counting_from(self, second: Option<u16>) -> Report {
        let tail =
            |second: u16| Tail { second, figures: PeriodFigures::of(&self.measurements.by_time.since(second.into())) };
        Report { from: second.map(tail), ..self }
    }

    /// One report for generators that ran side by side.
    pub fn merge(paths: &[impl AsRef<Path>]) -> anyhow::Result<Report> {
        let mut runs = paths.iter().map(|path| {
            read_measurements(path.as_ref()).with_context(|| format!("cannot merge {}", path.as_ref().display()))
        });
        let mut merged = runs.next().context("no reports to merge")??;
        for (run, path) in runs.zip(&paths[1..]) {
            let run = run?;
            let together = run.start_unix_ms.abs_diff(merged.start_unix_ms) as f64 <= 1e3 * SUSTAINED_WAIT_MAX_S;
            ensure!(together, "{} did not start with the first report's run: use --start-at", path.as_ref().display());
            let is_counted = |effort| merged.generators.iter().any(|known| json!(known) == json!(effort));
            ensure!(!run.generators.iter().any(is_counted), "{} repeats a generator", path.as_ref().display());
            merged.add(&run);
        }
        Ok(Report::new(merged))
    }
}

fn read_measurements(path: &Path) -> anyhow::Result<Measurements> {
    #[derive(Deserialize)]
    struct Stored {
        format: u32,
        measurements: Measurements,
    }
    let Stored { format, measurements } = serde_json::from_slice(&std::fs::read(path)?)?;
    ensure!(format == REPORT_FORMAT, "it has format {format}, and this program reads {REPORT_FORMAT}");
    Ok(measurements)
}

fn shown(value: Option<f64>) -> String {
    value.map_or("-".into(), |value| format!("{value:.1}"))
}

impl fmt::Display for Quantiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999] = [self.p50_ms, self.p99_ms, self.p999_ms].map(shown);
        write!(f, "p50 {p50}, p99 {p99}, p99.9 {p999} ms")
    }
}

fn row(f: &mut fmt::Formatter<'_>, name: &str, figures: &Figures) -> fmt::Result {
    if figures.offered == 0 {
        return Ok(());
    }
    let Figures { offered_per_s, committed_per_s, refused_per_s, ok_per_s, waits, missed, .. } = figures;
    write!(
        f,
        "{:<22}{offered_per_s:>10.1}{committed_per_s:>12.1}{refused_per_s:>10.1}",
        name.escape_debug().to_string()
    )?;
    let [p50, p99, p999] = [waits.p50_ms, waits.p99_ms, waits.p999_ms].map(shown);
    writeln!(f, "{ok_per_s:>10.1}{p50:>9}{p99:>9}{p999:>9}{missed:>8}{:>8}", figures.longest_gap_ms)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let title = format!("{}, {:.0} s", self.workload, self.seconds);
        writeln!(
            f,
            "{title:<22} offered/s committed/s refused/s    read/s   p50 ms   p99 ms p99.9 ms  missed  gap ms"
        )?;
        row(f, "bookings", &self.bookings.all)?;
        self.bookings.by_region.iter().try_for_each(|(name, figures)| row(f, &format!("  from {name}"), figures))?;
        for (name, figures) in self.by_marketplace.iter().filter(|_| self.marketplaces > 1) {
            row(f, &format!("  of {name}"), figures)?;
        }
        self.by_tag.iter().try_for_each(|(name, figures)| row(f, &format!("tag {name}"), figures))?;
        if let Some(Tail { second, figures: PeriodFigures { waits, missed, .. } }) = &self.from {
            writeln!(f, "Bookings due from {second} s on: {waits}, and {missed} missed.")?;
        }
        for (how, part) in [("in place", &self.bookings.all.in_place), ("pulled", &self.bookings.all.pulled)] {
            part.iter().try_for_each(|Part { count, waits }| {
                writeln!(f, "{count} bookings had their units {how}: {waits}.")
            })?;
        }
        self.coverage.iter().try_for_each(|(tag, coverage)| writeln!(f, "Wanted as {tag:?}: {coverage}."))?;
        if self.unserved_percent > 0.0 {
            let percent = self.unserved_percent;
            writeln!(
                f,
                "The network has no partition for {percent:.2}% of the bundles. They are in none of the waits."
            )?;
        }
        self.traffic.iter().try_for_each(|traffic| write!(f, "{traffic}"))?;
        for (tag, figures) in self.by_tag.iter().filter(|(_, figures)| figures.missed > 0) {
            writeln!(f, "Missed under {tag:?}: {:?}", figures.missed_by_cause)?;
        }
        for Change { at_s, ledger, what, margin_percent, .. } in &self.validator_changes {
            writeln!(f, "At {at_s:.1} s, {ledger}: {what}. The hotel's margin toward rail is {margin_percent:.1}%.")?;
        }
        if self.marketplaces > 1 {
            writeln!(f, "The load came from {} marketplaces.", self.marketplaces)?;
        }
        if let Some(validators) = self.bookings.all.validator_cpu_s {
            writeln!(f, "Validators used {validators:.1} CPU-s, and gateways {}.", shown(self.gateway_cpu_s))?;
        }
        for Generator { hardware, cores_used, starved_s, lag, .. } in &self.generators {
            let [cores, p50, p99] = [*cores_used, lag.p50_ms, lag.p99_ms].map(shown);
            writeln!(f, "The generator used {cores} of {hardware}, and sent {p50} ms late at p50, {p99} at p99.")?;
            if let Some(starved_s) = starved_s.filter(|&starved_s| starved_s > self.seconds * STARVED_SHARE_MAX) {
                writeln!(f, "The machine was too busy: a thread of the generator waited {starved_s:.1} s for a core.")?;
            }
        }
        Ok(())
    }
}
