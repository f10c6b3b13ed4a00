//! Keeps one account from filling the blocks in which another's bookings travel.
//!
//! Turns get a light account into the very next block, but a full block takes far longer to spread and execute, and
//! queues behind the last. So while several accounts are active, each has a limit, which follows from its own past.
//!
//! An account's *usual* rate is the one that it had when it last had no backlog. It may have twice that, unless validators
//! fall well behind, so steady traffic is never held back. A flood has a backlog from its start, and gets more only
//! gradually, and only while that delays no polka. `journal/admission.md` has the figures.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::Party;

use super::queue::Flow;
use super::{QUEUED_MAX, Submitter, Usage};
use crate::durations::{ACCOUNT_ACTIVE_FOR, ACCOUNT_RATE_SPAN, FLOOD_HELD_FROM, THROTTLE_SAVINGS, THROTTLED_FROM};

/// The least and the most work a second. The floor is some 25,000 ordinary bookings: validators fall behind for other
/// reasons too, which no account could mend by booking less.
const RATE_MIN: u64 = 300_000;
const RATE_MAX: u64 = 10_000_000;
/// How many times its usual rate an account may have at once, and how many times its present rate a flood may.
const HEADROOM: f64 = 2.0;
const FLOOD_HEADROOM: f64 = 1.5;
/// However late polkas are, a limit is this share of the present rate. It falls further as that does.
const SHARE_MIN: f64 = 0.75;
/// The most that a rate fades from one entry to the next.
const FADE_MAX: f64 = 0.1;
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

/// An account's rates, in work a second.
#[derive(Clone, Copy, Default)]
struct Rates {
    /// What it has had ordered, fading over [`ACCOUNT_RATE_SPAN`], as of `at`.
    present: f64,
    at: Duration,
    usual: f64,
}

impl Rates {
    /// A long gap counts as a short one, since a stall says nothing of what the account wants.
    fn present_at(self, now: Duration) -> f64 {
        self.present * (1.0 - (now - self.at).div_duration_f64(ACCOUNT_RATE_SPAN).min(FADE_MAX))
    }

    fn is_active(&self, now: Duration) -> bool {
        now < self.at + ACCOUNT_ACTIVE_FOR
    }
}

#[derive(Default)]
pub(super) struct Throttle {
    active: BTreeMap<Party, Rates>,
    /// When each flow will have earned what it has been given.
    paid_at: BTreeMap<Flow, Duration>,
    /// How far behind the last polka showed the validators to be.
    behind: Duration,
    /// Where accounts begin that only the last leader has seen.
    inherited: Option<Rates>,
}

impl Throttle {
    /// What a submitter may have waiting. Screening far more than an account gets ordered would hold the others up.
    pub fn room_for(&self, submitter: Submitter, now: Duration) -> Usage {
        match submitter {
            Submitter::Party(party @ Party::Account(_)) if self.active.keys().any(|other| *other != party) => {
                let rates = self.rates_of(party);
                Usage { cost: ROOM_MIN.max(rates.present_at(now).max(rates.usual) as u64 / 2), ..QUEUED_MAX }
            }
            _ => QUEUED_MAX,
        }
    }

    fn rates_of(&self, account: Party) -> Rates {
        self.active.get(&account).copied().or(self.inherited).unwrap_or_default()
    }

    pub fn allows(&self, flow: Flow, now: Duration) -> bool {
        self.paid_at.get(&flow).is_none_or(|&at| at <= now)
    }

    /// An entry has been ordered, and its flow `has_more` waiting or not.
    pub fn charge(&mut self, flow: Flow, work: u64, bytes: usize, has_more: bool, now: Duration) {
        let Some(account) = flow.account() else { return };
        let (price, before) = (price_of(work, bytes), self.rates_of(account));
        let present = before.present_at(now) + price as f64 / ACCOUNT_RATE_SPAN.as_secs_f64();
        let usual = if has_more || matches!(flow, Flow::Relayed { .. }) { before.usual } else { present };
        let rates = Rates { present, at: now, usual };
        self.active.insert(account, rates);
        if self.active.len() > 1 {
            let price = if matches!(flow, Flow::Relayed { .. }) { price.min(RELAYED_PRICE_MAX) } else { price };
            let (limit, paid_at) = (self.limit(rates, now), self.paid_at.entry(flow).or_default());
            *paid_at = now.saturating_sub(THROTTLE_SAVINGS).max(*paid_at) + Duration::from_secs(price) / limit;
        }
    }

    fn limit(&self, own: Rates, now: Duration) -> u32 {
        // All of the headroom while polkas are prompt, none when they are late by `even`, and less than none beyond.
        let times = |headroom: f64, even: Duration| {
            (headroom - (headroom - 1.0) * self.behind.div_duration_f64(even)).max(SHARE_MIN)
        };
        // When validators are well behind, the busiest account gives way first.
        let busiest = self.active.values().map(|rates| rates.present_at(now)).fold(0.0, f64::max);
        let steady = (own.usual * HEADROOM).min(busiest * times(HEADROOM, THROTTLED_FROM));
        let flood = own.present * times(FLOOD_HEADROOM, FLOOD_HELD_FROM);
        (steady.max(flood) as u64).clamp(RATE_MIN, RATE_MAX) as u32
    }

