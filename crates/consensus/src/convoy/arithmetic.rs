//! The engine's BLS signatures and pairings, which would be half of its thread's work. It hands them to its driver as jobs
//! that any thread can run, and goes on meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{
    Claimed, Committee, Hash, Identity, Kind, Mac, PartitionId, Place, Scheme, Secret, SetId, Share, Statement, Vote,
};

use super::wire::{ConvoyId, ListShare, Signal, Sum};
use crate::safety::certs::Attested;
use crate::safety::listed::CastList;

/// One of this validator's lists, with its MACs for each aggregator's audience.
pub(super) struct OwnList {
    pub set: SetId,
    pub cast: CastList,
    pub macs: Vec<Vec<Mac>>,
}

/// This validator's votes of one kind on a convoy. Their logs can be synced while they are signed.
pub struct Signing {
    pub(super) signer: (Scheme, Arc<Secret>),
    pub(super) convoy: ConvoyId,
    pub(super) kind: Kind,
    pub(super) aggregators: Vec<Identity>,
    pub(super) lists: Vec<OwnList>,
    /// Each with one of its lists, and its place there.
    pub(super) votes: BTreeMap<PartitionId, (Statement, usize, Place)>,
}

/// Signals that must wait until these partitions' replicas have had their outputs handled and their logs synced, and these
/// votes are among their last votes.
pub struct Signed {
    pub votes: Vec<(PartitionId, Vote)>,
    pub sends: Vec<(Identity, Signal)>,
}

impl Signing {
    pub fn votes(&self) -> impl Iterator<Item = (PartitionId, &Statement)> {
        self.votes.iter().map(|(&partition, (statement, ..))| (partition, statement))
    }

    pub fn run(self) -> Signed {
        let Signing { signer: (scheme, secret), convoy, kind, aggregators, mut lists, votes } = self;
        // Sets that have the same leaves have the same digest.
        let mut known = BTreeMap::new();
        let sign = |list: &OwnList| *known.entry(list.cast.digest()).or_insert_with(|| list.cast.sign(scheme, &secret));
        let shares: Vec<Share> = lists.iter().map(sign).collect();
        let signal = |(place, aggregator): (usize, Identity)| {
            let share = |(OwnList { set, cast, macs }, &share): (&mut OwnList, _)| {
                let macs = macs.get_mut(place).map(std::mem::take).unwrap_or_default();
                ListShare { set: *set, digest: cast.digest(), share, macs }
            };
            (aggregator, Signal::Shares { convoy, kind, shares: lists.iter_mut().zip(&shares).map(share).collect() })
        };
        let vote = |(id, (statement, list, place))| (id, Vote::listed(statement, shares[list], place));
        Signed {
            sends: aggregators.into_iter().enumerate().map(signal).collect(),
            votes: votes.into_iter().map(vote).collect(),
        }
    }
}

/// Some sums, which are verified together.
pub struct Check {
    /// Their convoy and kind, unless they are from a follower's deliveries.
    pub(super) voyage: Option<(ConvoyId, Kind)>,
    /// Each with its signers' set and its list's digest.
    pub(super) sums: Vec<(Arc<Committee>, Hash, Sum)>,
}

/// For [`super::Convoys::on_checked`].
pub struct Checked {
    pub(super) voyage: Option<(ConvoyId, Kind)>,
    pub(super) verdicts: Vec<(Sum, Option<Attested>)>,
}

impl Check {
    pub fn run(self) -> Checked {
        let claims = self.sums.iter().map(|(committee, digest, sum)| claim(committee, *digest, sum));
        let verdicts = Attested::by_pairing(&Vec::from_iter(claims));
        let sums = self.sums.into_iter().map(|(.., sum)| sum);
        Checked { voyage: self.voyage, verdicts: sums.zip(verdicts).collect() }
    }
}

pub(super) fn claim<'a>(committee: &'a Committee, digest: Hash, sum: &'a Sum) -> Claimed<'a> {
    Claimed { committee, digest, signers: &sum.signers, signature: sum.signature }
}
