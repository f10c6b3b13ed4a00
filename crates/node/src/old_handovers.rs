//! Fetches handovers that the store lacks from the validators of their ledger, beside the partition's worker: to fill
//! the store, and for clients.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use chimera_consensus::Message;
use chimera_net::{Endpoint, Event, Settings, Transport};
use chimera_types::{Card, Epoch, HandoverStore, LedgerId, Secret, SetId, Sets, Step, encode};
use parking_lot::Mutex;

use crate::Replica;
use crate::handover_store::DiskHandovers;
use crate::mailbox::Bell;
use crate::pool::Pool;

const ANSWER_WAIT_MAX: Duration = Duration::from_millis(1_500);
/// A validator drops the questions of an unknown peer that has had its share of time.
const REPEAT_INTERVAL: Duration = Duration::from_millis(250);
/// How many validators are asked for one page.
const SOURCES_TRIED_MAX: usize = 6;
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(3_600);
/// One handover of each partition is read at most this often, so years of them take days.
const SCRUB_INTERVAL: Duration = Duration::from_secs(5);
const ANCHOR_INTERVAL: Duration = Duration::from_secs(1);
/// While a line is walked, this many of each ledger's sets are at hand.
const WALK_TAIL: usize = 256;

/// Asks a partition's validators from a key of no standing, one after another.
struct Asker {
    endpoint: Endpoint,
    _transport: Transport,
    turn: usize,
}

impl Asker {
    fn new(sets: &Sets) -> Result<Asker> {
        let seed = crate::random()?;
        let transport = Transport::new(Settings::new(sets.network().id(), Secret::from_seed(seed)))?;
        let turn = usize::from(u16::from_le_bytes([seed[0], seed[1]]));
        Ok(Asker { endpoint: transport.endpoint_for(sets.network(), sets.partition())?, _transport: transport, turn })
    }

    /// Stays with a validator for as long as it has any. Nothing in the answer is verified.
    fn page(&mut self, sets: &Sets, after: &[SetId], count: u16, stopped: &AtomicBool) -> Result<Vec<Step>> {
        let behind: Vec<_> = after.iter().filter(|&&id| sets.has_retired(id)).collect();
        for _ in (0..SOURCES_TRIED_MAX).take_while(|_| !behind.is_empty() && !stopped.load(Relaxed)) {
            let validators = &sets.latest(behind[self.turn % behind.len()].ledger).validators;
            let steps = self.ask(&validators[self.turn / behind.len() % validators.len()].card, after, count)?;
            if !steps.is_empty() {
                return Ok(steps);
            }
            self.turn += 1;
        }
        Ok(Vec::new())
    }

    /// The same, of `sources` from the last to the first. Those that have none are taken off the list.
    fn page_of(&mut self, sources: &mut Vec<Card>, after: &[SetId], stopped: &AtomicBool) -> Result<Vec<Step>> {
        while let Some(card) = sources.last().filter(|_| !stopped.load(Relaxed)) {
            let steps = self.ask(card, after, u16::MAX)?;
            if !steps.is_empty() {
                return Ok(steps);
            }
            sources.pop();
        }
        Ok(Vec::new())
    }

    fn ask(&mut self, card: &Card, after: &[SetId], count: u16) -> Result<Vec<Step>> {
        let question = encode(&Message::FetchSteps { after: after.to_vec(), count });
        self.endpoint.know(card.identity, vec![card.address.clone()]);
        let (start, mut due, mut events, mut answer) = (Instant::now(), Duration::ZERO, Vec::new(), None);
        while answer.is_none() && start.elapsed() < ANSWER_WAIT_MAX {
            if start.elapsed() >= due {
                due += REPEAT_INTERVAL;
                self.endpoint.send(card.identity, question.clone().into());
            }
            self.endpoint.poll(Some(due.saturating_sub(start.elapsed())), &mut events)?;
            answer = events.drain(..).find_map(|event| match event {
                Event::Frame(from, frame) if from == card.identity => match borsh::from_slice(&frame) {
                    Ok(Message::Steps { after: asked, steps }) if asked == after => Some(steps),
                    _ => None,
                },
                Event::Down(peer) if peer == card.identity => Some(Vec::new()),
                _ => None,
            });
        }
        let steps = answer.unwrap_or_default();
        if steps.is_empty() {
            self.endpoint.forget(&card.identity);
        }
        Ok(steps)
    }
}

