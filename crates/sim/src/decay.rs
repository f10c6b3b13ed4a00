//! Damages the disks of any number of processes at once, and checks that all of them end whole.
//!
//! The network must repair itself while a correct validator still has each block and piece, and those that have lost
//! their latest votes are within the fault bound. Damage that would break that rule is not done.

use std::collections::BTreeSet;
use std::sync::Arc;

use chimera_consensus::acceptor::Acceptor;
use chimera_consensus::{Manifest, Note, Output, Record, Repairs, Standing};
use chimera_store::{Access, Directory, Durability, MemoryDirectory, Store, place_of};
use chimera_types::{Disk, Hash, Height, Kind, LedgerId, PartitionId, Position, Step};

use crate::opening::slot;
use crate::process::ProcessId;
use crate::world::{MS, Micros, SECOND, Seat, World};
use crate::{Path, Verdict, ensure};

pub const HEADER_COPY_SUFFIX: &str = ".header";
const PAGE_BYTES: usize = 4_096;
const SCRUB_INTERVAL: Micros = 300 * MS;

/// What a disk holds, as the judges read it.
#[derive(Default)]
pub struct Contents {
    /// Blocks, pieces, handovers and the lists of certified snapshots, by their hashes.
    items: BTreeSet<Hash>,
    /// The last record of votes, and the ledgers that it calls lost.
    votes: Option<(Position, Vec<LedgerId>)>,
    pub record: Acceptor,
    /// The ledgers for which the last votes must show that it lacks one.
    pub outdated: Vec<LedgerId>,
    damaged_to: Position,
}

impl Contents {
    pub fn new_born() -> Contents {
        Contents { votes: Some((0, Vec::new())), ..Contents::default() }
    }

    pub fn of(disk: &MemoryDirectory) -> Contents {
        let mut store = Store::open_in(Arc::new(disk.copy()), Durability::Lazy).expect("memory doesn't fail");
        let (mut contents, mut manifests, mut listed) = (Contents::default(), BTreeSet::new(), Vec::new());
        for position in store.recovered() {
            match Record::read(&mut store, position) {
                Some(Record::Block(block)) => _ = contents.items.insert(block.header.hash()),
                Some(Record::Handover(handover) | Record::Step(Step { handover, .. })) => {
                    _ = contents.items.insert(handover.set.hash())
                }
                Some(Record::Snapshot(manifest)) => _ = manifests.insert(manifest.statement().block),
                Some(Record::Pieces(0, pieces)) => listed = pieces,
                Some(Record::Pieces(_, pieces)) => listed.extend(pieces),
                Some(Record::LongSnapshot(header, _)) => {
                    manifests
                        .insert(Manifest { header: *header, pieces: std::mem::take(&mut listed) }.statement().block);
                }
                Some(Record::Quorum(quorum)) if quorum.statement.kind == Kind::Snapshot => {
                    contents.items.extend(manifests.get(&quorum.statement.block));
                }
                Some(Record::Voter { votes, lost, .. }) => {
                    contents.votes = Some((position, lost));
                    contents.record = votes;
                }
                Some(Record::Born) => contents.votes = Some((position, Vec::new())),
                _ => {}
            }
        }
        let names = disk.list().unwrap_or_default();
        let pieces = names.iter().filter_map(|name| name.strip_suffix(".piece")?.parse().ok());
        contents.items.extend(pieces.filter(|hash| store.piece(hash).is_some()));
        contents.damaged_to = store.take_damage().gaps.iter().map(|gap| gap.end).max().unwrap_or(0);
        contents
    }

    /// Where the last votes are, unless damage may hide later ones.
    fn latest_votes(&self) -> Option<Position> {
        self.votes.as_ref().map(|(position, _)| *position).filter(|&position| position >= self.damaged_to)
    }

    pub fn may_lack_votes(&self, ledger: LedgerId) -> bool {
        self.latest_votes().is_none() || self.votes.as_ref().is_some_and(|(_, lost)| lost.contains(&ledger))
    }
}

