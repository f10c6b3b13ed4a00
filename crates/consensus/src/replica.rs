//! Routes each input to the modules that it concerns, or to the [`crate::steps`] over several of them. It has no rule of
//! its own, and no other module sees it.

mod archive;
mod cargo;
mod damage;
mod dormancy;
mod following;
mod leaving;
mod listed;
mod loans;
mod newcomers;
mod reading;
mod recovery;
mod shifts;
mod sides;
mod starting;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{
    Application, Block, Disk, Entry, Hash, Height, Identity, LedgerId, Party, Proof, SetId, Sets, Transit, Validator,
};

pub(crate) use self::cargo::{Need, Offered};
use self::dormancy::Dormancy;
use self::loans::Lending;
use self::shifts::Shifts;
use crate::acceptor::Chains;
use crate::aggregator::Aggregator;
use crate::context::Context;
use crate::credentials::Credentials;
use crate::deferral::Deferral;
use crate::durations::{BUSY_STEP, IN_TOUCH_FOR, RELAXED_STEP};
use crate::duties::Asker;
use crate::executor::Executor;
use crate::extracts::Extracts;
use crate::facts::facts;
use crate::followers::Followers;
use crate::gossip::{Gossip, Subscriptions};
use crate::lineage_gaps;
use crate::mempool::{Mempool, Refusal};
use crate::offers::Offers;
use crate::openings::Openings;
use crate::outbox::Outbox;
use crate::overlay::Overlay;
use crate::pacemaker::{Pacemaker, Situation};
use crate::peers::FailureDetector;
use crate::penalties::Penalties;
use crate::proposer::Proposer;
use crate::quota::Quota;
use crate::reader::Reader;
use crate::rejoin::{self, Rejoin};
use crate::safety::chain::Chain;
use crate::safety::voter::Voter;
use crate::schedule::Schedule;
use crate::steps::contacts::contacts;
use crate::steps::counting::counting;
use crate::steps::deciding::deciding;
use crate::steps::egress::egress;
use crate::steps::gathering::gathering;
use crate::steps::gossiping::gossiping;
use crate::steps::leading::{self, leading};
use crate::steps::receiving::{Unfinished, receiving};
use crate::steps::rejoining::rejoining;
use crate::steps::replaying::replaying;
use crate::steps::storing::storing;
use crate::steps::submitting::submitting;
use crate::steps::views::views;
use crate::steps::voting::voting;
use crate::storage::{Offer, Storage};
use crate::strangers::Strangers;
use crate::sync::{Ancestry, Fetcher, ParkedFetches};
use crate::verdicts::{Known, Verdicts};
use crate::{Busiest, Heartbeat, LedgerStatus, Manifest, Message, Now, Output, PartitionStatus, Repairs};

/// One process's part in one partition: a validator while its key is in a set, and a follower otherwise.
pub struct Replica<A, D> {
    cx: Context,
    outbox: Outbox,
    app: Box<A>,
    /// A proposal whose execution waits until the driver has had a chance to send it on.
    unfinished: Option<Unfinished>,
    dormancy: Dormancy,
    lending: Lending,
    shifts: Shifts,

    aggregator: Aggregator,
    ancestry: Ancestry,
    chain: Chain,
    credentials: Credentials,
    deferral: Deferral,
    detector: FailureDetector,
    executor: Executor,
    extracts: Extracts,
    fetcher: Fetcher,
    followers: Followers,
    gossip: Gossip,
    mempool: Mempool,
    offers: Offers,
    lobby: crate::lobby::Lobby,
    openings: Openings,
    overlay: Overlay,
    pacemaker: Pacemaker,
    parked: ParkedFetches,
    penalties: Penalties,
    proposer: Proposer,
    quota: Quota,
    reader: Reader,
    rejoin: Rejoin,
    schedule: Schedule,
    storage: Storage<D>,
    strangers: Strangers,
    subscriptions: Subscriptions,
    verdicts: Verdicts,
    voter: Voter,
}

