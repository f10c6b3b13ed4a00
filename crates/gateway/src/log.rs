//! A log that can't stop the process. Lines go through a queue to a thread of their own, and those that the queue or
//! the output won't take are counted and dropped.

use std::io::Write;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;

const LINES_QUEUED_MAX: usize = 4_096;
const DRAIN_WAIT_MAX: Duration = Duration::from_secs(1);
const DRAIN_POLL: Duration = Duration::from_millis(1);

pub(crate) static DROPPED_LINES: LazyLock<Counter> = LazyLock::new(Counter::default);

/// Each write is one line, as `tracing` makes them.
#[derive(Clone)]
pub struct Log {
    queue: SyncSender<Vec<u8>>,
    waiting: Arc<AtomicUsize>,
}

impl Log {
    pub fn start(mut output: impl Write + Send + 'static) -> std::io::Result<Log> {
        let (queue, lines) = sync_channel::<Vec<u8>>(LINES_QUEUED_MAX);
        let log = Log { queue, waiting: Arc::default() };
        let waiting = log.waiting.clone();
        std::thread::Builder::new().name("stderr".into()).spawn(move || {
            for line in lines {
                if output.write_all(&line).is_err() {
                    DROPPED_LINES.inc();
                }
                waiting.fetch_sub(1, Relaxed);
            }
        })?;
        Ok(log)
    }

    /// Gives the waiting lines a moment to get out, before the process ends.
    pub fn drain(&self) {
        let start = Instant::now();
        while self.waiting.load(Relaxed) > 0 && start.elapsed() < DRAIN_WAIT_MAX {
            std::thread::sleep(DRAIN_POLL);
        }
    }
}

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        self.waiting.fetch_add(1, Relaxed);
        if self.queue.try_send(line.to_vec()).is_err() {
            self.waiting.fetch_sub(1, Relaxed);
            DROPPED_LINES.inc();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_output_costs_only_the_lines_beyond_the_queue() {
        let (reader, writer) = std::io::pipe().unwrap();
        let (mut log, line) = (Log::start(writer).unwrap(), [b'x'; 1_000]);
        (0..2 * LINES_QUEUED_MAX).for_each(|_| log.write_all(&line).unwrap());
        drop(log);
        let written = std::io::read_to_string(reader).unwrap().len() / line.len();
        assert!((LINES_QUEUED_MAX..2 * LINES_QUEUED_MAX).contains(&written));
        assert_eq!(DROPPED_LINES.get() as usize, 2 * LINES_QUEUED_MAX - written);
    }
}
