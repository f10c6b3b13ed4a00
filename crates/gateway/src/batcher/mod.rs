//! One author's writes in one partition, from the queue through signed batches to their certificates.

mod repeats;
mod write;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use chimera_consensus::{Output, Refusal};
use chimera_inventory::Receipts;
use chimera_node::Replica;
use chimera_ops::wire::{Body, Command, Key};
use chimera_ops::{Assurance, Author, BatchSigner, BookingState, OpError, Reach, Reason};
use chimera_types::{Draft, Entry, Hash, Height, Identity, LedgerId, Network, PartitionId, Secret, Transit};

use self::repeats::Repeats;
pub use self::write::{Pulling, Vetted, Write};
use crate::errors;
use crate::reply::{Answer, Certified, Reply, SharedProof};
use crate::shared::batch_signer;
use crate::view::Context;
use chimera_admission::{Backlog, Gate, Permit, Sent};

/// The least time between two batches is a share of that between two blocks, within this range. Each batch costs every
/// validator a signature's check and 140 bytes, which pays only while blocks are frequent. A write that comes
/// after a longer pause leaves at once.
const SEAL_INTERVAL_MS: RangeInclusive<u64> = 2..=20;
const BATCHES_PER_BLOCK: u64 = 5;
/// Blocks are also rare when there is little to do. The least time between them grows only with the validators who pay for a batch.
const BATCHES_PER_INTERVAL_MIN: u32 = 2;
/// How often a batcher with writes in flight looks at all of them, at most.
const REVIEW_INTERVAL_MS: u64 = 50;

/// Once a write is in a batcher, its `wait_ms` counts from the service's time 0.
type Writes = Vec<Box<Write>>;

/// A leader keeps the order of each one's batches, which vouch for each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    /// Under overload, all but new bookings.
    Passing,
    Ordinary,
    /// Bookings whose pulled units are still on their way.
    Awaiting,
    /// Those whose account's admission is too.
    Ahead,
}

pub struct Batcher {
    author: Author,
    /// See [`Write::owner`]. An operator has a second batcher for its joint writes.
    owner: Option<LedgerId>,
    identity: Identity,
    /// One for each [`Lane`].
    signers: [BatchSigner; 4],
    /// New bookings wait here for room, and all else goes into the next batch.
    backlog: Backlog<Box<Write>>,
    repeats: Repeats,
    queued: Writes,
    /// By the hashes of their entries. No valid block has an altered copy of one; see [`chimera_ops::BatchHead::previous`].
    batches: BTreeMap<Hash, Batch>,
    /// The executed blocks that hold some of the batches.
    placements: BTreeMap<Hash, Placement>,
    sealed: u64,
    next_seal_ms: u64,
    /// The times of the last blocks, oldest first.
    block_times_ms: [u64; 9],
    /// The last batch had company, so more is likely to come before the next may leave.
    busy: bool,
    next_review_ms: u64,
    unanswered: Vec<Unanswered>,
    /// Bookings that were put off so that they can pull, each with the time that is left.
    lacking: Vec<(Box<Write>, Reason)>,
}

/// An operator's write that is certified. Its client waits on, for its effects in other partitions.
pub struct Unanswered {
    pub ledger: LedgerId,
    pub key: Key,
    pub certified: Certified,
    /// The time that is left.
    pub wait_ms: u64,
    pub reply: Reply,
    pub permit: Permit,
}

struct Batch {
    number: u64,
    writes: Writes,
    era: Height,
    sent: Sent,
    /// The first time at which one of its clients stops waiting.
    expires_ms: u64,
    /// The ledgers whose chain has it, or may have it in blocks that this replica skipped.
    on_chains: Vec<LedgerId>,
    /// The replica no longer offers it.
    abandoned: bool,
}

struct Placement {
    receipts: Arc<Receipts>,
    /// The batches, with their positions among those of the receipts.
    entries: Vec<(usize, Hash)>,
    at: Instant,
}

impl Batcher {
    pub fn new(
        network: &Arc<Network>,
        partition: PartitionId,
        (author, owner): (Author, Option<LedgerId>),
        secret: Secret,
        gate: Arc<Gate>,
    ) -> Batcher {
        Batcher {
            identity: secret.identity(),
            signers: std::array::from_fn(|_| batch_signer(network, partition, author.clone(), secret.clone())),
            author,
            owner,
            backlog: Backlog::new(gate),
            repeats: Repeats::default(),
            queued: Vec::new(),
            batches: BTreeMap::new(),
            placements: BTreeMap::new(),
            sealed: 0,
            next_seal_ms: 0,
            block_times_ms: [0; _],
            busy: false,
            next_review_ms: 0,
            unanswered: Vec::new(),
            lacking: Vec::new(),
        }
    }