/// A turn.
impl<A: Application, D: Disk> Replica<A, D> {
    /// Handles a message from an authenticated peer. Anything wrong with it is ignored.
    pub fn receive(&mut self, from: Identity, message: Message, now: Now) {
        self.set_clock(now);
        self.finish_proposal();
        self.cx.members.begin_message();
        let is_known = self.knows(&from);
        if is_known {
            self.detector.on_message(&self.cx, from);
            self.credentials.observe(&self.cx, &from, &message);
            if self.is_dormant() {
                // Old timeout votes must not add up with new ones.
                gathering!(self).sweep();
            }
            self.heed(&from, &message);
        }
        let is_light = message.is_light()
            || self.is_light_for_follower(&message)
            || matches!(&message, Message::Submit(_) if self.is_dormant() && self.is_captain())
            || matches!(&message, Message::Heartbeat(it) if self.is_no_news(it));
        self.schedule.want_tick_if(!(is_known && is_light));
        if is_known && message.asks_for_decisions() {
            self.prove_decision();
        }
        self.openings.keep_if_early(&self.cx, from, &message);
        let is_seated = !is_known && self.lobby.keep(from, &message, self.cx.now.monotonic);
        let Some(message) = (if is_known { Some(message) } else { self.screen_stranger(from, message) }) else {
            return;
        };
        match message {
            Message::Handovers(handovers) => self.on_handovers(from, &handovers),
            Message::FetchLineage(known) => lineage_gaps::send_later(&self.cx, &mut self.outbox, from, known),
            Message::FetchAncestors(start) => lineage_gaps::send_earlier(&self.cx, &mut self.outbox, from, start),
            Message::Ancestors { steps, opening } => self.on_ancestors(from, &steps, opening),
            Message::OpeningVote(vote) => self.on_opening_vote(from, &vote),
            Message::FetchOpening(known) => self.openings.on_fetch(&self.cx, &mut self.outbox, from, known),
            Message::RollCall(bytes) => self.outbox.emit(Output::RollCall { from, bytes }),
            Message::FetchLine(id) => self.cx.members.on_fetch_line(from, id, &mut self.outbox),
            Message::FetchSteps { after, count } => {
                self.cx.members.on_fetch_steps(from, after, count, &mut self.outbox)
            }
            Message::Steps { .. } | Message::Acquaintance(_) => {}
            Message::Line { handover, line } => views!(self).on_line(from, &handover, line),
            Message::Introduce(keys) => self.on_introduction(from, keys),
            Message::SubmitAhead(entry, awaited) => self.on_submit_ahead(from, entry, awaited),
            Message::Permit(permit) => contacts!(self).on_permit(from, &permit),
            Message::Follow { .. } | Message::Reading if is_seated => {}
            _ if !is_known => {
                gossiping!(self).with_gossip(|gossip, around| gossip.on_unknown_peer(around, from, &message))
            }
            Message::Status(status) => receiving!(self).on_status(from, &status),
            _ if self.cx.members.lines().is_estranged(self.cx.sets(), from) => {}
            Message::Proposal(proposal) => {
                self.unfinished = receiving!(self).on_proposal(from, proposal);
                if !self.overlay.feeds_others() {
                    self.finish_proposal();
                }
            }
            Message::Vote(vote, macs) => counting!(self).on_vote(from, vote, macs),
            Message::AuthenticatedPolka { polka, mac } => counting!(self).on_authenticated_polka(from, polka, mac),
            Message::Quorum(quorum) => deciding!(self).on_quorum(from, quorum),
            Message::Spoiled(statement) => gathering!(self).on_spoiled(&statement),
            Message::PartialPolka(votes) => voting!(self).on_partial_polka(from, votes),
            Message::Submit(entry) => {
                submitting!(self).on_submit(from, entry, Vec::new());
                self.schedule.want_tick_if(!self.schedule.wants_tick() && !self.awaits_beat());
            }
            Message::SubmitAfter(entry, awaited) => submitting!(self).on_submit(from, entry, awaited),
            Message::NoRoom(hash) => submitting!(self).on_no_room(from, &hash),
            Message::Complain(entry) => submitting!(self).on_complaint(from, entry),
            Message::Awaited => self.hasten(),
            Message::Unknown => {
                self.credentials.show_again(&from);
                self.subscriptions.note_lost(&from);
                self.note_lost(from);
            }
            Message::Follow { proposals, dormant } => contacts!(self).on_follow(from, proposals, dormant),
            Message::Fetch { above, block } => receiving!(self).on_fetch(from, above, block),
            Message::Blocks { blocks, quorums, settled_to } => {
                receiving!(self).on_blocks(from, blocks, quorums, settled_to)
            }
            Message::LongBlocks(announced) => receiving!(self).on_long_blocks(from, announced),
            Message::FetchSlice { block, offset } => {
                let answer = egress!(self).answer_fetch_slice(&from, &block, offset);
                answer.into_iter().for_each(|answer| self.outbox.send([from], answer));
            }
            Message::Slice { block, length, offset, bytes } => {
                receiving!(self).on_slice(from, (block, length, offset), &bytes)
            }
            Message::Snapshot { manifest, quorum } => {
                storing!(self).on_offer(from, Offer { manifest, quorum, guide: None })
            }
            Message::Export { manifest, quorum, guide } => {
                storing!(self).on_offer(from, Offer { manifest, quorum, guide: Some(guide) });
            }
            Message::Outline(outline) => storing!(self).on_outline(from, *outline),
            Message::FetchPiece(hash) => {
                let answer = egress!(self).answer_fetch_piece(&from, &hash);
                answer.into_iter().for_each(|answer| self.outbox.send([from], answer));
            }
            Message::Piece(piece) | Message::ExportedPiece(piece) => storing!(self).on_piece(from, piece),
            Message::FetchHeaders { ledger, block, height } => {
                let headers = self.storage.headers_below(self.chain.tree(), ledger, (block, height));
                self.outbox.send([from], Message::Headers(ledger, headers));
            }
            Message::Headers(ledger, headers) => self.ancestry.on_headers(from, ledger, &headers, now.monotonic),
            Message::AskVerdict { ledger, above } => self.verdicts.on_question(&self.cx, from, ledger, above),
            Message::Reading => self.on_reading(from),
            Message::Ping { sent_us } => self.outbox.send([from], Message::Pong { sent_us }),
            Message::Pong { sent_us } => self.on_pong(from, sent_us),
            Message::Timeouts(votes) => counting!(self).on_timeouts(from, votes),
            Message::Heartbeat(heartbeat) => {
                self.end_loan_for(from, &heartbeat);
                receiving!(self).on_heartbeat(from, &heartbeat)
            }
            Message::Ack { ballot, lack } => leading!(self).on_ack(from, &ballot, lack),
        }
    }

