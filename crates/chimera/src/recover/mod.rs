//! `chimera recover`: the way back for a ledger that has lost too many disks to decide anything.
//!
//! One validator makes a plan, the operator approves it, a quorum of validators sign it, and anyone finishes it. The
//! signatures are the decision of one handover block in each of the ledger's partitions. Amid a change of validators a
//! first plan may only finish that change, in the partitions that are behind.

mod certificates;
mod evidence;
pub mod finishing;
pub mod plan;
mod restoring;
mod review;
mod runner;
mod sides;
mod signing;
mod survey;

use std::path::PathBuf;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// With one validator stopped: finds what can be kept, and shows what can't be ruled out. It signs nothing
    Plan {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[arg(long)]
        ledger: String,
        /// What others have kept of the lost blocks: an archive, a gateway's data directory, a file of certificates, or a
        /// folder of those. It can be repeated. The bookings that it proves are restored
        #[arg(long, value_name = "PATH")]
        evidence: Vec<PathBuf>,
        /// A validator that can't vouch for anything: one that won't sign, or a partner's whose disk is given up. A
        /// partner's own name allows a plan without its word, though their chains may then never merge
        #[arg(long, value_name = "VALIDATOR")]
        without: Vec<String>,
        /// Gives up blocks that no running validator has whole, and all beyond them, with their bookings
        #[arg(long)]
        give_up_missing: bool,
        /// The units that would go off sale are listed beside it, in FILE.csv and FILE.closed.csv
        #[arg(long, default_value = "recovery.plan", value_name = "FILE")]
        out: PathBuf,
    },
    /// Shows a plan, and with --key adds the operator's signature to it
    Approve {
        plan: PathBuf,
        #[arg(long, env = "CHIMERA_GENESIS", value_name = "FILE")]
        genesis: PathBuf,
        #[arg(long, value_name = "FILE")]
        key: Option<PathBuf>,
    },
    /// With this validator stopped: checks an approved plan against its disk, and signs. It then votes only in the new epoch
    Sign {
        plan: PathBuf,
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Signs although it has signed another plan, which `finish` then refuses
        #[arg(long)]
        abandon_earlier: bool,
    },
    /// Adds the signatures up, gives the new epoch to the running validators, and restores the proven bookings. It can be repeated
    Finish {
        plan: PathBuf,
        #[arg(required = true)]
        signatures: Vec<PathBuf>,
        #[arg(long, env = "CHIMERA_GENESIS", value_name = "FILE")]
        genesis: PathBuf,
    },
}

pub fn run(command: Command) -> Result<()> {
    crate::serve::forbid_core_dumps()?;
    match command {
        Command::Plan { config, ledger, evidence, without, give_up_missing, out } => {
            survey::plan(&config, &ledger, &evidence, &without, give_up_missing, &out)
        }
        Command::Approve { plan, genesis, key } => signing::approve(&plan, &genesis, key.as_deref()),
        Command::Sign { plan, config, out, abandon_earlier } => signing::sign(&plan, &config, &out, abandon_earlier),
        Command::Finish { plan, signatures, genesis } => finishing::finish(&plan, &signatures, &genesis),
    }
}
