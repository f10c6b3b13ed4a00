//! The answer to `GET /v1/status`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_types::{CLOCK_TOLERANCE_MS, Epoch, Hash, Height, Identity, LedgerId, Network, PartitionId, ValidatorSet};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A clock further than this from its ledger's is wrong. Any two that aren't agree well enough to vote together.
pub const CLOCK_ERROR_MAX_MS: u64 = CLOCK_TOLERANCE_MS / 2;
const LIKE_LINES_MAX: usize = 6;

/// The network as one node sees it. A validator sees only the partitions of its ledgers.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[schema(as = NetworkStatus)]
pub struct Status {
    pub role: Role,
    /// Null at a gateway.
    pub validator: Option<OwnSeat>,
    /// The version of this node's program.
    pub version: String,
    /// Always true: it checks each change of validators.
    #[serde(default)]
    pub checks_changes: bool,
    /// How many of the peers that it is connected to run each version.
    pub peer_versions: BTreeMap<String, u32>,
    /// How many of them UDP doesn't reach, so that their messages go by TCP.
    pub peers_without_udp: usize,
    /// Whether `/readyz` says so, and none of its partitions has fallen behind, is stalled or has failed to report.
    pub ready: bool,
    pub partitions: Vec<PartitionStatus>,
    /// The partitions that run on this node and were too busy to report. The other fields leave them out.
    #[serde(default)]
    pub unreported: Vec<String>,
    pub ledgers: Vec<LedgerStatus>,
    pub moves: Vec<UnfinishedMoves>,
    pub handovers: Vec<UnfinishedHandover>,
    pub unrecorded_handovers: Vec<UnrecordedHandover>,
    #[serde(default)]
    pub unshared_sets: Vec<UnsharedSet>,
    /// What is wrong with this node itself.
    pub troubles: Vec<Trouble>,
    /// What deserves attention, in words.
    pub warnings: Vec<String>,
}

/// The validator that answers.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct OwnSeat {
    #[schema(value_type = String)]
    pub identity: Identity,
    /// The ledgers whose base chains it runs, including those that it has left.
    pub ledgers: Vec<String>,
    /// Those of its config. Amid a rotation, they may still count on its former key.
    pub configured: Vec<String>,
}

impl Status {
    /// The partitions in which it shows nothing of the ledger's side. The last item counts those that it can't name.
    pub fn unseen_partitions(&self, network: &Network, ledger: LedgerId) -> Vec<String> {
        let name = &network.ledger(ledger).name;
        let is_own = |side: &SideStatus| side.ledger == *name && side.epoch != Epoch::MAX;
        let seen = self.partitions.iter().filter(|partition| partition.sides.iter().any(is_own));
        let seen = BTreeSet::from_iter(seen.map(|partition| &partition.name));
        let own = self.ledgers.iter().find(|own| own.name == *name);
        let listed = network.partitions_of(ledger).map(|partition| network.partition_name(partition).into_owned());
        let named = listed.chain(own.into_iter().flat_map(|own| own.opened.clone()));
        let hidden = match own.and_then(|own| own.hidden) {
            Some(0) => None,
            Some(count) => Some(format!("{count} of {name}'s partitions")),
            None => seen.contains(name).then(|| format!("the partitions that {name} has opened lately")),
        };
        named.filter(|partition| !seen.contains(partition)).chain(hidden).collect()
    }

    /// The partitions that don't admit this gateway's key.
    pub fn refusing_partitions(&self) -> BTreeSet<&String> {
        let refusals = self.troubles.iter().filter(|trouble| trouble.kind == TroubleKind::NotAdmitted);
        refusals.filter_map(|trouble| trouble.partition.as_ref()).collect()
    }

    /// Those that are solo now. A partition that refuses a gateway doesn't tell it of a merge.
    pub fn solo_partitions(&self) -> BTreeSet<&String> {
        let solo = self.partitions.iter().filter(|one| one.mode == Mode::Solo).map(|one| &one.name);
        &BTreeSet::from_iter(solo) - &self.refusing_partitions()
    }

