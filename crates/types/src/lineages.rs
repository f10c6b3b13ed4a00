//! Each ledger's validator sets as its base chain decided them, held once for a whole process.
//!
//! An epoch has the same set in every partition. So a side that opens in some epoch needs no history of its own: whoever
//! has followed the ledger's base chain that far knows who must sign its opening.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::{Handover, HandoverStore, Hash, LedgerId, Network, ProofError, SetId, Sets, Step, ValidatorSet};

/// Of each ledger whose handovers are in a store.
const IN_MEMORY_MAX: usize = 4;
/// A partition keeps its own opening's set, so these only spare others a question.
const PAST_SETS_MAX: usize = 64;

/// Clones share what they learn.
#[derive(Debug, Clone, Default)]
pub struct Lineages {
    known: Arc<Mutex<BTreeMap<LedgerId, Arc<Sets>>>>,
    version: Arc<AtomicU64>,
    store: Option<Arc<dyn HandoverStore>>,
    /// Each ledger's last step in the store, when that was opened.
    newest: Arc<[Step]>,
    past: Arc<Mutex<Past>>,
}

/// What hashes have shown of the sets before a checkpoint. They don't cover a step's signatures, so the steps aren't kept.
#[derive(Debug, Default)]
struct Past {
    lines: BTreeMap<SetId, Hash>,
    /// The last that were reached, oldest first.
    sets: VecDeque<Arc<ValidatorSet>>,
}

impl Lineages {
    /// The store keeps the handovers of those ledgers whose base chains the process doesn't run.
    pub fn with_store(store: Arc<dyn HandoverStore>, newest: Vec<Step>) -> Lineages {
        Lineages { store: Some(store), newest: newest.into(), ..Lineages::default() }
    }

    /// It changes whenever a later set of some ledger becomes known.
    pub fn version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<LedgerId, Arc<Sets>>> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The sets of a ledger's base chain, as far as they are known.
    pub fn of(&self, network: &Arc<Network>, ledger: LedgerId) -> Arc<Sets> {
        let first = || {
            let sets = Sets::new(network.clone(), network.base_chain(ledger));
            let mut sets = self.store.iter().fold(sets, |sets, store| sets.with_store(store.clone(), IN_MEMORY_MAX));
            sets.skip_to(&self.newest);
            Arc::new(sets)
        };
        self.lock().entry(ledger).or_insert_with(first).clone()
    }

    pub fn latest(&self, network: &Arc<Network>, ledger: LedgerId) -> Arc<ValidatorSet> {
        self.of(network, ledger).latest(ledger).clone()
    }

    pub fn get(&self, network: &Arc<Network>, id: SetId) -> Option<Arc<ValidatorSet>> {
        let recalled = || self.past().sets.iter().find(|set| set.id == id).cloned();
        self.of(network, id.ledger).get(id).or_else(recalled)
    }

    fn past(&self) -> MutexGuard<'_, Past> {
        self.past.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// If `goal` is an earlier set that is unknown: the next step on the way down to it, and the line that this must have.
    pub fn next_toward(&self, network: &Arc<Network>, goal: SetId) -> Option<(SetId, Hash)> {
        let base = self.of(network, goal.ledger);
        let latest = Some(base.latest(goal.ledger).id).filter(|&id| goal < id && self.get(network, goal).is_none())?;
        let nearest = self.past().lines.range(goal..latest).next().map(|(&id, &line)| (id, line));
        nearest.or_else(|| Some(base.step(latest)?.toward(goal.epoch)))
    }

    /// Follows these steps down toward an earlier set. Returns whether they have led any nearer.
    pub fn recall(&self, network: &Arc<Network>, goal: SetId, steps: &[Step]) -> bool {
        let (mut next, mut is_nearer) = (self.next_toward(network, goal), false);
        let mut past = self.past();
        for step in steps {
            if next.is_some_and(|(id, line)| id == step.id() && line == step.line()) {
                (next, is_nearer) = ((step.id() > goal).then(|| step.toward(goal.epoch)), true);
                past.lines.extend(next);
                past.sets.extend(next.is_none().then(|| step.handover.set.clone()));
            }
        }
        if past.sets.len() > PAST_SETS_MAX {
            past.sets.pop_front();
        }
        is_nearer
    }

    /// Takes the sets of a base chain, unless later ones are known. Those of any other partition are ignored.
    pub fn note(&self, sets: &Sets) {
        let &[ledger] = sets.ledgers() else { return };
        let mut all = self.lock();
        let (known, latest) = (all.get(&ledger).map(|known| known.latest(ledger).id), Some(sets.latest(ledger).id));
        if known <= latest {
            all.insert(ledger, Arc::new(sets.clone()));
            self.version.fetch_add((known < latest).into(), Ordering::Release);
        }
    }

    /// Verifies a handover of a base chain, and adds it. Returns whether it was new.
    pub fn adopt(&self, network: &Arc<Network>, handover: &Arc<Handover>) -> Result<bool, ProofError> {
        let mut sets = Sets::clone(&self.of(network, handover.set.id.ledger));
        sets.adopt(handover).inspect(|_| self.note(&sets))
    }
}
