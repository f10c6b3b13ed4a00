//! A short fault run on real processes, from a fixed seed.

use std::process::Command;

use serde_json::Value;

#[test]
fn promises_hold_through_each_kind_of_fault() {
    let scratch = tempfile::tempdir().unwrap();
    let run = Command::new(env!("CARGO_BIN_EXE_chimera"))
        .args(["faults", "--seed", "1", "--rate", "40", "--fault-ms", "1500", "--out"])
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
    assert_eq!(summary["rounds"].as_array().unwrap().len(), 12, "{stdout}");
    let promises = ["held_once", "idempotent_keys", "justified_refusals", "moves", "fresh_reads", "token_reads"];
    for promise in promises {
        assert!(summary["check"]["promises"][promise]["checks"].as_u64().unwrap() > 0, "{promise}: {stdout}");
    }
    assert!(!stdout.contains("never got a final answer"), "{stdout}");
}
