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
            && self.on_standby.0.len() <= bytes
            && self.absent.0.len() <= bytes
    }

    pub(crate) fn puts_on_standby(&self, placement: &Placement, member: &Identity) -> bool {
        !self.on_standby.is_empty()
            && placement.stands_by(member, &self.on_standby)
            && !self.aggregators.contains(member)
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
        let is_served = |(member, _): &(&Identity, _)| **member == root || !self.aggregators.contains(member);
        let mut seated: Vec<_> = seated.take(region.members.len()).filter(is_served).collect();
        seated[1..].sort_by_cached_key(|&(member, &seat)| (self.absent.contains(seat), placement.is_standby(member)));
        let present = 1 + seated[1..].iter().filter(|&&(_, &seat)| !self.absent.contains(seat)).count();
        let wide = (region.members.len() / MEMBERS_PER_TRUNK).clamp(FANOUT, TRUNKS_MAX);
        // The leader has the other aggregators to feed as well.
        let trunks = if place == 0 && self.aggregators.len() > FANOUT {
            1
        } else if bytes <= SMALL_BLOCK_BYTES {
            wide
        } else {
            FANOUT
        };
        let (members, seats): (Vec<Identity>, Vec<usize>) = seated.into_iter().unzip();
        let parents =
            parents(members.len(), trunks, |a, b| a.max(b) < present && placement.share_a_host(seats[a], seats[b]));
        Some(RelayTree { members, parents, present })
    }
}

/// The parent of a place above 0, in a heap whose root has `trunks` children.
fn parent_in_heap(place: usize, trunks: usize) -> usize {
    (place + FANOUT - 1).saturating_sub(trunks) / FANOUT
}

/// Who feeds each of a region's places. A block crosses the network once for each host, since packets cost far more than
/// copies within a machine. So the hosts' first members form one heap, and each is the root of its host's own.
fn parents(places: usize, trunks: usize, share_a_host: impl Fn(usize, usize) -> bool) -> Vec<usize> {
    let mut hosts: Vec<Vec<usize>> = Vec::new();
    for place in 0..places {
        match hosts.iter_mut().find(|host| share_a_host(host[0], place)) {
            Some(host) => host.push(place),
            None => hosts.push(vec![place]),
        }
    }
    let mut parents = vec![0; places];
    for (rank, host) in hosts.iter().enumerate() {
        parents[host[0]] = hosts[parent_in_heap(rank, trunks)][0];
        let feeds_hosts = (1..hosts.len()).any(|other| parent_in_heap(other, trunks) == rank);
        for (nth, &place) in host.iter().enumerate().skip(1) {
            parents[place] = host[parent_in_heap(nth, if feeds_hosts { 1 } else { FANOUT + 1 })];
        }
    }
    parents
}

/// One region's members, with the aggregator at place 0.
pub(crate) struct RelayTree {
    members: Vec<Identity>,
    /// The place that feeds each, which is a lower one.
    parents: Vec<usize>,
    /// The place at which the absent begin.
    present: usize,
}

impl RelayTree {
    pub fn place_of(&self, member: &Identity) -> Option<usize> {
        self.members.iter().position(|known| known == member)
    }

    /// Whether the aggregator sends a replica its blocks itself.
    pub fn is_trunk(&self, replica: &Identity) -> bool {
        self.place_of(replica).is_some_and(|place| self.parents[place] == 0)
    }

    fn children(&self, place: usize) -> impl Iterator<Item = usize> {
        (place + 1..self.members.len()).filter(move |&child| self.parents[child] == place)
    }

    /// The children of a place, and those of any child that is down. That child gets its copy too, in case it is back.
    pub fn fed_by(&self, place: usize, is_down: &impl Fn(&Identity) -> bool) -> Vec<Identity> {
        let below = |child: usize| if is_down(&self.members[child]) { self.fed_by(child, is_down) } else { Vec::new() };
        self.children(place).flat_map(|child| [self.members[child]].into_iter().chain(below(child))).collect()
    }

    /// The member from which a follower takes its blocks: one that relays to no voter.
    pub fn leaf_for(&self, follower: &Identity) -> Option<Identity> {
        let leaves: Vec<_> = (1..self.present).filter(|place| !self.parents[..self.present].contains(place)).collect();
        leaves.get(usize::from(follower.0[0]) % leaves.len().max(1)).map(|&place| self.members[place])
    }
}

#[cfg(test)]
mod tests {
    use super::parents;

    #[test]
    fn members_with_hosts_of_their_own_form_one_heap() {
        assert_eq!(parents(8, 1, |_, _| false), [0, 0, 1, 1, 2, 2, 3, 3]);
        assert_eq!(parents(8, 4, |_, _| false), [0, 0, 0, 0, 0, 1, 1, 2]);
    }

    #[test]
    fn a_block_enters_each_host_once_and_nobody_sends_more_than_one_further_copy() {
        for (places, hosts, trunks) in [(17, 5, 4), (21, 5, 2), (21, 5, 1), (40, 2, 4), (9, 1, 2)] {
            let parents = parents(places, trunks, |a, b| a % hosts == b % hosts);
            assert!((1..places).all(|place| parents[place] < place));
            assert_eq!((1..places).filter(|place| place % hosts != parents[*place] % hosts).count(), hosts - 1);
            let fed_by = |place| parents[1..].iter().filter(|&&parent| parent == place).count();
            assert!(fed_by(0) <= trunks + 1 && (1..places).all(|place| fed_by(place) <= 3));
        }
    }
}
