//! Retired pools. No answer says where in a partition's order a pool closes, only between which times.

use super::{SHARED, Side};
use crate::json::{Kind, Outcome, Status};
use crate::keys::Write;
use crate::name::Name;
use crate::pool_state::Window;
use crate::report::Promise;

/// Why a pool's free units may be missing. That is no gap in the history, so it isn't reported as one.
pub const EXPLAINS: &str = "the pool is retired";

impl Side<'_> {
    pub(super) fn expect_retirement(&mut self, write: &Write) {
        for pool in write.op.pools.iter().filter(|_| write.is_unresolved || write.committed().is_some()) {
            let window = Window { earliest_ms: write.sent_ms, latest_ms: write.done_ms };
            let first = self.pool_state(*pool).closing.get_or_insert(window);
            first.earliest_ms = first.earliest_ms.min(window.earliest_ms);
            first.latest_ms = first.latest_ms.min(window.latest_ms);
        }
    }

    pub(super) fn may_be_retired(&self, pool: Name) -> bool {
        self.pool_states[&pool].closing.is_some_and(|closing| closing.earliest_ms <= self.window.latest_ms)
    }

    /// The event `holds` if the pool is retired by now.
    pub(super) fn check_closed(&mut self, pool: Name, holds: bool, what: &str) {
        if self.pool_states[&pool].closing.is_some_and(|closing| closing.latest_ms < self.window.earliest_ms) {
            let (partition, place) = (self.partition, self.place);
            self.replay.report.require(Promise::RetiredPools, holds, self.line, || {
                format!("{pool} is retired, but {what} in {partition} at {place}")
            });
        }
    }

    /// As `infer`, for a check that retiring and sharing leave sound, since bookings outlive their pool and are never pulled.
    pub(super) fn infer_of_bookings(
        &mut self,
        pool: Name,
        promise: Promise,
        holds: bool,
        message: impl FnOnce() -> String,
    ) {
        let pools = (!matches!(self.doubt(pool), Some(EXPLAINS | SHARED))).then_some(pool);
        self.infer(pools.as_slice(), promise, holds, message);
    }

    pub(super) fn check_retirement(&mut self, number: usize, outcome: &Outcome) {
        let write = &self.writes[number];
        let (op, is_committed) = (write.op, outcome.status == Status::Committed);
        for pool in super::pools_of(write, self.ledger) {
            let is_stocked = op.op == Kind::Stock && is_committed;
            self.check_closed(pool, !is_stocked, "is stocked");
        }
        self.holds(number)
            .filter(|hold| op.sells(hold))
            .for_each(|hold| self.check_closed(hold.pool, false, "gives units"));
        if op.op == Kind::Retire && is_committed {
            // On the base chain the place is known.
            for pool in &op.pools {
                self.pool_state(*pool).closing.iter_mut().for_each(|closing| closing.latest_ms = f64::MIN);
            }
        } else if let Some(leg) = outcome.leg.and_then(|leg| op.legs.get(leg)).filter(|leg| leg.keep.is_some()) {
            let pools = Vec::from_iter(leg.options.iter().flat_map(|option| &option.pools).copied());
            if outcome.reason() == "retired" && leg.ledger == self.ledger && !pools.is_empty() {
                let is_just = pools.iter().any(|pool| self.may_be_retired(*pool));
                self.infer(&pools, Promise::JustifiedRefusals, is_just, || {
                    format!("{:?} keeps no retired pool", op.key)
                });
            }
        } else if outcome.reason() == "retired" && !op.pools.iter().any(|pool| self.may_be_retired(*pool)) {
            self.infer(&op.pools, Promise::JustifiedRefusals, false, || format!("{:?} names no retired pool", op.key));
        }
    }
}
