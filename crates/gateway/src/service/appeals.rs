//! Asks the partition's validators whether an account is admitted, and answers such questions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Weak;

use bytes::Bytes;
use chimera_node::roll::RollCall;
use chimera_types::{Hash, Identity, LedgerId, Network, Validator, ValidatorSet, trust};

use crate::shared::{Claim, Ruling};
use crate::view::Context;

/// The requests that come within this time share their questions, and the silent are asked again after it.
const ASK_INTERVAL_MS: u64 = 250;
/// The oldest so many are asked each time.
const QUESTIONS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Appellant {
    /// Oldest first.
    open: Vec<Question>,
    asked: u64,
    due_ms: u64,
    has_more: bool,
}

struct Question {
    number: u64,
    message: Bytes,
    /// The ledgers whose word will do.
    judges: Vec<LedgerId>,
    answers: BTreeMap<Identity, bool>,
    ruling: Weak<Ruling>,
}

/// What an account's key signs, so that nobody else can ask about it.
fn warrant(network: &Network, caller: &Identity) -> Hash {
    Hash::of("chimera/3/appeal", &(network.id(), caller))
}

/// Some correct validator of any quorum has executed each admission that was answered before the question.
fn judge(set: &ValidatorSet, answers: &BTreeMap<Identity, bool>) -> Option<bool> {
    if set.has_correct_among(answers.iter().filter(|(_, admits)| **admits).map(|(from, _)| *from)) {
        return Some(true);
    }
    let (all, weight) = (set.validators.iter(), |validator: &Validator| u64::from(validator.weight));
    let against = all.clone().filter(|validator| answers.get(&validator.card.identity) == Some(&false));
    (against.map(weight).sum::<u64>() >= trust::quorum(all.map(weight).sum())).then_some(false)
}

impl Appellant {
    /// Returns whether that has settled a question.
    pub fn receive(&mut self, from: Identity, bytes: &[u8], context: &mut Context) -> bool {
        match RollCall::decode(bytes) {
            Some(RollCall::Appeal(number, account, signed)) => {
                let may_ask = match &signed {
                    Some((key, signature)) => key.signed(&warrant(context.network, &from), signature),
                    None => context.replica.knows(&from),
                };
                let key = signed.map(|(key, _)| key);
                if may_ask && let Some(admits) = context.shared.exclusions.admits(context.partition, &account, key) {
                    context.replica.send_roll_call([from], RollCall::Ruling(number, admits).encode());
                }
                false
            }
            Some(RollCall::Ruling(number, admits)) if context.replica.is_validator(&from) => {
                let Some(question) = self.open.iter_mut().find(|open| open.number == number) else { return false };
                question.answers.insert(from, admits);
                let mut sets = question.judges.iter().map(|&ledger| context.replica.sets().latest(ledger));
                let Some(admits) = sets.find_map(|set| judge(set, &question.answers)) else { return false };
                std::mem::take(&mut question.ruling).upgrade().is_some_and(|ruling| ruling.set(admits).is_ok())
            }
            _ => false,
        }
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        (self.has_more || !self.open.is_empty()).then_some(self.due_ms)
    }

    pub fn turn(&mut self, context: &mut Context) {
        self.has_more = context.shared.appeals.has_any(context.partition);
        if self.deadline_ms().is_none_or(|due_ms| context.now_ms < due_ms) {
            return;
        }
        self.due_ms = context.now_ms + ASK_INTERVAL_MS;
        for (claim, ruling) in context.shared.appeals.take(context.partition) {
            self.asked += 1;
            let number = context.shared.health.process.wrapping_add(self.asked);
            self.open.extend(Question::new(number, claim, ruling, context));
        }
        self.open.retain(|question| question.ruling.strong_count() > 0);
        for Question { message, judges, answers, .. } in self.open.iter().take(QUESTIONS_MAX) {
            let all = judges.iter().flat_map(|&ledger| &context.replica.sets().latest(ledger).validators);
            let silent = all.map(|validator| validator.card.identity).filter(|member| !answers.contains_key(member));
            let silent = BTreeSet::from_iter(silent);
            context.replica.send_roll_call(silent, message.clone());
        }
    }
}

impl Question {
    fn new(number: u64, claim: Claim, ruling: Weak<Ruling>, context: &Context) -> Option<Question> {
        let (message, judges) = match claim {
            Claim::Account(ledger, name) => (RollCall::Appeal(number, name, None), vec![ledger]),
            Claim::OwnKey => {
                let authority = &context.shared.authority;
                let (_, secret) = authority.signers.get(&None)?;
                let signed = (secret.identity(), secret.sign(&warrant(context.network, &context.shared.identity()?)));
                (RollCall::Appeal(number, authority.account.clone()?, Some(signed)), context.ledgers().to_vec())
            }
        };
        Some(Question { number, message: message.encode(), judges, answers: BTreeMap::new(), ruling })
    }
}
