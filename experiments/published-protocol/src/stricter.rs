//! Chimera's production acceptor, for one slot, driven by the same steps as the published rules.

use std::collections::{BTreeMap, BTreeSet};

use chimera_consensus::acceptor::{Acceptor, Chains, Mark};
use chimera_types::{Ballot, Hash, Height, Kind, LedgerId, SetId, Statement};

use crate::{AcceptorId, Learner, Step, Value};

/// Each value is a child of the origin. No polka is ever shown, so no lock is buried, which only makes progress harder.
struct OneSlot;

impl Chains for OneSlot {
    fn extends(&self, _: LedgerId, block: &Hash, ancestor: &Hash) -> bool {
        block == ancestor || *ancestor == Hash::ZERO
    }

    fn decided(&self, _: LedgerId) -> (Height, Hash) {
        (0, Hash::ZERO)
    }

    fn polka(&self, _: LedgerId) -> Option<Mark> {
        None
    }
}

pub struct Network {
    learners: Vec<Learner>,
    acceptors: BTreeMap<AcceptorId, Acceptor>,
    decisions: Vec<BTreeSet<Value>>,
    term: u32,
}

impl Network {
    pub fn new(learners: Vec<Learner>) -> Network {
        let acceptors = crate::everyone(&learners).into_iter().map(|id| (id, Acceptor::default())).collect();
        Network { decisions: vec![BTreeSet::new(); learners.len()], learners, acceptors, term: 0 }
    }

    /// Runs the next ballot: a joint one if it is for every learner, and otherwise a solo one.
    pub fn run(&mut self, step: &Step, learners: &[usize]) {
        self.term += 1;
        let sets = learners.iter().map(|&learner| SetId { ledger: learner as LedgerId, epoch: 0 }).collect();
        let ballot = Ballot { term: self.term, round: u32::from(learners.len() < self.learners.len()), sets };
        let one_b = Statement { kind: Kind::OneB, ballot, height: 1, block: Hash::of("value", step.value) };
        let two_a = Statement { kind: Kind::TwoA, ..one_b.clone() };
        // A 2a needs a polka of every learner of the ballot.
        if self.vote(&step.get_1a, learners, |acceptor, mine| acceptor.one_b(&one_b, mine, &OneSlot)) == learners {
            for learner in self.vote(&step.get_1b, learners, |acceptor, mine| acceptor.two_a(&two_a, mine)) {
                self.decisions[learner].insert(step.value);
            }
        }
    }

    /// Asks some acceptors for a vote, and returns the learners that get a quorum.
    fn vote(
        &mut self,
        asked: &[AcceptorId],
        learners: &[usize],
        casts: impl Fn(&mut Acceptor, &[LedgerId]) -> bool,
    ) -> Vec<usize> {
        let mut voters = Vec::new();
        for (id, acceptor) in self.acceptors.iter_mut().filter(|(id, _)| asked.contains(id)) {
            let mine = learners.iter().filter(|&&learner| self.learners[learner].0.contains(id));
            if casts(acceptor, &mine.map(|&learner| learner as LedgerId).collect::<Vec<_>>()) {
                voters.push(*id);
            }
        }
        learners.iter().copied().filter(|&learner| self.learners[learner].is_quorum(voters.iter().copied())).collect()
    }

    pub fn decisions(&self, learner: usize) -> BTreeSet<Value> {
        self.decisions[learner].clone()
    }
}
