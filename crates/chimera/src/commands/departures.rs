//! The units that a ledger's operator has moved or withdrawn. Its feeds keep that for as long as the pools are on sale.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Error, Result};
use chimera_ops::limits::PAGE_MAX;
use chimera_ops::{Assurance, Feed, FeedCursor, ListBookings, Lot, Operation, ReadPool, Request, Units};
use chimera_types::LedgerId;

use super::ending::Unauthorized;
use super::target::Connection;
use super::{catalog, partitions};

pub type UnitsByPool = BTreeMap<String, Units>;

/// The units that were ever withdrawn from some pools, whether or not they were stocked again.
#[derive(Default)]
pub struct Withdrawals {
    units: UnitsByPool,
    /// Why the feeds can't be read. Every unit of the pools that exist then counts as withdrawn.
    pub unread: Option<Error>,
}

impl Withdrawals {
    pub async fn read(
        connection: &Connection,
        id: LedgerId,
        pools: &BTreeSet<&str>,
        existing: &BTreeSet<&str>,
    ) -> Result<Withdrawals> {
        // A base chain that has just been recovered may have yet to hear of some pools.
        Ok(match Departures::new(connection, id, None).read(pools, Kind::Withdrawal).await {
            Ok(units) => Withdrawals { units, unread: None },
            Err(error) if error.is::<Unauthorized>() && !operates(connection, id, pools).await => return Err(error),
            Err(error) => {
                let units = existing.iter().map(|&pool| (pool.into(), Units::every())).collect();
                Withdrawals { units, unread: Some(error) }
            }
        })
    }

    /// Those of these units that were withdrawn, if any.
    pub fn among(&self, pool: &str, units: &Units) -> Option<Units> {
        self.units.get(pool).map(|all| all.intersection(units)).filter(|units| !units.is_empty())
    }
}

/// Whether the token is the operator's for these pools. One with a prefix is, though it may read no feed.
async fn operates(connection: &Connection, id: LedgerId, pools: &BTreeSet<&str>) -> bool {
    let ledger = &connection.network.ledger(id).name;
    let (pools, partition) = (Vec::from_iter(pools.first().map(|&pool| pool.into())), Some(ledger.clone()));
    let list = ListBookings { ledger: ledger.clone(), pools, partition, limit: Some(1), ..ListBookings::default() };
    connection.read_as(ledger, Operation::ListBookings(list).into()).await.is_ok()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Move,
    Withdrawal,
}

/// A reader of all of a ledger's feeds that skips the bookings.
pub struct Departures<'a> {
    connection: &'a Connection,
    ledger: &'a str,
    feeds: std::collections::BTreeMap<String, Feed>,
    /// The cursor of the first reading. A partition that opens later is read from its beginning.
    start: Option<String>,
}

impl<'a> Departures<'a> {
    pub fn new(connection: &'a Connection, id: LedgerId, cursor: Option<&str>) -> Departures<'a> {
        let ledger = &connection.network.ledger(id).name;
        Departures { connection, ledger, start: cursor.map(String::from), feeds: Default::default() }
    }

    /// What has left these pools in that way since the last reading.
    pub async fn read(&mut self, pools: &BTreeSet<&str>, kind: Kind) -> Result<UnitsByPool> {
        let (Departures { connection, ledger, feeds, start }, mut left) = (self, UnitsByPool::new());
        let Some(&any) = pools.first() else { return Ok(left) };
        let cursor = start.take();
        for name in partitions::all_of(connection, ledger, any).await? {
            let (partition, ledger, cursor) = (name.clone(), Some(ledger.to_string()), cursor.clone());
            feeds.entry(name).or_insert(Feed { partition, ledger, follow: false, cursor, limit: Some(PAGE_MAX) });
        }
        for feed in feeds.values_mut() {
            let partition = feed.partition.clone();
            let failed = format!("cannot learn which units have left {partition}");
            // A `latest` feed would wait for a dark partner. A pool's read asks only this ledger, and the feed follows its token.
            let fresh = ReadPool { partition, ledger: ledger.to_string(), pool: any.into(), counts: true };
            let fresh = connection.read_as(ledger, Operation::ReadPool(fresh).into()).await.context(failed.clone())?;
            let mut has_more = true;
            while has_more {
                let mut cursor = feed.start()?;
                cursor.changes = FeedCursor::NOW.changes;
                feed.cursor = Some(cursor.to_string());
                let request = catalog::following(fresh.token.as_ref(), Operation::Feed(feed.clone()));
                let request = Request { assurance: Some(Assurance::Overlap), ..request };
                let page = connection.read_as(ledger, request).await.context(failed.clone())?;
                let movements = page.moves.into_iter().flatten().filter(|one| one.to.is_some() == (kind == Kind::Move));
                for Lot { pool, units } in movements.flat_map(|one| one.moved).filter(|lot| pools.contains(&*lot.pool))
                {
                    let all = left.entry(pool).or_default();
                    *all = all.union(&units);
                }
                (feed.cursor, has_more) = (page.next, page.more == Some(true));
            }
        }
        connection.ensure_knows_partitions(connection.operator(ledger), Some(ledger)).await?;
        Ok(left)
    }
}
