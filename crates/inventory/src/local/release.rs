//! Taking free units out of a partition, for a move or a withdrawal.
//!
//! A unit that an unsettled block freed can't leave, since a merge may give it back to its booking. An operation that
//! needs such units is put off: it stores nothing, and its gateway sends it again.

use std::ops::Range;

use chimera_ops::codec::Var;
use chimera_ops::limits::{POOLS_PER_OPERATION_MAX, UNITS_PER_POOL_MAX};
use chimera_ops::wire::{Amount, Body, PoolDigest};
use chimera_ops::{Held, Lot, MoveBody, Reason, Units, WithdrawBody};
use chimera_types::PartitionId;

use crate::channels::Item;
use crate::local::{Local, Report};
use crate::pools::change::Change;
use crate::pools::picking::{Pick, RANGES_MAX};
use crate::pools::work::RUNS_PER_WORK;
use crate::state::side::Side;

const PAGE_POOLS: u32 = POOLS_PER_OPERATION_MAX as u32;
const EVERY_UNIT: Amount = Amount::UpTo(UNITS_PER_POOL_MAX as u32);

/// The most runs that a move or a withdrawal can take from pools with this many each.
pub fn most_runs(body: &Body, fragments: impl Iterator<Item = usize>) -> usize {
    let (each, listed) = match body {
        Body::Move(MoveBody { amount, .. }) | Body::Withdraw(WithdrawBody { amount, .. }) => {
            let listed = if let Amount::Units(units) | Amount::Strict { among: units, .. } = amount {
                units.runs().len()
            } else {
                0
            };
            (amount.most(), listed)
        }
        _ => (UNITS_PER_POOL_MAX, 0),
    };
    RANGES_MAX.min(fragments.map(|runs| each.min(runs + listed)).sum())
}

impl Local<'_> {
    /// Takes `amount` of each pool's settled free units out of the partition, and reports it as holds.
    fn release(
        &mut self,
        numbers: impl Iterator<Item = u32>,
        amount: &Amount,
        (to, item): (PartitionId, fn(Lot) -> Item),
        report: &mut Report,
    ) {
        let (pools, is_whole) = (&mut self.side.pools, self.side.summary.rules.releases_every_unit());
        let (journal, mut ranges, mut awaits) = (pools.mark().journal, 0, false);
        for pool in numbers {
            let is_retired = pools.get(pool).is_retired();
            if is_retired && is_whole {
                continue;
            }
            let pick = pools.pick(pool, amount, &self.awaited);
            pools.work += (pick.runs_seen / RUNS_PER_WORK) as u64;
            ranges += pick.units.runs().len();
            if ranges > RANGES_MAX {
                report.remarks.more = is_whole;
                break;
            }
            report.remarks.unsettled |= pick.is_short && is_whole;
            awaits |= pick.awaits && is_whole;
            if !pick.units.is_empty() && !is_retired {
                pools.change(pool, Change::Leave, &pick.units);
                report.holds.push(Held { leg: 0, ledger: self.side.ledger, pool: Var(pool.into()), units: pick.units });
            }
        }
        if awaits {
            pools.undo_to(journal);
            report.holds.clear();
        }
        for at in 0..report.holds.len() {
            let lot = self.side.lot(&report.holds[at]);
            self.deliver(to, item(lot), report);
        }
        report.is_put_off = report.holds.is_empty() && report.remarks.unsettled;
    }

    /// Never stops halfway, since a second operation could not keep the conditions.
    fn release_strictly(
        &mut self,
        numbers: &[u32],
        amount: &Amount,
        (to, item): (PartitionId, fn(Lot) -> Item),
        report: &mut Report,
    ) -> Result<(), Reason> {
        let (picks, runs_seen) = self.side.pools.pick_strictly(numbers, amount, &self.awaited);
        self.side.pools.work += (runs_seen / RUNS_PER_WORK) as u64;
        let picks = picks.ok_or(Reason::TooComplex)?;
        report.remarks.unsettled = picks.iter().any(|pick| pick.is_short);
        let is_empty = picks.iter().all(|pick| pick.units.is_empty());
        report.is_put_off = picks.iter().any(|pick| pick.awaits) || (is_empty && report.remarks.unsettled);
        for (&pool, Pick { units, .. }) in
            numbers.iter().zip(picks).take_while(|_| !report.is_put_off).collect::<Vec<_>>()
        {
            if !units.is_empty() {
                self.side.pools.change(pool, Change::Leave, &units);
                let held = Held { leg: 0, ledger: self.side.ledger, pool: Var(pool.into()), units };
                self.deliver(to, item(self.side.lot(&held)), report);
                report.holds.push(held);
            }
        }
        Ok(())
    }

    pub fn release_listed(
        &mut self,
        digests: &[PoolDigest],
        amount: &Amount,
        destination: (PartitionId, fn(Lot) -> Item),
        report: &mut Report,
    ) -> Result<(), Reason> {
        let pools = self.side.open_pools(digests);
        match amount {
            Amount::Strict { .. } if pools.len() < digests.len() => return Err(Reason::UnknownPool),
            Amount::Strict { .. } => self.release_strictly(&pools, amount, destination, report)?,
            _ => self.release(pools.iter().copied(), amount, destination, report),
        }
        match amount {
            _ if !report.holds.is_empty() => Ok(()),
            _ if report.is_put_off => Err(Reason::Unsettled),
            _ if pools.is_empty() => Err(Reason::UnknownPool),
            Amount::UpTo(_) => Err(Reason::SoldOut),
            Amount::Strict { among, .. } if *among == Units::every() => Err(Reason::SoldOut),
            Amount::Units(_) | Amount::Strict { .. } => Err(Reason::UnitUnavailable),
        }
    }

    pub fn move_all(&mut self, page: u32, to: PartitionId, report: &mut Report) -> Result<(), Reason> {
        self.release(self.side.page(page), &EVERY_UNIT, (to, Item::Units), report);
        // While a partner is dark no verdict comes, and the other pages must not wait for one.
        report.is_put_off &= self.is_joint;
        report.business.moved = report.holds.drain(..).map(|held| self.side.lot(&held)).collect();
        report.business.pages = Some(self.side.pools.mark().count.div_ceil(PAGE_POOLS));
        match (report.business.moved.is_empty(), report.remarks.unsettled) {
            (false, _) => Ok(()),
            (true, true) => Err(Reason::Unsettled),
            (true, false) => Err(Reason::SoldOut),
        }
    }
}

