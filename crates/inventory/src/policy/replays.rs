//! Which batches are sure to run for the first time. Anybody who has a signed batch can send it again, so the work of the
//! others must not count against its author.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::{Author, Batch};
use chimera_types::Hash;

use crate::storage::{NumberSet, Tree};

/// Longer than a leader queues an entry, and than it can hold one back.
const GENERATION_MS: u64 = 10_000;
/// Of one author in a generation. Replays of any further ones pass for new.
const REMEMBERED_MAX: usize = 1 << 14;
/// About what remembering a batch adds to its block's copy of the state.
pub const REMEMBERED_BYTES: u64 = 512;

/// By author, the latest date of a batch that has run.
type Dates = Tree<Author, u64>;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Generation {
    /// As they were when it began.
    dates: Dates,
    /// The batches that first ran in it, by the start of their hashes.
    batches: Tree<Author, NumberSet>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Replays {
    dates: Dates,
    /// Newest first.
    generations: [Generation; 3],
    begun_ms: u64,
}

fn start_of(hash: &Hash) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| hash.0[index]))
}

impl Replays {
    /// A block's time can go back at a merge.
    pub fn age(&mut self, now_ms: u64) {
        if now_ms.abs_diff(self.begun_ms) >= GENERATION_MS {
            self.generations.rotate_right(1);
            self.generations[0] = Generation { dates: self.dates.clone(), batches: Tree::default() };
            self.begun_ms = now_ms;
        }
    }

    /// Whether a batch hasn't run, as the generations up to the `oldest` show. No correct gateway dates one after `now_ms`.
    fn is_new(&self, batch: &Batch, hash: &Hash, now_ms: u64, oldest: usize) -> bool {
        let (author, id) = (&batch.head.author, start_of(hash));
        let forgotten = self.generations[oldest].dates.get(author).copied();
        let mut remembered = self.generations.iter().filter_map(|generation| generation.batches.get(author));
        forgotten < batch.date_ms && batch.date_ms <= Some(now_ms) && !remembered.any(|own| own.contains(id))
    }

    /// Whether a batch is new, and will still be known to be after its wait in a leader's queue.
    pub fn stays_new(&self, batch: &Batch, hash: &Hash, now_ms: u64) -> bool {
        self.is_new(batch, hash, now_ms, 1)
    }

    /// A batch runs. Returns whether it is new.
    pub fn note(&mut self, batch: &Batch, hash: &Hash, now_ms: u64) -> bool {
        let Some(date_ms) = batch.date_ms.filter(|_| self.is_new(batch, hash, now_ms, 2)) else { return false };
        let (author, batches) = (&batch.head.author, &mut self.generations[0].batches);
        if self.dates.get(author) < Some(&date_ms) {
            self.dates.insert_mut(author.clone(), date_ms);
        }
        if !batches.contains_key(author) {
            batches.insert_mut(author.clone(), NumberSet::default());
        }
        if let Some(own) = batches.get_mut(author).filter(|own| own.count() < REMEMBERED_MAX) {
            own.insert(start_of(hash));
        }
        true
    }
}
