//! Entries on their way into a block.
//!
//! A replica offers its own entries to each leader until they are decided. If a leader ignores one, the replica complains
//! to every validator. Those pass the entry on and watch it, and the pacemaker learns from them how long it has waited.
//! A leader keeps what it is offered in a [`queue`] that is fair among accounts.

mod awaiting;
mod bulk;
mod chasing;
mod queue;
mod room;
#[cfg(test)]
mod tests;
mod throttle;
mod tracked;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{
    Admission, Application, BLOCK_BYTES_MAX, BLOCK_WORK_MAX, Ballot, Entry, Hash, Height, Identity, LedgerId, Party,
    Rejection, Served, Transit,
};

pub(crate) use self::awaiting::has_come;
pub(crate) use self::queue::{Aim, Picked};
use self::queue::{BLOCK_WORK_AIM, Queue, Queued};
use self::throttle::price_of;
use self::tracked::{Freshness, Role, Tracked, leaders_turn};
use crate::Message;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::quota::Quota;
use crate::safety::tree::{Node, Tree};

/// What a leader queues for one submitter, and what a replica holds of its own. The work takes about two seconds.
const QUEUED_MAX: Usage = Usage { count: 1 << 17, bytes: 64 << 20, cost: 10_000_000 };
/// A correct sender complains only of its oldest entry for each ledger. Each complaint makes every validator send it on,
/// and screen it again whenever it does.
const WATCHED_MAX: Usage = Usage { count: 16, bytes: BLOCK_BYTES_MAX, cost: BLOCK_WORK_AIM };
/// What any validator passes on for a follower that has lost the leader. It is no more than complaints could be.
const PASSED_ON_MAX: Usage = Usage { count: 4_096, ..WATCHED_MAX };
/// An entry's bytes count as work too, so that one with neither can't be had for nothing.
const BYTES_PER_WORK: usize = 32;
const WORK_PER_ENTRY: u64 = 16;
/// How many validators carry a ledger's entries at once when the leader isn't one of that ledger's.
const STAND_INS: usize = 2;
/// A block with more entries is large enough to need no pause.
const COUNTED_MAX: usize = 64;
/// For how many timeouts a complaint needn't be repeated, at most.
const RAISED_TIMEOUTS: u32 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Refusal {
    /// Too much is pending already.
    Overloaded,
    Rejected(Rejection),
}

/// Whose share a message uses. New keys cost nothing, so a party pays for all of its followers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Submitter {
    Validator(Identity),
    Party(Party),
}

#[derive(Clone, Copy, Default)]
struct Usage {
    count: usize,
    bytes: usize,
    cost: u64,
}

impl Usage {
    fn add(&mut self, bytes: usize, cost: u64) {
        *self = Usage { count: self.count + 1, bytes: self.bytes + bytes, cost: self.cost + cost };
    }

    /// Returns whether nothing is left.
    fn subtract(&mut self, bytes: usize, cost: u64) -> bool {
        *self = Usage { count: self.count - 1, bytes: self.bytes - bytes, cost: self.cost - cost };
        self.count == 0
    }

    fn is_below(self, limit: Usage) -> bool {
        self.count < limit.count && self.bytes < limit.bytes && self.cost < limit.cost
    }
}

fn cost_of(work: u64, bytes: usize) -> u64 {
    WORK_PER_ENTRY + work + (bytes / BYTES_PER_WORK) as u64
}

/// Where one ledger's entries go, and how that is going.
pub(crate) struct Route {
    pub ballot: Ballot,
    /// All of the ballot's ledgers are in it.
    pub is_current: bool,
    pub leader_is_down: bool,
    /// Who will lead next, if the leader is silent or hands off.
    pub heir: Option<Identity>,
    pub timeout: Duration,
    /// How late this replica may be sent the ledger's blocks.
    pub lag: Duration,
    /// The height of the highest decision, if this replica has yet to execute that block.
    pub lacks: Option<Height>,
    /// The ledger orders only essential entries.
    pub is_restricted: bool,
    /// The newest proposal, and the decided block.
    pub proposed: Option<Hash>,
    pub decided: Hash,
}

