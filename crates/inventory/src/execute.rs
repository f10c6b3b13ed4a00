//! Executing one block: find its parents' state, run its entries, and keep the result under its hash.

use std::sync::Arc;

use chimera_ops::{Author, Batch, Reason};
use chimera_types::merkle::Tree;
use chimera_types::{BLOCK_WORK_MAX, Draft, Entry, Execution, Footprint, Hash, Header, Results, Rules, ValidatorSet};

use crate::business::Office;
use crate::channel::Heads;
use crate::entries::Opened;
use crate::lapses::LAPSE_BYTES;
use crate::market::{Market, Standing};
use crate::receipts::{Leaves, Receipts};
use crate::side::{Side, Unsettled};
use crate::{Executed, Inventory, validators};

/// What a block counts toward the next snapshot besides its entries, since its header and votes fill the log too.
const BLOCK_WORK: u64 = 200;
/// Entries count for at least their bytes, or ones that do nothing could fill the log without a snapshot.
const BYTES_PER_WORK: u64 = 64;

/// Which of a block's batches and imports have their signatures verified. That is most of the cost of a small block.
#[derive(Clone, Copy, PartialEq)]
pub enum Checks {
    All,
    None,
}

/// A block in the course of its execution.
struct Run<'a> {
    draft: &'a Draft,
    rules: Rules,
    /// Whether it is joint and no merge, and so belongs to the book.
    trades: bool,
    parts: Vec<Part>,
    lacks_overlap: bool,
    leaves: Leaves,
    work: u64,
    bytes: u64,
    footprint: Footprint,
}

/// One side that the block is on.
struct Part {
    slot: usize,
    /// Where the block's own effects start in the side's journal.
    journal: u64,
    next_set: Option<ValidatorSet>,
}

impl Run<'_> {
    fn spend(&mut self, work: u64) -> Result<(), String> {
        self.work += work;
        if self.work > BLOCK_WORK_MAX { Err("the block has too much work".into()) } else { Ok(()) }
    }
}

impl Inventory {
    pub(crate) fn execute_block(
        &mut self,
        draft: &Draft,
        (entries, hashes): (&[Entry], &[Hash]),
        checks: Checks,
    ) -> Result<Execution, String> {
        let rules = Rules::of(draft, hashes).ok_or("the block has other entries, or rules that this program lacks")?;
        let open = |entry| Opened::new(&self.network, self.partition, entry).ok_or("an entry is malformed");
        let mut opened = Vec::with_capacity(entries.len());
        for entry in entries {
            opened.push(open(entry)?);
        }
        let checked = if checks == Checks::All { &opened[..] } else { &[] };
        let result = self.signatures.check_block(self.network.scheme(), rules, checked, hashes).and_then(|()| {
            let mut run = self.begin(draft, rules, entries)?;
            self.read_ahead(&opened);
            let mut work = Vec::new();
            for entry in opened {
                let (author, before) = (entry.author(), run.work);
                self.run_entry(&mut run, entry, checks)?;
                work.extend(author.map(|author| (author, run.work - before)));
                run.leaves.end_entry();
            }
            if run.trades {
                self.market(draft).carry_out_orders();
            }
            Ok(Execution { work, ..self.finish(run, entries.contains(&Entry::SnapshotRequest)) })
        });
        if result.is_err() {
            self.sides.iter_mut().for_each(|side| side.abandon());
            self.book.abandon();
        }
        self.sides.iter_mut().for_each(|side| side.rest());
        self.book.rest();
        result
    }

