//! Drives a replica as the node does, and shows what comes out to the judges.

use std::time::Duration;

use chimera_consensus::{Message, Note, Output, TimeoutReason};
use chimera_node::Replica;
use chimera_types::{Hash, Identity, Vote};

use crate::world::{Input, MS, Micros, Seat, World};
use crate::{Path, Verdict, ensure};

/// How long a follower's writes stay in memory, at most.
const FLUSH_DELAY_MAX: Micros = 100 * MS;

impl World {
    pub fn take_input(&mut self, seat: Seat, input: Input) -> Verdict {
        if self.replica(seat).is_none() {
            if seat.partition.is_opened() {
                return self.keep_early(seat, input);
            }
            self.open(seat)?;
        }
        let (at, now) = (self.now, self.processes[seat.process].now(self.now));
        match input {
            Input::Message(from, message) => {
                self.trace_message(seat, &from, &message);
                if let Message::Proposal(proposal) = &*message {
                    let block = proposal.block.header.hash();
                    self.note_block_seen(block);
                    self.processes[seat.process]
                        .engine
                        .iter_mut()
                        .for_each(|engine| engine.offers.note_proposal(block));
                }
                if self.overhear(seat, &from, &message) {
                    if let Message::Submit(entry) = &*message {
                        self.note_offer(seat, &from, entry);
                    }
                    let replica = &mut self.host(seat).replica;
                    replica.receive(from, *message, now);
                    // As in a node, an entry for the next beat needs no turn.
                    if !replica.wants_tick() && replica.awaits_beat() {
                        self.tell_engine(seat);
                        return self.visit_after_engine(seat);
                    }
                }
            }
            Input::PeerDown(peer) => {
                self.trace_seat(seat, || format!("loses {}", self.name_of(&peer)));
                self.host(seat).replica.peer_down(peer, now);
                if self.host(seat).replica.base_term().is_none() {
                    self.processes[seat.process].engine.iter_mut().for_each(|engine| engine.convoys.peer_down(peer));
                }
            }
            Input::Timer if self.host(seat).timer_at.take_if(|due| *due <= at).is_none() => return Ok(()),
            Input::Timer => {}
            Input::DiskDone => {
                self.host(seat).job.take().map(|job| job.run()).transpose().map_err(|error| error.to_string())?;
                self.drive_disk(seat)?;
                return self.release_signed(seat.process);
            }
            Input::SnapshotDone(job) => {
                let replica = &mut self.host(seat).replica;
                let pieces = replica.disk_mut().pieces();
                let written = job.run(|hash, piece| pieces.put(hash, &piece));
                let manifest = written.and_then(|manifest| pieces.sync().map(|()| manifest));
                let manifest = manifest.map_err(|error| error.to_string())?;
                replica.snapshot_written(manifest.clone(), now);
                if self.processes[seat.process].validator.is_some() {
                    self.chains.snapshot_made(&manifest)?;
                }
            }
        }
        self.turn(seat)?;
        self.start_afresh_if_need_be(seat)
    }

    /// The engine has changed a replica. As in a node, a validator needs no turn for a convoy's block unless it asks for one.
    pub fn visit_after_engine(&mut self, seat: Seat) -> Verdict {
        let is_validator = self.processes[seat.process].validator.is_some();
        let replica = &mut self.host(seat).replica;
        let outputs = replica.outputs();
        let is_news = |output: &Output| match output {
            Output::Send { .. } | Output::Row(_) | Output::Snapshot(_) => false,
            Output::Executed { .. } => !(is_validator && replica.is_lent()),
            _ => true,
        };
        let (needs_turn, due) = (replica.wants_tick() || outputs.iter().any(is_news), replica.decision_due());
        self.take_outputs(seat, outputs)?;
        if needs_turn {
            return self.turn(seat);
        }
        due.into_iter().for_each(|due| self.wake(seat, due.as_micros() as Micros));
        self.drive_disk(seat)
    }

    pub fn turn(&mut self, seat: Seat) -> Verdict {
        self.scrub(seat);
        let now = self.processes[seat.process].now(self.now);
        let process = &mut self.processes[seat.process];
        let host = process.hosts.get_mut(&seat.partition).expect("the seat is running");
        let replica = &mut host.replica;
        process.sides.births.begin_left_sides(replica, now);
        host.relayer.before_tick(replica, Duration::from_micros(self.now));
        process.reads.attend(replica, now);
        replica.tick(now);
        let outputs = replica.outputs();
        self.take_outputs(seat, outputs)?;
        self.note_readiness(seat);
        self.begin_sides(seat)?;
        self.flood_a_new_leader(seat);
        self.finish_reads(seat)?;
        self.finish_token_reads(seat)?;
        self.drive_disk(seat)?;
        self.carry_parcels(seat);
        self.attend(seat);
        self.tell_engine(seat);
        self.judge_loan(seat)?;
        // No real turn takes no time, and a deadline that stays in the past must not stop the clock.
        let soonest = self.now + MS / 10;
        let host = self.host(seat);
        let due = host.relayer.deadline().into_iter().fold(host.replica.deadline(), Duration::min);
        Micros::try_from(due.as_micros()).into_iter().for_each(|due| self.wake(seat, soonest.max(due)));
        Ok(())
    }

