//! The steps by which a process stops serving.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use chimera_ops::{ErrorCode, OpError};
use tokio::sync::Notify;

#[derive(Clone, Copy)]
pub enum Phase {
    /// The process isn't ready, and turns new operations away. Those that it has accepted take their course.
    Draining = 1,
    /// Whatever still waits is answered as if its `wait_ms` had passed.
    Closing,
}

#[derive(Default)]
pub struct Drain {
    phase: AtomicU8,
    begun: Notify,
}

impl Drain {
    pub fn enter(&self, phase: Phase) {
        self.phase.store(phase as u8, Relaxed);
        self.begun.notify_waiters();
    }

    pub fn has_reached(&self, phase: Phase) -> bool {
        self.phase.load(Relaxed) >= phase as u8
    }

    pub async fn begun(&self) {
        let notified = self.begun.notified();
        if !self.has_reached(Phase::Draining) {
            notified.await;
        }
    }

    pub fn admit(&self) -> Result<(), OpError> {
        if self.has_reached(Phase::Draining) { Err(stopping()) } else { Ok(()) }
    }

    /// Waits for the rest of a request only as long as that could be admitted.
    pub async fn receive<T>(&self, rest: impl Future<Output = T>) -> Result<T, OpError> {
        tokio::select! {
            biased;
            whole = rest => Ok(whole),
            () = self.begun() => Err(stopping()),
        }
    }
}

fn stopping() -> OpError {
    OpError::new(ErrorCode::PartitionUnavailable, "this node is stopping; ask another")
}