/// What the mempool reads, and where it writes.
pub(crate) struct Surroundings<'a> {
    pub cx: &'a Context,
    pub outbox: &'a mut Outbox,
    pub app: &'a mut dyn Application,
    pub tree: &'a Tree,
    pub quota: &'a Quota,
    pub routes: BTreeMap<LedgerId, Route>,
    /// How long to wait for anything before any ballot has failed.
    pub patience: Duration,
}

/// What a leader must know to place an entry, if it is of use in this partition.
pub(crate) fn screen(cx: &Context, app: &mut dyn Application, entry: &Entry) -> Result<Admission, Rejection> {
    let admission = match entry {
        _ if entry.size() > BLOCK_BYTES_MAX => return Err(Rejection::Invalid),
        Entry::Marker { ledger, .. } => Admission {
            owner: Some(*ledger),
            author: None,
            work: 1,
            essential: false,
            can_wait: false,
            may_be_replay: false,
            is_settlement: false,
        },
        Entry::SnapshotRequest => return Err(Rejection::Invalid),
        _ => app.admit(entry)?,
    };
    let fits = admission.work <= BLOCK_WORK_MAX && admission.owner.is_none_or(|owner| cx.ledgers().contains(&owner));
    if fits { Ok(admission) } else { Err(Rejection::Invalid) }
}

impl Surroundings<'_> {
    /// The same, for an entry that a leader should queue now.
    fn screen(&mut self, entry: &Entry) -> Result<Admission, Rejection> {
        let admission = screen(self.cx, self.app, entry)?;
        if self.bars(entry, admission) { Err(Rejection::Early) } else { Ok(admission) }
    }

    /// Whether an entry must wait: for the merge, since its ledger is restricted, or for a dark member.
    fn bars(&self, entry: &Entry, admission: Admission) -> bool {
        let rejoins =
            |owner| matches!(entry, Entry::Marker { rejoin: true, .. }) && self.quota.has_room_to_rejoin(owner);
        let has_room = |owner| self.quota.has_room_for(owner, admission) || rejoins(owner);
        // A captain keeps bundles, since their senders may hear of the return before it does.
        admission.owner.map_or(self.cx.bars_bundles && !self.leads(), |owner| {
            self.routes[&owner].is_restricted && !has_room(owner)
        })
    }

    /// A marker makes a ledger spend blocks, so only its own validators may send one.
    fn may_send(&self, sender: &Identity, entry: &Entry) -> bool {
        let Entry::Marker { ledger, .. } = entry else { return true };
        self.routes.contains_key(ledger) && self.cx.sets().latest(*ledger).weight_of(sender) > 0
    }

    fn leads(&self) -> bool {
        self.routes.values().any(|route| route.is_current && self.cx.members.leader(&route.ballot) == self.cx.me)
    }

    /// A leader carries entries only for its own ledgers. For any other, the validators nearest to it don't wait their turn.
    fn carries_first(&self) -> bool {
        let (cx, routes) = (self.cx, self.routes.iter());
        let stands_in = |(&ledger, route): (&LedgerId, &Route)| {
            let (set, leader) = (cx.sets().latest(ledger), cx.members.leader(&route.ballot));
            let placement = cx.members.placement(&route.ballot);
            let own = placement.region_of(&leader).map(|region| &placement.regions[region]);
            let nearest = own.into_iter().chain(&placement.regions).flat_map(|region| &region.members);
            let mut carriers = nearest.filter(|member| set.weight_of(member) > 0).take(STAND_INS);
            set.weight_of(&leader) == 0 && carriers.any(|member| *member == cx.me)
        };
        self.leads() || routes.filter(|(_, route)| route.is_current).any(stands_in)
    }

    fn is_joint(&self) -> bool {
        self.routes.values().all(|route| route.is_current && route.ballot.is_joint())
    }

    /// Whether the leader is building on a block, as far as this replica can tell.
    fn is_alive(&self, ledger: LedgerId, block: &Hash) -> bool {
        let (tree, Route { proposed, decided, .. }) = (self.tree, &self.routes[&ledger]);
        let leads_to_it = |tip: &Hash| {
            let on_chain = tree.extends(ledger, tip, decided) || tree.extends(ledger, decided, tip);
            !tree.contains(tip) || (on_chain && tree.extends(ledger, tip, block))
        };
        tree.contains(block) && proposed.as_ref().is_some_and(leads_to_it)
    }
}

