//! In [`OPENING_SEEDS`] the genesis has only base chains, and every other partition opens in the midst of the storm.
//!
//! Each side opens at its own time: by stock, a move, a pull, or the first operation of an account. Often nobody asks one
//! *shy* ledger to open anything until the others have been through their outage.

use std::collections::{BTreeMap, BTreeSet};

use chimera_consensus::{Herald, Standing};
use chimera_node::{Births, partners_of};
use chimera_ops::{Ask, Author};
use chimera_store::{Directory, MemoryDirectory};
use chimera_types::{Application, Draft, Entry, Kind, LedgerId, Lineages, Network, PartitionId, SetId, Statement};

use crate::cast::ACCOUNTS;
use crate::process::ProcessId;
use crate::wide::combinations;
use crate::world::{Input, Micros, SECOND, SMALL_LIMIT_SEEDS, Seat, World};
use crate::{Path, Verdict, ensure};

pub const OPENING_SEEDS: std::ops::Range<u64> = 1 << 30..SMALL_LIMIT_SEEDS.start;

const EARLY_WAIT: Micros = 4 * SECOND;
const BIRTHS: &str = "births";
const FIRST_DISK: &str = "first";

/// What a process knows of opened partitions until it crashes.
#[derive(Default)]
pub struct Sides {
    pub births: Births,
    pub lineages: Lineages,
    pub herald: Option<Herald>,
    /// With the standing of each that has yet to begin.
    seen: BTreeMap<(LedgerId, PartitionId), Option<Standing>>,
    /// Those that were open when the process started.
    older: BTreeSet<(LedgerId, PartitionId)>,
    early: Vec<(Seat, (Micros, Input))>,
}

#[derive(Default)]
pub struct Openings {
    shy: Option<LedgerId>,
    ask_at: Micros,
    /// The sides whose stock is yet to be ordered.
    pub unstocked: Vec<(LedgerId, PartitionId)>,
    /// Those that some validator's base chain has decided.
    open: BTreeSet<(LedgerId, PartitionId)>,
    /// The sides for which each key has voted, and those of them whose folder it has lost and that it has yet to rejoin.
    voted: BTreeSet<(Seat, LedgerId)>,
    pub forgotten: BTreeSet<(Seat, LedgerId)>,
}

fn opens_sides(network: &Network) -> bool {
    network.genesis().partitions.iter().all(|members| members.len() == 1)
}

fn write(disk: &MemoryDirectory, name: &str, bytes: &[u8]) {
    disk.create(name, bytes).and_then(|()| disk.sync()).expect("memory doesn't fail");
}

/// An empty folder for each side, and then one for the data directory's own files, as `init` leaves it.
pub fn disks_for_sides(network: &Network) -> Vec<MemoryDirectory> {
    let own = opens_sides(network).then(MemoryDirectory::default).inspect(|own| write(own, FIRST_DISK, b""));
    slots(network).skip(network.partitions().len()).map(|_| MemoryDirectory::default()).chain(own).collect()
}

/// The listed partitions, and those that the run opens.
pub fn partitions(network: &Network) -> std::vec::IntoIter<PartitionId> {
    let all = if opens_sides(network) { combinations(network.ledgers().len()) } else { Vec::new() };
    let opened = all.iter().filter_map(|members| PartitionId::opened(members, 0));
    Vec::from_iter(network.partitions().chain(opened)).into_iter()
}

/// A small number for each partition of a run. Opened ones follow the base chains.
pub fn slot(partition: PartitionId) -> usize {
    let of_opened = |members: &[LedgerId]| members.len() + usize::from(members.iter().sum::<LedgerId>());
    partition.members().map_or_else(|| partition.index(), |members| of_opened(&members))
}

pub fn slots(network: &Network) -> std::ops::RangeInclusive<usize> {
    0..=partitions(network).map(slot).max().unwrap_or(0)
}

impl Openings {
    pub fn has_forgotten(&self, seat: Seat, ledger: LedgerId) -> bool {
        self.forgotten.contains(&(seat, ledger))
    }

    /// A process has lost the folders of these partitions.
    pub fn forget(&mut self, process: ProcessId, is_lost: impl Fn(PartitionId) -> bool) {
        self.forgotten.extend(self.voted.iter().filter(|(seat, _)| seat.process == process && is_lost(seat.partition)));
    }

    pub fn has(&self, ledger: LedgerId, partition: PartitionId) -> bool {
        !partition.is_opened() || self.open.contains(&(ledger, partition))
    }

    /// Whether the workload may have the ledger open this side.
    pub fn allows(&self, ledger: LedgerId, partition: PartitionId) -> bool {
        !partition.is_opened() || self.shy != Some(ledger)
    }
}

impl World {
    pub fn partitions(&self) -> std::vec::IntoIter<PartitionId> {
        partitions(&self.network)
    }

    pub fn draw_a_shy_ledger(&mut self) {
        if !self.openings.unstocked.is_empty() && self.dice.percent(40) {
            self.openings.shy = self.dice.any(self.cast.ledgers());
        }
    }

