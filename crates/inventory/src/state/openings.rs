//! How a base chain opens its ledger's side of a partition that nobody has set up.
//!
//! It does so when one of its accounts pulls to that partition, its operator sends units there, or it is
//! [invited](crate::local::invitation). It asks no partner and
//! waits for none: the side begins on this opening alone, and units come home from it only by transfers. The partition hears
//! of an account at that account's first pull, and from then on of each change to it. See journal/opening.md.

use std::collections::BTreeSet;
use std::sync::Arc;

use chimera_ops::Reason;
use chimera_ops::limits::{ACCOUNT_OPENINGS_MAX, SIDES_MAX};
use chimera_types::{Epoch, LedgerId, PartitionId, Rules};

use crate::channels::Item;
use crate::policy::authority::Account;
use crate::state::side::Side;

/// Accounts leave this many sides to the operator, and so many before they were [shared out](Side::has_room_for).
const OPERATOR_SIDES: usize = 128;
const OPERATOR_SIDES_BEFORE: usize = 512;

/// The most sides of a ledger, and the most that one account opens.
fn limits(rules: Rules) -> (usize, usize) {
    if rules.opens_more_sides() { (SIDES_MAX, ACCOUNT_OPENINGS_MAX) } else { (4_096, 2_048) }
}

/// Fails with the first reason that applies.
pub fn first_refusal(refusals: impl IntoIterator<Item = (bool, Reason)>) -> Result<(), Reason> {
    refusals.into_iter().find(|(applies, _)| *applies).map_or(Ok(()), |(_, reason)| Err(reason))
}

impl Side {
    /// Whether a listed partition has these ledgers, or may come to have them. A key could book in both.
    fn is_listed(&self, ledgers: &[LedgerId]) -> bool {
        // Replicas learn of additions at different times, so only the genesis and the ledger's own approvals count.
        let mut all = self.network.genesis().partitions.iter().chain(self.summary.openings.added.values());
        all.any(|listed| listed == ledgers)
    }

    /// Whether this is a base chain that could open the partition, and hasn't.
    pub fn has_yet_to_open(&self, partition: PartitionId) -> bool {
        self.partition == self.base
            && self.summary.rules.opens_sides()
            && partition.is_opened()
            && !self.summary.openings.sides.contains_key(&partition)
    }

    /// Whether it has the id that its ledgers' next partition takes.
    fn is_next(&self, partition: PartitionId) -> bool {
        let fits = |members: &[LedgerId]| members.contains(&self.ledger) && !self.is_listed(members);
        partition.serial() == 0 && partition.members().is_some_and(|members| fits(&members))
    }

    /// Why the operator, or else this account, may not open a partition.
    pub fn check_opening(&self, partition: PartitionId, account: Option<&str>) -> Result<(), Reason> {
        let standing = account.and_then(|name| self.summary.authority.accounts.get(name));
        let refusals = [
            (self.summary.rules.awaits_additions_first() && !self.is_next(partition), Reason::Busy),
            (self.disallowed(partition).is_some(), Reason::NotAllowed),
            (standing.is_some_and(|account| account.suspended), Reason::AccountSuspended),
            // The gateway has yet to learn of an addition.
            (!self.is_next(partition), Reason::Busy),
            (!self.has_room_for(account), Reason::TooManyPartitions),
        ];
        first_refusal(refusals)
    }

    /// Whether anybody else may open one more side.
    pub fn leaves_room_for_operator(&self) -> bool {
        self.summary.openings.sides.size() < limits(self.summary.rules).0 - OPERATOR_SIDES
    }

    /// No side closes, so what one account takes is lost to the others. Each may have two thirds of the unrationed sides that
    /// the others have left, or else an even share of all that are free. So even all accounts together leave some for the next.
    fn has_room_for(&self, account: Option<&str>) -> bool {
        let (openings, (sides_max, own_max)) = (&self.summary.openings, limits(self.summary.rules));
        let free = sides_max.saturating_sub(openings.sides.size());
        let Some(account) = account else { return free > 0 };
        let own = openings.counts.get(account).map_or(0, |&count| count as usize);
        if !self.summary.rules.shares_out_openings() {
            return free > OPERATOR_SIDES_BEFORE && own < own_max;
        }
        let accounts = self.summary.authority.accounts.values().filter(|one| !one.identities.is_empty());
        // The last sides go only in even shares.
        let (rationed, parties) = (sides_max - own_max / 2 * 3, accounts.count() + 1);
        self.leaves_room_for_operator() && (own < 2 * free.saturating_sub(rationed) || own * parties < free)
    }

