//! What [`Rules::V5`] changes about pulls.

use crate::Rules;

impl Rules {
    /// A pull of quota takes only a deposit out of an account's budget. Before, it was charged like units that nobody booked.
    pub fn pulls_quota_on_deposit(self) -> bool {
        self >= Rules::V5
    }
}
