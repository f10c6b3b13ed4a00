//! Keeps one account from filling the blocks in which another's bookings travel.
//!
//! Turns get a light account into the very next block, but a full block takes far longer to spread and execute, and
//! queues behind the last. So once validators fall behind while several accounts are active, all accounts are held to one
//! rate. It begins at what the busiest has been getting, and so touches only that one. It falls while validators stay
//! behind, rises while they keep up, and ends when it holds nobody back. `journal/admission.md` has the figures.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::Party;

use super::queue::Flow;
use super::{QUEUED_MAX, Submitter, Usage};
use crate::durations::{ACCOUNT_ACTIVE_FOR, ACCOUNT_RATE_SPAN, THROTTLE_SAVINGS, THROTTLED_FROM};

/// The least and the most work a second. The floor is some 25,000 ordinary bookings: validators fall behind for other
/// reasons too, which no account could mend by booking less.
const RATE_MIN: u64 = 300_000;
const RATE_MAX: u64 = 10_000_000;
/// With prompt polkas the rate grows by its own size in this time. It falls up to four times as fast.
const GROWTH: Duration = Duration::from_secs(1);
const FALL_MAX: f64 = 4.0;
/// The work that an account may always have waiting.
const ROOM_MIN: u64 = 250_000;
/// On a real network this many bytes delay a block as much as a unit of work.
const BYTES_PER_WORK: u64 = 8;

/// An entry of this price holds its flow up for 50 ms at the floor.
pub(super) const COSTLY_FROM: u64 = RATE_MIN / 20;
/// A complaint may be next in a relayed flow, so no entry holds that up for over 400 ms.
const RELAYED_PRICE_MAX: u64 = RATE_MIN * 2 / 5;

pub(super) fn price_of(work: u64, bytes: usize) -> u64 {
    work.max(bytes as u64 / BYTES_PER_WORK)
}

/// The work that an account has had ordered, which fades over [`ACCOUNT_RATE_SPAN`].
#[derive(Clone, Copy, Default)]
struct Recent {
    work: f64,
    at: Duration,
}

impl Recent {
    fn work_at(self, now: Duration) -> f64 {
        self.work * (1.0 - (now - self.at).div_duration_f64(ACCOUNT_RATE_SPAN)).max(0.0)
    }

    fn rate(self, now: Duration) -> u64 {
        (self.work_at(now) / ACCOUNT_RATE_SPAN.as_secs_f64()) as u64
    }
}

#[derive(Default)]
pub(super) struct Throttle {
    active: BTreeMap<Party, Recent>,
    /// When each flow will have earned what it has been given.
    paid_at: BTreeMap<Flow, Duration>,
    /// The work a second that a flow gets, unless there is room for all.
    rate: Option<u64>,
    adjusted_at: Duration,
    /// When validators were last behind, or the rate held somebody back.
    needed_at: Duration,
}

impl Throttle {
    /// What a submitter may have waiting. Screening far more than an account gets ordered would hold the others up.
    pub fn room_for(&self, submitter: Submitter, now: Duration) -> Usage {
        match submitter {
            Submitter::Party(party @ Party::Account(_)) if self.active.keys().any(|other| *other != party) => {
                let rate = self.active.get(&party).map_or(0, |recent| recent.rate(now));
                Usage { cost: ROOM_MIN.max(rate / 2), ..QUEUED_MAX }
            }
            _ => QUEUED_MAX,
        }
    }

    pub fn allows(&self, flow: Flow, now: Duration) -> bool {
        self.paid_at.get(&flow).is_none_or(|&at| at <= now)
    }

    pub fn charge(&mut self, flow: Flow, work: u64, bytes: usize, now: Duration) {
        let Some(account) = flow.account() else { return };
        let (price, recent) = (price_of(work, bytes), self.active.entry(account).or_default());
        *recent = Recent { work: recent.work_at(now) + price as f64, at: now };
        if let Some(rate) = self.rate.filter(|_| self.active.len() > 1) {
            let price = if matches!(flow, Flow::Relayed { .. }) { price.min(RELAYED_PRICE_MAX) } else { price };
            let paid_at = self.paid_at.entry(flow).or_default();
            *paid_at = now.saturating_sub(THROTTLE_SAVINGS).max(*paid_at) + Duration::from_secs(price) / rate as u32;
        }
    }

