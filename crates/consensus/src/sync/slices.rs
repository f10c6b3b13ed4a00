//! Extracts that no frame holds. A validator announces them, and the follower fetches them a slice at a time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chimera_types::{Block, EXTRACT_BYTES_MAX, Entry, Hash, Height, Identity, Quorum, Views};

use super::{Claims, FETCH_BLOCKS_MAX, FETCH_BYTES_MAX};
use crate::context::Context;
use crate::durations::LONG_EXTRACT_KEPT;
use crate::safety::tree::Tree;
use crate::{LongBlocks, Message};

/// Besides the newest. One that has had to go is made again.
const KEPT_BYTES_MAX: usize = 256 << 20;

/// At a validator: the long extracts that followers may be fetching, least recently used first.
#[derive(Default)]
pub(crate) struct LongExtracts(VecDeque<(Hash, Vec<Identity>, Bytes, Duration)>);

impl LongExtracts {
    /// A block's extract for these keys, which is kept for a while if it is long, or `is_sliced` for another reason.
    pub fn get(
        &mut self,
        views: &dyn Views,
        (block, keys): (&Hash, &[Identity]),
        is_sliced: bool,
        now: Duration,
    ) -> Option<Bytes> {
        let kept = self.0.iter().position(|(of, whose, ..)| of == block && whose == keys);
        let kept = kept.and_then(|index| self.0.remove(index)).map(|(_, _, extract, _)| extract);
        let is_sliced = is_sliced || kept.is_some();
        let extract = kept.or_else(|| views.extract(block, keys))?;
        if is_sliced || extract.len() > EXTRACT_BYTES_MAX {
            while self.0.iter().map(|(_, _, extract, _)| extract.len()).sum::<usize>() > KEPT_BYTES_MAX {
                self.0.pop_front();
            }
            self.0.push_back((*block, keys.into(), extract.clone(), now + LONG_EXTRACT_KEPT));
        }
        Some(extract)
    }

    pub fn slice(
        &mut self,
        views: &dyn Views,
        (block, keys): (&Hash, &[Identity]),
        offset: u64,
        now: Duration,
    ) -> Option<Message> {
        let extract = self.get(views, (block, keys), true, now)?;
        let start = usize::try_from(offset).ok().filter(|&start| start < extract.len())?;
        let bytes = extract.slice(start..extract.len().min(start + FETCH_BYTES_MAX));
        Some(Message::Slice { block: *block, length: extract.len() as u64, offset, bytes })
    }

    pub fn expire(&mut self, now: Duration) {
        self.0.retain(|(.., until)| now < *until);
    }
}

/// What a follower does next.
pub(crate) enum Next {
    Ask(Message),
    /// It takes these as it would [`Message::Blocks`].
    Take(Vec<Arc<Block>>, Vec<Quorum>, Height),
}

struct Transfer {
    from: Identity,
    announced: LongBlocks,
    /// The first of those blocks, and the start of the next one's extract.
    blocks: Vec<Arc<Block>>,
    bytes: Vec<u8>,
}

/// At a follower: the answer that it is putting together.
#[derive(Default)]
pub(crate) struct Assembly {
    transfer: Option<Transfer>,
    claims: Claims,
}

impl Assembly {
    pub fn source(&self) -> Option<Identity> {
        self.transfer.as_ref().map(|transfer| transfer.from)
    }

    /// Returns whether the answer is worth fetching.
    pub fn begin(&mut self, cx: &Context, from: Identity, announced: LongBlocks) -> bool {
        let length = announced.blocks.iter().fold(0, |sum: u64, (_, length)| sum.saturating_add(*length));
        self.claims.note(cx, from, length);
        let is_sound = announced.blocks.len() <= FETCH_BLOCKS_MAX
            && announced.blocks.iter().all(|(header, length)| header.is_small() && *length > 0);
        let transfer = Transfer { from, announced, blocks: Vec::new(), bytes: Vec::new() };
        self.transfer = (self.claims.is_credible(cx, length) && is_sound).then_some(transfer);
        self.transfer.is_some()
    }

    /// Returns whether it is the slice that was asked for, in full.
    pub fn add(&mut self, from: Identity, (block, length, offset): (Hash, u64, u64), slice: &[u8]) -> bool {
        let Some(Transfer { announced, blocks, bytes, .. }) = self.transfer.as_mut().filter(|own| own.from == from)
        else {
            return false;
        };
        let is_next = announced.blocks.get(blocks.len()).is_some_and(|(header, own)| {
            (header.hash(), *own, bytes.len() as u64) == (block, length, offset)
                && slice.len() as u64 == (length - offset).min(FETCH_BYTES_MAX as u64)
        });
        if is_next {
            bytes.extend_from_slice(slice);
        }
        is_next
    }

    /// The blocks that are in the tree aren't fetched again.
    pub fn next(&mut self, tree: &Tree) -> Option<Next> {
        let Transfer { announced, blocks, bytes, .. } = self.transfer.as_mut()?;
        for (header, length) in &announced.blocks[blocks.len()..] {
            let (block, offset) = (header.hash(), bytes.len() as u64);
            let executed = tree.get(&block).map(|node| node.block.clone());
            if executed.is_none() && offset < *length {
                return Some(Next::Ask(Message::FetchSlice { block, offset }));
            }
            let entries = vec![Entry::Extract(std::mem::take(bytes).into())];
            blocks.push(executed.unwrap_or_else(|| Arc::new(Block { header: header.clone(), entries })));
        }
        let Transfer { announced, blocks, .. } = self.transfer.take()?;
        Some(Next::Take(blocks, announced.quorums, announced.settled_to))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sync::claims::UNVOUCHED_BYTES_MAX;
    use crate::testing::{Forest, context, peer};

    fn announce(forest: &mut Forest, length: u64) -> (Hash, LongBlocks) {
        let block = forest.joint(forest.root(), 1);
        let blocks = vec![(forest.node(block).block.header.clone(), length)];
        (block, LongBlocks { blocks, quorums: Vec::new(), settled_to: 0 })
    }

    #[test]
    fn a_very_long_answer_is_fetched_only_when_a_correct_validator_has_announced_as_much() {
        let (cx, mut assembly) = (context(0), Assembly::default());
        let (_, announced) = announce(&mut Forest::new(), UNVOUCHED_BYTES_MAX + 1);
        assert_eq!([1, 1, 2].map(|from| assembly.begin(&cx, peer(from), announced.clone())), [false, false, true]);
        let (_, far_longer) = announce(&mut Forest::new(), 3 * UNVOUCHED_BYTES_MAX);
        assert!(!assembly.begin(&cx, peer(1), far_longer));
    }

    #[test]
    fn only_the_whole_next_slice_from_the_same_validator_counts() {
        let (cx, mut assembly, length) = (context(0), Assembly::default(), 2 * FETCH_BYTES_MAX as u64);
        let ((block, announced), slice) = (announce(&mut Forest::new(), length), vec![0; FETCH_BYTES_MAX]);
        assert!(assembly.begin(&cx, peer(1), announced));
        assert!(!assembly.add(peer(2), (block, length, 0), &slice));
        assert!(!assembly.add(peer(1), (block, length, 0), &slice[1..]));
        assert!(!assembly.add(peer(1), (block, length + 1, 0), &slice));
        assert!(!assembly.add(peer(1), (block, length, u64::MAX), &slice));
        assert!(assembly.add(peer(1), (block, length, 0), &slice));
        assert!(!assembly.add(peer(1), (block, length, 0), &slice));
    }
}
