//! Runs seeds, one or many.

use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::Mutex;

use chimera_types::Hash;

use crate::Coverage;
use crate::world::World;

/// A run that kept every promise.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    /// Of every decision, with its time and place.
    pub digest: Hash,
    pub events: u64,
    pub coverage: Coverage,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Failure {
    pub seed: u64,
    pub problem: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Failure { seed, problem } = self;
        write!(f, "seed {seed}: {problem}\n  repeat: cargo run --profile sim -p chimera-sim -- --seed {seed} --trace")
    }
}

/// Runs one seed. With `trace`, it prints all that happens.
pub fn run(seed: u64, trace: bool) -> Result<Report, Failure> {
    let played = catch_unwind(|| {
        let mut world = World::new(seed, trace);
        let verdict = world.play();
        world.trace_state();
        verdict.map(|()| Report { digest: world.digest, events: world.events, coverage: world.coverage })
    });
    played.unwrap_or_else(|_| Err("a panic".into())).map_err(|problem| Failure { seed, problem })
}

#[derive(Debug, Default)]
pub struct Survey {
    pub passed: u64,
    pub events: u64,
    /// For each path, how many of the passing runs reached it.
    pub coverage: Coverage,
    /// In order of seed.
    pub failures: Vec<Failure>,
}

/// Runs every seed of a range, and tells `finished` of each.
pub fn survey(seeds: Range<u64>, threads: usize, finished: impl Fn(&Result<Report, Failure>) + Sync) -> Survey {
    const UNPOISONED: &str = "runs catch their own panics";
    let (seeds, survey) = (Mutex::new(seeds), Mutex::new(Survey::default()));
    let next = || seeds.lock().expect(UNPOISONED).next();
    let work = || {
        while let Some(seed) = next() {
            let result = run(seed, false);
            finished(&result);
            let mut survey = survey.lock().expect(UNPOISONED);
            match result {
                Ok(report) => {
                    survey.passed += 1;
                    survey.events += report.events;
                    survey.coverage.add_run(&report.coverage);
                }
                Err(failure) => survey.failures.push(failure),
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut survey = survey.into_inner().expect(UNPOISONED);
    survey.failures.sort_by_key(|failure| failure.seed);
    survey
}