    /// Whether a message is part of a validator's ordinary work on blocks, and can cost little unless it is real. A
    /// driver should limit all others by the time that they take.
    pub fn is_routine(&self, from: &Identity, message: &Message) -> bool {
        let is_routine = match message {
            Message::Blocks { .. } | Message::Slice { .. } => self.fetcher.was_asked(from),
            Message::Piece(_) => !self.storage.wanted_pieces().is_empty(),
            _ => message.is_routine(|ballot| self.cx.members.placement_of(&ballot.sets).is_some()),
        };
        is_routine && self.cx.members.everyone().committee.index_of(from).is_some()
    }

    /// The connection to `peer` broke, or could not be made.
    pub fn peer_down(&mut self, peer: Identity, now: Now) {
        self.set_clock(now);
        self.schedule.want_tick();
        self.note_lost(peer);
        self.lobby.dismiss(&peer);
        contacts!(self).on_broken(peer);
    }

    /// Names the peers of whose next message only a part has come. A driver should do so several times a second.
    pub fn set_arriving(&mut self, peers: BTreeSet<Identity>) {
        self.detector.set_arriving(peers);
    }

    /// Whether the inputs since the last tick call for another. If not, the deadline that it left still holds, and a
    /// driver need only take the outputs.
    pub fn wants_tick(&self) -> bool {
        self.schedule.wants_tick()
    }

