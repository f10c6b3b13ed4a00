//! What [`Rules::V5`] changes about charters.

use super::Rules;

impl Rules {
    /// Whether a partner that the operator has left stays so when an addition with it is installed.
    pub fn additions_respect_leaving(self) -> bool {
        self >= Rules::V5
    }

    /// Whether a ledger that has opened a partition can approve an addition. Before, it took that for a later addition.
    pub fn approves_beside_openings(self) -> bool {
        self >= Rules::V5
    }

    /// Whether a move from a sibling opens no side with a ledger that the base chain has never allowed. No validator would begin it.
    pub fn opens_only_with_known_partners(self) -> bool {
        self >= Rules::V5
    }

    /// Whether a write that takes an approved addition for an opened partition is put off, also while a partner isn't allowed.
    /// A refusal would use up its key for an operation that no gateway with the addition can repeat.
    pub fn awaits_additions_first(self) -> bool {
        self >= Rules::V5
    }

    /// Whether evidence of double signing can name the charters under which it was signed. Before, each replica checked it with
    /// those of its process, so replicas could differ.
    pub fn evidence_names_charters(self) -> bool {
        self >= Rules::V5
    }
}
