//! Reads of decided state: a side as its ledger has decided it, and bookings as all ledgers have. `counted` says exactly how far.
//!
//! The tracks are usually some blocks ahead of that. A read steps back over the later effects on its own pool only.

pub mod admissions;
pub mod audit;
pub mod bookings;
pub mod census;
pub mod changes;
mod counted;
pub mod feed;
mod gains;
mod losses;
pub mod openings;
pub mod plan;
mod policy_audit;
pub mod preference;
pub mod shelves;
pub mod supply;
mod synopsis;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use chimera_ops::codec::Var;
use chimera_ops::limits::PAGE_DEFAULT;
use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{Author, PoolCounts, PoolRules, Search, Units};
use chimera_types::{Epoch, Hash, Height, Identity, LedgerId, PartitionId, SetId, ValidatorSet};
use memchr::memmem::Finder;

pub use self::counted::{Moment, View};
pub use self::losses::Fate;
use crate::channels::PRESENT_EPOCH;
use crate::inventory::Inventory;
use crate::local::validators;
use crate::policy::policies::Policy;
use crate::pools::PoolView;
use crate::records::format::Name;
use crate::records::receipts::Receipts;
use crate::state::side::{Side, SideMark, SideSummary};
use crate::state::track::Track;

/// One page of a search or a feed looks at no more pools or records than this, and so may be short.
/// A page of a search for a text looks at this many names, which takes a few milliseconds.
const NAMES_SCAN_MAX: u32 = 1 << 18;
pub const PAGE_SCAN_MAX: usize = 16_384;
/// A page of a search also ends once its pools have had this many runs of units, which take a few milliseconds to count.
const PAGE_RUNS_MAX: usize = 1 << 18;

impl Inventory {
    /// Whether `signer` speaks for `author` on every side that the author can touch, in the chosen state of each.
    pub(crate) fn sides_allow(
        &self,
        state: fn(&Track<Side>) -> &SideSummary,
        author: &Author,
        signer: &Identity,
    ) -> bool {
        match author {
            Author::Account(name) => self.sides.iter().all(|side| state(side).admits(name, signer)),
            Author::Operator(ledger) => {
                self.side(*ledger).is_some_and(|side| state(side).authority.operators.contains(signer))
            }
        }
    }
}

/// One end of a channel, in transfers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    pub sent: u64,
    pub received: u64,
    /// Sent, and not yet known here to have arrived.
    pub unacknowledged: u64,
    /// The ledger's epoch in the other partition, as recorded here. Earlier sets can prove nothing new to this one.
    pub peer_epoch: Epoch,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SearchPage {
    pub pools: Vec<PoolCounts>,
    pub next: Option<String>,
}

impl Inventory {
    /// The era for which an account signs its batches.
    pub fn era(&self) -> Height {
        self.book.decided().summary.era
    }

    /// Kept only if [`crate::config::Config::keep_receipts`] is set, and until the block is pruned or discarded.
    pub fn receipts(&self, block: &Hash) -> Option<Arc<Receipts>> {
        self.blocks.get(block)?.receipts.clone()
    }

    pub fn pool_number(&self, ledger: LedgerId, digest: &PoolDigest) -> Option<u32> {
        let side = self.side(ledger)?;
        side.state.pools.find_before(side.decided().pools, digest)
    }

    /// The account for which every ledger of the partition accepts this key.
    pub fn account_of(&self, identity: &Identity) -> Option<&str> {
        let admitted = |name: &str| self.sides.iter().all(|side| side.decided().summary.admits(name, identity));
        self.key_index.find(&self.sides[0].decided().summary.authority, identity, admitted)
    }

    pub fn may_sign(&self, author: &Author, identity: &Identity) -> bool {
        self.sides_allow(|side| &side.decided().summary, author, identity)
    }

    /// The same in the last executed block, by which a new batch is screened.
    pub fn may_sign_next(&self, author: &Author, identity: &Identity) -> bool {
        self.sides_allow(|side| &side.state.summary, author, identity)
    }

