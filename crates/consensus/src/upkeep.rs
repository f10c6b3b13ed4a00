//! A process's one queue of *upkeep*: the work that shared partitions do of their own accord.
//!
//! One rule, one change of validators, a restart or a dark ledger gives thousands of partitions something to do at the same
//! moment. If all began then, each would take the others' work for a dead leader, and its timeout votes would add to it. So a
//! replica that is at rest waits for a *shift*. Until then it does nothing about its upkeep, and none of its deadlines runs.
//!
//! Only so many shifts run at a time. That *room* grows while workers and peers answer promptly, and shrinks when they
//! don't, so upkeep takes what CPU is spare. Each cause has a [`Lane`], and the lanes take turns, so no party's backlog holds
//! up another's. Within a lane all processes keep the same order, and so reach a partition at about the same time.
//!
//! The queue only puts off what this process would begin. A replica that a booking or a validator sets to work has its shift
//! at once, so no leader's word makes anybody wait, and base chains never do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use chimera_types::{LedgerId, PartitionId, Party};

use crate::durations::{CALL_LATE_BY, PEER_LATE_BY, ROOM_REVIEW, SHIFT_MAX};

/// How many shifts run at a time: at least, when a backlog begins, and at most.
const ROOM_MIN: usize = 2;
const ROOM_AT_FIRST: usize = 8;
const ROOM_MAX: usize = 512;
/// So many shifts count as one if their blocks travel in convoys. Those that begin together share a convoy's signatures.
const SWEEP: usize = 8;
/// Workers visit their replicas in turn, so one shift for so many others that are at work gives upkeep a tenth.
const AT_WORK_PER_SHIFT: usize = 9;

/// Whose upkeep it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    /// A client waits for it.
    Awaited,
    /// An operator's news and handovers, or the ends of an account's holds.
    Party(Party),
    /// The solo rounds and merges that this ledger's outage has caused.
    Outage(LedgerId),
    /// Catching up after a start.
    Start,
    /// All else that the state has due, and comparing notes with peers.
    Chores,
}

/// A replica's lanes, each with its rank there. That is a time on which all processes agree, where there is one.
pub(crate) type Ranks = BTreeMap<Lane, u64>;

/// Where a replica stands with its upkeep.
#[derive(Default)]
pub(crate) enum Need {
    #[default]
    Nothing,
    Shift(Ranks),
    OnShift,
}

/// What a shift takes of the room, in parts of which a place has [`SWEEP`].
fn weight(is_light: bool) -> usize {
    if is_light { 1 } else { SWEEP }
}

struct Shift {
    since: Duration,
    /// It has been called, and its worker has yet to visit it.
    is_called: bool,
}

#[derive(Default)]
struct Delays {
    count: u32,
    sum: Duration,
}

impl Delays {
    /// One slow or faulty peer among many must not keep the room small.
    fn add(&mut self, delay: Duration) {
        (self.count, self.sum) = (self.count + 1, self.sum + delay.min(8 * PEER_LATE_BY));
    }

    fn exceed(&self, mean: Duration) -> bool {
        self.sum > mean * self.count
    }
}

pub(crate) struct Upkeep {
    /// None is empty.
    lanes: BTreeMap<Lane, BTreeSet<(u64, PartitionId)>>,
    /// [`Lane::Start`] is closed meanwhile.
    pub is_loading: bool,
    last_lane: Lane,
    has_served_client: bool,
    waiting: BTreeMap<PartitionId, Ranks>,
    running: BTreeMap<PartitionId, Shift>,
    /// These have outlasted their time. They go on, but take no room, or a few that are stuck would stop all others.
    overrunning: BTreeMap<PartitionId, Shift>,
    /// The waiting and running ones whose upkeep travels in convoys, and the [`weight`] of all that run.
    light: BTreeSet<PartitionId>,
    taken: usize,
    room: usize,
    room_min: usize,
    reviewed_at: Duration,
    /// Since then, how late this process's workers have answered their calls, and how late peers have.
    own_delays: Delays,
    peers_delays: Delays,
    calls: Vec<PartitionId>,
}

impl Default for Upkeep {
    fn default() -> Upkeep {
        Upkeep {
            lanes: BTreeMap::new(),
            is_loading: false,
            last_lane: Lane::Chores,
            has_served_client: false,
            waiting: BTreeMap::new(),
            running: BTreeMap::new(),
            overrunning: BTreeMap::new(),
            light: BTreeSet::new(),
            taken: 0,
            room: ROOM_AT_FIRST,
            room_min: ROOM_MIN,
            reviewed_at: Duration::ZERO,
            own_delays: Delays::default(),
            peers_delays: Delays::default(),
            calls: Vec::new(),
        }
    }
}

impl Upkeep {
    /// Says, before [`Upkeep::attend`], whether a replica has upkeep that needs no votes or leader of its own.
    pub fn set_light(&mut self, id: PartitionId, is_light: bool) {
        let has_changed = if is_light { self.light.insert(id) } else { self.light.remove(&id) };
        if has_changed && self.running.contains_key(&id) {
            self.taken = self.taken + weight(is_light) - weight(!is_light);
        }
    }

