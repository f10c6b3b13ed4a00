//! Drives each process's convoy engine as the node does.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chimera_consensus::convoy::{Checked, Convoys, Errands, Fleet, Signal, Signed, Signing};
use chimera_inventory::Inventory;
use chimera_node::Replica;
use chimera_store::{Store, Ticket};
use chimera_types::{Hash, Identity, PartitionId, Vote};

use crate::dice::Dice;
use crate::lookouts::Sight;
use crate::process::{Host, ProcessId};
use crate::signals::Offers;
use crate::world::{MS, Micros, Seat, World};
use crate::{Path, Verdict};

/// A seed of any other kind is sure to have convoys with it.
pub const CONVOY_BIT: u64 = 1 << 50;

/// One seed in four of each theme has none, so that terms' own leaders make many blocks. A long beat gathers more leaves of a sparse workload.
pub fn draw_beat(dice: &mut Dice, seed: u64) -> Option<Duration> {
    let has_convoys = seed & CONVOY_BIT != 0 || (seed % 4 + seed / 16) % 4 != 3;
    has_convoys.then(|| Duration::from_micros(dice.pick(&[12_500, 25_000, 25_000, 50_000, 100_000])))
}

pub enum EngineInput {
    Signal(Identity, Box<Signal>),
    PeerDown(Identity),
    Checked(Checked),
    Timer,
}

/// A running process's engine, and what its driver keeps.
pub struct Engine {
    pub convoys: Convoys,
    /// Each with the tickets of its partitions' logs.
    unsynced: VecDeque<(Vec<Ticket>, Signed)>,
    timer_at: Option<Micros>,
    pub offers: Offers,
}

impl Engine {
    pub fn unsynced_votes(&self, partition: PartitionId) -> impl Iterator<Item = &Vote> {
        let votes = self.unsynced.iter().flat_map(|(_, signed)| &signed.votes);
        votes.filter(move |(of, _)| *of == partition).map(|(_, vote)| vote)
    }
}

/// In a node, base chains run on other threads.
struct SharedHosts<'a>(&'a mut BTreeMap<PartitionId, Host>);

impl Fleet for SharedHosts<'_> {
    type App = Inventory;
    type Disk = Store;

    fn visit<T>(&mut self, id: PartitionId, step: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        self.0.get_mut(&id).map(|host| &mut host.replica).filter(|replica| replica.base_term().is_none()).map(step)
    }
}

impl World {
    pub fn start_engine(&mut self, id: ProcessId) {
        let process = &mut self.processes[id];
        let nonce = Hash::of("salts", &(id as u64, process.life));
        process.engine = self.timing.beat.map(|beat| Engine {
            convoys: Convoys::new(self.network.clone(), process.secret.clone(), nonce, beat),
            unsynced: VecDeque::new(),
            timer_at: None,
            offers: Offers::default(),
        });
    }

    /// Call this before the process's replicas go.
    pub fn stop_engine(&mut self, id: ProcessId, power_lost: bool) {
        let Some(engine) = self.processes[id].engine.take().filter(|_| power_lost) else { return };
        for (tickets, signed) in &engine.unsynced {
            let synced = self.count_synced(id, tickets, signed);
            (1..tickets.len()).contains(&synced).then(|| self.coverage.reach(Path::CutBetweenLeaves));
        }
    }

    pub fn tell_engine(&mut self, seat: Seat) {
        let process = &mut self.processes[seat.process];
        let now = process.now(self.now);
        if let (Some(engine), Some(host)) = (&mut process.engine, process.hosts.get_mut(&seat.partition)) {
            engine.convoys.attend(&mut host.replica, now);
            if host.replica.wants_tick() {
                self.wake(seat, self.now + MS / 10);
            }
            self.wake_engine(seat.process, self.now);
        }
    }

    pub fn take_engine_input(&mut self, id: ProcessId, input: EngineInput) -> Verdict {
        match input {
            EngineInput::Signal(from, signal) => {
                self.trace_signal(id, &from, &signal);
                self.processes[id].engine.iter_mut().for_each(|engine| engine.offers.note_signal(&signal));
                if self.overhear_signal(id, &from, &signal) {
                    self.give_engine(id, from, *signal);
                }
            }
            EngineInput::PeerDown(peer) => {
                self.processes[id].engine.iter_mut().for_each(|engine| engine.convoys.peer_down(peer))
            }
            EngineInput::Checked(checked) => {
                if let Some(engine) = &mut self.processes[id].engine {
                    engine.convoys.on_checked(checked);
                }
            }
            EngineInput::Timer => {
                let timer_at = self.processes[id].engine.as_mut().map(|engine| &mut engine.timer_at);
                return timer_at
                    .and_then(|at| at.take_if(|at| *at <= self.now))
                    .map_or(Ok(()), |_| self.run_engine(id));
            }
        }
        self.run_engine(id)
    }

    fn give_engine(&mut self, id: ProcessId, from: Identity, signal: Signal) {
        let process = &mut self.processes[id];
        let now = process.now(self.now);
        let (Some(Engine { convoys, .. }), fleet) = (&mut process.engine, &mut SharedHosts(&mut process.hosts)) else {
            return;
        };
        match from == process.secret.identity() || convoys.is_routine(fleet, from, &signal, now) {
            true => convoys.receive(fleet, from, signal, now),
            false => convoys.receive_at_once(fleet, from, signal, now),
        }
    }

