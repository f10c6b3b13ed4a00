//! Offers a replica's own entries to each leader, and complains of one that ignores them.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Ballot, Entry, Hash, Identity, LedgerId, Rejection};

use super::queue::Queued;
use super::tracked::{Role, Tracked};
use super::{Mempool, RAISED_TIMEOUTS, Surroundings};
use crate::context::Context;
use crate::durations::QUEUED_ENTRY_LIFETIME;
use crate::safety::tree::Node;
use crate::{Message, Output};

/// A narrow link may take this long to order a replica's own entries, and to carry a complaint to one more validator.
const ORDERING_TIME_PER_BYTE: Duration = Duration::from_nanos(500);
const COMPLAINING_TIME_PER_BYTE: Duration = Duration::from_nanos(40);
/// Validators that have a block give it one timeout to be decided, so after this many they probably lack it.
const DECIDING_TIMEOUTS: u32 = 2;

impl Mempool {
    /// Sends an entry to the leader that can order it, if there is one.
    pub(super) fn offer(&mut self, around: &mut Surroundings, hash: &Hash) {
        let (cx, now) = (around.cx, around.cx.now.monotonic);
        let Some(item) = self.by_hash.get(hash).and_then(|arrival| self.tracked.get_mut(arrival)) else { return };
        let route = &around.routes[&item.ledger(cx)];
        let is_joint = route.ballot.is_joint() && route.is_current;
        let Some(admission) = item.admission.filter(|admission| admission.owner.is_some() || is_joint) else { return };
        let arrears = admission.author.and_then(|author| self.arrears.remove(&author)).unwrap_or_default();
        let offered_at = *item.offered_at.get_or_insert(now.saturating_sub(arrears));
        // At a fixed rate, the repeats of a backlog would grow with it, and bury a leader that is merely slow.
        let waited = now.saturating_sub(offered_at) * u32::from(route.heir.is_none());
        // A follower sees a convoy's block only once that is decided.
        let is_blind = cx.mine().is_empty() && cx.members.is_lent(&route.ballot);
        let pause =
            (if is_blind { route.timeout } else { route.timeout / 2 }).max(waited.min(QUEUED_ENTRY_LIFETIME / 2));
        item.offer_at = now + pause + item.repeat_delay(cx) + ORDERING_TIME_PER_BYTE * self.tracked_bytes as u32;
        item.was_dropped = false;
        let mut to: Vec<_> = [cx.members.leader(&route.ballot)].into_iter().chain(route.heir).collect();
        // The leader may stay although the heir has lost it too. Then the others are tried, until entries stop waiting.
        if route.heir.is_some() && cx.mine().is_empty() {
            if now >= offered_at.max(self.detour.1) + around.patience {
                self.detour = (self.detour.0 + 1, now);
            }
            to.extend(detour(cx, &route.ballot, self.detour.0, &to));
        }
        if to.extract_if(.., |peer| *peer == cx.me).count() > 0 && item.included_in.is_none() {
            let (entry, bytes, carried) = (item.entry.clone(), item.bytes, item.role == Role::Carried);
            let (sender, submitter, awaited) = (cx.me, None, Vec::new());
            self.queue.push(Queued {
                entry,
                hash: *hash,
                bytes,
                admission,
                sender,
                submitter,
                carried,
                awaited,
                born_at: now,
            });
        }
        around.outbox.send(to, item.submission(now));
    }

    /// The leader has dropped an entry, which so waits behind no other. That excuses nothing: its time runs on.
    pub fn on_no_room(&mut self, around: &Surroundings, from: Identity, hash: &Hash) {
        let cx = around.cx;
        if let Some(item) = self.get_mut(hash)
            && from == cx.members.leader(&around.routes[&item.ledger(cx)].ballot)
        {
            item.was_dropped = true;
        }
    }

    /// So many own entries have left the leader's queue, which has room for as many of those that it dropped.
    pub(super) fn refill(&mut self, count: usize, now: Duration) {
        let dropped = self.tracked.values_mut().filter(|item| item.was_dropped && item.offer_at > now);
        dropped.take(count).for_each(|item| item.offer_at = now);
    }

