//! Each promise, as the sets of quorums that would break it.

use chimera_types::{Hash, LedgerId, Proof, Proven};

use crate::facts::{self, Facts};
use crate::gates::sufficient;
use crate::scenario::{Content, by_ledger};
use crate::world::{Exhibit, Node, World};

/// A joint block is *void* once a ledger has decided against it, or has decided to undo it after a merge. Only
/// ledgers within their fault bound count.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Promise {
    /// No ledger decides two conflicting blocks.
    NoFork,
    /// No ledger decides two handovers to one epoch, or conflicting blocks in its last epoch. Earlier blocks may be lost.
    OneLine,
    /// No recovery drops a block as refuted that its ledger has decided, or ever decides.
    CutsOnlyUndecided,
    /// A block with a `full` certificate is never void.
    FullStands,
    /// A block with an `overlap` certificate is never void.
    OverlapStands,
    /// A block that a ledger has recorded as committed is never void.
    VerdictStands,
    /// The first ledger decides no block with a false import of its own.
    ImportsAreTrue,
    /// No ledger decides a block that begins a side with a false set, or jointly with one that all know to have retired.
    TrueOpenings,
}

impl Promise {
    pub(crate) fn breaches(self, world: &World) -> Vec<Facts> {
        let exhibits = world.exhibits();
        let breaches = |node: &Node| {
            let claims = match self {
                Promise::NoFork => return forks(world, node),
                Promise::OneLine => return rivals(world, node),
                Promise::CutsOnlyUndecided => return false_cuts(world, node),
                Promise::ImportsAreTrue if node.content != Content::FalseImport => return Vec::new(),
                Promise::ImportsAreTrue => {
                    return decisions(world, |ledger, block| ledger == 0 && world.extends(ledger, block, &node.hash));
                }
                Promise::TrueOpenings => return false_openings(world, node),
                _ if node.draft().links.len() < world.ledgers().len() => return Vec::new(),
                Promise::FullStands => certificates(world, &exhibits, node, |proven| proven.full),
                Promise::OverlapStands => certificates(world, &exhibits, node, |proven| proven.overlap),
                Promise::VerdictStands => decisions(world, |ledger, block| settles(world, ledger, block, node)),
            };
            facts::product([claims, decisions(world, |ledger, block| voids(world, ledger, block, node))])
        };
        facts::minimal(world.nodes.iter().flat_map(breaches).collect())
    }
}

/// The ways to make all the decisions in a list like `A:X B:Y`.
pub fn deciding(world: &World, list: &str) -> Vec<Facts> {
    let ways = |(wanted, name)| decisions(world, |ledger, block| ledger == wanted && *block == world.named(name).hash);
    facts::product(by_ledger(list).into_iter().map(ways))
}

fn is_within_bound(world: &World, ledger: LedgerId) -> bool {
    world.sets.values().filter(|set| set.id.ledger == ledger).all(|set| {
        3 * set.validators.iter().filter(|member| world.is_byzantine(&member.card.name)).count() < set.validators.len()
    })
}

/// The decisions of sound ledgers on blocks that pass a test.
fn decisions(world: &World, test: impl Fn(LedgerId, &Hash) -> bool) -> Vec<Facts> {
    let sound = world.ledgers().iter().copied().filter(|&ledger| is_within_bound(world, ledger));
    let all = sound.flat_map(|ledger| world.proposals_of(ledger).map(move |(p, one_b)| (ledger, p, one_b.block)));
    all.filter(|(ledger, _, block)| test(*ledger, block)).map(|(ledger, p, _)| facts::decision(ledger, p)).collect()
}

fn forks(world: &World, node: &Node) -> Vec<Facts> {
    let on = |&own: &LedgerId| {
        let for_it = decisions(world, |ledger, block| ledger == own && *block == node.hash);
        let against = decisions(world, |ledger, block| ledger == own && world.conflict(ledger, block, &node.hash));
        facts::product([for_it, against])
    };
    world.ledgers().iter().flat_map(on).collect()
}

fn false_cuts(world: &World, node: &Node) -> Vec<Facts> {
    let Some(cut) = world.scenario.cut.filter(|cut| cut.dropped == node.name) else { return Vec::new() };
    let recovered = decisions(world, |_, block| *block == world.named(cut.recovery).hash);
    facts::product([recovered, decisions(world, |ledger, block| world.extends(ledger, block, &node.hash))])
}

fn rivals(world: &World, node: &Node) -> Vec<Facts> {
    let is_last = |node: &Node| node.draft().sets().iter().all(|set| !world.sets.contains_key(&set.next()));
    let is_rival = |ledger, other: &Node| match node.content.next_set() {
        Some(next) => other.content.next_set() == Some(next) && other.hash != node.hash,
        None => is_last(node) && is_last(other) && world.conflict(ledger, &other.hash, &node.hash),
    };
    let against = decisions(world, |ledger, block| world.node(block).is_some_and(|other| is_rival(ledger, other)));
    facts::product([decisions(world, |_, block| *block == node.hash), against])
}

fn false_openings(world: &World, node: &Node) -> Vec<Facts> {
    let (links, heard) = (&node.draft().links, &world.scenario.heard);
    let mut begun = links.iter().filter(|link| link.parent == world.origin()).map(|link| link.set);
    let has_retired = begun.any(|set| heard.iter().any(|later| later.ledger == set.ledger && *later > set));
    let is_false = node.content == Content::FalseOpening || (has_retired && links.len() > 1);
    decisions(world, |ledger, block| is_false && world.extends(ledger, block, &node.hash))
}

fn is_shared(world: &World, merge: &Hash, target: &Node) -> bool {
    world.ledgers().iter().all(|&ledger| world.extends(ledger, merge, &target.hash))
}

/// Whether the chain up to `block` has the joint child of a merge that `target` precedes on only some chains.
fn undoes(world: &World, ledger: LedgerId, block: &Hash, target: &Node) -> bool {
    let joint = world.chain(ledger, block).map(Node::draft).filter(|draft| draft.links.len() > 1 && !draft.is_merge());
    let mut merges = joint.filter_map(|child| world.node(&child.links[0].parent)).filter(|n| n.draft().is_merge());
    merges.any(|merge| world.extends(ledger, &merge.hash, &target.hash) && !is_shared(world, &merge.hash, target))
}

fn voids(world: &World, ledger: LedgerId, block: &Hash, target: &Node) -> bool {
    world.conflict(ledger, block, &target.hash) || undoes(world, ledger, block, target)
}

fn settles(world: &World, ledger: LedgerId, block: &Hash, target: &Node) -> bool {
    let settled = world.chain(ledger, block).any(|node| node.draft().settled >= target.draft().height);
    settled && world.extends(ledger, block, &target.hash) && !undoes(world, ledger, block, target)
}

/// The least sets of quorums from which the real verifier accepts a claim about a block.
fn certificates(world: &World, exhibits: &[Exhibit], node: &Node, claim: fn(&Proven) -> bool) -> Vec<Facts> {
    sufficient(exhibits, |shown| {
        let mut sets = world.verifiers_sets();
        for handover in shown.iter().filter_map(|exhibit| world.handover(&exhibit.quorum)) {
            // One that the verifier refuses proves nothing.
            let _ = sets.adopt(&handover);
        }
        let proof = Proof {
            header: node.block.header.clone(),
            descendants: world.nodes.iter().map(|node| node.block.header.clone()).collect(),
            quorums: shown.iter().map(|exhibit| exhibit.quorum.clone()).collect(),
        };
        proof.verify(&sets).is_ok_and(|proven| claim(&proven))
    })
}
