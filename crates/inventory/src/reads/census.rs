//! What a recovery needs to know of one side.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_ops::{Lot, Sent, Units};
use chimera_types::{Handover, Hash, LedgerId, Network, PartitionId, SetId, Sets, ValidatorSet};

use crate::channels::introduction::Introduction;
use crate::channels::table::Channels;
use crate::channels::{Channel, Item};
use crate::inventory::Inventory;
use crate::policy::authority::Authority;
use crate::policy::heard::Heard;
use crate::policy::mending::Mending;
use crate::policy::openings::{Openings, Partners};
use crate::policy::orders::SentOrder;
use crate::policy::policies::Policy;
use crate::policy::quotas::Round;
use crate::policy::siblings::Siblings;
use crate::records::format::Role;
use crate::state::side::Side;

/// One side's state at one block.
pub struct Census {
    pub set: Arc<ValidatorSet>,
    pub(super) first: SetId,
    /// On a base chain, the ledgers that it allows.
    pub partners: Partners,
    openings: Openings,
    pub(super) time_ms: u64,
    pub(super) heard: Heard,
    pub(super) is_stale: bool,
    pub(super) mending: Mending,
    pub(super) introduction: Introduction,
    pub(super) approved: Option<(PartitionId, Hash)>,
    pub(super) authority: Arc<Authority>,
    pub(super) newest_round: Round,
    pub(super) last_fence: u64,
    pub(super) secret: Hash,
    pub(super) siblings: Siblings,
    channels: Channels,
    base_handovers: Arc<Vec<Arc<Handover>>>,
    sent_orders: Vec<SentOrder>,
    /// What the operator has withdrawn here, each with the count of the transfer that tells the base chain.
    pub(super) withdrawals: Vec<(u64, Lot)>,
    pub(super) pools: BTreeMap<String, Holding>,
}

#[derive(Default)]
pub(super) struct Holding {
    pub removable: Units,
    /// Booked, or awaiting a verdict.
    pub bound: Units,
    pub issued: Units,
    /// On a base chain, what a recovery has closed.
    pub doubtful: Units,
    /// On a base chain, the partitions that it tells of the pool.
    pub holders: Vec<PartitionId>,
    /// Those of them from which it has [held back](crate::state::hush) a change.
    pub unaware: Vec<PartitionId>,
    pub policy: Policy,
    pub retired: bool,
}

impl Census {
    pub(super) fn lacks_charter(&self, ledger: LedgerId) -> bool {
        ledger != self.set.id.ledger && !self.openings.charters.contains_key(&ledger)
    }

    /// Whether a base chain will take stock for a partition. A recovery connects any addition that it has forgotten.
    pub fn allows(&self, network: &Network, partition: PartitionId) -> bool {
        let is_known =
            partition.is_opened() || network.began_with(partition) || self.openings.added.contains_key(&partition);
        let is_allowed = |member: &LedgerId| *member == self.set.id.ledger || self.partners.contains(member);
        !is_known || network.ledgers_of(partition).iter().all(is_allowed)
    }

    /// The sides that a base chain has opened, each with its first set.
    pub fn sides(&self) -> impl Iterator<Item = (PartitionId, SetId)> {
        self.openings.sides.iter().map(|(&side, &epoch)| (side, SetId { epoch, ..self.set.id }))
    }

    /// The set that each of the ledger's other partitions is known here to have reached.
    pub fn peer_sets(&self) -> impl Iterator<Item = (PartitionId, SetId)> {
        let own = self.peer_handovers().filter(|handover| handover.set.id.ledger == self.set.id.ledger);
        // They come oldest first.
        BTreeMap::from_iter(own.map(|handover| (handover.header.draft.partition, handover.set.id))).into_iter()
    }

    /// The base chain's last handovers, and under older rules those of all these partitions.
    pub fn peer_handovers(&self) -> impl Iterator<Item = Arc<Handover>> {
        let old = self.channels.values().flat_map(|channel| &channel.peer_sets).flat_map(|sets| sets.tail(usize::MAX));
        old.map(|step| step.handover).chain(self.base_handovers.iter().cloned())
    }

    /// The partitions to which its channels are open.
    pub fn peers(&self) -> impl Iterator<Item = PartitionId> {
        self.channels.iter().filter(|(_, channel)| channel.is_open).map(|(&peer, _)| peer)
    }

    pub(super) fn open_channel(&self, peer: PartitionId) -> Option<&Channel> {
        self.channels.get(&peer).filter(|channel| channel.is_open)
    }

