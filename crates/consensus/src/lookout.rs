//! Keeps watch for all of a process's replicas, so that a dormant one needs no timer and sends nothing.
//!
//! Once a second a process sends each validator of its partitions a [`Pulse`], however many they share. Pulses show who is
//! alive. They also carry a *digest* of where a replica stands, when that has changed, until the receiver acknowledges it.
//! A dormant replica whose digest differs from a peer's is woken to compare statuses with that one. So one correct peer is
//! enough to catch up, whatever was lost and whatever the leader has said. Nothing here bears on safety.
//!
//! A driver calls [`Lookout::attend`] when it has opened a replica and after each of its turns, and gives
//! [`Lookout::tick`] a timer. A replica that no lookout attends never becomes dormant.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Application, Disk, Identity, PartitionId};

use crate::durations::{DOUBTED_AFTER, FOLLOWER_FORGOTTEN_AFTER, PULSE, PULSE_SILENCE, REJOIN_TURN};
use crate::peers::lower_median;
use crate::{Now, Replica};

const DIGESTS_PER_PULSE_MAX: usize = 512;
/// So many replicas that no work has woken may rejoin at a time.
const REJOINING_MAX: usize = 16;
/// A doubt stays until the digests agree, since a status can be lost. It may be a lie, so the wait doubles at each try.
const DOUBLINGS_MAX: u32 = 5;
/// Replicas that wake for a lone block probe nobody, except for so many.
const SOUNDINGS_PER_PULSE: u32 = 3;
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
    pub rejoining: Rejoining,
    /// How late its peers answer, if it is of an opened partition and has lately measured that.
    pub delay: Option<Duration>,
    /// The other validators, if they have changed.
    pub validators: Option<Vec<Identity>>,
    /// A new digest, and the followers who may have it.
    pub digest: Option<(u64, Vec<Identity>)>,
    /// Peers between whom and the replica a subscription or credentials may have been lost.
    pub lost: BTreeSet<Identity>,
}

#[derive(Default, Clone, Copy, PartialEq)]
pub(crate) enum Rejoining {
    #[default]
    No,
    Queued,
    UnderWay,
}

#[derive(Default)]
struct Peer {
    /// How many of this process's partitions it is a validator of.
    seats: usize,
    /// When it was last heard, or first expected.
    heard_at: Duration,
    is_silent: bool,
    run: Option<u64>,
    taken: u64,
    taken_at: Option<Duration>,
    /// Each peer has its own numbers, which so tell nothing of partitions that it doesn't share. They begin at the time in
    /// nanoseconds, above any that it had before it was forgotten.
    last_number: u64,
    /// The digests that it hasn't acknowledged, each after its number.
    owed: BTreeMap<PartitionId, (u64, u64)>,
}

