//! `chimera bookings`: the bookings that stand on some of a ledger's pools.
//!
//! A list of bookings needs every ledger of its partition, and a count of units only the pools' own. So the units are
//! counted first, and a partition that has none booked isn't asked for more.
//!
//! Guests arrive even if a partner is dead. No change is committed without the pools' ledger, so a list that follows its count
//! misses none: what that ledger can't vouch for alone is `pending` there.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use chimera_ops::limits::PAGE_MAX;
use chimera_ops::{ListBookings, Listed, Operation, Outcome, PoolCounts, Request, Search, Token, UnitList};

use super::bulk::POOLS_PER_CHUNK_MAX;
use super::catalog::{self, following};
use super::output::{as_change_of, counted, hold_line, note_line, print_json, printable, succeeded, words};
use super::partitions::{Partitions, Reader};
use super::target::{Accept, Connection, QUORUM_WAIT_MS, Target};

#[derive(clap::Args)]
pub struct Args {
    #[arg(required = true, value_name = "POOL")]
    pools: Vec<String>,
    #[arg(long)]
    ledger: String,
    /// Only the bookings that have any of these units, such as 3-4,9
    #[arg(long)]
    units: Option<String>,
    /// [default: every partition of the ledger]
    #[arg(long)]
    partition: Option<String>,
    #[command(flatten)]
    accept: Accept,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { pools, ledger, units, partition, accept, target }: Args) -> Result<()> {
    let connection = target.connect().await?.accepting(accept);
    let (ledger, units) = (connection.ledger(&ledger)?.1, units.map(UnitList::Ranges));
    let list = ListBookings { ledger, pools, units, partition, ..ListBookings::default() };
    print(&connection, (list, Names::Unchecked), target.json).await
}

/// Whether a list's pools may be mistyped. The base chain can't vouch for those that it has pruned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Names {
    Unchecked,
    Known,
}

/// Whether a list will do that only the pools' own ledger has confirmed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Partners {
    MayBeDark,
    /// Its bookings are to be changed, which needs every ledger.
    MustAnswer,
}

/// As JSON each booking is a line.
pub async fn print(connection: &Connection, list: (ListBookings, Names), json: bool) -> Result<()> {
    let print_one = |listed: Listed| {
        if json {
            return print_json(&listed);
        }
        let Listed { account, booking, partition, details, .. } = &listed;
        let (change, state) = (as_change_of(&details.replaces), words(details.state));
        println!("{} of {}{change} is {state} in {partition}", printable(booking), printable(account));
        details.holds.iter().for_each(|hold| println!("{}", hold_line(hold)));
        details.legs.iter().for_each(|note| println!("{}", note_line(note)));
        Ok(())
    };
    let total = visit(connection, list, Partners::MayBeDark, print_one).await?;
    if !json {
        println!("{}", counted(total, "booking"));
    }
    Ok(())
}

/// Shows each booking once, and counts them. The list may have any number of pools.
pub async fn visit(
    connection: &Connection,
    (list, names): (ListBookings, Names),
    partners: Partners,
    mut show: impl FnMut(Listed) -> Result<()>,
) -> Result<usize> {
    let ListBookings { ledger, pools, units, partition, .. } = &list;
    let list_of = |partition: Option<&str>, pools: &[String]| {
        let (ledger, pools, units) = (ledger.clone(), pools.to_vec(), units.clone());
        ListBookings {
            ledger,
            pools,
            units,
            partition: partition.map(String::from),
            cursor: None,
            limit: Some(PAGE_MAX),
        }
    };
    let mut partitions =
        Partitions::of(connection, ledger, partition.as_deref(), (Reader::Operator, &pools[0])).await?;
    // Where nothing is booked no list is sent, so nothing else would check the units.
    Operation::ListBookings(list_of(None, &pools[..1])).validate()?;
    let counts = partitions.read(async |partition| count_with_token(connection, ledger, partition, pools).await).await;
    if names == Names::Unchecked {
        catalog::ensure_counted_or_known(connection, ledger, pools, counts.iter().flat_map(|(_, (counts, _))| counts))
            .await?;
    }

    let mut total = 0;
    for (partition, (counts, token)) in counts {
        let booked = Vec::from_iter(counts.into_iter().filter(|of| of.booked + of.pending > 0).map(|of| of.pool));
        let (enough, mut reading) = (token.as_ref().filter(|_| partners == Partners::MayBeDark), Default::default());
        for pools in booked.chunks(POOLS_PER_CHUNK_MAX) {
            if let Err(error) =
                visit_pages(connection, (list_of(Some(&partition), pools), enough), &mut reading, &mut show).await
            {
                partitions.miss(&partition, error);
                break;
            }
        }
        total += reading.1.len();
    }
    partitions.ensure_all_read(connection.operator(ledger)).await.map(|()| total)
}

