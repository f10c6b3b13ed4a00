//! Questions that go to one peer at a time, and whose answers may be large.
//!
//! On a narrow link an answer can take any time, and each repeat of its question puts another copy on that link. So the
//! wait follows how long answers take, and one that comes late still counts. It also shows that the link was busy until
//! then, so the wait for the last question starts over. Otherwise each copy would make the next overdue, for good.
//! An answer that is seen to arrive has its [`Leeway`] besides.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::Identity;

use super::leeway::Leeway;
use crate::Message;
use crate::durations::{ARRIVAL_GAP, FETCH_TIMEOUT, TRANSFER_MAX};
use crate::peers::FailureDetector;

#[derive(Default)]
pub(crate) struct Inquiry {
    /// Those who owe an answer, and since when.
    open: BTreeMap<Identity, Duration>,
    /// The last question, while it is open: to whom, when, and when its answer is overdue.
    last: Option<(Identity, Duration, Duration)>,
    /// What that question allowed for a short answer.
    timeout: Duration,
    transfer: Duration,
    /// An answer is under way and overdue, and none has come since. Even the answers to probes may be queued behind it.
    is_congested: bool,
    /// Whose answer, or next slice, is awaited, and since when.
    awaited: Option<(Identity, Duration)>,
    leeway: Leeway,
}

impl Inquiry {
    /// What goes ahead of each question. A peer answers in order, so once that is back the rest is under way.
    pub fn probe(now: Duration) -> Message {
        Message::Ping { sent_us: now.as_micros() as u64 }
    }

    /// Returns when the answer is overdue. A short one would take less than `timeout`.
    pub fn ask(&mut self, detector: &FailureDetector, peer: Identity, now: Duration, timeout: Duration) -> Duration {
        self.is_congested |=
            self.last.is_some_and(|(other, at, due)| now >= due && detector.has_answered_probe(&other, at));
        if self.is_congested {
            self.transfer = longer(self.transfer);
        }
        if let Some((_, at)) = self.awaited.replace((peer, now)).filter(|(other, _)| detector.is_arriving(other)) {
            self.leeway.on_repeat(now - at);
        }
        self.open.entry(peer).or_insert(now);
        self.timeout = timeout;
        self.last.insert((peer, now, now + timeout + self.transfer)).2
    }

    /// The peer is asked for a further slice of its answer.
    pub fn go_on_with(&mut self, peer: Identity, now: Duration) {
        self.awaited = Some((peer, now));
    }

    /// Puts off the next question while the awaited answer arrives.
    pub fn prolong(&self, detector: &FailureDetector, now: Duration, next_at: &mut Duration) {
        if self.awaited.is_some_and(|(peer, at)| detector.is_arriving(&peer) && self.leeway.covers(now - at)) {
            *next_at = (now + ARRIVAL_GAP).max(*next_at);
        }
    }

    /// Whether the peer is still sending an answer, which would be taken for that to a new question. It isn't if a later
    /// probe is back.
    pub fn is_answering(&self, detector: &FailureDetector, peer: &Identity) -> bool {
        let is_under_way = |&at: &Duration| !detector.has_answered_probe(peer, at + Duration::from_micros(1));
        detector.is_arriving(peer) && self.open.get(peer).is_some_and(is_under_way)
    }

    /// How long an answer may take for its size.
    pub fn transfer(&self) -> Duration {
        self.transfer
    }

    /// Returns whether the peer owed an answer. A late one puts off the time of the next question.
    pub fn on_answer(&mut self, peer: &Identity, now: Duration, next_at: Option<&mut Duration>) -> bool {
        if let Some(&since) = self.open.get(peer) {
            if let Some((_, at)) = self.awaited.filter(|(awaited, _)| awaited == peer) {
                self.leeway.on_answer(now - at);
            }
            self.transfer = (2 * (now - since)).saturating_sub(FETCH_TIMEOUT).min(longer(self.transfer));
            if let Some(((asked, _, due), next_at)) = self.last.as_mut().zip(next_at)
                && asked != peer
                && next_at == due
            {
                *due = (now + self.timeout + self.transfer).max(*due);
                *next_at = *due;
            }
        }
        self.close(peer)
    }

    /// The same for a reply that says nothing of how long an answer takes.
    pub fn close(&mut self, peer: &Identity) -> bool {
        self.last.take_if(|(asked, ..)| asked == peer);
        self.awaited.take_if(|(awaited, _)| awaited == peer);
        let was_open = self.open.remove(peer).is_some();
        self.is_congested &= !was_open;
        was_open
    }
}

/// One question at most doubles the whole wait, so a peer that is slow on purpose gains little.
pub(super) fn longer(transfer: Duration) -> Duration {
    (2 * transfer + FETCH_TIMEOUT).min(TRANSFER_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{context, peer};

    #[test]
    fn only_a_peer_that_has_answered_the_probe_lengthens_the_wait_and_a_prompt_answer_ends_that() {
        let (mut cx, mut detector, mut inquiry) = (context(0), FailureDetector::default(), Inquiry::default());
        let waits = [(1, false), (2, true), (3, true), (4, true)].map(|(index, is_there)| {
            let now = cx.now.monotonic;
            let due = inquiry.ask(&detector, peer(index), now, FETCH_TIMEOUT);
            if is_there {
                detector.on_message(&cx, peer(index));
                detector.on_pong(&cx, peer(index), now.as_micros() as u64);
            }
            cx.now.monotonic = due;
            due - now
        });
        assert_eq!(waits, [1, 1, 2, 4].map(|times| times * FETCH_TIMEOUT));
        inquiry.ask(&detector, peer(5), cx.now.monotonic, FETCH_TIMEOUT);
        assert_eq!(
            [2, 2, 6, 5].map(|index| inquiry.on_answer(&peer(index), cx.now.monotonic, None)),
            [true, false, false, true]
        );
        assert_eq!(inquiry.transfer(), Duration::ZERO);
    }
}
