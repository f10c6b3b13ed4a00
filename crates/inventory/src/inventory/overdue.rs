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
use crate::records::live::{Live, only_in};
use crate::state::book::Book;
use crate::state::track::Track;

/// Holds have no index by pool, so the first read that needs one builds it, and later ones extend it.
#[derive(Default)]
pub struct Overdue(Mutex<Index>);

#[derive(Default)]
struct Index {
    committed: Option<Hash>,
    /// It has the holds whose deadlines are no later.
    until_ms: u64,
    pools: BTreeMap<(LedgerId, u64), Units>,
}

impl Overdue {
    pub fn units(&self, book: &Track<Book>, ledger: LedgerId, pool: u32, now_ms: u64) -> Option<Units> {
        let until_ms = until_ms(now_ms);
        book.decided().first_deadline_ms.filter(|&deadline_ms| deadline_ms <= until_ms)?;
        let mut index = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if index.committed != Some(book.decided_block()) {
            *index = Index { committed: Some(book.decided_block()), ..Index::default() };
        }
        if index.until_ms < until_ms {
            index.extend(&book.state, book.decided().records.end, until_ms);
        }
        index.pools.get(&(ledger, pool.into())).cloned()
    }
}

impl Index {
    /// The book may be some blocks beyond the committed one, whose records stop at `end`.
    fn extend(&mut self, book: &Book, end: Ordinal, until_ms: u64) {
        let (records, first_ms) = (&book.records, self.until_ms + 1);
        let open = book.open_holds((Bound::Included((first_ms, 0)), Bound::Included((until_ms, Ordinal::MAX))));
        let ended_since = (end..records.len()).filter_map(|ordinal| records.head(ordinal)).filter_map(|head| {
            let Role::Status(_, hold) = head.role else { return None };
            (first_ms..=until_ms).contains(&head.hold_until.0).then_some(hold.0)
        });
        for hold in open.map(|(_, hold)| hold).chain(ended_since).filter_map(|hold| Live::at(records, hold, end)) {
            let partner = hold.partner(records, end).filter(|partner| !partner.is_overdue(until_ms));
            for held in only_in([hold.holds()], partner.as_ref().map(Live::holds)) {
                let units = self.pools.entry((held.ledger, held.pool.0)).or_default();
                held.units.runs().iter().for_each(|&run| units.insert(run));
            }
        }
        self.until_ms = until_ms;
    }
}
