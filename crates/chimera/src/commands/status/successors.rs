//! Whether a ledger needs a validator that isn't its member, by its members' word. That validator's own API sees nothing of it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use chimera_node::roll::{Outsider, Response, call_from_outside};
use chimera_types::{Epoch, LedgerId, Network, Sets, ValidatorSet};

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

/// Whether a quorum of `set` votes on the base chain, and has seen every other partition work under a set after `last_epoch`.
pub fn have_taken_over(network: &Network, set: &ValidatorSet, last_epoch: Epoch) -> Result<bool> {
    votes_and_says(network, set, |Response { particulars, .. }| {
        let said = particulars.iter().find(|said| said.ledger == set.id.ledger);
        said.is_some_and(|said| said.oldest_trusted.is_none_or(|oldest| oldest > last_epoch))
    })
}

/// Whether a ledger's handovers lead to a set with a quorum that votes, and no set on the way `has_it`.
pub fn have_never_had(
    network: &Arc<Network>,
    ledger: LedgerId,
    has_it: impl Fn(&ValidatorSet) -> bool,
) -> Result<bool> {
    let base = network.base_chain(ledger);
    let (mut sets, mut outsider) = (Sets::new(network.clone(), base), Outsider::new(network, base)?);
    let (mut asked, mut has_had) = (None, has_it(sets.latest(ledger)));
    while !has_had && asked != Some(sets.latest(ledger).id) {
        asked = Some(sets.latest(ledger).id);
        for handover in outsider.handovers_after(sets.latest(ledger), ANSWER_WAIT_MAX)? {
            has_had |= sets.adopt(&handover).is_ok_and(|is_new| is_new) && has_it(&handover.set);
        }
    }
    Ok(!has_had && votes_and_says(network, sets.latest(ledger), |_| true)?)
}

fn votes_and_says(network: &Network, set: &ValidatorSet, says_so: impl Fn(&Response) -> bool) -> Result<bool> {
    let (ledger, cards) = (set.id.ledger, Vec::from_iter(set.validators.iter().map(|validator| &validator.card)));
    let answers = call_from_outside(network, network.base_chain(ledger), &cards, None, ANSWER_WAIT_MAX)?;
    let vouches = |answer: &Response| {
        answer.presence.seat(ledger).is_some_and(|seat| seat.set == set.id && seat.votes) && says_so(answer)
    };
    Ok(set.is_quorum(|validator| answers.get(&validator.card.identity).is_some_and(vouches)))
}