    pub fn sees_all_of(&self, network: &Network, ledger: LedgerId) -> bool {
        self.unseen_partitions(network, ledger).is_empty()
    }
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Trouble {
    pub kind: TroubleKind,
    pub partition: Option<String>,
    pub text: String,
}

impl Trouble {
    /// Whether the whole process should be sent no requests. One partition's standstill shows only in its own answers.
    pub fn disables_process(&self) -> bool {
        self.kind.disables() && !(self.kind == TroubleKind::Stalled && self.partition.is_some())
    }
}

/// The first few of many like lines. The last of them counts the `others`.
pub fn few(lines: impl IntoIterator<Item = String>, others: &str) -> Vec<String> {
    let mut lines = lines.into_iter();
    let mut shown = Vec::from_iter(lines.by_ref().take(LIKE_LINES_MAX));
    if let count @ 1.. = lines.count() {
        shown.last_mut().into_iter().for_each(|last| *last += &format!(" (and {count} more {others})"));
    }
    shown
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TroubleKind {
    Stopping,
    /// No other validator answers it.
    CutOff,
    StuckDisk,
    /// A partition's thread has stood still.
    Stalled,
    WrongClock,
    /// Another process has the same key.
    SharedKey,
    /// A partition's blocks are dated in the future.
    TimeAhead,
    NotAdmitted,
    /// Its disk or its state is damaged, and it is repairing that from its peers.
    Damaged,
    /// It has decided blocks that its ledger went on without, after losing its disks.
    DroppedFork,
    /// The API's certificate should have been renewed by now.
    CertificateExpiring,
    CertificateExpired,
}

impl TroubleKind {
    pub const ALL: [TroubleKind; 12] = {
        use TroubleKind::*;
        [
            Stopping,
            CutOff,
            StuckDisk,
            Stalled,
            WrongClock,
            SharedKey,
            TimeAhead,
            NotAdmitted,
            Damaged,
            DroppedFork,
            CertificateExpiring,
            CertificateExpired,
        ]
    };

    /// Whether a node with this trouble is unfit to serve. Those that one faulty validator could feign don't count.
    pub fn disables(self) -> bool {
        use TroubleKind::*;
        matches!(self, Stopping | CutOff | StuckDisk | Stalled | DroppedFork | WrongClock | CertificateExpired)
    }
}

/// Why a validator's votes don't arrive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Absence {
    /// It doesn't answer.
    Silent,
    CatchingUp,
    /// It answers this node, but doesn't reach the others' leader.
    CutOff,
    /// Its disk is empty, damaged or old, and it waits for its ledger to decide a block without it.
    LostDisk,
    /// It has taken part in a recovery that was not finished, and votes only in a later set.
    LeftEpoch,
    /// Its disk has blocks that a recovery has dropped.
    DroppedFork,
    /// Its program lacks the rules that the partition has taken up.
    OldRelease,
    WrongClock,
    StuckDisk,
}

impl Absence {
    pub fn words(self) -> &'static str {
        match self {
            Absence::Silent => "doesn't answer",
            Absence::CatchingUp => "is catching up",
            Absence::CutOff => "is cut off from the other validators",
            Absence::LostDisk => "has lost its latest votes",
            Absence::LeftEpoch => "has joined a recovery that was not finished, and votes only in a later set",
            Absence::DroppedFork => "has blocks that a recovery has dropped",
            Absence::OldRelease => "runs a release that lacks the present rules",
            Absence::WrongClock => "has a wrong clock",
            Absence::StuckDisk => "has a stuck disk",
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Gateway,
    Validator,
}

impl PartitionStatus {
    /// Whether all of its ledgers have opened it. Until a bundle needs them to, nothing is wrong if some haven't.
    pub fn is_open(&self) -> bool {
        self.sides.iter().all(|side| side.epoch != Epoch::MAX)
    }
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
    /// For the metrics, which call no roll in opened partitions.
    #[serde(skip)]
    pub has_dark_member: bool,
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
    /// Null while this node has no word of who is reachable, as when it is cut off.
    pub reachable_weight: Option<u64>,
    pub validators: Vec<ValidatorStatus>,
    /// The names of the validators that are known not to be reachable.
    pub missing: Vec<String>,
    #[schema(value_type = Object)]
    pub set: Arc<ValidatorSet>,
    /// Null unless this node follows the base chain, and a reachable quorum has said the same.
    pub testimony: Option<Testimony>,
    /// The number of the last partition that its chains have opened, which this node's directory may lack.
    #[serde(default)]
    #[schema(value_type = u16)]
    pub last_partition: PartitionId,
    /// The partitions that have opened by themselves, if this node's account or operator is known there or the ledger has stocked them.
    #[serde(default)]
    pub opened: Vec<String>,
    /// How many more have opened. It is null unless this node keeps up with the base chain.
    pub hidden: Option<u32>,
    /// How many transfers its partitions here have sent to each other.
    #[serde(default)]
    pub transfers: u64,
    /// The ledgers that it doesn't allow as partners. Only its validators and its operator's gateways know of any.
    #[serde(default)]
    pub disallowed: Vec<String>,
    /// The number of the rules that its base chain has taken up, or 0 if this node doesn't follow that.
    #[serde(default)]
    pub rules: u32,
}

/// What a ledger's validators say of their records.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Testimony {
    /// Whether a quorum has all of the ledger's handovers, in every partition. At a node with over 32 opened
    /// partitions, only a `thorough` status can tell.
    pub has_handovers: bool,
    /// The names of those who haven't said so.
    pub lacking_handovers: Vec<String>,
    /// The ledger's last approval, unless this node has installed that addition.
    pub approved: Option<ApprovedAddition>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ApprovedAddition {
    /// The number of the new partition.
    #[schema(value_type = u16)]
    pub partition: PartitionId,
    #[schema(value_type = String)]
    pub addition: Hash,
    /// The set that each of its ledgers starts it with. It is empty unless this ledger would share the partition.
    #[schema(value_type = BTreeMap<String, u32>)]
    pub epochs: BTreeMap<String, Epoch>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ValidatorStatus {
    pub name: String,
    pub region: String,
    pub weight: u32,
    /// Whether its votes would arrive, in every partition of the ledger in which this node has asked.
    pub reachable: bool,
    pub absence: Option<Absence>,
    /// Whether this node sees all partitions of each ledger here that has it, and all would keep a reachable quorum without it.
    /// At a node with over 32 opened partitions, only a `thorough` status can tell.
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

/// A partition that would still take transfers from another on the word of an older validator set.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct UnrecordedHandover {
    pub ledger: String,
    /// `(unknown)` for a partition that the ledger has approved, and this node has not installed.
    pub from: String,
    pub to: String,
    #[schema(value_type = u32)]
    pub epoch: Epoch,
}

/// The last set of a ledger that its partners in a partition are known to have, if too few of its members remain.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct UnsharedSet {
    pub ledger: String,
    pub partition: String,
    #[schema(value_type = u32)]
    pub epoch: Epoch,
}
