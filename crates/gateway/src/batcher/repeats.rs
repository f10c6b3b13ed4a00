//! The writes that were answered `pending`, and so will come again. Sending each repeat to the validators would multiply
//! their load just when they are slow.

use std::collections::HashMap;

use chimera_types::Hash;

use super::write::Write;

/// More than a gate lets be in flight.
const REMEMBERED_MAX: usize = 1 << 17;

#[derive(Default)]
pub struct Repeats {
    /// Each one's batch, which may be gone, and its position there.
    places: HashMap<u64, (Hash, usize)>,
}

impl Repeats {
    pub fn expect(&mut self, batch: Hash, writes: &[Box<Write>]) {
        if self.places.len() >= REMEMBERED_MAX {
            self.places = HashMap::new();
        }
        let answered = writes.iter().filter(|write| write.reply.is_none());
        self.places
            .extend(answered.filter_map(|write| Some((write.permit.key.as_ref()?.id(), (batch, write.position)))));
    }

    pub fn find(&mut self, repeat: &Write) -> Option<(Hash, usize)> {
        self.places.remove(&repeat.permit.key.as_ref().filter(|key| key.is_repeat)?.id())
    }

    pub fn forget(&mut self, finished: &Write) {
        finished.permit.key.iter().for_each(|key| _ = self.places.remove(&key.id()));
    }
}
