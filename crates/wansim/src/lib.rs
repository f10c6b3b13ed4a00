//! Runs the production replica on `tessera` at peak load, with a model of what CPU, disks and the network cost, and
//! measures how long bookings wait when machines fail.
//!
//! `chimera-sim` looks for wrong answers in small networks. This one looks for slow ones in a large network, so bookings
//! are only sizes and costs. `README.md` describes the model.

mod fakes;
mod faults;
mod layout;
mod load;
mod network;
mod outages;
mod report;
mod sale;
mod seat;
mod stalls;
mod world;

pub use faults::Fault;
pub use layout::{Hardware, Validators};
pub use network::Transport;
pub use report::Report;

/// Since the start of the run.
type Micros = u64;
const MS: Micros = 1_000;
const SECOND: Micros = 1_000 * MS;

/// Each partition's share of the bookings, in thousandths.
const LOADED: [(&str, u64); 5] = [("hotel+rail", 460), ("air+hotel", 460), ("air", 27), ("hotel", 26), ("rail", 27)];

/// Everything that decides a run.
#[derive(Debug, Clone, clap::Args)]
pub struct Scenario {
    #[arg(long, value_enum, default_value_t = Validators::Tessera)]
    pub validators: Validators,
    #[arg(long, value_enum, default_value_t = Hardware::Reference)]
    pub hardware: Hardware,
    /// Of each machine, in place of the hardware's.
    #[arg(long)]
    pub cores: Option<usize>,
    #[arg(long, value_enum, default_value_t = Transport::Streams)]
    pub transport: Transport,
    /// The partition whose leader the faults aim at.
    #[arg(long, default_value = LOADED[0].0, value_parser = LOADED.map(|(name, _)| name))]
    pub partition: String,
    /// Runs every partition that has load. Otherwise only that one runs, with its share of the load and of the cores.
    #[arg(long)]
    pub all_partitions: bool,
    /// Bookings a second, in the whole network.
    #[arg(long, default_value_t = 25_000)]
    pub rate: u64,
    /// Packets lost on every path between regions, in thousandths.
    #[arg(long, default_value_t = 0)]
    pub loss_per_mille: u64,
    /// What each machine can send, and receive, in Mbit/s.
    #[arg(long, default_value_t = 1_000)]
    pub mbit: u64,
    /// As on rented machines: one turn in five waits up to 4 ms for its core, a sync takes 3 ms, and the ways between
    /// regions are 2% longer than the genesis says.
    #[arg(long)]
    pub noisy: bool,
    /// From the fault on, each thread stands still about once a second, for 1/64 of this time up to all of it.
    #[arg(long, default_value_t = 0)]
    pub stall_ms: u64,
    /// Those stalls hit all threads at once, as when a host is paused.
    #[arg(long)]
    pub together: bool,
    /// They hit the syncs of the logs instead.
    #[arg(long)]
    pub disks: bool,
    /// For the fault `starve`.
    #[arg(long, default_value_t = 100)]
    pub slowness: u64,
    /// For the fault `sale`.
    #[arg(long, default_value_t = 20)]
    pub times: u64,
    /// Gateways turn bookings away as real ones do. Otherwise all wait, as for clients that never give up.
    #[arg(long)]
    pub admission: bool,
    /// Another account books twice a second, from a second before the fault.
    #[arg(long)]
    pub company: bool,
    /// The least time between blocks. The default is the node's.
    #[arg(long)]
    pub block_interval_ms: Option<u64>,
    /// The longest that a restart takes to replay its log. Each takes at least half as long.
    #[arg(long, default_value_t = 0)]
    pub replay_ms: u64,
    /// How long the load goes on after the fault.
    #[arg(long, default_value_t = 6)]
    pub seconds: u64,
    /// How long after the fault waits count as settled.
    #[arg(long, default_value_t = 3)]
    pub settle_seconds: u64,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Prints changes of view and their reasons, and the waits of each half second.
    #[arg(long)]
    pub trace: bool,
}

impl Default for Scenario {
    fn default() -> Scenario {
        Scenario {
            validators: Validators::Tessera,
            hardware: Hardware::Reference,
            cores: None,
            transport: Transport::Streams,
            partition: LOADED[0].0.into(),
            all_partitions: false,
            rate: 25_000,
            loss_per_mille: 0,
            mbit: 1_000,
            noisy: false,
            stall_ms: 0,
            together: false,
            disks: false,
            slowness: 100,
            times: 20,
            admission: false,
            company: false,
            block_interval_ms: None,
            replay_ms: 0,
            seconds: 6,
            settle_seconds: 3,
            seed: 0,
            trace: false,
        }
    }
}

/// Starts the network, loads it, brings on the fault and leaves it, and waits for the last bookings.
pub fn run(scenario: &Scenario, fault: Fault) -> Report {
    const START: Micros = 2 * SECOND;
    const WARMING: Micros = 2 * SECOND;
    const BEFORE_FAULT: Micros = SECOND;
    const DRAINING_MAX: Micros = 10 * SECOND;

    let mut world = world::World::new(scenario);
    world.run_until(START);
    let fault_at = START + WARMING + BEFORE_FAULT + world.draw(SECOND / 2);
    let end = fault_at + scenario.seconds * SECOND;
    world.start_load(end);
    world.run_until(START + WARMING);
    world.start_measuring();
    if scenario.company {
        world.flood(1, 1, SECOND / 2);
    }
    world.run_until(fault_at);
    world.inflict(fault);
    world.plan_stalls(end);
    world.run_until(end);
    while world.has_bookings_waiting() && world.now < end + DRAINING_MAX {
        world.run_until(world.now + 50 * MS);
    }
    world.note_unmet();
    world.report(START + WARMING, fault_at)
}
