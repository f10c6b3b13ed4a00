//! The optional columns of an inventory file that give a pool's rules.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, anyhow, bail, ensure};
use chimera_ops::limits::OPTION_POOLS;
use chimera_ops::{NamedRules, PoolRule, PoolRules};

use super::reader::{Row, Table};

const COLUMNS: [&str; 7] =
    ["shared", "min_pools", "min_nights", "max_per_account", "max_hold_ms", "sell_until_ms", "cancel_until_ms"];

/// From 2001 to 2286. Any other number is in another unit: seconds, microseconds, a spreadsheet's days, or a date's digits.
const MS_DIGITS: usize = 13;
const YEARS: RangeInclusive<i16> = 2000..=2099;

/// Where a table has those columns.
pub struct RuleColumns([Option<usize>; COLUMNS.len()]);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RuleCells {
    /// In the order of the columns. An empty cell says nothing.
    values: [Option<u64>; COLUMNS.len()],
    has_column: [bool; COLUMNS.len()],
}

impl RuleColumns {
    /// A rule's heading is known however its words are joined, and a time's also without its unit. Any that is neither that
    /// nor one of the `others` could be a rule in other words, and is an error.
    pub fn of(table: &Table, others: &[&str]) -> Result<RuleColumns> {
        let letters = |name: &str| name.replace(|c: char| !c.is_alphanumeric(), "");
        let (mut found, mut unknown) = ([None; COLUMNS.len()], Vec::new());
        for (at, heading) in table.headings().filter(|(_, heading)| !others.contains(heading)) {
            let is_named =
                |name: &&str| [name, &*name.replace("until_ms", "until")].map(letters).contains(&letters(heading));
            match COLUMNS.iter().position(is_named) {
                Some(rule) => {
                    ensure!(found[rule].replace(at).is_none(), "the column {:?} appears twice", COLUMNS[rule])
                }
                None => unknown.push(format!("{heading:?}")),
            }
        }
        ensure!(
            unknown.is_empty(),
            "no column is known as {}. A rule's heading is one of {}. To leave a column out, give --ignore-column {}",
            unknown.join(" or "),
            COLUMNS.join(", "),
            unknown.join(" --ignore-column ")
        );
        Ok(RuleColumns(found))
    }

    /// Nothing if all the cells are empty.
    pub fn parse(&self, row: &Row) -> Result<Option<Box<RuleCells>>> {
        let mut cells = RuleCells { has_column: self.0.map(|column| column.is_some()), ..RuleCells::default() };
        for ((value, column), name) in cells.values.iter_mut().zip(self.0).zip(COLUMNS) {
            let Some(column) = column.filter(|&column| !row.cell(column).is_empty()) else { continue };
            *value = Some(match name {
                "shared" => yes_or_no(row.cell(column))?.into(),
                "sell_until_ms" | "cancel_until_ms" => time_ms(row.digits(column), name)?,
                _ => row.whole_number(column, name)?.into(),
            });
        }
        for (least, name) in cells.values.iter().zip(COLUMNS).filter(|(_, name)| name.starts_with("min_")) {
            let fits = least.is_none_or(|least| OPTION_POOLS.allows(least as usize));
            ensure!(fits, "{name} takes 1 to {}", OPTION_POOLS.most);
        }
        Ok(cells.values.iter().any(Option::is_some).then(|| cells.into()))
    }
}

impl RuleCells {
    /// For a pool with a count, which is always shared.
    pub fn share(&mut self) -> Result<()> {
        ensure!(self.values[0] != Some(0), "a pool with a capacity must be shared");
        (self.values[0], self.has_column[0]) = (Some(1), true);
        Ok(())
    }

    /// Takes in what another row says of the same pool.
    pub fn merge(&mut self, other: &RuleCells) -> Result<()> {
        self.has_column = other.has_column;
        for ((own, other), name) in self.values.iter_mut().zip(other.values).zip(COLUMNS) {
            ensure!(
                own.zip(other).is_none_or(|(own, other)| own == other),
                "an earlier row gives this pool another {name}"
            );
            *own = own.or(other);
        }
        Ok(())
    }

    /// The file has a say only on the rules that it has columns for.
    pub fn rules(&self) -> NamedRules {
        let [shared, min_pools, min_nights, max_per_account, max_hold_ms, sell_until_ms, cancel_until_ms] = self.values;
        let [min_pools, min_nights] = [min_pools, min_nights].map(|least| least.map(|least| least as u8));
        let (shared, max_per_account) = (shared == Some(1), max_per_account.map(|most| most as u32));
        let rules = PoolRules {
            shared,
            min_pools,
            max_hold_ms,
            sell_until_ms,
            cancel_until_ms,
            max_per_account,
            min_nights,
            ..PoolRules::default()
        };
        let columns = COLUMNS.into_iter().zip(self.has_column).filter(|&(_, is_there)| is_there);
        columns.map(|(name, _)| PoolRule::named(name).expect("it is a rule's")).fold(rules.into(), NamedRules::naming)
    }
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
    match cell.parse::<u64>() {
        Ok(ms) if ms.to_string() != cell || cell.len() != MS_DIGITS => Err(unclear()),
        Ok(ms) => match as_date(cell) {
            Some(date) => bail!(
                "{name} is {cell}, which could be milliseconds or the digits of {date}; write the time with its \
                 offset, as in 2027-07-14T08:00+02:00"
            ),
            None => Ok(ms),
        },
        Err(_) => parse_time_ms(cell).map_err(|_| unclear()),
    }
}

/// A time with its offset. A span of local hours, such as `2027-07-14 09:00-11:00`, would pass for one in the west.
pub fn parse_time_ms(text: &str) -> Result<u64> {
    let offset = jiff::fmt::temporal::Pieces::parse(text)?.to_numeric_offset();
    let ends = text.split_once(' ').and_then(|(_, hours)| hours.split_once('-'));
    ensure!(
        ends.is_none_or(|(from, to)| from.len() != to.len()),
        "that could be a span of hours; for a time with its offset, put a T between the date and the time"
    );
    let is_on_earth = offset.is_none_or(|offset| (-12 * 3_600..=14 * 3_600).contains(&offset.seconds()));
    ensure!(is_on_earth, "no time zone has that offset");
    text.parse::<jiff::Timestamp>()?.as_millisecond().try_into().context("the time is before 1970")
}

/// The date and time whose 14 digits these are, but for one zero. A spreadsheet drops the first, and a formula that joins
/// numbers to a year drops that of the month, day or hour.
fn as_date(digits: &str) -> Option<jiff::civil::DateTime> {
    let readings = [("%d%m%Y", 0), ("%m%d%Y", 0), ("%Y%m%d", 4), ("%Y%m%d", 6), ("%Y%m%d", 8)];
    readings.into_iter().find_map(|(order, zero)| {
        let (before, after) = digits.split_at(zero);
        let date = jiff::civil::DateTime::strptime(format!("{order}%H%M%S"), format!("{before}0{after}"));
        date.ok().filter(|date| YEARS.contains(&date.year()))
    })
}
