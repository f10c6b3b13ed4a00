//! One ledger's part of a partition: its pools, its operator's keys, its rules and its channels.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Units;
use chimera_types::{Handover, Hash, Height, Identity, LedgerId, Network, PartitionId, Rules, Sets, ValidatorSet};

use crate::channels::table::Channels;
use crate::channels::{Channel, Item, OpenTransfer};
use crate::config::Config;
use crate::policy::approvals::Approvals;
use crate::policy::authority::{Account, Authority, KnownSince};
use crate::policy::claims::Pulls;
use crate::policy::departures::Departures;
use crate::policy::expiry::Lapses;
use crate::policy::fences::Fences;
use crate::policy::heard::Heard;
use crate::policy::holders::Holders;
use crate::policy::hush::{Hearing, HeldBack};
use crate::policy::last_terms::LastTerms;
use crate::policy::later_closures::LaterClosures;
use crate::policy::mending::Mending;
use crate::policy::openings::Openings;
use crate::policy::orders::Orders;
use crate::policy::outage::Outage;
use crate::policy::owners::Owners;
use crate::policy::parting::Parting;
use crate::policy::policies::Policies;
use crate::policy::pulled::Pulled;
use crate::policy::quotas::Quotas;
use crate::policy::replays::Replays;
use crate::policy::restoring::Restoring;
use crate::policy::retention::{Clearing, Pass, Sweep};
use crate::policy::returns::Returns;
use crate::policy::revoked::Revoked;
use crate::policy::rewinds::{Beginning, Pauses, Rewinds, Tails};
use crate::policy::sealed::{PrivatePools, Seals};
use crate::policy::siblings::Siblings;
use crate::pools::change::Change;
use crate::pools::{Pools, PoolsMark, PoolsStash};
use crate::records::format::Pruned;
use crate::records::{Records, RecordsMark, RecordsStash};
use crate::state::track::Rewind;
use crate::storage::{ColdReader, Tombstones, Tree};

/// A joint block that may yet be voided, and its span of the pools' journal.
#[derive(Clone)]
pub struct Unsettled {
    pub height: Height,
    pub effects: Range<u64>,
}

/// What a side has had since [`Rules::V2`]. It has its default value until then.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct SideV2 {
    pub policies: Policies,
    pub orders: Orders,
    pub pulls: Pulls,
    pub quotas: Quotas,
    pub private_pools: PrivatePools,
    pub seals: Seals,
    /// When a pool was last retired, or 0.
    pub retired_ms: u64,
    /// The number of the newest rules that the ledger has consented to, or 0.
    pub consent: u32,
    /// On a base chain, the last addition to the network that the ledger has approved, and the partition that it adds.
    pub approved: Option<(PartitionId, Hash)>,
    /// Of the operator's keys.
    pub pruned: Pruned,
    pub pass: Pass,
    pub clearing: Clearing,
    pub fences: Fences,
    /// The pools that a recovery has taken off sale.
    pub withheld: Arc<std::collections::BTreeSet<u32>>,
    /// A digest of every entry so far, from which extracts get their salts. Only validators know it.
    pub secret: Hash,
}

