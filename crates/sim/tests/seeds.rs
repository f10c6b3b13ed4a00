use chimera_sim::{
    CHANGING_BIT, JOINING_SEEDS, LEAVING_BIT, LISTED_BIT, OPENING_SEEDS, Path, SMALL_LIMIT_SEEDS, WIDE_BIT, run, survey,
};

/// Twelve of each theme. The rarest path comes about eight times in them, whatever a change does to each single run.
const SEEDS: u64 = 192;

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
fn the_fixed_seeds_keep_every_promise_and_reach_every_path() {
    let survey = survey(0..SEEDS, cores(), |_| {});
    let failures: Vec<_> = survey.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert_eq!(survey.coverage.unreached(), []);
}

#[test]
fn a_seed_gives_the_same_run_twice_and_another_seed_does_not() {
    // Each thread has two different seeds, so whatever one run leaves behind would show.
    let runs = std::thread::scope(|scope| {
        let start = |seed| scope.spawn(move || [seed, (seed + 1) % 8].map(|seed| run(seed, false).unwrap()));
        Vec::from_iter(Vec::from_iter((0..8).map(start)).into_iter().map(|thread| thread.join().unwrap()))
    });
    for (seed, [first, second]) in runs.iter().enumerate() {
        assert_eq!(*second, runs[(seed + 1) % 8][0]);
        assert_ne!(first.digest, second.digest);
    }
}

#[test]
fn a_ledger_joins_and_the_others_keep_their_promises_even_if_it_is_byzantine() {
    let survey = survey(JOINING_SEEDS..JOINING_SEEDS + 16, cores(), |_| {});
    let failures: Vec<_> = survey.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(survey.coverage.count(Path::PartnerForked) + survey.coverage.count(Path::RivalSets) > 0);
}

#[test]
fn partitions_open_amid_the_storm_and_keep_every_promise() {
    let survey = survey(OPENING_SEEDS.start..OPENING_SEEDS.start + 48, cores(), |_| {});
    let failures: Vec<_> = survey.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for path in [Path::OpenedAfterHandover, Path::BegunAfterRestart, Path::BegunAsLost] {
        assert!(survey.coverage.count(path) > 0, "{path:?}");
    }
}

#[test]
fn every_promise_holds_beyond_limits_that_are_made_small() {
    let survey = survey(SMALL_LIMIT_SEEDS.start..SMALL_LIMIT_SEEDS.start + 32, cores(), |_| {});
    let failures: Vec<_> = survey.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(survey.coverage.count(Path::SentHome) > 0);
}

#[test]
fn quorums_with_parts_serve_wherever_others_do() {
    for first in [LISTED_BIT, LISTED_BIT + OPENING_SEEDS.start] {
        let survey = survey(first..first + 16, cores(), |_| {});
        let failures: Vec<_> = survey.failures.iter().map(ToString::to_string).collect();
        assert!(failures.is_empty(), "{}", failures.join("\n"));
        for path in [Path::ListedStatus, Path::ListedHandover, Path::ListedSnapshot] {
            assert!(survey.coverage.count(path) > 0, "{path:?}");
        }
    }
}

#[test]
fn six_ledgers_that_share_their_validators_keep_every_promise() {
    let first = WIDE_BIT + LISTED_BIT + OPENING_SEEDS.start;
    let survey = survey(first..first + 8, cores(), |_| {});
    let failures: Vec<_> = survey.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for path in [Path::ListOfOneBs, Path::ListOfTwoAs, Path::ListOfTips, Path::ListOfSeveralBlocks, Path::Delivered] {
        assert!(survey.coverage.count(path) > 0, "{path:?}");
    }
}

#[test]
fn a_ledger_leaves_listed_and_opened_partitions_whatever_its_partner_does() {
    for first in [LEAVING_BIT, LEAVING_BIT + OPENING_SEEDS.start] {
        let survey = survey(first..first + 16, cores(), |_| {});
        let failures: Vec<_> = survey.failures.iter().map(ToString::to_string).collect();
        assert!(failures.is_empty(), "{}", failures.join("\n"));
        assert!([Path::LeftAlone, Path::RefusedForLeaving].iter().all(|&path| survey.coverage.count(path) > 0));
    }
}

#[test]
fn trips_change_their_suppliers_amid_everything_else() {
    let survey = survey(CHANGING_BIT..CHANGING_BIT + 48, cores(), |_| {});
    let failures: Vec<_> = survey.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for path in
        [Path::SuppliersChanged, Path::ChangeDropped, Path::DecidedTooLate, Path::PoolAdded, Path::LedgerDropped]
    {
        assert!(survey.coverage.count(path) > 0, "{path:?}");
    }
}
