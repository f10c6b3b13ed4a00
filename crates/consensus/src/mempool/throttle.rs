//! Keeps one account from filling the blocks in which another's bookings travel.
//!
//! Turns get a light account into the very next block, but a full block takes far longer to spread and execute, and
//! queues behind the last. So while two accounts are active, each is held to a rate. The rate rises for as long as
//! validators keep up, and has a floor, since anybody's trickle imposes it on all. `journal/fair-queue.md` has the figures.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chimera_types::{Hash, Party};

use super::Submitter;
use super::queue::Flow;
use crate::WINDOW;
use crate::durations::{ACCOUNT_ACTIVE_FOR, THROTTLE_SAVINGS, THROTTLED_FROM};

/// The least and the most work a second. The floor is some 25,000 ordinary bookings.
const RATE_MIN: u64 = 300_000;
const RATE_MAX: u64 = 10_000_000;
/// The rate grows by its own size in this many milliseconds, and falls four times as fast while polkas are late.
const GROWTH_MS: u64 = 2_000;
/// On a real network this many bytes delay a block as much as a unit of work.
const BYTES_PER_WORK: u64 = 8;

/// An entry of this price holds its flow up for 50 ms at the floor.
pub(super) const COSTLY_FROM: u64 = RATE_MIN / 20;
/// A complaint may be next in a relayed flow, so no entry holds that up for over 400 ms.
const RELAYED_PRICE_MAX: u64 = RATE_MIN * 2 / 5;

pub(super) fn price_of(work: u64, bytes: usize) -> u64 {
    work.max(bytes as u64 / BYTES_PER_WORK)
}

#[derive(Default)]
pub(super) struct Throttle {
    active: BTreeMap<Party, Duration>,
    /// When each flow will have earned what it has been given.
    paid_at: BTreeMap<Flow, Duration>,
    /// The work a second that a flow gets beyond the floor.
    extra: u64,
    adjusted_at: Duration,
    /// When the last blocks were made, the least time that one took to its polka, and an average of the time beyond that.
    made: VecDeque<(Hash, Duration)>,
    quickest: Option<Duration>,
    lateness: Duration,
}

impl Throttle {
    /// Whether the submitter is an account, and another is active.
    pub fn applies_to(&self, submitter: Submitter) -> bool {
        matches!(submitter, Submitter::Party(party @ Party::Account(_)) if self.active.keys().any(|other| *other != party))
    }

    pub fn allows(&self, flow: Flow, now: Duration) -> bool {
        self.paid_at.get(&flow).is_none_or(|&at| at <= now)
    }

    pub fn charge(&mut self, flow: Flow, work: u64, bytes: usize, now: Duration) {
        let Some(account) = flow.account() else { return };
        self.active.insert(account, now);
        if self.active.len() > 1 {
            let price = price_of(work, bytes);
            let price = if matches!(flow, Flow::Relayed { .. }) { price.min(RELAYED_PRICE_MAX) } else { price };
            let paid_at = self.paid_at.entry(flow).or_default();
            *paid_at = now.saturating_sub(THROTTLE_SAVINGS).max(*paid_at)
                + Duration::from_secs(price) / (RATE_MIN + self.extra) as u32;
        }
    }

    pub fn on_block(&mut self, block: Hash, now: Duration) {
        if !self.active.is_empty() {
            self.made.truncate(WINDOW as usize);
            self.made.push_front((block, now));
        }
    }

    pub fn on_polka(&mut self, block: &Hash, now: Duration) {
        let Some(took) = self.made.iter().find(|(made, _)| made == block).map(|&(_, at)| now - at) else { return };
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |quickest| quickest.min(took)));
        self.lateness = (self.lateness * 7 + (took - quickest)) / 8;
        self.adjust(self.lateness, now);
    }

    /// Raises the rate while it holds somebody back and polkas are prompt, and lowers it when they are late.
    fn adjust(&mut self, lateness: Duration, now: Duration) {
        let elapsed_ms = (now - std::mem::replace(&mut self.adjusted_at, now)).as_millis().min(100) as u64;
        let rate = RATE_MIN + self.extra;
        if lateness > THROTTLED_FROM {
            self.extra = self.extra.saturating_sub(4 * rate * elapsed_ms / GROWTH_MS);
        } else if self.paid_at.values().any(|&at| at + THROTTLE_SAVINGS > now) {
            self.extra = (self.extra + rate * elapsed_ms / GROWTH_MS).min(RATE_MAX - RATE_MIN);
        }
    }

    pub fn sweep(&mut self, now: Duration) {
        self.active.retain(|_, at| now < *at + ACCOUNT_ACTIVE_FOR);
        self.paid_at.retain(|_, at| now < *at + THROTTLE_SAVINGS);
        if self.active.len() < 2 {
            self.extra = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::party;

    /// What an account with an endless backlog gets in its tenth second, with a block every 10 ms.
    fn rate(has_company: bool, lateness_ms: u64) -> u64 {
        let (mut throttle, mut served) = (Throttle::default(), 0);
        for block in 0..1_000 {
            let now = Duration::from_millis(100_000 + 10 * block);
            throttle.sweep(now);
            throttle.adjust(Duration::from_millis(lateness_ms), now);
            throttle.charge(Flow::Direct(if has_company { party(2) } else { Party::Operator(0) }), 10, 0, now);
            for _ in 0..60 {
                if throttle.allows(Flow::Direct(party(1)), now) {
                    throttle.charge(Flow::Direct(party(1)), 1_000, 0, now);
                    served += if block >= 900 { 1_000 } else { 0 };
                }
            }
        }
        served
    }

    #[test]
    fn an_account_is_held_back_only_while_another_is_active_and_validators_fall_behind() {
        assert!(rate(true, 30).abs_diff(RATE_MIN) <= 1_000);
        assert_eq!([rate(false, 30), rate(true, 0)], [6_000_000; 2]);
    }
}
