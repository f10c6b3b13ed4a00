//! Remembers how far a client has seen each chain, so that its local reads never go back.
//!
//! A place is *proven* if a certificate or the caller vouches for it, and is then kept until the caller has been told that a
//! recovery has lost it. Any other is one gateway's claim, which may be false, and is dropped once no gateway reaches it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use chimera_ops::limits::AFTER_MAX;
use chimera_ops::{After, Consistency, Cuts, Feed, OpKind, Operation, Outcome, Place, Request, Token};
use chimera_types::{Height, LISTED_MAX, LedgerId, Network, PartitionId};

use crate::lock;

/// How many versions of one chain are remembered. Their places must fit one token, whatever a gateway claims.
const VERSIONS_MAX: usize = 3;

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
    /// They are for a read of all partitions, which the trouble of any one would fail.
    pub spans_partitions: bool,
}

/// A place without its height. Each recovery begins a new version of a chain, whose heights say nothing of the last one's.
type Key = (PartitionId, Option<LedgerId>, Cuts);
type Chains = BTreeMap<Key, Chain>;

pub struct ReadTokens {
    /// The last is the newest.
    networks: boxcar::Vec<Arc<Network>>,
    /// A token that was handed over may name partitions that aren't known yet.
    seen: Mutex<Chains>,
    /// Tokens have failed a read of all partitions. The next does without, since a client may make only one attempt at each.
    was_hindered: AtomicBool,
}

impl ReadTokens {
    pub fn new(network: Arc<Network>) -> ReadTokens {
        ReadTokens { networks: boxcar::vec![network], seen: Mutex::default(), was_hindered: false.into() }
    }

