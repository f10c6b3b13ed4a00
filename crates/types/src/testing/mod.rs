//! Stand-ins that tests and simulations share.

mod disk;
mod quorums;
pub(crate) mod signatures;

pub use self::disk::MemoryDisk;
pub use self::quorums::{listed_by, part_of, place_among, signed_by, sum_of_votes};
pub use self::signatures::{SimulatedWork, take_simulated_work};
