//! What an operator does to its own side.

use std::collections::BTreeSet;
use std::ops::Range;

use chimera_ops::codec::Var;
use chimera_ops::limits::POOLS_PER_OPERATION_MAX;
use chimera_ops::wire::{Amount, Body, Command, PoolDigest};
use chimera_ops::{Author, Business, Held, Lot, Reason, Sent, Units};
use chimera_types::{Height, Network, PartitionId, ValidatorSet};

use crate::channel::Item;
use crate::pools::Change;
use crate::prepare::UNKNOWN_POOL;
use crate::receipts::{Leaves, abridged, repeated};
use crate::records::{Answer, Head, Name, Ordinal, Role};
use crate::side::{Account, Side};
use crate::validators;

pub const ACCOUNTS_MAX: usize = 4_096;
/// One move stops at the pool that would take it past this many separate ranges of units.
pub const MOVE_RANGES_MAX: usize = 1 << 16;
const PAGE_POOLS: u32 = POOLS_PER_OPERATION_MAX as u32;

/// The state that a block gives one ledger's own business.
pub struct Office<'a> {
    pub network: &'a Network,
    pub partition: PartitionId,
    pub height: Height,
    pub side: &'a mut Side,
    /// Where the effects of unsettled blocks, this one included, start in the journal.
    pub unsettled: u64,
    /// The set that this block hands over to.
    pub next_set: &'a mut Option<ValidatorSet>,
}

/// An operation's outcome, as it is built up.
#[derive(Default)]
struct Report {
    business: Business,
    holds: Vec<Held<Var>>,
}

