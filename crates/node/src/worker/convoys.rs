//! Drives the convoy engine, on the common worker.
//!
//! A signal is a frame of that worker's trunk which begins with [`MARK`] in place of a partition's tag.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use chimera_consensus::BEAT;
use chimera_consensus::convoy::{Checked, Conduct, Convoys, Fleet, Signal, Signed, Slice};
use chimera_inventory::Inventory;
use chimera_store::{Store, Ticket};
use chimera_types::{Hash, Identity, LedgerId, PartitionId, encode};
use parking_lot::Mutex;

use super::crew::Crew;
use super::{Porch, Resident, Worker};
use crate::journals::SharedLog;
use crate::launcher::Launcher;
use crate::mailbox::Bell;
use crate::partition::read_clocks;
use crate::rate_limiter::Sender;
use crate::{Hook, Replica, random};

/// No tag begins with it.
const MARK: u8 = u8::MAX;

/// What a process's threads share with its engine.
pub(crate) struct Harbor {
    /// The engine hands its own time to the replicas, so all have one clock.
    pub started: Instant,
    terms: Mutex<BTreeMap<LedgerId, u32>>,
    /// What each base chain has yet to be told of its leader.
    conduct: Mutex<BTreeMap<PartitionId, BTreeSet<Conduct>>>,
    pub is_captain: AtomicBool,
}

impl Harbor {
    pub fn new() -> Harbor {
        let (terms, conduct, is_captain) = Default::default();
        Harbor { started: Instant::now(), terms, conduct, is_captain }
    }

    pub fn take_conduct(&self, chain: PartitionId) -> BTreeSet<Conduct> {
        self.conduct.lock().remove(&chain).unwrap_or_default()
    }

    pub fn post_term(&self, ledger: LedgerId, term: u32, engine: &Porch<impl Hook>) {
        if self.terms.lock().insert(ledger, term) != Some(term) {
            engine.desk.calls.waker.wake();
        }
    }
}

/// What waits between the engine's ticks.
#[derive(Default)]
pub(super) struct Quay {
    votes: Vec<Votes>,
    checks: Vec<Receiver<Checked>>,
    own_signals: Vec<Signal>,
}

/// They leave once they are both signed and synced.
struct Votes {
    signed: Receiver<Signed>,
    partitions: Vec<PartitionId>,
    /// The tickets of the logs that aren't known to be synced.
    unsynced: Vec<(PartitionId, Ticket)>,
}

struct Residents<'a, H: Hook>(&'a mut BTreeMap<PartitionId, Resident<H>>, &'a Crew);

impl<H: Hook> Residents<'_, H> {
    fn note_cargo(&mut self, signal: &Signal, is_own: bool) {
        let Signal::Slice(slice) = signal else { return };
        for cargo in &slice.cargo {
            self.0.get_mut(&cargo.partition).into_iter().for_each(|it| it.partition.note_cargo(cargo, is_own));
        }
    }
}

impl<H: Hook> Fleet for Residents<'_, H> {
    type App = Inventory;
    type Disk = Store;

    fn visit<T>(&mut self, id: PartitionId, step: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        self.0.get_mut(&id)?.partition.lend(step)
    }

    fn visit_each<I: Send, T: Send>(
        &mut self,
        inputs: Vec<(PartitionId, I)>,
        step: impl Fn(&mut Replica, I) -> T + Sync,
    ) -> Vec<Option<T>> {
        let lend = |resident: &mut Resident<H>, input| resident.partition.lend(|replica| step(replica, input));
        self.1.each(self.0, inputs, lend).into_iter().map(Option::flatten).collect()
    }
}

pub(super) fn engine(launcher: &Launcher<impl Hook>) -> Result<Convoys> {
    let beat = launcher.config.block_interval_ms.map_or(BEAT, Duration::from_millis);
    Ok(Convoys::new(launcher.shared.network(), launcher.secret.clone(), Hash(random()?), beat))
}

impl<H: Hook> Worker<H> {
    /// Returns whether the frame was the engine's.
    pub(super) fn take_signal(&mut self, from: Identity, frame: &Bytes) -> bool {
        let (Some(convoys), [MARK, signal @ ..]) = (&mut self.tools.convoys, &frame[..]) else { return false };
        let now = read_clocks(self.launcher.harbor.started);
        // What a signal costs is metered on this thread.
        let (fleet, totals) =
            (&mut Residents(&mut self.residents, &Crew::default()), &self.launcher.shared.metrics.totals);
        match borsh::from_slice(signal) {
            Ok(signal) if convoys.is_routine(fleet, from, &signal, now) => {
                fleet.note_cargo(&signal, false);
                convoys.receive(fleet, from, signal, now);
            }
            Ok(signal) => {
                let sender = Sender::of(convoys.is_voter(&from), self.tools.links.endpoint.knows(&from));
                if !self.tools.rate_limiter.meter(from, sender, || convoys.receive_at_once(fleet, from, signal, now)) {
                    totals.peer_messages_dropped.inc();
                }
            }
            Err(_) => _ = totals.peer_messages_malformed.inc(),
        }
        true
    }

    pub(super) fn take_terms(&mut self) {
        let (Some(convoys), harbor) = (&mut self.tools.convoys, &self.launcher.harbor) else { return };
        let now = read_clocks(harbor.started);
        harbor.terms.lock().iter().for_each(|(&ledger, &term)| convoys.set_base_term(ledger, term, now));
    }

