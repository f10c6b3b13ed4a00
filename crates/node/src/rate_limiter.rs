//! Limits how much of a worker each peer can use, in all of its partitions together.
//!
//! The transport shares out frames and bytes, but a frame of ten bytes can ask for megabytes from the disk, and one of
//! a few kilobytes for dozens of pairings. The replica bounds what any one message costs. Here peers are charged the CPU
//! time that their messages take, and the messages of a peer that is too far in debt are dropped. Every sender repeats
//! what goes unanswered.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use chimera_consensus::{Message, Now};
use chimera_types::{Identity, PartitionId, Party};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::Replica;

/// The CPU time that a bucket can use at once, beyond its share.
const BURST: Duration = Duration::from_millis(100);
/// An entry that is rejected costs this many times as much. Bursts are for backlogs, and others wait while one lasts.
const WASTE_FACTOR: u32 = 8;
/// The debt of all buckets together that no single one reaches, and how much more of it raises the price by one part.
const TOTAL_CREDIT: Duration = Duration::from_millis(400);
const DEBT_PER_PART: Duration = Duration::from_millis(5);
const PARTS_MAX: u32 = 1_000;
/// Answers of up to 2 MiB each pile up until the turn ends. No replica has more than this many requests out.
const FETCHES_PER_TURN_MAX: usize = 9;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Bucket {
    Validator(Identity),
    /// A follower or an unknown peer.
    Peer(Identity),
    /// New identities cost nothing, so the followers of one party also pay together, and so do all unknown peers.
    Party(Party),
    UnknownPeers,
}

impl Bucket {
    /// Its share of the thread is at most one part in this many.
    fn parts(self) -> u32 {
        if matches!(self, Bucket::Party(_)) { 2 } else { 4 }
    }

    fn credit(self) -> Duration {
        BURST * self.parts()
    }
}

/// What a process knows a peer to be, in any of its partitions.
#[derive(Clone, Copy)]
pub(crate) enum Sender {
    Validator,
    Follower,
    Unknown,
}

impl Sender {
    pub fn of(is_validator: bool, is_known: bool) -> Sender {
        match (is_validator, is_known) {
            (true, _) => Sender::Validator,
            (false, true) => Sender::Follower,
            (false, false) => Sender::Unknown,
        }
    }
}

pub(crate) struct RateLimiter {
    debts: Mutex<Debts>,
    started: Instant,
    /// When the worker's current round began, and how often each peer has fetched in it.
    round: Duration,
    fetches: Mutex<BTreeMap<(Identity, PartitionId), usize>>,
}

#[derive(Default)]
struct Debts {
    /// When each will have been worked off.
    until: BTreeMap<Bucket, Duration>,
    /// The same for all of them together, whose share is half of the thread.
    total_until: Duration,
}

impl Debts {
    fn review(&mut self, now: Duration) {
        self.until.retain(|_, until| *until > now);
    }

    fn is_overdrawn(&self, bucket: Bucket, now: Duration) -> bool {
        self.until.get(&bucket).is_some_and(|until| *until > now + bucket.credit())
    }

    /// A third of a ledger may be faulty. So while all buckets together are beyond their share, the price rises until
    /// they aren't. That holds back heavy users, and a light one still stays within its credit.
    fn charge(&mut self, buckets: impl Iterator<Item = Bucket>, spent: Duration, now: Duration) {
        self.total_until = self.total_until.max(now) + 2 * spent;
        let crowding = (self.total_until - now).saturating_sub(TOTAL_CREDIT).div_duration_f32(DEBT_PER_PART) as u32;
        for bucket in buckets {
            *self.until.entry(bucket).or_insert(now) += spent * bucket.parts().max(crowding.min(PARTS_MAX));
        }
    }
}

/// The counters that tell what a message has cost.
#[derive(Clone, Copy, Default)]
struct Reading {
    cpu_time: Duration,
    rejected_entries: u64,
    download_steps: u64,
}

impl Reading {
    fn of(replica: &Replica) -> Reading {
        let (rejected_entries, download_steps) = (replica.rejected_entries(), replica.download_steps());
        Reading { cpu_time: cpu_time(), rejected_entries, download_steps }
    }

    fn price_since(self, before: Reading) -> Duration {
        if self.download_steps > before.download_steps {
            return Duration::ZERO;
        }
        let factor = if self.rejected_entries > before.rejected_entries { WASTE_FACTOR } else { 1 };
        self.cpu_time.saturating_sub(before.cpu_time) * factor
    }
}

impl RateLimiter {
    pub fn new() -> RateLimiter {
        RateLimiter {
            debts: Mutex::default(),
            started: Instant::now(),
            round: Duration::ZERO,
            fetches: Mutex::default(),
        }
    }

    pub fn begin_round(&mut self, now: Instant) {
        self.round = now - self.started;
        self.fetches.get_mut().clear();
        self.debts.get_mut().review(self.round);
    }

    /// Gives the replica a message, unless its sender has had its share. Returns whether it did.
    pub fn deliver(&self, replica: &mut Replica, from: Identity, message: Message, now: Now) -> bool {
        // Blocks and votes are the partition's own work, and may take the whole thread.
        if replica.is_routine(&from, &message) {
            replica.receive(from, message, now);
            return true;
        }
        replica.finish_proposal();
        let before = Reading::of(replica);
        let buckets = buckets(replica, from, &message);
        let overdrawn = buckets.iter().flatten().any(|&bucket| self.debts.lock().is_overdrawn(bucket, self.round));
        if overdrawn || (is_fetch(&message) && !self.count_fetch(from, replica.sets().partition())) {
            return false;
        }
        let has_started = || replica.sets().ledgers().iter().any(|&ledger| replica.has_started(ledger));
        let old_sets =
            (matches!(message, Message::Handovers(_)) && !has_started()).then(|| replica.sets().latest_ids());
        replica.receive(from, message, now);
        // A newcomer has nothing better to do than to verify true handovers, and there may be years of them.
        if old_sets.is_some_and(|old| old != replica.sets().latest_ids()) {
            return true;
        }
        self.debts.lock().charge(buckets.into_iter().flatten(), Reading::of(replica).price_since(before), self.round);
        true
    }

