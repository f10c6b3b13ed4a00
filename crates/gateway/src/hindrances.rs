//! Asks validators [what would keep them](chimera_node::hindrances) from a ledger's opened partitions.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use chimera_node::hindrances::{CharterClaim, Demands, Hindrances, HindrancesQuestion, warrant};
use chimera_node::roll::{Outsider, RollCall};
use chimera_types::{Card, Identity, LedgerId, Network, Secret, Validator, ValidatorSet};

/// Only the operator can ask.
pub struct Examiner {
    pub operator: Secret,
    pub demands: Demands,
}

pub type Answers = BTreeMap<Identity, Hindrances>;

impl Examiner {
    /// Returns the answers that came in time, or until there were enough.
    pub fn ask(
        &self,
        (network, ledger): (&Network, LedgerId),
        cards: &[&Card],
        wait_max: Duration,
        are_enough: impl Fn(&Answers) -> bool,
    ) -> Result<Answers> {
        let mut outsider = Outsider::new(network, network.base_chain(ledger))?;
        let operator = (self.operator.identity(), self.operator.sign(&warrant(network, &outsider.identity)));
        let question = RollCall::WhatHinders(HindrancesQuestion { demands: self.demands.clone(), operator });
        let read = |_, answer| if let RollCall::Hindrances(found) = answer { Some(found) } else { None };
        outsider.ask_until(cards, (None, question), wait_max, read, are_enough)
    }

    /// Why a validator that has given this answer would miss a partition.
    pub fn flaw(&self, network: &Network, answer: Option<&Hindrances>) -> Option<String> {
        let Some(Hindrances { clashes, omitted, lost }) = answer else {
            return Some("doesn't say whether it can run all of the ledger's partitions".into());
        };
        let asked = |side: &Option<_>| side.filter(|side| self.demands.sides.contains(side));
        let clash = self.demands.charters.iter().find(|claim| clashes.contains(&claim.number));
        let omits = |side| format!("omits {} from its config's partitions", network.partition_name(side));
        let has_lost = |side| {
            format!(
                "has lost records of {}, so it votes there only after a block without it",
                network.partition_name(side)
            )
        };
        clash
            .map(|CharterClaim { name, .. }| format!("knows another ledger with {name}'s name or number"))
            .or_else(|| asked(omitted).map(omits))
            .or_else(|| asked(lost).map(has_lost))
    }
}

/// Whether no partition with a `new` partner needs a validator that `answers` show unable to run it. Such a partition may have
/// earlier partners too, but for those that never had a quorum. A validator that hasn't answered counts if `trusts_silence`.
pub fn has_quorum_for(new: &[LedgerId], set: &ValidatorSet, answers: &Answers, trusts_silence: bool) -> bool {
    let clashes = |member: &Validator| answers.get(&member.card.identity).map(|answer| &answer.clashes);
    let is_hopeless = |partner| !set.is_quorum(|member| clashes(member).is_none_or(|all| !all.contains(partner)));
    let matters = |partner| new.contains(partner) || !is_hopeless(partner);
    set.is_quorum(|member| clashes(member).map_or(trusts_silence, |all| !all.iter().any(matters)))
}

#[cfg(test)]
mod tests {
    use chimera_types::SetId;

    use super::*;

    #[test]
    fn one_quorum_must_take_the_new_charter_and_all_earlier_ones_that_had_one() {
        let card = |n: u8| Card::new(n.to_string(), String::new(), String::new(), &Secret::from_seed([n; 32]));
        let validators = Vec::from_iter((0..4).map(|n| Validator { card: card(n), weight: 1 }));
        let set = ValidatorSet { id: SetId { ledger: 0, epoch: 0 }, validators, min_margin: 1, require_overlap: false };
        let verdicts = |clashes: &[&[LedgerId]]| {
            let answer = |clashes: &&[_]| Hindrances { clashes: clashes.to_vec(), ..Hindrances::default() };
            let answers = set.validators.iter().map(|v| v.card.identity).zip(clashes.iter().map(answer)).collect();
            [false, true].map(|trusts_silence| has_quorum_for(&[9], &set, &answers, trusts_silence))
        };
        assert_eq!(verdicts(&[&[9], &[], &[], &[]]), [true, true]);
        assert_eq!(verdicts(&[&[9], &[], &[]]), [false, true]);
        assert_eq!(verdicts(&[&[9], &[9]]), [false, false]);
        assert_eq!(verdicts(&[&[9], &[8], &[], &[]]), [false, false]);
        assert_eq!(verdicts(&[&[8, 9], &[8], &[], &[]]), [true, true]);
    }
}