    /// Takes in a network that may have grown.
    pub fn learn_of(&self, network: &Arc<Network>) {
        let is_newer = || network.partitions().len() > self.network().partitions().len();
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
            let is_same_chain = |other: &Place| key_of(other) == key_of(place);
            self.raise(&mut lock(&self.seen), *place, !places[..nth].iter().any(is_same_chain), &[*place]);
        }
    }

    /// Takes in the places of an answer, whose certificate has been verified and proves the first.
    ///
    /// Returns whether the token was understood.
    pub(crate) fn note_answer(&self, outcome: &Outcome) -> bool {
        let proven = || {
            let partition = self.network().combination_named(outcome.partition.as_ref()?)?;
            let (certificate, height) = (outcome.certificate.as_ref()?, outcome.height?);
            Some(Place { partition, ledger: certificate.scope(), height, cuts: certificate.cuts().unwrap_or_default() })
        };
        let places = outcome.token.as_ref().map(|token| token.answered_places(self.network()));
        let Ok(places) = places.unwrap_or_else(|| Ok(proven().into_iter().collect())) else { return false };
        for (nth, &place) in places.iter().enumerate() {
            // Each chain keeps a copy, and reads carry that.
            let kept = if places.len() > Token::PLACES_MAX { &places[nth..=nth] } else { &places };
            self.raise(&mut lock(&self.seen), place, nth == 0 && outcome.is_final(), kept);
        }
        true
    }

    /// The caller is being told that a recovery has lost a place of `after`. The client goes on from that error's token.
    pub(crate) fn note_loss(&self, token: &Token, after: &[After]) {
        let tokens = after.iter().filter_map(|after| if let After::Token(token) = after { Some(token) } else { None });
        let sent = tokens.flat_map(|token| token.claimed_places(self.network()));
        let (sent, seen) = (Vec::from_iter(sent.map(|place| key_of(&place))), &mut *lock(&self.seen));
        for place in token.claimed_places(self.network()) {
            // A version with more recoveries may be newer than the error's, unless the gateway has judged it.
            let is_older = |key @ (.., own): &Key, _: &mut Chain| {
                *own != place.cuts && (own.count <= place.cuts.count || sent.contains(key))
            };
            let older = seen.extract_if(versions_of(&place), is_older);
            // Its earlier writes may have been kept.
            let proven = older.filter_map(|(_, chain)| Some(chain.proven?.0)).max().unwrap_or(0);
            let kept = Place { height: proven.min(place.height), ..place };
            self.raise(seen, kept, true, &[kept]);
            self.raise(seen, place, false, &[place]);
        }
        self.separate(seen);
    }

    /// The token is written anew from its `places`, so that no gateway chooses the text that others are sent.
    fn raise(&self, seen: &mut Chains, place: Place, is_proven: bool, places: &[Place]) {
        let chain = seen.entry(key_of(&place)).or_default();
        let mark = if is_proven { &mut chain.proven } else { &mut chain.claimed };
        if place.height > height_of(mark) {
            *mark = Some((place.height, Token::new(self.network(), places.iter().copied())));
        }
        let versions = seen.range(versions_of(&place));
        if versions.clone().count() > VERSIONS_MAX
            && let Some((&lowest, _)) =
                versions.filter(|(key, _)| **key != key_of(&place)).min_by_key(|(_, chain)| height_of(&chain.proven))
        {
            seen.remove(&lowest);
        }
    }

    /// Has each token name only its own place, since the others, which may be in any partition, may have been dropped.
    fn separate(&self, seen: &mut Chains) {
        for (&(partition, ledger, cuts), chain) in seen {
            for (height, token) in chain.proven.iter_mut().chain(&mut chain.claimed) {
                *token = Token::new(self.network(), [Place { partition, ledger, height: *height, cuts }]);
            }
        }
    }

    /// One token for all that was seen of the partition. It names each chain's proven place, and then any claim.
    pub fn latest(&self, partition: PartitionId) -> Option<Token> {
        let seen = lock(&self.seen);
        let places = seen.range(keys_of(partition..=partition)).flat_map(|(&(_, ledger, cuts), chain)| {
            let heights = [height_of(&chain.proven)].into_iter().chain(chain.open_claim().map(|(height, _)| *height));
            heights.map(move |height| Place { partition, ledger, height, cuts })
        });
        let mut places = places.peekable();
        places.peek().is_some().then(|| Token::new(self.network(), places))
    }

    /// The partitions that a read may be of, among those that were seen. Unless its own is listed, that may be any which was added.
    fn partitions_for(&self, request: &Request, seen: &Chains) -> BTreeSet<PartitionId> {
        if request.op.spans_partitions() {
            return seen.keys().map(|key| key.0).collect();
        }
        let (network, own) = (self.network(), request.op.partition(self.network()).ok());
        let last = match own {
            Some(own) if !own.is_opened() => return [own].into(),
            Some(_) => PartitionId::listed(LISTED_MAX),
            None => PartitionId::MAX,
        };
        let later = seen.range(keys_of(network.partitions().end..=last)).map(|(key, _)| key.0);
        later.filter(|&partition| !network.knows(partition)).chain(own).collect()
    }

    /// Adds tokens as they were received, so that a history shows where each came from.
    ///
    /// A linearizable read needs none: it includes everything that was answered before it began. Nor does a
    /// followed feed of all partitions, whose cursor keeps it from going back or skipping a change.
    pub(crate) fn attach(&self, request: &mut Request) -> Attached {
        let mut attached = Attached::default();
        let spans_partitions = request.op.spans_partitions();
        let follows = |feed: &Feed| spans_partitions && feed.follow && feed.cursor.as_deref() != Some(Feed::NOW);
        if request.consistency != Some(Consistency::Local)
            || matches!(&request.op, Operation::Feed(feed) if follows(feed))
        {
            return attached;
        }
        let (seen, mut tokens) = (lock(&self.seen), Vec::new());
        let chains = self.partitions_for(request, &seen).into_iter().flat_map(|one| seen.range(keys_of(one..=one)));
        for (&(partition, ledger, cuts), chain) in chains {
            // A block on every ledger's chain stands for the lower ones of each.
            let joint = seen.get(&(partition, None, cuts)).and_then(Chain::highest).map(|(height, _)| *height);
            if let Some((_, token)) = chain.highest().filter(|(height, _)| ledger.is_none() || Some(*height) > joint) {
                tokens.push(After::Token(token.clone()));
                attached.has_claims |= chain.open_claim().is_some();
            }
        }
        let are_too_many = request.after.len() + tokens.len() > AFTER_MAX;
        if spans_partitions && (are_too_many || self.was_hindered.swap(false, Relaxed)) {
            request.consistency = Some(Consistency::Latest);
            return Attached::default();
        } else if are_too_many {
            self.condense(request);
        }
        (attached.count, attached.spans_partitions) = (tokens.len(), spans_partitions && !tokens.is_empty());
        request.after.extend(tokens);
        attached
    }

    /// Replaces the caller's tokens with one that demands as much of the read's partition. No token can say which recoveries
    /// came before a certificate, so the highest of each epoch stays.
    fn condense(&self, request: &mut Request) {
        let network = self.network();
        let (Ok(_), Ok(partition)) = (request.places(network), request.op.partition(network)) else { return };
        let (mut places, mut highest) = (Vec::new(), BTreeMap::new());
        for after in std::mem::take(&mut request.after) {
            match &after {
                After::Token(token) => places.extend(token.claimed_places(network)),
                After::Certificate(one) => {
                    let Some(draft) = one.proof.as_ref().map(|proof| &proof.header.draft) else { continue };
                    let key = (draft.partition, one.scope(), draft.sets(), one.op == Some(OpKind::Revoke));
                    let matters = draft.partition == partition || one.sent.iter().any(|sent| sent.to == partition);
                    if matters && highest.get(&key).is_none_or(|&(other, _)| other < (draft.height, one.position)) {
                        highest.insert(key, ((draft.height, one.position), after));
                    }
                }
            }
        }
        places.retain(|place| place.partition == partition);
        places.sort_unstable_by_key(|place| Reverse((key_of(place), place.height)));
        places.dedup_by_key(|place| key_of(place));
        request.after = Vec::from_iter((!places.is_empty()).then(|| After::Token(Token::new(network, places))));
        request.after.extend(highest.into_values().map(|(_, certificate)| certificate));
    }

    /// Forgets the claims in a read's partition, and gives the read the tokens that remain. A read of all partitions forgets
    /// none and becomes `latest`, which includes as much of each partition that answers, and names the others.
    pub(crate) fn drop_claims(&self, request: &mut Request, attached: Attached) {
        request.after.truncate(request.after.len() - attached.count);
        if attached.spans_partitions {
            request.consistency = Some(Consistency::Latest);
            return self.was_hindered.store(true, Relaxed);
        }
        let mut seen = lock(&self.seen);
        for partition in self.partitions_for(request, &seen) {
            seen.range_mut(keys_of(partition..=partition)).for_each(|(_, chain)| chain.claimed = None);
        }
        self.separate(&mut seen);
        drop(seen);
        self.attach(request);
    }
}

