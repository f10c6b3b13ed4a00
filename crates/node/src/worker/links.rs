//! A worker's links, as its partitions use them.
//!
//! A busy partition sends on its own trunk to the peers that have one too, and through its common worker to the others. It
//! finds out which those are by dialling them now and then. So no two processes need agree on what is busy.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use chimera_net::{Endpoint, Event, Lane, SEND_QUEUE_BYTES_MAX, tag};
use chimera_types::{Identity, PartitionId};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;

use crate::contacts::{Contact, Subscription};
use crate::frames::Frame;
use crate::mailbox::Calls;

/// How often a replica is told whose frames are arriving.
pub(crate) const ARRIVALS_INTERVAL: Duration = Duration::from_millis(100);
const SEEK_INTERVAL: Duration = Duration::from_secs(5);

/// What other threads leave for a common worker's links.
pub(crate) struct Desk {
    pub calls: Arc<Calls>,
    /// Tagged frames of busy partitions, and their bytes.
    outgoing: Mutex<(Vec<Outgoing>, usize)>,
    /// Peers to dial ahead of need.
    pub(super) sought: Mutex<Vec<Contact>>,
    arriving: Mutex<BTreeSet<Identity>>,
}

type Outgoing = (PartitionId, Lane, Vec<Identity>, Bytes);

impl Desk {
    pub fn new(calls: Arc<Calls>) -> Desk {
        Desk { calls, outgoing: Mutex::default(), sought: Mutex::default(), arriving: Mutex::default() }
    }
}

pub(crate) struct Links {
    pub(super) endpoint: Endpoint,
    /// On a common trunk, everyone is known whom any partition knows.
    common: Option<(Subscription, Arc<Desk>)>,
    detour: Option<Detour>,
    /// The partitions that have exchanged frames with each peer since its link last broke. Only they hear of the next break.
    talkers: HashMap<Identity, HashSet<PartitionId>>,
    /// Breaks that concerned a partition, and have yet to be counted.
    pub(super) breaks: u64,
    arriving: (BTreeSet<Identity>, Instant),
}

/// A busy partition's way to the peers that lack its trunk.
struct Detour {
    desk: Arc<Desk>,
    /// Those that were dialled since that time.
    sought: (HashSet<Identity>, Instant),
    /// Those for whom the desk had no room.
    lost: BTreeSet<Identity>,
    is_for_all: bool,
}

impl Links {
    pub(super) fn of_base_chain(endpoint: Endpoint) -> Links {
        let arriving = (BTreeSet::new(), Instant::now());
        Links { endpoint, common: None, detour: None, talkers: HashMap::default(), breaks: 0, arriving }
    }

    pub(super) fn common(endpoint: Endpoint, contacts: Subscription, desk: Arc<Desk>) -> Links {
        Links { common: Some((contacts, desk)), ..Links::of_base_chain(endpoint) }
    }

    pub(super) fn of_busy(endpoint: Endpoint, desk: Arc<Desk>) -> Links {
        let detour =
            Detour { desk, sought: (HashSet::default(), Instant::now()), lost: BTreeSet::new(), is_for_all: false };
        Links { detour: Some(detour), ..Links::of_base_chain(endpoint) }
    }

    /// The endpoint, if it is one partition's, which must then tell it whom it knows.
    pub fn own_endpoint(&mut self) -> Option<&mut Endpoint> {
        self.common.is_none().then_some(&mut self.endpoint)
    }

    pub fn send(&mut self, partition: PartitionId, lane: Lane, mut to: Vec<Identity>, frame: &Frame) {
        if self.common.is_some() {
            return self.send_directly(partition, lane, &to, frame.tagged(partition));
        }
        if let Some(detour) = &mut self.detour {
            let far = Vec::from_iter(to.extract_if(.., |peer| detour.is_for_all || !self.endpoint.is_connected(peer)));
            if !far.is_empty() {
                detour.send((partition, lane, far, frame.tagged(partition).clone()), &mut self.endpoint);
            }
        }
        self.send_directly(partition, lane, &to, frame);
    }

    fn send_directly(&mut self, partition: PartitionId, lane: Lane, to: &[Identity], frame: &Bytes) {
        for &peer in to {
            self.note_talk(partition, peer);
            self.endpoint.send_in(lane, peer, frame.clone());
        }
    }

    pub fn flush(&mut self) {
        self.endpoint.flush();
    }

    pub(super) fn note_talk(&mut self, partition: PartitionId, peer: Identity) {
        self.talkers.entry(peer).or_default().insert(partition);
    }