    pub fn validators(&self, ledger: LedgerId) -> Option<&Arc<ValidatorSet>> {
        self.side(ledger).map(|side| &side.decided().summary.set)
    }

    /// Whether bookings are refused because a ledger requires overlap.
    pub fn lacks_overlap(&self) -> bool {
        validators::lacks_overlap(self.sides.iter().map(|side| &*side.decided().summary.set))
    }

    /// The partitions to which the ledger has decided to open its channels from here. A mirror leaves out those that it knows
    /// only by alias.
    pub fn peers(&self, ledger: LedgerId) -> impl Iterator<Item = PartitionId> {
        let all = self.side(ledger).into_iter().flat_map(|side| side.decided().summary.peers());
        all.map(|peer| self.resolve(peer)).filter(|peer| !peer.is_alias())
    }

    /// Whether a decided block has answered this key of the ledger's operator.
    pub fn has_operator_key(&self, ledger: LedgerId, key: Key) -> bool {
        let name = Name { account: Var(0), key };
        self.side(ledger).is_some_and(|side| side.state.keys.find(&name, side.decided().keys.end).first.is_some())
    }

    /// The partition and the hash of the last addition that a base chain has approved, and the sets that the partition
    /// starts with if the ledger shares it. A mirror isn't told.
    pub fn last_approval(&self, ledger: LedgerId) -> Option<(PartitionId, Hash, Vec<SetId>)> {
        let summary = &self.side(ledger)?.decided().summary;
        let (partition, addition) = summary.v2.approved.filter(|last| last.1 != chimera_ops::Approval::NOTHING)?;
        let sets = summary.peer_sets(partition).map(|sets| sets.first_ids());
        let is_current = |sets: &Vec<SetId>| sets.len() > 1 && summary.rules.forgets_abandoned_partners();
        Some((partition, addition, sets.filter(is_current).unwrap_or_default()))
    }

    /// The additions that a base chain has approved in an epoch, or `None` if it may have approved any.
    pub fn approvals_in(&self, SetId { ledger, epoch }: SetId) -> Option<Vec<Hash>> {
        let summary = &self.side(ledger)?.decided().summary;
        let has_listed_all = summary.rules.forgets_abandoned_partners() || summary.v2.approved.is_none();
        summary.approvals.in_epoch(epoch).filter(|_| has_listed_all)
    }

    /// Whether the ledger has decided a joint block here. Until then no booking can have been committed.
    pub fn has_traded(&self, ledger: LedgerId) -> bool {
        self.side(ledger).is_none_or(|side| self.book.height(&side.decided().summary.book) != Some(0))
    }

    /// Those too that it has approved and not yet heard from, those whose old channels are drained, and aliases.
    pub fn planned_peers(&self, ledger: LedgerId) -> impl Iterator<Item = PartitionId> {
        self.side(ledger)
            .into_iter()
            .flat_map(|side| side.decided().summary.channels.keys().map(|&peer| side.state.resolve(peer)))
    }

    pub fn channel(&self, ledger: LedgerId, peer: PartitionId) -> Counts {
        self.channel_in(View::Decided, ledger, peer)
    }

    /// Reads of two partitions show no unit twice as long as neither has received more than the other has sent.
    pub fn channel_in(&self, view: View, ledger: LedgerId, peer: PartitionId) -> Counts {
        let Some(summary) = self.side(ledger).map(|side| &self.mark(view, side).summary) else {
            return Counts::default();
        };
        summary.channels.get(&self.channel_key(peer)).map(|channel| channel.status(ledger)).map_or_else(
            Counts::default,
            |channel| Counts {
                sent: channel.head.sent,
                received: channel.head.received,
                unacknowledged: channel.unacknowledged,
                peer_epoch: if channel.peer_epoch == PRESENT_EPOCH { summary.set.id.epoch } else { channel.peer_epoch },
            },
        )
    }

    /// An unknown pool has no units. The name must be in NFC.
    pub fn read_pool(&self, at: impl Into<Moment>, ledger: LedgerId, name: &str) -> PoolView {
        self.read_pool_by_digest(at, ledger, &PoolDigest::of(name))
    }

