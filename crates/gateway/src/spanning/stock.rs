//! What one partition has of some of a ledger's pools, for `check`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use chimera_inventory::{Moment, Policy, PoolView, View};
use chimera_ops::limits::PAGE_MAX;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{AccountStanding, Consistency, Reason, Token, Units};
use chimera_types::{LedgerId, PartitionId, Transit};
use tokio::time::{timeout, timeout_at};

use super::span::{Answered, Span};
use crate::errors;
use crate::holders::Holders;
use crate::shared::{Asker, Closure, Demand, Gap, Shortlist};
use crate::view::ReadView;

/// Between the looks of a check that awaits surveys, a round of reads, or units on their way.
pub const LOOK_GAP: Duration = Duration::from_millis(50);

pub type Pools = BTreeMap<PoolDigest, String>;

#[derive(Default)]
pub struct Stock {
    /// Only those that the partition knows.
    pub pools: BTreeMap<PoolDigest, PoolView>,
    /// On a base chain: those pools' policies, for the partitions that have missed some.
    pub policies: BTreeMap<PoolDigest, Policy>,
    /// The account's units of those that have a cap.
    pub held: BTreeMap<PoolDigest, Units>,
    pub standing: Option<AccountStanding>,
    /// Why the partition refuses every booking.
    pub bar: Option<Reason>,
    /// On a base chain: the other partitions whose units or bookings bear on a booking in `home`, and that the node can see.
    pub holders: BTreeSet<PartitionId>,
    /// On a base chain: the pools that aren't shared, and of which `home` may have units. Only `home` can tell.
    pub placed: BTreeSet<PoolDigest>,
    /// On a base chain: the holders from which a booking could pull or recall each shared pool's units.
    pub sources: BTreeMap<PoolDigest, Vec<PartitionId>>,
    /// On a base chain: the holders of each capped pool that have been told of the account.
    pub capped_in: BTreeMap<PoolDigest, Vec<PartitionId>>,
    /// On a base chain: those of both that have turned the gateway away. They may have admitted the account again since.
    pub suspects: BTreeSet<PartitionId>,
    /// On a base chain: those that were left out of `sources`. A booking recalls the units that others have pulled there.
    pub closed: BTreeMap<PoolDigest, Vec<PartitionId>>,
    /// On a base chain: why `sources` may lack some.
    pub gaps: BTreeMap<PoolDigest, Gap>,
    /// What has left each pool, and may not have been seen to arrive.
    pub transits: BTreeMap<PoolDigest, Vec<Transit>>,
    /// How many transfers it has taken in, by their source. A base chain leaves out the opened partitions that don't matter.
    pub received: BTreeMap<PartitionId, u64>,
    pub token: Option<Token>,
}

/// Where a ledger's pools are looked at, for a booking in `home`.
#[derive(Clone, Copy)]
pub struct Site {
    pub ledger: LedgerId,
    pub partition: PartitionId,
    pub home: PartitionId,
    /// When the request began.
    pub since: Instant,
}

impl Stock {
    /// Corrects the stale views by what the base chain has shown. A pool that it lacked had no units for sale then.
    pub fn renewed(mut self, base: &Stock) -> Stock {
        self.pools.retain(|digest, pool| {
            !pool.is_stale || base.policies.get(digest).inspect(|policy| pool.put_under(policy)).is_some()
        });
        self
    }

    /// Leaves out the suspects that are closed. Those that open at first use stay sources, since their units can be recalled.
    pub fn leave_out(&mut self, is_closed: impl Fn(PartitionId, Closure) -> bool) {
        for &suspect in &self.suspects {
            let lists = [(&mut self.capped_in, Closure::InEffect), (&mut self.sources, Closure::Confirmed)];
            for (holders, closure) in lists.into_iter().take(if suspect.is_opened() { 1 } else { 2 }) {
                if holders.values().any(|all| all.contains(&suspect)) && is_closed(suspect, closure) {
                    for (&pool, all) in holders.iter_mut() {
                        let left_out = all.extract_if(.., |holder| *holder == suspect).count() > 0;
                        if left_out && closure == Closure::Confirmed {
                            self.closed.entry(pool).or_default().push(suspect);
                        }
                    }
                }
            }
        }
    }
}

impl Site {
    pub async fn stock(self, span: &Span, pools: &Arc<Pools>, wait_max: Duration) -> Answered<Stock> {
        let (wanted, items, consistency) = (pools.clone(), pools.len() as u32, span.consistency());
        let look = move |state, at, view: ReadView| {
            let stock = self.look(&wanted, (state, at), consistency, view);
            (stock.pools.values().any(|pool| !pool.pending.is_empty()), stock)
        };
        let mut how = (consistency, wait_max);
        let (mut stock, token) = loop {
            let found: (Stock, _) = self.probe(span, (look.clone(), items), how).await?;
            let unconfirmed = found.0.gaps.iter().filter(|(_, gap)| **gap == Gap::Unconfirmed);
            let unconfirmed = Vec::from_iter(unconfirmed.map(|(&pool, _)| pool));
            if unconfirmed.is_empty() {
                break found;
            }
            timeout_at(span.deadline, self.await_round(span, &unconfirmed)).await.or(Err(errors::unconfirmed()))?;
            // It has passed its barrier.
            how.0 = Consistency::Local;
        };
        let capped = stock.pools.iter().filter(|(_, pool)| {
            pool.rules.max_per_account.is_some() && !(pool.booked.is_empty() && pool.pending.is_empty())
        });
        let capped = Arc::from_iter(capped.map(|(digest, _)| pools[digest].clone()));
        (stock.held, stock.token) = (self.held(span, capped).await?, token);
        Ok(stock)
    }

