//! Runs the named scenarios, or all the quick ones, and prints any schedule that breaks a promise.

use std::process::ExitCode;
use std::time::Instant;

use chimera_modelcheck::scenarios::{LARGE, QUICK};

fn main() -> ExitCode {
    let mut wanted: Vec<String> = std::env::args().skip(1).collect();
    if wanted.is_empty() {
        wanted = QUICK.iter().map(|(name, _)| name.to_string()).collect();
    }
    let mut code = ExitCode::SUCCESS;
    for name in wanted {
        let Some((_, scenario)) = QUICK.iter().chain(LARGE).find(|(known, _)| *known == name) else {
            let names: Vec<_> = QUICK.iter().chain(LARGE).map(|(name, _)| *name).collect();
            eprintln!("usage: chimera-modelcheck [SCENARIO...]\nscenarios: {}", names.join(" "));
            return ExitCode::from(2);
        };
        let started = Instant::now();
        match chimera_modelcheck::check(&scenario()) {
            Ok(states) => println!("{name}: passed, {states} states, {:.1} s", started.elapsed().as_secs_f64()),
            Err(failure) => {
                println!("{name}: FAILED: {failure}");
                code = ExitCode::FAILURE;
            }
        }
    }
    code
}