impl Side {
    pub fn lot(&self, held: &Held<Var>) -> Lot {
        Lot { pool: self.pools.name_text(held.pool.0 as u32), units: held.units.clone() }
    }

    /// The pools of one page of a move of all.
    pub fn page(&self, page: u32) -> Range<u32> {
        let start = page.saturating_mul(PAGE_POOLS);
        start..self.pools.mark().count.min(start.saturating_add(PAGE_POOLS))
    }

    fn open_pools(&self, digests: &[PoolDigest]) -> Vec<u32> {
        let (mut seen, once) = (std::collections::BTreeSet::new(), self.summary.rules.releases_every_unit());
        let open = |digest| self.pools.find(digest).filter(|&pool| !self.pools.get(pool).is_retired());
        digests.iter().filter_map(open).filter(|&pool| seen.insert(pool) || !once).collect()
    }

    /// Whether a solo block would put this operation off, if it settled nothing.
    pub fn would_put_off(&self, body: &Body) -> bool {
        let (Body::Move(MoveBody { pools, amount, .. }) | Body::Withdraw(WithdrawBody { pools, amount })) = body else {
            return matches!(body, Body::RevokeBooking(_));
        };
        let Some(start) = self.summary.unsettled_above(0) else { return false };
        if let Amount::Strict { .. } = amount {
            let (picks, _) = self.pools.pick_strictly(&self.open_pools(pools), amount, &(start..start));
            return picks.is_some_and(|all| {
                all.iter().all(|pick| pick.units.is_empty()) && all.iter().any(|pick| pick.is_short)
            });
        }
        let mut picks = self.open_pools(pools).into_iter().map(|pool| self.pools.pick(pool, amount, &(start..start)));
        picks.try_fold(false, |short, pick| pick.units.is_empty().then_some(short | pick.is_short)) == Some(true)
    }
}
