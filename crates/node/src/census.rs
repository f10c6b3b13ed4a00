//! What the workers' endpoints know of their peers, for the status and the metrics.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use chimera_net::{Census, Trunk, VERSION};
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

/// Each trunk's latest census, and its count of connections.
#[derive(Debug, Clone, Default)]
pub struct Connected(Arc<Mutex<BTreeMap<Trunk, (Census, usize)>>>);

impl Connected {
    pub(crate) fn record(&self, trunk: Trunk, census: Census, connections: usize) {
        let entry = (connections > 0).then_some((census, connections));
        if self.0.lock().get(&trunk) == entry.as_ref() {
            return;
        }
        let before = self.without_udp();
        match entry {
            Some(entry) => self.0.lock().insert(trunk, entry),
            None => self.0.lock().remove(&trunk),
        };
        match (before, self.without_udp()) {
            (0, peers @ 1..) => tracing::warn!(peers, "UDP doesn't get through to some peers, so they use TCP"),
            (1.., 0) => tracing::info!("no peer is kept on TCP any more"),
            _ => {}
        }
    }

    /// How many peers have had to fall back on TCP.
    pub fn without_udp(&self) -> usize {
        self.0.lock().values().flat_map(|(census, _)| &census.blocked).collect::<BTreeSet<_>>().len()
    }

    /// How many peers run each version of the program.
    pub fn versions(&self) -> BTreeMap<String, u32> {
        let (censuses, mut counts) = (self.0.lock(), BTreeMap::new());
        let peers: BTreeMap<_, _> = censuses.values().flat_map(|(census, _)| &census.versions).collect();
        peers.into_values().for_each(|version| *counts.entry(version.clone()).or_default() += 1);
        counts
    }
}

impl Collector for Connected {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, help, counts) in [
            ("chimera_version", "1 for this program's version.", [(VERSION.to_owned(), 1)].into()),
            ("chimera_peers", "Connected peers, by the version that they stated.", self.versions()),
        ] {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (version, count) in counts {
                family.encode_family(&[("version", version)])?.encode_gauge(&count)?;
            }
        }
        let connections = self.0.lock().values().map(|(_, count)| count).sum();
        for (name, help, count) in [
            ("chimera_peers_without_udp", "Peers that UDP doesn't reach, and that use TCP.", self.without_udp()),
            ("chimera_peer_connections", "Connections, including those that are being made.", connections),
        ] {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&(count as i64))?;
        }
        Ok(())
    }
}
