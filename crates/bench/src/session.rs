//! What all of a run's threads share: the routes, the clock, the history and the wish to stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use chimera_client::{Attempt, Error};
use chimera_harness::{History, Line, Writer};
use chimera_ops::{Outcome, Request, Status};
use indicatif::ProgressBar;
use serde::Serialize;

use crate::routes::{Route, Routes, runtime};

/// How soon a waiting thread notices an interrupt.
pub const STOP_CHECK_EVERY: Duration = Duration::from_millis(100);

/// Monotonic, so that a history's order is real even if the system's clock is set meanwhile.
#[derive(Debug, Clone, Copy)]
pub struct Clock {
    origin: Instant,
    origin_unix: Duration,
    writes_unix_time: bool,
}

impl Clock {
    pub fn new(writes_unix_time: bool) -> Clock {
        Clock {
            origin: Instant::now(),
            origin_unix: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            writes_unix_time,
        }
    }

    pub fn unix(&self, time: Instant) -> Duration {
        self.origin_unix + (time - self.origin)
    }

    /// The Unix time that is 0 in the history.
    pub fn zero_unix(&self) -> Duration {
        if self.writes_unix_time { Duration::ZERO } else { self.origin_unix }
    }

    /// Makes the history count from `time`, which is not in the past.
    pub fn restart_at(&mut self, time: Instant) {
        (self.origin, self.origin_unix) = (time, self.unix(time));
    }

    fn ms(&self, time: Instant) -> f64 {
        (self.unix(time) - self.zero_unix()).as_micros() as f64 / 1e3
    }
}

pub struct Session {
    pub routes: Routes,
    pub clock: Clock,
    pub history: Option<History>,
    pub keeps_certificates: bool,
    pub interrupted: Arc<AtomicBool>,
}

impl Session {
    pub fn is_interrupted(&self) -> bool {
        self.interrupted.load(Relaxed)
    }

    /// Sleeps, and returns false as soon as the run is interrupted.
    pub fn sleep_until(&self, time: Instant) -> bool {
        while !self.is_interrupted() && Instant::now() < time {
            std::thread::sleep((time - Instant::now()).min(STOP_CHECK_EVERY));
        }
        !self.is_interrupted()
    }

    pub fn recorder(&self, origin: usize) -> Recorder<'_> {
        let origin = &self.routes.origins[origin];
        Recorder {
            session: self,
            region: &origin.region,
            account: origin.account().filter(|_| self.routes.has_rivals()),
            writer: self.history.as_ref().map(History::writer),
        }
    }

    /// Sends operations that are no part of the load, `window` at a time. Each must succeed.
    pub fn run_unmeasured(
        &self,
        route: &Route,
        tag: &str,
        mut requests: impl Iterator<Item = Request>,
        window: usize,
        progress: &ProgressBar,
    ) -> Result<()> {
        runtime()?.block_on(async {
            let (mut stream, mut recorder) = (self.routes.unmeasured_client(route)?.stream(), self.recorder(0));
            let mut failure = None;
            loop {
                if failure.is_some() || self.is_interrupted() {
                    stream.give_up();
                } else {
                    for request in requests.by_ref().take(window - stream.in_flight()) {
                        stream.submit(request, Instant::now()).expect("the window is within the limit");
                    }
                }
                let Ok(next) = tokio::time::timeout(STOP_CHECK_EVERY, stream.next()).await else { continue };
                let Some(mut attempt) = next else { break };
                let due = attempt.call.context;
                recorder.write(&mut attempt, tag, due);
                if attempt.last {
                    progress.inc(1);
                    failure = failure.or(succeeded(attempt.conclusion()).err());
                }
            }
            ensure!(!self.is_interrupted(), "interrupted");
            failure.map_or(Ok(()), Err)
        })
    }
}

fn succeeded(result: Result<Outcome, Error>) -> Result<()> {
    match result? {
        Outcome { status: Status::Committed | Status::Ok, .. } => Ok(()),
        outcome => bail!("the answer was {}", serde_json::to_string(&Outcome { certificate: None, ..outcome })?),
    }
}

/// What the history shows for an attempt that got no believable answer.
#[derive(Serialize)]
struct Lost {
    status: Status,
    lost: String,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    unverified: bool,
}

/// Writes one region's attempts to the history, if there is one.
pub struct Recorder<'a> {
    session: &'a Session,
    region: &'a str,
    account: Option<&'a str>,
    writer: Option<Writer>,
}

impl Recorder<'_> {
    pub fn write<T>(&mut self, attempt: &mut Attempt<T>, tag: &str, due: Instant) {
        let Some(writer) = &mut self.writer else { return };
        let [due_ms, sent_ms, done_ms] = [due, attempt.sent, attempt.done].map(|time| self.session.clock.ms(time));
        let (op, region, account) = (&attempt.call.json, self.region, self.account);
        match &mut attempt.result {
            Ok(outcome) => {
                outcome.certificate.take_if(|_| !self.session.keeps_certificates);
                writer.write(op, &Line { tag, region, due_ms, sent_ms, done_ms, outcome, account, signer: None });
            }
            Err(error) => {
                let unverified = matches!(error, Error::Unverified(_));
                let outcome = Lost { status: Status::Pending, lost: error.to_string(), unverified };
                writer.write(op, &Line { tag, region, due_ms, sent_ms, done_ms, outcome, account, signer: None });
            }
        }
    }
}
