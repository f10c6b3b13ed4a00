//! A validator's side of extracts: it commits to them in each header, and makes them for as long as it has the blocks.
//!
//! Only recent blocks keep their outcomes, and one that has left the tree keeps only its public part. The accounts' records
//! are read from the book when they are sent, and a ledger's legs are then cut from them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use chimera_ops::Author;
use chimera_ops::codec::{Var, append};
use chimera_types::{Draft, Hash, Identity, ValidatorSet, encode};

use crate::extracts::effects::BUFFER_BYTES_MAX;
use crate::extracts::extract::{BookNews, Extract, Part, Party, Public, Sequel};
use crate::extracts::history::{BookSource, Kept, Made, Making, OwnRecords, Source};
use crate::extracts::legs;
use crate::extracts::parts::{Parts, records_of};
use crate::extracts::shares::Owners;
use crate::extracts::sparse::Sparse;
use crate::inventory::Inventory;
use crate::inventory::place::Place;
use crate::policy::expiry::{DUE_AT_ONCE_MS, STEP_MS};
use crate::pools::PoolsMark;
use crate::records::receipts::Placed;
use crate::state::deadlines::Changes;
use crate::state::side::Side;
use crate::state::track::Track;
use crate::storage::{CHUNK_ITEMS, Chunk};
use crate::views::speaks_for;
use crate::views::standings::changed_alone;

fn oldest_versions<'a>(newest_first: impl Iterator<Item = (u64, &'a Chunk)>) -> BTreeMap<u64, &'a Chunk> {
    let mut oldest = BTreeMap::new();
    oldest.extend(newest_first);
    oldest
}

impl BookSource {
    /// `add` adds the records that the block appended.
    #[inline]
    fn divide(&self, add: impl FnOnce(&mut Owners)) -> OwnRecords {
        let mut owners = Owners::expecting(self.appended.end - self.appended.start);
        self.pruned.iter().for_each(|&(ordinal, account)| owners.add_pruned(ordinal, account));
        add(&mut owners);
        owners.into_lists().into_iter().map(|(number, list)| (number, list.into())).collect()
    }
}

impl Inventory {
    /// Works out the extracts of the block that has just been executed, given the hashes of its entries.
    pub(crate) fn begin_extracts(
        &mut self,
        draft: &Draft,
        place: &Place,
        entries: &[Hash],
        next_sets: &[Arc<ValidatorSet>],
        batches: Vec<(Author, Placed)>,
    ) -> Making {
        // Each batch's signature adds to the secret, which no follower is ever sent.
        let secrets: Vec<_> = place.parts.iter().map(|part| self.sides[part.slot].state.summary.v2.secret).collect();
        let secret = Hash::of("chimera/2/secret", &(secrets, entries));
        let (mut news, mut sides) = (Vec::new(), Vec::new());
        for (part, link) in place.parts.iter().zip(&draft.links) {
            let side = &mut self.sides[part.slot];
            side.state.summary.v2.secret = secret;
            let next_set = next_sets.iter().find(|set| set.id.ledger == side.state.ledger).cloned();
            let PoolsMark { count, journal, .. } = side.state.pools.mark();
            let effects = self.history.packer.pack(side.state.pools.effects(part.journal..journal), count);
            let old = side.start().summary.authority.clone();
            let keys = side.state.tell_keys(&old, draft.height);
            news.push(side.state.news(side.start(), effects, next_set, keys));
            sides.push(side.state.source(side.start()));
            side.state.commit_heads(link.set, draft.height);
        }
        let heads = self.root_of_heads(place.parts.iter().map(|part| part.slot));
        place.trades.then(|| self.book.state.summary.heads = heads);
        let (book_news, book) = place.trades.then(|| self.book_news()).unzip();
        let rules = self.sides[place.parts[0].slot].state.summary.rules;
        let first = &self.sides[place.parts[0].slot];
        let rewind = first.state.summary.rewinds.get(first.start().summary.rewinds.len());
        let is_solo = place.parts.len() < self.sides.len();
        // An account is shown nothing of an opened partition before the block in which the last side hears of it.
        let has_news =
            |side: &Track<Side>| !Arc::ptr_eq(&side.start().summary.authority, &side.state.summary.authority);
        let may_admit = place.trades && self.partition.is_opened() && self.sides.iter().any(has_news);
        let standings = match place.trades {
            // A merge may void blocks that told of changes, so the first block after it has every standing.
            true => self.standings(may_admit || draft.height.abs_diff(self.book.state.summary.era) <= 1),
            false if is_solo && rules.tells_standings_when_solo() => changed_alone(first),
            false => Vec::new(),
        };
        let sequel = match rewind {
            Some(cut) if let Some(tail) = first.state.summary.tails.get(&cut.plan) => {
                Sequel::RewindTo(cut.clone(), tail.clone())
            }
            Some(cut) => Sequel::Rewind(cut.clone()),
            None if is_solo && !standings.is_empty() => Sequel::Standings,
            None => Sequel::Nothing,
        };
        let roster = (place.trades || sequel.concerns_accounts()).then(|| first.state.summary.authority.clone());
        // It is kept until the next snapshot, so it gets no room to spare.
        let mut public = Vec::new();
        append(&mut public, &Public { rules, sides: news, book: book_news, heads, sequel });
        let public = Bytes::copy_from_slice(&public);
        let mut source = Source {
            height: draft.height,
            time_ms: draft.time_ms,
            public,
            secret,
            batches,
            sides,
            book,
            roster,
            order: Box::default(),
            standings,
            openings: first.state.summary.openings.news(&first.start().summary.openings, first.state.ledger),
        };
        if first.state.is_veiled() {
            source.shuffle();
        }
        let own =
            source.book.as_ref().map_or_else(OwnRecords::new, |book| self.records_in_book(book, &BTreeMap::new()));
        let mut lists = std::mem::take(&mut self.history.lists);
        let made = Parts::new(&source, &own, &self.network.ledgers_of(self.partition)).all(&mut lists);
        self.history.lists = lists.into_iter().filter(|list| list.capacity() <= BUFFER_BYTES_MAX).collect();
        Making { made, source }
    }

