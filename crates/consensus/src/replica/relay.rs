//! Spreads a block from hub to hub, and along a binary tree in each region, so that nobody sends many copies of it.
//!
//! Every replica derives the tree from the sets and the proposal's hubs. Relays aren't trusted: the sender goes around
//! one that is down, and whoever has had to fetch a block takes the next ones from the hub for a while.

use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Application, Disk, Identity};

use super::Replica;
use crate::orphans::Whole;
use crate::placement::Placement;
use crate::{Message, Proposal};

const FANOUT: usize = 2;
/// A hub serves a region with no more other members than this by itself.
const DIRECT_MAX: usize = 3;
/// How much longer than the direct way from the leader a way through another hub may be.
const DETOUR_PERCENT_MAX: u64 = 10;
/// How long the hub serves a replica that went without a block. It doubles if that happens again soon, so that a relay
/// gains little by working now and then.
const BYPASS_MIN: Duration = Duration::from_secs(2);
const BYPASS_MAX: Duration = Duration::from_secs(256);
/// A relay is silent once the hub's copies have come for this long without any of its own.
const SILENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Relaying {
    bypass: Duration,
    bypass_until: Duration,
    /// The leader and this region's hub, and since when they have been.
    sources: (Vec<Identity>, Duration),
    /// When a relay last passed on a proposal.
    served_at: Duration,
    /// The last proposal went on to other validators.
    pub feeds_others: bool,
    /// A proposal whose execution waits until the driver has had a chance to send it on.
    pub unfinished: Option<(Identity, Arc<Proposal>, Whole)>,
}

/// One region's members as a heap. The hub is at place 0.
struct RelayTree {
    members: Vec<Identity>,
    /// How many of them the hub feeds.
    trunks: usize,
}

impl RelayTree {
    /// `None` if the region has no hub, or needs no tree. On a single host the bytes are free and the hops are not.
    fn of(placement: &Placement, hubs: &[Identity], region: &str) -> Option<RelayTree> {
        let members = &placement.regions.iter().find(|known| known.name == region)?.members;
        if members.len() <= 1 + DIRECT_MAX || placement.on_one_host {
            return None;
        }
        let place = hubs.iter().position(|hub| members.contains(hub))?;
        // Another hub brings other relays. Those who vote get the block first.
        let after_hub = members.iter().cycle().skip_while(|member| **member != hubs[place]).take(members.len());
        let mut others: Vec<_> = after_hub.filter(|member| !hubs.contains(member)).copied().collect();
        others.sort_by_cached_key(|member| placement.is_reserve(member));
        // The leader has the other hubs to feed as well.
        let trunks = if place == 0 && hubs.len() > FANOUT { 1 } else { FANOUT };
        Some(RelayTree { members: [hubs[place]].into_iter().chain(others).collect(), trunks })
    }

    fn place_of(&self, member: &Identity) -> Option<usize> {
        self.members.iter().position(|known| known == member)
    }

    fn children(&self, place: usize) -> std::ops::Range<usize> {
        let end = 1 + self.trunks + place * FANOUT;
        (if place == 0 { 1 } else { end - FANOUT })..end.min(self.members.len())
    }

    /// The children of a place, and those of any child that is down. That child gets its copy too, in case it is back.
    fn fed_by(&self, place: usize, is_down: &impl Fn(&Identity) -> bool) -> Vec<Identity> {
        let below = |child: usize| if is_down(&self.members[child]) { self.fed_by(child, is_down) } else { Vec::new() };
        self.children(place).flat_map(|child| [self.members[child]].into_iter().chain(below(child))).collect()
    }

