//! What a replica knows of each ledger's chain: the executed blocks, the quorums on them, and what those decide.

use std::collections::BTreeMap;

use chimera_types::{Ballot, Frozen, Hash, Header, Height, Kind, LedgerId, Position, Quorum, SetId, Sets, Statement};

use super::acceptor::{Chains, Mark};
use super::certs::{Authenticated, Verified};
use super::tree::{Decision, Node, Tree};

/// For each combination of ledgers, so that none can crowd out another's.
const WAITING_MAX: usize = 256;

/// What is known of one ledger.
struct Side {
    /// The highest polka whose block is here, or a decision, which implies one.
    best: Option<Quorum>,
    /// The highest polka that is only authenticated.
    unverified: Option<Quorum>,
    /// The highest decision. Its block may not have arrived.
    decision: Option<Quorum>,
    /// The highest executed block that the ledger has decided.
    decided: (Height, Hash),
}

/// What a decision brings about, in order.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Consequence {
    /// It is `committed` if this is the last ledger to decide it.
    Decided { ledger: LedgerId, block: Hash, committed: bool },
    /// The ledger has decided two conflicting blocks, and so is beyond its fault bound.
    Forked(LedgerId),
    /// The blocks from `root` down to `above` may now be pruned.
    Settled { root: Hash, above: Height },
}

pub(crate) struct Chain {
    tree: Tree,
    sides: BTreeMap<LedgerId, Side>,
    /// The statements above the root with a quorum, and the ledgers of each. It saves checking one twice.
    known: BTreeMap<Statement, Vec<Vec<LedgerId>>>,
    /// Polkas and decisions whose block hasn't been executed.
    waiting: Vec<Verified>,
    /// The highest block that every ledger decided in one joint ballot, with that quorum. No ledger within its fault
    /// bound can still decide a block with an ancestor that forks below it.
    unanimous: Option<Quorum>,
    /// The highest block that every ledger's own chain records as such. Only then can't a Byzantine partner's side of
    /// a merge fork below it either.
    prunable: Option<(Height, Hash)>,
    /// `prunable` as of when the driver last finished with the blocks.
    released: Option<(Height, Hash)>,
    committed: Height,
    /// The highest block whose own quorums have given it overlap assurance.
    assured: Option<(Height, Hash)>,
}

impl Chains for Chain {
    fn extends(&self, ledger: LedgerId, block: &Hash, ancestor: &Hash) -> bool {
        self.tree.extends(ledger, block, ancestor)
    }

    fn decided(&self, ledger: LedgerId) -> (Height, Hash) {
        self.sides[&ledger].decided
    }

    fn polka(&self, ledger: LedgerId) -> Option<Mark> {
        Mark::of(&self.best(ledger)?.statement, ledger)
    }
}

/// Reading.
impl Chain {
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    pub fn best(&self, ledger: LedgerId) -> Option<&Quorum> {
        self.sides[&ledger].best.as_ref()
    }

    pub fn unverified(&self, ledger: LedgerId) -> Option<&Quorum> {
        self.sides[&ledger].unverified.as_ref()
    }

    pub fn decision(&self, ledger: LedgerId) -> Option<&Quorum> {
        self.sides[&ledger].decision.as_ref()
    }

    /// The highest polka and decision.
    pub fn highest_quorums(&self, ledger: LedgerId) -> impl Iterator<Item = &Quorum> {
        self.best(ledger).into_iter().chain(self.decision(ledger))
    }

    pub fn decided_heights(&self) -> impl Iterator<Item = (LedgerId, Height)> {
        self.sides.iter().map(|(&ledger, side)| (ledger, side.decided.0))
    }

    /// The height that all of a ballot's ledgers have decided.
    pub fn decided_in(&self, ballot: &Ballot) -> Height {
        ballot.ledgers().filter_map(|ledger| self.sides.get(&ledger)).map(|side| side.decided.0).min().unwrap_or(0)
    }

    /// The highest block that every ledger has decided.
    pub fn committed(&self) -> Height {
        self.committed
    }

