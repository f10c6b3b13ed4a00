//! Finds the operation that an earlier run of a command sent. It had the card of each validator that wasn't a member then.

use anyhow::Result;
use chimera_ops::SetValidators;
use chimera_types::{Card, LedgerId, ValidatorSet};

use crate::commands::target::Connection;

/// The cards that these names had in the ledger, from its first set on, each time that any of them changed.
pub async fn cards_through_time(
    connection: &Connection,
    ledger: LedgerId,
    names: Vec<&str>,
) -> Result<Vec<Vec<Option<Card>>>> {
    let (base, mut states) = (connection.network.base_chain(ledger), Vec::new());
    let mut note = |set: &ValidatorSet| {
        let card = |name: &&str| set.validators.iter().map(|v| &v.card).find(|card| card.name == *name).cloned();
        let state: Vec<_> = names.iter().map(card).collect();
        states.extend((states.last() != Some(&state)).then_some(state));
    };
    note(connection.network.first_set(base, ledger));
    connection.client.read_history(base, |handover| note(&handover.set)).await?;
    Ok(states)
}

/// The other forms that the change would have had in earlier sets, newest first. Send them only if its key is used.
pub async fn earlier_forms(
    connection: &Connection,
    ledger: LedgerId,
    change: &SetValidators,
) -> Result<Vec<SetValidators>> {
    let names = change.validators.iter().map(|named| &*named.name).collect();
    let (states, mut forms) = (cards_through_time(connection, ledger, names).await?, vec![change.clone()]);
    for then in (0..states.len()).rev() {
        let mut form = change.clone();
        for (at, named) in form.validators.iter_mut().enumerate() {
            if named.weight > 0 && named.card.is_none() && states[then][at].is_none() {
                named.card = states[then..].iter().find_map(|later| later[at].clone());
            }
        }
        forms.extend((!forms.contains(&form)).then_some(form));
    }
    Ok(forms.split_off(1))
}
