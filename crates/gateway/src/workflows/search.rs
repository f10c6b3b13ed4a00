//! Adds to a page of a search what is free in the ledger's other partitions, and leaves free only what is for sale.
//!
//! It visits the base chain, and then those holders of the page's pools that may have any. Each is counted at its own moment.
//! A unit shows twice only if it moved in between, and then some
//! partition has received more transfers than their source had sent. In that case the search waits for the source to
//! catch up, and starts over. If that fails, or a partition can't be counted here, the page goes out without.
//! One that is closed to the account is just left out.

use std::collections::{BTreeMap, BTreeSet};

use chimera_inventory::{Counts, Policy, View};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Consistency, Operation, Outcome, Tally};
use chimera_types::{LedgerId, PartitionId};

use super::stale::StalePage;
use super::untold;
use crate::errors;
use crate::holders::Holders;
use crate::queries::{Read, Step};
use crate::shared::INTRODUCTION_MAX;
use crate::view::ReadView;

const RESTARTS_MAX: u8 = 4;
/// How long a search waits for a source to catch up.
const CATCH_UP_WAIT_MS: u64 = 250;

pub struct Search {
    read: Read,
    ledger: LedgerId,
    home: PartitionId,
    page: Outcome,
    /// The time that a booking's block would have.
    now_ms: u64,
    unvisited: Vec<PartitionId>,
    /// The ledger's channels, by the partition that was counted and its peer.
    channels: BTreeMap<(PartitionId, PartitionId), Counts>,
    /// The free units of each of the page's pools, by partition.
    free: BTreeMap<String, Vec<u32>>,
    lag: Option<Lag>,
    /// Until the base chain has completed the page: the positions of the listed pools that `home` lacks.
    untold: Option<Vec<usize>>,
    /// Until the base chain has corrected the page, if `home` has missed closures and rules.
    stale: Option<StalePage>,
    /// The base chain's for each of the page's pools, for the other partitions that have missed some.
    policies: Vec<Option<Policy>>,
    /// There is a peer of `home` or a holder that this node doesn't know, so it can't tell what is free elsewhere.
    lacks_peer: bool,
}

#[allow(clippy::large_enum_variant, reason = "most are reads, which should need no allocation")]
pub enum Stage {
    Counting(Box<Search>),
    /// It goes on once the base chain has answered that read.
    Gated(Read, Box<Search>),
    /// It reads its page again.
    Restarted(Read),
}

/// `source` was counted before it had sent `to` this many transfers.
#[derive(Clone, Copy)]
struct Lag {
    source: PartitionId,
    to: PartitionId,
    count: u64,
}

impl Search {
    pub(super) fn begin(
        mut read: Read,
        ledger: LedgerId,
        state: View,
        mut page: Outcome,
        view: ReadView,
    ) -> Step<Stage> {
        if let (Some(Operation::Search(search)), Some(shared), None) = (read.op(), &read.shared_pools, &page.next)
            && let Some(scope) = search.scope(view.network, read.home)
        {
            let home = (view.partition == read.home).then(|| (view.replica.app(), state.at(read.begun_ms), ledger));
            untold::fill(&mut page, (search, &scope), shared, home);
        }
        let (home, base, app) = (read.home, view.network.base_chain(ledger), view.replica.app());
        let now_ms = view.shared.clocks.now_ms(ledger).unwrap_or(read.begun_ms).max(app.latest_time_ms(ledger));
        let stale = StalePage::of(&page, &read, (app, state, ledger));
        let untold = match read.op() {
            _ if stale.is_some() && !view.shared.runs(base) => {
                return Step::Answer(Outcome::error(None, errors::stale_policies()).into());
            }
            _ if home == base || !view.shared.runs(base) => None,
            Some(Operation::Search(search)) if search.containing.is_some() => {
                (page.next.is_none() || read.shared_pools.is_some()).then(Vec::new)
            }
            Some(Operation::Search(search)) if search.prefix.is_some() => Some(Vec::new()),
            _ => {
                let lacks = |pool| view.partition != home || app.pool_number(ledger, &PoolDigest::of(pool)).is_none();
                let lacking = page.pools.iter().flatten().enumerate().filter(|(_, counts)| lacks(&counts.pool));
                Some(Vec::from_iter(lacking.map(|(at, _)| at))).filter(|lacking| !lacking.is_empty())
            }
        };
        let untold = untold.or_else(|| stale.as_ref().map(|_| Vec::new()));
        let base_read =
            (untold.is_some() && read.shared_pools.is_none()).then(|| read.take_base_read(ledger, view)).flatten();
        let (unvisited, lacks_peer) = (Vec::from_iter((home != base).then_some(base)), view.lacks_listed_peer(ledger));
        let (channels, free, lag, policies) = Default::default();
        let mut search = Box::new(Search {
            read,
            ledger,
            home,
            page,
            now_ms,
            unvisited,
            channels,
            free,
            lag,
            untold,
            stale,
            policies,
            lacks_peer,
        });
        if view.partition == home {
            search.note_channels(state, view);
        }
        search.go_on().map(|stage| match (base_read, stage) {
            (Some(read), Stage::Counting(search)) => Stage::Gated(read, search),
            (_, stage) => stage,
        })
    }

