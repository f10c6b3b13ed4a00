//! Who need not vote. Each vote costs a signature, a sync and a message to every aggregator, and not voting is always safe.
//!
//! As many as possible rest, so long as every region hears a quorum as soon as if all voted, and the voters are still a
//! quorum without their heaviest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Committee, Identity, Network, Signers};

use crate::context::Context;
use crate::durations::HOLD;
use crate::outbox::Outbox;
use crate::placement::{Region, on_one_host};
use crate::{Message, Proposal};

/// The weight beyond a quorum that keeps voting, in thousandths: near each region, and at least in all. Without the first,
/// one slow machine makes a region wait for the farthest votes. On one host, more voters only take cores from the rest.
const SPARE_NEARBY: u64 = 70;
const SHARED_SPARE_NEARBY: u64 = 10;
const SPARE_IN_ALL: u64 = 80;
const HELD_BYTES_MAX: usize = 512 << 10;

/// Members that must stay a quorum, and the weight of each ledger among them that may still go without voting.
#[derive(Clone, PartialEq)]
struct Circle {
    seats: Vec<usize>,
    room: Vec<u64>,
}

impl Circle {
    fn new(committee: &Committee, mut seats: Vec<usize>, spare: impl Fn(u64, u64) -> u64) -> Circle {
        seats.sort_unstable();
        let room = committee.sets().iter().enumerate().map(|(slot, set)| {
            let weights = set.validators.iter().map(|validator| u64::from(validator.weight));
            let spare = spare(weights.clone().sum(), weights.max().unwrap_or(0));
            let held: u64 = seats.iter().map(|&seat| u64::from(committee.members()[seat].weights[slot])).sum();
            held.saturating_sub(committee.quorum_of(set.id.ledger) + spare)
        });
        Circle { room: room.collect(), seats }
    }

    fn holds(&self, seat: usize) -> bool {
        self.seats.binary_search(&seat).is_ok()
    }

    fn can_spare(&self, committee: &Committee, seat: usize) -> bool {
        let weights = &committee.members()[seat].weights;
        !self.holds(seat) || self.room.iter().zip(weights).all(|(&room, &weight)| u64::from(weight) <= room)
    }
}

/// The weight that may still go without voting.
#[derive(Clone)]
struct Room(Vec<Circle>);

impl Room {
    /// `regions` begins with the usual leader's.
    fn new(network: &Network, committee: &Committee, regions: &[Region]) -> Room {
        let shared = on_one_host(committee.members().iter().map(|member| &member.card));
        let nearby = if shared { SHARED_SPARE_NEARBY } else { SPARE_NEARBY };
        let everyone = (0..committee.members().len()).collect();
        let mut circles =
            vec![Circle::new(committee, everyone, |total, heaviest| heaviest.max(total * SPARE_IN_ALL / 1_000))];
        for aggregator in regions {
            let trip = |from: &Region, to: &Region| network.round_trip_ms(&from.name, &to.name).map_or(0, u64::from);
            let arrival = |voters: &Region| trip(&regions[0], voters) + trip(voters, aggregator);
            let within = |radius: u64| {
                regions.iter().filter(move |voters| arrival(voters) <= radius).flat_map(|voters| &voters.seats).copied()
            };
            let suffices = |&radius: &u64| committee.quorate(within(radius)).len() == committee.sets().len();
            let radius = regions.iter().map(arrival).filter(suffices).min().unwrap_or(u64::MAX);
            let circle = Circle::new(committee, within(radius).collect(), |total, _| total * nearby / 1_000);
            circles.extend((!circles.contains(&circle)).then_some(circle));
        }
        Room(circles)
    }

    /// Does without a member's votes, if there is room.
    fn take(&mut self, committee: &Committee, seat: usize) -> bool {
        let weights = committee.members()[seat].weights.iter().map(|&weight| u64::from(weight));
        if !self.0.iter().all(|circle| circle.can_spare(committee, seat)) {
            return false;
        }
        for circle in self.0.iter_mut().filter(|circle| circle.holds(seat)) {
            circle.room.iter_mut().zip(weights.clone()).for_each(|(room, weight)| *room -= weight);
        }
        true
    }

