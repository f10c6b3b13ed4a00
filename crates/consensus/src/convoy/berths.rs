//! What peers can make an engine keep, and which of their signals are its ordinary work.
//!
//! Every voyage has a *berth* in its captain's room. A full room drops the oldest voyage of whoever has sent the most. So a
//! healthy captain's load pushes out only what is finished, and an aggregator that pads its slices only those.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chimera_types::{Entry, Identity, Kind};

use super::wire::{ConvoyId, ListShare, Slice};

/// For a captain in office, and for any other validator of an anchor, which may have taken office just now.
pub const CAPTAIN_BYTES_MAX: usize = 64 << 20;
pub const PRETENDER_BYTES_MAX: usize = 8 << 20;
/// For one voter's shares whose slices have yet to come.
pub const EARLY_BYTES_MAX: usize = 512 << 10;
/// What a voyage and a signal of shares count for at least, which bounds their numbers.
const VOYAGE_BYTES_MIN: usize = CAPTAIN_BYTES_MAX / 1_024;
const EARLY_BYTES_MIN: usize = EARLY_BYTES_MAX / 32;
/// A leaf's places in its lists, and its casts.
const LEAF_BYTES: usize = 2 << 10;
/// A captain has a few convoys in each beat, which may queue up on their way. A peer pays for any more.
const ROUTINE_SLICE_GAP: Duration = Duration::from_millis(4);
const ROUTINE_BACKLOG: Duration = Duration::from_secs(2);
/// For each round of votes: the sums that were in time, and the late ones.
const ROUTINE_SUMS_MAX: u8 = 4;

struct Berth {
    from: Identity,
    bytes: usize,
    /// How many more signals of sums are ordinary work.
    sums_left: u8,
}

#[derive(Default)]
struct Room {
    berths: BTreeMap<u64, Berth>,
    bytes: usize,
}

impl Room {
    fn first_to_go(&self) -> Option<u64> {
        let mut senders = BTreeMap::<Identity, (usize, u64)>::new();
        self.berths
            .iter()
            .for_each(|(&number, berth)| senders.entry(berth.from).or_insert((0, number)).0 += berth.bytes);
        senders.into_values().max().map(|(_, oldest)| oldest)
    }

    fn release(&mut self, number: u64) {
        self.bytes -= self.berths.remove(&number).map_or(0, |berth| berth.bytes);
    }
}

#[derive(Default)]
pub(super) struct Berths {
    rooms: BTreeMap<Identity, Room>,
    /// For a sender and a captain: when their slices so far would have come at the routine pace.
    paces: BTreeMap<(Identity, Identity), Duration>,
    /// The slice that was last found to be ordinary work.
    routine: Option<ConvoyId>,
}

/// About what a slice's voyage holds. An entry can take far more memory than wire.
pub(super) fn weight(slice: &Slice) -> usize {
    let entries: usize = slice.cargo.iter().filter_map(|cargo| Some(cargo.block.as_ref()?.entries.len())).sum();
    let encoded = borsh::object_length(slice).unwrap_or(CAPTAIN_BYTES_MAX);
    (encoded + slice.cargo.len() * LEAF_BYTES + entries * size_of::<Entry>()).max(VOYAGE_BYTES_MIN)
}

impl Berths {
    /// Returns the voyages that must make room, of which this may be one.
    pub fn admit(&mut self, id: ConvoyId, from: Identity, bytes: usize, is_in_office: bool) -> Vec<ConvoyId> {
        let sums_left = if self.routine.take() == Some(id) { ROUTINE_SUMS_MAX } else { 0 };
        let (room, mut dropped) = (self.rooms.entry(id.captain).or_default(), Vec::new());
        room.berths.insert(id.number, Berth { from, bytes, sums_left });
        room.bytes += bytes;
        while room.bytes > if is_in_office { CAPTAIN_BYTES_MAX } else { PRETENDER_BYTES_MAX }
            && let Some(number) = room.first_to_go()
        {
            room.release(number);
            dropped.push(ConvoyId { number, ..id });
        }
        dropped
    }

    pub fn release(&mut self, id: ConvoyId) {
        self.rooms.get_mut(&id.captain).into_iter().for_each(|room| room.release(id.number));
    }

