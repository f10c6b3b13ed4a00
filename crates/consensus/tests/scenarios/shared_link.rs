//! A narrow link into one replica, of which all senders that have something on its way get equal shares.

use std::collections::{BTreeMap, VecDeque};

use chimera_consensus::Message;

#[derive(Default)]
pub struct SharedLink {
    pub to: usize,
    bytes_per_ms: usize,
    /// These get a long message through at only a byte a millisecond.
    pub slow: Vec<usize>,
    /// Each sender's messages, with the bytes that are left of them.
    queues: BTreeMap<usize, VecDeque<(usize, Message)>>,
    pub carried: usize,
}

impl SharedLink {
    pub fn new(to: usize, kbit: usize) -> SharedLink {
        SharedLink { to, bytes_per_ms: kbit / 8, ..SharedLink::default() }
    }

    pub fn push(&mut self, from: usize, message: Message) {
        self.queues.entry(from).or_default().push_back((borsh::object_length(&message).unwrap(), message));
    }

    pub fn senders(&self) -> impl Iterator<Item = usize> {
        self.queues.keys().copied()
    }

    /// The messages that become whole in the next millisecond.
    pub fn advance(&mut self) -> Vec<(usize, Message)> {
        let trickles = |from: &usize, queue: &VecDeque<(usize, _)>| self.slow.contains(from) && queue[0].0 > 10_000;
        let sharers = self.queues.iter().filter(|(from, queue)| !trickles(from, queue)).count();
        let (share, mut whole) = (self.bytes_per_ms / sharers.max(1), Vec::new());
        self.queues.retain(|from, queue| {
            let mut share = if trickles(from, queue) { 1 } else { share.max(1) };
            while let Some((left, _)) = queue.front_mut().filter(|_| share > 0) {
                let bytes = share.min(*left);
                (*left, share, self.carried) = (*left - bytes, share - bytes, self.carried + bytes);
                whole.extend(queue.pop_front_if(|(left, _)| *left == 0).map(|(_, message)| (*from, message)));
            }
            !queue.is_empty()
        });
        whole
    }
}
