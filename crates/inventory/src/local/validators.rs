//! How a base chain makes its ledger's next validator set.

use chimera_ops::ValidatorChange;
use chimera_types::{Rules, Scheme, Validator, ValidatorSet, VoteKey};

/// The set after `current`, with the changes that this block has made so far.
pub fn successor(current: &ValidatorSet, next: &Option<ValidatorSet>) -> ValidatorSet {
    next.clone().unwrap_or_else(|| ValidatorSet { id: current.id.next(), ..current.clone() })
}

/// Rules that keep every set limit a set's epoch times its size.
pub fn is_allowed(set: &ValidatorSet, rules: Rules) -> bool {
    rules.forgets_old_sets() || u64::from(set.id.epoch) * set.validators.len().max(64) as u64 <= 1 << 20
}

/// Fails if a card is missing or bad, or the result is no valid set.
pub fn changed(
    mut set: ValidatorSet,
    changes: &[ValidatorChange],
    min_margin: Option<u32>,
    require_overlap: Option<bool>,
    scheme: Scheme,
) -> Option<ValidatorSet> {
    for ValidatorChange { name, weight, card } in changes {
        if card.as_ref().is_some_and(|card| card.name != *name || card.check(scheme).is_err()) {
            return None;
        }
        let (weight, position) = (*weight, set.validators.iter().position(|v| v.card.name == *name));
        match (position, card.clone()) {
            (Some(position), _) if weight == 0 => drop(set.validators.remove(position)),
            (Some(position), Some(card)) => set.validators[position] = Validator { card, weight },
            (Some(position), None) => set.validators[position].weight = weight,
            (None, card) => set.validators.push(Validator { card: card?, weight }),
        }
    }
    set.min_margin = min_margin.unwrap_or(set.min_margin);
    set.require_overlap = require_overlap.unwrap_or(set.require_overlap);
    set.check_shape().is_ok().then_some(set)
}

/// The set without an offender, if it has that key and is still valid then. So a ledger keeps its last validator.
pub fn without(mut set: ValidatorSet, offender: &VoteKey) -> Option<ValidatorSet> {
    let position = set.validators.iter().position(|validator| validator.card.vote_key == *offender)?;
    set.validators.remove(position);
    set.check_shape().is_ok().then_some(set)
}

/// Whether one of these ledgers requires overlap, and isn't connected to all the others.
pub fn lacks_overlap<'a>(sets: impl Iterator<Item = &'a ValidatorSet> + Clone) -> bool {
    let apart = |set: &ValidatorSet| sets.clone().any(|other| other.id != set.id && !set.connected_to(other));
    sets.clone().any(|set| set.require_overlap && apart(set))
}