/// Everyone in the sets at hand, with the most recent last. After a change of all validators, only those who have left
/// have the older handovers.
fn past_and_present(sets: &Sets) -> Vec<Card> {
    let of_ledger =
        |&ledger| [sets.first(ledger)].into_iter().chain(sets.in_memory(ledger).map(|step| &step.handover.set));
    let mut known: Vec<_> = sets.ledgers().iter().flat_map(of_ledger).collect();
    known.sort_by_key(|set| sets.latest(set.id.ledger).id.epoch - set.id.epoch);
    let (cards, mut seen) = (known.into_iter().flat_map(|set| &set.validators).map(|v| &v.card), BTreeSet::new());
    let mut cards: Vec<_> = cards.filter(|card| seen.insert(card.identity)).cloned().collect();
    cards.reverse();
    cards
}

/// A partition's handovers, for any thread. Its calls block.
pub struct Handovers {
    store: Arc<DiskHandovers>,
    stopped: AtomicBool,
    /// The replica's, as of its last handover.
    sets: Mutex<Arc<Sets>>,
    /// Clients' questions go out one at a time, over a connection that is kept for a while.
    asker: Mutex<Option<(Asker, Instant)>>,
    /// Held while the store is tended.
    tending: Mutex<Tending>,
    /// When that is next due, unless it is under way, and whether it must be done even if the partition is idle.
    next_tending: Mutex<Option<(Instant, bool)>>,
}

struct Tending {
    scrubbed: SetId,
    retry_pause: Duration,
    retry_at: Instant,
}

/// Keeps a partition's [`Handovers`] in step with its replica, and has them tended once there are any.
pub(crate) struct Keeper {
    pub handovers: Arc<Handovers>,
    pool: Pool,
    bell: Bell,
    due: Duration,
}

impl Keeper {
    pub fn new(store: Arc<DiskHandovers>, replica: &Replica, pool: Pool, bell: Bell) -> Keeper {
        store.anchor_at(&replica.anchor_sets());
        let (sets, stopped, asker) = (Arc::new(replica.sets().clone()).into(), false.into(), Mutex::default());
        let (scrubbed, now) = (SetId { ledger: 0, epoch: 0 }, Instant::now());
        let tending = Tending { scrubbed, retry_pause: SCRUB_INTERVAL, retry_at: now }.into();
        let handovers = Handovers { store, stopped, sets, asker, tending, next_tending: Some((now, false)).into() };
        Keeper { handovers: handovers.into(), pool, bell, due: Duration::ZERO }
    }

    /// Must be called as soon as the sets have `changed`, before any client can hear of that.
    pub fn turn(&mut self, replica: &Replica, changed: bool, now: Duration) {
        if !changed && now < self.due {
            return;
        }
        self.due = now + ANCHOR_INTERVAL;
        self.handovers.store.anchor_at(&replica.anchor_sets());
        if changed {
            *self.handovers.sets.lock() = Arc::new(replica.sets().clone());
        }
        let is_due = || self.handovers.next_tending.lock().take_if(|(at, _)| *at <= Instant::now()).is_some();
        if replica.sets().latest_ids() != replica.sets().first_ids() && is_due() {
            let (handovers, bell) = (self.handovers.clone(), self.bell.clone());
            self.pool.run(move || {
                handovers.tend();
                bell.nudge();
                Ok(())
            });
        }
    }

    pub fn deadline(&self, started: Instant) -> Option<Duration> {
        let (at, _) = self.handovers.next_tending.lock().filter(|&(_, is_needed)| is_needed)?;
        Some(self.due.max(at - started))
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.handovers.stopped.store(true, Relaxed);
        drop(self.handovers.tending.lock());
    }
}

impl Handovers {
    pub fn sets(&self) -> Arc<Sets> {
        self.sets.lock().clone()
    }

    /// How many handovers this process should keep, and has yet to fetch.
    pub fn missing(&self) -> u64 {
        self.store.missing(&self.sets())
    }

    pub fn has_all_of(&self, ledger: LedgerId) -> bool {
        self.store.missing_of(&self.sets(), ledger) == 0
    }

    /// Up to `count` steps after these sets, and few beyond `bytes_max`. If the first isn't here, they are a validator's word.
    pub fn after(&self, after: &[SetId], count: usize, bytes_max: usize) -> Result<Vec<Step>> {
        let (sets, mut bytes) = (self.sets(), 0);
        let fits = |step: &Step| {
            let room = bytes < bytes_max;
            bytes += borsh::object_length(step).unwrap_or(bytes_max);
            room
        };
        let own: Vec<_> = sets.following(after).take(count).take_while(fits).collect();
        if !own.is_empty() || !after.iter().any(|&id| sets.has_retired(id)) {
            return Ok(own);
        }
        let Some(mut slot) = self.asker.try_lock_for(ANSWER_WAIT_MAX) else { bail!("others are waiting for some too") };
        let mut asker = slot.take().map_or_else(|| Asker::new(&sets), |(asker, _)| Ok(asker))?;
        let steps = asker.page(&sets, after, count.try_into().unwrap_or(u16::MAX), &self.stopped)?;
        // One validator's false answers must not be all that a client gets.
        asker.turn += usize::from(count > 1);
        *slot = Some((asker, Instant::now()));
        ensure!(!steps.is_empty(), "no validator that was asked has them");
        Ok(steps)
    }

