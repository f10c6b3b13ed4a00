//! Replays one ledger's items in one partition, in the order that the answers claim.

mod limits;
mod reads;
mod retirement;
mod search;
mod writes;

use foldhash::HashMap;
use rayon::prelude::*;
use roaring::RoaringBitmap;

use crate::bookings::{Fate, Fates};
use crate::history::{History, Read};
use crate::json::{Chain, Hold, Kind, Units};
use crate::keys::{Legs, Place, Write};
use crate::name::Name;
use crate::order::Sighting;
use crate::pool_state::{Arrival, PoolState, Window};
use crate::report::{Promise, Report};
use crate::rulebook::Orders;
use crate::stock::{Origins, Pool};

/// Why a pool's free units may come and go. `sharing` judges what all partitions have of it together.
const SHARED: &str = "which partition has the free units of a shared pool, or of a ledger that has left a partner";

#[derive(Clone, Copy)]
enum Event<'a> {
    /// A booking has ended by this place.
    Release(usize),
    /// A booking loses these legs to that cancel.
    Lose(usize, Legs, usize),
    Write(usize),
    Read(&'a Read),
}

/// A booking's end as one side saw it, with the lines that show it.
#[derive(Clone, Copy, Default)]
pub struct Evidence {
    pub live_until: Option<(Place, usize)>,
    pub ended_by: Option<(Place, usize)>,
}

/// What a replay leaves for the checks across sides.
#[derive(Default)]
pub struct Replay {
    pub report: Report,
    pub sightings: Vec<Sighting>,
    /// Of bookings that may have ended unseen.
    pub evidence: HashMap<usize, Evidence>,
    /// The pools, with their partition, that had units from the start.
    pub found: Vec<(Pool, Name, PoolState)>,
}

pub struct Side<'a> {
    partition: Name,
    ledger: Name,
    writes: &'a [Write<'a>],
    fates: &'a [Fate],
    origins: &'a Origins<'a>,
    events: Vec<(Place, Event<'a>)>,
    pool_states: HashMap<Name, PoolState>,
    holders: HashMap<(Name, u32), usize>,
    /// Held replacements, by the units that they share with their originals.
    sharers: HashMap<(Name, u32), usize>,
    /// When the first unanswered move of every pool was sent.
    blurred_ms: f64,
    /// The ledger's limits, by account.
    limits: HashMap<Option<Name>, Orders<'a>>,
    /// By booking: how many more units its account went on to book in the same block.
    rooms: HashMap<usize, u64>,
    /// When the newest bundle so far was sent.
    bundled_ms: f64,
    /// The bookings that wanted each pool from which units were moved.
    contenders: HashMap<Name, Vec<(f64, Place)>>,
    cursors: search::Cursors<'a>,
    // The event that is being judged.
    line: usize,
    place: Place,
    window: Window,
    replay: Replay,
}

pub fn replay_all<'a>(
    history: &'a History,
    writes: &'a [Write],
    fates: &'a Fates,
    origins: &'a Origins,
) -> Vec<Replay> {
    let mut chains: Vec<Chain> = Vec::new();
    let destinations = writes.iter().filter_map(destination);
    for chain in writes.iter().map(|w| w.chain).chain(destinations).chain(history.reads.iter().map(|read| read.chain)) {
        if !chains.contains(&chain) {
            chains.push(chain);
        }
    }
    let mut sides: Vec<_> =
        chains.into_iter().flat_map(Chain::sides).flat_map(|c| Some((c.partition, c.ledger?))).collect();
    sides.sort_unstable();
    sides.dedup();
    let replay = |(partition, ledger)| {
        let mut side = Side::new(partition, ledger, writes, &fates.of, origins);
        side.gather(history);
        side.run()
    };
    sides.into_par_iter().map(replay).collect()
}

/// The side that a write sends units to, unless that is its own.
fn destination(write: &Write) -> Option<Chain> {
    let partition = match write.op.op {
        Kind::Move => write.op.to?,
        Kind::Stock => write.op.partition,
        _ => return None,
    };
    (partition != write.chain.partition).then_some(Chain { partition, ..write.chain })
}

/// Every pool of the ledger that a write names.
fn pools_of<'a>(write: &'a Write, ledger: Name) -> impl Iterator<Item = Name> + 'a {
    let options = write.op.legs.iter().filter(move |leg| leg.ledger == ledger).flat_map(|leg| &leg.options);

    options.flat_map(|option| &option.pools).chain(&write.op.pools).copied()
}

