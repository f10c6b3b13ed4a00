//! What [`Rules::V6`] changes about the number of partitions.

use super::Rules;

impl Rules {
    /// Whether an opened partition tells of an account only that account's gateways and the operator's. Before, its names and
    /// keys were public, and its parts were in the order of the names.
    pub fn veils_accounts(self) -> bool {
        self >= Rules::V6
    }

    /// Whether imports' pairings count for little toward a snapshot. Before, fifty pulls brought an opened partition one.
    pub fn discounts_pairings(self) -> bool {
        self >= Rules::V6
    }

    /// Whether a ledger opens up to 16,000 partitions, and an account 10,000 of them. Before, it was 4,096 and 2,048.
    pub fn opens_more_sides(self) -> bool {
        self >= Rules::V6
    }
}
