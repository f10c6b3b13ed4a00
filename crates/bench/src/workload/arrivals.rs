//! When operations fall due.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;

/// How a run's operations are spread over its length: for each of some equal slices, the share that is due by its end.
#[derive(Debug, Clone)]
pub struct Profile(Arc<[f64]>);

impl Profile {
    pub fn even() -> Profile {
        Profile::of(&[1.0])
    }

    /// From each slice's rate. Some rate must be above zero.
    pub fn of(rates: &[f64]) -> Profile {
        let (total, mut sum) = (rates.iter().sum::<f64>(), 0.0);
        let share = |rate: &f64| {
            sum += rate;
            sum / total
        };
        Profile(rates.iter().map(share).collect())
    }

    /// The share of the length by which this share of the operations is due.
    fn time_of(&self, share: f64) -> f64 {
        let slice = self.0.partition_point(|&sum| sum < share || sum == 0.0).min(self.0.len() - 1);
        let before = slice.checked_sub(1).map_or(0.0, |earlier| self.0[earlier]);
        (slice as f64 + (share - before) / (self.0[slice] - before)) / self.0.len() as f64
    }
}

/// A Poisson process with a fixed number of arrivals: uniform shares, drawn in ascending order, and timed by a profile.
#[derive(Debug)]
pub struct Arrivals {
    rng: Rng,
    length: Duration,
    profile: Profile,
    left: u64,
    /// The share of all arrivals that is expected after the next.
    rest: f64,
    next: Option<Duration>,
}

impl Arrivals {
    pub fn new(rng: Rng, count: u64, length: Duration, profile: Profile) -> Arrivals {
        let mut arrivals = Arrivals { rng, length, profile, left: count, rest: 1.0, next: None };
        arrivals.advance();
        arrivals
    }

    pub fn peek(&self) -> Option<Duration> {
        self.next
    }

    pub fn advance(&mut self) {
        self.next = (self.left > 0).then(|| {
            self.rest *= (1.0 - self.rng.f64()).powf(1.0 / self.left as f64);
            self.left -= 1;
            self.length.mul_f64(self.profile.time_of(1.0 - self.rest))
        });
    }
}

/// Whole shares of `total` that add up to it, in proportion to the weights.
pub fn portions(total: u64, weights: &[u64]) -> Vec<u64> {
    let (all, mut sum, mut given) = (weights.iter().sum::<u64>(), 0, 0);
    let portion = |weight: &u64| {
        sum += weight;
        let due = (u128::from(total) * u128::from(sum)).div_ceil(all.into()) as u64;
        due - std::mem::replace(&mut given, due)
    };
    weights.iter().map(portion).collect()
}
