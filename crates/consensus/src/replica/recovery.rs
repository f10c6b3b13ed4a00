//! Starting: replays the log, and then earns the right to vote.
//!
//! A restarted validator can't know that its disk is its latest. So it asks each ledger to decide a block with a new
//! nonce, without its help. All of its earlier votes are for blocks that don't extend that one, and none of those can
//! win a later ballot. It then sits out a window of heights, so that it never signs twice at one height. Only when the
//! ledger can't move without it does it trust its log, and then only if a quorum shows no vote that the log lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{
    Application, Block, Disk, Entry, Hash, Identity, Kind, LedgerId, Position, Quorum, SetId, Statement,
};

use super::reads::Reads;
use super::{Replica, Side};
use crate::acceptor::{Acceptor, Mark};
use crate::context::Context;
use crate::orphans::Whole;
use crate::tree::Tree;
use crate::{Config, Manifest, Note, Now, Output, Record, SideStatus, Standing, Status};

/// How long a ledger must have made no progress before a validator with an intact log stops waiting for it.
const PATIENCE: Duration = Duration::from_secs(3);
const QUERY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Start {
    /// The standing of each peer that has been heard since the start. It says nothing about a later set.
    witnesses: BTreeMap<SetId, BTreeMap<Identity, Standing>>,
    /// The markers that this replica has asked for.
    markers: BTreeMap<LedgerId, Hash>,
    /// Ledgers for which it votes on the strength of its log. What they decided last may live only in locks.
    trusted: BTreeSet<LedgerId>,
    since: Duration,
    query_at: Duration,
}

/// What the log says apart from blocks and their quorums.
#[derive(Default)]
struct Survey {
    acceptor: Acceptor,
    /// Every vote, not only the highest.
    votes: BTreeSet<(LedgerId, Mark)>,
    lost: Option<Vec<LedgerId>>,
    handovers: Vec<Arc<chimera_types::Handover>>,
    rivals: BTreeMap<LedgerId, Arc<chimera_types::Handover>>,
    manifests: Vec<Arc<Manifest>>,
    certificates: Vec<Quorum>,
    /// The blocks and quorums to replay, with their heights.
    chain: Vec<(Position, u64)>,
    /// The last sealed polka of each ledger.
    sealed: BTreeMap<LedgerId, Quorum>,
    unreadable: bool,
}

