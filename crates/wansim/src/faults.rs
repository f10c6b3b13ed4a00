//! What goes wrong. Each fault stays to the end of the run, unless it says otherwise.

use crate::world::{Event, Health, World};
use crate::{MS, Micros, SECOND};

/// Machines that hold 32.9% of some ledger of `tessera`, and nearly as much of the others.
const THIRD_OF_THE_WEIGHT: [usize; 8] = [2, 3, 7, 9, 10, 15, 16, 18];
/// How long a process takes to stop.
const STOPPING: Micros = SECOND;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    None,
    KillLeader,
    /// The leader is asked to stop, hands off, and ends a second later.
    StopLeader,
    /// The leader is paused or cut off.
    SilentLeader,
    /// The leader's machine is cut off, with the other validators on it.
    CutLeaderMachine,
    /// The validators of the leader's region are cut off, but not its gateway.
    CutRegion,
    /// The same for 2 s. Ten seconds after the change, the leader hands back to that region.
    CutRegionBriefly,
    /// Eight machines with 32.9% of the weight are cut off.
    CutThird,
    /// Random machines are cut off, until any other would make it a third of some ledger.
    CutRandomMachines,
    /// The same, beginning with the leader's.
    CutLeaderAndMore,
    /// The same with single validators, which comes closer to a third.
    CutRandomValidators,
    /// The leader's machine takes 45 ms over a sync.
    LeaderSlowDisk,
    /// It takes eight times as long over all its work.
    LeaderSlowCores,
    /// Its host takes the core away in one turn of five, for up to 40 ms.
    LeaderCrowded,
    /// Three quarters of its CPU time are gone.
    LeaderQuarterSpeed,
    /// All that it sends is 10 ms late.
    LeaderSlowLink,
    /// It loses 5% of the packets that it sends.
    LeaderLossy,
    /// It can send, but not receive.
    LeaderDeaf,
    /// The same for the machine of the farthest region's aggregator.
    AggregatorSlowDisk,
    AggregatorQuarterSpeed,
    AggregatorSlowLink,
    AggregatorLossy,
    AggregatorDeaf,
    /// That aggregator is paused or cut off.
    SilentAggregator,
    /// The farthest gateway and the leader can't reach each other.
    GatewayLink,
    /// Bookings come at three times the rate for 3 s.
    Surge,
    /// In the first partition they come at `--times` the rate, until 2 s before waits count as settled.
    Sale,
    /// Another account sends the leader a million ordinary bookings a second.
    FloodOfBookings,
    /// It sends few bytes, in batches that each take the work of the largest booking.
    FloodOfWork,
    /// Each gateway is handed 7 MB of entries of 500 KB at once, as when stock is imported.
    Bulk,
    /// Stock arrives from a base chain: all of a ledger's validators carry 20 imports of 400 KB, five a second.
    Import,
    /// Every machine loses half of its cores for 10 s.
    HalfTheCores,
    /// All work takes every thread `--slowness` times as long.
    Starve,
    /// The leader is killed, and starts again 2 s later.
    RestartLeader,
    /// The same for the leader and others, just over a third of some ledger in all.
    RestartThird,
    /// The same for the leader alone, which returns with an empty disk.
    WipeLeader,
    /// Every 2 s the validators of one more machine are stopped, beginning with the leader's, and start again at once.
    RollingRestart,
    /// The farthest gateway is killed, and its clients repeat their bookings at another, and stay there.
    KillGateway,
    /// Every validator is killed, and starts again at once.
    RestartAll,
    /// One ledger has no quorum for 3.5 s, and again 3 s later for as long as the load lasts.
    DarkPartner,
}

