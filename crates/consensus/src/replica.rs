//! A replica's state, and the dispatch of its inputs. Each module below holds one concern's handlers.

mod catch_up;
mod deciding;
mod executing;
mod gathering;
mod gossip;
mod guests;
mod heartbeats;
mod leading;
mod mirroring;
mod proposals;
mod reads;
mod recovery;
mod rejoining;
mod repair;
mod salvage;
mod seals;
mod snapshots;
mod status;
mod views;
mod voting;
mod waypoints;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{
    Application, Ballot, Block, Disk, Entry, Hash, Height, Identity, LedgerId, Position, Proof, Quorum, Sets,
    Statement, Vote,
};

pub use self::repair::Repairs;
pub use self::salvage::Anchor;
pub use self::status::{LedgerStatus, PartitionStatus};
use crate::acceptor::{Chains, Mark};
use crate::aggregator::Aggregator;
use crate::context::Context;
use crate::disclosure;
use crate::extracts::Extracts;
use crate::followers::Followers;
use crate::mempool::{Mempool, Refusal, Route, Surroundings};
use crate::orphans::Orphans;
use crate::outbox::Outbox;
use crate::overlay::Overlay;
use crate::pacemaker::Pacemaker;
use crate::peers::FailureDetector;
use crate::proposer::Proposer;
use crate::quota::Quota;
use crate::rejoin::Rejoin;
use crate::safety::chain::Chain;
use crate::safety::voter::Voter;
use crate::sync::{Ancestry, Archive, Fetcher, Snapshots, WantedPieces};
use crate::verdicts::{Known, Verdicts};
use crate::wal::{Stranded, Wal};
use crate::{Lack, Message, Now, Output, Record, Standing, VoteRefusal, WINDOW};

/// How often timeouts are looked at while anything is outstanding, and otherwise.
const BUSY_STEP: Duration = Duration::from_millis(25);
const RELAXED_STEP: Duration = Duration::from_millis(75);
/// A correct hub passes on a false sum for each block in flight, until it has found the voter at fault.
const FALSEHOODS_MAX: u32 = 64;
const FALSEHOOD_PENALTY: Duration = Duration::from_millis(200);
const IDLE_STEP: Duration = Duration::from_millis(250);

/// How one ledger's current ballot stands at this replica.
struct Side {
    /// The block of this chain that was executed last.
    latest: Hash,
    standing: Standing,
    /// The height that a leader must reach for some restarted validator's sake.
    pad_to: Height,
    /// The newest proposal of the current ballot.
    proposed: Option<Mark>,
    /// The last proposal of the term before, if that worked until its leader stopped.
    inherited: Option<Hash>,
    /// Proposals that await this replica's 1b, oldest first.
    offers: VecDeque<Statement>,
}

impl Side {
    fn new(root: Hash, standing: Standing) -> Side {
        Side { latest: root, standing, pad_to: 0, proposed: None, inherited: None, offers: VecDeque::new() }
    }
}

#[derive(Default)]
struct Peer {
    last_vote: Option<Vote>,
    /// When it was last sent a status that it hadn't asked for.
    prompted_at: Option<Duration>,
    caught: bool,
    /// When it will have worked off the pairings that its false signatures have cost.
    forgiven_at: Duration,
    /// Since when a question for reads has had no useful answer.
    unanswered_since: Option<Duration>,
    /// It was sent this follower's credentials.
    introduced: bool,
}

/// One process's part in one partition: a validator while its key is in a set, and a follower otherwise.
pub struct Replica<A, D> {
    cx: Context,
    outbox: Outbox,
    app: A,
    disk: D,
    next_step: Duration,
    /// A step is due then too, unless a heartbeat comes first.
    look_at: Option<Duration>,
    /// Those who are about to lead, and have been offered what waits.
    heirs: Vec<Identity>,
    /// While the log is replayed: the position of the record in hand, which must not be appended again.
    replaying: Option<Position>,

