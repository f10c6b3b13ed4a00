//! Times the stages of each block that has entries, from what a replica is handed and what it hands back.
//!
//! A stage runs from one step of a block to the next, on this process's own clock. Only `spread` begins on another's.
//! The times have no label but the stage, so they tell nothing of partitions or accounts. Whatever else carries blocks
//! and votes need only report the same [`Step`]s.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_consensus::{Message, Now, Output};
use chimera_types::{Block, Entry, Height, Kind, Statement};
use foldhash::fast::FixedState;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::partition::read_clocks;

/// Peers choose what is remembered, so there are limits. Past them, some blocks and entries go untimed.
const BLOCKS_MAX: usize = 128;
const ENTRIES_MAX: usize = 4_096;
/// A batch is told from the others by this many bytes at each end, which spares hashing it twice.
const FINGERPRINT_BYTES: usize = 128;

/// A histogram of times with the label `stage`. Its buckets are finest where round trips lie.
#[derive(Clone)]
pub struct Stages {
    family: Family<[(&'static str, &'static str); 1], Histogram>,
    series: Arc<[Histogram]>,
}

impl Stages {
    pub fn new(names: &[&'static str]) -> Stages {
        let family = Family::<_, Histogram>::new_with_constructor(|| {
            let span = |(least, per_doubling, count): (f64, f64, u16)| {
                exponential_buckets(least, per_doubling.recip().exp2(), count)
            };
            let bounds = [(0.000_25, 2.0, 14), (0.032, 6.0, 30), (1.024, 1.0, 6)].into_iter().flat_map(span);
            Histogram::new(bounds.map(|seconds| (seconds * 1e6).round() / 1e6))
        });
        Stages { series: names.iter().map(|&name| family.get_or_create_owned(&[("stage", name)])).collect(), family }
    }

    pub fn register(&self, registry: &mut Registry, name: &str, help: &str) {
        registry.register(name, help, self.family.clone());
    }

    /// `stage` is the position of its name.
    pub fn record(&self, stage: usize, time: Duration) {
        self.series[stage].observe(time.as_secs_f64());
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// At the leader, from an entry's arrival until its block is begun.
    Queue,
    /// From then until the block is sent.
    Build,
    /// From the leader's beginning until a worker here takes the block up.
    Spread,
    /// Until it is executed, and a voter has signed its 1b.
    Execute,
    SyncOneB,
    /// From the 1b's leaving until the 2a is signed.
    Polka,
    SyncTwoA,
    /// From this process's last step until it has verified the block's commit. A validator may put that off.
    Decide,
}

pub(crate) const BLOCK_STAGES: [&str; 8] =
    ["queue", "build", "spread", "execute", "sync_1b", "polka", "sync_2a", "decide"];

/// What happens to a block.
#[derive(Clone, Copy)]
pub(crate) enum Step<'a> {
    Offered(&'a Entry),
    Arrived(&'a Block),
    Executed(&'a Block),
    /// By its leader, or by a relay.
    Sent(&'a Block),
    Signed(&'a Statement),
    Synced(&'a Statement),
    Committed(Height),
}

impl Step<'_> {
    pub fn of_input(message: &Message) -> Option<Step<'_>> {
        match message {
            Message::Submit(entry) | Message::SubmitAfter(entry, _) | Message::SubmitAhead(entry, _) => {
                Some(Step::Offered(entry))
            }
            Message::Proposal(proposal) => Some(Step::Arrived(&proposal.block)),
            _ => None,
        }
    }

    pub fn of_output(output: &Output) -> Option<Step<'_>> {
        match output {
            Output::Executed { block, .. } => Some(Step::Executed(block)),
            Output::Send { message: Message::Vote(vote, _), .. } => Some(Step::Signed(&vote.statement)),
            Output::Committed { block, .. } => Some(Step::Committed(block.header.draft.height)),
            _ => None,
        }
    }

    pub fn of_sent(message: &Message) -> Option<Step<'_>> {
        match message {
            Message::Proposal(proposal) => Some(Step::Sent(&proposal.block)),
            Message::Vote(vote, _) => Some(Step::Synced(&vote.statement)),
            _ => None,
        }
    }
}

/// How far a block has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Arrived,
    /// It was executed without having arrived.
    Built,
    Executed,
    Signed(Kind),
    Synced(Kind),
}

pub(crate) struct Stopwatch {
    stages: Stages,
    started: Instant,
    track: Track,
}

impl Stopwatch {
    pub fn new(stages: Stages) -> Stopwatch {
        Stopwatch { stages, started: Instant::now(), track: Track::default() }
    }

    pub fn note(&mut self, step: Option<Step>) {
        if let Some(step) = step {
            self.track.follow(step, read_clocks(self.started), |stage, time| self.stages.record(stage as usize, time));
        }
    }
}

/// Follows one partition's blocks by their heights. Of rivals it times the first.
#[derive(Default)]
struct Track {
    executed: Height,
    blocks: BTreeMap<Height, (Progress, Now)>,
    /// When each entry was first offered, by its fingerprint.
    entries: BTreeMap<u64, Duration>,
}

impl Track {
    fn follow(&mut self, step: Step, now: Now, mut record: impl FnMut(Stage, Duration)) {
        let since = |then: Now| now.monotonic - then.monotonic;
        match step {
            Step::Offered(entry) => {
                if self.entries.len() >= ENTRIES_MAX {
                    self.entries.clear();
                }
                fingerprint(entry).inspect(|&print| _ = self.entries.entry(print).or_insert(now.monotonic));
            }
            Step::Arrived(block) if block.header.draft.height > self.executed => {
                self.begin(block, Progress::Arrived, now)
            }
            Step::Executed(block) if block.header.draft.height > self.executed => {
                self.executed = block.header.draft.height;
                let Some(arrived) = self.advance(self.executed, Progress::Arrived, Progress::Executed, now) else {
                    return self.begin(block, Progress::Built, now);
                };
                record(Stage::Spread, age(block, arrived));
                record(Stage::Execute, since(arrived));
                self.take_entries(block, drop);
            }
            // It was fetched, and is about to be relayed.
            Step::Arrived(block) => {
                _ = self.advance(block.header.draft.height, Progress::Built, Progress::Executed, now)
            }
            Step::Executed(_) => {}
            Step::Sent(block) => {
                if self.advance(block.header.draft.height, Progress::Built, Progress::Executed, now).is_some() {
                    let (build, at) = (age(block, now), now.monotonic);
                    record(Stage::Build, build);
                    self.take_entries(block, |offered| record(Stage::Queue, (at - offered).saturating_sub(build)));
                }
            }
            Step::Signed(&Statement { kind: Kind::OneB, height, .. }) => {
                self.advance(height, Progress::Executed, Progress::Signed(Kind::OneB), now);
            }
            Step::Signed(&Statement { kind: Kind::TwoA, height, .. }) => {
                let sent = self.advance(height, Progress::Synced(Kind::OneB), Progress::Signed(Kind::TwoA), now);
                sent.inspect(|&sent| record(Stage::Polka, since(sent)));
            }
            Step::Signed(_) => {}
            Step::Synced(&Statement { kind, height, .. }) => {
                let stage = if kind == Kind::OneB { Stage::SyncOneB } else { Stage::SyncTwoA };
                let signed = self.advance(height, Progress::Signed(kind), Progress::Synced(kind), now);
                signed.inspect(|&signed| record(stage, since(signed)));
            }
            Step::Committed(height) => {
                self.blocks.get(&height).inspect(|(_, last)| record(Stage::Decide, since(*last)));
                self.blocks.retain(|&later, _| later > height);
            }
        }
    }

    fn begin(&mut self, block: &Block, progress: Progress, now: Now) {
        if self.blocks.len() >= BLOCKS_MAX {
            self.blocks.clear();
        }
        if !block.entries.is_empty() {
            self.blocks.entry(block.header.draft.height).or_insert((progress, now));
        }
    }

    /// Returns the time of the block's last step, if that was `from`. So a message that is repeated is timed once.
    fn advance(&mut self, height: Height, from: Progress, to: Progress, now: Now) -> Option<Now> {
        let last = self.blocks.get_mut(&height).filter(|(progress, _)| *progress == from)?;
        Some(std::mem::replace(last, (to, now)).1)
    }

    fn take_entries(&mut self, block: &Block, offered: impl FnMut(Duration)) {
        if !self.entries.is_empty() {
            let prints = block.entries.iter().filter_map(fingerprint);
            prints.filter_map(|print| self.entries.remove(&print)).for_each(offered);
        }
    }
}

/// How long before this the leader began the block.
fn age(block: &Block, at: Now) -> Duration {
    Duration::from_millis(at.wall_ms.saturating_sub(block.header.draft.time_ms))
}

fn fingerprint(entry: &Entry) -> Option<u64> {
    let Entry::Application(bytes) = entry else { return None };
    let end = bytes.len().min(FINGERPRINT_BYTES);
    Some(FixedState::default().hash_one((&bytes[..end], &bytes[bytes.len() - end..])))
}

#[cfg(test)]
mod tests {
    use chimera_types::{Ballot, Draft, Hash, Header, PartitionId, Results};

    use super::Stage::*;
    use super::*;

    fn block(height: Height, time_ms: u64, entries: Vec<Entry>) -> Block {
        let (partition, links) = (PartitionId::listed(0), Vec::new());
        let draft = Draft { partition, height, links, time_ms, settled: 0, body: Hash::ZERO };
        let results = Results { outcomes: Hash::ZERO, outcome_count: 0, channels: Hash::ZERO, handovers: Vec::new() };
        Block { header: Header { draft, results }, entries }
    }

    fn batch(byte: u8) -> Entry {
        Entry::Application(vec![byte; 300].into())
    }

    fn vote(kind: Kind) -> Statement {
        Statement { kind, ballot: Ballot { term: 0, round: 0, sets: Vec::new() }, height: 1, block: Hash::ZERO }
    }

    /// Takes steps at these milliseconds, and returns the stages with theirs.
    fn time(track: &mut Track, steps: &[(u64, Step)]) -> Vec<(Stage, u128)> {
        let mut times = Vec::new();
        for &(wall_ms, step) in steps {
            let now = Now { monotonic: Duration::from_millis(wall_ms), wall_ms };
            track.follow(step, now, |stage, time| times.push((stage, time.as_millis())));
        }
        times
    }

    #[test]
    fn a_voters_stages_add_up_to_the_blocks_age_however_often_a_step_is_repeated() {
        let (block, one_b, two_a) = (block(1, 100, vec![batch(1)]), vote(Kind::OneB), vote(Kind::TwoA));
        let steps = [
            (130, Step::Arrived(&block)),
            (131, Step::Sent(&block)),
            (133, Step::Executed(&block)),
            (133, Step::Signed(&one_b)),
            (135, Step::Synced(&one_b)),
            (195, Step::Signed(&two_a)),
            (199, Step::Synced(&two_a)),
            (269, Step::Committed(1)),
        ];
        let twice = Vec::from_iter(
            steps.iter().flat_map(|&(at, step)| [(at, step); 2]).chain(steps.map(|(_, step)| (300, step))),
        );
        let expected = [(Spread, 30), (Execute, 3), (SyncOneB, 2), (Polka, 60), (SyncTwoA, 4), (Decide, 70)];
        for steps in [&steps[..], &twice] {
            let mut track = Track::default();
            assert_eq!(time(&mut track, steps), expected);
            assert!(track.blocks.is_empty());
        }
    }

    #[test]
    fn a_leader_times_each_batch_from_its_first_offer_and_leaves_out_empty_blocks() {
        let [first, second, waiting] = [1, 2, 3].map(batch);
        let (full, empty) = (block(1, 20, vec![first.clone(), second.clone()]), block(2, 30, Vec::new()));
        let steps = [
            (5, Step::Offered(&first)),
            (12, Step::Offered(&second)),
            (15, Step::Offered(&first)),
            (16, Step::Offered(&waiting)),
            (23, Step::Executed(&full)),
            (24, Step::Sent(&full)),
            (31, Step::Executed(&empty)),
            (31, Step::Sent(&empty)),
            (32, Step::Sent(&full)),
        ];
        assert_eq!(time(&mut Track::default(), &steps), [(Build, 4), (Queue, 15), (Queue, 8)]);
    }

    #[test]
    fn a_relay_that_has_fetched_a_block_has_not_built_it() {
        let block = block(1, 0, vec![batch(1)]);
        let steps = [(500, Step::Executed(&block)), (510, Step::Arrived(&block)), (510, Step::Sent(&block))];
        assert_eq!(time(&mut Track::default(), &steps), []);
    }

    #[test]
    fn what_is_never_executed_takes_little_memory_and_later_blocks_are_timed() {
        let mut track = Track::default();
        for number in 0..3 * ENTRIES_MAX as u64 {
            let entry = Entry::Application(number.to_le_bytes().to_vec().into());
            let block = block(Height::MAX - number, 0, vec![entry.clone()]);
            time(&mut track, &[(0, Step::Offered(&entry)), (0, Step::Arrived(&block))]);
            assert!(track.blocks.len() <= BLOCKS_MAX && track.entries.len() <= ENTRIES_MAX);
        }
        let real = block(1, 0, vec![batch(1)]);
        let steps = [(7, Step::Arrived(&real)), (9, Step::Executed(&real))];
        assert_eq!(time(&mut track, &steps), [(Spread, 7), (Execute, 2)]);
    }
}