    /// Takes a replica's need after a turn, and returns whether its shift begins now.
    pub fn attend(&mut self, id: PartitionId, need: Need, now: Duration) -> bool {
        let shift = self.running.get_mut(&id).or_else(|| self.overrunning.get_mut(&id));
        let (has_shift, mut was_called) = (shift.is_some(), false);
        if let Some(shift) = shift.filter(|shift| shift.is_called) {
            (shift.is_called, was_called) = (false, true);
            self.own_delays.add(now - shift.since);
        }
        let mut begins = false;
        match need {
            Need::OnShift if has_shift => {}
            Need::OnShift => self.begin(id, now, false),
            Need::Shift(_) if was_called => begins = true,
            Need::Shift(ranks) => {
                self.end(id);
                begins = self.waiting.is_empty() && ranks.keys().any(|lane| self.is_open(lane)) && self.has_room(now);
                if begins { self.begin(id, now, false) } else { self.line_up(id, ranks) }
            }
            Need::Nothing => {
                self.end(id);
                self.line_up(id, Ranks::new());
            }
        }
        self.call_next(now);
        begins
    }

    fn begin(&mut self, id: PartitionId, now: Duration, is_called: bool) {
        self.line_up(id, Ranks::new());
        self.running.insert(id, Shift { since: now, is_called });
        self.taken += weight(self.light.contains(&id));
    }

    fn end(&mut self, id: PartitionId) {
        self.taken -= self.running.remove(&id).map_or(0, |_| weight(self.light.contains(&id)));
        self.overrunning.remove(&id);
    }

    /// Gives a replica these places, and no others.
    fn line_up(&mut self, id: PartitionId, ranks: Ranks) {
        for (lane, rank) in self.waiting.remove(&id).unwrap_or_default() {
            if self.lanes.get_mut(&lane).is_some_and(|places| places.remove(&(rank, id)) && places.is_empty()) {
                self.lanes.remove(&lane);
            }
        }
        ranks.iter().for_each(|(&lane, &rank)| _ = self.lanes.entry(lane).or_default().insert((rank, id)));
        self.waiting.extend((!ranks.is_empty()).then_some((id, ranks)));
    }

    fn is_open(&self, lane: &Lane) -> bool {
        !self.is_loading || *lane != Lane::Start
    }

    fn has_room(&mut self, now: Duration) -> bool {
        if let Some(passed) = now.checked_sub(self.reviewed_at).filter(|&passed| passed >= ROOM_REVIEW) {
            self.review(passed, now);
        }
        self.taken < self.room * SWEEP
    }

    /// A peer has answered so much later than it can. The busiest process must set the pace for all.
    pub fn on_peers_answer(&mut self, delay: Duration) {
        self.peers_delays.add(delay);
    }

    fn review(&mut self, passed: Duration, now: Duration) {
        let [own, peers] = [&mut self.own_delays, &mut self.peers_delays].map(std::mem::take);
        self.overrunning.extend(self.running.extract_if(.., |_, shift| now >= shift.since + SHIFT_MAX));
        self.taken = self.running.keys().map(|id| weight(self.light.contains(id))).sum();
        let room = match () {
            _ if self.waiting.is_empty() => ROOM_AT_FIRST,
            _ if own.exceed(CALL_LATE_BY) || peers.exceed(PEER_LATE_BY) => self.room * 3 / 4,
            _ => self.room + (passed.as_millis() / ROOM_REVIEW.as_millis()).min(peers.count.into()) as usize,
        };
        (self.room, self.reviewed_at) = (room.max(self.room_min).min(ROOM_MAX), now);
    }

    fn call_next(&mut self, now: Duration) {
        // Light shifts that began one by one would each have a convoy of their own.
        let is_sweep_due = self.running.len() <= self.room * SWEEP / 4;
        while !self.waiting.is_empty() && self.has_room(now) {
            // Every other call is for a client, however many lanes there are.
            let awaited = self.lanes.get_key_value(&Lane::Awaited).filter(|_| !self.has_served_client);
            let after = |lane| self.lanes.range((Excluded(lane), Unbounded));
            let lanes = after(self.last_lane).chain(after(Lane::Awaited)).chain(&self.lanes);
            let Some((&lane, places)) = awaited.into_iter().chain(lanes).find(|(lane, _)| self.is_open(lane)) else {
                return;
            };
            let &(_, id) = places.first().expect("no lane is empty");
            if !is_sweep_due && lane != Lane::Awaited && self.light.contains(&id) {
                return;
            }
            self.has_served_client = lane == Lane::Awaited;
            self.last_lane = if self.has_served_client { self.last_lane } else { lane };
            self.begin(id, now, true);
            self.calls.push(id);
        }
    }

