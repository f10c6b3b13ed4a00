//! Which pools a ledger has. Its base chain lists them all, since all stock is made there. But it may have pruned a retired one
//! on which a bundle still stands in another partition.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use chimera_ops::limits::{PAGE_MAX, POOL_NAME_BYTES_MAX};
use chimera_ops::{After, Consistency, Operation, PoolCounts, Request, Search, Token, nfc};

use super::ending::Undone;
use super::manifest;
use super::output::{counted, printable, succeeded};
use super::partitions::{Partitions, Reader};
use super::target::{Connection, QUORUM_WAIT_MS};
use crate::tables::look;

const NAMES_SHOWN_MAX: usize = 20;

/// A read that shows at least what an earlier one did, or else is `latest`. The client would add that token by itself, but
/// drops it if no gateway that it reaches has got so far.
pub fn following(token: Option<&Token>, read: Operation) -> Request {
    let consistency = Some(token.map_or(Consistency::Latest, |_| Consistency::Local));
    Request { consistency, after: token.cloned().map(After::Token).into_iter().collect(), ..read.into() }
}

/// A search by prefix, a page at a time.
struct Pages<'a> {
    connection: &'a Connection,
    search: Search,
    token: Option<Token>,
}

impl<'a> Pages<'a> {
    fn new(connection: &'a Connection, ledger: &str, partition: &str, search: Search) -> Pages<'a> {
        let (partition, ledger, prefix) = (partition.into(), ledger.into(), Some(search.prefix.unwrap_or_default()));
        let search = Search { partition, ledger, prefix, limit: Some(PAGE_MAX), ..search };
        Pages { connection, search, token: None }
    }

    /// Only the first page asks a quorum: the rest follow its token. The last leaves no cursor.
    async fn next(&mut self) -> Result<Vec<String>> {
        let request = following(self.token.as_ref(), Operation::Search(self.search.clone()));
        let page = if self.search.partition == self.search.ledger {
            self.connection.read_as(&self.search.ledger, request).await?
        } else {
            // What the base chain has pruned is weeks old, and a partition in trouble must not hold up the others' pools.
            let client =
                self.connection.operator(&self.search.ledger).with_patience(Duration::from_millis(QUORUM_WAIT_MS));
            succeeded(
                client
                    .send(Request { consistency: Some(Consistency::Local), wait_ms: Some(QUORUM_WAIT_MS), ..request })
                    .await?,
            )?
        };
        (self.search.cursor, self.token) = (page.next, page.token);
        Ok(page.pools.into_iter().flatten().map(|counts| counts.pool).collect())
    }
}

/// The pools that a search by `prefix` and `containing` finds.
pub async fn matching(connection: &Connection, ledger: &str, pattern: Search) -> Result<Vec<String>> {
    matching_in(connection, ledger, ledger, pattern).await
}

/// For the operator: those that the other partitions have, and whether all of them could be read.
pub async fn matching_elsewhere(connection: &Connection, ledger: &str, pattern: &Search) -> (Vec<String>, Result<()>) {
    // A token may be limited to the pattern's prefix.
    let any = pattern.prefix.as_deref().or(pattern.containing.as_deref()).unwrap_or_default();
    let mut partitions = match Partitions::of(connection, ledger, None, (Reader::Operator, any)).await {
        Ok(partitions) => partitions,
        Err(error) => return (Vec::new(), Err(error)),
    };
    let find = async |partition: &str| match partition == ledger {
        true => Ok(Vec::new()),
        false => matching_in(connection, ledger, partition, pattern.clone()).await,
    };
    let pools = partitions.read(find).await.into_iter().flat_map(|(_, found)| found).collect();
    (pools, partitions.ensure_all_read(connection.operator(ledger)).await)
}

async fn matching_in(connection: &Connection, ledger: &str, partition: &str, pattern: Search) -> Result<Vec<String>> {
    let (mut pages, mut pools) = (Pages::new(connection, ledger, partition, pattern), Vec::new());
    loop {
        pools.extend(pages.next().await?);
        if pages.search.cursor.is_none() {
            return Ok(pools);
        }
    }
}

/// Those of the names, which are in NFC, that a search by prefix doesn't find. It skips what lies between them.
pub async fn unlisted<'a>(
    connection: &Connection,
    ledger: &str,
    mut names: BTreeSet<&'a str>,
    retired: bool,
) -> Result<BTreeSet<&'a str>> {
    // A token may be limited to a prefix of theirs.
    let pairs = names.first().into_iter().zip(names.last()).flat_map(|(first, last)| first.chars().zip(last.chars()));
    let prefix = Some(pairs.map_while(|(one, other)| (one == other).then_some(one)).collect());
    let mut pages = Pages::new(connection, ledger, ledger, Search { prefix, retired, ..Search::default() });
    for name in names.clone() {
        let just_before = name.char_indices().last().map(|(at, _)| &name[..at]).filter(|text| !text.is_empty());
        while pages.search.cursor.as_deref() < Some(name) {
            pages.search.cursor = pages.search.cursor.take().max(just_before.map(String::from));
            pages.next().await?.iter().for_each(|pool| _ = names.remove(pool.as_str()));
            if pages.search.cursor.is_none() {
                return Ok(names);
            }
        }
    }
    Ok(names)
}

