//! The way from the partitions that find intents left open to the task that finishes them.

use std::collections::HashSet;

use chimera_inventory::OpenIntent;
use chimera_types::PartitionId;
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Orphans {
    reported: Mutex<HashSet<(PartitionId, OpenIntent)>>,
    news: Notify,
}

impl Orphans {
    pub fn report(&self, orphans: impl Iterator<Item = (PartitionId, OpenIntent)>) {
        self.reported.lock().extend(orphans);
        self.news.notify_one();
    }

    /// Dropping the future loses none.
    pub async fn take(&self) -> HashSet<(PartitionId, OpenIntent)> {
        self.news.notified().await;
        std::mem::take(&mut self.reported.lock())
    }
}
