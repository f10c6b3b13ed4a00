use chimera_modelcheck::check;
use chimera_modelcheck::scenarios::{Entry, QUICK};

#[test]
fn every_quick_scenario_keeps_its_promises() {
    let failure = |(name, scenario): &Entry| Some(format!("{name}: {}", check(&scenario()).err()?));
    let failures: Vec<_> = QUICK.iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
