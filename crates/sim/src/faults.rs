//! The faults of the storm. Each run draws its own mix, since a few kinds at a time go deeper than all at once.

use std::collections::BTreeSet;

use chimera_store::{Directory, MemoryDirectory};
use chimera_types::{Ballot, Block, CLOCK_TOLERANCE_MS, Draft, Hash, Kind, LedgerId, PartitionId};

use crate::adversary::Adversary;
use crate::cast::{ValidatorId, Weights, within_bound};
use crate::decay::HEADER_COPY_SUFFIX;
use crate::dice::Dice;
use crate::opening::slot;
use crate::process::{ProcessId, new_disks};
use crate::theme::Theme;
use crate::wire::{EVERYONE, Group, Harm, Traffic, Trouble, group};
use crate::world::{Event, MS, Micros, SECOND, Seat, World};
use crate::{Path, Verdict};

const STORM_MAX: Micros = 18 * SECOND;

/// Clocks differ by less than acceptors tolerate in the end, and by more for a while.
const SKEWS_MS: [u64; 5] = [0, 700, CLOCK_TOLERANCE_MS - 500, 9_000, 40_000];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    Cut,
    DarkLedger,
    Starve,
    Weather,
    Pause,
    Skew,
    Crash,
    Blackout,
    Wipe,
    Damage,
    Rollback,
    Churn,
    /// Only in a storm of its own.
    Decay,
}

impl Fault {
    /// Each fault, with its share of a storm that has it.
    const MIX: [(Fault, usize); 12] = [
        (Fault::Cut, 3),
        (Fault::DarkLedger, 4),
        (Fault::Starve, 5),
        (Fault::Weather, 2),
        (Fault::Pause, 2),
        (Fault::Skew, 1),
        (Fault::Crash, 2),
        (Fault::Blackout, 1),
        (Fault::Wipe, 1),
        (Fault::Damage, 1),
        (Fault::Rollback, 2),
        (Fault::Churn, 3),
    ];
}

pub struct Storm {
    mix: Vec<Fault>,
    /// When it ends.
    pub until: Micros,
    /// Ambushes prolong it up to this time.
    until_max: Micros,
    pub mean_gap: Micros,
    /// Validators that have lost their votes for a ledger, and haven't rejoined all of its partitions.
    pub lost: BTreeSet<(ValidatorId, LedgerId)>,
    /// The blocks and pieces that some disk has lost to decay.
    pub at_risk: BTreeSet<(PartitionId, Hash)>,
    /// The earliest time for the next ambush.
    ambush_at: Micros,
    /// The same for the next burst of a flooder.
    pub flood_at: Micros,
    /// A process's disks at some earlier time, and whether they had been tampered with.
    pub backups: Vec<(ProcessId, Vec<MemoryDirectory>, bool)>,
}

impl Storm {
    pub fn draw(dice: &mut Dice, theme: Theme) -> Storm {
        let share = dice.pick(if theme.ambushes() { &[0, 15, 30] } else { &[15, 40, 70] });
        let chosen = Fault::MIX.into_iter().filter(|_| dice.percent(share));
        Storm {
            mix: chosen.flat_map(|(fault, share)| vec![fault; share]).collect(),
            until: 0,
            until_max: 0,
            mean_gap: dice.pick(&[200 * MS, 500 * MS, SECOND]),
            lost: BTreeSet::new(),
            at_risk: BTreeSet::new(),
            ambush_at: if theme.ambushes() { 0 } else { dice.pick(&[0, Micros::MAX, Micros::MAX]) },
            flood_at: 0,
            backups: Vec::new(),
        }
    }

    /// A restricted ledger lets nobody rejoin until it has merged.
    pub fn spare_disks(&mut self) {
        self.mix.retain(|fault| !matches!(fault, Fault::Wipe | Fault::Damage | Fault::Rollback));
    }

    /// From now on half of the faults are decay, and some are rollbacks.
    pub fn add_decay(&mut self) {
        // Its flipped bits don't ask who else has the block.
        self.mix.retain(|fault| *fault != Fault::Damage);
        self.mix.push(Fault::Rollback);
        self.mix.extend(vec![Fault::Decay; self.mix.len()]);
    }

    pub fn begin(&mut self, now: Micros, length: Micros) {
        (self.until, self.until_max) = (now + length, now + STORM_MAX);
    }
}

