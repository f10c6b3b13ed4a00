//! Entries on their way into a block: this replica's own, those it watches for others, and a leader's queue.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{
    Admission, Application, BLOCK_BYTES_MAX, BLOCK_WORK_MAX, Ballot, Disk, Entry, Hash, Identity, LedgerId, Rejection,
};

use super::Replica;
use crate::tree::Node;
use crate::{Message, Output};

/// For each validator, and for all the followers of an account together.
const BYTES_PER_PAYER_MAX: usize = 64 << 20;
/// A block takes no further entry beyond this work, so that executing it doesn't look like a silent leader.
const BLOCK_WORK_AIM: u64 = 60_000;
/// What an entry is charged beyond its bytes, which bounds their number too.
const OVERHEAD_BYTES: usize = 512;
/// A correct sender complains only of its oldest entry for each ledger. Each complaint makes every validator send it on.
const WATCHED_PER_SENDER_MAX: usize = 16;
/// For how many timeouts a complaint needn't be repeated, at most.
const RAISED_TIMEOUTS: u32 = 4;
/// How long another's entry is kept by a replica that neither leads nor watches it.
const QUEUED_LIFETIME: Duration = Duration::from_secs(5);
/// Every validator of a ledger carries the same entries, so each gives the leader time to carry its own.
const CARRY_DELAY: Duration = Duration::from_millis(400);
const CARRY_SPREAD: Duration = Duration::from_secs(2);
/// The turns are further apart if all validators' copies of an entry would otherwise come faster than this.
const COPIED_BYTES_PER_MS: usize = 2_000;
const CARRY_SPREAD_MAX: Duration = Duration::from_secs(30);

/// Validators take turns, so that a slow leader isn't buried under copies that each cost it a pairing.
struct Turns {
    carrier: Identity,
    validators: usize,
}

impl Turns {
    fn spread(&self, bytes: usize) -> Duration {
        let copying = Duration::from_millis((bytes * self.validators / COPIED_BYTES_PER_MS) as u64);
        copying.clamp(CARRY_SPREAD, CARRY_SPREAD_MAX)
    }

