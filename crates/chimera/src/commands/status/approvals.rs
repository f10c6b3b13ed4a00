//! Whether an addition that a ledger has approved, and that isn't installed yet, would start with a key.

use std::collections::BTreeMap;

use chimera_gateway::status::{ApprovedAddition, LedgerStatus, Status};
use chimera_types::{Addition, Card, Epoch, Network};

fn approved_by(ledger: &LedgerStatus) -> Option<&ApprovedAddition> {
    ledger.testimony.as_ref()?.approved.as_ref()
}

/// Whether others may have installed an addition that this node lacks, since no ledger is known not to have approved it.
pub fn may_be_running(status: &Status) -> bool {
    let has_passed =
        |pending: &ApprovedAddition| !status.ledgers.iter().any(|ledger| has_not_approved(ledger, pending));
    status.ledgers.iter().filter_map(approved_by).any(has_passed)
}

/// One that has approved a later addition had approved this one first.
fn has_not_approved(ledger: &LedgerStatus, pending: &ApprovedAddition) -> bool {
    let includes_it = |last: &ApprovedAddition| last.addition == pending.addition || last.partition > pending.partition;
    ledger.testimony.is_some() && !approved_by(ledger).is_some_and(includes_it)
}

/// For a key that last served `ledger` in the set of `last_epoch`.
pub fn objection(
    network: &Network,
    status: &Status,
    ledger: &LedgerStatus,
    (old, last_epoch): (&Card, Epoch),
    proposals: &[Addition],
) -> Option<String> {
    let (name, pending @ ApprovedAddition { partition, addition, .. }) = (&ledger.name, approved_by(ledger)?);
    if *partition > network.partitions().end {
        return Some(format!("{name} has approved additions that this node has not installed"));
    }
    // The chains know an addition by its hash, and only those that would share its partition know more.
    let approvals = status.ledgers.iter().filter_map(approved_by).filter(|other| other.addition == *addition);
    let mut epochs: BTreeMap<_, _> = approvals.flat_map(|approval| approval.epochs.clone()).collect();
    let mut has_key = (!epochs.is_empty()).then(|| epochs.get(name).is_some_and(|&first| first <= last_epoch));
    let shown = proposals.iter().find(|shown| shown.hash() == *addition);
    if let Some(shown) = shown {
        let named = network.ledgers().iter().zip(&shown.sets);
        epochs = named.map(|(ledger, set)| (ledger.name.clone(), set.id.epoch)).collect();
        let own = ledger.set.id.ledger;
        let founds = shown.newcomer.iter().any(|newcomer| newcomer.set.weight_of(&old.identity) > 0);
        has_key = Some(founds || (shown.ledgers.contains(&own) && epochs[name] <= last_epoch));
    }
    // A ledger approves only while it has the set that the proposal names.
    let has_let_it_pass = |other: &LedgerStatus| {
        epochs.get(&other.name).is_some_and(|&named| named < other.epoch) && has_not_approved(other, pending)
    };
    match has_key {
        _ if status.ledgers.iter().any(has_let_it_pass) => None,
        Some(false) => None,
        Some(true) if shown.is_some() => Some(format!("{name} has approved the proposal, which needs it to start")),
        Some(true) => Some(format!(
            "{name} has approved a partition that needs it to start. Install that, or show its proposal with --proposal"
        )),
        None => Some(format!(
            "{name} has approved proposal {addition}, which may need it to start. Install that, or show it with --proposal"
        )),
    }
}
