mod allocator;

use std::process::ExitCode;

use chimera::cli::Cli;

fn main() -> ExitCode {
    allocator::configure();
    Cli::run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