    fn delay(&self, entry: &Hash, bytes: usize) -> Duration {
        let turn = Hash::of("chimera/1/carrier", &(&self.carrier, entry)).0[0];
        CARRY_DELAY + self.spread(bytes) * u32::from(turn) / 256
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Refusal {
    /// Too much is pending already.
    Overloaded,
    Rejected(Rejection),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Role {
    /// This replica's own, which it offers until it is decided.
    Own,
    /// Another's, about which it complained.
    Watched,
    /// Another's, for when this replica leads.
    Queued,
}

struct Item {
    entry: Entry,
    hash: Hash,
    bytes: usize,
    sender: Identity,
    payer: Identity,
    role: Role,
    /// It is done with only once it is stale. A leader may order it before what it depends on, to no effect.
    carried: bool,
    /// `None` while the application calls it early.
    admission: Option<Admission>,
    born_at: Duration,
    /// When the current leader was given it.
    offered_at: Option<Duration>,
    offer_at: Duration,
    /// Until when the last complaint of it, or the first by another replica, will do.
    raised_until: Option<Duration>,
    /// An undecided block that holds it.
    included_in: Option<Hash>,
}

impl Item {
    fn owner(&self) -> Option<LedgerId> {
        self.admission?.owner
    }

    fn waits_for(&self, ledger: LedgerId, joint: bool) -> bool {
        self.included_in.is_none() && self.admission.is_some_and(|a| a.owner.map_or(joint, |owner| owner == ledger))
    }

    fn fits(&self, ballot: &Ballot, vital_only: bool) -> bool {
        ballot.ledgers().any(|ledger| self.waits_for(ledger, ballot.is_joint()))
            && (!vital_only || self.admission.is_some_and(|admission| admission.vital))
    }
}

#[derive(Default)]
pub(super) struct Pending {
    /// In order of arrival.
    items: BTreeMap<u64, Item>,
    by_hash: BTreeMap<Hash, u64>,
    charged: BTreeMap<Identity, usize>,
    arrivals: u64,
    complained_at: Duration,
}

#[derive(Default)]
pub(super) struct Picked {
    pub entries: Vec<Entry>,
    pub hashes: Vec<Hash>,
    pub has_own_business: bool,
}

impl Picked {
    pub fn add_if_room(&mut self, entry: Entry) {
        if self.entries.iter().chain([&entry]).map(Entry::size).sum::<usize>() <= BLOCK_BYTES_MAX {
            self.hashes.push(entry.hash());
            self.entries.push(entry);
        }
    }
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn contains(&self, hash: &Hash) -> bool {
        self.by_hash.contains_key(hash)
    }

    fn get_mut(&mut self, hash: &Hash) -> Option<&mut Item> {
        self.items.get_mut(self.by_hash.get(hash)?)
    }

    pub fn remove(&mut self, hash: &Hash) {
        if let Some(item) = self.by_hash.remove(hash).and_then(|arrival| self.items.remove(&arrival)) {
            let owed = self.charged.remove(&item.payer).map_or(0, |bytes| bytes - item.bytes - OVERHEAD_BYTES);
            self.charged.extend((owed > 0).then_some((item.payer, owed)));
        }
    }

    pub fn mark_included(&mut self, hashes: &[Hash], block: Hash) {
        for hash in hashes {
            match self.get_mut(hash) {
                Some(item) if item.role == Role::Queued => self.remove(hash),
                Some(item) => item.included_in = Some(block),
                None => {}
            }
        }
    }

    /// Forgets what a block has finished with, now that `ledger` has decided it.
    pub fn forget_decided(&mut self, node: &Node, ledger: LedgerId) {
        // A carried entry that is still early has no known owner.
        let finished =
            |item: &&Item| node.committed || item.admission.map_or(item.carried, |a| a.owner == Some(ledger));
        let held = node.entry_hashes.iter().filter_map(|hash| self.items.get(self.by_hash.get(hash)?));
        for hash in held.filter(finished).map(|item| item.hash).collect::<Vec<_>>() {
            match self.get_mut(&hash).filter(|item| item.carried) {
                Some(item) => (item.admission, item.offered_at, item.included_in) = (None, None, None),
                None => self.remove(&hash),
            }
        }
    }

    /// Since when the leader has left out an entry that this replica vouches for.
    pub fn watched_since(&self, ledger: LedgerId, joint: bool) -> Option<Duration> {
        let watched = self.items.values().filter(|item| item.role != Role::Queued && item.waits_for(ledger, joint));
        watched.filter_map(|item| item.offered_at).min()
    }

    /// When the oldest of the ledger's own business arrived that no block holds.
    pub fn oldest_watched(&self, ledger: LedgerId) -> Option<Duration> {
        self.items
            .values()
            .find(|item| item.role != Role::Queued && item.waits_for(ledger, false))
            .map(|item| item.born_at)
    }

    fn watched_for(&self, sender: &Identity) -> usize {
        self.items.values().filter(|item| item.role == Role::Watched && item.sender == *sender).count()
    }

    /// Whether this replica carries an entry that the application hasn't admitted.
    pub fn carries_early(&self) -> bool {
        self.items.values().any(|item| item.carried && item.admission.is_none())
    }

    pub fn oldest_own(&self) -> Option<Duration> {
        self.items.values().find(|item| item.role == Role::Own).map(|item| item.born_at)
    }

    pub fn has_work_for(&self, ballot: &Ballot, vital_only: bool) -> bool {
        self.items.values().any(|item| item.fits(ballot, vital_only))
    }

    /// The entries for the next block, oldest first, leaving out those that its undecided ancestors hold.
    pub fn pick<'a>(&mut self, ballot: &Ballot, vital_only: bool, ancestors: impl Iterator<Item = &'a Node>) -> Picked {
        for node in ancestors.take_while(|node| !node.committed && node.decided_through.is_empty()) {
            self.mark_included(&node.entry_hashes, node.hash);
        }
        let (mut picked, mut bytes, mut work) = (Picked::default(), 0, 0);
        // A sender whose entry doesn't fit is passed over from there on, which keeps its order and lets others by.
        let mut full = BTreeSet::new();
        for (item, admission) in
            self.items.values().filter(|item| item.fits(ballot, vital_only)).filter_map(|i| Some((i, i.admission?)))
        {
            if work >= BLOCK_WORK_AIM {
                break;
            }
            if full.contains(&item.sender)
                || bytes + item.bytes > BLOCK_BYTES_MAX
                || work + admission.work > BLOCK_WORK_MAX
            {
                full.insert(item.sender);
                continue;
            }
            (bytes, work) = (bytes + item.bytes, work + admission.work);
            picked.entries.push(item.entry.clone());
            picked.hashes.push(item.hash);
            picked.has_own_business |= admission.owner.is_some() && !item.carried;
        }
        picked
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Offers an entry to each leader in turn, until it is decided or [`Output::Dropped`]. Returns its hash.
    ///
    /// It may be ordered more than once. A marketplace's entry waits while the partition is solo.
    pub fn submit(&mut self, entry: Entry) -> Result<Hash, Refusal> {
        let hash = self.enqueue(self.cx.me, entry, Role::Own, Duration::ZERO)?;
        self.offer(&hash);
        Ok(hash)
    }

    /// Like [`Replica::submit`], for an entry that every validator of its ledger has an equivalent of. It is offered
    /// until the application calls it stale.
    pub fn carry(&mut self, entry: Entry) -> Result<Hash, Refusal> {
        let delay = self.turns().delay(&entry.hash(), entry.size());
        let hash =
            self.enqueue(self.cx.me, entry, Role::Own, if self.leads.is_empty() { delay } else { Duration::ZERO })?;
        if let Some(item) = self.pending.get_mut(&hash) {
            item.carried = true;
        }
        Ok(hash)
    }

    fn turns(&self) -> Turns {
        Turns { carrier: self.cx.me, validators: self.cx.members.validator_count() }
    }

    pub(super) fn admit(&mut self, entry: &Entry) -> Result<Admission, Rejection> {
        let admission = match entry {
            Entry::Marker { ledger, .. } => Admission { owner: Some(*ledger), work: 1, vital: false },
            Entry::SnapshotRequest => return Err(Rejection::Invalid),
            _ => self.app.admit(entry)?,
        };
        let fits =
            admission.work <= BLOCK_WORK_MAX && admission.owner.is_none_or(|owner| self.cx.ledgers().contains(&owner));
        match admission.owner {
            _ if !fits => Err(Rejection::Invalid),
            Some(owner) if !admission.vital && self.is_thrifty(owner) => Err(Rejection::Early),
            _ => Ok(admission),
        }
    }

    fn enqueue(&mut self, sender: Identity, entry: Entry, role: Role, delay: Duration) -> Result<Hash, Refusal> {
        let (hash, bytes, now) = (entry.hash(), entry.size(), self.cx.now.monotonic);
        if let Some(item) = self.pending.get_mut(&hash) {
            if item.role == Role::Queued || role == Role::Own {
                item.role = role;
            }
            return Ok(hash);
        }
        if bytes > BLOCK_BYTES_MAX {
            return Err(Refusal::Rejected(Rejection::Invalid));
        }
        let payer = self.guests.get(&sender).copied().unwrap_or(sender);
        if self.pending.charged.get(&payer).is_some_and(|charged| charged + bytes > BYTES_PER_PAYER_MAX) {
            return Err(Refusal::Overloaded);
        }
        // What waits is usually stale by the time it is due, and is then never verified.
        let verdict = if delay.is_zero() { self.admit(&entry) } else { Err(Rejection::Early) };
        let admission = match verdict {
            Ok(admission) => Some(admission),
            Err(Rejection::Early) => None,
            Err(rejection) => return Err(Refusal::Rejected(rejection)),
        };
        let pending = &mut self.pending;
        pending.arrivals += 1;
        *pending.charged.entry(payer).or_default() += bytes + OVERHEAD_BYTES;
        pending.by_hash.insert(hash, pending.arrivals);
        let (offered_at, offer_at, included_in, carried) = (None, now + delay, None, false);
        let item = Item {
            entry,
            hash,
            bytes,
            sender,
            payer,
            role,
            carried,
            admission,
            born_at: now,
            offered_at,
            offer_at,
            raised_until: None,
            included_in,
        };
        pending.items.insert(pending.arrivals, item);
        Ok(hash)
    }

    pub(super) fn on_submit(&mut self, from: Identity, entry: Entry) {
        if self.leads.is_empty() {
            self.prompt(from);
            if !self.cx.ledgers().iter().any(|&ledger| self.cx.members.successor(&self.ballot_of(ledger)) == self.cx.me)
            {
                return;
            }
        }
        // The sender offers it again if it is refused.
        let _ = self.enqueue(from, entry, Role::Queued, Duration::ZERO);
    }

    pub(super) fn on_complaint(&mut self, from: Identity, entry: Entry) {
        let hash = entry.hash();
        // A follower may only have missed a change of leader. One in several validators is enough to tell it.
        let tells =
            usize::from(hash.0[0] ^ self.cx.me.0[0]).is_multiple_of(self.cx.members.validator_count().isqrt().max(1));
        if tells && !self.is_validator(&from) {
            self.prompt(from);
        }
        let until = self.cx.now.monotonic + RAISED_TIMEOUTS * self.patience();
        let watched = self.pending.get_mut(&hash).is_some_and(|item| {
            item.raised_until.get_or_insert(until);
            item.role != Role::Queued
        });
        let unheard = self.cx.mine().is_empty() || watched || self.pending.watched_for(&from) >= WATCHED_PER_SENDER_MAX;
        if unheard || self.enqueue(from, entry, Role::Watched, Duration::ZERO).is_err() {
            return;
        }
        let ledger = self.pending.get_mut(&hash).and_then(|item| item.owner()).unwrap_or(self.cx.ledgers()[0]);
        let side = &self.sides[&ledger];
        let proposed = side.proposed.iter().flat_map(|mark| self.tree.chain(ledger, &mark.block));
        let holder =
            proposed.take_while(|node| node.height() > side.decided.0).find(|n| n.entry_hashes.contains(&hash));
        match holder.map(|node| node.hash) {
            Some(block) => self.pending.mark_included(&[hash], block),
            None => self.offer(&hash),
        }
    }

    /// Sends an entry to the leader that can order it, if there is one.
    fn offer(&mut self, hash: &Hash) {
        let Some(owner) = self.pending.get_mut(hash).and_then(|item| item.admission).map(|a| a.owner) else { return };
        let ballot = self.ballot_of(owner.unwrap_or(self.cx.ledgers()[0]));
        if owner.is_none() && !(ballot.is_joint() && self.is_current(&ballot)) {
            return;
        }
        let (leader, now) = (self.cx.members.leader(&ballot), self.cx.now.monotonic);
        let mut to: Vec<_> =
            [leader].into_iter().chain(self.is_down(&leader).then(|| self.cx.members.successor(&ballot))).collect();
        let again_at = now + self.timeout(ballot.sets[0].ledger) / 2 + self.patience() / 4;
        let turns = (!self.cx.mine().is_empty()).then(|| self.turns());
        let Some(item) = self.pending.get_mut(hash) else { return };
        item.offered_at.get_or_insert(now);
        item.offer_at = again_at + turns.map_or(Duration::ZERO, |turns| (turns.spread(item.bytes) - CARRY_SPREAD) / 4);
        let entry = item.entry.clone();
        to.retain(|peer| *peer != self.cx.me);
        self.outbox.send(to, Message::Submit(entry));
    }

    /// What was on its way to a leader that is now down can be waiting for the next one when its term begins.
    pub(super) fn offer_to_successor(&mut self, down: &Identity) {
        if self.is_leading(down) {
            let offered = self.pending.items.values_mut().filter(|item| item.offered_at.is_some());
            offered.for_each(|item| item.offer_at = self.cx.now.monotonic);
        }
    }

    /// Starts over with these ledgers' new leaders, whose chains may lack what the last ones' held. Another ledger's
    /// entries keep their waiting time, or a partner that kept changing leaders could shield a censor.
    pub(super) fn reoffer_pending(&mut self, ledgers: &[LedgerId]) {
        let now = self.cx.now.monotonic;
        let (leads, turns) = (!self.leads.is_empty(), self.turns());
        for item in self.pending.items.values_mut().filter(|item| item.owner().is_none_or(|l| ledgers.contains(&l))) {
            let offer_at = if item.carried && !leads { now + turns.delay(&item.hash, item.bytes) } else { now };
            (item.offered_at, item.offer_at, item.included_in) = (None, offer_at, None);
        }
        self.chase_pending();
    }

    /// Offers again what no block holds yet, drops what is stale, and complains of a leader that ignores us.
    pub(super) fn chase_pending(&mut self) {
        let now = self.cx.now.monotonic;
        let mut due = Vec::new();
        let lagging: Vec<_> = self.cx.ledgers().iter().copied().filter(|&ledger| !self.has_caught_up(ledger)).collect();
        let tips: BTreeMap<_, _> =
            self.cx.ledgers().iter().filter_map(|&l| Some((l, self.living_proposal(l)?))).collect();
        let thrifty: Vec<_> = self.cx.ledgers().iter().filter(|&&ledger| self.is_thrifty(ledger)).copied().collect();
        for item in self.pending.items.values_mut() {
            let ledger = item.owner().unwrap_or(self.cx.ledgers()[0]);
            if item.admission.take_if(|a| !a.vital && a.owner.is_some_and(|owner| thrifty.contains(&owner))).is_some() {
                (item.offered_at, item.included_in) = (None, None);
            }
            // A block that the leader isn't building on holds nothing.
            let leads_to = |tip: Hash, block| !self.tree.contains(&tip) || self.tree.extends(ledger, &tip, block);
            let tip = tips.get(&ledger).copied();
            if !item
                .included_in
                .as_ref()
                .zip(tip)
                .is_some_and(|(block, tip)| self.tree.contains(block) && leads_to(tip, block))
            {
                item.included_in = None;
            }
            // The blocks that this replica lacks may well hold it, so its time hasn't begun to run.
            if item.offered_at.is_some() && lagging.contains(&ledger) {
                item.offered_at = Some(now);
                continue;
            }
            let expired = item.role == Role::Queued && now >= item.born_at + QUEUED_LIFETIME;
            if item.included_in.is_none()
                && (expired || (now >= item.offer_at && (item.role != Role::Queued || item.admission.is_none())))
            {
                due.push((item.hash, item.entry.clone(), item.role, expired));
            }
        }
        for (hash, entry, role, expired) in due {
            if expired {
                self.pending.remove(&hash);
            } else {
                self.review(hash, &entry, role);
            }
        }
        self.complain();
    }

    /// The newest proposal, unless the ledger has decided a rival of it.
    fn living_proposal(&self, ledger: LedgerId) -> Option<Hash> {
        let side = &self.sides[&ledger];
        let (tip, decided) = (side.proposed?.block, side.decided.1);
        let on_chain = self.tree.extends(ledger, &tip, &decided) || self.tree.extends(ledger, &decided, &tip);
        (on_chain || !self.tree.contains(&tip)).then_some(tip)
    }

    fn review(&mut self, hash: Hash, entry: &Entry, role: Role) {
        let (verdict, joint) = (self.admit(entry), self.is_joint());
        let later = self.cx.now.monotonic + self.cx.config.timing.timeout / 5;
        let Some(item) = self.pending.get_mut(&hash) else { return };
        item.offer_at = later;
        match verdict {
            Ok(admission) if role == Role::Watched && admission.owner.is_none() && !joint => self.pending.remove(&hash),
            Ok(admission) => {
                item.admission = Some(admission);
                if role != Role::Queued {
                    self.offer(&hash);
                }
            }
            Err(Rejection::Early) if role != Role::Watched => (item.admission, item.offered_at) = (None, None),
            Err(_) => {
                self.pending.remove(&hash);
                if role == Role::Own {
                    self.outbox.emit(Output::Dropped(hash));
                }
            }
        }
    }

    /// Shows every validator the oldest entry that each leader has ignored.
    fn complain(&mut self) {
        let (now, timeout) = (self.cx.now.monotonic, self.patience());
        if now < self.pending.complained_at + timeout {
            return;
        }
        let mut oldest = BTreeMap::new();
        for item in self.pending.items.values().filter(|item| item.role == Role::Own && self.is_ignored(item)) {
            let ballot = self.ballot_of(item.owner().unwrap_or(self.cx.ledgers()[0]));
            oldest.entry((ballot, item.owner())).or_insert(item.hash);
        }
        for ((ballot, _), hash) in oldest {
            let Some(item) = self.pending.get_mut(&hash) else { continue };
            if item.raised_until.is_some_and(|until| now < until) {
                continue;
            }
            item.raised_until = Some(now + (now - item.born_at).min(2 * RAISED_TIMEOUTS * timeout) / 2);
            let entry = item.entry.clone();
            self.pending.complained_at = now;
            let members: Vec<_> =
                self.cx.members.placement(&ballot).members().filter(|member| *member != self.cx.me).collect();
            self.outbox.send(members, Message::Complain(entry));
        }
    }

    fn is_ignored(&self, item: &Item) -> bool {
        let Some(offered_at) = item.offered_at.filter(|_| item.included_in.is_none() && item.admission.is_some())
        else {
            return false;
        };
        let ledger = item.owner().unwrap_or(self.cx.ledgers()[0]);
        let waited = self.cx.now.monotonic.saturating_sub(offered_at + self.lag(ledger));
        // A validator's fellows have the same entries and see for themselves, unless it is the one that is cut off.
        // They take turns, since each complaint goes to all.
        let rejoins = matches!(item.entry, Entry::Marker { rejoin: true, .. });
        if item.owner().is_some() && !self.cx.mine().is_empty() && !rejoins {
            return waited >= 3 * self.patience() + self.turns().delay(&item.hash, item.bytes);
        }
        waited >= self.patience() || self.is_down(&self.cx.members.leader(&self.ballot_of(ledger)))
    }
}
