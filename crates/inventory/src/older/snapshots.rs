//! Format 3 has a blob at a fixed position for each value that is now a named section. Earlier formats lack those values.
//! All of them list only the channels that a side didn't begin with, and have each channel's handovers.

use std::collections::VecDeque;
use std::sync::Arc;

use chimera_types::{Handover, Height, Rules, Step};

use crate::channels::Transfer;
use crate::channels::heads::ChannelHead;
use crate::channels::introduction::Introduction;
use crate::channels::peer_sets::after;
use crate::extracts::frozen::{Part, later};
use crate::state::book::BookSummary;
use crate::state::side::{Side, SideSummary};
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

impl Side {
    /// The channels that a side at its origin lacks, and then every channel's handovers.
    pub fn parts_of_old_channels(&self) -> Vec<Part> {
        let first = Side::first_channels(&self.network, self.partition, self.ledger);
        let all = || self.summary.channels.values().filter_map(|end| Some((end.peer_sets.as_ref()?, end.is_open)));
        let added = all().filter(|(sets, _)| !first.contains_key(&sets.partition()));
        let added = added.map(|(sets, is_open)| (Introduction { last: Vec::new(), ..Introduction::of(sets) }, is_open));
        [later(Vec::from_iter(added))].into_iter().chain(all().map(|(sets, _)| later(sets.tail(usize::MAX)))).collect()
    }

    pub fn restore_old_channels(
        &mut self,
        saved: Vec<(ChannelHead, Arc<VecDeque<Transfer>>)>,
        height: Height,
        reader: &mut BlobReader,
    ) -> Result<(), String> {
        let added: Vec<(Introduction, bool)> = reader.since(Rules::V2)?;
        added.into_iter().for_each(|(introduction, is_open)| self.add_channel(introduction, is_open));
        let channels = &mut self.summary.channels;
        for (peer, saved) in Vec::from_iter(channels.keys().copied()).into_iter().zip(saved) {
            let channel = channels.get_mut(&peer).expect("it was just listed");
            (channel.head, channel.outbox) = saved;
            let sets = channel.peer_sets.as_mut().ok_or("the snapshot is older than its partition")?;
            if reader.rules.forgets_old_sets() {
                reader.value::<Vec<Step>>()?.into_iter().for_each(|step| Arc::make_mut(sets).trust(step));
                continue;
            }
            for handover in reader.value::<Vec<Arc<Handover>>>()? {
                *sets = after(sets, &handover).ok_or("the snapshot has a bad handover")?;
            }
        }
        channels.end_block(self.summary.set.id, height, |_| None);
        Ok(())
    }
}
