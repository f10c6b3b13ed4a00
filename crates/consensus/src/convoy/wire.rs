//! What engines send to each other, encoded with borsh. The transport says who sent it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{
    Aggregate, Ballot, Block, Hash, Height, Identity, Kind, LEDGERS_PER_PARTITION_MAX, LIST_LEAVES_MAX, LedgerId, Mac,
    PartitionId, Quorum, SetId, Share, Signature, Signers, Statement, VALIDATORS_PER_LEDGER_MAX, VoteSalt,
};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Signal {
    Slice(Slice),
    /// A voter's signatures on its lists, for an aggregator.
    Shares {
        convoy: ConvoyId,
        kind: Kind,
        shares: Vec<ListShare>,
    },
    /// An aggregator's sums. Those of 1b votes come with the sum of their signers' MACs for the receiver.
    Sums {
        convoy: ConvoyId,
        kind: Kind,
        sums: Vec<(Sum, Option<Mac>)>,
    },
    /// The signature of a sum is wrong.
    Spoiled {
        convoy: ConvoyId,
        kind: Kind,
        set: SetId,
    },
    /// For each list that a voter can't sign, the leaves that it hasn't cast.
    Lacks {
        convoy: ConvoyId,
        kind: Kind,
        lists: Vec<(SetId, Signers)>,
    },
    /// A follower's decided blocks of one convoy.
    Delivery {
        convoy: ConvoyId,
        parcels: Vec<Parcel>,
    },
    /// Asks for the term of the base chain of this partition's anchor, now and whenever it changes.
    AskReign(PartitionId),
    Reign {
        ledger: LedgerId,
        term: u32,
    },
    /// A follower's entry has waited too long for this partition's captain.
    Awaits(PartitionId),
    AskReport(SetId),
    /// For the captain of a term: the sender's undecided 1b votes in the partitions of this anchor.
    Report {
        anchor: SetId,
        term: u32,
        votes: Vec<(PartitionId, Statement)>,
    },
}

impl Signal {
    /// Whether no part that an engine keeps is longer than a real one can be. Slices and early shares are weighed instead.
    pub(super) fn is_in_form(&self) -> bool {
        let fits = |signers: &Signers, most: usize| signers.0.len() <= most.div_ceil(8);
        match self {
            Signal::Shares { kind, .. } => matches!(kind, Kind::OneB | Kind::TwoA),
            Signal::Sums { sums, .. } => sums.iter().all(|(sum, _)| fits(&sum.signers, VALIDATORS_PER_LEDGER_MAX)),
            Signal::Lacks { lists, .. } => lists.iter().all(|(_, leaves)| fits(leaves, LIST_LEAVES_MAX)),
            Signal::Report { votes, .. } => {
                votes.iter().all(|(_, it)| it.ballot.sets.len() <= LEDGERS_PER_PARTITION_MAX)
            }
            _ => true,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ConvoyId {
    pub captain: Identity,
    pub number: u64,
}

/// What the captain signs with each list's root.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub id: ConvoyId,
    /// Every ballot of the convoy names this set.
    pub anchor: SetId,
    /// The captain, and then a validator of the anchor for each other region.
    pub aggregators: Vec<Identity>,
    /// [`Kind::OneB`] for blocks. Tips are decided already, and get only a 2a.
    pub first_vote: Kind,
    /// How long the captain waits for a round of votes.
    pub patience_ms: u16,
}

/// One partition's leaf.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cargo {
    pub partition: PartitionId,
    /// With this, a validator can check a list although it has yet to open one of its partitions.
    pub domain: Hash,
    pub ballot: Ballot,
    pub height: Height,
    pub hash: Hash,
    pub salt: VoteSalt,
    /// A tip has none.
    pub block: Option<Arc<Block>>,
    /// The blocks just below it, which the vote on it covers: empty ones while a validator waits for the chain to grow, and
    /// those that a first bundle needs.
    pub fillers: Vec<Arc<Block>>,
    /// What a voter needs to know first. They prove themselves.
    pub quorums: Vec<Quorum>,
}

impl Cargo {
    pub fn statement(&self, kind: Kind) -> Statement {
        Statement { kind, ballot: self.ballot.clone(), height: self.height, block: self.hash }
    }
}

/// As much of a convoy as one validator may see.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slice {
    pub head: Head,
    /// The captain's signature for each set whose whole list is here.
    pub seals: Vec<(SetId, Signature)>,
    pub cargo: Vec<Arc<Cargo>>,
    /// For each other set in order, the path of each of its leaves that is here.
    pub paths: Vec<Vec<Hash>>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListShare {
    pub set: SetId,
    /// A faulty captain may have shown the aggregator another list, and the voter must not be blamed for that.
    pub digest: Hash,
    pub share: Share,
    /// With a 1b: one for each validator that the aggregator serves and that has a leaf of the list, in their order.
    pub macs: Vec<Mac>,
}

/// A quorum of one set on its list.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sum {
    pub set: SetId,
    pub signers: Signers,
    pub signature: Aggregate,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parcel {
    pub partition: PartitionId,
    /// As the follower may see it. One that no frame holds is left out, and then fetched. So is a tip.
    pub block: Option<Arc<Block>>,
    pub decision: Quorum,
}
