//! Who leads which ballot, and who may be a region's aggregator. Every replica derives the same from the sets.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use chimera_types::{Card, Committee, Hash, Identity, MacKeys, Member, Network, PartitionId, Signers};

use crate::outbox::NOBODY;
use crate::overlay::Standbys;

/// With more regions than this, the leader serves the rest itself.
pub(crate) const AGGREGATORS_MAX: usize = 8;

/// A nearest quorum has weight to spare, by this part of it.
const SPARE_PART: u64 = 12;

/// A region's foremost members have at least this part of its first one's weight.
const FOREMOST_PART: u64 = 4;
/// With this part, a member may still begin a partition that would otherwise share a host with another.
const CAPABLE_PART: u64 = 16;

/// Which region leads, by its rank, over a cycle of ballots. Mostly the best, so that a failed leader's successor is
/// as well placed; never thrice in a row, so that losing that region costs two ballots at most. `None` is the turn of
/// any other region's member.
const CYCLE: [Option<usize>; 6] = [Some(0), Some(0), Some(1), Some(0), Some(0), None];

pub(crate) struct Region {
    pub name: String,
    /// In the order in which they lead and serve as aggregators.
    pub members: Vec<Identity>,
    /// The same members' places in the committee.
    pub seats: Vec<usize>,
}

pub(crate) struct Placement {
    pub committee: Arc<Committee>,
    /// The best placed first.
    pub regions: Vec<Region>,
    /// The rank of each seat's region.
    ranks: Vec<usize>,
    /// For each seat, the first seat on the same host.
    hosts: Vec<usize>,
    pub on_one_host: bool,
    pub standbys: Standbys,
    /// This replica's keys with each member, made when it first votes.
    pub mac_keys: OnceLock<Vec<Option<MacKeys>>>,
}

/// A partition's place when hosts are dealt out. Bundles are the bulk of the load, and most join two ledgers.
fn place_in_deal(network: &Network, partition: PartitionId) -> usize {
    let ledgers = |partition| network.ledgers_of(partition).len();
    let key = |partition| (ledgers(partition) == 1, ledgers(partition), Reverse(partition));
    network.partitions().filter(|&other| key(other) < key(partition)).count()
}

/// Those in the most ledgers come first, and then the heaviest, since weight is the only sign of a machine's size. Each
/// partition begins on another host, since every vote of every block comes to the first.
fn in_turn(network: &Network, partition: PartitionId, on_one_host: bool, mut members: Vec<&Member>) -> Vec<Identity> {
    let standing = |member: &Member| {
        let weights = member.weights.iter().filter(|&&weight| weight > 0).map(|&weight| u64::from(weight));
        (weights.clone().count(), weights.sum::<u64>())
    };
    // Equals relay and succeed each other in another order in each partition.
    let lot = |member: &Member| Hash::of("chimera/1/placement", &(partition, &member.card.name));
    members.sort_by_cached_key(|member| (Reverse(standing(member)), lot(member)));
    let (ledgers, weight) = standing(members[0]);
    let within = |part| members.partition_point(|member| standing(member) >= (ledgers, weight / part));
    let foremost = within(FOREMOST_PART);
    let (mut hands, mut hosts): (Vec<_>, _) = ((0..within(CAPABLE_PART)).collect(), BTreeSet::new());
    hands.sort_by_key(|&place| (Reverse(standing(members[place])), &members[place].card.name));
    hands.retain(|&place| on_one_host || hosts.insert(host_of(&members[place].card)));
    // The deal turns back at the last host, so that the last partitions share with each other.
    let mut deal = hands.iter().chain(hands.iter().rev()).cycle();
    let first = deal.nth(place_in_deal(network, partition)).copied().unwrap_or(0);
    if first < foremost {
        members[..foremost].rotate_left(first);
    } else {
        members[..=first].rotate_right(1);
    }
    members.iter().map(|member| member.card.identity).collect()
}

fn host_of(card: &Card) -> Option<&str> {
    card.address.rsplit_once(':').map(|(host, _)| host)
}

/// Whether all have the same host in their address.
pub(crate) fn on_one_host<'a>(cards: impl Iterator<Item = &'a Card>) -> bool {
    cards.map(host_of).collect::<BTreeSet<_>>().len() == 1
}

impl Placement {
    pub fn new(network: &Network, partition: PartitionId, committee: Arc<Committee>) -> Placement {
        let mut by_name = BTreeMap::<&str, Vec<&Member>>::new();
        for member in committee.members() {
            by_name.entry(&member.card.region).or_default().push(member);
        }
        let on_one_host = on_one_host(committee.members().iter().map(|member| &member.card));
        let seats = |members: &[Identity]| members.iter().filter_map(|member| committee.index_of(member)).collect();
        let mut regions: Vec<_> = by_name
            .into_iter()
            .map(|(name, members)| (name, in_turn(network, partition, on_one_host, members)))
            .map(|(name, members)| Region { name: name.into(), seats: seats(&members), members })
            .collect();
        // A leader adds the way from a client to it, and from it to the voters. Far places weigh most, as in a p99.
        let remoteness = |region: &Region| -> u64 {
            let round_trip = |to: &str| network.round_trip_ms(&region.name, to).map_or(0, u64::from);
            network.genesis().round_trips_ms.keys().map(|to| round_trip(to).pow(2)).sum()
        };
        let unplaced = |region: &Region| !network.genesis().round_trips_ms.contains_key(&region.name);
        regions.sort_by_cached_key(|region| (unplaced(region), remoteness(region), Reverse(region.members.len())));
        let standbys = Standbys::new(network, &committee, &regions);
        let rank_of = |member: &Member| regions.iter().take_while(|region| region.name != member.card.region).count();
        let ranks = committee.members().iter().map(rank_of).collect();
        let (mut firsts, seated) = (BTreeMap::new(), committee.members().iter().enumerate());
        let hosts = seated.map(|(seat, member)| *firsts.entry(host_of(&member.card)).or_insert(seat)).collect();
        Placement { on_one_host, standbys, committee, regions, ranks, hosts, mac_keys: OnceLock::new() }
    }

