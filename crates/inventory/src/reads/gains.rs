//! The units that committed blocks have given to bookings, for a gateway that counts an account's against a cap.

use std::ops::Range;

use chimera_ops::wire::PoolDigest;
use chimera_types::LedgerId;

use crate::inventory::Inventory;
use crate::records::by_pool::read_holds;
use crate::records::format::Answer;

impl Inventory {
    /// Where the records of the committed blocks end.
    pub fn committed_records(&self) -> u64 {
        self.book.decided().records.end
    }

    /// Shows `visit` how many units of a pool each booking or amendment among these records has got, and a test for its account.
    pub fn visit_gains(
        &self,
        range: Range<u64>,
        mut visit: impl FnMut((LedgerId, PoolDigest), usize, &dyn Fn(&str) -> bool),
    ) {
        let (summary, mut answer) = (&self.book.decided().summary, Answer::default());
        for ordinal in range {
            let Some(head) = read_holds(&self.book.state.records.raw(ordinal), &mut answer) else { continue };
            let is_for = |account: &str| summary.number_of(account) == Some(head.name.account);
            for (held, side) in answer.holds.iter().filter_map(|held| Some((held, self.side(held.ledger)?))) {
                visit((held.ledger, side.state.pools.digest(held.pool.0 as u32)), held.units.len(), &is_for);
            }
        }
    }
}
