//! The state machine of one partition: pools of units, bookings, and what operators and accounts may do to them.
//!
//! The state is a *side* for each ledger and one *book* of bookings. Each is on a `Track`, which holds a single copy
//! and moves it between executed blocks by undoing and redoing their effects. Start reading at `executor/execute.rs`.
//!
//! Each module imports only those above it.
//!
//! | Module | Owns |
//! |---|---|
//! | `storage`, `config` | containers that are cheap to freeze for a snapshot, and a process's settings |
//! | `pools` | a side's units, and the journal of their changes |
//! | `records` | what each key was answered, what became of each booking, and a block's receipts |
//! | `policy` | the values that every block copies: accounts, rules of sale, caps, claims, orders to revoke, and how far pruning has come |
//! | `channels` | the outboxes between a ledger's partitions, and the peers' validator sets |
//! | `state` | the side and the book that hold all of those, and the `Track` that undoes and redoes blocks |
//! | `local` | a ledger's own business, which is never voided: stock, rules, validators, moves and pulls |
//! | `joint` | what a merge may void: booking, confirming, cancelling, expiring, revoking and pruning |
//! | `extracts` | the form of what gateways are shown |
//! | `inventory` | the `Inventory`: the state at every executed block, and its indexes |
//! | `reads` | reads of pools, bookings, feeds and supply, and in `counted.rs` which blocks they count |
//! | `views` | making extracts at a validator, and applying them to a gateway's mirror |
//! | `older` | what only replays the blocks and snapshots of earlier releases |
//! | `executor` | admitting entries, executing blocks, and snapshots |
//! | `evidence` | verifying what others have kept of lost blocks, and working out what a recovery restores |
//! | `application` | the `Application` trait, which consensus calls |

mod application;
mod channels;
mod config;
mod evidence;
mod executor;
mod extracts;
mod inventory;
mod joint;
mod local;
mod older;
mod policy;
mod pools;
mod reads;
mod records;
mod state;
mod storage;
mod views;

pub use crate::config::{Config, HOT_CHUNKS_DEFAULT, SNAPSHOT_WORK_DEFAULT};
pub use crate::evidence::dossier::{Dossier, Endorsement, Whole};
pub use crate::evidence::examining::{Appraisal, Edge, Flaw};
pub use crate::evidence::facts::Facts;
pub use crate::evidence::gateway::GatewayLog;
pub use crate::evidence::pages::Doubtful;
pub use crate::evidence::refuting::Refutation;
pub use crate::evidence::weighing::{Restoration, Restored, weigh};
pub use crate::executor::export::{Export, ExportVersion};
pub use crate::extracts::mirror::Stir;
pub use crate::inventory::Inventory;
pub use crate::inventory::decisions::Decisions;
pub use crate::joint::headroom::Headrooms;
pub use crate::local::accusation::Accusation;
pub use crate::local::import::IMPORT_TAG;
pub use crate::local::recovery::{Approved, Recovery, Repair};
pub use crate::local::validators::{changed as changed_set, lacks_overlap};
pub use crate::policy::claims::PULL_LIFE_MS;
pub use crate::policy::expiry::LAPSE_WAIT_MS;
pub use crate::policy::openings::SidesSeen;
pub use crate::policy::policies::Policy;
pub use crate::policy::restoring::Page;
pub use crate::policy::retention::{PREEMPTION_MS, RETENTION_MS};
pub use crate::policy::rewinds::Tail;
pub use crate::pools::PoolView;
pub use crate::reads::admissions::Admissions;
pub use crate::reads::audit::{Audit, reconcile};
pub use crate::reads::bookings::BookingsPage;
pub use crate::reads::census::Census;
pub use crate::reads::changes::OpenIntent;
pub use crate::reads::feed::{Audience, FeedPage};
pub use crate::reads::openings::Destinations;
pub use crate::reads::plan::{Plan, first_available, has_rival_legs, plan, pooled, ranks, short_leg};
pub use crate::reads::preference::keep_first;
pub use crate::reads::shelves::Shelf;
pub use crate::reads::supply::{CappedPools, Holdings, Listing, Sight, Supply};
pub use crate::reads::{Counts, Fate, Moment, SearchPage, View};
pub use crate::records::receipts::Receipts;
pub use crate::state::size::SIDE_BYTES_DEFAULT;
pub use crate::storage::{ColdStorage, MemoryBudget};