    /// The highest block with overlap assurance, until that or a later one is committed.
    pub fn assured(&self) -> Option<&Node> {
        self.assured.filter(|(height, _)| *height > self.committed).and_then(|(_, block)| self.tree.get(&block))
    }

    /// The proof of that, which a replica can't get from a partner that has gone dark since.
    pub fn overlap_quorums(&self, sets: &Sets) -> impl Iterator<Item = &Quorum> {
        let quorums = self.assured().and_then(|node| node.overlap_quorums(sets));
        quorums.into_iter().flat_map(|(polka, decision)| [polka, &decision.quorum])
    }

    pub fn unanimous(&self) -> Option<&Quorum> {
        self.unanimous.as_ref()
    }

    pub fn unanimous_height(&self) -> Height {
        self.unanimous().map(|quorum| quorum.statement.height).max(self.prunable.map(|root| root.0)).unwrap_or(0)
    }

    pub fn waiting(&self) -> &[Verified] {
        &self.waiting
    }

    pub fn blocks_with_quorums(&self) -> impl Iterator<Item = Hash> {
        self.known.keys().map(|statement| statement.block)
    }

    /// Every polka of the ledger that has been seen above the root. A decision implies one.
    pub fn polkas(&self, ledger: LedgerId) -> impl Iterator<Item = Mark> {
        let own = self.known.iter().filter(move |(_, signers)| signers.iter().any(|ledgers| ledgers.contains(&ledger)));
        own.filter_map(move |(statement, _)| Mark::of(statement, ledger))
    }

    /// Whether a block lies under the ledger's best polka.
    pub fn has_polka(&self, ledger: LedgerId, block: &Hash) -> bool {
        self.polka(ledger).is_some_and(|best| self.tree.extends(ledger, &best.block, block))
    }

    /// Whether a polka higher than the best lacks its block.
    pub fn awaits_polka(&self, ledger: LedgerId) -> bool {
        self.waiting.iter().any(|cert| cert.ledgers().contains(&ledger) && self.would_raise(cert.statement(), ledger))
    }

    pub fn would_raise(&self, statement: &Statement, ledger: LedgerId) -> bool {
        Mark::of(statement, ledger) > self.polka(ledger)
    }

    /// Separate quorums of these ledgers don't count: only one of them all lets a joint block settle.
    pub fn knows(&self, statement: &Statement, ledgers: &[LedgerId]) -> bool {
        let covers = |known: &Vec<LedgerId>| ledgers.iter().all(|ledger| known.contains(ledger));
        self.known.get(statement).is_some_and(|known| known.iter().any(covers))
    }

    /// Whether a polka or decision of these ledgers would be worth a pairing.
    pub fn is_news(&self, statement: &Statement, ledgers: &[LedgerId]) -> bool {
        let is_open = self.tree.get(&statement.block).map_or(statement.height > self.tree.root().height(), |node| {
            !node.committed || statement.height > self.unanimous_height()
        });
        !self.knows(statement, ledgers) && (is_open || ledgers.iter().any(|&l| self.would_raise(statement, l)))
    }
}

/// Learning.
impl Chain {
    pub fn new(tree: Tree) -> Chain {
        let (root, ledgers) = (tree.root(), tree.root().draft().links.iter().map(|link| link.set.ledger));
        let side = || Side { best: None, unverified: None, decision: None, decided: (root.height(), root.hash) };
        let (sides, (known, waiting)) = (ledgers.map(|ledger| (ledger, side())).collect(), Default::default());
        Chain {
            tree,
            sides,
            known,
            waiting,
            unanimous: None,
            prunable: None,
            released: None,
            committed: 0,
            assured: None,
        }
    }

    fn side_mut(&mut self, ledger: LedgerId) -> &mut Side {
        self.sides.get_mut(&ledger).expect("a checked quorum has only the partition's ledgers")
    }

    /// Adds a block that has passed [`Tree::check_shape`] and been executed.
    pub fn insert(&mut self, node: Node) {
        assert!(node.draft().links.iter().all(|link| self.tree.contains(&link.parent)), "a block lacks a parent");
        assert!(!self.tree.contains(&node.hash), "a block is added twice, which would take back its decisions");
        self.tree.insert(node);
    }

