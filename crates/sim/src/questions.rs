//! Drives each process's reads as the node does, and judges their rows, questions and answers.

use std::time::Duration;

use chimera_consensus::acceptor::Mark;
use chimera_consensus::{Answer, Claim, Message, ReadMessage, Row, Standing};
use chimera_types::{Height, Identity, Kind, PartitionId, SetId, Statement};

use crate::adversary::Adversary;
use crate::lookouts::Sight;
use crate::process::ProcessId;
use crate::world::{MS, Micros, SECOND, Seat, World};
use crate::{Verdict, ensure};

pub enum ReadInput {
    Message(Identity, ReadMessage),
    /// An adversary has held this back.
    SendNow(Identity, ReadMessage),
    Timer,
}

impl World {
    pub fn post_row(&mut self, seat: Seat, row: Row) -> Verdict {
        self.processes[seat.process].reads.post(row, Duration::from_micros(self.now));
        self.serve_reads(seat.process, |_| seat.partition)
    }

    pub fn take_read_input(&mut self, id: ProcessId, input: ReadInput) -> Verdict {
        let (now, mut named) = (Duration::from_micros(self.now), Vec::new());
        match input {
            ReadInput::Message(from, message) => {
                self.trace(|| format!("{} <{} {message:?}", self.processes[id].name, self.name_of(&from)));
                if let ReadMessage::Ask(question) = &message {
                    named.clone_from(&question.partitions);
                }
                self.processes[id].reads.receive((from, true), message, now);
            }
            ReadInput::SendNow(peer, message) => self.send_to_reads(id, peer, message),
            ReadInput::Timer => {
                self.processes[id].reads_at.take_if(|at| *at <= self.now);
                self.processes[id].reads.tick(now);
            }
        }
        self.serve_reads(id, |claim| named[usize::from(claim.place)])
    }

    pub fn reads_lose(&mut self, id: ProcessId, peer: Identity) -> Verdict {
        self.processes[id].reads.peer_down(peer, Duration::from_micros(self.now));
        self.serve_reads(id, |_| unreachable!("nothing was asked"))
    }

    /// `subject` is the partition of a claim that the last input has caused.
    fn serve_reads(&mut self, id: ProcessId, subject: impl Fn(&Claim) -> PartitionId) -> Verdict {
        for (peer, mut message) in self.processes[id].reads.take_messages() {
            match (self.processes[id].adversary, &mut message) {
                (None, ReadMessage::Ask(question)) => {
                    question.partitions.iter().try_for_each(|&partition| self.check_name(id, &peer, partition))?
                }
                (None, ReadMessage::Answer(Answer { claims, .. })) => claims.iter().try_for_each(|claim| {
                    self.check_claim(Seat { process: id, partition: subject(claim) }, &peer, claim)
                })?,
                (Some(Adversary::Liar), ReadMessage::Answer(Answer { claims, .. })) => {
                    claims.iter_mut().for_each(|claim| claim.height = self.dice.pick(&[0, 0, Height::MAX]))
                }
                (Some(Adversary::Sluggard), _) => {
                    let at = self.now + self.dice.within(100 * MS..400 * MS);
                    self.schedule_sight(at, id, Sight::Reads(ReadInput::SendNow(peer, message)));
                    continue;
                }
                (Some(Adversary::Replayer), _) if self.dice.percent(10) => {
                    let at = self.now + self.dice.within(0..3 * SECOND);
                    self.schedule_sight(at, id, Sight::Reads(ReadInput::SendNow(peer, message.clone())));
                }
                (Some(_), _) => {}
            }
            self.send_to_reads(id, peer, message);
        }
        for partition in self.processes[id].reads.take_turns() {
            if self.replica(Seat { process: id, partition }).is_some() {
                self.wake(Seat { process: id, partition }, self.now);
            }
        }
        let process = &mut self.processes[id];
        let due = process.reads.deadline().map(|due| (due.as_nanos().div_ceil(1_000) as Micros).max(self.now));
        if let Some(due) = due.filter(|&due| process.reads_at.is_none_or(|set| due < set)) {
            process.reads_at = Some(due);
            self.schedule_sight(due, id, Sight::Reads(ReadInput::Timer));
        }
        Ok(())
    }

    fn send_to_reads(&mut self, from: ProcessId, peer: Identity, message: ReadMessage) {
        self.send_to_lookout(from, peer, |me| Sight::Reads(ReadInput::Message(me, message)));
    }

    /// P8: a validator is named only partitions that it is in, for all that the asker has been told.
    fn check_name(&self, asker: ProcessId, validator: &Identity, partition: PartitionId) -> Verdict {
        let sets = self.replica(Seat { process: asker, partition }).map(|replica| replica.sets());
        let is_in = |id: SetId| sets.and_then(|sets| sets.get(id)).is_some_and(|set| set.weight_of(validator) > 0);
        let latest = sets.map(|sets| sets.latest_ids()).unwrap_or_default();
        ensure!(latest.into_iter().any(is_in), "P8: {} is asked about {partition:?}", self.name_of(validator));
        Ok(())
    }

    /// P4 and P8: only a replica that may vote gives a height, and only to those who may follow it.
    fn check_claim(&self, seat: Seat, asker: &Identity, claim: &Claim) -> Verdict {
        let replica = self.replica(seat).ok_or_else(|| format!("P4: {seat:?} isn't running, and answers"))?;
        let standing = replica.status().ledgers[usize::from(claim.slot)].standing;
        let may_vote = standing.is_none_or(|standing| standing == Standing::Ready);
        ensure!(may_vote, "P4: {seat:?} is {standing:?}, and answers {claim:?}");
        ensure!(replica.knows(asker), "P8: {seat:?} answers {}, who may not follow it", self.name_of(asker));
        Ok(())
    }

    /// P4: a question that comes after a 2a has left is told of it, or of a later lock.
    pub fn check_row_before(&self, seat: Seat, vote: &Statement) -> Verdict {
        let process = &self.processes[seat.process];
        if vote.kind != Kind::TwoA || process.adversary.is_some() {
            return Ok(());
        }
        let host = &process.hosts[&seat.partition];
        let held = host.held.iter().filter_map(|(.., it)| if let Message::Vote(it, _) = it { Some(it) } else { None });
        let listed = process.engine.iter().flat_map(|engine| engine.unsynced_votes(seat.partition));
        let queued = Vec::from_iter(held.chain(listed).map(|it| &it.statement).filter(|it| it.kind == Kind::TwoA));
        let sets = host.replica.sets();
        for (slot, &ledger) in sets.ledgers().iter().enumerate() {
            let set = sets.latest(ledger);
            if vote.ballot.sets.contains(&set.id) && set.weight_of(&process.secret.identity()) > 0 {
                // A lock of a later ballot may be lower. It has been sent already, or is waiting for a sync.
                let locks = queued.iter().map(|it| Mark::of(it, ledger)).chain([self.restarts.lock(seat, ledger)]);
                let later = locks.filter(|&lock| lock > Mark::of(vote, ledger)).flatten();
                let least = later.map(|lock| lock.height).fold(vote.height, Height::min);
                let row = process.reads.height(seat.partition, slot);
                ensure!(row.is_none_or(|row| row >= least), "P4: {seat:?} answers {row:?} after its 2a at {least}");
            }
        }
        Ok(())
    }
}
