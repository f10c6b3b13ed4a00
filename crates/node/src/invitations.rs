//! Asks partners to open their sides of a partition in which this validator's ledger has long been alone, and counts such
//! requests of theirs. Only joint blocks let a side forget its solo ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::limits::INVITED_SIDES_MAX;
use chimera_types::{Card, Identity, LedgerId, Lineages, Network, PartitionId};

const REPEAT_INTERVAL: Duration = Duration::from_secs(3);
const LISTED_MAX: usize = INVITED_SIDES_MAX as usize;

/// All the partitions to which a validator of `ledger` invites the receiver's ledgers.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Invitation {
    ledger: LedgerId,
    partitions: BTreeSet<PartitionId>,
}

#[derive(Default)]
pub(crate) struct Invitations {
    /// By this validator's ledger.
    own: BTreeMap<LedgerId, Vec<PartitionId>>,
    due_at: Duration,
    /// The last of each sender.
    heard: BTreeMap<LedgerId, BTreeMap<Identity, BTreeSet<PartitionId>>>,
    /// Those that a correct validator has sent, for each other member's base chain to take.
    due: BTreeMap<LedgerId, BTreeSet<PartitionId>>,
}

impl Invitations {
    pub fn set_own(&mut self, ledger: LedgerId, partitions: Vec<PartitionId>) {
        self.own.insert(ledger, partitions);
    }

    /// What is to be sent now, if it is time. Nobody answers, since the base chain shows when a side has merged.
    pub fn calls(
        &mut self,
        (network, lineages): (&Arc<Network>, &Lineages),
        now: Duration,
    ) -> Option<Vec<(Card, Invitation)>> {
        if now < self.due_at {
            return None;
        }
        let mut calls = BTreeMap::new();
        for (&ledger, partitions) in &self.own {
            for &partition in partitions.iter().filter(|&&partition| network.knows(partition)) {
                for &partner in network.ledgers_of(partition).iter().filter(|&&member| member != ledger) {
                    for card in lineages.latest(network, partner).validators.iter().map(|validator| &validator.card) {
                        let first = || (card.clone(), Invitation { ledger, partitions: BTreeSet::new() });
                        let (_, Invitation { partitions, .. }) =
                            calls.entry((ledger, card.identity)).or_insert_with(first);
                        partitions.extend((partitions.len() < LISTED_MAX).then_some(partition));
                    }
                }
            }
        }
        self.due_at = if calls.is_empty() { now } else { now + REPEAT_INTERVAL };
        Some(calls.into_values().collect())
    }

    /// Returns the ledgers whose base chains have something to [take](Invitations::take_due).
    pub fn receive(
        &mut self,
        (network, lineages): (&Arc<Network>, &Lineages),
        from: Identity,
        Invitation { ledger, mut partitions }: Invitation,
    ) -> BTreeSet<LedgerId> {
        let set = network.find_ledger(ledger).map(|_| lineages.latest(network, ledger));
        let Some(set) = set.filter(|set| set.weight_of(&from) > 0 && partitions.len() <= LISTED_MAX) else {
            return BTreeSet::new();
        };
        partitions.retain(|&one| one.is_opened() && network.knows(one) && network.ledgers_of(one).contains(&ledger));
        let (heard, mut invited) = (self.heard.entry(ledger).or_default(), BTreeSet::new());
        heard.retain(|sender, _| set.weight_of(sender) > 0);
        heard.insert(from, partitions.clone());
        for partition in partitions {
            if set.has_correct_among(heard.iter().filter(|(_, all)| all.contains(&partition)).map(|(&who, _)| who)) {
                let members = network.ledgers_of(partition);
                for &member in members.iter().filter(|&member| *member != ledger && self.own.contains_key(member)) {
                    let due = self.due.entry(member).or_default();
                    due.extend((due.len() < LISTED_MAX).then_some(partition));
                    invited.insert(member);
                }
            }
        }
        invited
    }

    pub fn take_due(&mut self, ledger: LedgerId) -> BTreeSet<PartitionId> {
        self.due.remove(&ledger).unwrap_or_default()
    }
}
