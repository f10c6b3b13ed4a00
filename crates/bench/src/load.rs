//! The course of a run: stock, offer the load while watching the processors, and audit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use chimera_types::Secret;
use clap::ValueEnum;
use indicatif::{ProgressBar, ProgressStyle};

use crate::args::{Args, Shape, Workload};
use crate::churn::Churn;
use crate::cpu::{self, Meter};
use crate::lane::{Findings, Group};
use crate::report::{Class, Coverage, Effort, Measurements};
use crate::routes::Routes;
use crate::session::{STOP_CHECK_EVERY, Session};
use crate::source::{Lane, Route};
use crate::traffic::{METRICS_WAIT_MAX, Reading};
use crate::workload::{PARTITIONS, Plan, Pools};
use crate::{offers, survey, trace};

/// Time for the lanes to connect before anything is due.
const LEAD_IN: Duration = Duration::from_millis(300);
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
const STOCKINGS_IN_FLIGHT: usize = 64;
const AUDITS_IN_FLIGHT: usize = 16_384;

pub struct Load<'a> {
    args: &'a Args,
    lanes: Vec<Lane>,
    length: Duration,
    /// A trace has none of its own.
    pools: Option<Pools>,
    coverage: BTreeMap<String, Coverage>,
}

impl<'a> Load<'a> {
    /// Checks all that can be checked before anything is sent or written.
    pub fn prepare(args: &'a Args, routes: &Routes) -> Result<Load<'a>> {
        let Some(workload) = args.workload else {
            let (lanes, length) = trace::load(args.trace.as_deref().context("give a workload or a trace")?, routes)?;
            return Ok(Load { args, lanes, length, pools: None, coverage: BTreeMap::new() });
        };
        let Plan { mut lanes, mut pools, coverage } = plan(workload, &args.shape, routes)?;
        if args.shape.offers {
            let secret = Arc::new(Secret::from_seed(std::array::from_fn(|_| fastrand::u8(..))));
            lanes = lanes.into_iter().map(|lane| offers::attach(lane, routes, &secret)).collect::<Result<_>>()?;
            pools.offer_key = Some(secret.identity());
        }
        let operators = Vec::from_iter(pools.ledgers().iter().map(|ledger| Route::Operator(pools.cast.name(ledger))));
        for route in lanes.iter().map(|lane| &lane.route).chain(&operators) {
            routes.config(0, route)?;
        }
        Ok(Load { args, lanes, length: Duration::from_secs_f64(args.shape.seconds), pools: Some(pools), coverage })
    }

    /// Returns the measurements, and apart from them whatever went wrong once the load had begun.
    pub fn run(self, session: &mut Session) -> Result<(Measurements, Result<()>)> {
        let Load { args, lanes, length, pools, coverage } = self;
        pools.as_ref().map_or(Ok(()), |pools| stock(session, pools))?;
        let (start, before) = begin(session, args.start_at)?;
        if pools.is_none() {
            // So that the history's `due_ms` is the trace's `at_ms`.
            session.clock.restart_at(start);
        }
        let session = &*session;
        let churns = args.workload == Some(Workload::Churn) && args.shape.generator.0 == 1;
        let churn = pools.as_ref().filter(|_| churns).map(|pools| Churn::new(session, pools.run(), args.shape.seed));
        let churn = churn.transpose()?;

        let mut changes = Vec::new();
        let (measured, churned) = std::thread::scope(|scope| {
            let churning = churn.map(|churn| scope.spawn(|| churn.run(start, length, &mut changes)));
            (offer(session, lanes, start, length), churning.map_or(Ok(()), joined))
        });
        let name = args.workload.and_then(|workload| workload.to_possible_value());
        let measurements = Measurements {
            workload: name.as_ref().map_or("trace", |name| name.get_name()).into(),
            seed: name.map(|_| args.shape.seed),
            origin_unix_ms: session.clock.zero_unix().as_millis() as u64,
            start_unix_ms: session.clock.unix(start).as_millis() as u64,
            changes,
            coverage,
            traffic: Reading::take(&session.routes)?.since(&before),
            ..measured?
        };
        let aftermath = churned.and_then(|()| {
            ensure!(!session.is_interrupted(), "interrupted");
            pools.filter(|_| session.history.is_some()).map_or(Ok(()), |pools| audit(session, &pools, args.audit_after))
        });
        Ok((measurements, aftermath))
    }
}

fn plan(workload: Workload, shape: &Shape, routes: &Routes) -> Result<Plan> {
    let run = fastrand::u32(..);
    if workload == Workload::Combinations {
        let is_plain = shape.ledgers.is_plain() && shape.validator_reads == 0.0;
        ensure!(is_plain, "combinations takes neither --ledgers nor --validator-reads");
        let marketplaces = Vec::from_iter(routes.origins.iter().map(|origin| origin.marketplace));
        return Ok(Plan::of_mix(survey::mix(routes, shape.seed)?, shape, &marketplaces, run));
    }
    for name in PARTITIONS.map(|part| shape.ledgers.name(part)) {
        ensure!(routes.network().combination_named(&name).is_some(), "workloads need a network with {name}");
    }
    ensure!(workload != Workload::Churn || routes.localnet.is_some(), "churn starts validators, so it needs --dir");
    Ok(Plan::new(workload, shape, routes.regions.len(), run))
}

fn joined<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// A line for logs, and below it a bar for terminals.
fn progress(announcement: String, steps: u64) -> ProgressBar {
    eprintln!("{announcement}");
    let style = ProgressStyle::with_template("{wide_bar} {percent}% {elapsed}").expect("the template is valid");
    ProgressBar::new(steps).with_style(style).with_finish(indicatif::ProgressFinish::AndClear)
}

fn stock(session: &Session, pools: &Pools) -> Result<()> {
    let stockings =
        Vec::from_iter(pools.ledgers().iter().map(|ledger| (pools.cast.name(ledger), pools.stocking(ledger))));
    let steps = stockings.iter().map(|(_, requests)| requests.len() as u64).sum();
    let bar = progress(format!("Stocking pools whose names start with {}/", pools.run()), steps);
    let stock_ledger = |ledger: &str, requests: Vec<_>| {
        let stocked = session.run_unmeasured(
            &Route::Operator(ledger.into()),
            "setup",
            requests.into_iter(),
            STOCKINGS_IN_FLIGHT,
            &bar,
        );
        stocked.with_context(|| format!("cannot stock {ledger}"))
    };
    std::thread::scope(|scope| {
        let threads =
            stockings.into_iter().map(|(ledger, requests)| scope.spawn(move || stock_ledger(&ledger, requests)));
        Vec::from_iter(threads).into_iter().try_for_each(joined)
    })
}

fn audit(session: &Session, pools: &Pools, after_s: u16) -> Result<()> {
    if pools.are_shared() && after_s > 0 {
        eprintln!("Waiting {after_s} s for pulled units to come home");
        session.sleep_until(Instant::now() + Duration::from_secs(after_s.into()));
    }
    let bar = progress("Reading every pool again, for the history".into(), pools.audit_length() as u64);
    let audited = session.run_unmeasured(&Route::Gateways, "audit", pools.audit(), AUDITS_IN_FLIGHT, &bar);
    audited.context("the history lacks the closing reads of some pools")
}

/// When the load starts, and the metrics just before that.
fn begin(session: &Session, start_at: Option<u32>) -> Result<(Instant, Reading)> {
    let fixed = start_at.map(|start_at| {
        let now = Instant::now();
        let wait = Duration::from_secs(start_at.into()).checked_sub(session.clock.unix(now));
        let wait = wait.context("--start-at had passed by the time the generator was ready: choose a later time")?;
        session.sleep_until(now + wait.saturating_sub(METRICS_WAIT_MAX + LEAD_IN));
        anyhow::Ok(now + wait)
    });
    let (fixed, reading) = (fixed.transpose()?, Reading::take(&session.routes)?);
    Ok((fixed.unwrap_or_else(|| Instant::now() + LEAD_IN), reading))
}

fn offer(session: &Session, lanes: Vec<Lane>, start: Instant, length: Duration) -> Result<Measurements> {
    let bar = progress(format!("Offering load for {length:.0?}"), length.as_millis() as u64);
    session.sleep_until(start - LEAD_IN);
    let (mut meter, used_before) = (Meter::default(), cpu::seconds_used(std::process::id()));
    let mut effort = Effort { hardware: cpu::hardware(), threads: lanes.len(), ..Effort::default() };
    let findings = std::thread::scope(|scope| {
        let spawn = |lane: Lane| (&session.routes.origins[lane.origin], scope.spawn(move || lane.run(session, start)));
        let threads: Vec<_> = lanes.into_iter().map(spawn).collect();
        let mut next_sample = start;
        loop {
            let finished = threads.iter().all(|(_, thread)| thread.is_finished());
            if finished || Instant::now() >= next_sample {
                session
                    .routes
                    .localnet
                    .iter()
                    .flat_map(|localnet| localnet.manifest())
                    .for_each(|now| meter.sample(&now));
                next_sample += SAMPLE_EVERY;
            }
            if finished {
                break threads
                    .into_iter()
                    .map(|(origin, thread)| Ok((origin, joined(thread)?)))
                    .collect::<Result<Vec<_>>>();
            }
            bar.set_position(start.elapsed().as_millis() as u64);
            std::thread::sleep(STOP_CHECK_EVERY);
        }
    })?;
    effort.cpu_s = cpu::seconds_used(std::process::id()).zip(used_before).map(|(after, before)| after - before);

    let offered_for = if session.is_interrupted() { start.elapsed().max(STOP_CHECK_EVERY).min(length) } else { length };
    let mut run = Measurements {
        seconds: offered_for.as_secs_f64(),
        validator_cpu_s: meter.validators_by_region(),
        gateway_cpu_s: meter.gateways(),
        ..Measurements::default()
    };
    for (origin, Findings { groups, lag, by_time, last_answer, unverified, starved_s }) in findings {
        for Group { class, tag, tally } in &groups {
            run.record(*class, tag, &origin.region, tally);
            if let Some(account) = origin.account().filter(|_| *class == Class::Booking) {
                run.by_marketplace.entry(account.into()).or_default().add(tally);
            }
        }
        run.accounts.extend(origin.account().map(String::from));
        run.by_time.add(&by_time);
        effort.lag.add(&lag);
        effort.starved_s = effort.starved_s.into_iter().chain(starved_s).reduce(f64::max);
        run.last_answer_s = run.last_answer_s.max(last_answer.as_secs_f64());
        run.unverified += unverified;
    }
    run.generators.push(effort);
    run.close();
    Ok(run)
}
