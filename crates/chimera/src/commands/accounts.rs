//! An operator's say over who may sign: `account` and `operator`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use chimera_ops::{
    AccountStanding, AdmitAccount, LimitAccount, Operation, Outcome, ReadAccount, RotateOperator, SuspendAccount,
    Upgrade,
};
use chimera_types::{Identity, Rules};

use super::ending::Undone;
use super::output::{print_json, print_table, show, succeeded};
use super::partitions::{Partitions, Reader};
use super::target::{Connection, Operator, Target};
use crate::setup::keygen::PublicCard;

#[derive(clap::Subcommand)]
pub enum AccountCommand {
    /// Shows an account's standing with a ledger, its cap, and the units that count against that
    Show(ShowArgs),
    #[command(flatten)]
    Change(Change),
}

#[derive(clap::Args)]
pub struct ShowArgs {
    /// For the ledger's operator [default: the token's own account]
    account: Option<String>,
    #[arg(long)]
    ledger: String,
    /// [default: every partition of the ledger]
    #[arg(long)]
    partition: Option<String>,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
pub enum Change {
    /// Admits an account, or rotates its keys: from now on exactly these may sign for it. It keeps its bookings
    Admit {
        #[command(flatten)]
        of: Account,
        #[arg(long = "card", required = true, value_name = "FILE")]
        cards: Vec<PathBuf>,
    },
    /// Takes every key from an account. Its bookings stand
    Remove(Account),
    /// Caps the ledger's units that an account holds in each partition
    Limit {
        #[command(flatten)]
        of: Account,
        #[arg(long, required_unless_present = "none")]
        max_units: Option<u32>,
        /// Lifts the limit
        #[arg(long, conflicts_with = "max_units")]
        none: bool,
    },
    /// Stops an account from booking. It can still cancel and read
    Suspend(Account),
    /// Ends a suspension
    Resume(Account),
}

#[derive(clap::Args)]
pub struct Account {
    account: String,
    #[command(flatten)]
    by: Operator,
}

#[derive(clap::Subcommand)]
pub enum OperatorCommand {
    /// From now on exactly these keys may sign for the operator. Give the old and the new, and later only the new
    Rotate {
        #[arg(long = "card", required = true, value_name = "FILE")]
        cards: Vec<PathBuf>,
        #[command(flatten)]
        by: Operator,
    },
    /// Consents to this program's rules, if they need that. Run it once every validator and gateway of the ledger runs this release
    Upgrade(Operator),
}

pub async fn account(command: AccountCommand) -> Result<ExitCode> {
    match command {
        AccountCommand::Show(args) => show_account(args).await.map(|()| ExitCode::SUCCESS),
        AccountCommand::Change(command) => change_account(command).await,
    }
}

/// As JSON each partition is a line.
async fn show_account(ShowArgs { account, ledger, partition, target }: ShowArgs) -> Result<()> {
    let connection = target.connect().await?;
    let ledger = connection.ledger(&ledger)?.1;
    let (reader, mut rows) = (if account.is_some() { Reader::Operator } else { Reader::Account }, Vec::new());
    let mut partitions = Partitions::of(&connection, &ledger, partition.as_deref(), (reader, "any")).await?;
    let read = async |name: &str| {
        let read = ReadAccount { partition: name.into(), ledger: ledger.clone(), account: account.clone() };
        let outcome = connection.send(Operation::ReadAccount(read)).await?;
        // A shared partition knows only the accounts that all of its ledgers admit.
        let is_left_out = names_no_account(&outcome) && partition.is_none() && name != ledger;
        (!is_left_out).then(|| succeeded(outcome)).transpose()
    };
    for (partition, outcome) in partitions.read(read).await {
        let Some(outcome) = outcome else { continue };
        let AccountStanding { admitted, suspended, max_units, units, .. } =
            outcome.account.clone().context("the answer shows no account")?;
        let standing = if !admitted {
            "removed"
        } else if suspended {
            "suspended"
        } else {
            "admitted"
        };
        let cap = max_units.map_or("none".into(), |cap| cap.to_string());
        rows.push([partition.clone(), standing.into(), units.to_string(), cap]);
        if target.json {
            print_json(&Outcome { partition: Some(partition), ..outcome })?;
        }
    }
    if !target.json && !rows.is_empty() {
        print_table(["PARTITION", "STANDING", "UNITS", "CAP"], rows);
    }
    partitions.ensure_all_read(if account.is_some() { connection.operator(&ledger) } else { &connection.client }).await
}

fn names_no_account(read: &Outcome) -> bool {
    read.error.as_ref().is_some_and(|error| error.field.as_deref() == Some("account"))
}

async fn change_account(command: Change) -> Result<ExitCode> {
    use Change::*;
    let (Admit { of, .. } | Remove(of) | Limit { of, .. } | Suspend(of) | Resume(of)) = &command;
    let ((connection, ledger, key), account) = (of.by.connect().await?, of.account.clone());
    let op = match &command {
        Admit { cards, .. } => {
            let identities = identities(cards, &format!("{account}.account"))?;
            Operation::AdmitAccount(AdmitAccount { key, ledger, account, identities })
        }
        Remove(_) => {
            // The ledger would create an account that it doesn't know, with no keys.
            ensure_known(&connection, &ledger, &account).await?;
            Operation::AdmitAccount(AdmitAccount { key, ledger, account, identities: Vec::new() })
        }
        &Limit { max_units, .. } => Operation::LimitAccount(LimitAccount { key, ledger, account, max_units }),
        Suspend(_) | Resume(_) => {
            Operation::SuspendAccount(SuspendAccount { key, ledger, account, suspended: matches!(command, Suspend(_)) })
        }
    };
    show(&connection.send(op).await?, of.by.target.json)
}

/// For the ledger's operator, before a write that would take a mistyped name for a new or idle account.
pub(super) async fn ensure_known(connection: &Connection, ledger: &str, account: &str) -> Result<()> {
    let read = ReadAccount { partition: ledger.into(), ledger: ledger.into(), account: Some(account.into()) };
    let standing = connection.send(Operation::ReadAccount(read)).await?;
    if names_no_account(&standing) {
        bail!(Undone::Refused(format!("{ledger} has no account {account:?}; nothing was changed")));
    }
    succeeded(standing).map(drop)
}

pub async fn operator(command: OperatorCommand) -> Result<ExitCode> {
    let (OperatorCommand::Rotate { by, .. } | OperatorCommand::Upgrade(by)) = &command;
    let (connection, ledger, key) = by.connect().await?;
    let op = match &command {
        OperatorCommand::Rotate { cards, .. } => {
            let identities = identities(cards, &format!("{ledger}.operator"))?;
            Operation::RotateOperator(RotateOperator { key, ledger, identities })
        }
        OperatorCommand::Upgrade(_) if Rules::LATEST == Rules::FLOOR => {
            match by.target.json {
                true => print_json(&serde_json::json!({"status": "ok"}))?,
                false => println!("There is nothing to consent to: rules {} need no consent.", Rules::LATEST.number()),
            }
            return Ok(ExitCode::SUCCESS);
        }
        OperatorCommand::Upgrade(_) => Operation::Upgrade(Upgrade { key, ledger, rules: Rules::LATEST.number() }),
    };
    show(&connection.send(op).await?, by.target.json)
}

/// A card of another holder would hand that holder this one's authority.
fn identities(cards: &[PathBuf], holder: &str) -> Result<Vec<Identity>> {
    let identity = |path: &PathBuf| match PublicCard::read(path)? {
        card if card.file_stem() == holder => Ok(card.identity()),
        card => bail!("{} is the card of {}, and not of {holder}", path.display(), card.file_stem()),
    };
    cards.iter().map(identity).collect()
}
