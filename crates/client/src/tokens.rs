//! Remembers how far a client has seen each chain, so that its local reads never go back.
//!
//! A place is *proven* if a certificate or the caller vouches for it, and is then kept for good. Any other is one
//! gateway's claim, which may be false, and is dropped once no gateway reaches it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use chimera_ops::limits::AFTER_MAX;
use chimera_ops::{After, Consistency, Outcome, Place, Request, Token};
use chimera_types::{Height, LedgerId, Network, PartitionId};

use crate::lock;

/// A height, and the token that named it.
type Mark = Option<(Height, Token)>;

#[derive(Default)]
struct Chain {
    proven: Mark,
    claimed: Mark,
}

impl Chain {
    fn open_claim(&self) -> Option<&(Height, Token)> {
        self.claimed.as_ref().filter(|(height, _)| self.proven.as_ref().is_none_or(|(proven, _)| proven < height))
    }

    fn highest(&self) -> Option<&(Height, Token)> {
        self.open_claim().or(self.proven.as_ref())
    }
}

/// The tokens that [`ReadTokens::attach`] added to a request.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Attached {
    count: u8,
    pub has_claims: bool,
}

pub struct ReadTokens {
    /// The last is the newest.
    networks: boxcar::Vec<Arc<Network>>,
    /// By partition, and then by ledger. `None` is the chain of them all.
    seen: boxcar::Vec<Mutex<BTreeMap<Option<LedgerId>, Chain>>>,
    growing: Mutex<()>,
}

impl ReadTokens {
    pub fn new(network: Arc<Network>) -> ReadTokens {
        let seen = network.partitions().map(|_| Mutex::default()).collect();
        ReadTokens { seen, networks: boxcar::vec![network], growing: Mutex::default() }
    }

    /// Takes in a network that may have grown.
    pub fn learn_of(&self, network: &Arc<Network>) {
        if network.partitions().end > self.network().partitions().end {
            let _alone = lock(&self.growing);
            network.partitions().skip(self.seen.count()).for_each(|_| _ = self.seen.push(Mutex::default()));
            if network.partitions().end > self.network().partitions().end {
                self.networks.push(network.clone());
            }
        }
    }

    fn network(&self) -> &Network {
        &self.networks[self.networks.count() - 1]
    }

    /// Takes in a token that the caller vouches for, such as another client's. One of another network is ignored.
    pub fn note(&self, token: &Token) {
        let places = token.places(self.network()).unwrap_or_default();
        for (nth, place) in places.iter().enumerate() {
            // A chain's second place is a claim that `latest` passed on.
            let is_same_chain = |other: &Place| (other.partition, other.ledger) == (place.partition, place.ledger);
            self.raise(*place, !places[..nth].iter().any(is_same_chain), || Token::new(self.network(), [*place]));
        }
    }

    /// Takes in the token of an answer. A verified certificate proves the first place of its outcome's.
    ///
    /// Returns whether the token was understood.
    pub(crate) fn note_answer(&self, outcome: &Outcome) -> bool {
        let Some(token) = &outcome.token else { return true };
        let Ok(places) = token.places(self.network()) else { return false };
        for (nth, &place) in places.iter().enumerate() {
            self.raise(place, nth == 0 && outcome.is_final(), || token.clone());
        }
        true
    }

    fn raise(&self, Place { partition, ledger, height }: Place, is_proven: bool, token: impl FnOnce() -> Token) {
        let mut seen = lock(&self.seen[usize::from(partition)]);
        let chain = seen.entry(ledger).or_default();
        let mark = if is_proven { &mut chain.proven } else { &mut chain.claimed };
        if height > mark.as_ref().map_or(0, |(highest, _)| *highest) {
            *mark = Some((height, token()));
        }
    }

    /// One token for all that was seen of the partition. It names each chain's proven place, and then any claim.
    pub fn latest(&self, partition: PartitionId) -> Option<Token> {
        let seen = lock(self.seen.get(usize::from(partition))?);
        let places = seen.iter().flat_map(|(&ledger, chain)| {
            let proven = chain.proven.as_ref().map_or(0, |(height, _)| *height);
            let heights = [proven].into_iter().chain(chain.open_claim().map(|(height, _)| *height));
            heights.map(move |height| Place { partition, ledger, height })
        });
        (!seen.is_empty()).then(|| Token::new(self.network(), places))
    }

    /// Adds tokens as they were received, so that a history shows where each came from.
    ///
    /// A linearizable read needs none: it includes everything that was answered before it began.
    pub(crate) fn attach(&self, request: &mut Request) -> Attached {
        let partition = (request.consistency == Some(Consistency::Local)).then(|| request.op.partition(self.network()));
        let (Some(Ok(partition)), mut attached) = (partition, Attached::default()) else { return Attached::default() };
        let seen = lock(&self.seen[usize::from(partition)]);
        // A block on every ledger's chain stands for the lower ones of each.
        let joint = seen.get(&None).and_then(Chain::highest).map(|(height, _)| *height);
        for (ledger, chain) in seen.iter() {
            let needed = chain.highest().filter(|(height, _)| ledger.is_none() || Some(*height) > joint);
            if let Some((_, token)) = needed.filter(|_| request.after.len() < AFTER_MAX) {
                request.after.push(After::Token(token.clone()));
                attached = Attached {
                    count: attached.count + 1,
                    has_claims: attached.has_claims || chain.open_claim().is_some(),
                };
            }
        }
        attached
    }

    /// Forgets the claims in a read's partition, and gives the read the tokens that remain.
    pub(crate) fn drop_claims(&self, request: &mut Request, attached: Attached) {
        if let Ok(partition) = request.op.partition(self.network()) {
            for (&ledger, chain) in lock(&self.seen[usize::from(partition)]).iter_mut() {
                chain.claimed = None;
                // A proven place's token may name claims too.
                if let Some((height, token)) = &mut chain.proven {
                    *token = Token::new(self.network(), [Place { partition, ledger, height: *height }]);
                }
            }
        }
        request.after.truncate(request.after.len() - usize::from(attached.count));
        self.attach(request);
    }
}
