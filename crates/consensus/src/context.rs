//! What every module may read, and none may change.

use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Card, Identity, LedgerId, Sets, ValidatorSet};

use crate::membership::Membership;
use crate::{Busiest, Config, Now};

pub(crate) struct Context {
    pub config: Config,
    pub me: Identity,
    /// The time of the input in hand.
    pub now: Now,
    pub members: Membership,
    /// Whether this is a follower that is shown extracts, and not blocks.
    pub mirrors: bool,
    /// `None` while none of the process's partitions is busy.
    pub busiest: Option<Busiest>,
    /// At a shared partition: that of the process's convoys.
    pub beat: Duration,
    /// At a base chain: the process is some ledger's captain, and so orders what this one sends to shared partitions.
    pub serves_captain: bool,
    /// A [`crate::Lookout`] keeps watch for this replica, so it may become dormant.
    pub has_lookout: bool,
    /// The blocks that the state has due wait for a shift of [upkeep](crate::upkeep).
    pub defers_blocks: bool,
    /// The ledgers of which the process hears no quorum.
    pub dark: Vec<LedgerId>,
    /// Bundles wait with their senders for one of those. A listed partition, of which there are few, goes solo instead.
    pub bars_bundles: bool,
    /// During a shift and the solo rounds after it, the ledgers of which neither the process nor this replica hears a quorum.
    pub known_dark: Vec<LedgerId>,
    /// The process's [budget](crate::pacemaker::Budget) gives it no steps and no heartbeats for now.
    pub is_paused: bool,
    /// How many times as long as usual it waits for its captain's [backlog](crate::pacemaker::Backlogs).
    pub backlog: u32,
    /// At a base chain: until when its leader is busy as its ledger's captain.
    pub convoys_until: Duration,
}

impl Context {
    pub fn new(mut config: Config, now: Now) -> Context {
        // Replicas must agree on who leads, and they learn of later additions at different times.
        config.network = config.network.as_of(config.partition);
        let me = config.secret.identity();
        Context {
            members: Membership::new(&config),
            me,
            now,
            config,
            mirrors: false,
            busiest: None,
            beat: Duration::ZERO,
            serves_captain: false,
            has_lookout: false,
            defers_blocks: false,
            dark: Vec::new(),
            bars_bundles: false,
            known_dark: Vec::new(),
            is_paused: false,
            backlog: 1,
            convoys_until: Duration::ZERO,
        }
    }

    pub fn is_base_chain(&self) -> bool {
        self.ledgers().len() == 1
    }

    pub fn has_convoys(&self) -> bool {
        self.now.monotonic < self.convoys_until
    }

    pub fn sets(&self) -> &Sets {
        self.members.sets()
    }

    /// The partition's ledgers, ascending.
    pub fn ledgers(&self) -> &[LedgerId] {
        self.sets().ledgers()
    }

    /// The member whose set in the genesis or its charter is the largest, and among equals the first.
    pub fn anchor(&self) -> LedgerId {
        let size = |ledger: &LedgerId| std::cmp::Reverse(self.config.network.ledger(*ledger).set.validators.len());
        self.ledgers().iter().copied().min_by_key(size).expect("a partition has a ledger")
    }

    /// The ledgers whose latest set has this replica's key.
    pub fn mine(&self) -> &[LedgerId] {
        self.members.mine()
    }

    /// The ledgers whose leaders this replica depends on: its own, or all for a follower.
    pub fn served(&self) -> &[LedgerId] {
        if self.mine().is_empty() { self.ledgers() } else { self.mine() }
    }

    /// The latest set of each of those, and the one before. After a change of all validators only that one has the past.
    pub fn recent_sets(&self) -> impl Iterator<Item = Arc<ValidatorSet>> {
        let latest = self.served().iter().map(|&ledger| self.sets().latest(ledger).id);
        latest.flat_map(|id| [id, id.previous()]).filter_map(|id| self.sets().get(id))
    }

    /// Those of the members' base chains, as far as the process knows. They may have yet to serve this partition.
    pub fn present_validators(&self) -> impl Iterator<Item = Card> {
        let sets =
            self.ledgers().iter().map(|&ledger| self.config.history.lineages.latest(&self.config.network, ledger));
        sets.flat_map(|set| (0..set.validators.len()).map(move |seat| set.validators[seat].card.clone()))
    }

    /// The round trip that the genesis gives, or a generous guess.
    pub fn round_trip_to_region(&self, region: &str) -> Duration {
        let known = self.config.network.round_trip_ms(&self.config.region, region);
        known.map_or(self.config.timing.timeout / 4, |ms| Duration::from_millis(ms.into()))
    }

    pub fn round_trip_to(&self, validator: &Identity) -> Duration {
        let committee = &self.members.everyone().committee;
        self.round_trip_to_region(
            committee.index_of(validator).map_or("", |seat| &committee.members()[seat].card.region),
        )
    }
}
