//! Runs the process's [`Reads`] on a thread and links of its own, so that a question waits for no worker and wakes none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use chimera_consensus::{Now, Reads, Row};
use chimera_net::{Endpoint, Event, Trunk, Waker};
use chimera_types::{Height, Identity, LedgerId, PartitionId, encode};
use parking_lot::{Mutex, MutexGuard};

use crate::launcher::Launcher;
use crate::mailbox::Call;
use crate::{Handle, Hook, Replica, random};

pub(crate) struct SharedReads {
    reads: Mutex<Reads>,
    /// Never locked before `reads`.
    waiters: Mutex<Vec<Waiter>>,
    started: Instant,
    waker: Waker,
}

/// A linearizable read of many partitions, for which none of their replicas is woken.
pub struct Confirmation {
    shared: Arc<SharedReads>,
    read: Read,
    partitions: Arc<[PartitionId]>,
}

#[derive(Clone, Copy)]
struct Read {
    id: u64,
    /// Its word will do, without its partners'.
    ledger: Option<LedgerId>,
}

impl Read {
    fn height(self, reads: &Reads, partition: PartitionId) -> Option<Height> {
        match self.ledger {
            Some(ledger) => reads.confirmed_by(ledger, partition, self.id),
            None => reads.confirmed(partition, self.id),
        }
    }
}

struct Waiter {
    read: Read,
    partitions: Arc<[PartitionId]>,
    /// So many of the first are confirmed.
    count: usize,
    on_done: Box<dyn FnOnce() + Send>,
}

impl Confirmation {
    /// For each partition that all of its ledgers have confirmed by now, a height that includes all that they had decided.
    pub fn heights(&self) -> Vec<(PartitionId, Option<Height>)> {
        let reads = self.shared.reads.lock();
        self.partitions.iter().map(|&partition| (partition, self.read.height(&reads, partition))).collect()
    }
}

impl Drop for Confirmation {
    fn drop(&mut self) {
        self.shared.waiters.lock().retain(|waiter| !Arc::ptr_eq(&waiter.partitions, &self.partitions));
    }
}

impl<R> Handle<R> {
    /// Begins such a read. `on_done` must not block, and is called once all are confirmed.
    pub fn confirm(&self, partitions: Vec<PartitionId>, on_done: impl FnOnce() + Send + 'static) -> Confirmation {
        self.confirm_by(None, partitions, on_done)
    }

    /// The same, by the word of one of their ledgers, or for `None` of all.
    pub fn confirm_by(
        &self,
        ledger: Option<LedgerId>,
        partitions: Vec<PartitionId>,
        on_done: impl FnOnce() + Send + 'static,
    ) -> Confirmation {
        let (shared, partitions) = (self.0.reads.clone(), Arc::<[_]>::from(partitions));
        let read = Read { id: shared.reads.lock().begin(&partitions, shared.started.elapsed()), ledger };
        shared.waiters.lock().push(Waiter {
            read,
            partitions: partitions.clone(),
            count: 0,
            on_done: Box::new(on_done),
        });
        shared.waker.wake();
        Confirmation { shared, read, partitions }
    }
}

impl SharedReads {
    pub fn new(me: Identity, endpoint: &Endpoint) -> Result<SharedReads> {
        let seed = random()?;
        let reads = Reads::new(me, u64::from_le_bytes(std::array::from_fn(|i| seed[i])));
        Ok(SharedReads {
            reads: reads.into(),
            waiters: Mutex::default(),
            started: Instant::now(),
            waker: endpoint.waker(),
        })
    }

    pub fn attend(&self, replica: &mut Replica, now: Now) {
        self.reads.lock().attend(replica, now);
    }

    fn tell_waiters(&self, reads: &Reads) {
        let is_done = |Waiter { read, partitions, count, .. }: &mut Waiter| {
            *count += partitions[*count..].iter().take_while(|&&id| read.height(reads, id).is_some()).count();
            *count == partitions.len()
        };
        self.waiters.lock().extract_if(.., is_done).for_each(|waiter| (waiter.on_done)());
    }

    pub fn forget(&self, partition: PartitionId) {
        self.reads.lock().forget(partition);
    }
}

impl<H: Hook> Launcher<H> {
    /// The thread is woken only if that leaves it something to do sooner.
    pub fn post_row(&self, row: Row) {
        let shared = &self.shared.reads;
        let (mut reads, due) = (shared.reads.lock(), |reads: &Reads| reads.deadline().unwrap_or(Duration::MAX));
        let before = due(&reads);
        reads.post(row, shared.started.elapsed());
        shared.tell_waiters(&reads);
        let (is_wanted, turns) = (reads.has_messages() || due(&reads) < before, reads.take_turns());
        drop(reads);
        if is_wanted {
            shared.waker.wake();
        }
        self.ring(turns);
    }

    fn ring(&self, partitions: impl IntoIterator<Item = PartitionId>) {
        partitions.into_iter().filter_map(|partition| self.bell(partition)).for_each(|bell| bell.call(Call::Serve));
    }
}

pub(crate) fn run<H: Hook>(launcher: &Arc<Launcher<H>>, mut endpoint: Endpoint) -> Result<()> {
    let (SharedReads { reads, started, .. }, metrics) = (&*launcher.shared.reads, &launcher.shared.metrics);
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
            launcher.shared.reads.tell_waiters(&reads);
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