    pub fn stock_a_side_sometimes(&mut self) {
        if !self.openings.unstocked.is_empty() && self.dice.percent(15) {
            let at = self.dice.below(self.openings.unstocked.len());
            let (ledger, partition) = self.openings.unstocked[at];
            if self.openings.allows(ledger, partition) {
                self.openings.unstocked.remove(at);
                self.order_stock_in(ledger, partition);
            }
        }
    }

    /// Like a real gateway, asks each base chain that has yet to tell a partition of an account.
    pub fn introduce(&mut self, strangers: BTreeSet<(Author, PartitionId)>) -> Verdict {
        if strangers.is_empty() || self.now < self.openings.ask_at {
            return Ok(());
        }
        self.openings.ask_at = self.now + 2 * SECOND;
        for (author, partition) in strangers {
            for &ledger in self.network.ledgers_of(partition) {
                if self.openings.allows(ledger, partition) && !self.is_introduced(&author, ledger, partition) {
                    self.trace(|| format!("{author:?} asks ledger {ledger} to open {partition}"));
                    self.send_a_pull(
                        &author,
                        ledger,
                        (self.network.base_chain(ledger), partition),
                        Ask::Pools(Vec::new()),
                    )?;
                }
            }
        }
        Ok(())
    }

    /// By what the base chain has told the first gateway.
    pub fn is_introduced(&self, author: &Author, ledger: LedgerId, partition: PartitionId) -> bool {
        let base = || self.replica(self.gateway_seat(self.network.base_chain(ledger)));
        !partition.is_opened() || base().is_some_and(|base| base.app().known_in(author).contains(&partition))
    }

