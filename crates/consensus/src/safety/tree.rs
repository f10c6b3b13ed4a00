//! The executed blocks above the root, and what is known about each.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{
    Block, Concerns, Draft, Entry, Frozen, Hash, Header, Height, LedgerId, Link, Network, PartitionId, Position, Proof,
    Quorum, Results, SetId, Sets, ValidatorSet,
};

use super::certs::Verified;

#[derive(Clone)]
pub(crate) struct Decision {
    pub quorum: Quorum,
    /// The ledgers whose quorum it is.
    pub ledgers: Vec<LedgerId>,
    pub position: Position,
}

pub(crate) struct Node {
    pub hash: Hash,
    pub block: Arc<Block>,
    pub position: Position,
    pub entry_hashes: Vec<Hash>,
    pub next_sets: Vec<Arc<ValidatorSet>>,
    pub frozen: Option<Box<dyn Frozen>>,
    pub concerns: Concerns,
    pub joint_polka: Option<Quorum>,
    pub decisions: Vec<Decision>,
    /// Logged decisions by retired sets, which count only once the block is known to lead to their handover.
    pub doubted: Vec<Verified>,
    /// For each ledger that has decided this block, the block that holds its quorum.
    pub decided_through: BTreeMap<LedgerId, Hash>,
    /// The block that holds the polka and quorum which give this one overlap assurance.
    pub overlap_through: Option<Hash>,
    pub committed: bool,
    /// The highest block that this one's ancestors record as decided by every ledger in one ballot.
    /// A merge on top of this block may bring in nothing that forks below that height.
    pub base: Height,
    /// Its proposal promised another, which will bring the news of this one's decision.
    pub followed: bool,
    /// It came with every ledger's decision, so the signatures of its entries weren't verified.
    pub unchecked: bool,
}

impl Node {
    pub fn new(hash: Hash, block: Arc<Block>, position: Position) -> Node {
        Node {
            hash,
            block,
            position,
            entry_hashes: Vec::new(),
            next_sets: Vec::new(),
            frozen: None,
            concerns: Concerns::default(),
            joint_polka: None,
            decisions: Vec::new(),
            doubted: Vec::new(),
            decided_through: BTreeMap::new(),
            overlap_through: None,
            committed: false,
            base: 0,
            followed: false,
            unchecked: false,
        }
    }

    pub fn draft(&self) -> &Draft {
        &self.block.header.draft
    }

    pub fn height(&self) -> Height {
        self.draft().height
    }

    /// Validators spend a pairing on a decision only if no later proposal will bring them one, or they have something to carry.
    pub fn decision_can_wait(&self) -> bool {
        self.followed && !self.concerns.is_urgent
    }

    /// Whether only those who carry what a base chain's block sends need a proof of its decision before the next proposals
    /// bring one. The others need only know of it, to vote on the imports.
    pub fn only_carriers_need_decision(&self) -> bool {
        let Concerns { is_urgent, opens_side, changes_keys, .. } = self.concerns;
        self.followed && is_urgent && !(opens_side || changes_keys)
    }

    /// Where the log has this block and its decisions.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        std::iter::once(self.position).chain(self.decisions.iter().map(|decision| decision.position))
    }

    pub fn hands_over(&self, ledger: LedgerId) -> bool {
        self.next_sets.iter().any(|set| set.id.ledger == ledger)
    }

    /// The link that a child of this block has on a ledger's chain.
    pub fn child_link(&self, ledger: LedgerId) -> Option<Link> {
        let mut set = self.draft().link(ledger)?.set;
        set.epoch += u32::from(self.hands_over(ledger));
        Some(Link { set, parent: self.hash })
    }

    /// The same for a child under `set`, if it can have one. Any set can begin a side at an opened partition's origin.
    pub fn child_link_under(&self, set: SetId) -> Option<Link> {
        let link = self.child_link(set.ledger).filter(|link| link.set == set || link.set.is_unknown())?;
        (!set.is_unknown()).then_some(Link { set, ..link })
    }

    /// The sets with which this block begins sides.
    pub fn openings(&self) -> impl Iterator<Item = &Arc<ValidatorSet>> {
        self.block.entries.iter().map_while(|entry| if let Entry::Opening(set) = entry { Some(set) } else { None })
    }

    /// The joint polka, unless a handover has disowned it, and a decision from its ballot by a ledger that is connected
    /// to all the others.
    pub fn overlap_quorums(&self, sets: &Sets) -> Option<(&Quorum, &Decision)> {
        let (polka, committee) = (self.joint_polka.as_ref()?, sets.committee(&self.draft().sets()).ok()?);
        let anchored = |decision: &&Decision| {
            decision.quorum.statement.ballot == polka.statement.ballot
                && decision.ledgers.iter().any(|ledger| committee.anchors().contains(ledger))
        };
        let decision = self.decisions.iter().find(anchored)?;
        sets.weigh(polka).is_ok_and(|ledgers| ledgers == sets.ledgers()).then_some((polka, decision))
    }
}

