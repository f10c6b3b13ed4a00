//! Tokens that may do only a part of what their role may, such as that of one property's system.

use chimera_ops::{Feed, FeedCursor, OpError, OpKind, Operation, Outcome, nfc};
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
    pub(super) writes: Option<Vec<OpKind>>,
    pub(super) prefix: Option<String>,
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

    /// Leaves only the moves of the token's own pools on a page of a feed.
    pub fn narrow(&self, page: &mut Outcome) {
        let Some(prefix) = &self.prefix else { return };
        page.changes.iter_mut().for_each(Vec::clear);
        if let Some(moves) = &mut page.moves {
            moves.iter_mut().for_each(|movement| movement.moved.retain(|lot| lot.pool.starts_with(prefix)));
            moves.retain(|movement| !movement.moved.is_empty());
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
        Operation::Feed(feed) if skips_bookings(feed) => return Some(Vec::new()),
        Operation::Move(moved) if !moved.all => &moved.pools,
        Operation::Revoke(revoke) if revoke.booking.is_none() => &revoke.pools,
        Operation::Withdraw(withdraw) => &withdraw.pools,
        Operation::Retire(retire) => &retire.pools,
        Operation::Close(close) | Operation::Reopen(close) => &close.pools,
        Operation::SetRules(set) => &set.pools,
        Operation::SetCapacity(set) => &set.pools,
        Operation::ListBookings(list) => &list.pools,
        _ => return None,
    };
    Some(pools.iter().collect())
}

/// An import asks for only the moves of a ledger's feed, to learn which units were withdrawn.
fn skips_bookings(feed: &Feed) -> bool {
    let is_for_news = feed.follow || feed.cursor.as_deref() == Some(Feed::NOW);
    feed.ledger.is_some()
        && !(feed.partition.is_empty() || is_for_news)
        && feed.start().is_ok_and(|start| start.changes == FeedCursor::NOW.changes)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_prefix_shows_only_the_moves_of_its_own_pools_in_a_feed() {
        let limits = Limits { writes: None, prefix: Some("Graz/".into()) };
        let moves_only = FeedCursor { changes: FeedCursor::NOW.changes, ..FeedCursor::START }.to_string();
        for (cursor, is_allowed) in [(None, false), (Some(Feed::NOW.into()), false), (Some(moves_only), true)] {
            let feed = Feed { partition: "hotel".into(), ledger: Some("hotel".into()), cursor, ..Feed::default() };
            assert!(limits.check(&Operation::Feed(Feed { ledger: None, ..feed.clone() })).is_err());
            assert_eq!(limits.check(&Operation::Feed(feed)).is_ok(), is_allowed);
        }
        let page = |moves: &[&[&str]]| -> Outcome {
            let lot = |pool: &&str| chimera_ops::Lot { pool: pool.to_string(), units: [1].into_iter().collect() };
            let moves = moves
                .iter()
                .map(|pools| json!({"height": 1, "key": "k", "moved": Vec::from_iter(pools.iter().map(lot))}));
            serde_json::from_value(json!({"status": "ok", "moves": Vec::from_iter(moves)})).unwrap()
        };
        let mut shown = page(&[&["Graz/A", "Wien/A"], &["Wien/B"]]);
        limits.narrow(&mut shown);
        assert_eq!(shown.moves, page(&[&["Graz/A"]]).moves);
    }
}
