//! What a worker says for a partition that can't take a frame. A stranger must not learn from that whether it exists.

use chimera_consensus::{ask_stranger, validates_a_member};
use chimera_net::{Event, UNKNOWN_PEER_BYTES_MAX, tag};
use chimera_types::{Identity, PartitionId, encode};

use super::Worker;
use crate::Hook;

impl<H: Hook> Worker<H> {
    fn is_stranger(&self, id: PartitionId, peer: &Identity) -> bool {
        let shared = &self.launcher.shared;
        id.is_opened() && !validates_a_member(&shared.network(), &shared.lineages, id, peer)
    }

    /// Tells a peer's replica that its frames were lost. Followers go without, and repeat what meets silence.
    pub(super) fn report_loss(&mut self, id: PartitionId, peer: Identity) {
        if !self.is_stranger(id, &peer) {
            self.tools.links.reset(id, peer);
        }
    }

    /// Asks a stranger what a running replica would.
    pub(super) fn answer_for_absent(&mut self, id: PartitionId, event: &Event) {
        let shared = &self.launcher.shared;
        if let Event::Frame(peer, frame) = event
            && frame.len() <= UNKNOWN_PEER_BYTES_MAX
            && self.is_stranger(id, peer)
            && let Ok(message) = borsh::from_slice(frame)
            && let Some(question) = ask_stranger(&shared.network(), &shared.lineages, id, &message)
        {
            self.tools.links.endpoint.send(*peer, tag(id, &encode(&question)));
        }
    }
}
