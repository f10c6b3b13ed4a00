//! Which holders of a pool need a visit, so that a request's cost doesn't grow with those that have nothing.
//!
//! A gateway *watches* each pool that has many holders, for as long as requests name it. Each holder's own thread reports
//! what it has of such pools, and reports again before any client can learn of a block that changes that. So a report is as
//! good as a look at this moment, and a bare holder that regains a unit is never passed over.
//!
//! A refusal needs two more things of a holder that it doesn't visit. No unit may be on its way to or from there, as of the
//! very look at the base chain on which the refusal rests. And a round of reads that began after the request must have
//! confirmed the report. One round serves all requests that came before it, and so does one survey of the holders that the
//! gateway doesn't follow. See journal/atlas.md.

mod terms;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use chimera_inventory::{Shelf, Stir};
use chimera_ops::wire::PoolDigest;
use chimera_types::{Height, LedgerId, PartitionId};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

pub use self::terms::{Asker, BaseChain, Demand, FEW, Gap, Shortlist, Standing};
use self::watch::{Watch, Word};

/// A pool that no request has named for between once and twice this long is watched no more.
const WATCH_LIFE: Duration = Duration::from_secs(30);
/// So a crowd that has waited for long can't make its wait longer still.
const TURN_INTERVAL: Duration = Duration::from_millis(100);
/// A round costs each of its holders some microseconds, so the next waits a millisecond for so many.
const HOLDERS_PER_MS: usize = 10;
/// It also sets refusals off, which take a block in each of their partitions. Rounds that are further apart fill those blocks,
/// and leave the validators to other bookings.
const MS_PER_HOME: usize = 3;
const LUMP_MAX_MS: usize = 256;

#[derive(Default)]
pub struct Atlases {
    all: RwLock<BTreeMap<LedgerId, Arc<Mutex<Atlas>>>>,
    /// Grows whenever some holder is asked about further pools.
    pub asks: AtomicU64,
    pub round_ends: Notify,
}

impl Atlases {
    pub fn of(&self, ledger: LedgerId) -> Arc<Mutex<Atlas>> {
        let known = self.all.read().get(&ledger).cloned();
        known.unwrap_or_else(|| self.all.write().entry(ledger).or_default().clone())
    }
}

/// One ledger's.
#[derive(Default)]
pub struct Atlas {
    watches: HashMap<PoolDigest, Watch>,
    holders: BTreeMap<PartitionId, Holder>,
    /// The holders by their [`Standing::first_overdue_ms`].
    overdue: BTreeSet<(u64, PartitionId)>,
    /// The pools that wait for the next round.
    wanted: BTreeSet<PoolDigest>,
    /// The partitions of the bookings that do.
    homes: BTreeSet<PartitionId>,
    swept: Option<Instant>,
    /// When a booking last got its turn to visit all holders that are in doubt.
    last_turn: Option<Instant>,
}

#[derive(Default)]
struct Holder {
    /// The watched ones that it holds.
    pools: BTreeSet<PoolDigest>,
    /// Those that its next report must cover, although no block may have stirred them.
    due: BTreeSet<PoolDigest>,
    /// There is none while it can't vouch for its state.
    standing: Option<Standing>,
}

pub struct RoundPlan {
    /// Those that it serves.
    pub pools: BTreeSet<PoolDigest>,
    pub holders: Vec<PartitionId>,
    /// The next begins at a multiple of this by the clock, so that several gateways' refusals share their blocks.
    pub interval_ms: u64,
}

/// On the base chain's thread.
impl Atlas {
    /// Brings a pool's watch up to date, and returns the holders that must be woken to report. If it isn't worth watching,
    /// the error has all of its holders.
    pub fn watch(
        &mut self,
        pool: PoolDigest,
        base: &impl BaseChain,
        now: Instant,
    ) -> Result<Vec<PartitionId>, Vec<PartitionId>> {
        self.sweep(now);
        let (version, mut asked) = (base.version(), Vec::new());
        if let Some(watch) = self.watches.get_mut(&pool).filter(|own| version.is_some() && own.version == version) {
            watch.is_used = true;
            return Ok(asked);
        }
        let all = base.holders();
        if !self.watches.contains_key(&pool) && all.iter().filter(|holder| holder.is_opened()).count() <= FEW {
            return Err(all);
        }
        let watch = self.watches.entry(pool).or_default();
        (watch.version, watch.is_used) = (version, true);
        watch.note_stir();
        for gone in Vec::from_iter(watch.holders().filter(|holder| all.binary_search(holder).is_err())) {
            watch.remove(gone);
            forget(&mut self.holders, &mut self.overdue, gone, &pool);
        }
        for &new in Vec::from_iter(all.iter().filter(|&&holder| !watch.has(holder))) {
            let word = match new.is_opened() {
                // Listed partitions are few, and may have channels to each other.
                false => Word::Unknown,
                true if base.runs(new) => Word::Reported(Shelf::Unsettled),
                true => Word::Unfollowed,
            };
            watch.put(new, word);
            asked.extend(matches!(word, Word::Reported(_)).then_some(new));
            if new.is_opened() && !new.is_alias() {
                let Holder { pools, due, .. } = self.holders.entry(new).or_default();
                [pools, due].into_iter().for_each(|set| _ = set.insert(pool));
            }
        }
        watch.sought = watch.unfollowed.iter().copied().filter(|&holder| base.is_sought(holder)).collect();
        Ok(asked)
    }