/// Where the write that holds a record began. Damage within a write may pass for a tear, and take the rest of it.
fn start_of_write(disk: &MemoryDirectory, record: Position) -> Position {
    let (name, offset) = place_of(record);
    let frame = disk.open(&name, Access::Read).and_then(|file| file.read_at(offset, 12)).expect("it was just read");
    record - offset + u64::from(u32::from_le_bytes([8, 9, 10, 11].map(|at| frame[at])))
}

/// What happens to one file.
enum Harm {
    Flip(usize),
    /// The page at this offset gets these bytes: zeros, or a page that was meant for another place.
    Page(usize, Vec<u8>),
    Removal,
}

impl Harm {
    fn reaches(&self, name: &str, position: Position) -> bool {
        let end = match self {
            Harm::Flip(bit) => bit / 8 + 1,
            Harm::Page(at, _) => at + PAGE_BYTES,
            Harm::Removal => usize::MAX,
        };
        // A header's copy may be the last one.
        let name = name.split_once('-').map_or(name.into(), |(number, _)| format!("{number}.log"));
        name.ends_with(".log") && (name, end as u64) > place_of(position)
    }

    fn apply(&self, disk: &MemoryDirectory, name: &str) {
        let done = match self {
            Harm::Flip(bit) => disk.tamper(name, |bytes| bytes[bit / 8] ^= 1 << (bit % 8)),
            Harm::Page(at, page) => disk.tamper(name, |bytes| {
                bytes[*at..].iter_mut().zip(page).for_each(|(old, new)| *old = *new);
            }),
            Harm::Removal => disk.forget(name),
        };
        done.expect("the file was just listed");
    }
}

impl World {
    /// Strikes one process, some or all. Their disks are damaged under them, or while they are down.
    pub fn decay(&mut self, until: Micros) -> Verdict {
        let (chance, crash_chance) = (self.dice.pick(&[20, 60, 100]), self.dice.pick(&[0, 50, 100]));
        let mut struck = 0;
        for id in 0..self.processes.len() {
            if !self.dice.percent(chance) || self.processes[id].adversary.is_some() {
                continue;
            }
            if self.dice.percent(crash_chance) {
                self.crash_until(id, until);
            }
            let seats: Vec<_> = self.partitions().map(|partition| Seat { process: id, partition }).collect();
            let harms = (0..self.dice.pick(&[1, 1, 3])).flat_map(|_| &seats);
            let done = harms.map(|&seat| self.damage(seat)).collect::<Result<Vec<_>, _>>()?;
            struck += usize::from(done.contains(&true));
        }
        if 3 * struck > 2 * self.processes.len() {
            self.coverage.reach(Path::MostDisksDamaged);
        }
        Ok(())
    }

    /// Returns whether it did any damage.
    fn damage(&mut self, seat: Seat) -> Result<bool, String> {
        let disk = self.disk(seat).clone();
        let Some((name, harm, path)) = self.draw_harm(seat, &disk) else { return Ok(false) };
        let trial = disk.copy();
        harm.apply(&trial, &name);
        let (before, after) = (Contents::of(&disk), Contents::of(&trial));
        let lost: BTreeSet<_> = before.items.difference(&after.items).copied().collect();
        let process = &self.processes[seat.process];
        let loses_votes = process.validator.is_some() && after.latest_votes() != before.latest_votes();
        let votes = before.latest_votes().filter(|_| process.validator.is_some());
        let is_before_votes = votes.is_some_and(|votes| !harm.reaches(&name, start_of_write(&disk, votes)));
        ensure!(
            !(loses_votes && is_before_votes) || process.lost_header_copy,
            "{seat:?} loses its latest votes by {path:?} in {name}, which doesn't touch them"
        );
        // Under a running validator, damage near the end may yet come to lie after its last votes.
        if process.up && process.validator.is_some() && harm.reaches(&name, before.latest_votes().unwrap_or(0)) {
            return Ok(false);
        }
        // A log that has lost its end looks like an older one.
        if !self.others_hold(seat, lost.clone())
            || (loses_votes && (self.could_revive_a_set(seat.process) || !self.write_off(seat.process)))
        {
            return Ok(false);
        }
        self.trace_seat(seat, || {
            format!("suffers {path:?} in {name}, losing {} items; votes: {loses_votes}", lost.len())
        });
        harm.apply(&disk, &name);
        self.coverage.reach(path);
        self.storm.at_risk.extend(lost.into_iter().map(|item| (seat.partition, item)));
        let process = &mut self.processes[seat.process];
        process.decayed = true;
        process.lost_header_copy |= name.ends_with(HEADER_COPY_SUFFIX);
        if matches!(harm, Harm::Page(0, _)) && !loses_votes && votes.is_some_and(|votes| place_of(votes).0 == name) {
            self.coverage.reach(Path::VotesOutlivedHeader);
        }
        if loses_votes {
            process.tampered = true;
            process.rolled_back.extend(self.network.ledgers_of(seat.partition).iter().map(|&l| (seat.partition, l)));
            self.coverage.reach(Path::VotesDamaged);
        }
        Ok(true)
    }