    fn operator(&self) -> Option<LedgerId> {
        self.author.operator()
    }

    pub fn takes(&self, write: &Write) -> bool {
        (self.operator(), self.owner) == (write.operator, write.owner())
    }

    pub fn enqueue(&mut self, mut write: Box<Write>, context: &mut Context) {
        if let Some(answer) = write.id_as_repeat(context.partition).and_then(|id| context.shared.unheard.take(&id)) {
            return self.deliver(*write, answer, context);
        }
        // A refusal would use up the key. A repeated key goes through, to get its first outcome.
        if context.lacks_overlap && self.is_new_booking(&write, context) {
            return fail(vec![write], &errors::lacks_overlap(), context);
        }
        // It would hold up the others in its batch, and its permit would be missed by those for other channels.
        if let Some(peer) = self.owner.and_then(|ledger| congested_for(ledger, &write.command.body, context)) {
            return fail(vec![write], &errors::congested(&context.network.partition_name(peer)), context);
        }
        write.wait_ms += context.now_ms;
        write.stamps.queued = Some(Instant::now());
        if self.stands_in(&mut write, context) {
            return;
        }
        match write.waits_for_room() {
            true => self.backlog.push(write.permit.client(), write.permit.work(), write, context.now_ms),
            false => self.queued.push(write),
        }
    }

    /// If it repeats a write in flight for which nobody waits any more, its client waits for that one instead.
    fn stands_in(&mut self, repeat: &mut Write, context: &Context) -> bool {
        let Some((hash, position)) = self.repeats.find(repeat) else { return false };
        let Some(batch) = self.batches.get_mut(&hash).filter(|batch| !batch.abandoned) else { return false };
        let found = batch.writes.binary_search_by_key(&position, |write| write.position);
        let stands_in = found.is_ok_and(|index| batch.writes[index].adopt(repeat, context.replica.app()));
        if stands_in {
            batch.expires_ms = batch.expires_ms.min(repeat.wait_ms);
            self.next_review_ms = self.next_review_ms.min(repeat.wait_ms);
        }
        stands_in
    }

    /// Queues the bookings for which there is room, and turns away those that have waited too long.
    fn release(&mut self, context: &mut Context) {
        // While it is solo, batches wait for the merge and not for room.
        let is_joint = context.replica.is_joint();
        let in_flight = self.batches.values().filter(|_| is_joint).map(|batch| batch.sent);
        let mut release = self.backlog.release(in_flight, context.now_ms);
        let are_mixed = !self.queued.is_empty() && !release.admitted.is_empty();
        self.queued.append(&mut release.admitted);
        if are_mixed {
            // Those that leave together keep the order in which they came.
            self.queued.sort_by_key(|write| write.reply.as_ref().map(|reply| (reply.label.received, reply.label.line)));
        }
        fail(release.turned_away, &errors::overloaded(), context);
    }

    fn is_new_booking(&self, write: &Write, context: &Context) -> bool {
        let (Body::Book(bundle), Author::Account(account)) = (&write.command.body, &self.author) else { return false };
        !bundle.gives_up
            && context.replica.app().read_booking(account, &write.command.key.to_string()).state
                == BookingState::Unknown
    }

    pub fn turn(&mut self, context: &mut Context) {
        if context.now_ms >= self.next_seal_ms {
            if !self.backlog.is_empty() {
                self.release(context);
                self.next_seal_ms = context.now_ms + self.seal_interval_ms(context);
            }
            self.busy = self.queued.len() > 1;
            if !self.queued.is_empty() {
                self.seal(context);
            }
        }
        if self.needs_review() && context.now_ms >= self.next_review_ms {
            self.review(context);
        }
    }

    fn needs_review(&self) -> bool {
        !self.batches.is_empty() || self.backlog.is_narrowed()
    }

