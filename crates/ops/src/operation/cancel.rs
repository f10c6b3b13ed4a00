//! `cancel` releases a booking, or some of its legs. It may come before the booking, which is then refused.

use serde_json::json;

use super::prelude::*;

bodies! {
    /// Cancels a booking, or confirms a hold.
    pub struct Amend {
        pub key: String,
        pub partition: String,
        /// The booking's key.
        pub booking: String,
        /// For a cancel: releases only these legs, numbered from 0, and keeps the rest.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub legs: Option<Vec<u8>>,
    }
}

forms! {
    pub struct CancelLegsBody {
        pub booking: Key,
        /// A bit for each leg to release.
        pub legs: u8,
    }
}

impl Json for Amend {
    fn check(&self) -> Checked {
        other_key("booking", &self.booking, &self.key)?;
        self.legs.as_deref().map_or(Ok(()), check_leg_numbers)
    }

    fn constraints() -> Constraints {
        let mut legs = items(LEGS);
        (legs["uniqueItems"], legs["items"]) =
            (true.into(), json!({"type": "integer", "minimum": 0, "maximum": LEGS.most - 1}));
        Constraints::default().field("legs", legs)
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        partition_named(network, "partition", &self.partition, None)
    }
}

impl Write for Amend {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        let booking = wire_key(&self.booking)?;
        Ok(match &self.legs {
            None => Body::Cancel(booking),
            Some(legs) => {
                Body::CancelLegs(CancelLegsBody { booking, legs: legs.iter().fold(0, |bits, leg| bits | 1 << leg) })
            }
        })
    }
}

/// The key of a booking to cancel or to confirm.
impl Form for Key {
    fn work(&self) -> usize {
        RELEASE_WORK
    }

    fn is_valid(&self, _: Site) -> bool {
        true
    }

    fn booking(&self) -> Option<&Key> {
        Some(self)
    }
}

impl Form for CancelLegsBody {
    fn work(&self) -> usize {
        RELEASE_WORK
    }

    fn is_valid(&self, _: Site) -> bool {
        self.legs != 0
    }

    fn booking(&self) -> Option<&Key> {
        Some(&self.booking)
    }
}

fn check_leg_numbers(legs: &[u8]) -> Checked {
    within("legs", legs.len(), LEGS)?;
    let is_bad = |(index, leg): (usize, &u8)| usize::from(*leg) >= LEGS.most || legs[..index].contains(leg);
    match legs.iter().enumerate().position(is_bad) {
        Some(index) => Err(OpError::invalid(format_args!("legs[{index}]"), "is listed twice, or is no leg's number")),
        None => Ok(()),
    }
}
