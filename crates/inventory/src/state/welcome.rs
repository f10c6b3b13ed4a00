//! How a base chain tells a new partition the ledger's policy, some pools in each block.
//!
//! The keys come last. Until then nobody books there, and any unit that is sent has its pool's policy go ahead. Older rules
//! then introduced it and the ledger's other partitions to each other.

use chimera_types::PartitionId;

use crate::channels::Item;
use crate::state::side::{Side, SideSummary};

/// One step looks at so many pools, and sends so many items.
const STEP_POOLS: u32 = 1 << 16;
const STEP_ITEMS: usize = 8_192;

impl SideSummary {
    /// A partition that is being welcomed and has acknowledged enough to be told more, with the next pool.
    pub fn next_newcomer(&self) -> Option<(PartitionId, u32)> {
        self.newcomers.iter().map(|(&peer, &next)| (peer, next)).find(|(peer, _)| !self.channels[peer].is_slow())
    }
}

impl Side {
    /// Opens a base chain's closed channel.
    pub fn welcome(&mut self, newcomer: PartitionId) {
        self.summary.channels.get_mut(&newcomer).into_iter().for_each(|channel| channel.is_open = true);
        if let Some(ledgers) = self.summary.openings.added.get(&newcomer).cloned() {
            self.note_addition(newcomer, &ledgers, true);
            if self.disallowed(newcomer).is_some() {
                self.send(newcomer, &Item::Left(true));
            }
        }
        if self.summary.rules.welcomes_in_steps() {
            self.send_all(&[newcomer], self.consent_items());
            self.summary.newcomers.insert(newcomer, 0);
            self.go_on_welcoming();
        } else {
            self.tell_policy(&[newcomer]);
            self.introduce(newcomer);
        }
    }

    /// Takes one step, if one is due.
    pub fn go_on_welcoming(&mut self) {
        let Some((newcomer, mut next)) = self.summary.next_newcomer() else { return };
        let count = if self.summary.v2.policies.bytes() == 0 { 0 } else { self.pools.mark().count };
        let (end, mut items) = (count.min(next + STEP_POOLS), Vec::new());
        while next < end && items.len() < STEP_ITEMS {
            if self.summary.v2.policies.get(next).is_some() && self.is_told_of(newcomer, next) {
                items.extend(self.policy_items(next));
            }
            next += 1;
        }
        self.send_all(&[newcomer], items);
        if next < count {
            self.summary.newcomers.insert(newcomer, next);
        } else {
            self.summary.newcomers.remove(&newcomer);
            self.send_all(&[newcomer], self.key_items());
            if !self.summary.rules.forms_a_star() {
                self.introduce(newcomer);
            }
        }
    }

    /// Sends a pool's policy to a partition that has missed a change of it, or is being welcomed and has yet to hear of it.
    pub fn tell_ahead(&mut self, peer: PartitionId, pool: u32) {
        self.tell_missed(peer, pool);
        if self.summary.newcomers.get(&peer).is_some_and(|&next| next <= pool) {
            self.send_all(&[peer], self.policy_items(pool));
        }
    }

    /// Sends a base chain's whole policy to some of its other partitions, at once.
    pub fn tell_policy(&mut self, peers: &[PartitionId]) {
        if self.summary.rules.forms_a_star() {
            self.presume_all_holders();
        }
        let (opened, listed): (Vec<_>, Vec<_>) = peers.iter().partition(|peer| peer.is_opened());
        self.send_all(&listed, self.key_items());
        for (account, side) in self.summary.openings.clone().all_known() {
            self.introduce_account(*side, account);
        }
        self.send_all(&opened, vec![Item::Operators(self.summary.authority.operators.clone())]);
        for (side, item) in self.consents_for(|_| self.summary.rules.opens_sides()) {
            self.send(side, &item);
        }
        for items in [self.consent_items(), self.pool_policy_items()] {
            self.send_all(peers, items);
        }
    }

    /// The operators' keys come last, so a partition that has those knows whom the ledger doesn't admit.
    fn key_items(&self) -> Vec<Item> {
        let authority = self.summary.decreed_authority();
        let accounts = authority.accounts.iter().map(|(name, account)| self.account_item(name, account));
        accounts.chain([Item::Operators(authority.operators.clone())]).collect()
    }

    pub fn consent_items(&self) -> Vec<Item> {
        Vec::from_iter((self.summary.v2.consent > 0).then_some(Item::Rules(self.summary.v2.consent)))
    }

    pub fn send_all(&mut self, peers: &[PartitionId], items: Vec<Item>) {
        items.iter().for_each(|item| peers.iter().for_each(|&peer| _ = self.send(peer, item)));
    }
}
