//! `extend` gives a hold more time. That counts from its booking, so neither a delay nor a repeat adds any.

use chimera_types::Rules;

use super::prelude::*;
use crate::codec::Var;

bodies! {
    /// Gives a hold more time. It never shortens one.
    pub struct ExtendHold {
        pub key: String,
        pub partition: String,
        /// The hold's key.
        pub booking: String,
        /// How long it is to last in all, counted from its booking.
        pub hold_ms: u64,
    }
}

forms! {
    pub struct ExtendBody {
        pub booking: Key,
        pub hold_ms: Var,
    }
}

impl Json for ExtendHold {
    fn check(&self) -> Checked {
        other_key("booking", &self.booking, &self.key)?;
        within("hold_ms", self.hold_ms as usize, HOLD)
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        partition_named(network, "partition", &self.partition, None)
    }
}

impl Write for ExtendHold {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(Body::Extend(ExtendBody { booking: wire_key(&self.booking)?, hold_ms: Var(self.hold_ms) }))
    }
}

impl Form for ExtendBody {
    fn work(&self) -> usize {
        RELEASE_WORK
    }

    fn is_valid(&self, _: Site) -> bool {
        HOLD.allows(self.hold_ms.0 as usize)
    }

    fn is_known_to(&self, rules: Rules) -> bool {
        rules.extends_holds()
    }

    fn booking(&self) -> Option<&Key> {
        Some(&self.booking)
    }
}
