//! What [`Rules::V5`] and later ones change about a supplier's terms.

use crate::Rules;

impl Rules {
    /// Whether a pool can have a count, from `set_capacity`. Before, such a batch was invalid.
    pub fn counts_pools(self) -> bool {
        self >= Rules::V6
    }

    /// Each ledger has its own allowance of a booking's amendments. Before, a partner could use up all of them.
    pub fn counts_amendments_by_ledger(self) -> bool {
        self >= Rules::V5
    }

    /// An offer for a kept leg fixes the time of its hold, like any other offer.
    pub fn offers_fix_holds_of_kept_legs(self) -> bool {
        self >= Rules::V5
    }

    /// A retired pool, which has lost its rules, neither bars nor waives the offer that keeping part of a leg takes.
    pub fn offers_outlast_retired_pools(self) -> bool {
        self >= Rules::V5
    }

    /// A confirmed hold's deadline for cancelling binds its held replacement, and answers show what an original allows.
    /// Before, such a replacement could be confirmed for as long as the original might have stayed a hold.
    pub fn originals_bind_replacements(self) -> bool {
        self >= Rules::V5
    }

    /// A hold of rules 1, whose record has no time, is extended. Before, its time counted from 1970.
    pub fn extends_undated_holds(self) -> bool {
        self >= Rules::V5
    }

    /// A retired pool keeps the rules that judge a part of a leg. Before, they went with all of its others.
    pub fn keeps_last_terms(self) -> bool {
        self >= Rules::V5
    }

    /// An operator's key that named an unknown booking stays for a year, as an account's does. Before, it went after a week.
    pub fn keeps_keys_of_unknown_bookings(self) -> bool {
        self >= Rules::V5
    }

    /// A recall says what its booking lacks, and can reach a partition of the genesis. Before, it sent all free units of its
    /// pools home, also those that the operator had placed.
    pub fn recalls_what_is_lacking(self) -> bool {
        self >= Rules::V5
    }
}
