//! The units of holds whose deadline has passed by a reader's clock, though no committed block has ended them.
//!
//! They read as pending, since a ledger that is solo may have freed its own. While blocks commit on time there are none.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Mutex, PoisonError};

use chimera_ops::Units;
use chimera_types::{Hash, LedgerId};

use crate::policy::expiry::until_ms;
use crate::records::format::{Ordinal, Role};
use crate::records::live::Live;
use crate::state::book::Book;
use crate::state::track::Track;
use crate::storage::ColdStorage;

/// Holds have no index by pool, so the first read that needs one builds it, and later ones extend it. One is for the
/// committed block, and one for a block with overlap assurance.
#[derive(Default)]
pub struct Overdue([Mutex<Index>; 2]);

#[derive(Default)]
struct Index {
    block: Option<Hash>,
    /// It has the holds whose deadlines are no later.
    until_ms: u64,
    /// With their deadlines, since readers differ in what is overdue.
    pools: BTreeMap<(LedgerId, u64), Vec<(u64, Units)>>,
}

impl Overdue {
    /// As of a block that is applied.
    pub fn units(
        &self,
        book: &Track<Book>,
        block: Hash,
        (ledger, pool): (LedgerId, u32),
        now_ms: u64,
    ) -> Option<Units> {
        let (until_ms, mark) = (until_ms(now_ms), book.mark(&block)?);
        mark.first_deadline_ms.filter(|&deadline_ms| deadline_ms <= until_ms)?;
        let mut index =
            self.0[usize::from(block != book.decided_block())].lock().unwrap_or_else(PoisonError::into_inner);
        if index.block != Some(block) {
            *index = Index { block: Some(block), ..Index::default() };
        }
        if index.until_ms < until_ms {
            index.extend(&book.state, mark.records.end, until_ms);
        }
        if ColdStorage::attempt_has_failed() {
            *index = Index::default();
        }
        let overdue =
            index.pools.get(&(ledger, pool.into()))?.iter().filter(|(deadline_ms, _)| *deadline_ms <= until_ms);
        let mut all = Units::default();
        overdue.flat_map(|(_, units)| units.runs()).for_each(|&run| all.insert(run));
        Some(all)
    }
}

impl Index {
    /// The book may be some blocks beyond the one that is read, whose records stop at `end`.
    fn extend(&mut self, book: &Book, end: Ordinal, until_ms: u64) {
        let (records, first_ms) = (&book.records, self.until_ms + 1);
        let open = book.open_holds((Bound::Included((first_ms, 0)), Bound::Included((until_ms, Ordinal::MAX))));
        let ended_since = (end..records.len()).filter_map(|ordinal| records.head(ordinal)).filter_map(|head| {
            let Role::Status(_, hold) = head.role else { return None };
            (first_ms..=until_ms).contains(&head.hold_until.0).then_some(hold.0)
        });
        for hold in open.map(|(_, hold)| hold).chain(ended_since).filter_map(|hold| Live::at(records, hold, end)) {
            let partner = hold.partner(records, end);
            for held in hold.ending_with(partner.as_ref()) {
                self.pools.entry((held.ledger, held.pool.0)).or_default().push((hold.hold_until.0, held.units));
            }
        }
        self.until_ms = until_ms;
    }
}
