use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use chimera_ops::limits::{POOL_NAME_BYTES_MAX, RANGES_MAX};
use chimera_ops::{Lot, NamedRules, Run, Units, nfc};
use chimera_types::{LedgerId, Network, PartitionId};

use super::Source;
use super::counts::{CAPACITY, Count, CountColumns, VERSION};
use super::looks::{look, lookalike_problem};
use super::quotes::CURLY_OPENERS;
use super::reader::Problems;
use super::rules::{RuleCells, RuleColumns};

const COLUMNS: [&str; 4] = ["ledger", "pool", "units", "partition"];
/// Those of a file that has only counts.
const COUNT_COLUMNS: [&str; 3] = ["ledger", "pool", CAPACITY];
/// Where this column says `json`, the pool's cell is a JSON string.
const ENCODING: &str = "pool_encoding";
/// Where this column names a [`Step`], the other passes over the row.
const ONLY: &str = "only_for";
/// It says [`RECOVERY`] in the rows of a recovery's list, whose reopening spares later closures.
const CLOSED_BY: &str = "closed_by";
const RECOVERY: &str = "recovery";
/// For people to read.
const NOTE: &str = "note";

/// What an inventory file is read for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Import,
    Reopen,
}

impl Step {
    fn word(self) -> &'static str {
        match self {
            Step::Import => "import",
            Step::Reopen => "reopen",
        }
    }
}

/// One row of an inventory file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StockRow<L = LedgerId, P = PartitionId> {
    pub number: usize,
    pub ledger: L,
    pub pool: String,
    /// The pool is a JSON string, and so is meant as it is spelled.
    pub is_exact: bool,
    pub units: Units,
    pub partition: P,
    /// Such a row is its pool's only one. It has no units, and its partition is the base chain.
    pub count: Option<Count>,
    /// A pool's first row has what all of its rows say of its rules, if they say anything.
    rules: Option<Box<RuleCells>>,
    only_for: Option<Step>,
    pub is_closed_by_recovery: bool,
}

impl<L, P> StockRow<L, P> {
    pub fn rules(&self) -> Option<NamedRules> {
        self.rules.as_deref().map(RuleCells::rules)
    }
}

impl StockRow {
    /// The row with only these of its units, and no rules.
    pub fn part(&self, units: Units) -> StockRow {
        StockRow { units, pool: self.pool.clone(), rules: None, ..*self }
    }
}

/// Checks the whole file, and returns its rows sorted by ledger and pool.
pub fn parse_inventory(source: &Source, network: &Network) -> Result<Vec<StockRow>> {
    parse_inventory_for(Step::Import, source, network)
}

pub fn parse_inventory_for(step: Step, source: &Source, network: &Network) -> Result<Vec<StockRow>> {
    parse_rows(step, source, |ledger, partition| {
        let (ledger, partition) = (ledger_named(network, ledger)?, partition_named(network, partition)?);
        let names = (network.partition_name(partition), &network.ledger(ledger).name);
        ensure!(network.ledgers_of(partition).contains(&ledger), "{} is not a partition of {}", names.0, names.1);
        Ok((ledger, partition))
    })
}

/// Reads the same files for the history checker, which has no genesis and so takes any names.
pub fn read_listed_stock(source: &Source) -> Result<chimera_check::Inventory> {
    let rows = parse_rows(Step::Import, source, |ledger, partition| {
        let mut members: Vec<_> = partition.split('+').map(|name| name.trim().to_lowercase()).collect();
        members.sort_unstable();
        let ledger = ledger.to_lowercase();
        ensure!(!ledger.is_empty() && members.contains(&ledger), "{partition:?} is not a partition of {ledger:?}");
        Ok((ledger, members.join("+")))
    })?;
    let mut inventory = chimera_check::Inventory::default();
    for StockRow { ledger, pool, units, partition, count, .. } in &rows {
        match *count {
            None => inventory.add(ledger, pool, partition, units.iter()),
            Some(Count { units: Some(units), version }) => inventory.add_capacity(ledger, pool, units, version),
            Some(_) => {}
        }
    }
    for (row, rules) in rows.iter().filter_map(|row| Some((row, row.rules()?))) {
        inventory.add_rules(&row.ledger, &row.pool, serde_json::to_value(rules.values)?)?;
    }
    Ok(inventory)
}

