//! What a replica or a client of an opened partition may know of its sides.

use std::sync::Arc;

use chimera_consensus::fakes::{self, Tape};
use chimera_consensus::{Message, Now, Replica, Standing};
use chimera_types::testing::MemoryDisk;
use chimera_types::{Handover, Hash, LedgerId, Secret, SetId, Sets, Step};

use crate::stand_ins;
use crate::world::World;

impl World {
    /// The sets of a base chain, up to this one.
    fn base_chain(&self, last: SetId) -> Sets {
        let mut sets = Sets::new(self.network.clone(), self.network.base_chain(last.ledger));
        for (&id, set) in self.sets.range(SetId { epoch: 0, ..last }..=last).skip(1) {
            let mut handover = Handover::opening(sets.partition(), set.clone());
            handover.header.draft.height = id.epoch.into();
            sets.trust(Step { handover: Arc::new(handover), before: Hash::ZERO, milestone: Hash::ZERO });
        }
        sets
    }

    /// A client checks an opened partition's quorums against its members' base chains.
    pub fn verifiers_sets(&self) -> Sets {
        if !self.partition.is_opened() {
            return Sets::new(self.network.clone(), self.partition);
        }
        let whole = |&ledger: &LedgerId| Arc::new(self.base_chain(SetId { ledger, epoch: u32::MAX }));
        Sets::of_base_chains(self.network.clone(), self.partition, self.ledgers().iter().map(whole).collect())
    }

    /// Each choice of openings that a replica may have been shown: at most one for each ledger.
    pub fn choices_of_openings(&self) -> Vec<Vec<SetId>> {
        self.scenario.openings.iter().fold(vec![Vec::new()], |mut choices, &id| {
            let lacking = choices.iter().filter(|choice| choice.iter().all(|other| other.ledger != id.ledger));
            choices.extend(Vec::from_iter(lacking.map(|choice| [&choice[..], &[id]].concat())));
            choices
        })
    }

    /// A validator at its first start, which has begun its own sides and been shown the others of these openings.
    pub fn replica(&self, secret: &Secret, openings: &[SetId]) -> Replica<Tape, MemoryDisk> {
        let config = fakes::config(&self.network, self.partition, secret, "here");
        let heard = openings.iter().chain(&self.scenario.heard);
        heard.for_each(|&id| config.history.lineages.note(&self.base_chain(id)));
        let mut replica = stand_ins::replica_with(config);
        for &id in openings {
            let mut sets = self.sets.values().filter(|set| set.id.ledger == id.ledger);
            if sets.any(|set| set.weight_of(&secret.identity()) > 0) {
                assert!(replica.begin_side(id, Standing::Ready, Now::default()));
            }
            let mut opening = Handover::opening(self.partition, self.sets[&id].clone());
            opening.decision = self.signed_by_all(opening.decision.statement);
            replica.receive(secret.identity(), Message::Handovers(vec![Arc::new(opening)]), Now::default());
        }
        replica
    }
}
