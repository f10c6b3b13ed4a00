//! Tokens that may do only a part of what their role may, such as that of one property's system.

use chimera_ops::{OpError, OpKind, Operation, nfc};
use serde::{Deserialize, Serialize};

use crate::errors::unauthorized;

/// These have a list of their own in the file, so that no slip there can lift a limit.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limited {
    pub token: String,
    /// The ledger that it operates. Without one it is the account's.
    pub operator: Option<String>,
    /// With an empty list it can only read.
    pub writes: Option<Vec<OpKind>>,
    pub prefix: Option<String>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Limits {
    writes: Option<Vec<OpKind>>,
    prefix: Option<String>,
}

impl Limited {
    pub(super) fn limits(&self) -> Limits {
        Limits { writes: self.writes.clone(), prefix: self.prefix.as_deref().map(|prefix| nfc(prefix).into()) }
    }
}

impl Limits {
    pub fn check(&self, op: &Operation) -> Result<(), OpError> {
        if self.writes.as_ref().zip(op.kind()).is_some_and(|(writes, kind)| !writes.contains(&kind)) {
            return Err(unauthorized("this token is limited, and may not send that operation"));
        }
        match &self.prefix {
            Some(prefix) if !reach(op).is_some_and(|names| names.iter().all(|name| name.starts_with(prefix))) => {
                Err(unauthorized(format!("this token is limited to operations on pools that begin with {prefix:?}")))
            }
            _ => Ok(()),
        }
    }
}

/// Texts with which all the pools that it concerns begin. Nothing if it may concern others, as it may by naming a booking.
fn reach(op: &Operation) -> Option<Vec<&String>> {
    let pools = match op {
        Operation::Book(book) if book.replaces.is_none() => {
            return Some(book.legs.iter().flat_map(|leg| leg.options()).flat_map(|option| option.pools).collect());
        }
        Operation::Stock(stock) => return Some(stock.pool.iter().chain(&stock.pools).collect()),
        Operation::Check(check) => return Some(check.options.iter().flat_map(|option| &option.pools).collect()),
        Operation::ReadPool(read) => return Some(vec![&read.pool]),
        Operation::Search(search) => {
            return Some(Vec::from_iter(search.prefix.iter().chain(&search.pools))).filter(|names| !names.is_empty());
        }
        Operation::Move(moved) if !moved.all => &moved.pools,
        Operation::Revoke(revoke) if revoke.booking.is_none() => &revoke.pools,
        Operation::Withdraw(withdraw) => &withdraw.pools,
        Operation::Retire(retire) => &retire.pools,
        Operation::Close(close) | Operation::Reopen(close) => &close.pools,
        Operation::SetRules(set) => &set.pools,
        Operation::ListBookings(list) => &list.pools,
        _ => return None,
    };
    Some(pools.iter().collect())
}
