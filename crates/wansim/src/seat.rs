//! One partition's thread in one process: its turns, and what they cost.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use chimera_consensus::{Message, Note, Now, Output, Reads, Replica};
use chimera_types::testing::take_simulated_work;
use chimera_types::{Identity, PartitionId};

use crate::fakes::{Counter, Log};
use crate::stalls::Stalls;
use crate::world::{Event, Health, Input, SeatId, World};
use crate::{MS, Micros};

/// CPU time on a busy machine, with the kernel's part. `journal/block-cost.md` has the measurements.
const WAKING_NS: u64 = 30_000;
const FRAME_NS: u64 = 25_000;
const RECEIVED_BYTE_NS: u64 = 3;
const SENT_BYTE_NS: u64 = 1;
const PAIRING_NS: u64 = 1_400_000;
const SHARE_NS: u64 = 250_000;
const SYNC_NS: u64 = 100_000;
const DISK_BYTES_PER_US: u64 = 300;
const INPUTS_PER_TURN_MAX: usize = 256;

pub fn clock(now: Micros) -> Now {
    Now { monotonic: Duration::from_secs(100) + Duration::from_micros(now), wall_ms: 1_800_000_000_000 + now / MS }
}

pub struct Seat {
    pub process: usize,
    pub partition: PartitionId,
    pub replica: Replica<Counter, Log>,
    /// A real process has one for all of its partitions, on a thread of its own.
    reads: Reads,
    pub stalls: Stalls,
    inbox: VecDeque<Input>,
    busy_until: Micros,
    turn_at: Option<Micros>,
    /// Messages that wait for this much of the log to be synced.
    held: VecDeque<(u64, Vec<Identity>, Message)>,
    synced_bytes: u64,
    syncing_bytes: Option<u64>,
}

impl Seat {
    pub fn new((process, me): (usize, Identity), partition: PartitionId, replica: Replica<Counter, Log>) -> Seat {
        let (inbox, held) = Default::default();
        Seat {
            process,
            partition,
            reads: Reads::new(me, replica.now().monotonic.as_micros() as u64),
            replica,
            stalls: Stalls::default(),
            inbox,
            busy_until: 0,
            turn_at: None,
            held,
            synced_bytes: 0,
            syncing_bytes: None,
        }
    }
}

/// The CPU time that a turn has taken so far.
struct Stopwatch {
    started_at: Micros,
    spent_ns: u64,
    slowness: u64,
}

impl Stopwatch {
    fn now(&self) -> Micros {
        self.started_at + self.spent_ns * self.slowness / 1_000
    }
}

impl World {
    fn identity(&self, seat: SeatId) -> Identity {
        self.layout.processes[self.seats[seat].process].secret.identity()
    }

    pub fn deliver(&mut self, seat: SeatId, input: Input) {
        let own = |from: &Identity| *from == self.identity(seat);
        let hears = match self.health[self.seats[seat].process] {
            Health::Well => true,
            Health::Deaf => !matches!(&input, Input::Message(from, ..) | Input::Reads(from, ..) if !own(from)),
            Health::Dead | Health::Silent => false,
        };
        if hears {
            self.seats[seat].inbox.push_back(input);
            self.wake(seat, self.now);
        }
    }

    pub fn wake(&mut self, seat: SeatId, at: Micros) {
        let state = &mut self.seats[seat];
        let at = at.max(state.busy_until).max(self.now);
        if state.turn_at.is_none_or(|set| at < set) {
            state.turn_at = Some(at);
            self.schedule(at, Event::Turn(seat));
        }
    }

    pub fn take_turn(&mut self, seat: SeatId) {
        let (process, now) = (self.seats[seat].process, self.now);
        let stopped = matches!(self.health[process], Health::Dead | Health::Silent);
        if self.seats[seat].turn_at.take_if(|at| *at == now).is_none() || stopped {
            return;
        }
        let runs_at = if self.scenario.disks { now } else { self.seats[seat].stalls.end(now) };
        if runs_at > now {
            self.seats[seat].busy_until = runs_at;
            return self.wake(seat, runs_at);
        }
        // The thread takes the core that is free first. What arrives while it waits for that is left to its next turn.
        let machine = self.layout.processes[process].machine;
        let cores = self.machines[machine].cores.iter().copied().enumerate();
        let (core, free_at) = cores.min_by_key(|&(_, free_at)| free_at).expect("a machine has cores");
        let slowness = self.machines[machine].slowness;
        let steal = self.machines[machine].steal.filter(|&(one_in, _)| self.draw(one_in) == 0);
        let stolen = steal.map_or(0, |(_, longest)| self.draw(longest));
        let mut watch = Stopwatch { started_at: free_at.max(now) + stolen, spent_ns: WAKING_NS, slowness };
        take_simulated_work();

        let (state, started) = (&mut self.seats[seat], clock(watch.now()));
        for input in state.inbox.drain(..state.inbox.len().min(INPUTS_PER_TURN_MAX)) {
            match input {
                Input::Message(from, message, bytes) => {
                    watch.spent_ns += FRAME_NS + bytes * RECEIVED_BYTE_NS;
                    state.replica.receive(from, Rc::unwrap_or_clone(message), started);
                }
                Input::Reads(from, message, bytes) => {
                    watch.spent_ns += FRAME_NS + bytes * RECEIVED_BYTE_NS;
                    state.reads.receive((from, true), message, started.monotonic);
                }
                Input::PeerDown(peer) => {
                    state.replica.peer_down(peer, started);
                    state.reads.peer_down(peer, started.monotonic);
                }
            }
        }
        state.reads.take_turns();
        state.reads.attend(&mut state.replica, started);
        self.handle_outputs(seat, &mut watch);
        self.seats[seat].replica.tick(clock(watch.now()));
        self.handle_outputs(seat, &mut watch);
        if self.layout.processes[process].is_gateway() {
            self.submit_batches(seat);
            self.handle_outputs(seat, &mut watch);
        }
        self.serve_reads(seat, &mut watch);

        self.tally.cpu += watch.now() - watch.started_at;
        self.machines[machine].cores[core] = watch.now();
        let state = &mut self.seats[seat];
        state.busy_until = watch.now();
        let deadline = state.reads.deadline().into_iter().fold(state.replica.deadline(), Duration::min);
        let deadline = deadline.saturating_sub(clock(0).monotonic).as_micros() as Micros + 1;
        let next = if state.inbox.is_empty() && state.reads.take_turns().is_empty() { deadline } else { now };
        self.wake(seat, next);
    }

