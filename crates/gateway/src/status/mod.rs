//! The answer to `GET /v1/status`.

mod gather;

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{Epoch, Height, ValidatorSet};
pub(crate) use gather::{gather, handovers};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The network as one node sees it. A validator sees only the partitions of its ledgers.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[schema(as = NetworkStatus)]
pub struct Status {
    pub role: Role,
    /// The version of this node's program.
    pub version: String,
    /// How many of the peers that it is connected to run each version.
    pub peer_versions: BTreeMap<String, u32>,
    /// How many of them UDP doesn't reach, so that their messages go by TCP.
    pub peers_without_udp: usize,
    /// Whether the node has caught up with all its partitions.
    pub ready: bool,
    pub partitions: Vec<PartitionStatus>,
    pub ledgers: Vec<LedgerStatus>,
    pub moves: Vec<UnfinishedMoves>,
    pub handovers: Vec<UnfinishedHandover>,
    /// What deserves attention, in words.
    pub warnings: Vec<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Gateway,
    Validator,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    Joint,
    /// The ledgers work apart, and bundles are turned away.
    Solo,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct PartitionStatus {
    pub name: String,
    pub mode: Mode,
    /// The last block that all the partition's ledgers have decided.
    #[schema(value_type = u64)]
    pub height: Height,
    /// A validator's name. While solo there is none, and each side has its own.
    pub leader: Option<String>,
    pub ready: bool,
    pub margins: Vec<Margin>,
    pub sides: Vec<SideStatus>,
    /// This node's writes that await their outcome, and the age of the oldest.
    pub in_flight: u64,
    pub oldest_pending_ms: Option<u64>,
}

/// The least share of `ledger`'s weight that one of its quorums has in common with one of `toward`'s.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Margin {
    pub ledger: String,
    pub toward: String,
    pub percent: f64,
    /// Whether each one's margin toward the other reaches its own `min_margin`.
    pub connected: bool,
}

/// One ledger's chain in a partition.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct SideStatus {
    pub ledger: String,
    #[schema(value_type = u64)]
    pub height: Height,
    pub leader: Option<String>,
    #[schema(value_type = u32)]
    pub epoch: Epoch,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct LedgerStatus {
    pub name: String,
    #[schema(value_type = u32)]
    pub epoch: Epoch,
    pub min_margin_percent: f64,
    pub require_overlap: bool,
    pub weight: u64,
    pub quorum: u64,
    /// Null while this node has no word of who is reachable.
    pub reachable_weight: Option<u64>,
    pub validators: Vec<ValidatorStatus>,
    /// The names of the validators that are known not to be reachable.
    pub missing: Vec<String>,
    #[schema(value_type = Object)]
    pub set: Arc<ValidatorSet>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ValidatorStatus {
    pub name: String,
    pub region: String,
    pub weight: u32,
    pub reachable: bool,
    /// Whether every set that it serves in, of any ledger, would keep a reachable quorum without it.
    pub safe_to_stop: bool,
}

/// Transfers of units or of operators' settings that have left one partition and not reached another.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct UnfinishedMoves {
    pub ledger: String,
    pub from: String,
    pub to: String,
    pub unfinished: u64,
}

/// A partition that is still on an older validator set than the ledger's base chain.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct UnfinishedHandover {
    pub ledger: String,
    pub partition: String,
    #[schema(value_type = u32)]
    pub epoch: Epoch,
    #[schema(value_type = u32)]
    pub latest_epoch: Epoch,
}
