use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use chimera_types::LedgerId;

use super::Source;

const BUILT_IN: [(&str, &str); 3] = [
    ("small", include_str!("../../networks/small.csv")),
    ("tessera", include_str!("../../networks/tessera.csv")),
    ("tessera-flat", include_str!("../../networks/tessera-flat.csv")),
];
/// Columns of a network file that are not ledgers. `host` is for deployment scripts.
const OTHER_COLUMNS: [&str; 4] = ["", "name", "region", "host"];
/// With more ledgers than this, a partition for every combination would be too many.
const LEDGERS_FULLY_COMBINED_MAX: usize = 3;
const NAME_BYTES_MAX: usize = 64;

/// A network file: who validates which ledgers, and where.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Topology {
    /// Sorted.
    pub ledgers: Vec<String>,
    pub seats: Vec<Seat>,
}

/// One validator's row.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Seat {
    pub name: String,
    pub region: String,
    /// By ledger, without zeros.
    pub weights: BTreeMap<String, u32>,
}

impl Topology {
    /// Loads a built-in network by name, or else a file.
    pub fn load(name: &str) -> Result<Topology> {
        match BUILT_IN.iter().find(|(known, _)| *known == name) {
            Some((_, text)) => Topology::parse(&Source::new(name, text)),
            None if Path::new(name).exists() => Topology::parse(&Source::read(Path::new(name))?),
            None => bail!("{name:?} is neither a file nor one of the networks small, tessera and tessera-flat"),
        }
    }

    /// The most validators that any ledger needs for a quorum, if its heaviest vote.
    pub fn voters_needed(&self) -> usize {
        let needed = |ledger: &String| {
            let weights = self.seats.iter().filter_map(|seat| seat.weights.get(ledger));
            let mut weights: Vec<_> = weights.map(|&weight| u64::from(weight)).collect();
            weights.sort_unstable();
            let (quorum, mut sum) = (chimera_types::trust::quorum(weights.iter().sum()), 0);
            let completes = |weight: &u64| {
                sum += weight;
                sum >= quorum
            };
            weights.iter().rev().position(completes).map_or(0, |last| last + 1)
        };
        self.ledgers.iter().map(needed).max().unwrap_or(0)
    }

    pub fn parse(source: &Source) -> Result<Topology> {
        let table = source.table(&["name", "region"])?;
        let [name_column, region_column] = table.required(["name", "region"]);
        let columns = table.columns.iter().cloned().zip(0..);
        let ledgers: BTreeMap<String, usize> = columns.filter(|(name, _)| !OTHER_COLUMNS.contains(&&**name)).collect();
        let mut rows_by_name = BTreeMap::new();
        let (seats, problems) = table.parse(|row| {
            let name = plain_name(row.cell(name_column))?;
            let region = plain_name(&row.cell(region_column).to_lowercase())?;
            if let Some(first) = rows_by_name.insert(name.to_lowercase(), row.number) {
                bail!("{name} is also in row {first}");
            }
            let mut weights = BTreeMap::new();
            for (ledger, &column) in ledgers.iter().filter(|&(_, &column)| !row.cell(column).is_empty()) {
                weights.insert(ledger.clone(), row.whole_number(column, &format!("the weight in {ledger}"))?);
            }
            weights.retain(|_, weight| *weight > 0);
            ensure!(!weights.is_empty(), "{name} has no weight in any ledger");
            Ok(Seat { name, region, weights })
        });
        problems.finish()?;
        ensure!(!ledgers.is_empty(), "the network needs a column of weights for each ledger");
        ensure!(ledgers.len() <= usize::from(LedgerId::MAX), "a network has at most {} ledgers", LedgerId::MAX);
        for ledger in ledgers.keys() {
            ensure!(
                seats.iter().any(|seat| seat.weights.contains_key(ledger)),
                "the ledger {ledger:?} has no validator"
            );
        }
        Ok(Topology { ledgers: ledgers.into_keys().collect(), seats })
    }

    pub fn regions(&self) -> BTreeSet<&str> {
        self.seats.iter().map(|seat| seat.region.as_str()).collect()
    }

    /// Every combination of up to three ledgers. For more, only the base chains: the others open when they are first used.
    pub fn partitions(&self) -> Vec<Vec<LedgerId>> {
        let count = self.ledgers.len() as LedgerId;
        let few = self.ledgers.len() <= LEDGERS_FULLY_COMBINED_MAX;
        let pairs = (0..count).flat_map(|a| (a + 1..count).map(move |b| vec![a, b]));
        let mut partitions: Vec<_> = (0..count).map(|ledger| vec![ledger]).collect();
        partitions.extend(pairs.filter(|_| few));
        if few && count > 2 {
            partitions.push((0..count).collect());
        }
        partitions
    }
}

/// Checks a name of a validator, region or account. Such names become parts of file names.
pub fn plain_name(name: &str) -> Result<String> {
    let plain =
        name.starts_with(char::is_alphanumeric) && name.chars().all(|c| c.is_alphanumeric() || "-_.".contains(c));
    ensure!(
        plain && name.len() <= NAME_BYTES_MAX,
        "{name:?} is not a name: use up to {NAME_BYTES_MAX} letters, digits, '-', '_' and '.', and begin with a letter or digit"
    );
    Ok(name.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_weights_need_more_voters() {
        let needed = ["small", "tessera", "tessera-flat"].map(|name| Topology::load(name).unwrap().voters_needed());
        assert_eq!(needed, [4, 18, 61]);
    }
}