impl<'a> Side<'a> {
    fn new(partition: Name, ledger: Name, writes: &'a [Write], fates: &'a [Fate], origins: &'a Origins) -> Self {
        Self {
            partition,
            ledger,
            writes,
            fates,
            origins,
            events: Vec::new(),
            pool_states: HashMap::default(),
            holders: HashMap::default(),
            sharers: HashMap::default(),
            blurred_ms: f64::INFINITY,
            limits: HashMap::default(),
            rooms: HashMap::default(),
            bundled_ms: f64::NEG_INFINITY,
            contenders: HashMap::default(),
            cursors: HashMap::default(),
            line: 0,
            place: Place::default(),
            window: Window { earliest_ms: f64::NEG_INFINITY, latest_ms: f64::NEG_INFINITY },
            replay: Replay::default(),
        }
    }

    fn gather(&mut self, history: &'a History) {
        let chain = Chain { partition: self.partition, ledger: Some(self.ledger) };
        for (number, write) in self.writes.iter().enumerate() {
            let is_here = write.chain == chain || write.chain == Chain::joint(self.partition);
            let comes_here = destination(write) == Some(chain);
            if write.op.op == Kind::Retire && write.op.ledger == self.ledger {
                self.expect_retirement(write);
            }
            if write.op.op == Kind::LimitAccount && write.op.ledger == self.ledger && write.may_count() {
                self.limits.entry(write.op.account).or_default().push(write);
            }
            if matches!(write.op.op, Kind::Close | Kind::SetRules)
                && write.op.ledger == self.ledger
                && write.may_count()
            {
                for &pool in &write.op.pools {
                    let restricted_ms = &mut self.pool_state(pool).restricted_ms;
                    *restricted_ms = Some(restricted_ms.map_or(write.sent_ms, |ms| ms.min(write.sent_ms)));
                    if write.op.rules.as_ref().is_some_and(|given| given.rules.shared) {
                        let shared_ms = &mut self.pool_state(pool).shared_ms;
                        *shared_ms = Some(shared_ms.map_or(write.sent_ms, |ms| ms.min(write.sent_ms)));
                    }
                }
            }
            if write.is_unresolved && (is_here || comes_here) {
                self.blur(write, write.sent_ms);
            } else if comes_here {
                self.expect(write);
            } else if is_here && write.outcome.is_some() {
                self.events.extend(self.fates[number].ended.map(|(place, _)| (place, Event::Release(number))));
                self.events.push((write.place, Event::Write(number)));
                let booking = write.amends.map(|booking| &self.writes[booking]);
                if write.op.op == Kind::Amend && write.takes_units() && write.may_count() {
                    // Its units may come free with a change that got no answer.
                    let doubt_ms = booking.map_or(Some(write.sent_ms), |own| own.losses.as_ref()?.doubt_ms);
                    doubt_ms.into_iter().for_each(|doubt_ms| self.blur(write, doubt_ms));
                }
                for leg in (0..write.op.legs.len())
                    .filter(|_| booking.or(Some(write)).is_some_and(|own| own.amendments.is_some()))
                {
                    let unseen_ms = Some(booking.unwrap_or(write).moved_unseen_ms(leg)).filter(|ms| ms.is_finite());
                    unseen_ms.into_iter().for_each(|unseen_ms| self.blur(write, unseen_ms));
                }
                if let Some(losses) = &write.losses {
                    self.events.extend(losses.known.iter().map(|&(at, legs, by)| (at, Event::Lose(number, legs, by))));
                    losses.doubt_ms.into_iter().for_each(|doubt_ms| self.blur(write, doubt_ms));
                }
            }
        }
        self.limits.values_mut().for_each(|orders| orders.sort_by_key(|order| order.place));
        let reads = history.reads.iter().filter(|read| read.chain == chain);
        self.cursors = search::cursors(reads.clone());
        self.events.extend(reads.map(|read| (Place::end_of(read.height), Event::Read(read))));
        // A swap gives up the old units before it takes the new.
        self.events.par_sort_by_key(|(place, event)| (*place, !matches!(event, Event::Release(_))));
        for pool_state in self.pool_states.values_mut() {
            pool_state.expected.sort_by(|a, b| b.sent_ms.total_cmp(&a.sent_ms));
        }
        self.gather_contenders();
        self.gather_rooms();
    }

    fn blur(&mut self, write: &Write, from_ms: f64) {
        if write.op.all {
            self.blurred_ms = self.blurred_ms.min(from_ms);
        }
        for pool in pools_of(write, self.ledger) {
            let blurred_ms = &mut self.pool_state(pool).blurred_ms;
            *blurred_ms = Some(blurred_ms.map_or(from_ms, |ms| ms.min(from_ms)));
        }
    }

