//! Lists of some of the records, each with its ordinal.

use chimera_ops::codec::{Var, push_pair};

use crate::records::format::Ordinal;

/// Some records: for each its ordinal, its length and its bytes. One with no bytes has been pruned.
pub type Sparse = Vec<u8>;

#[inline(always)]
pub fn push(sparse: &mut Sparse, ordinal: Ordinal, record: &[u8]) {
    push_pair(sparse, ordinal, record.len() as u64);
    sparse.extend_from_slice(record);
}

#[inline(always)]
fn take<'a>(sparse: &mut &'a [u8]) -> Option<(Ordinal, &'a [u8])> {
    let (ordinal, length) = (Var::take(sparse)?, Var::take(sparse)?);
    Some((ordinal, sparse.split_off(..usize::try_from(length).ok()?)?))
}

/// The records of a list that was made here.
pub fn records(mut sparse: &[u8]) -> impl Iterator<Item = (Ordinal, &[u8])> {
    std::iter::from_fn(move || if sparse.is_empty() { None } else { take(&mut sparse) })
}

pub fn read(mut sparse: &[u8]) -> Option<Vec<(Ordinal, &[u8])>> {
    let mut records = Vec::new();
    while !sparse.is_empty() {
        records.push(take(&mut sparse)?);
    }
    Some(records)
}
