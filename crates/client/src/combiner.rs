//! Combines concurrent attempts at one gateway into finite requests to `/v1/stream`.
//!
//! A request is written whole and is small, so it passes proxies that buffer bodies and limit their size.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use chimera_ops::{Outcome, Status};
use http_body_util::{BodyExt, Full};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::http::{Http, Lines, STREAM_PATH, STREAM_TYPE};
use crate::lane::Lane;
use crate::{Error, lock};

const REQUEST_LINES_MAX: usize = 2_048;
/// Half of what nginx takes by default.
const REQUEST_BYTES_MAX: usize = 512 << 10;

/// An unverified answer, and its `Retry-After`.
pub(crate) type Answer = (Result<Outcome, Error>, Option<Duration>);

struct Waiting {
    json: Bytes,
    wait: Duration,
    answer: oneshot::Sender<Answer>,
}

#[derive(Default)]
struct Queue {
    waiting: Vec<Waiting>,
    open: u32,
    last_start: Option<Instant>,
}

/// Clones share their queues.
#[derive(Clone)]
pub(crate) struct Combiner {
    http: Http,
    /// Those with a call that waits, or a request that is open.
    queues: Arc<Mutex<HashMap<Lane, Queue>>>,
}

impl Combiner {
    pub fn new(http: Http) -> Combiner {
        Combiner { queues: Arc::default(), http }
    }

    /// Makes one attempt.
    pub async fn post(&self, lane: Lane, json: Bytes, wait: Duration) -> Answer {
        let ((answer, answered), gateway) = (oneshot::channel(), lane.gateway);
        {
            let mut queues = lock(&self.queues);
            let queue = queues.entry(lane.clone()).or_default();
            queue.waiting.push(Waiting { json, wait, answer });
            if queue.waiting.len() == 1 {
                let Queue { open, last_start, .. } = *queue;
                let due = last_start.map(|last| last + lane.spacing(open, queues.values().map(|queue| queue.open)));
                tokio::spawn(self.clone().dispatch(lane, due));
            }
        }
        let answer = tokio::time::timeout(wait, answered).await.ok().and_then(Result::ok);
        answer.unwrap_or_else(|| (Err(self.http.silent(gateway, wait)), None))
    }

    async fn dispatch(self, lane: Lane, due: Option<Instant>) {
        match due.filter(|&due| due > Instant::now()) {
            Some(due) => tokio::time::sleep_until(due).await,
            // Calls that are ready to run join this one.
            None => tokio::task::yield_now().await,
        }
        let mut queues = lock(&self.queues);
        let queue = queues.get_mut(&lane).expect("calls are waiting in it");
        let mut waiting = std::mem::take(&mut queue.waiting).into_iter().peekable();
        while let Some(first) = waiting.next() {
            let (mut bytes, mut calls) = (first.json.len(), vec![first]);
            while calls.len() < REQUEST_LINES_MAX
                && let Some(call) = waiting.next_if(|call| bytes + call.json.len() < REQUEST_BYTES_MAX)
            {
                bytes += 1 + call.json.len();
                calls.push(call);
            }
            (queue.open, queue.last_start) = (queue.open + 1, Some(Instant::now()));
            tokio::spawn(self.clone().exchange(lane.clone(), calls));
        }
    }

    async fn exchange(self, lane: Lane, calls: Vec<Waiting>) {
        let gateway = lane.gateway;
        match <[Waiting; 1]>::try_from(calls) {
            Ok([Waiting { json, wait, answer }]) => {
                let reply = self.http.call(gateway, "/v1/ops", Some(json), wait).await;
                let retry_after = reply.as_ref().ok().and_then(|reply| reply.retry_after);
                let _ = answer.send((reply.and_then(|reply| self.http.outcome_in(gateway, &reply)), retry_after));
            }
            Err(calls) => {
                let body = calls.iter().flat_map(|call| [&call.json[..], b"\n"]).collect::<Vec<_>>().concat();
                let wait = calls.iter().map(|call| call.wait).max().unwrap_or_default();
                let mut unanswered: Vec<_> = calls.into_iter().map(|call| Some(call.answer)).collect();
                if let Ok(end) = tokio::time::timeout(wait, self.stream(gateway, body, &mut unanswered)).await {
                    unanswered.into_iter().flatten().for_each(|answer| drop(answer.send((end.clone(), None))));
                }
            }
        }
        let mut queues = lock(&self.queues);
        let queue = queues.get_mut(&lane).expect("a request is open in it");
        queue.open -= 1;
        if queue.open == 0 && queue.waiting.is_empty() {
            queues.remove(&lane);
        }
    }

    /// Hands out each line as it comes, with its proof. Returns the answer to all that remain.
    async fn stream(
        &self,
        gateway: usize,
        body: Vec<u8>,
        unanswered: &mut [Option<oneshot::Sender<Answer>>],
    ) -> Result<Outcome, Error> {
        let content = (STREAM_TYPE, Full::new(Bytes::from(body)).boxed_unsync());
        let response = self.http.open(gateway, STREAM_PATH, Some(content)).await?;
        if !response.status().is_success() {
            let refusal = self.http.outcome_in(gateway, &self.http.collect(gateway, response).await?)?;
            let unexplained = || self.http.unreachable(gateway, "it refused the stream without an error");
            return Some(refusal).filter(|refusal| refusal.status == Status::Error).ok_or_else(unexplained);
        }
        let (mut lines, mut proofs) = (Lines::new(&self.http, gateway, response), HashMap::new());
        loop {
            for line in Lines::split(&lines.next().await?) {
                let (number, mut outcome) = self.http.outcome_in_line(gateway, line)?;
                if let Some(certificate) = &mut outcome.certificate {
                    let last = proofs.entry(certificate.block).or_insert(None);
                    *last = certificate.proof.take().or(last.take());
                    certificate.proof.clone_from(last);
                }
                let answer = unanswered.get_mut(number as usize).and_then(Option::take);
                let _ = answer.ok_or_else(|| self.http.stray(gateway, line))?.send((Ok(outcome), None));
            }
        }
    }
}
