//! Lets tests that start a whole network share the machine: one runs at a time for every four cores.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Condvar, Mutex};

const CORES_PER_NETWORK: usize = 4;
const UNPOISONED: &str = "nothing panics while it counts";

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();
static TAKEN: AtomicU8 = AtomicU8::new(0);

/// The right to run one network, until it is dropped.
pub struct Turn {
    number: u8,
}

impl Turn {
    /// Waits until the machine has room.
    pub fn take() -> Turn {
        let room = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(CORES_PER_NETWORK);
        let running = RUNNING.lock().expect(UNPOISONED);
        *ENDED.wait_while(running, |running| *running >= room).expect(UNPOISONED) += 1;
        Turn { number: TAKEN.fetch_add(1, Relaxed).wrapping_add(1) }
    }

    /// A loopback address of its own. On 127.0.0.1, any program's connection could take the port of a stopped process.
    pub fn host(&self) -> Ipv4Addr {
        let own = Ipv4Addr::from_bits(0x7f40_0000 | (std::process::id() & 0x3fff) << 8 | u32::from(self.number));
        if cfg!(target_os = "linux") { own } else { Ipv4Addr::LOCALHOST }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock().expect(UNPOISONED) -= 1;
        ENDED.notify_one();
    }
}
