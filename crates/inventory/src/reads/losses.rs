//! Whether a recovery has lost what a reader has seen. Later blocks and transfers reuse the numbers of the lost ones.
//!
//! A token names the recoveries that its chain had come through. A certificate can't, so its epoch and its time must tell on
//! which side of each recovery it was made. Epochs alone don't, since a recovery that was itself lost used the same ones.

use std::collections::BTreeSet;

use chimera_ops::{Cuts, Place};
use chimera_types::{Draft, Hash, Header, Height, LedgerId, Link, PartitionId, SetId, Sets};

use crate::inventory::Inventory;
use crate::policy::rewinds::{Beginning, Cut, Pause, Tail, timed};
use crate::state::side::SideSummary;

/// What recoveries have done to a token's place.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    /// None that this replica knows of has lost it.
    Kept,
    /// One may have.
    Lost,
    /// It came after recoveries that this replica doesn't know of. Either the replica is behind, or those were lost.
    Unknown,
}

impl SideSummary {
    pub(crate) fn has_received(&self, source: PartitionId, count: u64) -> bool {
        // A move by way of the base chain can overtake earlier ones on an old channel.
        let moves = if self.awaits_last_fence(source) { 0 } else { self.siblings.get(source).moves_received };
        let channel = self.channels.get(&source).or_else(|| self.channels.get(&self.openings.aliases.of(source).0));
        channel.map_or(0, |channel| channel.head.received).max(moves) >= count
            && !self.rewinds.iter().any(|cut| cut.awaits(source, count))
    }
}

fn sum<'a>(cuts: impl Iterator<Item = &'a Cut>) -> Cuts {
    cuts.map(|cut| Cuts::of(&cut.plan)).fold(Cuts::default(), Cuts::and)
}

