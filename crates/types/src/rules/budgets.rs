//! What [`Rules::V5`] changes about the resources that accounts share.

use super::Rules;

impl Rules {
    /// Whether an account may open the fewer partitions the fewer are left. Before, any two could take all.
    pub fn shares_out_openings(self) -> bool {
        self >= Rules::V5
    }

    /// Whether time brings an opened partition's snapshot, once it has much to save. Before, only work did, so an idle one
    /// kept that in memory for good.
    pub fn snapshots_in_time(self) -> bool {
        self >= Rules::V5
    }
}
