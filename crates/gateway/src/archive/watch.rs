//! Measures how far an archive is behind, on each partition's thread.
//!
//! It asks the validators nothing, so an idle partition stays idle. Whenever one of them has told it the highest decision
//! while a quorum's pulses come, it notes the time, and is *current* as of then once that block is on its disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_consensus::Repairs;
use chimera_node::{Hook, Now, Output, Replica};
use chimera_types::{Epoch, Height, LedgerId, PartitionId};
use parking_lot::Mutex;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// What the archive has of one partition.
#[derive(Clone, Default)]
pub(super) struct Holding {
    pub height: Height,
    pub epoch: Epoch,
    pub current_at: Option<Instant>,
    pub trouble: Option<&'static str>,
}

pub(super) type Holdings = Arc<Mutex<BTreeMap<PartitionId, Holding>>>;

/// The highest decision at some time, and once its block is executed, the write that has it.
struct Goal {
    at: Duration,
    height: Height,
    ticket: Option<u64>,
}

pub(super) struct Watch {
    ledger: LedgerId,
    holdings: Holdings,
    goal: Option<Goal>,
    current_at: Option<Duration>,
    look_at: Duration,
    is_stale: bool,
}

impl Watch {
    pub fn new(ledger: LedgerId, holdings: Holdings) -> Watch {
        Watch { ledger, holdings, goal: None, current_at: None, look_at: Duration::ZERO, is_stale: true }
    }

    fn trouble(&self, replica: &Replica) -> Option<&'static str> {
        let (Repairs { gaps, blocks, pieces, diverged }, app) = (replica.repairs(), replica.app());
        if replica.is_on_dropped_fork(self.ledger) {
            Some("it has blocks that a recovery has dropped; keep the data directory, and start on an empty one")
        } else if diverged || gaps + blocks + pieces > 0 {
            Some("its copy is damaged, and is being repaired from the validators")
        } else if replica.is_refused() {
            Some("the validators refuse its permit, which must be signed with the operator's present key")
        } else if !app.peers(self.ledger).all(|peer| app.network().knows(peer)) {
            Some("the ledger has a partition that directory.json beside the genesis lacks; install the latest")
        } else if !replica.has_started(self.ledger) {
            Some("it is catching up, which takes the word of a quorum")
        } else {
            None
        }
    }

    fn pursue(&mut self, replica: &mut Replica) {
        let news = replica.last_news(self.ledger).filter(|&(at, _)| Some(at) > self.current_at);
        self.goal = self.goal.take().or(news.map(|(at, height)| Goal { at, height, ticket: None }));
        let Some(goal) = &mut self.goal else { return };
        // A decision can turn out to be void, as after a recovery.
        goal.height = news.map_or(goal.height, |(_, height)| height.min(goal.height));
        if replica.decided(self.ledger).0 >= goal.height {
            let log = replica.disk_mut();
            if log.completed() >= *goal.ticket.get_or_insert(log.ticket()) {
                (self.current_at, self.goal) = (Some(goal.at), None);
            }
        }
    }
}

impl Hook for Watch {
    type Request = ();

    fn request(&mut self, _: &mut Replica, (): (), _: Now) {}

    fn output(&mut self, _: &mut Replica, _: &Output, _: Now) {}

    fn turn(&mut self, replica: &mut Replica, now: Now) {
        self.is_stale = now.monotonic < self.look_at;
        if self.is_stale {
            return;
        }
        self.look_at = now.monotonic + LOOK_INTERVAL;
        self.pursue(replica);
        let (trouble, mut holdings) = (self.trouble(replica), self.holdings.lock());
        let holding = holdings.entry(replica.sets().partition()).or_default();
        let age = self.current_at.filter(|_| trouble.is_none()).map(|at| now.monotonic.saturating_sub(at));
        *holding = Holding {
            height: replica.decided(self.ledger).0,
            epoch: replica.sets().latest(self.ledger).id.epoch,
            current_at: age.map(|age| Instant::now() - age).or(holding.current_at),
            trouble,
        };
    }

    fn deadline(&self) -> Option<Duration> {
        (self.is_stale || self.goal.is_some()).then_some(self.look_at)
    }
}
