use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};

use super::Source;

const ROUND_TRIP_MS_MAX: u32 = 10_000;

/// Milliseconds, by region and region.
pub type RoundTrips = BTreeMap<String, BTreeMap<String, u32>>;

/// Typical figures between five regions of public clouds.
pub fn built_in_round_trips() -> Source {
    Source::new("the built-in round trips", include_str!("../../networks/round-trips-ms.csv"))
}

/// Reads a matrix that must cover `regions`. A blank cell takes the figure of the opposite direction.
pub fn parse_round_trips(source: &Source, regions: &BTreeSet<&str>) -> Result<RoundTrips> {
    let table = source.table(&["region"])?;
    let [from_column] = table.required(["region"]);
    let columns = table.columns.iter().cloned().zip(0..);
    let targets: Vec<(String, usize)> = columns.filter(|(name, at)| *at != from_column && !name.is_empty()).collect();
    let mut trips = RoundTrips::new();
    let (_, problems) = table.parse(|row| {
        let from = row.cell(from_column).to_lowercase();
        ensure!(targets.iter().any(|(to, _)| *to == from), "the region {from:?} has no column");
        ensure!(!trips.contains_key(&from), "{from} has a row already");
        let known = trips.entry(from).or_default();
        for (to, column) in targets.iter().filter(|(_, column)| !row.cell(*column).is_empty()) {
            let ms = row.whole_number(*column, &format!("the round trip to {to}"))?;
            ensure!(ms <= ROUND_TRIP_MS_MAX, "the round trip to {to} is over {ROUND_TRIP_MS_MAX} ms");
            known.insert(to.clone(), ms);
        }
        Ok(())
    });
    problems.finish()?;

    for (from, known) in trips.clone() {
        for (to, ms) in known {
            trips.entry(to).or_default().entry(from.clone()).or_insert(ms);
        }
    }
    for &from in regions {
        let known = trips.entry(from.into()).or_default();
        known.entry(from.into()).or_insert(0);
        for &to in regions {
            ensure!(known.contains_key(to), "the round trips give no figure between {from} and {to}");
        }
    }
    Ok(trips)
}
