//! An aggregator counts lists, but evidence and a restarted voter need single votes. So each leaf's replica is given the
//! sheets of its lists once, and is shown a voter's shares as they come only while a rival block has been offered there.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Identity, Kind, PartitionId};

use super::berths::EarlyShares;
use super::voyage::Voyage;
use super::wire::{Cargo, ListShare};
use super::{Fleet, Turn};
use crate::durations::MARGIN_MAX;
use crate::gossip::Leaf;

/// No voyage lasts longer.
const CONTESTED_FOR: Duration = MARGIN_MAX.saturating_mul(3);

#[derive(Default)]
pub(super) struct Scrutiny {
    /// Until when each of these partitions has rivals in convoys.
    contested: BTreeMap<PartitionId, Duration>,
}

impl Scrutiny {
    /// Has a voyage passed on, and begins to count once this validator turns out to be one of its aggregators.
    pub fn relay(&mut self, turn: &mut Turn<impl Fleet>, voyage: &mut Voyage, early: &mut EarlyShares) {
        let had_begun = voyage.summing.is_some();
        voyage.relay(turn);
        let (manifest, Some(summing)) = (&voyage.manifest, voyage.summing.as_ref().filter(|_| !had_begun)) else {
            return;
        };
        for (leaf, cargo) in manifest.cargo.iter().enumerate() {
            let list = |set| Some((manifest.lists[set].place_of(leaf).clone(), summing.sheets.get(set)?.clone()));
            let lists = cargo.ballot.sets.iter().filter_map(list).collect();
            let leaf = Leaf { statement: cargo.statement(Kind::OneB), lists };
            if turn.fleet.visit(cargo.partition, |replica| replica.note_leaf(cargo, leaf)) == Some(true) {
                self.contest(cargo.partition, turn.now.monotonic);
            }
        }
        for (voter, kind, shares) in early.take(manifest.head.id) {
            self.count(turn, voyage, voter, kind, shares);
        }
    }

    /// Returns whether a voter's shares have completed a sum.
    pub fn count(
        &self,
        turn: &mut Turn<impl Fleet>,
        voyage: &mut Voyage,
        voter: Identity,
        kind: Kind,
        shares: Vec<ListShare>,
    ) -> bool {
        let Some(summing) = &mut voyage.summing else { return false };
        let (is_first, has_sum) = summing.count(turn.own, voter, kind, shares, turn.now.monotonic);
        if kind == Kind::OneB && is_first && !self.contested.is_empty() {
            let is_contested = |cargo: &&Cargo| self.contested.contains_key(&cargo.partition);
            for cargo in voyage.manifest.cargo.iter().map(|cargo| &**cargo).filter(is_contested) {
                turn.change(cargo.partition, |replica| replica.review_votes(voter, cargo).then_some(()));
            }
        }
        has_sum
    }

    pub fn contest(&mut self, partition: PartitionId, now: Duration) {
        self.contested.insert(partition, now + CONTESTED_FOR);
    }

    pub fn sweep(&mut self, now: Duration) {
        self.contested.retain(|_, until| now < *until);
    }
}
