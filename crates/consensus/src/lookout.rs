//! Keeps watch for all of a process's replicas, so that a dormant one needs no timer and sends nothing.
//!
//! Once a second a process sends each validator of its partitions a [`Pulse`], however many they share. Pulses show who is
//! alive. They also carry a *digest* of where a replica stands, when that has changed, until the receiver acknowledges it.
//! A dormant replica whose digest differs from a peer's is woken to compare statuses with that one. So one correct peer is
//! enough to catch up, whatever was lost and whatever the leader has said. Nothing here bears on safety.
//!
//! It also keeps the process's queue of [upkeep](crate::upkeep), and its [budget](Budget) of timeout votes.
//!
//! A driver calls [`Lookout::attend`] when it has opened a replica and after each of its turns, and gives
//! [`Lookout::tick`] a timer. A replica that no lookout attends never becomes dormant.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Application, Disk, Identity, LedgerId, PartitionId};

use crate::durations::{
    DARK_AFTER, DOUBTED_AFTER, FOLLOWER_FORGOTTEN_AFTER, PULSE, PULSE_SILENCE, SAMPLE_LIFETIME, STUCK_AFTER,
};
use crate::pacemaker::{Backlogs, Budget};
use crate::peers::lower_median;
use crate::upkeep::{Need, Upkeep};
use crate::{Now, Replica};

const DIGESTS_PER_PULSE_MAX: usize = 512;
/// A doubt stays until the digests agree, since a status can be lost. It may be a lie, so the wait doubles at each try.
const DOUBLINGS_MAX: u32 = 5;
/// Replicas that wake for a lone block probe nobody, except for so many.
const SOUNDINGS_PER_PULSE: u32 = 3;
const TRIP_DRIFT: Duration = Duration::from_micros(200);
/// The digest that tells a follower that its credentials and its subscription may be gone.
const FORGOTTEN: u64 = 0;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pulse {
    /// Drawn when the sender started.
    run: u64,
    /// It answers a process that the sender doesn't watch.
    is_answer: bool,
    digests: Vec<(PartitionId, u64)>,
    /// The sender numbers its digests. These are all that the receiver is owed, up to this number.
    up_to: u64,
    /// The receiver's run, and the last `up_to` that the sender has taken from it.
    taken: (u64, u64),
}

/// What a replica has to tell its lookout after a turn.
#[derive(Default)]
pub(crate) struct Report {
    pub is_dormant: bool,
    pub follows: bool,
    /// It must hear at once when a validator falls silent or comes back.
    pub is_watchful: bool,
    /// It waits to leave its view, which doesn't make it stuck.
    pub is_held_back: bool,
    /// It has yet to have its first shift.
    pub is_queued: bool,
    /// It grows while the partition gets anywhere.
    pub progress: u64,
    /// How late its peers answer, if it is of an opened partition and has lately measured that.
    pub delay: Option<Duration>,
    /// The other validators, if they have changed.
    pub validators: Option<Vec<Identity>>,
    /// A new digest, and the followers who may have it.
    pub digest: Option<(u64, Vec<Identity>)>,
    /// Peers between whom and the replica a subscription or credentials may have been lost.
    pub lost: BTreeSet<Identity>,
}

#[derive(Default)]
struct Peer {
    /// How many of this process's partitions it is a validator of.
    seats: usize,
    /// When it was last heard, or first expected.
    heard_at: Duration,
    is_silent: bool,
    /// Its quickest answer at the start of a shift. That is slowly forgotten, since a route can get longer.
    least_trip: Option<Duration>,
    run: Option<u64>,
    taken: u64,
    taken_at: Option<Duration>,
    /// Each peer has its own numbers, which so tell nothing of partitions that it doesn't share. They begin at the time in
    /// nanoseconds, above any that it had before it was forgotten.
    last_number: u64,
    /// The digests that it hasn't acknowledged, each after its number.
    owed: BTreeMap<PartitionId, (u64, u64)>,
}

impl Peer {
    /// How much of a round trip was spent in queues.
    fn delay_in(&mut self, trip: Duration) -> Duration {
        trip - *self.least_trip.insert(self.least_trip.map_or(trip, |least| least.min(trip)))
    }
}

#[derive(Default)]
struct Watched {
    ledgers: Vec<LedgerId>,
    validators: Vec<Identity>,
    digest: u64,
    dormant_since: Option<Duration>,
    follows: bool,
    is_watchful: bool,
    is_held_back: bool,
    is_queued: bool,
    /// Unless it is dormant: its progress, and since when it has been awake without more.
    awake_at: Option<(u64, Duration)>,
    is_lent: bool,
    /// Its last report's.
    progress: Option<u64>,
    /// When it was last on a shift.
    shift_at: Option<Duration>,
    delay: Option<Duration>,
    /// The count of validators' silences, returns and restarts, when the replica was last told of them.
    told_of: Option<u64>,
}