impl World {
    pub fn strike(&mut self) -> Verdict {
        self.regroup_twins();
        self.roll_back_an_amnesiac();
        if self.storm.mix.contains(&Fault::Rollback) {
            let victim = self.victim();
            self.back_up(victim);
        }
        let Some(fault) = self.dice.any(self.storm.mix.iter().copied()) else { return Ok(()) };
        let longest = self.dice.pick(&[300 * MS, 2 * SECOND, 4 * SECOND]);
        let (victim, until) = (self.victim(), self.now + self.dice.within(longest / 5..longest));
        self.trace(|| format!("fault {fault:?}, perhaps of {}, until {}", self.processes[victim].name, until / MS));
        match fault {
            Fault::Cut => self.cut(victim, until),
            Fault::DarkLedger => {
                let quorum = self.any_quorum();
                self.isolate(quorum, Traffic::All, until + SECOND);
            }
            Fault::Starve => self.starve(until),
            Fault::Weather => self.spoil_the_weather(until),
            Fault::Pause => self.processes[victim].paused_until = until.max(self.processes[victim].paused_until),
            Fault::Skew => {
                self.processes[victim].clock_ahead_ms = self.dice.pick(&SKEWS_MS);
                self.note_skew(self.processes[victim].clock_ahead_ms);
            }
            Fault::Crash => self.crash_until(victim, until),
            Fault::Blackout => (0..self.processes.len()).for_each(|id| self.crash_until(id, until)),
            Fault::Wipe | Fault::Damage => self.spoil_disks(victim, fault == Fault::Wipe, until),
            Fault::Rollback => self.roll_back(until),
            Fault::Decay => return self.decay(until),
            Fault::Churn => return self.churn(),
        }
        Ok(())
    }

    /// Ends every fault. Adversaries carry on.
    pub fn heal(&mut self) -> Verdict {
        self.trace(|| "healed".into());
        self.wire.troubles.clear();
        for id in 0..self.processes.len() {
            self.processes[id].clock_ahead_ms = self.processes[id].clock_ahead_ms.min(SKEWS_MS[2]);
            self.start(id)?;
        }
        Ok(())
    }

    /// A leader, half of the time.
    fn victim(&mut self) -> ProcessId {
        let seats: Vec<_> = self.seats().collect();
        let status = self.dice.any(seats).and_then(|seat| self.replica(seat)).map(|replica| replica.status());
        let leader = status.and_then(|status| self.dice.any(status.ledgers)).filter(|_| self.dice.percent(50));
        let leader =
            leader.and_then(|side| self.cast.cards.iter().position(|card| card.identity == side.leader.identity));
        leader.unwrap_or_else(|| self.dice.below(self.processes.len()))
    }

    pub fn some(&mut self) -> Group {
        self.dice.within(0..1 << Group::BITS) as Group
    }

    pub fn trouble(&mut self, from: Group, to: Group, traffic: Traffic, harm: Harm, until: Micros) {
        let trouble = Trouble { from, to, traffic, harm, until };
        self.trace(|| format!("{trouble:x?}"));
        self.wire.troubles.retain(|trouble| trouble.until > self.now);
        self.wire.troubles.push(trouble);
    }

    pub fn isolate(&mut self, cut_off: Group, traffic: Traffic, until: Micros) {
        let harm = Harm::Lose { percent: 100, refused: self.dice.percent(50) };
        self.trouble(cut_off, !cut_off, traffic, harm, until);
        self.trouble(!cut_off, cut_off, traffic, harm, until);
    }

    fn cut(&mut self, victim: ProcessId, until: Micros) {
        let camp = group((0..self.processes.len()).filter(|&id| self.processes[id].camp));
        let choices = [group([victim]), self.some(), camp];
        let (side, partition) =
            (self.dice.pick(&choices), self.dice.any(self.partitions()).unwrap_or(PartitionId::listed(0)));
        let traffic = if self.dice.percent(20) { Traffic::Partition(partition) } else { Traffic::All };
        let harm = Harm::Lose { percent: 100, refused: false };
        match self.dice.below(4) {
            0 => self.trouble(side, !side, traffic, harm, until),
            1 => self.trouble(!side, side, traffic, harm, until),
            _ => self.isolate(side, traffic, until),
        }
    }

