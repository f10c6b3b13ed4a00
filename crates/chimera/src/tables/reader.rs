//! Reads a table as spreadsheets save it: with a byte-order mark, any line ending, commas, semicolons or tabs,
//! titles above the header, blank rows, padded cells, and headers in any case and order.

use std::fmt::{Display, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use csv::StringRecord;

use super::quotes;

const DELIMITERS: [u8; 4] = *b",;\t|";
const ROWS_ABOVE_HEADER_MAX: usize = 50;
/// A title with a separator in it has two cells.
const DATA_CELLS_MIN: usize = 3;
const PROBLEMS_SHOWN_MAX: usize = 100;

/// The text of a table, and what to call it in messages.
pub struct Source {
    pub(super) name: String,
    text: String,
    /// Headings, in lower case.
    ignored: Vec<String>,
}

/// What each command takes that reads an inventory file.
#[derive(Clone, Default, clap::Args)]
pub struct Columns {
    /// A column of the inventory file that says nothing to Chimera. Repeat the flag for several
    #[arg(long, value_name = "HEADING")]
    ignore_column: Vec<String>,
}

impl Columns {
    pub fn read(&self, path: &Path) -> Result<Source> {
        Ok(Source::read(path)?.ignoring(&self.ignore_column))
    }
}

impl Source {
    pub fn new(name: &str, text: &str) -> Source {
        Source { name: name.into(), text: text.into(), ignored: Vec::new() }
    }

    pub fn ignoring(self, headings: &[String]) -> Source {
        Source { ignored: headings.iter().map(|heading| heading.trim().to_lowercase()).collect(), ..self }
    }

    pub fn read(path: &Path) -> Result<Source> {
        Ok(Source { name: path.display().to_string(), text: crate::files::read_text(path)?, ignored: Vec::new() })
    }

    /// The first row that has all of these columns, and those after it.
    fn header(&self, required: &[&str]) -> Option<(Row, Rows<'_>)> {
        let candidate = |delimiter| {
            let mut rows = Rows::new(&self.text, delimiter);
            let has = |row: &Row, name: &str| row.cells().any(|cell| cell.eq_ignore_ascii_case(name));
            let header = rows.by_ref().take(ROWS_ABOVE_HEADER_MAX).find(|row| required.iter().all(|n| has(row, n)))?;
            Some((header, rows))
        };
        DELIMITERS.into_iter().filter_map(candidate).min_by_key(|(header, _)| header.number)
    }

    pub(super) fn table(&self, required: &[&str]) -> Result<Table<'_>> {
        self.table_of_any(&[required])
    }

    /// The first of these forms for which it has a header.
    pub(super) fn table_of_any(&self, forms: &[&[&str]]) -> Result<Table<'_>> {
        let Some((required, (header, rows))) = forms.iter().find_map(|&form| Some((form, self.header(form)?))) else {
            let forms = Vec::from_iter(forms.iter().map(|form| form.join(", ")));
            bail!("{}: no header row with the columns {}", self.name, forms.join(", or with "));
        };
        let cells_min = required.len().max(2);
        let check = rows.check_quotes(&header, cells_min);
        check.with_context(|| format!("{}: row {}", self.name, header.number))?;
        let columns: Vec<String> = header.cells().map(str::to_lowercase).collect();
        let repeated = |(at, name): &(usize, &String)| !name.is_empty() && columns[..*at].contains(name);
        if let Some((_, name)) = columns.iter().enumerate().find(repeated) {
            bail!("{}: row {}: the column {name:?} appears twice", self.name, header.number);
        }
        let mut problems = Problems { file: self.name.clone(), found: Vec::new() };
        // Sorting a sheet with its header leaves rows above it, which must not pass for titles.
        let needed = Vec::from_iter((0..columns.len()).filter(|&at| required.contains(&&*columns[at])));
        for row in Rows::new(&self.text, rows.delimiter).take_while(|row| row.number < header.number) {
            let filled = row.cells().filter(|cell| !cell.is_empty()).count();
            if filled >= DATA_CELLS_MIN && needed.iter().all(|&at| !row.cell(at).is_empty()) {
                let advice = "move the header to the top, or delete this row if it is a title";
                problems.note(row.number, format!("it is above the header in row {}; {advice}", header.number));
            }
        }
        Ok(Table { columns, ignored: &self.ignored, cells_min, rows, problems })
    }
}

pub(super) struct Table<'a> {
    /// In lower case. A column with no heading has an empty name.
    pub columns: Vec<String>,
    ignored: &'a [String],
    cells_min: usize,
    rows: Rows<'a>,
    problems: Problems,
}

