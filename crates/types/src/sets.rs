use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Ballot, Card, Committee, Hash, Header, Height, Kind, LedgerId, Network, PartitionId, ProofError, Quorum, SetId,
    Statement, ValidatorSet,
};

const COMMITTEES_CACHED_MAX: usize = 16;
const CARDS_REMEMBERED_MAX: usize = 16_384;

/// Proof that a partition passed one ledger's chain from a set to the next.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    pub set: Arc<ValidatorSet>,
    pub header: Header,
    /// The old set's 2a quorum on that header.
    pub decision: Quorum,
}

impl Handover {
    /// The same for every proof of one handover.
    fn digest(&self) -> Hash {
        Hash::of("chimera/1/handover", &(self.header.hash(), self.set.hash()))
    }
}

/// The validator sets that one partition is known to have had.
#[derive(Debug, Clone)]
pub struct Sets {
    network: Arc<Network>,
    partition: PartitionId,
    /// For each ledger, the handover to epoch 1, then to epoch 2, and so on.
    handovers: BTreeMap<LedgerId, Vec<Arc<Handover>>>,
    /// All of them, in the order of their adoption. Heights won't do: a Byzantine ledger can name any.
    history: Vec<Arc<Handover>>,
    /// For each adopted set, a digest of its ledger's handovers up to it.
    lines: BTreeMap<SetId, Hash>,
    committees: Arc<Mutex<BTreeMap<Vec<SetId>, Arc<Committee>>>>,
    /// The digests of cards that have passed their checks.
    sound_cards: Arc<Mutex<BTreeSet<Hash>>>,
}

impl Sets {
    pub fn new(network: Arc<Network>, partition: PartitionId) -> Sets {
        let handovers = network.ledgers_of(partition).iter().map(|&ledger| (ledger, Vec::new())).collect();
        Sets {
            network,
            partition,
            handovers,
            history: Vec::new(),
            lines: BTreeMap::new(),
            committees: Arc::default(),
            sound_cards: Arc::default(),
        }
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
        self.history.clone()
    }

    /// The handover that brought in a set.
    pub fn handover(&self, id: SetId) -> Option<&Arc<Handover>> {
        self.handovers(id.ledger).get(id.epoch.checked_sub(1)? as usize)
    }

    /// A digest of the line of handovers that leads to a set. Correct ledgers have only one line.
    pub fn line(&self, id: SetId) -> Option<Hash> {
        self.get(id).map(|_| self.lines.get(&id).copied().unwrap_or(Hash::ZERO))
    }

    /// Whether `other` has followed another line of a ledger's handovers.
    pub fn disputes(&self, other: &Sets, ledger: LedgerId) -> bool {
        let shared = self.latest(ledger).id.min(other.latest(ledger).id);
        self.line(shared) != other.line(shared)
    }

    /// Verifies a handover and adds it. Returns whether it was new.
    pub fn adopt(&mut self, handover: &Arc<Handover>) -> Result<bool, ProofError> {
        let set = &handover.set;
        if self.get(set.id).is_some() {
            return Ok(false);
        }
        self.check_decision(handover)?;
        if !self.has_sound_cards(set) {
            return Err(ProofError::BadHandover);
        }
        let before = self.line(self.latest(set.id.ledger).id);
        self.lines.insert(set.id, Hash::of("chimera/1/line", &(before, handover.digest())));
        self.handovers.entry(set.id.ledger).or_default().push(handover.clone());
        self.history.push(handover.clone());
        Ok(true)
    }

    /// Whether the set before it has decided this handover too, besides the one that was adopted.
    pub fn is_rival(&self, handover: &Handover) -> bool {
        let Some(adopted) = self.handover(handover.set.id) else { return false };
        // The adopted handover ended the old set's service, perhaps below the rival's height.
        let before = || {
            let mut sets = self.clone();
            let kept = sets.handovers.entry(adopted.set.id.ledger).or_default();
            kept.truncate(adopted.set.id.epoch as usize - 1);
            sets
        };
        (adopted.header != handover.header || adopted.set != handover.set) && before().check_decision(handover).is_ok()
    }

    /// A ledger beyond its bound could otherwise name a key that cancels its partners' keys in a sum.
    fn has_sound_cards(&self, set: &ValidatorSet) -> bool {
        self.check_cards(set, &mut { usize::MAX })
    }

