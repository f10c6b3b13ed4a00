//! One thread of load: it sends each operation when it is due, whatever has become of the earlier ones.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use chimera_client::{Attempt, Client, Error, Stream};
use chimera_ops::{Consistency, Operation, Outcome, Request, Status};
use chimera_types::PartitionId;

use crate::report::{ByTime, Class, Tally, Waits, bump};
use crate::routes::runtime;
use crate::session::{Recorder, STOP_CHECK_EVERY, Session};
use crate::source::{Lane, REPEAT_TAG, Route, Source, Tag};

/// A lane that has fallen behind still takes in answers after this many operations.
const BURST_MAX: usize = 512;

pub struct Group {
    pub class: Class,
    pub tag: Tag,
    pub tally: Tally,
}

#[derive(Default)]
pub struct Findings {
    pub groups: Vec<Group>,
    pub lag: Waits,
    /// Of bookings.
    pub by_time: ByTime,
    pub last_answer: Duration,
    pub unverified: u64,
    pub starved_s: Option<f64>,
}

#[derive(Debug, Clone, Copy)]
struct Ticket {
    due: Instant,
    source: usize,
    group: usize,
    partition: Option<PartitionId>,
}

struct Running<'a> {
    session: &'a Session,
    start: Instant,
    /// Its bookings are left out of the report's.
    is_apart: bool,
    sources: Vec<Box<dyn Source>>,
    stream: Stream<Ticket>,
    recorder: Recorder<'a>,
    groups: BTreeMap<(Class, Tag), usize>,
    findings: Findings,
}

impl Lane {
    pub fn run(self, session: &Session, start: Instant) -> Result<Findings> {
        runtime()?.block_on(async {
            let running = Running {
                session,
                start,
                is_apart: matches!(self.route, Route::Flood | Route::Crowd),
                sources: self.sources,
                stream: Client::new(session.routes.config(self.origin, &self.route)?)?
                    .stream()
                    .always_from_first_gateway(),
                recorder: session.recorder(self.origin),
                groups: BTreeMap::new(),
                findings: Findings::default(),
            };
            let findings = running.run().await;
            Ok(Findings { starved_s: crate::cpu::seconds_starved(), ..findings })
        })
    }
}

impl Running<'_> {
    async fn run(mut self) -> Findings {
        let mut alarm = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            if self.session.is_interrupted() {
                self.sources.clear();
                self.stream.give_up();
            }
            while let Some(attempt) = self.stream.try_next() {
                self.record(attempt);
            }
            let wake = match self.submit_due() {
                None if self.stream.in_flight() == 0 => return self.findings,
                Some(due) if due < Instant::now() + STOP_CHECK_EVERY => due,
                _ => Instant::now() + STOP_CHECK_EVERY,
            };
            alarm.as_mut().reset(wake.into());
            tokio::select! {
                biased;
                Some(attempt) = self.stream.next() => self.record(attempt),
                () = &mut alarm => {}
            }
        }
    }

    /// Returns when the next operation is due.
    fn submit_due(&mut self) -> Option<Instant> {
        let now = Instant::now();
        for _ in 0..BURST_MAX {
            let dues = self.sources.iter().enumerate().filter_map(|(index, source)| Some((source.due()?, index)));
            let (due, source) = dues.min().map(|(due, index)| (self.start + due, index))?;
            if due > now {
                return Some(due);
            }
            let (request, tag) = self.sources[source].take();
            let partition = request.op.partition(self.session.routes.network()).ok();
            let class = if self.is_apart || tag == REPEAT_TAG { Class::Other } else { class_of(&request) };
            let ticket = Ticket { due, source, group: self.group(class, tag), partition };
            if self.stream.submit(request, ticket).is_err() {
                bump(&mut self.findings.groups[ticket.group].tally.missed, "too_many_in_flight", 1);
                self.note_time(ticket, None);
            }
        }
        Some(now)
    }

    fn group(&mut self, class: Class, tag: Tag) -> usize {
        *self.groups.entry((class, tag)).or_insert_with_key(|(_, tag)| {
            self.findings.groups.push(Group { class, tag: tag.clone(), tally: Tally::default() });
            self.findings.groups.len() - 1
        })
    }

    /// `None` is a miss.
    fn note_time(&mut self, Ticket { due, group, .. }: Ticket, wait: Option<Duration>) {
        if self.findings.groups[group].class == Class::Booking {
            self.findings.by_time.record(due - self.start, wait);
        }
    }

    fn record(&mut self, mut attempt: Attempt<Ticket>) {
        let Ticket { due, source, group, partition } = attempt.call.context;
        let Group { tag, tally, .. } = &mut self.findings.groups[group];
        self.recorder.write(&mut attempt, tag, due);
        tally.attempts += 1;
        self.findings.unverified += u64::from(matches!(attempt.result, Err(Error::Unverified(_))));
        if attempt.is_first() {
            self.findings.lag.record(attempt.sent - due);
        }
        if !attempt.last {
            return;
        }
        let (answered, done) = (count(tally, &attempt.result, attempt.done - due), attempt.done - self.start);
        if let Some(partition) = partition {
            let [due_ms, done_ms] = [due - self.start, done].map(|time| time.as_millis() as u32);
            tally.timelines.entry(partition).or_default().record(due_ms, done_ms, answered);
        }
        self.note_time(attempt.call.context, answered.then(|| attempt.done - due));
        if answered {
            self.findings.last_answer = done;
        }
        let (Ok(outcome), Some(source)) = (&attempt.result, self.sources.get_mut(source)) else { return };
        match outcome.status {
            Status::Committed => source.committed(&attempt.call.request.op, done),
            Status::Refused => return source.refused(&attempt.call.request.op),
            _ => return,
        }
        if let Group { class: Class::Booking, tally, .. } = &mut self.findings.groups[group]
            && let Some(was_pulled) = source.was_pulled(outcome)
        {
            if was_pulled { &mut tally.pulled } else { &mut tally.in_place }.record(attempt.done - due);
        }
    }
}

fn class_of(request: &Request) -> Class {
    match (&request.op, request.consistency) {
        (Operation::Book(_), _) => Class::Booking,
        (_, Some(Consistency::Local)) => Class::LocalRead,
        (op, _) if op.is_read() => Class::LinearizableRead,
        _ => Class::Other,
    }
}

/// Counts how an operation ended, and returns whether that was a final answer.
fn count(tally: &mut Tally, result: &Result<Outcome, Error>, wait: Duration) -> bool {
    match result {
        Ok(Outcome { status: Status::Committed, .. }) => tally.committed.record(wait),
        Ok(Outcome { status: Status::Ok, .. }) => tally.ok.record(wait),
        Ok(Outcome { status: Status::Refused, reason, .. }) => {
            tally.refused.record(wait);
            bump(&mut tally.reasons, &word(reason), 1);
        }
        missed => {
            let cause = match missed {
                Ok(Outcome { error: Some(error), .. }) => word(&error.code),
                Ok(_) => "pending".into(),
                Err(Error::Unverified(_)) => "unverified".into(),
                Err(_) => "no_answer".into(),
            };
            bump(&mut tally.missed, &cause, 1);
            return false;
        }
    }
    true
}

/// How JSON spells a reason or an error code.
fn word(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).unwrap_or_default().replace('"', "")
}
