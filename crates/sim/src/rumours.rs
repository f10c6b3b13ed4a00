//! Validators tell processes that their keys are shared or not admitted, and none may believe that of a correct ledger.

use std::collections::BTreeSet;

use chimera_consensus::Message;
use chimera_node::roll::{Presence, RollCall};
use chimera_node::{Hearsay, Heeded};
use chimera_types::Identity;

use crate::world::{MS, Seat, World};
use crate::{Path, Verdict, ensure};

/// What one replica's process has been told.
#[derive(Default)]
pub struct Rumours {
    hearsay: Hearsay,
    strangers: BTreeSet<Identity>,
}

impl World {
    pub fn spread_a_rumour(&mut self, seat: Seat, to: &Identity) {
        let presence = Presence { knows_caller: false, caller_has_twin: true, ..Presence::default() };
        self.send(seat, to, Message::RollCall(RollCall::Presence(presence).encode()), 0);
    }

    /// Nobody calls the roll here, so every answer is such a rumour.
    pub fn hear_a_rumour(&mut self, seat: Seat, from: Identity) -> Verdict {
        let (process, now_ms, rogue) = (&self.processes[seat.process], self.now / MS, self.cast.rogue);
        let (me, is_gateway) = (process.secret.identity(), process.validator.is_none());
        let host = self.host(seat);
        let (sets, Rumours { hearsay, strangers }) = (host.replica.sets(), &mut host.rumours);
        let heeded = Heeded::of(sets, Some(me), |_| is_gateway);
        strangers.insert(from);
        let is_shared = hearsay.on_word_of_twin(from, now_ms, &heeded);
        let is_unknown = hearsay.is_unknown(strangers.iter().copied(), &heeded);
        let heeds_rogue = rogue.is_some_and(|rogue| {
            sets.ledgers().contains(&rogue) && (is_gateway || sets.latest(rogue).weight_of(&me) > 0)
        });
        ensure!(heeds_rogue || !is_shared, "{seat:?} believes that its key is shared");
        ensure!(heeds_rogue || !is_unknown, "{seat:?} believes that its key isn't admitted");
        self.coverage.reach(Path::FalseReport);
        Ok(())
    }
}
