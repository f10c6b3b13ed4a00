//! Every interleaving of the correct validators' steps, explored by stateright.
//!
//! There is no network. A quorum exists as soon as its votes do, and a validator may act on it at any later time or
//! never, which covers delay, loss and any leader. Byzantine validators have signed everything from the start.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::facts::{self, Facts, Votes, WIPED, holds};
use crate::machine::{Machines, NodeId};
use crate::world::World;

pub const CORRECT_MAX: usize = 6;
const AVOIDED: &str = "the goal is never reached";

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    node: NodeId,
    /// Its votes that could still complete a quorum. Forgetting the others merges states with the same future.
    pending: Votes,
}

#[derive(Debug, Clone, PartialEq)]
struct State {
    voters: [Voter; CORRECT_MAX],
    facts: Facts,
}

/// Validators with the same weights share their nodes, so states that only swap them count as one.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut voters = self.voters;
        voters.sort_unstable();
        (voters, self.facts).hash(hasher);
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
struct Action {
    voter: usize,
    edge: usize,
}

#[derive(Clone)]
struct Search {
    world: Arc<World>,
    machines: Arc<Machines>,
    goal: Facts,
    /// The facts that the goal or some step depends on.
    relevant: Facts,
}

impl Search {
    /// Records new quorums. Gives up on the state if the goal needs one that can't form any more.
    fn settle(&self, mut state: State) -> Option<State> {
        let voters = &mut state.voters[..self.machines.starts.len()];
        state.facts |= self.world.quorums(|voter| voters[voter].pending) & self.relevant;
        let possible = self.world.quorums(|voter| voters[voter].pending | self.machines.future(voters[voter].node));
        let open = possible & self.relevant & !state.facts;
        voters.iter_mut().for_each(|voter| voter.pending &= facts::votes_of(0, open) | facts::votes_of(1, open));
        holds(self.goal, state.facts | open).then_some(state)
    }
}

impl Model for Search {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut voters = [Voter::default(); CORRECT_MAX];
        voters.iter_mut().zip(&self.machines.starts).for_each(|(voter, &start)| voter.node = start);
        self.settle(State { voters, facts: 0 }).into_iter().collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for voter in 0..self.machines.starts.len() {
            let edges = self.machines.edges(state.voters[voter].node).iter().enumerate();
            actions.extend(edges.filter(|(_, e)| holds(e.needs, state.facts)).map(|(edge, _)| Action { voter, edge }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let voter = &mut next.voters[action.voter];
        let edge = &self.machines.edges(voter.node)[action.edge];
        *voter = Voter { node: edge.to, pending: voter.pending | edge.step.vote() };
        if edge.step.is_wipe() {
            next.facts |= WIPED;
        }
        self.settle(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(AVOIDED, |search: &Search, state: &State| !holds(search.goal, state.facts))]
    }
}

pub struct Outcome {
    pub states: usize,
    /// The steps of a schedule in which all of the goal's quorums form.
    pub schedule: Option<Vec<String>>,
}

pub fn search(world: &Arc<World>, machines: &Arc<Machines>, goal: Facts) -> Outcome {
    let model = Search { world: world.clone(), machines: machines.clone(), goal, relevant: goal | machines.needed };
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let describe = |(state, action): (State, Option<Action>)| {
        let Action { voter, edge } = action?;
        let step = machines.edges(state.voters[voter].node)[edge].step;
        Some(format!("{} {}", world.correct[voter], step.describe(world)))
    };
    let schedule = checker.discovery(AVOIDED).map(|path| path.into_vec().into_iter().filter_map(describe).collect());
    Outcome { states: checker.unique_state_count(), schedule }
}
