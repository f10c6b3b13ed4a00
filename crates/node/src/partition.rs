//! The loop of one partition's thread.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Acquire;
use std::sync::mpsc::Receiver;
use std::sync::{Arc, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use chimera_consensus::{History, Message, Note, Now, Output, Timing};
use chimera_inventory::{ColdStorage, HOT_CHUNKS_DEFAULT, Inventory, SIDE_BYTES_DEFAULT, SNAPSHOT_WORK_DEFAULT};
use chimera_net::{Endpoint, Event, Lane};
use chimera_store::{Durability, OsDirectory, Store};
use chimera_types::{Disk, Hash, Height, Identity, LedgerId, PartitionId};
use parking_lot::{ArcMutexGuard, RawMutex};

use crate::additions::Sighting;
use crate::former::Former;
use crate::frames::Frames;
use crate::handover_store::{DiskHandovers, FOREIGN_BYTES_MAX};
use crate::kinds::KindCounter;
use crate::last_votes::LastVotes;
use crate::launcher::Launcher;
use crate::load::Load;
use crate::old_handovers::Keeper;
use crate::peers::Peers;
use crate::rate_limiter::RateLimiter;
use crate::report::Report;
use crate::storage::{Letter, Storage};
use crate::{Hook, Relayer, Replica, SharedReplica, random};

const REQUESTS_PER_TURN_MAX: usize = 1_024;
/// How long a partition that a peer woke may take to learn that this validator is one of its members.
const PROBATION: Duration = Duration::from_secs(60);

pub(crate) struct Partition<H: Hook> {
    id: PartitionId,
    launcher: Arc<Launcher<H>>,
    identity: Identity,
    started: Instant,
    replica: ArcMutexGuard<RawMutex, Replica>,
    endpoint: Endpoint,
    peers: Peers,
    keeper: Keeper,
    rate_limiter: RateLimiter,
    frames: Frames,
    storage: Storage,
    /// Only a validator has these two.
    relayer: Option<Relayer>,
    last_votes: Option<LastVotes>,
    /// A validator's base chain: its ledger, until it has caught up.
    unsighted: Option<LedgerId>,
    hook: H,
    requests: Receiver<H::Request>,
    report: Report,
    load: Load,
    /// Messages from the replica to itself.
    own_messages: Vec<Message>,
    kinds: KindCounter,
    diverged_at: Option<Height>,
    has_cleared_former: bool,
    /// By ledger, the last dropped block for which a copy of the folder was kept.
    kept_drops: BTreeMap<LedgerId, Hash>,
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

fn open_replica<H: Hook>(
    launcher: &Launcher<H>,
    partition: PartitionId,
    handovers: &Arc<DiskHandovers>,
    started: Instant,
) -> Result<Replica> {
    let (duties, config) = (launcher.shared.duties(), &launcher.config);
    let network = duties.network.clone();
    let durability = if launcher.mirrors() { Durability::Lazy } else { Durability::Synced };
    let keys = duties.role.accounts_in(partition);
    let roles: Vec<_> = keys.iter().map(|(author, key)| (author.clone(), key.identity())).collect();
    let path = match launcher.mirrors() {
        false => launcher.data.store(partition)?,
        true => launcher.data.mirror_store(partition, &roles, handovers.clone())?,
    };
    let timing = Timing::of(&network, partition, config.block_interval_ms.map(Duration::from_millis));
    let store = Store::open_in(Arc::new(OsDirectory::open(&path)?.with_zeros_ahead(!timing.on_one_host)), durability)?;
    let seed = random()?;
    let inventory = chimera_inventory::Config {
        seed: std::array::from_fn(|i| seed[i]),
        keep_receipts: true,
        snapshot_work: SNAPSHOT_WORK_DEFAULT,
        side_bytes_max: SIDE_BYTES_DEFAULT,
        quota_bytes: chimera_types::QUOTA_BYTES,
        cold: Some(ColdStorage { piece_store: Arc::new(store.pieces()), hot_chunks: HOT_CHUNKS_DEFAULT }),
    };
    let app = match launcher.mirrors() {
        false => Inventory::new(network.clone(), partition, inventory),
        true => Inventory::mirror(network.clone(), partition, inventory, roles),
    };
    let mut checkpoint = handovers.newest()?;
    checkpoint.extend(launcher.checkpoint.iter().flat_map(|given| given.steps(&network, partition)).cloned());
    let config = chimera_consensus::Config {
        history: History { store: handovers.clone(), checkpoint, ..History::default() },
        network,
        partition,
        secret: launcher.secret.clone(),
        accounts: keys.iter().map(|(_, key)| key.clone()).collect(),
        permit: duties.role.permit(),
        region: config.region.clone().unwrap_or_default(),
        nonce: Hash(random()?),
        seeds: config.seeds.iter().map(|seed| seed.identity).collect(),
        timing,
    };
    let opened = Replica::open(config, app, store, read_clocks(started));
    opened.with_context(|| format!("cannot open {}", path.display()))
}

impl<H: Hook> Partition<H> {
    pub fn open(
        launcher: Arc<Launcher<H>>,
        id: PartitionId,
        endpoint: Endpoint,
        requests: Receiver<H::Request>,
    ) -> Result<Partition<H>> {
        let (shared, started) = (&launcher.shared, Instant::now());
        launcher.data.claim_handovers(id)?;
        let (path, served) = (launcher.data.handovers_path(id), shared.duties().served.iter().copied().collect());
        let handovers = Arc::new(DiskHandovers::open(path, served, FOREIGN_BYTES_MAX, shared.shutdown.clone())?);
        let mut replica = SharedReplica::new(open_replica(&launcher, id, &handovers, started)?.into()).lock_arc();
        let open_votes = || LastVotes::open(launcher.data.path(), &mut replica, read_clocks(started));
        let last_votes = launcher.validates().then(open_votes).transpose()?;
        let unsighted = match replica.sets().ledgers() {
            &[ledger] if launcher.validates() => Some(ledger),
            _ => None,
        };
        let keeper = Keeper::new(handovers, &replica);
        shared.handovers.write().unwrap_or_else(PoisonError::into_inner).insert(id, keeper.handovers.clone());
        tracing::info!(seconds = started.elapsed().as_secs_f64(), "opened the log");
        let meters = shared.metrics.of(&shared.network().partition_name(id));
        Ok(Partition {
            id,
            identity: shared.identity,
            started,
            hook: (launcher.make_hook)(id, &mut replica),
            replica,
            peers: Peers::new(launcher.config.seeds.clone()),
            keeper,
            rate_limiter: RateLimiter::default(),
            frames: Frames::default(),
            storage: Storage::start(shared.shutdown.clone(), endpoint.waker(), meters.clone())?,
            endpoint,
            relayer: launcher.validates().then(|| Relayer::new(shared.identity)),
            last_votes,
            unsighted,
            requests,
            report: Report::new(meters, id, shared.connected.clone()),
            load: Load::new(shared.loads.clone(), id),
            own_messages: Vec::new(),
            kinds: shared.metrics.kinds.counter(shared.identity, shared.network().ledgers_of(id).len()),
            diverged_at: None,
            has_cleared_former: !launcher.mirrors(),
            kept_drops: BTreeMap::new(),
            launcher,
        })
    }

    /// Runs until the node ends, this validator turns out to have no business here, or the replica must be opened again.
    pub fn run(mut self) -> Result<()> {
        self.hook.share(ArcMutexGuard::mutex(&self.replica));
        let outcome = ColdStorage::guard(|| self.repeat_turns()).unwrap_or_else(|problem| {
            tracing::error!("{problem}; reading the state from the disk again, which repairs it. Check the disk");
            Ok(())
        });
        drop(self.hook);
        let replica = ArcMutexGuard::into_arc(self.replica);
        self.storage.finish();
        outcome?;
        // After a failed write the store hands out no more jobs, so this then writes nothing.
        Ok(Arc::into_inner(replica).expect("the hook has let go").into_inner().into_disk().close()?)
    }

    fn repeat_turns(&mut self) -> Result<()> {
        let (mut events, mut probation_end) = (Vec::new(), Some(self.now().monotonic + PROBATION));
        while !self.launcher.shared.shutdown.has_ended() {
            self.tend_former()?;
            let unfinished = self.turn()?;
            let now = self.started.elapsed();
            if probation_end.take_if(|end| *end <= now).is_some() && !self.launcher.is_wanted(self.id) {
                tracing::info!("stopping: this validator is in none of the partition's ledgers");
                break;
            }
            if must_start_afresh(&self.replica) {
                tracing::info!("starting afresh: a key is accepted again, or the snapshot on the disk is damaged");
                return self.launcher.data.disown_mirror(self.id);
            }
            if self.storage.has_found_wrong_memory() {
                tracing::error!(
                    "the state differs from the snapshot on the disk, and is read from that again; check the memory"
                );
                break;
            }
            if self.diverged_at.take().is_some_and(|height| self.launcher.is_new_divergence(self.id, height)) {
                tracing::info!("reading the state from the disk again");
                break;
            }
            let due = if unfinished { now } else { self.deadline() };
            self.take_inputs_until(due, &mut events)?;
        }
        Ok(())
    }

    /// A follower stops only if all ledgers have dropped its blocks, or a faulty one could stop it. If just some have, it
    /// keeps a copy before it fetches what replaces them.
    fn tend_former(&mut self) -> Result<()> {
        if self.launcher.validates() {
            return Ok(());
        }
        let (replica, former) = (&*self.replica, || Former::of(&self.launcher.data.store_path(self.id)));
        for &ledger in replica.sets().ledgers() {
            let last = replica.decided(ledger).1;
            let moves_on = replica.has_dropped_blocks(ledger) && !replica.is_on_dropped_fork(ledger);
            if moves_on && self.kept_drops.insert(ledger, last) != Some(last) {
                former().keep_dropped(last)?;
            }
        }
        if !self.has_cleared_former && has_started(replica) {
            self.has_cleared_former = true;
            former().clear(replica.app().known_cuts(None).count > 0)?;
        }
        Ok(())
    }

    /// Returns as soon as an input calls for a turn. Most are votes, questions and finished syncs, which don't. The
    /// thread wakes on cold caches, where a turn that finds nothing to do costs more than any of those.
    fn take_inputs_until(&mut self, due: Duration, events: &mut Vec<Event>) -> Result<()> {
        loop {
            let until = self.storage.deadline(self.replica.disk_mut()).map_or(due, |write_at| write_at.min(due));
            let timeout = until.saturating_sub(self.started.elapsed()) * u32::from(self.own_messages.is_empty());
            ArcMutexGuard::unlocked(&mut self.replica, || self.endpoint.poll(Some(timeout), events))?;
            let called = self.endpoint.take_call();
            self.release_synced();
            self.endpoint.flush();
            self.take_inputs(events);
            let news = self.handle_outputs()?;
            if called || news || self.replica.wants_tick() || self.started.elapsed() >= due {
                return Ok(());
            }
        }
    }

    fn now(&self) -> Now {
        read_clocks(self.started)
    }

    fn deadline(&self) -> Duration {
        let relayer = self.relayer.as_ref().and_then(Relayer::deadline);
        [self.hook.deadline(), relayer].into_iter().flatten().fold(self.replica.deadline(), Duration::min)
    }

    /// Returns whether work is left for another turn at once.
    ///
    /// Outputs are handled after the inputs and after each of the two steps here, so that a relayed block doesn't wait
    /// for its execution, nor a vote for the clients' requests.
    fn turn(&mut self) -> Result<bool> {
        let now = self.now();
        self.hook.collect(&mut self.replica, now);
        self.replica.tick(now);
        self.handle_outputs()?;

        let now = self.now();
        if self.launcher.shared.partition_count.load(Acquire) > self.replica.app().network().partitions().len() {
            self.replica.app_mut().learn_of(self.launcher.shared.network());
        }
        self.exchange_parcels(now);
        let mut served = 0;
        for request in self.requests.try_iter().take(REQUESTS_PER_TURN_MAX) {
            self.hook.request(&mut self.replica, request, now);
            served += 1;
        }
        self.hook.turn(&mut self.replica, now);
        let news = self.handle_outputs()?;

        if let Some(ledger) = self.unsighted.take_if(|ledger| self.replica.has_started(*ledger)) {
            self.launcher.additions.note(Sighting::of(&self.replica, ledger))?;
        }
        self.storage.scrub(self.replica.disk_mut(), now.monotonic)?;
        self.report.turn(&self.replica, &self.endpoint, now.monotonic);
        self.load.turn(now.monotonic).into_iter().for_each(|busiest| self.replica.give_way(busiest));
        Ok(news || served == REQUESTS_PER_TURN_MAX)
    }

    fn take_inputs(&mut self, events: &mut Vec<Event>) {
        let now = self.now();
        for message in self.own_messages.drain(..) {
            self.replica.receive(self.identity, message, now);
        }
        for event in events.drain(..) {
            match event {
                Event::Frame(from, frame) => self.receive(from, &frame, now),
                Event::Down(peer) => {
                    self.replica.peer_down(peer, now);
                    self.hook.peer_down(&peer);
                }
            }
        }
        if let Some(manifest) = self.storage.finished_snapshot() {
            self.replica.snapshot_written(manifest, now);
        }
    }

    fn receive(&mut self, from: Identity, frame: &Bytes, now: Now) {
        match borsh::from_slice(frame) {
            Ok(message) => {
                if matches!(message, Message::Proposal(_)) && self.replica.relays() {
                    self.frames.keep(&message, frame);
                }
                if !self.rate_limiter.deliver(&mut self.replica, from, message, now) {
                    self.report.meters.peer_messages_dropped.inc();
                }
            }
            Err(error) => {
                self.report.meters.peer_messages_malformed.inc();
                tracing::debug!(peer = %from, %error, "cannot decode a message");
            }
        }
        self.peers.heard(from, &self.replica, &mut self.endpoint);
    }

    /// Sends first, and then tells the hook. Returns whether there was anything to tell.
    fn handle_outputs(&mut self) -> Result<bool> {
        self.replica.disk_mut().check().map_err(anyhow::Error::msg)?;
        self.last_votes.iter_mut().for_each(|votes| votes.forget_once_back(&self.replica));
        let changed = self.peers.update(&mut self.replica, &self.launcher.newest_sets, &mut self.endpoint);
        self.keeper.turn(&self.replica, changed, &self.launcher.shared.shutdown, self.replica.now().monotonic)?;
        if changed {
            self.launcher.data.claim_handovers(self.id)?;
            self.launcher.notice_membership(self.replica.sets())?;
        }
        let mut news = Vec::new();
        for output in self.replica.outputs() {
            match output {
                Output::Send { to, message, durable: true } => {
                    self.storage.hold(self.replica.disk_mut(), (to, message))
                }
                Output::Send { to, message, durable: false } => self.send((to, message)),
                Output::Snapshot(job) => self.storage.start_snapshot(job, self.replica.disk_mut().pieces())?,
                other => news.push(other),
            }
        }
        let now = self.now();
        self.endpoint.flush();
        let may_wait = !self.replica.relays();
        self.storage.write(self.replica.disk_mut(), may_wait, now.monotonic)?;
        self.release_synced();
        self.endpoint.flush();
        for output in &news {
            if let Output::Executed { block, .. } = output {
                self.load.on_block(block.size(), block.header.draft.time_ms);
            }
            if let Output::Noted(Note::DivergedWithoutSnapshot(height)) = output {
                self.diverged_at = Some(*height);
            }
            self.report.observe(&self.replica, output);
            self.relayer.iter_mut().for_each(|relayer| relayer.observe(output));
            self.hook.output(&mut self.replica, output, now);
        }
        Ok(!news.is_empty())
    }

    fn release_synced(&mut self) {
        while let Some(letter) = self.storage.release(self.replica.disk_mut()) {
            if let (Some(last_votes), Message::Vote(vote, _)) = (&mut self.last_votes, &letter.1) {
                last_votes.note(vote);
            }
            self.send(letter);
        }
    }

    fn send(&mut self, (to, message): Letter) {
        let is_piece = matches!(message, Message::Piece(_) | Message::ExportedPiece(_));
        let (mut frame, lane) = (None, if is_piece { Lane::Bulk } else { Lane::Prompt });
        for &peer in to.iter().filter(|peer| **peer != self.identity) {
            self.endpoint.send_in(lane, peer, frame.get_or_insert_with(|| self.frames.encode(&message)).clone());
        }
        let is_for_me = to.contains(&self.identity);
        self.kinds.sent(&message, to.len() - usize::from(is_for_me));
        self.own_messages.extend(is_for_me.then_some(message));
    }

    fn exchange_parcels(&mut self, now: Now) {
        let Some(relayer) = &mut self.relayer else { return };
        self.launcher.take_parcels(self.id).for_each(|parcel| relayer.accept(parcel));
        for (to, parcel) in relayer.turn(&mut self.replica, now.monotonic) {
            self.launcher.leave_parcel(to, parcel);
        }
    }
}
