//! Remembers how far a client has seen each chain, so that its local reads never go back.
//!
//! A place is *proven* if a certificate or the caller vouches for it, and is then kept for good. Any other is one
//! gateway's claim, which may be false, and is dropped once no gateway reaches it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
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
    count: usize,
    pub has_claims: bool,
}

/// By partition, and then by ledger. `None` is the chain of them all.
type Chains = BTreeMap<(PartitionId, Option<LedgerId>), Chain>;

pub struct ReadTokens {
    /// The last is the newest.
    networks: boxcar::Vec<Arc<Network>>,
    /// A token that was handed over may name partitions that aren't known yet.
    seen: Mutex<Chains>,
}

impl ReadTokens {
    pub fn new(network: Arc<Network>) -> ReadTokens {
        ReadTokens { networks: boxcar::vec![network], seen: Mutex::default() }
    }

    /// Takes in a network that may have grown.
    pub fn learn_of(&self, network: &Arc<Network>) {
        let is_newer = || network.partitions().end > self.network().partitions().end;
        if is_newer() {
            let _alone = lock(&self.seen);
            if is_newer() {
                self.networks.push(network.clone());
            }
        }
    }

    fn network(&self) -> &Network {
        &self.networks[self.networks.count() - 1]
    }

    /// Takes in a token that the caller vouches for, such as another client's. One of another network is ignored.
    pub fn note(&self, token: &Token) {
        let places = Vec::from_iter(token.claimed_places(self.network()));
        for (nth, place) in places.iter().enumerate() {
            // A chain's second place is a claim that `latest` passed on.
            let is_same_chain = |other: &Place| (other.partition, other.ledger) == (place.partition, place.ledger);
            self.raise(*place, !places[..nth].iter().any(is_same_chain), &[*place]);
        }
    }

    /// Takes in the places of an answer, whose certificate has been verified and proves the first.
    ///
    /// Returns whether the token was understood.
    pub(crate) fn note_answer(&self, outcome: &Outcome) -> bool {
        let proven = || {
            let partition = self.network().partition_named(outcome.partition.as_ref()?)?;
            Some(Place { partition, ledger: outcome.certificate.as_ref()?.scope(), height: outcome.height? })
        };
        let places = outcome.token.as_ref().map(|token| token.places(self.network()));
        let Ok(places) = places.unwrap_or_else(|| Ok(proven().into_iter().collect())) else { return false };
        for (nth, &place) in places.iter().enumerate() {
            self.raise(place, nth == 0 && outcome.is_final(), &places);
        }
        true
    }

    /// The token is written anew from its `places`, so that no gateway chooses the text that others are sent.
    fn raise(&self, Place { partition, ledger, height }: Place, is_proven: bool, places: &[Place]) {
        let mut seen = lock(&self.seen);
        let chain = seen.entry((partition, ledger)).or_default();
        let mark = if is_proven { &mut chain.proven } else { &mut chain.claimed };
        if height > mark.as_ref().map_or(0, |(highest, _)| *highest) {
            *mark = Some((height, Token::new(self.network(), places.iter().copied())));
        }
    }

    /// One token for all that was seen of the partition. It names each chain's proven place, and then any claim.
    pub fn latest(&self, partition: PartitionId) -> Option<Token> {
        let seen = lock(&self.seen);
        let places = seen.range(keys_of(partition..=partition)).flat_map(|(&(_, ledger), chain)| {
            let proven = chain.proven.as_ref().map_or(0, |(height, _)| *height);
            let heights = [proven].into_iter().chain(chain.open_claim().map(|(height, _)| *height));
            heights.map(move |height| Place { partition, ledger, height })
        });
        let mut places = places.peekable();
        places.peek().is_some().then(|| Token::new(self.network(), places))
    }

    /// The chains that a read may be of. A partition that isn't known may be any that was added.
    fn keys_for(&self, request: &Request) -> RangeInclusive<(PartitionId, Option<LedgerId>)> {
        let unknown = self.network().partitions().end..=PartitionId::MAX;
        keys_of(request.op.partition(self.network()).map_or(unknown, |partition| partition..=partition))
    }

    /// Adds tokens as they were received, so that a history shows where each came from.
    ///
    /// A linearizable read needs none: it includes everything that was answered before it began.
    pub(crate) fn attach(&self, request: &mut Request) -> Attached {
        let mut attached = Attached::default();
        if request.consistency != Some(Consistency::Local) {
            return attached;
        }
        let (seen, mut tokens) = (lock(&self.seen), Vec::new());
        for (&(partition, ledger), chain) in seen.range(self.keys_for(request)) {
            // A block on every ledger's chain stands for the lower ones of each.
            let joint = seen.get(&(partition, None)).and_then(Chain::highest).map(|(height, _)| *height);
            if let Some((_, token)) = chain.highest().filter(|(height, _)| ledger.is_none() || Some(*height) > joint) {
                tokens.push(After::Token(token.clone()));
                attached.has_claims |= chain.open_claim().is_some();
            }
        }
        if request.after.len() + tokens.len() > AFTER_MAX {
            self.condense(request);
        }
        attached.count = tokens.len();
        request.after.extend(tokens);
        attached
    }

    /// Replaces the caller's tokens with one that demands as much of the read's partition.
    fn condense(&self, request: &mut Request) {
        let network = self.network();
        let (Ok(mut places), Ok(partition)) = (request.places(network), request.op.partition(network)) else { return };
        places.retain(|place| place.partition == partition);
        places.sort_unstable_by(|a, b| b.cmp(a));
        places.dedup_by_key(|place| place.ledger);
        request.after = Vec::from_iter((!places.is_empty()).then(|| After::Token(Token::new(network, places))));
    }

    /// Forgets the claims in a read's partition, and gives the read the tokens that remain.
    pub(crate) fn drop_claims(&self, request: &mut Request, attached: Attached) {
        for (&(partition, ledger), chain) in lock(&self.seen).range_mut(self.keys_for(request)) {
            chain.claimed = None;
            // A proven place's token may name claims too.
            if let Some((height, token)) = &mut chain.proven {
                *token = Token::new(self.network(), [Place { partition, ledger, height: *height }]);
            }
        }
        request.after.truncate(request.after.len() - attached.count);
        self.attach(request);
    }
}

fn keys_of(partitions: RangeInclusive<PartitionId>) -> RangeInclusive<(PartitionId, Option<LedgerId>)> {
    (*partitions.start(), None)..=(*partitions.end(), Some(LedgerId::MAX))
}
