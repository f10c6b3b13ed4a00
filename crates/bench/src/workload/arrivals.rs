//! When operations fall due.

use std::time::Duration;

use fastrand::Rng;

/// A Poisson process with a fixed number of arrivals: uniform times, drawn in ascending order.
#[derive(Debug)]
pub struct Arrivals {
    rng: Rng,
    length: Duration,
    left: u64,
    /// The share of `length` that lies after the next arrival.
    rest: f64,
}

impl Arrivals {
    pub fn new(rng: Rng, count: u64, length: Duration) -> Arrivals {
        let mut arrivals = Arrivals { rng, length, left: count + 1, rest: 1.0 };
        arrivals.advance();
        arrivals
    }

    pub fn peek(&self) -> Option<Duration> {
        (self.left > 0).then(|| self.length.mul_f64(1.0 - self.rest))
    }

    pub fn advance(&mut self) {
        self.left = self.left.saturating_sub(1);
        if self.left > 0 {
            self.rest *= (1.0 - self.rng.f64()).powf(1.0 / self.left as f64);
        }
    }
}

/// The `nth` of `parts` whole shares of `total`.
pub fn portion(total: u64, nth: usize, parts: usize) -> u64 {
    total / parts as u64 + u64::from((nth as u64) < total % parts as u64)
}
