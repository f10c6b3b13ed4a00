//! Checks the places that answers claim against each other, against real time and against tokens.

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use crate::history::{History, Read, Reply};
use crate::json::Chain;
use crate::keys::{Place, Write};
use crate::name::Token;
use crate::report::{Promise, Report};

/// A read showed the effect of a write, so no later read may go back before that write.
pub struct Sighting {
    pub write: usize,
    pub line: usize,
    pub done_ms: f64,
}

/// The highest place that clients knew of at each time, with the line that told them.
#[derive(Default)]
struct Floor(Vec<(f64, Place, usize)>);

impl Floor {
    fn seal(&mut self) {
        self.0.par_sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        self.0.dedup_by(|later, highest| later.1 <= highest.1);
    }

    fn before(&self, ms: f64) -> Option<(Place, usize)> {
        let (_, place, line) = self.0[..self.0.partition_point(|known| known.0 < ms)].last()?;
        Some((*place, *line))
    }
}

#[derive(Default)]
struct Order<'a> {
    writes: Vec<&'a Write<'a>>,
    reads: Vec<&'a Read>,
    written: Floor,
}

pub fn check(history: &History, writes: &[Write], sightings: &[Sighting], report: &mut Report) {
    let mut orders = HashMap::<Chain, Order>::default();
    let chains_of = |chain: Chain| chain.sides().chain(chain.ledger.is_none().then_some(chain));
    for write in writes.iter().filter(|write| write.outcome.is_some()) {
        for chain in chains_of(write.chain) {
            let order = orders.entry(chain).or_default();
            order.writes.push(write);
            order.written.0.push((write.done_ms, write.place, write.line));
        }
    }
    for sighting in sightings {
        let write = &writes[sighting.write];
        for chain in chains_of(write.chain) {
            orders.entry(chain).or_default().written.0.push((sighting.done_ms, write.place, sighting.line));
        }
    }
    for read in &history.reads {
        orders.entry(read.chain).or_default().reads.push(read);
    }
    let reports: Vec<_> = orders.into_par_iter().map(|(chain, order)| order.check(chain)).collect();
    reports.into_iter().for_each(|found| report.absorb(found));
    check_tokens(history, report);
}

impl Order<'_> {
    fn check(mut self, chain: Chain) -> Report {
        let mut report = Report::default();
        self.written.seal();
        for read in self.reads.iter().filter(|read| read.is_latest) {
            let (known, line) = self.written.before(read.sent_ms).unwrap_or_default();
            report.require(Promise::FreshReads, read.height >= known.height, read.line, || {
                format!("the read is of height {}, but line {line} had already shown {known}", read.height)
            });
        }
        // The joint chain's writes are on each ledger's chain too.
        if chain.ledger.is_some() {
            self.check_writes(&mut report);
        }
        report
    }

    fn check_writes(&mut self, report: &mut Report) {
        self.writes.par_sort_unstable_by_key(|write| (write.place, write.line));
        for [one, other] in self.writes.array_windows() {
            report.require(Promise::OnePerPlace, one.place != other.place, other.line, || {
                format!("{:?} and {:?} on line {} are both at {}", other.op.key, one.op.key, one.line, one.place)
            });
        }
        let mut seen =
            Floor(self.reads.iter().map(|read| (read.done_ms, Place::end_of(read.height), read.line)).collect());
        seen.seal();
        for write in &self.writes {
            let known_before = |ms| self.written.before(ms).max(seen.before(ms));
            let Some((known, line)) = known_before(write.sent_ms) else { continue };
            let blames_error = known_before(write.tried_ms).is_none_or(|(known, _)| known < write.place);
            let promise =
                if blames_error && known >= write.place { Promise::ErrorsChangeNothing } else { Promise::RealTime };
            report.require(promise, known < write.place, write.line, || {
                let Write { op, place, .. } = write;
                format!("{:?} is at {place}, but line {line} showed {known} before it was sent without error", op.key)
            });
        }
    }
}

fn check_tokens(history: &History, report: &mut Report) {
    let used: HashSet<Token> = history.reads.iter().flat_map(|read| read.after.iter().copied()).collect();
    let mut sources = HashMap::<Token, Vec<(Chain, u64, usize)>>::default();
    let mut note = |token: Option<Token>, chain: Chain, height: u64, line: usize| {
        let Some(token) = token.filter(|token| used.contains(token)) else { return };
        let named = sources.entry(token).or_default();
        if !named.iter().any(|known| (known.0, known.1) == (chain, height)) {
            named.push((chain, height, line));
        }
    };
    for attempt in &history.attempts {
        let Reply::Final(outcome) = &attempt.reply else { continue };
        for chain in attempt.chain.sides().chain([attempt.chain]) {
            note(outcome.token, chain, outcome.height.unwrap_or_default(), attempt.line);
        }
    }
    // What follows a read with overlap may be of a lower height, and call the rest pending. `sequels` judges that.
    history
        .reads
        .iter()
        .filter(|read| !read.is_overlap)
        .for_each(|read| note(read.token, read.chain, read.height, read.line));
    for read in &history.reads {
        for token in &read.after {
            let Some(named) = sources.get(token) else {
                report.cannot_judge("tokens and certificates that no answer in the history gave out");
                continue;
            };
            for (_, height, line) in named.iter().filter(|(chain, ..)| *chain == read.chain) {
                report.require(Promise::TokenReads, read.height >= *height, read.line, || {
                    format!("the read is of height {}, but its token from line {line} names {height}", read.height)
                });
            }
        }
    }
}
