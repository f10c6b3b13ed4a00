//! Which blocks a read counts, and so what it calls pending and what its token names. Every read asks here.
//!
//! The joint blocks up to one *standing* block count on every side and in the book. Whatever a ledger has decided beyond
//! that is pending, unless it is that ledger's own business.

use chimera_ops::{Place, Places, Units};
use chimera_types::{Hash, Height, LedgerId};

use crate::inventory::Inventory;
use crate::records::format::{Head, head_of};
use crate::state::book::BookMark;
use crate::state::side::{Side, SideMark};
use crate::state::track::Track;

/// The block as of which a side is read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum View {
    /// The last that its own ledger decided.
    Decided,
    /// The last that every ledger decided, where nothing is pending. It serves when a busy pool always has pending
    /// units, because one ledger keeps deciding a little before another.
    Committed,
    /// Like `Decided`, but what only a partner has decided is pending too, since the reader may have seen it there.
    Shared,
    /// Like `Shared`, but this joint block, which has overlap assurance, counts as committed.
    Assured(Hash),
}

/// A view, and the reader's clock. A hold that is overdue reads as pending until a block has ended it.
#[derive(Debug, Clone, Copy)]
pub struct Moment {
    pub(crate) view: View,
    pub(crate) now_ms: Option<u64>,
}

impl View {
    pub fn at(self, now_ms: u64) -> Moment {
        Moment { view: self, now_ms: Some(now_ms) }
    }

    /// For a reader who can't know whether a partner has let a hold lapse: every open hold is pending.
    pub fn doubting_holds(self) -> Moment {
        self.at(u64::MAX)
    }
}

/// With no clock, a read shows just what the blocks say.
impl From<View> for Moment {
    fn from(view: View) -> Moment {
        Moment { view, now_ms: None }
    }
}

/// A bare clock reads what is decided.
impl From<u64> for Moment {
    fn from(now_ms: u64) -> Moment {
        View::Decided.at(now_ms)
    }
}

impl Inventory {
    /// The view for a read of one side, or with `None` of the book. `assured` is the replica's highest block with overlap
    /// assurance, and is `None` altogether for a reader who doesn't accept that.
    pub fn view_for(&self, side: Option<LedgerId>, assured: Option<Option<Hash>>, after: &[Place]) -> View {
        let is_partners = |place: &Place| {
            place.partition == self.partition && place.ledger != side && place.height > self.height(None)
        };
        match assured.flatten().filter(|block| self.assured_height(block).is_some()) {
            Some(block) => View::Assured(block),
            None if assured.is_some() || after.iter().any(is_partners) => View::Shared,
            None => View::Decided,
        }
    }

    /// The height that a ledger has decided, or for `None` that of the last committed block.
    pub fn height(&self, ledger: Option<LedgerId>) -> Height {
        match ledger {
            Some(ledger) => self.side(ledger).map_or(0, Track::decided_height),
            None => self.book.decided_height(),
        }
    }

    /// The height at which a view shows a side, or for `None` the book.
    pub fn height_in(&self, view: View, ledger: Option<LedgerId>) -> Height {
        match ledger {
            Some(ledger) => self.side(ledger).and_then(|side| side.height(&self.block_of(view, side))).unwrap_or(0),
            None => self.last_standing(view).1,
        }
    }

    /// The highest block that bears on such a read. Once that is committed, [`View::Committed`] lacks nothing of it.
    pub fn horizon(&self, view: View, ledger: Option<LedgerId>) -> Height {
        match view {
            View::Decided | View::Committed => self.height_in(view, ledger),
            View::Shared | View::Assured(_) => self.sides.iter().map(Track::decided_height).max().unwrap_or(0),
        }
    }

    /// Whether reads include that block, or know that it is void. A place in another partition doesn't matter.
    pub fn has_reached(&self, place: &Place) -> bool {
        place.partition != self.partition || self.height(place.ledger) >= place.height
    }

    /// The same for one read. An outcome with overlap assurance names its block as on every chain.
    pub fn includes(&self, view: View, ledger: Option<LedgerId>, place: &Place) -> bool {
        let shown = || self.height_in(view, None).min(self.height_in(view, ledger));
        self.has_reached(place) || (place.ledger.is_none() && shown() >= place.height)
    }

    /// The blocks of other ledgers that a read rests on, beyond the committed one. Its token names them, so that the next
    /// read knows of them at any replica. All are decided, so none holds up a reader who wants full assurance.
    pub fn partners_places(&self, view: View, ledger: Option<LedgerId>, after: &[Place]) -> Places {
        let (standing, height) = (self.standing_block(view), self.height_in(view, None));
        let has_decided = |side: &&Track<Side>| side.is_applied(&standing) && side.decided_height() >= height;
        let decider = || ledger.and_then(|own| self.side(own)).into_iter().chain(&self.sides).find(has_decided);
        let decider = matches!(view, View::Assured(_)).then(decider).flatten().map(|side| side.state.ledger);
        let place = |side: &Track<Side>| {
            let own = Some(side.state.ledger);
            let named = after.iter().filter(|place| (place.partition, place.ledger) == (self.partition, own));
            let has_lapses = ledger.is_none() && side.decided().summary.lapses.overdue_at_ms(height).is_some();
            let needed = [(own == decider).then_some(height), has_lapses.then(|| side.decided_height())];
            let height = named.map(|place| place.height).chain(needed.into_iter().flatten()).max()?;
            (own != ledger && height > self.height(None)).then_some(Place::new(self.partition, own, height))
        };
        self.sides.iter().filter_map(place).collect()
    }

