use std::process::ExitCode;

use chimera::cli::Cli;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The allocator returns all its free memory after four times this long. At its default of one second a busy process keeps
/// faulting the same buffers in again, and none of the records that a snapshot frees makes room for new ones.
const PURGE_DELAY_MS: std::ffi::c_long = 15_000;

fn main() -> ExitCode {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    Cli::run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