    /// Does whatever the inputs since the last tick, or the time, call for.
    pub fn tick(&mut self, now: Now) {
        self.set_clock(now);
        self.finish_proposal();
        self.openings.on_tick(&self.cx, &mut self.outbox, self.detector.patience(&self.cx));
        self.review_upkeep();
        if self.dormancy.is_queued {
            return self.schedule.on_tick(now.monotonic, None, None);
        }
        if facts!(self).excused_until().is_none() || self.reader.is_recent(&self.cx) {
            self.prove_decision();
        }
        deciding!(self).verify_deferred();
        storing!(self).prune();
        storing!(self).review_quota();
        counting!(self).audit_due();
        replaying!(self).replay_stranded();
        receiving!(self).execute_wanted();
        voting!(self).vote_on_offers(&*self.app);
        leading!(self).lead();
        self.serve_lobby();
        receiving!(self).advance_fetches();
        self.ancestry.on_timer(&self.cx, self.chain.tree(), &self.detector, &mut self.outbox);
        let known = self.cx.ledgers().iter().map(|&ledger| Known {
            ledger,
            view: self.pacemaker.view(ledger),
            decided: self.chain.decided(ledger).0,
            decision: self.chain.decision(ledger),
        });
        self.verdicts.on_tick(
            &self.cx,
            &mut self.outbox,
            known,
            self.followers.subscribers(false),
            self.detector.slowdown(),
        );
        let is_step_due = self.schedule.is_step_due(now.monotonic) && !self.cx.is_paused;
        if self.dormancy.is_dormant || is_step_due || self.is_in_sweep() || self.has_ended_lone_block() {
            self.step();
            self.schedule.on_step(now.monotonic);
        }
        let look_at = |&ledger| self.pacemaker.next_look_at(&self.cx, &self.detector, ledger);
        let next_offer = || Some(self.mempool.next_offer_at()?.saturating_sub(now.monotonic).max(BUSY_STEP));
        let is_unpressed = || self.only_awaits_lone_block() || self.is_in_sweep();
        // A gateway has no vote to time. A failed leader or source brings its step forward.
        let usual = if self.cx.mirrors && !self.fetcher.is_fetching() { RELAXED_STEP } else { BUSY_STEP };
        let step = || if is_unpressed() { next_offer() } else { Some(self.slowed(usual)) };
        let busy_step = self.is_busy().then(step).flatten();
        self.schedule.on_tick(now.monotonic, busy_step, self.cx.served().iter().filter_map(look_at).min());
    }

    /// Every input does this. A driver does it before it submits or reads between those.
    pub fn set_clock(&mut self, now: Now) {
        self.cx.now = now;
        self.detector.on_clock(&self.cx);
    }

    /// Looks at the timeouts.
    fn step(&mut self) {
        let disk = self.storage.disk_mut();
        self.detector.watch_disk(&self.cx, |position| disk.is_durable(position));
        rejoining!(self).advance_start();
        submitting!(self).on_timer();
        // The last quorum that was missing may be that of a ledger which has just turned out to have rival sets.
        if self.cx.members.has_rivals() {
            deciding!(self).enter_certified_term();
        }
        let waits_for_partner = !self.is_joint() && self.may_be_dormant();
        for &ledger in self.cx.mine().iter().filter(|ledger| !waits_for_partner && !self.cx.known_dark.contains(ledger))
        {
            let lacks_shift = self.lacks_shift_to_leave();
            let situation = Situation { lacks_shift, ..facts!(self).situation(&*self.app, &self.mempool, ledger) };
            let aggregators = &self.overlay.route(ledger).aggregators;
            self.pacemaker.on_timer(&self.cx, &mut self.outbox, &mut self.detector, ledger, &situation, aggregators);
        }
        storing!(self).on_timer();
        let (is_dormant, expects_block) = (self.review_dormancy(), self.is_block_due(Asker::Voter));
        contacts!(self).keep_in_touch(is_dormant, expects_block);
        self.sound_peers_if_asked();
        self.overlay.on_timer(&self.cx, &mut self.outbox, |ballot| self.chain.decided_in(ballot));
        gathering!(self).sweep();
    }

