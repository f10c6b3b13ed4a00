//! How long a question is given while the bytes of an answer keep arriving.
//!
//! Only asking another peer tells a narrow link from one that is slow, perhaps on purpose. On a narrow link that adds a
//! copy. So the leeway grows with each such try, and has no limit: some answer is whole in the end, after few copies.

use std::time::Duration;

use crate::durations::{FETCH_TIMEOUT, TRANSFER_MAX};

#[derive(Default)]
pub(super) struct Leeway(Duration);

impl Leeway {
    pub fn covers(&self, waited: Duration) -> bool {
        waited < self.0.max(FETCH_TIMEOUT)
    }

    /// Another peer is asked, though an answer is still arriving.
    pub fn on_repeat(&mut self, waited: Duration) {
        self.0 = self.0.max(beyond(waited));
    }

    /// Any prompt answer ends it. Otherwise slow peers could add to it for as long as something is sought that nobody has.
    pub fn on_answer(&mut self, took: Duration) {
        self.0 = beyond(took);
    }
}

/// Four times a short wait, and little over twice a long one, since every third peer may be faulty.
fn beyond(wait: Duration) -> Duration {
    2 * wait + (2 * wait).min(TRANSFER_MAX)
}