    fn sweep(&mut self, now: Instant) {
        if now < *self.swept.get_or_insert(now) + WATCH_LIFE {
            return;
        }
        self.swept = Some(now);
        for (pool, watch) in self.watches.extract_if(|_, watch| !std::mem::take(&mut watch.is_used)) {
            watch.holders().for_each(|holder| forget(&mut self.holders, &mut self.overdue, holder, &pool));
        }
    }

    /// Takes in the base chain's blocks. With no `stirs` anything may have changed.
    pub fn note_base(&mut self, stirs: Option<&[Stir]>, now: Instant) {
        let Some(stirs) = stirs else { return *self = Atlas::default() };
        for stir in stirs {
            if let Some(watch) = self.watches.get_mut(&stir.pool) {
                watch.note_stir();
                watch.version.take_if(|_| stir.has_new_holder);
            }
        }
        self.sweep(now);
    }

    /// The holders of a watched pool that may have free units, as the process last saw them.
    pub fn stocked(&self, pool: &PoolDigest) -> Vec<PartitionId> {
        let watch = &self.watches[pool];
        ascending([&watch.unknown, &watch.sought, &watch.stocked, &watch.unsettled].into_iter().flatten().copied())
    }

    /// What a request for a watched pool would have to wait for. A round is then wanted, unless one will serve it.
    pub fn gap(&mut self, pool: &PoolDigest, demand: Demand, base: &impl BaseChain) -> Option<Gap> {
        let watch = self.watches.get_mut(pool).expect("it is watched");
        if demand.needs_round() && Some(demand.since) > watch.confirmed {
            if Some(demand.since) > watch.asked {
                self.wanted.insert(*pool);
                self.homes.extend((!matches!(demand.asker, Asker::Check(_))).then_some(demand.home));
            }
            return Some(Gap::Unconfirmed);
        }
        let standing = |holder| self.holders.get(&holder)?.standing;
        let unsettled = match watch.is_surveyed(demand).then(|| watch.survey(demand, base)) {
            Some(None) => return Some(Gap::Unsurveyed),
            survey => survey.flatten().map_or(0, |survey| survey.unsettled.len()),
        };
        let is_in_flux = matches!(demand.asker, Asker::Booking { .. })
            && unsettled + watch.in_doubt((FEW + 1, true), base, standing).len() > FEW;
        // A round also has the replicas fetch what they lack.
        self.wanted.extend((is_in_flux && watch.asked <= watch.confirmed).then_some(*pool));
        is_in_flux.then_some(Gap::InFlux)
    }

    /// The holders of a watched pool that may have a unit which isn't surely booked, or to or from which one may be moving.
    pub fn shortlist(&mut self, pool: &PoolDigest, demand: Demand, base: &impl BaseChain) -> Shortlist {
        let gap = self.gap(pool, demand, base);
        let watch = self.watches.get_mut(pool).expect("it is watched");
        let mut all = Vec::from_iter(watch.unknown.iter().copied());
        if gap.is_none() || (gap == Some(Gap::Unsurveyed) && matches!(demand.asker, Asker::Check(_))) {
            let standing = |holder| self.holders.get(&holder)?.standing;
            all.extend(watch.in_doubt((usize::MAX, demand.needs_round()), base, standing));
            let overdue = self.overdue.range(..=(demand.wall_ms, PartitionId::MAX)).map(|&(_, holder)| holder);
            all.extend(overdue.filter(|&holder| watch.has(holder)));
        }
        match watch.is_surveyed(demand).then(|| watch.survey(demand, base)) {
            None => all.extend(&watch.unfollowed),
            Some(None) => {}
            Some(Some(survey)) => {
                all.extend(survey.stocked.iter().chain(survey.unsettled.iter().take_while(|_| gap.is_none())))
            }
        }
        let (first, most) = match demand.asker {
            Asker::Booking { samples: true } => (demand.home, FEW),
            _ => (PartitionId::MIN, usize::MAX),
        };
        all.extend(watch.stocked.range(first..).chain(watch.stocked.range(..first)).take(most));
        all.extend(watch.sought.iter().take_while(|_| matches!(demand.asker, Asker::Check(_))));
        Shortlist {
            holders: ascending(all.into_iter()),
            gap: gap.or((watch.stocked.len() > most).then_some(Gap::Sampled)),
        }
    }