    /// Whether it will have a turn as soon as the next batch may leave.
    pub fn awaits_seal(&self) -> bool {
        self.busy || !self.queued.is_empty() || !self.backlog.is_empty()
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        let seal = self.awaits_seal().then_some(self.next_seal_ms);
        // While the gate is wide open and nobody waits for room, a review finds nothing until some batch is late.
        let late_at = |batch: &Batch| if batch.abandoned { 0 } else { batch.expires_ms.min(batch.sent.stalls_at_ms()) };
        let is_pacing = self.backlog.is_narrowed() || !self.backlog.is_empty();
        let review = if is_pacing && self.needs_review() { Some(0) } else { self.batches.values().map(late_at).min() };
        seal.into_iter().chain(review.map(|at_ms| at_ms.max(self.next_review_ms))).min()
    }

    pub fn take_unanswered(&mut self) -> impl Iterator<Item = Unanswered> {
        self.unanswered.drain(..)
    }

    pub fn take_lacking(&mut self) -> impl Iterator<Item = (Box<Write>, Reason)> {
        self.lacking.drain(..)
    }

    pub fn oldest_sealed_ms(&self) -> Option<u64> {
        self.batches.values().map(|batch| batch.sent.at_ms).min()
    }

    fn seal_interval_ms(&self, context: &Context) -> u64 {
        let [oldest, ref gaps @ ..] = self.block_times_ms;
        let gap_ms = gaps[gaps.len() - 1].saturating_sub(oldest) / gaps.len() as u64;
        let longest_ms = (context.replica.block_interval() / BATCHES_PER_INTERVAL_MIN).as_millis() as u64;
        (gap_ms / BATCHES_PER_BLOCK).min(longest_ms).clamp(*SEAL_INTERVAL_MS.start(), *SEAL_INTERVAL_MS.end())
    }

    /// Only validators can deny an account's key, and its next attempt asks them. An opened partition takes writes before
    /// its replica has caught up, and may then lack an operator's new key.
    fn rejection(&self, context: &Context) -> OpError {
        match self.operator() {
            Some(ledger) if context.view().has_dropped_operator(ledger) => errors::key_not_accepted(),
            _ => errors::behind(),
        }
    }

    fn seal(&mut self, context: &mut Context) {
        let (mut rest, sealed_ms) = (std::mem::take(&mut self.queued), context.now_ms);
        if self.operator().is_some_and(|ledger| !context.replica.app().knows_operators_of(ledger)) {
            return fail(rest, &errors::not_joined(), context);
        }
        if !context.replica.app().may_sign(&self.author, &self.identity) {
            fail(rest.extract_if(.., |write| !write.goes_ahead()).collect(), &self.rejection(context), context);
        }
        if self.owner.is_none() && !context.replica.is_joint() {
            return fail(rest, &errors::solo(), context);
        }
        if matches!(&self.author, Author::Account(account) if context.replica.app().is_account_full(account)) {
            let new = rest.extract_if(.., |write| self.is_new_booking(write, context)).collect();
            let error = if context.view().is_ready(None) { errors::account_full() } else { errors::behind() };
            fail(new, &error, context);
        }
        self.next_seal_ms = sealed_ms + self.seal_interval_ms(context);
        let (app, sealed) = (context.replica.app(), Some(Instant::now()));
        app.shorten(rest.iter_mut().map(|write| &mut write.command));
        rest.iter_mut().for_each(|write| write.stamps.sealed = sealed);
        let (is_operator, account_era) = (self.owner.is_some(), app.era());
        let (date_ms, is_crowded) = (app.batch_date(self.owner), !is_operator && self.backlog.is_narrowed());
        let lane_of = |write: &Write| match write {
            _ if write.goes_ahead() => Lane::Ahead,
            _ if write.awaits_import() => Lane::Awaiting,
            _ if is_crowded && !write.books() => Lane::Passing,
            _ => Lane::Ordinary,
        };
        rest.sort_by_key(|write| lane_of(write));
        let era_of = |write: &Write| if is_operator { write.operator_era() } else { account_era };
        let mut ahead = self.batches.values().map(|batch| batch.sent.work).sum();
        while let Some((era, lane)) = rest.first().map(|write| (era_of(write), lane_of(write))) {
            let alike = rest.iter().take_while(|write| (era_of(write), lane_of(write)) == (era, lane));
            let signer = &mut self.signers[lane as usize];
            signer.date_ms = Some(date_ms);
            let (entry, count) = signer.seal(era, alike.map(|write| &write.command));
            let Entry::Application(bytes) = entry.clone() else { unreachable!("a batch is an application's entry") };
            let mut writes: Writes = rest.drain(..count).collect();
            writes.iter_mut().enumerate().for_each(|(position, write)| write.position = position);
            context.replica.app_mut().note_own_batch(&bytes);
            let submit = if lane == Lane::Ahead { Replica::submit_ahead } else { Replica::submit_after };
            match submit(context.replica, entry, take_awaited(&mut writes)) {
                Ok(hash) => {
                    let expires_ms = writes.iter().map(|write| write.wait_ms).min().unwrap_or(u64::MAX);
                    self.next_review_ms = self.next_review_ms.min(expires_ms);
                    self.sealed += 1;
                    let sent = self.backlog.send(
                        writes.iter().filter_map(|write| write.ordinary_work()).sum(),
                        ahead,
                        sealed_ms,
                    );
                    ahead += sent.work;
                    let (number, on_chains, abandoned) = (self.sealed, Vec::new(), false);
                    self.batches.insert(hash, Batch { number, writes, era, sent, expires_ms, on_chains, abandoned });
                }
                Err(Refusal::Overloaded) => fail(writes, &errors::overloaded(), context),
                Err(Refusal::Rejected(_)) => fail(writes, &self.rejection(context), context),
            }
        }
    }

