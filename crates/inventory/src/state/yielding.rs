//! In a long outage a side gives every account's unused part of a cap back to the base chain, in one item for each pool.

use std::collections::BTreeSet;

use crate::policy::quotas::{Cap, News, Share};
use crate::state::book::BookSummary;
use crate::state::side::Side;

impl Side {
    /// Returns how many accounts and runs it has looked at. `book` is that of the side's last joint block.
    pub fn yield_quotas(&mut self, pool: u32, (book, slot): (&BookSummary, usize)) -> usize {
        let Some(old) = self.summary.v2.quotas.caps.get(&pool).filter(|cap| cap.is_open).cloned() else { return 0 };
        let (booked, released) = self.booked_units(pool, self.summary.unsettled_above(0).unwrap_or(self.block_start));
        let owners =
            BTreeSet::from_iter(self.owners(book).all((slot, pool), old.round).iter().map(|&(owner, _)| owner));
        let holders = book.accounts.iter().filter(|(_, number)| owners.contains(number) || !released.is_empty());
        // A share that was under an alias goes by its account's name once that is known.
        let revealed = &self.summary.v2.seals.revealed;
        let sharers = old.shares.keys().filter(|name| !name.parse().is_ok_and(|id| revealed.contains_key(&id)));
        let names = BTreeSet::from_iter(sharers.chain(holders.map(|(name, _)| name)));
        let mut reduce = |account: Option<u32>, share: Share| {
            let (used, _) = self.used_by(account, (pool, &old), (&booked, released.clone()), (book, slot));
            (Share { quota: 0, charged: used.min(share.charged), ..share }, share.charged.saturating_sub(used))
        };
        let ((first, each), mut listed) = (reduce(None, old.first), Vec::new());
        let mut cap = Cap { first, ..old.clone() };
        for name in names {
            let (share, returned) = reduce(book.accounts.get(name).copied(), old.share(name));
            cap.shares.insert_mut(name.clone(), share);
            listed.push((name.clone(), returned));
        }
        let seen = book.accounts.len() + (1 + listed.len()) * (1 + booked.runs().len() + released.runs().len());
        if each > 0 || listed.iter().any(|&(_, returned)| returned > 0) {
            self.summary.v2.quotas.set(pool, cap);
            self.tell(self.base, (pool, old.round), News::Yield(each, listed));
        }
        seen
    }

    /// On the base chain. What stands under an alias is a correction to its account's remainder, so only that gets `each`.
    pub(super) fn take_back(&self, cap: &mut Cap, each: i64, listed: Vec<(String, u32)>) {
        let is_account = |name: &str| self.summary.authority.accounts.contains_key(name);
        for (name, remainder) in cap.remainders.clone().iter().filter(|(name, _)| each > 0 && is_account(name)) {
            cap.remainders.insert_mut(name.clone(), remainder.saturating_add(each));
        }
        cap.first_remainder = cap.first_remainder.saturating_add(each);
        for (name, returned) in listed {
            let before =
                if is_account(&name) { cap.remainder(&name) } else { cap.remainders.get(&name).copied().unwrap_or(0) };
            cap.remainders.insert_mut(name, before.saturating_add(i64::from(returned) - each));
        }
    }
}