impl Watched {
    /// If so, it is probably awake only for that, and its peers have let others go first.
    fn has_had_shift(&self, now: Duration) -> bool {
        self.shift_at.is_some_and(|at| now < at + SAMPLE_LIFETIME)
    }

    fn is_stuck(&self, now: Duration) -> bool {
        self.awake_at.is_some_and(|(_, since)| now >= since + STUCK_AFTER)
    }
}

/// A peer's digest that isn't the replica's own.
struct Doubt {
    digest: u64,
    due_at: Duration,
    tries: u32,
}

impl Doubt {
    fn new(digest: u64, due_at: Duration) -> Doubt {
        Doubt { digest, due_at, tries: 0 }
    }
}

/// What the driver must do.
#[derive(Default)]
pub struct Errands {
    pub pulses: Vec<(Identity, Pulse)>,
    /// The replicas that need a turn.
    pub turns: BTreeSet<PartitionId>,
}

#[derive(Default)]
pub struct Lookout {
    run: u64,
    pulse_at: Duration,
    /// The wall clock less the monotonic one, at the last pulse.
    clock_offset_ms: i128,
    peer_changes: u64,
    peers: BTreeMap<Identity, Peer>,
    partitions: BTreeMap<PartitionId, Watched>,
    doubts: BTreeMap<PartitionId, BTreeMap<Identity, Doubt>>,
    upkeep: Upkeep,
    budget: Budget,
    backlogs: Backlogs,
    /// Several replicas wait to leave their views.
    has_stalls: bool,
    /// The lower median of the opened partitions' delays. Most are awake too briefly to measure their own, and would take
    /// a shortage of CPU for dead leaders.
    common_delay: Duration,
    sounded_at: Duration,
    errands: Errands,
}

impl Lookout {
    /// `run` must differ at each start of the process.
    pub fn new(run: u64, now: Duration) -> Lookout {
        Lookout { run, pulse_at: now, ..Lookout::default() }
    }

    /// Takes a replica's news, and gives it its own. That may bring its deadline forward.
    pub fn attend<A: Application, D: Disk>(&mut self, replica: &mut Replica<A, D>, now: Duration) {
        let (id, report) = (replica.sets().partition(), replica.report());
        let was_dormant = self.partitions.get(&id).is_some_and(|watched| watched.dormant_since.is_some());
        let has_woken = was_dormant && !report.is_dormant;
        let progress = report.progress;
        self.take_report(id, report, now);
        if id.is_opened() {
            replica.set_common_delay(self.common_delay);
            if has_woken && now >= self.sounded_at + PULSE / SOUNDINGS_PER_PULSE {
                self.sounded_at = now;
                replica.sound_peers();
            }
        }
        let watched = self.partitions.entry(id).or_default();
        if watched.ledgers.is_empty() {
            watched.ledgers = replica.sets().ledgers().into();
        }
        if watched.told_of.replace(self.peer_changes) != Some(self.peer_changes) || has_woken {
            let silent = watched.validators.iter().copied().filter(|peer| self.peers[peer].is_silent);
            replica.on_silent(&Vec::from_iter(silent), has_woken);
        }
        let doubted = Vec::from_iter(self.due_doubts(id, now));
        let mut may_compare = doubted.is_empty() || replica.may_compare();
        for (peer, trip) in replica.take_answers() {
            self.upkeep.on_peers_answer(self.peers.get_mut(&peer).map_or(Duration::ZERO, |peer| peer.delay_in(trip)));
        }
        let need = replica.need();
        let is_concerned = !matches!(need, Need::Nothing) || !replica.is_joint();
        self.upkeep.set_light(id, is_concerned && replica.has_light_upkeep());
        if self.upkeep.attend(id, need, now) {
            replica.on_called();
            may_compare = true;
        }
        let watched = self.partitions.entry(id).or_default();
        watched.is_lent = replica.is_lent();
        watched.shift_at = replica.is_on_shift().then_some(now).or(watched.shift_at);
        let is_gone = |peer: &Identity| self.peers[peer].is_silent && now >= self.peers[peer].heard_at + DARK_AFTER;
        if is_concerned {
            replica.set_gone(watched.validators.iter().copied().filter(is_gone).collect());
        }
        let slices = if watched.is_stuck(now) { self.budget.slices(id) } else { 1 };
        let is_served = watched.progress.replace(progress).is_some_and(|old| old < progress) && watched.is_lent;
        let note = || self.backlogs.note((replica.anchor_ledger(), id), replica.is_late(), is_served, now);
        let backlog = id.is_opened().then(note);
        replica.restrain(slices, self.upkeep.has_backlog(), (self.has_stalls, backlog.unwrap_or(1)));
        for peer in doubted.into_iter().filter(|_| may_compare) {
            let doubts = self.doubts.entry(id).or_default();
            if let Some(Doubt { digest, tries, .. }) = doubts.remove(&peer).filter(|doubt| doubt.digest != FORGOTTEN) {
                let due_at = now + DOUBTED_AFTER * (1 << tries);
                doubts.insert(peer, Doubt { digest, due_at, tries: DOUBLINGS_MAX.min(tries + 1) });
            }
            replica.compare_with(peer);
        }
    }