    /// A ledger's quorum with nobody to spare, and perhaps the gateways. It does without `avoided` if it can, and
    /// then without those who serve other ledgers too.
    pub fn bare_quorum(&mut self, ledger: LedgerId, avoided: Option<ProcessId>) -> Group {
        let weights = self.chains.latest_weights(ledger).clone();
        let mut candidates = self.dice.shuffled(0..weights.len());
        let exclusive =
            |id: ValidatorId| self.cast.ledgers().all(|l| l == ledger || self.chains.latest_weights(l)[id] == 0);
        candidates.sort_by_key(|&id| (Some(id) != avoided, exclusive(id)));
        let mut left_out = BTreeSet::new();
        for id in candidates {
            if within_bound(&weights, |other| other == id || left_out.contains(&other)) {
                left_out.insert(id);
            }
        }
        let gateways = self.dice.percent(60);
        let kept = |id: &ProcessId| self.processes[*id].validator.map_or(gateways, |id| !left_out.contains(&id));
        group((0..self.processes.len()).filter(kept))
    }

    fn any_quorum(&mut self) -> Group {
        let ledger = self.dice.below(self.cast.weights.len()) as LedgerId;
        self.bare_quorum(ledger, None)
    }

    /// Just as a joint block goes out, makes one ledger deaf. Its 1b votes still count, so its partners may decide
    /// the block while it goes on without. Random cuts would seldom fall on a merge or a handover.
    pub fn ambush(&mut self, seat: Seat, ballot: &Ballot, block: &Block) {
        let header = &block.header;
        let rare = !header.results.handovers.is_empty() || self.follows_merge(&header.draft);
        let chance = match (header.draft.is_merge(), rare) {
            (true, _) => 90,
            (false, true) => 40,
            (false, false) if block.entries.is_empty() => 0,
            (false, false) if self.theme.ambushes() && self.now > SECOND => 30,
            (false, false) => 3,
        };
        let ready = (self.storm.ambush_at..self.storm.until).contains(&self.now) && ballot.sets.len() > 1;
        if !(ready && self.dice.percent(chance)) {
            return;
        }
        // After an outage timeouts are long, and the ledger must have time to go solo again.
        let length = if header.draft.is_merge() { 5 * SECOND..8 * SECOND } else { SECOND..3 * SECOND };
        let (until, sets) = (self.now + self.dice.within(length), self.dice.shuffled(&ballot.sets));
        // A leader that went deaf too would hear no votes.
        let quorums: Vec<_> = sets.iter().map(|set| self.bare_quorum(set.ledger, Some(seat.process))).collect();
        let deaf = quorums.into_iter().min_by_key(|quorum| quorum >> seat.process & 1).unwrap_or(0);
        let traffic = Traffic::Besides(seat.partition, header.hash(), ballot.term);
        self.storm.ambush_at = until;
        // The storm lasts until the merge that follows can be ambushed too.
        self.storm.until = self.storm.until.max(until + 4 * SECOND).min(self.storm.until_max);
        let harm = Harm::Lose { percent: 100, refused: self.dice.percent(50) };
        self.trouble(!deaf, deaf, traffic, harm, until);
        if self.dice.percent(50) {
            self.trouble(deaf, !deaf, Traffic::Votes(Kind::TwoA), harm, until);
        }
    }

    fn follows_merge(&self, draft: &Draft) -> bool {
        self.chains.blocks.get(&draft.links[0].parent).is_some_and(|parent| parent.block.header.draft.is_merge())
    }

    /// Loses one kind of message, which leaves polkas and locks that only a few know of.
    fn starve(&mut self, until: Micros) {
        let kind = self.dice.pick(&[Kind::OneB, Kind::TwoA, Kind::TwoA, Kind::Timeout]);
        let traffic = self.dice.pick(&[Traffic::Votes(kind), Traffic::Quorums(kind), Traffic::Proposals]);
        let groups = [EVERYONE, EVERYONE, self.some(), !self.any_quorum()];
        let (from, to) = (self.dice.pick(&groups), self.dice.pick(&groups));
        self.trouble(from, to, traffic, Harm::Lose { percent: 100, refused: false }, until);
    }

