//! `max_per_account` across partitions. See journal/caps-across-partitions.md.
//!
//! A partition books an account's units of a capped pool out of a *quota*. The base chain keeps the *remainder*: the cap,
//! less what it has charged to all partitions. A partition's charge is never less than its quota and the account's units
//! there together, so no two partitions can both use the last of a cap. Quotas, charges and remainders are the ledger's own
//! business and are never voided. Units that come free return to the remainder when the account's gateway asks for more, unless
//! their partition has booked others in their place by then.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::limits::KEY;
use chimera_ops::wire::PoolDigest;
use chimera_types::{Alias, Height, PartitionId};

use crate::storage::Tree;

const ITEM_BYTES: u64 = 192;
/// A hash in hex.
const ALIAS_BYTES: usize = 64;
/// For this long, what was sent may be on its way, where no partition can give it up.
pub const TRANSIT_MS: u64 = 1_000;

/// Numbers the changes of caps. It is a time, so that it goes on growing after a recovery.
pub type Round = u64;

/// What partitions and their base chain tell each other of one pool.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum News {
    /// The cap has changed, and every quota is void.
    Begin,
    /// This many units may be booked in that partition. Whose they are isn't known yet, so every account is charged.
    Report(PartitionId, u32),
    /// Every account's first quota.
    Open(u32),
    /// An account is charged this much less, and wants its remainder in that partition.
    Return(String, u32, #[borsh(deserialize_with = "Alias::or_id")] PartitionId),
    /// A grant of nothing is a [recall](crate::state::recalls), which older rules take no notice of.
    Grant(String, u32),
    /// In a long outage: every account is charged this much less, but for those that are listed with their own amounts.
    Yield(u32, Vec<(String, u32)>),
    /// With the answer to a recall: what an account holds in a partition that has removed it, or is solo.
    Count(String, PartitionId, Count),
    /// That partition can afford no more solo blocks for recalls and grants, of any pool, for so many milliseconds.
    Quiet(PartitionId, u64),
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Count {
    pub units: u32,
    /// How many transfers the partition had then received from its base chain, which dates the count without a clock.
    pub received: u64,
    /// They were all booked at this height or below.
    pub through: Height,
}

/// What a base chain keeps of the answers to its recalls.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Counts {
    /// By pool, account and partition.
    pub latest: Tree<(u32, String, PartitionId), Count>,
    pub quiet_until_ms: Tree<PartitionId, u64>,
    /// In any partition: the peers that have asked for no pulled units.
    pub without_pulls: Tree<PartitionId, ()>,
}

impl News {
    pub fn is_valid(&self) -> bool {
        match self {
            News::Return(account, ..) | News::Grant(account, _) | News::Count(account, ..) => KEY.allows(account.len()),
            News::Yield(_, listed) => listed.iter().all(|(account, _)| KEY.allows(account.len())),
            _ => true,
        }
    }

