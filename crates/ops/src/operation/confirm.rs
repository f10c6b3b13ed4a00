//! `confirm` makes a hold permanent. Its JSON and its wire form are those of a whole `cancel`.

use super::prelude::*;
use crate::Amend;

pub(super) enum Confirm {}

impl Json<Confirm> for Amend {
    fn check(&self) -> Checked {
        if self.legs.is_some() {
            return Err(OpError::invalid("legs", "goes only with cancel"));
        }
        <Amend as Json>::check(self)
    }

    fn constraints() -> Constraints {
        <Amend as Json>::constraints().any_of([given(&[], &["legs"])])
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        <Amend as Json>::partition(self, network)
    }
}

impl Write<Confirm> for Amend {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        wire_key(&self.booking).map(Body::Confirm)
    }
}
