//! Each correct validator as a state machine, found by running the real acceptor through every order of votes.
//!
//! For each vote a validator may use any decision and polka that exist, even older ones than it used before. That
//! allows more than a replica does, and covers a restart. Only the rule for a lost disk is restated here.

use std::collections::{BTreeMap, HashMap};

use chimera_consensus::acceptor::{Acceptor, Chains, Ending, Mark};
use chimera_types::{Hash, Height, Kind, LedgerId, SetId, Statement};

use crate::facts::{self, Facts, Votes, WIPED};
use crate::scenario::Content;
use crate::world::{Exhibit, World};
use crate::{gates, stand_ins};

pub type NodeId = u32;

#[derive(Debug, Clone, Copy)]
pub enum Step {
    Vote(Kind, usize),
    Wipe,
    Rejoin(usize),
}

impl Step {
    pub fn vote(self) -> Votes {
        if let Step::Vote(kind, proposal) = self { facts::vote(kind, proposal) } else { 0 }
    }

    pub fn is_wipe(self) -> bool {
        matches!(self, Step::Wipe)
    }

    pub fn describe(self, world: &World) -> String {
        match self {
            Step::Vote(Kind::OneB, proposal) => format!("sends 1b for {}", world.describe(proposal)),
            Step::Vote(_, proposal) => format!("sends 2a for {}", world.describe(proposal)),
            Step::Wipe => "loses its disk".into(),
            Step::Rejoin(proposal) => format!("rejoins on the decision of {}", world.describe(proposal)),
        }
    }
}

pub struct Edge {
    pub step: Step,
    pub needs: Facts,
    pub to: NodeId,
}

#[derive(Default)]
pub struct Machines {
    /// The first node of each correct validator.
    pub starts: Vec<NodeId>,
    /// Every fact that some step needs.
    pub needed: Facts,
    edges: Vec<Vec<Edge>>,
    futures: Vec<Votes>,
}

impl Machines {
    pub fn explore(world: &World) -> Machines {
        let (mut machines, mut by_role, exhibits) = (Machines::default(), BTreeMap::new(), world.exhibits());
        for &name in &world.correct {
            let role = (world.sets_of(name), world.scenario.wiped.contains(&name));
            let start = *by_role.entry(role).or_insert_with(|| machines.add(&Role::new(world, &exhibits, name)));
            machines.starts.push(start);
        }
        machines.needed = machines.edges.iter().flatten().fold(0, |needed, edge| needed | edge.needs);
        machines.futures = vec![0; machines.edges.len()];
        loop {
            let future = |edges: &Vec<Edge>| edges.iter().fold(0, |f, e| f | e.step.vote() | machines.future(e.to));
            let futures: Vec<Votes> = machines.edges.iter().map(future).collect();
            if futures == machines.futures {
                return machines;
            }
            machines.futures = futures;
        }
    }

    fn add(&mut self, role: &Role) -> NodeId {
        let start = self.edges.len();
        let mut locals = vec![Local::default()];
        let mut ids = HashMap::from([(Local::default(), start as NodeId)]);
        while let Some(local) = locals.get(self.edges.len() - start).cloned() {
            let edge = |(step, needs, next): Move| {
                let to = *ids.entry(next).or_insert_with_key(|next| {
                    locals.push(next.clone());
                    (start + locals.len() - 1) as NodeId
                });
                Edge { step, needs, to }
            };
            self.edges.push(role.moves(&local).into_iter().map(edge).collect());
        }
        start as NodeId
    }

    pub fn edges(&self, node: NodeId) -> &[Edge] {
        &self.edges[node as usize]
    }

    /// Every vote that could still be cast from a node, if all quorums existed.
    pub fn future(&self, node: NodeId) -> Votes {
        self.futures[node as usize]
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Local {
    acceptor: Acceptor,
    wiped: bool,
    /// The decided block on which it rejoined each ledger.
    rejoined: BTreeMap<LedgerId, Hash>,
}

type Move = (Step, Facts, Local);

/// What a validator knows of one ledger when it votes, and the facts behind that.
#[derive(Clone, Copy)]
struct View {
    decided: Hash,
    polka: Option<Mark>,
    needs: Facts,
}

struct Knowledge<'a>(&'a World, BTreeMap<LedgerId, View>);

impl Chains for Knowledge<'_> {
    fn extends(&self, ledger: LedgerId, block: &Hash, ancestor: &Hash) -> bool {
        self.0.extends(ledger, block, ancestor)
    }