    pub fn is_for_base(&self) -> bool {
        matches!(self, News::Report(..) | News::Return(..) | News::Yield(..) | News::Count(..) | News::Quiet(..))
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Share {
    pub quota: u32,
    pub charged: u32,
    /// When this partition last sent some of the account's cap elsewhere.
    pub sent_ms: u64,
}

impl Share {
    pub fn grown(self, by: u32) -> Share {
        Share { quota: self.quota.saturating_add(by), charged: self.charged.saturating_add(by), ..self }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Cap {
    /// News of another round is ignored.
    pub round: Round,
    /// Some units were booked here when the round began.
    pub has_older_bookings: bool,
    pub is_open: bool,
    /// That of each account which has none of its own.
    pub first: Share,
    pub shares: Tree<String, Share>,
    /// On the base chain: the partitions that have yet to report, and the remainders in the same form as the shares.
    pub awaited: BTreeSet<PartitionId>,
    pub first_remainder: i64,
    /// Another partition, if it has older bookings, keeps a 0 here for each account that it has had a grant for.
    pub remainders: Tree<String, i64>,
}

impl Cap {
    pub fn share(&self, account: &str) -> Share {
        self.shares.get(account).copied().unwrap_or(self.first)
    }

    pub fn remainder(&self, account: &str) -> i64 {
        self.remainders.get(account).copied().unwrap_or(self.first_remainder)
    }

    /// Whether an account's charges in all partitions are known to be within the cap. Those for older bookings may pass
    /// it, but no quota is given out while they do, and they never do again.
    pub fn covers_charges(&self, account: &str, is_base: bool) -> bool {
        match is_base {
            true => self.remainder(account) >= 0,
            false => !self.has_older_bookings || self.first.quota > 0 || self.remainders.contains_key(account),
        }
    }

    fn aliases(&self) -> impl Iterator<Item = String> {
        self.shares.keys().filter(|name| name.len() == ALIAS_BYTES).cloned()
    }

    fn items(&self) -> u64 {
        1 + (self.shares.size() + self.remainders.size()) as u64
    }
}

/// One side's capped pools.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = index_all)]
pub struct Quotas {
    pub caps: Tree<u32, Cap>,
    /// The names and pools of the shares that may be under an [alias](crate::state::recalls). It follows from the caps.
    #[borsh(skip)]
    aliased: Tree<(String, u32), ()>,
    pub newest_round: Round,
    /// The newest round that began with older bookings.
    pub round_to_scan: Round,
    /// The accounts and pools whose recalls an import has brought. It is empty between entries.
    #[borsh(skip)]
    pub recalled: Vec<(String, PoolDigest)>,
    /// Snapshots have them from rules 3 on.
    #[borsh(skip)]
    pub counts: Counts,
    /// How many caps, shares and remainders there are.
    items: u64,
}

impl Quotas {
    pub fn bytes(&self) -> u64 {
        (self.items + self.counts.latest.size() as u64) * ITEM_BYTES
    }

    pub fn round(&self, pool: u32) -> Option<Round> {
        self.caps.get(&pool).map(|cap| cap.round)
    }

    /// The pools that have a share under this alias, each with that share.
    pub fn shares_under(&self, alias: &str) -> Vec<(u32, Share)> {
        let pools = self.aliased.range((alias.into(), 0)..=(alias.into(), u32::MAX)).map(|((_, pool), ())| *pool);
        pools.map(|pool| (pool, self.caps[&pool].share(alias))).collect()
    }

    fn index_all(&mut self) {
        let all = self.caps.iter().flat_map(|(&pool, cap)| cap.aliases().map(move |alias| ((alias, pool), ())));
        *self.aliased = all.collect();
    }

    pub fn lift(&mut self, pool: u32) {
        let counted =
            self.counts.latest.range((pool, String::new(), PartitionId::MIN)..).take_while(|(key, _)| key.0 == pool);
        for key in Vec::from_iter(counted.map(|(key, _)| key.clone())) {
            self.counts.latest.remove_mut(&key);
        }
        self.remove_cap(pool);
    }

    fn remove_cap(&mut self, pool: u32) {
        self.items -= self.caps.get(&pool).map_or(0, Cap::items);
        for alias in self.caps.get(&pool).into_iter().flat_map(Cap::aliases) {
            self.aliased.remove_mut(&(alias, pool));
        }
        self.caps.remove_mut(&pool);
    }

    pub fn set(&mut self, pool: u32, cap: Cap) {
        // Within a round shares are only added, and a new round has none.
        if self.caps.get(&pool).is_none_or(|old| old.shares.size() != cap.shares.size()) {
            self.remove_cap(pool);
            cap.aliases().for_each(|alias| self.aliased.insert_mut((alias, pool), ()));
        }
        self.items = self.items + cap.items() - self.caps.get(&pool).map_or(0, Cap::items);
        self.caps.insert_mut(pool, cap);
    }

    pub fn set_share(&mut self, pool: u32, account: &str, share: Share) {
        if let Some(mut cap) = self.caps.get(&pool).cloned() {
            cap.shares.insert_mut(account.into(), share);
            self.set(pool, cap);
        }
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::{Hash, encode};

    use super::*;

    #[test]
    fn the_shares_under_an_alias_are_found_after_a_restore_and_go_with_their_round() {
        let (mut quotas, alias) = (Quotas::default(), Hash::ZERO.to_string());
        (0..4).for_each(|pool| quotas.set(pool, Cap::default()));
        (1..4).for_each(|pool| quotas.set_share(pool, &alias, Share::default()));
        quotas.lift(1);
        quotas.set(2, Cap::default());
        for quotas in [borsh::from_slice(&encode(&quotas)).unwrap(), quotas] {
            assert!(matches!(quotas.shares_under(&alias)[..], [(3, _)]) && quotas.bytes() == 4 * ITEM_BYTES);
        }
    }
}
