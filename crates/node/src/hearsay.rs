//! What validators say of this process's key. It can't check that, so it believes only enough of them to include a correct one.

use std::collections::BTreeMap;

use chimera_types::{Identity, LedgerId, Sets, ValidatorSet};

/// Twins break each other's connections, so their witnesses seldom answer in the same turn.
const WITNESS_LIFE_MS: u64 = 10_000;

#[derive(Default)]
pub struct Hearsay {
    /// When each validator last said that another process has this one's key.
    witnesses: BTreeMap<Identity, u64>,
    /// Some validator didn't know this process in the last turn.
    was_unknown: bool,
}

/// The sets whose word counts.
pub struct Heeded<'a>(Vec<&'a ValidatorSet>);

impl<'a> Heeded<'a> {
    /// A ledger has no say unless this process validates it, or `signs_for` its operator or for an account.
    pub fn of(sets: &'a Sets, me: Option<Identity>, signs_for: impl Fn(LedgerId) -> bool) -> Heeded<'a> {
        let has_a_say = |set: &&ValidatorSet| signs_for(set.id.ledger) || me.is_some_and(|me| set.weight_of(&me) > 0);
        Heeded(sets.ledgers().iter().map(|&ledger| &**sets.latest(ledger)).filter(has_a_say).collect())
    }

    fn has_correct_among(&self, speakers: impl Iterator<Item = Identity> + Clone) -> bool {
        self.0.iter().any(|set| set.has_correct_among(speakers.clone()))
    }
}

impl Hearsay {
    /// Takes one validator's word for a twin. Returns whether that is now believed.
    pub fn on_word_of_twin(&mut self, from: Identity, now_ms: u64, heeded: &Heeded) -> bool {
        self.witnesses.insert(from, now_ms);
        self.witnesses.retain(|_, said_ms| now_ms < *said_ms + WITNESS_LIFE_MS);
        heeded.has_correct_among(self.witnesses.keys().copied())
    }

    /// Judges a turn in which the `strangers` didn't know this process. One turn proves nothing, since a call can overtake
    /// the credentials after a break.
    pub fn is_unknown(&mut self, strangers: impl Iterator<Item = Identity> + Clone, heeded: &Heeded) -> bool {
        let was_unknown = std::mem::replace(&mut self.was_unknown, strangers.clone().next().is_some());
        was_unknown && heeded.has_correct_among(strangers)
    }

    /// Whether any validator has lately said either, so that all should be asked.
    pub fn wants_second_opinions(&self, now_ms: u64) -> bool {
        self.was_unknown || self.witnesses.values().any(|said_ms| now_ms < said_ms + WITNESS_LIFE_MS)
    }
}