    fn decided(&self, ledger: LedgerId) -> (Height, Hash) {
        (self.0.height(&self.1[&ledger].decided), self.1[&ledger].decided)
    }

    fn polka(&self, ledger: LedgerId) -> Option<Mark> {
        self.1[&ledger].polka
    }
}

struct Role<'a> {
    world: &'a World,
    sets: Vec<SetId>,
    wipes: bool,
    gates: Vec<Vec<Facts>>,
}

impl<'a> Role<'a> {
    fn new(world: &'a World, exhibits: &[Exhibit], name: &str) -> Role<'a> {
        let (sets, secret) = (world.sets_of(name), stand_ins::secret(name));
        let gate = |one_b: &Statement| match one_b.ballot.sets.iter().any(|set| sets.contains(set)) {
            true => gates::gate(world, exhibits, &secret, one_b),
            false => Vec::new(),
        };
        let gates = world.proposals.iter().map(gate).collect();
        Role { world, sets, wipes: world.scenario.wiped.contains(&name), gates }
    }

    fn moves(&self, local: &Local) -> Vec<Move> {
        let mut moves = Vec::new();
        if self.wipes && !local.wiped {
            let ledgers = self.sets.iter().filter(|_| self.world.scenario.are_reborn);
            let rejoined = ledgers.map(|set| (set.ledger, self.world.origin())).collect();
            moves.push((Step::Wipe, 0, Local { wiped: true, rejoined, ..Local::default() }));
        }
        for (proposal, one_b) in self.world.proposals.iter().enumerate() {
            let mine = one_b.ballot.sets.iter().filter(|set| self.sets.contains(set));
            let mine: Vec<_> = mine.map(|set| set.ledger).collect();
            let lost = || mine.iter().filter(|ledger| local.wiped && !local.rejoined.contains_key(ledger));
            if self.world.scenario.recoveries.contains(&proposal) {
                moves.extend(
                    mine.iter().flat_map(|&ledger| self.recover(local, proposal, ledger, lost().next().is_some())),
                );
            } else if lost().next().is_none() {
                moves.extend(self.one_b(local, proposal, &mine));
                moves.extend(self.two_a(local, proposal, &mine));
            }
            for &ledger in lost().filter(|&&ledger| self.has_marker(ledger, &one_b.block)) {
                let mut next = local.clone();
                next.rejoined.insert(ledger, one_b.block);
                moves.push((Step::Rejoin(proposal), facts::decision(ledger, proposal), next));
            }
        }
        moves
    }

    /// Signs a recovery, on the strength of any polka of its parent. A handover that a leader proposed needs its own polka.
    ///
    /// A leap needs the decision of the handover that it passes, and everyone signs it as if its disk were lost.
    fn recover(&self, local: &Local, proposal: usize, ledger: LedgerId, is_lost: bool) -> Vec<Move> {
        let (world, Statement { ballot, height, block, .. }) = (self.world, &self.world.proposals[proposal]);
        let parent = world.chain(ledger, block).nth(1).map(|parent| parent.hash);
        let ordinary = || world.proposals_of(ledger).filter(|(p, _)| !world.scenario.recoveries.contains(p));
        let was_proposed = ordinary().any(|(_, one_b)| one_b.block == *block);
        let anchor = if was_proposed { Some(*block) } else { parent };
        let polkas = ordinary().filter(|(_, one_b)| Some(one_b.block) == anchor);
        let polkas = polkas.map(|(p, one_b)| (Mark::of(one_b, ledger), world.full_polka(p)));
        let leap = world
            .node(block)
            .and_then(|node| if let Content::Leaps(over, _) = node.content { Some(over) } else { None });
        // The disks are lost before such a plan is made.
        if leap.is_some() && self.wipes && !local.wiped {
            return Vec::new();
        }
        let passed = ordinary().filter(|(_, one_b)| leap.is_some_and(|over| world.named(over).hash == one_b.block));
        let proof: Facts = passed.map(|(p, _)| facts::decision(ledger, p)).sum();
        let cut = world.scenario.cut.filter(|cut| world.named(cut.recovery).hash == *block);
        let refutations = ordinary().filter_map(|(p, one_b)| {
            let cut = cut.filter(|cut| world.conflict(ledger, &one_b.block, &world.named(cut.dropped).hash))?;
            Some(((None, if cut.proof == Kind::TwoA { facts::decision(ledger, p) } else { world.full_polka(p) }), true))
        });
        let sign = |((highest, needs), is_refuted): ((_, Facts), bool)| {
            let (mut next, epoch) = (local.clone(), ballot.sets[0].epoch);
            let ending = Ending {
                epoch,
                height: *height,
                block: *block,
                highest,
                decided: 0,
                is_lost: is_lost || leap.is_some() || is_refuted,
                abandon: false,
            };
            // It regains its standing only for an epoch that this very block begins.
            if !was_proposed && is_lost {
                next.rejoined.insert(ledger, *block);
            }
            next.acceptor.end_epoch(ledger, &ending).then_some((Step::Vote(Kind::TwoA, proposal), needs | proof, next))
        };
        let plain = polkas.chain(anchor.is_none().then_some((None, 0))).map(|ground| (ground, false));
        plain.chain(refutations).filter_map(sign).collect()
    }

    fn has_marker(&self, ledger: LedgerId, block: &Hash) -> bool {
        self.world.chain(ledger, block).any(|node| node.content == Content::Marker)
    }

    fn floor(&self, local: &Local, ledger: LedgerId) -> Hash {
        local.rejoined.get(&ledger).copied().unwrap_or_else(|| self.world.origin())
    }

    fn one_b(&self, local: &Local, proposal: usize, mine: &[LedgerId]) -> Vec<Move> {
        let one_b = &self.world.proposals[proposal];
        let mut choices = vec![BTreeMap::new()];
        for &ledger in mine {
            let views = self.views(local, one_b, ledger);
            let with = |choice: &BTreeMap<_, _>, view| choice.clone().into_iter().chain([(ledger, view)]).collect();
            choices = choices.iter().flat_map(|choice| views.iter().map(|&view| with(choice, view))).collect();
        }
        let exists = if one_b.ballot.ledgers().any(|ledger| self.has_marker(ledger, &one_b.block)) { WIPED } else { 0 };
        let mut moves: Vec<Move> = Vec::new();
        for choice in choices {
            let (needs, mut next) = (choice.values().fold(exists, |needs, view| needs | view.needs), local.clone());
            if next.acceptor.one_b(one_b, mine, &Knowledge(self.world, choice)) {
                let step = Step::Vote(Kind::OneB, proposal);
                moves.extend(self.gates[proposal].iter().map(|gate| (step, needs | gate, next.clone())));
            }
        }
        moves
    }

    /// The view with no news, and the least views in which this ledger alone would allow the 1b.
    fn views(&self, local: &Local, one_b: &Statement, ledger: LedgerId) -> Vec<View> {
        let (world, floor) = (self.world, self.floor(local, ledger));
        let later = world.proposals_of(ledger).filter(|(_, other)| world.extends(ledger, &other.block, &floor));
        let decisions =
            [(floor, 0)].into_iter().chain(later.map(|(p, other)| (other.block, facts::decision(ledger, p))));
        let mut views = vec![View { decided: floor, polka: None, needs: 0 }];
        let mut enough: Vec<Facts> = Vec::new();
        for (decided, decision) in decisions {
            let polkas =
                world.proposals_of(ledger).map(|(p, other)| (Mark::of(other, ledger), facts::polka(ledger, p)));
            for (polka, formed) in [(None, 0)].into_iter().chain(polkas) {
                let view = View { decided, polka, needs: decision | formed };
                if !enough.iter().any(|&less| facts::holds(less, view.needs))
                    && local.acceptor.clone().one_b(one_b, &[ledger], &Knowledge(world, [(ledger, view)].into()))
                {
                    enough.push(view.needs);
                    views.extend(Some(view).filter(|view| view.needs != 0));
                }
            }
        }
        views
    }

    fn two_a(&self, local: &Local, proposal: usize, mine: &[LedgerId]) -> Option<Move> {
        let two_a = Statement { kind: Kind::TwoA, ..self.world.proposals[proposal].clone() };
        let alive = mine.iter().all(|&ledger| self.world.extends(ledger, &two_a.block, &self.floor(local, ledger)));
        let mut next = local.clone();
        let cast = alive && next.acceptor.two_a(&two_a, mine);
        cast.then(|| (Step::Vote(Kind::TwoA, proposal), self.world.full_polka(proposal), next))
    }
}
