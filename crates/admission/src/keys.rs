//! The keys of the writes that are in flight. `overloaded` says that a write had no effect, so none of these may get it.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use parking_lot::Mutex;

/// Enough that threads seldom meet.
const SHARDS: usize = 32;

/// How many writes have a key with each hash. Keys that collide get `pending` for `overloaded`, which is never wrong.
type Shard = Arc<Mutex<HashMap<u64, u32>>>;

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
}

impl PendingKeys {
    fn find(&self, operator: Option<u8>, key: &str) -> (&Shard, u64) {
        let hash = self.hasher.hash_one((operator, key));
        (&self.shards[hash as usize % SHARDS], hash)
    }

    /// The key is that of a ledger's `operator`, or else the account's.
    pub fn insert(&self, operator: Option<u8>, key: &str) -> PendingKey {
        let (shard, hash) = self.find(operator, key);
        let is_repeat = *shard.lock().entry(hash).and_modify(|count| *count += 1).or_insert(1) > 1;
        PendingKey { shard: shard.clone(), hash, is_repeat }
    }

    pub fn contains(&self, operator: Option<u8>, key: &str) -> bool {
        let (shard, hash) = self.find(operator, key);
        shard.lock().contains_key(&hash)
    }
}

impl PendingKey {
    /// The same for all writes with this key.
    pub fn id(&self) -> u64 {
        self.hash
    }

    pub(crate) fn has_twin(&self) -> bool {
        self.shard.lock()[&self.hash] > 1
    }
}

impl Drop for PendingKey {
    fn drop(&mut self) {
        if let Entry::Occupied(count) = self.shard.lock().entry(self.hash).and_modify(|count| *count -= 1)
            && *count.get() == 0
        {
            count.remove();
        }
    }
}
