//! The last part of `recover finish`: gives the validators the pages of what the plan restores.
//!
//! The chain says which page it needs next, so this keeps no state, and can be interrupted and repeated at any point.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use chimera_consensus::Message;
use chimera_consensus::witnesses::is_quorum;
use chimera_inventory::Page;
use chimera_node::roll::{Outsider, RollCall};
use chimera_types::{Identity, Network, PartitionId};

use super::plan::{Part, names};
use super::runner::CALL_WAIT_MAX;

/// For one page, or one step of carrying the pages out.
const STALL_MAX: Duration = Duration::from_secs(30);
/// After this a page goes to another validator.
const RESEND: Duration = Duration::from_millis(300);
/// A partner that is up has merged by then.
const MERGE_WAIT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(5);

/// Returns once a quorum has all pages. With `to_the_end` it waits until they are carried out too, and returns false if
/// that awaits a partner.
pub fn deliver(
    (network, partition): (&Network, PartitionId),
    (part, acquaintance): (&Part, &Message),
    pages: &[Page],
    to_the_end: bool,
) -> Result<bool> {
    let (mut outsider, set) = (Outsider::new(network, partition)?, &part.next_set);
    let all = Vec::from_iter(set.validators.iter().map(|validator| &validator.card));
    let (mut cards, mut reached, mut since, mut sent, mut turn) =
        (all.clone(), None, Instant::now(), None::<Instant>, 0);
    let goal = if to_the_end { u64::MAX } else { pages.len() as u64 };
    let read = |_, answer| match answer {
        RollCall::Restored { set, steps, is_joint } => Some((steps, is_joint)).filter(|_| set > part.set.id),
        _ => None,
    };
    loop {
        let answers =
            outsider.ask(&cards, (Some(acquaintance), RollCall::Restore(set.id.ledger, None)), CALL_WAIT_MAX, read)?;
        let has = |steps: u64, validator: &Identity| answers.get(validator).is_some_and(|(own, _)| *own >= steps);
        let steps =
            answers.values().map(|&(steps, _)| steps).filter(|&steps| is_quorum(set, |one| has(steps, one))).max();
        if steps >= Some(goal) {
            return Ok(true);
        } else if steps > reached {
            (reached, since, sent) = (steps, Instant::now(), None);
        }
        let next = steps.and_then(|steps| pages.get(steps as usize));
        let is_solo = is_quorum(set, |validator| answers.get(validator).is_some_and(|(_, is_joint)| !is_joint));
        if next.is_none() && is_solo && since.elapsed() >= MERGE_WAIT {
            return Ok(false);
        }
        ensure!(
            since.elapsed() < STALL_MAX,
            "the bookings are not all restored, and nothing is sold here until they are. These answer: {}. Start the others, \
             and repeat this",
            names([set], |validator| answers.contains_key(validator))
        );
        // Each silent validator would hold up every page.
        cards =
            Vec::from_iter(all.iter().copied().filter(|card| steps.is_none() || answers.contains_key(&card.identity)));
        if let Some(page) = next.filter(|_| sent.is_none_or(|at| at.elapsed() >= RESEND)) {
            turn += usize::from(sent.is_some());
            let question = RollCall::Restore(set.id.ledger, Some(page.clone().into()));
            outsider.ask(&[cards[turn % cards.len()]], (Some(acquaintance), question), CALL_WAIT_MAX, read)?;
            sent = Some(Instant::now());
        }
        std::thread::sleep(POLL);
    }
}
