//! Completes a read with the shared pools that its partition hasn't been told of.
//!
//! Those can be booked there all the same, so a search lists them and a read shows their rules. The base chain has both.

use chimera_inventory::{Inventory, Moment, PoolView, View};
use chimera_ops::limits::PAGE_DEFAULT;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{CursorScope, Outcome, PoolCounts, Search};
use chimera_types::LedgerId;

use super::stale;
use crate::errors;
use crate::queries::{SharedPools, Untold};
use crate::view::ReadView;

/// A search with `containing` goes through its partition's pools by number, and then through the base chain's. From then on
/// its position has this bit, the base chain's number below that, and above it how many pools it has seen at home.
const ON_BASE_CHAIN: u64 = 1 << 31;

/// Those two numbers, once it has come so far.
fn position(search: &Search, scope: &CursorScope) -> Option<(u32, u32)> {
    let position: u64 = scope.position(search.cursor.as_deref()).ok()??.parse().ok()?;
    (position & ON_BASE_CHAIN != 0).then_some(((position >> 32) as u32, (position % ON_BASE_CHAIN) as u32))
}

fn emptied(pool: PoolCounts) -> PoolCounts {
    PoolCounts { free: 0, booked: 0, pending: 0, closed: 0, ..pool }
}

/// At the base chain, for a search with `containing` that has passed its partition's own pools.
pub fn shared_pools(search: &Search, scope: &CursorScope, ledger: LedgerId, view: ReadView) -> SharedPools {
    let (app, cursor) = (view.replica.app(), position(search, scope).map(|(_, number)| number.to_string()));
    let page = app.search_shared(ledger, &Search { cursor, ..search.clone() });
    let numbered = |pool: PoolCounts| Some((app.pool_number(ledger, &PoolDigest::of(&pool.pool))?, emptied(pool)));
    (page.pools.into_iter().filter_map(numbered).collect(), page.next.and_then(|number| number.parse().ok()))
}

/// Fills a page with those of them that the search hasn't met at home. Only the partition can tell which, since it may have
/// pulled some meanwhile. `home` has its state, if it has opened.
pub fn fill(
    page: &mut Outcome,
    (search, scope): (&Search, &CursorScope),
    (shared, rest): &SharedPools,
    home: Option<(&Inventory, Moment, LedgerId)>,
) {
    let count = || home.map_or(0, |(app, at, ledger)| app.pool_count(at, ledger));
    let seen = position(search, scope).map_or_else(count, |(seen, _)| seen);
    let number =
        |pool: &PoolCounts| home.and_then(|(app, _, ledger)| app.pool_number(ledger, &PoolDigest::of(&pool.pool)));
    let at_home = |pool: &PoolCounts| {
        let (app, at, ledger) = home.filter(|_| number(pool).is_some_and(|number| number < count()))?;
        let (pools, prefix, containing, cursor) = (vec![pool.pool.clone()], None, None, None);
        app.search(at, ledger, &Search { pools, prefix, containing, cursor, ..search.clone() }).pools.pop()
    };
    let mut unseen = shared.iter().filter(|(_, pool)| number(pool).is_none_or(|number| number >= seen));
    let pools = page.pools.get_or_insert_default();
    let room = search.limit.unwrap_or(PAGE_DEFAULT) as usize - pools.len();
    pools.extend(unseen.by_ref().take(room).map(|(_, pool)| at_home(pool).unwrap_or_else(|| pool.clone())));
    let next = unseen.next().map(|&(number, _)| number).or(*rest);
    page.next = next.map(|number| scope.cursor(u64::from(seen) << 32 | ON_BASE_CHAIN | u64::from(number)));
}

/// At the base chain, for `read_pool`.
pub fn complete(mut untold: Untold, view: ReadView) -> Outcome {
    if view.replica.has_left() {
        return without_base_chain(untold);
    }
    let Untold { ledger, pool, ref mut answer, .. } = untold;
    if let Some(mut own) = untold.stale {
        match stale::renew(&mut own, (ledger, &pool), view) {
            Ok(()) => stale::show(own, answer),
            Err(error) => return Outcome::error(None, error),
        }
    } else {
        let PoolView { rules, capacity, .. } = view.replica.app().read_pool_by_digest(View::Decided, ledger, &pool);
        (answer.rules, answer.capacity) = (rules.shared.then_some(rules), capacity);
    }
    cite(answer, ledger, view);
    untold.answer
}

pub fn without_base_chain(untold: Untold) -> Outcome {
    if untold.stale.is_some() { Outcome::error(None, errors::stale_policies()) } else { untold.answer }
}

/// Has an answer's token cover what it takes from the base chain.
pub fn cite(answer: &mut Outcome, ledger: LedgerId, view: ReadView) {
    let app = view.replica.app();
    answer.token = answer.token.take().map(|token| token.and(app.place_at(Some(ledger), app.height(Some(ledger)))));
}

/// At the base chain, for any other search. If that lists its pools, those at these positions are `untold`.
pub fn add_pools(page: &mut Outcome, (search, untold): (&Search, &[usize]), ledger: LedgerId, view: ReadView) {
    let (app, limit) = (view.replica.app(), search.limit.unwrap_or(PAGE_DEFAULT) as usize);
    let (pools, next) = (page.pools.get_or_insert_default(), &mut page.next);
    if search.beginning().is_none() {
        for &at in untold {
            let PoolView { rules, capacity, .. } = app.read_pool(View::Decided, ledger, &pools[at].pool);
            if rules.shared {
                pools[at].show_rules(rules, capacity);
            }
        }
        return;
    }
    let more = app.search_shared(ledger, search);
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