    fn take_report(&mut self, id: PartitionId, report: Report, now: Duration) {
        if let Some(validators) = report.validators {
            self.seat(id, validators, now);
        }
        let watched = self.partitions.entry(id).or_default();
        watched.dormant_since = watched.dormant_since.or(Some(now)).filter(|_| report.is_dormant);
        (watched.follows, watched.is_watchful) = (report.follows, report.is_watchful);
        watched.delay = report.delay.filter(|_| !watched.has_had_shift(now));
        let awake = watched.awake_at.filter(|&(progress, _)| progress == report.progress);
        watched.is_held_back = report.is_held_back;
        watched.awake_at =
            (!report.is_dormant && !report.is_held_back).then(|| awake.unwrap_or((report.progress, now)));
        // Its start does all that a doubt could.
        if std::mem::replace(&mut watched.is_queued, report.is_queued) && !report.is_queued {
            self.doubts.remove(&id);
        }
        if let Some((digest, mut audience)) = report.digest {
            (watched.digest, watched.dormant_since) = (digest, report.is_dormant.then_some(now));
            self.doubts.entry(id).or_default().retain(|_, doubt| doubt.digest != digest);
            audience.extend(&watched.validators);
            audience.into_iter().filter(|_| !report.follows).for_each(|peer| self.owe(peer, id, digest, now));
        }
        for peer in report.lost {
            match report.follows {
                true => _ = self.doubts.entry(id).or_default().insert(peer, Doubt::new(FORGOTTEN, now + PULSE)),
                false => self.owe(peer, id, FORGOTTEN, now),
            }
        }
    }

    fn seat(&mut self, id: PartitionId, validators: Vec<Identity>, now: Duration) {
        validators.iter().for_each(|&peer| self.peer(peer, now).seats += 1);
        let watched = self.partitions.entry(id).or_default();
        watched.told_of = None;
        self.doubts.entry(id).or_default().retain(|peer, _| validators.contains(peer));
        for peer in std::mem::replace(&mut watched.validators, validators) {
            self.peer(peer, now).seats -= 1;
        }
    }

    fn peer(&mut self, peer: Identity, now: Duration) -> &mut Peer {
        self.peers.entry(peer).or_insert_with(|| Peer {
            heard_at: now,
            last_number: now.as_nanos() as u64,
            ..Peer::default()
        })
    }

    fn owe(&mut self, peer: Identity, id: PartitionId, digest: u64, now: Duration) {
        let Peer { last_number: number, owed, .. } = self.peer(peer, now);
        *number += 1;
        // The follower may have this very digest, and would then see no reason to subscribe again.
        let is_forgotten = owed.get(&id).is_some_and(|&(_, digest)| digest == FORGOTTEN);
        owed.insert(id, (*number, if is_forgotten { FORGOTTEN } else { digest }));
    }

    /// An awake replica looks for news itself, and one that has just become dormant has yet to get its peers' last digests.
    fn due_doubts(&self, id: PartitionId, now: Duration) -> impl Iterator<Item = Identity> {
        let watched = &self.partitions[&id];
        let is_due = !watched.is_queued && watched.dormant_since.is_some_and(|since| now >= since + DOUBTED_AFTER);
        let doubted = self.doubts.get(&id).filter(|_| is_due).into_iter().flatten();
        let is_heard = |peer: &Identity| self.peers.get(peer).is_some_and(|peer| !peer.is_silent);
        doubted.filter(move |(_, doubt)| now >= doubt.due_at).map(|(peer, _)| *peer).filter(is_heard)
    }

