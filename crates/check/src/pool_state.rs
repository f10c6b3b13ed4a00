//! What the replay knows of one pool in one partition.

use roaring::RoaringBitmap;

/// The real time within which a place in the order was filled.
#[derive(Clone, Copy)]
pub struct Window {
    pub earliest_ms: f64,
    pub latest_ms: f64,
}

/// Units on their way here. No answer says where in this partition's order they arrive, only between which times.
pub struct Arrival {
    pub sent_ms: f64,
    pub done_ms: f64,
    pub units: RoaringBitmap,
}

/// A unit that is not free, held, unknown or on its way is absent.
#[derive(Default)]
pub struct PoolState {
    pub free: RoaringBitmap,
    pub held: RoaringBitmap,
    pub unknown: RoaringBitmap,
    /// Units that were here from the start, and the last line that showed one.
    pub found: RoaringBitmap,
    pub found_line: usize,
    /// Whether only the history's clients use this pool.
    pub is_ours: bool,
    /// When the first operation was sent that may have changed this pool unseen.
    pub blurred_ms: Option<f64>,
    /// When the first closure or rule was sent, which may keep free units from a booking.
    pub restricted_ms: Option<f64>,
    /// When the pool was first shared. From then on its free units come and go with no operation in the history.
    pub shared_ms: Option<f64>,
    /// The times between which the pool was retired here, if it was.
    pub closing: Option<Window>,
    /// The bookings that hold units here and that may end unseen.
    pub fragile: Vec<usize>,
    /// Units that bookings gave up, which moves may skip for a while, and when the last did.
    pub released: RoaringBitmap,
    pub released_ms: f64,
    /// The last write that changed this pool.
    pub changed_by: Option<usize>,
    /// Arrivals that cannot have happened yet, the earliest last.
    pub expected: Vec<Arrival>,
    /// Arrivals that may have happened, the most urgent first.
    pub arriving: Vec<Arrival>,
}

impl PoolState {
    /// Lands what must have arrived by `window`, and returns those of its units that were here already.
    pub fn advance(&mut self, window: Window) -> RoaringBitmap {
        while let Some(arrival) = self.expected.pop_if(|arrival| arrival.sent_ms <= window.latest_ms) {
            let urgency = self.arriving.partition_point(|other| other.done_ms <= arrival.done_ms);
            self.arriving.insert(urgency, arrival);
        }
        let mut doubled = RoaringBitmap::new();
        let due = self.arriving.partition_point(|arrival| arrival.done_ms < window.earliest_ms);
        for Arrival { units, .. } in self.arriving.drain(..due).collect::<Vec<_>>() {
            doubled |= self.land(&units);
        }
        doubled
    }

    /// Adds free units, and returns those that were here already.
    pub fn land(&mut self, units: &RoaringBitmap) -> RoaringBitmap {
        let doubled = units & (&self.free | &self.held);
        self.free |= units - &self.held;
        self.unknown -= units;
        doubled
    }

    pub fn arriving(&self) -> RoaringBitmap {
        self.arriving.iter().fold(RoaringBitmap::new(), |all, arrival| all | &arrival.units)
    }

    /// Learns that `units`, which no booking holds, are free. Returns those that could not have been here.
    pub fn reveal(&mut self, units: &RoaringBitmap, line: usize) -> RoaringBitmap {
        if units.is_subset(&self.free) {
            return RoaringBitmap::new();
        }
        let mut rest = units - &self.free;
        self.free |= &rest;
        let mut undecided = RoaringBitmap::new();
        for arrival in &mut self.arriving {
            let landed = &rest & &arrival.units;
            arrival.units -= &landed;
            rest -= &landed;
            undecided |= landed & &self.unknown;
        }
        self.arriving.retain(|arrival| !arrival.units.is_empty());
        let found = &rest & &self.unknown;
        self.unknown -= units;
        if !undecided.is_empty() {
            // These may instead have been here from the start, and arrive only after they have left.
            self.arriving.push(Arrival { sent_ms: f64::NEG_INFINITY, done_ms: f64::INFINITY, units: undecided });
        }
        rest -= &found;
        if !found.is_empty() {
            self.found |= found;
            self.found_line = line;
        }
        rest
    }

    /// Gives up all claims about `units`, which no booking holds.
    pub fn forget(&mut self, units: &RoaringBitmap) {
        self.free -= units;
        self.unknown |= units;
    }
}
