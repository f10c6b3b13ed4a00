//! What [`Rules::V5`] changes about long outages.

use crate::Rules;

impl Rules {
    /// A side that has long been solo is told no news of pools until the merge, and changes of policies count toward that
    /// length. Before, they used up its quota.
    pub fn hushes_solo_sides(self) -> bool {
        self >= Rules::V5
    }

    /// A base chain opens its side where a partner's has long been alone. Before, such an entry was malformed.
    pub fn accepts_invitations(self) -> bool {
        self >= Rules::V5
    }
}