    /// While the process has logs to open, its peers probably have too. Replicas then catch up only if somebody asks for them.
    pub fn set_loading(&mut self, is_loading: bool) {
        self.upkeep.is_loading = is_loading;
    }

    /// The process no longer runs a partition.
    pub fn forget(&mut self, id: PartitionId, now: Duration) {
        self.take_report(id, Report { validators: Some(Vec::new()), ..Report::default() }, now);
        self.upkeep.set_light(id, false);
        self.upkeep.attend(id, Need::Nothing, now);
        self.backlogs.forget(id);
        self.partitions.remove(&id);
        self.doubts.remove(&id);
    }

    pub fn receive(&mut self, from: Identity, pulse: Pulse, now: Duration) {
        if self.peers.contains_key(&from) {
            self.hear(from, &pulse, now);
            self.set_silent(from, false);
        }
        if !pulse.is_answer && self.peers.get(&from).is_none_or(|peer| peer.seats == 0) {
            self.errands.pulses.push((from, self.pulse_for(self.peers.get(&from), true)));
        }
    }

    fn hear(&mut self, from: Identity, pulse: &Pulse, now: Duration) {
        let peer = self.peers.entry(from).or_default();
        let was_away = now >= std::mem::replace(&mut peer.heard_at, now) + FOLLOWER_FORGOTTEN_AFTER / 2;
        // What a pulse brings can wake many replicas, so a peer gains nothing by sending more of them.
        if peer.taken_at.is_some_and(|at| now < at + PULSE / 2) {
            return;
        }
        let last_run = peer.run.replace(pulse.run);
        (peer.taken, peer.taken_at) = (pulse.up_to, Some(now));
        if pulse.taken.0 == self.run {
            peer.owed.retain(|_, (number, _)| *number > pulse.taken.1);
        }
        if was_away || last_run != Some(pulse.run) {
            self.peer_changes += u64::from(peer.seats > 0);
            let is_at_risk = |watched: &Watched| last_run.is_some() || watched.dormant_since.is_some();
            let followed = self.partitions.iter().filter(|(_, watched)| watched.follows && is_at_risk(watched));
            for (&id, _) in followed.filter(|(_, watched)| watched.validators.contains(&from)) {
                self.doubts.entry(id).or_default().insert(from, Doubt::new(FORGOTTEN, now));
            }
        }
        for &(id, digest) in pulse.digests.iter().take(DIGESTS_PER_PULSE_MAX) {
            if let Some(watched) = self.partitions.get(&id).filter(|watched| watched.validators.contains(&from))
                && let doubts = self.doubts.entry(id).or_default()
                && doubts.get(&from).is_none_or(|doubt| ![FORGOTTEN, digest].contains(&doubt.digest))
            {
                doubts.remove(&from);
                doubts.extend((digest != watched.digest).then(|| (from, Doubt::new(digest, now))));
            }
        }
    }

    /// The connection that carries the pulses broke, or could not be made.
    pub fn peer_down(&mut self, peer: Identity) {
        self.set_silent(peer, true);
    }

