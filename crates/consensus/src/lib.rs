//! Chained Heterogeneous Paxos for one partition, as a state machine with no clock, thread or socket.
//!
//! `docs/protocol.md` describes the protocol. The rules that safety rests on are in `safety`; all the rest decides
//! who proposes what, and moves blocks and votes around.
//!
//! A driver repeats one turn:
//!
//! 1. Call any of [`Replica::receive`], [`Replica::peer_down`], [`Replica::submit`] and the other inputs.
//! 2. Call [`Replica::tick`].
//! 3. Handle [`Replica::outputs`]. The blocks that they name stay in the replica and the application until the next tick.
//! 4. Let the process's [`Lookout`] attend the replica.
//! 5. Sleep until there is input, or until [`Replica::deadline`].

mod aggregator;
mod authenticators;
mod config;
mod context;
mod credentials;
mod disclosure;
mod durations;
mod duties;
mod executor;
mod extracts;
mod facts;
#[cfg(feature = "testing")]
pub mod fakes;
mod followers;
mod gossip;
mod leaps;
mod lines;
mod lookout;
mod membership;
mod mempool;
mod message;
mod offers;
mod openings;
mod orphans;
mod outbox;
mod output;
mod overlay;
mod pacemaker;
mod peers;
mod penalties;
mod placement;
mod proposer;
mod quota;
mod reader;
mod rejoin;
mod replica;
mod safety;
mod salvage;
mod schedule;
mod status;
mod steps;
mod storage;
mod sync;
#[cfg(test)]
mod testing;
mod verdicts;
mod wal;
pub mod witnesses;

pub use config::*;
pub use credentials::Permit;
pub use lookout::{Errands, Lookout, Pulse};
pub use mempool::Refusal;
pub use message::*;
pub use output::*;
pub use proposer::Busiest;
pub use quota::Payer;
pub use replica::Replica;
pub use safety::acceptor;
pub use salvage::{Anchor, Fit};
pub use status::{LedgerStatus, PartitionStatus};
pub use storage::Repairs;
pub use sync::{Manifest, SnapshotJob};
pub use wal::{OpenError, Reach, Record, graft};
