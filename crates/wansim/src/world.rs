//! Everything in a run, and the loop that takes its events in order of time.

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::time::Duration;

use chimera_consensus::{Config, Message, ReadMessage, Record, Replica, Timing};
use chimera_types::{Hash, Identity, PartitionId};
use rand_xoshiro::Xoshiro256PlusPlus;
use rand_xoshiro::rand_core::{Rng, SeedableRng};

use crate::fakes::{ACCOUNT, Blocks, Counter, Log};
use crate::layout::Layout;
use crate::load::Load;
use crate::network::Links;
use crate::outages::Outages;
use crate::report::Tally;
use crate::seat::{Seat, clock};
use crate::{LOADED, MS, Micros, Scenario};

pub type SeatId = usize;

pub enum Input {
    /// With its sender and its size.
    Message(Identity, Rc<Message>, u64),
    /// The same, for the seat's reads.
    Reads(Identity, ReadMessage, u64),
    PeerDown(Identity),
}

pub enum Event {
    Input(SeatId, Input),
    Turn(SeatId),
    Synced(SeatId),
    Seal(SeatId),
    /// The rival account sends a leader a batch of so many bookings, of this weight each, and again after this time.
    Flood(usize, u8, Micros),
    Cores(usize),
    Stop(usize),
    Kill(usize),
    Wipe(usize),
    Restart(usize),
    Heal,
    Darken,
    Import(u8),
}

pub struct Machine {
    /// When each core, and each direction of the network card, is next free.
    pub cores: Vec<Micros>,
    pub card_free_at: Micros,
    pub intake_free_at: Micros,
    pub sync_time: Micros,
    pub sending_loss_per_mille: u64,
    pub sending_delay: Micros,
    /// How many times longer than usual its work takes.
    pub slowness: u64,
    /// In one of how many turns its host takes the core away, and for how long at most.
    pub steal: Option<(u64, Micros)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Well,
    /// Its sockets are closed.
    Dead,
    /// Paused or cut off, which look the same to others.
    Silent,
    Deaf,
}

pub struct World {
    pub scenario: Scenario,
    pub layout: Layout,
    pub now: Micros,
    random: Xoshiro256PlusPlus,
    queue: BTreeMap<(Micros, u64), Event>,
    scheduled: u64,
    /// Each with its share of the bookings. The faults aim at the first.
    pub partitions: Vec<(PartitionId, u64)>,
    pub seats: Vec<Seat>,
    pub seat_of: HashMap<(Identity, PartitionId), SeatId>,
    pub machines: Vec<Machine>,
    /// Of each process.
    pub health: Vec<Health>,
    pub links: Links,
    pub load: Load,
    pub outages: Outages,
    pub tally: Tally,
}

/// `life` makes the nonce.
fn config(scenario: &Scenario, layout: &Layout, process: usize, partition: PartitionId, life: u64) -> Config {
    let (network, process) = (&layout.network, &layout.processes[process]);
    Config {
        network: network.clone(),
        partition,
        secret: process.secret.clone(),
        permit: None,
        accounts: Vec::from_iter(process.is_gateway().then(|| ACCOUNT.clone())),
        region: layout.regions[process.region].clone(),
        nonce: Hash::of("nonce", &(scenario.seed, life)),
        seeds: Vec::new(),
        history: Default::default(),
        // It has no convoy engine, and so models partitions that are too busy for one.
        timing: Timing {
            beat: None,
            ..Timing::of(network, partition, scenario.block_interval_ms.map(Duration::from_millis))
        },
    }
}

