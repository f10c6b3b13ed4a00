//! `max_per_account` across partitions. See journal/caps-across-partitions.md.
//!
//! A partition books an account's units of a capped pool out of a *quota*. The base chain keeps the *remainder*: the cap,
//! less what it has charged to all partitions. A partition's charge is never less than its quota and the account's units
//! there together, so no two partitions can both use the last of a cap. Quotas, charges and remainders are the ledger's own
//! business and are never voided. Units that come free return to the remainder when the account's gateway asks for more.

mod owners;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::Var;
use chimera_ops::limits::KEY;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Author, Held, Reason, Units};
use chimera_types::PartitionId;

pub(crate) use self::owners::Owners;
use crate::book::BookSummary;
use crate::channel::Item;
use crate::market::{Market, Refusal, Standing};
use crate::side::Side;
use crate::storage::Tree;
use crate::work::RUNS_PER_WORK;

const ITEM_BYTES: u64 = 192;
/// For this long, what was sent may be on its way, where no partition can give it up.
const TRANSIT_MS: u64 = 1_000;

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
    Return(String, u32, PartitionId),
    Grant(String, u32),
}

impl News {
    pub fn is_valid(&self) -> bool {
        !matches!(self, News::Return(account, ..) | News::Grant(account, _) if !KEY.allows(account.len()))
    }