    /// Answers `pending` to those who have waited long enough, and paces admission.
    fn review(&mut self, context: &mut Context) {
        let now_ms = context.now_ms;
        self.next_review_ms = now_ms + REVIEW_INTERVAL_MS;
        self.batches.retain(|hash, batch| {
            if batch.abandoned {
                self.lacking.extend(batch.take_those_ahead(true, now_ms));
            }
            // An abandoned batch would take effect if its key were accepted again, so its answer is no error.
            if batch.abandoned || now_ms >= batch.expires_ms {
                batch.expire(if batch.abandoned { u64::MAX } else { now_ms }, context);
                self.repeats.expect(*hash, &batch.writes);
            }
            self.next_review_ms = self.next_review_ms.min(batch.expires_ms.max(now_ms + SEAL_INTERVAL_MS.end()));
            !batch.abandoned
        });
        let batches = &self.batches;
        self.placements.retain(|_, placement| placement.entries.iter().any(|(_, id)| batches.contains_key(id)));
        self.release(context);
        fail(self.backlog.withdraw(|write| write.wait_ms <= now_ms), &errors::overloaded(), context);
    }

    pub fn observe(&mut self, output: &Output, context: &mut Context) {
        if let Output::Executed { block, .. } = output {
            self.block_times_ms[0] = block.header.draft.time_ms;
            self.block_times_ms.rotate_left(1);
        }
        if self.batches.is_empty() {
            return self.placements.clear();
        }
        match (output, self.owner) {
            (Output::Executed { hash, block, .. }, _) => self.place(hash, block.header.draft.height, context),
            (Output::Decided { ledger, hash, .. }, Some(own)) if *ledger == own => self.finish(hash, context),
            (Output::Decided { ledger, hash, block }, None) => self.follow(*ledger, hash, &block.header.draft, context),
            (Output::Committed { hash, .. }, None) => self.finish(hash, context),
            (Output::Overlap { hash, .. }, None) => self.assure(hash, context),
            (Output::Dropped(hash), _) => {
                self.batches.get_mut(hash).into_iter().for_each(|batch| batch.abandoned = true)
            }
            (Output::Restored, _) => self.lose_track(context),
            _ => {}
        }
    }

    fn place(&mut self, hash: &Hash, height: Height, context: &Context) {
        let Some(receipts) = context.replica.app().receipts(hash) else { return self.lose_track(context) };
        let entries: Vec<_> = receipts.entries().enumerate().filter(|(_, id)| self.batches.contains_key(id)).collect();
        // Such a booking needn't wait for the block's fate. If another block takes it after all, its next attempt is a repeat.
        for (entry, id) in entries.iter().filter(|(entry, _)| receipts.puts_some_off(*entry)) {
            let reason =
                |write: &Write| receipts.put_off(*entry, write.position).filter(|reason| reason.can_be_pulled_for());
            let writes =
                self.batches.get_mut(id).map(|batch| batch.writes.extract_if(.., |write| reason(write).is_some()));
            for mut write in writes.into_iter().flatten() {
                write.put_off.get_or_insert((height, Reason::Busy));
                write.wait_ms = write.wait_ms.saturating_sub(context.now_ms);
                self.lacking.extend(reason(&write).map(|reason| (write, reason)));
            }
        }
        if !entries.is_empty() {
            self.placements.insert(*hash, Placement { receipts, entries, at: Instant::now() });
        }
    }

