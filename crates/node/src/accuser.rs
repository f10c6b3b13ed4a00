//! Brings evidence of double signing to the offender's other ledgers, whose validators may share no partition with its witness.
//!
//! Whoever has the evidence calls the validators of each ledger that it knows to have the offender, until a quorum has it. They
//! do the same, and so reach ledgers that the witness has never heard of. The open cases are kept in a file, since a ledger may
//! be down for longer than its witnesses run.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_inventory::Accusation;
use chimera_types::{Card, Identity, ValidatorSet, VoteKey};

pub(crate) const FILE: &str = "accusations";
const GAP_MIN: Duration = Duration::from_secs(1);
const GAP_MAX: Duration = Duration::from_secs(32);

struct Case {
    accusation: Accusation,
    informed: BTreeSet<Identity>,
    due_at: Duration,
    gap: Duration,
    /// It comes from the file, and the sets that name its offender may be in partitions that have yet to open.
    awaits_sets: bool,
}

/// It has at most one case for each validator of a known set.
#[derive(Default)]
pub(crate) struct Accuser {
    cases: BTreeMap<VoteKey, Case>,
    is_unsaved: bool,
}

pub(crate) fn has_key(set: &ValidatorSet, key: &VoteKey) -> bool {
    set.validators.iter().any(|validator| validator.card.vote_key == *key)
}

impl Accuser {
    /// For verified evidence.
    pub fn open(&mut self, accusation: Accusation, is_from_file: bool) {
        if let Entry::Vacant(place) = self.cases.entry(accusation.evidence.offender) {
            let (informed, due_at) = Default::default();
            place.insert(Case { accusation, informed, due_at, gap: GAP_MIN, awaits_sets: is_from_file });
            self.is_unsaved |= !is_from_file;
        }
    }

    /// What the file should hold, if that has changed.
    pub fn take_unsaved(&mut self) -> Option<Vec<Accusation>> {
        std::mem::take(&mut self.is_unsaved).then(|| self.cases.values().map(|case| case.accusation.clone()).collect())
    }

    pub fn has_case(&self, offender: &VoteKey) -> bool {
        self.cases.contains_key(offender)
    }

    pub fn is_idle(&self) -> bool {
        self.cases.is_empty()
    }

    pub fn note_informed(&mut self, validator: Identity, offender: &VoteKey, sets: &[Arc<ValidatorSet>]) {
        let case = self.cases.get_mut(offender).filter(|_| sets.iter().any(|set| set.weight_of(&validator) > 0));
        case.into_iter().for_each(|case| _ = case.informed.insert(validator));
    }

    /// Returns whom it has yet to inform, each with the accusation if a call is due. `sets` has each ledger's newest.
    pub fn calls(
        &mut self,
        me: Identity,
        sets: &[Arc<ValidatorSet>],
        now: Duration,
    ) -> Vec<(Card, Option<Accusation>)> {
        self.cases.retain(|offender, case| {
            let is_named = sets.iter().any(|set| has_key(set, offender));
            case.awaits_sets &= !is_named;
            self.is_unsaved |= !is_named && !case.awaits_sets;
            is_named || case.awaits_sets
        });
        let mut calls = Vec::new();
        for (offender, case) in &mut self.cases {
            let is_due = now >= case.due_at;
            if is_due {
                (case.due_at, case.gap) = (now + case.gap, GAP_MAX.min(2 * case.gap));
            }
            let knows = |card: &Card| card.identity == me || case.informed.contains(&card.identity);
            let unaware = sets.iter().filter(|set| has_key(set, offender) && !set.is_quorum(|one| knows(&one.card)));
            let cards = unaware.flat_map(|set| &set.validators).map(|validator| &validator.card);
            let cards = cards.filter(|card| !knows(card) && card.vote_key != *offender);
            calls.extend(cards.map(|card| (card.clone(), is_due.then(|| case.accusation.clone()))));
        }
        calls
    }
}
