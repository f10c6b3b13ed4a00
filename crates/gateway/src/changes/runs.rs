//! The changes that this gateway is working on. A repeat waits for the run that is under way, since a new one would go through
//! all the steps again, and no client with a short `wait_ms` would ever see the end.

use std::collections::HashMap;
use std::sync::Arc;

use chimera_ops::wire::Key;
use chimera_ops::{OpError, Outcome, Reason, Venue};
use parking_lot::Mutex;
use tokio::sync::watch;

/// Why an attempt has no final answer.
#[derive(Clone)]
pub enum Halt {
    /// It has changed nothing.
    Untouched(OpError),
    Unfinished(Option<Reason>),
}

pub type End = Result<Outcome, Halt>;
/// The last part says whether it gives the change up.
pub type Id = (Key, Venue, bool);

#[derive(Clone, Default)]
pub struct Runs(Arc<Mutex<HashMap<Id, watch::Receiver<Option<End>>>>>);

/// Repeats get its end until it is dropped.
pub struct Run {
    runs: Runs,
    id: Id,
    end: watch::Sender<Option<End>>,
}

impl Runs {
    /// Returns the end to come, and the run itself if it is new.
    pub fn join(&self, id: Id) -> (impl Future<Output = End> + use<>, Option<Run>) {
        let mut new = None;
        let begin = || {
            let (end, awaited) = watch::channel(None);
            new = Some(Run { runs: self.clone(), id: id.clone(), end });
            awaited
        };
        let mut awaited = self.0.lock().entry(id.clone()).or_insert_with(begin).clone();
        let end = async move {
            let end = awaited.wait_for(Option::is_some).await.ok().and_then(|end| end.clone());
            end.unwrap_or(Err(Halt::Unfinished(None)))
        };
        (end, new)
    }
}

impl Run {
    /// Returns whether it has an outcome that no client was waiting for.
    pub fn end(&self, end: End) -> bool {
        let is_unheard = end.is_ok() && self.end.receiver_count() == 1;
        self.end.send_replace(Some(end));
        is_unheard
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.runs.0.lock().remove(&self.id);
    }
}
