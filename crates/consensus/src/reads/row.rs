//! What a replica and its process's [`super::Reads`] tell each other.

use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Hash, Height, Identity, PartitionId};

use crate::context::Context;
use crate::placement::Placement;
use crate::safety::read_index::{BySlot, Heights, Seats, line_tag};

/// All that questions and answers need to know of a replica.
#[derive(Clone)]
pub struct Row {
    pub(crate) roster: Arc<Roster>,
    /// In the order of its ledgers.
    pub(crate) heights: Arc<[Heights]>,
    /// Those beside the members who may ask, ascending.
    pub(crate) guests: Arc<[Identity]>,
    /// The id of its last read.
    pub(crate) read: u64,
    pub(crate) pace: Pace,
}

/// The part of a row that changes only with the validator sets.
#[derive(Clone)]
pub(crate) struct Roster {
    pub partition: PartitionId,
    /// Tells a replica from an earlier one of its partition.
    pub nonce: Hash,
    pub placement: Arc<Placement>,
    pub seats: Seats,
    /// To each of the placement's regions.
    pub round_trips: Vec<Duration>,
    /// For each ledger, the line of handovers to its latest set, and to the one before.
    pub lines: BySlot<[u64; 2]>,
}

#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// Rounds fall on multiples of this, so that busy partitions share them.
    pub step: Duration,
    /// Between two rounds.
    pub gap: Duration,
    pub ambient_delay: Duration,
    /// Until a round is repeated.
    pub patience: Duration,
}

/// What a replica has yet to be told.
#[derive(Default)]
pub(crate) struct Word {
    /// The last read that each ledger has confirmed, or 0.
    pub fresh: BySlot<u64>,
    /// An answer had a height that it hasn't decided. These are the highest such.
    pub is_outdone: bool,
    pub claimed: BySlot<Height>,
    /// The validators that it has yet to tell that it reads.
    pub to_greet: Vec<Identity>,
    /// Those that hold its reads up. They may have forgotten it, or either may lack news.
    pub to_prompt: Vec<Identity>,
}

impl Roster {
    pub fn of(cx: &Context) -> Roster {
        let (sets, placement) = (cx.sets(), cx.members.everyone().clone());
        let lines = |latest: chimera_types::SetId| {
            let line = sets.line(latest).unwrap_or(Hash::ZERO);
            let former = (!latest.is_unknown()).then(|| sets.line(latest.previous())).flatten();
            [line, former.unwrap_or(line)].map(line_tag)
        };
        let latest = sets.latest_ids();
        Roster {
            partition: cx.config.partition,
            nonce: cx.config.nonce,
            round_trips: placement.regions.iter().map(|region| cx.round_trip_to_region(&region.name)).collect(),
            lines: std::array::from_fn(|slot| latest.get(slot).copied().map_or([0; 2], lines)),
            seats: Seats::of(&placement.committee),
            placement,
        }
    }

    pub fn is_of(&self, cx: &Context) -> bool {
        Arc::ptr_eq(&self.placement, cx.members.everyone())
    }
}

impl Row {
    pub(super) fn admits(&self, asker: &Identity) -> bool {
        self.guests.binary_search(asker).is_ok() || self.roster.seats.index_of(asker).is_some()
    }

    /// The slot, line and height of each ledger that it answers for.
    pub(super) fn locks(&self) -> impl Iterator<Item = (usize, u64, Height)> {
        let sides = self.heights.iter().zip(&self.roster.lines).enumerate();
        sides.filter_map(|(slot, (heights, [line, _]))| Some((slot, *line, heights.locked?)))
    }

    /// Whether it answers for every ledger that it is a validator of.
    pub(super) fn is_whole(&self, me: &Identity) -> bool {
        let seats = &self.roster.seats;
        let answers = |(heights, &weight): (&Heights, _)| weight == 0u32 || heights.locked.is_some();
        seats.index_of(me).is_some_and(|seat| self.heights.iter().zip(seats.weights(seat)).all(answers))
    }
}
