use std::io;

use crate::directory::{is_damage, lacks_descriptors};

/// Every error is final: after a failed write or sync nobody knows what the disk holds, so the store writes no more.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the disk that holds {directory} is full: free some space and start again; nothing was lost")]
    Full { directory: String },
    #[error("cannot {action} in {directory}: {cause}")]
    Io { directory: String, action: &'static str, cause: String },
    /// The disk isn't at fault, so another start may help.
    #[error("cannot {action} in {directory}: {cause}; nothing was lost")]
    Unavailable { directory: String, action: &'static str, cause: String },
    #[error("a snapshot piece in memory differs from its sound copy in {directory}; check the machine's memory")]
    WrongMemory { directory: String },
    #[error("{directory} is in use by another process")]
    InUse { directory: String },
    #[error("the log in {directory} has format {found}, and this program reads {}", crate::format::VERSION)]
    Format { directory: String, found: u32 },
}

impl StoreError {
    pub fn io(directory: String, action: &'static str, cause: io::Error) -> StoreError {
        match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StoreError::Full { directory },
            kind if kind == io::ErrorKind::PermissionDenied || lacks_descriptors(&cause) => {
                StoreError::Unavailable { directory, action, cause: cause.to_string() }
            }
            _ => StoreError::Io { directory, action, cause: cause.to_string() },
        }
    }

    /// The same for a read, whose failure leaves the disk as it was.
    pub(crate) fn of_read(directory: String, action: &'static str, cause: io::Error) -> StoreError {
        match is_damage(&cause) {
            true => StoreError::io(directory, action, cause),
            false => StoreError::Unavailable { directory, action, cause: cause.to_string() },
        }
    }
}
