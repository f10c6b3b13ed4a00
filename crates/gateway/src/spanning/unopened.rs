//! An operator's write in a partition that the gateway doesn't follow. Only the base chain's latest state tells whether a
//! repeat can help.

use std::time::Duration;

use chimera_ops::{Consistency, Outcome, ledger_named};

use super::span::{Answered, Span};
use super::stock::Site;
use crate::errors;
use crate::view::ReadView;

pub async fn turn_away(span: &Span, operator: &str) -> Answered {
    let (ledger, home) = (ledger_named(&span.network, "ledger", operator)?, span.request.op.partition(&span.network)?);
    let base = Site { ledger, partition: span.network.base_chain(ledger), home };
    let look = move |_, _, view: ReadView| (false, view.peers(ledger).any(|peer| peer == home));
    let (is_open, _) = base.probe(span, (look, 1), (Consistency::Latest, Duration::MAX)).await?;
    Ok(Outcome::error(None, if is_open { errors::behind() } else { errors::unopened(operator) }))
}
