//! Stand-ins that tests and simulations share.

mod disk;
mod quorums;
pub(crate) mod signatures;

pub use self::disk::MemoryDisk;
pub use self::quorums::{listed_by, part_of, place_among, signed_by, sum_of_votes, vote_at};
pub use self::signatures::{Signing, SimulatedWork, take_signings, take_simulated_work, watch_signings};
