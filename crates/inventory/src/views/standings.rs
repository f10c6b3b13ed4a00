//! An account's cap, suspension and units on a ledger, which only it and that ledger's operator are told.

use std::sync::Arc;

use crate::inventory::Inventory;
use crate::policy::authority::{Account, Authority};
use crate::state::book::BookSummary;
use crate::state::mirrored::{AccountState, Listed};
use crate::state::side::Side;
use crate::state::track::Track;

impl AccountState {
    /// On the side in `slot`, of a partition that has `sides`.
    pub fn of(name: &str, side: &Authority, book: &BookSummary, (slot, sides): (usize, usize)) -> Option<AccountState> {
        let account = side.accounts.get(name)?;
        let held = book.accounts.get(name).and_then(|&number| book.units_held.get(number as usize * sides + slot));
        Some(AccountState {
            suspended: account.suspended,
            max_units: account.max_units,
            units: held.copied().unwrap_or(0),
        })
    }
}

impl Inventory {
    /// All of them, or only those that the block which is being executed has changed.
    pub(crate) fn standings(&self, all: bool) -> Vec<Listed> {
        let book = &self.book.state.summary;
        if self.mirror.is_some() {
            return book.mirrored.standings.iter().map(|(of, standing)| (of.clone(), *standing)).collect();
        }
        let mut listed = Vec::new();
        for (slot, side) in self.sides.iter().enumerate() {
            let (authority, place) = (&side.state.summary.authority, (slot, self.sides.len()));
            let before =
                |name| AccountState::of(name, &side.start().summary.authority, &self.book.start().summary, place);
            for name in authority.accounts.keys() {
                let standing =
                    AccountState::of(name, authority, book, place).filter(|&now| all || before(name) != Some(now));
                listed.extend(standing.map(|standing| ((side.state.ledger, name.clone()), standing)));
            }
        }
        listed
    }
}

/// The caps and suspensions that the solo block which is being executed has changed. It has no book to count units in.
pub fn changed_alone(side: &Track<Side>) -> Vec<Listed> {
    let (old, new) = (&side.start().summary.authority, &side.state.summary.authority);
    if Arc::ptr_eq(old, new) {
        return Vec::new();
    }
    let state = |&Account { suspended, max_units, .. }: &Account| AccountState { suspended, max_units, units: 0 };
    let changed =
        new.accounts.iter().filter(|&(name, account)| old.accounts.get(name).map(state) != Some(state(account)));
    changed.map(|(name, account)| ((side.state.ledger, name.clone()), state(account))).collect()
}