#[derive(Default)]
pub(crate) struct Mempool {
    pub bulk: bulk::Bulk,
    queue: Queue,
    /// In order of arrival.
    tracked: BTreeMap<u64, Tracked>,
    by_hash: BTreeMap<Hash, u64>,
    arrivals: u64,
    tracked_bytes: usize,
    complained_at: Duration,
    /// The oldest own entry of the last block that had any, and when that was executed.
    served: (u64, Duration),
    /// How long an author's entry had waited for the current leader when a new era made it stale.
    arrears: BTreeMap<Party, Duration>,
    rejections: u64,
    has_seen_block: bool,
    /// Those who are about to lead, and have been offered what waits.
    heirs: Vec<Identity>,
    /// How many other validators a follower has tried since as its way to the leader, and when it last changed its way.
    detour: (u64, Duration),
    freshness: BTreeMap<LedgerId, Freshness>,
}

/// Taking entries in.
impl Mempool {
    pub fn submit(&mut self, around: &mut Surroundings, entry: Entry, awaited: Vec<Transit>) -> Result<Hash, Refusal> {
        self.track_own(around, entry, (Role::Own, true), awaited)
    }

    pub fn carry(&mut self, around: &mut Surroundings, entry: Entry, at_once: bool) -> Result<Hash, Refusal> {
        let at_once = at_once || around.carries_first();
        self.track_own(around, entry, (Role::Carried, at_once), Vec::new())
    }

    fn track_own(
        &mut self,
        around: &mut Surroundings,
        entry: Entry,
        (role, at_once): (Role, bool),
        awaited: Vec<Transit>,
    ) -> Result<Hash, Refusal> {
        let (hash, now) = (entry.hash(), around.cx.now.monotonic);
        if let Some(item) = self.get_mut(&hash) {
            item.role = if item.role == Role::Carried { item.role } else { role };
        } else if self.tracked_bytes >= QUEUED_MAX.bytes || self.tracked.len() >= QUEUED_MAX.count {
            return Err(Refusal::Overloaded);
        } else {
            // What waits for its turn is usually stale by then, and is never verified.
            let waits = !at_once && entry.size() <= BLOCK_BYTES_MAX;
            let admission = match if waits { Err(Rejection::Early) } else { around.screen(&entry) } {
                Err(Rejection::Early) => None,
                verdict => Some(verdict.map_err(Refusal::Rejected)?),
            };
            let mut item = Tracked { awaited, ..Tracked::new(entry, hash, role, admission, now) };
            if waits {
                item.offer_at += item.turn_delay(around.cx, around.patience);
                // A captain's silence is nothing to watch for.
                item.left_until = match around.routes.values().any(|route| around.cx.members.is_lent(&route.ballot)) {
                    true => item.offer_at,
                    false => now + leaders_turn(around.cx, around.patience),
                };
            }
            self.track(item);
        }
        if at_once {
            self.offer(around, &hash);
        }
        Ok(hash)
    }

    /// The sender offers an entry again if it is refused. So one that is early isn't kept, to be screened again and again.
    pub fn on_submit(
        &mut self,
        around: &mut Surroundings,
        from: Identity,
        submitter: Submitter,
        entry: Entry,
        awaited: Vec<Transit>,
    ) {
        if !around.may_send(&from, &entry) {
            return;
        }
        let (hash, room) = (entry.hash(), self.queue.throttle.room_for(submitter, around.cx.now.monotonic));
        if !self.queue.usage_of(&submitter).is_below(room) {
            if around.leads() && !self.queue.contains(&hash) {
                around.outbox.send([from], Message::NoRoom(hash));
            }
            return;
        }
        if self.queue.contains(&hash) {
            self.queue.push_again(&hash, from, submitter, around.cx.now.monotonic);
        } else if self.get_mut(&hash).is_none_or(|item| item.included_in.is_none())
            && let Some(admission) = self.screen_for_peer(around, &entry)
        {
            let (cx, bytes, born_at) = (around.cx, entry.size(), around.cx.now.monotonic);
            let route = &around.routes[&admission.owner.unwrap_or(cx.ledgers()[0])];
            let leader = cx.members.leader(&route.ballot);
            // A follower may have lost only its own link to the leader, and learns late that the leader hands off.
            if let Some(next) =
                route.heir.or(Some(leader)).filter(|&next| next != cx.me && matches!(submitter, Submitter::Party(_)))
            {
                around.outbox.send([next], Message::Submit(entry.clone()));
            }
            let awaited = self.still_awaited(around, submitter, awaited);
            self.queue.push(Queued {
                awaited,
                entry,
                hash,
                bytes,
                admission,
                sender: from,
                submitter: Some(submitter),
                carried: false,
                born_at,
            });
        }
        self.queue.make_room(&around.cx.members.everyone().committee, around.cx.config.timing.room_bytes);
    }