/// `place` resolves the names of a row's ledger and partition.
fn parse_rows<L: Ord, P>(
    step: Step,
    source: &Source,
    place: impl Fn(&str, &str) -> Result<(L, P)>,
) -> Result<Vec<StockRow<L, P>>> {
    let table = source.table_of_any(&[&COLUMNS, &COUNT_COLUMNS])?;
    let rules =
        RuleColumns::of(&table, &[&COLUMNS[..], &[CAPACITY, VERSION, ENCODING, ONLY, CLOSED_BY, NOTE]].concat())
            .context(source.name.clone())?;
    let counts = CountColumns::of(&table).context(source.name.clone())?;
    let (columns, encoding, only) =
        (COLUMNS.map(|name| table.column(name)), table.column(ENCODING), table.column(ONLY));
    let has_only_counts = columns.contains(&None);
    let closed_by = table.column(CLOSED_BY);
    let (mut rows, mut problems) = table.parse(|row| {
        let [ledger, pool, units, partition] = columns.map(|column| column.map_or("", |column| row.cell(column)));
        let (count, mut rules) = (counts.parse(row)?, rules.parse(row)?);
        ensure!(count.is_some() || !has_only_counts, "the {CAPACITY} is missing; write 0 if nothing may be booked");
        ensure!(count.is_none() || units.is_empty(), "a row has units or a {CAPACITY}, and not both");
        ensure!(
            count.is_none() || partition.is_empty() || partition.eq_ignore_ascii_case(ledger),
            "a {CAPACITY} is for all partitions together, so leave the partition empty"
        );
        if count.is_some_and(|count| count.units.is_some()) {
            rules.get_or_insert_default().share()?;
        }
        let partition = if count.is_some() { ledger } else { partition };
        let encoding = encoding.map_or("", |column| row.cell(column));
        let pool: String = match encoding {
            "" => pool.into(),
            "json" => serde_json::from_str(pool).context("the pool is not a JSON string")?,
            other => bail!("{ENCODING} is {other:?}; write json, or nothing"),
        };
        let only_for = match only.map_or("", |column| row.cell(column)) {
            "" => None,
            word => {
                let step = [Step::Import, Step::Reopen].into_iter().find(|step| step.word() == word);
                Some(step.with_context(|| format!("{ONLY} is {word:?}; write import, reopen or nothing"))?)
            }
        };
        let closed_by = closed_by.map_or("", |column| row.cell(column));
        ensure!(["", RECOVERY].contains(&closed_by), "{CLOSED_BY} is {closed_by:?}; write {RECOVERY}, or nothing");
        let ((ledger, partition), pool) = (place(ledger, partition)?, nfc(&pool).into_owned());
        ensure!(!pool.is_empty(), "the pool is missing");
        ensure!(pool.len() <= POOL_NAME_BYTES_MAX, "the pool's name is over {POOL_NAME_BYTES_MAX} bytes");
        Ok(StockRow {
            number: row.number,
            ledger,
            pool,
            is_exact: !encoding.is_empty(),
            units: if count.is_some() { Units::default() } else { parse_units(units)? },
            partition,
            count,
            rules,
            only_for,
            is_closed_by_recovery: closed_by == RECOVERY,
        })
    });
    rows.retain(|row| row.only_for.is_none_or(|only| only == step));
    rows.sort_unstable_by(|a, b| (&a.ledger, &a.pool, a.number).cmp(&(&b.ledger, &b.pool, b.number)));
    for pool in rows.chunk_by_mut(|a, b| (&a.ledger, &a.pool) == (&b.ledger, &b.pool)).filter(|pool| pool.len() > 1) {
        if pool.iter().any(|row| row.count.is_some()) {
            let problem = format!(
                "{:?} is also in row {}, and a pool with a {CAPACITY} has one row",
                pool[0].pool, pool[0].number
            );
            pool[1..].iter().for_each(|row| problems.note(row.number, &problem));
            continue;
        }
        note_overlaps(pool, &mut problems);
        gather_rules(pool, &mut problems);
    }
    if step == Step::Import {
        note_lookalikes(&rows, &mut problems);
    }
    problems.finish()?;
    Ok(rows)
}

fn gather_rules<L, P>(rows: &mut [StockRow<L, P>], problems: &mut Problems) {
    let Some((first, others)) = rows.split_first_mut() else { return };
    for (number, cells) in others.iter_mut().filter_map(|row| Some((row.number, row.rules.take()?))) {
        if let Err(problem) = first.rules.get_or_insert_default().merge(&cells) {
            problems.note(number, problem);
        }
    }
}

fn note_lookalikes<L: Ord, P>(rows: &[StockRow<L, P>], problems: &mut Problems) {
    let mut by_look = BTreeMap::new();
    for row in rows.iter().filter(|row| !row.is_exact) {
        let first: &StockRow<L, P> = by_look.entry((&row.ledger, look(&row.pool))).or_insert(row);
        if first.pool != row.pool {
            problems.note(row.number, lookalike_problem(&row.pool, &format!("row {}'s", first.number), &first.pool));
        }
    }
}

fn note_overlaps<L, P>(rows: &[StockRow<L, P>], problems: &mut Problems) {
    let mut runs: Vec<_> = rows.iter().flat_map(|row| row.units.runs().iter().map(|run| (*run, row.number))).collect();
    runs.sort_by_key(|(run, _)| run.first);
    let (mut reach, mut reaching_row) = (runs[0].0.last, runs[0].1);
    for &(run, row) in &runs[1..] {
        if run.first <= reach {
            let problem = format!("unit {} of {:?} is also in row {}", run.first, rows[0].pool, row.min(reaching_row));
            problems.note(row.max(reaching_row), problem);
        }
        (reach, reaching_row) = (reach, reaching_row).max((run.last, row));
    }
}

