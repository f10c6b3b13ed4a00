//! Which of the network's partitions a process may run. They are worked out again whenever the network grows.

use std::sync::Arc;

use anyhow::{Result, ensure};
use chimera_types::{Identity, LedgerId, Network, PartitionId};

use crate::{Config, Role};

pub(crate) struct Duties {
    pub network: Arc<Network>,
    pub role: Role,
    /// The partitions that the configuration lets this process run.
    pub allowed: Vec<PartitionId>,
    /// The ledgers that a validator agrees to serve, or an archive's own. Their handovers are kept for ever.
    pub served: Vec<LedgerId>,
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
            let spans = |ledger| network.partitions_of(ledger).filter(|own| allowed.contains(own)).count() > 1;
            let is_between = |partition| matches!(*network.ledgers_of(partition), [ledger] if spans(ledger));
            allowed = network.partitions().filter(|&one| allowed.contains(&one) || is_between(one)).collect();
        }
        Ok(Duties { network, role, allowed, served })
    }
}