    /// The writes that still wait for their answers, once the partition has stopped.
    pub fn into_writes(mut self) -> impl Iterator<Item = Box<Write>> {
        self.queued.extend(self.backlog.withdraw(|_| true));
        self.queued.into_iter().chain(self.batches.into_values().flat_map(|batch| batch.writes))
    }

    /// Blocks went by unseen, so any batch may be on any chain.
    fn lose_track(&mut self, context: &Context) {
        self.batches.values_mut().for_each(|batch| batch.on_chains = context.ledgers().to_vec());
    }

    /// Notes which of its joint batches `ledger` has, and fails those that it never will.
    fn follow(&mut self, ledger: LedgerId, hash: &Hash, draft: &Draft, context: &mut Context) {
        if let Some(Placement { receipts, entries, .. }) = self.placements.get(hash) {
            for (_, id) in entries.iter().filter(|(entry, _)| receipts.had_effect(*entry)) {
                self.batches.get_mut(id).into_iter().for_each(|batch| batch.on_chains.push(ledger));
            }
        }
        // After a solo block only a merge, and so another era, brings this ledger's chain back to joint blocks.
        if draft.links.len() < context.ledgers().len() {
            let doomed = |batch: &Batch| batch.era < draft.height && !batch.on_chains.contains(&ledger);
            for (_, mut batch) in self.batches.extract_if(.., |_, batch| doomed(batch)) {
                self.lacking.extend(batch.take_those_ahead(false, context.now_ms));
                fail(batch.writes, &errors::solo(), context);
            }
        }
    }

    /// Queues the awaited writes of earlier eras again. Every commit before `era` must have been observed.
    pub fn enter_era(&mut self, era: Height, context: &mut Context) {
        if self.owner.is_some() {
            return;
        }
        let mut stale: Vec<_> =
            self.batches.extract_if(.., |_, batch| batch.era != era).map(|(_, batch)| batch).collect();
        stale.sort_by_key(|batch| batch.number);
        let mut writes = Writes::new();
        for mut batch in stale {
            // A write that may have been committed unseen must never go on to an error.
            let may_be_committed = context.ledgers().iter().all(|ledger| batch.on_chains.contains(ledger));
            self.lacking.extend(batch.take_those_ahead(may_be_committed, context.now_ms));
            if may_be_committed {
                batch.expire(u64::MAX, context);
            }
            writes.extend(batch.writes.into_iter().filter_map(Write::for_next_era));
        }
        self.queued.splice(..0, writes);
    }

    /// Answers the writes in a block that is final for this author.
    fn finish(&mut self, hash: &Hash, context: &mut Context) {
        let Some(Placement { receipts, entries, at }) = self.placements.remove(hash) else { return };
        let proof = context.replica.proof(hash).map(|proof| SharedProof::new(proof, at));
        for (entry, id) in entries {
            let Some(proof) = proof.as_ref().filter(|_| receipts.has_outcomes(entry)) else {
                self.batches.get_mut(&id).into_iter().for_each(|batch| batch.abandoned = true);
                continue;
            };
            let Some(Batch { writes, sent, .. }) = self.batches.remove(&id) else { continue };
            self.backlog.finish(sent, context.now_ms);
            if self.operator().is_none() {
                context.shared.seats.note_commit(context.partition, context.now_ms - sent.at_ms);
            }
            for (command, mut write) in writes.into_iter().map(|write| (write.position, write)) {
                if let Some(reason) = receipts.put_off(entry, command)
                    && write.is_worth_resending(reason, context)
                {
                    write.put_off.get_or_insert((proof.height(), reason));
                    self.queued.push(write);
                    continue;
                }
                if receipts.put_off(entry, command) == Some(Reason::ValidatorsChanged) {
                    fail(vec![write], &errors::validators_changed(), context);
                    continue;
                }
                let certify = |write: &mut Write| {
                    write.certify(Assurance::Full, (&receipts, entry, command), proof, context.replica.app())
                };
                if write.reply.is_some() {
                    let answer = Answer::Certified(certify(&mut write));
                    write.wait_ms = write.wait_ms.saturating_sub(context.now_ms);
                    self.deliver(*write, answer, context);
                    continue;
                }
                self.repeats.forget(&write);
                if write.permit.key.as_ref().is_some_and(|key| key.is_kept)
                    && receipts.put_off(entry, command).is_none()
                    && let Some(id) = write.id_as_repeat(context.partition)
                {
                    // Only a write that has yet to arrive elsewhere needs its block's receipts, which may be large.
                    let answer = match (certify(&mut write), self.owner) {
                        (certified, None) => certified.whole_outcome(context.network).into(),
                        (certified, Some(_)) => Answer::Certified(certified),
                    };
                    context.shared.unheard.keep(id, answer);
                }
            }
        }
    }

