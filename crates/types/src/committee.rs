use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use crate::trust::Weight;

use crate::keys::{Claim, DecodedKey};
use crate::{Aggregate, Card, Hash, Identity, LedgerId, Part, PartitionId, Quorum, Scheme, Signers, ValidatorSet};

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

/// One signature of a quorum, as a committee reads it.
#[derive(Debug)]
pub struct Sum {
    /// The members who are said to have signed, ascending.
    pub seats: Vec<usize>,
    pub digest: Hash,
    pub signature: Aggregate,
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
        self.ledgers_with(self.weigh(members), Committee::is_quorum)
    }

    /// The ledgers of which these votes are a quorum, if their signatures are right.
    pub fn quorate_in(&self, votes: &Quorum) -> Vec<LedgerId> {
        self.ledgers_with(self.weigh_votes(votes), Committee::is_quorum)
    }

    /// The ledgers of which these members weigh more than the faulty can, so that one of them is correct.
    pub fn vouched(&self, members: impl Iterator<Item = usize>) -> Vec<LedgerId> {
        self.ledgers_with(self.weigh(members), Committee::has_correct)
    }

    /// The same for these votes, if their signatures are right.
    pub fn vouched_in(&self, votes: &Quorum) -> Vec<LedgerId> {
        self.ledgers_with(self.weigh_votes(votes), Committee::has_correct)
    }

    fn is_quorum(&self, slot: usize, weight: u64) -> bool {
        weight >= self.quorums[slot]
    }

    fn has_correct(&self, slot: usize, weight: u64) -> bool {
        weight + self.quorums[slot] > self.totals[slot]
    }

    fn ledgers_with(&self, sums: Vec<u64>, enough: impl Fn(&Committee, usize, u64) -> bool) -> Vec<LedgerId> {
        (0..sums.len()).filter(|&slot| enough(self, slot, sums[slot])).map(|slot| self.sets[slot].id.ledger).collect()
    }

    /// What the members weigh in each of the sets.
    fn weigh(&self, members: impl Iterator<Item = usize>) -> Vec<u64> {
        let mut sums = vec![0; self.sets.len()];
        for index in members.filter(|&index| index < self.members.len()) {
            let weights = &self.weights[index * sums.len()..];
            sums.iter_mut().zip(weights).for_each(|(sum, &weight)| *sum += u64::from(weight));
        }
        sums
    }

    fn weigh_votes(&self, votes: &Quorum) -> Vec<u64> {
        if votes.parts.is_empty() {
            return self.weigh(votes.signers.iter());
        }
        let mut sums = vec![0; self.sets.len()];
        for (slot, seats) in votes.parts.iter().filter_map(|part| self.read_part(votes, part)) {
            sums[slot] = seats.iter().map(|seat| u64::from(self.weights[seat * sums.len() + slot])).sum();
        }
        sums
    }

    /// Which of the sets a part is of, and its signers' seats in this committee. `None` if it doesn't fit that set.
    fn read_part(&self, votes: &Quorum, part: &Part) -> Option<(usize, Vec<usize>)> {
        let is_its =
            |set: &Arc<ValidatorSet>| set.id.ledger == part.ledger && votes.statement.ballot.sets.contains(&set.id);
        let slot = self.sets.iter().position(is_its)?;
        // A set's members have the same order here as in a committee of their own.
        let own = (0..self.members.len()).filter(|seat| self.weights[seat * self.sets.len() + slot] > 0);
        if part.signers.0.len() != self.sets[slot].validators.len().div_ceil(8) {
            return None;
        }
        let seats = Vec::from_iter(own.enumerate().filter(|&(at, _)| part.signers.contains(at)).map(|(_, seat)| seat));
        (seats.len() == part.signers.count()).then_some((slot, seats))
    }

    /// The members who have cast these votes, if their signatures are right. Each comes once, and in order.
    pub fn signers_of(&self, votes: &Quorum) -> impl Iterator<Item = &Member> {
        let mut seats = Signers::none(self.members.len());
        let own = (0..self.members.len()).filter(|&seat| votes.parts.is_empty() && votes.signers.contains(seat));
        let listed = votes.parts.iter().filter_map(|part| self.read_part(votes, part)).flat_map(|(_, seats)| seats);
        own.chain(listed).for_each(|seat| seats.insert(seat));
        self.members.iter().enumerate().filter(move |&(seat, _)| seats.contains(seat)).map(|(_, member)| member)
    }

    /// The one signature of these votes, or that of each part. `None` if they are malformed, or don't fit this committee.
    pub fn sums(&self, votes: &Quorum, domain: Hash, partition: PartitionId) -> Option<Vec<Sum>> {
        let Quorum { statement, signers, signature, parts, .. } = votes;
        if parts.is_empty() {
            return Some(vec![self.sum(signers, statement.digest_in(domain, partition), *signature)?]);
        }
        let sum = |part: &Part| {
            let (_, seats) = self.read_part(votes, part)?;
            Some(Sum { seats, digest: part.place.digest(statement, domain, partition), signature: part.signature })
        };
        votes.is_well_formed().then(|| parts.iter().map(sum).collect())?
    }

    pub(crate) fn sum(&self, signers: &Signers, digest: Hash, signature: Aggregate) -> Option<Sum> {
        let count = self.members.len();
        let fits = signers.0.len() == count.div_ceil(8) && signers.iter().all(|seat| seat < count);
        fits.then(|| Sum { seats: signers.iter().collect(), digest, signature })
    }

    pub(crate) fn claim(&self, sum: &Sum) -> Option<Claim<'_>> {
        let key = |&seat: &usize| {
            let member = self.members.get(seat)?;
            member.key.get_or_init(|| self.scheme.decode(&member.card.vote_key)).as_ref()
        };
        Some(Claim {
            keys: sum.seats.iter().map(key).collect::<Option<_>>()?,
            digest: sum.digest,
            signature: sum.signature,
        })
    }

    pub(crate) fn scheme(&self) -> Scheme {
        self.scheme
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
        let claim = self.sum(signers, *digest, *signature).and_then(|sum| self.claim(&sum));
        claim.is_some_and(|claim| self.scheme.verify_all(&[claim]))
    }
}
