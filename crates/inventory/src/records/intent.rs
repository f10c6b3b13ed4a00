//! The note that a [change of suppliers](chimera_ops::TripChange) leaves on the old booking.
//!
//! It is one record under the booking's key, and a second ends it. It holds no units, so nothing that happens to the booking's
//! legs or pools can end it. Only the account is shown either record.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::wire::Key;
use chimera_types::Hash;

use crate::records::Records;
use crate::records::format::{Head, Name, Ordinal, Role};

/// It follows the time in its record.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Intention {
    /// That of the change.
    pub key: Key,
    /// The legs that stay, as bits.
    pub kept: u8,
    /// See [`chimera_ops::Venue`].
    pub sealed: Hash,
}

#[derive(Clone)]
pub struct Intent {
    pub ordinal: Ordinal,
    /// The booking's name and ordinal.
    pub name: Name,
    pub booking: Ordinal,
    pub made_ms: u64,
    pub until_ms: u64,
    pub intention: Intention,
}

impl Intent {
    pub fn read(ordinal: Ordinal, mut record: &[u8]) -> Option<Intent> {
        let Head { name, hold_until, role: Role::Intent(booking), .. } = Head::deserialize(&mut record).ok()? else {
            return None;
        };
        let (chimera_ops::codec::Var(made_ms), intention) = borsh::from_slice(record).ok()?;
        Some(Intent { ordinal, name, booking: booking.0, made_ms, until_ms: hold_until.0, intention })
    }
}

impl Records {
    /// Nothing if that record is of another kind.
    pub fn intent(&self, ordinal: Ordinal) -> Option<Intent> {
        Intent::read(ordinal, &self.raw(ordinal))
    }
}
