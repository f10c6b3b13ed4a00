//! The log on standard error, and a command's last words.

use std::io::{IsTerminal, Write};

use chimera_gateway::Log;
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Text,
    Json,
}

/// Where the log goes. A validator or a gateway never waits for it, and other commands do.
#[derive(Clone)]
pub struct Output(Option<Log>);

impl Output {
    pub fn start(format: Format, serves: bool) -> std::io::Result<Output> {
        let output = Output(serves.then(|| Log::start(std::io::stderr())).transpose()?);
        let filter = EnvFilter::try_from_env("CHIMERA_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
        let writer = output.clone();
        // The library would report a failed write with `eprintln!`, which panics when that fails too.
        let log = tracing_subscriber::fmt().log_internal_errors(false);
        let log = log.with_env_filter(filter).with_writer(move || writer.writer());
        match format {
            Format::Text => log.with_ansi(std::io::stderr().is_terminal()).init(),
            Format::Json => log.json().flatten_event(true).with_span_list(false).init(),
        }
        if serves {
            let output = output.clone();
            // The usual hook would hang on a stalled pipe, and keep a broken process from ending.
            std::panic::set_hook(Box::new(move |panic| {
                let thread = std::thread::current();
                let trace = std::backtrace::Backtrace::capture();
                let captured = trace.status() == std::backtrace::BacktraceStatus::Captured;
                let trace = if captured { trace.to_string() } else { String::new() };
                output.finish(&format!("thread '{}' {panic}\n{trace}", thread.name().unwrap_or_default()));
            }));
        }
        Ok(output)
    }

    fn writer(&self) -> Box<dyn Write> {
        match &self.0 {
            Some(log) => Box::new(log.clone()),
            None => Box::new(std::io::stderr()),
        }
    }

    /// Writes `text` after all that has been logged.
    pub fn finish(&self, text: &str) {
        // There is nowhere left to report a failure.
        let _ = self.writer().write_all(text.as_bytes());
        self.0.iter().for_each(Log::drain);
    }
}
