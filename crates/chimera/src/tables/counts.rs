//! The columns of an inventory file that give a supplier's count of a pool, in place of its units.

use anyhow::{Context, Result, bail, ensure};
use chimera_ops::limits;

use super::reader::{Row, Table};

pub const CAPACITY: &str = "capacity";
pub const VERSION: &str = "version";
/// In place of a number, it ends the pool's count.
const LIFT: &str = "lift";

pub const UNITS_MAX: u32 = limits::CAPACITY.most as u32;
pub const VERSION_MAX: u64 = limits::VERSION.most as u64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Count {
    /// Nothing lifts it.
    pub units: Option<u32>,
    pub version: u64,
}

/// Where a table has those columns.
pub struct CountColumns(Option<[usize; 2]>);

impl CountColumns {
    pub fn of(table: &Table) -> Result<CountColumns> {
        let find = |name| table.headings().find_map(|(at, heading)| (heading == name).then_some(at));
        match [CAPACITY, VERSION].map(find) {
            [Some(capacity), Some(version)] => Ok(CountColumns(Some([capacity, version]))),
            [None, None] => Ok(CountColumns(None)),
            [Some(_), None] => bail!(
                "the column {CAPACITY} needs a column {VERSION}, with a number that grows with each count, so that an older \
                 file changes nothing. To leave it out, give --ignore-column {CAPACITY}"
            ),
            [None, Some(_)] => {
                bail!("the column {VERSION} goes only with {CAPACITY}. To leave it out, give --ignore-column {VERSION}")
            }
        }
    }

    /// Nothing if the row has no capacity.
    pub fn parse(&self, row: &Row) -> Result<Option<Count>> {
        let Some([capacity, version]) = self.0.filter(|&[capacity, _]| !row.cell(capacity).is_empty()) else {
            return Ok(None);
        };
        let [given, written] = [capacity, version].map(|column| row.cell(column));
        let units = match given.eq_ignore_ascii_case(LIFT) {
            true => None,
            false => Some(row.digits(capacity).parse().ok().filter(|&units| units <= UNITS_MAX).with_context(|| {
                format!("{CAPACITY} is {given:?}; write a whole number from 0 to {UNITS_MAX} with no separators, or {LIFT}")
            })?),
        };
        ensure!(!written.is_empty(), "the {VERSION} is missing");
        let version = row.digits(version).parse().ok().filter(|&version| version <= VERSION_MAX).with_context(|| {
            format!(
                "{VERSION} is {written:?}; write a whole number up to {VERSION_MAX} with no separators, in a column that is \
                 formatted as text if it is long"
            )
        })?;
        Ok(Some(Count { units, version }))
    }
}
