//! What a run measured and found.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::faults::Fault;
use crate::session::Sample;

/// Fields that say when are on the history's clock.
#[derive(Default, Serialize)]
pub struct Round {
    pub faults: Vec<Described>,
    pub start_ms: f64,
    pub undone_ms: f64,
    pub end_ms: f64,
    /// From the undoing until every gateway had booked in every partition, and every validator was ready.
    pub recovered_ms: Option<f64>,
    /// From the undoing until a ledger had committed on the votes of validators that had lost their disks.
    pub voted_ms: Option<f64>,
    /// From the start until each ledger had sold a unit that it brought home from each partition with a dark ledger.
    pub sold_at_home_ms: Option<f64>,
    /// What a drill counted and timed.
    pub notes: BTreeMap<&'static str, f64>,
    pub partitions: BTreeMap<String, Figures>,
}

#[derive(Serialize)]
pub struct Described {
    kind: String,
    aim: Option<String>,
    victims: Vec<String>,
}

/// One partition's bookings during a round.
#[derive(Default, Serialize)]
pub struct Figures {
    /// The longest time between two final answers.
    longest_gap_ms: f64,
    /// From the start until the first `partition_unavailable`.
    unavailable_after_ms: Option<f64>,
    /// From the undoing until a booking that was sent after it had a final answer.
    resumed_after_ms: Option<f64>,
    /// Attempts by their answer.
    answers: BTreeMap<String, u64>,
}

impl Round {
    pub fn describe(&mut self, kind: String, fault: &Fault) {
        self.faults.push(Described { kind, aim: fault.aim.clone(), victims: fault.victims.clone() });
    }

    pub fn measure(&mut self, partitions: &[String], samples: &[Sample]) {
        let within = |sample: &&Sample| (self.start_ms..=self.end_ms).contains(&sample.done_ms);
        let mut samples: Vec<_> = samples.iter().filter(within).collect();
        samples.sort_by(|a, b| a.done_ms.total_cmp(&b.done_ms));
        for partition in partitions {
            let (mut figures, mut answered_ms) = (Figures::default(), self.start_ms);
            for Sample { sent_ms, done_ms, answer, .. } in samples.iter().filter(|s| s.partition == *partition) {
                *figures.answers.entry(answer.clone()).or_default() += 1;
                if answer == "partition_unavailable" {
                    figures.unavailable_after_ms.get_or_insert(done_ms - self.start_ms);
                } else if answer == "committed" || answer == "refused" {
                    figures.longest_gap_ms = figures.longest_gap_ms.max(done_ms - answered_ms);
                    answered_ms = *done_ms;
                    if *sent_ms >= self.undone_ms {
                        figures.resumed_after_ms.get_or_insert(done_ms - self.undone_ms);
                    }
                }
            }
            figures.longest_gap_ms = figures.longest_gap_ms.max(self.end_ms - answered_ms);
            self.partitions.insert(partition.clone(), figures);
        }
    }
}

impl fmt::Display for Round {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:>6.1} s ", self.start_ms / 1e3)?;
        for Described { kind, aim, victims } in &self.faults {
            let who = if victims.len() > 3 { format!("{} processes", victims.len()) } else { victims.join(" ") };
            write!(f, " {kind}({})", format!("{} {who}", aim.as_deref().unwrap_or_default()).trim())?;
        }
        let gaps = self.partitions.iter().map(|(name, figures)| (figures.longest_gap_ms, name));
        if let Some((gap_ms, name)) = gaps.max_by(|a, b| a.0.total_cmp(&b.0)) {
            write!(f, ": longest gap {gap_ms:.0} ms in {name}")?;
        }
        let times =
            [("sold at home", self.sold_at_home_ms), ("recovered", self.recovered_ms), ("voted", self.voted_ms)];
        times
            .iter()
            .filter_map(|(what, ms)| Some((what, (*ms)?)))
            .try_for_each(|(what, ms)| write!(f, ", {what} in {ms:.0} ms"))?;
        self.notes.iter().try_for_each(|(what, figure)| write!(f, ", {what} {figure:.0}"))
    }
}

#[derive(Default, Serialize)]
pub struct Summary {
    pub seed: u64,
    pub rounds: Vec<Round>,
    /// Stalls, crashes and old answers.
    pub failures: Vec<String>,
    /// Stories that were not started because too many were unfinished.
    pub skipped_stories: u64,
    /// What the gateways have sent in datagrams since their last start. Without loss, peers on one machine use none.
    pub datagram_bytes: f64,
    pub check: chimera_check::Report,
}