/// Those of the names that aren't on sale, and those of these that are retired.
pub async fn off_sale<'a>(
    connection: &Connection,
    ledger: &str,
    names: BTreeSet<&'a str>,
) -> Result<[BTreeSet<&'a str>; 2]> {
    let not_on_sale = unlisted(connection, ledger, names, false).await?;
    let retired = &not_on_sale - &unlisted(connection, ledger, not_on_sale.clone(), true).await?;
    Ok([not_on_sale, retired])
}

/// For those of these new names that have the [`look`] of one of the ledger's pools, that pool. It skips the pools whose
/// beginning looks like none of theirs.
pub async fn lookalikes<'a>(
    connection: &Connection,
    ledger: &str,
    names: &BTreeSet<&'a str>,
) -> Result<BTreeMap<&'a str, String>> {
    let (wanted, mut found) = (BTreeMap::from_iter(names.iter().map(|&name| (look(name), name))), BTreeMap::new());
    if wanted.is_empty() {
        return Ok(found);
    }
    let begins_none = |beginning: &&str| {
        let beginning = look(beginning);
        wanted.range(beginning.clone()..).next().is_none_or(|(next, _)| !next.starts_with(&*beginning))
    };
    let prefix = connection.limits(ledger).await?.prefix;
    let mut pages = Pages::new(connection, ledger, ledger, Search { prefix, retired: true, ..Search::default() });
    loop {
        let page = pages.next().await?;
        found.extend(page.iter().filter_map(|pool| Some((*wanted.get(&*look(pool))?, pool.clone()))));
        let Some(last) = &pages.search.cursor else { return Ok(found) };
        let stray = last.char_indices().map(|(at, _)| &last[..at]).find(begins_none);
        let past = stray.map(|beginning| format!("{beginning}{}", char::MAX));
        pages.search.cursor = pages.search.cursor.take().max(past.filter(|past| past.len() <= POOL_NAME_BYTES_MAX));
    }
}

/// The names, in NFC, that the ledger has no pool for, retired or not.
pub async fn unknown(connection: &Connection, ledger: &str, pools: &[String]) -> Result<BTreeSet<String>> {
    let names: Vec<_> = pools.iter().map(|pool| nfc(pool)).collect();
    let not_on_sale = unlisted(connection, ledger, names.iter().map(|name| &**name).collect(), false).await?;
    Ok(unlisted(connection, ledger, not_on_sale, true).await?.into_iter().map(String::from).collect())
}

pub async fn ensure_known(connection: &Connection, ledger: &str, pools: &[String]) -> Result<()> {
    let unknown = unknown(connection, ledger, pools).await?;
    ensure!(unknown.is_empty(), refusal_of(ledger, &unknown));
    Ok(())
}

/// The same for the operator, who may also name a pruned pool that is still booked.
pub async fn ensure_known_or_booked(connection: &Connection, ledger: &str, pools: &[String]) -> Result<()> {
    let mut unknown = unknown(connection, ledger, pools).await?;
    let names = Vec::from_iter(unknown.iter().cloned());
    let Some(first) = names.first() else { return Ok(()) };
    let mut partitions = Partitions::of(connection, ledger, None, (Reader::Operator, first)).await?;
    let counts = partitions.read(async |partition| manifest::count(connection, ledger, partition, &names).await).await;
    for booked in counts.iter().flat_map(|(_, counts)| counts).filter(|of| of.booked + of.pending > 0) {
        unknown.remove(&booked.pool);
    }
    ensure!(unknown.is_empty(), refusal_of(ledger, &unknown));
    Ok(())
}

/// A read shows a pool that doesn't exist as an empty one. The base chain is asked only about those.
pub async fn ensure_counted_or_known(
    connection: &Connection,
    ledger: &str,
    pools: &[String],
    counts: impl IntoIterator<Item = &PoolCounts>,
) -> Result<()> {
    let stocked = counts.into_iter().filter(|of| of.free + of.booked + of.pending + of.closed > 0);
    let stocked = BTreeSet::from_iter(stocked.map(|of| &*of.pool));
    let others = Vec::from_iter(pools.iter().filter(|pool| !stocked.contains(&*nfc(pool))).cloned());
    if others.is_empty() {
        return Ok(());
    }
    let status = connection.status_with(|partition| partition == ledger).await?;
    if status.partitions.iter().all(|partition| partition.name != ledger) {
        eprintln!("This gateway doesn't follow {ledger}, and so can't tell an unknown pool from an empty one.");
        return Ok(());
    }
    ensure_known(connection, ledger, &others).await
}

/// The first few, each on a line of its own.
pub fn listing<'a>(names: impl Iterator<Item = &'a str>) -> String {
    names.take(NAMES_SHOWN_MAX).map(|name| format!("\n  {}", printable(name))).collect()
}

pub fn refusal_of(ledger: &str, unknown: &BTreeSet<String>) -> Undone {
    let shown = listing(unknown.iter().map(String::as_str));
    let count = counted(unknown.len(), "unknown pool");
    Undone::Refused(format!("{count} in {ledger}{shown}"))
}
