//! When the program gives freed memory back to the system.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The allocator returns all its free memory after four times this long. At its default of one second a busy process keeps
/// faulting the same buffers in again, and none of the records that a snapshot frees makes room for new ones.
const PURGE_DELAY_MS: std::ffi::c_long = 15_000;
/// But it does that only amid other work. A process is idle if it has used no more than this in such a period.
const IDLE_PERIOD: Duration = Duration::from_secs(5);
const IDLE_CPU_MAX: Duration = Duration::from_millis(500);

pub fn configure() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    // Without that thread, an idle process only stays as large as it has been.
    let _ = std::thread::Builder::new().name("allocator".into()).spawn(purge_while_idle);
}

fn purge_while_idle() {
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    loop {
        let before = cpu_time();
        std::thread::sleep(IDLE_PERIOD);
        if cpu_time().saturating_sub(before) <= IDLE_CPU_MAX {
            mimalloc::collect(true);
        }
    }
}
