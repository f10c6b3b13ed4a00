use chimera_modelcheck::check;
use chimera_modelcheck::scenarios::QUICK;

#[test]
fn every_quick_scenario_keeps_its_promises() {
    let runs: Vec<_> = QUICK.iter().map(|&(name, make)| (name, std::thread::spawn(move || check(&make())))).collect();
    let failures: Vec<_> =
        runs.into_iter().filter_map(|(name, run)| Some(format!("{name}: {}", run.join().unwrap().err()?))).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
