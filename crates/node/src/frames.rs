//! Encodes messages. A relay passes a proposal on in the bytes that it came in, however often and however late.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use chimera_consensus::{Message, Proposal};
use chimera_net::tag;
use chimera_types::{PartitionId, encode};

/// Enough for the proposals that an aggregator holds back from its standbys. The newest is kept whatever its size.
const KEPT_BYTES_MAX: usize = 512 << 10;
const KEPT_MAX: usize = 32;

/// One partition's message, encoded.
#[derive(Clone)]
pub(crate) struct Frame {
    plain: Bytes,
    tagged: OnceCell<Bytes>,
}

impl Frame {
    fn new(plain: Bytes) -> Frame {
        Frame { plain, tagged: OnceCell::new() }
    }

    /// As a common trunk carries it. That takes a copy, which all who are sent it share.
    pub fn tagged(&self, partition: PartitionId) -> &Bytes {
        self.tagged.get_or_init(|| tag(partition, &self.plain))
    }
}

impl Deref for Frame {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        &self.plain
    }
}

#[derive(Default)]
pub(crate) struct Frames {
    /// Newest first. A proposal that is changed moves to another address, since these point to the old one.
    proposals: VecDeque<(Weak<Proposal>, Frame)>,
    bytes: usize,
}

impl Frames {
    /// Remembers the encoding of a message, if that is a proposal.
    pub fn keep(&mut self, message: &Message, frame: &Bytes) {
        let Message::Proposal(proposal) = message else { return };
        while (self.bytes > KEPT_BYTES_MAX || self.proposals.len() >= KEPT_MAX)
            && let Some((_, oldest)) = self.proposals.pop_back()
        {
            self.bytes -= oldest.len();
        }
        self.bytes += frame.len();
        self.proposals.push_front((Arc::downgrade(proposal), Frame::new(frame.clone())));
    }

    pub fn encode(&mut self, message: &Message) -> Cow<'_, Frame> {
        if let Message::Proposal(proposal) = message
            && let Some(at) = self.proposals.iter().position(|(kept, _)| kept.as_ptr() == Arc::as_ptr(proposal))
        {
            return Cow::Borrowed(&self.proposals[at].1);
        }
        let frame = encode(message).into();
        self.keep(message, &frame);
        Cow::Owned(Frame::new(frame))
    }
}

#[cfg(test)]
mod tests {
    use chimera_consensus::Route;
    use chimera_types::{Ballot, Block, Draft, Entry, Hash, Header, Results, Signature};

    use super::*;

    fn proposal(bytes: usize) -> Message {
        let draft = Draft {
            partition: PartitionId::listed(0),
            height: 1,
            links: Vec::new(),
            time_ms: 0,
            settled: 0,
            body: Hash::ZERO,
        };
        let results = Results { outcomes: Hash::ZERO, outcome_count: 0, channels: Hash::ZERO, handovers: Vec::new() };
        let entries = vec![Entry::Application(vec![7; bytes].into())];
        Message::Proposal(Arc::new(Proposal {
            ballot: Ballot { term: 0, round: 0, sets: Vec::new() },
            block: Arc::new(Block { header: Header { draft, results }, entries }),
            route: Route::default(),
            more: false,
            signature: Signature([0; 64]),
            quorums: Vec::new(),
        }))
    }

    #[test]
    fn a_proposal_leaves_in_the_bytes_that_it_came_in_unless_it_was_changed() {
        let (mut frames, mut message) = (Frames::default(), proposal(100));
        let received = Bytes::from(encode(&message));
        frames.keep(&message, &received);
        assert_eq!(frames.encode(&message).as_ptr(), received.as_ptr());
        let [first, second] = [(); 2].map(|()| frames.encode(&message).tagged(PartitionId::listed(0)).clone());
        assert_eq!(first.as_ptr(), second.as_ptr());

        let Message::Proposal(changed) = &mut message else { unreachable!() };
        Arc::make_mut(changed).more = true;
        assert_eq!(frames.encode(&message)[..], encode(&message));
        assert_ne!(received, encode(&message));
    }

    #[test]
    fn few_frames_are_kept() {
        for (bytes, most) in [(10, KEPT_MAX), (KEPT_BYTES_MAX, 1)] {
            let mut frames = Frames::default();
            (0..2 * KEPT_MAX).for_each(|_| _ = frames.encode(&proposal(bytes)));
            assert_eq!(frames.proposals.len(), most);
        }
    }
}
