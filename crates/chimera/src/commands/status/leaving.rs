//! Whether a validator may stop, and whether its key may go.

use std::time::Duration;

use anyhow::{Context, Result};
use chimera_gateway::status::{LedgerStatus, Status};
use chimera_node::roll::call_from_outside;
use chimera_types::{Addition, Card, Epoch, LedgerId, SetId, Sets, ValidatorSet};

use super::approvals;
use crate::commands::output::printable;
use crate::commands::target::Connection;

const PROCESS_WAIT_MAX: Duration = Duration::from_secs(2);

/// Whom a question is about.
#[derive(Clone, Copy)]
pub enum Leaver<'a> {
    Stopping(&'a str),
    /// With the proposals that the user has shown.
    Retiring(&'a Card, &'a [Addition]),
}

pub struct Inquiry<'a> {
    pub connection: &'a Connection,
    pub status: &'a Status,
    pub leaver: Leaver<'a>,
}

/// A ledger's objection if it has no quorum without the validator. One that has left may hold the only copy of the data
/// until a quorum of its successors has caught up.
fn lacks_quorum(ledger: &LedgerStatus, leaving: Option<&str>) -> Option<String> {
    let own = ledger.validators.iter().find(|validator| Some(&*validator.name) == leaving && validator.reachable);
    let left = ledger.reachable_weight.unwrap_or(0).saturating_sub(own.map_or(0, |own| own.weight.into()));
    let absent = ledger.validators.iter().filter_map(|v| Some(format!("; {} {}", v.name, v.absence?.words())));
    let (LedgerStatus { name, weight, quorum, .. }, why) = (ledger, printable(&absent.collect::<String>()));
    (left < *quorum).then(|| format!("{name} would be left with weight {left} of {weight}, and needs {quorum}{why}"))
}

