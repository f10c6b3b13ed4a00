//! Heterogeneous Paxos as published, and Chimera, on the same schedules.

pub mod published;
pub mod stricter;
pub mod traffic;

use std::collections::BTreeSet;

pub type AcceptorId = u16;
pub type Value = &'static str;

/// A learner's acceptors, of equal weight. More than two thirds are a quorum.
#[derive(Debug, Clone)]
pub struct Learner(pub BTreeSet<AcceptorId>);

impl Learner {
    pub fn omissible(&self) -> usize {
        (self.0.len() - 1) / 3
    }

    pub fn is_quorum(&self, acceptors: impl Iterator<Item = AcceptorId>) -> bool {
        self.0.difference(&acceptors.collect()).count() <= self.omissible()
    }
}

pub fn everyone(learners: &[Learner]) -> Vec<AcceptorId> {
    learners.iter().flat_map(|learner| &learner.0).copied().collect::<BTreeSet<_>>().into_iter().collect()
}

/// One ballot: its value, who gets the proposal in time, and who gets their answers in time.
#[derive(Debug, Clone)]
pub struct Step {
    pub value: Value,
    pub get_1a: Vec<AcceptorId>,
    pub get_1b: Vec<AcceptorId>,
}

/// The schedule that stalls learner A. Acceptor 0 is only A's, 4 is only B's, and the rest are shared.
pub mod stall {
    use super::{Learner, Step, Value};

    pub const A: usize = 0;
    pub const B: usize = 1;

    pub fn learners() -> Vec<Learner> {
        vec![Learner((0..4).collect()), Learner((1..5).collect())]
    }

    /// Two ballots, each of which reaches only one learner's quorum.
    pub fn opening() -> [Step; 2] {
        [
            Step { value: "v", get_1a: vec![0, 1, 2], get_1b: vec![0, 1] },
            Step { value: "w", get_1a: vec![2, 3, 4], get_1b: vec![2, 3, 4] },
        ]
    }

    /// A ballot on a perfect network.
    pub fn perfect(value: Value) -> Step {
        Step { value, get_1a: (0..5).collect(), get_1b: (0..5).collect() }
    }
}
