//! Where a block stands among the others: moving the tracks to its parents, and keeping it under its hash. That is the
//! same whether it is executed or mirrored.

use std::sync::Arc;

use chimera_types::{Draft, Hash, Link, Rules, ValidatorSet};

use crate::inventory::{Executed, Inventory};
use crate::policy::outage::Outage;
use crate::policy::rewinds::{Beginning, note_time};
use crate::records::format::Pruned;
use crate::records::{Records, RecordsMark};
use crate::state::side::{Side, Unsettled};
use crate::state::track::Track;

pub struct Place {
    /// One for each of the block's links.
    pub parts: Vec<Part>,
    /// Whether it is joint and no merge, and so belongs to the book.
    pub trades: bool,
    /// Whether it is a merge's child, which has voided what the sides didn't share.
    pub follows_merge: bool,
}

/// One side that the block is on.
pub struct Part {
    pub slot: usize,
    /// Where the block's own effects start in the side's journal.
    pub journal: u64,
    pub next_set: Option<ValidatorSet>,
}

impl Inventory {
    /// Moves the tracks to the block's parents, and voids and settles what its header says.
    pub(crate) fn enter(&mut self, draft: &Draft, rules: Rules) -> Result<Place, String> {
        let joint = draft.links.iter().map(|link| link.set.ledger).eq(self.sides.iter().map(|side| side.state.ledger));
        if draft.partition != self.partition || !(joint || draft.links.len() == 1) {
            return Err("the block is neither joint nor solo in this partition".into());
        }
        let mut parts = Vec::new();
        for link in &draft.links {
            let slot = self.slot(link.set.ledger).ok_or("the block is on another partition's ledger")?;
            let side = &mut self.sides[slot];
            if !(side.height(&link.parent).is_some_and(|height| height < draft.height) && side.seek(link.parent)) {
                return Err("a parent of the block is unknown, or not below it".into());
            }
            side.state.pools.time_ms = draft.time_ms;
            side.state.upgrade(rules)?;
            side.state.summary.v2.policies.begin_block();
            side.state.summary.holders.begin_block();
            side.state.summary.openings.begin_block();
            side.state.summary.kept.clear();
            side.state.summary.matched.clear();
            side.state.summary.runs_sent_home = 0;
            parts.push(Part { slot, journal: 0, next_set: None });
        }
        let trades = joint && !draft.is_merge();
        let follows_merge = trades && self.open_book(draft, rules)?;
        if joint && !trades {
            self.shared_prefix()?;
        }
        for part in &mut parts {
            let side = &mut self.sides[part.slot].state;
            side.settle(draft.settled);
            part.journal = side.pools.mark().journal;
            side.block_start = part.journal;
            side.is_solo = draft.links.len() < side.network.ledgers_of(side.partition).len();
        }
        Ok(Place { parts, trades, follows_merge })
    }

    /// The last joint block that every side has and none has voided.
    fn shared_prefix(&self) -> Result<Hash, String> {
        let mut tips = self.sides.iter().map(|side| side.state.summary.book);
        let shared =
            tips.next().and_then(|first| tips.try_fold(first, |one, other| self.book.common_ancestor(one, other)));
        let keeps_settled = |block: &Hash| {
            self.sides
                .iter()
                .all(|side| self.book.height(block).is_some_and(|height| height >= side.state.summary.settled))
        };
        shared.filter(keeps_settled).ok_or_else(|| "a side of the merge lacks a block that another has settled".into())
    }

    /// Moves the book to a joint block's start. After a merge that voids what the sides don't share, and it says so.
    fn open_book(&mut self, draft: &Draft, rules: Rules) -> Result<bool, String> {
        let (shared, parent) = (self.shared_prefix()?, draft.links[0].parent);
        self.book.seek(shared);
        self.book.state.upgrade(rules);
        if shared != parent {
            let merge = self.sides[0].height(&parent).filter(|&height| height == draft.settled);
            self.book.state.summary.era = merge.ok_or("the child of a merge must settle it")?;
            if rules.dates_batches() && self.sides.iter().any(|side| !side.state.summary.rewinds.is_empty()) {
                self.book.state.summary.v3.era_since_ms = draft.time_ms;
            }
            let height = self.book.height(&shared).unwrap_or_default();
            self.sides.iter_mut().for_each(|side| side.state.merge(height));
        }
        self.book.state.summary.time_ms = draft.time_ms;
        Ok(shared != parent)
    }

    /// Whether the block in hand has dropped records, or says that it has.
    pub(crate) fn has_pruned(&self, place: &Place) -> bool {
        let has_pruned = |records: &Records, start: RecordsMark, now: Pruned, then: Pruned| {
            records.chunks_replaced_since(start).next().is_some() || (now.end, now.time_ms) != (then.end, then.time_ms)
        };
        let in_keys = |part: &Part| {
            let (side, start) = (&self.sides[part.slot].state, self.sides[part.slot].start());
            has_pruned(&side.keys, start.keys, side.summary.v2.pruned, start.summary.v2.pruned)
        };
        let (book, start) = (&self.book.state, self.book.start());
        has_pruned(&book.records, start.records, book.summary.v2.pruned, start.summary.v2.pruned)
            || place.parts.iter().any(in_keys)
    }

