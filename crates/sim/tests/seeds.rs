use chimera_sim::{
    CHANGING_BIT, COUNTING_BIT, Coverage, JOINING_SEEDS, LEAVING_BIT, LISTED_BIT, OPENING_SEEDS, Path,
    RUNS_FOR_COVERAGE, SMALL_LIMIT_SEEDS, WIDE_BIT, run, survey,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Twelve of each theme.
const SEEDS: u64 = 192;

/// Runs seeds on every core, all of which must keep every promise, and returns the paths that they have reached.
#[track_caller]
fn pass(first: u64, count: u64) -> Coverage {
    let survey = survey(first..first + count, std::thread::available_parallelism().map_or(1, usize::from), |_| {});
    let failures: Vec<_> = survey.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    survey.coverage
}

#[track_caller]
fn assert_reached(coverage: &Coverage, paths: &[Path]) {
    paths.iter().for_each(|&path| assert!(coverage.count(path) > 0, "{path:?}"));
}

#[test]
fn the_fixed_seeds_keep_every_promise_and_reach_every_path() {
    let mut unreached = pass(0, SEEDS).unreached();
    // Any change to the code gives each seed another run, so a rare path may need a few more.
    for first in (SEEDS..RUNS_FOR_COVERAGE).step_by(32) {
        if !unreached.is_empty() {
            let coverage = pass(first, 32);
            unreached.retain(|&path| coverage.count(path) == 0);
        }
    }
    assert_eq!(unreached, []);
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
    let coverage = pass(JOINING_SEEDS, 16);
    assert!(coverage.count(Path::PartnerForked) + coverage.count(Path::RivalSets) > 0);
}

#[test]
fn partitions_open_amid_the_storm_and_keep_every_promise() {
    assert_reached(
        &pass(OPENING_SEEDS.start, 48),
        &[Path::OpenedAfterHandover, Path::BegunAfterRestart, Path::BegunAsLost],
    );
}

#[test]
fn every_promise_holds_beyond_limits_that_are_made_small() {
    assert_reached(&pass(SMALL_LIMIT_SEEDS.start, 32), &[Path::SentHome]);
}

#[test]
fn quorums_with_parts_serve_wherever_others_do() {
    for first in [LISTED_BIT, LISTED_BIT + OPENING_SEEDS.start] {
        assert_reached(&pass(first, 16), &[Path::ListedStatus, Path::ListedHandover, Path::ListedSnapshot]);
    }
}

#[test]
fn six_ledgers_that_share_their_validators_keep_every_promise() {
    let paths = [Path::ListOfOneBs, Path::ListOfTwoAs, Path::ListOfTips, Path::ListOfSeveralBlocks, Path::Delivered];
    assert_reached(&pass(WIDE_BIT + LISTED_BIT + OPENING_SEEDS.start, 8), &paths);
}

#[test]
fn a_ledger_leaves_listed_and_opened_partitions_whatever_its_partner_does() {
    for first in [LEAVING_BIT, LEAVING_BIT + OPENING_SEEDS.start] {
        assert_reached(&pass(first, 16), &[Path::LeftAlone, Path::RefusedForLeaving]);
    }
}

#[test]
fn trips_change_their_suppliers_amid_everything_else() {
    let paths = [
        Path::SuppliersChanged,
        Path::ChangeDropped,
        Path::DecidedTooLate,
        Path::PoolAdded,
        Path::LedgerDropped,
        Path::Parted,
    ];
    assert_reached(&pass(CHANGING_BIT, 48), &paths);
}

#[test]
fn nothing_is_sold_beyond_a_count_amid_everything_else() {
    let paths = [Path::SoldUpToCount, Path::CountBelowBookings, Path::CountCameLate, Path::OwedUnitsReturned];
    for first in [COUNTING_BIT, COUNTING_BIT + CHANGING_BIT + OPENING_SEEDS.start] {
        assert_reached(&pass(first, 16), &paths);
    }
}