/// Has an account's read of all its records name the ledgers that have joined since the genesis, at height 0 and by
/// their charters. A gateway that lacks one may have no trace of it, or another ledger of its number, and would answer as if
/// the account had no booking there.
pub(crate) fn name_new_ledgers(request: &mut Request, network: &Network) {
    let reads_records = matches!(request.op, Operation::ReadBooking(_) | Operation::Feed(_));
    if reads_records && request.op.spans_partitions() && request.op.operator_role().is_none() {
        let new = || network.ledger_ids().skip(network.genesis().ledgers.len());
        let mut places = new().map(|ledger| Place::new(network.base_chain(ledger), None, 0)).peekable();
        if places.peek().is_some() && request.after.len() < AFTER_MAX {
            let token = new().fold(Token::new(network, places), |token, ledger| token.and_charter_of(ledger, network));
            request.after.push(After::Token(token));
        }
    }
}

fn height_of(mark: &Mark) -> Height {
    mark.as_ref().map_or(0, |(height, _)| *height)
}

fn key_of(place: &Place) -> Key {
    (place.partition, place.ledger, place.cuts)
}

fn versions_of(&Place { partition, ledger, .. }: &Place) -> RangeInclusive<Key> {
    (partition, ledger, Cuts::default())..=(partition, ledger, Cuts::MAX)
}

fn keys_of(partitions: RangeInclusive<PartitionId>) -> RangeInclusive<Key> {
    (*partitions.start(), None, Cuts::default())..=(*partitions.end(), Some(LedgerId::MAX), Cuts::MAX)
}
