//! Runs the process's [`Lookout`] on a thread and links of its own, so that no slow worker makes a peer seem dead.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use chimera_consensus::{Errands, Lookout};
use chimera_net::{Endpoint, Event, Trunk, Waker};
use chimera_types::{PartitionId, encode};
use parking_lot::{Condvar, Mutex};

use crate::launcher::Launcher;
use crate::partition::read_clocks;
use crate::partners::{Frame, Partners};
use crate::{Hook, Replica, random};

/// Waking for a pulse costs several times as much as reading it, and every process has one from every other each second. So
/// after pulses the thread *dozes*: it leaves its sockets alone for a while, and then reads all that have come.
const DOZE_PER_PEER: Duration = Duration::from_millis(2);
const DOZE_MAX: Duration = Duration::from_millis(125);

pub(crate) struct SharedLookout {
    lookout: Mutex<Lookout>,
    started: Instant,
    waker: Waker,
    /// Another thread has something for it, which ends a doze.
    is_wanted: Mutex<bool>,
    wanted: Condvar,
}

impl SharedLookout {
    pub fn new(endpoint: &Endpoint) -> Result<SharedLookout> {
        let (started, seed) = (Instant::now(), random()?);
        let lookout = Lookout::new(u64::from_le_bytes(std::array::from_fn(|i| seed[i])), started.elapsed());
        let (is_wanted, wanted) = Default::default();
        Ok(SharedLookout { lookout: lookout.into(), started, waker: endpoint.waker(), is_wanted, wanted })
    }

    pub fn attend(&self, replica: &mut Replica) {
        let mut lookout = self.lookout.lock();
        lookout.attend(replica, self.started.elapsed());
        if lookout.has_errands() {
            self.wake();
        }
    }

    pub fn set_loading(&self, is_loading: bool) {
        self.lookout.lock().set_loading(is_loading);
    }

    pub fn wake(&self) {
        self.waker.wake();
        *self.is_wanted.lock() = true;
        self.wanted.notify_one();
    }

    fn doze(&self, peers: usize, due: Duration) {
        let length = (DOZE_PER_PEER * peers as u32).min(DOZE_MAX).min(due.saturating_sub(self.started.elapsed()));
        self.wanted.wait_while_for(&mut self.is_wanted.lock(), |is_wanted| !*is_wanted, length);
    }

    pub fn forget(&self, partition: PartitionId) {
        self.lookout.lock().forget(partition, self.started.elapsed());
    }
}

pub(crate) fn run<H: Hook>(launcher: &Arc<Launcher<H>>, mut endpoint: Endpoint) -> Result<()> {
    let (shared, contacts) = (&launcher.lookout, launcher.contacts.subscribe(endpoint.waker()));
    launcher.shared.shutdown.wake_at_end(Trunk::Process, Some(endpoint.waker()));
    let mut partners = Partners::new(launcher.shared.identity, launcher.shared.lineages.clone());
    let (mut events, mut tidings, mut last_occasion) = (Vec::new(), Vec::new(), None);
    while !launcher.shared.shutdown.has_ended() {
        *shared.is_wanted.lock() = false;
        let (event_count, mut pulse_count) = (events.len(), 0);
        for event in events.drain(..) {
            match event {
                Event::Frame(from, frame) => match borsh::from_slice(&frame) {
                    Ok(Frame::Pulse(pulse)) => {
                        pulse_count += 1;
                        shared.lookout.lock().receive(from, pulse, shared.started.elapsed());
                    }
                    Ok(news) => tidings.extend(Some(from).zip(partners.receive(launcher, from, news))),
                    Err(_) => _ = launcher.shared.metrics.totals.peer_messages_malformed.inc(),
                },
                Event::Down(peer) => shared.lookout.lock().peer_down(peer),
            }
        }
        shared.set_loading(launcher.pools.openers.has_queue());
        let (Errands { pulses, turns }, due) = {
            let mut lookout = shared.lookout.lock();
            lookout.tick(read_clocks(shared.started));
            (lookout.errands(), lookout.deadline())
        };
        // Validators that have handed over may be stopped within a pulse.
        let occasion = (due, launcher.shared.lineages.version());
        let mut invitations = Vec::new();
        if last_occasion.replace(occasion) != Some(occasion) {
            invitations = partners.invitations(launcher, shared.started.elapsed());
            tidings.extend(partners.calls(launcher, shared.started.elapsed()));
        }
        contacts.apply(&mut endpoint);
        let pulses = pulses.into_iter().map(|(peer, pulse)| (peer, Frame::Pulse(pulse)));
        let invitations = invitations.into_iter().map(|(peer, invitation)| (peer, Frame::Invitation(invitation)));
        for (peer, frame) in pulses.chain(invitations).chain(tidings.drain(..)) {
            if !endpoint.is_backlogged(&peer) {
                endpoint.send(peer, encode(&frame).into());
            }
        }
        turns.into_iter().filter_map(|partition| launcher.bell(partition)).for_each(|bell| bell.ring());
        if pulse_count > 0 && pulse_count == event_count {
            endpoint.flush();
            shared.doze(endpoint.connection_count(), due);
        }
        endpoint.poll(Some(due.saturating_sub(shared.started.elapsed())), &mut events)?;
        endpoint.take_call();
    }
    launcher.shared.shutdown.wake_at_end(Trunk::Process, None);
    Ok(())
}
