//! Short fault runs on real processes, from a fixed seed.

use std::process::Command;

use chimera_turns::Turn;
use serde_json::Value;

/// Passes `flags` to a run, which must have that many rounds and judge each of `promises`. Returns its summary.
fn run_faults(flags: &[&str], rounds: usize, promises: &[&str]) -> Value {
    let _turn = Turn::take();
    let scratch = tempfile::tempdir().unwrap();
    let run = Command::new(env!("CARGO_BIN_EXE_chimera"))
        .args(["faults", "--seed", "1"])
        .args(flags)
        .arg("--out")
        .arg(scratch.path())
        .output()
        .unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&run.stdout), String::from_utf8_lossy(&run.stderr));
    if !run.status.success() {
        let _ = scratch.keep();
        panic!("{stdout}{stderr}");
    }

    // A run that judged nothing would pass too.
    let summary: Value = serde_json::from_slice(&std::fs::read(scratch.path().join("summary.json")).unwrap()).unwrap();
    assert_eq!(summary["rounds"].as_array().unwrap().len(), rounds, "{stdout}");
    for promise in promises {
        assert!(summary["check"]["promises"][promise]["checks"].as_u64().unwrap() > 0, "{promise}: {stdout}");
    }
    assert!(!stdout.contains("never got a final answer"), "{stdout}");
    summary
}

#[test]
fn promises_hold_through_each_kind_of_fault() {
    let promises = ["held_once", "idempotent_keys", "justified_refusals", "moves", "fresh_reads", "token_reads"];
    run_faults(&["--rate", "40", "--fault-ms", "1500"], 13, &promises);
}

#[test]
fn promises_hold_when_peers_talk_in_datagrams_and_some_are_lost() {
    let faults = "kill-leader,pause,cut-region,wipe,kill-all";
    let promises = ["held_once", "idempotent_keys", "moves", "fresh_reads"];
    let summary = run_faults(&["--rate", "40", "--fault-ms", "1500", "--loss", "2", "--faults", faults], 5, &promises);
    assert!(summary["datagram_bytes"].as_f64().unwrap() > 100_000.0, "{summary}");
}

#[test]
fn searches_feeds_and_a_second_account_survive_a_death_amid_moves() {
    let promises = ["whole_pages", "counted_once", "true_feeds", "exact_expiry", "account_standing"];
    run_faults(&["--rate", "80", "--fault-ms", "200", "--wide", "--drills", "kill-mover"], 1, &promises);
}

#[test]
fn pulls_survive_the_death_of_either_leader_and_of_their_gateway() {
    let drills = "kill-pull-source,kill-pull-destination,kill-puller";
    let promises = ["held_once", "units_conserved", "operator_control"];
    run_faults(&["--rate", "10", "--fault-ms", "200", "--drills", drills], 3, &promises);
}

#[test]
fn promises_hold_through_each_other_drill() {
    let drills = "dark-rush,lose-overlap,kill-source,kill-destination,suspend,rotate";
    let promises = ["held_once", "moves", "account_standing", "accepted_keys"];
    run_faults(&["--rate", "40", "--fault-ms", "1500", "--drills", drills], 6, &promises);
}