    pub fn rate(&self) -> Option<u32> {
        self.rate.map(|rate| rate as u32)
    }

    /// Takes the leader's rate, in case this validator is the next. A faulty one can do no more than name the floor.
    pub fn inherit(&mut self, rate: Option<u32>, now: Duration) {
        (self.rate, self.needed_at) = (rate.map(|rate| u64::from(rate).clamp(RATE_MIN, RATE_MAX)), now);
    }

    /// A polka has shown how far `behind` the validators are.
    pub fn adjust(&mut self, behind: Duration, now: Duration) {
        let elapsed = (now - std::mem::replace(&mut self.adjusted_at, now)).min(GROWTH / 10);
        let is_behind = behind > THROTTLED_FROM && self.active.len() > 1;
        if is_behind || self.paid_at.values().any(|&at| at > now) {
            let busiest = || self.active.values().map(|recent| recent.rate(now)).max().unwrap_or(0);
            let slope = (1.0 - behind.div_duration_f64(THROTTLED_FROM)).max(-FALL_MAX);
            let rate = self.rate.unwrap_or_else(busiest) as f64 * (1.0 + slope * elapsed.div_duration_f64(GROWTH));
            (self.rate, self.needed_at) = (Some((rate as u64).clamp(RATE_MIN, RATE_MAX)), now);
        }
    }

    pub fn sweep(&mut self, now: Duration) {
        self.active.retain(|_, recent| now < recent.at + ACCOUNT_ACTIVE_FOR);
        self.paid_at.retain(|_, at| now < *at + THROTTLE_SAVINGS);
        self.rate.take_if(|_| now >= self.needed_at + ACCOUNT_ACTIVE_FOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::party;

    const WANTED: u64 = 6_000_000;

    /// The rate that an account gets over these blocks, which are 10 ms apart.
    fn rate(throttle: &mut Throttle, blocks: std::ops::Range<u64>, has_company: bool, behind_ms: u64) -> u64 {
        let mut served = 0;
        for now in blocks.clone().map(time_of) {
            throttle.sweep(now);
            throttle.adjust(Duration::from_millis(behind_ms), now);
            throttle.charge(Flow::Direct(if has_company { party(2) } else { Party::Operator(0) }), 10, 0, now);
            for _ in 0..WANTED / 100_000 {
                if throttle.allows(Flow::Direct(party(1)), now) {
                    throttle.charge(Flow::Direct(party(1)), 1_000, 0, now);
                    served += 1_000;
                }
            }
        }
        served * 100 / (blocks.end - blocks.start)
    }

    fn time_of(block: u64) -> Duration {
        Duration::from_millis(100_000 + 10 * block)
    }

    #[test]
    fn an_account_is_held_back_only_while_another_is_active_and_validators_fall_behind() {
        let tenth_second = |has_company, behind_ms| {
            let throttle = &mut Throttle::default();
            rate(throttle, 0..900, has_company, behind_ms);
            rate(throttle, 900..1_000, has_company, behind_ms)
        };
        assert!(tenth_second(true, 60).abs_diff(RATE_MIN) <= 1_000);
        assert_eq!([tenth_second(false, 60), tenth_second(true, 0)], [WANTED; 2]);
    }

    #[test]
    fn a_second_account_costs_the_first_nothing_and_a_short_lag_little() {
        let throttle = &mut Throttle::default();
        assert_eq!([rate(throttle, 0..100, false, 0), rate(throttle, 100..200, true, 0)], [WANTED; 2]);
        assert!(rate(throttle, 200..210, true, 60) > WANTED * 8 / 10);
        rate(throttle, 210..500, true, 0);
        assert_eq!(throttle.rate(), None);
    }

    #[test]
    fn a_successor_goes_on_at_the_rate_that_it_was_told() {
        for (told, least, most) in [(Some(2_000_000), 2_000_000, 3_000_000), (Some(0), RATE_MIN, 2 * RATE_MIN)] {
            let throttle = &mut Throttle::default();
            throttle.inherit(told, time_of(0));
            assert!((least..most).contains(&rate(throttle, 30..60, true, 0)));
        }
    }
}
