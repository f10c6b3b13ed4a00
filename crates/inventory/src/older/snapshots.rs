//! Format 3 has a blob at a fixed position for each value that is now a named section. Earlier formats lack those values.

use chimera_types::Rules;

use crate::extracts::frozen::{Part, later};
use crate::state::book::BookSummary;
use crate::state::side::SideSummary;
use crate::storage::BlobReader;

impl BookSummary {
    pub fn unnamed_parts(&self) -> Option<Part> {
        (self.rules == Rules::V3).then(|| later(self.v3.clone()))
    }
}

impl SideSummary {
    pub fn unnamed_parts(&self) -> Vec<Part> {
        if self.rules < Rules::V3 {
            return Vec::new();
        }
        vec![
            later(self.newcomers.clone()),
            later(self.replays.clone()),
            later(self.heard),
            later(self.mending.clone()),
            later(self.v2.orders.sent.clone()),
            later(self.v2.quotas.counts.clone()),
            later(self.doubtful_units.clone()),
            later(self.approvals.clone()),
        ]
    }

    pub fn restore_unnamed(&mut self, reader: &mut BlobReader) -> Result<(), String> {
        self.newcomers = reader.since(Rules::V3)?;
        self.replays = reader.since(Rules::V3)?;
        self.heard = reader.since(Rules::V3)?;
        self.mending = reader.since(Rules::V3)?;
        self.v2.orders.sent = reader.since(Rules::V3)?;
        self.v2.quotas.counts = reader.since(Rules::V3)?;
        self.doubtful_units = reader.since(Rules::V3)?;
        self.approvals = reader.since(Rules::V3)?;
        Ok(())
    }
}
