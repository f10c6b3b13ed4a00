//! A side for each ledger and the book, with what both a ledger's own business and joint blocks do to them.

pub mod book;
pub mod deadlines;
pub mod events;
pub mod fences;
pub mod holds;
pub mod items;
pub mod mending;
pub mod mirrored;
pub mod opening;
pub mod owners;
pub mod peer_sets;
pub mod policies;
pub mod private_pools;
pub mod pruning;
pub mod quiet;
pub mod quotas;
pub mod recalls;
pub mod seals;
pub mod sections;
pub mod side;
pub mod size;
pub mod supply;
pub mod track;
pub mod upgrade;
pub mod welcome;
pub mod yielding;
