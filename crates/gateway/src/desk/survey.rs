//! Adds to a page of a search what is free in the ledger's other partitions.
//!
//! Each partition is counted at its own moment. A unit shows twice only if it moved in between, and then some
//! partition has received more transfers than their source had sent. In that case the survey waits for the source to
//! catch up, and starts over. If that fails, or a partition can't be counted here, the page goes out without.

use std::collections::BTreeMap;

use chimera_inventory::{Counts, View};
use chimera_ops::{Consistency, Outcome};
use chimera_types::{LedgerId, PartitionId};

use super::{Read, Step, Vantage};
use crate::job::Task;

const RESTARTS_MAX: u8 = 4;
/// How long a survey waits for a source to catch up.
pub const CATCH_UP_WAIT_MS: u64 = 250;

pub struct Survey {
    read: Read,
    ledger: LedgerId,
    home: PartitionId,
    page: Outcome,
    unvisited: Vec<PartitionId>,
    /// The ledger's channels, by the partition that was counted and its peer.
    channels: BTreeMap<(PartitionId, PartitionId), Counts>,
    /// The free units of each of the page's pools, by partition.
    free: BTreeMap<String, Vec<u32>>,
    lag: Option<Lag>,
}

/// `source` was counted before it had sent `to` this many transfers.
#[derive(Clone, Copy)]
struct Lag {
    source: PartitionId,
    to: PartitionId,
    count: u64,
}

impl Survey {
    pub(super) fn begin(read: Read, ledger: LedgerId, view: View, page: Outcome, vantage: Vantage) -> Step {
        let (home, unvisited) = (vantage.partition, vantage.peers(ledger).collect());
        let (channels, free) = Default::default();
        let mut survey = Box::new(Survey { read, ledger, home, page, unvisited, channels, free, lag: None });
        survey.note_channels(view, vantage);
        survey.go_on()
    }

    pub(super) fn step(mut self: Box<Self>, vantage: Vantage) -> Step {
        let (app, ledger) = (vantage.replica.app(), self.ledger);
        match self.lag {
            None if !vantage.is_ready(Some(ledger)) || vantage.is_lagging() => Step::Answer(self.give_up().into()),
            None => {
                let pools = self.page.pools.iter().flatten();
                let free =
                    pools.map(|pool| app.read_pool(View::Decided, ledger, &pool.pool).free.len() as u32).collect();
                self.free.insert(vantage.office.network.partition_name(vantage.partition).into(), free);
                self.note_channels(View::Decided, vantage);
                self.go_on()
            }
            Some(lag) if app.channel(ledger, lag.to).sent >= lag.count => {
                self.read.restarts += 1;
                Step::Forward(self.home, Task::Read(self.read))
            }
            Some(_) if self.read.consistency == Consistency::Local => Step::Answer(self.give_up().into()),
            Some(_) => Step::Wait(Task::Survey(self)),
        }
    }

    /// The page, with nothing about other partitions.
    pub fn give_up(self) -> Outcome {
        self.page
    }

    fn note_channels(&mut self, view: View, vantage: Vantage) {
        for peer in vantage.peers(self.ledger) {
            self.channels.insert((vantage.partition, peer), vantage.replica.app().channel_in(view, self.ledger, peer));
        }
    }

    fn go_on(mut self: Box<Self>) -> Step {
        if let Some(next) = self.unvisited.pop() {
            return Step::Forward(next, Task::Survey(self));
        }
        self.lag = self.channels.iter().find_map(|(&(to, source), counts)| {
            let sent = self.channels.get(&(source, to)).map_or(0, |counts| counts.sent);
            (counts.received > sent).then_some(Lag { source, to, count: counts.received })
        });
        match self.lag {
            Some(lag) if self.read.restarts < RESTARTS_MAX => return Step::Forward(lag.source, Task::Survey(self)),
            Some(_) => {}
            None => {
                for (index, pool) in self.page.pools.iter_mut().flatten().enumerate() {
                    pool.elsewhere = self.free.iter().map(|(name, free)| (name.clone(), free[index])).collect();
                }
            }
        }
        Step::Answer(self.page.into())
    }
}