#[derive(Default)]
struct Watched {
    validators: Vec<Identity>,
    digest: u64,
    dormant_since: Option<Duration>,
    follows: bool,
    is_watchful: bool,
    rejoining: Rejoining,
    delay: Option<Duration>,
    /// The count of validators' silences, returns and restarts, when the replica was last told of them.
    told_of: Option<u64>,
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
    /// The replicas that wait to rejoin, and since when it has been the turn of others.
    queued: BTreeSet<PartitionId>,
    rejoining: BTreeMap<PartitionId, Duration>,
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
        let (has_woken, is_queued) = (was_dormant && !report.is_dormant, report.rejoining == Rejoining::Queued);
        self.take_report(id, report, now);
        if id.is_opened() {
            replica.set_common_delay(self.common_delay);
            if has_woken && now >= self.sounded_at + PULSE / SOUNDINGS_PER_PULSE {
                self.sounded_at = now;
                replica.sound_peers();
            }
        }
        let watched = self.partitions.entry(id).or_default();
        if watched.told_of.replace(self.peer_changes) != Some(self.peer_changes) || has_woken {
            let silent = watched.validators.iter().copied().filter(|peer| self.peers[peer].is_silent);
            replica.on_silent(&Vec::from_iter(silent), has_woken);
        }
        // It has been called, though so long ago, perhaps, that its turn has passed to another.
        if is_queued && !self.queued.contains(&id) {
            replica.begin_rejoining();
        }
        for peer in Vec::from_iter(self.due_doubts(id, now)) {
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
        (watched.follows, watched.is_watchful, watched.delay) = (report.follows, report.is_watchful, report.delay);
        let was = std::mem::replace(&mut watched.rejoining, report.rejoining);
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
        if was != report.rejoining {
            _ = if report.rejoining == Rejoining::Queued { self.queued.insert(id) } else { self.queued.remove(&id) };
            self.rejoining.retain(|other, _| *other != id || report.rejoining != Rejoining::No);
            self.call_next(now);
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

    /// A partition that can't decide anything gives up its turn after a while, and goes on trying.
    fn call_next(&mut self, now: Duration) {
        self.rejoining.retain(|_, since| now < *since + REJOIN_TURN);
        while self.rejoining.len() < REJOINING_MAX
            && let Some(next) = self.queued.pop_first()
        {
            self.rejoining.insert(next, now);
            self.errands.turns.insert(next);
        }
    }

    /// An awake replica looks for news itself, and one that has just become dormant has yet to get its peers' last digests.
    fn due_doubts(&self, id: PartitionId, now: Duration) -> impl Iterator<Item = Identity> {
        let is_due = self.partitions[&id].dormant_since.is_some_and(|since| now >= since + DOUBTED_AFTER);
        let doubted = self.doubts.get(&id).filter(|_| is_due).into_iter().flatten();
        let is_heard = |peer: &Identity| self.peers.get(peer).is_some_and(|peer| !peer.is_silent);
        doubted.filter(move |(_, doubt)| now >= doubt.due_at).map(|(peer, _)| *peer).filter(is_heard)
    }

    /// The process no longer runs a partition.
    pub fn forget(&mut self, id: PartitionId, now: Duration) {
        self.take_report(id, Report { validators: Some(Vec::new()), ..Report::default() }, now);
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
        let mut silent = Vec::new();
        for (&id, peer) in self.peers.iter().filter(|(_, peer)| peer.seats > 0) {
            // Digests for a dead peer would only pile up in the transport.
            self.errands.pulses.push((id, self.pulse_for(Some(peer).filter(|peer| !peer.is_silent), false)));
            // After a stall of this process, its peers' pulses are probably waiting to be read.
            silent.extend((now >= peer.heard_at + PULSE_SILENCE + lateness).then_some(id));
        }
        silent.into_iter().for_each(|peer| self.set_silent(peer, true));
        self.doubts.retain(|_, doubts| !doubts.is_empty());
        let doubted = Vec::from_iter(self.doubts.keys().filter(|&&id| self.due_doubts(id, now).next().is_some()));
        let is_due = |watched: &Watched| watched.is_watchful && watched.told_of != Some(self.peer_changes);
        let watchful = self.partitions.iter().filter(|(_, watched)| is_due(watched)).map(|(id, _)| id);
        self.errands.turns.extend(watchful.chain(doubted));
        self.call_next(now);
    }

    pub fn has_errands(&self) -> bool {
        !(self.errands.pulses.is_empty() && self.errands.turns.is_empty())
    }

    /// Any other call may leave some.
    pub fn errands(&mut self) -> Errands {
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
    fn sharing(count: u16, other: u8, digest: u64, rejoining: Rejoining) -> Lookout {
        let mut lookout = Lookout::new(other.into(), Duration::ZERO);
        for id in (0..count).map(PartitionId::listed) {
            let (validators, digest) = (Some(vec![peer(other)]), Some((digest, Vec::new())));
            let report = Report { is_dormant: true, validators, digest, rejoining, ..Report::default() };
            lookout.take_report(id, report, Duration::ZERO);
        }
        lookout
    }

    #[test]
    fn every_digest_arrives_although_pulses_are_lost_and_later_pulses_are_empty() {
        let mut pair = [1, 0].map(|other| sharing(1_275, other, 7 + u64::from(other), Rejoining::No));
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
        let (mut lookout, stranger) = (sharing(3, 1, 7, Rejoining::No), sharing(3, 0, 8, Rejoining::No));
        lookout.receive(peer(9), stranger.pulse_for(stranger.peers.get(&peer(0)), false), Duration::ZERO);
        assert!(matches!(&lookout.errands().pulses[..], [(_, answer)] if answer.digests.is_empty()));
        assert!(lookout.peers.len() == 1 && lookout.doubts.values().all(BTreeMap::is_empty));
    }

    #[test]
    fn a_few_rejoin_at_a_time_and_those_that_cannot_hold_up_nobody_for_long() {
        let mut lookout = sharing(100, 1, 7, Rejoining::Queued);
        assert_eq!(lookout.errands().turns.len(), REJOINING_MAX);
        lookout.take_report(PartitionId::listed(0), Report::default(), Duration::ZERO);
        assert_eq!(lookout.errands().turns.len(), 1);
        let called = [1, 2].map(|second| {
            lookout.tick(at(second));
            lookout.errands().turns.len()
        });
        assert_eq!(called, [0, REJOINING_MAX]);
    }
}
