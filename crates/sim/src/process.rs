//! A validator or a gateway: its disks and clock, and its replicas while it is up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::{Config, History, Lookout, Message, Now, Reads, Record};
use chimera_inventory::{ColdStorage, Inventory};
use chimera_node::{Parcel, Relayer, Replica};
use chimera_store::{Durability, Job, MemoryDirectory, Store, Ticket};
use chimera_types::{Hash, Height, Identity, LedgerId, MemoryHandovers, Network, PartitionId, Secret, Step};

use crate::adversary::Adversary;
use crate::ageing::WatchedPieceStore;
use crate::cast::{Cast, KEYS, ValidatorId};
use crate::convoying::Engine;
use crate::decay::Contents;
use crate::dice::Dice;
use crate::loans::Term;
use crate::lookouts::Sight;
use crate::opening::{Sides, disks_for_sides, slot, slots};
use crate::reads::{Read, TokenRead};
use crate::rumours::Rumours;
use crate::world::{MS, Micros, Seat, World};
use crate::{Path, Verdict, ensure};

pub type ProcessId = usize;

const WALL_START_MS: u64 = 1_800_000_000_000;

pub struct Process {
    pub name: String,
    pub secret: &'static Secret,
    pub region: String,
    /// `None` for a gateway.
    pub validator: Option<ValidatorId>,
    pub adversary: Option<Adversary>,
    /// Of two twins, a process reaches the one in its own camp.
    pub camp: bool,
    pub disks: Vec<MemoryDirectory>,
    /// No fault touches these. Every second validator has none, as if they were lost or restored with its disks.
    pub last_votes: Option<BTreeMap<PartitionId, Vec<u8>>>,
    /// No fault touches these, since it is the node that repairs them.
    pub handovers: Vec<Arc<MemoryHandovers>>,
    pub partners_handovers: Arc<MemoryHandovers>,
    /// The ledgers that it has joined since the genesis. This is on disk too.
    pub joined: BTreeSet<LedgerId>,
    pub sides: Sides,
    /// A disk of this process was tampered with at some time.
    pub tampered: bool,
    /// The same, by damage that `decay` has done.
    pub decayed: bool,
    /// Decay has taken the copy of a log file's header.
    pub lost_header_copy: bool,
    /// It has restored a validator's snapshot. A gateway can't tell whether a share that was left out is still owed.
    pub has_restored: bool,
    /// The chains that it hasn't rejoined since its disks were rolled back.
    pub rolled_back: BTreeSet<(PartitionId, LedgerId)>,
    /// It voted on one of those, as `restarts` allows, and so may contradict itself.
    pub excused: bool,
    pub sync_time_max: Micros,
    pub clock_ahead_ms: u64,
    /// What an adversary adds to its clock.
    pub clock_lie_ms: i64,
    /// Time that every clock has skipped.
    pub skipped_ms: u64,
    pub paused_until: Micros,
    pub up: bool,
    /// Counts its crashes.
    pub life: u32,
    pub lookout: Lookout,
    pub engine: Option<Engine>,
    pub reads: Reads,
    /// The timer of those.
    pub reads_at: Option<Micros>,
    pub hosts: BTreeMap<PartitionId, Host>,
    /// For partitions that haven't started.
    pub parcels: Vec<(PartitionId, Parcel)>,
    pub decisions: chimera_inventory::Decisions,
}

/// A replica, and what its driver keeps.
pub struct Host {
    pub replica: Replica,
    pub relayer: Relayer,
    /// The handovers that it took from their store at its start. Its log need not have them.
    pub checkpoint: Vec<Step>,
    /// Messages that wait for the log to be synced.
    pub held: VecDeque<(Ticket, Vec<Identity>, Message)>,
    pub job: Option<Job>,
    pub timer_at: Option<Micros>,
    pub scrub_at: Micros,
    /// It drops records from memory, and reads them back from its pieces.
    pub reads_cold: bool,
    pub rumours: Rumours,
    pub term: Term,
    pub reads: Vec<Read>,
    pub token_reads: Vec<TokenRead>,
    /// What each ledger had decided when the replica restarted, until it is ready for clients again.
    pub backlog: Vec<(LedgerId, Height)>,
}

