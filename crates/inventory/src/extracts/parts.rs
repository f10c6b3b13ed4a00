//! Works out the parts of a block's extracts: all of them when it is executed, and later only those that are needed.

use std::collections::BTreeMap;

use bytes::Bytes;
use chimera_ops::Author;
use chimera_ops::codec::Var;
use chimera_types::merkle::Crown;
use chimera_types::{Hash, LedgerId};

use crate::extracts::extract::{Holder, Part, Party, Records, public_leaf, shown_to};
use crate::extracts::history::{Made, OwnRecords, SideSource, Source, tree};
use crate::extracts::legs;
use crate::extracts::sparse::Sparse;
use crate::records::receipts::Placed;

pub fn records_of(holder: &Holder, own: &OwnRecords) -> Bytes {
    holder.number.and_then(|number| own.get(&number.into())).cloned().unwrap_or_default()
}

impl Source {
    /// The accounts that have a part, in order. In a solo block those that have pulled are among them.
    pub fn accounts(&self) -> Vec<&String> {
        let mut names = Vec::from_iter(self.roster.iter().flat_map(|roster| roster.accounts.keys()));
        for (author, _) in self.batches.iter().filter(|_| self.book.is_none()) {
            if let Author::Account(name) = author
                && !names.contains(&name)
            {
                names.push(name);
            }
        }
        match &*self.order {
            [] => names,
            order => order.iter().map(|&at| names[usize::from(at)]).collect(),
        }
    }

    /// Puts the accounts in a secret order, so that a part's position tells nothing of the others' names.
    pub fn shuffle(&mut self) {
        let names = self.accounts();
        let mut order = Vec::from_iter((0..names.len() as u16).filter(|_| names.len() > 1));
        order.sort_by_cached_key(|&at| Hash::of("chimera/6/order", &(self.secret, names[usize::from(at)])));
        self.order = order.into();
    }
}

pub struct Parts<'a> {
    source: &'a Source,
    own: &'a OwnRecords,
    /// The partition's.
    ledgers: &'a [LedgerId],
    batches: BTreeMap<&'a Author, Vec<Placed>>,
}

impl<'a> Parts<'a> {
    pub fn new(source: &'a Source, own: &'a OwnRecords, ledgers: &'a [LedgerId]) -> Parts<'a> {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        source.batches.iter().for_each(|(author, placed)| batches.entry(author).or_default().push(placed.clone()));
        Parts { source, own, ledgers, batches }
    }

    /// `lists` are empty buffers.
    pub fn all(&self, lists: &mut Vec<Sparse>) -> Made {
        let (mut parts, lacking_bytes) = self.of_ledgers(lists);
        parts.extend(self.source.accounts().into_iter().map(|name| self.of_account(name)));
        Made { tree: tree(&self.source.public, &parts), parts, lacking_bytes }
    }

    /// The siblings of the leaves at these positions, and their parts. The first is that of the public part, which is left out.
    pub fn some(&self, positions: &[u32], crown: &Crown) -> (Vec<Hash>, Vec<Part>) {
        let ((ledgers, _), accounts) = (self.of_ledgers(&mut Vec::new()), self.source.accounts());
        let part = |position: u32| match (position as usize - 1).checked_sub(ledgers.len()) {
            Some(account) => self.of_account(accounts[account]),
            None => ledgers[position as usize - 1].clone(),
        };
        let leaf = |position| if position == 0 { public_leaf(&self.source.public) } else { part(position).leaf() };
        let siblings = crown.siblings(positions, |range| range.map(leaf).collect());
        (siblings, positions[1..].iter().copied().map(part).collect())
    }

    fn part(&self, author: Author, records: Records, party: Party) -> Part {
        let salt = Hash::of("chimera/2/salt", &(self.source.secret, &author));
        let standings = shown_to(&author, &self.source.standings);
        let sides = self.source.openings.get(&author).cloned();
        Part { salt, batches: self.batches.get(&author).cloned().unwrap_or_default(), records, standings, sides, party }
    }

    /// In a solo block it only tells its standing, and what became of its pulls.
    fn of_account(&self, name: &String) -> Part {
        let book = self.source.book.as_ref();
        let holder = Holder { name: name.clone(), number: book.and_then(|book| book.numbers.get(name)).copied() };
        let records = book.map_or_else(|| Sparse::new().into(), |_| Records::digest_of(&records_of(&holder, self.own)));
        let is_full = book.is_some_and(|book| book.full.binary_search(name).is_ok());
        self.part(Author::Account(name.clone()), records, Party::Account { holder, is_full })
    }

    /// Also returns [`Made::lacking_bytes`].
    fn of_ledgers(&self, lists: &mut Vec<Sparse>) -> (Vec<Part>, usize) {
        lists.resize_with(self.ledgers.len(), Sparse::new);
        let (mut legs, mut lacking_bytes) = (vec![Vec::new(); self.source.sides.len()], 0);
        let has_part = |name| self.source.roster.iter().any(|roster| roster.accounts.contains_key(name));
        for (name, &number) in self.source.book.iter().flat_map(|book| book.numbers.iter()) {
            let own = self.own.get(&number.into()).filter(|_| has_part(name));
            let Some(own) = own else { continue };
            legs::cut(own, self.ledgers, lists);
            lacking_bytes += own.len();
            for (all, list) in legs.iter_mut().zip(&mut *lists).filter(|(_, list)| !list.is_empty()) {
                all.push((Holder { name: name.clone(), number: Some(number) }, Records::digest_of(list)));
                lacking_bytes += list.len();
                list.clear();
            }
        }
        let part = |(side, legs): (&SideSource, _)| {
            let party = Party::Ledger { end: Var(side.end), pruned: side.pruned, legs };
            self.part(Author::Operator(side.ledger), side.keys.clone(), party)
        };
        (self.source.sides.iter().zip(legs).map(part).collect(), lacking_bytes)
    }
}