    /// Whether a validator that won't lead soon should take a submitter's entry all the same.
    pub fn would_pass_on(&self, submitter: Submitter) -> bool {
        matches!(submitter, Submitter::Party(_)) && self.queue.usage_of(&submitter).is_below(PASSED_ON_MAX)
    }

    pub fn on_complaint(
        &mut self,
        around: &mut Surroundings,
        from: Identity,
        submitter: Submitter,
        entry: Entry,
        hash: Hash,
    ) {
        let (cx, now) = (around.cx, around.cx.now.monotonic);
        let raised_until = now + RAISED_TIMEOUTS * around.patience;
        if let Some(item) = self.get_mut(&hash) {
            item.raised_until.get_or_insert(raised_until);
            return;
        }
        let has_room = self.watched(|item| item.role == Role::Watched(submitter)).is_below(WATCHED_MAX);
        if cx.mine().is_empty() || !has_room || !around.may_send(&from, &entry) || !around.may_send(&cx.me, &entry) {
            return;
        }
        let Some(admission) = self.screen_for_peer(around, &entry) else { return };
        let mut item = Tracked::new(entry, hash, Role::Watched(submitter), Some(admission), now);
        // In the leader's queue every validator's lane gets as much as this one's, and each other flow of the author as much as all.
        let in_lane =
            self.watched(|other| other.author() == admission.author).cost + cost_of(admission.work, item.bytes);
        let flows = 2 + u64::from(admission.may_be_replay);
        item.work_ahead = flows * cx.members.validator_count() as u64 * in_lane;
        let (ledger, route) = (item.ledger(cx), &around.routes[&item.ledger(cx)]);
        let proposed = route.proposed.iter().flat_map(|tip| around.tree.chain(ledger, tip));
        let mut undecided = proposed.take_while(|node| !node.committed && !node.decided_through.contains_key(&ledger));
        item.included_in = undecided.find(|node| node.entry_hashes.contains(&hash)).map(|node| node.hash);
        let is_included = item.included_in.is_some();
        self.track(item);
        if !is_included {
            self.offer(around, &hash);
        }
    }

    fn screen_for_peer(&mut self, around: &mut Surroundings, entry: &Entry) -> Option<Admission> {
        around.screen(entry).inspect_err(|_| self.rejections += 1).ok()
    }

    /// How many of its peers' entries this replica has screened in vain.
    pub fn rejections(&self) -> u64 {
        self.rejections
    }

    fn watched(&self, counts: impl Fn(&Tracked) -> bool) -> Usage {
        let mut usage = Usage::default();
        for item in self.tracked.values().filter(|item| !item.is_own() && counts(item)) {
            usage.add(item.bytes, cost_of(item.admission.map_or(0, |admission| admission.work), item.bytes));
        }
        usage
    }

    fn track(&mut self, item: Tracked) {
        self.arrivals += 1;
        self.tracked_bytes += if item.is_own() { item.bytes } else { 0 };
        self.by_hash.insert(item.hash, self.arrivals);
        self.tracked.insert(self.arrivals, item);
    }

    fn get_mut(&mut self, hash: &Hash) -> Option<&mut Tracked> {
        self.tracked.get_mut(self.by_hash.get(hash)?)
    }

