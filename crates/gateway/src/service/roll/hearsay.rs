//! What validators say of this process's key. It can't check that, so it believes only enough of them to include a correct one.

use std::collections::BTreeMap;

use chimera_types::{Identity, LedgerId};

use super::verdict::Answer;
use crate::view::Context;

/// Twins break each other's connections, so their witnesses seldom answer in the same turn.
const WITNESS_LIFE_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Hearsay {
    /// When each validator last said that another process has this one's key.
    witnesses: BTreeMap<Identity, u64>,
    /// Some validator didn't know this process in the last turn.
    was_unknown: bool,
}

/// A ledger has no say unless this process validates or operates it, or books for an account.
fn has_correct_among(speakers: impl Iterator<Item = Identity> + Clone, context: &Context) -> bool {
    let (sets, signers) = (context.replica.sets(), &context.shared.authority.signers);
    let has_a_say = |ledger: LedgerId| {
        signers.get(&None).or(signers.get(&Some(ledger))).is_some()
            || context.shared.identity().is_some_and(|me| sets.latest(ledger).weight_of(&me) > 0)
    };
    context.ledgers().iter().any(|&ledger| has_a_say(ledger) && sets.latest(ledger).has_correct_among(speakers.clone()))
}

impl Hearsay {
    /// Takes one validator's word for a twin. Returns whether that is now believed.
    pub fn on_word_of_twin(&mut self, from: Identity, context: &Context) -> bool {
        self.witnesses.insert(from, context.now_ms);
        self.witnesses.retain(|_, said_ms| context.now_ms < *said_ms + WITNESS_LIFE_MS);
        has_correct_among(self.witnesses.keys().copied(), context)
    }

    /// Judges a turn's answers. One turn proves nothing, since a call can overtake the credentials after a break.
    pub fn is_unknown(&mut self, heard: &BTreeMap<Identity, Answer>, context: &Context) -> bool {
        let strangers = heard.iter().filter(|(_, answer)| !answer.presence.knows_caller).map(|(from, _)| *from);
        let was_unknown = std::mem::replace(&mut self.was_unknown, strangers.clone().next().is_some());
        was_unknown && has_correct_among(strangers, context)
    }

    /// Whether any validator has lately said either, so that all should be asked.
    pub fn wants_second_opinions(&self, now_ms: u64) -> bool {
        self.was_unknown || self.witnesses.values().any(|said_ms| now_ms < said_ms + WITNESS_LIFE_MS)
    }
}
