//! A refusal's reason must be one that its operation can meet, whatever the state.

use crate::json::{Kind, Outcome};
use crate::keys::Write;
use crate::report::{Promise, Report};

/// Those for which its old partition can refuse a change of suppliers.
const INTENT_REASONS: [&str; 14] = [
    "cancelled",
    "expired",
    "replaced",
    "revoked",
    "unknown_booking",
    "unconfirmed",
    "marked",
    "cancel_until_ms",
    "unknown_leg",
    "replacement_open",
    "too_complex",
    "account_suspended",
    "not_allowed",
    "insufficient_overlap",
];

pub fn check(writes: &[Write], report: &mut Report) {
    for write in writes {
        if let Some(outcome) = write.outcome.filter(|_| write.known_ms < write.wanted_ms) {
            report.require(Promise::BookingLifecycle, outcome.reason() == "given_up", write.line, || {
                format!("{:?} was only sent to be given up, but has another outcome", write.op.key)
            });
        }
        let Some(outcome) = write.outcome.filter(|outcome| outcome.reason.is_some()) else { continue };
        report.require(Promise::JustifiedRefusals, is_possible(write, outcome), write.line, || {
            format!("{:?} is refused as {}, which such an operation can't be", write.op.key, outcome.reason())
        });
    }
}

fn is_possible(Write { op, chain, given_up_ms, known_ms, .. }: &Write, outcome: &Outcome) -> bool {
    let is_amendment = op.op == Kind::Amend;
    let is_bundle = op.op == Kind::Book || (is_amendment && !op.legs.is_empty());
    let is_partial = op.op == Kind::Cancel && !op.legs.is_empty();
    let leg = outcome.leg.and_then(|leg| op.legs.get(leg));
    let kept = leg.and_then(|leg| leg.keep.as_deref());
    let names_a_booking = matches!(op.op, Kind::Confirm | Kind::Extend | Kind::Attest | Kind::Revoke | Kind::Amend)
        || op.replaces.is_some();
    match outcome.reason() {
        reason if op.op == Kind::Intent => INTENT_REASONS.contains(&reason),
        reason if op.is_finish => reason == "change_expired",
        "change_expired" => op.old_trip.is_some(),
        "min_pools" | "min_nights" | "max_hold_ms" | "sell_until_ms" | "cancel_until_ms" if is_amendment => false,
        "account_suspended" | "insufficient_overlap" | "stop_sell" if is_amendment => false,
        "offer_keys" if op.op == Kind::Extend => outcome.leg.is_some(),
        "offer_keys" | "offer_expired" => op.op == Kind::Book && leg.is_some(),
        "marked" => op.op == Kind::Cancel || op.replaces.is_some(),
        "unconfirmed" => is_amendment,
        // Only a deadline and a mark go by the number of the old booking's leg.
        "unknown_leg" | "not_in_leg" if leg.is_some_and(|leg| leg.keep.is_some()) => true,
        reason if kept.is_some_and(|keep| keep.add.is_empty()) => {
            matches!(reason, "min_pools" | "min_nights" | "retired" | "cancel_until_ms")
        }
        "not_in_leg" => !op.kept_pools.is_empty(),
        "unit_unavailable" if let Some(keep) = kept => keep.same_units,
        "unit_unavailable" if is_bundle => leg.is_some_and(|leg| leg.options.iter().any(|one| one.units.is_some())),
        "sold_out" | "unknown_pool" if is_bundle => leg.is_some(),
        "sold_out" | "unit_unavailable" => matches!(op.op, Kind::Move | Kind::Withdraw),
        "max_per_account" => is_bundle,
        "expired" | "replaced" | "revoked" | "unknown_booking" => names_a_booking,
        "replacement_open" => op.replaces.is_some() || is_partial,
        "preempted" => op.op == Kind::Cancel,
        "given_up" => given_up_ms <= known_ms,
        "unknown_leg" => is_partial || is_amendment,
        "cancelled" => is_bundle || names_a_booking,
        "insufficient_overlap" => chain.ledger.is_none() && chain.partition.ledgers().count() > 1,
        "account_suspended" | "account_limit" => is_bundle || matches!(op.op, Kind::Confirm | Kind::Extend),
        "not_allowed" => is_bundle || matches!(op.op, Kind::Stock | Kind::Move),
        "not_shared" | "stale_version" => op.op == Kind::SetCapacity,
        "has_capacity" => (op.op == Kind::Book && leg.is_some()) || matches!(op.op, Kind::Stock | Kind::SetRules),
        "already_stocked" => op.op == Kind::Stock,
        "unknown_account" | "too_many_accounts" | "invalid_validators" => chain.ledger.is_some(),
        _ => true,
    }
}
