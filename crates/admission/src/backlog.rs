//! The new bookings that wait in a gateway, since a partition's [window](crate::window) is full.
//!
//! A burst or a change of leader makes a queue that goes away by itself, and is waited out. Overload makes one that stays
//! while more keeps coming. Whoever has waited long by then is turned away, and the partition counts as *crowded*: its gate
//! admits little more than the window, so that the rest of the crowd has its answer at once. Clients take turns, and one
//! that has less than its share of the window is never turned away.

use std::sync::Arc;

use crate::gate::{Gate, WORK_IN_FLIGHT_MAX};
use crate::window::{STALLED_FROM_MS, Sent, Window};
use crate::{Client, Queues};

/// How long a booking may wait while others finish and more arrive.
const WAIT_MAX_MS: u64 = 250;
/// What a stalled partition admits: about 50 bookings.
const STALLED_WORK: u64 = 600;
/// A crowded partition's queue is one in this many parts of its window.
const WINDOWS_PER_QUEUE: u64 = 16;
/// How long it stays crowded after the last booking was turned away.
const CROWDED_FOR_MS: u64 = 1_000;

struct Waiting<T> {
    item: T,
    work: u64,
    /// By the window's clock.
    came_ms: u64,
}

pub struct Backlog<T> {
    gate: Arc<Gate>,
    window: Window,
    queues: Queues<Waiting<T>>,
    /// By the window's clock.
    last_came_ms: u64,
    crowded_until_ms: Option<u64>,
    is_stalled: bool,
}

/// The bookings that have ended their wait.
pub struct Release<T> {
    pub admitted: Vec<T>,
    pub turned_away: Vec<T>,
}

impl<T> Backlog<T> {
    pub fn new(gate: Arc<Gate>) -> Backlog<T> {
        gate.set_room(WORK_IN_FLIGHT_MAX, true);
        let (window, queues, last_came_ms, crowded_until_ms, is_stalled) = Default::default();
        Backlog { gate, window, queues, last_came_ms, crowded_until_ms, is_stalled }
    }

    pub fn push(&mut self, client: Client, work: u64, item: T, now_ms: u64) {
        self.last_came_ms = self.window.served_ms(now_ms);
        self.queues.push(client, Waiting { item, work, came_ms: self.last_came_ms });
    }

    /// Takes out what fits beside the batches `in_flight`, and what has waited too long. Then it sets the gate.
    pub fn release(&mut self, in_flight: impl Iterator<Item = Sent>, now_ms: u64) -> Release<T> {
        let (mut work, oldest_ms) =
            in_flight.fold((0, now_ms), |(work, ms), sent| (work + sent.work, ms.min(sent.at_ms)));
        self.is_stalled = now_ms - oldest_ms > STALLED_FROM_MS;
        let has_refused = self.gate.take_refused();
        if has_refused {
            self.last_came_ms = self.window.served_ms(now_ms);
        }
        let window = self.window.work(self.crowded_until_ms.is_some());
        // Full validators commit in lumps, so a light client may have had no turn yet. All of those fit in one window.
        let late = self.queues.take_late(|client, waiting| {
            self.last_came_ms > waiting.came_ms + WAIT_MAX_MS && !self.gate.is_within_share(client, window)
        });
        let (mut admitted, turned_away) = (Vec::new(), Vec::from_iter(late.into_iter().map(|waiting| waiting.item)));
        if has_refused || !turned_away.is_empty() {
            self.crowded_until_ms = Some(now_ms + CROWDED_FOR_MS);
        }
        self.crowded_until_ms.take_if(|until_ms| now_ms >= *until_ms);

        let window = self.window.work(self.crowded_until_ms.is_some());
        while work < window
            && let Some(waiting) = self.queues.pop()
        {
            work += waiting.work;
            admitted.push(waiting.item);
        }
        let room = match self.crowded_until_ms {
            _ if self.is_stalled => STALLED_WORK,
            Some(_) => WORK_IN_FLIGHT_MAX.min(window + window / WINDOWS_PER_QUEUE),
            None => WORK_IN_FLIGHT_MAX,
        };
        self.gate.set_room(room, !self.is_stalled);
        Release { admitted, turned_away }
    }

    /// Takes out those whose clients won't wait any longer.
    pub fn withdraw(&mut self, is_over: impl Fn(&T) -> bool) -> Vec<T> {
        self.queues.withdraw(|waiting| is_over(&waiting.item)).into_iter().map(|waiting| waiting.item).collect()
    }

    /// A batch with this `work` leaves, while so much is in flight `ahead` of it.
    pub fn send(&self, work: u64, ahead: u64, now_ms: u64) -> Sent {
        self.window.send(work, ahead, now_ms)
    }

