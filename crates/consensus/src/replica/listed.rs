//! What an aggregator's replica does with votes in lists: it keeps them for their voters, and looks for double votes.

use chimera_types::{Application, Disk, Identity, Kind};

use super::Replica;
use crate::convoy::Cargo;
use crate::gossip::Leaf;
use crate::steps::counting::counting;

impl<A: Application, D: Disk> Replica<A, D> {
    /// Takes a leaf whose votes this process counts. Returns whether another block has been offered in its place.
    pub(crate) fn note_leaf(&mut self, cargo: &Cargo, leaf: Leaf) -> bool {
        if cargo.domain != self.cx.config.network.domain(self.cx.config.partition) {
            return false;
        }
        self.gossip.listed.add(leaf, self.chain.tree().root().height());
        let statement = cargo.statement(Kind::OneB);
        self.gossip.listed.has_rival_of(&statement) || self.aggregator.has_rival_of(&statement)
    }

    /// Whether a single vote has done that since the last call.
    pub(crate) fn take_contest(&mut self) -> bool {
        std::mem::take(&mut self.gossip.listed.is_contested)
    }

    /// Returns whether the voter has just been caught with two 1b votes in the place of this leaf.
    pub(crate) fn review_votes(&mut self, voter: Identity, cargo: &Cargo) -> bool {
        counting!(self).review_listed(voter, &cargo.statement(Kind::OneB))
    }
}