    pub fn read_pool_by_digest(&self, at: impl Into<Moment>, ledger: LedgerId, digest: &PoolDigest) -> PoolView {
        let Some(side) = self.side(ledger) else { return PoolView::default() };
        let at = at.into();
        let mark = self.mark(at.view, side);
        let number = side.state.pools.find_before(mark.pools, digest);
        number.map_or_else(PoolView::default, |number| self.pool_view(side, mark, number, at))
    }

    fn pool_view(&self, side: &Track<Side>, mark: &SideMark, pool: u32, at: Moment) -> PoolView {
        let mut view = side.state.pools.view(pool, self.pending(at.view, mark));
        let mut unknown = self.awaited_units(at.view, side, pool);
        if let Some(overdue) = self.overdue_units(at, side.state.ledger, pool) {
            view.booked.intersection(&overdue).runs().iter().for_each(|&run| unknown.insert(run));
        }
        if !unknown.is_empty() {
            unknown.runs().iter().for_each(|&run| view.pending.insert(run));
            (view.free, view.booked) = (view.free.without(&unknown), view.booked.without(&unknown));
        }
        mark.summary.v2.policies.get(pool).inspect(|policy| view.put_under(policy));
        PoolView { is_stale: mark.summary.is_stale() && !view.retired, ..view }
    }

    /// Whether the views of the side's pools may be [stale](PoolView::is_stale).
    pub fn is_stale(&self, view: View, ledger: LedgerId) -> bool {
        self.side(ledger).is_some_and(|side| self.mark(view, side).summary.is_stale())
    }

    /// On a base chain: what a stale view of this pool must be put under, if the pool is known.
    pub fn present_policy(&self, ledger: LedgerId, digest: &PoolDigest) -> Option<Policy> {
        let (side, pool) = (self.side(ledger)?, self.pool_number(ledger, digest)?);
        let policy = side.decided().summary.v2.policies.get_or_default(pool);
        // A retirement erases the closures.
        let is_retired = self.read_pool_by_digest(View::Decided, ledger, digest).retired;
        Some(if is_retired { Policy { closed: Units::every(), ..policy } } else { policy })
    }

    fn overdue_units(&self, at: Moment, ledger: LedgerId, pool: u32) -> Option<Units> {
        self.last_standing(at.view).0.overdue(ledger, pool, self.overdue_at_ms(at)?)
    }

    /// The span of a side's journal that awaits a verdict. It ends at `mark`.
    fn pending(&self, view: View, mark: &SideMark) -> Range<u64> {
        // A ledger that hasn't yet decided a merge's child still has the blocks which that voids.
        let (standing, tip) = (self.last_standing(view).1, &mark.summary.book);
        let is_voided = !self.book.is_applied(tip) && self.book.height(tip) <= Some(standing);
        let standing = if is_voided { self.book.decided_height() } else { standing };
        mark.summary.unsettled_above(standing).unwrap_or(mark.pools.journal)..mark.pools.journal
    }

    /// The units that are free in all of these pools.
    pub fn free_in_all(&self, at: impl Into<Moment>, ledger: LedgerId, names: &[String]) -> Units {
        let (at, mut common) = (at.into(), Units::every());
        for name in names {
            common = self.read_pool(at, ledger, name).free.intersection(&common);
            if common.is_empty() {
                break;
            }
        }
        common
    }

    /// A listed pool is always in the answer. A prefix finds those that the partition knows, and retired ones only on request.
    pub fn search(&self, at: impl Into<Moment>, ledger: LedgerId, search: &Search) -> SearchPage {
        self.search_among(at.into(), ledger, search, |_| true)
    }

    /// At a base chain: the shared pools that a prefix finds.
    pub fn search_shared(&self, ledger: LedgerId, search: &Search) -> SearchPage {
        let side = self.side(ledger).map(|side| &side.state).filter(|side| side.summary.v2.policies.has_shared());
        let Some(side) = side else { return SearchPage::default() };
        self.search_among(View::Decided.into(), ledger, search, |pool| side.is_shared(pool))
    }

