//! Judges options as bookings would be.
//!
//! A base chain has every pool's rules, and names its holders. Units have numbers, so one that moves between two looks
//! still counts once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use chimera_ops::limits::POOLS_PER_OPERATION_MAX;
use chimera_ops::wire::{Body, Bundle, PoolDigest, PoolRef, Want};
use chimera_ops::{Availability, Check, Consistency, OpError, Operation, Outcome, Reason, Units};
use chimera_types::{LedgerId, PartitionId};
use futures_util::future::{join_all, try_join_all};

use super::span::{Answered, PART_WAIT_MAX, Span};
use super::stock::{Pools, Site, Stock};
use crate::errors;
use crate::view::ReadView;

/// Options of one ledger, with few enough pools for one turn of a partition.
#[derive(Default)]
struct Group {
    /// Each with its position in the request.
    options: Vec<(usize, Bundle)>,
    pools: Pools,
}

/// What the partitions have shown of a group's pools.
struct Findings {
    options: Arc<[(usize, Bundle)]>,
    /// For each option.
    broken_rules: Vec<Option<Reason>>,
    base: PartitionId,
    home: PartitionId,
    stocks: BTreeMap<PartitionId, Stock>,
    silent: Vec<PartitionId>,
}

pub async fn judge(span: &Span, check: &Check) -> Answered {
    let groups =
        groups(span, check)?.into_iter().flat_map(|(site, groups)| groups.into_iter().map(move |group| (site, group)));
    let looks = Vec::from_iter(groups.map(|(site, group)| look(span, site, group)));
    let all = try_join_all(looks).await?;
    let mut options = BTreeMap::new();
    let mut unread = BTreeSet::from_iter(all.iter().flat_map(|findings| findings.silent.iter().copied()));
    for findings in &all {
        let bar = all.iter().filter(|other| other.home == findings.home).find_map(Findings::bar);
        for ((at, bundle), rule) in findings.options.iter().zip(&findings.broken_rules) {
            let verdict = findings.judge(bundle, bar, *rule);
            if matches!(verdict.reason, Some(Reason::SoldOut | Reason::UnitUnavailable)) {
                unread.extend(findings.unseen(bundle));
            }
            options.insert(*at, verdict);
        }
    }
    let homes = BTreeMap::from_iter(
        all.iter().filter_map(|one| Some(((one.base, one.home), one.stocks.get(&one.home)?.token.as_ref()?))),
    );
    Ok(Outcome { options: Some(options.into_values().collect()), ..span.outcome(homes.into_values(), unread) })
}

/// By ledger, and the partition in which they would be booked.
fn groups(span: &Span, check: &Check) -> Result<BTreeMap<(LedgerId, PartitionId), Vec<Group>>, OpError> {
    let mut all = BTreeMap::new();
    for (at, option) in check.options.iter().enumerate() {
        let home = check.home(at, &span.network)?;
        // A member with no option may still bar the account.
        for &ledger in span.network.ledgers_of(home).iter() {
            all.entry((ledger, home)).or_insert_with(|| vec![Group::default()]);
        }
        let Body::Book(bundle) = Operation::Book(check.booking(at)).compile(&span.network, None)?.body else {
            unreachable!("a booking compiles to a bundle")
        };
        let groups = all.entry((bundle.choices[0].ledger, home)).or_default();
        let has_room = |last: &mut Group| last.pools.len() + option.pools.len() <= POOLS_PER_OPERATION_MAX;
        let mut group = groups.pop_if(has_room).unwrap_or_default();
        group.pools.extend(digests(&bundle).copied().zip(option.pools.iter().cloned()));
        group.options.push((at, bundle));
        groups.push(group);
    }
    Ok(all)
}

fn digests(bundle: &Bundle) -> impl Iterator<Item = &PoolDigest> {
    bundle.pools.iter().filter_map(|pool| if let PoolRef::Digest(digest) = pool { Some(digest) } else { None })
}

