use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{
    HandoverStore, Hash, Height, Identity, Lineages, MemoryHandovers, Network, PIECE_BYTES_MAX, PartitionId, Secret,
    Step,
};

use crate::Permit;
use crate::durations::BEAT;
use crate::placement::on_one_host;

/// The usual, and the greatest, [`Timing::window`].
pub const WINDOW: Height = 64;

/// A reading of both clocks.
#[derive(Debug, Clone, Copy, Default)]
pub struct Now {
    /// Since any fixed moment. It never goes back.
    pub monotonic: Duration,
    /// Milliseconds since 1970, for block times only.
    pub wall_ms: u64,
}

#[derive(Clone)]
pub struct Config {
    pub network: Arc<Network>,
    pub partition: PartitionId,
    /// A replica votes while this key is in a ledger's set, and follows otherwise.
    pub secret: Secret,
    /// A follower's right to follow: keys of admitted accounts or operators, which their processes may share. One that
    /// is still admitted is enough, and the last such counts.
    pub accounts: Vec<Secret>,
    /// An archive's right to follow, and to be sent whole blocks.
    pub permit: Option<Permit>,
    pub region: String,
    /// Random, and new at every start.
    pub nonce: Hash,
    /// More peers to ask for news, in case every validator that this replica knows of has retired.
    pub seeds: Vec<Identity>,
    pub history: History,
    pub timing: Timing,
}

/// What a replica keeps apart from its log: the partition's handovers, and a validator's last votes.
#[derive(Clone)]
pub struct History {
    pub store: Arc<dyn HandoverStore>,
    /// How many of each ledger's stay in memory and in the log.
    pub tail: usize,
    /// Taken on trust, where the log has got less far.
    pub checkpoint: Vec<Step>,
    /// Shared by all of a process's replicas. Those of base chains add to them, and openings are checked against them.
    pub lineages: Lineages,
    /// The last bytes of [`crate::Replica::note_last_vote`], from a place that is never restored with the log.
    pub last_votes: Vec<u8>,
    /// The key has been in some set of one of the partition's ledgers, which may be older than the tail.
    pub has_joined: bool,
}

impl Default for History {
    fn default() -> History {
        History {
            store: Arc::new(MemoryHandovers::default()),
            tail: 16,
            checkpoint: Vec::new(),
            lineages: Lineages::default(),
            last_votes: Vec::new(),
            has_joined: false,
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Timing {
    /// The least time between a leader's blocks. Each block costs every validator a pairing and two syncs.
    pub block_interval: Duration,
    /// The least time between two rounds of read queries.
    pub read_interval: Duration,
    /// How long a ballot may make no progress. It doubles while ballots keep failing.
    pub timeout: Duration,
    /// How far above its ledger's decided block an acceptor votes. It must be the same on every replica, and at least 4.
    /// Simulations shrink it, to reach its edges sooner.
    pub window: Height,
    /// The bytes that each ledger of a shared partition may make a replica hold by working solo. It must be the same on
    /// every replica too.
    pub quota_bytes: u64,
    /// The most bytes that a snapshot's lists take in one message or record. It must be the same too.
    pub list_bytes: usize,
    /// What all other validators together may queue at a leader.
    pub room_bytes: u64,
    /// All of the partition's validators in the genesis share one host, and so its cores and its disk.
    pub on_one_host: bool,
    /// With this, a [`crate::convoy::Convoys`] must attend the replica. It must be set on every replica or on none.
    pub beat: Option<Duration>,
}

impl Timing {
    /// The most bytes in a part of an [`crate::Outline`].
    pub(crate) fn part_bytes(&self) -> usize {
        self.list_bytes.min(PIECE_BYTES_MAX)
    }

    /// A partition's timing, by its validators in the genesis, unless the operator has set the time between blocks.
    pub fn of(network: &Network, partition: PartitionId, block_interval: Option<Duration>) -> Timing {
        /// An aggregator handles every validator's votes on every block, so a large partition has fewer blocks.
        const INTERVAL_PER_VALIDATOR: Duration = Duration::from_micros(100);
        /// The same where all validators share one host's cores.
        const SHARED_INTERVAL_PER_VALIDATOR: Duration = Duration::from_micros(250);
        const INTERVAL_DEFAULT_MAX: Duration = Duration::from_millis(80);
        const BLOCKS_PER_TIMEOUT_MIN: u32 = 6;
        let sets = network.ledgers_of(partition).iter().map(|&ledger| network.first_set(partition, ledger));
        let cards: BTreeMap<_, _> = sets.flat_map(|set| &set.validators).map(|v| (v.card.identity, &v.card)).collect();
        let least = Timing::default();
        let by_size = |each: Duration| (each * cards.len() as u32).clamp(least.block_interval, INTERVAL_DEFAULT_MAX);
        let shared = on_one_host(cards.values().copied());
        let usual = by_size(if shared { SHARED_INTERVAL_PER_VALIDATOR } else { INTERVAL_PER_VALIDATOR });
        // A round of questions costs validators about as many messages as a block does, and fewer wait for it.
        let read_interval = block_interval.unwrap_or(by_size(SHARED_INTERVAL_PER_VALIDATOR));
        let block_interval = block_interval.unwrap_or(usual);
        let timeout = least.timeout.max(block_interval * BLOCKS_PER_TIMEOUT_MIN);
        Timing { block_interval, read_interval, timeout, on_one_host: shared, beat: Some(BEAT), ..least }
    }
}

impl Default for Timing {
    fn default() -> Timing {
        Timing {
            block_interval: Duration::from_millis(10),
            read_interval: Duration::from_millis(10),
            timeout: Duration::from_millis(500),
            window: WINDOW,
            quota_bytes: chimera_types::QUOTA_BYTES,
            list_bytes: 7 << 20,
            room_bytes: 128 << 20,
            on_one_host: false,
            beat: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{JOINT, NETWORK};

    #[test]
    fn a_slower_pace_of_blocks_lengthens_the_timeout_and_a_faster_one_does_not_shorten_it() {
        let timeout = |interval_ms| Timing::of(&NETWORK, JOINT, Some(Duration::from_millis(interval_ms))).timeout;
        assert_eq!(timeout(1), Timing::default().timeout);
        assert_eq!(timeout(1_000), Duration::from_secs(6));
    }
}
