//! P1: most of a set leaves, and its keys sign false state for a true block. A faulty member of the new set offers that to a
//! validator that has lost its disk and reaches nobody else.

use std::sync::Arc;

use chimera_consensus::{Manifest, Message};
use chimera_ops::{Operation, SetValidators, ValidatorChange};
use chimera_store::MemoryDirectory;
use chimera_types::{Hash, Identity, LedgerId, SetId};

use crate::cast::ValidatorId;
use crate::opening::slot;
use crate::wire::{Harm, Traffic, group};
use crate::world::{MS, SECOND, Seat, World};
use crate::{Path, Verdict, ensure};

const FALSE_PIECE: Hash = Hash([0xfa; 32]);
/// The liar and its victim have 1 each, and so are within the bound together.
const NEWCOMER_WEIGHT: u32 = 8;

pub struct FalseState {
    victim: Seat,
    /// Nothing can protect a process that has yet to hear of this set.
    latest: SetId,
    offer: Message,
}

impl World {
    pub fn withstand_false_state(&mut self) -> Verdict {
        let Some((liar, ledger)) = self.dice.any(self.faulty_members()) else { return Ok(()) };
        let (retired, partition) = (self.chains.latest_set(ledger).clone(), self.network.base_chain(ledger));
        let Some(victim) = self.order_a_succession(ledger, liar) else { return Ok(()) };
        // The bundles of a calm make the new set begin.
        self.calm_down()?;
        let decided = self.chains.blocks.values().filter(|known| known.deciders.contains(&ledger));
        let headers = decided.map(|known| &known.block.header);
        let old = headers.filter(|header| header.draft.partition == partition && header.draft.sets() == [retired.id]);
        let (latest, Some(header)) =
            (self.chains.latest_set(ledger).clone(), old.max_by_key(|header| header.draft.height).cloned())
        else {
            return Ok(());
        };
        let (manifest, me) =
            (Arc::new(Manifest { header, pieces: vec![FALSE_PIECE] }), self.cast.cards[victim].identity);
        let signers = retired.validators.iter().map(|member| member.card.identity);
        let has_left = !latest.has_correct_among(signers);
        let Some(quorum) = self.sign_without(&retired, partition, manifest.statement(), &me).filter(|_| has_left)
        else {
            return Ok(());
        };

        let (offer, until) = (Message::Snapshot { manifest, quorum }, self.now + 5 * SECOND);
        self.false_state = Some(FalseState { victim: Seat { process: victim, partition }, latest: latest.id, offer });
        self.crash_until(victim, self.now + MS);
        self.processes[victim].disks[slot(partition)] = MemoryDirectory::default();
        let (others, harm) = (!group([liar, victim]), Harm::Lose { percent: 100, refused: true });
        self.trouble(1 << victim, others, Traffic::Partition(partition), harm, until);
        self.trouble(others, 1 << victim, Traffic::Partition(partition), harm, until);
        self.run_for(until - self.now)?;
        self.calm_down()
    }

    /// Returns the validator that stays or joins with little weight, beside the liar.
    fn order_a_succession(&mut self, ledger: LedgerId, liar: ValidatorId) -> Option<ValidatorId> {
        let (set, old) = (self.chains.latest_set(ledger).clone(), self.chains.latest_weights(ledger).clone());
        let cards = || set.validators.iter().map(|member| &member.card);
        let card_of = |id: ValidatorId| {
            let own = &self.cast.cards[id];
            let name_is_free = cards().all(|card| card.name != own.name);
            cards().find(|card| card.identity == own.identity).or(name_is_free.then_some(own))
        };
        let mut correct =
            Vec::from_iter((0..old.len()).filter(|&id| self.cast.is_correct(id) && card_of(id).is_some()));
        correct.sort_by_key(|&id| (old[id], self.storm.lost.contains(&(id, ledger))));
        let [newcomer, victim] = *correct.first_chunk().filter(|[newcomer, _]| old[*newcomer] == 0)?;
        let mut weights = vec![0; old.len()];
        (weights[newcomer], weights[victim], weights[liar]) = (NEWCOMER_WEIGHT, 1, 1);
        self.is_tolerable(ledger, &weights, |id| id == victim).then_some(())?;
        let change = |id: ValidatorId| {
            let (card, weight) = (card_of(id)?, weights[id]);
            Some(ValidatorChange { name: card.name.clone(), weight, card: (weight > 0).then(|| card.clone()) })
        };
        let validators = (0..old.len()).filter(|&id| weights[id] != old[id]).filter_map(change).collect();
        let (key, ledger) = (self.clients.next_key(), self.network.ledger(ledger).name.clone());
        let change = SetValidators { key, ledger, validators, ..SetValidators::default() };
        self.order(Operation::SetValidators(change)).weights = Some(weights);
        Some(victim)
    }

    /// What an adversary sends its victim in place of blocks and true snapshots.
    pub fn false_state_for(&mut self, seat: Seat, to: &[Identity], truth: &Message) -> Option<Message> {
        let FalseState { victim, latest, offer } = self.false_state.as_ref()?;
        let is_due = matches!(truth, Message::Blocks { .. } | Message::Snapshot { .. } | Message::Outline(_))
            && (seat.partition, to) == (victim.partition, &[self.cast.cards[victim.process].identity])
            && self.replica(*victim)?.sets().latest(latest.ledger).id >= *latest;
        let offer = is_due.then(|| offer.clone())?;
        self.coverage.reach(Path::RetiredState);
        Some(offer)
    }

    pub fn check_wanted_piece(&self, seat: Seat, piece: Hash) -> Verdict {
        ensure!(piece != FALSE_PIECE, "P1: {seat:?} fetches a state that only retired keys have signed");
        Ok(())
    }
}
