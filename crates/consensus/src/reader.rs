//! A replica's part in linearizable reads. It keeps its [`Row`] true, and its process's [`crate::Reads`] asks and answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Entry, Height, Identity, LedgerId};

use crate::Output;
use crate::acceptor::{Chains, Mark};
use crate::context::Context;
use crate::durations::{READER_ACTIVE_FOR, READER_RECENT_FOR};
use crate::facts::Facts;
use crate::outbox::Outbox;
use crate::reads::{Pace, Roster, Row, Word};
use crate::safety::chain::Chain;
use crate::safety::read_index::{BySlot, Heights};

const INTERVALS_BETWEEN_ROUNDS_MAX: u32 = 2;
/// More rounds in the network's longest round trip would shorten a read by little.
const ROUNDS_PER_TRIP_MAX: u32 = 5;

#[derive(Default)]
pub(crate) struct Reader {
    /// The last that was posted.
    row: Option<Row>,
    /// Another must follow, although the heights may be the same.
    is_stale: bool,
    /// The id of the last read. Those that begin between two rows share one.
    read: u64,
    begun_at: Option<Duration>,
    /// When an answer last had a height that this replica hadn't decided, and the highest of late.
    outdone: Option<(Duration, BySlot<Height>)>,
    /// The last read that each ledger has confirmed.
    fresh: BTreeMap<LedgerId, u64>,
    /// Those beside the members who may ask, ascending.
    guests: Arc<[Identity]>,
    /// Each of this validator's locks, and since when it has had that.
    locks: BTreeMap<LedgerId, (Mark, Duration)>,
}

impl Reader {
    pub fn is_active(&self, cx: &Context) -> bool {
        self.begun_at.is_some_and(|at| cx.now.monotonic < at + READER_ACTIVE_FOR)
    }

    pub fn is_recent(&self, cx: &Context) -> bool {
        self.begun_at.is_some_and(|at| cx.now.monotonic < at + READER_RECENT_FOR)
    }

    /// Whether reads may be waiting for blocks, and not just for answers.
    pub fn needs_news(&self, cx: &Context, chain: &Chain) -> bool {
        let is_lacked = |(&ledger, height): (&LedgerId, Height)| chain.decided(ledger).0 < height;
        // A shared partition with its own leader is a busy one, in which a follower that was behind soon is again.
        let is_busy = cx.ledgers().len() > 1 && cx.members.lent_term().is_none();
        self.claimed(cx).is_some_and(|heights| is_busy || cx.ledgers().iter().zip(heights).any(is_lacked))
    }

    fn claimed(&self, cx: &Context) -> Option<BySlot<Height>> {
        self.outdone.filter(|(at, _)| cx.now.monotonic < *at + 2 * READER_RECENT_FOR).map(|(_, heights)| heights)
    }

    pub fn is_fresh(&self, id: u64, ledger: LedgerId) -> bool {
        self.fresh.get(&ledger).is_some_and(|&fresh| fresh >= id)
    }

    pub fn has_been_fresh(&self, ledger: LedgerId) -> bool {
        self.fresh.contains_key(&ledger)
    }

    /// Returns the read's id.
    pub fn begin(&mut self, cx: &Context) -> u64 {
        self.begun_at = Some(cx.now.monotonic);
        self.read = self.row.as_ref().map_or(0, |row| row.read) + 1;
        self.read
    }

    /// Whether the next outputs have a read to post.
    pub fn has_unposted_read(&self) -> bool {
        self.read > self.row.as_ref().map_or(0, |row| row.read)
    }

    /// Lets a known peer ask, for as long as it is known.
    pub fn admit(&mut self, cx: &Context, peer: Identity) {
        if cx.members.everyone().committee.index_of(&peer).is_none()
            && let Err(place) = self.guests.binary_search(&peer)
        {
            self.guests = [&self.guests[..place], &[peer], &self.guests[place..]].concat().into();
            self.is_stale = true;
        }
    }

    pub fn forget(&mut self, peer: &Identity) {
        self.keep_guests(|guest| guest != peer);
    }

    fn keep_guests(&mut self, may_stay: impl Fn(&Identity) -> bool) {
        if !self.guests.iter().all(&may_stay) {
            self.guests = self.guests.iter().copied().filter(may_stay).collect();
            self.is_stale = true;
        }
    }

