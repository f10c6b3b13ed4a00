//! `feed` lists the changes to an account's bookings, or to a ledger's items, from a [cursor](crate::FeedCursor) on.

use serde_json::json;

use super::prelude::*;

bodies! {
    /// Committed changes to the account's bookings, in order.
    pub struct Feed {
        /// Left out, the feed is of all partitions, and each change names its own.
        #[serde(default, skip_serializing_if = "String::is_empty")]
        pub partition: String,
        /// For an operator: every account's changes to this ledger's items instead.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub ledger: Option<String>,
        /// Waits up to `wait_ms` for a change, in place of answering with an empty page.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub follow: bool,
        /// The `next` of the page before, from any replica, or `now` to skip every change so far.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub cursor: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub limit: Option<u32>,
    }
}

impl Json for Feed {
    fn check(&self) -> Checked {
        page_size(self.limit)?;
        if self.partition.is_empty() { self.starts().map(drop) } else { self.start().map(drop) }
    }

    fn constraints() -> Constraints {
        let one = feed_position();
        let each = format!("[0-9+@]+=({one})");
        let cursor = |position: &str| json!({"pattern": crate::cursor::pattern(&format!("now|{position}"))});
        Constraints::default().field("cursor", json!({})).any_of([
            json!({"required": ["partition"], "properties": {"partition": {"minLength": 1}, "cursor": cursor(&one)}}),
            json!({"properties": {"partition": {"maxLength": 0}, "cursor": cursor(&format!("all(,{each})*"))}}),
        ])
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        partition_named(network, "partition", &self.partition, self.ledger.as_deref())
    }
}

impl Read for Feed {
    fn role(&self) -> Role<'_> {
        self.ledger.as_deref().map_or(Role::Account, Role::Operator)
    }

    fn items(&self) -> u32 {
        self.limit.unwrap_or(PAGE_DEFAULT)
    }
}