async fn look(span: &Span, (ledger, home): (LedgerId, PartitionId), group: Group) -> Answered<Findings> {
    let (shared, base) = (span.shared(), span.network.base_chain(ledger));
    let (options, pools) = (Arc::<[_]>::from(group.options), Arc::new(group.pools));
    let site = |partition| Site { ledger, partition, home };
    let stock = site(base).stock(span, &pools, Duration::MAX).await?;

    let (judged, now_ms) = (options.clone(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
    let rules = move |_, _, view: ReadView| {
        (false, Vec::from_iter(judged.iter().map(|(_, bundle)| view.replica.app().broken_rule(bundle, now_ms))))
    };
    let (broken_rules, _) =
        site(base).probe(span, (rules, options.len() as u32), (Consistency::Local, Duration::MAX)).await?;

    let is_in_use = shared.sides.strangers(home).is_empty();
    if is_in_use
        && shared.runs(home)
        && span.router.route(home).solo.load(Relaxed)
        && !shared.sides.is_beginning(home, None)
    {
        return Err(errors::solo().into());
    }
    let mut others = stock.holders.clone();
    others.extend(is_in_use.then_some(home));
    others.extend(span.cited().filter(|&cited| span.network.ledgers_of(cited).contains(&ledger)));
    others.remove(&base);
    let is_needed = |partition| partition == home || span.cites(partition);
    let wait_max = |partition| if is_needed(partition) { Duration::MAX } else { PART_WAIT_MAX };
    let looks = Vec::from_iter(others.iter().map(|&other| site(other).stock(span, &pools, wait_max(other))));
    let mut findings =
        Findings { options, broken_rules, base, home, stocks: [(base, stock)].into(), silent: Vec::new() };
    for (stock, partition) in join_all(looks).await.into_iter().zip(others) {
        match stock {
            Ok(stock) => _ = findings.stocks.insert(partition, stock),
            Err(failure) if is_needed(partition) => return Err(failure),
            Err(_) => findings.silent.push(partition),
        }
    }
    Ok(findings)
}

impl Findings {
    /// Why the account can book nothing in that partition.
    fn bar(&self) -> Option<Reason> {
        let is_suspended = self.stocks[&self.base].standing.as_ref().is_some_and(|own| own.suspended);
        is_suspended.then_some(Reason::AccountSuspended).or_else(|| self.stocks.get(&self.home)?.bar)
    }

    /// The partitions that weren't read, and from which a booking could recall units.
    fn unseen(&self, bundle: &Bundle) -> impl Iterator<Item = PartitionId> {
        let holders = digests(bundle).filter_map(|pool| self.stocks[&self.base].unseen.get(pool));
        holders.flatten().copied().filter(|holder| !self.stocks.contains_key(holder))
    }

    /// The units of a pool that a booking could take or pull.
    fn for_sale(&self, pool: &PoolDigest) -> Units {
        let is_shared = self.stocks[&self.base].pools.get(pool).is_some_and(|pool| pool.rules.shared);
        let sources = self.stocks.iter().filter(|(partition, _)| is_shared || **partition == self.home);
        sources.filter_map(|(_, stock)| stock.pools.get(pool)).fold(Units::default(), |all, one| all.union(&one.free))
    }

    fn judge(&self, bundle: &Bundle, bar: Option<Reason>, broken_rule: Option<Reason>) -> Availability {
        let (base, home, want) = (&self.stocks[&self.base], self.stocks.get(&self.home), &bundle.choices[0].want);
        let supply = digests(bundle).map(|pool| self.for_sale(pool));
        let in_all = |all: Units, units: Units| all.intersection(&units);
        let (free, lack) = match want {
            Want::Lowest(_) => (supply.map(|units| units.len()).min().unwrap_or(0), Reason::SoldOut),
            Want::Same(_) => (supply.fold(Units::every(), in_all).len(), Reason::SoldOut),
            Want::Units(listed) => (supply.fold(listed.clone(), in_all).len(), Reason::UnitUnavailable),
        };
        let is_on_sale = |digest| {
            let is_at_home = home.is_some_and(|home| home.pools.contains_key(digest));
            base.pools.get(digest).is_some_and(|pool| !pool.retired && (pool.rules.shared || is_at_home))
        };
        let passes_cap = |digest| {
            let held: usize = self.stocks.values().filter_map(|stock| stock.held.get(digest)).map(Units::len).sum();
            base.pools
                .get(digest)
                .and_then(|pool| pool.rules.max_per_account)
                .is_some_and(|cap| held + want.count() > cap as usize)
        };
        let units = home.and_then(|home| home.standing.as_ref()).map_or(0, |own| own.units)
            + (want.count() * bundle.pools.len()) as u64;
        let passes_limit = base.standing.as_ref().and_then(|own| own.max_units).is_some_and(|most| units > most.into());
        let reasons = [
            bar,
            (!digests(bundle).all(is_on_sale)).then_some(Reason::UnknownPool),
            // An offer is asked for only once the option is known to be available.
            broken_rule.filter(|&rule| rule != Reason::OfferKeys),
            (free < want.count()).then_some(lack),
            passes_limit.then_some(Reason::AccountLimit),
            digests(bundle).any(passes_cap).then_some(Reason::MaxPerAccount),
        ];
        let reason = reasons.into_iter().flatten().next();
        Availability { available: reason.is_none(), reason, free: free as u32 }
    }
}