    /// A convoy is passed on before it is executed.
    fn run_engine(&mut self, id: ProcessId) -> Verdict {
        let mut changed = self.run_engines_errands(id)?;
        let process = &mut self.processes[id];
        let now = process.now(self.now);
        if let Some(engine) = process.engine.as_mut().filter(|engine| engine.convoys.deadline() <= now.monotonic) {
            engine.convoys.tick(&mut SharedHosts(&mut process.hosts), now);
            changed.extend(self.run_engines_errands(id)?);
        }
        // No real turn takes no time, and a deadline that stays in the past must not stop the clock.
        self.wake_engine(id, self.now + MS / 10);
        changed.into_iter().try_for_each(|seat| self.start_afresh_if_need_be(seat))
    }

    fn wake_engine(&mut self, id: ProcessId, soonest: Micros) {
        let Some(Engine { convoys, timer_at, .. }) = &mut self.processes[id].engine else { return };
        let due = if convoys.has_errands() { Duration::ZERO } else { convoys.deadline() };
        let Ok(due) = Micros::try_from(due.as_nanos().div_ceil(1_000)).map(|due| due.max(soonest)) else { return };
        if timer_at.is_none_or(|set| due < set) {
            *timer_at = Some(due);
            self.schedule_sight(due, id, Sight::Engine(EngineInput::Timer));
        }
    }

    /// Returns the replicas that were visited.
    fn run_engines_errands(&mut self, id: ProcessId) -> Result<Vec<Seat>, String> {
        let process = &mut self.processes[id];
        let Some(engine) = process.engine.as_mut().filter(|engine| engine.convoys.has_errands()) else {
            return Ok(Vec::new());
        };
        let Errands { sends, signings, checks, mut turns, conduct } = engine.convoys.errands();
        let now = process.now(self.now);
        for (chain, conduct) in conduct {
            if let Some(host) = process.hosts.get_mut(&chain) {
                host.replica.on_conduct(conduct, now);
                turns.insert(chain);
            }
        }
        let mut ticket = |(partition, _): &(_, _)| Some(process.hosts.get_mut(partition)?.replica.disk_mut().ticket());
        let mut unsynced = Vec::new();
        for signed in signings.into_iter().map(Signing::run) {
            turns.extend(signed.votes.iter().map(|(partition, _)| partition));
            unsynced
                .push((signed.votes.iter().map(&mut ticket).collect::<Option<_>>().ok_or("no replica voted")?, signed));
        }
        unsynced.iter().for_each(|(_, signed): &(_, Signed)| self.endanger_a_list(id, signed.votes.len()));
        sends.into_iter().try_for_each(|(to, signal)| self.emit_signal(id, &to, signal))?;
        for check in checks {
            // Other inputs may come first, as on a node's other thread.
            let done_at = self.now + self.dice.pick(&[0, 0, MS, 3 * MS, 20 * MS]);
            self.schedule_sight(done_at, id, Sight::Engine(EngineInput::Checked(check.run())));
        }
        let seats = Vec::from_iter(turns.into_iter().map(|partition| Seat { process: id, partition }));
        seats.iter().try_for_each(|&seat| self.visit_after_engine(seat))?;
        self.processes[id].engine.iter_mut().for_each(|engine| engine.unsynced.extend(unsynced.drain(..)));
        self.release_signed(id).map(|()| seats)
    }

    fn count_synced(&mut self, process: ProcessId, tickets: &[Ticket], signed: &Signed) -> usize {
        let leaves = signed.votes.iter().map(|&(partition, _)| Seat { process, partition }).zip(tickets);
        leaves.filter(|&(seat, ticket)| *ticket <= self.host(seat).replica.disk_mut().completed()).count()
    }

    /// Sends the signatures whose votes are all synced.
    pub fn release_signed(&mut self, id: ProcessId) -> Verdict {
        while let Some((tickets, signed)) = self.processes[id].engine.as_mut().and_then(|it| it.unsynced.pop_front()) {
            if self.count_synced(id, &tickets, &signed) < tickets.len() {
                self.processes[id].engine.as_mut().expect("it had this").unsynced.push_front((tickets, signed));
                break;
            }
            for (partition, vote) in &signed.votes {
                self.note_synced_vote(Seat { process: id, partition: *partition }, vote)?;
            }
            self.judge_signed(id, &signed)?;
            signed.sends.into_iter().try_for_each(|(to, signal)| self.emit_signal(id, &[to], signal))?;
        }
        Ok(())
    }

    fn emit_signal(&mut self, id: ProcessId, to: &[Identity], signal: Signal) -> Verdict {
        let is_new = self.register(&signal);
        if let Some(adversary) = self.processes[id].adversary {
            self.misbehave_in_convoys(adversary, id, to, signal, is_new);
            return Ok(());
        }
        self.judge_signal(id, to, &signal)?;
        self.note_sealed(id, &signal);
        to.iter().for_each(|peer| self.send_signal(id, peer, signal.clone(), 0));
        if let (Signal::Slice(slice), true) = (&signal, is_new) {
            for cargo in &slice.cargo {
                let seat = Seat { process: id, partition: cargo.partition };
                cargo.block.iter().for_each(|block| self.ambush(seat, &cargo.ballot, block));
            }
        }
        Ok(())
    }
}
