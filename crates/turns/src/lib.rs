//! Lets tests that start a whole network share the machine: one runs at a time for every few cores.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Condvar, Mutex};
use std::thread::{self, ThreadId};

const CORES_PER_NETWORK: usize = 4;
const CORES_PER_IDLE_NETWORK: usize = 2;
const UNPOISONED: &str = "nothing panics while it counts";

/// The test that runs each network.
static RUNNING: Mutex<Vec<ThreadId>> = Mutex::new(Vec::new());
static ENDED: Condvar = Condvar::new();
static TAKEN: AtomicU8 = AtomicU8::new(0);

/// The right to run one network, until it is dropped.
pub struct Turn {
    number: u8,
    test: ThreadId,
}

impl Turn {
    /// Waits until the machine has room. A test that has a turn gets another at once, or it could wait for itself.
    pub fn take() -> Turn {
        Turn::of(CORES_PER_NETWORK)
    }

    /// The same for a few processes that carry no load, and whose test mostly waits.
    pub fn take_idle() -> Turn {
        Turn::of(CORES_PER_IDLE_NETWORK)
    }

    fn of(cores: usize) -> Turn {
        let room = thread::available_parallelism().map_or(1, usize::from).div_ceil(cores);
        let (running, test) = (RUNNING.lock().expect(UNPOISONED), thread::current().id());
        let is_full = |running: &mut Vec<ThreadId>| running.len() >= room && !running.contains(&test);
        ENDED.wait_while(running, is_full).expect(UNPOISONED).push(test);
        Turn { number: TAKEN.fetch_add(1, Relaxed).wrapping_add(1), test }
    }

    /// A loopback address of its own. On 127.0.0.1, any program's connection could take the port of a stopped process.
    pub fn host(&self) -> Ipv4Addr {
        let own = Ipv4Addr::from_bits(0x7f40_0000 | (std::process::id() & 0x3fff) << 8 | u32::from(self.number));
        if cfg!(target_os = "linux") { own } else { Ipv4Addr::LOCALHOST }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut running = RUNNING.lock().expect(UNPOISONED);
        let place = running.iter().position(|test| *test == self.test).expect("a turn is counted");
        running.swap_remove(place);
        ENDED.notify_all();
    }
}
