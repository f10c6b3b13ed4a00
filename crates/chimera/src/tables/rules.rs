//! The optional columns of an inventory file that give a pool's rules.

use anyhow::{Context, Result, anyhow, bail, ensure};
use chimera_ops::PoolRules;
use chimera_ops::limits::OPTION_POOLS;

use super::reader::{Row, Table};

const COLUMNS: [&str; 6] =
    ["shared", "min_pools", "max_per_account", "max_hold_ms", "sell_until_ms", "cancel_until_ms"];

/// From 2001 to 2286. Any other number is in another unit: seconds, microseconds, a spreadsheet's days, or a date's digits.
const MS_DIGITS: usize = 13;

/// Where a table has those columns.
pub struct RuleColumns([Option<usize>; COLUMNS.len()]);

/// What the cells say, in the order of the columns. An empty cell says nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RuleCells([Option<u64>; COLUMNS.len()]);

impl RuleColumns {
    /// Other columns are ignored, so a rule's is known however its words are joined, and a time's also without its unit.
    pub fn of(table: &Table) -> Result<RuleColumns> {
        let letters = |name: &str| name.replace(|c: char| !c.is_alphanumeric(), "");
        let mut found = [None; COLUMNS.len()];
        for (at, heading) in table.columns.iter().enumerate() {
            let squeezed = letters(heading);
            ensure!(
                squeezed != "maxhold",
                "the column {heading:?} has no unit; call it max_hold_ms, and give milliseconds"
            );
            let is_named = |name: &&str| [*name, name.trim_end_matches("_ms")].map(letters).contains(&squeezed);
            let Some(rule) = COLUMNS.iter().position(is_named) else { continue };
            ensure!(found[rule].replace(at).is_none(), "the column {:?} appears twice", COLUMNS[rule]);
        }
        for (name, _) in COLUMNS.iter().zip(found).filter(|(_, column)| column.is_none()) {
            // One word is too little to go by: "Shared bathroom" is no rule, though "Shared (yes/no)" is meant as one.
            let stem = letters(name.trim_end_matches("_ms"));
            let resembles = |heading: &&String| match name.contains('_') {
                true => letters(&shortened(heading)).contains(&stem) || has_words_of(name, &shortened(heading)),
                false => heading.split(['(', '[']).next().is_some_and(|words| letters(words) == stem),
            };
            if let Some(heading) = table.columns.iter().find(resembles) {
                bail!("the column {heading:?} looks like a rule; call it {name}, or something else if it is none");
            }
        }
        Ok(RuleColumns(found))
    }

    /// Nothing if all the cells are empty.
    pub fn parse(&self, row: &Row) -> Result<Option<Box<RuleCells>>> {
        let mut cells = RuleCells::default();
        for ((value, column), name) in cells.0.iter_mut().zip(self.0).zip(COLUMNS) {
            let Some(column) = column.filter(|&column| !row.cell(column).is_empty()) else { continue };
            *value = Some(match name {
                "shared" => yes_or_no(row.cell(column))?.into(),
                "sell_until_ms" | "cancel_until_ms" => time_ms(row.cell(column), name)?,
                _ => row.whole_number(column, name)?.into(),
            });
        }
        let [_, min_pools, ..] = cells.0;
        ensure!(
            min_pools.is_none_or(|least| OPTION_POOLS.allows(least as usize)),
            "min_pools takes 1 to {}",
            OPTION_POOLS.most
        );
        Ok((cells != RuleCells::default()).then(|| cells.into()))
    }
}

impl RuleCells {
    /// Takes in what another row says of the same pool.
    pub fn merge(&mut self, other: &RuleCells) -> Result<()> {
        for ((own, other), name) in self.0.iter_mut().zip(other.0).zip(COLUMNS) {
            ensure!(
                own.zip(other).is_none_or(|(own, other)| own == other),
                "an earlier row gives this pool another {name}"
            );
            *own = own.or(other);
        }
        Ok(())
    }

    pub fn rules(&self) -> PoolRules {
        let [shared, min_pools, max_per_account, max_hold_ms, sell_until_ms, cancel_until_ms] = self.0;
        let (min_pools, max_per_account) =
            (min_pools.map(|least| least as u8), max_per_account.map(|most| most as u32));
        PoolRules { shared: shared == Some(1), min_pools, max_hold_ms, sell_until_ms, cancel_until_ms, max_per_account }
    }
}

fn shortened(heading: &str) -> String {
    ["maximum", "maximal", "minimum", "minimal"]
        .iter()
        .fold(heading.into(), |text, word| text.replace(word, &word[..3]))
}

/// Whether a heading has the telling words of a rule's name, in any order. All but `min` and `max` may have other endings.
fn has_words_of(name: &str, heading: &str) -> bool {
    name.split('_').filter(|word| !["per", "ms"].contains(word)).all(|wanted| {
        heading.split(|c: char| !c.is_alphabetic()).any(|word| match wanted {
            "min" | "max" => word == wanted,
            _ => word.starts_with(wanted.trim_end_matches('s')),
        })
    })
}

/// Spreadsheets write truth in their user's language.
fn yes_or_no(cell: &str) -> Result<bool> {
    match &*cell.to_lowercase() {
        "true" | "yes" | "1" | "wahr" | "vrai" | "verdadero" => Ok(true),
        "false" | "no" | "0" | "falsch" | "faux" | "falso" => Ok(false),
        _ => bail!("shared is {cell:?}; write true or false"),
    }
}

fn time_ms(cell: &str, name: &str) -> Result<u64> {
    let unclear = || {
        anyhow!(
            "{name} is {cell:?}; write milliseconds since 1970, or a time with its offset such as \
             2027-07-14T08:00+02:00, in a column that is formatted as text"
        )
    };
    match cell.parse() {
        Ok(ms) => Some(ms).filter(|_| cell.len() == MS_DIGITS).with_context(unclear),
        Err(_) => {
            cell.parse::<jiff::Timestamp>().map_err(|_| unclear())?.as_millisecond().try_into().with_context(unclear)
        }
    }
}