    voter: Voter,
    /// The offers whose refusal has been noted, each with its latest reason.
    refused: BTreeMap<Hash, VoteRefusal>,
    sides: BTreeMap<LedgerId, Side>,
    chain: Chain,
    orphans: Orphans,
    archive: Archive,
    ancestry: Ancestry,
    extracts: Extracts,
    aggregator: Aggregator,
    peers: BTreeMap<Identity, Peer>,
    followers: Followers,
    detector: FailureDetector,
    overlay: Overlay,
    pacemaker: Pacemaker,
    waypoints: Vec<waypoints::Vouched>,
    verdicts: Verdicts,
    proposer: Proposer,
    mempool: Mempool,
    gossip: gossip::Gossip,
    /// A proposal whose execution waits until the driver has had a chance to send it on.
    unfinished: Option<proposals::Unfinished>,
    fetching: Fetcher,
    snapshots: Snapshots,
    wanted_pieces: WantedPieces,
    wal: Wal,
    stranded: Stranded,
    reads: reads::Reads,
    rejoin: Rejoin,
    quota: Quota,
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Handles a message from an authenticated peer. Anything wrong with it is ignored.
    pub fn receive(&mut self, from: Identity, message: Message, now: Now) {
        self.cx.now = now;
        self.finish_proposal();
        self.cx.members.begin_message();
        if !self.knows(&from) {
            return self.on_stranger(from, message);
        }
        self.detector.on_message(&self.cx, from);
        match message {
            Message::Proposal(proposal) => self.on_proposal(from, proposal),
            Message::Vote(vote, seals) => self.on_vote(from, vote, seals),
            Message::SealedPolka { polka, seal } => self.on_sealed_polka(from, polka, seal),
            Message::Quorum(quorum) => self.on_quorum(from, quorum),
            Message::Spoiled(statement) => self.on_spoiled(&statement),
            Message::PartialPolka(votes) => self.on_partial_polka(from, votes),
            Message::Submit(entry) => self.on_submit(from, entry),
            Message::Complain(entry) => self.on_complaint(from, entry),
            Message::Status(status) => self.on_status(from, *status),
            Message::Handovers(handovers) => self.on_handovers(from, &handovers),
            Message::RollCall(bytes) => self.outbox.emit(Output::RollCall { from, bytes }),
            Message::FetchLine(id) => self.cx.members.on_fetch_line(from, id, &mut self.outbox),
            Message::Line { handover, line } => self.on_line(from, &handover, line),
            Message::Introduce { account, signature } => self.on_introduction(from, account, &signature),
            Message::Unknown => self.peers.entry(from).or_default().introduced = false,
            Message::Follow { proposals } => self.on_follow(from, proposals),
            Message::Fetch { above, block } => self.on_fetch(from, above, block),
            Message::Blocks { blocks, quorums, settled_to } => self.on_blocks(from, blocks, quorums, settled_to),
            Message::Snapshot { manifest, quorum } => self.on_snapshot(from, manifest, quorum, None),
            Message::Export { manifest, quorum, guide } => self.on_snapshot(from, manifest, quorum, Some(guide)),
            Message::FetchPiece(hash) => self.on_fetch_piece(from, hash),
            Message::Piece(piece) | Message::ExportedPiece(piece) => self.on_piece(from, piece),
            Message::FetchHeaders { ledger, block, height } => {
                let headers = self.archive.headers_below(self.chain.tree(), &mut self.disk, ledger, (block, height));
                self.outbox.send([from], Message::Headers(ledger, headers));
            }
            Message::Headers(ledger, headers) => self.ancestry.on_headers(from, ledger, &headers),
            Message::AskVerdict { ledger, above } => self.verdicts.on_question(&self.cx, from, ledger, above),
            Message::Ask { round } => self.on_ask(from, round),
            Message::Answer { round, heights } => self.on_answer(from, round, &heights),
            Message::Ping { sent_us } => self.outbox.send([from], Message::Pong { sent_us }),
            Message::Pong { sent_us } => self.detector.on_pong(&self.cx, from, sent_us),
            Message::Timeouts(votes) => self.on_timeouts(from, votes),
            Message::Heartbeat(heartbeat) => self.on_heartbeat(from, &heartbeat),
            Message::Ack { ballot, lack } => self.on_ack(from, &ballot, lack),
        }
    }

    /// Whether a message is part of a validator's ordinary work on blocks, and can cost little unless it is real. A
    /// driver should ration all others by the time that they take.
    pub fn is_routine(&self, from: &Identity, message: &Message) -> bool {
        // Other sets than the latest take a while to look up, and enclosed ones far longer.
        let is_latest = |ballot: &Ballot| self.cx.members.placement_of(&ballot.sets).is_some();
        let is_plain = |quorum: &Quorum| quorum.enclosed.is_empty() && is_latest(&quorum.statement.ballot);
        let is_routine = match message {
            Message::Proposal(proposal) => is_latest(&proposal.ballot) && proposal.quorums.iter().all(is_plain),
            Message::Heartbeat(heartbeat) => heartbeat.quorums.iter().all(is_plain),
            Message::Vote(vote, _) => is_latest(&vote.statement.ballot),
            Message::Quorum(quorum) | Message::SealedPolka { polka: quorum, .. } => is_plain(quorum),
            Message::Ack { lack, .. } => !matches!(lack, Lack::Proposals { resend: true, .. }),
            Message::Ask { .. } | Message::Answer { .. } | Message::Ping { .. } | Message::Pong { .. } => true,
            Message::Blocks { .. } => self.fetching.was_asked(from),
            Message::Piece(_) => !self.wanted_pieces.is_empty(),
            _ => false,
        };
        is_routine && self.cx.members.everyone().committee.index_of(from).is_some()
    }

