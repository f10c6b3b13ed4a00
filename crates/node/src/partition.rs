//! One partition in a process: what a worker's visit does.

mod convoying;
mod opening;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use chimera_consensus::{Message, Note, Now, Output};
use chimera_inventory::{Accusation, ColdStorage};
use chimera_net::{Event, Lane, UNKNOWN_PEER_BYTES_MAX};
use chimera_store::Job;
use chimera_types::{Disk, Hash, Height, Identity, LedgerId, PartitionId, Sets};
use tracing::Span;

use crate::additions::Sighting;
use crate::former::Former;
use crate::frames::Frames;
use crate::kinds::KindCounter;
use crate::last_votes::LastVotes;
use crate::launcher::Launcher;
use crate::load::Load;
use crate::mailbox::{Call, Calls, Mailbox};
use crate::old_handovers::Keeper;
use crate::peers::Peers;
use crate::report::Report;
use crate::stages::{Step, Stopwatch};
use crate::storage::{Letter, Storage};
use crate::worker::{Kit, Links, Users};
use crate::writes::Writes;
use crate::{Hook, Relayer, Replica, SharedReplica};

const REQUESTS_PER_TURN_MAX: usize = 1_024;
/// How long a partition that a peer woke may take to learn that this validator is one of its members, and one that
/// a gateway expects may take to open.
const PROBATION: Duration = Duration::from_secs(60);

pub(crate) struct Partition<H: Hook> {
    id: PartitionId,
    launcher: Arc<Launcher<H>>,
    identity: Identity,
    /// The beginning of its clock, and when it was opened by that.
    started: Instant,
    opened_at: Duration,
    /// Why the engine could not finish a step.
    unread: Option<String>,
    /// A span's own `clone` goes through the subscriber, which is too slow for every visit.
    span: Arc<Span>,
    replica: SharedReplica,
    /// When the next turn is due, unless an input calls for one.
    turn_at: Duration,
    hook_at: Duration,
    is_on_probation: bool,
    pub users: Users,
    /// All sides that this process has opened here have begun.
    has_begun: bool,
    /// The births have been told that the log has a vote or a decided block.
    is_recorded: bool,
    has_decided: bool,
    /// How many signed openings other threads have been shown.
    openings_shown: usize,
    peers: Peers,
    keeper: Keeper,
    frames: Frames,
    storage: Storage,
    /// Only a validator has these two.
    relayer: Option<Relayer>,
    last_votes: Option<LastVotes>,
    /// A validator's base chain: its ledger, until it has caught up.
    unsighted: Option<LedgerId>,
    hook: H,
    mailbox: Arc<Mailbox<H::Request>>,
    report: Report,
    load: Load,
    /// Messages from the replica to itself.
    own_messages: Vec<Message>,
    kinds: KindCounter,
    stopwatch: Stopwatch,
    diverged_at: Option<Height>,
    has_cleared_former: bool,
    /// By ledger, the last dropped block for which a copy of the folder was kept.
    kept_drops: BTreeMap<LedgerId, Hash>,
}

pub(crate) enum Next {
    /// By this time, or when something comes.
    Visit(Option<Instant>),
    /// This validator has no business here, or the replica must be opened again.
    Stop,
}

pub(crate) fn read_clocks(started: Instant) -> Now {
    let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Now { monotonic: started.elapsed(), wall_ms: wall.as_millis() as u64 }
}

/// Whether a gateway lacks records that it may have again. Until it has caught up, it can't tell which keys are accepted.
pub fn must_start_afresh(replica: &Replica) -> bool {
    replica.has_lost_its_share() || (replica.app().has_gap_to_fill() && has_started(replica))
}

fn has_started(replica: &Replica) -> bool {
    replica.sets().ledgers().iter().all(|&ledger| replica.has_started(ledger))
}

impl<H: Hook> Partition<H> {
    pub fn id(&self) -> PartitionId {
        self.id
    }

    pub fn mailbox(&self) -> &Arc<Mailbox<H::Request>> {
        &self.mailbox
    }