    fn draw_harm(&mut self, seat: Seat, disk: &MemoryDirectory) -> Option<(String, Harm, Path)> {
        // A failed read of cold records ends the process, and the start that follows finds the damage.
        let reads_pieces = self.processes[seat.process].hosts.get(&seat.partition).is_some_and(|host| host.reads_cold);
        let suffix = if reads_pieces || self.dice.percent(65) { ".log" } else { ".piece" };
        let names = disk.list().ok()?;
        let named = |suffix| names.iter().filter(move |name| name.ends_with(suffix));
        if self.dice.percent(2) {
            return Some((self.dice.any(named(HEADER_COPY_SUFFIX))?.clone(), Harm::Removal, Path::MissingFile));
        }
        // Every record of a log file depends on its header, and the latest votes on that of the newest.
        let aims_at_header = suffix == ".log" && self.dice.percent(15);
        let name = if aims_at_header { named(suffix).next_back() } else { self.dice.any(named(suffix)) }?.clone();
        let used = |name: &str| {
            let bytes = disk.read(name).unwrap_or_default();
            bytes.slice(..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1))
        };
        let length = Some(used(&name).len()).filter(|&length| length > 0)?;
        let page = if aims_at_header { 0 } else { self.dice.below(length) / PAGE_BYTES * PAGE_BYTES };
        let (harm, path) = match self.dice.below(8) {
            0..4 => (Harm::Flip(self.dice.below(8 * length)), Path::FlippedBit),
            4 | 5 => (Harm::Page(page, vec![0; PAGE_BYTES]), Path::ZeroedPage),
            6 => {
                let source = used(self.dice.any(names.iter().filter(|name| !name.ends_with(HEADER_COPY_SUFFIX)))?);
                (Harm::Page(page, self.dice.any(source.chunks(PAGE_BYTES))?.to_vec()), Path::MisplacedPage)
            }
            _ => (Harm::Removal, Path::MissingFile),
        };
        Some((name, harm, path))
    }

    fn disk(&self, seat: Seat) -> &MemoryDirectory {
        &self.processes[seat.process].disks[slot(seat.partition)]
    }

    /// Whether each of these is on the disk of another correct validator, in each sound ledger.
    fn others_hold(&self, seat: Seat, items: BTreeSet<Hash>) -> bool {
        let ledgers = self.network.ledgers_of(seat.partition).iter().filter(|&&ledger| self.cast.is_sound(ledger));
        ledgers.into_iter().all(|&ledger| {
            let serves = |id: usize| self.live_weights(ledger).all(|weights| weights[id] > 0);
            let holders = (0..self.cast.cards.len()).filter(|&id| id != seat.process && self.cast.is_correct(id));
            let (mut holders, mut items) = (holders.filter(|&id| serves(id)), items.clone());
            while !items.is_empty()
                && let Some(process) = holders.next()
            {
                items = &items - &Contents::of(self.disk(Seat { process, ..seat })).items;
            }
            items.is_empty()
        })
    }

    /// Whether a process may lose its disks, although others have lost some of what it holds.
    pub fn is_dispensable(&self, process: ProcessId) -> bool {
        let at_risk: BTreeSet<PartitionId> = self.storm.at_risk.iter().map(|&(partition, _)| partition).collect();
        at_risk.into_iter().all(|partition| {
            let mut items = Contents::of(self.disk(Seat { process, partition })).items;
            items.retain(|&item| self.storm.at_risk.contains(&(partition, item)));
            self.others_hold(Seat { process, partition }, items)
        })
    }

    /// Checks the next file of a disk that may have been damaged, as a node does.
    pub fn scrub(&mut self, seat: Seat) {
        let (now, decayed) = (self.now, self.processes[seat.process].decayed);
        let host = self.host(seat);
        if decayed && now >= host.scrub_at {
            host.scrub_at = now + SCRUB_INTERVAL;
            host.replica.disk_mut().next_scrub().map(|scrub| scrub.run());
        }
    }

    /// A validator starts without its standing exactly if its latest votes may be missing.
    pub fn check_standing(&self, seat: Seat, contents: &Contents) -> Verdict {
        // A twin can find the other's signature in its own log.
        let correct = self.replica(seat).filter(|_| self.processes[seat.process].adversary.is_none());
        // A replica can't tell whether it was in a set that its disk lacks, so a last vote under that counts for its ledger.
        let named = self.restarts.sets_of_unlogged(seat, &contents.record).into_iter();
        let unknown = named.filter(|&set| correct.is_some_and(|replica| replica.sets().get(set).is_none()));
        let suspected = Vec::from_iter(unknown.filter(|_| !contents.outdated.is_empty()).map(|set| set.ledger));
        for side in correct.into_iter().flat_map(|replica| replica.status().ledgers) {
            // In an opened partition a log with no vote says nothing until the base chain has.
            let is_unborn = |ledger| seat.partition.is_opened() && contents.record.marks().all(|(of, _)| of != ledger);
            let is_lost = |ledger| contents.may_lack_votes(ledger) || is_unborn(ledger);
            let is_shown_up = contents.outdated.iter().chain(&suspected).any(|&ledger| !is_lost(ledger));
            let lost = is_lost(side.set.ledger) || is_shown_up;
            let agrees = side.standing.is_none_or(|standing| (standing == Standing::Lost) == lost);
            ensure!(agrees, "{seat:?} starts as {:?}, and its latest votes may be missing: {lost}", side.standing);
        }
        Ok(())
    }

    /// Every disk is scrubbed and repaired, and can then bring its replica back with no help and no complaint.
    pub fn await_whole_disks(&mut self, seats: &[Seat]) -> Verdict {
        let goals: Vec<_> = seats.iter().map(|&seat| (seat, self.host(seat).replica.status().committed)).collect();
        let mut unscrubbed = seats.to_vec();
        let first_lives: Vec<_> = self.processes.iter().map(|process| process.life).collect();
        // A gateway that starts one partition afresh restarts the others, which forget what their scrubs had just found.
        for _ in 0..self.partitions().count() {
            let lives: Vec<_> = self.processes.iter().map(|process| process.life).collect();
            self.scrub_and_await_repairs(&unscrubbed, seats)?;
            unscrubbed.retain(|seat| {
                let process = &self.processes[seat.process];
                process.validator.is_none() && process.life != lives[seat.process]
            });
            if unscrubbed.is_empty() {
                break;
            }
        }
        // Such a gateway has no damage left, but faulty peers can draw its download out.
        let is_behind = |world: &Self, &(seat, goal): &(Seat, Height)| {
            world.replica(seat).is_none_or(|replica| replica.status().committed < goal)
        };
        let (late, others): (Vec<_>, Vec<_>) = goals.into_iter().partition(|goal| {
            let process = &self.processes[goal.0.process];
            process.validator.is_none() && process.life != first_lives[goal.0.process] && is_behind(self, goal)
        });
        others.into_iter().try_for_each(|(seat, goal)| self.check_disk_alone(seat, goal))?;
        for (seat, goal) in late {
            self.demand("emptied gateways catch up", |world| {
                ensure!(!is_behind(world, &(seat, goal)), "{seat:?} is below height {goal}");
                Ok(())
            })?;
            self.run_for(SECOND)?;
            self.check_disk_alone(seat, goal)?;
        }
        Ok(())
    }

    fn scrub_and_await_repairs(&mut self, unscrubbed: &[Seat], seats: &[Seat]) -> Verdict {
        for &seat in unscrubbed {
            let replica = &mut self.host(seat).replica;
            // The pass that is under way, and a whole one.
            (0..2)
                .for_each(|_| std::iter::from_fn(|| replica.disk_mut().next_scrub()).for_each(|scrub| _ = scrub.run()));
            // A node's scrub gives its partition a turn when it has found something.
            self.wake(seat, self.now);
        }
        self.run_for(SECOND)?;
        self.demand("damage is repaired", |world| {
            for &seat in seats {
                let repairs = world.replica(seat).map(|replica| replica.repairs());
                ensure!(repairs == Some(Repairs::default()), "{seat:?} has {repairs:?}");
            }
            Ok(())
        })?;
        self.run_for(SECOND)
    }

    fn check_disk_alone(&self, seat: Seat, goal: Height) -> Verdict {
        let open = || Store::open_in(Arc::new(self.disk(seat).copy()), Durability::Lazy).map_err(|e| e.to_string());
        let (store, mut scrubbed) = (open()?, open()?);
        std::iter::from_fn(|| scrubbed.next_scrub()).for_each(|scrub| _ = scrub.run());
        let pieces = scrubbed.take_damage().pieces;
        ensure!(pieces.is_empty(), "{seat:?} still has the damaged pieces {pieces:?}");
        let process = &self.processes[seat.process];
        let at_start = || process.hosts[&seat.partition].checkpoint.clone();
        let checkpoint = process.checkpoint(seat.partition).unwrap_or_else(at_start);
        let (mut replica, _) = self.open_replica(seat, store, checkpoint)?;
        let is_complaint = |note: &Note| matches!(note, Note::Damaged { .. } | Note::BadSnapshot(_));
        let notes = replica.outputs().into_iter().filter_map(|output| match output {
            Output::Noted(note) => Some(note),
            _ => None,
        });
        let (complaints, height) = (notes.filter(is_complaint).collect::<Vec<_>>(), replica.status().committed);
        ensure!(
            complaints.is_empty() && height >= goal,
            "{seat:?}'s disk gives height {height} of {goal}: {complaints:?}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_is_judged_with_the_handovers_that_its_replica_started_from() -> Verdict {
        let mut worlds = (0..).map(|seed| World::new(seed, false));
        let mut world = worlds.find(|world| world.cast.adversaries.is_empty()).unwrap();
        // A snapshot would put the last handover in the log.
        world.snapshot_work = u64::MAX;
        world.heal()?;
        world.order_stock();
        // The first handover could be read from its logged decision.
        while world.chains.latest_set(0).id.epoch < 2 {
            world.churn()?;
            world.calm_down()?;
        }
        let members = world.chains.latest_weights(0).iter().enumerate().filter(|(_, weight)| **weight > 0);
        let (process, _) = members.min_by_key(|(_, weight)| **weight).unwrap();
        let seat = Seat { process, partition: PartitionId::listed(0) };
        let goal = world.host(seat).replica.status().committed;

        world.crash(process, true);
        world.processes[process].disks[0] = MemoryDirectory::default();
        world.start(process)?;
        world.processes[process].tampered = true;
        assert!(world.check_disk_alone(seat, goal).is_err_and(|problem| problem.contains("gives height 0")));
        world.run_for(10 * SECOND)?;
        world.check_disk_alone(seat, goal)
    }
}
