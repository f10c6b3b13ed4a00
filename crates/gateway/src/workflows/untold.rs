//! Completes a read with the shared pools that its partition hasn't been told of.
//!
//! Those can be booked there all the same, so a search lists them and a read shows their rules. The base chain has both.

use chimera_inventory::View;
use chimera_ops::limits::PAGE_DEFAULT;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Outcome, PoolCounts, Search};
use chimera_types::{LedgerId, PartitionId};

use crate::view::ReadView;

/// A search with `containing` goes through its partition's pools by number, and then through the base chain's from here on.
const ON_BASE_CHAIN: u32 = 1 << 31;

/// At the base chain, for `read_pool`.
pub fn add_rules(answer: &mut Outcome, (ledger, pool): (LedgerId, PoolDigest), view: ReadView) {
    let rules = view.replica.app().read_pool_by_digest(View::Decided, ledger, &pool).rules;
    answer.rules = rules.shared.then_some(rules);
}

/// At the base chain, for a page from partition `home`.
pub fn add_pools(page: &mut Outcome, search: &Search, (home, ledger): (PartitionId, LedgerId), view: ReadView) {
    let (app, limit) = (view.replica.app(), search.limit.unwrap_or(PAGE_DEFAULT) as usize);
    let (pools, next) = (page.pools.get_or_insert_default(), &mut page.next);
    let emptied = |pool| PoolCounts { free: 0, booked: 0, pending: 0, closed: 0, ..pool };
    match search.scope(view.network, home) {
        None if search.prefix.is_none() => {
            for own in pools.iter_mut().filter(|own| !own.shared && app.is_shared(ledger, &PoolDigest::of(&own.pool))) {
                own.show_rules(app.read_pool(View::Decided, ledger, &own.pool).rules);
            }
        }
        None => {
            let more = app.search_shared(ledger, search, None);
            *next = next.take().into_iter().chain(more.next).min();
            pools.extend(more.pools.into_iter().map(emptied));
            pools.sort_by(|one, other| one.pool.cmp(&other.pool));
            pools.dedup_by(|later, own| later.pool == own.pool);
            pools.retain(|found| next.as_ref().is_none_or(|last| found.pool <= *last));
            if pools.len() > limit {
                pools.truncate(limit);
                *next = pools.last().map(|last| last.pool.clone());
            }
        }
        Some(scope) if next.is_none() => {
            let position = scope.position(search.cursor.as_deref()).ok().flatten().and_then(|text| text.parse().ok());
            let cursor = Some(position.unwrap_or(0u32).saturating_sub(ON_BASE_CHAIN).to_string());
            let rest = Search { cursor, limit: Some((limit - pools.len()) as u32), ..search.clone() };
            let more = app.search_shared(ledger, &rest, Some(home));
            pools.extend(more.pools.into_iter().map(emptied));
            *next = more.next.and_then(|number| Some(scope.cursor(ON_BASE_CHAIN + number.parse::<u32>().ok()?)));
        }
        Some(_) => {}
    }
}