    fn expect(&mut self, write: &Write) {
        let Some(outcome) = write.committed() else { return };
        let arrival = |units| Arrival { sent_ms: write.sent_ms, done_ms: write.done_ms, units };
        match (write.op.op, &write.op.units) {
            (Kind::Stock, Some(Units(units))) => {
                write.op.pools.iter().for_each(|pool| self.pool_state(*pool).expected.push(arrival(units.clone())));
            }
            _ => outcome.holds.iter().for_each(|hold| self.pool_state(hold.pool).expected.push(arrival(hold.set()))),
        }
    }

    fn run(mut self) -> Replay {
        let events = std::mem::take(&mut self.events);
        let writes = self.writes;
        let times = |event: &Event| match *event {
            Event::Write(number) => (writes[number].sent_ms, writes[number].known_ms),
            Event::Read(read) if read.is_latest => (read.sent_ms, read.done_ms),
            Event::Read(read) => (f64::NEG_INFINITY, read.done_ms),
            Event::Release(_) | Event::Lose(..) => (f64::NEG_INFINITY, f64::INFINITY),
        };
        // A place was filled before any later place was known, and after any earlier one was asked for.
        let mut latest: Vec<f64> = events.iter().map(|(_, event)| times(event).1).collect();
        for later in (1..latest.len()).rev() {
            latest[later - 1] = latest[later - 1].min(latest[later]);
        }
        for ((place, event), latest_ms) in events.into_iter().zip(latest) {
            self.place = place;
            self.window = Window { earliest_ms: self.window.earliest_ms.max(times(&event).0), latest_ms };
            match event {
                Event::Release(number) => self.release(number),
                Event::Lose(number, legs, cancel) => self.give_up(number, legs, Some(cancel)),
                Event::Write(number) => self.write(number),
                Event::Read(read) => self.read(read),
            }
        }
        let settled = |pool_state: &PoolState| {
            pool_state.is_ours
                && pool_state.blurred_ms.or(pool_state.shared_ms).is_none()
                && self.blurred_ms.is_infinite()
        };
        let found =
            self.pool_states.into_iter().filter(|(_, pool_state)| !pool_state.found.is_empty() && settled(pool_state));
        self.replay.found = found.map(|(pool, pool_state)| ((self.ledger, pool), self.partition, pool_state)).collect();
        self.replay
    }

    fn pool_state(&mut self, pool: Name) -> &mut PoolState {
        self.pool_states.entry(pool).or_insert_with(|| self.origins.pool_state(self.partition, (self.ledger, pool)))
    }

    /// Brings a pool up to the event that is being judged.
    fn visit(&mut self, pool: Name) {
        let window = self.window;
        let doubled = self.pool_state(pool).advance(window);
        self.forbid(pool, Promise::UnitsConserved, &doubled, "arrived while they were here already");
    }