    /// Pools are numbered in the order in which the partition has heard of them.
    pub fn pool_count(&self, at: Moment, ledger: LedgerId) -> u32 {
        self.side(ledger).map_or(0, |side| self.mark(at.view, side).pools.count)
    }

    fn search_among(&self, at: Moment, ledger: LedgerId, search: &Search, counts: impl Fn(u32) -> bool) -> SearchPage {
        let Some(slot) = self.slot(ledger) else { return SearchPage::default() };
        let (side, cursor) = (&self.sides[slot], search.cursor.as_deref().unwrap_or_default());
        let limit = search.limit.unwrap_or(PAGE_DEFAULT) as usize;
        let Some(prefix) = search.beginning() else {
            let names: BTreeSet<&String> = search.pools.iter().filter(|name| name.as_str() > cursor).collect();
            return page(names.into_iter().map(|name| (name.clone(), Some(self.read_pool(at, ledger, name)))), limit);
        };
        let (pools, mark) = (&side.state.pools, self.mark(at.view, side));
        let found = |number| {
            let units = (number < mark.pools.count && counts(number)).then(|| self.pool_view(side, mark, number, at));
            (
                pools.name_text(number),
                units.filter(|units| !units.retired || search.retired && !pools.was_pruned(mark.pools, number)),
            )
        };
        if let Some(text) = &search.containing {
            let (mut next, text) = (cursor.parse().unwrap_or(0), Finder::new(text));
            let (end, mut seen) = (pools.end_of(next, NAMES_SCAN_MAX).min(mark.pools.count), Vec::new());
            let matching = std::iter::from_fn(|| pools.find_containing(next..end, &text).inspect(|at| next = at + 1));
            let matching = matching.filter(|&number| pools.name(number).starts_with(prefix.as_bytes()));
            let mut page = page(matching.inspect(|&number| seen.push(number)).map(found), limit);
            // A page that is full has looked at one pool too many.
            let rest = page.next.take().and(seen.pop()).or((end < mark.pools.count).then_some(end));
            return SearchPage { next: rest.map(|number| number.to_string()), ..page };
        }
        let matching = self.catalogs[slot].with_prefix(pools, mark.pools.count, prefix.as_bytes(), cursor.as_bytes());
        page(matching.filter(|&number| *pools.name(number) != *cursor.as_bytes()).map(found), limit)
    }
}

impl PoolView {
    /// Tells the free units from the closed ones by this policy, and shows its rules.
    pub fn put_under(&mut self, Policy { closed, rules }: &Policy) {
        let unbooked =
            if self.closed.is_empty() { std::mem::take(&mut self.free) } else { self.free.union(&self.closed) };
        (self.free, self.closed) = (unbooked.without(closed), unbooked.intersection(closed));
        if rules.owes_units() {
            self.pending = self.pending.union(&std::mem::take(&mut self.free));
        }
        (self.rules, self.capacity) = (PoolRules { capacity: None, ..rules.clone() }, rules.count());
        self.is_stale = false;
    }
}

/// Fills a page from pools in order of name, skipping those without a view.
fn page(pools: impl Iterator<Item = (String, Option<PoolView>)>, limit: usize) -> SearchPage {
    let (mut page, mut last, mut runs) = (SearchPage::default(), String::new(), 0);
    for (scanned, (name, view)) in pools.enumerate() {
        if page.pools.len() == limit || scanned == PAGE_SCAN_MAX || runs > PAGE_RUNS_MAX {
            page.next = Some(last);
            break;
        }
        if let Some(view) = view {
            runs += view.free.runs().len() + view.booked.runs().len();
            let [free, booked, pending, closed] =
                [view.free, view.booked, view.pending, view.closed].map(|units| units.len() as u32);
            let (pool, shared, elsewhere, rules, capacity) = (name.clone(), false, BTreeMap::new(), None, None);
            let mut counts = PoolCounts { pool, free, booked, pending, closed, shared, elsewhere, rules, capacity };
            counts.show_rules(view.rules, view.capacity);
            page.pools.push(counts);
        }
        last = name;
    }
    page
}
