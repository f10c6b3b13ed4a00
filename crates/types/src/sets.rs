use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Ballot, Committee, Header, Height, Kind, LedgerId, Network, PartitionId, ProofError, Quorum, SetId, ValidatorSet,
};

const COMMITTEES_CACHED_MAX: usize = 16;

/// Proof that a partition passed one ledger's chain from a set to the next.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    pub set: Arc<ValidatorSet>,
    pub header: Header,
    /// The old set's 2a quorum on that header.
    pub decision: Quorum,
}

/// The validator sets that one partition is known to have had.
#[derive(Debug, Clone)]
pub struct Sets {
    network: Arc<Network>,
    partition: PartitionId,
    /// For each ledger, the handover to epoch 1, then to epoch 2, and so on.
    handovers: BTreeMap<LedgerId, Vec<Arc<Handover>>>,
    committees: Arc<Mutex<BTreeMap<Vec<SetId>, Arc<Committee>>>>,
}

impl Sets {
    pub fn new(network: Arc<Network>, partition: PartitionId) -> Sets {
        let handovers = network.ledgers_of(partition).iter().map(|&ledger| (ledger, Vec::new())).collect();
        Sets { network, partition, handovers, committees: Arc::default() }
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    pub fn ledgers(&self) -> &[LedgerId] {
        self.network.ledgers_of(self.partition)
    }

    pub fn get(&self, id: SetId) -> Option<&Arc<ValidatorSet>> {
        let handovers = self.handovers.get(&id.ledger)?;
        match id.epoch.checked_sub(1) {
            None => Some(&self.network.ledger(id.ledger).set),
            Some(index) => handovers.get(index as usize).map(|handover| &handover.set),
        }
    }

    /// The newest known set of one of the partition's ledgers.
    pub fn latest(&self, ledger: LedgerId) -> &Arc<ValidatorSet> {
        self.handovers(ledger).last().map_or(&self.network.ledger(ledger).set, |handover| &handover.set)
    }

    pub fn latest_ids(&self) -> Vec<SetId> {
        self.ledgers().iter().map(|&ledger| self.latest(ledger).id).collect()
    }

    pub fn handovers(&self, ledger: LedgerId) -> &[Arc<Handover>] {
        self.handovers.get(&ledger).map_or(&[], Vec::as_slice)
    }

    /// Every handover, in an order in which [`Sets::adopt`] takes them.
    pub fn history(&self) -> Vec<Arc<Handover>> {
        let mut all: Vec<_> = self.handovers.values().flatten().cloned().collect();
        all.sort_by_key(|handover| handover.header.draft.height);
        all
    }

    /// Verifies a handover and adds it. Returns whether it was new.
    pub fn adopt(&mut self, handover: &Arc<Handover>) -> Result<bool, ProofError> {
        let Handover { set, header, decision } = &**handover;
        if self.get(set.id).is_some() {
            return Ok(false);
        }
        let SetId { ledger, epoch } = set.id;
        let old = Some(SetId { ledger, epoch: epoch.wrapping_sub(1) });
        let voters = decision.statement.ballot.sets.iter().copied().find(|id| id.ledger == ledger);
        let bound = voters == old
            && header.draft.link(ledger).map(|link| link.set) == old
            && header.draft.partition == self.partition
            && header.results.handovers.contains(&set.hash())
            && decision.statement.kind == Kind::TwoA
            && decision.statement.block == header.hash();
        if !bound || !self.verify(decision)?.contains(&ledger) {
            return Err(ProofError::BadHandover);
        }
        // A ledger beyond its bound could otherwise name a key that cancels its partners' keys in a sum.
        let known: Vec<_> = self.latest(ledger).validators.iter().map(|validator| &validator.card).collect();
        let mut new_cards = set.validators.iter().map(|validator| &validator.card).filter(|card| !known.contains(card));
        if set.check_shape().is_err() || new_cards.any(|card| card.check(self.network.scheme()).is_err()) {
            return Err(ProofError::BadHandover);
        }
        self.handovers.entry(ledger).or_default().push(handover.clone());
        Ok(true)
    }

    pub fn committee(&self, ids: &[SetId]) -> Result<Arc<Committee>, ProofError> {
        let sets = ids.iter().map(|&id| self.get(id).cloned().ok_or(ProofError::UnknownSet(id)));
        let sets = sets.collect::<Result<Vec<_>, _>>()?;
        let mut cache = self.committees.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        // Clones share the cache, and may have adopted different sets under one number.
        let same = |committee: &&Arc<Committee>| committee.sets().iter().zip(&sets).all(|(a, b)| Arc::ptr_eq(a, b));
        if let Some(committee) = cache.get(ids).filter(same) {
            return Ok(committee.clone());
        }
        if cache.len() >= COMMITTEES_CACHED_MAX {
            cache.pop_first();
        }
        let committee = Arc::new(Committee::new(self.network.scheme(), sets));
        cache.insert(ids.to_vec(), committee.clone());
        Ok(committee)
    }

    /// The committee of a ballot, if the ballot has a shape that this partition allows.
    pub fn voters(&self, ballot: &Ballot) -> Result<Arc<Committee>, ProofError> {
        let well_formed = match ballot.is_joint() {
            true => ballot.ledgers().eq(self.ledgers().iter().copied()),
            false => ballot.sets.len() == 1 && self.ledgers().len() > 1,
        };
        if well_formed { self.committee(&ballot.sets) } else { Err(ProofError::BadBallot) }
    }

    /// Whether the set was the partition's at this height, as far as is known.
    fn served_at(&self, id: SetId, height: Height) -> bool {
        let handovers = self.handovers(id.ledger);
        let height_of = |epoch: u32| handovers.get(epoch as usize).map(|handover| handover.header.draft.height);
        id.epoch.checked_sub(1).and_then(height_of).is_none_or(|start| start < height)
            && height_of(id.epoch).is_none_or(|end| height <= end)
    }

    /// The ledgers whose quorum the signers are, without checking the signature.
    pub fn weigh(&self, quorum: &Quorum) -> Result<Vec<LedgerId>, ProofError> {
        let statement = &quorum.statement;
        let voters = self.voters(&statement.ballot)?;
        if quorum.signers.0.len() > voters.members().len().div_ceil(8) {
            return Err(ProofError::BadSignature);
        }
        let mut ledgers = voters.quorate(quorum.signers.iter());
        if statement.kind != Kind::Wish {
            let serving = |id: &&SetId| self.served_at(**id, statement.height);
            ledgers.retain(|&ledger| statement.ballot.sets.iter().filter(serving).any(|id| id.ledger == ledger));
        }
        if ledgers.is_empty() { Err(ProofError::NoQuorum) } else { Ok(ledgers) }
    }

    /// Checks the signature, and returns the ledgers whose quorum the signers are. There is at least one.
    pub fn verify(&self, quorum: &Quorum) -> Result<Vec<LedgerId>, ProofError> {
        let ledgers = self.weigh(quorum)?;
        let digest = quorum.statement.digest(&self.network, self.partition);
        let signed = self.voters(&quorum.statement.ballot)?.signed(&quorum.signers, &digest, &quorum.signature);
        if signed { Ok(ledgers) } else { Err(ProofError::BadSignature) }
    }
}
