//! The command line: every command, and where it leads.

use std::process::{ExitCode, Termination};

use anyhow::Result;
use chimera_node::DiskFailure;
use chimera_ops::Operation;
use clap::{CommandFactory, FromArgMatches};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::commands::target::Key;
use crate::commands::{
    accounts, amend, available, bookings, capacity, charters, control, directory, ending, feed, items, manifest, offer,
    partners, pools, rebalance, statement, status, stock, validators, verify,
};
use crate::setup::{configure, genesis, keygen, tokens};
use crate::{archive, demo, localnet, logging, recover, serve, tables};

/// What a shell reports of a program that SIGPIPE ended.
const EXIT_CLOSED_PIPE: i32 = 141;
/// `EX_IOERR` of sysexits.h. The systemd units don't restart a process that ends with it.
const EXIT_DISK_FAILED: u8 = 74;

/// Books items on separate ledgers as one atomic bundle
#[derive(clap::Parser)]
#[command(name = "chimera", version, max_term_width = 120)]
#[command(
    after_help = "Exit codes: 0 done, 1 error, 2 wrong usage, 3 refused or not safe, 4 pending, 74 disk failed.\n\
                        CHIMERA_LOG filters the log, as in `warn,chimera_node=debug`."
)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
    #[arg(long, global = true, env = "CHIMERA_LOG_FORMAT", default_value = "text", hide_short_help = true)]
    log_format: logging::Format,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Starts a small network, books, verifies, kills a leader and cleans up
    Demo,
    /// Runs a whole network on this machine
    #[command(subcommand)]
    Localnet(localnet::Command),

    /// Books every leg or none
    Book(bookings::BookArgs),
    /// Cancels a booking, even one that hasn't arrived
    Cancel(bookings::CancelArgs),
    /// Turns a hold into a booking
    Confirm(bookings::AmendArgs),
    /// Gives a hold more time
    Extend(bookings::ExtendArgs),
    /// Shows a booking
    Booking(bookings::ReadArgs),
    /// Gets a certificate of what a booking holds now
    Attest(bookings::AttestArgs),
    /// Gets a certified total of the changes between a ledger and an account
    Statement(statement::Args),
    /// Lists the bookings on a ledger's pools, for its operator
    Bookings(manifest::Args),
    /// Shows a pool's units
    Pool(pools::PoolArgs),
    /// Counts the units of many pools
    Search(pools::SearchArgs),
    /// Says which options could be booked, and exits with 3 if none could
    Available(available::Args),
    /// Lists the changes to an account's bookings, or to a ledger's items
    Feed(feed::Args),
    /// Sends any operation from a JSON file
    Send(bookings::SendArgs),
    /// Checks a certificate, or evidence of double signing, and with --current whether its booking stands
    Verify(verify::Args),

    /// Loads inventory
    #[command(subcommand)]
    Stock(stock::Command),
    /// Says how many units of shared pools may be booked, for a supplier that also sells elsewhere
    Capacity(capacity::Args),
    /// Moves free units between a ledger's partitions
    Move(items::MoveArgs),
    /// Keeps moving free units to where they sell
    Rebalance(rebalance::Args),
    /// Takes free units out of sale
    Withdraw(items::WithdrawArgs),
    /// Closes past pools for good
    Retire(control::Selection),
    /// Takes units, or whole pools, out of sale in every partition
    Close(control::CloseArgs),
    /// Puts closed units back on sale
    Reopen(control::CloseArgs),
    /// Changes pools' rules of sale
    Rules(control::RulesArgs),
    /// Signs a supplier's consent to one leg of a booking
    Offer(offer::Args),
    /// Moves, marks or frees from its deadline a ledger's leg of one booking, or of all on some pools
    Amend(amend::Args),
    /// Ends one booking, or all on some pools, with every leg on every ledger unless they have --on-revoke leg
    Revoke(control::RevokeArgs),
    /// Shows, admits, limits and suspends marketplaces, and rotates their keys
    #[command(subcommand)]
    Account(accounts::AccountCommand),
    /// Rotates an operator's keys, and gives its consent to newer rules
    #[command(subcommand)]
    Operator(accounts::OperatorCommand),
    /// Changes a ledger's validators, and rotates their keys
    #[command(subcommand)]
    Validators(validators::Command),
    /// Adds a ledger to a running network
    #[command(subcommand)]
    Ledger(charters::Command),
    /// Says with which ledgers a ledger may be booked
    #[command(subcommand)]
    Partners(partners::Command),
    /// Lets a localnet's ledgers be booked together
    #[command(subcommand)]
    Partition(partners::PartitionCommand),
    /// Installs a ledger's charter, or an addition of an earlier release
    #[command(subcommand)]
    Directory(directory::Command),
    /// Shows the network's health, and whether a validator is safe to stop
    Status(status::Args),

    /// Makes a private key and its public card
    Keygen(keygen::Args),
    /// Builds a network's genesis from public cards
    Genesis(genesis::Args),
    /// Adds and revokes the tokens of the HTTP API
    #[command(subcommand)]
    Token(tokens::Command),
    /// Writes a config file
    Configure(configure::Args),
    /// Runs a validator
    Validator(serve::ValidatorArgs),
    /// Runs a gateway
    Gateway(serve::ConfigFile),
    /// Runs a ledger's archive, which keeps every decided block for a recovery
    Archive(archive::Args),
    /// Brings a ledger back after a third or more of its weight has lost its disks
    #[command(subcommand)]
    Recover(recover::Command),

    /// Offers open-loop load through the HTTP API
    Bench(chimera_bench::Args),
    /// Injects faults under load, and checks what clients saw
    Faults(chimera_faults::Args),
    /// Checks a history against the promises
    Check {
        #[command(flatten)]
        args: chimera_check::Args,
        #[command(flatten)]
        columns: tables::Columns,
    },
}

