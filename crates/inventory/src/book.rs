//! The book: a partition's bookings and its accounts' keys. Only joint blocks change it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::Var;
use chimera_types::Height;

use crate::Config;
use crate::records::{Answer, Head, Ordinal, Records, Role, head_of};
use crate::storage::{BlobReader, Chunk, Probe};
use crate::track::Rewind;

/// The small part of the book, which every block copies.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct BookSummary {
    /// The height of the last merge that took effect.
    pub era: Height,
    pub time_ms: u64,
    /// Accounts are numbered as they first appear.
    pub accounts: Arc<BTreeMap<String, u32>>,
    /// The units that bookings hold, by account and then by the ledger's position in the partition.
    pub units_held: Vec<u64>,
    /// The next chunk of records to prune, and when.
    pub sweep_chunk: u64,
    pub sweep_after_ms: u64,
    pub records_pruned: u64,
    pub work_since_snapshot: u64,
}

pub struct BookMark {
    pub summary: BookSummary,
    pub records: Ordinal,
    swaps: u64,
}

pub struct BookStash {
    pub records: Vec<Vec<u8>>,
    swaps: Vec<(usize, Chunk)>,
}

pub struct Book {
    pub summary: BookSummary,
    pub records: Records,
    /// The deadline and ordinal of each open hold. It follows from the records.
    pub holds: BTreeSet<(u64, Ordinal)>,
    /// Chunks as they were before recent blocks pruned them.
    swaps: Vec<(usize, Chunk)>,
    swaps_forgotten: u64,
}

impl Book {
    pub fn new(config: &Config) -> Book {
        let (summary, holds) = Default::default();
        Book { summary, records: Records::new(config), holds, swaps: Vec::new(), swaps_forgotten: 0 }
    }

    pub fn account_number(&mut self, name: &str, ledgers: usize) -> Var {
        let BookSummary { accounts, units_held, .. } = &mut self.summary;
        if !accounts.contains_key(name) {
            let number = accounts.len() as u32;
            Arc::make_mut(accounts).insert(name.into(), number);
            units_held.resize(accounts.len() * ledgers, 0);
        }
        Var(accounts[name].into())
    }

    pub fn append(&mut self, probe: Probe, head: &Head, answer: Option<&Answer>) {
        follow_holds(&mut self.holds, self.records.len(), head, true);
        self.records.append(probe, head, answer, self.summary.time_ms);
    }

    pub fn swap_chunk(&mut self, number: usize, mut chunk: Chunk) {
        self.records.swap_chunk(number, &mut chunk);
        self.swaps.push((number, chunk));
    }

    pub fn restore(&mut self, reader: &mut BlobReader) -> Result<(), String> {
        self.summary = reader.value()?;
        self.records.restore(reader, |ordinal, head| follow_holds(&mut self.holds, ordinal, head, true))
    }
}

/// Keeps the open holds in step with a record that is `added`, or else removed.
fn follow_holds(holds: &mut BTreeSet<(u64, Ordinal)>, ordinal: Ordinal, head: &Head, added: bool) {
    let (booking, open) = match head.role {
        _ if head.hold_until.0 == 0 => return,
        Role::Status(_, booking) => (booking.0, !added),
        _ => (ordinal, added),
    };
    let hold = (head.hold_until.0, booking);
    if open {
        holds.insert(hold);
    } else {
        holds.remove(&hold);
    }
}

fn heads(records: &[Vec<u8>], first: Ordinal) -> impl DoubleEndedIterator<Item = (Ordinal, Head)> {
    records.iter().enumerate().filter_map(move |(offset, record)| Some((first + offset as u64, head_of(record)?)))
}

impl Rewind for Book {
    type Mark = BookMark;
    type Stash = BookStash;

    fn mark(&self) -> BookMark {
        let swaps = self.swaps_forgotten + self.swaps.len() as u64;
        BookMark { summary: self.summary.clone(), records: self.records.len(), swaps }
    }

    fn rewind(&mut self, to: &BookMark) -> BookStash {
        let records = self.records.rewind(to.records);
        heads(&records, to.records).rev().for_each(|(at, head)| follow_holds(&mut self.holds, at, &head, false));
        let mut swaps = self.swaps.split_off((to.swaps - self.swaps_forgotten) as usize);
        swaps.iter_mut().rev().for_each(|(number, chunk)| self.records.swap_chunk(*number, chunk));
        self.summary = to.summary.clone();
        BookStash { records, swaps }
    }

    fn replay(&mut self, stash: BookStash, to: &BookMark) {
        stash.swaps.into_iter().for_each(|(number, chunk)| self.swap_chunk(number, chunk));
        heads(&stash.records, self.records.len()).for_each(|(at, head)| follow_holds(&mut self.holds, at, &head, true));
        self.records.replay(&stash.records, to.summary.time_ms);
        self.summary = to.summary.clone();
    }

    fn forget(&mut self, root: &BookMark) {
        self.swaps.drain(..(root.swaps - self.swaps_forgotten) as usize);
        self.swaps_forgotten = root.swaps;
    }
}
