//! What [`Rules::V5`] changes about the resources that accounts share.

use super::Rules;

impl Rules {
    /// Whether an account may open the fewer partitions the fewer are left. Before, any two could take all.
    pub fn shares_out_openings(self) -> bool {
        self >= Rules::V5
    }
}
