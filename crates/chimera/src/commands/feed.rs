//! `chimera feed`: the changes to an account's bookings, or to a ledger's items, for reconciliation.

use anyhow::{Context, Result, ensure};
use chimera_ops::limits::PAGE_MAX;
use chimera_ops::{Amendment, Change, Consistency, Feed, IntentNote, IntentState, Lot, Movement, Operation};

use super::catalog::following;
use super::ending::TurnedAway;
use super::output::{as_change_of, hold_line, pool_and_units, print_json, printable, pruned, succeeded, time, words};
use super::target::{Accept, Target};
use super::whereabouts::cannot_read;

#[derive(clap::Args)]
pub struct Args {
    /// [default: all]
    #[arg(long)]
    partition: Option<String>,
    /// For an operator: every account's changes to this ledger's items [default: the account's own bookings]
    #[arg(long)]
    ledger: Option<String>,
    /// Continues an earlier run, or starts at `now` [default: from the beginning]
    #[arg(long)]
    cursor: Option<String>,
    /// Goes on printing changes as they come, until interrupted
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    accept: Accept,
    #[command(flatten)]
    target: Target,
}

/// Prints every change up to now. As JSON each page is a line, whose `next` resumes after it.
pub async fn run(Args { partition, ledger, cursor, follow, accept, target }: Args) -> Result<()> {
    let connection = target.connect().await?.accepting(accept);
    let ledger = ledger.map(|name| connection.ledger(&name)).transpose()?.map(|(_, name)| name);
    let partition = partition.map(|name| connection.partition(&name)).transpose()?.unwrap_or_default();
    let mut feed = Feed { partition, ledger, cursor, follow, limit: Some(PAGE_MAX) };
    let (mut first_token, mut pruned_ms, mut unread) = (None, None, Vec::new());
    loop {
        // A failure must name a cursor from which nothing is skipped, and `now` is none.
        feed.follow = follow && feed.cursor.as_deref() != Some(Feed::NOW);
        let mut request = following(first_token.as_ref(), Operation::Feed(feed.clone()));
        if !follow {
            // Any page may be the last, and only a `latest` one vouches that no committed change comes after it.
            request.consistency = Some(Consistency::Latest);
        }
        let answer = connection.send(request).await;
        answer
            .iter()
            .filter(|page| !follow && page.more != Some(true))
            .for_each(|last| connection.advise_overlap(last));
        let page = answer.and_then(succeeded).with_context(|| match &feed.cursor {
            Some(cursor) => format!("the feed stopped at --cursor {}", printable(cursor)),
            None => "the feed did not start".into(),
        })?;
        if let Some(until_ms) = page.pruned_ms.filter(|_| page.pruned_ms > pruned_ms) {
            eprintln!("Note: earlier changes are missing, since {}.", pruned(until_ms));
            pruned_ms = page.pruned_ms;
        }
        match target.json {
            true if feed.follow != follow => {}
            true => print_json(&page)?,
            false => {
                let changes = page.changes.iter().flatten().map(describe_change);
                print!("{}", changes.chain(page.moves.iter().flatten().map(describe_move)).collect::<String>());
            }
        }
        // A feed of all partitions would fail with any one that it cites, and its cursor suffices.
        (feed.cursor, first_token) = (page.next, first_token.or(page.token).filter(|_| !feed.partition.is_empty()));
        let is_news = std::mem::replace(&mut unread, page.passed_over) != unread;
        if follow && is_news && !unread.is_empty() {
            eprintln!("Note: some changes may come late, since {}.", cannot_read(&unread));
        }
        if page.more != Some(true) && !follow {
            break;
        }
    }
    if !target.json {
        println!("To continue from here, give --cursor {}", printable(&feed.cursor.unwrap_or_default()));
    }
    ensure!(unread.is_empty(), TurnedAway(format!("changes may be missing, since {}", cannot_read(&unread))));
    Ok(())
}

fn describe_change(
    Change {
        partition,
        height,
        account,
        booking,
        state,
        holds,
        released,
        replaces,
        replaced_by,
        revoked_by,
        amended,
        extended_to_ms,
        intent,
        reason,
        ..
    }: &Change,
) -> String {
    let (deed, holds) = match replaced_by {
        _ if let Some((ledger, reason)) = revoked_by.as_ref().zip(reason.as_ref()) => {
            let (deed, holds) = if released.is_empty() { ("is", holds) } else { ("has had these", released) };
            (format!("{deed} revoked by {}: {}", printable(ledger), printable(reason)), holds)
        }
        _ if let Some(Amendment { ledger, leg, waive, mark }) = amended => {
            let mark = mark.iter().map(|mark| format!(", marked {mark:?}"));
            let how: String = mark.chain(waive.then(|| ", with no deadline".into())).collect();
            let reason = printable(reason.as_deref().unwrap_or_default());
            (format!("has had leg {leg} amended by {}{how}: {reason}. It now has these", printable(ledger)), holds)
        }
        _ if let Some(IntentNote { key, state, .. }) = intent => {
            let deed = match state {
                IntentState::Open => "has begun the change",
                IntentState::Confirmed => "has finished the change",
                IntentState::Cancelled => "has dropped the change",
                IntentState::Expired => "has run out of time for the change",
            };
            (format!("{deed} {}. It now has these", printable(key)), holds)
        }
        _ if let Some(until_ms) = extended_to_ms => (format!("is now held until {}", time(*until_ms)), holds),
        _ if !released.is_empty() => ("has released these".into(), released),
        Some(other) => (format!("is replaced by {}", printable(other)), holds),
        None => (format!("is {}", words(state)), holds),
    };
    let holds: String = holds.iter().map(|hold| hold_line(hold) + "\n").collect();
    let (place, change) = (place(partition, *height), as_change_of(replaces));
    format!("{place}: {} of {}{change} {deed}\n{holds}", printable(booking), printable(account))
}

fn describe_move(Movement { partition, height, key, to, moved }: &Movement) -> String {
    let lots: String = moved.iter().map(|Lot { pool, units }| format!("  {}\n", pool_and_units(pool, units))).collect();
    let deed = to.as_ref().map_or("withdrew these".into(), |to| format!("moved these to {}", printable(to)));
    format!("{}: {} {deed}\n{lots}", place(partition, *height), printable(key))
}

fn place(partition: &Option<String>, height: u64) -> String {
    partition.iter().fold(format!("Height {height}"), |place, name| format!("{place} of {}", printable(name)))
}
