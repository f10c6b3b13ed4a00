//! The part of a recovery that gives all of a ledger's sides the same rules, closures and accounts again.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::limits::{CLOSED_RANGES, POOL_NAME};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Sent, Units};
use chimera_types::{Charter, Epoch, Hash, PartitionId};

use crate::channels::Item;
use crate::policy::authority::{ACCOUNTS_MAX, Account};
use crate::policy::mending::Retelling;
use crate::policy::orders::SentOrder;
use crate::policy::policies::Policy;
use crate::policy::quotas::Round;
use crate::policy::rewinds::Tail;
use crate::policy::sealed::id_of;
use crate::state::side::Side;

/// It follows the two tags of an option.
const FULL_FORM_TAG: u8 = 2;
/// It comes before the full form, with [`Amends::first_page`].
const RESTORING_TAG: u8 = 4;
/// It comes first of all, with [`Amends::tail`].
const TAIL_TAG: u8 = 6;
/// It comes before the full form, with [`Amends::moves`].
const MOVES_TAG: u8 = 5;
/// It comes after that, with [`Amends::sides`].
const SIDES_TAG: u8 = 7;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Amends {
    /// On a base chain that has forgotten approving it, the network's last addition. The next must follow that.
    pub approved: Option<(PartitionId, Hash)>,
    /// Only 0.3.0 set it: the number of the rules whose consent the side had forgotten.
    pub consent: u32,
    /// On a base chain, the newest round of any cap in any partition.
    pub newest_round: Round,
    /// The same for [fences](crate::policy::fences).
    pub last_fence: u64,
    /// Each with the pools that are to have it.
    pub policies: Vec<(Policy, Vec<String>)>,
    /// One that the base chain has forgotten altogether comes with a new key for its seals.
    pub accounts: Vec<(String, Account, Option<Hash>)>,
    /// The orders to revoke in the transfers that are dropped.
    pub revocations: Vec<(Vec<PoolDigest>, Units, String)>,
    /// On a base chain, if no block can list those: the partitions to which it sends them again, each with the count of
    /// transfers that it had received.
    pub reorders: Vec<(PartitionId, u64)>,
    /// Only 0.3.0 set it. See [`crate::channels::Spread::older`].
    pub older: Vec<PartitionId>,
    /// The partitions whose [news of the recovery](crate::policy::mending) the side awaits.
    pub awaited: Vec<PartitionId>,
    pub retelling: Option<Retelling>,
    /// The last epoch of any of the ledger's partitions. Lost blocks of one that is kept further back may have reached it.
    pub last_epoch: Epoch,
    pub tail: Option<Tail>,
    /// The hash of the first page of what the side [restores](crate::policy::restoring).
    pub first_page: Option<Hash>,
    pub moves: Vec<Moves>,
    /// On a base chain, the sides that lost blocks have opened, each with the epoch of its opening.
    pub sides: Vec<(PartitionId, Epoch)>,
    /// Those of their members that it has lost too. The operator must allow them again.
    pub charters: Vec<Arc<Charter>>,
    /// On a base chain, the sides that restore records of an account. Its reads look only where it is known.
    pub known: Vec<(PartitionId, String)>,
}

/// The highest counts that any partition remembers of the [moves](crate::state::relay) to a sibling, and from it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moves {
    pub sibling: PartitionId,
    pub sent: u64,
    pub received: u64,
}

impl Amends {
    /// Whether it has no more than older rules know of. It is then encoded as they encode `approved`.
    fn is_short(&self) -> bool {
        *self == Amends { approved: self.approved, ..Amends::default() }
    }

    fn items(&self) -> impl Iterator<Item = Item> {
        let accounts = self.accounts.iter().cloned().map(|(name, account, _)| Item::Account(name, account));
        accounts
            .chain(self.revocations.iter().cloned().map(|(pools, units, reason)| Item::Revoke(pools, units, reason)))
    }

    fn is_valid(&self) -> bool {
        let is_valid = |(policy, names): &(Policy, Vec<String>)| {
            CLOSED_RANGES.allows(policy.closed.runs().len()) && names.iter().all(|name| POOL_NAME.allows(name.len()))
        };
        self.older.is_sorted_by(|a, b| a < b)
            && self.reorders.is_sorted_by(|a, b| a.0 < b.0)
            && self.tail.as_ref().is_none_or(|tail| tail.blocks.len() <= Tail::BLOCKS_MAX)
            && self.known.iter().all(|(_, name)| Item::Knows(name.clone()).is_valid())
            && self.policies.iter().all(is_valid)
            && self.items().all(|item| item.is_valid())
    }
}

