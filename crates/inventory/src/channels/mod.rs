//! Numbered, hash-chained channels between two partitions of one ledger.
//!
//! Every header commits to the heads of its ledgers' channels. So the proof of any block that the ledger decided
//! proves all that it sent before, and acknowledges all that it received.

pub mod heads;
pub mod introduction;
pub mod peer_sets;
pub mod table;

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::codec::append;
use chimera_ops::limits::{
    CLOSED_RANGES, IDENTITIES_MAX, KEY_BYTES_MAX, POOL_NAME, POOL_NAME_BYTES_MAX, POOLS, REASON,
};
use chimera_ops::wire::{Body, PoolDigest};
use chimera_ops::{Lot, PoolRules, Reach, Units, Wanted};
use chimera_types::{Alias, Epoch, Hash, Identity, LedgerId, PartitionId, Sets};

use crate::channels::heads::ChannelHead;
use crate::channels::introduction::Introduction;
use crate::policy::authority::Account;
use crate::policy::claims::Claim;
use crate::policy::hush::Ticket;
use crate::policy::policies::Policy;
use crate::policy::quotas::{News, Round};
use crate::policy::sealed::Sealed;

const TRANSFER_ITEMS_MAX: u32 = 1_024;
/// A transfer takes no further item once it has this size.
const TRANSFER_BYTES_FULL: usize = 128 << 10;
/// It bears on execution, so it must not follow the compiler's layout.
const TRANSFER_OVERHEAD_BYTES: usize = 104;
/// An outbox beyond either of these is congested, and the operations that would add to it wait.
const OUTBOX_TRANSFERS_MAX: usize = 4_096;
const OUTBOX_BYTES_MAX: usize = 64 << 20;
/// Changes of keys and accounts go on up to this many times as much, so that a dark partner can't keep an operator from
/// shutting out a thief. An import's digests of later transfers then still leave room for its own in a block.
const POLICY_HEADROOM: usize = 4;
/// Pulls stop at this fraction, so that no account can congest a channel.
const PULLED_FRACTION: usize = 16;

/// As the number in [`Item::Rules`], this consents to nothing. Every release can decode it, as it couldn't a new item.
pub const GREETING: u32 = 0;
/// From a shared partition, which can give no consent, this asks for no pulled units until it greets.
pub const NO_PULLS: u32 = 1;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// Units that were moved or stocked.
    Units(Lot),
    /// Tells the base chain that these units exist no more.
    Withdrawn(Lot),
    Retire(String),
    Account(String, Account),
    Operators(Vec<Identity>),
    /// The ledger consents to the rules with this number, which a partner's validators may not know yet.
    Rules(u32),
    /// These units are closed, or else open again.
    Close(Lot, bool),
    PoolRules(String, PoolRules),
    /// An order to end the bookings that have any of these units of these pools, and its reason.
    Revoke(Vec<PoolDigest>, Units, String),
    /// Follows a unit that was pulled.
    Claim(PoolDigest, u16, Claim),
    Quota(PoolDigest, Round, News),
    /// Opens a channel to another of the ledger's partitions.
    Open(Box<Introduction>),
    Sealed(Sealed),
    /// Replaces a pool's policy.
    Policy(String, Policy),
    /// The same, but only for a partition that has not heard of the pool yet.
    FirstPolicy(String, Policy),
    /// Follows retirements; see [`crate::policy::fences`].
    Fence(u64),
    /// A recovery has closed these units.
    Withheld(Lot, Spread),
    /// Tells a base chain that counts its units anew of a pool, and of the units that a recovery has left here.
    Kept(Lot),
    /// A pool's exact policy, in a [retelling](crate::policy::mending::Retelling).
    Restated(String, Policy),
    /// Follows all that the sender had to tell because of the recovery with this plan.
    EndOfNews(Hash),
    /// Follows a unit that goes home unbooked. It keeps the unit for nobody, and only says who has pulled it in vain.
    SpentClaim(PoolDigest, u16, Claim),
    /// Units for the base chain to [pass on](crate::state::relay) to that partition. If they were pulled, each has a claim.
    Onward(#[borsh(deserialize_with = "Alias::or_id")] PartitionId, Lot, Vec<Claim>),
    /// Follows the units of a move between siblings, with the other end and the move's count.
    EndOfMove(PartitionId, u64),
    /// An account that has asked to be known in an opened partition, with the key to its seals.
    Unsealed(Sealed, Hash),
    /// After a recovery, tells the base chain that an opened partition knows this account.
    Knows(String),
    /// The free units of these shared pools are to go home.
    Recall(Vec<PoolDigest>),
    /// Whether the side [has left](crate::state::partners) from now on.
    Left(bool),
    /// Follows the withdrawal of units whose booking a recovery couldn't restore. The base chain closes them.
    Overruled(Lot),
    /// Asks the base chain to [hold back](crate::state::hush) the news of pools, and to serve no pulls to the sender.
    /// The base chain echoes it.
    Hush,
    /// Takes that back, and asks for what was missed.
    CatchUp(Ticket),
    /// Follows all that was missed.
    CaughtUp(Ticket),
    /// These free units of shared pools are to go home.
    Wanted(Wanted),
}

