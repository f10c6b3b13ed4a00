//! What an archive's driver asks, to tell how far it is behind.

use std::time::Duration;

use chimera_types::{Application, Disk, Height, LedgerId};

use super::Replica;
use crate::facts::facts;

impl<A: Application, D: Disk> Replica<A, D> {
    /// When a validator last told this archive of the chain, and the ledger's highest decision that it knows of.
    ///
    /// There is none while the process hears no quorum. Those that it does hear may be cut off with it.
    pub fn last_news(&self, ledger: LedgerId) -> Option<(Duration, Height)> {
        if self.cx.dark.contains(&ledger) {
            return None;
        }
        // Validators whose pulses come would have told a dormant one of anything new.
        let told_at = if self.is_dormant() { self.cx.now.monotonic } else { self.credentials.news_at? };
        Some((told_at, facts!(self).lacks(ledger).unwrap_or(self.decided(ledger).0)))
    }

    /// Whether validators keep saying that they don't know this archive.
    pub fn is_refused(&self) -> bool {
        self.credentials.are_refused()
    }
}