    /// The highest usual rate of any account.
    pub fn usual_rate(&self) -> Option<u32> {
        self.active.values().map(|rates| rates.usual as u32).max()
    }

    /// Takes the leader's [`Throttle::usual_rate`], in case this validator is the next. A faulty one can make that too
    /// high or too low only until each account has had no backlog.
    pub fn inherit(&mut self, rate: Option<u32>, now: Duration) {
        let rate = rate.map(|rate| u64::from(rate).min(RATE_MAX) as f64);
        self.inherited = rate.map(|usual| Rates { present: usual, at: now, usual });
    }

    /// A polka has shown how far `behind` the validators are.
    pub fn on_polka(&mut self, behind: Duration) {
        self.behind = behind;
    }

    pub fn sweep(&mut self, now: Duration) {
        self.active.retain(|_, rates| rates.is_active(now));
        self.inherited.take_if(|rates| !rates.is_active(now));
        self.paid_at.retain(|_, at| now < *at + THROTTLE_SAVINGS);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::testing::party;

    const BUSY: u64 = 1_000_000;
    const FLOOD: u64 = 6_000_000;

    #[derive(Default)]
    struct Leader {
        throttle: Throttle,
        waiting: u64,
    }

    impl Leader {
        /// The rate that an account gets of what it has `wanted` over these blocks, which are 10 ms apart.
        fn rate(&mut self, blocks: Range<u64>, wanted: u64, has_company: bool, behind_ms: u64) -> u64 {
            let (throttle, flow, mut served) = (&mut self.throttle, Flow::Direct(party(1)), 0);
            for now in blocks.clone().map(time_of) {
                throttle.sweep(now);
                throttle.on_polka(Duration::from_millis(behind_ms));
                let other = Flow::Direct(if has_company { party(2) } else { Party::Operator(0) });
                throttle.charge(other, 10, 0, false, now);
                self.waiting += wanted / 100;
                while self.waiting > 0 && throttle.allows(flow, now) {
                    (self.waiting, served) = (self.waiting - 1_000, served + 1_000);
                    throttle.charge(flow, 1_000, 0, self.waiting > 0, now);
                }
            }
            served * 100 / (blocks.end - blocks.start)
        }
    }

    fn time_of(block: u64) -> Duration {
        Duration::from_millis(100_000 + 10 * block)
    }

    #[test]
    fn an_account_is_held_back_only_while_another_is_active_and_validators_fall_behind() {
        let tenth_second = |has_company, behind_ms| {
            let leader = &mut Leader::default();
            leader.rate(0..900, FLOOD, has_company, behind_ms);
            leader.rate(900..1_000, FLOOD, has_company, behind_ms)
        };
        assert!(tenth_second(true, 30).abs_diff(RATE_MIN) <= 1_000);
        assert_eq!([tenth_second(false, 30), tenth_second(true, 0).min(FLOOD)], [FLOOD; 2]);
    }

    #[test]
    fn a_flood_begins_near_the_floor_and_stays_there_once_it_delays_polkas() {
        let leader = &mut Leader::default();
        assert!(leader.rate(0..50, FLOOD, true, 0) < RATE_MIN * 11 / 10);
        assert!(leader.rate(50..1_000, FLOOD, true, 5).abs_diff(RATE_MIN) <= 1_000);
    }

    #[test]
    fn a_second_account_costs_a_steady_one_nothing_and_a_short_lag_little() {
        let leader = &mut Leader::default();
        assert_eq!([leader.rate(0..150, BUSY, false, 10), leader.rate(150..500, BUSY, true, 10)], [BUSY; 2]);
        assert!(leader.rate(500..510, BUSY, true, 60) > BUSY * 8 / 10);
        assert!(leader.rate(510..550, BUSY, true, 10) >= BUSY && leader.waiting == 0);
    }

    #[test]
    fn a_steady_account_too_falls_to_the_floor_while_validators_stay_far_behind() {
        let leader = &mut Leader::default();
        leader.rate(0..300, BUSY, true, 0);
        leader.rate(300..900, BUSY, true, 60);
        assert!(leader.rate(900..1_000, BUSY, true, 60).abs_diff(RATE_MIN) <= 1_000);
    }

    #[test]
    fn a_successor_goes_on_at_the_rate_that_it_was_told_and_works_off_the_backlog() {
        for (told, keeps_up) in [(BUSY as u32, true), (0, false)] {
            let leader = &mut Leader { waiting: BUSY / 2, ..Leader::default() };
            leader.throttle.inherit(Some(told), time_of(0));
            assert!(leader.rate(50..150, BUSY, true, 10) >= RATE_MIN);
            assert_eq!(leader.waiting == 0, keeps_up);
        }
    }
}
