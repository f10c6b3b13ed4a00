//! An application that only counts bookings, and a log in memory.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;
use std::sync::LazyLock;

use bytes::Bytes;
use chimera_types::{
    Admission, Application, Disk, Draft, Entry, Execution, Hash, Header, Identity, LedgerId, Party, Position,
    Rejection, Results, Secret, Served,
};

pub static ACCOUNT: LazyLock<Secret> = LazyLock::new(|| Secret::from_seed([255; 32]));
pub static RIVAL: LazyLock<Secret> = LazyLock::new(|| Secret::from_seed([254; 32]));
const MARKETPLACE: Party = Party::Account(Hash([1; 32]));
const RIVAL_PARTY: Party = Party::Account(Hash([2; 32]));

/// What a batch and each of its bookings take in a block.
const BATCH_BYTES: usize = 120;
const BOOKING_BYTES: usize = 70;
/// No batch has this size. It costs as much as that many bytes of bookings.
const IMPORT_BYTES: usize = 400_001;
pub const BOOKING_WORK: u64 = 8;
/// CPU time. A batch has a signature to check.
const BATCH_NS: u64 = 40_000;
const ADMISSION_NS: u64 = 1_000;
const EXECUTION_NS: u64 = 3_000;

pub fn batch(number: u64, bookings: usize) -> Entry {
    let mut bytes = vec![0; BATCH_BYTES + bookings * BOOKING_BYTES];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    Entry::Application(bytes.into())
}

/// A batch of the rival account. Each of its bookings takes `weight` times the usual work.
pub fn rivals_batch(number: u64, bookings: usize, weight: u8) -> Entry {
    let mut bytes = vec![weight; BATCH_BYTES + bookings * BOOKING_BYTES];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    Entry::Application(bytes.into())
}

/// An operator's entry, which needs only its own ledger.
pub fn own_business(number: u64, ledger: LedgerId) -> Entry {
    let mut bytes = vec![0; BATCH_BYTES];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    bytes[9] = ledger;
    Entry::Application(bytes.into())
}

fn owner_of(entry: &Entry) -> Option<LedgerId> {
    let Entry::Application(bytes) = entry else { return None };
    [BATCH_BYTES, IMPORT_BYTES].contains(&bytes.len()).then(|| bytes[9])
}

/// One of a series of imports for a ledger. Validators have different proofs of the same one, which is their `wording`.
pub fn import(place: u8, ledger: LedgerId, wording: u8) -> Entry {
    let mut bytes = vec![0; IMPORT_BYTES];
    bytes[9..12].copy_from_slice(&[ledger, place, wording]);
    Entry::Application(bytes.into())
}

fn place_of_import(entry: &Entry) -> Option<u8> {
    let Entry::Application(bytes) = entry else { return None };
    (bytes.len() == IMPORT_BYTES).then(|| bytes[10])
}

/// A batch's author, and how many ordinary bookings it is worth.
fn weigh(entry: &Entry) -> Option<(Party, u64)> {
    let (Entry::Application(bytes), (_, bookings)) = (entry, contents(entry)?) else { return None };
    Some(match bytes[8] {
        0 => (MARKETPLACE, bookings),
        weight => (RIVAL_PARTY, bookings * u64::from(weight)),
    })
}

/// A batch's number, and its bookings.
pub fn contents(entry: &Entry) -> Option<(u64, u64)> {
    let Entry::Application(bytes) = entry else { return None };
    Some((u64::from_le_bytes(*bytes.first_chunk()?), ((bytes.len() - BATCH_BYTES) / BOOKING_BYTES) as u64))
}

#[derive(Default)]
pub struct Counter {
    /// The CPU time that the inventory would have taken.
    pub spent_ns: u64,
    /// How many imports each block's chain has taken, and those of the last executed and the decided one.
    imports: HashMap<Hash, u8>,
    executed_imports: u8,
    pub decided_imports: u8,
}

impl Application for Counter {
    fn admit(&mut self, entry: &Entry) -> Result<Admission, Rejection> {
        let (author, bookings) = weigh(entry).ok_or(Rejection::Invalid)?;
        self.spent_ns += BATCH_NS + bookings * ADMISSION_NS;
        let author = match place_of_import(entry) {
            Some(place) if place < self.decided_imports => return Err(Rejection::Stale),
            Some(place) if place != self.executed_imports => return Err(Rejection::Early),
            place => place.is_none().then_some(author),
        };
        Ok(Admission {
            owner: owner_of(entry),
            author,
            work: bookings * BOOKING_WORK,
            essential: false,
            can_wait: false,
            may_be_replay: false,
            is_settlement: false,
        })
    }

