//! The open holds and intents, and the order in which overdue ones end when a block has no room for all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use chimera_ops::codec::Var;
use chimera_types::Rules;

use crate::policy::expiry::Deadline;
use crate::records::format::{Head, Ordinal, Role};

/// They follow from the records.
#[derive(Default)]
pub struct Holds {
    by_account: BTreeMap<Var, BTreeSet<Deadline>>,
    /// The earliest of each account.
    firsts: BTreeSet<(Deadline, Var)>,
    /// The intents among them, by account. They expire as holds do.
    intents: BTreeSet<(Var, Ordinal)>,
}

impl Holds {
    /// Keeps them in step with a record that is `added`, or else removed.
    pub fn follow(&mut self, ordinal: Ordinal, head: &Head, added: bool) {
        let (account, until_ms) = (head.name.account, head.hold_until.0);
        match head.role {
            _ if until_ms == 0 => {}
            Role::Status(_, hold) => self.set(account, (until_ms, hold.0), !added),
            Role::Extended(hold, before) => {
                self.set(account, (before.0, hold.0), !added);
                self.set(account, (until_ms, hold.0), added);
            }
            Role::Intent(_) => self.set_intent(account, (until_ms, ordinal), added),
            Role::Finish(.., intent) => self.set_intent(account, (until_ms, intent.0), !added),
            _ => self.set(account, (until_ms, ordinal), added),
        }
    }

    fn set_intent(&mut self, account: Var, intent: Deadline, open: bool) {
        self.set(account, intent, open);
        _ = if open { self.intents.insert((account, intent.1)) } else { self.intents.remove(&(account, intent.1)) };
    }

    /// An account's, oldest first.
    pub fn intents(&self, account: Var) -> impl Iterator<Item = Ordinal> {
        self.intents.range((account, 0)..=(account, Ordinal::MAX)).map(|&(_, intent)| intent)
    }

    fn set(&mut self, account: Var, hold: Deadline, open: bool) {
        let own = self.by_account.entry(account).or_default();
        let first = own.first().copied();
        _ = if open { own.insert(hold) } else { own.remove(&hold) };
        if first != own.first().copied() {
            first.into_iter().for_each(|first| _ = self.firsts.remove(&(first, account)));
            self.firsts.extend(own.first().map(|&first| (first, account)));
        }
    }

    /// The holds alone.
    pub fn all(&self) -> impl Iterator<Item = Ordinal> {
        let all = self.by_account.iter().flat_map(|(&account, own)| own.iter().map(move |&(_, hold)| (account, hold)));
        all.filter(|hold| !self.intents.contains(hold)).map(|(_, hold)| hold)
    }

    /// The earliest of each account, earliest first.
    pub fn firsts(&self) -> impl Iterator<Item = (Deadline, Var)> {
        self.firsts.iter().copied()
    }

    /// An account's, earliest first.
    pub fn after(&self, account: Var, last: Option<Deadline>) -> impl Iterator<Item = Deadline> {
        let later = (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.by_account.get(&account).into_iter().flat_map(move |own| own.range(later)).copied()
    }
}

/// An account's next hold. The least goes first, so no account's backlog holds up another's holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    /// How many pools the account's holds have had in this block.
    pools: usize,
    pub hold: Deadline,
    pub account: Var,
}

impl Turn {
    pub fn first((hold, account): (Deadline, Var)) -> Turn {
        Turn { pools: 0, hold, account }
    }

    /// The account's turn after this one, which took so many `pools`.
    pub fn next(self, holds: &Holds, pools: usize, rules: Rules) -> Option<Turn> {
        let pools = if rules.expires_accounts_in_turn() { self.pools + pools } else { 0 };
        Some(Turn { pools, hold: holds.after(self.account, Some(self.hold)).next()?, ..self })
    }
}
