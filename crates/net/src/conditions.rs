//! Delay, loss and cuts for a network whose processes all run on one machine.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use chimera_types::Identity;
use serde::{Deserialize, Serialize};

const FORMAT: u32 = 1;
const ROUND_TRIP_MS_MAX: f64 = 60_000.0;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Process {
    pub name: String,
    pub region: String,
}

/// The content of a conditions file. The default delays and cuts nothing.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Conditions {
    pub processes: BTreeMap<Identity, Process>,
    /// From region to region. A frame takes half of it.
    pub round_trips_ms: BTreeMap<String, BTreeMap<String, f64>>,
    /// The percentage of datagrams between regions that is lost.
    #[serde(default)]
    pub loss_percent: f64,
    /// Names of processes or regions. Together they are one side of a cut, and everything else is the other.
    pub cut: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File<C> {
    format: u32,
    conditions: C,
}

/// What the conditions do to frames from one process to another.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Route {
    pub delay: Duration,
    /// From 0 to 1.
    pub loss: f64,
    pub cut: bool,
}

impl Route {
    /// Draws whether a packet is lost.
    pub fn loses(&self) -> bool {
        self.loss > 0.0 && fastrand::f64() < self.loss
    }
}

impl Conditions {
    pub fn read(path: &Path) -> io::Result<Conditions> {
        let read = || {
            let file: File<Conditions> = serde_json::from_slice(&std::fs::read(path)?)?;
            if file.format != FORMAT {
                return Err(io::Error::other(format!(
                    "it has format {}, and this program reads {FORMAT}",
                    file.format
                )));
            }
            file.conditions.check().map(|()| file.conditions)
        };
        read().map_err(|error| io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())))
    }

    /// Replaces the file at once, so that no process sees half of it.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        self.check()?;
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")))?;
        file.write_all(&serde_json::to_vec_pretty(&File { format: FORMAT, conditions: self })?)?;
        file.persist(path)?;
        Ok(())
    }

    fn check(&self) -> io::Result<()> {
        if !(0.0..=100.0).contains(&self.loss_percent) {
            return Err(io::Error::other("the loss must be 0 to 100 percent"));
        }
        let mut round_trips = self.round_trips_ms.values().flat_map(BTreeMap::values);
        match round_trips.all(|ms| (0.0..=ROUND_TRIP_MS_MAX).contains(ms)) {
            true => Ok(()),
            false => Err(io::Error::other(format!("a round trip takes 0 to {ROUND_TRIP_MS_MAX} ms"))),
        }
    }

    pub(crate) fn route(&self, from: &Identity, to: &Identity) -> Route {
        let (from, to) = (self.processes.get(from), self.processes.get(to));
        let round_trip_ms = from.zip(to).and_then(|(from, to)| self.round_trips_ms.get(&from.region)?.get(&to.region));
        let inside = |process: &Process| self.cut.contains(&process.name) || self.cut.contains(&process.region);
        let between_regions = from.zip(to).is_some_and(|(from, to)| from.region != to.region);
        Route {
            loss: if between_regions { self.loss_percent / 100.0 } else { 0.0 },
            delay: round_trip_ms.map_or(Duration::ZERO, |ms| Duration::from_secs_f64(ms / 2_000.0)),
            cut: from.is_some_and(inside) != to.is_some_and(inside),
        }
    }
}
