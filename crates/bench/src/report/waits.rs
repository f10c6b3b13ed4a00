//! A distribution of waits that can be added to others, in memory or through a report file.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Waits in microseconds, to three significant figures. In JSON it is the hexadecimal of HdrHistogram's compressed
/// V2 format.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Waits(Histogram<u64>);

impl Default for Waits {
    fn default() -> Waits {
        Waits(Histogram::new(3).expect("three significant figures are allowed"))
    }
}

impl Waits {
    /// Takes a fifth of the memory, and tells waits apart only to a quarter of a millisecond.
    pub fn coarse() -> Waits {
        let mut histogram = Histogram::new_with_bounds(256, 512, 3).expect("these bounds are allowed");
        histogram.auto(true);
        Waits(histogram)
    }

    pub fn record(&mut self, wait: Duration) {
        self.0.record(wait.as_micros() as u64).expect("the histogram grows as needed");
    }

    pub fn add(&mut self, other: &Waits) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn mean_ms(&self) -> f64 {
        self.0.mean() / 1e3
    }

    pub fn count_above(&self, ms: f64) -> u64 {
        let steps =
            self.0.iter_recorded().filter(|step| self.0.lowest_equivalent(step.value_iterated_to()) as f64 / 1e3 > ms);
        steps.map(|step| step.count_at_value()).sum()
    }

    /// The wait that `per_mille` of all were within, if `missed` more waited for ever. `None` is infinite, or no data.
    pub fn quantile_ms(&self, per_mille: u64, missed: u64) -> Option<f64> {
        let rank = ((self.count() + missed) * per_mille).div_ceil(1_000);
        let mut seen = 0;
        let step = self.0.iter_recorded().find(|step| {
            seen += step.count_at_value();
            seen >= rank
        })?;
        Some(step.value_iterated_to() as f64 / 1e3)
    }
}

impl From<Waits> for String {
    fn from(waits: Waits) -> String {
        use hdrhistogram::serialization::{Serializer, V2DeflateSerializer};
        let mut bytes = Vec::new();
        V2DeflateSerializer::new().serialize(&waits.0, &mut bytes).expect("writing to memory cannot fail");
        hex::encode(bytes)
    }
}

impl TryFrom<String> for Waits {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Waits> {
        let stored: Histogram<u64> =
            hdrhistogram::serialization::Deserializer::new().deserialize(&mut hex::decode(text)?.as_slice())?;
        let mut waits = Waits::default();
        waits.0.add(stored)?;
        Ok(waits)
    }
}