    /// Moves the tracks to the block's parents, and does what comes before its entries.
    fn begin<'a>(&mut self, draft: &'a Draft, rules: Rules, entries: &[Entry]) -> Result<Run<'a>, String> {
        let joint = draft.links.iter().map(|link| link.set.ledger).eq(self.sides.iter().map(|side| side.state.ledger));
        if draft.partition != self.partition
            || !(joint || draft.links.len() == 1)
            || (draft.is_merge() && !entries.is_empty())
        {
            return Err("the block is neither joint nor solo in this partition, or is a merge with entries".into());
        }
        let mut parts = Vec::new();
        for link in &draft.links {
            let slot = self.slot(link.set.ledger).ok_or("the block is on another partition's ledger")?;
            let side = &mut self.sides[slot];
            if !(side.height(&link.parent).is_some_and(|height| height < draft.height) && side.seek(link.parent)) {
                return Err("a parent of the block is unknown, or not below it".into());
            }
            side.state.pools.time_ms = draft.time_ms;
            side.state.upgrade(rules)?;
            side.state.summary.v2.policies.begin_block();
            parts.push(Part { slot, journal: 0, next_set: None });
        }
        let trades = joint && !draft.is_merge();
        let follows_merge = trades && self.open_book(draft, rules)?;
        if joint && !trades {
            self.shared_prefix()?;
        }
        for part in &mut parts {
            let side = &mut self.sides[part.slot].state;
            side.settle(draft.settled);
            part.journal = side.pools.mark().journal;
        }
        if trades {
            self.sides.iter_mut().for_each(|side| side.state.sweep(draft.time_ms));
            let mut market = self.market(draft);
            if follows_merge {
                market.end_lapsed_holds();
            }
            market.sweep();
            market.recount();
            market.expire();
        }
        let mut footprint = Footprint::default();
        if !joint && rules.lets_holds_lapse() {
            let side = &mut self.sides[parts[0].slot].state;
            let extent = |side: &Side| side.extent() + side.summary.lapses.count() * LAPSE_BYTES;
            let before = extent(side);
            side.let_holds_lapse(&mut self.book, draft.time_ms)?;
            footprint.released = extent(side).saturating_sub(before);
        }
        let lacks_overlap = trades && validators::lacks_overlap(self.sides.iter().map(|side| &*side.state.summary.set));
        let bytes = entries.iter().map(Entry::size).sum();
        let leaves = Leaves::new(rules, self.config.keep_receipts, entries.len(), bytes);
        self.scratch.meter.begin_block();
        Ok(Run { draft, rules, trades, parts, lacks_overlap, leaves, work: 0, bytes: bytes as u64, footprint })
    }

    /// The last joint block that every side has and none has voided.
    fn shared_prefix(&self) -> Result<Hash, String> {
        let mut tips = self.sides.iter().map(|side| side.state.summary.book);
        let shared =
            tips.next().and_then(|first| tips.try_fold(first, |one, other| self.book.common_ancestor(one, other)));
        let keeps_settled = |block: &Hash| {
            self.sides
                .iter()
                .all(|side| self.book.height(block).is_some_and(|height| height >= side.state.summary.settled))
        };
        shared.filter(keeps_settled).ok_or_else(|| "a side of the merge lacks a block that another has settled".into())
    }

    /// Moves the book to a joint block's start. After a merge that voids what the sides don't share, and it says so.
    fn open_book(&mut self, draft: &Draft, rules: Rules) -> Result<bool, String> {
        let (shared, parent) = (self.shared_prefix()?, draft.links[0].parent);
        self.book.seek(shared);
        self.book.state.upgrade(rules);
        if shared != parent {
            let merge = self.sides[0].height(&parent).filter(|&height| height == draft.settled);
            self.book.state.summary.era = merge.ok_or("the child of a merge must settle it")?;
            let height = self.book.height(&shared).unwrap_or_default();
            self.sides.iter_mut().for_each(|side| side.state.merge(height));
        }
        self.book.state.summary.time_ms = draft.time_ms;
        Ok(shared != parent)
    }

    fn market(&mut self, draft: &Draft) -> Market<'_> {
        let ledgers = self.network.ledgers_of(self.partition);
        Market { book: &mut self.book.state, sides: &mut self.sides, ledgers, height: draft.height }
    }

    fn run_entry(&mut self, run: &mut Run, entry: Opened, checks: Checks) -> Result<(), String> {
        run.spend(entry.work())?;
        self.disputes.believe(&entry);
        let Some(owner) = entry.owner() else {
            return match entry {
                Opened::Batch(batch) if run.trades => self.run_batch(run, &batch, 0),
                Opened::Batch(_) => Err("a solo block has an account's batch".into()),
                _ => Ok(()),
            };
        };
        let link = run.draft.links.iter().position(|link| link.set.ledger == owner);
        let link = link.ok_or("a solo block has another ledger's business")?;
        let slot = run.parts[link].slot;
        let releases = matches!(entry, Opened::Batch(_));
        if self.sides.len() == 1 {
            return self.run_own_business(run, entry, link, checks);
        }
        if entry.takes_room() && self.is_full(&self.sides[slot].state) {
            return Ok(());
        }
        let before = self.sides[slot].state.extent();
        self.run_own_business(run, entry, link, checks)?;
        let part = if releases { &mut run.footprint.released } else { &mut run.footprint.other };
        *part += self.sides[slot].state.extent().saturating_sub(before);
        Ok(())
    }

    /// `link` is the position of the entry's ledger among the block's.
    fn run_own_business(&mut self, run: &mut Run, entry: Opened, link: usize, checks: Checks) -> Result<(), String> {
        let Part { slot, next_set, .. } = &mut run.parts[link];
        let side = &mut self.sides[*slot].state;
        match entry {
            Opened::Batch(batch) => return self.run_batch(run, &batch, link),
            Opened::Import(import) => side.import(&self.network, *import, checks),
            Opened::PeerHandover(carried) => drop(side.learn(&carried.handover)),
            Opened::Handover(handover) => {
                if next_set.is_none() && handover.set.id.epoch == side.summary.set.id.epoch + 1 && side.learn(handover)
                {
                    *next_set = Some(ValidatorSet::clone(&handover.set));
                }
            }
            Opened::Evidence(_, evidence) => {
                let next = validators::without(validators::successor(&side.summary.set, next_set), &evidence.offender);
                if next.is_some() && evidence.verify(&self.network) {
                    *next_set = next;
                }
            }
            Opened::Recovery(approved) => {
                side.recover(&self.network, run.draft, &approved)?;
                *next_set = Some(validators::successor(&side.summary.set, next_set));
            }
            Opened::Marker => {}
        }
        Ok(())
    }

    fn run_batch(&mut self, run: &mut Run, batch: &Batch, link: usize) -> Result<(), String> {
        let work = batch.decode(&self.network, self.partition, &mut self.commands).ok_or("a batch is malformed")?;
        run.spend(work)?;
        if self.commands.is_empty() || !self.is_authorized(batch) {
            return Ok(());
        }
        self.scratch.meter.begin_batch(&batch.head.author, work);
        let height = run.draft.height;
        if let Author::Account(name) = &batch.head.author {
            if batch.head.era.0 == self.book.state.summary.era && self.has_numbered_pools() {
                let standing = self.standing(&batch.head.author, name, run.lacks_overlap);
                let ledgers = self.network.ledgers_of(self.partition);
                let mut market = Market { book: &mut self.book.state, sides: &mut self.sides, ledgers, height };
                market.run(&standing, &mut self.commands, &mut self.scratch, &mut run.leaves);
            }
            return Ok(());
        }
        if run.rules.refuses_weak_keys() && self.names_weak_key() {
            return Ok(());
        }
        let can_be_voided = self.sides.len() > 1;
        let Part { slot, journal, next_set } = &mut run.parts[link];
        let side = &mut self.sides[*slot].state;
        let unsettled = if can_be_voided { side.summary.unsettled_above(0).unwrap_or(*journal) } else { u64::MAX };
        // No verdict comes while a partner is dark, so a solo block waits for none.
        let (is_joint, last_awaited) = (run.trades, if run.trades { batch.head.era.0 } else { 0 });
        let later = side.summary.unsettled_above(last_awaited).unwrap_or(*journal);
        let awaited = unsettled..if last_awaited >= height { u64::MAX } else { later };
        let (network, partition) = (&self.network, self.partition);
        let book = is_joint.then_some(&self.book.state);
        let mut office = Office { network, partition, height, is_joint, side, book, awaited, next_set };
        office.run(&batch.head.author, &self.commands, &mut self.scratch, &mut run.leaves);
        Ok(())
    }

    fn standing<'a>(&mut self, author: &'a Author, name: &str, lacks_overlap: bool) -> Standing<'a> {
        let account = self.book.state.account_number(name, self.sides.len());
        let barred = lacks_overlap.then_some(Reason::InsufficientOverlap);
        let basic_room = self.config.side_bytes_max;
        let mut standing = Standing { author, account, barred, max_units: Default::default(), basic_room };
        for (slot, side) in self.sides.iter().enumerate() {
            let Some(account) = side.state.summary.authority.accounts.get(name) else { continue };
            standing.max_units[slot] = account.max_units;
            if account.suspended {
                standing.barred = Some(Reason::AccountSuspended);
            }
        }
        standing
    }

    fn finish(&mut self, run: Run, requests_snapshot: bool) -> Execution {
        let Run { draft, rules, trades, mut parts, mut leaves, work, bytes, mut footprint, .. } = run;
        let mut next_sets = Vec::new();
        for part in &mut parts {
            let side = &mut self.sides[part.slot].state;
            side.flush();
            if let Some(set) = part.next_set.take() {
                side.summary.set = Arc::new(set);
                next_sets.push(side.summary.set.clone());
            }
        }
        let heads = self.heads(parts.iter().map(|part| part.slot));
        leaves.hash();
        let outcome_count = leaves.hashes.len() as u32;
        let tree = Tree::new(std::mem::take(&mut leaves.hashes));
        let handovers = next_sets.iter().map(|set| set.hash()).collect();
        let results = Results { outcomes: tree.root(), outcome_count, channels: heads.digest(rules), handovers };
        let block = Header { draft: draft.clone(), results: results.clone() }.hash();

        let can_be_voided = self.sides.len() > 1;
        for part in parts.iter().filter(|_| trades) {
            let side = &mut self.sides[part.slot].state;
            side.summary.book = block;
            if can_be_voided {
                let effects = part.journal..side.pools.mark().journal;
                side.summary.unsettled.push(Unsettled { height: draft.height, effects });
            }
        }
        footprint.other += work;
        let extra = if rules.meters_work() { self.scratch.meter.extra() } else { 0 };
        let mut log_work = BLOCK_WORK + (work + extra).max(bytes / BYTES_PER_WORK);
        for (part, link) in parts.iter().zip(&draft.links) {
            let side = &mut self.sides[part.slot];
            footprint.other += side.mark(&link.parent).map_or(0, |mark| side.state.summary.copied_from(&mark.summary));
            match trades {
                true => log_work += std::mem::take(&mut side.state.summary.solo_work),
                false => side.state.summary.solo_work += log_work,
            }
        }
        let mut frozen = None;
        if trades {
            let due = self.count_toward_snapshot(log_work, requests_snapshot);
            frozen = (due && next_sets.is_empty() && rules.takes_snapshots()).then(|| self.freeze());
            self.book.commit(block, draft.height);
        }
        parts.iter().for_each(|part| self.sides[part.slot].commit(block, draft.height));
        let receipts = self.config.keep_receipts.then(|| Arc::new(Receipts::new(self.partition, block, tree, leaves)));
        self.blocks.entry(block).or_insert(Executed { heads, deciders: 0, receipts });
        self.after_merge = draft.is_merge();
        Execution { results, next_sets, frozen, footprint, work: Vec::new() }
    }

    /// The channel heads of the sides at `slots`, as they are now.
    pub(crate) fn heads(&self, slots: impl Iterator<Item = usize>) -> Heads {
        let sides = slots.map(|slot| &self.sides[slot].state);
        let heads =
            sides.flat_map(|side| side.summary.channels.iter().map(|(&peer, end)| (side.ledger, peer, end.head)));
        Heads(heads.collect())
    }
}