    /// When the next tick is due, on the monotonic clock, if no input comes first. It is [`Duration::MAX`] if none is.
    pub fn deadline(&self) -> Duration {
        let now = self.cx.now.monotonic;
        if self.is_dormant() && (self.wants_tick() || (self.mempool.has_work(now) && !self.awaits_beat())) {
            return now;
        } else if self.dormancy.is_queued {
            return Duration::MAX;
        } else if self.storage.stranded().has_due() {
            return now;
        }
        let sooner = [
            self.aggregator.deadline(),
            self.deferral.deadline(),
            leading::deadline(facts!(self), &*self.app, &self.proposer, &self.mempool),
            self.reader.has_unposted_read().then_some(now),
            self.ancestry.deadline(),
            // Whoever has a decision that a dormant replica lacks has another digest.
            self.verdicts.deadline().filter(|_| !self.is_dormant()),
            self.openings.deadline(&self.cx),
        ];
        let blocks_flow = self.offers.have_begun() && self.mempool.is_empty() && !self.fetcher.is_fetching();
        let stands_by = |&ledger: &LedgerId| self.overlay.stands_by(&self.cx, &facts!(self).ballot(ledger));
        let are_held_back =
            blocks_flow && self.cx.config.timing.on_one_host && self.cx.mine().first().is_some_and(stands_by);
        let rest = self.dormant_until().or_else(|| self.paused_until());
        let step = rest.unwrap_or_else(|| self.schedule.deadline(now, blocks_flow, are_held_back));
        let deadline = sooner.into_iter().flatten().fold(step, Duration::min);
        self.detector.expect_turn(&self.cx, deadline);
        deadline
    }

    /// Whether something has happened that its driver has yet to hear of.
    pub fn has_outputs(&self) -> bool {
        !self.outbox.is_empty()
    }

    pub fn outputs(&mut self) -> Vec<Output> {
        self.chain.release();
        self.greet_guests();
        let outputs = self.take_outputs();
        let mut outputs = egress!(self).filter(outputs);
        outputs.splice(..0, self.new_row());
        if !self.cx.members.is_deserted() || facts!(self).is_handing_over() {
            return outputs;
        }
        let harmless = |output| match output {
            Output::Send { to, message, durable } => {
                Some(Output::Send { to, message: crate::lines::harmless_part(message)?, durable })
            }
            other => Some(other),
        };
        outputs.into_iter().filter_map(harmless).collect()
    }
}

/// What a driver may ask and tell.
impl<A: Application, D: Disk> Replica<A, D> {
    /// Offers an entry to each leader in turn, until it is decided or [`Output::Dropped`]. Returns its hash.
    ///
    /// It may be ordered more than once. A marketplace's entry waits while the partition is solo.
    pub fn submit(&mut self, entry: Entry) -> Result<Hash, Refusal> {
        self.submit_after(entry, Vec::new())
    }

    /// Like that, but the leader keeps it back for a moment, to order it right after the import of these transfers.
    pub fn submit_after(&mut self, entry: Entry, awaited: Vec<Transit>) -> Result<Hash, Refusal> {
        self.hasten();
        submitting!(self).submit_after(entry, awaited)
    }

    /// Like [`Replica::submit`], for an entry that every validator of its ledger has an equivalent of. It is offered
    /// until the application calls it stale.
    pub fn carry(&mut self, entry: Entry) -> Result<Hash, Refusal> {
        submitting!(self).carry(entry, false)
    }

    /// Like that, but it doesn't wait its turn, since the others don't have their equivalents yet.
    pub fn carry_at_once(&mut self, entry: Entry) -> Result<Hash, Refusal> {
        submitting!(self).carry(entry, true)
    }

    /// Another validator's wording of a carried entry has been decided.
    pub fn stop_carrying(&mut self, entry: &Hash) {
        self.mempool.remove(entry);
    }

    /// The application has learned keys, for which votes may have waited.
    pub fn on_new_keys(&mut self) {
        voting!(self).vote_on_offers(&*self.app);
    }

    /// Begins a linearizable read, and returns what to ask [`Replica::read_is_fresh`] about. Later reads get no lower ids.
    pub fn begin_read(&mut self) -> u64 {
        self.move_up();
        gossiping!(self).begin_read()
    }

    /// Keeps asking for reads that were begun long ago, which would otherwise be given up.
    pub fn renew_reads(&mut self) {
        if !self.reader.is_active(&self.cx) {
            self.begin_read();
        }
    }

    /// Whether the decided state holds all that `ledger` had decided, anywhere, when the read began.
    pub fn read_is_fresh(&self, id: u64, ledger: LedgerId) -> bool {
        self.reader.is_fresh(id, ledger)
    }

    /// Hands off whatever this validator leads, now and from here on, since its process is about to stop. It still votes
    /// and relays. Stop once [`Replica::is_leader`] is false, or after a second if the others can't take over.
    pub fn step_down(&mut self) {
        self.proposer.step_down();
    }

    /// Tells the replica of its process's busiest partition, if any is busy. A much quieter one makes fewer blocks.
    pub fn give_way(&mut self, busiest: Option<Busiest>) {
        self.cx.busiest = busiest;
    }

