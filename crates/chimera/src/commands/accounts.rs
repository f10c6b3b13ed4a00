//! An operator's say over who may sign: `account` and `operator`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail};
use chimera_ops::{AdmitAccount, LimitAccount, Operation, RotateOperator, SuspendAccount, Upgrade};
use chimera_types::{Identity, Rules};

use super::output::show;
use super::target::Operator;
use crate::setup::keygen::PublicCard;

#[derive(clap::Subcommand)]
pub enum AccountCommand {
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
    /// Consents to this program's rules. Run it once every validator and gateway of the ledger runs this release
    Upgrade(Operator),
}

pub async fn account(command: AccountCommand) -> Result<ExitCode> {
    use AccountCommand::*;
    let (Admit { of, .. } | Remove(of) | Limit { of, .. } | Suspend(of) | Resume(of)) = &command;
    let ((connection, ledger, key), account) = (of.by.connect()?, of.account.clone());
    let op = match &command {
        Admit { cards, .. } => {
            let identities = identities(cards, &format!("{account}.account"))?;
            Operation::AdmitAccount(AdmitAccount { key, ledger, account, identities })
        }
        Remove(_) => Operation::AdmitAccount(AdmitAccount { key, ledger, account, identities: Vec::new() }),
        &Limit { max_units, .. } => Operation::LimitAccount(LimitAccount { key, ledger, account, max_units }),
        Suspend(_) | Resume(_) => {
            Operation::SuspendAccount(SuspendAccount { key, ledger, account, suspended: matches!(command, Suspend(_)) })
        }
    };
    show(&connection.send(op).await?, of.by.target.json)
}

pub async fn operator(command: OperatorCommand) -> Result<ExitCode> {
    let (OperatorCommand::Rotate { by, .. } | OperatorCommand::Upgrade(by)) = &command;
    let (connection, ledger, key) = by.connect()?;
    let op = match &command {
        OperatorCommand::Rotate { cards, .. } => {
            let identities = identities(cards, &format!("{ledger}.operator"))?;
            Operation::RotateOperator(RotateOperator { key, ledger, identities })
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