    /// Opens a side, unless it is open or can't be. That takes no consent, so callers [check](Side::check_opening) first,
    /// but for a move from a sibling: that is certified already, and its answer waits for the side.
    pub fn open_side(&mut self, partition: PartitionId) {
        if self.has_yet_to_open(partition) && self.is_next(partition) {
            self.summary.openings.open(self.ledger, partition, self.summary.set.id.epoch);
            self.open_channel(partition);
            self.send_all(&[partition], self.consent_items());
            if self.disallowed(partition).is_some() {
                self.send(partition, &Item::Left(true));
            }
            self.send(partition, &Item::Operators(self.summary.authority.operators.clone()));
            self.summary.v2.pulls.urgent_sends += 1;
        }
    }

    /// In a recovery: lists a side that a lost block has opened. The recovery goes on to tell it the keys and the policy.
    pub fn reclaim_side(&mut self, partition: PartitionId, epoch: Epoch) {
        if self.has_yet_to_open(partition) && self.is_next(partition) {
            self.summary.openings.open(self.ledger, partition, epoch);
            self.open_channel(partition);
        }
    }

    /// For an account's pull: has the base chain open the partition that it names, and tell that of the account.
    pub fn open_for(&mut self, account: &str, partition: PartitionId) -> Result<(), Reason> {
        if !(partition.is_opened() && self.partition == self.base && self.summary.rules.opens_sides()) {
            return Ok(());
        }
        if self.has_yet_to_open(partition) {
            self.check_opening(partition, Some(account))?;
            let counts = &mut self.summary.openings.counts;
            let count = counts.get(account).map_or(1, |count| count + 1);
            counts.insert_mut(account.into(), count);
            self.open_side(partition);
        } else if self.disallowed(partition).is_some() {
            return Err(Reason::NotAllowed);
        }
        if !self.summary.openings.knows(partition, account) && self.summary.serves_pulls_to(partition) {
            self.introduce_account(partition, account);
        }
        Ok(())
    }

    /// Why a pull of the account to that partition would be turned away.
    pub fn would_open_for(&self, account: &str, partition: PartitionId) -> Result<(), Reason> {
        if self.has_yet_to_open(partition) {
            return self.check_opening(partition, Some(account));
        }
        let is_suspended = self.summary.authority.accounts.get(account).is_none_or(|own| own.suspended);
        first_refusal([
            (self.disallowed(partition).is_some(), Reason::NotAllowed),
            (is_suspended, Reason::AccountSuspended),
        ])
    }

    /// Tells an open side of an account, and from now on of its changes. After a recovery it may be one that the base chain
    /// has forgotten.
    pub fn introduce_account(&mut self, side: PartitionId, name: &str) {
        if self.summary.openings.sides.contains_key(&side) {
            self.summary.openings.introduce(side, name);
            let item = self.summary.account(name).map(|account| self.open_account_item(name, account));
            self.send_all(&[side], item.into_iter().collect());
            self.summary.v2.pulls.urgent_sends += 1;
        }
    }

    /// The item that makes an account known. A sealed one comes with its key, since parts of caps may stand under its alias.
    pub fn open_account_item(&self, name: &str, account: &Account) -> Item {
        match (self.account_item(name, account), self.summary.v2.seals.keys.get(name)) {
            (Item::Sealed(sealed), Some(&key)) => Item::Unsealed(sealed, key),
            (plain, _) => plain,
        }
    }

    /// In an opened partition's recovery. Lost blocks of the base chain may have introduced any of its accounts.
    pub fn retell_accounts(&mut self) {
        let names = self.summary.authority.accounts.keys().take_while(|_| self.partition.is_opened());
        self.send_all(&[self.base], names.cloned().map(Item::Knows).collect());
    }

    /// Notes the ledgers of a partition that the ledger has approved. Once it is `installed`, they are partners, unless it has left them.
    pub fn note_addition(&mut self, partition: PartitionId, ledgers: &[LedgerId], installed: bool) {
        let is_added = partition.number().is_some_and(|at| usize::from(at) >= self.network.genesis().partitions.len());
        if !(is_added && self.partition == self.base && self.summary.rules.opens_sides()) {
            return;
        }
        Arc::make_mut(&mut self.summary.openings.added).insert(partition, ledgers.into());
        let partners = self.partners();
        let has_left =
            |ledger| self.summary.rules.additions_respect_leaving() && self.has_decided_on(ledger, partition);
        let new = Vec::from_iter(ledgers.iter().filter(|&&ledger| !partners.contains(&ledger) && !has_left(ledger)));
        if installed && !new.is_empty() {
            self.summary.openings.partners = Some(Arc::new(BTreeSet::from_iter(partners.iter().chain(new).copied())));
        }
    }

