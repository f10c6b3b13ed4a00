use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use crate::trust::Weight;

use crate::keys::DecodedKey;
use crate::{Aggregate, Card, Hash, Identity, LedgerId, Scheme, Signers, ValidatorSet};

#[derive(Debug)]
pub struct Member {
    pub card: Card,
    /// The weight in each of the committee's sets, in their order.
    pub weights: Vec<Weight>,
    key: OnceLock<Option<DecodedKey>>,
}

/// Everyone who votes in a ballot: the union of its sets, sorted by identity.
#[derive(Debug)]
pub struct Committee {
    scheme: Scheme,
    sets: Vec<Arc<ValidatorSet>>,
    members: Vec<Member>,
    /// The start of each member's identity, and all of their weights in a row. Every vote looks these up on cold caches,
    /// where the members themselves would each be a miss.
    prefixes: Vec<u64>,
    weights: Vec<Weight>,
    totals: Vec<u64>,
    quorums: Vec<u64>,
    anchors: OnceLock<Vec<LedgerId>>,
}

/// It sorts as the identity does.
fn prefix_of(identity: &Identity) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| identity.0[index]))
}

impl Committee {
    pub fn new(scheme: Scheme, sets: Vec<Arc<ValidatorSet>>) -> Committee {
        // The vote key is part of the entry's name, so no set can lend its weight to a key that another set chose.
        let mut members = BTreeMap::new();
        let mut totals = Vec::new();
        for (slot, set) in sets.iter().enumerate() {
            for validator in &set.validators {
                let card = &validator.card;
                let new = || Member { card: card.clone(), weights: vec![0; sets.len()], key: OnceLock::new() };
                members.entry((card.identity, card.vote_key)).or_insert_with(new).weights[slot] = validator.weight;
            }
            totals.push(set.validators.iter().map(|v| u64::from(v.weight)).sum());
        }
        let quorums = totals.iter().copied().map(crate::trust::quorum).collect();
        let members: Vec<Member> = members.into_values().collect();
        let prefixes = members.iter().map(|member| prefix_of(&member.card.identity)).collect();
        let weights = members.iter().flat_map(|member| &member.weights).copied().collect();
        Committee { scheme, sets, members, prefixes, weights, totals, quorums, anchors: OnceLock::new() }
    }

    pub fn sets(&self) -> &[Arc<ValidatorSet>] {
        &self.sets
    }

    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// The weight of each of the sets.
    pub fn totals(&self) -> &[u64] {
        &self.totals
    }

    pub fn index_of(&self, identity: &Identity) -> Option<usize> {
        let prefix = prefix_of(identity);
        let first = self.prefixes.partition_point(|&other| other < prefix);
        let mut alike = (first..self.prefixes.len()).take_while(|&index| self.prefixes[index] == prefix);
        alike.find(|&index| self.members[index].card.identity == *identity)
    }

    /// The weight that makes a quorum of one of the committee's ledgers.
    pub fn quorum_of(&self, ledger: LedgerId) -> u64 {
        self.sets.iter().position(|set| set.id.ledger == ledger).map_or(u64::MAX, |slot| self.quorums[slot])
    }

    /// The ledgers of which these members are a quorum.
    pub fn quorate(&self, members: impl Iterator<Item = usize>) -> Vec<LedgerId> {
        self.ledgers_with(members, |slot, weight| weight >= self.quorums[slot])
    }

    /// The ledgers of which these members weigh more than the faulty can, so that one of them is correct.
    pub fn vouched(&self, members: impl Iterator<Item = usize>) -> Vec<LedgerId> {
        self.ledgers_with(members, |slot, weight| weight + self.quorums[slot] > self.totals[slot])
    }

    fn ledgers_with(&self, members: impl Iterator<Item = usize>, enough: impl Fn(usize, u64) -> bool) -> Vec<LedgerId> {
        let mut sums = vec![0; self.sets.len()];
        for index in members.filter(|&index| index < self.members.len()) {
            let weights = &self.weights[index * sums.len()..];
            sums.iter_mut().zip(weights).for_each(|(sum, &weight)| *sum += u64::from(weight));
        }
        (0..sums.len()).filter(|&slot| enough(slot, sums[slot])).map(|slot| self.sets[slot].id.ledger).collect()
    }

    /// The ledgers that are connected to all the others.
    pub fn anchors(&self) -> &[LedgerId] {
        self.anchors.get_or_init(|| {
            let connected = |set: &ValidatorSet| self.sets.iter().all(|to| to.id == set.id || set.connected_to(to));
            self.sets.iter().filter(|set| connected(set)).map(|set| set.id.ledger).collect()
        })
    }

    /// Whether exactly `signers` signed `digest`. This costs a pairing.
    pub fn signed(&self, signers: &Signers, digest: &Hash, signature: &Aggregate) -> bool {
        let key = |index: usize| {
            let member = self.members.get(index)?;
            member.key.get_or_init(|| self.scheme.decode(&member.card.vote_key)).as_ref()
        };
        signers.0.len() == self.members.len().div_ceil(8)
            && (signers.iter().map(key).collect::<Option<Vec<_>>>())
                .is_some_and(|keys| self.scheme.verify(&keys, digest, signature))
    }
}
