//! One supervised child process.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, getppid, kill_process};

const SUPERVISOR_VARIABLE: &str = "CHIMERA_SUPERVISOR";
const RESTART_DELAY_MIN: Duration = Duration::from_secs(1);
const RESTART_DELAY_MAX: Duration = Duration::from_secs(10);
const LOG_LINES_QUOTED: usize = 5;

pub struct Process {
    pub command: Vec<String>,
    pub log: PathBuf,
    /// Of the last start.
    pub pid: u32,
    child: Option<Child>,
    restart_at: Option<Instant>,
    restart_delay: Duration,
}

impl Process {
    pub fn new(command: Vec<String>, log: PathBuf) -> Process {
        Process { command, log, pid: 0, child: None, restart_at: None, restart_delay: RESTART_DELAY_MIN }
    }

    /// Starts it unless it is running. The calling thread must outlive it: see [`die_with_supervisor`].
    pub fn start(&mut self) -> Result<()> {
        self.restart_at = None;
        if self.is_running() {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(&self.log);
        let log = log.with_context(|| format!("cannot write {}", self.log.display()))?;
        let child = Command::new(&self.command[0])
            .args(&self.command[1..])
            .env(SUPERVISOR_VARIABLE, std::process::id().to_string())
            // Out of the terminal's group, so that an interrupt reaches only the supervisor.
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot run {}", self.command[0]))?;
        self.pid = child.id();
        self.child = Some(child);
        Ok(())
    }

    pub fn is_running(&mut self) -> bool {
        self.reap();
        self.child.is_some()
    }

    /// Tells of an exit, once.
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some(status)
    }

    /// A process that was killed returns promptly. One that keeps failing by itself waits longer each time.
    pub fn schedule_restart(&mut self, status: ExitStatus) {
        let failed = status.code().is_some_and(|code| code != 0);
        self.restart_delay = if failed { RESTART_DELAY_MAX.min(self.restart_delay * 2) } else { RESTART_DELAY_MIN };
        self.restart_at = Some(Instant::now() + self.restart_delay);
    }

    pub fn restart_is_due(&self) -> bool {
        self.restart_at.is_some_and(|at| at <= Instant::now())
    }

    /// Does nothing once the child is reaped, since its number may then be another's.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(self.child.as_ref().map_or(Ok(()), |child| kill_process(Pid::from_child(child), signal))?)
    }

    /// Kills it, waits for its end, and cancels any restart.
    pub fn kill(&mut self) {
        self.restart_at = None;
        if let Some(mut child) = self.child.take() {
            // Both fail only for a child that is gone already.
            child.kill().and_then(|()| child.wait()).ok();
        }
    }

    pub fn last_words(&self) -> String {
        let text = std::fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(LOG_LINES_QUOTED)..].join("\n")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// In a process that a supervisor started, arranges to end when the supervisor does, however that happens.
pub fn die_with_supervisor() -> Result<()> {
    let Some(supervisor) = std::env::var(SUPERVISOR_VARIABLE).ok().and_then(|pid| pid.parse().ok()) else {
        return Ok(());
    };
    let orphaned = move || getppid() != Pid::from_raw(supervisor);
    // The kernel sends this when the thread that started us ends, and it reaches a paused process too.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    #[cfg(not(target_os = "linux"))]
    std::thread::spawn(move || {
        while !orphaned() {
            std::thread::sleep(Duration::from_millis(200));
        }
        std::process::exit(1)
    });
    ensure!(!orphaned(), "the supervisor is gone");
    Ok(())
}
