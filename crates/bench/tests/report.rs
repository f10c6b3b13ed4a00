use std::time::Duration;

use chimera_bench::report::{Class, Measurements, Report, Tally, Timeline};
use proptest::prelude::*;
use serde_json::{Value, json};

/// Ten seconds of bookings from one region, with these waits.
fn run(region: &str, commits_ms: impl Iterator<Item = u64>, missed: u64) -> Measurements {
    let mut tally = Tally { missed: [("pending".into(), missed)].into(), ..Tally::default() };
    commits_ms.for_each(|wait| tally.committed.record(Duration::from_millis(wait)));
    let mut run = Measurements { seconds: 10.0, last_answer_s: 10.3, ..Measurements::default() };
    run.record(Class::Booking, "tag", region, &tally);
    run.close();
    run
}

#[track_caller]
fn assert_ms(figure: &Value, expected: f64) {
    assert!((figure.as_f64().unwrap() / expected - 1.0).abs() < 0.002, "{figure} is not {expected}");
}

#[test]
fn a_missed_operation_is_an_infinite_wait() {
    let report = json!(Report::new(run("oslo", 1..=990, 10)));
    for figures in [&report, &report["by_tag"]["tag"], &report["by_region"]["oslo"]] {
        assert_ms(&figures["p50_ms"], 500.0);
        assert_ms(&figures["p99_ms"], 990.0);
        assert_eq!(figures.get("p999_ms"), Some(&Value::Null));
        assert_eq!(figures.get("validator_cpu_s"), Some(&Value::Null));
        let counts = ["offered_per_s", "committed_per_s", "refused_per_s", "missed", "longest_gap_ms"];
        assert_eq!(counts.map(|name| figures[name].as_f64()), [100.0, 99.0, 0.0, 10.0, 0.0].map(Some));
    }
}

#[test]
fn the_slowest_are_the_bookings_above_the_p99_and_the_missed_ones() {
    let (mut both, mut reads) = (run("oslo", 1..=900, 3), Tally::default());
    both.add(&run("lima", 901..=997, 0));
    reads.committed.record(Duration::from_secs(9));
    both.record(Class::Other, "cancel", "oslo", &reads);
    let slowest = json!(Report::new(both).slowest);
    assert_eq!((&slowest["by_region"], &slowest["by_tag"]), (&json!({"lima": 7, "oslo": 3}), &json!({"tag": 10})));

    let overloaded = json!(Report::new(run("oslo", 1..=900, 100)).slowest);
    assert_eq!((&overloaded["above_ms"], &overloaded["by_tag"]["tag"]), (&Value::Null, &json!(100)));
}

#[test]
fn a_backlog_lowers_the_committed_rate() {
    let report = Report::new(Measurements { last_answer_s: 21.0, ..run("oslo", 1..=1_000, 0) });
    assert_eq!((report.bookings.all.offered_per_s, report.bookings.all.committed_per_s), (100.0, 50.0));
}

#[test]
fn merged_reports_add_rates_and_pool_waits() {
    let dir = tempfile::tempdir().unwrap();
    let write = |name: &str, run| {
        std::fs::write(dir.path().join(name), json!(Report::new(run)).to_string()).unwrap();
        dir.path().join(name)
    };
    let (near, far) = (write("near", run("oslo", 1..=900, 0)), write("far", run("lima", 901..=1_000, 0)));
    let merged = json!(Report::merge(&[&near, &far]).unwrap());
    assert_eq!((&merged["committed_per_s"], &merged["by_region"]["lima"]["offered"]), (&json!(100.0), &json!(100)));
    assert_ms(&merged["p50_ms"], 500.0);

    let later = write("later", Measurements { start_unix_ms: 60_000, ..run("lima", 1..2, 0) });
    assert!(Report::merge(&[near, later]).unwrap_err().to_string().contains("--start-at"));
}

#[test]
fn waits_can_be_counted_from_any_second_after_the_run() {
    let (dir, mut run) = (tempfile::tempdir().unwrap(), run("oslo", 1..2, 0));
    for (due_s, wait_ms) in [(2, None), (3, Some(9_000)), (4, Some(400)), (5, Some(300)), (2_000, Some(200))] {
        run.by_time.record(Duration::from_secs(due_s), wait_ms.map(Duration::from_millis));
    }
    std::fs::write(dir.path().join("report"), json!(Report::new(run)).to_string()).unwrap();
    let from = |second| json!(Report::merge(&[dir.path().join("report")]).unwrap().counting_from(Some(second)));
    assert_eq!((&from(2)["from"]["p99_ms"], &from(2)["by_second"][2]["missed"]), (&Value::Null, &json!(1)));
    assert_ms(&from(3)["from"]["p99_ms"], 9_000.0);
    assert_ms(&from(4)["from"]["p99_ms"], 400.0);
    assert_ms(&from(4)["from"]["p50_ms"], 300.0);
    assert_eq!(from(4)["from"]["offered"], 3);
}

proptest! {
    #[test]
    fn the_longest_gap_is_that_found_by_looking_at_every_millisecond(
        operations in prop::collection::vec((0..200u32, 0..40u32, prop::bool::weighted(0.7)), 0..30),
    ) {
        let mut halves = [Timeline::default(), Timeline::default()];
        for (nth, &(due, wait, answered)) in operations.iter().enumerate() {
            halves[nth % 2].record(due, due + wait, answered);
        }
        let [mut timeline, other] = halves;
        timeline.add(&other);

        let (mut longest, mut gap) = (0, 0);
        for now in 0..240 {
            let waiting = operations.iter().any(|&(due, wait, _)| (due..due + wait).contains(&now));
            let answer = operations.iter().any(|&(due, wait, answered)| answered && due + wait == now);
            gap = if answer { 0 } else { gap };
            gap = if waiting { gap + 1 } else { 0 };
            longest = longest.max(gap);
        }
        prop_assert_eq!(timeline.longest_gap_ms(), longest);
    }
}
