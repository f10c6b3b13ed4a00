//! What [`Rules::V5`] changes about revocations.

use crate::Rules;

impl Rules {
    /// A revocation's key stays for as long as its pools. Before, it went a week after they were retired, and a repeat then
    /// ended the bundles that still stood on them.
    pub fn keeps_keys_of_revocations(self) -> bool {
        self >= Rules::V5
    }
}