impl Cli {
    /// Does what the process's arguments say.
    pub fn run() -> Result<ExitCode> {
        let words = Cli::command().get_matches();
        let cli = Cli::from_arg_matches(&words).unwrap_or_else(|error| error.exit());
        let serves = matches!(cli.command, Command::Validator(_) | Command::Gateway(_) | Command::Archive(_));
        let log = logging::Output::start(cli.log_format, serves)?;
        let (code, last_words) = match cli.dispatch() {
            Ok(code) => (code, String::new()),
            Err(error) => {
                let error = if Key::is_given(&words) { ending::of_repeat(error) } else { error };
                let code = if error.is::<DiskFailure>() { EXIT_DISK_FAILED.into() } else { ending::exit_code(&error) };
                (code, format!("error: {error:#}\n"))
            }
        };
        log.finish(&last_words);
        Ok(code)
    }

    fn dispatch(self) -> Result<ExitCode> {
        raise_file_limit();
        end_at_any_panic();
        localnet::die_with_supervisor()?;
        match self.command {
            Command::Demo => block_on(demo::run()),
            Command::Localnet(command) => block_on(localnet::run(command)),
            Command::Book(args) => block_on(bookings::book(args)),
            Command::Cancel(args) => block_on(bookings::cancel(args)),
            Command::Confirm(args) => block_on(bookings::amend(args, Operation::Confirm)),
            Command::Extend(args) => block_on(bookings::extend(args)),
            Command::Booking(args) => block_on(bookings::read(args)),
            Command::Attest(args) => block_on(bookings::attest(args)),
            Command::Statement(args) => block_on(statement::run(args)),
            Command::Bookings(args) => block_on(manifest::run(args)),
            Command::Pool(args) => block_on(pools::pool(args)),
            Command::Search(args) => block_on(pools::search(args)),
            Command::Available(args) => block_on(available::run(args)),
            Command::Feed(args) => block_on(feed::run(args)),
            Command::Send(args) => block_on(bookings::send(args)),
            Command::Verify(args) => block_on(verify::run(args)),
            Command::Stock(command) => block_on(stock::run(command)),
            Command::Capacity(args) => block_on(capacity::run(args)),
            Command::Move(args) => block_on(items::move_items(args)),
            Command::Rebalance(args) => block_on(rebalance::run(args)),
            Command::Withdraw(args) => block_on(items::withdraw(args)),
            Command::Retire(args) => block_on(control::retire(args)),
            Command::Close(args) => block_on(control::close(args, true)),
            Command::Reopen(args) => block_on(control::close(args, false)),
            Command::Rules(args) => block_on(control::rules(args)),
            Command::Offer(args) => block_on(offer::run(args)),
            Command::Amend(args) => block_on(amend::run(args)),
            Command::Revoke(args) => block_on(control::revoke(args)),
            Command::Account(command) => block_on(accounts::account(command)),
            Command::Operator(command) => block_on(accounts::operator(command)),
            Command::Validators(command) => block_on(validators::run(command)),
            Command::Ledger(command) => block_on(charters::run(command)),
            Command::Partners(command) => block_on(partners::run(command)),
            Command::Partition(command) => block_on(partners::partition(command)),
            Command::Directory(command) => block_on(directory::run(command)),
            Command::Status(args) => block_on(status::run(args)),
            Command::Keygen(args) => keygen::run(args).map(Termination::report),
            Command::Genesis(args) => genesis::run(args).map(Termination::report),
            Command::Token(command) => tokens::run(command).map(Termination::report),
            Command::Configure(args) => configure::run(args).map(Termination::report),
            Command::Validator(args) => serve::validator(args).map(Termination::report),
            Command::Gateway(file) => serve::gateway(file).map(Termination::report),
            Command::Archive(args) => block_on(archive::run(args)),
            Command::Recover(command) => recover::run(command).map(Termination::report),
            Command::Bench(args) => chimera_bench::run(args),
            Command::Faults(args) => chimera_faults::run(args),
            Command::Check { args, columns } => {
                chimera_check::run(args, |path| tables::read_listed_stock(&columns.read(path)?))
            }
        }
    }
}

/// Runs on the main thread, which a localnet's processes must not outlive.
fn block_on(command: impl Future<Output = Result<impl Termination>>) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    runtime.block_on(command).map(Termination::report)
}

/// Otherwise the process would go on without the thread or task that has panicked.
///
/// `println!` panics when its reader has left, as `head` does. SIGPIPE's default is no cure: sockets raise it too.
fn end_at_any_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.payload_as_str() {
        Some(text) if text.starts_with("failed printing to stdout: Broken pipe") => {
            std::process::exit(EXIT_CLOSED_PIPE)
        }
        _ => {
            report(panic);
            std::process::abort()
        }
    }));
}

/// The usual soft limit of 1,024 is too low for a large network's connections.
fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!("keeping the limit on open files: {error}");
    }
}