fn survey(disk: &mut impl Disk) -> Survey {
    let mut survey = Survey::default();
    for position in disk.recovered() {
        match Record::read(disk, position) {
            Some(Record::Block(block)) => survey.chain.push((position, block.header.draft.height)),
            Some(Record::Quorum(quorum)) if quorum.statement.kind == Kind::Snapshot => survey.certificates.push(quorum),
            Some(Record::Quorum(_) | Record::Payer(..)) => survey.chain.push((position, u64::MAX)),
            Some(Record::Votes(acceptor)) => {
                survey.votes.extend(acceptor.marks());
                survey.acceptor = acceptor;
            }
            Some(Record::Lost(ledgers)) => survey.lost = Some(ledgers),
            Some(Record::Handover(handover)) => survey.handovers.push(handover),
            Some(Record::Rival(rival)) => _ = survey.rivals.insert(rival.set.id.ledger, rival),
            Some(Record::Snapshot(manifest)) => survey.manifests.push(manifest),
            Some(Record::Born) => survey.lost = Some(Vec::new()),
            Some(Record::Sealed(polka)) => {
                survey.sealed.extend(polka.statement.ballot.ledgers().map(|l| (l, polka.clone())))
            }
            None => survey.unreadable = true,
        }
    }
    survey
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Opens a replica on a new application and a log, which it replays.
    ///
    /// An empty log is taken for a lost one. One with just [`Record::Born`] is intact, and may be an old copy like any other.
    pub fn open(config: Config, app: A, mut disk: D, now: Now) -> Replica<A, D> {
        let survey = survey(&mut disk);
        let damaged = survey.unreadable || disk.damaged();
        let (network, partition) = (config.network.clone(), config.partition);
        let ledgers = network.ledgers_of(partition).to_vec();
        let standing = |ledger: LedgerId| match &survey.lost {
            Some(lost) if !damaged && !lost.contains(&ledger) => Standing::Starting,
            _ => Standing::Lost,
        };
        let mut replica = Replica {
            outbox: Default::default(),
            app,
            disk,
            sides: ledgers
                .iter()
                .map(|&ledger| (ledger, Side::new(network.origin(partition), standing(ledger))))
                .collect(),
            next_step: now.monotonic,
            replaying: Some(0),
            acceptor: survey.acceptor.clone(),
            timeliness: Default::default(),
            refused: BTreeMap::new(),
            tree: Tree::at_origin(&network, partition),
            orphans: Default::default(),
            archive: Default::default(),
            tallies: Default::default(),
            peers: BTreeMap::new(),
            guests: BTreeMap::new(),
            ambient: Default::default(),
            learning: Default::default(),
            leads: BTreeMap::new(),
            pending: Default::default(),
            gossip: Default::default(),
            spending: Default::default(),
            relaying: Default::default(),
            backlogs: Default::default(),
            fetching: Default::default(),
            snapshots: Default::default(),
            reads: Reads::new(&config.nonce),
            start: Start { since: now.monotonic, ..Start::default() },
            cx: Context::new(config, now),
        };
        replica.outbox.mute(true);
        replica.replay(survey);
        replica.outbox.mute(false);
        replica.replaying = None;
        replica.log(Record::Lost(replica.lost_ledgers()));
        replica.report_start();
        replica
    }

    fn replay(&mut self, survey: Survey) {
        self.cx.members.restore(&survey.handovers, survey.rivals);
        for (ledger, side) in &mut self.sides {
            side.sealed = survey.sealed.get(ledger).cloned();
        }
        let mut manifests = survey.manifests;
        manifests.dedup();
        let whole = |disk: &mut D, manifest: &Manifest| manifest.pieces.iter().all(|hash| disk.has_piece(hash));
        for manifest in &manifests {
            let statement = manifest.statement();
            if let Some(quorum) = survey.certificates.iter().find(|quorum| quorum.statement == statement)
                && whole(&mut self.disk, manifest)
            {
                self.snapshots.set_certified(manifest.clone(), quorum.clone());
                self.on_snapshot_quorum(quorum.clone());
            }
        }
        // The certified snapshot comes first, since peers that fetch it need every block above it from this log.
        // If there has never been one, they need every block from the origin, and none was dropped.
        let certified = self.snapshots.certified_manifest();
        manifests.retain(|_| !survey.certificates.is_empty());
        certified
            .iter()
            .chain(manifests.iter().rev())
            .any(|manifest| whole(&mut self.disk, manifest) && self.restore(manifest));

        self.review_spending();
        let floor = self.tree.root().height();
        for (position, _) in survey.chain.into_iter().filter(|&(_, height)| height > floor) {
            self.replaying = Some(position);
            match Record::read(&mut self.disk, position) {
                Some(Record::Block(block)) => {
                    let known = |link: &chimera_types::Link| self.tree.contains(&link.parent);
                    let linked = block.header.draft.links.iter().all(known);
                    if let Some(whole) = Whole::check(block).filter(|whole| linked && !self.tree.contains(&whole.hash))
                    {
                        self.execute(whole, true);
                        self.apply_waiting();
                    }
                }
                Some(Record::Quorum(quorum)) => {
                    if let Ok(ledgers) = self.cx.sets().weigh(&quorum) {
                        self.learn(quorum, ledgers);
                    }
                    self.learning.reported = self.learning.prunable;
                    self.prune();
                }
                Some(Record::Payer(block, payer)) => self.change_payer(block, payer),
                _ => {}
            }
        }
        survey.votes.into_iter().for_each(|(ledger, vote)| self.timeliness.endorse(&self.tree, ledger, vote));
    }

    /// Tells the driver where each ledger stands, so that it can carry on with what the blocks so far have sent.
    fn report_start(&mut self) {
        for ledger in self.cx.ledgers().to_vec() {
            let hash = self.sides[&ledger].decided.1;
            if let Some(block) = self.block(&hash).filter(|_| self.proof(&hash).is_some()).cloned() {
                self.outbox.emit(Output::Decided { ledger, hash, block });
            }
            self.side_mut(ledger).pace = Default::default();
        }
        let ledgers = self.cx.ledgers().to_vec();
        self.on_new_ballots(&ledgers);
        self.start_snapshot();
    }

    pub(super) fn lost_ledgers(&self) -> Vec<LedgerId> {
        self.sides.iter().filter(|(_, side)| side.standing == Standing::Lost).map(|(&ledger, _)| ledger).collect()
    }

    /// Whether this replica has caught up with a ledger since it started, and so may answer clients about it.
    pub fn has_started(&self, ledger: LedgerId) -> bool {
        let fresh = self.reads.has_been_fresh(ledger);
        match self.cx.mine().contains(&ledger) {
            true => self.sides[&ledger].standing == Standing::Ready && (fresh || !self.start.trusted.contains(&ledger)),
            false => fresh,
        }
    }

    pub(super) fn on_witness(&mut self, from: Identity, sides: &[SideStatus]) {
        for side in sides {
            let starting = self.sides.get(&side.set.ledger).is_some_and(|own| own.standing == Standing::Starting);
            if starting && side.set == self.cx.sets().latest(side.set.ledger).id {
                self.start.witnesses.entry(side.set).or_default().insert(from, side.standing);
            }
        }
    }

    /// Looks in a peer's status for a vote of this key that the log doesn't have.
    pub(super) fn check_for_rollback(&mut self, status: &Status) {
        let unsure = |&ledger: &LedgerId| self.sides[&ledger].standing == Standing::Starting;
        let starting: Vec<_> = self.cx.ledgers().iter().copied().filter(unsure).collect();
        let unlogged = |statement: &Statement| {
            starting.iter().any(|&ledger| {
                let member = |set: &SetId| {
                    set.ledger == ledger && self.cx.sets().get(*set).is_none_or(|set| set.weight_of(&self.cx.me) > 0)
                };
                let votes = self.acceptor.votes(ledger);
                let logged = match statement.kind {
                    Kind::OneB => votes.voted,
                    Kind::TwoA => votes.lock,
                    Kind::Wish | Kind::Snapshot => return false,
                };
                statement.ballot.sets.iter().any(member) && Mark::of(statement, ledger) > logged
            })
        };
        let (network, key) = (&self.cx.config.network, self.cx.config.secret.vote_key());
        let signed = |quorum: &Quorum| {
            let me = self.cx.sets().signatories(quorum).ok().and_then(|voters| voters.index_of(&self.cx.me));
            me.is_some_and(|me| quorum.signers.contains(me)) && self.cx.sets().verify(quorum).is_ok()
        };
        let shown = status
            .your_vote
            .iter()
            .any(|vote| unlogged(&vote.statement) && vote.signed_by(&key, network, self.cx.config.partition))
            || status.quorums.iter().any(|quorum| unlogged(&quorum.statement) && signed(quorum));
        if shown {
            starting.iter().for_each(|&ledger| self.side_mut(ledger).standing = Standing::Lost);
            self.log(Record::Lost(self.lost_ledgers()));
            self.outbox.note(Note::RolledBack);
            self.outbox.emit(Output::Changed);
        }
    }

    fn marker(&self, ledger: LedgerId) -> Entry {
        Entry::Marker { ledger, nonce: self.cx.config.nonce, rejoin: true }
    }

    pub(super) fn look_for_nonce(&mut self, ledger: LedgerId, block: &Block) {
        let side = &self.sides[&ledger];
        if side.standing != Standing::Ready && side.resume_at.is_none() && block.entries.contains(&self.marker(ledger))
        {
            self.side_mut(ledger).resume_at = Some(block.header.draft.height + self.cx.config.timing.window);
        }
    }

    pub(super) fn advance_start(&mut self) {
        if self.cx.ledgers().iter().all(|&ledger| self.has_started(ledger)) {
            return;
        }
        let now = self.cx.now.monotonic;
        let query = now >= self.start.query_at;
        if query {
            self.start.query_at = now + QUERY_INTERVAL;
        }
        let mut unheard = Vec::new();
        for ledger in
            self.cx.ledgers().to_vec().into_iter().filter(|&ledger| !self.has_started(ledger)).collect::<Vec<_>>()
        {
            let side = &self.sides[&ledger];
            let votes = self.cx.mine().contains(&ledger);
            if !votes || side.standing == Standing::Ready {
                if query && (votes || self.cx.mine().is_empty() || self.reads.is_active(now)) {
                    self.begin_read();
                }
            } else if side.resume_at.is_some_and(|height| side.decided.0 >= height) {
                // Otherwise a peer could show a vote from before as proof of another rollback, at the next start.
                if let Some(decision) = side.decision.as_ref().and_then(|quorum| Mark::of(&quorum.statement, ledger)) {
                    self.acceptor.advance_to(ledger, decision);
                    self.log(Record::Votes(self.acceptor.clone()));
                }
                self.outbox.note(Note::Rejoined(ledger));
                self.resume(ledger);
            } else if side.standing == Standing::Starting && self.may_trust_log(ledger) {
                self.start.trusted.insert(ledger);
                self.resume(ledger);
                self.begin_read();
            } else if query {
                let heard = self.start.witnesses.get(&self.cx.sets().latest(ledger).id);
                let members = self.cx.sets().latest(ledger).validators.iter().map(|validator| validator.card.identity);
                let asks = side.standing == Standing::Starting && side.resume_at.is_none();
                unheard.extend(members.filter(|member| asks && heard.is_none_or(|heard| !heard.contains_key(member))));
                self.ask_to_rejoin(ledger);
            }
        }
        self.send_status(unheard, true);
    }

    fn ask_to_rejoin(&mut self, ledger: LedgerId) {
        let side = &self.sides[&ledger];
        // A leader that takes over after the marker may not know to pad, and is asked again.
        let padding = side.resume_at.is_some() && self.cx.now.monotonic < side.pace.progressed_at + PATIENCE / 3;
        let offered = self.start.markers.get(&ledger).is_some_and(|marker| self.pending.contains(marker));
        // When a whole set starts together, nobody needs a marker.
        let early = side.standing == Standing::Starting
            && self.acceptor.votes(ledger).voted.is_none()
            && self.cx.now.monotonic < self.start.since + QUERY_INTERVAL;
        if !(padding || early || offered)
            && self.has_caught_up(ledger)
            && let Ok(hash) = self.submit(self.marker(ledger))
        {
            self.start.markers.insert(ledger, hash);
        }
    }

    fn may_trust_log(&self, ledger: LedgerId) -> bool {
        let witness = |member: &Identity| self.start.witnesses.get(&self.cx.sets().latest(ledger).id)?.get(member);
        let placement = self.cx.members.placement_of(&[self.cx.sets().latest(ledger).id]).expect("it is the latest");
        let is_quorum = |counts: &dyn Fn(&Identity) -> bool| {
            let members = placement.members().enumerate().filter(|(_, member)| counts(member));
            !placement.committee.quorate(members.map(|(index, _)| index)).is_empty()
        };
        let heard = is_quorum(&|member| *member == self.cx.me || witness(member).is_some_and(|s| *s != Standing::Lost));
        let needed =
            !is_quorum(&|member| *member != self.cx.me && witness(member).is_none_or(|s| *s == Standing::Ready));
        let stalled = self.cx.now.monotonic >= self.start.since.max(self.sides[&ledger].pace.progressed_at) + PATIENCE;
        heard && self.has_caught_up(ledger) && (needed || stalled)
    }

    fn resume(&mut self, ledger: LedgerId) {
        self.side_mut(ledger).standing = Standing::Ready;
        self.start.witnesses.retain(|set, _| set.ledger != ledger);
        if let Some(marker) = self.start.markers.remove(&ledger) {
            self.pending.remove(&marker);
        }
        self.log(Record::Lost(self.lost_ledgers()));
        self.outbox.emit(Output::Changed);
    }
}
