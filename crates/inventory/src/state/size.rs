//! How much room a side takes in a shared partition, where other ledgers' validators must find that room too.

use std::sync::Arc;

use chimera_types::Hash;

use crate::channels::introduction::Introduction;
use crate::channels::peer_sets::STEPS_KEPT;
use crate::channels::{Channel, Transfer};
use crate::pools::change::Effect;
use crate::state::side::{Side, SideSummary, SideV2, Unsettled};

/// About 25 million pools before stock waits.
pub const SIDE_BYTES_DEFAULT: u64 = 4 << 30;
/// No number is used twice. At 15 million pools a year these last for 280 years.
pub const POOL_NUMBERS_MAX: u32 = u32::MAX - (1 << 24);
const ACCOUNT_BYTES: usize = 256;
const HANDOVER_BYTES: usize = 4 * size_of::<Hash>();

impl Side {
    /// The parts that have no limit of their own. It is the same on every replica.
    pub fn bytes(&self) -> u64 {
        let outboxes = self.summary.channels.outbox_bytes();
        let sending: usize = self.sending.values().map(|open| open.bytes.len()).sum();
        let SideV2 { policies, orders, pulls, quotas, fences, .. } = &self.summary.v2;
        let trees = policies.bytes() + orders.bytes() + pulls.bytes() + quotas.bytes() + fences.bytes();
        let restoring = self.summary.restoring.as_ref().map_or(0, |list| list.bytes);
        (self.pools.bytes() + self.keys.bytes() + outboxes + sending) as u64
            + trees
            + self.summary.pulled.bytes()
            + self.summary.last_terms.bytes()
            + restoring
    }

    /// Grows by what an entry adds to the side and to its journal.
    pub fn extent(&self) -> u64 {
        self.bytes() + self.pools.mark().journal * size_of::<Effect>() as u64
    }
}

impl SideSummary {
    /// The bytes that this summary doesn't share with its parent's.
    pub fn copied_from(&self, parent: &SideSummary) -> u64 {
        fn copied<T>(new: &Arc<T>, old: &Arc<T>, bytes: usize) -> usize {
            if Arc::ptr_eq(new, old) { 0 } else { bytes }
        }
        let channel = |(new, old): (&Channel, &Channel)| {
            let sets = new.peer_sets.as_ref().zip(old.peer_sets.as_ref());
            copied(&new.outbox, &old.outbox, new.outbox.len() * size_of::<Transfer>())
                + sets.map_or(0, |(new, old)| copied(new, old, new.ledgers().len() * STEPS_KEPT * HANDOVER_BYTES))
        };
        let pairs = self.channels.touched().filter_map(|(peer, new)| Some((new, parent.channels.get(peer)?)));
        let added = self.channels.touched().filter(|(peer, _)| !parent.channels.contains_key(peer));
        let added = added.filter_map(|(_, channel)| channel.peer_sets.as_ref());
        let added: usize = added.map(|sets| Introduction::of(sets).size()).sum();
        let channels = added + pairs.map(channel).sum::<usize>();
        let authority = copied(&self.authority, &parent.authority, self.authority.accounts.len() * ACCOUNT_BYTES);
        (channels + authority + self.unsettled.len() * size_of::<Unsettled>()) as u64 + self.v2.policies.copied_bytes()
    }
}
