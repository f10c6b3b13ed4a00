//! Only the new partition can end an intent early. So none is made until its quorums have just shown that it would take the decision.

use chimera_ops::wire::Key;
use chimera_ops::{Book, Check, CheckOption, Consistency, OpError, Operation, Reason, Request, Venue};

use super::steps::Steps;
use crate::errors;
use crate::reply::{Gathering, Mailbox};
use crate::router::WriteKind;
use crate::spanning::{self, Answered, PART_WAIT_MAX, Span};
use crate::view::ReadView;

/// Asks the new partition's ledgers whether they would serve the account there. Any one option will do for that.
pub fn inquiry(book: &Book, partition: String) -> Check {
    let options = book.legs.iter().flat_map(|leg| leg.options().map(|option| (&leg.ledger, option.pools)));
    let options = options.take(1).map(|(ledger, pools)| CheckOption {
        ledger: ledger.clone(),
        pools: pools[..1].to_vec(),
        count: Some(1),
        ..CheckOption::default()
    });
    Check { options: options.collect(), partition, hold_ms: None }
}

/// Returns whether the decision has its outcome already.
pub async fn make_sure(steps: &Steps, (venue, key): (Venue, &Key), kind: WriteKind, inquiry: &Check) -> Answered<bool> {
    let (router, partition) = (&steps.router, venue.partition);
    let (consistency, wait_ms) = (Some(Consistency::Latest), Some(PART_WAIT_MAX.as_millis() as u64));
    let request = Request { consistency, wait_ms, ..Operation::Check(inquiry.clone()).into() };
    let span = Span::new(request, router.clone(), steps.client, Gathering::new(&Mailbox::new(&Default::default())))?;

    let is_followed = !partition.is_opened() || router.shared().runs(partition);
    let is_ready = || router.route(partition).is_ready(None) && router.route(partition).gates_to_appeal().is_none();
    let is_known = || router.shared().sides.strangers(partition).is_empty();
    if is_followed && is_ready() && is_known() {
        if router.write_gate((&steps.network, partition), None, kind)?.refuses(steps.client) {
            return Err(errors::overloaded().into());
        }
    } else {
        match spanning::judge(&span, inquiry).await?.options.iter().flatten().find_map(|option| option.reason) {
            Some(reason @ (Reason::NotAllowed | Reason::AccountSuspended)) if !is_known() => {
                return Err(errors::not_opened("a ledger", &inquiry.partition, reason).into());
            }
            // The account has no key there.
            _ if !is_known() => return Ok(false),
            _ => {}
        }
    }
    let key = key.clone();
    let look = move |_, _, view: ReadView| (false, Some(is_decided(view, venue, &key)));
    let (found, _) = span.probe((partition, None), (look, 1), (Consistency::Latest, PART_WAIT_MAX)).await?;
    Ok(found.unwrap_or(Ok(false))?)
}

/// It fails with the error that the decision would get in place of an outcome.
fn is_decided(view: ReadView, venue: Venue, key: &Key) -> Result<bool, OpError> {
    let (app, account) = (view.replica.app(), view.shared.authority.account.as_deref().unwrap_or_default());
    // Such keys are about to go, and only the ledger's base chain tells that from a suspension.
    let is_parting = |&ledger: &_| {
        app.read_account(ledger, account).is_some_and(|own| own.suspended)
            && (view.shared.health.is_turned_away_from(view.network.base_chain(ledger))
                || !view.shared.own_ledgers.all().contains(&ledger))
    };
    match app.is_key_of(account, key, venue.operation) {
        _ if view.refuses_account() => Err(errors::key_not_accepted()),
        Some(true) => Ok(true),
        Some(false) => Err(OpError::key_reused()),
        None if view.ledgers().iter().any(is_parting) => Err(errors::key_not_accepted()),
        None if app.is_account_full(account) => Err(errors::account_full()),
        None if app.lacks_overlap() => Err(errors::lacks_overlap()),
        None => Ok(false),
    }
}
