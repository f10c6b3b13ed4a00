//! Counts a run's blocks and messages by kind, from the metrics of every process before and after it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::report::{Traffic, bump};
use crate::routes::{Routes, runtime};

pub const METRICS_WAIT_MAX: Duration = Duration::from_secs(5);

/// The counters that matter, by their names with labels.
type Counters = BTreeMap<String, f64>;

const UPTIME: &str = "chimera_uptime_seconds";
const BLOCKS: &str = "chimera_blocks_proposed_total{";
const MESSAGES: &str = "chimera_messages_sent_total{";

pub struct Reading {
    at: Instant,
    /// `None` for a process that gave no answer.
    processes: Vec<Option<Counters>>,
}

impl Reading {
    pub fn take(routes: &Routes) -> Result<Reading> {
        let (at, connections) = (Instant::now(), routes.connections()?);
        let asked = routes.metered.iter().map(async |(url, token)| {
            let text = connections.get(url, "/metrics", token, METRICS_WAIT_MAX).await.ok()?;
            Some(counters(&String::from_utf8_lossy(&text)))
        });
        Ok(Reading { at, processes: runtime()?.block_on(futures_util::future::join_all(asked)) })
    }

    /// `None` if no process was asked.
    pub fn since(&self, earlier: &Reading) -> Option<Traffic> {
        let mut traffic = Traffic { seconds: (self.at - earlier.at).as_secs_f64(), ..Traffic::default() };
        for (before, after) in earlier.processes.iter().zip(&self.processes) {
            let least_gain_s = (traffic.seconds - METRICS_WAIT_MAX.as_secs_f64() - 1.0).max(0.0);
            let uptime = |counters: &Counters| counters.get(UPTIME).copied().unwrap_or(f64::INFINITY);
            let both = before.as_ref().zip(after.as_ref());
            let Some((before, after)) = both.filter(|(before, after)| uptime(after) >= uptime(before) + least_gain_s)
            else {
                traffic.processes_left_out += 1;
                continue;
            };
            traffic.processes += 1;
            for (prefix, counts) in [(BLOCKS, &mut traffic.blocks), (MESSAGES, &mut traffic.messages)] {
                for (name, value) in after.iter().filter(|(name, _)| name.starts_with(prefix)) {
                    let labels = Vec::from_iter(name.split('"').skip(1).step_by(2));
                    bump(counts, &labels.join(" "), (value - before.get(name).unwrap_or(&0.0)) as u64);
                }
                counts.retain(|_, count| *count > 0);
            }
        }
        (!self.processes.is_empty()).then_some(traffic)
    }
}

fn counters(metrics: &str) -> Counters {
    let wanted = metrics.lines().filter(|line| [UPTIME, BLOCKS, MESSAGES].iter().any(|name| line.starts_with(name)));
    let counter = |line: &str| line.rsplit_once(' ').and_then(|(name, value)| Some((name.into(), value.parse().ok()?)));
    wanted.filter_map(counter).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_restarts_or_is_silent_is_left_out_and_said_to_be() {
        let process = |(uptime, blocks): (u32, u32)| {
            counters(&format!("{UPTIME} {uptime}\n{BLOCKS}chain=\"base\",kind=\"batch\"}} {blocks}\n# EOF"))
        };
        let reading =
            |at, processes: [Option<_>; 4]| Reading { at, processes: processes.map(|p| p.map(process)).into() };
        let before = reading(Instant::now(), [Some((10, 5)); 4]);
        let after = reading(before.at + Duration::from_secs(60), [Some((70, 8)), Some((70, 9)), Some((30, 50)), None]);
        let Traffic { blocks, processes, processes_left_out, .. } = after.since(&before).unwrap();
        assert_eq!((blocks, processes, processes_left_out), ([("base batch".into(), 7)].into(), 2, 2));
    }
}