    /// Offers again what no block holds, since somebody else is about to lead.
    pub fn on_heirs(&mut self, cx: &Context, heirs: Vec<Identity>) {
        if heirs.iter().any(|heir| !self.heirs.contains(heir)) {
            self.offer_again(cx.now.monotonic);
        }
        if self.heirs.is_empty() {
            self.detour = (0, cx.now.monotonic);
        }
        self.heirs = heirs;
    }

    /// The time that the entries have waited runs on.
    pub fn offer_again(&mut self, now: Duration) {
        self.tracked.values_mut().filter(|item| item.offered_at.is_some()).for_each(|item| item.offer_at = now);
    }

    /// Starts over with these ledgers' new leaders, whose chains may lack what the last ones' held. Another ledger's
    /// entries keep their waiting time, or a partner that kept changing leaders could shield a censor.
    pub fn on_new_leaders(&mut self, around: &mut Surroundings, ledgers: &[LedgerId]) {
        let (now, is_first) = (around.cx.now.monotonic, around.carries_first());
        for item in self.tracked.values_mut().filter(|item| item.owner().is_none_or(|l| ledgers.contains(&l))) {
            let delay = if item.role == Role::Carried && !is_first {
                item.turn_delay(around.cx, around.patience)
            } else {
                Duration::ZERO
            };
            (item.offered_at, item.offer_at, item.included_in) = (None, now + delay, None);
        }
        self.arrears.clear();
        self.on_timer(around);
    }

    /// Offers again what no block holds yet, drops what is stale, and complains of a leader that ignores this replica.
    pub fn on_timer(&mut self, around: &mut Surroundings) {
        let now = around.cx.now.monotonic;
        self.queue.sweep(now);
        self.end_waits(around.app, &[], now);
        if around.routes.values().any(|route| route.is_restricted) {
            self.queue.remove_if(|queued| around.bars(&queued.entry, queued.admission));
        }
        for (&ledger, route) in &around.routes {
            let decided = around.tree.get(&route.decided).map_or(0, Node::height);
            self.freshness.entry(ledger).or_default().update(decided, route.lacks, now);
        }
        let mut due = Vec::new();
        for (&arrival, item) in &mut self.tracked {
            let (ledger, is_queued) = (item.ledger(around.cx), is_queued(self.served, arrival, item, around));
            if item.admission.take_if(|admission| around.bars(&item.entry, *admission)).is_some() {
                (item.offered_at, item.included_in) = (None, None);
            }
            item.included_in.take_if(|block| !around.is_alive(ledger, block));
            if item.offered_at.is_some() && around.routes[&ledger].lacks.is_some() {
                // The blocks that a validator lacks may well hold it, so its time hasn't begun to run. A follower's runs
                // on, or a leader that kept it a little behind would never be complained of.
                item.offered_at = item.offered_at.filter(|_| around.cx.mine().is_empty()).or(Some(now));
            } else if item.included_in.is_none()
                && ((now >= item.offer_at && (item.was_dropped || !is_queued)) || item.may_be_done(around.cx))
            {
                due.push(item.hash);
            }
        }
        due.into_iter().for_each(|hash| self.review(around, hash));
        self.complain(around);
    }

    fn review(&mut self, around: &mut Surroundings, hash: Hash) {
        let now = around.cx.now.monotonic;
        let Some(item) = self.get_mut(&hash) else { return };
        let (is_offer_due, retry_at) = (now >= item.offer_at, now + around.cx.config.timing.timeout / 5);
        item.screened_at = now;
        match around.screen(&item.entry) {
            Ok(admission) if !item.is_own() && admission.owner.is_none() && !around.is_joint() => self.remove(&hash),
            Ok(_) if !is_offer_due => {}
            Ok(admission) => {
                (item.admission, item.offer_at) = (Some(admission), retry_at);
                self.offer(around, &hash);
            }
            Err(Rejection::UnknownAuthor) if item.admission.is_none() && now < item.born_at + QUEUED_ENTRY_LIFETIME => {
            }
            Err(Rejection::Early) if item.is_own() => {
                (item.admission, item.offered_at, item.offer_at) = (None, None, retry_at.max(item.offer_at));
                self.queue.remove(&hash);
            }
            Err(rejection) => {
                if item.is_own() {
                    around.outbox.emit(Output::Dropped(hash));
                }
                // The author signs it again for the new era, and the clock runs on. A correct leader's merge may have
                // taken long, though, so half of its time is always left.
                let waited = item.offered_at.map(|since| (now - since).min(around.patience / 2));
                let arrears = item.author().zip(waited).filter(|_| rejection == Rejection::Stale);
                self.arrears.extend(arrears);
                self.remove(&hash);
            }
        }
    }