    /// Whether the ledger has opened a partition of these ledgers, which can then get no listed one.
    pub fn has_opened(&self, ledgers: &[LedgerId]) -> bool {
        PartitionId::opened(ledgers, 0).is_some_and(|first| self.open_side_like(first).is_some())
    }

    /// The open side with the same members.
    pub fn open_side_like(&self, partition: PartitionId) -> Option<PartitionId> {
        let mut sides = self.summary.openings.sides.range(partition.with_serial(0)..=partition.with_serial(u64::MAX));
        sides.next_back().map(|(&side, _)| side)
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::{Card, GENESIS_FORMAT, Genesis, Ledger, Network, Secret, SetId, Validator, ValidatorSet};

    use super::*;
    use crate::Config;

    const LEDGERS: LedgerId = 17;

    /// The base chain of ledger 0, whose accounts have numbers for names.
    fn base_chain(rules: Rules, accounts: usize) -> Side {
        let secret = Secret::from_seed([1; 32]);
        let card = Card::new("v".into(), "r".into(), "v:1".into(), &secret);
        let ledger = |ledger: LedgerId| {
            let (id, validators) = (SetId { ledger, epoch: 0 }, vec![Validator { card: card.clone(), weight: 1 }]);
            let set = ValidatorSet { id, validators, min_margin: 1, require_overlap: false }.into();
            Ledger { name: format!("l{ledger:02}"), operator: secret.identity(), accounts: Default::default(), set }
        };
        let genesis = Genesis {
            format: GENESIS_FORMAT,
            name: "many".into(),
            ledgers: (0..LEDGERS).map(ledger).collect(),
            partitions: (0..LEDGERS).map(|ledger| vec![ledger]).collect(),
            round_trips_ms: Default::default(),
        };
        let network = Network::new(genesis).unwrap();
        let mut side = Side::new(&network, network.base_chain(0), 0, &Config::in_memory());
        side.upgrade(rules).unwrap();
        (0..accounts).for_each(|account| admit(&mut side, account));
        side
    }

    fn admit(side: &mut Side, name: usize) {
        let account = Account { identities: side.summary.authority.operators.clone(), ..Account::default() };
        Arc::make_mut(&mut side.summary.authority).accounts.insert(name.to_string(), account);
    }

    fn unopened(side: &Side) -> Vec<PartitionId> {
        let members = |bits: u32| Vec::from_iter((0..LEDGERS).filter(|ledger| (2 * bits + 1) >> ledger & 1 == 1));
        let all = (1..1 << (LEDGERS - 1)).filter_map(|bits| PartitionId::opened(&members(bits), 0));
        all.filter(|&partition| side.has_yet_to_open(partition)).collect()
    }

    fn take_all(side: &mut Side, account: usize) -> usize {
        unopened(side).into_iter().take_while(|&next| side.open_for(&account.to_string(), next).is_ok()).count()
    }

    #[test]
    fn accounts_that_open_all_they_can_leave_some_for_each_other_for_later_ones_and_for_the_operator() {
        let mut side = base_chain(Rules::LATEST, 20);
        let taken = Vec::from_iter((0..20).map(|account| take_all(&mut side, account)));
        assert!(taken[0] == 10_000 && taken.iter().all(|&count| count >= 20), "{taken:?}");
        for account in 20..30 {
            admit(&mut side, account);
            assert!(take_all(&mut side, account) >= 10);
        }
        let rest = unopened(&side);
        for &next in &rest {
            side.check_opening(next, None).iter().for_each(|()| side.open_side(next));
        }
        assert_eq!(side.check_opening(rest[0], None), Err(Reason::TooManyPartitions));
        assert_eq!(side.summary.openings.sides.size(), 16_000);
    }

    #[test]
    fn a_ledger_whose_openings_were_used_up_has_some_for_every_account_after_the_upgrade() {
        let mut side = base_chain(Rules::V4, 3);
        assert_eq!([0, 1, 2].map(|account| take_all(&mut side, account)), [2_048, 1_536, 0]);
        side.upgrade(Rules::V5).unwrap();
        assert_eq!([0, 1, 2].map(|account| take_all(&mut side, account)), [103, 82, 66]);
        side.upgrade(Rules::V6).unwrap();
        assert_eq!(take_all(&mut side, 2), 7_422);
    }
}