    /// Whether the page would be wrong without the base chain.
    pub(super) fn lacks_pools(&self) -> bool {
        self.untold.is_some()
    }

    pub(super) fn step(mut self: Box<Self>, patient: bool, view: ReadView) -> Step<Stage> {
        let (app, ledger) = (view.replica.app(), self.ledger);
        if view.replica.has_left() && self.stale.is_some() {
            return Step::Answer(Outcome::error(None, errors::stale_policies()).into());
        } else if view.replica.has_left() {
            return Step::Answer(self.into_page().into());
        } else if patient && view.shared.due_declaration(ledger, app).is_some() {
            return Step::Wait(Stage::Counting(self));
        }
        if let Some(Err(error)) = self.stale.take().map(|stale| stale.correct(&mut self.page, ledger, view)) {
            return Step::Answer(Outcome::error(None, error).into());
        }
        if let (Some(positions), Some(Operation::Search(search))) = (self.untold.take(), self.read.op()) {
            untold::cite(&mut self.page, ledger, view);
            match search.scope(view.network, self.home) {
                None => untold::add_pools(&mut self.page, (search, &positions), ledger, view),
                Some(scope) if self.page.next.is_none() && self.read.shared_pools.is_none() => {
                    let (pools, rest) = untold::shared_pools(search, &scope, ledger, view);
                    if !pools.is_empty() || rest.is_some() {
                        self.read.shared_pools = Some((pools, rest).into());
                        return self.restart(view);
                    }
                }
                Some(_) => {}
            }
        }
        let is_closed = view.is_shut_out && view.partition != view.network.base_chain(ledger);
        match self.lag {
            None if is_closed || (view.partition.is_opened() && !view.is_ready(Some(ledger))) => {
                match patient && view.shared.introductions.is_under_way(view.partition) {
                    true => Step::Wait(Stage::Counting(self)),
                    false => self.go_on(),
                }
            }
            None if !view.is_ready(Some(ledger))
                || view.is_lagging
                || view.is_shut_out
                || self.lacks_peer
                || view.lacks_listed_peer(ledger) =>
            {
                Step::Answer(self.into_page().into())
            }
            None => {
                let pools = self.page.pools.iter().flatten().enumerate().map(|(at, counts)| {
                    let mut pool = app.read_pool(View::Decided, ledger, &counts.pool);
                    if let Some(Some(policy)) = self.policies.get(at).filter(|_| pool.is_stale) {
                        pool.put_under(policy);
                    }
                    pool
                });
                // The page's own partition lacks the rules of a pool that it has never had.
                let free = pools
                    .map(|pool| if pool.rules.bar_all_sales(self.now_ms) { 0 } else { pool.free.len() as u32 })
                    .collect();
                self.free.insert(view.network.partition_name(view.partition).into(), free);
                self.note_channels(View::Decided, view);
                self.go_on()
            }
            Some(lag) if app.channel(ledger, lag.to).sent >= lag.count => self.restart(view),
            Some(_) if self.read.consistency == Consistency::Local && !view.replica.has_unverified() => {
                Step::Answer(self.into_page().into())
            }
            Some(_) => Step::Wait(Stage::Counting(self)),
        }
    }

