//! When a removed account keeps its last keys for a while, as one that is [parting](crate::policy::parting).

use std::sync::Arc;

use chimera_types::Height;

use crate::policy::authority::{ACCOUNTS_MAX, Account, Authority};
use crate::policy::parting::Parting;
use crate::state::book::BookSummary;
use crate::state::side::{Side, SideSummary};

impl SideSummary {
    /// What the ledger has made of an account. Other partitions are told only this.
    pub fn account(&self, name: &str) -> Option<&Account> {
        self.parting.get(name).map(|parting| &parting.account).or(self.authority.accounts.get(name))
    }

    /// The same for all.
    pub fn decreed_authority(&self) -> Arc<Authority> {
        let mut all = self.authority.clone();
        for (name, parting) in self.parting.iter() {
            Arc::make_mut(&mut all).accounts.insert(name.clone(), parting.account.clone());
        }
        all
    }

    pub fn parting_due_ms(&self) -> Option<u64> {
        self.parting.values().map(|parting| parting.due_ms).min()
    }
}

impl Side {
    /// A removal acts at once, and the end of its block gives back the keys that are still needed.
    pub fn set_account(&mut self, name: String, account: Account) {
        let SideSummary { authority, parting, rules, .. } = &mut self.summary;
        let accounts = &mut Arc::make_mut(authority).accounts;
        if accounts.len() >= ACCOUNTS_MAX && !accounts.contains_key(&name) {
            return;
        }
        let before = accounts.insert(name.clone(), account.clone()).unwrap_or_default();
        let last_keys = parting.get(&name).map_or(before.identities, |own| own.last_keys.clone());
        if account.identities.is_empty() && !last_keys.is_empty() && rules.changes_trips() {
            parting.insert_mut(name, Parting { account, last_keys, due_ms: 0 });
        } else {
            parting.remove_mut(&name);
        }
    }

    /// At the end of the block at this height. `book` is that of the side's last joint block, which may be this one.
    pub fn see_to_parting_accounts(&mut self, book: &BookSummary, height: Height) {
        let now_ms = self.pools.time_ms;
        for (name, parting) in self.summary.parting.clone().iter() {
            let own = book.number_of(name).map(|number| book.trip_changes.of(number)).unwrap_or_default();
            // A merge could open that intent again.
            let awaits_verdict = own.ended_at == height || self.summary.is_unsettled_at(own.ended_at);
            let due_ms = if now_ms < own.expires_ms && (own.open_intents > 0 || awaits_verdict) {
                Some(if own.open_intents > 0 || self.is_solo { own.expires_ms } else { now_ms })
            } else {
                Some(own.decided_until_ms).filter(|&until_ms| now_ms < until_ms)
            };
            let mut account = parting.account.clone();
            if let Some(due_ms) = due_ms {
                (account.identities, account.suspended) = (parting.last_keys.clone(), true);
                self.summary.parting.insert_mut(name.clone(), Parting { due_ms, ..parting.clone() });
            } else {
                self.summary.parting.remove_mut(name);
            }
            if self.summary.authority.accounts.get(name) != Some(&account) {
                Arc::make_mut(&mut self.summary.authority).accounts.insert(name.clone(), account);
            }
        }
    }
}