    fn spoil_the_weather(&mut self, until: Micros) {
        let lose = Harm::Lose { percent: self.dice.pick(&[2, 10, 40]), refused: self.dice.percent(30) };
        let longest = self.dice.pick(&[20 * MS, 300 * MS, 2 * SECOND]);
        let (harm, some) = (self.dice.pick(&[lose, Harm::Delay(longest), Harm::Shuffle(longest)]), self.some());
        let from = self.dice.pick(&[EVERYONE, some]);
        self.trouble(from, EVERYONE, Traffic::All, harm, until);
    }

    /// Random crashes would seldom fall between the syncs of one list's leaves, or just after its signature has left.
    pub fn endanger_a_list(&mut self, id: ProcessId, leaves: usize) {
        let chance = if leaves > 1 { 30 } else { 2 * usize::from(self.storm.mix.contains(&Fault::Crash)) };
        if self.now < self.storm.until && self.dice.below(1_000) < chance {
            let at = self.now + self.dice.within(0..self.processes[id].sync_time_max);
            self.schedule(at, Event::PowerCut(id));
        }
    }

    pub fn cut_power(&mut self, id: ProcessId) {
        if self.now < self.storm.until && self.processes[id].up {
            let restart_at = self.now + self.dice.within(0..SECOND);
            self.crash(id, true);
            self.schedule(restart_at, Event::Restart(id));
        }
    }

    pub fn crash_until(&mut self, id: ProcessId, until: Micros) {
        let (power_lost, restart_at) = (self.dice.percent(60), self.dice.within(self.now..until));
        self.crash(id, power_lost);
        self.schedule(restart_at, Event::Restart(id));
    }

    /// Whether a ledger with these weights has a quorum of correct validators that still know their votes.
    pub fn is_tolerable(&self, ledger: LedgerId, weights: &Weights, also_faulty: impl Fn(ValidatorId) -> bool) -> bool {
        let faulty = |id| also_faulty(id) || !self.cast.is_correct(id) || self.storm.lost.contains(&(id, ledger));
        !self.cast.is_sound(ledger) || within_bound(weights, faulty)
    }

    /// The sets of a ledger that some partition has, or is about to get.
    pub fn live_weights(&self, ledger: LedgerId) -> impl Iterator<Item = &Weights> {
        self.chains.weights_in_force(ledger).chain(self.clients.planned_weights(ledger))
    }

    pub fn note_who_has_rejoined(&mut self) {
        let rejoined = |&(id, ledger): &(ValidatorId, LedgerId)| {
            self.partitions_of(ledger).into_iter().all(|partition| {
                self.processes[id].hosts.get(&partition).is_some_and(|host| {
                    let member = host.replica.sets().latest(ledger).weight_of(&self.cast.cards[id].identity) > 0;
                    member
                        && host.replica.has_started(ledger)
                        && host.job.is_none()
                        && !self.processes[id].tampered
                        && !self.processes[id].excused
                })
            })
        };
        self.storm.lost = self.storm.lost.iter().copied().filter(|lost| !rejoined(lost)).collect();
    }

    /// Whether every ledger can do without this process's votes. If so it must, until the process has rejoined.
    pub fn write_off(&mut self, victim: ProcessId) -> bool {
        self.note_who_has_rejoined();
        let Some(id) = self.processes[victim].validator else { return true };
        let tolerates = |ledger| self.live_weights(ledger).all(|w| self.is_tolerable(ledger, w, |other| other == id));
        let tolerable = self.cast.ledgers().all(tolerates);
        self.storm.lost.extend(self.cast.ledgers().filter(|_| tolerable).map(|ledger| (id, ledger)));
        tolerable
    }

    /// Restarts a process on an earlier copy of its disks, or on that from before its first start.
    fn roll_back(&mut self, until: Micros) {
        let anyone = self.victim();
        let earlier = self.dice.any(&self.storm.backups).filter(|_| self.dice.percent(60));
        let (victim, disks) = match earlier {
            Some((id, disks, _)) => (*id, disks.iter().map(MemoryDirectory::copy).collect()),
            None => (anyone, new_disks(&self.network, self.processes[anyone].validator.is_some())),
        };
        let born = earlier.is_none();
        if self.could_revive_a_set(victim) || !self.is_dispensable(victim) || !self.write_off(victim) {
            return;
        }
        self.crash_until(victim, until);
        self.trace(|| format!("{} is rolled back, to before its first start: {born}", self.processes[victim].name));
        self.coverage.reach(if born { Path::BornAgain } else { Path::RolledBack });
        let (partitions, process) = (self.partitions(), &mut self.processes[victim]);
        let sides = |partition| self.network.ledgers_of(partition).iter().map(move |&ledger| (partition, ledger));
        (process.disks, process.tampered) = (disks, true);
        process.rolled_back = partitions.flat_map(sides).collect();
        process.joined.retain(|_| !born);
        self.openings.forgotten.retain(|(seat, _)| seat.process != victim);
    }

