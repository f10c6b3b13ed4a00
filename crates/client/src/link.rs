//! One `/v1/stream` connection: lines out, and whole lines back.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use chimera_ops::Outcome;
use chimera_types::{Hash, Proof};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinHandle;

use crate::http::{Body, Lines, STREAM_PATH, STREAM_TYPE};
use crate::{Client, Error};

const OPEN_WAIT_MAX: Duration = Duration::from_secs(5);
/// A pairing takes over a millisecond, and the partitions together may decide a block every two.
const PAIRINGS_AT_ONCE_MAX: usize = 4;

/// Tells a connection from the earlier ones to the same gateway.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct LinkId {
    pub gateway: usize,
    pub serial: u64,
}

pub(crate) enum Event {
    Opened,
    /// One or more complete lines.
    Lines(Bytes),
    /// The answer to all that is in flight: the error with which the stream was refused, or why it broke.
    Closed(Box<Result<Outcome, Error>>),
    /// A fetch of handovers for this connection's certificates has ended.
    CaughtUp(Result<(), Error>),
    /// The proof that this connection brought for a block has been checked, and is remembered if it is good.
    Checked(Hash),
}

pub(crate) type Events = mpsc::Sender<(LinkId, Event)>;

/// Closes when dropped.
pub(crate) struct Link {
    pub id: LinkId,
    /// Holds only operations in flight, which the stream bounds.
    outgoing: mpsc::UnboundedSender<Bytes>,
    unsent: BytesMut,
    next_line: u64,
    task: JoinHandle<()>,
    pairings: Arc<Semaphore>,
}

impl Link {
    pub fn open(client: Client, id: LinkId, events: Events) -> Link {
        let (outgoing, mut chunks) = mpsc::unbounded_channel();
        let frames =
            futures_util::stream::poll_fn(move |cx| chunks.poll_recv(cx).map(|chunk| Some(Ok(Frame::data(chunk?)))));
        let task = tokio::spawn(async move {
            let end = receive(&client, id, StreamBody::new(frames).boxed_unsync(), &events).await;
            let _ = events.send((id, Event::Closed(Box::new(end)))).await;
        });
        Link {
            id,
            outgoing,
            unsent: BytesMut::new(),
            next_line: 0,
            task,
            pairings: Semaphore::new(PAIRINGS_AT_ONCE_MAX).into(),
        }
    }

    /// Buffers an operation, and returns the `line` that its outcome will have.
    pub fn write(&mut self, json: &[u8]) -> u64 {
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
            let _ = self.outgoing.send(self.unsent.split().freeze());
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
        self.pairings.close();
    }
}

async fn receive(client: &Client, id: LinkId, body: Body, events: &Events) -> Result<Outcome, Error> {
    let (http, gateway) = (&client.http, id.gateway);
    let opening = http.open(gateway, STREAM_PATH, Some((STREAM_TYPE, body)));
    let silent = |_| http.unreachable(gateway, "the stream did not open");
    let response = tokio::time::timeout(OPEN_WAIT_MAX, opening).await.map_err(silent)??;
    if !response.status().is_success() {
        let reply = tokio::time::timeout(OPEN_WAIT_MAX, http.collect(gateway, response)).await.map_err(silent)??;
        return http.outcome_in(gateway, &reply);
    }
    let _ = events.send((id, Event::Opened)).await;

    let mut lines = Lines::new(http, gateway, response);
    loop {
        let _ = events.send((id, Event::Lines(lines.next().await?))).await;
    }
}
