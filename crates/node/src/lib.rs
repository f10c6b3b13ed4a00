//! Runs a validator's, a gateway's or an archive's replicas on real threads, sockets and disks.
//!
//! A few threads in `worker/` own the links, and visit each partition when it has something to do. `partition.rs` has what
//! a visit does with the partition's [`Replica`], and with the [`Hook`] through which the HTTP API works. Whatever blocks
//! runs on a `pool.rs`. Partitions exchange nothing but the parcels of their [`Relayer`]s.

mod accuser;
mod additions;
mod arrears;
mod backup;
mod births;
mod census;
mod charters;
mod config;
mod contacts;
mod data_dir;
mod directory;
mod duties;
mod evidence;
mod file_names;
mod files;
mod former;
mod frames;
mod gateway_log;
mod handle;
mod handover_store;
mod hearsay;
pub mod hindrances;
mod hook;
mod invitations;
mod journals;
mod kinds;
mod label;
mod last_votes;
mod launcher;
mod load;
mod lookout;
mod mailbox;
mod metrics;
mod node;
mod old_handovers;
mod owner;
pub mod particulars;
mod partition;
mod partners;
mod peers;
mod permit;
mod pool;
mod rate_limiter;
mod reads;
mod relayer;
mod report;
pub mod roll;
mod setbacks;
mod shown;
mod shutdown;
mod sides;
mod stages;
mod storage;
pub mod survey;
mod worker;
mod writes;

pub use backup::{OnDamage, back_up, copy_archive};
pub use births::Births;
pub use census::Connected;
pub use charters::{charters_path, read_charters, read_network_of, with_installed};
pub use chimera_consensus::{Now, Output};
pub use chimera_net::VERSION;
pub use chimera_store::create_durably;
pub use config::{Config, Seed};
pub use data_dir::{check_user, is_mirror};
pub use directory::{directory_path, extend_network, read_checkpoint_for, read_directory, read_network};
pub use evidence::take_evidence;
pub use file_names::partition_of_file;
pub use files::{
    Existing, PRIVATE, PUBLIC, check_private, random, read_checkpoint, read_genesis, read_key, read_text, read_toml,
    sync_name, sync_path, write_file, write_key,
};
pub use former::former_stores;
pub use gateway_log::read_gateways_store;
pub use handle::Handle;
pub use hearsay::{Hearsay, Heeded};
pub use hook::{Hook, Replica, SharedReplica};
pub use last_votes::read_last_votes;
pub use mailbox::{Bell, REQUESTS_QUEUED_MAX, Refused};
pub use metrics::OPENED_LABEL;
pub use node::{Node, Role, initialize, initialize_ledger, is_initialized};
pub use old_handovers::Handovers;
pub use partition::must_start_afresh;
pub use partners::partners_of;
pub use permit::PermitFile;
pub use reads::Confirmation;
pub use relayer::{Parcel, Relayer};
pub use shown::Shown;
pub use shutdown::DiskFailure;
pub use stages::Stages;
