//! The directory: every addition that releases up to 0.3.0 made to a network, with proof that each ledger that was there before has approved it.
//!
//! A base chain approves one addition in each place, so one correct ledger keeps the directory from forking. The proofs lead
//! back to the genesis, so it doesn't matter who hands the directory over.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{Addition, Approver, Handover, Horizon, LedgerId, Network, Sets};
use serde::{Deserialize, Serialize};

use crate::{Approval, Approve, Operation, Outcome, Status, verify};

/// The answer to `GET /v1/directory`, and the content of `directory.json`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Directory {
    /// Oldest first.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<Object>))]
    pub additions: Vec<Arc<Proposal>>,
}

/// An addition, and the approvals that it has so far, by ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub addition: Arc<Addition>,
    pub approvals: BTreeMap<String, Approved>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approved {
    /// The base chain's, from its set at the addition before to the one that signed the certificate.
    pub handovers: Vec<Arc<Handover>>,
    /// The certified outcome of the ledger's `approve`.
    pub outcome: Outcome,
}

impl Approve {
    /// How one of the network's ledgers approves an addition that [`Network::with`] takes.
    pub fn of(network: &Network, addition: &Addition, ledger: LedgerId, key: String, replace: bool) -> Approve {
        let Addition { previous, partition, ledgers, sets, .. } = addition;
        let set_of = |ledger: LedgerId| &sets[usize::from(ledger)];
        let partners = ledgers.iter().filter(|&&other| other != ledger && ledgers.contains(&ledger));
        let approval = Approval {
            addition: addition.hash(),
            previous: *previous,
            partition: *partition,
            set: set_of(ledger).hash(),
            partners: partners.map(|&partner| set_of(partner).clone()).collect(),
            replace,
        };
        Approve { key, ledger: network.ledger(ledger).name.clone(), approval }
    }

    /// How a ledger returns to an installed partition whose approval it had given up, whatever its validators are now.
    /// The operation carries the ledger's own set too, so its certificate is no approval.
    pub fn resuming(network: &Network, addition: &Addition, ledger: LedgerId, key: String) -> Approve {
        let mut op = Approve::of(network, addition, ledger, key, true);
        op.approval.partners = addition.ledgers.iter().map(|&one| addition.sets[usize::from(one)].clone()).collect();
        op
    }
}

impl Approved {
    /// For a verified approval: whether that set signed it, or one that it has handed over to.
    fn is_since(&self, &Approver { epoch, set, .. }: &Approver) -> bool {
        let proofs = self.outcome.certificate.iter().flat_map(|certificate| &certificate.proof);
        let mut signers = proofs.flat_map(|proof| &proof.quorums).flat_map(|quorum| &quorum.statement.ballot.sets);
        let mut namesakes = self.handovers.iter().filter(|handover| handover.set.id.epoch == epoch);
        signers.all(|signer| signer.epoch >= epoch) && namesakes.all(|handover| handover.set.hash() == set)
    }
}

impl Proposal {
    pub fn new(addition: Addition) -> Proposal {
        Proposal { addition: Arc::new(addition), approvals: BTreeMap::new() }
    }

    /// Checks the addition and the approvals that it has. Returns the network that it would make, and who has yet to approve.
    pub fn check(&self, network: &Arc<Network>) -> Result<(Arc<Network>, Vec<String>), String> {
        let grown = network.with(self.addition.clone())?;
        for (name, approved) in &self.approvals {
            let ledger = network.ledger_named(name).filter(|&ledger| network.charter_id(ledger).is_none());
            let ledger = ledger.ok_or_else(|| format!("there is no ledger {name:.64}"))?;
            let verdict = self.check_approval(network, ledger, approved);
            verdict.map_err(|problem| format!("the approval of {name} is not valid: {problem}"))?;
        }
        self.addition.check_cards(network.scheme())?;
        let names = network.listed_ledgers().iter().map(|ledger| &ledger.name);
        Ok((grown, names.filter(|name| !self.approvals.contains_key(*name)).cloned().collect()))
    }

    fn check_approval(&self, network: &Arc<Network>, ledger: LedgerId, approved: &Approved) -> Result<(), String> {
        let Approved { handovers, outcome } = approved;
        let first = vec![network.newest_set(ledger).clone()];
        let mut sets = Sets::starting(network.clone(), network.base_chain(ledger), first);
        handovers.iter().try_for_each(|handover| sets.adopt(handover).map(drop)).map_err(|error| error.to_string())?;
        if outcome.status != Status::Committed || !sets.has(&self.addition.sets[usize::from(ledger)]) {
            return Err("it was refused, or the addition names validators that the ledger never had".into());
        }
        let answers = |replace| {
            let op = Approve::of(network, &self.addition, ledger, outcome.key.clone().unwrap_or_default(), replace);
            verify(outcome, Some(&Operation::Approve(op)), &sets)
        };
        answers(false).or_else(|_| answers(true)).map_err(|error| error.to_string())
    }
}

impl Directory {
    /// Fails unless each addition is known to a checkpoint, or approved by sets that had not retired by then.
    /// `grown` is what [`Directory::extend`] has made of them, and the first `skipped` of its additions aren't judged.
    pub fn check_within(&self, horizon: &Horizon, grown: &Network, skipped: usize) -> Result<(), String> {
        horizon.check(grown)?;
        let later = grown.additions().get(skipped.max(horizon.additions.len())..).unwrap_or_default();
        for Proposal { addition, approvals } in self.additions.iter().map(Arc::as_ref) {
            let is_retired = |(name, approver): &(&String, &Approver)| {
                approver.approved != Some(addition.hash())
                    && approvals.get(*name).is_some_and(|approved| !approved.is_since(approver))
            };
            if let Some((ledger, _)) = horizon.ledgers.iter().find(is_retired).filter(|_| later.contains(addition)) {
                let name = grown.partition_name(addition.partition);
                return Err(format!(
                    "{name} is approved by validators of {ledger} that had retired before the checkpoint, which doesn't \
                     know of it. If the addition is true, take a new checkpoint"
                ));
            }
        }
        Ok(())
    }

    /// The network with the additions that it lacks, each of which is verified. Those that it has must be the same here.
    pub fn extend(&self, network: &Arc<Network>) -> Result<Arc<Network>, String> {
        self.additions.iter().try_fold(network.clone(), |network, proposal| {
            if let Some(known) = network.addition_of(proposal.addition.partition) {
                let name = network.partition_name(known.partition);
                let is_same = *known == proposal.addition;
                return if is_same { Ok(network) } else { Err(format!("it has another addition in place of {name}")) };
            }
            match proposal.check(&network)? {
                (grown, missing) if missing.is_empty() => Ok(grown),
                (grown, missing) => {
                    let name = grown.partition_name(proposal.addition.partition);
                    Err(format!("{name} lacks the approval of {}", missing.join(", ")))
                }
            }
        })
    }
}
