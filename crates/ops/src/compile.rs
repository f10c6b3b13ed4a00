//! From an operation to its partition and its wire form.

use chimera_types::{LedgerId, Network, PartitionId, byte_string};
use smallvec::SmallVec;

use crate::codec::{List, Var};
use crate::limits::LEGS_MAX;
use crate::validate::{parse_ranges, units_or_every};
use crate::wire::{Body, Bundle, Choice, Command, Key, PoolDigest, PoolRef, Want, short_digest};
use crate::{Book, ErrorCode, OpError, Operation, Revoke, nfc};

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
    /// The salt of an operation that names a traveler.
    pub fn salt(&self, op: &Operation) -> Option<Salt> {
        let Operation::Book(Book { key, traveler: Some(_), .. }) = op else { return None };
        Some(Salt(short_digest(&[b"chimera/1/salt", &self.0, key.as_bytes()])))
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
    let partition = network.partition_named(name).ok_or_else(unknown)?;
    match ledger {
        Some(ledger) if !network.ledgers_of(partition).contains(&ledger_named(network, "ledger", ledger)?) => {
            Err(OpError::invalid(field, format_args!("{name} has no items of {ledger}")))
        }
        _ => Ok(partition),
    }
}

impl Operation {
    /// The partition that orders this write or answers this read.
    pub fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        let named = |name: &str, ledger: Option<&str>| partition_named(network, "partition", name, ledger);
        match self {
            Operation::Book(book) => {
                let mut ledgers = leg_ledgers(book, network)?;
                ledgers.sort_unstable();
                ledgers.dedup();
                let none = || OpError::invalid("legs", NO_SUCH_BUNDLES);
                network.partition_of(&ledgers).ok_or_else(none)
            }
            Operation::Cancel(op) | Operation::Confirm(op) => named(&op.partition, None),
            Operation::Move(op) => partition_named(network, "from", &op.from, Some(&op.ledger)),
            Operation::Withdraw(op) => named(&op.partition, Some(&op.ledger)),
            Operation::Revoke(Revoke { partition: Some(name), ledger, .. }) => named(name, Some(ledger)),
            Operation::ReadPool(op) => named(&op.partition, Some(&op.ledger)),
            Operation::ReadBooking(op) => named(&op.partition, op.ledger.as_deref()),
            Operation::ReadAccount(op) => named(&op.partition, Some(&op.ledger)),
            Operation::ListBookings(op) => op.start(network).map(|(partition, _)| partition),
            Operation::Search(op) => named(&op.partition, Some(&op.ledger)),
            Operation::Feed(op) => named(&op.partition, op.ledger.as_deref()),
            _ => Ok(network.base_chain(ledger_named(network, "ledger", self.operator().unwrap_or_default())?)),
        }
    }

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
        let digests = |names: &[String]| names.iter().map(|name| PoolDigest::of(&nfc(name))).collect();
        let body = match self {
            Operation::Book(book) => Body::Book(bundle(book, network, salt)?),
            Operation::Cancel(op) => match &op.legs {
                None => Body::Cancel(key(&op.booking)?),
                Some(legs) => Body::CancelLegs(key(&op.booking)?, legs.iter().fold(0, |bits, leg| bits | 1 << leg)),
            },
            Operation::Confirm(op) => Body::Confirm(key(&op.booking)?),
            Operation::Stock(op) => Body::Stock {
                pools: op.pool.iter().chain(&op.pools).map(|name| nfc(name).into_owned()).collect(),
                units: parse_ranges(&op.units)?,
                to: partition_named(network, "partition", &op.partition, Some(&op.ledger))?,
            },
            Operation::Move(op) => {
                let to = partition_named(network, "to", &op.to, Some(&op.ledger))?;
                if op.all {
                    Body::MoveAll { page: op.page.unwrap_or(0), to }
                } else {
                    Body::Move { pools: digests(&op.pools), amount: op.amount()?, to }
                }
            }
            Operation::Withdraw(op) => Body::Withdraw { pools: digests(&op.pools), amount: op.amount()? },
            Operation::Retire(op) => Body::Retire { pools: digests(&op.pools) },
            Operation::AdmitAccount(op) => {
                Body::AdmitAccount { account: op.account.clone(), identities: op.identities.clone() }
            }
            Operation::LimitAccount(op) => Body::LimitAccount { account: op.account.clone(), max_units: op.max_units },
            Operation::SuspendAccount(op) => {
                Body::SuspendAccount { account: op.account.clone(), suspended: op.suspended }
            }
            Operation::RotateOperator(op) => Body::RotateOperator { identities: op.identities.clone() },
            Operation::SetValidators(op) => Body::SetValidators {
                changes: op.validators.clone(),
                min_margin: op.min_margin,
                require_overlap: op.require_overlap,
            },
            Operation::Close(op) | Operation::Reopen(op) => Body::Close {
                pools: digests(&op.pools),
                units: units_or_every(op.units.as_ref())?,
                closes: matches!(self, Operation::Close(_)),
            },
            Operation::SetRules(op) if op.create => Body::CreateWithRules {
                pools: op.pools.iter().map(|name| nfc(name).into_owned()).collect(),
                rules: op.rules,
            },
            Operation::SetRules(op) => Body::SetRules { pools: digests(&op.pools), rules: op.rules },
            Operation::Revoke(Revoke { account: Some(account), booking: Some(booking), reason, .. }) => {
                Body::RevokeBooking { account: account.clone(), booking: key(booking)?, reason: reason.clone() }
            }
            Operation::Revoke(op) => {
                let units = units_or_every(op.units.as_ref())?;
                Body::RevokePools { pools: digests(&op.pools), units, reason: op.reason.clone() }
            }
            Operation::Approve(op) => Body::Approve(Box::new(op.approval.clone())),
            Operation::Upgrade(op) => Body::Upgrade { rules: op.rules },
            Operation::ReadPool(_)
            | Operation::ReadBooking(_)
            | Operation::ListBookings(_)
            | Operation::ReadAccount(_)
            | Operation::Search(_)
            | Operation::Feed(_) => {
                return Err(OpError::invalid("op", "is a read, which no ledger orders"));
            }
        };
        Ok(Command { key: key(self.key().unwrap_or_default())?, body })
    }
}

