//! A node's Prometheus metrics. Those of a partition have its name as a label, but all that have opened by themselves are
//! added up under one, since there may be thousands.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::kinds::Kinds;
use crate::stages::{BLOCK_STAGES, Stages};

/// The label of all opened partitions together. No ledger can have this name.
pub const OPENED_LABEL: &str = "*";

type Labels = [(&'static str, String); 1];

const JOINT_HELP: &str = "1 while all of the partition's ledgers are in one joint ballot";
const READY_HELP: &str = "1 while a validator votes for all of its ledgers, or a follower has caught up";

fn seconds() -> Histogram {
    Histogram::new(exponential_buckets(0.000_25, 2.0, 14))
}

/// Lists each metric once, for the families, for one partition's members of them, and for the registry.
macro_rules! metrics {
    ($($name:ident: $kind:ty = $new:expr, $help:literal;)*) => {
        pub(crate) struct Metrics {
            pub kinds: Kinds,
            pub stages: Stages,
            pub totals: Totals,
            joint: Family<Labels, Gauge>,
            ready: Family<Labels, Gauge>,
            $($name: Family<Labels, $kind>,)*
        }

        pub(crate) struct Meters {
            pub joint: Gauge,
            pub ready: Gauge,
            $(pub $name: $kind,)*
        }

        impl Metrics {
            pub fn new() -> Metrics {
                let (kinds, joint, ready) = Default::default();
                let (stages, totals) = (Stages::new(&BLOCK_STAGES), Totals::new());
                Metrics { kinds, stages, totals, joint, ready, $($name: Family::new_with_constructor($new),)* }
            }

            pub fn register(&self, registry: &mut Registry) {
                self.kinds.register(registry);
                self.stages.register(registry, "chimera_block_stage_seconds", "Time that a block spends in a stage");
                self.totals.register(registry);
                registry.register("chimera_joint", JOINT_HELP, self.joint.clone());
                registry.register("chimera_ready", READY_HELP, self.ready.clone());
                $(registry.register(concat!("chimera_", stringify!($name)), $help, self.$name.clone());)*
            }

            /// `name` is `None` for an opened partition, which has no flags, since those can't be added up.
            pub fn of(&self, name: Option<&str>) -> Meters {
                let labels = [("partition", name.unwrap_or(OPENED_LABEL).to_owned())];
                let flag = |family: &Family<_, Gauge>| name.map_or_else(Gauge::default, |_| family.get_or_create_owned(&labels));
                Meters { joint: flag(&self.joint), ready: flag(&self.ready), $($name: self.$name.get_or_create_owned(&labels),)* }
            }
        }
    };
}

metrics! {
    committed_height: Gauge = Gauge::default, "The highest block that every ledger has decided";
    leader_changes: Counter = Counter::default, "New ballots, counted for each ledger";
    blocks_executed: Counter = Counter::default, "Blocks executed, decided or not";
    ordered_bytes: Counter = Counter::default, "Bytes of the entries in executed blocks";
    double_signings: Counter = Counter::default, "Proofs of double signing that this replica made";
    log_gaps_found: Counter = Counter::default, "Stretches of the log that were found damaged or missing";
    bad_pieces_found: Counter = Counter::default, "Snapshot pieces that were found damaged or missing";
    disk_damage_unrepaired: Gauge = Gauge::default, "Stretches of the log and snapshot pieces that await repair";
    disk_repairs: Counter = Counter::default, "Times that all known damage had been repaired";
    diverged: Gauge = Gauge::default, "1 while the state differs from the certified one";
    divergences: Counter = Counter::default, "Times that the state was found to differ from the certified one";
}

/// The same for those that have no label.
macro_rules! totals {
    ($($name:ident: $kind:ty = $new:expr, $help:literal;)*) => {
        pub(crate) struct Totals {
            $(pub $name: $kind,)*
        }

        impl Totals {
            fn new() -> Totals {
                Totals { $($name: $new(),)* }
            }

            fn register(&self, registry: &mut Registry) {
                $(registry.register(concat!("chimera_", stringify!($name)), $help, self.$name.clone());)*
            }
        }
    };
}

totals! {
    log_write_seconds: Histogram = seconds, "The time for one write to the log, with its sync";
    snapshots: Counter = Counter::default, "Snapshots written";
    scrubbed_bytes: Counter = Counter::default, "Bytes that were read back to look for damage";
    peer_failures: Counter = Counter::default, "Broken connections and failed dials";
    peer_messages_sent: Counter = Counter::default, "Messages sent to peers";
    peer_messages_received: Counter = Counter::default, "Messages received from peers";
    peer_messages_malformed: Counter = Counter::default, "Messages that could not be decoded";
    peer_messages_dropped: Counter = Counter::default, "Messages of peers that had used up their share of a worker";
    peer_sent_bytes: Counter = Counter::default, "Bytes of messages sent to peers";
    peer_datagram_sent_bytes: Counter = Counter::default, "Bytes of datagrams, with their parity, copies and acknowledgements";
    peer_parts_rebuilt: Counter = Counter::default, "Parts of messages that lost packets, and were rebuilt from parity";
    peer_packets_resent: Counter = Counter::default, "Packets sent again because parity and copies did not suffice";
    peer_received_bytes: Counter = Counter::default, "Bytes of messages received from peers";
}
