//! Encodes messages. A relay passes a proposal on in the bytes that it came in, however often and however late.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use chimera_consensus::{Message, Proposal};
use chimera_types::encode;

/// Enough for the proposals that an aggregator holds back from its standbys. The newest is kept whatever its size.
const KEPT_BYTES_MAX: usize = 512 << 10;
const KEPT_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Frames {
    /// Newest first. A proposal that is changed moves to another address, since these point to the old one.
    proposals: VecDeque<(Weak<Proposal>, Bytes)>,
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
        self.proposals.push_front((Arc::downgrade(proposal), frame.clone()));
    }

    pub fn encode(&mut self, message: &Message) -> Bytes {
        if let Message::Proposal(proposal) = message
            && let Some((_, frame)) = self.proposals.iter().find(|(kept, _)| kept.as_ptr() == Arc::as_ptr(proposal))
        {
            return frame.clone();
        }
        let frame = encode(message).into();
        self.keep(message, &frame);
        frame
    }
}

#[cfg(test)]
mod tests {
    use chimera_consensus::Route;
    use chimera_types::{Ballot, Block, Draft, Entry, Hash, Header, Results, Signature};

    use super::*;

    fn proposal(bytes: usize) -> Message {
        let draft = Draft {
            partition: chimera_types::PartitionId::listed(0),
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

        let Message::Proposal(changed) = &mut message else { unreachable!() };
        Arc::make_mut(changed).more = true;
        assert_eq!(frames.encode(&message), encode(&message));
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