    pub fn remove(&mut self, hash: &Hash) {
        self.queue.remove(hash);
        if let Some(item) = self.by_hash.remove(hash).and_then(|arrival| self.tracked.remove(&arrival)) {
            self.tracked_bytes = self.tracked_bytes.saturating_sub(if item.is_own() { item.bytes } else { 0 });
        }
    }
}

/// Following the blocks.
impl Mempool {
    /// The entries for the next block, leaving out those that its undecided ancestors hold.
    pub fn pick<'a>(
        &mut self,
        (cx, app): (&Context, &dyn Application),
        ballot: &Ballot,
        essential_only: bool,
        aim: Aim,
        ancestors: impl Iterator<Item = &'a Node>,
    ) -> Picked {
        for node in ancestors.take_while(|node| !node.committed && node.decided_through.is_empty()) {
            self.mark_included(&node.entry_hashes, node.hash);
        }
        let now = cx.now.monotonic;
        let picked = self.queue.pick(ballot, essential_only, aim, now);
        match self.end_waits(app, &picked.entries, now) {
            true => self.queue.pick_more(picked, ballot, essential_only, aim, now),
            false => picked,
        }
    }

    /// A polka has shown this leader how far `behind` the validators are.
    pub fn on_polka(&mut self, behind: Duration) {
        self.queue.throttle.on_polka(behind);
    }

    /// The work a second that the busiest account usually has ordered.
    pub fn account_rate(&self) -> Option<u32> {
        self.queue.throttle.usual_rate()
    }

    pub fn inherit_account_rate(&mut self, cx: &Context, rate: Option<u32>) {
        self.queue.throttle.inherit(rate, cx.now.monotonic);
    }

    /// Raises a block's work to what the leader's throttle has charged for it, where a complaint is judged by that.
    pub fn reprice(&self, app: &mut dyn Application, entries: &[Entry], work: &mut [Served]) {
        let waiting = self.tracked.values().filter(|item| item.may_be_throttled() && item.included_in.is_none());
        let authors = BTreeSet::from_iter(waiting.filter_map(Tracked::author));
        let theirs = Vec::from_iter(work.iter_mut().filter(|served| authors.contains(&served.author)));
        let price = |entry: &Entry| {
            let Admission { author, work, .. } = app.admit(entry).ok()?;
            authors.contains(&author?).then(|| price_of(work, entry.size()))
        };
        let prices = Vec::from_iter(entries.iter().filter_map(price).take(theirs.len()));
        if prices.len() == theirs.len() {
            theirs.into_iter().zip(prices).for_each(|(served, price)| served.work = served.work.max(price));
        }
    }

    /// A block has been executed, with this much work for each author.
    pub fn on_block(&mut self, cx: &Context, block: Hash, entries: &[Hash], work: &[Served]) {
        // A backlog isn't censorship: own entries aren't repeated or complained of while older ones are being ordered.
        let is_awaited = |arrival: &u64| self.tracked[arrival].is_own() && self.tracked[arrival].included_in.is_none();
        let served = entries.iter().filter_map(|hash| self.by_hash.get(hash).copied()).filter(is_awaited);
        let (count, oldest) = (served.clone().count(), served.min());
        self.served = oldest.map_or(self.served, |arrival| (arrival, cx.now.monotonic));
        self.refill(count, cx.now.monotonic);
        self.mark_included(entries, block);
        // Every import is early until a new partition's first block has given the sides their sets.
        if !std::mem::replace(&mut self.has_seen_block, true) {
            let early = self.tracked.values_mut().filter(|item| item.is_early_and_first());
            early.for_each(|item| item.offer_at = cx.now.monotonic);
        }
        for item in self.tracked.values_mut().filter(|item| item.work_ahead > 0) {
            item.excuse(work, cx.now.monotonic);
        }
    }

    fn mark_included(&mut self, entries: &[Hash], block: Hash) {
        for hash in entries {
            self.queue.remove(hash);
            self.get_mut(hash).into_iter().for_each(|item| item.included_in = Some(block));
        }
    }

    /// Forgets what a block has finished with, now that `ledger` has decided it.
    pub fn on_decided(&mut self, node: &Node, ledger: LedgerId) {
        for hash in &node.entry_hashes {
            let Some(item) = self.get_mut(hash) else { continue };
            // A carried entry that is still early has no known owner.
            let is_carried = item.role == Role::Carried;
            match node.committed || item.admission.map_or(is_carried, |admission| admission.owner == Some(ledger)) {
                true if is_carried => (item.admission, item.offered_at, item.included_in) = (None, None, None),
                true => self.remove(hash),
                false => {}
            }
        }
    }
}