    /// Whether a request for a watched pool goes by a survey that all share.
    pub fn is_surveyed(&self, pool: &PoolDigest, demand: Demand) -> bool {
        self.watches[pool].is_surveyed(demand)
    }

    /// Whether a booking may become an [`Asker::LateBooking`].
    pub fn take_turn(&mut self, now: Instant) -> bool {
        let is_due = self.last_turn.is_none_or(|last| now >= last + TURN_INTERVAL);
        self.last_turn = if is_due { Some(now) } else { self.last_turn };
        is_due
    }

    /// Whether a request that began then has asked for a round, which has yet to end.
    pub fn awaits_round(&self, pool: &PoolDigest, since: Instant) -> bool {
        self.watches.get(pool).is_some_and(|watch| {
            watch.confirmed < Some(since) && (watch.asked >= Some(since) || self.wanted.contains(pool))
        })
    }

    pub fn wants_round(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// Its reads must begin after `now`.
    pub fn begin_round(&mut self, now: Instant) -> RoundPlan {
        let (pools, mut holders) = (std::mem::take(&mut self.wanted), Vec::new());
        for pool in &pools {
            if let Some(watch) = self.watches.get_mut(pool) {
                watch.asked = Some(now);
                holders.extend(watch.reporting());
            }
        }
        let (holders, homes) = (ascending(holders.into_iter()), std::mem::take(&mut self.homes).len());
        let cost_ms = (holders.len() / HOLDERS_PER_MS).max((homes * MS_PER_HOME).min(LUMP_MAX_MS));
        RoundPlan { pools, holders, interval_ms: cost_ms.next_power_of_two() as u64 }
    }

    /// `heights` include all that the ledger had decided in those holders when the round `began`. Any other gave no answer.
    pub fn end_round(&mut self, began: Instant, pools: &BTreeSet<PoolDigest>, heights: &BTreeMap<PartitionId, Height>) {
        for pool in pools {
            if let Some(watch) = self.watches.get_mut(pool).filter(|watch| watch.confirmed < Some(began)) {
                watch.confirm(began, heights);
            }
        }
    }
}

/// On a holder's thread.
impl Atlas {
    /// Takes in a holder's blocks, and returns whether it has any watched pool. With no `stirs` anything may have changed.
    /// `look` gives a pool's shelf, and how many transfers the base chain must have received so that no unit is on its way home.
    pub fn report(
        &mut self,
        (id, standing): (PartitionId, Option<Standing>),
        stirs: Option<impl Iterator<Item = PoolDigest>>,
        look: impl Fn(&PoolDigest) -> (Shelf, u64),
    ) -> bool {
        let Some(holder) = self.holders.get_mut(&id) else { return false };
        let old = std::mem::replace(&mut holder.standing, standing);
        let entry = |own: Option<Standing>| Some((own?.first_overdue_ms?, id));
        if entry(old) != entry(standing) {
            entry(old).inspect(|old| _ = self.overdue.remove(old));
            self.overdue.extend(entry(standing));
        }
        let has_lost_track = old.is_some() && (standing.is_none() || stirs.is_none());
        match stirs.filter(|_| !has_lost_track) {
            Some(stirs) => holder.due.extend(stirs.filter(|pool| holder.pools.contains(pool))),
            None => holder.due.clone_from(&holder.pools),
        }
        holder.due.retain(|pool| {
            let watch = self.watches.get_mut(pool).expect("a holder forgets a pool with its watch");
            if has_lost_track {
                watch.put(id, Word::Unknown);
            }
            let Some(Standing { is_joint, .. }) = standing else {
                watch.put(id, Word::Unknown);
                return true;
            };
            let (shelf, sent_home) = look(pool);
            watch.put(id, if is_joint || shelf != Shelf::Unsettled { Word::Reported(shelf) } else { Word::Unknown });
            if shelf == Shelf::Bare {
                watch.expect_at_base(id, sent_home);
            }
            shelf == Shelf::Unsettled
        });
        true
    }

    pub fn withdraw(&mut self, id: PartitionId) {
        self.report((id, None), None::<std::iter::Empty<_>>, |_| (Shelf::Unsettled, 0));
    }
}

fn forget(
    holders: &mut BTreeMap<PartitionId, Holder>,
    overdue: &mut BTreeSet<(u64, PartitionId)>,
    id: PartitionId,
    pool: &PoolDigest,
) {
    let Some(Holder { pools, due, standing }) = holders.get_mut(&id) else { return };
    [&mut *pools, due].into_iter().for_each(|set| _ = set.remove(pool));
    if pools.is_empty() {
        standing.and_then(|own| own.first_overdue_ms).inspect(|&first_ms| _ = overdue.remove(&(first_ms, id)));
        holders.remove(&id);
    }
}

fn ascending(holders: impl Iterator<Item = PartitionId>) -> Vec<PartitionId> {
    let mut all = Vec::from_iter(holders);
    all.sort();
    all.dedup();
    all
}
