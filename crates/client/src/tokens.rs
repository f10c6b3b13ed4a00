//! Remembers how far a client has seen each chain, so that its local reads never go back.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use chimera_ops::limits::AFTER_MAX;
use chimera_ops::{After, Consistency, Place, Request, Token};
use chimera_types::{Height, LedgerId, Network, PartitionId};

use crate::lock;

/// For each chain, the greatest height and the token that named it.
type Highest = BTreeMap<Option<LedgerId>, (Height, Token)>;

pub struct ReadTokens {
    network: Arc<Network>,
    /// By partition.
    seen: Vec<Mutex<Highest>>,
}

impl ReadTokens {
    pub fn new(network: Arc<Network>) -> ReadTokens {
        ReadTokens { seen: network.partitions().map(|_| Mutex::default()).collect(), network }
    }

    /// Takes in a token, which may come from another client. One that is not of this network is ignored.
    pub fn note(&self, token: &Token) {
        for Place { partition, ledger, height } in token.places(&self.network).unwrap_or_default() {
            let mut seen = lock(&self.seen[usize::from(partition)]);
            if seen.get(&ledger).is_none_or(|(highest, _)| *highest < height) {
                seen.insert(ledger, (height, token.clone()));
            }
        }
    }

    /// One token for all that was seen of the partition.
    pub fn latest(&self, partition: PartitionId) -> Option<Token> {
        let seen = lock(self.seen.get(usize::from(partition))?);
        let places = seen.iter().map(|(&ledger, &(height, _))| Place { partition, ledger, height });
        (!seen.is_empty()).then(|| Token::new(&self.network, places))
    }

    /// Adds tokens as they were received, so that a history shows where each came from.
    ///
    /// A linearizable read needs none: it includes everything that was answered before it began.
    pub(crate) fn attach(&self, request: &mut Request) {
        let partition = (request.consistency == Some(Consistency::Local)).then(|| request.op.partition(&self.network));
        let Some(Ok(partition)) = partition else { return };
        let seen = lock(&self.seen[usize::from(partition)]);
        // A block on every ledger's chain stands for the lower ones of each.
        let joint = seen.get(&None).map(|(height, _)| *height);
        let needed = seen.iter().filter(|(ledger, (height, _))| ledger.is_none() || Some(*height) > joint);
        let room = AFTER_MAX.saturating_sub(request.after.len());
        request.after.extend(needed.take(room).map(|(_, (_, token))| After::Token(token.clone())));
    }
}