pub async fn count(
    connection: &Connection,
    ledger: &str,
    partition: &str,
    pools: &[String],
) -> Result<Vec<PoolCounts>> {
    Ok(count_with_token(connection, ledger, partition, pools).await?.0)
}

/// Only the first page waits for a quorum.
async fn count_with_token(
    connection: &Connection,
    ledger: &str,
    partition: &str,
    pools: &[String],
) -> Result<(Vec<PoolCounts>, Option<Token>)> {
    let (mut counts, mut token) = (Vec::new(), None);
    for pools in pools.chunks(POOLS_PER_CHUNK_MAX) {
        let (partition, ledger, pools) = (partition.into(), ledger.to_owned(), pools.to_vec());
        let mut search = Search { partition, ledger, pools, limit: Some(PAGE_MAX), ..Search::default() };
        loop {
            let read = following(token.as_ref(), Operation::Search(search.clone()));
            let page = connection.read_as(&search.ledger, Request { wait_ms: Some(QUORUM_WAIT_MS), ..read }).await?;
            counts.extend(page.pools.into_iter().flatten());
            (search.cursor, token) = (page.next, page.token);
            if search.cursor.is_none() {
                break;
            }
        }
    }
    Ok((counts, token))
}

/// The first page of a list, if every ledger of its partition answers soon.
async fn first_page(connection: &Connection, list: &ListBookings) -> Result<Option<Outcome>> {
    let hasty = connection.with_patience(Duration::from_millis(QUORUM_WAIT_MS));
    let read = Operation::ListBookings(list.clone());
    let page = hasty.send(Request { wait_ms: Some(QUORUM_WAIT_MS), ..read.into() }).await?;
    let is_dark = page.error.as_ref().is_some_and(|error| error.code.is_transient());
    (!is_dark).then(|| succeeded(page)).transpose()
}

/// Passes over the accounts' bookings that are `seen`. Only the first page waits for the quorums. If it need not, the count's
/// token is `enough`.
async fn visit_pages(
    connection: &Connection,
    (mut list, enough): (ListBookings, Option<&Token>),
    (token, seen): &mut (Option<Token>, BTreeSet<(String, String)>),
    show: &mut impl FnMut(Listed) -> Result<()>,
) -> Result<()> {
    let mut first = None;
    if token.is_none() && enough.is_some() {
        first = first_page(connection, &list).await?;
        if first.is_none() {
            let (partition, ledger) = (list.partition.as_deref().unwrap_or_default(), &list.ledger);
            eprintln!("Not every ledger of {partition} answers, so its list has what {ledger} has decided.");
            *token = enough.cloned();
        }
    }
    loop {
        let read = following(token.as_ref(), Operation::ListBookings(list.clone()));
        let page = match first.take() {
            Some(page) => page,
            None => succeeded(connection.send(read).await?)?,
        };
        let is_new = |listed: &Listed| seen.insert((listed.account.clone(), listed.booking.clone()));
        page.bookings.into_iter().flatten().filter(is_new).try_for_each(&mut *show)?;
        (list.cursor, *token) = (page.next, page.token);
        if list.cursor.is_none() {
            return Ok(());
        }
    }
}