impl Process {
    pub fn all(cast: &Cast, dice: &mut Dice) -> Vec<Process> {
        let mut new = |name: String, secret: &'static Secret, validator: Option<ValidatorId>| Process {
            name,
            secret,
            region: cast.cards[validator.unwrap_or_else(|| dice.below(cast.cards.len()))].region.clone(),
            validator,
            adversary: validator.and_then(|id| cast.adversaries.get(&id).copied()),
            camp: dice.percent(50),
            disks: new_disks(&cast.network, validator.is_some()),
            last_votes: validator.filter(|id| id % 2 == 0 && cast.is_correct(*id)).map(|_| BTreeMap::new()),
            handovers: slots(&cast.network).map(|_| Arc::default()).collect(),
            partners_handovers: Arc::default(),
            joined: BTreeSet::new(),
            sides: Sides::default(),
            tampered: false,
            decayed: false,
            lost_header_copy: false,
            has_restored: false,
            rolled_back: BTreeSet::new(),
            excused: false,
            sync_time_max: dice.pick(&[MS, MS, 5 * MS, 30 * MS]),
            clock_ahead_ms: 0,
            clock_lie_ms: 0,
            skipped_ms: 0,
            paused_until: 0,
            up: false,
            life: 0,
            lookout: Lookout::default(),
            engine: None,
            reads: Reads::new(secret.identity(), 0),
            reads_at: None,
            hosts: BTreeMap::new(),
            parcels: Vec::new(),
            decisions: Default::default(),
        };
        let mut all: Vec<_> =
            (0..cast.cards.len()).map(|id| new(format!("v{id}"), &KEYS.validators[id], Some(id))).collect();
        all.extend(KEYS.gateways.iter().enumerate().map(|(id, secret)| new(format!("g{id}"), secret, None)));
        for (&id, _) in cast.adversaries.iter().filter(|(_, adversary)| **adversary == Adversary::Twin) {
            all.push(Process { camp: !all[id].camp, ..new(format!("v{id}'"), &KEYS.validators[id], Some(id)) });
        }
        all
    }

    /// A node always starts from its store of handovers too. Here a rollback leaves that alone, which would give it away.
    pub fn checkpoint(&self, partition: PartitionId) -> Option<Vec<Step>> {
        (!self.tampered).then(|| self.handovers[slot(partition)].newest())
    }

    pub fn now(&self, now: Micros) -> Now {
        Now {
            monotonic: Duration::from_micros(now),
            wall_ms: (WALL_START_MS + now / MS + self.skipped_ms + self.clock_ahead_ms)
                .saturating_add_signed(self.clock_lie_ms),
        }
    }
}

pub fn new_disks(network: &Network, validator: bool) -> Vec<MemoryDirectory> {
    network.partitions().map(|_| new_disk(validator)).chain(disks_for_sides(network)).collect()
}

/// A validator's is initialized for its key's first start.
fn new_disk(validator: bool) -> MemoryDirectory {
    let directory = MemoryDirectory::default();
    if validator {
        let mut store = Store::open_in(Arc::new(directory.clone()), Durability::Synced).expect("memory doesn't fail");
        Record::Born.append_to(&mut store);
        store.close().expect("memory doesn't fail");
    }
    directory
}

impl World {
    pub fn host(&mut self, seat: Seat) -> &mut Host {
        self.processes[seat.process].hosts.get_mut(&seat.partition).expect("the seat is running")
    }

    pub fn replica(&self, seat: Seat) -> Option<&Replica> {
        self.processes[seat.process].hosts.get(&seat.partition).map(|host| &host.replica)
    }

