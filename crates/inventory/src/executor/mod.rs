//! Admits entries and executes blocks, and freezes the state that results.

pub mod entries;
pub mod execute;
pub mod export;
pub mod prepare;
pub mod room;
pub mod snapshot;
pub mod work;
