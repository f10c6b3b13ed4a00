//! Bounds the memory that a group of connections makes this process hold. Beyond it, whichever holds most is closed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

pub struct Budget {
    bytes_max: usize,
    bytes: AtomicUsize,
    /// By their addresses.
    members: Mutex<BTreeMap<usize, Arc<Holder>>>,
}

/// One connection's part of a budget.
#[derive(Default)]
pub struct Holder {
    share: Mutex<Share>,
    evicted: Notify,
}

#[derive(Default)]
struct Share {
    budget: Option<Arc<Budget>>,
    bytes: usize,
}

/// Bytes that count for a connection until this is dropped.
pub struct Held {
    holder: Arc<Holder>,
    bytes: AtomicUsize,
}

impl Budget {
    pub fn new(bytes_max: usize) -> Arc<Budget> {
        Arc::new(Budget { bytes_max, bytes: AtomicUsize::new(0), members: Mutex::default() })
    }

    fn is_exceeded(&self) -> bool {
        self.bytes.load(Relaxed) > self.bytes_max
    }

    fn relieve(&self) {
        while self.is_exceeded() {
            let largest = self.members.lock().values().max_by_key(|member| member.share.lock().bytes).cloned();
            // Another thread may have made room meanwhile.
            let Some(largest) = largest.filter(|_| self.is_exceeded()) else { return };
            largest.evict();
        }
    }
}

impl Holder {
    /// From now on, all that it holds counts toward this budget and no other.
    pub fn join(self: &Arc<Self>, budget: &Arc<Budget>) {
        self.leave();
        let mut members = budget.members.lock();
        members.insert(Arc::as_ptr(self).addr(), self.clone());
        let mut share = self.share.lock();
        budget.bytes.fetch_add(share.bytes, Relaxed);
        share.budget = Some(budget.clone());
    }

    pub fn leave(self: &Arc<Self>) {
        let mut share = self.share.lock();
        let Some(budget) = share.budget.take() else { return };
        budget.bytes.fetch_sub(share.bytes, Relaxed);
        drop(share);
        budget.members.lock().remove(&Arc::as_ptr(self).addr());
    }

    /// Tells the connection to close at once. Its bytes count as free, so that no other is closed on their account.
    pub fn evict(self: &Arc<Self>) {
        self.leave();
        self.evicted.notify_one();
    }

    pub async fn evicted(&self) {
        self.evicted.notified().await;
    }

    pub fn hold(self: &Arc<Self>, bytes: usize) -> Held {
        let held = Held { holder: self.clone(), bytes: AtomicUsize::new(0) };
        held.add(bytes);
        held
    }

    fn change(&self, gained: usize, freed: usize) {
        let mut share = self.share.lock();
        share.bytes = share.bytes + gained - freed;
        let Some(budget) = &share.budget else { return };
        budget.bytes.fetch_add(gained.wrapping_sub(freed), Relaxed);
        if gained > freed && budget.is_exceeded() {
            let budget = budget.clone();
            drop(share);
            budget.relieve();
        }
    }
}

impl Held {
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn add(&self, bytes: usize) {
        if bytes > 0 {
            self.bytes.fetch_add(bytes, Relaxed);
            self.holder.change(bytes, 0);
        }
    }

    pub fn free(&self, bytes: usize) {
        if bytes > 0 {
            self.bytes.fetch_sub(bytes, Relaxed);
            self.holder.change(0, bytes);
        }
    }

    pub fn set(&mut self, bytes: usize) {
        let old = std::mem::replace(self.bytes.get_mut(), bytes);
        if old != bytes {
            self.holder.change(bytes, old);
        }
    }

    /// The same data, which counts for the connection until the last of it has been written or dropped.
    pub fn attach(&self, data: Bytes) -> Bytes {
        struct Counted {
            data: Bytes,
            _held: Held,
        }
        impl AsRef<[u8]> for Counted {
            fn as_ref(&self) -> &[u8] {
                &self.data
            }
        }
        Bytes::from_owner(Counted { _held: self.holder.hold(data.len()), data })
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn evicted<const N: usize>(holders: &[Arc<Holder>; N]) -> [bool; N] {
        holders.each_ref().map(|holder| holder.evicted().now_or_never().is_some())
    }

    #[test]
    fn only_the_largest_holder_goes_and_only_for_bytes_that_are_still_held() {
        let (budget, holders) = (Budget::new(100), [(); 3].map(|()| Arc::<Holder>::default()));
        holders.iter().for_each(|holder| holder.join(&budget));
        drop(holders[0].hold(90));
        let data = holders[1].hold(0).attach(vec![0; 60].into()).slice(..1);
        let mut small = holders[2].hold(40);
        assert_eq!(evicted(&holders), [false; 3]);
        small.set(41);
        let _more = holders[0].hold(50);
        assert_eq!(evicted(&holders), [false, true, false]);
        drop(data);
        assert_eq!(budget.bytes.load(Relaxed), 91);
    }

    #[test]
    fn a_holder_takes_its_bytes_along_to_another_budget() {
        let (narrow, wide, holders) = (Budget::new(10), Budget::new(100), [Arc::<Holder>::default()]);
        holders[0].join(&narrow);
        let held = holders[0].hold(10);
        holders[0].join(&wide);
        held.add(90);
        assert_eq!((narrow.bytes.load(Relaxed), evicted(&holders)), (0, [false]));
        held.add(1);
        assert_eq!(evicted(&holders), [true]);
    }
}