    /// Replaces [`Config::seeds`].
    pub fn set_seeds(&mut self, seeds: Vec<Identity>) {
        self.cx.config.seeds = seeds;
    }

    /// How often to do a chore that usually has this period. It is longer while this replica or its peers are starved.
    pub fn slowed(&self, period: Duration) -> Duration {
        self.detector.slowed(period)
    }

    pub fn block_interval(&self) -> Duration {
        self.cx.config.timing.block_interval
    }

    /// The time of the last input.
    pub fn now(&self) -> Now {
        self.cx.now
    }

    pub fn app(&self) -> &A {
        &self.app
    }

    /// For reads that keep caches. The state itself must not be changed.
    pub fn app_mut(&mut self) -> &mut A {
        &mut self.app
    }

    pub fn disk_mut(&mut self) -> &mut D {
        self.storage.disk_mut()
    }

    pub fn into_disk(self) -> D {
        self.storage.into_disk()
    }

    pub fn sets(&self) -> &Sets {
        self.cx.sets()
    }

    /// An executed block, from the root up. A root that came from a snapshot has no entries.
    pub fn block(&self, hash: &Hash) -> Option<&Arc<Block>> {
        self.chain.tree().get(hash).map(|node| &node.block)
    }

    /// The strongest proof there is for a block from the root up, if any ledger has decided it and verifiers would accept that.
    pub fn proof(&self, hash: &Hash) -> Option<Proof> {
        self.chain
            .tree()
            .proof(hash, self.cx.sets())
            .filter(|proof| proof.descendants.len() <= chimera_types::PROOF_HEADERS_MAX)
    }

    /// The highest block that has overlap assurance, and isn't committed yet.
    pub fn assured(&self) -> Option<Hash> {
        self.chain.assured().map(|node| node.hash)
    }

    /// The highest executed block that one of the partition's ledgers has decided.
    pub fn decided(&self, ledger: LedgerId) -> (Height, Hash) {
        self.chain.decided(ledger)
    }

    /// Whether `peer` is a validator here, or may follow. Others are only told of handovers.
    pub fn knows(&self, peer: &Identity) -> bool {
        self.followers.knows(&self.cx, &*self.app, peer)
    }

    /// Whether `peer` is in a ledger's latest set, or the one before.
    pub fn is_validator(&self, peer: &Identity) -> bool {
        self.cx.members.is_validator(peer)
    }

    /// The keys that `peer` has shown to hold. Some may not be accepted.
    pub fn keys_of(&self, peer: &Identity) -> Vec<Identity> {
        self.followers.keys_of(peer)
    }

    /// The account or operator by whose right `peer` follows.
    pub fn account_of(&self, peer: &Identity) -> Option<Party> {
        self.followers.party_of(&*self.app, peer)
    }

    pub fn is_leader(&self) -> bool {
        self.proposer.leads_any()
    }

    /// Whether it leads, and will make a block for the entries that it has.
    pub fn has_entries_to_order(&self) -> bool {
        self.proposer.ballots().any(|ballot| self.mempool.has_work_for(&self.cx, ballot, false))
    }

    /// Whether others' votes or blocks pass through this replica, so that it must not stand still for its own disk.
    pub fn relays(&self) -> bool {
        self.overlay.feeds_others() || self.overlay.is_aggregator(&self.cx)
    }

    pub fn is_joint(&self) -> bool {
        self.pacemaker.is_joint()
    }

    /// Whether this replica has caught up with a ledger since it started, and so may answer clients about it.
    pub fn has_started(&self, ledger: LedgerId) -> bool {
        rejoin::has_started(facts!(self), &self.reader, ledger)
    }

    /// Whether this replica was a validator of the partition, and is none now. Its peers soon stop answering it.
    pub fn has_left(&self) -> bool {
        self.cx.members.has_left()
    }

    /// The sets that a newcomer needs first.
    pub fn anchor_sets(&self) -> Vec<SetId> {
        self.storage.anchor().map_or_else(|| self.cx.sets().first_ids(), |header| header.draft.sets())
    }

    /// Whether it has taken part in a recovery of the ledger's present epoch, and so votes only in a later one.
    pub fn has_left_epoch(&self, ledger: LedgerId) -> bool {
        self.voter.record().has_left(ledger, self.sets().latest(ledger).id.epoch)
    }