    pub fn members(&self) -> impl Iterator<Item = Identity> + '_ {
        self.committee.members().iter().map(|member| member.card.identity)
    }

    pub fn member(&self, turn: usize) -> Identity {
        let members = self.committee.members();
        members.get(turn % members.len().max(1)).map_or(NOBODY, |member| member.card.identity)
    }

    pub fn leader(&self, term: u32, round: u32) -> Identity {
        if self.regions.is_empty() {
            return NOBODY;
        }
        let turn = term as usize + round as usize;
        let (cycle, step) = (turn / CYCLE.len(), turn % CYCLE.len());
        let Some(rank) = CYCLE[step] else {
            let mut others = self.regions.iter().skip(1).flat_map(|region| &region.members);
            let count = others.clone().count();
            return others.nth(cycle % count.max(1)).copied().unwrap_or_else(|| self.member(cycle));
        };
        let turns = |steps: &[Option<usize>]| steps.iter().filter(|&&other| other == Some(rank)).count();
        let nth = cycle * turns(&CYCLE) + turns(&CYCLE[..step]);
        // A region too small to fill its turns in a row shares them with the next one.
        let [own, next] = [rank, rank + 1].map(|rank| &self.regions[rank % self.regions.len()].members);
        *own.get(nth % own.len().max(2)).unwrap_or(&next[0])
    }

    pub fn is_standby(&self, member: &Identity) -> bool {
        self.committee.index_of(member).is_some_and(|seat| self.standbys.contains(seat))
    }

    pub fn stands_by(&self, member: &Identity, on_standby: &Signers) -> bool {
        self.committee.index_of(member).is_some_and(|seat| self.standbys.contains(seat) && on_standby.contains(seat))
    }

    /// Among seats at the given round trips: the round trip within which there is a quorum of the set in `slot`, and the
    /// fewest seats that make one that soon, with some to spare.
    pub fn nearest_quorum(&self, slot: usize, seats: &[(Duration, usize)]) -> Option<(Duration, Vec<usize>)> {
        let weight = |seat: usize| u64::from(self.committee.members()[seat].weights[slot]);
        let quorum = self.committee.quorum_of(self.committee.sets()[slot].id.ledger);
        let enough = |seats: &[(Duration, usize)], goal: u64| {
            let mut sum = 0;
            seats.iter().position(|&(_, seat)| {
                sum += weight(seat);
                sum >= goal
            })
        };
        let mut seats: Vec<_> = seats.iter().copied().filter(|&(_, seat)| weight(seat) > 0).collect();
        seats.sort_unstable();
        let (radius, _) = seats[enough(&seats, quorum)?];
        seats.sort_by_key(|&(round_trip, seat)| (round_trip > radius, Reverse(weight(seat))));
        seats.truncate(enough(&seats, quorum + quorum / SPARE_PART).map_or(seats.len(), |last| last + 1));
        Some((radius, seats.into_iter().map(|(_, seat)| seat).collect()))
    }

    pub fn share_a_host(&self, seat: usize, other: usize) -> bool {
        self.hosts[seat] == self.hosts[other]
    }

    /// The rank of a member's region.
    pub fn region_of(&self, member: &Identity) -> Option<usize> {
        self.committee.index_of(member).map(|seat| self.ranks[seat])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{JOINT, NETWORK, secret, set};

    #[test]
    fn partitions_begin_on_different_hosts_and_shared_ones_with_the_heaviest() {
        let mut set = Arc::unwrap_or_clone(set(0, 0, 0..4));
        for (validator, (host, weight)) in set.validators.iter_mut().zip([("x", 100), ("x", 90), ("y", 20), ("z", 1)]) {
            (validator.card.address, validator.weight) = (format!("{host}:{weight}"), weight);
        }
        let committee = Committee::new(chimera_types::Scheme::Simulated, vec![Arc::new(set)]);
        let order = |partition| {
            let order = in_turn(&NETWORK, partition, false, committee.members().iter().collect());
            Vec::from_iter(order.iter().flat_map(|&identity| (0..4).find(|&n| secret(n).identity() == identity)))
        };
        assert_eq!(
            [JOINT, PartitionId::listed(0), PartitionId::listed(1)].map(order),
            [[0, 1, 2, 3], [2, 0, 1, 3], [2, 0, 1, 3]]
        );
    }
}