impl World {
    pub fn inflict(&mut self, fault: Fault) {
        let processes = &self.layout.processes;
        let name = self.seats[0].replica.status().ledgers[0].leader.name.clone();
        let leader = processes.iter().position(|process| process.name == name).expect("the leader is a validator");
        let region = processes[leader].region;
        let farthest = (0..self.layout.regions.len()).max_by_key(|&other| self.layout.round_trips_ms[region][other]);
        let far = |process: &usize| Some(processes[*process].region) == farthest;
        let aggregators = self.tally.aggregators.iter().filter_map(|id| self.seat_of.get(&(*id, self.partitions[0].0)));
        let aggregator = aggregators.map(|&seat| self.seats[seat].process).find(far).unwrap_or(leader);
        let gateway = (0..processes.len()).filter(far).find(|&process| processes[process].is_gateway());
        let validators: Vec<_> = (0..processes.len()).filter(|&process| !processes[process].is_gateway()).collect();
        let on = |machine: usize| -> Vec<usize> {
            validators.iter().copied().filter(|&process| processes[process].machine == machine).collect()
        };
        let (leaders, aggregators) = (processes[leader].machine, processes[aggregator].machine);
        let mut afflicted = (Health::Silent, Vec::new());
        match fault {
            Fault::None => {}
            Fault::KillLeader => self.kill(leader),
            Fault::StopLeader => self.stop(leader),
            Fault::RollingRestart => {
                let machines = (leaders..self.layout.machines).chain(0..leaders);
                for (turn, victims) in (0..).zip(Vec::from_iter(machines.map(on))) {
                    for process in victims {
                        let at = self.now + turn * 2 * SECOND;
                        self.schedule(at, Event::Stop(process));
                        self.schedule(at + STOPPING + 200 * MS, Event::Restart(process));
                    }
                }
            }
            Fault::KillGateway => self.kill_gateway(gateway.expect("each region has a gateway")),
            Fault::WipeLeader => {
                self.kill_for(&[leader], 2 * SECOND);
                self.schedule(self.now + SECOND, Event::Wipe(leader));
            }
            Fault::SilentLeader => afflicted.1 = vec![leader],
            Fault::SilentAggregator => afflicted.1 = vec![aggregator],
            Fault::CutLeaderMachine => afflicted.1 = on(leaders),
            Fault::CutRegion | Fault::CutRegionBriefly => {
                afflicted.1.extend(validators.iter().filter(|&&p| processes[p].region == region))
            }
            Fault::CutThird => {
                afflicted.1 =
                    self.just_under_a_third(Vec::new(), THIRD_OF_THE_WEIGHT.into_iter().map(on).collect(), false)
            }
            Fault::CutRandomMachines => {
                afflicted.1 = self.just_under_a_third(Vec::new(), (0..self.layout.machines).map(on).collect(), true)
            }
            Fault::CutLeaderAndMore => {
                let others = (0..self.layout.machines).filter(|&machine| machine != leaders).map(on).collect();
                afflicted.1 = self.just_under_a_third(on(leaders), others, true)
            }
            Fault::CutRandomValidators => {
                afflicted.1 =
                    self.just_under_a_third(Vec::new(), validators.iter().map(|&process| vec![process]).collect(), true)
            }
            Fault::LeaderSlowDisk => self.machines[leaders].sync_time = 45 * MS,
            Fault::AggregatorSlowDisk => self.machines[aggregators].sync_time = 45 * MS,
            Fault::LeaderSlowCores => self.machines[leaders].slowness = 8,
            Fault::LeaderCrowded => self.machines[leaders].steal = Some((5, 40 * MS)),
            Fault::LeaderQuarterSpeed => self.machines[leaders].slowness = 4,
            Fault::AggregatorQuarterSpeed => self.machines[aggregators].slowness = 4,
            Fault::LeaderSlowLink => self.machines[leaders].sending_delay = 10 * MS,
            Fault::AggregatorSlowLink => self.machines[aggregators].sending_delay = 10 * MS,
            Fault::LeaderLossy => self.machines[leaders].sending_loss_per_mille = 50,
            Fault::AggregatorLossy => self.machines[aggregators].sending_loss_per_mille = 50,
            Fault::LeaderDeaf => afflicted = (Health::Deaf, on(leaders)),
            Fault::AggregatorDeaf => afflicted = (Health::Deaf, on(aggregators)),
            Fault::GatewayLink => self.links.severed.extend(gateway.map(|gateway| [gateway, leader])),
            Fault::Surge => self.load.surge_until = self.now + 3 * SECOND,
            Fault::Sale => {
                self.load.sale = self.now..self.now + self.scenario.settle_seconds.saturating_sub(2) * SECOND
            }
            Fault::FloodOfBookings => self.flood(1_000, 1, MS),
            Fault::FloodOfWork => self.flood(16, 250, MS),
            Fault::Bulk => self.load.hand_out_bulk(14),
            Fault::Import => self.carry_import(0),
            Fault::HalfTheCores => {
                let cores = self.machines[0].cores.len();
                self.schedule(self.now, Event::Cores(cores / 2));
                self.schedule(self.now + 10 * SECOND, Event::Cores(cores));
            }
            Fault::Starve => self.machines.iter_mut().for_each(|machine| machine.slowness = self.scenario.slowness),
            Fault::RestartLeader => self.kill_for(&[leader], 2 * SECOND),
            Fault::RestartThird => {
                let others = validators.iter().copied().filter(|&process| process != leader);
                let mut victims = vec![leader];
                for process in others {
                    victims.extend((self.layout.share_of(&victims) <= 1.0 / 3.0).then_some(process));
                }
                self.kill_for(&victims, 2 * SECOND);
            }
            Fault::DarkPartner => self.darken_partner(),
            Fault::RestartAll => self.kill_for(&validators, 200 * MS),
        }
        if fault == Fault::CutRegionBriefly {
            self.schedule(self.now + 2 * SECOND, Event::Heal);
        }
        let (health, victims) = afflicted;
        self.trace(0, || format!("{fault:?} hits {:.1}% of the weight", 100.0 * self.layout.share_of(&victims)));
        let leaders = self.seats.iter().filter(|seat| seat.replica.is_leader());
        self.tally.leaders_hit = leaders.filter(|seat| victims.contains(&seat.process)).count();
        victims.into_iter().for_each(|process| self.health[process] = health);
    }

    pub fn stop(&mut self, process: usize) {
        for seat in self.seats_of(process) {
            self.seats[seat].replica.step_down();
            self.wake(seat, self.now);
        }
        self.schedule(self.now + STOPPING, Event::Kill(process));
    }

    fn kill_for(&mut self, processes: &[usize], time: Micros) {
        for &process in processes {
            self.kill(process);
            let half_replay = self.scenario.replay_ms * MS / 2;
            let at = self.now + time + half_replay + self.draw(half_replay + 100 * MS);
            self.schedule(at, Event::Restart(process));
        }
    }

    /// Adds each group of validators that leaves every ledger more than two thirds of its weight.
    fn just_under_a_third(
        &mut self,
        mut victims: Vec<usize>,
        mut groups: Vec<Vec<usize>>,
        at_random: bool,
    ) -> Vec<usize> {
        while !groups.is_empty() {
            let next = if at_random { self.draw(groups.len() as u64) as usize } else { 0 };
            let with_group = [victims.clone(), groups.remove(next)].concat();
            if self.layout.share_of(&with_group) < 1.0 / 3.0 {
                victims = with_group;
            }
        }
        victims
    }
}
