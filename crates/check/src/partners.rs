//! A ledger that has left a partner sells nothing with it, from some time between request and answer until it allows it again.

use foldhash::HashMap;

use crate::json::{Kind, Status};
use crate::keys::Write;
use crate::report::{Promise, Report};
use crate::rulebook::{Orders, in_force};

pub fn check(writes: &[Write], report: &mut Report) {
    let mut orders = HashMap::<_, Orders>::default();
    for write in writes.iter().filter(|write| write.may_count()) {
        write.op.named_partners().for_each(|partner| orders.entry((write.op.ledger, partner)).or_default().push(write));
    }
    orders.values_mut().for_each(|orders| orders.sort_by_key(|order| order.place));
    for write in writes.iter().filter(|write| matches!(write.op.op, Kind::Book | Kind::Amend | Kind::Intent)) {
        let Some(outcome) = write.outcome else { continue };
        let is_member = |ledger| write.chain.partition.ledgers().any(|member| member == ledger);
        let pairs = orders.iter().filter(|((ledger, partner), _)| is_member(*ledger) && is_member(*partner));
        // For each pair, whether the one may have left the other, and whether it may not have.
        let mut states = pairs.map(|(_, orders)| {
            in_force(orders.iter().copied(), write.span()).map(|op| op.is_some_and(|op| op.op == Kind::LeavePartner))
        });
        if outcome.reason() == "not_allowed" {
            report.require(Promise::JustifiedRefusals, states.flatten().any(|has_left| has_left), write.line, || {
                format!("{:?} is refused as not_allowed, but none of its ledgers has left another", write.op.key)
            });
        } else if write.op.op != Kind::Amend && outcome.status == Status::Committed && !orders.is_empty() {
            let is_allowed = states.all(|mut states| states.any(|has_left| !has_left));
            report.require(Promise::OperatorControl, is_allowed, write.line, || {
                format!("{:?} is committed although one of its ledgers has left another", write.op.key)
            });
        }
    }
}
