//! Moving the [quotas](crate::policy::quotas) of a cap between a ledger's partitions.

use std::collections::BTreeSet;

use chimera_ops::wire::PoolDigest;
use chimera_ops::{Reason, Units};
use chimera_types::{Height, PartitionId};

use crate::channels::Item;
use crate::policy::expiry::STEP_MS;
use crate::policy::owners::Owners;
use crate::policy::quotas::{Cap, Count, News, Round, Share, TRANSIT_MS};
use crate::pools::work::{RUNS_PER_WORK, lookup_work};
use crate::state::book::BookSummary;
use crate::state::side::Side;

/// A shared partition doesn't know its siblings, so it takes one turn in so many to gather a cap.
const TURNS: u64 = 3;

impl Side {
    pub fn cap_of(&self, pool: u32) -> Option<u32> {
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
        for pool in Vec::from_iter(self.summary.v2.policies.in_order().map(|(pool, _)| pool)) {
            self.restart_cap(pool);
        }
    }

    pub fn restart_cap(&mut self, pool: u32) {
        self.summary.v2.quotas.lift(pool);
        self.new_round(pool).into_iter().for_each(|item| self.receive(item));
    }

    /// The units of a pool that are booked, and those that a merge may give back to their bookings.
    pub(super) fn booked_units(&mut self, pool: u32, unsettled: u64) -> (Units, Units) {
        let mut booked = self.pools.present(pool).to_units().without(&self.pools.free(pool).to_units());
        if let Some(work) = self.summary.restoring.as_ref().and_then(|list| list.pools.get(&self.pools.name_text(pool)))
        {
            booked = booked.union(&work.taken);
        }
        let (releases, effects) = self.pools.releases(pool, unsettled);
        self.pools.work += ((booked.runs().len() + effects) / RUNS_PER_WORK) as u64;
        (booked, releases.into_iter().map(|(_, run)| run).collect())
    }

    pub fn owners<'a>(&'a self, book: &'a BookSummary) -> &'a Owners {
        self.summary.solo_owners.as_ref().unwrap_or(&book.v2.owners)
    }

    /// The units of a capped pool that an account is known to hold. `slot` is the side's place in `book`.
    pub fn held_by(&mut self, account: Option<u32>, pool: u32, (book, slot): (&BookSummary, usize)) -> Units {
        let Some(round) = self.summary.v2.quotas.round(pool) else { return Units::default() };
        let own = self.owners(book).found_so_far((slot, pool), round, account);
        self.pools.work += lookup_work(self.pools.fragments(pool)) + (own.runs().len() / RUNS_PER_WORK) as u64;
        let present = self.pools.present(pool).intersection(&own);
        present.without(&self.pools.free(pool).intersection(&present))
    }

    /// Those of a pool's `released` units that a merge may give back to this account.
    fn released_by(
        &mut self,
        account: Option<u32>,
        (pool, round): (u32, Round),
        released: Units,
        (book, slot): (&BookSummary, usize),
    ) -> Units {
        let (cessions, first_unsettled) = (&book.v3.cessions, self.summary.unsettled.first());
        let is_noted = cessions.since > 0 && first_unsettled.is_none_or(|block| block.height >= cessions.since);
        if !is_noted || self.seeks_owners(&book.v2.owners, slot) || released.is_empty() {
            return released;
        }
        let (mut others, mut runs) = (Units::default(), 0);
        for (_, units) in book.v2.owners.all((slot, pool), round).iter().filter(|(owner, _)| Some(*owner) != account) {
            (others, runs) = (others.union(&units.intersection(&released)), runs + released.runs().len());
        }
        for cession in cessions.above((slot, pool), self.summary.settled) {
            if Some(cession.from) == account {
                (others, runs) = (others.without(&cession.units), runs + cession.units.runs().len());
            }
        }
        self.pools.work += (runs / RUNS_PER_WORK) as u64;
        released.without(&others)
    }

    /// How many of a pool's `booked` and `released` units an account must stay charged for, and whether their owners are known.
    pub(super) fn used_by(
        &mut self,
        account: Option<u32>,
        (pool, cap): (u32, &Cap),
        (booked, released): (&Units, Units),
        (book, slot): (&BookSummary, usize),
    ) -> (u32, bool) {
        let own = self.owners(book).units_of((slot, pool), cap, account);
        let used = own.as_ref().map_or_else(|| booked.clone(), |own| own.intersection(booked));
        let released = self.released_by(account, (pool, cap.round), released, (book, slot));
        ((used.len() + released.without(&used).len()) as u32, own.is_some())
    }

