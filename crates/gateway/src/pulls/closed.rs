//! Counts the account's units in the partitions that are closed to it, where its older bookings stand.
//!
//! Such a partition tells its count to the base chain whenever that recalls the account's quota. The account can't book there,
//! so all that is counted after a round began was held then. A later round adds it to the counts of that one.
//!
//! A partition that takes no more pulls in a long outage is counted likewise, as far as it was committed when the round began.

use std::collections::BTreeMap;

use chimera_ops::{Ask, CountQuery, Holding};
use chimera_types::{Height, LedgerId, PartitionId};

use super::sender::Heard;
use super::task::{Peers, PullTask, Step};
use crate::shared::Closure;
use crate::view::Context;

impl PullTask {
    /// A first round has only suspects. It dates their counts too, or the recall that its pull causes would be wasted.
    /// Each comes with the height up to which its bookings are older than the round.
    fn may_be_closed(&self, ledger: LedgerId) -> BTreeMap<PartitionId, Height> {
        let solo = self.write.pulling.iter().flat_map(|pulling| &pulling.solo);
        let closed = self.round.closed.iter().chain(&self.round.suspects).map(|source| (source, &Height::MAX));
        solo.chain(closed)
            .filter(|(source, _)| source.1 == ledger)
            .map(|(source, &through)| (source.0, through))
            .collect()
    }

    /// Adds to a round of quota the opened partitions that turn the account away, which are no sources.
    pub(super) fn add_closed_openings(&mut self, ledger: LedgerId, peers: Peers, context: &Context) {
        if self.write.operator.is_some() {
            return;
        }
        let (shared, begun) = (context.shared, self.pulling().begun);
        for partition in
            peers.all(ledger).into_iter().filter(|&own| own.is_opened() && shared.health.is_turned_away_from(own))
        {
            let source = (partition, ledger);
            match shared.exclusions.inquire((source, Closure::InEffect), begun, self.home) {
                true => self.round.closed.push(source),
                false => self.round.suspects.push(source),
            }
        }
    }

    pub(super) fn note_if_solo(&mut self, ledger: LedgerId, can_pull: bool, context: &Context) {
        let (solo, source) = (&mut self.pulling().solo, (context.partition, ledger));
        solo.remove(&source);
        solo.extend((!can_pull && !context.replica.is_joint()).then(|| (source, context.replica.app().height(None))));
    }

    /// Lays out the steps between a round's watches and its pulls of quota.
    pub(super) fn ask_about_closed(&mut self, ledgers: impl Iterator<Item = LedgerId>, context: &Context) {
        let mut bases = Vec::from_iter(ledgers.map(|ledger| (context.network.base_chain(ledger), ledger)));
        bases.retain(|&(base, ledger)| {
            !self.may_be_closed(ledger).is_empty()
                && (base == self.home || self.round.followed.contains(&(base, ledger)))
        });
        for &(base, ledger) in &bases {
            let earlier = self.write.pulling.iter().flat_map(|pulling| &pulling.earlier);
            let asked = earlier.filter(|(pool, _)| pool.0 == ledger && self.round.holdings.contains_key(pool));
            let tallies = asked.flat_map(|(_, (_, tallies))| tallies).copied();
            let is_older = |tally: &CountQuery| {
                tally.through < Height::MAX || self.round.closed.contains(&(tally.partition, ledger))
            };
            let tallies = Vec::from_iter(tallies.filter(is_older));
            self.steps.extend((!tallies.is_empty()).then_some((base, Step::Ask(ledger, Ask::Tally(tallies)))));
        }
        for (base, ledger) in bases {
            self.pulling().reads.remove(&base);
            self.steps.extend([(base, Step::DateCounts(ledger)), (base, Step::Confirm(ledger, 0))]);
        }
    }

    /// At a base chain: notes which of its recalls may be older than the round.
    pub(super) fn date_counts(&mut self, ledger: LedgerId, context: &mut Context) {
        if !self.is_up_to_date(ledger, context) {
            return;
        }
        for (partition, through) in self.may_be_closed(ledger) {
            let after = context.replica.app().sent_so_far(ledger, partition).count;
            for &(_, pool) in self.round.holdings.keys().filter(|(own, _)| *own == ledger) {
                self.round.tallies.entry((ledger, pool)).or_default().push(CountQuery {
                    pool,
                    partition,
                    after,
                    through,
                });
            }
        }
    }

    pub(super) fn hear_tally(&mut self, ledger: LedgerId, heard: &Heard) {
        heard.held.iter().for_each(|&(pool, count)| *self.round.in_closed.entry((ledger, pool)).or_default() += count);
    }

    /// Once every partition has answered. A round that has found more than the earlier one takes its place.
    pub(super) fn add_closed(&mut self) {
        let Some(pulling) = &mut self.write.pulling else { return };
        // A suspect that has answered is in the round's own counts.
        for (&(ledger, _), tallies) in &mut self.round.tallies {
            tallies.retain(|tally| !self.round.heard.contains(&(tally.partition, ledger)));
        }
        for (pool, holding) in &mut self.round.holdings {
            let (now, earlier) = (*holding, pulling.earlier.get(pool));
            let both = earlier.map(|(then, _)| Holding {
                here: now.here.min(then.here),
                elsewhere: now.elsewhere.min(then.elsewhere),
            });
            if let (Some(both), Some(closed)) = (both, self.round.in_closed.get(pool))
                && both.here + both.elsewhere + closed > now.here + now.elsewhere
            {
                *holding = Holding { elsewhere: both.elsewhere + closed, ..both };
            }
            let asks_more = |new: &CountQuery| {
                let mut dated = earlier.into_iter().flat_map(|(_, tallies)| tallies);
                !dated.any(|old| old.partition == new.partition && old.through >= new.through)
            };
            if let Some(tallies) =
                self.round.tallies.remove(pool).filter(|all| both != Some(now) || all.iter().any(asks_more))
            {
                pulling.earlier.insert(*pool, (now, tallies));
            }
        }
    }
}
