//! What a base chain keeps of the partitions that [open by themselves](crate::state::openings): its ledger's sides, the
//! accounts that each has been told of, and the partners that it allows.
//!
//! All of that shows whom the ledger deals with. So a mirror has only what its own parties are told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Author;
use chimera_types::{Charter, Epoch, LedgerId, PartitionId};

use crate::policy::aliases::{AliasNews, Aliases};
use crate::storage::Tree;

pub type Partners = Arc<BTreeSet<LedgerId>>;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Openings {
    /// Each with the epoch of the set that decided its opening. A mirror has 0 there.
    pub sides: Tree<PartitionId, Epoch>,
    known: Tree<(String, PartitionId), ()>,
    /// How many sides each account has opened, since they have been shared out.
    pub counts: Tree<String, u32>,
    /// `None` stands for those of the genesis.
    pub partners: Option<Partners>,
    /// Of all partners that it has ever allowed, by number.
    pub charters: Tree<LedgerId, Arc<Charter>>,
    /// The numbers of those that had none, and of the ledgers of additions that it has left.
    pub unchartered: Partners,
    /// The ledgers of each partition that the ledger has approved as an addition.
    pub added: Arc<BTreeMap<PartitionId, Vec<LedgerId>>>,
    pub aliases: Aliases,
    /// The sides that this block has opened, and those that it has told of an account.
    #[borsh(skip)]
    fresh: Vec<(Option<String>, PartitionId)>,
    #[borsh(skip)]
    pub seen: SidesSeen,
}

/// What a replica has added to the sides, or to those that know an account, since it was started or restored. The newest comes first.
///
/// Whoever keeps a copy can later ask for what is new, and needn't go through thousands of sides at each opening.
#[derive(Clone)]
pub struct SidesSeen(rpds::ListSync<(Option<String>, PartitionId)>);

impl Default for SidesSeen {
    fn default() -> SidesSeen {
        SidesSeen(rpds::List::new_sync())
    }
}

impl SidesSeen {
    fn note(&mut self, account: Option<&str>, side: PartitionId) {
        self.0.push_front_mut((account.map(String::from), side));
    }

    /// The new sides, or those of an account, in order. It is `None` unless this state has grown out of the `earlier` one.
    pub(crate) fn since(&self, earlier: &SidesSeen, account: Option<&str>) -> Option<Vec<PartitionId>> {
        let (last, count) = (earlier.0.first()?, self.0.len().checked_sub(earlier.0.len())?);
        let news = self.0.iter().take(count).filter(|(name, _)| name.as_deref() == account).map(|&(_, side)| side);
        std::ptr::eq(self.0.iter().nth(count)?, last).then(|| BTreeSet::from_iter(news).into_iter().collect())
    }
}

/// What one party is told: by a block, the changes, and by a snapshot, everything.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SidesNews {
    pub sides: Vec<PartitionId>,
    pub partners: Option<Partners>,
    pub charters: Vec<Arc<Charter>>,
    pub aliases: AliasNews,
}

impl Openings {
    pub fn begin_block(&mut self) {
        self.fresh.clear();
        self.aliases.begin_block();
    }

    pub fn open(&mut self, ledger: LedgerId, side: PartitionId, epoch: Epoch) {
        self.aliases.assign(ledger, side);
        self.sides.insert_mut(side, epoch);
        self.fresh.push((None, side));
        self.seen.note(None, side);
    }

    /// Of sides and introductions together.
    pub fn count(&self) -> usize {
        self.sides.size() + self.known.size()
    }

    pub fn knows(&self, side: PartitionId, account: &str) -> bool {
        self.known.contains_key(&(account.into(), side))
    }

    pub fn introduce(&mut self, side: PartitionId, account: &str) {
        if !self.knows(side, account) {
            self.known.insert_mut((account.into(), side), ());
            self.fresh.push((Some(account.into()), side));
            self.seen.note(Some(account), side);
            side.members().into_iter().for_each(|members| self.aliases.declare(account, &members));
        }
    }

    /// The sides that have been told of an account, in order.
    pub fn sides_of(&self, account: &str) -> impl Iterator<Item = PartitionId> {
        let all = self.known.range((account.into(), PartitionId::MIN)..=(account.into(), PartitionId::MAX));
        all.map(|((_, side), ())| *side)
    }

    /// By account, the sides that have been told of it.
    pub fn all_known(&self) -> impl Iterator<Item = &(String, PartitionId)> {
        self.known.keys()
    }

    /// What the block tells each party. `before` are those of its parent.
    pub fn news(&self, before: &Openings, ledger: LedgerId) -> BTreeMap<Author, SidesNews> {
        let mut news = BTreeMap::<_, SidesNews>::new();
        for (account, side) in &self.fresh {
            news.entry(account.clone().map_or(Author::Operator(ledger), Author::Account))
                .or_default()
                .sides
                .push(*side);
        }
        for (party, aliases) in self.aliases.news.iter() {
            news.entry(party.clone()).or_default().aliases = aliases.clone();
        }
        if self.partners != before.partners || self.charters.size() != before.charters.size() {
            let own = news.entry(Author::Operator(ledger)).or_default();
            let new = self.charters.iter().filter(|(number, _)| !before.charters.contains_key(number));
            (own.partners, own.charters) = (self.partners.clone(), new.map(|(_, charter)| charter.clone()).collect());
        }
        news
    }

    pub fn all_for(&self, party: &Author) -> SidesNews {
        let aliases = self.aliases.all_for(party);
        match party {
            Author::Account(name) => {
                SidesNews { sides: self.sides_of(name).collect(), aliases, ..SidesNews::default() }
            }
            Author::Operator(_) => SidesNews {
                sides: self.sides.keys().copied().collect(),
                partners: self.partners.clone(),
                charters: self.charters.values().cloned().collect(),
                aliases,
            },
        }
    }

    pub fn mirror(&mut self, party: &Author, news: &SidesNews) {
        for &side in &news.sides {
            self.sides.insert_mut(side, 0);
            self.seen.note(None, side);
            if let Author::Account(name) = party {
                self.known.insert_mut((name.clone(), side), ());
                self.seen.note(Some(name), side);
            }
        }
        self.aliases.mirror(party, &news.aliases);
        news.charters.iter().for_each(|charter| self.charters.insert_mut(charter.number(), charter.clone()));
        self.partners = news.partners.clone().or(self.partners.take());
    }
}