    /// The connection to `peer` broke, or could not be made.
    pub fn peer_down(&mut self, peer: Identity, now: Now) {
        self.cx.now = now;
        if !self.knows(&peer) {
            return;
        }
        self.peers.entry(peer).or_default().introduced = false;
        if !self.detector.on_broken(&self.cx, peer) {
            return;
        }
        self.on_source_down(&peer);
        self.next_step = now.monotonic;
    }

    /// Does whatever the inputs since the last tick, or the time, call for. Call it once in every turn.
    pub fn tick(&mut self, now: Now) {
        self.cx.now = now;
        self.finish_proposal();
        self.prune();
        self.review_quota();
        self.audit_due();
        self.replay_stranded();
        self.execute_wanted();
        self.vote_on_offers();
        self.lead();
        self.fetch_wanted();
        self.ancestry.on_timer(&self.cx, self.chain.tree(), &mut self.outbox);
        self.advance_reads();
        let known = self.cx.ledgers().iter().map(|&ledger| Known {
            ledger,
            view: self.pacemaker.view(ledger),
            decided: self.chain.decided(ledger).0,
            decision: self.chain.decision(ledger),
        });
        self.verdicts.on_tick(&self.cx, &mut self.outbox, known, self.followers.subscribers(false));
        if now.monotonic >= self.next_step || self.look_at.is_some_and(|at| now.monotonic >= at) {
            self.advance_start();
            self.watch_heirs();
            self.with_mempool(Mempool::on_timer);
            self.watch_views();
            self.keep_in_touch();
            self.repair();
            self.overlay.on_timer(&self.cx, &mut self.outbox, |ballot| self.chain.decided_in(ballot));
            // The root stands still while a ledger is solo, and its decided blocks must not use up its voters' aggregator.
            let root = self.chain.tree().root().height();
            let floor = |ballot: &Ballot| self.chain.decided_in(ballot).saturating_sub(WINDOW).max(root);
            self.aggregator.sweep(floor, now.monotonic);
            self.next_step = now.monotonic + IDLE_STEP;
        }
        if self.is_busy() {
            self.next_step = self.next_step.min(now.monotonic + BUSY_STEP);
        }
        self.look_at = self.next_look_at();
    }

    /// When the next tick is due, on the monotonic clock, if no input comes first.
    pub fn deadline(&self) -> Duration {
        if self.stranded.has_due() {
            return self.cx.now.monotonic;
        }
        let sooner = [
            self.aggregator.deadline(),
            self.next_proposal_at(),
            self.next_heartbeat_at(),
            self.look_at,
            self.next_ask_at(),
            self.ancestry.deadline(),
            self.verdicts.deadline(),
        ];
        // While blocks flow, they wake a replica often enough for its timeouts, and a wake-up costs as much as a message.
        let flowing = self.sides.values().all(|side| side.proposed.is_some());
        let relaxed = flowing && self.mempool.is_empty() && !self.is_behind() && self.next_step > self.cx.now.monotonic;
        let relaxed_step = self.cx.now.monotonic + RELAXED_STEP;
        let step = if relaxed { self.next_step.max(relaxed_step) } else { self.next_step };
        sooner.into_iter().flatten().fold(step, Duration::min)
    }

    pub fn outputs(&mut self) -> Vec<Output> {
        self.chain.release();
        let mut outputs = Vec::new();
        for mut output in self.outbox.take() {
            if let Output::Send { to, message, durable } = &mut output {
                outputs.extend(self.introduction_to(to));
                self.cx.members.enclose_disputed_sets(message);
                // Every message passes here, so no new way of sending blocks can overlook those who have left.
                for peer in to.extract_if(.., |peer| disclosure::tells_of_blocks(message) && !self.takes_part(peer)) {
                    let part = disclosure::up_to(message, disclosure::last_height_of(&peer, self.cx.sets()));
                    outputs.extend(part.map(|message| Output::Send { to: vec![peer], message, durable: *durable }));
                }
                outputs.extend(self.outputs_for_followers(to, message));
                if to.is_empty() {
                    continue;
                }
            }
            outputs.push(output);
        }
        outputs.extend(self.executed_for_followers());
        outputs
    }