impl Table<'_> {
    pub fn column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column == name)
    }

    /// Those that aren't empty or to be ignored, with their positions.
    pub fn headings(&self) -> impl Iterator<Item = (usize, &str)> {
        let columns = self.columns.iter().enumerate();
        columns.filter(|(_, name)| !name.is_empty() && !self.ignored.contains(name)).map(|(at, name)| (at, &**name))
    }

    /// The positions of columns that [`Source::table`] required.
    pub fn required<const N: usize>(&self, names: [&str; N]) -> [usize; N] {
        names.map(|name| self.column(name).expect("the header was chosen for having this column"))
    }

    /// Parses every row, and notes each failure in place of stopping at the first.
    pub fn parse<T>(self, mut parse: impl FnMut(&Row) -> Result<T>) -> (Vec<T>, Problems) {
        let Table { columns, cells_min, mut rows, mut problems, .. } = self;
        let headed = |at: usize| columns.get(at).is_some_and(|name| !name.is_empty());
        let repeats_header = |row: &Row| columns.iter().enumerate().all(|(at, n)| row.cell(at).eq_ignore_ascii_case(n));
        let mut parsed = Vec::new();
        while let Some(row) = rows.find(|row| !repeats_header(row)) {
            let unheaded = row.cells().enumerate().find(|&(at, cell)| !cell.is_empty() && !headed(at));
            let result = rows.check_quotes(&row, cells_min).and_then(|()| match unheaded {
                Some((_, cell)) => Err(anyhow!("{cell:?} is under no heading; quote any value that holds a separator")),
                None => parse(&row),
            });
            match result {
                Ok(value) => parsed.push(value),
                Err(problem) => problems.note(row.number, problem),
            }
        }
        (parsed, problems)
    }
}

/// What is wrong with a file, by row.
pub(super) struct Problems {
    file: String,
    found: Vec<(usize, String)>,
}

impl Problems {
    pub fn note(&mut self, row: usize, problem: impl Display) {
        self.found.push((row, format!("{problem:#}")));
    }

    pub fn finish(mut self) -> Result<()> {
        if self.found.is_empty() {
            return Ok(());
        }
        self.found.sort();
        let count = self.found.len();
        let mut message = format!("{} has {count} {}", self.file, if count == 1 { "error" } else { "errors" });
        for (row, problem) in self.found.iter().take(PROBLEMS_SHOWN_MAX) {
            write!(message, "\n  row {row}: {problem}")?;
        }
        if count > PROBLEMS_SHOWN_MAX {
            write!(message, "\n  and {} more", count - PROBLEMS_SHOWN_MAX)?;
        }
        bail!(message)
    }
}

pub(super) struct Row {
    /// As a spreadsheet shows it: from 1, counting blank rows.
    pub number: usize,
    record: StringRecord,
    /// Where it is in the text.
    span: Range<usize>,
}

impl Row {
    /// Empty where the row ends early.
    pub fn cell(&self, column: usize) -> &str {
        self.record.get(column).unwrap_or("").trim()
    }

    fn cells(&self) -> impl Iterator<Item = &str> {
        self.record.iter().map(str::trim)
    }

    /// A cell without the zeros of a whole number that was written as `12.0` or `12,00`.
    pub fn digits(&self, column: usize) -> &str {
        let cell = self.cell(column);
        // Three zeros could be a thousands group, so they are not dropped.
        cell.split_once(['.', ',']).filter(|(_, rest)| matches!(*rest, "0" | "00")).map_or(cell, |s| s.0)
    }

    pub fn whole_number(&self, column: usize, what: &str) -> Result<u32> {
        let cell = self.cell(column);
        self.digits(column).parse().map_err(|_| anyhow!("{what} is {cell:?}; write a whole number with no separators"))
    }
}

/// The rows that aren't blank.
struct Rows<'a> {
    text: &'a str,
    delimiter: u8,
    reader: csv::Reader<&'a [u8]>,
    number: usize,
}

impl<'a> Rows<'a> {
    fn new(text: &'a str, delimiter: u8) -> Rows<'a> {
        let mut builder = csv::ReaderBuilder::new();
        let reader = builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
        Rows { text, delimiter, reader, number: 0 }
    }

    fn check_quotes(&self, row: &Row, cells_min: usize) -> Result<()> {
        quotes::check(&self.text[row.span.clone()], self.delimiter.into(), cells_min)
    }

    /// The empty lines ahead, which the CSV reader skips without counting.
    fn empty_lines_ahead(&self) -> usize {
        let (behind, ahead) = self.text.split_at(self.reader.position().byte() as usize);
        let ahead = ahead.strip_prefix('\n').filter(|_| behind.ends_with('\r')).unwrap_or(ahead);
        let breaks = &ahead[..ahead.len() - ahead.trim_start_matches(['\r', '\n']).len()];
        breaks.len() - breaks.matches("\r\n").count()
    }
}

impl Iterator for Rows<'_> {
    type Item = Row;

    fn next(&mut self) -> Option<Row> {
        loop {
            self.number += self.empty_lines_ahead() + 1;
            let start = self.reader.position().byte() as usize;
            let mut row = Row { number: self.number, record: StringRecord::new(), span: start..start };
            if !self.reader.read_record(&mut row.record).expect("valid text in memory, with rows of any length") {
                return None;
            }
            row.span.end = self.reader.position().byte() as usize;
            if row.cells().any(|cell| !cell.is_empty()) {
                return Some(row);
            }
        }
    }
}