    /// Returns whether it is the ledger's highest such.
    pub fn on_authenticated(&mut self, ledger: LedgerId, polka: &Authenticated) -> bool {
        let mark = |quorum: &Quorum| Mark::of(&quorum.statement, ledger);
        let is_higher = self.unverified(ledger).and_then(mark) < mark(polka.quorum());
        if is_higher {
            self.side_mut(ledger).unverified = Some(polka.quorum().clone());
        }
        is_higher
    }

    /// Takes what the log had of those.
    pub fn recall_unverified(&mut self, ledger: LedgerId, polka: Option<Quorum>) {
        self.side_mut(ledger).unverified = polka;
    }

    pub fn take_unverified(&mut self, ledger: LedgerId) -> Option<Quorum> {
        self.side_mut(ledger).unverified.take()
    }

    /// Notes that a polka or decision has been seen. Returns whether that takes room.
    pub fn remember(&mut self, cert: &Verified) -> bool {
        let is_kept = cert.statement().height >= self.tree.root().height();
        if is_kept {
            self.known.entry(cert.statement().clone()).or_default().push(cert.ledgers().to_vec());
        }
        is_kept
    }

    /// Raises the ledgers' highest quorums. A polka counts only once its block is here, since its voters needn't have
    /// synced that. (Rule 4.)
    pub fn raise(&mut self, cert: &Verified) {
        let (statement, is_decision) = (cert.statement(), cert.statement().kind == Kind::TwoA);
        assert!(is_decision || statement.kind == Kind::OneB, "only votes on blocks reach the chain");
        if self.is_at_false_height(statement) {
            return cert.ledgers().iter().for_each(|&ledger| self.retract(ledger, |_, other| other == statement));
        }
        for &ledger in cert.ledgers() {
            if (is_decision || self.tree.contains(&statement.block)) && self.would_raise(statement, ledger) {
                self.side_mut(ledger).best = Some(cert.quorum().clone());
            }
        }
    }

    fn is_at_false_height(&self, statement: &Statement) -> bool {
        self.tree.get(&statement.block).is_some_and(|node| node.height() != statement.height)
    }

    /// Forgets the quorums whose blocks can't be on their ledger's chain: those beyond their set's handover, and those
    /// above a partner's polka of a higher rank, which would extend a decided block. That a block is missing or fails to
    /// execute shows nothing, since the fault may be this replica's.
    ///
    /// In `mine` and on a base chain the second kind stays, since it shows validators that their disks were rolled back.
    pub fn drop_disproved(&mut self, sets: &Sets, mine: &[LedgerId]) {
        let is_disproved = |chain: &Chain, ledger: LedgerId, statement: &Statement| {
            let Some(mark) = Mark::of(statement, ledger) else { return false };
            let is_partner = sets.ledgers().len() > 1 && !mine.contains(&ledger);
            let is_later_and_lower = |best: Mark| best.rank > mark.rank && best.height < mark.height;
            mark.height > chain.decided(ledger).0
                && !chain.tree.contains(&mark.block)
                && (!sets.served_at(SetId { ledger, epoch: mark.rank.0 }, mark.height)
                    || (is_partner && chain.polka(ledger).is_some_and(is_later_and_lower)))
        };
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain(|cert| !cert.ledgers().iter().all(|&ledger| is_disproved(self, ledger, cert.statement())));
        self.waiting = waiting;
        for &ledger in sets.ledgers() {
            self.retract(ledger, |chain, statement| is_disproved(chain, ledger, statement));
        }
    }