/// What the other modules ask.
impl Mempool {
    pub fn is_empty(&self) -> bool {
        self.tracked.is_empty() && self.queue.is_empty()
    }

    /// From when on its entries keep this replica awake, if it has any.
    pub fn work_at(&self, now: Duration) -> Option<Duration> {
        let sooner = |at: Duration, item: &Tracked| (item.left_until > now).then(|| at.min(item.left_until));
        let later = self.tracked.values().try_fold(Duration::MAX, sooner).filter(|_| self.queue.is_empty());
        (!self.is_empty()).then(|| later.unwrap_or(now))
    }

    pub fn has_work(&self, now: Duration) -> bool {
        self.work_at(now) == Some(now)
    }

    /// Whether each entry is in a block, or left to the leader.
    pub fn only_waits(&self, now: Duration) -> bool {
        self.queue.is_empty() && self.tracked.values().all(|item| item.included_in.is_some() || now < item.left_until)
    }

    /// When the next entry that no block holds is to be offered again.
    pub fn next_offer_at(&self) -> Option<Duration> {
        self.tracked.values().filter(|item| item.included_in.is_none()).map(|item| item.offer_at).min()
    }

    /// Whether this replica still offers or watches an entry.
    pub fn contains(&self, hash: &Hash) -> bool {
        self.by_hash.contains_key(hash)
    }

    pub fn has_work_for(&self, cx: &Context, ballot: &Ballot, essential_only: bool) -> bool {
        self.queue.has_work_for(ballot, essential_only, cx.now.monotonic)
    }

    /// How many of a leader's first entries are neither accounts' pulls nor carried by validators.
    pub fn awaited_count(&self) -> usize {
        let is_awaited = |it: &Admission| it.owner.is_none() || matches!(it.author, Some(Party::Operator(_)));
        self.queue.ready().take(COUNTED_MAX).map(|queued| queued.admission).filter(is_awaited).count()
    }

    /// Since when the leader has left out an entry that this replica vouches for, with no excuse.
    pub fn watched_since(&self, ledger: LedgerId, joint: bool) -> Option<Duration> {
        self.tracked.values().filter(|item| item.waits_for(ledger, joint)).filter_map(Tracked::owed_since).min()
    }

    /// When the oldest of the ledger's own business arrived that no block holds.
    pub fn oldest_watched(&self, ledger: LedgerId) -> Option<Duration> {
        self.tracked.values().find(|item| item.waits_for(ledger, false)).map(|item| item.born_at)
    }

    /// For each entry that can't [wait](Tracked::can_wait) and is the ledger's own, or may be: whether the ledger needs it
    /// to bring its items home, or to change its validators. It may be in an undecided block.
    pub fn pressing(
        &self,
        (cx, app): (&Context, &dyn Application),
        ledger: LedgerId,
        lock: Option<Hash>,
    ) -> impl Iterator<Item = bool> {
        let own = self.tracked.values().filter(move |item| item.admission.is_none_or(|it| it.owner == Some(ledger)));
        let pressing = own.filter(move |item| !item.can_wait(app, lock, cx.now.monotonic));
        pressing.map(|item| item.admission.is_some_and(|it| it.essential))
    }

    /// Whether this replica carries an entry that the application hasn't admitted.
    pub fn carries_early(&self) -> bool {
        self.tracked.values().any(|item| item.role == Role::Carried && item.admission.is_none())
    }

    /// The carried entries that it would offer at once, if the application admitted them.
    pub fn early_imports(&self) -> impl Iterator<Item = &Entry> {
        let early = self.tracked.values().filter(|item| item.role == Role::Carried && item.is_early_and_first());
        early.map(|item| &item.entry)
    }

    pub fn oldest_own(&self) -> Option<Duration> {
        self.tracked.values().find(|item| item.is_own()).map(|item| item.born_at)
    }
}
