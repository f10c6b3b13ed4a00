//! The sets that a captain takes for dark. A block that names one can't be decided, and every live voter would execute and
//! sync it in vain. So only a *scout* is listed now and then, whose votes show when the set is back.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::SetId;

use crate::durations::{LATE_FOR, SCOUT_INTERVAL};

struct Absence {
    /// When the first convoy left that the set has missed, and when that was noticed.
    since: Duration,
    noticed_at: Duration,
    /// When the next scout may leave, once the set counts as dark.
    scout_at: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Absences {
    /// When the last convoy left on which each set has had a quorum.
    heard_at: BTreeMap<SetId, Duration>,
    absent: BTreeMap<SetId, Absence>,
}

impl Absences {
    pub fn on_present(&mut self, set: SetId, sent_at: Duration) {
        self.absent.retain(|other, absence| *other != set || sent_at < absence.since);
        self.heard_at.entry(set).and_modify(|at| *at = sent_at.max(*at)).or_insert(sent_at);
    }

    /// No quorum of a set has answered a convoy. It may only lack those partitions, or an aggregator may have failed, so it
    /// must answer no later one and miss one that has taken another way.
    pub fn on_absent(&mut self, set: SetId, sent_at: Duration, now: Duration) {
        if self.heard_at.get(&set).is_none_or(|&at| at < sent_at) {
            let absence = self.absent.entry(set).or_insert(Absence { since: sent_at, noticed_at: now, scout_at: None });
            absence.scout_at = absence.scout_at.or((sent_at >= absence.noticed_at).then_some(now + SCOUT_INTERVAL));
        }
    }

    /// Whether a partition may have a block now. `sets` gives those of its ballot.
    pub fn admits(&mut self, sets: impl FnOnce() -> Vec<SetId>, now: Duration) -> bool {
        let sets = if self.absent.is_empty() { Vec::new() } else { sets() };
        let own = self.absent.iter_mut().filter(|(set, _)| sets.contains(set));
        let scouts = Vec::from_iter(own.filter_map(|(_, absence)| absence.scout_at.as_mut()));
        let is_admitted = scouts.iter().all(|at| now >= **at);
        scouts.into_iter().filter(|_| is_admitted).for_each(|at| *at = now + SCOUT_INTERVAL);
        is_admitted
    }

    /// Forgets the sets that no convoy has named for long.
    pub fn sweep(&mut self, now: Duration) {
        self.heard_at.retain(|_, at| now < *at + LATE_FOR[1]);
        self.absent.retain(|_, absence| now < absence.scout_at.unwrap_or(absence.noticed_at) + LATE_FOR[1]);
    }
}
