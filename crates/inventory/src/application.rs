//! What consensus calls: the inventory as an [`Application`].

use std::collections::BTreeMap;

use bytes::Bytes;
use chimera_ops::Author;
use chimera_types::{
    Admission, Application, Draft, Entry, Epoch, Execution, Hash, Header, Height, Identity, LedgerId, PartitionId,
    Party, Rejection, SetId, Unproven, ValidatorSet, Views,
};

use crate::executor::execute::Failure;
use crate::inventory::Inventory;
use crate::local::import::Checks;
use crate::local::opened::Opened;
use crate::policy::restoring::Page;
use crate::state::track::Track;
use crate::storage::Activity;

/// Each gives its partition a place in a queue.
const DEADLINES_NAMED_MAX: usize = 64;

impl Inventory {
    /// With `tidies`, it counts the blocks that would only prune, take a snapshot or send idle units home.
    fn next_block_ms(&self, tidies: bool) -> Option<u64> {
        let book = &self.book.state;
        if self.mirror.is_some() {
            return self.after_merge.then_some(0).or(book.summary.mirrored.first_deadline_ms);
        }
        // Gateways can follow a chain that 0.1.0 made only from its first snapshot under newer rules.
        let awaits_upgrade = !book.summary.rules.has_extracts() && book.summary.time_ms > 0;
        let now = (self.after_merge || awaits_upgrade || book.summary.next_lapsed.is_some()).then_some(0);
        let lists = || self.sides.iter().filter_map(|side| side.state.summary.restoring.as_ref());
        let idle = self.sides.iter().filter_map(|side| side.state.homing_due_ms(tidies)).min();
        if lists().any(|list| list.awaited.is_some()) {
            // All else waits for the pages.
            let deadline = book.first_deadline_ms().filter(|_| lists().count() < self.sides.len());
            return [now, idle, deadline].into_iter().flatten().min();
        }
        let now = now.or(lists().next().map(|_| book.summary.time_ms));
        let mut summaries = self.sides.iter().map(|side| &side.state.summary);
        let has_news = summaries.any(|side| side.next_newcomer().is_some() || side.next_to_catch_up().is_some());
        let passing =
            (has_news || self.has_orders_to_carry_out() || self.has_owners_to_find()).then_some(book.summary.time_ms);
        let parting = self.sides.iter().filter_map(|side| side.state.summary.parting_due_ms()).min();
        let tidying = if tidies { [self.pruning_due_ms(), self.snapshot_due_ms()] } else { [None; 2] };
        [now, passing, idle, parting, book.first_deadline_ms()].into_iter().chain(tidying).flatten().min()
    }
}

impl Application for Inventory {
    fn admit(&mut self, entry: &Entry) -> Result<Admission, Rejection> {
        self.screen(entry)
    }

    fn transfers_after(&self, next: &[Entry], ledger: LedgerId, from: PartitionId) -> u64 {
        let brought = next.iter().filter_map(|entry| match Opened::new(&self.network, self.partition, entry)? {
            Opened::Import(import) if (import.ledger, import.source()) == (ledger, from) => Some(import.brings()),
            _ => None,
        });
        brought.fold(self.received_so_far(ledger, from), u64::max)
    }

    fn execute(&mut self, draft: &Draft, entries: &[Entry]) -> Result<Execution, String> {
        self.execute_hashed(draft, entries, &entries.iter().map(Entry::hash).collect::<Vec<_>>())
    }

    fn execute_hashed(&mut self, draft: &Draft, entries: &[Entry], hashes: &[Hash]) -> Result<Execution, String> {
        self.execute_block(draft, (entries, hashes), Checks::All, None).map_err(Failure::problem)
    }

    fn follow(&mut self, header: &Header, entries: &[Entry], hashes: &[Hash]) -> Result<Execution, String> {
        self.follow_block(header, (entries, hashes), Checks::All).map_err(Failure::problem)
    }

    fn is_affordable(&self, entries: &[Entry]) -> bool {
        entries.iter().filter_map(|entry| self.open_carried(entry)).all(|entry| self.can_afford(&entry))
    }

    fn check_imports(&self, block: &Hash, ledger: LedgerId) -> Result<(), Unproven> {
        let imports = self.blocks.get(block).ok_or(Unproven::False)?.unchecked.iter();
        self.sources.check_block(self.network.scheme(), imports.filter(|import| import.set.id.ledger == ledger))
    }

    fn note_unproven_decision(&mut self, block: &Hash, set: &ValidatorSet) {
        self.sources.decisions.note_unproven(self.network.domain(self.partition), set, *block);
    }

