//! Remembers the latest results of a costly function that has no other effect, for all of a process's threads.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

/// Once the newer of two generations has this many results, the older is dropped.
const GENERATION_MAX: usize = 4_096;

pub(crate) struct Memo<K, V>(Mutex<[BTreeMap<K, V>; 2]>);

impl<K: Ord, V: Clone> Memo<K, V> {
    pub const fn new() -> Memo<K, V> {
        Memo(Mutex::new([BTreeMap::new(), BTreeMap::new()]))
    }

    /// Failures aren't kept, since anybody can cause any number. No thread waits while another computes.
    pub fn get_or(&self, key: K, compute: impl FnOnce() -> Option<V>) -> Option<V> {
        self.get(&key).or_else(|| compute().inspect(|value| self.insert(key, value.clone())))
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).iter().find_map(|generation| generation.get(key)).cloned()
    }

    pub fn insert(&self, key: K, value: V) {
        let [newer, older] = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if newer.len() >= GENERATION_MAX {
            *older = std::mem::take(newer);
        }
        newer.insert(key, value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_successes_are_kept_and_nothing_else() {
        let memo = Memo::new();
        assert_eq!([None, Some(1), Some(2)].map(|value| memo.get_or(0, || value)), [None, Some(1), Some(1)]);
        (1..=2 * GENERATION_MAX).for_each(|key| _ = memo.get_or(key, || Some(key)));
        assert_eq!([0, GENERATION_MAX].map(|key| memo.get_or(key, || None)), [None, Some(GENERATION_MAX)]);
    }
}
