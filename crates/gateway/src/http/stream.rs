//! `/v1/stream`: one task for each stream reads lines, hands them to the partitions in batches, and writes the answers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use bytes::Bytes;
use chimera_ops::limits::OPERATION_BYTES_MAX;
use futures_util::StreamExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior};

use super::api::Api;
use super::intake::{Intake, Scratch};
use super::lines::{Line, Lines};
use super::render::Renderer;
use super::tokens::Credential;
use crate::reply::{Letter, Mailbox};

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

struct Stream {
    api: Arc<Api>,
    credential: Credential,
    mailbox: Arc<Mailbox>,
    renderer: Renderer,
    lines: Lines,
    scratch: Scratch,
    received: u64,
    answered: u64,
    unparsed: Bytes,
    unrendered: std::vec::IntoIter<Letter>,
    unsent: Vec<u8>,
}

/// Starts serving `input`, and returns the body of the response.
pub fn open(api: Arc<Api>, credential: Credential, input: Body, share_proofs: bool) -> Body {
    let (output, mut chunks) = mpsc::channel(1);
    let stream = Stream {
        renderer: Renderer::for_stream(api.clone(), share_proofs),
        api,
        credential,
        mailbox: Arc::default(),
        lines: Lines::new(OPERATION_BYTES_MAX),
        scratch: Scratch::default(),
        received: 0,
        answered: 0,
        unparsed: Bytes::new(),
        unrendered: Default::default(),
        unsent: Vec::new(),
    };
    tokio::spawn(stream.run(input.into_data_stream(), output));
    Body::from_stream(futures_util::stream::poll_fn(move |context| chunks.poll_recv(context)).map(Ok::<_, Infallible>))
}

impl Stream {
    async fn run(mut self, mut input: BodyDataStream, output: mpsc::Sender<Bytes>) {
        let (mailbox, mut ended, mut drained_at) = (self.mailbox.clone(), false, Instant::now());
        let mut watchdog = tokio::time::interval(STALL_MAX / 4);
        watchdog.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let shared = self.api.shared.clone();
        let mut drain = std::pin::pin!(shared.drain.begun());
        while !(ended && self.unparsed.is_empty() && self.answered == self.received && self.unsent.is_empty()) {
            if self.unsent.is_empty() {
                drained_at = Instant::now();
            }
            let has_room = self.received - self.answered < UNANSWERED_MAX && self.unsent.len() < UNSENT_BYTES_MAX;
            let idle = self.unsent.is_empty();
            tokio::select! {
                biased;
                slot = output.reserve(), if !idle => {
                    let Ok(slot) = slot else { break };
                    slot.send(std::mem::take(&mut self.unsent).into());
                    self.pause().await;
                }
                () = mailbox.arrival(), if self.unrendered.len() == 0 => {
                    self.unrendered = mailbox.take().into_iter();
                    self.render_slice();
                }
                () = std::future::ready(()), if self.unrendered.len() > 0 => self.render_slice(),
                () = std::future::ready(()), if has_room && !self.unparsed.is_empty() => {}
                // A line that has only begun is left unanswered, like those that follow it.
                () = &mut drain, if !ended => ended = true,
                chunk = input.next(), if has_room && !ended && self.unparsed.is_empty() => match chunk {
                    Some(Ok(chunk)) => self.unparsed = chunk,
                    Some(Err(_)) => break,
                    // The last line needs no ending.
                    None => (self.unparsed, ended) = (Bytes::from_static(b"\n"), true),
                },
                () = output.closed() => break,
                _ = watchdog.tick() => if !idle && drained_at.elapsed() > STALL_MAX { break },
            }
            if has_room && !self.unparsed.is_empty() {
                self.parse_slice();
                self.pause().await;
            }
            mailbox.set_unsent(self.unsent.len());
        }
        mailbox.close();
    }

    /// Lets this connection write, and others run, before more is parsed or rendered.
    async fn pause(&mut self) {
        if !self.unparsed.is_empty() || self.unrendered.len() > 0 {
            tokio::task::yield_now().await;
        }
    }

    fn parse_slice(&mut self) {
        let slice = self.unparsed.split_to(self.unparsed.len().min(SLICE_BYTES_MAX));
        // Asking again for each slice makes a revoked token useless on streams that are already open.
        let roles = self.api.keyring.roles(&self.credential).unwrap_or_default();
        let mut intake = Intake::new(&self.api, &roles, &self.mailbox, &mut self.scratch);
        self.lines.feed(&slice, |line| {
            match line {
                Line::Whole(json) => intake.take(self.received, json),
                Line::TooLong => intake.refuse_too_large(self.received),
            }
            self.received += 1;
        });
        intake.dispatch();
    }

    fn render_slice(&mut self) {
        let (now, end) = (Instant::now().into_std(), self.unsent.len() + SLICE_BYTES_MAX);
        let network = self.api.shared.network();
        self.unsent.reserve(SLICE_BYTES_MAX.min(ANSWER_BYTES * self.unrendered.len()));
        while self.unsent.len() < end
            && let Some(letter) = self.unrendered.next()
        {
            self.answered += 1;
            self.renderer.write(letter, &network, now, &mut self.unsent);
        }
    }
}
