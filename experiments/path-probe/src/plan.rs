//! Who sends what to whom in one partition. Every host derives the same plan from the same flags.

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::Flags;

/// An index into [`Plan::seats`].
pub type Peer = usize;

const PORTS_PER_PARTITION: usize = 256;

pub struct Seat {
    pub host: String,
    pub address: SocketAddr,
    pub region: usize,
    /// One for each ledger of the partition. A gateway has none.
    pub weights: Vec<u64>,
    pub votes: bool,
    /// Those to whom it passes each block.
    pub feeds: Vec<Peer>,
}

pub struct Plan {
    /// The validators, heaviest first, and then the gateways.
    pub seats: Vec<Seat>,
    /// A hub for each region in order, and then the second hubs, if any. The first one leads.
    pub hubs: Vec<Peer>,
    /// The least weight that is a quorum, for each ledger.
    pub quorum: Vec<u64>,
    trips_ms: Vec<Vec<u64>>,
}

fn table(text: &str) -> Vec<Vec<&str>> {
    text.lines().filter(|line| !line.trim().is_empty()).map(|line| line.split(',').map(str::trim).collect()).collect()
}

impl Plan {
    pub fn new(flags: &Flags, partition: usize) -> Result<Plan> {
        let read = |path| std::fs::read_to_string(path).with_context(|| format!("reading {path:?}"));
        let (hosts, trips) = (read(&flags.hosts)?, flags.round_trips.as_ref().map(read).transpose()?);
        let (hosts, trips) =
            (table(&hosts), table(trips.as_deref().unwrap_or(include_str!("../../../reference/round-trips-ms.csv"))));
        ensure!(hosts.len() > 1 && hosts.iter().all(|row| row.len() == hosts[0].len()), "--hosts is not a table");
        ensure!(trips.len() > 1 && trips.iter().all(|row| row.len() == trips.len()), "--round-trips is not square");
        let find = |row: &[&str], name: &str| row.iter().position(|cell| *cell == name).context(format!("no {name}"));
        let ledgers = flags.partitions[partition].split('+').map(|name| find(&hosts[0], name));
        let ledgers = ledgers.collect::<Result<Vec<_>>>()?;
        let (region, host) = (find(&hosts[0], "region")?, find(&hosts[0], "host")?);

        let mut members = Vec::new();
        for row in &hosts[1..] {
            let weights = ledgers.iter().map(|&column| row[column].parse()).collect::<Result<Vec<u64>, _>>()?;
            members.extend(weights.iter().any(|&weight| weight > 0).then_some((row[region], row[host], weights)));
        }
        members.sort_by_key(|(_, _, weights)| std::cmp::Reverse(weights.iter().sum::<u64>()));
        for gateway in &flags.gateway {
            let (region, host) = gateway.split_once('=').context("--gateway takes REGION=HOST")?;
            members.push((region, host, Vec::new()));
        }
        let first_port = usize::from(flags.port_base) + partition * PORTS_PER_PARTITION;
        ensure!(members.len() <= PORTS_PER_PARTITION, "a partition has too many members");
        ensure!(first_port + members.len() <= 16_384, "ports must stay below 16384");
        let mut seats = Vec::new();
        for (port, (region, host, weights)) in (first_port as u16..).zip(members) {
            let address = (host, port).to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
            let (address, region) = (address.context(format!("can't resolve {host}"))?, find(&trips[0][1..], region)?);
            seats.push(Seat { host: host.into(), address, region, votes: !weights.is_empty(), weights, feeds: vec![] });
        }
        let trips_ms = trips[1..].iter().map(|row| row[1..].iter().map(|cell| cell.parse()).collect());
        let mut plan = Plan { seats, hubs: vec![], quorum: vec![], trips_ms: trips_ms.collect::<Result<_, _>>()? };
        plan.quorum = (0..ledgers.len()).map(|ledger| plan.weight(ledger, |_| true) * 2 / 3 + 1).collect();
        for path in 0..=usize::from(flags.second_path) {
            for region in 0..plan.trips_ms.len() {
                let hub = plan.validators_in(region).nth(partition + path * flags.partitions.len());
                plan.hubs.push(hub.context("a region has too few validators for its hubs")?);
            }
        }
        if !flags.all_vote {
            plan.rest_reserves();
        }
        plan.spread(flags.direct);
        Ok(plan)
    }

