//! Learns from quorums: views, polkas, decisions, and when the root may move.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{
    Application, Disk, Handover, Hash, Height, Identity, Kind, LedgerId, ProofError, Quorum, SetId, Statement,
};

use super::Replica;
use super::waypoints::Vouched;
use crate::acceptor::Mark;
use crate::tree::{Decision, Node, Tree};
use crate::{Message, Note, Output, Record};

/// For each combination of ledgers, so that none can crowd out another's.
const WAITING_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Learning {
    /// The statements above the root with a verified quorum, and the ledgers of each. It saves checking one twice.
    known: BTreeMap<Statement, Vec<Vec<LedgerId>>>,
    /// Verified polkas and decisions whose block hasn't been executed.
    pub waiting: Vec<(Quorum, Vec<LedgerId>)>,
    pub waypoints: Vec<Vouched>,
    /// The highest block that every ledger decided in one joint ballot, with that quorum. No ledger within its fault
    /// bound can still decide a block with an ancestor that forks below it.
    pub unanimous: Option<Quorum>,
    /// The highest block that every ledger's own chain records as such. Only then can't a Byzantine partner's side of
    /// a merge fork below it either.
    pub prunable: Option<(Height, Hash)>,
    /// `prunable` as of the last outputs taken, whose blocks the driver has finished with.
    pub reported: Option<(Height, Hash)>,
    pub committed: Height,
}

impl Learning {
    /// Separate quorums of these ledgers don't count: only one of them all lets a joint block settle.
    fn knows(&self, statement: &Statement, ledgers: &[LedgerId]) -> bool {
        let covers = |known: &Vec<LedgerId>| ledgers.iter().all(|ledger| known.contains(ledger));
        self.known.get(statement).is_some_and(|known| known.iter().any(covers))
    }

    pub fn unanimous_height(&self) -> Height {
        self.unanimous.as_ref().map(|quorum| quorum.statement.height).max(self.prunable.map(|root| root.0)).unwrap_or(0)
    }

    pub fn blocks_with_quorums(&self) -> impl Iterator<Item = Hash> {
        self.known.keys().map(|statement| statement.block)
    }

    /// Forgets the quorums on blocks that were refused or abandoned.
    pub fn forget_dead(&mut self, tree: &Tree) {
        let awaited = |statement: &Statement| self.waiting.iter().any(|(quorum, _)| quorum.statement == *statement);
        self.known.retain(|statement, _| tree.contains(&statement.block) || awaited(statement));
    }