    /// Replaces a ledger's highest quorums, if they have turned out false, with its highest other decision.
    fn retract(&mut self, ledger: LedgerId, is_false: impl Fn(&Chain, &Statement) -> bool) {
        let slots = [self.best(ledger), self.decision(ledger)];
        let are_false = slots.map(|slot| slot.is_some_and(|quorum| is_false(self, &quorum.statement)));
        if !are_false.contains(&true) {
            return;
        }
        let decisions = self.tree.get(&self.decided(ledger).1).into_iter().flat_map(|node| &node.decisions);
        let executed = decisions.filter(|decision| decision.ledgers.contains(&ledger)).map(|d| &d.quorum);
        let waiting = self.waiting.iter().filter(|other| other.ledgers().contains(&ledger)).map(Verified::quorum);
        let stands = |quorum: &&Quorum| quorum.statement.kind == Kind::TwoA && !is_false(self, &quorum.statement);
        let highest = executed.chain(waiting).filter(stands).max_by_key(|quorum| quorum.statement.height).cloned();
        let Side { best, decision, .. } = self.side_mut(ledger);
        let slots = [best, decision].into_iter().zip(are_false).filter(|&(_, is_false)| is_false);
        slots.for_each(|(slot, _)| slot.clone_from(&highest));
    }

    pub fn raise_decision(&mut self, cert: &Verified) {
        let counts = cert.statement().kind == Kind::TwoA && !self.is_at_false_height(cert.statement());
        for &ledger in cert.ledgers().iter().filter(|_| counts) {
            if self.decision(ledger).is_none_or(|old| old.statement.height <= cert.statement().height) {
                self.side_mut(ledger).decision = Some(cert.quorum().clone());
            }
        }
    }

    /// Keeps a quorum until its block is executed. Returns any other that was forgotten to make room.
    pub fn keep_waiting(&mut self, cert: Verified) -> Option<Verified> {
        let alike: Vec<_> = (0..self.waiting.len()).filter(|&i| self.waiting[i].ledgers() == cert.ledgers()).collect();
        // The lowest are needed to move at all, and the newest to know where to.
        let dropped = (alike.len() >= WAITING_MAX).then(|| self.waiting.remove(alike[WAITING_MAX / 2]));
        self.waiting.push(cert);
        dropped.filter(|dropped| self.known.remove(dropped.statement()).is_some())
    }

    /// Takes out the quorums whose blocks have been executed, and forgets those that no longer matter.
    pub fn take_ready(&mut self) -> Vec<Verified> {
        let Chain { tree, sides, waiting, .. } = self;
        let ready = waiting.extract_if(.., |cert| tree.contains(&cert.statement().block)).collect();
        let best_rank = |ledger: LedgerId| sides[&ledger].best.as_ref()?.statement.ballot.rank(ledger);
        waiting.retain(|cert| {
            let Statement { kind, ballot, height, .. } = cert.statement();
            let is_outranked = cert.ledgers().iter().all(|&ledger| ballot.rank(ledger) < best_rank(ledger));
            *height > tree.root().height() && !(*kind == Kind::OneB && is_outranked)
        });
        ready
    }

    /// A block can't be had, or is invalid.
    pub fn give_up_on(&mut self, block: &Hash) {
        self.waiting.retain(|cert| cert.statement().block != *block);
    }

    /// The executed block that a quorum is for, if the quorum names its height and sets.
    pub fn block_of(&self, cert: &Verified) -> Option<&Node> {
        let Statement { ballot, height, block, .. } = cert.statement();
        let has_set = |node: &Node, set| node.draft().links.iter().any(|link| link.set == set);
        self.tree
            .get(block)
            .filter(|node| node.height() == *height && ballot.sets.iter().all(|&set| has_set(node, set)))
    }

    /// Keeps a joint polka with its block, for a proof with overlap assurance.
    pub fn record_polka(&mut self, polka: &Verified) {
        assert!(polka.statement().kind == Kind::OneB && polka.is_complete() && self.block_of(polka).is_some());
        let node = self.tree.get_mut(&polka.statement().block).filter(|_| polka.statement().ballot.is_joint());
        if let Some(node) = node.filter(|node| node.overlap_through.is_none()) {
            node.joint_polka = Some(polka.quorum().clone());
        }
    }

    /// Keeps a logged decision with its executed block, if it hasn't counted for all of its ledgers.
    pub fn keep_if_doubted(&mut self, cert: Verified) {
        let Statement { kind, height, block, .. } = *cert.statement();
        if kind == Kind::TwoA && cert.ledgers().iter().any(|&ledger| self.decided(ledger).0 < height) {
            self.tree.get_mut(&block).into_iter().for_each(|node| node.doubted.push(cert.clone()));
        }
    }

