//! Who need not vote. Each vote costs a signature, a sync and a message to every hub, and not voting is always safe.
//!
//! As many as possible rest, so long as every region hears a quorum as soon as if all voted, and the voters are still a
//! quorum without their heaviest.

use chimera_types::{Committee, Network};

use crate::placement::Region;

/// The weight beyond a quorum that keeps voting, in thousandths: near each region, and at least in all.
const SPARE_NEARBY: u64 = 10;
const SPARE_IN_ALL: u64 = 80;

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
pub(crate) struct Room(Vec<Circle>);

impl Room {
    /// `regions` begins with the usual leader's.
    pub fn new(network: &Network, committee: &Committee, regions: &[Region]) -> Room {
        let everyone = (0..committee.members().len()).collect();
        let mut circles =
            vec![Circle::new(committee, everyone, |total, heaviest| heaviest.max(total * SPARE_IN_ALL / 1_000))];
        for hub in regions {
            let trip = |from: &Region, to: &Region| network.round_trip_ms(&from.name, &to.name).map_or(0, u64::from);
            let arrival = |voters: &Region| trip(&regions[0], voters) + trip(voters, hub);
            let within = |radius: u64| {
                regions.iter().filter(move |voters| arrival(voters) <= radius).flat_map(|voters| &voters.seats).copied()
            };
            let suffices = |&radius: &u64| committee.quorate(within(radius)).len() == committee.sets().len();
            let radius = regions.iter().map(arrival).filter(suffices).min().unwrap_or(u64::MAX);
            let circle = Circle::new(committee, within(radius).collect(), |total, _| total * SPARE_NEARBY / 1_000);
            circles.extend((!circles.contains(&circle)).then_some(circle));
        }
        Room(circles)
    }

    /// Does without a member's votes, if there is room.
    pub fn take(&mut self, committee: &Committee, seat: usize) -> bool {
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
    pub fn lose(&mut self, committee: &Committee, seat: usize) -> bool {
        self.0.extract_if(1.., |circle| !circle.can_spare(committee, seat)).for_each(drop);
        self.take(committee, seat)
    }

    /// The seats of those who may rest together, beginning with those who take the least room.
    pub fn reserves(&self, committee: &Committee) -> Vec<usize> {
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
