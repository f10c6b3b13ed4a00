//! What happens when in `rush`. It depends only on the seed and the length, so all generators see the same.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

use super::arrivals::Profile;

/// Everything happens once in this long. A shorter run is one cycle, squeezed.
const CYCLE: Duration = Duration::from_secs(30);
/// The times below are in these slices of a cycle, which are 50 ms each.
const SLICES: usize = 600;
/// A burst starts at random within each of these, so none meets another event.
const BURST_STARTS: [Range<usize>; 5] = [20..70, 100..170, 260..310, 340..370, 540..580];
const BURST_SLICES: Range<usize> = 6..20;
/// Rates are multiples of the mean.
const BURST_RATES: Range<f64> = 2.0..3.0;
const SALE: Range<usize> = 200..240;
/// On top of the other traffic. It falls by a factor of e in [`SALE_DECAY_SLICES`].
const SALE_PEAK_RATE: f64 = 3.5;
const SALE_DECAY_SLICES: f64 = 5.0;
const MASS_CANCELLATION: Range<usize> = 400..440;
const RETRY_STORM: Range<usize> = 490..510;

#[derive(Clone)]
pub struct Weather {
    cycle: Duration,
    pub trips: Profile,
    pub sales: Profile,
    /// The share of all bookings that come for the sales.
    pub sale_share: f64,
    pub sale_count: usize,
}

impl Weather {
    pub fn new(seed: u64, length: Duration) -> Weather {
        let (mut rng, cycle) = (Rng::with_seed(seed), length.min(CYCLE));
        let slices = (length.div_duration_f64(cycle) * SLICES as f64).round() as usize;
        let mut bursts = vec![None; slices.next_multiple_of(SLICES)];
        for cycle in bursts.chunks_mut(SLICES) {
            for starts in BURST_STARTS {
                let rate = BURST_RATES.start + rng.f64() * (BURST_RATES.end - BURST_RATES.start);
                cycle[rng.usize(starts)..][..rng.usize(BURST_SLICES)].fill(Some(rate));
            }
        }
        bursts.truncate(slices);
        let sale = |slice: usize| match slice % SLICES {
            slice if SALE.contains(&slice) => {
                SALE_PEAK_RATE * (-((slice - SALE.start) as f64) / SALE_DECAY_SLICES).exp()
            }
            _ => 0.0,
        };
        let sales: Vec<f64> = (0..slices).map(sale).collect();
        let (sold, calm) = (sales.iter().sum::<f64>(), bursts.iter().filter(|burst| burst.is_none()).count());
        let calm_rate = (slices as f64 - sold - bursts.iter().flatten().sum::<f64>()) / calm as f64;
        Weather {
            cycle,
            trips: Profile::of(&Vec::from_iter(bursts.iter().map(|burst| burst.unwrap_or(calm_rate)))),
            sales: Profile::of(&sales),
            sale_share: sold / slices as f64,
            sale_count: slices.div_ceil(SLICES),
        }
    }

    /// The number of the cycle that has this time.
    pub fn cycle_at(&self, time: Duration) -> usize {
        time.div_duration_f64(self.cycle) as usize
    }

    fn span(&self, time: Duration, slices: Range<usize>) -> Range<Duration> {
        let at = |slice| self.cycle.mul_f64(self.cycle_at(time) as f64 + slice as f64 / SLICES as f64);
        at(slices.start)..at(slices.end)
    }

    pub fn is_retry_storm(&self, time: Duration) -> bool {
        self.span(time, RETRY_STORM).contains(&time)
    }

    /// The next mass cancellation after this time.
    pub fn mass_cancellation(&self, time: Duration) -> Range<Duration> {
        let this = self.span(time, MASS_CANCELLATION);
        if time < this.start { this } else { this.start + self.cycle..this.end + self.cycle }
    }
}
