//! What a side and the book remember besides pools and records: who may act, and under which rules and limits.
//!
//! These are values that every block copies. What changes them is in `state`, `local` and `joint`.

pub mod aliases;
pub mod approvals;
pub mod authority;
pub mod cessions;
pub mod claims;
pub mod departures;
pub mod expiry;
pub mod fences;
pub mod heard;
pub mod holders;
pub mod hush;
pub mod last_terms;
pub mod later_closures;
pub mod mending;
pub mod openings;
pub mod orders;
pub mod outage;
pub mod owners;
pub mod parting;
pub mod policies;
pub mod pulled;
pub mod quotas;
pub mod recount;
pub mod replays;
pub mod restoring;
pub mod retention;
pub mod returns;
pub mod revoked;
pub mod rewinds;
pub mod sealed;
pub mod siblings;
pub mod usage;
