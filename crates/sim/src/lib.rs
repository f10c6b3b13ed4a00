//! Runs the production consensus, inventory and store on a simulated network, clock and disks, from one seed.
//!
//! A run has three acts (`script`): a storm of faults, often an outage of some ledgers, and a calm in which everything
//! must finish. `chains`, `books`, `audit` and `rules` judge it. `README.md` lists the faults and the checks.

mod adversary;
mod ageing;
mod amending;
mod audit;
mod books;
mod cast;
mod chains;
mod changing;
mod clients;
mod convoying;
mod counting;
mod coverage;
mod debts;
mod decay;
mod dice;
mod dripping;
mod exhaustion;
mod extending;
mod faults;
mod flood;
mod forgery;
mod joining;
mod keeping;
mod leaving;
mod listing;
mod loans;
mod lookouts;
mod meddling;
mod offering;
mod opening;
mod overlap;
mod parting;
mod perjury;
mod piracy;
mod privacy;
mod process;
mod pulling;
mod questions;
mod queueing;
mod reads;
mod restarts;
mod restoring;
mod retired;
mod rules;
mod rumours;
mod sabotage;
mod scheming;
mod script;
mod signals;
mod smuggling;
mod statements;
mod stuffing;
mod succession;
mod suppliers;
mod survey;
mod tampering;
mod theme;
mod trace;
mod turn;
mod votes;
mod wide;
mod wire;
mod workload;
mod world;

pub use changing::CHANGING_BIT;
pub use convoying::CONVOY_BIT;
pub use counting::COUNTING_BIT;
pub use coverage::{Coverage, Path, RUNS_FOR_COVERAGE};
pub use joining::JOINING_SEEDS;
pub use leaving::LEAVING_BIT;
pub use listing::LISTED_BIT;
pub use opening::OPENING_SEEDS;
pub use survey::{Failure, Report, Survey, run, survey};
pub use wide::WIDE_BIT;
pub use world::SMALL_LIMIT_SEEDS;

/// A broken promise, in words.
type Verdict = Result<(), String>;

/// Ends the run unless the condition holds.
macro_rules! ensure {
    ($holds:expr, $($problem:tt)*) => {
        if !$holds {
            return Err(format!($($problem)*));
        }
    };
}
use ensure;
