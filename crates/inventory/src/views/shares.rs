//! Divides the book's records among those who may see them.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use chimera_ops::Verdict;
use chimera_ops::codec::{Var, append};
use chimera_types::{Hash, LedgerId, Piece};

use crate::records::{Answer, Head, Ordinal, Role};
use crate::storage::{Blob, Chunk, Digests};

/// Some records: for each its ordinal, its length and its bytes. One with no bytes has been pruned.
pub type Sparse = Vec<u8>;

pub fn push(sparse: &mut Sparse, ordinal: Ordinal, record: &[u8]) {
    append(sparse, &(Var(ordinal), Var(record.len() as u64)));
    sparse.extend_from_slice(record);
}

pub fn read(mut sparse: &[u8]) -> Option<Vec<(Ordinal, &[u8])>> {
    let mut records = Vec::new();
    while !sparse.is_empty() {
        let (Var(ordinal), Var(length)) = BorshDeserialize::deserialize(&mut sparse).ok()?;
        records.push((ordinal, sparse.split_off(..usize::try_from(length).ok()?)?));
    }
    Some(records)
}

/// One account's records.
#[derive(Clone, Default)]
pub struct Share {
    pub own: Sparse,
    /// For each ledger of the partition, what its feed needs: the bookings with only its own legs, and their states.
    pub legs: Vec<Sparse>,
}

/// By the number of the account.
pub struct Shares<'a> {
    ledgers: &'a [LedgerId],
    pub accounts: BTreeMap<u64, Share>,
    answer: Answer,
    legs: Answer,
    scratch: Vec<u8>,
}

impl<'a> Shares<'a> {
    pub fn new(ledgers: &'a [LedgerId]) -> Shares<'a> {
        Shares {
            ledgers,
            accounts: BTreeMap::new(),
            answer: Answer::default(),
            legs: Answer::default(),
            scratch: Vec::new(),
        }
    }

    fn of(accounts: &'_ mut BTreeMap<u64, Share>, account: Var, ledgers: usize) -> &'_ mut Share {
        accounts.entry(account.0).or_insert_with(|| Share { own: Sparse::new(), legs: vec![Sparse::new(); ledgers] })
    }

    pub fn add_pruned(&mut self, ordinal: Ordinal, account: Var) {
        let Share { own, legs } = Shares::of(&mut self.accounts, account, self.ledgers.len());
        legs.iter_mut().chain([own]).for_each(|sparse| push(sparse, ordinal, &[]));
    }

    pub fn add(&mut self, ordinal: Ordinal, record: &[u8]) {
        let mut rest = record;
        let Some(Ok(head)) = (!record.is_empty()).then(|| Head::deserialize(&mut rest)) else { return };
        let share = Shares::of(&mut self.accounts, head.name.account, self.ledgers.len());
        push(&mut share.own, ordinal, record);
        match head.role {
            Role::Status(..) | Role::Legs(..) => share.legs.iter_mut().for_each(|legs| push(legs, ordinal, record)),
            Role::Booking => {
                let head = &record[..record.len() - rest.len()];
                let Ok(answer) = self.answer.read_over(rest).map(|()| &self.answer) else { return };
                self.legs.verdict = Verdict { expires_ms: answer.verdict.expires_ms, ..Verdict::default() };
                (self.legs.time_ms, self.legs.trailer.remarks.terms) = (answer.time_ms, answer.trailer.remarks.terms);
                for (&ledger, legs) in self.ledgers.iter().zip(&mut share.legs).filter(|_| !answer.holds.is_empty()) {
                    self.legs.holds.clear();
                    self.legs.holds.extend(answer.holds.iter().filter(|held| held.ledger == ledger).cloned());
                    self.scratch.clear();
                    self.scratch.extend_from_slice(head);
                    self.legs.write(&mut self.scratch);
                    push(legs, ordinal, &self.scratch);
                }
            }
            _ => {}
        }
    }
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
    let mut shares = Shares::new(ledgers);
    (0..chunk.count()).zip(first..).for_each(|(slot, ordinal)| shares.add(ordinal, chunk.get(slot)));
    let blob = |lists: &mut dyn Iterator<Item = &Sparse>| {
        Blob::build(0, |bytes| lists.for_each(|list| bytes.extend_from_slice(list)))
    };
    let legs = |slot| (Reader::Ledger(slot).id(), blob(&mut shares.accounts.values().map(|share| &share.legs[slot])));
    let own = shares
        .accounts
        .iter()
        .map(|(&number, share)| (Reader::Account(number).id(), blob(&mut [&share.own].into_iter())));
    (0..ledgers.len()).map(legs).chain(own).filter(|(_, blob)| !blob.contents().is_empty()).collect()
}

/// The hashes of those blobs' pieces.
pub fn digests_of(chunk: &Chunk, first: Ordinal, ledgers: &[LedgerId]) -> Digests {
    let hashes = |blob: Blob| blob.pieces().map(|bytes| Piece::from(bytes).hash).collect::<Vec<Hash>>();
    blobs_of(chunk, first, ledgers).into_iter().map(|(reader, blob)| (reader, hashes(blob))).collect()
}
