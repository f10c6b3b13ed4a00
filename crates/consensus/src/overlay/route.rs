//! Who passes a block to whom. Every replica derives the same from the sets and the leader's [`Route`].

use chimera_types::{Identity, Network};

use crate::Route;
use crate::placement::{AGGREGATORS_MAX, Placement, Region};

const FANOUT: usize = 2;
/// For a small block a hop costs more than a copy, so a large region's aggregator sends it to most voters itself.
const SMALL_BLOCK_BYTES: usize = 32 << 10;
const MEMBERS_PER_TRUNK: usize = 4;
const TRUNKS_MAX: usize = 4;
/// An aggregator serves a region with no more other members than this by itself.
const DIRECT_MAX: usize = 3;
/// How much longer than the direct way from the leader a way through another aggregator may be.
const DETOUR_PERCENT_MAX: u64 = 10;

/// On a single host the bytes are free and the hops are not.
pub(crate) fn has_tree(placement: &Placement, region: &Region) -> bool {
    region.members.len() > 1 + DIRECT_MAX && !placement.on_one_host
}

impl Route {
    pub(crate) fn fits(&self, placement: &Placement, leader: &Identity) -> bool {
        let bytes = placement.committee.members().len().div_ceil(8);
        self.aggregators.first() == Some(leader)
            && self.aggregators.len() <= AGGREGATORS_MAX
            && self.resting.0.len() <= bytes
            && self.absent.0.len() <= bytes
    }

    pub(crate) fn lets_rest(&self, placement: &Placement, member: &Identity) -> bool {
        !self.resting.is_empty() && placement.rests(member, &self.resting) && !self.aggregators.contains(member)
    }

    pub(crate) fn calls_absent(&self, placement: &Placement, member: &Identity) -> bool {
        placement.committee.index_of(member).is_some_and(|seat| self.absent.contains(seat))
    }

    pub(crate) fn aggregator_in(&self, placement: &Placement, region: &str) -> Option<Identity> {
        let is_near =
            |member: &&Identity| placement.region_of(member).is_some_and(|rank| placement.regions[rank].name == region);
        self.aggregators.iter().find(is_near).copied()
    }

    /// The members that an aggregator serves: its own region, and for the leader every region without an aggregator.
    pub(crate) fn audience(&self, placement: &Placement, aggregator: &Identity) -> Vec<Identity> {
        let Some(place) = self.aggregators.iter().position(|known| known == aggregator) else { return Vec::new() };
        let served: Vec<_> = self.aggregators.iter().map(|member| placement.region_of(member)).collect();
        let mine = |rank: usize| served.iter().position(|&region| region == Some(rank)).unwrap_or(0) == place;
        let regions = placement.regions.iter().enumerate().filter(|&(rank, _)| mine(rank));
        let members = regions.flat_map(|(_, region)| &region.members);
        members.filter(|member| !self.aggregators.contains(member)).copied().collect()
    }

    /// Who sends proposals to an aggregator: another that lies on the way from the leader, or else the leader.
    pub(crate) fn feeder_of(
        &self,
        network: &Network,
        placement: &Placement,
        aggregator: &Identity,
    ) -> Option<Identity> {
        let (leader, others) = self.aggregators.split_first().filter(|(leader, _)| *leader != aggregator)?;
        let region = |member| Some(&placement.regions[placement.region_of(member)?].name);
        let trip = |from, to| network.round_trip_ms(region(from)?, region(to)?).map(u64::from);
        let Some(direct) = trip(leader, aggregator).filter(|_| !placement.on_one_host) else { return Some(*leader) };
        let through =
            |other| Some((trip(leader, other).filter(|&first| first < direct)? + trip(other, aggregator)?, *other));
        let shortest = others.iter().filter(|other| !self.calls_absent(placement, other)).filter_map(through).min();
        let near_enough = shortest.filter(|(length, _)| length * 100 <= direct * (100 + DETOUR_PERCENT_MAX));
        Some(near_enough.map_or(*leader, |(_, feeder)| feeder))
    }

    /// The tree for a block of this size. `None` if the region has no aggregator, or needs no tree.
    pub(crate) fn tree(&self, placement: &Placement, region: &str, bytes: usize) -> Option<RelayTree> {
        let region = placement.regions.iter().find(|known| known.name == region)?;
        if !has_tree(placement, region) {
            return None;
        }
        let place = self.aggregators.iter().position(|aggregator| region.members.contains(aggregator))?;
        let root = self.aggregators[place];
        // Another aggregator brings other relays. Those who vote get the block first, and the absent relay to nobody.
        let seated = region.members.iter().zip(&region.seats).cycle().skip_while(|(member, _)| **member != root);
        let mut others: Vec<_> =
            seated.take(region.members.len()).filter(|(member, _)| !self.aggregators.contains(member)).collect();
        others.sort_by_cached_key(|&(member, &seat)| (self.absent.contains(seat), placement.is_standby(member)));
        let present = 1 + others.iter().filter(|&&(_, &seat)| !self.absent.contains(seat)).count();
        let wide = (region.members.len() / MEMBERS_PER_TRUNK).clamp(FANOUT, TRUNKS_MAX);
        // The leader has the other aggregators to feed as well.
        let trunks = if place == 0 && self.aggregators.len() > FANOUT {
            1
        } else if bytes <= SMALL_BLOCK_BYTES {
            wide
        } else {
            FANOUT
        };
        let members = [root].into_iter().chain(others.into_iter().map(|(member, _)| *member)).collect();
        Some(RelayTree { members, trunks, present })
    }
}

/// One region's members as a binary heap, with the aggregator at place 0.
pub(crate) struct RelayTree {
    members: Vec<Identity>,
    /// How many of them the aggregator feeds.
    trunks: usize,
    /// The place at which the absent begin.
    present: usize,
}

impl RelayTree {
    pub fn place_of(&self, member: &Identity) -> Option<usize> {
        self.members.iter().position(|known| known == member)
    }

    /// Whether the aggregator sends a replica its blocks itself.
    pub fn is_trunk(&self, replica: &Identity) -> bool {
        self.place_of(replica).is_some_and(|place| place <= self.trunks)
    }

    fn children(&self, place: usize) -> std::ops::Range<usize> {
        let end = 1 + self.trunks + place * FANOUT;
        (if place == 0 { 1 } else { end - FANOUT })..end.min(self.members.len())
    }

    /// The children of a place, and those of any child that is down. That child gets its copy too, in case it is back.
    pub fn fed_by(&self, place: usize, is_down: &impl Fn(&Identity) -> bool) -> Vec<Identity> {
        let below = |child: usize| if is_down(&self.members[child]) { self.fed_by(child, is_down) } else { Vec::new() };
        self.children(place).flat_map(|child| [self.members[child]].into_iter().chain(below(child))).collect()
    }

    /// The member from which a follower takes its blocks: one that relays to no voter.
    pub fn leaf_for(&self, follower: &Identity) -> Option<Identity> {
        let leaves: Vec<_> = (1..self.present).filter(|&place| self.children(place).start >= self.present).collect();
        leaves.get(usize::from(follower.0[0]) % leaves.len().max(1)).map(|&place| self.members[place])
    }
}
