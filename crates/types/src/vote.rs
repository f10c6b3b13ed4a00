use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Aggregate, Epoch, Hash, Height, LedgerId, Network, PartitionId, Place, SetId, Share, ValidatorSet};

/// Round 0 of a term is joint. Later rounds are solo, and each ledger has its own.
#[derive(
    Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Ballot {
    pub term: u32,
    pub round: u32,
    /// The sets that vote: one for each of the partition's ledgers if joint, else just one.
    pub sets: Vec<SetId>,
}

/// How one ledger orders ballots: by its own epoch, then term, then round.
pub type Rank = (Epoch, u32, u32);

impl Ballot {
    pub fn is_joint(&self) -> bool {
        self.round == 0
    }

    pub fn ledgers(&self) -> impl Iterator<Item = LedgerId> + '_ {
        self.sets.iter().map(|set| set.ledger)
    }

    /// The ballot's rank for `ledger`, if it concerns that ledger.
    pub fn rank(&self, ledger: LedgerId) -> Option<Rank> {
        self.sets.iter().find(|set| set.ledger == ledger).map(|set| (set.epoch, self.term, self.round))
    }
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A quorum of these, from each of the ballot's ledgers, is a polka.
    OneB,
    /// A ledger's quorum of these decides the block for that ledger.
    TwoA,
    /// A timeout vote. It asks to enter the ballot's term and round, names no block, and counts only for the one set that
    /// it names.
    #[serde(rename = "wish")]
    Timeout,
    /// Vouches for the digest of a snapshot, in place of a block. Its term and round are 0.
    Snapshot,
}

/// What a validator signs.
#[derive(
    Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Statement {
    pub kind: Kind,
    pub ballot: Ballot,
    pub height: Height,
    pub block: Hash,
}

impl Statement {
    /// Whether it is one ledger's timeout vote for a term, the only statement of round 0 that may leave out the others.
    pub fn is_timeout_for_term(&self) -> bool {
        self.kind == Kind::Timeout && self.ballot.is_joint() && self.ballot.sets.len() == 1
    }

    pub fn digest(&self, network: &Network, partition: PartitionId) -> Hash {
        self.digest_in(network.domain(partition), partition)
    }

    /// See [`Network::domain`].
    pub fn digest_in(&self, domain: Hash, partition: PartitionId) -> Hash {
        Hash::of("chimera/1/vote", &(domain, partition, self))
    }
}

/// One validator's signed statement. The connection that it arrives on says whose it is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vote {
    pub statement: Statement,
    pub share: Share,
    /// Only if the share is on a list of several votes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub place: Option<Place>,
}

impl Vote {
    /// A vote that was signed by itself.
    pub fn new(statement: Statement, share: Share) -> Vote {
        Vote { statement, share, place: None }
    }

    /// One of the votes that a share on a list stands for.
    pub fn listed(statement: Statement, share: Share, place: Place) -> Vote {
        Vote { statement, share, place: Some(place).filter(|place| !place.path.is_empty()) }
    }
}

/// A bitmap over the members of a [`crate::Committee`], lowest bit first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signers(#[serde(with = "hex")] pub Vec<u8>);

impl Signers {
    pub fn none(members: usize) -> Signers {
        Signers(vec![0; members.div_ceil(8)])
    }

    pub fn insert(&mut self, member: usize) {
        self.0[member / 8] |= 1 << (member % 8);
    }

    pub fn contains(&self, member: usize) -> bool {
        self.0.get(member / 8).is_some_and(|byte| byte >> (member % 8) & 1 == 1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&byte| byte == 0)
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.0.len() * 8).filter(|&member| self.contains(member))
    }
}

/// The signatures of one ledger's validators on a list that has the quorum's statement, as one.
///
/// It counts only for that ledger's set in the ballot, whatever other sets its signers are in.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    pub ledger: LedgerId,
    pub place: Place,
    /// Over the committee of that set alone.
    pub signers: Signers,
    pub signature: Aggregate,
}

/// Many validators' votes on one statement: as one signature on the statement itself, or in parts.
///
/// One in parts has no `signers`, so ask a [`crate::Committee`] who has signed it and what they weigh.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Quorum {
    pub statement: Statement,
    pub signers: Signers,
    pub signature: Aggregate,
    /// At most one for each of the ballot's ledgers, in their order.
    pub parts: Vec<Part>,
    /// Sets of the ballot as the sender knows them, in case their ledger has signed two under one number. They aren't
    /// signed. One that differs from the verifier's own only says whose keys are in the signature, and weighs nothing.
    pub enclosed: Vec<Arc<ValidatorSet>>,
}

impl Quorum {
    pub fn new(statement: Statement, signers: Signers, signature: Aggregate) -> Quorum {
        Quorum { statement, signers, signature, parts: Vec::new(), enclosed: Vec::new() }
    }

    pub fn of_parts(statement: Statement, parts: Vec<Part>) -> Quorum {
        Quorum { parts, ..Quorum::new(statement, Signers::default(), Aggregate([0; _])) }
    }

    /// Whether its parts, if it has any, are in place of a signature of its own, and fit its ballot.
    pub fn is_well_formed(&self) -> bool {
        let mut ledgers = self.statement.ballot.ledgers();
        let fits = |part: &Part| part.place.is_well_formed() && ledgers.any(|ledger| ledger == part.ledger);
        self.parts.is_empty()
            || (self.signers.0.is_empty() && self.signature.0 == [0; _] && self.parts.iter().all(fits))
    }

    /// Whether any of its signatures is read with the keys of this one of the ballot's ledgers.
    pub fn needs_keys_of(&self, ledger: LedgerId) -> bool {
        self.parts.is_empty() || self.parts.iter().any(|part| part.ledger == ledger)
    }

    pub fn enclosed_set(&self, id: SetId) -> Option<&Arc<ValidatorSet>> {
        self.enclosed.iter().find(|set| set.id == id)
    }
}
