//! The errors that the API gives in its own words.

use chimera_ops::{ErrorCode, OpError, Reason};

pub fn overloaded() -> OpError {
    OpError::new(ErrorCode::Overloaded, "too much is waiting; try again shortly")
}

pub fn unread_answers() -> OpError {
    OpError::new(ErrorCode::Overloaded, "take the answers that are waiting on this stream first")
}

pub fn behind() -> OpError {
    OpError::new(ErrorCode::Behind, "this node is catching up with the partition")
}

pub fn lost_place() -> OpError {
    let problem = "a recovery may have lost a block that this read was to include; check which writes still stand";
    OpError { code: ErrorCode::CursorPruned, ..OpError::invalid("after", problem) }
}

/// Its `field` tells a reader that changes which it has applied may be undone, where pruning only hides some.
pub fn dropped_cursor() -> OpError {
    let problem = "a recovery may have dropped changes that this cursor has passed; read again with no cursor";
    OpError { code: ErrorCode::CursorPruned, ..OpError::invalid("cursor", problem) }
}

pub fn pruned_cursor() -> OpError {
    let message = "changes after this cursor were pruned; read what is left with no cursor, or go on from `now`";
    OpError::new(ErrorCode::CursorPruned, message)
}

pub fn unconfirmed() -> OpError {
    OpError::new(ErrorCode::PartitionUnavailable, "no quorum confirmed the latest state within wait_ms")
}

pub fn validators_changed() -> OpError {
    OpError::new(ErrorCode::Behind, "the validators changed after this change was checked against them; repeat it")
}

pub fn unreadable() -> OpError {
    OpError::new(ErrorCode::Behind, "this node can't read some old records from its disk, and is repairing that")
}

pub fn lacks_addition() -> OpError {
    let message = "the ledger has a partition that this node doesn't know; install the directory or charter here, or ask another node";
    OpError::new(ErrorCode::PartitionUnavailable, message)
}

pub fn unopened(ledger: &str) -> OpError {
    OpError::invalid(
        "partition",
        format!("{ledger} has not opened this partition, so it has no units or bookings there"),
    )
}

pub fn never_booked(partner: &str) -> OpError {
    OpError::invalid("partition", format!("{partner} has not opened this partition, so nobody has booked there yet"))
}

pub fn not_opened(ledger: &str, partition: &str, reason: Reason) -> OpError {
    let cause = match reason {
        Reason::NotAllowed => "its operator doesn't allow all of those partners",
        Reason::AccountSuspended => "it has suspended this account",
        _ => "it has opened too many partitions, for this account or in all",
    };
    OpError::new(ErrorCode::Unauthorized, format!("{ledger} doesn't serve {partition}, since {cause}"))
}

pub fn rival_charter([ledger, member]: [&str; 2]) -> OpError {
    unauthorized(format!("{ledger} has another charter of {member} than this gateway; compare the charters' ids"))
}

pub fn solo() -> OpError {
    OpError::new(ErrorCode::PartitionUnavailable, "the partition's ledgers are working apart, so it takes no bundles")
}

pub fn dark_member() -> OpError {
    OpError::new(ErrorCode::PartitionUnavailable, "one of the partition's ledgers is dark, so it takes no bundles")
}

pub fn stale_policies() -> OpError {
    let message =
        "after a long outage only the ledger's base chain has its closures and rules; ask a node that follows it";
    OpError::new(ErrorCode::PartitionUnavailable, message)
}

pub fn account_full() -> OpError {
    let message = "the account is suspended or has used up its room, so the ledgers keep no more of its keys";
    OpError::new(ErrorCode::AccountFull, message)
}

pub fn lacks_overlap() -> OpError {
    OpError::new(ErrorCode::PartitionUnavailable, "a ledger of this partition requires more overlap than it has")
}

pub fn key_not_accepted() -> OpError {
    OpError::new(ErrorCode::Unauthorized, "the ledgers do not accept this gateway's key")
}

pub fn key_not_accepted_in(partition: &str) -> OpError {
    unauthorized(format!("some ledger of {partition} does not accept this gateway's key"))
}

pub fn records_not_shown() -> OpError {
    unauthorized("this gateway has no key for that which the ledgers accept, so it is not shown those records")
}

pub fn not_joined() -> OpError {
    OpError::new(ErrorCode::Behind, "this partition is new, and has yet to learn the ledger's keys from its base chain")
}

pub fn just_admitted() -> OpError {
    OpError::new(ErrorCode::Behind, "the ledgers have admitted the account, and that has yet to take effect here")
}

pub fn admission_unconfirmed() -> OpError {
    let message = "the account seems not to be admitted here, but no quorum confirmed that within wait_ms";
    OpError::new(ErrorCode::PartitionUnavailable, message)
}

pub fn congested(peer: &str) -> OpError {
    OpError::new(
        ErrorCode::Overloaded,
        format!("{peer} has yet to take in too much of what was sent to it before, or has not started"),
    )
}

pub fn unauthorized(message: impl Into<String>) -> OpError {
    OpError::new(ErrorCode::Unauthorized, message)
}
