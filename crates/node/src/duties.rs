//! Which of the network's partitions a process may run. They are worked out again whenever the network grows.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use chimera_ops::Author;
use chimera_types::{Identity, LedgerId, Network, PartitionId, Secret};

use crate::{Config, Role};

pub(crate) struct Duties {
    pub network: Arc<Network>,
    pub role: Role,
    /// The partitions that the configuration lets this process run.
    pub allowed: Vec<PartitionId>,
    /// The ledgers that a validator agrees to serve, or an archive's own. Their handovers are kept for ever.
    pub served: Vec<LedgerId>,
    /// The configuration lists partitions.
    is_selective: bool,
}

impl Duties {
    pub fn new(network: Arc<Network>, config: &Config, role: Role, identity: &Identity) -> Result<Duties> {
        let (mut allowed, validates) = (config.check(&network)?, matches!(role, Role::Validator));
        let is_founder = network.ledgers().iter().any(|ledger| ledger.set.weight_of(identity) > 0);
        // A follower doesn't sync its log, and a replica votes wherever its key has weight.
        ensure!(
            validates || !is_founder,
            "{} is a validator's key; an archive or a gateway needs its own",
            config.key.display()
        );
        ensure!(
            validates || config.ledgers.is_empty(),
            "`ledgers` is for validators; a gateway follows its keys, and an archive its permit"
        );
        let served =
            if validates { config.served_ledgers(&network, identity)? } else { Vec::from_iter(role.archived()) };
        if validates {
            allowed.retain(|&partition| network.ledgers_of(partition).iter().any(|ledger| served.contains(ledger)));
        } else {
            // Units pass between two of a ledger's partitions through its base chain, and pulled ones go home to it.
            let spans = |ledger| {
                let own = Vec::from_iter(allowed.iter().filter(|&&own| network.ledgers_of(own).contains(&ledger)));
                own.len() > 1 || own.iter().any(|own| own.is_opened())
            };
            let is_between = |partition| matches!(*network.ledgers_of(partition), [ledger] if spans(ledger));
            let listed = network.partitions().filter(|&one| allowed.contains(&one) || is_between(one));
            allowed = listed.chain(allowed.iter().copied().filter(|one| one.is_opened())).collect();
        }
        Ok(Duties { network, role, allowed, served, is_selective: config.partitions.is_some() })
    }

    /// Whether the process may run this partition once it has opened.
    pub fn may_open(&self, partition: PartitionId) -> bool {
        let has_key = || !matches!(self.role, Role::Follower { .. }) || !self.keys_in(partition).is_empty();
        partition.is_opened() && self.network.knows(partition) && has_key() && !self.omits(partition)
    }

    pub fn omits(&self, partition: PartitionId) -> bool {
        self.is_selective && !self.allowed.contains(&partition)
    }

    /// A gateway's keys in an opened partition are those that it has for its ledgers' base chains, the account's last.
    pub fn keys_in(&self, partition: PartitionId) -> Vec<(Author, Secret)> {
        let Some(members) = partition.members() else { return self.role.accounts_in(partition).to_vec() };
        let all = members.iter().flat_map(|&ledger| self.role.accounts_in(self.network.base_chain(ledger)));
        let keys = BTreeMap::from_iter(all.map(|key| ((key.0.operator().is_none(), &key.0), key)));
        keys.into_values().cloned().collect()
    }
}