    pub(super) fn tell(&mut self, to: PartitionId, (pool, round): (u32, Round), news: News) {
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
        let (mut told, recalls) = (Vec::new(), self.summary.rules.proves_refusals());
        if let (News::Grant(..), Some(quiet_ms)) = (&news, self.summary.outage.quiet_ms) {
            told.push((self.base, News::Quiet(self.partition, quiet_ms)));
        }
        match news {
            News::Quiet(from, quiet_ms) => {
                let until_ms = self.pools.time_ms.saturating_add(quiet_ms);
                return self.summary.v2.quotas.counts.quiet_until_ms.insert_mut(from, until_ms);
            }
            News::Grant(account, 0) if cap.is_open && recalls => {
                let account = self.unmask(account);
                let returned = self.give_back(&account, &mut cap);
                if self.summary.authority.accounts.contains_key(&account) && cap.share(&account).charged > 0 {
                    self.summary.v2.quotas.recalled.push((account.clone(), *digest));
                }
                told.extend((returned > 0).then_some((self.base, News::Return(account, returned, self.base))));
            }
            News::Return(alias, units, _)
                if recalls
                    && cap.shares.contains_key(&alias)
                    && !self.summary.authority.accounts.contains_key(&alias) =>
            {
                let recalled = cap.remainders.get(&alias).copied().unwrap_or(0);
                cap.remainders.insert_mut(alias, recalled.saturating_add(units.into()));
            }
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
                if recalls {
                    self.merge_alias(&account, &mut cap);
                }
                let remainder = cap.remainder(&account).saturating_add(units.into());
                let to = self.resolve(to);
                let knows_pool = !self.summary.rules.forms_a_star() || self.is_told_of(to, pool);
                let knows_account = !to.is_opened() || self.summary.openings.knows(to, &account);
                let can_grant = to == self.partition || (knows_pool && knows_account && self.may_grant_to(to));
                let granted = if can_grant { remainder.clamp(0, u32::MAX.into()) } else { 0 };
                cap.remainders.insert_mut(account.clone(), remainder - granted);
                if granted > 0 {
                    let share = Share { sent_ms: self.pools.time_ms, ..cap.share(&account) };
                    cap.shares.insert_mut(account.clone(), share);
                }
                told.extend((granted > 0).then_some((to, News::Grant(account, granted as u32))));
            }
            News::Grant(account, units) if cap.is_open => {
                if self.summary.rules.reuses_charges() && cap.has_older_bookings && self.partition != self.base {
                    cap.remainders.insert_mut(account.clone(), 0);
                }
                let share = cap.share(&account).grown(units);
                cap.shares.insert_mut(account, share);
            }
            News::Yield(each, listed) if cap.is_open => self.take_back(&mut cap, each.into(), listed),
            News::Count(account, from, count) => {
                return self.summary.v2.quotas.counts.latest.insert_mut((pool, account, from), count);
            }
            _ => return,
        }
        self.summary.v2.quotas.set(pool, cap);
        self.summary.outage.note_change(pool);
        for (to, news) in told {
            self.tell_ahead(to, pool);
            self.tell(to, (pool, round), news);
        }
    }

    /// Those that know of the pool.
    fn partitions(&self, pool: u32) -> BTreeSet<PartitionId> {
        self.holders(pool).into_iter().chain([self.partition]).collect()
    }

    /// A turn is long enough for what is released elsewhere to arrive by way of the base chain.
    pub fn has_turn_to_gather(&self, pool: u32) -> bool {
        let (all, turn) = (self.partitions(pool), self.pools.time_ms / (2 * TRANSIT_MS));
        if self.summary.rules.forms_a_star() {
            let is_private = self.partition == self.base && all.len() == 1;
            return is_private || (turn + self.partition.spread()).is_multiple_of(TURNS);
        }
        all.iter().nth((turn % all.len() as u64) as usize) == Some(&self.partition)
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
        // No quota is given out before the restored bookings are known. Another round follows then.
        if self.partition != self.base || self.summary.restoring.is_none() {
            self.tell(self.base, (pool, round), News::Report(self.partition, charged));
        }
    }

    /// Finishes the answers to the recalls of an import, with the charges for units that their accounts don't hold.
    /// Those that are `counted` may be unable to ask here what they do hold, so the base chain is told.
    pub fn return_recalled(&mut self, (book, slot): (&BookSummary, usize), counted: &BTreeSet<String>, is_joint: bool) {
        let unsettled = self.summary.unsettled_above(0).unwrap_or(self.block_start);
        for (account, pool) in std::mem::take(&mut self.summary.v2.quotas.recalled) {
            // If nothing can go yet, a later recall gets it.
            _ = self.return_quota((&account, self.base), &[(pool, 0)], (book, slot), unsettled);
            if let Some(pool) = self.pools.find(&pool).filter(|_| counted.contains(&account)) {
                self.tell_count(account, pool, (book, slot), is_joint);
            }
        }
    }

    fn tell_count(&mut self, account: String, pool: u32, (book, slot): (&BookSummary, usize), is_joint: bool) {
        let held = self.held_by(book.accounts.get(&account).copied(), pool, (book, slot));
        let (units, through) = match is_joint {
            true => (held.len() as u32, Height::MAX),
            false => (self.beyond_doubt(pool, &held, book).len() as u32, self.summary.settled),
        };
        let received = self.summary.channels.get(&self.base).map_or(0, |channel| channel.head.received);
        if let Some(round) = self.summary.v2.quotas.round(pool).filter(|_| units > 0) {
            let count = Count { units, received, through };
            self.tell(self.base, (pool, round), News::Count(account, self.partition, count));
        }
    }

    /// Those of a pool's `booked` units that no merge can void, and whose holds aren't overdue.
    fn beyond_doubt(&self, pool: u32, booked: &Units, book: &BookSummary) -> Units {
        // A replica that was restored there doesn't know what the blocks up to a snapshot took.
        if booked.is_empty() || self.summary.is_unsettled_at(self.summary.frozen_at) {
            return Units::default();
        }
        let taken = self.summary.unsettled_above(0).map(|start| self.pools.taken_since(pool, start));
        let overdue = book.deadlines.overdue(self.ledger, pool, self.pools.time_ms.next_multiple_of(STEP_MS));
        booked.without(&taken.unwrap_or_default()).without(&overdue)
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
        let (mut result, mut told) = (Err(Reason::MaxPerAccount), BTreeSet::new());
        for &(digest, count) in wanted {
            let Some(pool) = self.pools.find(&digest).filter(|&pool| self.cap_of(pool).is_some()) else { continue };
            let Some(cap) = self.summary.v2.quotas.caps.get(&pool).filter(|cap| cap.is_open).cloned() else {
                result = result.or(Err(Reason::Busy));
                continue;
            };
            let ((booked, released), Share { quota, charged, sent_ms }) =
                (self.booked_units(pool, unsettled), cap.share(account));
            let (used, is_known) =
                self.used_by(book.accounts.get(account).copied(), (pool, &cap), (&booked, released), (book, slot));
            if self.summary.rules.proves_refusals() && self.partition == self.base {
                self.recall((account, to), pool, &mut told);
            }
            let cap = self.summary.v2.quotas.caps.get(&pool).cloned().unwrap_or(cap);
            let spared = if to == self.partition { 0 } else { quota.min(count.into()).max(quota / 2) };
            let returned = spared + charged.saturating_sub(quota).saturating_sub(used);
            if returned > 0 || (self.partition == self.base && cap.remainder(account) > 0) {
                let share = Share { quota: quota - spared, charged: charged - returned, sent_ms: self.pools.time_ms };
                self.summary.v2.quotas.set_share(pool, account, share);
                self.tell(self.base, (pool, cap.round), News::Return(account.into(), returned, to));
                result = Ok(());
            } else if !is_known {
                result = result.or(Err(Reason::Busy));
            } else if self.pools.time_ms < sent_ms.saturating_add(TRANSIT_MS) && result == Err(Reason::MaxPerAccount) {
                result = Err(Reason::Unsettled);
            }
        }
        result
    }
}
