//! How much a ledger may keep in a shared partition, and which of its entries wait or have no effect for want of room.

use chimera_ops::Author;

use crate::inventory::Inventory;
use crate::local::opened::Opened;
use crate::pools::RUN_BYTES;
use crate::state::side::Side;
use crate::state::size::POOL_NUMBERS_MAX;

/// In eighths of a side's room: where stock waits, where pulls end, and where the operator's business does.
const STOCK_EIGHTHS: u64 = 6;
const PULL_EIGHTHS: u64 = 7;
const OPERATOR_EIGHTHS: u64 = 8;

impl Inventory {
    /// Whether an entry of the side's ledger has no effect.
    pub(crate) fn lacks_room(&self, side: &Side, entry: &Opened) -> bool {
        self.lacks_room_without(side, entry, 0)
    }

    /// The same, once the side has `freed` so many bytes.
    fn lacks_room_without(&self, side: &Side, entry: &Opened, freed: u64) -> bool {
        let spares_operator = is_pull(entry) && side.summary.rules.keeps_room_for_operators();
        let eighths = if spares_operator { PULL_EIGHTHS } else { OPERATOR_EIGHTHS };
        // Stock may have taken the bookings' room once already, while those split no runs.
        entry.takes_room() && (side.pools.mark().count >= POOL_NUMBERS_MAX || self.is_beyond(side, freed, eighths, 2))
    }

    /// Whether a leader should leave such an entry for later. A mirror isn't told how much room there is.
    pub(crate) fn awaits_room(&self, side: &Side, entry: &Opened) -> bool {
        // Only a block forgets old pulls, and a quiet partition would make none.
        let forgets = is_pull(entry) && side.summary.rules.keeps_room_for_operators();
        let freed = if forgets { side.summary.v2.pulls.bytes() } else { 0 };
        self.mirror.is_none()
            && (self.lacks_room_without(side, entry, freed)
                || (entry.brings_units() && self.is_beyond(side, 0, STOCK_EIGHTHS, 1))
                || (is_pull(entry) && side.summary.outage.bars_pulls(self.config.quota_bytes)))
    }

    /// Whether a side takes so many `eighths` of its room, and so many `times` what bookings may have added.
    fn is_beyond(&self, side: &Side, freed: u64, eighths: u64, times: u64) -> bool {
        let excess = || side.bytes().checked_sub(freed + self.config.side_bytes_max / 8 * eighths);
        self.sides.len() > 1 && excess().is_some_and(|excess| excess >= times * self.room_of_bookings(side))
    }

    /// Each booked unit can split a run of free ones. Every ledger has agreed to that, so it isn't this one's to pay for.
    fn room_of_bookings(&self, side: &Side) -> u64 {
        let book = self.book.mark(&side.summary.book).filter(|_| side.summary.rules.keeps_room_for_operators());
        book.iter().flat_map(|book| &book.summary.v2.usage).map(|usage| usage.units_most * RUN_BYTES as u64).sum()
    }
}

/// Of a ledger's own business, only pulls are by accounts.
fn is_pull(entry: &Opened) -> bool {
    matches!(entry.author(), Some(Author::Account(_)))
}