pub(crate) struct Tree {
    root: Hash,
    nodes: BTreeMap<Hash, Node>,
}

impl Tree {
    pub fn at_origin(network: &Network, partition: PartitionId) -> Tree {
        let link = |&ledger: &LedgerId| Link { set: network.set_at_origin(partition, ledger).id, parent: Hash::ZERO };
        let links = network.ledgers_of(partition).iter().map(link).collect();
        let draft = Draft { partition, height: 0, links, time_ms: 0, settled: 0, body: Hash::ZERO };
        let results = Results { outcomes: Hash::ZERO, outcome_count: 0, channels: Hash::ZERO, handovers: Vec::new() };
        Tree::rooted_at(network.origin(partition), Header { draft, results })
    }

    pub fn rooted_at(root: Hash, header: Header) -> Tree {
        let node = Node { committed: true, ..Node::new(root, Arc::new(Block { header, entries: Vec::new() }), 0) };
        Tree { root, nodes: BTreeMap::from([(root, node)]) }
    }

    pub fn root(&self) -> &Node {
        &self.nodes[&self.root]
    }

    pub fn get(&self, hash: &Hash) -> Option<&Node> {
        self.nodes.get(hash)
    }

    pub(super) fn get_mut(&mut self, hash: &Hash) -> Option<&mut Node> {
        self.nodes.get_mut(hash)
    }

    pub fn contains(&self, hash: &Hash) -> bool {
        self.nodes.contains_key(hash)
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values()
    }

    pub fn insert(&mut self, mut node: Node) {
        let parents = node.draft().links.iter().filter_map(|link| self.get(&link.parent));
        let inherited = parents.map(|parent| parent.base).max().unwrap_or(0);
        node.base = if self.raises_base(node.draft()) { node.draft().settled } else { inherited };
        self.nodes.insert(node.hash, node);
    }

    /// The checks that depend only on the block and its parents.
    pub fn check_shape(&self, draft: &Draft, entries: &[Entry]) -> Result<(), String> {
        let ensure = |holds: bool, problem: &str| if holds { Ok(()) } else { Err(problem.to_string()) };
        let root = self.root().draft();
        let joint = draft.links.iter().map(|link| link.set.ledger).eq(root.links.iter().map(|link| link.set.ledger));
        ensure(draft.partition == root.partition && (joint || draft.links.len() == 1), "it is for other ledgers")?;
        let mut parents = Vec::new();
        for link in &draft.links {
            let parent = self.get(&link.parent).ok_or("a parent is missing")?;
            ensure(parent.child_link_under(link.set) == Some(*link), "a link names the wrong set or chain")?;
            parents.push(parent.draft());
        }
        ensure(parents.iter().map(|parent| parent.height + 1).max() == Some(draft.height), "its height is wrong")?;
        ensure(self.time_floor_ms(&draft.links) <= draft.time_ms, "it is older than its chain")?;
        let settled = if draft.is_merge() {
            entries.is_empty() && parents.iter().map(|parent| parent.settled).min() == Some(draft.settled)
        } else if joint && parents[0].is_merge() {
            draft.settled == parents[0].height
        } else {
            (parents[0].settled..draft.height).contains(&draft.settled)
        };
        ensure(settled, "it settles the wrong height, or is a merge with entries")
    }

