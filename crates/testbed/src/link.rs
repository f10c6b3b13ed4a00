//! What happens to the packets that one host sends.

use std::time::{Duration, Instant};

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Faults {
    /// The percentage of packets that is lost between regions, each way
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// How many packets in a row are lost, on average
    #[arg(long, default_value_t = 1.0)]
    burst: f64,
    /// The most that is added to a round trip between regions. Packets stay in order
    #[arg(long, default_value_t = 0.0)]
    jitter_ms: f64,
    /// What each host can send, in Mbit/s
    #[arg(long, default_value_t = 100_000.0)]
    mbit: f64,
    /// A packet that would wait longer than this for its turn is lost
    #[arg(long, default_value_t = 50)]
    queue_ms: u64,
}

struct Path {
    delay: Duration,
    between_regions: bool,
    losing: bool,
    last_arrival: Instant,
}

pub struct Uplink {
    faults: Faults,
    paths: Vec<Path>,
    free_at: Instant,
}

impl Uplink {
    /// Takes the delay to each host, and whether it is in another region.
    pub fn new(faults: Faults, ways: Vec<(Duration, bool)>) -> Uplink {
        let now = Instant::now();
        let path = |(delay, between_regions)| Path { delay, between_regions, losing: false, last_arrival: now };
        Uplink { faults, paths: ways.into_iter().map(path).collect(), free_at: now }
    }

    /// When a packet arrives, unless it is lost.
    pub fn carry(&mut self, to: usize, bytes: usize, now: Instant) -> Option<Instant> {
        let (faults, path) = (self.faults, &mut self.paths[to]);
        if self.free_at > now + Duration::from_millis(faults.queue_ms) {
            return None;
        }
        self.free_at = self.free_at.max(now) + Duration::from_secs_f64(bytes as f64 * 8e-6 / faults.mbit);
        let mut arrival = self.free_at + path.delay;
        if path.between_regions {
            // Gilbert's model: a chain of two states, one of which loses everything.
            let (share, recovery) = (faults.loss / 100.0, 1.0 / faults.burst);
            path.losing = fastrand::f64() < if path.losing { 1.0 - recovery } else { recovery * share / (1.0 - share) };
            arrival += Duration::from_secs_f64(fastrand::f64() * faults.jitter_ms / 2_000.0);
        }
        path.last_arrival = arrival.max(path.last_arrival + Duration::from_nanos(1));
        (!path.losing).then_some(path.last_arrival)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: Faults = Faults { loss: 0.0, burst: 1.0, jitter_ms: 0.0, mbit: 1e5, queue_ms: 50 };

    fn arrivals(faults: Faults, packets: u32, gap: Duration) -> Vec<Option<Instant>> {
        let (mut uplink, start) = (Uplink::new(faults, vec![(Duration::from_millis(30), true)]), Instant::now());
        (0..packets).map(|index| uplink.carry(0, 1_250, start + gap * index)).collect()
    }

    #[test]
    fn losses_have_the_given_share_and_length() {
        fastrand::seed(1);
        let arrivals = arrivals(Faults { loss: 2.0, burst: 4.0, ..CLEAN }, 1_000_000, Duration::from_micros(1));
        let lost = arrivals.iter().filter(|arrival| arrival.is_none()).count();
        let bursts = arrivals.windows(2).filter(|pair| pair[0].is_some() && pair[1].is_none()).count();
        assert!((19_000..21_000).contains(&lost) && (4_750..5_250).contains(&bursts), "{lost} in {bursts}");
    }

    #[test]
    fn a_cap_passes_its_rate_and_a_full_queue() {
        // A second of 100 Mbit/s, of which 10 Mbit/s and 50 ms more get through.
        let arrivals = arrivals(Faults { mbit: 10.0, jitter_ms: 5.0, ..CLEAN }, 10_000, Duration::from_micros(100));
        let passed: Vec<_> = arrivals.into_iter().flatten().collect();
        assert!((1_045..1_055).contains(&passed.len()) && passed.is_sorted(), "{}", passed.len());
    }
}
