//! Judges options as bookings would be.
//!
//! A base chain has every pool's rules, and names its holders. Units have numbers, so one that moves between two looks
//! still counts once. Before it calls an option sold out, it makes sure as a booking does that it has missed no unit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use chimera_inventory::PoolView;
use chimera_ops::limits::POOLS_PER_OPERATION_MAX;
use chimera_ops::wire::{Body, Bundle, PoolDigest, PoolRef, Want};
use chimera_ops::{Availability, Check, Consistency, OpError, Operation, Outcome, Reason, Units};
use chimera_types::{LedgerId, PartitionId, ValidatorSet};
use futures_util::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout_at};

use super::span::{Answered, PART_WAIT_MAX, Span};
use super::stock::{LOOK_GAP, Pools, Site, Stock};
use crate::errors;
use crate::shared::{Claim, Looks};
use crate::view::ReadView;

const RULING_GAP: Duration = Duration::from_millis(5);

/// Options of one ledger, with few enough pools for one turn of a partition.
#[derive(Clone, Default)]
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
    /// The ledger's latest.
    set: Arc<ValidatorSet>,
    base: PartitionId,
    home: PartitionId,
    stocks: BTreeMap<PartitionId, Stock>,
    silent: Vec<PartitionId>,
    /// What validators have found for sale in the holders that weren't read.
    surveyed: BTreeMap<PoolDigest, Units>,
    /// The pools of which it may have missed a free unit.
    doubted: BTreeSet<PoolDigest>,
    /// The capped pools of which the account may hold units in a partition that wasn't read.
    uncounted: BTreeSet<PoolDigest>,
    /// Whether the ledger allows the other members of `home`, unless its validators have yet to say.
    allows_partners: Option<bool>,
}

