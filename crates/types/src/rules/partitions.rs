//! What [`Rules::V6`] changes about the number of partitions.

use super::Rules;

impl Rules {
    /// Whether a ledger opens up to 16,000 partitions, and an account 10,000 of them. Before, it was 4,096 and 2,048.
    pub fn opens_more_sides(self) -> bool {
        self >= Rules::V6
    }
}
