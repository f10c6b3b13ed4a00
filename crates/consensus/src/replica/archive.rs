//! What an archive's driver asks, to tell how far it is behind.

use std::time::Duration;

use chimera_types::{Application, Disk, Height, LedgerId};

use super::Replica;
use crate::facts::facts;

impl<A: Application, D: Disk> Replica<A, D> {
    /// When a validator last told this archive of the chain, and the ledger's highest decision that it knows of.
    pub fn last_news(&self, ledger: LedgerId) -> Option<(Duration, Height)> {
        // Validators whose pulses come would have told a dormant one of anything new.
        let is_current = self.is_dormant() && !self.dormancy.dark.contains(&ledger);
        let told_at = if is_current { self.cx.now.monotonic } else { self.credentials.news_at? };
        Some((told_at, facts!(self).lacks(ledger).unwrap_or(self.decided(ledger).0)))
    }

    /// Whether validators keep saying that they don't know this archive.
    pub fn is_refused(&self) -> bool {
        self.credentials.are_refused()
    }
}
