//! Containers that know nothing of travel: cheap to freeze for a snapshot, and free of long pauses.

mod blob;
mod budget;
mod chunk;
mod chunks;
mod cold;
mod index;
mod names;
mod numbers;
mod open;
mod paged;
mod postings;
mod tombstones;
mod tree;

pub use blob::*;
pub use budget::*;
pub use chunk::*;
pub use chunks::*;
pub use cold::*;
pub use index::*;
pub use names::*;
pub use numbers::*;
use open::OpenChunk;
pub use paged::*;
pub use postings::*;
pub use tombstones::*;
pub use tree::*;