impl Office<'_> {
    pub fn run(&mut self, author: &Author, commands: &[Command], scratch: &mut Vec<u8>, leaves: &mut Leaves) {
        for Command { key, body } in commands {
            let (name, operation) = (Name { account: Var(0), key: key.clone() }, body.digest(scratch));
            let probe = self.side.keys.probe(name.account, key);
            let found = self.side.keys.find_at(probe, &name, Ordinal::MAX);
            let (height, answer) = repeated(&self.side.keys, &found, &operation).unwrap_or_else(|| {
                let mut answer =
                    Answer { operation: abridged(&operation), index: leaves.next_index(), ..Answer::default() };
                let mut report = Report::default();
                answer.verdict.reason = self.apply(body, &mut report).err();
                answer.verdict.business = Some(Box::new(report.business));
                answer.holds.extend(report.holds);
                answer
                    .others
                    .extend(self.side.named_pools(body).into_iter().map(|pool| (self.side.ledger, Var(pool.into()))));
                let role = match *body {
                    Body::Move { to, .. } | Body::MoveAll { to, .. } => Role::Release(Some(to)),
                    Body::Withdraw { .. } => Role::Release(None),
                    _ => Role::Business,
                };
                let head = Head { name, height: Var(self.height), hold_until: Var(0), role };
                self.side.keys.append(probe, &head, Some(&answer), self.side.pools.time_ms);
                (head.height, answer)
            });
            leaves.push((author, key, &operation), height, &answer, |_, pool| self.side.pools.get(pool).digest);
        }
    }

    fn apply(&mut self, body: &Body, report: &mut Report) -> Result<(), Reason> {
        match body {
            Body::Stock { pools, units, to } => self.stock(pools, units, *to, report),
            Body::Move { pools, amount, to } => self.release_listed(pools, amount, (*to, Item::Units), report),
            Body::MoveAll { page, to } => self.move_all(*page, *to, report),
            Body::Withdraw { pools, amount } => {
                self.release_listed(pools, amount, (self.network.base_chain(self.side.ledger), Item::Withdrawn), report)
            }
            Body::Retire { pools } => {
                let name = |digest| self.side.pools.find(digest).map(|pool| self.side.pools.name_text(pool));
                let names: Vec<_> = pools.iter().map(name).collect::<Option<_>>().ok_or(Reason::UnknownPool)?;
                names.into_iter().for_each(|name| self.broadcast(Item::Retire(name), report));
                Ok(())
            }
            Body::AdmitAccount { account, identities } => {
                self.edit_account(account, true, report, |account| account.identities = identities.clone())
            }
            Body::LimitAccount { account, max_units } => {
                self.edit_account(account, false, report, |account| account.max_units = *max_units)
            }
            Body::SuspendAccount { account, suspended } => {
                self.edit_account(account, false, report, |account| account.suspended = *suspended)
            }
            Body::RotateOperator { identities } => {
                self.broadcast(Item::Operators(identities.clone()), report);
                Ok(())
            }
            Body::SetValidators { changes, min_margin, require_overlap } => {
                let next = validators::successor(&self.side.summary.set, self.next_set);
                let next = validators::changed(next, changes, *min_margin, *require_overlap, self.network.scheme());
                report.business.epoch = Some(self.next_set.insert(next.ok_or(Reason::InvalidValidators)?).id.epoch);
                Ok(())
            }
            // No valid batch of an operator has these.
            Body::Book(_) | Body::Cancel(_) | Body::Confirm(_) => Err(Reason::UnknownAccount),
        }
    }

    fn deliver(&mut self, to: PartitionId, item: Item, report: &mut Report) {
        if to == self.partition {
            return self.side.receive(item);
        }
        let sent = &mut report.business.sent;
        sent.retain(|sent| sent.to != to);
        sent.push(Sent { to, count: self.side.send(to, &item) });
    }

    /// Delivers an item to every partition of the ledger.
    fn broadcast(&mut self, item: Item, report: &mut Report) {
        let peers: Vec<_> = self.side.summary.channels.keys().copied().collect();
        peers.into_iter().chain([self.partition]).for_each(|to| self.deliver(to, item.clone(), report));
    }

    fn edit_account(
        &mut self,
        name: &str,
        may_create: bool,
        report: &mut Report,
        edit: impl FnOnce(&mut Account),
    ) -> Result<(), Reason> {
        let accounts = &self.side.summary.authority.accounts;
        let mut account = match accounts.get(name) {
            Some(account) => account.clone(),
            None if !may_create => return Err(Reason::UnknownAccount),
            None if accounts.len() >= ACCOUNTS_MAX => return Err(Reason::TooManyAccounts),
            None => Account::default(),
        };
        edit(&mut account);
        self.broadcast(Item::Account(name.into(), account), report);
        Ok(())
    }

    fn stock(&mut self, names: &[String], units: &Units, to: PartitionId, report: &mut Report) -> Result<(), Reason> {
        let (pools, mut seen) = (&self.side.pools, BTreeSet::new());
        for name in names {
            let pool = pools.find(&PoolDigest::of(name));
            if pool.is_some_and(|pool| pools.get(pool).is_retired()) {
                return Err(Reason::Retired);
            }
            let issued = pool.and_then(|pool| pools.issued(pool));
            if !seen.insert(name) || issued.is_some_and(|issued| issued.intersects(units)) {
                return Err(Reason::AlreadyStocked);
            }
        }
        for name in names {
            let pool = self.side.pools.find_or_create(name);
            self.side.pools.change(pool, Change::Issue, units);
            self.deliver(to, Item::Units(Lot { pool: name.clone(), units: units.clone() }), report);
        }
        Ok(())
    }

    /// Takes what `pick` chooses among each pool's movable units out of the partition, and reports it as holds.
    fn release(
        &mut self,
        pools: impl Iterator<Item = u32>,
        pick: impl Fn(Units) -> Units,
        (to, item): (PartitionId, fn(Lot) -> Item),
        report: &mut Report,
    ) {
        let mut ranges = 0;
        for pool in pools {
            let units = pick(self.side.pools.movable(pool, self.unsettled));
            ranges += units.runs().len();
            if ranges > MOVE_RANGES_MAX {
                break;
            }
            if !units.is_empty() && !self.side.pools.get(pool).is_retired() {
                self.side.pools.change(pool, Change::Leave, &units);
                self.deliver(to, item(Lot { pool: self.side.pools.name_text(pool), units: units.clone() }), report);
                report.holds.push(Held { leg: 0, ledger: self.side.ledger, pool: Var(pool.into()), units });
            }
        }
    }

    fn release_listed(
        &mut self,
        digests: &[PoolDigest],
        amount: &Amount,
        destination: (PartitionId, fn(Lot) -> Item),
        report: &mut Report,
    ) -> Result<(), Reason> {
        let open = |digest| self.side.pools.find(digest).filter(|&pool| !self.side.pools.get(pool).is_retired());
        let pools: Vec<u32> = digests.iter().filter_map(open).collect();
        let pick = |movable: Units| match amount {
            Amount::UpTo(count) => movable.lowest(*count as usize),
            Amount::Units(units) => movable.intersection(units),
        };
        self.release(pools.iter().copied(), pick, destination, report);
        match amount {
            _ if !report.holds.is_empty() => Ok(()),
            _ if pools.is_empty() => Err(Reason::UnknownPool),
            Amount::UpTo(_) => Err(Reason::SoldOut),
            Amount::Units(_) => Err(Reason::UnitUnavailable),
        }
    }

    fn move_all(&mut self, page: u32, to: PartitionId, report: &mut Report) -> Result<(), Reason> {
        self.release(self.side.page(page), |movable| movable, (to, Item::Units), report);
        let lot = |held: Held<Var>| Lot { pool: self.side.pools.name_text(held.pool.0 as u32), units: held.units };
        report.business.moved = report.holds.drain(..).map(lot).collect();
        report.business.pages = Some(self.side.pools.mark().count.div_ceil(PAGE_POOLS));
        if report.business.moved.is_empty() { Err(Reason::SoldOut) } else { Ok(()) }
    }
}

impl Side {
    /// The pools until whose retirement the operation's key is kept.
    pub fn named_pools(&self, body: &Body) -> Vec<u32> {
        let pools = &self.pools;
        match body {
            Body::Stock { pools: names, .. } => {
                names.iter().map(|name| pools.find(&PoolDigest::of(name)).unwrap_or(UNKNOWN_POOL)).collect()
            }
            Body::Move { pools: digests, .. }
            | Body::Withdraw { pools: digests, .. }
            | Body::Retire { pools: digests } => {
                digests.iter().map(|digest| pools.find(digest).unwrap_or(UNKNOWN_POOL)).collect()
            }
            Body::MoveAll { page, .. } => {
                let page = self.page(*page);
                let yet_to_come = (page.len() < POOLS_PER_OPERATION_MAX).then_some(UNKNOWN_POOL);
                page.chain(yet_to_come).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The pools of one page of a move of all.
    fn page(&self, page: u32) -> Range<u32> {
        let start = page.saturating_mul(PAGE_POOLS);
        start..self.pools.mark().count.min(start.saturating_add(PAGE_POOLS))
    }
}