pub async fn judge(span: &Span, check: &Check) -> Answered {
    let groups =
        groups(span, check)?.into_iter().flat_map(|(site, groups)| groups.into_iter().map(move |group| (site, group)));
    let looks = Vec::from_iter(groups.map(|(site, group)| investigate(span, site, group)));
    let all = try_join_all(looks).await?;
    let mut options = BTreeMap::new();
    let mut unread = BTreeSet::from_iter(all.iter().flat_map(|findings| findings.silent.iter().copied()));
    for findings in &all {
        let members = all.iter().filter(|other| other.home == findings.home);
        let bars = Vec::from_iter(members.flat_map(Findings::bars));
        unread.extend(findings.allows_partners.is_none().then_some(findings.base));
        for (at, bundle, verdict) in findings.verdicts(&bars) {
            if verdict.reason == Some(Reason::Busy) {
                let doubted = digests(bundle).filter(|pool| findings.doubted.contains(pool));
                unread.extend(digests(bundle).any(|pool| findings.has_gap(pool)).then_some(findings.base));
                unread.extend(
                    doubted.flat_map(|pool| findings.out_of_reach(pool)).filter(|&one| span.network.knows(one)),
                );
            }
            options.insert(at, verdict);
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

/// Looks until it is sure of every option, or its time is up.
async fn investigate(span: &Span, site: (LedgerId, PartitionId), group: Group) -> Answered<Findings> {
    let (shared, since) = (span.shared(), Instant::now());
    let deadline = span.deadline.min((since + PART_WAIT_MAX).into());
    let mut findings = look(span, site, group.clone(), since).await?;
    if findings.bars().is_empty() && !shared.sides.strangers(findings.home).is_empty() {
        findings.allows_partners = timeout_at(deadline, allows_partners(span, site)).await.ok();
    }
    loop {
        findings.add_surveys(span, since);
        let unsure = findings.pools_of(&[Reason::Busy]);
        if unsure.is_empty() {
            return Ok(findings);
        }
        let needs_survey = |pool: &&_| findings.has_gap(pool) || findings.out_of_reach(pool).next().is_some();
        for &pool in unsure.intersection(&findings.doubted).filter(needs_survey) {
            shared.surveys.want(findings.base, (site.0, pool), since);
            shared.exclusions.want_inquiry(findings.base);
        }
        shared.node().inspect(|node| _ = node.send(findings.base, ()));
        let again = async {
            sleep(LOOK_GAP).await;
            look(span, site, group.clone(), since).await
        };
        let Ok(Ok(later)) = timeout_at(deadline, again).await else { return Ok(findings) };
        findings = Findings { allows_partners: findings.allows_partners, ..later };
    }
}

/// For a partition that the account hasn't used. Only the ledger's validators know, so even a `local` check asks them.
async fn allows_partners(span: &Span, (ledger, home): (LedgerId, PartitionId)) -> bool {
    let (shared, base) = (span.shared(), span.network.base_chain(ledger));
    shared.own_ledgers.want_declared_at(ledger);
    let ruling = shared.appeals.lodge(base, Claim::Consent(home));
    shared.node().inspect(|node| _ = node.send(base, ()));
    loop {
        match ruling.get() {
            Some(&allows) => return allows,
            None => sleep(RULING_GAP).await,
        }
    }
}

async fn look(
    span: &Span,
    (ledger, home): (LedgerId, PartitionId),
    group: Group,
    since: Instant,
) -> Answered<Findings> {
    let (shared, base) = (span.shared(), span.network.base_chain(ledger));
    let (options, pools) = (Arc::<[_]>::from(group.options), Arc::new(group.pools));
    let site = |partition| Site { ledger, partition, home, since };
    let mut stock = site(base).stock(span, &pools, Duration::MAX).await?;
    // The gateway's own word may be older than an admission, so as for a booking a quorum must confirm it.
    stock.leave_out(|suspect, closure| {
        span.consistency() == Consistency::Local || shared.exclusions.inquire(((suspect, ledger), closure), since, base)
    });

    // A local check takes the gateway's word for a closure, and validators tell only of those that they know.
    stock.closed.retain(|_, _| span.consistency() == Consistency::Latest);

    let (judged, now_ms) = (options.clone(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
    let now_ms = shared.clocks.now_ms(ledger).unwrap_or(now_ms);
    let rules = move |_, _, view: ReadView| {
        let broken = judged.iter().map(|(_, bundle)| view.replica.app().broken_rule(bundle, now_ms));
        (false, Some((Vec::from_iter(broken), view.replica.sets().latest(ledger).clone())))
    };
    let (found, _) = site(base).probe(span, (rules, options.len() as u32), (Consistency::Local, Duration::MAX)).await?;
    let (broken_rules, set) = found.ok_or_else(errors::behind)?;

    let is_in_use = shared.sides.strangers(home).is_empty();
    if is_in_use
        && shared.runs(home)
        && span.router.route(home).solo.load(Relaxed)
        && !shared.sides.is_beginning(home, None)
    {
        return Err(errors::solo().into());
    }
    let mut others = stock.holders.clone();
    others.extend((is_in_use || !stock.placed.is_empty()).then_some(home));
    others.extend(span.cited().filter(|&cited| span.network.ledgers_of(cited).contains(&ledger)));
    others.remove(&base);
    let is_needed = |partition| (partition == home && is_in_use) || span.cites(partition);
    let wait_max = |partition| if is_needed(partition) { Duration::MAX } else { PART_WAIT_MAX };
    let looks = Vec::from_iter(others.iter().map(|&other| site(other).stock(span, &pools, wait_max(other))));
    let (silent, surveyed, doubted, uncounted) = Default::default();
    let mut findings = Findings {
        options,
        broken_rules,
        set,
        base,
        home,
        stocks: [(base, stock)].into(),
        silent,
        surveyed,
        doubted,
        uncounted,
        allows_partners: Some(true),
    };
    for (stock, partition) in join_all(looks).await.into_iter().zip(others) {
        match stock {
            Ok(stock) => _ = findings.stocks.insert(partition, stock.renewed(&findings.stocks[&base])),
            Err(failure) if is_needed(partition) => return Err(failure),
            Err(_) => findings.silent.push(partition),
        }
    }
    // It has no booking where a member's base chain is up to date, and hasn't told the partition of it.
    let is_ready = |&ledger: &_| span.router.route(span.network.base_chain(ledger)).is_ready(None);
    let is_unread =
        |holder: &_| !findings.stocks.contains_key(holder) && !shared.sides.strangers(*holder).iter().any(is_ready);
    let uncounted = findings.stocks[&base].capped_in.iter().filter(|(_, holders)| holders.iter().any(is_unread));
    findings.uncounted = uncounted.map(|(&pool, _)| pool).collect();
    Ok(findings)
}

/// How many of its pools' units would serve an option, and the reason if those are too few.
fn serving(want: &Want, supply: impl Iterator<Item = Units>) -> (usize, Reason) {
    let in_all = |all: Units, units: Units| all.intersection(&units);
    match want {
        Want::Lowest(_) => (supply.map(|units| units.len()).min().unwrap_or(0), Reason::SoldOut),
        Want::Same(_) => (supply.fold(Units::every(), in_all).len(), Reason::SoldOut),
        Want::Units(listed) => (supply.fold(listed.clone(), in_all).len(), Reason::UnitUnavailable),
    }
}

impl Findings {
    /// Why this ledger would serve no bundle in that partition, whatever its own leg. It is `Busy` if that isn't known.
    fn bars(&self) -> Vec<Reason> {
        let is_suspended = self.stocks[&self.base].standing.as_ref().is_some_and(|own| own.suspended);
        let bars = [
            is_suspended.then_some(Reason::AccountSuspended),
            self.stocks.get(&self.home).and_then(|home| home.bar),
            self.allows_partners.map_or(Some(Reason::Busy), |allows| (!allows).then_some(Reason::NotAllowed)),
            self.passes_limit(1).then_some(Reason::AccountLimit),
        ];
        bars.into_iter().flatten().collect()
    }

    /// Whether so many more units would take the account beyond its `max_units`.
    fn passes_limit(&self, more: usize) -> bool {
        let standing = |partition| self.stocks.get(partition)?.standing.as_ref();
        let units = standing(&self.home).map_or(0, |own| own.units) + more as u64;
        standing(&self.base).and_then(|own| own.max_units).is_some_and(|most| units > most.into())
    }

    /// Whether only `home` could tell of the pool's units, and wasn't read.
    fn is_unread(&self, pool: &PoolDigest) -> bool {
        self.stocks[&self.base].placed.contains(pool) && !self.stocks.contains_key(&self.home)
    }

    /// The partitions that weren't read, and from which a booking could recall units.
    fn unseen(&self, pool: &PoolDigest) -> impl Iterator<Item = PartitionId> {
        let holders = self.stocks[&self.base].sources.get(pool).into_iter().flatten();
        holders.copied().filter(|holder| !self.stocks.contains_key(holder))
    }

    /// Those, and the ones that are closed to the account.
    fn out_of_reach(&self, pool: &PoolDigest) -> impl Iterator<Item = PartitionId> {
        self.unseen(pool).chain(self.closed(pool))
    }

    fn closed(&self, pool: &PoolDigest) -> impl Iterator<Item = PartitionId> {
        self.stocks[&self.base].closed.get(pool).into_iter().flatten().copied()
    }

    /// Whether validators have yet to look at so many holders that those aren't listed.
    fn has_gap(&self, pool: &PoolDigest) -> bool {
        self.stocks[&self.base].gaps.contains_key(pool)
    }

    fn verdicts(&self, bars: &[Reason]) -> impl Iterator<Item = (usize, &Bundle, Availability)> {
        let options = self.options.iter().zip(&self.broken_rules);
        options.map(move |((at, bundle), rule)| (*at, bundle, self.judge(bundle, bars, *rule)))
    }

    /// Those of the options that have one of these reasons.
    fn pools_of(&self, reasons: &[Reason]) -> BTreeSet<PoolDigest> {
        let bars = self.bars();
        let verdicts = self.verdicts(&bars).filter(|(.., own)| own.reason.is_some_and(|own| reasons.contains(&own)));
        verdicts.flat_map(|(_, bundle, _)| digests(bundle)).copied().collect()
    }

    /// Goes by the validators' word for the shared pools that seem to lack units.
    fn add_surveys(&mut self, span: &Span, since: Instant) {
        let (surveys, ledger) = (&span.shared().surveys, self.set.id.ledger);
        let seen = Vec::from_iter(self.stocks.keys().copied());
        let received = self
            .stocks
            .iter()
            .flat_map(|(&to, own)| own.received.iter().map(move |(&from, &count)| ((ledger, from, to), count)));
        let received = BTreeMap::from_iter(received);
        let lacking = self.pools_of(&[Reason::SoldOut, Reason::UnitUnavailable, Reason::Busy]);
        for pool in lacking.into_iter().filter(|pool| self.stocks[&self.base].sources.contains_key(pool)) {
            let unseen = Vec::from_iter(self.unseen(&pool));
            let free = unseen.iter().filter_map(|&holder| surveys.free((holder, (ledger, pool)), since, &self.set));
            self.surveyed.insert(pool, free.fold(Units::default(), |all, one| all.union(&one)));
            let matters = |from: &_| *from == self.base || self.stocks[&self.base].received.contains_key(from);
            let transits =
                self.stocks.iter().filter(|(from, _)| matters(from)).flat_map(|(_, own)| own.transits.get(&pool));
            let (transits, counted) = (Vec::from_iter(transits.flatten().copied()), self.for_sale(&pool));
            let looks = Looks {
                since,
                seen: &seen,
                unseen: &unseen,
                transits: &transits,
                received: &received,
                counted: &counted,
            };
            let is_drained = |holder| {
                let received = self.stocks[&self.base].received.get(&holder).copied().unwrap_or(0);
                surveys.is_drained((holder, (ledger, pool)), received, since, &self.set)
            };
            if self.has_gap(&pool)
                || !surveys.complete(&looks, (ledger, pool), &self.set)
                || !self.closed(&pool).all(is_drained)
            {
                self.doubted.insert(pool);
            }
        }
    }

    /// A pool in each partition from which a booking could take or pull its units.
    fn views(&self, pool: &PoolDigest) -> impl Iterator<Item = &PoolView> {
        let is_shared = self.stocks[&self.base].pools.get(pool).is_some_and(|pool| pool.rules.shared);
        let sources = self.stocks.iter().filter(move |(partition, _)| is_shared || **partition == self.home);
        sources.filter_map(|(_, stock)| stock.pools.get(pool))
    }

    fn for_sale(&self, pool: &PoolDigest) -> Units {
        self.views(pool).fold(self.surveyed.get(pool).cloned().unwrap_or_default(), |all, one| all.union(&one.free))
    }

    fn perhaps_for_sale(&self, pool: &PoolDigest) -> Units {
        match self.doubted.contains(pool) || self.is_unread(pool) {
            true => Units::every(),
            false => self.views(pool).fold(self.for_sale(pool), |all, one| all.union(&one.pending)),
        }
    }

    fn judge(&self, bundle: &Bundle, bars: &[Reason], broken_rule: Option<Reason>) -> Availability {
        let (base, home, want) = (&self.stocks[&self.base], self.stocks.get(&self.home), &bundle.choices[0].want);
        let (free, lack) = serving(want, digests(bundle).map(|pool| self.for_sale(pool)));
        let (at_most, _) = serving(want, digests(bundle).map(|pool| self.perhaps_for_sale(pool)));
        let is_on_sale = |digest| {
            let is_at_home = home.is_some_and(|home| home.pools.contains_key(digest)) || self.is_unread(digest);
            base.pools.get(digest).is_some_and(|pool| !pool.retired && (pool.rules.shared || is_at_home))
        };
        let passes_cap = |digest| {
            let held: usize = self.stocks.values().filter_map(|stock| stock.held.get(digest)).map(Units::len).sum();
            base.pools
                .get(digest)
                .and_then(|pool| pool.rules.max_per_account)
                .is_some_and(|cap| held + want.count() > cap as usize)
        };
        let passes_limit = self.passes_limit(want.count() * bundle.pools.len());
        let reasons = [
            bars.iter().copied().find(|bar| !matches!(bar, Reason::AccountLimit | Reason::Busy)),
            (!digests(bundle).all(is_on_sale)).then_some(Reason::UnknownPool),
            // An offer is asked for only once the option is known to be available.
            broken_rule.filter(|&rule| rule != Reason::OfferKeys),
            (at_most < want.count()).then_some(lack),
            (passes_limit || bars.contains(&Reason::AccountLimit)).then_some(Reason::AccountLimit),
            digests(bundle).any(passes_cap).then_some(Reason::MaxPerAccount),
            (free < want.count() || digests(bundle).any(|pool| self.uncounted.contains(pool))).then_some(Reason::Busy),
            bars.contains(&Reason::Busy).then_some(Reason::Busy),
        ];
        let reason = reasons.into_iter().flatten().next();
        Availability { available: reason.is_none(), reason, free: free as u32 }
    }
}