    pub fn is_for_base(&self) -> bool {
        matches!(self, News::Report(..) | News::Return(..))
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Share {
    quota: u32,
    charged: u32,
    /// When this partition last sent some of the account's cap elsewhere.
    sent_ms: u64,
}

impl Share {
    fn grown(self, by: u32) -> Share {
        Share { quota: self.quota.saturating_add(by), charged: self.charged.saturating_add(by), ..self }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Cap {
    /// News of another round is ignored.
    round: Round,
    /// Some units were booked here when the round began.
    has_older_bookings: bool,
    is_open: bool,
    /// That of each account which has none of its own.
    first: Share,
    shares: Tree<String, Share>,
    /// On the base chain: the partitions that have yet to report, and the remainders in the same form as the shares.
    awaited: BTreeSet<PartitionId>,
    first_remainder: i64,
    remainders: Tree<String, i64>,
}

impl Cap {
    fn share(&self, account: &str) -> Share {
        self.shares.get(account).copied().unwrap_or(self.first)
    }

    fn remainder(&self, account: &str) -> i64 {
        self.remainders.get(account).copied().unwrap_or(self.first_remainder)
    }

    fn items(&self) -> u64 {
        1 + (self.shares.size() + self.remainders.size()) as u64
    }
}

/// One side's capped pools.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Quotas {
    caps: Tree<u32, Cap>,
    newest_round: Round,
    /// The newest round that began with older bookings.
    round_to_scan: Round,
    /// How many caps, shares and remainders there are.
    items: u64,
}

impl Quotas {
    pub fn bytes(&self) -> u64 {
        self.items * ITEM_BYTES
    }

    pub fn round(&self, pool: u32) -> Option<Round> {
        self.caps.get(&pool).map(|cap| cap.round)
    }

    pub fn lift(&mut self, pool: u32) {
        self.items -= self.caps.get(&pool).map_or(0, Cap::items);
        self.caps.remove_mut(&pool);
    }

    fn set(&mut self, pool: u32, cap: Cap) {
        self.items = self.items + cap.items() - self.caps.get(&pool).map_or(0, Cap::items);
        self.caps.insert_mut(pool, cap);
    }

    fn set_share(&mut self, pool: u32, account: &str, share: Share) {
        if let Some(mut cap) = self.caps.get(&pool).cloned() {
            cap.shares.insert_mut(account.into(), share);
            self.set(pool, cap);
        }
    }
}

impl Side {
    fn cap_of(&self, pool: u32) -> Option<u32> {
        self.summary.v2.policies.get(pool)?.rules.max_per_account
    }

    /// On the base chain: what to tell every partition, if the pool has a cap for which no round has begun.
    pub fn new_round(&self, pool: u32) -> Option<Item> {
        let quotas = &self.summary.v2.quotas;
        self.cap_of(pool).filter(|_| quotas.round(pool).is_none())?;
        let round = quotas.newest_round.saturating_add(1).max(self.pools.time_ms);
        Some(Item::Quota(self.pools.digest(pool), round, News::Begin))
    }

    /// On the base chain, after a recovery: begins a new round here for every cap. Its other partitions must be told.
    pub fn restart_caps(&mut self) {
        for pool in Vec::from_iter(self.summary.v2.quotas.caps.keys().copied()) {
            self.summary.v2.quotas.lift(pool);
            self.new_round(pool).into_iter().for_each(|item| self.receive(item));
        }
    }

    /// The units of a pool that are booked, and those that a merge may give back to their bookings.
    fn booked_units(&mut self, pool: u32, unsettled: u64) -> (Units, Units) {
        let booked = self.pools.present(pool).to_units().without(&self.pools.free(pool).to_units());
        let (releases, effects) = self.pools.releases(pool, unsettled);
        self.pools.work += ((booked.runs().len() + effects) / RUNS_PER_WORK) as u64;
        (booked, releases.into_iter().map(|(_, run)| run).collect())
    }

    fn tell(&mut self, to: PartitionId, (pool, round): (u32, Round), news: News) {
        let item = Item::Quota(self.pools.digest(pool), round, news);
        self.summary.v2.pulls.urgent_sends += u64::from(to != self.partition);
        if to == self.partition { self.receive(item) } else { _ = self.send(to, &item) }
    }

    pub fn hear_of_cap(&mut self, digest: &PoolDigest, round: Round, news: News) {
        let Some((pool, most)) = self.pools.find(digest).and_then(|pool| Some((pool, self.cap_of(pool)?))) else {
            return;
        };
        let known = self.summary.v2.quotas.caps.get(&pool);
        if matches!(news, News::Begin) && known.is_none_or(|cap| cap.round < round) {
            return self.begin_round(pool, round, most);
        }
        let is_here = self.partition == self.base || !news.is_for_base();
        let Some(mut cap) = known.filter(|cap| cap.round == round && is_here).cloned() else { return };
        let mut told = Vec::new();
        match news {
            News::Report(from, booked) => {
                cap.first_remainder = cap.first_remainder.saturating_sub(booked.into());
                if cap.awaited.remove(&from) && cap.awaited.is_empty() {
                    let partitions = self.partitions(pool);
                    let each = cap.first_remainder.max(0) / partitions.len() as i64;
                    cap.first_remainder -= each * partitions.len() as i64;
                    told.extend(partitions.into_iter().map(|to| (to, News::Open(each as u32))));
                } else if cap.is_open {
                    // A partition that was added since.
                    told.push((from, News::Open(0)));
                }
            }
            News::Open(quota) if !cap.is_open => (cap.is_open, cap.first) = (true, cap.first.grown(quota)),
            News::Return(account, units, to)
                if cap.is_open && self.summary.authority.accounts.contains_key(&account) =>
            {
                let remainder = cap.remainder(&account).saturating_add(units.into());
                let granted = remainder.clamp(0, u32::MAX.into());
                cap.remainders.insert_mut(account.clone(), remainder - granted);
                if granted > 0 {
                    let share = Share { sent_ms: self.pools.time_ms, ..cap.share(&account) };
                    cap.shares.insert_mut(account.clone(), share);
                }
                told.extend((granted > 0).then_some((to, News::Grant(account, granted as u32))));
            }
            News::Grant(account, units) if cap.is_open => {
                let share = cap.share(&account).grown(units);
                cap.shares.insert_mut(account, share);
            }
            _ => return,
        }
        self.summary.v2.quotas.set(pool, cap);
        told.into_iter().for_each(|(to, news)| self.tell(to, (pool, round), news));
    }

    /// Those that know of the pool.
    fn partitions(&self, pool: u32) -> BTreeSet<PartitionId> {
        self.summary.peers().filter(|_| !self.is_private(pool)).chain([self.partition]).collect()
    }

    fn begin_round(&mut self, pool: u32, round: Round, most: u32) {
        let start = self.summary.unsettled_above(0).unwrap_or(self.block_start);
        let (booked, released) = self.booked_units(pool, if self.partition == self.base { u64::MAX } else { start });
        let charged = (booked.len() + released.without(&booked).len()) as u32;
        let mut cap = Cap {
            round,
            has_older_bookings: charged > 0,
            first: Share { charged, ..Share::default() },
            ..Cap::default()
        };
        if self.partition == self.base {
            (cap.awaited, cap.first_remainder) = (self.partitions(pool), most.into());
        }
        let quotas = &mut self.summary.v2.quotas;
        quotas.newest_round = quotas.newest_round.max(round);
        quotas.round_to_scan = quotas.round_to_scan.max(if cap.has_older_bookings { round } else { 0 });
        quotas.set(pool, cap);
        self.tell(self.base, (pool, round), News::Report(self.partition, charged));
    }

    /// Gives up what this partition is charged for an account and doesn't use, and some of its quota, for the sake of
    /// partition `to`. `book` is that of the side's last joint block, and `slot` the side's place in it.
    ///
    /// It fails with `Busy` while it can't tell what there is to give, and with `Unsettled` while some may be on its way.
    pub fn return_quota(
        &mut self,
        (account, to): (&str, PartitionId),
        wanted: &[(PoolDigest, u8)],
        (book, slot): (&BookSummary, usize),
        unsettled: u64,
    ) -> Result<(), Reason> {
        let mut result = Err(Reason::MaxPerAccount);
        for &(digest, count) in wanted {
            let Some(pool) = self.pools.find(&digest).filter(|&pool| self.cap_of(pool).is_some()) else { continue };
            let Some(cap) = self.summary.v2.quotas.caps.get(&pool).filter(|cap| cap.is_open).cloned() else {
                result = result.or(Err(Reason::Busy));
                continue;
            };
            let ((booked, released), Share { quota, charged, sent_ms }) =
                (self.booked_units(pool, unsettled), cap.share(account));
            let own = book.v2.owners.units_of((slot, pool), &cap, book.accounts.get(account).copied());
            let used = own.as_ref().map_or(booked.clone(), |own| own.intersection(&booked));
            let used = (used.len() + released.without(&used).len()) as u32;
            let spared = if to == self.partition { 0 } else { quota.min(count.into()).max(quota / 2) };
            let returned = spared + charged.saturating_sub(quota).saturating_sub(used);
            if returned > 0 || (self.partition == self.base && cap.remainder(account) > 0) {
                let share = Share { quota: quota - spared, charged: charged - returned, sent_ms: self.pools.time_ms };
                self.summary.v2.quotas.set_share(pool, account, share);
                self.tell(self.base, (pool, cap.round), News::Return(account.into(), returned, to));
                result = Ok(());
            } else if own.is_none() {
                result = result.or(Err(Reason::Busy));
            } else if self.pools.time_ms < sent_ms.saturating_add(TRANSIT_MS) && result == Err(Reason::MaxPerAccount) {
                result = Err(Reason::Unsettled);
            }
        }
        result
    }
}

impl Market<'_> {
    /// Takes out of the account's quotas what a booking's `new` units are more than the `old` ones that it gives up.
    #[inline]
    pub fn draw_on_quotas(&mut self, standing: &Standing, old: &[Held<Var>], new: &[Held<Var>]) -> Result<(), Refusal> {
        match standing.author {
            Author::Account(name) if self.sides.iter().any(|side| side.state.summary.v2.policies.has_caps()) => {
                self.draw((name, standing.account), old, new)
            }
            _ => Ok(()),
        }
    }

    fn draw(&mut self, (name, number): (&str, Var), old: &[Held<Var>], new: &[Held<Var>]) -> Result<(), Refusal> {
        let place = |held: &Held<Var>| (self.slot(held.ledger), held.pool.0 as u32);
        let capped = new.iter().filter(|held| self.sides[place(held).0].state.cap_of(place(held).1).is_some());
        let (capped, mut added): (Vec<_>, BTreeMap<_, (usize, u8)>) = (capped.collect(), BTreeMap::new());
        capped.iter().for_each(|held| added.entry(place(held)).or_insert((0, held.leg)).0 += held.units.len());
        for held in old {
            added.entry(place(held)).and_modify(|(count, _)| *count = count.saturating_sub(held.units.len()));
        }
        let mut shares = Vec::new();
        for ((slot, pool), (count, leg)) in added {
            let cap = self.sides[slot].state.summary.v2.quotas.caps.get(&pool);
            let share = cap.filter(|cap| cap.is_open).ok_or((Reason::Busy, None))?.share(name);
            let quota = share.quota.checked_sub(count as u32).ok_or((Reason::MaxPerAccount, Some(leg)))?;
            shares.push((slot, pool, Share { quota, ..share }));
        }
        for (slot, pool, share) in shares {
            self.sides[slot].state.summary.v2.quotas.set_share(pool, name, share);
        }
        capped.into_iter().for_each(|held| self.note_owner(number, held));
        Ok(())
    }
}
