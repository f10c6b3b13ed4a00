//! How a base chain opens its side because a partner has much stock there.
//!
//! A side that has opened alone makes only solo blocks, and has only so many. So once it has [hushed](crate::state::hush),
//! its validators invite the other members. Any validator that they have convinced vouches for that on its own base chain.
//! Nothing of a partner is checked there, since a faulty one could make the voters disagree. A false invitation costs only
//! an idle side, and those are few.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::limits::INVITED_SIDES_MAX;
use chimera_types::{Entry, Hash, Identity, LedgerId, Network, PartitionId, Secret, Signature, encode};

use crate::state::side::{Side, SideSummary};

pub const INVITATION_TAG: u8 = 11;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Invitation {
    pub ledger: LedgerId,
    partition: PartitionId,
    validator: Identity,
    signature: Signature,
}

fn digest(network: &Network, ledger: LedgerId, partition: PartitionId) -> Hash {
    Hash::of("chimera/5/invitation", &(network.domain(network.base_chain(ledger)), ledger, partition))
}

impl Invitation {
    pub fn is_news(&self, side: &SideSummary) -> bool {
        !side.openings.sides.contains_key(&self.partition) && side.invited_sides < INVITED_SIDES_MAX
    }
}

impl Side {
    fn would_accept(&self, partition: PartitionId, validator: &Identity) -> bool {
        self.has_yet_to_open(partition)
            && self.summary.invited_sides < INVITED_SIDES_MAX
            && self.summary.restoring.is_none()
            && self.summary.set.weight_of(validator) > 0
            && self.check_opening(partition, None).is_ok()
            && self.leaves_room_for_operator()
    }

    pub fn accepts_invitation(&self, &Invitation { partition, ref validator, ref signature, .. }: &Invitation) -> bool {
        self.would_accept(partition, validator)
            && self.network.scheme().signed(validator, &digest(&self.network, self.ledger, partition), signature)
    }

    pub fn take_invitation(&mut self, invitation: &Invitation) {
        if self.accepts_invitation(invitation) {
            self.summary.invited_sides += 1;
            self.open_side(invitation.partition);
        }
    }

    /// The entry by which one of the base chain's validators accepts an invitation, unless that would have no effect.
    pub fn acceptance(&self, partition: PartitionId, secret: &Secret) -> Option<Entry> {
        let (ledger, validator) = (self.ledger, secret.identity());
        self.would_accept(partition, &validator).then(|| {
            let signature = self.network.scheme().sign(secret, &digest(&self.network, ledger, partition));
            Entry::Application(encode(&(INVITATION_TAG, Invitation { ledger, partition, validator, signature })).into())
        })
    }
}
