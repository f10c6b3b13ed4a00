//! A side that has long been solo is told no closures or rules until after its merge. Its units are what it says, but the base
//! chain tells which of them are for sale.

use std::collections::BTreeMap;

use chimera_inventory::{Inventory, PoolView, View};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{OpError, Operation, Outcome, PoolRules, Tally, Units};
use chimera_types::LedgerId;

use crate::errors;
use crate::queries::Read;
use crate::view::ReadView;

/// At the base chain.
pub fn renew(own: &mut PoolView, (ledger, pool): (LedgerId, &PoolDigest), view: ReadView) -> Result<(), OpError> {
    if own.is_stale {
        let policy = view.replica.app().present_policy(ledger, pool);
        own.put_under(&policy.filter(|_| view.is_ready(None) && !view.is_lagging).ok_or_else(errors::behind)?);
    }
    Ok(())
}

/// Corrects the answer to `read_pool`.
pub fn show(PoolView { free, pending, closed, rules, capacity, .. }: PoolView, answer: &mut Outcome) {
    let counts = matches!(answer.free, Some(Tally::Count(_)));
    (answer.free, answer.pending) = (Some(Tally::of(&free, counts)), Some(Tally::of(&pending, counts)));
    answer.capacity = capacity;
    answer.closed = (!closed.is_empty()).then(|| Tally::of(&closed, counts));
    answer.rules = Some(rules).filter(|rules| *rules != PoolRules::default());
}

/// What a page of a search rests on.
pub struct StalePage {
    pools: BTreeMap<String, PoolView>,
    /// The pools whose common units it counts.
    in_all: Vec<String>,
}

impl StalePage {
    /// In the page's partition. There is none if the page is right as it is.
    pub fn of(page: &Outcome, read: &Read, (app, state, ledger): (&Inventory, View, LedgerId)) -> Option<StalePage> {
        let Some(Operation::Search(search)) = read.op().filter(|_| app.is_stale(state, ledger)) else { return None };
        let in_all = if search.same_units { search.pools.clone() } else { Vec::new() };
        let names = page.pools.iter().flatten().map(|counts| &counts.pool).chain(&in_all);
        let pools = names.map(|name| (name.clone(), app.read_pool(state.at(read.begun_ms), ledger, name))).collect();
        Some(StalePage { pools, in_all })
    }

    /// At the base chain.
    pub fn correct(mut self, page: &mut Outcome, ledger: LedgerId, view: ReadView) -> Result<(), OpError> {
        let stale = page.pools.iter_mut().flatten().filter(|counts| self.pools[&counts.pool].is_stale);
        let stale = Vec::from_iter(stale);
        for (name, own) in &mut self.pools {
            renew(own, (ledger, &PoolDigest::of(name)), view)?;
        }
        for counts in stale {
            let PoolView { free, pending, closed, rules, capacity, .. } = &self.pools[&counts.pool];
            [counts.free, counts.pending, counts.closed] = [free, pending, closed].map(|units| units.len() as u32);
            counts.show_rules(rules.clone(), *capacity);
        }
        let in_all = self.in_all.iter().fold(Units::every(), |all, name| all.intersection(&self.pools[name].free));
        page.free.iter_mut().for_each(|free| *free = Tally::of(&in_all, true));
        Ok(())
    }
}
