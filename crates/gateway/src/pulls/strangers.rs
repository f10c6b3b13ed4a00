//! Whether a partition that opens at first use has been told of the gateway's account.

use chimera_types::LedgerId;

use crate::view::Context;

/// The ledgers that have yet to tell this partition of the gateway's account.
pub(super) fn strangers(context: &Context) -> Vec<LedgerId> {
    let account = context.shared.authority.account.as_deref().unwrap_or_default();
    let admissions = context.replica.app().admissions();
    context.ledgers().iter().copied().filter(|&ledger| !admissions.has_heard_of(ledger, account)).collect()
}

/// Whether the partition can't take the account's writes yet, and soon will if its base chains are asked.
pub(super) fn is_opening(context: &Context) -> bool {
    let view = context.view();
    context.partition.is_opened()
        && (view.refuses_account() || !context.replica.is_joint() || !view.is_ready(None))
        && (context.shared.sides.is_beginning(context.partition, None) || !strangers(context).is_empty())
}
