//! An account's cap, suspension and units on a ledger, which only it and that ledger's operator are told.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Author;
use chimera_types::LedgerId;
use rpds::RedBlackTreeMapSync;

use crate::Inventory;
use crate::book::BookSummary;
use crate::side::Authority;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    pub suspended: bool,
    pub max_units: Option<u32>,
    pub units: u64,
}

/// By ledger and account.
pub type Listed = ((LedgerId, String), Standing);
pub type Standings = RedBlackTreeMapSync<(LedgerId, String), Standing>;

impl Standing {
    /// On the side in `slot`, of a partition that has `sides`.
    pub fn of(name: &str, side: &Authority, book: &BookSummary, (slot, sides): (usize, usize)) -> Option<Standing> {
        let account = side.accounts.get(name)?;
        let held = book.accounts.get(name).and_then(|&number| book.units_held.get(number as usize * sides + slot));
        Some(Standing { suspended: account.suspended, max_units: account.max_units, units: held.copied().unwrap_or(0) })
    }
}

/// Those that `author` may see.
pub fn shown_to(author: &Author, all: &[Listed]) -> Vec<Listed> {
    let is_own = |((ledger, name), _): &&Listed| match author {
        Author::Account(own) => own == name,
        Author::Operator(own) => own == ledger,
    };
    all.iter().filter(is_own).cloned().collect()
}

impl Inventory {
    /// All of them, or only those that the block which is being executed has changed.
    pub(super) fn standings(&self, all: bool) -> Vec<Listed> {
        let book = &self.book.state.summary;
        if self.mirror.is_some() {
            return book.mirrored.standings.iter().map(|(of, standing)| (of.clone(), *standing)).collect();
        }
        let mut listed = Vec::new();
        for (slot, side) in self.sides.iter().enumerate() {
            let (authority, place) = (&side.state.summary.authority, (slot, self.sides.len()));
            let before = |name| Standing::of(name, &side.start().summary.authority, &self.book.start().summary, place);
            for name in authority.accounts.keys() {
                let standing =
                    Standing::of(name, authority, book, place).filter(|&now| all || before(name) != Some(now));
                listed.extend(standing.map(|standing| ((side.state.ledger, name.clone()), standing)));
            }
        }
        listed
    }
}