    /// Whether the block has sent something that a booking waits for.
    pub(crate) fn is_urgent(&self, place: &Place) -> bool {
        let mut sides = place.parts.iter().map(|part| &self.sides[part.slot]);
        sides.any(|side| side.state.summary.v2.pulls.urgent_sends != side.start().summary.v2.pulls.urgent_sends)
    }

    pub(crate) fn opens_side(&self, place: &Place) -> bool {
        let mut sides = place.parts.iter().map(|part| &self.sides[part.slot]);
        sides.any(|side| side.state.summary.openings.sides.size() != side.start().summary.openings.sides.size())
    }

    pub(crate) fn changes_keys(&self, place: &Place) -> bool {
        let mut sides = place.parts.iter().map(|part| &self.sides[part.slot]);
        sides.any(|side| !Arc::ptr_eq(&side.state.summary.authority, &side.start().summary.authority))
    }

    /// Records a block in its sides once its effects are complete. A joint one then awaits its verdict.
    pub(crate) fn note_block(&mut self, place: &Place, draft: &Draft, block: Hash) {
        let can_be_voided = self.sides.len() > 1;
        for (part, link) in place.parts.iter().zip(&draft.links) {
            let before = &self.sides[part.slot].start().summary;
            let (rewinds, beginning) =
                (before.rewinds.len(), self.sides[part.slot].beginning_with(link, draft.time_ms));
            let side = &mut self.sides[part.slot].state;
            side.summary.beginning = beginning;
            let is_cut = side.summary.rewinds.len() > rewinds;
            if side.summary.rules.recovery_records_times() {
                note_time(&mut side.summary.pauses, draft.time_ms, is_cut);
            }
            if !place.trades {
                continue;
            }
            // Older batches may give pools by numbers that lost blocks had made. A shared partition's merge bars those.
            // Two recoveries from one backup can have the very same block, so the next begins an era by its time.
            let era = &mut self.book.state.summary.era;
            if is_cut {
                *era = draft.height;
            } else if !can_be_voided && *era > 0 && *era + 1 == draft.height {
                *era = draft.time_ms;
            }
            (side.summary.book, side.summary.outage) = (block, Outage::default());
            if can_be_voided {
                let effects = part.journal..side.pools.mark().journal;
                side.summary.unsettled.push(Unsettled { height: draft.height, effects });
            }
        }
    }

    pub(crate) fn commit_block(&mut self, place: &Place, draft: &Draft, block: Hash, executed: Executed) {
        if place.trades {
            self.book.commit(block, draft.height);
        }
        place.parts.iter().for_each(|part| self.sides[part.slot].commit(block, draft.height));
        self.blocks.entry(block).or_insert(executed);
        self.after_merge = draft.is_merge();
    }

    /// Undoes a block that wasn't `kept`, and returns to a branch that has the decided blocks.
    pub(crate) fn end_block(&mut self, kept: bool) {
        if !kept {
            self.sides.iter_mut().for_each(|side| side.abandon());
            self.book.abandon();
        }
        self.sides.iter_mut().for_each(|side| side.rest());
        self.book.rest();
        self.keep_decided_bookings_applied();
    }

    /// Returns the book to the highest joint block that some ledger has decided, if a rival has taken it elsewhere, since
    /// a reader who accepts overlap may count that block. One that an executed merge voids is left alone.
    pub(crate) fn keep_decided_bookings_applied(&mut self) {
        let book = &self.book;
        let leads_to = |block: Hash, tip: Hash| book.common_ancestor(block, tip) == Some(block);
        let blocks = self.sides.iter().map(|side| (side.decided().summary.book, side.state.summary.book));
        let highest = blocks.max_by_key(|(decided, _)| book.height(decided));
        if let Some((decided, tip)) = highest.filter(|(decided, _)| !book.is_applied(decided))
            && leads_to(book.decided_block(), decided)
            && leads_to(decided, tip)
        {
            self.book.seek(decided);
        }
    }
}

impl Inventory {
    /// See [`chimera_types::Application::agreed_rules`].
    pub(crate) fn rules_after(&self, links: &[Link]) -> u32 {
        self.consented_rules(links).max(Rules::FLOOR.number())
    }

    /// The number of the parents' rules, or in a joint block of any newer ones that every ledger has consented to.
    pub fn consented_rules(&self, links: &[Link]) -> u32 {
        let parents = || links.iter().filter_map(|link| self.side(link.set.ledger)?.mark(&link.parent));
        let inherited = parents().map(|parent| parent.summary.rules.number()).max();
        // Every ledger's validators execute a solo block, so only a block that has all of their consents raises the rules.
        let is_joint = links.len() == self.sides.len();
        let consent = parents().map(|parent| parent.summary.v2.consent).min().filter(|_| is_joint);
        inherited.max(consent).unwrap_or(0)
    }
}

impl Track<Side> {
    /// How the side has begun, once it has the block in hand.
    pub(crate) fn beginning_with(&self, link: &Link, time_ms: u64) -> Beginning {
        let (epoch, summary) = (link.set.epoch, &self.state.summary);
        match self.start().summary.set.id.is_unknown() && epoch > 0 && summary.rules.records_epoch_of_opening() {
            true => Beginning { epoch, time_ms, earliest_ms: time_ms },
            false => Beginning { earliest_ms: summary.beginning.earliest_ms.min(time_ms), ..summary.beginning },
        }
    }
}