    /// The write's `wait_ms` is the time that is left.
    fn deliver(&mut self, write: Write, answer: Answer, context: &mut Context) {
        let Write { command: Command { key, .. }, wait_ms, reply: Some(reply), permit, .. } = write else { return };
        match (self.owner, answer) {
            (Some(ledger), Answer::Certified(certified)) => {
                self.unanswered.push(Unanswered { ledger, key, certified, wait_ms, reply, permit })
            }
            (_, answer) => context.answer(reply, answer),
        }
    }

    /// Answers the writes in a block whose clients accept overlap assurance.
    fn assure(&mut self, hash: &Hash, context: &mut Context) {
        let Some(Placement { receipts, entries, at }) = self.placements.get(hash) else { return };
        let mut proof = None;
        for (entry, id) in entries.iter().filter(|(entry, _)| receipts.has_outcomes(*entry)) {
            let writes = self.batches.get_mut(id).into_iter().flat_map(|batch| &mut batch.writes);
            for write in writes.filter(|write| write.assurance == Assurance::Overlap) {
                let command = write.position;
                let proof =
                    proof.get_or_insert_with(|| context.replica.proof(hash).map(|proof| SharedProof::new(proof, *at)));
                if let Some(proof) = proof
                    && receipts.put_off(*entry, command).is_none()
                    && let Some(reply) = write.reply.take()
                {
                    let certified =
                        write.certify(Assurance::Overlap, (receipts, *entry, command), proof, context.replica.app());
                    context.answer(reply, Answer::Certified(certified));
                }
            }
        }
    }
}

impl Batch {
    /// Those that went ahead only guessed the era and the date. They begin again, once the gateway has caught up.
    fn take_those_ahead(&mut self, may_take_effect: bool, now_ms: u64) -> impl Iterator<Item = (Box<Write>, Reason)> {
        self.writes.extract_if(.., |write| write.is_ahead() && write.reply.is_some()).map(move |mut write| {
            write.put_off = write.put_off.or(may_take_effect.then_some((0, Reason::Busy)));
            write.wait_ms = write.wait_ms.saturating_sub(now_ms);
            (write, Reason::SoldOut)
        })
    }

    /// Answers `pending` to those whose time is up at `now_ms`.
    fn expire(&mut self, now_ms: u64, context: &mut Context) {
        self.expires_ms = u64::MAX;
        for write in &mut self.writes {
            if let Some(reply) = write.reply.take_if(|_| write.wait_ms <= now_ms) {
                let answer = write.pending(context.network, context.partition);
                context.answer(reply, if write.wait_ms > context.now_ms { answer.early() } else { answer });
            } else if write.reply.is_some() {
                self.expires_ms = self.expires_ms.min(write.wait_ms);
            }
        }
    }
}

/// The partition whose channel an operator's write must wait for, here or where the base chain would pass its units on.
fn congested_for(ledger: LedgerId, body: &Body, context: &Context) -> Option<PartitionId> {
    let base = context.network.base_chain(ledger);
    context.replica.app().congested_for(ledger, body).or_else(|| match body.reach() {
        Reach::UnitsTo(to) if ![context.partition, to].contains(&base) => {
            let opens = to.is_opened() && !context.shared.sides.has(ledger, crate::shared::Known::Side, to);
            Some(to).filter(|&to| !opens && !context.shared.destinations.include(ledger, to))
        }
        _ => None,
    })
}

/// The last transfer that any of them awaits on each channel.
fn take_awaited(writes: &mut Writes) -> Vec<Transit> {
    let pulling = writes.iter_mut().filter_map(|write| write.pulling.as_mut());
    let mut awaited = Vec::from_iter(pulling.flat_map(|pulling| std::mem::take(&mut pulling.awaited)));
    awaited.sort_unstable_by_key(|transit| (transit.ledger, transit.from, Reverse(transit.count)));
    awaited.dedup_by_key(|transit| (transit.ledger, transit.from));
    awaited
}

fn fail(writes: Writes, error: &OpError, context: &mut Context) {
    for (reply, answer) in writes.into_iter().filter_map(|write| write.fail(error.clone())) {
        context.answer(reply, answer);
    }
}