fn key(text: &str) -> Result<Key, OpError> {
    Key::new(text).ok_or_else(|| OpError::invalid("key", "is empty or too long"))
}

fn leg_ledgers(book: &Book, network: &Network) -> Result<SmallVec<[LedgerId; LEGS_MAX]>, OpError> {
    let ledger = |(index, leg): (usize, &crate::Leg)| {
        ledger_named(network, "ledger", &leg.ledger).map_err(|error| error.within(format_args!("legs[{index}]")))
    };
    book.legs.iter().enumerate().map(ledger).collect()
}

fn bundle(book: &Book, network: &Network, salt: Option<Salt>) -> Result<Bundle, OpError> {
    let traveler = match (&book.traveler, salt) {
        (Some(traveler), Some(salt)) => Some(short_digest(&[b"chimera/1/traveler", &salt.0, traveler.as_bytes()])),
        (None, None) => None,
        _ => return Err(OpError::invalid("traveler", "a traveler and a salt go together")),
    };
    let (mut choices, mut pools) = (List::default(), List::default());
    for ((leg, ledger), index) in book.legs.iter().zip(leg_ledgers(book, network)?).zip(0..) {
        for option in leg.options() {
            let count = option.count.unwrap_or(0) as u8;
            let want = match option.units {
                Some(units) => Want::Units(units.iter().copied().collect()),
                None if option.same_units => Want::Same(count),
                None => Want::Lowest(count),
            };
            choices.push(Choice { leg: index, ledger, pools: option.pools.len() as u8, want });
            pools.extend(option.pools.iter().map(|name| PoolRef::Digest(PoolDigest::of(&nfc(name)))));
        }
    }
    let replaces = book.replaces.as_deref().map(key).transpose()?.map(Box::new);
    Ok(Bundle {
        traveler,
        terms: book.terms.map(Box::new),
        hold_ms: Var(book.hold_ms.unwrap_or(0)),
        replaces,
        choices,
        pools,
        advice: None,
    })
}
