//! What a validator tells a gateway of shared pools in a partition which that can't follow.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Units;
use chimera_ops::limits::{SIDES_MAX, UNITS_PER_POOL_MAX};
use chimera_types::{Alias, LedgerId, PartitionId, SetId};

/// So many fit in an inquiry.
pub const INQUIRY_POOLS_MAX: usize = 100;
/// Bounds what a faulty validator can make a gateway keep.
const CHANNELS_MAX: usize = 2 * SIDES_MAX;
const BITMAP_BYTES: usize = UNITS_PER_POOL_MAX / 8;
/// The most that a run's encoding takes.
const RUN_BYTES: usize = 6;

/// What one ledger had decided there, at one moment after the inquiry with this `number`.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Survey {
    pub number: u64,
    /// It travels as its [`Alias`].
    #[borsh(deserialize_with = "Alias::or_id")]
    pub partition: PartitionId,
    pub ledger: LedgerId,
    /// The set that it rests in, if the validator asked no other. Only a quorum of that set then shows that nothing is missing.
    pub dormant_in: Option<SetId>,
    /// By position in the inquiry, each pool's free units and those in doubt.
    pub units: BTreeMap<u8, [Packed; 2]>,
    /// The pools that had pulled units to spare, which is all that a closed partition tells while its ledgers answer.
    pub stocked: Vec<u8>,
    /// How many transfers it had sent to each other partition, and received from it.
    pub channels: BTreeMap<PartitionId, (u64, u64)>,
}

impl Survey {
    /// One that tells nothing yet.
    pub fn new(number: u64, partition: PartitionId, ledger: LedgerId) -> Survey {
        let (units, stocked, channels) = Default::default();
        Survey { number, partition, ledger, dormant_in: None, units, stocked, channels }
    }

    pub(crate) fn is_in_bounds(&self) -> bool {
        self.stocked.len() <= INQUIRY_POOLS_MAX && self.channels.len() <= CHANNELS_MAX
    }
}

/// A pool's units in no more than a bit each, so that a survey fits in a frame however scattered they are.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Packed {
    Runs(Units),
    Bits(Box<[u8; BITMAP_BYTES]>),
}

impl From<Units> for Packed {
    fn from(units: Units) -> Packed {
        if units.runs().len() * RUN_BYTES <= BITMAP_BYTES {
            return Packed::Runs(units);
        }
        let mut bits = Box::new([0; BITMAP_BYTES]);
        units.iter().for_each(|unit| bits[usize::from(unit / 8)] |= 1 << (unit % 8));
        Packed::Bits(bits)
    }
}

impl From<Packed> for Units {
    fn from(packed: Packed) -> Units {
        match packed {
            Packed::Runs(units) => units,
            Packed::Bits(bits) => {
                (0..=u16::MAX).filter(|unit| bits[usize::from(unit / 8)] >> (unit % 8) & 1 == 1).collect()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roll::RollCall;

    #[test]
    fn a_survey_of_the_most_scattered_pools_arrives_whole() {
        let both = [0, 1].map(|first| Units::from_iter((first..=u16::MAX).step_by(2)));
        let packed = both.clone().map(Packed::from);
        let units = (0..INQUIRY_POOLS_MAX as u8).map(|at| (at, packed.clone())).collect();
        let survey = Survey { units, ..Survey::new(0, PartitionId::listed(1), 0) };
        let bytes = RollCall::Survey(survey).encode();
        assert!(bytes.len() < chimera_net::FRAME_BYTES_MAX / 4, "{}", bytes.len());
        let Some(RollCall::Survey(mut heard)) = RollCall::decode(&bytes) else { panic!("it is ignored") };
        assert_eq!(heard.units.len(), INQUIRY_POOLS_MAX);
        assert_eq!(heard.units.remove(&0).unwrap().map(Units::from), both);
    }
}