    /// A valid block can have an import whose proof is bad. Its header then counts that, and so differs from ours.
    fn replay(&mut self, header: &Header, entries: &[Entry], hashes: &[Hash]) -> Result<Execution, String> {
        self.follow_block(header, (entries, hashes), Checks::None).or_else(|_| self.follow(header, entries, hashes))
    }

    fn discard(&mut self, block: &Hash) {
        self.sides.iter_mut().for_each(|side| side.discard(block));
        self.book.discard(block);
        self.blocks.remove(block);
        self.history.discard(block);
    }

    fn decide(&mut self, ledger: LedgerId, block: &Hash) {
        let Some((slot, executed)) = self.slot(ledger).zip(self.blocks.get_mut(block)) else { return };
        executed.deciders |= 1 << slot;
        let committed = executed.deciders.count_ones() as usize == self.sides.len();
        self.mirror.iter_mut().for_each(|mirror| mirror.note_decided(&executed.lacking, ledger, committed));
        if committed {
            self.book.decide(*block);
        }
        let side = &mut self.sides[slot];
        // A ledger beyond its fault bound can leave a fork that it had decided.
        if let Some(fork) = side.common_ancestor(side.decided_block(), *block).and_then(|fork| side.mark(&fork)) {
            self.catalogs[slot].truncate(fork.pools.count);
        }
        side.decide(*block);
        self.catalogs[slot].extend(&side.state.pools, side.decided().pools.count);
        self.keep_decided_bookings_applied();
    }

    fn prune(&mut self, root: &Hash) {
        let on_book = self.book.ancestors(*root);
        self.set_forks_aside(&on_book);
        self.history.note_prunings(&on_book);
        self.book.prune(*root);
        for (side, catalog) in self.sides.iter_mut().zip(&mut self.catalogs) {
            side.prune(*root);
            if let Some(mark) = side.mark(root).map(|mark| mark.pools).filter(|_| side.is_applied(root)) {
                side.state.pools.release(mark, |pools, number| catalog.remove(pools, number));
            }
        }
        for (block, _) in
            self.blocks.extract_if(.., |block, _| self.sides.iter().all(|side| side.mark(block).is_none()))
        {
            self.history.retire(block, on_book.contains(&block));
        }
    }

    fn due_ms(&self) -> Option<u64> {
        self.next_block_ms(true)
    }

    fn pressing_due_ms(&self) -> Option<u64> {
        self.next_block_ms(false)
    }

    fn is_housekeeping(&self, entry: &Entry) -> bool {
        matches!(self.open_carried(entry), Some(Opened::Import(import)) if import.only_follows_pulls())
    }

    fn agreed_rules(&self, draft: &Draft) -> u32 {
        self.rules_after(&draft.links)
    }

    fn first_deadlines(&self) -> Vec<(Party, u64)> {
        let book = &self.book.state;
        let firsts = BTreeMap::from_iter(book.holds.firsts().take(DEADLINES_NAMED_MAX).map(|((ms, _), by)| (by.0, ms)));
        let first = |(name, &number): (&String, &u32)| firsts.get(&number.into()).map(|&ms| (Party::account(name), ms));
        book.summary.accounts.iter().filter_map(first).collect()
    }

    fn solo_due_ms(&self, ledger: LedgerId) -> Option<u64> {
        let side = &self.side(ledger)?.state;
        let others = [side.summary.lapses.due_ms(), side.summary.outage.due_ms].into_iter().flatten();
        let own = [side.idle_units_due_ms(), side.summary.parting_due_ms()].into_iter().flatten();
        others.filter(|_| side.summary.restoring.is_none()).chain(own).min()
    }

    fn sides(&self) -> Vec<(PartitionId, Epoch)> {
        self.sides_since(&Default::default())
    }

    fn sides_version(&self) -> u64 {
        self.openings().sides.size() as u64
    }

    fn party_of(&self, key: &Identity) -> Option<Party> {
        let mut ledgers = self.sides.iter().map(|side| side.state.ledger);
        let operated = ledgers.find(|&ledger| self.operates(ledger, key));
        operated.map(Party::Operator).or_else(|| self.account_of(key).map(Party::account))
    }

    fn has_heard_of(&self, key: &Identity) -> bool {
        let authorities = self.sides.iter().map(|side| &side.state.summary.authority);
        let mut indexed = authorities.zip(&self.executed_keys);
        indexed.any(|(side, index)| side.operators.contains(key) || index.find(side, key, |_| true).is_some())
    }

