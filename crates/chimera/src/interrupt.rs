use anyhow::Result;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// SIGINT and SIGTERM, caught so that a command can clean up.
pub struct Interrupt([Signal; 2]);

impl Interrupt {
    pub fn listen() -> Result<Interrupt> {
        let kinds = [SignalKind::interrupt(), SignalKind::terminate()];
        let [interrupt, terminate] = kinds.map(signal);
        Ok(Interrupt([interrupt?, terminate?]))
    }

    /// Runs `work` to its end, or drops it at a signal and returns `None`.
    pub async fn or<T>(mut self, work: impl Future<Output = T>) -> Option<T> {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            result = work => Some(result),
            _ = interrupt.recv() => None,
            _ = terminate.recv() => None,
        }
    }
}