    /// Whether a set of one of the partition's ledgers is well formed, and its new cards are all sound. Each takes one of
    /// `pairings`. If those run out the answer is no, and the next call goes on from there.
    pub fn check_cards(&self, set: &ValidatorSet, pairings: &mut usize) -> bool {
        let known: BTreeMap<_, _> =
            self.latest(set.id.ledger).validators.iter().map(|v| (v.card.identity, &v.card)).collect();
        let cards = set.validators.iter().map(|validator| &validator.card);
        let sound = || self.sound_cards.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        let is_sound = |card: &Card| {
            let digest = Hash::of("chimera/1/sound-card", card);
            if sound().contains(&digest) {
                return true;
            }
            let Some(left) = pairings.checked_sub(1) else { return false };
            *pairings = left;
            if sound().len() >= CARDS_REMEMBERED_MAX {
                sound().clear();
            }
            card.check(self.network.scheme()).is_ok_and(|()| {
                sound().insert(digest);
                true
            })
        };
        set.check_shape().is_ok() && cards.filter(|card| known.get(&card.identity) != Some(card)).all(is_sound)
    }

    /// Whether the set before has decided a handover. This says nothing of the new set's cards.
    pub fn check_decision(&self, Handover { set, header, decision }: &Handover) -> Result<(), ProofError> {
        let SetId { ledger, epoch } = set.id;
        let old = Some(SetId { ledger, epoch: epoch.wrapping_sub(1) });
        let voters = decision.statement.ballot.sets.iter().copied().find(|id| id.ledger == ledger);
        let bound = voters == old
            && header.is_small()
            && header.draft.link(ledger).map(|link| link.set) == old
            && header.draft.partition == self.partition
            && header.results.handovers.contains(&set.hash())
            && decision.statement.kind == Kind::TwoA
            && decision.statement.block == header.hash();
        if bound && self.verify(decision)?.contains(&ledger) { Ok(()) } else { Err(ProofError::BadHandover) }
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
        self.check_shape(ballot)?;
        self.committee(&ballot.sets)
    }

    /// The same for a statement's ballot.
    pub fn voters_on(&self, statement: &Statement) -> Result<Arc<Committee>, ProofError> {
        if statement.is_timeout_for_term() {
            self.committee(&statement.ballot.sets)
        } else {
            self.voters(&statement.ballot)
        }
    }

    fn check_shape(&self, ballot: &Ballot) -> Result<(), ProofError> {
        let well_formed = match ballot.is_joint() {
            true => ballot.ledgers().eq(self.ledgers().iter().copied()),
            false => ballot.sets.len() == 1 && self.ledgers().len() > 1,
        };
        if well_formed { Ok(()) } else { Err(ProofError::BadBallot) }
    }

    /// The committee that a quorum's signers are places in.
    pub fn signatories(&self, quorum: &Quorum) -> Result<Arc<Committee>, ProofError> {
        let ballot = &quorum.statement.ballot;
        if quorum.enclosed.is_empty() {
            return self.voters_on(&quorum.statement);
        }
        self.check_shape(ballot)?;
        let fits = |set: &Arc<ValidatorSet>| ballot.sets.contains(&set.id) && set.check_shape().is_ok();
        if quorum.enclosed.len() > ballot.sets.len() || !quorum.enclosed.iter().all(fits) {
            return Err(ProofError::Malformed);
        }
        let set = |&id: &SetId| quorum.enclosed_set(id).or(self.get(id)).cloned().ok_or(ProofError::UnknownSet(id));
        Ok(Arc::new(Committee::new(self.network.scheme(), ballot.sets.iter().map(set).collect::<Result<_, _>>()?)))
    }

    /// Adds to a joint quorum the sets that it is read with here, of the ledgers that are `disputed`.
    pub fn enclose(&self, quorum: &mut Quorum, disputed: impl Fn(LedgerId) -> bool) {
        let ids = &quorum.statement.ballot.sets;
        let lacks =
            |id: &&SetId| ids.len() > 1 && id.epoch > 0 && disputed(id.ledger) && quorum.enclosed_set(**id).is_none();
        let sets: Vec<_> = ids.iter().filter(lacks).filter_map(|&id| self.get(id).cloned()).collect();
        quorum.enclosed.extend(sets);
    }

    /// The enclosed sets that aren't the ones adopted here.
    fn foreign<'a>(&self, quorum: &'a Quorum) -> impl Iterator<Item = &'a Arc<ValidatorSet>> {
        quorum.enclosed.iter().filter(|set| self.get(set.id) != Some(set))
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
        let voters = self.signatories(quorum)?;
        if quorum.signers.0.len() > voters.members().len().div_ceil(8) {
            return Err(ProofError::BadSignature);
        }
        let mut ledgers = voters.quorate(quorum.signers.iter());
        ledgers.retain(|&ledger| self.foreign(quorum).all(|set| set.id.ledger != ledger));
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
        let signed = self.signatories(quorum)?.signed(&quorum.signers, &digest, &quorum.signature)
            && self.foreign(quorum).all(|set| self.has_sound_cards(set));
        if signed { Ok(ledgers) } else { Err(ProofError::BadSignature) }
    }
}
