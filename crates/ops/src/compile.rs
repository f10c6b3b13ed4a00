//! From names to numbers and digests: what all operations share on the way to their wire forms.

use chimera_types::{LedgerId, Network, PartitionId, byte_string};

use crate::wire::{Command, Key, PoolDigest, short_digest};
use crate::{ErrorCode, OpError, Operation, nfc};

byte_string!(
    /// Hides one booking's traveler from the ledgers. The certificate carries it, so that its holder can check the
    /// traveler too.
    Salt,
    16
);

/// The secret that salts come from. All of an account's gateways need the same one, for as long as its keys are kept:
/// with another, a repeated booking has another body.
#[derive(Clone)]
pub struct TravelerKey(pub [u8; 32]);

impl TravelerKey {
    /// The salt of a booking that names a traveler, or changes suppliers.
    pub fn salt(&self, op: &Operation) -> Option<Salt> {
        let Operation::Book(book) = op else { return None };
        (book.traveler.is_some() || book.changes_suppliers()).then(|| self.salt_for(&book.key))
    }

    pub fn salt_for(&self, key: &str) -> Salt {
        Salt(short_digest(&[b"chimera/1/salt", &self.0, key.as_bytes()]))
    }
}

// Clients tell by these words that a node, of any release, may lack an addition.
const NO_LEDGER: &str = "there is no ledger";
const NO_PARTITION: &str = "there is no partition";
const NO_SUCH_BUNDLES: &str = "the network has no partition of exactly these ledgers";

pub fn ledger_named(network: &Network, field: &str, name: &str) -> Result<LedgerId, OpError> {
    network.ledger_named(name).ok_or_else(|| OpError::invalid(field, format_args!("{NO_LEDGER} {name:.64}")))
}

/// Looks up a partition, which must have `ledger` if one is given.
pub(crate) fn partition_named(
    network: &Network,
    field: &str,
    name: &str,
    ledger: Option<&str>,
) -> Result<PartitionId, OpError> {
    let unknown = || OpError::invalid(field, format_args!("{NO_PARTITION} {name:.300}; its ledgers go in order"));
    let partition = network.combination_named(name).ok_or_else(unknown)?;
    match ledger {
        Some(ledger) if !network.ledgers_of(partition).contains(&ledger_named(network, "ledger", ledger)?) => {
            Err(OpError::invalid(field, format_args!("{name} has no items of {ledger}")))
        }
        _ => Ok(partition),
    }
}

pub(crate) fn base_chain(network: &Network, ledger: &str) -> Result<PartitionId, OpError> {
    ledger_named(network, "ledger", ledger).map(|ledger| network.base_chain(ledger))
}

pub(crate) fn digests(pools: &[String]) -> Vec<PoolDigest> {
    pools.iter().map(|name| PoolDigest::of(&nfc(name))).collect()
}

pub(crate) fn wire_key(text: &str) -> Result<Key, OpError> {
    Key::new(text).ok_or_else(|| OpError::invalid("key", "is empty or too long"))
}

impl Operation {
    /// Whether a node's error only shows that it lacks a ledger or partition which `network` has.
    pub fn is_beyond_node(&self, error: &OpError, network: &Network) -> bool {
        let misses_a_name = |error: &OpError| {
            error.code == ErrorCode::Invalid
                && [NO_LEDGER, NO_PARTITION, NO_SUCH_BUNDLES].iter().any(|words| error.message.contains(words))
        };
        misses_a_name(error)
            && self.partition(network).is_ok()
            && !self.compile(network, None).is_err_and(|own| misses_a_name(&own))
    }

    /// The wire form of a write, with every pool as a digest. A booking that names a traveler needs its `salt`.
    pub fn compile(&self, network: &Network, salt: Option<Salt>) -> Result<Command, OpError> {
        self.validate()?;
        let body = self.body(network, salt)?;
        Ok(Command { key: wire_key(self.key().unwrap_or_default())?, body })
    }
}