impl Inquiry<'_> {
    fn card_in(&self, set: &ValidatorSet) -> Option<Card> {
        let is_meant = |card: &&Card| match self.leaver {
            Leaver::Stopping(name) => card.name == name,
            Leaver::Retiring(old, _) => card.identity == old.identity,
        };
        set.validators.iter().map(|validator| &validator.card).find(is_meant).cloned()
    }

    /// Those of each ledger that has or had the validator. Whatever can't be seen from here is an objection too.
    pub async fn objections(&self) -> Result<Vec<String>> {
        let network = &self.connection.network;
        let (mut objections, mut served, mut unsearched, mut doubts) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (ledger, id) in network.ledgers().iter().zip(network.ledger_ids()) {
            let seen = self.status.ledgers.iter().find(|seen| seen.name == ledger.name);
            let Some((seen, sets)) = seen.zip(self.connection.sets_with(id, self.status).await?) else {
                let doubt = format!("this node doesn't follow {}; ask one that does", ledger.name);
                let has_begun_with_it =
                    network.partitions_of(id).any(|at| self.card_in(network.first_set(at, id)).is_some());
                match self.is_own_company() && !has_begun_with_it {
                    true => doubts.push((network.newest_set(id).id, doubt)),
                    false => objections.push(doubt),
                }
                continue;
            };
            // A set that is forgotten here may have had it. Fetching those is slow, so it is done only if that matters.
            let earlier = (sets.first(id).id.epoch..=sets.latest(id).id.epoch).rev();
            let mut earlier =
                earlier.map(|epoch| (epoch, sets.get(SetId { ledger: id, epoch }).map(|set| self.card_in(&set))));
            let mut last =
                earlier.find(|(_, card)| !matches!(card, Some(None))).map(|(epoch, card)| (epoch, card.flatten()));
            if let Some((epoch, None)) = last {
                if self.of_ledger(seen, &sets, epoch).is_empty() {
                    unsearched.push(seen.set.id);
                } else if let Some(found) = self.search(seen.set.id).await {
                    last = found.map(|(epoch, card)| (epoch, Some(card)));
                }
            }
            if let Some((epoch, card)) = last {
                objections.extend(self.of_ledger(seen, &sets, epoch));
                served.extend(card.map(|card| (id, card)));
            } else if 3 * seen.reachable_weight.unwrap_or(0) <= seen.weight {
                // No correct member vouches that this is still the ledger's set.
                let doubt = format!("this node can't tell whether {} has taken it on; ask its own API", ledger.name);
                doubts.push((seen.set.id, doubt));
            }
        }
        for set in unsearched {
            if served.is_empty() && objections.is_empty() {
                served.extend(self.search(set).await.flatten().map(|(_, card)| (set.ledger, card)));
            }
        }
        for (set, doubt) in doubts {
            if objections.is_empty() && !self.is_stranger_to(set, &served)? {
                objections.push(doubt);
            }
        }
        // A process doesn't run what it hasn't installed, but any other may.
        let is_asked_itself = matches!(self.leaver, Leaver::Stopping(_)) && self.is_own_company();
        if objections.is_empty() && !is_asked_itself && approvals::may_be_running(self.status) {
            objections.push("the ledgers have approved an addition that this node has not installed".into());
        }
        (!served.is_empty() || !objections.is_empty()).then_some(objections).with_context(|| match self.leaver {
            Leaver::Stopping(name) => format!("no ledger has ever had a validator named {name:?}"),
            Leaver::Retiring(..) => "no ledger has ever had that key".into(),
        })
    }

    /// The last epoch in which it served a ledger, if any, and its card then. There is no answer unless the node has every
    /// set up to `latest`.
    async fn search(&self, latest: SetId) -> Option<Option<(Epoch, Card)>> {
        let (network, ledger) = (&self.connection.network, latest.ledger);
        let follows = |&at: &_| self.status.partitions.iter().any(|seen| seen.name == network.partition_name(at));
        // An added partition begins later than those before it.
        let partition = network.partitions_of(ledger).find(follows)?;
        let (mut reached, mut last) = (None, None);
        let mut note = |set: &ValidatorSet| {
            if set.id.ledger == ledger {
                reached = Some(set.id);
                last = self.card_in(set).map(|card| (set.id.epoch, card)).or(last.take());
            }
        };
        note(network.first_set(partition, ledger));
        self.connection.client.read_history(partition, |handover| note(&handover.set)).await.ok()?;
        (reached >= Some(latest)).then_some(last)
    }

    /// Whether the node is the validator itself, or its successor under the same name.
    fn is_own_company(&self) -> bool {
        let name = match self.leaver {
            Leaver::Stopping(name) => name,
            Leaver::Retiring(old, _) => &old.name,
        };
        let mut members = self.status.ledgers.iter().flat_map(|seen| &seen.set.validators).map(|member| &member.card);
        self.status
            .validator
            .as_ref()
            .is_some_and(|own| members.any(|card| card.identity == own.identity && card.name == name))
    }

    /// Whether the validator's own process shows that a ledger has not taken it on since the set `known`.
    fn is_stranger_to(&self, known: SetId, served: &[(LedgerId, Card)]) -> Result<bool> {
        let network = &self.connection.network;
        if let (Leaver::Stopping(_), Some(own), true) = (self.leaver, &self.status.validator, self.is_own_company()) {
            return Ok(!own.ledgers.contains(&network.ledger(known.ledger).name));
        }
        let seat = |ledger: LedgerId, card: &Card| {
            let answers = call_from_outside(network, network.base_chain(ledger), &[card], None, PROCESS_WAIT_MAX)?;
            anyhow::Ok(answers.into_values().next().and_then(|answer| answer.presence.seat(ledger).copied()))
        };
        // A process answers only for the ledgers that it agrees to serve, so its silence counts if it answers for another.
        for (ledger, card) in served {
            if seat(*ledger, card)?.is_some() {
                return Ok(seat(known.ledger, card)?.is_none_or(|seat| seat.set <= known));
            }
        }
        Ok(false)
    }

    /// One ledger's objections, if the validator last served it in the set of `last_epoch`.
    fn of_ledger(&self, ledger: &LedgerStatus, sets: &Sets, last_epoch: Epoch) -> Vec<String> {
        let (name, id) = (&ledger.name, ledger.set.id.ledger);
        let mut objections = match self.leaver {
            Leaver::Stopping(validator) => lacks_quorum(ledger, Some(validator)).into_iter().collect(),
            Leaver::Retiring(old, proposals) => self.against_retiring(ledger, (old, last_epoch), proposals),
        };
        for handover in self.status.handovers.iter().filter(|late| late.ledger == *name) {
            objections.push(format!("{} has yet to hand over to {name}'s newest set", handover.partition));
        }
        if sets.latest(id).id != ledger.set.id {
            objections.push(format!("{name} has changed its validators just now"));
        }
        let unseen = self.status.unseen_partitions(&self.connection.network, id);
        objections.extend(unseen.map(|name| format!("this node has no word of {name}; ask one that follows it")));
        objections
    }

    fn against_retiring(
        &self,
        ledger: &LedgerStatus,
        (old, last_epoch): (&Card, Epoch),
        proposals: &[Addition],
    ) -> Vec<String> {
        let (name, network, status) = (&ledger.name, &self.connection.network, self.status);
        if let weight @ 1.. = ledger.set.weight_of(&old.identity) {
            return vec![format!("it has weight {weight} in {name}")];
        }
        let successor = ledger.missing.contains(&old.name).then(|| format!("its new key doesn't vote in {name} yet"));
        let shortfall = lacks_quorum(ledger, None).or_else(|| match &ledger.testimony {
            None => Some(format!("no quorum of {name} has said what it holds")),
            Some(said) if !said.has_handovers => Some(format!(
                "too few of {name}'s validators have all its old handovers; {} have yet to copy them",
                printable(&said.lacking_handovers.join(", "))
            )),
            Some(_) => None,
        });
        let mut objections: Vec<_> = successor.into_iter().chain(shortfall).collect();
        for late in status.unrecorded_handovers.iter().filter(|late| late.ledger == *name && late.epoch <= last_epoch) {
            if network.combination_named(&late.from).is_some() {
                objections.push(format!("{} has yet to record {name}'s new set in {}", late.to, late.from));
            }
        }
        for late in status.unshared_sets.iter().filter(|late| late.ledger == *name && late.epoch <= last_epoch) {
            objections.push(format!(
                "the partners in {} may know only set {} of {name}, and need its old validators to find the new ones",
                late.partition, late.epoch
            ));
        }
        objections.extend(approvals::objection(network, status, ledger, (old, last_epoch), proposals));
        objections
    }
}
