//! What an atlas is told and asked.

use std::time::Instant;

use chimera_ops::Consistency;
use chimera_types::{Height, PartitionId};

/// So many holders are simply visited.
pub const FEW: usize = 8;

/// The state of a holder's side, as of its last report.
#[derive(Clone, Copy, PartialEq)]
pub struct Standing {
    pub height: Height,
    /// The transfers from the base chain.
    pub received: u64,
    pub first_overdue_ms: Option<u64>,
    /// Otherwise what is unsettled may stay so for long.
    pub is_joint: bool,
}

/// The base chain's present state, as it bears on one pool.
pub trait BaseChain {
    /// Ascending.
    fn holders(&self) -> Vec<PartitionId>;

    /// Whether the process has a replica of a holder.
    fn runs(&self, holder: PartitionId) -> bool;

    /// Whether reads go to a holder even if it hasn't.
    fn is_sought(&self, holder: PartitionId) -> bool;

    /// It changes whenever that does, or a holder's name. There is none while a rival block may take effect, which would
    /// stir nothing.
    fn version(&self) -> Option<u64>;

    /// How many transfers a holder must have received, so that no unit of the pool is on its way there.
    fn sent(&self, holder: PartitionId) -> u64;

    fn received(&self, holder: PartitionId) -> u64;

    /// The latest time since which a quorum of validators has looked at a holder.
    fn surveyed_at(&self, holder: PartitionId) -> Option<Instant>;

    /// What they have found since then. It is bare only if nothing is on its way between there and this state.
    fn survey(&self, holder: PartitionId, since: Instant) -> chimera_inventory::Shelf;
}

/// What a request must know of a pool.
#[derive(Clone, Copy)]
pub struct Demand {
    /// When it began.
    pub since: Instant,
    pub now: Instant,
    pub wall_ms: u64,
    /// The partition that it books in.
    pub home: PartitionId,
    pub asker: Asker,
}

#[derive(Clone, Copy)]
pub enum Asker {
    /// It counts all free units.
    Check(Consistency),
    /// It would rather wait than visit many holders that are about to settle. If it `samples`, it tries only a few of those
    /// that have units.
    Booking { samples: bool },
    /// It has waited long enough and has had its turn, so it deals with each holder that is in doubt by itself.
    LateBooking,
}

impl Demand {
    pub(super) fn needs_round(&self) -> bool {
        !matches!(self.asker, Asker::Check(Consistency::Local))
    }
}

/// Why a list of holders may miss units.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gap {
    /// A round has yet to confirm the reports.
    Unconfirmed,
    /// Validators have yet to look at the holders that the gateway doesn't follow.
    Unsurveyed,
    /// Many holders are about to settle.
    InFlux,
    Sampled,
}

#[derive(Debug, Default, PartialEq)]
pub struct Shortlist {
    /// Ascending.
    pub holders: Vec<PartitionId>,
    pub gap: Option<Gap>,
}
