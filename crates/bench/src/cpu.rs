//! Processor time of this process and of a localnet's, from Linux's `/proc`. Elsewhere it is unknown.

use std::collections::BTreeMap;

use chimera_localnet::Manifest;

/// Linux reports times in hundredths of a second, whatever its own tick is.
const TICKS_PER_SECOND: f64 = 100.0;

/// User and system seconds that a process has used.
pub fn seconds_used(pid: u32) -> Option<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The name in parentheses may hold spaces. After it, utime and stime are the 12th and 13th fields.
    let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2).map(|field| field.parse::<f64>().ok());
    Some(ticks.sum::<Option<f64>>()? / TICKS_PER_SECOND)
}

/// For how long the calling thread has been ready to run while every core was taken.
pub fn seconds_starved() -> Option<f64> {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(stat.split_whitespace().nth(1)?.parse::<f64>().ok()? / 1e9)
}

/// This machine, in a few words.
pub fn hardware() -> String {
    let info = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let model = info.lines().find_map(|line| line.strip_prefix("model name")?.split_once(':'));
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    format!("{cores} cores of {}", model.map_or(std::env::consts::ARCH, |(_, model)| model.trim()))
}

struct Process {
    /// `None` for a gateway.
    validator_region: Option<String>,
    first: f64,
    last: f64,
}

/// Follows a localnet's processes through kills and restarts, to within the time between samples.
#[derive(Default)]
pub struct Meter {
    processes: BTreeMap<u32, Process>,
    started: bool,
}

impl Meter {
    pub fn sample(&mut self, manifest: &Manifest) {
        let validators = manifest.validators.iter().map(|validator| (validator.pid, Some(&validator.region)));
        let others = manifest.other_gateways.iter().chain(manifest.operator_gateways.values());
        let gateways = manifest.gateways.iter().chain(others).map(|gateway| (gateway.pid, None));
        for (pid, region) in validators.chain(gateways) {
            let Some(used) = seconds_used(pid) else { continue };
            let first = if self.started { 0.0 } else { used };
            let new = || Process { validator_region: region.cloned(), first, last: used };
            self.processes.entry(pid).or_insert_with(new).last = used;
        }
        self.started = true;
    }

    pub fn validators_by_region(&self) -> BTreeMap<String, f64> {
        let mut regions = BTreeMap::new();
        for process in self.processes.values() {
            if let Some(region) = &process.validator_region {
                *regions.entry(region.clone()).or_default() += process.last - process.first;
            }
        }
        regions
    }

    pub fn gateways(&self) -> Option<f64> {
        let gateways = self.processes.values().filter(|process| process.validator_region.is_none());
        gateways.map(|process| process.last - process.first).reduce(|a, b| a + b)
    }
}
