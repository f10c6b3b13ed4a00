//! `/v1/stream`: one task for each stream reads lines, hands them to the partitions in batches, and writes the answers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use bytes::Bytes;
use chimera_admission::Door;
use chimera_ops::limits::READ_BYTES_MAX;
use futures_util::{FutureExt, StreamExt};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior};

use super::api::Api;
use super::caller::Caller;
use super::lines::{Line, Lines};
use super::render::Renderer;
use super::session::Session;
use crate::budget::Held;
use crate::reply::Letter;
use crate::shared::Shared;

/// A stream is not read while it has this many lines unanswered, or this many bytes of answers that the client
/// hasn't taken.
const UNANSWERED_MAX: u64 = 1 << 17;
const UNSENT_BYTES_MAX: usize = 4 << 20;
/// Input is parsed, and answers are written, in slices of this size. Other clients get their turn in between, and this
/// one verifies a block's proof while the rest of its answers are being written.
const SLICE_BYTES_MAX: usize = 32 << 10;
/// Room for a short answer, such as that to a read.
const ANSWER_BYTES: usize = 160;
/// A client that takes no answer for this long loses its stream.
const STALL_MAX: Duration = Duration::from_secs(60);
/// The last line needs no ending of its own.
const LAST_ENDING: Bytes = Bytes::from_static(b"\n");

struct Stream {
    session: Session,
    /// Its request has no stated length. The lines of one that has are all there at once, and can't come too fast.
    is_live: bool,
    lines: Lines,
    unparsed: Bytes,
    unrendered: std::vec::IntoIter<Letter>,
    /// In slices, so that a slow reader is seen to go on.
    unsent: VecDeque<Vec<u8>>,
    unsent_bytes: usize,
    held: Held,
    unwritten: watch::Sender<()>,
}

/// Tells its stream when the connection has let go of it.
struct Slice {
    bytes: Vec<u8>,
    _unwritten: watch::Receiver<()>,
}

