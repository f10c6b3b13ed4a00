//! Stand-ins that tests and simulations share.

mod disk;
pub(crate) mod signatures;

pub use self::disk::MemoryDisk;
pub use self::signatures::{SimulatedWork, take_simulated_work};
