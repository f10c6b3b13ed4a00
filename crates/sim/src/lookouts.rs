//! Drives each process's lookout as the node does.

use std::time::Duration;

use chimera_consensus::{Errands, Herald, Pulse, Tidings};
use chimera_types::Identity;

use crate::convoying::EngineInput;
use crate::process::ProcessId;
use crate::questions::ReadInput;
use crate::world::{Event, Micros, Seat, World};
use crate::{Path, Verdict};

pub enum Sight {
    Pulse(Identity, Pulse),
    Tidings(Identity, Tidings),
    PeerDown(Identity),
    Timer,
    Reads(ReadInput),
    Engine(EngineInput),
}

impl World {
    pub fn schedule_sight(&mut self, at: Micros, process: ProcessId, sight: Sight) {
        self.schedule(at, Event::Sight { process, life: self.processes[process].life, sight });
    }

    pub fn take_sight(&mut self, id: ProcessId, life: u32, sight: Sight) -> Verdict {
        if let Sight::Pulse(from, pulse) = &sight {
            self.trace(|| format!("{} <{} {pulse:x?}", self.processes[id].name, self.name_of(from)));
        }
        let (process, now) = (&mut self.processes[id], Duration::from_micros(self.now));
        match sight {
            _ if process.life != life || !process.up => return Ok(()),
            _ if process.paused_until > self.now => {
                self.schedule_sight(self.processes[id].paused_until, id, sight);
                return Ok(());
            }
            Sight::Pulse(from, pulse) => process.lookout.receive(from, pulse, now),
            Sight::Tidings(_, Tidings::Handovers(page)) => {
                Herald::verify(&process.sides.lineages, &self.network, &page)
            }
            Sight::Tidings(from, tidings) => {
                if let Some(answer) =
                    process.sides.herald.as_mut().and_then(|it| it.receive(&self.network, from, &tidings))
                {
                    self.send_to_lookout(id, from, |me| Sight::Tidings(me, answer));
                }
            }
            Sight::PeerDown(peer) => {
                process.lookout.peer_down(peer);
                self.reads_lose(id, peer)?;
            }
            Sight::Reads(input) => self.take_read_input(id, input)?,
            Sight::Engine(input) => return self.take_engine_input(id, input),
            Sight::Timer => {
                process.lookout.tick(process.now(self.now));
                let next = process.lookout.deadline().as_micros() as Micros;
                for (card, call) in process.sides.herald.as_mut().map_or(Vec::new(), |it| it.tick(&self.network, now)) {
                    self.send_to_lookout(id, card.identity, |me| Sight::Tidings(me, call));
                }
                self.schedule_sight(next, id, Sight::Timer);
            }
        }
        self.run_errands(id);
        Ok(())
    }

    pub fn attend(&mut self, seat: Seat) {
        let process = &mut self.processes[seat.process];
        let replica = &mut process.hosts.get_mut(&seat.partition).expect("the seat is running").replica;
        process.lookout.attend(replica, Duration::from_micros(self.now));
        if replica.is_dormant() && replica.sets().ledgers().iter().any(|&ledger| replica.has_started(ledger)) {
            self.coverage.reach(if replica.is_joint() { Path::Dormant } else { Path::DormantAlone });
        }
        self.run_errands(seat.process);
    }

    fn run_errands(&mut self, process: ProcessId) {
        let Errands { pulses, turns } = self.processes[process].lookout.errands();
        pulses.into_iter().for_each(|(peer, pulse)| self.send_to_lookout(process, peer, |me| Sight::Pulse(me, pulse)));
        for seat in turns.into_iter().map(|partition| Seat { process, partition }) {
            if self.replica(seat).is_some() {
                self.wake(seat, self.now);
            }
        }
    }
}