    /// The row, if it has changed. `knows` says who may follow.
    pub fn new_row(&mut self, facts: Facts, knows: impl Fn(&Identity) -> bool) -> Option<Row> {
        let cx = facts.cx;
        let heights = cx.ledgers().iter().map(|&ledger| Heights::of(facts, ledger));
        let roster = self.row.as_ref().map(|row| &row.roster).filter(|roster| roster.is_of(cx));
        let has_moved = self.row.as_ref().is_none_or(|row| !heights.clone().eq(row.heights.iter().copied()));
        if roster.is_some() && !(has_moved || self.is_stale || self.has_unposted_read()) {
            return None;
        }
        let roster = roster.cloned().unwrap_or_else(|| Roster::of(cx).into());
        // Keys lose their right only by a decision or a handover.
        self.keep_guests(knows);
        self.is_stale = false;
        self.note_locks(facts);
        let pace = self.row.as_ref().filter(|_| !self.has_unposted_read()).map_or_else(|| pace(facts), |row| row.pace);
        let row = Row { roster, heights: heights.collect(), guests: self.guests.clone(), read: self.read, pace };
        Some(self.row.insert(row).clone())
    }

    pub fn has_posted(&self) -> bool {
        self.row.is_some()
    }

    /// Its process has another replica's row, or none.
    pub fn post_again(&mut self) {
        self.is_stale = true;
    }

    pub fn hear(&mut self, cx: &Context, outbox: &mut Outbox, word: &Word) {
        if word.is_outdone {
            let before = self.claimed(cx).unwrap_or_default();
            self.outdone = Some((cx.now.monotonic, std::array::from_fn(|slot| before[slot].max(word.claimed[slot]))));
        }
        for (&ledger, read) in cx.ledgers().iter().zip(word.fresh).filter(|&(_, read)| read > 0) {
            if !self.is_fresh(read, ledger) {
                outbox.emit(Output::ReadsFresh);
                if self.fresh.insert(ledger, read).is_none() {
                    outbox.emit(Output::Changed);
                }
            }
        }
    }

    fn note_locks(&mut self, facts: Facts) {
        for &ledger in facts.cx.mine() {
            if let Some(lock) = facts.voter.votes(ledger).lock
                && self.locks.get(&ledger).is_none_or(|(noted, _)| *noted != lock)
            {
                self.locks.insert(ledger, (lock, facts.cx.now.monotonic));
            }
        }
    }

    /// A lock that will never be decided holds reads up until a new block replaces it. Its holders ask for that, all for
    /// the same one. Readers can't, or any follower could make a solo ledger use up its quota.
    pub fn no_ops_if_stuck(&mut self, facts: Facts) -> Vec<Entry> {
        self.note_locks(facts);
        let no_op = |&ledger: &LedgerId| {
            let ((decided, nonce), (lock, since)) = (facts.chain.decided(ledger), self.locks.get(&ledger)?);
            let is_stuck = lock.height > decided && facts.cx.now.monotonic >= *since + 2 * facts.patience();
            (is_stuck && facts.has_caught_up(ledger)).then_some(Entry::Marker { ledger, nonce, rejoin: false })
        };
        facts.cx.mine().iter().filter_map(no_op).collect()
    }
}

fn pace(facts: Facts) -> Pace {
    let (cx, interval) = (facts.cx, facts.cx.config.timing.read_interval);
    // A leader slows down when validators are short of time, and rounds then slow down with its blocks.
    let awaits_block = |&ledger: &LedgerId| {
        facts.pacemaker.promised_at(ledger).is_some_and(|since| since + interval <= cx.now.monotonic)
    };
    let intervals = if cx.ledgers().iter().all(awaits_block) { INTERVALS_BETWEEN_ROUNDS_MAX } else { 1 };
    let trips = cx.config.network.genesis().round_trips_ms.values().flat_map(BTreeMap::values);
    let least_gap = Duration::from_millis(trips.max().copied().unwrap_or(0).into()) / ROUNDS_PER_TRIP_MAX;
    Pace {
        step: interval.max(least_gap),
        gap: (interval * intervals).max(least_gap) + facts.detector.ambient_delay(),
        ambient_delay: facts.detector.ambient_delay(),
        patience: facts.patience().min(READER_ACTIVE_FOR / 3),
    }
}