    /// Those of them that a decision shows to be true, lowest first. Without them it would be the proof of all its ancestors,
    /// however many those are.
    pub fn confirmed_by(&self, cert: &Verified) -> Vec<Verified> {
        let mut confirmed = BTreeMap::<_, (&Node, Vec<LedgerId>)>::new();
        for &ledger in cert.ledgers() {
            let (block, (height, decided)) = (&cert.statement().block, self.decided(ledger));
            let path = self.tree.chain(ledger, block).skip(1).take_while(|node| node.height() > height);
            let mut doubted = path.filter(|node| !node.doubted.is_empty()).peekable();
            if doubted.peek().is_some() && self.tree.extends(ledger, block, &decided) {
                for node in doubted {
                    confirmed.entry((node.height(), node.hash)).or_insert((node, Vec::new())).1.push(ledger);
                }
            }
        }
        let all = confirmed.values().flat_map(|(node, ledgers)| node.doubted.iter().map(move |cert| (cert, ledgers)));
        all.filter_map(|(cert, ledgers)| cert.clone().narrowed_to(ledgers)).collect()
    }

    /// Decides an executed block and its ancestors, for each ledger of a quorum that is logged at `position`. (Rule 10.)
    pub fn record_decision(&mut self, cert: &Verified, position: Position) -> Vec<Consequence> {
        assert!(cert.statement().kind == Kind::TwoA && self.block_of(cert).is_some(), "only a 2a quorum decides");
        let (Statement { ballot, height, block, .. }, ledgers) = (cert.statement(), cert.ledgers());
        let decision = Decision { quorum: cert.quorum().clone(), ledgers: ledgers.to_vec(), position };
        self.tree.get_mut(block).into_iter().for_each(|node| node.decisions.push(decision.clone()));

        let (is_of_all, mut consequences) = (ledgers.len() == self.sides.len(), Vec::new());
        let overrules = is_of_all && ledgers.len() > 1 && *height > self.committed;
        ledgers.iter().for_each(|&ledger| self.decide(ledger, block, overrules, &mut consequences));
        let is_plain = self.tree.get(block).is_some_and(|node| node.committed && !node.draft().is_merge());
        if is_plain && is_of_all && ballot.is_joint() && *height > self.unanimous_height() {
            self.unanimous = Some(cert.quorum().clone());
        }
        if let Some(root) = self.next_root().filter(|&root| Some(root) > self.prunable) {
            let above = self.prunable.replace(root).map_or(0, |(height, _)| height);
            consequences.push(Consequence::Settled { root: root.1, above });
        }
        consequences
    }

    /// Of a ledger's forks the first one seen stands, until a newer quorum of every ledger `overrules` it. Otherwise this
    /// replica could never again commit or prune what the others do.
    fn decide(&mut self, ledger: LedgerId, through: &Hash, overrules: bool, consequences: &mut Vec<Consequence>) {
        let (height_before, decided) = self.decided(ledger);
        let extends = self.tree.extends(ledger, through, &decided);
        if !extends && self.tree.extends(ledger, &decided, through) {
            return;
        }
        consequences.extend((!extends).then_some(Consequence::Forked(ledger)));
        let undecided = |node: &&Node| !node.committed && !node.decided_through.contains_key(&ledger);
        let path = self.tree.chain(ledger, through).take_while(|node| (extends || overrules) && undecided(node));
        for block in path.map(|node| node.hash).collect::<Vec<_>>().into_iter().rev() {
            let node = self.tree.get_mut(&block).expect("the path is of executed blocks");
            node.decided_through.insert(ledger, *through);
            node.committed = node.decided_through.len() == self.sides.len();
            let (height, committed) = (node.height(), node.committed);
            assert!(height > height_before || !extends, "a ledger's decided block never goes back along its chain");
            self.side_mut(ledger).decided = (height, block);
            self.committed = self.committed.max(if committed { height } else { 0 });
            consequences.push(Consequence::Decided { ledger, block, committed });
        }
    }

