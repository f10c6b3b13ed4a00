//! What a report says of the network as a whole: how much of the mix it could serve, and its blocks and messages.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The bundles that a run wanted, and their combinations. The unserved ones are among them, and were not sent.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Coverage {
    pub bundles: u64,
    pub unserved_bundles: u64,
    pub combinations: u64,
    pub unserved_combinations: u64,
}

impl Coverage {
    /// Generators want much the same combinations, so those of the one that had the most stand for all.
    pub fn add(&mut self, other: &Coverage) {
        self.bundles += other.bundles;
        self.unserved_bundles += other.unserved_bundles;
        self.combinations = self.combinations.max(other.combinations);
        self.unserved_combinations = self.unserved_combinations.max(other.unserved_combinations);
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Coverage { bundles, unserved_bundles, combinations, unserved_combinations } = self;
        write!(f, "{bundles} bundles in {combinations} combinations")?;
        match unserved_bundles {
            0 => Ok(()),
            _ => write!(f, ", of which {unserved_bundles} in {unserved_combinations} were unserved"),
        }
    }
}

/// What the processes counted while the load ran and its last answers came.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub seconds: f64,
    pub blocks: BTreeMap<String, u64>,
    pub messages: BTreeMap<String, u64>,
    pub processes: usize,
    /// Those that restarted or gave no answer.
    pub processes_left_out: usize,
}

impl fmt::Display for Traffic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, counts) in [("blocks", &self.blocks), ("messages", &self.messages)] {
            let mut kinds = Vec::from_iter(counts);
            kinds.sort_by(|a, b| b.1.cmp(a.1));
            let kinds = Vec::from_iter(kinds.iter().map(|(kind, count)| format!("{count} {}", kind.escape_debug())));
            if !kinds.is_empty() {
                let total: u64 = counts.values().sum();
                writeln!(f, "{total} {what} in {:.1} s: {}.", self.seconds, kinds.join(", "))?;
            }
        }
        match self.processes_left_out {
            0 => Ok(()),
            count => writeln!(f, "Blocks and messages lack {count} of the processes, which restarted or were silent."),
        }
    }
}
