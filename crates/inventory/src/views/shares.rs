//! Divides the book's records among those who may see them.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use chimera_ops::codec::Var;
use chimera_types::{Hash, LedgerId, Piece};

use super::legs;
use crate::records::{Answer, Head, Ordinal};
use crate::storage::{Blob, Chunk, Digests};

/// Some records: for each its ordinal, its length and its bytes. One with no bytes has been pruned.
pub type Sparse = Vec<u8>;

#[inline]
pub fn push(sparse: &mut Sparse, ordinal: Ordinal, record: &[u8]) {
    Var(ordinal).push(sparse);
    Var(record.len() as u64).push(sparse);
    sparse.extend_from_slice(record);
}

#[inline]
fn take<'a>(sparse: &mut &'a [u8]) -> Option<(Ordinal, &'a [u8])> {
    let (ordinal, length) = (Var::read(sparse).ok()?, Var::read::<usize>(sparse).ok()?);
    Some((ordinal, sparse.split_off(..length)?))
}

/// The records of a list that was made here.
pub fn records(mut sparse: &[u8]) -> impl Iterator<Item = (Ordinal, &[u8])> {
    std::iter::from_fn(move || if sparse.is_empty() { None } else { take(&mut sparse) })
}

fn read(mut sparse: &[u8]) -> Option<Vec<(Ordinal, &[u8])>> {
    let mut records = Vec::new();
    while !sparse.is_empty() {
        records.push(take(&mut sparse)?);
    }
    Some(records)
}

/// Each account's own records, by its number. `all` gives every record with its ordinal and its account, twice, so that
/// each list is allocated once.
pub fn by_account<R: AsRef<[u8]>>(all: impl Iterator<Item = (Ordinal, Var, R)> + Clone) -> BTreeMap<u64, Sparse> {
    const PREFIX_BYTES_USUAL: usize = 7;
    let mut sizes = BTreeMap::new();
    for (_, account, record) in all.clone() {
        *sizes.entry(account.0).or_default() += PREFIX_BYTES_USUAL + record.as_ref().len();
    }
    let mut lists: BTreeMap<_, _> = sizes.into_iter().map(|(of, size)| (of, Sparse::with_capacity(size))).collect();
    all.for_each(|(ordinal, account, record)| push(lists.entry(account.0).or_default(), ordinal, record.as_ref()));
    lists
}

/// A record as [`by_account`] takes it, unless it was pruned.
#[inline]
pub fn owned<R: AsRef<[u8]>>(ordinal: Ordinal, record: R) -> Option<(Ordinal, Var, R)> {
    let mut head = Some(record.as_ref()).filter(|record| !record.is_empty())?;
    Some((ordinal, Var::deserialize(&mut head).ok()?, record))
}

/// Puts together what several parties were shown, in order of ordinal. An account's own record has all of its legs.
pub fn combine<'a>(own: &[&'a [u8]], legs: &[&'a [u8]]) -> Option<Vec<(Ordinal, std::borrow::Cow<'a, [u8]>)>> {
    use std::borrow::Cow;
    let mut all = Vec::new();
    for (sparse, is_whole) in own.iter().map(|own| (own, true)).chain(legs.iter().map(|legs| (legs, false))) {
        all.extend(read(sparse)?.into_iter().map(|(ordinal, record)| (ordinal, is_whole, record)));
    }
    all.sort_by_key(|&(ordinal, ..)| ordinal);
    let one = |versions: &[(Ordinal, bool, &'a [u8])]| match versions {
        [(ordinal, true, record), ..] | [(ordinal, _, record)] => Some((*ordinal, Cow::Borrowed(*record))),
        [(ordinal, _, record), ..] if versions.iter().all(|other| other.2 == *record) => {
            Some((*ordinal, Cow::Borrowed(*record)))
        }
        _ => Some((versions[0].0, Cow::Owned(with_all_legs(versions.iter().map(|version| version.2))?))),
    };
    all.chunk_by(|one, other| one.0 == other.0).map(one).collect()
}

fn with_all_legs<'a>(versions: impl Iterator<Item = &'a [u8]>) -> Option<Vec<u8>> {
    let mut whole: Option<(Head, Answer)> = None;
    for mut version in versions {
        let (head, answer) = (Head::deserialize(&mut version).ok()?, Answer::read(version).ok()?);
        match &mut whole {
            Some((_, all)) => all.holds.extend(answer.holds.0),
            None => whole = Some((head, answer)),
        }
    }
    let (head, mut all) = whole?;
    all.holds.sort_by_key(|held| held.leg);
    let mut record = borsh::to_vec(&head).ok()?;
    all.write(&mut record);
    Some(record)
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
    let accounts = by_account((0..chunk.count()).zip(first..).filter_map(|(slot, at)| owned(at, chunk.get(slot))));
    let size = accounts.values().map(Vec::len).sum();
    let mut lists: Vec<_> = ledgers.iter().map(|_| Sparse::with_capacity(size)).collect();
    accounts.values().for_each(|own| legs::cut(own, ledgers, &mut lists));
    let legs = lists.into_iter().enumerate().map(|(slot, list)| (Reader::Ledger(slot), list));
    let all = legs.chain(accounts.into_iter().map(|(number, own)| (Reader::Account(number), own)));
    let blob = |list: Sparse| Blob::build(list.len(), |bytes| bytes.extend_from_slice(&list));
    all.filter(|(_, list)| !list.is_empty()).map(|(reader, list)| (reader.id(), blob(list))).collect()
}

/// The hashes of those blobs' pieces.
pub fn digests_of(chunk: &Chunk, first: Ordinal, ledgers: &[LedgerId]) -> Digests {
    let hashes = |blob: Blob| blob.pieces().map(|bytes| Piece::from(bytes).hash).collect::<Vec<Hash>>();
    blobs_of(chunk, first, ledgers).into_iter().map(|(reader, blob)| (reader, hashes(blob))).collect()
}