    /// Whether the faulty, with this process, are a whole quorum of some set, which an old disk may take for the latest.
    /// They would then need to ask nobody. The promises assume less than a third, of retired sets too.
    pub fn could_revive_a_set(&self, victim: ProcessId) -> bool {
        self.cast.ledgers().filter(|&ledger| self.cast.is_sound(ledger)).any(|ledger| {
            let sound = |id| {
                Some(id) != self.processes[victim].validator
                    && self.cast.is_correct(id)
                    && self.processes[id].rolled_back.is_empty()
            };
            self.chains.weights_from(ledger, 0).any(|weights| within_bound(weights, sound))
        })
    }

    fn back_up(&mut self, id: ProcessId) {
        let process = &self.processes[id];
        self.storm.backups.push((id, process.disks.iter().map(MemoryDirectory::copy).collect(), process.tampered));
    }

    fn spoil_disks(&mut self, victim: ProcessId, wipe: bool, until: Micros) {
        if !self.is_dispensable(victim) || !self.write_off(victim) {
            return;
        }
        self.crash_until(victim, until);
        let opened = Vec::from_iter(self.partitions().filter(|partition| partition.is_opened()));
        if wipe && !opened.is_empty() && self.dice.percent(40) {
            return self.remove_a_folder(victim, &opened);
        }
        self.trace(|| format!("{} has its disks spoiled, wiped: {wipe}", self.processes[victim].name));
        self.openings.forget(victim, |_| wipe);
        let process = &mut self.processes[victim];
        process.tampered = !wipe;
        process.joined.retain(|_| !wipe);
        let has_bytes = |name: &String| !name.ends_with(HEADER_COPY_SUFFIX);
        for disk in &mut process.disks {
            if wipe {
                *disk = MemoryDirectory::default();
            } else if let Some(name) = self.dice.any(disk.list().into_iter().flatten().filter(has_bytes)) {
                // Damage to the last write can't be told from a tear, and counts as a rollback.
                let vouched = disk.last_addition(&name);
                let flip = |bytes: &mut [u8]| {
                    let used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0) + 1;
                    bytes.get_mut(self.dice.below(vouched.unwrap_or(used))).into_iter().for_each(|byte| *byte ^= 1);
                };
                disk.tamper(&name, flip).expect("the file was just listed");
            }
        }
    }

    /// As an administrator may, to make room or to be rid of damage.
    fn remove_a_folder(&mut self, victim: ProcessId, opened: &[PartitionId]) {
        let partition = self.dice.pick(opened);
        self.trace(|| format!("{} loses its folder of {partition}", self.processes[victim].name));
        self.processes[victim].disks[slot(partition)] = MemoryDirectory::default();
        // An old disk may not know that it ever had one.
        let is_old = !self.processes[victim].rolled_back.is_empty();
        self.openings.forget(victim, |lost| lost == partition && !is_old);
        self.coverage.reach(Path::FolderRemoved);
    }

    fn regroup_twins(&mut self) {
        if self.dice.percent(30) {
            let singles = self.processes.iter_mut().filter(|process| process.adversary != Some(Adversary::Twin));
            singles.for_each(|process| process.camp = self.dice.percent(50));
        }
    }

    fn roll_back_an_amnesiac(&mut self) {
        let amnesiacs =
            (0..self.processes.len()).filter(|&id| self.processes[id].adversary == Some(Adversary::Amnesiac));
        let Some(id) = self.dice.any(amnesiacs) else { return };
        self.back_up(id);
        let own = self.dice.any(self.storm.backups.iter().filter(|(owner, ..)| *owner == id));
        if let Some((_, disks, tampered)) = own.filter(|_| self.dice.percent(25)) {
            let restored = (disks.iter().map(MemoryDirectory::copy).collect(), *tampered);
            self.crash_until(id, self.now + 200 * MS);
            (self.processes[id].disks, self.processes[id].tampered) = restored;
        }
    }
}