    pub fn writes(&self) -> &Writes {
        &self.storage.writes
    }

    pub fn move_in(&mut self, worker: Arc<Calls>, links: &mut Links) {
        self.mailbox.bell.connect(worker);
        self.peers.introduce_all(links);
        self.storage.leave_journal(self.replica.lock().disk_mut());
    }

    /// Lets go of files and buffers. See [`Store::rest`].
    pub fn rest(&mut self) -> Option<Job> {
        self.frames = Frames::default();
        let mut replica = self.replica.lock();
        replica.app_mut().rest();
        replica.disk_mut().rest()
    }

    pub fn next_scrub(&self) -> Option<chimera_store::Scrub> {
        self.replica.lock().disk_mut().next_scrub()
    }

    /// Waits for all work on the partition's files.
    pub fn close(self) -> Result<()> {
        let _entered = self.span.enter();
        self.mailbox.close();
        drop((self.hook, self.keeper));
        self.storage.finish();
        // After a failed write the store hands out no more jobs, so this then writes nothing.
        Ok(Arc::into_inner(self.replica).expect("the hook has let go").into_inner().into_disk().close()?)
    }

    pub fn visit(&mut self, tools: &Kit, events: &mut Vec<Event>) -> Result<Next> {
        let span = self.span.clone();
        let (_entered, replica) = (span.enter(), &mut *self.replica.lock_arc());
        let worked = self.unread.take().map_or_else(|| ColdStorage::guard(|| self.work(replica, tools, events)), Err);
        worked.unwrap_or_else(|problem| {
            tracing::error!("{problem}; reading the state from the disk again, which repairs it. Check the disk");
            Ok(Next::Stop)
        })
    }

    /// Most inputs are votes, questions and finished syncs, which call for no turn. The worker wakes on cold caches, where a
    /// turn that finds nothing to do costs more than any of those.
    fn work(&mut self, replica: &mut Replica, tools: &Kit, events: &mut Vec<Event>) -> Result<Next> {
        let call = self.mailbox.bell.answer();
        let is_rung = call == Call::Turn;
        if self.id.is_opened() && (is_rung || !self.has_begun) && !self.launcher.mirrors() {
            self.has_begun = self.launcher.begin_sides(replica, self.now());
        }
        if call >= Call::Serve {
            self.launcher.shared.reads.attend(replica, self.now());
        }
        self.release_synced(replica, tools)?;
        self.take_inputs(replica, tools, events);
        let mut needs_turn = self.handle_outputs(replica, tools)? || is_rung || self.is_turn_due(replica);
        if !needs_turn && (call == Call::Serve || self.started.elapsed() >= self.hook_at) {
            needs_turn = self.serve(replica, tools)? || self.is_turn_due(replica);
        }
        if !needs_turn && replica.awaits_beat() {
            self.tell_engine(replica, tools);
            needs_turn = replica.wants_tick();
        }
        if needs_turn {
            self.tend_former(replica)?;
            let is_unfinished = self.turn(replica, tools)?;
            if self.must_stop(replica)? {
                return Ok(Next::Stop);
            }
            self.turn_at = if is_unfinished { Duration::ZERO } else { self.deadline(replica) };
            self.hook_at = self.hook.deadline().unwrap_or(Duration::MAX);
        }
        self.report.turn(replica, self.started.elapsed());
        Ok(Next::Visit(self.next_visit(replica)))
    }

    fn is_turn_due(&self, replica: &Replica) -> bool {
        replica.wants_tick() || self.started.elapsed() >= self.turn_at
    }

    /// A turn of the hook alone. Returns whether its outputs call for a whole one.
    fn serve(&mut self, replica: &mut Replica, tools: &Kit) -> Result<bool> {
        let now = self.now();
        replica.set_clock(now);
        self.hook.turn(replica, now);
        (self.users.can_wait, self.users.is_awaited) = (replica.can_wait(), replica.is_awaited());
        let has_news = self.handle_outputs(replica, tools)?;
        self.turn_at = self.turn_at.min(replica.deadline());
        self.hook_at = self.hook.deadline().unwrap_or(Duration::MAX);
        Ok(has_news)
    }

