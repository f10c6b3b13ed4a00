use chimera_sim::{Path, run, survey};

/// The rarest path is in about one run of 120, and any change to consensus deals every seed anew. So the test goes on
/// past the least number of seeds until it has seen every path.
const SEEDS_MIN: u64 = 300;
const SEEDS_MAX: u64 = 1_200;
const BATCH: u64 = 50;

#[test]
fn the_fixed_seeds_keep_every_promise_and_reach_every_path() {
    let (mut done, mut unreached) = (0, Path::ALL.to_vec());
    while done < SEEDS_MIN || (done < SEEDS_MAX && !unreached.is_empty()) {
        let survey = survey(done..done + BATCH, 2, |_| {});
        let failures: Vec<_> = survey.failures.iter().map(ToString::to_string).collect();
        assert!(failures.is_empty(), "{}", failures.join("\n"));
        unreached.retain(|&path| survey.coverage.count(path) == 0);
        done += BATCH;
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
