//! What one partition contributes to the status.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::PartitionStatus;
use chimera_inventory::Counts;
use chimera_types::{Identity, LedgerId, PartitionId, Sets, ValidatorSet};
use tokio::sync::oneshot;

use super::Context;
use super::lane::Lane;

/// How long a roll call waits for validators that haven't answered.
const ROLL_CALL_WAIT_MS: u64 = 1_000;
const ROLL_CALL_POLL_MS: u64 = 20;
/// How long its result is used.
const ROLL_CALL_LIFE_MS: u64 = 3_000;
/// Further requests for a report get none.
const WAITING_MAX: usize = 1_024;

/// Whether each validator of each ledger answered as one that can vote.
pub type Roll = BTreeMap<(LedgerId, Identity), bool>;

pub struct Report {
    pub status: PartitionStatus,
    pub sets: Sets,
    pub ready: bool,
    pub oldest_pending_ms: Option<u64>,
    pub channels: BTreeMap<(LedgerId, PartitionId), Counts>,
    /// Empty without a roll call.
    pub reachable: Roll,
}

#[derive(Default)]
pub(super) struct Reporter {
    /// With whether each needs a roll call.
    waiting: Vec<(oneshot::Sender<Report>, bool)>,
    called_ms: Option<u64>,
    next_poll_ms: u64,
}

impl Report {
    /// The set of each of the partition's ledgers.
    pub fn serving(&self) -> impl Iterator<Item = &Arc<ValidatorSet>> {
        self.sets.ledgers().iter().map(|&ledger| self.sets.latest(ledger))
    }
}

impl Reporter {
    pub fn enqueue(&mut self, sender: oneshot::Sender<Report>, roll_call: bool) {
        if self.waiting.len() < WAITING_MAX {
            self.waiting.push((sender, roll_call));
            self.next_poll_ms = 0;
        }
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        (!self.waiting.is_empty()).then_some(self.next_poll_ms)
    }

    pub fn turn(&mut self, lanes: &[Lane], context: &mut Context) {
        if self.deadline_ms().is_none_or(|due_ms| context.now_ms < due_ms) {
            return;
        }
        self.next_poll_ms = context.now_ms + ROLL_CALL_POLL_MS;
        let roll = self.waiting.iter().any(|(_, roll_call)| *roll_call).then(|| self.call_roll(context)).flatten();
        for (sender, roll_call) in self.waiting.extract_if(.., |(_, roll_call)| !*roll_call || roll.is_some()) {
            let reachable = roll.as_ref().filter(|_| roll_call).cloned().unwrap_or_default();
            // The client may have left.
            let _ = sender.send(report(lanes, reachable, context));
        }
    }

    /// Who is reachable, once that is known. An idle partition is silent, but a read asks every validator.
    fn call_roll(&mut self, context: &mut Context) -> Option<Roll> {
        let now_ms = context.now_ms;
        self.called_ms.take_if(|called_ms| now_ms >= *called_ms + ROLL_CALL_LIFE_MS);
        let called_ms = *self.called_ms.get_or_insert_with(|| {
            context.replica.call_roll();
            now_ms
        });
        let (replica, since) = (&*context.replica, Duration::from_millis(now_ms - called_ms + 1));
        let sets = context.ledgers().iter().map(|&ledger| replica.sets().latest(ledger));
        let members = sets.flat_map(|set| set.validators.iter().map(|v| (set.id.ledger, v.card.identity)));
        let heard = |(ledger, member)| {
            ((ledger, member), replica.last_answer_of(&member, ledger).is_some_and(|age| age <= since))
        };
        let roll: Roll = members.map(heard).collect();
        (now_ms >= called_ms + ROLL_CALL_WAIT_MS || roll.values().all(|&heard| heard)).then_some(roll)
    }
}

fn report(lanes: &[Lane], reachable: Roll, context: &Context) -> Report {
    let ends =
        context.ledgers().iter().flat_map(|&ledger| context.vantage().peers(ledger).map(move |peer| (ledger, peer)));
    let oldest_ms = lanes.iter().filter_map(Lane::oldest_sealed_ms).min();
    Report {
        status: context.replica.status(),
        sets: context.replica.sets().clone(),
        ready: context.office.counter(context.partition, None).is_ok(),
        oldest_pending_ms: oldest_ms.map(|sealed_ms| context.now_ms.saturating_sub(sealed_ms)),
        channels: ends.map(|(ledger, peer)| ((ledger, peer), context.replica.app().channel(ledger, peer))).collect(),
        reachable,
    }
}
