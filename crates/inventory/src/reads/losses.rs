//! Whether a recovery has lost what a reader has seen. Later blocks and transfers reuse the numbers of the lost ones.

use chimera_ops::Place;
use chimera_types::{Height, LedgerId, PartitionId, SetId};

use crate::inventory::Inventory;
use crate::policy::rewinds::Cut;
use crate::state::side::SideSummary;

impl SideSummary {
    pub(crate) fn has_received(&self, source: PartitionId, count: u64) -> bool {
        self.channels.get(&source).map_or(0, |channel| channel.head.received) >= count
            && !self.rewinds.iter().any(|cut| cut.awaits(source, count))
    }
}

impl Inventory {
    /// Those of one ledger's chain, or for `None` of all.
    fn cuts(&self, ledger: Option<LedgerId>) -> impl Iterator<Item = &Cut> {
        let sides = self.sides.iter().filter(move |side| ledger.is_none_or(|ledger| ledger == side.state.ledger));
        sides.flat_map(|side| side.decided().summary.rewinds.iter())
    }

    /// The [`Place::cuts`] of the blocks that this replica has on that chain.
    pub fn cut_count(&self, ledger: Option<LedgerId>) -> Option<u8> {
        self.cuts(ledger).count().try_into().ok()
    }

    /// How a token names a block that this replica has.
    pub fn place_at(&self, ledger: Option<LedgerId>, height: Height) -> Place {
        Place { partition: self.partition, ledger, height, cuts: self.cut_count(ledger) }
    }

    /// Whether the place is beyond a cut that came after it was named.
    pub fn has_lost(&self, place: &Place) -> bool {
        let below = || self.cuts(place.ledger).filter(|cut| cut.height <= place.height).count();
        place.partition == self.partition && place.cuts.is_some_and(|known| below() > known.into())
    }

    /// The same for a block that this set has decided.
    pub fn has_lost_block(&self, set: SetId, height: Height) -> bool {
        self.cuts(Some(set.ledger)).any(|cut| cut.epoch >= set.epoch && cut.height <= height)
    }

    /// Whether `count` transfers have arrived. A channel also counts those that a recovery has dropped, and has yet to make up for.
    pub fn has_received(&self, ledger: LedgerId, source: PartitionId, count: u64) -> bool {
        count == 0 || self.side(ledger).is_some_and(|side| side.decided().summary.has_received(source, count))
    }

    /// Whether both ends of a channel have lost the last of `count` transfers, which this set of `source` had sent.
    pub fn has_lost_transfer(&self, set: SetId, source: PartitionId, count: u64) -> bool {
        let later = self.cuts(Some(set.ledger)).filter(|cut| cut.epoch >= set.epoch);
        later.flat_map(|cut| &cut.received).any(|&(peer, received)| peer == source && received < count)
    }
}