/// The small part of a side, which every block copies.
#[derive(Clone)]
pub struct SideSummary {
    /// Those of the block being executed, or else of the last one.
    pub rules: Rules,
    pub v2: SideV2,
    /// The last joint block on this chain that isn't a merge, and so this side's place in the book's tree.
    pub book: Hash,
    /// The height of the last such block that is settled.
    pub settled: Height,
    /// Those after it, oldest first.
    pub unsettled: Vec<Unsettled>,
    pub authority: Arc<Authority>,
    /// The accounts that `authority` has with keys, although they are removed.
    pub parting: Tree<String, Parting>,
    pub known_since: KnownSince,
    /// The validators of the next block.
    pub set: Arc<ValidatorSet>,
    /// A base chain has one to each of the ledger's other partitions. Those may still have [old ones](crate::state::fences) to
    /// each other.
    pub channels: Channels,
    /// In a shared partition, the last that it has [taken up](crate::state::handovers).
    pub base_handovers: Arc<Vec<Arc<Handover>>>,
    pub siblings: Siblings,
    pub holders: Holders,
    pub openings: Openings,
    /// On a base chain, the units that the last block has kept, and not [passed on](crate::state::relay).
    pub kept: Vec<(u32, Units)>,
    /// On a base chain, what the last block has had arrive or leave for the sake of [counts](crate::state::debts), in order.
    pub matched: Vec<(u32, Change, Units)>,
    /// On a base chain, those that it is [welcoming](crate::state::welcome), each with the next pool to tell it of.
    pub newcomers: BTreeMap<PartitionId, u32>,
    /// Of the operator's keys.
    pub sweep: Sweep,
    /// The work of the solo blocks since the last joint one, which the next counts toward a snapshot.
    pub solo_work: u64,
    /// The part of that which is doubtful, as in [`crate::state::book::BookSummary::doubtful_work`].
    pub doubtful_solo_work: u64,
    /// The height of the last block that had a snapshot.
    pub frozen_at: Height,
    pub lapses: Lapses,
    pub outage: Outage,
    /// See [`crate::state::hush`] for these two.
    pub hearing: Hearing,
    pub held_back: HeldBack,
    /// How many sides a base chain has opened by [invitation](crate::local::invitation).
    pub invited_sides: u32,
    pub pulled: Pulled,
    pub returns: Returns,
    /// See [`crate::state::partners`].
    pub has_left: bool,
    /// The first pool whose units have yet to set out for home, since the side has left.
    pub next_to_leave: Option<u32>,
    /// How many runs of units the last block has [sent home](crate::local::homing). They are its last effects.
    pub runs_sent_home: u64,
    /// On a base chain, of the pools that are pruned.
    pub tombstones: Tombstones,
    /// What the solo blocks since the last joint one have found of the book's owners, so no snapshot has it.
    pub solo_owners: Option<Owners>,
    pub rewinds: Rewinds,
    pub pauses: Pauses,
    pub tails: Tails,
    pub beginning: Beginning,
    pub heard: Heard,
    pub mending: Mending,
    pub restoring: Option<Restoring>,
    /// By page of pools, when a new booking last got units of a retired one.
    pub kept_pages: Tree<u32, u64>,
    pub last_terms: LastTerms,
    /// On a base chain, by pool, the units that a recovery has closed and no reopening has named since.
    pub doubtful_units: Tree<u32, Units>,
    pub later_closures: LaterClosures,
    /// On a base chain.
    pub revoked: Revoked,
    pub approvals: Approvals,
    /// Of the operator's batches, and of accounts' pulls.
    pub replays: Replays,
    /// Only a mirror has any.
    pub departures: Departures,
    /// At a mirror, the accounts' suspensions and caps that blocks have told of since its snapshot. No merge voids those.
    pub told_limits: Tree<String, (bool, Option<u32>)>,
}

pub struct SideMark {
    pub summary: SideSummary,
    pub pools: PoolsMark,
    pub keys: RecordsMark,
    pub time_ms: u64,
}

pub struct Side {
    /// Only what every replica knows; see [`Network::as_of`].
    pub network: Arc<Network>,
    pub ledger: LedgerId,
    pub partition: PartitionId,
    /// The ledger's base chain.
    pub base: PartitionId,
    /// Where the effects of the block being executed start in the journal.
    pub block_start: u64,
    /// Whether that is a solo block.
    pub is_solo: bool,
    /// The height of the snapshot that this replica has it from, or 0.
    pub restored_at: Height,
    pub summary: SideSummary,
    pub pools: Pools,
    pub keys: Records,
    /// Reads the tombstones.
    pub cold: Option<ColdReader>,
    /// What the block being executed has yet to put in the outboxes.
    pub sending: BTreeMap<PartitionId, OpenTransfer>,
}

impl SideSummary {
    pub fn admits(&self, account: &str, signer: &Identity) -> bool {
        self.authority.admits(account, signer)
    }

    pub fn is_unsettled_at(&self, height: Height) -> bool {
        self.unsettled.first().is_some_and(|first| first.height <= height)
    }

    /// Where in the journal the unsettled blocks above `height` start, if there are any.
    pub fn unsettled_above(&self, height: Height) -> Option<u64> {
        let first = self.unsettled.partition_point(|block| block.height <= height);
        self.unsettled.get(first).map(|block| block.effects.start)
    }
}