    /// Offers an entry to each leader in turn, until it is decided or [`Output::Dropped`]. Returns its hash.
    ///
    /// It may be ordered more than once. A marketplace's entry waits while the partition is solo.
    pub fn submit(&mut self, entry: Entry) -> Result<Hash, Refusal> {
        self.with_mempool(|mempool, around| mempool.submit(around, entry))
    }

    /// Like [`Replica::submit`], for an entry that every validator of its ledger has an equivalent of. It is offered
    /// until the application calls it stale.
    pub fn carry(&mut self, entry: Entry) -> Result<Hash, Refusal> {
        self.with_mempool(|mempool, around| mempool.carry(around, entry))
    }

    /// One of the next leaders keeps an entry too. It also passes a follower's on, since only that follower may have lost
    /// the leader.
    fn on_submit(&mut self, from: Identity, entry: Entry) {
        let leads = self.proposer.leads_any();
        if !leads {
            self.prompt(from);
        }
        if (leads || self.cx.ledgers().iter().any(|&ledger| self.pacemaker.may_lead_soon(&self.cx, ledger)))
            && let Some(payer) = self.followers.payer_of(&self.cx, &self.app, &from)
        {
            self.with_mempool(|mempool, around| mempool.on_submit(around, from, payer, entry));
        }
    }

    fn on_complaint(&mut self, from: Identity, entry: Entry) {
        // A follower may only have missed a change of leader. One in several validators is enough to tell it.
        let (hash, one_in) = (entry.hash(), self.cx.members.validator_count().isqrt().max(1));
        if usize::from(hash.0[0] ^ self.cx.me.0[0]).is_multiple_of(one_in) && !self.is_validator(&from) {
            self.prompt(from);
        }
        if let Some(payer) = self.followers.payer_of(&self.cx, &self.app, &from) {
            self.with_mempool(|mempool, around| mempool.on_complaint(around, from, payer, entry, hash));
        }
    }

    fn with_mempool<T>(&mut self, step: impl FnOnce(&mut Mempool, &mut Surroundings) -> T) -> T {
        let route = |(&ledger, side): (_, &Side)| {
            let ballot = self.ballot_of(ledger);
            let route = Route {
                is_current: self.is_current(&ballot),
                leader_is_down: self.detector.is_down(&self.cx, &self.cx.members.leader(&ballot)),
                heir: self.pacemaker.heir(&self.cx, &self.detector, ledger),
                timeout: self.pacemaker.deadline(&self.cx, &self.detector, ledger),
                lag: self.lag(ledger),
                has_caught_up: self.has_caught_up(ledger),
                is_thrifty: self.is_thrifty(ledger),
                proposed: side.proposed.map(|mark| mark.block),
                decided: self.chain.decided(ledger).1,
                ballot,
            };
            (ledger, route)
        };
        let (routes, patience) = (self.sides.iter().map(route).collect(), self.patience());
        let Replica { mempool, cx, outbox, app, chain, .. } = self;
        step(mempool, &mut Surroundings { cx, outbox, app, tree: chain.tree(), routes, patience })
    }

    /// How many of its peers' entries this replica has screened in vain, so that a driver can charge more for those.
    pub fn rejected_entries(&self) -> u64 {
        self.mempool.rejections()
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
        &mut self.disk
    }

    pub fn into_disk(self) -> D {
        self.disk
    }

    pub fn sets(&self) -> &Sets {
        self.cx.sets()
    }

    /// An executed block, from the root up. A root that came from a snapshot has no entries.
    pub fn block(&self, hash: &Hash) -> Option<&Arc<Block>> {
        self.chain.tree().get(hash).map(|node| &node.block)
    }

    /// The strongest proof there is for a block from the root up, if any ledger has decided it.
    pub fn proof(&self, hash: &Hash) -> Option<Proof> {
        self.chain.tree().proof(hash, self.cx.sets())
    }

    /// The highest executed block that one of the partition's ledgers has decided.
    pub fn decided(&self, ledger: LedgerId) -> (Height, Hash) {
        self.chain.decided(ledger)
    }

    /// Whether `peer` is a validator here, or may follow. Others are only told of handovers.
    pub fn knows(&self, peer: &Identity) -> bool {
        *peer == self.cx.me || self.is_validator(peer) || self.account_of(peer).is_some()
    }