    fn carry_parcels(&mut self, seat: Seat) {
        if self.processes[seat.process].validator.is_none() {
            return;
        }
        let (now, host) = (Duration::from_micros(self.now), self.host(seat));
        for (partition, parcel) in host.relayer.turn(&mut host.replica, now) {
            let there = Seat { partition, ..seat };
            if self.replica(there).is_some() {
                self.host(there).relayer.accept(parcel);
                self.wake(there, self.now);
            } else {
                self.processes[seat.process].parcels.push((partition, parcel));
            }
        }
    }

    pub fn wake(&mut self, seat: Seat, at: Micros) {
        let timer_at = &mut self.host(seat).timer_at;
        if timer_at.is_none_or(|set| at < set) {
            *timer_at = Some(at);
            self.schedule_input(at, seat, Input::Timer);
        }
    }

    fn take_outputs(&mut self, seat: Seat, outputs: Vec<Output>) -> Verdict {
        outputs.into_iter().try_for_each(|output| {
            self.trace_output(seat, &output);
            let host = self.host(seat);
            host.relayer.observe(&output);
            host.term.observe(&host.replica, &output);
            self.take_output(seat, output)
        })
    }

    fn take_output(&mut self, seat: Seat, output: Output) -> Verdict {
        self.check_signatures()?;
        match output {
            Output::Send { to, message, durable: false } => return self.emit(seat, &to, message),
            Output::Send { to, message, durable: true } => {
                let host = self.host(seat);
                host.held.push_back((host.replica.disk_mut().ticket(), to, message));
            }
            Output::Executed { hash, block, .. } => {
                ensure!(
                    self.meddling.inflated != Some(hash),
                    "P7: {seat:?} has appended more records than a block can"
                );
                self.note_ordered(seat, hash, &block);
                self.record_block(seat, hash, &block);
                self.note_swept(seat, hash);
            }
            Output::Decided { ledger, hash, block } => {
                self.digest = Hash::of("run", &(self.digest, self.now, seat.process as u64, hash));
                self.check_decided(ledger, hash, &block)?;
                self.restarts.note_decision(seat, ledger, self.now);
                self.note_arrivals(seat, ledger);
                self.note_news_of_debts(seat, ledger);
                self.answer(seat, hash, Some(ledger))?;
                self.forge_a_proof(seat, ledger, hash)?;
                self.forge_an_import(seat, ledger, hash)?;
                if self.dice.percent(5) {
                    self.check_reads(seat)?;
                }
            }
            Output::Committed { hash, .. } => self.answer(seat, hash, None)?,
            Output::Overlap { hash, .. } => self.record_overlap(seat, hash)?,
            Output::Snapshot(job) => {
                let done_at = self.now + self.dice.within(MS..80 * MS);
                self.schedule_input(done_at, seat, Input::SnapshotDone(Box::new(job)));
            }
            Output::Restored => {
                self.processes[seat.process].has_restored = true;
                let follows = self.processes[seat.process].validator.is_none();
                self.coverage.reach(if follows { Path::ShareRestored } else { Path::SnapshotRestored });
                self.check_reads(seat)?;
            }
            Output::Evidence(evidence) => {
                let offender = self.cast.cards.iter().position(|card| card.vote_key == evidence.offender);
                let faulty = |id| !self.cast.is_correct(id) || self.processes[id].excused;
                ensure!(offender.is_some_and(faulty), "evidence against correct v{offender:?}");
                self.coverage.reach(Path::Evidence);
            }
            Output::Noted(Note::BadExtract(validator, problem)) => self.judge_bad_extract(&validator, &problem)?,
            Output::Noted(note) => self.take_note(seat, note)?,
            Output::Row(row) => self.post_row(seat, row)?,
            Output::Changed => self.notice_membership(seat)?,
            Output::RollCall { from, .. } => self.hear_a_rumour(seat, from)?,
            Output::Dropped(_) | Output::ReadsFresh => {}
        }
        Ok(())
    }