    /// Brings the units' deadlines up to the joint block that has just been executed, and returns what has changed.
    pub(crate) fn note_deadlines(&mut self) -> Changes {
        let (first, deadline_ms) = (self.book.start().records.end, self.book.start().first_deadline_ms);
        let has_holds = deadline_ms.or(self.book.state.first_deadline_ms()).is_some();
        let before = self.book.start().summary.rules;
        if has_holds { self.book.state.note_deadlines(first, before) } else { Changes::default() }
    }

    fn book_news(&mut self) -> (BookNews, BookSource) {
        let deadlines = self.note_deadlines();
        let (book, before) = (&self.book.state, self.book.start());
        let appended = before.records.end..book.records.len();
        let news = BookNews {
            end: Var(appended.end),
            revoked: book.summary.v2.revoking[..self.sides.len()].iter().map(|progress| Var(progress.done)).collect(),
            pruned: book.summary.v2.pruned,
            deadlines,
            recount: book.summary.v2.recount,
            first_deadline_ms: match book.summary.next_lapsed {
                Some(_) => Some(DUE_AT_ONCE_MS),
                None => book.first_deadline_ms().map(|ms| ms.next_multiple_of(STEP_MS)),
            },
        };
        let pruned = book.records.pruned_since(before.records);
        let replaced =
            book.records.chunks_replaced_since(before.records).map(|(at, chunk)| (at, chunk.clone())).collect();
        let full = book.summary.accounts.keys().filter(|name| self.is_full_now(name)).cloned().collect();
        (news, BookSource { appended, pruned, replaced, numbers: book.summary.accounts.clone(), full })
    }

    /// They come from the `unpruned` chunks, or else from the book.
    fn records_in_book(&self, book: &BookSource, unpruned: &BTreeMap<u64, &Chunk>) -> OwnRecords {
        book.divide(|owners| {
            self.book.state.records.for_each_raw(book.appended.clone(), |ordinal, record| {
                let before =
                    unpruned.get(&(ordinal / CHUNK_ITEMS)).map(|chunk| chunk.get((ordinal % CHUNK_ITEMS) as usize));
                owners.add(ordinal, before.unwrap_or(record));
            })
        })
    }

    /// Those of an earlier block, wherever they are now.
    fn own_records(&self, block: &Hash, kept: &Kept) -> OwnRecords {
        let Some(book) = &kept.source.book else { return OwnRecords::new() };
        match (&kept.set_aside, self.book.stash(block), self.book.mark(block)) {
            (Some(own), ..) => own.clone(),
            (_, Some(stash), _) => book.divide(|owners| {
                book.appended.clone().zip(&stash.appended).for_each(|(ordinal, record)| owners.add(ordinal, record))
            }),
            (_, _, Some(mark)) => {
                let newest_first = self.book.state.records.chunks_replaced_since(mark.records).rev();
                self.records_in_book(book, &oldest_versions(newest_first))
            }
            _ => {
                let numbers = book.appended.start / CHUNK_ITEMS..=book.appended.end / CHUNK_ITEMS;
                let own = self.history.unpruned.range(numbers).map(|(&number, chunk)| (number, chunk));
                self.records_in_book(book, &oldest_versions(self.book.state.records.chunks_replaced().rev().chain(own)))
            }
        }
    }

