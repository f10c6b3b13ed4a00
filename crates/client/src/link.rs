//! One `/v1/stream` connection: lines out, and whole lines back.
//!
//! A proxy that buffers requests never passes an endless one on. Behind such a proxy the lines go through the combiner.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use chimera_ops::Outcome;
use chimera_types::{Hash, Proof};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinHandle;

use crate::http::{Body, Lines, STREAM_PATH, STREAM_TYPE};
use crate::lane::Lane;
use crate::{Client, Error};

const OPEN_WAIT_MAX: Duration = Duration::from_secs(5);
/// A pairing takes over a millisecond, and the partitions together may decide a block every two.
const PAIRINGS_AT_ONCE_MAX: usize = 4;
/// An empty request follows the endless one after this long. If it is answered first, something buffers requests.
const PROBE_DELAY: Duration = Duration::from_millis(200);

/// Tells a connection from the earlier ones to the same gateway.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LinkId {
    pub gateway: usize,
    pub serial: u64,
}

pub(crate) enum Event {
    Opened,
    /// One or more complete lines.
    Lines(Bytes),
    /// The combiner's answer to one line.
    Answer(u64, Box<Outcome>),
    /// The answer to all that is in flight: the error with which the stream was refused, or why it broke.
    Closed(Box<Result<Outcome, Error>>),
    /// A fetch of handovers for this connection's certificates has ended.
    CaughtUp(Result<(), Error>),
    /// The proof that this connection brought for a block has been checked, and is remembered if it is good.
    Checked(Hash),
}

pub(crate) type Events = mpsc::Sender<(LinkId, Event)>;

/// Whole lines, and the longest that any of their answers may take.
type Chunk = (Bytes, Duration);
type Chunks = mpsc::UnboundedReceiver<Chunk>;

/// Closes when dropped.
pub(crate) struct Link {
    id: LinkId,
    pub opened: Instant,
    /// Holds only operations in flight, which the stream bounds.
    outgoing: mpsc::UnboundedSender<Chunk>,
    unsent: BytesMut,
    unsent_wait: Duration,
    next_line: u64,
    task: JoinHandle<()>,
    pairings: Arc<Semaphore>,
}

impl Link {
    pub fn open(client: Client, id: LinkId, events: Events) -> Link {
        let (outgoing, chunks) = mpsc::unbounded_channel();
        let task = tokio::spawn(async move {
            let end = run(&client, id, chunks, &events).await;
            let _ = events.send((id, Event::Closed(Box::new(end)))).await;
        });
        Link {
            id,
            opened: Instant::now(),
            outgoing,
            unsent: BytesMut::new(),
            unsent_wait: Duration::ZERO,
            next_line: 0,
            task,
            pairings: Semaphore::new(PAIRINGS_AT_ONCE_MAX).into(),
        }
    }

    /// Buffers an operation, and returns the `line` that its outcome will have.
    pub fn write(&mut self, json: &[u8], wait: Duration) -> u64 {
        self.unsent_wait = self.unsent_wait.max(wait);
        self.unsent.extend_from_slice(json);
        self.unsent.extend_from_slice(b"\n");
        self.next_line += 1;
        self.next_line - 1
    }

    /// Checks a block's proof on another thread, so that other blocks' answers and new operations don't wait for it.
    pub fn check(&self, client: &Client, block: Hash, proof: Arc<Proof>, events: Events) {
        let (id, pairings, verifier) = (self.id, self.pairings.clone(), client.config.verifier.clone());
        tokio::spawn(async move {
            let Ok(_turn) = pairings.acquire().await else { return };
            let _ = tokio::task::spawn_blocking(move || verifier.prove(block, &proof)).await;
            let _ = events.send((id, Event::Checked(block))).await;
        });
    }

    pub fn flush(&mut self) {
        if !self.unsent.is_empty() {
            // If the connection has gone, `Event::Closed` is on its way.
            let _ = self.outgoing.send((self.unsent.split().freeze(), std::mem::take(&mut self.unsent_wait)));
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
        self.pairings.close();
    }
}

async fn run(client: &Client, id: LinkId, chunks: Chunks, events: &Events) -> Result<Outcome, Error> {
    let (http, gateway) = (&client.http, id.gateway);
    // Nothing is written until the stream has opened, or else it would be lost in the proxy's buffer.
    let (start, started) = oneshot::channel::<Chunks>();
    let frames = |mut chunks: Chunks| {
        futures_util::stream::poll_fn(move |cx| chunks.poll_recv(cx).map(|chunk| Some(Ok(Frame::data(chunk?.0)))))
    };
    let body = futures_util::stream::once(started).filter_map(async |chunks| chunks.ok()).flat_map(frames);
    let open = |body| http.open(gateway, STREAM_PATH, Some((STREAM_TYPE, body)));
    let probe = async {
        tokio::time::sleep(PROBE_DELAY).await;
        open(Body::default()).await
    };
    let opening = async {
        tokio::select! {
            biased;
            response = open(StreamBody::new(body).boxed_unsync()) => (response, false),
            response = probe => (response, true),
        }
    };
    let silent = |_| http.unreachable(gateway, "the stream did not open");
    let (response, is_buffered) = tokio::time::timeout(OPEN_WAIT_MAX, opening).await.map_err(silent)?;
    let response = response?;
    if !response.status().is_success() {
        let reply = tokio::time::timeout(OPEN_WAIT_MAX, http.collect(gateway, response)).await.map_err(silent)??;
        return http.outcome_in(gateway, &reply);
    }
    let _ = events.send((id, Event::Opened)).await;
    if is_buffered {
        drop((start, response));
        return Err(combine(client, id, chunks, events).await);
    }
    let _ = start.send(chunks);
    let mut lines = Lines::new(http, gateway, response);
    loop {
        let _ = events.send((id, Event::Lines(lines.next().await?))).await;
    }
}

/// Runs until a request fails.
async fn combine(client: &Client, id: LinkId, mut chunks: Chunks, events: &Events) -> Error {
    let post =
        async |line: u64, json, wait| (line, client.combiner.post(Lane::new(id.gateway, wait), json, wait).await.0);
    let (mut numbers, mut open) = (0.., FuturesUnordered::new());
    loop {
        tokio::select! {
            Some((chunk, wait)) = chunks.recv() => {
                let lines = Lines::split(&chunk).zip(&mut numbers);
                open.extend(lines.map(|(json, line)| post(line, chunk.slice_ref(json), wait)));
            }
            Some((line, answer)) = open.next() => match answer {
                Ok(outcome) => drop(events.send((id, Event::Answer(line, outcome.into()))).await),
                Err(error) => return error,
            },
            else => return client.http.unreachable(id.gateway, "the stream was closed"),
        }
    }
}