    fn take_note(&mut self, seat: Seat, note: Note) -> Verdict {
        let process = &mut self.processes[seat.process];
        if let Note::Rejoined(ledger) = note {
            self.restarts.end(seat, ledger);
            self.openings.forgotten.remove(&(seat, ledger));
            process.rolled_back.remove(&(seat.partition, ledger));
        }
        if let Note::Cleared(ledger) = note
            && self.restarts.clear(seat, process.hosts[&seat.partition].replica.sets().latest(ledger).id)
        {
            self.openings.forgotten.remove(&(seat, ledger));
        }
        let (name, peaceful) = (&self.processes[seat.process].name, self.cast.adversaries.is_empty());
        let process = &self.processes[seat.process];
        let path = match note {
            Note::LateTwoA => Path::LateTwoA,
            Note::Rejoined(_) => Path::Rejoined,
            Note::Cleared(_) => Path::LossCleared,
            Note::RolledBack if process.adversary.is_some() || process.tampered => Path::RollbackDetected,
            Note::InvalidBlock(_) if !peaceful => Path::InvalidBlock,
            Note::LedgerForked(ledger) if !self.cast.is_sound(ledger) => Path::PartnerForked,
            Note::RivalSets(ledger) if !self.cast.is_sound(ledger) => Path::RivalSets,
            Note::Restricted(ledger) if self.exhaustion.is_some() && self.cast.is_sound(ledger) => Path::Restricted,
            Note::Restricted(_) if self.exhaustion.is_some() => return Ok(()),
            Note::Overdrawn if self.exhaustion.is_some() && !self.is_sound(seat.partition) => Path::Overdrawn,
            Note::TimedOut(TimeoutReason::CaptainStarves) if process.adversary.is_none() => Path::StarverOpposed,
            Note::TimedOut(_) | Note::RefusedVote(..) => return Ok(()),
            // A ledger beyond its bound can certify a snapshot of another fork of its base chain.
            Note::Diverged(_) | Note::DivergedWithoutSnapshot(_) if !self.has_a_sound_ledger(seat.partition) => {
                return Ok(());
            }
            Note::Repaired if process.tampered || process.decayed => Path::Repaired,
            Note::Damaged { .. } | Note::DamagedAfterLeaving { .. } | Note::BadSnapshot(_)
                if process.tampered || process.decayed =>
            {
                return Ok(());
            }
            unfounded => return Err(format!("{name} noted {unfounded:?}")),
        };
        self.coverage.reach(path);
        Ok(())
    }

    /// Sends what is synced, and starts the next job.
    fn drive_disk(&mut self, seat: Seat) -> Verdict {
        self.store_last_votes(seat, Replica::take_shrunk_last_votes);
        let completed = self.host(seat).replica.disk_mut().completed();
        while let Some((_, to, message)) = self.host(seat).held.pop_front_if(|(ticket, ..)| *ticket <= completed) {
            if let Message::Vote(vote, _) = &message {
                self.note_synced_vote(seat, vote)?;
            }
            self.emit(seat, &to, message)?;
        }
        let host = self.host(seat);
        if host.job.is_none()
            && let Some(job) = host.replica.disk_mut().take_job()
        {
            host.job = Some(job);
            let follows = self.processes[seat.process].validator.is_none();
            let longest = if follows { FLUSH_DELAY_MAX } else { self.processes[seat.process].sync_time_max };
            let done_at = self.now + self.dice.within(MS / 10..longest);
            self.schedule_input(done_at, seat, Input::DiskDone);
        }
        Ok(())
    }

    /// The vote is about to leave, alone or in a list.
    pub fn note_synced_vote(&mut self, seat: Seat, vote: &Vote) -> Verdict {
        self.store_last_votes(seat, |replica| replica.note_last_vote(vote));
        self.note_logged_vote(seat, &vote.statement);
        self.check_row_before(seat, &vote.statement)
    }

    fn store_last_votes(&mut self, seat: Seat, news: impl FnOnce(&mut Replica) -> Option<Vec<u8>>) {
        if self.processes[seat.process].last_votes.is_some() {
            let bytes = news(&mut self.host(seat).replica).map(|bytes| (seat.partition, bytes));
            self.processes[seat.process].last_votes.get_or_insert_default().extend(bytes);
        }
    }

    fn emit(&mut self, seat: Seat, to: &[Identity], message: Message) -> Verdict {
        let Some(mut message) = self.muffle(seat, message) else { return Ok(()) };
        match (self.processes[seat.process].adversary, &message) {
            (Some(adversary), _) => {
                let message = self.false_state_for(seat, to, &message).unwrap_or(message);
                self.misbehave(adversary, seat, to, message);
                return Ok(());
            }
            (None, Message::Proposal(p))
                if !p.route.on_standby.is_empty()
                    && p.route.aggregators[0] == self.processes[seat.process].secret.identity() =>
            {
                self.coverage.reach(Path::Resting);
            }
            (None, Message::Quorum(quorum)) if self.has_a_sound_ledger(seat.partition) => {
                self.chains.check_relayed(&quorum.statement)?;
            }
            (None, Message::Fetch { .. }) if !to.is_empty() => self.forge_a_past(seat, to),
            (None, Message::FetchPiece(piece)) => self.check_wanted_piece(seat, *piece)?,
            (None, _) => {}
        }
        self.judge_votes_in(seat, &message)?;
        self.note_parts(&mut message);
        self.check_disclosure(seat, to, &message)?;
        self.check_extracts_only(to, &message)?;
        to.iter().for_each(|peer| self.send(seat, peer, message.clone(), 0));
        if let Message::Proposal(proposal) = &message
            && proposal.route.aggregators[0] == self.processes[seat.process].secret.identity()
        {
            self.ambush(seat, &proposal.ballot, &proposal.block);
        }
        Ok(())
    }
}
