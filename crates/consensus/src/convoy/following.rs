//! A follower's part: it verifies the decisions of a delivery together, and only then gives the replicas their blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{Claimed, Committee, Hash, Identity, Kind, LIST_LEAVES_MAX, Part, SetId};

use super::wire::{ConvoyId, Parcel, Signal};
use super::{Fleet, Turn};
use crate::safety::certs::Attested;

pub(super) fn on_delivery(turn: &mut Turn<impl Fleet>, from: Identity, convoy: ConvoyId, mut parcels: Vec<Parcel>) {
    parcels.truncate(LIST_LEAVES_MAX);
    // A convoy has one sum for each set, so a parcel with any other is left to fail.
    let mut sums = BTreeMap::<SetId, (Arc<Committee>, Hash, Part)>::new();
    parcels.retain(|parcel| {
        let signatures = turn.fleet.visit(parcel.partition, |replica| replica.signatures_in(from, &parcel.decision));
        let Some(signatures) = signatures.flatten() else { return false };
        for ((committee, digest), part) in signatures.into_iter().zip(&parcel.decision.parts) {
            sums.entry(committee.sets()[0].id).or_insert_with(|| (committee, digest, part.clone()));
        }
        true
    });
    let claims = sums.values().map(|(committee, digest, part)| Claimed {
        committee,
        digest: *digest,
        signers: &part.signers,
        signature: part.signature,
    });
    let attested = BTreeMap::from_iter(sums.keys().copied().zip(Attested::by_pairing(&Vec::from_iter(claims))));
    for (&set, _) in attested.iter().filter(|(_, attested)| attested.is_none()) {
        turn.errands.send([from], Signal::Spoiled { convoy, kind: Kind::TwoA, set });
    }
    let now = turn.now;
    for parcel in parcels {
        let sets = &parcel.decision.statement.ballot.sets;
        let attested = Vec::from_iter(sets.iter().filter_map(|set| attested.get(set)?.as_ref()));
        turn.change(parcel.partition, |replica| replica.take_parcel(from, parcel, &attested, now).then_some(()));
    }
}
