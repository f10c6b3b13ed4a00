//! What a side keeps of its *siblings*, the ledger's other shared partitions, with which it deals
//! [through the base chain](crate::state::relay).

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::PartitionId;

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sibling {
    /// The count of the last move to it, and of the last that has arrived from it. Certificates name those.
    pub moves_sent: u64,
    pub moves_received: u64,
    /// Its [last fence](crate::state::fences) has come over the old channel, and so has all else that ever will.
    pub has_ended: bool,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Siblings(Arc<BTreeMap<PartitionId, Sibling>>);

impl Siblings {
    pub fn get(&self, peer: PartitionId) -> Sibling {
        self.0.get(&peer).copied().unwrap_or_default()
    }

    pub fn get_mut(&mut self, peer: PartitionId) -> &mut Sibling {
        Arc::make_mut(&mut self.0).entry(peer).or_default()
    }

    /// Those that differ from `before`.
    pub fn news(&self, before: &Siblings) -> Vec<(PartitionId, Sibling)> {
        let all = self.0.iter().take_while(|_| !Arc::ptr_eq(&self.0, &before.0));
        all.map(|(&peer, &sibling)| (peer, sibling)).filter(|&(peer, sibling)| sibling != before.get(peer)).collect()
    }
}
