//! What pings show: that a leader is slow or gone, or that everyone is slow.
//!
//! When validators are short of CPU or bandwidth, a new leader doesn't help, and the change costs more of both. So
//! timeouts and the pace follow the *ambient* delay: how late several peers answer.

use std::collections::VecDeque;
use std::time::Duration;

use chimera_types::{Application, Disk, Identity, LedgerId};

use super::Replica;
use crate::Message;

const SAMPLES_MAX: usize = 5;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(4);
/// Faulty peers can make the delay seem this long.
const AMBIENT_MAX: Duration = Duration::from_millis(1_500);
/// A change of leader takes about this many round trips.
const TRIPS_PER_TIMEOUT: u32 = 6;
/// The round trips to a peer's first answer, with the connection to make.
const COLD_TRIPS: u32 = 3;
/// Unanswered hails keep counting against a peer while they are no further apart than this.
const HAIL_MEMORY: Duration = Duration::from_secs(3);
/// A leader that answers this much later than the round trip, several times in a row, is slow.
const SLOW_BY: Duration = Duration::from_millis(120);
pub(super) const SLOW_PONGS: u32 = 3;

#[derive(Default)]
pub(super) struct Ambient {
    /// For a few peers: when each last answered, and how much later than the round trip.
    samples: VecDeque<(Identity, Duration, Duration)>,
    /// Their lower median.
    pub delay: Duration,
}

impl Ambient {
    fn record(&mut self, peer: Identity, lateness: Duration, now: Duration) {
        self.samples.retain(|&(other, ..)| other != peer);
        self.samples.truncate(SAMPLES_MAX - 1);
        self.samples.push_front((peer, now, lateness));
        self.revise(now);
    }

    pub fn revise(&mut self, now: Duration) {
        self.samples.retain(|&(_, at, _)| now < at + SAMPLE_LIFETIME);
        let mut delays: Vec<_> = self.samples.iter().map(|&(.., lateness)| lateness).collect();
        delays.sort_unstable();
        self.delay = if delays.len() < 2 { Duration::ZERO } else { delays[(delays.len() - 1) / 2].min(AMBIENT_MAX) };
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// How long to wait for anything before any ballot has failed.
    pub(super) fn patience(&self) -> Duration {
        self.cx.config.timing.timeout + TRIPS_PER_TIMEOUT * self.ambient.delay
    }

    pub(super) fn ping(&mut self, peers: impl IntoIterator<Item = Identity>) {
        self.outbox.send(peers, Message::Ping { sent_us: self.cx.now.monotonic.as_micros() as u64 });
    }

    pub(super) fn on_pong(&mut self, from: Identity, sent_us: u64) {
        let (sent, now, everyone) = (Duration::from_micros(sent_us), self.cx.now.monotonic, self.cx.members.everyone());
        let connected = self.peers[&from].connected_at.is_some_and(|at| at <= sent);
        let Some(region) = everyone.region_of(&from).filter(|_| connected && from != self.cx.me) else { return };
        let lateness = now.saturating_sub(sent + self.round_trip_to(&everyone.regions[region].name));
        self.ambient.record(from, lateness, now);
        for ledger in self.cx.mine().to_vec() {
            if self.cx.members.leader(&self.ballot_of(ledger)) == from {
                let slow = lateness > SLOW_BY + (self.timeout(ledger) - self.cx.config.timing.timeout);
                let pace = &mut self.side_mut(ledger).pace;
                pace.slow_pongs = if slow { pace.slow_pongs + 1 } else { 0 };
            }
        }
    }

    /// Pings a peer that may soon lead.
    pub(super) fn hail(&mut self, peer: Identity) {
        let now = self.cx.now.monotonic;
        let state = self.peers.entry(peer).or_default();
        let unbroken = now < std::mem::replace(&mut state.last_hailed_at, now) + HAIL_MEMORY;
        state.hailed_at = Some(state.hailed_at.filter(|_| unbroken).unwrap_or(now));
        self.ping([peer]);
    }

    /// Whether a validator has left a hail unanswered. A whole region or ledger often fails together.
    pub(super) fn ignores_hail(&self, ledger: LedgerId, member: &Identity) -> bool {
        self.ignores_hail_since(ledger, member, Duration::ZERO)
    }

    /// The same, if it could not have answered before `since`.
    pub(super) fn ignores_hail_since(&self, ledger: LedgerId, member: &Identity, since: Duration) -> bool {
        let placement = self.cx.members.everyone();
        let Some((peer, region)) = self.peers.get(member).zip(placement.region_of(member)) else { return false };
        let trips = if peer.connected_at.is_some() { 1 } else { COLD_TRIPS };
        let patience = trips * self.round_trip_to(&placement.regions[region].name) + self.timeout(ledger) / 4;
        peer.hailed_at.is_some_and(|at| self.cx.now.monotonic >= at.max(since) + patience)
    }

    /// Whether a validator is fit to be chosen as a leader or a hub, as far as this replica knows.
    pub(super) fn seems_alive(&self, ledger: LedgerId, member: &Identity) -> bool {
        !self.is_down(member) && !self.ignores_hail(ledger, member)
    }

    pub(super) fn probe_if_leader(&mut self, peer: Identity) {
        if self.is_leading(&peer) {
            self.ping([peer]);
        }
    }

    /// While there is work, pings the leaders, and others to compare them with.
    pub(super) fn sound_out(&mut self) {
        self.ambient.revise(self.cx.now.monotonic);
        let busy = !self.mempool.is_empty() || self.reads.is_recent(self.cx.now.monotonic);
        let mut peers = Vec::new();
        for &ledger in self.cx.ledgers().iter().filter(|&&ledger| busy || self.awaits_progress(ledger)) {
            let (ballot, hubs) = (self.ballot_of(ledger), &self.sides[&ledger].hubs);
            peers.extend([self.cx.members.leader(&ballot), self.cx.members.successor(&ballot)]);
            let turn = (self.cx.now.wall_ms / 1_000) as usize + usize::from(self.cx.me.0[0]);
            peers.extend(hubs.get(1 + turn % hubs.len().saturating_sub(1).max(1)));
        }
        peers.retain(|peer| *peer != self.cx.me);
        self.ping(peers);
    }
}
