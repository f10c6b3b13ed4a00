//! How many units each pool with a count has owed, by the books, and which of those debts a partition may still go by.

use std::collections::BTreeMap;

use chimera_inventory::View;
use chimera_types::{Draft, Height, LedgerId, PartitionId};

use crate::world::{Seat, World};

#[derive(Default)]
pub struct Debts {
    /// By ledger and pool, each change with the base chain's height.
    owed: BTreeMap<(LedgerId, usize), Vec<(Height, usize)>>,
    /// The highest block after which a base chain had sent a side so many transfers.
    told: BTreeMap<(PartitionId, LedgerId, u64), Height>,
    /// How many a side had received at some of its heights, while nothing was held back from it.
    heard: BTreeMap<(PartitionId, LedgerId, Height), u64>,
}

impl Debts {
    pub fn note(&mut self, ledger: LedgerId, pool: usize, height: Height, owed: usize) {
        let changes = self.owed.entry((ledger, pool)).or_default();
        changes.extend((changes.last().map_or(0, |last| last.1) != owed).then_some((height, owed)));
    }

    /// The highest debt of which a shared partition's block may not have heard the end.
    pub fn most_in(&self, draft: &Draft, ledger: LedgerId, pool: usize) -> usize {
        let at = |number| (draft.partition, ledger, number);
        let heard = self.heard.range(at(0)..at(draft.height)).next_back().map_or(0, |(_, count)| *count);
        let told = self.told.range(at(0)..=at(heard)).next_back().filter(|_| heard > 0).map_or(0, |(_, at)| *at);
        let changes = self.owed.get(&(ledger, pool)).map_or(&[][..], Vec::as_slice);
        let first = changes.partition_point(|&(height, _)| height <= told).saturating_sub(1);
        changes[first..].iter().map(|&(_, owed)| owed).max().unwrap_or(0)
    }
}

impl World {
    /// A replica has seen a ledger's decision.
    pub fn note_news_of_debts(&mut self, seat: Seat, ledger: LedgerId) {
        if !self.has_counts || !self.cast.is_sound(ledger) {
            return;
        }
        let (base, sides) = (self.network.base_chain(ledger), self.partitions_of(ledger));
        let (app, debts) = (self.processes[seat.process].hosts[&seat.partition].replica.app(), &mut self.tallies.debts);
        let height = app.height(Some(ledger));
        if seat.partition == base && self.processes[seat.process].validator.is_some() {
            for side in sides {
                let told = debts.told.entry((side, ledger, app.channel(ledger, side).sent)).or_default();
                *told = height.max(*told);
            }
        } else if seat.partition != base && !app.is_stale(View::Decided, ledger) {
            debts.heard.insert((seat.partition, ledger, height), app.channel(ledger, base).received);
        }
    }
}
