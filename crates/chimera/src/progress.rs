//! Progress of long steps, on standard error: a bar on a terminal, and a line now and then elsewhere.

use std::cell::Cell;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const LINE_INTERVAL: Duration = Duration::from_secs(2);

pub struct Progress {
    bar: ProgressBar,
    last_line: Cell<Instant>,
}

pub fn bar(title: &'static str, steps: usize) -> Progress {
    let style = ProgressStyle::with_template("{msg} [{bar:30}] {human_pos}/{human_len} {elapsed}");
    let style = style.expect("the template is well formed").progress_chars("=> ");
    let bar =
        ProgressBar::new(steps as u64).with_style(style).with_message(title).with_finish(ProgressFinish::AndClear);
    Progress { bar, last_line: Cell::new(Instant::now()) }
}

impl Progress {
    pub fn inc(&self, steps: u64) {
        self.bar.inc(steps);
        if self.last_line.get().elapsed() >= LINE_INTERVAL && self.bar.is_hidden() {
            self.last_line.set(Instant::now());
            eprintln!("{}: {} of {}", self.bar.message(), self.bar.position(), self.bar.length().unwrap_or(0));
        }
    }
}
