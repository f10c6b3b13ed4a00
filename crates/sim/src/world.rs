//! Everything in a run, and the loop that takes its events in order of time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use chimera_consensus::{Message, SnapshotJob, Timing};
use chimera_types::{Hash, Identity, LedgerId, Network, PartitionId};

use crate::books::Books;
use crate::cast::Cast;
use crate::chains::Chains;
use crate::clients::Clients;
use crate::counting::Tallies;
use crate::dice::Dice;
use crate::exhaustion::Exhaustion;
use crate::faults::Storm;
use crate::lookouts::Sight;
use crate::meddling::Meddling;
use crate::opening::{OPENING_SEEDS, Openings};
use crate::overlap::Sightings;
use crate::piracy::Piracy;
use crate::process::{Process, ProcessId};
use crate::pulling::Pulls;
use crate::restarts::Restarts;
use crate::rules::Rules;
use crate::sabotage::Plot;
use crate::signals::Register;
use crate::stuffing::SMALL_ROOM_BYTES;
use crate::succession::FalseState;
use crate::suppliers::Sweep;
use crate::theme::Theme;
use crate::votes::Signatures;
use crate::wire::Wire;
use crate::{Coverage, Verdict, ensure};

/// Since the start of the run.
pub type Micros = u64;
pub const MS: Micros = 1_000;
pub const SECOND: Micros = 1_000 * MS;

/// In these seeds, limits that a real network reaches in hours are so small that a run does.
pub const SMALL_LIMIT_SEEDS: std::ops::Range<u64> = 1 << 31..crate::JOINING_SEEDS;

/// More events than this mean that something spins or floods.
const EVENTS_MAX: u64 = 3_000_000;

/// One process's replica of one partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seat {
    pub process: ProcessId,
    pub partition: PartitionId,
}

pub enum Input {
    Message(Identity, Box<Message>),
    PeerDown(Identity),
    Timer,
    DiskDone,
    SnapshotDone(Box<SnapshotJob>),
}

pub enum Event {
    /// It is lost if the process has crashed since it began this life.
    Input {
        seat: Seat,
        life: u32,
        input: Input,
    },
    /// The same, for a process's lookout.
    Sight {
        process: ProcessId,
        life: u32,
        sight: Sight,
    },
    Restart(ProcessId),
    PowerCut(ProcessId),
}

pub struct World {
    pub dice: Dice,
    pub theme: Theme,
    pub cast: Cast,
    pub network: Arc<Network>,
    pub timing: Timing,
    pub snapshot_work: u64,
    /// The quota that the inventory goes by.
    pub outage_quota_bytes: u64,
    pub now: Micros,
    queue: BTreeMap<(Micros, u64), Event>,
    scheduled: u64,
    /// Validators in the order of the cast, then gateways, then twins.
    pub processes: Vec<Process>,
    pub wire: Wire,
    pub storm: Storm,
    pub plot: Plot,
    pub piracy: Piracy,
    pub meddling: Meddling,
    pub exhaustion: Option<Exhaustion>,
    pub false_state: Option<FalseState>,
    pub clients: Clients,
    pub chains: Chains,
    pub signatures: Signatures,
    pub register: Register,
    /// The highest term that a correct process has entered on each base chain.
    pub base_terms: BTreeMap<LedgerId, u32>,
    pub books: Books,
    pub tallies: Tallies,
    pub pulls: Pulls,
    pub openings: Openings,
    pub sightings: Sightings,
    pub sweeps: Vec<Sweep>,
    pub restarts: Restarts,
    pub rules: Rules,
    /// Some replica has read records back from its snapshot.
    pub read_cold: Arc<AtomicBool>,
    pub coverage: Coverage,
    pub digest: Hash,
    pub events: u64,
    pub tracing: bool,
    pub has_leaving: bool,
    pub has_lists: bool,
    pub has_changes: bool,
    pub has_counts: bool,
}

