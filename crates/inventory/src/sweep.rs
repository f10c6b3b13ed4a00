//! Pruning the bookings and keys of retired pools, one chunk of records in a block.

use chimera_ops::BookingState;
use chimera_ops::codec::Var;

use crate::book::Book;
use crate::market::Market;
use crate::records::{Head, Ordinal, Role};
use crate::storage::CHUNK_ITEMS;

const DAY_MS: u64 = 24 * 60 * 60 * 1_000;
/// How long a key outlives its own operation, and the retirement of its last pool.
pub const RETENTION_MS: u64 = 7 * DAY_MS;

impl Book {
    /// When [`Market::sweep`] next has something to do.
    pub fn sweep_due_ms(&self) -> Option<u64> {
        let oldest = self.records.full_chunks().first()?;
        Some(self.summary.sweep_after_ms.max(oldest.time_ms.saturating_add(RETENTION_MS)))
    }
}

impl Market<'_> {
    /// Takes one step of a pass over the old chunks. Passes are a day apart.
    pub fn sweep(&mut self) {
        let (now, number) = (self.book.summary.time_ms, self.book.summary.sweep_chunk as usize);
        if self.book.sweep_due_ms().is_none_or(|due| now < due) {
            return;
        }
        let chunks = self.book.records.full_chunks();
        let Some(chunk) = chunks.get(number).filter(|chunk| self.is_old(chunk.time_ms)) else {
            (self.book.summary.sweep_chunk, self.book.summary.sweep_after_ms) = (0, now.saturating_add(DAY_MS));
            return;
        };
        let emptied = chunks[number + 1..].iter().take_while(|chunk| chunk.count == 0).count();
        let count = chunk.count as u64;
        self.book.summary.sweep_chunk += 1 + emptied as u64;

        let (first, mut kept, mut pruned) = (number as u64 * CHUNK_ITEMS, Vec::new(), 0);
        for ordinal in first..first + count {
            let Some(head) = self.book.records.head(ordinal) else {
                kept.push(false);
                continue;
            };
            let remains = |booking: Var| match booking.0.checked_sub(first) {
                Some(slot) => kept.get(slot as usize).copied().unwrap_or(true),
                None => self.book.records.head(booking.0).is_some(),
            };
            let keep = match head.role {
                Role::Booking => !self.write_off(ordinal, &head),
                Role::Amendment(Some(booking)) | Role::Status(_, booking) => remains(booking),
                Role::Amendment(None) => false,
                // The booking that it preempts may yet arrive, and name any pool.
                Role::Preempted | Role::Business => true,
            };
            pruned += u64::from(!keep);
            kept.push(keep);
        }
        if pruned > 0 {
            self.book.summary.records_pruned += pruned;
            self.book.swap_chunk(number, self.book.records.load_chunk(number).retaining(&kept));
        }
    }

    fn is_old(&self, time_ms: u64) -> bool {
        time_ms.saturating_add(RETENTION_MS) <= self.book.summary.time_ms
    }

    /// Says whether a booking can go, and if so stops counting its units against its account.
    fn write_off(&mut self, ordinal: Ordinal, head: &Head) -> bool {
        let Some(answer) = self.book.records.answer(ordinal) else { return false };
        let mut pools = answer.holds.iter().map(|held| (held.ledger, held.pool)).chain(answer.others.iter().copied());
        let long_retired = |(ledger, pool): (_, Var)| {
            self.pools(ledger).retired_ms(pool.0 as u32).is_some_and(|time_ms| self.is_old(time_ms))
        };
        if !pools.all(long_retired) {
            return false;
        }
        let records = &self.book.records;
        match records.find(&head.name, Ordinal::MAX).booking(records).map(|(.., state)| state) {
            Some(BookingState::Held) => return false,
            Some(BookingState::Booked) => self.count(head.name.account, &answer.holds, u64::saturating_sub),
            _ => {}
        }
        true
    }
}