    /// Whether this replica has decided blocks of an old epoch that don't lead to the handover which ended it.
    pub fn is_on_dropped_fork(&self, ledger: LedgerId) -> bool {
        facts!(self).is_on_dropped_fork(ledger)
    }

    /// Whether it would be on one as a validator of the ledger, even if it is none now.
    pub fn has_dropped_blocks(&self, ledger: LedgerId) -> bool {
        facts!(self).has_dropped_blocks(ledger)
    }

    /// Whether a ledger has decided more than this replica has executed, and some validator of it is in touch.
    pub fn lags(&self, ledger: LedgerId) -> bool {
        let is_heard = |Validator { card, .. }: &Validator| {
            self.detector.heard_within(&self.cx, &card.identity, IN_TOUCH_FOR)
                || self.detector.is_arriving(&card.identity)
        };
        !facts!(self).has_caught_up(ledger) && self.sets().latest(ledger).validators.iter().any(is_heard)
    }

    /// Whether damage has taken a piece of a follower's own snapshot. No peer has that, so it must start from an empty disk.
    pub fn has_lost_its_share(&self) -> bool {
        self.cx.mirrors && self.storage.wanted_pieces().own() > 0 && !facts!(self).keeps_dropped_blocks()
    }

    /// How many of its peers' entries this replica has screened in vain, so that a driver can charge more for those.
    pub fn rejected_entries(&self) -> u64 {
        self.mempool.rejections()
    }

    /// How many proven snapshots and wanted pieces this replica has taken. It asked for each, and what follows from one,
    /// such as restoring the whole state, is its own work. A driver must not charge the sender for that.
    pub fn download_steps(&self) -> u64 {
        self.storage.download_steps()
    }

    /// Nothing is due once it has left. It then answers no client, and a peer takes from it only what proves itself.
    pub fn repairs(&self) -> Repairs {
        if self.has_left() { Repairs::default() } else { self.storage.repairs() }
    }

    pub fn status(&self) -> PartitionStatus {
        PartitionStatus {
            joint: self.is_joint(),
            committed: self.chain.committed(),
            behind: self.fetcher.is_fetching(),
            oldest_pending: self.mempool.oldest_own().map(|since| self.cx.now.monotonic.saturating_sub(since)),
            repairs: self.repairs(),
            ledgers: self.cx.ledgers().iter().map(|&l| LedgerStatus::of(facts!(self), &self.reader, l)).collect(),
        }
    }
}

/// Proposals and heartbeats.
impl<A: Application, D: Disk> Replica<A, D> {
    /// Whether it only shows that the leader lives. Flowing blocks bring the ticks that take note of that.
    fn is_no_news(&self, heartbeat: &Heartbeat) -> bool {
        let Heartbeat { ballot, tip, route, idle, dormant, bulky, stalled, handoff, .. } = heartbeat;
        !(*idle || *dormant || *bulky || *stalled || handoff.is_some() || self.is_dormant() || self.is_lent())
            && facts!(self).is_current(ballot)
            && facts!(self).is_flowing(ballot)
            && *tip == self.offers.proposed(ballot.sets[0].ledger).map(|mark| mark.height)
            && route == self.overlay.route(ballot.sets[0].ledger)
    }

    /// The costly part of taking a proposal. A relay does it at its next input or tick, so that the block can leave first.
    pub fn finish_proposal(&mut self) {
        if let Some(unfinished) = self.unfinished.take() {
            receiving!(self).finish_proposal(unfinished);
        }
    }
}

/// Votes, quorums, and what follows from them.
impl<A: Application, D: Disk> Replica<A, D> {
    /// Verifies the highest polkas that were believed for their MACs, so that this replica's status has them.
    pub fn prove_locks(&mut self) {
        deciding!(self).prove_locks();
    }
}

/// Snapshots.
impl<A: Application, D: Disk> Replica<A, D> {
    /// Takes the result of a [`crate::SnapshotJob`], whose pieces are all durable.
    pub fn snapshot_written(&mut self, manifest: Arc<Manifest>, now: Now) {
        self.set_clock(now);
        self.schedule.want_tick();
        storing!(self).on_snapshot_written(manifest);
    }
}