impl World {
    pub fn new(seed: u64, tracing: bool) -> World {
        let mut dice = Dice::new(seed);
        let (has_lists, is_wide) = (seed & crate::LISTED_BIT != 0, seed & crate::WIDE_BIT != 0);
        let beat = crate::convoying::draw_beat(&mut dice, seed);
        let (has_changes, has_counts) = (seed & crate::CHANGING_BIT != 0, seed & crate::COUNTING_BIT != 0);
        let seed = seed
            & !(crate::LISTED_BIT | crate::WIDE_BIT | crate::CONVOY_BIT | crate::CHANGING_BIT | crate::COUNTING_BIT);
        chimera_types::testing::watch_signings();
        let theme = Theme::of(seed);
        let has_small_limits = SMALL_LIMIT_SEEDS.contains(&seed);
        let cast = Cast::draw(&mut dice, theme, seed >= crate::JOINING_SEEDS, OPENING_SEEDS.contains(&seed), is_wide);
        World {
            network: cast.network.clone(),
            timing: Timing {
                block_interval: Duration::from_millis(dice.pick(&[2, 10, 25])),
                window: dice.pick(&[4, 4, 6, 6, 8, 16]),
                list_bytes: if has_small_limits { 512 } else { Timing::default().list_bytes },
                room_bytes: if dice.percent(30) { SMALL_ROOM_BYTES } else { Timing::default().room_bytes },
                beat,
                ..Timing::default()
            },
            snapshot_work: dice.pick(&[1_500, 5_000, 20_000, if theme == Theme::Age { 5_000 } else { u64::MAX }]),
            outage_quota_bytes: if has_small_limits { 128 << 10 } else { chimera_types::QUOTA_BYTES },
            now: 0,
            queue: BTreeMap::new(),
            scheduled: 0,
            processes: Process::all(&cast, &mut dice),
            wire: Wire::default(),
            storm: Storm::draw(&mut dice, theme),
            plot: Plot::draw(&mut dice, theme),
            piracy: if beat.is_some() { Piracy::draw(&mut dice, theme) } else { Piracy::default() },
            meddling: Meddling::default(),
            exhaustion: None,
            false_state: None,
            clients: Clients::default(),
            chains: Chains::new(&cast),
            signatures: Signatures::default(),
            register: Register::default(),
            base_terms: BTreeMap::new(),
            books: Books::default(),
            tallies: Tallies::default(),
            pulls: Pulls::default(),
            openings: Openings::default(),
            sightings: Sightings::default(),
            sweeps: Vec::new(),
            restarts: Restarts::default(),
            rules: Rules::new(&cast.network),
            read_cold: Arc::default(),
            coverage: Coverage::default(),
            has_leaving: seed & crate::LEAVING_BIT != 0,
            has_lists,
            has_changes,
            has_counts,
            digest: Hash::ZERO,
            events: 0,
            tracing,
            dice,
            theme,
            cast,
        }
    }

    pub fn schedule(&mut self, at: Micros, event: Event) {
        self.scheduled += 1;
        self.queue.insert((at.max(self.now), self.scheduled), event);
    }

    pub fn schedule_input(&mut self, at: Micros, seat: Seat, input: Input) {
        self.schedule(at, Event::Input { seat, life: self.processes[seat.process].life, input });
    }

    pub fn run_for(&mut self, duration: Micros) -> Verdict {
        let end = self.now + duration;
        while let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), event) = next.remove_entry();
            self.now = at;
            self.events += 1;
            ensure!(self.events < EVENTS_MAX, "the run has taken {EVENTS_MAX} events");
            match event {
                Event::Sight { process, life, sight } => self.take_sight(process, life, sight)?,
                Event::Restart(process) => self.start(process)?,
                Event::PowerCut(process) => self.cut_power(process),
                Event::Input { seat, life, input } => {
                    let process = &self.processes[seat.process];
                    if process.life != life || !process.up {
                        continue;
                    }
                    if process.paused_until > at {
                        self.schedule_input(process.paused_until, seat, input);
                    } else {
                        self.take_input(seat, input)?;
                    }
                }
            }
            self.check_signatures()?;
        }
        self.now = end;
        Ok(())
    }
}
