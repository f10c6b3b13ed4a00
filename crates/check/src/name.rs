//! Interned names, since a history repeats a few names millions of times.

use std::cell::RefCell;
use std::fmt;
use std::hash::BuildHasher;

use foldhash::HashMap;
use serde::{Deserialize, Deserializer, de};
use unicode_normalization::UnicodeNormalization;
use ustr::Ustr;

/// A ledger, partition or pool, or a word of the interface, in NFC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(Ustr);

impl Name {
    pub fn new(text: &str) -> Self {
        // The global table takes a lock, on which the parsing threads would queue.
        thread_local!(static SEEN: RefCell<HashMap<Box<str>, Name>> = RefCell::default());
        SEEN.with_borrow_mut(|seen| match seen.get(text) {
            Some(name) => *name,
            None => *seen.entry(text.into()).or_insert(Self(Ustr::from(&text.nfc().collect::<String>()))),
        })
    }

    /// The partition of exactly these ledgers.
    pub fn partition_of(ledgers: impl Iterator<Item = Name>) -> Self {
        let mut ledgers: Vec<_> = ledgers.map(Name::as_str).collect();
        ledgers.sort_unstable();
        ledgers.dedup();
        Self::new(&ledgers.join("+"))
    }

    /// The ledgers of this partition.
    pub fn ledgers(self) -> impl Iterator<Item = Name> {
        self.as_str().split('+').map(Name::new)
    }

    pub fn as_str(self) -> &'static str {
        self.0.as_str()
    }
}

impl Default for Name {
    fn default() -> Self {
        Self::new("")
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().escape_debug().fmt(f)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Text;
        impl de::Visitor<'_> for Text {
            type Value = Name;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a name")
            }
            fn visit_str<E>(self, text: &str) -> Result<Name, E> {
                Ok(Name::new(text))
            }
        }
        deserializer.deserialize_str(Text)
    }
}

/// The digest of a token, or of a certificate that is used as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Token(u64);

impl<'de> Deserialize<'de> for Token {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = serde_json::Value::deserialize(deserializer)?;
        Ok(Self(foldhash::quality::FixedState::default().hash_one(value)))
    }
}
