//! Divides the book's records among those who may see them.

use std::borrow::Cow;
use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_types::{Hash, LedgerId, Piece};

use crate::extracts::legs;
use crate::extracts::sparse::{Sparse, push, read};
use crate::records::format::Ordinal;
use crate::storage::{Blob, Chunk, Digests, PREFIX_BYTES};

/// Divides records among their accounts.
#[derive(Default)]
pub struct Owners {
    /// By the number of the account.
    lists: BTreeMap<u64, Sparse>,
    /// That of the last record, which is nearly always the next one's too.
    current: Option<(u64, Sparse)>,
    capacity: usize,
    /// How many zeros each list starts with.
    prefix: usize,
}

fn list_with(prefix: usize, capacity: usize) -> Sparse {
    let mut list = Sparse::with_capacity(prefix + capacity);
    list.resize(prefix, 0);
    list
}

impl Owners {
    /// For about this many records.
    pub fn expecting(records: u64) -> Owners {
        const USUAL_BYTES: usize = 136;
        Owners { capacity: records as usize * USUAL_BYTES, ..Owners::default() }
    }

    #[inline(always)]
    pub fn add(&mut self, ordinal: Ordinal, record: &[u8]) {
        if let Some(account) = Var::take(&mut { record }) {
            push(self.list_of(account), ordinal, record);
        }
    }

    pub fn add_pruned(&mut self, ordinal: Ordinal, account: Var) {
        push(self.list_of(account.0), ordinal, &[]);
    }

    #[inline(always)]
    fn list_of(&mut self, account: u64) -> &mut Sparse {
        if self.current.as_ref().is_none_or(|(current, _)| *current != account) {
            self.turn_to(account);
        }
        &mut self.current.get_or_insert_default().1
    }

    fn turn_to(&mut self, account: u64) {
        // Each further account is likely to have fewer.
        let capacity = self.capacity / (1 + self.lists.len() + self.current.iter().len()).pow(2);
        let list = self.lists.remove(&account).unwrap_or_else(|| list_with(self.prefix, capacity));
        self.lists.extend(self.current.replace((account, list)));
    }

    pub fn into_lists(mut self) -> BTreeMap<u64, Sparse> {
        self.lists.extend(self.current);
        self.lists
    }
}

/// Puts together what several parties were shown, in order of ordinal. An account's own record has all of its legs.
pub fn combine<'a>(own: &[&'a [u8]], legs: &[&'a [u8]]) -> Option<Vec<(Ordinal, Cow<'a, [u8]>)>> {
    let mut all = Vec::new();
    for (sparse, is_whole) in own.iter().map(|own| (own, true)).chain(legs.iter().map(|legs| (legs, false))) {
        all.extend(read(sparse)?.into_iter().map(|(ordinal, record)| (ordinal, is_whole, record)));
    }
    all.sort_by_key(|&(ordinal, ..)| ordinal);
    let one = |versions: &[(Ordinal, bool, &'a [u8])]| match versions {
        [(ordinal, true, record), ..] => Some((*ordinal, Cow::Borrowed(*record))),
        [(ordinal, _, first), others @ ..] => Some((*ordinal, legs::join(first, others.iter().map(|other| other.2))?)),
        [] => None,
    };
    all.chunk_by(|one, other| one.0 == other.0).map(one).collect()
}

/// Whose share of a chunk: a ledger's by its position in the partition, or an account's by its number.
#[derive(Clone, Copy)]
pub enum Reader {
    Ledger(usize),
    Account(u64),
}

impl Reader {
    pub fn id(self) -> u64 {
        match self {
            Reader::Ledger(slot) => slot as u64,
            Reader::Account(number) => 1 + u64::from(LedgerId::MAX) + number,
        }
    }
}

/// The blob that each reader is sent for a chunk, if it has anything there.
pub fn blobs_of(chunk: &Chunk, first: Ordinal, ledgers: &[LedgerId]) -> Vec<(u64, Blob)> {
    blobs(chunk.count() as u64, ledgers, |owners| {
        (0..chunk.count()).zip(first..).for_each(|(slot, ordinal)| owners.add(ordinal, chunk.get(slot)))
    })
}

/// The same for about `count` records, which `fill` adds.
#[inline]
pub fn blobs(count: u64, ledgers: &[LedgerId], fill: impl FnOnce(&mut Owners)) -> Vec<(u64, Blob)> {
    let mut owners = Owners { prefix: PREFIX_BYTES, ..Owners::expecting(count) };
    fill(&mut owners);
    let accounts = owners.into_lists();
    let size: usize = accounts.values().map(Vec::len).sum();
    let mut lists: Vec<_> = ledgers.iter().map(|_| list_with(PREFIX_BYTES, size * 2 / 3)).collect();
    accounts.values().for_each(|own| legs::cut(&own[PREFIX_BYTES..], ledgers, &mut lists));
    let legs = lists.into_iter().enumerate().map(|(slot, list)| (Reader::Ledger(slot), list));
    let all = legs.chain(accounts.into_iter().map(|(number, own)| (Reader::Account(number), own)));
    let filled = all.filter(|(_, list)| list.len() > PREFIX_BYTES);
    filled.map(|(reader, list)| (reader.id(), Blob::behind_prefix(list))).collect()
}

/// The hashes of those blobs' pieces.
pub fn digests_of(chunk: &Chunk, first: Ordinal, ledgers: &[LedgerId]) -> Digests {
    let hashes = |blob: Blob| blob.pieces().map(|bytes| Piece::from(bytes).hash).collect::<Vec<Hash>>();
    blobs_of(chunk, first, ledgers).into_iter().map(|(reader, blob)| (reader, hashes(blob))).collect()
}
