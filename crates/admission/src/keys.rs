//! The keys of the writes that are in flight, or were answered `pending`. `overloaded` says that a write had no effect, so none of these may get it.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use parking_lot::Mutex;

/// Enough that threads seldom meet.
const SHARDS: usize = 32;

/// In each shard. Together that is several times what a gate lets be in flight, and takes about 15 MB.
const KEPT_MAX: usize = 1 << 14;

type Shard = Arc<Mutex<Holds>>;

/// By the keys' hashes. Keys that collide get `pending` for `overloaded`, which is never wrong.
#[derive(Default)]
struct Holds {
    /// How many writes have each.
    in_flight: HashMap<u64, u32>,
    /// Those that outlive their writes.
    kept: HashSet<u64>,
    oldest_first: VecDeque<u64>,
}

impl Holds {
    fn keep(&mut self, hash: u64) {
        if !self.kept.insert(hash) {
            return;
        }
        if self.oldest_first.len() == KEPT_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.kept.remove(&oldest);
        }
        self.oldest_first.push_back(hash);
    }
}

#[derive(Default)]
pub struct PendingKeys {
    hasher: RandomState,
    shards: [Shard; SHARDS],
}

/// One write's hold on its key.
pub struct PendingKey {
    shard: Shard,
    hash: u64,
    /// Another had it first.
    pub is_repeat: bool,
    /// An earlier one was answered `pending`, and has ended.
    pub was_pending: bool,
    /// Its client was told `pending`, so the hold outlives the write, however that ends.
    pub is_kept: bool,
}

impl PendingKeys {
    fn find(&self, operator: Option<u8>, key: &str) -> (&Shard, u64) {
        let hash = self.hasher.hash_one((operator, key));
        (&self.shards[hash as usize % SHARDS], hash)
    }

    /// The key is that of a ledger's `operator`, or else the account's.
    pub fn insert(&self, operator: Option<u8>, key: &str) -> PendingKey {
        let (shard, hash) = self.find(operator, key);
        let mut holds = shard.lock();
        let is_repeat = *holds.in_flight.entry(hash).and_modify(|count| *count += 1).or_insert(1) > 1;
        PendingKey { shard: shard.clone(), hash, is_repeat, was_pending: holds.kept.contains(&hash), is_kept: false }
    }

    pub fn contains(&self, operator: Option<u8>, key: &str) -> bool {
        let (shard, hash) = self.find(operator, key);
        let holds = shard.lock();
        holds.in_flight.contains_key(&hash) || holds.kept.contains(&hash)
    }

    pub fn is_in_flight(&self, operator: Option<u8>, key: &str) -> bool {
        let (shard, hash) = self.find(operator, key);
        shard.lock().in_flight.contains_key(&hash)
    }
}

impl PendingKey {
    /// The same for all writes with this key.
    pub fn id(&self) -> u64 {
        self.hash
    }

    pub(crate) fn has_twin(&self) -> bool {
        let holds = self.shard.lock();
        holds.in_flight[&self.hash] > 1 || holds.kept.contains(&self.hash) || self.is_kept
    }
}

impl Drop for PendingKey {
    fn drop(&mut self) {
        let mut holds = self.shard.lock();
        if self.is_kept {
            holds.keep(self.hash);
        }
        if let Entry::Occupied(count) = holds.in_flight.entry(self.hash).and_modify(|count| *count -= 1)
            && *count.get() == 0
        {
            count.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_kept_keys_outlive_their_writes() {
        let keys = PendingKeys::default();
        drop(keys.insert(None, "answered"));
        keys.insert(None, "pending").is_kept = true;
        assert!(keys.contains(None, "pending") && !keys.contains(None, "answered"));
        assert!(!keys.is_in_flight(None, "pending"));
        (0..2 * SHARDS * KEPT_MAX).for_each(|number| keys.insert(None, &number.to_string()).is_kept = true);
        assert!(!keys.contains(None, "pending"));
        assert!(keys.shards.iter().all(|shard| shard.lock().kept.len() == KEPT_MAX));
    }
}
