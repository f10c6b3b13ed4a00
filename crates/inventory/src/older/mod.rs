//! What serves only to replay the blocks of rules 1 to 3, and to read and write their snapshots.
//!
//! No new block runs any of this. It must give the very bytes that its release gave, bugs included, so it never changes.
//! Smaller differences are branches on the flags of `types/src/rules/older.rs`.

mod guessing;
mod inferring;
mod mesh;
mod search;
mod snapshots;