    fn next_visit(&mut self, replica: &mut Replica) -> Option<Instant> {
        self.turn_at = replica.decision_due().map_or(self.turn_at, |overdue_at| overdue_at.min(self.turn_at));
        let chores = [
            (!self.own_messages.is_empty()).then_some(Duration::ZERO),
            Some(self.hook_at),
            self.storage.deadline(replica.disk_mut()),
            self.keeper.deadline(self.started),
            self.report.deadline(),
        ];
        // Never before now, so that one which always has more to do can't stay ahead of its neighbors' timers.
        let due = chores.into_iter().flatten().fold(self.turn_at, Duration::min).max(self.started.elapsed());
        self.started.checked_add(due)
    }

    fn must_stop(&mut self, replica: &Replica) -> Result<bool> {
        if self.is_on_probation && self.started.elapsed() >= self.opened_at + PROBATION {
            self.is_on_probation = false;
            self.launcher.end_expectation(self.id);
            if !self.launcher.is_wanted(self.id) {
                tracing::info!("stopping: this process has no part in the partition");
                return Ok(true);
            }
        }
        if must_start_afresh(replica) {
            tracing::info!("starting afresh: a key is accepted again, or the snapshot on the disk is damaged");
            self.launcher.data.disown_mirror(self.id)?;
        } else if self.storage.has_found_wrong_memory() {
            tracing::error!(
                "the state differs from the snapshot on the disk, and is read from that again; check the memory"
            );
        } else if self.diverged_at.take().is_some_and(|height| self.launcher.is_new_divergence(self.id, height)) {
            tracing::info!("reading the state from the disk again");
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// A follower stops only if all ledgers have dropped its blocks, or a faulty one could stop it. If just some have, it
    /// keeps a copy before it fetches what replaces them.
    fn tend_former(&mut self, replica: &Replica) -> Result<()> {
        if self.launcher.validates() {
            return Ok(());
        }
        let former = || Former::of(&self.launcher.data.store_path(self.id));
        for &ledger in replica.sets().ledgers() {
            let last = replica.decided(ledger).1;
            let moves_on = replica.has_dropped_blocks(ledger) && !replica.is_on_dropped_fork(ledger);
            if moves_on && self.kept_drops.insert(ledger, last) != Some(last) {
                former().keep_dropped(last)?;
            }
        }
        if !self.has_cleared_former && has_started(replica) {
            self.has_cleared_former = true;
            former().clear(replica.app().has_been_cut())?;
        }
        Ok(())
    }

    fn now(&self) -> Now {
        read_clocks(self.started)
    }

    fn deadline(&self, replica: &Replica) -> Duration {
        let (relayer, probation) = (
            self.relayer.as_ref().and_then(Relayer::deadline),
            self.is_on_probation.then_some(self.opened_at + PROBATION),
        );
        [relayer, probation].into_iter().flatten().fold(replica.deadline(), Duration::min)
    }

    /// Returns whether work is left for another turn at once.
    ///
    /// Outputs are handled after the inputs and after each of the two steps here, so that a relayed block doesn't wait
    /// for its execution, nor a vote for the clients' requests.
    fn turn(&mut self, replica: &mut Replica, tools: &Kit) -> Result<bool> {
        let now = self.now();
        self.hook.collect(replica, now);
        self.relayer.iter_mut().for_each(|relayer| relayer.before_tick(replica, now.monotonic));
        replica.tick(now);
        self.handle_outputs(replica, tools)?;

        let now = self.now();
        if self.launcher.shared.partition_count.load(Acquire) > replica.app().network().partitions().len() {
            replica.app_mut().learn_of(self.launcher.shared.network());
        }
        self.exchange_parcels(replica, now);
        let mut served = 0;
        for request in std::iter::from_fn(|| self.mailbox.next_request()).take(REQUESTS_PER_TURN_MAX) {
            self.hook.request(replica, request, now);
            served += 1;
        }
        self.hook.turn(replica, now);
        if self.mailbox.take_haste() {
            replica.hasten_everywhere();
        }
        self.launcher.lookout.attend(replica);
        self.tell_engine(replica, tools);
        (self.users.can_wait, self.users.is_awaited) = (replica.can_wait(), replica.is_awaited());
        if let (&[ledger], true) = (replica.sets().ledgers(), self.launcher.validates()) {
            self.launcher.tend_invitations(ledger, replica);
        }
        let news = self.handle_outputs(replica, tools)?;

        if let &[ledger] = replica.sets().ledgers() {
            self.launcher.note_charters(ledger, replica);
            if !self.launcher.mirrors() {
                self.launcher.start_sides(ledger, replica)?;
            }
        }
        if let Some(ledger) = self.unsighted.take_if(|ledger| replica.has_started(*ledger)) {
            self.launcher.additions.note(Sighting::of(replica, ledger))?;
        }
        self.load.turn(now.monotonic).into_iter().for_each(|busiest| replica.give_way(busiest));
        Ok(news || served == REQUESTS_PER_TURN_MAX)
    }

    fn take_inputs(&mut self, replica: &mut Replica, tools: &Kit, events: &mut Vec<Event>) {
        let now = self.now();
        for message in self.own_messages.drain(..) {
            replica.receive(self.identity, message, now);
        }
        for event in self.mailbox.take_forwarded().into_iter().chain(events.drain(..)) {
            match event {
                Event::Frame(from, frame) => self.receive(replica, tools, (from, &frame), now),
                Event::Down(peer) => {
                    replica.peer_down(peer, now);
                    self.hook.peer_down(&peer);
                }
            }
        }
        if let Some(manifest) = self.storage.finished_snapshot() {
            replica.snapshot_written(manifest, now);
        }
    }

    fn receive(&mut self, replica: &mut Replica, tools: &Kit, (from, frame): (Identity, &Bytes), now: Now) {
        let totals = &self.launcher.shared.metrics.totals;
        // The link may know the peer from another partition.
        if frame.len() > UNKNOWN_PEER_BYTES_MAX && !self.peers.knows(&from) && !replica.knows(&from) {
            totals.peer_messages_dropped.inc();
            return;
        }
        match borsh::from_slice(frame) {
            Ok(message) => {
                self.stopwatch.note(Step::of_input(&message));
                if matches!(message, Message::Proposal(_)) && replica.relays() {
                    self.frames.keep(&message, frame);
                }
                if !tools.rate_limiter.deliver(replica, from, message, now) {
                    totals.peer_messages_dropped.inc();
                }
            }
            Err(error) => {
                totals.peer_messages_malformed.inc();
                tracing::debug!(peer = %from, %error, "cannot decode a message");
            }
        }
        self.peers.heard(from, replica, tools);
    }

    /// Sends first, and then tells the hook. Returns whether that calls for a turn, as a convoy's block doesn't while no client
    /// waits here. Reads turn fresh only just before the hook's own.
    fn handle_outputs(&mut self, replica: &mut Replica, tools: &Kit) -> Result<bool> {
        replica.disk_mut().check().map_err(anyhow::Error::msg)?;
        self.last_votes.iter_mut().try_for_each(|votes| votes.shrink(replica))?;
        let changed = self.peers.update(replica, &self.launcher.newest_sets, tools);
        self.keeper.turn(replica, changed, self.started.elapsed());
        if changed {
            self.launcher.data.claim_handovers(self.id)?;
            self.launcher.notice_membership(replica.sets())?;
        }
        self.show_openings(replica.sets(), changed);
        let mut news = Vec::new();
        for output in replica.outputs() {
            self.stopwatch.note(Step::of_output(&output));
            match output {
                Output::Send { to, message, durable: true } => self.storage.hold(replica.disk_mut(), (to, message)),
                Output::Send { to, message, durable: false } => self.send(tools, (to, message)),
                Output::Row(row) => self.launcher.post_row(row),
                Output::Snapshot(job) => self.storage.start_snapshot(job, replica.disk_mut().pieces())?,
                other => news.push(other),
            }
        }
        let now = self.now();
        tools.flush();
        let may_wait = !replica.relays();
        self.storage.write(replica.disk_mut(), tools.journal.as_ref(), may_wait, now.monotonic)?;
        self.release_synced(replica, tools)?;
        // An archive casts no vote, and nor does a repaired validator in a quiet partition.
        self.has_decided |= news.iter().any(|output| matches!(output, Output::Decided { .. }));
        let store = replica.disk_mut();
        if self.has_decided && !self.launcher.mirrors() && (!store.is_new() || store.completed() > Default::default()) {
            self.record_log();
        }
        for output in &news {
            if let Output::Executed { block, authors, .. } = output {
                self.users.note_block(authors, block.header.draft.time_ms, self.started + now.monotonic);
                self.load.on_block(block.size(), block.header.draft.time_ms);
            }
            if let Output::Noted(Note::DivergedWithoutSnapshot(height)) = output {
                self.diverged_at = Some(*height);
            }
            if let Output::Evidence(evidence) = output {
                self.launcher.accuse(Accusation::new(evidence.clone(), replica.app().network()));
            }
            self.kinds.observe(output);
            self.report.observe(replica, output);
            self.relayer.iter_mut().for_each(|relayer| relayer.observe(output));
            self.hook.output(replica, output, now);
        }
        let is_light = || replica.is_lent() && !self.hook.awaits_blocks();
        Ok(news.iter().any(|output| match output {
            Output::Executed { .. } => !is_light(),
            other => !matches!(other, Output::ReadsFresh),
        }))
    }

    fn show_openings(&mut self, sets: &Sets, have_changed: bool) {
        let all = sets.ledgers().iter().filter_map(|&ledger| Some((sets.opening(ledger)?, sets.latest(ledger))));
        let signed = all.filter(|(opening, _)| !opening.is_unsigned_opening());
        if self.id.is_opened() && (have_changed || signed.clone().count() != self.openings_shown) {
            let sides = Vec::from_iter(signed.map(|(opening, latest)| (opening.clone(), latest.clone())));
            self.openings_shown = sides.len();
            self.launcher.shared.begun.lock().insert(self.id, sides);
        }
    }

    fn record_log(&mut self) {
        if !std::mem::replace(&mut self.is_recorded, true) {
            self.launcher.note_log(self.id);
        }
    }

    fn release_synced(&mut self, replica: &mut Replica, tools: &Kit) -> Result<()> {
        while let Some(letter) = self.storage.release(replica.disk_mut()) {
            if let (Some(last_votes), Message::Vote(vote, _)) = (&mut self.last_votes, &letter.1) {
                last_votes.note(replica, vote)?;
                self.record_log();
            }
            self.send(tools, letter);
        }
        tools.flush();
        Ok(())
    }

    fn send(&mut self, tools: &Kit, (mut to, message): Letter) {
        let is_for_me = to.extract_if(.., |peer| *peer == self.identity).count() > 0;
        self.kinds.sent(&message, to.len());
        self.stopwatch.note(Step::of_sent(&message));
        if !to.is_empty() {
            let is_piece = matches!(message, Message::Piece(_) | Message::ExportedPiece(_));
            let frame = self.frames.encode(&message);
            tools.links.lock().send(self.id, if is_piece { Lane::Bulk } else { Lane::Prompt }, to, &frame);
        }
        self.own_messages.extend(is_for_me.then_some(message));
    }

    fn exchange_parcels(&mut self, replica: &mut Replica, now: Now) {
        let Some(relayer) = &mut self.relayer else { return };
        // Every pull is acknowledged to its base chain, whose other validators leave that to the leader at first.
        let collects = replica.base_term().is_some() && !(replica.is_leader() || replica.is_dormant());
        self.launcher.take_parcels(self.id, collects).for_each(|parcel| relayer.accept(parcel));
        for (to, parcel) in relayer.turn(replica, now.monotonic) {
            self.launcher.leave_parcel(to, parcel);
        }
    }
}