/// A side that may have had an earlier opening counts as cut before its first block.
fn opening_cut(ledger: LedgerId, Beginning { epoch, time_ms, .. }: Beginning) -> Cuts {
    if epoch > 0 { Cuts::of(&Hash::of("chimera/5/opening", &(ledger, epoch, time_ms))) } else { Cuts::default() }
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

    /// One ledger's, newest first, each with its pause if that is recorded.
    fn timed_cuts(&self, ledger: LedgerId) -> impl Iterator<Item = (&Cut, Option<&Pause>)> {
        self.side(ledger).into_iter().flat_map(|side| {
            let SideSummary { rewinds, pauses, .. } = &side.decided().summary;
            timed(rewinds, pauses)
        })
    }

    fn tail(&self, ledger: LedgerId, cut: &Cut) -> Option<&Tail> {
        self.side(ledger)?.decided().summary.tails.get(&cut.plan)
    }

    fn opening(&self, ledger: LedgerId) -> Cuts {
        self.side(ledger).map(|side| opening_cut(ledger, side.state.summary.beginning)).unwrap_or_default()
    }

    /// What [`Inventory::known_cuts`] will be once the block in hand is decided.
    pub(crate) fn cuts_in(&self, draft: &Draft, ledger: Option<LedgerId>) -> Cuts {
        let of_side = |link: &Link| {
            let side = self.side(link.set.ledger)?;
            let opening = opening_cut(link.set.ledger, side.beginning_with(link, draft.time_ms));
            Some(sum(side.state.summary.rewinds.iter()).and(opening))
        };
        let links = draft.links.iter().filter(|link| ledger.is_none_or(|own| own == link.set.ledger));
        links.filter_map(of_side).fold(Cuts::default(), Cuts::and)
    }

    pub fn has_been_cut(&self) -> bool {
        self.cuts(None).next().is_some()
    }

    /// The [`Place::cuts`] of the blocks that this replica has on that chain.
    pub fn known_cuts(&self, ledger: Option<LedgerId>) -> Cuts {
        // Others may not have executed an opening that is still undecided.
        let openings = self.chains(ledger).filter(|_| self.height(ledger) > 0).map(|ledger| self.opening(ledger));
        openings.fold(sum(self.cuts(ledger)), Cuts::and)
    }

    /// How a token names a block that this replica has.
    pub fn place_at(&self, ledger: Option<LedgerId>, height: Height) -> Place {
        Place { partition: self.partition, ledger, height, cuts: self.known_cuts(ledger) }
    }

    /// A place is lost if it is beyond a cut that came after it was named.
    pub fn fate_of(&self, place: &Place, sets: &Sets) -> Fate {
        if place.partition != self.partition || place.cuts.matches(&self.known_cuts(place.ledger)) {
            return Fate::Kept;
        }
        // Whoever named it knew of the first few recoveries of each chain.
        let mut readings = BTreeSet::from([(Cuts::default(), Fate::Kept)]);
        for ledger in self.chains(place.ledger) {
            let (cuts, so_far) = (|| self.cuts(Some(ledger)), std::mem::take(&mut readings));
            let loses_it = |cut: &Cut| {
                // A place can't tell a block that is kept from one that had replaced it.
                let tail = self.tail(ledger, cut).filter(|tail| place.ledger.is_some() || !tail.has_joint_blocks);
                tail.is_some_and(|tail| tail.sure < place.height)
                    || self.first_doubted(ledger, cut, sets) <= place.height
            };
            let opening = self.opening(ledger);
            if opening.count > 0 {
                let fate = if place.height > 0 { Fate::Lost } else { Fate::Kept };
                readings.extend(so_far.iter().map(|&(others, worst)| (others, worst.max(fate))));
            }
            for known in 0..=cuts().count().min(place.cuts.count.into()) {
                let is_lost = cuts().skip(known).any(loses_it);
                let (named, fate) =
                    (sum(cuts().take(known)).and(opening), if is_lost { Fate::Lost } else { Fate::Kept });
                readings.extend(so_far.iter().map(|&(others, worst)| (others.and(named), worst.max(fate))));
            }
        }
        let fitting = readings.into_iter().filter(|(named, _)| place.cuts.matches(named));
        fitting.map(|(_, fate)| fate).max().unwrap_or(Fate::Unknown)
    }

    /// Whether a place is among the last blocks of a chain that ends with a handover. A plan may have decided those in place
    /// of lost ones, and only the next plan records a cut. Until then the new set decides and confirms nothing.
    pub fn may_await_a_cut(&self, place: &Place, sets: &Sets) -> bool {
        let ends_there = |ledger| {
            sets.last_handover(ledger).is_some_and(|last| {
                let Draft { settled, height, .. } = last.header.draft;
                settled < place.height && place.height.max(self.height(Some(ledger))) <= height
            })
        };
        // Any one ledger can vouch for a block that all have decided, so no partner can put that in doubt.
        let is_committed = place.ledger.is_none() && place.height <= self.height(None);
        let mut chains = self.chains(place.ledger);
        place.partition == self.partition && if is_committed { chains.all(ends_there) } else { chains.any(ends_there) }
    }

    /// The least height that a block which the cut has lost may have had. If the cut was made on a handover, an earlier plan
    /// may have decided that, and the blocks that it didn't settle, in place of lost ones. Nothing records whether one has.
    fn first_doubted(&self, ledger: LedgerId, cut: &Cut, sets: &Sets) -> Height {
        let kept = cut.height - 1;
        if self.cuts(Some(ledger)).any(|earlier| earlier.height == kept) {
            return cut.height;
        }
        // A side's later handovers may be known before its opening is.
        let first = Some(sets.first(ledger).id).filter(|first| !first.is_unknown()).map_or(0, |first| first.epoch);
        let epochs = first + 1..=cut.epoch.min(sets.latest(ledger).id.epoch);
        let mut handovers = epochs.rev().map(|epoch| sets.handover(SetId { ledger, epoch }));
        match handovers.find(|one| one.as_ref().is_none_or(|one| one.header.draft.height <= kept)) {
            Some(Some(last)) if last.header.draft.height == kept => last.header.draft.settled + 1,
            // One that is forgotten may be at that height.
            Some(None) => kept,
            _ => cut.height,
        }
    }

    /// Whether a recovery may have lost a certificate's block, which this set has decided.
    pub fn refuses_block(&self, set: SetId, header: &Header, sets: &Sets) -> bool {
        let &Draft { height, time_ms, .. } = &header.draft;
        // Only a replica that has come so far knows the earliest time since the cut.
        let has_reached = height <= self.height(Some(set.ledger));
        let is_out_of_time = |(cut, pause): (&Cut, Option<&Pause>)| {
            pause.is_some_and(|pause| match height < cut.height {
                true => time_ms > pause.kept_ms,
                false => has_reached && time_ms < pause.resumed_ms,
            })
        };
        let mut tails = self.cuts(Some(set.ledger)).filter_map(|cut| self.tail(set.ledger, cut));
        let beginning = self.side(set.ledger).map(|side| side.decided().summary.beginning);
        self.has_lost_block(set, height)
            || (has_reached && beginning.is_some_and(|own| own.follows(set.epoch, time_ms)))
            || tails.any(|tail| tail.has_replaced(height, &header.hash()))
            || self.timed_cuts(set.ledger).any(is_out_of_time)
            || self.is_of_lost_era(height, time_ms)
            || sets.has_ended_without(set, header)
            || (!self.has_been_cut() && sets.precedes_opening(set))
    }

    /// Whether the block's epoch and its height lie on different sides of a cut.
    pub fn has_lost_block(&self, set: SetId, height: Height) -> bool {
        self.cuts(Some(set.ledger)).any(|cut| (set.epoch <= cut.epoch) != (height < cut.height))
    }

    /// For the cuts that older rules have left without times: whether a block is beyond the one that began the present era,
    /// and yet older.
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

    /// Whether a recovery has lost the last of `count` transfers, which this set of `source` sent at that time.
    pub fn has_lost_transfer(&self, set: SetId, (source, count): (PartitionId, u64), time_ms: u64) -> bool {
        let has_arrived = self.has_received(set.ledger, source, count);
        self.timed_cuts(set.ledger).any(|(cut, pause)| {
            let is_early = has_arrived && pause.is_some_and(|pause| time_ms < pause.resumed_ms);
            let kept_ms = self.tail(set.ledger, cut).and_then(|tail| tail.kept_ms.get(&source));
            let is_late = kept_ms.is_some_and(|&kept_ms| time_ms > kept_ms);
            cut.received.iter().filter(|&&(peer, _)| peer == source).any(|&(_, kept)| match kept < count {
                true => set.epoch <= cut.epoch || is_early,
                // A repeat of a kept write has a new block, and its first count.
                false if set.epoch > cut.epoch => is_early,
                false => is_late,
            })
        })
    }
}
