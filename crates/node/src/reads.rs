//! Runs the process's [`Reads`] on a thread and links of its own, so that a question waits for no worker and wakes none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use chimera_consensus::{Now, Reads, Row};
use chimera_net::{Endpoint, Event, Trunk, Waker};
use chimera_types::{Identity, PartitionId, encode};
use parking_lot::{Mutex, MutexGuard};

use crate::launcher::Launcher;
use crate::{Hook, Replica, random};

pub(crate) struct SharedReads {
    reads: Mutex<Reads>,
    started: Instant,
    waker: Waker,
}

impl SharedReads {
    pub fn new(me: Identity, endpoint: &Endpoint) -> Result<SharedReads> {
        let seed = random()?;
        let reads = Reads::new(me, u64::from_le_bytes(std::array::from_fn(|i| seed[i])));
        Ok(SharedReads { reads: reads.into(), started: Instant::now(), waker: endpoint.waker() })
    }

    pub fn attend(&self, replica: &mut Replica, now: Now) {
        self.reads.lock().attend(replica, now);
    }

    pub fn forget(&self, partition: PartitionId) {
        self.reads.lock().forget(partition);
    }
}

impl<H: Hook> Launcher<H> {
    /// Lets a worker change the reads. Their thread is woken only if that leaves it something to do sooner.
    fn change_reads(&self, change: impl FnOnce(&mut Reads, Duration)) {
        let mut reads = self.reads.reads.lock();
        let due = |reads: &Reads| reads.deadline().unwrap_or(Duration::MAX);
        let before = due(&reads);
        change(&mut reads, self.reads.started.elapsed());
        let (is_wanted, turns) = (reads.has_messages() || due(&reads) < before, reads.take_turns());
        drop(reads);
        if is_wanted {
            self.reads.waker.wake();
        }
        self.ring(turns);
    }

    pub fn post_row(&self, row: Row) {
        self.change_reads(|reads, now| reads.post(row, now));
    }

    fn ring(&self, partitions: impl IntoIterator<Item = PartitionId>) {
        partitions.into_iter().filter_map(|partition| self.bell(partition)).for_each(|bell| bell.ring());
    }
}

pub(crate) fn run<H: Hook>(launcher: &Arc<Launcher<H>>, mut endpoint: Endpoint) -> Result<()> {
    let (SharedReads { reads, started, .. }, metrics) = (&launcher.reads, &launcher.shared.metrics);
    let (contacts, mut events) = (launcher.contacts.subscribe(endpoint.waker()), Vec::new());
    launcher.shared.shutdown.wake_at_end(Trunk::Reads, Some(endpoint.waker()));
    while !launcher.shared.shutdown.has_ended() {
        contacts.apply(&mut endpoint);
        for event in events.drain(..) {
            match event {
                Event::Frame(from, frame) => {
                    metrics.totals.peer_messages_received.inc();
                    metrics.totals.peer_received_bytes.inc_by(frame.len() as u64);
                    let Ok(message) = borsh::from_slice(&frame) else {
                        metrics.totals.peer_messages_malformed.inc();
                        continue;
                    };
                    let mut reads = reads.lock();
                    reads.receive((from, endpoint.knows(&from)), message, started.elapsed());
                    // A vote may be waiting to write its row.
                    MutexGuard::unlock_fair(reads);
                }
                Event::Down(peer) => reads.lock().peer_down(peer, started.elapsed()),
            }
        }
        let (messages, turns, due) = {
            let mut reads = reads.lock();
            reads.tick(started.elapsed());
            (reads.take_messages(), reads.take_turns(), reads.deadline())
        };
        launcher.ring(turns);
        // A replica may have named a validator since.
        contacts.apply(&mut endpoint);
        for (peer, message) in messages {
            let frame = encode(&message);
            metrics.kinds.note_sent((&message).into());
            metrics.totals.peer_messages_sent.inc();
            metrics.totals.peer_sent_bytes.inc_by(frame.len() as u64);
            endpoint.send(peer, frame.into());
        }
        endpoint.poll(due.map(|due| due.saturating_sub(started.elapsed())), &mut events)?;
        endpoint.take_call();
    }
    launcher.shared.shutdown.wake_at_end(Trunk::Reads, None);
    Ok(())
}