    fn serve_reads(&mut self, seat: SeatId, watch: &mut Stopwatch) {
        self.seats[seat].reads.tick(clock(watch.now()).monotonic);
        for (peer, message) in self.seats[seat].reads.take_messages() {
            let bytes = borsh::object_length(&message).expect("messages can be encoded") as u64;
            watch.spent_ns += FRAME_NS + bytes * SENT_BYTE_NS;
            self.send(seat, &peer, Input::Reads(self.identity(seat), message, bytes), bytes, watch.now());
        }
    }

    fn handle_outputs(&mut self, seat: SeatId, watch: &mut Stopwatch) {
        let (work, replica) = (take_simulated_work(), &mut self.seats[seat].replica);
        watch.spent_ns += work.pairings * PAIRING_NS + work.shares * SHARE_NS;
        watch.spent_ns += std::mem::take(&mut replica.app_mut().spent_ns);
        let appended = replica.disk_mut().appended_bytes;
        for output in replica.outputs() {
            match output {
                Output::Send { to, message, durable: true } => self.seats[seat].held.push_back((appended, to, message)),
                Output::Send { to, message, durable: false } => self.send_all(seat, &to, message, watch),
                Output::Committed { block, .. } => self.on_committed(seat, &block, watch.now()),
                Output::Decided { block, .. } => self.on_decided(seat, &block, watch.now()),
                Output::Row(row) => self.seats[seat].reads.post(row, clock(watch.now()).monotonic),
                Output::Changed => self.on_changed(seat),
                Output::Noted(note) => {
                    self.tally.timeouts += u64::from(matches!(note, Note::TimedOut(_)));
                    self.trace(seat, || format!("{note:?}"));
                }
                _ => {}
            }
        }
        let synced = self.seats[seat].synced_bytes;
        while let Some((_, to, message)) = self.seats[seat].held.pop_front_if(|(needed, ..)| *needed <= synced) {
            self.send_all(seat, &to, message, watch);
        }
        let state = &mut self.seats[seat];
        if !state.held.is_empty() && state.syncing_bytes.is_none() {
            watch.spent_ns += SYNC_NS;
            state.syncing_bytes = Some(appended);
            let writing = (appended - state.synced_bytes) / DISK_BYTES_PER_US;
            let usual = self.machines[self.layout.processes[state.process].machine].sync_time;
            let done_at = watch.now() + writing + usual / 2 + self.draw(usual);
            let done_at = if self.scenario.disks { self.seats[seat].stalls.end(done_at) } else { done_at };
            self.schedule(done_at, Event::Synced(seat));
        }
    }

    fn send_all(&mut self, seat: SeatId, to: &[Identity], message: Message, watch: &mut Stopwatch) {
        let bytes = borsh::object_length(&message).expect("messages can be encoded") as u64;
        if let Message::Proposal(proposal) = &message
            && let aggregators = &proposal.route.aggregators
            && (self.seats[seat].partition, self.identity(seat)) == (self.partitions[0].0, aggregators[0])
            && to.len() > 1
            && self.tally.aggregators != *aggregators
        {
            self.tally.aggregators.clone_from(aggregators);
            let named = self.layout.processes.iter().filter(|process| aggregators.contains(&process.secret.identity()));
            self.trace(seat, || {
                format!("proposes through {:?}", named.map(|process| &process.name).collect::<Vec<_>>())
            });
        }
        let message = Rc::new(message);
        for peer in to {
            watch.spent_ns += FRAME_NS + bytes * SENT_BYTE_NS;
            self.send(seat, peer, Input::Message(self.identity(seat), message.clone(), bytes), bytes, watch.now());
        }
    }

    pub fn on_synced(&mut self, seat: SeatId) {
        let state = &mut self.seats[seat];
        state.synced_bytes = state.syncing_bytes.take().unwrap_or(state.synced_bytes);
        state.replica.disk_mut().synced_bytes = state.synced_bytes;
        self.wake(seat, self.now);
    }
}