    fn execute(&mut self, draft: &Draft, entries: &[Entry]) -> Result<Execution, String> {
        let costs = entries.iter().filter_map(weigh).map(|(_, bookings)| BATCH_NS / 4 + bookings * EXECUTION_NS);
        self.spent_ns += costs.sum::<u64>();
        let results = Results { outcomes: draft.body, outcome_count: 0, channels: Hash::ZERO, handovers: Vec::new() };
        let before = draft.links.iter().filter_map(|link| self.imports.get(&link.parent)).copied().max();
        let take = |count: u8, place: u8| count + u8::from(place == count);
        self.executed_imports = entries.iter().filter_map(place_of_import).fold(before.unwrap_or(0), take);
        if self.executed_imports > 0 {
            self.imports
                .insert(Header { draft: draft.clone(), results: results.clone() }.hash(), self.executed_imports);
        }
        let work = entries
            .iter()
            .filter_map(weigh)
            .map(|(author, bookings)| Served { author, work: bookings * BOOKING_WORK, may_be_replay: false })
            .collect();
        let (next_sets, footprint, concerns) = Default::default();
        Ok(Execution { results, next_sets, frozen: None, footprint, work, concerns })
    }

    fn discard(&mut self, _: &Hash) {}

    fn decide(&mut self, _: LedgerId, block: &Hash) {
        self.decided_imports = self.decided_imports.max(self.imports.get(block).copied().unwrap_or(0));
    }

    fn prune(&mut self, _: &Hash) {}

    fn due_ms(&self) -> Option<u64> {
        None
    }

    fn party_of(&self, key: &Identity) -> Option<Party> {
        [(&ACCOUNT, MARKETPLACE), (&RIVAL, RIVAL_PARTY)]
            .into_iter()
            .find(|(of, _)| of.identity() == *key)
            .map(|(_, party)| party)
    }

    fn restore(&mut self, _: &Header, _: &mut dyn Iterator<Item = Bytes>) -> Result<(), String> {
        Err("these runs are too short for a snapshot".into())
    }
}

/// A record this long is a block, and begins with a header that names it.
const BLOCK_PREFIX_BYTES: usize = 1_024;

/// One copy of each logged block for all the logs of a run.
pub type Blocks = Rc<RefCell<HashMap<Vec<u8>, Bytes>>>;

#[derive(Default)]
pub struct Log {
    records: Vec<Bytes>,
    blocks: Blocks,
    pub appended_bytes: u64,
    /// The bytes up to the end of each record, and those that are synced.
    ends: Vec<u64>,
    pub synced_bytes: u64,
}

impl Log {
    pub fn new(blocks: Blocks) -> Log {
        Log { records: Vec::new(), blocks, appended_bytes: 0, ends: Vec::new(), synced_bytes: 0 }
    }

    pub fn wipe(&mut self) {
        *self = Log::new(self.blocks.clone());
    }
}

impl Disk for Log {
    fn recovered(&mut self) -> Vec<Position> {
        (0..self.records.len() as Position).collect()
    }

    fn append(&mut self, record: Bytes) -> Position {
        self.appended_bytes += record.len() as u64;
        self.ends.push(self.appended_bytes);
        let record = match record.get(..BLOCK_PREFIX_BYTES) {
            Some(prefix) => self.blocks.borrow_mut().entry(prefix.to_vec()).or_insert(record).clone(),
            None => record,
        };
        self.records.push(record);
        self.records.len() as Position - 1
    }

    fn is_durable(&self, position: Position) -> bool {
        self.ends[position as usize] <= self.synced_bytes
    }

    fn read(&mut self, position: Position) -> Option<Bytes> {
        self.records.get(position as usize).cloned()
    }

    fn drop_before(&mut self, _: Position) {}

    fn put_piece(&mut self, _: Hash, _: Bytes) {}

    fn has_piece(&mut self, _: &Hash) -> bool {
        false
    }

    fn piece(&mut self, _: &Hash) -> Option<Bytes> {
        None
    }

    fn keep_pieces(&mut self, _: BTreeSet<Hash>) {}
}