    fn operates(&self, ledger: LedgerId, key: &Identity) -> bool {
        self.side(ledger).is_some() && self.may_sign(&Author::Operator(ledger), key)
    }

    fn views(&mut self) -> Option<&mut dyn Views> {
        Some(self)
    }

    fn snapshot_stored(&mut self, pieces: &[Hash]) {
        let stored = pieces.iter().copied().collect();
        self.book.state.records.chill(&stored);
        for Track { state: side, .. } in &mut self.sides {
            side.keys.chill(&stored);
            side.cold.iter().for_each(|_| side.summary.tombstones.chill(&stored));
        }
    }

    fn restore(&mut self, root: &Header, pieces: &mut dyn Iterator<Item = Bytes>) -> Result<(), String> {
        let thawed = self.thaw(root, pieces)?;
        let (disputes, scratch) = (std::mem::take(&mut self.disputes), std::mem::take(&mut self.scratch));
        *self = Inventory { disputes, sources: std::mem::take(&mut self.sources), scratch, ..thawed };
        Ok(())
    }
}

impl Inventory {
    /// Keeps the block only if it has its header's results.
    fn follow_block(
        &mut self,
        header: &Header,
        entries: (&[Entry], &[Hash]),
        checks: Checks,
    ) -> Result<Execution, Failure> {
        let first = self.execute_block(&header.draft, entries, checks, Some(&header.results));
        let judged = self.guess_verdicts(header, entries, checks, first);
        self.guess_again(header, entries, checks, judged)
    }

    /// The partition may be about to become idle, so it gives up the memory that others may need.
    pub fn rest(&mut self) {
        self.book.state.records.fit_budget(Activity::Resting);
        self.sides.iter_mut().for_each(|side| side.state.keys.fit_budget(Activity::Resting));
        self.history.fit_budget(Activity::Resting);
    }

    pub(crate) fn has_owners_to_find(&self) -> bool {
        let mut sides = self.sides.iter().zip(self.book.state.summary.v2.owners.passes);
        sides.any(|(side, pass)| pass.done < side.state.summary.v2.quotas.round_to_scan)
    }
}

impl Inventory {
    /// How many orders to revoke a ledger has decided in this partition, and how many committed blocks have carried out.
    pub fn revocations(&self, ledger: LedgerId) -> (u64, u64) {
        let Some(slot) = self.slot(ledger) else { return (0, 0) };
        (self.sides[slot].decided().summary.v2.orders.count(), self.book.decided().summary.v2.revoking[slot].done)
    }

    /// How many orders it had with the first decided block from `height` up that had received `count` transfers from
    /// `source`, or 0 if that block added none. If it lies below the root, it is the root's number.
    pub fn orders_by(&self, ledger: LedgerId, height: Height, (source, count): (PartitionId, u64)) -> Option<u64> {
        let (mut line, mut first) = (self.side(ledger)?.decided_line().peekable(), None);
        while let Some((_, mark)) = line.next_if(|(at, mark)| *at >= height && mark.summary.has_received(source, count))
        {
            first = Some(&mark.summary);
        }
        let (first, before) = (first?, line.next().map(|(_, mark)| &mark.summary));
        // What a recovery sends again counts as received only in a later block than the one that took it.
        let added_none = before.is_some_and(|before| {
            (before.v2.orders.count(), before.rewinds.len()) == (first.v2.orders.count(), first.rewinds.len())
                && !before.rewinds.iter().any(|cut| cut.awaits(source, count))
        });
        Some(if added_none { 0 } else { first.v2.orders.count() })
    }

    /// Whether the ledger's decided blocks await this page of a recovery.
    pub fn awaits_page(&self, page: &Page) -> bool {
        self.side(page.ledger).is_some_and(|side| side.decided().summary.awaits_page(page))
    }

    /// How many pages of a recovery the ledger has received, plus how many are carried out. It is `u64::MAX` at the end.
    pub fn pages_restored(&self, ledger: LedgerId) -> Option<(SetId, u64)> {
        let (slot, book) = (self.slot(ledger)?, &self.book.decided().summary);
        let side = &self.sides[slot].decided().summary;
        let steps = side
            .restoring
            .as_ref()
            .map(|list| list.stories.size() as u64 + u64::from(list.place_of(book.restored[slot]).page));
        Some((side.set.id, steps.unwrap_or(u64::MAX)))
    }

    pub(crate) fn has_orders_to_carry_out(&self) -> bool {
        let mut sides = self.sides.iter().zip(self.book.state.summary.v2.revoking);
        sides.any(|(side, progress)| progress.done < side.state.summary.v2.orders.count())
    }
}
