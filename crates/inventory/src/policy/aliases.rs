//! An opened partition's id spells its ledgers, so a base chain shows it to gateways and partners only by an [`Alias`].
//!
//! An account *declares* the ledgers that it books with, and is told the alias of each side whose members are all among them.
//! The operator is told all. A mirror has only what its own parties are told. See journal/aliases.md.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Author;
use chimera_types::{Alias, LedgerId, PartitionId};

use crate::storage::Tree;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Aliases {
    by_side: Tree<PartitionId, Alias>,
    sides: Tree<Alias, PartitionId>,
    declared: Tree<String, BTreeSet<LedgerId>>,
    /// What this block tells.
    #[borsh(skip)]
    pub news: Tree<Author, AliasNews>,
}

/// What one party is told: by a block, the additions, and by a snapshot, everything.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct AliasNews {
    sides: Vec<(PartitionId, Alias)>,
    declared: BTreeSet<LedgerId>,
}

fn covers(declared: &BTreeSet<LedgerId>, side: PartitionId) -> bool {
    side.members().into_iter().flatten().all(|member| declared.contains(member))
}

impl Aliases {
    /// A listed partition is public, and its own alias.
    pub fn find(&self, partition: PartitionId) -> Option<Alias> {
        if partition.is_opened() { self.by_side.get(&partition).copied() } else { Some(Alias(partition)) }
    }

    /// One without an alias keeps its id, under which nothing is found.
    pub fn of(&self, partition: PartitionId) -> Alias {
        self.find(partition).unwrap_or(Alias(partition))
    }

    /// An alias that this replica wasn't told stays as it is.
    pub fn resolve(&self, alias: Alias) -> PartitionId {
        self.sides.get(&alias).copied().unwrap_or(alias.0)
    }

    pub fn count(&self) -> u64 {
        self.sides.size() as u64
    }

    pub fn has_declared(&self, account: &str, ledgers: &[LedgerId]) -> bool {
        self.declared.get(account).is_some_and(|all| ledgers.iter().all(|ledger| all.contains(ledger)))
    }

    pub fn begin_block(&mut self) {
        if !self.news.is_empty() {
            self.news = Tree::default();
        }
    }

    pub fn assign(&mut self, ledger: LedgerId, side: PartitionId) {
        let alias = Alias::numbered(ledger, self.count() + 1);
        self.insert(side, alias);
        let accounts = self.declared.iter().filter(|(_, declared)| covers(declared, side));
        let parties = accounts.map(|(name, _)| Author::Account(name.clone())).chain([Author::Operator(ledger)]);
        for party in Vec::from_iter(parties) {
            self.news_for(party).sides.push((side, alias));
        }
    }

    pub fn declare(&mut self, account: &str, ledgers: &[LedgerId]) {
        if self.has_declared(account, ledgers) {
            return;
        }
        let old = self.declared.get(account).cloned().unwrap_or_default();
        let new = BTreeSet::from_iter(old.iter().chain(ledgers).copied());
        let sides = self.all_if(|side| covers(&new, side) && !covers(&old, side));
        self.declared.insert_mut(account.into(), new);
        let news = self.news_for(Author::Account(account.into()));
        news.sides.extend(sides);
        news.declared.extend(ledgers);
    }

    pub fn all_for(&self, party: &Author) -> AliasNews {
        let Author::Account(name) = party else {
            return AliasNews { sides: self.all_if(|_| true), declared: BTreeSet::new() };
        };
        let declared = self.declared.get(name).cloned().unwrap_or_default();
        AliasNews { sides: self.all_if(|side| covers(&declared, side)), declared }
    }

    pub fn mirror(&mut self, party: &Author, news: &AliasNews) {
        news.sides.iter().for_each(|&(side, alias)| self.insert(side, alias));
        if let (Author::Account(name), false) = (party, news.declared.is_empty()) {
            let all = self.declared.get(name).into_iter().flatten().chain(&news.declared).copied().collect();
            self.declared.insert_mut(name.clone(), all);
        }
    }

    fn insert(&mut self, side: PartitionId, alias: Alias) {
        self.by_side.insert_mut(side, alias);
        self.sides.insert_mut(alias, side);
    }

    fn all_if(&self, is_shown: impl Fn(PartitionId) -> bool) -> Vec<(PartitionId, Alias)> {
        self.by_side.iter().map(|(&side, &alias)| (side, alias)).filter(|&(side, _)| is_shown(side)).collect()
    }

    fn news_for(&mut self, party: Author) -> &mut AliasNews {
        if !self.news.contains_key(&party) {
            self.news.insert_mut(party.clone(), AliasNews::default());
        }
        self.news.get_mut(&party).expect("it was just made")
    }
}