impl World {
    pub fn new(scenario: &Scenario) -> World {
        let layout = Layout::new(scenario.validators, scenario.hardware);
        let network = &layout.network;
        let mut loaded = LOADED.to_vec();
        loaded.sort_by_key(|&(name, _)| name != scenario.partition);
        loaded.truncate(if scenario.all_partitions { LOADED.len() } else { 1 });
        let partitions: Vec<_> =
            loaded.iter().filter_map(|&(name, share)| Some((network.partition_named(name)?, share))).collect();
        let (blocks, mut seats, mut seat_of) = (Blocks::default(), Vec::new(), HashMap::new());
        for &(partition, _) in &partitions {
            let votes = |weights: &[u32; 3]| network.ledgers_of(partition).iter().any(|&l| weights[usize::from(l)] > 0);
            let members = layout.processes.iter().enumerate().filter(|(_, p)| p.is_gateway() || votes(&p.weights));
            for (id, process) in members {
                let config = config(scenario, &layout, id, partition, seats.len() as u64);
                let mut log = Log::new(blocks.clone());
                Record::Born.append_to(&mut log);
                seat_of.insert((process.secret.identity(), partition), seats.len());
                seats.push(Seat::new(
                    (id, process.secret.identity()),
                    partition,
                    Replica::open(config, Counter::default(), log, clock(0)).expect("the log is new"),
                ));
            }
        }
        // A partition that runs alone would have had a third of the cores.
        let cores = layout.cores_per_machine.div_ceil(if scenario.all_partitions { 1 } else { 3 });
        let machine = |_| Machine {
            cores: vec![0; scenario.cores.unwrap_or(cores)],
            card_free_at: 0,
            intake_free_at: 0,
            sync_time: if scenario.noisy { 3 * MS } else { MS },
            sending_loss_per_mille: 0,
            sending_delay: 0,
            slowness: 1,
            steal: scenario.noisy.then_some((5, 4 * MS)),
        };
        let mut world = World {
            scenario: scenario.clone(),
            now: 0,
            random: Xoshiro256PlusPlus::seed_from_u64(scenario.seed),
            queue: BTreeMap::new(),
            scheduled: 0,
            partitions,
            seats,
            seat_of,
            machines: (0..layout.machines).map(machine).collect(),
            health: vec![Health::Well; layout.processes.len()],
            links: Links::default(),
            load: Load::default(),
            outages: Outages::default(),
            tally: Tally::default(),
            layout,
        };
        for seat in 0..world.seats.len() {
            let at = world.draw(100 * MS);
            world.wake(seat, at);
        }
        world
    }

    /// Starts a process that was killed, on what its logs have. Replaying them takes no time.
    fn restart(&mut self, process: usize) {
        self.health[process] = Health::Well;
        for seat in self.seats_of(process) {
            let (old, now) = (&mut self.seats[seat], self.now);
            let config = config(&self.scenario, &self.layout, process, old.partition, now << 16 | seat as u64);
            let log = std::mem::take(old.replica.disk_mut());
            let mut replica = Replica::open(config, Counter::default(), log, clock(now)).expect("the log is its own");
            *replica.app_mut() = Counter::default();
            let stalls = std::mem::take(&mut old.stalls);
            *old = Seat::new((process, self.layout.processes[process].secret.identity()), old.partition, replica);
            old.stalls = stalls;
            self.links.close(seat);
            self.wake(seat, now);
        }
    }

    pub fn seats_of(&self, process: usize) -> Vec<SeatId> {
        (0..self.seats.len()).filter(|&seat| self.seats[seat].process == process).collect()
    }

    pub fn draw(&mut self, bound: u64) -> u64 {
        self.random.next_u64() % bound
    }

    pub fn schedule(&mut self, at: Micros, event: Event) {
        self.scheduled += 1;
        self.queue.insert((at.max(self.now), self.scheduled), event);
    }

    pub fn run_until(&mut self, end: Micros) {
        while let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), event) = next.remove_entry();
            self.now = at;
            match event {
                Event::Input(seat, input) => self.deliver(seat, input),
                Event::Turn(seat) => self.take_turn(seat),
                Event::Synced(seat) => self.on_synced(seat),
                Event::Seal(seat) => self.seal_batch(seat),
                Event::Flood(bookings, weight, interval) => self.flood(bookings, weight, interval),
                Event::Heal => {
                    self.health.fill(Health::Well);
                    (0..self.seats.len()).for_each(|seat| self.wake(seat, at));
                }
                Event::Import(place) => self.carry_import(place),
                Event::Darken => self.darken_partner(),
                Event::Stop(process) => self.stop(process),
                Event::Wipe(process) => {
                    self.seats_of(process).into_iter().for_each(|seat| self.seats[seat].replica.disk_mut().wipe())
                }
                Event::Kill(process) => self.kill(process),
                Event::Restart(process) => self.restart(process),
                Event::Cores(count) => self.machines.iter_mut().for_each(|machine| machine.cores.resize(count, at)),
            }
        }
        self.now = end;
    }

    pub fn trace(&self, seat: SeatId, what: impl FnOnce() -> String) {
        if self.scenario.trace {
            let (seat, layout) = (&self.seats[seat], &self.layout);
            let (name, partition) =
                (&layout.processes[seat.process].name, layout.network.partition_name(seat.partition));
            println!("{:>6} {name}/{partition} {}", self.now / MS, what());
        }
    }
}
