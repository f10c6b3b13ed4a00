//! Works out from the records what a side's unsettled blocks took, which a snapshot leaves out and rules 2 count.
//!
//! Pulls and arrivals leave no records, so their effects stay unknown.

use std::collections::BTreeMap;

use chimera_ops::wire::PoolDigest;
use chimera_ops::{Run, Units};
use chimera_types::Height;

use crate::records::Records;
use crate::records::format::{Head, Ordinal, Pruned, Role};
use crate::records::live::{Live, only_in};
use crate::state::book::Book;
use crate::state::side::Side;

/// The records from a height on, newest first.
fn records_since(records: &Records, pruned: Pruned, first: Height) -> impl Iterator<Item = (Ordinal, Head)> {
    let heads = (pruned.end..records.len()).rev().filter_map(|ordinal| Some((ordinal, records.head(ordinal)?)));
    heads.take_while(move |(_, head)| head.height.0 >= first)
}

impl Side {
    /// By height from `first` on: the runs that bookings, moves and withdrawals took, with their pools.
    pub fn infer_effects(&self, book: &Book, first: Height) -> BTreeMap<Height, Vec<(u32, Run)>> {
        let mut effects = BTreeMap::<Height, Vec<_>>::new();
        let mut add = |head: &Head, pool: u32, units: &Units| {
            let runs = units.runs().iter().filter(|_| self.pools.has(pool));
            effects.entry(head.height.0).or_default().extend(runs.map(|&run| (pool, run)));
        };
        let mut last_link = None;
        for (ordinal, head) in records_since(&book.records, book.summary.v2.pruned, first) {
            if let Role::Link(link) = head.role {
                last_link = Some(link);
            }
            let Some(answer) = book.records.answer(ordinal) else { continue };
            // A held replacement takes only the units that its original lacks.
            let link = last_link.filter(|link| link.replacement.0 == ordinal);
            let taken = match link.and_then(|link| Live::at(&book.records, link.original.0, ordinal)) {
                Some(original) => only_in([&answer.holds[..]], [original.holds()]),
                None => answer.holds.to_vec(),
            };
            for held in taken.iter().filter(|held| held.ledger == self.ledger) {
                add(&head, held.pool.0 as u32, &held.units);
            }
        }
        for (ordinal, head) in records_since(&self.keys, self.summary.v2.pruned, first) {
            let Some(answer) = self.keys.answer(ordinal) else { continue };
            answer.holds.iter().for_each(|held| add(&head, held.pool.0 as u32, &held.units));
            for lot in answer.verdict.business.iter().flat_map(|business| &business.moved) {
                self.pools.find(&PoolDigest::of(&lot.pool)).into_iter().for_each(|pool| add(&head, pool, &lot.units));
            }
        }
        effects
    }
}