    /// Does the work that a signal of the convoy engine brings, unless its sender has had its share. Returns whether it did.
    pub fn meter(&mut self, from: Identity, sender: Sender, work: impl FnOnce()) -> bool {
        let buckets = match sender {
            Sender::Validator => [Some(Bucket::Validator(from)), None],
            Sender::Follower => [Some(Bucket::Peer(from)), None],
            Sender::Unknown => [Some(Bucket::Peer(from)), Some(Bucket::UnknownPeers)],
        };
        if buckets.iter().flatten().any(|&bucket| self.debts.lock().is_overdrawn(bucket, self.round)) {
            return false;
        }
        let before = cpu_time();
        work();
        self.debts.lock().charge(buckets.into_iter().flatten(), cpu_time().saturating_sub(before), self.round);
        true
    }

    /// Returns whether the fetch is within the limit.
    fn count_fetch(&self, from: Identity, partition: PartitionId) -> bool {
        let mut fetches = self.fetches.lock();
        let count = fetches.entry((from, partition)).or_default();
        *count += 1;
        *count <= FETCHES_PER_TURN_MAX
    }
}

fn is_fetch(message: &Message) -> bool {
    matches!(
        message,
        Message::Fetch { .. }
            | Message::FetchPiece(_)
            | Message::FetchLine(_)
            | Message::FetchHeaders { .. }
            | Message::FetchSlice { .. }
    )
}

fn buckets(replica: &Replica, from: Identity, message: &Message) -> [Option<Bucket>; 2] {
    if replica.is_validator(&from) {
        return [Some(Bucket::Validator(from)), None];
    }
    let group = match (replica.account_of(&from), message) {
        (Some(party), _) => Some(Bucket::Party(party)),
        // Other unknown peers must not keep a new follower out.
        (None, Message::Introduce { .. }) => None,
        (None, _) => Some(Bucket::UnknownPeers),
    };
    [Some(Bucket::Peer(from)), group]
}

/// Unlike the clock's time, this doesn't charge a peer for a busy machine.
pub(crate) fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The part of a minute that so many validators take with endless messages of 10 ms, and how many of one more
    /// validator's light messages are dropped meanwhile.
    fn taken_by(flooders: u8) -> (f64, usize) {
        let (mut debts, mut now, mut taken, mut dropped) = (Debts::default(), Duration::ZERO, Duration::ZERO, 0);
        let (heavy, light, minute) = (Duration::from_millis(10), Duration::from_micros(100), Duration::from_secs(60));
        while now < minute {
            debts.review(now);
            let mut spent = Duration::ZERO;
            for bucket in (0..flooders).map(|number| Bucket::Validator(Identity([number; 32]))) {
                if !debts.is_overdrawn(bucket, now) {
                    debts.charge([bucket].into_iter(), heavy, now);
                    spent += heavy;
                }
            }
            let correct = Bucket::Validator(Identity([255; 32]));
            dropped += usize::from(debts.is_overdrawn(correct, now));
            debts.charge([correct].into_iter(), light, now);
            (taken, now) = (taken + spent, now + spent.max(2 * heavy));
        }
        (taken.as_secs_f64() / minute.as_secs_f64(), dropped)
    }

    #[test]
    fn a_peer_pays_for_a_slow_message_unless_it_brought_a_snapshot_that_was_asked_for() {
        let (peer, cpu_time) = (Bucket::Validator(Identity([1; 32])), Duration::from_secs(2));
        let is_shut_out = |download_steps| {
            let (mut debts, after) = (Debts::default(), Reading { cpu_time, download_steps, rejected_entries: 0 });
            debts.charge([peer].into_iter(), after.price_since(Reading::default()), Duration::ZERO);
            debts.is_overdrawn(peer, cpu_time)
        };
        assert_eq!([0, 1].map(is_shut_out), [true, false]);
    }

    #[test]
    fn signals_are_dropped_once_their_sender_or_all_unknown_peers_have_had_their_share() {
        let (mut limiter, peer) = (RateLimiter::new(), |number| Identity([number; 32]));
        let spin = || {
            let until = cpu_time() + BURST / 4;
            while cpu_time() < until {}
        };
        let mut served =
            |sender, peers: [u8; 8]| peers.into_iter().filter(|&it| limiter.meter(peer(it), sender, spin)).count();
        assert!((1..=4).contains(&served(Sender::Validator, [1; 8])));
        assert!((1..=4).contains(&served(Sender::Unknown, [2, 3, 4, 5, 6, 7, 8, 9])));
        assert!(limiter.meter(peer(10), Sender::Follower, || {}));
    }

    #[test]
    fn one_validator_gets_a_quarter_of_the_thread_and_any_number_about_half() {
        for (flooders, most) in [(1, 0.26), (4, 0.52), (48, 0.53)] {
            let (taken, dropped) = taken_by(flooders);
            assert!(taken < most && dropped == 0, "{flooders} took {taken}, and {dropped} were dropped");
        }
    }
}
