use std::ops::Range;

use chimera_sim::{Coverage, JOINING_SEEDS, Path, RUNS_FOR_COVERAGE, SMALL_LIMIT_SEEDS, run, survey};

/// Twelve of each theme. The rarest path comes about three times in them, so one change in 20 makes them miss some path.
const SEEDS: u64 = 192;

fn passing(seeds: Range<u64>) -> Coverage {
    let survey = survey(seeds, std::thread::available_parallelism().map_or(1, usize::from), |_| {});
    let failures: Vec<_> = survey.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    survey.coverage
}

#[test]
fn the_fixed_seeds_keep_every_promise_and_reach_every_path() {
    let mut unreached = Path::ALL.to_vec();
    for first in (0..RUNS_FOR_COVERAGE).step_by(SEEDS as usize) {
        let missed = passing(first..first + SEEDS).unreached();
        unreached.retain(|path| missed.contains(path));
        if unreached.is_empty() {
            break;
        }
    }
    assert_eq!(unreached, []);
}

#[test]
fn a_seed_gives_the_same_run_twice_and_another_seed_does_not() {
    let runs = || (0..8).map(|seed| run(seed, false).unwrap()).collect::<Vec<_>>();
    let first = runs();
    assert_eq!(first, runs());
    assert!(first.windows(2).all(|pair| pair[0].digest != pair[1].digest));
}

#[test]
fn a_ledger_joins_and_the_others_keep_their_promises_even_if_it_is_byzantine() {
    let coverage = passing(JOINING_SEEDS..JOINING_SEEDS + 16);
    assert!(coverage.count(Path::PartnerForked) + coverage.count(Path::RivalSets) > 0);
}

#[test]
fn every_promise_holds_beyond_limits_that_are_made_small() {
    assert!(passing(SMALL_LIMIT_SEEDS.start..SMALL_LIMIT_SEEDS.start + 32).count(Path::SentHome) > 0);
}
