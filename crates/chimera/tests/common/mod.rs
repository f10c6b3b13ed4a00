//! Runs the real binary, as a user would.
#![allow(dead_code, reason = "each test program uses a part")]

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use chimera_localnet::{Localnet, Manifest};
use chimera_turns::Turn;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_chimera");
pub const TRAIN: &str = "MR12 Wien-Graz/2027-07-14/2nd";
pub const FLIGHT: &str = "SK88 London-Graz/2027-07-14/economy";
pub const ROOM: &str = "Graz/Harborline/Double/2027-07-14";
const WAIT_MAX: Duration = Duration::from_secs(90);

/// The library of `troubles.c`. Each suite builds its own, since suites may run side by side.
pub static TROUBLES: LazyLock<PathBuf> = LazyLock::new(|| {
    let library = Path::new(env!("CARGO_TARGET_TMPDIR")).join(concat!(env!("CARGO_CRATE_NAME"), "-troubles.so"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/service/troubles.c");
    finish(Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library)).ok();
    library
});

pub fn reference(file: &str) -> String {
    format!("{}/networks/{file}", env!("CARGO_MANIFEST_DIR"))
}

#[derive(Debug)]
pub struct Ran {
    pub code: i32,
    pub out: String,
    pub err: String,
}

impl Ran {
    #[track_caller]
    pub fn ok(self) -> Ran {
        self.exits(0)
    }

    #[track_caller]
    pub fn exits(self, code: i32) -> Ran {
        assert_eq!(self.code, code, "\n{}\n{}", self.out, self.err);
        self
    }

    #[track_caller]
    pub fn fails_with(self, text: &str) {
        assert!(self.code != 0 && self.err.contains(text), "expected {text:?}: {self:#?}");
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.out).unwrap_or_else(|error| panic!("{error}: {self:#?}"))
    }
}

pub fn command(dir: &Path) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).env("XDG_CACHE_HOME", dir.join("caches")).stdin(Stdio::null());
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("CHIMERA_") && name != "CHIMERA_LOG") {
        command.env_remove(name);
    }
    command
}

pub fn finish(command: &mut Command) -> Ran {
    let output = command.output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Ran { code: output.status.code().unwrap_or(-1), out: text(output.stdout), err: text(output.stderr) }
}

