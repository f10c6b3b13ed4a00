//! One partition's storage: a write-ahead log and snapshot pieces, in one directory.
//!
//! [`Store`] implements [`chimera_types::Disk`] and only buffers. Its driver takes the buffered writes as a [`Job`] and
//! runs that on any thread. What is appended meanwhile shares the next job, and so the next sync. Many stores can also
//! share their syncs, through a [`Journal`].
//!
//! ```
//! # use chimera_store::{Durability, Store};
//! # use chimera_types::Disk;
//! # let directory = tempfile::tempdir().unwrap();
//! let mut store = Store::open(directory.path(), Durability::Synced)?;
//! store.append("a vote".into());
//! let ticket = store.ticket();
//! if let Some(job) = store.take_job() {
//!     job.run()?;
//! }
//! assert!(store.completed() >= ticket, "the vote may be sent");
//! # Ok::<(), chimera_store::StoreError>(())
//! ```

mod copy;
mod directory;
mod error;
mod format;
mod journal;
mod lock;
mod memory;
mod os;
mod pieces;
mod read_only;
mod recovery;
mod scrub;
mod store;
mod writer;

pub use copy::copy_in_use;
pub use directory::{Access, Directory, File, is_damage};
pub use error::StoreError;
pub use format::{RECORD_BYTES_MAX, place_of};
pub use journal::{Journal, Redo};
pub use lock::FolderLock;
pub use memory::MemoryDirectory;
pub use os::{OsDirectory, await_descriptor, create_durably};
pub use pieces::Pieces;
pub use scrub::Scrub;
pub use store::{Durability, Store, Ticket};
pub use writer::{Job, Litter};

/// Nothing here panics while it holds a lock, so poison carries no information.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