    /// The sets that a block must begin with, as [`Entry::Opening`]: those of its sides that have had only merges.
    pub fn openings_due(&self, draft: &Draft) -> Vec<SetId> {
        let is_first = |link: &&Link| {
            let last = self.chain(link.set.ledger, &link.parent).find(|node| !node.draft().is_merge());
            last.is_some_and(|node| node.height() == 0)
        };
        let may_open = draft.partition.is_opened() && self.root().height() == 0 && !draft.is_merge();
        draft.links.iter().filter(|_| may_open).filter(is_first).map(|link| link.set).collect()
    }

    pub fn check_openings(&self, draft: &Draft, entries: &[Entry]) -> Result<(), String> {
        let due = self.openings_due(draft);
        let fits = |(at, entry): (usize, &Entry)| match entry {
            Entry::Opening(set) => due.get(at) == Some(&set.id) && set.check_shape().is_ok(),
            _ => at >= due.len(),
        };
        if entries.len() >= due.len() && entries.iter().enumerate().all(fits) {
            Ok(())
        } else {
            Err("it has the wrong openings".into())
        }
    }

    /// Whether a block is joint, and settles more than its parent without being the child of a merge.
    pub fn raises_base(&self, draft: &Draft) -> bool {
        let parent = self.get(&draft.links[0].parent).map(Node::draft);
        draft.links.len() == self.root().draft().links.len()
            && !draft.is_merge()
            && parent.is_some_and(|parent| !parent.is_merge() && parent.settled < draft.settled)
    }

    /// Whether every path down from a block passes through one block at its base.
    pub fn stands_on_base(&self, node: &Node) -> bool {
        let base = node.base.max(self.root().height());
        let links = self.ancestry([node.hash], base).into_iter().flat_map(|above| &above.draft().links);
        let mut feet = links.filter_map(|link| self.get(&link.parent)).filter(|parent| parent.height() <= base);
        feet.next().is_some_and(|first| first.height() == base && feet.all(|foot| foot.hash == first.hash))
    }

    /// The least time of a block with these links: that of the last block which its chains share. That is the parent,
    /// unless it is a merge, whose solo parents have times that only their own ledgers have checked.
    pub fn time_floor_ms(&self, links: &[Link]) -> u64 {
        let mut chains: Vec<_> =
            links.iter().map(|link| self.chain(link.set.ledger, &link.parent).peekable()).collect();
        while let Some(tips) = chains.iter_mut().map(|chain| chain.peek().copied()).collect::<Option<Vec<_>>>()
            && let Some(highest) = (0..tips.len()).max_by_key(|&index| tips[index].height())
        {
            if tips.iter().all(|tip| tip.hash == tips[0].hash) {
                return tips[0].draft().time_ms;
            }
            chains[highest].next();
        }
        self.root().draft().time_ms
    }

