//! What a run measured.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use chimera_types::{Height, Identity, LedgerId, PartitionId};

use crate::world::{Health, SeatId, World};
use crate::{MS, Micros, SECOND};

/// Times are in ms. A booking that never finished counts with the time that it had waited by the end.
#[derive(Debug, Clone)]
pub struct Report {
    pub p50: u64,
    pub p99: u64,
    pub p999: u64,
    pub longest: u64,
    /// Of the bookings that arrived [`crate::Scenario::settle_seconds`] or more after the fault.
    pub p99_settled: u64,
    /// The longest time without a commit at a gateway.
    pub gap: u64,
    pub unfinished: usize,
    /// With a dark partner: the longest wait for own business, and for a booking after its return.
    pub alone: u64,
    pub resumed: u64,
    /// The terms, and the solo rounds, that were entered.
    pub terms: usize,
    pub solo_rounds: usize,
    /// Those of the terms that were first entered when a later one had begun.
    pub terms_passed_over: usize,
    /// The partitions whose leader was among the validators that the fault silenced.
    pub leaders_hit: usize,
    /// How often a validator began to vote for another view.
    pub timeouts: u64,
    /// Of the first partition.
    pub blocks_per_s: u64,
    pub messages_per_s: u64,
    /// What the busiest process sent.
    pub mbit_per_s: u64,
    pub cores: f64,
    /// The bookings a second that finished from a second after the fault, until the sale or else the load ended.
    pub committed_per_s: u64,
    pub turned_away: usize,
}

impl Report {
    pub const HEADINGS: &str = "   p50    p99  p99.9 longest settled   gap unfinished terms solo timeouts blocks/s messages/s Mbit/s cores alone resumed booked/s  refused";
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Report { p50, p99, p999, longest, p99_settled, gap, unfinished, terms, solo_rounds, .. } = self;
        write!(f, "{p50:>6} {p99:>6} {p999:>6} {longest:>7} {p99_settled:>7} {gap:>5} {unfinished:>10} {terms:>5} ")?;
        let Report { timeouts, blocks_per_s, messages_per_s, mbit_per_s, cores, .. } = self;
        write!(
            f,
            "{solo_rounds:>4} {timeouts:>8} {blocks_per_s:>8} {messages_per_s:>10} {mbit_per_s:>6} {cores:>5.1}"
        )?;
        write!(f, " {:>5} {:>7} {:>8} {:>8}", self.alone, self.resumed, self.committed_per_s, self.turned_away)
    }
}

#[derive(Default)]
pub struct Tally {
    pub cpu: Micros,
    pub timeouts: u64,
    pub leaders_hit: usize,
    terms_passed_over: usize,
    messages: u64,
    sent_bytes: BTreeMap<usize, u64>,
    /// The lowest and highest commit.
    heights: BTreeMap<PartitionId, (Height, Height)>,
    /// Each with its term and round, and the ledger of a solo round.
    views: BTreeSet<(PartitionId, u32, u32, Option<LedgerId>)>,
    views_before: BTreeSet<(PartitionId, u32, u32, Option<LedgerId>)>,
    /// Those of the first partition's last proposal.
    pub aggregators: Vec<Identity>,
}

impl Tally {
    pub fn count_message(&mut self, sender: usize, bytes: u64) {
        self.messages += 1;
        *self.sent_bytes.entry(sender).or_default() += bytes;
    }

    pub fn count_block(&mut self, partition: PartitionId, height: Height) {
        let (_, highest) = self.heights.entry(partition).or_insert((height, height));
        *highest = height.max(*highest);
    }
}

/// The wait that this many thousandths of the sorted waits stay within, in ms.
fn quantile(waits: &[Micros], per_mille: usize) -> u64 {
    waits.get((waits.len() * per_mille).div_ceil(1_000).saturating_sub(1)).map_or(0, |wait| wait / MS)
}

impl World {
    pub fn start_measuring(&mut self) {
        let Tally { views, aggregators, .. } = std::mem::take(&mut self.tally);
        self.tally = Tally { views_before: views.clone(), views, aggregators, ..Tally::default() };
        self.load.longest_gap = 0;
    }

    pub fn on_changed(&mut self, seat: SeatId) {
        let state = &self.seats[seat];
        if self.health[state.process] != Health::Well {
            return;
        }
        for ledger in state.replica.status().ledgers {
            let solo = (ledger.round > 0).then_some(ledger.set.ledger);
            if self.tally.views.insert((state.partition, ledger.term, ledger.round, solo)) {
                let (term, round, leader) = (ledger.term, ledger.round, &ledger.leader);
                let is_passed_over = self.tally.views.iter().any(|view| view.0 == state.partition && view.1 > term);
                self.tally.terms_passed_over += usize::from(is_passed_over && round == 0);
                self.trace(seat, || format!("enters {term}.{round}, led by {} in {}", leader.name, leader.region));
            }
        }
    }

    pub fn report(&self, since: Micros, fault_at: Micros) -> Report {
        let unfinished: Vec<_> = self.load.waiting().map(|arrival| (arrival, self.now - arrival)).collect();
        let arrived = |span: std::ops::Range<Micros>| {
            let all = self.load.waits.iter().chain(&unfinished);
            let mut waits: Vec<_> = all.filter(|(arrival, _)| span.contains(arrival)).map(|&(_, wait)| wait).collect();
            waits.sort_unstable();
            waits
        };
        for start in (since..self.now).step_by(SECOND as usize / 2).filter(|_| self.scenario.trace) {
            let waits = arrived(start..start + SECOND / 2);
            println!(
                "arrived from {:>6}: p50 {:>5}, longest {:>5}",
                start / MS,
                quantile(&waits, 500),
                quantile(&waits, 1_000)
            );
        }
        let (waits, tally, elapsed) = (arrived(since..self.now), &self.tally, self.now - since);
        let solo_rounds = tally.views.difference(&tally.views_before).filter(|view| view.2 > 0).count();
        let blocks = tally.heights.get(&self.partitions[0].0).map_or(0, |(lowest, highest)| highest - lowest);
        let busy = fault_at + SECOND..if self.load.sale.is_empty() { self.load.end } else { self.load.sale.end };
        let committed = self.load.waits.iter().filter(|(arrival, wait)| busy.contains(&(arrival + wait))).count();
        Report {
            committed_per_s: committed as u64 * SECOND / busy.end.saturating_sub(busy.start).max(1),
            turned_away: self.load.turned_away,
            p50: quantile(&waits, 500),
            p99: quantile(&waits, 990),
            p999: quantile(&waits, 999),
            longest: quantile(&waits, 1_000),
            p99_settled: quantile(&arrived(fault_at + self.scenario.settle_seconds * SECOND..self.now), 990),
            gap: self.load.longest_gap / MS,
            unfinished: unfinished.len(),
            alone: self.outages.alone / MS,
            resumed: self.outages.resumed / MS,
            terms: tally.views.len() - tally.views_before.len() - solo_rounds,
            solo_rounds,
            terms_passed_over: tally.terms_passed_over,
            leaders_hit: tally.leaders_hit,
            timeouts: tally.timeouts,
            blocks_per_s: blocks * SECOND / elapsed,
            messages_per_s: tally.messages * SECOND / elapsed,
            mbit_per_s: tally.sent_bytes.values().max().map_or(0, |bytes| bytes * 8 / elapsed),
            cores: tally.cpu as f64 / elapsed as f64,
        }
    }
}