    /// Whether `peer` is in one of the latest sets, or may follow.
    fn takes_part(&self, peer: &Identity) -> bool {
        self.cx.members.everyone().committee.index_of(peer).is_some() || self.account_of(peer).is_some()
    }

    /// Whether others' votes or blocks pass through this replica, so that it must not stand still for its own disk.
    pub fn is_hub(&self) -> bool {
        self.overlay.feeds_others() || self.overlay.is_aggregator(&self.cx)
    }

    fn is_busy(&self) -> bool {
        !self.mempool.is_empty()
            || self.is_behind()
            || !self.wanted_pieces.is_empty()
            || !self.proposer.is_quiet()
            || self.cx.mine().iter().any(|&ledger| self.awaits_progress(ledger))
    }

    fn side_mut(&mut self, ledger: LedgerId) -> &mut Side {
        self.sides.get_mut(&ledger).expect("only the partition's ledgers get this far")
    }

    fn ballot_of(&self, ledger: LedgerId) -> Ballot {
        self.pacemaker.ballot(&self.cx, ledger)
    }

    /// Whether all of the ballot's ledgers are in it now.
    fn is_current(&self, ballot: &Ballot) -> bool {
        self.cx.members.placement_of(&ballot.sets).is_some()
            && (!ballot.is_joint() || ballot.sets.len() == self.cx.ledgers().len())
            && (ballot.is_joint() || ballot.sets.len() == 1)
            && ballot.ledgers().all(|ledger| self.pacemaker.view(ledger) == (ballot.term, ballot.round))
    }

    /// Whether a ballot is joint although a ledger has signed rival sets, or has made this replica hold too much.
    fn is_shunned(&self, ballot: &Ballot) -> bool {
        ballot.sets.len() > 1 && (self.cx.members.has_rivals() || self.quota.is_overdrawn())
    }

    /// Whether a ledger is solo, and orders only essential entries.
    fn is_thrifty(&self, ledger: LedgerId) -> bool {
        self.pacemaker.view(ledger).1 > 0 && self.quota.is_restricted(ledger)
    }

    /// Whether a snapshot is written that the validators in office could still certify.
    fn is_snapshot_pending(&self) -> bool {
        self.snapshots.uncertified().is_some_and(|written| written.header.draft.sets() == self.cx.sets().latest_ids())
    }

    fn review_quota(&mut self) {
        if self.quota.on_certified(self.snapshots.certified_height()) {
            self.chain.forget_dead();
        }
        self.quota.review(&self.cx, &mut self.outbox, self.chain.tree(), self.chain.blocks_with_quorums());
        if let Some(written) = self.snapshots.uncertified().filter(|_| !self.cx.mine().is_empty())
            && self.quota.take_snapshot_vote(self.cx.now.monotonic)
        {
            self.send_vote(written.statement());
        }
    }

    fn patience(&self) -> Duration {
        self.detector.patience(&self.cx)
    }

    /// How late this replica may be sent a ledger's blocks. It is zero unless it rests.
    fn lag(&self, ledger: LedgerId) -> Duration {
        self.overlay.lag(&self.cx, &self.ballot_of(ledger))
    }

    /// Runs a check of a peer's signatures, unless too many of them have been false lately.
    fn check_signatures<T>(&mut self, peer: Identity, check: impl FnOnce(&Self) -> Option<T>) -> Option<T> {
        let now = self.cx.now.monotonic;
        if self.peers.get(&peer).is_some_and(|peer| peer.forgiven_at > now + FALSEHOODS_MAX * FALSEHOOD_PENALTY) {
            return None;
        }
        let checked = check(self);
        if checked.is_none() {
            let peer = self.peers.entry(peer).or_default();
            peer.forgiven_at = peer.forgiven_at.max(now) + FALSEHOOD_PENALTY;
        }
        checked
    }

    fn log(&mut self, record: Record) -> Position {
        let record = match record {
            Record::Votes(votes) => {
                let best = self.cx.mine().iter().filter_map(|&ledger| self.chain.best(ledger));
                let polkas = leading::distinct(best.chain(self.stranded.polkas()));
                let sealed =
                    leading::distinct(self.cx.ledgers().iter().filter_map(|&ledger| self.chain.unverified(ledger)));
                Record::Voter { votes, lost: self.lost_ledgers(), polkas, sealed }
            }
            other => other,
        };
        self.replaying.unwrap_or_else(|| self.wal.append(&record, &mut self.disk))
    }
}
