//! Frames that wait for a connection to take them.
//!
//! Partitions that share a link get equal shares of its bytes. Each frame is ranked by how many bytes its partition will
//! have sent with it, counted from where the link stands now, and the lowest rank leaves first. So a vote overtakes a
//! neighbor's backlog, and each partition's own frames stay in order.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use bytes::Bytes;
use chimera_types::PartitionId;

use crate::FRAME_OVERHEAD_BYTES;

/// One partition's frames to one peer arrive in order within a lane.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// For what somebody waits for. It goes in datagrams where it can.
    Prompt,
    /// For large copies. It always goes by TCP, which gives way to the prompt lane.
    Bulk,
}

/// `None` on a link that isn't shared.
pub(crate) type Sender = Option<PartitionId>;

#[derive(Default)]
struct Queue {
    frames: BinaryHeap<Reverse<(usize, Sender, Bytes)>>,
    /// The rank of the last frame that left, and the highest that was given.
    served: usize,
    highest: usize,
    /// That of each partition's last frame, while it waits.
    last: BTreeMap<PartitionId, usize>,
}

#[derive(Default)]
pub(crate) struct Outbox {
    lanes: [Queue; 2],
    bytes: usize,
}

fn weight(frame: &Bytes) -> usize {
    frame.len() + FRAME_OVERHEAD_BYTES
}

impl Outbox {
    pub fn push(&mut self, lane: Lane, sender: Sender, frame: Bytes) {
        let Queue { frames, served, highest, last } = &mut self.lanes[lane as usize];
        let rank = sender.map_or(highest, |partition| last.entry(partition).or_insert(*served));
        *rank += weight(&frame);
        self.bytes += weight(&frame);
        frames.push(Reverse((*rank, sender, frame)));
    }

    pub fn pop(&mut self, lane: Lane) -> Option<Bytes> {
        let queue = &mut self.lanes[lane as usize];
        let Reverse((rank, sender, frame)) = queue.frames.pop()?;
        if let Some(partition) = sender.filter(|partition| queue.last.get(partition) == Some(&rank)) {
            queue.last.remove(&partition);
        }
        queue.served = rank;
        self.bytes -= weight(&frame);
        Some(frame)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// Drops the frames of the partition that has most, if that frees an eighth.
    pub fn shed(&mut self) -> Option<PartitionId> {
        let mut shares = BTreeMap::<_, usize>::new();
        for Reverse((_, sender, frame)) in self.lanes.iter().flat_map(|queue| &queue.frames) {
            *shares.entry((*sender)?).or_default() += weight(frame);
        }
        let heaviest = shares.into_iter().max_by_key(|&(_, bytes)| bytes);
        let (partition, bytes) = heaviest.filter(|&(_, bytes)| bytes >= self.bytes / 8)?;
        for queue in &mut self.lanes {
            queue.frames.retain(|Reverse((_, sender, _))| *sender != Some(partition));
            queue.last.remove(&partition);
        }
        self.bytes -= bytes;
        Some(partition)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOODED: Sender = Some(PartitionId::listed(1));
    const QUIET: Sender = Some(PartitionId::listed(2));

    fn flooded() -> Outbox {
        let mut outbox = Outbox::default();
        (0..4).for_each(|number| outbox.push(Lane::Prompt, FLOODED, vec![number; 10_000 >> number].into()));
        outbox.pop(Lane::Prompt);
        (8..10).for_each(|number| outbox.push(Lane::Prompt, QUIET, vec![number; 200].into()));
        outbox
    }

    fn order(mut outbox: Outbox) -> Vec<u8> {
        let order = std::iter::from_fn(|| outbox.pop(Lane::Prompt)).map(|frame| frame[0]).collect();
        assert!(outbox.is_empty() && outbox.lanes[0].last.is_empty());
        order
    }

    #[test]
    fn votes_overtake_a_neighbors_backlog_and_each_partition_keeps_its_order() {
        assert_eq!(order(flooded()), [8, 9, 1, 2, 3]);
    }

    #[test]
    fn a_full_outbox_costs_only_the_partition_that_filled_it() {
        let mut outbox = flooded();
        assert_eq!(outbox.shed(), FLOODED);
        assert_eq!(order(outbox), [8, 9]);
    }
}
