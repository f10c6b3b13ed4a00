//! One answer for many requests.
//!
//! Some routes look at every partition, and some of those need no token. So each does that work once at a time, and all the
//! requests that have come meanwhile share the next result.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tokio::sync::Mutex;

pub struct Coalesced<T> {
    /// How often the work has begun.
    runs: AtomicU64,
    /// The last result, with its run's number. It is locked during a run.
    last: Arc<Mutex<Option<(u64, T)>>>,
}

impl<T> Default for Coalesced<T> {
    fn default() -> Self {
        Coalesced { runs: AtomicU64::new(0), last: Arc::default() }
    }
}

impl<T: Clone + Send + 'static> Coalesced<T> {
    /// A result of work that has begun since this call did, so it is never stale.
    pub async fn get<F: Future<Output = T> + Send + 'static>(&self, work: impl FnOnce() -> F) -> T {
        let earlier = self.runs.load(SeqCst);
        let mut last = self.last.clone().lock_owned().await;
        if let Some((_, result)) = last.as_ref().filter(|(run, _)| *run >= earlier) {
            return result.clone();
        }
        let (run, work) = (self.runs.fetch_add(1, SeqCst), work());
        // It outlives its request, or a client could begin any number by hanging up.
        let task = tokio::spawn(async move { last.insert((run, work.await)).1.clone() });
        match task.await.map_err(|failure| failure.try_into_panic()) {
            Ok(result) => result,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is ending, and this request with it.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn requests_share_the_next_run_and_never_an_earlier_one_even_if_its_client_hangs_up() {
        let (coalesced, count) = (Coalesced::default(), AtomicU64::new(0));
        let ask = || coalesced.get(|| std::future::ready(count.fetch_add(1, SeqCst)));
        assert!((0..100).all(|_| ask().now_or_never().is_none()));
        assert_eq!(join_all((0..20).map(|_| ask())).await, [1; 20]);
        assert_eq!(ask().await, 2);
    }
}