    /// The height of a block that has overlap assurance, if it is executed here and not yet committed.
    pub fn assured_height(&self, block: &Hash) -> Option<Height> {
        // Records name pools by number. A side that has executed a rival lacks the block's new pools, or has others there.
        let names_its_pools = |side: &Track<Side>| {
            let count = |block: &Hash| side.mark(block).map(|mark| mark.pools.count);
            side.is_applied(block) || count(block).is_some_and(|pools| Some(pools) == count(&self.book.decided_block()))
        };
        let is_readable = || self.book.is_applied(block) && self.sides.iter().all(names_its_pools);
        self.book.height(block).filter(|&height| height > self.book.decided_height() && is_readable())
    }

    /// Whether any hold is neither confirmed nor ended.
    pub fn has_open_holds(&self, view: View) -> bool {
        let standing = self.last_standing(view).0;
        standing.first_deadline_ms.or(standing.summary.mirrored.first_deadline_ms).is_some()
    }

    pub(super) fn standing_block(&self, view: View) -> Hash {
        match view {
            View::Assured(block) if self.assured_height(&block).is_some() => block,
            _ => self.book.decided_block(),
        }
    }

    /// The last block whose bookings stand in this view, with its height.
    pub(super) fn last_standing(&self, view: View) -> (&BookMark, Height) {
        let block = self.standing_block(view);
        self.book.mark(&block).zip(self.book.height(&block)).expect("the book has its standing block")
    }

    fn block_of(&self, view: View, side: &Track<Side>) -> Hash {
        let standing = self.standing_block(view);
        let is_shown = match view {
            View::Committed => side.mark(&standing).is_some(),
            View::Assured(_) => side.is_applied(&standing) && side.height(&standing) > Some(side.decided_height()),
            View::Decided | View::Shared => false,
        };
        if is_shown { standing } else { side.decided_block() }
    }

    pub(super) fn mark<'a>(&self, view: View, side: &'a Track<Side>) -> &'a SideMark {
        side.mark(&self.block_of(view, side)).unwrap_or_else(|| side.decided())
    }

    /// The time by which holds are overdue for a read. Whatever its clock says, those that a ledger has let lapse are.
    pub(super) fn overdue_at_ms(&self, at: Moment) -> Option<u64> {
        let (book, standing) = self.last_standing(at.view);
        let lapses = self.sides.iter().filter_map(|side| side.decided().summary.lapses.overdue_at_ms(standing));
        // Rules 2 told gateways a held replacement's own deadline, so any hold may have lapsed with an earlier one.
        let is_blind = self.mirror.is_some() && !book.summary.rules.lapses_replacements();
        let lapses = lapses.map(|overdue_ms| if is_blind { u64::MAX } else { overdue_ms });
        at.now_ms.map(|now_ms| lapses.fold(now_ms, u64::max))
    }

    /// Each ledger's last decided joint block, if the view looks at partners' chains.
    fn tips(&self, view: View) -> impl Iterator<Item = Hash> {
        let sides = self.sides.iter().filter(move |_| matches!(view, View::Shared | View::Assured(_)));
        sides.map(|side| side.decided().summary.book)
    }

    /// The units of a pool that are taken or freed by blocks which a partner has decided, and this side may yet decide.
    pub(super) fn awaited_units(&self, view: View, side: &Track<Side>, pool: u32) -> Units {
        let (own, mut units) = (self.block_of(view, side), Units::default());
        let ahead = self.tips(view).filter(|&tip| tip != own && side.common_ancestor(own, tip) == Some(own));
        for (stashes, applied) in ahead.filter_map(|tip| side.branch(tip)) {
            let touched =
                side.state.pools.view(pool, self.mark(view, side).pools.journal..applied.pools.journal).pending;
            let stashed = stashes.iter().flat_map(|(pools, _)| pools.bookings_of(pool));
            touched.runs().iter().copied().chain(stashed).for_each(|run| units.insert(run));
        }
        units
    }

    /// Visits the records of blocks above the standing one that some ledger has decided and none has left behind, since
    /// those may be committed. It gives each with its account, and may give it twice.
    pub(super) fn visit_unjudged(&self, view: View, mut visit: impl FnMut(&str, &Head, &[u8])) {
        let (standing, height) = self.last_standing(view);
        let is_open = |&tip: &Hash| {
            let is_in_line = |side: &Track<Side>| {
                let own = side.decided_block();
                side.common_ancestor(own, tip).is_none_or(|fork| fork == own || fork == tip)
            };
            self.book.height(&tip) > Some(height) && self.sides.iter().all(is_in_line)
        };
        for tip in self.tips(view).filter(is_open) {
            let Some((mark, (stashes, applied))) = self.book.mark(&tip).zip(self.book.branch(tip)) else { continue };
            let mut visit = |record: &[u8]| {
                let Some(head) = head_of(record) else { return };
                let account =
                    mark.summary.accounts.iter().find(|(_, number)| u64::from(**number) == head.name.account.0);
                account.into_iter().for_each(|(account, _)| visit(account, &head, record));
            };
            let span = standing.records.end.min(applied.records.end)..applied.records.end;
            span.for_each(|ordinal| visit(&self.book.state.records.raw(ordinal)));
            stashes.iter().rev().flat_map(|stash| &stash.appended).for_each(|record| visit(record));
        }
    }
}