pub fn run(dir: &Path, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Ran {
    finish(command(dir).args(args))
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + WAIT_MAX;
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(Instant::now() < deadline, "still waiting for {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Up to 20 ports in a row, below those that localnets take.
pub fn free_ports<const N: usize>() -> [u16; N] {
    let is_free = |port| std::net::TcpListener::bind(("127.0.0.1", port)).is_ok();
    static TRIED: AtomicU32 = AtomicU32::new(0);
    let mut firsts = (0..400).map(|_| 2_000 + (std::process::id() + TRIED.fetch_add(1, Relaxed)) as u16 % 400 * 20);
    let first = firsts.find(|&first| (first..first + 20).all(is_free)).unwrap();
    std::array::from_fn(|offset| first + offset as u16)
}

/// A pause takes effect only once one thread has run, and on a busy machine the others can do much until then.
pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    let runs = |stat: String| [") R ", ") S ", ") D "].iter().any(|state| stat.contains(state));
    if signal == Signal::STOP {
        eventually("a pause", || (!std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(runs)).then_some(()));
    }
}

/// A process that has ended may wait for ever to be reaped in a container, so that counts as gone.
pub fn is_gone(pid: u32) -> bool {
    match std::fs::read_to_string(format!("/proc/{pid}/stat")) {
        Ok(stat) => stat.contains(") Z "),
        Err(_) => rustix::process::test_kill_process(Pid::from_raw(pid as i32).unwrap()).is_err(),
    }
}

/// Kills a child when a test ends, however it ends.
pub struct Guard(pub Child);

impl Drop for Guard {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// A localnet of `small`, stocked with the example inventory.
pub struct Net {
    pub supervisor: Guard,
    pub home: TempDir,
    _turn: Turn,
}

impl Net {
    pub fn up(flags: &[&str]) -> Net {
        Net::up_in(tempfile::tempdir().unwrap(), flags)
    }

    pub fn up_in(home: TempDir, flags: &[&str]) -> Net {
        let _turn = Turn::take();
        Net { supervisor: Net::supervise(home.path(), flags), home, _turn }
    }

    /// Without the reference inventory.
    pub fn up_empty(flags: &[&str]) -> Net {
        let (home, _turn) = (tempfile::tempdir().unwrap(), Turn::take());
        Net { supervisor: Net::supervise_empty(home.path(), flags), home, _turn }
    }

    pub fn supervise(home: &Path, flags: &[&str]) -> Guard {
        Net::supervise_empty(home, &[&["--inventory", &reference("inventory.csv")], flags].concat())
    }

    fn supervise_empty(home: &Path, flags: &[&str]) -> Guard {
        let up = ["localnet", "up", "--dir", "net"];
        let mut supervisor = Guard(command(home).args(up).args(flags).stdout(Stdio::null()).spawn().unwrap());
        eventually("localnet.json", || {
            assert_eq!(supervisor.0.try_wait().unwrap(), None, "the supervisor stopped");
            Manifest::read(&home.join("net")).ok().filter(|manifest| manifest.supervisor_pid == supervisor.0.id())
        });
        supervisor
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl ToString) {
        std::fs::write(self.path(name), contents.to_string()).unwrap();
    }

    pub fn control(&self) -> Localnet {
        Localnet::open(&self.path("net")).unwrap()
    }

    pub fn manifest(&self) -> Manifest {
        self.control().manifest().unwrap()
    }

    pub fn pids(&self) -> Vec<u32> {
        let Manifest { gateways, validators, .. } = self.manifest();
        gateways.iter().map(|gateway| gateway.pid).chain(validators.iter().map(|validator| validator.pid)).collect()
    }

    pub fn validator(&self, name: &str) -> chimera_localnet::ValidatorEntry {
        self.manifest().validators.into_iter().find(|validator| validator.name == name).unwrap()
    }

    /// `words` is split at spaces, and `more` is not.
    pub fn command(&self, words: &str, more: &[&str]) -> Command {
        let mut command = command(self.home.path());
        command.args(words.split(' ')).args(more).args(["--dir", "net"]);
        command
    }

    pub fn run(&self, words: &str, more: &[&str]) -> Ran {
        finish(&mut self.command(words, more))
    }

    pub fn try_bundle(&self, key: &str, travel: &str) -> Ran {
        let pool = if travel == "rail" { TRAIN } else { FLIGHT };
        self.run("book --json --key", &[key, &format!("{travel}:{pool}"), &format!("hotel:{ROOM}")])
    }

    /// Books a room with `rail` or `air`.
    #[track_caller]
    pub fn bundle(&self, key: &str, travel: &str) -> Value {
        self.try_bundle(key, travel).ok().json()
    }

    #[track_caller]
    pub fn assert_kept(&self, outcome: &Value, flags: &[&str]) {
        let (key, partition) = (outcome["key"].as_str().unwrap(), outcome["partition"].as_str().unwrap());
        let read = self.run(&format!("booking {key} --json --partition {partition}"), flags).ok().json();
        assert_eq!((&read["booking"]["state"], &read["booking"]["holds"]), (&"booked".into(), &outcome["holds"]));
    }

    /// How many of the pool's units are free in a partition.
    pub fn free_rooms(&self, pool: &str, partition: &str) -> usize {
        let read = self.run("pool --json --ledger hotel --partition", &[partition, pool]).ok().json();
        read["free"].as_array().unwrap().len()
    }

    pub fn partition(&self, name: &str) -> Value {
        let status = self.run("status --json", &[]).json();
        status["partitions"].as_array().unwrap().iter().find(|partition| partition["name"] == name).unwrap().clone()
    }
}

impl Drop for Net {
    fn drop(&mut self) {
        if self.supervisor.0.try_wait().is_ok_and(|status| status.is_none()) {
            signal(self.supervisor.0.id(), Signal::INT);
            self.supervisor.0.wait().ok();
        }
        if std::thread::panicking() {
            self.home.disable_cleanup(true);
            eprintln!("the localnet's logs are in {}", self.path("net/logs").display());
        }
    }
}