    /// Shows every validator the oldest entry that each leader has ignored.
    fn complain(&mut self, around: &mut Surroundings) {
        let (cx, now) = (around.cx, around.cx.now.monotonic);
        if now < self.complained_at + around.patience {
            return;
        }
        let (mut oldest, backlog) = (BTreeMap::new(), ORDERING_TIME_PER_BYTE * self.tracked_bytes as u32);
        let unserved =
            self.tracked.iter_mut().filter(|(arrival, item)| !is_queued(self.served, **arrival, item, around));
        let as_of = |item: &Tracked| self.freshness[&item.ledger(cx)].as_of;
        for (_, item) in unserved.filter(|(_, item)| item.is_own() && is_ignored(around, item, backlog, as_of(item))) {
            oldest.entry(item.owner()).or_insert(item);
        }
        for item in oldest.into_values().filter(|item| item.raised_until.is_none_or(|until| now >= until)) {
            item.raised_until = Some(now + (now - item.born_at).min(2 * RAISED_TIMEOUTS * around.patience) / 2);
            self.complained_at = now;
            let members = cx.members.placement(&around.routes[&item.ledger(cx)].ballot).members();
            around.outbox.send(members.filter(|member| *member != cx.me), Message::Complain(item.entry.clone()));
        }
    }
}

/// The validator to go through at this `attempt`, besides the `usual` ones. It is drawn, since neighbours fail together.
fn detour(cx: &Context, ballot: &Ballot, attempt: u64, usual: &[Identity]) -> Option<Identity> {
    let [low, high, ..] = (attempt > 0).then(|| Hash::of("chimera/1/detour", &(cx.me, attempt)))?.0;
    let others: Vec<_> = cx.members.placement(ballot).members().filter(|member| !usual.contains(member)).collect();
    others.get(usize::from(u16::from_le_bytes([low, high])) % others.len().max(1)).copied()
}

/// Whether an own entry waits behind an older one that the present leader has just ordered.
fn is_queued((served, at): (u64, Duration), arrival: u64, item: &Tracked, around: &Surroundings) -> bool {
    let stays = around.routes[&item.ledger(around.cx)].heir.is_none();
    item.is_own()
        && item.offered_at.is_some()
        && stays
        && arrival > served
        && around.cx.now.monotonic < at + around.patience
}

/// `backlog` is how long the replica's entries may take for their size alone, and it has the blocks `as_of` that time.
fn is_ignored(around: &Surroundings, item: &Tracked, backlog: Duration, as_of: Duration) -> bool {
    let (cx, route) = (around.cx, &around.routes[&item.ledger(around.cx)]);
    let Some(offered_at) = item.offered_at.filter(|_| item.admission.is_some()) else { return false };
    // No captain can order it while a member is dark, and only this replica has it.
    let is_hopeless = cx.bars_bundles && cx.members.is_lent(&route.ballot) && item.owner().is_some();
    if is_hopeless && item.role == Role::Own && !matches!(item.entry, Entry::Marker { .. }) {
        return true;
    }
    // A block is no excuse for ever, since the leader may have shown it to this replica alone.
    let deciding = DECIDING_TIMEOUTS * route.timeout * u32::from(item.included_in.is_some());
    let waited = as_of.saturating_sub(offered_at.max(item.awaits_until()) + route.lag + deciding);
    // A validator's fellows have the same entries and see for themselves, unless it is the one that is cut off.
    // They take turns, since each complaint goes to all.
    // Of markers, they share only the one that replaces a stuck lock, whose nonce is the decided block.
    let rejoins = matches!(item.entry, Entry::Marker { nonce, .. } if nonce != route.decided);
    if item.owner().is_some() && !cx.mine().is_empty() && !rejoins {
        return waited >= 3 * around.patience + item.turn_delay(cx, around.patience);
    }
    let complaining = COMPLAINING_TIME_PER_BYTE * (item.bytes * cx.members.validator_count()) as u32;
    waited >= around.patience + backlog.max(complaining) || (route.leader_is_down && item.included_in.is_none())
}
