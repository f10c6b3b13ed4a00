//! Handovers, the line of digests that ties each to all before it, and where old ones are kept.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Aggregate, Ballot, Draft, Epoch, Hash, Header, Kind, Link, PartitionId, Quorum, Results, SetId, Signers, Statement,
    ValidatorSet,
};

/// Each step also names the line at the last multiple of this, so that an old one is reached without all between.
const MILESTONE_EPOCHS: Epoch = 128;

/// Proof that a partition passed one ledger's chain from a set to the next.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    pub set: Arc<ValidatorSet>,
    pub header: Header,
    /// The old set's 2a quorum on that header.
    pub decision: Quorum,
}

impl Handover {
    /// The first handover of a side in an opened partition, from nobody to `set`, before that set has signed it.
    ///
    /// It names no block of the base chain, so it shows partners nothing of the ledger's other business. Its ballot is
    /// joint with one set, which no shared partition allows, so its votes can count for nothing else.
    pub fn opening(partition: PartitionId, set: Arc<ValidatorSet>) -> Handover {
        let links = vec![Link { set: SetId::unknown(set.id.ledger), parent: Hash::ZERO }];
        let header = Header {
            draft: Draft { partition, height: 0, links, time_ms: 0, settled: 0, body: Hash::ZERO },
            results: Results {
                outcomes: Hash::ZERO,
                outcome_count: 0,
                channels: Hash::ZERO,
                handovers: vec![set.hash()],
            },
        };
        let ballot = Ballot { term: 0, round: 0, sets: vec![set.id] };
        let statement = Statement { kind: Kind::TwoA, ballot, height: 0, block: header.hash() };
        Handover { set, header, decision: Quorum::new(statement, Signers::default(), Aggregate([0; _])) }
    }

    pub fn is_opening(&self) -> bool {
        self.header.draft.partition.is_opened() && self.header.draft.height == 0
    }

    /// A validator takes its own ledger's opening from its base chain, before it can prove it to anybody.
    pub fn is_unsigned_opening(&self) -> bool {
        self.is_opening() && self.decision.signers.is_empty() && self.decision.parts.is_empty()
    }
}

/// A handover in its place on a ledger's line. Whoever believes one step can check any earlier one by hashes alone.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    pub handover: Arc<Handover>,
    /// The line of the step before, and of the last milestone. They are zero where there is no such step.
    pub before: Hash,
    pub milestone: Hash,
}

impl Step {
    /// The step that `handover` makes after `last`, whose line is given with it.
    pub(crate) fn after(last: Option<(&Step, Hash)>, handover: Arc<Handover>) -> Step {
        let (before, milestone) = last.map_or((Hash::ZERO, Hash::ZERO), |(step, line)| {
            (line, if step.id().epoch.is_multiple_of(MILESTONE_EPOCHS) { line } else { step.milestone })
        });
        Step { handover, before, milestone }
    }

    /// The set that it brought in.
    pub fn id(&self) -> SetId {
        self.handover.set.id
    }

    /// A digest of the ledger's handovers up to this one. It is the same for every proof of them.
    pub fn line(&self) -> Hash {
        let Handover { set, header, .. } = &*self.handover;
        Hash::of("chimera/2/line", &(self.before, self.milestone, header.hash(), set.hash()))
    }

    /// The next step to look at on the way down to an earlier epoch, and the line that it must have.
    pub fn toward(&self, epoch: Epoch) -> (SetId, Hash) {
        let previous = self.id().epoch.saturating_sub(1);
        let milestone = previous - previous % MILESTONE_EPOCHS;
        let (epoch, line) = if milestone >= epoch { (milestone, self.milestone) } else { (previous, self.before) };
        (SetId { epoch, ..self.id() }, line)
    }
}

/// One partition's steps, beyond the few that stay in memory. Any of them may be missing.
pub trait HandoverStore: Send + Sync + std::fmt::Debug {
    fn get(&self, id: SetId) -> Option<Step>;

    /// The step is durable when this returns.
    fn put(&self, step: &Step);
}

/// A store for simulations.
#[derive(Debug, Default)]
pub struct MemoryHandovers(Mutex<BTreeMap<SetId, Step>>);

impl MemoryHandovers {
    /// Each ledger's last step.
    pub fn newest(&self) -> Vec<Step> {
        let steps = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        BTreeMap::from_iter(steps.iter().map(|(id, step)| (id.ledger, step))).into_values().cloned().collect()
    }
}

impl HandoverStore for MemoryHandovers {
    fn get(&self, id: SetId) -> Option<Step> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).get(&id).cloned()
    }

    fn put(&self, step: &Step) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).insert(step.id(), step.clone());
    }
}