    /// The leaf from which a follower takes its blocks.
    fn leaf_for(&self, follower: &Identity) -> Option<Identity> {
        let leaves: Vec<_> = (1..self.members.len()).filter(|&place| self.children(place).is_empty()).collect();
        leaves.get(usize::from(follower.0[0]) % leaves.len().max(1)).map(|&place| self.members[place])
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Passes a proposal on, before executing it: down the tree or to this hub's region, to further hubs, and to subscribers.
    pub(super) fn relay(&mut self, proposal: &Arc<Proposal>) {
        let placement = self.cx.members.placement(&proposal.ballot);
        let mut to = placement.audience(&proposal.hubs, &self.cx.me);
        let tree = RelayTree::of(placement, &proposal.hubs, &self.cx.config.region);
        if let Some((place, tree)) = tree.and_then(|tree| Some((tree.place_of(&self.cx.me)?, tree))) {
            to.retain(|member| !tree.members.contains(member));
            to.extend(tree.fed_by(place, &|member| !self.seems_alive(proposal.ballot.sets[0].ledger, member)));
        } else if !to.is_empty() {
            self.hold_back(proposal, &mut to);
        }
        if proposal.hubs.contains(&self.cx.me) {
            let (placement, hubs) = (self.cx.members.placement(&proposal.ballot), &proposal.hubs);
            to.extend(hubs.iter().filter(|hub| self.feeder_of(placement, hubs, hub) == Some(self.cx.me)));
        }
        self.relaying.feeds_others = !to.is_empty();
        to.extend(self.followers.subscribers(true));
        self.outbox.send(to, Message::Proposal(proposal.clone()));
    }

    /// The hub that lies on the way from the leader to `hub`, if any does, and so passes proposals on to it.
    pub(super) fn feeder_of(&self, placement: &Placement, hubs: &[Identity], hub: &Identity) -> Option<Identity> {
        let region = |member| Some(&placement.regions[placement.region_of(member)?].name);
        let trip = |from, to| self.cx.config.network.round_trip_ms(region(from)?, region(to)?).map(u64::from);
        let (leader, others) = hubs.split_first().filter(|_| !placement.on_one_host)?;
        let direct = trip(leader, hub)?;
        let through = |other| Some((trip(leader, other).filter(|&first| first < direct)? + trip(other, hub)?, *other));
        let (length, feeder) = others.iter().filter_map(through).min()?;
        (length * 100 <= direct * (100 + DETOUR_PERCENT_MAX)).then_some(feeder)
    }

    /// Whom to ask for the proposals of a ballot whose hubs are `hubs`, if anyone. A voter is sent them unasked.
    pub(super) fn block_source(&self, placement: &Placement, hubs: &[Identity], hub: Identity) -> Option<Identity> {
        let bypassing = self.cx.now.monotonic < self.relaying.bypass_until;
        let tree = RelayTree::of(placement, hubs, &self.cx.config.region);
        if placement.committee.index_of(&self.cx.me).is_some() {
            let below_a_relay = |tree: RelayTree| tree.place_of(&self.cx.me) > Some(tree.trunks);
            return (bypassing && tree.is_some_and(below_a_relay)).then_some(hub);
        }
        let leaf = tree.and_then(|tree| tree.leaf_for(&self.cx.me));
        Some(leaf.filter(|leaf| !bypassing && !self.is_down(leaf)).unwrap_or(hub))
    }

    pub(super) fn note_sources(&mut self, proposal: &Proposal) {
        let placement = self.cx.members.placement(&proposal.ballot);
        let is_near = |hub: &&Identity| {
            placement.region_of(hub).is_some_and(|rank| placement.regions[rank].name == self.cx.config.region)
        };
        let sources: Vec<_> = proposal.hubs.iter().take(1).chain(proposal.hubs.iter().find(is_near)).copied().collect();
        if sources != self.relaying.sources.0 {
            self.relaying.sources = (sources, self.cx.now.monotonic);
        }
    }

    /// A block had to be fetched. Just after a change of leader or hub the whole region does that, and no relay is at fault.
    pub(super) fn bypass_relays(&mut self) {
        let (relaying, now) = (&mut self.relaying, self.cx.now.monotonic);
        if now >= relaying.bypass_until.max(relaying.sources.1 + BYPASS_MIN) {
            let relapsed = now < relaying.bypass_until + 2 * relaying.bypass;
            relaying.bypass = if relapsed { (2 * relaying.bypass).min(BYPASS_MAX) } else { BYPASS_MIN };
            relaying.bypass_until = now + relaying.bypass;
        }
    }

    /// Keeps a voter's bypass going for as long as the hub's copies are the only ones.
    pub(super) fn on_copy(&mut self, from: Identity, proposal: &Proposal) {
        let (relaying, now) = (&mut self.relaying, self.cx.now.monotonic);
        if !proposal.hubs.contains(&from) {
            relaying.served_at = now;
        } else if !self.cx.mine().is_empty() && now < relaying.bypass_until && now > relaying.served_at + SILENCE {
            relaying.bypass_until = relaying.bypass_until.max(now + BYPASS_MIN);
        }
    }
}