/// A spreadsheet takes 1-40 for January 1940, and may save it as 01-1940.
fn may_be_date(run: Run) -> bool {
    matches!(run, Run { first: 1..=12, last: 1900..=2099 })
}

/// A file that [`parse_inventory`] reads as exactly these lots. A row has one range, with both its ends.
pub fn write_inventory(network: &Network, ledger: &str, lots: &[(PartitionId, Lot)]) -> Result<Vec<u8>> {
    write_sections(network, ledger, &[(None, lots)], false)
}

/// Lots, and the only step that they are for.
type Section<'a> = (Option<Step>, &'a [(PartitionId, Lot)]);

/// For units that a recovery has closed.
pub fn write_closed_inventory(network: &Network, ledger: &str, sections: &[Section]) -> Result<Vec<u8>> {
    write_sections(network, ledger, sections, true)
}

fn write_sections(network: &Network, ledger: &str, sections: &[Section], are_closed: bool) -> Result<Vec<u8>> {
    let lots =
        || sections.iter().flat_map(|&(step, lots)| lots.iter().map(move |(partition, lot)| (step, partition, lot)));
    let by_look = BTreeMap::from_iter(lots().map(|(.., lot)| (look(&lot.pool), &lot.pool)));
    let is_plain = |pool: &str| {
        (pool == pool.trim() && !pool.contains(char::is_control) && !pool.starts_with(CURLY_OPENERS))
            && (by_look[&*look(pool)] == pool)
    };
    let width = COLUMNS.len()
        + match are_closed {
            true => 3,
            false => usize::from(!lots().all(|(.., lot)| is_plain(&lot.pool))),
        };
    let mut table = csv::Writer::from_writer(Vec::new());
    table.write_record(COLUMNS.into_iter().chain([ENCODING, ONLY, CLOSED_BY]).take(width))?;
    for (step, partition, Lot { pool, units }) in lots() {
        let (partition, step) = (network.partition_name(*partition), step.map_or("", Step::word));
        let (pool, encoding) = if is_plain(pool) { (pool.clone(), "") } else { (serde_json::to_string(pool)?, "json") };
        for &run @ Run { first, last } in units.runs() {
            let range = if may_be_date(run) { format!("{first}-99,100-{last}") } else { format!("{first}-{last}") };
            table.write_record(&[ledger, &pool, &range, &partition, encoding, step, RECOVERY][..width])?;
        }
    }
    Ok(table.into_inner()?)
}

fn parse_units(cell: &str) -> Result<Units> {
    // Word processors turn hyphens into dashes.
    let text = cell.replace(['\u{2010}', '\u{2011}', '\u{2013}', '\u{2014}', '\u{2212}'], "-");
    let ranges = text.split(',').all(|part| part.contains('-'));
    // A bare 200 could be a count, and 0-1,199 could have a thousands separator.
    ensure!(ranges, "the units are {cell:?}; write a range: 0-199 for 200 units, or 7-7 for unit 7 alone");
    let units: Units = text.parse().map_err(|_| {
        anyhow!("the units are {cell:?}, not a rising range within 0-65535; if that became a date, format it as text")
    })?;
    if let [run @ Run { first: month, last: year }] = *units.runs()
        && may_be_date(run)
    {
        let is_date = text == format!("{month:02}-{year}");
        ensure!(
            !is_date,
            "the units are {cell:?}, which may be a month and a year; format the column as text and type the range \
             again, or write {month}-99,100-{year} if so many are meant"
        );
    }
    ensure!(units.runs().len() <= RANGES_MAX, "the units are more than {RANGES_MAX} ranges");
    Ok(units)
}

/// Finds a ledger, in any letter case.
pub fn ledger_named(network: &Network, name: &str) -> Result<LedgerId> {
    network.ledger_named(&name.trim().to_lowercase()).with_context(|| {
        let known: Vec<_> = network.ledgers().iter().map(|ledger| ledger.name.as_str()).collect();
        format!(
            "there is no ledger {name:?}; the ledgers are {}. Any other needs its charter installed",
            known.join(", ")
        )
    })
}

/// Finds a partition, with its ledgers in any order and letter case.
pub fn partition_named(network: &Network, name: &str) -> Result<PartitionId> {
    let reordered = || {
        let mut ledgers = name.split('+').map(|part| ledger_named(network, part).ok()).collect::<Option<Vec<_>>>()?;
        ledgers.sort_unstable();
        network.combination(&ledgers)
    };
    network.combination_named(name).or_else(reordered).with_context(|| format!("there is no partition {name:?}"))
}