/// Where the news of a recovery's closure goes.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Spread {
    pub origin: PartitionId,
    /// The shared partitions under older rules. A partner's validators there may be unable to decode the item.
    pub older: Vec<PartitionId>,
}

impl Item {
    /// Whether it is within the limits of the operations that make items. A Byzantine ledger can prove any other.
    pub fn is_valid(&self) -> bool {
        match self {
            Item::Units(Lot { pool, .. }) | Item::Withdrawn(Lot { pool, .. }) | Item::Retire(pool) => {
                pool.len() <= POOL_NAME_BYTES_MAX
            }
            Item::Account(name, account) => name.len() <= KEY_BYTES_MAX && account.identities.len() <= IDENTITIES_MAX,
            Item::Operators(identities) => identities.len() <= IDENTITIES_MAX,
            Item::Rules(_) | Item::Fence(_) | Item::EndOfNews(_) | Item::Left(_) => true,
            Item::Hush | Item::CatchUp(_) | Item::CaughtUp(_) => true,
            // Half of the counts are left, so that none can overflow.
            Item::EndOfMove(_, count) => *count <= u64::MAX / 2,
            Item::Onward(_, lot, claims) => {
                let fits = claims.is_empty() || claims.len() == lot.units.len();
                POOL_NAME.allows(lot.pool.len()) && fits && claims.iter().all(Claim::is_valid)
            }
            Item::Open(introduction) => introduction.is_valid(),
            Item::Sealed(sealed) | Item::Unsealed(sealed, _) => sealed.is_valid(),
            Item::Knows(name) => name.len() <= KEY_BYTES_MAX,
            Item::Policy(pool, policy) | Item::FirstPolicy(pool, policy) | Item::Restated(pool, policy) => {
                POOL_NAME.allows(pool.len()) && CLOSED_RANGES.allows(policy.closed.runs().len())
            }
            Item::Claim(.., claim) | Item::SpentClaim(.., claim) => claim.is_valid(),
            Item::Quota(.., news) => news.is_valid(),
            Item::Wanted(wanted) => wanted.is_valid(),
            Item::Recall(pools) => POOLS.allows(pools.len()),
            Item::Kept(lot) | Item::Overruled(lot) => POOL_NAME.allows(lot.pool.len()),
            Item::Withheld(_, spread) if !spread.older.is_sorted_by(|a, b| a < b) => false,
            Item::Close(Lot { pool, units }, _) | Item::Withheld(Lot { pool, units }, _) => {
                POOL_NAME.allows(pool.len()) && CLOSED_RANGES.allows(units.runs().len())
            }
            Item::PoolRules(pool, _) => POOL_NAME.allows(pool.len()),
            Item::Revoke(pools, units, reason) => {
                POOLS.allows(pools.len()) && CLOSED_RANGES.allows(units.runs().len()) && REASON.allows(reason.len())
            }
        }
    }

    /// Whether only a base chain makes such items. No other partition's validators may then speak for them.
    pub fn is_policy(&self) -> bool {
        match self {
            Item::Quota(.., news) => !news.is_for_base(),
            Item::Units(_) | Item::Withdrawn(_) | Item::Claim(..) | Item::FirstPolicy(..) => false,
            Item::Withheld(..) | Item::Kept(_) | Item::Overruled(_) => false,
            Item::SpentClaim(..) | Item::Onward(..) => false,
            _ => true,
        }
    }

    /// Leaves out the keys for which anybody can sign. A transfer that was sent under older rules may have some.
    pub fn drop_weak_keys(&mut self) {
        if let Item::Account(_, Account { identities, .. }) | Item::Operators(identities) = self {
            identities.retain(|key| !key.is_weak());
        }
    }
}

#[derive(Default)]
pub struct OpenTransfer {
    pub bytes: Vec<u8>,
    items: u32,
}

impl OpenTransfer {
    pub fn is_full(&self) -> bool {
        self.items >= TRANSFER_ITEMS_MAX || self.bytes.len() >= TRANSFER_BYTES_FULL
    }

    pub fn push(&mut self, item: &Item) {
        append(&mut self.bytes, item);
        self.items += 1;
    }
}

/// Encoded items that travel together.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    /// The chain's hash before this transfer.
    pub prior: Hash,
    pub digest: Hash,
    pub items: u32,
    pub bytes: Bytes,
}

impl Transfer {
    pub fn items(&self) -> impl Iterator<Item = Item> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || Item::deserialize(&mut rest).ok())
    }
}

/// Stands for the side's own epoch, so that a handover changes no status.
pub const PRESENT_EPOCH: Epoch = Epoch::MAX;

/// What a follower is told of one end of a channel.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChannelStatus {
    pub head: ChannelHead,
    pub unacknowledged: u64,
    unacknowledged_bytes: u64,
    /// That of the set whose word it takes, or [`PRESENT_EPOCH`].
    pub peer_epoch: Epoch,
    is_open: bool,
}

