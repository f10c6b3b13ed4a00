//! What others have kept of the blocks that a ledger has lost, and what a recovery restores from that.
//!
//! Nothing is believed. A certificate, an extract in a gateway's log and a gateway's share of a snapshot each lead by
//! hashes to a quorum's signature. The planner and every signer take the same steps, and must reach the same lists:
//!
//! 1. Each source's papers for one partition are a [`dossier::Dossier`], which the plan carries. The planner adds the
//!    operations that it can [guess](guessing).
//! 2. [`Inventory::examine`](crate::Inventory::examine) verifies them, and gathers the [`facts::Facts`] about each key.
//! 3. [`Inventory::add_kept`](crate::Inventory::add_kept) adds the kept bookings that those bear on, and leaves out what
//!    [later blocks](late) have overtaken.
//! 4. [`weighing::weigh`] settles who has each unit, across the ledger, and writes each side's [list](crate::policy::restoring).
//!
//! If the facts [refute](refuting) the last kept blocks or the witnesses, the planner begins again without those. The last step comes after the comparison of partitions, and uses only its results.

pub mod attested;
pub mod dossier;
pub mod earlier;
pub mod examining;
pub mod expired;
pub mod facts;
pub mod gateway;
pub mod guessing;
pub mod kept;
pub mod late;
pub mod later;
pub mod moves;
pub mod pages;
pub mod refuting;
pub mod terms;
pub mod weighing;