    fn restart(mut self, view: ReadView) -> Step<Stage> {
        self.read.restarts += 1;
        Step::Forward(self.read.next_stop(view.shared, view.network), Stage::Restarted(self.read))
    }

    pub(super) fn wait_max_ms(&self) -> u64 {
        if self.lag.is_some() { CATCH_UP_WAIT_MS } else { INTRODUCTION_MAX.as_millis() as u64 }
    }

    /// It has nothing about other partitions unless all were counted.
    pub fn into_page(mut self) -> Outcome {
        for pool in self.page.pools.iter_mut().flatten() {
            if pool.close_if_off_sale(self.now_ms) {
                self.page.free.iter_mut().for_each(|in_all| *in_all = Tally::Count(0));
            }
        }
        self.page
    }

    fn note_channels(&mut self, state: View, view: ReadView) {
        let (app, ledger) = (view.replica.app(), self.ledger);
        let mut peers = Vec::from_iter(app.listed_channels(ledger));
        if view.partition == view.network.base_chain(ledger) {
            self.find_holders(view);
            peers.extend(self.unvisited.iter().chain([&self.home]));
        }
        self.channels
            .extend(peers.into_iter().map(|peer| ((view.partition, peer), app.channel_in(state, ledger, peer))));
    }

    fn find_holders(&mut self, view: ReadView) {
        let pools = self.page.pools.as_deref().unwrap_or_default();
        let of_pool = |name| Holders { view, ledger: self.ledger, pool: PoolDigest::of(name) }.stocked();
        let holders = BTreeSet::from_iter(pools.iter().flat_map(|pool| of_pool(&pool.pool)));
        self.lacks_peer |= holders.iter().any(|&one| one.is_opened() && !one.is_alias() && !view.network.knows(one));
        let listed = view.peers(self.ledger).take_while(|peer| !peer.is_opened());
        let is_followed = |&peer: &PartitionId| peer.is_opened() && view.reaches_holder(self.ledger, peer);
        for peer in listed.chain(holders.iter().copied().filter(is_followed)).filter(|&peer| peer != self.home) {
            match holders.contains(&peer) {
                true => self.unvisited.push(peer),
                false => _ = self.free.insert(view.network.partition_name(peer).into(), vec![0; pools.len()]),
            }
        }
        let counted = pools.iter().take_while(|_| !self.unvisited.is_empty());
        self.policies =
            counted.map(|pool| view.replica.app().present_policy(self.ledger, &PoolDigest::of(&pool.pool))).collect();
    }

    fn go_on(mut self: Box<Self>) -> Step<Stage> {
        if self.lacks_peer && !self.lacks_pools() {
            return Step::Answer(self.into_page().into());
        } else if let Some(next) = self.unvisited.pop() {
            return Step::Forward(next, Stage::Counting(self));
        }
        self.lag = self.channels.iter().find_map(|(&(to, source), counts)| {
            // One that wasn't visited has had none of these units.
            self.channels.range((source, PartitionId::MIN)..=(source, PartitionId::MAX)).next()?;
            let sent = self.channels.get(&(source, to)).map_or(0, |counts| counts.sent);
            (counts.received > sent).then_some(Lag { source, to, count: counts.received })
        });
        match self.lag {
            Some(lag) if self.read.restarts < RESTARTS_MAX => return Step::Forward(lag.source, Stage::Counting(self)),
            Some(_) => {}
            None => {
                for (index, pool) in self.page.pools.iter_mut().flatten().enumerate() {
                    pool.elsewhere = self.free.iter().map(|(name, free)| (name.clone(), free[index])).collect();
                }
            }
        }
        Step::Answer(self.into_page().into())
    }
}