    /// Opens all other sides in a second storm, so that the rest of the run finds every partition.
    pub fn open_the_rest(&mut self) -> Verdict {
        let opened = Vec::from_iter(self.partitions().filter(|partition| partition.is_opened()));
        if opened.is_empty() {
            return Ok(());
        }
        self.demand("partners know each other's validators", World::partners_are_known)?;
        self.openings.shy = None;
        std::mem::take(&mut self.openings.unstocked).into_iter().for_each(|(of, side)| self.order_stock_in(of, side));
        self.rage(3 * SECOND)?;
        self.heal()?;
        for partition in opened {
            let (house, bundle) = (Author::Account(ACCOUNTS[0].into()), self.bundle(partition));
            self.order(chimera_ops::Operation::Book(bundle));
            self.demand("sides open", |world| {
                for &ledger in world.network.ledgers_of(partition).iter().filter(|&&ledger| world.cast.is_sound(ledger))
                {
                    ensure!(
                        world.is_introduced(&house, ledger, partition),
                        "ledger {ledger} has yet to open {partition}"
                    );
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Also those that share no partition yet, as with a shy ledger.
    fn partners_are_known(&self) -> Verdict {
        let sound = || self.cast.ledgers().filter(|&ledger| self.cast.is_sound(ledger));
        let seats = sound().flat_map(|ledger| self.witnesses(self.network.base_chain(ledger), ledger));
        for process in seats.map(|seat| &self.processes[seat.process]).filter(|process| process.validator.is_some()) {
            for ledger in sound() {
                let known = process.sides.lineages.latest(&self.network, ledger).id;
                ensure!(known == self.chains.latest_set(ledger).id, "{} knows only {known:?}", process.name);
            }
        }
        Ok(())
    }

    pub fn recall_births(&mut self, id: ProcessId) {
        let process = &mut self.processes[id];
        let Some(disk) = process.disks.last().filter(|_| opens_sides(&self.network)) else { return };
        process.sides.births = Births::open(disk.read(BIRTHS).ok().as_deref(), disk.read(FIRST_DISK).is_ok());
        let store = &process.partners_handovers;
        process.sides.lineages = Lineages::with_store(store.clone(), store.newest());
        process.sides.herald = Some(Herald::new(process.secret.identity(), process.sides.lineages.clone()));
        process.sides.older = self.openings.open.clone();
    }

    fn store_births(&self, id: ProcessId) {
        let process = &self.processes[id];
        let Some(disk) = process.disks.last().filter(|_| opens_sides(&self.network)) else { return };
        let _ = disk.remove(BIRTHS);
        write(disk, BIRTHS, &process.sides.births.encode());
    }

    /// A validator's vote has been synced, and is about to be sent.
    pub fn note_logged_vote(&mut self, seat: Seat, statement: &Statement) {
        if seat.partition.is_opened() && self.processes[seat.process].sides.births.note_log(seat.partition) {
            self.store_births(seat.process);
        }
        let (sets, me) = (
            self.processes[seat.process].hosts[&seat.partition].replica.sets(),
            self.processes[seat.process].secret.identity(),
        );
        let own = statement.ballot.sets.iter().filter(|&&id| sets.get(id).is_some_and(|set| set.weight_of(&me) > 0));
        for set in own.filter(|_| matches!(statement.kind, Kind::OneB | Kind::TwoA)) {
            self.restarts.note_vote(seat, set.ledger, statement);
            self.openings.voted.extend(seat.partition.is_opened().then_some((seat, set.ledger)));
        }
    }

    /// Like a node, a validator begins each side that its base chain has opened.
    pub fn begin_sides(&mut self, base: Seat) -> Verdict {
        let (&[ledger], Some(_)) =
            (&self.network.ledgers_of(base.partition)[..], self.processes[base.process].validator)
        else {
            return Ok(());
        };
        for (partition, epoch) in self.host(base).replica.app().sides() {
            let (seat, sides) = (Seat { partition, ..base }, &mut self.processes[base.process].sides);
            if let Some(standing) =
                *sides.seen.entry((ledger, partition)).or_insert_with(|| Some(sides.births.standing(ledger, partition)))
            {
                self.begin_side(seat, SetId { ledger, epoch }, standing)?;
            }
        }
        let process = &mut self.processes[base.process];
        let (births, sets) = (&mut process.sides.births, process.hosts[&base.partition].replica.sets());
        if births.note_sets(&process.secret.identity(), ledger, sets) {
            births.left_behind().into_iter().try_for_each(|partition| self.open_side(Seat { partition, ..base }))?;
        }
        let process = &mut self.processes[base.process];
        if let Some(herald) = &mut process.sides.herald {
            herald.set_partners(ledger, partners_of(ledger, &process.hosts[&base.partition].replica));
        }
        if process.sides.births.note_base_chain(ledger, &process.hosts[&base.partition].replica) {
            self.store_births(base.process);
        }
        Ok(())
    }

    fn open_side(&mut self, seat: Seat) -> Verdict {
        if self.replica(seat).is_none() {
            self.open(seat)?;
            self.wake(seat, self.now);
        }
        Ok(())
    }

    fn begin_side(&mut self, seat: Seat, set: SetId, standing: Standing) -> Verdict {
        if self.openings.open.insert((set.ledger, seat.partition)) {
            self.chains.begin(seat.partition, set);
            if set.epoch > 0 {
                self.coverage.reach(Path::OpenedAfterHandover);
            }
        }
        self.open_side(seat)?;
        // One that was running at the opening hasn't restarted. It only lags, as any replica may.
        if standing == Standing::Ready
            && !self.processes[seat.process].sides.older.contains(&(set.ledger, seat.partition))
        {
            self.host(seat).backlog.retain(|(ledger, _)| *ledger != set.ledger);
        }
        let now = self.processes[seat.process].now(self.now);
        // A damaged base chain may list a side before it has fetched that set again.
        if !self.host(seat).replica.begin_side(set, standing, now) {
            return Ok(());
        }
        self.processes[seat.process].sides.seen.insert((set.ledger, seat.partition), None);
        self.trace_seat(seat, || format!("begins the side of {set:?} as {standing:?}"));
        let process = &self.processes[seat.process];
        let must_know = process.last_votes.is_some() && self.cast.is_sound(set.ledger);
        let is_fooled = self.restarts.has_lost_votes(seat, set.ledger)
            && !process.hosts[&seat.partition].replica.is_lost(set.ledger);
        ensure!(!(must_know && is_fooled), "{seat:?} overlooks its last votes for ledger {}", set.ledger);
        // A base chain's log that was old and was trusted counts against the bound.
        let is_new =
            !self.openings.voted.contains(&(seat, set.ledger)) || process.excused || !self.cast.is_sound(set.ledger);
        match standing {
            Standing::Ready if is_new => self.restarts.end(seat, set.ledger),
            Standing::Ready => {}
            Standing::Starting => self.coverage.reach(Path::BegunAfterRestart),
            Standing::Lost => self.coverage.reach(Path::BegunAsLost),
        }
        let is_due = |(at, _): &mut (Seat, _)| *at == seat;
        for (_, (since, input)) in Vec::from_iter(self.processes[seat.process].sides.early.extract_if(.., is_due)) {
            if self.now < since + EARLY_WAIT {
                self.schedule_input(self.now, seat, input);
            }
        }
        self.wake(seat, self.now);
        Ok(())
    }

    /// What a made-up child of `parent` must begin with, to be well formed under these sets.
    pub fn openings_after(&self, seat: Seat, parent: &Draft, sets: &[SetId]) -> Vec<Entry> {
        let due = sets.iter().filter(|_| seat.partition.is_opened() && parent.height == 0);
        due.filter_map(|&id| self.replica(seat)?.sets().get(id)).map(Entry::Opening).collect()
    }

    /// A node keeps frames for a while, in case its base chain is about to open their partition.
    pub fn keep_early(&mut self, seat: Seat, input: Input) -> Verdict {
        if matches!(input, Input::Message(peer, _) if self.processes[seat.process].sides.births.on_knock(peer, seat.partition))
        {
            self.schedule_input(self.now, seat, input);
            self.coverage.reach(Path::Summoned);
            return self.open_side(seat);
        }
        let (early, now) = (&mut self.processes[seat.process].sides.early, self.now);
        early.retain(|(_, (since, _))| now < since + EARLY_WAIT);
        early.push((seat, (now, input)));
        Ok(())
    }
}