    /// Counts a slice of a captain in office, and returns whether it keeps to the routine pace.
    pub fn pace_slice(&mut self, id: ConvoyId, from: Identity, now: Duration) -> bool {
        let pace = self.paces.entry((from, id.captain)).or_default();
        let is_routine = *pace < now + ROUTINE_BACKLOG;
        if is_routine {
            (*pace, self.routine) = (now.max(*pace) + ROUTINE_SLICE_GAP, Some(id));
        }
        is_routine
    }

    /// The same for the sums of a convoy.
    pub fn pace_sums(&mut self, id: ConvoyId, from: Identity) -> bool {
        let berth = self.rooms.get_mut(&id.captain).and_then(|room| room.berths.get_mut(&id.number));
        berth.filter(|berth| berth.from == from && berth.sums_left > 0).map(|berth| berth.sums_left -= 1).is_some()
    }

    pub fn bytes(&self) -> usize {
        self.rooms.values().map(|room| room.bytes).sum()
    }
}

/// The shares that came before this aggregator could count them.
#[derive(Default)]
pub(super) struct EarlyShares {
    shares: BTreeMap<(ConvoyId, Identity, Kind), Vec<ListShare>>,
    /// Each voter's, oldest first, with their weights.
    queues: BTreeMap<Identity, VecDeque<(ConvoyId, Kind, usize)>>,
}

impl EarlyShares {
    pub fn keep(&mut self, convoy: ConvoyId, from: Identity, kind: Kind, shares: Vec<ListShare>) {
        let bytes: usize = shares.iter().map(|it| size_of_val(it) + size_of_val(&it.macs[..])).sum();
        let queue = self.queues.entry(from).or_default();
        queue.push_back((convoy, kind, bytes.max(EARLY_BYTES_MIN)));
        self.shares.entry((convoy, from, kind)).or_default().extend(shares);
        while queue.iter().map(|(.., bytes)| bytes).sum::<usize>() > EARLY_BYTES_MAX
            && let Some((convoy, kind, _)) = queue.pop_front()
        {
            self.shares.remove(&(convoy, from, kind));
        }
    }

    pub fn take(&mut self, convoy: ConvoyId) -> impl Iterator<Item = (Identity, Kind, Vec<ListShare>)> {
        let all = (convoy, Identity([0; _]), Kind::OneB)..=(convoy, Identity([u8::MAX; _]), Kind::TwoA);
        self.shares.extract_if(all, |_, _| true).map(|((_, from, kind), shares)| (from, kind, shares))
    }

    pub fn bytes(&self) -> usize {
        self.shares.values().flatten().map(|it| size_of_val(it) + size_of_val(&it.macs[..])).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::peer;

    fn id(number: u64) -> ConvoyId {
        ConvoyId { captain: peer(0), number }
    }

    #[test]
    fn an_aggregator_that_pads_its_slices_pushes_out_only_those() {
        let mut berths = Berths::default();
        for number in 0..200 {
            let (from, bytes) = if number % 2 == 0 { (peer(1), VOYAGE_BYTES_MIN) } else { (peer(2), 8 << 20) };
            assert!(berths.admit(id(number), from, bytes, true).iter().all(|dropped| dropped.number % 2 == 1));
            assert!(berths.bytes() <= CAPTAIN_BYTES_MAX);
        }
        (0..200).for_each(|number| berths.release(id(number)));
        assert_eq!(berths.bytes(), 0);
    }

    #[test]
    fn slices_beyond_the_pace_are_no_routine_and_nor_are_their_sums() {
        let (mut berths, now) = (Berths::default(), Duration::from_secs(100));
        let mut offer = |number, from| {
            let is_routine = berths.pace_slice(id(number), from, now);
            berths.admit(id(number), from, 1, true);
            (is_routine, (0..10).filter(|_| berths.pace_sums(id(number), from)).count())
        };
        assert!((0..500).all(|number| offer(number, peer(1)) == (true, 4)));
        assert_eq!([offer(500, peer(1)), offer(501, peer(2))], [(false, 0), (true, 4)]);
    }
}
