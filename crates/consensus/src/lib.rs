//! Chained Heterogeneous Paxos for one partition, as a state machine with no clock, thread or socket.
//!
//! `docs/internals/protocol.md` and this crate's `README.md` describe the protocol. The safety rules are in `safety`;
//! all the rest decides who proposes what, and moves blocks and votes around.
//!
//! A driver repeats one turn:
//!
//! 1. Call any of [`Replica::receive`], [`Replica::peer_down`], [`Replica::submit`] and the other inputs.
//! 2. Call [`Replica::tick`].
//! 3. Handle [`Replica::outputs`]. The blocks that they name stay in the replica and the application until the next tick.
//! 4. Let the process's [`Lookout`] attend the replica. Its [`Reads`] does so before a turn that it has asked for.
//! 5. Sleep until there is input, or until [`Replica::deadline`].
//!
//! Only `replica.rs` and `replica/` implement [`Replica`], and no other module has access to it. `facts.rs` answers the questions that
//! span several modules, and `steps/` has the code that changes several. These own state:
//!
//! | Module | Owns |
//! |---|---|
//! | `safety/` | all that agreement rests on: the voting rules, checked quorums, the tree of blocks and what is decided |
//! | `membership.rs`, `lines.rs` | the validator sets, who leads, rival handovers, and the peers that have taken others |
//! | `mempool/` | entries on their way into a block, and the leader's fair queue |
//! | `proposer/` | a leader's blocks and heartbeats, their pace, and how much may be in flight |
//! | `overlay/`, `aggregator.rs` | the route that spreads blocks, its repair, and the sums of votes |
//! | `offers.rs`, `executor/` | the proposals that await a vote, and the blocks that await their ancestors and execution |
//! | `peers/`, `penalties.rs` | the failure detector, and the limit on each peer's false signatures |
//! | `pacemaker/` | timeout votes, views, and when a leader is replaced |
//! | `storage/` | the disk: the log (`wal/`), snapshots, their download, and the repair of damage |
//! | `sync/` | whom to ask for blocks, headers and pieces of snapshots |
//! | `rejoin/` | when a restarted validator may vote again |
//! | `salvage.rs`, `leaps.rs`, `witnesses.rs` | a replica's part in a recovery, and who can vouch that it loses nothing |
//! | `gossip/` | statuses and subscriptions |
//! | `reader.rs`, `reads/` | a replica's linearizable reads, and the questions and answers of all of a process's |
//! | `followers.rs`, `credentials.rs`, `extracts.rs` | the gateways that follow a validator, and what they are sent in place of blocks |
//! | `deferral.rs` | the decisions that a gateway has yet to verify, since nobody waits for them |
//! | `schedule.rs`, `durations.rs` | when the next tick is due, and the table of every wait |
//! | `convoy/` | a process's engine for convoys, which attends its replicas |
//! | `lookout.rs`, `upkeep.rs` | for a whole process: who is alive, and when each partition may do its upkeep |
//! | `quota.rs` | bounds on what another ledger can make a replica hold |

mod aggregator;
mod authenticators;
mod config;
mod context;
pub mod convoy;
mod credentials;
mod deferral;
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
mod herald;
mod leaps;
mod lineage_gaps;
mod lines;
mod lobby;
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
mod reads;
mod rejoin;
mod replica;
mod safety;
mod salvage;
mod schedule;
mod status;
mod steps;
mod storage;
mod strangers;
mod sync;
#[cfg(test)]
mod testing;
mod upkeep;
mod verdicts;
mod wal;
pub mod witnesses;

pub use config::*;
pub use credentials::Permit;
pub use durations::BEAT;
pub use herald::{Herald, Tidings};
pub use lookout::{Errands, Lookout, Pulse};
pub use mempool::Refusal;
pub use message::*;
pub use output::*;
pub use proposer::Busiest;
pub use quota::Payer;
pub use reads::{Answer, Claim, Question, ReadMessage, Reads, Row};
pub use rejoin::decode_last_votes;
pub use replica::Replica;
pub use safety::acceptor;
pub use salvage::{Anchor, Fit};
pub use status::{LedgerStatus, PartitionStatus};
pub use storage::Repairs;
pub use strangers::{ask_stranger, validates_a_member};
pub use sync::{Manifest, SnapshotJob};
pub use wal::{Audit, OpenError, Reach, Record, graft};
