//! What [`Rules::V5`] changes about revocations and amendments.

use crate::Rules;

impl Rules {
    /// An amendment can name the units that its leg must have. Before, one could undo another that its sender hadn't seen.
    pub fn amends_only_from(self) -> bool {
        self >= Rules::V5
    }

    /// A revocation is refused if it may be the repeat of one whose key older rules have pruned.
    pub fn refuses_forgotten_revocations(self) -> bool {
        self >= Rules::V5
    }

    /// A revocation of a pool that the base chain has pruned goes to every partition, where bundles may still stand on it.
    pub fn revokes_pruned_pools(self) -> bool {
        self >= Rules::V5
    }

    /// A revocation's key stays for good. Before, it went a week after its pools were retired, and a repeat then
    /// ended the bundles that still stood on them.
    pub fn keeps_keys_of_revocations(self) -> bool {
        self >= Rules::V5
    }
}
