//! Gives the [`Breadth`] of the opened partitions the process's clock. The listed ones are few, and their backlogs suffice.

use std::time::Instant;

use chimera_admission::{Breadth, Seat};
use chimera_types::{LedgerId, PartitionId};

pub struct Seats {
    breadth: Breadth<LedgerId, PartitionId>,
    started: Instant,
}

/// Too many partitions have bookings in flight.
pub struct NoSeat;

impl Default for Seats {
    fn default() -> Seats {
        Seats { breadth: Breadth::default(), started: Instant::now() }
    }
}

impl Seats {
    /// For a new booking.
    pub fn take(&self, partition: PartitionId) -> Result<Option<Seat>, NoSeat> {
        partition
            .members()
            .map(|members| self.breadth.enter(partition, &members, self.now_ms()).ok_or(NoSeat))
            .transpose()
    }

    pub fn note_commit(&self, partition: PartitionId, took_ms: u64) {
        partition.members().inspect(|members| self.breadth.finish(members, took_ms, self.now_ms()));
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }
}