pub fn extend_chain(prior: Hash, transfer: Hash) -> Hash {
    Hash::of("chimera/1/transfer", &(prior, transfer))
}

/// One end of a channel.
#[derive(Clone)]
pub struct Channel {
    pub head: ChannelHead,
    /// The transfers that the peer hasn't acknowledged. The last is number `sent - 1`.
    pub outbox: Arc<VecDeque<Transfer>>,
    /// Only a channel whose imports [execution checks](peer_sets) has these.
    pub peer_sets: Option<Arc<Sets>>,
    /// See [`crate::state::opening`].
    pub is_open: bool,
    /// A mirror has this in place of the outbox and the sets.
    mirrored: Option<ChannelStatus>,
}

impl Channel {
    pub fn new(peer_sets: Option<Sets>, is_open: bool) -> Channel {
        let (head, peer_sets) = (ChannelHead::default(), peer_sets.map(Arc::new));
        Channel { head, outbox: Arc::default(), peer_sets, is_open, mirrored: None }
    }

    pub fn status(&self, ledger: LedgerId) -> ChannelStatus {
        let (head, (unacknowledged, unacknowledged_bytes)) = (self.head, self.backlog());
        let peer_epoch = self.peer_sets.as_ref().map_or(PRESENT_EPOCH, |sets| sets.latest(ledger).id.epoch);
        self.mirrored.unwrap_or(ChannelStatus {
            head,
            unacknowledged,
            unacknowledged_bytes,
            peer_epoch,
            is_open: self.is_open,
        })
    }

    pub fn mirror(&mut self, status: ChannelStatus) {
        (self.head, self.is_open, self.mirrored) = (status.head, status.is_open, Some(status));
    }

    /// The transfers and bytes that are unacknowledged.
    fn backlog(&self) -> (u64, u64) {
        let own = || (self.outbox.len() as u64, self.outbox_bytes() as u64);
        self.mirrored.map_or_else(own, |status| (status.unacknowledged, status.unacknowledged_bytes))
    }

    pub fn acknowledged(&self) -> u64 {
        self.head.sent - self.outbox.len() as u64
    }

    /// The same at a mirror too, which has no outbox.
    pub fn acknowledged_as_seen(&self) -> u64 {
        self.head.sent.saturating_sub(self.backlog().0)
    }

    pub fn is_acknowledged(&self) -> bool {
        self.mirrored.map_or(self.outbox.is_empty(), |status| status.unacknowledged == 0)
    }

    /// Whether the outbox holds more than `times` its limit.
    pub fn is_beyond(&self, times: usize) -> bool {
        let (transfers, bytes) = self.backlog();
        transfers > (times * OUTBOX_TRANSFERS_MAX) as u64 || bytes > (times * OUTBOX_BYTES_MAX) as u64
    }

    /// Whether it has taken too long to acknowledge what was sent, to be sent more for a pull.
    pub fn is_slow(&self) -> bool {
        let (transfers, bytes) = self.backlog();
        transfers > (OUTBOX_TRANSFERS_MAX / PULLED_FRACTION) as u64
            || bytes > (OUTBOX_BYTES_MAX / PULLED_FRACTION) as u64
    }

    /// Whether an operator's operation must wait for this channel, which leads to `peer`.
    pub fn holds_up(&self, body: &Body, peer: PartitionId, to_base: bool) -> bool {
        match body.reach() {
            Reach::Nowhere => false,
            Reach::UnitsTo(to) => (to_base || to == peer) && self.is_beyond(1),
            Reach::UnitsHome => to_base && self.is_beyond(1),
            Reach::Pools => self.is_beyond(1),
            Reach::Policy => self.is_beyond(POLICY_HEADROOM),
        }
    }

    pub fn outbox_bytes(&self) -> usize {
        self.outbox.iter().map(|transfer| TRANSFER_OVERHEAD_BYTES + transfer.bytes.len()).sum()
    }

    pub fn send(&mut self, OpenTransfer { bytes, items }: OpenTransfer) {
        let (prior, digest) = (self.head.chain, Hash::of_bulk(&bytes));
        Arc::make_mut(&mut self.outbox).push_back(Transfer { prior, digest, items, bytes: bytes.into() });
        self.head.chain = extend_chain(prior, digest);
        self.head.sent += 1;
    }

    /// The outbox's items beyond the first `received` transfers, each with the count of transfers up to its own.
    pub fn undelivered(&self, received: u64) -> impl Iterator<Item = (u64, Item)> {
        let transfers = (self.acknowledged() + 1..).zip(self.outbox.iter());
        let missing = transfers.filter(move |&(count, _)| count > received);
        missing.flat_map(|(count, transfer)| transfer.items().map(move |item| (count, item)))
    }

    /// Drops the transfers among the first `received`.
    pub fn acknowledge(&mut self, received: u64) {
        let count = received.min(self.head.sent).saturating_sub(self.acknowledged());
        if count > 0 {
            Arc::make_mut(&mut self.outbox).drain(..count as usize);
        }
    }
}