impl Side {
    /// It comes before the recovery closes any unit, so that none of those is reopened.
    pub(super) fn amend(&mut self, amends: &Amends) -> Result<(), String> {
        let rules = self.summary.rules;
        let is_known = rules.recovery_compares_policies()
            && (amends.first_page.is_none() || rules.restores_bookings())
            && (amends.tail.is_none() || rules.recovery_records_times());
        if !(amends.is_short() || (is_known && amends.is_valid())) {
            return Err("the recovery is malformed".into());
        }
        let is_base = self.partition == self.base;
        if is_base {
            let own = &mut self.summary.v2;
            own.approved = amends.approved.or(own.approved);
            own.consent = own.consent.max(amends.consent);
            own.quotas.newest_round = own.quotas.newest_round.max(amends.newest_round);
            own.fences.skip_to(amends.last_fence);
        }
        for &(to, received) in &amends.reorders {
            self.reorder(to, received);
        }
        for (policy, names) in &amends.policies {
            for name in names {
                self.set_rules(name, policy.rules.clone());
                self.edit_policy(name, |own| own.closed = policy.closed.clone());
                if let Some(pool) = self.pools.find(&PoolDigest::of(name)) {
                    self.edit_doubts(pool, |units| units.intersection(&policy.closed));
                }
                // A base chain goes on to tell of every policy, but that leaves out the pools that have none.
                for peer in self.peers().into_iter().filter(|_| is_base && *policy == Policy::default()) {
                    self.send(peer, &Item::PoolRules(name.clone(), policy.rules.clone()));
                }
            }
        }
        let seals = &mut self.summary.v2.seals;
        for (name, key) in amends.accounts.iter().filter_map(|(name, _, key)| Some((name, (*key)?))) {
            if is_base {
                seals.keys.insert_mut(name.clone(), key);
            } else if seals.closed.size() + seals.revealed.size() < ACCOUNTS_MAX {
                seals.revealed.insert_mut(id_of(&key), key);
            }
        }
        for mut item in amends.items() {
            item.drop_weak_keys();
            self.receive(item);
        }
        amends.known.iter().for_each(|(side, account)| self.introduce_account(*side, account));
        Ok(())
    }

    /// Records the orders that only an outbox has, before that is dropped. Older rules kept no record of them.
    pub(super) fn save_undelivered_orders(&mut self, amends: &Amends) {
        for &(to, received) in &amends.reorders {
            let (channel, orders) = (self.summary.channels.get(&to), &mut self.summary.v2.orders);
            let recorded = orders.sent.values().flat_map(|order| &order.transfers).filter(|sent| sent.to == to);
            let recorded = BTreeSet::from_iter(recorded.map(|sent| sent.count));
            for (count, item) in channel.into_iter().flat_map(|channel| channel.undelivered(received)) {
                if let Item::Revoke(pools, units, reason) = item
                    && !recorded.contains(&count)
                {
                    orders.note_sent(SentOrder { transfers: vec![Sent { to, count }], pools, units, reason }, |_| true);
                }
            }
        }
    }

    /// Sends a partition the orders to revoke that came after the transfers which it has received.
    fn reorder(&mut self, to: PartitionId, received: u64) {
        for (&number, order) in self.summary.v2.orders.sent.clone().iter() {
            let Some(at) = order.transfers.iter().position(|sent| sent.to == to && sent.count > received) else {
                continue;
            };
            let mut order = order.clone();
            let item = Item::Revoke(order.pools.clone(), order.units.clone(), order.reason.clone());
            // The next recovery may drop this transfer too.
            order.transfers[at].count = self.send(to, &item);
            self.summary.v2.orders.sent.insert_mut(number, order);
        }
    }
}

impl BorshSerialize for Amends {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Amends {
            approved,
            consent,
            newest_round,
            last_fence,
            policies,
            accounts,
            revocations,
            reorders,
            older,
            awaited,
            retelling,
            last_epoch,
            tail,
            first_page,
            moves,
            sides,
            charters,
            known,
        } = self;
        tail.iter().try_for_each(|tail| (TAIL_TAG, tail).serialize(writer))?;
        first_page.iter().try_for_each(|page| (RESTORING_TAG, page).serialize(writer))?;
        if !moves.is_empty() {
            (MOVES_TAG, moves).serialize(writer)?;
        }
        if !(sides.is_empty() && known.is_empty()) {
            (SIDES_TAG, sides, charters, known).serialize(writer)?;
        }
        match self.is_short() {
            true => approved.serialize(writer),
            false => (
                FULL_FORM_TAG,
                approved,
                consent,
                newest_round,
                last_fence,
                policies,
                accounts,
                revocations,
                reorders,
                older,
                awaited,
                retelling,
                last_epoch,
            )
                .serialize(writer),
        }
    }
}

impl BorshDeserialize for Amends {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Amends> {
        let (mut tag, mut tail, mut first_page) = ([u8::deserialize_reader(reader)?], None, None);
        if tag == [TAIL_TAG] {
            (tail, tag) = (Some(BorshDeserialize::deserialize_reader(reader)?), [u8::deserialize_reader(reader)?]);
        }
        if tag == [RESTORING_TAG] {
            (first_page, tag) = (Some(Hash::deserialize_reader(reader)?), [u8::deserialize_reader(reader)?]);
        }
        let mut moves = Vec::new();
        if tag == [MOVES_TAG] {
            (moves, tag) = BorshDeserialize::deserialize_reader(reader)?;
        }
        let (mut sides, mut charters, mut known) = Default::default();
        if tag == [SIDES_TAG] {
            (sides, charters, known, tag) = BorshDeserialize::deserialize_reader(reader)?;
        }
        if tag != [FULL_FORM_TAG] {
            return Ok(Amends { approved: Option::deserialize_reader(&mut tag.chain(reader))?, ..Amends::default() });
        }
        let (
            approved,
            consent,
            newest_round,
            last_fence,
            policies,
            accounts,
            revocations,
            reorders,
            older,
            awaited,
            retelling,
            last_epoch,
        ) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Amends {
            approved,
            consent,
            newest_round,
            last_fence,
            policies,
            accounts,
            revocations,
            reorders,
            older,
            awaited,
            retelling,
            last_epoch,
            tail,
            first_page,
            moves,
            sides,
            charters,
            known,
        })
    }
}
