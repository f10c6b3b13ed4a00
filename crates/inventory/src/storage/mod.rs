//! Containers that know nothing of travel: cheap to freeze for a snapshot, and free of long pauses.

mod blob;
mod chunks;
mod cold;
mod index;
mod paged;

pub use blob::*;
pub use chunks::*;
pub use cold::*;
pub use index::*;
pub use paged::*;