    pub(super) fn sent(&self, to: PartitionId) -> u64 {
        self.channels.get(&to).map_or(0, |channel| channel.head.sent)
    }

    pub(super) fn acknowledged(&self, by: PartitionId) -> u64 {
        self.channels.get(&by).map_or(0, Channel::acknowledged)
    }

    pub(super) fn received(&self, from: PartitionId) -> u64 {
        self.open_channel(from).map_or(0, |channel| channel.head.received)
    }

    /// What its outbox has for a peer that has received so many transfers.
    pub(super) fn undelivered(&self, to: PartitionId, received: u64) -> impl Iterator<Item = Item> {
        self.open_channel(to).into_iter().flat_map(move |channel| channel.undelivered(received)).map(|(_, item)| item)
    }

    /// The orders to revoke that such a peer has acknowledged and no longer has, oldest first.
    pub(super) fn lost_orders(&self, to: PartitionId, received: u64) -> impl Iterator<Item = Item> {
        let is_lost = |sent: &&Sent| sent.to == to && received < sent.count && sent.count <= self.acknowledged(to);
        let lost = self
            .sent_orders
            .iter()
            .filter_map(|order| Some((order.transfers.iter().find(is_lost)?.count, order.clone())));
        let mut lost = Vec::from_iter(lost);
        lost.sort_by_key(|&(count, _)| count);
        lost.into_iter().map(|(_, SentOrder { pools, units, reason, .. })| Item::Revoke(pools, units, reason))
    }

    /// Nothing if it doesn't know the pool.
    pub(super) fn policy(&self, pool: &str) -> Option<&Policy> {
        self.pools.get(pool).map(|holding| &holding.policy)
    }
}

fn withdrawals(side: &Side) -> Vec<(u64, Lot)> {
    let (keys, mut all) = (&side.keys, Vec::new());
    let is_withdrawal = |&ordinal: &u64| keys.head(ordinal).is_some_and(|head| head.role == Role::Release(None));
    for answer in (0..keys.len()).filter(is_withdrawal).filter_map(|ordinal| keys.answer(ordinal)) {
        for sent in answer.verdict.business.iter().flat_map(|business| business.sent.iter()) {
            all.extend(answer.holds.iter().map(|held| (sent.count, side.lot(held))));
        }
    }
    all
}

impl Inventory {
    /// The block must have been executed, and not pruned. `sets` are this partition's.
    pub fn census(&mut self, ledger: LedgerId, block: Hash, sets: &Sets) -> Option<Census> {
        let slot = self.slot(ledger)?;
        let track = &mut self.sides[slot];
        let time_ms = track.mark(&block)?.time_ms;
        let census = track.seek(block).then(|| {
            let side = &track.state;
            let holding = |pool| {
                let (removable, retired) = (side.removable(pool), side.pools.get(pool).is_retired());
                let bound = side.pools.present(pool).to_units().without(&removable);
                let issued = side.pools.issued(pool).map(|issued| issued.to_units()).unwrap_or_default();
                let records = [&side.summary.doubtful_units, &side.summary.mending.earlier_doubts];
                let doubtful =
                    records.iter().filter_map(|all| all.get(&pool)).fold(Units::default(), |all, more| all.union(more));
                let policy = side.summary.v2.policies.get_or_default(pool);
                let holders = if side.partition == side.base { side.holders(pool) } else { Vec::new() };
                let unaware = side.summary.held_back.unaware_of(pool).collect();
                (
                    side.pools.name_text(pool),
                    Holding { removable, bound, issued, doubtful, holders, unaware, policy, retired },
                )
            };
            Census {
                set: if side.summary.set.id.is_unknown() { sets.first(ledger) } else { &side.summary.set }.clone(),
                first: sets.first(ledger).id,
                partners: side.partners(),
                openings: side.summary.openings.clone(),
                time_ms,
                heard: side.summary.heard,
                is_stale: side.summary.is_stale(),
                mending: side.summary.mending.clone(),
                authority: side.summary.decreed_authority(),
                newest_round: side.summary.v2.quotas.newest_round,
                last_fence: side.summary.v2.fences.last(),
                siblings: side.summary.siblings.clone(),
                secret: side.summary.v2.secret,
                introduction: Introduction::of(sets),
                approved: side.summary.v2.approved,
                channels: side.summary.channels.clone(),
                base_handovers: side.summary.base_handovers.clone(),
                sent_orders: side.summary.v2.orders.sent.values().cloned().collect(),
                withdrawals: if side.partition == side.base { Vec::new() } else { withdrawals(side) },
                pools: side.pools.numbers().map(holding).collect(),
            }
        });
        track.rest();
        census
    }
}
