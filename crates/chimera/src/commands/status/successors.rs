//! Whether a ledger needs a former validator no more, by its successors' word. That validator's own API sees nothing of it.

use std::time::Duration;

use anyhow::Result;
use chimera_node::roll::{Response, call_from_outside};
use chimera_types::{Epoch, Network, ValidatorSet};

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

/// Whether a quorum of `set` votes on the base chain, and has seen every other partition work under a set after `last_epoch`.
pub fn have_taken_over(network: &Network, set: &ValidatorSet, last_epoch: Epoch) -> Result<bool> {
    let (ledger, cards) = (set.id.ledger, Vec::from_iter(set.validators.iter().map(|validator| &validator.card)));
    let answers = call_from_outside(network, network.base_chain(ledger), &cards, None, ANSWER_WAIT_MAX)?;
    let vouches = |Response { presence, particulars, .. }: &Response| {
        let said = particulars.iter().find(|said| said.ledger == ledger);
        presence.seat(ledger).is_some_and(|seat| seat.set == set.id && seat.votes)
            && said.is_some_and(|said| said.oldest_trusted.is_none_or(|oldest| oldest > last_epoch))
    };
    Ok(set.is_quorum(|validator| answers.get(&validator.card.identity).is_some_and(vouches)))
}