    /// Why the replay may not know the pool's free units now.
    fn doubt(&self, pool: Name) -> Option<&'static str> {
        let pool_state = &self.pool_states[&pool];
        if !pool_state.is_ours {
            Some("answers that only other clients could explain, on pools that the history didn't stock")
        } else if pool_state.blurred_ms.unwrap_or(f64::INFINITY).min(self.blurred_ms) <= self.window.latest_ms {
            Some("answers that only an operation with no final answer could explain")
        } else if pool_state.shared_ms.is_some_and(|shared_ms| shared_ms <= self.window.latest_ms) {
            Some(SHARED)
        } else if self.may_be_retired(pool) {
            Some(retirement::EXPLAINS)
        } else {
            None
        }
    }

    /// A check that is sound only if the history has everything that touched these pools.
    fn infer(&mut self, pools: &[Name], promise: Promise, holds: bool, message: impl FnOnce() -> String) {
        match pools.iter().find_map(|pool| self.doubt(*pool)) {
            None => self.replay.report.require(promise, holds, self.line, message),
            Some(why) if !holds && why != retirement::EXPLAINS => self.replay.report.cannot_judge(why),
            Some(_) => {}
        }
    }

    fn forbid(&mut self, pool: Name, promise: Promise, units: &RoaringBitmap, what: &str) {
        if !units.is_empty() {
            let (partition, place) = (self.partition, self.place);
            let message = || format!("units {} of {pool} in {partition} {what} ({place})", list(units));
            self.infer(&[pool], promise, false, message);
        }
    }

    fn holds(&self, booking: usize) -> impl Iterator<Item = &'a Hold> + use<'a> {
        let ledger = self.ledger;
        let write = &self.writes[booking];
        let is_shown = write.op.op != Kind::Amend || write.takes_units();
        write.holds_before(self.place).filter(move |hold| is_shown && hold.ledger == ledger)
    }

    fn release(&mut self, booking: usize) {
        let ended_by = self.fates[booking].ended.filter(|(place, _)| *place == self.place).and_then(|(_, write)| write);
        self.give_up(booking, Legs::ALL, ended_by);
    }

    fn give_up(&mut self, booking: usize, legs: Legs, ended_by: Option<usize>) {
        for hold in self.holds(booking).filter(|hold| legs.has(hold)) {
            let Some(pool_state) = self.pool_states.get_mut(&hold.pool) else { continue };
            pool_state.fragile.retain(|other| *other != booking || legs != Legs::ALL);
            pool_state.changed_by = ended_by.or(pool_state.changed_by);
            pool_state.released_ms = self.window.latest_ms;
            for unit in hold.units.iter().map(|unit| u32::from(*unit)) {
                let place = (hold.pool, unit);
                if self.sharers.get(&place) == Some(&booking) {
                    self.sharers.remove(&place);
                } else if self.holders.get(&place) == Some(&booking) {
                    if let Some(heir) = self.sharers.remove(&place) {
                        self.holders.insert(place, heir);
                        continue;
                    }
                    self.holders.remove(&place);
                    pool_state.held.remove(unit);
                    pool_state.free.insert(unit);
                    pool_state.released.insert(unit);
                }
            }
        }
    }

    /// The held units whose bookings or legs may have ended unseen by now.
    fn loose(&self, pool: Name) -> RoaringBitmap {
        let fragile = self.pool_states[&pool].fragile.iter();
        let loose = |&booking: &usize| {
            let (write, now_ms) = (&self.writes[booking], self.window.latest_ms);
            let may_have_ended = self.fates[booking].may_have_ended(self.place, now_ms);
            self.holds(booking)
                .filter(move |hold| hold.pool == pool && (may_have_ended || write.may_have_lost(hold, now_ms)))
        };
        let holds = fragile.flat_map(loose);
        holds.flat_map(|hold| &hold.units).map(|unit| u32::from(*unit)).collect()
    }

    /// The event shows that no booking holds `units`. It breaks `promise` if one certainly does.
    fn see_unheld(&mut self, pool: Name, units: &RoaringBitmap, promise: Promise) {
        // Every ledger decides a booking's block, so what one of them released alone has by then ended on all.
        let may_have_ended =
            if promise == Promise::HeldOnce { Fate::may_have_ended_in_order } else { Fate::may_have_ended };
        let mut clash = None;
        // A shared unit passes to the replacement, which must have ended too.
        for unit in (units & &self.pool_states[&pool].held).into_iter().flat_map(|unit| [unit; 2]) {
            let Some(&holder) = self.holders.get(&(pool, unit)) else { continue };
            let hold = self.holds(holder).find(|hold| hold.pool == pool && hold.units.contains(&(unit as u16)));
            if let Some(hold) = hold.filter(|hold| self.writes[holder].may_have_let_go(hold, self.window.latest_ms)) {
                self.give_up(holder, Legs::of([hold.leg as u64].into_iter()), None);
            } else if may_have_ended(&self.fates[holder], self.place, self.window.latest_ms) {
                self.replay.evidence.entry(holder).or_default().ended_by = Some((self.place, self.line));
                self.release(holder);
            } else {
                clash = Some((unit, &self.writes[holder]));
                // Report a clash once, and go on from what the answer says.
                self.holders.remove(&(pool, unit));
                self.sharers.remove(&(pool, unit));
                self.pool_state(pool).held.remove(unit);
                self.pool_state(pool).unknown.insert(unit);
            }
        }
        self.replay.report.require(promise, clash.is_none(), self.line, || {
            let describe = |(unit, holder): (u32, &Write)| {
                format!(
                    "at {} unit {unit} of {pool} is held by {:?} of line {}",
                    self.place, holder.op.key, holder.line
                )
            };
            clash.map(describe).unwrap_or_default()
        });
    }

    /// The event shows that `units` are here and free.
    fn see_free(&mut self, pool: Name, units: &RoaringBitmap, promise: Promise) {
        self.see_unheld(pool, units, promise);
        let (partition, place, line) = (self.partition, self.place, self.line);
        let absent = self.pool_state(pool).reveal(units, line);
        self.infer(&[pool], Promise::UnitsConserved, absent.is_empty(), || {
            format!("units {} of {pool} are not in {partition} at {place}", list(&absent))
        });
    }
}

/// The first few units.
pub fn list(units: &RoaringBitmap) -> String {
    const SHOWN: usize = 8;
    let more = if units.len() > SHOWN as u64 { " and more" } else { "" };
    format!("{:?}{more}", units.iter().take(SHOWN).collect::<Vec<_>>())
}
