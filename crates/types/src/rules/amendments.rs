//! What [`Rules::V6`] changes about an operator's amendments.

use crate::Rules;

impl Rules {
    /// An amendment can move some pools of a leg and keep the others. Before, it took them all anew, which a retired or
    /// closed one barred.
    pub fn amendments_keep_pools(self) -> bool {
        self >= Rules::V6
    }
}
