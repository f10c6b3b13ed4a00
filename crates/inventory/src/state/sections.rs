//! The named sections of a snapshot. To keep a new field of a summary, give it a line here.
//!
//! A name is part of the format, so it never changes, and nor does the encoding of its value. A snapshot of older rules
//! has none of the newer fields, which must therefore keep their defaults until the rules that bring them.

use chimera_ops::sections;
use chimera_ops::sections::Layout;

use crate::state::book::BookSummary;
use crate::state::side::SideSummary;

/// What only validators have of the book.
pub const BOOK: Layout<BookSummary> = sections! {
    "cessions" => v3.cessions,
    "era_since_ms" => v3.era_since_ms,
    "indexed" => indexed,
    "operators_usage" => operators_usage,
    "pruned_at_ms" => v3.pruned_at_ms,
    "replays" => v3.replays,
    "restored" => restored,
    "totals" => totals,
    "trip_changes" => trip_changes,
};

/// What only validators have of a side.
pub const SIDE: Layout<SideSummary> = sections! {
    "approvals" => approvals,
    "base_handovers" => base_handovers,
    "cap_counts" => v2.quotas.counts,
    "doubtful_units" => doubtful_units,
    "heard" => heard,
    "held_back" => held_back,
    "invited_sides" => invited_sides,
    "kept_pages" => kept_pages,
    "keyless_orders" => v2.orders.keyless,
    "known_since" => known_since,
    "last_terms" => last_terms,
    "later_closures" => later_closures,
    "mending" => mending,
    "newcomers" => newcomers,
    "next_to_leave" => next_to_leave,
    "openings" => openings,
    "parting" => parting,
    "pull_deposits" => v2.pulls.deposits,
    "pulled" => pulled,
    "replays" => replays,
    "restoring" => restoring,
    "returns" => returns,
    "revoked" => revoked,
    "sent_orders" => v2.orders.sent,
};

/// What gateways have of the book too. Extracts must tell them of every change.
pub const PUBLIC_BOOK: Layout<BookSummary> = sections! {
    "heads" => heads,
};

/// The same for a side.
pub const PUBLIC_SIDE: Layout<SideSummary> = sections! {
    "beginning" => beginning,
    "has_left" => has_left,
    "hearing" => hearing,
    "holders" => holders,
    "pauses" => pauses,
    "rewinds" => rewinds,
    "siblings" => siblings,
    "tails" => tails,
};