    /// Keeps the records of the blocks that the book may be about to drop, unless they are `committed`.
    pub(crate) fn set_forks_aside(&mut self, committed: &BTreeSet<Hash>) {
        for block in self.book.blocks_if_forked().filter(|block| !committed.contains(block)) {
            let own = self.history.blocks.get(block).map(|kept| self.own_records(block, kept));
            self.history.blocks.entry(*block).and_modify(|kept| kept.set_aside = own);
        }
    }

    /// The positions of the leaves that the holder of these keys is shown.
    ///
    /// A key that has been withdrawn still gets the blocks up to that, or its gateway could never learn of it.
    fn shown_positions(&self, source: &Source, keys: &[Identity]) -> Vec<u32> {
        let is_shown = |author: Author| {
            let then = source.sides.iter().map(|side| (side.ledger, &*side.authority));
            // A party's first operation in an opened partition may be in the very block that brings its keys.
            let since = source.sides.iter().map(|side| (side.ledger, &*side.authority_after));
            self.is_entitled(keys, &author)
                || speaks_for(keys, &author, then)
                || (self.partition.is_opened() && speaks_for(keys, &author, since))
        };
        // Every side must admit an account's key, so one side's list rules nearly all accounts out.
        let mut lists = vec![
            &self.sides[0].decided().summary.authority,
            &source.sides[0].authority,
            &source.sides[0].authority_after,
        ];
        lists.dedup_by(|one, other| Arc::ptr_eq(one, other));
        let accounts = lists.into_iter().flat_map(|authority| &authority.accounts);
        let keyed = accounts.filter(|(_, account)| keys.iter().any(|key| account.identities.contains(key)));
        let keyed = BTreeSet::from_iter(keyed.map(|(name, _)| name));
        let ledgers = source.sides.iter().map(|side| is_shown(Author::Operator(side.ledger)));
        let accounts = source.accounts().into_iter();
        let accounts = accounts.map(|name| keyed.contains(name) && is_shown(Author::Account(name.clone())));
        let shown = (0..).zip([true].into_iter().chain(ledgers).chain(accounts));
        shown.filter_map(|(position, is_shown)| is_shown.then_some(position)).collect()
    }

    pub(crate) fn make_extract(&self, block: &Hash, keys: &[Identity]) -> Option<Bytes> {
        let kept @ Kept { source, made, crown, receipts, .. } = &**self.history.blocks.get(block)?;
        self.history.recent.on_extract(source.time_ms);
        let (own, ledgers) = (self.own_records(block, kept), self.network.ledgers_of(self.partition));
        let positions = self.shown_positions(source, keys);
        let (siblings, parts) = match made {
            Some(Made { parts, tree, .. }) => {
                (tree.siblings(&positions), positions[1..].iter().map(|&at| parts[at as usize - 1].clone()).collect())
            }
            None => Parts::new(source, &own, &ledgers).some(&positions, crown),
        };
        let mut parts = Vec::from_iter(positions[1..].iter().copied().zip(parts));
        let accounts: Vec<String> = parts.iter().filter_map(|(_, part)| part.account().map(Into::into)).collect();
        for (slot, Part { records, party, .. }) in
            parts.iter_mut().map(|(position, part)| (*position as usize - 1, part))
        {
            match party {
                Party::Account { holder, .. } => records.bytes = Some(records_of(holder, &own)),
                Party::Ledger { legs, .. } => {
                    for (holder, legs) in legs.iter_mut().filter(|(holder, _)| !accounts.contains(&holder.name)) {
                        let own = records_of(holder, &own);
                        let mut list = [Sparse::with_capacity(own.len())];
                        legs::cut(&own, &ledgers[slot..=slot], &mut list);
                        let [list] = list;
                        legs.bytes = Some(list.into());
                    }
                }
            }
        }
        let batches = parts.iter().flat_map(|(_, part)| &part.batches);
        let outcomes = receipts.as_ref().map(|receipts| receipts.prove(batches));
        let (public, leaf_count) = (source.public.clone(), crown.leaf_count());
        Some(encode(&Extract { public, leaf_count, parts, siblings, outcomes }).into())
    }
}