impl Side {
    pub fn new(network: &Arc<Network>, partition: PartitionId, ledger: LedgerId, config: &Config) -> Side {
        let (genesis, base) = (network.ledger(ledger), network.base_chain(ledger));
        let account = |&identity| Account { identities: vec![identity], ..Account::default() };
        let accounts = genesis.accounts.iter().map(|(name, identity)| (name.clone(), account(identity))).collect();
        // A partition that was added or opened trusts no key until its base chain has sent the present ones.
        let authority = match partition == base || !(partition.is_opened() || network.addition_of(partition).is_some())
        {
            true => Authority { operators: vec![genesis.operator], accounts },
            false => Authority { operators: Vec::new(), accounts: BTreeMap::new() },
        };
        let summary = SideSummary {
            rules: Rules::default(),
            v2: SideV2::default(),
            book: network.origin(partition),
            settled: 0,
            unsettled: Vec::new(),
            authority: Arc::new(authority),
            parting: Tree::default(),
            known_since: KnownSince::default(),
            set: network.set_at_origin(partition, ledger).clone(),
            channels: Side::first_channels(network, partition, ledger),
            base_handovers: Arc::default(),
            siblings: Siblings::default(),
            holders: Holders::default(),
            openings: Openings::default(),
            kept: Vec::new(),
            matched: Vec::new(),
            newcomers: BTreeMap::new(),
            sweep: Sweep::default(),
            solo_work: 0,
            doubtful_solo_work: 0,
            frozen_at: 0,
            lapses: Lapses::default(),
            outage: Outage::default(),
            hearing: Hearing::default(),
            held_back: HeldBack::default(),
            invited_sides: 0,
            pulled: Pulled::default(),
            returns: Returns::default(),
            has_left: false,
            next_to_leave: None,
            runs_sent_home: 0,
            tombstones: Tombstones::default(),
            kept_pages: Tree::default(),
            last_terms: LastTerms::default(),
            solo_owners: None,
            rewinds: Rewinds::default(),
            beginning: Beginning::default(),
            pauses: Pauses::default(),
            tails: Tails::default(),
            heard: Heard::default(),
            mending: Mending::default(),
            restoring: None,
            doubtful_units: Tree::default(),
            later_closures: LaterClosures::default(),
            revoked: Revoked::default(),
            approvals: Approvals::default(),
            replays: Replays::default(),
            departures: Departures::default(),
            told_limits: Tree::default(),
        };
        let (pools, keys) = (Pools::new(&config.seed, base == partition), Records::new(config));
        Side {
            network: network.clone(),
            ledger,
            partition,
            base,
            block_start: 0,
            is_solo: false,
            restored_at: 0,
            summary,
            pools,
            keys,
            cold: config.cold.clone().map(ColdReader::new),
            sending: BTreeMap::new(),
        }
    }

    /// The genesis's partitions begin with channels to each other, and an added one with a channel to its base chain.
    pub fn first_channels(network: &Arc<Network>, partition: PartitionId, ledger: LedgerId) -> Channels {
        if partition.is_opened() {
            return [(network.base_chain(ledger), Channel::new(None, true))].into_iter().collect();
        }
        let is_added = |partition| network.addition_of(partition).is_some();
        let peers = network.partitions_of(ledger).filter(|&peer| peer != partition);
        let sets = peers.filter_map(|peer| match is_added(partition) {
            true => (peer == network.base_chain(ledger))
                .then(|| Sets::starting(network.clone(), peer, vec![network.first_set(partition, ledger).clone()])),
            false => (!is_added(peer)).then(|| Sets::new(network.clone(), peer)),
        });
        sets.map(|sets| (sets.partition(), Channel::new(Some(sets), true))).collect()
    }

    /// Gives a merge its effect: voids the joint blocks above `shared`, and settles the rest.
    pub fn merge(&mut self, shared: Height) {
        while let Some(block) = self.summary.unsettled.pop_if(|block| block.height > shared) {
            self.pools.void(block.effects);
        }
        self.settle(shared);
    }

    /// Settles the joint block at this height and those before it, if there is one.
    ///
    /// The height of a merge settles nothing. A side can inherit one, through a second merge, from a side that
    /// voided blocks which this one still has.
    pub fn settle(&mut self, height: Height) {
        if let Ok(last) = self.summary.unsettled.binary_search_by_key(&height, |block| block.height) {
            self.summary.unsettled.drain(..=last);
            self.summary.settled = height;
            self.summary.lapses.settle(height);
            self.summary.v2.orders.settle(height);
        }
    }

    /// Those of the [`SideSummary::peers`] to which it may send.
    pub fn peers(&self) -> Vec<PartitionId> {
        self.summary.peers().filter(|&peer| !self.relays_to(peer)).collect()
    }

    /// Queues an item for another partition, and returns how many transfers that must receive to have it.
    pub fn send(&mut self, to: PartitionId, item: &Item) -> u64 {
        debug_assert!(!self.relays_to(to), "nothing may follow a last fence");
        let Some(channel) = self.summary.channels.get_mut(&to) else { return 0 };
        let open = self.sending.entry(to).or_default();
        if open.is_full() {
            channel.send(std::mem::take(open));
        }
        open.push(item);
        channel.head.sent + 1
    }
}

impl Rewind for Side {
    type Mark = SideMark;
    type Stash = (PoolsStash, RecordsStash);

    fn mark(&self) -> SideMark {
        let summary = self.summary.clone();
        SideMark { summary, pools: self.pools.mark(), keys: self.keys.mark(), time_ms: self.pools.time_ms }
    }

    fn rewind(&mut self, to: &SideMark) -> Self::Stash {
        self.summary = to.summary.clone();
        self.sending.clear();
        (self.pools.rewind(to.pools), self.keys.rewind(to.keys))
    }

    fn replay(&mut self, (pools, keys): Self::Stash, to: &SideMark) {
        self.summary = to.summary.clone();
        self.pools.time_ms = to.time_ms;
        self.pools.replay(pools);
        self.keys.replay(keys);
    }

    fn forget(&mut self, root: &SideMark) {
        self.pools.forget(root.summary.unsettled_above(0).unwrap_or(root.pools.journal));
        self.keys.forget(root.keys);
    }
}
