//! Where one pool's free units should be, judged from how fast each partition sells them.

use std::cmp::Reverse;
use std::time::Duration;

const HALF_LIFE: Duration = Duration::from_secs(2);
/// Less than this counts as no demand: a single sale fades in two half-lives.
const RECENT_SALES_MIN: f64 = 0.25;
/// A partition that ran out hides its true demand, so it is offered several times what it sold.
const OFFER_PER_SALE: f64 = 8.0;

/// One pool in one partition.
#[derive(Debug, Clone, Copy, Default)]
pub struct PoolDemand {
    free: u32,
    booked: u32,
    /// Sales, each fading with its age.
    recent_sales: f64,
    seen: bool,
    /// Whether it may be given units.
    pub open: bool,
}

/// Shelves are named by their positions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Transfer {
    pub from: usize,
    pub to: usize,
    pub count: u32,
}

impl PoolDemand {
    pub fn observe(&mut self, free: u32, booked: u32, since_last: Duration) {
        let sold = match self.seen {
            true => booked.saturating_sub(self.booked),
            // It may have sold out a moment ago.
            false => u32::from(free == 0 && booked > 0),
        };
        let recent = self.recent_sales * 0.5_f64.powf(since_last.div_duration_f64(HALF_LIFE)) + f64::from(sold);
        let recent_sales = if recent < RECENT_SALES_MIN { 0.0 } else { recent };
        *self = PoolDemand { free, booked, recent_sales, seen: true, open: self.open };
    }

    pub fn is_selling(&self) -> bool {
        self.recent_sales > 0.0
    }

    fn runs_low(&self) -> bool {
        self.open && f64::from(self.free) <= self.recent_sales
    }
}

/// Moves units only to a partition that is running low, so a quiet pool stays as its operator laid it out.
pub fn transfers(demands: &[PoolDemand]) -> Vec<Transfer> {
    if !demands.iter().any(PoolDemand::runs_low) {
        return Vec::new();
    }
    let shares = shares(demands);
    let mut spare: Vec<u32> =
        demands.iter().zip(&shares).map(|(demand, &share)| demand.free.saturating_sub(share)).collect();
    let mut transfers = Vec::new();
    for (to, demand) in demands.iter().enumerate().filter(|(_, demand)| demand.runs_low()) {
        let mut lacking = shares[to].saturating_sub(demand.free);
        for (from, spare) in spare.iter_mut().enumerate() {
            let count = lacking.min(*spare);
            (lacking, *spare) = (lacking - count, *spare - count);
            transfers.extend((count > 0).then_some(Transfer { from, to, count }));
        }
    }
    transfers
}

/// Divides the free units by demand, and what demand leaves equally. Odd units go to the best sellers.
fn shares(demands: &[PoolDemand]) -> Vec<u32> {
    let free: u32 = demands.iter().map(|demand| demand.free).sum();
    let wish = |demand: &PoolDemand| if demand.open { (demand.recent_sales * OFFER_PER_SALE).ceil() as u64 } else { 0 };
    let wished = demands.iter().map(wish).sum::<u64>().max(free.into()).max(1);
    let mut shares: Vec<u32> = demands.iter().map(|demand| (wish(demand) * u64::from(free) / wished) as u32).collect();

    let mut open: Vec<usize> = (0..demands.len()).filter(|&at| demands[at].open).collect();
    open.sort_by_key(|&at| Reverse((wish(&demands[at]), demands[at].booked, demands[at].free)));
    let (left, count) = (free - shares.iter().sum::<u32>(), open.len() as u32);
    for (at, rank) in open.into_iter().zip(0..) {
        shares[at] += left / count + u32::from(rank < left % count);
    }
    shares
}
