//! How many spares a part needs, so that it almost never waits for a retransmission.
//!
//! The sender assumes at least 0.3% of loss. On a path with a round trip under 8 ms a retransmission is cheap, so it accepts one in
//! 500, and assumes no loss.
//!
//! With loss in bursts it adds spares only while each lowers the chance of a retransmission by one in 4,000.

use std::time::Duration;

/// The estimates are of about this many packets.
const MEMORY: f64 = 4_000.0;
/// What a long path is taken to lose even if it hasn't so far.
const FAR_LOSS_MIN: f64 = 0.003;
const LOSS_MAX: f64 = 0.1;
/// The share of parts that may need a retransmission. On a short path that costs only a few milliseconds.
const FAR_RISK: f64 = 1e-5;
const NEAR_RISK: f64 = 2e-3;
/// Against bursts, a spare is added while it lowers that share by this much. Very long ones are left to retransmission.
const BURST_GAIN_MIN: f64 = 2.5e-4;
const COPIES_MAX: usize = 4;
const LOSSY_COPY_WAIT: Duration = Duration::from_millis(10);
const CLEAN_LOSS_MAX: f64 = 0.002;

/// What was sent and lost during one round.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Tally {
    pub packets: f64,
    pub lost: f64,
    pub bursts: f64,
}

/// The loss that a path has when it isn't congested.
#[derive(Default)]
pub(super) struct Redundancy(Tally);

impl Redundancy {
    pub fn observe(&mut self, round: Tally) {
        let (Redundancy(sum), kept) = (self, (-round.packets / MEMORY).exp());
        sum.packets = sum.packets * kept + round.packets;
        sum.lost = sum.lost * kept + round.lost;
        sum.bursts = sum.bursts * kept + round.bursts;
    }

    pub fn loss(&self) -> f64 {
        (self.0.lost / self.0.packets.max(100.0)).min(LOSS_MAX)
    }

    /// The mean length of a burst, erring on the long side while few have been seen.
    fn burst(&self) -> f64 {
        let Tally { lost, bursts, .. } = self.0;
        1.0 + (lost - bursts).max(0.0) / (bursts + 1.0) * (1.0 + 2.0 / (bursts + 1.0).sqrt())
    }

    /// How long a copy waits for a ride before it gets a packet of its own. Packets cost far more than bytes, so on a clean
    /// path it waits until its acknowledgement is `overdue`. One loss proves little, and a quiet link would remember it long.
    pub fn copy_wait(&self, overdue: Duration) -> Duration {
        if self.0.lost <= 1.0 + CLEAN_LOSS_MAX * self.0.packets { overdue } else { LOSSY_COPY_WAIT }
    }

    pub fn spares(&self, originals: usize, far: bool) -> usize {
        let (loss, risk) = if far { (self.loss().max(FAR_LOSS_MIN), FAR_RISK) } else { (self.loss(), NEAR_RISK) };
        // Copies go out some milliseconds apart, but parity follows its part at once, and must outlast a burst.
        let (burst, most) = match originals {
            1 => (1.0, COPIES_MAX - 1),
            _ => (self.burst(), originals / 4 + 14),
        };
        let enough = |&spares: &usize| {
            let (packets, starts) = (originals + spares, loss / burst);
            let gain_of_another = packets as f64 * starts * (1.0 - 1.0 / burst).powi(spares as i32) / burst;
            chance_of_more(spares, packets, starts) <= risk && gain_of_another < BURST_GAIN_MIN
        };
        (0..most).find(enough).unwrap_or(most)
    }
}

/// The chance that more than `losses` of `packets` are lost, if each is by itself.
fn chance_of_more(losses: usize, packets: usize, loss: f64) -> f64 {
    let (mut exactly, mut more) = ((1.0 - loss).powi(packets as i32), 1.0);
    for count in 0..=losses {
        more -= exactly;
        exactly *= loss / (1.0 - loss) * (packets - count) as f64 / (count + 1) as f64;
    }
    more
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spares(lost: f64, bursts: f64, far: bool) -> [usize; 3] {
        let mut redundancy = Redundancy::default();
        redundancy.observe(Tally { packets: 4_000.0, lost, bursts });
        [1, 8, 44].map(|originals| redundancy.spares(originals, far))
    }

    #[test]
    fn spares_follow_the_loss_its_bursts_and_the_cost_of_a_retransmission() {
        assert_eq!(spares(0.0, 0.0, false), [0, 0, 0]);
        assert_eq!(spares(0.0, 0.0, true), [1, 2, 4]);
        assert_eq!(spares(40.0, 40.0, false), [1, 2, 3]);
        assert_eq!(spares(40.0, 40.0, true), [2, 3, 5]);
        assert_eq!(spares(40.0, 13.0, true), [2, 14, 18]);
        assert_eq!(spares(100.0, 1.0, true), [3, 1, 2]);
        assert_eq!(spares(2_000.0, 1_000.0, true), [3, 12, 13]);
    }
}