    pub fn finish(&mut self, sent: Sent, now_ms: u64) {
        self.window.finish(sent, self.crowded_until_ms.is_some(), now_ms);
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Whether the gate is narrowed, so that [`Backlog::release`] must go on although nothing is in flight.
    pub fn is_narrowed(&self) -> bool {
        self.is_stalled || self.crowded_until_ms.is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::Permit;

    const WORK: u64 = 12;
    const STEP_MS: u64 = 50;
    const TRIP_MS: u64 = 250;

    #[derive(Default)]
    struct Seen {
        turned_away: usize,
        /// When each finished booking came, and how long it took.
        waits: Vec<(u64, u64)>,
        /// How long the oldest unfinished one had waited by the end.
        left_ms: u64,
    }

    impl Seen {
        fn longest_from(&self, since_ms: u64) -> u64 {
            let waits = self.waits.iter().filter(|(came_ms, _)| *came_ms >= since_ms);
            waits.fold(self.left_ms, |longest, &(_, ms)| longest.max(ms))
        }
    }

    /// For some seconds, two clients offer so many bookings in each step, to a partition that is a trip away and finishes so
    /// many in each.
    fn serve_for(
        (seconds, trip_ms): (u64, u64),
        offered: impl Fn(u64) -> [u64; 2],
        capacity: impl Fn(u64) -> usize,
    ) -> [Seen; 2] {
        let (gate, mut seen) = (Arc::<Gate>::default(), <[Seen; 2]>::default());
        let (mut backlog, mut sent) = (Backlog::new(gate.clone()), VecDeque::<(Sent, (usize, u64, Permit))>::new());
        for now_ms in (0..seconds * 1_000).step_by(STEP_MS as usize) {
            for (index, count) in offered(now_ms).into_iter().enumerate() {
                let client = Client::numbered(index as u64);
                for _ in 0..count {
                    match gate.admit(client, WORK, 0) {
                        Some(permit) => backlog.push(client, WORK, (index, now_ms, permit), now_ms),
                        None => seen[index].turned_away += 1,
                    }
                }
            }
            let release = backlog.release(sent.iter().map(|(batch, _)| *batch), now_ms);
            release.turned_away.iter().for_each(|(index, ..)| seen[*index].turned_away += 1);
            for booking in release.admitted {
                sent.push_back((backlog.send(WORK, WORK * sent.len() as u64, now_ms), booking));
            }
            for _ in 0..capacity(now_ms) {
                let is_due = |(batch, _): &mut (Sent, _)| now_ms >= batch.at_ms + trip_ms;
                let Some((batch, (index, came_ms, _))) = sent.pop_front_if(is_due) else { break };
                backlog.finish(batch, now_ms);
                seen[index].waits.push((came_ms, now_ms - came_ms));
            }
        }
        for (_, (index, came_ms, _)) in sent.into_iter().rev() {
            seen[index].left_ms = seconds * 1_000 - came_ms;
        }
        seen
    }

    /// One client, for two minutes. The partition is next door.
    fn serve(offered: u64, capacity: impl Fn(u64) -> usize) -> Seen {
        let [seen, _] = serve_for((120, 0), |_| [offered, 0], capacity);
        seen
    }

    #[test]
    fn a_crowd_fills_the_partition_and_leaves_a_bystander_and_the_time_after_it_alone() {
        for times in [2, 10] {
            let is_sale = |now_ms| (10_000..40_000).contains(&now_ms);
            let offered = |now_ms| [if is_sale(now_ms) { 400 * times } else { 100 }, 4];
            let [crowd, bystander] = serve_for((60, TRIP_MS), offered, |_| 400);
            assert!(crowd.waits.iter().filter(|(came_ms, _)| is_sale(*came_ms)).count() > 1_200 * 190);
            assert!(crowd.longest_from(0) < 1_000, "{} ms", crowd.longest_from(0));
            assert_eq!((crowd.longest_from(42_000), bystander.turned_away), (TRIP_MS, 0));
        }
    }

    #[test]
    fn so_it_does_a_client_that_wants_nearly_its_even_share() {
        let offered = |now_ms| [if now_ms >= 10_000 { 4_000 } else { 100 }, 150];
        let [_, neighbour] = serve_for((30, TRIP_MS), offered, |_| 400);
        assert_eq!(neighbour.turned_away, 0);
    }

    #[test]
    fn so_it_does_a_light_client_while_the_validators_commit_in_lumps() {
        for lump_ms in [400, 800, 1_200] {
            let offered = |now_ms| [500, u64::from(now_ms % 200 == 0)];
            let [crowd, light] =
                serve_for((30, TRIP_MS), offered, |now_ms| if now_ms % lump_ms == 0 { 600 } else { 0 });
            assert!(crowd.turned_away > 0 && light.longest_from(0) < 5_000, "{} ms", light.longest_from(0));
            assert_eq!(light.turned_away, 0, "every {lump_ms} ms");
        }
    }

    #[test]
    fn a_partition_that_is_slow_whatever_its_load_turns_nothing_away() {
        assert_eq!(serve_for((30, 1_000), |now_ms| [115.min(now_ms / 100), 0], |_| 1_000)[0].turned_away, 0);
    }

    #[test]
    fn what_a_slow_partition_cannot_finish_is_turned_away() {
        let seen = serve(6, |_| 2);
        assert!(seen.longest_from(0) < 13_000, "{} ms", seen.longest_from(0));
        assert!(seen.turned_away <= 4 * 2_400 && seen.waits.len() == 2 * 2_400, "the partition is kept busy");
    }

    #[test]
    fn so_is_a_burst_from_its_start() {
        assert!(serve(60, |_| 2).longest_from(0) < 30_000);
    }

    #[test]
    fn a_burst_that_ends_is_waited_out() {
        let offered = |now_ms| [if (5_000..5_100).contains(&now_ms) { 20_000 } else { 0 }, 0];
        assert_eq!(serve_for((60, TRIP_MS), offered, |_| 2_000)[0].waits.len(), 40_000);
    }

    #[test]
    fn a_change_of_leader_turns_nothing_away_and_an_outage_only_while_it_lasts() {
        let gap = |ms: u64| move |now_ms| if (10_000..10_000 + ms).contains(&now_ms) { 0 } else { 1_000 };
        assert_eq!(serve(25, gap(3_900)).turned_away, 0);
        assert!((12_000..13_200).contains(&serve(25, gap(30_000)).turned_away));
        let afar = |ms| serve_for((60, TRIP_MS), |_| [25, 0], gap(ms))[0].turned_away;
        assert_eq!([afar(800), afar(3_900 - TRIP_MS)], [0; 2]);
        assert!((12_000..13_200 + 125).contains(&afar(30_000)));
    }
}