    /// A stopped partition's tickets are of another store than its next opening has.
    pub(super) fn drop_from_convoys(&mut self, id: PartitionId) {
        self.tools.convoys.iter_mut().for_each(|convoys| convoys.forget(id));
        self.quay.votes.retain(|votes| !votes.partitions.contains(&id));
    }

    pub(super) fn convoys_due(&self) -> Option<Instant> {
        let convoys = self.tools.convoys.as_ref()?;
        let is_due = convoys.has_errands() || !self.quay.own_signals.is_empty();
        self.launcher.harbor.started.checked_add(if is_due { Duration::ZERO } else { convoys.deadline() })
    }

    /// A convoy is passed on before it is executed.
    pub(super) fn run_convoys(&mut self) -> Result<()> {
        self.release_signed()?;
        self.run_errands()?;
        let (Some(convoys), now) = (&mut self.tools.convoys, read_clocks(self.launcher.harbor.started)) else {
            return Ok(());
        };
        self.quay.checks.retain(|check| check.try_recv().map(|checked| convoys.on_checked(checked)).is_err());
        let fleet = &mut Residents(&mut self.residents, &self.crew);
        for signal in self.quay.own_signals.drain(..) {
            convoys.receive(fleet, self.launcher.shared.identity, signal, now);
        }
        if convoys.deadline() <= now.monotonic {
            convoys.tick(fleet, now);
            self.launcher.harbor.is_captain.store(convoys.is_captain(), Relaxed);
        }
        self.run_errands()?;
        self.write_journal()
    }

    fn run_errands(&mut self) -> Result<()> {
        let Some(mut errands) = self.tools.convoys.as_mut().filter(|it| it.has_errands()).map(Convoys::errands) else {
            return Ok(());
        };
        errands.sends.into_iter().for_each(|(to, signal)| self.send_signal(to, signal));
        self.tools.links.flush();
        for (chain, conduct) in errands.conduct {
            self.launcher.harbor.conduct.lock().entry(chain).or_default().insert(conduct);
            self.launcher.bell(chain).inspect(Bell::ring);
        }
        let now = Instant::now();
        let (pools, waker) = (&self.launcher.pools, &self.calls.waker);
        let checks = errands.checks.into_iter().map(|check| pools.checkers.compute(|| check.run(), waker.clone()));
        self.quay.checks.extend(checks);
        for signing in errands.signings {
            let casts = Vec::from_iter(signing.votes().map(|(id, statement)| (id, statement.clone())));
            let signed = self.launcher.pools.signers.compute(|| signing.run(), self.calls.waker.clone());
            let (partitions, kit) = (Vec::from_iter(casts.iter().map(|(id, _)| *id)), self.tools.kit());
            let synced = self.crew.each(&mut self.residents, casts, |it, vote| it.partition.sync_vote(&vote, &kit));
            let mut unsynced = Vec::new();
            for (&id, synced) in partitions.iter().zip(synced) {
                let Some((ticket, due)) = synced.transpose()?.flatten() else { continue };
                unsynced.push((id, ticket));
                errands.turns.remove(&id);
                self.schedule(id, due);
                self.stir(id, now);
            }
            if unsynced.len() == partitions.len() {
                self.quay.votes.push(Votes { signed, partitions, unsynced });
            }
        }
        errands.turns.into_iter().for_each(|id| self.call(id, None));
        Ok(())
    }

    pub(super) fn write_journal(&mut self) -> Result<()> {
        self.tools.journal.iter_mut().try_for_each(SharedLog::write)?;
        self.release_signed()
    }

    /// Sends the signatures whose votes are all synced.
    fn release_signed(&mut self) -> Result<()> {
        let mut ready = Vec::new();
        self.quay.votes.retain_mut(|Votes { signed, unsynced, .. }| {
            while unsynced.pop_if(|(id, ticket)| self.residents[id].partition.is_synced(*ticket)).is_some() {}
            !(unsynced.is_empty() && signed.try_recv().map(|signed| ready.push(signed)).is_ok())
        });
        for Signed { votes, sends } in ready {
            for (id, vote) in &votes {
                self.residents.get_mut(id).into_iter().try_for_each(|resident| resident.partition.note_vote(vote))?;
            }
            sends.into_iter().for_each(|(to, signal)| self.send_signal(vec![to], signal));
        }
        self.tools.links.flush();
        Ok(())
    }

    fn send_signal(&mut self, mut to: Vec<Identity>, signal: Signal) {
        let shared = &self.launcher.shared;
        if matches!(&signal, Signal::Slice(Slice { head, seals, .. })
            if head.id.captain == shared.identity && seals.iter().any(|(set, _)| *set == head.anchor))
        {
            Residents(&mut self.residents, &self.crew).note_cargo(&signal, true);
        }
        let is_for_me = to.extract_if(.., |peer| *peer == shared.identity).count() > 0;
        if !to.is_empty() {
            shared.metrics.kinds.count_messages((&signal).into(), to.len());
            let frame = Bytes::from(encode(&(MARK, &signal)));
            to.into_iter().for_each(|peer| self.tools.links.endpoint.send(peer, frame.clone()));
        }
        self.quay.own_signals.extend(is_for_me.then_some(signal));
    }
}