    fn set_silent(&mut self, id: Identity, is_silent: bool) {
        if let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.is_silent != is_silent) {
            peer.is_silent = is_silent;
            self.peer_changes += u64::from(peer.seats > 0);
        }
    }

    fn pulse_for(&self, peer: Option<&Peer>, is_answer: bool) -> Pulse {
        let owed = peer.iter().flat_map(|peer| &peer.owed);
        let mut owed = Vec::from_iter(owed.map(|(&id, &(number, digest))| (number, id, digest)));
        owed.sort_unstable();
        owed.truncate(DIGESTS_PER_PULSE_MAX);
        Pulse {
            run: self.run,
            is_answer,
            up_to: owed.last().map_or(0, |&(number, ..)| number),
            digests: owed.into_iter().map(|(_, id, digest)| (id, digest)).collect(),
            taken: peer.and_then(|peer| Some((peer.run?, peer.taken))).unwrap_or_default(),
        }
    }

    pub fn deadline(&self) -> Duration {
        self.pulse_at
    }

    pub fn tick(&mut self, Now { monotonic: now, wall_ms }: Now) {
        let Some(lateness) = now.checked_sub(self.pulse_at) else { return };
        self.pulse_at = now + PULSE;
        self.common_delay = lower_median(self.partitions.values_mut().filter_map(|watched| watched.delay.take()));
        // Holds end by the wall clock, and replicas wait for that by the other.
        let offset_ms = i128::from(wall_ms) - now.as_millis() as i128;
        if offset_ms.abs_diff(std::mem::replace(&mut self.clock_offset_ms, offset_ms)) >= PULSE.as_millis() / 2 {
            self.errands.turns.extend(self.partitions.keys());
        }
        self.peers.retain(|_, peer| peer.seats > 0 || now < peer.heard_at + FOLLOWER_FORGOTTEN_AFTER);
        self.peers.values_mut().filter_map(|peer| peer.least_trip.as_mut()).for_each(|trip| *trip += TRIP_DRIFT);
        let mut silent = Vec::new();
        for (&id, peer) in self.peers.iter().filter(|(_, peer)| peer.seats > 0) {
            // Digests for a dead peer would only pile up in the transport.
            self.errands.pulses.push((id, self.pulse_for(Some(peer).filter(|peer| !peer.is_silent), false)));
            // After a stall of this process, its peers' pulses are probably waiting to be read.
            silent.extend((now >= peer.heard_at + PULSE_SILENCE + lateness).then_some(id));
        }
        silent.into_iter().for_each(|peer| self.set_silent(peer, true));
        self.doubts.retain(|_, doubts| !doubts.is_empty());
        let is_doubted = |&&id: &&PartitionId| !self.upkeep.waits(id) && self.due_doubts(id, now).next().is_some();
        let doubted = Vec::from_iter(self.doubts.keys().filter(is_doubted));
        let is_due = |watched: &Watched| watched.is_watchful && watched.told_of != Some(self.peer_changes);
        let watchful = self.partitions.iter().filter(|(_, watched)| is_due(watched)).map(|(id, _)| id);
        self.errands.turns.extend(watchful.chain(doubted));
        self.review_load(now);
    }

    fn review_load(&mut self, now: Duration) {
        let awake = self.partitions.iter().filter(|(_, watched)| watched.dormant_since.is_none());
        // Those in convoys take hardly any turns.
        let at_work = awake.clone().filter(|(_, watched)| !watched.is_lent && !watched.has_had_shift(now)).count();
        self.upkeep.tick(at_work, now);
        self.has_stalls = awake.clone().filter(|(_, watched)| watched.is_held_back).count() > 1;
        let stuck = awake.filter(|(_, watched)| watched.is_stuck(now));
        self.errands.turns.extend(self.budget.revise(stuck.map(|(&id, watched)| (id, &watched.ledgers[..]))));
    }

    pub fn has_errands(&self) -> bool {
        self.upkeep.has_calls() || !(self.errands.pulses.is_empty() && self.errands.turns.is_empty())
    }

    /// Any other call may leave some.
    pub fn errands(&mut self) -> Errands {
        self.errands.turns.extend(self.upkeep.take_calls());
        std::mem::take(&mut self.errands)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::peer;

    fn at(seconds: u32) -> Now {
        Now { monotonic: seconds * PULSE, wall_ms: (seconds * PULSE).as_millis() as u64 }
    }

    /// One that shares so many dormant partitions with a peer.
    fn sharing(count: u16, other: u8, digest: u64) -> Lookout {
        let mut lookout = Lookout::new(other.into(), Duration::ZERO);
        for id in (0..count).map(PartitionId::listed) {
            let (validators, digest) = (Some(vec![peer(other)]), Some((digest, Vec::new())));
            let report = Report { is_dormant: true, validators, digest, ..Report::default() };
            lookout.take_report(id, report, Duration::ZERO);
        }
        lookout
    }

    #[test]
    fn every_digest_arrives_although_pulses_are_lost_and_later_pulses_are_empty() {
        let mut pair = [1, 0].map(|other| sharing(1_275, other, 7 + u64::from(other)));
        for (second, from) in (0..20).flat_map(|second| [(second, 0), (second, 1)]) {
            pair[from].tick(at(second));
            let [(_, pulse)] = pair[from].errands().pulses.try_into().unwrap();
            assert!(second < 15 || pulse.digests.is_empty());
            if second % 3 > 0 {
                pair[1 - from].receive(peer(from as u8), pulse, at(second).monotonic);
            }
        }
        assert_eq!(pair.map(|lookout| lookout.doubts.len()), [1_275; 2]);
    }

    #[test]
    fn a_stranger_gets_no_digest_and_leaves_nothing_behind() {
        let (mut lookout, stranger) = (sharing(3, 1, 7), sharing(3, 0, 8));
        lookout.receive(peer(9), stranger.pulse_for(stranger.peers.get(&peer(0)), false), Duration::ZERO);
        assert!(matches!(&lookout.errands().pulses[..], [(_, answer)] if answer.digests.is_empty()));
        assert!(lookout.peers.len() == 1 && lookout.doubts.values().all(BTreeMap::is_empty));
    }
}