    /// A block and its ancestors on one ledger's chain, down to the root.
    pub fn chain(&self, ledger: LedgerId, from: &Hash) -> impl Iterator<Item = &Node> + Clone + use<'_> {
        let first = self.get(from).filter(|node| node.draft().link(ledger).is_some());
        std::iter::successors(first, move |node| self.get(&node.draft().link(ledger)?.parent))
    }

    pub fn extends(&self, ledger: LedgerId, block: &Hash, ancestor: &Hash) -> bool {
        self.get(ancestor).is_some_and(|ancestor| {
            let reached = self.chain(ledger, block).find(|node| node.height() <= ancestor.height());
            reached.is_some_and(|node| node.hash == ancestor.hash)
        })
    }

    /// These blocks and their ancestors on every chain that are higher than `above`, highest first.
    pub fn ancestry(&self, from: impl IntoIterator<Item = Hash>, above: Height) -> Vec<&Node> {
        let tips = from.into_iter().filter_map(|hash| self.get(&hash));
        let mut frontier: BTreeMap<_, _> = tips.map(|tip| ((tip.height(), tip.hash), tip)).collect();
        let mut found = Vec::new();
        while let Some((_, node)) = frontier.pop_last().filter(|((height, _), _)| *height > above) {
            found.push(node);
            let parents = node.draft().links.iter().filter_map(|link| self.get(&link.parent));
            frontier.extend(parents.map(|parent| ((parent.height(), parent.hash), parent)));
        }
        found
    }

    /// Makes `root` the root, and takes out every block with an ancestor that doesn't descend from it.
    pub fn reroot(&mut self, root: Hash) -> Vec<Node> {
        let mut old: Vec<Node> = std::mem::take(&mut self.nodes).into_values().collect();
        old.sort_by_key(Node::height);
        self.root = root;
        let mut removed = Vec::new();
        for node in old {
            if node.hash == root || node.draft().links.iter().all(|link| self.contains(&link.parent)) {
                self.nodes.insert(node.hash, node);
            } else {
                removed.push(node);
            }
        }
        removed
    }

    /// The strongest proof there is for a block.
    pub fn proof(&self, hash: &Hash, sets: &Sets) -> Option<Proof> {
        // A Byzantine ledger can disown its quorums with a false handover, and one bad quorum spoils a whole proof.
        let counts = |quorum: &Quorum, ledger| sets.weigh(quorum).is_ok_and(|ledgers| ledgers.contains(&ledger));
        let node = self.get(hash)?;
        let (mut quorums, mut descendants) = (Vec::<Quorum>::new(), BTreeMap::new());
        let mut add = |ledger: LedgerId, quorum: &Quorum| {
            let path = self.chain(ledger, &quorum.statement.block).take_while(|step| step.hash != *hash);
            descendants.extend(path.map(|step| ((step.height(), step.hash), &step.block.header)));
            if !quorums.contains(quorum) {
                quorums.push(quorum.clone());
            }
        };
        for (&ledger, through) in &node.decided_through {
            let decisions = self.get(through)?.decisions.iter().filter(|d| counts(&d.quorum, ledger));
            if let Some(decision) = decisions.max_by_key(|decision| decision.ledgers.len()) {
                add(ledger, &decision.quorum);
            }
        }
        if let Some(through) = node.overlap_through.filter(|_| !node.committed).and_then(|hash| self.get(&hash))
            && let Some((polka, decision)) = through.overlap_quorums(sets)
        {
            add(decision.ledgers[0], polka);
            add(decision.ledgers[0], &decision.quorum);
        }
        let descendants = descendants.into_values().cloned().collect();
        (!quorums.is_empty()).then(|| Proof { header: node.block.header.clone(), descendants, quorums })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{A, B, Forest};

    #[test]
    fn a_merge_extends_each_solo_block_on_its_own_chain_only_and_ignores_their_times() {
        let mut forest = Forest::new();
        let shared = forest.joint(forest.root(), 10);
        let solos = [A, B].map(|ledger| forest.solo(ledger, shared, 500));
        let merge = forest.merge(solos, 20);
        assert_eq!([A, B].map(|ledger| forest.tree.extends(ledger, &merge, &solos[0])), [true, false]);
        let draft = forest.node(merge).draft();
        assert_eq!(forest.tree.check_shape(draft, &[]), Ok(()));
        for wrong in [Draft { time_ms: 9, ..draft.clone() }, Draft { height: 4, ..draft.clone() }] {
            assert!(forest.tree.check_shape(&wrong, &[]).is_err());
        }
        assert!(forest.tree.check_shape(draft, &[Entry::SnapshotRequest]).is_err(), "a merge is empty");
    }

    #[test]
    fn a_new_root_takes_out_every_block_with_an_ancestor_beside_it() {
        let mut forest = Forest::new();
        let [kept, rival] = [1, 2].map(|time_ms| forest.joint(forest.root(), time_ms));
        let (child, merge) = (forest.joint(kept, 3), forest.merge([kept, rival], 3));
        assert_eq!(forest.tree.reroot(kept).len(), 3);
        assert_eq!([kept, child, rival, merge].map(|block| forest.tree.contains(&block)), [true, true, false, false]);
    }
}