impl AsRef<[u8]> for Slice {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Starts serving `input`, and returns the body of the response.
pub fn open(api: Arc<Api>, caller: Caller, input: Body, share_proofs: bool, is_live: bool) -> Body {
    let (output, mut chunks) = mpsc::channel(1);
    let (shared, renderer) = (api.shared.clone(), Renderer::for_stream(api.clone(), share_proofs));
    let stream = Stream {
        held: caller.holder.hold(0),
        session: Session::new(api, caller, renderer),
        is_live,
        lines: Lines::new(READ_BYTES_MAX),
        unparsed: Bytes::new(),
        unrendered: Default::default(),
        unsent: VecDeque::new(),
        unsent_bytes: 0,
        unwritten: watch::Sender::new(()),
    };
    let served = tokio::spawn(stream.run(shared, input.into_data_stream(), output));
    // A response that lacks answers must not look complete.
    let ending = served.into_stream().filter_map(async |is_whole| {
        (!is_whole.unwrap_or(false)).then_some(Err("the stream was given up with lines unanswered"))
    });
    Body::from_stream(futures_util::stream::poll_fn(move |context| chunks.poll_recv(context)).map(Ok).chain(ending))
}

impl Stream {
    /// Returns whether every line was answered.
    async fn run(mut self, shared: Arc<Shared>, input: BodyDataStream, output: mpsc::Sender<Bytes>) -> bool {
        let (mailbox, mut taken_at) = (self.session.mailbox.clone(), Instant::now());
        let (mut ended, mut is_cut_short) = (false, false);
        let mut watchdog = tokio::time::interval(STALL_MAX / 4);
        watchdog.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut input = std::pin::pin!(input.peekable());
        let mut drain = std::pin::pin!(shared.drain.begun());
        while !(ended && self.unparsed.is_empty() && self.session.unanswered() == 0 && self.unsent.is_empty()) {
            let has_room = self.session.unanswered() < UNANSWERED_MAX && self.unsent_bytes < UNSENT_BYTES_MAX;
            let idle = self.unsent.is_empty();
            tokio::select! {
                biased;
                slot = output.reserve(), if !idle => {
                    let Ok(slot) = slot else { return false };
                    slot.send(self.take_slice());
                    taken_at = Instant::now();
                    self.pause().await;
                }
                () = mailbox.arrival(), if self.unrendered.len() == 0 => {
                    if mailbox.is_broken() {
                        return false;
                    }
                    self.unrendered = mailbox.take().into_iter();
                    self.render_slice();
                }
                () = std::future::ready(()), if self.unrendered.len() > 0 => self.render_slice(),
                () = std::future::ready(()), if has_room && !self.unparsed.is_empty() => {}
                // A line that has only begun is left unanswered, like those that follow it.
                () = &mut drain, if !ended && self.unparsed.is_empty() => match input.next().now_or_never() {
                    Some(None) => (self.unparsed, ended) = (LAST_ENDING, true),
                    _ => (is_cut_short, ended) = (true, true),
                },
                chunk = input.next(), if has_room && !ended && self.unparsed.is_empty() => match chunk {
                    Some(Ok(chunk)) => self.unparsed = chunk,
                    Some(Err(_)) => return false,
                    None => (self.unparsed, ended) = (LAST_ENDING, true),
                },
                () = output.closed() => return false,
                _ = watchdog.tick() => if !idle && taken_at.elapsed() > STALL_MAX { return false },
            }
            if idle {
                taken_at = Instant::now();
            }
            if has_room && !self.unparsed.is_empty() {
                self.parse_slice();
                self.pause().await;
                if self.is_live && !ended && self.unparsed.is_empty() {
                    // The connection's own task must run before it shows whether there is more.
                    tokio::task::yield_now().await;
                    if input.as_mut().peek().now_or_never().is_none() {
                        self.session.note(Door::on_running_out);
                    }
                }
            }
            mailbox.set_unsent(self.unsent_bytes);
            self.held.set(self.unsent_bytes + self.unparsed.len() + self.lines.held_bytes());
        }
        if is_cut_short {
            // The connection drops whatever it hasn't written when the response breaks.
            let _ = tokio::time::timeout(STALL_MAX, self.unwritten.closed()).await;
        }
        !is_cut_short
    }

    /// Lets this connection write, and others run, before more is parsed or rendered.
    async fn pause(&mut self) {
        if !self.unparsed.is_empty() || self.unrendered.len() > 0 {
            tokio::task::yield_now().await;
        }
    }

    fn parse_slice(&mut self) {
        let slice = self.unparsed.split_to(self.unparsed.len().min(SLICE_BYTES_MAX));
        if self.is_live {
            self.session.note(Door::on_input);
        }
        self.session.take(|intake, received| {
            self.lines.feed(&slice, |line| {
                match line {
                    Line::Whole(json) => intake.take(*received, json),
                    Line::TooLong => intake.refuse_too_large(*received),
                }
                *received += 1;
            })
        });
    }

    fn render_slice(&mut self) {
        let mut slice = self.unsent.pop_back_if(|last| last.len() < SLICE_BYTES_MAX).unwrap_or_default();
        self.unsent_bytes -= slice.len();
        slice.reserve(SLICE_BYTES_MAX.min(ANSWER_BYTES * self.unrendered.len()));
        self.session.answer(&mut self.unrendered, &mut slice, SLICE_BYTES_MAX);
        if slice.len() >= SLICE_BYTES_MAX {
            slice.shrink_to_fit();
        }
        if !slice.is_empty() {
            self.unsent_bytes += slice.len();
            self.unsent.push_back(slice);
        }
    }

    fn take_slice(&mut self) -> Bytes {
        let slice = self.unsent.pop_front().unwrap_or_default();
        self.unsent_bytes -= slice.len();
        self.held.attach(Bytes::from_owner(Slice { bytes: slice, _unwritten: self.unwritten.subscribe() }))
    }
}