    async fn await_round(self, span: &Span, pools: &[PoolDigest]) {
        let (atlases, atlas) = (&span.shared().atlases, span.shared().atlases.of(self.ledger));
        loop {
            let round_end = atlases.round_ends.notified();
            if !pools.iter().any(|pool| atlas.lock().awaits_round(pool, self.since)) {
                return;
            }
            // No round ends if the base chain starts afresh.
            _ = timeout(LOOK_GAP, round_end).await;
        }
    }

    pub async fn probe<T: Default + Send + 'static>(
        self,
        span: &Span,
        look: (impl Fn(View, Moment, ReadView) -> (bool, T) + Send + 'static, u32),
        how: (Consistency, Duration),
    ) -> Answered<(T, Option<Token>)> {
        span.probe((self.partition, Some(self.ledger)), look, how).await
    }

    fn look(self, pools: &Pools, (state, at): (View, Moment), consistency: Consistency, view: ReadView) -> Stock {
        let (app, ledger) = (view.replica.app(), self.ledger);
        let known = pools.keys().filter(|digest| app.pool_number(ledger, digest).is_some());
        let pools = BTreeMap::from_iter(known.map(|digest| (*digest, app.read_pool_by_digest(at, ledger, digest))));
        let (mut holders, mut sources, mut capped_in) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
        let (account, mut placed) = (view.shared.authority.account.as_deref().unwrap_or_default(), BTreeSet::new());
        let knows_account = |&holder: &PartitionId| {
            !holder.is_opened() || (view.network.knows(holder) && app.has_introduced(account, holder))
        };
        let wall_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let demand = Demand {
            since: self.since,
            now: Instant::now(),
            wall_ms,
            home: self.home,
            asker: Asker::Check(consistency),
        };
        let mut gaps = BTreeMap::new();
        for (digest, PoolView { rules, .. }) in pools.iter().filter(|_| view.ledgers().len() == 1) {
            let Shortlist { holders: all, gap } = match rules.max_per_account {
                // Its bookings count wherever they are.
                Some(_) => Shortlist { holders: app.holders(ledger, digest), gap: None },
                None if rules.shared => Holders { view, ledger, pool: *digest }.shortlist(demand),
                None => Shortlist::default(),
            };
            gaps.extend(gap.map(|gap| (*digest, gap)));
            let is_at_home = app.is_holder(ledger, digest, self.home);
            placed.extend((!rules.shared && is_at_home).then_some(*digest));
            holders.extend(all.iter().copied().chain(is_at_home.then_some(self.home)));
            capped_in
                .extend(rules.max_per_account.map(|_| (*digest, all.iter().copied().filter(knows_account).collect())));
            sources.extend(rules.shared.then_some((*digest, all)));
        }
        let peers = BTreeSet::from_iter(app.listed_channels(ledger).chain(holders.iter().copied()));
        let suspects =
            BTreeSet::from_iter(holders.iter().copied().filter(|&one| view.shared.health.is_turned_away_from(one)));
        holders.retain(|&holder| match holder.is_opened() {
            true => view.network.knows(holder) && view.reaches_holder(ledger, holder),
            false => !suspects.contains(&holder),
        });
        let departures =
            |pool: &PoolDigest| (*pool, peers.iter().map(|&to| app.last_departure(ledger, pool, to)).collect());
        let transits = pools.keys().map(departures).collect();
        let received = peers.iter().map(|&from| (from, app.channel_in(state, ledger, from).received)).collect();
        let standing = view.shared.authority.account.as_ref().and_then(|name| app.read_account_in(state, ledger, name));
        let policies = pools.keys().filter(|_| view.ledgers().len() == 1);
        Stock {
            policies: policies.filter_map(|pool| Some((*pool, app.present_policy(ledger, pool)?))).collect(),
            pools,
            holders,
            placed,
            sources,
            capped_in,
            suspects,
            gaps,
            transits,
            received,
            standing,
            bar: app.bar(app.lacks_overlap()),
            ..Stock::default()
        }
    }

    /// Goes through the account's bookings on these pools, a page at a time.
    async fn held(self, span: &Span, pools: Arc<[String]>) -> Answered<BTreeMap<PoolDigest, Units>> {
        let (mut held, mut next) = (BTreeMap::<_, Units>::new(), (!pools.is_empty()).then_some(0));
        while let Some(start) = next {
            let pools = pools.clone();
            let look = move |_, at, view: ReadView| {
                (false, view.replica.app().list_bookings((self.ledger, &pools, None), start, PAGE_MAX as usize, at))
            };
            let (page, _) = self.probe(span, (look, PAGE_MAX), (Consistency::Local, Duration::ZERO)).await?;
            let own =
                page.bookings.into_iter().filter(|one| Some(&one.account) == span.shared().authority.account.as_ref());
            for hold in own.flat_map(|listed| listed.details.holds) {
                let units = held.entry(PoolDigest::of(&hold.pool)).or_default();
                *units = units.union(&hold.units.into_iter().collect());
            }
            next = page.next;
        }
        Ok(held)
    }
}