    /// Does without a member that has failed, and gives up on the nearby quorums that can't. Returns whether the voters
    /// are still a quorum at all.
    fn lose(&mut self, committee: &Committee, seat: usize) -> bool {
        self.0.extract_if(1.., |circle| !circle.can_spare(committee, seat)).for_each(drop);
        self.take(committee, seat)
    }

    /// The seats of those who may rest together, beginning with those who take the least room.
    fn standbys(&self, committee: &Committee) -> Vec<usize> {
        let cost = |&seat: &usize| -> u64 {
            let rooms = self.0.iter().filter(|circle| circle.holds(seat));
            let shares = rooms.flat_map(|circle| circle.room.iter().zip(&committee.members()[seat].weights));
            shares.map(|(&room, &weight)| u64::from(weight) * 1_000_000 / room.max(1)).sum()
        };
        let (mut seats, mut room): (Vec<_>, _) = ((0..committee.members().len()).collect(), self.clone());
        seats.sort_by_cached_key(cost);
        seats.retain(|&seat| room.take(committee, seat));
        seats
    }
}

/// The members who may rest. They execute and keep every block, but vote only when others are missing.
pub(crate) struct Standbys {
    room: Room,
    /// Beginning with those who take the least room.
    seats: Vec<usize>,
    all: Signers,
}

impl Standbys {
    pub fn new(network: &Network, committee: &Committee, regions: &[Region]) -> Standbys {
        let room = Room::new(network, committee, regions);
        let (seats, mut all) = (room.standbys(committee), Signers::none(committee.members().len()));
        seats.iter().for_each(|&seat| all.insert(seat));
        Standbys { room, seats, all }
    }

    pub fn contains(&self, seat: usize) -> bool {
        self.all.contains(seat)
    }

    /// Those who may rest although the `missing` don't vote. A loss wakes only as many as make up for it.
    pub fn choose(&self, committee: &Committee, missing: impl Fn(usize) -> bool) -> Signers {
        let (mut room, seats) = (self.room.clone(), committee.members().len());
        if self.seats.is_empty() || !(0..seats).filter(|&seat| missing(seat)).all(|seat| room.lose(committee, seat)) {
            return Signers::default();
        }
        let mut on_standby = Signers::none(seats);
        // One that is missing is still asked to vote, which shows when it is back.
        let spared = self.seats.iter().filter(|&&seat| !missing(seat) && room.take(committee, seat));
        spared.for_each(|&seat| on_standby.insert(seat));
        on_standby
    }
}

/// The proposals that an aggregator is holding back from one standby.
pub(super) struct Held {
    due: Duration,
    bytes: usize,
    proposals: Vec<Arc<Proposal>>,
}

impl Held {
    pub fn is_due(&self, now: Duration) -> bool {
        self.due <= now || self.bytes >= HELD_BYTES_MAX
    }
}

#[derive(Default)]
pub(super) struct HeldBack(BTreeMap<Identity, Held>);

impl HeldBack {
    pub fn hold(&mut self, cx: &Context, member: Identity, proposal: &Arc<Proposal>) {
        // Each member has its own phase, so that they don't all work at once.
        let (now, phase) = (cx.now.monotonic, HOLD * u32::from(member.0[0] ^ cx.me.0[0]) / 256);
        let due = now + HOLD - Duration::from_nanos(((now + phase).as_nanos() % HOLD.as_nanos()) as u64);
        let held = self.0.entry(member).or_insert(Held { due, bytes: 0, proposals: Vec::new() });
        held.proposals.push(proposal.clone());
        held.bytes += proposal.block.size();
    }

    pub fn release(&mut self, outbox: &mut Outbox, goes: impl Fn(&Identity, &Held) -> bool) {
        for (member, held) in self.0.extract_if(.., |member, held| goes(member, held)) {
            held.proposals.into_iter().for_each(|proposal| outbox.send([member], Message::Proposal(proposal)));
        }
    }
}
