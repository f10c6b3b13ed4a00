//! Checks the production voting rules against every schedule of a few validators, ballots and blocks.
//!
//! A [`Scenario`] lists what leaders may propose. From it:
//!
//! 1. `gates` asks a real replica which quorums it must have seen before it endorses each proposal.
//! 2. `machine` runs the real acceptor through every order of votes, which gives each validator's state machine.
//! 3. `promises` lists the sets of quorums that would break a promise, with the real verifier judging certificates.
//! 4. `search` looks for a schedule of the machines that forms any of those sets.

mod facts;
mod gates;
mod machine;
mod promises;
mod scenario;
pub mod scenarios;
mod search;
mod sides;
pub mod stand_ins;
mod world;

use std::sync::Arc;

pub use promises::Promise;
pub use scenario::Scenario;

use crate::facts::Facts;
use crate::machine::Machines;
use crate::world::World;

/// Checks all that a scenario expects. Returns the number of states explored, or what went wrong and how.
pub fn check(scenario: &Scenario) -> Result<usize, String> {
    let world = Arc::new(World::new(scenario));
    let machines = Arc::new(Machines::explore(&world));
    let mut states = 0;
    let mut find = |goals: Vec<Facts>| {
        goals.into_iter().find_map(|goal| {
            let outcome = search::search(&world, &machines, goal);
            states += outcome.states;
            outcome.schedule
        })
    };
    for promise in &scenario.keeps {
        let breaches = promise.breaches(&world);
        if breaches.is_empty() {
            return Err(format!("the scenario doesn't put {promise:?} at risk"));
        }
        if let Some(schedule) = find(breaches) {
            return Err(format!("{promise:?} is broken by:\n  {}", schedule.join("\n  ")));
        }
    }
    for promise in &scenario.breaks {
        find(promise.breaches(&world)).ok_or(format!("no schedule breaks {promise:?}"))?;
    }
    for decisions in &scenario.reaches {
        find(promises::deciding(&world, decisions)).ok_or(format!("no schedule reaches {decisions}"))?;
    }
    Ok(states)
}