    /// Takes, once in a while, how many replicas are at work for clients.
    pub fn tick(&mut self, at_work: usize, now: Duration) {
        self.room_min = ROOM_MIN.max(at_work / AT_WORK_PER_SHIFT);
        self.has_room(now);
        self.call_next(now);
    }

    pub fn has_backlog(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn waits(&self, id: PartitionId) -> bool {
        self.waiting.contains_key(&id)
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    /// The replicas that need a turn, in which their shifts begin.
    pub fn take_calls(&mut self) -> Vec<PartitionId> {
        std::mem::take(&mut self.calls)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const HOG: Lane = Lane::Party(Party::Operator(0));

    /// So many partitions have asked for a shift in one lane.
    fn backlog(count: u16) -> Upkeep {
        let mut upkeep = Upkeep::default();
        (0..count).for_each(|id| _ = upkeep.attend(PartitionId::listed(id), Need::Shift([(HOG, 0)].into()), MS));
        upkeep
    }

    fn waiting_in(upkeep: &mut Upkeep, id: u16, lane: Lane) {
        assert!(!upkeep.attend(PartitionId::listed(id), Need::Shift([(HOG, 0), (lane, 9)].into()), MS));
    }

    #[test]
    fn a_client_goes_first_and_no_lane_waits_for_anothers_backlog() {
        let mut upkeep = backlog(1_000);
        waiting_in(&mut upkeep, 998, Lane::Party(Party::Operator(1)));
        waiting_in(&mut upkeep, 999, Lane::Awaited);
        (0..4).for_each(|id| _ = upkeep.attend(PartitionId::listed(id), Need::Nothing, MS));
        let first = ROOM_AT_FIRST as u16;
        assert_eq!(upkeep.take_calls(), [999, first, 998, first + 1].map(PartitionId::listed));
    }

    #[test]
    fn shifts_that_travel_in_convoys_begin_together_and_share_a_place_unless_one_needs_an_election() {
        let (mut upkeep, mut begun) = (Upkeep::default(), 0);
        for id in (0..1_000).map(PartitionId::listed) {
            upkeep.set_light(id, true);
            begun += usize::from(upkeep.attend(id, Need::Shift([(HOG, 0)].into()), MS));
        }
        assert_eq!(begun, SWEEP * ROOM_AT_FIRST);
        upkeep.set_light(PartitionId::listed(0), false);
        let calls = (1..=3 * begun / 4).map(|id| {
            upkeep.attend(PartitionId::listed(id as u16), Need::Nothing, MS);
            upkeep.take_calls().len()
        });
        assert_eq!(Vec::from_iter(calls.filter(|&count| count > 0)), [3 * begun / 4 - (SWEEP - 1)]);
    }

    #[test]
    fn while_logs_are_being_opened_only_a_replica_that_is_awaited_catches_up() {
        let mut upkeep = Upkeep { is_loading: true, ..Upkeep::default() };
        for (id, lanes) in [(0, &[Lane::Start][..]), (1, &[Lane::Start, Lane::Awaited])] {
            let ranks = lanes.iter().map(|&lane| (lane, 0)).collect();
            assert!(!upkeep.attend(PartitionId::listed(id), Need::Shift(ranks), MS));
        }
        assert_eq!(upkeep.take_calls(), [PartitionId::listed(1)]);
        upkeep.is_loading = false;
        upkeep.tick(0, MS);
        assert_eq!(upkeep.take_calls(), [PartitionId::listed(0)]);
    }

    /// The room after ten seconds of shifts that take 100 ms each, in which workers and peers answer this late.
    fn room_with(own_delay: Duration, peers_delay: Duration, at_work: usize) -> usize {
        let mut upkeep = backlog(20_000);
        for now in (1..100).map(|round| 100 * MS * round) {
            upkeep.tick(at_work, now);
            Vec::from_iter(upkeep.running.keys().copied()).into_iter().for_each(|id| {
                upkeep.attend(id, Need::Nothing, now);
            });
            for id in upkeep.take_calls() {
                upkeep.attend(id, Need::OnShift, now + own_delay);
                upkeep.on_peers_answer(peers_delay);
            }
        }
        upkeep.room
    }

    #[test]
    fn upkeep_takes_what_is_spare_here_and_at_peers_and_at_least_a_tenth() {
        assert!(room_with(MS, MS, 0) > 100);
        assert_eq!([room_with(20 * MS, MS, 0), room_with(MS, 40 * MS, 0)], [ROOM_MIN; 2]);
        assert_eq!(room_with(20 * MS, 40 * MS, 900), 100);
    }

    #[test]
    fn shifts_that_never_end_hold_up_the_others_only_for_a_while() {
        let mut upkeep = backlog(100);
        let called = [SHIFT_MAX / 2, 2 * SHIFT_MAX].map(|now| {
            upkeep.tick(0, now);
            upkeep.take_calls().len()
        });
        assert_eq!(called, [0, ROOM_AT_FIRST]);
    }
}
