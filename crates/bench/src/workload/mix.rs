//! Which combinations of many ledgers travelers want, and how often.
//!
//! Combinations are ranked by their ledgers' sizes and by luck, and their shares fall with the rank. With 24 ledgers 1,100
//! are in use, of which 30 have half of the bundles and 190 have 90%.

use anyhow::{Result, ensure};
use fastrand::Rng;

use super::catalogue::Zipf;

/// Every combination is ranked, and 64 ledgers have 679,120.
const LEDGERS_MAX: usize = 64;
/// The appeal of one to four ledgers together. One alone then has about 8% of the bundles, and four have 5%.
const APPEAL_BY_SIZE: [f64; 4] = [0.3, 1.0, 1.0, 1.0];
/// A ledger's appeal falls with this power of its rank.
const LEDGER_SKEW: f64 = 0.7;
/// Luck multiplies a combination's appeal by up to this.
const LUCK_MAX: f64 = 4.0;
/// A combination's share falls with this power of its rank, once that is past a shoulder of this many for each ledger.
const SHARE_SKEW: f32 = 2.3;
const SHOULDER_PER_LEDGER: f32 = 1.8;
const POPULAR_SHARE: f32 = 0.8;

pub struct Combination {
    /// Its partition's name.
    pub name: String,
    /// By their ranks.
    pub ledgers: Vec<usize>,
    /// Operators place stock for it.
    pub is_popular: bool,
    /// The network can book it.
    pub is_served: bool,
}

impl Combination {
    pub fn tag(&self) -> &'static str {
        if self.is_popular { "popular" } else { "rare" }
    }
}

pub struct Mix {
    /// The largest first.
    pub ledgers: Vec<String>,
    /// The most wanted first.
    pub combinations: Vec<Combination>,
    shares: Zipf,
}

impl Mix {
    /// From each ledger's name and number of validators.
    pub fn new(mut ledgers: Vec<(String, usize)>, seed: u64) -> Result<Mix> {
        let count = ledgers.len();
        ensure!((2..=LEDGERS_MAX).contains(&count), "combinations needs 2 to {LEDGERS_MAX} ledgers, and not {count}");
        ledgers.sort_by(|a, b| b.1.cmp(&a.1).then(a.0.cmp(&b.0)));
        let ledgers = Vec::from_iter(ledgers.into_iter().map(|(name, _)| name));
        let ranked = ranked(count, &mut Rng::with_seed(seed));
        let share = |rank: usize| (1.0 + rank as f32 / (SHOULDER_PER_LEDGER * count as f32)).powf(-SHARE_SKEW);
        let shares = Vec::from_iter((0..ranked.len()).map(share));

        // A ledger alone is booked on its base chain, where its stock is in any case.
        let alone: f32 = ranked.iter().zip(&shares).filter(|(ranks, _)| ranks.len() == 1).map(|(_, share)| share).sum();
        let mut unplaced = POPULAR_SHARE * shares.iter().sum::<f32>() - alone;
        let combination = |(ranks, share): (Vec<usize>, &f32)| {
            let is_popular = ranks.len() == 1 || unplaced > share / 2.0;
            unplaced -= if ranks.len() == 1 { 0.0 } else { *share };
            let mut names = Vec::from_iter(ranks.iter().map(|&rank| ledgers[rank].as_str()));
            names.sort_unstable();
            Combination { name: names.join("+"), ledgers: ranks, is_popular, is_served: true }
        };
        let combinations = ranked.into_iter().zip(&shares).map(combination).collect();
        Ok(Mix { ledgers, combinations, shares: Zipf::of(shares) })
    }

    /// A combination's rank.
    pub(super) fn draw(&self, rng: &mut Rng) -> usize {
        self.shares.draw(rng)
    }
}

/// The combinations that are in use: 1,100 of 24 ledgers, and 10,000 of 64.
fn ranked(ledgers: usize, rng: &mut Rng) -> Vec<Vec<usize>> {
    let (mut all, mut smaller) = (Vec::new(), vec![Vec::new()]);
    for appeal in APPEAL_BY_SIZE {
        let grow = |ranks: Vec<usize>| {
            (ranks.last().map_or(0, |last| last + 1)..ledgers).map(move |next| [&ranks[..], &[next]].concat())
        };
        smaller = smaller.into_iter().flat_map(grow).collect();
        for ranks in &smaller {
            let obscurity: f64 = ranks.iter().map(|&rank| rank as f64 + 1.0).product();
            all.push((appeal * obscurity.powf(-LEDGER_SKEW) * LUCK_MAX.powf(rng.f64()), ranks.clone()));
        }
    }
    all.sort_by(|a, b| b.0.total_cmp(&a.0));
    let in_use = 1_100.0 * (ledgers as f64 / 24.0).powf(2.25);
    all.into_iter().take(in_use.round() as usize).map(|(_, ranks)| ranks).collect()
}