    /// Every replica that is running and isn't paused.
    pub fn seats(&self) -> impl Iterator<Item = Seat> + '_ {
        let awake = self.processes.iter().enumerate().filter(|(_, process)| process.paused_until <= self.now);
        awake.flat_map(|(process, state)| state.hosts.keys().map(move |&partition| Seat { process, partition }))
    }

    /// A validator starts the partitions that it knows it has been in. Others start when a peer calls.
    pub fn start(&mut self, id: ProcessId) -> Verdict {
        if std::mem::replace(&mut self.processes[id].up, true) {
            return Ok(());
        }
        self.trace(|| format!("{} starts", self.processes[id].name));
        self.processes[id].lookout = Lookout::new(self.processes[id].life.into(), Duration::from_micros(self.now));
        self.schedule_sight(self.now, id, Sight::Timer);
        self.processes[id].decisions = Default::default();
        self.start_engine(id);
        self.recall_births(id);
        self.open_wanted(id)
    }

    /// A validator that finds itself in a new ledger starts all of that ledger's partitions.
    pub fn notice_membership(&mut self, seat: Seat) -> Verdict {
        let process = &mut self.processes[seat.process];
        let sets = process.hosts[&seat.partition].replica.sets();
        let joined =
            sets.history().into_iter().filter(|handover| handover.set.weight_of(&process.secret.identity()) > 0);
        process.joined.extend(joined.map(|handover| handover.set.id.ledger));
        self.open_wanted(seat.process)
    }

    pub fn open_wanted(&mut self, id: ProcessId) -> Verdict {
        let process = &self.processes[id];
        let founded =
            |ledger: &LedgerId| process.validator.is_none_or(|id| self.cast.weights[usize::from(*ledger)][id] > 0);
        let wanted = |partition: &PartitionId| {
            !process.hosts.contains_key(partition)
                && (!partition.is_opened() || process.validator.is_none())
                && self
                    .network
                    .ledgers_of(*partition)
                    .iter()
                    .any(|ledger| founded(ledger) || process.joined.contains(ledger))
        };
        let seats: Vec<_> = self.partitions().filter(wanted).map(|partition| Seat { process: id, partition }).collect();
        seats.iter().try_for_each(|&seat| self.open(seat))?;
        seats.into_iter().try_for_each(|seat| self.turn(seat))
    }

    pub fn open(&mut self, Seat { process: id, partition }: Seat) -> Verdict {
        let process = &mut self.processes[id];
        let durability = if process.validator.is_some() { Durability::Synced } else { Durability::Lazy };
        let directory = Arc::new(process.disks[slot(partition)].clone());
        let mut store = Store::open_in(directory, durability).map_err(|error| error.to_string())?;
        let (seat, mut contents) = (Seat { process: id, partition }, Contents::of(&process.disks[slot(partition)]));
        if partition.is_opened() && process.validator.is_some() && !process.sides.births.has_logged(partition) {
            store.begin_with(|store| {
                contents = Contents::new_born();
                Record::Born.append_to(store)
            });
        }
        if store.damaged() {
            ensure!(process.tampered || process.decayed, "{} took a torn write for damage", process.name);
            self.coverage.reach(Path::DamagedLog);
        }
        if process.last_votes.is_some() {
            contents.outdated = self.restarts.unlogged(seat, &contents.record);
        }
        for &ledger in self.network.ledgers_of(partition) {
            let is_lost = contents.may_lack_votes(ledger)
                || contents.outdated.contains(&ledger)
                || self.openings.has_forgotten(seat, ledger);
            self.restarts.begin(seat, ledger, is_lost, self.now);
            if store.damaged() && process.validator.is_some() && !contents.may_lack_votes(ledger) {
                self.coverage.reach(Path::StandingKept);
            }
        }
        let checkpoint = process.checkpoint(partition).unwrap_or_default();
        let (replica, reads_cold) = self.open_replica(seat, store, checkpoint.clone())?;
        let process = &mut self.processes[id];
        let exempt = process.adversary.is_some();
        let ledgers =
            self.network.ledgers_of(partition).iter().filter(|&&ledger| !exempt && self.cast.is_sound(ledger));
        let backlog = ledgers.map(|&ledger| (ledger, self.chains.seen(partition, ledger))).collect();
        let mut relayer = Relayer::new(process.secret.identity());
        process.parcels.extract_if(.., |(to, _)| *to == partition).for_each(|(_, parcel)| relayer.accept(parcel));
        let host = Host {
            term: Term::at_start(&replica),
            replica,
            relayer,
            checkpoint,
            held: VecDeque::new(),
            job: None,
            timer_at: None,
            scrub_at: 0,
            reads_cold,
            rumours: Rumours::default(),
            reads: Vec::new(),
            token_reads: Vec::new(),
            backlog,
        };
        process.hosts.insert(partition, host);
        process.reads.forget(partition);
        self.attend(seat);
        self.check_last_votes(seat)?;
        self.check_standing(seat, &contents)
    }

    pub fn inventory_config(&self, seed: [u8; 16], cold: Option<ColdStorage>) -> chimera_inventory::Config {
        let (snapshot_work, side_bytes_max) = (self.snapshot_work, chimera_inventory::SIDE_BYTES_DEFAULT);
        chimera_inventory::Config {
            seed,
            keep_receipts: true,
            snapshot_work,
            side_bytes_max,
            quota_bytes: self.outage_quota_bytes,
            cold,
        }
    }

    /// Returns the replica, and whether it reads cold records.
    pub fn open_replica(
        &self,
        Seat { process: id, partition }: Seat,
        store: Store,
        checkpoint: Vec<Step>,
    ) -> Result<(Replica, bool), String> {
        let process = &self.processes[id];
        let nonce = Hash::of("nonce", &(id as u64, process.life, partition));
        // Each replica's hash tables get their own seed, as in production, so that any dependence on it shows.
        let seed = std::array::from_fn(|index| nonce.0[index]);
        // Some replicas drop all the records that they can from memory, and must still agree with the rest.
        let piece_store = Arc::new(WatchedPieceStore(store.pieces(), self.read_cold.clone()));
        let reads_cold = seed[0] % 3 > 0;
        let cold = reads_cold.then_some(ColdStorage { piece_store, hot_chunks: 0, budget: Default::default() });
        let (keep_receipts, keys) = (process.adversary != Some(Adversary::Withholder), self.keys_of(id, partition));
        let config = chimera_inventory::Config { keep_receipts, ..self.inventory_config(seed, cold) };
        let roles = keys.iter().map(|(author, key)| (author.clone(), key.identity())).collect();
        let inventory = match process.validator {
            Some(_) => Inventory::new(self.network.clone(), partition, config).sharing(process.decisions.clone()),
            None => Inventory::mirror(self.network.clone(), partition, config, roles)
                .holding(keys.iter().map(|&(_, key)| key.clone()).collect()),
        };
        let config = Config {
            network: self.network.clone(),
            partition,
            secret: process.secret.clone(),
            permit: None,
            accounts: keys.iter().map(|(_, key)| Secret::clone(key)).collect(),
            region: process.region.clone(),
            nonce,
            seeds: Vec::new(),
            // A short tail makes replicas use the store of handovers.
            history: History {
                has_joined: false,
                store: process.handovers[slot(partition)].clone(),
                tail: 1,
                checkpoint,
                lineages: process.sides.lineages.clone(),
                last_votes: process
                    .last_votes
                    .as_ref()
                    .and_then(|all| all.get(&partition).cloned())
                    .unwrap_or_default(),
            },
            timing: self.timing,
        };
        let replica =
            Replica::open(config, inventory, store, process.now(self.now)).map_err(|error| error.to_string())?;
        Ok((replica, reads_cold))
    }

    /// Stops a process in the middle of its writes. If the power goes too, what wasn't synced is torn.
    pub fn crash(&mut self, id: ProcessId, power_lost: bool) {
        if !std::mem::take(&mut self.processes[id].up) {
            return;
        }
        self.trace(|| format!("{} crashes, power lost: {power_lost}", self.processes[id].name));
        self.stop_engine(id, power_lost);
        let process = &mut self.processes[id];
        (process.life, process.paused_until, process.parcels) = (process.life + 1, 0, Vec::new());
        process.sides = Sides::default();
        (process.reads, process.reads_at) = (Reads::new(process.secret.identity(), process.life.into()), None);
        for (partition, host) in std::mem::take(&mut process.hosts) {
            let disk = &process.disks[slot(partition)];
            disk.fail_after(self.dice.below(4), std::io::ErrorKind::Other);
            if host.job.is_some_and(|job| job.run().is_err()) && power_lost {
                self.coverage.reach(Path::TornWrite);
            }
            disk.stop_failing();
        }
        if power_lost {
            let chance = self.dice.pick(&[0, 50, 90]);
            process.disks.iter().for_each(|disk| disk.lose_power(|| self.dice.percent(chance)));
        }
        self.break_connections(id, power_lost);
    }
}
