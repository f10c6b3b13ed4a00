//! Margins between ledgers, as people write and read them.

use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result};
use chimera_types::trust::WHOLE;
use chimera_types::{Network, ValidatorSet};
use serde::Serialize;

/// Turns `12.5` or `12.5%` into hundredths of a percent.
pub fn parse_percent(text: &str) -> Result<u32> {
    let hundredths = text.trim_end_matches('%').parse::<f64>().ok().map(|percent| (percent * 100.0).round() as u32);
    hundredths.filter(|value| (1..=WHOLE).contains(value)).context("write a percentage from 0.01 to 100")
}

fn percent(hundredths: u32) -> f64 {
    f64::from(hundredths) / 100.0
}

/// The overlap of two ledgers that share a partition.
#[derive(Debug, Serialize)]
pub struct Pair {
    pub ledgers: [String; 2],
    /// Of each toward the other.
    pub margins_percent: [f64; 2],
    pub min_margins_percent: [f64; 2],
    pub connected: bool,
    /// They aren't connected, and one of them requires overlap.
    pub bundles_refused: bool,
}

/// `sets` holds one set for each ledger, in the order of their ids.
pub fn pairs(network: &Network, sets: &[Arc<ValidatorSet>]) -> Vec<Pair> {
    // Any two may come to share a partition.
    let count = sets.len();
    let ids = (0..count).flat_map(|a| (a + 1..count).map(move |b| (a, b)));
    let pair = |(a, b): (usize, usize)| {
        let (one, other) = (&sets[a], &sets[b]);
        let connected = one.connected_to(other);
        Pair {
            ledgers: [one, other].map(|set| network.ledger(set.id.ledger).name.clone()),
            margins_percent: [one.margin_toward(other), other.margin_toward(one)].map(percent),
            min_margins_percent: [one.min_margin, other.min_margin].map(percent),
            connected,
            bundles_refused: !connected && (one.require_overlap || other.require_overlap),
        }
    };
    ids.map(pair).collect()
}

impl fmt::Display for Pair {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ([a, b], [to_b, to_a], [min_a, min_b]) = (&self.ledgers, self.margins_percent, self.min_margins_percent);
        let verdict = match (self.connected, self.bundles_refused) {
            (true, _) => "connected",
            (false, false) => "not connected",
            (false, true) => "not connected, bundles refused",
        };
        write!(f, "{a} toward {b} {to_b}% (needs {min_a}%), {b} toward {a} {to_a}% (needs {min_b}%): {verdict}")
    }
}
