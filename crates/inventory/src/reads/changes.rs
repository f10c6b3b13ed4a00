//! What a gateway needs to know to change a trip.

use chimera_ops::wire::{Bundle, Key};
use chimera_types::Hash;

use crate::inventory::Inventory;
use crate::policy::restoring::{ATTESTED_OPERATION, UNKNOWN_OPERATION};
use crate::records::format::Ordinal;
use crate::records::intent::{Intent, Intention};
use crate::records::live::Live;

/// A change of suppliers that has begun in this partition, and isn't finished.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct OpenIntent {
    pub key: Key,
    pub booking: Key,
    pub made_ms: u64,
    /// See [`chimera_ops::Venue`].
    pub sealed: Hash,
}

impl Inventory {
    fn intents_of(&self, account: &str) -> impl Iterator<Item = Ordinal> {
        let book = &self.book.state;
        book.summary.number_of(account).into_iter().flat_map(|account| book.holds.intents(account))
    }

    pub fn has_open_intents(&self, account: &str) -> bool {
        self.intents_of(account).next().is_some()
    }

    /// An account's, oldest first, as of the last block that was executed.
    pub fn open_intents(&self, account: &str) -> impl Iterator<Item = OpenIntent> {
        self.intents_of(account).filter_map(|ordinal| self.book.state.records.intent(ordinal)).map(
            |Intent { name, made_ms, intention, .. }| {
                let Intention { key, sealed, .. } = intention;
                OpenIntent { key, booking: name.key, made_ms, sealed }
            },
        )
    }

    /// Whether the answer under an account's key may be to this operation. Nothing if the key has no answer.
    pub fn is_key_of(&self, account: &str, key: &Key, operation: [u8; 16]) -> Option<bool> {
        let records = &self.book.state.records;
        let answer = records.answer(records.find(&self.name_now(account, key)?, Ordinal::MAX).first?.0)?;
        Some([operation, UNKNOWN_OPERATION, ATTESTED_OPERATION].contains(&answer.operation))
    }

    /// Has a replacement's additions want what a block would give them now, so that those units can be pulled.
    pub fn fit_additions(&self, account: &str, bundle: &mut Bundle) {
        let name = bundle.replaces.as_ref().and_then(|key| self.name_now(account, key));
        let old = name.and_then(|name| Live::find(&self.book.state.records, name, Ordinal::MAX).ok());
        if let Some(Ok(kept)) = old.map(|mut old| old.split_off(&bundle.kept, |held| self.digest_of(held))) {
            kept.fit(bundle);
        }
    }
}
