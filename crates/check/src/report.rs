//! The promises, and the verdict on each.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::History;

/// Violations of one promise that are spelled out. The rest are only counted.
const EXAMPLES_MAX: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    HeldOnce,
    WholeBundles,
    WholeChanges,
    IdempotentKeys,
    OnePerPlace,
    RealTime,
    JustifiedRefusals,
    LowestUnits,
    BookingLifecycle,
    Moves,
    UnitsConserved,
    TrueReads,
    FreshReads,
    TokenReads,
    WholePages,
    CountedOnce,
    TrueFeeds,
    TrueStatements,
    ExactExpiry,
    RetiredPools,
    AccountStanding,
    AcceptedKeys,
    OperatorControl,
    WithinCapacity,
    ErrorsChangeNothing,
    OverlapUpheld,
    SoundAnswers,
}

impl Promise {
    fn text(self) -> &'static str {
        match self {
            Self::HeldOnce => "no unit is held twice",
            Self::WholeBundles => "a bundle holds all that it asked for, or nothing",
            Self::WholeChanges => "old legs go if and only if new ones are booked",
            Self::IdempotentKeys => "a key has one body and one result",
            Self::OnePerPlace => "one operation at each height and index",
            Self::RealTime => "the order respects real time",
            Self::JustifiedRefusals => "nothing is refused while it is free",
            Self::LowestUnits => "a leg takes its first option and lowest units",
            Self::BookingLifecycle => "cancels, confirms, swaps and expiries are exact",
            Self::Moves => "moves and withdrawals take just the free units",
            Self::UnitsConserved => "each unit is in exactly one partition",
            Self::TrueReads => "a read shows the state at its height",
            Self::FreshReads => "latest reads are linearizable",
            Self::TokenReads => "a read includes its tokens",
            Self::WholePages => "a search's pages show each pool once, in order",
            Self::CountedOnce => "a search counts no unit twice",
            Self::TrueFeeds => "a feed has just its changes, once and in order",
            Self::TrueStatements => "the feeds add up to each statement",
            Self::ExactExpiry => "a hold expires at its time",
            Self::RetiredPools => "a retired pool is closed for good",
            Self::AccountStanding => "suspensions and caps bind, and only they",
            Self::OperatorControl => "closures, rules and revocations bind",
            Self::WithinCapacity => "the latest count binds, and only that",
            Self::AcceptedKeys => "a key that was rotated out signs nothing",
            Self::ErrorsChangeNothing => "an error changed nothing",
            Self::OverlapUpheld => "overlap answers are upheld",
            Self::SoundAnswers => "answers are well formed, and verified",
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// The history's line that shows it, from 1.
    pub line: usize,
    pub message: String,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    pub checks: u64,
    pub violations: u64,
    pub examples: Vec<Violation>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub lines: usize,
    pub promises: BTreeMap<Promise, Verdict>,
    /// How often each gap in the history stood in the way of a verdict.
    pub not_judged: BTreeMap<&'static str, u64>,
}

impl Report {
    pub(crate) fn new(history: &History) -> Self {
        Self { lines: history.lines, ..history.remarks.clone() }
    }

    pub fn violations(&self) -> u64 {
        self.promises.values().map(|verdict| verdict.violations).sum()
    }

    /// The promises that were broken.
    pub fn broken(&self) -> Vec<Promise> {
        self.promises.iter().filter(|(_, verdict)| verdict.violations > 0).map(|(promise, _)| *promise).collect()
    }

    /// Counts one check of `promise`, and a violation unless it `holds`.
    pub(crate) fn require(&mut self, promise: Promise, holds: bool, line: usize, message: impl FnOnce() -> String) {
        let verdict = self.promises.entry(promise).or_default();
        verdict.checks += 1;
        if !holds {
            verdict.violations += 1;
            if verdict.examples.len() < EXAMPLES_MAX {
                verdict.examples.push(Violation { line, message: message() });
            }
        }
    }

    pub(crate) fn cannot_judge(&mut self, why: &'static str) {
        *self.not_judged.entry(why).or_default() += 1;
    }

    pub(crate) fn absorb(&mut self, other: Report) {
        for (promise, theirs) in other.promises {
            let ours = self.promises.entry(promise).or_default();
            ours.checks += theirs.checks;
            ours.violations += theirs.violations;
            ours.examples.extend(theirs.examples);
            ours.examples.sort_by_key(|violation| violation.line);
            ours.examples.truncate(EXAMPLES_MAX);
        }
        for (why, count) in other.not_judged {
            *self.not_judged.entry(why).or_default() += count;
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ending = |one: bool| if one { "" } else { "s" };
        for (promise, verdict) in &self.promises {
            let mark = if verdict.violations == 0 { "ok" } else { "BROKEN" };
            writeln!(f, "{mark:<7}{:<50}{:>10} check{}", promise.text(), verdict.checks, ending(verdict.checks == 1))?;
            for Violation { line, message } in &verdict.examples {
                writeln!(f, "         line {line}: {message}")?;
            }
            let more = verdict.violations - verdict.examples.len() as u64;
            if more > 0 {
                writeln!(f, "         and {more} more")?;
            }
        }
        if !self.not_judged.is_empty() {
            writeln!(f, "Not judged:")?;
        }
        for (why, count) in &self.not_judged {
            writeln!(f, "{count:>10} {why}")?;
        }
        let (lines, violations) = (self.lines, self.violations());
        write!(f, "{lines} line{}, {violations} violation{}", ending(lines == 1), ending(violations == 1))
    }
}