    pub fn restart_at(&mut self, height: Height, root: Hash) {
        (self.prunable, self.reported, self.committed) = (Some((height, root)), None, height);
        self.known.retain(|statement, _| self.waiting.iter().any(|(quorum, _)| quorum.statement == *statement));
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn on_quorums(&mut self, from: Identity, quorums: &[Quorum]) {
        quorums.iter().for_each(|quorum| self.on_quorum(from, quorum.clone()));
    }

    pub(super) fn on_quorum(&mut self, from: Identity, mut quorum: Quorum) {
        if !self.cx.members.unwrap_enclosed(&mut quorum) {
            return self.prompt(from);
        }
        let ledgers = match self.cx.sets().weigh(&quorum) {
            Ok(ledgers) => ledgers,
            Err(ProofError::UnknownSet(_)) => return self.prompt(from),
            Err(_) => return,
        };
        if quorum.statement.kind != Kind::TwoA && !self.is_of_every_ledger(&quorum) {
            return;
        }
        let trusted = self.trusted(&quorum.statement, &ledgers);
        let shows_view = trusted.len() < ledgers.len() && self.shows_newer_view(&quorum.statement);
        let is_news = shows_view || (!trusted.is_empty() && self.is_news(&quorum.statement, &trusted));
        if !is_news || self.quota.payer_of_quorum(&quorum, &ledgers).is_none() || !self.cx.members.can_afford(&quorum) {
            return;
        }
        if self.check_signatures(from, |replica| replica.cx.sets().verify(&quorum).ok()).is_none() {
            return self.outbox.send([from], Message::Spoiled(quorum.statement));
        }
        self.fetching.hint(from);
        self.learn(quorum, ledgers);
    }

    /// Whether the signers are a quorum of all the ballot's sets, even of one that has since handed over below that height.
    /// The other ledgers may still be locked on such a polka, or need such a snapshot.
    pub(super) fn is_of_every_ledger(&self, quorum: &Quorum) -> bool {
        let ballot = &quorum.statement.ballot;
        self.cx
            .sets()
            .signatories(quorum)
            .is_ok_and(|voters| voters.quorate(quorum.signers.iter()).len() == ballot.sets.len())
    }

    /// Those of a quorum's ledgers whose word on its block counts. What is in this replica's own log did at the time.
    fn trusted(&mut self, statement: &Statement, ledgers: &[LedgerId]) -> Vec<LedgerId> {
        let exempt = self.replaying.is_some() || !matches!(statement.kind, Kind::OneB | Kind::TwoA);
        let sets = statement.ballot.sets.iter().filter(|set| ledgers.contains(&set.ledger));
        let counts = |set: &&SetId| exempt || self.ancestry.trusts(&self.cx, &self.tree, **set, &statement.block);
        sets.filter(counts).map(|set| set.ledger).collect()
    }

    /// A retired set's polka on an abandoned block may be the ticket that others have followed.
    fn shows_newer_view(&self, statement: &Statement) -> bool {
        statement.kind == Kind::OneB && self.pacemaker.is_ahead(&statement.ballot)
    }

    fn is_news(&self, statement: &Statement, ledgers: &[LedgerId]) -> bool {
        let unknown = !self.learning.knows(statement, ledgers);
        let open = self.tree.get(&statement.block).map_or(statement.height > self.tree.root().height(), |node| {
            !node.committed || statement.height > self.learning.unanimous_height()
        });
        let raises = |&ledger: &LedgerId| Mark::of(statement, ledger) > self.best(ledger);
        match statement.kind {
            Kind::Wish => self.pacemaker.is_news(&self.cx, &statement.ballot),
            Kind::Snapshot => !self.cx.mirrors && self.snapshots.is_news(statement),
            Kind::OneB | Kind::TwoA => unknown && (open || ledgers.iter().any(raises)),
        }
    }

    pub(super) fn best(&self, ledger: LedgerId) -> Option<Mark> {
        Mark::of(&self.sides[&ledger].best.as_ref()?.statement, ledger)
    }

    /// Takes in a verified quorum of `ledgers`.
    pub(super) fn learn(&mut self, quorum: Quorum, ledgers: Vec<LedgerId>) {
        self.check_signers(&quorum);
        let statement = &quorum.statement;
        let Some(payer) = self.quota.payer_of_quorum(&quorum, &ledgers) else { return };
        match statement.kind {
            Kind::Snapshot => return self.on_snapshot_quorum(quorum),
            Kind::Wish => return self.follow_view(&quorum, &ledgers, payer),
            Kind::OneB | Kind::TwoA => {}
        }
        let (signers, ledgers) = (&ledgers, self.trusted(statement, &ledgers));
        if ledgers.len() < signers.len() && self.shows_newer_view(statement) {
            self.follow_view(&quorum, signers, payer);
        }
        if ledgers.is_empty() || self.learning.knows(statement, &ledgers) {
            return;
        }
        let is_remembered = statement.height >= self.tree.root().height();
        if is_remembered {
            self.learning.known.entry(statement.clone()).or_default().push(ledgers.clone());
            self.quota.charge_for_quorum(payer, &quorum);
        }
        self.follow_view(&quorum, &ledgers, payer);
        // One that isn't remembered is news each time, and aggregators that disagree on the route would pass it round for ever.
        if is_remembered && !self.tallies.was_passed_on(statement) {
            self.announce(&quorum, &ledgers);
        }
        for &ledger in &ledgers {
            if Mark::of(statement, ledger) > self.best(ledger) {
                self.pacemaker.on_polka(&self.cx, ledger);
            }
            let side = self.side_mut(ledger);
            if statement.kind == Kind::TwoA
                && side.decision.as_ref().is_none_or(|old| old.statement.height <= statement.height)
            {
                side.decision = Some(quorum.clone());
            }
        }
        if self.tree.contains(&statement.block) {
            return self.apply(quorum, ledgers);
        }
        if statement.kind == Kind::TwoA {
            self.raise_best(&quorum, &ledgers);
        }
        let alike = self.learning.waiting.iter().enumerate().filter(|(_, (_, others))| *others == ledgers);
        let alike: Vec<_> = alike.map(|(index, _)| index).collect();
        if alike.len() >= WAITING_MAX {
            // The lowest are needed to move at all, and the newest to know where to.
            let (dropped, _) = self.learning.waiting.remove(alike[WAITING_MAX / 2]);
            if self.learning.known.remove(&dropped.statement).is_some() {
                self.quota.refund_quorum(&dropped, &ledgers);
            }
        }
        self.learning.waiting.push((quorum, ledgers));
    }

    /// Passes a polka or decision on to subscribers and, from a hub, to its region.
    pub(super) fn announce(&mut self, quorum: &Quorum, ledgers: &[LedgerId]) {
        let statement = &quorum.statement;
        let node = self.tree.get(&statement.block);
        let (followed, polka) = node.map_or((false, None), |node| (node.followed, node.joint_polka.clone()));
        let partial = ledgers.len() < statement.ballot.sets.len();
        let mut to = Vec::new();
        // Validators spend a pairing on a decision only when no later proposal will bring them one.
        if statement.kind == Kind::OneB || partial || !followed {
            for ledger in statement
                .ballot
                .ledgers()
                .filter(|&ledger| self.overlay.route(ledger).aggregators.contains(&self.cx.me))
            {
                let ballot = self.ballot_of(ledger);
                let placement = if statement.kind == Kind::OneB {
                    self.cx.members.placement(&ballot)
                } else {
                    self.cx.members.everyone()
                };
                let route = self.overlay.route(ledger);
                to = route.audience(placement, &self.cx.me);
                to.retain(|member| statement.kind != Kind::OneB || !route.lets_rest(placement, member));
            }
        }
        self.proposer.on_quorum(&self.cx, statement);
        if statement.kind == Kind::OneB {
            self.mempool.on_polka(&self.cx, &statement.block);
            self.send_sealed(quorum, &mut to);
        } else {
            to.extend(self.followers.subscribers(false));
            if let Some(polka) = polka.filter(|_| partial) {
                self.outbox.send(self.followers.subscribers(false).collect::<Vec<_>>(), Message::Quorum(polka));
            }
        }
        self.outbox.send(to, Message::Quorum(quorum.clone()));
    }

    pub(super) fn apply_waiting(&mut self) {
        let root = self.tree.root().height();
        let tree = &self.tree;
        let ready: Vec<_> =
            self.learning.waiting.extract_if(.., |(quorum, _)| tree.contains(&quorum.statement.block)).collect();
        let best_rank = |ledger: LedgerId| self.sides[&ledger].best.as_ref()?.statement.ballot.rank(ledger);
        self.learning.waiting.retain(|(Quorum { statement, .. }, ledgers)| {
            let is_outranked = ledgers.iter().all(|&ledger| statement.ballot.rank(ledger) < best_rank(ledger));
            statement.height > root && !(statement.kind == Kind::OneB && is_outranked)
        });
        self.learning.waypoints.retain(|waypoint| waypoint.height > root && !tree.contains(&waypoint.block));
        for (quorum, ledgers) in ready {
            self.apply(quorum, ledgers);
        }
    }

    /// A polka counts only once its block is here. Its voters needn't have synced that, so it may be lost for good.
    fn raise_best(&mut self, quorum: &Quorum, ledgers: &[LedgerId]) {
        for &ledger in ledgers {
            if Mark::of(&quorum.statement, ledger) > self.best(ledger) {
                self.side_mut(ledger).best = Some(quorum.clone());
            }
        }
    }

    /// Whether a polka higher than the best lacks its block.
    pub(super) fn awaits_polka(&self, ledger: LedgerId) -> bool {
        let is_higher = |(quorum, ledgers): &(Quorum, Vec<_>)| {
            ledgers.contains(&ledger) && Mark::of(&quorum.statement, ledger) > self.best(ledger)
        };
        self.learning.waiting.iter().any(is_higher)
    }

    /// Acts on a polka or decision whose block is in the tree.
    fn apply(&mut self, quorum: Quorum, ledgers: Vec<LedgerId>) {
        self.raise_best(&quorum, &ledgers);
        let Statement { kind, block: hash, height, ballot } = quorum.statement.clone();
        let fits = |node: &&mut Node| {
            node.height() == height && ballot.sets.iter().all(|set| node.draft().sets().contains(set))
        };
        let Some(node) = self.tree.get_mut(&hash).filter(fits) else { return };
        if kind == Kind::OneB {
            if ledgers.len() < ballot.sets.len() {
                return;
            }
            if ballot.is_joint() && node.overlap_through.is_none() {
                node.joint_polka = Some(quorum.clone());
            }
            // Once a validator has reported its lock to a new leader, only that leader may ask it for a lower 2a.
            let current = |&ledger: &LedgerId| {
                !self.cx.mine().contains(&ledger) || self.pacemaker.view(ledger) == (ballot.term, ballot.round)
            };
            if ledgers.iter().all(current) && !self.tallies.was_passed_on(&quorum.statement) {
                self.lock_on(&quorum.statement, Record::Quorum(quorum.clone()));
            }
        } else {
            let next_sets = node.next_sets.clone();
            let header = node.block.header.clone();
            let position = self.log(Record::Quorum(quorum.clone()));
            let decision = Decision { quorum: quorum.clone(), ledgers: ledgers.clone(), position };
            if let Some(node) = self.tree.get_mut(&hash) {
                node.decisions.push(decision);
            }
            let overrules = ledgers.len() > 1 && ledgers == self.cx.ledgers() && height > self.learning.committed;
            ledgers.iter().for_each(|&ledger| self.decide(ledger, hash, overrules));
            let committed = self.tree.get(&hash).is_some_and(|node| node.committed);
            let unanimous = committed && ballot.is_joint() && ledgers == self.cx.ledgers() && !header.draft.is_merge();
            if unanimous && height > self.learning.unanimous_height() {
                self.learning.unanimous = Some(quorum.clone());
            }
            if let Some(root) = self.next_root().filter(|&root| Some(root) > self.learning.prunable) {
                let old = self.learning.prunable.replace(root);
                self.quota.on_settled(&self.tree.ancestry([root.1], old.map_or(0, |(height, _)| height)));
            }
            for set in next_sets.into_iter().filter(|set| ledgers.contains(&set.id.ledger)) {
                self.adopt_handover(&Arc::new(Handover { set, header: header.clone(), decision: quorum.clone() }));
            }
        }
        self.assure_by_overlap(hash);
    }

    fn next_root(&self) -> Option<(Height, Hash)> {
        let (ledger, tip) = (self.cx.ledgers()[0], self.sides[&self.cx.ledgers()[0]].decided);
        if self.cx.ledgers().len() == 1 {
            return Some(tip);
        }
        let bases = self.sides.values().map(|side| self.tree.get(&side.decided.1).map_or(0, |node| node.base));
        let base = Some(bases.min()?.min(self.learning.committed)).filter(|&base| base > self.tree.root().height())?;
        let root = self.tree.chain(ledger, &tip.1).find(|node| node.height() <= base)?;
        (root.committed && root.height() == base && !root.draft().is_merge()).then_some((base, root.hash))
    }

    /// `ledger` has a quorum on `through`, which decides it and its ancestors.
    ///
    /// Of a ledger's forks the first one seen stands, until a newer quorum of every ledger `overrules` it. Otherwise this
    /// replica could never again commit or prune what the others do.
    fn decide(&mut self, ledger: LedgerId, through: Hash, overrules: bool) {
        let decided = self.sides[&ledger].decided.1;
        if !self.tree.extends(ledger, &through, &decided) {
            if self.tree.extends(ledger, &decided, &through) {
                return;
            }
            self.outbox.note(Note::LedgerForked(ledger));
            if !overrules {
                return;
            }
        }
        let undecided = |node: &&Node| !node.committed && !node.decided_through.contains_key(&ledger);
        let path = self.tree.chain(ledger, &through).take_while(undecided);
        for hash in path.map(|node| node.hash).collect::<Vec<_>>().into_iter().rev() {
            let Some(node) = self.tree.get_mut(&hash) else { continue };
            node.decided_through.insert(ledger, through);
            node.committed = node.decided_through.len() == self.cx.ledgers().len();
            let (block, committed) = (node.block.clone(), node.committed);
            self.mempool.on_decided(node, ledger);
            self.verdicts.on_decided(&block.header.draft);
            self.quota.on_decided(node);
            self.app.decide(ledger, &hash);
            self.side_mut(ledger).decided = (block.header.draft.height, hash);
            self.look_for_nonce(ledger, &block);
            self.on_progress(ledger, &block, committed);
            self.outbox.emit(Output::Decided { ledger, hash, block: block.clone() });
            if committed {
                self.learning.committed = self.learning.committed.max(block.header.draft.height);
                self.outbox.emit(Output::Committed { hash, block });
            }
        }
    }

    fn assure_by_overlap(&mut self, through: Hash) {
        let Some(node) = self.tree.get(&through).filter(|node| !node.committed && !node.decisions.is_empty()) else {
            return;
        };
        if node.overlap_quorums(self.cx.sets()).is_none() {
            return;
        }
        let new = |node: &&Node| !node.committed && !node.draft().is_merge() && node.overlap_through.is_none();
        let assured: Vec<_> =
            self.tree.chain(self.cx.ledgers()[0], &through).take_while(new).map(|node| node.hash).collect();
        for hash in assured.into_iter().rev() {
            let Some(node) = self.tree.get_mut(&hash) else { continue };
            node.overlap_through = Some(through);
            let block = node.block.clone();
            self.outbox.emit(Output::Overlap { hash, block });
        }
    }

    /// Moves the root up, and what lies below it into the archive.
    pub(super) fn prune(&mut self) {
        let old = self.tree.root().height();
        let Some((height, root)) =
            self.learning.reported.filter(|&(height, root)| height > old && self.tree.contains(&root))
        else {
            return;
        };
        let settled = self.tree.ancestry([root], old);
        // Below a merge, a block may be no root for the blocks that follow.
        let frozen = settled.iter().take_while(|node| !node.draft().is_merge()).find(|node| node.frozen.is_some());
        let frozen = frozen.map(|node| node.hash);
        for node in settled.iter().rev() {
            self.archive.add_block(node.height(), node.hash, node.position);
            node.decisions.iter().for_each(|decision| self.archive.add_decision(node.height(), decision.position));
        }
        if let Some(hash) = frozen {
            self.queue_snapshot(hash);
        }
        self.quota.on_pruned(&self.tree.reroot(root));
        self.app.prune(&root);
        self.orphans.drop_up_to(height);
        self.timeliness.forget_below(height);
        self.stranded.drop_up_to(height);
        self.learning.known.retain(|statement, _| statement.height >= height);
        for side in self.sides.values_mut().filter(|side| !self.tree.contains(&side.latest)) {
            side.latest = side.decided.1;
        }
    }
}