    fn next_root(&self) -> Option<(Height, Hash)> {
        let (&ledger, first) = self.sides.first_key_value()?;
        if self.sides.len() == 1 {
            return Some(first.decided);
        }
        let bases = self.sides.values().map(|side| self.tree.get(&side.decided.1).map_or(0, |node| node.base));
        let base = Some(bases.min()?.min(self.committed)).filter(|&base| base > self.tree.root().height())?;
        let root = self.tree.chain(ledger, &first.decided.1).find(|node| node.height() <= base)?;
        (root.committed && root.height() == base && !root.draft().is_merge()).then_some((base, root.hash))
    }

    /// The blocks, lowest first, to which the quorums on `through` newly give overlap assurance.
    pub fn assure_by_overlap(&mut self, sets: &Sets, through: &Hash) -> Vec<Hash> {
        // A merge has nothing for readers to count, and must not displace the block that has.
        let is_open = |node: &&Node| !node.committed && !node.decisions.is_empty() && !node.draft().is_merge();
        if self.tree.get(through).filter(is_open).and_then(|node| node.overlap_quorums(sets)).is_none() {
            return Vec::new();
        }
        self.assured = self.assured.max(self.tree.get(through).map(|node| (node.height(), *through)));
        let is_new = |node: &&Node| !node.committed && !node.draft().is_merge() && node.overlap_through.is_none();
        let mut assured: Vec<_> =
            self.tree.chain(sets.ledgers()[0], through).take_while(is_new).map(|n| n.hash).collect();
        assured.reverse();
        for block in &assured {
            self.tree.get_mut(block).into_iter().for_each(|node| node.overlap_through = Some(*through));
        }
        assured
    }
}

/// Forgetting, and what others keep with a block.
impl Chain {
    /// The driver has finished with all blocks so far.
    pub fn release(&mut self) {
        self.released = self.prunable;
    }

    /// The block that may become the root now.
    pub fn due_root(&self) -> Option<(Height, Hash)> {
        self.released.filter(|(height, root)| *height > self.tree.root().height() && self.tree.contains(root))
    }

    /// Moves the root there, and returns the blocks that go.
    pub fn prune(&mut self) -> Vec<Node> {
        let Some((height, root)) = self.due_root() else { return Vec::new() };
        assert!(self.tree.get(&root).is_some_and(|node| node.committed), "only a committed block becomes the root");
        self.known.retain(|statement, _| statement.height >= height);
        self.tree.reroot(root)
    }

    /// Forgets the quorums on blocks that were refused or abandoned.
    pub fn forget_dead(&mut self) {
        let is_awaited = |statement: &Statement| self.waiting.iter().any(|cert| cert.statement() == statement);
        self.known.retain(|statement, _| self.tree.contains(&statement.block) || is_awaited(statement));
    }

    /// Starts over from a snapshot of a committed block.
    pub fn restart_at(&mut self, header: Header) {
        let root = (header.draft.height, header.hash());
        self.tree = Tree::rooted_at(root.1, header);
        (self.prunable, self.released, self.committed) = (Some(root), None, root.0);
        self.sides.values_mut().for_each(|side| side.decided = root);
        self.known.retain(|statement, _| self.waiting.iter().any(|cert| cert.statement() == statement));
    }

    /// Whether a block's proposal promised another.
    pub fn set_followed(&mut self, block: &Hash, followed: bool) {
        self.tree.get_mut(block).into_iter().for_each(|node| node.followed = followed);
    }

    pub fn set_unchecked(&mut self, block: &Hash) {
        self.tree.get_mut(block).into_iter().for_each(|node| node.unchecked = true);
    }

    pub fn take_frozen(&mut self, block: &Hash) -> Option<Box<dyn Frozen>> {
        self.tree.get_mut(block)?.frozen.take()
    }