    /// The steps from which another process can catch up: that of the snapshot's sets, and all since. Only the latest
    /// name validators that still run.
    pub fn checkpoint(&self) -> Vec<Step> {
        let sets = self.sets();
        let steps = |anchor: SetId| {
            let (latest, wanted) = (sets.latest(anchor.ledger).id, self.store.wanted(&sets, anchor.ledger));
            // What lies between may be gone, if a partner has handed over very often since.
            let epochs = (anchor.epoch..wanted.end.min(latest.epoch)).chain([latest.epoch]);
            epochs.map(move |epoch| SetId { epoch, ..anchor })
        };
        let anchors = sets.ledgers().iter().filter_map(|&ledger| self.store.anchor(ledger));
        anchors.flat_map(steps).filter_map(|id| sets.step(id)).collect()
    }

    /// Looks for damage in one handover, and fills the store's gaps.
    fn tend(&self) {
        let Tending { scrubbed, retry_pause, retry_at } = &mut *self.tending.lock();
        if self.stopped.load(Relaxed) {
            return;
        }
        *scrubbed = self.store.scrub_after(*scrubbed);
        self.asker.try_lock().and_then(|mut asker| asker.take_if(|(_, used)| used.elapsed() > SCRUB_INTERVAL));
        if let missing @ 1.. = self.missing()
            && Instant::now() >= *retry_at
        {
            tracing::info!(missing, "fetching old handovers");
            *retry_pause = match self.fill().and(self.store.clear_staging()) {
                Ok(()) => {
                    tracing::info!("has all the old handovers that it should keep");
                    SCRUB_INTERVAL
                }
                Err(error) => {
                    tracing::warn!("cannot fetch old handovers yet: {error:#}");
                    RETRY_PAUSE_MAX.min(2 * *retry_pause)
                }
            };
            *retry_at = Instant::now() + *retry_pause;
        }
        let next = (Instant::now() + SCRUB_INTERVAL, self.missing() > 0);
        *self.next_tending.lock() = Some(next);
    }

    /// Verifies the partition's handovers from its first sets on, until none is missing. Retired keys could sign other
    /// ones, so those that are missing count only once they have led to one that the replica has.
    fn fill(&self) -> Result<()> {
        let sets = self.sets();
        let (mut walk, mut asker) = (Sets::new(sets.network().clone(), sets.partition()), Asker::new(&sets)?);
        let (mut staged_from, mut others) = (BTreeMap::<LedgerId, Epoch>::new(), None);
        self.store.clear_staging()?;
        while self.store.missing(&sets) > 0 {
            ensure!(!self.stopped.load(Relaxed), "the process is stopping");
            let (before, mut page): (_, Vec<_>) =
                (walk.latest_ids(), sets.following(&walk.latest_ids()).take(64).collect());
            let is_own = !page.is_empty();
            if !is_own {
                // A few of the present validators go first, until it is clear that they won't do.
                if others.is_none() {
                    page = asker.page(&sets, &before, u16::MAX, &self.stopped)?;
                }
                if page.is_empty() {
                    page =
                        asker.page_of(others.get_or_insert_with(|| past_and_present(&sets)), &before, &self.stopped)?;
                }
            }
            for step in page.into_iter().take_while(|step| sets.has_reached(step.id())) {
                let id = step.id();
                if is_own {
                    let follows = walk.line(id.previous()) == Some(step.before);
                    ensure!(follows, "a validator has shown handovers that lead elsewhere");
                    walk.trust(step);
                } else {
                    walk.adopt(&step.handover)?;
                }
                let Some(step) = walk.step(id) else { continue };
                if let Some(line) = sets.line(id) {
                    ensure!(line == step.line(), "a validator has shown handovers that lead elsewhere");
                    let from = staged_from.remove(&id.ledger).unwrap_or(id.epoch);
                    self.store.promote(id.ledger, from..id.epoch)?;
                    if self.store.wanted(&sets, id.ledger).contains(&id.epoch) {
                        self.store.put(&step);
                    }
                } else if self.store.wanted(&sets, id.ledger).contains(&id.epoch) {
                    self.store.stage(&step)?;
                    staged_from.entry(id.ledger).or_insert(id.epoch);
                }
            }
            ensure!(walk.latest_ids() != before, "no validator that was asked has the next ones");
            walk.keep_last(WALK_TAIL);
        }
        Ok(())
    }
}
