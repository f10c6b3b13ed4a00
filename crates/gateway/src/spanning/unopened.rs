//! An operator's write in a partition that the gateway doesn't follow, or its joint business in one that a partner hasn't
//! opened. Only the ledger's latest state tells whether a repeat can help.

use std::time::{Duration, Instant};

use chimera_ops::{Consistency, Outcome, ledger_named};

use super::span::{Answered, Span};
use super::stock::Site;
use crate::errors;
use crate::view::ReadView;

pub async fn turn_away(span: &Span, operator: &str) -> Answered {
    let (ledger, home) = (ledger_named(&span.network, "ledger", operator)?, span.request.op.partition(&span.network)?);
    let base = Site { ledger, partition: span.network.base_chain(ledger), home, since: Instant::now() };
    let look = move |_, _, view: ReadView| (false, view.peers(ledger).any(|peer| peer == home));
    let (is_open, _) = base.probe(span, (look, 1), (Consistency::Latest, Duration::MAX)).await?;
    if !(is_open && span.request.op.is_joint() && span.shared().runs(home)) {
        return Ok(Outcome::error(None, if is_open { errors::behind() } else { errors::unopened(operator) }));
    }
    let look = move |_, _, view: ReadView| {
        (false, view.unopened_member().filter(|&member| member != ledger && !view.replica.app().has_traded(ledger)))
    };
    let (absent, _) =
        Site { partition: home, ..base }.probe(span, (look, 1), (Consistency::Latest, Duration::MAX)).await?;
    let error = absent.map_or_else(errors::behind, |partner| errors::never_booked(&span.network.ledger(partner).name));
    Ok(Outcome::error(None, error))
}