    /// The partitions to tell that a peer's link has broken.
    pub(super) fn take_talkers(&mut self, peer: &Identity) -> HashSet<PartitionId> {
        self.talkers.remove(peer).inspect(|_| self.breaks += 1).unwrap_or_default()
    }

    /// Returns whether the partition would have been one of those.
    pub(super) fn end_talk(&mut self, partition: PartitionId, peer: &Identity) -> bool {
        self.talkers.get_mut(peer).is_some_and(|talkers| talkers.remove(&partition))
    }

    /// Dials the peers that were left on the desk, and returns them.
    pub(super) fn dial_ahead(&mut self) -> Vec<Contact> {
        let sought = self.common.as_ref().map(|(_, desk)| std::mem::take(&mut *desk.sought.lock())).unwrap_or_default();
        self.serve_desk();
        sought.iter().for_each(|contact| self.endpoint.seek(contact.peer));
        sought
    }

    /// Tells a peer's replica that frames were lost. Without a link, it knows that already.
    pub(super) fn reset(&mut self, partition: PartitionId, peer: Identity) {
        if self.endpoint.is_connected(&peer) {
            self.endpoint.send(peer, tag(partition, &[]));
        }
    }

    /// The same for all peers of a replica that has stopped.
    pub(super) fn reset_all(&mut self, partition: PartitionId) {
        let told = self.talkers.iter_mut().filter_map(|(peer, talkers)| talkers.remove(&partition).then_some(*peer));
        Vec::from_iter(told).into_iter().for_each(|peer| self.reset(partition, peer));
    }

    /// A link that closes quietly leaves no event.
    pub(super) fn forget_strangers(&mut self) {
        self.talkers.retain(|peer, _| self.endpoint.knows(peer) || self.endpoint.is_connected(peer));
    }

    /// A partition that is no longer busy gives up its own links.
    pub(super) fn wind_down(&mut self) {
        self.detour.iter_mut().for_each(|detour| detour.is_for_all = true);
        self.endpoint.wind_down();
    }

    /// The peers from whom a frame is on its way in.
    pub fn arriving(&self) -> BTreeSet<Identity> {
        let own = &self.arriving.0;
        self.detour.as_ref().map_or_else(|| own.clone(), |detour| own | &*detour.desk.arriving.lock())
    }

    pub(super) fn poll(&mut self, mut until: Instant, events: &mut Vec<Event>) -> std::io::Result<()> {
        if !self.arriving.0.is_empty() {
            until = until.min(self.arriving.1);
        }
        self.serve_desk();
        self.endpoint.poll(Some(until.saturating_duration_since(Instant::now())), events)?;
        self.serve_desk();
        let now = Instant::now();
        if now >= self.arriving.1 {
            self.arriving = (self.endpoint.arriving(), now + ARRIVALS_INTERVAL);
            self.common.iter().for_each(|(_, desk)| desk.arriving.lock().clone_from(&self.arriving.0));
        }
        Ok(())
    }

    /// The peers to whom frames of a busy partition were dropped on their way to its common worker.
    pub(super) fn take_lost(&mut self) -> BTreeSet<Identity> {
        self.detour.as_mut().map(|detour| std::mem::take(&mut detour.lost)).unwrap_or_default()
    }

    fn serve_desk(&mut self) {
        let Some((contacts, desk)) = &self.common else { return };
        let (outgoing, _) = std::mem::take(&mut *desk.outgoing.lock());
        contacts.apply(&mut self.endpoint);
        outgoing.iter().for_each(|(partition, lane, to, frame)| self.send_directly(*partition, *lane, to, frame));
        self.flush();
    }
}

impl Detour {
    fn send(&mut self, outgoing: Outgoing, own: &mut Endpoint) {
        let ((_, _, to, frame), (sought, since)) = (&outgoing, &mut self.sought);
        if since.elapsed() >= SEEK_INTERVAL {
            sought.clear();
            *since = Instant::now();
        }
        to.iter().filter(|peer| !self.is_for_all && sought.insert(**peer)).for_each(|peer| own.seek(*peer));
        let mut queue = self.desk.outgoing.lock();
        if queue.1 > SEND_QUEUE_BYTES_MAX {
            return self.lost.extend(to);
        }
        queue.1 += frame.len() + size_of_val(&to[..]);
        queue.0.push(outgoing);
        drop(queue);
        self.desk.calls.waker.interrupt();
    }
}
