//! Remembers how far a client has seen each chain, so that its local reads never go back.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use chimera_ops::limits::AFTER_MAX;
use chimera_ops::{After, Consistency, Place, Request, Token};
use chimera_types::{Height, LedgerId, Network, PartitionId};

use crate::lock;

pub struct ReadTokens {
    network: Arc<Network>,
    /// By partition.
    seen: Vec<Mutex<BTreeMap<Option<LedgerId>, Height>>>,
}

impl ReadTokens {
    pub fn new(network: Arc<Network>) -> ReadTokens {
        ReadTokens { seen: network.partitions().map(|_| Mutex::default()).collect(), network }
    }

    /// Takes in a token, which may come from another client. One that is not of this network is ignored.
    pub fn note(&self, token: &Token) {
        for Place { partition, ledger, height } in token.places(&self.network).unwrap_or_default() {
            let mut seen = lock(&self.seen[usize::from(partition)]);
            let highest = seen.entry(ledger).or_default();
            *highest = height.max(*highest);
        }
    }

    /// One token for all that was seen of the partition.
    pub fn latest(&self, partition: PartitionId) -> Option<Token> {
        let seen = lock(self.seen.get(usize::from(partition))?);
        let places = seen.iter().map(|(&ledger, &height)| Place { partition, ledger, height });
        (!seen.is_empty()).then(|| Token::new(&self.network, places))
    }

    /// A linearizable read needs no token: it includes everything that was answered before it began.
    pub(crate) fn attach(&self, request: &mut Request) {
        if request.consistency == Some(Consistency::Local)
            && request.after.len() < AFTER_MAX
            && let Ok(partition) = request.op.partition(&self.network)
        {
            request.after.extend(self.latest(partition).map(After::Token));
        }
    }
}