    /// A block and then its decisions have been logged again, at these positions.
    pub fn relocate(&mut self, block: &Hash, positions: &[Position]) {
        let Some(Node { position, decisions, .. }) = self.tree.get_mut(block) else { return };
        let places = [position].into_iter().chain(decisions.iter_mut().map(|decision| &mut decision.position));
        places.zip(positions).for_each(|(place, position)| *place = *position);
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::testing::signed_by;
    use chimera_types::{Network, Scheme};

    use super::Consequence::*;
    use super::*;
    use crate::testing::{A, B, Forest, JOINT, NETWORK, joint_ballot, secret, set, solo_ballot, verified};

    fn decide(chain: &mut Chain, ballot: Ballot, block: Hash, voters: std::ops::Range<u8>) -> Vec<Consequence> {
        let height = chain.tree.get(&block).unwrap().height();
        chain.record_decision(&verified(Statement { kind: Kind::TwoA, ballot, height, block }, voters), 0)
    }

    #[test]
    fn a_quorum_decides_the_ancestors_too_and_the_last_ledger_commits() {
        let mut forest = Forest::new();
        let first = forest.joint(forest.root(), 0);
        let (second, mut chain) = (forest.joint(first, 0), Chain::new(forest.tree));
        let decided = |ledger, block, committed| Decided { ledger, block, committed };
        assert_eq!(
            decide(&mut chain, joint_ballot(0), second, 0..4),
            [decided(A, first, false), decided(A, second, false)]
        );
        assert_eq!(decide(&mut chain, joint_ballot(0), first, 0..8), [decided(B, first, true)]);
        assert_eq!((chain.decided(A).0, chain.committed(), chain.unanimous_height()), (2, 1, 1));
        assert_eq!(decide(&mut chain, solo_ballot(B, 1), second, 4..8), [decided(B, second, true)]);
        assert_eq!((chain.committed(), chain.unanimous_height()), (2, 1));
    }

    #[test]
    fn a_ledgers_second_fork_counts_only_under_a_quorum_of_every_ledger() {
        let mut forest = Forest::new();
        let (own, joint) = (forest.solo(B, forest.root(), 0), forest.joint(forest.root(), 0));
        let mut chain = Chain::new(forest.tree);
        decide(&mut chain, solo_ballot(B, 1), own, 4..8);
        assert_eq!(decide(&mut chain, joint_ballot(1), joint, 4..8), [Forked(B)]);
        assert_eq!(chain.decided(B).1, own);
        assert!(decide(&mut chain, joint_ballot(1), joint, 0..8).contains(&Decided {
            ledger: B,
            block: joint,
            committed: true
        }));
    }

    #[test]
    fn a_merge_does_not_displace_the_block_that_has_overlap_assurance() {
        let mut genesis = NETWORK.genesis().clone();
        genesis.ledgers[usize::from(B)].set = set(B, 0, 0..5);
        let sets = Sets::new(Network::with_scheme(genesis, Scheme::Simulated).unwrap(), JOINT);
        let mut forest = Forest::new();
        let bundles = forest.joint(forest.root(), 0);
        let solo = forest.solo(A, bundles, 0);
        let (merge, mut chain) = (forest.merge([solo, bundles], 0), Chain::new(forest.tree));
        for (term, block) in [(0, bundles), (1, merge)] {
            let height = chain.tree.get(&block).unwrap().height();
            let cert = |kind, voters: std::ops::Range<u8>| {
                let statement = Statement { kind, ballot: joint_ballot(term), height, block };
                Verified::check(&sets, &signed_by(&sets, statement, voters.map(secret))).unwrap()
            };
            chain.record_polka(&cert(Kind::OneB, 0..5));
            chain.record_decision(&cert(Kind::TwoA, 0..3), 0);
            chain.assure_by_overlap(&sets, &block);
            assert_eq!(chain.assured().map(|node| node.hash), Some(bundles));
        }
    }

    #[test]
    fn a_polka_counts_once_its_block_is_here_and_a_decision_at_once() {
        let mut chain = Chain::new(Forest::new().tree);
        for (kind, counts) in [(Kind::OneB, false), (Kind::TwoA, true)] {
            let cert = verified(Statement { kind, ballot: joint_ballot(0), height: 1, block: Hash::ZERO }, 0..8);
            chain.raise(&cert);
            chain.keep_waiting(cert);
            assert_eq!((chain.polka(A).is_some(), chain.awaits_polka(A)), (counts, !counts));
        }
    }
}
