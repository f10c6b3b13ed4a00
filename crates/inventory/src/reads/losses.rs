//! Whether a recovery has lost what a reader has seen. Later blocks and transfers reuse the numbers of the lost ones.

use std::collections::BTreeSet;

use chimera_ops::{Cuts, Place};
use chimera_types::{Header, Height, LedgerId, PartitionId, SetId, Sets};

use crate::inventory::Inventory;
use crate::policy::rewinds::Cut;
use crate::state::side::SideSummary;

impl SideSummary {
    pub(crate) fn has_received(&self, source: PartitionId, count: u64) -> bool {
        self.channels.get(&source).map_or(0, |channel| channel.head.received) >= count
            && !self.rewinds.iter().any(|cut| cut.awaits(source, count))
    }
}

fn add(cuts: Cuts, cut: &Cut) -> Cuts {
    cuts.and(Cuts { count: 1, plans: cut.plan.0[0] })
}

impl Inventory {
    fn chains(&self, ledger: Option<LedgerId>) -> impl Iterator<Item = LedgerId> {
        self.sides.iter().map(|side| side.state.ledger).filter(move |&own| ledger.is_none_or(|one| one == own))
    }

    /// Those of one ledger's chain, or for `None` of all.
    fn cuts(&self, ledger: Option<LedgerId>) -> impl Iterator<Item = &Cut> {
        let sides = self.sides.iter().filter(move |side| ledger.is_none_or(|ledger| ledger == side.state.ledger));
        sides.flat_map(|side| side.decided().summary.rewinds.iter())
    }

    /// The [`Place::cuts`] of the blocks that this replica has on that chain.
    pub fn known_cuts(&self, ledger: Option<LedgerId>) -> Cuts {
        self.cuts(ledger).fold(Cuts::default(), add)
    }

    /// Whether a replica of these chains may ever have known just those. It learns of each ledger's recoveries in their order.
    fn has_come_through(&self, ledger: Option<LedgerId>, named: Cuts) -> bool {
        let mut all = BTreeSet::from([Cuts::default()]);
        for own in self.chains(ledger) {
            for mut cuts in all.clone() {
                for cut in self.cuts(Some(own)) {
                    cuts = add(cuts, cut);
                    all.insert(cuts);
                }
            }
        }
        all.contains(&named)
    }

    /// How a token names a block that this replica has.
    pub fn place_at(&self, ledger: Option<LedgerId>, height: Height) -> Place {
        Place { partition: self.partition, ledger, height, cuts: Some(self.known_cuts(ledger)) }
    }

    /// Whether a read must refuse this place of a token.
    pub fn refuses_place(&self, place: &Place, sets: &Sets) -> bool {
        self.has_lost(place) || self.may_have_replaced(place, sets)
    }

    /// The same for a certificate's block, which this set has decided.
    pub fn refuses_block(&self, set: SetId, header: &Header, sets: &Sets) -> bool {
        let draft = &header.draft;
        self.has_lost_block(set, draft.height)
            || self.is_of_lost_era(draft.height, draft.time_ms)
            || sets.has_ended_without(set, header)
    }

    /// Whether the place is beyond a cut that came after it was named, or beyond a recovery that was itself lost.
    pub fn has_lost(&self, place: &Place) -> bool {
        let &Place { partition, ledger, height, cuts } = place;
        // No gateway of 0.2.0 can follow a chain that records cuts, so its tokens are older than all.
        let named = cuts.unwrap_or_default();
        if partition != self.partition || named == self.known_cuts(ledger) {
            return false;
        }
        let up_to = |height| self.cuts(ledger).filter(|cut| cut.height <= height).count();
        // Until a merge has followed them, two replicas may each know of another ledger's recovery.
        let can_tell = up_to(height.max(self.height(ledger))) >= named.count.into();
        up_to(height) > named.count.into() || (can_tell && !self.has_come_through(ledger, named))
    }

    /// The same for a block that this set has decided.
    pub fn has_lost_block(&self, set: SetId, height: Height) -> bool {
        self.cuts(Some(set.ledger)).any(|cut| cut.epoch >= set.epoch && cut.height <= height)
    }

    /// Whether the place is that of a handover on which a later cut was made. A plan may have decided that handover in
    /// place of a lost block, and nothing records which.
    fn may_have_replaced(&self, place: &Place, sets: &Sets) -> bool {
        let next = Place { height: place.height.saturating_add(1), ..*place };
        let ends_in_handover = |ledger| {
            let cut_at = |height| self.cuts(Some(ledger)).find(|cut| cut.height == height);
            let (None, Some(cut)) = (cut_at(place.height), cut_at(next.height)) else { return false };
            let epochs = sets.first(ledger).id.epoch + 1..=cut.epoch.min(sets.latest(ledger).id.epoch);
            // One that is forgotten may be at that height.
            let height =
                |epoch| sets.handover(SetId { ledger, epoch }).map_or(place.height, |one| one.header.draft.height);
            epochs.rev().map(height).find(|&height| height <= place.height) == Some(place.height)
        };
        self.has_lost(&next) && self.chains(place.ledger).any(ends_in_handover)
    }

    /// Whether a block of this height and time came after a recovery that was itself lost. Its epoch may be the present one,
    /// but it is older than the block that began the present era.
    fn is_of_lost_era(&self, height: Height, time_ms: u64) -> bool {
        let book = &self.book.decided().summary;
        match self.sides.len() {
            1 => self.cuts(None).last().is_some_and(|cut| cut.height < height) && time_ms < book.era,
            _ => book.era < height && book.predates_era(Some(time_ms)),
        }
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