    pub fn is_gateway(&self, peer: Peer) -> bool {
        self.seats[peer].weights.is_empty()
    }

    pub fn is_far(&self, a: Peer, b: Peer) -> bool {
        self.seats[a].region != self.seats[b].region
    }

    pub fn round_trip(&self, a: Peer, b: Peer) -> Duration {
        Duration::from_millis(self.trips_ms[self.seats[a].region][self.seats[b].region])
    }

    pub fn members_of(&self, region: usize) -> impl Iterator<Item = Peer> {
        (0..self.seats.len()).filter(move |&peer| self.seats[peer].region == region)
    }

    pub fn validators_in(&self, region: usize) -> impl Iterator<Item = Peer> {
        self.members_of(region).filter(|&peer| !self.is_gateway(peer))
    }

    /// Everyone with whom `me` exchanges any message.
    pub fn neighbours(&self, me: Peer) -> BTreeSet<Peer> {
        let sends = |from: Peer, to: Peer| {
            let follows = self.is_gateway(from) && (to == self.hubs[0] || !self.is_far(from, to));
            self.seats[from].feeds.contains(&to) || self.hubs.contains(&to) && (self.seats[from].votes || follows)
        };
        (0..self.seats.len()).filter(|&peer| peer != me && (sends(me, peer) || sends(peer, me))).collect()
    }

    fn weight(&self, ledger: usize, counts: impl Fn(&Seat) -> bool) -> u64 {
        self.seats.iter().filter(|seat| counts(seat)).filter_map(|seat| seat.weights.get(ledger)).sum()
    }

    /// The lightest stop voting while every region hears a quorum as soon as before, with 1% to spare, and 8% in all.
    fn rest_reserves(&mut self) {
        let holds = |plan: &Plan, hub: usize, within_ms: u64, spare_percent: u64| {
            let heard = |seat: &Seat| plan.trips_ms[0][seat.region] + plan.trips_ms[seat.region][hub] <= within_ms;
            plan.quorum.iter().enumerate().all(|(ledger, quorum)| {
                let spare = plan.weight(ledger, |_| true) * spare_percent / 100;
                plan.weight(ledger, |seat| seat.votes && heard(seat)) >= quorum + spare
            })
        };
        let soonest = |hub| (0..).find(|&ms| holds(self, hub, ms, 0)).expect("everyone is a quorum");
        let soonest: Vec<u64> = (0..self.trips_ms.len()).map(soonest).collect();
        for peer in (0..self.seats.len()).rev() {
            if self.seats[peer].votes && !self.hubs.contains(&peer) {
                self.seats[peer].votes = false;
                let as_soon = soonest.iter().enumerate().all(|(hub, &ms)| holds(self, hub, ms, 1));
                self.seats[peer].votes = !(as_soon && holds(self, 0, u64::MAX, 8));
            }
        }
    }

    /// Blocks go from hub to hub, and down a binary tree in each region: voters first, gateways last.
    fn spread(&mut self, direct: bool) {
        let (regions, trips, mut edges) = (self.trips_ms.len(), &self.trips_ms, Vec::new());
        for hubs in self.hubs.chunks(regions) {
            for to in 1..regions {
                let length = |via: &usize| trips[0][*via] + trips[*via][to];
                let on_the_way = |via: &usize| trips[0][*via] < trips[0][to] && length(via) * 10 <= trips[0][to] * 11;
                let via = (1..regions).filter(|via| !direct && on_the_way(via)).min_by_key(length);
                edges.push((hubs[via.unwrap_or(0)], hubs[to]));
            }
        }
        for region in 0..regions {
            let (hubs, mut tree): (Vec<_>, Vec<_>) = self.members_of(region).partition(|peer| self.hubs.contains(peer));
            tree.sort_by_key(|&peer| !self.seats[peer].votes);
            let trunks = if region == 0 { 1 } else { 2 };
            for &hub in &hubs {
                let twin = hubs.iter().filter(|&&twin| twin != hub && twin != self.hubs[0]);
                edges.extend(twin.chain(tree.iter().take(trunks)).map(|&to| (hub, to)));
            }
            edges.extend(tree.iter().skip(trunks).enumerate().map(|(place, &to)| (tree[place / 2], to)));
        }
        edges.into_iter().for_each(|(from, to)| self.seats[from].feeds.push(to));
    }
}
