//! Anybody may enclose made-up sets with real votes. A verifier must then conclude no more than those votes prove.

use std::sync::Arc;

use chimera_types::testing::sum_of_votes;
use chimera_types::*;

use crate::cast::{KEYS, within_bound};
use crate::wire::{Group, group};
use crate::world::{Seat, World};
use crate::{Path, Verdict, ensure};

/// Of the joint blocks that a gateway sees decided.
const ONE_IN: u8 = 4;

impl World {
    /// Passes off a ledger's votes on a block as its partners' too, or its partners as sharing all of its validators.
    pub fn forge_a_proof(&mut self, seat: Seat, ledger: LedgerId, hash: Hash) -> Verdict {
        let follows = self.processes[seat.process].validator.is_none();
        let Some(replica) = self.replica(seat).filter(|_| follows && hash.0[0].is_multiple_of(ONE_IN)) else {
            return Ok(());
        };
        let (sets, Some(real)) = (replica.sets().clone(), replica.proof(&hash)) else { return Ok(()) };
        let is_decision = |statement: &&Statement| {
            statement.kind == Kind::TwoA && statement.block == hash && statement.ballot.sets.len() > 1
        };
        let Some(decision) = real.quorums.iter().map(|quorum| &quorum.statement).find(is_decision) else {
            return Ok(());
        };
        let (Ok(voters), polka) = (sets.voters(&decision.ballot), Statement { kind: Kind::OneB, ..decision.clone() })
        else {
            return Ok(());
        };
        let own = voters.sets().iter().find(|set| set.id.ledger == ledger).expect("a joint ballot has every ledger");
        let partners = || voters.sets().iter().filter(|set| set.id != own.id);
        let twin = |set: &Arc<ValidatorSet>| Arc::new(ValidatorSet { id: set.id, ..ValidatorSet::clone(own) });
        let twins: Vec<_> = voters.sets().iter().map(twin).collect();
        let adversaries = group(self.cast.adversaries.keys().copied());
        let [endorsers, deciders] = [&polka, decision].map(|of| self.chains.voters(seat.partition, of) | adversaries);
        let members = group((0..self.cast.cards.len()).filter(|&id| self.cast.weights_of(own)[id] > 0));

        let is_quorum =
            |set: &ValidatorSet, of: Group| within_bound(&self.cast.weights_of(set), |id| of >> id & 1 == 0);
        let connected = partners().all(|partner| own.connected_to(partner));
        let full = partners().all(|partner| is_quorum(partner, deciders & members));
        let mut refuted = false;
        for (polka_sets, endorsers) in [(voters.sets(), endorsers), (&twins[..], endorsers & members)] {
            let quorums = [
                self.sum_up(&sets, &polka, polka_sets, endorsers),
                self.sum_up(&sets, decision, &twins, deciders & members),
            ];
            let forged = Proof { quorums: quorums.into_iter().flatten().collect(), ..real.clone() };
            let Ok(proven) = forged.verify(&sets) else { continue };
            let consent = partners().all(|partner| is_quorum(partner, endorsers));
            ensure!(!proven.overlap || (connected && consent), "enclosed sets gave {hash:?} overlap assurance");
            ensure!(!proven.full || full, "enclosed sets gave {hash:?} full assurance");
            refuted |= !connected && forged.quorums.len() == 2;
        }
        if refuted {
            self.coverage.reach(Path::ForgedOverlap);
        }
        Ok(())
    }

    /// The votes of `signers`, laid out by `layout`, and with those of its sets enclosed that aren't the true ones.
    fn sum_up(
        &self,
        sets: &Sets,
        statement: &Statement,
        layout: &[Arc<ValidatorSet>],
        signers: Group,
    ) -> Option<Quorum> {
        let committee = Committee::new(Scheme::Simulated, layout.to_vec());
        let digest = statement.digest(&self.network, sets.partition());
        let keys = KEYS.validators.iter().enumerate().filter(|(id, _)| signers >> id & 1 == 1).map(|(_, key)| key);
        let enclosed = layout.iter().filter(|set| !sets.has(set)).cloned().collect();
        Some(Quorum { enclosed, ..sum_of_votes(&committee, &digest, statement.clone(), keys)? })
    }
}
