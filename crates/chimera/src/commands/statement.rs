//! `chimera statement`: a certified total of the changes between a ledger and an account, checked against the feed.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use chimera_ops::limits::PAGE_MAX;
use chimera_ops::{DrawStatement, Feed, Operation, Outcome, Reckoning, Status};

use super::catalog::following;
use super::output::{pruned, show, succeeded};
use super::target::{Connection, Key, Target};
use crate::files;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    partition: String,
    #[arg(long)]
    ledger: String,
    /// For the ledger's operator [default: the token's own account]
    #[arg(long)]
    account: Option<String>,
    /// Also reads the feed, and fails unless that adds up to the statement
    #[arg(long)]
    check: bool,
    /// Checks only the changes since this earlier statement, as --json printed it
    #[arg(long, value_name = "FILE")]
    since: Option<PathBuf>,
    /// Reads the feed from here, which must be before that statement [default: from the beginning]
    #[arg(long, requires = "since")]
    cursor: Option<String>,
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { partition, ledger, account, check, since, cursor, key, target }: Args) -> Result<ExitCode> {
    let earlier: Option<Outcome> = since.as_deref().map(files::read_json).transpose()?;
    let connection = key.connect(&target).await?;
    let (partition, ledger) = (connection.partition(&partition)?, connection.ledger(&ledger)?.1);
    if let Some(account) = &account {
        super::accounts::ensure_known(&connection, &ledger, account).await?;
    }
    let operator = account.as_ref().map(|_| ledger.clone());
    let feed = Feed { partition: partition.clone(), ledger: operator, cursor, follow: false, limit: Some(PAGE_MAX) };
    let statement = connection
        .send(Operation::Statement(DrawStatement { key: key.or_random()?, partition, ledger, account }))
        .await?;
    let code = show(&statement, target.json)?;
    if statement.status == Status::Committed && (check || earlier.is_some()) {
        reckon(&connection, feed, &statement, earlier.as_ref()).await?;
        eprintln!("The feed adds up to this statement.");
    }
    Ok(code)
}

async fn reckon(connection: &Connection, mut feed: Feed, statement: &Outcome, earlier: Option<&Outcome>) -> Result<()> {
    let (mut reckoning, mut pruned_ms) = (Reckoning::new(statement, earlier)?.of_own_feed(true), None);
    loop {
        let request = following(statement.token.as_ref(), Operation::Feed(feed.clone()));
        let page = connection.send(request).await.and_then(succeeded).context("the feed can't be read")?;
        let changes = page.changes.unwrap_or_default();
        changes.iter().for_each(|change| reckoning.add(change));
        (feed.cursor, pruned_ms) = (page.next, pruned_ms.max(page.pruned_ms));
        if page.more != Some(true) || changes.last().is_some_and(|last| Some(last.height) >= statement.height) {
            break;
        }
    }
    reckoning.finish().with_context(|| match (pruned_ms, earlier) {
        (Some(until_ms), _) => format!("{}, so give --since a statement from after that", pruned(until_ms)),
        (None, None) => "it doesn't add up; give --since if the partition had bookings before 0.4.0".into(),
        (None, Some(_)) => "it doesn't add up; a recovery may have lost the earlier statement's block".to_string(),
    })
}
